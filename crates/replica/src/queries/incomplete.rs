//! An answer that waits for remittances from other replicas.

use wulan_types::{
    BankId, Digest, FeedPage, InconsistencyProof, QueryAnswer, Refusal, RemittanceSearch, Request,
    ServerMessage,
};

use super::receipts::ReceiptDraft;
use crate::ConnectionId;
use crate::transfer::MissingPayload;

pub(crate) type FetchedRequest = Result<Request, InconsistencyProof>;

/// The part of an answer that this replica stores.
pub(crate) enum Draft {
    Receipts(ReceiptDraft),
    Feed(Box<FeedPage>),
}

impl Draft {
    /// `is_busy` means that a holder of a request that `fetched` lacks may not have answered.
    pub fn create_answer(
        self,
        fetched: impl IntoIterator<Item = FetchedRequest>,
        is_busy: bool,
    ) -> Result<QueryAnswer, Refusal> {
        match self {
            Self::Receipts(mut receipts) => {
                receipts.add_requests(fetched);
                receipts.create_answer(is_busy)
            }
            // The reader asks for the receipts of the other rows, and so learns why they lack one.
            Self::Feed(mut page) => {
                let fetched = Vec::from_iter(fetched.into_iter().flatten());
                // A reservation and its resolution share an id.
                for is_generated in [false, true].into_iter().filter(|_| !fetched.is_empty()) {
                    let rows = (page.iterate_rows_mut()).filter(|row| {
                        row.remittance.is_none() && row.entry.is_generated() == is_generated
                    });
                    let mut search = RemittanceSearch::new(rows);
                    fetched.iter().for_each(|request| search.add_request(request));
                }
                Ok(QueryAnswer::FeedPage(page))
            }
        }
    }
}

pub(crate) struct IncompleteAnswer {
    pub connection: ConnectionId,
    pub bank: BankId,
    pub digest: Digest,
    pub draft: Draft,
    pub missing_payloads: Vec<MissingPayload>,
}

impl IncompleteAnswer {
    /// See [`Draft::create_answer`].
    pub fn create_reply(
        self,
        fetched: impl IntoIterator<Item = FetchedRequest>,
        is_busy: bool,
    ) -> ServerMessage {
        let digest = self.digest;
        match self.draft.create_answer(fetched, is_busy) {
            Ok(answer) => ServerMessage::Answer { digest, answer },
            Err(reason) => ServerMessage::Refusal { digest, reason },
        }
    }
}

#[cfg(test)]
mod tests;
