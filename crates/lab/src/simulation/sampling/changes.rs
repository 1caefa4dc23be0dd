//! Samples changes of members, keys and addresses, and incidents that may coincide with them.

use rand::RngExt;
use rand::seq::IndexedRandom;
use wulan_types::{MILLISECOND, VoteKind, get_fault_bound};

use super::PlanSampler;
use crate::scenario::{FaultKind, FaultTargets};
use crate::simulation::event_loop::CHECK_INTERVAL;
use crate::simulation::{
    ChangeKind, Disruption, DisruptionKind, NEVER, Plan, PlannedChange, Traffic,
};

impl PlanSampler {
    /// Any member moves or rotates its keys. Those of a Byzantine member count as stolen.
    pub(super) fn sample_changes(&mut self) -> Vec<PlannedChange> {
        let mut changes: Vec<PlannedChange> = Vec::new();
        for _ in 0..self.choose_item(&[0, 0, 0, 0, 1, 1, 2, 3]) {
            let (any_bank, previous) = (self.sample_replicas(1)[0], changes.last().copied());
            let byzantine_bank = self.byzantine.first().copied().unwrap_or(any_bank);
            let previous_bank = previous.map_or(any_bank, |change| change.bank);
            let bank = self.choose_item(&[any_bank, byzantine_bank, previous_bank]);
            let is_stolen = self.byzantine.contains(&bank);
            let replacement = if is_stolen { ChangeKind::Theft } else { ChangeKind::Rotation };
            let kind = self.choose_item(&[replacement, replacement, ChangeKind::Addresses]);
            // The operator acts at these times, so an incident starts with the submission.
            let any_start =
                self.rng.random_range(0..self.duration) / CHECK_INTERVAL * CHECK_INTERVAL;
            let previous_start = previous.map_or(any_start, |change| change.start);
            changes.push(PlannedChange {
                start: self.choose_item(&[any_start, previous_start]),
                bank,
                kind,
            });
        }
        changes.sort_by_key(|change| change.start);
        changes
    }

    /// Removes members of a committee that can spare them, and admits most of them again.
    pub(super) fn add_seat_changes(&mut self, plan: &mut Plan) {
        let has_theft = plan.changes.iter().any(|change| change.kind == ChangeKind::Theft);
        if has_theft
            || plan.adversary.is_some()
            || !plan.twins.is_empty()
            || plan.parameters.rules_version != Some(wulan_types::LATEST_RULES_VERSION)
        {
            return;
        }
        let mut banks = self.sample_replicas(self.replica_count);
        banks.retain(|&bank| plan.changes.iter().all(|change| change.bank != bank));
        let mut member_count = self.replica_count;
        for bank in banks.into_iter().take(self.choose_item(&[1, 2, 3])) {
            let is_faulty = self.faulty.contains(&bank);
            // The removals may execute in any order.
            let fault_count =
                self.faulty.len() - usize::from(is_faulty && member_count == self.replica_count);
            // The bounds of a stable network are checked for the genesis members.
            let may_stay_out = plan.stable_duration_us.is_none();
            if member_count == 4
                || fault_count > get_fault_bound(member_count - 1)
                || (is_faulty && !may_stay_out)
            {
                continue;
            }
            member_count -= 1;
            let any_start = self.rng.random_range(0..self.duration);
            let start = plan
                .disruptions
                .choose(&mut self.rng)
                .map_or(any_start, |disruption| disruption.start);
            let start = self
                .choose_item(&[any_start, start.saturating_sub(CHECK_INTERVAL)])
                .min(self.duration);
            plan.changes.push(PlannedChange { start, bank, kind: ChangeKind::Removal });
            if !is_faulty && (!may_stay_out || self.rng.random_bool(0.6)) {
                let start = self.rng.random_range(start..=self.duration);
                plan.changes.push(PlannedChange { start, bank, kind: ChangeKind::Admission });
            }
        }
        plan.changes.sort_by_key(|change| change.start);
    }

    /// Adds faults with a common cause, which independent times would rarely combine. Some replicas
    /// miss some classes of messages. Then faulty members crash for good, and replicas restart.
    pub(super) fn add_incident(&mut self, changes: &[PlannedChange]) {
        let (count, any_start) = (self.replica_count, self.rng.random_range(0..self.duration));
        let change = changes.choose(&mut self.rng);
        let start = change.map_or(any_start, |change| change.start);
        let end = (start + self.rng.random_range(50..600) * MILLISECOND).min(self.duration);
        let mut sources = self.sample_replicas(count);
        // The members that stay ahead are those that may crash or lose their disks.
        sources.sort_by_key(|&id| {
            (self.faulty.contains(&id), change.is_some_and(|change| change.bank == id))
        });
        let correct_count = count - get_fault_bound(count);
        let sample_targets = |sampler: &mut Self| {
            let any_count = sampler.rng.random_range(1..=count);
            sources[..sampler.choose_item(&[any_count, correct_count - 1])].to_vec()
        };
        let targets = sample_targets(self);
        // Replicas that miss only commit votes still vote, so the others can execute a change.
        let misses_only_commits = self.rng.random_bool(if change.is_some() { 0.7 } else { 0.3 });
        let ordering =
            if misses_only_commits { Traffic::Votes(VoteKind::Commit) } else { Traffic::Consensus };
        for (traffic, probability) in
            [(ordering, 0.9), (Traffic::CatchUp, 0.7), (Traffic::HeaderSignatures, 0.3)]
        {
            if self.rng.random_bool(probability) {
                let (sources, targets) = (sources.clone(), targets.clone());
                let kind = DisruptionKind::Partition { sources, targets, traffic };
                self.disruptions.push(Disruption { start, end, kind });
            }
        }
        if !self.faulty.is_empty() && self.rng.random_bool(0.7) {
            let crashed = FaultTargets::List(self.faulty.clone());
            let kind = self.sample_fault_disruption(FaultKind::Crash, crashed);
            self.disruptions.push(Disruption { start: end, end: NEVER, kind });
        }
        if self.rng.random_bool(0.6) {
            let kind = DisruptionKind::PowerLoss { replicas: sample_targets(self) };
            let restart_at = (end + self.sample_length() / 4).min(self.duration);
            self.disruptions.push(Disruption { start: end, end: restart_at, kind });
        }
    }
}
