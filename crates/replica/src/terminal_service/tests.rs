//! The terminal service's rate limits and waiters, at replica 0.

mod access;
mod bundles;
mod shares;
mod speculation;

use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::executor::BlockExecutor;
use crate::executor::Context;
use crate::queries::Read;
use crate::terminal_service::{
    ReadUsage, ServiceInputs, ServiceLevel, Speculation, TerminalService,
};
use crate::{Action, ConnectionId, ReplicaConfig, Setup};

const OFFERED_COUNT: usize = 30;
const TERMINAL_RATE: usize = 10;
const TERMINAL_CONNECTION: ConnectionId = 0;
const REPLAY_CONNECTIONS: std::ops::Range<ConnectionId> = 1..60;

struct Fixture {
    cluster: TestCluster,
    executor: BlockExecutor,

    context: Context,
    terminal_service: TerminalService,
    certified_height: Height,
}

fn create_inputs(executor: &BlockExecutor, certified_height: Height) -> ServiceInputs<'_> {
    ServiceInputs {
        ledger: &executor.ledger,
        committed_height: executor.state.height,
        speculation: Speculation {
            latest_height: executor.get_tentative_height(),
            rollback_count: executor.rollback_count,
        },
        certified_height,
        certified_at: 0,
        service_level: ServiceLevel::Current,
    }
}

impl Fixture {
    fn new() -> Self {
        let cluster = TestCluster::new(4);
        let (keyring, genesis) = (cluster.create_keyring(0), cluster.genesis.clone());
        let config = ReplicaConfig {
            terminal_requests_per_s: TERMINAL_RATE as u64,
            foreign_bank_requests_per_s: 16,
            ..ReplicaConfig::default()
        };
        let executor = BlockExecutor::from_genesis(&genesis, cluster.committee.cluster_id);
        let mut context = Context::new(&crate::context::Context::new(Setup {
            node_id: 0,
            bank: Some(wulan_types::BankId(0)),
            secret: [1; 32],
            genesis,
            keyring,
            key_changes: Vec::new(),
            config,
            nonce: Digest::default(),
        }));
        context.now = SECOND;
        Self {
            cluster,
            executor,
            context,
            terminal_service: TerminalService::default(),
            certified_height: 0,
        }
    }

    fn sign_request(
        &self,
        (bank, index): (ReplicaId, u32),
        created_at: Micros,
        remittance: &[u8],
    ) -> Request {
        let signer = self.cluster.create_signer("terminal", bank, index);
        let operation = Operation::Balance { account: AccountId { bank: BankId(bank), number: 0 } };
        Request::sign(
            &*signer,
            &self.cluster.committee.cluster_id,
            created_at,
            operation,
            remittance,
        )
        .unwrap()
    }

    /// Returns whether `request` was submitted to the lanes.
    fn submit_request(&mut self, connection: ConnectionId, request: &Request) -> bool {
        let inputs = create_inputs(&self.executor, self.certified_height);
        self.terminal_service.handle_request(
            &mut self.context,
            &inputs,
            connection,
            request.clone(),
        )
    }

    fn submit_query(&mut self, connection: ConnectionId, bank: ReplicaId, created_at: Micros) {
        let terminal = self.cluster.create_signer("terminal", bank, 0).get_public_key();
        let kind =
            QueryKind::Feed { bank: BankId(bank), start: EntryPosition::default(), row_limit: 1 };
        let (inputs, digest) = (create_inputs(&self.executor, 0), Digest::default());
        let query = Query { terminal, created_at, kind };
        self.terminal_service.handle_query(&mut self.context, &inputs, connection, digest, query);
        self.terminal_service.serve_queries(&mut self.context, &inputs);
    }

    /// Removes all actions, and returns the number of `Busy` refusals among them.
    fn take_busy_count(&mut self) -> usize {
        let refusals = self.context.actions.drain(..).filter(|action| {
            matches!(
                action,
                Action::Reply { message: ServerMessage::Refusal { reason: Refusal::Busy, .. }, .. }
            )
        });
        refusals.count()
    }

