//! What all of a replica's fetches know about each peer, so that each need not find a bad one.

use std::ops::{Index, IndexMut};

use crate::{MAX_CHUNK_BYTES, Micros, ReplicaId};

const MIN_RELIABILITY: i8 = -8;
/// A window holds this many requests, so that the link does not idle after each response.
const REQUESTS_PER_WINDOW: usize = 2;
const MIN_REQUEST_BYTES: usize = 2 * 1024;
const FIRST_REQUEST_BYTES: usize = 16 * 1024;
const MAX_GROWTH_FACTOR: usize = 8;

/// One peer as a source of data.
#[derive(Debug, Clone)]
pub struct PeerProgress {
    /// Positive if the peer has been delivering, negative if it has been timing out.
    pub reliability: i8,
    /// Orders the peers by when they were last asked.
    pub request_number: u64,
    /// How long its latest response to a transfer request took.
    pub response_time: Micros,
    /// The bytes of all those responses.
    pub delivered_bytes: u64,
    request_bytes: usize,
}

impl PeerProgress {
    pub fn record_delivery(&mut self) {
        self.reliability = (self.reliability + 1).min(1);
    }

    pub fn record_failure(&mut self) {
        self.reliability = (self.reliability.min(0) - 1).max(MIN_RELIABILITY);
    }

    /// Returns the bytes that one request should ask for.
    pub fn get_request_bytes(&self) -> usize {
        self.request_bytes
    }

    /// Returns the bytes that may be in flight from the peer.
    pub fn get_window_bytes(&self) -> usize {
        REQUESTS_PER_WINDOW * self.request_bytes
    }

    pub fn set_window_bytes(&mut self, byte_count: usize) {
        let max_bytes = MAX_CHUNK_BYTES.min(MAX_GROWTH_FACTOR * self.request_bytes);
        self.request_bytes = (byte_count / REQUESTS_PER_WINDOW).clamp(MIN_REQUEST_BYTES, max_bytes);
    }
}

/// The [`PeerProgress`] of each member.
#[derive(Debug, Clone)]
pub struct PeerTable {
    peers: Vec<PeerProgress>,
    request_count: u64,
}

impl PeerTable {
    pub fn new(replica_count: usize) -> Self {
        let peer = PeerProgress {
            reliability: 0,
            request_number: 0,
            response_time: 0,
            delivered_bytes: 0,
            request_bytes: FIRST_REQUEST_BYTES,
        };
        Self { peers: vec![peer; replica_count], request_count: 0 }
    }

    /// Forgets all peers, for a committee of `replica_count`. The numbers of requests continue, and
    /// earlier indexes stay valid, because responses and jobs may still be under way.
    pub fn reset_peers(&mut self, replica_count: usize) {
        self.peers = Self::new(replica_count.max(self.peers.len())).peers;
    }

    /// Counts a request to `peer`, and returns its unique number.
    pub fn record_request(&mut self, peer: ReplicaId) -> u64 {
        self.request_count += 1;
        self[peer].request_number = self.request_count;
        self.request_count
    }
}

impl Index<ReplicaId> for PeerTable {
    type Output = PeerProgress;

    fn index(&self, peer: ReplicaId) -> &PeerProgress {
        &self.peers[usize::from(peer)]
    }
}

impl IndexMut<ReplicaId> for PeerTable {
    fn index_mut(&mut self, peer: ReplicaId) -> &mut PeerProgress {
        &mut self.peers[usize::from(peer)]
    }
}
