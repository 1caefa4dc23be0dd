//! A member whose keys are replaced while the old key's link is still open.

use super::*;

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
