//! Reads of history for terminals.

pub(crate) mod feed;
mod incomplete;
mod receipts;
pub(crate) mod references;
pub(crate) mod resolutions;
pub(crate) mod statements;

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use wulan_storage::Store;
use wulan_storage::history::{ReadError, RequestSearch};
use wulan_types::{
    Absence, Access, BankId, Block, CertifiedBlock, CertifiedSummary, ClosedDay, Digest,
    EntryPosition, FeedQuery, Height, Keyring, LEGACY_UNDISCLOSED_POSITION, Micros, PageScope,
    QueryAnswer, Receipt, Reference, Refusal, RequestId, ServerMessage,
};

use self::feed::FeedRead;
use self::incomplete::Draft;
pub(crate) use self::incomplete::IncompleteAnswer;
use self::receipts::ReceiptDraft;
use self::references::{HistorySearch, StatusQuery};
use self::resolutions::{ResolutionRead, ResolutionWait};
use self::statements::SummaryRead;
use crate::ConnectionId;

/// Returns whether a party that has `own_count` of `total_count` waiting queries may add one. It
/// may have as many as remain free of `capacity`, and always one, so it cannot exclude the others.
pub(crate) fn has_query_share(own_count: usize, total_count: usize, capacity: usize) -> bool {
    own_count == 0 || own_count + total_count < capacity
}

/// How a query gets its answer.
pub(crate) enum Plan {
    Answer(QueryAnswer),
    Read(ReadKind),
    /// A read that may wait for a block.
    Feed(FeedQuery),
    Resolutions(ResolutionWait),
}

/// An authorised read that needs the disk.
pub(crate) struct Read {
    pub connection: ConnectionId,
    /// Names the request or query in the reply.
    pub digest: Digest,
    pub kind: ReadKind,
}

pub(crate) enum ReadKind {
    Receipt {
        height: Height,
        id: RequestId,
        is_query: bool,
    },
    PaymentReceipt {
        access: Access,
        position: EntryPosition,
    },
    Credit {
        access: Access,
        payer_bank: BankId,
        reference: Reference,
        certified_height: Height,
    },
    Search {
        id: RequestId,
        window: RangeInclusive<Micros>,
    },
    Page {
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
        /// Whether the page may state that no row follows.
        is_current: bool,
        unavailable_heights: RangeInclusiveSet<Height>,
    },
    Feed {
        read: Box<FeedRead>,
        unavailable_heights: RangeInclusiveSet<Height>,
    },
    BlockProof {
        height: Height,
        latest: Box<CertifiedSummary>,
    },
    NetPositions(PositionsRead),
    Receipts {
        access: Access,
        positions: Vec<EntryPosition>,
    },
    RowReceipt {
        access: Access,
        position: EntryPosition,
    },
    /// A lookup whose receipt is disclosed only if it moved money in an account of `access`.
    Filtered {
        access: Access,
        lookup: Box<ReadKind>,
    },
    ClosedDay(Height),
    Summary(SummaryRead),
    PaymentStatuses(Box<StatusQuery>),
    Resolutions(ResolutionRead),
}

/// Returns the receipt of entry `index`, if `access` may read it as a payment.
pub(crate) fn create_payment_answer(
    certified: &CertifiedBlock,
    index: u32,
    access: Access,
) -> Result<QueryAnswer, Refusal> {
    let receipt = certified
        .create_receipt(index)
        .filter(|receipt| access.can_read_payment(&receipt.proof.entry));
    Ok(QueryAnswer::Receipt(receipt.ok_or(Refusal::NotAuthorized)?.into()))
}

#[derive(Clone, Copy)]
pub(crate) struct PositionsRead {
    pub height: Height,
    /// Hides the other banks' positions, whose differences between blocks are their payments.
    pub only_bank: Option<BankId>,
    pub is_legacy: bool,
}

