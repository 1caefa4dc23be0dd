//! Measurements of each link, and of the egress that they share.

use serde::{Deserialize, Serialize};

/// The state of the link to one peer. Counters start at zero when the network starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkStatistics {
    pub connected: bool,
    /// The negotiated version. It is meaningful only while `connected` is set.
    #[serde(default)]
    pub link_version: wulan_types::LinkVersion,
    /// Median of the last five round-trip samples, or 0 before the first connection.
    pub round_trip_us: u64,
    /// Recent loss of the packets that this replica sends, in parts per million.
    pub loss_ppm: u32,
    /// How long a batch now waits in the link's queue and in those of the path.
    #[serde(default)]
    pub queue_delay_us: u64,
    /// Message bytes that wait for their first transmission.
    pub queued_bytes: u64,
    /// Bytes sent, including parity, retransmissions and acknowledgements.
    pub sent_bytes: u64,
    /// Packets whose contents were sent again, because no parity restored them.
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

/// The packets sent since the network started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketCounts {
    /// Filled with messages.
    pub full: u64,
    /// With messages, and space left.
    pub short: u64,
    /// With only an ack or a ping of the link protocol.
    pub ack: u64,
    /// With parity or repeated messages.
    pub parity: u64,
    /// All of these, and QUIC's own acks, probes and handshakes.
    pub total: u64,
}

/// The state of the UDP sockets. Counters start at zero when the network starts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SocketStatistics {
    /// The most packets of one system call. It is 1 while segmentation offload is off.
    pub max_segment_count: u16,
    /// Sends that have waited because the interface's queue was full.
    pub blocked_send_count: u64,
    /// Sends whose packets were lost on this host.
    pub failed_send_count: u64,
}

/// The load on this replica's own interface, over all UDP links.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EgressStatistics {
    /// The mean of about the last 200 ms.
    pub sent_bytes_per_s: u64,
    /// The rate at which bursts leave, in bytes per second.
    pub rate_limit: u64,
    /// The send rate as a share of the capacity. The capacity is measured from how much later the end
    /// of a broadcast arrives than its start, so it is known before a queue stands. If the
    /// network thread is nearer to its limit, this is the share of its time.
    pub utilization_percent: u8,
    /// The share of the capacity that is not batches, bulk data or parity.
    pub control_permille: u16,
    /// The standing queue that the links have in common.
    pub queue_delay_us: u64,
    pub packet_counts: PacketCounts,
    #[serde(default)]
    pub sockets: SocketStatistics,
}

impl EgressStatistics {
    /// Combines two threads that share the interface.
    pub(crate) fn merge_with(self, other: Self) -> Self {
        let [own_counts, other_counts] = [self.packet_counts, other.packet_counts];
        Self {
            sent_bytes_per_s: self.sent_bytes_per_s + other.sent_bytes_per_s,
            rate_limit: self.rate_limit + other.rate_limit,
            utilization_percent: self.utilization_percent.max(other.utilization_percent),
            control_permille: self.control_permille.max(other.control_permille),
            queue_delay_us: self.queue_delay_us.max(other.queue_delay_us),
            packet_counts: PacketCounts {
                full: own_counts.full + other_counts.full,
                short: own_counts.short + other_counts.short,
                ack: own_counts.ack + other_counts.ack,
                parity: own_counts.parity + other_counts.parity,
                total: own_counts.total + other_counts.total,
            },
            sockets: SocketStatistics {
                max_segment_count: self
                    .sockets
                    .max_segment_count
                    .min(other.sockets.max_segment_count),
                blocked_send_count: self.sockets.blocked_send_count
                    + other.sockets.blocked_send_count,
                failed_send_count: self.sockets.failed_send_count + other.sockets.failed_send_count,
            },
        }
    }
}
