//! What a run needs from the cluster.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::SystemTime;

use tokio::task::{JoinError, spawn_blocking};
use wulan_client::{
    Client, ClientError, Cluster, ReferenceStatuses, Settlement, tag_idempotent_nonce,
};
use wulan_types::{
    CreditReturn, Currency, Digest, EntryPosition, FINAL_NONCE_TAG, Height, Micros, Outcome,
    Parameters, QueryAnswer, QueryKind, Receipt, Reference, Refusal, Rejection, Request, RequestId,
    ReturnLink, TransactionStatus,
};

use crate::list::{Payment, Row, normalize_message_text};

const MAX_RECEIPT_CHUNK_BYTES: usize = 64 << 20;
/// The receipts in memory at a time. Their sizes are unknown before they arrive, and a request
/// includes its remittance.
pub(crate) const RECEIPT_CHUNK_LENGTH: usize =
    MAX_RECEIPT_CHUNK_BYTES / wulan_types::MAX_REQUEST_BYTES;

/// A transfer that a verified receipt proves settled.
#[derive(Debug, Clone)]
pub struct SettledTransfer {
    pub request_id: RequestId,
    pub payment: Payment,
    /// Release 0.1.0 paid without references.
    pub reference: Option<Reference>,
    pub return_link: Option<ReturnLink>,
}

impl SettledTransfer {
    fn from_receipt(receipt: &Receipt) -> Option<Self> {
        let entry = Some(&receipt.proof.entry).filter(|entry| entry.outcome == Outcome::Settled)?;
        let (from, to, amount) = entry.operation.get_transfer()?;
        let remittance = receipt.remittance.as_ref()?.get_text()?.into();
        let payment = Payment { from, to, amount, remittance };
        Some(Self {
            request_id: entry.id,
            payment,
            reference: entry.operation.get_reference().cloned(),
            return_link: entry.operation.get_return().map(CreditReturn::create_link),
        })
    }
}

/// What became of a request.
#[derive(Debug, Clone, Copy)]
pub enum Answer {
    /// The transfer settled, through this request or an earlier one. `request_id` is that of the
    /// settlement, which the receipt of a repeat lacks.
    Settled {
        position: EntryPosition,
        request_id: Option<RequestId>,
    },
    Rejected {
        reason: Rejection,
        position: EntryPosition,
        ledger_time: Micros,
    },
    /// It expired, or another request used its id. That says nothing about the row.
    NeverExecuted,
    /// A return came too late, and the search for an equal one timed out or reached pruned blocks.
    LateReturn,
    Refused(Refusal),
    Unknown,
}

impl Answer {
    fn from_receipt(receipt: &Receipt) -> Self {
        let (entry, position) = (&receipt.proof.entry, receipt.get_position());
        let ledger_time = receipt.certificate.header.ledger_time;
        match (entry.outcome, receipt.get_first_position()) {
            _ if !entry.is_execution() => Self::NeverExecuted,
            (Outcome::Rejected(reason), _) => Self::Rejected { reason, position, ledger_time },
            (_, Some(position)) => Self::Settled { position, request_id: None },
            (_, None) => Self::Settled { position, request_id: Some(entry.id) },
        }
    }
}

/// [`ClusterLedger`] implements it for a real cluster. Tests inject faults through it.
pub trait Ledger: Clone + Send + Sync + 'static {
    type SignedRequest: Send;

    fn get_cluster_id(&self) -> Digest;

    /// Returns the Unix time that a request gets if it is signed now.
    fn get_time(&self) -> Micros;

    /// Returns the parameters of the genesis.
    fn get_parameters(&self) -> &Parameters;

    fn read_currency(&self) -> impl Future<Output = Result<Option<Currency>, ClientError>> + Send;

    /// Returns the status of each row in the reference table, as f + 1 replicas state it.
    fn read_statuses(
        &self,
        rows: &[Row],
    ) -> impl Future<Output = Result<ReferenceStatuses, ClientError>> + Send;

    /// Like [`Self::read_statuses`], with the recorded rejection of each row, at `min_height` or later.
    fn read_transaction_statuses(
        &self,
        rows: &[Row],
        min_height: Height,
    ) -> impl Future<Output = Result<ReferenceStatuses<TransactionStatus>, ClientError>> + Send;

    /// Omits the `positions` that are pruned, that the key may not read, or that hold no settled transfer.
    fn fetch_transfers(
        &self,
        positions: Vec<EntryPosition>,
    ) -> impl Future<Output = Result<HashMap<EntryPosition, SettledTransfer>, ClientError>> + Send;

    /// Returns whether f + 1 replicas state that the entry at `position` moved none of the key's accounts.
    fn is_entry_foreign(&self, position: EntryPosition) -> impl Future<Output = bool> + Send;

    /// Signs a request for `row`, with `tag` as the upper half of its nonce.
    fn sign_row(
        &self,
        row: Row,
        tag: u32,
    ) -> impl Future<Output = Result<(RequestId, Self::SignedRequest), ClientError>> + Send;

    fn submit_request(&self, request: Self::SignedRequest) -> impl Future<Output = Answer> + Send;

    /// Waits until `request` has expired, and returns its final answer. It does not submit it.
    fn look_up_request(
        &self,
        request: &Request,
    ) -> impl Future<Output = Result<Answer, ClientError>> + Send;
}

