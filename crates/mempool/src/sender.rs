//! Sends batches through the peers' windows, and replaces the late holders of own batches.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use wulan_types::{Batch, Micros, Recipients, ReplicaId, ReplicaSet, Threshold, Tip};

use crate::context::Context;
use crate::holders::HolderSelector;
use crate::lane::{Lane, PendingBatch, convert_to_compact, get_tip_range};
use crate::message::DeliveryTag;
use crate::send_window::SendWindow;
use crate::{CodingTask, Output};

/// After how many holder timeouts an uncertified batch is hedged although its holders are alive.
/// They may be congested, and more copies would then congest the others.
const CERTIFICATION_TIMEOUT_FACTOR: u64 = 4;

#[derive(Clone, Copy, PartialEq, Eq)]
enum HedgeTimer {
    /// More than f recipients of the full form have not acked. One of them is correct, so the delay
    /// is the network's or the owner's, and more copies would only add to it.
    Suspended,
    AwaitingHolders {
        timeout: Micros,
    },
    AwaitingCertification {
        timeout: Micros,
    },
    Stopped,
}

/// A pending own batch that is synced.
struct OwnBatch {
    batch: Arc<Batch>,
    /// The peers whose windows have had no capacity for it.
    unsent: ReplicaSet,
    /// The holders and their replacements, without this replica.
    full_recipients: ReplicaSet,
    /// When the latest of them was sent the batch.
    sent_at: Micros,
    timer: HedgeTimer,
}

impl OwnBatch {
    fn get_deadline(&self) -> Micros {
        match self.timer {
            HedgeTimer::AwaitingHolders { timeout }
            | HedgeTimer::AwaitingCertification { timeout } => self.sent_at + timeout,
            HedgeTimer::Suspended | HedgeTimer::Stopped => Micros::MAX,
        }
    }

    /// Sends the full form to `copy_count` more peers, and restarts the timer.
    fn send_hedges(
        &mut self,
        context: &mut Context,
        windows: &mut [SendWindow],
        selector: &HolderSelector,
        acks: ReplicaSet,
        copy_count: usize,
    ) {
        let recipients = (selector.get_ranking().iter().copied())
            .filter(|&peer| !self.full_recipients.unite(acks).contains(peer))
            .filter(|&peer| {
                windows[usize::from(peer)].try_reserve_redundant(context, &self.batch, self.sent_at)
            })
            .take(copy_count)
            .collect();
        self.full_recipients = self.full_recipients.unite(recipients);
        self.unsent = self.unsent.subtract(recipients);
        (self.sent_at, self.timer) = (context.now, HedgeTimer::Suspended);
        send_batch(context, recipients, self.batch.clone());
    }

    /// Sends each of `peers` that still lacks it its form, if its window allows.
    fn send_copies(
        &mut self,
        context: &mut Context,
        windows: &mut [SendWindow],
        shard_forms: &ShardForms,
        peers: ReplicaSet,
    ) {
        let peers = peers.intersect(self.unsent);
        let mut send_form = |group: ReplicaSet, form: Arc<Batch>| {
            let recipients = (group.list_members())
                .filter(|&peer| windows[usize::from(peer)].try_reserve(context, &form))
                .collect();
            self.unsent = self.unsent.subtract(recipients);
            send_batch(context, recipients, form);
        };
        if self.batch.is_coded() {
            for peer in peers.list_members() {
                if let Some(share) = shard_forms.find_share(&self.batch, peer) {
                    send_form(ReplicaSet::from_iter([peer]), share);
                }
            }
            return;
        }
        send_form(peers.intersect(self.full_recipients), self.batch.clone());
        let compact_recipients = peers.subtract(self.full_recipients);
        if !compact_recipients.is_empty() {
            send_form(compact_recipients, convert_to_compact(&self.batch));
        }
    }
}

/// Each member's shard form of the pending own batches. An entry is `None` during its encoding.
#[derive(Default)]
struct ShardForms(BTreeMap<Tip, Option<Vec<Arc<Batch>>>>);

