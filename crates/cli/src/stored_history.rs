//! Opens a member's data directory and archive for the offline commands. They need no key, and work
//! beside running processes.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use clap::Args;
use wulan_archive::{ArchiveConfig, ArchiveIdentity, ArchiveReader, ArchiveStore};
use wulan_node::{Home, NodeConfig, has_archive};
use wulan_storage::HistoryDirectory;
use wulan_storage::history::HistoryReader;
use wulan_types::{BankId, Block, BlockCertificate, Committee, Digest, Genesis, KeyHistory};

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
}

pub struct StoredArchive {
    pub store: ArchiveStore,
    pub bank: BankId,
    pub reader: Arc<dyn HistoryReader>,
}

impl StoredArchive {
    pub fn open(config: &ArchiveConfig, cluster_id: Digest) -> Result<Self> {
        let store = ArchiveStore::open(config)?;
        let bank = store.read_identity(cluster_id)?.bank;
        let reader = Arc::new(ArchiveReader::new(Arc::new(store.clone()), cluster_id));
        Ok(Self { store, bank, reader })
    }
}

pub struct StoredHistory {
    pub genesis: Genesis,
    pub config: NodeConfig,
    pub key_history: KeyHistory,
    /// Reads below its watermark go to the archive.
    pub directory: HistoryDirectory,
    pub archive: Option<StoredArchive>,
    /// Whether the archive is at another location than the home's.
    pub is_archive_copy: bool,
}

fn is_same_location(first: &str, second: &str) -> bool {
    let resolve_path = |location: &str| std::fs::canonicalize(location).unwrap_or(location.into());
    resolve_path(first) == resolve_path(second)
}

impl StoredHistory {
    pub fn open(home_directory: &Path, archive_location: Option<&str>) -> Result<Self> {
        let (config, genesis) = Home::read_public_files(home_directory)?;
        let data_directory = config.data_directory.clone().unwrap_or_default();
        let directory = HistoryDirectory::open(&data_directory)?;
        // A replica stores a change before any later certificate, so this covers all of `directory`.
        let key_history = Home::read_key_history(home_directory, &config, &genesis)?;
        let committee = key_history.get_committee();
        ensure!(
            directory.get_cluster_id() == committee.cluster_id,
            "{} belongs to cluster {}, but the genesis has digest {}",
            data_directory.display(),
            directory.get_cluster_id(),
            committee.cluster_id
        );
        let own_location = config.archive.location.as_str();
        let location = (archive_location)
            .or_else(|| has_archive(home_directory, &config.archive).then_some(own_location));
        let open_archive = |location: &str| {
            let config = ArchiveConfig { location: location.into(), ..config.archive.clone() };
            StoredArchive::open(&config, committee.cluster_id)
        };
        let archive = location.map(open_archive).transpose()?;
        let is_archive_copy = location.is_some_and(|other| !is_same_location(other, own_location));
        if let Some(archive) = &archive {
            if !is_archive_copy {
                let bank = committee.get_bank(directory.get_member());
                archive.store.check_identity(ArchiveIdentity::new(committee.cluster_id, bank))?;
            }
            directory.attach_archive(archive.reader.clone());
        }
        Ok(Self { genesis, config, key_history, directory, archive, is_archive_copy })
    }

    /// Returns whether the data directory is empty, has lost the end of its log, or is behind the
    /// archive, as after a restore.
    pub fn may_lack_latest_blocks(&self) -> bool {
        let stored_height = *self.directory.get_heights().end();
        let is_behind = |archive: &StoredArchive| {
            !matches!(archive.reader.find_next_block(stored_height + 1), Ok(None))
        };
        stored_height == 0
            || self.directory.get_log_damage().is_some()
            || self.archive.as_ref().is_some_and(is_behind)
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
