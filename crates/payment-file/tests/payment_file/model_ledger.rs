//! A reference table with outages and one lying replica of four, on tokio's paused clock.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};
use wulan_client::{ClientError, ReferenceStatuses};
use wulan_payment_file::{Answer, Ledger, Row, SettledTransfer};
use wulan_types::{
    Currency, Digest, EntryPosition, Height, Micros, Parameters, PublicKey, RecordedRejection,
    Reference, ReferenceLimits, ReferenceStatus, Refusal, Rejection, Request, RequestId, SECOND,
    TransactionStatus,
};

pub const WINDOW: Duration = Duration::from_secs(7 * 86_400);
const VALIDITY: Micros = 30 * SECOND;
/// How far ledger time can be behind the terminal's clock at a settlement.
const MAX_LAG: Micros = 5 * SECOND;

pub fn is_payable(Row { payment, .. }: &Row) -> bool {
    payment.amount > 0 && payment.from != payment.to
}

pub struct State {
    pub cluster_id: Digest,
    pub settlements: Vec<(EntryPosition, SettledTransfer)>,
    /// Every request that was signed.
    pub requests: Vec<(RequestId, Row)>,
    /// The requests without an answer that can still execute.
    pub delayed_requests: Vec<(RequestId, Row)>,
    /// The probability that a request or a query gets no final answer.
    pub fault_probability: f64,
    /// Larger amounts are rejected.
    pub max_amount: u64,
    pub has_receipts: bool,
    /// The entries that the key may not read.
    pub foreign_positions: Vec<EntryPosition>,
    pub is_suspended: bool,
    /// False before rules version 4.
    pub records_rejections: bool,
    /// Whether a query precedes every recorded rejection, as if those deliveries were concurrent.
    pub hides_rejections: bool,
    /// Whether a conflict gets another code, as that of a return can.
    pub masks_conflicts: bool,
    pub currency: Option<Currency>,
    /// Whether the first replica to answer states a false window and false statuses.
    pub has_liar: bool,
    pub signing_delay: Duration,
    /// How long a request waits for its execution.
    pub execution_delay: Duration,
    /// The least time between two executions. A request backs off until it is admitted or expires.
    pub admission_interval: Duration,
    admitted_at: Option<Instant>,
    limits: ReferenceLimits,
    replaced_windows: Vec<(Micros, Micros)>,
    /// A settlement that a test has inserted expires one [`WINDOW`] after the start.
    expiries: HashMap<RequestId, Micros>,
    /// The recorded rejections of transactions.
    rejections: HashMap<Reference, RecordedRejection>,
    random: ChaCha8Rng,
    /// Separate, so that the lag does not change a seed's faults.
    lag_random: ChaCha8Rng,
    start: (Instant, SystemTime),
}

impl State {
    pub fn get_system_time(&self) -> SystemTime {
        self.start.1 + self.start.0.elapsed()
    }

    pub fn get_time(&self) -> Micros {
        self.get_system_time().duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros() as Micros
    }

    pub fn set_window(&mut self, window: Duration) {
        self.replaced_windows.push((self.limits.window_us, self.get_time()));
        self.limits.window_us = window.as_micros() as Micros;
    }

    /// Returns the time until the reference of the latest settlement expires.
    pub fn get_remaining_window(&self) -> Duration {
        let expiry = self.settlements.last().map_or(0, |(_, transfer)| self.get_expiry(transfer));
        Duration::from_micros(expiry.saturating_sub(self.get_time()))
    }

    fn get_expiry(&self, transfer: &SettledTransfer) -> Micros {
        self.expiries.get(&transfer.request_id).copied().unwrap_or_else(|| {
            (self.start.1 + WINDOW).duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros()
                as Micros
        })
    }

    fn admit_request(&mut self) -> bool {
        let is_admitted =
            self.admitted_at.is_none_or(|time| time.elapsed() >= self.admission_interval);
        if is_admitted {
            self.admitted_at = Some(Instant::now());
        }
        is_admitted
    }

    fn invent_answer(&mut self, row_count: usize) -> (Micros, Vec<ReferenceStatus>) {
        let position = EntryPosition {
            height: 1_000 + self.random.random_range(0..=self.settlements.len() as u64),
            index: 0,
        };
        let statuses = [
            ReferenceStatus::Unused,
            ReferenceStatus::Settled(position),
            ReferenceStatus::Conflict(position),
        ];
        let window_us = if self.random.random() { 0 } else { Micros::MAX };
        (window_us, vec![statuses[self.random.random_range(0..3)]; row_count])
    }

    fn get_status(&self, row: &Row) -> ReferenceStatus {
        let holds_reference = |transfer: &SettledTransfer| {
            transfer.reference.as_ref() == Some(&row.reference)
                && self.get_time() <= self.get_expiry(transfer)
        };
        match self.settlements.iter().find(|(_, transfer)| holds_reference(transfer)) {
            Some((position, transfer)) if transfer.payment == row.payment => {
                ReferenceStatus::Settled(*position)
            }
            Some((position, _)) => ReferenceStatus::Conflict(*position),
            None => ReferenceStatus::Unused,
        }
    }

