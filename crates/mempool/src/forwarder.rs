//! Hands the requests above the own lane's share to other lanes, and takes back the late ones.
//!
//! A *load* is a cost for each second: `NANOS_PER_SECOND` is a lane at its rate limits.

use std::collections::{BTreeMap, HashMap, VecDeque};

use wulan_types::{Batch, MILLISECOND, Micros, ReplicaId, Request, SECOND, Tip};

use crate::Message;
use crate::config::compute_request_weight;
use crate::context::Context;
use crate::lane::{HeldBatch, Lane, get_parent_tip};
use crate::rate::{NANOS_PER_SECOND, Nanos, Penalty, RateMeter, Throttle, update_average};
use crate::request_index::{FixedHasher, compute_fingerprint};

/// A forward is sent once it has this weight.
const FORWARD_WEIGHT: usize = 64 * 1024;
/// The least time between two forwards that are not full.
const COALESCING_INTERVAL: Micros = MILLISECOND;
/// A receiver takes from one sender at most its lane's rate divided by this.
pub const QUOTA_DIVISOR: u64 = 2;
pub const QUOTA_BURST: Micros = 400 * MILLISECOND;
const SHARE_BURST: Micros = 50 * MILLISECOND;
const MAX_SHARE: u64 = NANOS_PER_SECOND / 10 * 9;
/// Serving a request takes about as many packets as sending it to this many peers: the request,
/// the receipt, a TCP ack for each, and the forward.
const TERMINAL_COST_FACTOR: u64 = 6;
const DECLINE_PAUSE: Micros = 50 * MILLISECOND;
/// How much later than a forward another must have been sent for its confirmation to show a loss.
const REORDERING_MARGIN: Micros = 50 * MILLISECOND;
/// The extra wait while no later forward is confirmed, as when all round trips have just grown.
const UNCORROBORATED_DELAY: Micros = 600 * MILLISECOND;
const MAX_CONFIRMATION_DELAY: Micros = 500 * MILLISECOND;
/// How long a vouched batch may lack a quorum's acks while blocks execute, beyond a forward's timeout.
const CERTIFICATION_TIMEOUT: Micros = SECOND;
const REVIEW_INTERVAL: Micros = 10 * MILLISECOND;

#[derive(Default)]
struct Forward {
    sequence_number: u64,
    sent_at: Micros,
    weight: usize,
    cost: Nanos,
    requests: Vec<Request>,
}

/// What this replica knows about one lane as a destination.
struct Target {
    load: RateMeter,
    progressed_at: Option<Micros>,
    accepts_forwards: bool,
    paused_until: Micros,
    penalty: Penalty,
    /// Whether the newest resolved forward was confirmed. If not, the target gets one at a time.
    is_trusted: bool,
    /// Mirrors the target's quota.
    quota: Throttle,
    outstanding: VecDeque<Forward>,
    outstanding_cost: Nanos,
    /// Fingerprints of the outstanding requests that no vouched batch holds.
    unconfirmed: HashMap<u64, Request, FixedHasher>,
    /// When each pending batch was vouched, and the requests that this confirmed.
    /// The batch may still lose to a fork, or never be certified.
    confirmed: BTreeMap<Tip, (Micros, Vec<Request>)>,
}

pub struct Forwarder {
    targets: Vec<Target>,
    /// The load that the own lane carries before it forwards.
    share: u64,
    /// The share of a replica without terminals.
    fair_share: u64,
    /// The load of the own terminals.
    offered: RateMeter,
    share_throttle: Throttle,
    excess_throttle: Throttle,
    /// The forward that is being filled, and its target.
    open: Option<(ReplicaId, Forward)>,
    sent_at: Micros,
    next_sequence_number: u64,
    outstanding_weight: usize,
    /// The average time to a confirmation, beyond the network's delays.
    confirmation_delay: Micros,
    newest_confirmed_sent_at: Micros,
    review_at: Micros,
    /// Requests that a target has declined, or has put in a batch that cannot execute.
    pub declined: Vec<Request>,
}

impl Forwarder {
    pub fn new(context: &Context) -> Self {
        let targets = (0..context.get_replica_count()).map(|_| Target {
            load: RateMeter::default(),
            progressed_at: None,
            accepts_forwards: false,
            paused_until: 0,
            penalty: Penalty::default(),
            is_trusted: true,
            quota: Throttle::new(QUOTA_BURST / 4),
            outstanding: VecDeque::new(),
            outstanding_cost: 0,
            unconfirmed: HashMap::default(),
            confirmed: BTreeMap::new(),
        });
        let mut forwarder = Self {
            targets: targets.collect(),
            share: MAX_SHARE,
            fair_share: MAX_SHARE,
            offered: RateMeter::default(),
            share_throttle: Throttle::new(SHARE_BURST),
            // After a jump of the round trip, every target is overdue until its first confirmation.
            excess_throttle: Throttle::new(UNCORROBORATED_DELAY),
            open: None,
            sent_at: 0,
            next_sequence_number: 0,
            outstanding_weight: 0,
            confirmation_delay: 0,
            newest_confirmed_sent_at: 0,
            review_at: 0,
            declined: Vec::new(),
        };
        forwarder.update_share(context);
        forwarder
    }

