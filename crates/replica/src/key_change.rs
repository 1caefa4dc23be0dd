//! The replicated rule that carries the ledger's keys and addresses into the next epoch.

use wulan_ledger::BlockExecution;
use wulan_types::{BankId, KeyChange, MemberChange, ReplicaId};

use crate::chain::{ChainState, MemberState};

impl ChainState {
    /// Puts the ledger's new identities into the decision's input, which makes this block
    /// decide and end its epoch. If the next epoch is already decided, they wait for its first block.
    pub fn adopt_identities(&mut self, execution: &BlockExecution) {
        if self.decision_slot.is_some() {
            return;
        }
        let mut members = Vec::new();
        for index in 0..self.identities.len() {
            let Some(identity) = &execution.participants.find_identity(index as u16) else {
                continue;
            };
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

    /// Forgets all that the member's old key has caused. Returns the start of its lane's new
    /// incarnation, which voids the pending batches of that key.
    fn reset_member(&mut self, bank: ReplicaId) -> u64 {
        let next_epoch = self.configuration.epoch + 1;
        let advertised_rules_version = self.configuration.rules_version;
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
        self.history.set_archived_height(bank, 0);
        member.executed.position
    }
}
