//! The results that the records no longer hold, from the reference index of the retained history.

use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_ledger::RecordStatus;
use wulan_storage::history::{HistoryReader, IndexKey};
use wulan_types::{
    Access, BankId, Block, DAY, Entry, EntryPosition, Height, Micros, Operation, Outcome,
    PaymentStatus, PaymentView, RecordedContent, Reference, Refusal, Rejection, StatementRow,
    StatusSubject,
};

use crate::queries::get_refusal;

/// The most blocks that one search reads. A bank can repeat a reference in any number of them.
const MAX_BLOCK_COUNT: usize = 256;
/// A lookup searches this many of the latest blocks first, and then twice as many in each step.
const FIRST_STEP_HEIGHTS: Height = 1 << 16;

/// Returns whether the history may show more of a reference than `status`. An imported settlement is
/// only a claim, but the history may have the settlement itself.
pub(super) fn lacks_verdict(status: PaymentStatus) -> bool {
    matches!(status, PaymentStatus::Unused | PaymentStatus::NotComparable)
}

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

/// Returns the verdict of `row` if it is on `payment`, or if only the bank's tag keys can tell.
fn find_verdict_on(
    row: &StatementRow,
    payment: &PaymentView,
    expires_at: Micros,
) -> Option<PaymentStatus> {
    let verdict = get_verdict(row).filter(|_| has_date_of(row, payment, expires_at))?;
    let Some(other) =
        row.entry.operation.view_payment().filter(|other| !payment.is_repeat_of(other))
    else {
        return Some(verdict);
    };
    let (rule, own_rule) = (other.get_record_rule(), payment.get_content_rule());
    if !own_rule.is_keyed() || own_rule == rule || is_conflict(&row.entry) {
        return None;
    }
    let rejection = match verdict {
        PaymentStatus::Rejected { reason, .. } => Some(reason),
        _ => None,
    };
    let (content, position) = (other.compute_content(rule)?.into(), verdict.get_position()?);
    Some(PaymentStatus::OtherRule(RecordedContent {
        rule,
        content,
        rejection,
        position,
        is_expired: true,
    }))
}

/// Equal content with another date, or without one after `expires_at`, may be another payment,
/// unless it returns the same credit.
fn has_date_of(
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
        other_date == date
            || (other_date.is_none() && *ledger_time <= expires_at && !is_conflict(entry))
            || (payment.credit.is_some() && entry.outcome == Outcome::Settled)
    })
}

pub(crate) struct HistorySearch<'a> {
    history: &'a dyn HistoryReader,
    access: Access,
    certified_height: Height,
    /// The rows of one file are mostly in the same block.
    latest_block: Option<Arc<Block>>,
}

