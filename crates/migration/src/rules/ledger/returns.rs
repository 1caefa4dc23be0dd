//! The rule of returns, and the returned totals. `journal/returns.md` has the alternatives.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use immutable_chunkmap::map::MapS;
use wulan_types::{
    BankId, CreditReturn, DecodeError, EntryPosition, Micros, Outcome, ReferencedTransfer,
    Rejection, hash_value,
};

use crate::rules::ledger::operations::{compute_share, require_condition};
use crate::rules::ledger::state::State;

/// The most credits of one bank that have a return and an open window. It bounds every member's memory.
pub const MAX_RETURNED_CREDITS: usize = 1_000_000;
/// Bounds the work of one block when many windows of a bank end at once.
const MAX_PRUNED_CREDITS: usize = 1_024;

/// Windows end in the order of this key. With the account, a forged original cannot use up another
/// account's credit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct CreditKey {
    credited_at: Micros,
    position: EntryPosition,
    account_number: u32,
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

#[derive(Clone, Copy)]
struct ReturnedAmount {
    total: u64,
    /// The key that made the credit's first return. Rules version 3 has no shares, and records none.
    key_row: Option<u32>,
}

/// One bank's returns. A clone shares the map's nodes, so a snapshot or a rollback copies none.
#[derive(Clone, Default)]
pub(crate) struct ReturnTable {
    returned_amounts: MapS<CreditKey, ReturnedAmount>,
    /// How many of those name each key row. No count is zero.
    key_counts: MapS<u32, u32>,
    replaced_windows: Vec<ReplacedWindow>,
}

/// An earlier reference window.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReplacedWindow {
    window_us: Micros,
    replaced_at: Micros,
    /// That of the replacement. Consecutive blocks can have the same ledger time.
    position: EntryPosition,
}

/// Rules version 3 orders a replacement after every credit with its ledger time.
const LAST_POSITION: EntryPosition = EntryPosition { height: u64::MAX, index: u32::MAX };

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum ReturnItem {
    ReturnedAmount(CreditKey, u64),
    /// The window and the time of one at [`LAST_POSITION`].
    ReplacedWindow((Micros, Micros)),
    PositionedWindow(ReplacedWindow),
    /// With the row of the key whose share it uses.
    ReturnedAmountOfKey(CreditKey, u64, u32),
}

impl ReturnTable {
    /// Returns the time from which every credit is returnable, and every settlement has its reference.
    pub fn compute_horizon(&self, window_us: Micros, ledger_time: Micros) -> Micros {
        (self.replaced_windows.iter())
            .map(|old| ledger_time.saturating_sub(old.window_us).min(old.replaced_at + 1))
            .fold(ledger_time.saturating_sub(window_us), Micros::max)
    }

    pub fn find_shortest_window(&self, window_us: Micros) -> Micros {
        self.replaced_windows.iter().map(|old| old.window_us).fold(window_us, Micros::min)
    }

    pub fn convert_amounts(&self, bank: BankId) -> impl Iterator<Item = wulan_ledger::ReturnItem> {
        self.returned_amounts.into_iter().map(move |(&key, &ReturnedAmount { total, key_row })| {
            let CreditKey { credited_at, position, account_number } = key;
            (
                bank,
                wulan_ledger::CreditKey { credited_at, position, account_number },
                wulan_ledger::ReturnedAmount { total, key_row },
            )
        })
    }

    fn get_key_count(&self, key_row: u32) -> u32 {
        self.key_counts.get(&key_row).copied().unwrap_or(0)
    }

    fn has_capacity(&self, key_row: Option<u32>, share_percent: u8) -> bool {
        let free_count = MAX_RETURNED_CREDITS.saturating_sub(self.returned_amounts.len()) as u32;
        match key_row.map(|row| self.get_key_count(row)) {
            Some(key_count) => key_count < compute_share(key_count, free_count, share_percent),
            None => free_count > 0,
        }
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

    /// A credit has the shortest reference window that has applied since it settled. So a window
    /// never reopens, and the reference of a return outlasts it.
    fn compute_deadline(&self, credit: &CreditKey, current_window_us: Micros) -> Micros {
        let window_us = (self.replaced_windows.iter())
            .filter(|window| {
                (window.replaced_at, window.position) >= (credit.credited_at, credit.position)
            })
            .map(|window| window.window_us)
            .fold(current_window_us, Micros::min);
        credit.credited_at.saturating_add(window_us)
    }
}

pub(crate) fn iterate_return_items(
    tables: &[ReturnTable],
) -> impl Iterator<Item = (BankId, ReturnItem)> {
    (0..).zip(tables).flat_map(|(bank, table)| {
        (table.returned_amounts.into_iter())
            .map(|(&key, amount)| match amount.key_row {
                Some(row) => ReturnItem::ReturnedAmountOfKey(key, amount.total, row),
                None => ReturnItem::ReturnedAmount(key, amount.total),
            })
            .chain(table.replaced_windows.iter().map(|&window| match window.position {
                LAST_POSITION => ReturnItem::ReplacedWindow((window.window_us, window.replaced_at)),
                _ => ReturnItem::PositionedWindow(window),
            }))
            .map(move |item| (BankId(bank), item))
    })
}

/// Returns what the reference table compares of a return.
pub(super) fn create_payment(own: &CreditReturn) -> ReferencedTransfer {
    let content = (own.get_original_position(), own.reason, own.transfer.remittance_digest);
    ReferencedTransfer { remittance_digest: hash_value("return", &content), ..own.transfer.clone() }
}

impl State {
    fn get_return_table_mut(&mut self, bank: usize) -> &mut ReturnTable {
        &mut Arc::make_mut(&mut self.totals.returns)[bank]
    }

