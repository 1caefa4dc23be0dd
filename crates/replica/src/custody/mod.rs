//! Keeps blocks and their payloads available after they have executed.
//!
//! A replica fetches the payloads that it is to hold, acknowledges them in its lane, and checks
//! other holders. Execution waits for none of this. See `docs/payload-custody.md`.

pub(crate) mod holdings;
mod holds;
pub(crate) mod jobs;
mod pin;
mod probe;
#[cfg(test)]
mod probe_tests;
mod queue;
pub(crate) mod recent;
mod retention;
#[cfg(test)]
mod retention_tests;
mod sample;
mod shortfall;
#[cfg(test)]
mod shortfall_tests;
pub(crate) mod spot_check;
mod state;
#[cfg(test)]
mod state_tests;
mod survey;

use std::ops::RangeInclusive;
use std::sync::Arc;

use rangemap::RangeInclusiveSet;
use wulan_types::{
    BankId, Batch, Block, Control, CustodyAck, Digest, Height, IntervalLimit, Keyring, MILLISECOND,
    Micros, ReplicaId, ReplicaSet, Request, SECOND, hash_value,
};

use self::holds::Holds;
use self::jobs::{CustodyResult, CustodyTask, Scan, ScanResult};
use self::pin::PinnedEpochs;
use self::probe::Probes;
use self::queue::{Denial, Duty, RepairQueue};
use self::recent::{RecentBlocks, SubmittedRequests};
use self::retention::ReleaseLog;
use self::shortfall::Shortfall;
use self::spot_check::SpotChecker;
pub(crate) use self::state::CustodyState;
use self::state::{REVIEW_INTERVAL, Replacements};
use crate::chain::ChainState;
use crate::context::Context;
use crate::health::is_unresponsive;
use crate::job::Task;
use crate::queries::{IncompleteReceipts, has_query_share};
use crate::transfer::{FetchKind, FetchPolicy, FinishedFetch, PayloadFetcher};

const POLL_INTERVAL: Micros = 10 * MILLISECOND;
const ASSESSMENT_INTERVAL: Micros = 100 * MILLISECOND;
const ACK_INTERVAL: Micros = SECOND;
const SCRUB_INTERVAL: Micros = 3_600 * SECOND;
const ACCUSED_SCRUB_INTERVAL: Micros = 10 * SECOND;
/// The rate at which a repair reads blocks, which is about 200,000 entries a second.
const SCAN_BYTES_PER_S: u64 = 20_000_000;
const MAX_ROUND_BYTES: usize = 64 << 20;
const MIN_SCAN_BYTES: usize = 4 << 20;
/// Each holds up to 1 MiB of an answer.
const WAITING_QUERY_CAPACITY: usize = 64;

pub(crate) enum Purpose {
    Repair(Duty),
    Query(Box<IncompleteReceipts>),
    SpotCheck(ReplicaId),
}

