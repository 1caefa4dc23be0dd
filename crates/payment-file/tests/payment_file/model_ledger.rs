//! The real ledger, behind a model of the client and the replicas.
//!
//! The client verifies receipts and compares f + 1 answers. What one lying replica can still do is in
//! [`Fault`] and [`State::lag_block_count`].

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};
use wulan_client::{ClientError, Secret};
use wulan_ledger::RecordStatus;
use wulan_payment_file::{Answer, DebitQuery, Ledger, Row};
use wulan_types::testing::{TestCluster, create_header};
use wulan_types::*;

pub const START_DATE: &str = "2027-01-10";
/// Noon of that date.
const START_TIME: Micros = 1_799_582_400 * SECOND;
const LATENCY: Duration = Duration::from_millis(10);
pub const VALIDITY: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy)]
pub enum Fault {
    LostRequest,
    LostReceipt,
    /// The liar refuses the request, and submits it after this delay.
    FalseRefusal(Duration),
}

pub struct State {
    pub currency: Option<Currency>,
    /// Confirms each declaration without recording it, as a control for the tests.
    pub ignores_declarations: bool,
    pub signing_delay: Duration,
    pub admission_interval: Duration,
    /// How long bank 1 takes to answer its next credits, as if it reserved them.
    pub answer_delays: VecDeque<Duration>,
    /// The next payment gets a recorded rejection, and is reported as declined with this reason.
    pub decline_reason: Option<ReturnReason>,
    /// Those of the next requests.
    pub faults: VecDeque<Option<Fault>>,
    /// The liar confirms the statuses of a correct replica that is this far behind.
    pub lag_block_count: usize,
    /// The liar is the bank's own replica, and calls every plain reference unused.
    pub denies_plain_references: bool,
    /// No replica supplies the blocks up to this one.
    pub pruned_height: Height,
    /// Statements still cover the pruned blocks.
    pub has_archives: bool,
    /// One for each block, from height 1, with its ledger time.
    pub entries: Vec<(Micros, Request, Entry)>,
    cluster: TestCluster,
    ledger: wulan_ledger::Ledger,
    lagging_ledger: wulan_ledger::Ledger,
    lagging_height: usize,
    started_at: Instant,
    admitted_at: Instant,
    last_created_at: Micros,
}

fn execute_block(
    ledger: &mut wulan_ledger::Ledger,
    height: usize,
    time: Micros,
    request: &Request,
) -> Entry {
    let execution = ledger.execute_block(height as Height, time, [request].into_iter()).unwrap();
    ledger.commit_block();
    execution.entries[0].clone()
}

impl State {
    pub fn get_time(&self) -> Micros {
        START_TIME + self.started_at.elapsed().as_micros() as Micros
    }

    fn admit_request(&mut self) -> bool {
        let is_admitted = self.admitted_at.elapsed() >= self.admission_interval;
        if is_admitted {
            self.admitted_at = Instant::now();
        }
        is_admitted
    }

    fn sign_operation(&mut self, role: &str, operation: Operation, remittance: &str) -> Request {
        self.last_created_at = self.get_time().max(self.last_created_at + 1);
        let (signer, cluster_id) =
            (self.cluster.create_signer(role, 0, 0), &self.cluster.committee.cluster_id);
        Request::sign(&*signer, cluster_id, self.last_created_at, operation, remittance.as_bytes())
            .unwrap()
    }

    /// Executes `operation` as another program of the bank would.
    pub fn execute_operation(&mut self, operation: Operation, remittance: &str) -> Answer {
        let request = self.sign_operation("terminal", operation, remittance);
        self.execute_request(request)
    }

    pub fn get_committee(&self) -> &Committee {
        &self.cluster.committee
    }

    /// Pays from account 1-1 to 0-1, and returns the receipt unless the credit is rejected.
    pub fn receive_credit(&mut self, amount: u64, uetr: &str) -> Option<Receipt> {
        self.receive_credit_at(1, amount, uetr)
    }

