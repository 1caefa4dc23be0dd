//! Fetching missing batches, and serving the fetches of peers.

use super::*;

fn corrupt_header_signature(batch: &Batch) -> Arc<Batch> {
    let mut bytes = batch.get_bytes().to_vec();
    // The header ends at byte 82, and its signature follows.
    bytes[90] ^= 1;
    Arc::new(Batch::decode(bytes.into()).expect("only the signature has changed"))
}

#[test]
fn next_cut_is_fetched_although_forks_fill_the_window() {
    let config = MempoolConfig { cluster_window_bytes: 4 << 20, ..MempoolConfig::default() };
    let mut fixture = Fixture::new(config);
    let keyring = fixture.keys.create_keyring(1);
    let requests = vec![fixture.create_request(); 900];
    for timestamp in 0..20 {
        let fork = Batch::sign(&keyring, Tip::default(), timestamp, Vec::new(), requests.clone());
        fixture.mempool.mark_cut_weakly_certified(fixture.now, &create_cut(fork.id));
        fixture.mempool.handle_batch(fixture.now, 1.into(), Arc::new(fork));
    }
    let parent = fixture.create_batch(1, Tip::default());
    let child = fixture.create_batch(1, parent.id.get_tip());
    let cut = create_cut(child.id);
    fixture.can_vote(&cut);
    fixture.mempool.require_cut(fixture.now, &cut);
    assert_eq!(fixture.run_iteration(SECOND).fetched, [], "the cut is not weakly certified");
    fixture.mempool.mark_cut_weakly_certified(fixture.now, &cut);
    assert_eq!(fixture.run_iteration(SECOND).fetched, [], "the window is full");
    fixture.mempool.mark_cut_weakly_certified(fixture.now, &cut);
    fixture.mempool.require_cut(fixture.now, &cut);
    assert_eq!(fixture.run_iteration(SECOND).fetched[0].tip, child.id);
    fixture.mempool.handle_batch(fixture.now, 2.into(), child.clone());
    fixture.mempool.handle_batch(fixture.now, 2.into(), parent.clone());
    assert_eq!(fixture.run_iteration(0).persisted, [parent.id, child.id]);
}

#[test]
fn proposal_cannot_plant_a_forged_batch_in_a_correct_lane() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let forged = corrupt_header_signature(&fixture.create_batch(1, Tip::default()));
    let unrequested = fixture.create_batch(2, Tip::default());
    assert!(!fixture.can_vote(&create_cut(forged.id)));
    fixture.mempool.handle_batch(fixture.now, 3.into(), forged);
    fixture.mempool.handle_batch(fixture.now, 3.into(), unrequested);
    assert_eq!(fixture.run_iteration(SECOND).persisted, []);
    assert_eq!(fixture.mempool.get_latest_header(1), None);
}

#[test]
fn committed_cut_fetches_its_fork_and_speculation_does_not() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let conflicting = fixture.create_batch(1, Tip::default());
    let parent = fixture.create_batch(1, Tip::default());
    let child = fixture.create_batch(1, parent.id.get_tip());
    let (cut, mut executed) = (create_cut(child.id), [Tip::default(); 4]);
    fixture.store_batch(&conflicting);
    assert_eq!(fixture.mempool.collect_batches(fixture.now, &cut, &executed, false), None);
    assert_eq!(fixture.run_iteration(SECOND).fetched, []);
    assert_eq!(fixture.mempool.collect_batches(fixture.now, &cut, &executed, true), None);
    assert_eq!(fixture.run_iteration(20 * MILLISECOND).fetched[0].tip, child.id);
    fixture.mempool.handle_batch(fixture.now, 2.into(), child.clone());
    assert!(fixture.mempool.holds_batch(&child.id) && !fixture.mempool.holds_batch(&parent.id));

    // The walk ends above the executed position, whatever the parent is.
    executed[1] = conflicting.id.get_tip();
    assert_eq!(
        fixture.mempool.collect_batches(fixture.now, &cut, &executed, false),
        Some(vec![child.clone()])
    );
    assert_eq!(fixture.run_iteration(0).persisted, [child.id]);
    fixture.mempool.insert_certified_batch(parent.clone());
    let chain = fixture.mempool.collect_batches(fixture.now, &cut, &[Tip::default(); 4], true);
    assert_eq!(chain, Some(vec![parent.clone(), child]));
    assert_eq!(fixture.run_iteration(0).persisted, [parent.id]);
}

