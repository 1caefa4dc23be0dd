//! Read-only access to a history, also while its replica runs.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use wulan_types::{Block, BlockCertificate, Digest, Height};

use crate::StorageError;
use crate::archive::ArchivedBucket;
use crate::catalog::{Slot, read_block, read_certificate};
use crate::error::PathContext;
use crate::frame::{FrameKind, StoredCertificate};
use crate::layout::{FileId, Layout, Location, get_bucket, get_bucket_heights};
use crate::manifest::Manifest;
use crate::segment_scan::SegmentScan;

type StoredBlock = (Arc<Block>, BlockCertificate);

/// Iterates over the blocks that were certified when it was opened, by height.
///
/// It skips heights that are pruned or missing, so the caller checks that they are consecutive.
/// A damaged block yields an error, and iteration can continue after it.
pub struct HistoryReader {
    layout: Layout,
    manifest: Manifest,
    archive_directory: Option<PathBuf>,
    archived_bucket: Option<ArchivedBucket>,
    /// Certificates after the snapshot, whose slots may not be written.
    recent_certificates: BTreeMap<Height, Location>,
    next_height: Height,
    last_height: Height,
}

impl HistoryReader {
    /// Opens `data_directory` without locking it. `archive_directory` supplies pruned blocks.
    pub fn open(
        data_directory: &Path,
        archive_directory: Option<&Path>,
    ) -> Result<Self, StorageError> {
        for directory in archive_directory.into_iter().chain([data_directory]) {
            std::fs::read_dir(directory).with_path(directory)?;
        }
        let manifest = Manifest::load_file(data_directory)?;
        let layout = Layout { root: data_directory.into(), secret: manifest.secret };
        let recent_certificates = find_recent_certificates(&layout, &manifest)?;
        Ok(Self {
            next_height: if archive_directory.is_some() { 1 } else { manifest.oldest_height },
            last_height: recent_certificates
                .keys()
                .copied()
                .fold(manifest.durable_height, Height::max),
            archive_directory: archive_directory.map(Path::to_path_buf),
            archived_bucket: None,
            recent_certificates,
            layout,
            manifest,
        })
    }

    /// Returns the digest of the genesis that the directory belongs to.
    pub fn get_cluster_id(&self) -> Digest {
        self.manifest.cluster_id
    }

    /// Returns the height at which iteration ends.
    pub fn get_last_height(&self) -> Height {
        self.last_height
    }

    /// Makes iteration continue with the first stored block at or above `height`.
    pub fn seek_height(&mut self, height: Height) {
        let has_archive = self.archive_directory.is_some();
        self.next_height = height.max(if has_archive { 1 } else { self.manifest.oldest_height });
    }

    fn read_live_block(&self, height: Height) -> io::Result<StoredBlock> {
        let location = match self.recent_certificates.get(&height) {
            Some(location) => *location,
            None => Slot::read_file(&self.layout, height)?.certificate,
        };
        let mut stored = read_certificate(&self.layout, location)?;
        Ok((read_block(&self.layout, stored.take_locations()?.block, height)?, stored.certificate))
    }

    fn read_archived_block(&mut self, height: Height) -> io::Result<Option<StoredBlock>> {
        let (Some(directory), bucket) = (&self.archive_directory, get_bucket(height)) else {
            return Ok(None);
        };
        if self.archived_bucket.as_ref().is_none_or(|archived| archived.bucket != bucket) {
            let archived = ArchivedBucket::open_file(directory, bucket);
            let bucket_end = *get_bucket_heights(bucket).end() + 1;
            if !matches!(archived, Ok(Some(_))) {
                self.next_height =
                    self.next_height.max(bucket_end.min(self.manifest.oldest_height));
            }
            self.archived_bucket = archived?;
        }
        self.archived_bucket.as_ref().map_or(Ok(None), |archived| archived.read_block(height))
    }

    fn read_height(&mut self, height: Height) -> Result<Option<StoredBlock>, StorageError> {
        let mut failure = None;
        if height >= self.manifest.oldest_height {
            match self.read_live_block(height) {
                Ok(block) => return Ok(Some(block)),
                Err(cause) if self.is_expected(height) => {
                    // The replica may have pruned it meanwhile.
                    self.manifest = Manifest::load_file(&self.layout.root)?;
                    failure = self.is_expected(height).then_some(cause);
                }
                Err(_) => {}
            }
        }
        match (self.read_archived_block(height), failure) {
            (Err(cause), _) | (Ok(None), Some(cause)) => {
                Err(StorageError::UnreadableBlock { height, cause })
            }
            (Ok(block), _) => Ok(block),
        }
    }

    /// Certificates are written in order of height, so any gap that the manifest lacks is damage.
    fn is_expected(&self, height: Height) -> bool {
        let manifest = &self.manifest;
        let is_skipped = manifest.missing_heights.iter().any(|gap| gap.contains(&height));
        height >= manifest.oldest_height
            && (!is_skipped || self.recent_certificates.contains_key(&height))
    }
}

impl Iterator for HistoryReader {
    type Item = Result<(Arc<Block>, BlockCertificate), StorageError>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.next_height <= self.last_height {
            let height = self.next_height;
            self.next_height += 1;
            if let Some(result) = self.read_height(height).transpose() {
                return Some(result);
            }
        }
        None
    }
}

fn find_recent_certificates(
    layout: &Layout,
    manifest: &Manifest,
) -> io::Result<BTreeMap<Height, Location>> {
    let mut certificates = BTreeMap::new();
    let first_segment = manifest.get_replay_segment();
    for segment in first_segment..=layout.find_last_segment(first_segment)?.unwrap_or(first_segment)
    {
        let Some(scan) = SegmentScan::read_segment(layout, segment)? else { continue };
        for frame in scan.frames.iter().filter(|frame| frame.kind == FrameKind::Certificate) {
            let stored: StoredCertificate = borsh::from_slice(scan.get_payload(frame))?;
            if stored.locations.is_some() {
                let location =
                    Location { file: FileId::Segment(segment), offset: frame.range.start as u64 };
                certificates.insert(stored.certificate.header.height, location);
            }
        }
    }
    Ok(certificates)
}
