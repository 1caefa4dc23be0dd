//! Faults of disks and archives. Each run also ends with an audit of every correct member's files.

use std::ops::Range;

use wulan_lab::scenario::{FaultKind, Rate};
use wulan_lab::simulation::{
    DisruptionKind, FileClass, NEVER, Plan, StorageFault, run_plan, run_scripted_plan,
};
use wulan_replica::{MemberHealth, PeerMessage, Problem};
use wulan_storage::file_system::Damage;
use wulan_types::{MILLISECOND, Micros, ReplicaId, RetentionPolicy, SECOND};

use crate::history_repair::{record_statuses, remove_payloads};
use crate::retention::{WAIVED, create_retention_plan};
use crate::support::{
    add_disruption, assert_no_violation, create_fault, mark_byzantine, run_checked,
};

const SHORT_SEGMENTS: RetentionPolicy = RetentionPolicy {
    duration_s: None,
    waives_archives: false,
    max_segment_duration_s: 1,
    ..WAIVED
};

fn create_storage_plan(duration_s: u64, retention_s: Option<u64>) -> Plan {
    let retention = RetentionPolicy { duration_s: retention_s, ..SHORT_SEGMENTS };
    let mut plan = create_retention_plan(4, duration_s, Some(retention));
    (plan.storage.scrub_period_s, plan.storage.log_file_bytes) = (1, 64 << 10);
    plan.storage.has_archives = retention_s.is_some();
    plan
}

fn add_fault(
    plan: &mut Plan,
    interval: Range<Micros>,
    replicas: Range<ReplicaId>,
    fault: StorageFault,
) {
    for replica in replicas {
        add_disruption(plan, interval.clone(), DisruptionKind::Storage { replica, fault });
    }
}

#[test]
fn each_damage_lowers_the_margin_until_it_is_repaired() {
    for damage in Damage::ALL {
        let mut plan = create_storage_plan(10, None);
        let fault = StorageFault::Damage { files: FileClass::Segments, damage, file_count: 100 };
        add_fault(&mut plan, 3 * SECOND..4 * SECOND, 3..4, fault);
        let statuses = record_statuses(&plan, 0, |transit| {
            let is_response = matches!(transit.message, PeerMessage::TransferResponse { .. });
            transit.drop_if(is_response && transit.to == 3 && transit.time < 5 * SECOND);
        });
        assert_eq!(statuses[5].member_health[3], MemberHealth::MissingHistory, "{damage:?}");
        assert_eq!([2, 5, 9].map(|second| statuses[second].fault_margin), [1, 0, 1], "{damage:?}");
    }
}

#[test]
fn no_crash_or_failed_sync_of_all_members_loses_data() {
    let classes = [FileClass::Segments, FileClass::Fragments, FileClass::Snapshots, FileClass::Log];
    let linked_cases = [(FileClass::Segments, true), (FileClass::Fragments, true)];
    for (files, has_links) in classes.map(|files| (files, false)).into_iter().chain(linked_cases) {
        let mut plan = create_storage_plan(9, Some(2));
        if has_links {
            plan.storage.max_link_overhead_percent = 100_000;
        }
        for (index, replica) in (0..16).zip((0..4).cycle()) {
            let start = index as Micros / 4 * 2 * SECOND;
            let fault = StorageFault::Crash { files, change_count: index };
            add_fault(&mut plan, start..start + 2 * SECOND, replica..replica + 1, fault);
        }
        add_fault(&mut plan, 8 * SECOND..9 * SECOND, 0..4, StorageFault::FailedSync { files });
        let coverage = run_checked(&plan).coverage;
        assert!(!has_links || coverage.marks.contains_key("segment_links_log_files"), "{files:?}");
        let counts = coverage.counts;
        assert!(
            counts["storage_stops"] >= 16 && counts["pruned_blocks"] > 0,
            "{files:?}: {counts:?}"
        );
        assert_eq!(counts["rejoin_records"], 0, "{files:?}");
    }
}

