//! A page of a bank's feed that proves its rows, and that no row is missing.
//!
//! The rows lead from a head that ends at or before the query's `start` to the head in a certified
//! block. So a cursor is a bare position, and any replica or archive continues from it.

mod builder;
mod remittances;
#[cfg(test)]
mod tests;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::builder::FeedPageBuilder;
pub use self::remittances::{EncodedShardRoot, RemittanceSearch};
use crate::commitments::running_hash::hash_groups;
use crate::merkle::hash_leaves;
use crate::{
    BankId, BlockCertificate, BlockProof, CertifiedSummary, Digest, Entry, EntryPosition, FeedHead,
    HeadProof, Height, Micros, Remittance, RowHash, Signable, StatementRow,
};

/// The most rows in one [`FeedPage`].
pub const MAX_FEED_PAGE_ROWS: u32 = 10_000;

/// The `row_limit` that also accepts a page without a proof from a current header. A replica of
/// release 0.5.0 takes it for the maximum, and refuses such a page.
pub const UNPROVEN_ROW_LIMIT: u32 = 1 << 31;

/// Asks for the debits and credits of all accounts of `bank`, from `start` on.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct FeedQuery {
    pub bank: BankId,
    pub start: EntryPosition,
    pub row_limit: u32,
    pub with_remittances: bool,
    /// The last block to cover, so that a reader can ask for several ranges at once.
    pub last_height: Height,
    /// How long the replica may wait for the bank's next row before it answers without one.
    pub max_wait_ms: u16,
}

impl FeedQuery {
    /// Returns the query for a full page without remittances, which does not wait.
    pub fn new(bank: BankId, start: EntryPosition) -> Self {
        let (row_limit, last_height) = (MAX_FEED_PAGE_ROWS, Height::MAX);
        Self { bank, start, row_limit, with_remittances: false, last_height, max_wait_ms: 0 }
    }

    /// Returns `last_height`, or the height of the start if that is later.
    pub fn get_last_height(&self) -> Height {
        self.last_height.max(self.get_start().height)
    }

    /// Returns `start`. Every position at height 0 stands for the start of block 1.
    pub fn get_start(&self) -> EntryPosition {
        self.start.max(EntryPosition { height: 1, index: 0 })
    }

    /// Such a page counts only as far as f + 1 replicas have equal rows.
    pub fn accepts_unproven_page(&self) -> bool {
        self.row_limit == UNPROVEN_ROW_LIMIT
    }

    pub fn get_row_limit(&self) -> usize {
        self.row_limit.clamp(1, MAX_FEED_PAGE_ROWS) as usize
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FeedRow {
    pub index: u32,
    pub entry: Entry,
    /// Present if it was asked for and the replica has obtained it. The page's proof does not cover
    /// it: see [`FeedPage::remove_false_remittances`].
    pub remittance: Option<Remittance>,
    /// That of a version 3 request. It spares the reader the encoding of `remittance` into shards.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard_root: Option<EncodedShardRoot>,
}

impl FeedRow {
    pub fn new(index: u32, entry: Entry) -> Self {
        Self { index, entry, remittance: None, shard_root: None }
    }
}

/// The bank's rows in one block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FeedBlock {
    pub height: Height,
    pub ledger_time: Micros,
    pub rows: Vec<FeedRow>,
}

/// The bank's rows in a block that lie outside the page.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct OmittedRows {
    /// Those between the page and a group boundary.
    pub rows: Vec<RowHash>,
    /// The digests of the groups beyond that boundary.
    pub groups: Vec<Digest>,
}

impl OmittedRows {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && self.groups.is_empty()
    }
}

/// The answer to a [`FeedQuery`].
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct FeedPage {
    /// The bank's head before `blocks`.
    pub previous_head: FeedHead,
    /// The rows of the first block that precede the query's `start`.
    pub leading: OmittedRows,
    pub blocks: Vec<FeedBlock>,
    /// The rows of the last block that did not fit.
    pub trailing: OmittedRows,
    /// The bank's head in `anchor`.
    pub head_proof: HeadProof,
    /// The last block that the page covers.
    pub anchor: CertifiedSummary,
    /// Proves `anchor` from a current header, if its own signers' keys are retired.
    pub anchor_proof: Option<BlockProof>,
    /// The replica's unproved claim that the page reaches the latest block.
    pub is_complete: bool,
}

