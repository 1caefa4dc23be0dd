//! The choice of a snapshot at start, and the commit that moves the start of recovery.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wulan_types::{Height, ReplicaId, SnapshotCertificate, SnapshotManifest};

use super::chain_states::write_chain_state;
use super::chunks::ChunkStore;
use super::leases::SnapshotLeases;
use super::pages::PageStore;
use crate::frame::{FrameKind, decode_batch};
use crate::history::{History, Sealer, is_transient_error};
use crate::layout::{Layout, Location};
use crate::log::{Allocator, Command, LogQueue};
use crate::manifest::{Manifest, ManifestFile, StoredSnapshot};

/// What a commit reads and changes.
pub(crate) struct CommittedParts {
    pub layout: Layout,
    pub manifest: Arc<ManifestFile>,
    pub chunks: Arc<ChunkStore>,
    pub pages: Arc<PageStore>,
    pub log_queue: Arc<LogQueue>,
    pub allocator: Arc<Allocator>,
    pub history: Arc<History>,
    pub sealer: Arc<Mutex<Sealer>>,
}

pub(crate) struct Snapshots {
    parts: CommittedParts,
    /// Heights of committed snapshots with invalid chunks, which a new commit may replace.
    damaged_heights: Mutex<BTreeSet<Height>>,
    leases: Mutex<SnapshotLeases>,
    /// Held during a commit. It has the height of the last chain state that this process kept.
    commit_lock: Mutex<Option<Height>>,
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

    pub fn lease_snapshot(&self, peer: ReplicaId, height: Height) -> bool {
        self.leases.lock().renew_lease(peer, height)
    }

    /// Returns the latest snapshot that is intact and whose log files are not deleted.
    pub fn select_snapshot(&self) -> io::Result<Option<(StoredSnapshot, SnapshotCertificate)>> {
        let (chunks, manifest) = (&self.parts.chunks, self.parts.manifest.get_manifest());
        let (mut selected, trusts_prefixes) = (None, !chunks.has_damage_marker()?);
        for &snapshot in manifest.snapshots.iter().rev() {
            let result = (chunks.read_certificate(&snapshot))
                .and_then(|own| chunks.index_chunks(&own.manifest, trusts_prefixes).map(|()| own));
            match result {
                Ok(certificate) => {
                    let has_log = snapshot.replay_file >= manifest.first_log_file;
                    selected = has_log.then_some((snapshot, certificate));
                    break;
                }
                Err(error) if is_transient_error(&error) => return Err(error),
                Err(error) => {
                    tracing::error!(snapshot.height, %error, "a snapshot is damaged");
                    self.damaged_heights.lock().insert(snapshot.height);
                }
            }
        }
        if !trusts_prefixes && self.damaged_heights.lock().is_empty() {
            chunks.clear_damage();
        }
        // No job runs yet, so every uncommitted snapshot is abandoned.
        self.delete_snapshots(&manifest, Height::MAX)?;
        Ok(selected)
    }

    pub fn commit_snapshot(
        &self,
        certificate: &SnapshotCertificate,
        is_disk_full: bool,
    ) -> io::Result<()> {
        let CommittedParts { layout, manifest, chunks, history, .. } = &self.parts;
        let (mut state_height, height) = (self.commit_lock.lock(), certificate.manifest.height);
        let mut snapshots = manifest.get_manifest().snapshots.into_iter();
        let previous = snapshots.rfind(|own| !self.damaged_heights.lock().contains(&own.height));
        if previous.is_some_and(|previous| previous.height >= height) {
            return Ok(());
        }
        self.parts.pages.check_suspects(height)?;
        chunks.sync_snapshot(&certificate.manifest)?;
        let certificate_digest = chunks.write_certificate(certificate)?;
        if !is_disk_full && state_height.is_none_or(|last| history.has_segment_end(last..height)) {
            match write_chain_state(layout, chunks, certificate) {
                Ok(()) => *state_height = Some(height),
                Err(error) => {
                    tracing::warn!(height, %error, "cannot keep the chain state for audits")
                }
            }
        }
        let previous_height = previous.map_or(0, |previous| previous.height);
        let replay_start = self.release_log(previous_height, &certificate.manifest)?;
        let snapshot =
            StoredSnapshot { height, certificate_digest, replay_file: replay_start.file };
        manifest.save_change(|manifest| {
            manifest.replay_offset = replay_start.offset;
            manifest.log_damage.lost_snapshot_height = None;
            manifest.snapshots = previous.into_iter().chain([snapshot]).collect();
        })?;
        if !std::mem::take(&mut *self.damaged_heights.lock()).is_empty() {
            chunks.clear_damage();
        }
        chunks.advance_scrub();
        if is_disk_full {
            *self.leases.lock() = SnapshotLeases::default();
        }
        self.delete_snapshots(&manifest.get_manifest(), height)
    }

    /// Recycles the log files that no intact snapshot needs. On a full disk, only the latest counts.
    pub fn prune_log(&self, is_disk_full: bool) -> io::Result<()> {
        let CommittedParts { manifest, allocator, .. } = &self.parts;
        // In this order, a concurrent commit cannot make a damaged snapshot count as intact.
        let damaged_heights = self.damaged_heights.lock().clone();
        let Manifest { snapshots, first_log_file, .. } = manifest.get_manifest();
        let mut intact = snapshots.iter().filter(|own| !damaged_heights.contains(&own.height));
        let oldest = if is_disk_full { intact.next_back() } else { intact.next() };
        if let Some(&StoredSnapshot { replay_file, .. }) = oldest
            && replay_file > first_log_file
        {
            manifest.save_change(|manifest| manifest.first_log_file = replay_file)?;
            allocator.recycle_files(replay_file)?;
        }
        if is_disk_full { allocator.delete_recycled_files() } else { Ok(()) }
    }

    /// Deletes the snapshots below `height_limit` that are neither in `manifest` nor leased.
    fn delete_snapshots(&self, manifest: &Manifest, height_limit: Height) -> io::Result<()> {
        let mut leases = self.leases.lock();
        let retained = leases.record_commit(manifest.snapshots.iter().map(|own| own.height));
        (self.parts.chunks)
            .retain_snapshots(|height| height >= height_limit || retained.contains(&height))?;
        drop(leases);
        if let Some(&oldest_height) = retained.first()
            && let Err(error) = self.parts.pages.delete_expired_pages(oldest_height)
        {
            tracing::warn!(%error, "cannot delete expired pages of references");
        }
        Ok(())
    }

    /// Syncs the log, and moves all that is still needed out of the part that `snapshot` covers.
    /// Returns where recovery from `snapshot` starts.
    fn release_log(
        &self,
        previous_height: Height,
        snapshot: &SnapshotManifest,
    ) -> io::Result<Location> {
        let CommittedParts { layout, log_queue, history, sealer, .. } = &self.parts;
        let request_checkpoint = || {
            let (reply, replies) = std::sync::mpsc::channel();
            log_queue.send_command(Command::Checkpoint(snapshot.clone(), reply))?;
            replies.recv().map_err(|_| io::Error::other("the log has stopped"))
        };
        let first = request_checkpoint()?;
        for location in first.stale_batches {
            // A failure means that an acknowledged batch is lost. The next start reports that as damage.
            let batch = decode_batch(layout.read_payload(location, FrameKind::Batch)?)?;
            log_queue.send_command(Command::Relocate(batch))?;
        }
        let second = request_checkpoint()?;
        let skipped_batches = [first.skipped_batches, second.skipped_batches].concat();
        sealer.lock().flush_log(history, previous_height, snapshot.height, skipped_batches)?;
        Ok(second.replay_position)
    }
}
