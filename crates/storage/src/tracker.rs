//! Follows the records after the latest snapshot, to link blocks to their batches and to find the
//! segment where recovery starts. Replay and the log thread feed it the same sequence.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    Batch, BatchForm, BatchId, Block, BlockCertificate, Digest, Epoch, Height, Record,
    SnapshotManifest,
};

use crate::catalog::{CertifiedHeight, Slot};
use crate::layout::{Location, SegmentId};
use crate::packed_block::PartialFrame;
use crate::records::BlockLocations;

/// A segment, and an offset in it.
pub(crate) type LogPosition = (SegmentId, u64);

fn get_position(location: &Location) -> Option<LogPosition> {
    Some((location.get_segment()?, location.offset))
}

struct LoggedBatch {
    location: Location,
    /// `None` if the frame holds the full form.
    partial_form: Option<Arc<Batch>>,
}

/// A block whose batches are all in the log, and whose certificate is not yet.
struct PendingBlock {
    block: Arc<Block>,
    locations: BlockLocations,
    first_segment: SegmentId,
}

/// What recovery from a snapshot needs of the log.
pub(crate) struct Checkpoint {
    /// The first record that it needs.
    pub replay_position: LogPosition,
    /// Unexecuted batches that alone hold back its segment. Some never execute.
    pub stale_batches: Vec<Location>,
    /// Batches that the snapshot covers and that no stored block refers to.
    pub skipped_batches: Vec<Location>,
}

#[derive(Default)]
pub(crate) struct Tracker {
    /// Batches that no block has executed or superseded.
    batches: BTreeMap<BatchId, LoggedBatch>,
    blocks: BTreeMap<Height, PendingBlock>,
    /// The first record of each height, its batches included.
    height_positions: BTreeMap<Height, LogPosition>,
    epoch_positions: BTreeMap<Epoch, LogPosition>,
    pub is_rejoining: Option<bool>,
}

impl Tracker {
    pub fn holds_batch(&self, id: &BatchId) -> bool {
        self.batches.contains_key(id)
    }

    pub fn list_partial_frames(&self, block: &Block) -> Vec<PartialFrame> {
        let batches = block.batches.iter().filter_map(|id| self.batches.get(id));
        batches.filter_map(|batch| Some((batch.partial_form.clone()?, batch.location))).collect()
    }

    pub fn get_locations(&self, certificate: &BlockCertificate) -> Option<&BlockLocations> {
        let pending = self.blocks.get(&certificate.header.height)?;
        (pending.block.header == certificate.header).then_some(&pending.locations)
    }

    /// Notes that `record` is at `location`, in `segment`. Returns what a certificate adds to the history.
    pub fn track_record(
        &mut self,
        record: &Record,
        segment: SegmentId,
        location: Location,
    ) -> Option<CertifiedHeight> {
        match record {
            Record::Batch(batch) => self.track_batch(batch, location),
            Record::Block(block) => self.track_block(block, segment, location),
            Record::Certificate(certificate) => {
                return Some(self.track_certificate(certificate, segment, location));
            }
            Record::Consensus { epoch, .. } => {
                self.epoch_positions.entry(*epoch).or_insert((segment, location.offset));
            }
            Record::RejoinState { is_rejoining } => self.is_rejoining = Some(*is_rejoining),
            // The record stays until a snapshot covers the block after `tip`.
            Record::Version1Tip(tip) | Record::Upgrade(_, tip) => {
                self.pin_height(tip.position + 1, (segment, location.offset))
            }
        }
        None
    }

    fn track_batch(&mut self, batch: &Arc<Batch>, location: Location) {
        let get_form = |logged: &LoggedBatch| {
            logged.partial_form.as_ref().map_or(BatchForm::Full, |batch| batch.get_form())
        };
        if self.batches.get(&batch.id).is_none_or(|old| batch.contains_form(get_form(old))) {
            let partial_form = (!batch.is_full()).then(|| batch.clone());
            self.batches.insert(batch.id, LoggedBatch { location, partial_form });
        }
    }

