//! Admits terminals' requests and answers them when their block is certified.

mod execution_index;
mod fair_queue;
mod feed_queue;
mod query_plans;
mod query_queue;
mod quotas;
mod read_queue;
mod request_index;
mod resolution_queue;
mod speculation_queue;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use wulan_ledger::{Admission, Ledger, MAX_BACKDATING};

use wulan_types::{
    BankId, CertifiedBlock, Digest, Height, MILLISECOND, Micros, Operation, PublicKey, Query,
    Refusal, Request, RequestId, SECOND,
};

use self::execution_index::ExecutionIndex;
pub use self::fair_queue::FairQueue;
use self::feed_queue::FeedQueue;
use self::query_queue::QueryQueue;
use self::quotas::{ConnectionQuotas, QueryTimes, Signer, SignerQuotas};
use self::read_queue::ReadQueue;
pub use self::read_queue::{ARCHIVE_READ_THREADS, DISK_READ_THREADS};
pub(crate) use self::read_queue::{Interruption, ReadUsage};
use self::request_index::RequestIndex;
use self::resolution_queue::ResolutionQueue;
pub(crate) use self::speculation_queue::Speculation;
use self::speculation_queue::SpeculationQueue;
use crate::executor::{Context, Submission};
use crate::health::MAX_SKEW;
use crate::idle::is_ledger_time_old;
use crate::queries::{IncompleteAnswer, Read, ReadKind, ReadOutcome, Reader};
use crate::{Action, ConnectionId};

/// The certified blocks, and their bytes, kept in memory for retries. They cover the several
/// seconds over which terminals retry, since each receipt from disk hashes its whole block.
const RECENT_BLOCK_COUNT: usize = 1_024;
const RECENT_BLOCK_BYTES: usize = 128 << 20;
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
/// The learner does not see this share of a block's longest waits, which one terminal could cause.
const IGNORED_WAIT_PERCENT: usize = 10;

/// Returns the memory of the entries and of their Merkle tree.
fn estimate_block_bytes(CertifiedBlock { block, .. }: &CertifiedBlock) -> usize {
    block.estimate_entry_bytes() + 2 * size_of::<Digest>() * block.entries.len()
}

fn count_copy_bytes(copy: Option<&Request>) -> usize {
    copy.map_or(0, |request| request.get_bytes().len())
}

struct PendingRequest {
    first_connection: ConnectionId,
    /// No waiter is ever evicted, since any of them may be the terminal's own connection.
    other_connections: BTreeSet<ConnectionId>,
    /// Only for the own bank. A faulty one could lengthen its waits at all replicas, and so mislead the learner.
    arrived_at: Option<Micros>,
    submitted_at: Micros,
    /// Kept if ledger time was so far behind at the submission that a block may refuse it.
    copy: Option<Box<Request>>,
    /// Whether `deferred` holds that copy, so that further refusals as `Busy` are not final.
    is_copy_deferred: bool,
}

#[derive(Default)]
pub(crate) struct TerminalService {
    /// Only avoids repeats of [`Action::AssignBank`].
    assigned_connections: foldhash::HashSet<ConnectionId>,
    pending: HashMap<Digest, PendingRequest>,
    /// The keys of `pending` by arrival, with their deadlines.
    arrivals: VecDeque<(Micros, Digest)>,
    /// The requests that another lane's batch already held, or that may get a block with an old
    /// ledger time, with their arrival times.
    deferred: VecDeque<(Micros, Request)>,
    /// Of `deferred` and of the copies in `pending`.
    deferred_bytes: usize,
    recent_blocks: VecDeque<Arc<CertifiedBlock>>,
    recent_block_bytes: usize,
    executions: ExecutionIndex,
    /// The total size of all `other_connections`.
    other_waiter_count: usize,
    signer_quotas: SignerQuotas,
    /// For conflicts and expired requests. They consume no id, so a replay is ordered again.
    unexecutable_quotas: SignerQuotas,
    connection_quotas: ConnectionQuotas,
    query_times: QueryTimes,
    queries: QueryQueue,
    speculative_plans: SpeculationQueue,
    reads: ReadQueue,
    feeds: FeedQueue,
    resolution_queue: ResolutionQueue,
    pub held_requests: RequestIndex,
}

