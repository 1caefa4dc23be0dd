//! The archive process. Four threads share one state: they watch the location, upload sealed
//! segments, look for losses, and repair them. So a long restore delays no attestation.

mod repair;
mod scrub;
mod segments;
mod state;
#[cfg(test)]
mod tests;
mod upload;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use parking_lot::Mutex;
use wulan_types::{KeyHistory, ReplicaId};

use self::repair::RepairSchedule;
use self::scrub::ScrubSchedule;
use self::segments::HeightLocks;
use self::state::{State, Task};
use crate::assembly::{Assembler, Peers};
use crate::remote::{Server, Service};
use crate::{
    ArchiveConfig, ArchiveIdentity, ArchiveStatus, ArchiveStore, CheckDepth, LegacyArchiveReader,
    LocalHistory, SegmentCatalog,
};

const MONITOR_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const ERROR_DELAY: Duration = Duration::from_secs(2);

/// The member whose history is archived. Each call reads the current state.
pub trait Member: Send + Sync + 'static {
    fn get_identity(&self) -> ArchiveIdentity;
    /// Returns the number of its bank, which selects its shards.
    fn get_replica_id(&self) -> ReplicaId;
    fn open_history(&self) -> Result<LocalHistory>;
    fn get_imported_archive(&self) -> Option<Arc<LegacyArchiveReader>> {
        None
    }
    fn read_key_history(&self) -> Result<KeyHistory>;
    /// Keeps the changes that only archived blocks have shown, for the next process.
    fn store_key_history(&self, history: &KeyHistory);
    fn connect_to_peers(&self, history: &KeyHistory) -> Result<Vec<Arc<dyn SegmentCatalog>>>;
}

/// The threads of an archive. They run until the process ends, which is safe at any time.
pub struct ArchiveProcess(Arc<Archiver>);

impl ArchiveProcess {
    /// Returns `None` if another process runs this archive. Fails unless the location is the member's.
    pub fn start_threads(config: &ArchiveConfig, member: impl Member) -> Result<Option<Self>> {
        let archiver = Arc::new(Archiver::open(config, Box::new(member))?);
        let Some(server) = Server::bind_socket(config)? else { return Ok(None) };
        archiver.watch_location()?;
        // The object store creates files with the umask's mode, so the directory must protect them.
        if let Some(directory) = config.get_directory() {
            wulan_storage::file_system::restrict_permissions(directory);
        }
        let (mut repair, mut scrub) = (RepairSchedule::new(), ScrubSchedule::new());
        archiver
            .spawn_task(Task::Monitor, |own| own.watch_location().map(|()| MONITOR_INTERVAL))?;
        archiver.spawn_task(Task::Upload, Archiver::upload_segments)?;
        archiver.spawn_task(Task::Repair, move |own| repair.run_step(own))?;
        archiver.spawn_task(Task::Scrub, move |own| scrub.run_step(own))?;
        let service = archiver.clone();
        std::thread::Builder::new()
            .name("accept".into())
            .spawn(|| server.accept_connections(service))?;
        Ok(Some(Self(archiver)))
    }

    /// Spares the next start from verifying the latest segments again.
    pub fn save_inventory(&self) -> Result<()> {
        self.0.watch_location()
    }
}

struct Archiver {
    config: ArchiveConfig,
    store: ArchiveStore,
    member: Box<dyn Member>,
    state: Mutex<State>,
    /// Includes the changes that only restored blocks have shown.
    key_history: Mutex<KeyHistory>,
    height_locks: HeightLocks,
    inventory_lock: Mutex<()>,
}