impl ShardForms {
    /// Returns the shard form of `peer`, `None` during the encoding, or `batch` if there is none.
    fn find_share(&self, batch: &Arc<Batch>, peer: ReplicaId) -> Option<Arc<Batch>> {
        let Some(forms) = self.0.get(&batch.id.get_tip()) else { return Some(batch.clone()) };
        Some(forms.as_ref()?.get(usize::from(peer)).unwrap_or(batch).clone())
    }
}

fn send_batch(context: &mut Context, recipients: ReplicaSet, batch: Arc<Batch>) {
    let to = match recipients.get_count() {
        0 => return,
        count if count + 1 == context.get_replica_count() => Recipients::AllPeers,
        _ => Recipients::Many(recipients.into()),
    };
    context.outputs.push(Output::SendBatch { to, batch });
}

pub struct Sender {
    windows: Vec<SendWindow>,
    selector: HolderSelector,
    own_batches: BTreeMap<Tip, OwnBatch>,
    shard_forms: ShardForms,
    /// Includes every peer for which an own batch is unsent, unless that is being encoded.
    waiting_peers: ReplicaSet,
    /// The peers that are too far behind to store a shard form.
    paused_peers: ReplicaSet,
    /// When [`Self::check_holders`] has work.
    check_at: Micros,
}

impl Sender {
    pub fn new(context: &Context) -> Self {
        Self {
            windows: context.keyring.committee.get_ids().map(SendWindow::new).collect(),
            selector: HolderSelector::new(context.get_replica_count()),
            own_batches: BTreeMap::new(),
            shard_forms: ShardForms::default(),
            waiting_peers: ReplicaSet::default(),
            paused_peers: ReplicaSet::default(),
            check_at: Micros::MAX,
        }
    }

    pub fn set_excluded_holders(&mut self, members: ReplicaSet) {
        self.selector.set_excluded(members);
    }

    /// Samples how late each peer reports deliveries. Call it at a constant interval.
    pub fn measure_peer_lags(&mut self, context: &Context, busy_peers: ReplicaSet) {
        self.selector.measure_lags(context, &self.windows, busy_peers);
    }

    /// Sets [`Context::holders`].
    pub fn select_holders(&mut self, context: &mut Context) {
        self.selector.select_holders(context, &self.windows);
    }

    /// Starts to encode an own batch, unless it needs no shard forms or has them.
    pub fn start_encoding(&mut self, context: &mut Context, batch: &Arc<Batch>) {
        if batch.is_coded()
            && batch.is_full()
            && let Entry::Vacant(entry) = self.shard_forms.0.entry(batch.id.get_tip())
        {
            entry.insert(None);
            let (batch, replica_count) = (batch.clone(), context.get_replica_count());
            context.outputs.push(Output::Code(CodingTask::Encode { batch, replica_count }));
        }
    }

    pub fn add_shard_forms(&mut self, tip: Tip, forms: Vec<Arc<Batch>>) {
        self.shard_forms.0.entry(tip).and_modify(|entry| *entry = Some(forms));
        if let Some(own) = self.own_batches.get(&tip) {
            self.waiting_peers = self.waiting_peers.unite(own.unsent);
        }
    }

    /// Returns the form of the own coded `batch` for `peer`, unless it is being encoded.
    pub fn find_share(&self, batch: &Arc<Batch>, peer: ReplicaId) -> Option<Arc<Batch>> {
        self.shard_forms.find_share(batch, peer)
    }

    /// Queues a synced own batch for the peers that have not acked it.
    pub fn add_own_batch(&mut self, context: &mut Context, pending: &PendingBatch) {
        let batch = pending.batch.clone();
        self.start_encoding(context, &batch);
        let peers: ReplicaSet = context.keyring.get_peers().collect();
        let (full_recipients, timer) = match batch.header.value.partial {
            Some(partial) if batch.is_full() && !batch.is_coded() => {
                (partial.holders.intersect(peers), HedgeTimer::Suspended)
            }
            _ => (peers, HedgeTimer::Stopped),
        };
        let unsent = peers.subtract(self.paused_peers).subtract(pending.get_ackers(context));
        self.waiting_peers = self.waiting_peers.unite(unsent);
        self.own_batches.insert(
            batch.id.get_tip(),
            OwnBatch { batch, unsent, full_recipients, sent_at: context.now, timer },
        );
    }

