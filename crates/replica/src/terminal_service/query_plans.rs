//! Authorises a query, and answers it from memory or plans its read.

use std::collections::BTreeSet;
use wulan_types::{
    Access, CertifiedSummary, Day, Digest, EntryPosition, Height, MAX_PAGE_ROWS, MemberChange,
    Micros, PageScope, Period, Query, QueryAnswer, QueryKind, Refusal, RequestId, SECOND,
    ServerMessage, Signed, StatementProgress, TableRow,
};

use crate::executor::Context;
use crate::queries::references::StatusQuery;
use crate::queries::statements::{Bounds, SummaryRead};
use crate::queries::{Plan, PositionsRead, Read, ReadKind, Reader, create_payment_answer};
use crate::terminal_service::feed_queue::WaitingFeed;
use crate::terminal_service::query_queue::AdmittedQuery;
use crate::terminal_service::{ServiceInputs, ServiceLevel, TerminalService};
use crate::{Action, ConnectionId};

/// A period that ends at most this long after the replica's clock is refused as `Undecided`.
const CLOCK_TOLERANCE: Micros = 2 * SECOND;
/// How far a query's creation time may be from the replica's clock.
const QUERY_VALIDITY: Micros = 60 * SECOND;

/// Returns whether no later block changes `answer`.
fn is_permanent(answer: &QueryAnswer) -> bool {
    match answer {
        QueryAnswer::KeyChanges(changes) => !changes.is_empty(),
        QueryAnswer::Resolutions(blocks) => !blocks.is_empty(),
        answer => matches!(
            answer,
            QueryAnswer::Receipt(_)
                | QueryAnswer::Currency(Some(_))
                | QueryAnswer::NetPositions { .. }
        ),
    }
}

/// Returns whether a key may read other banks' net positions in an open day. A member's replica holds
/// every block anyway.
fn can_read_all_positions(context: &Context, access: Access) -> bool {
    access.is_admin && context.get_committee().find_replica(access.bank).is_some()
}

fn require_service(inputs: &ServiceInputs, query: &Query) -> Result<(), Refusal> {
    // A start may wait for a member's new keys, and that member's operator for this answer.
    let is_confirmation = matches!(query.kind, QueryKind::KeyChanges { .. });
    (inputs.service_level != ServiceLevel::Unavailable || is_confirmation)
        .then_some(())
        .ok_or(Refusal::NotReady)
}

fn send_answer(
    context: &mut Context,
    inputs: &ServiceInputs,
    connection: ConnectionId,
    digest: Digest,
    answer: QueryAnswer,
) -> Result<(), Refusal> {
    if !is_permanent(&answer) {
        inputs.require_current_state()?;
    }
    context.send_reply(connection, ServerMessage::Answer { digest, answer });
    Ok(())
}

impl TerminalService {
    /// Queues a verified query for [`Self::serve_queries`], or refuses it.
    pub fn handle_query(
        &mut self,
        context: &mut Context,
        inputs: &ServiceInputs,
        connection: ConnectionId,
        digest: Digest,
        query: Query,
    ) {
        let terminal = query.terminal;
        if let Err(reason) = self.admit_query(context, inputs, connection, digest, query) {
            context.send_refusal(connection, digest, inputs.mask_stale_refusal(&terminal, reason));
        }
    }

    fn admit_query(
        &mut self,
        context: &mut Context,
        inputs: &ServiceInputs,
        connection: ConnectionId,
        digest: Digest,
        query: Query,
    ) -> Result<(), Refusal> {
        require_service(inputs, &query)?;
        let Some(Access { bank, is_admin, .. }) = inputs.ledger.get_access(&query.terminal) else {
            let answer = self.answer_revoked_query(context, inputs, &query)?;
            return send_answer(context, inputs, connection, digest, answer);
        };
        let unix_time = context.get_unix_time();
        if query.created_at.abs_diff(unix_time) > QUERY_VALIDITY {
            return Err(if query.created_at > unix_time {
                Refusal::TooEarly
            } else {
                Refusal::TooOld
            });
        }
        let reader = Reader { bank, is_repeat: self.query_times.may_be_repeat(&query) };
        self.charge_query(context, connection, bank, &query)?;
        // The queue would charge the bank for a list that is never built.
        if !is_admin && matches!(query.kind, QueryKind::Table { .. }) {
            return Err(Refusal::NotAuthorized);
        }
        self.queries.push_query(AdmittedQuery { connection, digest, reader, query })?;
        context.actions.push(Action::AssignConnection { connection, reader });
        Ok(())
    }

