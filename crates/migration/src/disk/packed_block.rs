//! The frame of a block, which omits the entries' fields that its compact batches already hold.
//!
//! Entries of other forms stay in the frame, so reading a block never reads a remittance.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Block, Entry, Height, Outcome};

use super::files::create_data_error;
use super::frame::FrameKind;
use super::layout::{Layout, Location};

/// Consecutive entries.
#[derive(BorshSerialize, BorshDeserialize)]
enum EntryRun {
    Literal(Vec<Entry>),
    /// Consecutive requests of the compact batch at `batch_index`.
    Reference {
        batch_index: u32,
        first_request: u32,
        outcomes: Vec<Outcome>,
    },
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PackedBlock {
    /// Has no entries.
    block: Block,
    compact_batches: Vec<Location>,
    runs: Vec<EntryRun>,
}

impl PackedBlock {
    /// Ignores the flag that disk formats 3 and 4 append.
    pub fn decode(mut payload: &[u8]) -> io::Result<Self> {
        Self::deserialize(&mut payload)
    }

    pub fn get_height(&self) -> Height {
        self.block.header.height
    }

    /// Reads the compact batches, and restores the entries.
    pub fn unpack_entries(self, layout: &Layout) -> io::Result<Arc<Block>> {
        let Self { mut block, compact_batches, runs } = self;
        let compact_batches =
            compact_batches.into_iter().map(|location| layout.read_batch(location));
        let compact_batches = compact_batches.collect::<io::Result<Vec<_>>>()?;
        for run in runs {
            match run {
                EntryRun::Literal(entries) => block.entries.extend(entries),
                EntryRun::Reference { batch_index, first_request, outcomes } => {
                    let batch = compact_batches.get(batch_index as usize);
                    let requests =
                        batch.and_then(|batch| batch.requests.get(first_request as usize..));
                    let requests = requests.unwrap_or_default().iter().zip(outcomes);
                    block
                        .entries
                        .extend(requests.map(|(request, outcome)| Entry::new(request, outcome)));
                }
            }
        }
        if block.entries.len() != block.header.entry_count as usize
            || !compact_batches.iter().all(|batch| block.batches.contains(&batch.id))
        {
            let height = block.header.height;
            return Err(create_data_error(format!(
                "the compact batches do not match the block at height {height}"
            )));
        }
        Ok(Arc::new(block))
    }
}

/// Reads the block at `location`, which must have `height`.
pub(crate) fn read_block(
    layout: &Layout,
    location: Location,
    height: Height,
) -> io::Result<Arc<Block>> {
    let block = match layout.read_frame(location)? {
        (FrameKind::PackedBlock, payload) => {
            PackedBlock::decode(&payload)?.unpack_entries(layout)?
        }
        (_, payload) => borsh::from_slice(&payload)?,
    };
    match block.header.height {
        found if found == height => Ok(block),
        found => {
            Err(create_data_error(format!("{location:?} has height {found}, expected {height}")))
        }
    }
}
