//! A relay that runs the production member and records its traffic.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use qmix::devnet::process::ChildArguments;
use qmix_crypto::HandoffKey;
use qmix_protocol::api::MemberStatus;
use qmix_protocol::context::{MemberConfig, encode};
use qmix_protocol::driver::StateMachine;
use qmix_protocol::transfer::{self, ObjectId, Part};
use qmix_protocol::{Action, BatchNumber, Input, Message, Peer, Time, handoff};
use qmix_relay::Environment;

use super::link_keys::record_link_keys;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    child: ChildArguments,
    #[arg(long, value_name = "DIR")]
    recording: PathBuf,
    /// Keeps the one-time keys of links in memory, as a control.
    #[arg(long)]
    keep_link_keys: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    /// The member sent this header or shard of a batch's packets, at a Unix time in microseconds.
    Transfer { message: transfer::Message, time: u64 },
    /// The member received this encoded message about keys.
    KeyMessage(Vec<u8>),
    /// The member sent the next group this key.
    HandoffKey { batch: BatchNumber, key: HandoffKey },
}

/// The index of [`Record::KeyMessage`].
const KEY_MESSAGE_TAG: u8 = 1;

/// A directory with one file of records for each member.
#[derive(Clone)]
pub(super) struct Recording(pub PathBuf);

impl Recording {
    fn get_records_path(&self, peer: Peer) -> PathBuf {
        self.0.join(format!("member-{}-{}", peer.group, peer.member))
    }

    /// Ignores a last record that the end of the process cut off.
    pub fn read_records(&self, peer: Peer) -> Result<Vec<Record>> {
        let bytes = fs::read(self.get_records_path(peer))?;
        let mut remaining = bytes.as_slice();
        Ok(std::iter::from_fn(|| Record::deserialize(&mut remaining).ok()).collect())
    }
}

/// Returns the Unix time in microseconds.
pub(super) fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

pub fn run_relay(arguments: Arguments) -> Result<()> {
    let config = arguments.child.attach_to_parent()?.config;
    let recording = Recording(arguments.recording);
    let environment =
        record_link_keys(Environment::new(&config), &recording, arguments.keep_link_keys)?;
    let environment = Environment {
        build_member: Arc::new(move |member, config| recording.wrap_member(member, config)),
        ..environment
    };
    qmix_relay::run_relay(environment, config)
}

impl Recording {
    fn wrap_member(
        &self,
        member: Box<dyn StateMachine>,
        config: &MemberConfig,
    ) -> Box<dyn StateMachine> {
        let committee = &config.signer.committee;
        let peer = Peer { group: committee.group, member: config.signer.index };
        Box::new(RecordingMember {
            member,
            records: File::create(self.get_records_path(peer)).expect("the recording is writable"),
            recorded_transfers: BTreeSet::new(),
        })
    }
}

struct RecordingMember {
    member: Box<dyn StateMachine>,
    records: File,
    /// Each object with the index of a shard, or with `None` for its header.
    recorded_transfers: BTreeSet<(ObjectId, Option<u32>)>,
}

impl RecordingMember {
    fn write_record(&mut self, record: &Record) {
        self.records.write_all(&encode(record)).expect("the recording is writable");
    }

    /// Records the first copy of each header and shard.
    fn write_transfer(&mut self, message: &transfer::Message) {
        let (object, index) = match *message {
            transfer::Message::Header { object, .. } => (object, None),
            transfer::Message::Shard { object, index, .. } => (object, Some(index)),
            _ => return,
        };
        if matches!(object, ObjectId::Batch(_, Part::Step { .. } | Part::Output | Part::Handoff))
            && self.recorded_transfers.insert((object, index))
        {
            self.write_record(&Record::Transfer {
                message: message.clone(),
                time: get_unix_time(),
            });
        }
    }
}

impl StateMachine for RecordingMember {
    fn handle_input(&mut self, now: Time, input: Input) {
        if let Input::Message { message: Message::Keys(message), .. } = &input {
            // A buffer would leave a copy of the secrets for the search of memory to find.
            let length = borsh::object_length(message).expect("the message was decoded");
            (KEY_MESSAGE_TAG, length as u32, message)
                .serialize(&mut self.records)
                .expect("the recording is writable");
        }
        self.member.handle_input(now, input);
    }

    fn poll_actions(&mut self, now: Time) -> (Vec<Action>, Time) {
        let (actions, deadline) = self.member.poll_actions(now);
        for action in &actions {
            match action {
                Action::Send { message: Message::Transfer(message), .. } => {
                    self.write_transfer(message);
                }
                Action::Send { message: Message::Handoff(message), .. }
                    if let handoff::Message::Key { batch, ref key } = **message =>
                {
                    self.write_record(&Record::HandoffKey { batch, key: key.clone() });
                }
                _ => {}
            }
        }
        (actions, deadline)
    }

    fn get_status(&self, now: Time) -> MemberStatus {
        self.member.get_status(now)
    }
}
