//! One machine's file system, and the storage code that runs on it.

use std::fmt::Display;
use std::io;
use std::sync::Arc;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_replica::{Job, JobResult};
use wulan_storage::file_system::{Damage, FileSystem, SimulatedFileSystem};
use wulan_storage::history::{HistoryReader, HistoryStore, Segment, SegmentFile};
use wulan_storage::{HistoryDirectory, Recovery, SteppedLog, Storage, StorageError};
use wulan_types::{
    Digest, KeyHistory, Micros, Record, ReplicaId, SnapshotCertificate, mark_coverage,
};

use super::model::{CertifiedBlocks, DiskModel};
use super::settings::{DATA_DIRECTORY, FileClass, MARKER_FILE, StorageSettings};
use crate::simulation::check::{CheckResult, require};

/// Bounds the background work of one interval.
const MAX_STEP_COUNT: usize = 32;
/// The pass that is under way at the time of a damage may have passed it.
const PASSES_TO_FIND_DAMAGE: u64 = 2;
/// `EIO` and `ENOSPC`.
const DISK_ERROR_NUMBERS: [i32; 2] = [5, 28];

/// What a crash loses.
struct RunningStorage {
    store: Arc<Storage>,
    log: SteppedLog,
    /// The records that wait for the sync in progress.
    queued_records: Vec<Record>,
    scrub_pass_count: u64,
    /// The error for which the node would stop.
    failure: Option<String>,
}

pub struct DiskCopy {
    key_history: Option<Arc<KeyHistory>>,
    file_system: SimulatedFileSystem,
    model: DiskModel,
    is_damaged: bool,
}

pub struct RecoveredState {
    pub store: Arc<Storage>,
    pub snapshot: Option<SnapshotCertificate>,
    pub records: Vec<Record>,
    /// Whether the storage reports a loss, and whether there is one, noticed or not.
    pub reports_loss: bool,
    pub has_loss: bool,
}

pub enum StartError {
    /// An injected fault has made the start fail.
    Transient(String),
    /// The operator must empty the damaged data directory.
    Unusable,
    Violation(String),
}

pub struct Disk {
    pub(super) file_system: SimulatedFileSystem,
    pub model: DiskModel,
    /// The node, not the storage code, writes this file.
    pub key_history: Option<Arc<KeyHistory>>,
    /// Whether a copy has been restored since the latest start.
    pub is_restored: bool,
    rng: ChaCha8Rng,
    running: Option<RunningStorage>,
    /// Whether a fault may have destroyed synced data since the disk was empty.
    is_damaged: bool,
    has_read_errors: bool,
    /// The passes that the scrub must still finish before it has seen all damage.
    pub(super) pending_pass_count: u64,
    /// The file system's count of injected errors at the latest start.
    initial_error_count: u64,
    initial_disk_error_count: u64,
}

fn create_file_system(seed: u64) -> SimulatedFileSystem {
    let file_system = SimulatedFileSystem::new(seed);
    for path in [&format!("{DATA_DIRECTORY}/lock"), MARKER_FILE] {
        (&file_system as &dyn FileSystem).create_parents(path.as_ref()).expect("it has no faults");
    }
    file_system
}

impl Default for Disk {
    fn default() -> Self {
        Self::new(0)
    }
}

impl Disk {
    pub fn new(seed: u64) -> Self {
        Self {
            file_system: create_file_system(seed),
            model: DiskModel::default(),
            rng: ChaCha8Rng::seed_from_u64(!seed),
            key_history: None,
            is_restored: false,
            running: None,
            is_damaged: false,
            has_read_errors: false,
            pending_pass_count: 0,
            initial_error_count: 0,
            initial_disk_error_count: 0,
        }
    }

    pub fn get_store(&self) -> Option<&Storage> {
        self.running.as_ref().map(|running| &*running.store)
    }

    pub(super) fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// Returns whether a fault of the plan can explain an error of this process.
    fn has_fault(&self) -> bool {
        self.is_damaged || self.file_system.get_injected_error_count() > self.initial_error_count
    }

    /// Returns whether damage, or an injected failure of a write or a sync, is the `cause` of a stop.
    fn excuses_stop(&self, cause: &str) -> bool {
        let names_error =
            |number| cause.contains(&io::Error::from_raw_os_error(number).to_string());
        let has_disk_error =
            self.file_system.get_disk_error_count() > self.initial_disk_error_count;
        self.is_damaged
            || self.file_system.is_halted()
            || (has_disk_error && DISK_ERROR_NUMBERS.into_iter().any(names_error))
    }

