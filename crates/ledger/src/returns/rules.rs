//! The rule of returns.

use std::sync::Arc;

use wulan_types::{BankId, CreditReturn, DecodeError, Lifetime, Micros, Rejection};

use super::table::{CreditKey, MAX_PRUNED_CREDITS, ReturnItem, ReturnTable, ReturnedAmount};
use crate::limits::require_condition;
use crate::references::TableId;
use crate::state::State;

impl State {
    fn get_return_table_mut(&mut self, bank: BankId) -> &mut ReturnTable {
        &mut Arc::make_mut(&mut self.totals.returns)[usize::from(bank)]
    }

    /// The key may debit the account, and the reference has no record.
    pub fn apply_return(
        &mut self,
        key_row: u32,
        credit_return: &CreditReturn,
        max_amount: u64,
    ) -> Result<(), Rejection> {
        require_condition(
            credit_return.verify_original(&self.committee),
            Rejection::InvalidOriginal,
        )?;
        let (transfer, key) = (&credit_return.transfer, CreditKey::from_return(credit_return));
        let bank = transfer.from.bank;
        require_condition(self.is_returnable(bank, key.credited_at), Rejection::ReturnWindowEnded)?;
        let table = &self.totals.returns[usize::from(bank)];
        let stored = table.returned_amounts.get(&key).copied();
        let mut returned = stored.unwrap_or(ReturnedAmount { total: 0, key_row: Some(key_row) });
        returned.total = (returned.total.checked_add(transfer.amount))
            .filter(|&total| total <= credit_return.get_original_amount())
            .ok_or(Rejection::ReturnExceedsOriginal)?;
        let share_percent = self.totals.reference_policy.get_bank(bank).share_percent;
        require_condition(
            stored.is_some() || table.has_capacity(key_row, share_percent),
            Rejection::LimitReached,
        )?;
        let (from, to, amount) = (transfer.from, transfer.to, transfer.amount);
        let [debited, credited] = self.check_transfer(from, to, amount, max_amount, true)?;
        self.move_funds((from.bank, debited), (to.bank, credited), amount);
        self.get_return_table_mut(bank).set_amount(key, returned);
        Ok(())
    }

    /// A credit expires like a record of the standard lifetime. So its window never reopens, and the
    /// record of each of its returns outlasts it.
    pub fn is_returnable(&self, bank: BankId, credited_at: Micros) -> bool {
        let policy =
            self.totals.reference_policy.get_table(TableId { bank, lifetime: Lifetime::Standard });
        credited_at >= policy.get_payment_horizon(self.totals.ledger_time)
    }

    /// Removes totals whose window has ended. It is part of each block's execution.
    pub fn prune_returned_amounts(&mut self) {
        for bank in BankId::list_first(self.totals.returns.len()) {
            let keys = self.totals.returns[usize::from(bank)]
                .returned_amounts
                .into_iter()
                .map(|(key, _)| *key);
            let ended_keys = keys.take_while(|key| !self.is_returnable(bank, key.credited_at));
            for key in ended_keys.take(MAX_PRUNED_CREDITS).collect::<Vec<_>>() {
                self.get_return_table_mut(bank).remove_amount(&key);
            }
        }
    }

    pub fn restore_return_item(
        &mut self,
        (bank, key, amount): ReturnItem,
    ) -> Result<(), DecodeError> {
        if usize::from(bank) >= self.totals.returns.len() {
            return Err(DecodeError(format!("bank {bank} does not exist")));
        }
        self.get_return_table_mut(bank).set_amount(key, amount);
        Ok(())
    }
}
