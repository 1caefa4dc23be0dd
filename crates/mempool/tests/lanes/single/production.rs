//! Sealing own batches, and forwarding requests.

use super::*;
use wulan_types::BankId;

#[test]
fn requests_without_a_backlog_do_not_wait_for_the_batch_interval() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool.set_producing(fixture.now, true);
    for gap in [[10 * MILLISECOND; 8], [MILLISECOND / 2; 8]].concat() {
        let request = fixture.create_request();
        fixture.mempool.submit_request(fixture.now, BankId(0), request).unwrap();
        assert_eq!(fixture.run_iteration(gap).sealed[0].requests.len(), 1);
    }
}

#[test]
fn own_batch_is_paced_and_leaves_only_after_its_sync() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let request = fixture.create_request();
    assert_eq!(
        fixture.mempool.submit_request(fixture.now, BankId(0), request.clone()),
        Err(Refusal::NotReady)
    );
    fixture.mempool.set_producing(fixture.now, true);
    fixture.mempool.submit_request(fixture.now, BankId(0), request.clone()).unwrap();
    let outputs = fixture.run_iteration(0);
    let id = outputs.sealed[0].id;
    assert_eq!((outputs.persisted, outputs.verified, outputs.sent), (vec![id], vec![], vec![]));
    fixture.mempool.handle_message(fixture.now, 1.into(), create_fetch(id));
    fixture.mempool.handle_connected(fixture.now, 1);
    fixture.mempool.submit_control(fixture.now, Control::Complaint { epoch: 0, leader: 1 });
    assert_eq!(fixture.run_iteration(MILLISECOND).sent, []);
    assert!(fixture.mempool.take_spreading_batches().is_empty());
    fixture.mempool.handle_batch_synced(fixture.now, id);
    let outputs = fixture.run_iteration(MILLISECOND);
    assert_eq!((outputs.sent, outputs.sealed.len()), (vec![id], 0));
    assert_eq!(fixture.run_iteration(3 * MILLISECOND).sealed[0].controls.len(), 1);
    for expected_ids in [vec![id], vec![]] {
        let batches = fixture.mempool.take_spreading_batches();
        assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch.id)), expected_ids);
    }
}

#[test]
fn full_disk_refuses_requests_and_forwards() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool.set_producing(fixture.now, true);
    fixture.mempool.set_environment(&Environment { is_disk_full: true, ..Environment::default() });
    let request = fixture.create_request();
    assert_eq!(
        fixture.mempool.submit_request(fixture.now, BankId(0), request.clone()),
        Err(Refusal::Busy)
    );
    fixture.mempool.handle_message(
        fixture.now,
        1.into(),
        Message::Forward { sequence_number: 0, requests: vec![request] },
    );
    assert_eq!(fixture.run_iteration(0).declined_count, 1);
}

#[test]
fn full_disk_seals_only_what_can_free_it() {
    use wulan_types::{ConsortiumAction, Control};
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool.set_producing(fixture.now, true);
    fixture.run_iteration(0);
    fixture.mempool.set_environment(&Environment { is_disk_full: true, ..Environment::default() });
    let signer = fixture.keys.create_signer("admin", 0, 0);
    let action = ConsortiumAction::SetRetention(Default::default());
    let operation = fixture.keys.approve_action(action, 0, [signer.clone()]);
    let proposal =
        Request::sign(&*signer, &fixture.keys.committee.cluster_id, 0, operation, &[]).unwrap();
    let get_position = |fixture: &mut Fixture, delay| {
        fixture.run_iteration(delay);
        fixture.mempool.get_own_tip().position
    };
    fixture.mempool.submit_control(fixture.now, Control::TerminalTime(1));
    assert_eq!([29 * SECOND, SECOND].map(|delay| get_position(&mut fixture, delay)), [1, 2]);
    fixture.mempool.submit_control(fixture.now, Control::ArchivedHeight(1));
    assert_eq!(get_position(&mut fixture, SECOND), 3);
    let results =
        [Mempool::submit_request, Mempool::submit_administration, Mempool::submit_administration]
            .map(|submit| submit(&mut fixture.mempool, fixture.now, BankId(0), proposal.clone()));
    assert_eq!(results, [Err(Refusal::Busy), Ok(()), Err(Refusal::Busy)]);
    assert_eq!([SECOND; 2].map(|delay| get_position(&mut fixture, delay)), [4, 4]);
}

