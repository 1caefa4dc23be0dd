//! What a terminal and its driver exchange.

use wulan_types::{
    Absence, ClientMessage, Digest, Micros, QueryAnswer, Receipt, Refusal, ReplicaId, ReplicaSet,
    Signed,
};

use crate::Resolution;

/// Names one submission. The same bytes may be submitted several times at once.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    pub(super) digest: Digest,
    pub(super) number: u64,
}

/// How a request or a query ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Completion {
    /// The verified receipt of the request, or of the id that was looked up.
    Receipt(Box<Receipt>),
    /// f + 1 verified absences of the id that was looked up.
    Absent(Vec<Signed<Absence>>),
    /// One replica's answer to a query other than a lookup.
    Answer(Box<QueryAnswer>),
    Refused(Refusal),
    /// f + 1 replicas have refused the query as `TooOld`, but `absent_replicas` may have its data.
    PartlyDenied {
        absent_replicas: ReplicaSet,
    },
    Timeout,
    /// The query was not sent, or a copy of a request without a signature.
    SignerFailure(wulan_types::SignerError),
}

impl From<Completion> for Resolution {
    fn from(completion: Completion) -> Self {
        match completion {
            Completion::Receipt(receipt) => Self::Saved(receipt),
            Completion::Refused(reason) => Self::Refused(reason),
            Completion::Absent(_)
            | Completion::Answer(_)
            | Completion::PartlyDenied { .. }
            | Completion::Timeout
            | Completion::SignerFailure(_) => Self::Unknown,
        }
    }
}

/// What the driver must do.
#[derive(Debug, Clone)]
pub enum Output {
    /// Sends `message`, after connecting if necessary.
    Send {
        replica: ReplicaId,
        message: ClientMessage,
        /// The age of a late request, if `replica` may decline this copy.
        hedge_age: Option<Micros>,
    },
    Complete {
        ticket: Ticket,
        completion: Completion,
    },
}

/// Why a connection ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ConnectionFailure {
    /// It may concern this connection only.
    Closed,
    /// The replica refused the connection or failed the handshake.
    Unreachable,
    /// The replica has reached its limit of terminals.
    PortFull,
    /// The replica sent bytes that do not decode.
    Malformed,
}
