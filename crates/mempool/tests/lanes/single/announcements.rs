//! Announcements: 2 make a batch available, and 3 certify it.

use wulan_mempool::TaggedAcks;

use super::shards::create_forms;
use super::*;

/// Returns a fixture under the latest rules, and the generation digest of its announcements.
fn create_fixture() -> (Fixture, u64) {
    let [mut fixture, mut probe] = [(); 2].map(|()| {
        let mut fixture = Fixture::new(MempoolConfig::default());
        fixture.mempool.set_configuration(&create_configuration(4));
        fixture
    });
    fixture.run_iteration(0);
    let batch = probe.create_batch(1, Tip::default());
    probe.receive_ack(2, batch.id);
    probe.store_batch(&batch);
    let digest = probe.run_iteration(SECOND).generation_digest;
    (fixture, digest.expect("a quorum has acked the batch"))
}

impl Fixture {
    fn receive_announcement(&mut self, from: ReplicaId, id: BatchId, generation_digest: u64) {
        let mut tags = TaggedAcks::default();
        tags.push_ack(&id);
        let message = Message::Announcements { tags, incarnation: 0, generation_digest };
        self.mempool.handle_message(self.now, from.into(), message);
    }

    /// Lists the peers that are told of `id` within `duration`.
    fn list_announced_peers(&mut self, id: BatchId, duration: Micros) -> Vec<ReplicaId> {
        let announcements = self.run_iteration(duration).announcements.into_iter();
        let matching = announcements
            .filter(|(_, tags)| tags.list_tags().any(|tag| tag.matches_digest(&id.digest)));
        matching.map(|(peer, _)| peer).collect()
    }

    fn get_proposal_tip(&mut self, must_be_available: bool) -> Tip {
        self.mempool.get_proposal_tips(self.now, TipMode::Optimistic, must_be_available)[1]
    }
}

#[test]
fn f_plus_one_announcements_permit_a_vote_without_the_batch() {
    let (mut fixture, digest) = create_fixture();
    let batch = fixture.create_batch(1, Tip::default());
    let cut = create_cut(batch.id);
    assert!(!fixture.can_vote(&cut));
    fixture.receive_announcement(2, batch.id, digest);
    fixture.receive_announcement(2, batch.id, digest);
    fixture.receive_announcement(3, batch.id, digest + 1);
    assert!(!fixture.can_vote(&cut));
    fixture.receive_announcement(3, batch.id, digest);
    assert!(fixture.can_vote(&cut));
    assert_eq!(fixture.list_announced_peers(batch.id, 50 * MILLISECOND), [1, 2, 3]);
}

#[test]
fn only_a_quorum_of_announcements_or_all_acks_start_the_censorship_timer() {
    for has_all_acks in [false, true] {
        let (mut fixture, digest) = create_fixture();
        let share = create_forms(&fixture, Tip::default()).swap_remove(0);
        fixture.receive_ack(2, share.id);
        fixture.store_batch(&share);
        fixture.receive_announcement(2, share.id, digest);
        assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), None);
        assert_eq!(fixture.get_proposal_tip(true), Tip::default());
        match has_all_acks {
            true => fixture.receive_ack(3, share.id),
            false => fixture.receive_announcement(3, share.id, digest),
        }
        assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), Some(fixture.now));
        assert_eq!(fixture.get_proposal_tip(true), share.id.get_tip());
    }
}

#[test]
fn leader_stops_proposing_a_lane_whose_acks_only_it_gets() {
    let (mut fixture, _) = create_fixture();
    let share = create_forms(&fixture, Tip::default()).swap_remove(0);
    fixture.receive_ack(2, share.id);
    fixture.store_batch(&share);
    assert_eq!(fixture.get_proposal_tip(false), share.id.get_tip());
    // While member 3 is silent, no voter lacks the batch.
    fixture.run_iteration(SECOND);
    assert_eq!(fixture.get_proposal_tip(false), share.id.get_tip());
    for _ in 0..100 {
        fixture.now += 100 * MILLISECOND;
        let status = Message::from_acks(Vec::new(), 0, LaneStatus::default());
        fixture.mempool.handle_message(fixture.now, 3.into(), status);
        fixture.run_iteration(0);
        assert_eq!(fixture.get_proposal_tip(false), Tip::default());
    }
}

#[test]
fn any_rejoin_voids_all_announcements() {
    let (mut fixture, digest) = create_fixture();
    let compact = create_forms(&fixture, Tip::default()).swap_remove(4);
    let cut = create_cut(compact.id);
    fixture.store_batch(&compact);
    (1..3).for_each(|peer| fixture.receive_announcement(peer, compact.id, digest));
    assert!(fixture.can_vote(&cut) && fixture.mempool.get_oldest_uncommitted_at().is_some());
    fixture.advance_lane(3, Tip { position: 1 << SEQUENCE_BITS, ..Tip::default() }, false);
    (1..3).for_each(|peer| fixture.receive_announcement(peer, compact.id, digest));
    assert!(!fixture.can_vote(&cut) && fixture.mempool.get_oldest_uncommitted_at().is_none());
    assert_eq!(fixture.list_announced_peers(compact.id, SECOND), [0; 0]);
}

#[test]
fn leader_gets_an_announcement_at_once_and_a_reconnected_peer_again() {
    let (mut fixture, _) = create_fixture();
    fixture.mempool.update_inputs(|inputs| inputs.leader = Some(3));
    let batch = fixture.create_batch(1, Tip::default());
    fixture.store_batch(&batch);
    fixture.receive_ack(2, batch.id);
    assert_eq!(fixture.list_announced_peers(batch.id, 10 * MILLISECOND), [3]);
    assert_eq!(fixture.list_announced_peers(batch.id, 40 * MILLISECOND), [1, 2, 3]);
    fixture.mempool.handle_connected(fixture.now, 2);
    assert_eq!(fixture.list_announced_peers(batch.id, 0), [2]);
}

#[test]
fn available_batch_is_decoded_only_if_it_stays_pending() {
    let (mut fixture, _) = create_fixture();
    let compact = create_forms(&fixture, Tip::default()).swap_remove(4);
    (2..4).for_each(|peer| fixture.receive_ack(peer, compact.id));
    fixture.store_batch(&compact);
    assert!(fixture.can_vote(&create_cut(compact.id)));
    // Each iteration asks the owner.
    assert_eq!(fixture.run_iteration(SECOND / 2).fetched.len(), 1);
    assert_eq!(fixture.run_iteration(SECOND).fetched.len(), 3);
}

#[test]
fn own_share_above_an_available_batch_permits_a_vote_but_no_ack() {
    let (mut fixture, _) = create_fixture();
    let compact = create_forms(&fixture, Tip::default()).swap_remove(4);
    let child = create_forms(&fixture, compact.id.get_tip()).swap_remove(0);
    fixture.store_batch(&compact);
    fixture.store_batch(&child);
    assert!(!fixture.can_vote(&create_cut(child.id)));
    (2..4).for_each(|peer| fixture.receive_ack(peer, compact.id));
    assert!(fixture.run_iteration(100 * MILLISECOND).acked.is_empty());
    assert!(fixture.can_vote(&create_cut(child.id)));
    fixture.advance_lane(3, Tip { position: 1 << SEQUENCE_BITS, ..Tip::default() }, false);
    assert!(!fixture.can_vote(&create_cut(child.id)));
}
