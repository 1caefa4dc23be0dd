//! Authenticated links between replicas, and the link emulator.
//!
//! Messages are reliable while a link is connected, unordered, and delivered at most once.
//! `docs/links.md` describes the protocol and its options.

mod address;
pub mod client_datagram;
mod config;
mod context;
mod datagram;
mod dial_schedule;
pub mod egress;
mod emulator;
mod erasure;
mod keepalive;
#[cfg(not(fuzzing))]
mod link;
#[cfg(fuzzing)]
pub mod link;
mod message;
mod network;
mod peer_keys;
mod round_trip;
mod statistics;
mod tcp;
pub mod tls;

pub use address::{Resolver, create_system_resolver};
pub use config::{NetworkConfig, NetworkError, NetworkOptions, Peer, Transport};
pub use emulator::{LinkConditions, PeerConditions};
pub use keepalive::enable_keepalive;
pub use link::compute_repetition_delay;
pub use message::{MAX_MESSAGE_BYTES, Outgoing, Receiver};
pub use network::Network;
pub use statistics::{EgressStatistics, LinkStatistics, PacketCounts, SocketStatistics};
pub use wulan_types::Priority;
use wulan_types::{MILLISECOND, Micros, SECOND};

/// Counted against a queue's limit for each message, so that empty messages are bounded too.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// Bounds the wait for a thread whose callback is blocked, or is the caller.
const SHUTDOWN_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
