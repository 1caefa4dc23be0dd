//! Seals the replica's own batches.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_types::{
    BankId, Batch, Control, IntervalLimit, MAX_BATCH_CONTROLS, MILLISECOND, Micros,
    NANOS_PER_MICRO, RateLimiter, ReplicaId, Replication, Request, SECOND, Tip, compute_cost,
};

use crate::Output;
use crate::config::{MAX_PAYLOAD_BYTES, compute_request_memory};
use crate::context::Context;
use crate::lane::{Lane, Validity};

const SEND_BURST: Micros = 100 * MILLISECOND;
/// The longest that a request waits for the lane's rate limit, beyond the batch interval.
const MAX_QUEUE_DELAY: Micros = 200 * MILLISECOND;
/// With fewer pending requests than this for each lane, few would share a batch. After
/// `QUIET_BATCH_COUNT` such batches in a row, none waits for the batch interval.
const BUSY_BACKLOG: usize = 8;
const QUIET_BATCH_COUNT: u64 = 8;
const MAX_QUEUED_CONTROLS: usize = 256;
/// A batch whose shard form would have more of the full form's size is not coded.
const MAX_CODED_PERCENT: usize = 90;
/// Heartbeats slow down once the oldest pending batch has this age, and go at this interval.
/// They never stop before the window's reserve is used, so ledger time is current after a stall.
const STALLED_HEARTBEAT_INTERVAL: Micros = 2 * SECOND;
/// Well below the step of a clock that ledger time takes for a jump.
const IDLE_HEARTBEAT_INTERVAL: Micros = 30 * SECOND;
/// A bank has one exempt request of up to `EXEMPTION_BYTES` in this time. A larger one takes longer.
const EXEMPTION_INTERVAL: Micros = SECOND;
const EXEMPTION_BYTES: usize = 512;
/// The same for another bank on a full disk, whose reserve it could use up.
const RESERVE_EXEMPTION_INTERVAL: Micros = 10 * SECOND;

/// Returns the rate of the headers and controls of a lane that is over its quota.
fn compute_overhead_rate(lane_count: usize) -> u64 {
    (4 << 10) + 256 * lane_count as u64
}

/// Returns a bound on the bytes a second that a correct lane stores while it is over its quota: its
/// headers and controls, and the exempt requests of `bank_count` banks. Rules version 6 closes a lane by it.
pub const fn compute_excess_rate(bank_count: usize) -> u64 {
    (8 << 10) + 1_024 * bank_count as u64
}

/// Returns whether to code a batch of `requests`. Requests without a long remittance or of an
/// old version are whole in every shard form, and a full batch can be fetched from any member.
fn should_code(context: &Context, requests: &[Request]) -> bool {
    context.replication.get_mode() == Replication::Coded
        && requests.iter().map(Request::get_shard_record_length).sum::<usize>()
            < requests.iter().map(|request| request.get_bytes().len()).sum::<usize>()
                * MAX_CODED_PERCENT
                / 100
}

/// By member, the requests of a batch that debit or credit its bank, and did not enter there.
pub type PartyCopies = BTreeMap<ReplicaId, Vec<Request>>;

fn collect_party_copies(
    context: &Context,
    requests: &[Request],
    entry_replicas: &[ReplicaId],
) -> PartyCopies {
    let mut copies = PartyCopies::new();
    let payments = requests.iter().zip(entry_replicas).flat_map(|(request, &entry_replica)| {
        request.list_payments().iter().map(move |payment| (payment, entry_replica))
    });
    for (request, entry_replica) in payments {
        let Some((from, to, _)) = request.operation.get_transfer() else { continue };
        let parties = [from.bank.0].into_iter().chain((to.bank != from.bank).then_some(to.bank.0));
        for party in parties.filter(|&party| party != entry_replica && context.is_peer(party)) {
            copies.entry(party).or_default().push(request.clone());
        }
    }
    copies
}

struct Seal {
    tip: Tip,
    sealed_at: Micros,
    /// How many queued requests are in this batch and all earlier ones.
    request_count: u64,
}

