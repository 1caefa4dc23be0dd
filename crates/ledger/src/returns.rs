//! The rule of returns, and the returned totals. `journal/returns.md` has the alternatives.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use immutable_chunkmap::map::MapS;
use wulan_types::{
    CreditReturn, DecodeError, EntryPosition, Micros, Outcome, Rejection, ReplicaId,
};

use crate::Ledger;
use crate::operations::require_condition;
use crate::state::State;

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

/// One bank's returns. A clone shares the map's nodes, so a snapshot or a rollback copies none.
#[derive(Clone, Default)]
pub(crate) struct ReturnTable {
    returned_amounts: MapS<CreditKey, u64>,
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
}

impl ReturnTable {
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
) -> impl Iterator<Item = (ReplicaId, ReturnItem)> {
    (0..).zip(tables).flat_map(|(bank, table)| {
        (table.returned_amounts.into_iter())
            .map(|(key, amount)| ReturnItem::ReturnedAmount(*key, *amount))
            .chain(table.replaced_windows.iter().map(|&window| match window.position {
                LAST_POSITION => ReturnItem::ReplacedWindow((window.window_us, window.replaced_at)),
                _ => ReturnItem::PositionedWindow(window),
            }))
            .map(move |item| (bank, item))
    })
}

impl Ledger {
    /// Returns the time after a settlement of `bank` for which it surely holds the reference.
    pub fn compute_assured_window(&self, bank: ReplicaId) -> Micros {
        let (state, bank) = (&self.state, usize::from(bank));
        let replaced_windows = state.totals.returns[bank]
            .replaced_windows
            .iter()
            .map(|window| (window.window_us, window.replaced_at));
        state.references[bank]
            .limits
            .compute_assured_window(replaced_windows, state.totals.ledger_time)
    }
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
        let payment = credit_return.create_payment();
        let bank = usize::from(payment.from.bank);
        let table = &self.totals.returns[bank];
        let key = CreditKey {
            credited_at: credit_return.header.ledger_time,
            position: credit_return.get_original_position(),
            account_number: payment.from.number,
        };
        require_condition(self.is_returnable(bank, &key), Rejection::ReturnWindowEnded)?;
        let previous_amount = table.returned_amounts.get(&key).copied();
        let total_amount = (previous_amount.unwrap_or(0).checked_add(payment.amount))
            .filter(|&total| total <= credit_return.get_original_amount())
            .ok_or(Rejection::ReturnExceedsOriginal)?;
        let has_capacity =
            previous_amount.is_some() || table.returned_amounts.len() < MAX_RETURNED_CREDITS;
        require_condition(has_capacity, Rejection::LimitReached)?;
        let outcome =
            self.apply_referenced_transfer(key_row, &payment, None, max_amount, position)?;
        if outcome == Outcome::Settled {
            self.get_return_table_mut(bank).returned_amounts.insert_cow(key, total_amount);
        }
        Ok(outcome)
    }

    fn is_returnable(&self, bank: usize, credit: &CreditKey) -> bool {
        let window_us = self.references[bank].limits.window_us;
        self.totals.ledger_time <= self.totals.returns[bank].compute_deadline(credit, window_us)
    }

    /// Rules version 2 has no returns, and its snapshots do not record the change.
    pub fn record_replaced_window(
        &mut self,
        bank: ReplicaId,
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
                self.get_return_table_mut(bank).returned_amounts.remove_cow(&key);
            }
        }
    }

    pub fn restore_return_item(
        &mut self,
        bank: ReplicaId,
        item: ReturnItem,
    ) -> Result<(), DecodeError> {
        if usize::from(bank) >= self.totals.returns.len() {
            return Err(DecodeError(format!("member {bank} does not exist")));
        }
        let table = self.get_return_table_mut(bank.into());
        match item {
            ReturnItem::ReturnedAmount(key, amount) => {
                _ = table.returned_amounts.insert_cow(key, amount)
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
