//! Samples closes of a day and statement queries, and compares the signed summaries with the chain.

use rand::RngExt;
use wulan_types::{
    AccountId, Approval, BankId, ConsortiumAction, ConsortiumProposal, ConsortiumRequest, Micros,
    Operation, PageScope, Period, QueryKind, ReplicaId, Request, SECOND, Signable,
    StatementSummary,
};

use super::check::{CheckResult, require};
use super::queue::UNIX_START;
use super::world::World;

pub(super) const STATEMENT_INTERVAL: Micros = SECOND / 10;

/// Sometimes returns a close of day 1 or 2 that every bank has approved.
pub(super) fn sample_close(world: &mut World) -> Option<Request> {
    let day = Some(world.rng.random_range(1..8)).filter(|&day| day <= 2)?;
    let (keys, now) = (&world.keys, UNIX_START + world.queue.now);
    let action = ConsortiumAction::CloseDay { day, not_before: 0 };
    let proposal =
        ConsortiumProposal { created_at: None, action, nonce: now, expires_at: Micros::MAX };
    let digest = proposal.compute_digest(&keys.committee.cluster_id);
    let admins: Vec<_> = keys
        .committee
        .seats
        .iter()
        .map(|seat| keys.create_signer("admin", seat.bank.0, 0))
        .collect();
    let approvals = (admins.iter()).map(|admin| Approval {
        key: admin.get_public_key(),
        signature: admin.sign_digest(&digest),
    });
    let operation = Operation::Consortium(
        ConsortiumRequest { proposal, approvals: approvals.collect() }.into(),
    );
    Request::sign(&*admins[0], &keys.committee.cluster_id, now, operation, &[]).ok()
}

/// Returns a query of `bank` about a period that has just ended, or has not yet.
pub(super) fn sample_query(world: &mut World, bank: ReplicaId) -> QueryKind {
    let rng = &mut world.rng;
    let scope = match rng.random() {
        true => PageScope::Bank(BankId(bank)),
        false => PageScope::Account(AccountId { bank: BankId(bank), number: 0 }),
    };
    let until = UNIX_START + world.queue.now - rng.random_range(0..SECOND);
    let period = match rng.random_range(0..4) {
        day @ 1..=2 => Period::Day(day),
        _ => Period::Time { from: until - rng.random_range(0..2 * SECOND), until },
    };
    QueryKind::StatementSummary { scope, period, progress: None }
}

/// Counts forwards from the genesis, whereas a replica counts backwards from its ledger.
pub(super) fn check_summary(world: &World, summary: &StatementSummary) -> CheckResult {
    let StatementSummary { scope, period, .. } = *summary;
    let ranges = &world.keys.genesis.members[usize::from(scope.get_bank())].accounts;
    let balance = match scope {
        PageScope::Bank(_) => {
            ranges.iter().map(|range| range.balance * u64::from(range.count)).sum()
        }
        PageScope::Account(_) => ranges[0].balance,
    };
    let mut expected = StatementSummary::new(scope, period, (0, 0), balance);
    let (mut open_day, mut ledger_time) = (1, 0);
    let locate_block = |open_day, ledger_time| match period {
        Period::Day(day) => (open_day >= day, open_day > day),
        Period::Time { from, until } => (ledger_time >= from, ledger_time >= until),
    };
    for (block, _) in &world.invariants.chain {
        ledger_time = block.header.ledger_time;
        let (has_started, false) = locate_block(open_day, ledger_time) else { break };
        let height = block.header.height;
        block.list_postings(scope).iter().for_each(|row| expected.append_posting(row));
        expected.closing_height = height;
        if !has_started {
            expected =
                StatementSummary::new(scope, period, (height, height), expected.closing_balance);
        }
        open_day += block.entries.iter().filter_map(|entry| entry.get_closed_day()).count() as u32;
    }
    let (_, has_ended) = locate_block(open_day, ledger_time);
    require!(has_ended, "a replica signed {summary:?} before the end of its period");
    require!(*summary == expected, "a replica signed {summary:?}, expected {expected:?}");
    Ok(())
}