pub(crate) struct Custody {
    queues: [RepairQueue; Duty::ALL.len()],
    /// Blocks that the history fill has yet to store.
    absent_heights: RangeInclusiveSet<Height>,
    /// The lowest height that is not pruned here. `None` until the first survey has ended.
    oldest_height: Option<Height>,
    /// What the retention would have pruned, if the other members did not need it.
    released_height: Height,
    unannounced_height: Height,
    /// Only spare disk space keeps lower blocks, so lacking a part of them is no fault.
    first_owed_height: Height,
    holds: Holds,
    probes: Probes,
    /// The replacements whose heights have been queued.
    replacements: Replacements,
    /// Up to these heights, only the own acks from before this start show that a duty is met.
    unchecked_heights: [(Duty, Height); 2],
    /// Up to these heights, the [`Duty::COPIES`] are queued or met.
    queued_copy_heights: [Height; 2],
    first_copied_height: Height,
    /// The highest copies that have been given up since the last survey.
    lost_copy_heights: [Height; 2],
    /// A payload that is missing up to this height makes the member count as faulty.
    due_height: Height,
    next_due_height: Height,
    due_limit: IntervalLimit,
    shortfall: Option<Shortfall>,
    /// The peers that were unresponsive or lacked history at the latest assessment.
    unavailable_peers: ReplicaSet,
    /// Those of them that were unresponsive or had not stated their progress.
    unheard_peers: ReplicaSet,
    assessment_limit: IntervalLimit,
    holdings_limit: IntervalLimit,
    releases: ReleaseLog,
    /// The rounds of [`Duty::Party`] in a row at which f + 1 members had released a waiting height.
    urgent_round_count: u64,
    recent_blocks: RecentBlocks,
    submitted_requests: SubmittedRequests,
    /// Whether the consortium has pinned full replication. [`Duty::Party`] then covers all banks.
    pub is_full_pinned: bool,
    pinned_epochs: PinnedEpochs,
    pub fetcher: PayloadFetcher<Purpose>,
    spot_checker: SpotChecker,
    controls: Vec<Control>,
    poll_at: Micros,
    /// `None` while a survey runs.
    survey_at: Option<Micros>,
    /// Whether a snapshot has skipped blocks since the running survey began.
    is_survey_stale: bool,
    /// Whether blocks have become absent since the history fill last took this flag.
    pub has_new_gap: bool,
    unarchived_height: Option<Height>,
    is_archive_unavailable: bool,
    epoch_search_limit: IntervalLimit,
    ack_at: Micros,
    /// A height that all members are to acknowledge, and since when.
    awaited_height: (Height, Micros),
    /// The latest ack, with the certified height at its creation.
    submitted_ack: Option<(CustodyAck, Height)>,
    scrubbed_at: Option<Micros>,
}

fn run_task(context: &mut Context, task: CustodyTask) {
    context.run_task(Task::Custody(Box::new(task), context.keyring.clone()));
}

impl Custody {
    /// Starts from the snapshot's state `chain`.
    pub fn new(keyring: &Keyring, nonce: &Digest, chain: &ChainState) -> Self {
        // Peers learn the nonce, but not this signature.
        let seed = keyring.signer.sign_digest(&hash_value("spot-check-seed", nonce));
        let last_height = chain.custody.get_partial_heights().map_or(0, |heights| *heights.end());
        let mut custody = Self {
            unchecked_heights: [Duty::LostShare, Duty::Substitute].map(|duty| (duty, last_height)),
            queues: Default::default(),
            absent_heights: RangeInclusiveSet::new(),
            oldest_height: None,
            released_height: 0,
            unannounced_height: 0,
            first_owed_height: 1,
            holds: Holds::default(),
            probes: Probes::default(),
            replacements: chain.custody.get_replacements().clone(),
            queued_copy_heights: [0; 2],
            first_copied_height: 1,
            lost_copy_heights: [0; 2],
            due_height: chain.height,
            next_due_height: 0,
            due_limit: IntervalLimit::default(),
            shortfall: None,
            unavailable_peers: ReplicaSet::default(),
            unheard_peers: ReplicaSet::default(),
            assessment_limit: IntervalLimit::default(),
            holdings_limit: IntervalLimit::default(),
            releases: ReleaseLog::new(chain.height),
            urgent_round_count: 0,
            recent_blocks: RecentBlocks::default(),
            submitted_requests: SubmittedRequests::default(),
            is_full_pinned: false,
            pinned_epochs: PinnedEpochs::default(),
            fetcher: PayloadFetcher::default(),
            spot_checker: SpotChecker::new(hash_value("spot-check-seed", &seed)),
            controls: Vec::new(),
            poll_at: 0,
            survey_at: Some(0),
            is_survey_stale: false,
            has_new_gap: false,
            unarchived_height: None,
            is_archive_unavailable: false,
            epoch_search_limit: IntervalLimit::default(),
            ack_at: 0,
            awaited_height: (0, 0),
            submitted_ack: None,
            scrubbed_at: None,
        };
        custody.follow_state(keyring.own_id, &chain.custody);
        custody
    }

    fn get_queue(&mut self, duty: Duty) -> &mut RepairQueue {
        &mut self.queues[duty as usize]
    }

    pub fn get_recent_blocks(&self) -> &RecentBlocks {
        &self.recent_blocks
    }

    /// Returns the count of blocks in which a payload may be missing, once for each duty.
    pub fn count_backlog(&self) -> u64 {
        self.queues[..Duty::Scrub as usize].iter().map(RepairQueue::count_heights).sum()
    }

