//! camt.056 and camt.029.
//!
//! No query covers their records, and their route depends on the history and the directory. So only
//! a recorded rejection is final.

use anyhow::{Result, bail};
use futures_util::future::try_join_all;
use jiff::Timestamp;
use wulan_payment_file::iso20022::fault::{DUPLICATE, FORBIDDEN_ELEMENT, Fault, UNKNOWN_ORIGINAL};
use wulan_payment_file::iso20022::{RecallMessage, StatusCode, TransactionStatus};
use wulan_payment_file::{Answer, Claim, Derivation, Ledger, RowResult, RowStatus};
use wulan_types::{
    AccountId, Entry, EntryPosition, Height, Operation, PaymentTerms, RecallKind, Reference,
    Rejection,
};

use super::MessageRun;
use super::originals::{FoundPayment, Miss, PaymentKind};

const DELIVERED: TransactionStatus =
    TransactionStatus { code: StatusCode::Delivered, reason: None, position: None };

/// The sender's account, the receiver's, and the original's amount if that is known.
type Route = (AccountId, AccountId, u64);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Deliver,
    /// A deadline in the past lets the request show the reference's record, and deliver nothing.
    Probe,
    /// Like a probe, but it records a rejection if there is no record.
    Reject,
}

/// What a request has shown of the record of its reference.
enum RecallRecord {
    /// It has the same transaction, and exists at this height. Only a claim shows whether the other
    /// parts of the message, such as `Sts`, are the same too.
    Delivered(Height),
    /// A probe also gets this from a recorded rejection.
    Undelivered,
    /// It has another route, content or tag key, and exists at this height.
    Other(Height),
    Unknown(TransactionStatus),
}

fn create_pending_status(code: &str, message: &str) -> TransactionStatus {
    TransactionStatus::from_fault(StatusCode::Pending, Fault::new(code, message))
}

fn create_duplicate_status() -> TransactionStatus {
    create_pending_status(
        DUPLICATE,
        "another message with this Assgnmt/Id and original may have been delivered",
    )
}

fn convert_answer(answer: Answer) -> Result<RecallRecord> {
    Ok(match answer {
        Answer::Settled { position, .. } => RecallRecord::Delivered(position.height),
        Answer::Rejected { reason: Rejection::DeadlinePassed, .. } => RecallRecord::Undelivered,
        Answer::Rejected { reason: Rejection::ReferenceConflict, height } => {
            RecallRecord::Other(height)
        }
        Answer::Inconclusive(Rejection::ContentNotComparable) => RecallRecord::Other(0),
        Answer::Rejected { reason, .. } | Answer::Inconclusive(reason) => RecallRecord::Unknown(
            TransactionStatus::from_result(&RowResult::from_inconclusive(reason)),
        ),
        Answer::Refused(reason) => bail!(reason),
        Answer::Unknown | Answer::Declined { .. } => bail!("no receipt arrived before the timeout"),
    })
}

fn convert_claim<T>(result: Result<T, Answer>) -> Result<Result<T, TransactionStatus>> {
    Ok(match result {
        Ok(value) => Ok(value),
        Err(answer) => match convert_answer(answer)? {
            RecallRecord::Unknown(status) => Err(status),
            _ => Err(create_duplicate_status()),
        },
    })
}

impl MessageRun {
    /// A request goes to the bank that was paid, whichever it names, if its ids leave no doubt about the payment.
    async fn find_recalled_payment(
        &self,
        message: &RecallMessage,
    ) -> Result<Result<FoundPayment, Miss>> {
        let mut original = message.original.clone();
        // Between two given banks, the recall of any payment with that id reaches the right one.
        let routed = if original.payee_bank.is_some() {
            original.without_origin()
        } else {
            original.clone()
        };
        let mut result = self.find_payment(&routed, PaymentKind::Transfer, true).await?;
        // An unpaid one must not hold back the recall of an earlier one.
        if routed != original
            && result.as_ref().is_ok_and(|own| own.result.status != RowStatus::Settled)
        {
            result = self.find_payment(&original, PaymentKind::Transfer, true).await?;
        }
        let miss = match result {
            Err(miss @ (Miss::OtherPayment(_) | Miss::OtherEntry(_)))
                if message.kind == RecallKind::Request =>
            {
                miss
            }
            result => return Ok(result),
        };
        let is_unique = !original.has_reusable_name() || original.has_stated_date();
        if !original.list_references().is_empty()
            && original.payee_bank.take().is_some()
            && let Ok(payment) = self.find_payment(&original, PaymentKind::Transfer, true).await?
        {
            let message = "the latest payment with that id went to another bank; state that bank, OrgnlIntrBkSttlmDt or OrgnlClrSysRef";
            return Ok(is_unique
                .then_some(payment)
                .ok_or_else(|| Miss::OtherPayment(Fault::new(UNKNOWN_ORIGINAL, message))));
        }
        // The id may have been used again, and no search finds the earlier debit.
        Ok(Err(if original.has_reusable_name() { Miss::Absent(miss.into_fault()) } else { miss }))
    }

