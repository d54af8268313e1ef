//! Computations that run beside the member's thread, and their results.

use std::fmt;

use bytes::Bytes;
use qmix_crypto::{Chunk, HandoffKey};

use crate::api::InclusionResponse;
use crate::blob::{Blob, BlobId, Manifest};
use crate::fragment::Fragment;
use crate::ids::{BatchNumber, Epoch, MemberIndex, MemberSet, RequestId};
use crate::ledger::block::VerifiedBlock;
use crate::message::attestation::OutputSummary;
use crate::message::repair::CopyResponse;
use crate::message::transfer::{Header, ObjectId};

/// Read access to stored blobs, as the concatenation of their chunks.
pub trait BlobReader {
    fn get_blob_length(&self, id: BlobId) -> std::io::Result<u64>;
    fn read_manifest(&self, id: BlobId) -> std::io::Result<Manifest>;
    fn read_blob(&self, id: BlobId, offset: u64, buffer: &mut [u8]) -> std::io::Result<()>;

    /// Returns whether the blob was written or verified within a day, also before a restart, and has
    /// neither changed nor failed a read since.
    fn is_recently_verified(&self, _id: BlobId) -> bool {
        false
    }

    /// Records that this reader has just read the whole blob without an error.
    fn record_verification(&self, _id: BlobId) {}
}

/// Returns the job's output, and the job that continues it. The priorities of those two must both be
/// between [`Job::URGENT`] and [`Job::BACKGROUND`].
type JobFunction = dyn FnOnce(&dyn BlobReader) -> (JobOutput, Option<Job>) + Send;

/// The size of a job, from which a simulated driver derives its duration.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    /// The job's share, by time, of its run's number of packets times its number of layers.
    pub peeled_packet_count: usize,
    /// The packets whose signatures are verified.
    pub verified_packet_count: usize,
    /// The bodies that the exit rewrites as bucket entries.
    pub decoded_packet_count: usize,
    /// The bytes that are hashed, coded or copied.
    pub byte_count: usize,
}

/// A deterministic computation that is too slow for the member's thread. It may use rayon.
pub struct Job {
    /// Waiting jobs start in ascending order of this value.
    pub priority: u64,
    pub work: Work,
    pub function: Box<JobFunction>,
}

impl Job {
    /// The priority of a job that does not wait for layers.
    pub const URGENT: u64 = 0;
    /// The priority of a job that no batch waits for. It does not wait for layers either.
    pub const BACKGROUND: u64 = u64::MAX;

    /// Returns a job without a continuation.
    pub fn new(
        priority: u64,
        work: Work,
        function: impl FnOnce(&dyn BlobReader) -> JobOutput + Send + 'static,
    ) -> Self {
        Self { priority, work, function: Box::new(|reader| (function(reader), None)) }
    }

    /// Runs the job and its continuations on this thread, and returns their outputs.
    pub fn run_to_end(self, reader: &dyn BlobReader) -> Vec<JobOutput> {
        let (mut outputs, mut next_job) = (Vec::new(), Some(self));
        while let Some(job) = next_job {
            let output;
            (output, next_job) = (job.function)(reader);
            outputs.push(output);
        }
        outputs
    }
}

impl fmt::Debug for Job {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Job(priority {})", self.priority)
    }
}

#[derive(Debug, derive_more::From)]
pub enum JobOutput {
    Mixing(MixingOutput),
    Entry(EntryOutput),
    Transfer(TransferOutput),
    Repair(RepairOutput),
    Handoff(DecryptedInput),
}

/// The upstream group's output for `batch`, or `None` if its ciphertext is invalid.
#[derive(Debug)]
pub struct DecryptedInput {
    pub batch: BatchNumber,
    pub input: Option<Blob>,
}

#[derive(derive_more::Debug)]
pub enum EntryOutput {
    /// The result for each block that the owner of `lane` sent; `None` if it is invalid.
    Verified { epoch: Epoch, lane: MemberIndex, blocks: Vec<Option<VerifiedBlock>> },
    LaneCover {
        batch: BatchNumber,
        #[debug(skip)]
        packets: Vec<Vec<u8>>,
    },
    Inclusion {
        id: RequestId,
        response: InclusionResponse,
        /// The epoch whose archive could not be read.
        unreadable_epoch: Option<Epoch>,
    },
}

#[derive(Debug)]
pub enum RepairOutput {
    ArchiveRead {
        member: MemberIndex,
        epoch: Epoch,
        response: CopyResponse,
    },
    /// `byte_count` is `None` unless the whole archive is readable and intact.
    ArchiveVerified {
        epoch: Epoch,
        byte_count: Option<u64>,
    },
}

#[derive(derive_more::Debug)]
pub enum MixingOutput {
    Filtered {
        batch: BatchNumber,
        hashes: Blob,
        #[debug(skip)]
        slices: Vec<Vec<Bytes>>,
    },
    Peeled {
        batch: BatchNumber,
        slice: u8,
        #[debug(skip)]
        result: LayerResult,
    },
    Merged {
        batch: BatchNumber,
        output: MergedOutput,
    },
    Archived {
        epoch: Epoch,
        hashes: Blob,
    },
}

/// What a holder of the last layer keeps of its group's output.
#[derive(Debug)]
pub struct MergedOutput {
    pub summary: OutputSummary,
    /// Its fragment of the output, which is encrypted unless this is the exit.
    pub fragment: Fragment,
    pub destination: OutputDestination,
}

#[derive(Debug)]
pub enum OutputDestination {
    NextGroup(HandoffKey),
    BucketStore(Blob),
}

/// What a member keeps of one layer of its run on one slice. The default is the result of a run whose
/// batch was retired.
#[derive(Debug, Default)]
pub struct LayerResult {
    pub packet_count: usize,
    /// Its fragment of the step after the layer, which another member joins.
    pub fragment: Option<(u8, Fragment)>,
    /// The slice's output, if the layer is the group's last.
    pub output: Option<Bytes>,
    /// Whether the run has another result to come.
    pub is_continued: bool,
}

#[derive(Debug)]
pub enum TransferOutput {
    Encoded { object: ObjectId, fragment: Fragment },
    Decoded { object: ObjectId, result: DecodingResult },
}

#[derive(Debug)]
pub struct DecodingResult {
    pub header: Header,
    /// The chunks that were tried, by index; `None` if too few of the shards were right.
    pub chunks: Vec<(u32, Option<Chunk>)>,
    pub skipped: Vec<u32>,
    pub faulty_senders: MemberSet,
}
