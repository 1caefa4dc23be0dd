//! Certifies the committed blocks that the earlier release has left without a certificate, and
//! fetches those that peers have certified.

use std::collections::{BTreeMap, BTreeSet};

use wulan_types::{
    BatchForm, BlockCertificate, Height, Keyring, ReplicaId, Signable, Signature, Threshold, Tip,
};

use super::chain::Chain;
use super::message::Request;

/// The blocks after the certified one that are fetched and signed at once.
pub(super) const WINDOW_LENGTH: usize = 16;

#[derive(Default)]
pub(super) struct Certifier {
    /// The blocks above the certified height that are known to be committed or agreed.
    pub final_tips: BTreeSet<Tip>,
    pub own_signatures: BTreeMap<Tip, Signature>,
    /// Verified signatures, the own ones included.
    signatures: BTreeMap<Tip, BTreeMap<ReplicaId, Signature>>,
}

impl Certifier {
    /// Signs the lowest ancestors of `anchor` and of the known key changes.
    pub fn sign_blocks(&mut self, chain: &mut Chain, keyring: &Keyring, anchor: Tip) {
        let (height, cluster_id) = (chain.get_height(), keyring.committee.cluster_id);
        let headers = chain.keys.get_changes().iter().map(|change| &change.certificate.header);
        let change_tips = headers.filter(|header| header.height > height).map(|header| Tip {
            position: header.height,
            digest: header.compute_digest(&cluster_id),
        });
        let chains = change_tips
            .chain([anchor])
            .filter_map(|anchor| chain.pool.require_chain(height, anchor));
        self.final_tips = chains.flatten().collect();
        self.own_signatures.retain(|tip, _| self.final_tips.contains(tip));
        self.signatures.retain(|tip, _| tip.position > height);
        for tip in Vec::from_iter(self.final_tips.iter().copied().take(WINDOW_LENGTH)) {
            if !self.own_signatures.contains_key(&tip)
                && chain.pool.require_block(tip, BatchForm::Compact).is_some()
            {
                let signature = keyring.signer.sign_digest(&tip.digest);
                self.own_signatures.insert(tip, signature);
            }
            if let Some(&signature) = self.own_signatures.get(&tip) {
                self.add_signature(chain, keyring.own_id, tip, signature);
            }
        }
    }

    /// Puts the block's certificate into the pool once it is complete.
    pub fn add_signature(
        &mut self,
        chain: &mut Chain,
        signer: ReplicaId,
        tip: Tip,
        signature: Signature,
    ) -> Option<()> {
        let header = &chain.pool.outlines.get(&tip)?.block.header;
        // A lower block may change the keys that sign this one.
        let mut lower_blocks =
            chain.pool.outlines.range(..tip).filter(|(lower, _)| self.final_tips.contains(lower));
        let has_unknown_change = lower_blocks.any(|(_, outline)| {
            outline
                .block
                .decision
                .get_key_change()
                .is_some_and(|change| change.number > chain.keys.get_change_count())
        });
        let signers = chain.keys.get_committee().find_signers(header)?;
        let signatures = self.signatures.entry(tip).or_default();
        if !self.final_tips.contains(&tip)
            || has_unknown_change
            || signatures.contains_key(&signer)
            || !signers.verify_set_strictly(tip.digest, &[(signer, signature)], 1)
        {
            return None;
        }
        signatures.insert(signer, signature);
        if signatures.len() == signers.get_threshold(Threshold::ExecutionResult) {
            let certificate = BlockCertificate {
                header: header.clone(),
                signatures: signatures.clone().into_iter().collect(),
            };
            chain.pool.certificates.insert(tip.position, certificate);
        }
        Some(())
    }
}

/// Records the next certified blocks up to `peer_height`, and their batches, as missing.
pub(super) fn require_certified_blocks(chain: &mut Chain, peer_height: Height) {
    let cluster_id = chain.keys.get_committee().cluster_id;
    for height in (chain.get_height() + 1..=peer_height).take(WINDOW_LENGTH) {
        match chain.pool.certificates.get(&height) {
            Some(certificate) => {
                let tip = Tip {
                    position: height,
                    digest: certificate.header.compute_digest(&cluster_id),
                };
                chain.pool.require_block(tip, BatchForm::Compact);
            }
            None => _ = chain.pool.misses.insert(Request::CertifiedBlock(height)),
        }
    }
}
