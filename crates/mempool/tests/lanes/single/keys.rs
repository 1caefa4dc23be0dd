//! A member whose keys are replaced while the old key's link is still open.

use wulan_types::{BankId, BlockHeader, KeyChange, Keyring, MemberChange, ProtocolKind};

use super::*;

/// Executes a replacement of the key of `bank`, which restarts the lane at `start`.
fn replace_key(fixture: &mut Fixture, bank: ReplicaId, start: Tip) -> Keyring {
    let (signer, digest) = (fixture.keys.create_signer("signing", bank, 1), Digest::default());
    let mut identity = fixture.keys.genesis.list_identities().remove(bank.into());
    identity.signing_key = signer.get_public_key();
    let members =
        vec![MemberChange::Update { bank: BankId(bank), identity, lane_position: start.position }];
    let header = BlockHeader {
        height: 1,
        epoch: 0,
        slot: 1,
        protocol: ProtocolKind::Pbft,
        parent: digest,
        cut_digest: digest,
        ledger_time: 0,
        entry_count: 0,
        entries_root: digest,
        summary_digest: digest,
        decision_digest: None,
        ends_epoch: true,
    };
    let change = KeyChange { number: 1, closed_day_count: 0, members };
    fixture.mempool.set_committee(fixture.keys.committee.create_successor(&header, &change).into());
    fixture.advance_lane(bank.into(), start, false);
    Keyring { signer, ..fixture.keys.create_keyring(bank) }
}

#[test]
fn retired_key_cannot_occupy_the_first_position_of_the_new_key() {
    for earlier_fork_count in [0, 8] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let start = Tip { position: 1 << SEQUENCE_BITS, ..Tip::default() };
        for _ in 0..earlier_fork_count {
            let forged = fixture.create_batch(1, start);
            // Only a proposal makes a replica store a batch so far ahead.
            assert!(!fixture.can_vote(&create_cut(forged.id)));
            assert_eq!(fixture.store_batch(&forged).acked, []);
        }
        let keyring = replace_key(&mut fixture, 1, start);
        let forged = fixture.create_batch(1, start);
        let outputs = fixture.store_batch(&forged);
        assert_eq!((outputs.persisted, outputs.acked), (vec![], vec![]));

        let requests = vec![fixture.create_request()];
        let genuine = Arc::new(Batch::sign(&keyring, start, 0, Vec::new(), requests));
        assert_eq!(fixture.store_batch(&genuine).acked, [genuine.id]);
    }
}

#[test]
fn retired_key_acks_in_its_own_incarnation() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let batch = fixture.create_batch(1, Tip::default());
    fixture.store_batch(&batch);
    replace_key(&mut fixture, 0, Tip { position: 1 << SEQUENCE_BITS, ..Tip::default() });
    fixture.mempool.handle_connected(fixture.now, 2);
    let incarnation = fixture.mempool.take_outputs().into_iter().find_map(|output| match output {
        Output::Send { message: Message::Acks { incarnation, .. }, .. } => Some(incarnation),
        _ => None,
    });
    assert_eq!(incarnation, Some(0));
}

/// The lane keeps its incarnation if only the transport key is replaced.
#[test]
fn explicit_and_implicit_acks_end_with_the_transport_key_of_their_sender() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let batches = [1, 2].map(|lane| fixture.create_batch(lane, Tip::default()));
    let ack_batches = |fixture: &mut Fixture, key_generation| {
        let author = Author { key_generation, ..1.into() };
        fixture.mempool.handle_batch(fixture.now, author, batches[0].clone());
        fixture.receive_ack_of_author(author, batches[1].id);
        batches.each_ref().map(|batch| fixture.mempool.get_availability(&batch.id))
    };
    ack_batches(&mut fixture, 0);
    let mut keyring = fixture.keys.create_keyring(0);
    Arc::make_mut(&mut keyring.committee).transport_keys[1].1 = 1;
    fixture.mempool.raise_peer_keys(&keyring);
    batches.iter().for_each(|batch| fixture.receive_ack(3, batch.id));
    for key_generation in [0, 2] {
        assert_eq!(ack_batches(&mut fixture, key_generation), [Availability::Unknown; 2]);
    }
    assert_eq!(ack_batches(&mut fixture, 1), [Availability::WeaklyCertified; 2]);
}
