//! Checks the outcome `too_many_key_changes` against the executed batches, which exported
//! histories lack.

use std::collections::BTreeMap;

use wulan_types::{
    Block, Committee, ConsortiumAction, KeyChange, MemberChange, Operation, Outcome, Rejection,
    ReplicaId,
};

use super::check::{CheckResult, require};

/// Lists the banks to which `change` gives another signing key than they have in `committee`.
pub(super) fn list_replaced_keys(committee: &Committee, change: &KeyChange) -> Vec<ReplicaId> {
    let is_replacement = |member: &&MemberChange| matches!(member, MemberChange::Update { identity, .. } if !committee.keys.contains(&identity.signing_key));
    change.members.iter().filter(is_replacement).map(|member| member.get_bank().0).collect()
}

#[derive(Default)]
pub(super) struct UnusedKeys {
    /// The lane position above which each unused key signs. It is `u64::MAX` until a decision has it.
    lane_positions: BTreeMap<ReplicaId, u64>,
    is_suspended: BTreeMap<ReplicaId, bool>,
}

impl UnusedKeys {
    /// Lists the members whose unused keys count against a replacement of the keys of `bank`.
    pub fn list_blocking_members(&self, bank: ReplicaId) -> Vec<ReplicaId> {
        // The keys of a suspended bank count until an epoch has adopted them.
        let is_excluded =
            |id| self.is_suspended.get(&id) == Some(&true) && self.lane_positions[&id] != u64::MAX;
        let is_exempt = |id| id == bank || is_excluded(id);
        self.lane_positions.keys().copied().filter(|&id| !is_exempt(id)).collect()
    }

    pub fn check_block(&mut self, block: &Block, committee: &Committee) -> CheckResult {
        let fault_bound = committee.get_fault_bound();
        self.lane_positions.retain(|&bank, &mut position| {
            !block
                .batches
                .iter()
                .any(|id| committee.get_bank(id.lane).0 == bank && id.position > position)
        });
        for entry in &block.entries {
            let Operation::Consortium(request) = &entry.operation else { continue };
            match (&request.proposal.action, entry.outcome) {
                (&ConsortiumAction::SetSuspended { bank, is_suspended }, Outcome::Applied) => {
                    self.is_suspended.insert(bank.0, is_suspended);
                }
                (ConsortiumAction::ReplaceKeys(keys), Outcome::Applied)
                    if keys.replica.is_some() =>
                {
                    // An adopted key may have signed a rejoin, which a block does not show.
                    let mut members = self.list_blocking_members(keys.bank.0);
                    members.retain(|id| self.lane_positions[id] == u64::MAX);
                    require!(
                        members.len() < fault_bound,
                        "applied new keys of {} before the adoption of those of {members:?}",
                        keys.bank
                    );
                    self.lane_positions.insert(keys.bank.0, u64::MAX);
                }
                (
                    ConsortiumAction::ReplaceKeys(keys),
                    Outcome::Rejected(Rejection::TooManyKeyChanges),
                ) => {
                    let members = self.list_blocking_members(keys.bank.0);
                    wulan_types::mark_coverage(
                        "unadopted_keys_of_suspended_bank_block_replacement",
                        members.iter().any(|id| self.is_suspended.get(id) == Some(&true)),
                    );
                    require!(
                        members.len() >= fault_bound,
                        "rejected new keys of {} as too_many_key_changes, but only the keys of {members:?} are unused",
                        keys.bank
                    );
                }
                _ => {}
            }
        }
        if let Some(change) = block.decision.get_key_change() {
            self.lane_positions.extend(
                list_replaced_keys(committee, change)
                    .into_iter()
                    .map(|bank| (bank, change.get_lane_position())),
            );
        }
        Ok(())
    }
}
