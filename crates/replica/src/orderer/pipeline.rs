//! The path of a block through a replica: from a committed or downloaded cut to its receipts.

use std::sync::Arc;

use wulan_ledger::ReferenceExtents;
use wulan_types::{
    Batch, Block, CertifiedChange, Cut, Height, Observation, Recipients, Record,
    SnapshotCertificate,
};

use crate::certifier::Certifier;
use crate::early_receipts::list_signers;
use crate::executor::{BlockExecutor, ExecutedBlock};
use crate::job::Task;
use crate::snapshot_chunks::DAMAGED_PAGE_MESSAGE;
use crate::{Action, PeerMessage, Replica};

/// The most blocks executed in one poll, so that a backlog does not starve other events.
pub(crate) const BLOCKS_PER_POLL: usize = 8;
/// Downloads can outrun the disk, so they pause while this many records are not durable.
pub(crate) const MAX_UNSYNCED_RECORDS: u64 = 1_024;

impl Replica {
    /// Orders, executes and certifies as far as the events of this poll allow. Returns whether the
    /// next poll has more to execute.
    pub(super) fn advance_pipeline(&mut self) -> bool {
        self.poll_protocols();
        let certified_height = self.certifier.certified_height;
        let block_count = self.execute_blocks();
        let has_executed = block_count > 0;
        self.certify_blocks(false);
        self.snapshots.sign_snapshot(&mut self.context);
        // A decision starts an instance and a checkpoint opens slots, so a leader may propose now.
        if has_executed || self.certifier.certified_height > certified_height {
            self.poll_protocols();
        }
        let state = &self.executor.state;
        let has_commit = has_executed
            && self
                .epochs
                .get_committed_cut(&self.context, state.configuration.epoch, state.slot + 1)
                .is_some();
        block_count == BLOCKS_PER_POLL || has_commit || self.advance_speculation()
    }

    /// Speculates in a poll without output, so that it does not hold back a vote's record. Without a
    /// tick, whose end is free for it, an early signer waits for at most one poll.
    /// Returns whether the next poll may have more to speculate.
    fn advance_speculation(&mut self) -> bool {
        let was_deferred = std::mem::take(&mut self.is_speculation_deferred);
        if was_deferred || self.context.actions.is_empty() {
            let has_executed = self.execute_speculatively();
            self.is_speculation_deferred = has_executed && was_deferred;
            return has_executed;
        }
        self.is_speculation_deferred = self.ticker.get_tick().interval == 0
            && self.get_speculative_cut().is_some()
            && (self.epochs.get_configuration(self.executor.get_tentative_epoch())).is_some_and(
                |configuration| list_signers(configuration).contains(&self.context.keyring.own_id),
            );
        self.is_speculation_deferred
    }

    /// Executes the committed blocks whose batches are here. Returns their count.
    fn execute_blocks(&mut self) -> usize {
        let mut block_count = 0;
        while block_count < BLOCKS_PER_POLL
            && self.certifier.has_capacity()
            && let Some(executed) = self.execute_next_block()
        {
            block_count += 1;
            // The records of the batches must precede the block's.
            self.route_outputs();
            let record_count = self.context.append_record(Record::Block(executed.block.clone()));
            self.follow_state();
            if executed.is_snapshot_due && !self.is_behind && !self.snapshot_fetch.is_active() {
                self.snapshots.start_snapshot(&mut self.context, &self.executor);
            }
            self.add_executed_block(executed, record_count);
        }
        block_count
    }

