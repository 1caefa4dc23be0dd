//! The path of an executed block through the orderer: to the log, and to its certificate.

use std::sync::Arc;

use wulan_types::{
    Block, CertifiedChange, Digest, Observation, Recipients, Record, SnapshotCertificate,
};

use crate::certifier::Certifier;
use crate::chain::ChainState;
use crate::executor::{CommittedBlock, ExecutedBlock, Input};
use crate::history::BlockPayloads;
use crate::{Action, Orderer, PeerMessage};

impl Orderer {
    /// Votes and certifies as far as the events of this poll allow.
    pub(super) fn advance_pipeline(&mut self) {
        self.poll_protocols();
        let certified_height = self.certifier.certified_height;
        self.certify_blocks(false);
        self.snapshots.sign_snapshot(&mut self.context);
        // A checkpoint opens slots, so a leader may propose now.
        if self.certifier.certified_height > certified_height {
            self.poll_protocols();
        }
        self.send_cuts();
    }

    pub(super) fn log_block(&mut self, committed: CommittedBlock) {
        let CommittedBlock { executed, state, summary, mut snapshot, payloads } = committed;
        self.set_summary(summary);
        if state.height <= self.state.height {
            return wulan_types::mark_coverage("snapshot_overtakes_executed_block", true);
        }
        self.set_state(&executed.block, state, &mut snapshot);
        // The records of the batches must precede the block's.
        self.route_outputs();
        if self.context.is_observer() {
            for batch in &executed.batches {
                self.context.append_record(Record::Batch(batch.clone()));
            }
        }
        let record_count = self.context.append_record(Record::Block(executed.block.clone()));
        self.follow_state();
        if let Some(ledger) =
            snapshot.filter(|_| !self.is_behind && !self.snapshot_fetch.is_active())
            && self.snapshots.capture_due_state(&self.state, ledger)
        {
            self.snapshots.write_snapshot(&mut self.context);
        }
        self.add_executed_block(executed, payloads, record_count);
    }

    /// Adopts the `state` after `block`. A key change takes that state's `snapshot`.
    pub(super) fn set_state(
        &mut self,
        block: &Block,
        state: Arc<ChainState>,
        snapshot: &mut Option<wulan_ledger::LedgerSnapshot>,
    ) {
        let own_member = self.state.members.get(usize::from(self.context.keyring.own_id));
        let first_voting_epoch = own_member.map_or(0, |member| member.first_voting_epoch);
        self.state = state;
        self.apply_executed_change(block, first_voting_epoch, snapshot);
    }

    /// As an early signer, signs the speculative `block`.
    pub(super) fn send_masked_signature(&mut self, block: &Block, header_digest: Digest) {
        let Self { context, state, epochs, .. } = self;
        let header = &block.header;
        // The executor also runs a committed cut ahead of its turn, for which the own vote may not be.
        if let Some(cut) = epochs.get_speculative_cut(header.epoch, header.slot)
            && *cut == block.cut
            && let Some(configuration) = epochs.get_configuration(header.epoch)
            && let keyring = context.create_epoch_keyring(header.epoch)
            && let Some(record_count) = epochs.find_masking_vote(keyring.own_id, header)
            && let Some(message) = context.early_receipts.mask_signature(
                &keyring,
                configuration,
                (block, header_digest),
                (state.height, state.header_digest),
            )
        {
            let message = PeerMessage::EarlyReceipt(message);
            context.send_after_sync(record_count, Recipients::AllPeers, message);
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

    pub(super) fn add_executed_block(
        &mut self,
        mut executed: ExecutedBlock,
        payloads: Option<BlockPayloads>,
        record_count: u64,
    ) {
        let (now, batches) = (self.context.now, std::mem::take(&mut executed.batches));
        self.context.load_meter.record_executed(&batches);
        self.membership.observe_batches(&self.state, &batches);
        self.transfer_server.handle_executed(&self.context, &batches);
        // A block from before this process may have been ordered with the shares of a lost disk.
        if self.caught_up_at.is_none()
            && !self.context.is_observer()
            && !batches.iter().all(|batch| batch.contains_share(self.context.keyring.own_id))
        {
            self.history.repair.require_survey(executed.block.header.height);
        }
        if let Some(payloads) = payloads {
            self.history.add_block(now, payloads);
        }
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
                &self.state,
            );
        }
        self.certifier.add_block(now, executed, record_count);
        let latest_configuration = self.state.learner.get_configuration();
        self.context.require_rules_version(latest_configuration.rules_version);
    }

    fn count_uncertified_blocks(&self) -> u64 {
        self.state.height - self.certifier.certified_height
    }

    pub(super) fn advance_lanes(&mut self) {
        if self.context.is_observer() {
            return;
        }
        self.follow_generations();

        let block_count = self.count_uncertified_blocks();
        self.mempool.update_inputs(|inputs| inputs.uncertified_block_count = block_count);
        let permits_bundles = self.state.get_rules().permits_bundles;
        self.mempool.update_inputs(|inputs| inputs.permits_bundles = permits_bundles);
        self.mempool.advance_lanes(self.context.now, &self.state.get_lane_progress());
    }

    /// Moves the lanes to the executed state, and starts or stops the own lane as that requires.
    fn follow_state(&mut self) {
        if self.context.is_observer() {
            return;
        }
        self.membership.observe_state(&mut self.context, &self.state);
        self.advance_lanes();
        self.apply_membership();
    }

    /// Passes on the blocks that have a certificate. `is_replay` means that the log has their
    /// certificates already.
    pub(super) fn certify_blocks(&mut self, is_replay: bool) {
        while let Some(downloaded) = self.downloader.take_block_up_to(self.state.height) {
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
                    &self.state,
                    &block.block,
                    &mut refusals,
                );
            }
            self.context.send_input(Input::Certified(block.clone(), refusals));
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

    /// Skips the uncertified blocks up to a fetched snapshot with `state`, which is already durable.
    /// Returns whether there are any.
    pub(super) fn install_snapshot(
        &mut self,
        certificate: Arc<SnapshotCertificate>,
        state: &ChainState,
    ) -> bool {
        self.snapshots.handle_committed(certificate.clone());
        let (now, height) = (self.context.now, state.height);
        if height <= self.certifier.certified_height {
            return false;
        }
        tracing::info!(height, "installed a snapshot");
        self.history.repair.require_survey(height);
        if height <= self.state.height {
            self.epochs.remove_instances_before(certificate.manifest.next_epoch);
            self.certifier.skip_to(now, height);
            return true;
        }
        self.epochs.skip_to_boundary(now, state);
        self.mempool.set_configuration(&state.configuration);
        self.certifier = Certifier::new(height, now);
        self.state = Arc::new(state.clone());
        self.follow_executed_keys();
        self.follow_state();
        true
    }
}
