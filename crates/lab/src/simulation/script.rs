//! Lets a directed test drop, delay, alter and forge messages between replicas.

use wulan_replica::{PeerMessage, ReplicaStatus};
use wulan_types::testing::TestCluster;
use wulan_types::{Micros, ReplicaId, Request};

/// Sees each copy of each message once the first phase has begun. The invariants have already
/// checked the message as its sender created it.
pub type Script<'a> = &'a mut dyn FnMut(&mut Transit);

/// One message on one link.
pub struct Transit<'a> {
    /// Since the start of the first phase.
    pub time: Micros,
    pub unix_time: Micros,
    pub from: ReplicaId,
    pub to: ReplicaId,
    pub message: PeerMessage,
    /// Added to the link's delay. `None` drops the message.
    pub delay: Option<Micros>,
    /// Further messages, each with its sender and its receiver. The script does not see them.
    pub injections: Vec<(ReplicaId, ReplicaId, PeerMessage)>,
    /// Requests for a replica's client port, whose replies nobody reads.
    pub submissions: Vec<(ReplicaId, Request)>,
    /// The creation times of the request ids that terminal 0 is to look up, once each.
    pub lookups: Vec<Micros>,
    pub keys: &'a TestCluster,
    /// Returns the status of a running replica.
    pub get_status: &'a dyn Fn(ReplicaId) -> Option<ReplicaStatus>,
}

impl Transit<'_> {
    /// Drops the message if `condition` holds.
    pub fn drop_if(&mut self, condition: bool) {
        self.delay.take_if(|_| condition);
    }
}
