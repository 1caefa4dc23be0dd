//! Dated payments: the ledger refuses each before it drops the record that has answered it.

use wulan_types::Outcome::{AlreadySettled, Applied, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;

pub const INSTANT_LIFETIME: Micros = 900 * SECOND;
pub const REPEAT: Outcome = AlreadySettled { height: 1, index: 0 };

pub fn create_dated(amount: u64, reference: &str, day: i16) -> Operation {
    create_payment(
        amount,
        reference,
        PaymentTerms::from_date(PaymentDate::Day(Date::MIN.add_days(day))),
    )
}

pub fn create_instant(reference: &str, accepted_at: Micros) -> Operation {
    create_payment(1, reference, PaymentTerms::from_date(PaymentDate::AcceptedAt(accepted_at)))
}

#[test]
fn a_payment_is_a_repeat_until_it_expires() {
    for (payment, first_time, expires_at) in [
        (create_dated(1, "A", 1), DAY, 9 * DAY - 1),
        (create_instant("A", DAY), DAY, DAY + INSTANT_LIFETIME),
    ] {
        let mut fixture = Fixture::new();
        assert_eq!(
            fixture.run_at(first_time - 10 * SECOND - 1, &payment),
            Rejected(PaymentPostdated)
        );
        assert_eq!(fixture.run_at(first_time - 10 * SECOND, &payment), Settled);
        fixture.restart_ledger();
        assert_eq!(fixture.run_at(expires_at, &payment), AlreadySettled { height: 2, index: 0 });
        assert_eq!(fixture.run_at(expires_at + 1, &payment), Rejected(PaymentExpired));
        let is_instant = expires_at < 2 * DAY;
        assert_eq!(fixture.count_records(), [0, is_instant.into()]);
    }
}

#[test]
fn a_later_date_renews_the_record_after_a_repeat_and_after_a_conflict() {
    for (amount, expected) in [(1, REPEAT), (2, Rejected(ReferenceConflict))] {
        let (mut fixture, later) = (Fixture::new(), create_dated(amount, "A", 7));
        assert_eq!(fixture.run_at(DAY, &create_dated(1, "A", 1)), Settled);
        for time in [7 * DAY, 8 * DAY, 15 * DAY - 1] {
            assert_eq!(fixture.run_at(time, &later), expected);
        }
        assert_eq!(fixture.run_at(15 * DAY, &later), Rejected(PaymentExpired));
        assert_eq!(fixture.run_at(15 * DAY + 1, &create_dated(amount, "A", 15)), Settled);
    }
}

#[test]
fn one_lookup_covers_both_lifetimes() {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.run_at(DAY, &create_instant("A", DAY)), Settled);
    assert_eq!(fixture.count_records(), [0, 1]);
    assert_eq!(fixture.run_at(DAY + 1, &create_dated(1, "A", 1)), REPEAT);
    let instant = create_instant("A", 9 * DAY - 1);
    assert_eq!(fixture.run_at(9 * DAY - 1, &instant), REPEAT);
    assert_eq!(fixture.run_at(9 * DAY - 1 + INSTANT_LIFETIME, &instant), REPEAT);
    assert_eq!(fixture.count_records(), [0, 2]);
}

#[test]
fn a_repeat_whose_record_cannot_be_renewed_gets_no_verdict() {
    let (mut fixture, desk) = (Fixture::with_reference_limits(7 * DAY, 2), ("terminal", 0, 1));
    assert_eq!(fixture.run_at(DAY, &create_dated(1, "A", 1)), Settled);
    fixture.time += DAY;
    fixture.restrict_key(desk);
    for key in [TERMINAL, desk] {
        assert_eq!(fixture.run_operation(key, create_dated(1, "A", 1)), REPEAT);
        assert_eq!(fixture.run_operation(key, create_dated(1, "A", 2)), Rejected(RecordNotRenewed));
    }
    assert_eq!(
        fixture.run_operation(TERMINAL, create_dated(1, "B", 2)),
        Rejected(ReferenceTableFull)
    );
    assert_eq!(fixture.run_operation(TERMINAL, create_instant("B", 2 * DAY)), Settled);
}

/// Every lookup of a key visits all of its records.
#[test]
fn new_acceptance_times_add_a_bounded_number_of_records() {
    let mut fixture = Fixture::new();
    for time in (DAY..DAY + 2 * INSTANT_LIFETIME).step_by(SECOND as usize) {
        assert_eq!(
            fixture.run_at(time, &create_instant("A", time)),
            if time == DAY { Settled } else { REPEAT }
        );
        assert!(fixture.count_records()[1] <= 2 + (time - DAY) / (INSTANT_LIFETIME / 32));
    }
}

#[test]
fn a_deadline_ends_settlement_but_not_the_record() {
    let mut fixture = Fixture::new();
    let terms = PaymentTerms {
        deadline: Some(DAY),
        date: Some(PaymentDate::AcceptedAt(DAY)),
        ..FINAL_TERMS
    };
    assert_eq!(fixture.run_at(DAY, &create_payment(1, "A", terms)), Settled);
    assert_eq!(fixture.run_at(DAY + 1, &create_payment(1, "B", terms)), Rejected(DeadlinePassed));
    assert_eq!(fixture.run_at(DAY + 2, &create_instant("B", DAY)), Rejected(DeadlinePassed));
    assert_eq!(fixture.run_at(DAY + INSTANT_LIFETIME, &create_payment(1, "A", terms)), REPEAT);
}

