//! What a run needs from the cluster.

use std::sync::Arc;
use std::time::Duration;

use tokio::task::{JoinError, spawn_blocking};
use wulan_client::{Client, ClientError, Cluster, Secret, Settlement};
use wulan_types::{
    AccountId, BankId, ContentTag, Currency, Digest, Entry, EntryPosition, Height, ListDeclaration,
    Operation, Outcome, Parameters, PaymentDate, PaymentStatus, Posting, QueryAnswer, QueryKind,
    Receipt, RecordCoverage, Refusal, Rejection, Remittance, Request, ReturnReason, StatusSubject,
    TimeZone,
};

use super::debits::DebitQuery;
use crate::list::Row;

const MAX_RECEIPT_CHUNK_BYTES: usize = 64 << 20;
/// The receipts in memory at a time. Their sizes are unknown before they arrive, and a request
/// includes its remittance.
pub(crate) const RECEIPT_CHUNK_LENGTH: usize =
    MAX_RECEIPT_CHUNK_BYTES / wulan_types::MAX_REQUEST_BYTES;

/// What became of a request.
#[derive(Debug, Clone, Copy)]
pub enum Answer {
    /// The operation took effect, through this request unless it `is_repeat`.
    Settled {
        position: EntryPosition,
        is_repeat: bool,
    },
    Rejected {
        reason: Rejection,
        height: Height,
    },
    /// The payee's bank has declined the reservation.
    Declined {
        reason: ReturnReason,
        height: Height,
    },
    /// The request had no effect, but that says nothing about other requests for its operation.
    Inconclusive(Rejection),
    Refused(Refusal),
    Unknown,
}

/// [`ClusterLedger`] implements it for a real cluster. Tests inject faults through it.
/// The provided methods are those of a cluster without encryption and two-phase payments.
pub trait Ledger: Clone + Send + Sync + 'static {
    /// Returns how long after its creation a request may execute.
    fn get_request_validity(&self) -> Duration;

    /// Returns how far a request's creation time may be ahead of ledger time.
    fn get_request_lead(&self) -> Duration {
        Duration::from_micros(Parameters::default().validity_before_us)
    }

    /// The provided method suits a ledger of rules version 6.
    fn read_record_coverage(
        &self,
    ) -> impl Future<Output = Result<RecordCoverage, ClientError>> + Send {
        async { Ok(RecordCoverage::default()) }
    }

    fn read_currency(&self) -> impl Future<Output = Result<Option<Currency>, ClientError>> + Send;

    fn read_time_zone(&self) -> impl Future<Output = Result<TimeZone, ClientError>> + Send {
        async { Ok(TimeZone::default()) }
    }

    /// Orders a read of `account`, and returns its height. A replica that has reached it knows every
    /// result from before this call. The provided method suits a ledger whose statuses never lag.
    fn order_read(
        &self,
        _account: AccountId,
    ) -> impl Future<Output = Result<Height, ClientError>> + Send {
        async { Ok(0) }
    }

    /// Returns the statuses that f + 1 replicas state at `min_height` or later.
    fn read_statuses(
        &self,
        subjects: impl Iterator<Item = StatusSubject> + Send,
        min_height: Height,
    ) -> impl Future<Output = Result<Vec<PaymentStatus>, ClientError>> + Send;

    /// Returns the verified entry of a payment, unless it is pruned or the key may not read it.
    fn fetch_payment(
        &self,
        position: EntryPosition,
    ) -> impl Future<Output = Result<Option<Entry>, ClientError>> + Send;

    /// Returns the remittance of the settled payment at `position`, unless it is pruned.
    fn fetch_remittance(
        &self,
        _position: EntryPosition,
    ) -> impl Future<Output = Result<Option<Remittance>, ClientError>> + Send {
        async { Ok(None) }
    }

    /// Returns the entry that ends `reservation` and its position, unless the wait fails.
    fn wait_for_resolution(
        &self,
        _reservation: EntryPosition,
    ) -> impl Future<Output = Option<(Entry, EntryPosition)>> + Send {
        async { None }
    }

    /// Only this process can submit the result, whose signature may be deferred.
    fn sign_request(
        &self,
        operation: Operation,
        remittance: String,
    ) -> impl Future<Output = Result<Request, ClientError>> + Send;

    /// See [`Client::get_signer_failure`].
    fn get_signer_failure(&self) -> Option<ClientError> {
        None
    }

    fn submit_request(&self, request: Request) -> impl Future<Output = Answer> + Send;

    /// Like [`Self::submit_request`]. See [`Client::track_outcome`].
    fn track_request(
        &self,
        request: Request,
        _on_reservation: impl FnOnce() + Send,
    ) -> impl Future<Output = Answer> + Send {
        self.submit_request(request)
    }

    /// See [`Client::derive_list_secrets`].
    fn derive_list_secrets(
        &self,
        _: BankId,
        _: Digest,
    ) -> impl Future<Output = Result<Vec<Secret>, ClientError>> + Send {
        async { Ok(Vec::new()) }
    }

    /// See [`Client::encrypt_declaration`].
    fn encrypt_declaration(
        &self,
        _: BankId,
        list: ListDeclaration,
    ) -> impl Future<Output = Result<ListDeclaration, ClientError>> + Send {
        async { Ok(list) }
    }

    /// Returns the statuses of a CSV's `rows` under their plain references, or none if no such record
    /// can exist. Only their own bank's replica sees the references.
    fn read_statuses_before_encryption(
        &self,
        _: &[Row],
    ) -> impl Future<Output = Result<Vec<PaymentStatus>, ClientError>> + Send {
        async { Ok(Vec::new()) }
    }

    /// Passes each debit that `query` selects to `visit_debit`, and possibly other rows of the bank.
    /// Fails unless f + 1 replicas confirm that none is missing.
    fn visit_debits(
        &self,
        _query: &DebitQuery,
        _visit_debit: impl FnMut(&Posting) + Send,
    ) -> impl Future<Output = Result<(), ClientError>> + Send {
        async { Err(ClientError::Refused(Refusal::TooOld)) }
    }

    /// See [`Client::has_content_tag`].
    fn has_content_tag(&self, operation: &Operation, tag: ContentTag) -> bool {
        operation.get_content_tag() == Some(tag)
    }
}

