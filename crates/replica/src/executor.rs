//! Turns cuts into blocks.
//!
//! Execution has two steps. The first runs the requests and can be undone, so it may precede the
//! commit. The second runs the control records and the learner, and is final.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_ledger::{BlockExecution, Ledger, PrefetchedBatch, ReferenceReads};
use wulan_types::{
    Batch, BatchId, Block, BlockHeader, BlockRows, Committee, Cut, DecisionRecord, Digest, Genesis,
    MerkleTree, Parameters, Refusal, Signable, Slot, Tip, compute_summary_digest,
};

use crate::chain::ChainState;
use crate::ledger_time::{BlockTime, LaneClocks};

/// A block whose requests have run but that may still be undone.
struct TentativeBlock {
    cut: Arc<Cut>,
    batches: Vec<Arc<Batch>>,
    frontier: Frontier,
    execution: BlockExecution,
    tree: MerkleTree,
    rows: BlockRows,
}

/// What the next block's requests depend on besides the ledger.
#[derive(Clone)]
struct Frontier {
    tips: Vec<Tip>,
    clocks: LaneClocks,
    time: BlockTime,
}

impl Frontier {
    fn add_batches(&mut self, committee: &Committee, cut: &Cut, batches: &[Arc<Batch>]) {
        for batch in batches {
            self.tips[usize::from(batch.id.lane)] = batch.id.get_tip();
        }
        self.time =
            self.clocks.advance_time(committee, self.time.ledger_time, cut.timestamp, batches);
    }
}

/// A committed and executed block.
pub(crate) struct ExecutedBlock {
    pub block: Arc<Block>,
    pub batches: Vec<Arc<Batch>>,
    pub header_digest: Digest,
    pub tree: MerkleTree,
    pub refusals: Vec<(Digest, Refusal)>,
    pub is_snapshot_due: bool,
}

pub(crate) struct Executor {
    pub ledger: Ledger,
    /// An id commits to its batch's requests.
    pub prefetched_batches: BTreeMap<BatchId, PrefetchedBatch>,
    pub state: ChainState,
    pub rollback_count: u64,
    tentative_blocks: VecDeque<TentativeBlock>,
}

impl Executor {
    pub fn new(ledger: Ledger, state: ChainState) -> Self {
        Self {
            ledger,
            prefetched_batches: BTreeMap::new(),
            state,
            rollback_count: 0,
            tentative_blocks: VecDeque::new(),
        }
    }

    pub fn from_genesis(genesis: &Genesis, cluster_id: Digest) -> Self {
        Self::new(Ledger::from_genesis(genesis), ChainState::new(genesis, cluster_id))
    }

    /// Returns the slot of the next tentative block, in the current epoch.
    pub fn get_tentative_slot(&self) -> Slot {
        self.state.slot + self.tentative_blocks.len() as Slot + 1
    }

    /// Returns the executed tips after all tentative blocks.
    pub fn get_tentative_tips(&self) -> Vec<Tip> {
        self.tentative_blocks
            .back()
            .map_or_else(|| self.state.get_executed_tips(), |block| block.frontier.tips.clone())
    }

    /// Keeps the tentative blocks only if the first has `cut`, and returns whether it has.
    pub fn retain_speculation(&mut self, cut: &Cut) -> bool {
        let is_match = self.tentative_blocks.front().is_some_and(|block| *block.cut == *cut);
        if !is_match {
            self.roll_back();
        }
        is_match
    }

    fn roll_back(&mut self) {
        if !self.tentative_blocks.is_empty() {
            self.rollback_count += self.tentative_blocks.len() as u64;
            self.tentative_blocks.clear();
            self.ledger.roll_back();
        }
    }

