use wulan_types::{Digest, ReplicaSet};

use super::queue::{Denial, Duty};
use super::{Custody, CustodyState};
use crate::chain::ChainState;
use crate::context::Context;
use crate::transfer::download_tests::create_context;

/// Returns a member that has failed to fetch its lost share at height 5.
fn create_rebuilding_member() -> (Custody, Context, ChainState) {
    let mut context = create_context();
    context.environment.links.iter_mut().for_each(|link| link.is_connected = true);
    let chain = ChainState::new(&context.genesis, Digest::default());
    let mut custody = Custody::new(&context.keyring, &Digest::default(), &chain);
    (custody.oldest_height, custody.due_height) = (Some(1), 10);
    custody.get_queue(Duty::LostShare).record_failure(0, 5);
    (custody, context, chain)
}

#[test]
fn denied_payload_is_owed_again_once_its_only_source_returns() {
    let (mut custody, mut context, _) = create_rebuilding_member();
    let state = CustodyState::create_unacknowledged(10, [1, 10]);
    let denial = Denial {
        undecided_peers: ReplicaSet::from_iter([2]),
        awaited_peers: ReplicaSet::from_iter([1, 2]),
    };
    custody.get_queue(Duty::LostShare).record_denial(5, denial);
    let mut assess_shortfall = |context: &mut Context| {
        custody.assess_shortfall(context, &state, 10, false);
        let shortfall = custody.get_shortfall().unwrap();
        (shortfall.holdings.needed_height, shortfall.awaited_peers.get_count())
    };
    assert_eq!(assess_shortfall(&mut context), (11, 2));
    // Members that have denied each other must not remove each other's denials in turn.
    context.peers.get_peer_mut(1).is_progress_current = true;
    assert_eq!(assess_shortfall(&mut context), (11, 2));
    context.peers.get_peer_mut(2).is_progress_current = true;
    assert_eq!(assess_shortfall(&mut context), (5, 0));
}

#[test]
fn denied_payload_is_owed_again_although_its_returned_source_lacks_history() {
    let (mut custody, mut context, chain) = create_rebuilding_member();
    let sources = ReplicaSet::from_iter([2]);
    let denial = Denial { undecided_peers: sources, awaited_peers: sources };
    custody.get_queue(Duty::LostShare).record_denial(5, denial);
    for has_returned in [false, true] {
        let source = context.peers.get_peer_mut(2);
        (source.is_progress_current, source.progress.lacks_history) = (has_returned, true);
        custody.assess_shortfall(&mut context, &chain.custody, 10, false);
        assert_eq!(custody.get_shortfall().unwrap().lacks_history, has_returned);
    }
}

/// Shows what remains of B268: only the source counts as a fault, so the margin is too high.
#[test]
#[should_panic(expected = "lacks_history is false during the source's outage")]
fn denied_payload_is_owed_while_its_only_source_is_down() {
    let (mut custody, mut context, chain) = create_rebuilding_member();
    custody.assess_shortfall(&mut context, &chain.custody, 10, false);
    assert!(custody.get_shortfall().unwrap().lacks_history);

    context.environment.links[2].is_connected = false;
    let sources = ReplicaSet::from_iter([2]);
    let denial = Denial { undecided_peers: sources, awaited_peers: sources };
    custody.get_queue(Duty::LostShare).record_denial(5, denial);
    custody.assess_shortfall(&mut context, &chain.custody, 10, false);
    let lacks_history = custody.get_shortfall().unwrap().lacks_history;
    assert!(lacks_history, "lacks_history is false during the source's outage");
}