    /// Keeps a terminal's request until it executes.
    pub fn add_submitted_request(&mut self, request: &Request) {
        self.submitted_requests.add_request(request);
    }

    /// Queues what the replica lacks of an executed block.
    pub fn add_block(
        &mut self,
        context: &Context,
        state: &CustodyState,
        block: &Arc<Block>,
        batches: Vec<Arc<Batch>>,
    ) {
        let (height, own_id) = (block.header.height, context.keyring.own_id);
        self.follow_state(own_id, state);
        let submitted_requests = self.submitted_requests.take_requests(block, BankId(own_id));
        let list_incomplete = || batches.iter().filter(|batch| !batch.is_full());
        let get_substitutes =
            |batch| self.replacements.get_substitutes(context.get_committee(), height, batch);
        let list_missing = || batches.iter().filter(|batch| !batch.contains_share(own_id));
        let duties = [
            (Duty::NewShare, list_missing().any(|batch| !batch.is_coded())),
            // A quorum has its shards already, and a member that catches up lacks all of its own.
            (Duty::LostShare, list_missing().any(|batch| batch.is_coded())),
            (
                Duty::Substitute,
                list_incomplete().any(|batch| get_substitutes(batch).contains(own_id)),
            ),
            (
                Duty::Party,
                list_incomplete().next().is_some()
                    && (self.is_full_pinned
                        || block.entries.iter().any(|entry| entry.has_party(BankId(own_id)))),
            ),
        ];
        for (duty, _) in duties.into_iter().filter(|&(_, is_due)| is_due) {
            self.get_queue(duty).add_heights(height..=height);
        }
        if batches.iter().any(|batch| batch.header.value.partial.is_some()) {
            self.recent_blocks.add_block(context.now, block.clone(), batches, submitted_requests);
        }
    }

    /// Notes `heights` that a snapshot with `state` has skipped.
    pub fn skip_heights(
        &mut self,
        own_id: ReplicaId,
        state: &CustodyState,
        heights: RangeInclusive<Height>,
    ) {
        self.follow_state(own_id, state);
        self.due_height = *heights.end();
        (self.shortfall, self.is_survey_stale) = (None, true);
        self.absent_heights.insert(heights);
        self.has_new_gap = true;
    }

    /// Follows the upgrade, which has reset every ack in `state`. The own one had `acked_height`, so
    /// the replica acknowledges those blocks again without reading them.
    pub fn resume_after_upgrade(&mut self, state: &CustodyState, acked_height: Height) {
        self.unchecked_heights.iter_mut().for_each(|(_, height)| *height = 0);
        for heights in self.absent_heights.clone().gaps(&(acked_height + 1..=Height::MAX)) {
            self.add_filled_heights(state, heights);
        }
    }

    /// Counts a fetched block as absent until a survey finds it stored, and queues it.
    pub fn add_undurable_height(&mut self, height: Height) {
        self.absent_heights.insert(height..=height);
    }

    /// Queues blocks that have been stored without being executed.
    pub fn add_filled_heights(&mut self, state: &CustodyState, heights: RangeInclusive<Height>) {
        self.absent_heights.remove(heights.clone());
        self.holds.reset_heights(&heights);
        self.unarchived_height = self.unarchived_height.map(|height| height.min(*heights.start()));
        for duty in [Duty::LostShare, Duty::Substitute, Duty::Party] {
            self.queue_partial_heights(state, duty, heights.clone());
        }
        for (duty, last) in Duty::COPIES.into_iter().zip(self.queued_copy_heights) {
            self.queue_partial_heights(state, duty, *heights.start()..=last.min(*heights.end()));
        }
    }

    /// Queues those of `heights` that may have a partially replicated batch.
    fn queue_partial_heights(
        &mut self,
        state: &CustodyState,
        duty: Duty,
        heights: RangeInclusive<Height>,
    ) {
        if let Some((first, last)) = state.get_partial_heights().map(RangeInclusive::into_inner) {
            self.get_queue(duty)
                .add_heights(first.max(*heights.start())..=last.min(*heights.end()));
        }
    }

