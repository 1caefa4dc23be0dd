//! Segment files. Their names follow from their heights, so finding one lists at most a few
//! directories, whatever the size of the archive.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use object_store::GetRange;
use wulan_storage::history::{Segment, SegmentFile, SegmentSource};
use wulan_types::Height;

use super::Objects;
use crate::{ArchiveStore, Heights, SegmentCatalog};

const DIRECTORY: &str = "segments";
const COPY_DIRECTORY: &str = "damaged";
/// As in [`Segment::get_path`].
const HEIGHTS_PER_DIRECTORY: u64 = 100_000;
pub(crate) const MAX_SEGMENT_BLOCKS: u64 = 65_536;
/// In the order of their upload, so that a reader who finds the blocks finds the others too.
pub(crate) const SEGMENT_FILES: [SegmentFile; 3] =
    [SegmentFile::Remittances, SegmentFile::Share, SegmentFile::Blocks];
const COPIED_RANGE_BYTES: u64 = 4 << 20;

pub struct ListedSegment {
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
        let names = self.objects.list_names(DIRECTORY, "0")?;
        let known = self.known_segments.lock().list_overlapping(heights).into_iter();
        let existing = (names.iter().filter_map(|name| name.parse().ok()))
            .chain(known.map(|segment| segment.first_height / HEIGHTS_PER_DIRECTORY));
        Ok(existing.filter(|number| numbers.contains(number)).collect())
    }

    /// Counts the files of `segment` that a read by name does not show to be absent.
    pub(crate) fn count_files(&self, segment: Segment) -> usize {
        let source = self.open_source(segment);
        let is_absent = |file| {
            source.read_suffix(file, 1).is_err_and(|error| error.kind() == io::ErrorKind::NotFound)
        };
        SEGMENT_FILES.into_iter().filter(|&file| !is_absent(file)).count()
    }

    fn list_directory(&self, number: u64, heights: &Heights) -> io::Result<Vec<ListedSegment>> {
        let known = self.known_segments.lock().list_overlapping(heights).into_iter();
        let known = known.filter(|segment| segment.first_height / HEIGHTS_PER_DIRECTORY == number);
        let mut file_counts = BTreeMap::from_iter(known.map(|segment| (segment, 0)));
        let directory = format!("{DIRECTORY}/{number:08}");
        for name in self.objects.list_names(&directory, &format!("{number:07}"))? {
            if let Some((segment, file)) = Segment::parse_name(&name)
                && format!("{directory}/{name}") == get_object_name(&segment, file)
            {
                *file_counts.entry(segment).or_default() += 1;
            }
        }
        let is_requested = |segment: &Segment| {
            segment.first_height <= *heights.end() && segment.last_height >= *heights.start()
        };
        file_counts.retain(|segment, count| *count == SEGMENT_FILES.len() || is_requested(segment));
        // A listing may omit a file that exists.
        for (&segment, count) in file_counts.iter_mut().filter(|own| *own.1 < SEGMENT_FILES.len()) {
            *count = self.count_files(segment);
        }
        let mut known = self.known_segments.lock();
        (file_counts.extract_if(.., |_, count| *count == 0))
            .for_each(|(segment, _)| known.remove_segment(&segment));
        let listed =
            file_counts.into_iter().map(|(own, count)| (own, count == SEGMENT_FILES.len()));
        let mut listed = Vec::from_iter(listed);
        known.record_listing(listed.iter().copied());
        listed.retain(|(segment, _)| is_requested(segment));
        let describe = |(segment, has_all_files)| ListedSegment { segment, has_all_files };
        Ok(listed.into_iter().map(describe).collect())
    }

    /// Lists the segments that have any file and one of `heights`, by their first heights.
    pub fn list_segments(&self, heights: &Heights) -> io::Result<Vec<ListedSegment>> {
        let mut listed = Vec::new();
        for number in self.list_directories(heights)? {
            listed.extend(self.list_directory(number, heights)?);
        }
        Ok(listed)
    }

    /// Returns the best segment with the lowest archived one of `heights`, by a new listing.
    pub(crate) fn find_first_segment(&self, heights: &Heights) -> io::Result<Option<Segment>> {
        let mut first = None::<Segment>;
        for number in self.list_directories(heights)? {
            if first.is_some() && number > heights.start() / HEIGHTS_PER_DIRECTORY {
                break;
            }
            first = first.or(self.list_directory(number, heights)?.first().map(|own| own.segment));
        }
        let select_best = |first: Segment| {
            let height = first.first_height.max(*heights.start());
            self.known_segments.lock().select_segment(height).unwrap_or(first)
        };
        Ok(first.map(select_best))
    }

    /// Fails if the file exists.
    pub(crate) fn create_file(
        &self,
        segment: &Segment,
        file: SegmentFile,
        bytes: Bytes,
    ) -> io::Result<()> {
        self.objects.create_object(&get_object_name(segment, file), bytes)
    }

    pub(crate) fn replace_file(
        &self,
        segment: &Segment,
        file: SegmentFile,
        bytes: Bytes,
    ) -> io::Result<()> {
        self.objects.write_object(&get_object_name(segment, file), bytes)
    }

    /// Copies the file to `damaged/`. Returns `false` if it can be neither linked nor read.
    pub(crate) fn save_damaged_file(
        &self,
        segment: &Segment,
        file: SegmentFile,
    ) -> io::Result<bool> {
        let time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let copy_name = format!("{COPY_DIRECTORY}/{}.{}", segment.get_path(file), time.as_micros());
        if self.objects.copy_object(&get_object_name(segment, file), &copy_name).is_ok() {
            return Ok(true);
        }
        let source = self.open_source(*segment);
        let read_file = || {
            let (length, mut bytes) = (source.read_suffix(file, 1)?.0, Vec::new());
            for start in (0..length).step_by(COPIED_RANGE_BYTES as usize) {
                bytes.extend(
                    source.read_range(file, start..length.min(start + COPIED_RANGE_BYTES))?,
                );
            }
            io::Result::Ok(bytes)
        };
        let Ok(bytes) = read_file() else { return Ok(false) };
        self.objects.write_object(&copy_name, bytes.into()).map(|()| true)
    }

    /// Opens `segment` once for each of its files in `damaged/`, with that copy in place of the file.
    pub(crate) fn open_saved_copies(&self, segment: Segment) -> Vec<Arc<dyn SegmentSource>> {
        let directory =
            format!("{COPY_DIRECTORY}/{:08}", segment.first_height / HEIGHTS_PER_DIRECTORY);
        let name_prefix = format!("{:012}-", segment.first_height);
        let open_copy = |name: String| {
            let (copied, file) = Segment::parse_name(name.rsplit_once('.')?.0)?;
            let copy = Some((file, format!("{directory}/{name}")));
            let source = ObjectSource { objects: self.objects.clone(), segment, copy };
            (copied == segment).then(|| Arc::new(source) as _)
        };
        let names = self.objects.list_names(&directory, &name_prefix).unwrap_or_default();
        names.into_iter().filter_map(open_copy).collect()
    }

    /// Deletes what writes of `heights` or of the records left before `time`.
    pub(crate) fn delete_staging_files(
        &self,
        heights: &Heights,
        time: SystemTime,
    ) -> io::Result<()> {
        let numbers = self.list_directories(heights)?.into_iter();
        let mut directories =
            numbers.map(|number| format!("{DIRECTORY}/{number:08}")).chain([String::new()]);
        directories.try_for_each(|directory| self.objects.delete_staging_files(&directory, time))
    }
}

