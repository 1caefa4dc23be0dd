//! Opens a member's data directory and archive for the offline commands. They need no key, and work
//! beside running processes.

mod ancestry;
mod archives;
mod fallback_reader;

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Result, ensure};
use clap::Args;
use rangemap::RangeInclusiveSet;
use wulan_archive::ArchiveIdentity;
use wulan_migration::{is_upgrade_pending, open_legacy_history};
use wulan_node::{Home, NodeConfig, has_archive};
use wulan_storage::history::HistoryReader;
use wulan_storage::{HistoryDirectory, StorageError};
use wulan_types::{
    Block, BlockCertificate, Committee, Digest, Genesis, Height, KeyHistory, ReplicaId,
};

pub use self::archives::Archives;
use self::fallback_reader::join_readers;
use crate::HomeArguments;

#[derive(Args)]
pub struct SourceArguments {
    #[command(flatten)]
    home: HomeArguments,
    /// A directory or s3://BUCKET/PREFIX with any member's archive [default: the home's archive]
    #[arg(long, alias = "archive-directory", value_name = "LOCATION")]
    archive: Option<String>,
}

impl SourceArguments {
    pub fn open_history(&self) -> Result<StoredHistory> {
        StoredHistory::open(&self.home.home_directory, self.archive.as_deref())
    }

    /// Also reads the blocks of an abandoned chain, so that the audit reports them.
    pub fn open_audited_history(&self) -> Result<StoredHistory> {
        StoredHistory::open_sources(&self.home.home_directory, self.archive.as_deref(), true)
    }

    /// Returns the home if it has the keys of a node.
    pub fn open_home(&self) -> Option<Home> {
        Home::open(&self.home.home_directory).ok()
    }

    /// Returns the home if it has a member's current key, and so is no copy from another party.
    pub fn open_own_home(&self) -> Option<Home> {
        self.open_home().filter(has_current_key)
    }
}

fn has_current_key(home: &Home) -> bool {
    home.key_history.get_committee().keys.contains(&home.secrets.derive_public_keys().0)
}

pub struct StoredHistory {
    pub genesis: Genesis,
    pub config: NodeConfig,
    pub key_history: KeyHistory,
    /// Reads below its watermark go to the archive.
    pub directory: Arc<HistoryDirectory>,
    pub archives: Archives,
    /// Also reads from the archives what the data directory has lost.
    pub reader: Arc<dyn HistoryReader>,
    /// Whether the archive is at another location than the home's.
    pub is_archive_copy: bool,
    /// Whether the home is that of a node outside the committee, which need not store shares.
    pub is_observer: bool,
    proof_results: parking_lot::Mutex<ancestry::ProofResults>,
    home_directory: PathBuf,
    /// The same home with its own archive, which proves the end of a copy. It opens on first use.
    own_history: OnceLock<Option<Box<Self>>>,
}

fn is_same_location(first: &str, second: &str) -> bool {
    let resolve_path = |location: &str| std::fs::canonicalize(location).unwrap_or(location.into());
    resolve_path(first) == resolve_path(second)
}

/// The directory may have unconverted files of an earlier format, or only those. Also returns its
/// member, which format 1 does not name.
pub fn open_data_directory(
    path: &Path,
    cluster_id: Digest,
) -> Result<(HistoryDirectory, Option<ReplicaId>)> {
    // Blocks move from the old files to segments, so the old ones are opened first.
    let (directory, member) = match (open_legacy_history(path)?, HistoryDirectory::open(path)) {
        // A killed upgrade may have moved the old manifest, and not written the new one.
        (Some(legacy), Err(error))
            if matches!(error, StorageError::UnsupportedVersion { .. })
                || is_upgrade_pending(path) =>
        {
            // In format 1 every member has each batch whole, so any member's shares are the same.
            let (stored_id, member) = (legacy.get_cluster_id(), legacy.get_member());
            (
                HistoryDirectory::open_legacy(
                    path,
                    stored_id,
                    member.unwrap_or(0),
                    Arc::new(legacy),
                )?,
                member,
            )
        }
        (legacy, directory) => {
            let directory = directory?;
            legacy.into_iter().for_each(|legacy| directory.attach_legacy_history(Arc::new(legacy)));
            let member = directory.get_member();
            (directory, Some(member))
        }
    };
    ensure!(
        directory.get_cluster_id() == cluster_id,
        "{} belongs to cluster {}, but the genesis has digest {cluster_id}",
        path.display(),
        directory.get_cluster_id(),
    );
    Ok((directory, member))
}

