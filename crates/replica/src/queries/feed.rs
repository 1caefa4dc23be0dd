//! Reads the pages of a bank's feed with their proofs, and the proofs of blocks.

use std::sync::Arc;

use foldhash::HashSet;
use wulan_storage::history::{HistoryReader, IndexKey, ReadError};
use wulan_types::{
    BankId, Block, BlockProof, CertifiedBlock, CertifiedSummary, Committee, FeedPage,
    FeedPageBuilder, FeedQuery, Height, Keyring,
};

use super::timed_history::TimedHistory;
use crate::history::recent::RecentBlocks;
use crate::transfer::MissingPayload;

/// A page ends after this much work, which is about 20 ms. Decoding one entry costs 1.
const MAX_PAGE_COST: usize = 200_000;
/// The resolutions of one block may name thousands of earlier ones, which are read only up to this.
const MAX_RESERVATION_COST: usize = 4 * MAX_PAGE_COST;
const BLOCK_READ_COST: usize = 150;
/// Finding a block's remittances may read all its requests.
const REQUEST_READ_COST: usize = 1;
const INDEX_SEARCH_COST: usize = MAX_PAGE_COST / 64;

pub(crate) struct FeedRead {
    pub query: FeedQuery,
    /// The latest certified block. It has commitments for the query's `start`.
    pub latest: Arc<CertifiedBlock>,
    /// Consecutive blocks from the query's `start` on. If there are any, the page has no other.
    pub recent_blocks: Vec<Arc<CertifiedBlock>>,
    pub recent_payloads: RecentBlocks,
    /// Whether the page may state that no row follows.
    pub is_current: bool,
}

/// Returns `None` if `latest` does not cover `height`.
fn read_block_proof(
    history: &dyn HistoryReader,
    committee: &Committee,
    height: Height,
    latest: CertifiedSummary,
) -> Result<Option<BlockProof>, ReadError> {
    let read_block = |height| Ok(history.read_block(height)?.0);
    BlockProof::create(&committee.cluster_id, height, latest, read_block)
}

/// Like [`read_block_proof`]. If the path needs a block of a gap, it instead leads to the block below
/// that gap, unless retired keys could have forged that one.
pub(super) fn find_block_proof(
    history: &dyn HistoryReader,
    committee: &Committee,
    height: Height,
    mut anchor: CertifiedSummary,
) -> Result<Option<BlockProof>, ReadError> {
    let is_gap =
        |error: &ReadError| matches!(error, ReadError::Missing { .. } | ReadError::Pruned { .. });
    loop {
        let mut gap_height = height;
        let result = BlockProof::create(&committee.cluster_id, height, anchor, |height| {
            gap_height = height;
            Ok(history.read_block(height)?.0)
        });
        if gap_height == height || !result.as_ref().is_err_and(is_gap) {
            return result;
        }
        let mut stored_height = height;
        while stored_height + 1 < gap_height {
            let middle_height = stored_height.midpoint(gap_height);
            match history.read_block_only(middle_height) {
                Ok(_) => stored_height = middle_height,
                Err(error) if is_gap(&error) => gap_height = middle_height,
                Err(error) => return Err(error),
            }
        }
        let (block, certificate) = history.read_block(stored_height)?;
        match CertifiedSummary::new(&block, certificate) {
            Some(summary) if summary.certificate.is_unforgeable(committee) => anchor = summary,
            _ => return result,
        }
    }
}

fn lacks_bank(block: &Block, bank: BankId) -> bool {
    block.commitments.as_ref().is_some_and(|own| own.heads.len() <= usize::from(bank))
}

/// A page that covers the blocks below `next_height`.
struct PageDraft<'a> {
    read: &'a FeedRead,
    history: &'a TimedHistory<'a>,
    keyring: &'a Keyring,
    builder: FeedPageBuilder,
    next_height: Height,
    cost: usize,
    missing_payloads: Vec<MissingPayload>,
}

