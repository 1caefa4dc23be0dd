//! The export of certified blocks for an external checker.
//!
//! The file is a sequence of records: a little-endian `u32` length, then the Borsh encoding of an
//! [`ExportedBlock`]. Heights repeat after a restart, and jump after a snapshot is installed.

use std::fs::{File, OpenOptions};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{BatchId, Block, BlockDecision, BlockHeader, Entry, Height, Micros, ReplicaId};

use crate::terminals::append_frame;

const PREFIX_BYTES: usize = 4;

/// A block as one replica certified it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExportedBlock {
    /// Microseconds since the Unix epoch.
    pub certified_at: Micros,
    pub header: BlockHeader,
    /// `None` for a slot that a view change emptied.
    pub proposer: Option<ReplicaId>,
    pub decision: BlockDecision,
    /// Present if the replica runs with `export_entries`.
    pub entries: Option<Vec<Entry>>,
    /// Present together with `entries`.
    pub net_positions: Option<Vec<i128>>,
    /// The batches and the oldest retained height, which `summary_digest` covers. Present together
    /// with `entries`.
    pub summary_inputs: Option<(Vec<BatchId>, Height)>,
}

/// Reads the records that are complete when it is called. A torn tail is not an error.
pub fn read_history<P: AsRef<Path>>(
    path: P,
) -> impl Iterator<Item = io::Result<ExportedBlock>> + use<P> {
    let mut state = Some(File::open(path).and_then(RecordReader::new));
    // `state` stays empty after an error, which ends the iteration.
    std::iter::from_fn(move || {
        let result = state.take()?.and_then(|mut reader| {
            let block = reader.read_block()?;
            state = block.is_some().then_some(Ok(reader));
            Ok(block)
        });
        result.transpose()
    })
}

struct RecordReader {
    file: BufReader<File>,
    file_length: u64,
    /// The end of the latest complete record.
    offset: u64,
}

impl RecordReader {
    fn new(file: File) -> io::Result<Self> {
        Ok(Self { file_length: file.metadata()?.len(), file: BufReader::new(file), offset: 0 })
    }

    /// Returns the length of the next record, if the file holds all of it.
    fn read_length(&mut self) -> io::Result<Option<u32>> {
        let body_offset = self.offset + PREFIX_BYTES as u64;
        if body_offset > self.file_length {
            return Ok(None);
        }
        let length = u32::deserialize_reader(&mut self.file)?;
        if body_offset + u64::from(length) > self.file_length {
            return Ok(None);
        }
        self.offset = body_offset + u64::from(length);
        Ok(Some(length))
    }

    fn read_block(&mut self) -> io::Result<Option<ExportedBlock>> {
        let Some(length) = self.read_length()? else { return Ok(None) };
        let mut body = vec![0; length as usize];
        self.file.read_exact(&mut body)?;
        borsh::from_slice(&body).map(Some)
    }
}

/// Appends to a history file. It does not sync, so it survives SIGKILL but not a loss of power.
pub(crate) struct HistoryWriter {
    file: File,
    has_entries: bool,
    buffer: Vec<u8>,
}

impl HistoryWriter {
    /// Opens or creates the file, and truncates a torn tail.
    pub fn open(path: &Path, has_entries: bool) -> io::Result<Self> {
        let file = OpenOptions::new().create(true).append(true).mode(0o600).open(path)?;
        let mut reader = RecordReader::new(File::open(path)?)?;
        while let Some(length) = reader.read_length()? {
            reader.file.seek_relative(length.into())?;
        }
        file.set_len(reader.offset)?;
        Ok(Self { file, has_entries, buffer: Vec::new() })
    }

    pub fn append_block(&mut self, block: &Block, certified_at: Micros) -> io::Result<()> {
        // The fields of `ExportedBlock`, borrowed.
        let fields = (
            certified_at,
            &block.header,
            block.cut.get_proposer(),
            &block.decision,
            self.has_entries.then_some(&block.entries),
            self.has_entries.then_some(&block.net_positions),
            (block.commitments.as_ref().filter(|_| self.has_entries))
                .map(|own| (&block.batches, own.oldest_height)),
        );
        self.buffer.clear();
        append_frame(&mut self.buffer, &fields);
        self.file.write_all(&self.buffer)
    }
}
