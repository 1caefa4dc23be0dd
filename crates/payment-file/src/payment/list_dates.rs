//! Stops a list whose id has already run with another date.
//!
//! The ledger binds only the pair of id and date. A redated copy may have other references, if its id is
//! retyped, its terminal lacks a tag key, or a spreadsheet has rewritten them. Looking up the
//! declaration of each other date needs none of those.

use wulan_client::ClientError;
use wulan_types::{
    BankId, DAY, Date, Digest, EntryPosition, ListDeclaration, MAX_REFERENCE_WINDOW, PaymentDate,
    PaymentStatus, Rejection, StatusSubject, hash_value,
};

use super::added_rows::has_own_record;
use super::conflicts::{fetch_first_entry, read_reference_status};
use super::declaration::{get_declared_position, send_declaration};
use super::unpaid_rows::has_date_of_row;
use super::{Answer, Ledger};
use crate::RunError;
use crate::list::{CsvIdentity, PaymentList};

/// The first query covers the default lifetime and the first expired day.
const FIRST_DAY_COUNT: i16 = 9;
/// The longest lifetime, with the days that it begins and ends in.
const MAX_DAY_COUNT: i16 = (MAX_REFERENCE_WINDOW / DAY) as i16 + 2;

/// How many payments [`has_own_verdict`] fetches at most.
const MAX_FETCH_COUNT: usize = 256;

/// The id has a declaration or a refusal with `other_date`.
#[derive(Debug, thiserror::Error)]
#[error(
    "list {id:?} of {date} is not paid, because its id {}. To continue that list, run it with its first date. Use a new list id only if all these rows are further payments",
    if *is_refusal { format!("had run with another date when it was refused for {other_date}") }
    else { format!("has already run with the date {other_date}") }
)]
pub(crate) struct ReusedId {
    id: String,
    date: Date,
    other_date: Date,
    is_refusal: bool,
}

/// A declaration or a refusal that concerns a list's id.
pub(super) struct IdRecord {
    pub date: Date,
    pub is_refusal: bool,
    /// Of two lists that were declared at the same time, the earlier one proceeds.
    is_later_declaration: bool,
}

/// Returns the error of a list that has paid nothing, if one of `records` forbids it.
pub(super) fn find_reused_id(identity: &CsvIdentity, records: &[IdRecord]) -> Option<ReusedId> {
    let &IdRecord { date: other_date, is_refusal, .. } =
        records.iter().find(|own| !own.is_later_declaration)?;
    Some(ReusedId {
        id: identity.id.0.clone(),
        date: identity.declaration.date,
        other_date,
        is_refusal,
    })
}

fn derive_refusal_id(identity: &CsvIdentity) -> Digest {
    hash_value("refused-list", &identity.declaration.list_id)
}

/// Creates a declaration of the list's rows under another `list_id` or `date`.
async fn create_probe(
    ledger: &impl Ledger,
    bank: BankId,
    identity: &CsvIdentity,
    list_id: Digest,
    date: Date,
) -> Result<ListDeclaration, ClientError> {
    let rows = identity.declaration.rows;
    ledger.encrypt_declaration(bank, ListDeclaration { list_id, date, rows }).await
}

