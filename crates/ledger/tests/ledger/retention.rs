//! An expired instant record goes on binding its reference.

use wulan_ledger::RecordStatus;
use wulan_types::Outcome::{AlreadySettled, Applied, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;
use crate::lifetimes::{INSTANT_LIFETIME, REPEAT, create_dated, create_instant};
use crate::reservations::{create_fixture, reserve_payment};

const HOUR: Micros = 3_600 * SECOND;
/// 09:00 on day 1.
const MORNING: Micros = DAY + 9 * HOUR;

fn get_retention(fixture: &Fixture) -> Micros {
    fixture.ledger.get_reference_usage(BankId(0), Lifetime::Instant).retention_us
}

#[test]
fn a_uetr_settles_once_whatever_its_date_and_instrument() {
    let repeats = [
        (MORNING + HOUR, create_instant(UETR, MORNING + HOUR)),
        (MORNING + 7 * DAY, create_instant(UETR, MORNING + 7 * DAY)),
        (MORNING + HOUR, create_payment(1, UETR, PaymentTerms::default())),
        (MORNING + 3 * DAY, create_dated(1, UETR, 4)),
        // The last moment at which a standard payment of the same day is accepted.
        (9 * DAY - 1, create_dated(1, UETR, 1)),
    ];
    for (time, repeat) in repeats {
        for (version, expected) in [(5, Settled), (6, REPEAT), (7, REPEAT)] {
            let mut fixture = Fixture::with_rules_version(Some(version));
            assert_eq!(fixture.run_at(MORNING, &create_instant(UETR, MORNING)), Settled);
            fixture.time = time - 1;
            fixture.commit_requests(&[]);
            fixture.restart_ledger();
            assert_eq!(fixture.count_records(), [0, u64::from(version == 7)]);
            assert_eq!(fixture.run_at(time, &repeat), expected, "version {version} at {time}");
        }
    }
}

#[test]
fn a_final_rejection_and_other_content_keep_their_results() {
    let create_final = |amount, time| {
        let date = Some(PaymentDate::AcceptedAt(time));
        create_payment(amount, UETR, PaymentTerms { date, ..FINAL_TERMS })
    };
    let (mut fixture, amount) = (Fixture::new(), testing::TestCluster::BALANCE + 1);
    assert_eq!(fixture.run_at(DAY, &create_final(amount, DAY)), Rejected(InsufficientFunds));
    assert_eq!(fixture.run_transfer((0, 1), (0, 0), 1), Settled);
    assert_eq!(
        fixture.run_at(2 * DAY, &create_final(amount, 2 * DAY)),
        Rejected(InsufficientFunds)
    );
    assert_eq!(fixture.run_at(3 * DAY, &create_final(1, 3 * DAY)), Rejected(ReferenceConflict));
}

#[test]
fn another_reference_is_bound_only_on_its_day() {
    // In this zone, day 2 begins at 14:00 UTC on day 1.
    let midnight = DAY + 14 * HOUR;
    let repeats = [
        (midnight - 1, create_instant("A", midnight - 1), true),
        (midnight - 1, create_payment(1, "A", PaymentTerms::default()), true),
        (midnight + 6 * DAY, create_dated(1, "A", 1), true),
        (midnight, create_instant("A", midnight), false),
        (midnight, create_payment(1, "A", PaymentTerms::default()), false),
        (midnight, create_dated(1, "A", 2), false),
    ];
    for (time, repeat, is_bound) in repeats {
        let mut fixture = Fixture::new();
        let zone = ConsortiumAction::SetTimeZone("AEST-10".parse().unwrap());
        assert_eq!(fixture.run_consortium_action(zone), Applied);
        assert_eq!(fixture.run_at(MORNING, &create_instant("A", MORNING)), Settled);
        let expected = if is_bound { AlreadySettled { height: 2, index: 0 } } else { Settled };
        assert_eq!(fixture.run_at(time, &repeat), expected, "{repeat:?}");
    }
}

/// B4251. The model gets the same requests.
#[test]
fn a_standard_repeat_gets_the_result_of_its_own_day() {
    let second = AlreadySettled { height: 2, index: 0 };
    let cases = [
        (6, create_instant("A", MORNING + DAY), second),
        (7, create_instant("A", MORNING + DAY), REPEAT),
        (7, create_dated(1, "A", 2), REPEAT),
    ];
    for (version, reuse, expected) in cases {
        let mut fixture = Fixture::with_rules_version(Some(version));
        let mut model = crate::model::Model::new(&fixture.cluster.genesis);
        for (time, payment, expected) in [
            (MORNING, create_instant("A", MORNING), Settled),
            (MORNING + DAY, reuse, Settled),
            (3 * DAY, create_dated(1, "A", 1), expected),
            (4 * DAY, create_dated(1, "A", 2), second),
            (9 * DAY - 1, create_dated(1, "A", 1), expected),
        ] {
            fixture.time = time;
            let requests = [fixture.sign_request(TERMINAL, time, payment)];
            let execution = fixture.commit_requests(&requests);
            assert_eq!(execution.entries[0].outcome, expected, "version {version} at {time}");
            assert_eq!(model.execute_block(fixture.height, time, &requests), execution);
            fixture.restart_ledger();
        }
    }
}

#[test]
fn a_status_shows_a_retained_record() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.run_at(DAY, &create_instant(UETR, DAY)), Settled);
    fixture.time = 2 * DAY;
    fixture.commit_requests(&[]);
    let settled = PaymentStatus::Settled(EntryPosition { height: 1, index: 0 });
    for (payment, expected) in [
        (create_payment(1, UETR, PaymentTerms::default()), settled),
        (create_dated(1, UETR, 1), PaymentStatus::NeedsRenewal),
        (create_instant(UETR, 2 * DAY), PaymentStatus::NeedsRenewal),
    ] {
        let subject = StatusSubject::from_operation(&payment).unwrap();
        let lookup = fixture.ledger.look_up_status(ACCESS, subject, 2 * DAY).unwrap();
        assert_eq!(lookup.find_status(&Default::default()), Ok(RecordStatus::Known(expected)));
    }
}

