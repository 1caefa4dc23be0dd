//! Drives the production [`Terminal`] with the workload's arrivals, and records what it sees.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_client::{BundlePolicy, Cluster, Completion, Output, Terminal, Ticket};
use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::{
    AccountId, BankId, ClientMessage, EntryPosition, Micros, Operation, Outcome, QueryAnswer,
    QueryKind, Receipt, ReplicaId, Request, RequestId, SECOND,
};

use super::check::{CheckResult, require};
use super::client_port::{connect_standby, send_to_replica};
use super::queue::{TerminalEvent, UNIX_START, WorldEvent};
use super::statements::{STATEMENT_INTERVAL, check_summary, sample_close, sample_query};
use super::world::World;
use crate::records::{Answer, RequestRecord};
use crate::workload::{Arrivals, TerminalIndex, Workload};

/// How long after its expiry a terminal still waits for a request, as the real client does.
const EXPIRY_MARGIN: Micros = 5 * SECOND;
const LOOKUP_TIMEOUT: Micros = 2 * SECOND;
/// How long a replica may hold a query for a resolution, and how many such queries a payer sends.
const RESOLUTION_WAIT_MS: u16 = 500;
const RESOLUTION_QUERY_COUNT: usize = 8;
const EAGER_BUNDLE_POLICY: BundlePolicy =
    BundlePolicy { in_flight_ratio: 1, max_interval: SECOND / 10, holds_signed_requests: true };

struct AwaitedResolution {
    record_index: usize,
    request: Request,
    reservation: EntryPosition,
    query_count: usize,
}

enum Pending {
    Request { record_index: usize, request: Request },
    Lookup(RequestId),
    Resolution(AwaitedResolution),
    Summary { terminal: TerminalIndex, replica: ReplicaId },
    TimeConfirmation,
}

pub(super) struct Terminals {
    workload: Arc<Workload>,
    pub records: Vec<RequestRecord>,
    /// The ids that a lookup has proved never to execute.
    pub absent_ids: Vec<RequestId>,
    /// The statement summaries with rows that have been compared with the chain.
    pub summary_count: usize,
    next_statement_at: Micros,
    cluster: Arc<Cluster>,
    arrivals: Arrivals,
    /// Created on first use.
    terminals: Vec<Option<Box<Terminal>>>,
    pending: BTreeMap<(TerminalIndex, Ticket), Pending>,
    /// The requests that are due for a deliberate retry, by record index.
    repeats: BTreeMap<usize, Request>,
    bundle_policy: BundlePolicy,
    /// The latest deadline for which each gateway has an event.
    group_deadlines: BTreeMap<TerminalIndex, Micros>,
}

impl Terminals {
    pub fn new(workload: Arc<Workload>, keys: &TestCluster, bundles_eagerly: bool) -> Self {
        let indexes = 0..workload.get_scenario().terminals;
        Self {
            records: Vec::new(),
            absent_ids: Vec::new(),
            summary_count: 0,
            next_statement_at: 0,
            cluster: Cluster::with_scheme(keys.genesis.clone(), Arc::new(HashScheme))
                .expect("a workload creates a valid genesis"),
            arrivals: workload.create_arrivals(indexes.clone().collect()),
            terminals: indexes.map(|_| None).collect(),
            pending: BTreeMap::new(),
            repeats: BTreeMap::new(),
            bundle_policy: if bundles_eagerly {
                EAGER_BUNDLE_POLICY
            } else {
                BundlePolicy::default()
            },
            group_deadlines: BTreeMap::new(),
            workload,
        }
    }

    fn get_terminal(&mut self, index: TerminalIndex) -> &mut Terminal {
        self.terminals[index as usize].get_or_insert_with(|| {
            let signer = self.workload.create_signer(&HashScheme, index);
            let cluster = self.cluster.create_independent_view();
            let mut terminal = Terminal::new(cluster, signer, self.workload.get_bank(index));
            terminal.set_unix_time(0, UNIX_START);
            if self.workload.is_gateway(index) {
                terminal.enable_bundles(self.bundle_policy);
            }
            Box::new(terminal)
        })
    }

    /// Returns the number of submissions that are in flight or due.
    pub fn count_open_submissions(&self) -> usize {
        self.pending.len() + self.repeats.len()
    }

    pub fn schedule_next_arrival(&mut self, world: &mut World) {
        self.arrivals.set_start_time(UNIX_START + world.started_at);
        // Arrivals of one tick are scheduled together, since an event cannot join the current tick.
        let tick = world.plan.noise.tick_us;
        for arrival in self.arrivals.by_ref() {
            let (terminal, due_at) = (arrival.terminal, world.started_at + arrival.due);
            let is_last = due_at > world.queue.now + tick;
            let event = TerminalEvent::Arrive { arrival: Box::new(arrival), is_last };
            world.queue.schedule_at(due_at, WorldEvent::Terminal { terminal, event });
            if is_last {
                return;
            }
        }
    }

