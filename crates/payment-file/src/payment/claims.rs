//! Selects one of the references that a return without `RtrId`, or a recall, can derive.
//!
//! Such a reference hashes how the message names its original, and no release may derive another. So
//! the first delivery claims one in the ledger, with a payment that is rejected and recorded, and every
//! copy follows that claim. A lookup alone would miss a copy that is still in flight.

use wulan_client::ClientError;
use wulan_types::{
    AccountId, BankId, ContentTag, Digest, EntryPosition, Height, Outcome, PaymentStatus,
    PaymentTerms, Reference, Rejection, hash_value,
};

use super::conflicts::{
    create_incomparable_result, fetch_first_entry, has_row_content, read_reference_status,
};
use super::{Answer, Ledger, RowResult};
use crate::list::Row;

/// The references that one instruction can have.
#[derive(Debug, Clone)]
pub struct Derivation {
    /// The sender's.
    pub(crate) account: AccountId,
    /// That of this copy, and then those of the other names of its original.
    pub(crate) references: Vec<Reference>,
    /// Equal for all copies. Its record states which of `references` they use.
    pub(crate) claim: Reference,
    /// Equal for the copies that differ only in how they name the original.
    pub(crate) content_tag: ContentTag,
    /// For each of `references`, the record that states which bank's payment has it.
    pub(crate) bank_claims: Vec<Reference>,
    pub(crate) payer_bank: BankId,
    /// For a return without a position, the record that states which credit its name has selected.
    pub(crate) credit_claim: Option<Reference>,
    pub(crate) shared: Option<SharedReference>,
    /// An `RtrId` such as `NOTPROVIDED`, which release 0.4.0 took for the reference.
    pub(crate) placeholder: Option<Reference>,
}

/// A reference without a position, which another bank's payment of the same name derives too.
#[derive(Debug, Clone)]
pub(crate) struct SharedReference {
    /// The reference of the position, if another bank's payment has the own one. `None` if the original
    /// is not found.
    pub fallback: Option<Reference>,
}

/// What the record of [`Derivation::claim`] states.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Claim {
    Unused,
    Reference(Reference),
    /// A transaction with other content has the same message id and original.
    OtherContent,
}

pub(super) fn convert_error(error: ClientError) -> Answer {
    if let ClientError::Refused(reason) = error { Answer::Refused(reason) } else { Answer::Unknown }
}

pub(crate) fn create_claim_reference(digest: Digest) -> Reference {
    format!("C{}", hex::encode(&digest.0[..15])).try_into().expect("it has 31 ASCII characters")
}

/// Returns the amount of a claim that identifies `reference`.
fn derive_amount(reference: &Reference) -> u64 {
    let [a, b, c, d, ..] = hash_value("claimed-reference", reference).0;
    u64::from(u32::from_le_bytes([a, b, c, d])) + 1
}

/// Returns the height from which the ledger has the other claim that prevails over `row`, if one does.
pub(super) async fn submit_claim(ledger: &impl Ledger, row: Row) -> Result<Option<Height>, Answer> {
    let request = ledger.sign_request(row.create_operation(), String::new()).await;
    match ledger.submit_request(request.map_err(convert_error)?).await {
        Answer::Rejected { reason: Rejection::ReferenceConflict, height } => Ok(Some(height)),
        Answer::Inconclusive(Rejection::ContentNotComparable) => Ok(Some(0)),
        Answer::Rejected { .. } => Ok(None),
        answer => Err(answer),
    }
}

impl Derivation {
    pub fn get_own_reference(&self) -> &Reference {
        &self.references[0]
    }

    /// Returns the own reference, and then those of the other names of the original.
    pub fn get_references(&self) -> &[Reference] {
        &self.references
    }

    /// An undated record outlasts the return window of any credit that exists.
    fn create_row(
        &self,
        reference: &Reference,
        amount: u64,
        content_tag: Option<ContentTag>,
    ) -> Row {
        let terms =
            PaymentTerms { is_rejection_final: true, content_tag, ..PaymentTerms::default() };
        let mut row = Row::create_unpayable(self.account.bank, reference.clone(), terms);
        (row.payment.from, row.payment.to, row.payment.amount) =
            (self.account, self.account, amount);
        row
    }

    fn create_claim(&self, reference: &Reference) -> Row {
        self.create_row(&self.claim, derive_amount(reference), Some(self.content_tag))
    }

    fn create_bank_claim(&self, index: usize) -> Row {
        self.create_row(&self.bank_claims[index], usize::from(self.payer_bank) as u64 + 1, None)
    }

