//! What a replica needs from its disk: an ordered log, and a store for everything else.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, BankId, Batch, BatchId, Block, BlockCertificate, BlockInventory, Chunk, Digest,
    EntryPosition, Epoch, Height, Micros, Page, Payload, ReplicaId, Request, RequestId,
    SnapshotCertificate, SnapshotManifest, Tip,
};

/// An entry of the write-ahead log. Records become durable in order, and may repeat.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// A batch may be logged in several forms, in any order. The one with the most data counts.
    Batch(Arc<Batch>),
    /// Follows the records of its batches.
    Block(Arc<Block>),
    /// Follows the record of its block. Certificates are written in order of height.
    Certificate(BlockCertificate),
    /// Durable state of one epoch's protocol instance.
    Consensus { epoch: Epoch, payload: Vec<u8> },
    /// Whether this disk is known to lack statements that the replica has signed.
    RejoinState { is_rejoining: bool },
    /// The last block of rules version 1, which release 0.2.0 has accepted. Higher ones are void.
    Version1Tip(Tip),
    /// A step in the agreement on the last legacy block.
    Upgrade(UpgradeStep, Tip),
}

/// What a replica does with a candidate for the last legacy block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum UpgradeStep {
    /// The legacy blocks that follow in the log come from peers, and may never have been committed.
    Copy,
    Vote {
        round: u32,
    },
    /// All blocks but the candidate and its ancestors are void.
    Accept,
    /// The vote of round 0, after a quorum has reported no vote for a successor of the candidate.
    VoteAsFinal,
}

impl Record {
    /// Returns whether recovery from `snapshot` needs this record. Of the `RejoinState` records it
    /// needs only the latest.
    pub fn is_needed_after(&self, snapshot: &SnapshotManifest) -> bool {
        match self {
            Self::Batch(batch) => snapshot
                .lane_positions
                .get(usize::from(batch.id.lane))
                .is_some_and(|&executed| batch.id.position > executed),
            Self::Block(block) => block.header.height > snapshot.height,
            Self::Certificate(certificate) => certificate.header.height > snapshot.height,
            Self::Consensus { epoch, .. } => *epoch >= snapshot.next_epoch,
            Self::RejoinState { .. } => true,
            Self::Version1Tip(tip) | Self::Upgrade(_, tip) => tip.position >= snapshot.height,
        }
    }
}

/// Whose debits and credits a page lists.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PageScope {
    Account(AccountId),
    Bank(BankId),
}

/// The values in one page of a balance checkpoint.
pub const CHECKPOINT_PAGE_LENGTH: usize = 128;
/// The index of a page's first value, and its values. Values outside any page are zero.
pub type CheckpointPage = (u64, [u64; CHECKPOINT_PAGE_LENGTH]);

/// The digest of a snapshot chunk, and offsets in its bytes.
pub type ChunkRange = (Digest, Range<usize>);

/// The heights up to which the stored blocks lack none of the own share and the own bank's requests,
/// of the copies of partial batches that others have released, and of those of coded batches.
pub type CompleteHeights = [Height; 3];

/// What the index knows of a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestSearch {
    Executed(EntryPosition),
    /// The indexed history covers the whole interval and holds no execution.
    Absent,
    /// Part of the interval is pruned or missing.
    NotCovered,
    /// No block after the interval is indexed yet. The index follows the certified height by one write.
    NotIndexed,
}

/// The snapshots that peers are fetching. A peer has one lease, which bounds the disk that faulty
/// ones can hold. It protects its snapshot from the next two commits.
#[derive(Debug, Clone, Default)]
pub struct SnapshotLeases {
    /// Each peer's height, with the count of commits that it still outlasts.
    leases: BTreeMap<ReplicaId, (Height, u8)>,
    retained_heights: BTreeSet<Height>,
}

impl SnapshotLeases {
    /// Returns false unless a committed snapshot at `height` is stored.
    pub fn renew_lease(&mut self, peer: ReplicaId, height: Height) -> bool {
        let is_retained = self.retained_heights.contains(&height);
        if is_retained {
            self.leases.insert(peer, (height, 2));
        }
        is_retained
    }

    /// Counts one commit. Returns the heights to keep: `committed_heights`, and the leased ones.
    pub fn record_commit(
        &mut self,
        committed_heights: impl Iterator<Item = Height>,
    ) -> BTreeSet<Height> {
        self.leases.retain(|_, (_, commit_count)| *commit_count > 0);
        self.leases.values_mut().for_each(|(_, commit_count)| *commit_count -= 1);
        self.retained_heights =
            self.leases.values().map(|&(height, _)| height).chain(committed_heights).collect();
        self.retained_heights.clone()
    }
}