    fn track_block(&mut self, block: &Arc<Block>, segment: SegmentId, location: Location) {
        let batches: Vec<_> = block
            .batches
            .iter()
            .filter_map(|id| Some((*id, self.batches.remove(id)?.location)))
            .collect();
        let first_position @ (first_segment, _) = batches
            .iter()
            .filter_map(|(_, location)| get_position(location))
            .fold((segment, location.offset), Ord::min);
        self.pin_height(block.header.height, first_position);
        let lanes = block.batches.chunk_by(|left, right| left.lane == right.lane);
        for id in lanes.filter_map(<[BatchId]>::last) {
            // Forks at or below an executed position can never execute.
            let lane_start = BatchId { lane: id.lane, position: 0, digest: Digest::default() };
            let executed = BatchId { digest: Digest([u8::MAX; 32]), ..*id };
            self.batches.extract_if(lane_start..=executed, |_, _| true).for_each(drop);
        }
        if batches.len() == block.batches.len() {
            let locations = BlockLocations { block: location, batches };
            let pending = PendingBlock { block: block.clone(), locations, first_segment };
            self.blocks.insert(block.header.height, pending);
        } else {
            let (height, batch_count) = (block.header.height, block.batches.len() - batches.len());
            tracing::warn!(height, batch_count, "the log lacks batches of a block");
        }
    }

    fn track_certificate(
        &mut self,
        certificate: &BlockCertificate,
        segment: SegmentId,
        location: Location,
    ) -> CertifiedHeight {
        let height = certificate.header.height;
        self.pin_height(height, (segment, location.offset));
        let pending = self.blocks.remove(&height);
        let stored =
            pending.filter(|pending| pending.block.header == certificate.header).map(|pending| {
                let slot = Slot {
                    ledger_time: certificate.header.ledger_time,
                    block: pending.locations.block,
                    certificate: location,
                    first_segment: Some(pending.first_segment),
                };
                (slot, pending.block)
            });
        CertifiedHeight { height, stored }
    }

    fn pin_height(&mut self, height: Height, position: LogPosition) {
        let pinned = self.height_positions.entry(height).or_insert(position);
        *pinned = position.min(*pinned);
    }

    /// Forgets what `snapshot` covers. Recovery needs at least the log from `end_position` on.
    pub fn apply_snapshot(
        &mut self,
        snapshot: &SnapshotManifest,
        end_position: LogPosition,
    ) -> Checkpoint {
        let covered = self.batches.extract_if(.., |id, _| {
            let executed = snapshot.lane_positions.get(usize::from(id.lane));
            executed.is_none_or(|&executed| id.position <= executed)
        });
        let mut skipped_batches: Vec<_> = covered.map(|(_, batch)| batch.location).collect();
        for (_, pending) in self.blocks.extract_if(..=snapshot.height, |_, _| true) {
            skipped_batches.extend(pending.locations.batches.iter().map(|&(_, location)| location));
        }
        self.height_positions.retain(|&height, _| height > snapshot.height);
        self.epoch_positions.retain(|&epoch, _| epoch >= snapshot.next_epoch);
        let needed_positions = self.height_positions.values().chain(self.epoch_positions.values());
        let needed_position @ (needed_segment, _) =
            needed_positions.copied().fold(end_position, Ord::min);
        let is_stale = |location: &Location| location.get_segment() < Some(needed_segment);
        let stale_batches: Vec<_> =
            self.batches.values().map(|batch| batch.location).filter(is_stale).collect();
        let batch_positions =
            self.batches.values().filter_map(|batch| get_position(&batch.location));
        let replay_position = batch_positions.fold(needed_position, Ord::min);
        Checkpoint { replay_position, stale_batches, skipped_batches }
    }
}
