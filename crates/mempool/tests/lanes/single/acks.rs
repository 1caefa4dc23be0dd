//! When a batch is acked, and what the acks of peers allow.

use super::*;
use wulan_types::BankId;

#[test]
fn ack_waits_for_sync_and_verification_of_all_ancestors() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let parent = fixture.create_batch(1, Tip::default());
    let child = fixture.create_batch(1, parent.id.get_tip());
    fixture.mempool.handle_batch(fixture.now, 1.into(), child.clone());
    assert_eq!(fixture.run_iteration(0).persisted, []);
    fixture.mempool.handle_batch(fixture.now, 1.into(), parent.clone());
    assert_eq!(fixture.run_iteration(0).persisted, [parent.id, child.id]);
    fixture.mempool.handle_batch_verified(fixture.now, child.id, true);
    fixture.mempool.handle_batch_synced(fixture.now, child.id);
    assert_eq!(fixture.run_iteration(0).acked, []);
    assert!(!fixture.can_vote(&create_cut(child.id)));
    fixture.mempool.handle_batch_verified(fixture.now, parent.id, true);
    assert_eq!(fixture.run_iteration(SECOND).acked, []);
    // The vote's own record follows both batches in the log.
    assert!(fixture.can_vote(&create_cut(child.id)));
    fixture.mempool.handle_batch_synced(fixture.now, parent.id);
    assert_eq!(fixture.run_iteration(10 * MILLISECOND).acked, [parent.id, child.id]);
    assert!(fixture.can_vote(&create_cut(child.id)));
}

#[test]
fn stalled_lane_repeats_its_acks() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let parent = fixture.create_batch(1, Tip::default());
    let child = fixture.create_batch(1, parent.id.get_tip());
    fixture.store_batch(&parent);
    fixture.store_batch(&child);
    let delay = fixture.mempool.get_deadline().unwrap() - fixture.now;
    assert_eq!(fixture.run_iteration(delay).acked, [parent.id, child.id]);
    fixture.mempool.handle_connected(fixture.now, 2);
    assert_eq!(fixture.run_iteration(0).acked, [parent.id, child.id]);
}

/// Any of them may be a tip that only one replica saw certified.
#[test]
fn stalled_lane_repeats_the_acks_of_a_long_chain_in_turn() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let (mut parent, mut unrepeated_ids) = (Tip::default(), Vec::new());
    for _ in 0..30 {
        let batch = fixture.create_batch(1, parent);
        fixture.store_batch(&batch);
        parent = batch.id.get_tip();
        unrepeated_ids.push(batch.id);
    }
    for _ in 0..3 {
        let delay = fixture.mempool.get_deadline().unwrap() - fixture.now;
        let acked_ids = fixture.run_iteration(delay).acked;
        unrepeated_ids.retain(|id| !acked_ids.contains(id));
    }
    assert_eq!(unrepeated_ids, []);
}

#[test]
fn repeated_acks_of_one_peer_count_once_and_only_for_their_fork() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let (first, second) =
        (fixture.create_batch(1, Tip::default()), fixture.create_batch(1, Tip::default()));
    for from in [2, 2, 0, 4, ReplicaId::MAX] {
        fixture.receive_ack(from, first.id);
    }
    fixture.receive_ack(3, second.id);
    assert_eq!(fixture.run_iteration(SECOND).fetched, []);
    fixture.receive_ack(3, first.id);
    let fetched = fixture.run_iteration(SECOND).fetched;
    assert!(!fetched.is_empty() && fetched.iter().all(|range| range.tip == first.id));
    assert!(fixture.can_vote(&Cut::default()));
    assert!(!fixture.can_vote(&Cut { tips: vec![Tip::default()], ..Cut::default() }));
}

#[test]
fn vote_waits_for_the_own_copy_of_a_weakly_certified_batch() {
    for is_forced in [false, true] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let batch = fixture.create_batch(1, Tip::default());
        let cut = create_cut(batch.id);
        match is_forced {
            true => fixture.mempool.mark_cut_weakly_certified(fixture.now, &cut),
            false => (2..4).for_each(|from| fixture.receive_ack(from, batch.id)),
        }
        assert!(!fixture.can_vote(&cut));
        assert_eq!(fixture.run_iteration(SECOND).fetched[0].tip, batch.id);
        fixture.mempool.handle_batch(fixture.now, 2.into(), batch.clone());
        assert!(!fixture.can_vote(&cut));
        let outputs = fixture.run_iteration(0);
        assert_eq!((outputs.verified, outputs.persisted), (vec![], vec![batch.id]));
        assert!(fixture.can_vote(&cut));
    }
}

