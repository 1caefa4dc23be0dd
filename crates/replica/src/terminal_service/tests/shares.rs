//! The banks' shares of the executor's thread and of the threads that read.

use super::*;
use crate::queries::ReadOutcome;
use crate::terminal_service::{DISK_READ_THREADS, Interruption};

impl Fixture {
    fn with_default_rates() -> Self {
        let mut fixture = Self::new();
        fixture.context.config = ReplicaConfig::default();
        fixture
    }

    /// Submits `count` new queries of the admin key of `bank`, on the connection of that number.
    fn submit_admin_queries(&mut self, bank: ReplicaId, kind: &QueryKind, count: u64) {
        let terminal = self.cluster.create_signer("admin", bank, 0).get_public_key();
        let inputs = create_inputs(&self.executor, self.certified_height);
        for created_at in (self.context.now..).take(count as usize) {
            let query = Query { terminal, created_at, kind: kind.clone() };
            let (context, digest) = (&mut self.context, Digest::default());
            self.terminal_service.handle_query(context, &inputs, bank.into(), digest, query);
        }
        self.terminal_service.serve_queries(&mut self.context, &inputs);
    }

    fn submit_reads(&mut self, bank: ReplicaId, count: u64) {
        let start = EntryPosition::default();
        let kind = QueryKind::Feed { bank: BankId(bank), start, row_limit: 1 };
        self.context.now += MILLISECOND;
        self.submit_admin_queries(bank, &kind, count);
    }

    /// Ends the job of `read` after `duration`, with a reply unless it has an `interruption`.
    fn finish_job(&mut self, read: Read, duration: Micros, interruption: Option<Interruption>) {
        let usage = ReadUsage::new(&read, duration);
        let reply = ServerMessage::Refusal { digest: read.digest, reason: Refusal::TooOld };
        let outcome = match interruption {
            Some(interruption) => ReadOutcome::Interrupted(read.into(), interruption),
            None => ReadOutcome::Reply(read.connection, reply),
        };
        self.terminal_service.finish_read(&mut self.context, usage, outcome);
    }
}

#[test]
fn burst_of_queries_gets_a_bounded_part_of_the_core_and_yields_to_other_banks() {
    let mut fixture = Fixture::with_default_rates();
    let kind = QueryKind::Table { table: LedgerTable::Accounts, start: 0 };
    fixture.submit_admin_queries(3, &kind, 18_000);
    fixture.submit_admin_queries(1, &kind, 1);
    let Fixture { executor, context, terminal_service, .. } = &mut fixture;
    let (mut answers, mut busy_count) = (Vec::new(), 0);
    loop {
        for action in context.actions.drain(..) {
            match action {
                Action::Reply { connection, message: ServerMessage::Answer { .. } } => {
                    answers.push((context.now - SECOND, connection))
                }
                Action::Reply { .. } => busy_count += 1,
                _ => {}
            }
        }
        let Some(deadline) = terminal_service.get_query_deadline() else { break };
        context.now = deadline.max(context.now + MILLISECOND);
        terminal_service.serve_queries(context, &create_inputs(executor, 0));
    }
    assert_eq!(answers.len() + busy_count, 18_001);
    // Each takes 1 ms of the executor's thread.
    for (answer_count, &(time, _)) in (0..).zip(&answers) {
        assert!(answer_count <= 25 + time / (4 * MILLISECOND), "{answer_count} after {time} µs");
    }
    let other_time = answers.iter().find(|answer| answer.1 == 1).unwrap().0;
    assert!(other_time <= 10 * MILLISECOND, "bank 1 has waited for {other_time} µs");
    assert!(answers.len() >= 200 && answers.last().unwrap().0 <= 2 * SECOND);
}

#[test]
fn long_reads_do_not_queue_at_the_driver() {
    for interruption in [None, Some(Interruption::Paused)] {
        let mut fixture = Fixture::with_default_rates();
        fixture.submit_reads(3, 60);
        let mut running = std::collections::VecDeque::from(take_started_reads(&mut fixture));
        for _ in 0..30 {
            fixture.finish_job(running.pop_front().unwrap(), 200 * MILLISECOND, interruption);
            running.extend(take_started_reads(&mut fixture));
        }
        assert_eq!(running.len(), DISK_READ_THREADS);
        fixture.submit_reads(1, 1);
        assert_eq!(take_started_reads(&mut fixture).len(), 1, "bank 1 waits for bank 3");
    }
}