impl StoredHistory {
    /// Archived blocks that may belong to an abandoned chain are missing.
    pub fn open(home_directory: &Path, archive_location: Option<&str>) -> Result<Self> {
        Self::open_sources(home_directory, archive_location, false)
    }

    fn open_sources(
        home_directory: &Path,
        archive_location: Option<&str>,
        includes_disputed_segments: bool,
    ) -> Result<Self> {
        let (config, genesis) = Home::read_public_files(home_directory)?;
        let data_directory = config.data_directory.clone().unwrap_or_default();
        let cluster_id = genesis.compute_cluster_id();
        let (directory, member) = open_data_directory(&data_directory, cluster_id)?;
        let directory = Arc::new(directory);
        // A replica stores a change before any later certificate, so this covers all of `directory`.
        let key_history = Home::read_key_history(home_directory, &config, &genesis)?;
        let mut archive_config = config.archive.clone();
        let copy =
            archive_location.filter(|other| !is_same_location(other, &config.archive.location));
        if let Some(location) = copy {
            (archive_config.location, archive_config.import_directory) = (location.into(), None);
        }
        let is_required =
            archive_location.is_some() || has_archive(home_directory, &config.archive);
        let mut archives = Archives::open(&archive_config, is_required, cluster_id, member)?;
        if let (Some(archive), Some(member), None) = (&archives.current, member, copy) {
            let bank = key_history.get_committee().get_bank(member);
            archive.store.check_identity(ArchiveIdentity::new(cluster_id, bank))?;
        }
        if !includes_disputed_segments {
            archives.hide_disputed_segments(cluster_id, Some(&*directory))?;
        }
        let mut reader: Arc<dyn HistoryReader> = directory.clone();
        if let Some(archive_reader) = archives.create_reader(cluster_id) {
            directory.attach_archive(archive_reader.clone());
            reader = join_readers(reader, archive_reader);
        }
        let is_archive_copy = copy.is_some();
        let home = Home::open(home_directory).ok();
        let is_observer =
            member.is_some_and(|id| key_history.get_committee().find_node(id).is_none());
        let mut proven_heights = RangeInclusiveSet::new();
        // The own replica and the own archive process have checked these.
        if home.as_ref().is_some_and(has_current_key) && !is_archive_copy {
            let archived = archives.current.iter().flat_map(|own| own.store.list_proven_heights());
            proven_heights.extend(archived.flatten());
            proven_heights.extend(Some(directory.get_heights()).filter(|run| !run.is_empty()));
            let gaps = directory.list_gaps().missing.into_iter();
            gaps.for_each(|run| proven_heights.remove(run));
        }
        Ok(Self {
            genesis,
            config,
            key_history,
            directory,
            archives,
            reader,
            is_archive_copy,
            is_observer,
            proof_results: ancestry::ProofResults::from_trusted_heights(proven_heights),
            home_directory: home_directory.into(),
            own_history: OnceLock::new(),
        })
    }

    pub fn get_stored_height(&self) -> Height {
        *self.directory.get_heights().end()
    }

    /// Returns `None` if the block is unreadable, lacks a valid certificate for `height`, or may be
    /// a forgery with retired keys.
    pub fn read_verified_block(&self, height: Height) -> Option<(Arc<Block>, BlockCertificate)> {
        self.reader.read_block(height).ok().filter(|(block, certificate)| {
            block.header.height == height
                && verify_block(self.key_history.get_committee(), block, certificate).is_ok()
                && self.is_proven(certificate)
        })
    }
}

pub fn verify_certificate(committee: &Committee, certificate: &BlockCertificate) -> Result<()> {
    ensure!(
        certificate.verify_signatures(committee),
        "block {} lacks a valid certificate after {} known key changes; if earlier blocks are pruned, genesis.changes.json must list their changes",
        certificate.header.height,
        committee.get_change_count()
    );
    Ok(())
}

pub fn verify_block(
    committee: &Committee,
    block: &Block,
    certificate: &BlockCertificate,
) -> Result<()> {
    ensure!(
        block.header == certificate.header && block.verify_contents(),
        "the contents of block {} do not match its header",
        certificate.header.height
    );
    verify_certificate(committee, certificate)
}