#[test]
fn acks_end_with_the_incarnation_of_their_sender() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let (stored, lost) =
        (fixture.create_batch(1, Tip::default()), fixture.create_batch(2, Tip::default()));
    fixture.store_batch(&stored);
    for (from, id) in [(3, stored.id), (3, lost.id), (1, lost.id)] {
        fixture.receive_ack(from, id);
    }
    assert!(fixture.mempool.get_oldest_uncommitted_at().is_some());
    fixture.advance_lane(3, Tip { position: 1 << SEQUENCE_BITS, ..Tip::default() }, false);
    // These were in flight when member 3 lost its disk.
    fixture.receive_ack(3, stored.id);
    fixture.receive_ack(3, lost.id);
    assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), None);
    assert_eq!(fixture.run_iteration(SECOND).fetched, []);
    fixture.receive_ack_of_author(Author { incarnation: 1, ..3.into() }, stored.id);
    assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), Some(fixture.now));
}

#[test]
fn ack_without_weak_certification_waits_for_the_sync_of_its_full_form() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let (keyring, requests) = (fixture.keys.create_keyring(1), vec![fixture.create_request()]);
    let full = Arc::new(Batch::sign_coded(&keyring, Tip::default(), 0, Vec::new(), requests));
    fixture.mempool.handle_batch(
        fixture.now,
        1.into(),
        Arc::new(full.create_compact_form().unwrap()),
    );
    let outputs = fixture.run_iteration(0);
    assert_eq!((outputs.persisted, outputs.verified), (vec![full.id], vec![]));
    fixture.mempool.handle_batch(fixture.now, 1.into(), full.clone());
    let outputs = fixture.run_iteration(0);
    assert_eq!((outputs.persisted, outputs.verified), (vec![full.id], vec![full.id]));
    fixture.mempool.handle_batch_verified(fixture.now, full.id, true);
    for expected in [vec![], vec![full.id]] {
        fixture.mempool.handle_batch_synced(fixture.now, full.id);
        assert_eq!(fixture.run_iteration(10 * MILLISECOND).acked, expected);
    }
}

#[test]
fn closed_lane_is_not_acked_and_resumes_in_its_next_incarnation() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let start = Tip { position: 1 << 40, digest: Digest::default() };
    let first = fixture.create_batch(1, start);
    let second = fixture.create_batch(1, first.id.get_tip());
    // The first batch arrives before this replica has executed the jump.
    assert_eq!(fixture.store_batch(&first).acked, []);
    fixture.advance_lane(1, start, true);
    assert_eq!(fixture.store_batch(&second).persisted, []);
    assert_eq!(
        fixture.mempool.get_proposal_tips(fixture.now, TipMode::Optimistic, false)[1],
        Tip::default()
    );
    fixture.advance_lane(1, start, false);
    assert_eq!(fixture.run_iteration(0).persisted, [first.id, second.id]);
    assert!(fixture.mempool.holds_batch(&second.id));
}

#[test]
fn child_of_an_invalid_fork_is_acked_only_after_the_block_that_replaces_the_fork_is_synced() {
    for is_child_synced in [true, false] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let (fork, invalid) =
            (fixture.create_batch(1, Tip::default()), fixture.create_batch(1, Tip::default()));
        let child = fixture.create_batch(1, invalid.id.get_tip());
        for batch in [&invalid, &child] {
            fixture.mempool.handle_batch(fixture.now, 1.into(), batch.clone());
        }
        fixture.run_iteration(0);
        fixture.mempool.handle_batch_verified(fixture.now, invalid.id, false);
        fixture.mempool.handle_batch_verified(fixture.now, child.id, true);
        if is_child_synced {
            fixture.mempool.handle_batch_synced(fixture.now, child.id);
        }
        fixture.advance_lane(1, fork.id.get_tip(), false);
        if !is_child_synced {
            fixture.mempool.handle_batch_synced(fixture.now, child.id);
        }
        // The new record follows the block's in the log.
        let outputs = fixture.run_iteration(SECOND);
        assert_eq!((outputs.acked, outputs.persisted), (vec![], vec![child.id]));
        fixture.mempool.handle_batch_synced(fixture.now, child.id);
        assert!(fixture.run_iteration(SECOND).acked.contains(&child.id));
    }
}

