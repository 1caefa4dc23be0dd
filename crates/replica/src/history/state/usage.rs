//! Counts the retained bytes by lane and by bank, so that a flood fills no disk and stops only itself.
//!
//! A bank or a lane may use a multiple of what remains of the quota. The largest user is therefore
//! refused first, and always leaves space for the smaller ones.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{BankId, Height, ReplicaId, get_fault_bound};

/// A single user can take four fifths of the quota.
const FREE_SPACE_FACTOR: u64 = 4;
/// Beyond this count, the two smallest neighbours merge.
const MAX_PERIOD_COUNT: usize = 24;
/// Stands for a lane in `lane_bytes`, and holds what all lanes have carried above their limits.
const EXCESS_LANE: ReplicaId = ReplicaId::MAX;

/// The usage of some consecutive segments. It counts until the watermark has passed them all.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct UsagePeriod {
    last_height: Height,
    lane_bytes: BTreeMap<ReplicaId, u64>,
    /// What the owner of each lane has reported.
    bank_bytes: BTreeMap<(BankId, ReplicaId), u64>,
}

fn add_bytes<K: Ord>(counts: &mut BTreeMap<K, u64>, key: K, byte_count: u64) {
    let count = counts.entry(key).or_default();
    *count = count.saturating_add(byte_count);
}

impl UsagePeriod {
    fn count_bytes(&self) -> u64 {
        self.lane_bytes.values().sum()
    }

    /// Returns `bank_bytes`, scaled down where an owner reports more than its lane has carried.
    fn list_plausible_reports(&self) -> Vec<((BankId, ReplicaId), u64)> {
        let mut reported_bytes = BTreeMap::<ReplicaId, u128>::new();
        for (&(_, lane), &count) in &self.bank_bytes {
            *reported_bytes.entry(lane).or_default() += u128::from(count);
        }
        let scale_report = |(&(bank, lane), &count)| {
            let lane_bytes = u128::from(self.lane_bytes.get(&lane).copied().unwrap_or(0));
            let divisor = reported_bytes[&lane].max(lane_bytes).max(1);
            ((bank, lane), (u128::from(count) * lane_bytes / divisor) as u64)
        };
        self.bank_bytes.iter().map(scale_report).collect()
    }

    fn add_period(&mut self, later: &Self) {
        self.last_height = later.last_height;
        later
            .lane_bytes
            .iter()
            .for_each(|(&key, &count)| add_bytes(&mut self.lane_bytes, key, count));
        later
            .bank_bytes
            .iter()
            .for_each(|(&key, &count)| add_bytes(&mut self.bank_bytes, key, count));
    }
}

/// What remains of the quota.
pub(super) struct FreeSpace {
    bytes: u64,
    bytes_without_excess: u64,
}

impl FreeSpace {
    /// Returns the most that one bank or lane may use. The excess of lanes lowers it, so that correct
    /// ones keep to the quota together, but to no less than a quarter, so that a faulty one stops no other.
    pub fn get_limit(&self) -> u64 {
        (FREE_SPACE_FACTOR * self.bytes).max(self.bytes_without_excess)
    }
}

/// The last period is open.
#[derive(Clone, Default)]
pub(super) struct Usage(pub VecDeque<Arc<UsagePeriod>>);

impl Usage {
    fn get_open_period(&mut self) -> &mut UsagePeriod {
        if self.0.is_empty() {
            self.start_period();
        }
        Arc::make_mut(self.0.back_mut().expect("a period was just added"))
    }

    pub fn add_lane_bytes(&mut self, height: Height, lane: ReplicaId, byte_count: u64) {
        let period = self.get_open_period();
        period.last_height = height;
        add_bytes(&mut period.lane_bytes, lane, byte_count);
    }

