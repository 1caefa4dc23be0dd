//! What one disk must hold, as follows from the records and syncs that its replica has seen.
//! Only the checks read it.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_storage::history::{HistoryGaps, StoredBlock};
use wulan_types::{
    Batch, BatchForm, BatchId, Block, BlockCertificate, Epoch, Height, Record, ReplicaId,
    SnapshotManifest,
};

use crate::simulation::check::{CheckResult, require};

/// Each block that any replica has certified, with the compact forms of its coded batches.
pub type CertifiedBlocks = BTreeMap<Height, StoredBlock>;

const REJOIN_START: Record = Record::RejoinState { is_rejoining: true };

#[derive(Clone, Default)]
pub struct DiskModel {
    /// Those that recovery from the snapshot needs, and perhaps earlier ones.
    synced_records: Vec<Record>,
    unsynced_records: VecDeque<Record>,
    /// The highest block among the synced records.
    synced_height: Height,
    pub snapshot_height: Height,
    snapshot: Option<SnapshotManifest>,
    /// The batches that were logged after the commit of a snapshot that covers them. Their blocks
    /// were certified without these copies, so the storage need not keep them.
    late_batches: HashSet<BatchId>,
    /// Logged batches and blocks that no certificate covers yet.
    open_batches: BTreeMap<BatchId, Arc<Batch>>,
    open_blocks: BTreeMap<Height, Arc<Block>>,
    /// The highest logged certificate.
    pub certified_height: Height,
    /// The synced full and shard forms of coded batches.
    shares: HashMap<BatchId, BatchForm>,
    /// The heights that have been durable, and those that have also had all their shares.
    stored_heights: RangeInclusiveSet<Height>,
    complete_heights: RangeInclusiveSet<Height>,
    /// That of the log at the latest recovery.
    recovered_extent: LogExtent,
}

/// What makes a log look newer to its marker.
#[derive(Clone, Copy, Default)]
struct LogExtent {
    height: Height,
    /// The highest epoch, and the count of its consensus records.
    votes: (Epoch, usize),
}

impl LogExtent {
    fn from_records(snapshot: Option<&SnapshotManifest>, records: &[Record]) -> Self {
        let (mut height, mut epoch) = snapshot.map_or((0, 0), |own| (own.height, own.next_epoch));
        let mut vote_counts = HashMap::<Epoch, usize>::new();
        for record in records {
            if let Record::Block(block) = record {
                (height, epoch) = (height.max(block.header.height), epoch.max(block.header.epoch));
            } else if let &Record::Consensus { epoch: own_epoch, .. } = record {
                *vote_counts.entry(own_epoch).or_default() += 1;
                epoch = epoch.max(own_epoch);
            }
        }
        Self { height, votes: (epoch, vote_counts.get(&epoch).copied().unwrap_or(0)) }
    }
}

impl DiskModel {
    /// Appends `record`, or returns why the log could not link it to its block or batches.
    pub fn append_record(&mut self, record: Record, blocks: &mut CertifiedBlocks) -> CheckResult {
        self.open_record(&record);
        if let Record::Batch(batch) = &record
            && self.snapshot.as_ref().is_some_and(|snapshot| !record.is_needed_after(snapshot))
        {
            self.late_batches.insert(batch.id);
        }
        if let Record::Certificate(certificate) = &record {
            let stored = self.close_block(certificate)?;
            blocks.entry(certificate.header.height).or_insert_with(|| remove_payloads(stored));
        }
        self.unsynced_records.push_back(record);
        Ok(())
    }

    fn open_record(&mut self, record: &Record) {
        match record {
            Record::Batch(batch) => {
                let open = self.open_batches.entry(batch.id).or_insert_with(|| batch.clone());
                if batch.contains_form(open.get_form()) {
                    *open = batch.clone();
                }
            }
            Record::Block(block) => _ = self.open_blocks.insert(block.header.height, block.clone()),
            _ => {}
        }
    }

