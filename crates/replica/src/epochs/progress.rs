//! Follows proposed, executed and certified blocks, and keeps the mempool's view of the cuts current.

use wulan_mempool::Mempool;
use wulan_types::{
    BlockCertificate, BlockHeader, Cut, Epoch, Leadership, Micros, NO_LEADER, Observation,
    ProposalTiming, ReplicaId,
};

use super::Epochs;
use super::slots::Slots;
use crate::chain::ChainState;
use crate::context::Context;

/// Measures the waits up to `cut`, which `mempool` has yet to note. A forced cut is not the choice
/// of `stable_leader`, so it counts as nobody's.
fn measure_proposal(
    proposed_at: Micros,
    mempool: &Mempool,
    cut: &Cut,
    stable_leader: Option<ReplicaId>,
) -> ProposalTiming {
    let leader = stable_leader.filter(|&leader| leader == cut.proposer && !cut.tips.is_empty());
    // A correct leader proposes less often while lanes queue.
    let due_at = proposed_at.saturating_sub(mempool.get_congestion_interval());
    let measure_wait = |since: Option<Micros>| since.map_or(0, |at| due_at.saturating_sub(at));
    ProposalTiming {
        leader: leader.unwrap_or(NO_LEADER),
        proposed_at,
        longest_wait_us: measure_wait(mempool.get_oldest_unproposed_at()),
        unexplained_wait_us: measure_wait(mempool.get_leader_overdue_at()),
    }
}

impl Epochs {
    /// Follows an executed block. `state` is the state after it.
    pub fn handle_executed(
        &mut self,
        now: Micros,
        mempool: &mut Mempool,
        header: &BlockHeader,
        state: &ChainState,
    ) {
        if let Some(instance) = self.instances.get_mut(&header.epoch) {
            let decided_at = header.decision_digest.map(|_| now);
            instance.decision_view =
                decided_at.map(|_| instance.get_view()).or(instance.decision_view);
            instance.closing_since =
                decided_at.or(instance.closing_since).filter(|_| !header.ends_epoch);
            let last_slot = if header.ends_epoch { header.slot } else { state.get_last_slot() };
            instance.slots.set_open_range(header.slot, last_slot);
            instance.protocol.iter_mut().for_each(|protocol| protocol.set_last_slot(last_slot));
        }
        if header.decision_digest.is_some() {
            let leadership = state.learner.get_configuration().protocol.get_leadership();
            let first_round_at = (self.instances.get_mut(&header.epoch))
                .filter(|_| leadership == Leadership::Fallback)
                .and_then(|instance| instance.protocol.as_mut()?.schedule_successor(header.slot));
            self.add_instance(now, state.learner.get_configuration()).first_round_at =
                first_round_at;
            mempool.set_configuration(state.learner.get_configuration());
        }
        self.end_at_closing_cut(header.epoch);
        if header.entry_count > 0 {
            self.requests_executed_at = Some(now);
        }
        if header.ends_epoch {
            self.forget_void_cuts(now, mempool);
        }
        self.record_proposals(now, mempool);
    }

    /// Ends the ordering of `epoch` once its decision is executed and a later closing cut is committed.
    /// Otherwise its leader would be blamed for the time that the executor takes to reach that cut.
    pub(super) fn end_at_closing_cut(&mut self, epoch: Epoch) {
        if epoch < self.latest_epoch
            && let Some(instance) = self.instances.get_mut(&epoch)
            && let Some(slot) = instance.slots.find_closing_slot()
        {
            instance.closing_since = None;
            instance.slots.set_open_range(instance.slots.get_executed_slot(), slot);
            instance.protocol.iter_mut().for_each(|protocol| protocol.set_last_slot(slot));
        }
    }

    pub fn handle_certified(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        certificate: &BlockCertificate,
    ) {
        let epoch = certificate.header.epoch;
        if certificate.header.ends_epoch {
            self.remove_instances_before(epoch + 1);
            self.replaced_leaders = self.replaced_leaders.split_off(&epoch);
        } else if let Some(instance) = self.instances.get_mut(&epoch) {
            instance.checkpoint = Some(certificate.clone());
            self.call_protocol(context, mempool, epoch, |protocol, host| {
                protocol.advance_checkpoint(host, certificate)
            });
        }
    }

    /// Makes the mempool forget the cuts that can no longer execute.
    pub(super) fn forget_void_cuts(&mut self, now: Micros, mempool: &mut Mempool) {
        self.voided_at = now;
        let list_slots = || self.instances.values().map(|instance| &instance.slots);
        let proposed: Vec<_> = list_slots().flat_map(Slots::list_noted_cuts).collect();
        let committed: Vec<_> = list_slots().flat_map(Slots::list_committed_cuts).collect();
        mempool.forget_void_cuts(&proposed, &committed);
    }

    /// A leader that stays must close the old epoch before its proposals in the next one count.
    /// One that took over after the decision, or has rotated out, is not to blame for the wait.
    pub(super) fn record_proposals(&mut self, now: Micros, mempool: &mut Mempool) {
        let mut blocking_leader = None;
        for instance in self.instances.values_mut() {
            let leader = Some(instance.get_leader());
            if leader != blocking_leader {
                let is_rotating =
                    instance.configuration.protocol.get_leadership() == Leadership::Rotating;
                let is_closed = instance.slots.record_proposals(|cut| {
                    let timing =
                        measure_proposal(now, mempool, cut, leader.filter(|_| !is_rotating));
                    self.observations.push(Observation::ProposalTiming(timing));
                    mempool.record_proposed(now, cut);
                });
                let has_led_decision = instance.decision_view == Some(instance.get_view());
                let is_blocking = has_led_decision && !is_closed;
                wulan_types::mark_coverage(
                    "rotating_leader_owes_no_closing_cut",
                    is_blocking && is_rotating,
                );
                blocking_leader = leader.filter(|_| is_blocking && !is_rotating);
            }
        }
    }
}
