//! The callers that wait for resolutions.

use std::collections::BTreeMap;

use tokio::sync::oneshot;
use tokio::time::Instant;
use wulan_types::{EntryPosition, Receipt, Refusal, ReplicaId};

pub(crate) type Waiter = oneshot::Sender<Result<Receipt, Refusal>>;

pub(crate) type Waiters = BTreeMap<EntryPosition, Vec<Waiter>>;

#[derive(Default)]
pub(crate) struct WatchQueue {
    /// Those that no task watches yet.
    pub(crate) waiters: Waiters,
    pub(crate) source: Option<(ReplicaId, Instant)>,
}
