//! Payments whose rejection is final, and imported verdicts.

use wulan_types::Outcome::{AlreadyApplied, Applied, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;

const WINDOW: Micros = 100 * SECOND;
const DESK: KeyName = ("terminal", 0, 1);

fn run_final(fixture: &mut Fixture, key: KeyName, amount: u64, reference: &str) -> Outcome {
    fixture.run_operation(key, create_payment(amount, reference, FINAL_TERMS))
}

fn set_frozen(fixture: &mut Fixture, is_frozen: bool) {
    let action = BankAction::SetFrozen { account: create_account(0, 0), is_frozen };
    assert_eq!(fixture.run_bank_action(0, action), Applied);
}

#[test]
fn a_final_rejection_outlasts_its_cause_and_takes_the_reference() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 100);
    set_frozen(&mut fixture, true);
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), Rejected(AccountFrozen));
    let expires_at = fixture.time + WINDOW;
    set_frozen(&mut fixture, false);
    fixture.restart_ledger();
    assert_eq!(run_final(&mut fixture, DESK, 1, "A"), Rejected(AccountFrozen));
    assert_eq!(run_final(&mut fixture, DESK, 2, "A"), Rejected(ReferenceConflict));
    let payment = create_payment(1, "A", PaymentTerms::default());
    assert_eq!(fixture.run_at(expires_at, &payment), Rejected(AccountFrozen));
    assert_eq!(fixture.run_at(expires_at + 1, &payment), Settled);
}

#[test]
fn a_rejection_is_recorded_only_with_authority_capacity_and_a_commit() {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 2);
    assert_eq!(run_final(&mut fixture, ("terminal", 1, 0), 0, "A"), Rejected(NotAuthorized));
    let request = fixture.sign_request(TERMINAL, fixture.time, create_payment(0, "A", FINAL_TERMS));
    fixture.ledger.execute_block(fixture.height + 1, fixture.time, [&request].into_iter()).unwrap();
    fixture.ledger.roll_back();
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "A"), Settled);
    assert_eq!(run_final(&mut fixture, TERMINAL, 0, "B"), Rejected(ReferenceTableFull));
    for reason in [NotAuthorized, ReferenceTableFull] {
        assert_eq!(
            Entry::new(&request, Rejected(reason)).get_inconclusive_rejection(),
            Some(reason)
        );
    }
}

fn run_import(fixture: &mut Fixture, reference: &str, rejection: Option<Rejection>) -> Outcome {
    let (from, reference) = (create_account(0, 0), reference.parse().unwrap());
    let import = VerdictImport { from, reference, date: None, rejection };
    fixture.run_operation(TERMINAL, Operation::ImportVerdict(import.into()))
}

#[test]
fn a_key_does_not_learn_why_a_payment_of_another_account_was_rejected() {
    let mut fixture = Fixture::new();
    fixture.restrict_key(DESK);
    assert_eq!(run_final(&mut fixture, TERMINAL, u64::MAX, "A"), Rejected(InsufficientFunds));
    assert_eq!(run_import(&mut fixture, "B", Some(InsufficientFunds)), Applied);
    assert_eq!(run_final(&mut fixture, DESK, u64::MAX, "A"), Rejected(NotAuthorized));
    for (reference, expected) in [("A", ReferenceConflict), ("B", ContentNotComparable)] {
        let own_payment = add_reference(create_transfer((0, 1), (1, 0), 1), reference, b"");
        assert_eq!(fixture.run_operation(DESK, own_payment), Rejected(expected));
    }
}

#[test]
fn an_import_bars_its_reference_but_replaces_no_record_and_confirms_no_settlement() {
    let mut fixture = Fixture::new();
    assert_eq!(run_final(&mut fixture, TERMINAL, 1, "PAID"), Settled);
    for (reference, rejection, import_outcome, payment_outcome) in [
        ("A", Some(AccountFrozen), Applied, Rejected(AccountFrozen)),
        ("A", None, AlreadyApplied, Rejected(AccountFrozen)),
        ("B", None, Applied, Rejected(ContentNotComparable)),
        ("C", Some(PaymentExpired), Rejected(InvalidArgument), Settled),
        (
            "PAID",
            Some(AccountFrozen),
            AlreadyApplied,
            Outcome::AlreadySettled { height: 1, index: 0 },
        ),
    ] {
        assert_eq!(run_import(&mut fixture, reference, rejection), import_outcome);
        assert_eq!(run_final(&mut fixture, TERMINAL, 1, reference), payment_outcome);
    }
}

#[test]
fn a_request_with_the_retired_tag_is_refused() {
    let mut fixture = Fixture::new();
    let payment = create_payment(1, "A", PaymentTerms::default());
    let mut request = CompactRequest::clone(&fixture.sign_request(TERMINAL, fixture.time, payment));
    request.id.nonce = u64::from_le_bytes(*b"lastrsn\0");
    let execution = fixture.ledger.execute_block(1, fixture.time, [&request].into_iter()).unwrap();
    assert_eq!(
        (execution.entries, execution.refusals),
        (vec![], vec![(request.digest, Refusal::Malformed)])
    );
    assert_eq!(
        fixture.ledger.check_admission(&request),
        wulan_ledger::Admission::Refused(Refusal::Malformed)
    );
}