    /// Offers `OFFERED_COUNT` new requests of `terminal` at `now`.
    fn count_admitted(&mut self, now: Micros, terminal: (ReplicaId, u32)) -> usize {
        self.context.now = now;
        self.context.actions.clear();
        let admitted = (now..).take(OFFERED_COUNT).filter(|&created_at| {
            self.submit_request(TERMINAL_CONNECTION, &self.sign_request(terminal, created_at, b""))
        });
        let admitted_count = admitted.count();
        assert_eq!(self.take_busy_count(), OFFERED_COUNT - admitted_count);
        admitted_count
    }

    /// Puts `request` into a batch that is sealed at `now`, without the terminal service.
    fn seal_request(&mut self, now: Micros, request: &Request) {
        let batch = Batch::sign(
            &self.context.keyring,
            Tip::default(),
            now,
            Vec::new(),
            vec![request.clone()],
        );
        self.terminal_service.held_requests.add_batch(batch.into());
    }

    /// Certifies a block that refuses `request` in `lane_count` lanes because of its ledger time,
    /// and lets 2 s pass. Returns whether the terminal service has ordered it again.
    fn refuse_in_block(&mut self, request: &Request, lane_count: usize) -> bool {
        let Self { cluster, executor, context, terminal_service, .. } = self;
        context.submissions.clear();
        executor.execute_tentatively(&cluster.committee, Default::default(), Vec::new()).unwrap();
        let parameters = &cluster.genesis.parameters;
        let block = executor.commit_block(&cluster.committee, parameters).unwrap().block;
        let certificate = BlockCertificate { header: block.header.clone(), signatures: Vec::new() };
        let block = CertifiedBlock::new(block, certificate).into();
        terminal_service.handle_certified(
            context,
            &block,
            &vec![(request.digest, Refusal::Busy); lane_count],
        );
        context.now += 2 * SECOND;
        let inputs = ServiceInputs { certified_at: context.now, ..create_inputs(executor, 0) };
        terminal_service.submit_deferred(context, &inputs);
        !context.submissions.is_empty()
    }

    /// Executes and certifies a block of `request`, and returns the connections that get its receipt.
    fn certify_request(&mut self, request: &Request) -> Vec<ConnectionId> {
        let parent = self.executor.get_tentative_tips()[0];
        let batch =
            Batch::sign(&self.context.keyring, parent, SECOND, Vec::new(), vec![request.clone()]);
        self.executor
            .execute_tentatively(&self.cluster.committee, Default::default(), vec![batch.into()])
            .unwrap();
        let parameters = &self.cluster.genesis.parameters;
        let block = self.executor.commit_block(&self.cluster.committee, parameters).unwrap().block;
        self.certified_height = block.header.height;
        let certificate = BlockCertificate { header: block.header.clone(), signatures: Vec::new() };
        self.context.actions.clear();
        self.terminal_service.handle_certified(
            &mut self.context,
            &CertifiedBlock::new(block, certificate).into(),
            &[],
        );
        match self.context.actions.pop() {
            Some(Action::Receipts { recipients, .. }) => {
                recipients.iter().map(|recipient| recipient.0).collect()
            }
            _ => Vec::new(),
        }
    }
}

#[test]
fn resolution_follows_each_receipt_of_its_reservation() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_request((0, 0), 0, b"");
    assert!(fixture.submit_request(1, &request));
    let Fixture { mut context, mut terminal_service, .. } = fixture;
    let account = AccountId { bank: BankId(0), number: 0 };
    let transfer = ReferencedTransfer::new(account, account, 1, "INV".parse().unwrap(), &[]).into();
    let reservation = EntryPosition { height: 1, index: 0 };
    let operation =
        Operation::Resolution(ResolvedReservation { reservation, reason: None, transfer }.into());
    let entries = [
        Entry::new(&request, Outcome::Reserved { deadline: 0 }),
        Entry { operation, ..Entry::new(&request, Outcome::Settled) },
    ];
    for (height, entry) in (1..).zip(entries) {
        let block = testing::create_bare_block(height, vec![entry]);
        let certificate = BlockCertificate { header: block.header.clone(), signatures: Vec::new() };
        let block = CertifiedBlock::new(block.into(), certificate).into();
        terminal_service.handle_certified(&mut context, &block, &[]);
        // A repeat arrives before the resolution, and one after it.
        terminal_service
            .send_stored_receipt(&mut context, 1 + height, request.digest, 1, request.id, BankId(0))
            .unwrap();
    }
    let get_recipients = |action: &Action| match action {
        Action::Resolutions { block, recipients } => {
            Some((block.block.header.height, recipients.clone()))
        }
        _ => None,
    };
    let pushes = Vec::from_iter(context.actions.iter().filter_map(get_recipients));
    assert_eq!(pushes, [(2, vec![(1, 0), (2, 0)]), (2, vec![(3, 0)])]);
}

