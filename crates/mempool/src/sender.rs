//! Sends batches through the peers' windows, and replaces the late holders of own batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{Batch, BatchForm, Micros, Recipients, ReplicaId, ReplicaSet, Tip};

use crate::Output;
use crate::context::Context;
use crate::holders::HolderSelector;
use crate::lane::{Lane, get_tip_range};
use crate::message::DeliveryTag;
use crate::send_window::SendWindow;

/// Returns `batch` in `form`, or as it is if it has no other form to offer.
pub fn convert_to_form(batch: &Arc<Batch>, form: BatchForm) -> Arc<Batch> {
    let compact = (form < batch.get_form()).then(|| batch.create_compact_form()).flatten();
    compact.map_or_else(|| batch.clone(), Arc::new)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum HolderTimer {
    /// More than f recipients of the full form have not acked. One of them is correct, so the delay
    /// is the network's or the owner's, and more copies would only add to it.
    Suspended {
        sent_at: Micros,
    },
    Running {
        expires_at: Micros,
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
    timer: HolderTimer,
}

impl OwnBatch {
    /// Sends each of `peers` that still lacks it its form, if its window allows.
    fn send_copies(
        &mut self,
        context: &mut Context,
        windows: &mut [SendWindow],
        peers: ReplicaSet,
    ) {
        let peers = peers.intersect(self.unsent);
        let groups = [
            (BatchForm::Full, peers.intersect(self.full_recipients)),
            (BatchForm::Compact, peers.subtract(self.full_recipients)),
        ];
        for (form, group) in groups.into_iter().filter(|(_, group)| !group.is_empty()) {
            let batch = convert_to_form(&self.batch, form);
            let recipients = (group.list_members())
                .filter(|&peer| windows[usize::from(peer)].try_reserve(context, &batch))
                .collect();
            self.unsent = self.unsent.subtract(recipients);
            send_batch(context, recipients, batch);
        }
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
    /// Includes every peer for which an own batch is unsent.
    waiting_peers: ReplicaSet,
    /// When [`Self::check_holders`] has work.
    check_at: Micros,
}

impl Sender {
    pub fn new(context: &Context) -> Self {
        Self {
            windows: context.keyring.committee.get_ids().map(SendWindow::new).collect(),
            selector: HolderSelector::new(context.get_replica_count()),
            own_batches: BTreeMap::new(),
            waiting_peers: ReplicaSet::default(),
            check_at: Micros::MAX,
        }
    }

    pub fn get_selector_mut(&mut self) -> &mut HolderSelector {
        &mut self.selector
    }

    /// Queues a synced own batch for the peers that are not in `acks`.
    pub fn add_own_batch(&mut self, context: &Context, batch: Arc<Batch>, acks: ReplicaSet) {
        let peers: ReplicaSet = context.keyring.get_peers().collect();
        let (full_recipients, timer) = match batch.header.value.partial {
            Some(partial) if batch.is_full() => {
                (partial.holders.intersect(peers), HolderTimer::Suspended { sent_at: context.now })
            }
            _ => (peers, HolderTimer::Stopped),
        };
        let unsent = peers.subtract(acks);
        self.waiting_peers = self.waiting_peers.unite(unsent);
        self.own_batches
            .insert(batch.id.get_tip(), OwnBatch { batch, unsent, full_recipients, timer });
    }

    /// Queues again what `peer` has not acked, because its link has dropped what was in flight.
    pub fn reset_window(&mut self, own_lane: &Lane, peer: ReplicaId) {
        self.windows[usize::from(peer)] = SendWindow::new(peer);
        for (tip, own) in &mut self.own_batches {
            if own_lane.batches.get(tip).is_some_and(|held| !held.acks.contains(peer)) {
                own.unsent.insert(peer);
                self.waiting_peers.insert(peer);
            }
        }
    }

    pub fn record_delivery(&mut self, peer: ReplicaId, tag: DeliveryTag) {
        self.windows[usize::from(peer)].record_delivery(tag);
    }

    /// Notes that a peer has acked an own batch.
    pub fn record_ack(&mut self) {
        self.check_at = 0;
    }

    /// Answers a fetch. Returns false if the window of `peer` does not allow it.
    pub fn send_response(
        &mut self,
        context: &mut Context,
        peer: ReplicaId,
        batch: Arc<Batch>,
    ) -> bool {
        let is_reserved = self.windows[usize::from(peer)].try_reserve_redundant(context, &batch);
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
        self.own_batches.extract_if(executed, |_, _| true).for_each(drop);
        let ready_peers: ReplicaSet = (self.waiting_peers.list_members())
            .filter(|&peer| self.windows[usize::from(peer)].get_ready_at(context) <= context.now)
            .collect();
        if !ready_peers.is_empty() {
            self.waiting_peers = ReplicaSet::default();
            for (tip, own) in self.own_batches.iter_mut().filter(|(_, own)| !own.unsent.is_empty())
            {
                // A peer that has acked the batch has fetched it.
                own.unsent = own
                    .unsent
                    .subtract(own_lane.batches.get(tip).map_or(own.unsent, |held| held.acks));
                own.send_copies(context, &mut self.windows, ready_peers);
                self.waiting_peers = self.waiting_peers.unite(own.unsent);
            }
        }
        if self.check_at <= context.now {
            self.check_holders(context, own_lane);
        }
    }

    /// Runs the holder timers. A timeout moves the holder back in the ranking, and causes more
    /// copies only if its batch is not vouched without it.
    fn check_holders(&mut self, context: &mut Context, own_lane: &Lane) {
        let now = context.now;
        let (mut has_timeout, mut is_lane_blocked) = (false, false);
        self.check_at = Micros::MAX;
        for (tip, own) in &mut self.own_batches {
            if own.timer == HolderTimer::Stopped {
                continue;
            }
            let Some(held) = own_lane.batches.get(tip) else { continue };
            let awaited = own.full_recipients.subtract(held.acks);
            if let HolderTimer::Suspended { sent_at } = own.timer
                && awaited.list_members().filter(|&peer| context.is_connected(peer)).count()
                    < context.weak_quorum
            {
                let expires_at = sent_at + context.timing.get_holder_timeout(now - sent_at);
                own.timer = HolderTimer::Running { expires_at };
            }
            let HolderTimer::Running { expires_at } = own.timer else { continue };
            if awaited.is_empty() {
                own.timer = HolderTimer::Stopped;
            } else if now < expires_at {
                self.check_at = self.check_at.min(expires_at);
            } else {
                awaited.list_members().for_each(|peer| self.selector.record_timeout(now, peer));
                own.timer = HolderTimer::Stopped;
                has_timeout = true;
                is_lane_blocked |= !held.is_vouched;
            }
        }
        if has_timeout {
            // A peer that has stopped receiving is no replacement.
            let timeout = context.timing.get_holder_timeout(0);
            for peer in context.keyring.get_peers() {
                if self.windows[usize::from(peer)].get_oldest_age(now) >= timeout {
                    self.selector.record_timeout(now, peer);
                }
            }
            self.selector.select_holders(context);
        }
        if is_lane_blocked {
            self.hedge_unvouched_batches(context, own_lane);
        }
    }

    /// Sends each unvouched batch in full to one more peer for each unresponsive recipient.
    fn hedge_unvouched_batches(&mut self, context: &mut Context, own_lane: &Lane) {
        let required_count = context.keyring.committee.get_holder_count() - 1;
        for (tip, own) in &mut self.own_batches {
            let Some(held) = own_lane.batches.get(tip) else { continue };
            if held.is_vouched || own.batch.header.value.partial.is_none() {
                continue;
            }
            let responsive_count = (own.full_recipients.list_members())
                .filter(|&peer| {
                    held.acks.contains(peer) || self.selector.is_responsive(context, peer)
                })
                .count();
            let replacements = (self.selector.get_ranking().iter().copied())
                .filter(|&peer| !own.full_recipients.unite(held.acks).contains(peer))
                .filter(|&peer| {
                    self.windows[usize::from(peer)].try_reserve_redundant(context, &own.batch)
                })
                .take(required_count.saturating_sub(responsive_count))
                .collect();
            own.full_recipients = own.full_recipients.unite(replacements);
            own.unsent = own.unsent.subtract(replacements);
            own.timer = HolderTimer::Suspended { sent_at: context.now };
            send_batch(context, replacements, own.batch.clone());
        }
        self.check_at = 0;
    }
}
