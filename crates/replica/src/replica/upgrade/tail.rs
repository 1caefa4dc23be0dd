//! The legacy blocks that have no certificate yet: the own ones, and those fetched from peers.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, BlockHeader, Committee, Recipients, Record, ReplicaId,
    ReplicaSet, Signable, Tip, UpgradeStep, compute_summary_digest,
};

use crate::certifier::SignatureCollector;
use crate::context::Context;
use crate::transfer::{create_metadata, rebuild_entries};
use crate::{BlockMetadata, HeightSignature, PeerMessage, UpgradeMessage};

/// The earlier releases paused their execution at half as many blocks. A restart could add as many.
const MAX_BLOCK_COUNT: u64 = 512;
/// Bounds the memory that faulty members can fill, in one run of the replica.
const MAX_FETCHED_BYTES: usize = 2 << 30;
const REQUEST_BATCH_COUNT: usize = 4;
const MAX_SIGNATURE_COUNT: usize = 64;

pub(super) fn compute_tip(committee: &Committee, header: &BlockHeader) -> Tip {
    Tip { position: header.height, digest: header.compute_digest(&committee.cluster_id) }
}

/// Returns `block` with a legacy variant of its decision. Replay depends on that variant, and no
/// header covers it if the decision is absent.
pub(super) fn mark_as_legacy(mut block: Block) -> Arc<Block> {
    if block.decision == wulan_types::BlockDecision::Absent {
        block.decision = wulan_types::BlockDecision::Version2Absent;
    }
    Arc::new(block)
}

/// Appends `block` after its batches, as the log requires.
pub(super) fn append_block(context: &mut Context, block: &Arc<Block>, batches: &[Arc<Batch>]) {
    for record in batches.iter().cloned().map(Record::Batch).chain([Record::Block(block.clone())]) {
        context.append_record(record);
    }
}

pub(super) struct TailBlock {
    pub block: Arc<Block>,
    pub batches: Vec<Arc<Batch>>,
    /// Whether the own log proves that the block was committed.
    pub is_committed: bool,
    is_logged: bool,
    collector: SignatureCollector,
}

#[derive(Default)]
pub(super) struct Tail {
    blocks: BTreeMap<Tip, TailBlock>,
    /// Those that no applied block has executed. A peer's block may need any of them.
    batches: BTreeMap<BatchId, Arc<Batch>>,
    /// The block that is being fetched, and its metadata with their source.
    fetch: Option<(Tip, Option<(ReplicaId, BlockMetadata)>)>,
    invalid_sources: ReplicaSet,
    fetched_bytes: usize,
    has_response: bool,
    failed_attempt_count: usize,
}

impl Tail {
    pub fn add_batch(&mut self, batch: Arc<Batch>) {
        if self.get_full_batch(&batch.id).is_none() {
            self.batches.insert(batch.id, batch);
        }
    }

    fn get_full_batch(&self, id: &BatchId) -> Option<&Arc<Batch>> {
        self.batches.get(id).filter(|batch| batch.is_full())
    }

    /// Takes a logged block. Returns false if one of its batches is missing.
    pub fn restore_block(&mut self, tip: Tip, block: Arc<Block>, is_committed: bool) -> bool {
        let batches = block.batches.iter().map(|id| self.batches.get(id).cloned());
        let Some(batches) = batches.collect() else { return false };
        let collector = SignatureCollector::default();
        let restored = TailBlock { block, batches, is_committed, is_logged: true, collector };
        self.blocks.entry(tip).or_insert(restored);
        true
    }

    pub fn has_block(&self, tip: &Tip) -> bool {
        self.blocks.contains_key(tip)
    }

    pub fn get_header(&self, tip: &Tip) -> Option<&BlockHeader> {
        self.blocks.get(tip).map(|own| &own.block.header)
    }

    pub fn list_headers(&self, height: u64) -> impl Iterator<Item = &BlockHeader> {
        self.blocks.values().map(|own| &own.block.header).filter(move |own| own.height == height)
    }

