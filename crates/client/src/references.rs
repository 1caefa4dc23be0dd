//! What became of a payment, as f + 1 replicas state it. A status carries no proof.

use std::pin::pin;

use futures_util::future::try_join_all;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use wulan_types::{
    BankId, EntryPosition, Height, MAX_STATUS_SUBJECTS, Operation, Outcome, PaymentStatus,
    QueryAnswer, QueryKind, Receipt, Reference, ReferenceRules, Refusal, Rejection, Request,
    StatusSubject, Threshold,
};

use crate::agreement::{MAX_STALENESS, ReplicaPoll};
use crate::{Client, ClientError};

/// The most polls of one call that are in flight.
const MAX_POLL_COUNT: usize = 64;
/// The most lookups of a request's payment that one client has in flight.
pub(crate) const MAX_PAYMENT_LOOKUPS: usize = 32;

/// What [`Client::look_up_reference`] found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ReferenceLookup {
    pub status: PaymentStatus,
    /// The verified receipt of the settlement or the rejection, unless it was imported, or is pruned at
    /// the replicas that answer.
    pub receipt: Option<Box<Receipt>>,
}

/// Returns statuses each of which `threshold` of `answers` state. Only answers of one length count
/// together, so that a faulty replica cannot shorten the result.
fn combine_answers(answers: &[&[PaymentStatus]], threshold: usize) -> Option<Vec<PaymentStatus>> {
    answers.iter().find_map(|first| {
        let find_status = |index| {
            let equally_long = answers.iter().filter(|other| other.len() == first.len());
            let statuses = equally_long.map(move |statuses| statuses[index]);
            statuses.clone().find(|&status| {
                statuses.clone().filter(|&other| other == status).count() >= threshold
            })
        };
        (0..first.len()).map(find_status).collect()
    })
}

impl Client {
    /// Reads the status of each of `subjects` from replicas that have certified block `min_height`.
    /// That of an expired payment is its first result in the retained history.
    pub async fn read_payment_statuses(
        &self,
        mut subjects: impl Iterator<Item = StatusSubject>,
        min_height: Height,
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let (mut statuses, mut poll_count) = (Vec::new(), 1);
        loop {
            let group = Vec::from_iter(subjects.by_ref().take(poll_count * MAX_STATUS_SUBJECTS));
            if group.is_empty() {
                return Ok(statuses);
            }
            let started_at = Instant::now();
            let chunks = group.chunks(MAX_STATUS_SUBJECTS);
            let polls = Vec::from_iter(chunks.map(|chunk| self.poll_subjects(chunk, min_height)));
            statuses.extend(try_join_all(polls).await?.concat());
            // A slow signer or a rate limit must not make concurrent polls time out.
            let is_prompt = started_at.elapsed() < self.get_query_timeout() / 5;
            poll_count =
                if is_prompt { 2 * poll_count } else { poll_count / 2 }.clamp(1, MAX_POLL_COUNT);
        }
    }

    async fn poll_subjects(
        &self,
        subjects: &[StatusSubject],
        min_height: Height,
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let mut statuses = Vec::new();
        while statuses.len() < subjects.len() {
            let remaining = &subjects[statuses.len()..];
            statuses.extend(self.read_first_statuses(remaining, min_height).await?);
        }
        Ok(statuses)
    }

    /// Like [`Self::read_payment_statuses`], with one query of 1 to [`MAX_STATUS_SUBJECTS`] subjects.
    /// A replica limits its searches, so the result may cover only the first ones, but is never empty.
    pub async fn read_first_statuses(
        &self,
        subjects: &[StatusSubject],
        min_height: Height,
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let kind = QueryKind::PaymentStatuses { subjects: self.encrypt_subjects(subjects).await? };
        let mut poll = ReplicaPoll::new(self, kind);
        let threshold = poll.get_threshold(Threshold::ExecutionResult);
        let statuses = loop {
            poll.receive_result().await?;
            let answers = poll.list_answers().into_iter().filter_map(|answer| match answer {
                QueryAnswer::PaymentStatuses { height, statuses } if *height >= min_height => {
                    Some(&statuses[..])
                }
                _ => None,
            });
            if let Some(statuses) = combine_answers(&Vec::from_iter(answers), threshold) {
                break statuses;
            }
        };
        Ok(subjects
            .iter()
            .zip(statuses)
            .map(|(subject, status)| self.resolve_status(subject, status))
            .collect())
    }

