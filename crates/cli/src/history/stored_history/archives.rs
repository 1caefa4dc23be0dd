//! The archives that an offline command reads.

use std::sync::Arc;

use anyhow::{Context, Result};
use wulan_archive::{ArchiveConfig, ArchiveReader, ArchiveStore, LegacyArchiveReader};
use wulan_migration::open_legacy_archive;
use wulan_node::open_imported_archive;
use wulan_storage::HistoryDirectory;
use wulan_storage::history::HistoryReader;
use wulan_types::{BankId, Digest, ReplicaId};

pub struct SegmentArchive {
    pub store: ArchiveStore,
    pub bank: BankId,
}

pub struct Archives {
    pub current: Option<SegmentArchive>,
    /// In a format of an earlier release.
    pub legacy: Option<Arc<LegacyArchiveReader>>,
}

impl Archives {
    /// The location may hold either format. It is opened only if it `is_required`.
    pub fn open(
        config: &ArchiveConfig,
        is_required: bool,
        cluster_id: Digest,
        member: Option<ReplicaId>,
    ) -> Result<Self> {
        let mut legacy = open_imported_archive(config, cluster_id, member)?;
        if !is_required {
            return Ok(Self { current: None, legacy });
        }
        let store = ArchiveStore::open(config)?;
        if let Some(directory) = config.get_directory()
            && !store.has_identity()?
            && let Some(files) = open_legacy_archive(directory, cluster_id, member)
                .with_context(|| format!("cannot read {}", config.location))?
        {
            legacy.get_or_insert_with(|| Arc::new(LegacyArchiveReader::new(files, cluster_id)));
            return Ok(Self { current: None, legacy });
        }
        let bank = store.read_identity(cluster_id)?.bank;
        Ok(Self { current: Some(SegmentArchive { store, bank }), legacy })
    }

    /// The blocks of an abandoned chain have valid certificates too, so they must read as missing.
    pub fn hide_disputed_segments(
        &mut self,
        cluster_id: Digest,
        data_directory: Option<&HistoryDirectory>,
    ) -> Result<()> {
        if let Some(archive) = &mut self.current {
            let restorations =
                data_directory.map_or(Ok(Vec::new()), HistoryDirectory::list_restorations)?;
            let reader = data_directory.map(|own| own as &dyn HistoryReader);
            archive.store =
                archive.store.hide_disputed_segments(cluster_id, reader, &restorations)?;
        }
        Ok(())
    }

    pub fn create_reader(&self, cluster_id: Digest) -> Option<Arc<dyn HistoryReader>> {
        let current = (self.current.iter()).map(|archive| {
            Arc::new(ArchiveReader::new(Arc::new(archive.store.clone()), cluster_id)) as _
        });
        let legacy = self.legacy.clone().map(|reader| reader as _);
        current.chain(legacy).reduce(super::fallback_reader::join_readers)
    }
}
