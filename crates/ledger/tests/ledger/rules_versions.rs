//! What rules version 6 corrects, and that version 5 still executes as it was released.

use wulan_types::Outcome::{AlreadyApplied, Applied, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;
use crate::reservations::{PAYEE, create_fixture, reserve_payment, send_answer};

const HOUR: Micros = 3_600 * SECOND;

#[test]
fn an_acceptance_after_a_close_stays_within_the_new_cap() {
    let cases =
        [(5, [Settled; 3], -1_160), (6, [Rejected(Cancelled), Settled, Rejected(Cancelled)], -80)];
    for (version, expected_outcomes, expected_position) in cases {
        let mut fixture = create_fixture();
        fixture.ledger.set_rules(Rules::from_version(version));
        let cap = ConsortiumAction::SetDebitCap { bank: BankId(0), cap: Some(100) };
        assert_eq!(fixture.run_consortium_action(cap), Applied);
        assert_eq!(fixture.run_transfer((2, 0), (0, 0), 2_000), Settled);
        let positions = [(1_000, "A"), (80, "B"), (80, "C")].map(|(amount, reference)| {
            let payment = create_payment(amount, reference, PaymentTerms::default());
            reserve_payment(&mut fixture, &payment)
        });
        let close = ConsortiumAction::CloseDay { day: 1, not_before: 0 };
        assert_eq!(fixture.run_consortium_action(close), Applied);
        fixture.restart_ledger();
        fixture.ledger.set_rules(Rules::from_version(version));
        let outcomes = positions.map(|position| {
            send_answer(&mut fixture, PAYEE, ReservationAnswer::accept(position))[1]
        });
        assert_eq!(outcomes, expected_outcomes);
        assert_eq!(fixture.commit_requests(&[]).net_positions[0], expected_position);
    }
}

#[test]
fn a_confirmed_approval_does_not_undo_a_revocation() {
    for (version, expected) in [(5, Applied), (6, Rejected(InsufficientApprovals))] {
        let (mut fixture, key) = (Fixture::with_rules_version(Some(version)), ("terminal", 0, 9));
        let bar = BankAction::BarWithApprover { approver: fixture.get_key(APPROVER) };
        assert_eq!(fixture.run_bank_action(0, bar), Applied);
        let BankAction::Enrol(enrolment) = fixture.create_enrolment(key, 0) else { unreachable!() };
        let [first, second] = [DAY, DAY + 1].map(|expires_at| {
            fixture.approve_enrolment(APPROVER, enrolment, Permissions::UNRESTRICTED, expires_at)
        });
        assert_eq!(fixture.run_bank_action(0, first), Applied);
        assert_eq!(fixture.run_bank_action(0, second.clone()), AlreadyApplied);
        let revocation = BankAction::RevokeTerminal { terminal: enrolment.terminal };
        assert_eq!(fixture.run_bank_action(0, revocation), Applied);
        assert_eq!(fixture.run_bank_action(0, second), expected);
    }
}

#[test]
fn a_new_time_zone_moves_the_close_of_a_day_that_has_not_begun() {
    // Ledger time starts on Thursday, 1 January 1970, and the days close at 18:00.
    let cases = [
        (5, 3 * DAY, 4 * DAY + 18 * HOUR),
        (6, 3 * DAY, 4 * DAY + 17 * HOUR),
        (6, 4 * DAY, 4 * DAY + 18 * HOUR),
    ];
    for (version, time, expected_time) in cases {
        let mut fixture = Fixture::with_rules_version(Some(version));
        fixture.time = time;
        let weekdays = [true, true, true, true, true, false, false];
        let calendar = BusinessCalendar { close_second: 18 * 3_600, weekdays, holidays: vec![] };
        for action in [
            ConsortiumAction::SetCalendar(Some(calendar)),
            ConsortiumAction::SetTimeZone("CET-1".parse().unwrap()),
        ] {
            assert_eq!(fixture.run_consortium_action(action), Applied);
        }
        assert_eq!(fixture.ledger.get_next_event_time(), Some(expected_time));
    }
}
