//! Limits the requests in flight to those that the signer, the cluster and each payee serve promptly,
//! so that none expires in a queue.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use wulan_client::SETTLEMENT_WINDOW;
use wulan_types::BankId;

/// The window starts small, so that a stopped cluster leaves few rows unknown.
const FIRST_SIZE: usize = 512;
const MIN_SIZE: usize = 8;

/// A size that grows while the latency stays near its minimum.
#[derive(Clone, Copy)]
struct AdaptiveLimit {
    size: usize,
    max_queue_delay: Duration,
    min_latency: Option<Duration>,
}

impl AdaptiveLimit {
    fn is_prompt(&self, latency: Duration) -> bool {
        self.min_latency.is_none_or(|minimum| latency <= 2 * minimum + self.max_queue_delay)
    }

    fn record_latency(&mut self, latency: Duration) {
        self.min_latency = Some(self.min_latency.map_or(latency, |minimum| minimum.min(latency)));
        let size = if self.is_prompt(latency) { self.size + 1 } else { self.size - 1 };
        self.size = size.clamp(MIN_SIZE, SETTLEMENT_WINDOW);
    }
}

/// The rows that credit one bank.
struct PayeeWindow {
    /// Its latency is the time that the bank takes to answer a reservation.
    limit: AdaptiveLimit,
    open_count: usize,
    unsent_rows: VecDeque<usize>,
}

impl PayeeWindow {
    fn record_completion(&mut self, answer_delay: Option<Duration>) {
        let limit = &mut self.limit;
        self.open_count -= 1;
        match answer_delay {
            // So few reservations form no queue, so the payee itself has become slower.
            Some(delay) if limit.size == MIN_SIZE && !limit.is_prompt(delay) => {
                limit.min_latency = Some(delay);
            }
            Some(delay) => limit.record_latency(delay),
            None if limit.min_latency.is_none() => limit.size += 1,
            None => {}
        }
    }
}

pub(crate) struct RequestWindow {
    /// Its latency ends with a row's first receipt.
    limit: AdaptiveLimit,
    /// Those of the rows without a receipt, by the order of their starts.
    start_times: BTreeMap<u64, Instant>,
    start_count: u64,
    /// By row index.
    open_rows: HashMap<usize, OpenRow>,
    payees: HashMap<BankId, PayeeWindow>,
    /// The first unsent row of each payee.
    next_rows: BTreeMap<usize, BankId>,
}

struct OpenRow {
    start_number: u64,
    payee: BankId,
    reserved_at: Option<Instant>,
}

impl RequestWindow {
    pub fn new(validity: Duration) -> Self {
        let limit =
            AdaptiveLimit { size: FIRST_SIZE, max_queue_delay: validity / 10, min_latency: None };
        let (start_times, start_count, open_rows, payees, next_rows) = Default::default();
        Self { limit, start_times, start_count, open_rows, payees, next_rows }
    }

    pub fn queue_row(&mut self, row_index: usize, payee: BankId) {
        let window = self.payees.entry(payee).or_insert_with(|| PayeeWindow {
            limit: AdaptiveLimit { size: FIRST_SIZE, min_latency: None, ..self.limit },
            open_count: 0,
            unsent_rows: VecDeque::new(),
        });
        if window.unsent_rows.is_empty() {
            self.next_rows.insert(row_index, payee);
        }
        window.unsent_rows.push_back(row_index);
    }

    pub fn has_unsent_rows(&self) -> bool {
        !self.next_rows.is_empty()
    }

    /// New requests would take the capacity for which a late one backs off.
    fn has_capacity(&self) -> bool {
        let oldest_time = self.start_times.values().next();
        self.start_times.len() < self.limit.size
            && self.open_rows.len() < SETTLEMENT_WINDOW
            && oldest_time.is_none_or(|time| self.limit.is_prompt(time.elapsed()))
    }

    /// Returns the first queued row that fits the window, and counts it as in flight.
    pub fn start_next_row(&mut self) -> Option<usize> {
        if !self.has_capacity() {
            return None;
        }
        let (&row_index, &payee) = self.next_rows.iter().find(|(_, payee)| {
            let window = &self.payees[payee];
            window.open_count < window.limit.size
        })?;
        let window = self.payees.get_mut(&payee)?;
        window.open_count += 1;
        window.unsent_rows.pop_front();
        self.next_rows.remove(&row_index);
        self.next_rows.extend(window.unsent_rows.front().map(|&next| (next, payee)));
        self.start_count += 1;
        let start_number = self.start_count;
        self.start_times.insert(start_number, Instant::now());
        self.open_rows.insert(row_index, OpenRow { start_number, payee, reserved_at: None });
        Some(row_index)
    }

    fn record_receipt(&mut self, start_number: u64) {
        if let Some(time) = self.start_times.remove(&start_number) {
            self.limit.record_latency(time.elapsed());
        }
    }

    /// From now on, the row occupies only its payee's window.
    pub fn record_reservation(&mut self, row_index: usize) {
        let Some(row) = self.open_rows.get_mut(&row_index) else { return };
        row.reserved_at = Some(Instant::now());
        let start_number = row.start_number;
        self.record_receipt(start_number);
    }

    pub fn remove_request(&mut self, row_index: usize) {
        let Some(row) = self.open_rows.remove(&row_index) else { return };
        self.record_receipt(row.start_number);
        if let Some(window) = self.payees.get_mut(&row.payee) {
            window.record_completion(row.reserved_at.map(|time| time.elapsed()));
        }
    }
}