pub struct Producer {
    is_producing: bool,
    /// The new batches that the sender has not seen.
    sealed_batches: Vec<(Arc<Batch>, PartyCopies)>,
    /// The latest batch that this replica has sealed, restored or executed in its own lane.
    tip: Tip,
    requests: VecDeque<Request>,
    /// For each of `requests`, the member to which its terminal sent it.
    entry_replicas: VecDeque<ReplicaId>,
    queued_memory: usize,
    queued_bytes: usize,
    queued_payment_count: usize,
    controls: VecDeque<Control>,
    pending_seals: VecDeque<Seal>,
    pushed_count: u64,
    executed_count: u64,
    /// When queued requests and controls are sealed, unless they fill a batch sooner.
    seal_at: Micros,
    heartbeat_at: Micros,
    sealed_at: Micros,
    /// For each bank, at most one request that is sealed first, and although the lane lacks space.
    exempt_requests: VecDeque<(BankId, Request)>,
    exemption_limits: BTreeMap<BankId, IntervalLimit>,
    /// The batches with requests since the cluster was last busy.
    quiet_batch_count: u64,
    throttle: RateLimiter,
}

impl Producer {
    pub fn new(tip: Tip) -> Self {
        Self {
            is_producing: false,
            sealed_batches: Vec::new(),
            tip,
            requests: VecDeque::new(),
            entry_replicas: VecDeque::new(),
            queued_memory: 0,
            queued_bytes: 0,
            queued_payment_count: 0,
            controls: VecDeque::new(),
            pending_seals: VecDeque::new(),
            pushed_count: 0,
            executed_count: 0,
            seal_at: 0,
            heartbeat_at: 0,
            sealed_at: 0,
            exempt_requests: VecDeque::new(),
            exemption_limits: BTreeMap::new(),
            quiet_batch_count: 0,
            throttle: RateLimiter::new(SEND_BURST),
        }
    }

    pub fn is_producing(&self) -> bool {
        self.is_producing
    }

    pub fn set_producing(&mut self, is_producing: bool) {
        self.is_producing = is_producing;
    }

    pub fn take_sealed_batches(&mut self) -> Vec<(Arc<Batch>, PartyCopies)> {
        std::mem::take(&mut self.sealed_batches)
    }

    pub fn get_tip(&self) -> Tip {
        self.tip
    }

    pub fn raise_tip(&mut self, tip: Tip) {
        if tip.position > self.tip.position {
            self.tip = tip;
        }
    }

    /// Notes the requests of all lanes that have not executed.
    pub fn record_backlog(&mut self, context: &Context, request_count: usize) {
        // A request is pending for two round trips, so this backlog is one request in each interval.
        let interval_count =
            2 * context.timing.base_round_trip / context.timing.batch_interval.max(1);
        if request_count >= BUSY_BACKLOG.max(interval_count as usize) * context.get_replica_count()
        {
            self.quiet_batch_count = 0;
        }
    }

    pub fn request_heartbeat(&mut self, now: Micros, min_age: Micros) {
        if now.saturating_sub(self.seal_at) >= min_age {
            self.heartbeat_at = 0;
        }
    }

    pub fn get_queued_count(&self) -> usize {
        self.queued_payment_count + self.exempt_requests.len()
    }

    pub fn get_queued_memory(&self) -> usize {
        self.queued_memory
    }

    fn is_open(&self, lane: &Lane) -> bool {
        self.is_producing && !lane.is_closed
    }

    /// Returns whether the lane seals only the rare heartbeats that let the history age.
    fn is_saving_space(&self, context: &Context) -> bool {
        // Pruning waits for attestations, so they are what frees a full disk.
        context.environment.is_disk_full
            && !context.inputs.is_clock_needed
            && self.exempt_requests.is_empty()
            && !self.controls.iter().any(|queued| matches!(queued, Control::ArchivedHeight(_)))
    }

    /// Queues `request` within the rate of `bank`, and returns whether it did.
    pub fn push_exempt_request(
        &mut self,
        context: &Context,
        bank: BankId,
        request: Request,
    ) -> bool {
        let uses_reserve =
            context.environment.is_disk_full && bank != context.keyring.get_own_bank();
        let interval = if uses_reserve { RESERVE_EXEMPTION_INTERVAL } else { EXEMPTION_INTERVAL }
            * request.get_bytes().len().div_ceil(EXEMPTION_BYTES) as u64;
        let is_accepted = self.exempt_requests.iter().all(|(queued, _)| *queued != bank)
            && self.exemption_limits.entry(bank).or_default().try_pass(context.now, interval);
        if is_accepted {
            self.exempt_requests.push_back((bank, request));
        }
        is_accepted
    }

