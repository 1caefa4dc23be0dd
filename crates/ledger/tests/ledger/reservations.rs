//! Two-phase payments. The property test has their random interleavings with all other operations.

use wulan_ledger::{MAX_GENERATED_ENTRIES, MAX_TIMEOUTS_PER_BLOCK};
use wulan_types::Outcome::{AlreadyReserved, AlreadySettled, Applied, Rejected, Reserved, Settled};
use wulan_types::Rejection::*;
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::fixture::*;
use crate::lifetimes::{create_dated, create_instant};

pub const PAYEE: KeyName = ("terminal", 1, 0);
const TIMEOUT: Micros = 20 * SECOND;

pub fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    let rule = AcceptanceRule { first_account: 0, last_account: 0, timeout_us: TIMEOUT };
    assert_eq!(fixture.run_bank_action(1, BankAction::SetAcceptance(Some(rule))), Applied);
    fixture
}

#[track_caller]
pub fn reserve_payment(fixture: &mut Fixture, payment: &Operation) -> EntryPosition {
    let outcome = fixture.run_operation(TERMINAL, payment.clone());
    assert!(matches!(outcome, Reserved { .. }), "{outcome:?}");
    EntryPosition { height: fixture.height, index: 0 }
}

pub fn send_answer(fixture: &mut Fixture, key: KeyName, answer: ReservationAnswer) -> Vec<Outcome> {
    fixture.time += 1;
    let request =
        fixture.sign_request(key, fixture.time, Operation::AnswerReservations([answer].into()));
    fixture.commit_requests(&[request]).entries.iter().map(|entry| entry.outcome).collect()
}

#[test]
fn a_reservation_holds_funds_and_cap_across_a_close_and_a_restart() {
    let (mut fixture, amount) = (create_fixture(), TestCluster::BALANCE - 10);
    let payment = create_payment(amount, "A", PaymentTerms::default());
    fixture.run_consortium_action(ConsortiumAction::SetDebitCap {
        bank: BankId(0),
        cap: Some(amount + 5),
    });
    let position @ EntryPosition { height, index } = reserve_payment(&mut fixture, &payment);
    assert_eq!(
        fixture.run_consortium_action(ConsortiumAction::CloseDay { day: 1, not_before: 0 }),
        Applied
    );
    fixture.restart_ledger();
    assert_eq!(fixture.read_balance(0, 0), Outcome::Balance(TestCluster::BALANCE));
    assert_eq!(fixture.run_transfer((0, 0), (0, 1), 11), Rejected(InsufficientFunds));
    assert_eq!(fixture.run_transfer((0, 1), (2, 0), 6), Rejected(DebitCapExceeded));
    let withdrawal = ConsortiumAction::Withdraw { account: create_account(0, 0), amount: 11 };
    assert_eq!(fixture.run_consortium_action(withdrawal), Rejected(InsufficientFunds));
    assert_eq!(fixture.run_operation(TERMINAL, payment.clone()), AlreadyReserved { height, index });

    // A lower cap does not affect what is held already.
    fixture.run_consortium_action(ConsortiumAction::SetDebitCap { bank: BankId(0), cap: Some(0) });
    let acceptance = ReservationAnswer::accept(position);
    assert_eq!(send_answer(&mut fixture, TERMINAL, acceptance), [Rejected(AlreadyResolved)]);
    assert_eq!(send_answer(&mut fixture, PAYEE, acceptance), [Applied, Settled]);
    let height = fixture.height;
    assert_eq!(send_answer(&mut fixture, PAYEE, acceptance), [Rejected(AlreadyResolved)]);
    assert_eq!(fixture.run_operation(TERMINAL, payment), AlreadySettled { height, index: 1 });
    assert_eq!(fixture.read_balance(0, 0), Outcome::Balance(10));
    assert_eq!(fixture.commit_requests(&[]).net_positions[1], i128::from(amount));
}

#[test]
fn only_referenced_credits_from_other_banks_to_the_range_are_reserved() {
    let mut fixture = create_fixture();
    assert_eq!(fixture.run_transfer((0, 0), (1, 0), 1), Rejected(AcceptanceRequired));
    assert_eq!(fixture.run_transfer((0, 0), (1, 1), 1), Settled);
    assert_eq!(fixture.run_transfer((1, 1), (1, 0), 1), Settled);
    assert_eq!(fixture.run_bank_action(1, BankAction::SetAcceptance(None)), Applied);
    assert_eq!(fixture.run_transfer((0, 0), (1, 0), 1), Settled);
}