    /// Like [`Self::receive_credit`], between the accounts with `number`.
    pub fn receive_credit_at(&mut self, number: u32, amount: u64, uetr: &str) -> Option<Receipt> {
        let [to, from] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number });
        let operation = Operation::create_transfer(from, to, amount, uetr.parse().ok(), b"");
        self.last_created_at = self.get_time().max(self.last_created_at + 1);
        let (signer, committee) =
            (self.cluster.create_signer("terminal", 1, 0), self.get_committee());
        let request =
            Request::sign(&*signer, &committee.cluster_id, self.last_created_at, operation, b"");
        let Answer::Settled { position, .. } = self.execute_request(request.unwrap()) else {
            return None;
        };
        let (ledger_time, _, entry) = self.entries.last()?.clone();
        let entries = [entry.clone()];
        let header = BlockHeader { ledger_time, ..create_header(position.height, &entries) };
        let sign_header =
            |id| (id, self.cluster.create_keyring(id).sign_value(header.clone()).signature);
        let certificate =
            BlockCertificate { signatures: (0..2).map(sign_header).collect(), header };
        let proof = EntryProof { entry, index: 0, path: MerkleTree::new(&entries).create_path(0) };
        Some(Receipt::new(proof, certificate))
    }

    pub fn set_frozen(&mut self, number: u32, is_frozen: bool) {
        let action =
            BankAction::SetFrozen { account: AccountId { bank: BankId(0), number }, is_frozen };
        let request = self.sign_operation("admin", Operation::Bank(action.into()), "");
        assert!(matches!(self.execute_request(request), Answer::Settled { .. }));
    }

    pub fn apply_proposal(&mut self, action: ConsortiumAction) {
        let (created_at, nonce) = (Some(self.get_time()), self.entries.len() as u64);
        let proposal = ConsortiumProposal { created_at, action, nonce, expires_at: Micros::MAX };
        let digest = proposal.compute_digest(&self.cluster.committee.cluster_id);
        let approvals = Vec::from_iter((0..3).map(|bank| {
            let admin = self.cluster.create_signer("admin", bank, 0);
            Approval { key: admin.get_public_key(), signature: admin.sign_digest(&digest) }
        }));
        let operation = Operation::Consortium(ConsortiumRequest { proposal, approvals }.into());
        let request = self.sign_operation("admin", operation, "");
        assert!(matches!(self.execute_request(request), Answer::Settled { .. }));
    }

    /// Lets the next statuses come from another replica, which lacks `block_count` blocks.
    pub fn select_lagging_replica(&mut self, block_count: usize) {
        self.lagging_ledger = wulan_ledger::Ledger::from_genesis(&self.cluster.genesis);
        (self.lagging_height, self.lag_block_count) = (0, block_count);
    }

    /// Records a rejection of the payment of `request`, as a decline does.
    fn decline_payment(&mut self, request: &Request, reason: ReturnReason) -> Answer {
        let terms = request.operation.get_terms();
        let terms = PaymentTerms { is_rejection_final: true, ..terms };
        let number = request.operation.get_payer().unwrap().number;
        self.set_frozen(number, true);
        self.execute_operation(request.operation.clone().with_terms(terms), "");
        let height = self.entries.len() as Height;
        self.set_frozen(number, false);
        Answer::Declined { reason, height }
    }

    pub fn list_entries(&self) -> impl Iterator<Item = (EntryPosition, Micros, &Entry)> {
        (1..)
            .zip(&self.entries)
            .map(|(height, (time, _, entry))| (EntryPosition { height, index: 0 }, *time, entry))
    }

    fn execute_request(&mut self, request: Request) -> Answer {
        let (height, time) = (self.entries.len() + 1, self.get_time());
        if time > request.id.created_at + VALIDITY.as_micros() as Micros {
            return Answer::Inconclusive(Rejection::Expired);
        }
        if self.ignores_declarations && matches!(request.operation, Operation::DeclareList(_)) {
            let position = EntryPosition { height: height as Height - 1, index: 0 };
            return Answer::Settled { position, is_repeat: false };
        }
        let entry = execute_block(&mut self.ledger, height, time, &request);
        self.entries.push((time, request, entry.clone()));
        let position = EntryPosition { height: height as Height, index: 0 };
        match (entry.get_inconclusive_rejection(), entry.outcome) {
            (Some(reason), _) => Answer::Inconclusive(reason),
            (_, Outcome::Rejected(reason)) => Answer::Rejected { reason, height: position.height },
            (_, Outcome::AlreadySettled { height, index }) => {
                Answer::Settled { position: EntryPosition { height, index }, is_repeat: true }
            }
            _ => Answer::Settled { position, is_repeat: entry.is_repeat() },
        }
    }

    fn find_status(&self, subject: StatusSubject) -> PaymentStatus {
        let access =
            Access { bank: BankId(0), is_admin: false, permissions: Permissions::UNRESTRICTED };
        let lookup = self.lagging_ledger.look_up_status(access, subject, self.get_time()).unwrap();
        let (times, transfer) =
            match (lookup.find_status(&Default::default()).unwrap(), lookup.subject) {
                (RecordStatus::Known(PaymentStatus::Unused), StatusSubject::Reference(own)) => {
                    return self.find_latest_verdict(&own);
                }
                (RecordStatus::Known(status), _) => return status,
                (RecordStatus::Expired(times), StatusSubject::Payment { transfer, .. }) => {
                    (times, transfer)
                }
                _ => return PaymentStatus::Expired,
            };
        let operation = Operation::ReferencedTransfer(transfer.into());
        let is_repeat = |first: PaymentView| operation.view_payment().unwrap().is_repeat_of(&first);
        let verdict =
            self.list_entries().skip(self.pruned_height as usize).find(|(_, time, entry)| {
                times.contains(time)
                    && entry.is_verdict()
                    && entry.operation.view_payment().is_some_and(is_repeat)
            });
        verdict.map_or(PaymentStatus::Expired, convert_verdict)
    }

    fn find_latest_verdict(&self, reference: &Reference) -> PaymentStatus {
        let entries = self.list_entries().take(self.lagging_height);
        let verdicts = entries.skip(self.pruned_height as usize).filter(|(.., entry)| {
            entry.is_verdict()
                && entry.outcome != Outcome::Rejected(Rejection::ReferenceConflict)
                && entry.operation.get_reference() == Some(reference)
                && entry.operation.get_payer().is_some_and(|own| own.bank == BankId(0))
        });
        verdicts.last().map_or(PaymentStatus::Unused, convert_verdict)
    }
}

