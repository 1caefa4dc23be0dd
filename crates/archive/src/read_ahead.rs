//! Turns ascending reads of nearby items into few large ones.
//!
//! A read of the archive is a round trip to another process, and often to S3, while a block has only
//! a few kilobytes. A scan's window doubles with each miss, so an isolated read fetches no extra byte.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_storage::history::{SegmentFile, SegmentSource};

const MAX_WINDOW_BYTES: u64 = 1 << 20;
/// Copying this many unused bytes costs less than a round trip.
const MAX_GAP_BYTES: u64 = 32 << 10;
/// One feed scans up to 12 ranges of two files.
const MAX_WINDOW_COUNT: usize = 64;

struct Window {
    /// The source's id, and its file.
    key: (u64, SegmentFile),
    offset: u64,
    bytes: Bytes,
}

impl Window {
    fn slice_range(&self, range: &Range<u64>) -> Option<Bytes> {
        let start = range.start.checked_sub(self.offset)? as usize;
        let end = (range.end - self.offset) as usize;
        (end <= self.bytes.len()).then(|| self.bytes.slice(start..end))
    }

    fn is_continued_at(&self, offset: u64) -> bool {
        (self.offset..self.offset + self.bytes.len() as u64 + MAX_GAP_BYTES).contains(&offset)
    }
}

/// The windows of all open segments, least recently used first.
#[derive(Default)]
pub(crate) struct ReadAheadCache {
    windows: Mutex<VecDeque<Window>>,
    source_count: AtomicU64,
}

impl ReadAheadCache {
    /// The result shares no window with an earlier source, whose files a repair may have replaced.
    pub fn wrap_source(self: &Arc<Self>, source: Arc<dyn SegmentSource>) -> Arc<dyn SegmentSource> {
        let (id, cache) = (self.source_count.fetch_add(1, Relaxed), self.clone());
        Arc::new(ReadAheadSource { source, id, cache, file_lengths: Default::default() })
    }
}

struct ReadAheadSource {
    source: Arc<dyn SegmentSource>,
    id: u64,
    cache: Arc<ReadAheadCache>,
    /// Zero until the file's suffix is read.
    file_lengths: [AtomicU64; SegmentFile::ALL.len()],
}

impl Drop for ReadAheadSource {
    fn drop(&mut self) {
        self.cache.windows.lock().retain(|window| window.key.0 != self.id);
    }
}

impl SegmentSource for ReadAheadSource {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        let (file_length, bytes) = self.source.read_suffix(file, max_length)?;
        self.file_lengths[file as usize].store(file_length, Relaxed);
        Ok((file_length, bytes))
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        let (key, mut windows) = ((self.id, file), self.cache.windows.lock());
        let find_bytes = |(index, window): (usize, &Window)| {
            Some((index, (window.key == key).then(|| window.slice_range(&range))??))
        };
        if let Some((index, bytes)) = windows.iter().enumerate().rev().find_map(find_bytes) {
            let window = windows.remove(index);
            windows.extend(window);
            return Ok(bytes);
        }
        let previous_length = (windows.iter())
            .rposition(|window| window.key == key && window.is_continued_at(range.start))
            .and_then(|index| windows.remove(index))
            .map_or(0, |window| range.end - window.offset);
        drop(windows);
        let ahead_end = range.start + (2 * previous_length).min(MAX_WINDOW_BYTES);
        let end = ahead_end.min(self.file_lengths[file as usize].load(Relaxed)).max(range.end);
        let bytes = match self.source.read_range(file, range.start..end) {
            // An unreadable sector must cost only the items in it.
            Err(_) if end > range.end => self.source.read_range(file, range.clone())?,
            result => result?,
        };
        let window = Window { key, offset: range.start, bytes };
        let item = window.slice_range(&range).ok_or(io::ErrorKind::UnexpectedEof)?;
        if window.bytes.len() as u64 <= MAX_WINDOW_BYTES {
            let mut windows = self.cache.windows.lock();
            windows.push_back(window);
            if windows.len() > MAX_WINDOW_COUNT {
                windows.pop_front();
            }
        }
        Ok(item)
    }
}

#[cfg(test)]
mod tests {
    use wulan_storage::history::MemorySource;

    use super::*;

    const FILE: SegmentFile = SegmentFile::Blocks;
    const FILE_BYTES: u64 = 4 << 20;

    struct RecordingSource(MemorySource, Mutex<Vec<u64>>);

    impl SegmentSource for RecordingSource {
        fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
            self.0.read_suffix(file, max_length)
        }

        fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
            self.1.lock().push(range.end - range.start);
            self.0.read_range(file, range)
        }
    }

    /// Reads items of 1,000 bytes, and returns the lengths of the reads that reached the file.
    fn list_read_lengths(offsets: impl Iterator<Item = u64>) -> Vec<u64> {
        let bytes = Bytes::from_iter((0..FILE_BYTES).map(|offset| (offset % 251) as u8));
        let file = MemorySource([(FILE, bytes.clone())].into());
        let recorder = Arc::new(RecordingSource(file, Mutex::default()));
        let source = Arc::new(ReadAheadCache::default()).wrap_source(recorder.clone());
        source.read_suffix(FILE, 1).unwrap();
        for offset in offsets {
            let item = source.read_range(FILE, offset..offset + 1000).unwrap();
            assert_eq!(item, bytes[offset as usize..][..1000]);
        }
        recorder.1.lock().clone()
    }

    #[test]
    fn interleaved_scans_make_few_reads_and_sparse_ones_no_longer_reads() {
        let half = FILE_BYTES / 2;
        let scans = (0..half - 1000).step_by(1000).flat_map(|offset| [offset, half + offset]);
        assert!(list_read_lengths(scans).len() < 30);
        assert_eq!(list_read_lengths((0..FILE_BYTES).step_by(100_000)), [1000; 42]);
    }
}