impl PositionsRead {
    pub fn create_answer(self, block: &Block) -> QueryAnswer {
        let Self { height, only_bank, is_legacy } = self;
        let positions = (0..).zip(&block.net_positions).map(|(bank, &position)| {
            only_bank.is_none_or(|own| own == BankId(bank)).then_some(position)
        });
        if is_legacy {
            let positions =
                positions.map(|position| position.unwrap_or(LEGACY_UNDISCLOSED_POSITION));
            return QueryAnswer::LegacyNetPositions { height, positions: positions.collect() };
        }
        QueryAnswer::NetPositions { height, positions: positions.collect() }
    }
}

pub(crate) fn find_execution_index(block: &Block, id: &RequestId) -> Option<u32> {
    let index = block.entries.iter().position(|entry| {
        entry.id.created_at == id.created_at && entry.id == *id && entry.is_execution()
    })?;
    Some(index as u32)
}

pub(crate) fn find_receipt(block: &CertifiedBlock, id: &RequestId) -> Option<Box<Receipt>> {
    block.create_receipt(find_execution_index(&block.block, id)?).map(Box::new)
}

/// Only pruned data is `TooOld`, so a terminal never takes a loss for the end of the retention.
pub(crate) fn get_refusal(error: ReadError) -> Refusal {
    match error {
        ReadError::Pruned { .. } => Refusal::TooOld,
        ReadError::Missing { .. } => Refusal::NotReady,
        ReadError::Damaged { .. } => Refusal::Damaged,
        ReadError::Unavailable { .. } => Refusal::Busy,
    }
}

/// Like [`get_refusal`], but no reader should wait for one of `unavailable_heights`.
fn get_page_refusal(error: ReadError, unavailable_heights: &RangeInclusiveSet<Height>) -> Refusal {
    match error {
        ReadError::Missing { height } if unavailable_heights.contains(&height) => Refusal::TooOld,
        error => get_refusal(error),
    }
}

fn read_certified_block(store: &dyn Store, height: Height) -> Result<CertifiedBlock, Refusal> {
    let (block, certificate) = store.read_block(height).map_err(get_refusal)?;
    Ok(CertifiedBlock::new(block, certificate))
}

fn read_receipt(
    store: &dyn Store,
    height: Height,
    id: &RequestId,
) -> Result<Box<Receipt>, Refusal> {
    find_receipt(&read_certified_block(store, height)?, id).ok_or(Refusal::TooOld)
}

/// Why a read has no answer yet.
enum ReadFailure {
    Refused(Refusal),
    Incomplete(Box<IncompleteAnswer>),
}

impl From<Refusal> for ReadFailure {
    fn from(reason: Refusal) -> Self {
        Self::Refused(reason)
    }
}

impl Read {
    /// Returns the reply to the terminal, or the part of it that this replica stores.
    pub fn run_read(
        self,
        store: &dyn Store,
        keyring: &Keyring,
    ) -> Result<ServerMessage, Box<IncompleteAnswer>> {
        let digest = self.digest;
        let is_request = matches!(self.kind, ReadKind::Receipt { is_query: false, .. });
        Ok(match self.read_answer(store, keyring) {
            Ok(QueryAnswer::Receipt(receipt)) if is_request => ServerMessage::Receipt(receipt),
            Ok(answer) => ServerMessage::Answer { digest, answer },
            // The replies to a transfer keep to the codes that every terminal decodes.
            Err(ReadFailure::Refused(Refusal::Damaged)) if is_request => {
                ServerMessage::Refusal { digest, reason: Refusal::NotReady }
            }
            Err(ReadFailure::Refused(reason)) => ServerMessage::Refusal { digest, reason },
            Err(ReadFailure::Incomplete(answer)) => return Err(answer),
        })
    }

