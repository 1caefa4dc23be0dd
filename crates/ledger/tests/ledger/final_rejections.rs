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
    sign_tagged(fixture, key, 0, create_payment(amount, reference))
}

/// `tag` is the upper half of the nonce.
pub fn sign_tagged(fixture: &mut Fixture, key: KeyName, tag: u32, payment: Operation) -> Request {
    fixture.time += 1;
    let (created_at, nonce) = (fixture.time, u64::from(tag) << 32 | u64::from(FINAL_NONCE_TAG));
    let id = RequestId { terminal: fixture.get_key(key), created_at, nonce };
    let cluster_id = fixture.cluster.committee.cluster_id;
    let create_signature = |_: &Digest| Ok::<_, DecodeError>(Signature::default());
    Request::create_signed(&cluster_id, None, id, payment, b"", create_signature).unwrap()
}

fn run_final(fixture: &mut Fixture, key: KeyName, amount: u64, reference: &str) -> Outcome {
    let request = sign_final(fixture, key, amount, reference);
    fixture.commit_requests(&[request]).entries[0].outcome
}

#[test]
fn a_final_rejection_lasts_for_a_window() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 100);
    assert_eq!(run_final(&mut fixture, TERMINAL, u64::MAX, "A"), Rejected(InsufficientFunds));
    fixture.time += WINDOW / 2;
    assert_eq!(run_final(&mut fixture, TERMINAL, u64::MAX, "A"), Rejected(InsufficientFunds));
    fixture.ledger =
        restore_ledger(&fixture.cluster.genesis, encode_ledger(&fixture.ledger)).unwrap();
    fixture.time += WINDOW - 1;
    assert_eq!(run_final(&mut fixture, ("terminal", 0, 1), 1, "A"), Rejected(InsufficientFunds));
    fixture.time += WINDOW;
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), Settled);
}

#[test]
fn a_final_rejection_neither_takes_the_reference_nor_hides_a_settlement() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 100);
    assert_eq!(run_final(&mut fixture, TERMINAL, 0, "A"), Rejected(InvalidAmount));
    assert_eq!(fixture.run_operation(TERMINAL, create_payment(1, "A")), Settled);
    let expected = AlreadySettled { height: fixture.height, index: 0 };
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), expected);
}

#[test]
fn a_rejection_is_recorded_only_with_authority_capacity_and_a_commit() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 2);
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
    for _ in 0..2_000 {
        fixture.time += WINDOW / 1_000;
        assert_eq!(run_final(&mut fixture, TERMINAL, 0, "A"), Rejected(InvalidAmount));
        assert!(fixture.ledger.get_reference_usage(BankId(0)).held_count <= 32);
    }
    fixture.time += WINDOW - WINDOW / 32 - 1;
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), Rejected(InvalidAmount));
}

/// Runs a transfer between two accounts of bank 0, under the reference `A`.
fn run_internal(fixture: &mut Fixture, key: KeyName, from: u32, to: u32) -> Outcome {
    let payment = add_reference(create_transfer((0, from), (0, to), 1), "A", b"");
    let request = sign_tagged(fixture, key, 0, payment);
    fixture.commit_requests(&[request]).entries[0].outcome
}

#[test]
fn a_key_gets_the_rejection_of_another_account_only_if_it_implies_a_settlement() {
    let (mut fixture, desk) = (Fixture::with_reference_limits(WINDOW, 100), ("terminal", 0, 1));
    let BankAction::Enrol(enrolment) = fixture.create_enrolment(desk, 0) else { unreachable!() };
    let permissions = Permissions { first_account: 1, last_account: 1, max_amount: u64::MAX };
    let action = BankAction::EnrolRestricted { enrolment, permissions };
    assert_eq!(fixture.run_bank_action(0, action), Outcome::Applied);
    assert_eq!(run_final(&mut fixture, TERMINAL, u64::MAX, "A"), Rejected(InsufficientFunds));
    // A renewal from the desk's account keeps the account of the first record.
    for _ in 0..3 {
        assert_eq!(run_internal(&mut fixture, desk, 1, 0), Rejected(NotAuthorized));
        fixture.time += WINDOW * 2 / 3;
        assert_eq!(run_internal(&mut fixture, TERMINAL, 1, 0), Rejected(InsufficientFunds));
    }
    assert_eq!(run_internal(&mut fixture, TERMINAL, 0, 0), Rejected(SameAccount));
    assert_eq!(run_internal(&mut fixture, desk, 1, 0), Rejected(SameAccount));
}

#[test]
fn a_request_for_zero_states_the_reason_of_a_new_record() {
    for (amount, stated, expected) in [
        (0, AccountFrozen, AccountFrozen),
        (0, Expired, InvalidAmount),
        (u64::MAX, AccountFrozen, InsufficientFunds),
    ] {
        let mut fixture = Fixture::with_reference_limits(WINDOW, 100);
        for reason in [stated, UnknownAccount] {
            let tag = u32::from_le_bytes([b'r', b's', b'n', encode(&reason)[0]]);
            let request = sign_tagged(&mut fixture, TERMINAL, tag, create_payment(amount, "A"));
            assert_eq!(fixture.commit_requests(&[request]).entries[0].outcome, Rejected(expected));
        }
    }
}