fn convert_verdict((position, _, entry): (EntryPosition, Micros, &Entry)) -> PaymentStatus {
    match entry.outcome {
        Outcome::Rejected(reason) => PaymentStatus::Rejected { reason, position: Some(position) },
        Outcome::AlreadySettled { height, index } => {
            PaymentStatus::Settled(EntryPosition { height, index })
        }
        _ => PaymentStatus::Settled(position),
    }
}

/// The cluster, and the generations of the terminal's tag keys, latest first. Without any, the cluster
/// does not encrypt.
#[derive(Clone)]
pub struct ModelLedger(pub Arc<Mutex<State>>, pub Vec<u16>);

impl ModelLedger {
    pub fn new() -> Self {
        let cluster = TestCluster::new(4);
        let state = State {
            currency: None,
            ignores_declarations: false,
            signing_delay: Duration::ZERO,
            admission_interval: Duration::ZERO,
            answer_delays: VecDeque::new(),
            decline_reason: None,
            faults: VecDeque::new(),
            lag_block_count: 0,
            denies_plain_references: true,
            pruned_height: 0,
            has_archives: true,
            entries: Vec::new(),
            ledger: wulan_ledger::Ledger::from_genesis(&cluster.genesis),
            lagging_ledger: wulan_ledger::Ledger::from_genesis(&cluster.genesis),
            lagging_height: 0,
            cluster,
            started_at: Instant::now(),
            admitted_at: Instant::now(),
            last_created_at: 0,
        };
        Self(Arc::new(Mutex::new(state)), Vec::new())
    }

    /// Compares a declaration under another tag key, as the client does.
    fn resolve_status(&self, subject: &StatusSubject, status: PaymentStatus) -> PaymentStatus {
        let (StatusSubject::List(list), PaymentStatus::OtherRule(recorded)) = (subject, status)
        else {
            return status;
        };
        let is_recorded_rule = |&generation: &u16| {
            ContentRule::LIST_ROWS.add_generation(generation) == Some(recorded.rule)
        };
        let has_key = !recorded.rule.is_keyed() || self.1.iter().any(is_recorded_rule);
        recorded.resolve_status(has_key && recorded.content == list.rows.digest.into())
    }

    pub fn compute_paid_total(&self) -> u64 {
        let state = self.0.lock();
        let settlements =
            state.list_entries().filter(|(.., entry)| entry.outcome == Outcome::Settled);
        settlements
            .filter_map(|(.., entry)| entry.operation.get_transfer())
            .map(|(.., amount)| amount)
            .sum()
    }
}

impl Ledger for ModelLedger {
    fn get_request_validity(&self) -> Duration {
        VALIDITY
    }

    async fn read_currency(&self) -> Result<Option<Currency>, ClientError> {
        Ok(self.0.lock().currency)
    }

    async fn read_statuses(
        &self,
        subjects: impl Iterator<Item = StatusSubject> + Send,
        min_height: Height,
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        sleep(LATENCY).await;
        let state = &mut *self.0.lock();
        let height =
            state.entries.len().saturating_sub(state.lag_block_count).max(min_height as usize);
        while state.lagging_height < height {
            let (time, request, _) = &state.entries[state.lagging_height];
            state.lagging_height += 1;
            execute_block(&mut state.lagging_ledger, state.lagging_height, *time, request);
        }
        Ok(subjects.map(|own| self.resolve_status(&own, state.find_status(own.clone()))).collect())
    }