    /// Returns the bytes that the queue takes until it has `1 / divisor` of its limit. The result
    /// is negative if it has more.
    pub fn get_queue_space(&self, context: &Context, divisor: u64) -> isize {
        let limits = &context.limits;
        let max_delay = context.timing.batch_interval + MAX_QUEUE_DELAY / divisor;
        let cost = limits.compute_payload_cost(self.queued_bytes, self.queued_payment_count);
        limits.convert_to_bytes(max_delay * NANOS_PER_MICRO).max(1) as isize
            - limits.convert_to_bytes(cost) as isize
    }

    /// Returns the memory size of the lane and its queue, unless the lane is closed or its queue is full.
    pub fn get_used_memory(&self, context: &Context, lane: &Lane) -> Option<usize> {
        (self.is_open(lane) && !context.lacks_space() && self.get_queue_space(context, 1) > 0)
            .then_some(lane.pending_memory + self.queued_memory)
    }

    /// Returns how many requests have ever been queued.
    pub fn get_pushed_count(&self) -> u64 {
        self.pushed_count
    }

    /// Returns how many of them are in batches that are no longer pending.
    pub fn get_executed_count(&self) -> u64 {
        self.executed_count
    }

    pub fn push_request(&mut self, entry_replica: ReplicaId, request: Request) {
        self.entry_replicas.push_back(entry_replica);
        self.queued_memory += compute_request_memory(&request);
        self.queued_payment_count += request.list_payments().len();
        self.queued_bytes += request.get_bytes().len();
        self.requests.push_back(request);
        self.pushed_count += 1;
    }

    /// Queues a control. The oldest gives way if the queue is full.
    pub fn push_control(&mut self, control: Control) {
        if self.controls.len() == MAX_QUEUED_CONTROLS {
            self.controls.pop_front();
        }
        // A full disk leaves a backlog of other controls.
        match control {
            Control::ArchivedHeight(_) => {
                self.controls.retain(|queued| !matches!(queued, Control::ArchivedHeight(_)));
                self.controls.push_front(control)
            }
            _ => self.controls.push_back(control),
        }
    }

    /// Notes that a block has executed the own batches up to `executed`.
    pub fn advance_prefix(&mut self, executed: Tip) {
        self.raise_tip(executed);
        while let Some(seal) =
            self.pending_seals.pop_front_if(|seal| seal.tip.position <= executed.position)
        {
            self.executed_count = seal.request_count;
        }
    }

    /// Returns the latest batch that the peers should have processed by now, and when the next one follows.
    pub fn find_disseminated_tip(&self, context: &Context) -> (Option<Tip>, Option<Micros>) {
        let delay = context.timing.get_dissemination_delay();
        let count =
            self.pending_seals.partition_point(|seal| seal.sealed_at + delay <= context.now);
        let latest = count.checked_sub(1).and_then(|index| self.pending_seals.get(index));
        (
            latest.map(|seal| seal.tip),
            self.pending_seals.get(count).map(|seal| seal.sealed_at + delay),
        )
    }

    fn get_oldest_age(&self, now: Micros) -> Micros {
        self.pending_seals.front().map_or(0, |seal| now.saturating_sub(seal.sealed_at))
    }

    fn can_seal_requests(&self, context: &Context, lane: &Lane) -> bool {
        !context.inputs.are_requests_paused
            && !context.lacks_space()
            && !self.requests.is_empty()
            && lane.pending_memory < context.limits.send_window
    }

    /// Returns when the next batch is due, if nothing else happens.
    pub fn get_deadline(&self, context: &Context, lane: &Lane) -> Micros {
        // Controls and heartbeats have a reserve above the window.
        let send_window = context.limits.send_window;
        if !self.is_open(lane) || lane.pending_memory >= send_window + send_window / 4 {
            return Micros::MAX;
        }
        let can_seal_requests = self.can_seal_requests(context, lane);
        let due_at = if can_seal_requests && self.queued_bytes >= context.limits.batch_bytes {
            0
        } else if self.is_saving_space(context) {
            self.sealed_at + IDLE_HEARTBEAT_INTERVAL
        } else if can_seal_requests
            || !self.controls.is_empty()
            || (!self.exempt_requests.is_empty() && !context.inputs.are_requests_paused)
        {
            self.seal_at
        } else {
            self.heartbeat_at
        };
        due_at.max(self.throttle.get_ready_at())
    }

    /// Seals every batch that is due.
    pub fn seal_batches(&mut self, context: &mut Context, lane: &mut Lane) {
        while self.get_deadline(context, lane) <= context.now {
            self.seal_batch(context, lane);
        }
    }

