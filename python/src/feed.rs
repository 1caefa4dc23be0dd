//! Pages of rows, and their stream.

use pyo3::prelude::*;
use tokio::sync::Mutex;
use wulan_client::{FeedContents, VerifiedPage};
use wulan_types::Posting;

use crate::client::convert_client_error;
use crate::events::{RawEvent, convert_event};
use crate::money::ReturnLink;
use crate::reports::{RawRow, convert_link, convert_posting, is_unreadable};
use crate::runtime::{ProcessOwned, ProcessRuntime};
use crate::values::Receipt;

/// The rows, `next`, `is_complete` and the events.
pub type RawPage = (Vec<RawPageRow>, (u64, u32), bool, Vec<RawEvent>);
/// The fields of `wulan.Row`.
type RawPageRow = (RawRow, Option<Receipt>, Option<ReturnLink>, bool, bool);

pub fn select_contents((with_receipts, with_remittances): (bool, bool)) -> FeedContents {
    match (with_receipts, with_remittances) {
        (true, _) => FeedContents::Receipts,
        (false, true) => FeedContents::Remittances,
        (false, false) => FeedContents::Rows,
    }
}

pub fn convert_page(verified: VerifiedPage) -> RawPage {
    let VerifiedPage { page, remittances, receipts, invalid_envelope_positions, .. } = verified;
    let (mut receipts, mut remittances) = (receipts.into_iter(), remittances.into_iter());
    let (mut rows, mut events) = (Vec::new(), Vec::new());
    for row in &page.rows {
        let (receipt, remittance) = (receipts.next(), remittances.next().flatten());
        let has_invalid_envelope = invalid_envelope_positions.binary_search(&row.position).is_ok();
        let Some(posting) = Posting::from_row(row) else {
            events.push(convert_event(row, remittance, has_invalid_envelope));
            continue;
        };
        let (posting, receipt) =
            (Posting { remittance, ..posting }, receipt.map(Box::new).map(Receipt));
        rows.push((
            convert_posting(&posting),
            receipt,
            convert_link(&posting),
            is_unreadable(&posting),
            has_invalid_envelope,
        ));
    }
    (rows, (page.next.height, page.next.index), page.is_complete, events)
}

type PageStream = wulan_client::FeedStream<RawPage>;

#[pyclass(frozen, module = "wulan._native")]
pub struct FeedStream {
    stream: ProcessOwned<std::sync::Arc<Mutex<PageStream>>>,
    runtime: ProcessRuntime,
    is_following: bool,
}

impl FeedStream {
    pub fn new(stream: PageStream, runtime: ProcessRuntime, is_following: bool) -> Self {
        Self { stream: ProcessOwned::new(Mutex::new(stream).into()), runtime, is_following }
    }
}

#[pymethods]
impl FeedStream {
    fn receive_page(&self, python: Python<'_>) -> PyResult<Option<RawPage>> {
        let receive_page = async {
            loop {
                match self.stream.lock().await.receive_page().await? {
                    Err(error) if self.is_following && error.is_transient() => {}
                    result => return Some(result),
                }
            }
        };
        self.runtime.run_future(python, receive_page)?.transpose().map_err(convert_client_error)
    }
}
