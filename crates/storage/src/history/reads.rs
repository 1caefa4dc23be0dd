//! Serves reads from the data directory, and from the archive below the watermark.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use wulan_types::{Batch, BatchId, Block, BlockCertificate, Digest, Height, Micros, Request};

use super::copies::{BlockCopies, BlockCopy};
use super::error::{HeightContext, ReadError, is_transient_error};
use super::local::History;
use super::reader::{BlockMatches, HistoryReader};
use super::segment::{IndexKey, KeyHash};

/// The most heights that one search returns without an index.
const MAX_UNINDEXED_HEIGHTS: u64 = 256;
/// One search in the log ends after this many blocks, or once it has indexed this many entries.
const MAX_LOGGED_BLOCKS: usize = 4_096;
const MAX_INDEXED_ENTRIES: u32 = 20_000;

impl History {
    fn read_height<T>(
        &self,
        height: Height,
        read_local: impl Fn(&BlockCopies) -> Result<T, ReadError>,
        read_archive: impl FnOnce(&dyn HistoryReader) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let watermark = loop {
            let watermark = self.catalog.lock().watermark;
            if height < watermark {
                break watermark;
            }
            let copies = BlockCopies::new(self, &self.reader_cache, height);
            let result = read_local(&copies);
            // Sealing or pruning may have deleted a source during the read.
            let catalog = self.catalog.lock();
            let sources = catalog.list_sources(height);
            let is_current = copies.copies.iter().all(|(source, _)| sources.contains(source));
            if is_current && height >= catalog.watermark {
                return result;
            }
        };
        match self.archive.get().map(|archive| read_archive(&**archive)) {
            None | Some(Err(ReadError::Missing { .. } | ReadError::Pruned { .. })) => {
                Err(ReadError::Pruned { watermark })
            }
            Some(result) => result,
        }
    }

    fn search_copies(
        &self,
        copies: &BlockCopies,
        hash: KeyHash,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        let (height, last_height) = heights.clone().into_inner();
        for (source, copy) in &copies.copies {
            match copy {
                BlockCopy::Files(reader) => match reader.search_index(hash, &heights) {
                    Err(error) if !is_transient_error(&error) => {
                        self.record_damage(*source, None, &error)
                    }
                    result => {
                        let next_height = last_height.min(*reader.get_heights().end()) + 1;
                        return Ok(BlockMatches {
                            heights: result.with_height(height)?,
                            next_height,
                        });
                    }
                },
                BlockCopy::Log(_) => {
                    let matches = self.search_log(hash, heights.clone());
                    if matches.next_height > height {
                        return Ok(matches);
                    }
                }
                BlockCopy::Legacy(_) => {}
            }
        }
        let stored = self.catalog.lock().list_stored_heights();
        let run = stored.get(&height).ok_or(ReadError::Missing { height })?;
        let next_height = (last_height.min(*run.end()) + 1).min(height + MAX_UNINDEXED_HEIGHTS);
        Ok(BlockMatches { heights: (height..next_height).collect(), next_height })
    }

    fn search_log(&self, hash: KeyHash, heights: RangeInclusive<Height>) -> BlockMatches {
        let mut matches = BlockMatches { heights: Vec::new(), next_height: *heights.start() };
        let blocks: Vec<_> = (self.catalog.lock().logged_blocks.range(heights))
            .take(MAX_LOGGED_BLOCKS)
            .map(|(_, logged)| logged.clone())
            .collect();
        let mut indexed_count = 0;
        for logged in blocks {
            if logged.header.height != matches.next_height || indexed_count >= MAX_INDEXED_ENTRIES {
                break;
            }
            indexed_count += logged.key_hashes.get().map_or(logged.header.entry_count, |_| 0);
            // An unreadable block may match. The read of it reports the error.
            if logged.load_key_hashes(&self.layout).map_or(true, |hashes| hashes.contains(&hash)) {
                matches.heights.push(matches.next_height);
            }
            matches.next_height += 1;
        }
        matches
    }