    /// Returns when [`Self::serve_queries`] is due.
    pub fn get_query_deadline(&self) -> Option<Micros> {
        self.queries.get_deadline()
    }

    /// Answers queued queries from memory, or starts their reads, within their share of the executor's thread.
    pub fn serve_queries(&mut self, context: &mut Context, inputs: &ServiceInputs) {
        self.queries.begin_poll(context.conditions.tick_interval);
        while let Some(admitted) = self.queries.take_due_query(context.now) {
            // A status without a position, such as an expiry or a renewed record, shows no sign of
            // the block that has caused it.
            let is_speculative = matches!(admitted.query.kind, QueryKind::PaymentStatuses { .. })
                && inputs.speculation.latest_height > inputs.committed_height;
            match self.plan_query(context, inputs, &admitted.query) {
                Ok(plan) if is_speculative => self.speculative_plans.push_plan(
                    context.now,
                    inputs.speculation,
                    admitted,
                    plan,
                ),
                plan => self.serve_plan(context, inputs, &admitted, plan),
            }
        }
    }

    pub(super) fn serve_plan(
        &mut self,
        context: &mut Context,
        inputs: &ServiceInputs,
        admitted: &AdmittedQuery,
        plan: Result<Plan, Refusal>,
    ) {
        if let Err(reason) = plan.and_then(|plan| self.run_plan(context, inputs, admitted, plan)) {
            context.send_refusal(
                admitted.connection,
                admitted.digest,
                inputs.mask_stale_refusal(&admitted.query.terminal, reason),
            );
        }
    }

    fn run_plan(
        &mut self,
        context: &mut Context,
        inputs: &ServiceInputs,
        &AdmittedQuery { connection, digest, reader, ref query }: &AdmittedQuery,
        plan: Plan,
    ) -> Result<(), Refusal> {
        let (terminal, is_repeat) = (query.terminal, reader.is_repeat);
        match plan {
            Plan::Answer(answer) => {
                self.queries.charge_answer(context.now, reader, &answer);
                send_answer(context, inputs, connection, digest, answer)?
            }
            Plan::Feed(query) => {
                let feed = WaitingFeed { connection, digest, terminal, is_repeat, query };
                self.feeds.add_feed(context.now, feed)
            }
            Plan::Resolutions(wait) => {
                self.resolution_queue.add_query(connection, digest, terminal, wait)
            }
            Plan::Read(kind) => {
                self.reads.submit_read(context, Read::new(connection, digest, reader, kind))?
            }
        }
        Ok(())
    }

    fn answer_from_memory(&self, kind: &ReadKind) -> Option<QueryAnswer> {
        match *kind {
            ReadKind::Receipt { height, id, .. } => {
                let certified = self.find_recent_block(height)?;
                let index = self.executions.find_index(&certified.block, &id)?;
                Some(QueryAnswer::Receipt(certified.create_receipt(index)?.into()))
            }
            ReadKind::PaymentReceipt { access, position } => create_payment_answer(
                self.find_recent_block(position.height)?,
                position.index,
                access,
            )
            .ok(),
            ReadKind::NetPositions(read) => {
                Some(read.create_answer(&self.find_recent_block(read.height)?.block))
            }
            ReadKind::Search { .. }
            | ReadKind::Credit { .. }
            | ReadKind::EarlierCredit { .. }
            | ReadKind::Page { .. }
            | ReadKind::Feed { .. }
            | ReadKind::BlockProof { .. }
            | ReadKind::Receipts { .. }
            | ReadKind::RowReceipt { .. }
            | ReadKind::ClosedDay(_)
            | ReadKind::Summary(_)
            | ReadKind::PaymentStatuses(_)
            | ReadKind::Resolutions(_)
            | ReadKind::Filtered { .. } => None,
        }
    }

