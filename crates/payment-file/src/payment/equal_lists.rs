//! Stops a list without references whose payments another list of its date has, at any path.
//!
//! Nothing else in the ledger links two ids. So a first run also declares its id under a name that
//! derives from its payments. That name depends on a tag key, which an earlier claim selects for all
//! lists of the date with the same accounts and amounts.

use anyhow::anyhow;
use wulan_client::ClientError;
use wulan_types::{
    ContentTag, Date, Digest, ListDeclaration, PaymentStatus, StatusSubject, hash_value,
};

use super::Ledger;
use super::declaration::submit_declaration;
use crate::RunError;
use crate::list::{CsvIdentity, Payment, PaymentList, normalize_text};

/// What the ledger has of the payments of a new list.
pub(crate) enum PaymentClaim {
    /// In the order of their submission.
    Missing(Vec<ListDeclaration>),
    Unneeded,
    OtherList,
    /// A list with the same accounts and amounts has run under a tag key that this terminal lacks.
    OtherKey,
}

pub(crate) fn describe_equal_list(date: Date) -> anyhow::Error {
    anyhow!(
        "another list of {date} has run with exactly these payments. To continue that list, restore its id. Only if all rows are further payments, pass --repeat-list \"@{date}\""
    )
}

pub(crate) fn describe_other_key(date: Date) -> anyhow::Error {
    anyhow!(
        "another list of {date} with the same accounts and amounts has run under a key that tag.key lacks. To continue that list, restore its id and its key. Only if all rows are further payments, pass --repeat-list \"@{date}\""
    )
}

/// Returns whether `repeated_lists` names a list of `date`. The ledger does not show its id.
pub(crate) fn is_date_repeated(repeated_lists: &[String], date: Date) -> bool {
    repeated_lists.iter().any(|name| name.ends_with(&format!("@{date}")))
}

fn hash_payments(list: &PaymentList, hash_payment: impl Fn(&Payment) -> Digest) -> Digest {
    let mut digests = Vec::from_iter(list.rows.iter().map(|row| hash_payment(&row.payment)));
    digests.sort_unstable();
    hash_value("list-payments", &digests)
}

pub(super) async fn read_payment_claim(
    ledger: &impl Ledger,
    list: &PaymentList,
    identity: &CsvIdentity,
) -> Result<PaymentClaim, ClientError> {
    if !identity.has_derived_references {
        return Ok(PaymentClaim::Unneeded);
    }
    // The replicas see these values anyway. A plain digest of the remittances would confirm a guess.
    let public_digest =
        hash_payments(list, |own| hash_value("list-amount", &(own.from, own.to, own.amount)));
    let digest = hash_payments(list, |Payment { from, to, amount, remittance }| {
        hash_value("list-payment", &(from, to, amount, &*normalize_text(remittance)))
    });
    let (bank, ListDeclaration { list_id, date, rows }) = (list.get_bank(), &identity.declaration);
    let key_secrets = ledger.derive_list_secrets(bank, public_digest).await?;
    let secrets = ledger.derive_list_secrets(bank, digest).await?;
    let create_content = |secret: [u8; 32]| (hash_value("payment-claim", &secret), *list_id);
    // Each tag key has a claim of the key, and then one of the payments.
    let mut contents = Vec::from_iter(key_secrets.iter().zip(&secrets).flat_map(|(key, own)| {
        [(public_digest, hash_value("key-claim", &key.0)), create_content(own.0)]
    }));
    let key_claim_count = usize::from(!contents.is_empty());
    contents.extend(contents.is_empty().then(|| create_content(digest.0)));
    let mut claims = Vec::new();
    for (list_id, digest) in contents {
        let claim = ListDeclaration { list_id, date: *date, rows: ContentTag { digest, ..*rows } };
        claims.push(ledger.encrypt_declaration(bank, claim).await?);
    }
    let subjects = Vec::from_iter(claims.iter().cloned().map(StatusSubject::List));
    let statuses = ledger.read_statuses(subjects.into_iter(), 0).await?;
    let is_of_other = |status: &PaymentStatus| {
        matches!(status, PaymentStatus::Conflict { .. } | PaymentStatus::NotComparable)
    };
    let mut groups = claims.chunks(key_claim_count + 1).zip(statuses.chunks(key_claim_count + 1));
    let Some((claims, statuses)) =
        groups.find(|(_, own)| !own[..key_claim_count].iter().any(is_of_other))
    else {
        return Ok(PaymentClaim::OtherKey);
    };
    if is_of_other(&statuses[key_claim_count]) {
        return Ok(PaymentClaim::OtherList);
    }
    let missing = claims.iter().zip(statuses).filter(|&(_, &own)| own == PaymentStatus::Unused);
    Ok(PaymentClaim::Missing(missing.map(|(claim, _)| claim.clone()).collect()))
}

/// Fails if another list has claimed the payments since [`read_payment_claim`].
pub(super) async fn claim_payments(
    ledger: &impl Ledger,
    identity: &CsvIdentity,
    claims: Vec<ListDeclaration>,
) -> Result<(), RunError> {
    for claim in claims {
        let date = claim.date;
        submit_declaration(ledger, identity, claim, || describe_equal_list(date)).await?;
    }
    Ok(())
}
