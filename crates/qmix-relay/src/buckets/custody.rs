//! The stores of removed cascades, which outlive their members.
//!
//! A relay that was in the cascade's exit group reopens its store. Any other starts with an empty
//! one, and refills it like a member that has lost its disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use qmix_crypto::PublicIdentity;
use qmix_protocol::committee::Committee;
use qmix_protocol::directory::Directory;
use qmix_protocol::{CascadeId, MemberIndex};

use super::{BucketStatus, BucketStore, StoreConfig};
use crate::runtime::scope::Scope;

struct RunningStore {
    store: Arc<BucketStore>,
    member: MemberIndex,
    scope: Scope,
}

#[derive(Default)]
pub(crate) struct Custody {
    stores: Mutex<BTreeMap<CascadeId, RunningStore>>,
    /// The removed cascades that the directory assigns to this relay, whether or not their stores run.
    assigned_ids: Mutex<Vec<CascadeId>>,
}

/// Returns the index of `identity` among the relays that serve the buckets of `cascade`.
pub(crate) fn find_store_index(
    directory: &Directory,
    cascade: CascadeId,
    identity: &PublicIdentity,
) -> Option<MemberIndex> {
    let relays = directory.get_bucket_group(cascade)?.relays;
    relays
        .iter()
        .position(|relay| relay.identity == *identity)
        .map(|index| MemberIndex(index as u8))
}

impl Custody {
    pub fn get_store(&self, cascade: CascadeId) -> Option<Arc<BucketStore>> {
        self.stores.lock().get(&cascade).map(|running| running.store.clone())
    }

    pub fn get_statuses(&self) -> BTreeMap<CascadeId, BucketStatus> {
        let missing_data = Some("not running its store".into());
        let closed = BucketStatus { missing_data, ..Default::default() };
        let get_status = |id| self.get_store(id).map_or(closed.clone(), |store| store.get_status());
        let ids = self.assigned_ids.lock().clone();
        ids.into_iter().map(|id| (id, get_status(id))).collect()
    }

    /// Runs the stores that `directory` assigns to `identity`, and no other. The members of their
    /// cascades must have stopped. A store that fails to open does not keep the others from opening.
    pub async fn update_stores(
        &self,
        scope: &Scope,
        directory: &Directory,
        identity: &PublicIdentity,
        build_config: impl Fn(Arc<Committee>, MemberIndex) -> StoreConfig,
    ) -> Result<()> {
        let find_index = |id| find_store_index(directory, id, identity);
        let removed_ids = directory.removed_cascades.iter().map(|removed| removed.id);
        *self.assigned_ids.lock() = removed_ids.filter(|&id| find_index(id).is_some()).collect();
        let has_ended =
            |&id: &_, running: &mut RunningStore| find_index(id) != Some(running.member);
        let ended: Vec<_> = self.stores.lock().extract_if(.., has_ended).collect();
        for (id, running) in ended {
            running.scope.stop().await;
            if find_index(id).is_none() {
                tracing::info!(
                    "no newsroom needs cascade {id}, so cascade-{id} in data_directory can be deleted"
                );
            }
        }
        let mut result = Ok(());
        for id in directory.removed_cascades.iter().map(|removed| removed.id) {
            let assignment = directory.get_bucket_group(id).zip(find_index(id));
            let (Some((group, member)), None) = (assignment, self.get_store(id)) else { continue };
            let config = build_config(group.build_committee(directory.network)?, member);
            match tokio::task::spawn_blocking(|| BucketStore::open(config)).await? {
                Ok(store) => {
                    let scope = scope.create_child();
                    scope.spawn_task(store.clone().run());
                    self.stores.lock().insert(id, RunningStore { store, member, scope });
                    tracing::info!("serving the buckets of the removed cascade {id}");
                }
                Err(error) => result = Err(error),
            }
        }
        result
    }
}