    pub fn get_outstanding_weight(&self) -> usize {
        self.outstanding_weight
    }

    pub fn set_accepting(&mut self, peer: ReplicaId, accepts_forwards: bool) {
        self.targets[usize::from(peer)].accepts_forwards = accepts_forwards;
    }

    /// Sets the share so that this replica sends little more than the mean of the live ones.
    /// Its terminals count too, so the largest bank's lane carries the least.
    pub fn update_share(&mut self, context: &Context) {
        let live = self.targets.iter().filter(|target| target.is_live(context));
        let (count, total) = live.fold((0, 0_u64), |(count, total), target| {
            (count + 1, total.saturating_add(target.load.get_rate(context.now)))
        });
        let config = &context.config;
        let peer_count = context.get_replica_count() as u64 - 1;
        let min_bytes_per_s = (config.min_egress_bytes_per_s / peer_count) as usize;
        let mean_load = total / count.max(1);
        let mean_egress = mean_load + mean_load * TERMINAL_COST_FACTOR / peer_count;
        let egress_share = (mean_egress.saturating_mul(config.egress_share_percent) / 100)
            .max(context.limits.compute_payload_cost(min_bytes_per_s, 0));
        let terminal_load = self.offered.get_rate(context.now) * TERMINAL_COST_FACTOR / peer_count;
        self.fair_share = egress_share.min(MAX_SHARE);
        let spare_share = if context.environment.is_congested {
            0
        } else {
            egress_share.saturating_sub(terminal_load)
        };
        let share = spare_share.max(egress_share / 16);
        self.share = share.clamp(1, MAX_SHARE);
    }

    /// Charges `request` to the own lane's share, and returns false if it exceeds it.
    pub fn admit_to_share(&mut self, context: &Context, request: &Request) -> bool {
        let cost = context.limits.compute_requests_cost(std::slice::from_ref(request));
        self.offered.add_amount(context.now, cost);
        self.share_throttle
            .admit_cost(context.now, cost.saturating_mul(NANOS_PER_SECOND) / self.share)
    }

    /// Returns whether the own terminals offer several times what one lane should carry, so that
    /// other replicas are better placed to serve some of them.
    pub fn is_large_bank(&self, context: &Context) -> bool {
        self.offered.get_rate(context.now) > self.fair_share.saturating_mul(2)
    }

    /// Returns whether the own lane may take `request` above its share. Without this limit, a
    /// congested replica would answer late forwards by broadcasting their requests to everyone.
    pub fn admit_excess(&mut self, context: &Context, request: &Request) -> bool {
        let cost = context.limits.compute_requests_cost(std::slice::from_ref(request));
        let limit = (self.fair_share / 2).max(1);
        !context.config.is_forwarding_enabled
            || self
                .excess_throttle
                .admit_cost(context.now, cost.saturating_mul(NANOS_PER_SECOND) / limit)
    }

    /// Queues `request` for another lane, or returns it if none has room.
    pub fn forward_request(&mut self, context: &mut Context, request: Request) -> Option<Request> {
        if self.open.is_none() {
            self.open = self.choose_target(context).map(|peer| (peer, Forward::default()));
        }
        let Some((_, forward)) = &mut self.open else { return Some(request) };
        forward.weight += compute_request_weight(&request);
        forward.requests.push(request);
        if forward.weight >= FORWARD_WEIGHT {
            self.send_forward(context);
        }
        None
    }

    /// Prefers lanes well below their share, then near ones, then lightly loaded ones.
    fn choose_target(&self, context: &Context) -> Option<ReplicaId> {
        if !context.config.is_forwarding_enabled
            || self.outstanding_weight / 4 >= context.limits.send_window
        {
            return None;
        }
        let is_eligible = |peer: &ReplicaId| {
            let target = &self.targets[usize::from(*peer)];
            let is_overdue = |oldest: &Forward| {
                !target.is_trusted
                    || context.now > oldest.sent_at + self.get_timeout(context, *peer)
            };
            target.is_eligible(context)
                && context.is_connected(*peer)
                && !target.outstanding.front().is_some_and(is_overdue)
        };
        context.keyring.get_peers().filter(is_eligible).min_by_key(|&peer| {
            let target = &self.targets[usize::from(peer)];
            let unmeasured = target.outstanding_cost * (SECOND / RateMeter::TIME_CONSTANT);
            let load = target.load.get_rate(context.now).saturating_add(unmeasured);
            (load.max(self.fair_share / 4 * 3), context.get_distance_class(peer), load)
        })
    }

