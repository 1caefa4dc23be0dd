//! Reaches a certified key change without a consensus quorum of the outgoing keys.
//!
//! The certificate retires those keys, possibly before most replicas have committed its block or
//! that block's ancestors, and catch-up serves only certified blocks. But a correct signer has
//! them all, and the hash chain from the certified header proves their cuts. A replica that
//! executes them signs their headers, which yields the missing certificates.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    BlockHeader, Cut, Digest, Height, IntervalLimit, Recipients, ReplicaId, Signable,
};

use crate::PeerMessage;
use crate::certifier::{Certifier, MAX_UNCERTIFIED_BLOCKS};
use crate::context::Context;
use crate::replica::PEER_DEMAND_INTERVAL;

/// The most blocks in one `HandoverBlocks` message.
const PAGE_BLOCK_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct HandoverFetch {
    /// Each proven block's parent digest and cut. The heights are consecutive up to the next change.
    blocks: BTreeMap<Height, (Digest, Arc<Cut>)>,
    request_limit: IntervalLimit,
}

impl HandoverFetch {
    pub fn get_cut(&self, height: Height) -> Option<Arc<Cut>> {
        self.blocks.get(&height).map(|(_, cut)| cut.clone())
    }

    /// Drops the executed blocks. Returns the height and the header digest of the highest block up
    /// to the next change that is neither executed nor proven, and that a signer may lack a
    /// certificate for.
    fn find_missing_block(
        &mut self,
        context: &Context,
        executed_height: Height,
    ) -> Option<(Height, Digest)> {
        self.blocks.retain(|&height, _| height > executed_height);
        let changes = context.key_history.get_changes().iter().rev();
        let last_header = (changes.map(|change| &change.certificate.header))
            .take_while(|header| header.height > executed_height)
            .last()?;
        let (height, digest) = match self.blocks.first_key_value() {
            Some((height, (parent, _))) => (height - 1, *parent),
            None => (
                last_header.height,
                last_header.compute_digest(&context.get_committee().cluster_id),
            ),
        };
        (height > executed_height
            && last_header.height.saturating_sub(height) < MAX_UNCERTIFIED_BLOCKS)
            .then_some((height, digest))
    }

    pub fn send_request(&mut self, context: &mut Context, executed_height: Height) {
        if let Some((height, _)) = self.find_missing_block(context, executed_height)
            && self.request_limit.try_pass(context.now, PEER_DEMAND_INTERVAL)
        {
            context.send_message(Recipients::AllPeers, PeerMessage::HandoverRequest { height });
        }
    }

    /// Keeps the prefix of `blocks` that continues the hash chain downwards.
    pub fn add_blocks(
        &mut self,
        context: &Context,
        executed_height: Height,
        blocks: Vec<(BlockHeader, Cut)>,
    ) {
        for (header, cut) in blocks {
            let digest = header.compute_digest(&context.get_committee().cluster_id);
            if self.find_missing_block(context, executed_height) != Some((header.height, digest))
                || header.cut_digest != cut.compute_digest()
            {
                return;
            }
            self.blocks.insert(header.height, (header.parent, Arc::new(cut)));
        }
    }
}

/// Sends `peer` the uncertified blocks from `height` downwards.
pub(crate) fn serve_handover_blocks(
    context: &mut Context,
    certifier: &Certifier,
    peer: ReplicaId,
    height: Height,
) {
    let limit = &mut context.peers.get_peer_mut(peer).handover_limit;
    if certifier.get_uncertified_block(height).is_some()
        && limit.try_pass(context.now, PEER_DEMAND_INTERVAL / 2)
    {
        let blocks = (0..=height).rev().map_while(|height| certifier.get_uncertified_block(height));
        let page =
            blocks.take(PAGE_BLOCK_COUNT).map(|block| (block.header.clone(), block.cut.clone()));
        context.send_to_peer(peer, PeerMessage::HandoverBlocks(page.collect()));
    }
}