    pub fn handle_terminal_event(
        &mut self,
        world: &mut World,
        index: TerminalIndex,
        event: TerminalEvent,
    ) -> CheckResult {
        let now = world.queue.now;
        match event {
            TerminalEvent::Arrive { arrival, is_last } => {
                let request =
                    self.sign_request(world, index, arrival.operation, arrival.remittance);
                if let Some(retry) = arrival.retry {
                    let record_index = self.records.len();
                    self.repeats.insert(record_index, request.clone());
                    let event = TerminalEvent::Repeat { record_index, replica: retry.replica };
                    world.queue.schedule_after(
                        retry.delay,
                        WorldEvent::Terminal { terminal: index, event },
                    );
                }
                let record =
                    RequestRecord::new(index, &request, world.started_at + arrival.due, now);
                self.submit_request(world, record, request, None);
                if world.plan.reads_statements && now >= self.next_statement_at {
                    self.next_statement_at = now + STATEMENT_INTERVAL;
                    let replica = (self.records.len() % world.plan.scenario.replicas) as ReplicaId;
                    let query = sample_query(world, self.workload.get_bank(index));
                    self.submit_summary_query(world, index, replica, query);
                    if let Some(request) = sample_close(world) {
                        send_to_replica(
                            world,
                            index,
                            replica,
                            ClientMessage::Request(request),
                            None,
                        );
                    }
                }
                if is_last {
                    self.schedule_next_arrival(world);
                }
            }
            TerminalEvent::Repeat { record_index, replica } => {
                let request = self.repeats.remove(&record_index).expect("the repeat is due");
                let sent_at = self.records[record_index].sent_at;
                let record = RequestRecord {
                    is_retry: true,
                    ..RequestRecord::new(index, &request, now, sent_at)
                };
                self.submit_request(world, record, request, Some(replica));
            }
            TerminalEvent::Timer(ticket) => {
                self.get_terminal(index).handle_timer(now, ticket);
                self.schedule_timer(world, index, ticket);
            }
            TerminalEvent::GroupTimer => {}
            TerminalEvent::Receive { from, message } => {
                world.trace_event(
                    from.into(),
                    format_args!("answers terminal {index}: {message:?}"),
                );
                self.get_terminal(index).handle_message(now, from, *message);
            }
            TerminalEvent::Disconnect { from, failure } => {
                self.get_terminal(index).handle_disconnected(now, from, failure);
            }
        }
        self.flush_terminal(world, index)
    }

    fn sign_request(
        &mut self,
        world: &mut World,
        index: TerminalIndex,
        operation: Operation,
        remittance: Option<Vec<u8>>,
    ) -> Request {
        let remittance =
            remittance.unwrap_or_else(|| vec![0; world.workload.get_remittance_length()]);
        let terminal = self.get_terminal(index);
        // The history identifies a request without a nonce.
        let request = terminal.sign_request_with_nonce(
            UNIX_START + world.queue.now,
            0,
            operation,
            &remittance,
        );
        request.expect("a valid scenario has a valid request size")
    }

    fn submit_request(
        &mut self,
        world: &mut World,
        record: RequestRecord,
        request: Request,
        replica: Option<ReplicaId>,
    ) {
        let (index, timeout) =
            (record.terminal, world.plan.parameters.validity_after_us + EXPIRY_MARGIN);
        let terminal = self.get_terminal(index);
        let ticket = terminal.submit_request(world.queue.now, request.clone(), replica, timeout);
        for standby in terminal.select_standby_replicas(world.queue.now) {
            connect_standby(world, index, standby);
        }
        let record_index = self.records.len();
        self.records.push(record);
        self.pending.insert((index, ticket), Pending::Request { record_index, request });
        self.schedule_timer(world, index, ticket);
    }

    /// Submits a read to `replica`.
    pub fn submit_probe(&mut self, world: &mut World, replica: ReplicaId) -> CheckResult {
        let account = AccountId { bank: BankId(world.workload.get_bank(0)), number: 0 };
        self.submit_operation(world, 0, Operation::Balance { account }, Some(replica))
    }

    /// Submits a transfer from the first terminal of `bank` to the next bank.
    pub fn submit_transfer(
        &mut self,
        world: &mut World,
        bank: ReplicaId,
        replica: Option<ReplicaId>,
    ) -> CheckResult {
        let banks = [bank, (bank + 1) % world.plan.scenario.replicas as ReplicaId];
        let [from, to] = banks.map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let terminal = world.workload.get_terminals(bank).start;
        self.submit_operation(world, terminal, Operation::Transfer { from, to, amount: 1 }, replica)
    }

