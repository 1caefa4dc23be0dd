//! Executes the cuts in order of their slots, before their commit if they arrive that early.

use std::sync::Arc;

use wulan_ledger::ReferenceExtents;
use wulan_storage::Store;
use wulan_types::{Batch, Height};

use super::{BlockExecutor, CommittedBlock, Executor, OrderedCut, Output};

use crate::job::Task;
use crate::snapshot_chunks::DAMAGED_PAGE_MESSAGE;
use crate::{Action, Event, ExecutorCore};

impl Executor {
    /// Returns whether it has committed a block.
    pub(super) fn commit_next_cut(&mut self) -> bool {
        let state = &self.blocks.state;
        let next_slot = (state.configuration.epoch, state.slot + 1);
        while self.cuts.first_key_value().is_some_and(|(&slot, _)| slot < next_slot) {
            self.cuts.pop_first();
        }
        let Some((cut, true)) =
            self.cuts.get(&next_slot).filter(|_| self.uncertified_blocks.has_capacity()).cloned()
        else {
            return false;
        };
        let Some(committed) = self.commit_cut(&cut) else { return false };
        self.context.send_output(Output::Committed(committed.into()));
        true
    }

    pub(super) fn set_certified_height(&mut self, height: Height) {
        (self.context.certified_height, self.context.certified_at) = (height, self.context.now);
        self.uncertified_blocks.remove_blocks_up_to(height);
    }

    /// Executes the cut of a logged block. No driver runs jobs yet, so it reads from `store` itself.
    pub(crate) fn replay_cut(
        &mut self,
        cut: &OrderedCut,
        store: &dyn Store,
    ) -> Option<CommittedBlock> {
        loop {
            if let Some(committed) = self.commit_cut(cut) {
                return Some(committed);
            }
            let read = self.context.actions.pop_if(|_| self.is_reading_references);
            let Some(Action::Run(job)) = read else { return None };
            self.handle_event(self.context.now, Event::JobFinished(job.run(store).ok()?));
        }
    }

    /// Executes the committed `cut` of the next slot, unless a batch or a read is missing.
    fn commit_cut(&mut self, cut: &OrderedCut) -> Option<CommittedBlock> {
        if !self.blocks.retain_speculation(&cut.cut) {
            self.execute_requests(cut)?;
        }
        let Self { context, blocks, .. } = self;
        let executed = blocks.commit_block(&cut.committee, &context.genesis.parameters)?;
        let (block, batches) = (&executed.block, &executed.batches);
        self.uncertified_blocks.add_block(block);
        self.terminal_service.held_requests.set_executed_tips(blocks.state.get_executed_tips());
        let directory = blocks.ledger.view_committed().get_key_directory();
        self.summarizer.encryption_reports.add_block(&directory, &block.header, batches);
        if let Some(checkpoint) = blocks.ledger.take_checkpoint() {
            context.run_task(Task::WriteCheckpoint(checkpoint));
        }
        let needs_snapshot = executed.is_snapshot_due || block.decision.get_key_change().is_some();
        Some(CommittedBlock {
            state: Arc::new(blocks.state.clone()),
            snapshot: needs_snapshot.then(|| blocks.ledger.create_snapshot()),
            payloads: self.payloads.add_block(context, block, batches),
            summary: self.create_summary(),
            executed,
        })
    }

    /// Runs the requests of one cut that cannot commit yet, while its votes travel. Returns whether
    /// it has.
    pub(super) fn execute_speculatively(&mut self) -> bool {
        let slot = (self.blocks.get_tentative_epoch(), self.blocks.get_tentative_slot());
        let Some((cut, _)) = self.cuts.get(&slot).cloned() else { return false };
        if self.execute_requests(&cut).is_none() {
            return false;
        }
        while cut.is_early_signer
            && self.blocks.get_tentative_epoch() == cut.epoch
            && let Some(executed) =
                self.blocks.complete_block(&cut.committee, &self.context.genesis.parameters)
        {
            let output = Output::Speculated(executed.block.clone(), executed.header_digest);
            self.context.send_output(output);
        }
        true
    }

    /// Adds a tentative block, unless `cut` lacks a batch or a job must first read references.
    fn execute_requests(&mut self, cut: &OrderedCut) -> Option<()> {
        let tips = self.blocks.get_tentative_tips();
        if self.is_reading_references || self.has_damaged_page || !cut.has_batches_above(&tips) {
            return None;
        }
        // An earlier block may have closed a lane, and so skipped some of them.
        let is_pending =
            |batch: &&Arc<Batch>| batch.id.position > tips[usize::from(batch.id.lane)].position;
        let batches: Vec<_> = cut.batches.iter().filter(is_pending).cloned().collect();
        self.executed_request_count +=
            batches.iter().map(|batch| batch.requests.len() as u64).sum::<u64>();
        let Err(reads) = self.blocks.execute_tentatively(&cut.committee, cut.cut.clone(), batches)
        else {
            return Some(());
        };
        self.is_reading_references = true;
        self.context.run_task(Task::ReadReferences(self.blocks.state.height, reads));
        None
    }

    /// Resumes execution after the reads that began at `height`.
    pub(super) fn handle_references_read(
        &mut self,
        height: Height,
        extents: Option<ReferenceExtents>,
    ) {
        self.is_reading_references = false;
        match extents {
            Some(extents) => self.blocks.ledger.add_extents(extents),
            // A fetched snapshot deletes the pages that have expired by its height.
            None if self.is_loading_snapshot || height != self.blocks.state.height => {}
            None => {
                self.has_damaged_page = true;
                self.context.send_output(Output::Stop(DAMAGED_PAGE_MESSAGE.into()))
            }
        }
    }

    /// Skips the uncertified blocks up to a fetched snapshot.
    pub(super) fn install_snapshot(&mut self, loaded: BlockExecutor) {
        // The skipped blocks may hold any pending request, and never reach the terminal service.
        self.terminal_service.refuse_all_pending(&mut self.context);
        self.set_certified_height(loaded.state.height);
        // Otherwise the orderer gets the blocks above the snapshot from the messages under way.
        if loaded.state.height > self.blocks.state.height {
            self.blocks = loaded;
            let tips = self.blocks.state.get_executed_tips();
            self.terminal_service.held_requests.set_executed_tips(tips);
            let summary = self.create_summary();
            self.context.send_output(Output::Summary(summary.into()));
        }
    }
}
