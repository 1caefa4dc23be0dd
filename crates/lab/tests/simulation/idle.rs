//! A cluster without load nearly stops, and the requests after a pause do not notice.

use std::sync::Arc;

use wulan_consensus::{ChainBlock, Message, Proposal, compute_block_digest};
use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{Plan, RunOutcome, Traffic, Transit, run_scripted_plan};
use wulan_replica::{MemberHealth, PeerMessage, Problem, ReplicaStatus};
use wulan_types::{
    AccountId, BankId, Batch, Entry, Micros, Operation, Policy, ProtocolKind, Replication, Request,
    SECOND, Tip, Vote,
};

use crate::support::{
    add_disruption, create_fault, create_partition, create_plan, get_vote, mark_byzantine,
    run_checked, run_scripted,
};

const PBFT: Policy = Policy::Fixed(ProtocolKind::Pbft);

/// Plans 2 s of load, a pause of `pause_s`, and 4 s with `rate` requests a second.
fn create_paused_plan(policy: Policy, pause_s: f64, rate: f64) -> Plan {
    let mut plan = create_plan(4, policy, 2 * SECOND);
    plan.config.idle_timeout_us = 2 * SECOND;
    plan.parameters.epoch_duration_us = SECOND / 2;
    for (name, duration_s, rate) in [("pause", pause_s, 0.0), ("resumed", 4.0, rate)] {
        let mut phase = plan.scenario.phases[0].clone();
        (phase.name, phase.duration_s, phase.rate) =
            (name.into(), duration_s, Rate::Constant(rate));
        plan.scenario.phases.push(phase);
    }
    plan
}

/// Returns the highest latency after the pause.
fn get_resumed_latency_ms(outcome: &RunOutcome) -> f64 {
    let phase = &outcome.summary.phases[2];
    assert!(phase.offered > 0 && phase.saved == phase.offered, "{phase:?}");
    phase.p999_ms.unwrap()
}

/// Returns the status of replica 0 in each second.
fn collect_statuses(plan: &Plan) -> Vec<ReplicaStatus> {
    let mut statuses = Vec::new();
    run_scripted(plan, |transit| {
        if transit.time > statuses.len() as Micros * SECOND {
            statuses.extend((transit.get_status)(0));
        }
    });
    statuses
}

#[test]
fn idle_cluster_is_healthy_and_makes_few_blocks() {
    for protocol in ProtocolKind::ALL {
        let statuses = collect_statuses(&create_paused_plan(Policy::Fixed(protocol), 100.0, 2.0));
        let (first, last) = (&statuses[10], &statuses[100]);
        assert!((3..=24).contains(&(last.certified_height - first.certified_height)), "{last:?}");
        assert!(last.epoch <= first.epoch + 1, "{last:?}");
        for status in &statuses[10..=100] {
            assert!(status.is_idle && status.is_ready, "{status:?}");
            assert_eq!((status.fault_margin, status.view_change_count), (1, 0), "{status:?}");
        }
    }
}

#[test]
fn requests_after_a_pause_are_as_fast_as_before_and_get_the_current_time() {
    for (protocol, rate) in
        ProtocolKind::ALL.into_iter().flat_map(|kind| [(kind, 1.0), (kind, 100.0)])
    {
        let outcome = run_checked(&create_paused_plan(Policy::Fixed(protocol), 20.0, rate));
        let earlier_ms = outcome.summary.phases[0].p999_ms.unwrap();
        let latency_ms = get_resumed_latency_ms(&outcome);
        assert!(
            latency_ms <= earlier_ms + 10.0,
            "{protocol}, {rate}/s: {latency_ms} ms after {earlier_ms}"
        );
        for block in &outcome.chain {
            let latest = block.entries.iter().map(|entry| entry.id.created_at).max().unwrap_or(0);
            assert!(latest < block.header.ledger_time + 3 * SECOND / 2, "{:?}", block.header);
        }
    }
}

#[test]
fn requests_after_a_pause_settle_without_readings() {
    let outcome = run_scripted(&create_paused_plan(PBFT, 20.0, 1.0), |transit| {
        transit.drop_if(matches!(transit.message, PeerMessage::ClockReading(_)));
    });
    assert!(get_resumed_latency_ms(&outcome) < 1_000.0);
}