    fn create_latest_summary(&self) -> Result<CertifiedSummary, Refusal> {
        let latest = self.get_recent_blocks().back().ok_or(Refusal::NotReady)?;
        CertifiedSummary::new(&latest.block, latest.certificate.clone()).ok_or(Refusal::NotReady)
    }

    fn plan_query(
        &mut self,
        context: &Context,
        inputs: &ServiceInputs,
        query: &Query,
    ) -> Result<Plan, Refusal> {
        // The replica's state and the key's may have changed while the query was queued.
        require_service(inputs, query)?;
        let access = inputs.ledger.get_access(&query.terminal).ok_or(Refusal::UnknownTerminal)?;
        let (bank, has_all_accounts) = (access.bank, access.permissions.has_all_accounts());
        let unix_time = context.get_unix_time();
        let is_current = inputs.service_level == ServiceLevel::Current;
        let plan_page = |scope, start, row_limit: u32| {
            Ok(ReadKind::Page {
                scope,
                start,
                row_limit: row_limit.clamp(1, MAX_PAGE_ROWS),
                is_current,
                unavailable_heights: context.conditions.unavailable_heights.clone(),
            })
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
            QueryKind::Lookup { id } => match self.plan_lookup(context, inputs, id) {
                // One refusal stands for all but a credit, so it reveals nothing of the id.
                Err(Refusal::Undecided) => Err(Refusal::NotAuthorized),
                result => result.map(filter_lookup),
            },
            QueryKind::KeyChanges { known_count } => {
                return Ok(Plan::Answer(list_changes(context, known_count)));
            }
            QueryKind::Participants => {
                let participants = inputs.ledger.get_participants().clone();
                return Ok(Plan::Answer(QueryAnswer::Participants(participants)));
            }
            // Only a member's signature proves these answers.
            QueryKind::Currency | QueryKind::StatementSummary { .. } if context.is_observer() => {
                Err(Refusal::NotReady)
            }
            QueryKind::Currency => {
                let currency = inputs.ledger.view_committed().get_currency();
                let signed = currency.map(|currency| context.keyring.sign_value(currency));
                return Ok(Plan::Answer(QueryAnswer::Currency(signed)));
            }
            QueryKind::Receipts { ref positions } => plan_receipts(inputs, access, positions),
            QueryKind::RowReceipt { position } if position.height > inputs.certified_height => {
                Err(Refusal::Undecided)
            }
            QueryKind::RowReceipt { position } => Ok(ReadKind::RowReceipt { access, position }),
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
            QueryKind::ProvenFeed(query) if access.can_read_scope(PageScope::Bank(query.bank)) => {
                let latest = self.get_recent_blocks().back();
                let commitments = latest.and_then(|own| own.block.commitments.as_ref());
                return Ok(
                    match commitments.filter(|own| query.get_start().height >= own.first_height) {
                        Some(_) => Plan::Feed(query),
                        None => {
                            Plan::Answer(QueryAnswer::Summary(self.create_latest_summary()?.into()))
                        }
                    },
                );
            }
            QueryKind::LatestSummary => {
                return Ok(Plan::Answer(QueryAnswer::Summary(
                    self.create_latest_summary()?.into(),
                )));
            }
            QueryKind::BlockProof { height } if height > inputs.certified_height => {
                Err(Refusal::Undecided)
            }
            QueryKind::BlockProof { height } => {
                Ok(ReadKind::BlockProof { height, latest: self.create_latest_summary()?.into() })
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
                let mut page = inputs.ledger.view_committed().list_rows(table, bank, start);
                if !can_read_all_positions(context, access) {
                    page.rows.retain(
                        |row| !matches!(row, TableRow::Cap { bank: other, .. } if *other != bank),
                    );
                }
                return Ok(Plan::Answer(QueryAnswer::Table(page)));
            }
            QueryKind::NetPositions { height } => {
                if height.is_none_or(|height| height > inputs.certified_height) {
                    inputs.require_current_state()?;
                }
                match height.unwrap_or(inputs.certified_height) {
                    _ if !has_all_accounts => Err(Refusal::NotAuthorized),
                    height if height > inputs.certified_height => Err(Refusal::TooEarly),
                    height => Ok(ReadKind::NetPositions(PositionsRead {
                        height,
                        only_bank: (!can_read_all_positions(context, access)).then_some(bank),
                    })),
                }
            }
            QueryKind::PaymentStatuses { ref subjects } => {
                inputs.require_current_state()?;
                let (ledger, height) = (inputs.ledger, inputs.certified_height);
                let excluded = context.conditions.unavailable_heights.clone();
                let cache = context.search_cache.clone();
                return StatusQuery::create_plan(
                    ledger, height, unix_time, access, subjects, excluded, cache,
                );
            }
            QueryKind::PaymentReceipt { position } if position.height > inputs.certified_height => {
                Err(Refusal::Undecided)
            }
            QueryKind::PaymentReceipt { position } => {
                Ok(ReadKind::PaymentReceipt { access, position })
            }
            QueryKind::Credit { payer_bank, ref reference } => {
                inputs.require_current_state()?;
                let (reference, certified_height) = (reference.clone(), inputs.certified_height);
                let progress = Box::default();
                let unavailable_heights = context.conditions.unavailable_heights.clone();
                match query.kind.find_later_credit() {
                    Some(later) if later.height > certified_height => Err(Refusal::Undecided),
                    Some(later) => {
                        Ok(ReadKind::EarlierCredit { access, later, unavailable_heights })
                    }
                    None => Ok(ReadKind::Credit {
                        access,
                        absence: Refusal::NotAuthorized,
                        payer_bank,
                        reference,
                        certified_height,
                        unavailable_heights,
                        progress,
                    }),
                }
            }
            QueryKind::KeyDirectory => {
                let directory = inputs.ledger.view_committed().get_key_directory();
                return Ok(Plan::Answer(QueryAnswer::KeyDirectory(directory)));
            }
            QueryKind::AgentDirectory => {
                let directory = inputs.ledger.view_committed().get_agent_directory();
                return Ok(Plan::Answer(QueryAnswer::AgentDirectory(directory)));
            }
            QueryKind::AgentHistory => {
                let history = inputs.ledger.view_committed().get_agent_history();
                return Ok(Plan::Answer(QueryAnswer::AgentHistory(history)));
            }
            QueryKind::RulesVersion { .. } => {
                let version = inputs.ledger.get_approved_rules_version();
                let coverage = wulan_types::RecordCoverage {
                    has_all_records: inputs.ledger.has_all_records(bank),
                    has_unspaced_records: inputs.ledger.has_unspaced_records(bank),
                };
                return Ok(Plan::Answer(QueryAnswer::RulesVersion { version, coverage }));
            }
            QueryKind::Resolutions { ref reservations, max_wait_ms } => {
                return self.plan_resolutions(
                    context.now,
                    inputs,
                    access,
                    reservations,
                    max_wait_ms,
                );
            }
            QueryKind::ReferenceRules => {
                let rules = inputs.ledger.get_reference_rules(bank);
                return Ok(Plan::Answer(QueryAnswer::ReferenceRules(rules)));
            }
            QueryKind::LegacyNetPositions { .. }
            | QueryKind::Reference { .. }
            | QueryKind::ReferenceStatuses { .. } => Err(Refusal::Malformed),
            QueryKind::Statement { .. }
            | QueryKind::Feed { .. }
            | QueryKind::ProvenFeed(_)
            | QueryKind::StatementSummary { .. }
            | QueryKind::ClosedDay { .. }
            | QueryKind::Table { .. } => Err(Refusal::NotAuthorized),
        }?;
        Ok(self.answer_from_memory(&kind).map_or(Plan::Read(kind), Plan::Answer))
    }

