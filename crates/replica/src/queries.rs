//! Reads of history for terminals.

mod receipts;
pub(crate) mod references;
pub(crate) mod statements;

use std::ops::RangeInclusive;

use wulan_types::{
    Absence, Access, BankId, Block, CertifiedBlock, ClosedDay, Digest, EntryPosition, Height,
    Keyring, LEGACY_UNDISCLOSED_POSITION, Micros, Page, PageScope, QueryAnswer, Receipt, Refusal,
    RequestId, RequestSearch, ServerMessage, Store,
};

pub(crate) use self::receipts::IncompleteReceipts;
use self::references::StatusQuery;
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
        /// Absent blocks that no peer supplies. The oldest retained block is none of them.
        unavailable_heights: rangemap::RangeInclusiveSet<Height>,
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
    NextStoredBlock(Height),
    /// A lookup whose receipt is disclosed only if it moved money in an account of `access`.
    Filtered {
        access: Access,
        lookup: Box<ReadKind>,
    },
    ClosedDay(Height),
    Summary(SummaryRead),
    PaymentStatuses(Box<StatusQuery>),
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

fn create_receipt_answer(block: &CertifiedBlock, index: u32) -> Option<QueryAnswer> {
    block.create_receipt(index).map(Box::new).map(QueryAnswer::Receipt)
}

