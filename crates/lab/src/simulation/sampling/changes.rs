//! Samples changes of members, keys and addresses, and incidents that may coincide with them.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::seq::IndexedRandom;
use wulan_types::{MILLISECOND, Micros, NodeId, ReplicaId, VoteKind, get_fault_bound};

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

    /// Removes members, admits them again, moves seats to new nodes and adds banks. Every committee
    /// that can result tolerates the faulty members.
    pub(super) fn add_seat_changes(&mut self, plan: &mut Plan) {
        let faulty = BTreeSet::from_iter(self.faulty.iter().chain(&self.byzantine).copied());
        let mut banks = self.sample_replicas(self.replica_count);
        banks.retain(|&bank| plan.changes.iter().all(|change| change.bank != bank));
        // Most replacements are those of a faulty member.
        if self.rng.random() {
            banks.sort_by_key(|bank| !faulty.contains(bank));
        }
        let (mut member_count, mut new_bank) =
            (self.replica_count, self.replica_count as ReplicaId);
        // The gap gives a new bank another number than its node.
        let mut new_nodes = new_bank + 1..;
        let mut latest_join = 0;
        for bank in banks.into_iter().take(self.choose_item(&[1, 2, 2, 3, 4])) {
            let is_faulty = faulty.contains(&bank);
            // The removals may execute in any order.
            let fault_count =
                faulty.len() - usize::from(is_faulty && member_count == self.replica_count);
            let may_leave = member_count > 4 && fault_count <= get_fault_bound(member_count - 1);
            let mut start = self.sample_change_time(plan);
            let (mut bank, mut kinds) = (bank, Vec::new());
            let mut create_node =
                || ChangeKind::NewNode(new_nodes.next().expect("the range is unbounded"));
            match self.rng.random_range(0..8) {
                0..4 if may_leave => {
                    member_count -= 1;
                    kinds.push(ChangeKind::Removal);
                    match self.rng.random_range(0..3) {
                        0 if !is_faulty => kinds.push(ChangeKind::Admission),
                        1 => kinds.push(create_node()),
                        _ => {}
                    }
                }
                0 | 1 | 4 => {
                    // Banks take their numbers in order.
                    (bank, new_bank, start) = (new_bank, new_bank + 1, start.max(latest_join));
                    latest_join = start;
                    kinds.push(create_node());
                }
                _ => kinds.push(create_node()),
            }
            if matches!(kinds.last(), Some(ChangeKind::NewNode(_))) && self.rng.random_bool(0.2) {
                kinds.push(self.choose_item(&[ChangeKind::Rotation, ChangeKind::Addresses]));
            }
            for kind in kinds {
                plan.changes.push(PlannedChange { start, bank, kind });
                if let ChangeKind::NewNode(node) = kind {
                    self.add_node_disruptions(plan, node);
                }
                self.add_handover_partition(plan, start);
                start = self.rng.random_range(start..=self.duration);
            }
        }
        plan.changes.sort_by_key(|change| change.start);
    }

    /// Returns any time, or one shortly before a disruption.
    fn sample_change_time(&mut self, plan: &Plan) -> Micros {
        let any_start = self.rng.random_range(0..self.duration);
        let start = plan.disruptions.choose(&mut self.rng).map_or(any_start, |own| own.start);
        let lead = self.choose_item(&[1, 1, 8, 20]) * CHECK_INTERVAL;
        self.choose_item(&[any_start, start.saturating_sub(lead)]).min(self.duration)
    }

    /// Gives `node` the partitions and the crashes of a member of the genesis.
    fn add_node_disruptions(&mut self, plan: &mut Plan, node: NodeId) {
        let template = self.sample_replicas(1)[0];
        let extend_list =
            |ids: &mut Vec<ReplicaId>| ids.extend(ids.contains(&template).then_some(node));
        let mut crashes = Vec::new();
        for Disruption { start, end, kind } in &mut plan.disruptions {
            match kind {
                DisruptionKind::Partition { sources, targets, .. } => {
                    extend_list(sources);
                    extend_list(targets);
                }
                DisruptionKind::PowerLoss { replicas } => extend_list(replicas),
                &mut DisruptionKind::CrashAtWrite { write_count, .. } => {
                    let kind = DisruptionKind::CrashAtWrite { replica: node, write_count };
                    crashes.push(Disruption { start: *start, end: *end, kind });
                }
                _ => {}
            }
        }
        plan.disruptions.extend(crashes.choose(&mut self.rng).cloned());
    }

    /// Sometimes keeps members in the old committee, or from committing its last block.
    fn add_handover_partition(&mut self, plan: &mut Plan, start: Micros) {
        if self.rng.random_bool(0.3) {
            let sources = Vec::from_iter(0..plan.list_node_banks().len() as ReplicaId);
            let count = self.choose_item(&[1, 1, 2, self.replica_count - 1]);
            let traffic = self.choose_item(&[
                Traffic::Acceptances,
                Traffic::Votes(VoteKind::Commit),
                Traffic::HeaderSignatures,
            ]);
            let kind = DisruptionKind::Partition {
                sources,
                targets: self.sample_replicas(count),
                traffic,
            };
            let end = (start + 2 * self.sample_length()).min(self.duration);
            plan.disruptions.extend((start < end).then_some(Disruption { start, end, kind }));
        }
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