    fn create_credit_claim(&self) -> Option<Row> {
        Some(self.create_row(self.credit_claim.as_ref()?, derive_amount(&self.claim), None))
    }

    /// Returns whether a copy has selected another credit by the same name.
    pub(super) async fn has_other_credit(
        &self,
        ledger: &impl Ledger,
        min_height: Height,
    ) -> Result<bool, ClientError> {
        let subjects = self.create_credit_claim().map(|own| own.create_subject());
        let statuses = ledger.read_statuses(subjects.into_iter(), min_height).await?;
        Ok(matches!(statuses[..], [PaymentStatus::Conflict { .. }]))
    }

    pub async fn read_claim(
        &self,
        ledger: &impl Ledger,
        min_height: Height,
    ) -> Result<Claim, ClientError> {
        let subjects = Vec::from_iter(
            self.references.iter().map(|own| self.create_claim(own).create_subject()),
        );
        let statuses = ledger.read_statuses(subjects.into_iter(), min_height).await?;
        let index = statuses.iter().position(|own| matches!(own, PaymentStatus::Rejected { .. }));
        Ok(match index {
            Some(index) => Claim::Reference(self.references[index].clone()),
            None if statuses.contains(&PaymentStatus::Unused) => Claim::Unused,
            None => Claim::OtherContent,
        })
    }

    /// Returns the position of a copy's claim that only the retained history still has.
    pub async fn find_expired_claim(
        &self,
        ledger: &impl Ledger,
    ) -> Result<Option<EntryPosition>, ClientError> {
        let claim = self.create_claim(self.get_own_reference());
        let status = read_reference_status(ledger, &claim, 0).await?;
        let Some(position) = status.get_position() else { return Ok(None) };
        let is_expired_copy = self.read_claim(ledger, position.height).await? == Claim::Unused
            && (ledger.fetch_payment(position).await?)
                .is_some_and(|entry| has_row_content(ledger, &entry, &claim));
        Ok(is_expired_copy.then_some(position))
    }

    /// Returns the claimed reference, and the result of the return of the credit at `credit` that has it.
    pub async fn find_claimed_result(
        &self,
        ledger: &impl Ledger,
        credit: EntryPosition,
        min_height: Height,
    ) -> Result<Option<(Reference, RowResult)>, ClientError> {
        let Claim::Reference(reference) = self.read_claim(ledger, min_height).await? else {
            return Ok(None);
        };
        let status =
            read_reference_status(ledger, &self.create_row(&reference, 1, None), min_height)
                .await?;
        let first = fetch_first_entry(ledger, status).await?.filter(|(entry, _)| {
            entry.operation.get_return().is_some_and(|own| own.get_original_position() == credit)
        });
        Ok(first.map(|(entry, position)| (reference, RowResult::from_entry(&entry, position))))
    }

    /// Returns whether the reference at `index` of [`Self::get_references`] is claimed for another bank's payment.
    pub async fn is_claimed_elsewhere(
        &self,
        ledger: &impl Ledger,
        index: usize,
        min_height: Height,
    ) -> Result<bool, ClientError> {
        let subjects = [self.create_bank_claim(index).create_subject()].into_iter();
        Ok(matches!(
            ledger.read_statuses(subjects, min_height).await?[0],
            PaymentStatus::Conflict { .. }
        ))
    }

    /// Returns the reference of all copies, or the answer to a claim that has failed.
    pub async fn claim_reference(&self, ledger: &impl Ledger) -> Result<Reference, Answer> {
        // Once its payer has reused the name, a copy finds another credit, whose other claims are free.
        if let Some(claim) = self.create_credit_claim()
            && submit_claim(ledger, claim).await?.is_some()
        {
            return Err(Answer::Inconclusive(Rejection::ContentNotComparable));
        }
        let reference = match &self.shared {
            Some(shared) if submit_claim(ledger, self.create_bank_claim(0)).await?.is_some() => {
                let conflict = Answer::Inconclusive(Rejection::ContentNotComparable);
                shared.fallback.as_ref().ok_or(conflict)?
            }
            _ => self.get_own_reference(),
        };
        let Some(height) = submit_claim(ledger, self.create_claim(reference)).await? else {
            return Ok(reference.clone());
        };
        match self.read_claim(ledger, height).await.map_err(convert_error)? {
            Claim::Reference(reference) => Ok(reference),
            Claim::Unused | Claim::OtherContent => {
                Err(Answer::Inconclusive(Rejection::ContentNotComparable))
            }
        }
    }

    /// Records that the copies use `reference`, unless this claim has a record.
    pub async fn record_claim(
        &self,
        ledger: &impl Ledger,
        reference: &Reference,
    ) -> Result<(), Answer> {
        submit_claim(ledger, self.create_claim(reference)).await.map(drop)
    }

