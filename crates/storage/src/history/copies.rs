//! Reads each part of a block from the best of its copies.

use std::cell::OnceCell;
use std::io;
use std::sync::Arc;

use wulan_types::{BatchId, Block, BlockCertificate, Digest, Height, Micros, Request, Signable};

use super::catalog::Source;
use super::error::{HeightContext, ReadError, is_transient_error};
use super::legacy::LegacyHistory;
use super::local::{History, ReaderCache};
use super::logged_block::LoggedBlock;
use super::segment::SegmentReader;
use super::stored_block::{EncodedBatch, EncodedBlock, StoredBlock};
use crate::error::create_data_error;

pub(super) enum BlockCopy {
    Files(Arc<SegmentReader>),
    Log(Arc<LoggedBlock>),
    Legacy(Arc<dyn LegacyHistory>),
}

fn convert_legacy_error(error: ReadError) -> io::Error {
    match error {
        ReadError::Unavailable { cause } => io::Error::other(cause),
        error => create_data_error(error.to_string()),
    }
}

/// The copies of one height. A failed read marks its copy as damaged.
pub(super) struct BlockCopies<'a> {
    history: &'a History,
    height: Height,
    pub copies: Vec<(Source, BlockCopy)>,
    legacy_block: OnceCell<Result<StoredBlock, ReadError>>,
}

impl<'a> BlockCopies<'a> {
    pub fn new(history: &'a History, cache: &ReaderCache, height: Height) -> Self {
        if cache.is_for_scan {
            cache.close_readers(|pair| pair.last_height < height);
        }
        let catalog = history.catalog.lock();
        let open_copy = |source| {
            Some(match source {
                Source::Files(pair) => {
                    let segment = catalog.get_expected_segment(pair);
                    BlockCopy::Files(history.get_reader(cache, pair, segment))
                }
                Source::Log => BlockCopy::Log(catalog.logged_blocks.get(&height)?.clone()),
                Source::Legacy => BlockCopy::Legacy(history.legacy.get()?.files.clone()),
            })
        };
        let sources = catalog.list_sources(height).into_iter();
        let copies = sources.filter_map(|source| Some((source, open_copy(source)?))).collect();
        Self { history, height, copies, legacy_block: OnceCell::new() }
    }

    /// Passes the results of `read` to `accept`, until that returns true. Fails if no copy is
    /// readable, or if one that might have satisfied `accept` has failed transiently.
    fn visit_copies<T>(
        &self,
        read: impl Fn(&BlockCopy) -> io::Result<T>,
        mut accept: impl FnMut(T) -> bool,
    ) -> Result<(), ReadError> {
        let height = self.height;
        let (mut result, mut transient_error) = (Err(ReadError::Missing { height }), None);
        for (source, copy) in &self.copies {
            match read(copy).map(&mut accept) {
                Ok(true) => return Ok(()),
                Ok(false) => result = Ok(()),
                Err(error) if is_transient_error(&error) => transient_error = Some(error),
                Err(error) => {
                    self.history.record_damage(*source, Some(height..=height), &error);
                    result =
                        result.or(Err(ReadError::Damaged { height, cause: error.to_string() }));
                }
            }
        }
        transient_error.map_or(result, |error| Err(ReadError::from_io_error(height, error)))
    }

    fn read_first<T>(&self, read: impl Fn(&BlockCopy) -> io::Result<T>) -> Result<T, ReadError> {
        let mut found = None;
        self.visit_copies(read, |value| found.replace(value).is_none())?;
        found.ok_or(ReadError::Missing { height: self.height })
    }

    fn read_legacy_block(&self, legacy: &dyn LegacyHistory) -> io::Result<&StoredBlock> {
        let result = self.legacy_block.get_or_init(|| legacy.read_stored_block(self.height));
        result.as_ref().map_err(|error| convert_legacy_error(error.clone()))
    }

