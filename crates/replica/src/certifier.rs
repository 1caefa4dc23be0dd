//! Collects header signatures into block certificates, in order of height.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use wulan_types::{
    Author, Block, BlockCertificate, CertifiedBlock, Committee, Digest, Height, MILLISECOND,
    Micros, Recipients, Refusal, ReplicaId, Signature, SignatureSet, Threshold,
};

use crate::context::Context;
use crate::executor::ExecutedBlock;
use crate::{HeightSignature, PeerMessage};

/// How far above the executed height signatures are kept.
const EARLY_HEIGHT_COUNT: u64 = 256;
/// The most signatures in one retransmission.
const RESEND_COUNT: usize = 64;

/// The members' signatures at one height. Each author has one try, so a retired key cannot use up
/// that of its successor. The signatures stay valid, since an epoch keeps its keys.
#[derive(Default)]
pub(crate) struct SignatureCollector {
    signers: BTreeSet<Author>,
    unverified: VecDeque<(ReplicaId, HeightSignature)>,
    valid: BTreeMap<ReplicaId, Signature>,
}

impl SignatureCollector {
    pub fn add_signature(&mut self, author: impl Into<Author>, signature: HeightSignature) {
        let author = author.into();
        if self.signers.insert(author) {
            self.unverified.push_back((author.member, signature));
        }
    }

    /// Returns f + 1 strictly valid signatures on `digest`, which is the same in every call. Each
    /// call verifies what has arrived, so only the last signature delays the certificate.
    pub fn create_set(&mut self, committee: &Committee, digest: Digest) -> Option<SignatureSet> {
        while self.valid.len() < committee.get_threshold(Threshold::ExecutionResult) {
            let (signer, signed) = self.unverified.pop_front()?;
            let check = committee.create_check(signer, digest, signed.signature);
            if signed.digest == digest
                && check.is_some_and(|check| committee.scheme.verify_strictly(&check))
            {
                self.valid.insert(signer, signed.signature);
            }
        }
        Some(self.valid.clone().into_iter().collect())
    }
}

struct UncertifiedBlock {
    executed: ExecutedBlock,

    own_signature: Option<HeightSignature>,
    certificate: Option<BlockCertificate>,
}

pub(crate) struct Certifier {
    pub certified_height: Height,
    pub certified_at: Micros,
    /// The executed blocks above `certified_height`.
    blocks: VecDeque<UncertifiedBlock>,
    /// Header digests to sign, each with the record count at which its block is durable. A block
    /// that is certified first is still signed, since faulty members may have signed only for
    /// this replica.
    unsigned: BTreeMap<Height, (u64, Digest)>,
    collectors: BTreeMap<Height, SignatureCollector>,
    /// When signatures were last sent for the oldest block.
    sent_at: Micros,
}

impl Certifier {
    pub fn new(certified_height: Height, now: Micros) -> Self {
        Self {
            certified_height,
            certified_at: now,
            blocks: VecDeque::new(),
            unsigned: BTreeMap::new(),
            collectors: BTreeMap::new(),
            sent_at: now,
        }
    }

    pub fn add_block(&mut self, now: Micros, executed: ExecutedBlock, record_count: u64) {
        if self.blocks.is_empty() {
            self.sent_at = now;
        }
        self.unsigned.insert(executed.block.header.height, (record_count, executed.header_digest));
        self.blocks.push_back(UncertifiedBlock {
            executed,
            own_signature: None,
            certificate: None,
        });
    }

    pub fn add_signature(&mut self, author: Author, signature: HeightSignature) {
        let highest = self.certified_height + self.blocks.len() as u64 + EARLY_HEIGHT_COUNT;
        if (self.certified_height + 1..=highest).contains(&signature.height) {
            self.collectors.entry(signature.height).or_default().add_signature(author, signature);
        }
    }