    /// The key may debit the account. A repeat that these checks reject gets its first result from
    /// [`Self::find_repeat_outcome`].
    pub fn apply_return(
        &mut self,
        key_row: u32,
        credit_return: &CreditReturn,
        max_amount: u64,
        position: EntryPosition,
    ) -> Result<Outcome, Rejection> {
        require_condition(
            credit_return.verify_original(&self.committee),
            Rejection::InvalidOriginal,
        )?;
        let payment = create_payment(credit_return);
        let bank = usize::from(payment.from.bank);
        let table = &self.totals.returns[bank];
        let key = CreditKey::from_return(credit_return);
        require_condition(self.is_returnable(bank, &key), Rejection::ReturnWindowEnded)?;
        let stored = table.returned_amounts.get(&key).copied();
        let mut returned = stored.unwrap_or(ReturnedAmount {
            total: 0,
            key_row: (self.rules_version >= 4).then_some(key_row),
        });
        returned.total = (returned.total.checked_add(payment.amount))
            .filter(|&total| total <= credit_return.get_original_amount())
            .ok_or(Rejection::ReturnExceedsOriginal)?;
        let has_capacity = stored.is_some()
            || table.has_capacity(returned.key_row, self.references[bank].share_percent);
        require_condition(has_capacity, Rejection::LimitReached)?;
        let outcome = self.apply_referenced_transfer(key_row, &payment, max_amount, position)?;
        if outcome == Outcome::Settled {
            self.get_return_table_mut(bank).set_amount(key, returned);
        }
        Ok(outcome)
    }

    /// Returns whether `credit_return` is a valid return of `bank` whose window has ended.
    pub fn is_late_return(&self, bank: BankId, credit_return: &CreditReturn) -> bool {
        credit_return.transfer.from.bank == bank
            && !self.is_returnable(bank.into(), &CreditKey::from_return(credit_return))
            && credit_return.verify_original(&self.committee)
    }

    fn is_returnable(&self, bank: usize, credit: &CreditKey) -> bool {
        let window_us = self.references[bank].limits.window_us;
        self.totals.ledger_time <= self.totals.returns[bank].compute_deadline(credit, window_us)
    }

    /// Rules version 2 has no returns, and its snapshots do not record the change.
    pub fn record_replaced_window(
        &mut self,
        bank: BankId,
        window_us: Micros,
        position: EntryPosition,
    ) {
        if self.rules_version >= 3 {
            let position = if self.rules_version >= 4 { position } else { LAST_POSITION };
            let window =
                ReplacedWindow { window_us, replaced_at: self.totals.ledger_time, position };
            self.get_return_table_mut(bank.into()).replaced_windows.push(window);
        }
    }

    /// Removes totals whose window has ended. It is part of each block's execution.
    pub fn prune_returned_amounts(&mut self) {
        for bank in 0..self.totals.returns.len() {
            let keys = self.totals.returns[bank].returned_amounts.into_iter().map(|(key, _)| *key);
            let ended_keys = keys.take_while(|key| !self.is_returnable(bank, key));
            for key in ended_keys.take(MAX_PRUNED_CREDITS).collect::<Vec<_>>() {
                self.get_return_table_mut(bank).remove_amount(&key);
            }
        }
    }

    pub fn restore_return_item(
        &mut self,
        bank: BankId,
        item: ReturnItem,
    ) -> Result<(), DecodeError> {
        if usize::from(bank) >= self.totals.returns.len() {
            return Err(DecodeError(format!("member {bank} does not exist")));
        }
        let table = self.get_return_table_mut(bank.into());
        match item {
            ReturnItem::ReturnedAmount(key, total) => {
                table.set_amount(key, ReturnedAmount { total, key_row: None })
            }
            ReturnItem::ReturnedAmountOfKey(key, total, row) => {
                table.set_amount(key, ReturnedAmount { total, key_row: Some(row) })
            }
            ReturnItem::ReplacedWindow((window_us, replaced_at)) => {
                let window = ReplacedWindow { window_us, replaced_at, position: LAST_POSITION };
                table.replaced_windows.push(window)
            }
            ReturnItem::PositionedWindow(window) => table.replaced_windows.push(window),
        }
        Ok(())
    }
}
