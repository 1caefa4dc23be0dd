//! Stops a transaction if the same content has a result under its id with other spaces.
//!
//! A relay that wraps or trims lines can add, lose or move a space. But `1 23` can also be another id
//! than `123`, so such a transaction gets no final result. An id has too many spellings to look all
//! up, so the first one with spaces is recorded in a claim, which all of them derive.
//!
//! Rules version 7 records an id without its spaces, so this is needed only until earlier records expire.

use jiff::Timestamp;
use wulan_client::ClientError;
use wulan_types::{
    ContentRule, Date, Entry, EntryPosition, Height, MAX_DATE_LEAD, Outcome, PaymentDate,
    PaymentStatus, PaymentTerms, Reference, Rejection, StatusSubject, hash_value,
};

use super::claims::{convert_error, create_claim_reference, submit_claim};
use super::conflicts::{fetch_first_entry, has_row_content, read_reference_status};
use super::{Answer, Ledger};
use crate::iso20022::check_id_spelling;
use crate::list::{Payment, Row};

/// The rows whose subjects are in memory at a time.
const CHUNK_LENGTH: usize = 100_000;

/// Returns the `TxId` or the `RtrId` that is the reference of `row`, unless it is irregular.
fn find_id(row: &Row) -> Option<&str> {
    let is_message = row.terms.content_tag?.rule == ContentRule::ISO_TRANSACTION;
    let is_id = row.derivation.is_none() && !row.reference.is_uuid();
    Some(row.reference.as_str()).filter(|id| is_message && is_id && check_id_spelling(id).is_ok())
}

/// Returns whether one of `rows` may repeat a payment that the ledger would take for another.
pub(super) async fn may_have_spaced_copy(
    ledger: &impl Ledger,
    rows: &[Row],
) -> Result<bool, ClientError> {
    Ok(rows.iter().any(|row| find_id(row).is_some())
        && !ledger.read_record_coverage().await?.has_unspaced_records)
}

/// Returns a mask with a bit for each character of `id` but its spaces, which is set if a space precedes it.
fn encode_spaces(id: &str) -> u64 {
    let word_starts = id.split(' ').scan(0, |start, word| {
        Some(std::mem::replace(start, *start + word.chars().count() as u32))
    });
    word_starts.skip(1).fold(0, |mask, index| mask | 1_u64.checked_shl(index).unwrap_or(0))
}

/// Returns `id` with the spaces of `mask`.
fn apply_spaces(id: &str, mask: u64) -> String {
    let mut text = String::new();
    for (index, character) in (0..).zip(id.chars().filter(|&own| own != ' ')) {
        text.extend(mask.checked_shr(index).is_some_and(|own| own & 1 == 1).then_some(' '));
        text.push(character);
    }
    text
}

/// The claim is a rejected payment, whose amount is the mask of the spaces.
fn create_claim(row: &Row, id: &str) -> Row {
    let reference = create_claim_reference(hash_value("space-claim", &id.replace(' ', "")));
    let content_tag = row.terms.content_tag;
    let terms = PaymentTerms { is_rejection_final: true, content_tag, ..PaymentTerms::default() };
    let (account, amount) = (row.payment.from, encode_spaces(id));
    let mut claim = Row::create_unpayable(account.bank, reference, terms);
    (claim.payment.from, claim.payment.to, claim.payment.amount) = (account, account, amount);
    claim
}

/// Lists the spellings that have no claim: that without spaces, and those with doubled spaces, which
/// release 0.5.0 has paid.
fn list_unclaimed_spellings(reference: &Reference) -> Vec<Reference> {
    let id = reference.as_str();
    let doubled = id.match_indices(' ').map(|(index, _)| [&id[..=index], &id[index..]].concat());
    let texts = [id.replace(' ', ""), id.replace(' ', "  ")].into_iter().chain(doubled);
    let mut spellings = Vec::from_iter(texts.flat_map(Reference::try_from));
    spellings.retain(|own| own != reference);
    spellings.dedup();
    spellings
}

