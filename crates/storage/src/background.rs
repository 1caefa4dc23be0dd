//! Runs the maintenance tasks of a store, one step at a time.

use std::io;
use std::path::Path;

use parking_lot::MutexGuard;
use wulan_types::{Height, Micros, SECOND};

use crate::Storage;
use crate::file_system::is_space_error;
use crate::history::HistoryReader;
use crate::maintenance::{MEASUREMENT_INTERVAL, MaintenanceTask};

impl Storage {
    /// Runs one step of each background task at the Unix time `now`. Returns whether more work is
    /// due at once. After an error, which is the first task's that failed, the replica may continue.
    pub fn run_background_step(&self, now: Micros) -> io::Result<bool> {
        let results = MaintenanceTask::ALL.map(|task| self.run_maintenance_task(task, now));
        results.into_iter().try_fold(false, |has_work, result| Ok(has_work | result?))
    }

    pub(crate) fn run_maintenance_task(
        &self,
        task: MaintenanceTask,
        now: Micros,
    ) -> io::Result<bool> {
        self.run_task(task, now)
            .inspect_err(|_| self.maintenance.gauges.lock().failed_step_count += 1)
    }

    fn run_task(&self, task: MaintenanceTask, now: Micros) -> io::Result<bool> {
        let (history, maintenance) = (&*self.history, &self.maintenance);
        match task {
            MaintenanceTask::Space => self.update_space(now).map(|()| false),
            MaintenanceTask::Seal => {
                let pruning_result = self.prune_history();
                let mut sealer = self.sealer.lock();
                let has_sealed =
                    !self.awaits_space() && sealer.run_step(history, self.can_grow(), now)?;
                // A snapshot's commit must not wait for a whole conversion or repair.
                MutexGuard::unlock_fair(sealer);
                pruning_result.map(|()| has_sealed)
            }
            MaintenanceTask::Check => maintenance.checker.lock().run_step(history, now),
            MaintenanceTask::Scrub => {
                let mut scrubber = maintenance.scrubber.lock();
                scrubber.committee.clone_from(&maintenance.committee.lock());
                let result =
                    scrubber.run_step(history, &self.manifest, &self.chunks, &self.pages, now);
                let mut gauges = maintenance.gauges.lock();
                gauges.scrub_pass_count = scrubber.pass_count;
                gauges.scrub_verified_at = scrubber.progress.verified_at;
                result.map(|()| false)
            }
            MaintenanceTask::Refill => {
                Ok(self.can_grow() && maintenance.refill.lock().run_step(history, now)?)
            }
        }
    }

    fn update_space(&self, now: Micros) -> io::Result<()> {
        let mut gauges = self.maintenance.gauges.lock();
        gauges.scrub_age_s = gauges.scrub_verified_at.map_or(0, |time| now.abs_diff(time) / SECOND);
        let is_due =
            gauges.measured_at.is_none_or(|time| now.abs_diff(time) >= MEASUREMENT_INTERVAL);
        gauges.measured_at = is_due.then_some(now).or(gauges.measured_at);
        drop(gauges);
        let file_system = &self.layout.file_system;
        let space = file_system.measure_space(&self.layout.root)?;
        self.space.lock().record_sample(&self.config, space, now);
        self.snapshots.prune_log(self.is_disk_full())?;
        if !is_due {
            return Ok(());
        }
        let first_file = self.manifest.get_manifest().first_log_file;
        let files = first_file..=self.allocator.get_active_file().unwrap_or(first_file);
        let lengths =
            files.map(|file| file_system.get_file_length(&self.layout.get_log_file_path(file)));
        self.maintenance.gauges.lock().log_bytes = lengths.sum::<io::Result<_>>()?;
        // A deleted or replaced directory stops the replica, and must not receive the manifest.
        self.check_directory().map_or(Ok(()), |()| self.manifest.repair_file())
    }

    fn prune_history(&self) -> io::Result<()> {
        let watermark = *self.history.get_heights().start();
        let mut pruned_watermark = self.maintenance.pruned_watermark.lock();
        if watermark > *pruned_watermark {
            self.store_watermark(watermark)?;
            let layout = &self.layout;
            layout.delete_numbered_files(&layout.get_checkpoints_directory(), watermark - 1)?;
            layout.delete_numbered_files(&layout.get_states_directory(), watermark - 1)?;
            *pruned_watermark = watermark;
        }
        let recycle_links = |directory: &Path| match self.can_grow() {
            true => self.allocator.recycle_links(directory),
            false => Ok(()),
        };
        self.sealer.lock().prune_history(&self.history, watermark, &recycle_links)
    }

    fn store_watermark(&self, watermark: Height) -> io::Result<()> {
        if self.manifest.get_manifest().watermark >= watermark {
            return Ok(());
        }
        match self.manifest.save_change(|manifest| manifest.watermark = watermark) {
            // A copy-on-write file system may have no space until pruning frees some. If a crash
            // intervenes, the pruned heights count as missing until the watermark is raised again.
            Err(error) if is_space_error(&error) => {
                self.manifest.stage_change(|manifest| manifest.watermark = watermark);
                Ok(())
            }
            result => result,
        }
    }
}