    /// Queues the heights whose own acks have become void, and those of new replacements.
    fn follow_state(&mut self, own_id: ReplicaId, state: &CustodyState) {
        let ack = state.get_ack(own_id);
        let acked_heights = [ack.named_height, ack.substitute_height];
        for ((duty, height), acked_height) in self.unchecked_heights.iter_mut().zip(acked_heights) {
            self.queues[*duty as usize].add_heights(acked_height + 1..=*height);
            *height = acked_height.min(*height);
        }
        if self.replacements == *state.get_replacements() {
            return;
        }
        let previous = std::mem::replace(&mut self.replacements, state.get_replacements().clone());
        if let Some((first, heights)) =
            self.replacements.find_first_addition(&previous).zip(state.get_partial_heights())
        {
            self.get_queue(Duty::Substitute).add_heights(first..=*heights.end());
        }
    }

    /// Fetches the remittances that a query's answer lacks, and then replies.
    pub fn complete_receipts(
        &mut self,
        context: &mut Context,
        mut receipts: Box<IncompleteReceipts>,
    ) {
        let (mut own_count, mut total_count) = (0, 0);
        for purpose in self.fetcher.list_tags() {
            if let Purpose::Query(waiting) = purpose {
                own_count += usize::from(waiting.bank == receipts.bank);
                total_count += 1;
            }
        }
        if !has_query_share(own_count, total_count, WAITING_QUERY_CAPACITY) {
            return context.send_reply(receipts.connection, receipts.create_reply(true));
        }
        let missing = receipts.take_missing_payloads();
        self.fetcher.start_fetch(
            context.now,
            Purpose::Query(receipts),
            FetchPolicy::Interactive,
            missing,
        );
        self.poll_at = 0;
    }

    pub fn get_deadline(&self, certified_height: Height) -> Option<Micros> {
        let rounds = self.queues.iter().filter_map(|queue| queue.get_deadline(certified_height));
        let deadline = rounds.chain(self.fetcher.list_tags().next().map(|_| 0)).min();
        deadline.map(|deadline| deadline.max(self.poll_at))
    }

    /// Starts the work that is due, and returns the records to order in the own lane.
    pub fn poll(
        &mut self,
        context: &mut Context,
        chain: &ChainState,
        certified_height: Height,
        is_fill_stalled: bool,
    ) -> Vec<Control> {
        let now = context.now;
        if now >= self.poll_at {
            self.poll_at = now + POLL_INTERVAL;
            self.submitted_requests.expire_requests(now);
            self.recent_blocks.expire_blocks(now);
            for fetch in self.fetcher.advance_fetches(context) {
                self.finish_fetch(context, &chain.custody, fetch);
            }
            if let Some(partial_heights) = chain.custody.get_partial_heights() {
                self.start_jobs(context, chain, partial_heights, certified_height);
            }
            if self.shortfall.is_none() || self.assessment_limit.try_pass(now, ASSESSMENT_INTERVAL)
            {
                self.queue_copies(context, &chain.custody, certified_height);
                self.assess_shortfall(context, &chain.custody, certified_height, is_fill_stalled);
            }
            self.start_survey(context, chain, certified_height);
        }
        std::mem::take(&mut self.controls)
    }

    fn start_jobs(
        &mut self,
        context: &mut Context,
        chain: &ChainState,
        partial_heights: RangeInclusive<Height>,
        certified_height: Height,
    ) {
        let (now, state, (first_height, last_height)) =
            (context.now, &chain.custody, partial_heights.into_inner());
        let Some(oldest_height) = self.oldest_height else { return };
        let stored_heights = first_height.max(oldest_height)..=last_height.min(certified_height);
        let pruned_heights = 0..=stored_heights.start() - 1;
        self.queues.iter_mut().for_each(|queue| queue.remove_heights(pruned_heights.clone()));
        self.probes.abandoned_heights.remove(pruned_heights);
        let first_replaced = self.replacements.find_first_addition(&Replacements::default());
        self.get_queue(Duty::Substitute)
            .remove_heights(0..=first_replaced.map_or(last_height, |first| first - 1));
        if let Some(height) =
            self.pinned_epochs.find_resuming_height(&self.absent_heights, oldest_height)
        {
            self.get_queue(Duty::Party).add_heights(height..=height);
        }
        // Repair must not use up the reserve.
        if context.environment.is_disk_full {
            return;
        }
        let is_accused = state.is_accused(context.keyring.own_id);
        let scrub_interval = if is_accused { ACCUSED_SCRUB_INTERVAL } else { SCRUB_INTERVAL };
        if self.get_queue(Duty::Scrub).count_heights() == 0
            && self.scrubbed_at.is_none_or(|time| now >= time + scrub_interval)
        {
            self.scrubbed_at = Some(now);
            self.get_queue(Duty::Scrub).add_heights(stored_heights.clone());
        }
        self.queue_probe(context);
        self.start_rounds(context, state, certified_height);
        if let Some(sample) = self.spot_checker.start_check(context, chain, stored_heights) {
            run_task(context, CustodyTask::Sample(sample));
        }
    }

