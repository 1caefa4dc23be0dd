//! Writes segment files. No listing authorises a write: a new file is created only if its name is
//! free, and a present one is first copied to `damaged/`. The identity is checked before each write.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use wulan_storage::file_system::{FileSystem, OsFileSystem};
use wulan_storage::history::SegmentFile;

use super::Archiver;
use super::inspection::Inspection;
use crate::assembly::{AssembledSegment, Assembler};
use crate::remote::Service;
use crate::store::SEGMENT_FILES;

/// The files of an assembled segment that are to be written.
#[derive(Default)]
pub(super) struct WritePlan {
    pub absent_files: BTreeSet<SegmentFile>,
    pub replaced_files: BTreeSet<SegmentFile>,
    /// Those of `replaced_files` that stay unreadable. They need no copy, as their successors are complete.
    pub unreadable_files: BTreeSet<SegmentFile>,
}

impl Archiver {
    /// Writes the planned files, and verifies the segment.
    pub(super) fn write_files(
        &self,
        assembler: &mut Assembler,
        assembled: AssembledSegment,
        plan: &WritePlan,
    ) -> Result<()> {
        let (segment, heights) = (assembled.segment, assembled.segment.get_heights());
        self.state.lock().inventory.suspended_heights.remove(heights.clone());
        self.store_files(assembled, plan)?;
        let Inspection { damaged_files, completeness, .. } =
            self.inspect_segment(assembler, segment)?;
        ensure!(
            damaged_files.is_empty(),
            "the files {damaged_files:?} of heights {heights:?} are damaged after their upload"
        );
        tracing::debug!(?heights, ?completeness, "archived a segment");
        Ok(())
    }

    fn store_files(&self, assembled: AssembledSegment, plan: &WritePlan) -> Result<()> {
        let AssembledSegment { segment, files: mut source, .. } = assembled;
        let selected_files = &plan.absent_files | &plan.replaced_files;
        source.0.retain(|file, _| selected_files.contains(file));
        // Without hard links, the copy of a replaced file takes space too.
        let copy_count = |file| 1 + usize::from(plan.replaced_files.contains(file));
        let byte_count = source.0.iter().map(|(file, bytes)| copy_count(file) * bytes.len()).sum();
        let _guard = self.reserve_space(byte_count)?;
        for &file in &plan.replaced_files {
            self.confirm_identity()?;
            ensure!(
                self.store.save_damaged_file(&segment, file)?
                    || plan.unreadable_files.contains(&file),
                "cannot copy {} to damaged/",
                segment.get_path(file)
            );
        }
        for file in SEGMENT_FILES {
            let Some(bytes) = source.0.remove(&file) else { continue };
            self.confirm_identity()?;
            match plan.replaced_files.contains(&file) {
                true => self.store.replace_file(&segment, file, bytes)?,
                false => self.store.create_file(&segment, file, bytes)?,
            }
        }
        Ok(())
    }

    /// Fails unless `byte_count` fits beside the space that the replica needs on the same volume.
    /// The guard keeps other threads from counting on the same space.
    fn reserve_space(&self, byte_count: usize) -> Result<Option<parking_lot::MutexGuard<'_, ()>>> {
        let Some(directory) = self.config.get_directory() else { return Ok(None) };
        let Some(reserved_bytes) = self.member.find_reserved_bytes(directory) else {
            return Ok(None);
        };
        let guard = self.space_lock.lock();
        let free_bytes = OsFileSystem.measure_space(directory)?.free_bytes;
        ensure!(
            free_bytes >= reserved_bytes.saturating_add(byte_count as u64),
            "the archive shares the data directory's volume, which has {free_bytes} free bytes; it needs {byte_count} beyond the {reserved_bytes} that it leaves to the replica, so enlarge the volume or move the archive"
        );
        Ok(Some(guard))
    }
}
