//! Writes the files of the open segment while its blocks are certified.
//!
//! All members close a segment at the same time, so sealing it at once would be a burst of work in
//! the whole cluster. The stream is only a shortcut: whatever it abandons, the sealer merges later.

use std::io;

use wulan_types::{Height, Micros, SECOND};

use super::files::FilePair;
use super::frame_cache::FrameCache;
use super::local::History;
use super::logged_block::LoggedBlock;
use super::segment::{Segment, SegmentWriter};
use crate::file_system::AtomicFile;

/// A segment that stays open for longer has a low load, so its merge costs little.
const MAX_OPEN_DURATION: Micros = 30 * SECOND;

pub(super) type FileWriter = SegmentWriter<AtomicFile>;

struct OpenFiles {
    writer: FileWriter,
    first_height: Height,
    opened_at: Micros,
}

#[derive(Default)]
pub(super) struct SegmentStream {
    frames: FrameCache,
    /// The latest block that was appended or passed over.
    height: Height,
    files: Option<OpenFiles>,
    /// The time of the latest step, unless the disk is short of space.
    enabled_at: Option<Micros>,
}

impl SegmentStream {
    /// The scrub reads no unfinished file, so none may be older than its pass.
    pub fn start_step(&mut self, now: Micros, scrub_started_at: Micros, has_space: bool) {
        self.frames.expire_frames(now);
        self.enabled_at = has_space.then_some(now);
        self.files.take_if(|files| {
            !has_space
                || files.opened_at < scrub_started_at
                || now.abs_diff(files.opened_at) > MAX_OPEN_DURATION
        });
    }

    /// Appends the logged blocks whose segments are known, up to `max_height`, until one of these is complete.
    pub fn complete_segment(
        &mut self,
        history: &History,
        max_height: Height,
    ) -> Option<(Segment, FileWriter)> {
        let queue = std::mem::take(&mut *history.frame_queue.lock());
        self.frames.add_frames(queue);
        loop {
            let mut catalog = history.catalog.lock();
            let (&height, logged) = catalog.logged_blocks.range(self.height + 1..).next()?;
            if height > catalog.segmented_height.min(max_height) {
                return None;
            }
            let is_first = height == 1 || catalog.required_segments.contains_key(&(height - 1));
            let ended = catalog.required_segments.get(&height).copied();
            let is_new = catalog.find_sealed_segment(height).is_none();
            let logged = logged.clone();
            catalog.streamed_height = height;
            drop(catalog);
            if std::mem::replace(&mut self.height, height) + 1 != height || is_first || !is_new {
                self.files = None;
            }
            if let Err(error) = self.append_block(history, &logged, is_first && is_new) {
                tracing::debug!(height, %error, "cannot append to the open segment");
                self.files = None;
            }
            logged.list_locations().for_each(|location| _ = self.frames.take_frame(location));
            if let Some(segment) = ended
                && let Some(files) =
                    self.files.take().filter(|own| own.first_height == segment.first_height)
            {
                return Some((segment, files.writer));
            }
        }
    }

    fn append_block(
        &mut self,
        history: &History,
        logged: &LoggedBlock,
        is_first: bool,
    ) -> io::Result<()> {
        // Another copy may have the missing share.
        if !logged.batches.iter().all(|batch| batch.label.has_share()) {
            self.files = None;
        } else if is_first && let Some(opened_at) = self.enabled_at {
            let writer = history.create_writer(FilePair::create_segment_key(self.height))?;
            self.files = Some(OpenFiles { writer, first_height: self.height, opened_at });
        }
        let Some(files) = &mut self.files else { return Ok(()) };
        let block = logged.read_encoded_block(&history.layout, &mut self.frames)?;
        _ = logged.key_hashes.set(files.writer.append_encoded_block(block)?.into());
        Ok(())
    }
}

impl History {
    /// Returns about how many bytes of log the sealer has yet to copy, and whether it can proceed.
    pub fn measure_backlog(&self, log_file_bytes: u64) -> (u64, bool) {
        let catalog = self.catalog.lock();
        let height = catalog.merging_height.unwrap_or(Height::MAX).min(catalog.streamed_height);
        let mut blocks = catalog.logged_blocks.range(height + 1..);
        let Some(((&first_height, first), (_, last))) = blocks.next().zip(blocks.next_back())
        else {
            return (0, false);
        };
        let [start, end] =
            [first, last].map(|own| own.certificate.file * log_file_bytes + own.certificate.offset);
        (end.saturating_sub(start), first_height <= catalog.segmented_height)
    }
}
