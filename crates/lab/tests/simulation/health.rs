//! What the status says while requests do not settle, or would not after one more fault.

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{
    ChangeKind, DisruptionKind, Plan, PlannedChange, Traffic, Transit, run_scripted_plan,
};
use wulan_replica::MemberHealth::{self, *};
use wulan_replica::{PeerMessage, Problem, ReplicaStatus};
use wulan_types::{MILLISECOND, Micros, Policy, ProtocolKind, Replication, SECOND, encode};

use crate::support::{add_disruption, create_fault, create_partition, create_plan, run_scripted};

const DURATION: Micros = 6 * SECOND;

fn create_faulty_plan(kinds: impl IntoIterator<Item = DisruptionKind>) -> Plan {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), DURATION);
    kinds.into_iter().for_each(|kind| add_disruption(&mut plan, SECOND..DURATION, kind));
    plan
}

/// Returns the statuses of the running replicas just before the faults end.
pub fn collect_statuses(plan: &Plan, mut script: impl FnMut(&mut Transit)) -> Vec<ReplicaStatus> {
    let mut statuses = Vec::new();
    let outcome = run_scripted_plan(plan, |transit| {
        if transit.time < plan.scenario.get_duration() - SECOND / 2 {
            script(transit);
        } else if statuses.is_empty() {
            statuses.extend((0..4).filter_map(transit.get_status));
        }
    });
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    statuses
}

fn create_skew(replica: u16, offset_s: i64) -> DisruptionKind {
    DisruptionKind::ClockSkew { replica, offset_us: offset_s * SECOND as i64 }
}

#[track_caller]
pub fn check_status(
    status: &ReplicaStatus,
    problem: Option<Problem>,
    margin: i64,
    health: [MemberHealth; 4],
) {
    assert_eq!((status.problem, status.fault_margin), (problem, margin), "{status:?}");
    assert_eq!((status.is_ready, &status.member_health[..]), (problem.is_none(), &health[..]));
}

#[test]
fn cluster_without_faults_is_ready_with_its_whole_margin() {
    for status in collect_statuses(&create_faulty_plan([create_skew(3, -1)]), |_| {}) {
        check_status(&status, None, 1, [Healthy; 4]);
    }
}

/// Members 1, 2 and 3 would be no working quorum.
#[test]
fn broken_link_between_two_other_members_uses_up_the_margin() {
    for is_one_way in [false, true] {
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 8 * SECOND);
        for (source, target) in [(1, 2), (2, 1)].into_iter().skip(is_one_way.into()) {
            add_disruption(
                &mut plan,
                SECOND..8 * SECOND,
                create_partition(&[source], &[target], Traffic::All),
            );
        }
        let statuses = collect_statuses(&plan, |_| {});
        check_status(&statuses[0], None, 0, [Healthy, Healthy, LinkBroken, Healthy]);
        assert!(statuses.iter().all(|status| status.fault_margin == 0), "{statuses:?}");
    }
}

/// The member with the most broken links, 6, is in no minimum cover.
#[test]
fn broken_links_of_two_members_cost_two_faults() {
    let mut plan = create_plan(7, Policy::Fixed(ProtocolKind::Pbft), 8 * SECOND);
    for (sources, target) in [([5, 6], 0), ([4, 6], 1)] {
        let partition = create_partition(&sources, &[target], Traffic::All);
        add_disruption(&mut plan, SECOND..8 * SECOND, partition);
    }
    let status = &collect_statuses(&plan, |_| {})[2];
    assert_eq!(status.fault_margin, 0, "{:?}", status.member_health);
}

/// With another member stopped, it would be the median, and new requests would be refused.
#[test]
fn clock_that_is_two_seconds_slow_uses_up_the_margin() {
    for status in collect_statuses(&create_faulty_plan([create_skew(3, -2)]), |_| {}) {
        check_status(&status, None, 0, [Healthy, Healthy, Healthy, ClockSkewed]);
    }
}

#[test]
fn clocks_within_a_second_of_true_time_on_both_sides_keep_the_margin() {
    let skews = (0..)
        .zip([800_000, 800_000, -800_000, -800_000])
        .map(|(replica, offset_us)| DisruptionKind::ClockSkew { replica, offset_us });
    for status in collect_statuses(&create_faulty_plan(skews), |_| {}) {
        check_status(&status, None, 1, [Healthy; 4]);
    }
}

