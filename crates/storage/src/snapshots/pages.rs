//! The page store: each full page of references is one immutable file, which snapshots only list.
//!
//! ```text
//! pages/TABLE/GROUP/NUMBER.page      the page, and its tag
//! pages/TABLE/GROUP/NUMBER.suspect   present after a failed read of that page
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, IoSlice};
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_types::{Chunk, Digest, Height, PageId, TableNumber};

use crate::error::{PathContext, create_data_error};
use crate::file_system::{OpenMode, allow_missing};
use crate::layout::Layout;

/// Consecutive pages in one directory.
const GROUP_LENGTH: u64 = 1_024;
const PAGE_EXTENSION: &str = "page";
const SUSPECT_EXTENSION: &str = "suspect";
const WRITE_LOCK_COUNT: usize = 16;

#[derive(Default)]
struct PageCatalog {
    /// The pages of each table, for each snapshot that this process has written or loaded.
    snapshots: BTreeMap<Height, Vec<Range<u64>>>,
    /// By table, the number below which the pages are deleted.
    first_pages: Vec<u64>,
    /// A read of these has failed. They are kept, since the cause may be transient.
    suspects: BTreeSet<PageId>,
}

impl PageCatalog {
    fn has_page(&self, height: Height, id: PageId) -> bool {
        let numbers = self.snapshots.get(&height).and_then(|own| own.get(usize::from(id.table)));
        numbers.is_some_and(|numbers| numbers.contains(&id.number))
    }
}

pub(crate) struct PageStore {
    layout: Layout,
    catalog: Mutex<PageCatalog>,
    /// A snapshot and a download may write one page at once, through one temporary file.
    write_locks: [Mutex<()>; WRITE_LOCK_COUNT],
}

impl PageStore {
    pub fn new(layout: Layout) -> Self {
        Self { layout, catalog: Mutex::default(), write_locks: Default::default() }
    }

    fn get_table_directory(&self, table: TableNumber) -> PathBuf {
        self.layout.root.join(format!("pages/{table:03}"))
    }

    fn get_group_directory(&self, table: TableNumber, group: u64) -> PathBuf {
        self.get_table_directory(table).join(format!("{group:08}"))
    }

    pub fn get_path(&self, id: PageId) -> PathBuf {
        let name = format!("{:012}.{PAGE_EXTENSION}", id.number);
        self.get_group_directory(id.table, id.number / GROUP_LENGTH).join(name)
    }

    pub fn write_page(&self, id: PageId, page: &Chunk) -> io::Result<()> {
        let _lock = self.write_locks
            [(id.number as usize + usize::from(id.table)) % WRITE_LOCK_COUNT]
            .lock();
        let (path, trailer) = (self.get_path(id), id.compute_tag(page.digest));
        self.layout.create_parents(&path)?;
        // Its sync paces the snapshot: a log sync never queues behind more than one page.
        let mut file = self.layout.file_system.create_atomic_file(&path)?;
        file.append_slices(&mut [IoSlice::new(&page.bytes), IoSlice::new(&trailer.0)])?;
        file.commit_file()?;
        self.clear_suspicion(id);
        Ok(())
    }

