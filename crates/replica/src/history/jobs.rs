//! The disk work and the decoding of the history, which run off the core thread.

use std::io;

use wulan_storage::history::HistoryStore;
use wulan_types::{BankId, Height, ServerMessage};

use super::remittances::{RemittanceScan, cache_payloads};
use super::shares::{ShareScan, store_shares};
use super::survey::{Gaps, Survey};
use crate::ConnectionId;
use crate::queries::IncompleteAnswer;
use crate::transfer::{FetchedPayload, MissingPayload};

pub(crate) enum HistoryTask {
    Survey(Survey),
    ScanShares(ShareScan),
    StoreShares(Vec<FetchedPayload>),
    ScanRemittances(RemittanceScan),
    CacheRemittances(Vec<FetchedPayload>),
    Answer { answer: Box<IncompleteAnswer>, fetched: Vec<FetchedPayload>, is_busy: bool },
}

pub(crate) enum HistoryResult {
    Surveyed(Option<Gaps>),
    /// The scanned heights, and what they lack.
    MissingShares((Vec<Height>, Vec<MissingPayload>)),
    SharesStored,
    MissingRemittances(Vec<MissingPayload>),
    RemittancesCached,
    Answered(ConnectionId, ServerMessage),
}

impl HistoryTask {
    pub fn run_task(
        self,
        store: &dyn HistoryStore,
        committee: &wulan_types::Committee,
        holder: u16,
    ) -> io::Result<HistoryResult> {
        Ok(match self {
            Self::Survey(survey) => HistoryResult::Surveyed(survey.run_survey(store)),
            Self::ScanShares(scan) => HistoryResult::MissingShares(scan.scan_blocks(store, holder)),
            Self::StoreShares(fetched) => {
                store_shares(store, holder, fetched)?;
                HistoryResult::SharesStored
            }
            Self::ScanRemittances(scan) => HistoryResult::MissingRemittances(scan.scan_blocks(
                store,
                committee,
                BankId(holder),
            )),
            Self::CacheRemittances(fetched) => {
                cache_payloads(store, committee, &fetched);
                HistoryResult::RemittancesCached
            }
            Self::Answer { answer, fetched, is_busy } => {
                let requests = fetched.iter().flat_map(FetchedPayload::decode_requests);
                HistoryResult::Answered(answer.connection, answer.create_reply(requests, is_busy))
            }
        })
    }
}
