//! Tells the files that could not be read from those whose bytes are wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_storage::history::{SegmentFile, SegmentSource};

#[derive(Clone)]
enum ReadFailure {
    Absent,
    /// Other ranges of the file may be readable.
    Partial(String),
    Unreadable(String),
}

/// Reports each failed read as damage, so that a caller continues with the other files, and remembers it.
pub(super) struct WatchedSource {
    source: Arc<dyn SegmentSource>,
    failures: Mutex<BTreeMap<SegmentFile, ReadFailure>>,
}

impl ReadFailure {
    fn create_error(self) -> io::Error {
        match self {
            Self::Absent => io::Error::new(ErrorKind::NotFound, "the file is absent"),
            Self::Partial(cause) | Self::Unreadable(cause) => {
                io::Error::new(ErrorKind::InvalidData, cause)
            }
        }
    }
}

impl WatchedSource {
    pub fn new(source: Arc<dyn SegmentSource>) -> Arc<Self> {
        Arc::new(Self { source, failures: Mutex::default() })
    }

    pub fn is_absent(&self, file: SegmentFile) -> bool {
        matches!(self.failures.lock().get(&file), Some(ReadFailure::Absent))
    }

    /// Lists the files that may exist, and of which a read has failed.
    pub fn list_unreadable_files(&self) -> BTreeSet<SegmentFile> {
        let failures = self.failures.lock();
        let failed = failures.iter().filter(|(_, failure)| !matches!(failure, ReadFailure::Absent));
        failed.map(|(&file, _)| file).collect()
    }

    /// A file that has failed as a whole is not read again, since each attempt may take a timeout.
    fn watch_read<T>(
        &self,
        file: SegmentFile,
        read: impl FnOnce() -> io::Result<T>,
        classify_error: impl FnOnce(io::Error) -> ReadFailure,
    ) -> io::Result<T> {
        let known = self.failures.lock().get(&file).cloned();
        if let Some(failure @ (ReadFailure::Absent | ReadFailure::Unreadable(_))) = known {
            return Err(failure.create_error());
        }
        read().map_err(|error| {
            let failure = classify_error(error);
            self.failures.lock().insert(file, failure.clone());
            failure.create_error()
        })
    }
}

impl SegmentSource for WatchedSource {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        let classify_error = |error: io::Error| match error.kind() {
            ErrorKind::NotFound => ReadFailure::Absent,
            _ => ReadFailure::Unreadable(error.to_string()),
        };
        self.watch_read(file, || self.source.read_suffix(file, max_length), classify_error)
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        let classify_error = |error: io::Error| match error.kind() {
            ErrorKind::InvalidData => ReadFailure::Partial(error.to_string()),
            _ => ReadFailure::Unreadable(error.to_string()),
        };
        self.watch_read(file, || self.source.read_range(file, range), classify_error)
    }
}