/// A client and the cluster that it was created with.
#[derive(Clone)]
pub struct ClusterLedger {
    pub client: Client,
    pub cluster: Arc<Cluster>,
}

pub(crate) fn convert_time(time: SystemTime) -> Micros {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as Micros
}

impl ClusterLedger {
    /// The client has searched only for a return with the same bytes as a late one, but one with
    /// other white space is the same transaction. Returns `None` if no replica shows whether it settled.
    async fn interpret_receipt(
        &self,
        request: &Request,
        amount: u64,
        receipt: &Receipt,
    ) -> Option<Answer> {
        let answer = Answer::from_receipt(receipt);
        let Some(late_return) = receipt.proof.entry.get_late_return() else {
            return Some(answer);
        };
        let get_identity = |other: &CreditReturn| {
            (other.get_original_position(), other.reason, other.transfer.reference.clone())
        };
        let is_match = |other: &CreditReturn| {
            other.transfer.amount == amount && get_identity(other) == get_identity(late_return)
        };
        let search = self.client.find_earlier_return(late_return, receipt.get_position(), is_match);
        let Some(position) = search.await.ok()?.map(|first| first.get_position()) else {
            return Some(answer);
        };
        let first = self.fetch_transfers(vec![position]).await.ok()?.remove(&position)?;
        let is_same = normalize_message_text(&first.payment.remittance)
            == normalize_message_text(&String::from_utf8_lossy(request.get_remittance()));
        Some(if is_same {
            Answer::Settled { position, request_id: Some(first.request_id) }
        } else {
            answer
        })
    }
}

impl Ledger for ClusterLedger {
    /// With the row's amount, which the request for a record replaces by zero.
    type SignedRequest = (Request, u64);

    fn get_cluster_id(&self) -> Digest {
        *self.cluster.get_id()
    }

    fn get_time(&self) -> Micros {
        convert_time(SystemTime::now())
    }

    fn get_parameters(&self) -> &Parameters {
        &self.cluster.get_genesis().parameters
    }

    async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
        self.client.read_currency().await
    }

    fn read_statuses(
        &self,
        rows: &[Row],
    ) -> impl Future<Output = Result<ReferenceStatuses, ClientError>> + Send {
        self.client.read_reference_statuses(rows.iter().map(Row::create_transfer))
    }

    fn read_transaction_statuses(
        &self,
        rows: &[Row],
        min_height: Height,
    ) -> impl Future<Output = Result<ReferenceStatuses<TransactionStatus>, ClientError>> + Send
    {
        self.client.read_transaction_statuses(rows.iter().map(Row::create_transfer), min_height)
    }

    async fn fetch_transfers(
        &self,
        positions: Vec<EntryPosition>,
    ) -> Result<HashMap<EntryPosition, SettledTransfer>, ClientError> {
        let receipts = self.client.fetch_stored_receipts(positions).await?;
        let convert_receipt =
            |(position, receipt)| Some((position, SettledTransfer::from_receipt(&receipt)?));
        Ok(receipts.into_iter().filter_map(convert_receipt).collect())
    }

    async fn is_entry_foreign(&self, position: EntryPosition) -> bool {
        let result = self.client.fetch_receipt(position).await;
        matches!(result, Err(ClientError::Refused(Refusal::NotAuthorized)))
    }

    async fn sign_row(
        &self,
        row: Row,
        tag: u32,
    ) -> Result<(RequestId, Self::SignedRequest), ClientError> {
        let nonce = match u64::from(tag) << u32::BITS {
            nonce if row.has_status_report => nonce | u64::from(FINAL_NONCE_TAG),
            nonce => tag_idempotent_nonce(nonce),
        };
        let (client, amount) = (self.client.clone(), row.payment.amount);
        let sign_request = move || {
            let remittance = row.payment.remittance.as_bytes();
            client.sign_request_with_nonce(nonce, row.create_operation(), remittance)
        };
        let request = if self.client.has_blocking_signer() {
            match spawn_blocking(sign_request).await.map_err(JoinError::try_into_panic) {
                Ok(result) => result?,
                Err(Ok(payload)) => std::panic::resume_unwind(payload),
                // The runtime is shutting down.
                Err(Err(_)) => return Err(ClientError::Timeout),
            }
        } else {
            sign_request()?
        };
        Ok((request.id, (request, amount)))
    }

    async fn submit_request(&self, (request, amount): Self::SignedRequest) -> Answer {
        match self.client.resolve_outcome(&request).await {
            Settlement::Saved(receipt) => self
                .interpret_receipt(&request, amount, &receipt)
                .await
                .unwrap_or(Answer::LateReturn),
            Settlement::Inconclusive(Rejection::ReturnWindowEnded) => Answer::LateReturn,
            Settlement::NeverExecuted | Settlement::Inconclusive(_) => Answer::NeverExecuted,
            Settlement::Refused(reason) => Answer::Refused(reason),
            Settlement::Unknown => Answer::Unknown,
        }
    }

    async fn look_up_request(&self, request: &Request) -> Result<Answer, ClientError> {
        tokio::time::sleep(self.client.get_remaining_validity(request)).await;
        Ok(match self.client.repeat_query(QueryKind::Lookup { id: request.id }).await? {
            QueryAnswer::Receipt(receipt) if receipt.is_result_of(request) => {
                Answer::from_receipt(&receipt)
            }
            _ => Answer::NeverExecuted,
        })
    }
}