    fn execute_request(&mut self, request_id: RequestId, row: Row) -> Answer {
        let position = EntryPosition { height: 1_000 + self.settlements.len() as u64, index: 0 };
        let ledger_time = self.get_time();
        let (status, expires_at) = (self.get_status(&row), ledger_time + self.limits.window_us);
        self.rejections.retain(|_, record| record.expires_at >= ledger_time);
        let recorded =
            self.rejections.get(&row.reference).filter(|_| row.has_status_report).copied();
        let mut create_rejection = |reason| {
            if row.has_status_report && self.records_rejections {
                self.rejections.insert(
                    row.reference.clone(),
                    RecordedRejection {
                        reason,
                        position,
                        expires_at,
                        window_us: self.limits.window_us,
                    },
                );
            }
            Answer::Rejected { reason, position, ledger_time }
        };
        match status {
            _ if ledger_time > request_id.created_at + VALIDITY => Answer::NeverExecuted,
            ReferenceStatus::Settled(position) => Answer::Settled { position, request_id: None },
            _ if recorded.is_some_and(|record| !record.reason.implies_settlement())
                && row.payment.from == row.payment.to =>
            {
                create_rejection(Rejection::SameAccount)
            }
            _ if recorded.is_some() => create_rejection(recorded.unwrap().reason),
            _ if self.is_suspended => {
                Answer::Rejected { reason: Rejection::BankSuspended, position, ledger_time }
            }
            ReferenceStatus::Conflict(_) if self.masks_conflicts && is_payable(&row) => {
                create_rejection(Rejection::ReturnExceedsOriginal)
            }
            ReferenceStatus::Conflict(_) => create_rejection(Rejection::ReferenceConflict),
            _ if row.payment.amount == 0 => {
                let reason = Rejection::decode_renewal_tag((request_id.nonce >> u32::BITS) as u32);
                create_rejection(reason.unwrap_or(Rejection::InvalidAmount))
            }
            _ if row.payment.from == row.payment.to => create_rejection(Rejection::SameAccount),
            _ if row.payment.amount > self.max_amount => {
                create_rejection(Rejection::InsufficientFunds)
            }
            ReferenceStatus::Unused => {
                let settled_at = ledger_time - self.lag_random.random_range(0..MAX_LAG);
                self.expiries.insert(request_id, settled_at + self.limits.window_us);
                let (payment, reference) = (row.payment, Some(row.reference));
                self.settlements.push((
                    position,
                    SettledTransfer { request_id, payment, reference, return_link: None },
                ));
                Answer::Settled { position, request_id: Some(request_id) }
            }
        }
    }

    pub fn execute_delayed_requests(&mut self) {
        for (id, row) in std::mem::take(&mut self.delayed_requests) {
            self.execute_request(id, row);
        }
    }

    fn draw_fault(&mut self, weight: f64) -> bool {
        self.random.random_bool(weight * self.fault_probability)
    }
}

#[derive(Clone)]
pub struct ModelLedger(pub Arc<Mutex<State>>);

impl ModelLedger {
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(State {
            cluster_id: Digest::default(),
            settlements: Vec::new(),
            requests: Vec::new(),
            delayed_requests: Vec::new(),
            fault_probability: 0.0,
            max_amount: 5_000,
            has_receipts: true,
            foreign_positions: Vec::new(),
            is_suspended: false,
            records_rejections: true,
            hides_rejections: false,
            masks_conflicts: false,
            currency: None,
            has_liar: false,
            signing_delay: Duration::ZERO,
            execution_delay: Duration::ZERO,
            admission_interval: Duration::ZERO,
            admitted_at: None,
            limits: ReferenceLimits { window_us: WINDOW.as_micros() as Micros, capacity: u32::MAX },
            replaced_windows: Vec::new(),
            expiries: HashMap::new(),
            rejections: HashMap::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            lag_random: ChaCha8Rng::seed_from_u64(!seed),
            start: (Instant::now(), SystemTime::now()),
        })))
    }

    async fn delay_message(&self) {
        let delay_ms = self.0.lock().random.random_range(1..50);
        sleep(Duration::from_millis(delay_ms)).await;
    }
}

impl Ledger for ModelLedger {
    type SignedRequest = (RequestId, Row);

    fn get_cluster_id(&self) -> Digest {
        self.0.lock().cluster_id
    }

    fn get_time(&self) -> Micros {
        self.0.lock().get_time()
    }

    fn get_parameters(&self) -> &Parameters {
        static PARAMETERS: LazyLock<Parameters> =
            LazyLock::new(|| Parameters { validity_after_us: VALIDITY, ..Parameters::default() });
        &PARAMETERS
    }

