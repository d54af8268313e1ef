//! Matches the upstream group's encrypted output with its key. Either may arrive first.

use std::collections::BTreeMap;

use qmix_crypto::HandoffKey;

use crate::blob::Blob;
use crate::context::Context;
use crate::driver::{Job, Work};
use crate::ids::{BatchNumber, MemberIndex};
use crate::job::DecryptedInput;

/// The encrypted input of one batch.
#[derive(Default)]
pub struct Decryption {
    /// The latest key from each holder of the upstream group's last layer.
    pub keys: BTreeMap<MemberIndex, HandoffKey>,
    /// What f+1 of those holders attest.
    pub ciphertext: Option<Blob>,
    pub is_running: bool,
}

impl Decryption {
    pub fn needs_ciphertext(&self) -> bool {
        self.ciphertext.is_none() && !self.is_running
    }

    /// Starts the job once any holder has sent the key that the ciphertext names.
    pub fn poll(&mut self, context: &mut Context, batch: BatchNumber) {
        let Some(ciphertext) = self.ciphertext.take() else { return };
        if let Some(key) = self.keys.values().find(|key| key.is_key_of(&ciphertext.chunks)).cloned()
        {
            self.is_running = true;
            let work = Work { byte_count: ciphertext.byte_count(), ..Work::default() };
            context.run_job(Job::URGENT, work, move |_| {
                let input = key.decrypt_chunks(&ciphertext.chunks).map(|chunks| Blob { chunks });
                DecryptedInput { batch, input }.into()
            });
        } else if context.upstream().is_some_and(|group| self.keys.len() <= group.fault_count()) {
            // One of f+1 keys is right. If none matches, more than f holders have attested a wrong
            // ciphertext, and dropping it makes the member request it again.
            self.ciphertext = Some(ciphertext);
        }
    }
}