#[test]
fn bank_over_its_quota_can_freeze_but_not_unfreeze() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool.set_producing(fixture.now, true);
    fixture.mempool.update_inputs(|inputs| inputs.refused_banks = [BankId(0)].into());
    let signer = fixture.keys.create_signer("admin", 0, 0);
    let account = wulan_types::AccountId { bank: BankId(0), number: 0 };
    let results = [false, true].map(|is_frozen| {
        let action = wulan_types::BankAction::SetFrozen { account, is_frozen };
        let operation = wulan_types::Operation::Bank(action.into());
        let request =
            Request::sign(&*signer, &fixture.keys.committee.cluster_id, 0, operation, &[]);
        fixture.mempool.submit_administration(fixture.now, BankId(0), request.unwrap())
    });
    assert_eq!(results, [Err(Refusal::Busy), Ok(())]);
}

#[test]
fn passive_replica_does_not_refill_its_lane_and_continues_after_a_jump() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let lost = fixture.create_batch(0, Tip::default());
    (1..4).for_each(|from| fixture.receive_ack(from, lost.id));
    fixture.mempool.handle_batch(fixture.now, 1.into(), lost);
    let outputs = fixture.run_iteration(SECOND);
    assert_eq!((outputs.fetched, outputs.persisted), (vec![], vec![]));
    assert_eq!(fixture.mempool.get_own_tip(), Tip::default());
    fixture.advance_lane(0, Tip { position: 1 << 40, digest: Digest::default() }, false);
    fixture.mempool.set_producing(fixture.now, true);
    assert_eq!(fixture.run_iteration(0).sealed[0].id.position, (1 << 40) + 1);
}

#[test]
fn forwarded_request_returns_unless_its_batch_executes() {
    for outcome in ["executed", "forked", "uncertified"] {
        let config = MempoolConfig { min_egress_bytes_per_s: 3_000, ..MempoolConfig::default() };
        let mut fixture = Fixture::new(config);
        fixture.mempool.set_producing(fixture.now, true);
        let parent = fixture.create_batch(1, Tip::default());
        fixture.store_batch(&parent);
        let offer = Message::from_acks(Vec::new(), 0, LaneStatus::AVAILABLE);
        fixture.mempool.handle_message(fixture.now, 1.into(), offer);
        fixture.run_iteration(0);
        for _ in 0..2 {
            let request = fixture.create_request();
            fixture.mempool.submit_request(fixture.now, BankId(0), request).unwrap();
        }
        let (to, requests) = fixture.run_iteration(0).forwards.remove(0);
        assert_eq!(to, Recipients::One(1));
        let (keyring, tip) = (fixture.keys.create_keyring(1), parent.id.get_tip());
        let batch = Arc::new(Batch::sign(&keyring, tip, 0, Vec::new(), requests.clone()));
        fixture.store_batch(&batch);
        if outcome != "uncertified" {
            let executed = if outcome == "forked" { fixture.create_batch(1, tip) } else { batch };
            fixture.store_batch(&executed);
            fixture.advance_lane(1, executed.id.get_tip(), false);
        }
        // The only target gets a second attempt, and then the own lane takes the request.
        let mut sealed = Vec::new();
        for _ in 0..100 {
            sealed.extend(fixture.run_iteration(10 * MILLISECOND).sealed);
            fixture.advance_lane(0, fixture.mempool.get_own_tip(), false);
        }
        let is_sealed = sealed.iter().any(|batch| batch.list_full_requests().eq(requests.clone()));
        assert_eq!(is_sealed, outcome != "executed", "{outcome}");
    }
}
