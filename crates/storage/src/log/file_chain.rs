//! Tells from their seals whether consecutive log files are complete.

use crate::layout::LogFileId;

#[derive(Default)]
pub(crate) struct LogFileChain {
    /// The trailing files that lack a seal, with their valid lengths.
    pub open_files: Vec<(LogFileId, u64)>,
}

impl LogFileChain {
    /// Returns the earlier files that `file_id` proves to be truncated.
    pub fn add_file(
        &mut self,
        file_id: LogFileId,
        length: u64,
        is_sealed: bool,
    ) -> Vec<(LogFileId, u64)> {
        // A file is written only after its predecessor's seal is synced.
        let truncated = if length > 0 { std::mem::take(&mut self.open_files) } else { Vec::new() };
        self.open_files.extend((!is_sealed).then_some((file_id, length)));
        truncated
    }

    /// A seal is written only once its successor exists.
    pub fn lacks_last_file(&self) -> bool {
        self.open_files.is_empty()
    }
}
