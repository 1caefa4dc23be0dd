//! The results that the records no longer hold, from the reference index of the retained history.

use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_ledger::RecordStatus;
use wulan_storage::history::{HistoryReader, IndexKey};
use wulan_types::{
    Access, Block, DAY, Entry, EntryPosition, Height, Micros, Operation, Outcome, PaymentStatus,
    PaymentView, Reference, Refusal, Rejection, StatementRow, StatusSubject,
};

use crate::queries::get_refusal;

/// The most blocks that one search reads. A bank can repeat a reference in any number of them.
const MAX_BLOCK_COUNT: usize = 256;
/// A lookup searches this many of the latest blocks first, and then twice as many in each step.
const FIRST_STEP_HEIGHTS: Height = 1 << 16;

/// Returns the verdict that `row` shows.
fn get_verdict(StatementRow { position, entry, .. }: &StatementRow) -> Option<PaymentStatus> {
    let create_rejection = |reason| PaymentStatus::Rejected { reason, position: Some(*position) };
    match (entry.outcome, &entry.operation) {
        (Outcome::Applied, Operation::ImportVerdict(import)) => {
            Some(import.rejection.map_or(PaymentStatus::NotComparable, create_rejection))
        }
        (Outcome::Settled, _) => Some(PaymentStatus::Settled(*position)),
        (Outcome::AlreadySettled { height, index }, _) => {
            Some(PaymentStatus::Settled(EntryPosition { height, index }))
        }
        (Outcome::Rejected(reason), _) if entry.is_verdict() => Some(create_rejection(reason)),
        _ => None,
    }
}

fn is_conflict(entry: &Entry) -> bool {
    entry.outcome == Outcome::Rejected(Rejection::ReferenceConflict)
}

/// Returns whether the verdict of `row` is on `payment`. Equal content with another date, or without
/// one after `expires_at`, may be another payment, unless it returns the same credit.
fn is_verdict_on(
    StatementRow { entry, ledger_time, .. }: &StatementRow,
    payment: &PaymentView,
    expires_at: Micros,
) -> bool {
    let date = payment.transfer.terms.date;
    if let Operation::ImportVerdict(import) = &entry.operation {
        return import.date == date;
    }
    entry.operation.view_payment().is_some_and(|other| {
        let other_date = other.transfer.terms.date;
        payment.is_repeat_of(&other)
            && (other_date == date
                || (other_date.is_none() && *ledger_time <= expires_at && !is_conflict(entry))
                || (payment.credit.is_some() && entry.outcome == Outcome::Settled))
    })
}

pub(super) struct HistorySearch<'a> {
    history: &'a dyn HistoryReader,
    access: Access,
    certified_height: Height,
    /// The rows of one file are mostly in the same block.
    latest_block: Option<Arc<Block>>,
    /// What the current search may still read.
    remaining_block_count: usize,
}

impl<'a> HistorySearch<'a> {
    pub fn new(history: &'a dyn HistoryReader, access: Access, certified_height: Height) -> Self {
        Self { history, access, certified_height, latest_block: None, remaining_block_count: 0 }
    }

    /// Completes what the records say of `subject`.
    pub fn find_status(
        &mut self,
        subject: &StatusSubject,
        status: RecordStatus,
    ) -> Result<PaymentStatus, Refusal> {
        if *self.history.get_heights().end() < self.certified_height {
            return Err(Refusal::Undecided);
        }
        self.remaining_block_count = MAX_BLOCK_COUNT;
        match (subject, status) {
            (StatusSubject::Payment { transfer, credit }, RecordStatus::Expired(times)) => {
                self.find_first_result(&PaymentView { transfer, credit: *credit }, times)
            }
            (StatusSubject::Reference(reference), RecordStatus::Known(mut status)) => {
                if status == PaymentStatus::Unused {
                    status = self.find_latest_verdict(reference)?;
                }
                self.check_access(status).map(|()| status)
            }
            (_, RecordStatus::Known(status)) => Ok(status),
            (_, RecordStatus::Undecided) => Err(Refusal::Undecided),
            (_, RecordStatus::Expired(_)) => Ok(PaymentStatus::Expired),
        }
    }

    fn read_block(&mut self, height: Height) -> Result<Arc<Block>, Refusal> {
        let block = match self.latest_block.take_if(|block| block.header.height == height) {
            Some(block) => block,
            None => self.history.read_block(height).map_err(get_refusal)?.0,
        };
        Ok(self.latest_block.insert(block).clone())
    }

