//! The terminal SDK: signing, retry, failover and receipt verification.
//!
//! [`Terminal`] holds all the logic and does no I/O. [`Client`] drives it over TLS with tokio, and
//! the simulator drives it on virtual time. `docs/client.md` explains how it chooses replicas.

mod agents;
mod agreement;
mod backoff;
mod bundling;
mod change_file;
mod client;
mod clock;
mod cluster;
mod confirmation;
mod connection;
mod currency;
mod day_heights;
mod earlier_credits;
mod encryption;
mod epochs;
mod key_refresh;
mod liquidity;
mod observer;
mod options;
mod pages;
mod participants;
mod payments;
mod positions;
mod proof_json;
mod pruning;
mod references;
mod renewal;
mod reservations;
mod returns;
mod rules;
mod selector;
mod settlement;
mod shared;
mod statements;
mod tables;
mod terminal;
mod verifier;

pub use agreement::MAX_STALENESS;
pub use change_file::{ChangeFile, ChangeFileError};
pub use client::{Client, create_nonce};
pub use cluster::Cluster;
pub use confirmation::Confirmation;
pub use encryption::{EncryptionError, RemittanceKeys, Secret, SecretKind};
pub use options::{ClientOptions, DelayFunction};
pub use pages::{FeedContents, FeedEnd, FeedOptions, FeedStream, VerifiedPage};
pub use payments::FetchedReceipts;
pub use proof_json::{ProofJsonError, ProofPart, parse_proof_json};
pub use references::ReferenceLookup;
pub use settlement::{SETTLEMENT_WINDOW, Settlement};
pub use statements::ExportProgress;
pub use terminal::signing::tag_idempotent_nonce;
pub use terminal::{
    BundlePolicy, Completion, ConnectionFailure, Output, RequestGroup, Terminal, Ticket,
};
use wulan_types::{
    Absence, DecodeError, EntryPosition, GenesisError, Height, Receipt, Refusal, ReplicaId, Signed,
};

/// How a submission ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Resolution {
    /// The receipt is verified, and final unless [`Client::start_request`] yields a reservation. For a
    /// repeated reference, [`Client::complete_receipt`] turns it into the first settlement's.
    Saved(Box<Receipt>),
    /// Several replicas refused. The same bytes may execute until a lookup proves otherwise.
    Refused(Refusal),
    /// The timeout passed, or the result is [`Settlement::Inconclusive`]. The operation may have
    /// taken effect: [`Client::settle_request`] finds out.
    Unknown,
}

/// What became of a request id.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Lookup {
    /// The verified receipt of the id's one execution, completed by [`Client::complete_receipt`].
    Executed(Box<Receipt>),
    /// f + 1 verified statements that the id expired without executing.
    NeverExecuted(Vec<Signed<Absence>>),
    /// Like `NeverExecuted`, but not final: the id belongs to an idempotent operation, which another
    /// request may have carried out. Sign the operation again.
    Inconclusive(Vec<Signed<Absence>>),
    /// The request was rejected for a reason that leaves the result of its payment open.
    NoVerdict(wulan_types::Rejection),
    /// Not final: the receipt of a payment that its payee has yet to accept.
    Reserved(Box<Receipt>),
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
    #[error(transparent)]
    Signer(#[from] wulan_types::SignerError),
    #[error(transparent)]
    InvalidOriginal(#[from] wulan_types::OriginalError),
    #[error(transparent)]
    Encryption(#[from] EncryptionError),
    #[error("replica {replica} does not exist, expected an index below {replica_count}")]
    UnknownReplica { replica: ReplicaId, replica_count: usize },
    #[error("cannot connect to replica {replica} at {address}: {reason}")]
    Connection { replica: ReplicaId, address: String, reason: String },
    /// For a query, `TooOld` means that every member has replied, and too few have the data.
    #[error("the replicas refused the query: {0}")]
    Refused(Refusal),
    #[error("too few replicas answered before the timeout")]
    Timeout,
    #[error("the replica's row at height {}, index {} differs from its receipt", .0.height, .0.index)]
    FalseRow(EntryPosition),
    #[error(
        "the feed may be stale at {0}: no replica served later blocks, and too few confirmed that there are none"
    )]
    StaleFeed(EntryPosition),
    /// `height` is 0 if the query names no block.
    #[error(
        "{} is pruned at the replicas that answered, but replicas {replicas:?} or their archives may have it",
        if *height == 0 { "the history".into() } else { format!("the data of block {height}") }
    )]
    ArchivesUnavailable { height: Height, replicas: Vec<ReplicaId> },
    #[error(
        "the replicas refuse the query because this machine's clock is a minute or more behind"
    )]
    SlowClock,
    #[error(
        "a replica has block {0}, but a later gap in the history leaves it without a proof; f + 1 archives can supply its rows, and `wulan rebuild-statement` needs one"
    )]
    UnprovableBlock(Height),
    #[error("a replica's receipt at {0} is signed with retired keys, and is not in the ledger")]
    ForgedReceipt(EntryPosition),
    #[error(
        "the receipt at {0} is signed with retired keys, and too few members have its block to confirm it"
    )]
    UnconfirmedReceipt(EntryPosition),
    #[error("no replica served the rows of the statement: {0}")]
    InvalidStatement(#[from] wulan_types::StatementError),
    #[error("cannot read the remittances of the statement: {0}")]
    Remittances(Box<ClientError>),
}

impl ClientError {
    /// Returns whether the replicas that answered have pruned the data or its proof. An absent one
    /// may have it.
    pub fn is_pruning(&self) -> bool {
        matches!(
            self,
            Self::Refused(Refusal::TooOld)
                | Self::ArchivesUnavailable { .. }
                | Self::UnprovableBlock(_)
                | Self::UnconfirmedReceipt(_)
        )
    }

    /// Returns whether the same call may succeed once an outage or an overload has ended.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::Connection { .. }
            | Self::Timeout
            | Self::StaleFeed(_)
            | Self::SlowClock
            | Self::ArchivesUnavailable { .. } => true,
            Self::Refused(reason) => reason.is_transient(),
            Self::Remittances(cause) => cause.is_transient(),
            _ => false,
        }
    }
}
