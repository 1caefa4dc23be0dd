//! The archive process. Four threads share one state: they watch the location, upload sealed
//! segments, look for losses, and repair them. So a long restore delays no attestation.

mod divergence;
mod inspection;
mod repair;
mod scrub;
mod segments;
mod state;
#[cfg(test)]
mod tests;
mod upload;
mod watched_source;
mod writes;

use std::io;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use wulan_types::{CertifiedChange, KeyHistory, ReplicaId, SECOND};

use self::repair::RepairSchedule;
use self::scrub::ScrubSchedule;
use self::segments::HeightLocks;
use self::state::{MAX_CONFIRMATION_AGE, State, Task, create_set};
use crate::assembly::Assembler;
use crate::remote::{Server, Service};
use crate::store::Inventory;
use crate::{
    ArchiveConfig, ArchiveIdentity, ArchiveStatus, ArchiveStore, CheckDepth, HeightSet, Heights,
    LegacyArchiveReader, LocalHistory, PeerCatalog,
};

const MONITOR_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const ERROR_DELAY: Duration = Duration::from_secs(2);
/// Leaves room for sums of heights.
const MAX_HEIGHT: wulan_types::Height = wulan_types::Height::MAX / 2;
/// A file that cannot be read is left alone for this long, since the error may be transient.
const UNREADABLE_TIMEOUT: Duration = Duration::from_secs(20);

/// The member whose history is archived. Each call reads the current state.
pub trait Member: Send + Sync + 'static {
    fn get_identity(&self) -> ArchiveIdentity;
    fn get_replica_id(&self) -> ReplicaId;
    fn open_history(&self) -> Result<LocalHistory>;
    fn get_imported_archive(&self) -> Option<Arc<LegacyArchiveReader>> {
        None
    }
    /// Returns the free space that the replica needs, if `directory` is on its volume.
    fn find_reserved_bytes(&self, directory: &Path) -> Option<u64>;
    fn read_key_history(&self) -> Result<KeyHistory>;
    /// Keeps the changes that only archived blocks have shown, for the next process.
    fn store_key_history(&self, history: &KeyHistory);
    fn connect_to_peers(&self, history: &KeyHistory) -> Result<Vec<PeerCatalog>>;
}

/// The threads of an archive. They run until the process ends, which is safe at any time.
pub struct ArchiveProcess(Arc<Archiver>);

