//! One lane's pending batches and the acks for them.
//!
//! A batch is *weakly certified* once a correct replica is known to have acked it, *available* once f + 1
//! are, and *certified* once all will know that. A lying owner can fork its lane, so batches are keyed
//! by position and digest.

mod missing;
mod ordering;
mod pipeline;
mod repetition;
mod support;
mod tags;
mod tip_queue;
mod verifiers;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_types::{
    Author, Availability, Batch, BatchForm, BatchHeader, BatchId, Digest, Evidence, Micros,
    RateLimiter, ReplicaId, SECOND, Signed, Threshold, Tip, get_incarnation,
};

pub use self::missing::FetchAttempts;
pub use self::missing::{MissingBatch, Need, Response};
pub use self::ordering::OrderingState;
pub use self::pipeline::{Durability, Validity};
use self::repetition::RepetitionState;
pub use self::support::Support;
use self::tags::TagState;
pub use self::verifiers::{get_verifier_count, list_verifier_candidates};
use crate::config::compute_batch_memory;
use crate::context::Context;
use crate::{LaneProgress, Output};

/// How many forks of one position the owner can make a receiver store.
const MAX_UNSOLICITED_FORKS: usize = 2;
/// How far above the executed position an unsolicited batch may be.
const MAX_POSITION_DISTANCE: u64 = 1 << 17;
/// How far a lane may run ahead of its rate limits, such as after a network outage.
const RECEIVE_BURST: Micros = SECOND;
/// How long after evidence of a fork further forks go unreported.
const EVIDENCE_INTERVAL: Micros = 2 * SECOND;
/// How long a lane counts as withholding after a batch of it has come without the own share.
const WITHHOLDING_DURATION: Micros = SECOND;

/// A pending batch in memory.
pub struct PendingBatch {
    pub batch: Arc<Batch>,
    /// A copy from the header, which saves each ack a cache miss.
    parent_digest: Digest,
    pub stored_at: Micros,
    pub support: Support,
    pub durability: Durability,
    pub validity: Validity,
    pub is_weakly_certified: bool,
    /// It and its ancestors above the highest available one are valid, and the log has the own shares.
    /// Those may not be synced.
    permits_vote: bool,
    pub is_acked: bool,
    /// Whether it has passed the rate limits, as have all its pending ancestors.
    pub is_admitted: bool,
    /// Whether a vote waits for it.
    pub is_awaited: bool,
    has_oversized_operation: bool,
    /// Whether a thin form has waited in vain for the verifiers' acks.
    is_verification_overdue: bool,
    /// Asks the owner for the own shard or the signatures, while they are needed.
    pub payload_fetch: FetchAttempts,
    /// Asks for other members' shards, until k have arrived.
    pub shard_fetch: FetchAttempts,
    pub has_enough_shards: bool,
    acked_at: Option<Micros>,
}

/// Whether a link that claims to be the owner's may still belong to the holder of a retired key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OwnerKey {
    Established,
    /// The lane is about to start the new key's incarnation.
    Replaced,
    /// No batch of the new key has executed, so headers are verified before they are stored.
    Unused,
}

pub struct Lane {
    pub owner: ReplicaId,
    pub executed: Tip,
    pub is_closed: bool,
    pub owner_key: OwnerKey,
    pub batches: BTreeMap<Tip, PendingBatch>,
    pub missing: BTreeMap<Tip, MissingBatch>,
    pub ordering: OrderingState,
    pub tags: TagState,
    pub pending_memory: usize,
    pub pending_request_count: usize,
    pub latest_header: Option<Signed<BatchHeader>>,
    /// When [`Self::process_batches`] has work.
    pub process_at: Micros,
    /// When a missing batch or payload is next due to be fetched.
    pub fetch_at: Micros,
    admitted_memory: usize,
    /// Beyond this admitted memory size, batches wait unacked unless a vote needs them.
    memory_limit: Option<usize>,
    unacked: BTreeSet<Tip>,
    /// Each peer's latest acks for missing batches. Their number bounds `missing`.
    unresolved_acks: Vec<VecDeque<Tip>>,
    /// The position of each member's highest ack. It only selects verifiers.
    acked_positions: Vec<u64>,
    /// When the latest batch with thin forms arrived, and whether it had the signatures.
    latest_assignment: Option<(Micros, bool)>,
    throttle: RateLimiter,
    evidence_at: Micros,
    repetition: RepetitionState,
    /// Until then the owner counts as withholding its batches from this replica.
    withholds_until: Micros,
}

