//! The replicated rules that say which history must exist. See `docs/history.md`.
//!
//! Execution cuts the chain into *segments*. The *watermark* is the first height that members must
//! store. It passes a segment that has outlived the retention and that a quorum has archived.

mod segments;
#[cfg(test)]
mod tests;
mod usage;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use rangemap::RangeInclusiveSet;
use wulan_types::{
    BankId, Batch, Block, Chunk, ConsortiumAction, Digest, Height, HeightRange, MAX_BANK_COUNT,
    Micros, Operation, Outcome, ReplicaId, ReplicaSet, RetentionPolicy, Rules, SECOND, Threshold,
    decode, encode, estimate_shard_record_bytes,
};

use self::segments::{SegmentPages, SegmentSummary};
use self::usage::{FreeSpace, Usage};
use crate::ledger_time::MAX_CLOCK_STEP;

const MAX_SEGMENT_BYTES: u64 = 256 << 20;
/// A snapshot closes a segment of this size.
const LARGE_SEGMENT_BYTES: u64 = 32 << 20;
const MAX_SEGMENT_BLOCKS: u64 = 65_536;
/// Members store up to one segment beyond the retention.
const SEGMENTS_PER_RETENTION: u64 = 8;
/// The segments of earlier releases begin at multiples of this height.
const OLD_SEGMENT_BLOCKS: u64 = 256;
/// What a request takes in its block and in the indexes.
const ENTRY_BYTES: usize = 64;
/// More than a correct lane has in flight when it reaches its quota.
const MAX_EXCESS_BYTES: u64 = 256 << 20;
/// What a lane may carry above its quota without [`Rules::limits_lane_excess`].
const EXCESS_BYTES_PER_S: u64 = 256 << 10;

