//! The state of the replica that the mempool reads and never changes.

use std::collections::BTreeSet;

use wulan_types::{BankId, ReplicaId};

/// Changed through [`crate::Mempool::update_inputs`].
#[derive(Debug, Clone, Default)]
pub struct Inputs {
    /// The member that proposes next.
    pub leader: Option<ReplicaId>,
    /// Whether the own lane's heartbeats are rare.
    pub is_idle: bool,
    /// Whether requests stay in the queue, while heartbeats and controls are still sealed.
    pub are_requests_paused: bool,
    /// Whether ledger time needs this lane, which then has its usual heartbeats even on a full disk.
    pub is_clock_needed: bool,
    /// Whether the own lane has used up its quota of the history.
    pub is_over_quota: bool,
    /// Whether a committed block has activated bundles. Until then none is stored, sealed or acked.
    pub permits_bundles: bool,
    /// The banks that have used up theirs.
    pub refused_banks: BTreeSet<BankId>,
    /// Whether this replica certifies blocks late. It then sheds terminals and forwards.
    pub is_lagging: bool,
    /// Whether this replica is so far behind that it leaves most missing batches to catch-up.
    pub is_catching_up: bool,
    /// The batches of this many latest calls of [`crate::Mempool::advance_lanes`] stay servable,
    /// whatever the retention limits. Until a block is certified, catch-up cannot serve its
    /// batches, and its certificate may need the signatures of peers that lack them.
    pub uncertified_block_count: u64,
}
