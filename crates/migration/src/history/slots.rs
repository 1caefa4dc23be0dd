//! A bucket's `.heights` file, with one checksummed 64-byte slot for each height.

use std::io;

use borsh::BorshDeserialize;
use wulan_types::{Height, Micros, encode};

use crate::disk::files::{PathContext, allow_missing, read_intact_sectors};
use crate::disk::layout::{BUCKET_HEIGHTS, BucketId, Layout, Location, SegmentId};

pub(super) const EXTENSION: &str = "heights";
const SLOT_BYTES: usize = 64;

#[derive(BorshDeserialize)]
pub(super) struct Slot {
    _ledger_time: Micros,
    _block: Location,
    pub certificate: Location,
    /// The first log segment that the block or its batches lie in. `None` for a fetched block.
    pub first_segment: Option<SegmentId>,
}

pub(super) struct SlotFile(Vec<u8>);

impl SlotFile {
    /// A missing file has no slots.
    pub fn read_bucket(layout: &Layout, bucket: BucketId) -> io::Result<Self> {
        let (path, mut bytes) = (layout.get_bucket_path(bucket, EXTENSION), Vec::new());
        let result =
            std::fs::File::open(&path).and_then(|file| read_intact_sectors(&file, &mut bytes));
        allow_missing(result).with_path(&path).map(|_| Self(bytes))
    }

    /// Returns `None` if the slot is unwritten or damaged.
    pub fn find_slot(&self, height: Height) -> Option<Slot> {
        let bytes = self.0.chunks_exact(SLOT_BYTES).nth((height % BUCKET_HEIGHTS) as usize)?;
        let (mut body, crc) = bytes.split_last_chunk()?;
        let is_valid = crc32fast::hash(&encode(&(height, body))).to_le_bytes() == *crc;
        is_valid.then(|| Slot::deserialize(&mut body).ok())?
    }
}
