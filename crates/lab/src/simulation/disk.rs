//! A log and a store in memory. A crash keeps the synced records and a prefix of the others.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use wulan_storage::history::{
    BlockMatches, HistoryGaps, HistoryReader, HistoryStore, IndexKey, ReadError, Segment,
};
use wulan_storage::{CheckpointStore, SnapshotLeases, SnapshotStore};
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, CheckpointPage, Chunk, ChunkRange, Cut, Digest,
    Height, Micros, Record, ReplicaId, Request, SnapshotCertificate,
};

/// A certified block with its batches, in the form that every member stores.
pub(super) struct StoredBlock {
    pub block: Arc<Block>,
    pub certificate: BlockCertificate,
    pub batches: Vec<Arc<Batch>>,
}

/// Returns the form of `batch` that every member stores.
fn get_common_form(batch: &Arc<Batch>) -> Arc<Batch> {
    let compact_form = (!batch.is_compact()).then(|| batch.create_compact_form()).flatten();
    compact_form.map_or_else(|| batch.clone(), Arc::new)
}

/// One copy of each certified block for all disks, which bounds the memory of long runs.
pub(super) type Archive = BTreeMap<Height, Arc<StoredBlock>>;

#[derive(Clone, Default)]
pub(super) struct DiskContents {
    pub key_history: Option<Arc<wulan_types::KeyHistory>>,
    pub synced_records: Vec<Record>,
    pub snapshot: Option<SnapshotCertificate>,
    /// The highest block among the synced records.
    pub synced_height: Height,
    /// Every start reports damage until a rejoin is logged, or a snapshot above this height
    /// replaces the log.
    pub damaged_height: Option<Height>,
    pub discards_payloads: bool,
    pub has_discarded_payloads: bool,
    unsynced_records: VecDeque<Record>,
    /// Logged batches and blocks that no certificate covers yet.
    open_batches: BTreeMap<BatchId, Arc<Batch>>,
    open_blocks: BTreeMap<Height, Arc<Block>>,
    history: Archive,
    /// The full or shard forms of partial and coded batches that have executed, or that a snapshot skipped.
    shares: BTreeMap<BatchId, Arc<Batch>>,
    added_requests: BTreeMap<Height, Vec<Request>>,
    chunks: BTreeMap<(Height, u32), Chunk>,
    checkpoints: BTreeMap<Height, BTreeMap<u64, u64>>,
    leases: SnapshotLeases,
}

impl DiskContents {
    /// Appends `record`, or returns why the real store could not index it.
    pub fn append_record(&mut self, record: Record, archive: &mut Archive) -> Result<(), String> {
        self.open_record(&record);
        if let Record::Certificate(certificate) = &record {
            self.index_block(certificate, archive)?;
        }
        self.unsynced_records.push_back(record);
        Ok(())
    }

    fn open_record(&mut self, record: &Record) {
        match record {
            Record::Batch(batch)
                if self
                    .find_open_batch(&batch.id)
                    .is_none_or(|open| batch.contains_form(open.get_form())) =>
            {
                self.open_batches.insert(batch.id, batch.clone());
            }
            Record::Block(block) => {
                drop(self.open_blocks.insert(block.header.height, block.clone()))
            }
            _ => {}
        }
    }

    fn index_block(
        &mut self,
        certificate: &BlockCertificate,
        archive: &mut Archive,
    ) -> Result<(), String> {
        let height = certificate.header.height;
        let block = (self.open_blocks.remove(&height))
            .filter(|block| block.header == certificate.header)
            .ok_or_else(|| format!("logged the certificate of block {height} without the block"))?;
        let take_batch = |id| {
            (self.open_batches.remove(id))
                .ok_or_else(|| format!("logged block {height} without its batch {id:?}"))
        };
        let batches = block.batches.iter().map(take_batch).collect::<Result<Vec<_>, _>>()?;
        self.add_shares(&batches);
        let create_block = || {
            let batches = batches.iter().map(get_common_form).collect();
            Arc::new(StoredBlock { block, certificate: certificate.clone(), batches })
        };
        self.history.insert(height, archive.entry(height).or_insert_with(create_block).clone());
        Ok(())
    }

