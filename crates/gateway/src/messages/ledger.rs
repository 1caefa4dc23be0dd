//! The cluster as the transactions of one message use it. It batches and limits their queries, so that
//! a large message neither overloads a replica nor delays other messages for long.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use strum::EnumCount;
use tokio::sync::{OnceCell, Semaphore};
use wulan_client::{ClientError, FetchedReceipts};
use wulan_payment_file::iso20022::MessageKind;
use wulan_payment_file::{Answer, ClusterLedger, Ledger};
use wulan_types::{
    AccountId, BankRecord, ContentTag, Currency, Entry, EntryPosition, Height, MAX_ANSWERS,
    MAX_STATUS_SUBJECTS, Micros, Operation, PaymentDate, PaymentStatus, Receipt, RecordCoverage,
    Refusal, Remittance, Request, ReservationAnswer, StatusSubject, TimeZone,
};

use super::batcher::Batcher;
use crate::terminal::Terminal;

/// A replica queues few reads of its disk.
const MAX_CONCURRENT_SEARCHES: usize = 16;
/// Leaves permits for the other messages.
const MAX_MESSAGE_SEARCHES: usize = 12;
const MAX_CONCURRENT_BATCHES: usize = 8;
/// Full queries that precede payments: 64,000 statuses a second at a round trip of 200 ms. They take a
/// sixth of a bank's queue at a replica.
const MAX_STATUS_BATCHES: usize = 128;
/// Each may have a remittance of 128 KiB.
const MAX_BATCH_RECEIPTS: usize = 100;
const MAX_BATCH_HEIGHTS: usize = 100_000;

/// What a replica may search the history for. A query is as slow as its slowest subject, so only
/// subjects of one kind share a batch.
#[derive(Clone, Copy, EnumCount)]
enum SearchKind {
    /// Nothing: the records decide.
    Undated,
    /// A dropped instant record, or the result of an expired payment.
    Standard,
    /// The result of an expired payment.
    Instant,
    /// The copy of a transaction. Most have a record.
    OwnReference,
    /// The original of an enquiry or a recall, which may be any text.
    OriginalReference,
}

impl SearchKind {
    fn from_subject(subject: &StatusSubject, kind: MessageKind) -> Self {
        match subject {
            StatusSubject::Payment { transfer, .. } => match transfer.terms.date {
                None => Self::Undated,
                Some(PaymentDate::Day(_)) => Self::Standard,
                Some(PaymentDate::AcceptedAt(_)) => Self::Instant,
            },
            StatusSubject::List(_) => Self::Undated,
            StatusSubject::Reference(_) if kind.is_transfer() || kind == MessageKind::Return => {
                Self::OwnReference
            }
            StatusSubject::Reference(_) => Self::OriginalReference,
        }
    }
}

/// What the messages of a gateway share.
pub(super) struct SharedQueues {
    terminal: Arc<Terminal>,
    search_permits: Semaphore,
    /// An answer has a deadline, so no other message's search may delay it.
    answer_search_permits: Semaphore,
    statuses: [Batcher<(StatusSubject, Height), PaymentStatus>; SearchKind::COUNT],
    receipts: Batcher<EntryPosition, Result<Option<Receipt>, ClientError>>,
    answers: Batcher<ReservationAnswer, Receipt>,
    /// One ordered read serves all messages that have arrived before it.
    heights: Batcher<(), Height>,
}

