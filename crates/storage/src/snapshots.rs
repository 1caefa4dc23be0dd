//! The choice of a snapshot at start, and the commit that moves the start of recovery.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_types::{Height, ReplicaId, SnapshotCertificate, SnapshotLeases, SnapshotManifest};

use crate::catalog::{Catalog, CertifiedHeight, clip_ranges};
use crate::chain_states::write_chain_state;
use crate::chunks::ChunkStore;
use crate::key_index::KeyIndex;
use crate::layout::Layout;
use crate::log_queue::{Command, LogQueue};
use crate::manifest::{Manifest, ManifestFile, PENDING_SNAPSHOT, StoredSnapshot};
use crate::payload_files::PayloadFiles;
use crate::tracker::LogPosition;
use crate::usage::DiskUsage;

/// A crash under load leaves thousands of unexecuted batches. This count bounds their memory.
const SKIPPED_BATCHES_PER_SYNC: usize = 256;

/// What a commit reads and changes.
pub(crate) struct CommittedParts {
    pub layout: Layout,
    pub manifest: Arc<ManifestFile>,
    pub catalog: Arc<Catalog>,
    pub key_index: Arc<KeyIndex>,
    pub chunks: Arc<ChunkStore>,
    pub log_queue: Arc<LogQueue>,
    pub payloads: Arc<PayloadFiles>,
    pub usage: Arc<DiskUsage>,
}

pub(crate) struct Snapshots {
    parts: CommittedParts,
    /// Heights of committed snapshots with invalid chunks, which a new commit may replace.
    damaged_heights: Mutex<BTreeSet<Height>>,
    leases: Mutex<SnapshotLeases>,
    /// Held during a commit.
    commit_lock: Mutex<()>,
}

impl Snapshots {
    pub fn new(parts: CommittedParts) -> Self {
        Self {
            parts,
            damaged_heights: Mutex::default(),
            leases: Mutex::default(),
            commit_lock: Mutex::default(),
        }
    }

    /// Returns the manifest without the snapshots from which recovery cannot start.
    pub fn get_recoverable_manifest(&self) -> Manifest {
        // In this order, a concurrent commit cannot make a damaged snapshot count as valid.
        let damaged_heights = self.damaged_heights.lock().clone();
        let mut manifest = self.parts.manifest.get_manifest();
        manifest.snapshots.retain(|snapshot| {
            snapshot.replay_segment >= manifest.first_segment
                && !damaged_heights.contains(&snapshot.certificate.manifest.height)
        });
        manifest
    }

    pub fn lease_snapshot(&self, peer: ReplicaId, height: Height) -> bool {
        self.leases.lock().renew_lease(peer, height)
    }

    /// Returns the latest snapshot that has valid chunks and whose replay segment is not pruned.
    pub fn select_snapshot(&self) -> io::Result<Option<StoredSnapshot>> {
        let manifest = self.parts.manifest.get_manifest();
        let mut selected = None;
        for snapshot in manifest.snapshots.iter().rev() {
            let height = snapshot.certificate.manifest.height;
            match self.parts.chunks.index_chunks(&snapshot.certificate.manifest) {
                Ok(()) => {
                    selected = (snapshot.replay_segment >= manifest.first_segment)
                        .then(|| snapshot.clone());
                    break;
                }
                Err(error) => {
                    tracing::error!(height, %error, "a snapshot is damaged");
                    self.damaged_heights.lock().insert(height);
                }
            }
        }
        // No job runs yet, so every uncommitted snapshot is abandoned.
        self.delete_snapshots(&manifest, Height::MAX)?;
        Ok(selected)
    }