    /// Submits a request that is checked, but not counted as offered.
    fn submit_operation(
        &mut self,
        world: &mut World,
        index: TerminalIndex,
        operation: Operation,
        replica: Option<ReplicaId>,
    ) -> CheckResult {
        let (now, request) = (world.queue.now, self.sign_request(world, index, operation, None));
        let record =
            RequestRecord { is_retry: true, ..RequestRecord::new(index, &request, now, now) };
        self.submit_request(world, record, request, replica);
        self.flush_terminal(world, index)
    }

    /// Submits a query, whose creation time starts the ledger time of a new cluster.
    pub fn confirm_first_time(&mut self, world: &mut World) -> CheckResult {
        let now = world.queue.now;
        let ticket =
            self.get_terminal(0).submit_query(now, UNIX_START + now, QueryKind::Currency, SECOND);
        self.pending.insert((0, ticket), Pending::TimeConfirmation);
        self.schedule_timer(world, 0, ticket);
        self.flush_terminal(world, 0)
    }

    /// Looks up a request id of the terminal `index`.
    pub fn submit_lookup(
        &mut self,
        world: &mut World,
        index: TerminalIndex,
        created_at: Micros,
    ) -> CheckResult {
        let signer = world.workload.create_signer(&HashScheme, index);
        let (id, now) = (RequestId::new(signer.get_public_key(), created_at), world.queue.now);
        let terminal = self.get_terminal(index);
        let ticket =
            terminal.submit_query(now, UNIX_START + now, QueryKind::Lookup { id }, LOOKUP_TIMEOUT);
        self.pending.insert((index, ticket), Pending::Lookup(id));
        self.schedule_timer(world, index, ticket);
        self.flush_terminal(world, index)
    }

    /// Lets the payee answer the reservation of `receipt`, and the payer wait for its result.
    fn follow_reservation(
        &mut self,
        world: &mut World,
        record_index: usize,
        request: Request,
        receipt: &Receipt,
    ) -> CheckResult {
        let (entry, reservation) = (&receipt.proof.entry, receipt.get_position());
        let answer = world.plan.scenario.workload.select_answer(reservation, entry);
        let payee = entry
            .operation
            .get_transfer()
            .and_then(|(_, to, _)| world.workload.get_terminals(to.bank.0).next());
        if let Some((answer, payee)) = answer.zip(payee) {
            self.submit_operation(
                world,
                payee,
                Operation::AnswerReservations([answer].into()),
                None,
            )?;
        }
        self.submit_resolution_query(
            world,
            AwaitedResolution { record_index, request, reservation, query_count: 0 },
        )
    }

    /// Asks the replicas in turn, from the payer's own. If none answers, the record keeps the reservation.
    fn submit_resolution_query(
        &mut self,
        world: &mut World,
        mut awaited: AwaitedResolution,
    ) -> CheckResult {
        if awaited.query_count == RESOLUTION_QUERY_COUNT {
            return Ok(());
        }
        let (index, now) = (self.records[awaited.record_index].terminal, world.queue.now);
        let replica = (usize::from(self.workload.get_bank(index)) + awaited.query_count)
            % world.plan.scenario.replicas;
        let query = QueryKind::Resolutions {
            reservations: vec![awaited.reservation],
            max_wait_ms: RESOLUTION_WAIT_MS,
        };
        let ticket = self.get_terminal(index).submit_query_to(
            now,
            UNIX_START + now,
            query,
            Some(replica as ReplicaId),
            SECOND,
        );
        awaited.query_count += 1;
        self.pending.insert((index, ticket), Pending::Resolution(awaited));
        self.schedule_timer(world, index, ticket);
        self.flush_terminal(world, index)
    }

    fn submit_summary_query(
        &mut self,
        world: &mut World,
        index: TerminalIndex,
        replica: ReplicaId,
        query: QueryKind,
    ) {
        let (terminal, now) = (self.get_terminal(index), world.queue.now);
        let ticket =
            terminal.submit_query_to(now, UNIX_START + now, query, Some(replica), LOOKUP_TIMEOUT);
        self.pending.insert((index, ticket), Pending::Summary { terminal: index, replica });
        self.schedule_timer(world, index, ticket);
    }

    fn schedule_timer(&mut self, world: &mut World, terminal: TerminalIndex, ticket: Ticket) {
        if let Some(deadline) = self.get_terminal(terminal).get_deadline(ticket) {
            let event = TerminalEvent::Timer(ticket);
            world.queue.schedule_at(deadline, WorldEvent::Terminal { terminal, event });
        }
    }