/// Returns the date with which to look up the spellings of `row`. Without one, a status needs no search,
/// but omits the instant records that are retained from before `today`.
fn select_date(row: &Row, today: Option<Date>) -> Option<PaymentDate> {
    let is_earlier = |date: &_| matches!(date, PaymentDate::Day(day) if Some(*day) < today);
    row.terms.date.filter(|date| is_earlier(date) && row.credit_return.is_none())
}

/// Returns the ledger's date in a moment, if one of `rows` needs it.
async fn read_today(ledger: &impl Ledger, rows: &[Row]) -> Result<Option<Date>, ClientError> {
    let has_day = |row: &Row| matches!(row.terms.date, Some(PaymentDate::Day(_)));
    if !rows.iter().any(|row| has_day(row) && find_id(row).is_some()) {
        return Ok(None);
    }
    let time = Timestamp::now().as_microsecond().unsigned_abs() + MAX_DATE_LEAD;
    Ok(Some(ledger.read_time_zone().await?.get_date(time)))
}

fn create_respelled_subject(row: &Row, reference: Reference, today: Option<Date>) -> StatusSubject {
    let mut subject = row.create_subject();
    if let StatusSubject::Payment { transfer, .. } = &mut subject {
        (transfer.reference, transfer.terms.date) = (reference, select_date(row, today));
    }
    subject
}

/// Returns whether `status` shows a record, but neither its position nor whether it is equal.
fn is_incomparable(status: PaymentStatus) -> bool {
    matches!(status, PaymentStatus::NotComparable | PaymentStatus::NeedsRenewal)
}

/// Fetches the entry of the record of `reference`, whose `status` shows other or incomparable content.
async fn fetch_other_entry(
    ledger: &impl Ledger,
    row: &Row,
    reference: &Reference,
    mut status: PaymentStatus,
) -> Result<Option<(Entry, EntryPosition)>, ClientError> {
    if is_incomparable(status) {
        let probe = Row::create_unpayable(row.payment.from.bank, reference.clone(), row.terms);
        status = read_reference_status(ledger, &probe, 0).await?;
    }
    fetch_first_entry(ledger, status).await
}

/// Returns whether `status`, that of `spelling`, shows a copy of `row`. A row that only records a
/// rejection need not stop for another one.
async fn is_copy(
    ledger: &impl Ledger,
    row: &Row,
    spelling: &Reference,
    status: PaymentStatus,
) -> Result<bool, ClientError> {
    let Payment { from, to, amount, .. } = row.payment;
    Ok(match status {
        PaymentStatus::Settled(_) | PaymentStatus::Reserved(_) => true,
        PaymentStatus::Rejected { position: Some(_), .. } => from != to,
        PaymentStatus::Conflict { .. }
        | PaymentStatus::NotComparable
        | PaymentStatus::NeedsRenewal => {
            // Only the entry tells other content from other accounts.
            let Some((entry, _)) = fetch_other_entry(ledger, row, spelling, status).await? else {
                return Ok(true);
            };
            // The accounts are no part of the message, so equal content needs no equal movement.
            let may_be_equal = has_row_content(ledger, &entry, row)
                || (is_incomparable(status)
                    && entry.operation.get_transfer().is_none_or(|own| own == (from, to, amount)));
            may_be_equal && (from != to || !matches!(entry.outcome, Outcome::Rejected(_)))
        }
        // A late return has a status without any record.
        _ => false,
    })
}

