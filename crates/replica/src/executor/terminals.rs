//! Passes terminals' messages to the terminal service, and checks forwarded requests.

use wulan_ledger::Admission;
use wulan_types::{
    ConsortiumAction, Digest, MAX_STATUS_SUBJECTS, MILLISECOND, Micros, Operation, Period,
    PublicKey, Query, QueryKind, Refusal, Request,
};

use super::{BlockExecutor, Conditions, Context, Executor, Forward, Output};
use crate::ConnectionId;
use crate::idle::{MAX_CLOCK_DRIFT, STALL_TIMEOUT};
use crate::ledger_time::MAX_CLOCK_STEP;
use crate::terminal_service::{ServiceInputs, ServiceLevel, Speculation};

/// How often a replica orders a terminal's time while ledger time is far behind it.
const TERMINAL_TIME_INTERVAL: Micros = 500 * MILLISECOND;
/// An idle replica orders a block before it answers about references at an older ledger time.
const MAX_REFERENCE_LAG: Micros = 1_000 * MILLISECOND;
const MAX_DEFERRED_LOOKUPS: usize = 1_024;

/// A query about a request or a period that has expired by the clock, but not yet by ledger time.
pub(super) struct DeferredLookup {
    connection: ConnectionId,
    digest: Digest,
    query: Query,
    expires_at: Micros,
    received_at: Micros,
}

fn get_service_level(conditions: &Conditions, now: Micros, clock_offset_us: i64) -> ServiceLevel {
    // A frozen virtual machine learns of the pause only by a step of its wall clock, and the
    // terminals' queued messages can overtake the orderer's measurement of it.
    let step_us = clock_offset_us.saturating_sub(conditions.clock_offset_us);
    if !conditions.is_available {
        ServiceLevel::Unavailable
    } else if now < conditions.current_until && step_us <= MAX_CLOCK_DRIFT as i64 {
        ServiceLevel::Current
    } else {
        ServiceLevel::Stale
    }
}

fn create_inputs<'a>(context: &Context, blocks: &'a BlockExecutor) -> ServiceInputs<'a> {
    ServiceInputs {
        ledger: &blocks.ledger,
        committed_height: blocks.state.height,
        speculation: Speculation {
            latest_height: blocks.get_tentative_height(),
            rollback_count: blocks.rollback_count,
        },
        certified_height: context.certified_height,
        certified_at: context.certified_at,
        service_level: get_service_level(&context.conditions, context.now, context.clock_offset_us),
    }
}

impl Executor {
    pub(super) fn handle_request(&mut self, connection: ConnectionId, request: Request) {
        self.confirm_clock_jump(&request.id.terminal, request.id.created_at);
        if self.context.is_observer() {
            for payment in request.list_payments() {
                self.context.send_refusal(connection, payment.digest, Refusal::NotReady);
            }
            return;
        }
        if request.is_bundle() && !self.blocks.state.get_rules().permits_bundles {
            return self.context.decline_bundle(connection, &request);
        }
        if self.would_stop_member(&request) {
            return self.context.send_refusal(connection, request.digest, Refusal::Busy);
        }
        if self.context.conditions.codes_batches {
            request.list_payments().iter().for_each(|own| self.payloads.add_submitted_request(own));
        }
        let inputs = create_inputs(&self.context, &self.blocks);
        self.terminal_service.handle_request(&mut self.context, &inputs, connection, request);
    }

    /// Returns whether `request` would activate a rules version that a member has given up in this epoch.
    fn would_stop_member(&self, request: &Request) -> bool {
        let Operation::Consortium(approved) = &request.operation else { return false };
        matches!(approved.proposal.action, ConsortiumAction::ActivateRules { version }
            if self.blocks.state.is_support_outdated(version))
            && matches!(self.blocks.ledger.check_admission(request), Admission::New)
    }

    /// Orders the `time` of an enrolled `terminal` if ledger time waits for one that agrees with it.
    fn confirm_clock_jump(&mut self, terminal: &PublicKey, time: Micros) {
        let context = &mut self.context;
        if time.saturating_sub(self.blocks.state.ledger_time) > MAX_CLOCK_STEP
            && time.abs_diff(context.get_unix_time()) <= MAX_CLOCK_STEP
            && context.conditions.is_serving
            && self.blocks.ledger.get_bank(terminal).is_some()
            && self.terminal_time_limit.try_pass(context.now, TERMINAL_TIME_INTERVAL)
        {
            context.send_output(Output::TerminalTime(time));
        }
    }

