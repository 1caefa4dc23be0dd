//! Header signatures that travel with the votes, encrypted so that only a commit reveals them.
//!
//! `docs/early-receipts.md` has the construction and its safety argument.

mod inbox;
mod keys;
mod mask;
mod message;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use wulan_types::{
    Author, Block, Committee, Digest, EpochConfiguration, Height, IntervalLimit, Keyring,
    MILLISECOND, Micros, ProtocolKind, ReplicaId, Threshold, Vote, VoteKind, get_fault_bound,
};

use self::inbox::{Inbox, MAX_CHAIN_LENGTH};
use self::keys::{TokenKeys, TokenSubject};
use self::mask::{SlotSecret, TokenCode, encrypt_signature};
use self::message::get_cut_tag;
pub use self::message::{EarlyReceiptMessage, MaskedSignature, VoteTokens};
use crate::HeightSignature;

/// How often a peer may cause a key agreement.
const KEY_INTERVAL: Micros = 100 * MILLISECOND;

/// Any f + 1 signatures suffice, and the spare signers replace slow or crashed ones.
fn count_signers(replica_count: usize) -> usize {
    Threshold::ExecutionResult.get_size(replica_count) + get_fault_bound(replica_count) / 2
}

/// Lists the members that send masked signatures in an epoch. The order of the trusted members
/// changes in every epoch, but only a signer of both epochs can mask a chain that spans them.
pub(crate) fn list_signers(configuration: &EpochConfiguration) -> Vec<ReplicaId> {
    if !configuration.uses_early_receipts() {
        return Vec::new();
    }
    let mut members = configuration.leader_order.clone();
    let count = count_signers(members.len());
    let candidate_count = match configuration.protocol {
        // Its passive members cast no vote.
        ProtocolKind::CheapBft => Threshold::Commit.get_size(members.len()),
        ProtocolKind::Pbft
        | ProtocolKind::Zyzzyva
        | ProtocolKind::Sbft
        | ProtocolKind::Prime
        | ProtocolKind::HotStuff2
        | ProtocolKind::Leaderless => configuration.trusted_count.into(),
    };
    members.truncate(count.max(candidate_count));
    members.sort_unstable();
    members.truncate(count);
    members
}

/// A tentative block that this replica has masked.
struct MaskedBlock {
    height: Height,
    parent: Digest,
    secret: SlotSecret,
}

pub(crate) struct EarlyReceipts {
    own_id: ReplicaId,
    keys: TokenKeys,
    key_limits: Vec<IntervalLimit>,
    code: TokenCode,
    inbox: Inbox,
    /// By header digest.
    masked_blocks: BTreeMap<Digest, MaskedBlock>,
}

impl EarlyReceipts {
    pub fn new(own_id: ReplicaId, replica_count: usize, secret: &[u8; 32]) -> Self {
        Self {
            own_id,
            keys: TokenKeys::new(own_id, replica_count, secret),
            key_limits: vec![IntervalLimit::default(); replica_count],
            code: TokenCode::new(replica_count),
            inbox: Inbox::new(replica_count),
            masked_blocks: BTreeMap::new(),
        }
    }

    pub fn create_key_message(&self) -> EarlyReceiptMessage {
        EarlyReceiptMessage::Key(self.keys.public_key)
    }

    pub fn handle_message(&mut self, now: Micros, author: Author, message: EarlyReceiptMessage) {
        let signer_count = count_signers(self.key_limits.len());
        match message {
            EarlyReceiptMessage::Key(key) => {
                if !self.keys.has_peer_key(author, &key)
                    && self.key_limits[usize::from(author.member)].try_pass(now, KEY_INTERVAL)
                {
                    self.keys.set_peer_key(author, key);
                }
            }
            EarlyReceiptMessage::Tokens(vote) if vote.tokens.len() == signer_count => {
                self.inbox.add_tokens(author.member, vote)
            }
            EarlyReceiptMessage::Signature(signature)
                if self.code.is_well_formed(&signature.mask) =>
            {
                self.inbox.add_mask(author.member, signature)
            }
            EarlyReceiptMessage::Tokens(_) | EarlyReceiptMessage::Signature(_) => {}
        }
    }

    /// Returns the tokens of the own `vote`. They promise what it does, so they need the same sync.
    pub fn create_tokens(
        &mut self,
        committee: &Committee,
        configuration: &EpochConfiguration,
        vote: &Vote,
    ) -> Option<EarlyReceiptMessage> {
        let signers = list_signers(configuration);
        if vote.view > 0 || signers.is_empty() {
            return None;
        }
        let Vote { epoch, slot, digest: cut_digest, .. } = *vote;
        let is_commit = vote.kind == VoteKind::Commit;
        let subject = TokenSubject { epoch, slot, is_commit, cut_digest };
        let tokens = self.keys.compute_own_tokens(committee, &signers, subject);
        let tokens =
            VoteTokens { epoch, slot, is_commit, cut_tag: get_cut_tag(&cut_digest), tokens };
        self.inbox.add_tokens(self.own_id, tokens.clone());
        Some(EarlyReceiptMessage::Tokens(tokens))
    }

    /// Returns the masked signature of the tentative `block`, if each of its ancestors above the
    /// `committed` block has a mask. `configuration` and `keyring` are those of its epoch.
    pub fn mask_signature(
        &mut self,
        keyring: &Keyring,
        configuration: &EpochConfiguration,
        (block, header_digest): (&Block, Digest),
        committed: (Height, Digest),
    ) -> Option<EarlyReceiptMessage> {
        // The certificate of a key change also proves that a correct member can serve its blocks.
        if block.decision.get_key_change().is_some() {
            return None;
        }
        let header = &block.header;
        let compute_tokens = |is_commit| {
            let subject = TokenSubject {
                epoch: header.epoch,
                slot: header.slot,
                is_commit,
                cut_digest: header.cut_digest,
            };
            self.keys.compute_expected_tokens(&keyring.committee, subject)
        };
        let has_fast_path = wulan_consensus::has_fast_path(configuration.protocol);
        let prepare_tokens = has_fast_path.then(|| compute_tokens(false));
        let (mask, secret) =
            self.code.create_mask(&compute_tokens(true), prepare_tokens.as_deref());
        self.masked_blocks.retain(|_, block| block.height > committed.0);
        let masked = MaskedBlock { height: header.height, parent: header.parent, secret };
        self.masked_blocks.insert(header_digest, masked);
        let (mut secrets, mut digest) = (Vec::new(), header_digest);
        while digest != committed.1 {
            let ancestor = self.masked_blocks.get(&digest)?;
            secrets.push(ancestor.secret);
            digest = ancestor.parent;
        }
        (secrets.len() as u64 <= MAX_CHAIN_LENGTH).then(|| {
            let signature = keyring.signer.sign_digest(&header_digest);
            let ciphertext = encrypt_signature(&header_digest, &secrets, &signature);
            EarlyReceiptMessage::Signature(MaskedSignature {
                height: header.height,
                chain_length: secrets.len() as u8,
                mask,
                ciphertext,
            })
        })
    }

    pub fn handle_committed(
        &mut self,
        configuration: &EpochConfiguration,
        block: &Block,
        header_digest: Digest,
    ) {
        self.inbox.add_block(block.header.clone(), header_digest, list_signers(configuration));
    }

    /// Returns up to f + 1 signatures on the committed block `height` that the tokens have newly unmasked.
    pub fn take_signatures(&mut self, height: Height) -> Vec<(ReplicaId, HeightSignature)> {
        self.inbox.take_signatures(&self.code, height)
    }
}
