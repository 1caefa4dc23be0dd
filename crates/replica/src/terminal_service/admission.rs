//! Admits single requests and bundles, and orders them again if no lane has done so in time.
//!
//! Each payment of a bundle has its own waiters and replies. A bundle is ordered whole if any of its
//! payments needs that, and all of them then count against a quota.

use std::collections::BTreeSet;

use wulan_ledger::{Admission, MAX_BACKDATING};
use wulan_types::{BankId, Digest, MILLISECOND, Micros, Operation, Refusal, Request, SECOND};

use super::quotas::Signer;
use super::{PendingRequest, ServiceInputs, ServiceLevel, TerminalService, count_copy_bytes};
use crate::executor::{Context, Submission};
use crate::health::MAX_SKEW;
use crate::idle::is_ledger_time_old;
use crate::{Action, ConnectionId};

/// A younger request is unlikely to be in a batch, so the search is skipped.
const RETRY_AGE: Micros = 100 * MILLISECOND;
/// After this long, a repeated request is ordered again, since its batch may never commit.
const RESUBMIT_DELAY: Micros = SECOND;
/// Beyond this, a request that is in another lane's batch is ordered again at once.
const MAX_DEFERRED_BYTES: usize = 64 << 20;
const MAX_ASSIGNED_COUNT: usize = 1 << 16;
/// Bounds the requests that are ordered twice because a peer claims to be idle.
const MAX_IDLE_DEFERRED_COUNT: usize = 256;
/// How far a terminal's permitted clock can be ahead of a healthy replica's.
const MAX_TERMINAL_LEAD: Micros = SECOND + MAX_SKEW;
/// Up to this age, a request is ordered again if its block's ledger time was too old for it.
const MAX_REORDER_AGE: Micros = 10 * SECOND;

/// One payment of a single request or a bundle.
struct Arrival<'a> {
    connection: ConnectionId,
    request: &'a Request,
    payment: &'a Request,
    admission: Admission,
}

/// What the payments of one request have needed so far.
#[derive(Default)]
struct Disposition {
    /// Set if it needs a lane.
    bank: Option<BankId>,
    /// Whether a payment that was not pending needs that, and so its signer has been charged.
    has_new_payment: bool,
    is_deferred: bool,
}

impl ServiceInputs<'_> {
    fn is_administration(&self, request: &Request) -> bool {
        matches!(
            request.operation,
            Operation::Bank(_) | Operation::RenewedBank(..) | Operation::Consortium(_)
        ) && self.ledger.get_access(&request.id.terminal).is_some_and(|access| access.is_admin)
    }

    fn submit_request(
        &self,
        context: &mut Context,
        bank: BankId,
        request: Request,
        repeating_connection: Option<ConnectionId>,
    ) {
        let is_administration = self.is_administration(&request);
        context.submit_request(Submission {
            request,
            bank,
            is_administration,
            repeating_connection,
        })
    }

    /// During a stall, ordering a request again only adds to the backlog.
    fn is_overdue(&self, now: Micros, submitted_at: Micros) -> bool {
        now >= submitted_at + RESUBMIT_DELAY && self.certified_at + RESUBMIT_DELAY / 2 > now
    }

    /// Checks all that needs no state of the service.
    fn check_payment(&self, context: &Context, payment: &Request) -> Result<Admission, Refusal> {
        if self.service_level == ServiceLevel::Unavailable {
            return Err(Refusal::NotReady);
        }
        let admission = self.ledger.check_admission(payment);
        let validity = context.genesis.parameters.get_validity_window(payment.id.created_at);
        match admission {
            Admission::Refused(reason) => return Err(reason),
            Admission::Executed { height } if height <= self.certified_height => {}
            _ if context.get_unix_time() < *validity.start() => return Err(Refusal::TooEarly),
            Admission::Executed { .. } => {}
            Admission::New => self
                .ledger
                .check_encryption(payment, self.service_level != ServiceLevel::Current)?,
        }
        Ok(admission)
    }
}