#[test]
fn a_reservation_times_out_at_the_earliest_of_its_three_limits() {
    let mut fixture = create_fixture();
    let (now, lifetime_us) =
        (fixture.time + 1_000 * SECOND, ReferenceLimits::DEFAULT_INSTANT.window_us);
    let late_date = PaymentDate::AcceptedAt(now + SECOND - lifetime_us);
    let cases = [
        (PaymentTerms::default(), now + TIMEOUT),
        (PaymentTerms { deadline: Some(now + 5), ..Default::default() }, now + 5),
        (PaymentTerms::from_date(late_date), now + SECOND),
    ];
    fixture.time = now;
    let payments = Vec::from_iter((0..).zip(cases).map(|(index, (terms, _))| {
        fixture.sign_request(TERMINAL, now + index, create_payment(1, &index.to_string(), terms))
    }));
    let entries = fixture.commit_requests(&payments).entries;
    for index in [1, 2, 0] {
        let deadline = cases[index].1;
        assert_eq!(entries[index].outcome, Reserved { deadline });
        assert_eq!(fixture.ledger.get_next_event_time(), Some(deadline));
        fixture.time = deadline;
        assert_eq!(fixture.commit_requests(&[]).entries, []);
        fixture.time += 1;
        let [timeout] = &fixture.commit_requests(&[]).entries[..] else {
            panic!("expected one entry")
        };
        assert_eq!(
            (timeout.request_digest, timeout.outcome),
            (payments[index].digest, Rejected(TimedOut))
        );
    }
    assert_eq!(fixture.run_operation(TERMINAL, payments[0].operation.clone()), Rejected(TimedOut));
}

#[test]
fn a_freeze_or_a_suspension_cancels_an_accepted_payment_for_good() {
    for (bank, is_suspension) in [(0, false), (1, false), (0, true), (1, true)] {
        let (mut fixture, payment) = (create_fixture(), create_payment(5, "A", FINAL_TERMS));
        let position = reserve_payment(&mut fixture, &payment);
        let set_blocked = |fixture: &mut Fixture, is_blocked| match is_suspension {
            true => fixture.run_consortium_action(ConsortiumAction::SetSuspended {
                bank: BankId(bank),
                is_suspended: is_blocked,
            }),
            false => fixture.run_bank_action(
                bank,
                BankAction::SetFrozen { account: create_account(bank, 0), is_frozen: is_blocked },
            ),
        };
        assert_eq!(set_blocked(&mut fixture, true), Applied);
        assert_eq!(
            send_answer(&mut fixture, PAYEE, ReservationAnswer::accept(position)),
            [Applied, Rejected(Cancelled)]
        );
        assert_eq!(set_blocked(&mut fixture, false), Applied);
        assert_eq!(fixture.run_operation(TERMINAL, payment), Rejected(Cancelled));
        assert_eq!(fixture.run_transfer((0, 0), (0, 1), TestCluster::BALANCE), Settled);
    }
}

#[test]
fn closing_the_payees_bank_cancels_an_accepted_payment() {
    let mut fixture = create_fixture();
    let position = reserve_payment(&mut fixture, &create_payment(5, "A", FINAL_TERMS));
    let action = ConsortiumAction::CloseBank { bank: BankId(1) };
    assert_eq!(fixture.run_consortium_action(action), Applied);
    assert_eq!(
        send_answer(&mut fixture, PAYEE, ReservationAnswer::accept(position)),
        [Applied, Rejected(Cancelled)]
    );
}

/// Returns the positions of `count` reservations in one block.
fn reserve_payments(fixture: &mut Fixture, count: usize) -> Vec<EntryPosition> {
    let sign_payment = |index: usize| {
        let payment = create_payment(1, &index.to_string(), PaymentTerms::default());
        fixture.sign_request(TERMINAL, fixture.time + index as Micros, payment)
    };
    let requests = Vec::from_iter((0..count).map(sign_payment));
    fixture.commit_requests(&requests);
    (0..count as u32).map(|index| EntryPosition { height: fixture.height, index }).collect()
}

#[test]
fn an_overdue_reservation_that_its_block_has_not_timed_out_cannot_be_accepted() {
    let mut fixture = create_fixture();
    let positions = reserve_payments(&mut fixture, MAX_TIMEOUTS_PER_BLOCK + 2);
    fixture.time += TIMEOUT;
    let outcomes = send_answer(
        &mut fixture,
        PAYEE,
        ReservationAnswer::accept(positions[MAX_TIMEOUTS_PER_BLOCK]),
    );
    assert_eq!(
        outcomes[MAX_TIMEOUTS_PER_BLOCK - 1..],
        [Rejected(TimedOut), Applied, Rejected(TimedOut)]
    );
    assert_eq!(fixture.commit_requests(&[]).entries.len(), 1);
    assert_eq!(fixture.ledger.get_next_event_time(), None);
}

