//! A member that ignores the consortium's pin of full replication.

use std::ops::Range;
use std::sync::Arc;

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{NEVER, Transit};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::rules_versions::inject_proposal;
use crate::support::*;

const OWNER: ReplicaId = 3;

/// Sends each peer its shard of a transfer within the owner's bank, in a child of `parent`.
fn inject_coded_batch(transit: &mut Transit, parent: Tip) -> Batch {
    let (keys, time) = (transit.keys, transit.unix_time);
    let [from, to] = [0, 1].map(|number| AccountId { bank: BankId(OWNER), number });
    let (signer, transfer) =
        (keys.create_signer("admin", OWNER, 0), Operation::Transfer { from, to, amount: 1 });
    let request =
        Request::sign_for_committee(&*signer, &keys.committee, time, 1, transfer, &[7; 900]);
    let keyring = keys.create_keyring(OWNER);
    let batch = Batch::sign_coded(&keyring, parent, time, Vec::new(), vec![request.unwrap()]);
    for peer in 0..OWNER {
        let share: Arc<Batch> =
            batch.create_forms(&[batch.get_assigned_form(peer)]).unwrap().remove(0).into();
        transit.injections.push((OWNER, peer, PeerMessage::Batch(share)));
    }
    batch
}

/// Returns the entry count of a block with the owner's coded batch, which it sends after 5 s.
fn count_coded_entries(pinned_interval: Range<Micros>) -> usize {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 10 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(5.0);
    mark_byzantine(&mut plan, &[OWNER]);
    add_disruption(&mut plan, 6 * SECOND..7 * SECOND, create_fault(FaultKind::Wipe, &[OWNER]));
    let pins = [(pinned_interval.start, Some(Replication::Full)), (pinned_interval.end, None)];
    let (mut pins, mut parent, mut injected) = (pins.into_iter().peekable(), None, None);
    let outcome = run_scripted(&plan, |transit| {
        if let Some((_, mode)) = pins.next_if(|(time, _)| *time <= transit.time) {
            inject_proposal(transit, ConsortiumAction::PinReplication(mode));
        }
        if let PeerMessage::Batch(batch) = &transit.message
            && batch.id.lane == OWNER
            && transit.time < 5 * SECOND
        {
            parent = parent.max(Some(batch.id.get_tip()));
        }
        if let Some(parent) = parent.take_if(|_| transit.time >= 5 * SECOND) {
            injected = Some(inject_coded_batch(transit, parent));
        }
        // The owner's replica knows nothing of that batch, and would fork its lane.
        transit.drop_if(transit.from == OWNER && (5 * SECOND..7 * SECOND).contains(&transit.time));
    });
    let batch = injected.unwrap();
    let block = outcome.chain.iter().find(|block| block.batches.contains(&batch.id)).unwrap();
    block.entries.iter().filter(|entry| entry.request_digest == batch.requests[0].digest).count()
}

#[test]
fn request_that_is_coded_despite_the_pin_does_not_execute() {
    assert_eq!(count_coded_entries(0..NEVER), 0);
}

#[test]
fn coded_request_executes_before_and_after_the_pin() {
    assert_eq!([8 * SECOND..NEVER, 0..4 * SECOND].map(count_coded_entries), [1, 1]);
}
