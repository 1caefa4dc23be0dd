//! Has the ledger bind a CSV's list id and date to its rows, before any row is sent.

use std::collections::{BTreeSet, HashMap};

use anyhow::anyhow;
use wulan_client::{ClientError, Secret};
use wulan_types::{
    BankId, Date, EntryPosition, ListDeclaration, Operation, PaymentStatus, Posting, Rejection,
    StatusSubject,
};

use super::debits::DebitQuery;
use super::equal_lists::is_date_repeated;
use super::{Answer, Ledger};
use crate::RunError;
use crate::list::{CsvIdentity, PaymentList, Row, Source, hide_reference};

/// The list's id and date are declared with other rows.
#[derive(Debug, thiserror::Error)]
#[error(
    "list {id:?} of {date} has already run with other rows{}. To continue it, run the unedited file, and correct rejected rows in {unpaid_path}. Use a new list id only if all these rows are further payments",
    if *has_derived_references { ", or with another spelling of its id" } else { "" }
)]
pub(crate) struct EditedList {
    id: String,
    date: Date,
    has_derived_references: bool,
    pub unpaid_path: String,
}

fn describe_conflict(identity: &CsvIdentity) -> anyhow::Error {
    let &CsvIdentity { ref id, ref declaration, has_derived_references, .. } = identity;
    let unpaid_path = "FILE.unpaid.csv".into();
    EditedList { id: id.0.clone(), date: declaration.date, has_derived_references, unpaid_path }
        .into()
}

fn describe_mismatch(identity: &CsvIdentity) -> anyhow::Error {
    describe_conflict(identity).context("unless tag.key lacks the key of its first run")
}

/// What the ledger has of a list's declaration.
pub(super) enum DeclarationState {
    /// The list is a message, which has none.
    Unneeded,
    Missing(ListDeclaration),
    Recorded(EntryPosition),
    /// With the text of [`PaymentList::get_possible_references`] for each derived row.
    Expired(Vec<String>),
}

/// Lists the secrets under which the list may have run, first the one of a new list.
pub(super) async fn list_secrets(
    ledger: &impl Ledger,
    bank: BankId,
    identity: &CsvIdentity,
) -> Result<Vec<Option<Secret>>, ClientError> {
    let secrets = match identity.has_derived_references {
        true => ledger.derive_list_secrets(bank, identity.declaration.list_id).await?,
        false => Vec::new(),
    };
    Ok(secrets.into_iter().map(Some).chain([None]).collect())
}

fn has_record(status: &PaymentStatus) -> bool {
    ![PaymentStatus::Unused, PaymentStatus::Expired, PaymentStatus::Postdated].contains(status)
}

/// Returns the rows' statuses under the references of `secret`, or none if no record can exist.
pub(super) async fn read_derived_statuses(
    ledger: &impl Ledger,
    rows: &[Row],
    secret: Option<Secret>,
) -> Result<Vec<PaymentStatus>, ClientError> {
    if let Some(secret) = secret {
        let create_subject = |index: usize| {
            let reference = hide_reference(&rows[index].reference, secret);
            Row { reference, ..rows[index].clone() }.create_subject()
        };
        return ledger.read_statuses((0..rows.len()).map(create_subject), 0).await;
    }
    let mut statuses = ledger.read_statuses_before_encryption(rows).await?;
    statuses.truncate(rows.len());
    // One replica has stated them. A reference with a record is public, so all may be asked about it.
    let indexes = Vec::from_iter((0..statuses.len()).filter(|&index| has_record(&statuses[index])));
    let subjects = Vec::from_iter(indexes.iter().map(|&index| rows[index].create_subject()));
    for (index, status) in
        indexes.into_iter().zip(ledger.read_statuses(subjects.into_iter(), 0).await?)
    {
        statuses[index] = status;
    }
    Ok(statuses)
}

/// Returns for each row whether the ledger knows it under the references of `secret`.
async fn find_known_rows(
    ledger: &impl Ledger,
    rows: &[Row],
    secret: Option<Secret>,
) -> Result<Vec<bool>, ClientError> {
    Ok(read_derived_statuses(ledger, rows, secret).await?.iter().map(has_record).collect())
}

/// Returns the indexes of the rows that a release before 0.5.0 has paid without a declaration. Only the
/// own replica may be asked about other plain references, and it may lie.
async fn find_plain_debits(
    ledger: &impl Ledger,
    rows: &[Row],
    date: Date,
) -> Result<Vec<usize>, ClientError> {
    let query = DebitQuery { is_before_encryption: true, ..DebitQuery::new(rows, date) };
    let (mut row_indexes, mut paid_indexes) = (None, BTreeSet::<usize>::new());
    let visit_debit = |debit: &Posting| {
        let row_indexes = row_indexes.get_or_insert_with(|| {
            HashMap::<_, _>::from_iter(rows.iter().map(|row| &row.reference).zip(0usize..))
        });
        paid_indexes.extend(debit.reference.as_ref().and_then(|own| row_indexes.get(own)));
    };
    ledger.visit_debits(&query, visit_debit).await?;
    let subjects = Vec::from_iter(paid_indexes.iter().map(|&index| rows[index].create_subject()));
    let statuses =
        paid_indexes.into_iter().zip(ledger.read_statuses(subjects.into_iter(), 0).await?);
    Ok(statuses.filter(|(_, status)| has_record(status)).map(|(index, _)| index).collect())
}

