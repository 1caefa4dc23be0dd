//! Reads and edits the frames of a legacy log, independently of the migration's readers.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use wulan_types::*;

const HEADER_BYTES: usize = 29;
pub const BATCH: u8 = 0;
pub const BLOCK: u8 = 1;
pub const CERTIFICATE: u8 = 2;
pub const CONSENSUS: u8 = 3;
pub const REJOIN_STATE: u8 = 4;
/// Every reader skips such a frame.
const SYNC_POINT: u8 = 5;
const PACKED_BLOCK: u8 = 9;

pub struct Frame {
    path: PathBuf,
    marker: [u8; 8],
    offset: u64,
    pub kind: u8,
    pub payload: Vec<u8>,
}

impl Frame {
    pub fn is_block(&self) -> bool {
        matches!(self.kind, BLOCK | PACKED_BLOCK)
    }

    /// Returns the header of a block or a certificate.
    pub fn decode_header(&self) -> Option<BlockHeader> {
        (self.is_block() || self.kind == CERTIFICATE)
            .then(|| BlockHeader::deserialize(&mut &self.payload[..]).unwrap())
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) {
        fs::File::options()
            .write(true)
            .open(&self.path)
            .unwrap()
            .write_all_at(bytes, offset)
            .unwrap();
    }

    fn write_frame(&self) {
        let (length, crc) = (self.payload.len() as u32, crc32fast::hash(&self.payload));
        let header = (self.marker, self.kind, length, self.offset, crc);
        let header_crc = crc32fast::hash(&encode(&(self.offset, header)));
        self.write_bytes(
            self.offset,
            &[encode(&(header, header_crc)), self.payload.clone()].concat(),
        );
    }

    /// Leaves a valid log without this record.
    pub fn remove_record(self) {
        Self { kind: SYNC_POINT, ..self }.write_frame();
    }

    pub fn corrupt_payload(&self) {
        self.write_bytes(self.offset + HEADER_BYTES as u64, &[!self.payload[0]]);
    }
}

pub fn read_frames(data_directory: &Path) -> Vec<Frame> {
    let entries = fs::read_dir(data_directory.join("log/00000000")).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    let mut frames = Vec::new();
    for path in paths {
        let (bytes, mut offset) = (fs::read(&path).unwrap(), 0);
        while let Ok((marker, kind, length, _, crc)) =
            <([u8; 8], u8, u32, u64, u32)>::deserialize(&mut &bytes[offset..])
            && marker != [0; 8]
            && bytes.starts_with(&marker)
            && let Some(payload) =
                bytes.get(offset + HEADER_BYTES..offset + HEADER_BYTES + length as usize)
            && crc32fast::hash(payload) == crc
        {
            frames.push(Frame {
                path: path.clone(),
                marker,
                offset: offset as u64,
                kind,
                payload: payload.into(),
            });
            offset += HEADER_BYTES + payload.len();
        }
        // A later file may be a recycled one, with stale frames.
        const SEAL: u8 = 6;
        if frames.last().is_some_and(|frame| frame.kind != SEAL) {
            break;
        }
    }
    frames
}

pub fn append_frame(data_directory: &Path, kind: u8, payload: Vec<u8>) {
    let last = read_frames(data_directory).pop().unwrap();
    let offset = last.offset + (HEADER_BYTES + last.payload.len()) as u64;
    Frame { offset, kind, payload, ..last }.write_frame();
}
