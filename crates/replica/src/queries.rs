//! Reads of history for terminals.

mod receipts;

use std::ops::RangeInclusive;

use wulan_types::{
    Absence, Block, CertifiedBlock, Digest, EntryPosition, Height, Keyring, MAX_PAGE_ROWS,
    MAX_STATUS_TRANSFERS, Micros, PageScope, Query, QueryAnswer, QueryKind, Receipt,
    ReferenceStatus, ReferencedTransfer, Refusal, ReplicaId, RequestId, RequestSearch, SECOND,
    ServerMessage, Store, UNDISCLOSED_POSITION,
};

pub(crate) use self::receipts::IncompleteReceipts;
use self::receipts::plan_receipts;
use crate::ConnectionId;
use crate::context::Context;
use crate::gateway::{Gateway, GatewayInputs};
use crate::job::TaskResult;

/// How far a query's creation time may be from the replica's clock.
const QUERY_VALIDITY: Micros = 60 * SECOND;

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
    ReceiptAt(EntryPosition),
    Search {
        id: RequestId,
        window: RangeInclusive<Micros>,
    },
    Page {
        scope: PageScope,
        start: EntryPosition,
        row_limit: u32,
    },
    /// With `only_bank`, the other banks' positions are undisclosed.
    NetPositions {
        height: Height,
        only_bank: Option<ReplicaId>,
    },
    Receipts {
        bank: ReplicaId,
        positions: Vec<EntryPosition>,
    },
    /// A lookup of another bank's request, which `bank` may read only if it is the payee.
    Credit {
        bank: ReplicaId,
        lookup: Box<ReadKind>,
    },
}

/// How a query gets its answer.
enum Plan {
    Answer(QueryAnswer),
    Read(ReadKind),
}

fn create_receipt_answer(block: &CertifiedBlock, index: u32) -> Option<QueryAnswer> {
    block.create_receipt(index).map(Box::new).map(QueryAnswer::Receipt)
}

/// The differences between consecutive blocks' positions are the banks' payments.
fn create_positions_answer(block: &Block, only_bank: Option<ReplicaId>) -> QueryAnswer {
    let positions = (0..).zip(&block.net_positions).map(|(bank, &position)| {
        if only_bank.is_none_or(|own| own == bank) { position } else { UNDISCLOSED_POSITION }
    });
    QueryAnswer::NetPositions { height: block.header.height, positions: positions.collect() }
}

pub(crate) fn find_execution_index(block: &Block, id: &RequestId) -> Option<u32> {
    let index = block.entries.iter().position(|entry| {
        entry.id.created_at == id.created_at && entry.id == *id && entry.is_execution()
    })?;
    Some(index as u32)
}

fn find_receipt(block: &CertifiedBlock, id: &RequestId) -> Option<Box<Receipt>> {
    block.create_receipt(find_execution_index(&block.block, id)?).map(Box::new)
}

