//! The segment and fragment files of a data directory.

use std::io;
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use wulan_types::Height;

use super::catalog::HeightSet;
use super::segment::{
    DiskSource, LINK_DIRECTORY_EXTENSION, LinkedRanges, Segment, SegmentFile, get_link_path,
};
use crate::file_system::{AtomicFile, allow_missing};
use crate::layout::Layout;

/// That of a complete `.blocks` file while its `.share` file gets its name.
const STAGED_EXTENSION: &str = "staged";

/// A `.blocks` file and its `.share` file. Segments sort before fragments.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FilePair {
    pub is_fragment: bool,
    pub first_height: Height,
    pub last_height: Height,
    /// Tells apart fragments of equal heights, and in memory the versions of a segment.
    pub sequence: u64,
}

/// Of [`SegmentFile::REQUIRED`], and then of the linked ranges that exist. An absent file has length 0.
pub(super) type FileLengths = [u64; 3];

pub(super) type LinkRecycler<'a> = dyn Fn(&Path) -> io::Result<()> + 'a;

impl FilePair {
    /// Returns a key that sorts before the segments that start at `height` or later.
    pub fn create_segment_key(height: Height) -> Self {
        Self { is_fragment: false, first_height: height, last_height: 0, sequence: 0 }
    }

    pub fn get_heights(&self) -> RangeInclusive<Height> {
        self.first_height..=self.last_height
    }

    pub fn get_segment(&self) -> Segment {
        Segment { first_height: self.first_height, last_height: self.last_height, id: None }
    }

    pub fn get_path(&self, layout: &Layout, file: SegmentFile) -> PathBuf {
        let segment = self.get_segment();
        if !self.is_fragment {
            return layout.get_segments_directory().join(segment.get_path(file));
        }
        let name =
            format!("{}_{}.{}", segment.get_file_stem(), self.sequence, file.get_extension());
        layout.get_fragments_directory().join(name)
    }

    pub fn get_damage_marker_path(&self, layout: &Layout) -> PathBuf {
        self.get_path(layout, SegmentFile::Blocks).with_extension("damaged")
    }

    pub fn get_link_directory(&self, layout: &Layout) -> PathBuf {
        self.get_path(layout, SegmentFile::Blocks).with_extension(LINK_DIRECTORY_EXTENSION)
    }

    fn parse_path(layout: &Layout, path: &Path) -> Option<Self> {
        let file_stem = path.file_stem()?.to_str()?;
        let (heights, sequence) = file_stem.split_once('_').unwrap_or((file_stem, "0"));
        let Segment { first_height, last_height, .. } = Segment::parse_stem(heights)?;
        let is_fragment = heights != file_stem;
        let pair =
            Self { is_fragment, first_height, last_height, sequence: sequence.parse().ok()? };
        SegmentFile::REQUIRED
            .iter()
            .any(|&file| pair.get_path(layout, file) == path)
            .then_some(pair)
    }

    pub fn open_source(&self, layout: &Layout) -> Arc<DiskSource> {
        let path = self.get_path(layout, SegmentFile::Blocks);
        Arc::new(DiskSource::new(layout.file_system.clone(), path))
    }

    pub fn create_file(&self, layout: &Layout, file: SegmentFile) -> io::Result<AtomicFile> {
        let path = self.get_path(layout, file);
        layout.create_parents(&path)?;
        layout.file_system.create_atomic_file(&path)
    }

    /// Durably names both files. The `.blocks` file appears last, so a process that lists it finds
    /// both. It is staged first, so a crash in between does not look like its loss.
    pub fn commit_files(
        &self,
        layout: &Layout,
        blocks_file: AtomicFile,
        share_file: AtomicFile,
    ) -> io::Result<()> {
        let (file_system, path) = (&layout.file_system, self.get_path(layout, SegmentFile::Blocks));
        let staged_path = path.with_extension(STAGED_EXTENSION);
        let share_path = self.get_path(layout, SegmentFile::Share);
        let result = blocks_file
            .commit_file_as(&staged_path)
            .and_then(|()| share_file.commit_file_as(&share_path));
        if result.is_err() && !file_system.has_entry(&share_path)? {
            allow_missing(file_system.remove_file(&staged_path))?;
        }
        result?;
        file_system.rename_file(&staged_path, &path)?;
        file_system.sync_parent(&path)
    }

    pub fn measure_lengths(
        &self,
        layout: &Layout,
        ranges: &LinkedRanges,
    ) -> io::Result<FileLengths> {
        let [blocks, share] = SegmentFile::REQUIRED
            .map(|file| layout.file_system.get_file_length(&self.get_path(layout, file)));
        let measure_link = |(file, range): (_, Range<u64>)| {
            let path = get_link_path(&self.get_link_directory(layout), file);
            Ok(layout
                .file_system
                .get_file_length(&path)?
                .min(range.end)
                .saturating_sub(range.start))
        };
        Ok([blocks?, share?, ranges.list_ranges().map(measure_link).sum::<io::Result<_>>()?])
    }

    /// Needs no sync: files that return after a crash are deleted again.
    pub fn delete_files(&self, layout: &Layout) -> io::Result<()> {
        self.recycle_files(layout, &|_| Ok(()))
    }

    /// Like [`Self::delete_files`]. `recycle_links` may first move files out of the links' directory.
    pub fn recycle_files(&self, layout: &Layout, recycle_links: &LinkRecycler) -> io::Result<()> {
        let paths = SegmentFile::REQUIRED.map(|file| self.get_path(layout, file));
        ([self.get_damage_marker_path(layout)].iter().chain(&paths))
            .try_for_each(|path| allow_missing(layout.file_system.remove_file(path)).map(drop))?;
        self.delete_links(layout, recycle_links)
    }

