//! Holds terminals' requests and queries, and answers them when their block is certified.

mod admission;
mod execution_index;
mod fair_queue;
mod feed_queue;
mod query_plans;
mod query_queue;
mod quotas;
mod read_queue;
mod request_index;
mod reservation_waiters;
mod resolution_queue;
mod speculation_queue;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use wulan_ledger::Ledger;
use wulan_types::{
    BankId, CertifiedBlock, Digest, Height, Micros, PublicKey, Query, Refusal, Request, RequestId,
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
use self::reservation_waiters::ReservationWaiters;
use self::resolution_queue::ResolutionQueue;
pub(crate) use self::speculation_queue::Speculation;
use self::speculation_queue::SpeculationQueue;
use crate::executor::Context;
use crate::queries::{IncompleteAnswer, Read, ReadKind, ReadOutcome, Reader};
use crate::{Action, ConnectionId};

/// The certified blocks, and their bytes, kept in memory for retries. They cover the several
/// seconds over which terminals retry, since each receipt from disk hashes its whole block.
const RECENT_BLOCK_COUNT: usize = 1_024;
const RECENT_BLOCK_BYTES: usize = 128 << 20;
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
    reservation_waiters: ReservationWaiters,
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
}

impl TerminalService {
    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_recent_blocks(&self) -> &VecDeque<Arc<CertifiedBlock>> {
        &self.recent_blocks
    }

    /// Refuses every pending request as `NotReady`, in order of arrival.
    pub fn refuse_all_pending(&mut self, context: &mut Context) {
        wulan_types::mark_coverage("snapshot_refuses_pending_requests", !self.pending.is_empty());
        self.speculative_plans.refuse_queries(context);
        self.reservation_waiters = ReservationWaiters::default();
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
            return self.connection_quotas.charge_connection(context, connection, 1);
        }
        self.query_times.record_query(query);
        let signer = Signer { terminal, bank, is_overdue: false, is_administration: false };
        self.signer_quotas.charge_signer(context, signer, 1)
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
        let Some(block) = self.find_recent_block(height).cloned() else {
            let kind = ReadKind::Receipt { height, id, is_query: false };
            let read = Read::new(connection, digest, Reader { bank, is_repeat: true }, kind);
            return self.reads.submit_read(context, read);
        };
        let index = self.executions.find_index(&block.block, &id).ok_or(Refusal::TooOld)?;
        context
            .actions
            .push(Action::Receipts { block: block.clone(), recipients: vec![(connection, index)] });
        self.follow_repeated_receipt(context, &block, (connection, index));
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
        for &recipient in &recipients {
            self.reservation_waiters.add_waiter(context, block, recipient);
        }
        if !recipients.is_empty() {
            context.actions.push(Action::Receipts { block: block.clone(), recipients });
        }
        self.reservation_waiters.send_resolutions(context, block);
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