    fn read_header_summary(&self, height: Height) -> Result<(Micros, Digest), ReadError> {
        let read_archive = |_: &dyn HistoryReader| Err(ReadError::Missing { height });
        self.read_height(height, |copies| copies.read_header_summary(), read_archive)
    }
}

impl HistoryReader for History {
    fn get_heights(&self) -> RangeInclusive<Height> {
        let catalog = self.catalog.lock();
        catalog.watermark..=catalog.latest_height.max(catalog.watermark - 1)
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        self.read_height(height, |copies| copies.read_block(), |archive| archive.read_block(height))
    }

    fn read_block_only(&self, height: Height) -> Result<Arc<Block>, ReadError> {
        let read_local = |copies: &BlockCopies| Ok(copies.read_block()?.0);
        self.read_height(height, read_local, |archive| archive.read_block_only(height))
    }

    fn read_batch(&self, height: Height, id: &BatchId) -> Result<Arc<Batch>, ReadError> {
        self.read_height(
            height,
            |copies| copies.read_batch(id)?.decode_bytes().with_height(height),
            |archive| archive.read_batch(height, id),
        )
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        let read_local = |copies: &BlockCopies| {
            let mut requests = copies.read_single_requests()?;
            let cached = self.request_cache.read_encoded_requests(height).into_iter();
            requests.extend(cached.flat_map(Request::decode));
            Ok(requests)
        };
        self.read_height(height, read_local, |archive| archive.read_single_requests(height))
    }

    fn read_encoded_batch(&self, height: Height, id: &BatchId) -> Result<Bytes, ReadError> {
        let read_local = |copies: &BlockCopies| Ok(copies.read_batch(id)?.bytes);
        self.read_height(height, read_local, |archive| archive.read_encoded_batch(height, id))
    }

    fn read_encoded_requests(&self, height: Height) -> Result<Vec<Bytes>, ReadError> {
        let read_local = |copies: &BlockCopies| {
            let mut requests = self.request_cache.read_encoded_requests(height);
            requests
                .extend(copies.read_single_requests()?.iter().map(|own| own.get_bytes().clone()));
            Ok(requests)
        };
        self.read_height(height, read_local, |archive| archive.read_encoded_requests(height))
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        let (mut digests, (mut height, last_height)) = (Vec::new(), heights.into_inner());
        while height <= last_height {
            let more = self.read_height(
                height,
                |copies| Ok(vec![copies.read_header_summary()?.1]),
                |archive| {
                    let last_archived_height = last_height.min(self.get_heights().start() - 1);
                    archive.read_header_digests(height..=last_archived_height)
                },
            )?;
            height += more.len().max(1) as u64;
            digests.extend(more);
        }
        Ok(digests)
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        let watermark = *self.get_heights().start();
        if let Some(archive) = self.archive.get().filter(|_| height.max(1) < watermark) {
            match archive.find_next_block(height) {
                Ok(Some(found)) if found.0 < watermark => return Ok(Some(found)),
                Err(error @ ReadError::Unavailable { .. }) => return Err(error),
                _ => {}
            }
        }
        let height = height.max(watermark);
        if let Ok((time, _)) = self.read_header_summary(height) {
            return Ok(Some((height, time)));
        }
        let readable = self.catalog.lock().list_readable_heights();
        for run in readable.overlapping(height..=Height::MAX) {
            for height in height.max(*run.start())..=*run.end() {
                match self.read_header_summary(height) {
                    Ok((time, _)) => return Ok(Some((height, time))),
                    Err(error @ ReadError::Unavailable { .. }) => return Err(error),
                    Err(_) => {}
                }
            }
        }
        Ok(None)
    }

    fn find_blocks(
        &self,
        key: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        let (height, last_height) = heights.clone().into_inner();
        self.read_height(
            height,
            |copies| self.search_copies(copies, key.compute_hash(), heights.clone()),
            |archive| {
                archive.find_blocks(key, height..=last_height.min(self.get_heights().start() - 1))
            },
        )
    }
}
