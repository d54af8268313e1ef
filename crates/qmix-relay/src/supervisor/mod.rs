//! Starts and stops members as the directory changes.

pub(crate) mod invalid_state;

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use qmix_crypto::IdentitySecret;
use qmix_protocol::committee::{Committee, Signer};
use qmix_protocol::context::MemberConfig;
use qmix_protocol::directory::{Cascade, Directory};
use qmix_protocol::driver::{RecordError, Secrets};
use qmix_protocol::member::Member;
use qmix_protocol::{CascadeId, GroupIndex, Input, MemberIndex, Peer, Time};
use rand::TryRngCore;
use rand::rngs::OsRng;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::buckets::custody::find_store_index;
use crate::buckets::{BucketStore, StoreConfig};
use crate::config::RelayConfig;
use crate::driver::{DriverParts, start_driver};
use crate::gossip::Gossip;
use crate::handle::MemberHandle;
use crate::input_queue::InputQueue;
use crate::open_set::{follow_open_set, track_open_set};
use crate::removed_entries::RemovedEntries;
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::storage::MemberStorage;
use crate::supervisor::invalid_state::{check_peer_quorum, is_caused_by_invalid_state};
use crate::transport::{Transport, list_members};

const ENTROPY_INTERVAL: Duration = Duration::from_secs(10);

pub struct Supervisor {
    pub scope: Scope,
    pub services: Arc<Services>,
    pub config: RelayConfig,
    pub identity: IdentitySecret,
    pub gossip: Arc<Gossip>,
    pub directory: watch::Sender<Arc<Directory>>,
    pub members: watch::Sender<BTreeMap<CascadeId, Arc<MemberHandle>>>,
}

impl Supervisor {
    pub async fn follow_directory(&mut self) -> Infallible {
        let interval = self.config.network.get_poll_interval();
        if self.members.borrow().is_empty() {
            tracing::warn!("no cascade lists this relay; waiting for a new directory version");
        }
        self.log_unused_directories();
        let gossip = self.gossip.clone();
        // A mirror that stalls must not delay the versions that other relays supply.
        let poll_mirror = async {
            let mut last_problem = None;
            loop {
                let result = gossip.loader.load().await;
                let error = result.map_or_else(Some, |loaded| loaded.warning);
                log_new_problem(&mut last_problem, error.map(Into::into));
                sleep(interval).await;
            }
        };
        let apply_versions = async {
            let (mut updates, mut last_problem) = (gossip.loader.watch_file(), None);
            loop {
                let result = self.apply_directory(gossip.get_file().directory).await;
                log_new_problem(&mut last_problem, result.err());
                // The timeout retries the members that failed to start.
                timeout(interval, updates.changed()).await.ok();
            }
        };
        tokio::select! {
            never = poll_mirror => never,
            never = apply_versions => never,
        }
    }

    /// Names the data of cascades that the relay no longer serves, since it may have been down at their removal.
    fn log_unused_directories(&self) {
        let (directory, identity) = (self.directory.borrow().clone(), self.identity.get_public());
        let is_unused = |&id: &CascadeId| {
            directory.get_cascade(id).is_none()
                && find_store_index(&directory, id, &identity).is_none()
        };
        let unused = directory.iter_cascade_ids().filter(is_unused);
        let paths =
            Vec::from_iter(unused.map(|id| (id, self.services.disk.get_cascade_directory(id))));
        drop(self.scope.spawn_blocking(move || {
            for (id, path) in paths.into_iter().filter(|(_, path)| path.exists()) {
                let has_answers = RemovedEntries::has_file(&path).unwrap_or(true);
                let time = if has_answers { " a week after the cascade's removal" } else { "" };
                let location = path.display();
                tracing::info!(
                    "this relay no longer serves cascade {id}, so {location} can be deleted{time}"
                );
            }
        }));
    }

    async fn apply_directory(&mut self, directory: Arc<Directory>) -> Result<()> {
        if directory.version > self.directory.borrow().version {
            tracing::info!("using directory version {}", directory.version);
            for (&id, member) in self.members.borrow().iter() {
                if let Some(cascade) = directory.get_cascade(id) {
                    member.transport.update_addresses(cascade);
                    member.inputs.push_local(Input::Directory(directory.clone()));
                }
            }
            self.directory.send_replace(directory);
        }
        self.update_members().await
    }