impl ArchiveProcess {
    /// Returns `None` if another process runs this archive. Fails unless the location is the member's.
    pub fn start_threads(config: &ArchiveConfig, member: impl Member) -> Result<Option<Self>> {
        let archiver = Arc::new(Archiver::open(config, Box::new(member))?);
        let Some(server) = Server::bind_socket(config)? else { return Ok(None) };
        while let Err(error) = archiver.watch_location() {
            archiver.confirm_identity()?;
            // A full volume must not keep the archive from serving its history.
            if archiver.state.lock().confirmed_at.is_some() {
                break;
            }
            tracing::warn!(%error, "cannot read the inventory");
            std::thread::sleep(MONITOR_INTERVAL);
        }
        archiver.compare_with_ledger(&archiver.member.open_history().unwrap_or_default());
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

    /// Spares the next start from verifying the latest segments again. It has a timeout, so that
    /// a hung location does not block the shutdown.
    pub fn save_inventory(&self) -> Result<()> {
        let (archiver, (sender, receiver)) = (self.0.clone(), mpsc::channel());
        std::thread::Builder::new().spawn(move || _ = sender.send(archiver.watch_location()))?;
        receiver.recv_timeout(MAX_CONFIRMATION_AGE).with_context(|| {
            format!("the location has not saved the inventory within {MAX_CONFIRMATION_AGE:?}")
        })?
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
    space_lock: Mutex<()>,
    comparison_lock: Mutex<()>,
    /// The latest header that the archive and the data directory were found to share.
    shared_header: Mutex<Option<wulan_types::Digest>>,
    unreadable_timeout: Duration,
    started_at: SystemTime,
}

fn get_last_change_height(history: &KeyHistory) -> wulan_types::Height {
    history.get_changes().last().map_or(0, |change| change.certificate.header.height)
}

/// Returns whether `change` has one of the `disputed` heights, and is not among the `trusted` ones.
fn may_be_abandoned(change: &CertifiedChange, disputed: &HeightSet, trusted: &KeyHistory) -> bool {
    let header = &change.certificate.header;
    disputed.contains(&header.height) && trusted.find_change_header(header.height) != Some(header)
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
            state.compared_height = *run.end();
            state.attempted_heights.insert(run.clone());
        }
        let key_history = member.read_key_history()?;
        state.last_change_height = get_last_change_height(&key_history);
        Ok(Self {
            config: config.clone(),
            store: ArchiveStore::open(config)?,
            state: state.into(),
            key_history: key_history.into(),
            member,
            height_locks: HeightLocks::default(),
            inventory_lock: Mutex::default(),
            space_lock: Mutex::default(),
            comparison_lock: Mutex::default(),
            shared_header: Mutex::default(),
            unreadable_timeout: UNREADABLE_TIMEOUT,
            started_at: SystemTime::now(),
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

    /// Returns `None` once the inventory has been unreadable for `unreadable_timeout`.
    fn read_inventory(&self) -> Result<Option<Inventory>> {
        let mut result = self.store.read_inventory();
        self.confirm_identity()?;
        // The volume may have been absent during the read, and not during the check.
        if result.as_ref().ok() != self.state.lock().saved_inventory.as_ref() {
            result = self.store.read_inventory();
            self.confirm_identity()?;
        }
        let since = &mut self.state.lock().inventory_unreadable_since;
        *since = result.is_err().then(|| since.unwrap_or_else(Instant::now));
        match result {
            Err(_) if since.is_some_and(|time| time.elapsed() >= self.unreadable_timeout) => {
                Ok(None)
            }
            result => Ok(Some(result.context("cannot read inventory.json")?)),
        }
    }

    /// Checks the identity, and saves the inventory or notices that the volume was replaced.
    fn watch_location(&self) -> Result<()> {
        let _guard = self.inventory_lock.lock();
        let (stored, mut state) = (self.read_inventory()?, self.state.lock());
        match &stored {
            Some(stored) if state.saved_inventory.as_ref() != Some(stored) => {
                state.record_stored_inventory(stored.clone());
                *self.shared_header.lock() = None;
            }
            Some(_) => {}
            // Below a gap, only that file may have the proofs from before a key change.
            None if state.saved_inventory.is_none() && state.last_change_height > 0 => {
                state.confirmed_at = Some(Instant::now());
                bail!(
                    "cannot read inventory.json; restore it from a copy, or delete it if the error lasts"
                );
            }
            None => state.listed_heights.clear(),
        }
        state.confirmed_at = Some(Instant::now());
        let inventory = state.inventory.clone();
        drop(state);
        if stored.as_ref() != Some(&inventory) {
            self.store.write_inventory(&inventory)?;
            self.state.lock().saved_inventory = Some(inventory);
        }
        Ok(())
    }

    /// Adds the member's stored changes. A disputed change that is no longer among them is dropped,
    /// since the consortium has continued from old copies while this process ran.
    fn reload_key_history(&self) -> Result<KeyHistory> {
        let stored = self.member.read_key_history()?;
        let mut history = self.key_history.lock();
        let disputed = self.state.lock().inventory.list_unresolved_heights();
        let is_abandoned = |change| may_be_abandoned(change, &disputed, &stored);
        if let Some(index) = history.get_changes().iter().position(is_abandoned) {
            tracing::warn!(number = index + 1, "dropping a key change of an abandoned chain");
            let mut remaining = stored.clone();
            remaining.add_changes(&history.get_changes()[..index])?;
            *history = remaining;
        }
        drop(history);
        self.merge_key_history(&stored)
    }

    /// Returns the key history, with the changes of `other` added.
    fn merge_key_history(&self, other: &KeyHistory) -> Result<KeyHistory> {
        let mut history = self.key_history.lock();
        let known_count = history.get_changes().len();
        history.add_changes(other.get_changes())?;
        let mut state = self.state.lock();
        state.last_change_height = get_last_change_height(&history);
        if let Some(change) = history.get_changes().get(known_count) {
            state.revoke_fetched_proofs(change.certificate.header.ledger_time / SECOND);
        }
        Ok(history.clone())
    }

    /// Adds the changes that only archived or fetched blocks have shown. An earlier process may have
    /// fetched blocks on keys that these had retired, so all are checked again. Below a gap, where
    /// nothing proves or refutes them, they stay valid.
    fn adopt_archived_changes(&self, other: &KeyHistory) -> Result<KeyHistory> {
        let known_count = self.key_history.lock().get_change_count();
        let history = self.merge_key_history(other)?;
        if history.get_change_count() > known_count {
            let (inventory, heights) =
                (&mut self.state.lock().inventory, 0..=get_last_change_height(&history));
            let earlier = &inventory.proven_heights & &create_set(heights.clone());
            inventory.inherited_heights.extend(earlier);
            inventory.proven_heights.remove(heights);
            self.member.store_key_history(&history);
        }
        Ok(history)
    }

    /// Exchanges the key changes with `assembler`, and tells it which own blocks are proven.
    fn update_assembler(&self, assembler: &mut Assembler) -> Result<()> {
        let mut history = self.reload_key_history()?;
        let disputed = self.state.lock().inventory.disputed_heights.clone();
        // The assembler may still have a dropped change. An inspection adopts a proven one.
        for change in assembler.key_history.get_changes() {
            if may_be_abandoned(change, &disputed, &history) {
                break;
            }
            history.add_change(change)?;
        }
        assembler.key_history = self.adopt_archived_changes(&history)?;
        self.state.lock().inform_assembler(assembler);
        Ok(())
    }

    /// A replica stores a key change before any later certificate, so the keys cover all of `local`.
    fn create_assembler(&self, mut local: LocalHistory) -> Result<Assembler> {
        local.readers.extend(self.member.get_imported_archive().map(|archive| archive as _));
        let key_history = self.reload_key_history()?;
        let mut assembler = Assembler::new(self.member.get_replica_id(), key_history, local);
        let state = self.state.lock();
        assembler.own_archive = Some(self.store.clone());
        state.inform_assembler(&mut assembler);
        assembler.closed_height = state.last_height;
        Ok(assembler)
    }
}

impl Service for Archiver {
    fn get_store(&self, is_for_peer: bool) -> io::Result<ArchiveStore> {
        let state = self.state.lock();
        // A failed read would drop this archive from a peer's pass. The replica needs that failure,
        // since a disputed block may be real, unless the operator has given it up.
        let last_height = if is_for_peer { MAX_HEIGHT } else { state.start_height - 1 };
        let hidden = &state.inventory.list_unresolved_heights() & &create_set(1..=last_height);
        (state.is_available())
            .then(|| self.store.hide_heights(hidden))
            .ok_or(io::Error::other("the archive is unavailable"))
    }

    fn confirm_identity(&self) -> io::Result<()> {
        self.store.check_identity(self.member.get_identity()).map_err(|error| {
            let mut state = self.state.lock();
            state.confirmed_at = None;
            state.listed_heights.clear();
            io::Error::other(format!("{error:#}"))
        })
    }

    fn confirm_absence(&self, heights: &Heights) -> io::Result<()> {
        let create_error = || io::Error::other("the listing lacks an archived segment");
        if self.state.lock().may_have_heights(heights) { Err(create_error()) } else { Ok(()) }
    }

    fn confirm_chain(&self, heights: &Heights) -> io::Result<()> {
        let create_error = || io::Error::other("the segment may belong to an abandoned chain");
        if self.state.lock().may_be_abandoned(heights) { Err(create_error()) } else { Ok(()) }
    }

    fn confirm_proof(&self, heights: &Heights) -> io::Result<()> {
        let cause = "the segment precedes a key change, and no later block has proven it yet";
        // The error is transient, since no byte is damaged and the proof may follow.
        if self.state.lock().may_be_forged(heights) { Err(io::Error::other(cause)) } else { Ok(()) }
    }

    fn get_status(&self) -> ArchiveStatus {
        self.state.lock().create_status(get_unix_time_s())
    }

    fn has_coded_batches(&self) -> bool {
        self.state.lock().inventory.has_coded_batches
    }

    fn start_check(&self, depth: CheckDepth) -> u64 {
        let mut state = self.state.lock();
        state.requested_check = state.requested_check.max(Some(depth));
        state.check_count += 1;
        state.check_count
    }
}
