//! Segment files. Their names follow from their heights, so finding one lists at most a few
//! directories, whatever the size of the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use object_store::GetRange;
use parking_lot::Mutex;
use wulan_storage::history::{Segment, SegmentFile, SegmentSource};
use wulan_types::Height;

use super::Objects;
use crate::{ArchiveStore, Heights, SegmentCatalog};

const DIRECTORY: &str = "segments";
/// As in [`Segment::get_path`].
const HEIGHTS_PER_DIRECTORY: u64 = 100_000;
pub(crate) const MAX_SEGMENT_BLOCKS: u64 = 65_536;
/// In the order of their upload, so that a reader who finds the blocks finds the others too.
pub(crate) const SEGMENT_FILES: [SegmentFile; 3] =
    [SegmentFile::Remittances, SegmentFile::Share, SegmentFile::Blocks];
const MAX_CACHED_SEGMENTS: usize = 200_000;

/// Listed segments, by their last height. It never answers that a segment is absent.
pub(super) type SegmentCache = Mutex<BTreeMap<Height, Segment>>;

pub(crate) struct ListedSegment {
    pub segment: Segment,
    pub has_all_files: bool,
}

pub(crate) fn create_segment(heights: &Heights) -> Segment {
    Segment { first_height: *heights.start(), last_height: *heights.end(), id: None }
}

fn get_object_name(segment: &Segment, file: SegmentFile) -> String {
    format!("{DIRECTORY}/{}", segment.get_path(file))
}

impl ArchiveStore {
    /// Lists the directories that may have a segment with one of `heights`, in ascending order.
    fn list_directories(&self, heights: &Heights) -> io::Result<BTreeSet<u64>> {
        let first_height = heights.start().saturating_sub(MAX_SEGMENT_BLOCKS);
        let numbers = first_height / HEIGHTS_PER_DIRECTORY..=heights.end() / HEIGHTS_PER_DIRECTORY;
        if numbers.end().saturating_sub(*numbers.start()) <= 2 {
            return Ok(numbers.collect());
        }
        let paths = self.objects.list_directory(DIRECTORY)?.common_prefixes;
        let existing = paths.iter().filter_map(|path| path.filename()?.parse().ok());
        Ok(existing.filter(|number| numbers.contains(number)).collect())
    }

    fn list_directory(&self, number: u64, heights: &Heights) -> io::Result<Vec<ListedSegment>> {
        let mut file_counts = BTreeMap::<_, usize>::new();
        for object in self.objects.list_directory(&format!("{DIRECTORY}/{number:08}"))?.objects {
            if let Some((segment, file)) = object.location.filename().and_then(Segment::parse_name)
                && object.location.as_ref() == get_object_name(&segment, file)
            {
                *file_counts.entry((segment.first_height, segment.last_height)).or_default() += 1;
            }
        }
        let mut cache = self.segment_cache.lock();
        if cache.len() > MAX_CACHED_SEGMENTS {
            cache.clear();
        }
        cache.retain(|_, segment| segment.first_height / HEIGHTS_PER_DIRECTORY != number);
        let mut listed = Vec::new();
        for ((first_height, last_height), file_count) in file_counts {
            let segment = create_segment(&(first_height..=last_height));
            cache.insert(last_height, segment);
            if first_height <= *heights.end() && last_height >= *heights.start() {
                let has_all_files = file_count == SEGMENT_FILES.len();
                listed.push(ListedSegment { segment, has_all_files });
            }
        }
        Ok(listed)
    }

    /// Lists the segments that have any file and one of `heights`, in ascending order.
    pub(crate) fn list_segments(&self, heights: &Heights) -> io::Result<Vec<ListedSegment>> {
        let mut listed = Vec::new();
        for number in self.list_directories(heights)? {
            listed.extend(self.list_directory(number, heights)?);
        }
        Ok(listed)
    }

    /// Returns the first result of [`Self::list_segments`].
    pub(crate) fn find_first_segment(&self, heights: &Heights) -> io::Result<Option<Segment>> {
        for number in self.list_directories(heights)? {
            if let Some(first) = self.list_directory(number, heights)?.first() {
                return Ok(Some(first.segment));
            }
        }
        Ok(None)
    }

    pub(crate) fn write_file(
        &self,
        segment: &Segment,
        file: SegmentFile,
        bytes: Bytes,
    ) -> io::Result<()> {
        self.objects.write_object(&get_object_name(segment, file), bytes)
    }

    /// Copies the file, if it exists, to `damaged/`.
    pub(crate) fn save_damaged_file(&self, segment: &Segment, file: SegmentFile) -> io::Result<()> {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let copy_name = format!("damaged/{}.{}", segment.get_path(file), time.as_micros());
        // Some S3 services answer a copy of an absent object with status 400.
        match self.open_source(*segment).read_suffix(file, 1) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            _ => self.objects.copy_object(&get_object_name(segment, file), &copy_name),
        }
    }
}

impl SegmentCatalog for ArchiveStore {
    fn find_segment(&self, height: Height) -> io::Result<Option<Segment>> {
        let cached = self.segment_cache.lock().range(height..).next().map(|(_, &segment)| segment);
        let mut found = cached.filter(|segment| segment.first_height <= height);
        for last_height in [height, Height::MAX] {
            if found.is_none() {
                found = self.find_first_segment(&(height..=last_height))?;
            }
        }
        Ok(found)
    }

    fn open_source(&self, segment: Segment) -> Arc<dyn SegmentSource> {
        Arc::new(ObjectSource { objects: self.objects.clone(), segment })
    }
}

struct ObjectSource {
    objects: Arc<Objects>,
    segment: Segment,
}

impl SegmentSource for ObjectSource {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        let name = get_object_name(&self.segment, file);
        self.objects.read_object(&name, Some(GetRange::Suffix(max_length)))
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (name, end) = (get_object_name(&self.segment, file), range.end);
        let (length, bytes) = self.objects.read_object(&name, Some(range.into()))?;
        if length < end {
            let message = format!("{name} has {length} bytes, expected at least {end}");
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        Ok(bytes)
    }
}