/// Returns the receipt of entry `index` if `access` may read it, and otherwise its leaf proof.
fn create_row_answer(
    certified: &CertifiedBlock,
    index: u32,
    access: Access,
) -> Option<QueryAnswer> {
    let block = &certified.block;
    if block.entries.get(index as usize).is_some_and(|entry| access.can_read_entry(entry)) {
        return create_receipt_answer(certified, index);
    }
    // Without a batch's digest, the header's `summary_digest` confirms a guess of all net positions.
    (access.is_admin || !block.batches.is_empty())
        .then(|| QueryAnswer::LeafProof(certified.create_leaf_proof(index).into()))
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

/// Returns the first height above `height` that is neither pruned nor missing, or `None` while the
/// archive is being listed.
fn find_next_stored(store: &dyn Store, height: Height) -> Option<Height> {
    let height = height.saturating_add(1).max(store.get_oldest_height());
    let gap = store.list_absent_heights()?.into_iter().find(|gap| gap.contains(&height));
    Some(gap.map_or(height, |gap| gap.end() + 1))
}

impl Read {
    /// Returns the reply to the terminal, or the part of it that this replica stores.
    pub fn run_read(
        self,
        store: &dyn Store,
        keyring: &Keyring,
    ) -> Result<ServerMessage, Box<IncompleteReceipts>> {
        // An outage may begin or end during the read.
        let was_archive_unavailable = store.is_archive_unavailable();
        let mut reply = self.read_reply(store, keyring)?;
        if let ServerMessage::Refusal { reason: reason @ Refusal::TooOld, .. } = &mut reply
            && (was_archive_unavailable || store.is_archive_unavailable())
        {
            *reason = Refusal::NotReady;
        }
        Ok(reply)
    }

    fn read_reply(
        self,
        store: &dyn Store,
        keyring: &Keyring,
    ) -> Result<ServerMessage, Box<IncompleteReceipts>> {
        let Self { connection, digest, .. } = self;
        let create_answer = |answer| ServerMessage::Answer { digest, answer };
        let read_receipt = |height, id| {
            store.read_block(height).and_then(|(block, certificate)| {
                find_receipt(&CertifiedBlock::new(block, certificate), &id)
            })
        };
        let reply = match self.kind {
            ReadKind::Receipt { height, id, is_query: false } => {
                // A snapshot has skipped the block, which is now being fetched.
                let refusal = ServerMessage::Refusal { digest, reason: Refusal::NotReady };
                (read_receipt(height, id).map(ServerMessage::Receipt))
                    .or_else(|| (height >= store.get_oldest_height()).then_some(refusal))
            }
            ReadKind::Receipt { height, id, is_query: true } => {
                read_receipt(height, id).map(QueryAnswer::Receipt).map(create_answer)
            }
            ReadKind::PaymentReceipt { access, position } => {
                store.read_block(position.height).map(|(block, certificate)| {
                    create_payment_answer(
                        &CertifiedBlock::new(block, certificate),
                        position.index,
                        access,
                    )
                    .map_or_else(|reason| ServerMessage::Refusal { digest, reason }, create_answer)
                })
            }
            ReadKind::Search { id, window } => match store.find_request(&id, window) {
                RequestSearch::Executed(position) => {
                    read_receipt(position.height, id).map(QueryAnswer::Receipt)
                }
                RequestSearch::Absent => {
                    Some(QueryAnswer::Absence(keyring.sign_value(Absence { id })))
                }
                RequestSearch::NotCovered => None,
                RequestSearch::NotIndexed => {
                    return Ok(ServerMessage::Refusal { digest, reason: Refusal::Undecided });
                }
            }
            .map(create_answer),
            ReadKind::Page { scope, start, row_limit, is_current, unavailable_heights } => {
                // This precedes the read, because the block may arrive between the two.
                let height = start.height.max(1);
                let is_being_fetched = !unavailable_heights.contains(&height)
                    && (store.list_absent_heights().iter().flatten())
                        .any(|gap| gap.contains(&height));
                let page = store.read_page(scope, start, row_limit);
                if page.is_none() && (is_being_fetched || start.is_oldest()) {
                    return Ok(ServerMessage::Refusal { digest, reason: Refusal::NotReady });
                }
                page.map(|mut page| {
                    if start.is_oldest()
                        && let Some(gap) = unavailable_heights.get(&page.next.height)
                    {
                        page.next.height = gap.end() + 1;
                    }
                    if page.is_complete && !is_current && page.rows.is_empty() {
                        return ServerMessage::Refusal { digest, reason: Refusal::NotReady };
                    }
                    page.is_complete &= is_current;
                    create_answer(QueryAnswer::Page(page))
                })
            }
            ReadKind::NetPositions(read) => store
                .read_block(read.height)
                .map(|(block, _)| create_answer(read.create_answer(&block))),
            ReadKind::ClosedDay(height) => store
                .read_block(height)
                .and_then(|(block, certificate)| {
                    ClosedDay::from_block(&CertifiedBlock::new(block, certificate))
                })
                .map(|closed_day| create_answer(QueryAnswer::ClosedDay(closed_day.into()))),
            ReadKind::Summary(read) => Some(match read.read_summary(store, keyring) {
                Ok(answer) => create_answer(answer),
                Err(reason) => ServerMessage::Refusal { digest, reason },
            }),
            ReadKind::PaymentStatuses(query) => Some(match query.read_answer(store) {
                Ok(answer) => create_answer(answer),
                Err(reason) => ServerMessage::Refusal { digest, reason },
            }),
            ReadKind::Receipts { access, positions } => {
                let mut receipts = IncompleteReceipts::new(connection, access.bank, digest);
                Some(match receipts.read_positions(store, access, &positions) {
                    Err(reason) => ServerMessage::Refusal { digest, reason },
                    Ok(()) if receipts.is_complete() => receipts.create_reply(false),
                    Ok(()) => return Err(receipts.into()),
                })
            }
            ReadKind::RowReceipt { access, position } => {
                store.read_block(position.height).map(|(block, certificate)| {
                    let refusal = ServerMessage::Refusal { digest, reason: Refusal::NotAuthorized };
                    create_row_answer(
                        &CertifiedBlock::new(block, certificate),
                        position.index,
                        access,
                    )
                    .map_or(refusal, create_answer)
                })
            }
            ReadKind::NextStoredBlock(height) => Some(match find_next_stored(store, height) {
                Some(height) => {
                    let next = EntryPosition { height, index: 0 };
                    create_answer(QueryAnswer::Page(Page { next, ..Page::default() }))
                }
                None => ServerMessage::Refusal { digest, reason: Refusal::Busy },
            }),
            ReadKind::Filtered { access, lookup } => {
                Some(match (Self { kind: *lookup, ..self }).run_read(store, keyring) {
                    Ok(ServerMessage::Answer { answer: QueryAnswer::Receipt(receipt), .. })
                        if access.can_read_entry(&receipt.proof.entry) =>
                    {
                        create_answer(QueryAnswer::Receipt(receipt))
                    }
                    Ok(refusal @ ServerMessage::Refusal { .. }) => refusal,
                    _ => ServerMessage::Refusal { digest, reason: Refusal::NotAuthorized },
                })
            }
        };
        let message = reply.unwrap_or(ServerMessage::Refusal { digest, reason: Refusal::TooOld });
        Ok(message)
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::{BatchId, BlockCertificate, testing::create_header};

    use super::*;

    #[test]
    fn only_an_admin_key_gets_the_header_of_a_block_without_batches() {
        for (batch_count, is_admin, is_answered) in
            [(0, false, false), (0, true, true), (1, false, true)]
        {
            let header = create_header(1, &[]);
            let certificate =
                BlockCertificate { header: header.clone(), signatures: Default::default() };
            let block = Block {
                header,
                entries: Vec::new(),
                cut: Default::default(),
                batches: vec![
                    BatchId { lane: 0, position: 1, digest: Digest::default() };
                    batch_count
                ],
                net_positions: Default::default(),
                decision: Default::default(),
            };
            let access = Access { bank: BankId(0), is_admin, permissions: Default::default() };
            let answer =
                create_row_answer(&CertifiedBlock::new(block.into(), certificate), 0, access);
            assert_eq!(answer.is_some(), is_answered);
        }
    }
}
