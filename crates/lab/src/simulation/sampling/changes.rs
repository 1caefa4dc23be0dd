//! Samples changes of keys and addresses.

use rand::RngExt;
use wulan_types::ReplicaId;

use super::PlanSampler;
use crate::scenario::FaultTargets;
use crate::simulation::{ChangeKind, DisruptionKind, PlannedChange};

impl PlanSampler {
    /// One member's keys change, so that every replica shares a valid key with a correct peer. They
    /// are stolen if the plan has a Byzantine member.
    pub(super) fn sample_changes(&mut self, twins: &[ReplicaId]) -> Vec<PlannedChange> {
        let attacker = self.disruptions.iter().find_map(|disruption| match &disruption.kind {
            DisruptionKind::Fault { fault, .. } if fault.kind.is_byzantine() => {
                let FaultTargets::List(ids) = &fault.replicas else { return None };
                ids.first().copied()
            }
            _ => None,
        });
        let replacement = match twins.first().copied().or(attacker) {
            Some(bank) => (bank, ChangeKind::Theft),
            None => (self.sample_replicas(1)[0], ChangeKind::Rotation),
        };
        let mut changes = Vec::new();
        for _ in 0..self.choose_item(&[0, 0, 0, 0, 1, 1, 3]) {
            let relocation = (self.sample_replicas(1)[0], ChangeKind::Addresses);
            let (bank, kind) = self.choose_item(&[replacement, replacement, relocation]);
            changes.push(PlannedChange {
                start: self.rng.random_range(0..self.duration),
                bank,
                kind,
            });
        }
        changes.sort_by_key(|change| change.start);
        // A late resubmission of a bank's first address change would undo its second one.
        let mut moved_banks = std::collections::BTreeSet::new();
        changes.retain(|change| {
            change.kind != ChangeKind::Addresses || moved_banks.insert(change.bank)
        });
        changes
    }
}
