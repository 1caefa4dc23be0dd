//! Sends batches through the peers' windows.

mod slow_peers;
mod verifiers;
mod window;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use wulan_types::{Batch, LinkLoad, Micros, Recipients, ReplicaId, ReplicaSet, Tip};

use self::slow_peers::SlowPeerDetector;
use self::verifiers::VerifierSelector;
use self::window::SendWindow;
use crate::context::Context;
use crate::ingress::producer::PartyCopies;
use crate::lane::{Lane, PendingBatch, get_tip_range};
use crate::message::DeliveryTag;
use crate::{CodingTask, Message, Output};

/// A pending own batch that is synced.
struct OwnBatch {
    batch: Arc<Batch>,
    /// The peers whose windows have had no capacity for it.
    unsent: ReplicaSet,
}

impl OwnBatch {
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
        send_form(peers, self.batch.clone());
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

/// Payments come first, so a peer behind a full link gets no copies, and fetches them later.
fn send_party_copies(
    context: &mut Context,
    windows: &[SendWindow],
    excluded_peers: ReplicaSet,
    position: u64,
    copies: PartyCopies,
) {
    let is_uplink_full = context.environment.get_link_load() >= LinkLoad::Full;
    for (peer, requests) in copies {
        if !is_uplink_full
            && !excluded_peers.contains(peer)
            && !windows[usize::from(peer)].is_late(context)
        {
            context.send_message(peer, Message::PartyCopies { position, requests });
        }
    }
}

pub struct Sender {
    windows: Vec<SendWindow>,
    own_batches: BTreeMap<Tip, OwnBatch>,
    shard_forms: ShardForms,
    /// Of the pending own batches that have not been sent yet.
    party_copies: BTreeMap<Tip, PartyCopies>,
    verifiers: VerifierSelector,
    slow_peers: SlowPeerDetector,
    /// Includes every peer for which an own batch is unsent, unless that is being encoded.
    waiting_peers: ReplicaSet,
    /// The peers that are too far behind to store a shard form.
    paused_peers: ReplicaSet,
}

impl Sender {
    pub fn new(context: &Context) -> Self {
        Self {
            windows: context.keyring.committee.get_ids().map(SendWindow::new).collect(),
            own_batches: BTreeMap::new(),
            shard_forms: ShardForms::default(),
            party_copies: BTreeMap::new(),
            verifiers: VerifierSelector::new(context.get_replica_count()),
            slow_peers: SlowPeerDetector::new(context.get_replica_count()),
            waiting_peers: ReplicaSet::default(),
            paused_peers: ReplicaSet::default(),
        }
    }

    /// Starts to encode an own batch, unless it needs no shard forms or has them.
    pub fn start_encoding(
        &mut self,
        context: &mut Context,
        batch: &Arc<Batch>,
        copies: PartyCopies,
    ) {
        if batch.is_coded()
            && batch.is_full()
            && let Entry::Vacant(entry) = self.shard_forms.0.entry(batch.id.get_tip())
        {
            entry.insert(None);
            self.party_copies.insert(batch.id.get_tip(), copies);
            let verifiers = match batch.header.value.get_signature_code() {
                Some(_) => {
                    let (tip, slow_peers) = (batch.id.get_tip(), self.get_slow_peers());
                    self.verifiers.assign_verifiers(context, tip, self.paused_peers, slow_peers)
                }
                None => ReplicaSet::default(),
            };
            context
                .outputs
                .push(Output::Code(CodingTask::Encode { batch: batch.clone(), verifiers }));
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
        self.start_encoding(context, &batch, PartyCopies::new());
        let peers: ReplicaSet = context.keyring.get_peers().collect();
        let unsent = peers.subtract(self.paused_peers).subtract(pending.get_ackers(context));
        self.waiting_peers = self.waiting_peers.unite(unsent);
        self.own_batches.insert(batch.id.get_tip(), OwnBatch { batch, unsent });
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
        context: &Context,
        peer: ReplicaId,
        tags: impl Iterator<Item = DeliveryTag>,
    ) {
        if let Some(age) = self.windows[usize::from(peer)].record_deliveries(context.now, tags) {
            self.slow_peers.record_delivery(context, peer, age);
        }
    }

    pub fn update_slow_peers(&mut self, context: &Context) {
        self.slow_peers.update_slow_peers(context);
    }

    pub fn get_slow_peers(&self) -> ReplicaSet {
        self.slow_peers.get_slow_peers()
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
            .fold(Micros::MAX, Micros::min)
    }

    /// Sends the queued own batches that the windows allow.
    pub fn send_own_batches(&mut self, context: &mut Context, own_lane: &Lane) {
        let executed = get_tip_range(0, own_lane.executed.position);
        self.own_batches.extract_if(executed.clone(), |_, _| true).for_each(drop);
        self.party_copies.extract_if(executed.clone(), |_, _| true).for_each(drop);
        self.shard_forms.0.extract_if(executed, |_, _| true).for_each(drop);
        self.verifiers.review_assignments(context, own_lane);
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
                let copies = self.party_copies.remove(tip).unwrap_or_default();
                send_party_copies(
                    context,
                    &self.windows,
                    own.unsent.unite(self.paused_peers),
                    tip.position,
                    copies,
                );
                self.waiting_peers = self.waiting_peers.unite(own.unsent);
            }
        }
    }
}
