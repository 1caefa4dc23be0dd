//! Decides which rows an earlier run has paid. Rows match by content, so a file may be reordered,
//! extended or saved in another format between runs.

use std::collections::{HashMap, VecDeque};

use anyhow::{Result, bail};

use super::journal::{Attempt, FinalResult};
use super::table::Row;
use crate::receipts::describe_operation;

/// The relation between the rows of a file and the attempts of its journal.
#[derive(Debug)]
pub struct Matching {
    /// For each row, the index of its attempt. A row without one is not paid.
    pub row_attempts: Vec<Option<usize>>,
    /// The attempts that settled, or may have, and that match no row.
    pub orphans: Vec<usize>,
}

/// Gives each row one attempt with the same payment: a settled one first, then an unresolved one,
/// then a rejected one unless `retries_rejected`.
pub fn match_rows(rows: &[Row], attempts: &[Attempt], retries_rejected: bool) -> Matching {
    let rank_attempt = |index: usize| match attempts[index].result {
        Some(FinalResult::Settled(_)) => Some((0, index)),
        None => Some((1, index)),
        // The newest rejection is the current one.
        Some(FinalResult::Rejected(..)) if !retries_rejected => Some((2, usize::MAX - index)),
        Some(FinalResult::Rejected(..) | FinalResult::NeverExecuted) => None,
    };
    let mut indexes: Vec<_> =
        (0..attempts.len()).filter(|&index| rank_attempt(index).is_some()).collect();
    indexes.sort_by_key(|&index| rank_attempt(index));
    let mut candidates = HashMap::<_, VecDeque<_>>::new();
    for index in indexes {
        candidates.entry(&attempts[index].payment).or_default().push_back(index);
    }
    let row_attempts =
        rows.iter().map(|row| candidates.get_mut(&row.payment)?.pop_front()).collect();
    let mut orphans: Vec<_> = candidates.into_values().flatten().collect();
    orphans.retain(|&index| !matches!(attempts[index].result, Some(FinalResult::Rejected(..))));
    orphans.sort_unstable();
    Matching { row_attempts, orphans }
}

impl Matching {
    /// Fails if an unpaid row may be an edited copy of an orphan: it has the same payee, or differs
    /// only in the payee.
    pub fn check_edits(&self, rows: &[Row], attempts: &[Attempt]) -> Result<()> {
        let (mut by_payee, mut by_other_fields) = (HashMap::new(), HashMap::new());
        for attempt in self.orphans.iter().map(|&index| &attempts[index]) {
            let payment = &attempt.payment;
            by_payee.insert(payment.to, attempt);
            by_other_fields.insert((payment.from, payment.amount, &payment.remittance), attempt);
        }
        for (row, _) in rows.iter().zip(&self.row_attempts).filter(|(_, index)| index.is_none()) {
            let payment = &row.payment;
            let other_fields = (payment.from, payment.amount, &payment.remittance);
            if let Some(attempt) = by_payee.get(&payment.to).or(by_other_fields.get(&other_fields))
            {
                bail!(
                    "line {} ({}) may be an edit of a row that {} and is no longer in the file: {}, remittance {:?}, request {}. Restore that row; line {0} is then paid in addition, unless you remove it",
                    row.line,
                    describe_operation(&payment.create_operation()),
                    if attempt.result.is_some() { "was paid" } else { "may be paid" },
                    describe_operation(&attempt.request.operation),
                    attempt.payment.remittance,
                    attempt.request.id,
                );
            }
        }
        Ok(())
    }
}
