//! Coded batches, of which any 2 shards decode.

use wulan_types::{BankId, BatchForm, ReplicaSet};

use super::*;

/// Returns the four shard forms, the compact form and the full form of a batch of lane 1.
pub(super) fn create_forms(fixture: &Fixture, parent: Tip) -> Vec<Arc<Batch>> {
    create_lane_forms(fixture, 1, parent)
}

fn create_lane_forms(fixture: &Fixture, lane: ReplicaId, parent: Tip) -> Vec<Arc<Batch>> {
    let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
    let (signer, committee) =
        (fixture.keys.create_signer("terminal", 0, 0), &fixture.keys.committee);
    let request = Request::sign_for_committee(&*signer, committee, 1, 1, operation, &[7; 900]);
    let keyring = fixture.keys.create_keyring(lane);
    let batch = Batch::sign_coded(&keyring, parent, 0, Vec::new(), Vec::from_iter(request));
    let forms: Vec<_> =
        (0..4).map(BatchForm::Shard).chain([BatchForm::Compact, BatchForm::Full]).collect();
    batch.create_forms(&forms).into_iter().flatten().map(Arc::new).collect()
}

#[test]
fn without_a_quorum_of_acks_only_the_own_shard_permits_a_vote_and_two_others_yield_it() {
    for first_form in [2, 4] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        let forms = create_forms(&fixture, Tip::default());
        let child = create_forms(&fixture, forms[0].id.get_tip()).swap_remove(0);
        let cut = create_cut(child.id);
        (1..3).for_each(|peer| fixture.receive_ack(peer, child.id));
        assert!(fixture.store_batch(&forms[first_form]).acked.is_empty());
        assert!(fixture.store_batch(&child).acked.is_empty());
        assert!(fixture.run_iteration(SECOND).acked.is_empty());
        assert!(!fixture.can_vote(&cut));

        for peer in [2, 3] {
            fixture.mempool.handle_batch(
                fixture.now,
                peer.into(),
                forms[usize::from(peer)].clone(),
            );
        }
        fixture.run_iteration(0);
        let outputs = fixture.run_iteration(SECOND);
        assert_eq!((outputs.persisted, outputs.acked), (vec![forms[0].id], Vec::new()));
        fixture.mempool.handle_batch_synced(fixture.now, forms[0].id);
        assert!(fixture.run_iteration(SECOND).acked.contains(&child.id));
        assert!(fixture.can_vote(&cut));
    }
}

#[test]
fn only_a_quorum_of_acks_makes_a_coded_tip_available() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let share = create_forms(&fixture, Tip::default()).swap_remove(0);
    let (tip, cut) = (share.id.get_tip(), create_cut(share.id));
    fixture.store_batch(&share);
    let get_tip = |fixture: &mut Fixture, must_be_available| {
        fixture.mempool.get_proposal_tips(fixture.now, TipMode::Optimistic, must_be_available)[1]
    };
    assert!(!fixture.mempool.is_cut_available(&cut));
    assert_eq!(get_tip(&mut fixture, false), tip);
    assert_eq!(get_tip(&mut fixture, true), Tip::default());
    fixture.run_iteration(100 * MILLISECOND);
    assert_eq!(get_tip(&mut fixture, false), Tip::default());

    fixture.receive_ack(2, share.id);
    assert!(fixture.mempool.is_cut_available(&cut));
    assert_eq!(get_tip(&mut fixture, true), tip);
    assert!(fixture.mempool.list_withheld_lanes(&cut, SECOND, &[]).is_empty());
}

#[test]
fn coded_tip_is_decodable_with_f_plus_one_acks() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let first = create_forms(&fixture, Tip::default()).swap_remove(0);
    let second = create_forms(&fixture, first.id.get_tip()).swap_remove(0);
    for share in [&first, &second] {
        fixture.mempool.handle_batch(fixture.now, 1.into(), share.clone());
    }
    for share in [None, Some(&first), Some(&second)] {
        share.inspect(|share| fixture.receive_ack(2, share.id));
        let mut tips = create_cut(second.id).tips;
        fixture.mempool.exclude_undecodable_batches(&mut tips);
        assert_eq!(tips[1], share.map_or(Tip::default(), |share| share.id.get_tip()));
    }
}