impl Read {
    /// Returns the reply to the terminal, or the part of it that this replica stores.
    pub fn run_read(self, store: &dyn Store, keyring: &Keyring) -> TaskResult {
        let Self { connection, digest, .. } = self;
        let create_answer = |answer| ServerMessage::Answer { digest, answer };
        let read_receipt = |height, id| {
            store.read_block(height).and_then(|(block, certificate)| {
                find_receipt(&CertifiedBlock::new(block, certificate), &id)
            })
        };
        let reply = match self.kind {
            ReadKind::Receipt { height, id, is_query: false } => {
                read_receipt(height, id).map(ServerMessage::Receipt)
            }
            ReadKind::Receipt { height, id, is_query: true } => {
                read_receipt(height, id).map(QueryAnswer::Receipt).map(create_answer)
            }
            ReadKind::ReceiptAt(EntryPosition { height, index }) => store
                .read_block(height)
                .and_then(|(block, certificate)| {
                    create_receipt_answer(&CertifiedBlock::new(block, certificate), index)
                })
                .map(create_answer),
            ReadKind::Search { id, window } => match store.find_request(&id, window) {
                RequestSearch::Executed(position) => {
                    read_receipt(position.height, id).map(QueryAnswer::Receipt)
                }
                RequestSearch::Absent => {
                    Some(QueryAnswer::Absence(keyring.sign_value(Absence { id })))
                }
                RequestSearch::NotCovered => None,
            }
            .map(create_answer),
            ReadKind::Page { scope, start, row_limit } => {
                store.read_page(scope, start, row_limit).map(QueryAnswer::Page).map(create_answer)
            }
            ReadKind::NetPositions { height, only_bank } => store
                .read_block(height)
                .map(|(block, _)| create_answer(create_positions_answer(&block, only_bank))),
            ReadKind::Receipts { bank, positions } => {
                let mut receipts = IncompleteReceipts::new(connection, digest);
                Some(match receipts.read_positions(store, bank, &positions) {
                    Err(reason) => ServerMessage::Refusal { digest, reason },
                    Ok(()) if receipts.is_complete() => receipts.create_reply(&[], false),
                    Ok(()) => return TaskResult::IncompleteRead(receipts.into()),
                })
            }
            ReadKind::Credit { bank, lookup } => {
                Some(match (Self { kind: *lookup, ..self }).run_read(store, keyring) {
                    TaskResult::Read {
                        message: ServerMessage::Answer { answer: QueryAnswer::Receipt(receipt), .. },
                        ..
                    } if receipt.proof.entry.has_party(bank) => {
                        create_answer(QueryAnswer::Receipt(receipt))
                    }
                    TaskResult::Read {
                        message: refusal @ ServerMessage::Refusal { .. }, ..
                    } => refusal,
                    _ => ServerMessage::Refusal { digest, reason: Refusal::NotAuthorized },
                })
            }
        };
        let message = reply.unwrap_or(ServerMessage::Refusal { digest, reason: Refusal::TooOld });
        TaskResult::Read { connection, message }
    }
}

impl Gateway {
    /// Answers a verified query from memory, or starts its read.
    pub fn handle_query(
        &mut self,
        context: &mut Context,
        inputs: &GatewayInputs,
        connection: ConnectionId,
        digest: Digest,
        query: &Query,
    ) {
        let result =
            self.plan_query(context, inputs, connection, query).and_then(|plan| match plan {
                Plan::Answer(answer) => {
                    context.send_reply(connection, ServerMessage::Answer { digest, answer });
                    Ok(())
                }
                Plan::Read(kind) => self.start_read(context, Read { connection, digest, kind }),
            });
        if let Err(reason) = result {
            context.send_refusal(connection, digest, reason);
        }
    }

    fn answer_from_memory(&self, kind: &ReadKind) -> Option<QueryAnswer> {
        match *kind {
            ReadKind::Receipt { height, id, .. } => {
                find_receipt(self.find_recent_block(height)?, &id).map(QueryAnswer::Receipt)
            }
            ReadKind::ReceiptAt(EntryPosition { height, index }) => {
                create_receipt_answer(self.find_recent_block(height)?, index)
            }
            ReadKind::NetPositions { height, only_bank } => {
                Some(create_positions_answer(&self.find_recent_block(height)?.block, only_bank))
            }
            ReadKind::Search { .. }
            | ReadKind::Page { .. }
            | ReadKind::Receipts { .. }
            | ReadKind::Credit { .. } => None,
        }
    }