#[test]
fn answers_beyond_the_limit_of_a_block_execute_in_the_next() {
    let mut fixture = create_fixture();
    let positions = reserve_payments(&mut fixture, MAX_GENERATED_ENTRIES + 1);
    let requests = Vec::from_iter((0..).zip(positions.chunks(64)).map(|(index, chunk)| {
        let answers = chunk.iter().copied().map(ReservationAnswer::accept).collect();
        fixture.sign_request(PAYEE, fixture.time + index, Operation::AnswerReservations(answers))
    }));
    let last_digest = requests.last().unwrap().digest;
    assert_eq!(fixture.commit_requests(&requests).refusals, [(last_digest, Refusal::Busy)]);
    let execution = fixture.commit_requests(&requests);
    assert_eq!((execution.entries.len(), execution.net_positions[1]), (2, positions.len() as i128));
}

#[test]
fn a_request_cannot_pass_for_a_generated_entry() {
    let mut fixture = create_fixture();
    let position = reserve_payment(&mut fixture, &create_payment(5, "A", PaymentTerms::default()));
    let transfer = fixture.ledger.find_reserved_transfer(position).unwrap().clone().into();
    for operation in [
        Operation::Resolution(
            ResolvedReservation { reservation: position, reason: None, transfer }.into(),
        ),
        Operation::Event(LedgerEvent::DayClose { day: 1, date: Date::MIN }.into()),
    ] {
        // The first id is used, and the second has expired. Both would otherwise get an entry.
        for created_at in [fixture.time, fixture.time - 31 * SECOND, fixture.time + 1] {
            let request = fixture.sign_request(TERMINAL, created_at, operation.clone());
            let execution = fixture.commit_requests(std::slice::from_ref(&request));
            assert_eq!(
                (execution.entries, execution.refusals),
                (vec![], vec![(request.digest, Refusal::Malformed)])
            );
        }
    }
}

#[test]
fn a_repeat_with_a_later_date_renews_an_open_reservation() {
    for (version, is_renewed) in [(5, false), (6, true)] {
        let mut fixture = Fixture::with_rules_version(Some(version));
        let rule = AcceptanceRule { first_account: 0, last_account: 0, timeout_us: TIMEOUT };
        fixture.run_bank_action(1, BankAction::SetAcceptance(Some(rule)));
        fixture.time = 2 * DAY - SECOND;
        let EntryPosition { height, index } =
            reserve_payment(&mut fixture, &create_dated(1, "A", 1));
        let repeat = create_dated(1, "A", 2);
        let expected =
            if is_renewed { AlreadyReserved { height, index } } else { Rejected(RecordNotRenewed) };
        assert_eq!(fixture.run_operation(TERMINAL, repeat.clone()), expected);
        fixture.restart_ledger();
        // Only the first date has expired by the next block.
        fixture.time = 9 * DAY + SECOND;
        assert_eq!(fixture.commit_requests(&[]).entries[0].outcome, Rejected(TimedOut));
        assert_eq!(fixture.run_operation(TERMINAL, repeat) == Rejected(TimedOut), is_renewed);
    }
}

/// Reserves an instant payment, and returns the actual and the expected outcome of a standard repeat.
fn repeat_as_standard(version: RulesVersion) -> (Fixture, Outcome, Outcome) {
    let mut fixture = Fixture::with_rules_version(Some(version));
    let rule = AcceptanceRule { first_account: 0, last_account: 0, timeout_us: TIMEOUT };
    fixture.run_bank_action(1, BankAction::SetAcceptance(Some(rule)));
    fixture.time = DAY;
    let EntryPosition { height, index } = reserve_payment(&mut fixture, &create_instant("A", DAY));
    let outcome = fixture.run_operation(TERMINAL, create_dated(1, "A", 1));
    (fixture, outcome, AlreadyReserved { height, index })
}

#[test]
fn a_standard_repeat_of_an_open_instant_payment_waits() {
    let (mut fixture, outcome, expected) = repeat_as_standard(6);
    assert_eq!(outcome, expected);
    fixture.restart_ledger();
    fixture.time += 2 * TIMEOUT;
    assert_eq!(fixture.commit_requests(&[]).entries[0].outcome, Rejected(TimedOut));
    // The instant record is dropped by then, and the standard date has not expired.
    fixture.time = 8 * DAY + DAY / 2;
    assert_eq!(fixture.run_operation(TERMINAL, create_dated(1, "A", 1)), Rejected(TimedOut));
}

/// What remains of B820.
#[test]
#[should_panic(expected = "the repeat does not wait")]
fn a_standard_repeat_of_an_open_instant_payment_waits_under_version_5() {
    let (_, outcome, expected) = repeat_as_standard(5);
    assert_eq!(outcome, expected, "the repeat does not wait");
}