    /// Seals the queue for a round. Later requests wait for the next round, unless that is late
    /// or `is_closing` says that there may be none.
    pub fn seal_round(&mut self, context: &mut Context, lane: &mut Lane, is_closing: bool) {
        self.seal_at = 0;
        self.seal_batches(context, lane);
        if !is_closing {
            self.seal_at = context.now + 2 * context.timing.batch_interval;
        }
    }

    fn seal_batch(&mut self, context: &mut Context, lane: &mut Lane) {
        let now = context.now;
        let (requests, entry_replicas) =
            self.take_requests(context, self.can_seal_requests(context, lane));
        self.sealed_at = now;
        let controls = self.controls.drain(..self.controls.len().min(MAX_BATCH_CONTROLS)).collect();
        let timestamp = context.environment.get_unix_time(now);
        let is_coded = should_code(context, &requests);
        let request_bytes = requests.iter().map(|request| request.get_bytes().len()).sum();
        let copies =
            collect_party_copies(context, if is_coded { &requests } else { &[] }, &entry_replicas);
        let sign_batch = match is_coded {
            true if context.should_code_signatures(requests.len()) => {
                Batch::sign_with_coded_signatures
            }
            true => Batch::sign_coded,
            false => Batch::sign,
        };
        let batch = Arc::new(sign_batch(&context.keyring, self.tip, timestamp, controls, requests));
        self.tip = batch.id.get_tip();
        let request_count = self.pushed_count - self.requests.len() as u64;
        self.pending_seals.push_back(Seal { tip: self.tip, sealed_at: now, request_count });
        self.quiet_batch_count += u64::from(!batch.requests.is_empty());
        let is_quiet = self.quiet_batch_count >= QUIET_BATCH_COUNT;
        let interval = context.timing.round_to_tick(context.timing.batch_interval);
        self.seal_at = self.seal_at.max(now + if is_quiet { 0 } else { interval });
        self.heartbeat_at = now + self.compute_heartbeat_delay(context, timestamp);
        self.throttle.charge_cost(now, context.limits.compute_batch_cost(&batch));
        if context.inputs.is_over_quota {
            let overhead_bytes = batch.get_full_length().saturating_sub(request_bytes);
            let rate = compute_overhead_rate(context.get_replica_count());
            self.throttle.charge_full_cost(now, compute_cost(overhead_bytes, rate));
        }
        context.outputs.push(Output::Sealed(batch.clone()));
        self.sealed_batches.push((batch.clone(), copies));
        if let Some(pending) = lane.insert_batch(context, batch) {
            pending.validity = Validity::Valid;
            pending.start_write(context);
        }
    }

    /// Returns the requests of one batch, the exempt ones first, and their entry replicas.
    fn take_requests(
        &mut self,
        context: &Context,
        includes_queue: bool,
    ) -> (Vec<Request>, Vec<ReplicaId>) {
        let capacity = if includes_queue { self.requests.len().min(1024) } else { 0 };
        let (mut requests, mut entry_replicas) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        let (mut byte_count, mut max_form_bytes) = (0, 0);
        while !context.inputs.are_requests_paused
            && byte_count < context.limits.batch_bytes
            && max_form_bytes < MAX_PAYLOAD_BYTES
        {
            let request = if let Some((_, request)) = self.exempt_requests.pop_front() {
                entry_replicas.push(context.keyring.own_id);
                request
            } else if let Some(request) = self.requests.pop_front_if(|_| includes_queue) {
                entry_replicas.extend(self.entry_replicas.pop_front());
                self.queued_memory -= compute_request_memory(&request);
                self.queued_payment_count -= request.list_payments().len();
                self.queued_bytes -= request.get_bytes().len();
                request
            } else {
                break;
            };
            byte_count += request.get_bytes().len();
            max_form_bytes += request.get_max_record_length();
            requests.push(request);
        }
        (requests, entry_replicas)
    }

    /// Aligns heartbeats to Unix time, so that those of all lanes share one sync and one ack message.
    fn compute_heartbeat_delay(&self, context: &Context, unix_time: Micros) -> Micros {
        let mut interval = if context.inputs.is_idle {
            IDLE_HEARTBEAT_INTERVAL
        } else {
            context.timing.heartbeat_interval
        };
        if self.get_oldest_age(context.now)
            > STALLED_HEARTBEAT_INTERVAL + context.timing.get_base_latency()
        {
            interval = interval.max(STALLED_HEARTBEAT_INTERVAL);
        }
        let delay = interval - unix_time % interval;
        if delay < interval / 4 { delay + interval } else { delay }
    }
}
