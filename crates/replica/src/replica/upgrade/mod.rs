//! The step from the legacy rules versions 1 and 2, which `docs/upgrades.md` describes.
//!
//! While its state is of a legacy version, a replica orders nothing and serves no terminal. It agrees
//! with its peers on the boundary, certifies or fetches the blocks up to it, and executes their
//! entries. Old votes only bound the boundary, and pending batches are void.

mod agreement;
mod state;
mod tail;
mod validation;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    Author, Batch, Block, BlockCertificate, BlockHeader, CertifiedChange, IntervalLimit,
    MILLISECOND, Micros, Recipients, Record, ReplicaId, SECOND, Tip, UPGRADE_EPOCH_GAP,
    UpgradeStep, hash_value,
};

use self::agreement::{Agreement, Obstacle, Step};
pub(crate) use self::state::FIRST_POSITION;
use self::tail::{Tail, append_block, compute_tip, mark_as_legacy};
use self::validation::validate_chain;
pub(crate) use self::votes::LoggedVotes;
use crate::certifier::Certifier;
use crate::chain::ChainState;
use crate::context::Context;
use crate::executor::Executor;
use crate::health::HealthMonitor;
use crate::job::Task;
use crate::replica::pipeline::{BLOCKS_PER_POLL, MAX_UNSYNCED_RECORDS};
use crate::transfer::{Downloader, Purpose, rebuild_block};
use crate::{HeightSignature, PeerMessage, Replica, UpgradeMessage, UpgradeStatus};

const STATUS_INTERVAL: Micros = 100 * MILLISECOND;
/// An invalid block is checked again, because the own clock may have been behind.
const VALIDATION_INTERVAL: Micros = SECOND;
/// How long a replica tells a peer with the same data directory so, before it stops.
const COPY_NOTICE_DURATION: Micros = SECOND;
const WARNING_INTERVAL: Micros = 5 * SECOND;

#[derive(Default)]
pub(crate) struct Upgrade {
    /// The header of the latest applied block.
    header: Option<BlockHeader>,
    tail: Tail,
    /// Whether the disk held no legacy state at the start.
    pub(super) was_disk_empty: bool,
    /// `None` unless the upgrade began with the own log.
    pub(super) logged_votes: Option<LoggedVotes>,
    /// Whether the replay has passed the records of the earlier release.
    has_logged_step: bool,
    agreement: Agreement,
    boundary: Option<Tip>,
    /// The record count at which the own vote and `boundary` are durable.
    record_count: u64,
    obstacle: Option<Obstacle>,
    /// A peer whose data directory has the same id, and when that was found.
    copy_holder: Option<(ReplicaId, Micros)>,
    status_limit: IntervalLimit,
    validation_limit: IntervalLimit,
    warning_limit: IntervalLimit,
}

impl Upgrade {
    /// Tells the operator what the upgrade waits for.
    pub fn describe_progress(&self) -> String {
        let round = self.agreement.get_next_round();
        match (self.boundary, &self.obstacle) {
            (Some(boundary), _) => {
                format!("fetching the blocks up to height {}", boundary.position)
            }
            (None, Some(obstacle)) if round <= 1 => obstacle.to_string(),
            (None, Some(obstacle)) => format!("in round {round}, {obstacle}"),
            (None, None) if round == 0 => "waiting for a quorum of members to start".into(),
            (None, None) => format!("voting on the last block, in round {round}"),
        }
    }

    pub fn add_signature(&mut self, signer: ReplicaId, signature: HeightSignature) {
        self.tail.add_signature(signer, signature);
    }

    pub fn restore_batch(&mut self, batch: Arc<Batch>) {
        self.tail.add_batch(batch);
    }

    fn apply_step(&mut self, step: UpgradeStep, tip: Tip) {
        self.has_logged_step = true;
        match step {
            UpgradeStep::Copy => {}
            UpgradeStep::Vote { round } => self.agreement.set_vote(round, tip),
            UpgradeStep::VoteAsFinal => self.agreement.set_final_vote(tip),
            UpgradeStep::Accept => self.boundary = Some(tip),
        }
    }

