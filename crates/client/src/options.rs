//! What a program can set on a client.

use std::sync::Arc;
use std::time::Duration;

use wulan_types::ReplicaId;

/// Returns the emulated one-way delay to a replica.
pub type DelayFunction = Arc<dyn Fn(ReplicaId) -> Duration + Send + Sync>;

/// Settings of one [`crate::Client`].
#[derive(Clone, Default)]
pub struct ClientOptions {
    /// How long a call waits. By default a request waits until 5 s past its expiry, and a query 10 s.
    pub timeout: Option<Duration>,
    /// Delays handshakes and messages in both directions, for the lab's link emulation.
    pub delay_to_replica: Option<DelayFunction>,
    /// Clients of one [`crate::Cluster`] with the same value share their connections to other replicas
    /// than their home replica. They need the same `delay_to_replica`.
    pub connection_group: u64,
    /// Whether the home replica may be another bank's, because the key's bank is unknown. A page
    /// is then read from the replica of its own bank first.
    pub is_home_arbitrary: bool,
    /// Sends each request with its own signature, however many wait. The lab's terminals need that
    /// to stand for separate machines. See `journal/bundles.md`.
    pub disables_bundles: bool,
    /// The secret keys of the terminal's bank.
    pub remittance_keys: Arc<crate::RemittanceKeys>,
    /// An observer that is asked first for feeds and receipts. Only its answers with a proof count,
    /// and the members get every other query.
    pub observer: Option<wulan_types::NewNode>,
}