#[test]
fn reads_that_wait_for_the_archive_leave_the_disk_to_all_banks() {
    let mut fixture = Fixture::with_default_rates();
    (0..4).for_each(|bank| fixture.submit_reads(bank, 8));
    let (mut started, mut archive_count) = (take_started_reads(&mut fixture), 0);
    while let Some(read) = started.pop() {
        match read.uses_archive {
            true => archive_count += 1,
            false => fixture.finish_job(read, 100, Some(Interruption::NeedsArchive)),
        }
        started.extend(take_started_reads(&mut fixture));
    }
    assert_eq!(archive_count, 8);
    (0..4).for_each(|bank| fixture.submit_reads(bank, 2));
    assert_eq!(take_started_reads(&mut fixture).len(), 8);
}

#[test]
fn backlog_of_long_reads_is_refused_once_its_terminals_have_left() {
    let mut fixture = Fixture::with_default_rates();
    fixture.submit_reads(3, 60);
    let (mut started, mut job_count) = (take_started_reads(&mut fixture), 0);
    while let Some(read) = started.pop() {
        fixture.finish_job(read, SECOND, None);
        started.extend(take_started_reads(&mut fixture));
        job_count += 1;
    }
    assert!((10..=14).contains(&job_count), "{job_count} reads have run");
}

#[test]
fn execution_index_finds_each_id_and_no_other() {
    let entries = (0..50).rev().map(|amount| testing::create_transfer_entry(0, 1, 2 * amount));
    let block = testing::create_bare_block(1, entries.collect());
    let index = crate::terminal_service::ExecutionIndex::default();
    for id in (0..101).map(|time| RequestId::new(PublicKey::default(), time)) {
        let expected = block.entries.iter().position(|entry| entry.id == id);
        assert_eq!(index.find_index(&block, &id).map(|index| index as usize), expected);
    }
}

#[test]
fn terminals_cannot_use_up_the_rate_of_their_banks_administration() {
    let mut fixture = Fixture::new();
    assert_eq!([0, 1].map(|index| fixture.count_admitted(SECOND, (1, index))), [10, 6]);
    let [admin, terminal] = ["admin", "terminal"]
        .map(|role| fixture.cluster.create_signer(role, 1, 2 * u32::from(role == "terminal")));
    let action = BankAction::RevokeTerminal { terminal: terminal.get_public_key() };
    let is_admitted = [terminal, admin].map(|signer| {
        let (cluster_id, operation) =
            (fixture.cluster.committee.cluster_id, Operation::Bank(action.clone().into()));
        fixture.submit_request(
            0,
            &Request::sign(&*signer, &cluster_id, SECOND, operation, b"").unwrap(),
        )
    });
    assert_eq!(is_admitted, [false, true]);
}

#[test]
fn lists_that_a_key_may_not_read_cost_its_bank_nothing() {
    let mut fixture = Fixture::with_default_rates();
    let terminal = fixture.cluster.create_signer("terminal", 3, 0).get_public_key();
    let kind = QueryKind::Table { table: LedgerTable::Accounts, start: 0 };
    let inputs = create_inputs(&fixture.executor, fixture.certified_height);
    for created_at in (fixture.context.now..).take(400) {
        let query = Query { terminal, created_at, kind: kind.clone() };
        let (context, digest) = (&mut fixture.context, Digest::default());
        fixture.terminal_service.handle_query(context, &inputs, 9, digest, query);
    }
    fixture.context.actions.clear();
    fixture.submit_admin_queries(3, &kind, 1);
    let is_answer = |action: &Action| {
        matches!(action, Action::Reply { connection: 3, message: ServerMessage::Answer { .. } })
    };
    assert!(fixture.context.actions.iter().any(is_answer));
}