    fn add_shares(&mut self, batches: &[Arc<Batch>]) {
        let partial = batches
            .iter()
            .filter(|batch| !batch.is_compact() && batch.header.value.partial.is_some());
        for batch in partial {
            if batch.is_full() || !self.shares.contains_key(&batch.id) {
                self.shares.insert(batch.id, batch.clone());
            }
        }
    }

    /// Finds the written full or shard form of the partial or coded batch `id`.
    pub fn find_share(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        let batch = self.shares.get(id).or_else(|| self.open_batches.get(id));
        batch.filter(|batch| !batch.is_compact() && !self.discards_payloads)
    }

    /// Starts or ends the time for which the disk drops shares without reporting them as missing.
    pub fn set_discarding(&mut self, discards_payloads: bool) {
        (self.discards_payloads, self.has_discarded_payloads) = (discards_payloads, true);
        self.shares.clear();
    }

    pub fn get_unsynced_count(&self) -> usize {
        self.unsynced_records.len()
    }

    /// Returns whether a record that satisfies `predicate` could still be lost.
    pub fn has_unsynced_record(&self, predicate: impl Fn(&Record) -> bool) -> bool {
        self.unsynced_records.iter().any(predicate)
    }

    /// Returns whether a tip of `cut` is in the log, but would be lost in a crash.
    pub fn has_unsynced_tip(&self, cut: &Cut) -> bool {
        self.has_unsynced_record(|record| {
            let Record::Batch(batch) = record else { return false };
            let is_same_batch =
                |record: &Record| matches!(record, Record::Batch(synced) if synced.id == batch.id);
            cut.tips.get(usize::from(batch.id.lane)) == Some(&batch.id.get_tip())
                && !self.synced_records.iter().rev().any(is_same_batch)
        })
    }

    /// Returns whether a crash could keep the consensus record that ends with `suffix`, and lose
    /// the batch `id`.
    pub fn is_batch_logged_after(&self, id: &BatchId, suffix: &[u8]) -> bool {
        let is_batch = |record: &Record| matches!(record, Record::Batch(batch) if batch.id == *id);
        let is_other_record = |record: &&Record| !matches!(record, Record::Consensus { payload, .. } if payload.ends_with(suffix));
        let mut records = self.synced_records.iter().chain(&self.unsynced_records).rev();
        let later_records = records.by_ref().take_while(is_other_record);
        later_records.filter(|record| is_batch(record)).count() > 0 && !records.any(is_batch)
    }

    pub fn has_synced_compact_form(&self, id: &BatchId) -> bool {
        let is_compact_form = |record: &Record| matches!(record, Record::Batch(batch) if batch.id == *id && !batch.is_full());
        self.synced_records.iter().rev().any(is_compact_form)
    }

    pub fn has_durable_certificate(&self, height: Height) -> bool {
        let is_certificate = |record: &Record| matches!(record, Record::Certificate(own) if own.header.height == height);
        self.history.contains_key(&height) && !self.has_unsynced_record(is_certificate)
    }

    /// Makes the oldest `record_count` unsynced records durable.
    pub fn sync_records(&mut self, record_count: usize) {
        for record in self.unsynced_records.drain(..record_count) {
            if let Record::Block(block) = &record {
                self.synced_height = self.synced_height.max(block.header.height);
            }
            self.damaged_height.take_if(|_| matches!(record, Record::RejoinState { .. }));
            self.synced_records.push(record);
        }
    }

    /// Loses the unsynced records, and rebuilds the index as a restart does.
    pub fn drop_unsynced_records(&mut self) {
        for record in std::mem::take(&mut self.unsynced_records) {
            if let Record::Certificate(certificate) = record {
                self.remove_block(certificate.header.height);
            }
        }
        self.open_batches.clear();
        self.open_blocks.clear();
        let records = std::mem::take(&mut self.synced_records);
        records.iter().for_each(|record| self.open_record(record));
        self.synced_records = records;
    }

    fn remove_block(&mut self, height: Height) {
        for id in self.history.remove(&height).iter().flat_map(|stored| &stored.block.batches) {
            self.shares.remove(id);
        }
    }

