//! The payloads of transport messages.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    BlockCertificate, CertifiedBlock, Digest, Entry, EntryProof, Height, Outcome, Receipt, Request,
    ServerMessage,
};

/// The first byte of a terminal's poll. Any other payload of a terminal is a request.
pub(super) const POLL_TAG: u8 = 0xff;

/// That of [`ReplicaPayload::Receipt`], which a replica encodes without copying the certificate.
pub(super) const RECEIPT_TAG: u8 = 1;

/// Names a request among the few that one session has pending.
pub(super) type DigestPrefix = [u8; 8];

pub(super) fn get_prefix(digest: &Digest) -> DigestPrefix {
    std::array::from_fn(|index| digest.0[index])
}

/// A payload of a replica. Padding may follow it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum ReplicaPayload {
    Message(ServerMessage),
    Receipt(CompactProof, Box<BlockCertificate>),
    PollAnswer {
        poll_nonce: u32,
        pending: Vec<DigestPrefix>,
    },
    /// Precedes a receipt that is too large to include it.
    Certificate(Box<BlockCertificate>),
    /// A receipt with the session's latest certificate, if that has this height.
    ShortReceipt(CompactProof, Height),
}

/// A proof without the fields of its request, so that its size does not depend on the operation.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct CompactProof {
    pub prefix: DigestPrefix,
    outcome: Outcome,
    index: u32,
    path: Vec<Digest>,
}

impl CompactProof {
    pub fn new(block: &CertifiedBlock, index: u32) -> Option<Self> {
        let &Entry { ref request_digest, outcome, .. } = block.block.entries.get(index as usize)?;
        Some(Self {
            prefix: get_prefix(request_digest),
            outcome,
            index,
            path: block.tree.create_path(index),
        })
    }

    pub fn expand_receipt(self, request: &Request, certificate: BlockCertificate) -> ServerMessage {
        let entry = Entry::new(request, self.outcome);
        let proof = EntryProof { entry, index: self.index, path: self.path };
        ServerMessage::Receipt(Receipt::new(proof, certificate).into())
    }
}
