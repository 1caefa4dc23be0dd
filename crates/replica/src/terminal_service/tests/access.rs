//! What each kind of key learns.

use std::sync::Arc;

use wulan_storage::file_system::{FileSystem, SimulatedFileSystem};
use wulan_storage::{Recovery, SteppedLog, Storage, StorageConfig};

use super::*;
use crate::job::{ExecutorResult, TaskResult};

/// Account 0 of bank 0 pays it to account 0 of bank 1, in the open day.
const AMOUNT: u64 = 765_432;
const REFERENCE: &str = "SECRET";

type KeyName = (&'static str, ReplicaId, u32);

/// The columns of [`get_expected_row`].
const KEYS: [KeyName; 11] = [
    ("admin", 0, 0),
    ("terminal", 0, 0),
    // It has only the debited account.
    ("terminal", 0, 1),
    // It has only another account.
    ("terminal", 0, 2),
    // It is revoked.
    ("terminal", 0, 3),
    // The payee's bank.
    ("terminal", 1, 0),
    // A member that is no party.
    ("admin", 2, 0),
    ("terminal", 2, 0),
    // It is replaced.
    ("admin", 3, 0),
    // A bank without a replica.
    ("admin", 4, 0),
    ("unenrolled", 0, 0),
];

/// Further kinds of key, each with the index in `KEYS` of the key whose rights it has.
const EQUIVALENT_KEYS: [(KeyName, usize); 8] = [
    // It is read-only.
    (("terminal", 0, 4), 1),
    // The settlement agent.
    (("terminal", 2, 4), 7),
    // It has replaced another.
    (("admin", 3, 1), 6),
    // That replacement has revoked it.
    (("terminal", 3, 4), 4),
    // A terminal of the bank without a replica.
    (("terminal", 4, 4), 7),
    // The replaced key of another such bank.
    (("admin", 5, 0), 10),
    (("approver", 0, 0), 10),
    (("signing", 0, 0), 10),
];

/// Returns what the manual grants each of `KEYS`: `P` is an answer that shows the payment, `a` another
/// answer, and `-` a refusal. See `docs/permissions.md`, `docs/membership.md` and `docs/wire-format.md`.
fn get_expected_row(kind: &QueryKind) -> &'static str {
    match kind {
        QueryKind::Lookup { .. }
        | QueryKind::Receipts { .. }
        | QueryKind::RowReceipt { .. }
        | QueryKind::PaymentReceipt { .. }
        | QueryKind::Resolutions { .. } => "PPP--P-----",
        QueryKind::Statement { .. }
        | QueryKind::StatementSummary { scope: PageScope::Account(_), .. } => "PPP--------",
        QueryKind::Feed { .. }
        | QueryKind::ProvenFeed(_)
        | QueryKind::StatementSummary { scope: PageScope::Bank(_), .. } => "PP---------",
        QueryKind::NetPositions { .. } => "PP---PPa-a-",
        QueryKind::Table { table: LedgerTable::Caps, .. } => "P-----P--a-",
        QueryKind::ClosedDay { day: 2 } => "P-----P--P-",
        QueryKind::Table { table: LedgerTable::Accounts, .. } => "P-----a--a-",
        QueryKind::Table { table: LedgerTable::Terminals, .. } | QueryKind::ClosedDay { .. } => {
            "a-----a--a-"
        }
        QueryKind::PaymentStatuses { .. } => "PPP--aaa-a-",
        // The fixture's payment is the first under its reference.
        _ if kind.find_later_credit().is_some() => "-----------",
        QueryKind::Credit { .. } => "-----P-----",
        QueryKind::KeyChanges { .. } => "aaaa-aaaaa-",
        QueryKind::Currency
        | QueryKind::ReferenceRules
        | QueryKind::LatestSummary
        | QueryKind::BlockProof { .. }
        | QueryKind::KeyDirectory
        | QueryKind::Participants
        | QueryKind::RulesVersion { .. }
        | QueryKind::AgentHistory
        | QueryKind::AgentDirectory => "aaaa-aaa-a-",
        QueryKind::LegacyNetPositions { .. }
        | QueryKind::Reference { .. }
        | QueryKind::ReferenceStatuses { .. } => "-----------",
    }
}

/// A replica with its storage.
struct StoredFixture {
    fixture: Fixture,
    store: Arc<Storage>,
    log: SteppedLog,
}

