//! Measurements of one link.

use serde::{Deserialize, Serialize};

/// The state of the link to one peer. Counters start at zero when the network starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatistics {
    pub connected: bool,
    /// Median of the last five round-trip samples, or 0 before the first connection.
    pub round_trip_us: u64,
    /// Recent loss of the packets that this replica sends, in parts per million.
    pub loss_ppm: u32,
    /// Whether a queue on the path is growing, or packets are being lost in bursts.
    pub is_congested: bool,
    /// Message bytes that wait for their first transmission.
    pub queued_bytes: u64,
    /// Bytes sent, including parity, copies, retransmissions and acknowledgements.
    pub sent_bytes: u64,
    /// Shards and small messages that were sent again because too many packets were lost.
    pub retransmission_count: u64,
    /// The congestion controller's current limit, in bytes per second.
    pub rate_limit: u64,
    /// The largest UDP payload that the path is known to carry. It is 0 without a link, and on TCP.
    pub packet_bytes: u16,
    /// Handshakes that either end refused, for example for a wrong key or cluster id.
    pub rejected_handshake_count: u64,
    /// Whether there is no link, and the peer's host name has never resolved.
    pub is_address_unresolved: bool,
}

impl LinkStatistics {
    /// Combines two connections to one peer. The path's measurements are those of `self`.
    pub(crate) fn merge_with(self, other: Self) -> Self {
        Self {
            connected: self.connected && other.connected,
            queued_bytes: self.queued_bytes + other.queued_bytes,
            sent_bytes: self.sent_bytes + other.sent_bytes,
            rejected_handshake_count: self.rejected_handshake_count
                + other.rejected_handshake_count,
            ..self
        }
    }
}
