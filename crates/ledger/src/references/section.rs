//! The parts of a file that are read and verified alone. Each ends with a CRC-32 that also covers its
//! address, so that the intact bytes of another part do not pass.

use std::ops::Range;

use bytes::Bytes;
use wulan_types::{RecordFile, RecordStore};

pub(super) const CHECKSUM_BYTES: usize = 4;
/// The unit in which disks read.
pub(super) const BLOCK_BYTES: usize = 4_096;

/// Stands for one file in the checksums of its sections.
#[derive(Clone, Copy)]
pub(super) struct FileSeed(u32);

impl FileSeed {
    pub fn new(identity: &impl borsh::BorshSerialize) -> Self {
        Self(crc32fast::hash(&wulan_types::encode(identity)))
    }

    fn compute_checksum(self, offset: usize, payload: &[u8]) -> [u8; CHECKSUM_BYTES] {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.0);
        hasher.update(&(offset as u64).to_le_bytes());
        hasher.update(payload);
        hasher.finalize().to_le_bytes()
    }

    /// Pads the end of `file` with zeros, and completes the section at `range`.
    pub fn seal_section(self, file: &mut Vec<u8>, range: Range<usize>) {
        file.resize(range.end - CHECKSUM_BYTES, 0);
        let checksum = self.compute_checksum(range.start, &file[range.start..]);
        file.extend(checksum);
    }

    /// Returns the payload of the `section` at `offset`, if it is intact.
    pub fn verify_section(self, offset: usize, section: &[u8]) -> Option<&[u8]> {
        let (payload, checksum) = section.split_last_chunk()?;
        (self.compute_checksum(offset, payload) == *checksum).then_some(payload)
    }
}

pub(super) fn read_range(
    store: &dyn RecordStore,
    file: RecordFile,
    range: Range<usize>,
) -> Option<Bytes> {
    store.read_ranges(&[(file, range)]).pop()?
}
