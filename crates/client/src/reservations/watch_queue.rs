//! The callers that wait for resolutions.

use std::collections::BTreeMap;

use tokio::sync::oneshot;
use tokio::time::Instant;
use wulan_types::{EntryPosition, Receipt, Refusal, ReplicaId};

use crate::ClientError;

/// The errors that end a wait. Each waiter gets a copy.
#[derive(Clone, Copy)]
pub(crate) enum WatchError {
    Refused(Refusal),
    Unconfirmed(EntryPosition),
}

impl From<WatchError> for ClientError {
    fn from(error: WatchError) -> Self {
        match error {
            WatchError::Refused(reason) => Self::Refused(reason),
            WatchError::Unconfirmed(position) => Self::UnconfirmedReceipt(position),
        }
    }
}

pub(crate) type Waiter = oneshot::Sender<Result<Receipt, WatchError>>;

pub(crate) type Waiters = BTreeMap<EntryPosition, Vec<Waiter>>;

#[derive(Default)]
pub(crate) struct WatchQueue {
    /// Those that no task watches yet.
    pub(crate) waiters: Waiters,
    pub(crate) push_table: super::pushes::PushTable,
    pub(crate) source: Option<(ReplicaId, Instant)>,
}
