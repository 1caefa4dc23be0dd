//! pacs.008, pacs.009 and pacs.004.

use anyhow::{Result, ensure};

use wulan_payment_file::iso20022::fault::{Fault, UNKNOWN_AGENT, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{
    DerivedReturn, InvalidTransaction, MessageKind, ReturnInstruction, StatusCode,
    TransactionStatus,
};
use wulan_payment_file::{
    Code, Ledger, Row, RowResult, RowStatus, find_recorded_result, pay_transaction,
    renew_return_result,
};
use wulan_types::{PaymentStatus, Rejection, StatusSubject};

use super::originals::Miss;
use super::run::Attempt;
use super::{MessageRun, create_pending_status};

/// Returns whether `result` is that of a [`Row::create_unpayable`].
fn is_own_rejection(result: &RowResult) -> bool {
    result.status == RowStatus::Rejected
        && result.code == Some(Code::Rejection(Rejection::SameAccount))
}

impl MessageRun {
    async fn submit_row(&self, row: &Row) -> Result<RowResult> {
        if self.times.is_some_and(|times| times.may_have_unrecorded_verdict(row)) {
            let subjects = [row.create_subject()].into_iter();
            let statuses = Box::pin(self.ledger.read_statuses(subjects, 0)).await?;
            ensure!(
                statuses != [PaymentStatus::Unused],
                "release 0.3.0 may have answered this transaction without a record; if it never got an answer, give it a current CreDtTm with an offset"
            );
        }
        Ok(pay_transaction(&self.ledger, row).await?)
    }

    pub(super) async fn pay_row(&self, row: &Row) -> Result<Attempt> {
        let (result, payee_bank) = (self.submit_row(row).await?, row.payment.to.bank);
        // The ledger records no `bank_suspended`, although a closed bank gives it for ever.
        if result == RowResult::from_inconclusive(Rejection::BankSuspended)
            && row.credit_return.is_none()
            && row.payment.from.bank != payee_bank
            && let Ok(banks) = Box::pin(self.ledger.read_banks()).await
            && banks.get(usize::from(payee_bank)).is_some_and(|own| own.is_closed)
        {
            let fault =
                Fault::new(UNKNOWN_AGENT, format_args!("the payee's bank {payee_bank} is closed"));
            return Ok(Err(InvalidTransaction::from_row(row, fault)));
        }
        Ok(Ok(TransactionStatus::from_result(&result)))
    }

    async fn find_recorded_result(&self, rows: &[Row]) -> Result<Option<RowResult>> {
        let height = self.ledger.read_current_height().await?;
        Ok(match find_recorded_result(&self.ledger, rows, height).await? {
            Some(result) if self.kind == MessageKind::Return => {
                Some(renew_return_result(&self.ledger, rows, result, height).await?)
            }
            result => result,
        })
    }

    /// Returns the result of a copy of a return that cannot be sent now. A conflict is none: a copy can
    /// settle under a reference that `rows` lacks, or once the other payment's record has expired.
    async fn find_earlier_return(
        &self,
        rows: &[Row],
        derived_return: Option<Box<DerivedReturn>>,
    ) -> Result<Option<RowResult>> {
        let result = self.find_recorded_result(rows).await?.filter(|own| !own.is_conflict());
        Ok(match result {
            Some(own) if own.status != RowStatus::Unknown => result,
            _ => self.find_claimed_return(rows, derived_return).await?.or(result),
        })
    }

    /// Returns the result of a copy that has named the credit in any way.
    async fn find_claimed_return(
        &self,
        rows: &[Row],
        derived_return: Option<Box<DerivedReturn>>,
    ) -> Result<Option<RowResult>> {
        let Some(derived) = derived_return else { return Ok(None) };
        let Some((reference, result)) = self.find_claimed_result(&derived).await? else {
            return Ok(None);
        };
        let row = rows.first().map(|own| Row { reference, ..own.clone() });
        let height = self.ledger.read_current_height().await?;
        Ok(Some(renew_return_result(&self.ledger, row.as_slice(), result, height).await?))
    }

    /// Only a settlement at this bank is final, since a rejection here may have followed one elsewhere.
    pub(super) async fn hold_payment(&self, held: InvalidTransaction) -> Result<TransactionStatus> {
        Ok(match self.find_earlier_return(&held.rows, held.derived_return).await? {
            Some(result) if result.status == RowStatus::Settled => {
                TransactionStatus::from_result(&result)
            }
            _ => TransactionStatus::from_fault(StatusCode::Pending, held.fault),
        })
    }

    /// Returns the transaction's fault, unless the ledger has another result for one of its references.
    pub(super) async fn reject_payment(
        &self,
        InvalidTransaction { fault, rows, needs_record, has_derived_reference, derived_return }: InvalidTransaction,
    ) -> Result<TransactionStatus> {
        // A copy can settle under a reference that `rows` lacks, so a new record would not be final.
        if needs_record && has_derived_reference {
            return Ok(match self.find_earlier_return(&rows, derived_return).await? {
                Some(result) if is_own_rejection(&result) => {
                    TransactionStatus::from_fault(StatusCode::Rejected, fault)
                }
                Some(result) => TransactionStatus::from_result(&result),
                None => TransactionStatus::from_fault(StatusCode::Pending, fault),
            });
        }
        if let Some(result) = self.find_claimed_return(&rows, derived_return).await?
            && result.status != RowStatus::Rejected
        {
            return Ok(TransactionStatus::from_result(&result));
        }
        // A request shows the record of its own reference only, and a return's may have just expired.
        if !rows.is_empty()
            && (!needs_record || rows.len() > 1 || self.kind == MessageKind::Return)
            && let Some(result) = self.find_recorded_result(&rows).await?
            && (result.status != RowStatus::Rejected || (result.is_conflict() && !needs_record))
        {
            return Ok(TransactionStatus::from_result(&result));
        }
        for mut row in rows.into_iter().filter(|_| needs_record) {
            row.payment.amount = fault.get_record_amount();
            let result = self.submit_row(&row).await?;
            if !is_own_rejection(&result) {
                return Ok(TransactionStatus::from_result(&result));
            }
        }
        Ok(TransactionStatus::from_fault(StatusCode::Rejected, fault))
    }

    /// Returns the settlement of a copy with the same reference. It uses only batched reads, so the repeat
    /// of a large message leaves its searches to the returns that are not paid yet.
    async fn find_settled_copy(
        &self,
        instruction: &ReturnInstruction,
    ) -> Result<Option<RowResult>> {
        let mut probe = instruction.create_unpayable_row();
        // Without terms, its status needs no search of the history.
        let terms = std::mem::take(&mut probe.terms);
        let read_status = async |subject| {
            anyhow::Ok(self.ledger.read_statuses([subject].into_iter(), 0).await?[0])
        };
        if probe.attributes.is_none()
            && read_status(probe.create_subject()).await? != PaymentStatus::Unused
            && let PaymentStatus::Settled(position) =
                read_status(StatusSubject::Reference(probe.reference)).await?
            && let Some(receipt) = self.ledger.fetch_complete_receipt(position).await?
            // Only a request renews the record for a later date.
            && receipt.proof.entry.operation.get_terms().date == terms.date
            && (terms.content_tag)
                .is_some_and(|tag| self.ledger.has_content_tag(&receipt.proof.entry.operation, tag))
        {
            return Ok(Some(RowResult::from_settlement(position, true)));
        }
        Ok(None)
    }

    pub(super) async fn pay_return(&self, instruction: &ReturnInstruction) -> Result<Attempt> {
        if let Some(result) = self.find_settled_copy(instruction).await? {
            return Ok(Ok(TransactionStatus::from_result(&result)));
        }
        let fault = match self.find_returned_credit(instruction.get_original()).await? {
            Ok(credit) if credit.get_reservation_position().is_some() => {
                let cause = "the original is still reserved; decline it with a pacs.002";
                return Ok(Ok(create_pending_status(cause)));
            }
            Ok(credit) => {
                let committee = self.ledger.select_ledger().cluster.get_committee();
                match instruction.create_row(&credit, &committee) {
                    Ok(row) => return self.pay_row(&row).await,
                    Err(error) => Fault::from_error(&error, UNKNOWN_ORIGINAL),
                }
            }
            Err(Miss::OtherEntry(fault)) => fault,
            Err(miss) => {
                let rows = [instruction.create_unpayable_row()];
                let result =
                    self.find_earlier_return(&rows, instruction.create_derived_return()).await?;
                return Ok(Ok(result.map_or_else(
                    || miss.into_status(),
                    |own| TransactionStatus::from_result(&own),
                )));
            }
        };
        Ok(Err(instruction.create_rejection(fault)))
    }
}
