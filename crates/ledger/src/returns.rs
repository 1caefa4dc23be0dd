//! The rule of returns, and the returned totals. `journal/returns.md` has the alternatives.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use immutable_chunkmap::map::MapS;
use wulan_types::{BankId, CreditReturn, DecodeError, EntryPosition, Lifetime, Micros, Rejection};

use crate::operations::{compute_share, require_condition};
use crate::references::TableId;
use crate::state::State;

/// The most credits of one bank that have a return and an open window. It bounds every member's memory.
pub const MAX_RETURNED_CREDITS: usize = 1_000_000;
/// Bounds the work of one block when many windows of a bank end at once.
const MAX_PRUNED_CREDITS: usize = 1_024;

/// Windows end in the order of this key. With the account, a forged original cannot use up another
/// account's credit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct CreditKey {
    pub credited_at: Micros,
    pub position: EntryPosition,
    pub account_number: u32,
}

impl CreditKey {
    fn from_return(credit_return: &CreditReturn) -> Self {
        Self {
            credited_at: credit_return.header.ledger_time,
            position: credit_return.get_original_position(),
            account_number: credit_return.transfer.from.number,
        }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct ReturnedAmount {
    pub total: u64,
    /// The key that made the credit's first return, unless a converted table does not name it.
    pub key_row: Option<u32>,
}

/// One returned credit in a snapshot.
pub type ReturnItem = (BankId, CreditKey, ReturnedAmount);

/// One bank's returns. A clone shares the map's nodes, so a snapshot or a rollback copies none.
#[derive(Clone, Default)]
pub(crate) struct ReturnTable {
    returned_amounts: MapS<CreditKey, ReturnedAmount>,
    /// How many of those name each key row. No count is zero.
    key_counts: MapS<u32, u32>,
}

impl ReturnTable {
    fn get_key_count(&self, key_row: u32) -> u32 {
        self.key_counts.get(&key_row).copied().unwrap_or(0)
    }

    fn has_capacity(&self, key_row: u32, share_percent: u8) -> bool {
        let free_count = MAX_RETURNED_CREDITS.saturating_sub(self.returned_amounts.len()) as u32;
        let key_count = self.get_key_count(key_row);
        key_count < compute_share(key_count, free_count, share_percent)
    }

    fn set_amount(&mut self, credit: CreditKey, amount: ReturnedAmount) {
        if self.returned_amounts.insert_cow(credit, amount).is_none()
            && let Some(row) = amount.key_row
        {
            self.key_counts.insert_cow(row, self.get_key_count(row) + 1);
        }
    }

    fn remove_amount(&mut self, credit: &CreditKey) {
        if let Some(row) = self.returned_amounts.remove_cow(credit).and_then(|old| old.key_row) {
            match self.get_key_count(row) {
                0 | 1 => self.key_counts.remove_cow(&row),
                count => self.key_counts.insert_cow(row, count - 1),
            };
        }
    }
}

pub(crate) fn iterate_return_items(tables: &[ReturnTable]) -> impl Iterator<Item = ReturnItem> {
    BankId::enumerate_rows(tables).flat_map(|(bank, table)| {
        table.returned_amounts.into_iter().map(move |(&key, &amount)| (bank, key, amount))
    })
}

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
