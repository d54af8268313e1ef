//! One member of one group: the state machine that the relay and the simulator drive.

mod completeness;
mod dispatch;
mod idle_batches;
mod load;
mod objects;
mod running;
mod status_rounds;
mod watchdog;

use crate::api::{MemberStatus, Refusal, RefusalReason, Request, Response};
use crate::context::{Context, MemberConfig};
use crate::driver::{Action, DiskState, Event, Input, RecordError, StateMachine};
use crate::ids::{GroupIndex, MemberSet, Time};
use crate::message::Message;
use crate::recovery::RecoveryCheck;
use crate::signed_status::{EntryStatus, OpenSetSummary};
use running::RunningMember;
use status_rounds::StatusRounds;

/// Retry time that a member suggests while it cannot take packets at all.
const NOT_READY_RETRY_MS: u32 = 2000;
const ENTRY_GROUP: GroupIndex = GroupIndex(0);

enum Phase {
    /// The member signs nothing until its peers have confirmed the age of its disk.
    Recovering {
        check: Box<RecoveryCheck>,
        disk: DiskState,
    },
    Running(Box<RunningMember>),
    /// The disk state does not decode. The member stays silent and changes nothing.
    Failed(String),
}

pub struct Member {
    context: Context,
    phase: Phase,
    has_ceremony_proof: bool,
    is_disk_low: bool,
    is_disk_stalled: bool,
    disconnected_members: MemberSet,
    /// Idle in later groups.
    status_rounds: StatusRounds,
}

impl Member {
    /// `seed` must be secret, and fresh for each start.
    pub fn new(
        config: MemberConfig,
        disk: DiskState,
        seed: [u8; 32],
        now: Time,
    ) -> Result<Self, RecordError> {
        let mut context = Context::new(config, seed, now);
        let check = Box::new(RecoveryCheck::new(&mut context, &disk)?);
        let has_ceremony_proof = check.has_ceremony_proof();
        let phase = Phase::Recovering { check, disk };
        Ok(Self {
            context,
            phase,
            has_ceremony_proof,
            is_disk_low: false,
            is_disk_stalled: false,
            disconnected_members: MemberSet::EMPTY,
            status_rounds: StatusRounds::default(),
        })
    }

    /// Returns what the relay would answer to a health check.
    fn build_entry_status(&self) -> EntryStatus {
        let (context, directory) = (&self.context, &self.context.config.directory);
        let has_quorum = self.disconnected_members.len() <= context.committee().fault_count();
        let admission = match self.get_status(context.now).get_admission(directory, false) {
            Ok(_) if self.is_disk_stalled => Err(RefusalReason::NotReady),
            Ok(_) if !has_quorum => Err(RefusalReason::NoQuorum { group: ENTRY_GROUP }),
            result => result.map_err(|refusal| refusal.reason),
        };
        let open_set = context.open_set.as_ref().filter(|view| view.is_current).map(|view| {
            let (cascades, page_interval_ms) =
                (view.set.cascades.clone(), view.set.page_interval_ms);
            OpenSetSummary { cascades, page_interval_ms }
        });
        EntryStatus { admission, directory_version: directory.version, open_set }
    }

    fn poll_status_rounds(&mut self) {
        if self.status_rounds.needs_status(&mut self.context) {
            let status = self.build_entry_status();
            self.status_rounds.sign_roots(&mut self.context, &status);
        }
        self.status_rounds.finish_rounds(&mut self.context);
    }

    fn poll_recovery(&mut self) {
        let context = &mut self.context;
        let Phase::Recovering { check, .. } = &mut self.phase else { return };
        let Some(first_voting_batch) = check.poll_with_late_replies(context) else { return };
        let phase = std::mem::replace(&mut self.phase, Phase::Failed(String::new()));
        let Phase::Recovering { check, disk } = phase else { unreachable!("matched above") };
        self.phase = match RunningMember::new(context, &disk, *check, first_voting_batch) {
            Ok(running) => Phase::Running(Box::new(running)),
            Err(error) => {
                context.actions.clear();
                context.emit(Event::Alarm { reason: error.to_string() });
                Phase::Failed(error.to_string())
            }
        };
    }
}

const NOT_READY: Refusal =
    Refusal { reason: RefusalReason::NotReady, retry_after_ms: NOT_READY_RETRY_MS };

fn refuse_request(request: &Request) -> Response {
    request.refuse(NOT_READY)
}

impl StateMachine for Member {
    fn handle_input(&mut self, now: Time, input: Input) {
        let context = &mut self.context;
        context.now = now;
        match (&mut self.phase, input) {
            (_, Input::Directory(directory)) => context.config.directory = directory,
            (_, Input::OpenSet(view)) => context.open_set = view,
            (_, Input::Entropy(entropy)) => context.add_entropy(&entropy.0),
            (_, Input::DiskLow(is_disk_low)) => self.is_disk_low = is_disk_low,
            (_, Input::DiskStalled(is_stalled)) => self.is_disk_stalled = is_stalled,
            (_, Input::DisconnectedMembers(members)) => self.disconnected_members = members,
            (Phase::Running(_), Input::Request { id, request: Request::Status(nonce) }) => {
                self.status_rounds.handle_nonce(context, id, nonce)
            }
            (Phase::Running(_), Input::Message { from, message: Message::Status(message) })
                if from.group == ENTRY_GROUP && context.own_group() == ENTRY_GROUP =>
            {
                self.status_rounds.handle_message(context, from.member, message)
            }
            (Phase::Running(running), input) => running.handle_input(context, input),
            (
                Phase::Recovering { check, .. },
                Input::Message { from, message: Message::Recovery(message) },
            ) if from.group == context.own_group() => {
                check.handle_message(context, from.member, message);
                self.has_ceremony_proof = check.has_ceremony_proof();
            }
            (_, Input::Request { id, request }) => {
                context.actions.push(Action::Respond { id, response: refuse_request(&request) });
            }
            _ => {}
        }
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        self.context.now = now;
        self.poll_recovery();
        if let Phase::Running(running) = &mut self.phase {
            running.poll(&mut self.context, self.is_disk_low, self.is_disk_stalled);
        }
        self.poll_status_rounds();
        self.context.take_actions()
    }

    fn get_status(&self, now: Time) -> MemberStatus {
        let committee = self.context.committee();
        let mut status = MemberStatus {
            cascade: committee.cascade,
            group: committee.group,
            member: self.context.own_index(),
            has_ceremony_proof: self.has_ceremony_proof,
            open_set: self.context.open_set.clone(),
            ..MemberStatus::default()
        };
        if let Phase::Running(running) = &self.phase {
            running.update_status(&self.context, now, &mut status);
        } else {
            status.is_recovering = true;
            status.refusal = Some(NOT_READY);
        }
        if let Phase::Failed(reason) = &self.phase {
            status.has_invalid_record = true;
            status.alarms.push(reason.clone());
        }
        status
    }
}
