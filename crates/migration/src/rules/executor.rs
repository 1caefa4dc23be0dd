//! Executes legacy blocks. They stay tentative until they are committed.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{
    Batch, Block, BlockDecision, BlockHeader, Chunk, Committee, CompactRequest, Cut,
    DecisionRecord, Digest, Genesis, Height, KeyChange, KeyHistory, MemberChange, MerkleTree,
    Micros, PublicKey, Signable, SnapshotCertificate, Tip, UPGRADE_EPOCH_GAP, hash_value,
};

use super::chain::{ChainState, VERSION_3_LANE_POSITION};
use super::ledger::{BlockExecution, Ledger};
use crate::disk::files::create_data_error;
use crate::disk::layout::Layout;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ExecutionError {
    #[error("{0}")]
    InvalidBlock(&'static str),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The state after one block, without the ledger.
#[derive(Clone)]
pub(crate) struct ChainEnd {
    pub state: ChainState,
    /// `None` before block 1.
    pub header: Option<BlockHeader>,
    /// The committee of the next block.
    pub committee: Arc<Committee>,
    member_changes: Vec<MemberChange>,
}

impl ChainEnd {
    fn new(
        genesis: &Genesis,
        keys: &KeyHistory,
        state: ChainState,
        header: Option<BlockHeader>,
    ) -> Self {
        let committee = genesis.create_committee(keys.get_committee().scheme.clone()).into();
        let changes = keys.get_changes().iter().take(state.key_change_count as usize);
        let mut end = Self { state, header, committee, member_changes: Vec::new() };
        changes
            .for_each(|certified| end.add_change(&certified.certificate.header, &certified.change));
        end
    }

    fn add_change(&mut self, header: &BlockHeader, change: &KeyChange) {
        self.committee = self.committee.create_successor(header, change).into();
        self.member_changes.extend_from_slice(&change.members);
    }

    pub fn get_tip(&self) -> Tip {
        Tip { position: self.state.height, digest: self.state.header_digest }
    }

    fn set_block(&mut self, block: &Block) {
        if let Some(change) = block.decision.get_key_change() {
            self.add_change(&block.header, change);
        }
        self.header = Some(block.header.clone());
    }

    /// Lists the keys, except a new one whose lane has no batch yet in `tips`.
    fn list_active_keys(&self, tips: &[Tip]) -> Vec<PublicKey> {
        let mut keys = Vec::from_iter(self.committee.keys.iter().copied().map(Some));
        let knows_upgrade_position = self.state.configuration.rules_version >= 4;
        for member in &self.member_changes {
            let &MemberChange::Update { bank, lane_position, .. } = member else { continue };
            let position = tips[usize::from(bank)].position;
            let is_restarted = knows_upgrade_position && position == VERSION_3_LANE_POSITION;
            if lane_position > 0 && (position == lane_position || is_restarted) {
                keys[usize::from(bank)] = None;
            }
        }
        keys.into_iter().flatten().collect()
    }
}

/// The chunks of the legacy snapshot. Full reference pages are read from it on demand.
pub(crate) struct SnapshotFiles {
    layout: Layout,
    height: Height,
    indexes: HashMap<Digest, u32>,
}

impl SnapshotFiles {
    pub fn read_chunk(&self, digest: &Digest) -> io::Result<Chunk> {
        let index = self.indexes.get(digest).ok_or_else(|| create_data_error("unknown chunk"))?;
        let chunk = Chunk::new(self.layout.read_chunk(self.height, *index)?);
        match chunk.digest == *digest {
            true => Ok(chunk),
            false => Err(create_data_error(format!("snapshot chunk {index} has a wrong digest"))),
        }
    }

    fn read_range(&self, (digest, range): &(Digest, std::ops::Range<usize>)) -> Option<Bytes> {
        self.layout.read_chunk_range(self.height, *self.indexes.get(digest)?, range.clone()).ok()
    }
}

pub(crate) struct Executor {
    pub genesis: Arc<Genesis>,
    pub ledger: Ledger,
    pub files: SnapshotFiles,
    /// After the tentative blocks.
    pub end: ChainEnd,
    committed_end: ChainEnd,
}

impl Executor {
    /// Starts before block 1. `is_before_version_3` tells which rules that block has.
    pub fn from_genesis(
        genesis: Arc<Genesis>,
        keys: &KeyHistory,
        layout: Layout,
        is_before_version_3: bool,
    ) -> Self {
        let state = match is_before_version_3 {
            true => ChainState::create_version_1(&genesis, None),
            false => ChainState::new(&genesis, keys.get_committee().cluster_id),
        };
        let end = ChainEnd::new(&genesis, keys, state, None);
        let files = SnapshotFiles { layout, height: 0, indexes: HashMap::new() };
        Self {
            ledger: Ledger::from_genesis(&genesis),
            genesis,
            files,
            committed_end: end.clone(),
            end,
        }
    }

    /// Restores `snapshot`, whose key changes `keys` must include.
    pub fn load_snapshot(
        genesis: Arc<Genesis>,
        keys: &KeyHistory,
        layout: Layout,
        snapshot: &SnapshotCertificate,
    ) -> io::Result<Self> {
        let (digests, header) = (&snapshot.manifest.chunk_digests, &snapshot.block.header);
        let indexes = digests.iter().copied().zip(0..).collect();
        let files = SnapshotFiles { layout, height: header.height, indexes };
        let mut chunks = digests.iter().map(|digest| files.read_chunk(digest));
        let first_chunk =
            chunks.next().ok_or_else(|| create_data_error("the snapshot is empty"))??;
        let state = ChainState::decode_chunk(&genesis, header, &first_chunk.bytes)?;
        if keys.get_change_count() < state.key_change_count {
            return Err(create_data_error("a key change that precedes the snapshot is missing"));
        }
        let ledger =
            itertools::process_results(chunks, |chunks| Ledger::restore(&genesis, chunks))?
                .map_err(|error| create_data_error(error.0))?;
        let end = ChainEnd::new(&genesis, keys, state, Some(header.clone()));
        Ok(Self { genesis, ledger, files, committed_end: end.clone(), end })
    }

    /// Commits the only tentative block.
    pub fn commit_block(&mut self) {
        self.ledger.commit_block();
        self.committed_end = self.end.clone();
    }

    /// Undoes all tentative blocks, and one that has failed.
    pub fn roll_back(&mut self) {
        self.ledger.roll_back();
        self.end = self.committed_end.clone();
    }

    fn execute_requests(
        &mut self,
        ledger_time: Micros,
        requests: &[&CompactRequest],
    ) -> io::Result<BlockExecution> {
        self.ledger.set_committee(&self.end.committee);
        loop {
            let reads =
                match self.ledger.execute_block(self.end.state.height + 1, ledger_time, requests) {
                    Ok(execution) => return Ok(execution),
                    Err(reads) => reads,
                };
            let extents = reads.load_extents(|ranges| {
                ranges.iter().map(|range| self.files.read_range(range)).collect()
            });
            let describe_error =
                || create_data_error("a page of references in the snapshot is unreadable");
            self.ledger.add_extents(extents.ok_or_else(describe_error)?);
        }
    }

    /// Returns the block of version 3 or 4 that `cut` and its new `batches` determine.
    pub fn execute_cut(&mut self, cut: &Cut, batches: &[Arc<Batch>]) -> io::Result<Block> {
        let ChainEnd { state, committee, .. } = &mut self.end;
        let version = state.configuration.rules_version;
        let mut tips = state.get_executed_tips();
        batches.iter().for_each(|batch| tips[usize::from(batch.id.lane)] = batch.id.get_tip());
        let time = state.clocks.advance_time(committee, version, state.ledger_time, batches);
        let is_time_known =
            !time.is_stale && state.clocks.find_pending_jump(time.ledger_time).is_none();
        let requests = batches.iter().filter(|_| is_time_known).flat_map(|batch| &*batch.requests);
        self.ledger.set_rules_version(version);
        self.ledger.set_active_keys(self.end.list_active_keys(&tips));
        let execution = self.execute_requests(time.ledger_time, &Vec::from_iter(requests))?;

        let (ChainEnd { state, committee, .. }, parameters) =
            (&mut self.end, &self.genesis.parameters);
        state.begin_block(cut, batches, time);
        for batch in batches {
            for control in &batch.controls {
                state.apply_control(committee, parameters, &batch.id, control);
            }
        }
        state.input.rules_version = state.select_rules_version(execution.approved_rules_version);
        state.input.pinned_replication = execution.pinned_replication;
        state.adopt_identities(&execution);
        let (decision, ends_epoch) = state.finish_block(cut, execution.protocol_rules);
        let batch_ids = Vec::from_iter(batches.iter().map(|batch| batch.id));
        let header = BlockHeader {
            height: state.height,
            epoch: state.configuration.epoch,
            slot: state.slot,
            protocol: state.configuration.protocol,
            parent: state.header_digest,
            cut_digest: cut.compute_digest(),
            ledger_time: state.ledger_time,
            entry_count: execution.entries.len() as u32,
            entries_root: MerkleTree::new(&execution.entries).get_root(),
            summary_digest: hash_value("summary", &(&batch_ids, &execution.net_positions)),
            decision_digest: decision.as_ref().map(DecisionRecord::compute_digest),
            ends_epoch,
        };
        state.header_digest = header.compute_digest(&committee.cluster_id);
        if ends_epoch {
            state.enter_next_epoch(parameters);
        }
        let block = Block {
            header,
            cut: cut.clone(),
            batches: batch_ids,
            entries: execution.entries,
            net_positions: execution.net_positions,
            commitments: None,
            decision: decision.into(),
        };
        self.end.set_block(&block);
        Ok(block)
    }

    /// Executes the next block, and returns it with its entries. `outline` lacks them, and otherwise
    /// matches its header. `requests` are those that have an entry.
    pub fn execute_outline(
        &mut self,
        outline: &Block,
        requests: &[&CompactRequest],
        batches: &[Arc<Batch>],
    ) -> Result<Block, ExecutionError> {
        let ChainEnd { state, header: parent, .. } = &mut self.end;
        let header = &outline.header;
        require(
            (header.height, header.parent) == (state.height + 1, state.header_digest),
            "its parent is not the previous block",
        )?;
        let parent_epoch = parent.as_ref().map_or(0, |parent| parent.epoch);
        if (!state.is_complete() || state.height == 0)
            && header.epoch == parent_epoch + UPGRADE_EPOCH_GAP
        {
            *state = state.create_version_3(
                &self.genesis,
                parent.as_ref(),
                self.ledger.get_protocol_rules(),
            );
        }
        if !state.is_complete() {
            return self.execute_recorded_block(outline, requests);
        }
        let block = self.execute_cut(&outline.cut, batches)?;
        require(block.header == *header, "its header does not follow from its cut")?;
        Ok(block)
    }

    /// Under versions 1 and 2, the header supplies the ledger time and the decision.
    fn execute_recorded_block(
        &mut self,
        outline: &Block,
        requests: &[&CompactRequest],
    ) -> Result<Block, ExecutionError> {
        let header = &outline.header;
        // Only the first decision of version 2 shows that version 1 has ended. Equal results imply
        // an equal state, so the version that wrote the block need not be known.
        for version in (self.end.state.configuration.rules_version..=2).rev() {
            self.ledger.set_rules_version(version);
            let execution = self.execute_requests(header.ledger_time, requests)?;
            if execution.entries.len() != header.entry_count as usize
                || MerkleTree::new(&execution.entries).get_root() != header.entries_root
                || execution.net_positions != outline.net_positions
            {
                self.ledger.revert_latest_block();
                continue;
            }
            let is_change_valid = (outline.decision.get_key_change()).is_none_or(|change| {
                header.ends_epoch && self.end.state.is_change_due(change, &execution)
            });
            require(is_change_valid, "it changes keys or addresses otherwise than the ledger has")?;
            require(
                !matches!(outline.decision, BlockDecision::Present(_)),
                "its decision is of a later version",
            )?;
            let block = Block { entries: execution.entries, ..outline.clone() };
            self.end.state.follow_header(&self.end.committee.cluster_id, header, &block.decision);
            self.end.set_block(&block);
            return Ok(block);
        }
        Err(ExecutionError::InvalidBlock("its results do not follow from its requests"))
    }
}

pub(crate) fn require(condition: bool, fault: &'static str) -> Result<(), ExecutionError> {
    if condition { Ok(()) } else { Err(ExecutionError::InvalidBlock(fault)) }
}
