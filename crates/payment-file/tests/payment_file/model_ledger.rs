//! A reference table with outages, on tokio's paused clock.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};
use wulan_client::{ClientError, ReferenceStatuses};
use wulan_payment_file::{Answer, Ledger, Row, SettledTransfer};
use wulan_types::{
    Currency, Digest, EntryPosition, Micros, PublicKey, ReferenceStatus, Refusal, Rejection,
    Request, RequestId, SECOND,
};

pub const WINDOW: Duration = Duration::from_secs(7 * 86_400);
const VALIDITY: Micros = 30 * SECOND;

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
    pub currency: Option<Currency>,
    random: ChaCha8Rng,
    start: (Instant, SystemTime),
}

impl State {
    pub fn get_system_time(&self) -> SystemTime {
        self.start.1 + self.start.0.elapsed()
    }

    fn get_time(&self) -> Micros {
        self.get_system_time().duration_since(SystemTime::UNIX_EPOCH).unwrap().as_micros() as Micros
    }

    fn get_status(&self, row: &Row) -> ReferenceStatus {
        let holds_reference = |transfer: &SettledTransfer| {
            transfer.reference.as_ref() == Some(&row.reference)
                && self.get_time() < transfer.request_id.created_at + WINDOW.as_micros() as Micros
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
        let create_rejection = |reason| Answer::Rejected { reason, position, ledger_time };
        match self.get_status(&row) {
            _ if ledger_time > request_id.created_at + VALIDITY => Answer::NeverExecuted,
            ReferenceStatus::Settled(position) => Answer::Settled { position, request_id: None },
            ReferenceStatus::Conflict(_) => create_rejection(Rejection::ReferenceConflict),
            _ if row.payment.amount > self.max_amount => {
                create_rejection(Rejection::InsufficientFunds)
            }
            ReferenceStatus::Unused => {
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
            currency: None,
            random: ChaCha8Rng::seed_from_u64(seed),
            start: (Instant::now(), SystemTime::now()),
        })))
    }

    async fn delay_message(&self) {
        let delay_ms = self.0.lock().random.random_range(1..50);
        sleep(Duration::from_millis(delay_ms)).await;
    }
}

impl Ledger for ModelLedger {
    fn get_cluster_id(&self) -> Digest {
        self.0.lock().cluster_id
    }

    fn get_time(&self) -> Micros {
        self.0.lock().get_time()
    }

    fn get_expiry(&self, created_at: Micros) -> Micros {
        created_at + VALIDITY
    }

    async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
        Ok(self.0.lock().currency)
    }

    async fn read_statuses(&self, rows: &[Row]) -> Result<ReferenceStatuses, ClientError> {
        let mut state = self.0.lock();
        if state.draw_fault(0.1) {
            return Err(ClientError::Timeout);
        }
        // A replica that lags or lies reports a used reference as unused.
        let is_false = state.draw_fault(0.3);
        let get_status =
            |row| if is_false { ReferenceStatus::Unused } else { state.get_status(row) };
        Ok(ReferenceStatuses { window: WINDOW, statuses: rows.iter().map(get_status).collect() })
    }

    async fn fetch_transfers(
        &self,
        positions: Vec<EntryPosition>,
    ) -> Result<HashMap<EntryPosition, SettledTransfer>, ClientError> {
        let mut state = self.0.lock();
        if state.draw_fault(0.2) {
            return Err(ClientError::Timeout);
        }
        let is_supplied = |position| state.has_receipts && positions.contains(position);
        Ok(state
            .settlements
            .iter()
            .filter(|(position, _)| is_supplied(position))
            .cloned()
            .collect())
    }

    async fn submit_row(&self, row: Row, tag: u32) -> Result<(RequestId, Answer), ClientError> {
        let nonce = u64::from(tag) << u32::BITS | self.0.lock().requests.len() as u64;
        let id = RequestId { terminal: PublicKey::default(), created_at: self.get_time(), nonce };
        self.0.lock().requests.push((id, row.clone()));
        self.0.lock().delayed_requests.push((id, row.clone()));
        self.delay_message().await;
        for answer in [Answer::Refused(Refusal::UnknownTerminal), Answer::Unknown] {
            if self.0.lock().draw_fault(0.3) {
                return Ok((id, answer));
            }
        }
        self.0.lock().delayed_requests.retain(|(other, _)| *other != id);
        if self.0.lock().draw_fault(0.2) {
            return Ok((id, Answer::NeverExecuted));
        }
        let answer = self.0.lock().execute_request(id, row);
        self.delay_message().await;
        Ok((id, if self.0.lock().draw_fault(0.5) { Answer::Unknown } else { answer }))
    }

    async fn look_up_request(&self, _: &Request) -> Result<Answer, ClientError> {
        Ok(Answer::NeverExecuted)
    }
}