    /// Runs a member for each cascade that lists this relay, and no other. A member that fails to
    /// start does not keep the others from starting.
    pub async fn update_members(&mut self) -> Result<()> {
        let directory = self.directory.borrow().clone();
        let (running, identity) = (self.members.borrow().clone(), self.identity.get_public());
        for (id, member) in running.iter().filter(|(id, _)| directory.get_cascade(**id).is_none()) {
            let (path, config) =
                (self.services.disk.get_cascade_directory(*id), member.config.clone());
            let (location, status) = (path.display().to_string(), member.get_status());
            self.remove_member(*id, member).await;
            let update = move || RemovedEntries::update_file(&path, &config, &status);
            let has_answers = tokio::task::spawn_blocking(update).await?.unwrap_or_else(|error| {
                tracing::warn!(
                    "sources may not get answers for their tips of cascade {id}: {error:#}"
                );
                true
            });
            if find_store_index(&directory, *id, &identity).is_none() {
                let time = if has_answers { " in a week" } else { "" };
                tracing::info!("cascade {id} was removed, so {location} can be deleted{time}");
            }
        }
        let build_config = |committee, member| self.build_store_config(committee, member);
        let mut result = self
            .services
            .custody
            .update_stores(&self.scope, &directory, &identity, build_config)
            .await;
        for cascade in &directory.cascades {
            let own_entry = list_members(cascade).find(|(_, relay)| relay.identity == identity);
            let Some((position, _)) = own_entry else { continue };
            if let Err(error) = self.update_member(&directory, cascade, position).await {
                let id = cascade.id;
                result = Err(error.context(format!("cannot start the member of cascade {id}")));
            }
        }
        result
    }

    /// Starts the member of `cascade` unless it runs. One whose stored state is invalid starts again
    /// without that state, if its group can spare it.
    async fn update_member(
        &self,
        directory: &Arc<Directory>,
        cascade: &Cascade,
        position: Peer,
    ) -> Result<()> {
        let running = self.members.borrow().get(&cascade.id).cloned();
        // Invalid records may be another network's, whose blobs have the same names as this one's.
        let (reason, may_be_foreign) = match running.as_ref().map(|member| member.get_status()) {
            Some(status) if status.has_invalid_record => (status.alarms.join("; "), true),
            Some(_) => return Ok(()),
            None => match self.add_member(directory, cascade, position).await {
                Err(error) if is_caused_by_invalid_state(&error) => {
                    (format!("{error:#}"), error.is::<RecordError>())
                }
                result => return result,
            },
        };
        check_peer_quorum(directory, cascade, position).await.context(reason.clone())?;
        tracing::error!("{reason}; discarding the records and secrets to recover from peers");
        if let Some(member) = running {
            self.remove_member(cascade.id, &member).await;
        }
        let path = self.services.disk.get_cascade_directory(cascade.id);
        let discard = move || {
            // The blobs go first, since only the records show that they may be foreign.
            if may_be_foreign {
                MemberStorage::discard_blobs(&path)?;
            }
            MemberStorage::discard_state(&path)
        };
        tokio::task::spawn_blocking(discard).await??;
        self.add_member(directory, cascade, position).await
    }

    async fn remove_member(&self, id: CascadeId, member: &MemberHandle) {
        self.members.send_modify(|members| drop(members.remove(&id)));
        member.scope.stop().await;
    }

    async fn add_member(
        &self,
        directory: &Arc<Directory>,
        cascade: &Cascade,
        position: Peer,
    ) -> Result<()> {
        let (id, scope) = (cascade.id, self.scope.create_child());
        match self.start_member(&scope, directory, cascade, position).await {
            Ok(member) => {
                self.members.send_modify(|members| drop(members.insert(id, member)));
                let Peer { group, member } = position;
                tracing::info!("running member {member} of group {group} in cascade {id}");
                Ok(())
            }
            Err(error) => {
                scope.stop().await;
                Err(error)
            }
        }
    }