    fn start_rounds(
        &mut self,
        context: &mut Context,
        state: &CustodyState,
        certified_height: Height,
    ) {
        let is_replaced = state.is_substitute_duty_suspended(context.keyring.own_id);
        let retained_height = state.get_retained_height(context.get_committee());
        let bytes_per_s = context.get_background_rate() as usize;
        // New blocks wait for the running round, and must not leave the holders' memory.
        let round_bytes = MAX_ROUND_BYTES.min(bytes_per_s.div_ceil(2));
        for duty in Duty::ALL {
            // Peers wait only for a limited time for a payee, so it must not wait for its own rate limit.
            let urgent_end = match duty {
                Duty::Party => self.get_queue(duty).find_lowest_round_end(retained_height),
                Duty::AbsentParty => self.get_queue(duty).find_lowest_round_end(Height::MAX),
                _ => None,
            };
            // The other rounds keep a long check of old blocks from delaying the new ones.
            let max_height = urgent_end
                .filter(|_| duty != Duty::Party || self.urgent_round_count.is_multiple_of(2))
                .map_or(certified_height, |end| end.min(certified_height));
            let (max_missing_bytes, max_read_bytes) = match duty {
                Duty::Party if urgent_end.is_some() => (MAX_ROUND_BYTES / 4, MIN_SCAN_BYTES),
                Duty::NewShare | Duty::AbsentParty => (MAX_ROUND_BYTES / 4, MIN_SCAN_BYTES),
                // The current rate fixes the pause after a round, which must not outlast the load.
                Duty::Scrub => (MAX_ROUND_BYTES / 4, MIN_SCAN_BYTES.min(bytes_per_s)),
                // Members that return together would copy each other's shares just before that ends.
                Duty::Substitute if is_replaced => continue,
                _ => (round_bytes, MIN_SCAN_BYTES.max(round_bytes / 2)),
            };
            if let Some(heights) = self.get_queue(duty).start_round(context.now, max_height) {
                if duty == Duty::Party {
                    self.urgent_round_count = urgent_end.map_or(0, |_| self.urgent_round_count + 1);
                }
                let (replacements, recent_blocks) =
                    (self.replacements.clone(), self.recent_blocks.clone());
                let queue = &self.queues[duty as usize];
                let scan = Scan {
                    duty,
                    failed_heights: heights
                        .iter()
                        .copied()
                        .filter(|&height| height < retained_height || queue.has_failed(height))
                        .collect(),
                    copied_heights: self
                        .queued_copy_heights
                        .map(|last| self.first_copied_height..last + 1),
                    heights,
                    max_missing_bytes,
                    max_read_bytes,
                    is_full_pinned: self.is_full_pinned,
                    held_heights: self.holds.list_heights(),
                    pinned_epochs: self.pinned_epochs.clone(),
                    replacements,
                    recent_blocks,
                };
                run_task(context, CustodyTask::Scan(scan));
            }
        }
    }

