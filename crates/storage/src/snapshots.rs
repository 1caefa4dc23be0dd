//! Snapshot chunks, one file each, and the commit that moves the start of recovery.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use wulan_types::{Height, SnapshotCertificate, SnapshotManifest};

use crate::Storage;
use crate::catalog::{CertifiedHeight, clip_ranges};
use crate::error::PathContext;
use crate::files::{create_parents, list_numbered_entries, sync_parent, sync_path};
use crate::frame::{FrameGroup, FrameKind, Marker, decode_batch, read_frame};
use crate::layout::SegmentId;
use crate::log::Command;
use crate::manifest::{Manifest, StoredSnapshot};

impl Storage {
    fn get_snapshot_directory(&self, height: Height) -> PathBuf {
        self.layout.get_snapshots_directory().join(format!("{height:012}"))
    }

    fn get_chunk_path(&self, height: Height, index: u32) -> PathBuf {
        self.get_snapshot_directory(height).join(format!("{index:06}.chunk"))
    }

    fn get_chunk_marker(&self, height: Height, index: u32) -> Marker {
        self.layout.derive_seed(("chunk", height, index)).to_le_bytes()
    }

    pub(crate) fn write_chunk_file(
        &self,
        height: Height,
        index: u32,
        chunk: &[u8],
    ) -> io::Result<()> {
        // A restarted replica writes the snapshots of replayed heights again.
        if self.read_chunk_file(height, index).is_ok_and(|stored| stored == chunk) {
            return Ok(());
        }
        let path = self.get_chunk_path(height, index);
        let mut group = FrameGroup::new(self.get_chunk_marker(height, index), 0);
        group.push_frame(FrameKind::Chunk, chunk.to_vec())?;
        // The sync paces the snapshot: a log sync never queues behind more than one chunk.
        let result = create_parents(&path).and_then(|()| {
            let file = File::create(&path)?;
            group.write_frames(&file)?;
            file.sync_data()
        });
        match result {
            // A commit of a newer snapshot has deleted the directory.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.with_path(&path),
        }
    }

    pub(crate) fn read_chunk_file(&self, height: Height, index: u32) -> io::Result<Bytes> {
        let path = self.get_chunk_path(height, index);
        let marker = self.get_chunk_marker(height, index);
        File::open(&path)
            .and_then(|file| read_frame(&file, marker, 0, FrameKind::Chunk))
            .with_path(&path)
    }

    /// Returns the newest snapshot that has valid chunks and whose replay segment is not pruned.
    pub(crate) fn select_snapshot(&self) -> io::Result<Option<StoredSnapshot>> {
        let manifest = self.manifest.lock();
        let mut selected = None;
        for snapshot in manifest.snapshots.iter().rev() {
            let (height, chunk_count) = get_extent(&snapshot.certificate);
            match (0..chunk_count)
                .try_for_each(|index| self.read_chunk_file(height, index).map(drop))
            {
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
        let (height, chunk_count) = get_extent(certificate);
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
        self.sync_snapshot_directory(height, chunk_count)?;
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

        self.measure_live_bytes(&manifest)?;
        self.delete_snapshots(&manifest, height)
    }

    fn sync_snapshot_directory(&self, height: Height, chunk_count: u32) -> io::Result<()> {
        let directory = self.get_snapshot_directory(height);
        for path in (0..chunk_count).map(|index| self.get_chunk_path(height, index)) {
            // Also covers a chunk that an earlier process wrote but did not sync.
            sync_path(&path)?;
        }
        if chunk_count > 0 {
            sync_path(&directory)?;
            sync_parent(&directory)?;
        }
        Ok(())
    }

    /// Deletes the snapshots below `height_limit` that `manifest` does not list.
    fn delete_snapshots(&self, manifest: &Manifest, height_limit: Height) -> io::Result<()> {
        let committed: Vec<_> = manifest
            .snapshots
            .iter()
            .map(|snapshot| snapshot.certificate.manifest.height)
            .collect();
        let directories = list_numbered_entries(&self.layout.get_snapshots_directory())?;
        for (height, path) in &directories {
            let is_kept = committed.contains(height) || *height >= height_limit;
            // A job may be adding chunks to it. The next commit tries again.
            if !is_kept && let Err(error) = fs::remove_dir_all(path) {
                tracing::warn!(height, %error, "cannot delete an old snapshot");
            }
        }
        Ok(())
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

fn get_extent(certificate: &SnapshotCertificate) -> (Height, u32) {
    (certificate.manifest.height, certificate.manifest.chunk_digests.len() as u32)
}
