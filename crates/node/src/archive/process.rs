//! Runs the archive of a home directory.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use wulan_archive::{
    ArchiveConfig, ArchiveIdentity, ArchiveProcess, ArchiveStore, LegacyArchiveReader,
    LocalHistory, Member, PeerCatalog, connect_to_peers,
};
use wulan_migration::open_legacy_archive;
use wulan_storage::file_system::{FileSystem, OsFileSystem};
use wulan_storage::history::HistoryReader;
use wulan_storage::{FORMAT_VERSION, HistoryDirectory, StorageError};
use wulan_types::{Digest, KeyHistory, NO_REPLICA, ReplicaId};

use crate::home::Home;
use crate::process::{
    ServiceSignals, flush_log, install_panic_hook, lower_thread_priority, report_readiness,
    start_logging,
};
use crate::run::is_copy;

/// Payments come first on a host that the archive shares with its replica.
const NICENESS: i32 = 5;

struct HomeMember {
    home_directory: PathBuf,
    home: Home,
    identity: ArchiveIdentity,
    imported_archive: Option<Arc<LegacyArchiveReader>>,
}

/// Returns `None` unless `import_directory` is set.
pub fn open_imported_archive(
    config: &ArchiveConfig,
    cluster_id: Digest,
    member: Option<ReplicaId>,
) -> Result<Option<Arc<LegacyArchiveReader>>> {
    let Some(path) = &config.import_directory else { return Ok(None) };
    let open_files = || {
        open_legacy_archive(path, cluster_id, member)?.context(
            "it has no archive of an earlier release; mount its volume, or remove the setting",
        )
    };
    let files =
        open_files().with_context(|| format!("archive.import_directory {}", path.display()))?;
    Ok(Some(Arc::new(LegacyArchiveReader::new(files, cluster_id))))
}

impl HomeMember {
    fn open(home_directory: &Path) -> Result<Self> {
        let home = Home::open(home_directory)?;
        let identity = ArchiveIdentity::new(
            home.genesis.compute_cluster_id(),
            home.bank
                .filter(|_| home.create_keyring().own_id != NO_REPLICA)
                .context("only a member runs an archive, and this node is an observer")?,
        );
        let imported_archive =
            open_imported_archive(&home.config.archive, identity.cluster_id, Some(home.node_id))?;
        Ok(Self { home_directory: home_directory.into(), home, identity, imported_archive })
    }
}

/// No retry helps against a newer format, whereas the service manager starts the installed release.
fn exit_if_outdated(error: &StorageError) {
    if matches!(error, StorageError::UnsupportedVersion { found, .. } if *found > FORMAT_VERSION) {
        tracing::error!(%error, "stopping");
        flush_log();
        std::process::exit(1);
    }
}

impl Member for HomeMember {
    fn get_identity(&self) -> ArchiveIdentity {
        self.identity
    }

    fn get_replica_id(&self) -> ReplicaId {
        self.home.node_id
    }

    fn open_history(&self) -> Result<LocalHistory> {
        let path = &self.home.data_directory;
        let directory = HistoryDirectory::open_segments(path)
            .inspect_err(exit_if_outdated)
            .with_context(|| format!("cannot read the data directory {}", path.display()))?;
        let owner = (directory.get_cluster_id(), directory.get_member());
        ensure!(
            owner == (self.identity.cluster_id, self.home.node_id),
            "the data directory {} belongs to another cluster or member",
            path.display()
        );
        Ok(LocalHistory {
            watermark: *directory.get_heights().start(),
            sealed_segments: directory.list_segments().into(),
            restorations: directory.list_restorations()?,
            readers: vec![Arc::new(directory)],
        })
    }

    fn get_imported_archive(&self) -> Option<Arc<LegacyArchiveReader>> {
        self.imported_archive.clone()
    }

    fn find_reserved_bytes(&self, directory: &Path) -> Option<u64> {
        let [own, data] = [directory, &self.home.data_directory].map(|path| {
            let device = OsFileSystem.get_metadata(path).ok()?.identity.0;
            Some((device, OsFileSystem.measure_space(path).ok()?))
        });
        let (own, data) = own.zip(data)?;
        // The subvolumes of one pool have device numbers of their own.
        let is_shared = own.0 == data.0 || own.1 == data.1;
        is_shared.then(|| self.home.config.storage.get_growth_limit_bytes(data.1.total_bytes))
    }

    fn read_key_history(&self) -> Result<KeyHistory> {
        Home::read_key_history(&self.home_directory, &self.home.config, &self.home.genesis)
    }

    fn store_key_history(&self, history: &KeyHistory) {
        // Until the replica votes, the change may be one of a chain that the consortium has abandoned.
        if is_copy(&self.home.data_directory).unwrap_or(false) {
            return;
        }
        let file = Home::get_public_change_file(&self.home_directory);
        if let Err(error) = file.store_history(history) {
            tracing::warn!(%error, "the next start will lack the restored key changes");
        }
    }

    /// Reads the key again, since it may have been replaced.
    fn connect_to_peers(&self, history: &KeyHistory) -> Result<Vec<PeerCatalog>> {
        Ok(connect_to_peers(history, &Home::open(&self.home_directory)?.create_keyring()))
    }
}

/// Returns whether the home has, or has had, an archive. `config` has resolved paths.
pub fn has_archive(home_directory: &Path, config: &ArchiveConfig) -> bool {
    let default_directory = home_directory.join(ArchiveConfig::default().location);
    config.get_directory() != Some(&default_directory)
        || default_directory.symlink_metadata().is_ok()
        || config.socket_file.exists()
}

/// Makes the configured location this member's archive, unless it is another's.
pub fn create_archive(home_directory: &Path) -> Result<ArchiveStore> {
    let member = HomeMember::open(home_directory)?;
    ArchiveStore::create(&member.home.config.archive, member.identity)
}

/// Starts the archive in this process, which a panic then ends. Returns `None` if another process
/// runs it. A first start creates the default directory, which cannot be a mount point if it is absent.
pub fn start_archive(home_directory: &Path) -> Result<Option<ArchiveProcess>> {
    start_logging(Home::read_config(home_directory)?.log_format)?;
    let member = HomeMember::open(home_directory)?;
    let config = member.home.config.archive.clone();
    install_panic_hook();
    lower_thread_priority(NICENESS);
    if !has_archive(home_directory, &config) {
        ArchiveStore::create(&config, member.identity)?;
    }
    let process = ArchiveProcess::start_threads(&config, member)?;
    Ok(process.inspect(|_| tracing::info!(location = config.location, "archiving")))
}

/// Runs the archive of `home_directory` until SIGTERM or SIGINT.
pub fn run_archive(home_directory: &Path) -> Result<()> {
    let signals = ServiceSignals::install_handlers()?;
    let process = start_archive(home_directory)
        .inspect_err(|_| flush_log())?
        .with_context(|| format!("the archive of {} runs already", home_directory.display()))?;
    let mut signal_count = signals.subscribe_to_terminations();
    report_readiness();
    let runtime = tokio::runtime::Builder::new_current_thread().build()?;
    runtime.block_on(signal_count.changed())?;
    if let Err(error) = process.save_inventory() {
        tracing::warn!(%error, "the next start will verify the latest segments again");
    }
    tracing::info!("stopped");
    flush_log();
    Ok(())
}
