//! Samples each part of the adversary's strategy independently.

use rand::RngExt;
use wulan_types::{MILLISECOND, Micros, ReplicaId, get_fault_bound, get_quorum};

use super::{BYZANTINE_FAULTS, PlanSampler, TRAFFIC_CLASSES};
use crate::scenario::{FaultKind, FaultTargets, Scenario};
use crate::simulation::adversary::{
    Closing, DeliveryRule, Group, LeaderStrategy, RoundAttack, RoundStrategy, Step, StepAction,
    Strategy, Target, TipChoice, VoteAttack,
};
use crate::simulation::{ThiefStrategy, Traffic};

/// About the time in which a wiped member rejoins on a fast network.
const REJOIN_DURATION_S: f64 = 1.5;

impl PlanSampler {
    /// `uses_fault_bound` makes the adversary hold f members from the start.
    pub(super) fn sample_strategy(&mut self, uses_fault_bound: bool) -> Strategy {
        let (rule_count, fault_count) =
            (self.choose_item(&[0, 0, 1, 1, 2, 3]), self.choose_item(&[0, 0, 0, 1, 2]));
        let sample_fault = |_| {
            let kind = self.choose_item(&BYZANTINE_FAULTS);
            self.sample_fault(kind, FaultTargets::Leader)
        };
        let mut strategy = Strategy {
            faults: (0..fault_count).map(sample_fault).collect(),
            steps: self.sample_steps(uses_fault_bound),
            leader: self.rng.random_bool(0.85).then(|| self.sample_leader()),
            delivery_rules: (0..rule_count).map(|_| self.sample_delivery_rule()).collect(),
            request_interval_us: self
                .rng
                .random_bool(0.3)
                .then(|| self.choose_item(&[20, 100]) * MILLISECOND),
            rounds: self.rng.random_bool(0.85).then(|| self.sample_rounds()),
        };
        if strategy.request_interval_us.is_some() && self.rng.random_bool(0.7) {
            strategy.faults.push(self.sample_fault(FaultKind::SkipAdmission, FaultTargets::Leader));
        }
        strategy
    }

    pub(super) fn sample_thief(&mut self) -> ThiefStrategy {
        let fault_bound = get_fault_bound(self.replica_count);
        ThiefStrategy {
            holds_all_faulty_keys: self.rng.random_bool(0.5),
            kind_fraction: self.choose_item(&[0.25, 0.5, 0.75, 1.0]),
            messages_per_round: self.choose_item(&[0, 1, 4]),
            full_form_count: self.choose_item(&[None, None, Some(1), Some(fault_bound)]),
        }
    }

    /// Appends a phase of light load in which the wiped members of `strategy` can rejoin in turn.
    pub(super) fn extend_for_steps(&mut self, scenario: &mut Scenario, strategy: &Strategy) {
        let steps = strategy.steps.iter();
        let wipe_count =
            steps.filter(|step| !matches!(step.action, StepAction::Compromise(_))).count();
        if wipe_count > 0 {
            self.add_light_phase(scenario, REJOIN_DURATION_S * wipe_count as f64);
        }
    }

    fn sample_steps(&mut self, uses_fault_bound: bool) -> Vec<Step> {
        let fault_bound = get_fault_bound(self.replica_count);
        let mut actions = Vec::new();
        let compromise = |sampler: &mut Self| StepAction::Compromise(sampler.sample_target());
        let initial_count = match uses_fault_bound {
            true => fault_bound,
            false => {
                self.choose_item(&[fault_bound, fault_bound, fault_bound - 1, fault_bound / 2])
            }
        };
        actions.extend((0..initial_count).map(|_| compromise(self)));
        let mut controlled_count = initial_count;
        for _ in 0..self.choose_item(&[0, 0, 1, 2, 3]) {
            if controlled_count == fault_bound {
                actions.push(self.choose_item(&[StepAction::Repair, StepAction::ReplaceKeys]));
                controlled_count -= 1;
            } else if self.rng.random_bool(0.7) {
                actions.push(StepAction::Wipe(self.sample_target()));
            } else {
                actions.push(compromise(self));
                controlled_count += 1;
            }
        }
        actions.extend((controlled_count..fault_bound).map(|_| compromise(self)));
        // The last compromises may hit a cluster that has settled on a leader.
        let final_actions = actions.iter().rev();
        let final_count =
            final_actions.take_while(|action| matches!(action, StepAction::Compromise(_))).count();
        let late_count = self.choose_item(&[0, 1, final_count]).min(final_count);
        let first_late_index = actions.len() - late_count * usize::from(!uses_fault_bound);
        let create_step = |(index, action)| {
            let is_late = index >= first_late_index;
            let is_immediate = is_late || index < initial_count;
            Step {
                action,
                delay_us: if is_immediate { 0 } else { self.sample_length() / 2 },
                is_late,
            }
        };
        actions.into_iter().enumerate().map(create_step).collect()
    }

