//! The identity of a segment, and the names of its files.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Digest, Height};

/// The segments that start within this many heights share a directory.
const DIRECTORY_HEIGHT_COUNT: u64 = 100_000;

/// A non-empty range of blocks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    pub first_height: Height,
    pub last_height: Height,
    /// The digest of the last header, if it is known. Files with another one count as damaged.
    pub id: Option<Digest>,
}

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum SegmentFile {
    /// The blocks and their index. Without links, the bytes are the same at every member.
    Blocks,
    /// One member's certificates and forms of the batches.
    Share,
    /// One bank's whole requests. It is optional, since enough shares yield them.
    Remittances,
}

impl SegmentFile {
    pub const ALL: [Self; 3] = [Self::Blocks, Self::Share, Self::Remittances];
    pub const REQUIRED: [Self; 2] = [Self::Blocks, Self::Share];

    pub fn get_extension(self) -> &'static str {
        match self {
            Self::Blocks => "blocks",
            Self::Share => "share",
            Self::Remittances => "remittances",
        }
    }
}

impl Segment {
    pub fn get_heights(&self) -> RangeInclusive<Height> {
        self.first_height..=self.last_height
    }

    pub(crate) fn get_file_stem(&self) -> String {
        format!("{:012}-{:012}", self.first_height, self.last_height)
    }

    /// Returns a relative path. Such paths sort by height.
    pub fn get_path(&self, file: SegmentFile) -> String {
        let directory_number = self.first_height / DIRECTORY_HEIGHT_COUNT;
        format!("{directory_number:08}/{}.{}", self.get_file_stem(), file.get_extension())
    }

    pub(crate) fn parse_stem(file_stem: &str) -> Option<Self> {
        let (first, last) = file_stem.split_once('-')?;
        let (first_height, last_height) = (first.parse().ok()?, last.parse().ok()?);
        (first_height > 0 && (first_height..Height::MAX).contains(&last_height)).then_some(Self {
            first_height,
            last_height,
            id: None,
        })
    }

    /// Parses the last component of a result of [`Self::get_path`].
    pub fn parse_name(file_name: &str) -> Option<(Self, SegmentFile)> {
        let (file_stem, extension) = file_name.split_once('.')?;
        let file = SegmentFile::ALL.into_iter().find(|file| file.get_extension() == extension)?;
        Some((Self::parse_stem(file_stem)?, file))
    }
}