    fn read_answer(self, store: &dyn Store, keyring: &Keyring) -> Result<QueryAnswer, ReadFailure> {
        let Self { connection, digest, .. } = self;
        let complete_draft = |bank, draft: Draft, missing_payloads: Vec<_>| {
            if missing_payloads.is_empty() {
                return Ok(draft.create_answer([], false)?);
            }
            let answer = IncompleteAnswer { connection, bank, digest, draft, missing_payloads };
            Err(ReadFailure::Incomplete(answer.into()))
        };
        Ok(match self.kind {
            ReadKind::Receipt { height, id, .. } => {
                QueryAnswer::Receipt(read_receipt(store, height, &id)?)
            }
            ReadKind::PaymentReceipt { access, position } => create_payment_answer(
                &read_certified_block(store, position.height)?,
                position.index,
                access,
            )?,
            ReadKind::Credit { access, payer_bank, reference, certified_height } => {
                let position = HistorySearch::new(store, access, certified_height)
                    .find_credit(payer_bank, &reference)?;
                create_payment_answer(
                    &read_certified_block(store, position.height)?,
                    position.index,
                    access,
                )?
            }
            ReadKind::Search { id, window } => match store
                .find_request(&id, window)
                .map_err(get_refusal)?
            {
                RequestSearch::Executed(position) => {
                    QueryAnswer::Receipt(read_receipt(store, position.height, &id)?)
                }
                RequestSearch::Absent if keyring.own_id == wulan_types::NO_REPLICA => {
                    return Err(Refusal::NotReady.into());
                }
                RequestSearch::Absent => QueryAnswer::Absence(keyring.sign_value(Absence { id })),
                RequestSearch::NotIndexed => return Err(Refusal::Undecided.into()),
            },
            ReadKind::Page { scope, start, row_limit, is_current, unavailable_heights } => {
                let mut page = store
                    .read_page(scope, start, row_limit)
                    .map_err(|error| get_page_refusal(error, &unavailable_heights))?;
                if page.is_complete && !is_current && page.rows.is_empty() {
                    return Err(Refusal::NotReady.into());
                }
                page.is_complete &= is_current;
                QueryAnswer::Page(page)
            }
            ReadKind::Feed { read, unavailable_heights } => {
                let (page, missing_payloads) = (read.read_page(store, keyring))
                    .map_err(|error| get_page_refusal(error, &unavailable_heights))?
                    .ok_or(Refusal::NotReady)?;
                complete_draft(read.query.bank, Draft::Feed(page.into()), missing_payloads)?
            }
            ReadKind::BlockProof { height, latest } => {
                let proof = feed::read_block_proof(store, &keyring.committee, height, *latest);
                QueryAnswer::BlockProof(proof.map_err(get_refusal)?.ok_or(Refusal::TooOld)?.into())
            }
            ReadKind::NetPositions(read) => {
                read.create_answer(&store.read_block(read.height).map_err(get_refusal)?.0)
            }
            ReadKind::ClosedDay(height) => {
                let closed_day = ClosedDay::from_block(&read_certified_block(store, height)?);
                QueryAnswer::ClosedDay(closed_day.ok_or(Refusal::TooOld)?.into())
            }
            ReadKind::Summary(read) => read.read_summary(store, keyring)?,
            ReadKind::PaymentStatuses(query) => query.read_answer(store)?,
            ReadKind::Resolutions(read) => read.read_answer(store)?,
            ReadKind::Receipts { access, positions } => {
                let mut receipts = ReceiptDraft::default();
                receipts.read_positions(store, keyring, access, &positions)?;
                let missing_payloads = std::mem::take(&mut receipts.missing_payloads);
                complete_draft(access.bank, Draft::Receipts(receipts), missing_payloads)?
            }
            ReadKind::RowReceipt { access, position } => {
                let receipt = (read_certified_block(store, position.height)?
                    .create_receipt(position.index))
                .filter(|receipt| access.can_read_entry(&receipt.proof.entry));
                QueryAnswer::Receipt(receipt.ok_or(Refusal::NotAuthorized)?.into())
            }
            ReadKind::Filtered { access, lookup } => match (Self { kind: *lookup, ..self })
                .read_answer(store, keyring)?
            {
                QueryAnswer::Receipt(receipt) if access.can_read_entry(&receipt.proof.entry) => {
                    QueryAnswer::Receipt(receipt)
                }
                _ => return Err(Refusal::NotAuthorized.into()),
            },
        })
    }
}