    /// Key changes are public, and an admin key that has submitted its own replacement needs them
    /// to confirm it.
    fn answer_revoked_query(
        &mut self,
        context: &Context,
        inputs: &ServiceInputs,
        query: &Query,
    ) -> Result<QueryAnswer, Refusal> {
        let (QueryKind::KeyChanges { known_count }, Some(bank)) =
            (&query.kind, inputs.ledger.get_owner(&query.terminal))
        else {
            return Err(Refusal::UnknownTerminal);
        };
        let changes = context.key_history.get_changes().iter();
        let mut admin_keys = (changes.flat_map(|certified| &certified.change.members))
            .map(|MemberChange::Update { identity, .. }| identity.admin_key)
            .chain(context.genesis.members.get(usize::from(bank)).map(|member| member.admin_key));
        if !admin_keys.any(|key| key == query.terminal) {
            return Err(Refusal::UnknownTerminal);
        }
        self.signer_quotas.charge_revoked_key(context.now, query.terminal)?;
        Ok(list_changes(context, *known_count))
    }

    fn plan_lookup(
        &self,
        context: &Context,
        inputs: &ServiceInputs,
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
            // Uncertified blocks have moved the duplicate table past the id, which may have executed.
            None if id.created_at < inputs.ledger.get_horizon() => Err(Refusal::NotReady),
            _ => Err(Refusal::Undecided),
        }
    }
}

