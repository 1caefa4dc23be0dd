//! Applies blocks of rules version 1 from their recorded results. No rule is evaluated, so the
//! current rules may differ from those that produced the results.

use wulan_types::{
    AccountId, BankAction, Block, ConsortiumAction, Entry, Height, Operation, Outcome,
    ProtocolRules, ReplicaId, Signable,
};

use crate::Ledger;
use crate::accounts::pack_account;
use crate::duplicates::Execution;
use crate::operations::normalize_rules;
use crate::state::{Authority, Role, State};

impl Ledger {
    /// Applies and commits the next certified block. No block is uncommitted.
    ///
    /// # Panics
    ///
    /// If an entry contradicts the state, which takes more than f faults.
    pub fn apply_version_1_block(&mut self, block: &Block) {
        let height = block.header.height;
        for entry in block.entries.iter().filter(|entry| entry.is_execution()) {
            let is_applied = self.apply_recorded_entry(height, entry).is_some();
            assert!(is_applied, "{entry:?} of version 1 block {height} contradicts the ledger");
        }
        self.state.undo_log.clear();
        self.state.totals.ledger_time = block.header.ledger_time;
        for (bank, &net_position) in self.state.totals.banks.iter_mut().zip(&block.net_positions) {
            bank.net_position = net_position;
        }
        self.duplicates.prune_executions(self.get_horizon(), block.entries.len());
    }

    /// Returns the consortium's limits on the learner.
    pub fn get_protocol_rules(&self) -> &ProtocolRules {
        &self.state.totals.protocol_rules
    }

    fn apply_recorded_entry(&mut self, height: Height, entry: &Entry) -> Option<()> {
        let state = &mut self.state;
        let (key_row, authority) = state.keys.find_row(&entry.id.terminal)?;
        self.duplicates.insert_execution(Execution {
            nonce: 0,
            key_row,
            created_at: entry.id.created_at,
            height,
            fingerprint: crate::duplicates::get_fingerprint(&entry.request_digest),
        });
        match (&entry.operation, entry.outcome) {
            (_, Outcome::Balance(_) | Outcome::Rejected(_)) => Some(()),
            (&Operation::Transfer { from, to, amount }, Outcome::Settled) => {
                state.change_balance(from, |balance| balance.checked_sub(amount))?;
                state.change_balance(to, |balance| balance.checked_add(amount))
            }
            (Operation::Bank(action), Outcome::Applied) => {
                state.apply_recorded_bank_action(authority.bank, action)
            }
            (Operation::Consortium(request), Outcome::Applied) => {
                let digest = request.proposal.compute_digest(&state.cluster_id);
                state.applied_proposals.set_value(digest, ());
                state.apply_recorded_consortium_action(&request.proposal.action)
            }
            _ => None,
        }
    }
}

impl State {
    fn change_balance(
        &mut self,
        account: AccountId,
        compute_balance: impl FnOnce(u64) -> Option<u64>,
    ) -> Option<()> {
        let account = self.accounts.find_account(account)?;
        self.accounts.set_balance(account, compute_balance(account.balance)?);
        Some(())
    }

    fn apply_recorded_bank_action(&mut self, bank: ReplicaId, action: &BankAction) -> Option<()> {
        let totals = self.totals.banks.get_mut(usize::from(bank))?;
        match *action {
            BankAction::OpenAccount { account } => {
                totals.opened_account_count += 1;
                self.accounts.opened.set_value(pack_account(account), ());
            }
            BankAction::SetFrozen { account, is_frozen } => {
                self.accounts.frozen.set_value(pack_account(account), is_frozen);
            }
            BankAction::EnrolTerminal { terminal } => {
                totals.enrolled_key_count += u32::from(self.keys.find_row(&terminal).is_none());
                self.keys.set_value(terminal, Authority::new(bank, Role::Terminal));
            }
            BankAction::RevokeTerminal { terminal } => {
                self.keys.set_value(terminal, Authority::new(bank, Role::Revoked));
            }
            _ => return None,
        }
        Some(())
    }

    fn apply_recorded_consortium_action(&mut self, action: &ConsortiumAction) -> Option<()> {
        match *action {
            ConsortiumAction::Issue { account, amount } => {
                self.totals.supply = self.totals.supply.checked_add(amount)?;
                self.change_balance(account, |balance| balance.checked_add(amount))?;
                self.totals.banks[usize::from(account.bank)].base_balance += i128::from(amount);
            }
            ConsortiumAction::Withdraw { account, amount } => {
                self.totals.supply = self.totals.supply.checked_sub(amount)?;
                self.change_balance(account, |balance| balance.checked_sub(amount))?;
                self.totals.banks[usize::from(account.bank)].base_balance -= i128::from(amount);
            }
            ConsortiumAction::SetDebitCap { bank, cap } => {
                self.totals.banks.get_mut(usize::from(bank))?.debit_cap = cap;
            }
            ConsortiumAction::SetProtocolRules(ref rules) => {
                self.totals.protocol_rules = normalize_rules(rules).ok()?;
            }
            _ => return None,
        }
        Some(())
    }
}
