//! Whole requests of the own bank, which other members' shards can always yield again.
//!
//! `remittances/N.cache` is a sequence of frames for [`FILE_HEIGHT_COUNT`] heights. It is never
//! synced, and ends at its first invalid header.
//!
//! ```text
//! frame = height: u64 | extent of the payload | crc: u32 | payload: Vec<Request>
//! ```

use std::collections::{BTreeMap, VecDeque};
use std::io::{self, IoSlice};
use std::path::PathBuf;

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_types::{Height, Request, encode};

use super::segment::{Extent, split_requests};
use crate::file_system::{File, OpenMode};
use crate::layout::Layout;

const FILE_HEIGHT_COUNT: u64 = 256;
const HEADER_BYTES: usize = 32;
const MAX_INDEXED_FILES: usize = 32;

#[derive(Default)]
struct FileIndex {
    extents: BTreeMap<Height, Vec<Extent>>,
    valid_length: u64,
}

fn encode_header(height: Height, extent: Extent) -> Vec<u8> {
    encode(&(height, extent, crc32fast::hash(&encode(&(height, extent)))))
}

impl FileIndex {
    /// Adds the frames after `valid_length`, which another process may have written.
    fn scan_headers(&mut self, file: &dyn File) -> io::Result<()> {
        let (length, mut header) = (file.get_metadata()?.length, [0; HEADER_BYTES]);
        if length < self.valid_length {
            *self = Self::default();
        }
        while self.valid_length < length
            && file.read_exact_at(&mut header, self.valid_length).is_ok()
            && let Ok((height, extent, _)) = borsh::from_slice::<(_, Extent, u32)>(&header)
            && encode_header(height, extent) == header
            && extent.offset == self.valid_length + HEADER_BYTES as u64
            && extent.get_end() <= length
        {
            self.extents.entry(height).or_default().push(extent);
            self.valid_length = extent.get_end();
        }
        Ok(())
    }
}

pub(super) struct RequestCache {
    layout: Layout,
    /// With their file numbers. The most recently used is last.
    indexes: Mutex<VecDeque<(u64, FileIndex)>>,
}

impl RequestCache {
    pub fn new(layout: Layout) -> Self {
        Self { layout, indexes: Mutex::default() }
    }

    fn get_path(&self, height: Height) -> PathBuf {
        let name = format!("{:012}.cache", height / FILE_HEIGHT_COUNT);
        self.layout.get_remittances_directory().join(name)
    }

    fn use_index<T>(
        &self,
        height: Height,
        file: &dyn File,
        visit: impl FnOnce(&FileIndex) -> io::Result<T>,
    ) -> io::Result<T> {
        let (mut indexes, number) = (self.indexes.lock(), height / FILE_HEIGHT_COUNT);
        let position = indexes.iter().position(|(own, _)| *own == number);
        let (_, mut index) =
            position.and_then(|position| indexes.remove(position)).unwrap_or_default();
        index.scan_headers(file)?;
        let result = visit(&index);
        if indexes.len() == MAX_INDEXED_FILES {
            indexes.pop_front();
        }
        indexes.push_back((number, index));
        result
    }

    pub fn append_requests(&self, height: Height, requests: &[Request]) -> io::Result<()> {
        let (path, payload) = (self.get_path(height), encode(requests));
        self.layout.create_parents(&path)?;
        let file = self.layout.file_system.open_file(&path, OpenMode::Create)?;
        let extent = Extent::new(0, &payload)?;
        self.use_index(height, &*file, |index| {
            let offset = index.valid_length + HEADER_BYTES as u64;
            let header = encode_header(height, Extent { offset, ..extent });
            let mut slices = [IoSlice::new(&header), IoSlice::new(&payload)];
            file.write_slices_at(&mut slices, index.valid_length)
        })
    }

    /// Omits what is damaged or unreadable.
    pub fn read_encoded_requests(&self, height: Height) -> Vec<Bytes> {
        let Ok(file) = self.layout.file_system.open_file(&self.get_path(height), OpenMode::Read)
        else {
            return Vec::new();
        };
        let extents =
            self.use_index(height, &*file, |index| Ok(index.extents.get(&height).cloned()));
        let read_frame = |extent: Extent| {
            let mut payload = vec![0; extent.length as usize];
            file.read_exact_at(&mut payload, extent.offset).ok()?;
            extent.has_bytes(&payload).then(|| split_requests(payload.into()).ok())?
        };
        extents.into_iter().flatten().flatten().filter_map(read_frame).flatten().collect()
    }

    pub fn prune_files(&self, watermark: Height) -> io::Result<()> {
        let directory = self.layout.get_remittances_directory();
        self.layout.delete_numbered_files(&directory, watermark / FILE_HEIGHT_COUNT)
    }
}