/// Certified history and snapshots. Calls may block, so only jobs make them.
///
/// A read returns `None` for data that is pruned, missing or damaged. A failed write stops the replica.
pub trait Store: Send + Sync {
    /// Reads a block whose certificate has been appended to the log.
    fn read_block(&self, height: Height) -> Option<(Arc<Block>, BlockCertificate)>;

    /// Reads one batch that the stored block at `height` executed, as its share if that is stored.
    fn read_batch(&self, height: Height, id: &BatchId) -> Option<Arc<Batch>>;

    /// Reads a stored block with its compact batches.
    fn read_inventory(&self, height: Height) -> Option<BlockInventory>;

    /// Reads the batches of `inventory`'s block that are stored as shard forms.
    fn read_shard_forms(&self, inventory: &BlockInventory) -> Vec<Arc<Batch>> {
        let ids = inventory.block.batches.iter().filter(|_| inventory.has_shard_forms);
        let batches = ids.filter_map(|id| self.read_batch(inventory.block.header.height, id));
        batches.filter(|batch| !batch.is_compact() && !batch.is_full()).collect()
    }

    /// Reads the single requests that [`Self::add_payloads`] stored for `height`.
    fn read_added_requests(&self, height: Height) -> Vec<Request>;

    /// Stores verified payloads, each with the height that executed it, and syncs them.
    /// Returns the heights that are not stored because the archive has failed.
    fn add_payloads(&self, payloads: Vec<(Height, Payload)>) -> io::Result<Vec<Height>>;

    /// Returns whether the scrub has finished a pass since the last call. It reads only what exists,
    /// so the caller must check for payloads that are gone.
    fn take_finished_scrub(&self) -> bool {
        false
    }

    /// Returns the heights whose payloads must be checked again: since the last call, a read has
    /// found some damaged, or the archive has restored their block.
    fn take_incomplete_heights(&self) -> Vec<RangeInclusive<Height>> {
        Vec::new()
    }

    /// Returns the lowest height that the data directory or the archive is to hold.
    fn get_oldest_height(&self) -> Height;

    /// Returns what [`Self::get_oldest_height`] would be without the pruning limit.
    fn get_released_height(&self) -> Height;

    /// Keeps the blocks above `height`, here or in the archive, also on a full disk.
    fn set_pruning_limit(&self, height: Height) -> io::Result<()>;

    /// Returns the height below which blocks are gone whose release the peers have not permitted.
    fn get_unannounced_height(&self) -> Height {
        0
    }

    /// Keeps the blocks from each member's height on while they take at most half of the space that
    /// the retention and the reserve leave, also after a restart. `None` keeps the stored height, which
    /// is 1 at first. Returns the stored heights.
    fn update_held_heights(
        &self,
        _heights: &[(ReplicaId, Option<Height>)],
    ) -> io::Result<Vec<(ReplicaId, Height)>> {
        Ok(Vec::new())
    }

    /// Returns the lowest height whose block or payloads have yet to be copied to the archive.
    fn find_unarchived_height(&self) -> Option<Height> {
        None
    }

    /// Counts the reads of blocks and payloads that have failed, and so have returned less than is stored.
    fn get_failed_read_count(&self) -> u64 {
        0
    }

    /// Returns whether block `height` waits for repair. Until then, reads miss its stored payloads.
    fn is_block_damaged(&self, _height: Height) -> bool {
        false
    }

    /// Returns whether absent data may only be unreadable for now.
    fn is_archive_unavailable(&self) -> bool {
        false
    }

    /// Returns the heights from [`Self::get_oldest_height`] on whose blocks neither the data
    /// directory nor the archive holds durably, or `None` while the archive is being listed.
    fn list_absent_heights(&self) -> Option<Vec<RangeInclusive<Height>>>;

    /// A crash may undo an increase, but no decrease.
    fn set_complete_heights(&self, heights: CompleteHeights) -> io::Result<()>;

    fn get_complete_heights(&self) -> CompleteHeights;

    /// Precedes [`Self::set_complete_heights`], whose copies begin at `first_height` and omit those
    /// that no peer has. `lost_heights` holds the highest such height of each kind since the last call.
    fn set_copy_bounds(&self, _first_height: Height, _lost_heights: [Height; 2]) {}

    /// Follows [`Self::set_complete_heights`], and tells an audit up to which heights copies are queued.
    /// The stored heights up to which too many members have pruned their shares are clamped to `due_bounds`.
    fn set_pending_copies(
        &self,
        _queued_heights: [Height; 2],
        _due_bounds: [RangeInclusive<Height>; 2],
    ) -> io::Result<()> {
        Ok(())
    }

    /// Notes that no peer has a request of the own bank at `height`. During a restore, that raises
    /// [`EntryPosition::OLDEST_WITH_REMITTANCES`]. It is saved with the complete heights.
    fn record_pruned_request(&self, _height: Height) {}

    /// Notes that f + 1 members have released their shares below `height`, which fetching those blocks
    /// again may not undo. That raises [`EntryPosition::OLDEST_WITH_REMITTANCES`] for other banks.
    fn raise_decodable_height(&self, _height: Height) {}