    /// Queues again what `peer` has not acked, because its link has dropped what was in flight.
    pub fn reset_window(&mut self, context: &Context, own_lane: &Lane, peer: ReplicaId) {
        self.windows[usize::from(peer)] = SendWindow::new(peer);
        for (tip, own) in &mut self.own_batches {
            if own_lane
                .batches
                .get(tip)
                .is_some_and(|pending| !pending.get_ackers(context).contains(peer))
            {
                own.unsent.insert(peer);
                self.waiting_peers.insert(peer);
            }
        }
    }

    pub fn set_peer_paused(
        &mut self,
        context: &Context,
        own_lane: &Lane,
        peer: ReplicaId,
        is_paused: bool,
    ) {
        if is_paused {
            self.paused_peers.insert(peer);
        } else if self.paused_peers.contains(peer) {
            self.paused_peers.remove(peer);
            self.reset_window(context, own_lane, peer);
        }
    }

    pub fn record_deliveries(
        &mut self,
        now: Micros,
        peer: ReplicaId,
        tags: impl Iterator<Item = DeliveryTag>,
    ) {
        self.windows[usize::from(peer)].record_deliveries(now, tags);
    }

    pub fn clear_holder_timeouts(&mut self) {
        self.selector.clear_timeouts();
    }

    /// Notes that a peer has acked an own batch.
    pub fn record_ack(&mut self) {
        self.check_at = 0;
    }

    pub fn is_window_closed(&self, context: &Context, peer: ReplicaId) -> bool {
        self.windows[usize::from(peer)].is_closed(context)
    }

    /// Answers a fetch. Returns false if the window of `peer` does not allow it.
    pub fn send_response(
        &mut self,
        context: &mut Context,
        peer: ReplicaId,
        batch: Arc<Batch>,
        known_at: Micros,
    ) -> bool {
        let is_reserved =
            self.windows[usize::from(peer)].try_reserve_redundant(context, &batch, known_at);
        if is_reserved {
            context.outputs.push(Output::SendBatch { to: Recipients::One(peer), batch });
        }
        is_reserved
    }

    pub fn get_deadline(&self, context: &Context) -> Micros {
        (self.waiting_peers.list_members())
            .map(|peer| self.windows[usize::from(peer)].get_ready_at(context))
            .fold(self.check_at, Micros::min)
    }

    /// Sends the queued own batches that the windows allow, and replaces late holders.
    pub fn send_own_batches(&mut self, context: &mut Context, own_lane: &Lane) {
        let executed = get_tip_range(0, own_lane.executed.position);
        self.own_batches.extract_if(executed.clone(), |_, _| true).for_each(drop);
        self.shard_forms.0.extract_if(executed, |_, _| true).for_each(drop);
        let ready_peers: ReplicaSet = (self.waiting_peers.list_members())
            .filter(|&peer| self.windows[usize::from(peer)].get_ready_at(context) <= context.now)
            .collect();
        if !ready_peers.is_empty() {
            self.waiting_peers = ReplicaSet::default();
            for (tip, own) in self.own_batches.iter_mut().filter(|(_, own)| !own.unsent.is_empty())
            {
                // A peer that has acked the batch has fetched it.
                own.unsent = own.unsent.subtract(
                    own_lane
                        .batches
                        .get(tip)
                        .map_or(own.unsent, |pending| pending.get_ackers(context)),
                );
                if matches!(self.shard_forms.0.get(tip), Some(None)) {
                    continue;
                }
                own.send_copies(context, &mut self.windows, &self.shard_forms, ready_peers);
                self.waiting_peers = self.waiting_peers.unite(own.unsent);
            }
        }
        if self.check_at <= context.now {
            self.check_holders(context, own_lane);
        }
    }

