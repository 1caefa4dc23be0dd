//! Disseminates requests in one hash chain of batches for each replica, so that consensus orders
//! only the chains' tips. `docs/lanes.md` describes the rules.
//!
//! [`Mempool`] does no I/O. Its driver feeds it events, calls [`Mempool::poll`] at the end of each
//! iteration, and carries out the [`Output`]s.

mod acks;
mod coding;
mod config;
mod context;
mod cpu_monitor;
mod fetch;
mod ingress;
mod inputs;
mod lane;
mod mempool;
mod message;
mod propagation;
mod rate;
mod replication;
mod request_index;
mod stall_monitor;
mod timing;

use std::sync::Arc;

use wulan_types::{Batch, Evidence, Observation, Recipients, ReplicaId, Request, Tip};

pub use acks::TaggedAcks;
pub use coding::{CodingResult, CodingTask};
pub use config::MempoolConfig;
pub use ingress::{AdmissionState, compute_excess_rate};
pub use inputs::Inputs;
pub use mempool::Mempool;
pub use message::{DeliveryTag, FetchRange, LaneStatus, Message, MessageKind};
pub use request_index::compute_fingerprint;
pub use timing::TickState;

/// The state of one lane after the replica's executed prefix.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LaneProgress {
    pub executed: Tip,
    pub is_closed: bool,
}

/// What the mempool asks of its driver.
#[derive(Debug, Clone)]
#[expect(clippy::large_enum_variant, reason = "outputs live for one iteration")]
pub enum Output {
    /// Everything that the message promises is already synced.
    Send {
        to: Recipients,
        message: Message,
    },
    SendBatch {
        to: Recipients,
        batch: Arc<Batch>,
    },
    /// Answered by [`Mempool::handle_batch_synced`]. The full or shard form of a batch may follow
    /// its compact one.
    Persist(Arc<Batch>),
    /// Answered by [`Mempool::handle_batch_verified`].
    Verify(Arc<Batch>),
    /// Acks have proved the batch valid, so its [`Self::Verify`] needs no answer.
    CancelVerification(wulan_types::BatchId),
    /// Answered by [`Mempool::handle_forward_verified`] with the valid requests.
    VerifyForward {
        from: ReplicaId,
        requests: Vec<Request>,
    },
    /// Answered by [`Mempool::handle_coding_result`].
    Code(CodingTask),
    /// An own batch was just created.
    Sealed(Arc<Batch>),
    /// Verified proof that a lane has forked.
    Evidence(Evidence),
    Observation(Observation),
}