impl<'a> HistorySearch<'a> {
    pub fn new(history: &'a dyn HistoryReader, access: Access, certified_height: Height) -> Self {
        Self { history, access, certified_height, latest_block: None }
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
        match (subject, status) {
            (StatusSubject::Payment { transfer, credit }, RecordStatus::Expired(times)) => {
                self.find_first_result(&PaymentView { transfer, credit: *credit }, times)
            }
            (StatusSubject::Reference(reference), RecordStatus::Known(mut status)) => {
                if lacks_verdict(status) {
                    status = self.find_latest_verdict(reference, status)?;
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

    /// Lists the blocks in `heights` that may have the `reference` of `bank`, oldest first and lazily.
    fn find_blocks(
        &self,
        bank: BankId,
        reference: &Reference,
        heights: RangeInclusive<Height>,
    ) -> impl Iterator<Item = Result<Height, Refusal>> + use<'a> {
        let (history, key) = (self.history, IndexKey::Reference(bank, reference.clone()));
        let ((mut next_height, last_height), mut found) =
            (heights.into_inner(), Vec::new().into_iter());
        std::iter::from_fn(move || {
            while found.as_slice().is_empty() && next_height <= last_height {
                match history.find_blocks(&key, next_height..=last_height) {
                    Ok(matches) => {
                        (found, next_height) = (matches.heights.into_iter(), matches.next_height)
                    }
                    Err(error) => return Some(Err(get_refusal(error))),
                }
            }
            found.next().map(Ok)
        })
    }

    /// Lists the bank's entries with `reference` in one block.
    fn list_rows(
        &mut self,
        reference: &Reference,
        height: Height,
    ) -> Result<Vec<StatementRow>, Refusal> {
        let block = self.read_block(height)?;
        let entries = (0..).zip(&block.entries).filter(|(_, Entry { operation, .. })| {
            operation.get_reference() == Some(reference)
                && operation.get_payer().is_some_and(|payer| payer.bank == self.access.bank)
        });
        let create_row = |(index, entry): (u32, &Entry)| StatementRow {
            position: EntryPosition { height, index },
            ledger_time: block.header.ledger_time,
            entry: entry.clone(),
        };
        Ok(entries.map(create_row).collect())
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
        let mut is_absent =
            late_credit.is_some_and(|credit| credit.position.height >= oldest_height);
        let (mut undated_verdict, mut uncompared) = (None, None::<RecordedContent>);
        // The lifetime may have been longer than it is now, so the search does not end with `times`.
        let (reference, heights) =
            (&payment.transfer.reference, oldest_height.max(first_height)..=self.certified_height);
        for (block_count, height) in
            self.find_blocks(self.access.bank, reference, heights).enumerate()
        {
            if block_count == MAX_BLOCK_COUNT {
                return Ok(PaymentStatus::Expired);
            }
            for row in self.list_rows(reference, height?)? {
                let Entry { operation, outcome, .. } = &row.entry;
                match find_verdict_on(&row, payment, *times.end()) {
                    Some(PaymentStatus::OtherRule(recorded)) => {
                        uncompared.take_if(|first| {
                            first.rejection.is_some() && recorded.rejection.is_none()
                        });
                        uncompared.get_or_insert(recorded);
                    }
                    Some(status @ PaymentStatus::Settled(_)) => return Ok(status),
                    Some(status) if operation.get_terms().date.is_some() => return Ok(status),
                    // Only a rejection without a date can precede a settlement.
                    status => undated_verdict = undated_verdict.or(status),
                }
                let rule = operation.view_payment().map(|other| other.get_content_rule());
                is_absent &=
                    *outcome != Outcome::Settled || rule == Some(payment.get_content_rule());
            }
        }
        // A settlement that may be this payment's prevails over a rejection.
        if let Some(recorded) =
            uncompared.filter(|own| own.rejection.is_none() || undated_verdict.is_none())
        {
            return Ok(PaymentStatus::OtherRule(recorded));
        }
        let late_status =
            PaymentStatus::Rejected { reason: Rejection::ReturnWindowEnded, position: None };
        Ok(undated_verdict.or(is_absent.then_some(late_status)).unwrap_or(PaymentStatus::Expired))
    }

    /// Divides the retained heights into ranges of growing length, latest first.
    fn list_steps(&self) -> impl Iterator<Item = RangeInclusive<Height>> + use<> {
        let oldest_height = (*self.history.get_heights().start()).max(1);
        let (mut last_height, mut length) = (self.certified_height, FIRST_STEP_HEIGHTS);
        std::iter::from_fn(move || {
            let heights = last_height.saturating_sub(length).max(oldest_height)..=last_height;
            (last_height, length) = (heights.start() - 1, length.saturating_mul(2));
            (!heights.is_empty()).then_some(heights)
        })
    }

    /// Finds the latest credit or reservation that `payer_bank` has paid to the key's accounts.
    pub fn find_credit(
        &mut self,
        payer_bank: BankId,
        reference: &Reference,
    ) -> Result<EntryPosition, Refusal> {
        if *self.history.get_heights().end() < self.certified_height {
            return Err(Refusal::Undecided);
        }
        let (access, mut block_count) = (self.access, 0);
        let is_credit = |entry: &Entry| {
            entry.is_credit_with(payer_bank, reference)
                && entry
                    .operation
                    .get_transfer()
                    .is_some_and(|(_, to, _)| access.can_read_account(to))
        };
        for step in self.list_steps() {
            let heights = self.find_blocks(payer_bank, reference, step);
            for height in heights.collect::<Result<Vec<_>, _>>()?.into_iter().rev() {
                block_count += 1;
                if block_count > MAX_BLOCK_COUNT {
                    return Err(Refusal::TooOld);
                } else if let Some(index) =
                    self.read_block(height)?.entries.iter().rposition(is_credit)
                {
                    return Ok(EntryPosition { height, index: index as u32 });
                }
            }
        }
        Err(Refusal::NotAuthorized)
    }

    /// `status` is that of the records. Only a settlement replaces an imported one.
    fn find_latest_verdict(
        &mut self,
        reference: &Reference,
        mut status: PaymentStatus,
    ) -> Result<PaymentStatus, Refusal> {
        let mut block_count = 0;
        for step in self.list_steps() {
            let heights: Vec<_> =
                self.find_blocks(self.access.bank, reference, step).collect::<Result<_, _>>()?;
            for height in heights.into_iter().rev() {
                if block_count == MAX_BLOCK_COUNT {
                    return Ok(PaymentStatus::Expired);
                }
                block_count += 1;
                let rows = self.list_rows(reference, height)?;
                let rows = rows.iter().rev().filter(|row| !is_conflict(&row.entry));
                for verdict in rows.filter_map(get_verdict) {
                    match (status, verdict) {
                        (_, PaymentStatus::NotComparable) => status = verdict,
                        (PaymentStatus::Unused, _) | (_, PaymentStatus::Settled(_)) => {
                            return Ok(verdict);
                        }
                        _ => return Ok(status),
                    }
                }
            }
        }
        Ok(status)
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