    fn execute_next_block(&mut self) -> Option<ExecutedBlock> {
        if self.context.is_observer() {
            return self.execute_downloaded_block();
        }
        let state = &self.executor.state;
        let height = state.height + 1;
        let committed_cut =
            self.epochs.get_committed_cut(&self.context, state.configuration.epoch, state.slot + 1);
        let proven_cut = self.handover_fetch.find_cut(&self.context, &self.epochs, height);
        if let Some(cut) = proven_cut.or(committed_cut)
            && let Some(executed) = self.execute_cut(cut)
        {
            return Some(executed);
        }
        let is_disk_ready = self.context.get_unsynced_count() < MAX_UNSYNCED_RECORDS;
        let downloaded = self.downloader.get_block_mut(height).filter(|_| is_disk_ready)?;
        let certificate = &downloaded.metadata.certificate;
        let state = &self.executor.state;
        self.membership.check_certificate(&mut self.context, &self.epochs, state, certificate);
        let cut = Arc::new(downloaded.metadata.cut.clone());
        if !downloaded.is_complete() {
            // The mempool fetches recent batches too, and replaces an unresponsive source much sooner.
            return if self.is_behind { None } else { self.execute_cut(cut) };
        }
        downloaded
            .list_batches()
            .for_each(|batch| self.mempool.insert_certified_batch(batch.clone()));
        let executed = self.execute_cut(cut);
        if executed.is_none() && !self.is_reading_references {
            self.downloader.get_block_mut(height)?.require_all_batches();
        }
        executed
    }

    /// Executes the committed cut of the next slot, unless a batch or a read is missing.
    pub(super) fn execute_cut(&mut self, cut: Arc<Cut>) -> Option<ExecutedBlock> {
        if self.context.stop_reason.is_some() {
            return None;
        }
        if !self.executor.retain_speculation(&cut) {
            let batches = self.mempool.collect_batches(
                self.context.now,
                &cut,
                &self.executor.get_tentative_tips(),
                true,
            )?;
            self.execute_requests(cut, batches)?;
        }
        self.commit_block()
    }

    /// Executes the certified `cut`, which adds `batches`, unless a read is missing.
    pub(super) fn execute_batches(
        &mut self,
        cut: Arc<Cut>,
        batches: Vec<Arc<Batch>>,
    ) -> Option<ExecutedBlock> {
        if self.context.stop_reason.is_some() {
            return None;
        }
        self.execute_requests(cut, batches)?;
        self.commit_block()
    }

    fn commit_block(&mut self) -> Option<ExecutedBlock> {
        let committee = self.context.get_epoch_committee(self.executor.state.configuration.epoch);
        let own_member = self.executor.state.members.get(usize::from(self.context.keyring.own_id));
        let first_voting_epoch = own_member.map_or(0, |member| member.first_voting_epoch);
        let executed = self.executor.commit_block(committee, &self.context.genesis.parameters)?;
        self.apply_executed_change(&executed.block, first_voting_epoch);
        Some(executed)
    }

    pub(super) fn get_speculative_cut(&self) -> Option<Arc<Cut>> {
        let epoch = self.executor.get_tentative_epoch();
        self.epochs.get_speculative_cut(epoch, self.executor.get_tentative_slot())
    }

    /// Runs the requests of one proposal that is not committed yet, while its votes travel.
    fn execute_speculatively(&mut self) -> bool {
        let Some(cut) = self.get_speculative_cut() else { return false };
        let Some(batches) = self.mempool.collect_batches(
            self.context.now,
            &cut,
            &self.executor.get_tentative_tips(),
            false,
        ) else {
            return false;
        };
        self.execute_requests(cut, batches).inspect(|()| self.send_masked_signatures()).is_some()
    }

    /// As an early signer, signs the tentative blocks.
    fn send_masked_signatures(&mut self) {
        let Self { context, executor, epochs, .. } = self;
        let committed = (executor.state.height, executor.state.header_digest);
        while let Some(configuration) = epochs.get_configuration(executor.get_tentative_epoch())
            && list_signers(configuration).contains(&context.keyring.own_id)
            && let keyring = context.create_epoch_keyring(configuration.epoch)
            && let Some(executed) =
                executor.complete_block(&keyring.committee, &context.genesis.parameters)
        {
            let block = (&*executed.block, executed.header_digest);
            if let Some(record_count) = epochs.find_masking_vote(keyring.own_id, &block.0.header)
                && let Some(message) =
                    context.early_receipts.mask_signature(&keyring, configuration, block, committed)
            {
                let message = PeerMessage::EarlyReceipt(message);
                context.send_after_sync(record_count, Recipients::AllPeers, message);
            }
        }
    }