fn get_unix_time_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Archiver {
    fn open(config: &ArchiveConfig, member: Box<dyn Member>) -> Result<Self> {
        config.validate_values()?;
        let mut state = State::default();
        state.start_height = config.start_height;
        state.record_local_history(&member.open_history().unwrap_or_default());
        for run in member.get_imported_archive().iter().flat_map(|archive| archive.heights.iter()) {
            state.last_height = state.last_height.max(*run.end());
            state.attempted_heights.insert(run.clone());
        }
        Ok(Self {
            config: config.clone(),
            store: ArchiveStore::open(config)?,
            state: state.into(),
            key_history: member.read_key_history()?.into(),
            member,
            height_locks: HeightLocks::default(),
            inventory_lock: Mutex::default(),
        })
    }

    /// Repeats `run_step`, which returns the delay before its next call.
    fn spawn_task(
        self: &Arc<Self>,
        task: Task,
        mut run_step: impl FnMut(&Self) -> Result<Duration> + Send + 'static,
    ) -> io::Result<()> {
        let archiver = self.clone();
        let run_loop = move || {
            loop {
                let mut delay = POLL_INTERVAL;
                if task == Task::Monitor || archiver.state.lock().is_available() {
                    let result = run_step(&archiver);
                    archiver.record_result(task, result.as_ref().err());
                    delay = result.unwrap_or(ERROR_DELAY);
                }
                std::thread::sleep(delay);
            }
        };
        let name = format!("{task:?}").to_lowercase();
        std::thread::Builder::new().name(name).spawn(run_loop).map(drop)
    }

    fn record_result(&self, task: Task, error: Option<&anyhow::Error>) {
        let errors = &mut self.state.lock().errors;
        match (error.map(|error| format!("{error:#}")), errors.remove(&task)) {
            (Some(error), previous) => {
                if previous.is_none() {
                    tracing::warn!(?task, error, "a task fails");
                }
                errors.insert(task, error);
            }
            (None, Some(_)) => tracing::info!(?task, "a task works again"),
            (None, None) => {}
        }
    }

    /// Checks the identity, and saves the inventory or notices that the volume was replaced.
    fn watch_location(&self) -> Result<()> {
        let _guard = self.inventory_lock.lock();
        let stored = self.store.read_inventory();
        self.confirm_identity()?;
        let (stored, mut state) = (stored?, self.state.lock());
        state.record_stored_inventory(stored.clone());
        state.confirmed_at = Some(Instant::now());
        let inventory = state.inventory.clone();
        drop(state);
        if inventory != stored {
            self.store.write_inventory(&inventory)?;
            self.state.lock().saved_inventory = Some(inventory);
        }
        Ok(())
    }

    /// Returns the key history, with the changes of `other` added.
    fn merge_key_history(&self, other: &KeyHistory) -> Result<KeyHistory> {
        let mut history = self.key_history.lock();
        history.add_changes(other.get_changes())?;
        Ok(history.clone())
    }

    /// A replica stores a key change before any later certificate, so the keys cover all of `local`.
    fn create_assembler(&self, mut local: LocalHistory) -> Result<Assembler> {
        local.readers.extend(self.member.get_imported_archive().map(|archive| archive as _));
        Ok(Assembler {
            member: self.member.get_replica_id(),
            key_history: self.merge_key_history(&self.member.read_key_history()?)?,
            local,
            peers: Peers::default(),
        })
    }
}

impl Service for Archiver {
    fn get_store(&self) -> io::Result<&ArchiveStore> {
        let is_available = self.state.lock().is_available();
        is_available.then_some(&self.store).ok_or(io::Error::other("the archive is unavailable"))
    }

    fn confirm_identity(&self) -> io::Result<()> {
        self.store.check_identity(self.member.get_identity()).map_err(|error| {
            let mut state = self.state.lock();
            state.confirmed_at = None;
            state.listed_heights.clear();
            io::Error::other(format!("{error:#}"))
        })
    }

    fn get_status(&self) -> ArchiveStatus {
        self.state.lock().create_status(get_unix_time_s())
    }

    fn start_check(&self, depth: CheckDepth) -> u64 {
        let mut state = self.state.lock();
        state.requested_check = state.requested_check.max(Some(depth));
        state.check_count += 1;
        state.check_count
    }
}