impl SharedQueues {
    pub fn new(terminal: Arc<Terminal>) -> Arc<Self> {
        let select_client = || {
            let terminal = terminal.clone();
            move || terminal.select_ledger().client.clone()
        };
        let [select_status_client, select_receipt_client, select_answer_client] =
            [(); 3].map(|()| select_client());
        let read_statuses = move |is_resumable: bool, inputs: Vec<(StatusSubject, Height)>| {
            let (subjects, heights): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
            let (client, height) = (select_status_client(), heights.into_iter().max().unwrap_or(0));
            async move {
                match client.read_first_statuses(&subjects, height).await {
                    // The replicas continue these searches, while other subjects would start anew.
                    Err(ClientError::Timeout | ClientError::Refused(Refusal::Busy))
                        if is_resumable =>
                    {
                        Ok(Vec::new())
                    }
                    result => result,
                }
            }
        };
        let fetch_receipts = move |positions: Vec<EntryPosition>| {
            let client = select_receipt_client();
            async move {
                let FetchedReceipts { receipts, error } =
                    client.fetch_receipts(positions.clone()).await;
                let is_pruned = error.as_ref().is_none_or(ClientError::is_pruning);
                let get_result = |position| match receipts.get(position) {
                    None if !is_pruned => Err(ClientError::Timeout),
                    receipt => Ok(receipt.cloned()),
                };
                Ok(positions.iter().map(get_result).collect())
            }
        };
        let send_answers = move |answers: Vec<ReservationAnswer>| {
            let client = select_answer_client();
            async move { client.answer_reservations(&answers).await }
        };
        let reader = terminal.clone();
        let order_read = move |inputs: Vec<()>| {
            let (ledger, bank) = (reader.select_ledger().clone(), reader.get_bank());
            async move {
                Ok(vec![ledger.order_read(AccountId { bank, number: 0 }).await?; inputs.len()])
            }
        };
        Arc::new(Self {
            terminal,
            search_permits: Semaphore::new(MAX_CONCURRENT_SEARCHES),
            answer_search_permits: Semaphore::new(MAX_CONCURRENT_SEARCHES),
            statuses: std::array::from_fn(|index| {
                let read_statuses = read_statuses.clone();
                let run_batch =
                    move |inputs| read_statuses(index == SearchKind::Standard as usize, inputs);
                let precedes_payments =
                    [SearchKind::Undated as usize, SearchKind::Standard as usize].contains(&index);
                let max_concurrency =
                    if precedes_payments { MAX_STATUS_BATCHES } else { MAX_CONCURRENT_BATCHES };
                Batcher::new(
                    MAX_STATUS_SUBJECTS,
                    [MAX_CONCURRENT_BATCHES, max_concurrency],
                    run_batch,
                )
            }),
            receipts: Batcher::new(MAX_BATCH_RECEIPTS, [MAX_CONCURRENT_BATCHES; 2], fetch_receipts),
            answers: Batcher::new(MAX_ANSWERS, [Semaphore::MAX_PERMITS; 2], send_answers),
            heights: Batcher::new(MAX_BATCH_HEIGHTS, [MAX_CONCURRENT_BATCHES; 2], order_read),
        })
    }
}

struct MessageState {
    queues: Arc<SharedQueues>,
    kind: MessageKind,
    search_permits: Semaphore,
    current_height: OnceCell<Height>,
    banks: OnceCell<Vec<BankRecord>>,
    standard_lifetime: OnceCell<Micros>,
}

#[derive(Clone)]
pub(super) struct MessageLedger(Arc<MessageState>);

impl MessageLedger {
    pub fn new(queues: Arc<SharedQueues>, kind: MessageKind) -> Self {
        let search_permits = Semaphore::new(MAX_MESSAGE_SEARCHES);
        let (current_height, banks, standard_lifetime) = Default::default();
        Self(
            MessageState { queues, kind, search_permits, current_height, banks, standard_lifetime }
                .into(),
        )
    }

    pub fn select_ledger(&self) -> &ClusterLedger {
        self.0.queues.terminal.select_ledger()
    }

    /// Runs a query that may need a replica's disk.
    pub async fn run_search<T>(&self, search: impl Future<Output = T>) -> T {
        let MessageState { queues, kind, search_permits, .. } = &*self.0;
        let shared_permits = match kind {
            MessageKind::Status => &queues.answer_search_permits,
            _ => &queues.search_permits,
        };
        let _permits = (search_permits.acquire().await, shared_permits.acquire().await);
        search.await
    }

    /// It includes the banks without a replica.
    pub async fn read_banks(&self) -> Result<&[BankRecord], ClientError> {
        let read_banks =
            async || Ok(self.select_ledger().client.read_participants().await?.banks.clone());
        self.0.banks.get_or_try_init(read_banks).await.map(Vec::as_slice)
    }

