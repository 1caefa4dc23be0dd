//! Divides `served_bytes_per_s` among the members that read. Each pays for a request with the wait
//! before its own next one, so none delays another.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use wulan_types::ReplicaId;

/// What a request counts at least, since an S3 service charges for each.
const MIN_REQUEST_COST_BYTES: u64 = 16 << 10;
/// A request that its sender has abandoned counts too, since it holds a thread and a descriptor.
const MAX_REQUESTS_PER_MEMBER: usize = 4;
/// The sender would time out before a later turn.
const MAX_DELAY: Duration = Duration::from_secs(15);

struct Share {
    next_turn: Instant,
    request_count: usize,
}

pub(super) struct RateShares {
    bytes_per_s: u64,
    shares: Mutex<BTreeMap<ReplicaId, Share>>,
}

/// Counts as a request of its member until it is dropped.
pub(super) struct Turn<'a> {
    shares: &'a RateShares,
    member: ReplicaId,
    pub delay: Duration,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.shares.shares.lock().entry(self.member).and_modify(|share| share.request_count -= 1);
    }
}

impl RateShares {
    pub fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, shares: Mutex::default() }
    }

    /// A refusal costs `member` nothing.
    pub fn reserve_turn(
        &self,
        member: ReplicaId,
        byte_count: u64,
        now: Instant,
    ) -> io::Result<Turn<'_>> {
        let mut shares = self.shares.lock();
        shares.retain(|_, share| share.request_count > 0 || share.next_turn > now);
        let member_count = shares.len() + usize::from(!shares.contains_key(&member));
        let share = shares.entry(member).or_insert(Share { next_turn: now, request_count: 0 });
        let delay = share.next_turn.saturating_duration_since(now);
        if share.request_count >= MAX_REQUESTS_PER_MEMBER || delay > MAX_DELAY {
            return Err(io::Error::other(
                "the member has exceeded its share of served_bytes_per_s",
            ));
        }
        let cost_bytes = byte_count.max(MIN_REQUEST_COST_BYTES) * member_count as u64;
        let cost = Duration::from_secs_f64(cost_bytes as f64 / self.bytes_per_s as f64);
        (share.next_turn, share.request_count) = (now + delay + cost, share.request_count + 1);
        Ok(Turn { shares: self, member, delay })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const READ_BYTES: u64 = 4 << 20;

    #[test]
    fn abandoned_reads_are_bounded_and_delay_no_other_member() {
        let (shares, now) = (RateShares::new(25_000_000), Instant::now());
        let turns = (0..1_500).filter_map(|_| shares.reserve_turn(0, READ_BYTES, now).ok());
        let turns = Vec::from_iter(turns);
        assert_eq!(turns.len(), MAX_REQUESTS_PER_MEMBER);
        assert_eq!(shares.reserve_turn(1, READ_BYTES, now).unwrap().delay, Duration::ZERO);
        drop(turns);
        let later = now + Duration::from_secs(1);
        assert_eq!(shares.reserve_turn(0, READ_BYTES, later).unwrap().delay, Duration::ZERO);
    }

    #[test]
    fn members_together_read_at_the_configured_rate() {
        let (shares, started_at) = (RateShares::new(READ_BYTES), Instant::now());
        let mut request_times = [started_at; 5];
        for _ in 0..100 {
            for (member, time) in (0..).zip(&mut request_times) {
                *time += shares.reserve_turn(member, READ_BYTES, *time).unwrap().delay;
            }
        }
        let durations_s = request_times.map(|time| (time - started_at).as_secs());
        assert!(durations_s.iter().all(|time_s| (490..=500).contains(time_s)), "{durations_s:?}");
    }
}
