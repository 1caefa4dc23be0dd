//! Reads of certified history, and the queries that follow from them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{
    Batch, BatchId, Block, BlockCertificate, DecodeError, Digest, EntryPosition, Height,
    MAX_PAGE_ROWS, Micros, Page, PageScope, RemittanceSearch, ReplicaId, Request, RequestId,
};

use super::error::ReadError;
use super::segment::IndexKey;
use super::stored_block::StoredBlock;

/// A page ends after this much work, which is about 20 ms. Decoding one entry costs 1.
const MAX_PAGE_COST: usize = 200_000;
const BLOCK_READ_COST: usize = 150;
const INDEX_SEARCH_COST: usize = MAX_PAGE_COST / 64;

/// The result of one search in an index.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct BlockMatches {
    /// Ascending. It has every block with the key below `next_height`, and rarely another one.
    pub heights: Vec<Height>,
    /// Where the search continues. It is above the first searched height.
    pub next_height: Height,
}

/// What the history proves about a request id.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RequestSearch {
    Executed(EntryPosition),
    /// The history covers the whole interval and holds no execution.
    Absent,
    /// No block after the interval is stored yet.
    NotIndexed,
}

fn get_block_start(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

/// A source of certified blocks. Calls may block on I/O, so a replica makes them only in jobs.
pub trait HistoryReader: Send + Sync {
    /// Returns the heights from the watermark to the latest certified block.
    fn get_heights(&self) -> RangeInclusive<Height>;

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError>;

    /// Reads the most complete stored form of a batch that block `height` executed.
    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError>;

    /// Reads the whole requests of block `height` that are stored apart from their batches.
    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError>;

    /// Reads the digests of the headers, without their blocks.
    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError>;

    /// Returns the height and the ledger time of the first stored block at or above `height`.
    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError>;

    /// Searches a prefix of the non-empty `heights`, with bounded work. It stops before a gap, and
    /// fails only if the first height is in one.
    fn find_blocks(
        &self,
        key: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError>;

    /// Like [`Self::read_block`], but need not read the certificate, which lies in another file.
    fn read_block_only(&self, height: Height) -> Result<Arc<Block>, ReadError> {
        Ok(self.read_block(height)?.0)
    }

    /// Like [`Self::read_batch`], but need not decode the batch, which hashes all its requests.
    fn read_encoded_batch(&self, height: Height, id: &BatchId) -> Result<Bytes, ReadError> {
        Ok(self.read_batch(height, id)?.get_bytes().clone())
    }

    /// Like [`Self::read_single_requests`], but need not decode them.
    fn read_encoded_requests(&self, height: Height) -> Result<Vec<Bytes>, ReadError> {
        Ok(self.read_single_requests(height)?.iter().map(|own| own.get_bytes().clone()).collect())
    }

    /// Passes the stored requests of `block` to `search` until that is complete, first those of
    /// `own_lane`, which are whole. Fails if an unreadable part may have a missing remittance.
    fn find_remittances(
        &self,
        block: &Block,
        own_lane: ReplicaId,
        search: &mut RemittanceSearch,
    ) -> Result<(), ReadError> {
        let height = block.header.height;
        let convert_error = |DecodeError(cause)| ReadError::Damaged { height, cause };
        let mut result = self.read_encoded_requests(height).and_then(|requests| {
            requests
                .iter()
                .try_for_each(|own| search.add_encoded_request(own))
                .map_err(convert_error)
        });
        let mut ids = Vec::from_iter(&block.batches);
        ids.sort_by_key(|id| id.lane == own_lane);
        while let Some(id) = ids.pop().filter(|_| !search.is_complete()) {
            let bytes = self.read_encoded_batch(height, id);
            result = result
                .and(bytes.and_then(|own| search.add_encoded_batch(own).map_err(convert_error)));
        }
        if search.is_complete() { Ok(()) } else { result }
    }

    fn read_stored_block(&self, height: Height) -> Result<StoredBlock, ReadError> {
        let (block, certificate) = self.read_block(height)?;
        let batches = block.batches.iter().map(|id| self.read_batch(height, id));
        let batches = batches.collect::<Result<_, _>>()?;
        Ok(StoredBlock {
            block,
            certificate,
            batches,
            requests: self.read_single_requests(height)?,
        })
    }

    /// Reads the requests with `digests` that `block` executed. An element is `None` if only a
    /// shard or the compact form of that request is stored.
    fn read_requests(
        &self,
        block: &Block,
        digests: &[Digest],
    ) -> Result<Vec<Option<Request>>, ReadError> {
        let height = block.header.height;
        let (mut missing, mut found) = (BTreeSet::from_iter(digests), BTreeMap::new());
        let read_full_requests =
            |id| Ok(Vec::from_iter(self.read_batch(height, id)?.list_full_requests()));
        let mut groups = std::iter::once_with(|| self.read_single_requests(height))
            .chain(block.batches.iter().map(read_full_requests));
        let mut first_error = None;
        while !missing.is_empty()
            && let Some(group) = groups.next()
        {
            let requests = group.map_err(|error| _ = first_error.get_or_insert(error));
            let requests = requests.into_iter().flatten();
            let matches = requests.filter(|request| missing.remove(&request.digest));
            found.extend(matches.map(|request| (request.digest, request)));
        }
        match first_error {
            Some(error) if !missing.is_empty() => Err(error),
            _ => Ok(digests.iter().map(|digest| found.get(digest).cloned()).collect()),
        }
    }

    /// Returns the heights that may have a ledger time in `times`, with any adjacent gap. The range
    /// ends at `Height::MAX` if no later block is stored.
    fn find_heights(
        &self,
        times: RangeInclusive<Micros>,
    ) -> Result<RangeInclusive<Height>, ReadError> {
        let first_height = skip_blocks(self, 1, |time| time < *times.start())?;
        let end_height = skip_blocks(self, first_height, |time| time <= *times.end())?;
        let later_block = self.find_next_block(end_height)?.filter(|(_, time)| time > times.end());
        Ok(first_height..=later_block.map_or(Height::MAX, |(height, _)| height - 1))
    }

    /// Finds the execution of `id`, which can only lie in `window` of ledger time.
    fn find_request(
        &self,
        id: &RequestId,
        window: RangeInclusive<Micros>,
    ) -> Result<RequestSearch, ReadError> {
        let (mut height, end_height) = self.find_heights(window)?.into_inner();
        let last_height = end_height.min(*self.get_heights().end());
        // An execution after a gap is still an answer.
        let mut first_error = None;
        while height <= last_height {
            match search_execution(self, id, &mut height, last_height) {
                Ok(Some(position)) => return Ok(RequestSearch::Executed(position)),
                Ok(None) => {}
                Err(error @ ReadError::Unavailable { .. }) => return Err(error),
                Err(error) => {
                    first_error.get_or_insert(error);
                    let Some((next_height, _)) = self.find_next_block(height + 1)? else { break };
                    height = next_height;
                }
            }
        }
        match first_error {
            _ if end_height == Height::MAX => Ok(RequestSearch::NotIndexed),
            Some(error) => Err(error),
            None => Ok(RequestSearch::Absent),
        }
    }

    /// Reads the entries that moved money in `scope`, from `start` on. A page ends before a gap,
    /// and one that starts in a gap fails.
    fn read_page(
        &self,
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    ) -> Result<Page, ReadError> {
        let last_height = *self.get_heights().end();
        let start = start.max(get_block_start(1));
        let mut page = Page { next: start, ..Page::default() };
        let row_limit = row_limit.clamp(1, MAX_PAGE_ROWS) as usize;
        match fill_page(self, &mut page, scope, row_limit, last_height) {
            Err(error) if page.next == start => Err(error),
            _ => Ok(Page { is_complete: page.next.height > last_height, ..page }),
        }
    }
}

/// Returns the height after the last stored block from `low` on whose ledger time satisfies the
/// monotonic `is_early`, or `low` if there is none.
fn skip_blocks(
    reader: &(impl HistoryReader + ?Sized),
    mut low: Height,
    is_early: impl Fn(Micros) -> bool,
) -> Result<Height, ReadError> {
    let (watermark, last_height) = reader.get_heights().into_inner();
    let mut high = last_height.saturating_add(1);
    // This first probe keeps searches for recent times away from the archive.
    let mut middle = watermark.max(low);
    while low < high {
        match reader.find_next_block(middle)? {
            Some((height, time)) if is_early(time) => low = height + 1,
            _ => high = middle,
        }
        middle = low.midpoint(high);
    }
    Ok(low)
}

/// Makes one search in the index, and advances `height`. After an error, it is the unreadable one.
fn search_execution(
    reader: &(impl HistoryReader + ?Sized),
    id: &RequestId,
    height: &mut Height,
    last_height: Height,
) -> Result<Option<EntryPosition>, ReadError> {
    let matches = reader.find_blocks(&IndexKey::Request(*id), *height..=last_height)?;
    for candidate in matches.heights {
        *height = candidate;
        let block = reader.read_block_only(candidate)?;
        let index = block.entries.iter().position(|entry| entry.id == *id && entry.is_execution());
        if let Some(index) = index {
            return Ok(Some(EntryPosition { height: candidate, index: index as u32 }));
        }
    }
    *height = matches.next_height;
    Ok(None)
}

fn fill_page(
    reader: &(impl HistoryReader + ?Sized),
    page: &mut Page,
    scope: PageScope,
    row_limit: usize,
    last_height: Height,
) -> Result<(), ReadError> {
    let (key, mut cost) = (IndexKey::from(scope), 0);
    while page.next.height <= last_height && cost < MAX_PAGE_COST {
        let matches = reader.find_blocks(&key, page.next.height..=last_height)?;
        cost += INDEX_SEARCH_COST;
        for height in matches.heights {
            page.next = page.next.max(get_block_start(height));
            if cost > MAX_PAGE_COST {
                return Ok(());
            }
            let block = reader.read_block_only(height)?;
            cost += BLOCK_READ_COST + block.entries.len();
            if !page.append_rows(&block, scope, row_limit) {
                return Ok(());
            }
        }
        page.next = get_block_start(matches.next_height);
    }
    Ok(())
}
