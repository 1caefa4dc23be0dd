//! Turns cuts into blocks.
//!
//! Execution has two steps. The first runs the requests. The second runs the control records and the
//! learner, and yields the header. Both can be undone until the commit, but the second then needs a copy of the state.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_ledger::{BlockExecution, Ledger, PrefetchedBatch, ReferenceReads};
use wulan_types::{
    Batch, BatchId, Block, BlockHeader, BlockRows, Committee, Cut, DecisionRecord, Digest, Epoch,
    Genesis, MerkleTree, Parameters, Refusal, Rules, Signable, Slot, Tip, compute_summary_digest,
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
    fn add_batches(
        &mut self,
        committee: &Committee,
        rules: Rules,
        cut: &Cut,
        batches: &[Arc<Batch>],
    ) {
        for batch in batches {
            self.tips[usize::from(batch.id.lane)] = batch.id.get_tip();
        }
        self.time = self.clocks.advance_time(
            committee,
            rules,
            self.time.ledger_time,
            cut.timestamp,
            batches,
        );
    }
}

/// A block that has passed both steps.
pub(crate) struct ExecutedBlock {
    pub block: Arc<Block>,
    pub batches: Vec<Arc<Batch>>,
    pub header_digest: Digest,
    pub tree: MerkleTree,
    pub refusals: Vec<(Digest, Refusal)>,
    pub is_snapshot_due: bool,
    /// The entries since the previous snapshot.
    pub logged_request_count: u64,
}

pub(crate) struct BlockExecutor {
    pub ledger: Ledger,
    /// An id commits to its batch's requests.
    pub prefetched_batches: BTreeMap<BatchId, PrefetchedBatch>,
    pub state: ChainState,
    pub rollback_count: u64,
    /// Uncommitted blocks with a header, each with the state after it. They precede `tentative_blocks`.
    completed_blocks: VecDeque<(ExecutedBlock, ChainState)>,
    tentative_blocks: VecDeque<TentativeBlock>,
}

impl BlockExecutor {
    pub fn new(ledger: Ledger, state: ChainState) -> Self {
        Self {
            ledger,
            prefetched_batches: BTreeMap::new(),
            state,
            rollback_count: 0,
            completed_blocks: VecDeque::new(),
            tentative_blocks: VecDeque::new(),
        }
    }

    pub fn from_genesis(genesis: &Genesis, cluster_id: Digest) -> Self {
        Self::new(Ledger::from_genesis(genesis), ChainState::new(genesis, cluster_id))
    }

    /// Returns the state after the last block with a header.
    fn get_completed_state(&self) -> &ChainState {
        self.completed_blocks.back().map_or(&self.state, |(_, state)| state)
    }

    /// Returns the epoch of the next tentative block.
    pub fn get_tentative_epoch(&self) -> Epoch {
        self.get_completed_state().configuration.epoch
    }

    /// Returns its slot.
    pub fn get_tentative_slot(&self) -> Slot {
        self.get_completed_state().slot + self.tentative_blocks.len() as Slot + 1
    }

    /// Returns the height of the last block, committed or not.
    pub fn get_tentative_height(&self) -> wulan_types::Height {
        self.get_completed_state().height + self.tentative_blocks.len() as u64
    }

    /// Returns the executed tips after all tentative blocks.
    pub fn get_tentative_tips(&self) -> Vec<Tip> {
        self.tentative_blocks.back().map_or_else(
            || self.get_completed_state().get_executed_tips(),
            |block| block.frontier.tips.clone(),
        )
    }

    /// Keeps the uncommitted blocks only if the first has `cut`, and returns whether it has.
    pub fn retain_speculation(&mut self, cut: &Cut) -> bool {
        let completed_cut = self.completed_blocks.front().map(|(executed, _)| &executed.block.cut);
        let is_match =
            completed_cut.or(self.tentative_blocks.front().map(|block| &*block.cut)) == Some(cut);
        if !is_match {
            self.roll_back();
        }
        is_match
    }