    fn create_rejection_claim(&self, reference: &Reference) -> Row {
        self.create_row(&create_claim_reference(hash_value("rejection-claim", reference)), 1, None)
    }

    /// Records that a recall may be rejected under `reference`, which no query could show.
    pub async fn claim_rejection(
        &self,
        ledger: &impl Ledger,
        reference: &Reference,
    ) -> Result<(), Answer> {
        submit_claim(ledger, self.create_rejection_claim(reference)).await.map(drop)
    }

    /// Returns whether [`Self::claim_rejection`] has preceded this call. Its request leaves no record.
    pub async fn has_rejection_claim(
        &self,
        ledger: &impl Ledger,
        reference: &Reference,
    ) -> Result<bool, Answer> {
        let mut probe = self.create_rejection_claim(reference);
        (probe.payment.amount, probe.terms.is_rejection_final) = (2, false);
        Ok(submit_claim(ledger, probe).await?.is_some())
    }

    pub fn has_same_claim(&self, other: &Self) -> bool {
        self.claim == other.claim
    }

    /// Finds a record that decides the return of `row`, and returns its reference and that result.
    /// An earlier release has made no claim, so it looks at every reference.
    pub(super) async fn find_record(
        &self,
        ledger: &impl Ledger,
        row: &Row,
        min_height: Height,
    ) -> Result<Option<(Reference, RowResult)>, ClientError> {
        let references = self.references.iter().chain(&self.placeholder);
        let probes = Vec::from_iter(references.map(|own| self.create_row(own, 1, None)));
        let statuses =
            ledger.read_statuses(probes.iter().map(Row::create_subject), min_height).await?;
        let (mut found, conflict) = (None, RowResult::from_rejection(Rejection::ReferenceConflict));
        for (probe, _) in
            probes.iter().zip(statuses).filter(|(_, own)| *own != PaymentStatus::Unused)
        {
            let (reference, status) =
                (&probe.reference, read_reference_status(ledger, probe, min_height).await?);
            let height = status.get_position().map_or(min_height, |own| own.height.max(min_height));
            let first = fetch_first_entry(ledger, status).await?;
            let (is_own, is_placeholder) = (
                reference == self.get_own_reference(),
                self.placeholder.as_ref() == Some(reference),
            );
            let credit = row.credit_return.as_ref().map(|own| own.get_original_position());
            let result = match &first {
                Some((entry, position)) if has_row_content(ledger, entry, row) => {
                    return Ok(Some((reference.clone(), RowResult::from_entry(entry, *position))));
                }
                Some((entry, position))
                    if entry.operation.get_return().map(|own| own.get_original_position())
                        == credit =>
                {
                    if self.read_claim(ledger, height).await? == Claim::Reference(reference.clone())
                    {
                        return Ok(Some((
                            reference.clone(),
                            RowResult::from_entry(entry, *position),
                        )));
                    }
                    let has_amount = entry
                        .operation
                        .get_transfer()
                        .is_some_and(|(.., own)| own == row.payment.amount);
                    match (is_placeholder, has_amount) {
                        // Returns with a placeholder are distinct, unless all shows that they are copies.
                        (true, _) if !has_amount || entry.outcome != Outcome::Settled => continue,
                        (_, true) => create_incomparable_result(),
                        (_, false) => conflict,
                    }
                }
                _ if is_own && self.is_claimed_elsewhere(ledger, 0, height).await? => continue,
                Some(_) if !is_own => continue,
                // Another payment's record is no final conflict: a copy with the position can settle.
                _ => create_incomparable_result(),
            };
            if found.as_ref().is_none_or(|(_, earlier)| *earlier == conflict) {
                found = Some((reference.clone(), result));
            }
        }
        Ok(found)
    }
}

/// Returns `row` under the reference that all its copies use, or the answer that prevents its request.
pub(super) async fn select_reference(
    ledger: &impl Ledger,
    mut row: Row,
    min_height: Height,
) -> Result<Row, Answer> {
    let Some(derivation) = row.derivation.take() else { return Ok(row) };
    row.reference =
        match derivation.find_record(ledger, &row, min_height).await.map_err(convert_error)? {
            // The request moves nothing, and renews that record.
            Some((reference, result)) if result != create_incomparable_result() => reference,
            Some(_) => return Err(Answer::Inconclusive(Rejection::ContentNotComparable)),
            None => derivation.claim_reference(ledger).await?,
        };
    if let Some(credit_return) = &mut row.credit_return {
        credit_return.transfer.reference = row.reference.clone();
    }
    Ok(row)
}