    /// Returns the `first_height` that belongs to [`Self::get_complete_heights`], or 0.
    fn get_first_copied_height(&self) -> Height {
        0
    }

    /// Reads the requests with `digests` that the stored `block` executed. An element is `None` if
    /// this replica does not hold that request's bytes; another replica may.
    fn read_requests(&self, block: &Block, digests: &[Digest]) -> Vec<Option<Request>> {
        let mut missing: BTreeSet<_> = digests.iter().collect();
        let added = self.read_added_requests(block.header.height).into_iter();
        let added = added.filter(|request| missing.remove(&request.digest));
        let mut found: BTreeMap<_, _> = added.map(|request| (request.digest, request)).collect();
        let mut batch_ids = block.batches.iter();
        while !missing.is_empty()
            && let Some(id) = batch_ids.next()
        {
            let Some(batch) = self.read_batch(block.header.height, id) else { continue };
            let requests =
                batch.list_full_requests().filter(|request| missing.remove(&request.digest));
            found.extend(requests.map(|request| (request.digest, request)));
        }
        digests.iter().map(|digest| found.get(digest).cloned()).collect()
    }

    /// Finds the execution of `id`, which can only lie in `window` of ledger time.
    fn find_request(&self, id: &RequestId, window: RangeInclusive<Micros>) -> RequestSearch;

    /// Reads the entries that moved money in `scope`, from `start` on. A page never skips a
    /// pruned or missing block; see [`EntryPosition::OLDEST_RETAINED`]. During a restore, the own
    /// bank's [`EntryPosition::OLDEST_WITH_REMITTANCES`] has no page yet.
    fn read_page(&self, scope: PageScope, start: EntryPosition, row_limit: u32) -> Option<Page>;

    /// Returns the latest run of heights up to `max_height` that should be stored or archived, but
    /// are missing or damaged. On a full disk, only those that pruning waits for.
    fn find_missing_heights(&self, max_height: Height) -> Option<RangeInclusive<Height>>;

    /// Stores the balances after the committed block `height`. A failure only slows statements.
    fn write_checkpoint(
        &self,
        height: Height,
        pages: &mut dyn ExactSizeIterator<Item = CheckpointPage>,
    );

    /// Returns the lowest of `heights` that has a readable checkpoint, and its value at `index`.
    fn read_checkpoint(&self, heights: RangeInclusive<Height>, index: u64)
    -> Option<(Height, u64)>;

    /// Stores a verified block of a missing height. It is readable at once, but counts as missing
    /// until [`Self::sync_history`] returns. A full disk may drop it.
    fn fill_history(
        &self,
        block: Arc<Block>,
        certificate: BlockCertificate,
        batches: Vec<Arc<Batch>>,
    ) -> io::Result<()>;

    /// Makes the blocks of all finished calls of [`Self::fill_history`] durable, except those that
    /// wait for the archive, which stay in [`Self::list_absent_heights`].
    fn sync_history(&self) -> io::Result<()>;

    /// Stores one chunk of the snapshot at `height`. It writes no bytes if [`Self::link_chunk`] succeeds.
    fn write_chunk(&self, height: Height, index: u32, chunk: &Chunk) -> io::Result<()>;

    /// Adds the chunk with `digest` to the snapshot at `height`, if any stored snapshot, committed
    /// or not, has it. Returns whether it did.
    fn link_chunk(&self, height: Height, index: u32, digest: &Digest) -> bool;

    /// Reads one chunk of the snapshot at `height`.
    fn read_chunk(&self, height: Height, index: u32) -> Option<Bytes>;

    /// Reads and hashes several chunks of the snapshot at `height`, possibly in parallel.
    fn read_chunks(&self, height: Height, indexes: &[u32]) -> Vec<Option<Chunk>> {
        indexes.iter().map(|&index| self.read_chunk(height, index).map(Chunk::new)).collect()
    }

    /// Reads parts of chunks that any stored snapshot has, possibly in parallel. It verifies nothing.
    fn read_chunk_ranges(&self, ranges: &[ChunkRange]) -> Vec<Option<Bytes>>;

    /// Returns a random number that only copies of this data directory share.
    fn get_directory_id(&self) -> Option<u64> {
        None
    }

    /// Keeps the snapshot at `height` for `peer`, as [`SnapshotLeases`] describes. Returns whether
    /// it is stored.
    fn lease_snapshot(&self, peer: ReplicaId, height: Height) -> bool;

    /// Durably makes the snapshot, whose chunks are all written, the starting point of recovery.
    /// The previous snapshot stays readable; older ones are deleted unless leased. An older snapshot than the
    /// current one is ignored.
    fn commit_snapshot(&self, certificate: &SnapshotCertificate) -> io::Result<()>;
}