#[test]
fn executed_batch_is_served_within_quota_until_retention_ends() {
    let mut fixture =
        Fixture::new(MempoolConfig { fetch_bytes_per_s: 10_000, ..MempoolConfig::default() });
    let batch = fixture.create_batch(1, Tip::default());
    fixture.store_batch(&batch);
    fixture.advance_lane(1, batch.id.get_tip(), false);
    (0..100).for_each(|_| fixture.fetch_batch(2, &batch));
    fixture.mempool.handle_message(fixture.now, 3.into(), create_fetch(batch.id));
    assert_eq!(fixture.run_iteration(4 * SECOND).sent, [batch.id; 6]);
    fixture.advance_lane(1, batch.id.get_tip(), false);
    fixture.mempool.handle_message(fixture.now, 3.into(), create_fetch(batch.id));
    assert_eq!(fixture.run_iteration(0).sent, []);
}

#[test]
fn batch_in_flight_is_not_served_again_until_it_counts_as_lost() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let batch = fixture.create_batch(1, Tip::default());
    fixture.store_batch(&batch);
    for expected_count in [1, 0, 1, 0, 1] {
        (0..5).for_each(|_| {
            fixture.mempool.handle_message(fixture.now, 2.into(), create_fetch(batch.id))
        });
        assert_eq!(fixture.run_iteration(30 * MILLISECOND).sent.len(), expected_count);
    }
}

#[test]
fn queueing_egress_passes_one_response_for_each_queueing_delay() {
    for (egress_queue_us, expected_count) in [(MILLISECOND, 2), (100 * MILLISECOND, 1)] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let parent = fixture.create_batch(1, Tip::default());
        let child = fixture.create_batch(1, parent.id.get_tip());
        fixture.mempool.set_environment(&Environment { egress_queue_us, ..Environment::default() });
        fixture.store_batch(&parent);
        fixture.store_batch(&child);
        fixture.mempool.handle_message(fixture.now, 2.into(), create_fetch(child.id));
        assert_eq!(fixture.run_iteration(0).sent.len(), expected_count);
    }
}

#[test]
fn many_fetching_peers_share_one_rate() {
    let count_served = |peer_count: ReplicaId| {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let config = MempoolConfig { fetch_bytes_per_s: 200_000, ..MempoolConfig::default() };
        fixture.keys = TestCluster::new(13);
        fixture.mempool = Mempool::new(fixture.keys.create_keyring(0), config, &[]);
        let batch = fixture.create_batch(1, Tip::default());
        fixture.store_batch(&batch);
        for peer in (1..=peer_count).cycle().take(5_000) {
            fixture.fetch_batch(peer, &batch);
        }
        fixture.run_iteration(0).sent.len()
    };
    let counts = [1, 3, 12].map(count_served);
    assert!(counts[1] == 3 * counts[0] && counts[2] < counts[1] * 5 / 4, "{counts:?}");
}

#[test]
fn executed_batch_outlasts_the_retention_until_its_block_is_certified() {
    let mut fixture =
        Fixture::new(MempoolConfig { retention_bytes: 0, ..MempoolConfig::default() });
    let first = fixture.create_batch(1, Tip::default());
    let second = fixture.create_batch(1, first.id.get_tip());
    fixture.mempool.update_inputs(|inputs| inputs.uncertified_block_count = 2);
    for batch in [&first, &second] {
        fixture.store_batch(batch);
        fixture.advance_lane(1, batch.id.get_tip(), false);
        fixture.run_iteration(60 * SECOND);
    }
    fixture.mempool.update_inputs(|inputs| inputs.uncertified_block_count = 3);
    for expected in [vec![second.id, first.id], vec![second.id], vec![]] {
        fixture.advance_lane(1, second.id.get_tip(), false);
        fixture.fetch_batch(3, &second);
        fixture.report_delivery(3, &first);
        assert_eq!(fixture.run_iteration(0).sent, expected);
    }
}

