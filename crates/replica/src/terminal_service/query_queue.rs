//! Bounds the time that queries take from the executor's thread, and divides it among the banks.

use wulan_types::{
    Digest, LedgerTable, MILLISECOND, Micros, NANOS_PER_MICRO, Query, QueryAnswer, QueryKind,
    RateLimiter, Refusal,
};

use super::fair_queue::FairQueue;
use crate::ConnectionId;
use crate::queries::Reader;

/// All queries together get the executor's thread's time divided by this.
const CORE_TIME_DIVISOR: u64 = 4;
/// The core time that an idle period saves. It covers the longest tick.
const MAX_BURST: Micros = 25 * MILLISECOND;
/// One poll takes this, or the share of one tick. So other work goes on even on a machine that is
/// several times slower than the estimates.
const MIN_POLL_TIME: Micros = MILLISECOND;
/// In core time. One bank may queue half of it, which waits for a second.
const WAITING_CAPACITY: usize = 500 * MILLISECOND as usize;
/// The rate at which a message is decoded, or is measured and encoded.
const BYTES_PER_MICRO: usize = 256;

/// A query of an enrolled key, within its rate limit.
pub(super) struct AdmittedQuery {
    pub connection: ConnectionId,
    pub digest: Digest,
    pub reader: Reader,
    pub query: Query,
}

fn estimate_coding_time(value: &impl borsh::BorshSerialize) -> Micros {
    (borsh::object_length(value).unwrap_or(0) / BYTES_PER_MICRO) as Micros
}

/// Returns the most core time that the plan for `kind` takes, with a wait that follows it.
fn estimate_plan_time(kind: &QueryKind) -> Micros {
    let work_time = match kind {
        QueryKind::Table { table: LedgerTable::Terminals | LedgerTable::Accounts, .. } => 1_000,
        // A proof for each.
        QueryKind::Resolutions { reservations, .. } => 10 + reservations.len(),
        QueryKind::PaymentStatuses { subjects } => 3 * subjects.len(),
        QueryKind::Receipts { positions } => positions.len() / 8,
        // These may scan the changes of the uncommitted blocks.
        QueryKind::Table { table: LedgerTable::Caps, .. }
        | QueryKind::StatementSummary { .. }
        | QueryKind::ClosedDay { .. } => 50,
        // A signature, or references to the recent blocks.
        QueryKind::Currency | QueryKind::ProvenFeed(_) => 30,
        QueryKind::Lookup { .. }
        | QueryKind::Statement { .. }
        | QueryKind::Feed { .. }
        | QueryKind::LegacyNetPositions { .. }
        | QueryKind::Reference { .. }
        | QueryKind::ReferenceStatuses { .. }
        | QueryKind::KeyChanges { .. }
        | QueryKind::NetPositions { .. }
        | QueryKind::RowReceipt { .. }
        | QueryKind::RulesVersion { .. }
        | QueryKind::AgentHistory
        | QueryKind::PaymentReceipt { .. }
        | QueryKind::ReferenceRules
        | QueryKind::LatestSummary
        | QueryKind::BlockProof { .. }
        | QueryKind::KeyDirectory
        | QueryKind::Credit { .. }
        | QueryKind::Participants
        | QueryKind::AgentDirectory => 0,
    };
    3 + work_time as Micros + estimate_coding_time(kind)
}

pub(super) struct QueryQueue {
    /// With their estimated times.
    queue: FairQueue<Reader, (Micros, AdmittedQuery)>,
    core_time: RateLimiter,
    /// What remains for the current poll.
    poll_time: Micros,
}

impl Default for QueryQueue {
    fn default() -> Self {
        let core_time = RateLimiter::new(MAX_BURST * CORE_TIME_DIVISOR);
        Self { queue: FairQueue::default(), core_time, poll_time: 0 }
    }
}

impl QueryQueue {
    pub fn push_query(&mut self, query: AdmittedQuery) -> Result<(), Refusal> {
        if !self.queue.has_space(query.reader, WAITING_CAPACITY) {
            return Err(Refusal::Busy);
        }
        let duration = estimate_plan_time(&query.query.kind);
        self.queue.push_back(query.reader, duration as usize, (duration, query));
        Ok(())
    }

    pub fn begin_poll(&mut self, tick_interval: Micros) {
        self.poll_time = MIN_POLL_TIME.max(tick_interval / CORE_TIME_DIVISOR);
    }

    /// Returns the query to plan now, for which it has charged its reader.
    pub fn take_due_query(&mut self, now: Micros) -> Option<AdmittedQuery> {
        if self.get_deadline()? > now || self.poll_time == 0 {
            return None;
        }
        let (duration, query) = self.queue.pop_front(self.queue.find_next_key()?)?;
        self.charge_time(now, query.reader, duration);
        Some(query)
    }

    pub fn charge_answer(&mut self, now: Micros, reader: Reader, answer: &QueryAnswer) {
        self.charge_time(now, reader, estimate_coding_time(answer));
    }

    fn charge_time(&mut self, now: Micros, reader: Reader, duration: Micros) {
        self.queue.charge_time(reader, duration);
        self.poll_time = self.poll_time.saturating_sub(duration);
        self.core_time.charge_full_cost(now, duration * CORE_TIME_DIVISOR * NANOS_PER_MICRO);
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        (!self.queue.is_empty()).then(|| self.core_time.get_ready_at())
    }
}