#[test]
fn terminals_and_foreign_banks_are_rate_limited() {
    let mut fixture = Fixture::new();
    let mut count_for_bank =
        |bank| [0, 1, 2].map(|index| fixture.count_admitted(SECOND, (bank, index)));
    assert_eq!(count_for_bank(0), [10, 10, 10], "the own bank has no common limit");
    assert_eq!(count_for_bank(1), [10, 6, 0]);
    assert_eq!(count_for_bank(2), [10, 6, 0], "each foreign bank has its own limit");
    assert_eq!(fixture.count_admitted(SECOND + SECOND / 2, (0, 0)), 5);
    assert_eq!(fixture.count_admitted(2 * SECOND, (1, 2)), 10);
}

#[test]
fn replayed_request_counts_once_against_its_terminal_and_bank() {
    let mut fixture = Fixture::new();
    let [request, conflict] =
        [b"a", b"b"].map(|remittance| fixture.sign_request((1, 0), 1, remittance));
    // Pending, then executed, then a conflict that is ordered again after each of its receipts.
    for replayed in [&request, &request].into_iter().chain([&conflict; OFFERED_COUNT]) {
        for connection in REPLAY_CONNECTIONS {
            fixture.submit_request(connection, replayed);
        }
        fixture.certify_request(replayed);
    }
    assert_eq!([0, 1].map(|index| fixture.count_admitted(SECOND, (1, index))), [9, 6]);
}

#[test]
fn expired_requests_have_their_own_limit() {
    let mut fixture = Fixture::new();
    let now = 100 * SECOND;
    fixture.context.now = now;
    let admitted = (1..).take(OFFERED_COUNT).filter(|&created_at| {
        fixture.submit_request(created_at, &fixture.sign_request((1, 0), created_at, b""))
    });
    assert_eq!(admitted.count(), TERMINAL_RATE);
    assert_eq!(fixture.count_admitted(now, (1, 0)), TERMINAL_RATE);
}

#[test]
fn repeats_count_against_their_connection() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_request((0, 0), 1, b"");
    fixture.certify_request(&request);
    for connection in [1, 2] {
        for _ in 0..OFFERED_COUNT {
            fixture.submit_request(connection, &request);
        }
        assert_eq!(fixture.take_busy_count(), OFFERED_COUNT - TERMINAL_RATE);
    }
}

#[test]
fn replayed_query_leaves_quota_and_disk_reads_for_new_queries() {
    let mut fixture = Fixture::new();
    for connection in REPLAY_CONNECTIONS.chain(REPLAY_CONNECTIONS) {
        fixture.submit_query(connection, 1, SECOND);
    }
    assert_ne!(fixture.take_busy_count(), 0);
    for created_at in (SECOND + 1..).take(OFFERED_COUNT) {
        fixture.submit_query(TERMINAL_CONNECTION, 1, created_at);
    }
    assert_eq!(OFFERED_COUNT - fixture.take_busy_count(), TERMINAL_RATE - 1);
}

#[test]
fn terminal_gets_its_receipt_among_earlier_and_later_replays() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_request((0, 0), 1, b"");
    let mut connections: Vec<_> = REPLAY_CONNECTIONS.collect();
    connections.insert(connections.len() / 2, TERMINAL_CONNECTION);
    for &connection in connections.iter().chain(&connections) {
        fixture.submit_request(connection, &request);
    }
    let mut recipients = fixture.certify_request(&request);
    recipients.sort_unstable();
    connections.sort_unstable();
    assert_eq!(recipients, connections);
}

#[test]
fn waiters_beyond_the_limit_are_refused_until_others_are_answered() {
    let mut fixture = Fixture::new();
    fixture.context.config.max_pending_requests = 4;
    for created_at in [1, 2] {
        let request = fixture.sign_request((0, 0), created_at, b"");
        for connection in 0..8 {
            fixture.submit_request(connection, &request);
        }
        assert_eq!(fixture.take_busy_count(), 3);
        assert_eq!(fixture.certify_request(&request), [0, 1, 2, 3, 4]);
    }
}

