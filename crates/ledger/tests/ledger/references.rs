//! The reference table: its rules, its limits, and its pages in snapshots.

use std::ops::Range;

use wulan_ledger::{Ledger, REFERENCE_PAGE_LENGTH, RecordStatus};
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::fixture::*;

const PAGE_LENGTH: u32 = REFERENCE_PAGE_LENGTH as u32;
const WINDOW: Micros = 100 * SECOND;
const CONFLICT: Outcome = Outcome::Rejected(Rejection::ReferenceConflict);
const TABLE_FULL: Outcome = Outcome::Rejected(Rejection::ReferenceTableFull);

/// One key may fill the table of bank 0.
pub fn create_fixture_without_shares(capacity: u32) -> Fixture {
    let mut fixture = Fixture::with_reference_limits(WINDOW, capacity);
    let action = ConsortiumAction::SetReferenceShare { bank: BankId(0), percent: 100 };
    assert_eq!(fixture.run_consortium_action(action), Outcome::Applied);
    fixture
}

fn run_payment(fixture: &mut Fixture, bank: ReplicaId, reference: &str, amount: u64) -> Outcome {
    let operation = add_reference(create_transfer((bank, 0), (3, 1), amount), reference, &[]);
    fixture.run_operation(("terminal", bank, 0), operation)
}

/// Pays the references `numbers` of bank 0.
fn create_payments(fixture: &Fixture, numbers: Range<u32>) -> Vec<Request> {
    let create_request = |number: u32| {
        let operation = add_reference(create_transfer((0, 0), (1, 0), 1), &number.to_string(), &[]);
        fixture.sign_request(("terminal", 0, 0), fixture.time + u64::from(number), operation)
    };
    numbers.map(create_request).collect()
}

fn commit_payments(fixture: &mut Fixture, numbers: Range<u32>) -> Vec<Outcome> {
    let requests = create_payments(fixture, numbers);
    fixture.commit_requests(&requests).entries.iter().map(|entry| entry.outcome).collect()
}

fn list_retained_numbers(ledger: &Ledger, end: u32) -> Vec<u32> {
    let is_held = |number: &u32| {
        let status =
            look_up_reference(ledger, &number.to_string()).find_status(&Default::default());
        status.unwrap() != RecordStatus::Known(PaymentStatus::Unused)
    };
    (0..end).filter(is_held).collect()
}

#[test]
fn the_same_payment_from_any_key_names_the_first_and_other_content_conflicts() {
    let mut fixture = Fixture::new();
    let mut run_request = |(role, index), from, to, amount, remittance: &[u8]| {
        fixture.time += SECOND;
        let operation = add_reference(create_transfer(from, to, amount), "INV-1", remittance);
        let signer = fixture.cluster.create_signer(role, from.0, index);
        let cluster_id = &fixture.cluster.committee.cluster_id;
        let request = Request::sign(&*signer, cluster_id, fixture.time, operation, remittance);
        let entry = fixture.commit_requests(&[request.unwrap()]).entries.remove(0);
        assert_eq!(entry.get_moved_accounts().count() > 0, entry.outcome == Outcome::Settled);
        entry.outcome
    };
    let terminal = ("terminal", 0);
    assert_eq!(run_request(terminal, (0, 0), (1, 0), 5, b"rent"), Outcome::Settled);
    for key in [terminal, ("terminal", 1), ("admin", 0)] {
        let expected = Outcome::AlreadySettled { height: 1, index: 0 };
        assert_eq!(run_request(key, (0, 0), (1, 0), 5, b"rent"), expected);
    }
    assert_eq!(run_request(terminal, (0, 1), (1, 0), 5, b"rent"), CONFLICT);
    assert_eq!(run_request(terminal, (0, 0), (1, 1), 5, b"rent"), CONFLICT);
    assert_eq!(run_request(terminal, (0, 0), (1, 0), 6, b"rent"), CONFLICT);
    assert_eq!(run_request(terminal, (0, 0), (1, 0), 5, b"Rent"), CONFLICT);
    assert_eq!(run_request(terminal, (2, 0), (1, 0), 5, b"rent"), Outcome::Settled);
    assert_eq!(fixture.read_balance(0, 0), Outcome::Balance(TestCluster::BALANCE - 5));
}