#[test]
fn a_longer_lifetime_extends_held_records_and_revives_no_payment() {
    let mut fixture = Fixture::new();
    let [early, late] = [("A", DAY), ("B", DAY + 60 * SECOND)].map(|(reference, time)| {
        let payment = create_instant(reference, time);
        assert_eq!(fixture.run_at(time, &payment), Settled);
        payment
    });
    fixture.time = DAY + INSTANT_LIFETIME;
    let limits = ReferenceLimits { window_us: 2 * DAY, capacity: 100 };
    assert_eq!(
        fixture.run_consortium_action(ConsortiumAction::SetInstantReferenceLimits {
            bank: BankId(0),
            limits
        }),
        Applied
    );
    fixture.restart_ledger();
    assert_eq!(fixture.run_at(2 * DAY, &early), Rejected(PaymentExpired));
    assert_eq!(fixture.run_at(3 * DAY, &late), AlreadySettled { height: 2, index: 0 });
}

#[test]
fn a_new_time_zone_moves_only_the_days_that_have_not_begun() {
    let (mut fixture, offset_us) = (Fixture::new(), 10 * 3_600 * SECOND);
    let (first, second) = (create_dated(1, "A", 1), create_dated(1, "B", 2));
    assert_eq!(fixture.run_at(DAY, &first), Settled);
    assert_eq!(
        fixture.run_consortium_action(ConsortiumAction::SetTimeZone("HST10".parse().unwrap())),
        Applied
    );
    fixture.restart_ledger();
    assert_eq!(fixture.run_at(2 * DAY, &second), Rejected(PaymentPostdated));
    assert_eq!(fixture.run_at(2 * DAY + offset_us, &second), Settled);
    let repeat = AlreadySettled { height: fixture.height, index: 0 };
    assert_eq!(fixture.run_at(9 * DAY, &first), Rejected(PaymentExpired));
    assert_eq!(fixture.run_at(10 * DAY + offset_us - 1, &second), repeat);
    assert_eq!(fixture.run_at(10 * DAY + offset_us, &second), Rejected(PaymentExpired));
}

#[test]
fn the_rules_have_a_zone_in_the_west_only_from_its_first_day() {
    let (mut fixture, zone) = (Fixture::new(), "HST10".parse::<TimeZone>().unwrap());
    assert_eq!(fixture.run_at(DAY, &create_dated(1, "A", 1)), Settled);
    assert_eq!(fixture.run_consortium_action(ConsortiumAction::SetTimeZone(zone.clone())), Applied);
    for (time, expected) in [(DAY + SECOND, TimeZone::default()), (3 * DAY, zone)] {
        fixture.run_at(time, &create_dated(1, "A", 1));
        assert_eq!(fixture.ledger.get_reference_rules(BankId(0)).time_zone, expected);
    }
}

#[test]
fn one_key_sustains_half_of_the_full_rate_in_a_new_ledger() {
    let mut fixture = Fixture::new();
    fixture.commit_requests(&[]);
    for lifetime in Lifetime::ALL {
        let rate = fixture.ledger.get_reference_usage(BankId(0), lifetime).sustainable_rate;
        assert!(rate.key_per_s >= 30_000 && rate.bank_per_s >= 60_000, "{lifetime}: {rate:?}");
    }
}

/// The capacities and the rates are scaled down alike.
#[test]
fn one_key_sustains_the_stated_rate_of_each_lifetime() {
    for (version, lifetime, window_us, interval_s) in [
        (6, Lifetime::Instant, INSTANT_LIFETIME, 1),
        (7, Lifetime::Instant, INSTANT_LIFETIME, 100),
        (7, Lifetime::Standard, 7 * DAY, 600),
        (7, Lifetime::Standard, DAY, 100),
    ] {
        let mut fixture = Fixture::with_rules_version(Some(version));
        let occupancy = lifetime.compute_occupancy([window_us; 2], version == 7);
        let capacity = occupancy.compute_capacity(1).div_ceil(interval_s);
        let (bank, limits) = (BankId(0), ReferenceLimits::new(window_us, capacity));
        fixture.run_consortium_action(ConsortiumAction::SetReferenceLimits { bank, limits });
        fixture.run_consortium_action(ConsortiumAction::SetInstantReferenceLimits { bank, limits });
        for time in (DAY..DAY + 8 * occupancy.window_us).step_by((interval_s * SECOND) as usize) {
            let payment = match lifetime {
                Lifetime::Instant => create_instant(&time.to_string(), time + 10 * SECOND),
                Lifetime::Standard => create_dated(1, &time.to_string(), (time / DAY) as i16),
            };
            assert_eq!(fixture.run_at(time, &payment), Settled, "{lifetime} at {time}");
        }
    }
}