    pub(super) fn handle_query(&mut self, connection: ConnectionId, digest: Digest, query: Query) {
        self.confirm_clock_jump(&query.terminal, query.created_at);
        let (context, received_at) = (&self.context, self.context.now);
        if let Some(ledger_time) = context.conditions.idle_ledger_time
            && self.deferred_lookups.len() < MAX_DEFERRED_LOOKUPS
            && let Some(expires_at) = self.find_expiry_time(&query)
            && (ledger_time..context.get_unix_time()).contains(&expires_at)
        {
            let lookup = DeferredLookup { connection, digest, query, expires_at, received_at };
            return self.deferred_lookups.push_back(lookup);
        }
        let inputs = create_inputs(&self.context, &self.blocks);
        self.terminal_service.handle_query(&mut self.context, &inputs, connection, digest, query)
    }

    /// Returns the ledger time after which the answer to `query` may change without a request.
    fn find_expiry_time(&self, query: &Query) -> Option<Micros> {
        self.blocks.ledger.get_bank(&query.terminal)?;
        let parameters = &self.context.genesis.parameters;
        match query.kind {
            QueryKind::Lookup { id } => Some(*parameters.get_validity_window(id.created_at).end()),
            QueryKind::StatementSummary { period: Period::Time { until, .. }, .. } => Some(until),
            // Any held reference may have expired since the latest block.
            QueryKind::PaymentStatuses { ref subjects }
                if subjects.len() <= MAX_STATUS_SUBJECTS =>
            {
                Some(self.context.get_unix_time().saturating_sub(MAX_REFERENCE_LAG))
            }
            _ => None,
        }
    }

    /// Does the terminal service's work that has become due.
    pub(super) fn serve_terminals(&mut self) {
        let Self { context, terminal_service: service, .. } = self;
        let (now, inputs) = (context.now, create_inputs(context, &self.blocks));
        service.expire_requests(now);
        service.submit_deferred(context, &inputs);
        let latest_block = service.get_recent_blocks().back();
        let certified_time = latest_block.map_or(0, |block| block.certificate.header.ledger_time);
        while let Some(lookup) = self.deferred_lookups.pop_front_if(|lookup| {
            certified_time > lookup.expires_at || now > lookup.received_at + STALL_TIMEOUT
        }) {
            service.handle_query(context, &inputs, lookup.connection, lookup.digest, lookup.query);
        }
        service.serve_queries(context, &inputs);
        service.serve_speculative_plans(context, &inputs);
        service.serve_resolutions(context, &inputs);
        service.serve_feeds(context, &inputs, self.payloads.get_recent_blocks());
    }

    /// Drops the requests that cannot execute, which every replica would otherwise store.
    pub(super) fn filter_forward(&mut self, mut forward: Forward) {
        let (ledger, refused_banks) = (&self.blocks.ledger, &self.context.conditions.refused_banks);
        let is_refused = |bank| refused_banks.contains(&bank);
        let is_dropped = |request: &mut Request| {
            let is_new =
                |payment: &Request| matches!(ledger.check_admission(payment), Admission::New);
            !request.list_payments().iter().any(is_new)
                || (!refused_banks.is_empty()
                    && ledger.get_owner(&request.id.terminal).is_some_and(is_refused))
        };
        let sample = forward.requests.extract_if(.., is_dropped).last().map(Box::new);
        self.context.send_output(Output::Forward { forward, sample });
    }
}

#[test]
fn step_of_the_wall_clock_makes_the_state_stale_before_the_orderer_has_measured_it() {
    let conditions = Conditions { is_available: true, current_until: 100, ..Conditions::default() };
    let is_current =
        |(now, offset_us)| get_service_level(&conditions, now, offset_us) == ServiceLevel::Current;
    assert_eq!([(99, 500), (99, 8_000_000), (100, 0)].map(is_current), [true, false, false]);
}
