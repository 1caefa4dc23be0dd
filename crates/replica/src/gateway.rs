//! Admits terminals' requests and answers them when their block is certified.

use std::collections::VecDeque;
use std::sync::Arc;

use foldhash::HashMap;
use smallvec::SmallVec;
use wulan_ledger::{Admission, Ledger};
use wulan_mempool::Mempool;
use wulan_types::{
    CertifiedBlock, Digest, Height, MILLISECOND, Micros, PublicKey, Refusal, Request, RequestId,
    SECOND,
};

use crate::context::Context;
use crate::job::Task;
use crate::queries::{Read, ReadKind, find_execution_index};
use crate::rate_limit::RateLimit;
use crate::{Action, ConnectionId};

/// The most connections that wait for one request.
const MAX_WAITER_COUNT: usize = 8;
/// The most reads that wait for the disk.
const MAX_READ_COUNT: usize = 64;
/// The certified blocks, and their entries, kept in memory for retries. They cover the several
/// seconds over which terminals retry, since each receipt from disk hashes its whole block.
const RECENT_BLOCK_COUNT: usize = 1_024;
const RECENT_ENTRY_COUNT: usize = 600_000;
/// A younger request is unlikely to be in a batch, so the search is skipped.
const RETRY_AGE: Micros = 200 * MILLISECOND;
/// After this long, a repeated request is ordered again, since its batch may never commit.
const RESUBMIT_DELAY: Micros = SECOND;

struct PendingRequest {
    connections: SmallVec<[ConnectionId; 2]>,
    submitted_at: Micros,
}

#[derive(Default)]
pub(crate) struct Gateway {
    pending: HashMap<Digest, PendingRequest>,
    /// The keys of `pending` by arrival, with their deadlines.
    arrivals: VecDeque<(Micros, Digest)>,
    recent_blocks: VecDeque<Arc<CertifiedBlock>>,
    recent_entry_count: usize,
    terminal_limits: HashMap<PublicKey, RateLimit>,
    bank_limits: HashMap<u16, RateLimit>,
    read_count: usize,
}

/// What the gateway needs to know of the rest of the replica.
pub(crate) struct GatewayInputs<'a> {
    pub ledger: &'a Ledger,
    pub certified_height: Height,
    pub certified_at: Micros,
    /// Whether the replica's lane runs and its state is current.
    pub is_serving: bool,
}

impl Gateway {
    pub fn get_pending_count(&self) -> usize {
        self.pending.len()
    }

    pub fn get_recent_blocks(&self) -> &VecDeque<Arc<CertifiedBlock>> {
        &self.recent_blocks
    }