    pub fn start_storage(
        &mut self,
        settings: &StorageSettings,
        cluster_id: Digest,
        owner: ReplicaId,
    ) -> Result<RecoveredState, StartError> {
        self.initial_error_count = self.file_system.get_injected_error_count();
        self.initial_disk_error_count = self.file_system.get_disk_error_count();
        let mut state = self.open_storage(settings, cluster_id, owner).map_err(|error| {
            self.stop_storage(false);
            match error {
                _ if self.is_damaged && inspect_disk(self, false).is_none() => StartError::Unusable,
                StorageError::Io(error) if self.has_fault() => {
                    StartError::Transient(error.to_string())
                }
                error => StartError::Violation(format!("cannot start: {error}")),
            }
        })?;
        let snapshot = state.snapshot.as_ref().map(|certificate| &certificate.manifest);
        if let Err(problem) =
            self.model.check_recovery(snapshot, &state.records, state.reports_loss)
        {
            if !self.is_damaged {
                return Err(StartError::Violation(problem));
            }
            state.has_loss = true;
            self.model.clear_history();
        }
        self.model.apply_recovery(snapshot.cloned(), state.records.clone(), state.reports_loss);
        Ok(state)
    }

    fn open_storage(
        &mut self,
        settings: &StorageSettings,
        cluster_id: Digest,
        owner: ReplicaId,
    ) -> Result<RecoveredState, StorageError> {
        let mut recovery = Recovery::open_on_file_system(
            Arc::new(self.file_system.clone()),
            Digest(self.rng.random()),
            DATA_DIRECTORY.as_ref(),
            cluster_id,
            owner,
            settings.create_config(),
        )?;
        let (store, snapshot, mut records) =
            (recovery.get_store(), recovery.get_snapshot(), Vec::new());
        let reports_loss = recovery.replay_records(&mut |record| records.push(record))?.is_damaged;
        self.running = Some(RunningStorage {
            store: store.clone(),
            log: recovery.open_log()?,
            queued_records: Vec::new(),
            scrub_pass_count: 0,
            failure: None,
        });
        Ok(RecoveredState { store, snapshot, records, reports_loss, has_loss: reports_loss })
    }

    /// With `loses_power`, nothing unsynced survives. Otherwise either only the process ends, or
    /// the machine does too, and a random part survives.
    pub fn stop_storage(&mut self, loses_power: bool) {
        if self.rng.random() {
            self.write_records();
        }
        self.running = None;
        self.model.record_crash();
        let choices: &[f64] = if loses_power { &[1.0] } else { &[0.0, 0.0, 0.1, 0.5, 0.9] };
        match choices.choose(&mut self.rng) {
            Some(0.0) | None => self.file_system.end_process(),
            Some(&loss_probability) => self.file_system.lose_power(loss_probability),
        }
    }

    /// Calls `run` unless the storage has failed. An error is a failure.
    fn run_storage<T, E: Display>(
        &mut self,
        run: impl FnOnce(&mut RunningStorage) -> Result<T, E>,
    ) -> Option<T> {
        let running = self.running.as_mut().filter(|running| running.failure.is_none())?;
        run(running).map_err(|error| running.failure = Some(error.to_string())).ok()
    }

    /// Notes that the replica has stopped itself. Only a fault of the disk excuses that.
    pub fn record_stop(&mut self, reason: String) -> CheckResult {
        let is_damaged_page = self.is_damaged && reason.starts_with("a page of payment references");
        require!(reason.contains(DATA_DIRECTORY) || is_damaged_page, "stops: {reason}");
        self.run_storage(|_| Err::<(), _>(reason));
        Ok(())
    }

    /// Returns the cause for which the process must stop, or a violation if no fault explains it.
    pub fn find_failure(&self) -> Result<Option<String>, String> {
        let Some(running) = &self.running else { return Ok(None) };
        if let Some(cause) = &running.failure {
            require!(self.excuses_stop(cause), "stops: {cause}");
        }
        let is_halted = self.file_system.is_halted();
        mark_coverage("crash_inside_storage_operation", is_halted);
        Ok(running.failure.clone().or_else(|| is_halted.then(|| "a planned crash".into())))
    }

    pub fn append_record(&mut self, record: Record, blocks: &mut CertifiedBlocks) -> CheckResult {
        self.running.iter_mut().for_each(|running| running.queued_records.push(record.clone()));
        self.model.append_record(record, blocks)
    }

    /// Writes the queued records. Returns whether the log runs, so that a sync can follow.
    pub fn write_records(&mut self) -> bool {
        let result = self.run_storage(|RunningStorage { log, queued_records, .. }| {
            if log.is_running() && !queued_records.is_empty() {
                log.append(std::mem::take(queued_records))?;
                log.write_records()?;
            }
            io::Result::Ok(log.is_running())
        });
        result == Some(true)
    }