#[test]
fn a_timeout_after_the_expiry_is_recorded() {
    let mut fixture = create_fixture();
    fixture.time = DAY + INSTANT_LIFETIME - SECOND;
    reserve_payment(&mut fixture, &create_instant(UETR, DAY));
    fixture.time += HOUR;
    assert_eq!(fixture.commit_requests(&[]).entries[0].outcome, Rejected(TimedOut));
    assert_eq!(fixture.run_at(2 * DAY, &create_instant(UETR, 2 * DAY)), Rejected(TimedOut));
}

#[test]
fn retention_begins_at_the_activation_and_ends_with_the_standard_lifetime() {
    let mut fixture = Fixture::with_rules_version(Some(5));
    for (reference, time) in [("A", DAY), (UETR, DAY + HOUR)] {
        assert_eq!(fixture.run_at(time, &create_instant(reference, time)), Settled);
    }
    assert_eq!(get_retention(&fixture), INSTANT_LIFETIME);
    fixture.ledger.set_rules(Rules::from_version(6));
    assert_eq!(fixture.run_at(DAY + 2 * HOUR, &create_dated(1, "A", 1)), Settled);
    assert_eq!(get_retention(&fixture), HOUR + INSTANT_LIFETIME);
    let expires_at = 9 * DAY + 3 * HOUR;
    for (time, is_retained) in [(expires_at, true), (expires_at + 1, false)] {
        fixture.time = time;
        fixture.commit_requests(&[]);
        let status = look_up_reference(&fixture.ledger, UETR).find_status(&Default::default());
        assert_eq!(status != Ok(RecordStatus::Known(PaymentStatus::Unused)), is_retained);
        assert_eq!(get_retention(&fixture), 8 * DAY + 2 * HOUR);
    }
}

/// Settles 200 instant payments, one a second, in a bank with a standard capacity of 64.
fn create_overflowing_fixture() -> Fixture {
    let mut fixture = Fixture::with_reference_limits(7 * DAY, 64);
    fixture.ledger.set_rules(Rules::from_version(6));
    for number in 0..200 {
        let time = DAY + number * SECOND;
        assert_eq!(fixture.run_at(time, &create_instant(&number.to_string(), time)), Settled);
    }
    fixture
}

#[test]
fn the_oldest_records_beyond_the_standard_capacity_are_dropped() {
    let (mut fixture, time) = (create_overflowing_fixture(), DAY + HOUR);
    let expected = AlreadySettled { height: 129, index: 0 };
    assert_eq!(fixture.run_at(time, &create_instant("128", time)), expected);
    assert_eq!(get_retention(&fixture), HOUR - 127 * SECOND - 1);
    // They take none of that capacity.
    assert_eq!(fixture.run_at(time + 1, &create_dated(1, "new", 1)), Settled);
}

#[test]
fn a_standard_transaction_is_searched_for_in_all_times_that_would_bind_it() {
    let find_times = |fixture: &Fixture, reference, day| {
        let tag = ContentTag { rule: ContentRule::ISO_TRANSACTION, digest: Digest::default() };
        let operation = create_dated(1, reference, day);
        let terms = PaymentTerms { content_tag: Some(tag), ..operation.get_terms() };
        let subject = StatusSubject::from_operation(&operation.with_terms(terms)).unwrap();
        fixture.ledger.look_up_status(ACCESS, subject, fixture.time).unwrap().dropped_times
    };
    let (mut fixture, end) = (create_overflowing_fixture(), DAY + 127 * SECOND + 1);
    for (day, uetr_times, id_times) in
        [(1, Some(0..end), Some(DAY..end)), (8, Some(0..end), None), (10, None, None)]
    {
        fixture.time = day as Micros * DAY + HOUR;
        fixture.commit_requests(&[]);
        assert_eq!(find_times(&fixture, UETR, day), uetr_times, "day {day}");
        assert_eq!(find_times(&fixture, "1", day), id_times, "day {day}");
    }
}

