//! Requests whose rejection is final for their reference.

use wulan_types::Outcome::{AlreadySettled, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;

const WINDOW: Micros = 100 * SECOND;
const TERMINAL: KeyName = ("terminal", 0, 0);

fn create_payment(amount: u64, reference: &str) -> Operation {
    add_reference(create_transfer((0, 0), (1, 0), amount), reference, b"")
}

pub fn sign_final(fixture: &mut Fixture, key: KeyName, amount: u64, reference: &str) -> Request {
    fixture.time += 1;
    let (created_at, nonce) = (fixture.time, FINAL_NONCE_TAG.into());
    let id = RequestId { terminal: fixture.get_key(key), created_at, nonce };
    let (cluster_id, payment) =
        (fixture.cluster.committee.cluster_id, create_payment(amount, reference));
    let create_signature = |_: &Digest| Ok::<_, DecodeError>(Signature::default());
    Request::create_signed(&cluster_id, None, id, payment, b"", create_signature).unwrap()
}

fn run_final(fixture: &mut Fixture, key: KeyName, amount: u64, reference: &str) -> Outcome {
    let request = sign_final(fixture, key, amount, reference);
    fixture.commit_requests(&[request]).entries[0].outcome
}

#[test]
fn a_final_rejection_lasts_for_a_window_from_rules_version_4_on() {
    for (rules_version, expected) in [(3, Settled), (4, Rejected(InsufficientFunds))] {
        let mut fixture = Fixture::with_reference_limits(WINDOW, 100);
        fixture.ledger.set_rules_version(rules_version);
        assert_eq!(run_final(&mut fixture, TERMINAL, u64::MAX, "A"), Rejected(InsufficientFunds));
        fixture.time += WINDOW / 2;
        assert_eq!(run_final(&mut fixture, TERMINAL, u64::MAX, "A"), Rejected(InsufficientFunds));
        fixture.ledger =
            restore_ledger(&fixture.cluster.genesis, encode_ledger(&fixture.ledger)).unwrap();
        fixture.ledger.set_rules_version(rules_version);
        fixture.time += WINDOW - 1;
        assert_eq!(run_final(&mut fixture, ("terminal", 0, 1), 1, "A"), expected);
        fixture.time += WINDOW;
        assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), Settled);
    }
}

#[test]
fn a_final_rejection_neither_takes_the_reference_nor_hides_a_settlement() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 100);
    fixture.ledger.set_rules_version(4);
    assert_eq!(run_final(&mut fixture, TERMINAL, 0, "A"), Rejected(InvalidAmount));
    assert_eq!(fixture.run_operation(TERMINAL, create_payment(1, "A")), Settled);
    let expected = AlreadySettled { height: fixture.height, index: 0 };
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), expected);
}

#[test]
fn a_rejection_is_recorded_only_with_authority_capacity_and_a_commit() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 2);
    fixture.ledger.set_rules_version(4);
    assert_eq!(run_final(&mut fixture, ("terminal", 1, 0), 0, "A"), Rejected(NotAuthorized));
    let request = sign_final(&mut fixture, TERMINAL, 0, "A");
    fixture.ledger.execute_block(fixture.height + 1, fixture.time, [request].iter()).unwrap();
    fixture.ledger.roll_back();
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), Settled);
    assert_eq!(run_final(&mut fixture, TERMINAL, 0, "B"), Rejected(ReferenceTableFull));
}

/// Every lookup of a key visits all of its records.
#[test]
fn repeats_of_a_rejection_add_a_bounded_number_of_records() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 10_000);
    fixture.ledger.set_rules_version(4);
    for _ in 0..2_000 {
        fixture.time += WINDOW / 1_000;
        assert_eq!(run_final(&mut fixture, TERMINAL, 0, "A"), Rejected(InvalidAmount));
        assert!(fixture.ledger.get_reference_usage(0).held_count <= 32);
    }
    fixture.time += WINDOW - WINDOW / 32 - 1;
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), Rejected(InvalidAmount));
}