pub fn get_parent_tip(batch: &Batch) -> Tip {
    Tip { position: batch.id.position.saturating_sub(1), digest: batch.header.value.parent }
}

pub fn has_payload(batch: &Batch) -> bool {
    !batch.requests.is_empty() || !batch.controls.is_empty()
}

/// Returns whether `batch` is the full form, or the shard form of `member`.
pub fn contains_share(batch: &Batch, member: ReplicaId) -> bool {
    batch.contains_form(BatchForm::Shard(member as u8))
}

/// Returns whether `batch` is the compact form of a coded batch.
pub fn lacks_shard(batch: &Batch) -> bool {
    batch.get_form() == BatchForm::Compact
}

/// Returns the compact form of `batch`, or `batch` if it is fully replicated.
pub fn convert_to_compact(batch: &Arc<Batch>) -> Arc<Batch> {
    let compact = (batch.get_form() != BatchForm::Compact).then(|| batch.create_compact_form());
    compact.flatten().map_or_else(|| batch.clone(), Arc::new)
}

/// Returns the keys of all forks at positions `first` to `last`. Requires `first <= last`.
pub fn get_tip_range(first: u64, last: u64) -> RangeInclusive<Tip> {
    Tip { position: first, digest: Digest([0; 32]) }..=Tip {
        position: last,
        digest: Digest([u8::MAX; 32]),
    }
}

impl Lane {
    pub fn new(owner: ReplicaId, replica_count: usize, progress: LaneProgress) -> Self {
        Self {
            owner,
            executed: progress.executed,
            is_closed: progress.is_closed,
            owner_key: OwnerKey::Established,
            batches: BTreeMap::new(),
            missing: BTreeMap::new(),
            ordering: OrderingState::new(progress.executed.position),
            tags: TagState::new(replica_count),
            pending_memory: 0,
            pending_request_count: 0,
            latest_header: None,
            process_at: Micros::MAX,
            fetch_at: Micros::MAX,
            admitted_memory: 0,
            memory_limit: None,
            unacked: BTreeSet::new(),
            unresolved_acks: vec![VecDeque::new(); replica_count],
            acked_positions: vec![0; replica_count],
            latest_assignment: None,
            throttle: RateLimiter::new(RECEIVE_BURST),
            evidence_at: 0,
            repetition: RepetitionState::new(progress.executed.position),
            withholds_until: 0,
        }
    }

    pub fn get_batch_id(&self, tip: Tip) -> BatchId {
        BatchId { lane: self.owner, position: tip.position, digest: tip.digest }
    }

    pub fn get_incarnation(&self) -> u64 {
        get_incarnation(self.executed.position)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.pending_memory + self.missing.len() * size_of::<(Tip, MissingBatch)>()
    }

    pub fn has_memory_limit(&self) -> bool {
        self.memory_limit.is_some()
    }

    pub fn set_memory_limit(&mut self, limit: Option<usize>) {
        if std::mem::replace(&mut self.memory_limit, limit) != limit {
            self.process_at = 0;
        }
    }

    pub fn is_pending(&self, tip: Tip) -> bool {
        tip.position > self.executed.position
    }

    pub fn is_withholding(&self, now: Micros) -> bool {
        now < self.withholds_until
    }

    /// Notes that a batch has come without the own share, or that the owner's copy was merely late.
    pub fn set_withholding(&mut self, now: Micros, is_withholding: bool) {
        self.withholds_until = if is_withholding { now + WITHHOLDING_DURATION } else { 0 };
    }

    /// Lists the held batches at `position`.
    pub fn list_forks(&self, position: u64) -> impl Iterator<Item = &PendingBatch> {
        self.batches.range(get_tip_range(position, position)).map(|(_, pending)| pending)
    }

    /// Returns whether the limits allow storing the pending batch `tip`.
    pub fn has_capacity(&self, context: &Context, tip: Tip, need: Option<Need>) -> bool {
        let distance = tip.position.saturating_sub(self.executed.position);
        match need {
            Some(Need::Blocking) => true,
            // Whatever else fills the window, the lane must be able to advance.
            Some(Need::WeaklyCertified) if distance == 1 => true,
            Some(Need::WeaklyCertified | Need::Proposed) => {
                self.pending_memory < context.limits.fetch_window
            }
            Some(Need::Announced) | None => {
                self.pending_memory < context.limits.receive_window
                    && distance <= MAX_POSITION_DISTANCE
                    && self.list_forks(tip.position).count() < MAX_UNSOLICITED_FORKS
            }
        }
    }

