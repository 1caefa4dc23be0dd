//! Returns of credits.

use wulan_types::Outcome::{AlreadySettled, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::fixture::*;

const WINDOW: Micros = 100 * SECOND;

/// Returns a ledger in which account 0-0 has paid 100 to 1-0, and the receipt.
fn settle_credit() -> (Fixture, Receipt) {
    let mut fixture = Fixture::with_reference_limits(WINDOW, 100);
    let credit = add_credit(&mut fixture);
    (fixture, credit)
}

fn add_credit(fixture: &mut Fixture) -> Receipt {
    fixture.time += 1;
    let request = fixture.sign_request(
        ("terminal", 0, 0),
        fixture.time,
        create_transfer((0, 0), (1, 0), 100),
    );
    let entries = fixture.commit_requests(&[request]).entries;
    fixture.create_receipts(fixture.height, fixture.time, &entries).remove(0)
}

fn submit_return(fixture: &mut Fixture, credit_return: CreditReturn) -> Outcome {
    fixture.run_operation(("terminal", 1, 0), Operation::Return(credit_return.into()))
}

fn run_return(fixture: &mut Fixture, credit: &Receipt, amount: u64, reference: &str) -> Outcome {
    submit_return(fixture, fixture.create_return(credit, Some(amount), reference).unwrap())
}

#[test]
fn returns_total_at_most_the_credit_across_a_restart() {
    let (mut fixture, credit) = settle_credit();
    assert_eq!(run_return(&mut fixture, &credit, 60, "R1"), Settled);
    fixture.restart_ledger();
    assert_eq!(run_return(&mut fixture, &credit, 41, "R2"), Rejected(ReturnExceedsOriginal));
    assert_eq!(run_return(&mut fixture, &credit, 40, "R2"), Settled);
    assert_eq!(run_return(&mut fixture, &credit, 1, "R3"), Rejected(ReturnExceedsOriginal));
    assert_eq!(fixture.read_balance(0, 0), Outcome::Balance(TestCluster::BALANCE));
}

#[test]
fn a_repeat_gets_the_first_result_with_another_proof_and_after_the_window() {
    let (mut fixture, mut credit) = settle_credit();
    fixture.time += WINDOW / 2;
    assert_eq!(run_return(&mut fixture, &credit, 10, "R1"), Settled);
    let expected = AlreadySettled { height: fixture.height, index: 0 };
    credit.certificate.signatures[1].0 = 3;
    assert_eq!(run_return(&mut fixture, &credit, 10, "R1"), expected);
    assert_eq!(run_return(&mut fixture, &credit, 90, "R2"), Settled);
    assert_eq!(run_return(&mut fixture, &credit, 10, "R1"), expected);
    fixture.time += WINDOW * 3 / 4;
    assert_eq!(run_return(&mut fixture, &credit, 10, "R1"), expected);
}

#[test]
fn no_other_rejection_hides_that_a_return_is_late() {
    let (mut fixture, credit) = settle_credit();
    assert_eq!(run_return(&mut fixture, &credit, 10, "R1"), Settled);
    fixture.time += 2 * WINDOW;
    let BankAction::Enrol(enrolment) = fixture.create_enrolment(("terminal", 1, 0), 1) else {
        panic!()
    };
    let update = PermissionUpdate { accounts: Some((5, 5)), max_amount: None };
    fixture.run_bank_action(1, update.create_action(enrolment));
    let narrowed_outcome = run_return(&mut fixture, &credit, 10, "R1");
    fixture.run_consortium_action(ConsortiumAction::SetSuspended {
        bank: BankId(1),
        is_suspended: true,
    });
    let outcomes = [narrowed_outcome, run_return(&mut fixture, &credit, 10, "R1")];
    assert_eq!(outcomes, [ReturnWindowEnded; 2].map(Rejected));
    let repeat = Operation::Return(fixture.create_return(&credit, None, "R1").unwrap().into());
    assert_eq!(fixture.run_operation(("terminal", 2, 0), repeat), Rejected(NotAuthorized));
}

#[test]
fn a_reference_identifies_the_return_of_one_credit() {
    let (mut fixture, credit) = settle_credit();
    let other_credit = add_credit(&mut fixture);
    assert_eq!(run_return(&mut fixture, &credit, 10, "R1"), Settled);
    assert_eq!(run_return(&mut fixture, &other_credit, 10, "R1"), Rejected(ReferenceConflict));
    let transfer = add_reference(create_transfer((1, 0), (0, 0), 10), "R1", &[]);
    assert_eq!(fixture.run_operation(("terminal", 1, 0), transfer), Rejected(ReferenceConflict));
}

#[test]
fn the_conflict_of_an_undated_return_lasts_for_its_return_window() {
    let (mut fixture, credit) = settle_credit();
    assert_eq!(run_return(&mut fixture, &credit, 10, "R1"), Settled);
    fixture.time += WINDOW / 2;
    let later_credit = add_credit(&mut fixture);
    let deadline = fixture.time + WINDOW;
    assert_eq!(run_return(&mut fixture, &later_credit, 10, "R1"), Rejected(ReferenceConflict));
    fixture.time = deadline - 1;
    for expected in [ReferenceConflict, ReturnWindowEnded] {
        assert_eq!(run_return(&mut fixture, &later_credit, 10, "R1"), Rejected(expected));
    }
}

#[test]
fn a_longer_window_reopens_none_and_extends_the_records_of_open_ones() {
    let (mut fixture, credit) = settle_credit();
    fixture.time += WINDOW / 2;
    let later_credit = add_credit(&mut fixture);
    let deadline = fixture.time + 10 * WINDOW;
    assert_eq!(run_return(&mut fixture, &later_credit, 1, "R1"), Settled);
    let repeat = AlreadySettled { height: fixture.height, index: 0 };
    fixture.time += WINDOW / 2;
    let limits = ReferenceLimits { window_us: 10 * WINDOW, capacity: 100 };
    fixture.run_consortium_action(ConsortiumAction::SetReferenceLimits { bank: BankId(1), limits });
    fixture.restart_ledger();
    assert_eq!(run_return(&mut fixture, &credit, 1, "R2"), Rejected(ReturnWindowEnded));
    fixture.time = deadline - 2;
    assert_eq!(run_return(&mut fixture, &later_credit, 1, "R1"), repeat);
    assert_eq!(run_return(&mut fixture, &later_credit, 1, "R2"), Settled);
    assert_eq!(run_return(&mut fixture, &later_credit, 1, "R3"), Rejected(ReturnWindowEnded));
}

#[test]
fn the_record_of_a_return_with_an_acceptance_time_lasts_for_the_return_window() {
    let mut fixture = Fixture::new();
    let credit = add_credit(&mut fixture);
    let mut credit_return = fixture.create_return(&credit, Some(1), "R1").unwrap();
    for expected in [Settled, AlreadySettled { height: 2, index: 0 }] {
        credit_return.transfer.terms.date = Some(PaymentDate::AcceptedAt(fixture.time));
        assert_eq!(submit_return(&mut fixture, credit_return.clone()), expected);
        fixture.time += DEFAULT_REFERENCE_WINDOW - 2;
    }
}

#[test]
fn a_dated_return_that_is_finally_rejected_as_late_returns_no_later_credit() {
    let (mut fixture, credit) = settle_credit();
    fixture.time += 2 * WINDOW;
    let later_credit = add_credit(&mut fixture);
    for (credit, expected) in [(&credit, ReturnWindowEnded), (&later_credit, ReferenceConflict)] {
        let mut credit_return = fixture.create_return(credit, None, "R1").unwrap();
        credit_return.transfer.terms =
            PaymentTerms { date: Some(PaymentDate::Day(Date::MIN)), ..FINAL_TERMS };
        assert_eq!(submit_return(&mut fixture, credit_return), Rejected(expected));
    }
}

#[test]
fn a_returned_credit_leaves_the_state_with_its_window() {
    let measure_snapshot = |is_return: bool| {
        let (mut fixture, credit) = settle_credit();
        let outcome = match is_return {
            true => run_return(&mut fixture, &credit, 10, "R1"),
            false => fixture.run_operation(
                ("terminal", 1, 0),
                add_reference(create_transfer((1, 0), (0, 0), 10), "R1", &[]),
            ),
        };
        assert_eq!(outcome, Settled);
        fixture.time += 2 * WINDOW;
        fixture.commit_requests(&[]);
        encode_ledger(&fixture.ledger).concat().len()
    };
    assert_eq!(measure_snapshot(true), measure_snapshot(false));
}

#[test]
fn an_unproven_original_is_rejected() {
    let (mut fixture, credit) = settle_credit();
    let valid = fixture.create_return(&credit, None, "R1").unwrap();
    let admin_key = fixture.get_key(("admin", 1, 0));
    let rejected_entry = Entry { outcome: Rejected(InsufficientFunds), ..credit.proof.entry };
    let rejected = fixture.create_receipts(1, fixture.time, &[rejected_entry]).remove(0);
    let edits: [&dyn Fn(&mut CreditReturn); 7] = [
        &|own| own.signatures.truncate(1),
        &|own| own.signatures[1] = own.signatures[0],
        &|own| own.signatures[1].key = admin_key,
        &|own| own.original.entry.operation = create_transfer((0, 0), (1, 0), 101),
        &|own| own.transfer.to = create_account(2, 0),
        &|own| own.transfer.from = create_account(1, 1),
        &|own| {
            (own.original, own.header) =
                (rejected.proof.clone(), rejected.certificate.header.clone())
        },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut credit_return = valid.clone();
        edit(&mut credit_return);
        assert_eq!(
            submit_return(&mut fixture, credit_return),
            Rejected(InvalidOriginal),
            "edit {index}"
        );
    }
    assert_eq!(submit_return(&mut fixture, valid), Settled);
}

#[test]
fn retired_keys_prove_only_credits_from_before_their_change() {
    let (mut fixture, credit) = settle_credit();
    let mut identity = fixture.cluster.genesis.list_identities().remove(0);
    identity.signing_key = fixture.get_key(("signing", 0, 1));
    let members = vec![MemberChange::Update {
        bank: BankId(0),
        identity: identity.clone(),
        lane_position: 1,
    }];
    let change = KeyChange { number: 1, closed_day_count: 0, members };
    fixture.ledger.set_committee(
        &fixture.cluster.committee.create_successor(&credit.certificate.header, &change),
    );
    let later_credit = add_credit(&mut fixture);
    assert_eq!(run_return(&mut fixture, &credit, 1, "R1"), Settled);
    let mut credit_return = fixture.create_return(&later_credit, None, "R2").unwrap();
    assert_eq!(submit_return(&mut fixture, credit_return.clone()), Rejected(InvalidOriginal));
    (credit_return.header.epoch, credit_return.signatures[0].key) = (1, identity.signing_key);
    assert_eq!(submit_return(&mut fixture, credit_return), Settled);
}

/// K24. Member 1 and the retired key of member 0 certify a larger credit than the one that settled.
#[test]
#[should_panic(expected = "the return of a forged credit has settled")]
fn retired_keys_forge_no_original_from_before_their_change() {
    let (mut fixture, credit) = settle_credit();
    let mut identity = fixture.cluster.genesis.list_identities().remove(0);
    identity.signing_key = fixture.get_key(("signing", 0, 1));
    let members = vec![MemberChange::Update { bank: BankId(0), identity, lane_position: 1 }];
    let change = KeyChange { number: 1, closed_day_count: 0, members };
    let header = &credit.certificate.header;
    fixture.ledger.set_committee(&fixture.cluster.committee.create_successor(header, &change));
    let entry = Entry { operation: create_transfer((0, 0), (1, 0), 101), ..credit.proof.entry };
    let forged = fixture.create_receipts(header.height, header.ledger_time, &[entry]).remove(0);
    let outcome = run_return(&mut fixture, &forged, 101, "R1");
    assert_ne!(outcome, Settled, "the return of a forged credit has settled");
}

#[test]
fn the_signatures_of_the_original_are_part_of_the_request() {
    let (fixture, mut credit) = settle_credit();
    let verify_request = |credit: &Receipt| {
        let operation =
            Operation::Return(fixture.create_return(credit, None, "R1").unwrap().into());
        let request = fixture.sign_request(("terminal", 1, 0), fixture.time, operation);
        let request = Request::decode(request.get_bytes().clone()).unwrap();
        let (committee, mut checks) = (&fixture.cluster.committee, Vec::new());
        assert!(request.add_checks(&committee.cluster_id, &mut checks));
        assert_eq!(checks.len(), request.count_signatures());
        committee.scheme.verify_all(&checks)
    };
    assert!(verify_request(&credit));
    credit.certificate.header.ledger_time += 1;
    assert!(!verify_request(&credit));
}

#[test]
fn a_nested_return_does_not_decode() {
    let (fixture, credit) = settle_credit();
    let mut credit_return = fixture.create_return(&credit, None, "R1").unwrap();
    credit_return.original.entry.operation = Operation::Return(credit_return.clone().into());
    let error = decode::<CreditReturn>(&encode(&credit_return)).unwrap_err();
    assert!(error.0.contains("not a settled transfer"), "{error}");
}

/// Pays `count` credits of 2 in one block, and returns 1 of each with key 0 of bank 1.
fn return_new_credits(fixture: &mut Fixture, count: u64) -> (Vec<Receipt>, usize) {
    let times = fixture.time + 1..=fixture.time + count;
    fixture.time += count;
    let transfers = times.clone().map(|created_at| {
        fixture.sign_request(("terminal", 0, 0), created_at, create_transfer((0, 0), (1, 0), 2))
    });
    let entries = fixture.commit_requests(&Vec::from_iter(transfers)).entries;
    let credits = fixture.create_receipts(fixture.height, fixture.time, &entries);
    let returns = times.zip(&credits).map(|(created_at, credit)| {
        let order = fixture.create_return(credit, Some(1), &format!("R{created_at}")).unwrap();
        fixture.sign_request(("terminal", 1, 0), created_at, Operation::Return(order.into()))
    });
    let entries = fixture.commit_requests(&Vec::from_iter(returns)).entries;
    (credits, entries.iter().filter(|entry| entry.outcome == Settled).count())
}

#[test]
fn one_key_holds_only_its_share_of_the_returned_credits() {
    const SHARE: usize = wulan_ledger::MAX_RETURNED_CREDITS / 100;
    let mut fixture = Fixture::with_reference_limits(WINDOW, 100_000_000);
    fixture
        .run_consortium_action(ConsortiumAction::SetReferenceShare { bank: BankId(1), percent: 1 });
    let (credits, settled_count) = return_new_credits(&mut fixture, SHARE as u64 + 2);
    assert_eq!(settled_count, SHARE);
    fixture.restart_ledger();
    assert_eq!(run_return(&mut fixture, &credits[SHARE], 1, "NEW"), Rejected(LimitReached));
    assert_eq!(run_return(&mut fixture, &credits[0], 1, "REST"), Settled);
    let order = fixture.create_return(&credits[SHARE + 1], Some(1), "OTHER").unwrap();
    let outcome = fixture.run_operation(("terminal", 1, 1), Operation::Return(order.into()));
    assert_eq!(outcome, Settled);
    fixture.time += 2 * WINDOW;
    fixture.commit_requests(&[]);
    assert_eq!(return_new_credits(&mut fixture, 1).1, 1, "ended windows free the share");
}
