//! The watermark in a running cluster: attestations, exclusions, full disks and quotas.

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{DisruptionKind, Plan, Transit, run_scripted_plan};
use wulan_replica::{MemberHealth, PeerMessage, ReplicaStatus, TransferResponse};
use wulan_types::*;

use crate::history_repair::record_statuses;
use crate::rules_versions::inject_proposal;
use crate::support::{
    add_disruption, assert_no_violation, create_fault, create_plan, mark_byzantine,
};

pub const WAIVED: RetentionPolicy = RetentionPolicy {
    duration_s: Some(8),
    waives_archives: true,
    max_segment_duration_s: 3_600,
    quota_bytes: None,
    first_retained_old_height: 0,
};

pub fn create_retention_plan(
    replica_count: usize,
    duration_s: u64,
    retention: Option<RetentionPolicy>,
) -> Plan {
    let policy = Policy::FixedWith(ProtocolKind::Pbft, Replication::Coded);
    let mut plan = create_plan(replica_count, policy, duration_s * SECOND);
    (plan.parameters.retention, plan.parameters.snapshot_interval_us) = (retention, SECOND);
    (plan.scenario.request_bytes, plan.scenario.phases[0].rate) = (1_024, Rate::Constant(20.0));
    plan
}

#[test]
fn member_that_was_down_beyond_the_retention_repairs_only_what_is_retained() {
    let mut plan = create_retention_plan(4, 30, Some(WAIVED));
    add_disruption(&mut plan, 2 * SECOND..20 * SECOND, create_fault(FaultKind::Crash, &[3]));
    let statuses = record_statuses(&plan, 0, |_| {});
    for (second, status) in statuses.iter().enumerate().take(30).skip(12) {
        let expected =
            statuses[second - 11].certified_height..=statuses[second - 8].executed_height + 1;
        assert!(expected.contains(&status.history.watermark), "second {second}: {status:?}");
    }
    assert_eq!([statuses[19].fault_margin, statuses[25].fault_margin], [0, 1]);
}

#[test]
fn nothing_expires_without_archives_whatever_a_peer_claims() {
    let mut plan =
        create_retention_plan(4, 15, Some(RetentionPolicy { waives_archives: false, ..WAIVED }));
    mark_byzantine(&mut plan, &[3]);
    add_disruption(&mut plan, 10 * SECOND..12 * SECOND, DisruptionKind::FullDisk { replica: 0 });
    let statuses = record_statuses(&plan, 0, |transit| match &mut transit.message {
        PeerMessage::Progress(progress) if transit.from == 3 => progress.watermark = Height::MAX,
        _ => {}
    });
    let history = &statuses[14].history;
    assert!(history.expired_height > 0 && history.first_complete_height == 1, "{history:?}");
}

/// No peer serves the blocks below 20 to the three wiped members. Member 6 may claim to lack history.
#[test]
fn lost_blocks_lower_the_margin_until_a_quorum_excludes_them_and_a_liar_counts_once() {
    for has_liar in [false, true] {
        let mut plan = create_retention_plan(7, 26, None);
        plan.parameters.policy = Policy::Fixed(ProtocolKind::Pbft);
        for (member, start) in [(3, 10 * SECOND), (4, 12 * SECOND), (5, 14 * SECOND)] {
            add_disruption(&mut plan, start..start + 1, create_fault(FaultKind::Wipe, &[member]));
        }
        let mut exclusion = Some(ConsortiumAction::ExcludeHistory(vec![(1..=19).into()]));
        let statuses = record_statuses(&plan, 0, |transit| {
            if let Some(action) = exclusion.take_if(|_| transit.time > 22 * SECOND) {
                inject_proposal(transit, action);
            }
            match &mut transit.message {
                PeerMessage::TransferResponse {
                    response: TransferResponse::Metadata(blocks),
                    ..
                } if blocks.first().is_some_and(|block| block.certificate.header.height < 20)
                    && transit.time > 10 * SECOND =>
                {
                    blocks.clear()
                }
                PeerMessage::Progress(progress)
                    if has_liar && transit.from == 6 && transit.time < 26 * SECOND =>
                {
                    progress.lacks_history = true
                }
                _ => {}
            }
        });
        assert_eq!(statuses[21].member_health[3..6], [MemberHealth::MissingHistory; 3]);
        assert_eq!(statuses[25].member_health[..6], [MemberHealth::Healthy; 6]);
        assert_eq!(
            [21, 25].map(|second| statuses[second].fault_margin + i64::from(has_liar)),
            [-1, 2]
        );
    }
}

/// Returns the status of member 0 in each second of a run that refuses requests.
fn run_with_refusals(plan: &Plan, mut script: impl FnMut(&mut Transit)) -> Vec<ReplicaStatus> {
    let mut statuses = Vec::new();
    assert_no_violation(&run_scripted_plan(plan, |transit| {
        script(transit);
        if transit.time >= statuses.len() as Micros * SECOND {
            statuses.extend((transit.get_status)(0));
        }
    }));
    statuses
}

#[test]
fn history_ages_while_every_disk_is_full() {
    let mut plan =
        create_retention_plan(4, 140, Some(RetentionPolicy { duration_s: Some(60), ..WAIVED }));
    plan.scenario.phases[0].rate = Rate::Constant(2.0);
    for replica in 0..4 {
        add_disruption(&mut plan, 10 * SECOND..135 * SECOND, DisruptionKind::FullDisk { replica });
    }
    let statuses = run_with_refusals(&plan, |_| {});
    assert!(statuses[134].history.watermark > statuses[10].certified_height, "{:?}", statuses[134]);
    let block_count = statuses[134].certified_height - statuses[12].certified_height;
    assert!(block_count < 200, "block_count is {block_count}");
}

#[test]
fn quota_bounds_the_history_and_payments_resume_as_it_expires() {
    let quota_bytes = 2_000_000;
    let mut plan = create_retention_plan(
        4,
        25,
        Some(RetentionPolicy { quota_bytes: Some(quota_bytes), ..WAIVED }),
    );
    (plan.scenario.request_bytes, plan.scenario.phases[0].rate) = (8_192, Rate::Constant(40.0));
    let statuses = run_with_refusals(&plan, |_| {});
    let sizes = Vec::from_iter(statuses[..25].iter().map(|status| status.history.retained_bytes));
    assert!(
        sizes[8..].iter().all(|size| (quota_bytes / 2..=quota_bytes * 11 / 10).contains(size)),
        "{sizes:?}"
    );
    assert!(statuses.iter().any(|status| !status.history.refused_banks.is_empty()));
}
