//! Stands in for a member's archive process. It copies the sealed files that the production
//! verifier accepts, restores pruned ones from the other archives, and serves them through the
//! production reader.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use wulan_storage::HistoryDirectory;
use wulan_storage::file_system::FileSystem;
use wulan_storage::history::{
    BlockMatches, HistoryReader, IndexKey, MemorySource, ReadError, Segment, SegmentFile,
    SegmentReader, SegmentWriter, VerificationDepth, verify_segment,
};
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Digest, Height, Micros, Request};

use super::disk::{Disk, list_sealed_segments};
use super::settings::{DATA_DIRECTORY, FileClass};

#[derive(Default)]
pub(super) struct State {
    /// By last height.
    pub(crate) readers: BTreeMap<Height, Arc<SegmentReader>>,
    pub(crate) heights: RangeInclusiveSet<Height>,
    /// What it held before the loss of a disk.
    erased_heights: RangeInclusiveSet<Height>,
    pub(crate) outage_count: i32,
    /// When the running restore of a segment ends.
    pub(crate) restore_ends_at: Option<Micros>,
}

impl State {
    pub(crate) fn add_segment(&mut self, reader: SegmentReader) {
        self.heights.insert(reader.get_heights());
        self.readers.insert(*reader.get_heights().end(), reader.into());
    }
}

#[derive(Default)]
pub struct Archive(pub(super) Mutex<State>);

/// Returns the two files of `segment`. Like the real archive, it copies the payloads behind links.
fn read_files(disk: &Disk, cluster_id: Digest, segment: Segment) -> Option<[Vec<u8>; 2]> {
    let paths = SegmentFile::REQUIRED
        .map(|file| FileClass::Segments.get_path().join(segment.get_path(file)));
    if disk.file_system.list_files(&paths[0].with_extension("links")).is_empty() {
        let read_file = |path| (&disk.file_system as &dyn FileSystem).read_file(path).ok();
        return Some([read_file(&paths[0])?, read_file(&paths[1])?]);
    }
    let copy = Arc::new(disk.file_system.create_copy());
    let directory =
        HistoryDirectory::open_on_file_system(copy, DATA_DIRECTORY.as_ref(), false).ok()?;
    let reader = SegmentReader::new(directory.open_source(&segment), cluster_id, segment);
    let mut writer = SegmentWriter::new(cluster_id, directory.get_member(), Vec::new(), Vec::new());
    for height in segment.get_heights() {
        writer.append_block(&reader.read_stored_block(height).ok()?).ok()?;
    }
    writer.finish().ok().map(|(_, blocks, share)| [blocks, share])
}

fn copy_segment(disk: &Disk, cluster_id: Digest, segment: Segment) -> Option<SegmentReader> {
    let files = read_files(disk, cluster_id, segment)?.map(Into::into);
    let source = Arc::new(MemorySource(SegmentFile::REQUIRED.into_iter().zip(files).collect()));
    let report = verify_segment(source.clone(), cluster_id, segment, VerificationDepth::Checksums);
    report.ok()?.is_complete().then(|| SegmentReader::new(source, cluster_id, segment))
}

impl Archive {
    pub fn erase_segments(&self) {
        let state = &mut *self.0.lock();
        state.erased_heights.extend(std::mem::take(&mut state.heights));
        state.readers.clear();
        state.restore_ends_at = None;
    }

    pub(crate) fn copy_new_segments(&self, disk: &Disk, cluster_id: Digest) {
        let state = &mut *self.0.lock();
        for segment in list_sealed_segments(disk) {
            if state.outage_count == 0
                && !state.heights.contains(&segment.last_height)
                && let Some(reader) = copy_segment(disk, cluster_id, segment)
            {
                state.add_segment(reader);
            }
        }
    }

    /// Returns what the archive reports to its replica.
    pub fn list_archived_heights(&self) -> Vec<RangeInclusive<Height>> {
        let state = self.0.lock();
        state.heights.iter().filter(|_| state.outage_count == 0).cloned().collect()
    }

    pub(super) fn has_held_height(&self, height: Height) -> bool {
        let state = self.0.lock();
        state.heights.contains(&height) || state.erased_heights.contains(&height)
    }

    /// Returns the lowest height that it lacks.
    pub(super) fn find_first_gap(&self) -> Height {
        self.0.lock().heights.get(&1).map_or(1, |run| run.end() + 1)
    }

    pub fn count_segments(&self) -> usize {
        self.0.lock().readers.len()
    }

    pub(super) fn change_outage_count(&self, difference: i32) {
        self.0.lock().outage_count += difference;
    }

    /// Returns the reader of the first segment that ends at or above `height`.
    fn find_next_reader(&self, height: Height) -> Result<Option<Arc<SegmentReader>>, ReadError> {
        let state = self.0.lock();
        if state.outage_count > 0 {
            return Err(ReadError::Unavailable { cause: "the archive is down".into() });
        }
        Ok(state.readers.range(height..).next().map(|(_, reader)| reader.clone()))
    }

    fn get_reader(&self, height: Height) -> Result<Arc<SegmentReader>, ReadError> {
        (self.find_next_reader(height)?.filter(|reader| reader.get_heights().contains(&height)))
            .ok_or(ReadError::Missing { height })
    }
}

impl HistoryReader for Archive {
    fn get_heights(&self) -> RangeInclusive<Height> {
        let heights = &self.0.lock().heights;
        heights.first().map_or(1, |run| *run.start())..=heights.last().map_or(0, |run| *run.end())
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.get_reader(height)?.read_block(height)
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        self.get_reader(height)?.read_batch(height, id)
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        self.get_reader(height)?.read_single_requests(height)
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        let digests =
            heights.map(|height| self.get_reader(height)?.read_header_digests(height..=height));
        Ok(digests.collect::<Result<Vec<_>, _>>()?.concat())
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        self.find_next_reader(height)?.map_or(Ok(None), |reader| reader.find_next_block(height))
    }

    fn find_blocks(
        &self,
        key: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        self.get_reader(*heights.start())?.find_blocks(key, heights)
    }
}
