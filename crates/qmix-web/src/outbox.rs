//! The outbox in the browser's database. Its entries have the format of the local program's files.

use std::cell::RefCell;
use std::collections::BTreeMap;

use hex::FromHex;
use qmix_crypto::Digest;
use qmix_source_core::{EntryName, Submission, decode_entry_file, encode_entry_file};
use wasm_bindgen::prelude::*;

use crate::HostError;

#[wasm_bindgen]
extern "C" {
    /// The class of `js/storage.js`. A change fails if another tab has taken over the entry.
    #[derive(Clone)]
    pub type Storage;

    /// Returns a JSON object with each entry's text by its name.
    #[wasm_bindgen(method, catch, js_name = claimEntries)]
    async fn claim_entries(this: &Storage) -> Result<JsValue, JsValue>;

    /// Removes the entry if `text` is `None`.
    #[wasm_bindgen(method, catch, js_name = writeEntry)]
    async fn write_entry(this: &Storage, name: &str, text: Option<&str>) -> Result<(), JsValue>;

    #[wasm_bindgen(method, catch, js_name = readDirectory)]
    pub async fn read_directory(this: &Storage) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, catch, js_name = writeDirectory)]
    pub async fn write_directory(
        this: &Storage,
        version: u64,
        file: Vec<u8>,
    ) -> Result<(), JsValue>;

    #[wasm_bindgen(method, catch, js_name = readPrefix)]
    pub async fn read_prefix(this: &Storage) -> Result<JsValue, JsValue>;

    #[wasm_bindgen(method, js_name = writePrefix)]
    pub fn write_prefix(this: &Storage, prefix: Vec<u8>);
}

pub struct Outbox {
    storage: Storage,
    network: Digest,
    /// A copy of the claimed entries.
    texts: RefCell<BTreeMap<EntryName, String>>,
}

impl Outbox {
    pub fn new(storage: Storage, network: Digest) -> Self {
        Self { storage, network, texts: RefCell::default() }
    }

    /// Takes over all entries, and returns their names.
    pub async fn claim_entries(&self) -> Result<Vec<EntryName>, JsError> {
        let json = self.storage.claim_entries().await.map_err(HostError::from)?;
        let texts: BTreeMap<String, String> =
            serde_json::from_str(&json.as_string().unwrap_or_default())?;
        for (name, text) in texts {
            self.texts.borrow_mut().insert(EntryName::from_hex(name)?, text);
        }
        Ok(self.texts.borrow().keys().copied().collect())
    }

    pub fn read_entry(&self, name: EntryName) -> Result<Option<Submission>, String> {
        let texts = self.texts.borrow();
        let Some(text) = texts.get(&name) else { return Ok(None) };
        let result = decode_entry_file(&mut rand::rng(), text, self.network, false);
        result.map_err(|error| error.to_string())
    }

    pub async fn store_submission(
        &self,
        name: EntryName,
        submission: &Submission,
    ) -> Result<(), HostError> {
        self.store_content(name, encode_entry_file(self.network, submission)).await
    }

    pub async fn store_content(&self, name: EntryName, content: Vec<u8>) -> Result<(), HostError> {
        let text = String::from_utf8(content).expect("an entry is JSON");
        self.storage.write_entry(&hex::encode(name), Some(&text)).await?;
        self.texts.borrow_mut().insert(name, text);
        Ok(())
    }

    pub async fn remove_entry(&self, name: EntryName) -> Result<(), HostError> {
        self.storage.write_entry(&hex::encode(name), None).await?;
        self.texts.borrow_mut().remove(&name);
        Ok(())
    }
}