    /// Handles a verified request. Returns whether it entered the mempool.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        inputs: &GatewayInputs,
        connection: ConnectionId,
        request: Request,
    ) -> bool {
        let digest = request.digest;
        self.admit_request(context, mempool, inputs, connection, request).unwrap_or_else(|reason| {
            context.send_refusal(connection, digest, reason);
            false
        })
    }

    fn admit_request(
        &mut self,
        context: &mut Context,
        mempool: &mut Mempool,
        inputs: &GatewayInputs,
        connection: ConnectionId,
        request: Request,
    ) -> Result<bool, Refusal> {
        if !inputs.is_serving {
            return Err(Refusal::NotReady);
        }
        let (id, digest, now) = (request.id, request.digest, context.now);
        let admission = inputs.ledger.check_admission(&request);
        if let Admission::Refused(reason) = admission {
            return Err(reason);
        }
        self.charge_terminal(context, inputs.ledger, &id.terminal)?;
        if let Admission::Executed { height } = admission
            && height <= inputs.certified_height
        {
            return self
                .send_stored_receipt(context, connection, digest, height, id)
                .map(|()| false);
        }
        let unix_time = context.get_unix_time();
        let validity = context.genesis.parameters.get_validity_window(id.created_at);
        if unix_time < *validity.start() {
            return Err(Refusal::TooEarly);
        }
        let is_needed = match self.pending.get(&digest) {
            // During a stall, ordering a request again only adds to the backlog.
            Some(pending) => {
                now >= pending.submitted_at + RESUBMIT_DELAY
                    && inputs.certified_at + RESUBMIT_DELAY / 2 > now
            }
            None if self.pending.len() >= context.config.max_pending_requests => {
                return Err(Refusal::Busy);
            }
            None => {
                unix_time.saturating_sub(id.created_at) < RETRY_AGE
                    || !mempool.holds_request(&request)
            }
        } && matches!(admission, Admission::New);
        if is_needed {
            mempool.submit_request(now, request)?;
        }
        let pending = self.pending.entry(digest).or_insert_with(|| {
            self.arrivals.push_back((now + (validity.end() - validity.start()), digest));
            PendingRequest { connections: SmallVec::new(), submitted_at: now }
        });
        if is_needed {
            pending.submitted_at = now;
        }
        if !pending.connections.contains(&connection) {
            if pending.connections.len() == MAX_WAITER_COUNT {
                pending.connections.remove(0);
            }
            pending.connections.push(connection);
        }
        Ok(is_needed)
    }

    /// Counts one request or query against its terminal's and its bank's limits.
    pub fn charge_terminal(
        &mut self,
        context: &Context,
        ledger: &Ledger,
        terminal: &PublicKey,
    ) -> Result<(), Refusal> {
        let bank = ledger.get_owner(terminal).ok_or(Refusal::UnknownTerminal)?;
        let is_admitted = self
            .terminal_limits
            .entry(*terminal)
            .or_default()
            .try_acquire(context.now, context.config.terminal_requests_per_s)
            && (bank == context.keyring.own_id
                || self
                    .bank_limits
                    .entry(bank)
                    .or_default()
                    .try_acquire(context.now, context.config.foreign_bank_requests_per_s));
        is_admitted.then_some(()).ok_or(Refusal::Busy)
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
    ) -> Result<(), Refusal> {
        let Some(block) = self.find_recent_block(height) else {
            return self.start_read(
                context,
                Read {
                    connection,
                    digest,
                    kind: ReadKind::Receipt { height, id, is_query: false },
                },
            );
        };
        let index = find_execution_index(&block.block, &id).ok_or(Refusal::TooOld)?;
        context
            .actions
            .push(Action::Receipts { block: block.clone(), recipients: vec![(connection, index)] });
        Ok(())
    }

    pub fn start_read(&mut self, context: &mut Context, read: Read) -> Result<(), Refusal> {
        if self.read_count >= MAX_READ_COUNT {
            return Err(Refusal::Busy);
        }
        self.read_count += 1;
        context.run_task(Task::Read(Box::new(read), context.keyring.clone()));
        Ok(())
    }

    pub fn finish_read(&mut self) {
        self.read_count = self.read_count.saturating_sub(1);
    }

    /// Answers the requests that `block` executed or refused.
    pub fn handle_certified(
        &mut self,
        context: &mut Context,
        block: &Arc<CertifiedBlock>,
        refusals: &[(Digest, Refusal)],
    ) {
        let mut recipients = Vec::new();
        for (index, entry) in (0..).zip(&block.block.entries) {
            if let Some(pending) = self.pending.remove(&entry.request_digest) {
                recipients
                    .extend(pending.connections.into_iter().map(|connection| (connection, index)));
            }
        }
        if !recipients.is_empty() {
            context.actions.push(Action::Receipts { block: block.clone(), recipients });
        }
        for &(digest, reason) in refusals {
            for connection in
                self.pending.remove(&digest).into_iter().flat_map(|pending| pending.connections)
            {
                context.send_refusal(connection, digest, reason);
            }
        }
        self.recent_entry_count += block.block.entries.len();
        self.recent_blocks.push_back(block.clone());
        while self.recent_blocks.len() > RECENT_BLOCK_COUNT
            || (self.recent_entry_count > RECENT_ENTRY_COUNT && self.recent_blocks.len() > 1)
        {
            self.recent_entry_count -=
                self.recent_blocks.pop_front().map_or(0, |oldest| oldest.block.entries.len());
        }
    }

    /// Forgets requests that are answered, or that have waited for their whole validity window.
    pub fn expire_requests(&mut self, now: Micros) {
        while let Some((_, digest)) = self.arrivals.pop_front_if(|(deadline, digest)| {
            *deadline <= now || !self.pending.contains_key(digest)
        }) {
            self.pending.remove(&digest);
        }
    }
}
