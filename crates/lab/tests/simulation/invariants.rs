//! Each invariant reports a run that breaks the fault model in the matching way.

use wulan_consensus::Message;
use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{Bounds, NEVER, Plan, Traffic, Transit, run_scripted_plan};
use wulan_replica::PeerMessage;
use wulan_types::{
    AccountId, BankId, Batch, Digest, MILLISECOND, Operation, Policy, ProtocolKind, Request,
    SECOND, Tip,
};

use crate::support::{
    add_disruption, create_fault, create_plan, mark_byzantine, run_checked, run_scripted,
};

/// By this time the recovery has ended, and the network counts as stable.
const STABLE_AT: u64 = 2 * SECOND;

fn create_stable_plan() -> Plan {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), SECOND / 2);
    plan.stable_duration_us = Some(3 * SECOND);
    plan
}

fn assert_violation(plan: &Plan, expected: &str, script: impl FnMut(&mut Transit)) {
    let violations = run_scripted_plan(plan, script).summary.check.violations;
    assert!(violations.concat().contains(expected), "{violations:?}, expected {expected:?}");
}

#[test]
fn correct_cluster_stays_within_the_latency_bound() {
    let plan = create_stable_plan();
    let slowest_settlement = run_checked(&plan).slowest_settlement;
    assert!((1..Bounds::from_plan(&plan).latency).contains(&slowest_settlement));
}

#[test]
fn stall_on_a_stable_network_is_reported() {
    assert_violation(&create_stable_plan(), "did not settle within", |transit| {
        transit.drop_if(transit.time > STABLE_AT)
    });
}

#[test]
fn lasting_high_latency_is_reported() {
    assert_violation(&create_stable_plan(), "stayed above", |transit| {
        if Traffic::HeaderSignatures.contains_message(&transit.message)
            || matches!(transit.message, PeerMessage::TransferResponse { .. })
        {
            transit.delay = Some(400 * MILLISECOND);
        }
    });
}

#[test]
fn bar_of_a_correct_leader_is_reported() {
    let mut victim = None;
    assert_violation(&create_stable_plan(), "was barred for", |transit| {
        if let PeerMessage::Consensus { message: Message::Proposal(proposal), .. } =
            &transit.message
            && transit.time > STABLE_AT
        {
            let leader = proposal.vote.signer;
            transit.drop_if(*victim.get_or_insert(leader) == leader);
        }
    });
}

#[test]
fn evidence_against_a_correct_member_is_reported() {
    assert_violation(&create_stable_plan(), "evidence against a correct member", |transit| {
        if let PeerMessage::Batch(batch) = &mut transit.message
            && (transit.from, transit.to, batch.id.lane) == (1, 2, 1)
        {
            let (header, keyring) = (&batch.header.value, transit.keys.create_keyring(1));
            let parent = Tip { position: header.position - 1, digest: header.parent };
            *batch = Batch::sign(&keyring, parent, header.timestamp + 1, vec![], vec![]).into();
        }
    });
}

#[test]
fn committed_batch_without_a_correct_holder_is_reported() {
    let mut plan = create_stable_plan();
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::WithholdData, &[0, 1, 2]));
    assert_violation(&plan, "no correct replica holds", |_| {});
}

/// An invalid forward needs 500 ms to pass the egress cap. Its arrival causes a suspension.
#[test]
fn crash_drops_the_messages_in_the_egress_queue() {
    for (has_crash, expected_count) in [(false, 1), (true, 0)] {
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), SECOND);
        plan.scenario.phases[0].bandwidth_mbit = Some(1.0);
        mark_byzantine(&mut plan, &[3]);
        if has_crash {
            let crash = create_fault(FaultKind::Crash, &[3]);
            add_disruption(&mut plan, 200 * MILLISECOND..300 * MILLISECOND, crash);
        }
        let mut has_sent = false;
        let outcome = run_scripted(&plan, |transit| {
            if std::mem::replace(&mut has_sent, true) {
                return;
            }
            let signer = transit.keys.create_signer("terminal", 3, 0);
            let operation =
                Operation::Balance { account: AccountId { bank: BankId(3), number: 0 } };
            let wrong_cluster_id = Digest::default();
            let request = Request::sign(&*signer, &wrong_cluster_id, 1, operation, &[0; 850]);
            let requests = vec![request.unwrap(); 64];
            let forward = wulan_mempool::Message::Forward { sequence_number: 1, requests };
            transit.injections.push((3, 0, PeerMessage::Mempool(forward)));
        });
        assert_eq!(outcome.coverage.counts["suspensions"], expected_count, "has_crash {has_crash}");
    }
}

/// The rest of that tick could give a terminal a receipt whose block the others have yet to export.
#[test]
fn no_replica_runs_in_the_tick_that_finishes_a_run() {
    let count_silent_ticks = |tick_ms: u64| {
        let mut plan = create_plan(7, Policy::Fixed(ProtocolKind::Pbft), SECOND);
        plan.noise.tick_us = tick_ms * MILLISECOND;
        let mut last_send_time = 0;
        let outcome = run_scripted(&plan, |transit| last_send_time = transit.time);
        (SECOND + outcome.recovery_time - last_send_time) / plan.noise.tick_us
    };
    // The upper bound shows that replicas send in most ticks in which they run.
    let tick_counts = [2, 5, 10, 25].map(count_silent_ticks);
    assert!(matches!(tick_counts.iter().min(), Some(1..=2)), "{tick_counts:?}");
}