    /// Stores a batch, whatever the limits. Returns `None` if it is not pending.
    pub fn insert_batch(
        &mut self,
        context: &mut Context,
        batch: Arc<Batch>,
    ) -> Option<&mut PendingBatch> {
        let tip = batch.id.get_tip();
        if self.is_pending(tip) && !self.batches.contains_key(&tip) {
            // Another member's shard adds nothing to what this one stores.
            let is_foreign = batch.is_coded() && !contains_share(&batch, context.keyring.own_id);
            let stored = if is_foreign { convert_to_compact(&batch) } else { batch.clone() };
            self.store_batch(context.now, stored);
            self.resolve_missing(context, &batch);
        }
        self.batches.get_mut(&tip)
    }

    fn store_batch(&mut self, now: Micros, batch: Arc<Batch>) {
        let tip = batch.id.get_tip();
        self.pending_memory += compute_batch_memory(&batch);
        self.pending_request_count += batch.requests.len();
        if self.latest_header.as_ref().is_none_or(|header| header.value.position < tip.position) {
            self.latest_header = Some(batch.header.clone());
            if batch.header.value.get_signature_code().is_some() {
                self.latest_assignment = Some((now, batch.has_signatures()));
            }
        }
        let pending = PendingBatch {
            parent_digest: batch.header.value.parent,
            has_oversized_operation: (batch.requests.iter())
                .any(|request| request.operation.is_oversized(self.acked_positions.len())),
            batch,
            stored_at: now,
            support: Support::default(),
            durability: Durability::default(),
            validity: Validity::Unknown,
            is_weakly_certified: false,
            permits_vote: false,
            is_acked: false,
            is_admitted: false,
            is_awaited: false,
            is_verification_overdue: false,
            payload_fetch: FetchAttempts::default(),
            shard_fetch: FetchAttempts { due_at: now, ..FetchAttempts::default() },
            has_enough_shards: false,
            acked_at: None,
        };
        self.batches.insert(tip, pending);
        self.unacked.insert(tip);
        self.record_new_tip(tip);
        self.process_at = 0;
    }

    /// Lists the headers that conflict with `batch`, among the held ones and `executed_batch`. Only
    /// a fork of the current incarnation can close the lane.
    pub fn list_conflicting_headers(
        &self,
        now: Micros,
        batch: &Batch,
        executed_batch: Option<&Arc<Batch>>,
    ) -> Vec<Signed<BatchHeader>> {
        if now < self.evidence_at || get_incarnation(batch.id.position) != self.get_incarnation() {
            return Vec::new();
        }
        let forks = self.list_forks(batch.id.position).map(|pending| &pending.batch);
        let headers = forks.chain(executed_batch).map(|fork| &fork.header);
        headers.filter(|header| header.value != batch.header.value).cloned().collect()
    }

    /// Outputs evidence if the owner has signed `header` and one of `conflicting_headers`.
    pub fn report_fork(
        &mut self,
        context: &mut Context,
        header: &Signed<BatchHeader>,
        conflicting_headers: Vec<Signed<BatchHeader>>,
    ) {
        let mut pairs =
            conflicting_headers.into_iter().map(|other| Evidence::Batches(other, header.clone()));
        if let Some(evidence) = pairs.find(|pair| pair.verify_conflict(&context.keyring.committee))
        {
            context.outputs.push(Output::Evidence(evidence));
            self.ordering.withdraw_optimism(context.now);
            self.evidence_at = context.now + EVIDENCE_INTERVAL;
        }
    }

    /// Counts the ack of `acker` for `tip` and its ancestors. The walk ends at the first batch that
    /// already has this ack, so it takes one step for each batch and acker.
    pub fn record_ack(&mut self, context: &mut Context, acker: Author, mut tip: Tip) {
        let acked_position = &mut self.acked_positions[usize::from(acker.member)];
        *acked_position = tip.position.max(*acked_position);
        while self.is_pending(tip) {
            let Some(pending) = self.batches.get_mut(&tip) else {
                return self.record_missing_ack(context, acker, tip);
            };
            let (acks, generations) = (&mut pending.support.acks, &context.generations);
            if !acks.add_statement(generations, acker, ()) {
                return;
            }
            let parent = Tip { position: tip.position - 1, digest: pending.parent_digest };
            if lacks_shard(&pending.batch) {
                // The acker's shard may make the batch decodable, so the back-off ends.
                let fetch = &mut pending.shard_fetch;
                fetch.attempt_count = fetch.attempt_count.min(1);
                fetch.due_at = fetch.due_at.min(context.now + context.timing.get_fetch_timeout(0));
                self.fetch_at = context.now;
            }
            if acks.equals_threshold(generations, Threshold::BatchValidity) {
                self.mark_weakly_certified(context, tip);
            } else if !pending.support.is_certified
                && acks.reaches_threshold(generations, Threshold::BatchAvailability)
            {
                self.review_support(context, tip);
            }
            tip = parent;
        }
    }