/// Returns whether `statuses` show a row that `list` itself has sent after `declared_at`. An own
/// reference also has the status that the list of another date gave it.
pub(super) async fn has_own_verdict(
    ledger: &impl Ledger,
    list: &PaymentList,
    identity: &CsvIdentity,
    statuses: &[PaymentStatus],
    declared_at: EntryPosition,
) -> Result<bool, ClientError> {
    let records = list.rows.iter().zip(statuses).filter(|(_, status)| has_own_record(status));
    let positions = records.filter_map(|(row, status)| Some((row, status.get_position()?)));
    let positions = positions.filter(|&(_, position)| position > declared_at);
    for (row, position) in Vec::from_iter(positions.take(MAX_FETCH_COUNT)) {
        // The content of a derived reference includes the date.
        if identity.has_derived_references || has_date_of_row(ledger, position, row).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Reads the declarations of the list's id with other dates, and the refusals that concern the list.
pub(super) async fn read_id_records(
    ledger: &impl Ledger,
    bank: BankId,
    identity: &CsvIdentity,
    declared_at: Option<EntryPosition>,
) -> Result<Vec<IdRecord>, ClientError> {
    let ListDeclaration { list_id: own_id, date: own_date, .. } = identity.declaration;
    let refusal_id = derive_refusal_id(identity);
    let list_ids = [identity.id.list_digests(), vec![refusal_id]].concat();
    let is_relevant = |&(list_id, date): &(Digest, Date)| match list_id == refusal_id {
        true => declared_at.is_none() || date == own_date,
        false => (list_id, date) != (own_id, own_date),
    };
    let (mut days, mut directions, mut records) = (0..=FIRST_DAY_COUNT, vec![-1, 1], Vec::new());
    while !directions.is_empty() && *days.start() <= MAX_DAY_COUNT {
        let offsets =
            days.clone().flat_map(|count| directions.iter().map(move |sign| sign * count));
        let mut dates = Vec::from_iter(offsets.map(|offset| own_date.add_days(offset)));
        dates.dedup();
        let keys = list_ids.iter().flat_map(|&id| dates.iter().map(move |&date| (id, date)));
        let (keys, mut subjects) = (Vec::from_iter(keys.filter(is_relevant)), Vec::new());
        for &(list_id, date) in &keys {
            subjects.push(StatusSubject::List(
                create_probe(ledger, bank, identity, list_id, date).await?,
            ));
        }
        let min_height = declared_at.map_or(0, |position| position.height);
        let statuses = ledger.read_statuses(subjects.into_iter(), min_height).await?;
        for (&(list_id, other_date), status) in keys.iter().zip(statuses) {
            let is_refusal = list_id == refusal_id;
            let is_later =
                declared_at.zip(status.get_position()).is_some_and(|(own, other)| other > own);
            match status {
                PaymentStatus::Unused => {}
                PaymentStatus::Expired => directions.retain(|&sign| sign > 0),
                PaymentStatus::Postdated => directions.retain(|&sign| sign < 0),
                // A refusal with other rows has paid nothing, and is no copy of this list.
                PaymentStatus::Conflict { .. } if is_refusal && other_date != own_date => {}
                _ => {
                    let is_later_declaration = is_later && !is_refusal;
                    records.push(IdRecord { date: other_date, is_refusal, is_later_declaration });
                }
            }
        }
        days = days.end() + 1..=MAX_DAY_COUNT.min(2 * days.end());
    }
    Ok(records)
}

/// Returns the latest other date on which the id of `list` has paid or rejected its first row.
/// A derived reference omits the date, so the retained history shows it after the records have expired.
pub(super) async fn find_expired_date(
    ledger: &impl Ledger,
    list: &PaymentList,
    identity: &CsvIdentity,
) -> Option<Date> {
    // One row, because each search reads the index of every segment.
    let row = list.rows.first().filter(|_| identity.has_derived_references)?;
    // A search that never ends, as at a gap that awaits its repair, must not stop all new lists.
    let status = read_reference_status(ledger, row, 0).await.ok()?;
    let (entry, _) = fetch_first_entry(ledger, status).await.ok()??;
    match entry.operation.get_terms().date? {
        PaymentDate::Day(date) if date != identity.declaration.date => Some(date),
        _ => None,
    }
}

async fn create_start_marker(
    ledger: &impl Ledger,
    bank: BankId,
    identity: &CsvIdentity,
) -> Result<ListDeclaration, ClientError> {
    let ListDeclaration { list_id, date, .. } = identity.declaration;
    create_probe(ledger, bank, identity, hash_value("started-list", &list_id), date).await
}

/// Precedes a declaration. It tells the later of two concurrent copies from a list of release 0.5.0.
pub(super) async fn record_start(
    ledger: &impl Ledger,
    bank: BankId,
    identity: &CsvIdentity,
) -> Result<(), RunError> {
    let marker = create_start_marker(ledger, bank, identity).await?;
    match send_declaration(ledger, marker).await? {
        // An edited copy, or a terminal with another tag key, has recorded it.
        Answer::Rejected { reason: Rejection::ReferenceConflict, .. }
        | Answer::Inconclusive(Rejection::ContentNotComparable) => Ok(()),
        answer => get_declared_position(identity, answer).map(drop),
    }
}

/// Returns whether [`record_start`] has preceded the declaration at `declared_at`.
pub(super) async fn has_start_marker(
    ledger: &impl Ledger,
    bank: BankId,
    identity: &CsvIdentity,
    declared_at: EntryPosition,
) -> Result<bool, ClientError> {
    let subject = StatusSubject::List(create_start_marker(ledger, bank, identity).await?);
    let statuses = ledger.read_statuses([subject].into_iter(), declared_at.height).await?;
    Ok(statuses != [PaymentStatus::Unused])
}

/// Has the ledger remember the refusal for the list's own lifetime. Otherwise a rerun would pay it
/// once the records of the first date have expired.
pub(crate) async fn record_refusal(
    ledger: &impl Ledger,
    bank: BankId,
    identity: &CsvIdentity,
) -> Result<(), ClientError> {
    let date = identity.declaration.date;
    let marker = create_probe(ledger, bank, identity, derive_refusal_id(identity), date).await?;
    // The list is refused whatever the answer is, and each rerun records that again.
    send_declaration(ledger, marker).await.map(drop)
}
