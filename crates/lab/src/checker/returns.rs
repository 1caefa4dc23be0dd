//! The model of returns.

use std::collections::HashMap;

use wulan_types::{CreditReturn, EntryPosition, Micros, Outcome, Rejection, ReplicaId};

#[derive(Default)]
pub(super) struct ReturnModel {
    returned_amounts: HashMap<EntryPosition, u128>,
    /// The bank, the ledger time of the change, its position from rules version 4 on, and the
    /// reference window before it.
    pub window_changes: Vec<(ReplicaId, Micros, Option<EntryPosition>, Micros)>,
}

impl ReturnModel {
    /// It takes the header as authentic, as it does every signature that replicas verify before execution.
    pub fn find_rejection(
        &self,
        ledger_time: Micros,
        window_us: Micros,
        credit_return: &CreditReturn,
    ) -> Option<Rejection> {
        let CreditReturn { transfer, original, header, .. } = credit_return;
        let credit = original.entry.operation.get_transfer().filter(|&(from, to, _)| {
            (from, to, original.entry.outcome) == (transfer.to, transfer.from, Outcome::Settled)
                && original.verify_inclusion(header)
        });
        let Some((.., credited_amount)) = credit else { return Some(Rejection::InvalidOriginal) };
        let mut windows = (self.window_changes.iter())
            .filter(|&&(bank, time, ..)| bank == transfer.from.bank && time >= header.ledger_time)
            .filter(|(_, _, position, _)| {
                position.is_none_or(|position| position > credit_return.get_original_position())
            })
            .map(|&(.., window_us)| window_us)
            .chain([window_us]);
        if windows.any(|window_us| ledger_time.saturating_sub(header.ledger_time) > window_us) {
            return Some(Rejection::ReturnWindowEnded);
        }
        let returned_amount = self.returned_amounts.get(&credit_return.get_original_position());
        (returned_amount.unwrap_or(&0) + u128::from(transfer.amount) > credited_amount.into())
            .then_some(Rejection::ReturnExceedsOriginal)
    }

    pub fn add_settlement(&mut self, credit_return: &CreditReturn) {
        *self.returned_amounts.entry(credit_return.get_original_position()).or_default() +=
            u128::from(credit_return.transfer.amount);
    }
}
