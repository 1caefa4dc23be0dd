//! One file of a segment, as a table with a row for each height.

use std::io::{self, Write};
use std::sync::{Arc, OnceLock};

use borsh::BorshSerialize;
use wulan_types::{Digest, Height, Micros};

use super::format::{
    FileDetails, Footer, ItemReader, ItemWriter, ROWS_PER_PAGE, Row, SegmentDescription,
};
use super::name::{Segment, SegmentFile};
use super::source::SegmentSource;
use crate::error::create_data_error;

/// Returns the value of `cell`, which `load` yields at the first successful call.
pub(super) fn load_once<T>(
    cell: &OnceLock<T>,
    load: impl FnOnce() -> io::Result<T>,
) -> io::Result<&T> {
    match cell.get() {
        Some(value) => Ok(value),
        None => load().map(|value| cell.get_or_init(|| value)),
    }
}

pub(super) struct TableWriter<W> {
    pub items: ItemWriter<W>,
    file: SegmentFile,
    pub rows: Vec<Row>,
}

impl<W: Write> TableWriter<W> {
    pub fn new(file: SegmentFile, output: W) -> Self {
        Self { items: ItemWriter::new(output), file, rows: Vec::new() }
    }

    pub fn append_row(
        &mut self,
        ledger_time: Micros,
        header_digest: Digest,
        value: &impl BorshSerialize,
    ) -> io::Result<()> {
        let extent = self.items.append_value(value)?;
        self.rows.push(Row { ledger_time, header_digest, extent });
        Ok(())
    }

    pub fn finish_file(
        mut self,
        description: SegmentDescription,
        details: FileDetails,
    ) -> io::Result<W> {
        let pages = self.rows.chunks(ROWS_PER_PAGE).map(|rows| self.items.append_value(rows));
        let table_pages = pages.collect::<io::Result<_>>()?;
        self.items.write_footer(&Footer { file: self.file, description, table_pages, details })
    }
}

pub(super) struct TableReader {
    pub items: ItemReader,
    pub footer: Footer,
    pages: Vec<OnceLock<Vec<Row>>>,
}

impl TableReader {
    /// Fails unless the footer is that of `file` of `segment`.
    pub fn open_file(
        source: Arc<dyn SegmentSource>,
        cluster_id: Digest,
        segment: Segment,
        file: SegmentFile,
        reads_ahead: bool,
    ) -> io::Result<Self> {
        let (items, footer): (_, Footer) = ItemReader::open_file(source, file, reads_ahead)?;
        let SegmentDescription { first_height, last_height, id, .. } = footer.description;
        let found_segment = Segment { first_height, last_height, id: segment.id.map(|_| id) };
        let found = (footer.description.cluster_id, footer.file, found_segment);
        let expected = (cluster_id, file, segment);
        if found != expected {
            return Err(create_data_error(format!(
                "the footer has the cluster id, file and segment {found:?}, expected {expected:?}"
            )));
        }
        let page_count = footer.table_pages.len();
        let last_offset = last_height.checked_sub(first_height);
        if last_offset.map(|offset| offset as usize / ROWS_PER_PAGE + 1) != Some(page_count) {
            return Err(create_data_error(format!("{segment:?} has {page_count} table pages")));
        }
        Ok(Self { items, footer, pages: vec![OnceLock::new(); page_count] })
    }

    /// Fails with `NotFound` for a height outside the segment.
    pub fn read_row(&self, height: Height) -> io::Result<Row> {
        let SegmentDescription { first_height, last_height, .. } = self.footer.description;
        if !(first_height..=last_height).contains(&height) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let offset = (height - first_height) as usize;
        let page_index = offset / ROWS_PER_PAGE;
        let rows = load_once(&self.pages[page_index], || {
            self.items.clone_without_read_ahead().read_value(self.footer.table_pages[page_index])
        })?;
        (rows.get(offset % ROWS_PER_PAGE).copied())
            .ok_or_else(|| create_data_error(format!("the table has no row for height {height}")))
    }
}