    /// Lists the bank's entries with `reference`, oldest first. It stops after a row for which
    /// `is_last` holds, or when `remaining_block_count` is zero.
    fn list_rows(
        &mut self,
        reference: &Reference,
        heights: RangeInclusive<Height>,
        is_last: impl Fn(&StatementRow) -> bool,
    ) -> Result<Vec<StatementRow>, Refusal> {
        let (key, mut rows) =
            (IndexKey::Reference(self.access.bank, reference.clone()), Vec::new());
        let (mut next_height, last_height) = heights.into_inner();
        while next_height <= last_height && self.remaining_block_count > 0 {
            let matches =
                self.history.find_blocks(&key, next_height..=last_height).map_err(get_refusal)?;
            next_height = matches.next_height;
            for height in matches.heights.into_iter().take(self.remaining_block_count) {
                let block = self.read_block(height)?;
                for (index, entry) in (0..).zip(&block.entries) {
                    let operation = &entry.operation;
                    if operation.get_reference() == Some(reference)
                        && operation.get_payer().is_some_and(|payer| payer.bank == self.access.bank)
                    {
                        let (position, ledger_time) =
                            (EntryPosition { height, index }, block.header.ledger_time);
                        rows.push(StatementRow { position, ledger_time, entry: entry.clone() });
                        if rows.last().is_some_and(&is_last) {
                            return Ok(rows);
                        }
                    }
                }
                self.remaining_block_count -= 1;
            }
        }
        Ok(rows)
    }

    fn find_first_result(
        &mut self,
        payment: &PaymentView,
        times: RangeInclusive<Micros>,
    ) -> Result<PaymentStatus, Refusal> {
        let oldest_height = *self.history.get_heights().start();
        let late_credit = payment.credit.filter(|_| payment.transfer.terms.date.is_none());
        // An undated request may have carried the payment on its date in any time zone.
        let first_time = times.start().saturating_sub(DAY);
        let first_height = match late_credit {
            Some(credit) => credit.position.height,
            None => {
                *self.history.find_heights(first_time..=first_time).map_err(get_refusal)?.start()
            }
        };
        let find_verdict = |row: &StatementRow| {
            get_verdict(row).filter(|_| is_verdict_on(row, payment, *times.end()))
        };
        // Only a rejection without a date can precede a settlement.
        let is_last = |row: &StatementRow| {
            find_verdict(row).is_some_and(|status| {
                matches!(status, PaymentStatus::Settled(_))
                    || row.entry.operation.get_terms().date.is_some()
            })
        };
        // The lifetime may have been longer than it is now, so the search does not end with `times`.
        let heights = oldest_height.max(first_height)..=self.certified_height;
        let rows = self.list_rows(&payment.transfer.reference, heights, is_last)?;
        let verdicts = rows.iter().filter_map(find_verdict);
        if let Some(status) =
            verdicts.min_by_key(|status| !matches!(status, PaymentStatus::Settled(_)))
        {
            return Ok(status);
        }
        let is_incomparable = |row: &StatementRow| {
            let other = row
                .entry
                .operation
                .view_payment()
                .filter(|_| row.entry.outcome == Outcome::Settled);
            other.is_some_and(|other| other.get_content_rule() != payment.get_content_rule())
        };
        let is_absent = late_credit.is_some_and(|credit| credit.position.height >= oldest_height)
            && self.remaining_block_count > 0
            && !rows.iter().any(is_incomparable);
        Ok(match is_absent {
            true => {
                PaymentStatus::Rejected { reason: Rejection::ReturnWindowEnded, position: None }
            }
            false => PaymentStatus::Expired,
        })
    }

    fn find_latest_verdict(&mut self, reference: &Reference) -> Result<PaymentStatus, Refusal> {
        let oldest_height = (*self.history.get_heights().start()).max(1);
        let (mut last_height, mut step) = (self.certified_height, FIRST_STEP_HEIGHTS);
        while last_height >= oldest_height {
            let first_height = last_height.saturating_sub(step).max(oldest_height);
            let rows = self.list_rows(reference, first_height..=last_height, |_| false)?;
            if let Some(status) =
                rows.iter().rev().filter(|row| !is_conflict(&row.entry)).find_map(get_verdict)
            {
                return Ok(status);
            }
            if self.remaining_block_count == 0 {
                return Ok(PaymentStatus::Expired);
            }
            (last_height, step) = (first_height - 1, step.saturating_mul(2));
        }
        Ok(PaymentStatus::Unused)
    }

    /// A key with an account range learns of a reference only if it may read the payment.
    fn check_access(&mut self, status: PaymentStatus) -> Result<(), Refusal> {
        let position =
            status.get_position().filter(|_| !self.access.permissions.has_all_accounts());
        let Some(EntryPosition { height, index }) = position else { return Ok(()) };
        let block = self.read_block(height)?;
        let entry = block.entries.get(index as usize);
        entry
            .filter(|entry| self.access.can_read_payment(entry))
            .map(drop)
            .ok_or(Refusal::NotAuthorized)
    }
}
