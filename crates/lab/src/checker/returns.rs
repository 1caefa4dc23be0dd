//! The model of returns.

use std::collections::{BTreeMap, HashMap};

use wulan_types::testing::ReferenceModel;
use wulan_types::{BankId, CreditReturn, EntryPosition, Micros, Outcome, PublicKey, Rejection};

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
}

impl ReturnModel {
    /// It takes the header as authentic, as it does every signature that replicas verify before execution.
    pub fn find_rejection(
        &self,
        key: PublicKey,
        references: &ReferenceModel,
        credit_return: &CreditReturn,
    ) -> Option<Rejection> {
        let CreditReturn { transfer, original, header, .. } = credit_return;
        let credit = original.entry.operation.get_transfer().filter(|&(from, to, _)| {
            (from, to, original.entry.outcome) == (transfer.to, transfer.from, Outcome::Settled)
                && original.verify_inclusion(header)
        });
        let Some((.., credited_amount)) = credit else { return Some(Rejection::InvalidOriginal) };
        let bank = transfer.from.bank;
        if references.has_return_window_ended(bank, header.ledger_time) {
            return Some(Rejection::ReturnWindowEnded);
        }
        let returned_amount = self.returned_amounts.get(&credit_return.get_original_position());
        if returned_amount.unwrap_or(&0) + u128::from(transfer.amount) > credited_amount.into() {
            return Some(Rejection::ReturnExceedsOriginal);
        }
        let credits = self.counted_credits.get(&bank)?;
        let free_count = MAX_CREDIT_COUNT.saturating_sub(credits.len());
        let key_count = self.key_counts.get(&key).copied().unwrap_or(0);
        (returned_amount.is_none() && references.has_reached_share(bank, key_count, free_count))
            .then_some(Rejection::LimitReached)
    }

    /// Stops counting the oldest credits whose windows have ended.
    pub fn remove_ended_credits(&mut self, references: &ReferenceModel) {
        for (&bank, credits) in &mut self.counted_credits {
            for _ in 0..MAX_REMOVALS_PER_BLOCK {
                let oldest = credits
                    .first_entry()
                    .filter(|entry| references.has_return_window_ended(bank, entry.key().0));
                let Some(oldest) = oldest else { break };
                self.key_counts.entry(oldest.remove()).and_modify(|count| *count -= 1);
            }
        }
    }

    pub fn add_settlement(&mut self, key: PublicKey, credit_return: &CreditReturn) {
        let (position, transfer) = (credit_return.get_original_position(), &credit_return.transfer);
        *self.returned_amounts.entry(position).or_default() += u128::from(transfer.amount);
        let credits = self.counted_credits.entry(transfer.from.bank).or_default();
        credits.entry((credit_return.header.ledger_time, position)).or_insert_with(|| {
            *self.key_counts.entry(key).or_default() += 1;
            key
        });
    }
}