#[test]
fn link_delay_does_not_make_the_own_permitted_clock_skewed() {
    let skews = (0..)
        .zip([970_000, -970_000, -970_000, -970_000])
        .map(|(replica, offset_us)| DisruptionKind::ClockSkew { replica, offset_us });
    let mut plan = create_faulty_plan(skews);
    plan.scenario.phases[0].rtt_ms = 200.0;
    // With the second value, one direction has almost all of the measured round trip.
    for extra_delay in [0, 90 * MILLISECOND] {
        let delay_messages = |transit: &mut Transit| {
            transit.delay = Some(if transit.from == 0 { 0 } else { extra_delay })
        };
        for status in collect_statuses(&plan, delay_messages) {
            check_status(&status, None, 1, [Healthy; 4]);
        }
    }
}

#[test]
fn skewed_clock_uses_up_the_margin_that_maintenance_would_need() {
    let statuses = collect_statuses(&create_faulty_plan([create_skew(3, -60)]), |_| {});
    let health = [Healthy, Healthy, Healthy, ClockSkewed];
    check_status(&statuses[0], None, 0, health);
    check_status(&statuses[3], Some(Problem::ClockSkewed), 0, health);

    let mut plan = create_faulty_plan([create_skew(3, -60), create_fault(FaultKind::Crash, &[2])]);
    plan.parameters.validity_before_us = 2 * SECOND;
    let health = [Healthy, Healthy, Silent, ClockSkewed];
    check_status(&collect_statuses(&plan, |_| {})[0], Some(Problem::ClockSkewed), -1, health);
}

#[test]
fn jump_of_all_clocks_is_named_also_after_its_hold() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 8 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(0.0);
    (0..4).for_each(|id| add_disruption(&mut plan, SECOND..8 * SECOND, create_skew(id, 3_600)));
    for status in collect_statuses(&plan, |_| {}) {
        assert!(status.pending_jump.unwrap().is_hold_complete);
        check_status(&status, Some(Problem::ClockJump), -1, [Healthy; 4]);
    }
}

/// Correct leaders omit no acknowledged lane, so false claims remove the other explanation.
#[test]
fn lane_that_blocks_omit_is_named() {
    let plan = create_faulty_plan([create_partition(&[0], &[1, 2, 3], Traffic::Batches)]);
    let statuses = collect_statuses(&plan, |transit| {
        if let PeerMessage::Progress(progress) = &mut transit.message {
            progress.is_disk_full = transit.from >= 2;
        }
    });
    let health = [LaneStalled, Healthy, DiskFull, DiskFull];
    check_status(&statuses[0], Some(Problem::LaneStalled), -2, health);
}

#[test]
fn path_that_drops_large_messages_is_named() {
    let statuses = collect_statuses(&create_faulty_plan([]), |transit| {
        let is_large = matches!(&transit.message, PeerMessage::Batch(batch) if !batch.requests.is_empty())
            || (matches!(transit.message, PeerMessage::Mempool(_))
                && encode(&transit.message).len() > 400);
        transit.drop_if(transit.time > SECOND && transit.from == 3 && is_large);
    });
    let health = [Healthy, Healthy, Healthy, BatchesLost];
    check_status(&statuses[0], None, 0, health);
    check_status(&statuses[3], Some(Problem::BatchesLost), 0, health);
}

#[test]
fn path_that_drops_large_messages_is_named_without_any_request() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 100 * SECOND);
    plan.scenario.phases[0].rate = Rate::Constant(0.0);
    let statuses = collect_statuses(&plan, |transit| {
        transit.drop_if(transit.from == 3 && encode(&transit.message).len() > 1_100);
    });
    let health = [Healthy, Healthy, Healthy, BatchesLost];
    check_status(&statuses[0], None, 0, health);
    check_status(&statuses[3], Some(Problem::BatchesLost), 0, health);
}

#[test]
fn blocks_that_execute_no_lane_are_not_health() {
    let everyone = [0, 1, 2, 3];
    let plan = create_faulty_plan([create_partition(&everyone, &everyone, Traffic::Batches)]);
    for status in collect_statuses(&plan, |_| {}) {
        check_status(&status, Some(Problem::BatchesLost), -3, [BatchesLost; 4]);
    }
}

#[test]
fn member_that_cannot_finish_its_rejoin_counts_as_faulty() {
    let mut plan = create_faulty_plan([]);
    add_disruption(&mut plan, SECOND..SECOND + 1, create_fault(FaultKind::Wipe, &[3]));
    let statuses = collect_statuses(&plan, |transit| {
        transit.drop_if(matches!(transit.message, PeerMessage::Rejoin(_)));
    });
    let health = [Healthy, Healthy, Healthy, Rejoining];
    check_status(&statuses[0], None, 0, health);
    check_status(&statuses[3], Some(Problem::Rejoining), 0, health);
}