/// What a replica may tell terminals.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ServiceLevel {
    /// Its lane does not run, or it knows that it is behind.
    Unavailable,
    /// It may lack blocks that have receipts, so it states only what no later block changes.
    Stale,
    Current,
}

/// What the terminal service needs to know of the rest of the replica.
pub(crate) struct ServiceInputs<'a> {
    pub ledger: &'a Ledger,
    /// The latest block that `ledger` has committed.
    pub committed_height: Height,
    pub speculation: Speculation,
    pub certified_height: Height,
    pub certified_at: Micros,
    pub service_level: ServiceLevel,
}

impl ServiceInputs<'_> {
    /// Precedes each answer that a block which this replica lacks could contradict.
    fn require_current_state(&self) -> Result<(), Refusal> {
        (self.service_level == ServiceLevel::Current).then_some(()).ok_or(Refusal::NotReady)
    }

    /// Returns `NotReady` in place of a `reason` that may only be due to a stale state, or to a
    /// change of the key `terminal` that may be undone.
    fn mask_stale_refusal(&self, terminal: &PublicKey, reason: Refusal) -> Refusal {
        use Refusal::{NotAuthorized, OutdatedKeys, PeriodOpen, UnknownAccount, UnknownTerminal};
        let depends_on_state = matches!(
            reason,
            UnknownTerminal | UnknownAccount | NotAuthorized | PeriodOpen | OutdatedKeys
        );
        if matches!(reason, UnknownTerminal | NotAuthorized)
            && self.ledger.has_uncommitted_key_change(terminal)
        {
            return Refusal::NotReady;
        }
        self.require_current_state().err().filter(|_| depends_on_state).unwrap_or(reason)
    }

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
}

impl TerminalService {
    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_recent_blocks(&self) -> &VecDeque<Arc<CertifiedBlock>> {
        &self.recent_blocks
    }

    /// Handles a verified request. Returns whether it was submitted to the lanes.
    pub fn handle_request(
        &mut self,
        context: &mut Context,

        inputs: &ServiceInputs,
        connection: ConnectionId,
        request: Request,
    ) -> bool {
        let (digest, terminal) = (request.digest, request.id.terminal);
        self.admit_request(context, inputs, connection, request).unwrap_or_else(|reason| {
            context.send_refusal(connection, digest, inputs.mask_stale_refusal(&terminal, reason));
            false
        })
    }

