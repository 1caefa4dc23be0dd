//! The model of returns.

use std::collections::{BTreeMap, HashMap};

use wulan_types::{BankId, CreditReturn, EntryPosition, Micros, Outcome, PublicKey, Rejection};

use super::references::ReferenceModel;

/// The most credits of one bank that have a return and an open window.
const MAX_CREDIT_COUNT: usize = 1_000_000;
/// The most credits of one bank that stop counting in one block.
const MAX_REMOVALS_PER_BLOCK: usize = 1_024;

/// The ledger time and the position of a credit.
type Credit = (Micros, EntryPosition);

#[derive(Default)]
pub(super) struct ReturnModel {
    returned_amounts: HashMap<EntryPosition, u128>,
    /// Each bank's returned credits that count towards its limit, with the key whose share each uses.
    counted_credits: HashMap<BankId, BTreeMap<Credit, PublicKey>>,
    key_counts: HashMap<PublicKey, usize>,
    /// The bank, the ledger time of the change, its position, and the reference window before it.
    pub window_changes: Vec<(BankId, Micros, EntryPosition, Micros)>,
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
        if self.has_window_ended(
            ledger_time,
            window_us,
            transfer.from.bank,
            get_credit(credit_return),
        ) {
            return Some(Rejection::ReturnWindowEnded);
        }
        let returned_amount = self.returned_amounts.get(&credit_return.get_original_position());
        (returned_amount.unwrap_or(&0) + u128::from(transfer.amount) > credited_amount.into())
            .then_some(Rejection::ReturnExceedsOriginal)
    }

    fn has_window_ended(
        &self,
        ledger_time: Micros,
        window_us: Micros,
        bank: BankId,
        (credited_at, credit_position): Credit,
    ) -> bool {
        (self.window_changes.iter())
            .filter(|&&(other_bank, time, ..)| other_bank == bank && time >= credited_at)
            .filter(|&&(_, _, position, _)| position > credit_position)
            .map(|&(.., window_us)| window_us)
            .chain([window_us])
            .any(|window_us| ledger_time.saturating_sub(credited_at) > window_us)
    }

    /// Returns whether the bank's limit, or the share of `key`, excludes a credit's first return.
    pub fn is_limit_reached(
        &self,
        key: PublicKey,
        references: &ReferenceModel,
        credit_return: &CreditReturn,
    ) -> bool {
        let Some(credits) = self.counted_credits.get(&credit_return.transfer.from.bank) else {
            return false;
        };
        let free_count = MAX_CREDIT_COUNT.saturating_sub(credits.len());
        let key_count = self.key_counts.get(&key).copied().unwrap_or(0);
        !credits.contains_key(&get_credit(credit_return))
            && references.has_reached_share(key_count, free_count)
    }

    /// Stops counting the oldest credits whose windows have ended. `references` is by bank.
    pub fn remove_ended_credits(&mut self, ledger_time: Micros, references: &[ReferenceModel]) {
        let mut counted_credits = std::mem::take(&mut self.counted_credits);
        for (&bank, credits) in &mut counted_credits {
            let window_us = references[usize::from(bank)].limits.window_us;
            for _ in 0..MAX_REMOVALS_PER_BLOCK {
                let Some(oldest) = (credits.first_entry()).filter(|entry| {
                    self.has_window_ended(ledger_time, window_us, bank, *entry.key())
                }) else {
                    break;
                };
                if let Some(count) = self.key_counts.get_mut(&oldest.remove()) {
                    *count -= 1;
                }
            }
        }
        self.counted_credits = counted_credits;
    }

    pub fn add_settlement(&mut self, key: PublicKey, credit_return: &CreditReturn) {
        *self.returned_amounts.entry(credit_return.get_original_position()).or_default() +=
            u128::from(credit_return.transfer.amount);
        let credits = self.counted_credits.entry(credit_return.transfer.from.bank).or_default();
        credits.entry(get_credit(credit_return)).or_insert_with(|| {
            *self.key_counts.entry(key).or_default() += 1;
            key
        });
    }
}

fn get_credit(credit_return: &CreditReturn) -> Credit {
    (credit_return.header.ledger_time, credit_return.get_original_position())
}
