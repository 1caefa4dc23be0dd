//! A repeat with a later date, whose payment's record the ledger has not renewed.
//!
//! The ledger does not renew every record whose payment is reserved. Unless another request does so
//! afterwards, the record expires before the repeat, which then pays again.

use wulan_types::{PaymentStatus, PaymentTerms, Rejection, Request, StatusSubject};

use crate::{Client, ClientError, Settlement};

pub(crate) const NOT_RENEWED: Settlement = Settlement::Inconclusive(Rejection::RecordNotRenewed);

impl Client {
    /// Waits for the end of the reservation that holds the reference of `request`, if there is one,
    /// and then renews its record.
    pub(crate) async fn renew_record(&self, request: &Request) -> Settlement {
        self.send_renewal(request).await.unwrap_or(Settlement::Unknown)
    }

    async fn send_renewal(&self, request: &Request) -> Result<Settlement, ClientError> {
        let (Some(transfer), Some((operation, text))) =
            (request.operation.get_referenced_transfer(), self.decrypt_request(request))
        else {
            return Ok(NOT_RENEWED);
        };
        let subjects = [StatusSubject::Reference(transfer.reference.clone())].into_iter();
        let min_height = self.0.cluster.verifier.get_latest_height();
        match self.read_payment_statuses(subjects, min_height).await.as_deref() {
            Ok(&[PaymentStatus::Reserved(position)]) => {
                _ = self.wait_for_resolution(position).await?
            }
            Err(error) if error.is_transient() => return Ok(Settlement::Unknown),
            _ => {}
        }
        // If the record has expired meanwhile, this request neither pays nor records a rejection.
        let terms =
            PaymentTerms { deadline: Some(0), is_rejection_final: false, ..operation.get_terms() };
        let renewal = self.sign_request(operation.with_terms(terms), &text)?;
        Ok(match self.execute_request(&renewal).await {
            Settlement::Saved(receipt) if receipt.proof.entry.is_verdict() => {
                self.resolve_executed(receipt).await
            }
            Settlement::Unknown => Settlement::Unknown,
            _ => NOT_RENEWED,
        })
    }
}