impl StoredFixture {
    fn new() -> Self {
        let mut fixture = Fixture::new();
        fixture.context.config = ReplicaConfig::default();
        let disk: Arc<dyn FileSystem> = Arc::new(SimulatedFileSystem::new(0));
        disk.create_parents("/data/lock".as_ref()).unwrap();
        let config =
            StorageConfig { reserve_bytes: Some(0), log_file_bytes: 1 << 20, ..Default::default() };
        let cluster_id = fixture.cluster.committee.cluster_id;
        let recovery = Recovery::open_on_file_system(
            disk,
            Digest([1; 32]),
            "/data".as_ref(),
            cluster_id,
            0,
            config,
        )
        .unwrap();
        Self { fixture, store: recovery.get_store(), log: recovery.open_log().unwrap() }
    }

    /// Executes and stores a block of `operation`, which must not be rejected.
    fn run_operation(
        &mut self,
        (role, bank, index): KeyName,
        operation: Operation,
    ) -> (RequestId, EntryPosition) {
        let Fixture { cluster, executor, context, certified_height, .. } = &self.fixture;
        let (signer, created_at) = (cluster.create_signer(role, bank, index), certified_height + 1);
        let request =
            Request::sign(&*signer, &cluster.committee.cluster_id, created_at, operation, b"")
                .unwrap();
        let parent = executor.get_tentative_tips()[0];
        let batch =
            Batch::sign(&context.keyring, parent, SECOND, Vec::new(), vec![request.clone()]);
        self.fixture.certify_request(&request);
        let CertifiedBlock { block, certificate, .. } =
            &**self.fixture.terminal_service.get_recent_blocks().back().unwrap();
        assert!(
            !matches!(block.entries[0].outcome, Outcome::Rejected(_)),
            "{:?}",
            block.entries[0]
        );
        let records = vec![
            Record::Batch(batch.into()),
            Record::Block(block.clone()),
            Record::Certificate(certificate.clone()),
        ];
        self.log.append(records).and_then(|()| self.log.sync_records()).unwrap();
        (request.id, EntryPosition { height: block.header.height, index: 0 })
    }

    fn run_bank_action(&mut self, bank: ReplicaId, action: BankAction) {
        self.run_operation(("admin", bank, 0), Operation::Bank(action.into()));
    }

    fn run_proposal(&mut self, action: ConsortiumAction) {
        let cluster = &self.fixture.cluster;
        let admins = (0..3).map(|bank| cluster.create_signer("admin", bank, 0));
        let created_at = Some(self.fixture.certified_height + 1);
        let proposal = ConsortiumProposal { created_at, action, nonce: 0, expires_at: Micros::MAX };
        self.run_operation(KEYS[0], cluster.approve_proposal(proposal, admins));
    }

    fn read_answer(
        &mut self,
        (role, bank, index): KeyName,
        kind: QueryKind,
    ) -> Option<QueryAnswer> {
        let Fixture {
            cluster, executor, context, terminal_service: service, certified_height, ..
        } = &mut self.fixture;
        context.now += MILLISECOND * 10;
        let terminal = cluster.create_signer(role, bank, index).get_public_key();
        let (inputs, query) = (
            create_inputs(executor, *certified_height),
            Query { terminal, created_at: context.now, kind },
        );
        service.handle_query(context, &inputs, 0, Digest::default(), query);
        service.serve_queries(context, &inputs);
        service.serve_feeds(context, &inputs, &Default::default());
        loop {
            match context.actions.pop().expect("the query has a reply") {
                Action::Reply { message: ServerMessage::Answer { answer, .. }, .. } => {
                    return Some(answer);
                }
                Action::Reply { .. } => return None,
                Action::Run(job) => {
                    let TaskResult::ForExecutor(ExecutorResult::Read(usage, outcome)) =
                        job.run(&*self.store).unwrap().0
                    else {
                        continue;
                    };
                    service.finish_read(context, usage, outcome);
                }
                _ => {}
            }
        }
    }
}