#[test]
fn liar_neither_hastens_nor_holds_back_the_watermark() {
    for has_false_attestations in [true, false] {
        let mut plan = create_storage_plan(9, Some(1));
        plan.storage.has_false_attestations = has_false_attestations;
        mark_byzantine(&mut plan, &[3]);
        add_fault(&mut plan, 0..NEVER, 3..4, StorageFault::ArchiveOutage);
        add_fault(&mut plan, 0..6 * SECOND, 1..3, StorageFault::ArchiveOutage);
        let statuses = record_statuses(&plan, 0, |_| {});
        assert_eq!(statuses[5].history.watermark, 1);
        assert!(statuses[8].history.watermark > statuses[4].certified_height);
    }
}

#[test]
fn emptied_disk_is_refilled_from_its_own_archive() {
    let mut plan = create_storage_plan(10, Some(3_600));
    plan.storage.permits_gaps = true;
    add_disruption(&mut plan, 5 * SECOND..6 * SECOND, create_fault(FaultKind::Wipe, &[3]));
    let statuses = record_statuses(&plan, 3, |transit| {
        if transit.to == 3 && transit.time > 5 * SECOND {
            remove_payloads(transit);
        }
    });
    let first_gap = statuses[9].history.incomplete_heights.first();
    assert!(
        first_gap.is_some_and(|gap| gap.first_height > statuses[3].certified_height),
        "{first_gap:?}"
    );
}

#[test]
fn disks_that_fill_during_an_archive_outage_recover_unaided() {
    let mut plan = create_storage_plan(16, Some(1));
    (plan.scenario.request_bytes, plan.scenario.phases[0].rate) = (8_000, Rate::Constant(80.0));
    plan.storage.reserve_bytes = 8 << 20;
    add_fault(&mut plan, 0..NEVER, 0..4, StorageFault::LimitedSpace { free_bytes: 13 << 20 });
    add_fault(&mut plan, 0..12 * SECOND, 0..4, StorageFault::ArchiveOutage);
    let mut problems = Vec::new();
    let outcome = run_scripted_plan(&plan, |transit| {
        if transit.time >= problems.len() as Micros * SECOND {
            problems.push((transit.get_status)(0).unwrap().problem);
        }
    });
    assert_no_violation(&outcome);
    assert_eq!([problems[2], problems[11], problems[15]], [None, Some(Problem::DiskFull), None]);
    assert_eq!(outcome.coverage.counts["storage_stops"], 0);
}

#[test]
fn member_without_a_free_byte_resumes_once_it_has_pruned() {
    let mut plan = create_storage_plan(20, Some(1));
    (plan.scenario.request_bytes, plan.scenario.phases[0].rate) = (8_000, Rate::Constant(150.0));
    plan.storage.reserve_bytes = 1 << 20;
    add_fault(&mut plan, 0..15 * SECOND, 0..4, StorageFault::ArchiveOutage);
    add_fault(&mut plan, 13 * SECOND..NEVER, 3..4, StorageFault::LimitedSpace { free_bytes: 0 });
    add_disruption(&mut plan, 13 * SECOND..13 * SECOND + 1, create_fault(FaultKind::Crash, &[3]));
    let statuses = record_statuses(&plan, 0, |_| {});
    assert_eq!([12, 14, 19].map(|second| statuses[second].fault_margin), [1, 0, 1]);
}

#[test]
fn lack_of_descriptors_during_a_start_causes_no_rejoin() {
    let mut plan = create_storage_plan(8, None);
    add_fault(&mut plan, 2 * SECOND..8 * SECOND, 3..4, StorageFault::OpenErrors { fraction: 0.03 });
    for start in (2 * SECOND..8 * SECOND).step_by(100 * MILLISECOND as usize) {
        add_disruption(&mut plan, start..start + 1, create_fault(FaultKind::Crash, &[3]));
    }
    let outcome = run_plan(&plan, false);
    assert_no_violation(&outcome);
    assert!(outcome.coverage.counts["storage_stops"] > 20);
}

