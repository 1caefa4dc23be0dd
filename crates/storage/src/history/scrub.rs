//! Reads all stored blocks once in each period, since damage is unknown until it is read.

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use wulan_types::{Committee, Digest, Height, Micros, PageId, SECOND};

use super::files::FilePair;
use super::local::History;
use super::reader::HistoryReader;
use super::segment::SegmentVerifier;
use super::stored_block::VerificationDepth;
use crate::manifest::{ManifestFile, ScrubProgress};
use crate::snapshots::{ChunkStore, PageStore, list_scrubbed_states, scrub_chain_state};

/// A small history is read faster, and more often, than the period demands.
const MIN_BYTES_PER_S: u64 = 10_000_000;
/// Such passes take a tenth of the time, within these intervals.
const IDLE_FACTOR: u64 = 10;
const MIN_PASS_INTERVAL: Micros = 10 * SECOND;
const MAX_PASS_INTERVAL: Micros = 3_600 * SECOND;
/// Bounds the burst after a pause.
const MAX_CREDIT_DURATION: Micros = SECOND;
/// The cost of opening files, in bytes.
const MIN_STEP_BYTES: u64 = 256;
/// The failed reads of a chunk, about a second apart, after which it counts as damaged.
const MAX_FAILED_READS: u32 = 20;
/// About the size of a page of references.
const PAGE_BYTES: u64 = 1_150_000;
const SAVE_INTERVAL: Micros = 60 * SECOND;

/// Blocks move from the log to fragments and from those to segments. A pass visits them in that
/// order, so no move hides a block from it.
enum Cursor {
    Log(Height),
    Files(Bound<FilePair>),
    /// The heights of the chain states that remain.
    States(Vec<(Height, std::path::PathBuf)>),
    /// The chunks of the snapshot that remain, with their lengths.
    Chunks(Vec<(Digest, u64)>),
    /// The pages of references that remain, by table.
    Pages(Vec<std::ops::Range<u64>>),
}

pub(crate) struct Scrubber {
    period_s: u64,
    pub progress: ScrubProgress,
    pub pass_count: u64,
    /// `None` between passes.
    cursor: Option<Cursor>,
    current: Option<(FilePair, SegmentVerifier)>,
    /// The bytes that it may still read. A negative value is a debt.
    credit_bytes: i64,
    stepped_at: Option<Micros>,
    saved_at: Micros,
    failed_read_count: u32,
    /// The size of the snapshot in the latest pass.
    snapshot_bytes: u64,
    /// The same for its pages of references.
    page_bytes: u64,
    /// Verifies the chain states, which have no checksum.
    pub committee: Option<Arc<Committee>>,
}

impl Scrubber {
    pub fn new(period_s: u64, progress: ScrubProgress) -> Self {
        let resume_pass = |height| match height {
            0 => Cursor::Log(0),
            _ => Cursor::Files(Bound::Included(FilePair::create_segment_key(height))),
        };
        Self {
            period_s,
            progress,
            pass_count: 0,
            cursor: progress.next_height.map(resume_pass),
            current: None,
            credit_bytes: 0,
            stepped_at: None,
            saved_at: 0,
            failed_read_count: 0,
            snapshot_bytes: 0,
            page_bytes: 0,
            committee: None,
        }
    }

    pub fn run_step(
        &mut self,
        history: &History,
        manifest: &ManifestFile,
        chunks: &ChunkStore,
        pages: &PageStore,
        now: Micros,
    ) -> io::Result<()> {
        let elapsed = self.stepped_at.replace(now).map_or(0, |time| now.saturating_sub(time));
        let (previous_progress, previous_pass_count) = (self.progress, self.pass_count);
        // Nothing in a new directory is older than this.
        self.progress.verified_at.get_or_insert(now);
        let stored_bytes = history.get_file_bytes() + self.snapshot_bytes + self.page_bytes;
        let interval = (stored_bytes / MIN_BYTES_PER_S * IDLE_FACTOR * SECOND)
            .clamp(MIN_PASS_INTERVAL, MAX_PASS_INTERVAL)
            .min(self.period_s.saturating_mul(SECOND));
        if self.cursor.is_none()
            && self.progress.started_at.is_none_or(|time| now.abs_diff(time) >= interval)
        {
            self.cursor = Some(Cursor::Log(0));
            (self.progress.started_at, self.progress.next_height) = (Some(now), Some(0));
            self.progress.last_height = *history.get_heights().end();
        }
        let bytes_per_s = (stored_bytes / self.period_s).max(MIN_BYTES_PER_S);
        let credit_bytes = bytes_per_s.saturating_mul(elapsed.min(MAX_CREDIT_DURATION)) / SECOND;
        self.credit_bytes = self.credit_bytes.min(0) + credit_bytes as i64;
        while self.cursor.is_some() && self.credit_bytes >= 0 {
            self.credit_bytes -=
                self.verify_next_item(history, manifest, chunks, pages)?.max(MIN_STEP_BYTES) as i64;
        }
        if self.progress == previous_progress {
            return Ok(());
        }
        manifest.stage_change(|manifest| manifest.scrub = self.progress);
        if self.pass_count > previous_pass_count || now.abs_diff(self.saved_at) >= SAVE_INTERVAL {
            self.saved_at = now;
            manifest.save_change(|_| {})?;
        }
        Ok(())
    }

