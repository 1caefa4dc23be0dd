//! The entry queue, in which verified requests wait for a lane, and the admission controller that
//! bounds its delay. See `journal/admission.md`.

use std::collections::VecDeque;

use foldhash::HashSet;
use wulan_types::{
    BankId, Batch, ClientMessage, Digest, MILLISECOND, Micros, Nanos, Operation, Refusal,
    ReplicaSet, Request, SECOND,
};

use super::fingerprint::{compute_fingerprint, list_fingerprints};
use crate::config::{MIN_QUEUE_MEMORY, compute_request_memory, count_request_units};
use crate::context::Context;
use crate::rate::RateMeter;

/// The queueing delay of an overloaded bank. It bridges the time that new requests take to be verified.
const OVERLOAD_QUEUEING_DELAY: Micros = 150 * MILLISECOND;
/// After this long, the rate at which a queue is served predicts its delay.
const PREDICTION_DELAY: Micros = 300 * MILLISECOND;
/// The delay limit while members fail or return, which causes a backlog below capacity too.
const OUTAGE_DELAY_PERCENT: u64 = 250;
const BELOW_SHARE_FACTOR: u64 = 3;
/// An overload ends after this long without a refusal.
const OVERLOAD_TIMEOUT: Micros = 3 * SECOND;

/// What the driver applies to terminals' messages before it verifies them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct AdmissionState {
    pub refused_banks: ReplicaSet,
    /// Whether half of all lanes queue, so that a terminal's second copy would only add load.
    pub is_cluster_queueing: bool,
    /// Whether the links need so many packets that the client port should take fewer.
    pub is_load_high: bool,
    /// Whether other replicas have their receipts so much sooner that terminals should use those.
    pub is_lagging: bool,
    /// The peers that terminals should use then, unless all are equally near.
    pub near_peers: Option<ReplicaSet>,
}

impl AdmissionState {
    /// Returns whether `message` gets `Busy`. Administration and queries always pass.
    ///
    /// The account names the bank. A request that names another bank's account only reaches its
    /// signer's queue, which is bounded too.
    pub fn refuses_message(&self, message: &ClientMessage) -> bool {
        let ClientMessage::Request(request) = message else { return false };
        let account = match request.operation {
            Operation::Balance { account } => Some(account),
            _ => request.operation.get_transfer().map(|(from, ..)| from),
        };
        account.is_some_and(|account| self.refused_banks.contains(account.bank.0))
    }
}

/// A bank's administration has a queue of its own, which no flood of its terminals delays.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct QueueId {
    pub bank: BankId,
    pub is_administration: bool,
}

impl QueueId {
    fn get_index(self) -> usize {
        2 * usize::from(self.bank) + usize::from(self.is_administration)
    }
}

struct QueuedRequest {
    request: Request,
    arrived_at: Micros,
    cost: Nanos,
    /// One that arrives expired is ordered, so that its terminal gets the receipt of the rejection.
    was_valid: bool,
}

/// Delays are progress times, so a stall refuses nothing until the queue's memory is full.
#[derive(Default)]
struct BankQueue {
    requests: VecDeque<QueuedRequest>,
    cost: Nanos,
    memory_bytes: usize,
    dequeued_memory: RateMeter,
    overloaded_until: Micros,
    /// The units by which its earlier turns have exceeded their quanta.
    excess_count: usize,
}

impl BankQueue {
    fn get_oldest_age(&self, time: Micros) -> Micros {
        self.requests.front().map_or(0, |oldest| time - oldest.arrived_at)
    }

    /// Returns whether serving the queue at its recent rate takes longer than `delay`.
    fn is_longer_than(&self, now: Micros, delay: Micros) -> bool {
        self.memory_bytes as u64 > self.dequeued_memory.get_rate(now).saturating_mul(delay) / SECOND
    }
}

pub struct EntryQueue {
    /// By [`QueueId::get_index`].
    banks: Vec<BankQueue>,
    /// The queues that have requests, in the order in which they are served.
    schedule: VecDeque<QueueId>,
    /// How many units of the first scheduled bank have been served in this round.
    served_count: usize,
    /// The queued requests that have not executed through another replica meanwhile.
    unexecuted: HashSet<u64>,
    memory_bytes: usize,
    cost: Nanos,
    /// Requests that were created earlier can no longer execute.
    min_created_at: Micros,
}

