//! Deletes the files of converted buckets, so that the conversion needs little extra space.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io;
use std::path::Path;

use borsh::BorshDeserialize;
use rangemap::RangeInclusiveSet;
use wulan_types::{Height, SnapshotCertificate};

use super::payloads;
use super::slots::{self, SlotFile};
use crate::disk::LEGACY_DIRECTORY;
use crate::disk::files::{PathContext, allow_missing, list_entries};
use crate::disk::layout::{BucketId, Layout, SegmentId, get_bucket, get_bucket_heights};
use crate::disk::manifest::Manifest;

pub(super) struct FileRelease {
    layout: Layout,
    unconverted_heights: RangeInclusiveSet<Height>,
    /// The log segments that each remaining bucket needs.
    buckets: BTreeMap<BucketId, BTreeSet<SegmentId>>,
    reference_counts: BTreeMap<SegmentId, usize>,
    bucket_count: usize,
}

fn delete_file(path: &Path) -> io::Result<()> {
    allow_missing(fs::remove_file(path)).with_path(path).map(drop)
}

/// Fails for a directory that no start has taken over, which is only read.
fn get_data_directory(layout: &Layout) -> io::Result<&Path> {
    (layout.root.parent().filter(|_| layout.root.ends_with(LEGACY_DIRECTORY)))
        .ok_or_else(|| io::Error::other("the upgrade has not begun"))
        .with_path(&layout.root)
}

impl FileRelease {
    pub fn new(
        layout: &Layout,
        manifest: &Manifest,
        heights: &RangeInclusiveSet<Height>,
    ) -> io::Result<Self> {
        let (mut buckets, mut reference_counts) = (BTreeMap::new(), BTreeMap::new());
        let runs = heights.iter().flat_map(|run| get_bucket(*run.start())..=get_bucket(*run.end()));
        for bucket in BTreeSet::from_iter(runs) {
            move_chain_state(layout, bucket)?;
            let file = SlotFile::read_bucket(layout, bucket)?;
            let slots = get_bucket_heights(bucket).filter_map(|height| file.find_slot(height));
            let segments: BTreeSet<_> = slots
                .filter_map(|slot| Some(slot.first_segment?..=slot.certificate.get_segment()?))
                .flatten()
                // The later ones also hold blocks without slots, and batches without blocks.
                .filter(|&segment| segment < manifest.get_replay_segment())
                .collect();
            segments.iter().for_each(|&segment| *reference_counts.entry(segment).or_default() += 1);
            buckets.insert(bucket, segments);
        }
        let (layout, unconverted_heights) = (layout.clone(), heights.clone());
        Ok(Self {
            layout,
            unconverted_heights,
            bucket_count: buckets.len(),
            buckets,
            reference_counts,
        })
    }

    fn compute_percent(&self) -> usize {
        100 - (100 * self.buckets.len()).div_ceil(self.bucket_count.max(1))
    }

    /// Deletes each bucket whose last unconverted heights are among `converted`.
    pub fn delete_buckets(&mut self, converted: &RangeInclusiveSet<Height>) -> io::Result<()> {
        let previous_percent = self.compute_percent();
        converted.iter().for_each(|run| self.unconverted_heights.remove(run.clone()));
        for run in converted.iter() {
            let buckets: Vec<_> = (self
                .buckets
                .range(get_bucket(*run.start())..=get_bucket(*run.end())))
            .map(|(&bucket, _)| bucket)
            .filter(|&bucket| !self.unconverted_heights.overlaps(&get_bucket_heights(bucket)))
            .collect();
            buckets.into_iter().try_for_each(|bucket| self.delete_bucket(bucket))?;
        }
        if self.compute_percent() > previous_percent {
            tracing::info!(
                percent = self.compute_percent(),
                "converting the history of an earlier release"
            );
        }
        Ok(())
    }

    fn delete_bucket(&mut self, bucket: BucketId) -> io::Result<()> {
        // Without its slots a bucket is not listed, so a crash leaves no half of one in use.
        for extension in [slots::EXTENSION, payloads::EXTENSION, "fill", "keys"] {
            delete_file(&self.layout.get_bucket_path(bucket, extension))?;
        }
        for segment in self.buckets.remove(&bucket).into_iter().flatten() {
            let count = self.reference_counts.entry(segment).or_insert(1);
            *count -= 1;
            if *count == 0 {
                delete_file(&self.layout.get_segment_path(segment))?;
            }
        }
        Ok(())
    }
}

/// Hands the state from which an audit replays decisions to the storage. Its format is unchanged.
fn move_chain_state(layout: &Layout, bucket: BucketId) -> io::Result<()> {
    let (path, data_directory) =
        (layout.get_bucket_path(bucket, "state"), get_data_directory(layout)?);
    let Some(bytes) = allow_missing(fs::read(&path)).with_path(&path)? else { return Ok(()) };
    let certificate = SnapshotCertificate::deserialize(&mut &bytes[..]).with_path(&path);
    let Some(certificate) = payloads::skip_damage(certificate)? else { return Ok(()) };
    wulan_storage::adopt_chain_state(data_directory, certificate.manifest.height, &path)
}

/// The manifest goes last, so that the next start finishes an interrupted deletion.
pub(super) fn delete_directory(layout: &Layout) -> io::Result<()> {
    get_data_directory(layout)?;
    for path in list_entries(&layout.root)? {
        if path.is_dir() {
            fs::remove_dir_all(&path).with_path(&path)?;
        } else if !path.ends_with("manifest") {
            delete_file(&path)?;
        }
    }
    allow_missing(fs::remove_dir_all(&layout.root)).with_path(&layout.root)?;
    tracing::info!("the history of the earlier release is converted");
    Ok(())
}