    /// Votes or accepts if a round is complete.
    fn advance_agreement(
        &mut self,
        context: &mut Context,
        executor: &mut Executor,
    ) -> Result<(), Obstacle> {
        let (member_count, base) = (context.get_committee().get_size(), executor.state.get_tip());
        let absent_members = &context.config.upgrade_absent_members;
        let vote = UpgradeStep::Vote { round: self.agreement.get_next_round() };
        let log_end = self.tail.find_last_committed().unwrap_or(base);
        let (step, tip) = match self.agreement.select_step(
            &context.generations,
            member_count,
            absent_members,
            log_end,
        )? {
            Step::Accept(boundary) => {
                tracing::info!(height = boundary.position, "agreed on the last legacy block");
                (UpgradeStep::Accept, boundary)
            }
            Step::Vote(tip) => (vote, tip),
            Step::VoteAsFinal => (UpgradeStep::VoteAsFinal, log_end),
            Step::Propose(log_ends) => {
                let proposal = self.compute_proposal(context, executor, &log_ends)?;
                self.tail.append_chain(context, base, proposal);
                (vote, proposal)
            }
        };
        self.record_count = context.append_record(Record::Upgrade(step, tip));
        self.apply_step(step, tip);
        Ok(())
    }

    /// Returns the highest of `log_ends` and the applied block, if it is valid and extends the others.
    fn compute_proposal(
        &mut self,
        context: &mut Context,
        executor: &mut Executor,
        log_ends: &BTreeMap<ReplicaId, Tip>,
    ) -> Result<Tip, Obstacle> {
        let base = executor.state.get_tip();
        let list_longer_logs = || log_ends.iter().filter(|(_, tip)| tip.position > base.position);
        let Some((&member, &proposal)) = list_longer_logs().max_by_key(|&(_, tip)| tip) else {
            return Ok(base);
        };
        self.tail.send_requests(context, base, proposal);
        let (chain, parent) = self.tail.list_chain(base, proposal);
        let pending = Obstacle::MissingBlocks { member, height: proposal.position };
        if parent.position > base.position {
            return Err(pending);
        }
        if parent != base {
            let (height, fault) = (base.position + 1, "its parent is not the certified block");
            return Err(Obstacle::InvalidBlock { member, height, fault });
        }
        let (tips, blocks): (Vec<_>, Vec<_>) = chain.into_iter().rev().unzip();
        if blocks.iter().any(|own| !own.is_committed) {
            if !self.validation_limit.try_pass(context.now, VALIDATION_INTERVAL) {
                return Err(self.obstacle.take().unwrap_or(pending));
            }
            validate_chain(context, executor, self.header.as_ref(), &blocks)
                .map_err(|(height, fault)| Obstacle::InvalidBlock { member, height, fault })?;
        }
        match list_longer_logs().find(|(_, tip)| !tips.contains(tip)) {
            Some((&other, tip)) => Err(Obstacle::ConflictingLogs {
                members: [member.min(other), member.max(other)],
                height: tip.position,
            }),
            None => Ok(proposal),
        }
    }

