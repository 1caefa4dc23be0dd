//! Finishes a declared list whose id also has another date, as release 0.5.0 allowed.
//!
//! It may be that id's next list, or a redated copy whose references were rewritten. So each unpaid
//! row is compared with the debits of other dates. It is also claimed in the ledger, because a run of
//! another date may be about to pay it.

use std::collections::HashMap;

use futures_util::{StreamExt, TryStreamExt, stream};
use wulan_client::ClientError;
use wulan_types::{
    AccountId, BankId, Date, Digest, Height, ListDeclaration, PaymentDate, PaymentStatus, Posting,
    Reference, Remittance, StatusSubject, hash_value,
};

use super::Ledger;
use super::debits::DebitQuery;
use super::declaration::declare_list;
use super::list_dates::record_refusal;
use crate::RunError;
use crate::list::{CsvIdentity, Payment, Row};
use crate::output::{fold_references, fold_text};
use crate::spreadsheet::may_be_reformatted;

const CLAIM_CONCURRENCY: usize = 256;

/// A row may be a payment of another date.
#[derive(Debug, thiserror::Error)]
#[error(
    "list {id:?} of {date} is not continued, because its id has also run with another date, and {cause}. Only if all its unpaid rows are further payments, pass --repeat-list \"{id}@{date}\""
)]
pub(crate) struct PossibleCopy {
    id: String,
    date: Date,
    cause: String,
}

fn describe_copy(identity: &CsvIdentity, cause: String) -> RunError {
    let (id, date) = (identity.id.0.clone(), identity.declaration.date);
    RunError::Other(PossibleCopy { id, date, cause }.into())
}

/// Which references a key stands for.
#[derive(Clone, PartialEq, Eq, Hash)]
enum ReferenceClass {
    /// Those that [`fold_references`] maps to this value.
    Folded(Option<String>),
    Any,
}

type RowKey = (AccountId, AccountId, u64, ReferenceClass);

/// Lists the classes that contain `reference`.
fn list_classes(reference: &Reference) -> Vec<ReferenceClass> {
    let folded = fold_references(Some(reference.as_str())).into_iter().map(ReferenceClass::Folded);
    folded.chain([ReferenceClass::Any]).collect()
}

/// Lists the classes of the references that `reference` may be a rewritten form of.
fn list_equal_classes(reference: &Reference) -> Vec<ReferenceClass> {
    match fold_references(Some(reference.as_str())) {
        folded if folded == [None] => vec![ReferenceClass::Any],
        folded => folded.into_iter().chain([None]).map(ReferenceClass::Folded).collect(),
    }
}

fn create_key(&Payment { from, to, amount, .. }: &Payment, class: ReferenceClass) -> RowKey {
    (from, to, amount, class)
}

/// Returns what a spreadsheet keeps of a remittance.
fn fold_remittance(text: &str) -> String {
    if may_be_reformatted(text) { String::new() } else { fold_text(text) }
}

/// Returns the line of a row that equals a debit of another date, and that date.
async fn find_equal_debit(
    ledger: &impl Ledger,
    rows: &[&Row],
    query: &DebitQuery,
) -> Result<Option<(u64, Date)>, ClientError> {
    let mut lines = HashMap::<RowKey, HashMap<String, u64>>::new();
    for row in rows {
        for class in list_equal_classes(&row.reference) {
            let by_remittance = lines.entry(create_key(&row.payment, class)).or_default();
            by_remittance.entry(fold_remittance(&row.payment.remittance)).or_insert(row.line);
        }
    }
    let find_line = |debit: &Posting| {
        let (from, to, reference) = (debit.from?, debit.to?, debit.reference.as_ref()?);
        let readable = debit.remittance.as_ref().filter(|own| !own.is_encrypted());
        list_classes(reference).into_iter().find_map(|class| {
            let is_same_reference = matches!(class, ReferenceClass::Folded(Some(_)));
            let by_remittance = lines.get(&(from, to, debit.amount, class))?;
            match readable.and_then(Remittance::get_text).filter(|_| !is_same_reference) {
                Some(text) => by_remittance.get(&fold_remittance(text)),
                None => by_remittance.values().next(),
            }
        })
    };
    let mut found = None;
    let visit_debit = |debit: &Posting| match debit.terms.date {
        Some(PaymentDate::Day(date)) if date != query.date && found.is_none() => {
            found = find_line(debit).map(|&line| (line, date));
        }
        _ => {}
    };
    ledger.visit_debits(query, visit_debit).await?;
    Ok(found)
}

