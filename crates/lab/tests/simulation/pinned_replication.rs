//! A member that ignores the consortium's pin of full replication.

use std::ops::Range;
use std::sync::Arc;

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{NEVER, Transit};
use wulan_replica::PeerMessage;
use wulan_types::*;

use crate::custody::{record_statuses, remove_payloads};
use crate::rules_versions::inject_proposal;
use crate::support::*;

const OWNER: ReplicaId = 3;

/// Sends each peer its shard of a transfer within the owner's bank, in a child of `parent`.
fn inject_coded_batch(transit: &mut Transit, parent: Tip) {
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
}

/// Member 2 suffers `fault`. Unless the pin ends, it gets no payloads for 10 s. Returns whether it
/// has any to fetch then. The run checks that all correct members end with those that follow the pin.
fn has_payload_backlog(pinned_interval: Range<Micros>, fault: FaultKind) -> bool {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 12 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(5.0);
    plan.parameters.snapshot_interval_us = SECOND;
    mark_byzantine(&mut plan, &[OWNER]);
    add_disruption(&mut plan, 2 * SECOND..3 * SECOND, create_fault(FaultKind::Wipe, &[OWNER]));
    add_disruption(&mut plan, 6 * SECOND..7 * SECOND, create_fault(fault, &[2]));
    let pins = [(pinned_interval.start, Some(Replication::Full)), (pinned_interval.end, None)];
    let (mut pins, mut parent) = (pins.into_iter().peekable(), None);
    let statuses = record_statuses(&plan, 2, |transit| {
        if let Some((_, mode)) = pins.next_if(|(time, _)| *time <= transit.time) {
            inject_proposal(transit, ConsortiumAction::PinReplication(mode));
        }
        if let PeerMessage::Batch(batch) = &transit.message
            && batch.id.lane == OWNER
            && transit.time < SECOND
        {
            parent = parent.max(Some(batch.id.get_tip()));
        }
        if let Some(parent) = parent.take_if(|_| transit.time >= SECOND) {
            inject_coded_batch(transit, parent);
        }
        if pinned_interval.end == NEVER && transit.to == 2 && transit.time <= 10 * SECOND {
            remove_payloads(transit);
        }
        // The owner's replica knows nothing of that batch, and would fork its lane.
        transit.drop_if(transit.from == OWNER && (SECOND..3 * SECOND).contains(&transit.time));
    });
    statuses[10].payload_backlog_blocks > 0
}

#[test]
fn every_member_stores_a_payload_that_was_coded_after_the_pin() {
    for fault in [FaultKind::Crash, FaultKind::Wipe] {
        assert!(has_payload_backlog(0..NEVER, fault), "{fault}");
    }
}

#[test]
fn pin_adds_no_copies_of_older_payloads() {
    assert!(!has_payload_backlog(4 * SECOND..NEVER, FaultKind::Crash));
}

#[test]
fn wiped_member_stores_that_payload_again_after_the_pin_has_ended() {
    has_payload_backlog(0..4 * SECOND, FaultKind::Wipe);
}

/// The search for the decision of such an epoch exceeds a scan's read limit.
#[test]
fn rebuild_of_a_long_epoch_searches_for_its_pin_once() {
    let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded);
    let mut plan = create_plan(4, policy, 40 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(100.0);
    plan.scenario.request_bytes = 1_024;
    plan.parameters.epoch_duration_us = 20 * SECOND;
    plan.config.history_fill_bytes_per_s = 4_000_000;
    add_disruption(&mut plan, 25 * SECOND..26 * SECOND, create_fault(FaultKind::Wipe, &[2]));
    let statuses = record_statuses(&plan, 2, |_| {});
    let backlogs: Vec<_> = statuses.iter().map(|status| status.payload_backlog_blocks).collect();
    assert!(backlogs[26..].iter().any(|&count| count > 512), "{backlogs:?}");
    assert!(backlogs[38] < 200, "{backlogs:?}");
}