/// However many forged forks precede it, a second valid fork is either reported or not stored.
#[test]
fn forged_forks_do_not_hide_a_real_one() {
    for forged_count in [1, 1_000] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let mut forger = fixture.keys.create_keyring(2);
        forger.own_id = 1;
        let unconnected = Tip { position: 500, digest: Digest::default() };
        for timestamp in 0..=forged_count {
            let forged = Batch::sign(&forger, unconnected, timestamp, Vec::new(), Vec::new());
            fixture.mempool.handle_batch(fixture.now, 1.into(), Arc::new(forged));
        }
        let forks = [(); 2].map(|()| fixture.create_batch(1, Tip::default()));
        forks
            .iter()
            .for_each(|fork| fixture.mempool.handle_batch(fixture.now, 1.into(), fork.clone()));
        let is_stored = fixture.mempool.holds_batch(&forks[1].id);
        assert_eq!(is_stored, forged_count == 1);
        if !is_stored {
            // Another replica has acked the fork, and supplies it.
            fixture.receive_ack(2, forks[1].id);
            fixture.mempool.handle_batch(fixture.now, 2.into(), forks[1].clone());
        }
        let outputs = fixture.mempool.take_outputs();
        let mut evidence = outputs.iter().filter_map(|output| match output {
            Output::Evidence(evidence) => Some(evidence),
            _ => None,
        });
        assert!(evidence.next().unwrap().verify_conflict(&fixture.keys.committee));
    }
}

/// A header that was signed during a break-in can reach its owner through a proposal.
#[test]
fn fetched_batch_of_the_own_lane_leaves_only_if_it_is_valid() {
    for is_valid in [false, true] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        fixture.mempool.set_producing(fixture.now, true);
        let batch = fixture.create_batch(0, Tip::default());
        assert!(!fixture.can_vote(&create_cut(batch.id)));
        fixture.mempool.handle_batch(fixture.now, 3.into(), batch.clone());
        assert!(fixture.run_iteration(0).verified.contains(&batch.id));
        fixture.mempool.handle_batch_synced(fixture.now, batch.id);
        let is_sent = |fixture: &mut Fixture| {
            fixture.fetch_batch(2, &batch);
            fixture.mempool.set_producing(fixture.now, false);
            fixture.mempool.set_producing(fixture.now, true);
            fixture.run_iteration(10 * MILLISECOND).sent.contains(&batch.id)
        };
        assert!(!is_sent(&mut fixture));
        fixture.mempool.handle_batch_verified(fixture.now, batch.id, is_valid);
        assert_eq!(is_sent(&mut fixture), is_valid);
    }
}

/// Replicas that have executed a position vote for any tip there, which weakly certifies it here.
#[test]
fn weakly_certified_relay_is_evidence_only_with_a_valid_header() {
    for is_valid in [false, true] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let stored = fixture.create_batch(1, Tip::default());
        fixture.store_batch(&stored);
        let fork = fixture.create_batch(1, Tip::default());
        let fork = if is_valid { fork } else { corrupt_header_signature(&fork) };
        fixture.mempool.mark_cut_weakly_certified(fixture.now, &create_cut(fork.id));
        fixture.mempool.handle_batch(fixture.now, 3.into(), fork.clone());
        assert!(fixture.mempool.holds_batch(&fork.id));
        let outputs = fixture.mempool.take_outputs();
        assert_eq!(outputs.iter().any(|output| matches!(output, Output::Evidence(_))), is_valid);
    }
}

#[test]
fn fetch_that_was_scheduled_with_a_slow_disk_starts_soon_after_its_recovery() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool.set_environment(&Environment { sync_us: SECOND, ..Environment::default() });
    let batch = fixture.create_batch(1, Tip::default());
    fixture.mempool.mark_cut_weakly_certified(fixture.now, &create_cut(batch.id));
    assert_eq!(fixture.run_iteration(100 * MILLISECOND).fetched, []);
    fixture.mempool.set_environment(&Environment::default());
    fixture.run_iteration(100 * MILLISECOND);
    assert_eq!(fixture.run_iteration(100 * MILLISECOND).fetched[0].tip, batch.id);
}

#[test]
fn lagging_replica_leaves_missing_batches_to_catch_up() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let id = fixture.create_batch(1, Tip::default()).id;
    (1..4).for_each(|peer| fixture.receive_ack(peer, id));
    for is_catching_up in [true, false] {
        fixture.mempool.update_inputs(|inputs| inputs.is_catching_up = is_catching_up);
        assert_eq!(fixture.run_iteration(SECOND).fetched.is_empty(), is_catching_up);
    }
}