    async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
        Ok(self.0.lock().currency)
    }

    async fn read_statuses(&self, rows: &[Row]) -> Result<ReferenceStatuses, ClientError> {
        let mut state = self.0.lock();
        if state.draw_fault(0.1) {
            return Err(ClientError::Timeout);
        }
        let replaced_windows = state.replaced_windows.iter().copied();
        let window_us = replaced_windows
            .map(|(window_us, time)| window_us.max(state.get_time().saturating_sub(time)))
            .fold(state.limits.window_us, u64::min);
        // Replicas that lag report a used reference as unused.
        let is_false = state.draw_fault(0.3);
        let get_status =
            |row| if is_false { ReferenceStatus::Unused } else { state.get_status(row) };
        let mut answers = vec![(window_us, Vec::from_iter(rows.iter().map(get_status))); 4];
        if state.has_liar {
            answers[0] = state.invent_answer(rows.len());
        }
        let answers: Vec<_> =
            answers.iter().map(|(window_us, statuses)| (*window_us, &statuses[..])).collect();
        let combine_first = |count| ReferenceStatuses::combine_answers(&answers[..count], 2, true);
        Ok((1..=4).find_map(combine_first).unwrap())
    }

    async fn read_transaction_statuses(
        &self,
        rows: &[Row],
        min_height: Height,
    ) -> Result<ReferenceStatuses<TransactionStatus>, ClientError> {
        let ReferenceStatuses { window, mut statuses } = self.read_statuses(rows).await?;
        let state = self.0.lock();
        if min_height > 0 {
            statuses = rows.iter().map(|row| state.get_status(row)).collect();
        }
        let add_rejection = |(row, settlement): (&Row, ReferenceStatus)| {
            // The state of replicas that lag behind a settlement has no later record either.
            let is_current = settlement == state.get_status(row) && !state.hides_rejections;
            let rejection = (state.rejections.get(&row.reference).copied())
                .filter(|record| is_current && record.expires_at >= state.get_time())
                .map(|record| RecordedRejection { window_us: state.limits.window_us, ..record });
            TransactionStatus { settlement, rejection }
        };
        Ok(ReferenceStatuses {
            window,
            statuses: rows.iter().zip(statuses).map(add_rejection).collect(),
        })
    }

    async fn fetch_transfers(
        &self,
        positions: Vec<EntryPosition>,
    ) -> Result<HashMap<EntryPosition, SettledTransfer>, ClientError> {
        let max_bytes = positions.len() * wulan_types::MAX_REQUEST_BYTES;
        assert!(max_bytes <= 64 << 20, "the receipts may take {max_bytes} bytes");
        let mut state = self.0.lock();
        if state.draw_fault(0.2) {
            return Err(ClientError::Timeout);
        }
        let is_supplied = |position| {
            state.has_receipts
                && positions.contains(position)
                && !state.foreign_positions.contains(position)
        };
        Ok(state
            .settlements
            .iter()
            .filter(|(position, _)| is_supplied(position))
            .cloned()
            .collect())
    }

    async fn is_entry_foreign(&self, position: EntryPosition) -> bool {
        let state = self.0.lock();
        state.has_receipts && state.foreign_positions.contains(&position)
    }

    async fn sign_row(
        &self,
        row: Row,
        tag: u32,
    ) -> Result<(RequestId, Self::SignedRequest), ClientError> {
        let delay = self.0.lock().signing_delay;
        if !delay.is_zero() {
            sleep(delay).await;
        }
        let nonce = u64::from(tag) << u32::BITS | self.0.lock().requests.len() as u64;
        let id = RequestId { terminal: PublicKey::default(), created_at: self.get_time(), nonce };
        self.0.lock().requests.push((id, row.clone()));
        Ok((id, (id, row)))
    }

    async fn submit_request(&self, (id, row): Self::SignedRequest) -> Answer {
        self.0.lock().delayed_requests.push((id, row.clone()));
        let delay = self.0.lock().execution_delay;
        sleep(delay).await;
        self.delay_message().await;
        let mut backoff = Duration::from_millis(20);
        while !self.0.lock().admit_request() {
            if self.get_time() > id.created_at + VALIDITY + 15 * SECOND {
                return Answer::Unknown;
            }
            sleep(backoff).await;
            self.delay_message().await;
            backoff = (2 * backoff).min(Duration::from_secs(1));
        }
        for answer in [Answer::Refused(Refusal::UnknownTerminal), Answer::Unknown] {
            if self.0.lock().draw_fault(0.3) {
                return answer;
            }
        }
        self.0.lock().delayed_requests.retain(|(other, _)| *other != id);
        if self.0.lock().draw_fault(0.2) {
            return Answer::NeverExecuted;
        }
        let answer = self.0.lock().execute_request(id, row);
        self.delay_message().await;
        if self.0.lock().draw_fault(0.5) { Answer::Unknown } else { answer }
    }

    async fn look_up_request(&self, request: &Request) -> Result<Answer, ClientError> {
        let state = self.0.lock();
        let settlement = state.settlements.iter().find(|(_, paid)| paid.request_id == request.id);
        Ok(settlement.map_or(Answer::NeverExecuted, |&(position, _)| Answer::Settled {
            position,
            request_id: Some(request.id),
        }))
    }
}
