//! The results that the records no longer hold, from the reference index of the retained history.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_ledger::RecordStatus;
use wulan_storage::history::{HistoryReader, IndexKey, ReadError};
use wulan_types::{
    Access, BankId, Block, DAY, Entry, EntryPosition, Height, MILLISECOND, Micros, Operation,
    Outcome, PaymentStatus, PaymentView, RecordedContent, Reference, Refusal, Rejection,
    StatementRow, StatusSubject,
};

use super::block_scan::{BlockScan, ScanStep};
use crate::queries::timed_history::TimedHistory;
use crate::queries::{ReadFailure, get_refusal};

/// A search pauses after this time, so that other reads can run.
const TIME_SLICE: Micros = 20 * MILLISECOND;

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

/// What the search for one subject keeps while it is paused.
#[derive(Default)]
pub(crate) struct SearchProgress {
    scan: Option<BlockScan>,
    /// The verdict that holds unless a further block has a decisive one.
    provisional_verdict: Option<PaymentStatus>,
    uncompared: Option<RecordedContent>,
    /// Whether the scan covers an excluded block.
    has_gap: bool,
    /// Whether the reference has settled under another content rule.
    has_other_settlement: bool,
}

/// One job's searches. Each ends with its result, or as [`ReadFailure::Paused`].
pub(crate) struct HistorySearch<'a> {
    history: &'a TimedHistory<'a>,
    access: Access,
    certified_height: Height,
    oldest_height: Height,
    /// The rows of one file are mostly in the same block.
    latest_block: Option<Arc<Block>>,
    has_run_step: bool,
    /// Nothing ever supplies these blocks, so a search passes over them, like over pruned ones.
    excluded_heights: RangeInclusiveSet<Height>,
}

impl<'a> HistorySearch<'a> {
    pub fn new(
        history: &'a TimedHistory<'a>,
        access: Access,
        certified_height: Height,
        excluded_heights: RangeInclusiveSet<Height>,
    ) -> Result<Self, Refusal> {
        let (watermark, latest_height) = history.get_heights().into_inner();
        if latest_height < certified_height {
            return Err(Refusal::Undecided);
        }
        let (oldest_height, latest_block) = (watermark.max(1), None);
        Ok(Self {
            history,
            access,
            certified_height,
            oldest_height,
            latest_block,
            has_run_step: false,
            excluded_heights,
        })
    }

    /// Completes what the records say of `subject`.
    pub(in crate::queries) fn find_status(
        &mut self,
        subject: &StatusSubject,
        status: RecordStatus,
        progress: &mut SearchProgress,
    ) -> Result<PaymentStatus, ReadFailure> {
        let result = match (subject, status) {
            (StatusSubject::Payment { transfer, credit }, RecordStatus::Expired(times)) => {
                self.find_first_result(&PaymentView { transfer, credit: *credit }, times, progress)
            }
            (StatusSubject::Reference(reference), RecordStatus::Known(status)) => {
                let result = match lacks_verdict(status) {
                    true => self.find_latest_verdict(reference, status, progress),
                    false => Ok(status),
                };
                result.and_then(|status| Ok(self.check_access(status).map(|()| status)?))
            }
            (_, RecordStatus::Known(status)) => Ok(status),
            (_, RecordStatus::Undecided) => Err(Refusal::Undecided.into()),
            (_, RecordStatus::Expired(_)) => Ok(PaymentStatus::Expired),
        };
        if !matches!(result, Err(ReadFailure::Paused)) {
            *progress = SearchProgress::default();
        }
        result
    }

    fn has_excluded_block_from(&self, height: Height) -> bool {
        self.excluded_heights.overlaps(&(height..=self.certified_height.max(height)))
    }

    fn read_block(&mut self, height: Height) -> Result<Arc<Block>, Refusal> {
        let block = match self.latest_block.take_if(|block| block.header.height == height) {
            Some(block) => block,
            None => self.history.read_block(height).map_err(get_refusal)?.0,
        };
        Ok(self.latest_block.insert(block).clone())
    }

    /// The scan goes up from `first_height`, or else down from the certified block.
    fn create_scan(
        &self,
        bank: BankId,
        reference: &Reference,
        first_height: Option<Height>,
    ) -> BlockScan {
        let key = IndexKey::Reference(bank, reference.clone());
        let heights = first_height.unwrap_or(0)..self.certified_height + 1;
        BlockScan::new(key, heights, first_height.is_none())
    }

    pub(super) fn run_step(&mut self, scan: &mut BlockScan) -> Result<ScanStep, ReadFailure> {
        if std::mem::replace(&mut self.has_run_step, true)
            && self.history.measure_duration() >= TIME_SLICE
        {
            return Err(ReadFailure::Paused);
        }
        let step = scan.run_step(self.history, self.oldest_height);
        if let Err(ReadError::Missing { height }) = step
            && let Some(heights) = self.excluded_heights.get(&height)
        {
            scan.skip_heights(heights.end() + 1);
            return Ok(ScanStep::Searched);
        }
        Ok(step.map_err(get_refusal)?)
    }

    /// Returns `None` only after the whole scan.
    fn find_next_height(&mut self, scan: &mut BlockScan) -> Result<Option<Height>, ReadFailure> {
        loop {
            match self.run_step(scan)? {
                ScanStep::Block(height) => return Ok(Some(height)),
                ScanStep::Searched => {}
                ScanStep::End => return Ok(None),
            }
        }
    }