#[test]
fn request_in_a_batch_that_never_commits_is_ordered_again_unless_the_ledger_stalls() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_request((0, 0), 0, b"");
    fixture.seal_request(SECOND, &request);
    assert!(!fixture.submit_request(TERMINAL_CONNECTION, &request));
    let Fixture { executor, context, terminal_service, .. } = &mut fixture;
    for (now_s, certified_at_s, is_expected) in [(2, 2, false), (3, 2, false), (3, 3, true)] {
        context.now = now_s * SECOND;
        let inputs =
            ServiceInputs { certified_at: certified_at_s * SECOND, ..create_inputs(executor, 0) };
        terminal_service.submit_deferred(context, &inputs);
        assert_eq!(!context.submissions.is_empty(), is_expected);
    }
}

#[test]
fn request_is_ordered_again_if_an_idle_peer_may_have_held_ledger_time_back() {
    for is_peer_idle in [false, true] {
        let mut fixture = Fixture::new();
        fixture.context.now = 20 * SECOND;
        fixture.context.conditions.has_idle_peer = is_peer_idle;
        let request = fixture.sign_request((0, 0), 20 * SECOND, b"");
        assert!(fixture.submit_request(TERMINAL_CONNECTION, &request));
        let Fixture { executor, context, terminal_service, .. } = &mut fixture;
        context.submissions.clear();
        context.now += 2 * SECOND;
        let inputs = ServiceInputs { certified_at: context.now, ..create_inputs(executor, 0) };
        terminal_service.submit_deferred(context, &inputs);
        assert_eq!(!context.submissions.is_empty(), is_peer_idle);
    }
}

#[test]
fn refusing_all_pending_requests_answers_each_waiter_once() {
    let mut fixture = Fixture::new();
    let requests = [1, 2].map(|created_at| fixture.sign_request((0, 0), created_at, b""));
    let waiters = [(1, &requests[0]), (2, &requests[0]), (3, &requests[1])];
    for (connection, request) in waiters {
        fixture.submit_request(connection, request);
    }
    fixture.terminal_service.refuse_all_pending(&mut fixture.context);
    let refusals = fixture.context.actions.iter().filter_map(|action| match action {
        Action::Reply { connection, message: ServerMessage::Refusal { digest, reason } } => {
            Some((*connection, *digest, *reason))
        }
        _ => None,
    });
    let expected =
        waiters.map(|(connection, request)| (connection, request.digest, Refusal::NotReady));
    assert_eq!(refusals.collect::<Vec<_>>(), expected);
    assert_eq!(fixture.terminal_service.get_pending_count(), 0);
}

/// Returns the immediate reply to the query `kind` of a key of bank 0, or `None` for a disk read.
fn answer_query(
    fixture: &mut Fixture,
    service_level: ServiceLevel,
    role: &str,
    kind: QueryKind,
) -> Result<Option<QueryAnswer>, Refusal> {
    let terminal = fixture.cluster.create_signer(role, 0, 0).get_public_key();
    fixture.context.now += SECOND;
    let Fixture { executor, context, terminal_service, certified_height, .. } = fixture;
    let inputs = ServiceInputs { service_level, ..create_inputs(executor, *certified_height) };
    let query = Query { terminal, created_at: context.now, kind };
    terminal_service.handle_query(
        context,
        &inputs,
        TERMINAL_CONNECTION,
        Digest::default(),
        query.clone(),
    );
    terminal_service.serve_queries(context, &inputs);
    match context.actions.pop() {
        Some(Action::Reply { message: ServerMessage::Answer { answer, .. }, .. }) => {
            Ok(Some(answer))
        }
        Some(Action::Reply { message: ServerMessage::Refusal { reason, .. }, .. }) => Err(reason),
        Some(_) if matches!(query.kind, QueryKind::PaymentStatuses { .. }) => Ok(None),
        _ => panic!("{query:?} has no immediate reply"),
    }
}

