//! Banks without a replica, and observers.

use wulan_types::Outcome::{Applied, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;

const NEW_ADMIN: KeyName = ("admin", BANK_COUNT, 0);
const LIMITS: ReferenceLimits = ReferenceLimits { window_us: DAY, capacity: 1_000 };

fn create_addition(fixture: &Fixture, bank: u16) -> ConsortiumAction {
    let registration = fixture.cluster.create_bank_registration(bank).into();
    ConsortiumAction::AddBank { registration, reference_limits: LIMITS }
}

/// Adds bank 4, whose account 0 then has a balance of 100.
fn create_funded_bank() -> Fixture {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.run_consortium_action(create_addition(&fixture, 4)), Applied);
    let account = create_account(4, 0);
    assert_eq!(fixture.run_bank_action(4, BankAction::OpenAccount { account }), Applied);
    assert_eq!(fixture.run_transfer((0, 0), (4, 0), 100), Settled);
    fixture
}

fn create_own_payment() -> Operation {
    add_reference(create_transfer((4, 0), (1, 0), 30), "first", b"")
}

#[test]
fn a_new_bank_pays_once_for_each_reference_across_a_snapshot() {
    let mut fixture = create_funded_bank();
    assert_eq!(fixture.run_operation(NEW_ADMIN, create_own_payment()), Settled);
    let chunks = encode_ledger(&fixture.ledger);
    fixture.restart_ledger();
    assert_eq!(encode_ledger(&fixture.ledger), chunks);
    let repeat = fixture.run_operation(NEW_ADMIN, create_own_payment());
    assert!(matches!(repeat, Outcome::AlreadySettled { .. }), "{repeat:?}");
    assert_eq!(fixture.commit_requests(&[]).net_positions, [-100, 30, 0, 0, 70]);
    assert_eq!(fixture.ledger.view_committed().find_balance(PageScope::Bank(BankId(4))), Some(70));
}

#[test]
fn a_rollback_removes_a_new_bank_with_its_records() {
    let mut fixture = Fixture::new();
    fixture.commit_requests(&[]);
    let chunks = encode_ledger(&fixture.ledger);
    let admins = (0..3).map(|bank| fixture.cluster.create_signer("admin", bank, 0));
    let addition = fixture.cluster.approve_action(create_addition(&fixture, 4), 0, admins);
    let opening = Operation::Bank(BankAction::OpenAccount { account: create_account(4, 0) }.into());
    let requests = [
        (("admin", 0, 0), addition),
        (NEW_ADMIN, opening),
        (TERMINAL, create_transfer((0, 0), (4, 0), 100)),
        (NEW_ADMIN, create_own_payment()),
    ];
    let requests = Vec::from_iter((0..).zip(requests).map(|(index, (key, operation))| {
        fixture.sign_request(key, fixture.time + index, operation)
    }));
    for _ in 0..2 {
        let execution = fixture.ledger.execute_block(2, fixture.time, requests.iter()).unwrap();
        let outcomes = Vec::from_iter(execution.entries.iter().map(|entry| entry.outcome));
        assert_eq!(outcomes, [Applied, Applied, Settled, Settled]);
        assert_eq!(fixture.ledger.get_participants().banks.len(), 4);
        fixture.ledger.roll_back();
        assert_eq!(encode_ledger(&fixture.ledger), chunks);
    }
}

#[test]
fn a_new_bank_needs_the_next_number_and_an_unused_name_and_key() {
    let mut fixture = Fixture::new();
    let used_key = fixture.get_key(("signing", 1, 0));
    type Alteration<'a> = &'a dyn Fn(&mut NewBank);
    let cases: [(Alteration, _); 5] = [
        (&|new| new.bank = BankId(5), InvalidArgument),
        (&|new| new.name = "a\nb".into(), InvalidArgument),
        (&|new| new.bank = BankId(3), AlreadyExists),
        (&|new| new.name = "bank-0".into(), AlreadyExists),
        (&|new| new.admin_key = used_key, AlreadyExists),
    ];
    for (change, expected) in cases {
        let mut registration = Box::new(fixture.cluster.create_bank_registration(4));
        change(&mut registration.value);
        let action = ConsortiumAction::AddBank { registration, reference_limits: LIMITS };
        assert_eq!(fixture.run_consortium_action(action), Rejected(expected));
    }
    assert_eq!(fixture.ledger.get_participants().banks.len(), 4);
}