    /// Destroys the synced records at `indexes`. The real log keeps several copies of `RejoinState`.
    pub fn damage_records(&mut self, indexes: Range<usize>) {
        self.damaged_height = Some(self.synced_height);
        let is_exposed = |record: &mut Record| !matches!(record, Record::RejoinState { .. });
        for record in self.synced_records.extract_if(indexes, is_exposed).collect::<Vec<_>>() {
            if let Record::Block(block) = record {
                self.remove_block(block.header.height);
            }
        }
        self.drop_unsynced_records();
    }

    /// Returns the height up to which the replica needs no batch from a peer.
    pub fn get_executed_height(&self) -> Height {
        self.synced_height.max(self.get_snapshot_height())
    }

    /// Finds a logged batch that no certified block contains.
    pub fn find_open_batch(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        self.open_batches.get(id)
    }

    /// Finds a batch that is pending, or that the block at `height` executed.
    pub fn find_batch(&self, height: Height, id: &BatchId) -> Option<&Arc<Batch>> {
        let find_executed =
            || self.history.get(&height)?.batches.iter().find(|batch| batch.id == *id);
        self.open_batches.get(id).or_else(find_executed)
    }

    pub fn get_snapshot_height(&self) -> Height {
        self.snapshot.as_ref().map_or(0, |snapshot| snapshot.manifest.height)
    }
}

#[derive(Default)]
pub(super) struct Disk(Mutex<DiskContents>);

impl Disk {
    pub fn lock_contents(&self) -> MutexGuard<'_, DiskContents> {
        self.0.lock()
    }
}

impl HistoryReader for Disk {
    fn get_heights(&self) -> RangeInclusive<Height> {
        let contents = self.0.lock();
        1..=contents
            .history
            .keys()
            .next_back()
            .copied()
            .unwrap_or(0)
            .max(contents.get_snapshot_height())
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        let contents = self.0.lock();
        let stored = contents.history.get(&height).ok_or(ReadError::Missing { height })?;
        Ok((stored.block.clone(), stored.certificate.clone()))
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        let contents = self.0.lock();
        let find_common_form =
            || contents.history.get(&height)?.batches.iter().find(|batch| batch.id == *id);
        let share = contents.shares.get(id).filter(|_| !contents.discards_payloads);
        share.or_else(find_common_form).cloned().ok_or(ReadError::Missing { height })
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        Ok(self.0.lock().added_requests.get(&height).cloned().unwrap_or_default())
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        heights.map(|height| Ok(self.read_block(height + 1)?.0.header.parent)).collect()
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        Ok(self
            .0
            .lock()
            .history
            .range(height..)
            .next()
            .map(|(&height, stored)| (height, stored.block.header.ledger_time)))
    }

    fn find_blocks(
        &self,
        _: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        let (contents, height) = (self.0.lock(), *heights.start());
        let heights =
            Vec::from_iter(heights.take_while(|height| contents.history.contains_key(height)));
        Ok(BlockMatches {
            next_height: heights.last().ok_or(ReadError::Missing { height })? + 1,
            heights,
        })
    }
}

impl HistoryStore for Disk {
    fn require_segments(&self, _: &[Segment]) {}

    // This disk prunes nothing.
    fn raise_watermark(&self, _: Height) {}

    fn list_gaps(&self) -> HistoryGaps {
        let (heights, contents) = (self.get_heights(), self.0.lock());
        let mut gaps = HistoryGaps { is_checked: true, can_store: true, ..HistoryGaps::default() };
        let has_share = |batch: &Arc<Batch>| {
            batch.is_full() || contents.shares.contains_key(&batch.id) || contents.discards_payloads
        };
        for height in heights {
            match contents.history.get(&height) {
                None => gaps.missing.insert(height..=height),
                Some(stored) if stored.batches.iter().all(has_share) => {}
                Some(_) => gaps.missing_shares.insert(height..=height),
            }
        }
        gaps
    }

