//! The overlapping syncs of a slow disk.

use std::io::{self, IoSlice};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::time::Duration;

use wulan_storage::file_system::{
    DiskSpace, File, FileSystem, Metadata, OpenMode, SimulatedFileSystem,
};
use wulan_storage::{Log, Recovery, StorageError};
use wulan_types::Record;

use crate::chain::{CLUSTER_ID, Chain};
use crate::harness::create_config;

const TIMEOUT: Duration = Duration::from_secs(60);
/// For a report that must not come.
const SHORT_TIMEOUT: Duration = Duration::from_millis(200);

type SyncHook = Arc<dyn Fn() -> io::Result<()> + Send + Sync>;

/// A sync of a log file covers what was written before it, and ends with the result of the hook.
struct SlowDisk(SimulatedFileSystem, SyncHook);
struct SlowFile(Box<dyn File>, SyncHook);

macro_rules! forward_methods {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $result:ty;)*) => {
        $(fn $name(&self, $($argument: $kind),*) -> $result { self.0.$name($($argument),*) })*
    };
}

impl File for SlowFile {
    fn sync_data(&self) -> io::Result<()> {
        self.0.sync_data().and_then(|()| self.1())
    }

    forward_methods! {
        get_metadata() -> io::Result<Metadata>;
        read_exact_at(buffer: &mut [u8], offset: u64) -> io::Result<()>;
        write_slices_at(slices: &mut [IoSlice<'_>], offset: u64) -> io::Result<()>;
        set_length(length: u64) -> io::Result<()>;
        allocate_space(length: u64) -> io::Result<()>;
        acquire_lock() -> io::Result<()>;
        enable_direct_io() -> bool;
        evict_pages() -> ();
    }
}

impl FileSystem for SlowDisk {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let file = self.0.open_file(path, mode)?;
        let is_log = mode == OpenMode::Write && path.starts_with("/data/log");
        Ok(if is_log { Box::new(SlowFile(file, self.1.clone())) } else { file })
    }

    forward_methods! {
        get_metadata(path: &Path) -> io::Result<Metadata>;
        rename_file(source: &Path, target: &Path) -> io::Result<()>;
        link_file(source: &Path, target: &Path) -> io::Result<()>;
        remove_file(path: &Path) -> io::Result<()>;
        create_directory(path: &Path) -> io::Result<()>;
        list_directory(path: &Path) -> io::Result<Vec<PathBuf>>;
        sync_directory(path: &Path) -> io::Result<()>;
        remove_directory(path: &Path) -> io::Result<()>;
        measure_space(path: &Path) -> io::Result<DiskSpace>;
        get_max_thread_count() -> usize;
    }
}

fn open_recovery(file_system: Arc<dyn FileSystem>, log_file_bytes: u64) -> Recovery {
    file_system.create_parents("/data/lock".as_ref()).unwrap();
    let (secret, config) = (Default::default(), create_config(log_file_bytes));
    Recovery::open_on_file_system(file_system, secret, "/data".as_ref(), CLUSTER_ID, 0, config)
        .unwrap()
}

fn start_log(disk: SlowDisk, log_file_bytes: u64) -> (Log, Receiver<Result<u64, StorageError>>) {
    let (sender, reports) = channel();
    let recovery = open_recovery(Arc::new(disk), log_file_bytes);
    (recovery.start_log(Box::new(move |report| drop(sender.send(report)))).unwrap(), reports)
}

#[test]
fn sync_is_reported_only_after_the_success_of_all_earlier_ones() {
    for (is_first_successful, is_last_sync_own) in [(true, false), (false, false), (false, true)] {
        let (sync_sender, syncs) = channel::<Sender<io::Result<()>>>();
        let hook = Arc::new(move || {
            let (sender, result) = channel();
            sync_sender.send(sender).ok();
            result.recv().unwrap_or(Ok(()))
        });
        let (log, reports) = start_log(SlowDisk(SimulatedFileSystem::new(0), hook), 1 << 20);
        // It is dropped before the log, which then stops without a wait.
        let syncs = syncs;
        let start_sync = |payload_bytes| {
            log.append(vec![Record::Consensus { epoch: 0, payload: vec![0; payload_bytes] }]);
            syncs.recv_timeout(TIMEOUT).unwrap()
        };
        let slow_sync = start_sync(1);
        std::thread::sleep(SHORT_TIMEOUT);
        drop(slow_sync);
        assert_eq!(reports.recv_timeout(TIMEOUT).unwrap().unwrap(), 1);

        let first_sync = start_sync(1);
        // The log thread itself syncs a group that fills the file.
        drop(start_sync(if is_last_sync_own { 1 << 20 } else { 1 }));
        assert!(matches!(reports.recv_timeout(SHORT_TIMEOUT), Err(RecvTimeoutError::Timeout)));
        let result = is_first_successful.then_some(()).ok_or(io::Error::other("injected"));
        first_sync.send(result).unwrap();
        let receive_count = || reports.recv_timeout(TIMEOUT).ok().map(Result::ok);
        let expected =
            if is_first_successful { [Some(Some(2)), Some(Some(3))] } else { [Some(None), None] };
        assert_eq!([receive_count(), receive_count()], expected);
    }
}

#[test]
fn power_loss_keeps_every_reported_record_of_overlapping_syncs() {
    let records = Chain::new(200).create_records(1..=40);
    let disk = SimulatedFileSystem::new(0);
    let hook = Arc::new(|| {
        std::thread::sleep(Duration::from_millis(rand::random_range(5..25)));
        Ok(())
    });
    let (log, reports) = start_log(SlowDisk(disk.clone(), hook), 32_768);
    let mut copies = Vec::new();
    for record in &records {
        log.append(vec![record.clone()]);
        std::thread::sleep(Duration::from_millis(2));
        copies.extend(reports.try_iter().last().map(|count| (count.unwrap(), disk.create_copy())));
    }
    drop(log);
    copies.push((records.len() as u64, disk));
    for (synced_count, copy) in copies {
        copy.lose_power(0.5);
        let (mut recovery, mut replayed) = (open_recovery(Arc::new(copy), 32_768), Vec::new());
        assert!(!recovery.replay_records(&mut |record| replayed.push(record)).unwrap().is_damaged);
        assert!(replayed.len() as u64 >= synced_count && records.starts_with(&replayed));
    }
}
