//! Reads of history for terminals.

pub(crate) mod feed;
mod incomplete;
mod receipts;
pub(crate) mod references;
pub(crate) mod resolutions;
pub(crate) mod statements;
#[cfg(test)]
mod tests;
mod timed_history;

use std::ops::RangeInclusive;

use rangemap::RangeInclusiveSet;
use wulan_storage::Store;
use wulan_storage::history::{HistoryReader, ReadError, RequestSearch};
use wulan_types::{
    Absence, Access, BankId, Block, CertifiedBlock, CertifiedSummary, ClosedDay, Digest,
    EntryPosition, FeedQuery, Height, Keyring, Micros, NO_EARLIER_CREDIT, PageScope, QueryAnswer,
    Receipt, Reference, Refusal, RequestId, ServerMessage,
};

use self::feed::FeedRead;
use self::incomplete::Draft;
pub(crate) use self::incomplete::IncompleteAnswer;
use self::receipts::ReceiptDraft;
pub(crate) use self::references::SearchCache;
use self::references::{HistorySearch, SearchProgress, StatusQuery};
use self::resolutions::{ResolutionRead, ResolutionWait};
use self::statements::SummaryRead;
use self::timed_history::TimedHistory;
use crate::ConnectionId;
use crate::job::JobClock;
use crate::terminal_service::{Interruption, ReadUsage};
use crate::transfer::MissingPayload;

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

/// Whose share a query uses.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Reader {
    pub bank: BankId,
    /// Any member can replay a bank's messages, so repeats have a share of their own.
    pub is_repeat: bool,
}

/// An authorised read that needs the disk. It may take several jobs.
pub(crate) struct Read {
    pub connection: ConnectionId,
    /// Names the request or query in the reply.
    pub digest: Digest,
    pub reader: Reader,
    pub kind: ReadKind,
    /// Set once a job has needed a pruned block.
    pub uses_archive: bool,
    pub is_paused: bool,
    /// That of its jobs so far.
    pub run_time: Micros,
}

/// What one job of a read yields.
pub(crate) enum ReadOutcome {
    Reply(ConnectionId, ServerMessage),
    /// The part of the answer that this replica stores.
    Incomplete(Box<IncompleteAnswer>),
    Interrupted(Box<Read>, Interruption),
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
        /// The answer if it finds none.
        absence: Refusal,
        payer_bank: BankId,
        reference: Reference,
        certified_height: Height,
        unavailable_heights: RangeInclusiveSet<Height>,
        progress: Box<SearchProgress>,
    },
    /// It becomes the `Credit` below the entry at `later`.
    EarlierCredit {
        access: Access,
        later: EntryPosition,
        unavailable_heights: RangeInclusiveSet<Height>,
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
}

impl PositionsRead {
    pub fn create_answer(self, block: &Block) -> QueryAnswer {
        let Self { height, only_bank } = self;
        let positions = (0..).zip(&block.net_positions).map(|(bank, &position)| {
            only_bank.is_none_or(|own| own == BankId(bank)).then_some(position)
        });
        QueryAnswer::NetPositions { height, positions: positions.collect() }
    }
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

fn read_certified_block(
    history: &dyn HistoryReader,
    height: Height,
) -> Result<CertifiedBlock, Refusal> {
    let (block, certificate) = history.read_block(height).map_err(get_refusal)?;
    Ok(CertifiedBlock::new(block, certificate))
}

fn read_receipt(
    history: &dyn HistoryReader,
    height: Height,
    id: &RequestId,
) -> Result<Box<Receipt>, Refusal> {
    let certified = read_certified_block(history, height)?;
    let index =
        certified.block.entries.iter().position(|entry| entry.id == *id && entry.is_execution());
    let receipt = index.and_then(|index| certified.create_receipt(index as u32));
    receipt.map(Box::new).ok_or(Refusal::TooOld)
}

/// Why a read has no answer yet.
enum ReadFailure {
    Refused(Refusal),
    /// With the bank whose remittances it lacks.
    Incomplete(BankId, Box<Draft>, Vec<MissingPayload>),
    /// The read has kept its progress.
    Paused,
}

impl From<Refusal> for ReadFailure {
    fn from(reason: Refusal) -> Self {
        Self::Refused(reason)
    }
}

impl Read {
    pub fn new(connection: ConnectionId, digest: Digest, reader: Reader, kind: ReadKind) -> Self {
        Self {
            connection,
            digest,
            reader,
            kind,
            uses_archive: false,
            is_paused: false,
            run_time: 0,
        }
    }

