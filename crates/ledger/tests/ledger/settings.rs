//! Administrative changes that execute in another order than they were decided.

use wulan_types::Outcome::{AlreadyApplied, Applied, Rejected};
use wulan_types::Rejection::Superseded;
use wulan_types::*;

use crate::fixture::*;

const ADMIN: KeyName = ("admin", 1, 0);

/// Executes `operation` in a request of `created_at`, on a ledger restored from a snapshot.
fn run_after_restore(fixture: &mut Fixture, created_at: Micros, operation: Operation) -> Outcome {
    fixture.ledger =
        restore_ledger(&fixture.cluster.genesis, encode_ledger(&fixture.ledger)).unwrap();
    let request = fixture.sign_request(ADMIN, created_at, operation);
    fixture.commit_requests(&[request]).entries[0].outcome
}

fn create_address_change(host: &str) -> BankAction {
    let [peer_address, client_address] = [1, 2].map(|port| format!("{host}:{port}"));
    BankAction::SetAddresses(Addresses { peer_address, client_address })
}

#[test]
fn delayed_bank_action_undoes_no_later_one() {
    let fixture = Fixture::new();
    let set_frozen =
        |number, is_frozen| BankAction::SetFrozen { account: create_account(1, number), is_frozen };
    let enrol = |index| fixture.create_enrolment(("terminal", 1, index), 1);
    let revoke = BankAction::RevokeTerminal { terminal: fixture.get_key(("terminal", 1, 0)) };
    for (earlier, later, expected) in [
        (create_address_change("a"), create_address_change("b"), Rejected(Superseded)),
        (set_frozen(0, false), set_frozen(0, true), Rejected(Superseded)),
        (enrol(0), revoke.clone(), Rejected(Superseded)),
        (set_frozen(1, false), set_frozen(0, true), Applied),
        (enrol(10), revoke, Applied),
    ] {
        let mut fixture = Fixture::new();
        let outcomes =
            [(START_TIME, later), (START_TIME - 1, earlier.clone())].map(|(time, action)| {
                run_after_restore(&mut fixture, time, Operation::Bank(action.into()))
            });
        assert_eq!(outcomes, [Applied, expected], "{earlier:?}");
    }
}

#[test]
fn proposal_that_is_submitted_late_undoes_no_later_one() {
    let limits = ReferenceLimits { window_us: SECOND, capacity: 1 };
    for action in [
        ConsortiumAction::SetDebitCap { bank: BankId(0), cap: None },
        ConsortiumAction::SetReferenceLimits { bank: BankId(0), limits },
        ConsortiumAction::SetReferenceShare { bank: BankId(0), percent: 50 },
        ConsortiumAction::SetSuspended { bank: BankId(0), is_suspended: false },
        ConsortiumAction::SetProtocolRules(ProtocolRules::default()),
        ConsortiumAction::ActivateRules { version: LATEST_RULES_VERSION },
        ConsortiumAction::PinReplication(None),
    ] {
        let mut fixture = Fixture::new();
        let steps = [
            (20, Applied),
            (10, Rejected(Superseded)),
            (Micros::MAX, Rejected(Rejection::InvalidArgument)),
            (START_TIME + 3, Applied),
        ];
        for (submitted_at, (created_at, expected)) in (START_TIME..).zip(steps) {
            let (created_at, action) = (Some(created_at), action.clone());
            let proposal =
                ConsortiumProposal { created_at, action, nonce: 0, expires_at: Micros::MAX };
            let admins = [0, 1, 2].map(|bank| ("admin", bank, 0));
            let operation = fixture.approve_proposal(proposal.clone(), &admins);
            assert_eq!(decode::<Operation>(&encode(&operation)).unwrap(), operation);
            assert_eq!(
                run_after_restore(&mut fixture, submitted_at, operation),
                expected,
                "{proposal:?}"
            );
        }
    }
}

#[test]
fn delayed_revocation_undoes_no_later_enrolment_that_was_already_applied() {
    let mut fixture = Fixture::new();
    let terminal = ("terminal", 1, 0);
    let enrolment = fixture.create_enrolment(terminal, 1);
    let revocation = BankAction::RevokeTerminal { terminal: fixture.get_key(terminal) };
    for (created_at, action, expected) in [
        (START_TIME, &enrolment, AlreadyApplied),
        (START_TIME - 2, &enrolment, AlreadyApplied),
        (START_TIME - 1, &revocation, Rejected(Superseded)),
        (START_TIME + 1, &revocation, Applied),
    ] {
        let operation = Operation::Bank(action.clone().into());
        assert_eq!(run_after_restore(&mut fixture, created_at, operation), expected);
    }
}

