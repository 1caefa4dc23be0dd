//! The members' latest tokens and masked signatures, and their decryption.

use std::collections::BTreeMap;

use wulan_types::{BlockHeader, Digest, Epoch, Height, ReplicaId, Slot, Threshold};

use super::mask::{SlotSecret, TokenCode, decrypt_signature};
use super::message::{MaskedSignature, VoteTokens, get_cut_tag};
use crate::HeightSignature;

/// The most blocks that one signature's mask covers.
pub(super) const MAX_CHAIN_LENGTH: u64 = 64;
/// Of each member's masks, and of its tokens. Beyond that the highest are dropped, since no block
/// would ever remove those that a thief has sent for a distant height.
const MAX_STORED_COUNT: usize = 512;

#[derive(Default)]
struct MemberInbox {
    /// By epoch, slot and whether the vote is a commit.
    tokens: BTreeMap<(Epoch, Slot, bool), VoteTokens>,
    masks: BTreeMap<Height, StoredMask>,
}

struct StoredMask {
    signature: MaskedSignature,
    secret: Option<SlotSecret>,
    is_decrypted: bool,
}

struct CommittedBlock {
    header: BlockHeader,
    header_digest: Digest,
    signers: Vec<ReplicaId>,
}

pub(super) struct Inbox {
    members: Vec<MemberInbox>,
    blocks: BTreeMap<Height, CommittedBlock>,
}

fn insert_bounded<Key: Ord, Value>(map: &mut BTreeMap<Key, Value>, key: Key, value: Value) {
    map.entry(key).or_insert(value);
    if map.len() > MAX_STORED_COUNT {
        map.pop_last();
    }
}

impl Inbox {
    pub fn new(replica_count: usize) -> Self {
        let members = (0..replica_count).map(|_| MemberInbox::default()).collect();
        Self { members, blocks: BTreeMap::new() }
    }

    pub fn add_tokens(&mut self, voter: ReplicaId, tokens: VoteTokens) {
        let key = (tokens.epoch, tokens.slot, tokens.is_commit);
        insert_bounded(&mut self.members[usize::from(voter)].tokens, key, tokens);
    }

    pub fn add_mask(&mut self, signer: ReplicaId, signature: MaskedSignature) {
        let (height, mask) =
            (signature.height, StoredMask { signature, secret: None, is_decrypted: false });
        insert_bounded(&mut self.members[usize::from(signer)].masks, height, mask);
    }

    /// Records a committed block, and drops what no later block's mask can cover.
    pub fn add_block(
        &mut self,
        header: BlockHeader,
        header_digest: Digest,
        signers: Vec<ReplicaId>,
    ) {
        let old_heights = ..=header.height.saturating_sub(MAX_CHAIN_LENGTH);
        self.blocks.insert(header.height, CommittedBlock { header, header_digest, signers });
        let Some((_, old)) = self.blocks.extract_if(old_heights, |_, _| true).last() else {
            return;
        };
        for member in &mut self.members {
            member
                .tokens
                .extract_if(..=(old.header.epoch, old.header.slot, true), |_, _| true)
                .for_each(drop);
            member.masks.extract_if(old_heights, |_, _| true).for_each(drop);
        }
    }

    fn recover_secret(
        &mut self,
        code: &TokenCode,
        signer: ReplicaId,
        height: Height,
    ) -> Option<SlotSecret> {
        let mask = self.members[usize::from(signer)].masks.get(&height)?;
        if mask.secret.is_some() {
            return mask.secret;
        }
        let CommittedBlock { header, signers, .. } = self.blocks.get(&height)?;
        let index = signers.iter().position(|&member| member == signer)?;
        let [commit_tokens, prepare_tokens] = [true, false].map(|is_commit| {
            Vec::from_iter(self.members.iter().map(|voter| {
                let vote = voter.tokens.get(&(header.epoch, header.slot, is_commit))?;
                vote.tokens
                    .get(index)
                    .copied()
                    .filter(|_| vote.cut_tag == get_cut_tag(&header.cut_digest))
            }))
        });
        let secret = code.recover_secret(&mask.signature.mask, &commit_tokens, &prepare_tokens);
        self.members[usize::from(signer)].masks.get_mut(&height)?.secret = secret;
        secret
    }

    fn decrypt_mask(
        &mut self,
        code: &TokenCode,
        signer: ReplicaId,
        height: Height,
    ) -> Option<HeightSignature> {
        let mask = self.members[usize::from(signer)]
            .masks
            .get(&height)
            .filter(|mask| !mask.is_decrypted)?;
        let heights = (1..=height).rev().take(mask.signature.chain_length.into());
        let secrets: Option<Vec<_>> =
            heights.map(|height| self.recover_secret(code, signer, height)).collect();
        let (secrets, digest) = (secrets?, self.blocks.get(&height)?.header_digest);
        let mask = self.members[usize::from(signer)].masks.get_mut(&height)?;
        mask.is_decrypted = true;
        let signature = decrypt_signature(&digest, &secrets, mask.signature.ciphertext)?;
        Some(HeightSignature { height, digest, signature })
    }

    /// Returns up to f + 1 signatures on the committed block `height` that the tokens have newly unmasked.
    pub fn take_signatures(
        &mut self,
        code: &TokenCode,
        height: Height,
    ) -> Vec<(ReplicaId, HeightSignature)> {
        let signers =
            self.blocks.get(&height).map(|block| block.signers.clone()).unwrap_or_default();
        let count = Threshold::ExecutionResult.get_size(self.members.len());
        let decrypt = |signer| Some((signer, self.decrypt_mask(code, signer, height)?));
        signers.into_iter().filter_map(decrypt).take(count).collect()
    }
}
