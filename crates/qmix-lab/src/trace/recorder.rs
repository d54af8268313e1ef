//! A relay that runs the production member and records its traffic.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use qmix::devnet::process::ChildArguments;
use qmix_crypto::{Chunk, Digest};
use qmix_protocol::api::MemberStatus;
use qmix_protocol::blob::Manifest;
use qmix_protocol::context::{MemberConfig, encode};
use qmix_protocol::driver::StateMachine;
use qmix_protocol::transfer::{self, ObjectId, ObjectKind};
use qmix_protocol::{Action, BatchNumber, Input, Message, Peer, Time};
use qmix_relay::Environment;

#[derive(Debug, clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    child: ChildArguments,
    #[arg(long, value_name = "DIR")]
    recording: PathBuf,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Record {
    /// The member sent or stored `batch` after `step` layers of the whole cascade.
    Manifest { batch: BatchNumber, step: usize, manifest: Manifest },
    /// The member sent or stored the chunk, whose bytes are in the recording.
    Chunk { digest: Digest, time: u64 },
    /// The member received this encoded message about keys.
    KeyMessage(Vec<u8>),
}

/// The index of [`Record::KeyMessage`].
const KEY_MESSAGE_TAG: u8 = 2;

/// A directory with one file of records for each member and one file for each chunk.
#[derive(Clone)]
pub(super) struct Recording(pub PathBuf);

impl Recording {
    fn get_records_path(&self, peer: Peer) -> PathBuf {
        self.0.join(format!("member-{}-{}", peer.group, peer.member))
    }

    fn get_chunk_path(&self, digest: Digest) -> PathBuf {
        self.0.join(hex::encode(digest.0))
    }

    /// Ignores a last record that the end of the process cut off.
    pub fn read_records(&self, peer: Peer) -> Result<Vec<Record>> {
        let bytes = fs::read(self.get_records_path(peer))?;
        let mut remaining = bytes.as_slice();
        Ok(std::iter::from_fn(|| Record::deserialize(&mut remaining).ok()).collect())
    }

    /// Returns `None` if the chunk was not recorded in full.
    pub fn read_chunk(&self, digest: Digest) -> Option<Chunk> {
        let chunk = Chunk::new(fs::read(self.get_chunk_path(digest)).ok()?.into());
        (chunk.digest() == digest).then_some(chunk)
    }
}

/// Returns the Unix time in microseconds.
pub(super) fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

pub fn run_relay(arguments: Arguments) -> Result<()> {
    let config = arguments.child.attach_to_parent()?;
    let recording = Recording(arguments.recording);
    let environment = Environment {
        build_member: Arc::new(move |member, config| recording.wrap_member(member, config)),
        ..Environment::new(&config)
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
            peer,
            layer_count: committee.layout.layer_count(),
            records: File::create(self.get_records_path(peer)).expect("the recording is writable"),
            recording: self.clone(),
        })
    }
}

struct RecordingMember {
    member: Box<dyn StateMachine>,
    peer: Peer,
    layer_count: usize,
    records: File,
    recording: Recording,
}

impl RecordingMember {
    fn write_record(&mut self, record: &Record) {
        self.records.write_all(&encode(record)).expect("the recording is writable");
    }

    fn write_manifest(&mut self, ObjectId { batch, kind }: ObjectId, manifest: Manifest) {
        let step = match kind {
            ObjectKind::Step(step) => {
                self.peer.group.index() * self.layer_count + usize::from(step)
            }
            ObjectKind::Output(group) => group.next().index() * self.layer_count,
            ObjectKind::Hashes => return,
        };
        self.write_record(&Record::Manifest { batch, step, manifest });
    }

    fn write_chunk(&mut self, chunk: &Chunk) {
        self.write_record(&Record::Chunk { digest: chunk.digest(), time: get_unix_time() });
        write_once(&self.recording.get_chunk_path(chunk.digest()), chunk.bytes())
            .expect("the recording is writable");
    }
}

fn write_once(path: &Path, bytes: &[u8]) -> std::io::Result<()> {
    match File::create_new(path) {
        Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Ok(()),
        file => file?.write_all(bytes),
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
                Action::Send { message: Message::Transfer(message), .. } => match message {
                    transfer::Message::Manifest { object, manifest } => {
                        self.write_manifest(*object, manifest.clone());
                    }
                    transfer::Message::Chunk { chunk, .. } => self.write_chunk(chunk),
                    _ => {}
                },
                Action::StoreOutput { batch, output } => {
                    let object =
                        ObjectId { batch: *batch, kind: ObjectKind::Output(self.peer.group) };
                    self.write_manifest(object, output.get_manifest());
                    output.chunks.iter().for_each(|chunk| self.write_chunk(chunk));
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
