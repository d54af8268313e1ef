//! The secrets on copies of the members' disks, and the keys of epoch 0 that they give.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::Result;
use qmix::devnet::{NetworkSpec, RelayId};
use qmix_crypto::{EnvelopeKeys, LayerLayout, LayerSecret, LayerSeed};
use qmix_protocol::keys::SecretsFile;
use qmix_protocol::{GroupIndex, MemberIndex, MemberSet, Peer};
use qmix_relay::storage;

pub(super) struct Disks {
    pub layout: LayerLayout,
    pub files: BTreeMap<Peer, SecretsFile>,
    /// For each layer of the cascade: its key, and the members whose disks give it.
    keys: Vec<Option<(LayerSecret, MemberSet)>>,
}

pub(super) fn get_peer(relay: RelayId) -> Peer {
    Peer { group: GroupIndex(relay.group), member: MemberIndex(relay.member) }
}

/// Iterates over the layer and value of every seed and contribution in `file`.
pub(super) fn iter_layer_seeds(file: &SecretsFile) -> impl Iterator<Item = (usize, &LayerSeed)> {
    let seeds = file.iter_seeds().map(|(_, layer, seed)| (layer, &seed.seed));
    let contributions = file.iter_dealings().flat_map(|dealing| &dealing.contributions);
    let all = seeds.chain(contributions.map(|(&layer, seed)| (layer, seed)));
    all.map(|(layer, seed)| (layer.into(), seed))
}

impl Disks {
    /// Reads the running relays' secrets. `envelopes` are the certified keys of epoch 0. Every
    /// stored seed is tried, whichever epoch the file names for it.
    pub fn read(spec: &NetworkSpec, root: &Path, envelopes: &[EnvelopeKeys]) -> Result<Self> {
        let layout = LayerLayout::new((spec.group_size / 3).into())?;
        let mut files = BTreeMap::new();
        let mut keys = vec![None; envelopes.len() * layout.layer_count()];
        for relay in spec.list_relays() {
            let (peer, file) = (get_peer(relay), read_secrets(&relay.get_data_directory(root))?);
            let envelope = &envelopes[peer.group.index()];
            for (_, layer, seed) in file.iter_seeds() {
                let layer = usize::from(layer);
                let secret = seed.seed.derive_secret(&envelope.context, layout, layer);
                if secret.get_public() == envelope.layers[layer] {
                    let key = &mut keys[peer.group.index() * layout.layer_count() + layer];
                    key.get_or_insert((secret, MemberSet::EMPTY)).1.insert(peer.member);
                }
            }
            files.insert(peer, file);
        }
        Ok(Self { layout, files, keys })
    }

    /// Returns the key of each layer of the cascade that a member of `coalition` has.
    pub fn collect_keys(&self, coalition: &[MemberSet]) -> Vec<Option<&LayerSecret>> {
        let keys = self.keys.iter().enumerate().map(|(layer, key)| {
            let (secret, holders) = key.as_ref()?;
            let members = coalition[layer / self.layout.layer_count()];
            (!holders.intersection(members).is_empty()).then_some(secret)
        });
        keys.collect()
    }

    /// Iterates over the layers of the cascade.
    pub fn iter_keys(&self) -> impl Iterator<Item = Option<&LayerSecret>> {
        self.keys.iter().map(|key| Some(&key.as_ref()?.0))
    }

    /// Returns whether every member has the key of each layer that it is a holder of.
    pub fn is_complete(&self) -> bool {
        self.keys.iter().all(|key| {
            key.as_ref().is_some_and(|(secret, holders)| {
                MemberSet(self.layout.get_holder_mask(secret.layer()))
                    .difference(*holders)
                    .is_empty()
            })
        })
    }
}

/// Works on a copy, because opening the file completes an interrupted write. The result is empty
/// if the relay is replacing the file.
fn read_secrets(data_directory: &Path) -> Result<SecretsFile> {
    let copy = tempfile::tempdir()?;
    match std::fs::copy(data_directory.join("cascade-0/secrets"), copy.path().join("secrets")) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
        _ => {}
    }
    match storage::SecretsFile::open(copy.path()) {
        Err(storage::StorageError::Corrupt { .. }) => Ok(SecretsFile::default()),
        result => Ok(SecretsFile::decode(&result?.1.0)?),
    }
}