    fn admit_request(
        &mut self,
        context: &mut Context,

        inputs: &ServiceInputs,
        connection: ConnectionId,
        request: Request,
    ) -> Result<bool, Refusal> {
        if inputs.service_level == ServiceLevel::Unavailable {
            return Err(Refusal::NotReady);
        }
        let (id, digest, now) = (request.id, request.digest, context.now);
        let admission = inputs.ledger.check_admission(&request);
        if let Admission::Refused(reason) = admission {
            return Err(reason);
        }
        let find_bank = || inputs.ledger.get_owner(&id.terminal).ok_or(Refusal::UnknownTerminal);
        if let Admission::Executed { height } = admission
            && height <= inputs.certified_height
        {
            self.connection_quotas.charge_connection(context, connection)?;
            return self
                .send_stored_receipt(context, connection, digest, height, id, find_bank()?)
                .map(|()| false);
        }
        let unix_time = context.get_unix_time();
        let validity = context.genesis.parameters.get_validity_window(id.created_at);
        if unix_time < *validity.start() {
            return Err(Refusal::TooEarly);
        }
        let is_unexecuted = matches!(admission, Admission::New);
        if is_unexecuted {
            inputs
                .ledger
                .check_encryption(&request, inputs.service_level != ServiceLevel::Current)?;
        }
        if let Some(pending) = self.pending.get_mut(&digest) {
            self.connection_quotas.charge_connection(context, connection)?;
            if connection != pending.first_connection
                && !pending.other_connections.contains(&connection)
            {
                if self.other_waiter_count >= context.config.max_pending_requests {
                    return Err(Refusal::Busy);
                }
                pending.other_connections.insert(connection);
                self.other_waiter_count += 1;
            }
            let is_needed = is_unexecuted && inputs.is_overdue(now, pending.submitted_at);
            if is_needed {
                context.require_submission_capacity()?;
                inputs.submit_request(context, find_bank()?, request, Some(connection));
                (pending.submitted_at, pending.is_copy_deferred) = (now, false);
            }
            return Ok(is_needed);
        }
        if self.pending.len() >= context.config.max_pending_requests {
            return Err(Refusal::Busy);
        }
        let age = unix_time.saturating_sub(id.created_at);
        let is_needed = is_unexecuted
            && (age < RETRY_AGE
                || self.deferred_bytes >= MAX_DEFERRED_BYTES
                || !self.held_requests.contains_request(&request));
        let (mut arrived_at, mut copy, mut is_copy_deferred) = (None, None, false);
        if is_needed {
            let bank = find_bank()?;
            arrived_at = (bank == context.keyring.get_own_bank()).then_some(now);
            copy = self.copy_early_request(context, inputs, &request);
            let can_execute =
                unix_time <= *validity.end() && inputs.ledger.find_execution(&id).is_none();
            let quotas =
                if can_execute { &mut self.signer_quotas } else { &mut self.unexecutable_quotas };
            let signer = Signer {
                terminal: id.terminal,
                bank,
                is_overdue: can_execute && age >= RESUBMIT_DELAY,
                is_administration: inputs.is_administration(&request),
            };
            let idle_copy = (self.deferred.len() < MAX_IDLE_DEFERRED_COUNT
                && context.conditions.has_idle_peer
                && is_ledger_time_old(unix_time, inputs.ledger.get_ledger_time()))
            .then(|| request.clone());
            context.require_submission_capacity()?;
            quotas.charge_signer(context, signer)?;
            inputs.submit_request(context, bank, request, None);
            if can_execute {
                self.assign_bank(context, connection, bank);
            }
            if let Some(request) = idle_copy {
                self.defer_request(now, request);
            }
        } else {
            self.connection_quotas.charge_connection(context, connection)?;
            if is_unexecuted {
                is_copy_deferred = self.copy_early_request(context, inputs, &request).is_some();
                self.defer_request(now, request);
            }
        }
        self.arrivals.push_back((now + (validity.end() - validity.start()), digest));
        let other_connections = BTreeSet::new();
        self.pending.insert(
            digest,
            PendingRequest {
                first_connection: connection,
                other_connections,
                arrived_at,
                submitted_at: now,
                copy: None,
                is_copy_deferred,
            },
        );
        self.replace_copy(&digest, copy);
        Ok(is_needed)
    }

    fn assign_bank(&mut self, context: &mut Context, connection: ConnectionId, bank: BankId) {
        if self.assigned_connections.len() >= MAX_ASSIGNED_COUNT {
            self.assigned_connections.clear();
        }
        if self.assigned_connections.insert(connection) {
            context.actions.push(Action::AssignBank { connection, bank });
        }
    }

    /// Returns a copy of `request` if a block may refuse it only because ledger time lags.
    fn copy_early_request(
        &self,
        context: &Context,
        inputs: &ServiceInputs,
        request: &Request,
    ) -> Option<Box<Request>> {
        let (created_at, unix_time) = (request.id.created_at, context.get_unix_time());
        (created_at.saturating_sub(inputs.ledger.get_ledger_time()) > MAX_BACKDATING
            && created_at.saturating_sub(unix_time) <= MAX_TERMINAL_LEAD
            && unix_time.saturating_sub(created_at) < MAX_REORDER_AGE
            && self.deferred_bytes < MAX_DEFERRED_BYTES / 2)
            .then(|| request.clone().into())
    }

