//! The step from rules version 1 to version 2, which `docs/upgrades.md` describes.
//!
//! While its state is of version 1, a replica orders nothing and serves no terminal. It agrees with
//! its peers on the last version 1 block, certifies or fetches the blocks up to it, and applies
//! their recorded results. The logged blocks above it, and all votes and pending batches, are void.

mod agreement;
mod boundary;
mod state;

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    Block, BlockCertificate, BlockDecision, BlockHeader, Height, IntervalLimit, MILLISECOND,
    Micros, Recipients, Record, ReplicaId, SECOND, Tip,
};

use crate::certifier::{Certifier, SignatureCollector};
use crate::chain::ChainState;
use crate::context::Context;
use crate::health::HealthMonitor;
use crate::replica::pipeline::{BLOCKS_PER_POLL, MAX_UNSYNCED_RECORDS};
use crate::transfer::{Downloader, Purpose, rebuild_block};
use crate::{HeightSignature, PeerMessage, Replica, UpgradeStatus, Version1Log};
use agreement::{Agreement, compute_tip};

const STATUS_INTERVAL: Micros = 200 * MILLISECOND;
const WARNING_INTERVAL: Micros = 5 * SECOND;
/// Version 1 paused its execution at this many uncertified blocks. A restart could add as many.
const MAX_UNCERTIFIED_COUNT: usize = 512;

pub(crate) struct Upgrade {
    /// The certificate of the latest applied block.
    certificate: Option<BlockCertificate>,
    /// The logged blocks above it.
    uncertified_blocks: BTreeMap<Height, (Arc<Block>, SignatureCollector)>,
    agreement: Agreement,
    /// The accepted boundary, and the record count at which it is durable.
    boundary: Option<(Tip, u64)>,
    status_limit: IntervalLimit,
    warning_limit: IntervalLimit,
}

impl Upgrade {
    /// `certificate` belongs to the block that the ledger has reached.
    pub fn new(certificate: Option<BlockCertificate>) -> Self {
        Self {
            certificate,
            uncertified_blocks: BTreeMap::new(),
            agreement: Agreement::default(),
            boundary: None,
            status_limit: IntervalLimit::default(),
            warning_limit: IntervalLimit::default(),
        }
    }

    fn get_height(&self) -> Height {
        self.certificate.as_ref().map_or(0, |certificate| certificate.header.height)
    }

    /// Tells the operator what the upgrade waits for.
    pub fn describe_progress(&self, context: &Context) -> String {
        match self.boundary {
            Some((boundary, _)) => format!(
                "fetching the version 1 blocks from height {} to {}",
                self.get_height() + 1,
                boundary.position
            ),
            None => (self.agreement)
                .describe_obstacle(context.get_committee(), &context.config.upgrade_absent_members),
        }
    }

    /// `is_log_intact` is false if the log may lack blocks that this replica has signed.
    fn create_status(&self, context: &Context, is_log_intact: bool) -> UpgradeStatus {
        let headers = self.uncertified_blocks.values().map(|(block, _)| block.header.clone());
        let uncertified = headers.collect();
        if let Some((boundary, _)) = self.boundary {
            return UpgradeStatus::Accepted { boundary, uncertified };
        }
        let is_empty = self.certificate.is_none() && self.uncertified_blocks.is_empty();
        let log = Version1Log { certificate: self.certificate.clone(), uncertified };
        let absent_members = &context.config.upgrade_absent_members;
        UpgradeStatus::Proposing {
            log: (is_log_intact && !is_empty).then(|| Box::new(log)),
            proposal: self.agreement.compute_proposal(context.get_committee(), absent_members),
        }
    }

