//! A [`RecordStore`] in memory, whose files a test can damage.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};

use crate::{Chunk, Height, IndexSettings, PageId, RecordFile, RecordStore, TableNumber};

#[derive(Clone, Default)]
pub struct MemoryFiles {
    pub files: BTreeMap<RecordFile, Bytes>,
    /// The pages of each table in the latest snapshot.
    pub registered_pages: Vec<Range<u64>>,
    pub first_pages: Vec<u64>,
    pub salt: u64,
    /// `None` for no limit.
    pub max_memory_bytes: Option<u64>,
    /// The writes of the index that still succeed, or `None` for all.
    pub remaining_index_writes: Option<usize>,
    pub read_count: usize,
    pub write_count: usize,
}

impl MemoryFiles {
    pub fn delete_index(&mut self) {
        self.files.retain(|file, _| !matches!(file, RecordFile::Index(..)));
    }

    /// Deletes the pages that the latest snapshot does not list.
    pub fn delete_expired_pages(&mut self) {
        self.first_pages = self.registered_pages.iter().map(|numbers| numbers.start).collect();
        self.files.retain(|file, _| match file {
            RecordFile::Page(id) => id.number >= self.first_pages[usize::from(id.table)],
            _ => true,
        });
    }

    pub fn flip_bit(&mut self, file: RecordFile, offset: usize) {
        let mut bytes = self.files[&file].to_vec();
        bytes[offset] ^= 1;
        self.files.insert(file, bytes.into());
    }
}

/// Unlike a disk's store, it does not verify a whole page.
#[derive(Default)]
pub struct MemoryRecordStore(Mutex<MemoryFiles>);

impl MemoryRecordStore {
    pub fn new(files: MemoryFiles) -> Self {
        Self(files.into())
    }

    pub fn lock_files(&self) -> MutexGuard<'_, MemoryFiles> {
        self.0.lock()
    }

    fn write_file(&self, file: RecordFile, bytes: Bytes) {
        let mut state = self.lock_files();
        state.write_count += 1;
        state.files.insert(file, bytes);
    }
}

impl RecordStore for MemoryRecordStore {
    fn read_ranges(&self, ranges: &[(RecordFile, Range<usize>)]) -> Vec<Option<Bytes>> {
        let mut state = self.lock_files();
        state.read_count += ranges.len();
        let read_range = |(file, range): &(_, Range<usize>)| {
            Some(state.files.get(file).filter(|own| range.end <= own.len())?.slice(range.clone()))
        };
        ranges.iter().map(read_range).collect()
    }

    fn write_page(&self, id: PageId, page: &Chunk) -> io::Result<()> {
        self.write_file(RecordFile::Page(id), page.bytes.clone());
        Ok(())
    }

    fn read_record_page(&self, id: PageId) -> io::Result<Chunk> {
        let bytes = self.lock_files().files.get(&RecordFile::Page(id)).cloned();
        bytes.map(Chunk::new).ok_or(io::ErrorKind::NotFound.into())
    }

    fn read_page_tags(&self, ids: &[PageId]) -> Vec<Option<crate::Digest>> {
        self.lock_files().read_count += ids.len();
        ids.iter().map(|&id| Some(id.compute_tag(self.read_record_page(id).ok()?.digest))).collect()
    }

    fn list_missing_pages(&self, table: TableNumber, numbers: Range<u64>) -> io::Result<Vec<u64>> {
        let files = &self.lock_files().files;
        Ok(numbers
            .filter(|&number| !files.contains_key(&RecordFile::Page(PageId { table, number })))
            .collect())
    }

    fn register_pages(&self, _: Height, numbers: Vec<Range<u64>>) {
        self.lock_files().registered_pages = numbers;
    }

    fn get_first_page(&self, table: TableNumber) -> u64 {
        self.lock_files().first_pages.get(usize::from(table)).copied().unwrap_or(0)
    }

    fn get_index_settings(&self) -> IndexSettings {
        let state = self.lock_files();
        IndexSettings {
            salt: state.salt,
            max_memory_bytes: state.max_memory_bytes.unwrap_or(1 << 50),
        }
    }

    fn list_index_files(&self, table: TableNumber) -> Vec<u64> {
        let select_name = |file: &RecordFile| match *file {
            RecordFile::Index(own_table, name) if own_table == table => Some(name),
            _ => None,
        };
        self.lock_files().files.keys().filter_map(select_name).collect()
    }

    fn write_index_file(&self, table: TableNumber, name: u64, bytes: &[u8]) -> io::Result<()> {
        if let Some(count) = &mut self.lock_files().remaining_index_writes {
            *count = count.checked_sub(1).ok_or(io::ErrorKind::StorageFull)?;
        }
        self.write_file(RecordFile::Index(table, name), Bytes::copy_from_slice(bytes));
        Ok(())
    }

    fn remove_index_file(&self, table: TableNumber, name: u64) {
        self.lock_files().files.remove(&RecordFile::Index(table, name));
    }
}
