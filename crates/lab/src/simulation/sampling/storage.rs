//! Samples the retention, the storage settings, and the faults of disks and archives.

use rand::RngExt;
use wulan_storage::file_system::Damage;
use wulan_types::{MILLISECOND, ReplicaId, RetentionPolicy};

use super::PlanSampler;
use crate::simulation::FileClass::{Any, Fragments, Log, Manifest, Segments, Snapshots};
use crate::simulation::{Disruption, DisruptionKind, NEVER, Plan, StorageFault, StorageSettings};

impl PlanSampler {
    pub(super) fn add_storage(&mut self, plan: &mut Plan) {
        let policy = RetentionPolicy {
            duration_s: self.choose_item(&[None, Some(1), Some(1), Some(2), Some(4)]),
            waives_archives: self.rng.random_bool(0.3),
            max_segment_duration_s: self.choose_item(&[1, 1, 1, 3_600]),
            ..RetentionPolicy::default()
        };
        plan.parameters.retention = Some(policy);
        plan.storage = StorageSettings {
            log_file_bytes: self.choose_item(&[8, 64, 64, 1_024]) << 10,
            // Most sampled loads are too low for links under the default.
            max_link_overhead_percent: if plan.seed % 4 == 1 { 5 } else { 100_000 },
            scrub_period_s: self.choose_item(&[1, 2]),
            direct_io: self.rng.random_bool(0.25),
            has_markers: self.rng.random_bool(0.3),
            has_archives: self.rng.random_bool(if policy.waives_archives { 0.3 } else { 0.9 }),
            has_false_attestations: self.rng.random(),
            ..StorageSettings::default()
        };
        for _ in 0..self.choose_item(&[0, 1, 2, 4]) {
            let (replica, fault) = (self.sample_replicas(1)[0], self.sample_harmless_fault());
            self.add_disruption(DisruptionKind::Storage { replica, fault });
        }
        if plan.storage.has_archives && self.rng.random() {
            self.add_archive_outage();
        }
        for replica in self.faulty.clone() {
            if !self.byzantine.contains(&replica) {
                (0..self.choose_item(&[0, 1, 2, 4])).for_each(|_| self.add_damage(replica));
            }
        }
        plan.disruptions.append(&mut self.disruptions);
        plan.storage.archives_share_disks = self.rng.random_bool(0.7);
        plan.storage.archive_restore_us = self.choose_item(&[100, 100, 700, 5_000]) * MILLISECOND;
    }

    /// Returns a fault that destroys no synced data, so any number of members may have it.
    fn sample_harmless_fault(&mut self) -> StorageFault {
        let files = self.choose_item(&[Any, Log, Segments, Fragments, Snapshots, Manifest]);
        match self.rng.random_range(0..8) {
            0..4 => StorageFault::Crash { files, change_count: self.rng.random_range(0..24) },
            4..6 => StorageFault::FailedSync { files },
            6 => StorageFault::LimitedSpace { free_bytes: self.choose_item(&[0, 16, 128]) << 10 },
            _ => StorageFault::OpenErrors { fraction: self.choose_item(&[0.01, 0.2, 1.0]) },
        }
    }

    fn add_archive_outage(&mut self) {
        let start = self.rng.random_range(0..self.duration / 2);
        for replica in self.sample_subset() {
            let kind = DisruptionKind::Storage { replica, fault: StorageFault::ArchiveOutage };
            // It may outlast the healing, since an outage must only delay pruning.
            let end = self.choose_item(&[self.duration, NEVER]);
            self.disruptions.push(Disruption { start, end, kind });
        }
    }

    fn add_damage(&mut self, replica: ReplicaId) {
        let fault = if self.rng.random_bool(0.2) {
            StorageFault::ReadErrors { fraction: self.choose_item(&[0.002, 0.05, 1.0]) }
        } else {
            StorageFault::Damage {
                files: self.choose_item(&[
                    Any, Log, Segments, Segments, Segments, Fragments, Snapshots, Manifest,
                ]),
                damage: self.choose_item(&Damage::ALL),
                file_count: self.choose_item(&[1, 1, 3, 100]),
            }
        };
        // Early in a run there are few files.
        let start = self.rng.random_range(self.duration / 2..self.duration);
        let end = (start + self.sample_length()).min(self.duration);
        self.disruptions.push(Disruption {
            start,
            end,
            kind: DisruptionKind::Storage { replica, fault },
        });
    }
}