/// B810.
#[test]
fn a_payment_settles_once_although_the_standard_capacity_is_exceeded() {
    let (mut fixture, time) = (create_overflowing_fixture(), DAY + HOUR);
    assert!(!fixture.ledger.has_all_records(BankId(0)));
    fixture.ledger.set_rules(Rules::from_version(7));
    for number in 0..200 {
        let repeat = create_dated(1, &number.to_string(), 1);
        assert_ne!(fixture.run_at(time + number, &repeat), Settled, "{number} has settled twice");
    }
    let usage = fixture.ledger.get_reference_usage(BankId(0), Lifetime::Instant);
    assert_eq!((usage.held_count, usage.capacity), (200, 300_000_064));
}

#[test]
fn all_records_are_known_once_those_dropped_before_the_activation_have_expired() {
    let mut fixture = Fixture::new();
    fixture.run_at(100 * DAY, &create_instant("A", 100 * DAY));
    assert!(fixture.ledger.has_all_records(BankId(0)));
    let mut fixture = create_overflowing_fixture();
    fixture.time = DAY + HOUR;
    fixture.commit_requests(&[]);
    fixture.ledger.set_rules(Rules::from_version(7));
    let complete_at = 9 * DAY + 2 * HOUR + 127 * SECOND + 1;
    for time in [complete_at - 1, complete_at] {
        fixture.time = time;
        fixture.commit_requests(&[]);
        fixture.restart_ledger();
        assert_eq!(fixture.ledger.has_all_records(BankId(0)), time == complete_at);
    }
}

#[test]
fn a_full_table_refuses_new_payments_and_drops_nothing() {
    let (mut fixture, bank) = (Fixture::new(), BankId(0));
    let limits = ReferenceLimits::new(INSTANT_LIFETIME, 100);
    fixture.run_consortium_action(ConsortiumAction::SetInstantReferenceLimits { bank, limits });
    fixture.run_consortium_action(ConsortiumAction::SetReferenceShare { bank, percent: 100 });
    let create_uetr = |number: u64| format!("{}{number:03}", &UETR[..33]);
    for number in 0..150 {
        let time = DAY + number * HOUR;
        let expected = if number < 100 { Settled } else { Rejected(ReferenceTableFull) };
        assert_eq!(fixture.run_at(time, &create_instant(&create_uetr(number), time)), expected);
    }
    fixture.restart_ledger();
    for number in 0..100 {
        let time = 9 * DAY + number;
        let repeat = create_payment(1, &create_uetr(number), PaymentTerms::default());
        let outcome = fixture.run_at(time, &repeat);
        assert_eq!(outcome, AlreadySettled { height: 3 + number, index: 0 });
    }
    let expires_at = 9 * DAY + 2 * HOUR;
    for (time, expected) in [(expires_at, Rejected(ReferenceTableFull)), (expires_at + 1, Settled)]
    {
        assert_eq!(fixture.run_at(time, &create_instant("new", time)), expected);
    }
}

#[test]
fn only_the_latest_rules_accept_a_capacity_for_the_full_rate() {
    let limits = ReferenceLimits::new(7 * DAY, 1 << 37);
    for (version, expected) in [(6, Rejected(InvalidArgument)), (7, Applied)] {
        let mut fixture = Fixture::with_rules_version(Some(version));
        let action = ConsortiumAction::SetReferenceLimits { bank: BankId(0), limits };
        assert_eq!(fixture.run_consortium_action(action), expected);
        fixture.restart_ledger();
        let usage = fixture.ledger.get_reference_usage(BankId(0), Lifetime::Standard);
        assert_eq!(usage.capacity == 1 << 37, version == 7);
    }
}

#[test]
fn one_reference_has_a_bounded_number_of_retained_copies() {
    let mut fixture = Fixture::new();
    for number in 0..140 {
        let time = DAY + number * 60 * SECOND;
        let expected = match number {
            0 => Settled,
            1..128 => REPEAT,
            _ => Rejected(RecordNotRenewed),
        };
        assert_eq!(fixture.run_at(time, &create_instant(UETR, time)), expected);
    }
    assert_eq!(fixture.run_at(2 * DAY, &create_dated(1, UETR, 1)), REPEAT);
}