impl TerminalService {
    /// Handles a verified request. Returns whether it was submitted to the lanes.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        inputs: &ServiceInputs,
        connection: ConnectionId,
        request: Request,
    ) -> bool {
        let (payments, terminal) = (request.list_payments(), request.id.terminal);
        let refuse_payment = |context: &mut Context, payment: &Request, reason| {
            let reason = inputs.mask_stale_refusal(&terminal, reason);
            context.send_refusal(connection, payment.digest, reason)
        };
        let admissions = payments.iter().map(|payment| inputs.check_payment(context, payment));
        let admissions: Vec<_> = match admissions.collect() {
            Ok(admissions) => admissions,
            Err(reason) => {
                // Ordering the bundle would store the refused payment too, perhaps with plaintext.
                let concerns_all = matches!(reason, Refusal::NotReady | Refusal::UnknownTerminal);
                match request.is_bundle() && !concerns_all {
                    true => context.decline_bundle(connection, &request),
                    false => payments.iter().for_each(|each| refuse_payment(context, each, reason)),
                }
                return false;
            }
        };
        let mut disposition = Disposition::default();
        for (payment, admission) in payments.iter().zip(admissions) {
            let arrival = Arrival { connection, request: &request, payment, admission };
            if let Err(reason) = self.admit_payment(context, inputs, arrival, &mut disposition) {
                refuse_payment(context, payment, reason);
            }
        }
        if disposition.is_deferred {
            self.defer_request(context.now, request.clone());
        }
        let Some(bank) = disposition.bank else { return false };
        let repeating_connection = (!disposition.has_new_payment).then_some(connection);
        inputs.submit_request(context, bank, request, repeating_connection);
        true
    }

    fn admit_payment(
        &mut self,
        context: &mut Context,
        inputs: &ServiceInputs,
        Arrival { connection, request, payment, admission }: Arrival,
        disposition: &mut Disposition,
    ) -> Result<(), Refusal> {
        let (id, digest, now) = (payment.id, payment.digest, context.now);
        let find_bank = || inputs.ledger.get_owner(&id.terminal).ok_or(Refusal::UnknownTerminal);
        if let Admission::Executed { height } = admission
            && height <= inputs.certified_height
        {
            self.connection_quotas.charge_connection(context, connection, 1)?;
            return self.send_stored_receipt(context, connection, digest, height, id, find_bank()?);
        }
        let (is_unexecuted, payment_count) =
            (matches!(admission, Admission::New), request.list_payments().len());
        if let Some(pending) = self.pending.get_mut(&digest) {
            let is_needed = is_unexecuted && inputs.is_overdue(now, pending.submitted_at);
            let count = if is_needed && disposition.bank.is_none() { payment_count } else { 1 };
            self.connection_quotas.charge_connection(context, connection, count)?;
            if connection != pending.first_connection
                && !pending.other_connections.contains(&connection)
            {
                if self.other_waiter_count >= context.config.max_pending_requests {
                    return Err(Refusal::Busy);
                }
                pending.other_connections.insert(connection);
                self.other_waiter_count += 1;
            }
            if is_needed {
                context.require_submission_capacity()?;
                disposition.bank = Some(find_bank()?);
                (pending.submitted_at, pending.is_copy_deferred) = (now, false);
            }
            return Ok(());
        }
        if self.pending.len() >= context.config.max_pending_requests {
            return Err(Refusal::Busy);
        }
        let unix_time = context.get_unix_time();
        let validity = context.genesis.parameters.get_validity_window(id.created_at);
        let age = unix_time.saturating_sub(id.created_at);
        let is_needed = is_unexecuted
            && (age < RETRY_AGE
                || self.deferred_bytes >= MAX_DEFERRED_BYTES
                || !self.held_requests.contains_request(payment));
        let (mut arrived_at, mut copy, mut is_copy_deferred) = (None, None, false);
        if is_needed {
            let bank = find_bank()?;
            arrived_at = (bank == context.keyring.get_own_bank()).then_some(now);
            copy = self.copy_early_request(context, inputs, request, payment);
            if !disposition.has_new_payment {
                let can_execute =
                    unix_time <= *validity.end() && inputs.ledger.find_execution(&id).is_none();
                let quotas = if can_execute {
                    &mut self.signer_quotas
                } else {
                    &mut self.unexecutable_quotas
                };
                let signer = Signer {
                    terminal: id.terminal,
                    bank,
                    is_overdue: can_execute && age >= RESUBMIT_DELAY,
                    is_administration: inputs.is_administration(request),
                };
                context.require_submission_capacity()?;
                quotas.charge_signer(context, signer, payment_count)?;
                (disposition.bank, disposition.has_new_payment) = (Some(bank), true);
                if can_execute {
                    self.assign_bank(context, connection, bank);
                }
                disposition.is_deferred |= self.deferred.len() < MAX_IDLE_DEFERRED_COUNT
                    && context.conditions.has_idle_peer
                    && is_ledger_time_old(unix_time, inputs.ledger.get_ledger_time());
            }
        } else {
            self.connection_quotas.charge_connection(context, connection, 1)?;
            if is_unexecuted {
                is_copy_deferred =
                    self.copy_early_request(context, inputs, request, payment).is_some();
                disposition.is_deferred = true;
            }
        }
        self.arrivals.push_back((now + (validity.end() - validity.start()), digest));
        self.deferred_bytes += count_copy_bytes(copy.as_deref());
        let pending = PendingRequest {
            first_connection: connection,
            other_connections: BTreeSet::new(),
            arrived_at,
            submitted_at: now,
            copy,
            is_copy_deferred,
        };
        self.pending.insert(digest, pending);
        Ok(())
    }

    fn assign_bank(&mut self, context: &mut Context, connection: ConnectionId, bank: BankId) {
        if self.assigned_connections.len() >= MAX_ASSIGNED_COUNT {
            self.assigned_connections.clear();
        }
        if self.assigned_connections.insert(connection) {
            context.actions.push(Action::AssignBank { connection, bank });
        }
    }

    /// Returns a copy of `request` if a block may refuse its `payment` only because ledger time lags.
    fn copy_early_request(
        &self,
        context: &Context,
        inputs: &ServiceInputs,
        request: &Request,
        payment: &Request,
    ) -> Option<Box<Request>> {
        let (created_at, unix_time) = (payment.id.created_at, context.get_unix_time());
        (created_at.saturating_sub(inputs.ledger.get_ledger_time()) > MAX_BACKDATING
            && created_at.saturating_sub(unix_time) <= MAX_TERMINAL_LEAD
            && unix_time.saturating_sub(created_at) < MAX_REORDER_AGE
            && self.deferred_bytes < MAX_DEFERRED_BYTES / 2)
            .then(|| request.clone().into())
    }

    /// Sets the copy of the pending request `digest`, and returns the previous one.
    pub(super) fn replace_copy(
        &mut self,
        digest: &Digest,
        copy: Option<Box<Request>>,
    ) -> Option<Box<Request>> {
        let pending = self.pending.get_mut(digest)?;
        self.deferred_bytes += count_copy_bytes(copy.as_deref());
        self.deferred_bytes -= count_copy_bytes(pending.copy.as_deref());
        std::mem::replace(&mut pending.copy, copy)
    }

    pub(super) fn defer_request(&mut self, now: Micros, request: Request) {
        self.deferred_bytes += request.get_bytes().len();
        self.deferred.push_back((now, request));
    }

    /// Orders the deferred requests whose batches have not executed. Those may never commit, and
    /// a terminal need not send again.
    pub fn submit_deferred(&mut self, context: &mut Context, inputs: &ServiceInputs) {
        let now = context.now;
        while let Some((arrived_at, request)) =
            self.deferred.pop_front_if(|(arrived_at, request)| {
                let mut payments = request.list_payments().iter();
                !payments.any(|payment| self.pending.contains_key(&payment.digest))
                    || inputs.is_overdue(now, *arrived_at + RESUBMIT_DELAY)
            })
        {
            self.deferred_bytes -= request.get_bytes().len();
            let bank = inputs.ledger.get_owner(&request.id.terminal);
            let mut needed_digests = Vec::new();
            for payment in request.list_payments() {
                let pending = self.pending.get_mut(&payment.digest);
                let Some(pending) = pending.filter(|own| own.submitted_at == arrived_at) else {
                    continue;
                };
                pending.is_copy_deferred = false;
                if inputs.ledger.find_execution(&payment.id).is_none() && bank.is_some() {
                    pending.submitted_at = now;
                    let copy = self.copy_early_request(context, inputs, &request, payment);
                    self.replace_copy(&payment.digest, copy);
                    needed_digests.push(payment.digest);
                }
            }
            let Some(bank) = bank.filter(|_| !needed_digests.is_empty()) else { continue };
            wulan_types::mark_coverage("deferred_retry_is_ordered_again", true);
            let signer = Signer {
                terminal: request.id.terminal,
                bank,
                is_overdue: true,
                is_administration: inputs.is_administration(&request),
            };
            let payment_count = request.list_payments().len();
            let result = (context.require_submission_capacity())
                .and_then(|()| self.signer_quotas.charge_signer(context, signer, payment_count));
            match result {
                Ok(()) => inputs.submit_request(context, bank, request, None),
                Err(reason) => needed_digests
                    .into_iter()
                    .for_each(|own| self.refuse_pending(context, own, reason)),
            }
        }
    }
}