    /// Takes the next step, and sends the own status, signatures and requests, if they are due.
    fn exchange_status(
        &mut self,
        context: &mut Context,
        executor: &mut Executor,
        is_rejoining: bool,
    ) {
        if !self.status_limit.try_pass(context.now, STATUS_INTERVAL) {
            return;
        }
        if let Some(id) = context.directory_id {
            let digest = hash_value("directory", &(context.keyring.own_id, id));
            let message = PeerMessage::Upgrade(UpgradeMessage::DirectoryDigest(digest));
            context.send_message(Recipients::AllPeers, message);
        }
        // Release 0.1.0 recorded no owner, so neither replica knows which of them has the copy.
        if let Some((peer, found_at)) = self.copy_holder {
            if context.now >= found_at + COPY_NOTICE_DURATION {
                context.stop_replica(format!(
                    "this data directory and that of member {peer} are copies of each other; restore or empty the one that is not its member's own, and start both replicas again"
                ));
            }
            return;
        }
        let (committee, absent_members) =
            (context.get_committee(), &context.config.upgrade_absent_members);
        let (member_count, fault_bound) = (committee.get_size(), committee.get_fault_bound());
        if absent_members.len() > fault_bound
            || absent_members.iter().any(|&id| usize::from(id) >= member_count)
        {
            return context.stop_replica(format!(
                "upgrade_absent_members is {absent_members:?}, expected at most {fault_bound} indexes below {member_count}"
            ));
        }
        if self.boundary.is_none() {
            self.obstacle = self.advance_agreement(context, executor).err();
        }
        let base = executor.state.get_tip();
        let log_end = self.tail.find_last_committed().unwrap_or(base);
        let is_log_intact = !is_rejoining && !self.was_disk_empty;
        let header = self.tail.get_header(&log_end).or(self.header.as_ref());
        let has_open_votes = (self.logged_votes.zip(header))
            .is_none_or(|(votes, header)| !votes.excludes_successor(header));
        let ballot = self.agreement.ballot;
        let mut status = UpgradeStatus::Voting { log_end, is_log_intact, has_open_votes, ballot };
        if let Some(boundary) = self.boundary {
            self.tail.send_requests(context, base, boundary);
            status = UpgradeStatus::Accepted(boundary);
        }
        self.tail.sign_chain(context, base, self.boundary.unwrap_or(log_end), self.record_count);
        let author = context.generations.get_author(context.keyring.own_id);
        self.agreement.record_status(&context.generations, author, status);
        let message = PeerMessage::Upgrade(UpgradeMessage::Status(Box::new(status)));
        context.send_after_sync(self.record_count, Recipients::AllPeers, message);
        if self.warning_limit.try_pass(context.now, WARNING_INTERVAL) {
            tracing::info!("upgrading from an earlier release: {}", self.describe_progress());
        }
    }

    /// Returns the certificate of the next block, once the log holds that block.
    fn certify_next_block(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
    ) -> Option<BlockCertificate> {
        let (height, epoch) =
            self.header.as_ref().map_or((1, 0), |own| (own.height + 1, own.epoch));
        if let Some(certificate) = self.tail.certify_block(context, height) {
            return Some(certificate);
        }
        downloader.get_block_mut(height).filter(|block| {
            // Peers that have finished the upgrade serve blocks of the current rules too.
            block.is_complete()
                && block.metadata.certificate.header.epoch < epoch + UPGRADE_EPOCH_GAP
        })?;
        let downloaded = downloader.take_block(height)?;
        let source = downloaded.source;
        let Some((block, certificate, batches)) = rebuild_block(downloaded) else {
            downloader.penalize_peer(context, source);
            return None;
        };
        let block = mark_as_legacy(block);
        append_block(context, &block, &batches);
        batches.into_iter().for_each(|batch| self.tail.add_batch(batch));
        self.tail.restore_block(compute_tip(context.get_committee(), &block.header), block, true);
        Some(certificate)
    }
}

impl Replica {
    /// Marks an empty state as a legacy one.
    pub(crate) fn begin_upgrade(&mut self, was_disk_empty: bool) {
        if self.upgrade.is_none() && self.executor.state.height == 0 {
            self.executor.state = ChainState::create_legacy(&self.context.genesis, None);
            self.reset_mempool();
            self.resume_upgrade(None).was_disk_empty = was_disk_empty;
        }
    }

    /// Continues from a legacy state, whose last block has `header`.
    pub(super) fn resume_upgrade(&mut self, header: Option<BlockHeader>) -> &mut Upgrade {
        self.downloader = Downloader::new(Purpose::Upgrade);
        self.upgrade.insert(Upgrade { header, ..Upgrade::default() })
    }

