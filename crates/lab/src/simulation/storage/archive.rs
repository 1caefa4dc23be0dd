//! Stands in for a member's archive process. It copies the sealed files that the production
//! verifier accepts, restores pruned ones from the other archives, and serves them through the
//! production reader.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use parking_lot::Mutex;
use rangemap::RangeInclusiveSet;
use wulan_storage::file_system::FileSystem;
use wulan_storage::history::{
    BlockMatches, HistoryReader, IndexKey, MemorySource, ReadError, Segment, SegmentFile,
    SegmentReader, SegmentWriter, StoredBlock, VerificationDepth, verify_segment,
};
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, Digest, Height, Micros, ReplicaId, Request,
    mark_coverage,
};

use super::audit::list_sealed_segments;
use super::disk::Disk;
use super::settings::FileClass;
use crate::simulation::queue::MachineIndex;
use crate::simulation::world::World;

#[derive(Default)]
struct State {
    /// By last height.
    readers: BTreeMap<Height, Arc<SegmentReader>>,
    heights: RangeInclusiveSet<Height>,
    /// What it held before the loss of a disk.
    erased_heights: RangeInclusiveSet<Height>,
    outage_count: i32,
    /// When the running restore of a segment ends.
    restore_ends_at: Option<Micros>,
}

impl State {
    fn add_segment(&mut self, reader: SegmentReader) {
        self.heights.insert(reader.get_heights());
        self.readers.insert(*reader.get_heights().end(), reader.into());
    }
}

#[derive(Default)]
pub struct Archive(Mutex<State>);

fn copy_segment(
    file_system: &dyn FileSystem,
    cluster_id: Digest,
    segment: Segment,
) -> Option<SegmentReader> {
    let files = [SegmentFile::Blocks, SegmentFile::Share].into_iter().map(|file| {
        let path = FileClass::Segments.get_path().join(segment.get_path(file));
        Some((file, file_system.read_file(&path).ok()?.into()))
    });
    let source = Arc::new(MemorySource(files.collect::<Option<_>>()?));
    let report = verify_segment(source.clone(), cluster_id, segment, VerificationDepth::Checksums);
    report.ok()?.is_complete().then(|| SegmentReader::new(source, cluster_id, segment))
}

/// Returns the segment of `member`, unless `sources` have too few shards of a batch.
fn restore_segment(
    sources: &[Arc<SegmentReader>],
    cluster_id: Digest,
    member: ReplicaId,
) -> Option<SegmentReader> {
    let (first_height, last_height) = sources[0].get_heights().into_inner();
    let mut writer = SegmentWriter::new(cluster_id, member, Vec::new(), Vec::new());
    for height in first_height..=last_height {
        let (block, certificate) = sources[0].read_block(height).ok()?;
        let restore_share = |id| {
            let forms = sources.iter().filter_map(|source| source.read_batch(height, id).ok());
            let forms = Vec::from_iter(forms);
            (forms.iter().find_map(|form| form.create_share(member)))
                .or_else(|| Batch::recover_share(&forms, member).map(Arc::new))
        };
        let batches = block.batches.iter().map(restore_share).collect::<Option<_>>()?;
        writer
            .append_block(&StoredBlock { block, certificate, batches, requests: Vec::new() })
            .ok()?;
    }
    let (_, blocks, share) = writer.finish().ok()?;
    let files = [(SegmentFile::Blocks, blocks.into()), (SegmentFile::Share, share.into())];
    let source = Arc::new(MemorySource(files.into_iter().collect()));
    Some(SegmentReader::new(source, cluster_id, Segment { first_height, last_height, id: None }))
}

/// Runs one step of the archive of machine `index`.
pub fn run_archive(world: &World, index: MachineIndex) {
    let (machine, cluster_id) = (&world.machines[index], world.keys.committee.cluster_id);
    machine.archive.copy_new_segments(&machine.disk, cluster_id);
    let duration = world.plan.storage.archive_restore_us;
    let watermark = machine.disk.get_store().map_or(1, |store| *store.get_heights().start());
    let (state, now) = (&mut *machine.archive.0.lock(), world.queue.now);
    let has_gap = watermark > 1 && state.heights.gaps(&(1..=watermark - 1)).next().is_some();
    if !has_gap
        || state.outage_count > 0
        || now < *state.restore_ends_at.get_or_insert(now + duration)
    {
        return;
    }
    state.restore_ends_at = None;
    let mut sources = BTreeMap::<Height, Vec<_>>::new();
    for peer in world.machines.iter().filter(|peer| peer.id != machine.id && peer.is_reachable()) {
        let peer = peer.archive.0.lock();
        for (&height, reader) in peer.readers.range(..watermark) {
            if peer.outage_count == 0 && !state.heights.contains(&height) {
                sources.entry(height).or_default().push(reader.clone());
            }
        }
    }
    if let Some(reader) =
        sources.values().find_map(|own| restore_segment(own, cluster_id, machine.bank))
    {
        mark_coverage("archive_restores_segment", true);
        state.add_segment(reader);
    }
}

impl Archive {
    pub fn erase_segments(&self) {
        let state = &mut *self.0.lock();
        state.erased_heights.extend(std::mem::take(&mut state.heights));
        state.readers.clear();
        state.restore_ends_at = None;
    }

    fn copy_new_segments(&self, disk: &Disk, cluster_id: Digest) {
        let state = &mut *self.0.lock();
        for segment in list_sealed_segments(disk) {
            if state.outage_count == 0
                && !state.heights.contains(&segment.last_height)
                && let Some(reader) = copy_segment(&disk.file_system, cluster_id, segment)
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
