//! Learns committed cuts from the ancestors of a certified header.
//!
//! Faulty members and one correct replica can certify a block whose ancestors have no certificate
//! at any correct replica. A view change then starts above that block, so consensus never decides
//! those slots again, and catch-up has nothing to serve. The hash chain still proves their cuts.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_types::{BlockHeader, Cut, Digest, Height, Micros, Recipients, SECOND, Signable};

use crate::PeerMessage;
use crate::context::Context;

/// Both the time without a certificate before the first request, and the time between requests.
const REQUEST_INTERVAL: Micros = SECOND;

#[derive(Default)]
pub(crate) struct Ancestry {
    /// The height and digest of the highest header that is known to have a certificate.
    anchor: (Height, Digest),
    proven_cuts: BTreeMap<Height, Arc<Cut>>,
    requested_at: Micros,
}

impl Ancestry {
    /// Records a header whose certificate is verified.
    pub fn raise_anchor(&mut self, height: Height, digest: Digest) {
        self.anchor = self.anchor.max((height, digest));
    }

    pub fn get_cut(&self, height: Height) -> Option<Arc<Cut>> {
        self.proven_cuts.get(&height).cloned()
    }

    /// Asks all peers for the anchor's ancestors if the replica has stalled below it.
    pub fn send_request(
        &mut self,
        context: &mut Context,
        executed_height: Height,
        certified_at: Micros,
    ) {
        self.proven_cuts.extract_if(..=executed_height, |_, _| true).for_each(drop);
        let (height, _) = self.anchor;
        if height > executed_height
            && context.now >= certified_at.max(self.requested_at) + REQUEST_INTERVAL
        {
            self.requested_at = context.now;
            context.send_message(Recipients::AllPeers, PeerMessage::AncestryRequest { height });
        }
    }

    /// Keeps the cuts of those `blocks` that form a chain down from the anchor.
    pub fn add_blocks(&mut self, cluster_id: &Digest, blocks: Vec<(BlockHeader, Cut)>) {
        let (_, mut expected_digest) = self.anchor;
        for (header, cut) in blocks.into_iter().rev() {
            if header.compute_digest(cluster_id) != expected_digest
                || header.cut_digest != cut.compute_digest()
            {
                return;
            }
            expected_digest = header.parent;
            self.proven_cuts.insert(header.height, Arc::new(cut));
        }
    }
}