    fn send_forward(&mut self, context: &mut Context) {
        let Some((peer, mut forward)) = self.open.take() else { return };
        forward.sequence_number = self.next_sequence_number;
        forward.sent_at = context.now;
        forward.cost = context.limits.compute_requests_cost(&forward.requests);
        self.next_sequence_number += 1;
        self.sent_at = context.now;
        self.outstanding_weight += forward.weight;
        let Forward { sequence_number, ref requests, cost, .. } = forward;
        context
            .send_message(peer, Message::Forward { sequence_number, requests: requests.clone() });
        let target = &mut self.targets[usize::from(peer)];
        target.quota.charge_cost(context.now, cost * QUOTA_DIVISOR);
        target
            .unconfirmed
            .extend(requests.iter().map(|request| (compute_fingerprint(request), request.clone())));
        target.outstanding_cost += cost;
        target.outstanding.push_back(forward);
    }

    /// Notes a vouched or executed batch. Mere receipt would not do: a lying target could send the
    /// batch to this replica alone, or spoil a signature in it.
    pub fn record_batch(&mut self, context: &Context, batch: &Batch) {
        let peer = batch.id.lane;
        let target = &mut self.targets[usize::from(peer)];
        let cost =
            context.limits.compute_payload_cost(batch.get_full_length(), batch.requests.len());
        target.load.add_amount(context.now, cost);
        target.progressed_at = Some(context.now);
        if !target.unconfirmed.is_empty() {
            let requests: Vec<_> = (batch.requests.iter())
                .filter_map(|request| target.unconfirmed.remove(&compute_fingerprint(request)))
                .collect();
            if !requests.is_empty() {
                target.confirmed.insert(batch.id.get_tip(), (context.now, requests));
            }
            self.remove_confirmed(context, peer);
        }
    }

    /// Takes back the confirmed requests of the batches that `peer`'s lane has passed without
    /// executing them. `removed` lists all passed batches, lowest first.
    pub fn advance_lane(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        mut executed: Tip,
        removed: &[HeldBatch],
    ) {
        let target = &mut self.targets[usize::from(peer)];
        let mut has_lost_requests = false;
        for batch in removed.iter().rev().map(|held| &held.batch) {
            let confirmed = target.confirmed.remove(&batch.id.get_tip());
            if batch.id.get_tip() == executed {
                executed = get_parent_tip(batch);
            } else if let Some((_, requests)) = confirmed {
                self.declined.extend(requests);
                has_lost_requests = true;
            }
        }
        if has_lost_requests {
            target.record_loss(now);
        }
    }

    /// Takes back the confirmed requests of the batches that `lane` does not get certified. With
    /// the own ack, faulty members can vouch for a batch that no other correct replica has seen.
    /// Call it after a block, so that a stall of the cluster takes nothing back.
    pub fn take_back_uncertified(&mut self, context: &Context, lane: &Lane) {
        if self.targets[usize::from(lane.owner)].confirmed.is_empty() {
            return;
        }
        let timeout = self.get_timeout(context, lane.owner) + CERTIFICATION_TIMEOUT;
        let target = &mut self.targets[usize::from(lane.owner)];
        let position = lane.ordering.get_certified_position().saturating_add(1);
        let uncertified = Tip { position, ..Tip::default() }..;
        let mut times = target.confirmed.range(uncertified.clone()).map(|(_, (time, _))| time);
        if times.next().is_some_and(|vouched_at| context.now > vouched_at + timeout) {
            // The later batches depend on the late one.
            let late = target.confirmed.split_off(&uncertified.start);
            self.declined.extend(late.into_values().flat_map(|(_, requests)| requests));
            target.record_loss(context.now);
        }
    }

    fn remove_confirmed(&mut self, context: &Context, peer: ReplicaId) {
        while self.targets[usize::from(peer)].is_oldest_confirmed()
            && let Some(forward) = self.remove_forward(peer, 0)
        {
            self.targets[usize::from(peer)].is_trusted = true;
            self.newest_confirmed_sent_at = self.newest_confirmed_sent_at.max(forward.sent_at);
            let delay =
                (context.now - forward.sent_at).saturating_sub(get_network_delay(context, peer));
            update_average(&mut self.confirmation_delay, delay.min(MAX_CONFIRMATION_DELAY));
        }
    }