    fn roll_back(&mut self) {
        let block_count =
            self.completed_blocks.drain(..).len() + self.tentative_blocks.drain(..).len();
        if block_count > 0 {
            self.rollback_count += block_count as u64;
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
        let state = self.get_completed_state();
        let mut frontier = match self.tentative_blocks.back() {
            Some(block) => block.frontier.clone(),
            None => Frontier {
                tips: state.get_executed_tips(),
                clocks: state.clocks.clone(),
                time: state.ledger_time.into(),
            },
        };
        let (rules, common_rules_version) = (state.get_rules(), state.common_rules_version);
        frontier.add_batches(committee, rules, &cut, &batches);
        let height = state.height + self.tentative_blocks.len() as u64 + 1;
        // While the time is in doubt, requests get no entry. Their terminals send them again.
        let is_time_known = !frontier.time.is_stale
            && !frontier.clocks.suspends_execution(frontier.time.ledger_time);
        // The same holds for the requests of an owner that ignores the pin of full replication.
        let permits_coding = !state.requires_full_batches
            || self.ledger.get_pinned_replication() != Some(wulan_types::Replication::Full);
        let requests =
            (batches.iter().filter(|batch| is_time_known && (permits_coding || !batch.is_coded())))
                .map(|batch| (&batch.requests[..], self.prefetched_batches.get(&batch.id)));
        self.ledger.set_rules(rules);
        self.ledger.set_common_rules_version(common_rules_version);
        self.ledger.set_committee(committee);
        self.ledger.set_active_keys(committee.list_active_keys(&frontier.tips));
        let execution = self.ledger.execute_batches(height, frontier.time.ledger_time, requests)?;
        let tree = MerkleTree::new(&execution.entries);
        let rows = BlockRows::new(&execution.entries, &tree, execution.net_positions.len());
        let block = TentativeBlock { cut, batches, frontier, execution, tree, rows };
        self.tentative_blocks.push_back(block);
        Ok(())
    }

    /// Computes the header of the oldest tentative block, before its commit.
    pub fn complete_block(
        &mut self,
        committee: &Committee,
        parameters: &Parameters,
    ) -> Option<&ExecutedBlock> {
        let block = self.tentative_blocks.pop_front()?;
        let mut state = self.get_completed_state().clone();
        let (executed, voids_successors) = block.create_header(&mut state, committee, parameters);
        self.completed_blocks.push_back((executed, state));
        if voids_successors && !self.tentative_blocks.is_empty() {
            self.roll_back();
        }
        self.completed_blocks.back().map(|(executed, _)| executed)
    }

    /// Makes the oldest uncommitted block final.
    pub fn commit_block(
        &mut self,
        committee: &Committee,
        parameters: &Parameters,
    ) -> Option<ExecutedBlock> {
        let (executed, voids_successors) = match self.completed_blocks.pop_front() {
            Some((executed, state)) => {
                self.state = state;
                (executed, false)
            }
            None => self.tentative_blocks.pop_front()?.create_header(
                &mut self.state,
                committee,
                parameters,
            ),
        };
        self.ledger.commit_block();
        for batch in &executed.batches {
            let first_id = BatchId { position: 0, ..batch.id };
            self.prefetched_batches.extract_if(first_id..=batch.id, |_, _| true).for_each(drop);
        }
        if voids_successors || executed.is_snapshot_due {
            self.roll_back();
        }
        if executed.is_snapshot_due {
            self.ledger.add_balance_layer(executed.logged_request_count);
        }
        Some(executed)
    }
}

impl TentativeBlock {
    /// Applies this block to `state`. Also returns whether that voids the tentative blocks after it,
    /// which assume that the epoch goes on and that no lane starts an incarnation.
    fn create_header(
        self,
        state: &mut ChainState,
        committee: &Committee,
        parameters: &Parameters,
    ) -> (ExecutedBlock, bool) {
        let Self { cut, batches, frontier, execution, tree, rows } = self;
        state.set_clocks(frontier.clocks);
        let time_step = frontier.time.ledger_time - state.ledger_time;
        state.begin_block(&cut, &batches, frontier.time);
        for batch in &batches {
            batch
                .controls
                .iter()
                .for_each(|control| state.apply_control(committee, parameters, &batch.id, control));
        }
        state.input.rules_version = state.select_rules_version(execution.approved_rules_version);
        state.input.pinned_replication = execution.pinned_replication;
        state.adopt_identities(&execution);
        let (decision, ends_epoch) = state.finish_block(&cut, execution.protocol_rules);

        state.history.raise_watermark(state.get_rules());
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
        let (rules, bank_count) = (state.get_rules(), execution.participants.banks.len());
        for (lane, duration) in
            state.history.add_block(&block, header_digest, &batches, time_step, rules, bank_count)
        {
            let until = state.ledger_time.saturating_add(duration.max(parameters.lane_closure_us));
            if state.can_close_lane(lane) {
                state.members[usize::from(lane)].close_lane(until);
            }
        }
        state.logged_request_count += block.entries.len() as u64;
        if ends_epoch {
            state.update_common_rules_version();
        }
        let is_snapshot_due = ends_epoch && state.enter_next_epoch(parameters);
        let logged_request_count = state.logged_request_count;
        if is_snapshot_due {
            state.logged_request_count = 0;
        }
        let (block, refusals) = (Arc::new(block), execution.refusals);
        (
            ExecutedBlock {
                block,
                batches,
                header_digest,
                tree,
                refusals,
                is_snapshot_due,
                logged_request_count,
            },
            ends_epoch || state.get_executed_tips() != frontier.tips,
        )
    }
}
