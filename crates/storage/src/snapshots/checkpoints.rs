//! Balance checkpoints: one file of sorted pages for each close of a business day.
//!
//! They only shorten the history that a statement reads, so a missing or damaged file costs time
//! but no correctness. They are pruned with their blocks.

use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;

use wulan_types::{CHECKPOINT_PAGE_LENGTH, CheckpointPage, Height, encode};

use crate::error::create_data_error;
use crate::file_system::{File, FileSystem, OpenMode};

const EXTENSION: &str = "balances";
/// A page and its checksum.
const RECORD_BYTES: usize = 8 + 8 * CHECKPOINT_PAGE_LENGTH + 4;

pub(crate) struct CheckpointFiles {
    file_system: Arc<dyn FileSystem>,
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

fn search_file(file: &dyn File, height: Height, index: u64) -> io::Result<u64> {
    let record_count = file.get_metadata()?.length as usize / RECORD_BYTES;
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
    pub fn new(file_system: Arc<dyn FileSystem>, directory: PathBuf) -> Self {
        Self { file_system, directory }
    }

    pub fn write_file(
        &self,
        height: Height,
        pages: &mut dyn ExactSizeIterator<Item = CheckpointPage>,
    ) -> io::Result<()> {
        let path = self.directory.join(format!("{height:012}.{EXTENSION}"));
        self.file_system.create_parents(&path)?;
        let (file, record_count) = (self.file_system.create_atomic_file(&path)?, pages.len());
        let mut writer = BufWriter::new(file);
        for (index, page) in pages.enumerate() {
            writer.write_all(&encode(&(page, compute_crc(height, index, record_count, &page))))?;
        }
        writer.into_inner()?.commit_file()
    }

    pub fn find_value(&self, heights: RangeInclusive<Height>, index: u64) -> Option<(Height, u64)> {
        let files = self.file_system.list_numbered_entries(&self.directory).ok()?.into_iter();
        files
            .filter(|(height, path)| {
                heights.contains(height) && path.extension() == Some(EXTENSION.as_ref())
            })
            .find_map(|(height, path)| {
                let file = self.file_system.open_file(&path, OpenMode::Read).ok()?;
                Some((height, search_file(&*file, height, index).ok()?))
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::file_system::SimulatedFileSystem;

    #[test]
    fn a_damaged_or_truncated_checkpoint_is_skipped() -> io::Result<()> {
        let file_system: Arc<dyn FileSystem> = Arc::new(SimulatedFileSystem::new(0));
        let files = CheckpointFiles::new(file_system.clone(), "/checkpoints".into());
        for height in [5, 9] {
            let pages =
                [0, 256, 512].map(|first| (first, [height + first; CHECKPOINT_PAGE_LENGTH]));
            files.write_file(height, &mut pages.into_iter())?;
        }
        let values = [127, 128, 256, 639, 640].map(|index| files.find_value(1..=9, index));
        assert_eq!(values, [5, 0, 261, 517, 0].map(|value| Some((5, value))));
        assert_eq!(files.find_value(6..=8, 0), None);
        let path = PathBuf::from("/checkpoints/000000000005.balances");
        let mut bytes = file_system.read_file(&path)?;
        bytes[2 * RECORD_BYTES + 8] ^= 1;
        for record_count in 0..=3 {
            file_system.replace_file(&path, &bytes[..record_count * RECORD_BYTES])?;
            assert_eq!(files.find_value(1..=9, 512), Some((9, 521)));
        }
        Ok(())
    }
}
