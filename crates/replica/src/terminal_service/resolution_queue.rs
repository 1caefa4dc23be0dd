//! Holds each query for resolutions until one of its reservations has ended, or its wait has.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;
use wulan_types::{
    Access, BankId, BlockResolutions, Digest, EntryPosition, Height, MAX_PAGE_ROWS, MILLISECOND,
    Micros, PublicKey, QueryAnswer, Refusal, ServerMessage,
};

use super::{ServiceInputs, TerminalService};
use crate::ConnectionId;
use crate::executor::Context;
use crate::queries::resolutions::{
    ResolutionRead, ResolutionWait, find_reservation_id, prove_resolutions,
};
use crate::queries::{Plan, ReadKind, has_query_share};

/// Beyond its bank's share of this many reservations, a query does not wait.
const CAPACITY: usize = 1 << 18;

/// Each block examines every waiting query, which takes as long as several reservations.
fn compute_weight(reservations: &[EntryPosition]) -> usize {
    reservations.len().max(16)
}

#[derive(Default)]
pub(super) struct ResolutionQueue {
    queries: Vec<(ConnectionId, Digest, PublicKey, ResolutionWait)>,
    /// The weight of `queries`, in all and by bank.
    total_count: usize,
    bank_counts: HashMap<BankId, usize>,
    /// No query ends before this time, unless a block resolves one of its reservations.
    due_at: Micros,
    /// The position of each resolution in the recent blocks, by its reservation. Only queries
    /// extend it, so a replica that gets none does no work for it.
    resolutions: HashMap<EntryPosition, EntryPosition>,
    /// The keys of `resolutions`, with the heights of their values.
    indexed: VecDeque<(Height, EntryPosition)>,
    indexed_height: Height,
    /// The queries have been compared with the blocks up to this one.
    checked_height: Height,
}

impl ResolutionQueue {
    pub fn add_query(
        &mut self,
        connection: ConnectionId,
        digest: Digest,
        terminal: PublicKey,
        wait: ResolutionWait,
    ) {
        self.total_count += compute_weight(&wait.reservations);
        *self.bank_counts.entry(wait.bank).or_default() += compute_weight(&wait.reservations);
        self.due_at = self.due_at.min(wait.deadline);
        self.queries.push((connection, digest, terminal, wait));
    }
}

impl TerminalService {
    fn index_resolutions(&mut self) {
        let (queue, blocks) = (&mut self.resolution_queue, &self.recent_blocks);
        let first_height = blocks.front().map_or(0, |own| own.block.header.height);
        while let Some((_, reservation)) = queue.indexed.pop_front_if(|own| own.0 < first_height) {
            queue.resolutions.remove(&reservation);
        }
        let start = blocks.partition_point(|own| own.block.header.height <= queue.indexed_height);
        for certified in blocks.range(start..) {
            let height = certified.block.header.height;
            for (index, entry) in (0..).zip(&certified.block.entries) {
                if let Some(resolution) = entry.operation.get_resolution() {
                    queue
                        .resolutions
                        .insert(resolution.reservation, EntryPosition { height, index });
                    queue.indexed.push_back((height, resolution.reservation));
                }
            }
            queue.indexed_height = height;
        }
    }

    /// Returns the position of the resolution of `reservation`, if a recent block has it.
    pub(super) fn find_recent_resolution(
        &mut self,
        reservation: EntryPosition,
    ) -> Option<EntryPosition> {
        self.index_resolutions();
        self.resolution_queue.resolutions.get(&reservation).copied()
    }

    fn collect_resolutions(
        &self,
        reservations: &[EntryPosition],
        access: Access,
    ) -> Vec<BlockResolutions> {
        let positions =
            reservations.iter().filter_map(|own| self.resolution_queue.resolutions.get(own));
        let mut positions = Vec::from_iter(positions);
        positions.sort_unstable();
        let blocks =
            positions.chunk_by(|left, right| left.height == right.height).filter_map(|group| {
                let indexes = group.iter().map(|position| position.index);
                Some(prove_resolutions(self.find_recent_block(group[0].height)?, indexes, access))
            });
        blocks.filter(|block| !block.proofs.is_empty()).collect()
    }

