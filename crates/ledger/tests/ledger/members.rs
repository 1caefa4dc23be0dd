//! Replacement of keys, suspension and addresses.

use wulan_ledger::MAX_ADDRESS_CHANGES;
use wulan_types::Outcome::{Applied, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;

/// The fixture's proposals are approved by banks 0 to 2, so these tests replace the keys of bank 3.
const VICTIM: ReplicaId = 3;

fn create_proposal(fixture: &Fixture, action: ConsortiumAction) -> Operation {
    let admins = (0..3).map(|bank| fixture.cluster.create_signer("admin", bank, 0));
    fixture.cluster.approve_action(action, fixture.time, admins)
}

fn replace_keys(fixture: &mut Fixture, replacement: KeyReplacement) -> Outcome {
    let operation = create_proposal(fixture, ConsortiumAction::ReplaceKeys(replacement.into()));
    fixture.run_operation(("admin", 0, 0), operation)
}

fn create_address_change(port: u32) -> Operation {
    let [peer_address, client_address] = ["a", "[::1]"].map(|host| format!("{host}:{port}"));
    Operation::Bank(BankAction::SetAddresses(Addresses { peer_address, client_address }).into())
}

#[test]
fn replacement_revokes_the_old_admin_key_and_the_terminals_enrolled_since_a_time() {
    let keys = [0, 1, 10, 11].map(|index| ("terminal", VICTIM, index));
    let [_, reenrolled, early, late] = keys;
    let theft_time = START_TIME + SECOND;
    for (revoke_terminals_from, expected) in [
        (theft_time, [true, false, true, false]),
        (1, [true, false, false, false]),
        (0, [false; 4]),
    ] {
        let mut fixture = Fixture::new();
        let terminal = fixture.get_key(reenrolled);
        fixture.run_bank_action(VICTIM, BankAction::RevokeTerminal { terminal });
        fixture.run_bank_action(VICTIM, fixture.create_enrolment(early, VICTIM));
        fixture.time = theft_time;
        for (key, bank) in [(reenrolled, VICTIM), (late, VICTIM), (("terminal", 0, 10), 0)] {
            assert_eq!(fixture.run_bank_action(bank, fixture.create_enrolment(key, bank)), Applied);
        }
        fixture.ledger =
            restore_ledger(&fixture.cluster.genesis, encode_ledger(&fixture.ledger)).unwrap();

        let mut replacement = fixture.cluster.create_key_replacement(VICTIM, 1);
        replacement.admin.as_mut().unwrap().revoke_terminals_from = revoke_terminals_from;
        assert_eq!(replace_keys(&mut fixture, replacement), Applied);
        let is_active = |key| fixture.ledger.get_bank(&fixture.get_key(key)).is_some();
        assert_eq!(keys.map(is_active), expected);
        let others = [("admin", VICTIM, 0), ("admin", VICTIM, 1), ("terminal", 0, 10)];
        assert_eq!(others.map(is_active), [false, true, true]);
    }
}

#[test]
fn approvals_of_a_retired_admin_key_do_not_count() {
    let mut fixture = Fixture::new();
    let replacement = fixture.cluster.create_key_replacement(VICTIM, 1);
    assert_eq!(replace_keys(&mut fixture, replacement), Applied);
    for (index, expected) in [(0, Rejected(InsufficientApprovals)), (1, Applied)] {
        let admins = [(0, 0), (1, 0), (VICTIM, index)]
            .map(|(bank, index)| fixture.cluster.create_signer("admin", bank, index));
        let action = ConsortiumAction::PinReplication(None);
        let operation = fixture.cluster.approve_action(action, 0, admins);
        assert_eq!(fixture.run_operation(("admin", 0, 0), operation), expected);
    }
}

#[test]
fn replacement_cannot_be_undone_or_use_a_known_key() {
    let mut fixture = Fixture::new();
    let cluster = fixture.cluster.clone();
    assert_eq!(replace_keys(&mut fixture, cluster.create_key_replacement(VICTIM, 1)), Applied);
    let create_replacement = |old_index, (role, bank, index): KeyName| {
        let old_key = cluster.create_signer("admin", VICTIM, old_index).get_public_key();
        let (signer, cluster_id) =
            (cluster.create_signer(role, bank, index), cluster.committee.cluster_id);
        let admin_key =
            NewKey::sign(&*signer, &cluster_id, BankId(VICTIM), KeyRole::Admin, old_key).unwrap();
        let admin = Some(NewAdminKey { admin_key, revoke_terminals_from: 0 });
        KeyReplacement { bank: BankId(VICTIM), admin, replica: None }
    };
    let members = fixture.commit_requests(&[]).participants;
    for (replacement, expected) in [
        (create_replacement(0, ("admin", VICTIM, 7)), InvalidArgument),
        (create_replacement(1, ("admin", VICTIM, 0)), AlreadyExists),
        (create_replacement(1, ("signing", VICTIM, 0)), AlreadyExists),
        (create_replacement(1, ("transport", 0, 0)), AlreadyExists),
        (create_replacement(1, ("terminal", VICTIM, 0)), AlreadyExists),
        (KeyReplacement { bank: BankId(VICTIM), admin: None, replica: None }, InvalidArgument),
        (cluster.create_key_replacement(BANK_COUNT, 1), InvalidArgument),
    ] {
        assert_eq!(replace_keys(&mut fixture, replacement), Rejected(expected));
        assert_eq!(fixture.commit_requests(&[]).participants, members);
    }
    assert_eq!(fixture.run_transfer((VICTIM, 0), (0, 0), 1), Settled);
}

#[test]
fn rollback_undoes_every_change_of_a_member() {
    let mut fixture = Fixture::new();
    let replacement = fixture.cluster.create_key_replacement(VICTIM, 1);
    let suspension = ConsortiumAction::SetSuspended { bank: BankId(1), is_suspended: true };
    let operations = [
        Operation::Bank(fixture.create_enrolment(("terminal", VICTIM, 10), VICTIM).into()),
        create_address_change(1),
        create_proposal(&fixture, suspension),
        create_proposal(&fixture, ConsortiumAction::ReplaceKeys(replacement.into())),
    ];
    let requests: Vec<_> = (fixture.time..)
        .zip(operations)
        .map(|(time, operation)| fixture.sign_request(("admin", VICTIM, 0), time, operation))
        .collect();
    let initial = encode_ledger(&fixture.ledger);
    fixture.ledger.execute_block(1, fixture.time, requests.iter()).unwrap();
    fixture.ledger.roll_back();
    assert_eq!(encode_ledger(&fixture.ledger), initial);

    let execution = fixture.commit_requests(&requests);
    assert!(execution.entries.iter().map(|entry| entry.outcome).eq([Applied; 4]));
    fixture.ledger =
        restore_ledger(&fixture.cluster.genesis, encode_ledger(&fixture.ledger)).unwrap();
    assert_eq!(fixture.commit_requests(&[]).participants, execution.participants);
}

#[test]
fn suspended_bank_only_reads_and_restricts_until_it_is_reinstated() {
    let mut fixture = Fixture::new();
    let set_suspended =
        |is_suspended| ConsortiumAction::SetSuspended { bank: BankId(1), is_suspended };
    let set_frozen = |is_frozen| BankAction::SetFrozen { account: create_account(1, 5), is_frozen };
    assert_eq!(fixture.run_consortium_action(set_suspended(true)), Applied);
    for (from, to) in [((1, 0), (0, 0)), ((0, 0), (1, 0)), ((1, 0), (1, 1))] {
        assert_eq!(fixture.run_transfer(from, to, 1), Rejected(BankSuspended));
    }
    assert_eq!(fixture.run_transfer((0, 0), (2, 0), 1), Settled);
    assert_eq!(fixture.read_balance(1, 0), Outcome::Balance(1_000_000));
    for (action, expected) in [
        (fixture.create_enrolment(("terminal", 1, 10), 1), Rejected(BankSuspended)),
        (BankAction::RevokeTerminal { terminal: fixture.get_key(("terminal", 1, 1)) }, Applied),
        (set_frozen(true), Applied),
        (set_frozen(false), Rejected(BankSuspended)),
    ] {
        assert_eq!(fixture.run_bank_action(1, action), expected);
    }
    assert_eq!(fixture.run_consortium_action(set_suspended(false)), Applied);
    assert_eq!(fixture.run_transfer((1, 0), (0, 0), 1), Settled);
}

#[test]
fn suspension_of_every_bank_can_end() {
    let mut fixture = Fixture::new();
    for is_suspended in [true, false] {
        for bank in 0..BANK_COUNT {
            let action = ConsortiumAction::SetSuspended { bank: BankId(bank), is_suspended };
            assert_eq!(fixture.run_consortium_action(action), Applied);
        }
    }
    assert_eq!(fixture.run_transfer((1, 0), (0, 0), 1), Settled);
}

#[test]
fn address_changes_are_validated_and_limited_for_each_admin_key() {
    let mut fixture = Fixture::new();
    let mut set_port =
        |port| fixture.run_operation(("admin", VICTIM, 0), create_address_change(port));
    assert_eq!([0, 65_536].map(&mut set_port), [Rejected(InvalidArgument); 2]);
    assert!((1..=MAX_ADDRESS_CHANGES).all(|port| set_port(port) == Applied));
    assert_eq!([MAX_ADDRESS_CHANGES, 99].map(set_port), [Applied, Rejected(LimitReached)]);
    let replacement = fixture.cluster.create_key_replacement(VICTIM, 1);
    assert_eq!(replace_keys(&mut fixture, replacement), Applied);
    for (key, expected) in
        [(("terminal", VICTIM, 0), Rejected(NotAuthorized)), (("admin", VICTIM, 1), Applied)]
    {
        assert_eq!(fixture.run_operation(key, create_address_change(99)), expected);
    }
}

#[test]
fn replacement_that_would_cost_the_quorum_waits_until_the_earlier_new_key_is_active() {
    let mut fixture = Fixture::new();
    let cluster = fixture.cluster.clone();
    let replace_replica_keys = |fixture: &mut Fixture, bank, index| {
        let replacement = cluster.create_key_replacement(bank, index);
        replace_keys(fixture, KeyReplacement { admin: None, ..replacement })
    };
    // Keys that never became active can be replaced, and so can any admin key.
    assert_eq!([1, 2].map(|index| replace_replica_keys(&mut fixture, 2, index)), [Applied; 2]);
    let admin_replacement =
        KeyReplacement { replica: None, ..cluster.create_key_replacement(VICTIM, 1) };
    assert_eq!(replace_keys(&mut fixture, admin_replacement), Applied);
    assert_eq!(replace_replica_keys(&mut fixture, VICTIM, 1), Rejected(TooManyKeyChanges));

    let members = fixture.commit_requests(&[]).participants;
    let signing_keys = members.nodes.values().map(|node| node.signing_key);
    fixture.ledger.set_active_keys(signing_keys.collect());
    assert_eq!(replace_replica_keys(&mut fixture, 1, 1), Applied);
}

#[test]
fn suspended_member_that_never_starts_blocks_no_other_replacement() {
    let mut fixture = Fixture::new();
    let replace_replica_keys = |fixture: &mut Fixture, bank| {
        let replacement = fixture.cluster.create_key_replacement(bank, 1);
        replace_keys(fixture, KeyReplacement { admin: None, ..replacement })
    };
    assert_eq!(replace_replica_keys(&mut fixture, 2), Applied);
    assert_eq!(replace_replica_keys(&mut fixture, 1), Rejected(TooManyKeyChanges));
    let suspension = ConsortiumAction::SetSuspended { bank: BankId(2), is_suspended: true };
    assert_eq!(fixture.run_consortium_action(suspension), Applied);
    // One epoch still retires at most f keys.
    assert_eq!(replace_replica_keys(&mut fixture, 1), Rejected(TooManyKeyChanges));
    let identity = fixture.commit_requests(&[]).participants.find_identity(2).unwrap();
    let members = vec![MemberChange::Update { bank: BankId(2), identity, lane_position: 1 }];
    let change = KeyChange { number: 1, closed_day_count: 0, members };
    let header = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
    fixture.ledger.set_committee(&fixture.cluster.committee.create_successor(&header, &change));
    assert_eq!(replace_replica_keys(&mut fixture, 1), Applied);
}