#[test]
fn a_rejection_leaves_the_reference_free_and_a_repeat_needs_no_funds() {
    let mut fixture = Fixture::new();
    let rejection = run_payment(&mut fixture, 0, "A", TestCluster::BALANCE + 1);
    assert_eq!(rejection, Outcome::Rejected(Rejection::InsufficientFunds));
    assert_eq!(run_payment(&mut fixture, 0, "A", TestCluster::BALANCE), Outcome::Settled);
    let repeat = run_payment(&mut fixture, 0, "A", TestCluster::BALANCE);
    assert_eq!(repeat, Outcome::AlreadySettled { height: 2, index: 0 });
}

#[test]
fn a_reference_is_retained_for_seven_days_by_default() {
    let mut fixture = Fixture::new();
    assert_eq!(run_payment(&mut fixture, 0, "A", 1), Outcome::Settled);
    fixture.time += 7 * 86_400 * SECOND - 1;
    assert_eq!(run_payment(&mut fixture, 0, "A", 2), CONFLICT);
    assert_eq!(run_payment(&mut fixture, 0, "A", 2), Outcome::Settled);
}

#[test]
fn a_key_holds_at_most_half_of_the_capacity_that_other_keys_leave_free() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 40);
    let fill_share = |fixture: &mut Fixture, key| {
        let outcomes = (0..41).map(|_| {
            let transfer = create_transfer((0, 0), (1, 0), 1);
            fixture.run_operation(key, add_reference(transfer, &fixture.time.to_string(), &[]))
        });
        outcomes.take_while(|outcome| *outcome != TABLE_FULL).count()
    };
    let keys = [("terminal", 0, 0), ("terminal", 0, 1), ("admin", 0, 0)];
    assert_eq!(fill_share(&mut fixture, keys[0]), 20);
    fixture.ledger =
        restore_ledger(&fixture.cluster.genesis, encode_ledger(&fixture.ledger)).unwrap();
    let expected = ReferenceUsage {
        window_us: WINDOW,
        capacity: 40,
        held_count: 20,
        retention_us: 100 * SECOND,
        key_count: 20,
        key_limit: 20,
        sustainable_rate: SustainableRate::default(),
    };
    assert_eq!(fixture.ledger.get_reference_usage(BankId(0), Lifetime::Standard), expected);
    assert_eq!(keys.map(|key| fill_share(&mut fixture, key)), [0, 10, 5]);
    fixture.time += WINDOW + WINDOW / 3;
    assert_eq!(keys.map(|key| fill_share(&mut fixture, key)), [20, 10, 5]);
}

#[test]
fn a_full_table_rejects_only_new_references_of_its_bank() {
    let mut fixture = create_fixture_without_shares(2);
    assert_eq!(run_payment(&mut fixture, 0, "A", 1), Outcome::Settled);
    fixture.time += WINDOW / 2;
    assert_eq!(run_payment(&mut fixture, 0, "B", 1), Outcome::Settled);
    assert_eq!(run_payment(&mut fixture, 0, "C", 1), TABLE_FULL);
    assert_eq!(
        run_payment(&mut fixture, 0, "A", 1),
        Outcome::AlreadySettled { height: 2, index: 0 }
    );
    assert_eq!(run_payment(&mut fixture, 1, "C", 1), Outcome::Settled);
    assert_eq!(fixture.run_transfer((0, 0), (1, 0), 1), Outcome::Settled);
    fixture.time += WINDOW / 2;
    assert_eq!(run_payment(&mut fixture, 0, "C", 1), Outcome::Settled);
    assert_eq!(run_payment(&mut fixture, 0, "D", 1), TABLE_FULL);
}

#[test]
fn lower_limits_forget_no_reference_early() {
    let mut fixture = create_fixture_without_shares(2);
    assert_eq!(commit_payments(&mut fixture, 0..2), [Outcome::Settled; 2]);
    let limits = ReferenceLimits { window_us: SECOND, capacity: 1 };
    let action = ConsortiumAction::SetReferenceLimits { bank: BankId(0), limits };
    assert_eq!(fixture.run_consortium_action(action), Outcome::Applied);
    fixture.time += WINDOW - SECOND;
    assert_eq!(commit_payments(&mut fixture, 2..3), [TABLE_FULL]);
    assert_eq!(list_retained_numbers(&fixture.ledger, 3), [0, 1]);
}