    /// Runs the requests of `batches`, which `cut` adds to [`Self::get_tentative_tips`].
    /// After an error, nothing has changed.
    pub fn execute_tentatively(
        &mut self,
        committee: &Committee,
        cut: Arc<Cut>,
        batches: Vec<Arc<Batch>>,
    ) -> Result<(), ReferenceReads> {
        let mut frontier = match self.tentative_blocks.back() {
            Some(block) => block.frontier.clone(),
            None => Frontier {
                tips: self.state.get_executed_tips(),
                clocks: self.state.clocks.clone(),
                time: self.state.ledger_time.into(),
            },
        };
        frontier.add_batches(committee, &cut, &batches);
        let height = self.state.height + self.tentative_blocks.len() as u64 + 1;
        // While the time is in doubt, requests get no entry. Their terminals send them again.
        let is_time_known = !frontier.time.is_stale
            && frontier.clocks.find_pending_jump(frontier.time.ledger_time).is_none();
        // The same holds for the requests of an owner that ignores the pin of full replication.
        let permits_coding = !self.state.requires_full_batches
            || self.ledger.get_pinned_replication() != Some(wulan_types::Replication::Full);
        let requests =
            (batches.iter().filter(|batch| is_time_known && (permits_coding || !batch.is_coded())))
                .map(|batch| (&batch.requests[..], self.prefetched_batches.get(&batch.id)));
        self.ledger.set_committee(committee);
        self.ledger.set_active_keys(committee.list_active_keys(&frontier.tips));
        let execution = self.ledger.execute_batches(height, frontier.time.ledger_time, requests)?;
        let tree = MerkleTree::new(&execution.entries);
        let rows = BlockRows::new(&execution.entries, &tree, execution.net_positions.len());
        let block = TentativeBlock { cut, batches, frontier, execution, tree, rows };
        self.tentative_blocks.push_back(block);
        Ok(())
    }

    /// Makes the oldest tentative block final.
    pub fn commit_block(
        &mut self,
        committee: &Committee,
        parameters: &Parameters,
    ) -> Option<ExecutedBlock> {
        let TentativeBlock { cut, batches, frontier, execution, tree, rows } =
            self.tentative_blocks.pop_front()?;
        self.ledger.commit_block();
        let state = &mut self.state;
        state.clocks = frontier.clocks;
        let time_step = frontier.time.ledger_time - state.ledger_time;
        state.begin_block(&cut, &batches, frontier.time);
        for batch in &batches {
            let first_id = BatchId { position: 0, ..batch.id };
            self.prefetched_batches.extract_if(first_id..=batch.id, |_, _| true).for_each(drop);
            batch
                .controls
                .iter()
                .for_each(|control| state.apply_control(committee, parameters, &batch.id, control));
        }
        state.input.rules_version = state.select_rules_version(execution.approved_rules_version);
        state.input.pinned_replication = execution.pinned_replication;
        state.adopt_identities(&execution);
        let (decision, ends_epoch) = state.finish_block(&cut, execution.protocol_rules);

        state.history.raise_watermark();
        state.commitments.oldest_height = state.history.find_oldest_height();
        state.commitments.add_block(state.height, state.ledger_time, state.header_digest, &rows);
        let commitments = Some(&state.commitments);
        let batch_ids: Vec<_> = batches.iter().map(|batch| batch.id).collect();
        let header = BlockHeader {
            height: state.height,
            epoch: state.configuration.epoch,
            slot: state.slot,
            protocol: state.configuration.protocol,
            parent: state.header_digest,
            cut_digest: cut.compute_digest(),
            ledger_time: state.ledger_time,
            entry_count: execution.entries.len() as u32,
            entries_root: tree.get_root(),
            summary_digest: compute_summary_digest(
                &batch_ids,
                &execution.net_positions,
                commitments,
            ),
            decision_digest: decision.as_ref().map(DecisionRecord::compute_digest),
            ends_epoch,
        };
        let header_digest = header.compute_digest(&committee.cluster_id);
        state.header_digest = header_digest;
        let block = Block {
            header,
            cut: Arc::unwrap_or_clone(cut),
            batches: batch_ids,
            entries: execution.entries,
            net_positions: execution.net_positions,
            commitments: commitments.cloned(),
            decision: decision.into(),
        };
        for lane in
            state.history.add_block(&block, header_digest, &batches, time_step).list_members()
        {
            state.members[usize::from(lane)]
                .close_lane(state.ledger_time.saturating_add(parameters.lane_closure_us));
        }
        state.logged_request_count += block.entries.len() as u64;
        let is_snapshot_due = ends_epoch && state.enter_next_epoch(parameters);
        // Later speculation assumed that the epoch goes on and that no lane starts an incarnation.
        if ends_epoch || state.get_executed_tips() != frontier.tips {
            self.roll_back();
        }
        if is_snapshot_due {
            self.ledger.add_balance_layer(std::mem::take(&mut self.state.logged_request_count));
        }
        Some(ExecutedBlock {
            block: Arc::new(block),
            batches,
            header_digest,
            tree,
            refusals: execution.refusals,
            is_snapshot_due,
        })
    }
}