impl EntryQueue {
    pub fn new(bank_count: usize) -> Self {
        Self {
            banks: (0..2 * bank_count).map(|_| BankQueue::default()).collect(),
            schedule: VecDeque::new(),
            served_count: 0,
            unexecuted: HashSet::default(),
            memory_bytes: 0,
            cost: 0,
            min_created_at: 0,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub fn get_request_count(&self) -> usize {
        self.schedule.iter().map(|id| self.banks[id.get_index()].requests.len()).sum()
    }

    /// Returns the longest wait among the banks that are not overloaded.
    pub fn get_delay_ms(&self, context: &Context) -> u16 {
        let time = context.progress.get_time();
        let queues = self.schedule.iter().map(|id| &self.banks[id.get_index()]);
        let ages = (queues.filter(|queue| time >= queue.overloaded_until))
            .map(|queue| queue.get_oldest_age(time));
        u16::try_from(ages.max().unwrap_or(0) / MILLISECOND).unwrap_or(u16::MAX)
    }

    /// A bank may use as much memory as remains free, so it cannot exclude the others.
    fn is_full(&self, context: &Context, queue: &BankQueue) -> bool {
        queue.memory_bytes + self.memory_bytes >= context.limits.entry_queue_memory
    }

    pub fn push_request(
        &mut self,
        context: &Context,
        id: QueueId,
        request: Request,
    ) -> Result<(), Refusal> {
        // Banks without a replica follow those of the committee.
        self.banks
            .resize_with(self.banks.len().max(2 * (usize::from(id.bank) + 1)), BankQueue::default);
        if self.is_full(context, &self.banks[id.get_index()]) {
            return Err(Refusal::Busy);
        }
        let queue = &mut self.banks[id.get_index()];
        if queue.requests.is_empty() {
            self.schedule.push_back(id);
        }
        queue.memory_bytes += compute_request_memory(&request);
        self.memory_bytes += compute_request_memory(&request);
        self.unexecuted.insert(compute_fingerprint(&request));
        let cost = context.limits.compute_requests_cost(std::slice::from_ref(&request));
        queue.cost += cost;
        self.cost += cost;
        let (arrived_at, was_valid) =
            (context.progress.get_time(), request.id.created_at >= self.min_created_at);
        queue.requests.push_back(QueuedRequest { request, arrived_at, cost, was_valid });
        Ok(())
    }

    pub fn record_execution(&mut self, batch: &Batch) {
        if !self.unexecuted.is_empty() {
            list_fingerprints(batch)
                .for_each(|fingerprint| _ = self.unexecuted.remove(&fingerprint));
        }
    }

    /// Returns the next request that still needs a lane, and its bank.
    pub fn pop_request(&mut self, context: &Context) -> Option<(BankId, Request)> {
        loop {
            let (bank, request) = self.pop_scheduled(context)?;
            if self.unexecuted.remove(&compute_fingerprint(&request)) {
                return Some((bank, request));
            }
        }
    }

    fn get_weight(&self, context: &Context, id: QueueId) -> usize {
        if id.bank == context.keyring.get_own_bank() { self.banks.len() / 2 } else { 1 }
    }

    /// Returns whether an overloaded queue has recently got far more than `id`, for its weight. The
    /// wait of `id` then comes from that one's large requests, and ends with them.
    fn is_below_share(&self, context: &Context, id: QueueId) -> bool {
        let get_share = |id: QueueId| {
            let rate = self.banks[id.get_index()].dequeued_memory.get_rate(context.now);
            rate / self.get_weight(context, id) as u64
        };
        self.schedule.iter().any(|&other| {
            context.progress.get_time() < self.banks[other.get_index()].overloaded_until
                && get_share(other) / BELOW_SHARE_FACTOR > get_share(id)
        })
    }

    /// Weights the round robin: n units of the own bank for one of each other. A bank whose terminals
    /// have spread over all replicas then gets one lane's worth too. Another n go to the longest
    /// queues that are not overloaded, so that a backlog delays all alike.
    fn get_quantum(&self, context: &Context, id: QueueId) -> usize {
        let (queue, bank_count) = (&self.banks[id.get_index()], self.banks.len() / 2);
        let quantum = self.get_weight(context, id);
        match context.progress.get_time() >= queue.overloaded_until {
            true => quantum + bank_count * queue.memory_bytes / self.memory_bytes,
            false => quantum,
        }
    }

    /// Serves the banks in deficit round robin, so that a large request uses up several turns.
    fn pop_scheduled(&mut self, context: &Context) -> Option<(BankId, Request)> {
        let (id, quantum) = loop {
            let id = *self.schedule.front()?;
            let quantum = self.get_quantum(context, id);
            let excess_count = &mut self.banks[id.get_index()].excess_count;
            if *excess_count < quantum {
                self.served_count += std::mem::take(excess_count);
                break (id, quantum);
            }
            *excess_count -= quantum;
            self.schedule.rotate_left(1);
        };
        let queue = &mut self.banks[id.get_index()];
        let unit_count = count_request_units(&queue.requests.front()?.request);
        self.served_count += unit_count;
        if self.served_count >= quantum {
            queue.excess_count =
                (std::mem::take(&mut self.served_count) - quantum).min(unit_count - 1);
            self.schedule.rotate_left(1);
        }
        let request = self.remove_oldest(id)?;
        let memory_bytes = compute_request_memory(&request) as u64;
        self.banks[id.get_index()].dequeued_memory.add_amount(context.now, memory_bytes);
        Some((id.bank, request))
    }

    fn remove_oldest(&mut self, id: QueueId) -> Option<Request> {
        let queue = &mut self.banks[id.get_index()];
        let QueuedRequest { request, cost, .. } = queue.requests.pop_front()?;
        queue.cost -= cost;
        self.cost -= cost;
        queue.memory_bytes -= compute_request_memory(&request);
        self.memory_bytes -= compute_request_memory(&request);
        if queue.requests.is_empty() {
            self.schedule.retain(|&scheduled| scheduled != id);
        }
        Some(request)
    }

    /// Drops the requests that have waited for `max_queueing_delay_us`, which starts an overload of
    /// their bank. So does a queue whose last request will wait that long. Also drops those whose
    /// `created_at` has fallen below `min_created_at` while they waited.
    ///
    /// `has_outage` means that members have failed. Throughput then dips, so it predicts no delay.
    ///
    /// Returns the banks whose new requests must be refused, and the dropped digests.
    pub fn update_admission(
        &mut self,
        context: &Context,
        min_created_at: Micros,
        has_outage: bool,
    ) -> (ReplicaSet, Vec<Digest>) {
        self.min_created_at = min_created_at;
        // A few requests with many approvals occupy a lane as long as many payments do.
        let min_cost = context.limits.compute_payload_cost(MIN_QUEUE_MEMORY, 0);
        let time = context.progress.get_time();
        let delay_percent = if has_outage { OUTAGE_DELAY_PERCENT } else { 100 };
        let max_delay = context.config.max_queueing_delay_us.saturating_mul(delay_percent) / 100;
        let (mut refused_banks, mut expired) = (ReplicaSet::default(), Vec::new());
        let mut ids = Vec::from(self.schedule.clone());
        ids.sort_unstable();
        for id in ids {
            let index = id.get_index();
            while let Some(oldest) = self.banks[index].requests.front() {
                if self.cost > min_cost && time - oldest.arrived_at > max_delay {
                    self.banks[index].overloaded_until = time + OVERLOAD_TIMEOUT;
                } else if !oldest.was_valid || oldest.request.id.created_at >= min_created_at {
                    break;
                }
                if let Some(request) = self.remove_oldest(id)
                    && self.unexecuted.remove(&compute_fingerprint(&request))
                {
                    expired.extend(request.list_payments().iter().map(|payment| payment.digest));
                }
            }
            let queue = &self.banks[index];
            let is_overloaded = time < queue.overloaded_until
                || (!has_outage
                    && queue.cost > min_cost
                    && queue.get_oldest_age(time).min(context.progress.get_time_since_stall())
                        > PREDICTION_DELAY
                    && queue.is_longer_than(context.now, max_delay));
            let is_refusing = is_overloaded
                && queue.is_longer_than(context.now, OVERLOAD_QUEUEING_DELAY)
                && !self.is_below_share(context, id);
            if is_refusing {
                self.banks[index].overloaded_until = time + OVERLOAD_TIMEOUT;
            }
            if !id.is_administration && (is_refusing || self.is_full(context, &self.banks[index])) {
                refused_banks.insert(id.bank.0);
            }
        }
        (refused_banks, expired)
    }
}