    /// Changes nothing. With `bypasses_cache`, the bytes come from the disk.
    pub fn verify_page(&self, id: PageId, bypasses_cache: bool) -> io::Result<Chunk> {
        let path = self.get_path(id);
        let file = self.layout.file_system.open_file(&path, OpenMode::Read)?;
        if bypasses_cache {
            file.evict_pages();
        }
        let mut bytes = vec![0; file.get_metadata()?.length as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let trailer = bytes.split_off(bytes.len().saturating_sub(size_of::<Digest>()));
        let page = Chunk::new(Bytes::from(bytes));
        if id.compute_tag(page.digest).0[..] != trailer {
            return Err(create_data_error("the page does not match its digest")).with_path(&path);
        }
        Ok(page)
    }

    pub fn read_tag(&self, id: PageId) -> io::Result<Digest> {
        let file = self.layout.file_system.open_file(&self.get_path(id), OpenMode::Read)?;
        let mut tag = Digest::default();
        let offset = file.get_metadata()?.length.saturating_sub(size_of::<Digest>() as u64);
        file.read_exact_at(&mut tag.0, offset).map(|()| tag)
    }

    fn clear_suspicion(&self, id: PageId) {
        if self.catalog.lock().suspects.remove(&id) {
            self.layout
                .file_system
                .remove_file(&self.get_path(id).with_extension(SUSPECT_EXTENSION))
                .ok();
        }
    }

    /// Like [`Self::verify_page`], but records the result for a page of a snapshot.
    pub fn read_page(&self, id: PageId, bypasses_cache: bool) -> io::Result<Chunk> {
        let error = match self.verify_page(id, bypasses_cache) {
            Ok(page) => {
                self.clear_suspicion(id);
                return Ok(page);
            }
            Err(error) => error,
        };
        let mut catalog = self.catalog.lock();
        let is_listed = catalog.snapshots.keys().any(|&height| catalog.has_page(height, id));
        if is_listed && catalog.suspects.insert(id) {
            drop(catalog);
            tracing::error!(%error, "a page of payment references is unreadable");
            // It needs no sync: without the marker, the same read fails again.
            let marker_path = self.get_path(id).with_extension(SUSPECT_EXTENSION);
            self.layout.file_system.open_file(&marker_path, OpenMode::Create).ok();
        }
        Err(error)
    }

    /// It reads only the directories, and the pages that an earlier read has failed on.
    pub fn list_missing_pages(
        &self,
        table: TableNumber,
        numbers: Range<u64>,
    ) -> io::Result<Vec<u64>> {
        let mut missing_numbers = Vec::new();
        for group in numbers.start / GROUP_LENGTH..numbers.end.div_ceil(GROUP_LENGTH) {
            let directory = self.get_group_directory(table, group);
            let (mut present, mut suspects) = (BTreeSet::new(), BTreeSet::new());
            for (number, path) in self.layout.file_system.list_numbered_entries(&directory)? {
                match path.extension().and_then(|extension| extension.to_str()) {
                    Some(PAGE_EXTENSION) => _ = present.insert(number),
                    Some(SUSPECT_EXTENSION) => _ = suspects.insert(PageId { table, number }),
                    _ => {}
                }
            }
            self.catalog.lock().suspects.extend(&suspects);
            let is_missing = |&number: &u64| {
                let id = PageId { table, number };
                let is_suspect = self.catalog.lock().suspects.contains(&id);
                !present.contains(&number) || (is_suspect && self.read_page(id, true).is_err())
            };
            let (start, end) = (group * GROUP_LENGTH, (group + 1) * GROUP_LENGTH);
            missing_numbers
                .extend((numbers.start.max(start)..numbers.end.min(end)).filter(is_missing));
        }
        Ok(missing_numbers)
    }

    pub fn register_pages(&self, height: Height, numbers: Vec<Range<u64>>) {
        self.catalog.lock().snapshots.insert(height, numbers);
    }

    /// Returns the pages of each table in the snapshot at `height`, if they are known.
    pub fn list_pages(&self, height: Height) -> Vec<Range<u64>> {
        self.catalog.lock().snapshots.get(&height).cloned().unwrap_or_default()
    }

    pub fn get_first_page(&self, table: TableNumber) -> u64 {
        self.catalog.lock().first_pages.get(usize::from(table)).copied().unwrap_or(0)
    }

    pub fn list_suspects(&self, height: Height) -> Vec<PageId> {
        let catalog = self.catalog.lock();
        catalog.suspects.iter().copied().filter(|&id| catalog.has_page(height, id)).collect()
    }

    /// Fails if a page of the snapshot at `height` has failed a read, and fails another.
    pub fn check_suspects(&self, height: Height) -> io::Result<()> {
        let result = self
            .list_suspects(height)
            .into_iter()
            .try_for_each(|id| self.read_page(id, true).map(drop));
        result.map_err(|error| {
            io::Error::other(format!(
                "a page of payment references is unreadable; the next start fetches it from peers: {error}"
            ))
        })
    }

    /// Deletes the pages before those of the snapshot at `oldest_height`. After a restart they stay until
    /// the oldest snapshot is one that this process knows.
    pub fn delete_expired_pages(&self, oldest_height: Height) -> io::Result<()> {
        let mut catalog = self.catalog.lock();
        catalog.snapshots.retain(|&height, _| height >= oldest_height);
        let Some(numbers) = catalog.snapshots.get(&oldest_height) else { return Ok(()) };
        let first_pages = Vec::from_iter(numbers.iter().map(|numbers| numbers.start));
        catalog.suspects.retain(|id| first_pages.get(usize::from(id.table)) <= Some(&id.number));
        let previous_pages = std::mem::replace(&mut catalog.first_pages, first_pages.clone());
        drop(catalog);
        for (table, first_page) in (0..).zip(first_pages) {
            if first_page > previous_pages.get(usize::from(table)).copied().unwrap_or(0) {
                self.delete_pages(table, first_page)?;
            }
        }
        Ok(())
    }

    fn delete_pages(&self, table: TableNumber, first_page: u64) -> io::Result<()> {
        let (file_system, first_group) = (&self.layout.file_system, first_page / GROUP_LENGTH);
        let groups = file_system.list_numbered_entries(&self.get_table_directory(table))?;
        for (_, path) in groups.into_iter().take_while(|&(group, _)| group < first_group) {
            allow_missing(file_system.remove_directory(&path))?;
        }
        self.layout.delete_numbered_files(&self.get_group_directory(table, first_group), first_page)
    }
}