    pub fn commit_snapshot(&self, certificate: &SnapshotCertificate) -> io::Result<()> {
        let CommittedParts { manifest, catalog, chunks, usage, .. } = &self.parts;
        let (_guard, height) = (self.commit_lock.lock(), certificate.manifest.height);
        let mut valid_snapshots = manifest.get_manifest().snapshots.into_iter();
        let previous = valid_snapshots.rfind(|snapshot| {
            !self.damaged_heights.lock().contains(&snapshot.certificate.manifest.height)
        });
        if previous.as_ref().is_some_and(|previous| previous.certificate.manifest.height >= height)
        {
            return Ok(());
        }
        chunks.sync_snapshot(&certificate.manifest)?;
        if usage.has_retention()
            && !usage.is_disk_full()
            && let Err(error) = write_chain_state(&self.parts.layout, chunks, certificate)
        {
            tracing::warn!(height, %error, "cannot keep the chain state for audits");
        }
        let record_snapshot = |manifest: &mut Manifest| {
            let (replay_segment, replay_offset) =
                self.advance_replay_segment(&certificate.manifest)?;
            manifest.replay_offset = replay_offset;
            manifest.log_damage.lost_snapshot_height = None;
            if catalog.get_coverage().latest_height == 0
                || manifest.restored_height == PENDING_SNAPSHOT
            {
                manifest.restored_height = height;
            }
            catalog.publish_heights([CertifiedHeight { height, stored: None }]);
            manifest.durable_height = manifest.durable_height.max(height);
            self.record_coverage(manifest)?;

            let old_segment = manifest.get_replay_segment();
            usage.add_settled_bytes(usage.sum_segment_bytes(old_segment..replay_segment)?);
            usage.subtract_settled_bytes(usage.sum_segment_bytes(replay_segment..old_segment)?);
            manifest.settled_bytes = usage.get_settled_bytes();
            let snapshot = StoredSnapshot { certificate: certificate.clone(), replay_segment };
            manifest.snapshots = previous.into_iter().chain([snapshot]).collect();
            Ok(())
        };
        manifest.save_change(record_snapshot, |manifest| {
            self.damaged_heights.lock().clear();
            chunks.advance_scrub();
            if manifest.missing_heights.is_empty() {
                self.parts.payloads.delete_skipped_batches()?;
            }
            usage.measure_live_bytes(manifest.get_replay_segment())?;
            self.delete_snapshots(manifest, height)
        })
    }

    /// Syncs the stored blocks, and enters the missing ones in `manifest`.
    fn record_coverage(&self, manifest: &mut Manifest) -> io::Result<()> {
        let coverage = self.parts.catalog.get_coverage();
        manifest.missing_heights = clip_ranges(&coverage.missing, manifest.durable_height);
        manifest.damaged_heights = clip_ranges(&coverage.damaged, manifest.durable_height);
        manifest.max_batch_distance = self.parts.catalog.get_max_batch_distance();
        self.parts.key_index.index_new_blocks()?;
        self.parts.catalog.sync_slots()
    }

    /// Makes the filled blocks durable without a snapshot, which an idle cluster does not take.
    pub fn sync_history(&self) -> io::Result<()> {
        let CommittedParts { manifest, catalog, usage, .. } = &self.parts;
        let unsynced_heights = catalog.get_coverage().unsynced;
        if unsynced_heights.is_empty() {
            return Ok(());
        }
        let record_history = |manifest: &mut Manifest| {
            manifest.settled_bytes = usage.get_settled_bytes();
            self.record_coverage(manifest)
        };
        manifest.save_change(record_history, |_| Ok(()))?;
        catalog.mark_synced(unsynced_heights);
        Ok(())
    }

    /// Deletes the snapshots below `height_limit` that are neither in `manifest` nor leased.
    fn delete_snapshots(&self, manifest: &Manifest, height_limit: Height) -> io::Result<()> {
        let leases = &mut *self.leases.lock();
        if self.parts.usage.is_disk_full() {
            *leases = SnapshotLeases::default();
        }
        let committed =
            manifest.snapshots.iter().map(|snapshot| snapshot.certificate.manifest.height);
        let retained = leases.record_commit(committed);
        self.parts
            .chunks
            .retain_snapshots(|height| height >= height_limit || retained.contains(&height))
    }

    /// Syncs the log, moves stale batches to its end, and returns where recovery from `snapshot` starts.
    fn advance_replay_segment(&self, snapshot: &SnapshotManifest) -> io::Result<LogPosition> {
        let request_checkpoint = || {
            let (reply, replies) = std::sync::mpsc::channel();
            self.parts.log_queue.send_command(Command::Checkpoint(snapshot.clone(), reply))?;
            replies.recv().map_err(|_| io::Error::other("the log has stopped"))
        };
        let checkpoint = request_checkpoint()?;
        // Peers may be unable to rebuild a share that this replica has acknowledged.
        for locations in checkpoint.skipped_batches.chunks(SKIPPED_BATCHES_PER_SYNC) {
            let mut shares = Vec::new();
            for &location in locations {
                match self.parts.layout.read_batch(location) {
                    // Custody fetches the share once its block is filled.
                    Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                        tracing::error!(%error, "a batch that the snapshot skips is damaged")
                    }
                    result => shares.push(result?),
                }
            }
            shares.retain(|batch| !batch.is_compact() && batch.header.value.partial.is_some());
            self.parts.payloads.add_skipped_batches(shares)?;
        }
        for location in checkpoint.stale_batches {
            // A failure means that an acknowledged batch is lost. The next start reports that as damage.
            let batch = self.parts.layout.read_batch(location)?;
            self.parts.log_queue.send_command(Command::Relocate(batch))?;
        }
        Ok(request_checkpoint()?.replay_position)
    }
}