#[test]
fn approvals_count_against_the_request_rate_of_a_lane() {
    let config = MempoolConfig { cluster_requests_per_s: 4_000, ..MempoolConfig::default() };
    let mut fixture = Fixture::new(config);
    let action = ConsortiumAction::SetDebitCap { bank: BankId(0), cap: None };
    let approval = Approval { key: Default::default(), signature: Default::default() };
    let operation = Operation::Consortium(Box::new(ConsortiumRequest {
        proposal: ConsortiumProposal { created_at: None, action, nonce: 0, expires_at: 0 },
        approvals: vec![approval; 19],
    }));
    let (signer, mut tip) = (fixture.keys.create_signer("admin", 1, 0), Tip::default());
    for created_at in 0..10 {
        let request =
            Request::sign(&*signer, &Digest::default(), created_at, operation.clone(), &[]);
        let batch = Batch::sign(
            &fixture.keys.create_keyring(1),
            tip,
            0,
            Vec::new(),
            vec![request.unwrap(); 50],
        );
        tip = batch.id.get_tip();
        fixture.mempool.handle_batch(fixture.now, 1.into(), Arc::new(batch));
    }
    // Each batch has a second's worth of signatures, and the burst is one second.
    assert_eq!(fixture.run_iteration(0).verified.len(), 2);
}

#[test]
fn acks_of_later_incarnations_count_before_the_first_block_after_a_start() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let mut progress = [LaneProgress::default(); 4];
    progress[2].executed.position = 1 << SEQUENCE_BITS;
    fixture.mempool =
        Mempool::new(fixture.keys.create_keyring(0), MempoolConfig::default(), &progress);
    let batch = fixture.create_batch(1, Tip::default());
    fixture.receive_ack(1, batch.id);
    fixture.receive_ack_of_author(Author { incarnation: 0, ..2.into() }, batch.id);
    assert_eq!(fixture.mempool.get_availability(&batch.id), Availability::Unknown);
    fixture.receive_ack_of_author(Author { incarnation: 1, ..2.into() }, batch.id);
    assert_eq!(fixture.mempool.get_availability(&batch.id), Availability::WeaklyCertified);
}

#[test]
fn batch_with_an_oversized_operation_gets_no_record_ack_or_vote() {
    for (approval_count, is_accepted) in [(4, true), (1_300, false)] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let (keys, action) = (&fixture.keys, ConsortiumAction::PinReplication(None));
        let admin = keys.create_signer("admin", 0, 0);
        let operation = keys.approve_action(action, 0, vec![admin.clone(); approval_count]);
        let request = Request::sign(&*admin, &keys.committee.cluster_id, 1, operation, &[]);
        let requests = vec![request.unwrap()];
        let batch =
            Arc::new(Batch::sign(&keys.create_keyring(1), Tip::default(), 0, Vec::new(), requests));
        fixture.mempool.handle_batch(fixture.now, 1.into(), batch.clone());
        assert_eq!(fixture.run_iteration(0).persisted.contains(&batch.id), is_accepted);
        assert_eq!(fixture.store_batch(&batch).acked.contains(&batch.id), is_accepted);
        let cut = create_cut(batch.id);
        fixture.mempool.record_proposed(fixture.now, &cut);
        fixture.can_vote(&cut);
        fixture.run_iteration(SECOND);
        assert_eq!(fixture.can_vote(&cut), is_accepted);
        // A correct member has acked it before the limit applied there.
        fixture.receive_ack(2, batch.id);
        fixture.run_iteration(0);
        assert!(fixture.can_vote(&cut));
    }
}

/// Returns the acks that `member` sends to replica 0 once it has stored `batch`.
fn create_tagged_ack(member: ReplicaId, batch: &Arc<Batch>) -> Message {
    let mut acker = Fixture::new(MempoolConfig::default());
    acker.mempool = Mempool::new(acker.keys.create_keyring(member), MempoolConfig::default(), &[]);
    let message = acker.store_batch(batch).acks_to_first.remove(0);
    assert!(
        message.contains_ack(&batch.id)
            && matches!(&message, Message::Acks { acks, .. } if acks.is_empty())
    );
    message
}

#[test]
fn tags_wait_for_their_digest_and_count_for_no_other_fork() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let [acked, fork] = [(); 2].map(|()| fixture.create_batch(1, Tip::default()));
    fixture.store_batch(&fork);
    for (member, expected) in [(2, vec![]), (3, vec![1])] {
        fixture.mempool.handle_message(
            fixture.now,
            member.into(),
            create_tagged_ack(member, &acked),
        );
        assert_eq!(fixture.run_iteration(10 * MILLISECOND).unresolved_lanes, expected);
    }
    let get_certified_tip = |fixture: &mut Fixture| {
        fixture.mempool.get_proposal_tips(fixture.now, TipMode::Certified, false)[1]
    };
    assert_eq!(get_certified_tip(&mut fixture), Tip::default());
    fixture.receive_ack(1, acked.id);
    assert!(fixture.run_iteration(SECOND).unresolved_lanes.is_empty());
    assert_eq!(get_certified_tip(&mut fixture), acked.id.get_tip());
}