#[test]
fn stale_replica_states_only_what_no_later_block_changes() {
    let mut fixture = Fixture::new();
    let request = fixture.sign_request((0, 0), 1, b"");
    fixture.certify_request(&request);
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let transfer = Operation::create_transfer(from, to, 1, "PAID".parse().ok(), b"");
    let subject = StatusSubject::from_operation(&transfer).unwrap();
    let create_query = |subject| QueryKind::PaymentStatuses { subjects: vec![subject] };
    let signer = fixture.cluster.create_signer("terminal", 0, 0);
    let payment = Request::sign(&*signer, &fixture.cluster.committee.cluster_id, 2, transfer, b"");
    fixture.certify_request(&payment.unwrap());
    let (account, start) =
        (AccountId { bank: BankId(0), number: u32::MAX }, EntryPosition::default());
    for (role, kind, is_permanent) in [
        ("admin", QueryKind::Lookup { id: request.id }, true),
        ("admin", QueryKind::NetPositions { height: Some(1) }, true),
        ("admin", QueryKind::NetPositions { height: None }, false),
        ("admin", create_query(StatusSubject::Reference("A".parse().unwrap())), false),
        ("admin", create_query(StatusSubject::Reference("PAID".parse().unwrap())), false),
        ("admin", QueryKind::NetPositions { height: Some(3) }, false),
        ("admin", create_query(subject), false),
        ("admin", QueryKind::ReferenceRules, false),
        (
            "admin",
            QueryKind::PaymentReceipt { position: EntryPosition { height: 2, index: 0 } },
            true,
        ),
        ("admin", QueryKind::Statement { account, start, row_limit: 1 }, false),
        ("admin", QueryKind::ClosedDay { day: 1 }, false),
        ("admin", QueryKind::Table { table: LedgerTable::Terminals, start: 0 }, false),
        ("admin", QueryKind::KeyChanges { known_count: 0 }, false),
        ("unenrolled", QueryKind::Lookup { id: request.id }, false),
    ] {
        let [current, stale] = [ServiceLevel::Current, ServiceLevel::Stale]
            .map(|level| answer_query(&mut fixture, level, role, kind.clone()));
        assert_ne!(current, Err(Refusal::NotReady), "{kind:?}");
        assert_eq!(stale, if is_permanent { current } else { Err(Refusal::NotReady) }, "{kind:?}");
    }
}

#[test]
fn lookup_is_not_ready_while_only_uncertified_blocks_have_passed_the_id() {
    let mut fixture = Fixture::new();
    let [from, to] = [1, 0].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let transfer = Operation::create_transfer(from, to, 1, None, b"");
    let signer = fixture.cluster.create_signer("terminal", 1, 0);
    let credit =
        Request::sign(&*signer, &fixture.cluster.committee.cluster_id, 1, transfer, b"").unwrap();
    let own_request = fixture.sign_request((0, 0), 1, b"");
    fixture.certify_request(&credit);
    fixture.certify_request(&own_request);
    let look_up_id = |fixture: &mut Fixture, id| {
        answer_query(fixture, ServiceLevel::Current, "admin", QueryKind::Lookup { id })
    };
    let unused_id = fixture.sign_request((1, 0), 2, b"").id;
    assert_eq!(look_up_id(&mut fixture, unused_id), Err(Refusal::NotAuthorized));

    let Fixture { executor, cluster, .. } = &mut fixture;
    for timestamp in (1..100).map(|second| second * SECOND) {
        let parents = (0..).zip(executor.get_tentative_tips().to_vec());
        let batches = parents.map(|(lane, parent)| {
            Batch::sign(&cluster.create_keyring(lane), parent, timestamp, Vec::new(), Vec::new())
                .into()
        });
        executor
            .execute_tentatively(&cluster.committee, Default::default(), batches.collect())
            .unwrap();
        executor.commit_block(&cluster.committee, &cluster.genesis.parameters).unwrap();
    }
    assert!(executor.ledger.get_horizon() > unused_id.created_at);
    for id in [credit.id, own_request.id, unused_id] {
        assert_eq!(look_up_id(&mut fixture, id), Err(Refusal::NotReady));
    }
}