    pub fn read_block(&self) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        let (layout, height) = (&self.history.layout, self.height);
        self.read_first(|copy| match copy {
            BlockCopy::Files(reader) => {
                Ok((reader.load_block(height)?, reader.load_certificate(height)?))
            }
            BlockCopy::Log(logged) => {
                Ok((logged.read_block(layout)?, logged.read_certificate(layout)?))
            }
            BlockCopy::Legacy(legacy) => legacy.read_block(height).map_err(convert_legacy_error),
        })
    }

    /// Returns the ledger time and the digest of the header.
    pub fn read_header_summary(&self) -> Result<(Micros, Digest), ReadError> {
        self.read_first(|copy| {
            let header = match copy {
                BlockCopy::Files(reader) => return reader.load_header_summary(self.height),
                BlockCopy::Log(logged) => &logged.header,
                BlockCopy::Legacy(legacy) => {
                    &legacy.read_block(self.height).map_err(convert_legacy_error)?.1.header
                }
            };
            Ok((header.ledger_time, header.compute_digest(&self.history.cluster_id)))
        })
    }

    /// Returns the most complete form, also if the block itself is missing.
    pub fn read_batch(&self, id: &BatchId) -> Result<EncodedBatch, ReadError> {
        let History { layout, member, skipped_batches, .. } = self.history;
        let read_form = |copy: &BlockCopy| match copy {
            BlockCopy::Files(reader) => {
                reader.verify_member(*member)?;
                reader.load_batch(self.height, id)
            }
            BlockCopy::Log(logged) => logged.read_batch(layout, id),
            BlockCopy::Legacy(legacy) => {
                let batches = &self.read_legacy_block(&**legacy)?.batches;
                let batch = batches.iter().find(|batch| batch.id == *id);
                Ok(batch.map(|batch| EncodedBatch::new(batch, *member)))
            }
        };
        let mut forms = Vec::from_iter(skipped_batches.read_batch(id).with_height(self.height)?);
        let result = self.visit_copies(read_form, |form| {
            forms.extend(form);
            forms.iter().any(EncodedBatch::is_full)
        });
        if let Some(legacy) = self.history.legacy.get().filter(|own| self.height <= own.max_height)
            && !legacy.listed_heights.contains(&self.height)
            && !forms.iter().any(|form| form.label.has_share())
        {
            let batch = legacy.files.read_unlisted_batch(id).with_height(self.height)?;
            forms.extend(batch.map(|batch| EncodedBatch::new(&batch, *member)));
        }
        match (forms.into_iter().max_by_key(|form| form.label.get_rank()), result) {
            (_, Err(error @ ReadError::Unavailable { .. })) | (None, Err(error)) => Err(error),
            (form, _) => form.ok_or(ReadError::Missing { height: self.height }),
        }
    }

    pub fn read_single_requests(&self) -> Result<Vec<Request>, ReadError> {
        let read_requests = |copy: &BlockCopy| match copy {
            BlockCopy::Files(reader) => reader.load_requests(self.height),
            BlockCopy::Log(_) => Ok(Vec::new()),
            BlockCopy::Legacy(legacy) => Ok(self.read_legacy_block(&**legacy)?.requests.clone()),
        };
        let mut requests = Vec::new();
        self.visit_copies(read_requests, |more| {
            merge_requests(&mut requests, more);
            false
        })?;
        Ok(requests)
    }

    pub fn read_encoded_block(&self) -> Result<EncodedBlock, ReadError> {
        let (block, certificate) = self.read_block()?;
        let batches =
            block.batches.iter().map(|id| self.read_batch(id)).collect::<Result<_, _>>()?;
        Ok(EncodedBlock { block, certificate, batches, requests: self.read_single_requests()? })
    }

    /// Adds to `fetched` what the stored copies have beyond it.
    pub fn complete_block(&self, fetched: &mut EncodedBlock) {
        for batch in fetched.batches.iter_mut().filter(|batch| !batch.is_full()) {
            let stored = self.read_batch(&batch.label.id).ok();
            if let Some(stored) = stored.filter(|own| own.label.get_rank() > batch.label.get_rank())
            {
                *batch = stored;
            }
        }
        merge_requests(&mut fetched.requests, self.read_single_requests().unwrap_or_default());
    }
}

fn merge_requests(requests: &mut Vec<Request>, more: Vec<Request>) {
    let mut digests: foldhash::HashSet<_> = requests.iter().map(|request| request.digest).collect();
    requests.extend(more.into_iter().filter(|request| digests.insert(request.digest)));
}
