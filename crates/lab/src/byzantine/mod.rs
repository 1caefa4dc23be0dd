//! Byzantine replicas: wrappers around a correct [`Replica`] that alter its inputs and outputs.
//! The simulator and real processes run the same code. `docs/simulator.md` lists the behaviours.

mod attacker;
mod corruption;
mod equivocation;
mod executor;
mod fault_set;
mod flood;
mod forgery;
mod forms;
mod hooks;
mod metrics;
mod process;
mod shards;
mod vote_delay;
mod withholding;

use wulan_mempool::Message::{Acks, Forward};
use wulan_replica::{Action, Core, Cores, Event, Orderer, PeerMessage, Replica, ReplicaStatus};
use wulan_types::Micros;

use self::attacker::Attacker;
use self::corruption::Corrupter;
use self::equivocation::Equivocator;
use self::executor::ByzantineExecutor;
use self::flood::Flooder;
use self::hooks::{ByzantineHooks, LatestTips};
use self::shards::ShardWithholder;
use self::vote_delay::VoteDelay;
use self::withholding::LeaderTracker;
use crate::scenario::FaultKind;

pub use fault_set::{FaultSet, SharedFaults};
pub use flood::FloodRate;
pub use process::run_byzantine_replica;
pub use withholding::create_false_acks;

/// Gives `replica` the `faults`, without which it is correct. `seed` determines its random choices.
pub fn create_byzantine_cores(
    replica: Replica,
    faults: SharedFaults,
    flood_rate: FloodRate,
    seed: u64,
) -> Cores {
    let Replica { orderer, executor } = replica;
    let attacker = Attacker::new(orderer.get_keyring().clone(), faults.load_faults(), !seed);
    Cores {
        executor: Box::new(ByzantineExecutor { executor, shared_faults: faults.clone(), attacker }),
        orderer: Box::new(ByzantineReplica::new(orderer, faults, flood_rate, seed)),
    }
}

/// The faults of a Byzantine replica towards its peers.
struct ByzantineReplica {
    replica: Orderer,
    shared_faults: SharedFaults,
    latest_tips: LatestTips,
    attacker: Attacker,
    vote_delay: VoteDelay,
    equivocator: Equivocator,
    corrupter: Corrupter,
    shard_withholder: ShardWithholder,
    flooder: Flooder,
    leader_tracker: LeaderTracker,
    /// Reactions to the events since the last poll.
    reactions: Vec<Action>,
}

/// Passes each action through `filter`, which pushes whatever replaces it.
fn filter_actions(actions: &mut Vec<Action>, mut filter: impl FnMut(Action, &mut Vec<Action>)) {
    std::mem::take(actions).into_iter().for_each(|action| filter(action, actions));
}

impl ByzantineReplica {
    fn new(mut replica: Orderer, faults: SharedFaults, flood_rate: FloodRate, seed: u64) -> Self {
        let keyring = replica.get_keyring().clone();
        let hooks = ByzantineHooks::new(keyring.clone(), faults.clone());
        let latest_tips = hooks.latest_tips.clone();
        replica.set_hooks(Box::new(hooks));
        Self {
            replica,
            latest_tips,
            attacker: Attacker::new(keyring, faults.load_faults(), seed),
            shared_faults: faults,
            vote_delay: VoteDelay::default(),
            equivocator: Equivocator::default(),
            corrupter: Corrupter::default(),
            shard_withholder: ShardWithholder::default(),
            flooder: Flooder::new(flood_rate),
            leader_tracker: LeaderTracker::default(),
            reactions: Vec::new(),
        }
    }

    /// Applies `split` to each action, and drops or delays the part that it splits off.
    fn withhold_actions(
        &mut self,
        now: Micros,
        kind: FaultKind,
        actions: &mut Vec<Action>,
        mut split: impl FnMut(&Attacker, &mut Action, &mut Vec<Action>) -> Option<Action>,
    ) {
        let delay = self.attacker.faults.get_delay(kind);
        filter_actions(actions, |mut action, output| {
            if let Some((withheld, delay)) = split(&self.attacker, &mut action, output).zip(delay) {
                self.vote_delay.delay_action(now + delay, withheld);
            }
            output.extend(Some(action).filter(withholding::has_recipients));
        });
    }
}