    pub fn find_last_committed(&self) -> Option<Tip> {
        self.blocks.iter().rfind(|(_, own)| own.is_committed).map(|(&tip, _)| tip)
    }

    /// Lists the blocks above the height of `base` that lead to `tip`, highest first. Also returns
    /// the parent of the lowest, which is `base` if the chain is complete.
    pub fn list_chain(&self, base: Tip, mut tip: Tip) -> (Vec<(Tip, &TailBlock)>, Tip) {
        let mut chain = Vec::new();
        while let Some(own) = self.blocks.get(&tip).filter(|_| tip.position > base.position) {
            chain.push((tip, own));
            tip = Tip { position: tip.position - 1, digest: own.block.header.parent };
        }
        (chain, tip)
    }

    pub fn remove_blocks_above(&mut self, height: u64) {
        self.blocks.retain(|tip, _| tip.position <= height);
    }

    /// Removes the blocks that do not descend from `base`.
    pub fn retain_descendants(&mut self, base: Tip) {
        let mut parents = vec![base.digest];
        self.blocks.retain(|tip, own| {
            let is_descendant = parents.contains(&own.block.header.parent);
            parents.extend(is_descendant.then_some(tip.digest));
            is_descendant
        });
    }

    /// Removes the certified block `tip`, and all that it makes obsolete.
    pub fn take_block(&mut self, tip: Tip) -> Option<TailBlock> {
        let taken = self.blocks.remove(&tip)?;
        self.retain_descendants(tip);
        taken.block.batches.iter().for_each(|id| _ = self.batches.remove(id));
        Some(taken)
    }

    /// Logs the fetched blocks that lead to `tip`, so that they outlast a vote for it.
    pub fn append_chain(&mut self, context: &mut Context, base: Tip, tip: Tip) {
        let tips: Vec<_> = self.list_chain(base, tip).0.iter().map(|&(tip, _)| tip).collect();
        for (_, own) in
            self.blocks.iter_mut().filter(|(tip, own)| !own.is_logged && tips.contains(tip))
        {
            context.append_record(Record::Upgrade(UpgradeStep::Copy, tip));
            append_block(context, &own.block, &own.batches);
            own.is_logged = true;
        }
    }

    /// Signs the lowest blocks that lead to `tip`, once `record_count` records are durable.
    pub fn sign_chain(&mut self, context: &mut Context, base: Tip, tip: Tip, record_count: u64) {
        let chain = self.list_chain(base, tip).0.into_iter().rev();
        let tips = chain.filter(|_| context.is_synced(record_count)).map(|(tip, _)| tip);
        for Tip { position: height, digest } in tips.take(MAX_SIGNATURE_COUNT).collect::<Vec<_>>() {
            let signature = context.keyring.signer.sign_digest(&digest);
            let signature = HeightSignature { height, digest, signature };
            self.add_signature(context.keyring.own_id, signature);
            context.send_message(Recipients::AllPeers, PeerMessage::HeaderSignature(signature));
        }
    }

    pub fn add_signature(&mut self, signer: ReplicaId, signature: HeightSignature) {
        let tip = Tip { position: signature.height, digest: signature.digest };
        if let Some(own) = self.blocks.get_mut(&tip) {
            own.collector.add_signature(signer, signature);
        }
    }

    /// Returns the certificate of a block at `height`, which is then the log's latest at that height.
    pub fn certify_block(
        &mut self,
        context: &mut Context,
        height: u64,
    ) -> Option<BlockCertificate> {
        let mut candidates = self.blocks.iter_mut().filter(|(tip, _)| tip.position == height);
        candidates.find_map(|(tip, own)| {
            let header = own.block.header.clone();
            let signers = context.get_committee().find_signers(&header)?;
            let signatures = own.collector.create_set(signers, tip.digest)?;
            if !own.is_committed {
                append_block(context, &own.block, &own.batches);
            }
            Some(BlockCertificate { header, signatures })
        })
    }

