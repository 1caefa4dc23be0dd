//! The frame of a block, which omits the entries' fields that its compact batches already hold.
//!
//! Entries of other forms stay in the frame, so reading a block never reads a remittance.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use wulan_types::{Batch, Block, BlockInventory, Entry, Height, Outcome, encode_into};

use crate::error::create_data_error;
use crate::frame::FrameKind;
use crate::layout::{Layout, Location};

/// A compact or shard form, and its frame.
pub(crate) type PartialFrame = (Arc<Batch>, Location);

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
    #[borsh(deserialize_with = "read_optional_flag")]
    has_shard_forms: bool,
}

/// The frames of release 0.2.0 end before the flag.
fn read_optional_flag(reader: &mut impl io::Read) -> io::Result<bool> {
    let mut flag = [0];
    Ok(reader.read(&mut flag)? == 1 && flag == [1])
}

fn create_runs(entries: &[Entry], compact_frames: &[PartialFrame]) -> Vec<EntryRun> {
    let mut sources =
        HashMap::with_capacity_and_hasher(entries.len(), foldhash::fast::RandomState::default());
    for (batch_index, (batch, _)) in (0u32..).zip(compact_frames) {
        for (request_index, request) in (0u32..).zip(batch.requests.iter()) {
            sources.entry(&request.digest).or_insert((batch_index, request_index, request));
        }
    }
    let mut runs = Vec::new();
    for entry in entries {
        let source = sources
            .get(&entry.request_digest)
            .filter(|(.., request)| request.id == entry.id && request.operation == entry.operation);
        match (source, runs.last_mut()) {
            (None, Some(EntryRun::Literal(entries))) => entries.push(entry.clone()),
            (None, _) => runs.push(EntryRun::Literal(vec![entry.clone()])),
            (
                Some(&(batch, request, _)),
                Some(EntryRun::Reference { batch_index, first_request, outcomes }),
            ) if (*batch_index, *first_request + outcomes.len() as u32) == (batch, request) => {
                outcomes.push(entry.outcome)
            }
            (Some(&(batch_index, first_request, _)), _) => {
                let outcomes = vec![entry.outcome];
                runs.push(EntryRun::Reference { batch_index, first_request, outcomes })
            }
        }
    }
    runs
}

/// Returns the frame of `block`, whose batches are full except for `partial_frames`.
pub(crate) fn encode_block(block: &Block, partial_frames: &[PartialFrame]) -> (FrameKind, Bytes) {
    let mut bytes = Vec::with_capacity(4096 + 104 * block.entries.len());
    if partial_frames.is_empty() {
        encode_into(&mut bytes, block);
        return (FrameKind::Block, bytes.into());
    }
    let compact_frames: Vec<_> =
        partial_frames.iter().filter(|(batch, _)| batch.is_compact()).cloned().collect();
    let packed = PackedBlock {
        block: Block {
            header: block.header.clone(),
            cut: block.cut.clone(),
            batches: block.batches.clone(),
            entries: Vec::new(),
            net_positions: block.net_positions.clone(),
            decision: block.decision.clone(),
        },
        compact_batches: compact_frames.iter().map(|&(_, location)| location).collect(),
        runs: create_runs(&block.entries, &compact_frames),
        has_shard_forms: compact_frames.len() < partial_frames.len(),
    };
    encode_into(&mut bytes, &packed);
    (FrameKind::PackedBlock, bytes.into())
}

impl PackedBlock {
    pub fn get_height(&self) -> Height {
        self.block.header.height
    }

    /// Reads the compact batches, and restores the entries.
    pub fn unpack_entries(self, layout: &Layout) -> io::Result<BlockInventory> {
        let Self { mut block, compact_batches, runs, has_shard_forms } = self;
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
        Ok(BlockInventory { block: Arc::new(block), compact_batches, has_shard_forms })
    }
}

/// Reads the block at `location`, which must have `height`, with the batches that were compact
/// when it was written.
pub(crate) fn read_block(
    layout: &Layout,
    location: Location,
    height: Height,
) -> io::Result<BlockInventory> {
    let inventory = match layout.read_frame(location)? {
        (FrameKind::PackedBlock, payload) => {
            borsh::from_slice::<PackedBlock>(&payload)?.unpack_entries(layout)?
        }
        (_, payload) => BlockInventory {
            block: borsh::from_slice(&payload)?,
            compact_batches: Vec::new(),
            has_shard_forms: false,
        },
    };
    match inventory.block.header.height {
        found if found == height => Ok(inventory),
        found => {
            Err(create_data_error(format!("{location:?} has height {found}, expected {height}")))
        }
    }
}