/// A faulty member can order such requests without any admission.
#[test]
fn recent_blocks_with_large_entries_are_bounded_in_bytes() {
    const ADDRESS_BYTES: usize = 128_000;
    let mut fixture = Fixture::new();
    let request = fixture.sign_request((0, 0), SECOND, b"");
    fixture.certify_request(&request);
    let mut certified = CertifiedBlock::clone(&fixture.terminal_service.get_recent_blocks()[0]);
    let addresses =
        Addresses { peer_address: "a".repeat(ADDRESS_BYTES), client_address: "".into() };
    let entries = &mut std::sync::Arc::make_mut(&mut certified.block).entries;
    entries[0].operation = Operation::Bank(BankAction::SetAddresses(addresses).into());
    *entries = vec![entries[0].clone(); 8];
    let certified = certified.into();
    for _ in 0..1_000 {
        fixture.terminal_service.handle_certified(&mut fixture.context, &certified, &[]);
    }
    let byte_count = fixture.terminal_service.get_recent_blocks().len() * 8 * ADDRESS_BYTES;
    assert!((64 << 20..=128 << 20).contains(&byte_count), "{byte_count} bytes");
}

/// See `journal/bugs/k26-shared-limits.md`.
#[test]
fn one_bank_leaves_disk_reads_for_another() {
    let mut fixture = Fixture::new();
    for second in 1..=100 {
        fixture.context.now = second * SECOND;
        fixture.submit_query(1, 1, second * SECOND);
    }
    fixture.take_busy_count();
    fixture.submit_query(TERMINAL_CONNECTION, 0, 100 * SECOND);
    assert_eq!(fixture.take_busy_count(), 0, "one bank holds every disk read");
}

/// Returns the disk reads that have started since the last call.
fn take_started_reads(fixture: &mut Fixture) -> Vec<Read> {
    let reads = fixture.context.actions.drain(..).filter_map(|action| match action {
        Action::Run(crate::Job(crate::job::Task::Read(read, _))) => Some(*read),
        _ => None,
    });
    reads.collect()
}

#[test]
fn new_query_does_not_wait_for_the_backlog_of_other_banks_or_of_replays() {
    let mut fixture = Fixture::new();
    for second in 1..=100 {
        fixture.context.now = second * SECOND;
        (1..4).for_each(|bank| fixture.submit_query(bank.into(), bank, second * SECOND));
        (4..6).for_each(|connection| fixture.submit_query(connection, 0, 50 * SECOND));
    }
    fixture.submit_query(TERMINAL_CONNECTION, 0, 100 * SECOND);
    let mut started = take_started_reads(&mut fixture);
    let mut finished_count = 0;
    while finished_count < started.len() {
        let usage = ReadUsage::new(&started[finished_count], 0);
        fixture.terminal_service.reads.finish_job(&mut fixture.context, usage, None);
        started.extend(take_started_reads(&mut fixture));
        finished_count += 1;
    }
    let index = started.iter().position(|read| read.connection == TERMINAL_CONNECTION);
    assert!(index.is_some_and(|index| index <= 16), "the new query is read {index:?}");
    assert!((64..=150).contains(&started.len()), "{} reads were admitted", started.len());
}

#[test]
fn relayed_requests_leave_the_failover_rate_to_retries() {
    let mut fixture = Fixture::new();
    let requests =
        Vec::from_iter((0..8).map(|nonce| fixture.sign_request((1, 2), SECOND + nonce, b"")));
    let mut count_admitted = |now| {
        let relayed_count: usize =
            (0..2).map(|index| fixture.count_admitted(now, (1, index))).sum();
        let admitted = requests.iter().filter(|request| fixture.submit_request(1, request));
        (relayed_count, admitted.count())
    };
    assert_eq!(count_admitted(SECOND + 10), (16, 0));
    assert_eq!(count_admitted(2 * SECOND + 10), (16, 8), "the relay displaces the retries");
    assert_eq!(count_admitted(3 * SECOND + 10).0, 8, "retries count towards the bank's rate");
}