    /// Returns the own ack if it differs from the ordered one. The batch that carries it is synced
    /// after the blocks up to `certified_height`.
    pub fn create_ack(
        &mut self,
        context: &Context,
        state: &CustodyState,
        certified_height: Height,
    ) -> Option<CustodyAck> {
        let last_height = *self.oldest_height.and(state.get_partial_heights())?.end();
        if context.now < self.ack_at {
            return None;
        }
        // Repeating the retained height keeps it when the members that released it replace their disks.
        let first_required = (state.get_retained_height(context.get_committee()))
            .max(self.released_height)
            .max(self.shortfall.as_ref()?.lost_height + 1);
        let required_heights = first_required..=Height::MAX;
        let first_absent = self.absent_heights.overlapping(&required_heights).next();
        let first_absent = first_absent.map(|run| *run.start().max(required_heights.start()));
        let find_complete_height = |duties: &[Duty]| {
            let queues = duties.iter().map(|&duty| &self.queues[duty as usize]);
            let lowest =
                queues.filter_map(|queue| queue.find_first_height(*required_heights.start()));
            lowest
                .chain(first_absent)
                .fold(last_height.min(certified_height), |limit, height| limit.min(height - 1))
        };
        let ack = CustodyAck {
            oldest_height: first_required.min(last_height + 1),
            named_height: find_complete_height(&[Duty::NewShare, Duty::LostShare]),
            substitute_height: find_complete_height(&[Duty::Substitute]),
            revision: state.get_revision(),
        };
        // During a stall, repeats would queue up in front of complaints.
        let submitted = Some((ack, certified_height));
        let is_repeat = std::mem::replace(&mut self.submitted_ack, submitted) == submitted;
        let is_new = ack != state.get_ack(context.keyring.own_id) && !is_repeat;
        // After a pause all members acknowledge a block at once, so their acks share the next one.
        if is_new {
            self.ack_at = context.now + ACK_INTERVAL;
        }
        is_new.then_some(ack)
    }

    /// Returns whether an ack is so late that ledger time must pass, for a review to replace its member.
    pub fn check_late_acks(&mut self, now: Micros, state: &CustodyState) -> bool {
        if !state.needs_review(self.awaited_height.0) {
            self.awaited_height =
                (state.get_partial_heights().map_or(0, |heights| *heights.end()), now);
        }
        now >= self.awaited_height.1 + REVIEW_INTERVAL
    }

    fn finish_fetch(
        &mut self,
        context: &mut Context,
        state: &CustodyState,
        fetch: FinishedFetch<Purpose>,
    ) {
        let now = context.now;
        match fetch.tag {
            Purpose::Repair(Duty::Probe) => {
                self.probes.fetched_count = fetch.payloads.len();
                run_task(context, CustodyTask::Store(Duty::Probe, fetch.payloads, Vec::new()));
            }
            Purpose::Repair(duty) => {
                let retained_height = state.get_retained_height(context.get_committee());
                let fault_bound = context.get_committee().get_fault_bound();
                let queue = &mut self.queues[duty as usize];
                let mut pruned_heights = Vec::new();
                for (height, undecided_peers) in fetch.failures {
                    let awaited_peers = undecided_peers.unite(fetch.incomplete_peers);
                    // Only a retry asks for single requests, and peers may not have a new block yet.
                    let is_conclusive = queue.has_failed(height) && height <= self.due_height;
                    if is_conclusive && awaited_peers.is_empty() && height < retained_height {
                        tracing::debug!(height, ?duty, "all peers have pruned a missing payload");
                        if let Some(mode) = Duty::COPIES.iter().position(|&copy| copy == duty) {
                            self.lost_copy_heights[mode] = self.lost_copy_heights[mode].max(height);
                        }
                        if duty != Duty::AbsentParty {
                            self.probes.abandoned_heights.insert(height..=height);
                        }
                        pruned_heights.extend((duty == Duty::Party).then_some(height));
                        continue;
                    }
                    let is_denied = is_conclusive && undecided_peers.get_count() <= fault_bound;
                    if duty == Duty::AbsentParty
                        && is_denied
                        && undecided_peers
                            .list_members()
                            .all(|id| is_unresponsive(context, now, id))
                    {
                        continue;
                    }
                    queue.record_failure(now, height);
                    // The next scan may find the rest, or assemble a share.
                    if fetch.payloads.iter().any(|payload| payload.height == height) {
                        queue.add_heights(height..=height);
                    }
                    // A source that delivers a part of each round is only rate-limited.
                    if is_denied && duty != Duty::AbsentParty && fetch.payloads.is_empty() {
                        queue.record_denial(height, Denial { undecided_peers, awaited_peers });
                    }
                }
                run_task(context, CustodyTask::Store(duty, fetch.payloads, pruned_heights));
            }
            Purpose::Query(receipts) => {
                // Of this many peers that have not denied having a payload, a correct one may have it.
                let threshold =
                    context.get_committee().get_threshold(wulan_types::Threshold::CorrectRecipient);
                let is_busy = fetch.has_timed_out
                    || fetch.failures.values().any(|peers| peers.get_count() >= threshold);
                run_task(
                    context,
                    CustodyTask::Answer { receipts, fetched: fetch.payloads, is_busy },
                );
            }
            Purpose::SpotCheck(holder) => {
                if self.spot_checker.finish_check(now, holder, fetch.payloads.is_empty()) {
                    tracing::warn!(
                        holder,
                        "a member does not serve payloads that it has acknowledged"
                    );
                    self.controls.push(Control::CustodyAccusation { holder });
                }
            }
        }
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context,
        state: &CustodyState,
        result: CustodyResult,
    ) {
        let now = context.now;
        match result {
            CustodyResult::Surveyed(result) => self.handle_survey(context, state, result),
            CustodyResult::Scanned(duty, result) => self.handle_scan(context, duty, result),
            CustodyResult::Stored(duty, unstored) => {
                for source in unstored.iter().filter_map(|&(_, invalid_source)| invalid_source) {
                    context.fetches.penalize_peer(now, FetchKind::Payloads, source);
                }
                if duty == Duty::Probe {
                    return self.finish_probe(now, unstored.len());
                }
                for (height, _) in unstored {
                    self.get_queue(duty).defer_height(now, height);
                }
                self.get_queue(duty).finish_round();
            }
            CustodyResult::Answered(connection, reply) => context.send_reply(connection, reply),
            CustodyResult::Sampled(holder, Some(request)) => self.fetcher.start_fetch(
                now,
                Purpose::SpotCheck(holder),
                FetchPolicy::OnlyFrom(holder),
                vec![request],
            ),
            CustodyResult::Sampled(holder, None) => {
                _ = self.spot_checker.finish_check(now, holder, false)
            }
        }
    }

