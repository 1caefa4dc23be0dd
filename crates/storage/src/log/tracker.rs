//! Follows the records after the latest snapshot, to link blocks to their batches and to find the
//! position where recovery starts. Replay and the log thread feed it the same sequence.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};

use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, BlockHeader, CompactRequest, Epoch, Height, Record,
    ReplicaId, SnapshotManifest,
};

use super::marker::LogProgress;
use crate::error::create_data_error;
use crate::frame::{FrameHeader, FrameKind};
use crate::history::{
    BatchLabel, BlockOperations, CertifiedHeight, LoggedBatch, LoggedBlock, pack_block,
    parse_operations,
};
use crate::layout::{Layout, Location};
use crate::logged_frame::LoggedFrame;

/// Bounds the memory for the requests of unexecuted batches, which the lanes mostly share. A block
/// whose requests were not kept is logged with whole entries.
const MAX_KEPT_REQUESTS: usize = 1 << 20;

/// A block whose batches are all in the log, and whose certificate is not yet.
struct PendingBlock {
    header: BlockHeader,
    frame: LoggedFrame,
    kind: FrameKind,
    recent_block: Weak<Block>,
    batches: Vec<LoggedBatch>,
}

/// What recovery from a snapshot needs of the log.
pub(crate) struct Checkpoint {
    /// The first record that it needs.
    pub replay_position: Location,
    /// Unexecuted batches that alone hold back its log file. Some never execute.
    pub stale_batches: Vec<Location>,
    /// Batches that the snapshot covers and that no stored block refers to.
    pub skipped_batches: Vec<LoggedBatch>,
}

#[derive(Default)]
pub(crate) struct Tracker {
    member: ReplicaId,
    /// Batches that no logged block has executed.
    batches: BTreeMap<BatchId, LoggedBatch>,
    /// Of some of `batches`, with their total count.
    requests: BTreeMap<BatchId, Arc<[CompactRequest]>>,
    request_count: usize,
    blocks: BTreeMap<Height, PendingBlock>,
    /// The first record of each height, its batches included.
    height_positions: BTreeMap<Height, Location>,
    epoch_positions: BTreeMap<Epoch, Location>,
    pub is_rejoining: Option<bool>,
    pub progress: LogProgress,
}

impl Tracker {
    pub fn new(member: ReplicaId) -> Self {
        Self { member, ..Self::default() }
    }

    pub fn holds_batch(&self, id: &BatchId) -> bool {
        self.batches.contains_key(id)
    }

    /// Encodes `block` with references to the logged batches.
    pub fn pack_block(&self, block: &Block) -> Vec<u8> {
        let batches: Option<Vec<_>> =
            block.batches.iter().map(|id| self.requests.get(id)).collect();
        let requests = batches.iter().flatten().flat_map(|requests| requests.iter());
        pack_block(block, &Vec::from_iter(requests))
    }

    /// Returns what the entries of the packed `block` refer to, before that is tracked.
    pub fn load_operations(&self, block: &Block, layout: &Layout) -> io::Result<BlockOperations> {
        let mut operations = Vec::new();
        for id in &block.batches {
            if let Some(requests) = self.requests.get(id) {
                operations
                    .extend(requests.iter().map(|request| (request.id, request.operation.clone())));
                continue;
            }
            let batch = self.batches.get(id).ok_or_else(|| {
                create_data_error(format!("block {} lacks its batch {id:?}", block.header.height))
            })?;
            operations.extend(parse_operations(batch.read_frame(layout)?.bytes)?);
        }
        Ok(operations)
    }

    /// Notes that `record` is in the frame at `location`. Returns what a certificate adds to the history.
    pub fn track_record(
        &mut self,
        record: &Record,
        location: Location,
        header: &FrameHeader,
    ) -> Option<CertifiedHeight> {
        self.progress.add_record(record);
        let frame = LoggedFrame::new(location, header);
        match record {
            Record::Batch(batch) => self.track_batch(batch, frame),
            Record::Block(block) => self.track_block(block, frame, header.kind),
            Record::Certificate(certificate) => {
                return Some(self.track_certificate(certificate, location));
            }
            Record::Consensus { epoch, .. } => {
                self.epoch_positions.entry(*epoch).or_insert(location);
            }
            Record::RejoinState { is_rejoining } => self.is_rejoining = Some(*is_rejoining),
        }
        None
    }