    /// Sets the copy of the pending request `digest`, and returns the previous one.
    fn replace_copy(
        &mut self,
        digest: &Digest,
        copy: Option<Box<Request>>,
    ) -> Option<Box<Request>> {
        let pending = self.pending.get_mut(digest)?;
        self.deferred_bytes += count_copy_bytes(copy.as_deref());
        self.deferred_bytes -= count_copy_bytes(pending.copy.as_deref());
        std::mem::replace(&mut pending.copy, copy)
    }

    fn defer_request(&mut self, now: Micros, request: Request) {
        self.deferred_bytes += request.get_bytes().len();
        self.deferred.push_back((now, request));
    }

    /// Orders the deferred requests whose batches have not executed. Those may never commit, and
    /// a terminal need not send again.
    pub fn submit_deferred(&mut self, context: &mut Context, inputs: &ServiceInputs) {
        let now = context.now;
        while let Some((arrived_at, request)) =
            self.deferred.pop_front_if(|(arrived_at, request)| {
                !self.pending.contains_key(&request.digest)
                    || inputs.is_overdue(now, *arrived_at + RESUBMIT_DELAY)
            })
        {
            self.deferred_bytes -= request.get_bytes().len();
            let digest = request.digest;
            let pending = self.pending.get_mut(&digest);
            let Some(pending) = pending.filter(|own| own.submitted_at == arrived_at) else {
                continue;
            };
            pending.is_copy_deferred = false;
            if inputs.ledger.find_execution(&request.id).is_none()
                && let Some(bank) = inputs.ledger.get_owner(&request.id.terminal)
            {
                wulan_types::mark_coverage("deferred_retry_is_ordered_again", true);
                pending.submitted_at = now;
                let signer = Signer {
                    terminal: request.id.terminal,
                    bank,
                    is_overdue: true,
                    is_administration: inputs.is_administration(&request),
                };
                self.replace_copy(&digest, self.copy_early_request(context, inputs, &request));
                let result = context.require_submission_capacity();
                match result.and_then(|()| self.signer_quotas.charge_signer(context, signer)) {
                    Ok(()) => inputs.submit_request(context, bank, request, None),
                    Err(reason) => self.refuse_pending(context, digest, reason),
                }
            }
        }
    }

    /// Refuses every pending request as `NotReady`, in order of arrival.
    pub fn refuse_all_pending(&mut self, context: &mut Context) {
        wulan_types::mark_coverage("snapshot_refuses_pending_requests", !self.pending.is_empty());
        self.speculative_plans.refuse_queries(context);
        while let Some((_, digest)) = self.arrivals.pop_front() {
            self.refuse_pending(context, digest, Refusal::NotReady);
        }
    }

    pub fn refuse_pending(&mut self, context: &mut Context, digest: Digest, reason: Refusal) {
        for connection in self.take_waiters(&digest) {
            context.send_refusal(connection, digest, reason);
        }
    }

    /// Counts `query` of a terminal of `bank` against its signer or, if it may be a repeat, against
    /// `connection`.
    fn charge_query(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        bank: BankId,
        query: &Query,
    ) -> Result<(), Refusal> {
        let terminal = query.terminal;
        if self.query_times.may_be_repeat(query) {
            return self.connection_quotas.charge_connection(context, connection);
        }
        self.query_times.record_query(query);
        let signer = Signer { terminal, bank, is_overdue: false, is_administration: false };
        self.signer_quotas.charge_signer(context, signer)
    }

    /// Forgets the pending request `digest`, and returns the connections that waited for it.
    fn take_waiters(&mut self, digest: &Digest) -> impl Iterator<Item = ConnectionId> + use<> {
        let pending = self.pending.remove(digest);
        self.other_waiter_count -=
            pending.as_ref().map_or(0, |pending| pending.other_connections.len());
        self.deferred_bytes -=
            count_copy_bytes(pending.as_ref().and_then(|pending| pending.copy.as_deref()));
        pending.into_iter().flat_map(|pending| {
            std::iter::once(pending.first_connection).chain(pending.other_connections)
        })
    }

    pub fn find_recent_block(&self, height: Height) -> Option<&Arc<CertifiedBlock>> {
        let index = self
            .recent_blocks
            .binary_search_by_key(&height, |block| block.certificate.header.height)
            .ok()?;
        self.recent_blocks.get(index)
    }

