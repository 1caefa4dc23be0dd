//! The terminal SDK: signing, retry, failover and receipt verification.
//!
//! [`Terminal`] holds all the logic and does no I/O. [`Client`] drives it over TLS with tokio, and
//! the simulator drives it on virtual time. `docs/client.md` lists the retry rules.

mod client;
mod cluster;
mod connection;
mod health;
mod settlement;
mod terminal;
mod verifier;

pub use client::{Client, ClientOptions, DelayFunction};
pub use cluster::Cluster;
pub use settlement::{SETTLEMENT_WINDOW, Settlement, get_window_weight};
pub use terminal::{Completion, ConnectionFailure, Output, Terminal, Ticket};
use wulan_types::{Absence, DecodeError, GenesisError, Receipt, Refusal, ReplicaId, Signed};

/// How a submission ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Resolution {
    /// The outcome is final. The receipt is verified and names the request's digest.
    Saved(Box<Receipt>),
    /// Several replicas refused. The same bytes may execute until a lookup proves otherwise.
    Refused(Refusal),
    /// The timeout passed. The request may have executed: look it up.
    Unknown,
}

/// What became of a request id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Lookup {
    /// The verified receipt of the id's one execution.
    Executed(Box<Receipt>),
    /// f + 1 verified statements that the id expired without executing.
    NeverExecuted(Vec<Signed<Absence>>),
    /// The id has not executed and has not expired.
    Undecided,
}

/// A failure of the SDK. None of them means that a payment failed.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    InvalidGenesis(#[from] GenesisError),
    #[error(transparent)]
    InvalidRequest(#[from] DecodeError),
    #[error("replica {replica} does not exist, expected an index below {replica_count}")]
    UnknownReplica { replica: ReplicaId, replica_count: usize },
    #[error("cannot connect to replica {replica} at {address}: {reason}")]
    Connection { replica: ReplicaId, address: String, reason: String },
    #[error("the replicas refused the query: {0}")]
    Refused(Refusal),
    #[error("too few replicas answered before the timeout")]
    Timeout,
}