/// Until k members have acked a batch, voters ask only its owner for their shards.
#[test]
fn full_form_of_another_lane_does_not_make_a_coded_tip_available() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let full = create_forms(&fixture, Tip::default()).swap_remove(5);
    let cut = create_cut(full.id);
    fixture.store_batch(&full);
    assert!(fixture.can_vote(&cut));
    let tips = fixture.mempool.get_proposal_tips(fixture.now, TipMode::Optimistic, true);
    assert_eq!(tips[1], Tip::default());
    assert!(!fixture.mempool.is_cut_available(&cut));
}

#[test]
fn lane_is_withheld_only_with_a_signed_header_an_old_proposal_and_no_delay() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let compact = create_forms(&fixture, Tip::default()).swap_remove(4);
    let cut = create_cut(compact.id);
    assert!(fixture.mempool.list_withheld_lanes(&cut, SECOND, &[]).is_empty());
    fixture.store_batch(&compact);
    assert_eq!(fixture.mempool.list_withheld_lanes(&cut, SECOND, &[]), ReplicaSet::from_iter([1]));
    assert!(fixture.mempool.list_withheld_lanes(&cut, MILLISECOND, &[]).is_empty());
    let configuration = EpochConfiguration { delayed_lanes: vec![1], ..create_configuration(4) };
    fixture.mempool.set_configuration(&configuration);
    // The cut's own epoch may precede the delay.
    assert_eq!(fixture.mempool.list_withheld_lanes(&cut, SECOND, &[]), ReplicaSet::from_iter([1]));
    assert!(fixture.mempool.list_withheld_lanes(&cut, SECOND, &[1]).is_empty());
}

#[test]
fn restored_shard_is_acked_without_other_acks_and_served_until_its_block_is_certified() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let forms = create_forms(&fixture, Tip::default());
    let id = forms[0].id;
    fixture.logged_ids.push(id);
    [4, 0].into_iter().for_each(|index| fixture.mempool.restore_batch(forms[index].clone()));
    assert_eq!(fixture.run_iteration(0).verified, [id]);
    fixture.mempool.handle_batch_verified(fixture.now, id, true);
    assert!(fixture.run_iteration(SECOND).acked.contains(&id));

    fixture.mempool.update_inputs(|inputs| inputs.uncertified_block_count = 1);
    fixture.advance_lane(1, id.get_tip(), false);
    let range = FetchRange { tip: id, above_position: 0, needs_full_form: true };
    fixture.mempool.handle_message(fixture.now, 2.into(), Message::Fetch(vec![range]));
    assert_eq!(fixture.run_iteration(0).sent, [id]);
    fixture.mempool.update_inputs(|inputs| inputs.uncertified_block_count = 0);
    fixture.mempool.handle_message(fixture.now, 3.into(), Message::Fetch(vec![range]));
    assert!(fixture.run_iteration(0).sent.is_empty());
}

#[test]
fn lagging_replica_fetches_only_the_shards_that_its_vote_needs() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let compact = create_forms(&fixture, Tip::default()).swap_remove(4);
    fixture.mempool.update_inputs(|inputs| inputs.is_catching_up = true);
    fixture.receive_ack(2, compact.id);
    assert!(fixture.store_batch(&compact).fetched.is_empty());
    assert!(fixture.run_iteration(SECOND).fetched.is_empty());
    assert!(!fixture.can_vote(&create_cut(compact.id)));
    assert_eq!(fixture.run_iteration(0).fetched.len(), 3);
}

