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
        let (mut fixture, key) = (create_barred_fixture(version), ("terminal", 0, 9));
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

/// Bars the admin key of bank 0.
fn create_barred_fixture(version: RulesVersion) -> Fixture {
    let mut fixture = Fixture::with_rules_version(Some(version));
    let approver = fixture.get_key(APPROVER);
    assert_eq!(fixture.ledger.list_barred_banks(), []);
    assert_eq!(fixture.run_bank_action(0, BankAction::BarWithApprover { approver }), Applied);
    assert_eq!(
        fixture.ledger.list_barred_banks(),
        [BarredBank { bank: BankId(0), approver: Some(approver) }]
    );
    fixture
}

#[test]
fn a_barred_admin_key_alone_does_not_revive_the_settlement_agent() {
    for (version, expected) in [(5, Applied), (6, Rejected(InsufficientApprovals))] {
        let mut fixture = create_barred_fixture(version);
        let BankAction::Enrol(enrolment) = fixture.create_enrolment(TERMINAL, 0) else {
            unreachable!()
        };
        let agent = SettlementAgent { key: enrolment.terminal, daily_limit: 100 };
        let appointment = ConsortiumAction::SetSettlementAgent(Some(agent));
        assert_eq!(fixture.run_consortium_action(appointment), Applied);
        let permissions = Permissions { max_amount: 0, ..Permissions::UNRESTRICTED };
        let read_only = BankAction::EnrolRestricted { enrolment, permissions };
        let revocation = BankAction::RevokeTerminal { terminal: agent.key };
        let approved = fixture.approve_enrolment(APPROVER, enrolment, permissions, DAY);
        for (action, expected) in [
            (read_only.clone(), Applied),
            (revocation.clone(), Applied),
            (approved, Applied),
            (revocation, Applied),
            (read_only, expected),
        ] {
            assert_eq!(fixture.run_bank_action(0, action), expected);
        }
    }
}

#[test]
fn an_admin_key_is_not_its_own_approver() {
    for (version, expected) in [(5, Applied), (6, Rejected(InsufficientApprovals))] {
        let mut fixture = create_barred_fixture(version);
        let (role, bank, index) = APPROVER;
        let signer = fixture.cluster.create_signer(role, bank, index);
        let (cluster_id, old_key) =
            (fixture.cluster.committee.cluster_id, fixture.get_key(("admin", 0, 0)));
        let admin_key =
            NewKey::sign(&*signer, &cluster_id, BankId(0), KeyRole::Admin, old_key).unwrap();
        let admin = Some(NewAdminKey { admin_key, revoke_terminals_from: 0 });
        let replacement = KeyReplacement { bank: BankId(0), admin, replica: None };
        let action = ConsortiumAction::ReplaceKeys(replacement.into());
        // A thief can name any key as the approver, which must not block its replacement.
        assert_eq!(fixture.run_consortium_action(action), Applied);
        let BankAction::Enrol(enrolment) = fixture.create_enrolment(TERMINAL, 0) else {
            unreachable!()
        };
        let approved =
            fixture.approve_enrolment(APPROVER, enrolment, Permissions::UNRESTRICTED, DAY);
        assert_eq!(fixture.run_operation(APPROVER, Operation::Bank(approved.into())), expected);
    }
}

/// Changes the limit of one terminal to each of `max_amounts`, and returns the last outcome.
fn approve_limits(fixture: &mut Fixture, max_amounts: std::ops::Range<u64>) -> Outcome {
    let BankAction::Enrol(enrolment) = fixture.create_enrolment(TERMINAL, 0) else {
        unreachable!()
    };
    fixture.time += SECOND;
    let requests = Vec::from_iter(max_amounts.map(|max_amount| {
        let permissions = Permissions { max_amount, ..Permissions::UNRESTRICTED };
        let action =
            fixture.approve_enrolment(APPROVER, enrolment, permissions, fixture.time + DAY);
        let operation = Operation::Bank(action.into());
        fixture.sign_request(("admin", 0, 0), fixture.time + max_amount, operation)
    }));
    fixture.commit_requests(&requests).entries.last().unwrap().outcome
}