/// Returns whether `answer` has the amount, a position or a balance after the payment, or its status.
fn shows_payment(answer: &QueryAnswer) -> bool {
    if let QueryAnswer::PaymentStatuses { statuses, .. } = answer {
        return statuses != &[PaymentStatus::Unused];
    }
    let (text, balance) = (format!("{answer:?}"), TestCluster::BALANCE);
    let bank_balance = balance * u64::from(TestCluster::ACCOUNT_COUNT);
    let values = [AMOUNT, balance - AMOUNT, balance + AMOUNT, bank_balance - AMOUNT]
        .map(|value| value.to_string());
    text.split(|character: char| !character.is_alphanumeric())
        .any(|word| word == REFERENCE || values.iter().any(|value| value == word))
}

fn list_differences(stored: &mut StoredFixture, kinds: &[QueryKind]) -> Vec<String> {
    let mut differences = Vec::new();
    for kind in kinds {
        for (key, column) in KEYS.into_iter().zip(0..).chain(EQUIVALENT_KEYS) {
            let result = match stored.read_answer(key, kind.clone()) {
                Some(answer) if shows_payment(&answer) => "P",
                Some(_) => "a",
                None => "-",
            };
            if result != &get_expected_row(kind)[column..=column] {
                differences.push(format!("{key:?} gets {result} for {kind:?}"));
            }
        }
    }
    differences
}

#[test]
fn each_kind_of_key_learns_from_each_query_only_what_the_manual_grants() {
    let mut stored = StoredFixture::new();
    let cluster = stored.fixture.cluster.clone();
    for bank in [4, 5] {
        let registration = cluster.create_bank_registration(bank).into();
        let reference_limits = ReferenceLimits { window_us: DAY, capacity: 1_000 };
        stored.run_proposal(ConsortiumAction::AddBank { registration, reference_limits });
    }
    for (bank, index, accounts, max_amount) in [
        (0, 1, Some((0, 0)), None),
        (0, 2, Some((5, 5)), None),
        (0, 4, None, Some(0)),
        (2, 4, None, Some(0)),
        (3, 4, None, None),
        (4, 4, None, None),
    ] {
        let signer = cluster.create_signer("terminal", bank, index);
        let enrolment =
            Enrolment::sign(&*signer, &cluster.committee.cluster_id, BankId(bank)).unwrap();
        let update = PermissionUpdate { accounts, max_amount };
        stored.run_bank_action(bank, update.create_action(enrolment));
    }
    let key = cluster.create_signer("terminal", 2, 4).get_public_key();
    let agent = SettlementAgent { key, daily_limit: 100 };
    stored.run_proposal(ConsortiumAction::SetSettlementAgent(Some(agent)));
    let terminal = cluster.create_signer("terminal", 0, 3).get_public_key();
    stored.run_bank_action(0, BankAction::RevokeTerminal { terminal });
    let rule = AcceptanceRule { first_account: 0, last_account: 0, timeout_us: 20 * SECOND };
    stored.run_bank_action(1, BankAction::SetAcceptance(Some(rule)));
    for bank in [3, 5] {
        let replacement =
            KeyReplacement { replica: None, ..cluster.create_key_replacement(bank, 1) };
        stored.run_proposal(ConsortiumAction::ReplaceKeys(replacement.into()));
    }
    stored.run_proposal(ConsortiumAction::CloseDay { day: 1, not_before: 0 });

    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let (bank, reference): (_, Reference) = (from.bank, REFERENCE.parse().unwrap());
    let transfer = ReferencedTransfer::new(from, to, AMOUNT, reference.clone(), b"");
    let (id, position) =
        stored.run_operation(KEYS[1], Operation::ReferencedTransfer(transfer.clone().into()));
    stored.run_operation(
        KEYS[5],
        Operation::AnswerReservations([ReservationAnswer::accept(position)].into()),
    );
    stored.run_proposal(ConsortiumAction::CloseDay { day: 2, not_before: 0 });

    let (start, row_limit, height) = (EntryPosition::default(), 100, Some(position.height + 1));
    let create_summary =
        |scope| QueryKind::StatementSummary { scope, period: Period::Day(2), progress: None };
    let kinds = [
        QueryKind::Lookup { id },
        QueryKind::Statement { account: from, start, row_limit },
        QueryKind::Feed { bank, start, row_limit },
        QueryKind::LegacyNetPositions { height },
        QueryKind::Reference { bank, reference: reference.clone() },
        QueryKind::ReferenceStatuses { transfers: vec![transfer] },
        QueryKind::Receipts { positions: vec![position] },
        QueryKind::ClosedDay { day: 1 },
        QueryKind::ClosedDay { day: 2 },
        QueryKind::Table { table: LedgerTable::Caps, start: 0 },
        create_summary(PageScope::Account(from)),
        create_summary(PageScope::Bank(bank)),
        QueryKind::Table { table: LedgerTable::Terminals, start: 0 },
        QueryKind::Table { table: LedgerTable::Accounts, start: 0 },
        QueryKind::KeyChanges { known_count: 0 },
        QueryKind::NetPositions { height },
        QueryKind::Currency,
        QueryKind::RowReceipt { position },
        QueryKind::RulesVersion { padding: 0 },
        QueryKind::AgentHistory,
        QueryKind::PaymentStatuses { subjects: vec![StatusSubject::Reference(reference.clone())] },
        QueryKind::PaymentReceipt { position },
        QueryKind::ReferenceRules,
        QueryKind::ProvenFeed(FeedQuery::new(bank, start)),
        QueryKind::LatestSummary,
        QueryKind::BlockProof { height: position.height },
        QueryKind::KeyDirectory,
        QueryKind::Credit { payer_bank: bank, reference },
        QueryKind::create_earlier_credit(position),
        QueryKind::Participants,
        QueryKind::AgentDirectory,
        QueryKind::Resolutions { reservations: vec![position], max_wait_ms: 0 },
    ];
    for tag in 0..=u8::MAX {
        let error = decode::<QueryKind>(&[tag]).err().map(|error| error.0).unwrap_or_default();
        let is_listed = kinds.iter().any(|kind| encode(kind)[0] == tag);
        assert_eq!(is_listed, !error.contains("variant"), "query {tag}: {error}");
    }
    // The table of caps has only the open day.
    let [from, to] = [from, to].map(|account| AccountId { number: 1, ..account });
    stored.run_operation(KEYS[1], Operation::Transfer { from, to, amount: AMOUNT });
    let mut differences = list_differences(&mut stored, &kinds);

    // None of these changes what a key may read.
    let approver = cluster.create_signer("approver", 0, 0).get_public_key();
    stored.run_bank_action(0, BankAction::BarWithApprover { approver });
    stored.run_proposal(ConsortiumAction::CloseBank { bank: BankId(4) });
    for bank in [0, 1, 2].map(BankId) {
        stored.run_proposal(ConsortiumAction::SetSuspended { bank, is_suspended: true });
    }
    differences.extend(list_differences(&mut stored, &kinds));
    assert!(differences.is_empty(), "{differences:#?}");
}