    /// Returns the count of bytes that it has read.
    fn verify_next_item(
        &mut self,
        history: &History,
        manifest: &ManifestFile,
        chunks: &ChunkStore,
        pages: &PageStore,
    ) -> io::Result<u64> {
        if let Some((pair, mut verifier)) = self.current.take() {
            let result = verifier.verify_next_height(VerificationDepth::Checksums, &mut |_| {});
            if let Ok(Some(byte_count)) = result {
                self.current = Some((pair, verifier));
                return Ok(byte_count);
            }
            let report = result.and_then(|_| verifier.finish_report(VerificationDepth::Checksums));
            // A read may have found damage in a part that this slow verification had passed.
            history.record_report(pair, report, false);
            if !pair.is_fragment {
                self.progress.next_height = Some(pair.last_height + 1);
            }
            return Ok(0);
        }
        match self.cursor {
            Some(Cursor::Log(height)) => {
                let verified = history.verify_logged_block(height)?;
                let first_fragment =
                    FilePair { is_fragment: true, ..FilePair::create_segment_key(0) };
                self.cursor = Some(match verified {
                    Some((height, _)) if height < self.progress.last_height => {
                        Cursor::Log(height + 1)
                    }
                    _ => Cursor::Files(Bound::Included(first_fragment)),
                });
                return Ok(verified.map_or(0, |(_, byte_count)| byte_count));
            }
            Some(Cursor::Files(start)) => self.start_next_pair(history, start)?,
            Some(Cursor::States(ref mut files)) => {
                if let Some((file, committee)) = files.pop().zip(self.committee.as_ref()) {
                    return scrub_chain_state(&history.layout, file, committee);
                }
                let listed = chunks.list_chunks(manifest.get_manifest().get_snapshot_height());
                self.snapshot_bytes = listed.iter().map(|&(_, length)| length).sum();
                self.cursor = Some(Cursor::Chunks(listed));
            }
            Some(Cursor::Chunks(ref mut remaining)) => {
                if let Some(&(digest, length)) = remaining.last() {
                    let result =
                        chunks.scrub_chunk(&digest, self.failed_read_count >= MAX_FAILED_READS);
                    self.failed_read_count =
                        result.as_ref().map_or(self.failed_read_count + 1, |()| 0);
                    result?;
                    remaining.pop();
                    return Ok(length);
                }
                let numbers = pages.list_pages(manifest.get_manifest().get_snapshot_height());
                self.page_bytes =
                    numbers.iter().map(|own| (own.end - own.start) * PAGE_BYTES).sum();
                self.cursor = Some(Cursor::Pages(numbers));
            }
            Some(Cursor::Pages(ref mut remaining)) => {
                let mut tables = (0..).zip(remaining);
                if let Some(id) =
                    tables.find_map(|(table, own)| Some(PageId { table, number: own.next()? }))
                {
                    // The store records a failure, unless the page has expired meanwhile.
                    return Ok(pages.read_page(id, true).map_or(0, |_| PAGE_BYTES));
                }
                (self.cursor, self.progress.next_height) = (None, None);
                self.progress.verified_at = self.progress.started_at;
                self.pass_count += 1;
            }
            None => {}
        }
        Ok(0)
    }

    fn start_next_pair(&mut self, history: &History, start: Bound<FilePair>) -> io::Result<()> {
        let is_fragment =
            matches!(start, Bound::Included(pair) | Bound::Excluded(pair) if pair.is_fragment);
        let next =
            history.catalog.lock().files.range((start, Bound::Unbounded)).next().map(|own| *own.0);
        let last_height = self.progress.last_height;
        match next
            .filter(|pair| pair.is_fragment == is_fragment && pair.first_height <= last_height)
        {
            Some(pair) => {
                self.cursor = Some(Cursor::Files(Bound::Excluded(pair)));
                match history.start_verification(pair) {
                    Ok(verifier) => self.current = Some((pair, verifier)),
                    Err(error) => history.record_report(pair, Err(error), false),
                }
            }
            None if is_fragment => {
                self.cursor = Some(Cursor::Files(Bound::Included(FilePair::create_segment_key(0))));
            }
            None => self.cursor = Some(Cursor::States(list_scrubbed_states(&history.layout)?)),
        }
        Ok(())
    }
}
