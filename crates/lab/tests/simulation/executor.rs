//! The orderer and the executor as independent threads.

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{DisruptionKind, NEVER};
use wulan_types::*;

use crate::support::*;

/// Member 3 is down, so every block needs the acks and the votes of member 1.
#[test]
fn member_votes_while_its_executor_is_stopped() {
    let (stop, resumption) = (SECOND / 2, 3 * SECOND / 2);
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 2 * SECOND);
    plan.parameters.epoch_duration_us = 10 * SECOND;
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::Crash, &[3]));
    add_disruption(&mut plan, stop..resumption, DisruptionKind::StoppedExecutor { replica: 1 });
    let mut samples = Vec::new();
    let outcome = run_scripted(&plan, |transit| {
        let is_stopped = (stop + 10 * MILLISECOND..resumption).contains(&transit.time);
        if is_stopped
            && (transit.from, transit.to) == (1, 0)
            && get_vote(&transit.message).is_some()
        {
            let [peer, own] = [0, 1].map(|id| (transit.get_status)(id).unwrap());
            samples.push((transit.time, peer.certified_height, own.executed_height));
        }
    });
    let (first, last) = (samples[0], samples[samples.len() - 1]);
    assert!(last.0 > resumption - 100 * MILLISECOND, "the last vote left at {}", last.0);
    assert!(last.1 > first.1 + 30 && last.2 == first.2, "from {first:?} to {last:?}");
    assert_eq!(outcome.coverage.counts["view_changes"], 0);
}

/// The unit test of `ExecutorQueue` covers the messages that it may drop.
#[test]
fn queue_of_a_stopped_executor_does_not_grow_with_the_duration() {
    let input_counts = [3 * SECOND, 12 * SECOND].map(|duration| {
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), duration + SECOND);
        add_disruption(
            &mut plan,
            SECOND..SECOND + duration,
            DisruptionKind::StoppedExecutor { replica: 1 },
        );
        run_checked(&plan).max_executor_input_count
    });
    assert!(input_counts[0] > 5 && input_counts[1] <= input_counts[0] + 5, "{input_counts:?}");
}

/// Every later quorum needs member 1. The invariants fail if it forgets or contradicts a statement.
#[test]
fn crash_at_each_message_between_the_two_loses_no_statement() {
    for message_count in 1..=40 {
        let mut plan = create_plan(4, Policy::Rotate, 150 * MILLISECOND);
        plan.parameters.epoch_duration_us = 10 * MILLISECOND;
        plan.seed = message_count as u64;
        let crash = DisruptionKind::CrashAtMessage { replica: 1, message_count };
        add_disruption(&mut plan, 0..150 * MILLISECOND, crash);
        add_disruption(&mut plan, 150 * MILLISECOND..NEVER, create_fault(FaultKind::Crash, &[2]));
        assert_eq!(
            run_checked(&plan).coverage.counts["crashes"],
            2,
            "message_count {message_count}"
        );
    }
}