/// Returns whether the claim of `row`, which has `status`, is that of a copy. That may still be in flight.
async fn has_claimed_copy(
    ledger: &impl Ledger,
    row: &Row,
    status: PaymentStatus,
    today: Option<Date>,
) -> Result<bool, ClientError> {
    if !matches!(status, PaymentStatus::Conflict { .. }) && !is_incomparable(status) {
        return Ok(false);
    }
    let id = row.reference.as_str();
    let claim = fetch_other_entry(ledger, row, &create_claim(row, id).reference, status).await?;
    let Some((claim, position)) = claim else { return Ok(true) };
    let spelling = (claim.operation.get_transfer())
        .and_then(|(.., mask)| Reference::try_from(apply_spaces(id, mask)).ok());
    let Some(spelling) = spelling.filter(|own| *own != row.reference) else { return Ok(false) };
    let subjects = [create_respelled_subject(row, spelling.clone(), today)].into_iter();
    match ledger.read_statuses(subjects, position.height).await?[0] {
        PaymentStatus::Unused => {
            Ok(row.payment.from != row.payment.to && has_row_content(ledger, &claim, row))
        }
        status => is_copy(ledger, row, &spelling, status).await,
    }
}

/// `statuses` are those of the claim of `row` and of its unclaimed spellings, if it has an id.
async fn has_copy(
    ledger: &impl Ledger,
    row: &Row,
    statuses: &[PaymentStatus],
    today: Option<Date>,
) -> Result<bool, ClientError> {
    let Some((&claim_status, statuses)) = statuses.split_first() else { return Ok(false) };
    for (spelling, &status) in list_unclaimed_spellings(&row.reference).iter().zip(statuses) {
        if is_copy(ledger, row, spelling, status).await? {
            return Ok(true);
        }
    }
    has_claimed_copy(ledger, row, claim_status, today).await
}

/// Returns the indexes of those `rows` that are unused at `min_height` or later, and may be such copies.
pub(super) async fn find_spaced_copies(
    ledger: &impl Ledger,
    rows: &[Row],
    min_height: Height,
) -> Result<Vec<usize>, ClientError> {
    if !may_have_spaced_copy(ledger, rows).await? {
        return Ok(Vec::new());
    }
    let today = read_today(ledger, rows).await?;
    let list_subjects = |row: &Row| {
        let Some(id) = find_id(row) else { return Vec::new() };
        let others = (list_unclaimed_spellings(&row.reference).into_iter())
            .map(|own| create_respelled_subject(row, own, today));
        let mut claim = create_claim(row, id);
        claim.terms.date = select_date(row, today);
        [claim.create_subject()].into_iter().chain(others).collect()
    };
    let mut indexes = Vec::new();
    for (first_index, chunk) in (0..).step_by(CHUNK_LENGTH).zip(rows.chunks(CHUNK_LENGTH)) {
        let subjects = Vec::from_iter(chunk.iter().map(list_subjects));
        let counts = Vec::from_iter(subjects.iter().map(Vec::len));
        let subjects = Vec::from_iter(subjects.into_iter().flatten()).into_iter();
        let mut statuses = ledger.read_statuses(subjects, min_height).await?.into_iter();
        for ((index, row), count) in (first_index..).zip(chunk).zip(counts) {
            let statuses = Vec::from_iter(statuses.by_ref().take(count));
            indexes.extend(has_copy(ledger, row, &statuses, today).await?.then_some(index));
        }
    }
    let subjects = Vec::from_iter(indexes.iter().map(|&index| rows[index].create_subject()));
    let statuses = ledger.read_statuses(subjects.into_iter(), min_height).await?;
    let pairs = indexes.into_iter().zip(statuses);
    Ok(pairs.filter(|(_, own)| *own == PaymentStatus::Unused).map(|(index, _)| index).collect())
}