    /// Sends the own status when it is due, and accepts the boundary once it is agreed.
    fn advance_agreement(&mut self, context: &mut Context, is_log_intact: bool) {
        if !self.status_limit.try_pass(context.now, STATUS_INTERVAL) {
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
        let (status, own_id) = (self.create_status(context, is_log_intact), context.keyring.own_id);
        self.handle_status(context, own_id, &status);
        let record_count = self.boundary.map_or(0, |(_, record_count)| record_count);
        context.send_after_sync(record_count, Recipients::AllPeers, PeerMessage::Upgrade(status));
        if self.warning_limit.try_pass(context.now, WARNING_INTERVAL) {
            tracing::info!("upgrading from rules version 1: {}", self.describe_progress(context));
        }
    }

    fn handle_status(&mut self, context: &mut Context, member: ReplicaId, status: &UpgradeStatus) {
        if self.boundary.is_none() {
            self.agreement.record_status(context.get_committee(), member, status);
            if let Some(boundary) = self.agreement.find_agreed_boundary(context.get_committee()) {
                self.accept_boundary(context, boundary);
            }
        }
        if let UpgradeStatus::Accepted { uncertified, .. } = status {
            self.sign_ancestors(context, member, uncertified);
        }
    }

    fn accept_boundary(&mut self, context: &mut Context, boundary: Tip) {
        let height = self.get_height();
        if height > boundary.position {
            return context.stop_replica(format!(
                "the other members ended rules version 1 at height {}, but this log holds the certified block {height}; keep the data directory, and see docs/upgrades.md",
                boundary.position
            ));
        }
        tracing::info!(height = boundary.position, "agreed on the last version 1 block");
        self.set_boundary(boundary, context.append_record(Record::Version1Tip(boundary)));
    }

    fn set_boundary(&mut self, boundary: Tip, record_count: u64) {
        self.boundary = Some((boundary, record_count));
        self.uncertified_blocks.retain(|&height, _| height <= boundary.position);
    }

    /// Signs for `holder` those `headers` that form a chain down from the boundary. A correct
    /// replica has logged them, although with absent members there may be no f + 1 that have.
    fn sign_ancestors(
        &mut self,
        context: &mut Context,
        holder: ReplicaId,
        headers: &[BlockHeader],
    ) {
        let Some((Tip { mut digest, .. }, record_count)) = self.boundary else { return };
        for header in headers.iter().rev() {
            if compute_tip(context.get_committee(), header).digest != digest {
                return;
            }
            let signature = context.keyring.signer.sign_digest(&digest);
            let signature = HeightSignature { height: header.height, digest, signature };
            if holder == context.keyring.own_id {
                self.add_signature(holder, signature);
            } else {
                let message = PeerMessage::HeaderSignature(signature);
                context.send_after_sync(record_count, Recipients::One(holder), message);
            }
            digest = header.parent;
        }
    }

    pub fn add_signature(&mut self, signer: ReplicaId, signature: HeightSignature) {
        if let Some((_, collector)) = self.uncertified_blocks.get_mut(&signature.height) {
            collector.add_signature(signer, signature);
        }
    }

    /// Returns the certificate of the next block, once the log holds that block.
    fn certify_next_block(
        &mut self,
        context: &mut Context,
        downloader: &mut Downloader,
    ) -> Option<BlockCertificate> {
        let height = self.get_height() + 1;
        if let Some((block, collector)) = self.uncertified_blocks.get_mut(&height) {
            let committee = context.get_committee();
            let digest = compute_tip(committee, &block.header).digest;
            if let Some(signatures) = collector.create_set(committee, digest) {
                return Some(BlockCertificate { header: block.header.clone(), signatures });
            }
        }
        downloader.get_block_mut(height).filter(|block| block.is_complete())?;
        let downloaded = downloader.take_block(height)?;
        let source = downloaded.source;
        let Some((mut block, certificate, batches)) = rebuild_block(downloaded) else {
            downloader.penalize_peer(context, source);
            return None;
        };
        // Replay depends on this variant, which no certificate covers.
        if block.decision == BlockDecision::Absent {
            block.decision = BlockDecision::Version1Absent;
        }
        let block = Arc::new(block);
        for record in batches.into_iter().map(Record::Batch).chain([Record::Block(block.clone())]) {
            context.append_record(record);
        }
        self.uncertified_blocks.insert(height, (block, SignatureCollector::default()));
        Some(certificate)
    }
}

impl Replica {
    /// Marks an empty state as one of version 1.
    pub(crate) fn begin_upgrade(&mut self) {
        if self.upgrade.is_none() && self.executor.state.height == 0 {
            self.executor.state = ChainState::create_version_1(&self.context.genesis, None);
            self.reset_mempool();
            self.resume_upgrade(None);
        }
    }

    /// Continues from a version 1 state, whose last block has `certificate`.
    pub(super) fn resume_upgrade(&mut self, certificate: Option<BlockCertificate>) {
        self.upgrade = Some(Upgrade::new(certificate));
        self.downloader = Downloader::new(Purpose::Upgrade);
    }

    /// Takes a logged version 1 block. Returns false if its parent is missing from the log.
    pub(crate) fn restore_version_1_block(&mut self, block: Arc<Block>) -> bool {
        self.begin_upgrade();
        let Some(upgrade) = &mut self.upgrade else { return true };
        let height = block.header.height;
        let has_parent = height == upgrade.get_height() + 1
            || upgrade.uncertified_blocks.contains_key(&(height - 1));
        if has_parent {
            upgrade.uncertified_blocks.insert(height, (block, SignatureCollector::default()));
        }
        has_parent
    }

    pub(crate) fn restore_boundary(&mut self, boundary: Tip) {
        self.begin_upgrade();
        if let Some(upgrade) = &mut self.upgrade {
            upgrade.set_boundary(boundary, 0);
            self.try_finish_upgrade();
        }
    }