    /// Accepts the verified certificate of an executed block.
    ///
    /// Stops the replica if the cluster certified another header. That takes more than f faults or
    /// a bug in execution, and the replica's state can then no longer be trusted.
    pub fn add_certificate(&mut self, context: &mut Context, certificate: BlockCertificate) {
        let height = certificate.header.height;
        match self.get_block_mut(height) {
            Some(block) if block.executed.block.header != certificate.header => {
                // Execution retires keys before the change has a certificate to prove blocks with.
                if !context.get_committee().is_retired_epoch(certificate.header.epoch) {
                    context.stop_replica(format!(
                        "the executed header of block {height} differs from the certified header"
                    ));
                }
                return;
            }
            Some(block) => block.certificate = Some(certificate),
            None => {}
        }
        self.unsigned.remove(&height);
    }

    /// Drops the executed blocks up to `height`, which a certified snapshot covers.
    pub fn skip_to(&mut self, now: Micros, height: Height) {
        self.blocks.retain(|block| block.executed.block.header.height > height);
        self.collectors = self.collectors.split_off(&(height + 1));
        (self.certified_height, self.certified_at) = (height, now);
    }

    /// Returns the heights of the uncertified blocks that this replica has signed.
    pub fn get_signed_heights(&self) -> std::ops::RangeInclusive<Height> {
        let signed = self.blocks.iter().take_while(|block| block.own_signature.is_some());
        self.certified_height + 1..=self.certified_height + signed.count() as u64
    }

    pub fn get_uncertified_block(&self, height: Height) -> Option<&Block> {
        let index = height.checked_sub(self.certified_height + 1)? as usize;
        Some(&self.blocks.get(index)?.executed.block)
    }

    fn get_block_mut(&mut self, height: Height) -> Option<&mut UncertifiedBlock> {
        self.blocks.get_mut(height.checked_sub(self.certified_height + 1)? as usize)
    }

    /// Signs the blocks up to `max_height` that have become durable, and retransmits during a stall.
    pub fn sign_headers(&mut self, context: &mut Context, max_height: Height) {
        while let Some(oldest) =
            self.unsigned.first_entry().filter(|oldest| context.is_synced(oldest.get().0))
            && *oldest.key() <= max_height
        {
            let (height, (_, digest)) = oldest.remove_entry();
            let signature = HeightSignature {
                height,
                digest,
                signature: context.keyring.signer.sign_digest(&digest),
            };
            if let Some(block) = self.get_block_mut(height) {
                block.own_signature = Some(signature);
            }
            self.add_signature(context.keyring.own_id.into(), signature);
            context.send_message(Recipients::AllPeers, PeerMessage::HeaderSignature(signature));
        }
        if !self.blocks.is_empty()
            && context.now
                >= self.sent_at
                    + 250 * MILLISECOND
                    + 2 * context.environment.get_quorum_round_trip()
        {
            self.sent_at = context.now;
            self.resend_signatures(context, &Recipients::AllPeers);
        }
    }

    pub fn resend_signatures(&self, context: &mut Context, to: &Recipients) {
        for signature in
            self.blocks.iter().filter_map(|block| block.own_signature).take(RESEND_COUNT)
        {
            context.send_message(to.clone(), PeerMessage::HeaderSignature(signature));
        }
    }

    /// Returns the next block if it has a certificate, with the requests that it refused.
    pub fn take_certified_block(
        &mut self,
        context: &Context,
    ) -> Option<(CertifiedBlock, Vec<(Digest, Refusal)>)> {
        let height = self.certified_height + 1;
        let oldest = self.blocks.front_mut()?;
        let certificate = match oldest.certificate.take() {
            Some(certificate) => certificate,
            None => BlockCertificate {
                signatures: self.collectors.get_mut(&height)?.create_set(
                    context.get_epoch_committee(oldest.executed.block.header.epoch),
                    oldest.executed.header_digest,
                )?,
                header: oldest.executed.block.header.clone(),
            },
        };
        let ExecutedBlock { block, tree, refusals, .. } = self.blocks.pop_front()?.executed;
        self.collectors.remove(&height);
        self.certified_height = height;
        (self.certified_at, self.sent_at) = (context.now, context.now);
        Some((CertifiedBlock { block, tree, certificate }, refusals))
    }
}
