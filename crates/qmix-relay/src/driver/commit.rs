//! Group commit: one thread makes records durable, then executes the effects that waited for them.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use qmix_protocol::driver::Secrets;

use super::effects::{Effect, EffectExecutor};
use super::repair_errors::RepairErrors;
use crate::runtime::scope::Scope;
use crate::services::Services;
use crate::storage::{REPAIR_INTERVAL, RecordChange, RecordLog, SecretsFile};

/// What one poll of the member writes, and what must wait for those writes.
#[derive(Default)]
pub struct Transaction {
    pub secrets: Option<Secrets>,
    pub changes: Vec<RecordChange>,
    pub effects: Vec<Effect>,
}

impl Transaction {
    fn count_actions(&self) -> usize {
        usize::from(self.secrets.is_some()) + self.changes.len() + self.effects.len()
    }
}

/// The member thread's end. Dropping it stops the writer thread.
pub struct Committer {
    sender: mpsc::Sender<Transaction>,
    executor: Arc<EffectExecutor>,
    pending_action_count: Arc<AtomicUsize>,
}

struct Writer {
    scope: Scope,
    services: Arc<Services>,
    records: RecordLog,
    secrets: SecretsFile,
    repair_time: Instant,
    repair_errors: Arc<RepairErrors>,
    executor: Arc<EffectExecutor>,
    pending_action_count: Arc<AtomicUsize>,
}

impl Committer {
    pub fn start(
        scope: &Scope,
        services: Arc<Services>,
        records: RecordLog,
        secrets: SecretsFile,
        repair_errors: Arc<RepairErrors>,
        executor: EffectExecutor,
    ) -> std::io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let committer =
            Self { sender, executor: Arc::new(executor), pending_action_count: Arc::default() };
        let mut writer = Writer {
            scope: scope.clone(),
            services,
            records,
            secrets,
            repair_time: Instant::now() + REPAIR_INTERVAL,
            repair_errors,
            executor: committer.executor.clone(),
            pending_action_count: committer.pending_action_count.clone(),
        };
        scope.spawn_thread(
            "writer",
            move || while writer.commit_next_group(&receiver).is_some() {},
        )?;
        Ok(committer)
    }

    /// Never blocks.
    pub fn submit_transaction(&self, transaction: Transaction) {
        let action_count = transaction.count_actions();
        if action_count == transaction.effects.len() && self.count_pending_actions() == 0 {
            self.executor.execute_effects(transaction.effects);
        } else if action_count > 0 {
            self.pending_action_count.fetch_add(action_count, Ordering::SeqCst);
            // The writer ends first only when the member is stopping.
            let _ = self.sender.send(transaction);
        }
    }

    pub fn count_pending_actions(&self) -> usize {
        self.pending_action_count.load(Ordering::SeqCst)
    }
}

impl Writer {
    /// Returns `None` when the member has stopped.
    fn commit_next_group(&mut self, receiver: &mpsc::Receiver<Transaction>) -> Option<()> {
        self.repair_files();
        let first = match receiver.recv_timeout(self.repair_time - Instant::now()) {
            Err(mpsc::RecvTimeoutError::Timeout) => return Some(()),
            result => result.ok()?,
        };
        let transactions: Vec<_> = [first].into_iter().chain(receiver.try_iter()).collect();
        let mut group = Transaction::default();
        for transaction in transactions {
            if transaction.secrets.is_some() {
                self.commit_group(std::mem::replace(&mut group, transaction))?;
            } else if group.secrets.is_none()
                && group.changes.is_empty()
                && !transaction.changes.is_empty()
            {
                // The effects so far depend on no write, so they do not wait for this one.
                self.commit_group(std::mem::replace(&mut group, transaction))?;
            } else {
                group.changes.extend(transaction.changes);
                group.effects.extend(transaction.effects);
            }
        }
        self.commit_group(group)?;
        let Services { disk, volume, .. } = &*self.services;
        if self.records.needs_compaction()
            && let Err(error) = disk.time_operation(|| {
                volume.check_writable().and_then(|()| self.records.compact_log())
            })
        {
            tracing::warn!("cannot compact the record log: {error}");
        }
        Some(())
    }

    fn repair_files(&mut self) {
        if Instant::now() < self.repair_time {
            return;
        }
        self.services.disk.time_operation(|| {
            self.repair_errors.record_result("records", &self.records.repair_file());
            self.repair_errors.record_result("secrets", &self.secrets.repair_file());
        });
        self.repair_time = Instant::now() + REPAIR_INTERVAL;
    }

    fn commit_group(&mut self, group: Transaction) -> Option<()> {
        let (disk, action_count) = (&self.services.disk, group.count_actions());
        if let Some(secrets) = &group.secrets {
            disk.retry_write(&self.scope, || self.secrets.write_secrets(secrets)).then_some(())?;
        }
        if !group.changes.is_empty() {
            let start = Instant::now();
            let append = || self.records.append_changes(&group.changes);
            disk.retry_write(&self.scope, append).then_some(())?;
            self.services.metrics.commit_seconds.observe(start.elapsed().as_secs_f64());
        }
        self.executor.execute_effects(group.effects);
        self.pending_action_count.fetch_sub(action_count, Ordering::SeqCst);
        Some(())
    }
}