    fn track_batch(&mut self, batch: &Batch, frame: LoggedFrame) {
        self.insert_batch(LoggedBatch { label: BatchLabel::new(batch, self.member), frame });
        let request_count = self.request_count + batch.requests.len();
        if request_count <= MAX_KEPT_REQUESTS
            && self.requests.insert(batch.id, batch.requests.clone()).is_none()
        {
            self.request_count = request_count;
        }
    }

    fn release_requests(&mut self, id: &BatchId) {
        self.request_count -= self.requests.remove(id).map_or(0, |requests| requests.len());
    }

    /// Keeps the most complete form, and of equal ones the latest frame.
    fn insert_batch(&mut self, batch: LoggedBatch) {
        let known = self.batches.entry(batch.label.id).or_insert(batch);
        *known =
            std::cmp::max_by_key(*known, batch, |own| (own.label.get_rank(), own.frame.location));
    }

    fn track_block(&mut self, block: &Arc<Block>, frame: LoggedFrame, kind: FrameKind) {
        block.batches.iter().for_each(|id| self.release_requests(id));
        let height = block.header.height;
        // A block that is logged again needs the same batches.
        let replaced = self.blocks.remove(&height).into_iter().flat_map(|pending| pending.batches);
        replaced.for_each(|batch| self.insert_batch(batch));
        let batches =
            Vec::from_iter(block.batches.iter().filter_map(|id| self.batches.get(id).copied()));
        self.pin_height(
            height,
            batches.iter().map(|batch| batch.frame.location).fold(frame.location, Ord::min),
        );
        if batches.len() < block.batches.len() {
            let batch_count = block.batches.len() - batches.len();
            return tracing::warn!(height, batch_count, "the log lacks batches of a block");
        }
        block.batches.iter().for_each(|id| _ = self.batches.remove(id));
        let (header, recent_block) = (block.header.clone(), Arc::downgrade(block));
        self.blocks.insert(height, PendingBlock { header, frame, kind, recent_block, batches });
    }

    fn track_certificate(
        &mut self,
        certificate: &BlockCertificate,
        location: Location,
    ) -> CertifiedHeight {
        let height = certificate.header.height;
        self.pin_height(height, location);
        let logged = self.blocks.remove(&height).and_then(|pending| {
            let PendingBlock { header, frame, kind, recent_block, batches } = pending;
            if header != certificate.header {
                batches.into_iter().for_each(|batch| self.insert_batch(batch));
                return None;
            }
            Some(LoggedBlock {
                header,
                signatures: certificate.signatures.clone(),
                block: frame,
                block_kind: kind,
                certificate: location,
                batches,
                recent_block,
                key_hashes: Default::default(),
            })
        });
        CertifiedHeight { height, logged }
    }

    fn pin_height(&mut self, height: Height, position: Location) {
        let pinned = self.height_positions.entry(height).or_insert(position);
        *pinned = position.min(*pinned);
    }

    /// Forgets what `snapshot` covers. Recovery needs at least the log from `end_position` on.
    pub fn apply_snapshot(
        &mut self,
        snapshot: &SnapshotManifest,
        end_position: Location,
    ) -> Checkpoint {
        let covered = self.batches.extract_if(.., |id, _| {
            let executed = snapshot.lane_positions.get(usize::from(id.lane));
            executed.is_none_or(|&executed| id.position <= executed)
        });
        let mut skipped_batches: Vec<_> = covered.map(|(_, batch)| batch).collect();
        skipped_batches.iter().for_each(|batch| self.release_requests(&batch.label.id));
        let skipped_blocks = self.blocks.extract_if(..=snapshot.height, |_, _| true);
        skipped_batches.extend(skipped_blocks.flat_map(|(_, pending)| pending.batches));
        self.height_positions.retain(|&height, _| height > snapshot.height);
        self.epoch_positions.retain(|&epoch, _| epoch >= snapshot.next_epoch);
        let needed_positions = self.height_positions.values().chain(self.epoch_positions.values());
        let needed_position = needed_positions.copied().fold(end_position, Ord::min);
        let batch_positions = self.batches.values().map(|batch| batch.frame.location);
        Checkpoint {
            replay_position: batch_positions.clone().fold(needed_position, Ord::min),
            stale_batches: batch_positions.filter(|own| own.file < needed_position.file).collect(),
            skipped_batches,
        }
    }
}