    /// Returns the route, and the original's entry if the replicas have it.
    async fn find_route(
        &self,
        message: &RecallMessage,
    ) -> Result<Result<(Route, Option<(Entry, EntryPosition)>), TransactionStatus>> {
        let is_request = message.kind == RecallKind::Request;
        let entry = match self.find_recalled_payment(message).await? {
            Ok(payment) if is_request && payment.result.status != RowStatus::Settled => {
                return Ok(Err(create_pending_status(
                    UNKNOWN_ORIGINAL,
                    "that payment has not settled",
                )));
            }
            Ok(payment) => payment.entry,
            Err(Miss::Absent(_))
                if message.accounts.is_some() && (!is_request || message.is_original_expired) =>
            {
                None
            }
            Err(miss) => return Ok(Err(miss.into_status())),
        };
        let route = match entry.as_ref().and_then(|(own, _)| own.operation.get_transfer()) {
            Some((payer, payee, amount)) if !is_request => Some((payee, payer, amount)),
            route => route.or(message.accounts.map(|(from, to)| (from, to, 0))),
        };
        let cause = "the original is pruned, and the agents are not in the directory";
        Ok(route
            .map(|route| (route, entry))
            .ok_or_else(|| create_pending_status(UNKNOWN_ORIGINAL, cause)))
    }

    async fn submit_recall(
        &self,
        message: &RecallMessage,
        (from, to, amount): Route,
        reference: &Reference,
        purpose: Purpose,
    ) -> Result<RecallRecord> {
        let terms = PaymentTerms {
            content_tag: Some(message.content_tag),
            deadline: (purpose != Purpose::Deliver).then_some(0),
            is_rejection_final: purpose == Purpose::Reject,
            ..PaymentTerms::default()
        };
        let text = if purpose == Purpose::Deliver { &message.document } else { "" };
        let operation = Operation::create_recall(
            message.kind,
            from,
            to,
            amount,
            reference.clone(),
            text.as_bytes(),
        );
        let request = self.ledger.sign_request(operation.with_terms(terms), text.into()).await?;
        convert_answer(self.ledger.submit_request(request).await)
    }

    /// Returns the reference that all copies use, or the status of a message that is not to be sent.
    async fn select_recall_reference(
        &self,
        message: &RecallMessage,
        route: Route,
        derivation: &Derivation,
    ) -> Result<Result<Reference, TransactionStatus>> {
        match derivation.read_claim(&self.ledger, 0).await? {
            Claim::Reference(reference) => return Ok(Ok(reference)),
            Claim::OtherContent => return Ok(Err(create_duplicate_status())),
            Claim::Unused => {}
        }
        // Release 0.5.0 has made no claim for what it delivered, under any name of the original.
        let probes = (derivation.get_references().iter())
            .map(|reference| self.submit_recall(message, route, reference, Purpose::Probe));
        let records = try_join_all(Vec::from_iter(probes)).await?;
        for (index, record) in records.into_iter().enumerate() {
            match record {
                RecallRecord::Unknown(status) => return Ok(Err(status)),
                RecallRecord::Delivered(height) | RecallRecord::Other(height) => {
                    if let Claim::Reference(reference) =
                        derivation.read_claim(&self.ledger, height).await?
                    {
                        return Ok(Ok(reference));
                    } else if !derivation.is_claimed_elsewhere(&self.ledger, index, height).await? {
                        return Ok(Err(create_duplicate_status()));
                    }
                }
                RecallRecord::Undelivered => {}
            }
        }
        convert_claim(derivation.claim_reference(&self.ledger).await)
    }

