//! Balance checkpoints: one file of sorted pages for each close of a business day.
//!
//! They only shorten the history that a statement reads, so a missing or damaged file costs time
//! but no correctness. They are pruned with their blocks.

use std::fs::{self, File};
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use wulan_types::{CHECKPOINT_PAGE_LENGTH, CheckpointPage, Height, encode};

use crate::error::{PathContext, create_data_error};
use crate::files::{
    SYNC_INTERVAL_BYTES, commit_file, create_parents, create_temporary_file, list_numbered_entries,
};

const EXTENSION: &str = "balances";
/// A page and its checksum.
const RECORD_BYTES: usize = 8 + 8 * CHECKPOINT_PAGE_LENGTH + 4;

pub(crate) struct CheckpointFiles {
    directory: PathBuf,
}

/// An absent page stands for zeros, so each checksum also proves that the file is not truncated.
fn compute_crc(
    height: Height,
    record_index: usize,
    record_count: usize,
    page: &CheckpointPage,
) -> u32 {
    crc32fast::hash(&encode(&(height, record_index as u64, record_count as u64, page)))
}

fn write_records(
    file: File,
    height: Height,
    pages: &mut dyn ExactSizeIterator<Item = CheckpointPage>,
) -> io::Result<()> {
    let (mut writer, record_count) = (BufWriter::new(file), pages.len());
    for (index, page) in pages.enumerate() {
        writer.write_all(&encode(&(page, compute_crc(height, index, record_count, &page))))?;
        if (index + 1) % (SYNC_INTERVAL_BYTES as usize / RECORD_BYTES) == 0 {
            writer.get_ref().sync_data()?;
        }
    }
    writer.flush()
}

fn search_file(path: &Path, height: Height, index: u64) -> io::Result<u64> {
    let file = File::open(path)?;
    let record_count = file.metadata()?.len() as usize / RECORD_BYTES;
    let (mut low, mut high, mut record) = (0, record_count.max(1), [0; RECORD_BYTES]);
    while low < high {
        let middle = usize::midpoint(low, high);
        file.read_exact_at(&mut record, (middle * RECORD_BYTES) as u64)?;
        let (page @ (first_index, values), crc): (CheckpointPage, u32) =
            borsh::from_slice(&record)?;
        if crc != compute_crc(height, middle, record_count, &page) {
            return Err(create_data_error("invalid page checksum"));
        }
        match index.checked_sub(first_index).map(|offset| values.get(offset as usize)) {
            Some(Some(&value)) => return Ok(value),
            Some(None) => low = middle + 1,
            None => high = middle,
        }
    }
    Ok(0)
}

impl CheckpointFiles {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    pub fn write_file(
        &self,
        height: Height,
        pages: &mut dyn ExactSizeIterator<Item = CheckpointPage>,
    ) -> io::Result<()> {
        let path = self.directory.join(format!("{height:012}.{EXTENSION}"));
        create_parents(&path)?;
        let (file, temporary_path) = create_temporary_file(&path)?;
        (write_records(file, height, pages).with_path(&temporary_path))
            .and_then(|()| commit_file(&temporary_path, &path))
            .inspect_err(|_| _ = fs::remove_file(&temporary_path))
    }

    pub fn find_value(&self, heights: RangeInclusive<Height>, index: u64) -> Option<(Height, u64)> {
        let files = list_numbered_entries(&self.directory).ok()?.into_iter();
        files
            .filter(|(height, path)| {
                heights.contains(height) && path.extension() == Some(EXTENSION.as_ref())
            })
            .find_map(|(height, path)| Some((height, search_file(&path, height, index).ok()?)))
    }
}

#[test]
fn a_damaged_or_truncated_checkpoint_is_skipped() -> io::Result<()> {
    let directory = tempfile::tempdir()?;
    let files = CheckpointFiles::new(directory.path().join("checkpoints"));
    for height in [5, 9] {
        let pages = [0, 256, 512].map(|first| (first, [height + first; CHECKPOINT_PAGE_LENGTH]));
        files.write_file(height, &mut pages.into_iter())?;
    }
    let values = [127, 128, 256, 639, 640].map(|index| files.find_value(1..=9, index));
    assert_eq!(values, [5, 0, 261, 517, 0].map(|value| Some((5, value))));
    assert_eq!(files.find_value(6..=8, 0), None);
    let path = directory.path().join("checkpoints/000000000005.balances");
    let mut bytes = fs::read(&path)?;
    bytes[2 * RECORD_BYTES + 8] ^= 1;
    for record_count in 0..=3 {
        fs::write(&path, &bytes[..record_count * RECORD_BYTES])?;
        assert_eq!(files.find_value(1..=9, 512), Some((9, 521)));
    }
    Ok(())
}