impl SegmentCatalog for ArchiveStore {
    fn find_segment(&self, mut height: Height) -> io::Result<Option<Segment>> {
        while let Some(gap) = self.hidden_heights.gaps(&(height..=Height::MAX)).next() {
            height = *gap.start();
            let mut found = self.known_segments.lock().select_segment(height);
            for last_height in [height, Height::MAX] {
                if found.is_none() {
                    found = self.find_first_segment(&(height..=last_height))?;
                }
            }
            match found {
                Some(segment) if self.hidden_heights.overlaps(&segment.get_heights()) => {
                    height = segment.last_height + 1
                }
                found => return Ok(found),
            }
        }
        Ok(None)
    }

    fn open_source(&self, segment: Segment) -> Arc<dyn SegmentSource> {
        Arc::new(ObjectSource { objects: self.objects.clone(), segment, copy: None })
    }
}

struct ObjectSource {
    objects: Arc<dyn Objects>,
    segment: Segment,
    /// The object that stands in for one of the files.
    copy: Option<(SegmentFile, String)>,
}

impl ObjectSource {
    fn get_name(&self, file: SegmentFile) -> String {
        match &self.copy {
            Some((copied_file, name)) if *copied_file == file => name.clone(),
            _ => get_object_name(&self.segment, file),
        }
    }
}

impl SegmentSource for ObjectSource {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        self.objects.read_object(&self.get_name(file), Some(GetRange::Suffix(max_length)))
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let (name, end) = (self.get_name(file), range.end);
        let (length, bytes) = self.objects.read_object(&name, Some(range.into()))?;
        if length < end {
            let message = format!("{name} has {length} bytes, expected at least {end}");
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        Ok(bytes)
    }
}