#[test]
fn first_lookup_proves_an_expiry_that_idle_ledger_time_has_not_reached() {
    for protocol in ProtocolKind::ALL {
        let plan = create_paused_plan(Policy::Fixed(protocol), 20.0, 1.0);
        let mut lookup_count = 0;
        let outcome = run_scripted(&plan, |transit| {
            if lookup_count == 0 && transit.time >= 10 * SECOND {
                let status = (transit.get_status)(0).unwrap();
                let expires_at = status.ledger_time + SECOND;
                assert!(status.is_idle && transit.unix_time > expires_at + SECOND, "{status:?}");
                transit.lookups.push(expires_at - plan.parameters.validity_after_us);
                lookup_count += 1;
            }
        });
        assert_eq!(outcome.coverage.counts["proven_absences"], 1, "{protocol}");
    }
}

fn add_phase(plan: &mut Plan, duration_s: f64, rate: f64) {
    let mut phase = plan.scenario.phases[0].clone();
    phase.name = format!("phase-{}", plan.scenario.phases.len());
    (phase.duration_s, phase.rate) = (duration_s, Rate::Constant(rate));
    plan.scenario.phases.push(phase);
}

#[track_caller]
fn assert_no_back_dated_entry(outcome: &RunOutcome, max_lag_us: Micros) {
    for block in &outcome.chain {
        let latest = block.entries.iter().map(|entry| entry.id.created_at).max().unwrap_or(0);
        let lag_us = latest.saturating_sub(block.header.ledger_time);
        assert!(lag_us <= max_lag_us, "block {} is {lag_us} us behind", block.header.height);
    }
}

/// Makes the proposals of member 0 claim `timestamp`.
fn replace_timestamp(transit: &mut Transit, timestamp: Micros) {
    let PeerMessage::Consensus { message, .. } = &mut transit.message else { return };
    let sign_vote =
        |vote, digest| transit.keys.create_keyring(0).sign_value(Vote { digest, ..vote });
    match message {
        Message::Proposal(Proposal { vote, cut }) if vote.signer == 0 => {
            Arc::make_mut(cut).timestamp = timestamp;
            *vote = sign_vote(vote.value, cut.compute_digest());
        }
        Message::Block(block) if block.vote.signer == 0 => {
            let ChainBlock { vote, parent, cut } = Arc::make_mut(block);
            Arc::make_mut(cut).timestamp = timestamp;
            *vote =
                sign_vote(vote.value, compute_block_digest(vote.value.view, parent.as_ref(), cut));
        }
        _ => {}
    }
}

/// In the pause, member 6 orders a request that is 15 s old. The cuts of member 0, which is the
/// first leader, are dated `error_s` from the true time.
#[test]
fn faulty_lane_and_leader_cannot_choose_the_time_of_a_delayed_request() {
    use ProtocolKind::{HotStuff2, Leaderless, Pbft, Sbft, Zyzzyva};
    for (protocol, error_s) in
        [(Pbft, 0), (Leaderless, 0), (Zyzzyva, -15), (Sbft, -15), (HotStuff2, -15), (Zyzzyva, 15)]
    {
        let mut plan = create_paused_plan(Policy::Fixed(protocol), 24.0, 0.0);
        plan.scenario.replicas = 7;
        mark_byzantine(&mut plan, &[0, 6]);
        let (mut parent, mut ordered_at) = (Tip::default(), None);
        let outcome = run_scripted_plan(&plan, |transit| {
            let (keys, now) = (transit.keys, transit.unix_time);
            if let PeerMessage::Batch(batch) = &transit.message
                && batch.id.lane == 6
            {
                parent = parent.max(batch.id.get_tip());
            }
            // The process of member 6 would fork the lane.
            transit.drop_if(ordered_at.is_some() && transit.from == 6);
            if ordered_at.is_some() && error_s != 0 {
                let timestamp =
                    get_vote(&transit.message).and_then(|(_, cut)| Some(cut?.timestamp));
                replace_timestamp(
                    transit,
                    timestamp.unwrap_or(0).saturating_add_signed(error_s * SECOND as i64),
                );
            }
            if transit.time > 22 * SECOND && ordered_at.is_none() {
                ordered_at = Some(now);
                let (signer, time) = (keys.create_signer("terminal", 6, 0), now - 15 * SECOND);
                let read = Operation::Balance { account: AccountId { bank: BankId(6), number: 0 } };
                let request = Request::sign(&*signer, &keys.committee.cluster_id, time, read, &[]);
                let batch = Batch::sign(
                    &keys.create_keyring(6),
                    parent,
                    time,
                    vec![],
                    vec![request.unwrap()],
                );
                let message = PeerMessage::Batch(batch.into());
                transit.injections.extend((0..6).map(|to| (6, to, message.clone())));
            }
        });
        let ordered_at = ordered_at.unwrap();
        let is_delayed = |entry: &Entry| entry.id.created_at == ordered_at - 15 * SECOND;
        let block = outcome.chain.iter().find(|block| block.entries.iter().any(is_delayed));
        let block = block.unwrap_or_else(|| panic!("{protocol}, error_s {error_s}: not executed"));
        let error_us = block.header.ledger_time.abs_diff(ordered_at);
        assert!(error_us < 3 * SECOND / 2, "{protocol}, error_s {error_s}: off by {error_us} us");
    }
}