/// The outcome would otherwise disclose accounts that the terminal may not read.
#[test]
fn bank_action_of_a_terminal_is_rejected_although_it_is_in_effect() {
    let mut fixture = Fixture::new();
    let freeze = BankAction::SetFrozen { account: create_account(1, 0), is_frozen: true };
    let requests = [ADMIN, ("terminal", 1, 0)]
        .map(|key| fixture.sign_request(key, START_TIME, Operation::Bank(freeze.clone().into())));
    let entries = fixture.commit_requests(&requests).entries;
    assert_eq!(
        [entries[0].outcome, entries[1].outcome],
        [Applied, Rejected(Rejection::NotAuthorized)]
    );
}

#[test]
fn proposal_without_a_creation_time_undoes_none_that_has_one() {
    let mut fixture = Fixture::new();
    let steps = [
        (None, Applied),
        (None, Applied),
        (Some(START_TIME), Rejected(Superseded)),
        (Some(START_TIME + 2), Applied),
        (None, Rejected(Superseded)),
    ];
    for (nonce, (created_at, expected)) in (0..).zip(steps) {
        let action =
            ConsortiumAction::SetSuspended { bank: BankId(0), is_suspended: created_at.is_some() };
        let proposal = ConsortiumProposal { created_at, action, nonce, expires_at: Micros::MAX };
        let operation =
            fixture.approve_proposal(proposal, &[0, 1, 2].map(|bank| ("admin", bank, 0)));
        let outcome = run_after_restore(&mut fixture, START_TIME + nonce, operation);
        assert_eq!(outcome, expected, "nonce {nonce}");
    }
}

/// This genesis names no rules version, so earlier decisions may have no recorded time.
#[test]
fn held_proposal_undoes_no_decision_of_an_earlier_release() {
    let mut fixture = Fixture::with_rules_version(None);
    let action = ConsortiumAction::SetSuspended { bank: BankId(0), is_suspended: false };
    let proposal =
        ConsortiumProposal { created_at: None, action, nonce: 0, expires_at: Micros::MAX };
    let reinstatement =
        fixture.approve_proposal(proposal, &[0, 1, 2].map(|bank| ("admin", bank, 0)));
    assert_eq!(fixture.run_operation(ADMIN, reinstatement), Rejected(Superseded));
}

#[test]
fn proposal_with_a_future_creation_time_undoes_no_suspension() {
    let mut fixture = Fixture::new();
    for (created_at, is_suspended, expected) in [
        (START_TIME, true, Applied),
        (START_TIME + 11 * SECOND, false, Rejected(Rejection::InvalidArgument)),
        (START_TIME + 10 * SECOND, false, Applied),
    ] {
        let action = ConsortiumAction::SetSuspended { bank: BankId(0), is_suspended };
        let (created_at, expires_at) = (Some(created_at), Micros::MAX);
        let proposal = ConsortiumProposal { created_at, action, nonce: 0, expires_at };
        let operation =
            fixture.approve_proposal(proposal, &[0, 1, 2].map(|bank| ("admin", bank, 0)));
        assert_eq!(fixture.run_operation(ADMIN, operation), expected, "{created_at:?}");
    }
}

#[test]
fn back_dated_submission_does_not_lower_the_time_of_a_proposal() {
    let mut fixture = Fixture::new();
    for (proposal_age_s, request_age_s, expected) in
        [(0, 25, Applied), (5, 0, Rejected(Superseded))]
    {
        let action =
            ConsortiumAction::SetSuspended { bank: BankId(1), is_suspended: expected == Applied };
        let (created_at, expires_at) = (Some(START_TIME - proposal_age_s * SECOND), Micros::MAX);
        let proposal = ConsortiumProposal { created_at, action, nonce: 0, expires_at };
        let operation =
            fixture.approve_proposal(proposal, &[0, 1, 2].map(|bank| ("admin", bank, 0)));
        let request = fixture.sign_request(ADMIN, START_TIME - request_age_s * SECOND, operation);
        assert_eq!(fixture.commit_requests(&[request]).entries[0].outcome, expected);
    }
}
