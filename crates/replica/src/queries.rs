//! Reads of history for terminals.

mod receipts;
mod statements;

use std::ops::RangeInclusive;

use wulan_types::{
    Absence, Access, Block, CertifiedBlock, ClosedDay, Day, Digest, EntryPosition, Height, Keyring,
    MAX_PAGE_ROWS, MAX_STATUS_TRANSFERS, Micros, PageScope, Query, QueryAnswer, QueryKind, Receipt,
    ReferenceStatus, ReferencedTransfer, Refusal, ReplicaId, RequestId, RequestSearch, SECOND,
    ServerMessage, Store, UNDISCLOSED_POSITION,
};

pub(crate) use self::receipts::IncompleteReceipts;
use self::receipts::plan_receipts;
use self::statements::{SummaryRead, plan_summary};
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
        access: Access,
        positions: Vec<EntryPosition>,
    },
    /// A lookup whose receipt is disclosed only if it moved money in an account of `access`.
    Filtered {
        access: Access,
        lookup: Box<ReadKind>,
    },
    ClosedDay(Height),
    Summary(SummaryRead),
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

/// Returns the height of the last block of `day`.
fn find_certified_day_end(inputs: &GatewayInputs, day: Day) -> Result<Height, Refusal> {
    match inputs.ledger.view_committed().find_day_end(day) {
        Some(height) if height <= inputs.certified_height => Ok(height),
        _ if day <= inputs.ledger.count_closed_days() => Err(Refusal::Undecided),
        _ => Err(Refusal::PeriodOpen),
    }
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
            ReadKind::Receipts { access, positions } => {
                let mut receipts = IncompleteReceipts::new(connection, digest);
                Some(match receipts.read_positions(store, access, &positions) {
                    Err(reason) => ServerMessage::Refusal { digest, reason },
                    Ok(()) if receipts.is_complete() => receipts.create_reply(&[], false),
                    Ok(()) => return TaskResult::IncompleteRead(receipts.into()),
                })
            }
            ReadKind::Filtered { access, lookup } => {
                Some(match (Self { kind: *lookup, ..self }).run_read(store, keyring) {
                    TaskResult::Read {
                        message: ServerMessage::Answer { answer: QueryAnswer::Receipt(receipt), .. },
                        ..
                    } if access.can_read_entry(&receipt.proof.entry) => {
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
            | ReadKind::ClosedDay(_)
            | ReadKind::Summary(_)
            | ReadKind::Filtered { .. } => None,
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
        let access = inputs.ledger.get_access(&query.terminal).ok_or(Refusal::UnknownTerminal)?;
        let (bank, has_all_accounts) = (access.bank, access.permissions.has_all_accounts());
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
        let filter_lookup = |lookup| ReadKind::Filtered { access, lookup: Box::new(lookup) };
        let kind = match query.kind {
            // A bank that signed with a key that was never enrolled needs proof that nothing executed.
            QueryKind::Lookup { id }
                if (has_all_accounts || id.terminal == query.terminal)
                    && inputs.ledger.get_owner(&id.terminal).is_none_or(|owner| owner == bank) =>
            {
                self.plan_lookup(context, inputs, id)
            }
            // One refusal stands for every other case, so it reveals nothing of the id.
            QueryKind::Lookup { id } => (self.plan_lookup(context, inputs, id))
                .map(filter_lookup)
                .or(Err(Refusal::NotAuthorized)),
            QueryKind::KeyChanges { known_count } => {
                let changes = context.key_history.list_changes_after(known_count);
                return Ok(Plan::Answer(QueryAnswer::KeyChanges(changes)));
            }
            QueryKind::Receipts { ref positions } => plan_receipts(inputs, access, positions),
            QueryKind::Statement { account, start, row_limit }
                if access.can_read_account(account) =>
            {
                if !inputs.ledger.has_account(account) {
                    return Err(Refusal::UnknownAccount);
                }
                plan_page(PageScope::Account(account), start, row_limit)
            }
            QueryKind::Feed { bank: feed_bank, start, row_limit }
                if access.can_read_scope(PageScope::Bank(feed_bank)) =>
            {
                plan_page(PageScope::Bank(bank), start, row_limit)
            }
            QueryKind::StatementSummary { scope, period, ref progress }
                if access.can_read_scope(scope) =>
            {
                plan_summary(context, inputs, scope, period, progress.as_deref())
                    .map(ReadKind::Summary)
            }
            QueryKind::ClosedDay { day: 0 } => Err(Refusal::Malformed),
            QueryKind::ClosedDay { day } if access.is_admin => {
                find_certified_day_end(inputs, day).map(ReadKind::ClosedDay)
            }
            QueryKind::Table { table, start } if access.is_admin => {
                let page = inputs.ledger.view_committed().list_rows(table, bank, start);
                return Ok(Plan::Answer(QueryAnswer::Table(page)));
            }
            QueryKind::NetPositions { .. } if !has_all_accounts => Err(Refusal::NotAuthorized),
            QueryKind::NetPositions { height: Some(height) }
                if height > inputs.certified_height =>
            {
                Err(Refusal::TooEarly)
            }
            QueryKind::NetPositions { height } => {
                // An admin key belongs to a member, whose replica holds every block anyway.
                let only_bank = (!access.is_admin).then_some(bank);
                Ok(ReadKind::NetPositions {
                    height: height.unwrap_or(inputs.certified_height),
                    only_bank,
                })
            }
            QueryKind::Reference { bank: payer_bank, ref reference } if payer_bank == bank => {
                let height = inputs.certified_height;
                match inputs.ledger.find_reference(bank, reference) {
                    Some(position) if position.height > height => Err(Refusal::Undecided),
                    Some(position) if has_all_accounts => Ok(ReadKind::ReceiptAt(position)),
                    Some(position) => Ok(filter_lookup(ReadKind::ReceiptAt(position))),
                    None => return Ok(Plan::Answer(QueryAnswer::UnusedReference { height })),
                }
            }
            QueryKind::ReferenceStatuses { ref transfers }
                if transfers.iter().all(|transfer| access.can_read_account(transfer.from)) =>
            {
                return list_reference_statuses(inputs, bank, transfers).map(Plan::Answer);
            }
            QueryKind::Statement { .. }
            | QueryKind::Feed { .. }
            | QueryKind::StatementSummary { .. }
            | QueryKind::ClosedDay { .. }
            | QueryKind::Table { .. }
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