/// Lanes that have sealed a request 7 s before the heartbeats skip theirs, and hold the median.
#[test]
fn request_just_after_the_heartbeats_of_some_lanes_gets_the_current_time() {
    let mut plan = create_plan(4, PBFT, SECOND);
    (plan.skips_startup, plan.config.idle_timeout_us) = (true, 2 * SECOND);
    plan.parameters.epoch_duration_us = 10 * SECOND;
    add_phase(&mut plan, 29.5, 0.0);
    for _ in 0..60 {
        for (duration_s, rate) in [(22.3, 0.0), (2.0, 1.0), (5.3, 0.0), (0.4, 3.0)] {
            add_phase(&mut plan, duration_s, rate);
        }
    }
    assert_no_back_dated_entry(&run_checked(&plan), 3 * SECOND / 2);
}

/// Only replica 0 hears that replica 3 is not voting, so it stays active and sends no readings.
#[test]
fn requests_get_the_current_time_while_only_some_replicas_are_idle() {
    let mut plan = create_paused_plan(Policy::Learned, 10.0, 0.0);
    add_phase(&mut plan, 120.0, 0.15);
    for (sources, targets) in [(&[3][..], &[1, 2][..]), (&[1, 2], &[3])] {
        let partition = create_partition(sources, targets, Traffic::All);
        add_disruption(&mut plan, 3 * SECOND..136 * SECOND, partition);
    }
    add_disruption(&mut plan, 3 * SECOND..4 * SECOND, create_fault(FaultKind::Crash, &[3]));
    assert_no_back_dated_entry(&run_checked(&plan), 2 * SECOND);
}

#[test]
fn leader_that_fails_during_a_pause_is_replaced() {
    for (kind, max_latency_ms) in [(FaultKind::Crash, 500.0), (FaultKind::Censor, 2_000.0)] {
        let mut plan = create_paused_plan(PBFT, 20.0, 2.0);
        add_disruption(&mut plan, 10 * SECOND..40 * SECOND, create_fault(kind, &[0]));
        let outcome = run_checked(&plan);
        assert!(get_resumed_latency_ms(&outcome) < max_latency_ms, "{kind}");
        assert!(outcome.chain.iter().any(|block| block.cut.proposer != 0), "{kind}");
    }
}

/// Each heartbeat moves ledger time by 30 s, and is executed before it is certified.
#[test]
fn idle_replica_reports_no_skew_while_a_heartbeat_block_awaits_its_certificate() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 200 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(0.0);
    run_scripted(&plan, |transit| {
        assert_eq!((transit.get_status)(0).unwrap().problem, None, "at {}", transit.time);
    });
}