    fn sample_target(&mut self) -> Target {
        self.choose_item(&[Target::NextLeader, Target::NextLeader, Target::Random])
    }

    fn sample_delay(&mut self) -> Micros {
        self.choose_item(&[10, 40, 150, 300, 500]) * MILLISECOND
    }

    fn sample_leader(&mut self) -> LeaderStrategy {
        use Closing::{AfterDecision, Always, Never};
        LeaderStrategy {
            skip_fraction: self.choose_item(&[0.0, 0.0, 0.0, 0.0, 0.2, 1.0]),
            interval_factor: self.choose_item(&[0.0, 0.0, 0.25, 0.6, 1.0, 1.0, 4.0, 40.0]),
            window_slots: self.choose_item(&[16, 128, 384, 384]),
            closing: self.choose_item(&[AfterDecision, AfterDecision, Always, Never]),
            void_slot_count: self.choose_item(&[0, 1, 8]),
            tips: self.sample_tip_choice(0.7),
            void_tips: self.sample_tip_choice(0.3),
            reorder_delay_us: self.sample_delay() * self.rng.random_range(0..=1),
            has_blind_support: self.rng.random_bool(0.7),
        }
    }

    fn sample_rounds(&mut self) -> RoundStrategy {
        let (count, fault_bound) = (self.replica_count, get_fault_bound(self.replica_count));
        let attacks = [
            RoundAttack::Delay(self.sample_delay()),
            RoundAttack::Withhold,
            RoundAttack::Fork,
            RoundAttack::Fork,
            RoundAttack::OmitTips,
            RoundAttack::NameMissingTip,
            RoundAttack::RunAhead(self.choose_item(&[1, 10, 300])),
            RoundAttack::FalseProgress(self.choose_item(&[0, u64::MAX])),
        ];
        RoundStrategy {
            attack: self.choose_item(&attacks),
            attacked_fraction: self.choose_item(&[0.01, 0.2, 1.0, 1.0]),
            waits_for_decision: self.rng.random_bool(0.2),
            victim_count: self.choose_item(&[1, fault_bound, fault_bound + 1, count]),
            votes: self.choose_item(&[VoteAttack::None, VoteAttack::Withhold, VoteAttack::Echo]),
        }
    }

    fn sample_tip_choice(&mut self, victim_probability: f64) -> TipChoice {
        let (count, fault_bound) = (self.replica_count, get_fault_bound(self.replica_count));
        let victim_count = self.choose_item(&[1, fault_bound, count, count]);
        let has_victims = self.rng.random_bool(victim_probability);
        TipChoice {
            ack_count: self.choose_item(&[1, fault_bound + 1, get_quorum(count)]),
            victim_lanes: self.sample_replicas(if has_victims { victim_count } else { 0 }),
            victim_age_us: self.rng.random_bool(0.6).then(|| self.sample_delay()),
        }
    }

    fn sample_group(&mut self) -> Group {
        let members: Vec<ReplicaId> = self.sample_subset();
        match self.rng.random_range(0..6) {
            0 => Group::All,
            1 => Group::Target,
            2 | 3 => Group::AllButTarget,
            _ => Group::List(members),
        }
    }

    fn sample_delivery_rule(&mut self) -> DeliveryRule {
        // Data availability depends on batches alone, so they get a larger share.
        let traffic = self.choose_item(&TRAFFIC_CLASSES);
        DeliveryRule {
            traffic: self.choose_item(&[traffic, traffic, Traffic::Batches]),
            senders: if self.rng.random_bool(0.75) {
                Group::Controlled
            } else {
                self.sample_group()
            },
            receivers: self.sample_group(),
            delay_us: self.rng.random_bool(0.4).then(|| self.sample_delay()),
        }
    }
}