/// A client and the cluster that it was created with.
#[derive(Clone)]
pub struct ClusterLedger {
    pub client: Client,
    pub cluster: Arc<Cluster>,
}

impl ClusterLedger {
    /// An entry that too few members can confirm counts as pruned.
    async fn fetch_entry(&self, position: EntryPosition) -> Result<Option<Entry>, ClientError> {
        match self.client.repeat_query(QueryKind::PaymentReceipt { position }).await {
            Ok(QueryAnswer::Receipt(receipt)) => {
                match self.client.require_confirmation(&receipt).await {
                    Ok(()) => Ok(Some(receipt.proof.entry)),
                    Err(ClientError::UnconfirmedReceipt(_)) => Ok(None),
                    // Callers report a refusal as final.
                    Err(ClientError::Refused(_)) => Err(ClientError::Timeout),
                    Err(error) => Err(error),
                }
            }
            Ok(_) | Err(ClientError::Refused(Refusal::NotAuthorized)) => Ok(None),
            Err(error) if error.is_pruning() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Fetches the row at `position`, or its resolution if it is a reservation that has ended. The
    /// receipt has no remittance, and the caller checks its accounts.
    pub async fn fetch_latest_row(&self, position: EntryPosition) -> Result<Receipt, ClientError> {
        let receipt = self.client.fetch_row_receipt(position).await?;
        if !matches!(receipt.proof.entry.outcome, Outcome::Reserved { .. }) {
            return Ok(receipt);
        }
        Ok(self.client.find_resolution(position).await?.unwrap_or(receipt))
    }
}

impl Ledger for ClusterLedger {
    fn get_request_validity(&self) -> Duration {
        Duration::from_micros(self.cluster.get_genesis().parameters.validity_after_us)
    }

    fn get_request_lead(&self) -> Duration {
        Duration::from_micros(self.cluster.get_genesis().parameters.validity_before_us)
    }

    async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
        self.client.read_currency().await
    }

    async fn read_record_coverage(&self) -> Result<RecordCoverage, ClientError> {
        self.client.read_record_coverage().await
    }

    async fn read_time_zone(&self) -> Result<TimeZone, ClientError> {
        Ok(self.client.read_reference_rules().await?.time_zone)
    }

    async fn order_read(&self, account: AccountId) -> Result<Height, ClientError> {
        let request = self.sign_request(Operation::Balance { account }, String::new()).await?;
        match self.submit_request(request).await {
            Answer::Settled { position: EntryPosition { height, .. }, .. }
            | Answer::Rejected { height, .. } => Ok(height),
            Answer::Refused(reason) => Err(ClientError::Refused(reason)),
            _ => Err(ClientError::Timeout),
        }
    }

    fn read_statuses(
        &self,
        subjects: impl Iterator<Item = StatusSubject> + Send,
        min_height: Height,
    ) -> impl Future<Output = Result<Vec<PaymentStatus>, ClientError>> + Send {
        self.client.read_payment_statuses(subjects, min_height)
    }

    async fn fetch_payment(&self, position: EntryPosition) -> Result<Option<Entry>, ClientError> {
        let Some(entry) = self.fetch_entry(position).await? else { return Ok(None) };
        // A search of the history can end at a repeat of a declined payment, which lacks the payee's reason.
        if entry.outcome == Outcome::Rejected(Rejection::Declined)
            && entry.operation.get_resolution().is_none()
            && let Some(subject) = StatusSubject::from_operation(&entry.operation)
            && let [PaymentStatus::Rejected { position: Some(first), .. }] =
                self.read_statuses([subject].into_iter(), position.height).await?[..]
            && first < position
        {
            return Ok(self.fetch_entry(first).await?.or(Some(entry)));
        }
        Ok(Some(entry))
    }

    async fn fetch_remittance(
        &self,
        position: EntryPosition,
    ) -> Result<Option<Remittance>, ClientError> {
        match self.client.fetch_receipt(position).await {
            Ok(receipt) => Ok(receipt.remittance),
            Err(ClientError::Refused(Refusal::NotAuthorized)) => Ok(None),
            Err(error) if error.is_pruning() => Ok(None),
            Err(error) => Err(error),
        }
    }

    async fn wait_for_resolution(
        &self,
        reservation: EntryPosition,
    ) -> Option<(Entry, EntryPosition)> {
        let receipt = self.client.wait_for_resolution(reservation).await.ok()?;
        let position = receipt.get_position();
        Some((receipt.proof.entry, position))
    }

    async fn sign_request(
        &self,
        operation: Operation,
        remittance: String,
    ) -> Result<Request, ClientError> {
        if !self.client.has_blocking_signer() {
            return self.client.prepare_request(None, operation, remittance.as_bytes());
        }
        let client = self.client.clone();
        let sign_request = move || client.prepare_request(None, operation, remittance.as_bytes());
        match spawn_blocking(sign_request).await.map_err(JoinError::try_into_panic) {
            Ok(result) => result,
            Err(Ok(payload)) => std::panic::resume_unwind(payload),
            // The runtime is shutting down.
            Err(Err(_)) => Err(ClientError::Timeout),
        }
    }

    fn get_signer_failure(&self) -> Option<ClientError> {
        self.client.get_signer_failure().map(ClientError::Signer)
    }

    async fn derive_list_secrets(
        &self,
        bank: BankId,
        list_id: Digest,
    ) -> Result<Vec<Secret>, ClientError> {
        self.client.derive_list_secrets(bank, list_id).await
    }

    async fn encrypt_declaration(
        &self,
        bank: BankId,
        list: ListDeclaration,
    ) -> Result<ListDeclaration, ClientError> {
        self.client.encrypt_declaration(bank, list).await
    }

    async fn read_statuses_before_encryption(
        &self,
        rows: &[Row],
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        let bank = rows[0].payment.from.bank;
        // Such a bank has declared every list, and the declaration shows the form of the references.
        if self.cluster.get_committee().find_replica(bank).is_none() {
            return Ok(Vec::new());
        }
        let Some(PaymentDate::Day(date)) = rows[0].terms.date else { return Ok(Vec::new()) };
        if self.read_plaintext_period(date).await?.is_none() {
            return Ok(Vec::new());
        }
        let subjects = Vec::from_iter(rows.iter().map(Row::create_subject));
        self.client.read_unencrypted_statuses(bank, &subjects).await
    }

    async fn visit_debits(
        &self,
        query: &DebitQuery,
        visit_debit: impl FnMut(&Posting) + Send,
    ) -> Result<(), ClientError> {
        self.scan_statements(query, visit_debit).await
    }

    fn has_content_tag(&self, operation: &Operation, tag: ContentTag) -> bool {
        self.client.has_content_tag(operation, tag)
    }

    async fn submit_request(&self, request: Request) -> Answer {
        self.track_request(request, || {}).await
    }

    async fn track_request(
        &self,
        request: Request,
        on_reservation: impl FnOnce() + Send,
    ) -> Answer {
        let receipt = match self.client.track_outcome(&request, on_reservation).await {
            Settlement::Saved(receipt) => receipt,
            Settlement::NeverExecuted => return Answer::Inconclusive(Rejection::Expired),
            Settlement::Inconclusive(reason) => return Answer::Inconclusive(reason),
            Settlement::Refused(reason) => return Answer::Refused(reason),
            Settlement::Unknown => return Answer::Unknown,
        };
        let (entry, position) = (&receipt.proof.entry, receipt.get_position());
        if let Some(reason) = entry.operation.get_resolution().and_then(|own| own.reason) {
            return Answer::Declined { reason, height: position.height };
        }
        match entry.outcome {
            Outcome::Rejected(reason) => Answer::Rejected { reason, height: position.height },
            _ => Answer::Settled {
                position: receipt.get_first_position().unwrap_or(position),
                is_repeat: entry.is_repeat() || entry.id != request.id,
            },
        }
    }
}