#[test]
fn idle_cluster_that_loses_its_quorum_reports_a_stall() {
    let mut plan = create_paused_plan(PBFT, 40.0, 2.0);
    add_disruption(&mut plan, 10 * SECOND..35 * SECOND, create_fault(FaultKind::Crash, &[2, 3]));
    for status in &collect_statuses(&plan)[16..35] {
        assert_eq!(status.problem, Some(Problem::Stalled), "{status:?}");
        assert_eq!(status.member_health[2..], [MemberHealth::Silent; 2]);
    }
}

/// Replica 0 hears both ends of the broken link, and its next heartbeat is up to 30 s away.
#[test]
fn idle_replica_reports_a_stall_that_only_its_peers_notice() {
    let mut plan = create_paused_plan(PBFT, 50.0, 2.0);
    add_disruption(&mut plan, 3 * SECOND..48 * SECOND, create_fault(FaultKind::Crash, &[3]));
    add_disruption(&mut plan, 33 * SECOND..48 * SECOND, create_partition(&[1], &[2], Traffic::All));
    let statuses = collect_statuses(&plan);
    assert!(statuses[32].is_idle && statuses[32].is_ready, "{:?}", statuses[32]);
    assert_eq!(statuses[41].problem, Some(Problem::Stalled), "{:?}", statuses[41]);
}

#[test]
fn few_payloads_do_not_prevent_idleness() {
    for replication in Replication::ALL {
        let policy = Policy::FixedWith(ProtocolKind::Zyzzyva, replication);
        let mut plan = create_paused_plan(policy, 60.0, 0.5);
        (plan.scenario.replicas, plan.scenario.request_bytes) = (7, 1_024);
        plan.scenario.phases[1].rate = Rate::Constant(0.5);
        let statuses = collect_statuses(&plan);
        for status in &statuses[13..60] {
            assert!(status.is_idle && status.fault_margin == 2, "{status:?}");
            assert_eq!(status.history.incomplete_heights, []);
        }
        let block_count = statuses[60].certified_height - statuses[10].certified_height;
        assert!((20..250).contains(&block_count), "{replication:?}: {block_count} blocks");
    }
}

#[test]
fn leaderless_rounds_stop_between_rare_requests() {
    let policy = wulan_types::Policy::Fixed(wulan_types::ProtocolKind::Leaderless);
    let mut plan = crate::support::create_plan(4, policy, 10 * SECOND);
    plan.scenario.phases[0].rate = wulan_lab::scenario::Rate::Constant(2.0);
    plan.scenario.phases[0].rtt_ms = 0.2;
    let outcome = run_checked(&plan);
    let (phase, block_count) = (&outcome.summary.phases[0], outcome.chain.len());
    assert!(phase.offered >= 10 && phase.saved == phase.offered);
    assert!(block_count < 1_000, "{block_count} blocks for {} requests", phase.offered);
}

/// To a replica, the end of its host's suspension is a step of the wall clock alone.
#[test]
fn replica_is_not_current_after_a_suspension_of_its_host() {
    use wulan_lab::simulation::DisruptionKind;
    let mut plan = create_plan(4, PBFT, 5 * SECOND);
    let step = DisruptionKind::ClockSkew { replica: 3, offset_us: 20 * SECOND as i64 };
    for kind in [step, create_partition(&[0, 1, 2], &[3], Traffic::All)] {
        add_disruption(&mut plan, 2 * SECOND..4 * SECOND, kind);
    }
    let mut states = std::collections::BTreeSet::new();
    run_scripted(&plan, |transit| {
        if (5 * SECOND / 2..3 * SECOND).contains(&transit.time) {
            states.extend((transit.get_status)(3).map(|status| status.is_current));
        }
    });
    assert_eq!(states, [false].into());
}

#[test]
fn idle_replica_is_soon_current_after_a_small_step_of_its_clock() {
    let mut plan = create_paused_plan(PBFT, 12.0, 2.0);
    for (interval, offset_us) in
        [(6 * SECOND..8 * SECOND, -600_000), (8 * SECOND..17 * SECOND, 600_000)]
    {
        let kind = wulan_lab::simulation::DisruptionKind::ClockSkew { replica: 0, offset_us };
        add_disruption(&mut plan, interval, kind);
    }
    assert!(collect_statuses(&plan)[10].is_current);
}