    /// Takes a logged legacy block. Returns false if its parent or a batch is missing from the log.
    pub(super) fn restore_legacy_block(&mut self, block: Arc<Block>) -> bool {
        let Some(Upgrade { tail, has_logged_step, .. }) = &mut self.upgrade else { return true };
        let tip = compute_tip(self.context.get_committee(), &block.header);
        let parent = Tip { position: tip.position - 1, digest: block.header.parent };
        (parent == self.executor.state.get_tip() || tail.has_block(&parent))
            && tail.restore_block(tip, block, !*has_logged_step)
    }

    pub(super) fn restore_version_1_tip(&mut self, tip: Tip) {
        if let Some(upgrade) = &mut self.upgrade {
            upgrade.tail.remove_blocks_above(tip.position);
        }
    }

    pub(super) fn restore_upgrade_step(&mut self, step: UpgradeStep, tip: Tip) {
        if let Some(upgrade) = &mut self.upgrade {
            upgrade.apply_step(step, tip);
            self.try_finish_upgrade();
        }
    }

    /// Applies the next block if `certificate`, which is verified, belongs to it.
    pub(super) fn apply_legacy_block(&mut self, certificate: &BlockCertificate) {
        let (context, Executor { ledger, state, .. }) = (&mut self.context, &mut self.executor);
        let tip = compute_tip(context.get_committee(), &certificate.header);
        let height = tip.position;
        let Some(upgrade) = self.upgrade.as_mut().filter(|_| height == state.height + 1) else {
            return;
        };
        let Some(taken) = upgrade.tail.take_block(tip) else { return };
        assert!(
            ledger.apply_legacy_block(&taken.block),
            "legacy block {height} contradicts the ledger"
        );
        state.apply_legacy_block(&context.get_committee().cluster_id, &taken.block, &taken.batches);
        self.custody.add_filled_heights(&state.custody, height..=height);
        upgrade.header = Some(certificate.header.clone());
        if let Some(checkpoint) = ledger.take_checkpoint() {
            context.run_task(Task::WriteCheckpoint(checkpoint));
        }
        self.certifier = Certifier::new(height, context.now);
        while self.downloader.take_block_up_to(height).is_some() {}
        if let Some(change) = CertifiedChange::from_block(&taken.block, certificate) {
            self.add_certified_changes(&[change]);
            self.follow_executed_keys();
        }
        self.try_finish_upgrade();
    }

    /// Follows an installed snapshot of any version, whose last block has `certificate`.
    pub(crate) fn skip_upgrade_to(&mut self, certificate: &BlockCertificate) {
        let header = Some(certificate.header.clone());
        match (&mut self.upgrade, self.executor.state.is_legacy()) {
            (Some(upgrade), true) => {
                upgrade.tail.retain_descendants(self.executor.state.get_tip());
                upgrade.header = header;
                self.try_finish_upgrade();
            }
            (Some(_), false) => self.end_upgrade(),
            // Too few of the peers that answered the handshake had a log.
            (None, true) => self.resume_upgrade(header).was_disk_empty = true,
            (None, false) => {}
        }
    }

    /// Enters the first epoch of the current rules if the ledger has reached the boundary.
    fn try_finish_upgrade(&mut self) {
        let Some(Upgrade { boundary: Some(boundary), header, .. }) = &self.upgrade else { return };
        let (context, Executor { ledger, state, .. }) = (&mut self.context, &mut self.executor);
        if state.height < boundary.position {
            return;
        }
        if state.get_tip() != *boundary {
            return context.stop_replica(format!(
                "the other members upgraded after height {}, but this log holds another certified block at height {}; keep the data directory, and see docs/upgrades.md",
                boundary.position, state.height
            ));
        }
        let acked_height = state.custody.get_ack(context.keyring.own_id).named_height;
        *state = state.create_after_upgrade(
            &context.genesis,
            header.as_ref(),
            ledger.get_protocol_rules(),
        );
        self.custody.resume_after_upgrade(&state.custody, acked_height);
        self.epochs.skip_to_boundary(context.now, state);
        self.end_upgrade();
    }

