//! Reads the receipts and remittances of a bank's debits and credits.

use std::collections::BTreeSet;

use wulan_types::{
    BlockReceipts, CertifiedBlock, Entry, EntryPosition, MAX_PAGE_ROWS, MAX_SERVER_MESSAGE_BYTES,
    Refusal, Remittance, ReplicaId, Store, encode,
};

use super::ReadKind;
use crate::gateway::GatewayInputs;

/// An answer ends after the block that reaches this many entries. Reading a block hashes all its
/// entries and requests, so the limit bounds the time of one query.
const MAX_READ_ENTRIES: usize = 32 * 1024;
/// Bounds the certificates in an answer.
const MAX_ANSWER_BLOCKS: usize = 128;
/// An answer ends after the receipt that reaches this size, which leaves room for that receipt
/// and for the certificates.
const MAX_PROOF_BYTES: usize = MAX_SERVER_MESSAGE_BYTES / 4;

/// Returns whether `entry` debited or credited an account of `bank`.
pub(super) fn is_party(entry: &Entry, bank: ReplicaId) -> bool {
    entry.get_moved_accounts().any(|account| account.bank == bank)
}

pub(super) fn plan_receipts(
    inputs: &GatewayInputs,
    bank: ReplicaId,
    positions: &[EntryPosition],
) -> Result<ReadKind, Refusal> {
    if !(1..=MAX_PAGE_ROWS as usize).contains(&positions.len()) {
        return Err(Refusal::Malformed);
    }
    let is_certified = |position: &EntryPosition| position.height <= inputs.certified_height;
    let positions: BTreeSet<_> = positions.iter().copied().filter(is_certified).collect();
    if positions.is_empty() {
        return Err(Refusal::Undecided);
    }
    Ok(ReadKind::Receipts { bank, positions: positions.into_iter().collect() })
}

/// Returns at least one of the receipts at `positions`, which are sorted and certified. It omits
/// those whose block or request this replica does not hold, and those beyond the limits.
pub(super) fn read_receipts(
    store: &dyn Store,
    bank: ReplicaId,
    positions: &[EntryPosition],
) -> Result<Vec<BlockReceipts>, Refusal> {
    let (mut answer, mut entry_count, mut byte_count) = (Vec::new(), 0, 0);
    for group in positions.chunk_by(|left, right| left.height == right.height) {
        let is_full = entry_count >= MAX_READ_ENTRIES || byte_count >= MAX_PROOF_BYTES;
        if is_full || answer.len() == MAX_ANSWER_BLOCKS {
            break;
        }
        let Some((block, certificate)) = store.read_block(group[0].height) else { continue };
        let get_digest = |position: &EntryPosition| {
            let entry = block.entries.get(position.index as usize);
            entry.filter(|entry| is_party(entry, bank)).map(|entry| entry.request_digest)
        };
        let digests: Option<Vec<_>> = group.iter().map(get_digest).collect();
        let digests = digests.ok_or(Refusal::NotAuthorized)?;
        entry_count += block.entries.len();
        let requests = store.read_requests(&block, &digests);
        let (block, mut proofs) = (CertifiedBlock::new(block, certificate), Vec::new());
        for (position, request) in group.iter().zip(requests) {
            if byte_count < MAX_PROOF_BYTES
                && let Some((proof, request)) = block.create_proof(position.index).zip(request)
            {
                let item = (proof, Remittance(request.get_remittance().to_vec()));
                byte_count += encode(&item).len();
                proofs.push(item);
            }
        }
        if !proofs.is_empty() {
            answer.push(BlockReceipts { certificate: block.certificate, proofs });
        }
    }
    if answer.is_empty() { Err(Refusal::TooOld) } else { Ok(answer) }
}
