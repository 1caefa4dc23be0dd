//! The replicated rule that carries the ledger's keys and addresses into the next epoch.

use crate::rules::ledger::{BlockExecution, MemberRecord};
use wulan_types::{BankId, KeyChange, MemberChange, ReplicaId};

use crate::rules::chain::{ChainState, MemberState};

impl ChainState {
    /// Puts the ledger's new identities into the decision's input, which makes this block
    /// decide and end its epoch. If the next epoch is already decided, they wait for its first block.
    pub fn adopt_identities(&mut self, execution: &BlockExecution) {
        if self.decision_slot.is_some() {
            return;
        }
        let mut members = Vec::new();
        for (index, MemberRecord { identity, .. }) in execution.members.iter().enumerate() {
            if self.identities[index] != *identity {
                let (bank, identity) = (index as ReplicaId, identity.clone());
                let previous = std::mem::replace(&mut self.identities[index], identity.clone());
                let has_new_key = previous.signing_key != identity.signing_key;
                let lane_position = if has_new_key { self.reset_member(bank) } else { 0 };
                members.push(MemberChange::Update { bank: BankId(bank), identity, lane_position });
            }
        }
        if !members.is_empty() {
            self.key_change_count += 1;
            self.input.key_change = Some(KeyChange {
                number: self.key_change_count,
                closed_day_count: execution.closed_day_count,
                members,
            });
        }
    }

    /// Checks a change of version 2. The lanes' incarnations are unknown, so it only bounds `lane_position`.
    pub fn is_change_due(&self, change: &KeyChange, execution: &BlockExecution) -> bool {
        let identities = self.identities.iter().enumerate().zip(&*execution.members);
        let expected: Vec<_> = identities.filter(|((_, old), new)| **old != new.identity).collect();
        change.number == self.key_change_count + 1
            && change.closed_day_count == execution.closed_day_count
            && !expected.is_empty()
            && change.members.len() == expected.len()
            && change.members.iter().zip(expected).all(|(member, ((index, old), new))| {
                let MemberChange::Update { bank, identity, lane_position } = member else {
                    return false;
                };
                (usize::from(*bank), identity) == (index, &new.identity)
                    && (*lane_position == 0) == (old.signing_key == identity.signing_key)
                    && *lane_position < super::VERSION_3_LANE_POSITION
            })
    }

    /// Forgets all that the member's old key has caused. Returns the start of its lane's new
    /// incarnation, which voids the pending batches of that key.
    fn reset_member(&mut self, bank: ReplicaId) -> u64 {
        let next_epoch = self.configuration.epoch + 1;
        let advertised_rules_version = self.get_min_advertised_version();
        let member = &mut self.members[usize::from(bank)];
        *member = MemberState {
            executed: member.executed,
            first_unpunished_epoch: next_epoch,
            first_voting_epoch: next_epoch,
            advertised_rules_version,
            ..MemberState::default()
        };
        member.start_incarnation();
        self.clocks.reset_lane(bank, self.ledger_time);
        member.executed.position
    }
}