    async fn start_member(
        &self,
        scope: &Scope,
        directory: &Arc<Directory>,
        cascade: &Cascade,
        position: Peer,
    ) -> Result<Arc<MemberHandle>> {
        let committees = cascade.build_committees(directory.network)?;
        let signer = Signer {
            committee: committees[position.group.index()].clone(),
            index: position.member,
            secret: Arc::new(self.identity.clone()),
        };
        let parameters = cascade.parameters.clone();
        let config = MemberConfig { signer, committees, parameters, directory: directory.clone() };
        let services = self.services.clone();
        let path = services.disk.get_cascade_directory(cascade.id);
        let load = {
            let (config, build_member) = (config.clone(), services.build_member.clone());
            let is_exit = position.group.next().index() == config.committees.len();
            let store = is_exit
                .then(|| self.build_store_config(config.signer.committee.clone(), position.member));
            move || -> Result<_> {
                let (storage, state) = MemberStorage::open(&path)
                    .with_context(|| format!("cannot load {}", path.display()))?;
                let buckets = store.map(BucketStore::open);
                let member = Member::new(config.clone(), state, rand::random(), Time::default())?;
                let member = build_member(Box::new(member), &config);
                Ok((storage, buckets.transpose()?, member))
            }
        };
        let (storage, buckets, member) = tokio::task::spawn_blocking(load).await??;
        if let Some(buckets) = &buckets {
            scope.spawn_task(buckets.clone().run());
        }
        let inputs = Arc::new(InputQueue::default());
        scope.spawn_task(supply_entropy(inputs.clone()));
        let transport = Transport::start(scope, &services, &inputs, cascade, &config);
        let parts = DriverParts {
            scope: scope.clone(),
            services,
            inputs: inputs.clone(),
            transport: transport.clone(),
            storage,
            buckets: buckets.clone(),
        };
        let status = start_driver(member, parts)?;
        let (scope, timestamps) = (scope.clone(), Default::default());
        let member = Arc::new(MemberHandle {
            config,
            buckets,
            status,
            inputs,
            transport,
            scope,
            timestamps,
            open_set: Default::default(),
            report_source: Default::default(),
        });
        let directories = self.directory.subscribe();
        if cascade.has_large_packets() {
            // It is outside the open set.
        } else if position.group == GroupIndex(0) {
            let path = self.services.disk.get_cascade_directory(cascade.id);
            member.scope.spawn_task(track_open_set(member.clone(), directories, path));
        } else if member.buckets.is_some() {
            member.scope.spawn_task(follow_open_set(member.clone(), directories));
        }
        if position.group == GroupIndex(0) {
            member.scope.spawn_task(RemovedEntries::record_drains(
                member.scope.clone(),
                self.services.disk.get_cascade_directory(cascade.id),
                member.config.clone(),
                member.status.clone(),
            ));
            member.scope.spawn_task(member.clone().collect_timestamps(self.directory.subscribe()));
            let fetch = |peer| {
                let (statuses, member) = (member.status.clone(), member.clone());
                let find_relay =
                    move |directory: &Directory| member.find_relay(peer, directory).cloned();
                self.gossip.clone().fetch_missing_versions(statuses, find_relay)
            };
            let fetches = futures_util::future::join_all(member.iter_peers().map(fetch));
            member.scope.spawn_task(async move { drop(fetches.await) });
        }
        Ok(member)
    }

    fn build_store_config(&self, committee: Arc<Committee>, member: MemberIndex) -> StoreConfig {
        StoreConfig {
            path: self.services.disk.get_cascade_directory(committee.cascade).join("buckets"),
            data_directory: self.config.data_directory.clone(),
            committee,
            member,
            secret: Arc::new(self.identity.clone()),
            archive: self.config.archive.clone(),
            retention_hours: self.config.retention_hours,
            directory: self.directory.subscribe(),
            volume: self.services.volume.clone(),
        }
    }

    pub async fn stop_members(&mut self) {
        for member in self.members.send_replace(BTreeMap::new()).values() {
            member.scope.stop().await;
        }
    }
}

/// Lets a member's random generator recover from a leak of its state.
async fn supply_entropy(inputs: Arc<InputQueue>) {
    loop {
        sleep(ENTROPY_INTERVAL).await;
        let mut entropy = Secrets(vec![0; 32].into());
        match OsRng.try_fill_bytes(&mut entropy.0) {
            Ok(()) => inputs.push_local(Input::Entropy(entropy)),
            Err(error) => tracing::warn!("cannot read random bytes: {error}"),
        }
    }
}

/// Logs `error` unless its message equals `last_problem`.
fn log_new_problem(last_problem: &mut Option<String>, error: Option<anyhow::Error>) {
    let problem = error.map(|error| format!("{error:#}"));
    if let Some(message) = problem.as_ref().filter(|_| problem != *last_problem) {
        tracing::warn!("{message}");
    }
    *last_problem = problem;
}