fn derive_claim_id((from, to, amount, class): RowKey) -> Digest {
    let folded = match class {
        ReferenceClass::Folded(folded) => Some(folded),
        ReferenceClass::Any => None,
    };
    hash_value("row-claim", &(from, to, amount, folded))
}

/// The unpaid rows of a list, which no list of `other_dates` may have claimed.
pub(super) struct RowClaims {
    bank: BankId,
    other_dates: Vec<Date>,
    own_ids: Vec<Digest>,
    /// The ids of the claims of equal rows, each with the line of the own row.
    equal_ids: Vec<(Digest, u64)>,
}

impl RowClaims {
    /// Fails if one of `rows`, at least one, may be paid or claimed under another date.
    pub async fn check_rows(
        ledger: &impl Ledger,
        identity: &CsvIdentity,
        rows: &[&Row],
        other_dates: Vec<Date>,
    ) -> Result<Self, RunError> {
        let query = DebitQuery::new(rows.iter().copied(), identity.declaration.date);
        let mut equal_debit = find_equal_debit(ledger, rows, &query).await;
        // Remittances are slower to read, and can only tell more rows apart.
        if let Ok(Some(_)) = equal_debit {
            let query = DebitQuery { with_remittances: true, ..query };
            equal_debit = find_equal_debit(ledger, rows, &query).await;
        }
        let cause = match equal_debit {
            Ok(own) => own.map(|(line, date)| format!("line {line} equals a payment of {date}")),
            Err(error) => Some(format!("the payments of that date cannot be read: {error}")),
        };
        if let Some(cause) = cause {
            return Err(describe_copy(identity, cause));
        }
        let (mut own_ids, mut equal_ids) = (Vec::new(), Vec::new());
        for row in rows {
            let derive_id = |class| derive_claim_id(create_key(&row.payment, class));
            own_ids.extend(list_classes(&row.reference).into_iter().map(derive_id));
            let classes = list_equal_classes(&row.reference).into_iter();
            equal_ids.extend(classes.map(|class| (derive_id(class), row.line)));
        }
        own_ids.sort_unstable();
        own_ids.dedup();
        let claims = Self { bank: rows[0].payment.from.bank, other_dates, own_ids, equal_ids };
        claims.check_other_claims(ledger, identity, 0).await?;
        Ok(claims)
    }

    async fn create_claim(
        &self,
        ledger: &impl Ledger,
        identity: &CsvIdentity,
        (list_id, date): (Digest, Date),
    ) -> Result<ListDeclaration, ClientError> {
        let mut claim = ListDeclaration { list_id, date, ..identity.declaration };
        claim.rows.digest = list_id;
        ledger.encrypt_declaration(self.bank, claim).await
    }

    async fn check_other_claims(
        &self,
        ledger: &impl Ledger,
        identity: &CsvIdentity,
        min_height: Height,
    ) -> Result<(), RunError> {
        for &date in &self.other_dates {
            let mut subjects = Vec::new();
            for &(id, _) in &self.equal_ids {
                let claim = self.create_claim(ledger, identity, (id, date)).await?;
                subjects.push(StatusSubject::List(claim));
            }
            let statuses = ledger.read_statuses(subjects.into_iter(), min_height).await?;
            if let Some(index) = statuses.iter().position(|&own| own != PaymentStatus::Unused) {
                let line = self.equal_ids[index].1;
                let cause = format!("line {line} equals a row that a run of {date} may have sent");
                return Err(describe_copy(identity, cause));
            }
        }
        Ok(())
    }

    /// Of two runs that claim equal rows at the same time, at least one fails.
    pub async fn claim_rows(
        &self,
        ledger: &impl Ledger,
        identity: &CsvIdentity,
    ) -> Result<(), RunError> {
        let submit_claim = |id: Digest| async move {
            let claim =
                self.create_claim(ledger, identity, (id, identity.declaration.date)).await?;
            declare_list(ledger, identity, claim).await
        };
        let height = stream::iter(self.own_ids.iter().copied().map(submit_claim))
            .buffer_unordered(CLAIM_CONCURRENCY)
            .try_fold(0, |height: Height, position| async move { Ok(height.max(position.height)) })
            .await?;
        let result = self.check_other_claims(ledger, identity, height).await;
        if let Err(RunError::Other(_)) = result {
            record_refusal(ledger, self.bank, identity).await?;
        }
        result
    }
}
