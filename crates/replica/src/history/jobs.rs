//! The disk work and the decoding of the history, which run off the core thread.

use std::io;

use wulan_storage::history::HistoryStore;
use wulan_types::{Keyring, ServerMessage};

use super::remittances::{RemittanceScan, cache_payloads};
use super::survey::{Gaps, Survey};
use crate::ConnectionId;
use crate::queries::IncompleteReceipts;
use crate::transfer::{FetchedPayload, MissingPayload};

pub(crate) enum HistoryTask {
    Survey(Survey),
    ScanRemittances(RemittanceScan),
    CacheRemittances(Vec<FetchedPayload>),
    Answer { receipts: Box<IncompleteReceipts>, fetched: Vec<FetchedPayload>, is_busy: bool },
}

pub(crate) enum HistoryResult {
    Surveyed(Option<Gaps>),
    MissingRemittances(Vec<MissingPayload>),
    RemittancesCached,
    Answered(ConnectionId, ServerMessage),
}

impl HistoryTask {
    pub fn run_task(
        self,
        store: &dyn HistoryStore,
        keyring: &Keyring,
    ) -> io::Result<HistoryResult> {
        Ok(match self {
            Self::Survey(survey) => HistoryResult::Surveyed(survey.run_survey(store)),
            Self::ScanRemittances(scan) => {
                HistoryResult::MissingRemittances(scan.scan_blocks(store, keyring.get_own_bank()))
            }
            Self::CacheRemittances(fetched) => {
                cache_payloads(store, &fetched);
                HistoryResult::RemittancesCached
            }
            Self::Answer { mut receipts, fetched, is_busy } => {
                receipts.add_requests(fetched.iter().flat_map(FetchedPayload::decode_requests));
                HistoryResult::Answered(receipts.connection, receipts.create_reply(is_busy))
            }
        })
    }
}