    /// Records that `tip` and its ancestors need no verification, and fetches the missing ones.
    pub fn mark_weakly_certified(&mut self, context: &mut Context, mut tip: Tip) {
        while self.is_pending(tip) {
            let Some(pending) = self.batches.get_mut(&tip) else {
                return self.require_batch(context, tip, Need::WeaklyCertified);
            };
            if std::mem::replace(&mut pending.is_weakly_certified, true) {
                return;
            }
            if !pending.is_acked {
                self.process_at = 0;
            }
            if matches!(pending.validity, Validity::Verifying { .. }) {
                context.outputs.push(Output::CancelVerification(pending.batch.id));
            }
            if lacks_shard(&pending.batch) {
                self.fetch_at = context.now;
            }
            context.replication.record_batch(context.now, pending.batch.get_full_length());
            context.weakly_certified_batches.push(pending.batch.clone());
            tip = get_parent_tip(&pending.batch);
        }
    }

    /// Returns how long ago the lowest batch that is not available was acked here, or zero if it was not.
    pub fn get_ack_wait(&self, now: Micros) -> Micros {
        let position = self.ordering.available.get_position().max(self.executed.position);
        let forks = self.list_forks(position.saturating_add(1));
        forks
            .filter_map(|pending| pending.acked_at)
            .min()
            .map_or(0, |time| now.saturating_sub(time))
    }

    /// Lists the held batches from `tip` down to the first that satisfies `is_proven`, without that.
    fn list_unproven_chain(
        &self,
        tip: Tip,
        is_proven: fn(&Support) -> bool,
    ) -> impl Iterator<Item = &Batch> {
        let get_parent =
            |pending: &&PendingBatch| self.batches.get(&get_parent_tip(&pending.batch));
        std::iter::successors(self.batches.get(&tip), get_parent)
            .take_while(move |pending| !is_proven(&pending.support))
            .map(|pending| &*pending.batch)
    }

    /// Returns the highest tip in the chain of `tip` whose unavailable batches have at most `max_memory`.
    pub fn limit_unavailable_memory(&self, mut tip: Tip, max_memory: usize) -> Tip {
        let chain = Vec::from_iter(self.list_unproven_chain(tip, Support::is_available));
        let mut memory_bytes: usize = chain.iter().map(|batch| compute_batch_memory(batch)).sum();
        for batch in chain {
            if memory_bytes > max_memory {
                memory_bytes -= compute_batch_memory(batch);
                tip = get_parent_tip(batch);
            }
        }
        tip
    }

    /// Returns the lowest held batch of the chain of `tip` that may be undecodable.
    pub fn find_unavailable_batch(&self, context: &Context, tip: Tip) -> Option<&Batch> {
        self.find_unproven_batch(context, tip, Support::is_available)
    }

    /// Returns the lowest held batch of the chain of `tip` that a voter may have to decode.
    pub fn find_uncertified_batch(&self, context: &Context, tip: Tip) -> Option<&Batch> {
        self.find_unproven_batch(context, tip, |support| support.is_certified)
    }

    /// Considers only coded batches other than own full forms, for which voters ask only the owner.
    fn find_unproven_batch(
        &self,
        context: &Context,
        tip: Tip,
        is_proven: fn(&Support) -> bool,
    ) -> Option<&Batch> {
        let is_own = self.owner == context.keyring.own_id;
        let chain = self.list_unproven_chain(tip, is_proven);
        chain.filter(|batch| batch.is_coded() && !(is_own && batch.is_full())).last()
    }

    /// Returns whether a correct leader may propose an uncertified tip: the lane is open, and either
    /// not among the `delayed_lanes` of the proposal's epoch or not delayed in the latest epoch.
    pub fn permits_optimistic_tips(&self, delayed_lanes: &[ReplicaId]) -> bool {
        !(self.is_closed || (self.ordering.is_delayed && delayed_lanes.contains(&self.owner)))
    }

    /// Returns whether every correct member can get its share of the chain of `tip`.
    pub fn is_tip_available(&self, context: &Context, tip: Tip) -> bool {
        self.get_availability(tip) == Availability::Stored
            && self.find_unavailable_batch(context, tip).is_none()
    }