    /// Unmasks signatures only for blocks that this replica has synced and signed. So each of its
    /// receipts is for a block on a correct member's disk, as with plain signatures.
    fn unmask_signatures(&mut self) {
        for height in self.certifier.get_signed_heights() {
            for (signer, signature) in self.context.early_receipts.take_signatures(height) {
                self.certifier
                    .add_signature(self.context.generations.get_author(signer), signature);
            }
        }
    }

    /// Adds a tentative block, unless a job must first read references from the disk.
    fn execute_requests(&mut self, cut: Arc<Cut>, batches: Vec<Arc<Batch>>) -> Option<()> {
        if self.is_reading_references {
            return None;
        }
        let committee = self.context.get_epoch_committee(self.executor.get_tentative_epoch());
        let Err(reads) = self.executor.execute_tentatively(committee, cut, batches) else {
            return Some(());
        };
        self.is_reading_references = true;
        self.context.run_task(Task::ReadReferences(self.executor.state.height, reads));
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
            Some(extents) => self.executor.ledger.add_extents(extents),
            // A fetched snapshot deletes the pages that have expired by its height.
            None if self.snapshot_fetch.is_installing() || height != self.executor.state.height => {
            }
            None => self.context.stop_replica(DAMAGED_PAGE_MESSAGE.into()),
        }
    }

    pub(super) fn add_executed_block(&mut self, mut executed: ExecutedBlock, record_count: u64) {
        let (now, batches) = (self.context.now, std::mem::take(&mut executed.batches));
        self.context.load_meter.record_executed(&batches);
        let directory = self.executor.ledger.view_committed().get_key_directory();
        self.encryption_reports.add_block(&directory, &executed.block.header, &batches);
        self.membership.observe_batches(&self.executor.state, &batches);
        self.transfer_server.handle_executed(&self.context, &batches);
        // A block from before this process may have been ordered with the shares of a lost disk.
        if self.caught_up_at.is_none()
            && !self.context.is_observer()
            && !batches.iter().all(|batch| batch.contains_share(self.context.keyring.own_id))
        {
            self.history.repair.require_survey(executed.block.header.height);
        }
        self.history.add_block(&self.context, &executed.block, batches);
        if let Some(configuration) = self.epochs.get_configuration(executed.block.header.epoch) {
            self.context.early_receipts.handle_committed(
                configuration,
                &executed.block,
                executed.header_digest,
            );
        }
        if !self.context.is_observer() {
            self.epochs.handle_executed(
                now,
                &mut self.mempool,
                &executed.block.header,
                &self.executor.state,
            );
        }
        self.certifier.add_block(now, executed, record_count);
        if let Some(checkpoint) = self.executor.ledger.take_checkpoint() {
            self.context.run_task(Task::WriteCheckpoint(checkpoint));
        }
        let latest_configuration = self.executor.state.learner.get_configuration();
        self.context.require_rules_version(latest_configuration.rules_version);
    }

    fn count_uncertified_blocks(&self) -> u64 {
        self.executor.state.height - self.certifier.certified_height
    }

    pub(super) fn advance_lanes(&mut self) {
        if self.context.is_observer() {
            return;
        }
        self.follow_generations();
        self.key_index.publish_keys(&mut self.context, &self.executor.ledger);
        let block_count = self.count_uncertified_blocks();
        self.mempool.update_inputs(|inputs| inputs.uncertified_block_count = block_count);
        self.mempool.advance_lanes(self.context.now, &self.executor.state.get_lane_progress());
    }

    /// Moves the lanes to the executed state, and starts or stops the own lane as that requires.
    fn follow_state(&mut self) {
        if self.context.is_observer() {
            return;
        }
        self.membership.observe_state(&mut self.context, &self.executor.state);
        self.advance_lanes();
        self.apply_membership();
    }

    /// Answers the requests of the blocks that have a certificate. `is_replay` means that the log
    /// has their certificates already.
    pub(super) fn certify_blocks(&mut self, is_replay: bool) {
        while let Some(downloaded) = self.downloader.take_block_up_to(self.executor.state.height) {
            self.certifier.add_certificate(&mut self.context, downloaded.metadata.certificate);
        }
        if !is_replay && !self.context.is_observer() {
            let max_height = self.handover_fetch.get_signing_limit(&self.context);
            self.certifier.sign_headers(&mut self.context, max_height);
            self.unmask_signatures();
        }
        while let Some((block, mut refusals)) = self.certifier.take_certified_block(&self.context) {
            let block = Arc::new(block);
            if let Some(change) = CertifiedChange::from_block(&block.block, &block.certificate) {
                self.add_certified_changes(&[change]);
            }
            if !is_replay && !self.context.is_observer() {
                self.idle.handle_certified(
                    &self.context,
                    &mut self.mempool,
                    &self.executor.state,
                    &block.block,
                    &mut refusals,
                );
            }
            if let Some(latency) =
                self.terminal_service.handle_certified(&mut self.context, &block, &refusals)
            {
                self.monitor.record_observation(self.context.now, latency);
            }
            self.transfer_server.handle_certified(&block);
            self.epochs.handle_certified(&mut self.context, &mut self.mempool, &block.certificate);
            if is_replay {
                self.snapshots.handle_certified(&block.certificate, 0);
            } else {
                let record_count =
                    self.context.append_record(Record::Certificate(block.certificate.clone()));
                self.snapshots.handle_certified(&block.certificate, record_count);
                self.record_own_batches(&block.block);
                self.context.actions.push(Action::Certified(block));
            }
        }
    }

    fn record_own_batches(&mut self, block: &Block) {
        let now = self.context.now;
        for id in block.batches.iter().filter(|id| id.lane == self.context.keyring.own_id) {
            while let Some(sealed) =
                self.sealed_batches.pop_front_if(|sealed| sealed.tip.position <= id.position)
            {
                if sealed.tip == id.get_tip() {
                    self.caught_up_at = Some(sealed.sealed_at);
                    let (epoch, latency_us) = (block.header.epoch, now - sealed.sealed_at);
                    self.monitor.record_observation(
                        now,
                        Observation::BatchLatency {
                            epoch,
                            latency_us,
                            request_count: sealed.request_count,
                        },
                    );
                }
            }
        }
    }

    /// Skips the uncertified blocks up to a fetched snapshot, which is already durable.
    pub(super) fn install_snapshot(
        &mut self,
        certificate: Arc<SnapshotCertificate>,
        executor: BlockExecutor,
    ) {
        self.snapshots.handle_committed(certificate.clone());
        let (now, height) = (self.context.now, executor.state.height);
        if height <= self.certifier.certified_height {
            return;
        }
        tracing::info!(height, "installed a snapshot");
        let is_executed = height <= self.executor.state.height;
        self.history.repair.require_survey(height);
        // The skipped blocks may hold any pending request, and never reach the terminal service.
        self.terminal_service.refuse_all_pending(&mut self.context);
        if is_executed {
            self.epochs.remove_instances_before(certificate.manifest.next_epoch);
            return self.certifier.skip_to(now, height);
        }
        self.epochs.skip_to_boundary(now, &executor.state);
        self.mempool.set_configuration(&executor.state.configuration);
        self.certifier = Certifier::new(height, now);
        self.executor = executor;
        self.follow_executed_keys();
        self.follow_state();
    }
}