    pub fn run_job(
        mut self: Box<Self>,
        store: &dyn Store,
        clock: JobClock,
        keyring: &Keyring,
    ) -> (ReadUsage, ReadOutcome) {
        let (connection, digest) = (self.connection, self.digest);
        let is_request = matches!(self.kind, ReadKind::Receipt { is_query: false, .. });
        let history = TimedHistory::new(store, clock, self.uses_archive);
        let result = self.kind.read_answer(store, &history, keyring);
        let usage = ReadUsage::new(&self, history.measure_duration());
        let message = match result {
            _ if history.has_denied_read() => {
                return (usage, ReadOutcome::Interrupted(self, Interruption::NeedsArchive));
            }
            Ok(QueryAnswer::Receipt(receipt)) if is_request => ServerMessage::Receipt(receipt),
            Ok(answer) => ServerMessage::Answer { digest, answer },
            // The replies to a transfer keep to the codes that every terminal decodes.
            Err(ReadFailure::Refused(Refusal::Damaged)) if is_request => {
                ServerMessage::Refusal { digest, reason: Refusal::NotReady }
            }
            Err(ReadFailure::Refused(reason)) => ServerMessage::Refusal { digest, reason },
            Err(ReadFailure::Incomplete(bank, draft, missing_payloads)) => {
                let answer =
                    IncompleteAnswer { connection, bank, digest, draft: *draft, missing_payloads };
                return (usage, ReadOutcome::Incomplete(answer.into()));
            }
            Err(ReadFailure::Paused) => {
                return (usage, ReadOutcome::Interrupted(self, Interruption::Paused));
            }
        };
        (usage, ReadOutcome::Reply(connection, message))
    }
}

impl ReadKind {
    /// Reads blocks only from `history`, and the rest from `store`.
    fn read_answer(
        &mut self,
        store: &dyn Store,
        history: &TimedHistory,
        keyring: &Keyring,
    ) -> Result<QueryAnswer, ReadFailure> {
        let complete_draft = |bank, draft: Draft, missing_payloads: Vec<_>| {
            if missing_payloads.is_empty() {
                return Ok(draft.create_answer([], false)?);
            }
            Err(ReadFailure::Incomplete(bank, draft.into(), missing_payloads))
        };
        Ok(match *self {
            Self::Receipt { height, id, .. } => {
                QueryAnswer::Receipt(read_receipt(history, height, &id)?)
            }
            Self::PaymentReceipt { access, position } => create_payment_answer(
                &read_certified_block(history, position.height)?,
                position.index,
                access,
            )?,
            Self::Credit {
                access,
                absence,
                payer_bank,
                ref reference,
                certified_height,
                ref unavailable_heights,
                ref mut progress,
            } => {
                let excluded_heights = unavailable_heights.clone();
                let position =
                    HistorySearch::new(history, access, certified_height, excluded_heights)?
                        .find_credit(payer_bank, reference, progress)?
                        .ok_or(absence)?;
                create_payment_answer(
                    &read_certified_block(history, position.height)?,
                    position.index,
                    access,
                )?
            }
            Self::EarlierCredit { access, later, ref unavailable_heights } => {
                // A replica that has pruned this block has no earlier one either.
                if later.height < *history.get_heights().start().max(&1) {
                    return Err(NO_EARLIER_CREDIT.into());
                }
                let (block, _) = history.read_block(later.height).map_err(get_refusal)?;
                let transfer = (block.entries.get(later.index as usize))
                    .filter(|entry| entry.classify_row().is_some())
                    .and_then(|entry| entry.operation.get_referenced_transfer())
                    .filter(|transfer| access.can_read_account(transfer.to))
                    .ok_or(Refusal::NotAuthorized)?;
                *self = Self::Credit {
                    access,
                    absence: NO_EARLIER_CREDIT,
                    payer_bank: transfer.from.bank,
                    reference: transfer.reference.clone(),
                    certified_height: later.height - 1,
                    unavailable_heights: unavailable_heights.clone(),
                    progress: Box::default(),
                };
                self.read_answer(store, history, keyring)?
            }
            Self::Search { id, ref window } => match history
                .find_request(&id, window.clone())
                .map_err(get_refusal)?
            {
                RequestSearch::Executed(position) => {
                    QueryAnswer::Receipt(read_receipt(history, position.height, &id)?)
                }
                RequestSearch::Absent if keyring.own_id == wulan_types::NO_REPLICA => {
                    return Err(Refusal::NotReady.into());
                }
                RequestSearch::Absent => QueryAnswer::Absence(keyring.sign_value(Absence { id })),
                RequestSearch::NotIndexed => return Err(Refusal::Undecided.into()),
            },
            Self::Page { scope, start, row_limit, is_current, ref unavailable_heights } => {
                let mut page = history
                    .read_timed_page(scope, start, row_limit)
                    .map_err(|error| get_page_refusal(error, unavailable_heights))?;
                if page.is_complete && !is_current && page.rows.is_empty() {
                    return Err(Refusal::NotReady.into());
                }
                page.is_complete &= is_current;
                QueryAnswer::Page(page)
            }
            Self::Feed { ref read, ref unavailable_heights } => {
                let (page, missing_payloads) = (read.read_page(history, keyring))
                    .map_err(|error| get_page_refusal(error, unavailable_heights))?
                    .ok_or(Refusal::NotReady)?;
                complete_draft(read.query.bank, Draft::Feed(page.into()), missing_payloads)?
            }
            Self::BlockProof { height, ref latest } => {
                let proof =
                    feed::find_block_proof(history, &keyring.committee, height, (**latest).clone());
                QueryAnswer::BlockProof(proof.map_err(get_refusal)?.ok_or(Refusal::TooOld)?.into())
            }
            Self::NetPositions(read) => {
                read.create_answer(&history.read_block(read.height).map_err(get_refusal)?.0)
            }
            Self::ClosedDay(height) => {
                let closed_day = ClosedDay::from_block(&read_certified_block(history, height)?);
                QueryAnswer::ClosedDay(closed_day.ok_or(Refusal::TooOld)?.into())
            }
            Self::Summary(ref read) => read.read_summary(store, history, keyring)?,
            Self::PaymentStatuses(ref mut query) => query.read_answer(store, history)?,
            Self::Resolutions(ref read) => read.read_answer(history)?,
            Self::Receipts { access, ref positions } => {
                let mut receipts = ReceiptDraft::default();
                receipts.read_positions(history, keyring, access, positions)?;
                let missing_payloads = std::mem::take(&mut receipts.missing_payloads);
                complete_draft(access.bank, Draft::Receipts(receipts), missing_payloads)?
            }
            Self::RowReceipt { access, position } => {
                let receipt = (read_certified_block(history, position.height)?
                    .create_receipt(position.index))
                .filter(|receipt| access.can_read_entry(&receipt.proof.entry));
                QueryAnswer::Receipt(receipt.ok_or(Refusal::NotAuthorized)?.into())
            }
            Self::Filtered { access, ref mut lookup } => match lookup
                .read_answer(store, history, keyring)?
            {
                QueryAnswer::Receipt(receipt) if access.can_read_entry(&receipt.proof.entry) => {
                    QueryAnswer::Receipt(receipt)
                }
                _ => return Err(Refusal::NotAuthorized.into()),
            },
        })
    }
}
