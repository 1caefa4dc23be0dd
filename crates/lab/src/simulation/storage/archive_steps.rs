//! Runs a member's simulated archive.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_storage::history::{
    HistoryReader, MemorySource, Segment, SegmentFile, SegmentReader, SegmentWriter, StoredBlock,
};
use wulan_types::{Batch, Digest, Height, ReplicaId, mark_coverage};

use crate::simulation::queue::MachineIndex;
use crate::simulation::world::World;

/// Returns the segment of `member`, unless `sources` have too few shards of a batch.
pub(crate) fn restore_segment(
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
        sources.values().find_map(|own| restore_segment(own, cluster_id, machine.id))
    {
        mark_coverage("archive_restores_segment", true);
        state.add_segment(reader);
    }
}