#[test]
fn a_rollback_across_a_page_boundary_leaves_no_trace() {
    let mut fixture = Fixture::new();
    commit_payments(&mut fixture, 0..PAGE_LENGTH - 10);
    let (snapshot, chunks) = (fixture.ledger.create_snapshot(), encode_ledger(&fixture.ledger));
    let requests = create_payments(&fixture, PAGE_LENGTH - 10..PAGE_LENGTH + 10);
    fixture.ledger.execute_block(2, fixture.time, requests.iter()).unwrap();
    fixture
        .ledger
        .execute_block(
            3,
            fixture.time + MAX_REFERENCE_WINDOW,
            std::iter::empty::<&wulan_types::Request>(),
        )
        .unwrap();
    assert!(snapshot.encode_chunks().map(|chunk| chunk.encode_bytes().unwrap()).eq(chunks.clone()));
    fixture.ledger.roll_back();
    assert!(encode_ledger(&fixture.ledger) == chunks);
    let retained_numbers = list_retained_numbers(&fixture.ledger, PAGE_LENGTH + 10);
    assert!(retained_numbers.into_iter().eq(0..PAGE_LENGTH - 10));
}

#[test]
fn snapshots_share_full_pages_and_do_not_depend_on_restores_or_pruning() {
    let mut fixtures = [(); 2].map(|()| create_fixture_without_shares(4 * PAGE_LENGTH));
    let step_length = PAGE_LENGTH * 2 / 3;
    let mut previous_chunks = Vec::new();
    for step in 0..8 {
        let end = (step + 1) * step_length;
        for fixture in &mut fixtures {
            fixture.time += WINDOW * 2 / 5;
            let outcomes = commit_payments(fixture, end - step_length..end);
            assert!(outcomes.iter().all(|outcome| *outcome == Outcome::Settled));
            let retained_numbers = list_retained_numbers(&fixture.ledger, end);
            assert!(retained_numbers.into_iter().eq(step.saturating_sub(2) * step_length..end));
        }
        let chunks = encode_ledger(&fixtures[0].ledger);
        assert!(chunks == encode_ledger(&fixtures[1].ledger), "step {step}");
        let pages = Vec::from_iter(
            chunks.iter().filter(|chunk| chunk.len() == wulan_ledger::REFERENCE_PAGE_BYTES),
        );
        assert!(pages.iter().filter(|page| !previous_chunks.contains(**page)).count() <= 1);
        assert!(step < 3 || pages.len() == 2, "step {step} has {} full pages", pages.len());
        fixtures[1].ledger = restore_ledger(&fixtures[1].cluster.genesis, chunks.clone()).unwrap();
        previous_chunks = chunks;
    }
}

#[test]
fn a_reference_that_is_reused_before_its_old_record_is_pruned_is_retained() {
    let mut fixture = create_fixture_without_shares(PAGE_LENGTH);
    commit_payments(&mut fixture, 0..PAGE_LENGTH);
    fixture.time += WINDOW + 1;
    assert_eq!(commit_payments(&mut fixture, PAGE_LENGTH - 1..PAGE_LENGTH), [Outcome::Settled]);
    for _ in 0..PAGE_LENGTH / 1_000 + 1 {
        fixture.commit_requests(&[]);
    }
    assert_eq!(list_retained_numbers(&fixture.ledger, PAGE_LENGTH), [PAGE_LENGTH - 1]);
}

#[test]
fn a_malformed_page_is_an_error() {
    let mut fixture = Fixture::new();
    commit_payments(&mut fixture, 0..2);
    let [page, ids, items] = encode_ledger(&fixture.ledger).try_into().unwrap();
    let unknown_bank = [&[page[0], 9, 0], &page[3..]].concat();
    for pages in [
        vec![page[..2].to_vec()],
        vec![page[..page.len() - 1].to_vec()],
        vec![[&page[..4], &vec![0; wulan_ledger::REFERENCE_PAGE_BYTES - 4]].concat()],
        vec![unknown_bank],
        vec![page.clone(), ids[..ids.len() - 1].to_vec()],
    ] {
        let chunks = [pages, vec![items.clone()]].concat();
        assert!(restore_ledger(&fixture.cluster.genesis, chunks).is_err());
    }
}

#[test]
fn a_snapshot_rewrites_only_the_end_of_an_open_page() {
    let mut fixture = Fixture::new();
    let [first, second] = [0..PAGE_LENGTH - 2, PAGE_LENGTH..PAGE_LENGTH + 1].map(|numbers| {
        commit_payments(&mut fixture, numbers);
        encode_ledger(&fixture.ledger)
    });
    assert!(first[..3] == second[..3] && first[3] != second[3]);
}
