//! Replays the exported entries in order, and indexes them by position.

use std::hash::{DefaultHasher, Hasher};
use std::sync::mpsc::Receiver;

use rayon::prelude::*;
use wulan_types::{
    Entry, EntryPosition, Genesis, Height, MerkleTree, Operation, Outcome, RequestId, encode_into,
};

use super::commitments::CommitmentModel;
use super::model::LedgerModel;
use super::{ViolationKind, Violations};
use crate::feed_digest::FeedDigest;
use crate::records::{BlockRecord, get_digest_prefix};

/// Blocks are hashed in parallel in chunks of about this many entries.
const CHUNK_ENTRY_COUNT: usize = 100_000;

/// Eight bytes that stand for an entry, so that tens of millions fit in memory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Fingerprint {
    pub request: u32,
    pub outcome: u32,
}

impl Fingerprint {
    pub fn new(
        id: RequestId,
        digest_prefix: u64,
        operation: &Operation,
        outcome: Outcome,
        buffer: &mut Vec<u8>,
    ) -> Self {
        let mut hasher = DefaultHasher::new();
        buffer.clear();
        encode_into(buffer, &(id, digest_prefix, operation));
        hasher.write(buffer);
        let request = hasher.finish() as u32;
        buffer.clear();
        encode_into(buffer, &outcome);
        hasher.write(buffer);
        Self { request, outcome: hasher.finish() as u32 }
    }
}

pub(super) struct Replay<'a> {
    genesis: &'a Genesis,
    needs_index: bool,
    /// One element for each replayed block, from height 1.
    fingerprints: Vec<Vec<Fingerprint>>,
    pub feeds: Vec<FeedDigest>,
}

/// Yields heights 1, 2, … for as long as any queue has the next one.
fn merge_queues(queues: Vec<Receiver<BlockRecord>>) -> impl Iterator<Item = BlockRecord> {
    let mut queues: Vec<_> = queues.into_iter().map(|queue| queue.into_iter().peekable()).collect();
    (1..).map_while(move |height| {
        let mut found = None;
        for queue in &mut queues {
            while queue.next_if(|block| block.header.height < height).is_some() {}
            found = found.or(queue.next_if(|block| block.header.height == height));
        }
        found
    })
}

fn get_entries(block: &BlockRecord) -> &[Entry] {
    block.entries.as_deref().unwrap_or_default()
}

impl<'a> Replay<'a> {
    pub fn new(genesis: &'a Genesis, needs_index: bool) -> Self {
        Self { genesis, needs_index, fingerprints: Vec::new(), feeds: Vec::new() }
    }

    pub fn get_height(&self) -> Height {
        self.fingerprints.len() as Height
    }

    /// Returns the entry at `position`, if it was replayed.
    pub fn get_fingerprint(&self, position: EntryPosition) -> Option<Fingerprint> {
        let block = self.fingerprints.get(position.height.checked_sub(1)? as usize)?;
        block.get(position.index as usize).copied()
    }

    /// Replays the blocks of all exporting replicas, each height once.
    pub fn replay_blocks(
        &mut self,
        queues: Vec<Receiver<BlockRecord>>,
        violations: &mut Violations,
    ) {
        let mut blocks = merge_queues(queues).peekable();
        let mut model = LedgerModel::new(self.genesis);
        let mut commitments = CommitmentModel::new(self.genesis.members.len());
        while blocks.peek().is_some() {
            let mut chunk = Vec::new();
            let mut entry_count = 0;
            while let Some(block) = blocks.next_if(|_| entry_count < CHUNK_ENTRY_COUNT) {
                entry_count += 1 + get_entries(&block).len();
                chunk.push(block);
            }
            let hash_blocks =
                || chunk.par_iter().map(|block| self.hash_block(block)).collect::<Vec<_>>();
            let list_wrong_summaries = || {
                let is_wrong =
                    |block: &&BlockRecord| !commitments.check_block(block, get_entries(block));
                Vec::from_iter(chunk.iter().filter(is_wrong).map(|block| block.header.height))
            };
            let ((hashed_blocks, wrong_heights), ()) = rayon::join(
                || rayon::join(hash_blocks, list_wrong_summaries),
                || chunk.iter().for_each(|block| execute_block(&mut model, block, violations)),
            );
            for block in &chunk {
                super::feeds::add_block(&mut self.feeds, &block.header, get_entries(block));
            }
            for height in wrong_heights {
                violations.add_violation(ViolationKind::InvalidBlock, || {
                    format!("the summary_digest of block {height} does not match its history")
                });
            }
            for (matches_header, fingerprints) in hashed_blocks {
                self.fingerprints.push(fingerprints);
                if !matches_header {
                    violations.add_violation(ViolationKind::InvalidBlock, || {
                        format!(
                            "the entries of block {} do not match its header",
                            self.get_height()
                        )
                    });
                }
            }
            // Freeing the entries would otherwise delay the model, which is the serial part.
            rayon::spawn(move || drop(chunk));
        }
        model.check_executions(violations);
    }

    fn hash_block(&self, block: &BlockRecord) -> (bool, Vec<Fingerprint>) {
        let entries = get_entries(block);
        let matches_header = entries.len() == block.header.entry_count as usize
            && MerkleTree::new(entries).get_root() == block.header.entries_root;
        let mut buffer = Vec::new();
        let indexed_entries = if self.needs_index { entries } else { &[] };
        let fingerprints = indexed_entries.iter().map(|entry| {
            let digest_prefix = get_digest_prefix(&entry.request_digest);
            let operation = entry.operation.get_signed_operation();
            Fingerprint::new(entry.id, digest_prefix, &operation, entry.outcome, &mut buffer)
        });
        (matches_header, fingerprints.collect())
    }
}

fn execute_block(model: &mut LedgerModel, block: &BlockRecord, violations: &mut Violations) {
    let height = block.header.height;
    model.start_block(&block.header, block.decision.get_record());
    let is_closing =
        |entry: &&Entry| entry.get_alert().is_some() || entry.get_closed_date().is_some();
    let entries = get_entries(block);
    let (entries, closing_entries) =
        entries.split_at(entries.len() - entries.iter().rev().take_while(is_closing).count());
    for (index, entry) in entries.iter().enumerate() {
        let position = EntryPosition { height, index: index as u32 };
        if let Err(problem) = model.replay_entry(block.header.ledger_time, position, entry) {
            violations.add_violation(ViolationKind::WrongOutcome, || {
                format!("entry {index} of block {height} is {:?}, and {problem}", entry.operation)
            });
        }
    }
    if let Some(net_positions) = &block.net_positions {
        model.check_net_positions(height, net_positions, violations);
    }
    if let Err(problem) = model.finish_block(closing_entries) {
        violations
            .add_violation(ViolationKind::WrongOutcome, || format!("block {height} {problem}"));
    }
}