    /// Requests the highest missing block between `base` and `tip`, or the full forms of its batches.
    /// Any member may be the only correct holder, so an attempt without a response moves to the next.
    pub fn send_requests(&mut self, context: &mut Context, base: Tip, tip: Tip) {
        let (_, missing) = self.list_chain(base, tip);
        if missing.position <= base.position || tip.position - missing.position >= MAX_BLOCK_COUNT {
            return;
        }
        if self.fetched_bytes >= MAX_FETCHED_BYTES {
            return context.stop_replica(format!(
                "members report more than {MAX_FETCHED_BYTES} bytes of blocks without a certificate; see docs/upgrades.md"
            ));
        }
        self.fetch.take_if(|(tip, _)| *tip != missing);
        self.failed_attempt_count += usize::from(!std::mem::take(&mut self.has_response));
        let requests = match self.fetch.get_or_insert((missing, None)) {
            (_, None) => vec![UpgradeMessage::BlockRequest(missing)],
            (_, Some((_, metadata))) => {
                let mut ids = metadata.batches.clone();
                ids.retain(|id| self.get_full_batch(id).is_none());
                let groups = ids.chunks(REQUEST_BATCH_COUNT);
                groups.map(|ids| UpgradeMessage::BatchRequest(ids.into())).collect()
            }
        };
        let mut peers: Vec<_> = context.keyring.get_peers().collect();
        let first_index = self.failed_attempt_count % peers.len();
        peers.rotate_left(first_index);
        for (peer, request) in peers.into_iter().zip(requests) {
            context.send_to_peer(peer, PeerMessage::Upgrade(request));
        }
    }

    pub fn serve_block(&self, context: &mut Context, peer: ReplicaId, tip: &Tip) {
        if let Some(TailBlock { block, .. }) = self.blocks.get(tip) {
            let unsigned =
                BlockCertificate { header: block.header.clone(), signatures: Vec::new() };
            let metadata = Box::new(create_metadata(block, unsigned, true));
            context.send_to_peer(peer, PeerMessage::Upgrade(UpgradeMessage::Block(metadata)));
        }
    }

    pub fn serve_batches(&self, context: &mut Context, peer: ReplicaId, ids: &[BatchId]) {
        for batch in ids.iter().take(REQUEST_BATCH_COUNT).filter_map(|id| self.get_full_batch(id)) {
            context.send_to_peer(peer, PeerMessage::Upgrade(UpgradeMessage::Batch(batch.clone())));
        }
    }

    pub fn handle_metadata(
        &mut self,
        committee: &Committee,
        source: ReplicaId,
        metadata: BlockMetadata,
    ) {
        let header = &metadata.certificate.header;
        if let Some((tip, received @ None)) = &mut self.fetch
            && !self.invalid_sources.contains(source)
            && compute_tip(committee, header) == *tip
            && header.summary_digest
                == compute_summary_digest(&metadata.batches, &metadata.net_positions)
        {
            self.fetched_bytes += borsh::object_length(&metadata).unwrap_or(0);
            *received = Some((source, metadata));
            self.try_finish_fetch();
        }
    }

    pub fn handle_batch(&mut self, batch: Arc<Batch>) {
        if let Some((_, Some((_, metadata)))) = &self.fetch
            && batch.is_full()
            && metadata.batches.contains(&batch.id)
            && self.get_full_batch(&batch.id).is_none()
        {
            self.fetched_bytes += batch.get_bytes().len();
            self.add_batch(batch);
            self.try_finish_fetch();
        }
    }

    fn try_finish_fetch(&mut self) -> Option<()> {
        self.has_response = true;
        let ids = &self.fetch.as_ref()?.1.as_ref()?.1.batches;
        let batches: Vec<_> =
            ids.iter().map(|id| self.get_full_batch(id).cloned()).collect::<Option<_>>()?;
        let (tip, received) = self.fetch.take()?;
        let (source, metadata) = received?;
        if let Some(block) = rebuild_entries(metadata, &batches).map(mark_as_legacy) {
            let collector = SignatureCollector::default();
            let fetched =
                TailBlock { block, batches, is_committed: false, is_logged: false, collector };
            self.blocks.insert(tip, fetched);
        } else {
            self.invalid_sources.insert(source);
        }
        Some(())
    }
}