#[test]
fn member_with_a_full_disk_counts_as_faulty() {
    let plan = create_faulty_plan([DisruptionKind::FullDisk { replica: 3 }]);
    let (statuses, health) =
        (collect_statuses(&plan, |_| {}), [Healthy, Healthy, Healthy, DiskFull]);
    check_status(&statuses[0], None, 0, health);
    check_status(&statuses[3], Some(Problem::DiskFull), 0, health);
}

#[test]
fn full_disk_beside_a_crash_does_not_stop_ledger_time() {
    let crash = create_fault(FaultKind::Crash, &[2]);
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 15 * SECOND);
    for kind in [crash, DisruptionKind::FullDisk { replica: 3 }] {
        add_disruption(&mut plan, SECOND..15 * SECOND, kind);
    }
    let statuses = collect_statuses(&plan, |_| {});
    check_status(&statuses[0], None, -1, [Healthy, Healthy, Silent, DiskFull]);
}

#[test]
fn no_batch_is_sealed_while_all_disks_are_full() {
    let plan = create_faulty_plan((0..4).map(|replica| DisruptionKind::FullDisk { replica }));
    let statuses = collect_statuses(&plan, |transit| {
        assert!(transit.time < 3 * SECOND || !matches!(transit.message, PeerMessage::Batch(_)));
    });
    assert!(statuses.iter().all(|status| status.member_health == [DiskFull; 4]));
}

#[test]
fn stall_names_the_unresponsive_members() {
    let plan = create_faulty_plan([create_fault(FaultKind::Crash, &[2, 3])]);
    let health = [Healthy, Healthy, Silent, Silent];
    check_status(&collect_statuses(&plan, |_| {})[0], Some(Problem::Stalled), -1, health);
}

#[test]
fn restart_during_a_stall_does_not_hide_it() {
    let mut plan = create_faulty_plan([create_fault(FaultKind::Crash, &[2, 3])]);
    add_disruption(&mut plan, 2 * SECOND..2 * SECOND + 1, create_fault(FaultKind::Crash, &[0]));
    let health = [Starting, Healthy, Silent, Silent];
    check_status(&collect_statuses(&plan, |_| {})[0], Some(Problem::Stalled), -2, health);
}

/// Member 6 is down, so when it returns it still accepts what members 1 and 2 signed before.
#[test]
fn repaired_members_count_as_faulty_until_every_replica_has_executed_the_repair() {
    for restarts_observer in [false, true] {
        let mut plan = create_plan(7, Policy::Fixed(ProtocolKind::Pbft), DURATION);
        add_disruption(&mut plan, 1..DURATION, create_fault(FaultKind::Crash, &[6]));
        let create_rotation =
            |bank| PlannedChange { start: SECOND, bank, kind: ChangeKind::Rotation };
        plan.changes.push(create_rotation(1));
        let restart = if restarts_observer {
            plan.changes.push(create_rotation(2));
            create_fault(FaultKind::Crash, &[0])
        } else {
            create_fault(FaultKind::Wipe, &[2])
        };
        add_disruption(&mut plan, 2 * SECOND..2 * SECOND + 1, restart);
        let status = &collect_statuses(&plan, |_| {})[0];
        let health = [Healthy, RepairPending, RepairPending, Healthy, Healthy, Healthy, Silent];
        assert_eq!((status.fault_margin, &status.member_health[..]), (0, &health[..]));

        plan.disruptions[0].end = 4 * SECOND;
        let status = &collect_statuses(&plan, |_| {})[0];
        assert_eq!((status.fault_margin, &status.member_health[..]), (2, &[Healthy; 7][..]));
    }
}

/// No peer's claim shows replica 3 that it is behind, until its return is 300 ms old.
#[test]
fn returning_replica_is_current_only_once_it_has_every_earlier_block() {
    use FaultKind::{Crash, Isolate, Pause, Rollback, Wipe};
    for (kind, outage_ms) in
        [(Crash, 500), (Rollback, 500), (Wipe, 500), (Pause, 3_000), (Isolate, 3_000)]
    {
        let (mut plan, returns_at) = (create_faulty_plan([]), SECOND + outage_ms * MILLISECOND);
        add_disruption(&mut plan, SECOND..returns_at, create_fault(kind, &[3]));
        let (mut earlier_height, mut first_current_height) = (0, None);
        run_scripted(&plan, |transit| {
            let PeerMessage::Progress(progress) = &mut transit.message else { return };
            if transit.time < returns_at {
                earlier_height = earlier_height.max(progress.certified_height);
            } else if let Some(status) = (transit.get_status)(3).filter(|status| status.is_current)
            {
                first_current_height.get_or_insert(status.certified_height);
            }
            if transit.to == 3 && transit.time < returns_at + 300 * MILLISECOND {
                progress.certified_height = 0;
            }
        });
        assert!(first_current_height.unwrap() >= earlier_height, "{kind:?}");
    }
}