    /// Runs the hedge timers. A late holder is avoided for the next batches. It is replaced for an
    /// uncertified batch (under f + 1 acks) at once if it has crashed, and otherwise after a longer timeout.
    fn check_holders(&mut self, context: &mut Context, own_lane: &Lane) {
        let now = context.now;
        let (mut late_holders, mut failed_holders) = (ReplicaSet::default(), ReplicaSet::default());
        self.check_at = Micros::MAX;
        for (tip, own) in
            self.own_batches.iter_mut().filter(|(_, own)| own.timer != HedgeTimer::Stopped)
        {
            let Some(pending) = own_lane.batches.get(tip) else { continue };
            let awaited = own.full_recipients.subtract(pending.get_ackers(context));
            let missing_ack_count =
                pending.acks.count_missing(&context.generations, Threshold::BatchAvailability);
            if own.timer == HedgeTimer::Suspended
                && awaited.list_members().filter(|&peer| context.is_connected(peer)).count()
                    < context.get_threshold(Threshold::BatchValidity)
            {
                let timeout = context.timing.get_holder_timeout(now - own.sent_at);
                own.timer = HedgeTimer::AwaitingHolders { timeout };
            }
            match own.timer {
                _ if awaited.is_empty() && missing_ack_count == 0 => {
                    own.timer = HedgeTimer::Stopped
                }
                HedgeTimer::AwaitingCertification { .. } if missing_ack_count == 0 => {
                    own.timer = HedgeTimer::Stopped;
                }
                HedgeTimer::AwaitingHolders { timeout } if now >= own.get_deadline() => {
                    own.timer = HedgeTimer::AwaitingCertification {
                        timeout: CERTIFICATION_TIMEOUT_FACTOR * timeout,
                    };
                    late_holders = late_holders.unite(awaited);
                    let silence_timeout = context.timing.get_holder_silence_timeout();
                    let is_unresponsive = |&peer: &ReplicaId| {
                        self.windows[usize::from(peer)].get_report_age(now) > silence_timeout
                    };
                    let unresponsive: ReplicaSet =
                        context.keyring.get_peers().filter(is_unresponsive).collect();
                    // An unresponsive quorum shows a jump of the round trip, in which hedges only add load.
                    if !pending.is_weakly_certified
                        && unresponsive.get_count() < context.get_threshold(Threshold::Liveness)
                    {
                        failed_holders = failed_holders.unite(awaited.intersect(unresponsive));
                    }
                }
                HedgeTimer::AwaitingCertification { .. } if now >= own.get_deadline() => {
                    // If it is weakly certified, faulty holders have acked only to this replica.
                    let copy_count =
                        if pending.is_weakly_certified { missing_ack_count } else { 0 };
                    failed_holders = failed_holders.unite(awaited);
                    own.send_hedges(
                        context,
                        &mut self.windows,
                        &self.selector,
                        pending.get_ackers(context),
                        copy_count,
                    );
                    self.check_at = 0;
                }
                _ => {}
            }
            self.check_at = self.check_at.min(own.get_deadline());
        }
        if !late_holders.unite(failed_holders).is_empty() {
            self.selector.record_timeout(now, late_holders.unite(failed_holders), false);
            self.select_holders(context);
            self.replace_holders(context, own_lane, failed_holders);
        }
    }

    /// Hedges each batch that cannot become weakly certified without `failed_holders`.
    fn replace_holders(
        &mut self,
        context: &mut Context,
        own_lane: &Lane,
        failed_holders: ReplicaSet,
    ) {
        for (tip, own) in
            self.own_batches.iter_mut().filter(|(_, own)| own.timer != HedgeTimer::Stopped)
        {
            let Some(pending) =
                own_lane.batches.get(tip).filter(|pending| !pending.is_weakly_certified)
            else {
                continue;
            };
            let expected_ack_count = own
                .full_recipients
                .subtract(failed_holders)
                .unite(pending.get_ackers(context))
                .get_count();
            if expected_ack_count < context.get_threshold(Threshold::BatchValidity) {
                let copy_count = context.keyring.committee.get_holder_count() - expected_ack_count;
                own.send_hedges(
                    context,
                    &mut self.windows,
                    &self.selector,
                    pending.get_ackers(context),
                    copy_count,
                );
                self.selector.record_timeout(context.now, failed_holders, true);
                self.check_at = 0;
            }
        }
    }
}
