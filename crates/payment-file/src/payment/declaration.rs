//! Has the ledger bind a CSV's list id and date to its rows, before any row is sent.

use anyhow::{Error, anyhow};
use wulan_client::{ClientError, Secret};
use wulan_types::{ListDeclaration, Operation, PaymentStatus, Rejection, StatusSubject};

use super::{Answer, Ledger};
use crate::RunError;
use crate::list::{CsvIdentity, PaymentList, Row, Source, hide_reference};

fn describe_conflict(CsvIdentity { id, declaration, .. }: &CsvIdentity) -> Error {
    anyhow!(
        "list {:?} of {} has already run with other rows. To continue it, run the unedited file, and correct rejected rows in FILE.unpaid.csv. Use a new list id only if all these rows are further payments",
        id.0,
        declaration.date
    )
}

fn describe_mismatch(identity: &CsvIdentity) -> Error {
    describe_conflict(identity).context("unless tag.key lacks the key of its first run")
}

/// Returns for each row whether the ledger knows it under the references of `secret`.
async fn find_known_rows(
    ledger: &impl Ledger,
    rows: &[Row],
    secret: Option<Secret>,
) -> Result<Vec<bool>, ClientError> {
    let statuses = match secret {
        Some(secret) => {
            let create_subject = |index: usize| {
                Row {
                    reference: hide_reference(&rows[index].reference, secret),
                    ..rows[index].clone()
                }
                .create_subject()
            };
            ledger.read_statuses((0..rows.len()).map(create_subject), 0).await?
        }
        None => ledger.read_statuses_before_encryption(rows).await?,
    };
    let absent = [PaymentStatus::Unused, PaymentStatus::Expired, PaymentStatus::Postdated];
    Ok(statuses.iter().map(|status| !absent.contains(status)).collect())
}

/// Gives a CSV's rows their final references, and returns its declaration if the ledger needs that.
/// Fails if the list is declared with other rows.
///
/// Derived references depend on the tag key, or on none before encryption was required. A row keeps
/// one that the ledger knows. Other rows use the key of the declaration, or else that of a known row.
pub async fn prepare_declaration(
    ledger: &impl Ledger,
    list: &mut PaymentList,
) -> Result<Option<ListDeclaration>, RunError> {
    let (bank, Source::Csv(identity)) = (list.get_bank(), &list.source) else { return Ok(None) };
    let mut secrets = Vec::new();
    if identity.has_derived_references {
        secrets.extend(
            ledger
                .derive_list_secrets(bank, identity.declaration.list_id)
                .await?
                .into_iter()
                .map(Some),
        );
    }
    secrets.push(None);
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
    let needs_declaration = match statuses[index] {
        PaymentStatus::Settled(_) | PaymentStatus::Expired => false,
        PaymentStatus::Conflict { .. } => Err(describe_conflict(identity))?,
        PaymentStatus::NotComparable => Err(describe_mismatch(identity))?,
        _ => true,
    };
    let mut known_rows = vec![Vec::new(); secrets.len()];
    for other in (0..secrets.len()).filter(|&other| other != index) {
        known_rows[other] = find_known_rows(ledger, &list.rows, secrets[other]).await?;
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
    Ok(needs_declaration.then(|| declarations.swap_remove(index)))
}

pub async fn declare_list(
    ledger: &impl Ledger,
    identity: &CsvIdentity,
    declaration: ListDeclaration,
) -> Result<(), RunError> {
    let operation = Operation::DeclareList(declaration.into());
    match ledger.submit_request(ledger.sign_request(operation, String::new()).await?).await {
        Answer::Settled { .. } => Ok(()),
        Answer::Rejected { reason: Rejection::ReferenceConflict, .. } => {
            Err(describe_conflict(identity).into())
        }
        Answer::Refused(reason) => Err(ClientError::Refused(reason).into()),
        Answer::Unknown | Answer::Declined(_) | Answer::Inconclusive(Rejection::Expired) => {
            Err(ClientError::Timeout.into())
        }
        Answer::Rejected { reason, .. } | Answer::Inconclusive(reason) => {
            Err(anyhow!("the ledger did not record list {:?}: {reason}", identity.id.0).into())
        }
    }
}