/// The only snapshot that member 0 restarts from follows both rejoins.
#[test]
fn restart_does_not_forget_rejoins_that_a_silent_replica_has_missed() {
    let mut plan = create_history_plan(7, 14 * SECOND, &[(4, 2), (5, 4)]);
    add_disruption(&mut plan, SECOND..14 * SECOND, create_fault(FaultKind::Crash, &[6]));
    add_disruption(&mut plan, 8 * SECOND..8 * SECOND + 1, create_fault(FaultKind::Crash, &[0]));
    let status = &collect_statuses(&plan, |_| {})[0];
    let health = [Healthy, Healthy, Healthy, Healthy, RepairPending, RepairPending, Silent];
    assert_eq!((status.fault_margin, &status.member_health[..]), (0, &health[..]));

    plan.disruptions[2].start = 7 * SECOND;
    assert_eq!(collect_statuses(&plan, |_| {})[0].member_health[4..], [Healthy, Healthy, Silent]);
}

/// The timestamp of member 6's last batch is later than both repairs, which it has not executed.
#[test]
fn restart_does_not_forget_repairs_that_a_replica_with_a_fast_clock_has_missed() {
    for has_key_changes in [false, true] {
        let mut plan = create_repair_plan(14 * SECOND, &[(4, 2), (5, 4)], has_key_changes);
        add_disruption(&mut plan, 0..2 * SECOND, create_skew(6, 30));
        add_disruption(&mut plan, SECOND..14 * SECOND, create_fault(FaultKind::Crash, &[6]));
        add_disruption(&mut plan, 8 * SECOND..8 * SECOND + 1, create_fault(FaultKind::Crash, &[0]));
        let status = &collect_statuses(&plan, |_| {})[0];
        let health = [RepairPending, RepairPending, Silent];
        assert_eq!((status.fault_margin, &status.member_health[4..]), (0, &health[..]));
    }
}

/// Each of `repairs` is one of seven members, and the second of its key change or its disk's loss.
fn create_repair_plan(duration: Micros, repairs: &[(u16, Micros)], has_key_changes: bool) -> Plan {
    let mut plan = create_history_plan(7, duration, if has_key_changes { &[] } else { repairs });
    if has_key_changes {
        plan.changes.extend(repairs.iter().map(|&(bank, second)| PlannedChange {
            start: second * SECOND,
            bank,
            kind: ChangeKind::Rotation,
        }));
    }
    plan
}

/// Each of `wipes` is a member, and the second at which it loses its disk. It then fetches a snapshot.
pub fn create_history_plan(
    replica_count: usize,
    duration: Micros,
    wipes: &[(u16, Micros)],
) -> Plan {
    let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Full);
    let mut plan = create_plan(replica_count, policy, duration);
    plan.parameters.snapshot_interval_us = SECOND / 2;
    plan.scenario.phases[0].rate = Rate::Constant(20.0);
    for &(member, second) in wipes {
        let wipe = create_fault(FaultKind::Wipe, &[member]);
        add_disruption(&mut plan, second * SECOND..second * SECOND + 1, wipe);
    }
    plan
}

/// Three of seven members are repaired in turn. For over 45 s, member 6 is down or claims to lack the
/// repairs, so their earlier statements would still count there.
#[test]
fn pending_repairs_count_without_a_timeout() {
    for (is_silent, has_key_changes) in [(true, false), (false, false), (true, true), (false, true)]
    {
        let mut plan = create_repair_plan(60 * SECOND, &[(5, 2), (4, 6), (3, 10)], has_key_changes);
        if is_silent {
            add_disruption(&mut plan, SECOND..60 * SECOND, create_fault(FaultKind::Crash, &[6]));
        }
        let statuses = collect_statuses(&plan, |transit| match &mut transit.message {
            PeerMessage::Progress(progress) if transit.from == 6 => progress.repair_epoch = 0,
            _ => {}
        });
        let ReplicaStatus { is_ready, fault_margin, member_health, .. } = &statuses[0];
        assert_eq!(
            (*is_ready, *fault_margin, &member_health[3..6]),
            (true, -1, &[RepairPending; 3][..]),
            "is_silent: {is_silent}, has_key_changes: {has_key_changes}"
        );
    }
}