fn format_possible_references(row: &Row, secrets: &[Option<Secret>]) -> String {
    let format_reference = |secret: &Option<Secret>| match *secret {
        Some(secret) => hide_reference(&row.reference, secret).to_string(),
        None => row.reference.to_string(),
    };
    Vec::from_iter(secrets.iter().map(format_reference)).join(" ")
}

/// Gives a CSV's rows their final references, and returns the state of its declaration.
/// Fails if the list is declared with other rows.
///
/// Derived references depend on the tag key, or on none before encryption was required. A row keeps
/// one that the ledger knows. Other rows use the key of the declaration, or else that of a known row.
pub(super) async fn prepare_declaration(
    ledger: &impl Ledger,
    list: &mut PaymentList,
    repeated_lists: &[String],
) -> Result<DeclarationState, RunError> {
    let (bank, Source::Csv(identity)) = (list.get_bank(), &list.source) else {
        return Ok(DeclarationState::Unneeded);
    };
    let secrets = list_secrets(ledger, bank, identity).await?;
    let mut declarations = Vec::new();
    for &secret in &secrets {
        declarations
            .push(ledger.encrypt_declaration(bank, identity.create_declaration(secret)).await?);
    }
    let subjects = Vec::from_iter(declarations.iter().cloned().map(StatusSubject::List));
    let statuses = ledger.read_statuses(subjects.into_iter(), 0).await?;
    let declared_index =
        statuses.iter().position(|status| matches!(status, PaymentStatus::Settled(_)));
    let index = declared_index.unwrap_or(0);
    let state = match statuses[index] {
        PaymentStatus::Settled(position) => Some(DeclarationState::Recorded(position)),
        PaymentStatus::Expired => {
            let rows = list.rows.iter().filter(|_| identity.has_derived_references);
            let texts = rows.map(|row| format_possible_references(row, &secrets));
            Some(DeclarationState::Expired(texts.collect()))
        }
        PaymentStatus::Conflict { .. } => Err(describe_conflict(identity))?,
        PaymentStatus::NotComparable => Err(describe_mismatch(identity))?,
        _ => None,
    };
    let mut known_rows = vec![Vec::new(); secrets.len()];
    for other in (0..secrets.len()).filter(|&other| other != index) {
        known_rows[other] = find_known_rows(ledger, &list.rows, secrets[other]).await?;
    }
    if state.is_none() && secrets.len() > 1 {
        let (date, plain_rows) = (identity.declaration.date, &mut known_rows[secrets.len() - 1]);
        plain_rows.resize(list.rows.len(), false);
        match find_plain_debits(ledger, &list.rows, date).await {
            Ok(indexes) => indexes.into_iter().for_each(|index| plain_rows[index] = true),
            Err(_) if is_date_repeated(repeated_lists, date) => {}
            Err(error) => Err(anyhow!(
                "a release before 0.5.0 may have paid its rows, and the payments from before encryption cannot be read: {error}. Only if no such release has run this file, pass --repeat-list \"@{date}\""
            ))?,
        }
    }
    let earlier_index = known_rows.iter().position(|rows| rows.contains(&true));
    if earlier_index.is_some() {
        known_rows[index] = find_known_rows(ledger, &list.rows, secrets[index]).await?;
    }
    let index = declared_index.or(earlier_index).unwrap_or(index);
    for (row_index, row) in list.rows.iter_mut().enumerate() {
        let is_known = |&own: &usize| known_rows[own].get(row_index) == Some(&true);
        let own_index = [index].into_iter().chain(0..secrets.len()).find(is_known).unwrap_or(index);
        if let Some(secret) = secrets[own_index] {
            row.reference = hide_reference(&row.reference, secret);
        }
    }
    Ok(state.unwrap_or_else(|| DeclarationState::Missing(declarations.swap_remove(index))))
}

/// Returns the position of a request that has declared the list.
pub(super) async fn declare_list(
    ledger: &impl Ledger,
    identity: &CsvIdentity,
    declaration: ListDeclaration,
) -> Result<EntryPosition, RunError> {
    submit_declaration(ledger, identity, declaration, || describe_conflict(identity)).await
}

pub(super) async fn submit_declaration(
    ledger: &impl Ledger,
    identity: &CsvIdentity,
    declaration: ListDeclaration,
    create_conflict_error: impl FnOnce() -> anyhow::Error,
) -> Result<EntryPosition, RunError> {
    match send_declaration(ledger, declaration).await? {
        Answer::Rejected { reason: Rejection::ReferenceConflict, .. } => {
            Err(create_conflict_error().into())
        }
        answer => get_declared_position(identity, answer),
    }
}

pub(super) async fn send_declaration(
    ledger: &impl Ledger,
    declaration: ListDeclaration,
) -> Result<Answer, ClientError> {
    let operation = Operation::DeclareList(declaration.into());
    Ok(ledger.submit_request(ledger.sign_request(operation, String::new()).await?).await)
}

pub(super) fn get_declared_position(
    identity: &CsvIdentity,
    answer: Answer,
) -> Result<EntryPosition, RunError> {
    match answer {
        Answer::Settled { position, .. } => Ok(position),
        Answer::Refused(reason) => Err(ClientError::Refused(reason).into()),
        Answer::Unknown | Answer::Declined { .. } | Answer::Inconclusive(Rejection::Expired) => {
            Err(ClientError::Timeout.into())
        }
        Answer::Rejected { reason, .. } | Answer::Inconclusive(reason) => {
            Err(anyhow!("the ledger did not record list {:?}: {reason}", identity.id.0).into())
        }
    }
}
