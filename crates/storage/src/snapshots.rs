//! The choice of a snapshot at start, and the commit that moves the start of recovery.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use wulan_types::{Height, SnapshotCertificate, SnapshotManifest};

use crate::Storage;
use crate::catalog::{CertifiedHeight, clip_ranges};
use crate::frame::{FrameKind, decode_batch};
use crate::layout::SegmentId;
use crate::log::Command;
use crate::manifest::{Manifest, StoredSnapshot};

impl Storage {
    /// Returns the newest snapshot that has valid chunks and whose replay segment is not pruned.
    pub(crate) fn select_snapshot(&self) -> io::Result<Option<StoredSnapshot>> {
        let manifest = self.manifest.lock();
        let mut selected = None;
        for snapshot in manifest.snapshots.iter().rev() {
            let height = snapshot.certificate.manifest.height;
            match self.chunks.index_chunks(&snapshot.certificate.manifest) {
                Ok(()) => {
                    selected = (snapshot.replay_segment >= manifest.first_segment)
                        .then(|| snapshot.clone());
                    break;
                }
                Err(error) => {
                    tracing::error!(height, %error, "a snapshot is damaged");
                    self.damaged_snapshots.lock().insert(height);
                }
            }
        }
        // No job runs yet, so every uncommitted snapshot is abandoned.
        self.delete_snapshots(&manifest, Height::MAX)?;
        Ok(selected)
    }

    pub(crate) fn install_snapshot(&self, certificate: &SnapshotCertificate) -> io::Result<()> {
        let height = certificate.manifest.height;
        let mut manifest = self.manifest.lock();
        let mut updated = manifest.clone();
        let damaged_snapshots = self.damaged_snapshots.lock().clone();
        updated
            .snapshots
            .retain(|snapshot| !damaged_snapshots.contains(&snapshot.certificate.manifest.height));
        if updated
            .snapshots
            .last()
            .is_some_and(|current| current.certificate.manifest.height >= height)
        {
            return Ok(());
        }
        self.chunks.sync_snapshot(&certificate.manifest)?;
        let replay_segment = self.advance_replay_segment(&certificate.manifest)?;

        self.catalog.publish_heights([CertifiedHeight { height, stored: None }]);
        updated.durable_height = updated.durable_height.max(height);
        updated.missing_heights =
            clip_ranges(&self.catalog.get_coverage().missing, updated.durable_height);
        self.index_new_blocks()?;
        self.catalog.sync_slots()?;

        let old_segment = manifest.get_replay_segment();
        self.settled_bytes.fetch_add(self.sum_segment_bytes(old_segment..replay_segment)?, Relaxed);
        self.subtract_settled_bytes(self.sum_segment_bytes(replay_segment..old_segment)?);
        updated.settled_bytes = self.settled_bytes.load(Relaxed);
        updated.snapshots.drain(..updated.snapshots.len().saturating_sub(1));
        updated.snapshots.push(StoredSnapshot { certificate: certificate.clone(), replay_segment });
        updated.save_file(&self.layout.root)?;
        *manifest = updated;
        self.damaged_snapshots.lock().clear();
        self.chunks.advance_scrub();

        self.measure_live_bytes(&manifest)?;
        self.delete_snapshots(&manifest, height)
    }

    /// Deletes the snapshots below `height_limit` that `manifest` does not list.
    fn delete_snapshots(&self, manifest: &Manifest, height_limit: Height) -> io::Result<()> {
        self.chunks.retain_snapshots(|height| {
            let mut committed = manifest.snapshots.iter();
            height >= height_limit
                || committed.any(|snapshot| snapshot.certificate.manifest.height == height)
        })
    }

    /// Syncs the log, moves stale batches to its end, and returns where recovery from `snapshot` starts.
    fn advance_replay_segment(&self, snapshot: &SnapshotManifest) -> io::Result<SegmentId> {
        let request_checkpoint = || {
            let (reply, replies) = std::sync::mpsc::channel();
            self.send_command(Command::Checkpoint(snapshot.clone(), reply))?;
            replies.recv().map_err(|_| io::Error::other("the log has stopped"))
        };
        for location in request_checkpoint()?.stale_batches {
            // A failure means that an acknowledged batch is lost. The next start reports that as damage.
            let batch = decode_batch(self.layout.read_payload(location, FrameKind::Batch)?)?;
            self.send_command(Command::Relocate(batch))?;
        }
        Ok(request_checkpoint()?.replay_segment)
    }
}
