//! Has the ledger bind a CSV's list id and date to its rows, before any row is sent.

use anyhow::{Error, anyhow};
use wulan_client::ClientError;
use wulan_types::{Operation, PaymentStatus, Rejection, StatusSubject};

use super::{Answer, Ledger};
use crate::RunError;
use crate::list::CsvIdentity;

fn describe_conflict(CsvIdentity { id, declaration, .. }: &CsvIdentity) -> Error {
    anyhow!(
        "list {:?} of {} has already run with other rows. To continue it, run the unedited file, and correct rejected rows in FILE.unpaid.csv. Use a new list id only if all these rows are further payments",
        id.0,
        declaration.date
    )
}

/// Returns whether the list needs a declaration. Fails if it is declared with other rows.
pub async fn check_declaration(
    ledger: &impl Ledger,
    identity: &CsvIdentity,
) -> Result<bool, RunError> {
    let subject = StatusSubject::List(identity.declaration.clone());
    match ledger.read_statuses([subject].into_iter(), 0).await?[..] {
        [PaymentStatus::Settled(_) | PaymentStatus::Expired] => Ok(false),
        [PaymentStatus::Conflict { .. }] => Err(describe_conflict(identity).into()),
        _ => Ok(true),
    }
}

pub async fn declare_list(ledger: &impl Ledger, identity: &CsvIdentity) -> Result<(), RunError> {
    let operation = Operation::DeclareList(identity.declaration.clone().into());
    match ledger.submit_request(ledger.sign_request(operation, String::new()).await?).await {
        Answer::Settled { .. } => Ok(()),
        Answer::Rejected { reason: Rejection::ReferenceConflict, .. } => {
            Err(describe_conflict(identity).into())
        }
        Answer::Refused(reason) => Err(ClientError::Refused(reason).into()),
        Answer::Unknown | Answer::Inconclusive(Rejection::Expired) => {
            Err(ClientError::Timeout.into())
        }
        Answer::Rejected { reason, .. } | Answer::Inconclusive(reason) => {
            Err(anyhow!("the ledger did not record list {:?}: {reason}", identity.id.0).into())
        }
    }
}
