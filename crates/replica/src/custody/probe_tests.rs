use wulan_types::{Digest, Height, ReplicaSet, SECOND};

use super::queue::Duty;
use super::{Custody, CustodyState, Purpose};
use crate::chain::ChainState;
use crate::context::Context;
use crate::transfer::FinishedFetch;
use crate::transfer::download_tests::create_context;

const HEIGHT: Height = 5;

/// Returns a member 10 s after all peers have denied its share at `HEIGHT`.
fn abandon_share() -> (Custody, Context, ChainState) {
    let mut context = create_context();
    let mut chain = ChainState::new(&context.genesis, Digest::default());
    let mut custody = Custody::new(&context.keyring, &Digest::default(), &chain);
    chain.custody = CustodyState::create_unacknowledged(10, [1, 10]);
    (custody.oldest_height, custody.due_height) = (Some(1), 10);
    custody.scrubbed_at = Some(context.now);
    custody.get_queue(Duty::LostShare).record_failure(context.now, HEIGHT);
    context.now += SECOND;
    custody.get_queue(Duty::LostShare).start_round(context.now, 10).unwrap();
    let fetch = FinishedFetch {
        tag: Purpose::Repair(Duty::LostShare),
        payloads: Vec::new(),
        failures: [(HEIGHT, ReplicaSet::default())].into(),
        incomplete_peers: ReplicaSet::default(),
        has_timed_out: false,
    };
    let released_state = CustodyState::create_unacknowledged(10, [HEIGHT + 1, 10]);
    custody.finish_fetch(&mut context, &released_state, fetch);
    custody.get_queue(Duty::LostShare).finish_round();
    assert_eq!(custody.count_backlog(), 0);
    context.now += 10 * SECOND;
    custody.start_jobs(&mut context, &chain, 1..=10, 10);
    (custody, context, chain)
}

#[test]
fn abandoned_payload_is_requested_again() {
    let (custody, ..) = abandon_share();
    let is_queued = custody.queues.iter().any(|queue| queue.contains_height(HEIGHT));
    assert!(is_queued, "no queue contains the abandoned height");
}

#[test]
fn only_the_first_valid_delivery_of_an_hour_makes_abandoned_payloads_owed() {
    let (mut custody, mut context, chain) = abandon_share();
    let now = context.now;
    let mut get_held_height = |custody: &mut Custody| {
        custody.assess_shortfall(&mut context, &chain.custody, 10, false);
        custody.get_shortfall().unwrap().holdings.held_height
    };
    let deliver_payload = |custody: &mut Custody, invalid_count| {
        custody.probes.abandoned_heights.insert(HEIGHT..=HEIGHT);
        custody.probes.fetched_count = 1;
        custody.finish_probe(now, invalid_count);
    };
    assert_eq!(get_held_height(&mut custody), 11);
    deliver_payload(&mut custody, 1);
    assert_eq!(get_held_height(&mut custody), 11);
    deliver_payload(&mut custody, 0);
    assert_eq!(get_held_height(&mut custody), HEIGHT);
    assert!(custody.get_shortfall().unwrap().lacks_history);
    custody.queues = Default::default();
    deliver_payload(&mut custody, 0);
    assert_eq!(get_held_height(&mut custody), 11);
    assert!(custody.get_queue(Duty::Probe).contains_height(HEIGHT));
}