    /// Reads unverified statuses from the replica of `bank` alone, and so need not encrypt `subjects`.
    pub async fn read_unencrypted_statuses(
        &self,
        bank: BankId,
        subjects: &[StatusSubject],
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let replica =
            self.0.cluster.get_committee().find_replica(bank).ok_or(ClientError::Timeout)?;
        let mut result = Vec::new();
        while let Some(chunk) = subjects[result.len()..].chunks(MAX_STATUS_SUBJECTS).next() {
            let query = QueryKind::PaymentStatuses { subjects: chunk.to_vec() };
            let answer =
                self.repeat_query_to(query, Some(replica), self.get_query_timeout()).await?;
            let QueryAnswer::PaymentStatuses { statuses, .. } = answer else {
                return Err(ClientError::Timeout);
            };
            result.extend(statuses);
        }
        Ok(result)
    }

    /// Reads the ledger's time zone and the lifetimes of this client's bank.
    pub async fn read_reference_rules(&self) -> Result<ReferenceRules, ClientError> {
        let mut poll = ReplicaPoll::new(self, QueryKind::ReferenceRules);
        loop {
            poll.receive_result().await?;
            if let Some(QueryAnswer::ReferenceRules(rules)) = poll.find_agreed_answer(Clone::clone)
            {
                return Ok(rules.clone());
            }
        }
    }

    /// Returns a height from which replicas know every result from before this call. If the cluster
    /// orders no read for this key, it waits until each correct replica is current or refuses queries.
    async fn wait_for_current_height(&self) -> Height {
        let deadline = Instant::now() + MAX_STALENESS;
        let bank = self.0.cluster.get_committee().get_bank(self.0.home_replica);
        if let Ok(Ok(header)) = timeout_at(deadline, Box::pin(self.read_current_header(bank))).await
        {
            return header.height;
        }
        sleep_until(deadline).await;
        0
    }

    /// Finds the latest settlement or final rejection of this client's bank under `reference`, or else
    /// under another Unicode form of it, in the records or the retained history.
    pub async fn look_up_reference(
        &self,
        reference: Reference,
    ) -> Result<ReferenceLookup, ClientError> {
        let read_status = async |min_height| {
            let forms = reference.list_unicode_forms().into_iter().map(StatusSubject::Reference);
            let statuses = self.read_payment_statuses(forms, min_height).await?;
            Ok::<_, ClientError>(statuses.into_iter().find(|&own| own != PaymentStatus::Unused))
        };
        let mut status = read_status(0).await?;
        // A replica that lags may still show an earlier payment under `reference`.
        if status.is_some() {
            status = read_status(self.wait_for_current_height().await).await?;
        }
        let mut lookup =
            ReferenceLookup { status: status.unwrap_or(PaymentStatus::Unused), receipt: None };
        let Some(position) = lookup.status.get_position() else { return Ok(lookup) };
        lookup.receipt = match self.fetch_verdict(position).await {
            Err(error) if error.is_pruning() => None,
            result => result?,
        };
        if let Some(receipt) = &mut lookup.receipt {
            self.complete_receipt(receipt).await;
        }
        Ok(lookup)
    }

