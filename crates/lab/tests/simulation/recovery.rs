//! Directed schedules of crashes and lost disks.

use wulan_consensus::Message;
use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, NEVER, Traffic, run_scripted_plan};
use wulan_replica::PeerMessage;
use wulan_types::{MILLISECOND, Micros, Policy, ProtocolKind, SECOND};

use crate::support::{add_disruption, create_fault, create_partition, create_plan, run_checked};

const EVERYONE: [u16; 4] = [0, 1, 2, 3];

#[test]
fn saved_requests_survive_repeated_power_loss_of_all_replicas() {
    for policy in ProtocolKind::ALL.map(Policy::Fixed) {
        let mut plan = create_plan(4, policy, 2 * SECOND);
        // Slow syncs leave many signed but unsynced statements at each outage.
        plan.noise.mean_sync_us = 10 * MILLISECOND;
        for start in (1..6).map(|index| index * 333 * MILLISECOND) {
            let kind = DisruptionKind::PowerLoss { replicas: EVERYONE.to_vec() };
            add_disruption(&mut plan, start..start + 20 * MILLISECOND, kind);
        }
        assert_eq!(run_checked(&plan).coverage.counts["rejoin_records"], 0);
    }
}

/// Checks an outage from `start` on, for `backlog_us` before which no consensus message arrives.
/// The survivors request a view while a certified batch awaits a block, and else repeat their status.
/// In the second run, requests keep them from becoming idle, which would stop their timers.
fn check_long_outage(policy: Policy, start: Micros, backlog_us: Micros) {
    const END: Micros = 120 * SECOND;
    let mut plan = create_plan(4, policy, END);
    add_disruption(&mut plan, start..END, create_fault(FaultKind::Crash, &[0, 1]));
    if backlog_us > 0 {
        let partition = create_partition(&EVERYONE, &EVERYONE, Traffic::Consensus);
        add_disruption(&mut plan, start - backlog_us..start, partition);
    }
    plan.scenario.phases[0].rate = Rate::Constant(0.0);
    assert!(run_checked(&plan).recovery_time < 2 * SECOND);

    plan.scenario.phases[0].rate = Rate::Constant(2.0);
    let (mut requested_at, mut stalled_height, mut resumed_at) = (None, 0, None);
    let mut status_at = 0;
    let outcome = run_scripted_plan(&plan, |transit| match &transit.message {
        PeerMessage::Consensus {
            message: Message::ViewRequest { .. } | Message::ChainStatus(_),
            ..
        } if transit.time < END => requested_at = Some(transit.time),
        PeerMessage::Consensus { message: Message::Status(_), .. } if transit.time < END => {
            status_at = transit.time
        }
        PeerMessage::Progress(progress) if transit.time < END => {
            stalled_height = progress.certified_height
        }
        PeerMessage::Progress(progress) if resumed_at.is_none() => {
            resumed_at = (progress.certified_height > stalled_height + 5).then_some(transit.time);
        }
        _ => {}
    });
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    assert!(
        requested_at.unwrap_or(if backlog_us > 0 { 0 } else { status_at }) > END - 10 * SECOND,
        "{policy} last requested a view at {requested_at:?}"
    );
    assert!(resumed_at.unwrap() < END + 2 * SECOND, "{policy} resumed at {resumed_at:?}");
}

#[test]
fn recovery_time_does_not_depend_on_the_length_of_an_outage() {
    for policy in [ProtocolKind::Pbft, ProtocolKind::HotStuff2].map(Policy::Fixed) {
        for start in [0, 40, 80].map(|offset_ms| SECOND + offset_ms * MILLISECOND) {
            check_long_outage(policy, start, 0);
            check_long_outage(policy, start, 150 * MILLISECOND);
        }
    }
}