#[test]
fn bank_without_a_replica_lists_only_its_own_cap() {
    let mut fixture = Fixture::new();
    let cluster = fixture.cluster.clone();
    let registration = cluster.create_bank_registration(4).into();
    let reference_limits = ReferenceLimits { window_us: DAY, capacity: 1_000 };
    let admins = (0..4).map(|bank| cluster.create_signer("admin", bank, 0));
    let addition = ConsortiumAction::AddBank { registration, reference_limits };
    let (signer, addition) =
        (cluster.create_signer("admin", 0, 0), cluster.approve_action(addition, 0, admins));
    let request = Request::sign(&*signer, &cluster.committee.cluster_id, 1, addition, b"");
    fixture.certify_request(&request.unwrap());
    for (bank, expected) in [(0, vec![0, 1, 2, 3, 4]), (4, vec![4])] {
        let terminal = cluster.create_signer("admin", bank, 0).get_public_key();
        let kind = QueryKind::Table { table: LedgerTable::Caps, start: 0 };
        let Fixture { executor, context, terminal_service, .. } = &mut fixture;
        let (inputs, query) =
            (create_inputs(executor, 1), Query { terminal, created_at: SECOND, kind });
        terminal_service.handle_query(context, &inputs, 0, Digest::default(), query);
        terminal_service.serve_queries(context, &inputs);
        let Some(Action::Reply {
            message: ServerMessage::Answer { answer: QueryAnswer::Table(page), .. },
            ..
        }) = context.actions.pop()
        else {
            panic!("bank {bank} has no page");
        };
        let banks = page.rows.iter().filter_map(|row| match row {
            TableRow::Cap { bank, .. } => Some(bank.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(banks), expected);
    }
}
