//! Reaches a certified key change without a consensus quorum of the outgoing keys.
//!
//! The certificate retires those keys, possibly before most replicas have committed its block or
//! that block's ancestors, and catch-up serves only certified blocks. One of its signers is correct:
//!
//! - If that member keeps its keys, it serves the cuts, and the [`HeaderChain`] proves them.
//! - If the change replaces its keys, nobody can reach it, and its disk may be gone. But it has
//!   signed only after a correct member that keeps its keys had certified the parent. The block's
//!   own cut remains with those who voted for it, and the certified header has its digest.
//!
//! A replica that executes these cuts signs their headers, which yields the missing certificates.
//! A member that has skipped them by a snapshot signs on request, since no new key can.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{
    BlockHeader, Cut, Height, IntervalLimit, Micros, Recipients, ReplicaId, SECOND, Signable,
};

use crate::PeerMessage;
use crate::certifier::Certifier;
use crate::context::Context;
use crate::epochs::Epochs;
use crate::executor::MAX_UNCERTIFIED_BLOCKS;
use crate::job::Task;
use crate::peers::PEER_DEMAND_INTERVAL;
use crate::signature_request::SignatureRequest;
use crate::transfer::HeaderChain;

/// The most blocks in one `HandoverBlocks` message.
const PAGE_BLOCK_COUNT: usize = 16;
/// How long certification stalls before an `UncertifiedHeaders` message, and between two of them.
const SIGNATURE_REQUEST_INTERVAL: Micros = SECOND;

#[derive(Default)]
pub(crate) struct HandoverFetch {
    /// The fetched cuts. The heights are consecutive up to the next change.
    cuts: BTreeMap<Height, Arc<Cut>>,
    request_limit: IntervalLimit,
    signature_request_limit: IntervalLimit,
    /// The height of the block that replaces this replica's keys.
    pub retirement_height: Option<Height>,
}

impl HandoverFetch {
    /// Returns the cut of block `height`, if a certified change proves it.
    pub fn find_cut(&self, context: &Context, epochs: &Epochs, height: Height) -> Option<Arc<Cut>> {
        self.cuts.get(&height).cloned().or_else(|| {
            let header = context.key_history.find_change_header(height);
            epochs.find_voted_cut(header.filter(|header| header.height == height)?)
        })
    }

    /// Returns the highest block whose header this replica may sign.
    pub fn get_signing_limit(&self, context: &Context) -> Height {
        match self.retirement_height {
            // Execution has voided the claims of the other outgoing members.
            Some(height @ 2..) if !context.is_cluster_above(height - 2) => height - 1,
            _ => Height::MAX,
        }
    }

    /// Drops the executed cuts. Returns the highest block up to the next change that is neither
    /// executed nor fetched, and that a signer may lack a certificate for.
    fn find_missing_cut(&mut self, context: &Context, executed_height: Height) -> Option<Height> {
        self.cuts.retain(|&height, _| height > executed_height);
        let change_height = context.key_history.find_change_header(executed_height + 1)?.height;
        let height = self.cuts.first_key_value().map_or(change_height, |(height, _)| height - 1);
        (height > executed_height && change_height.saturating_sub(height) < MAX_UNCERTIFIED_BLOCKS)
            .then_some(height)
    }

    pub fn send_request(&mut self, context: &mut Context, executed_height: Height) {
        if let Some(height) = self.find_missing_cut(context, executed_height)
            && self.request_limit.try_pass(context.now, PEER_DEMAND_INTERVAL)
        {
            context.send_message(Recipients::AllPeers, PeerMessage::HandoverRequest { height });
        }
    }

    /// Asks for signatures on the executed blocks below a certified change, if they stay uncertified.
    pub fn request_signatures(&mut self, context: &mut Context, certifier: &Certifier) {
        let first_height = certifier.certified_height + 1;
        if let Some(change_header) = context.key_history.find_change_header(first_height)
            && certifier.get_uncertified_block(first_height).is_some()
            && context.now >= certifier.certified_at + SIGNATURE_REQUEST_INTERVAL
            && self.signature_request_limit.try_pass(context.now, SIGNATURE_REQUEST_INTERVAL)
        {
            let heights = first_height..=change_header.height;
            let blocks = heights.map_while(|height| certifier.get_uncertified_block(height));
            let mut headers: Vec<_> = blocks.map(|block| block.header.clone()).collect();
            headers.reverse();
            context.send_message(Recipients::AllPeers, PeerMessage::UncertifiedHeaders(headers));
        }
    }

    /// Keeps the prefix of `blocks` that continues `header_chain` downwards.
    pub fn add_blocks(
        &mut self,
        context: &Context,
        header_chain: &mut HeaderChain,
        executed_height: Height,
        blocks: Vec<(BlockHeader, Cut)>,
    ) {
        for (header, cut) in blocks {
            if self.find_missing_cut(context, executed_height) != Some(header.height)
                || header.cut_digest != cut.compute_digest()
                || !header_chain.verify_header(context, &header)
            {
                return;
            }
            self.cuts.insert(header.height, Arc::new(cut));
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

/// Starts a job that signs `headers`, if they precede a key change and the own snapshot covers some.
pub(crate) fn handle_signature_request(
    context: &mut Context,
    peer: ReplicaId,
    snapshot_height: Height,
    mut headers: Vec<BlockHeader>,
) {
    headers.truncate(MAX_UNCERTIFIED_BLOCKS as usize);
    let limit = &mut context.peers.get_peer_mut(peer).signature_request_limit;
    if limit.try_pass(context.now, SIGNATURE_REQUEST_INTERVAL / 2)
        && let Some(lowest) = headers.last().filter(|header| header.height <= snapshot_height)
        && let Some(change_header) = context.key_history.find_change_header(lowest.height)
        && headers[0].height <= change_header.height
        && let keyring = context.create_epoch_keyring(change_header.epoch)
        && keyring.has_current_key()
    {
        let change_digest = change_header.compute_digest(&keyring.committee.cluster_id);
        let request = SignatureRequest { keyring, change_digest, snapshot_height, headers };
        context.run_task(Task::SignHeaders(peer, request.into()));
    }
}