    fn flush_terminal(&mut self, world: &mut World, index: TerminalIndex) -> CheckResult {
        for output in self.get_terminal(index).drain_outputs().collect::<Vec<_>>() {
            match output {
                Output::Send { replica, message, hedge_age } => {
                    world.trace_event(
                        replica.into(),
                        format_args!("is sent by terminal {index}: {message:?}"),
                    );
                    send_to_replica(world, index, replica, message, hedge_age)
                }
                Output::Complete { ticket, completion } => {
                    let pending = self.pending.remove(&(index, ticket));
                    self.record_completion(
                        world,
                        pending.expect("a ticket completes once"),
                        completion,
                    )?;
                }
            }
        }
        self.send_groups(world, index);
        Ok(())
    }

    /// Signs and sends the requests that a gateway holds, or schedules that.
    fn send_groups(&mut self, world: &mut World, index: TerminalIndex) {
        let (now, code) = (world.queue.now, world.keys.committee.get_shard_code());
        for group in self.get_terminal(index).take_groups(now) {
            let (signer, seed) = (self.workload.create_signer(&HashScheme, index), u128::from(now));
            let request = group.sign_group(&*signer, code, seed.to_le_bytes());
            let message = ClientMessage::Request(request.expect("a key in memory always signs"));
            send_to_replica(world, index, group.replica, message, group.hedge_age);
        }
        if let Some(deadline) = self.get_terminal(index).get_group_deadline()
            && self.group_deadlines.insert(index, deadline) != Some(deadline)
        {
            let event = TerminalEvent::GroupTimer;
            world.queue.schedule_at(deadline, WorldEvent::Terminal { terminal: index, event });
        }
    }

    fn record_completion(
        &mut self,
        world: &mut World,
        pending: Pending,
        completion: Completion,
    ) -> CheckResult {
        if let Completion::Receipt(receipt) = &completion {
            require!(
                receipt.verify_proof(&world.keys.committee),
                "a terminal accepted an invalid receipt"
            );
        }
        match (pending, completion) {
            (Pending::Request { record_index, request }, completion) => {
                let record = &mut self.records[record_index];
                record.answered_at = world.queue.now;
                record.answer = match &completion {
                    Completion::Receipt(receipt) => {
                        Answer::from_receipt(&request, receipt, &world.keys.committee.cluster_id)
                    }
                    Completion::Refused(reason) => Answer::Refused(*reason),
                    _ => Answer::Unanswered,
                };
                if let Completion::Receipt(receipt) = completion
                    && let Outcome::Reserved { .. } = receipt.proof.entry.outcome
                {
                    self.follow_reservation(world, record_index, request, &receipt)?;
                }
            }
            (Pending::Resolution(awaited), completion) => {
                let blocks = match completion {
                    Completion::Answer(answer) => match *answer {
                        QueryAnswer::Resolutions(blocks) => blocks,
                        _ => Vec::new(),
                    },
                    _ => Vec::new(),
                };
                let Some(receipt) = blocks.into_iter().flat_map(|own| own.into_receipts()).next()
                else {
                    return self.submit_resolution_query(world, awaited);
                };
                require!(
                    receipt.verify_proof(&world.keys.committee),
                    "a terminal accepted an invalid resolution"
                );
                wulan_types::mark_coverage("payer_gets_resolution", true);
                let record = &mut self.records[awaited.record_index];
                record.answered_at = world.queue.now;
                record.answer = Answer::from_receipt(
                    &awaited.request,
                    &receipt,
                    &world.keys.committee.cluster_id,
                );
            }
            (Pending::Lookup(id), Completion::Receipt(receipt)) => {
                let height = receipt.certificate.header.height;
                let position = EntryPosition { height, index: receipt.proof.index };
                let expected = world.invariants.executions.get(&id);
                require!(
                    expected == Some(&position),
                    "a lookup found {id} at {position:?}, expected {expected:?}"
                );
            }
            (Pending::Lookup(id), Completion::Absent(_)) => self.absent_ids.push(id),
            (Pending::Summary { terminal, replica }, Completion::Answer(answer)) => match *answer {
                QueryAnswer::StatementProgress(signed) => {
                    let (scope, period) = (signed.value.summary.scope, signed.value.summary.period);
                    let query =
                        QueryKind::StatementSummary { scope, period, progress: Some(signed) };
                    self.submit_summary_query(world, terminal, replica, query);
                    self.flush_terminal(world, terminal)?;
                }
                QueryAnswer::StatementSummary(signed) => {
                    check_summary(world, &signed.value)?;
                    self.summary_count += usize::from(signed.value.row_count > 0);
                }
                _ => {}
            },
            (Pending::Lookup(_) | Pending::Summary { .. } | Pending::TimeConfirmation, _) => {}
        }
        Ok(())
    }
}