/// Without jitter, all answers to the handshake arrive together, so the replica votes at once.
#[test]
fn restart_does_not_hide_missing_shares() {
    let mut plan = create_storage_plan(9, None);
    plan.scenario.phases[0].jitter_ms = 0.0;
    add_disruption(&mut plan, 2 * SECOND..3 * SECOND, create_fault(FaultKind::Wipe, &[3]));
    add_disruption(
        &mut plan,
        6 * SECOND..6 * SECOND + 1,
        create_fault(FaultKind::Crash, &[0, 1, 2, 3]),
    );
    let statuses = record_statuses(&plan, 0, |transit| {
        if transit.to == 3 && transit.time < 8 * SECOND {
            remove_payloads(transit);
        }
    });
    assert_eq!(statuses[8].member_health[3], MemberHealth::MissingHistory);
}

#[test]
fn member_that_lost_its_archive_lowers_the_margin_until_the_restore_ends() {
    let mut plan = create_storage_plan(26, Some(1));
    plan.storage.archives_share_disks = true;
    plan.storage.archive_restore_us = SECOND;
    add_disruption(&mut plan, 10 * SECOND..10 * SECOND + 1, create_fault(FaultKind::Wipe, &[3]));
    let statuses = record_statuses(&plan, 0, |_| {});
    assert_eq!(statuses[15].member_health[3], MemberHealth::MissingHistory);
    assert_eq!([9, 15, 25].map(|second| statuses[second].fault_margin), [1, 0, 1]);
}

#[test]
fn replaced_host_lowers_the_margin_until_its_archive_starts() {
    let mut plan = create_storage_plan(15, Some(1));
    plan.storage.archives_share_disks = true;
    add_disruption(&mut plan, 4 * SECOND..4 * SECOND + 1, create_fault(FaultKind::Wipe, &[3]));
    add_fault(&mut plan, 4 * SECOND..11 * SECOND, 3..4, StorageFault::ArchiveOutage);
    let statuses = record_statuses(&plan, 3, |_| {});
    assert_eq!(statuses[10].member_health[3], MemberHealth::MissingHistory);
    assert_eq!([3, 10, 14].map(|second| statuses[second].fault_margin), [1, 0, 1]);
    assert_eq!(statuses[10].history.unarchived_heights[0].first_height, 1);
}

/// The standard tables fill their first page early in the run.
#[test]
fn faults_of_the_page_store_and_its_index_change_no_outcome() {
    let faults = [FileClass::Pages, FileClass::Index].into_iter().flat_map(|files| {
        let crashes =
            [2, 5, 7].map(|change_count| (0, StorageFault::Crash { files, change_count }));
        let damages = [Damage::FlippedBit, Damage::Truncation]
            .map(|damage| (3 * SECOND / 2, StorageFault::Damage { files, damage, file_count: 4 }));
        crashes.into_iter().chain([(0, StorageFault::FailedSync { files })]).chain(damages)
    });
    for (start, fault) in faults {
        let mut plan = crate::support::create_plan(4, wulan_types::Policy::Rotate, 4 * SECOND);
        plan.parameters.snapshot_interval_us = SECOND / 4;
        plan.parameters.synthetic_reference_count =
            4 * (wulan_ledger::REFERENCE_PAGE_LENGTH as u32 - 3);
        let mix = &mut plan.scenario.workload;
        (mix.reference_fraction, mix.reference_reuse_fraction) = (1.0, 0.8);
        // Only a payment without an acceptance time has the standard lifetime.
        mix.reference_terms_fraction = 1.0;
        add_fault(&mut plan, start..start + 2 * SECOND, 3..4, fault);
        let counts = run_checked(&plan).coverage.counts;
        // The index keeps in memory what it cannot write.
        let is_harmless = matches!(fault, StorageFault::FailedSync { files: FileClass::Index });
        assert_eq!(counts["crashes"] + counts["disk_damages"] == 0, is_harmless, "{fault:?}");
    }
}