    fn store_blocks(&self, blocks: Vec<wulan_storage::history::StoredBlock>) -> io::Result<bool> {
        let mut contents = self.0.lock();
        for wulan_storage::history::StoredBlock { block, certificate, batches, .. } in blocks {
            contents.add_shares(&batches);
            let batches = batches.iter().map(get_common_form).collect();
            contents
                .history
                .insert(block.header.height, Arc::new(StoredBlock { block, certificate, batches }));
        }
        Ok(true)
    }

    fn cache_requests(&self, height: Height, requests: &[Request]) {
        self.0.lock().added_requests.entry(height).or_default().extend_from_slice(requests);
    }
}

impl CheckpointStore for Disk {
    fn write_checkpoint(
        &self,
        height: Height,
        pages: &mut dyn ExactSizeIterator<Item = CheckpointPage>,
    ) {
        let values = pages.flat_map(|(first_index, values)| (first_index..).zip(values));
        self.0.lock().checkpoints.insert(height, values.filter(|&(_, value)| value != 0).collect());
    }

    fn read_checkpoint(
        &self,
        heights: RangeInclusive<Height>,
        index: u64,
    ) -> Option<(Height, u64)> {
        let contents = self.0.lock();
        let (&height, values) =
            contents.checkpoints.iter().find(|(height, _)| heights.contains(height))?;
        Some((height, values.get(&index).copied().unwrap_or(0)))
    }
}

impl SnapshotStore for Disk {
    fn get_directory_id(&self) -> Option<u64> {
        None
    }

    fn write_chunk(&self, height: Height, index: u32, chunk: &Chunk) -> io::Result<()> {
        self.0.lock().chunks.insert((height, index), chunk.clone());
        Ok(())
    }

    fn link_chunk(&self, height: Height, index: u32, digest: &Digest) -> bool {
        let chunks = &mut self.0.lock().chunks;
        let source = chunks.values().find(|chunk| chunk.digest == *digest).cloned();
        source.map(|chunk| chunks.insert((height, index), chunk)).is_some()
    }

    fn read_chunk(&self, height: Height, index: u32) -> Result<Bytes, ReadError> {
        self.0
            .lock()
            .chunks
            .get(&(height, index))
            .map(|chunk| chunk.bytes.clone())
            .ok_or(ReadError::Missing { height })
    }

    fn read_chunk_ranges(&self, ranges: &[ChunkRange]) -> Vec<Option<Bytes>> {
        let chunks = &self.0.lock().chunks;
        let read_range = |(digest, range): &ChunkRange| {
            Some(chunks.values().find(|chunk| chunk.digest == *digest)?.bytes.slice(range.clone()))
        };
        ranges.iter().map(read_range).collect()
    }

    fn lease_snapshot(&self, peer: ReplicaId, height: Height) -> bool {
        self.0.lock().leases.renew_lease(peer, height)
    }

    fn commit_snapshot(&self, certificate: &SnapshotCertificate) -> io::Result<()> {
        let contents = &mut *self.0.lock();
        let (height, previous_height) =
            (certificate.manifest.height, contents.get_snapshot_height());
        if height <= previous_height {
            return Ok(());
        }
        if (0..certificate.manifest.chunk_digests.len() as u32)
            .any(|index| !contents.chunks.contains_key(&(height, index)))
        {
            return Err(io::Error::other(format!("snapshot {height} lacks a chunk")));
        }
        let retained = contents.leases.record_commit([previous_height, height].into_iter());
        contents.chunks.retain(|&(owner, _), _| owner >= height || retained.contains(&owner));
        contents.damaged_height.take_if(|damaged_height| *damaged_height < height);
        let is_skipped = |batch: &&Arc<Batch>| {
            !Record::Batch((*batch).clone()).is_needed_after(&certificate.manifest)
        };
        let skipped: Vec<_> = contents.open_batches.values().filter(is_skipped).cloned().collect();
        contents.add_shares(&skipped);
        // The real log also replays some records that the snapshot covers.
        if let Some(previous) = contents.snapshot.replace(certificate.clone()) {
            contents.synced_records.retain(|record| record.is_needed_after(&previous.manifest));
        }
        Ok(())
    }
}