    /// Returns the retained heights of `times`. Only the last one can have a later time.
    pub(super) fn find_heights(
        &self,
        times: &Range<Micros>,
    ) -> Result<RangeInclusive<Height>, Refusal> {
        // If missing blocks precede the end, a scan must reach the first one and fail.
        let last_height = self.find_first_height(times.end)?.min(self.certified_height);
        Ok(self.find_first_height(times.start)?..=last_height)
    }

    /// Returns a retained height below which no block has a ledger time of `time` or later.
    fn find_first_height(&self, time: Micros) -> Result<Height, Refusal> {
        let oldest = self.history.find_next_block(self.oldest_height).map_err(get_refusal)?;
        if oldest.is_none_or(|(_, oldest_time)| oldest_time >= time) {
            return Ok(self.oldest_height);
        }
        Ok(*self.history.find_heights(time..=time).map_err(get_refusal)?.start())
    }

    /// Lists the bank's entries with `reference` in one block.
    pub(super) fn list_rows(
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
        progress: &mut SearchProgress,
    ) -> Result<PaymentStatus, ReadFailure> {
        let SearchProgress {
            scan,
            provisional_verdict: undated_verdict,
            uncompared,
            has_gap,
            has_other_settlement,
        } = progress;
        let reference = &payment.transfer.reference;
        let late_credit = payment.credit.filter(|_| payment.transfer.terms.date.is_none());
        let scan = match scan {
            Some(scan) => scan,
            None => {
                let first_height = match late_credit {
                    Some(credit) => credit.position.height,
                    // An undated request may have carried the payment on its date in any time zone.
                    None => self.find_first_height(times.start().saturating_sub(DAY))?,
                };
                *has_gap = self.has_excluded_block_from(first_height);
                scan.insert(self.create_scan(self.access.bank, reference, Some(first_height)))
            }
        };
        // The lifetime may have been longer than it is now, so the search does not end with `times`.
        while let Some(height) = self.find_next_height(scan)? {
            for row in self.list_rows(reference, height)? {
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
                    status => *undated_verdict = undated_verdict.or(status),
                }
                let rule = operation.view_payment().map(|other| other.get_content_rule());
                *has_other_settlement |=
                    *outcome == Outcome::Settled && rule != Some(payment.get_content_rule());
            }
        }
        // A lost block may have the settlement.
        if *has_gap && uncompared.is_none_or(|own| own.rejection.is_some()) {
            return Ok(PaymentStatus::Expired);
        }
        // A settlement that may be this payment's prevails over a rejection.
        if let Some(recorded) =
            uncompared.filter(|own| own.rejection.is_none() || undated_verdict.is_none())
        {
            return Ok(PaymentStatus::OtherRule(recorded));
        }
        let is_absent = !*has_other_settlement
            && late_credit.is_some_and(|credit| credit.position.height >= self.oldest_height);
        let late_status =
            PaymentStatus::Rejected { reason: Rejection::ReturnWindowEnded, position: None };
        Ok(undated_verdict.or(is_absent.then_some(late_status)).unwrap_or(PaymentStatus::Expired))
    }

    /// Finds the latest credit or reservation that `payer_bank` has paid to the key's accounts.
    pub(in crate::queries) fn find_credit(
        &mut self,
        payer_bank: BankId,
        reference: &Reference,
        progress: &mut SearchProgress,
    ) -> Result<Option<EntryPosition>, ReadFailure> {
        let access = self.access;
        let is_credit = |entry: &Entry| {
            entry.is_credit_with(payer_bank, reference)
                && entry
                    .operation
                    .get_transfer()
                    .is_some_and(|(_, to, _)| access.can_read_account(to))
        };
        let scan =
            progress.scan.get_or_insert_with(|| self.create_scan(payer_bank, reference, None));
        while let Some(height) = self.find_next_height(scan)? {
            if let Some(index) = self.read_block(height)?.entries.iter().rposition(is_credit) {
                progress.scan = None;
                // A lost block may have a later credit with this reference, unless it is a UUID.
                if !reference.is_uuid() && self.has_excluded_block_from(height) {
                    return Err(Refusal::TooOld.into());
                }
                return Ok(Some(EntryPosition { height, index: index as u32 }));
            }
        }
        Ok(None)
    }

    /// `status` is that of the records. Only a settlement replaces an imported one.
    fn find_latest_verdict(
        &mut self,
        reference: &Reference,
        status: PaymentStatus,
        SearchProgress { scan, provisional_verdict, .. }: &mut SearchProgress,
    ) -> Result<PaymentStatus, ReadFailure> {
        let scan = scan.get_or_insert_with(|| self.create_scan(self.access.bank, reference, None));
        let status = provisional_verdict.get_or_insert(status);
        while let Some(height) = self.find_next_height(scan)? {
            let rows = self.list_rows(reference, height)?;
            let rows = rows.iter().rev().filter(|row| !is_conflict(&row.entry));
            for verdict in rows.filter_map(get_verdict) {
                match (*status, verdict) {
                    (_, PaymentStatus::NotComparable) => *status = verdict,
                    (_, PaymentStatus::Settled(_)) if reference.is_uuid() => return Ok(verdict),
                    // A lost block may have a later verdict.
                    _ if self.has_excluded_block_from(height) => {
                        return Ok(PaymentStatus::NotComparable);
                    }
                    (PaymentStatus::Unused, _) | (_, PaymentStatus::Settled(_)) => {
                        return Ok(verdict);
                    }
                    _ => return Ok(*status),
                }
            }
        }
        Ok(*status)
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
