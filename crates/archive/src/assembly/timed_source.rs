//! Ends a read from a peer at a deadline. Each exchange has its own timeout, but one item may take 64.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_storage::history::{SegmentFile, SegmentSource};

use crate::remote::{MAX_ITEM_BYTES, MAX_READ_BYTES};

#[derive(Clone, Default)]
pub(super) struct Deadline(Arc<Mutex<Option<Instant>>>);

impl Deadline {
    pub fn set_time(&self, time: Instant) {
        *self.0.lock() = Some(time);
    }

    fn check_time(&self) -> io::Result<()> {
        let has_passed = self.0.lock().is_some_and(|time| Instant::now() >= time);
        if has_passed { Err(io::ErrorKind::TimedOut.into()) } else { Ok(()) }
    }
}

pub(super) struct TimedSource {
    source: Arc<dyn SegmentSource>,
    deadline: Deadline,
}

impl TimedSource {
    pub fn new(source: Arc<dyn SegmentSource>, deadline: Deadline) -> Arc<Self> {
        Arc::new(Self { source, deadline })
    }
}

impl SegmentSource for TimedSource {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        self.deadline.check_time().and_then(|()| self.source.read_suffix(file, max_length))
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        let read_part =
            |part| self.deadline.check_time().and_then(|()| self.source.read_range(file, part));
        // The source refuses an oversized item.
        if !(MAX_READ_BYTES + 1..=MAX_ITEM_BYTES).contains(&(range.end - range.start)) {
            return read_part(range);
        }
        let mut bytes = Vec::new();
        for start in range.clone().step_by(MAX_READ_BYTES as usize) {
            bytes.extend_from_slice(&read_part(start..range.end.min(start + MAX_READ_BYTES))?);
        }
        Ok(bytes.into())
    }
}