    async fn derive_list_secrets(
        &self,
        _: BankId,
        list_id: Digest,
    ) -> Result<Vec<Secret>, ClientError> {
        let derive_secret =
            |generation| Secret(hash_value("list-secret", &(generation, list_id)).0);
        Ok(self.1.iter().map(derive_secret).collect())
    }

    async fn read_statuses_before_encryption(
        &self,
        rows: &[Row],
    ) -> Result<Vec<PaymentStatus>, ClientError> {
        if self.0.lock().denies_plain_references {
            return Ok(vec![PaymentStatus::Unused; rows.len()]);
        }
        self.read_statuses(rows.iter().map(Row::create_subject), 0).await
    }

    async fn visit_debits(
        &self,
        query: &DebitQuery,
        mut visit_debit: impl FnMut(&Posting) + Send,
    ) -> Result<(), ClientError> {
        sleep(LATENCY).await;
        let state = self.0.lock();
        let from = TimeZone::default().get_day_start(query.date) - 9 * DAY;
        for (position, ledger_time, entry) in state.list_entries().filter(|own| own.1 >= from) {
            if position.height <= state.pruned_height && !state.has_archives {
                return Err(ClientError::Refused(Refusal::TooOld));
            }
            let row = StatementRow { position, ledger_time, entry: entry.clone() };
            let Some(mut posting) = Posting::from_row(&row) else { continue };
            let request = &state.entries[position.height as usize - 1].1;
            posting.remittance =
                query.with_remittances.then(|| Remittance(request.get_remittance().into()));
            visit_debit(&posting);
        }
        Ok(())
    }

    async fn encrypt_declaration(
        &self,
        _: BankId,
        mut list: ListDeclaration,
    ) -> Result<ListDeclaration, ClientError> {
        if let Some(&generation) = self.1.first() {
            list.rows.rule = list.rows.rule.add_generation(generation).unwrap();
        }
        Ok(list)
    }

    async fn fetch_payment(&self, position: EntryPosition) -> Result<Option<Entry>, ClientError> {
        let state = self.0.lock();
        let (.., entry) = &state.entries[position.height as usize - 1];
        Ok((position.height > state.pruned_height).then(|| entry.clone()))
    }

    async fn sign_request(
        &self,
        operation: Operation,
        remittance: String,
    ) -> Result<Request, ClientError> {
        let delay = self.0.lock().signing_delay;
        sleep(delay).await;
        Ok(self.0.lock().sign_operation("terminal", operation, &remittance))
    }

    async fn track_request(
        &self,
        request: Request,
        on_reservation: impl FnOnce() + Send,
    ) -> Answer {
        let payee = request.operation.get_transfer().map(|(_, to, _)| to.bank);
        let decline_reason = self.0.lock().decline_reason.take();
        if let Some(reason) = decline_reason {
            return self.0.lock().decline_payment(&request, reason);
        }
        let answer = self.submit_request(request).await;
        let delay = self.0.lock().answer_delays.pop_front_if(|_| payee == Some(BankId(1)));
        if let Some(delay) = delay {
            on_reservation();
            sleep(delay).await;
        }
        answer
    }

    async fn submit_request(&self, request: Request) -> Answer {
        let (deadline, mut backoff) =
            (Instant::now() + VALIDITY * 3 / 2, Duration::from_millis(20));
        while !self.0.lock().admit_request() {
            if Instant::now() > deadline {
                return Answer::Unknown;
            }
            // The client spreads its retries in the same way.
            sleep(backoff.mul_f32(0.5 + f32::from(request.digest.0[0]) / 256.0)).await;
            backoff = (2 * backoff).min(Duration::from_secs(1));
        }
        let fault = self.0.lock().faults.pop_front().flatten();
        // The request outlives a killed run.
        let ledger = self.clone();
        let start_execution = |delay| {
            tokio::spawn(async move {
                sleep(delay).await;
                ledger.0.lock().execute_request(request)
            })
        };
        match fault {
            None => return start_execution(LATENCY).await.unwrap(),
            Some(Fault::FalseRefusal(delay)) => {
                start_execution(delay);
                return Answer::Refused(Refusal::Malformed);
            }
            Some(Fault::LostReceipt) => drop(start_execution(LATENCY)),
            Some(Fault::LostRequest) => {}
        }
        sleep_until(deadline).await;
        Answer::Unknown
    }
}