#[test]
fn reference_that_has_expired_only_by_the_clock_is_undecided() {
    let mut fixture = Fixture::new();
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let create_transfer = |amount, reference: &str| {
        ReferencedTransfer::new(from, to, amount, reference.parse().unwrap(), b"")
    };
    let operation = Operation::ReferencedTransfer(create_transfer(1, "PAID").into());
    let signer = fixture.cluster.create_signer("terminal", 0, 0);
    let payment = Request::sign(&*signer, &fixture.cluster.committee.cluster_id, 2, operation, b"");
    fixture.certify_request(&payment.unwrap());
    let expires_at = fixture.executor.state.ledger_time + DEFAULT_REFERENCE_WINDOW;
    for (amount, reference) in [(1, "PAID"), (2, "PAID"), (1, "UNUSED")] {
        let transfer = create_transfer(amount, reference);
        let kind = QueryKind::PaymentStatuses {
            subjects: vec![StatusSubject::Payment { transfer, credit: None }],
        };
        let [held, expired] = [expires_at, expires_at + 1].map(|time| {
            fixture.context.now = time - SECOND;
            answer_query(&mut fixture, ServiceLevel::Current, "admin", kind.clone())
        });
        assert!(held.is_ok(), "{kind:?}: {held:?}");
        let expected = if reference == "PAID" { Err(Refusal::Undecided) } else { held };
        assert_eq!(expired, expected, "{kind:?}");
    }
}

/// Ledger time is 5 s behind the replica's clock at the submission, and stands still.
#[test]
fn request_that_is_ahead_of_ledger_time_is_ordered_again_unless_its_clock_is_wrong() {
    for (clock_lead_us, expected_count) in [(0, 5), (2_400_000, 7), (3 * SECOND, 0)] {
        let mut fixture = Fixture::new();
        fixture.context.now = 5 * SECOND;
        let request = fixture.sign_request((0, 0), 5 * SECOND + clock_lead_us, b"");
        assert!(fixture.submit_request(TERMINAL_CONNECTION, &request));
        let reorder_count = (0..20).take_while(|_| fixture.refuse_in_block(&request, 1)).count();
        assert_eq!((reorder_count, fixture.take_busy_count()), (expected_count, 1));
    }
}

#[test]
fn request_that_is_ahead_of_ledger_time_is_ordered_again_if_other_lanes_hold_it() {
    for is_sealed_first in [false, true] {
        let mut fixture = Fixture::new();
        fixture.context.now = 5 * SECOND;
        let request = fixture.sign_request((0, 0), 4 * SECOND, b"");
        if is_sealed_first {
            fixture.seal_request(5 * SECOND, &request);
        }
        assert_eq!(fixture.submit_request(TERMINAL_CONNECTION, &request), !is_sealed_first);
        let reorder_count = (0..20).take_while(|_| fixture.refuse_in_block(&request, 2)).count();
        assert_eq!((reorder_count, fixture.take_busy_count()), (5, 1));
    }
}

#[test]
fn a_feed_query_waits_for_a_row_of_its_bank_or_for_its_deadline() {
    let mut fixture = Fixture::new();
    let mut chain = testing::TestChain::new(fixture.cluster.clone(), 0);
    let Fixture { cluster, executor, context, terminal_service: service, .. } = &mut fixture;
    let inputs = create_inputs(executor, 0);
    let mut read_counts = Vec::new();
    for (payee, delay_ms) in [(1, 0), (1, 100), (2, 100), (1, 299), (1, 1)] {
        context.now += delay_ms * MILLISECOND;
        chain.append_block(0, vec![testing::create_transfer_entry(0, payee, 1)]);
        let height = chain.get_height();
        let block =
            CertifiedBlock::new(chain.get_block(height).clone(), chain.certify_block(height));
        service.handle_certified(context, &block.into(), &[]);
        for bank in [2, 3].into_iter().filter(|_| height == 1) {
            let terminal = cluster.create_signer("terminal", bank, 0).get_public_key();
            let query = FeedQuery::new(BankId(bank), EntryPosition::default());
            let kind = QueryKind::ProvenFeed(FeedQuery { max_wait_ms: 500, ..query });
            let query = Query { terminal, created_at: context.get_unix_time(), kind };
            service.handle_query(context, &inputs, 0, Digest::default(), query);
        }
        service.serve_queries(context, &inputs);
        service.serve_feeds(context, &inputs, &Default::default());
        read_counts
            .push(context.actions.drain(..).filter(|own| matches!(own, Action::Run(_))).count());
    }
    assert_eq!(read_counts, [0, 0, 1, 0, 1]);
}