/// Records the spaces of the id of `row` for as long as its record lasts. After an error, `row` must
/// not be sent.
pub(super) async fn claim_spaces(ledger: &impl Ledger, row: &Row) -> Result<(), Answer> {
    let Some(id) = find_id(row).filter(|id| id.contains(' ')) else { return Ok(()) };
    if !may_have_spaced_copy(ledger, std::slice::from_ref(row)).await.map_err(convert_error)? {
        return Ok(());
    }
    let mut claim = create_claim(row, id);
    // A return has the standard lifetime, whatever its date.
    claim.terms.date = row.terms.date.filter(|_| row.credit_return.is_none());
    let height = match submit_claim(ledger, claim).await {
        Ok(Some(height)) => height,
        Ok(None) => return Ok(()),
        // A repeat needs its result, but a new `row` could settle without the claim.
        Err(answer @ Answer::Inconclusive(_)) => {
            let statuses = ledger.read_statuses([row.create_subject()].into_iter(), 0).await;
            let is_new = statuses.map_err(convert_error)? == [PaymentStatus::Unused];
            return if is_new { Err(answer) } else { Ok(()) };
        }
        Err(answer) => return Err(answer),
    };
    let copies = find_spaced_copies(ledger, std::slice::from_ref(row), height).await;
    match copies.map_err(convert_error)?.is_empty() {
        true => Ok(()),
        false => Err(Answer::Inconclusive(Rejection::ContentNotComparable)),
    }
}

#[test]
fn a_mask_restores_the_spaces_in_any_spelling() {
    for id in ["A B", "ÄÖ 1 23", "AB", &"A ".repeat(18)[..35], &format!("{} B", "A".repeat(33))] {
        for spelling in [id.replace(' ', ""), id.replace(' ', "  ")] {
            assert_eq!(apply_spaces(&spelling, encode_spaces(id)), id);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use wulan_types::testing::TestCluster;
    use wulan_types::{BankId, ContentTag, Currency, Operation, Request};

    use super::*;

    /// Its tables are full, and every subject has this status.
    #[derive(Clone)]
    struct FullLedger(PaymentStatus);

    impl Ledger for FullLedger {
        fn get_request_validity(&self) -> Duration {
            Duration::ZERO
        }

        async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
            Ok(None)
        }

        async fn read_statuses(
            &self,
            subjects: impl Iterator<Item = StatusSubject> + Send,
            _: Height,
        ) -> Result<Vec<PaymentStatus>, ClientError> {
            Ok(subjects.map(|_| self.0).collect())
        }

        async fn fetch_payment(&self, _: EntryPosition) -> Result<Option<Entry>, ClientError> {
            Ok(None)
        }

        async fn sign_request(
            &self,
            operation: Operation,
            _: String,
        ) -> Result<Request, ClientError> {
            let cluster = TestCluster::new(4);
            let signer = cluster.create_signer("terminal", 0, 0);
            Ok(Request::sign(&*signer, &cluster.committee.cluster_id, 0, operation, b"").unwrap())
        }

        async fn submit_request(&self, _: Request) -> Answer {
            Answer::Inconclusive(Rejection::ReferenceTableFull)
        }
    }

    #[tokio::test]
    async fn a_conflict_whose_entry_is_pruned_may_be_a_copy() -> anyhow::Result<()> {
        let row = Row::create_unpayable(BankId(0), "INV 1".parse()?, PaymentTerms::default());
        let status = PaymentStatus::Conflict { is_settled: true, position: Default::default() };
        assert!(is_copy(&FullLedger(status), &row, &"INV1".parse()?, status).await?);
        Ok(())
    }

    #[tokio::test]
    async fn only_a_repeat_is_sent_without_its_claim() -> anyhow::Result<()> {
        let tag = ContentTag { rule: ContentRule::ISO_TRANSACTION, digest: Default::default() };
        let terms = PaymentTerms { content_tag: Some(tag), ..Default::default() };
        let row = Row::create_unpayable(BankId(0), "INV 1".parse()?, terms);
        assert!(claim_spaces(&FullLedger(PaymentStatus::Unused), &row).await.is_err());
        let settled = PaymentStatus::Settled(EntryPosition::default());
        assert!(claim_spaces(&FullLedger(settled), &row).await.is_ok());
        Ok(())
    }
}
