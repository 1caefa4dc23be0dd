//! What the orderer and the executor exchange. Each direction keeps its order.

use std::collections::BTreeSet;
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_ledger::{LedgerSnapshot, ReferenceEviction};
use wulan_types::{
    Author, BankId, Batch, Block, CertifiedBlock, Committee, Cut, Digest, Epoch, Height,
    KeyHistory, Micros, Refusal, ReplicaId, Request, Slot, SnapshotCertificate, Tip,
};

use super::summary::LedgerSummary;
use super::{BlockExecutor, ExecutedBlock};
use crate::ConnectionId;
use crate::chain::ChainState;
use crate::history::BlockPayloads;
use crate::queries::IncompleteAnswer;

/// A message from the orderer to the executor.
pub struct ExecutorInput(pub(crate) Input);

impl ExecutorInput {
    /// Returns the epoch and the slot of the cut whose commit this reports.
    pub fn get_committed_slot(&self) -> Option<(Epoch, Slot)> {
        let Input::Cut { cut, is_committed: true } = &self.0 else { return None };
        Some((cut.epoch, cut.slot))
    }
}

/// A message from the executor to the orderer.
pub struct ExecutorOutput(pub(crate) Output);

impl ExecutorOutput {
    /// Lists the requests that this submits to the lanes.
    pub fn list_submitted_requests(&self) -> impl ExactSizeIterator<Item = &Request> {
        let submissions = if let Output::Submissions(own) = &self.0 { &own[..] } else { &[] };
        submissions.iter().map(|submission| &submission.request)
    }
}

pub(crate) enum Input {
    /// Replaces the previous ones.
    Conditions(Box<Conditions>),
    /// The committee has every change that is certified or executed here.
    Keys(Arc<Committee>, Arc<KeyHistory>),
    /// Replaces the previous cut of its slot.
    Cut { cut: Arc<OrderedCut>, is_committed: bool },
    /// With the requests that the block has refused.
    Certified(Arc<CertifiedBlock>, Vec<(Digest, Refusal)>),
    /// A batch with references, which a job can look up before its block executes.
    LoggedBatch(Arc<Batch>),
    /// A batch that is sure to spread, so that a retry of its requests only has to wait.
    SpreadingBatch(Arc<Batch>),
    /// Returns as [`Output::Forward`].
    Forward(Forward),
    /// The requests that `owner` has sent beside its batch at `position`.
    PartyCopies { owner: ReplicaId, position: u64, requests: Vec<Request> },
    /// The submitted requests that have found no lane.
    Refusals(Vec<(Digest, Refusal)>),
    /// The pages of an own snapshot, whose chunks are all written.
    EvictReferences(Vec<ReferenceEviction>),
    /// Starts the job that stores the ledger's pages as those chunks of a fetched snapshot.
    StorePages(Arc<SnapshotCertificate>, BTreeSet<u32>),
    /// Starts the job that loads a fetched snapshot. The orderer gets its result.
    LoadSnapshot(Arc<SnapshotCertificate>),
    /// Ends that load, with the state to install unless it is useless or damaged.
    FinishLoad(Option<Box<BlockExecutor>>),
}

pub(crate) enum Output {
    /// The next block in order of height, unless the orderer has installed a snapshot meanwhile.
    Committed(Box<CommittedBlock>),
    /// A speculative block that [`OrderedCut::is_early_signer`] has asked for, with its header's digest.
    Speculated(Arc<Block>, Digest),
    /// Follows the installation of a snapshot.
    Summary(Box<LedgerSummary>),
    Submissions(Vec<Submission>),
    /// Has only the requests that can execute. `sample` is one of the others.
    Forward {
        forward: Forward,
        sample: Option<Box<Request>>,
    },
    /// The time of an enrolled terminal, which ledger time may wait for.
    TerminalTime(Micros),
    /// How long the own bank's requests in a certified block have waited.
    RequestLatency(Micros),
    /// A query's answer that needs remittances from the peers.
    IncompleteAnswer(Box<IncompleteAnswer>),
    /// Replaces the previous one.
    Status(ServiceStatus),
    /// The replica cannot continue, for this reason.
    Stop(String),
}

/// What the executor needs to know of the orderer's state.
#[derive(Clone, Default, PartialEq, Eq)]
pub(crate) struct Conditions {
    /// Whether the own lane runs, and the replica does not know that it is behind.
    pub is_serving: bool,
    /// Whether the replica may answer queries. An observer does so without serving.
    pub is_available: bool,
    /// Until this time, the certified blocks cover all receipts that an answer must cover.
    pub current_until: Micros,
    /// Unix time minus the monotonic time, when `current_until` was computed.
    pub clock_offset_us: i64,
    /// The certified ledger time, if it is behind only because nothing needed a block.
    pub idle_ledger_time: Option<Micros>,
    pub has_idle_peer: bool,
    /// Whether the next own batch is coded.
    pub codes_batches: bool,
    pub tick_interval: Micros,
    /// The banks above their quota of the history.
    pub refused_banks: BTreeSet<BankId>,
    /// The absent blocks that no peer supplies.
    pub unavailable_heights: RangeInclusiveSet<Height>,
    /// The total size of all submissions that the orderer has handled.
    pub handled_submission_bytes: u64,
}

/// A cut that is proposed or committed, with the batches that its execution needs.
pub(crate) struct OrderedCut {
    pub epoch: Epoch,
    pub slot: Slot,
    pub cut: Arc<Cut>,
    /// The executed tips that the orderer expects before this slot.
    pub parent_tips: Vec<Tip>,
    /// The chains from above `parent_tips` to the tips of `cut`. Their records are in the log,
    /// except at an observer.
    pub batches: Vec<Arc<Batch>>,
    /// That of `epoch`.
    pub committee: Arc<Committee>,
    /// Whether this replica signs the headers of `epoch` before their commit.
    pub is_early_signer: bool,
}

impl OrderedCut {
    /// Returns whether `batches` has all that the cut adds to `executed_tips`.
    pub fn has_batches_above(&self, executed_tips: &[Tip]) -> bool {
        let mut pairs = self.parent_tips.iter().zip(executed_tips);
        pairs.all(|(parent, executed)| parent.position <= executed.position)
    }
}

/// An executed block that is final, with what the orderer needs to follow it.
pub(crate) struct CommittedBlock {
    pub executed: ExecutedBlock,
    /// The state after the block.
    pub state: Arc<ChainState>,
    pub summary: LedgerSummary,
    /// Present if a snapshot is due, or the block changes keys.
    pub snapshot: Option<LedgerSnapshot>,
    /// Present if the block has a coded batch.
    pub payloads: Option<BlockPayloads>,
}

/// An admitted request that needs a lane.
pub(crate) struct Submission {
    pub request: Request,
    pub bank: BankId,
    pub is_administration: bool,
    /// Set if an earlier copy is still pending, so that a refusal concerns this connection alone.
    pub repeating_connection: Option<ConnectionId>,
}

/// Requests that `author` asks the own lane to take.
pub(crate) struct Forward {
    pub author: Author,
    pub sequence_number: u64,
    pub requests: Vec<Request>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct ServiceStatus {
    pub pending_request_count: usize,
    /// Whether a query waits for a newer ledger time.
    pub has_deferred_lookups: bool,
    pub rollback_count: u64,
}

/// Returns the memory that `request` takes in a message.
pub(crate) fn count_request_bytes(request: &Request) -> usize {
    size_of::<Request>() + request.get_bytes().len()
}