    /// `Stored` means that each pending batch in the chain of `tip` is available, or valid and logged here.
    pub fn get_availability(&self, tip: Tip) -> Availability {
        if !self.is_pending(tip) {
            return Availability::Stored;
        }
        match (self.batches.get(&tip), self.missing.get(&tip)) {
            // A vote leaves after its own record's sync, which covers all earlier records.
            (Some(pending), _) if pending.is_votable() => Availability::Stored,
            (Some(pending), _) if pending.is_weakly_certified => Availability::WeaklyCertified,
            (_, Some(missing)) if missing.support.is_available() => Availability::Stored,
            (_, Some(missing)) if missing.need >= Some(Need::WeaklyCertified) => {
                Availability::WeaklyCertified
            }
            _ => Availability::Unknown,
        }
    }

    /// Fetches the chain of `tip` beyond all limits. Requires that it is weakly certified.
    pub fn require_weakly_certified_chain(&mut self, context: &Context, tip: Tip) {
        if let Err(missing) = self.collect_chain(tip, self.executed.position, &mut Vec::new()) {
            self.require_batch(context, missing, Need::Blocking);
        }
    }

    /// Appends the chain from `tip` down to `above_position` + 1, or returns its highest missing batch.
    pub fn collect_chain(
        &self,
        mut tip: Tip,
        above_position: u64,
        chain: &mut Vec<Arc<Batch>>,
    ) -> Result<(), Tip> {
        let start = chain.len();
        while tip.position > above_position {
            let pending = self.batches.get(&tip).ok_or(tip)?;
            chain.push(pending.batch.clone());
            tip = get_parent_tip(&pending.batch);
        }
        chain[start..].reverse();
        Ok(())
    }

    /// Moves the executed prefix, and returns the batches that are no longer pending.
    pub fn advance_prefix(&mut self, progress: LaneProgress) -> Vec<PendingBatch> {
        let position = progress.executed.position;
        if position < self.executed.position
            || (progress.executed == self.executed && progress.is_closed == self.is_closed)
        {
            return Vec::new();
        }
        let has_new_key = self.owner_key == OwnerKey::Replaced
            && get_incarnation(position) > self.get_incarnation();
        self.owner_key = OwnerKey::Established;
        self.executed = progress.executed;
        self.is_closed = progress.is_closed;
        self.ordering.advance_prefix(position);
        self.tags.advance_prefix(position);
        self.process_at = 0;
        let range = get_tip_range(0, position);
        self.missing.extract_if(range.clone(), |_, _| true).for_each(drop);
        self.unacked.extract_if(range.clone(), |_| true).for_each(drop);
        let removed: Vec<_> =
            self.batches.extract_if(range, |_, _| true).map(|(_, pending)| pending).collect();
        for pending in &removed {
            let memory_bytes = compute_batch_memory(&pending.batch);
            self.pending_memory -= memory_bytes;
            if pending.is_admitted {
                self.admitted_memory -= memory_bytes;
            }
            self.pending_request_count -= pending.batch.requests.len();
        }
        self.delay_orphan_acks();
        if has_new_key {
            // The old key may have filled the window of this incarnation. None of it is acked here.
            let empty = Self::new(self.owner, self.unresolved_acks.len(), progress);
            *self = Self { owner_key: OwnerKey::Unused, ..empty };
        }
        removed
    }

    /// Makes each batch whose parent has just lost to another fork wait for that block's sync.
    /// Its ack would otherwise cover the unverified parent if a crash undid the block.
    fn delay_orphan_acks(&mut self) {
        let position = self.executed.position.saturating_add(1);
        for (_, pending) in self.batches.range_mut(get_tip_range(position, position)) {
            if !pending.is_acked && pending.parent_digest != self.executed.digest {
                pending.durability.require_rewrite();
            }
        }
    }

    pub fn record_proposal(&mut self, now: Micros, tip: Tip) {
        let is_known = self.get_availability(tip) >= Availability::WeaklyCertified
            || self.batches.contains_key(&tip);
        self.ordering.record_proposal(now, tip, is_known);
    }

    /// Returns whether a batch above `above_position`, up to `tip`, may hold requests or controls.
    pub fn covers_payload(&self, above_position: u64, tip: Tip) -> bool {
        let mut next = tip;
        while next.position > above_position {
            match self.batches.get(&next) {
                Some(pending) if !has_payload(&pending.batch) => {
                    next = get_parent_tip(&pending.batch)
                }
                _ => return true,
            }
        }
        false
    }
}
