//! The tips that a leader proposes, and their age.

use super::*;

#[test]
fn tip_keeps_its_age_until_it_executes() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let batch = fixture.create_batch(1, Tip::default());
    let cut = create_cut(batch.id);
    fixture.store_batch(&batch);
    assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), None);
    fixture.receive_ack(2, batch.id);
    let certified_at = Some(fixture.now);
    fixture.run_iteration(SECOND);
    fixture.mempool.record_proposed(fixture.now, &create_cut(BatchId { position: 99, ..batch.id }));
    assert_eq!(fixture.mempool.get_oldest_unproposed_at(), certified_at);
    assert!(fixture.mempool.has_unproposed_payload(&cut.tips));
    fixture.mempool.record_proposed(fixture.now, &cut);
    assert_eq!(fixture.mempool.get_oldest_unproposed_at(), None);
    assert!(!fixture.mempool.has_unproposed_payload(&cut.tips));
    fixture.mempool.forget_void_cuts(&[], &[]);
    assert!(fixture.mempool.has_unproposed_payload(&cut.tips));
    assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), certified_at);
    fixture.mempool.record_committed(&cut);
    assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), None);
    let stale_cut = Cut { tips: vec![Tip::default(); 4], ..Cut::default() };
    assert!(fixture.mempool.omits_tip_due_before(&stale_cut, fixture.now));
    fixture.mempool.forget_void_cuts(&[], &[]);
    assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), certified_at);
    fixture.advance_lane(1, batch.id.get_tip(), false);
    assert_eq!(fixture.mempool.get_oldest_uncommitted_at(), None);
    assert!(!fixture.mempool.omits_tip_due_before(&stale_cut, fixture.now));
}

#[test]
fn payload_but_no_heartbeat_waits_until_a_live_proposal_covers_it() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let keyring = fixture.keys.create_keyring(1);
    let heartbeat = Arc::new(Batch::sign(&keyring, Tip::default(), 0, Vec::new(), Vec::new()));
    let batch = fixture.create_batch(1, heartbeat.id.get_tip());
    for stored in [&heartbeat, &batch] {
        fixture.store_batch(stored);
        fixture.receive_ack(2, stored.id);
        fixture.run_iteration(7 * MILLISECOND);
    }
    let cut = create_cut(batch.id);
    let certified_at = Some(fixture.now - 7 * MILLISECOND);
    assert_eq!(fixture.mempool.get_oldest_unproposed_at(), certified_at);
    for _ in 0..2 {
        fixture.mempool.record_proposed(fixture.now, &cut);
        fixture.mempool.forget_void_cuts(&[&cut], &[]);
        assert_eq!(fixture.mempool.get_oldest_unproposed_at(), None);
    }
    fixture.run_iteration(SECOND);
    // A void proposal does not excuse the real one.
    fixture.mempool.forget_void_cuts(&[], &[]);
    assert_eq!(fixture.mempool.get_oldest_unproposed_at(), certified_at);
}

#[test]
fn delayed_lane_waits_one_fetch_after_certification() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let link = LinkMeasurement {
        is_connected: true,
        round_trip_us: 100 * MILLISECOND,
        ..Default::default()
    };
    fixture
        .mempool
        .set_environment(&Environment { links: vec![link; 4], ..Environment::default() });
    fixture.mempool.set_configuration(&EpochConfiguration {
        delayed_lanes: vec![1],
        ..create_configuration(4)
    });
    let batch = fixture.create_batch(1, Tip::default());
    fixture.store_batch(&batch);
    (2..4).for_each(|peer| fixture.receive_ack(peer, batch.id));
    let mut get_tip = |delay| {
        fixture.mempool.get_proposal_tips(fixture.now + delay, TipMode::Optimistic, false)[1]
    };
    assert_eq!(get_tip(90 * MILLISECOND), Tip::default());
    assert_eq!(get_tip(110 * MILLISECOND), batch.id.get_tip());
}

fn create_environment(round_trip_us: Micros) -> Environment {
    let link = LinkMeasurement { is_connected: true, round_trip_us, ..Default::default() };
    Environment { links: vec![link; 4], ..Environment::default() }
}

#[test]
fn proposal_is_at_most_one_round_trip_ahead_of_the_certified_tip() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool.set_environment(&create_environment(200 * MILLISECOND));
    let mut ids = Vec::<BatchId>::new();
    for _ in 0..3 {
        let parent = ids.last().map_or(Tip::default(), BatchId::get_tip);
        let batch = fixture.create_batch(1, parent);
        fixture.now += 130 * MILLISECOND;
        fixture.store_batch(&batch);
        ids.push(batch.id);
    }
    let get_tip = |fixture: &mut Fixture| {
        fixture.mempool.get_proposal_tips(fixture.now, TipMode::Optimistic, false)[1]
    };
    assert_eq!(get_tip(&mut fixture), ids[1].get_tip());
    fixture.receive_ack(2, ids[0]);
    assert_eq!(get_tip(&mut fixture), ids[2].get_tip());
}

#[test]
fn round_names_an_older_own_tip_as_the_load_rises() {
    for (egress_permille, egress_queue_us, expected_counts) in
        [(0, 0, [1, 1, 1]), (800, 0, [0, 1, 1]), (0, SECOND, [0, 0, 1])]
    {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let environment = Environment {
            egress_permille,
            egress_queue_us,
            ..create_environment(100 * MILLISECOND)
        };
        (0..32).for_each(|_| fixture.mempool.set_environment(&environment));
        fixture.mempool.set_producing(fixture.now, true);
        let id = fixture.run_iteration(0).sealed[0].id;
        let count_own_tips = |fixture: &mut Fixture| {
            let tips = fixture.mempool.seal_round(fixture.now, false, |_| 0);
            tips.iter().filter(|&&tip| tip == id).count()
        };
        let sealed_count = count_own_tips(&mut fixture);
        fixture.mempool.handle_batch_synced(fixture.now, id);
        fixture.run_iteration(60 * MILLISECOND);
        let disseminated_count = count_own_tips(&mut fixture);
        (1..3).for_each(|acker| fixture.receive_ack(acker, id));
        let counts = [sealed_count, disseminated_count, count_own_tips(&mut fixture)];
        assert_eq!(counts, expected_counts, "{environment:?}");
    }
}

#[test]
fn backlog_of_an_outage_is_proposed_as_it_becomes_certified() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let first = fixture.create_batch(1, Tip::default());
    let second = fixture.create_batch(1, first.id.get_tip());
    let get_tip = |fixture: &mut Fixture| {
        fixture.mempool.get_proposal_tips(fixture.now, TipMode::Optimistic, false)[1]
    };
    fixture.store_batch(&first);
    fixture.store_batch(&second);
    assert_eq!(get_tip(&mut fixture), second.id.get_tip());
    fixture.run_iteration(SECOND);
    assert_eq!(get_tip(&mut fixture), Tip::default());
    for batch in [first, second] {
        fixture.receive_ack(2, batch.id);
        assert_eq!(get_tip(&mut fixture), batch.id.get_tip());
    }
}