fn hash_rows<'a>(rows: impl Iterator<Item = (u32, &'a Entry)>) -> Vec<RowHash> {
    let (indexes, entries): (Vec<_>, Vec<_>) = rows.unzip();
    let leaves = indexes.into_iter().zip(hash_leaves(&entries));
    leaves.map(|(index, leaf)| RowHash { index, leaf }).collect()
}

impl FeedPage {
    /// Returns the certificate on which the proof rests.
    pub fn get_certificate(&self) -> &BlockCertificate {
        &self.anchor_proof.as_ref().map_or(&self.anchor, |proof| &proof.anchor).certificate
    }

    /// Returns whether the page has exactly the bank's rows from the `start` of `query` to
    /// [`Self::get_end`]. The caller verifies that current keys have signed [`Self::get_certificate`].
    pub fn verify_rows(&self, cluster_id: &Digest, query: &FeedQuery) -> bool {
        let proves_anchor = |proof: &BlockProof| {
            proof.header_digest == self.anchor.certificate.header.compute_digest(cluster_id)
                && proof.verify_path(cluster_id)
        };
        self.has_bounds(query)
            && self.compute_head_digest() == Some(self.head_proof.head.digest)
            && self.head_proof.verify_head(query.bank, &self.anchor.summary)
            && self.anchor.verify_summary()
            && self.anchor_proof.as_ref().is_none_or(proves_anchor)
    }

    /// Returns whether the listed rows begin at the first one from the `start` of `query` on.
    fn has_bounds(&self, query: &FeedQuery) -> bool {
        let start = query.get_start();
        let begins_at_start = match self.blocks.first() {
            Some(FeedBlock { height, rows, .. }) => {
                let is_early = |index| EntryPosition { height: *height, index } < start;
                rows.first().is_some_and(|row| !is_early(row.index))
                    && (self.leading.rows.last())
                        .map_or(self.leading.is_empty(), |row| is_early(row.index))
            }
            None => {
                self.previous_head == self.head_proof.head
                    && self.leading.is_empty()
                    && self.trailing.is_empty()
            }
        };
        let row_count: usize = self.blocks.iter().map(|block| block.rows.len()).sum();
        begins_at_start && self.previous_head.end <= start && row_count <= query.get_row_limit()
    }

    /// Returns `None` if a block lists no row.
    fn compute_head_digest(&self) -> Option<Digest> {
        let (mut head, no_rows) = (self.previous_head, OmittedRows::default());
        for (number, block) in self.blocks.iter().enumerate() {
            let leading = if number == 0 { &self.leading } else { &no_rows };
            let trailing = if number + 1 == self.blocks.len() { &self.trailing } else { &no_rows };
            let listed_rows = hash_rows(block.rows.iter().map(|row| (row.index, &row.entry)));
            let rows = [&leading.rows[..], &listed_rows, &trailing.rows].concat();
            let mut groups = leading.groups.clone();
            groups.extend(hash_groups(&rows).chain(trailing.groups.iter().copied()));
            let digest = head.compute_next_digest(block.height, block.ledger_time, &groups);
            head = FeedHead { end: block.get_end()?, digest };
        }
        Some(head.digest)
    }

    /// Returns the position before which a verified page omits no row.
    pub fn get_end(&self) -> EntryPosition {
        let partial_block = self.blocks.last().filter(|_| !self.trailing.is_empty());
        let height = self.anchor.get_height().saturating_add(1);
        partial_block.and_then(FeedBlock::get_end).unwrap_or(EntryPosition { height, index: 0 })
    }

    pub fn iterate_rows_mut(&mut self) -> impl Iterator<Item = &mut FeedRow> {
        self.blocks.iter_mut().flat_map(|block| &mut block.rows)
    }

    pub fn into_rows(self) -> impl Iterator<Item = (StatementRow, Option<Remittance>)> {
        self.blocks.into_iter().flat_map(|FeedBlock { height, ledger_time, rows }| {
            rows.into_iter().map(move |FeedRow { index, entry, remittance, .. }| {
                let position = EntryPosition { height, index };
                (StatementRow { position, ledger_time, entry }, remittance)
            })
        })
    }
}

impl FeedBlock {
    fn get_end(&self) -> Option<EntryPosition> {
        Some(EntryPosition { height: self.height, index: self.rows.last()?.index.checked_add(1)? })
    }
}
