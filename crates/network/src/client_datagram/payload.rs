//! The payloads of transport messages.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    BlockCertificate, CertifiedBlock, Digest, Entry, EntryProof, Outcome, Receipt, Request,
    ServerMessage, encode_into,
};

/// The first byte of a terminal's poll. Any other payload of a terminal is a request.
pub(super) const POLL_TAG: u8 = 0xff;

/// Names a request among the few that one session has pending.
pub(super) type DigestPrefix = [u8; 8];

pub(super) fn get_prefix(digest: &Digest) -> DigestPrefix {
    std::array::from_fn(|index| digest.0[index])
}

/// A payload of a replica. Padding may follow it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum ReplicaPayload {
    Message(ServerMessage),
    Receipt(Box<CompactReceipt>),
    PollAnswer { poll_nonce: u32, pending: Vec<DigestPrefix> },
}

/// A receipt without the fields of its request, so that its size does not depend on the operation.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct CompactReceipt {
    pub prefix: DigestPrefix,
    outcome: Outcome,
    index: u32,
    path: Vec<Digest>,
    certificate: BlockCertificate,
}

/// Appends the [`ReplicaPayload::Receipt`] of entry `index`, without a copy of the entry or the certificate.
pub(super) fn encode_receipt(
    bytes: &mut Vec<u8>,
    block: &CertifiedBlock,
    index: u32,
) -> Option<()> {
    const RECEIPT_TAG: u8 = 1;
    let entry = block.block.entries.get(index as usize)?;
    let (prefix, path) = (get_prefix(&entry.request_digest), block.tree.create_path(index));
    encode_into(bytes, &(RECEIPT_TAG, prefix, entry.outcome, index, path, &block.certificate));
    Some(())
}

impl CompactReceipt {
    pub fn expand_receipt(self, request: &Request) -> ServerMessage {
        let entry = Entry::new(request, self.outcome);
        let proof = EntryProof { entry, index: self.index, path: self.path };
        ServerMessage::Receipt(Receipt::new(proof, self.certificate).into())
    }
}