    /// Returns `None` if the entry is pruned, or is an import.
    async fn fetch_verdict(
        &self,
        position: EntryPosition,
    ) -> Result<Option<Box<Receipt>>, ClientError> {
        match self.repeat_query(QueryKind::PaymentReceipt { position }).await {
            Ok(QueryAnswer::Receipt(receipt)) if receipt.proof.entry.is_verdict() => {
                self.require_confirmation(&receipt).await.map(|()| Some(receipt))
            }
            Ok(_) | Err(ClientError::Refused(Refusal::TooOld)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Waits for as long as other lookups succeed, so an outage costs a long queue one timeout.
    async fn acquire_lookup_permit(&self) -> Result<SemaphorePermit<'_>, ClientError> {
        let mut acquisition = pin!(self.0.lookup_permits.acquire());
        loop {
            let lookup_count = self.0.state.lock().lookup_count;
            match timeout(self.get_query_timeout(), &mut acquisition).await {
                Ok(Ok(permit)) => return Ok(permit),
                Err(_) if self.0.state.lock().lookup_count > lookup_count => {}
                _ => return Err(ClientError::Timeout),
            }
        }
    }

    /// Fails only for a cause that may end. `None` means that the payment cannot be looked up.
    async fn look_up_payment(
        &self,
        operation: &Operation,
        min_height: Height,
    ) -> Result<Option<ReferenceLookup>, ClientError> {
        let subject = operation.view_payment().and(StatusSubject::from_operation(operation));
        let Some(subject) = subject else { return Ok(None) };
        let _permit = self.acquire_lookup_permit().await?;
        let read_lookup = async {
            let status = self.poll_subjects(&[subject], min_height).await?[0];
            let receipt = match status {
                PaymentStatus::Settled(position)
                | PaymentStatus::Rejected { position: Some(position), .. } => {
                    self.fetch_verdict(position).await?
                }
                _ => None,
            };
            Ok::<_, ClientError>(ReferenceLookup { status, receipt })
        };
        match read_lookup.await {
            Err(error) if error.is_transient() => Err(error),
            result => {
                self.0.state.lock().lookup_count += 1;
                Ok(result.ok())
            }
        }
    }

    /// Returns the receipt that proves the result of the executed operation of `receipt`: for a payment
    /// that came too late or under another tag key, that of its first result.
    /// The inner error is the rejection, if that is no verdict.
    pub(crate) async fn find_verdict(
        &self,
        receipt: Box<Receipt>,
    ) -> Result<Result<Box<Receipt>, Rejection>, ClientError> {
        let (entry, position) = (&receipt.proof.entry, receipt.get_position());
        // Boxed, so that the futures of all other requests stay small.
        let look_up_payment = || Box::pin(self.look_up_payment(&entry.operation, position.height));
        // Once its record has expired, the reference can belong to a later, equal payment.
        let find_earlier_receipt = |lookup: ReferenceLookup| {
            lookup.receipt.filter(|first| {
                let resolution = first.proof.entry.operation.get_resolution();
                resolution.map_or(first.get_position(), |own| own.reservation) < position
            })
        };
        let reason = match entry.get_inconclusive_rejection() {
            Some(Rejection::PaymentExpired) => Rejection::PaymentExpired,
            Some(reason @ Rejection::ContentNotComparable)
                if entry.operation.get_terms().has_keyed_tag() =>
            {
                reason
            }
            Some(reason) => return Ok(Err(reason)),
            None if entry.get_late_return().is_some() => Rejection::ReturnWindowEnded,
            // Only the resolution has the payee's reason.
            None if matches!(entry.outcome, Outcome::Rejected(reason) if reason.is_release()) => {
                let first = look_up_payment().await.ok().flatten().and_then(find_earlier_receipt);
                let release = first.filter(|own| own.proof.entry.outcome == entry.outcome);
                return Ok(Ok(release.unwrap_or(receipt)));
            }
            None => return Ok(Ok(receipt)),
        };
        let Some(lookup) = look_up_payment().await? else { return Ok(Err(reason)) };
        let is_confirmed = lookup.status == PaymentStatus::Rejected { reason, position: None };
        Ok(find_earlier_receipt(lookup).or(is_confirmed.then_some(receipt)).ok_or(reason))
    }

    /// Finds the verdict on the payment of `request`, which has expired without executing. An equal
    /// undated transfer in a later lifetime is another payment.
    pub(crate) async fn find_equal_verdict(
        &self,
        request: &Request,
    ) -> Result<Option<Box<Receipt>>, ClientError> {
        let receipt =
            self.look_up_payment(&request.operation, 0).await?.and_then(|own| own.receipt);
        let Some((receipt, transfer)) = receipt.zip(request.operation.get_referenced_transfer())
        else {
            return Ok(None);
        };
        let genesis = self.0.cluster.get_genesis();
        let expires_at = *genesis.parameters.get_validity_window(request.id.created_at).end();
        if let Some(delay_us) = receipt.certificate.header.ledger_time.checked_sub(expires_at)
            && transfer.terms.date.is_none()
        {
            // A quorum may have lengthened the lifetime since the request.
            let initial =
                genesis.get_reference_limits(transfer.from.bank, wulan_types::Lifetime::Standard);
            let current_lifetime_us = self.read_reference_rules().await?.standard_lifetime_us;
            if delay_us > current_lifetime_us.min(initial.window_us) {
                return Ok(None);
            }
        }
        Ok(Some(receipt))
    }
}

#[cfg(test)]
mod tests {
    use PaymentStatus::{Expired, Postdated, Unused};

    use super::*;

    #[test]
    fn each_status_and_the_length_need_the_threshold() {
        let answers: [&[_]; 4] =
            [&[Unused], &[Unused, Expired], &[Unused, Unused], &[Postdated, Expired]];
        for count in 0..answers.len() {
            assert_eq!(combine_answers(&answers[..count], 2), None);
        }
        assert_eq!(combine_answers(&answers, 2), Some(vec![Unused, Expired]));
    }
}