    fn end_upgrade(&mut self) {
        self.upgrade = None;
        self.downloader = Downloader::new(Purpose::Execution);
        // The restart of the lanes is no sign that they advance.
        self.health = HealthMonitor::new(self.executor.state.members.len());
        self.reset_mempool();
        self.advance_lanes();
        if !self.membership.is_starting() {
            tracing::info!(height = self.executor.state.height, "upgraded from an earlier release");
            self.resume_after_start();
        }
    }

    /// Does one iteration's work in place of the pipeline.
    pub(crate) fn advance_upgrade(&mut self) {
        let (context, Some(upgrade)) = (&mut self.context, &mut self.upgrade) else { return };
        upgrade.exchange_status(context, &mut self.executor, self.membership.is_rejoining());
        let height = self.executor.state.height;
        (self.downloader.header_chain)
            .add_own_headers(context, height + 1, |height| upgrade.tail.list_headers(height));
        self.snapshot_fetch.set_progress(context.now, &self.executor, &self.certifier);
        self.snapshot_fetch.advance_fetch(context, &self.executor, true);
        let start = self.snapshot_fetch.find_download_start(context, &self.downloader, height + 1);
        if start == Some(height + 1) {
            let heights = height + 1..=upgrade.boundary.map_or(u64::MAX, |tip| tip.position);
            self.downloader.send_requests(context, heights, |peer| peer.progress.certified_height);
        }
        self.try_finish_upgrade();
        let mut block_count = 0;
        while block_count < BLOCKS_PER_POLL
            && self.context.get_unsynced_count() < MAX_UNSYNCED_RECORDS
            && let Some(upgrade) = &mut self.upgrade
            && let Some(certificate) =
                upgrade.certify_next_block(&mut self.context, &mut self.downloader)
        {
            block_count += 1;
            self.apply_legacy_block(&certificate);
            self.context.append_record(Record::Certificate(certificate));
        }
        self.set_backlog(block_count == BLOCKS_PER_POLL);
        // A peer without space joins the upgrade only after it has pruned, which needs the own
        // claims. Once sent, they must stay current.
        let full_peers = self.context.peers.select_peers(|peer| peer.progress.is_disk_full);
        if !full_peers.is_empty() || self.custody.get_shortfall().is_some() {
            self.prepare_pruning();
        }
    }

    pub(crate) fn handle_upgrade_message(&mut self, author: Author, message: UpgradeMessage) {
        let (context, from) = (&mut self.context, author.member);
        let mut is_response_due = || {
            context
                .peers
                .get_peer_mut(from)
                .upgrade_limit
                .try_pass(context.now, STATUS_INTERVAL / 2)
        };
        let Some(Upgrade { agreement, tail, copy_holder, .. }) = &mut self.upgrade else {
            if let Some(boundary) = self.executor.state.configuration.legacy_tip
                && let UpgradeMessage::Status(status) = message
                && matches!(*status, UpgradeStatus::Voting { .. })
                && is_response_due()
            {
                let status = UpgradeMessage::Status(UpgradeStatus::Accepted(boundary).into());
                context.send_to_peer(from, PeerMessage::Upgrade(status));
            }
            return;
        };
        match message {
            UpgradeMessage::Status(status) => {
                agreement.record_status(&context.generations, author, *status)
            }
            UpgradeMessage::DirectoryDigest(digest) => {
                if context
                    .directory_id
                    .is_some_and(|id| hash_value("directory", &(from, id)) == digest)
                    && !context.config.upgrade_absent_members.contains(&from)
                {
                    copy_holder.get_or_insert((from, context.now));
                }
            }
            UpgradeMessage::BlockRequest(_) | UpgradeMessage::BatchRequest(_)
                if !is_response_due() => {}
            UpgradeMessage::BlockRequest(tip) => tail.serve_block(context, from, &tip),
            UpgradeMessage::BatchRequest(ids) => tail.serve_batches(context, from, &ids),
            UpgradeMessage::Block(metadata) => {
                tail.handle_metadata(context.get_committee(), from, *metadata)
            }
            UpgradeMessage::Batch(batch) => tail.handle_batch(batch),
        }
    }
}
