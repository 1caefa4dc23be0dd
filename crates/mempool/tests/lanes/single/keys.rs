//! A lane whose signing key is replaced while the old key's link is still open.

use wulan_types::{BlockHeader, KeyChange, Keyring, MemberChange, ProtocolKind};

use super::*;

/// Executes a replacement of lane 1's key, which restarts the lane at `start`.
fn replace_key(fixture: &mut Fixture, start: Tip) -> Keyring {
    let (signer, digest) = (fixture.keys.create_signer("signing", 1, 1), Digest::default());
    let mut identity = fixture.keys.genesis.list_identities().remove(1);
    identity.signing_key = signer.get_public_key();
    let members = vec![MemberChange::Update { bank: 1, identity, lane_position: start.position }];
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
    fixture.advance_lane(1, start, false);
    Keyring { signer, ..fixture.keys.create_keyring(1) }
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
        let keyring = replace_key(&mut fixture, start);
        let forged = fixture.create_batch(1, start);
        let outputs = fixture.store_batch(&forged);
        assert_eq!((outputs.persisted, outputs.acked), (vec![], vec![]));

        let requests = vec![fixture.create_request()];
        let genuine = Arc::new(Batch::sign(&keyring, start, 0, Vec::new(), requests));
        assert_eq!(fixture.store_batch(&genuine).acked, [genuine.id]);
    }
}
