//! Reads the pages of a bank's feed with their proofs, and the proofs of blocks.

use wulan_storage::history::{HistoryReader, IndexKey, ReadError};
use wulan_types::{
    Block, BlockProof, CertifiedSummary, Committee, Digest, FeedPageBuilder, FeedQuery, Height,
    QueryAnswer, Remittance, Request,
};

/// A page ends after this much work, which is about 20 ms. Decoding one entry costs 1.
const MAX_PAGE_COST: usize = 200_000;
const BLOCK_READ_COST: usize = 150;
/// Reading a block's remittances hashes all its requests.
const REQUEST_READ_COST: usize = 5;
const INDEX_SEARCH_COST: usize = MAX_PAGE_COST / 64;

pub(crate) struct FeedRead {
    pub query: FeedQuery,
    /// The latest certified block. It has commitments for the query's `start`.
    pub latest: CertifiedSummary,
    /// Whether the page may state that no row follows.
    pub is_current: bool,
}

/// Returns `None` if `latest` does not cover `height`.
pub(super) fn read_block_proof(
    history: &dyn HistoryReader,
    committee: &Committee,
    height: Height,
    latest: CertifiedSummary,
) -> Result<Option<BlockProof>, ReadError> {
    let read_block = |height| Ok(history.read_block(height)?.0);
    BlockProof::create(&committee.cluster_id, height, latest, read_block)
}

/// The reader gets the absent ones with a `Receipts` query, which asks the other replicas.
fn read_remittances(
    history: &dyn HistoryReader,
    block: &Block,
    digests: &[Digest],
) -> Vec<Option<Remittance>> {
    let get_remittance = |request: Request| Remittance(request.get_remittance().to_vec());
    let requests = history.read_requests(block, digests).unwrap_or_default();
    requests.into_iter().map(|request| request.map(get_remittance)).collect()
}

impl FeedRead {
    /// Returns `None` while the store has no block with commitments.
    pub(super) fn read_page(
        self,
        history: &dyn HistoryReader,
        committee: &Committee,
    ) -> Result<Option<QueryAnswer>, ReadError> {
        let last_height = self.latest.get_height().min(*history.get_heights().end());
        let start_height = self.query.get_start().height;
        let (mut builder, mut next_height) = (FeedPageBuilder::new(self.query), start_height);
        let result = self.append_blocks(history, &mut builder, &mut next_height, last_height);
        // A page ends before a gap, and the next one reports it.
        if next_height == start_height {
            result?;
        }
        let (anchor, certificate) = history.read_block(last_height.min(next_height - 1))?;
        let Some(mut page) = builder.finish_page(&anchor, certificate) else { return Ok(None) };
        if !page.anchor.certificate.is_unforgeable(committee) {
            let height = anchor.header.height;
            page.anchor_proof = read_block_proof(history, committee, height, self.latest.clone())?;
        }
        page.is_complete = self.is_current && page.get_end().height > self.latest.get_height();
        Ok(Some(QueryAnswer::FeedPage(page.into())))
    }

    /// Advances `next_height` past the blocks that `builder` covers.
    fn append_blocks(
        &self,
        history: &dyn HistoryReader,
        builder: &mut FeedPageBuilder,
        next_height: &mut Height,
        last_height: Height,
    ) -> Result<(), ReadError> {
        let (key, mut cost) = (IndexKey::Bank(self.query.bank), 0);
        let entry_cost = 1 + usize::from(self.query.with_remittances) * REQUEST_READ_COST;
        while *next_height <= last_height && cost < MAX_PAGE_COST {
            let matches = history.find_blocks(&key, *next_height..=last_height)?;
            cost += INDEX_SEARCH_COST;
            for height in matches.heights {
                *next_height = height;
                let (block, _) = history.read_block(height)?;
                builder.append_block(&block, |digests| read_remittances(history, &block, digests));
                *next_height += 1;
                cost += BLOCK_READ_COST + entry_cost * block.entries.len();
                if builder.is_full() || cost >= MAX_PAGE_COST {
                    return Ok(());
                }
            }
            *next_height = matches.next_height;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests;