    fn send_stored_receipt(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        digest: Digest,
        height: Height,
        id: RequestId,
        bank: BankId,
    ) -> Result<(), Refusal> {
        let Some(block) = self.find_recent_block(height) else {
            let kind = ReadKind::Receipt { height, id, is_query: false };
            let read = Read::new(connection, digest, Reader { bank, is_repeat: true }, kind);
            return self.reads.submit_read(context, read);
        };
        let index = self.executions.find_index(&block.block, &id).ok_or(Refusal::TooOld)?;
        context
            .actions
            .push(Action::Receipts { block: block.clone(), recipients: vec![(connection, index)] });
        Ok(())
    }

    /// Handles the end of a read's job. Returns its answer if that lacks remittances.
    pub fn finish_read(
        &mut self,
        context: &mut Context,
        usage: ReadUsage,
        outcome: ReadOutcome,
    ) -> Option<Box<IncompleteAnswer>> {
        let (mut interrupted, mut incomplete_answer) = (None, None);
        match outcome {
            ReadOutcome::Reply(connection, message) => context.send_reply(connection, message),
            ReadOutcome::Incomplete(answer) => incomplete_answer = Some(answer),
            ReadOutcome::Interrupted(read, interruption) => {
                interrupted = Some((read, interruption))
            }
        }
        self.reads.finish_job(context, usage, interrupted);
        incomplete_answer
    }

    /// Answers the requests that `block` executed or refused, and returns how long they waited.
    pub fn handle_certified(
        &mut self,
        context: &mut Context,
        block: &Arc<CertifiedBlock>,
        refusals: &[(Digest, Refusal)],
    ) -> Option<Micros> {
        let (mut recipients, mut arrival_times) = (Vec::new(), Vec::new());
        for (index, entry) in (0..).zip(&block.block.entries) {
            let pending = self.pending.get(&entry.request_digest);
            let Some(pending) = pending.filter(|_| !entry.is_generated()) else { continue };
            arrival_times.extend(pending.arrived_at);
            let waiters = self.take_waiters(&entry.request_digest);
            recipients.extend(waiters.map(|connection| (connection, index)));
        }
        if !recipients.is_empty() {
            context.actions.push(Action::Receipts { block: block.clone(), recipients });
        }
        for &(digest, reason) in refusals {
            let copy = self.replace_copy(&digest, None);
            match (self.pending.get_mut(&digest).filter(|_| reason == Refusal::Busy), copy) {
                (Some(pending), Some(request)) => {
                    pending.is_copy_deferred = true;
                    let submitted_at = pending.submitted_at;
                    self.defer_request(submitted_at, *request)
                }
                // Each lane that holds the request causes one refusal.
                (Some(pending), None) if pending.is_copy_deferred => {}
                _ => self.refuse_pending(context, digest, reason),
            }
        }
        self.recent_block_bytes += estimate_block_bytes(block);
        self.recent_blocks.push_back(block.clone());
        while self.recent_blocks.len() > RECENT_BLOCK_COUNT
            || (self.recent_block_bytes > RECENT_BLOCK_BYTES && self.recent_blocks.len() > 1)
        {
            let Some(oldest) = self.recent_blocks.pop_front() else { break };
            self.recent_block_bytes -= estimate_block_bytes(&oldest);
            self.executions.remove_block(oldest.block.header.height);
        }
        (!arrival_times.is_empty()).then(|| {
            let index = arrival_times.len() * IGNORED_WAIT_PERCENT / 100;
            context.now - *arrival_times.select_nth_unstable(index).1
        })
    }

    /// Forgets requests that are answered, or that have waited for their whole validity window.
    pub fn expire_requests(&mut self, now: Micros) {
        while let Some((_, digest)) = self.arrivals.pop_front_if(|(deadline, digest)| {
            *deadline <= now || !self.pending.contains_key(digest)
        }) {
            drop(self.take_waiters(&digest));
        }
    }
}