    /// Returns whether only the stored history can have the resolution of `reservation`, which the
    /// recent blocks lack.
    fn needs_history(
        &self,
        inputs: &ServiceInputs,
        access: Access,
        reservation: EntryPosition,
    ) -> Result<bool, Refusal> {
        if reservation.height > inputs.certified_height {
            return Ok(false);
        }
        // The recent blocks have a gap after the installation of a snapshot.
        let later_count = (inputs.certified_height - reservation.height) as usize;
        let block = self.recent_blocks.iter().nth_back(later_count);
        if let Some(own) = block.filter(|own| own.block.header.height == reservation.height) {
            return find_reservation_id(&own.block, reservation.index, access).map(|_| false);
        }
        match inputs.ledger.find_reserved_transfer(reservation) {
            Some(own) if access.can_read_account(own.from) || access.can_read_account(own.to) => {
                Ok(false)
            }
            Some(_) => Err(Refusal::NotAuthorized),
            None => Ok(true),
        }
    }

    pub(super) fn plan_resolutions(
        &mut self,
        now: Micros,
        inputs: &ServiceInputs,
        access: Access,
        reservations: &[EntryPosition],
        max_wait_ms: u16,
    ) -> Result<Plan, Refusal> {
        if !(1..=MAX_PAGE_ROWS as usize).contains(&reservations.len()) {
            return Err(Refusal::Malformed);
        }
        let reservations = Vec::from_iter(BTreeSet::from_iter(reservations.iter().copied()));
        self.index_resolutions();
        let answer = self.collect_resolutions(&reservations, access);
        if !answer.is_empty() {
            return Ok(Plan::Answer(QueryAnswer::Resolutions(answer)));
        }
        let mut stored = BTreeSet::new();
        for &reservation in &reservations {
            stored.extend(self.needs_history(inputs, access, reservation)?.then_some(reservation));
        }
        if !stored.is_empty() {
            let certified_height = inputs.certified_height;
            let read = ResolutionRead { access, reservations: stored, certified_height };
            return Ok(Plan::Read(ReadKind::Resolutions(read)));
        }
        inputs.require_current_state()?;
        let queue = &self.resolution_queue;
        let own_count = queue.bank_counts.get(&access.bank).copied().unwrap_or(0);
        if max_wait_ms == 0 || !has_query_share(own_count, queue.total_count, CAPACITY) {
            return Ok(Plan::Answer(QueryAnswer::Resolutions(Vec::new())));
        }
        let deadline = now + Micros::from(max_wait_ms) * MILLISECOND;
        Ok(Plan::Resolutions(ResolutionWait { bank: access.bank, reservations, deadline }))
    }

    /// Answers the waiting queries that are due.
    pub fn serve_resolutions(&mut self, context: &mut Context, inputs: &ServiceInputs) {
        let queue = &self.resolution_queue;
        if queue.queries.is_empty()
            || (context.now < queue.due_at && queue.checked_height == inputs.certified_height)
        {
            return;
        }
        self.index_resolutions();
        let queue = &mut self.resolution_queue;
        let start = queue.indexed.partition_point(|&(height, _)| height <= queue.checked_height);
        let resolved = || queue.indexed.range(start..).map(|&(_, reservation)| reservation);
        // Most blocks resolve only a narrow range of the open reservations.
        let resolved_range =
            resolved().min().zip(resolved().max()).map(|(first, last)| first..=last);
        let is_resolved = |reservation: &EntryPosition| {
            resolved_range.as_ref().is_some_and(|range| range.contains(reservation))
                && queue.resolutions.contains_key(reservation)
        };
        let due = Vec::from_iter(queue.queries.extract_if(.., |(.., wait)| {
            context.now >= wait.deadline || wait.reservations.iter().any(is_resolved)
        }));
        queue.due_at = queue.queries.iter().map(|own| own.3.deadline).fold(Micros::MAX, u64::min);
        queue.checked_height = inputs.certified_height;
        for (connection, digest, terminal, ResolutionWait { bank, reservations, .. }) in due {
            self.resolution_queue.total_count -= compute_weight(&reservations);
            *self.resolution_queue.bank_counts.entry(bank).or_default() -=
                compute_weight(&reservations);
            // The key may have been revoked or restricted during the wait.
            let Some(access) = inputs.ledger.get_access(&terminal) else {
                let reason = inputs.mask_stale_refusal(&terminal, Refusal::UnknownTerminal);
                context.send_refusal(connection, digest, reason);
                continue;
            };
            let answer = QueryAnswer::Resolutions(self.collect_resolutions(&reservations, access));
            context.send_reply(connection, ServerMessage::Answer { digest, answer });
        }
    }
}