impl Core for ByzantineReplica {
    fn handle_event(&mut self, now: Micros, mut event: Event) {
        let attacker = &mut self.attacker;
        if attacker.has_fault(FaultKind::Censor) && is_forward(&event) {
            return;
        }
        if attacker.has_fault(FaultKind::WithholdFullForms)
            && let Event::FromExecutor(output) = &event
        {
            for request in output.list_submitted_requests() {
                if let Some(request) =
                    self.shard_withholder.create_inconsistent_request(attacker, request)
                {
                    self.replica.submit_unchecked_request(now, request);
                }
            }
        }
        if let Event::Peer { message, .. } = &mut event {
            if attacker.has_fault(FaultKind::WithholdData) {
                if withholding::is_fetch(message) {
                    return;
                }
                withholding::hide_spare_lanes(message);
            }
            self.leader_tracker.observe_message(message);
            if let PeerMessage::Batch(batch) = message {
                self.latest_tips.record_batch(&batch.id);
            }
            self.corrupter.observe_message(message);
            let blind_kinds = [
                FaultKind::WithholdData,
                FaultKind::WithholdFullForms,
                FaultKind::Equivocate,
                FaultKind::Corrupt,
            ];
            if blind_kinds.into_iter().any(|kind| attacker.has_fault(kind)) {
                withholding::ack_blindly(attacker, message, &mut self.reactions);
            }
            if attacker.has_fault(FaultKind::WithholdFullForms) {
                self.shard_withholder.support_proposal(attacker, message, &mut self.reactions);
            }
            if attacker.has_fault(FaultKind::Equivocate) {
                self.equivocator.support_proposal(attacker, message, &mut self.reactions);
            }
        }
        self.replica.handle_event(now, event);
    }

    fn poll(&mut self, now: Micros) -> Vec<Action> {
        let attacker = &mut self.attacker;
        attacker.faults = self.shared_faults.load_faults();
        let mut actions = self.replica.poll(now);
        for action in &actions {
            if let Action::Send {
                message: PeerMessage::Mempool(Acks { incarnation, .. }), ..
            } = action
            {
                attacker.incarnation = *incarnation;
            }
            if let Action::Send { message: PeerMessage::Batch(batch), .. } = action {
                self.latest_tips.record_batch(&batch.id);
            }
        }
        if attacker.has_fault(FaultKind::Equivocate) {
            filter_actions(&mut actions, |action, output| {
                self.equivocator.split_action(attacker, action, output)
            });
        }
        if attacker.has_fault(FaultKind::Corrupt) {
            filter_actions(&mut actions, |action, output| {
                self.corrupter.corrupt_action(attacker, action, output)
            });
        }
        if attacker.has_fault(FaultKind::WithholdFullForms) {
            filter_actions(&mut actions, |action, output| {
                self.shard_withholder.restrict_action(now, attacker, action, output)
            });
        }
        if attacker.has_fault(FaultKind::WrongReplies) {
            filter_actions(&mut actions, |action, output| {
                forgery::forge_action(attacker, action, output)
            });
        }
        actions.append(&mut self.reactions);
        if attacker.has_fault(FaultKind::WithholdData) {
            actions.iter_mut().for_each(withholding::attract_load);
            self.withhold_actions(
                now,
                FaultKind::WithholdData,
                &mut actions,
                |attacker, action, _| withholding::split_off_victims(attacker, action),
            );
        }
        if let Some(audience) = self.attacker.faults.get_ack_audience() {
            let audience = (audience, self.leader_tracker.get_leader(now, &self.replica));
            self.withhold_actions(
                now,
                FaultKind::WithholdAcks,
                &mut actions,
                |attacker, action, output| {
                    withholding::split_off_acks(attacker, audience, action, output)
                },
            );
        }
        let attacker = &mut self.attacker;
        self.vote_delay.delay_votes(now, attacker, &self.replica, &mut actions);
        if attacker.is_flooding() {
            self.flooder.add_traffic(now, attacker, &mut actions);
        }
        actions
    }

    fn get_deadline(&self) -> Micros {
        let flood_at = self.attacker.is_flooding().then_some(self.flooder.next_burst_at);
        let deadlines = [flood_at, self.vote_delay.get_deadline()];
        deadlines.into_iter().flatten().fold(self.replica.get_deadline(), Micros::min)
    }

    fn get_tick(&self) -> wulan_replica::Tick {
        self.replica.get_tick()
    }

    fn get_status(&self, now: Micros) -> ReplicaStatus {
        self.replica.get_status(now)
    }
}

fn is_forward(event: &Event) -> bool {
    matches!(event, Event::Peer { message: PeerMessage::Mempool(Forward { .. }), .. })
}
