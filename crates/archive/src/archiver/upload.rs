//! Uploads the segments that the replica has sealed. It asks no peer, so none can delay it.

use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;

use super::{Archiver, POLL_INTERVAL};
use crate::HeightSet;

/// Listing the data directory takes at most this fraction of the time.
const LISTING_TIME_DIVISOR: u32 = 10;

impl Archiver {
    /// Returns the delay before the next call.
    pub(super) fn upload_segments(&self) -> Result<Duration> {
        self.compare_stored_segments()?;
        let started_at = Instant::now();
        let local = self.member.open_history()?;
        let delay = POLL_INTERVAL.max(started_at.elapsed() * LISTING_TIME_DIVISOR);
        self.compare_with_ledger(&local);
        let mut state = self.state.lock();
        state.record_local_history(&local);
        let pending = state.list_heights_to_upload();
        drop(state);
        let segments = local.sealed_segments.iter().map(|segment| segment.get_heights());
        let runs = (segments.filter(|heights| pending.overlaps(heights)))
            .flat_map(|heights| &HeightSet::from([heights]) & &pending);
        let queue = Vec::from_iter(runs).into_iter();
        let thread_count = self.config.upload_thread_count.min(queue.len());
        let queue = Mutex::new(queue);
        let take_next = || queue.lock().next();
        let upload_queued = || {
            let mut assembler = self.create_assembler(local.clone())?;
            while let Some(heights) = take_next() {
                self.archive_heights(&mut assembler, heights.clone())?;
                self.state.lock().attempted_heights.insert(heights);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(upload_queued)));
            let join_thread = |thread: std::thread::ScopedJoinHandle<Result<()>>| {
                thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
            };
            threads.into_iter().try_for_each(join_thread).map(|()| delay)
        })
    }
}