#[test]
fn shards_of_an_undecodable_batch_are_requested_rarely_until_a_vote_needs_them() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let compact = create_forms(&fixture, Tip::default()).swap_remove(4);
    fixture.receive_ack(2, compact.id);
    fixture.store_batch(&compact);
    // Each iteration also asks the owner.
    let count_attempts = |fixture: &mut Fixture| {
        (0..20).filter(|_| fixture.run_iteration(SECOND).fetched.len() > 1).count()
    };
    assert_eq!(count_attempts(&mut fixture), 4);
    assert!(!fixture.can_vote(&create_cut(compact.id)));
    assert_eq!(count_attempts(&mut fixture), 20);
}

#[test]
fn new_ack_ends_the_back_off_of_requests_for_shards() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    let compact = create_forms(&fixture, Tip::default()).swap_remove(4);
    fixture.store_batch(&compact);
    fixture.mempool.mark_cut_weakly_certified(fixture.now, &create_cut(compact.id));
    (0..20).for_each(|_| _ = fixture.run_iteration(SECOND));
    fixture.receive_ack(2, compact.id);
    // One request goes to the owner in any case.
    assert!(fixture.run_iteration(SECOND / 10).fetched.len() > 1);
}

#[test]
fn recoveries_in_one_lane_delay_none_in_another() {
    let measure_recovery_delay = |batch_count| {
        let config = MempoolConfig { fetch_bytes_per_s: 100_000, ..MempoolConfig::default() };
        let (mut fixture, mut tip) = (Fixture::new(config), Tip::default());
        for _ in 0..batch_count {
            let compact = create_lane_forms(&fixture, 3, tip).swap_remove(4);
            fixture.store_batch(&compact);
            fixture.receive_ack(2, compact.id);
            tip = compact.id.get_tip();
        }
        fixture.run_iteration(SECOND);
        let compact = create_forms(&fixture, Tip::default()).swap_remove(4);
        fixture.store_batch(&compact);
        fixture.receive_ack(2, compact.id);
        (0..1_000).position(|_| {
            // The owner stays responsive. A single request is the one to it.
            fixture.receive_ack(1, compact.id);
            let fetched = fixture.run_iteration(MILLISECOND).fetched;
            fetched.iter().filter(|range| range.tip == compact.id).count() > 1
        })
    };
    assert_eq!(measure_recovery_delay(20).unwrap(), measure_recovery_delay(0).unwrap());
}

#[test]
fn parties_get_copies_unless_they_have_the_request_or_the_uplink_is_full() {
    for (egress_permille, from, to, expected) in [
        (0, 1, 2, vec![2]),
        (0, 3, 2, vec![2, 3]),
        (0, 3, 3, vec![3]),
        (0, 1, 0, vec![]),
        (900, 1, 2, vec![]),
    ] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        fixture.mempool.set_producing(fixture.now, true);
        let replication = wulan_types::Replication::Coded;
        fixture
            .mempool
            .set_configuration(&EpochConfiguration { replication, ..create_configuration(4) });
        fixture.mempool.set_environment(&Environment { egress_permille, ..Environment::default() });
        let mut persisted = fixture.run_iteration(0).persisted;
        let [from, to] = [from, to].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let (signer, operation) = (
            fixture.keys.create_signer("terminal", 0, 0),
            Operation::Transfer { from, to, amount: 1 },
        );
        let requests = Vec::from_iter(Request::sign_for_committee(
            &*signer,
            &fixture.keys.committee,
            1,
            1,
            operation,
            &[7; 900],
        ));
        fixture.mempool.handle_forward_verified(fixture.now, 1, requests.clone());
        persisted.extend(fixture.run_iteration(10 * MILLISECOND).persisted);
        persisted.into_iter().for_each(|id| fixture.mempool.handle_batch_synced(fixture.now, id));
        let expected = expected.into_iter().map(|peer| (Recipients::One(peer), requests.clone()));
        assert_eq!(fixture.run_iteration(0).party_copies, Vec::from_iter(expected));
    }
}
