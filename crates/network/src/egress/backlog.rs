//! A model of the interface's queue, which the threads fill together.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::{Micros, SECOND};

/// Counts the bytes that all threads have sent.
pub type InterfaceCounter = Arc<AtomicU64>;

pub struct Backlog {
    counter: InterfaceCounter,
    /// The counter's value that `bytes` includes, and that at the last [`Self::take_sent_bytes`].
    included_count: u64,
    taken_count: u64,
    bytes: f64,
    /// The same queue in front of a path that is barely fast enough for the load.
    burst_bytes: f64,
    drained_at: Micros,
}

impl Backlog {
    pub fn new(counter: InterfaceCounter) -> Self {
        Self {
            counter,
            included_count: 0,
            taken_count: 0,
            bytes: 0.0,
            burst_bytes: 0.0,
            drained_at: 0,
        }
    }

    /// Removes what the interface has sent at `rate` bytes per second since the last call, and
    /// the slow path at `slow_rate`.
    pub fn drain_bytes(&mut self, now: Micros, rate: f64, slow_rate: f64) {
        self.include_count(self.counter.load(Ordering::Relaxed));
        let elapsed = now - std::mem::replace(&mut self.drained_at, now);
        for (bytes, rate) in [(&mut self.bytes, rate), (&mut self.burst_bytes, slow_rate)] {
            *bytes = (*bytes - rate * elapsed as f64 / SECOND as f64).max(0.0);
        }
    }

    /// Adds a packet, and returns the bytes in the queue.
    pub fn add_packet(&mut self, bytes: u64) -> f64 {
        self.include_count(self.counter.fetch_add(bytes, Ordering::Relaxed) + bytes);
        self.bytes
    }

    /// Returns how far the current burst is ahead of the slow path.
    pub fn get_burst_bytes(&self) -> f64 {
        self.burst_bytes
    }

    /// Returns the bytes of all threads since the last call.
    pub fn take_sent_bytes(&mut self) -> u64 {
        self.included_count - std::mem::replace(&mut self.taken_count, self.included_count)
    }

    fn include_count(&mut self, count: u64) {
        let bytes = (count - std::mem::replace(&mut self.included_count, count)) as f64;
        self.bytes += bytes;
        self.burst_bytes += bytes;
    }
}
