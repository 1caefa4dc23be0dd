//! Repeats of operations that have taken effect.

use wulan_types::Outcome::{AlreadyApplied, AlreadySettled, Applied, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;

const TERMINAL: KeyName = ("terminal", 0, 0);
const ADMIN: KeyName = ("admin", 0, 0);
const SUSPENSION: ConsortiumAction =
    ConsortiumAction::SetSuspended { bank: BankId(0), is_suspended: true };

fn create_update(
    fixture: &Fixture,
    accounts: Option<(u32, u32)>,
    max_amount: Option<u64>,
) -> BankAction {
    let BankAction::Enrol(enrolment) = fixture.create_enrolment(TERMINAL, 0) else { panic!() };
    PermissionUpdate { accounts, max_amount }.create_action(enrolment)
}

#[test]
fn repeat_of_a_payment_names_the_first_whatever_has_changed() {
    let mut fixture = Fixture::with_reference_limits(SECOND, 1);
    let payment = add_reference(create_transfer((0, 0), (1, 0), 9), "INV-1", b"");
    assert_eq!(fixture.run_operation(TERMINAL, payment.clone()), Settled);
    let first = AlreadySettled { height: 1, index: 0 };
    for action in [
        BankAction::SetFrozen { account: create_account(0, 0), is_frozen: true },
        create_update(&fixture, None, Some(1)),
        create_update(&fixture, None, Some(0)),
        create_update(&fixture, Some((5, 6)), Some(9)),
    ] {
        assert_eq!(fixture.run_bank_action(0, action), Applied);
        assert_eq!(fixture.run_operation(TERMINAL, payment.clone()), first);
    }
    fixture.run_consortium_action(SUSPENSION);
    assert_eq!(fixture.run_operation(ADMIN, payment.clone()), first);
    assert_eq!(fixture.run_operation(("terminal", 1, 0), payment), Rejected(NotAuthorized));
    let other_amount = add_reference(create_transfer((0, 0), (1, 0), 8), "INV-1", b"");
    assert_eq!(fixture.run_operation(ADMIN, other_amount), Rejected(BankSuspended));
}

#[test]
fn bank_action_that_is_in_effect_is_not_rejected() {
    let mut fixture = Fixture::new();
    let (account, [peer_address, client_address]) =
        (create_account(0, 99), ["a:1", "a:2"].map(String::from));
    let actions = [
        BankAction::OpenAccount { account },
        fixture.create_enrolment(("terminal", 0, 10), 0),
        create_update(&fixture, None, Some(5)),
        BankAction::SetFrozen { account, is_frozen: false },
        BankAction::SetAddresses(Addresses { peer_address, client_address }),
    ];
    let run_actions =
        |fixture: &mut Fixture| actions.clone().map(|action| fixture.run_bank_action(0, action));
    assert_eq!(run_actions(&mut fixture), [Applied; 5]);
    assert_eq!(
        run_actions(&mut fixture),
        [AlreadyApplied, AlreadyApplied, AlreadyApplied, Applied, Applied]
    );
    let in_genesis = BankAction::OpenAccount { account: create_account(0, 0) };
    assert_eq!(fixture.run_bank_action(0, in_genesis), Rejected(AlreadyExists));
    assert_eq!(fixture.run_bank_action(1, actions[0].clone()), Rejected(NotAuthorized));
    fixture.run_consortium_action(SUSPENSION);
    assert_eq!(run_actions(&mut fixture), [AlreadyApplied; 5]);
    assert_eq!(
        fixture.run_bank_action(0, create_update(&fixture, None, Some(6))),
        Rejected(BankSuspended)
    );
}

#[test]
fn applied_proposal_is_not_rejected_after_its_approvals_become_void() {
    let mut fixture = Fixture::new();
    let admins = (1..4).map(|bank| fixture.cluster.create_signer("admin", bank, 0));
    let replacement = fixture.cluster.create_key_replacement(3, 1);
    let operations = [
        ConsortiumAction::Issue { account: create_account(0, 0), amount: 5 },
        ConsortiumAction::CloseDay { day: 1, not_before: 0 },
        ConsortiumAction::ReplaceKeys(replacement.into()),
    ]
    .map(|action| fixture.cluster.approve_action(action, 0, admins.clone()));
    for operation in operations.clone() {
        assert_eq!(fixture.run_operation(ADMIN, operation), Applied);
    }
    let balance = fixture.read_balance(0, 0);
    for operation in &operations {
        assert_eq!(fixture.run_operation(ADMIN, operation.clone()), AlreadyApplied);
    }
    assert_eq!((fixture.read_balance(0, 0), fixture.ledger.count_closed_days()), (balance, 1));
}

#[test]
fn second_enrolment_keeps_the_limits_that_it_omits() {
    let mut fixture = Fixture::new();
    for (accounts, max_amount, expected) in [
        (None, Some(0), (0, u32::MAX, 0)),
        (Some((2, 3)), None, (2, 3, 0)),
        (None, Some(50), (2, 3, 50)),
    ] {
        fixture.run_bank_action(0, create_update(&fixture, accounts, max_amount));
        let limits = fixture.ledger.get_access(&fixture.get_key(TERMINAL)).unwrap().permissions;
        assert_eq!((limits.first_account, limits.last_account, limits.max_amount), expected);
    }
}

#[test]
fn revocation_that_executes_after_its_repeat_is_not_rejected() {
    let mut fixture = Fixture::new();
    let revocation =
        Operation::Bank(BankAction::RevokeTerminal { terminal: fixture.get_key(TERMINAL) }.into());
    let requests =
        [1, 0].map(|offset| fixture.sign_request(ADMIN, START_TIME + offset, revocation.clone()));
    let entries = fixture.commit_requests(&requests).entries;
    assert_eq!([entries[0].outcome, entries[1].outcome], [Applied, AlreadyApplied]);
}

#[test]
fn repeated_enrolment_with_limits_is_a_repeat() {
    for accounts in [None, Some((1, 2))] {
        let mut fixture = Fixture::new();
        let outcomes = [5, 5, 6].map(|max_amount| {
            fixture.run_bank_action(0, create_update(&fixture, accounts, Some(max_amount)))
        });
        assert_eq!(outcomes, [Applied, AlreadyApplied, Applied]);
    }
}

#[test]
fn barred_admin_key_cannot_enrol_a_terminal_that_pays() {
    let (mut fixture, terminal) = (Fixture::new(), ("terminal", 0, 10));
    let unapproved = Outcome::Rejected(Rejection::InsufficientApprovals);
    assert_eq!(fixture.run_bank_action(0, BankAction::BarAdminPayments), Applied);
    assert_eq!(fixture.run_bank_action(0, fixture.create_enrolment(terminal, 0)), unapproved);
    let action = BankAction::BarWithApprover { approver: fixture.get_key(APPROVER) };
    assert_eq!(fixture.run_bank_action(0, action), Outcome::Rejected(Rejection::AlreadyExists));
    for (accounts, max_amount, expected) in [
        (Some((5, 6)), Some(9), Applied),
        (Some((4, 6)), None, unapproved),
        (None, Some(10), unapproved),
        (Some((0, 99)), Some(0), Applied),
        (Some((5, 5)), Some(1), unapproved),
    ] {
        assert_eq!(
            fixture.run_bank_action(0, create_update(&fixture, accounts, max_amount)),
            expected
        );
    }
}

#[test]
fn an_approval_needs_the_approver_and_counts_once() {
    let (mut fixture, terminal) = (Fixture::new(), ("terminal", 0, 10));
    let BankAction::Enrol(enrolment) = fixture.create_enrolment(terminal, 0) else {
        panic!("expected Enrol")
    };
    let [foreign, expired, valid] = [(ADMIN, Micros::MAX), (APPROVER, 0), (APPROVER, Micros::MAX)]
        .map(|(key, expires_at)| {
            fixture.approve_enrolment(key, enrolment, Permissions::UNRESTRICTED, expires_at)
        });
    let unapproved = Outcome::Rejected(Rejection::InsufficientApprovals);
    for (action, expected) in [
        (
            BankAction::BarWithApprover { approver: fixture.get_key(ADMIN) },
            Outcome::Rejected(Rejection::InvalidArgument),
        ),
        (BankAction::BarWithApprover { approver: fixture.get_key(APPROVER) }, Applied),
        (foreign, unapproved),
        (expired, Outcome::Rejected(Rejection::ProposalExpired)),
        (valid.clone(), Applied),
        (valid.clone(), Outcome::AlreadyApplied),
        (BankAction::RevokeTerminal { terminal: enrolment.terminal }, Applied),
        (valid, unapproved),
    ] {
        assert_eq!(fixture.run_bank_action(0, action), expected);
    }
}

#[test]
fn a_renewed_action_does_not_undo_a_later_one() {
    let mut fixture = Fixture::new();
    let create_freeze =
        |is_frozen| BankAction::SetFrozen { account: create_account(0, 0), is_frozen };
    assert_eq!(fixture.run_bank_action(0, create_freeze(true)), Applied);
    for (decided_at, expected) in
        [(START_TIME - SECOND, Outcome::Rejected(Rejection::Superseded)), (Micros::MAX, Applied)]
    {
        assert_eq!(
            fixture.run_operation(
                ADMIN,
                Operation::RenewedBank(create_freeze(false).into(), decided_at)
            ),
            expected
        );
    }
    assert_eq!(fixture.run_bank_action(0, create_freeze(true)), Applied);
}