    fn close_block(&mut self, certificate: &BlockCertificate) -> Result<StoredBlock, String> {
        let height = certificate.header.height;
        let block = (self.open_blocks.remove(&height))
            .filter(|block| block.header == certificate.header)
            .ok_or_else(|| format!("logged the certificate of block {height} without the block"))?;
        let take_batch = |id| {
            (self.open_batches.remove(id))
                .ok_or_else(|| format!("logged block {height} without its batch {id:?}"))
        };
        let batches = block.batches.iter().map(take_batch).collect::<Result<_, _>>()?;
        self.certified_height = height;
        Ok(StoredBlock { block, certificate: certificate.clone(), batches, requests: Vec::new() })
    }

    /// Notes that the oldest `record_count` unsynced records are reported as durable.
    pub fn sync_records(&mut self, record_count: usize) {
        for record in self.unsynced_records.drain(..record_count) {
            match &record {
                Record::Block(block) => {
                    self.synced_height = self.synced_height.max(block.header.height)
                }
                Record::Certificate(own) => {
                    self.stored_heights.insert(own.header.height..=own.header.height)
                }
                Record::Batch(batch)
                    if batch.is_coded()
                        && !batch.is_compact()
                        && !self.late_batches.contains(&batch.id) =>
                {
                    let form = self.shares.entry(batch.id).or_insert(batch.get_form());
                    if batch.is_full() {
                        *form = BatchForm::Full;
                    }
                }
                _ => {}
            }
            self.synced_records.push(record);
        }
    }

    pub(super) fn record_snapshot(&mut self, snapshot: SnapshotManifest) {
        self.synced_records.retain(|record| record.is_needed_after(&snapshot));
        (self.snapshot_height, self.snapshot) = (snapshot.height, Some(snapshot));
    }

    /// Expects none of the blocks and shares so far, after damage to the disk.
    pub(super) fn clear_history(&mut self) {
        (self.shares, self.stored_heights, self.complete_heights) = Default::default();
    }

    /// Checks that a recovery has returned all that was reported as durable.
    pub(super) fn check_recovery(
        &self,
        snapshot: Option<&SnapshotManifest>,
        replayed: &[Record],
        reports_loss: bool,
    ) -> CheckResult {
        let height = snapshot.map_or(0, |snapshot| snapshot.height);
        require!(height >= self.snapshot_height, "lost its snapshot {}", self.snapshot_height);
        let (mut forms, mut ordered_records) = (HashMap::<_, Vec<_>>::new(), Vec::new());
        for record in replayed {
            match record {
                // The log moves batches, and repeats the rejoin state.
                Record::Batch(batch) => forms.entry(batch.id).or_default().push(batch.get_form()),
                Record::RejoinState { .. } => {}
                _ => ordered_records.push(record),
            }
        }
        let mut ordered_records = ordered_records.into_iter();
        let is_needed = |record: &&Record| snapshot.is_none_or(|own| record.is_needed_after(own));
        for record in self.synced_records.iter().filter(is_needed) {
            let is_replayed = match record {
                Record::Batch(batch) => (forms.get(&batch.id).into_iter().flatten())
                    .any(|form| form.contains_form(batch.get_form())),
                Record::RejoinState { .. } => true,
                _ => ordered_records.next() == Some(record),
            };
            require!(is_replayed, "lost the synced record {:.200}", format!("{record:?}"));
        }
        let (state, extent) =
            (find_rejoin_state(replayed), LogExtent::from_records(snapshot, replayed));
        let has_advanced = extent.height > self.recovered_extent.height
            || extent.votes > self.recovered_extent.votes;
        require!(
            state == find_rejoin_state(&self.synced_records)
                || (self.repeats_rejoin(reports_loss) && !has_advanced)
                || self.has_unsynced_record(|record| Some(record) == state),
            "recovered the outdated {state:?}"
        );
        Ok(())
    }