    pub fn delete_links(&self, layout: &Layout, recycle_links: &LinkRecycler) -> io::Result<()> {
        let directory = self.get_link_directory(layout);
        if !layout.file_system.has_entry(&directory)? {
            return Ok(());
        }
        // Files that returned after a crash without their links would count as damaged.
        layout.file_system.sync_parent(&directory)?;
        recycle_links(&directory)?;
        layout.file_system.remove_directory(&directory)
    }
}

/// Completes the pair of a staged file if only its `.blocks` file is absent, and else deletes it.
fn resolve_staged_file(layout: &Layout, staged_path: &Path) -> io::Result<()> {
    let file_system = &layout.file_system;
    let [blocks_path, share_path] =
        SegmentFile::REQUIRED.map(|file| staged_path.with_extension(file.get_extension()));
    if file_system.has_entry(&share_path)? && !file_system.has_entry(&blocks_path)? {
        wulan_types::mark_coverage("staged_file_completes_its_pair", true);
        return file_system.rename_file(staged_path, &blocks_path);
    }
    file_system.remove_file(staged_path)
}

/// The sorted `paths` are the entries of the directory that holds `path`.
fn is_unused_link_directory(path: &Path, paths: &[PathBuf]) -> bool {
    let has_file =
        |file: SegmentFile| paths.binary_search(&path.with_extension(file.get_extension())).is_ok();
    path.extension() == Some(LINK_DIRECTORY_EXTENSION.as_ref())
        && !SegmentFile::REQUIRED.into_iter().any(has_file)
}

/// Lists the entries of `directory`. With `is_recovering`, it deletes unfinished files, and syncs
/// the names that a crashed process may have left in the cache only.
pub(super) fn list_committed_files(
    layout: &Layout,
    directory: &Path,
    is_recovering: bool,
) -> io::Result<Vec<PathBuf>> {
    let file_system = &layout.file_system;
    let Some(paths) = allow_missing(file_system.list_directory(directory))? else {
        return Ok(Vec::new());
    };
    let (temporary_paths, paths): (Vec<_>, _) = (paths.into_iter())
        .partition(|path| path.extension() == Some(AtomicFile::TEMPORARY_EXTENSION.as_ref()));
    if is_recovering {
        temporary_paths.iter().try_for_each(|path| file_system.remove_file(path))?;
        (paths.iter().filter(|path| path.extension() == Some(STAGED_EXTENSION.as_ref())))
            .try_for_each(|path| resolve_staged_file(layout, path))?;
        file_system.sync_directory(directory)?;
        // A crash may have come before the commit of a pair, or after its deletion.
        for path in paths.iter().filter(|path| is_unused_link_directory(path, &paths)) {
            file_system.remove_directory(path)?;
        }
    }
    Ok(paths)
}

/// Lists the pairs of which at least one file exists, with repeats.
pub(super) fn list_file_pairs(layout: &Layout, is_recovering: bool) -> io::Result<Vec<FilePair>> {
    // Beside a running replica, blocks move from fragments to segments, so this order misses none.
    let mut paths = list_committed_files(layout, &layout.get_fragments_directory(), is_recovering)?;
    let segments_directory = layout.get_segments_directory();
    for (_, directory) in layout.file_system.list_numbered_entries(&segments_directory)? {
        paths.extend(list_committed_files(layout, &directory, is_recovering)?);
    }
    if is_recovering {
        allow_missing(layout.file_system.sync_directory(&segments_directory))?;
    } else {
        // A pair that is being committed has lost no file, and its blocks are still in their sources.
        let staged = paths.iter().filter(|own| own.extension() == Some(STAGED_EXTENSION.as_ref()));
        for staged_path in Vec::from_iter(staged.cloned()) {
            let [blocks_path, share_path] =
                SegmentFile::REQUIRED.map(|file| staged_path.with_extension(file.get_extension()));
            if !paths.contains(&blocks_path) {
                paths.retain(|path| *path != share_path);
            }
        }
    }
    Ok(paths.iter().filter_map(|path| FilePair::parse_path(layout, path)).collect())
}

/// Deletes the single files that a crash has left of pairs which were pruned, or sealed in segments.
/// `pairs` has an element for each file. Returns the other pairs.
pub(super) fn finish_deletions(
    layout: &Layout,
    mut pairs: Vec<FilePair>,
    watermark: Height,
) -> io::Result<Vec<FilePair>> {
    pairs.sort_unstable();
    let mut unneeded_heights = HeightSet::from([0..=watermark.saturating_sub(1)]);
    let mut remaining_pairs = Vec::new();
    // Segments come first.
    for files in pairs.chunk_by(PartialEq::eq) {
        let (pair, is_complete) = (files[0], files.len() == SegmentFile::REQUIRED.len());
        let is_unneeded = match pair.is_fragment {
            true => unneeded_heights.gaps(&pair.get_heights()).next().is_none(),
            false => pair.last_height < watermark,
        };
        if !is_complete && is_unneeded {
            pair.delete_files(layout)?;
            continue;
        } else if is_complete && !pair.is_fragment {
            unneeded_heights.insert(pair.get_heights());
        }
        remaining_pairs.push(pair);
    }
    Ok(remaining_pairs)
}

/// Deletes the leading directories of segments that are empty.
pub(super) fn delete_empty_directories(layout: &Layout) -> io::Result<()> {
    let file_system = &layout.file_system;
    for (_, directory) in file_system.list_numbered_entries(&layout.get_segments_directory())? {
        if !file_system.list_directory(&directory)?.is_empty() {
            break;
        }
        file_system.remove_directory(&directory)?;
    }
    Ok(())
}