#[test]
fn wiped_replica_rejoins_from_a_snapshot_beside_an_unresponsive_server() {
    let mut plan = create_plan(7, Policy::Rotate, 2 * SECOND);
    plan.parameters.snapshot_interval_us = 200 * MILLISECOND;
    add_disruption(&mut plan, 0..NEVER, create_fault(FaultKind::WithholdData, &[0]));
    add_disruption(&mut plan, SECOND..2 * SECOND, create_fault(FaultKind::Wipe, &[6]));
    let outcome = run_checked(&plan);
    assert!(outcome.coverage.counts["rejoin_records"] > 0);
    assert!(outcome.recovery_time < 10 * SECOND, "{} us", outcome.recovery_time);
}

#[test]
fn replica_without_header_signatures_catches_up() {
    let mut plan = create_plan(4, Policy::Rotate, 2 * SECOND);
    plan.parameters.snapshot_interval_us = 200 * MILLISECOND;
    add_disruption(
        &mut plan,
        0..2 * SECOND,
        create_partition(&EVERYONE, &[2], Traffic::HeaderSignatures),
    );
    add_disruption(&mut plan, SECOND..SECOND + 1, DisruptionKind::PowerLoss { replicas: vec![2] });
    run_checked(&plan);
}

#[test]
fn ledger_survives_the_loss_of_every_disk_in_turn() {
    for kind in [FaultKind::Wipe, FaultKind::Rollback] {
        let mut plan = create_plan(4, Policy::Rotate, 9 * SECOND);
        plan.parameters.snapshot_interval_us = SECOND;
        for id in EVERYONE {
            let start = (1 + 2 * u64::from(id)) * SECOND;
            add_disruption(&mut plan, start..start + SECOND / 10, create_fault(kind, &[id]));
        }
        let members = &run_checked(&plan).statuses[0].members;
        assert!(
            members
                .iter()
                .all(|member| member.lane_position >> 40 == 1 && member.offence_count == 0)
        );
    }
}

#[test]
fn batches_stay_servable_until_their_block_is_certified() {
    // Only replica 3 gets the batches of replica 0, which then dies. Their blocks commit, but
    // only replica 3 can execute them, and it goes on doing so for longer than the retention.
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 2 * SECOND);
    plan.config.mempool.retention_us = 0;
    plan.parameters.epoch_duration_us = 10 * SECOND;
    let start = SECOND / 2;
    add_disruption(&mut plan, start..SECOND, create_partition(&[0, 3], &[1, 2], Traffic::Batches));
    add_disruption(
        &mut plan,
        start..NEVER,
        create_partition(&[0], &EVERYONE, Traffic::HeaderSignatures),
    );
    add_disruption(
        &mut plan,
        start..SECOND,
        create_partition(&[3], &[0], Traffic::HeaderSignatures),
    );
    add_disruption(&mut plan, SECOND..NEVER, create_fault(FaultKind::Crash, &[0]));
    run_checked(&plan);
}

/// The two members that return are not trusted, and two of the others stop instead. A rotation of
/// four would have no consecutive leaders that run, for one of the pairs.
#[test]
fn hotstuff2_commits_with_any_quorum_of_six_members() {
    for second_member in 1..4 {
        let mut plan = create_plan(6, Policy::Fixed(ProtocolKind::HotStuff2), 9 * SECOND);
        plan.scenario.phases[0].rate = Rate::Constant(20.0);
        add_disruption(&mut plan, 0..3 * SECOND, create_fault(FaultKind::Crash, &[4, 5]));
        let crash = create_fault(FaultKind::Crash, &[0, second_member]);
        add_disruption(&mut plan, 3 * SECOND..9 * SECOND, crash);
        let mut has_resumed = false;
        let outcome = run_scripted_plan(&plan, |transit| {
            has_resumed |= (7 * SECOND..9 * SECOND).contains(&transit.time)
                && matches!(transit.message, PeerMessage::HeaderSignature(_))
                && (transit.get_status)(transit.from)
                    .is_some_and(|status| status.ledger_time + SECOND > transit.unix_time);
        });
        assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
        assert!(has_resumed, "stalled without members 0 and {second_member}");
    }
}