#[test]
fn expired_approvals_leave_the_state() {
    for (version, expected_growth) in [(5, 33 * 499), (6, 0)] {
        let mut fixture = create_barred_fixture(version);
        let [first_length, last_length] = [1..2, 2..501].map(|max_amounts| {
            assert_eq!(approve_limits(&mut fixture, max_amounts), Applied);
            fixture.time += 2 * DAY;
            fixture.commit_requests(&[]);
            encode_ledger(&fixture.ledger).last().unwrap().len()
        });
        assert_eq!(last_length - first_length, expected_growth);
    }
}

#[test]
fn unexpired_approvals_have_a_limit() {
    let (mut fixture, limit) =
        (create_barred_fixture(6), u64::from(wulan_ledger::MAX_USED_APPROVALS));
    assert_eq!(approve_limits(&mut fixture, 0..limit), Applied);
    fixture.restart_ledger();
    // Neither a change nor a repeat is confirmed without its record.
    for max_amount in [limit, limit - 1] {
        assert_eq!(
            approve_limits(&mut fixture, max_amount..max_amount + 1),
            Rejected(LimitReached)
        );
    }
    fixture.time += DAY;
    assert_eq!(approve_limits(&mut fixture, 0..1), Applied);
}

const ADMIN: KeyName = ("admin", 0, 0);

fn appoint_admin_key(fixture: &mut Fixture) -> Outcome {
    let agent = SettlementAgent { key: fixture.get_key(ADMIN), daily_limit: 100 };
    fixture.run_consortium_action(ConsortiumAction::SetSettlementAgent(Some(agent)))
}

#[test]
fn an_admin_key_cannot_become_the_settlement_agent() {
    for (version, expected) in [(5, Applied), (6, Rejected(InvalidArgument))] {
        assert_eq!(appoint_admin_key(&mut Fixture::with_rules_version(Some(version))), expected);
    }
}

#[test]
#[should_panic(expected = "the agent cannot be revoked")] // journal/bugs/b2601-admin-key-as-agent.md
fn a_bank_can_revoke_an_agent_that_version_5_has_appointed() {
    let mut fixture = Fixture::with_rules_version(Some(5));
    assert_eq!(appoint_admin_key(&mut fixture), Applied);
    let revocation = BankAction::RevokeTerminal { terminal: fixture.get_key(ADMIN) };
    assert_eq!(fixture.run_bank_action(0, revocation), Applied, "the agent cannot be revoked");
}

/// Runs a block that has one generating request too many, and whose last is an acceptance.
fn check_acceptance_after_reads(version: RulesVersion) {
    const READ_COUNT: usize = wulan_ledger::MAX_GENERATED_ENTRIES / 3;
    let mut fixture = create_fixture();
    fixture.ledger.set_rules(Rules::from_version(version));
    let payment = create_payment(5, "A", PaymentTerms::default());
    let answer = ReservationAnswer::accept(reserve_payment(&mut fixture, &payment));
    let read = Operation::ReadLiquidity { scope: PageScope::Bank(BankId(0)) };
    let mut requests = Vec::from_iter(
        (1..)
            .take(READ_COUNT)
            .map(|offset| fixture.sign_request(TERMINAL, fixture.time + offset, read.clone())),
    );
    let acceptance = Operation::AnswerReservations([answer].into());
    requests.push(fixture.sign_request(PAYEE, fixture.time, acceptance));
    let refusals = fixture.commit_requests(&requests).refusals;
    let create_refusals = |index: usize| [(requests[index].digest, Refusal::Busy)];
    assert_ne!(refusals, create_refusals(READ_COUNT), "the acceptance is refused");
    assert_eq!(refusals, create_refusals(READ_COUNT - 1));
}

#[test]
fn one_banks_liquidity_reads_refuse_no_acceptance_of_another() {
    check_acceptance_after_reads(6);
}

#[test]
#[should_panic(expected = "the acceptance is refused")] // journal/bugs/b2604-reads-refuse-acceptances.md
fn one_banks_liquidity_reads_refuse_no_acceptance_of_another_under_version_5() {
    check_acceptance_after_reads(5);
}