    /// `alias` is the derivation of a copy whose search for the original fails, as it does after pruning.
    async fn select_aliased_reference(
        &self,
        message: &RecallMessage,
        route: Route,
        [derivation, alias]: [&Derivation; 2],
    ) -> Result<Result<Reference, TransactionStatus>> {
        if derivation.has_same_claim(alias) {
            return self.select_recall_reference(message, route, derivation).await;
        } else if let Claim::Reference(reference) =
            alias.read_claim(&self.ledger, self.ledger.read_current_height().await?).await?
        {
            return Ok(Ok(reference));
        }
        match self.select_recall_reference(message, route, derivation).await? {
            Ok(reference) => convert_claim(
                alias.record_claim(&self.ledger, &reference).await.map(|()| reference),
            ),
            Err(status) => Ok(Err(status)),
        }
    }

    /// Returns whether the history shows a copy whose records have expired. `original` precedes it.
    async fn has_expired_copy(
        &self,
        derivation: &Derivation,
        original: Option<&(Entry, EntryPosition)>,
    ) -> Result<bool> {
        let now = Timestamp::now().as_microsecond().unsigned_abs();
        if let Some((entry, _)) = original
            && now.saturating_sub(entry.id.created_at)
                < self.ledger.read_standard_lifetime().await?
        {
            return Ok(false);
        }
        // A search that never ends must not hold back a first delivery.
        let position = derivation.find_expired_claim(&self.ledger).await.ok().flatten();
        Ok(position > original.map(|(_, own)| *own))
    }

    pub(super) async fn send_recall(&self, message: RecallMessage) -> Result<TransactionStatus> {
        let (route, entry) = match self.find_route(&message).await? {
            Ok(found) => found,
            Err(status) => return Ok(status),
        };
        let payer_bank =
            if message.kind == RecallKind::Request { route.0.bank } else { route.1.bank };
        let payment = entry.as_ref().map(|(entry, position)| (&entry.operation, *position));
        let account = AccountId { bank: route.0.bank, number: 0 };
        let [derivation, alias] = [payment, None].map(|payment| {
            message.derivation_input.create_derivation(
                account,
                payer_bank,
                &message.original,
                payment,
            )
        });
        if let Some(fault) = message.fault.clone() {
            let reference = match derivation
                .read_claim(&self.ledger, self.ledger.read_current_height().await?)
                .await?
            {
                Claim::Reference(reference) => reference,
                Claim::Unused | Claim::OtherContent => derivation.get_own_reference().clone(),
            };
            let mut record =
                self.submit_recall(&message, route, &reference, Purpose::Probe).await?;
            let mut code = StatusCode::Pending;
            if matches!(record, RecallRecord::Undelivered) && !fault.depends_on_state() {
                if let Err(status) =
                    convert_claim(derivation.claim_rejection(&self.ledger, &reference).await)?
                {
                    return Ok(status);
                }
                record = self.submit_recall(&message, route, &reference, Purpose::Reject).await?;
                code = StatusCode::Rejected;
            }
            return Ok(match record {
                RecallRecord::Delivered(height) => {
                    match derivation.read_claim(&self.ledger, height).await? {
                        Claim::Reference(_) => DELIVERED,
                        Claim::Unused | Claim::OtherContent => create_duplicate_status(),
                    }
                }
                RecallRecord::Undelivered => TransactionStatus::from_fault(code, fault),
                RecallRecord::Other(_) => create_duplicate_status(),
                RecallRecord::Unknown(status) => status,
            });
        }
        if self.has_expired_copy(&derivation, entry.as_ref()).await? {
            return Ok(create_duplicate_status());
        }
        let reference =
            match self.select_aliased_reference(&message, route, [&derivation, &alias]).await? {
                Ok(reference) => reference,
                Err(status) => return Ok(status),
            };
        Ok(match self.submit_recall(&message, route, &reference, Purpose::Deliver).await? {
            RecallRecord::Delivered(_) => DELIVERED,
            // The claim shows that a copy has the record, whatever its route, tag key or name of the original.
            RecallRecord::Other(_) => {
                match convert_claim(derivation.has_rejection_claim(&self.ledger, &reference).await)?
                {
                    Ok(false) => DELIVERED,
                    Ok(true) => create_duplicate_status(),
                    Err(status) => status,
                }
            }
            RecallRecord::Undelivered => TransactionStatus::from_fault(
                StatusCode::Rejected,
                Fault::new(FORBIDDEN_ELEMENT, "an earlier copy was rejected; use a new Assgnmt/Id"),
            ),
            RecallRecord::Unknown(status) => status,
        })
    }
}
