//! What a driver and a replica exchange.

use std::sync::Arc;

use wulan_learner::Learner;
use wulan_types::{
    BankId, Batch, BatchId, CertifiedBlock, Cut, Digest, Environment, Genesis, KeyGeneration,
    Keyring, Micros, NodeId, Query, Recipients, Record, ReplicaId, Report, Request, ServerMessage,
};

use crate::job::TaskResult;
use crate::{
    AdmissionState, ConnectionId, ExecutorInput, ExecutorOutput, Job, JobResult, PeerMessage,
    ReplicaConfig, ReplicaStatus,
};

/// What a replica needs besides its disk.
pub struct Setup {
    pub genesis: Arc<Genesis>,
    pub node_id: NodeId,
    /// The bank that runs the node, if any.
    pub bank: Option<BankId>,
    /// Its signer may hold a key that `key_changes` do not name yet. The replica derives its index.
    pub keyring: Keyring,
    /// Those of the latest [`Action::SetKeyHistory`], or more.
    pub key_changes: Vec<wulan_types::CertifiedChange>,
    pub config: ReplicaConfig,
    /// Fresh randomness for this start.
    pub nonce: Digest,
    /// More of it, which never leaves the process.
    pub secret: [u8; 32],
}

/// An input.
pub enum Event {
    Peer {
        from: NodeId,
        /// Of the key that authenticated `message`, which may have been retired since.
        key_generation: KeyGeneration,
        message: PeerMessage,
    },
    /// The link to this peer is new, or has dropped messages.
    Connected(NodeId),
    /// Due before the first poll, and then about every 50 ms.
    Environment(Environment),
    /// The driver has verified the request's signatures.
    Request {
        connection: ConnectionId,
        request: Request,
    },
    /// The driver has verified the query's signature, which covers `digest`.
    Query {
        connection: ConnectionId,
        digest: Digest,
        query: Query,
    },
    /// The first `record_count` records appended since this start are durable.
    Synced {
        record_count: u64,
    },
    BatchVerified {
        id: BatchId,
        is_valid: bool,
    },
    /// The valid requests of an [`Action::VerifyForward`].
    ForwardVerified {
        from: ReplicaId,
        requests: Vec<Request>,
    },
    JobFinished(JobResult),
    FromOrderer(ExecutorInput),
    FromExecutor(ExecutorOutput),
}

impl Event {
    /// Returns whether the executor handles this event. The orderer handles all others.
    pub fn is_for_executor(&self) -> bool {
        match self {
            Self::Request { .. } | Self::Query { .. } | Self::FromOrderer(_) => true,
            Self::JobFinished(result) => matches!(result.0, TaskResult::ForExecutor(_)),
            _ => false,
        }
    }
}

/// An output.
pub enum Action {
    Send {
        to: Recipients,
        message: PeerMessage,
    },
    Append(Record),
    VerifyBatch(Arc<Batch>),
    /// The driver may drop the [`Self::VerifyBatch`] of this batch without an answer.
    CancelVerification(BatchId),
    VerifyForward {
        from: ReplicaId,
        requests: Vec<Request>,
    },
    Reply {
        connection: ConnectionId,
        message: ServerMessage,
    },
    /// `connection` has brought a new request of `bank`, whose share of the verifier it then uses.
    AssignBank {
        connection: ConnectionId,
        bank: wulan_types::BankId,
    },
    /// The unsent replies of `connection` count against `reader` from now on.
    AssignConnection {
        connection: ConnectionId,
        reader: crate::Reader,
    },
    /// The driver applies it to terminals' messages until the next one.
    SetAdmission(AdmissionState),
    /// Each connection gets the receipt of one entry index. The driver builds them.
    Receipts {
        block: Arc<CertifiedBlock>,
        recipients: Vec<(ConnectionId, u32)>,
    },
    /// Like `Receipts`, for resolutions. The driver sends them only to terminals that expect them.
    Resolutions {
        block: Arc<CertifiedBlock>,
        recipients: Vec<(ConnectionId, u32)>,
    },
    /// Every block in order of height. A fetched snapshot leaves a gap, and the latest blocks
    /// repeat after a restart.
    Certified(Arc<CertifiedBlock>),
    /// The driver verifies the batches of later actions with these keys.
    SetCommittee(Arc<wulan_types::Committee>),
    /// Replaces the argument of [`PeerMessage::decode`], before any later message is sent.
    SetKeyTable(wulan_types::KeyTable),
    /// The driver stores the changes durably before any later action.
    SetKeyHistory(Arc<wulan_types::KeyHistory>),
    /// The driver moves the links, and resolves the recipients of later messages with it.
    SetRoster(Arc<crate::Roster>),
    /// Work for a background thread.
    Run(Job),
    /// Becomes [`Event::FromOrderer`], through an [`crate::ExecutorQueue`].
    ToExecutor(ExecutorInput),
    /// Becomes [`Event::FromExecutor`].
    ToOrderer(ExecutorOutput),
    /// The replica cannot continue, for this reason. The driver ends the process.
    Stop(String),
}

/// Which events a driver may delay. Passing one on sooner is always correct.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tick {
    /// Zero while the cores and the uplink are idle.
    pub interval: Micros,
    /// The first poll from this time on starts the next tick. Peers' messages can wait for it.
    pub next_at: Micros,
    /// Whether the tick's frame still waits for local work. Otherwise every event can wait.
    pub is_open: bool,
}

/// An orderer, or a whole replica, as its driver sees it. `now` is monotonic.
pub trait Core: Send {
    fn handle_event(&mut self, now: Micros, event: Event);

    /// Ends an iteration. Due after any number of events, and at the deadline.
    fn poll(&mut self, now: Micros) -> Vec<Action>;

    /// Returns when to poll if no event arrives.
    fn get_deadline(&self) -> Micros;

    fn get_tick(&self) -> Tick;

    fn get_status(&self, now: Micros) -> ReplicaStatus;
}

/// An executor as its driver sees it. `now` is the orderer's clock.
///
/// An iteration sets the clock's offset, handles the events, polls, and executes a block. The only
/// actions are messages to the orderer, replies to terminals, and jobs.
pub trait ExecutorCore: Send {
    /// Takes Unix time minus `now`, measured after the arrival of the next events.
    fn set_clock_offset(&mut self, offset_us: i64);

    fn handle_event(&mut self, now: Micros, event: Event);

    /// Does the short work, whose actions need not wait for [`Self::execute_block`].
    fn poll(&mut self, now: Micros) -> Vec<Action>;

    /// Executes or commits at most one block.
    fn execute_block(&mut self, now: Micros) -> Vec<Action>;

    /// Returns when the next iteration is due if no event arrives.
    fn get_deadline(&self) -> Micros;

    /// Returns how many requests have executed, including those that were undone.
    fn get_executed_request_count(&self) -> u64;
}

/// The state machines that a driver runs independently.
pub struct Cores {
    pub orderer: Box<dyn Core>,
    pub executor: Box<dyn ExecutorCore>,
}

/// Lets the lab alter what a replica is about to sign. `None` withholds it.
pub trait Hooks: Send {
    fn adjust_cut(&mut self, _now: Micros, cut: Cut) -> Option<Cut> {
        Some(cut)
    }

    fn adjust_report(
        &mut self,
        _now: Micros,
        _learner: &Learner,
        report: Report,
    ) -> Option<Report> {
        Some(report)
    }
}

/// The hooks of a correct replica.
pub(crate) struct NoHooks;

impl Hooks for NoHooks {}