    /// Applies the next block if `certificate`, which is verified, belongs to it.
    pub(crate) fn apply_version_1_block(&mut self, certificate: BlockCertificate) {
        let height = certificate.header.height;
        let Some(upgrade) = self.upgrade.as_mut().filter(|own| own.get_height() + 1 == height)
        else {
            return;
        };
        let Some((block, _)) = upgrade.uncertified_blocks.remove(&height) else { return };
        assert_eq!(
            block.header, certificate.header,
            "the logged header differs from the certified header"
        );
        self.executor.ledger.apply_version_1_block(&block);
        self.executor.state.set_header(&self.context.get_committee().cluster_id, &block.header);
        self.certifier = Certifier::new(height, self.context.now);
        while self.downloader.take_block_up_to(height).is_some() {}
        upgrade.certificate = Some(certificate);
        self.try_finish_upgrade();
    }

    /// Follows an installed snapshot of either version, whose last block has `certificate`.
    pub(crate) fn skip_upgrade_to(&mut self, certificate: &BlockCertificate) {
        let Some(upgrade) = &mut self.upgrade else { return };
        if self.executor.state.is_version_1() {
            let height = certificate.header.height;
            upgrade.uncertified_blocks.retain(|&own_height, _| own_height > height);
            upgrade.certificate = Some(certificate.clone());
            self.try_finish_upgrade();
        } else {
            self.end_upgrade();
        }
    }

    /// Enters the first version 2 epoch if the ledger has reached the boundary.
    fn try_finish_upgrade(&mut self) {
        let Some(Upgrade { boundary: Some((boundary, _)), certificate, .. }) = &self.upgrade else {
            return;
        };
        let state = &self.executor.state;
        if *boundary != (Tip { position: state.height, digest: state.header_digest }) {
            return;
        }
        self.executor.state = ChainState::create_after_version_1(
            &self.context.genesis,
            certificate.as_ref().map(|certificate| &certificate.header),
            self.executor.ledger.get_protocol_rules(),
        );
        self.epochs.skip_to_boundary(self.context.now, &self.executor.state);
        self.end_upgrade();
    }

    fn end_upgrade(&mut self) {
        self.upgrade = None;
        self.downloader = Downloader::new(Purpose::Execution);
        // The restart of the lanes is no sign that they advance.
        self.health = HealthMonitor::new(self.executor.state.members.len());
        self.reset_mempool();
        if !self.membership.is_starting() {
            tracing::info!(height = self.executor.state.height, "upgraded from rules version 1");
            self.resume_after_start();
        }
    }

    /// Does one iteration's work in place of the pipeline.
    pub(crate) fn advance_upgrade(&mut self) {
        let (context, Some(upgrade)) = (&mut self.context, &mut self.upgrade) else { return };
        upgrade.advance_agreement(context, self.membership.is_admitted());
        let Some((boundary, _)) = upgrade.boundary else { return };
        let height = upgrade.get_height();
        self.snapshot_fetch.advance_fetch(context, height, true);
        if !self.snapshot_fetch.is_progressing(context.now) {
            let heights = height + 1..=boundary.position;
            self.downloader.send_requests(context, heights, |peer| peer.progress.certified_height);
        }
        let mut block_count = 0;
        while block_count < BLOCKS_PER_POLL
            && self.context.get_unsynced_count() < MAX_UNSYNCED_RECORDS
            && let Some(upgrade) = &mut self.upgrade
            && let Some(certificate) =
                upgrade.certify_next_block(&mut self.context, &mut self.downloader)
        {
            block_count += 1;
            self.context.append_record(Record::Certificate(certificate.clone()));
            self.apply_version_1_block(certificate);
        }
        self.set_backlog(block_count == BLOCKS_PER_POLL);
        self.try_finish_upgrade();
    }

    /// A replica that has finished its upgrade tells the boundary to one that has not.
    pub(crate) fn handle_upgrade_status(&mut self, from: ReplicaId, status: &UpgradeStatus) {
        let context = &mut self.context;
        let limit = &mut context.peers.get_peer_mut(from).upgrade_limit;
        if status.count_headers() > MAX_UNCERTIFIED_COUNT
            || !limit.try_pass(context.now, STATUS_INTERVAL / 2)
        {
            return;
        }
        if let Some(upgrade) = &mut self.upgrade {
            upgrade.handle_status(context, from, status);
        } else if let Some(boundary) = self.executor.state.configuration.version_1_tip
            && matches!(status, UpgradeStatus::Proposing { .. })
        {
            let status = UpgradeStatus::Accepted { boundary, uncertified: Vec::new() };
            context.send_to_peer(from, PeerMessage::Upgrade(status));
        }
    }
}
