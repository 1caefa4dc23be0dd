//! Presents the pages of references, and the files of their index, as a [`RecordStore`].

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use wulan_types::{Chunk, Height, IndexSettings, PageId, RecordFile, RecordStore, TableNumber};

use crate::Storage;
use crate::file_system::OpenMode;

impl Storage {
    fn get_index_directory(&self, table: TableNumber) -> PathBuf {
        self.layout.root.join(format!("index/{table:03}"))
    }

    fn get_index_path(&self, table: TableNumber, name: u64) -> PathBuf {
        self.get_index_directory(table).join(format!("{name:013}.index"))
    }

    fn read_range(&self, (file, range): &(RecordFile, Range<usize>)) -> io::Result<Bytes> {
        let read_file = |path: &Path| {
            let mut bytes = vec![0; range.len()];
            let file = self.layout.file_system.open_file(path, OpenMode::Read)?;
            file.read_exact_at(&mut bytes, range.start as u64).map(|()| bytes.into())
        };
        match *file {
            RecordFile::Chunk(digest) => self.chunks.read_range(&(digest, range.clone())),
            RecordFile::Page(id) => read_file(&self.pages.get_path(id)),
            RecordFile::Index(table, name) => read_file(&self.get_index_path(table, name)),
        }
    }
}

impl RecordStore for Storage {
    fn read_ranges(&self, ranges: &[(RecordFile, Range<usize>)]) -> Vec<Option<Bytes>> {
        self.layout.file_system.read_in_parallel(ranges, |range| {
            let result = self.read_range(range);
            match (&result, range.0) {
                // A rewrite may have replaced the file, and the index repairs itself.
                (Ok(_), _) | (_, RecordFile::Index(..)) => {}
                (Err(error), _) => tracing::warn!(%error, "cannot read payment references"),
            }
            result.ok()
        })
    }

    fn write_page(&self, id: PageId, page: &Chunk) -> io::Result<()> {
        self.pages.write_page(id, page)
    }

    fn read_record_page(&self, id: PageId) -> io::Result<Chunk> {
        self.pages.read_page(id, false)
    }

    fn read_page_tags(&self, ids: &[PageId]) -> Vec<Option<wulan_types::Digest>> {
        self.layout.file_system.read_in_parallel(ids, |&id| self.pages.read_tag(id).ok())
    }

    fn list_missing_pages(&self, table: TableNumber, numbers: Range<u64>) -> io::Result<Vec<u64>> {
        self.pages.list_missing_pages(table, numbers)
    }

    fn register_pages(&self, height: Height, numbers: Vec<Range<u64>>) {
        self.pages.register_pages(height, numbers);
    }

    fn get_first_page(&self, table: TableNumber) -> u64 {
        self.pages.get_first_page(table)
    }

    fn get_index_settings(&self) -> IndexSettings {
        let max_memory_bytes = self.config.reference_index_bytes;
        IndexSettings { salt: self.layout.derive_seed("index"), max_memory_bytes }
    }

    fn list_index_files(&self, table: TableNumber) -> Vec<u64> {
        let entries =
            self.layout.file_system.list_numbered_entries(&self.get_index_directory(table));
        entries.unwrap_or_default().into_iter().map(|(name, _)| name).collect()
    }

    fn write_index_file(&self, table: TableNumber, name: u64, bytes: &[u8]) -> io::Result<()> {
        let (path, _lock) = (self.get_index_path(table, name), self.index_lock.lock());
        let write_file = || {
            self.layout.create_parents(&path)?;
            let mut file = self.layout.file_system.create_atomic_file(&path)?;
            // Each part may be synced, so that a log sync never queues behind the whole file.
            bytes.chunks(1 << 20).try_for_each(|part| io::Write::write_all(&mut file, part))?;
            file.commit_file()
        };
        write_file()
            .inspect_err(|error| tracing::warn!(%error, "cannot write the index of references"))
    }

    fn remove_index_file(&self, table: TableNumber, name: u64) {
        let path = self.get_index_path(table, name);
        tracing::warn!(path = %path.display(), "rebuilding a part of the index of references");
        self.layout.file_system.remove_file(&path).ok();
    }
}