impl FeedRead {
    /// Returns the page, and the remittances of it that other replicas have. Returns `None` while
    /// the store has no block with commitments.
    pub(super) fn read_page(
        &self,
        history: &TimedHistory,
        keyring: &Keyring,
    ) -> Result<Option<(FeedPage, Vec<MissingPayload>)>, ReadError> {
        let (start_height, latest_height) =
            (self.query.get_start().height, self.latest.block.header.height);
        let mut draft = PageDraft {
            read: self,
            history,
            keyring,
            builder: FeedPageBuilder::new(self.query),
            next_height: start_height,
            cost: 0,
            missing_payloads: Vec::new(),
        };
        let recent_anchor = (self.recent_blocks.iter().find(|own| !draft.append_block(&own.block)))
            .or(self.recent_blocks.last())
            .or((start_height > latest_height).then_some(&self.latest));
        let (mut anchor, mut certificate) = match recent_anchor {
            Some(anchor) => (anchor.block.clone(), anchor.certificate.clone()),
            None => {
                let last_height = latest_height.min(*history.get_heights().end());
                let result =
                    draft.append_stored_blocks(last_height.min(self.query.get_last_height()));
                // A page ends before a gap, and the next one reports it.
                if draft.next_height == start_height {
                    result?;
                }
                history.read_block(last_height.min(draft.next_height - 1))?
            }
        };
        // The page then extends to the block that adds the bank. The reader drops what exceeds its range.
        if lacks_bank(&anchor, self.query.bank)
            && let Some(height) = self.find_first_block(history, anchor.header.height)?
        {
            (anchor, certificate) = history.read_block(height)?;
            draft.append_block(&anchor);
        }
        let Some(mut page) = draft.builder.finish_page(&anchor, certificate) else {
            return Ok(None);
        };
        if !page.anchor.certificate.is_unforgeable(&keyring.committee)
            && let Some(latest) =
                CertifiedSummary::new(&self.latest.block, self.latest.certificate.clone())
        {
            let height = anchor.header.height;
            page.anchor_proof = match read_block_proof(history, &keyring.committee, height, latest)
            {
                // No proof crosses a gap.
                Err(_) if self.query.accepts_unproven_page() => None,
                result => result?,
            };
        }
        page.is_complete = self.is_current && page.get_end().height > latest_height;
        Ok(Some((page, draft.missing_payloads)))
    }

    /// Returns the first stored block that has the bank, which the block at `low_height` lacks.
    fn find_first_block(
        &self,
        history: &dyn HistoryReader,
        mut low_height: Height,
    ) -> Result<Option<Height>, ReadError> {
        let last_height = self.latest.block.header.height.min(*history.get_heights().end());
        let mut high_height = last_height + 1;
        while low_height + 1 < high_height {
            let height = low_height.midpoint(high_height);
            match lacks_bank(&*history.read_block_only(height)?, self.query.bank) {
                true => low_height = height,
                false => high_height = height,
            }
        }
        Ok((high_height <= last_height).then_some(high_height))
    }
}

impl PageDraft<'_> {
    fn has_time(&self) -> bool {
        self.cost < MAX_PAGE_COST && !self.history.is_archive_time_over()
    }

    fn append_stored_blocks(&mut self, last_height: Height) -> Result<(), ReadError> {
        let key = IndexKey::Bank(self.read.query.bank);
        while self.next_height <= last_height && self.has_time() {
            let matches = self.history.find_blocks(&key, self.next_height..=last_height)?;
            self.cost += INDEX_SEARCH_COST;
            for height in matches.heights {
                self.next_height = height;
                if !self.append_block(&*self.history.read_block_only(height)?) {
                    return Ok(());
                }
            }
            self.next_height = matches.next_height;
        }
        Ok(())
    }

    /// Returns whether the page may take another block.
    fn append_block(&mut self, block: &Block) -> bool {
        let (height, payloads) = (block.header.height, &self.read.recent_payloads);
        let mut partial_batches = Vec::new();
        let rows = self.builder.append_block(block, |request_height, search| {
            // The reader asks for the receipts of rows without a remittance, and so gets any error.
            if payloads.find_remittances(request_height, search) {
                let cached = (!search.is_complete())
                    .then(|| self.history.read_encoded_requests(request_height));
                let cached = cached.and_then(Result::ok).unwrap_or_default();
                cached.iter().for_each(|request| _ = search.add_encoded_request(request));
            } else if request_height == height {
                _ = self.history.find_remittances(block, self.keyring.own_id, search);
            } else if self.cost < MAX_RESERVATION_COST
                && !self.history.is_archive_time_over()
                && let Ok((earlier, _)) = self.history.read_block(request_height)
            {
                self.cost += BLOCK_READ_COST + (1 + REQUEST_READ_COST) * earlier.entries.len();
                _ = self.history.find_remittances(&earlier, self.keyring.own_id, search);
            }
            partial_batches.extend(search.partial_batches.drain(..).map(|id| (request_height, id)));
        });
        let rows =
            rows.iter().filter(|row| row.remittance.is_none() && !partial_batches.is_empty());
        let mut digests: HashSet<_> = rows.map(|row| row.entry.request_digest).collect();
        while let Some((height, id)) = partial_batches.pop().filter(|_| !digests.is_empty()) {
            let batch = (payloads.find_share(height, &id)).or_else(|| {
                self.history.read_batch(height, &id).ok().filter(|own| !own.is_compact())
            });
            self.missing_payloads.extend(batch.and_then(|batch| {
                MissingPayload::for_requests(height, &batch, |digest| digests.remove(digest))
            }));
        }
        let entry_cost = 1 + usize::from(self.read.query.with_remittances) * REQUEST_READ_COST;
        self.next_height = height + 1;
        self.cost += BLOCK_READ_COST + entry_cost * block.entries.len();
        !self.builder.is_full() && self.has_time()
    }
}

#[cfg(test)]
mod tests;