    /// A reported loss starts a rejoin too. The marker stores one that way until the log advances.
    fn repeats_rejoin(&self, reports_loss: bool) -> bool {
        reports_loss && find_rejoin_state(&self.synced_records) == Some(&REJOIN_START)
    }

    pub(super) fn apply_recovery(
        &mut self,
        snapshot: Option<SnapshotManifest>,
        mut replayed: Vec<Record>,
        reports_loss: bool,
    ) {
        // The next recovery must continue that rejoin too.
        let state = find_rejoin_state(&replayed);
        if self.repeats_rejoin(reports_loss)
            && state != Some(&REJOIN_START)
            && !self.has_unsynced_record(|record| Some(record) == state)
        {
            wulan_types::mark_coverage("marker_alone_stores_rejoin", true);
            replayed.push(REJOIN_START);
        }
        let Self { shares, stored_heights, complete_heights, .. } = std::mem::take(self);
        let recovered_extent = LogExtent::from_records(snapshot.as_ref(), &replayed);
        *self =
            Self { shares, stored_heights, complete_heights, recovered_extent, ..Self::default() };
        snapshot.into_iter().for_each(|snapshot| self.record_snapshot(snapshot));
        replayed.iter().for_each(|record| self.open_record(record));
        // The log may have moved a batch behind the votes for it, while both were durable.
        replayed.sort_by_key(|record| !matches!(record, Record::Batch(_)));
        self.unsynced_records = replayed.into();
        self.sync_records(self.unsynced_records.len());
    }

    /// Keeps only the open batches that a crash cannot lose.
    pub(super) fn record_crash(&mut self) {
        self.open_batches.clear();
        self.certified_height = 0;
        let records = std::mem::take(&mut self.synced_records);
        records.iter().for_each(|record| self.open_record(record));
        self.synced_records = records;
    }

    /// Checks that the `gaps` of an intact disk, which begin at `watermark`, have not grown.
    pub(super) fn check_gaps(
        &mut self,
        watermark: Height,
        gaps: &HistoryGaps,
        blocks: &CertifiedBlocks,
    ) -> CheckResult {
        let lost = &gaps.missing & &self.stored_heights;
        require!(lost.is_empty(), "lost the blocks {lost:?} from an intact disk");
        let lost = &gaps.missing_shares & &self.complete_heights;
        require!(lost.is_empty(), "lost shares of the blocks {lost:?} from an intact disk");
        for (height, stored) in gaps.missing_shares.iter().flat_map(|run| blocks.range(run.clone()))
        {
            let is_unlogged =
                |own: &Arc<Batch>| own.is_coded() && !self.shares.contains_key(&own.id);
            require!(
                stored.batches.iter().any(is_unlogged),
                "lost a logged share of block {height}"
            );
        }
        let synced_height = self.stored_heights.last().map_or(0, |run| *run.end());
        let durable_heights = watermark..=synced_height.max(self.snapshot_height);
        if gaps.is_checked && !durable_heights.is_empty() {
            let unreadable_heights = &gaps.missing | &gaps.damaged;
            self.stored_heights.extend(unreadable_heights.gaps(&durable_heights));
            let incomplete_heights = &unreadable_heights | &gaps.missing_shares;
            self.complete_heights.extend(incomplete_heights.gaps(&durable_heights));
        }
        Ok(())
    }

    /// Finds the logged full or shard form of the coded batch `id`.
    pub(super) fn find_share(&self, id: &BatchId) -> Option<BatchForm> {
        self.shares.get(id).copied()
    }

    /// Returns whether a record that satisfies `predicate` could still be lost.
    pub fn has_unsynced_record(&self, predicate: impl Fn(&Record) -> bool) -> bool {
        self.unsynced_records.iter().any(predicate)
    }