    fn plan_query(
        &mut self,
        context: &Context,
        inputs: &GatewayInputs,
        connection: ConnectionId,
        query: &Query,
    ) -> Result<Plan, Refusal> {
        if !inputs.is_serving {
            return Err(Refusal::NotReady);
        }
        let bank = inputs.ledger.get_bank(&query.terminal).ok_or(Refusal::UnknownTerminal)?;
        let unix_time = context.get_unix_time();
        if query.created_at.abs_diff(unix_time) > QUERY_VALIDITY {
            return Err(if query.created_at > unix_time {
                Refusal::TooEarly
            } else {
                Refusal::TooOld
            });
        }
        self.charge_query(context, connection, bank, query)?;
        let plan_page = |scope, start, row_limit: u32| {
            Ok(ReadKind::Page { scope, start, row_limit: row_limit.clamp(1, MAX_PAGE_ROWS) })
        };
        let kind = match query.kind {
            // A bank that signed with a key that was never enrolled needs proof that nothing executed.
            QueryKind::Lookup { id }
                if inputs.ledger.get_owner(&id.terminal).is_none_or(|owner| owner == bank) =>
            {
                self.plan_lookup(context, inputs, id)
            }
            // One refusal stands for every case but a credit, so it reveals nothing of the id.
            QueryKind::Lookup { id } => (self.plan_lookup(context, inputs, id))
                .map(|lookup| ReadKind::Credit { bank, lookup: Box::new(lookup) })
                .or(Err(Refusal::NotAuthorized)),
            QueryKind::Receipts { ref positions } => plan_receipts(inputs, bank, positions),
            QueryKind::Statement { account, start, row_limit } if account.bank == bank => {
                if !inputs.ledger.has_account(account) {
                    return Err(Refusal::UnknownAccount);
                }
                plan_page(PageScope::Account(account), start, row_limit)
            }
            QueryKind::Feed { bank: feed_bank, start, row_limit } if feed_bank == bank => {
                plan_page(PageScope::Bank(bank), start, row_limit)
            }
            QueryKind::NetPositions { height: Some(height) }
                if height > inputs.certified_height =>
            {
                Err(Refusal::TooEarly)
            }
            QueryKind::NetPositions { height } => {
                // An admin key belongs to a member, whose replica holds every block anyway.
                let is_admin =
                    context.genesis.members[usize::from(bank)].admin_key == query.terminal;
                let only_bank = (!is_admin).then_some(bank);
                Ok(ReadKind::NetPositions {
                    height: height.unwrap_or(inputs.certified_height),
                    only_bank,
                })
            }
            QueryKind::Reference { bank: payer_bank, ref reference } if payer_bank == bank => {
                let height = inputs.certified_height;
                match inputs.ledger.find_reference(bank, reference) {
                    Some(position) if position.height > height => Err(Refusal::Undecided),
                    Some(position) => Ok(ReadKind::ReceiptAt(position)),
                    None => return Ok(Plan::Answer(QueryAnswer::UnusedReference { height })),
                }
            }
            QueryKind::ReferenceStatuses { ref transfers }
                if transfers.iter().all(|transfer| transfer.from.bank == bank) =>
            {
                return list_reference_statuses(inputs, bank, transfers).map(Plan::Answer);
            }
            QueryKind::Statement { .. }
            | QueryKind::Feed { .. }
            | QueryKind::Reference { .. }
            | QueryKind::ReferenceStatuses { .. } => Err(Refusal::NotAuthorized),
        }?;
        Ok(self.answer_from_memory(&kind).map_or(Plan::Read(kind), Plan::Answer))
    }

    fn plan_lookup(
        &self,
        context: &Context,
        inputs: &GatewayInputs,
        id: RequestId,
    ) -> Result<ReadKind, Refusal> {
        let window = context.genesis.parameters.get_validity_window(id.created_at);
        let certified_time =
            self.get_recent_blocks().back().map_or(0, |block| block.certificate.header.ledger_time);
        match inputs.ledger.find_execution(&id) {
            Some(height) if height <= inputs.certified_height => {
                Ok(ReadKind::Receipt { height, id, is_query: true })
            }
            None if certified_time > *window.end() => Ok(ReadKind::Search { id, window }),
            _ => Err(Refusal::Undecided),
        }
    }
}

/// The ledger also holds blocks that are not certified, and those may still be undone.
fn list_reference_statuses(
    inputs: &GatewayInputs,
    bank: ReplicaId,
    transfers: &[ReferencedTransfer],
) -> Result<QueryAnswer, Refusal> {
    if transfers.len() > MAX_STATUS_TRANSFERS {
        return Err(Refusal::Malformed);
    }
    let height = inputs.certified_height;
    let window_us = inputs.ledger.get_reference_limits(bank).ok_or(Refusal::Malformed)?.window_us;
    let statuses =
        transfers.iter().map(|transfer| match inputs.ledger.get_reference_status(transfer) {
            ReferenceStatus::Settled(position) | ReferenceStatus::Conflict(position)
                if position.height > height =>
            {
                Err(Refusal::Undecided)
            }
            status => Ok(status),
        });
    Ok(QueryAnswer::ReferenceStatuses {
        height,
        window_us,
        statuses: statuses.collect::<Result<_, _>>()?,
    })
}
