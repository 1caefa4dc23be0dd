//! A sparse copy-on-write array.

use prefetch_index::prefetch_index;
// It has no weak count, so `make_mut` needs no locked instruction, which waits for all pending stores.
use triomphe::Arc;

/// Small, so that the first write to a page after a snapshot copies little.
pub(crate) const PAGE_LENGTH: usize = wulan_types::CHECKPOINT_PAGE_LENGTH;
const DIRECTORY_LENGTH: usize = 128;

type Page<T> = [T; PAGE_LENGTH];
type Directory<T> = [Option<Arc<Page<T>>>; DIRECTORY_LENGTH];

/// An unbounded array of default values. A clone costs one reference count for 16,384 elements.
#[derive(Clone, Default)]
pub(crate) struct PagedArray<T> {
    directories: Vec<Option<Arc<Directory<T>>>>,
}

impl<T: Copy + Default> PagedArray<T> {
    #[inline]
    fn find_page(&self, index: usize) -> Option<&Arc<Page<T>>> {
        let page_index = index / PAGE_LENGTH;
        let directory = self.directories.get(page_index / DIRECTORY_LENGTH)?.as_ref()?;
        directory[page_index % DIRECTORY_LENGTH].as_ref()
    }

    #[inline]
    pub fn get_element(&self, index: usize) -> T {
        self.find_page(index).map_or_else(T::default, |page| page[index % PAGE_LENGTH])
    }

    /// Loads an element and its page's reference count into the cache.
    pub fn prefetch_element(&self, index: usize) {
        if let Some(page) = self.find_page(index) {
            // The count precedes the first element, and an element may end in another cache line.
            for offset in [0, index % PAGE_LENGTH, index % PAGE_LENGTH + 1] {
                prefetch_index(page.as_slice(), offset);
            }
        }
    }

    #[inline]
    pub fn set_element(&mut self, index: usize, value: T) {
        match self.find_unshared_page(index / PAGE_LENGTH) {
            Some(page) => page[index % PAGE_LENGTH] = value,
            None => self.set_in_new_page(index, value),
        }
    }

    #[inline]
    fn find_unshared_page(&mut self, page_index: usize) -> Option<&mut Page<T>> {
        let directory = self.directories.get_mut(page_index / DIRECTORY_LENGTH)?.as_mut()?;
        Arc::get_mut(Arc::get_mut(directory)?[page_index % DIRECTORY_LENGTH].as_mut()?)
    }

    /// Its stack frame holds a whole page.
    #[cold]
    #[inline(never)]
    fn set_in_new_page(&mut self, index: usize, value: T) {
        let page_index = index / PAGE_LENGTH;
        let directory_index = page_index / DIRECTORY_LENGTH;
        if self.directories.len() <= directory_index {
            self.directories.resize(directory_index + 1, None);
        }
        let directory = self.directories[directory_index]
            .get_or_insert_with(|| Arc::new([const { None }; DIRECTORY_LENGTH]));
        let page = Arc::make_mut(directory)[page_index % DIRECTORY_LENGTH]
            .get_or_insert_with(|| Arc::new([T::default(); PAGE_LENGTH]));
        Arc::make_mut(page)[index % PAGE_LENGTH] = value;
    }

    /// Returns each allocated page with the index of its first element.
    pub fn iterate_pages(&self) -> impl Iterator<Item = (usize, &Page<T>)> {
        self.directories.iter().enumerate().flat_map(|(directory_index, directory)| {
            let pages = directory.iter().flat_map(|directory| directory.iter());
            (directory_index * DIRECTORY_LENGTH..)
                .zip(pages)
                .filter_map(|(page_index, page)| Some((page_index * PAGE_LENGTH, page.as_deref()?)))
        })
    }
}