fn list_changes(context: &Context, known_count: u32) -> QueryAnswer {
    QueryAnswer::KeyChanges(context.key_history.list_changes_after(known_count))
}

/// Returns the height of the last block of `day`.
fn find_certified_day_end(inputs: &ServiceInputs, day: Day) -> Result<Height, Refusal> {
    match inputs.ledger.view_committed().find_day_end(day) {
        Some(height) if height <= inputs.certified_height => Ok(height),
        _ if day <= inputs.ledger.count_closed_days() => Err(Refusal::Undecided),
        _ => Err(Refusal::PeriodOpen),
    }
}

fn plan_receipts(
    inputs: &ServiceInputs,
    access: Access,
    positions: &[EntryPosition],
) -> Result<ReadKind, Refusal> {
    if !(1..=MAX_PAGE_ROWS as usize).contains(&positions.len()) {
        return Err(Refusal::Malformed);
    }
    let is_certified = |position: &EntryPosition| position.height <= inputs.certified_height;
    let positions: BTreeSet<_> = positions.iter().copied().filter(is_certified).collect();
    if positions.is_empty() {
        return Err(Refusal::Undecided);
    }
    Ok(ReadKind::Receipts { access, positions: positions.into_iter().collect() })
}

fn plan_summary(
    context: &Context,
    inputs: &ServiceInputs,
    scope: PageScope,
    period: Period,
    progress: Option<&Signed<StatementProgress>>,
) -> Result<SummaryRead, Refusal> {
    if let Some(progress) = progress {
        let summary = &progress.value.summary;
        return if (summary.scope, summary.period) != (scope, period) {
            Err(Refusal::Malformed)
        } else if progress.value.next.height > inputs.certified_height {
            Err(Refusal::Undecided)
        } else {
            Ok(SummaryRead::Continue(progress.clone().into()))
        };
    }
    let ledger = inputs.ledger.view_committed();
    let (balance, key) = ledger
        .find_balance(scope)
        .zip(inputs.ledger.find_checkpoint_key(scope))
        .ok_or(Refusal::UnknownAccount)?;
    let bounds = match period {
        Period::Day(day) => {
            let previous_day = day.checked_sub(1).ok_or(Refusal::Malformed)?;
            let find_end = |day| find_certified_day_end(inputs, day);
            Bounds::Heights(find_end(previous_day)?, find_end(day)?)
        }
        Period::Time { from, until } if from > until => return Err(Refusal::Malformed),
        Period::Time { until, .. } if until > context.get_unix_time() + CLOCK_TOLERANCE => {
            return Err(Refusal::PeriodOpen);
        }
        Period::Time { from, until } => {
            Bounds::Times { from, until, certified_height: inputs.certified_height }
        }
    };
    Ok(SummaryRead::Start {
        scope,
        period,
        bounds,
        key,
        committed: (inputs.committed_height, balance),
    })
}