    /// Returns whether the open batch `id` is durable in its full form or the shard form of `member`.
    pub fn has_synced_share(&self, id: &BatchId, member: ReplicaId) -> bool {
        let is_share = |batch: &Batch| {
            batch.id == *id
                && (!batch.is_coded() || batch.contains_form(batch.get_assigned_form(member)))
        };
        let has_share = |record: &Record| matches!(record, Record::Batch(batch) if is_share(batch));
        self.find_open_batch(id).is_some_and(|batch| is_share(batch))
            && (!self.has_unsynced_record(has_share)
                || self.synced_records.iter().rev().any(has_share))
    }

    /// Returns whether a crash could keep the consensus record that ends with `suffix`, and lose
    /// the batch `id`.
    pub fn is_batch_logged_after(&self, id: &BatchId, suffix: &[u8]) -> bool {
        let is_batch = |record: &Record| matches!(record, Record::Batch(batch) if batch.id == *id);
        let is_vote = |record: &Record| matches!(record, Record::Consensus { payload, .. } if payload.ends_with(suffix));
        let mut records = self.synced_records.iter().chain(&self.unsynced_records).rev();
        let mut is_logged_later = false;
        // A snapshot may cover the consensus record.
        let has_vote = records.any(|record| {
            is_logged_later |= is_batch(record);
            is_vote(record)
        });
        has_vote && is_logged_later && !records.any(is_batch)
    }

    pub fn has_synced_compact_form(&self, id: &BatchId) -> bool {
        let is_compact_form = |record: &Record| matches!(record, Record::Batch(batch) if batch.id == *id && !batch.is_full());
        self.synced_records.iter().rev().any(is_compact_form)
    }

    pub fn has_durable_certificate(&self, height: Height) -> bool {
        let is_certificate = |record: &Record| matches!(record, Record::Certificate(own) if own.header.height == height);
        height <= self.snapshot_height || self.synced_records.iter().rev().any(is_certificate)
    }

    /// Returns the height up to which the replica needs no batch from a peer.
    pub fn get_executed_height(&self) -> Height {
        self.synced_height.max(self.snapshot_height)
    }

    /// Finds a logged batch that no certified block contains.
    pub fn find_open_batch(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        self.open_batches.get(id)
    }
}

fn find_rejoin_state(records: &[Record]) -> Option<&Record> {
    records.iter().rfind(|record| matches!(record, Record::RejoinState { .. }))
}

fn remove_payloads(mut stored: StoredBlock) -> StoredBlock {
    for batch in stored.batches.iter_mut().filter(|batch| !batch.is_compact()) {
        *batch = batch.create_compact_form().map_or_else(|| batch.clone(), Arc::new);
    }
    stored
}

#[test]
fn log_that_advances_without_its_rejoin_fails_the_check() {
    let vote = Record::Consensus { epoch: 3, payload: Vec::new() };
    let mut model = DiskModel::default();
    model.apply_recovery(None, vec![vote.clone()], true);
    let mut append_record = |record: &Record| {
        model.append_record(record.clone(), &mut CertifiedBlocks::new()).unwrap();
        model.sync_records(1);
        model.clone()
    };
    let (rejoining, advanced) = (append_record(&REJOIN_START), append_record(&vote));
    assert!(rejoining.check_recovery(None, std::slice::from_ref(&vote), true).is_ok());
    assert!(advanced.check_recovery(None, &[vote.clone(), vote.clone()], true).is_err());
    assert!(advanced.check_recovery(None, &[vote.clone(), REJOIN_START, vote], true).is_ok());
}

#[test]
fn rejoin_that_only_the_marker_stores_is_expected_also_after_an_earlier_rejoin() {
    let old_log = vec![Record::RejoinState { is_rejoining: false }];
    let mut model = DiskModel::default();
    model.apply_recovery(None, old_log.clone(), true);
    model.append_record(REJOIN_START, &mut CertifiedBlocks::new()).unwrap();
    model.sync_records(1);
    assert!(model.check_recovery(None, &old_log, true).is_ok());
    model.apply_recovery(None, old_log.clone(), true);
    assert!(model.check_recovery(None, &old_log, false).is_err());
}