/// Returns what one member stores for `request_count` requests of `full_bytes` in total.
pub(crate) fn estimate_stored_bytes(batch: &Batch, full_bytes: usize, request_count: usize) -> u64 {
    let form_bytes = batch.header.value.get_code().map_or(full_bytes, |code| {
        let request_bytes = full_bytes / request_count.max(1);
        let shard_bytes = estimate_shard_record_bytes(request_bytes, code.get_shard_count());
        request_count * shard_bytes + full_bytes / code.get_shard_count()
    });
    (form_bytes + ENTRY_BYTES * request_count) as u64
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct MemberHistory {
    /// Its archive has every required block from the watermark up to this height.
    archived_height: Height,
    /// Whether it has ever attested. Its host forgets that with the loss of its disk.
    has_archive: bool,
    /// What its lane has carried above its quota, less the permitted rate.
    excess_bytes: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct HistoryState {
    policy: RetentionPolicy,
    excluded_ranges: Vec<HeightRange>,
    /// The heights that were pruned because archives have them. Only a proposal starts a new range.
    archived_ranges: Vec<HeightRange>,
    /// Follows ledger time, except for its jumps.
    age_clock: Micros,
    watermark: Height,
    /// The last height of the segments that have outlived the retention.
    expired_height: Height,
    /// The last block of an earlier release.
    last_old_height: Height,
    closed_height: Height,
    /// The age clock at the first block of the open segment, and that segment's size.
    opened_at: Micros,
    open_bytes: u64,
    members: Vec<MemberHistory>,
    /// Snapshots hold these two in chunks of their own.
    #[borsh(skip)]
    segments: SegmentPages,
    #[borsh(skip)]
    usage: Usage,
}

impl HistoryState {
    /// `last_old_height` is the last block of an earlier release, or 0 in a new cluster.
    pub fn new(member_count: usize, policy: RetentionPolicy, last_old_height: Height) -> Self {
        Self {
            policy,
            excluded_ranges: Vec::new(),
            archived_ranges: Vec::new(),
            age_clock: 0,
            watermark: 1,
            expired_height: 0,
            last_old_height,
            closed_height: last_old_height,
            opened_at: 0,
            open_bytes: 0,
            members: vec![MemberHistory::default(); member_count],
            segments: SegmentPages::default(),
            usage: Usage::default(),
        }
    }

    pub fn get_policy(&self) -> RetentionPolicy {
        self.policy
    }

    pub fn get_watermark(&self) -> Height {
        self.watermark
    }

    pub fn get_expired_height(&self) -> Height {
        self.expired_height
    }

    pub fn get_closed_height(&self) -> Height {
        self.closed_height
    }

    pub fn get_archived_height(&self, member: ReplicaId) -> Height {
        self.members[usize::from(member)].archived_height
    }

    /// Returns the height up to which a quorum has attested to its archives.
    pub fn find_archived_height(&self) -> Height {
        let mut heights: Vec<_> =
            self.members.iter().map(|member| member.archived_height).collect();
        let index = heights.len() - Threshold::Archival.get_size(heights.len());
        *heights.select_nth_unstable(index).1
    }

    pub fn list_excluded_heights(&self) -> RangeInclusiveSet<Height> {
        self.excluded_ranges.iter().map(HeightRange::get_heights).collect()
    }

    /// Returns the heights that no member has to store.
    pub fn list_optional_heights(&self) -> RangeInclusiveSet<Height> {
        let mut heights = self.list_excluded_heights();
        heights.insert(0..=self.watermark - 1);
        heights
    }

    /// Returns whether `member` has ever attested.
    pub fn has_archive(&self, member: ReplicaId) -> bool {
        self.members.get(usize::from(member)).is_some_and(|own| own.has_archive)
    }

    /// Returns those of `heights` that were pruned without the attestation of a quorum.
    pub fn list_waived_heights(
        &self,
        heights: &[RangeInclusive<Height>],
    ) -> RangeInclusiveSet<Height> {
        let mut waived =
            RangeInclusiveSet::from_iter(heights.iter().filter(|run| !run.is_empty()).cloned());
        waived.remove(self.watermark..=Height::MAX);
        for range in self.archived_ranges.iter().chain(&self.excluded_ranges) {
            waived.remove(range.get_heights());
        }
        waived
    }

    /// Returns the pruned heights that the archive of `member` has to store.
    pub fn list_archive_only_heights(&self, member: ReplicaId) -> RangeInclusiveSet<Height> {
        let ranges = self.archived_ranges.iter().filter(|_| self.has_archive(member));
        let mut heights: RangeInclusiveSet<_> = ranges.map(HeightRange::get_heights).collect();
        self.excluded_ranges.iter().for_each(|range| heights.remove(range.get_heights()));
        heights
    }

    /// Returns the first height that every member has to store.
    pub fn find_oldest_height(&self) -> Height {
        self.list_optional_heights()
            .first()
            .map_or(self.watermark, |run| run.end().saturating_add(1))
    }

    /// Returns the heights that need no archive.
    fn list_unarchivable_heights(&self, rules: Rules) -> RangeInclusiveSet<Height> {
        if rules.archives_partial_segments {
            return self.list_optional_heights();
        }
        let ends = self.excluded_ranges.iter().flat_map(|own| [own.first_height, own.last_height]);
        let segments = ends.filter_map(|height| {
            self.list_segments(height).next().map(|own| own.0).filter(|own| own.contains(&height))
        });
        segments.chain(self.list_optional_heights()).collect()
    }

    /// Lists the retained, closed segments that end at or above `height`, each with the digest of
    /// its last header. Those of earlier releases have none.
    pub fn list_segments(
        &self,
        height: Height,
    ) -> impl Iterator<Item = (RangeInclusive<Height>, Option<Digest>)> {
        let height = height.max(self.watermark);
        let old_segments = (height / OLD_SEGMENT_BLOCKS..).map_while(move |index| {
            let last = ((index + 1) * OLD_SEGMENT_BLOCKS - 1).min(self.last_old_height);
            let first = (index * OLD_SEGMENT_BLOCKS).max(1);
            (first.max(height) <= last).then_some((first..=last, None))
        });
        let segments = self.segments.list_segments(height);
        old_segments
            .chain(segments.map(|own| (own.first_height..=own.last_height, Some(own.last_digest))))
    }

    /// Returns an estimate of what each member stores, without the blocks of earlier releases.
    pub fn count_retained_bytes(&self) -> u64 {
        self.usage.count_bytes()
    }

    fn compute_usage_limit(&self) -> Option<u64> {
        self.policy
            .quota_bytes
            .map(|quota_bytes| self.usage.compute_free_space(quota_bytes).get_limit())
    }

    /// Returns whether the owner of `lane` must seal no requests. It also must not while one more
    /// window could close the lane.
    pub fn is_lane_over_quota(&self, lane: ReplicaId) -> bool {
        // An observer has no lane.
        let member = self.members.get(usize::from(lane));
        self.compute_usage_limit().is_some_and(|limit| {
            self.usage.count_lane_bytes(lane) > limit
                || member.is_some_and(|own| own.excess_bytes > MAX_EXCESS_BYTES / 2)
        })
    }

    /// Lists the banks whose requests the member `own_id` refuses.
    pub fn list_refused_banks(&self, own_id: ReplicaId) -> BTreeSet<BankId> {
        let list_banks = |limit| self.usage.list_banks_above(limit, own_id, self.members.len());
        self.compute_usage_limit().map(list_banks).unwrap_or_default()
    }

    pub fn set_archived_height(&mut self, member: ReplicaId, height: Height) {
        let member = &mut self.members[usize::from(member)];
        member.archived_height = height;
        member.has_archive |= height > 0;
    }

    /// Adds what the owner of `lane` reports to have sealed for each bank.
    pub fn add_usage_report(&mut self, lane: ReplicaId, report: &[(BankId, u64)]) {
        for &(bank, byte_count) in report.iter().take(MAX_BANK_COUNT) {
            if usize::from(bank) < MAX_BANK_COUNT && self.policy.quota_bytes.is_some() {
                self.usage.add_bank_bytes(lane, bank, byte_count);
            }
        }
    }

    /// Adds the executed `block` with `digest`, which has advanced ledger time by `time_step`.
    /// Returns the lanes whose owners ignore their quota, each with the least time for its closure.
    pub fn add_block(
        &mut self,
        block: &Block,
        digest: Digest,
        batches: &[Arc<Batch>],
        time_step: Micros,
        rules: Rules,
        bank_count: usize,
    ) -> Vec<(ReplicaId, Micros)> {
        let height = block.header.height;
        // A larger step is an outage or a common error of the clocks, which must expire nothing.
        let age_step = if time_step <= MAX_CLOCK_STEP { time_step } else { 0 };
        self.age_clock += age_step;
        self.apply_proposals(block);
        // Each segment has one committee, and the change's block belongs to both.
        let changes_keys =
            block.decision.get_record().is_some_and(|record| record.input.key_change.is_some());
        if changes_keys && self.closed_height + 1 < height {
            self.close_segment(height - 1, block.header.parent);
        }
        if self.closed_height + 1 == height {
            self.opened_at = self.age_clock;
        }
        let excess_rate = match rules.limits_lane_excess {
            true => wulan_mempool::compute_excess_rate(bank_count),
            false => EXCESS_BYTES_PER_S,
        };
        let violators = self.add_batches(height, batches, excess_rate * age_step / SECOND, rules);
        if changes_keys
            || self.open_bytes >= MAX_SEGMENT_BYTES
            || height - self.closed_height >= MAX_SEGMENT_BLOCKS
            || self.age_clock - self.opened_at >= self.get_segment_duration()
        {
            self.close_segment(height, digest);
        }
        self.expired_height = self.find_expired_height();
        // The block that closes a lane can hold its whole window, and so could each one after a fixed closure.
        let compute_closure = |lane: ReplicaId| {
            let debt_bytes = self.members[usize::from(lane)].excess_bytes - MAX_EXCESS_BYTES;
            let duration = debt_bytes.saturating_mul(SECOND) / excess_rate;
            (lane, if rules.limits_lane_excess { duration } else { 0 })
        };
        violators.list_members().map(compute_closure).collect()
    }

    fn apply_proposals(&mut self, block: &Block) {
        for entry in &block.entries {
            let (Operation::Consortium(request), Outcome::Applied) =
                (&entry.operation, &entry.outcome)
            else {
                continue;
            };
            match &request.proposal.action {
                ConsortiumAction::SetRetention(policy) => {
                    (self.policy, self.expired_height) = (*policy, self.watermark - 1)
                }
                ConsortiumAction::ExcludeHistory(ranges) => {
                    self.excluded_ranges.clone_from(ranges);
                    // An attestation skips the heights that were excluded at its time.
                    self.members.iter_mut().for_each(|member| member.archived_height = 0);
                }
                _ => {}
            }
        }
    }

    fn add_batches(
        &mut self,
        height: Height,
        batches: &[Arc<Batch>],
        permitted_bytes: u64,
        rules: Rules,
    ) -> ReplicaSet {
        let mut space =
            self.policy.quota_bytes.map(|quota_bytes| self.usage.compute_free_space(quota_bytes));
        for (lane, MemberHistory { excess_bytes, .. }) in (0..).zip(&mut self.members) {
            *excess_bytes = excess_bytes.saturating_sub(permitted_bytes);
            // A correct lane overshoots by its window after each pruning. So new space pays for that first.
            if let Some(space) =
                space.as_mut().filter(|_| rules.limits_lane_excess && *excess_bytes > 0)
            {
                let repaid_bytes = self.usage.count_headroom(lane, space).min(*excess_bytes);
                self.usage.add_limited_bytes(height, lane, repaid_bytes, space);
                *excess_bytes -= repaid_bytes;
            }
        }
        let (limit, mut violators) =
            (space.as_ref().map(FreeSpace::get_limit), ReplicaSet::default());
        for batch in batches {
            let lane = batch.id.lane;
            let byte_count =
                estimate_stored_bytes(batch, batch.get_full_length(), batch.requests.len());
            if limit.is_some_and(|limit| self.usage.count_lane_bytes(lane) > limit) {
                let excess_bytes = &mut self.members[usize::from(lane)].excess_bytes;
                *excess_bytes += byte_count;
                if *excess_bytes > MAX_EXCESS_BYTES {
                    violators.insert(lane);
                }
            }
            match space.as_mut().filter(|_| rules.separates_lane_excess) {
                Some(space) => self.usage.add_limited_bytes(height, lane, byte_count, space),
                None => self.usage.add_lane_bytes(height, lane, byte_count),
            }
            self.open_bytes += byte_count;
        }
        violators
    }

    fn get_segment_duration(&self) -> Micros {
        let duration_s =
            self.policy.duration_s.map_or(u64::MAX, |own| own / SEGMENTS_PER_RETENTION);
        duration_s.clamp(1, self.policy.max_segment_duration_s) * SECOND
    }

    /// Closes a large open segment at a snapshot, which would otherwise copy it into fragments.
    pub fn close_large_segment(&mut self, height: Height, digest: Digest) {
        if self.open_bytes >= LARGE_SEGMENT_BYTES {
            self.close_segment(height, digest);
        }
    }

    fn close_segment(&mut self, last_height: Height, last_digest: Digest) {
        let (first_height, closed_at) = (self.closed_height + 1, self.age_clock);
        self.segments.push_segment(SegmentSummary {
            first_height,
            last_height,
            last_digest,
            closed_at,
        });
        (self.closed_height, self.open_bytes) = (last_height, 0);
        self.usage.start_period();
    }

    fn find_expired_height(&self) -> Height {
        let Some(duration_s) = self.policy.duration_s else { return self.expired_height };
        let Some(expiry_time) = self.age_clock.checked_sub(duration_s * SECOND) else {
            let end_height = self.policy.first_retained_old_height.min(self.last_old_height + 1);
            return self.find_boundary(self.expired_height, end_height.saturating_sub(1));
        };
        (self.segments.list_segments(self.expired_height + 1))
            .take_while(|segment| segment.closed_at <= expiry_time)
            .fold(self.expired_height.max(self.last_old_height), |_, segment| segment.last_height)
    }

    /// Returns the last end of a segment up to `max_height`, or else the end `height`.
    fn find_boundary(&self, height: Height, max_height: Height) -> Height {
        let ends = self.list_segments(height + 1).map(|(heights, _)| *heights.end());
        ends.take_while(|&end| end <= max_height).last().unwrap_or(height)
    }

    /// Passes the segments that earlier blocks have made prunable. It precedes a block's header,
    /// which commits to the result.
    pub fn raise_watermark(&mut self, rules: Rules) {
        if self.expired_height < self.watermark {
            return;
        }
        let mut exempt_heights = self.list_unarchivable_heights(rules);
        if self.policy.waives_archives {
            exempt_heights.insert(0..=self.expired_height);
        }
        let unattested_heights =
            self.find_archived_height().min(self.expired_height) + 1..=Height::MAX;
        let first_gap = exempt_heights.gaps(&unattested_heights).next();
        let safe_height = first_gap.map_or(Height::MAX, |gap| gap.start() - 1);
        self.watermark =
            self.find_boundary(self.watermark - 1, safe_height.min(self.expired_height)) + 1;
        let archived_heights: RangeInclusiveSet<_> = (self.archived_ranges.iter())
            .map(HeightRange::get_heights)
            .chain(exempt_heights.gaps(&(0..=self.watermark - 1)))
            .collect();
        self.archived_ranges = archived_heights.into_iter().map(Into::into).collect();
        self.segments.remove_pages_below(self.watermark);
        self.usage.remove_periods_below(self.watermark);
    }

    /// Returns the snapshot chunks of what the encoding of this state omits.
    pub fn encode_pages(&self) -> impl Iterator<Item = Chunk> {
        let counts = encode(&(self.segments.0.len() as u32, self.usage.0.len() as u32));
        let segment_pages = self.segments.0.iter().map(|page| encode(&**page));
        let usage_pages = self.usage.0.iter().map(|period| encode(&**period));
        std::iter::once(counts).chain(segment_pages).chain(usage_pages).map(Chunk::new)
    }

    /// Takes the chunks of [`Self::encode_pages`] from `chunks`.
    pub fn restore_pages(&mut self, chunks: &mut impl Iterator<Item = Chunk>) -> Option<()> {
        let (page_count, period_count): (u32, u32) = decode(&chunks.next()?.bytes).ok()?;
        for _ in 0..page_count {
            self.segments.0.push_back(Arc::new(decode(&chunks.next()?.bytes).ok()?));
        }
        for _ in 0..period_count {
            self.usage.0.push_back(Arc::new(decode(&chunks.next()?.bytes).ok()?));
        }
        Some(())
    }
}