    fn handle_scan(&mut self, context: &Context, duty: Duty, result: ScanResult) {
        let (now, queue) = (context.now, self.get_queue(duty));
        let scan_rate = match duty {
            Duty::NewShare => u64::MAX,
            Duty::Scrub => context.get_background_rate(),
            _ => SCAN_BYTES_PER_S.max(context.get_background_rate()),
        };
        queue.finish_scan(
            &result.unscanned_heights,
            now + result.read_bytes as u64 * SECOND / scan_rate,
        );
        self.has_new_gap |=
            result.absent_heights.iter().any(|height| !self.absent_heights.contains(height));
        self.absent_heights.extend(result.absent_heights.iter().map(|&height| height..=height));
        for heights in self.pinned_epochs.merge_searches(result.pinned_epochs) {
            self.get_queue(Duty::Party).add_heights(heights);
        }
        if duty == Duty::Scrub || result.missing_payloads.is_empty() {
            for (missing_duty, payload) in result.missing_payloads {
                let height = payload.get_height();
                let is_new = missing_duty == Duty::LostShare
                    && self.get_queue(Duty::NewShare).contains_height(height);
                if !is_new && !self.get_queue(missing_duty).contains_height(height) {
                    self.get_queue(missing_duty).add_heights(height..=height);
                }
            }
            return self.get_queue(duty).finish_round();
        }
        if duty == Duty::Probe {
            let heights = result.missing_payloads.iter().map(|(_, payload)| payload.get_height());
            self.probes.abandoned_heights.extend(heights.map(|height| height..=height));
        }
        // A new share is what its owner should have sent, so it adds no load. Pruning waits only
        // a minute for the copies of an absent bank.
        let is_immediate = matches!(duty, Duty::NewShare | Duty::AbsentParty)
            || (duty == Duty::Party && self.urgent_round_count > 0);
        let policy = if is_immediate { FetchPolicy::Immediate } else { FetchPolicy::Background };
        let missing = result.missing_payloads.into_iter().map(|(_, payload)| payload).collect();
        self.fetcher.start_fetch(now, Purpose::Repair(duty), policy, missing);
    }
}
