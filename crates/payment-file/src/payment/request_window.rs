//! Limits the requests in flight to those that the signer and the cluster serve promptly, so that
//! none expires in a queue.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use wulan_client::SETTLEMENT_WINDOW;

/// The window starts small, so that a stopped cluster leaves few rows unknown.
const FIRST_SIZE: usize = 512;
const MIN_SIZE: usize = 8;

pub(crate) struct RequestWindow {
    size: usize,
    /// By row index. Rows start in that order, so the first is the oldest.
    start_times: BTreeMap<usize, Instant>,
    max_queue_delay: Duration,
    min_latency: Option<Duration>,
}

impl RequestWindow {
    pub fn new(validity: Duration) -> Self {
        let (start_times, max_queue_delay) = (BTreeMap::new(), validity / 10);
        Self { size: FIRST_SIZE, start_times, max_queue_delay, min_latency: None }
    }

    fn is_prompt(&self, latency: Duration) -> bool {
        self.min_latency.is_none_or(|minimum| latency <= 2 * minimum + self.max_queue_delay)
    }

    /// New requests would take the capacity for which a late one backs off.
    pub fn has_capacity(&self) -> bool {
        self.start_times.len() < self.size
            && self.start_times.values().next().is_none_or(|time| self.is_prompt(time.elapsed()))
    }

    pub fn add_request(&mut self, row_index: usize) {
        self.start_times.insert(row_index, Instant::now());
    }

    pub fn remove_request(&mut self, row_index: usize) {
        let Some(latency) = self.start_times.remove(&row_index).map(|time| time.elapsed()) else {
            return;
        };
        self.min_latency = Some(self.min_latency.map_or(latency, |minimum| minimum.min(latency)));
        let size = if self.is_prompt(latency) { self.size + 1 } else { self.size - 1 };
        self.size = size.clamp(MIN_SIZE, SETTLEMENT_WINDOW);
    }
}