    /// Syncs the next `record_count` records, which are written. Returns whether that succeeded.
    pub fn sync_records(&mut self, record_count: usize) -> bool {
        let result = self.run_storage(|running| running.log.sync_records());
        result.map(|_| self.model.sync_records(record_count)).is_some()
    }

    pub fn run_job(&mut self, job: Job) -> Option<JobResult> {
        // In the node, a job that reads the log waits until the queued records are written.
        if job.get_coded_request_count().is_none() {
            self.write_records();
        }
        let output = self.run_storage(|running| job.run(&*running.store))?;
        let log = &self.running.as_ref()?.log;
        if let Some(snapshot) = log.read_snapshot_above(self.model.snapshot_height) {
            self.model.record_snapshot(snapshot.manifest);
        }
        Some(output)
    }

    /// Seals, prunes and scrubs at `unix_time`, and checks that an intact disk has lost nothing.
    pub fn run_background_work(
        &mut self,
        unix_time: Micros,
        blocks: &CertifiedBlocks,
    ) -> CheckResult {
        let Some(running) = &mut self.running else { return Ok(()) };
        let mut results = (0..MAX_STEP_COUNT).map(|_| running.log.run_background_step(unix_time));
        let error = results.find(|result| !matches!(result, Ok(true))).and_then(Result::err);
        let store = running.store.clone();
        let pass_count = store.get_statistics().history.scrub_pass_count;
        let new_pass_count =
            pass_count - std::mem::replace(&mut running.scrub_pass_count, pass_count);
        self.pending_pass_count = self.pending_pass_count.saturating_sub(new_pass_count);
        self.run_storage(|running| running.log.check_failure());
        if let Some(error) = error {
            require!(self.has_fault(), "fails in the background on a disk without faults: {error}");
        }
        if self.is_damaged || self.file_system.is_halted() {
            return Ok(());
        }
        let gaps = store.list_gaps();
        require!(gaps.damaged.is_empty(), "finds damage at {:?} on an intact disk", gaps.damaged);
        self.model.check_gaps(*store.get_heights().start(), &gaps, blocks)
    }

    pub(super) fn record_damage(&mut self) {
        (self.is_damaged, self.pending_pass_count) = (true, PASSES_TO_FIND_DAMAGE);
        self.model.clear_history();
    }

    pub fn create_copy(&self) -> DiskCopy {
        let (file_system, model) = (self.file_system.create_copy(), self.model.clone());
        DiskCopy {
            file_system,
            model,
            key_history: self.key_history.clone(),
            is_damaged: self.is_damaged,
        }
    }

    /// Replaces the data directory of a stopped machine with `copy`, or with an empty one.
    pub fn replace_contents(&mut self, copy: Option<&DiskCopy>) {
        let contents =
            copy.map_or_else(|| create_file_system(0), |own| own.file_system.create_copy());
        let [old_volume, new_volume]: [Arc<dyn FileSystem>; 2] =
            [Arc::new(self.file_system.create_copy()), Arc::new(contents.clone())];
        if let Ok(marker) = old_volume.read_file(MARKER_FILE.as_ref()) {
            new_volume.replace_file(MARKER_FILE.as_ref(), &marker).expect("a copy has no faults");
        }
        self.file_system.restore_copy(&contents);
        self.is_restored = copy.is_some();
        self.key_history = copy.and_then(|own| own.key_history.clone());
        self.model = copy.map(|own| own.model.clone()).unwrap_or_default();
        self.model.record_crash();
        (self.is_damaged, self.pending_pass_count) = (false, 0);
        if copy.is_some_and(|own| own.is_damaged) || self.has_read_errors {
            self.record_damage();
        }
    }

    pub fn delete_marker(&self) {
        self.file_system.damage_file(MARKER_FILE.as_ref(), Damage::Deletion).ok();
    }

    pub(super) fn set_read_error_fraction(&mut self, fraction: f64) {
        self.file_system.set_read_error_fraction(fraction);
        self.has_read_errors = fraction > 0.0;
    }
}

/// Opens a copy of `disk`, or of what a power loss would leave of it.
pub(super) fn inspect_disk(disk: &Disk, loses_power: bool) -> Option<HistoryDirectory> {
    let copy = disk.file_system.create_copy();
    if loses_power {
        copy.lose_power(1.0);
    }
    HistoryDirectory::open_on_file_system(Arc::new(copy), DATA_DIRECTORY.as_ref(), true).ok()
}

pub(super) fn list_sealed_segments(disk: &Disk) -> Vec<Segment> {
    let paths = disk.file_system.list_files(&FileClass::Segments.get_path());
    let files = paths.iter().filter_map(|path| Segment::parse_name(path.file_name()?.to_str()?));
    files.filter(|&(_, file)| file == SegmentFile::Blocks).map(|(segment, _)| segment).collect()
}
