//! Stops a list without references whose payments another list of its date has, at any path.
//!
//! Nothing else in the ledger links two ids. So a first run also declares its id under a name that
//! derives from its payments.

use anyhow::anyhow;
use wulan_client::ClientError;
use wulan_types::{ContentTag, Date, ListDeclaration, PaymentStatus, StatusSubject, hash_value};

use super::Ledger;
use super::declaration::submit_declaration;
use crate::RunError;
use crate::list::{CsvIdentity, Payment, PaymentList, normalize_text};

/// What the ledger has of the payments of a new list.
pub(crate) enum PaymentClaim {
    Missing(ListDeclaration),
    /// By this list, or no claim is needed.
    Held,
    OtherList,
}

pub(crate) fn describe_equal_list(date: Date) -> anyhow::Error {
    anyhow!(
        "another list of {date} has run with exactly these payments. To continue that list, restore its id. Only if all rows are further payments, pass --repeat-list \"@{date}\""
    )
}

/// Returns whether `repeated_lists` names a list of `date`. The ledger does not show its id.
pub(crate) fn is_date_repeated(repeated_lists: &[String], date: Date) -> bool {
    repeated_lists.iter().any(|name| name.ends_with(&format!("@{date}")))
}

pub(super) async fn read_payment_claim(
    ledger: &impl Ledger,
    list: &PaymentList,
    identity: &CsvIdentity,
) -> Result<PaymentClaim, ClientError> {
    if !identity.has_derived_references {
        return Ok(PaymentClaim::Held);
    }
    let mut digests = Vec::from_iter(list.rows.iter().map(|row| {
        let Payment { from, to, amount, remittance } = &row.payment;
        hash_value("list-payment", &(from, to, amount, &*normalize_text(remittance)))
    }));
    digests.sort_unstable();
    let (bank, digest) = (list.get_bank(), hash_value("list-payments", &digests));
    let ListDeclaration { list_id, date, rows } = identity.declaration;
    let (rows, mut claims) = (ContentTag { digest: list_id, ..rows }, Vec::new());
    // Under encryption, the plain digest would let a replica confirm a guess of the payments.
    let secrets = ledger.derive_list_secrets(bank, digest).await?;
    for secret in secrets.iter().map(|own| own.0).chain(secrets.is_empty().then_some(digest.0)) {
        let list_id = hash_value("payment-claim", &secret);
        claims
            .push(ledger.encrypt_declaration(bank, ListDeclaration { list_id, date, rows }).await?);
    }
    let subjects = Vec::from_iter(claims.iter().cloned().map(StatusSubject::List));
    let statuses = ledger.read_statuses(subjects.into_iter(), 0).await?;
    let is_of_other_list = |status: &PaymentStatus| {
        matches!(status, PaymentStatus::Conflict { .. } | PaymentStatus::NotComparable)
    };
    Ok(match statuses[0] {
        _ if statuses.iter().any(is_of_other_list) => PaymentClaim::OtherList,
        PaymentStatus::Unused => PaymentClaim::Missing(claims.swap_remove(0)),
        _ => PaymentClaim::Held,
    })
}

/// Fails if another list has claimed the payments since [`read_payment_claim`].
pub(super) async fn claim_payments(
    ledger: &impl Ledger,
    identity: &CsvIdentity,
    claim: ListDeclaration,
) -> Result<(), RunError> {
    let date = claim.date;
    submit_declaration(ledger, identity, claim, || describe_equal_list(date)).await.map(drop)
}
