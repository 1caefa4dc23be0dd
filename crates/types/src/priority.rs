//! The traffic classes of the links between replicas.

/// Traffic class. Each class has its own queue and limits on every link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// Votes and acks: small, latency critical, sent first.
    Control,
    /// Batches: larger, latency critical.
    Batch,
    /// Catch-up: uses the remaining bandwidth.
    Bulk,
}

impl Priority {
    /// Every class, most urgent first.
    pub const ALL: [Priority; 3] = [Priority::Control, Priority::Batch, Priority::Bulk];
}