#[test]
fn only_members_approve_proposals() {
    let mut fixture = create_funded_bank();
    for (banks, expected) in [([0, 1, 4], Rejected(InsufficientApprovals)), ([0, 1, 2], Applied)] {
        let admins = banks.map(|bank| fixture.cluster.create_signer("admin", bank, 0));
        let action = ConsortiumAction::Issue { account: create_account(4, 0), amount: 1 };
        let operation = fixture.cluster.approve_action(action, 0, admins);
        assert_eq!(fixture.run_operation(NEW_ADMIN, operation), expected);
    }
}

#[test]
fn a_closed_bank_pays_out_and_receives_only_returns() {
    let mut fixture = create_funded_bank();
    assert_eq!(
        fixture.run_consortium_action(ConsortiumAction::CloseBank { bank: BankId(4) }),
        Applied
    );
    fixture.restart_ledger();
    assert_eq!(fixture.run_transfer((0, 0), (4, 0), 1), Rejected(BankSuspended));
    let payment = fixture.sign_request(NEW_ADMIN, fixture.time, create_own_payment());
    let entries = fixture.commit_requests(&[payment]).entries;
    assert_eq!(entries[0].outcome, Settled);
    let credit = &fixture.create_receipts(fixture.height, fixture.time, &entries)[0];
    let credit_return = fixture.create_return(credit, None, "back").unwrap();
    let outcome =
        fixture.run_operation(("terminal", 1, 0), Operation::Return(credit_return.into()));
    assert_eq!(outcome, Settled);
}

#[test]
fn the_number_and_the_keys_of_a_node_are_never_reused() {
    let mut fixture = Fixture::new();
    let registration = fixture.cluster.create_node_registration(9, None);
    let add_node = |fixture: &mut Fixture, change: &dyn Fn(&mut NewNode)| {
        let mut registration = Box::new(registration.clone());
        change(&mut registration.value);
        fixture.run_consortium_action(ConsortiumAction::AddNode(registration))
    };
    assert_eq!(
        add_node(&mut fixture, &|new| new.bank = Some(BankId(4))),
        Rejected(InvalidArgument)
    );
    assert_eq!(add_node(&mut fixture, &|new| new.node = 1_024), Rejected(InvalidArgument));
    assert_eq!(add_node(&mut fixture, &|new| new.node = 3), Rejected(AlreadyExists));
    assert_eq!(add_node(&mut fixture, &|_| {}), Applied);
    for (node, expected) in
        [(0, Rejected(InvalidArgument)), (8, Rejected(InvalidArgument)), (9, Applied)]
    {
        assert_eq!(fixture.run_consortium_action(ConsortiumAction::RemoveNode { node }), expected);
    }
    fixture.restart_ledger();
    assert_eq!(fixture.ledger.get_participants().list_nodes().count(), 4);
    assert_eq!(add_node(&mut fixture, &|new| new.node = 10), Rejected(AlreadyExists));
}

#[test]
fn a_registration_needs_its_proofs_of_possession() {
    let fixture = Fixture::new();
    let mut node = fixture.cluster.create_node_registration(9, None);
    let mut bank = fixture.cluster.create_bank_registration(4);
    for is_valid in [true, false] {
        let registration = bank.clone().into();
        for action in [
            ConsortiumAction::AddNode(node.clone().into()),
            ConsortiumAction::AddBank { registration, reference_limits: LIMITS },
        ] {
            let operation = fixture.cluster.approve_action(action, 0, []);
            let (request, mut checks) = (fixture.sign_request(TERMINAL, 1, operation), Vec::new());
            assert!(request.add_checks(&fixture.cluster.committee.cluster_id, &mut checks));
            assert_eq!(checks.len(), request.count_signatures());
            assert_eq!(fixture.cluster.committee.scheme.verify_all(&checks), is_valid);
        }
        (node.proofs[1], bank.proof) = (node.proofs[0], node.proofs[0]);
    }
}