    /// Returns the bytes that take `lane` above the limit of `space`.
    pub fn count_headroom(&self, lane: ReplicaId, space: &FreeSpace) -> u64 {
        // Each byte also lowers the limit, by its factor.
        let lane_bytes = self.count_lane_bytes(lane);
        let count_bytes = |factor: u64, free_bytes: u64| {
            (factor * free_bytes).checked_sub(lane_bytes).map_or(0, |gap| gap / (factor + 1) + 1)
        };
        count_bytes(FREE_SPACE_FACTOR, space.bytes).max(count_bytes(1, space.bytes_without_excess))
    }

    /// Adds `byte_count` to `lane` until it is above the limit of `space`, and the rest to no lane.
    pub fn add_limited_bytes(
        &mut self,
        height: Height,
        lane: ReplicaId,
        byte_count: u64,
        space: &mut FreeSpace,
    ) {
        let charged_bytes = byte_count.min(self.count_headroom(lane, space));
        space.bytes = space.bytes.saturating_sub(byte_count);
        space.bytes_without_excess = space.bytes_without_excess.saturating_sub(charged_bytes);
        self.add_lane_bytes(height, lane, charged_bytes);
        self.add_lane_bytes(height, EXCESS_LANE, byte_count - charged_bytes);
    }

    pub fn add_bank_bytes(&mut self, lane: ReplicaId, bank: BankId, byte_count: u64) {
        add_bytes(&mut self.get_open_period().bank_bytes, (bank, lane), byte_count);
    }

    pub fn start_period(&mut self) {
        let count_pair =
            |&index: &usize| self.0[index - 1].count_bytes() + self.0[index].count_bytes();
        if self.0.len() >= MAX_PERIOD_COUNT
            && let Some(index) = (1..self.0.len()).min_by_key(count_pair)
            && let Some(later) = self.0.remove(index)
        {
            Arc::make_mut(&mut self.0[index - 1]).add_period(&later);
        }
        self.0.push_back(Arc::default());
    }

    pub fn remove_periods_below(&mut self, height: Height) {
        while self.0.pop_front_if(|period| period.last_height < height).is_some() {}
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.iter().map(|period| period.count_bytes()).sum()
    }

    pub fn count_lane_bytes(&self, lane: ReplicaId) -> u64 {
        self.0.iter().filter_map(|period| period.lane_bytes.get(&lane)).sum()
    }

    pub fn compute_free_space(&self, quota_bytes: u64) -> FreeSpace {
        let used_bytes = self.count_bytes();
        let charged_bytes = used_bytes - self.count_lane_bytes(EXCESS_LANE);
        FreeSpace {
            bytes: quota_bytes.saturating_sub(used_bytes),
            bytes_without_excess: quota_bytes.saturating_sub(charged_bytes),
        }
    }

    /// Lists the banks that the member `own_id` refuses under `limit`.
    ///
    /// The f largest reports of other lanes may be lies. A bank that exceeds `limit` only with
    /// them keeps this lane's equal share of the free space.
    pub fn list_banks_above(
        &self,
        limit: u64,
        own_id: ReplicaId,
        lane_count: usize,
    ) -> BTreeSet<BankId> {
        let mut total = UsagePeriod::default();
        self.0.iter().for_each(|period| total.add_period(period));
        let reports = total.list_plausible_reports();
        let lane_share = limit / FREE_SPACE_FACTOR / lane_count as u64;
        let banks = reports.chunk_by(|left, right| left.0.0 == right.0.0).filter(|reports| {
            let mut counts: Vec<_> =
                reports.iter().map(|&((_, lane), count)| (lane != own_id, count)).collect();
            counts.sort_unstable();
            let sum_counts = |counts: &[(bool, u64)]| counts.iter().map(|own| own.1).sum::<u64>();
            let reported_bytes = sum_counts(&counts);
            let own_bytes = if counts[0].0 { 0 } else { counts[0].1 };
            for _ in 0..get_fault_bound(lane_count) {
                counts.pop_if(|(is_foreign, _)| *is_foreign);
            }
            sum_counts(&counts) > limit || (reported_bytes > limit && own_bytes > lane_share)
        });
        banks.map(|reports| reports[0].0.0).collect()
    }
}