    pub async fn read_standard_lifetime(&self) -> Result<Micros, ClientError> {
        let client = &self.select_ledger().client;
        let read_lifetime = async || Ok(client.read_reference_rules().await?.standard_lifetime_us);
        self.0.standard_lifetime.get_or_try_init(read_lifetime).await.copied()
    }

    /// Returns the height of a read that was ordered after the message arrived. A replica that has
    /// reached it knows every result that the hub had by then.
    pub async fn read_current_height(&self) -> Result<Height, ClientError> {
        let order_read = || self.0.queues.heights.submit_input(());
        self.0.current_height.get_or_try_init(order_read).await.copied()
    }

    /// Like [`Self::fetch_complete_receipt`], but `None` shows that the remittance is pruned.
    pub async fn fetch_retained_receipt(
        &self,
        position: EntryPosition,
    ) -> Result<Option<Receipt>, ClientError> {
        if let Some(receipt) = self.fetch_complete_receipt(position).await? {
            return Ok(Some(receipt));
        }
        let FetchedReceipts { mut receipts, error } =
            self.run_search(self.select_ledger().client.fetch_receipts([position])).await;
        error.filter(|own| !own.is_pruning()).map_or(Ok(receipts.remove(&position)), Err)
    }

    /// Returns the receipt of this bank's row at `position` with its remittance. `None` may also mean that
    /// an earlier block of the same batch is pruned, since a refusal concerns only the first one.
    pub async fn fetch_complete_receipt(
        &self,
        position: EntryPosition,
    ) -> Result<Option<Receipt>, ClientError> {
        self.0.queues.receipts.submit_input(position).await?
    }

    /// Returns the receipt that has ended the reservation, by this answer or otherwise.
    pub async fn send_answer(&self, answer: ReservationAnswer) -> Result<Receipt, ClientError> {
        self.0.queues.answers.submit_input(answer).await
    }
}

impl Ledger for MessageLedger {
    fn get_request_validity(&self) -> Duration {
        self.select_ledger().get_request_validity()
    }

    async fn read_record_coverage(&self) -> Result<RecordCoverage, ClientError> {
        Ok(self.0.queues.terminal.get_record_coverage())
    }

    async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
        self.select_ledger().read_currency().await
    }

    async fn read_time_zone(&self) -> Result<TimeZone, ClientError> {
        let settings = self.0.queues.terminal.read_settings().await;
        Ok(settings.or(Err(ClientError::Timeout))?.rules.time_zone.clone())
    }

    /// The hub knew of no later result when it sent the message.
    async fn order_read(&self, _: AccountId) -> Result<Height, ClientError> {
        self.read_current_height().await
    }

    fn read_statuses(
        &self,
        subjects: impl Iterator<Item = StatusSubject> + Send,
        min_height: Height,
    ) -> impl Future<Output = Result<Vec<PaymentStatus>, ClientError>> + Send {
        let submit_subject = |subject| {
            let kind = SearchKind::from_subject(&subject, self.0.kind);
            self.0.queues.statuses[kind as usize].submit_input((subject, min_height))
        };
        try_join_all(Vec::from_iter(subjects.map(submit_subject)))
    }

    async fn fetch_payment(&self, position: EntryPosition) -> Result<Option<Entry>, ClientError> {
        self.run_search(self.select_ledger().fetch_payment(position)).await
    }

    async fn fetch_remittance(
        &self,
        position: EntryPosition,
    ) -> Result<Option<Remittance>, ClientError> {
        Ok(self.fetch_complete_receipt(position).await?.and_then(|own| own.remittance))
    }

    async fn wait_for_resolution(
        &self,
        reservation: EntryPosition,
    ) -> Option<(Entry, EntryPosition)> {
        self.select_ledger().wait_for_resolution(reservation).await
    }

    async fn sign_request(
        &self,
        operation: Operation,
        remittance: String,
    ) -> Result<Request, ClientError> {
        self.select_ledger().sign_request(operation, remittance).await
    }

    async fn submit_request(&self, request: Request) -> Answer {
        self.select_ledger().submit_request(request).await
    }

    fn has_content_tag(&self, operation: &Operation, tag: ContentTag) -> bool {
        self.select_ledger().has_content_tag(operation, tag)
    }
}
