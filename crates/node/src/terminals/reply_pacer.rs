//! Spreads the receipts of a large block over time. They would otherwise overflow the interface's
//! queue, which is usually 1,000 packets long and also carries the links.

use wulan_types::{MILLISECOND, Micros, SECOND};

const MAX_BURST_COUNT: u64 = 512;
const MIN_REPLIES_PER_S: u64 = 10_000;
/// A host that has received datagrams at some rate can send them at a small multiple of it.
const REQUEST_RATE_FACTOR: u64 = 2;
const SAMPLE_INTERVAL: Micros = 100 * MILLISECOND;
/// The replies follow their requests by up to seconds, so a peak's rate fades in this time.
const DECAY_DURATION: Micros = 4 * SECOND;

pub(super) struct ReplyPacer {
    min_replies_per_s: u64,
    replies_per_s: u64,
    /// When the replies so far have been paid for.
    paid_at: Micros,
    sampled_at: Micros,
    request_count: u64,
}

impl ReplyPacer {
    pub fn new(max_packets_per_s: u32) -> Self {
        // Half of the port's packets are replies, so this is 1.5 times their mean rate.
        let replies_per_s = (u64::from(max_packets_per_s) * 3 / 4).max(MIN_REPLIES_PER_S);
        Self {
            min_replies_per_s: replies_per_s,
            replies_per_s,
            paid_at: 0,
            sampled_at: 0,
            request_count: 0,
        }
    }

    /// Counts an authentic request. Terminals that no redirect reaches raise the rate with theirs.
    pub fn record_request(&mut self, now: Micros) {
        self.request_count += 1;
        let elapsed = now.saturating_sub(self.sampled_at);
        if elapsed >= SAMPLE_INTERVAL {
            let requests_per_s = std::mem::take(&mut self.request_count) * SECOND / elapsed;
            let faded =
                self.replies_per_s * DECAY_DURATION.saturating_sub(elapsed) / DECAY_DURATION;
            self.replies_per_s =
                faded.max(REQUEST_RATE_FACTOR * requests_per_s).max(self.min_replies_per_s);
            self.sampled_at = now;
        }
    }

    /// Returns how many replies may be sent at `now`.
    pub fn count_allowed_replies(&self, now: Micros) -> usize {
        let debt = (self.paid_at.saturating_sub(now) * self.replies_per_s).div_ceil(SECOND);
        MAX_BURST_COUNT.saturating_sub(debt) as usize
    }

    pub fn charge_replies(&mut self, now: Micros, reply_count: usize) {
        self.paid_at = self.paid_at.max(now) + reply_count as u64 * SECOND / self.replies_per_s;
    }
}

#[test]
fn rate_of_replies_follows_the_requests_above_the_configured_one() {
    let (mut pacer, mut now) = (ReplyPacer::new(64_000), 0);
    let mut count_replies_per_s = |requests_per_ms| {
        let mut reply_count = 0;
        for _ in 0..1_000 {
            now += MILLISECOND;
            (0..requests_per_ms).for_each(|_| pacer.record_request(now));
            let allowed_count = pacer.count_allowed_replies(now);
            pacer.charge_replies(now, allowed_count);
            reply_count += allowed_count;
        }
        reply_count / 1_000
    };
    let rates = [10, 10, 100, 100, 1, 1, 1, 1, 1, 1, 1, 1].map(&mut count_replies_per_s);
    assert!((47..=48).contains(&rates[1]) && (198..=202).contains(&rates[3]), "{rates:?}");
    assert!(rates[4] > 150 && (47..=48).contains(&rates[11]), "{rates:?}");
}