    /// Removes an outstanding forward, and leaves only its unconfirmed requests in it.
    fn remove_forward(&mut self, peer: ReplicaId, index: usize) -> Option<Forward> {
        let target = &mut self.targets[usize::from(peer)];
        let mut forward = target.outstanding.remove(index)?;
        forward
            .requests
            .retain(|request| target.unconfirmed.remove(&compute_fingerprint(request)).is_some());
        target.outstanding_cost -= forward.cost;
        self.outstanding_weight -= forward.weight;
        Some(forward)
    }

    pub fn handle_decline(&mut self, context: &Context, peer: ReplicaId, sequence_number: u64) {
        let target = &mut self.targets[usize::from(peer)];
        let search = target
            .outstanding
            .binary_search_by_key(&sequence_number, |forward| forward.sequence_number);
        let Ok(index) = search else { return };
        target.is_trusted = false;
        target.paused_until = context.now + context.timing.round_trip + DECLINE_PAUSE;
        let declined = self.remove_forward(peer, index);
        self.declined.extend(declined.into_iter().flat_map(|forward| forward.requests));
        self.remove_confirmed(context, peer);
    }

    fn get_timeout(&self, context: &Context, peer: ReplicaId) -> Micros {
        get_network_delay(context, peer)
            + context.timing.batch_interval
            + 2 * self.confirmation_delay.max(2 * context.timing.get_ack_delay())
            + REORDERING_MARGIN
    }

    fn is_oldest_lost(&self, context: &Context, peer: ReplicaId) -> bool {
        self.targets[usize::from(peer)].outstanding.front().is_some_and(|forward| {
            // A retransmission, of the forward or of its batch, takes one more round trip.
            let margin = REORDERING_MARGIN + context.timing.round_trip / 2;
            let is_overtaken = self.newest_confirmed_sent_at > forward.sent_at + margin;
            let extra_delay = if is_overtaken { 0 } else { UNCORROBORATED_DELAY };
            context.now > forward.sent_at + self.get_timeout(context, peer) + extra_delay
        })
    }

    /// Returns the requests of all late forwards, and bars their targets.
    pub fn take_back_requests(&mut self, context: &Context) -> Vec<Request> {
        let mut requests = Vec::new();
        if self.outstanding_weight == 0 || context.now < self.review_at {
            return requests;
        }
        self.review_at = context.now + REVIEW_INTERVAL;
        for peer in context.keyring.get_peers() {
            while self.is_oldest_lost(context, peer)
                && let Some(forward) = self.remove_forward(peer, 0)
            {
                requests.extend(forward.requests);
                // The forwards behind a lost one were confirmed earlier, so they are no samples.
                let confirmation_delay = self.confirmation_delay;
                self.remove_confirmed(context, peer);
                self.confirmation_delay = confirmation_delay;
                self.targets[usize::from(peer)].record_loss(context.now);
            }
        }
        requests
    }

    /// Sends the open forward if it is due.
    pub fn flush_forward(&mut self, context: &mut Context) {
        if context.now >= self.sent_at + COALESCING_INTERVAL {
            self.send_forward(context);
        }
    }

    pub fn get_deadline(&self) -> Micros {
        let send_at =
            self.open.as_ref().map_or(Micros::MAX, |_| self.sent_at + COALESCING_INTERVAL);
        if self.outstanding_weight > 0 { send_at.min(self.review_at) } else { send_at }
    }
}

/// Returns the delay of a forward to `peer`, of its batch to the ackers, and of their acks.
fn get_network_delay(context: &Context, peer: ReplicaId) -> Micros {
    context.environment.get_round_trip(peer).min(10 * SECOND) / 2 + context.timing.round_trip
}

impl Target {
    fn record_loss(&mut self, now: Micros) {
        self.penalty.record_failure(now);
        self.is_trusted = false;
    }

    fn is_live(&self, context: &Context) -> bool {
        self.progressed_at
            .is_some_and(|time| context.now <= time + context.timing.get_silence_timeout())
    }

    fn is_eligible(&self, context: &Context) -> bool {
        self.accepts_forwards
            && context.now >= self.paused_until
            && !self.penalty.is_active(context.now)
            && self.quota.is_ready(context.now)
            && self.is_live(context)
    }

    fn is_oldest_confirmed(&self) -> bool {
        self.outstanding.front().is_some_and(|forward| {
            !forward
                .requests
                .iter()
                .any(|request| self.unconfirmed.contains_key(&compute_fingerprint(request)))
        })
    }
}
