//! Divides what the own terminals leave of the lane among the senders of forwards, max-min fairly.
//!
//! A sender *holds* the weight of its admitted forwards until they execute. The *grant* is the most
//! that any one sender may hold. See `journal/forward-grants.md`.

use std::collections::VecDeque;

use wulan_types::{MILLISECOND, Micros, RateLimiter, ReplicaId, Request, SECOND};

use crate::config::{compute_request_memory, compute_request_weight};
use crate::context::Context;
use crate::rate::RateMeter;

/// A receiver verifies for one sender at most its lane's rate divided by this.
const QUOTA_DIVISOR: u64 = 2;
const QUOTA_BURST: Micros = 400 * MILLISECOND;
pub const EXCESS_TIME_CONSTANT: Micros = 250 * MILLISECOND;
/// A sender may exceed the grant by the grant divided by this, since it knows only an earlier one.
const TOLERANCE_DIVISOR: usize = 8;
const PEAK_TIME_CONSTANT: Micros = 1_550 * MILLISECOND;
/// A forward whose verification has no result after this long was dropped by the driver.
const VERIFICATION_TIMEOUT: Micros = SECOND;

/// Limits the rate of one sender's forwards to one lane. Both keep it, so that few are declined.
#[derive(Clone)]
pub struct ForwardQuota(RateLimiter);

impl Default for ForwardQuota {
    fn default() -> Self {
        Self(RateLimiter::new(QUOTA_BURST))
    }
}

impl ForwardQuota {
    pub fn is_ready(&self, now: Micros) -> bool {
        self.0.is_ready(now)
    }

    /// Charges `requests` and returns true if the quota is ready.
    pub fn admit_requests(&mut self, context: &Context, requests: &[Request]) -> bool {
        let cost = context.limits.compute_requests_cost(requests).saturating_mul(QUOTA_DIVISOR);
        self.0.admit_cost(context.now, cost)
    }
}

#[derive(Clone)]
struct SenderAccount {
    held_weight: usize,
    /// The admission time and the weight of each forward that is being verified.
    verifications: VecDeque<(Micros, usize)>,
    /// What it has recently sent beyond the grant. That counts as held, so ignoring the grant loses.
    excess_weight: RateMeter<EXCESS_TIME_CONSTANT>,
    quota: ForwardQuota,
}

struct QueuedForward {
    sender: ReplicaId,
    weight: usize,
    memory_bytes: usize,
    /// The number of requests that the lane has taken, up to the forward's last.
    request_count: u64,
}

pub struct ForwardGrants {
    accounts: Vec<SenderAccount>,
    /// The verified forwards in the lane and its queue, oldest first.
    forwards: VecDeque<QueuedForward>,
    queued_weight: usize,
    queued_memory: usize,
    peak_memory: usize,
    expired_at: Micros,
}

/// Returns the level at which `holdings`, each capped at it, add up to `capacity`, if the largest
/// one grows to that level.
fn compute_fair_level(capacity: usize, mut holdings: Vec<usize>) -> usize {
    holdings.sort_unstable();
    let (mut remaining, mut sender_count) = (capacity, holdings.len().max(1));
    for holding in holdings {
        if sender_count == 1 || holding >= remaining / sender_count {
            break;
        }
        remaining -= holding;
        sender_count -= 1;
    }
    remaining / sender_count
}

impl ForwardGrants {
    pub fn new(replica_count: usize) -> Self {
        let account = SenderAccount {
            held_weight: 0,
            verifications: VecDeque::new(),
            excess_weight: RateMeter::default(),
            quota: ForwardQuota::default(),
        };
        let accounts = vec![account; replica_count];
        Self {
            accounts,
            forwards: VecDeque::new(),
            queued_weight: 0,
            queued_memory: 0,
            peak_memory: 0,
            expired_at: 0,
        }
    }

    /// Returns the recent peak of the forwards' memory size in the lane and its queue. The own
    /// requests that they have delayed are still pending after them.
    pub fn get_peak_memory(&self) -> usize {
        self.peak_memory.max(self.queued_memory)
    }

    /// Returns the grant of a lane with `free_bytes`, which is negative if the lane is overfull.
    pub fn compute_grant(&self, free_bytes: isize) -> usize {
        let holdings = self.accounts.iter().map(|account| account.held_weight);
        let capacity = self.queued_weight.saturating_add_signed(free_bytes);
        compute_fair_level(capacity, holdings.filter(|&weight| weight > 0).collect())
    }

    /// Charges a forward to `sender`, and returns whether it is within `grant` and the quota.
    pub fn admit_forward(
        &mut self,
        context: &Context,
        grant: usize,
        sender: ReplicaId,
        requests: &[Request],
    ) -> bool {
        let now = context.now;
        let account = &mut self.accounts[usize::from(sender)];
        let weight: usize = requests.iter().map(compute_request_weight).sum();
        // The last request may cross the grant, or a large one would never fit.
        let last_weight = requests.last().map_or(0, compute_request_weight);
        let excess_weight = account.excess_weight.get_total(now) as usize;
        if account.held_weight + excess_weight + weight - last_weight
            >= grant + grant / TOLERANCE_DIVISOR
        {
            account.excess_weight.add_amount(now, weight as u64);
            return false;
        }
        let is_admitted = account.quota.admit_requests(context, requests);
        if is_admitted {
            account.held_weight += weight;
            account.verifications.push_back((now, weight));
        }
        is_admitted
    }

    /// Replaces the oldest verification of `sender` by the `requests` that the lane has taken from it.
    /// With them, the lane has taken `request_count` in all.
    pub fn record_verification(
        &mut self,
        sender: ReplicaId,
        requests: &[Request],
        request_count: u64,
    ) {
        let weight = requests.iter().map(compute_request_weight).sum();
        let memory_bytes = requests.iter().map(compute_request_memory).sum();
        let account = &mut self.accounts[usize::from(sender)];
        account.held_weight -= account.verifications.pop_front().map_or(0, |(_, weight)| weight);
        if !requests.is_empty() {
            account.held_weight += weight;
            self.queued_weight += weight;
            self.queued_memory += memory_bytes;
            self.forwards.push_back(QueuedForward { sender, weight, memory_bytes, request_count });
        }
    }

    /// Releases the forwards among the lane's first `executed_count` requests.
    pub fn record_execution(&mut self, executed_count: u64) {
        while let Some(forward) =
            self.forwards.pop_front_if(|forward| forward.request_count <= executed_count)
        {
            self.accounts[usize::from(forward.sender)].held_weight -= forward.weight;
            self.queued_weight -= forward.weight;
            self.queued_memory -= forward.memory_bytes;
        }
    }

    /// Call it in each maintenance interval.
    pub fn expire_charges(&mut self, now: Micros) {
        // An exhausted replica calls it rarely, and an old peak would keep its lane overfull.
        let elapsed = now - std::mem::replace(&mut self.expired_at, now);
        let peak_memory =
            self.get_peak_memory() as u64 * PEAK_TIME_CONSTANT / (PEAK_TIME_CONSTANT + elapsed);
        self.peak_memory = peak_memory as usize;
        for account in &mut self.accounts {
            // A meter decays exponentially only while it is updated.
            account.excess_weight.add_amount(now, 0);
            while let Some((_, weight)) = (account.verifications)
                .pop_front_if(|(admitted_at, _)| now > *admitted_at + VERIFICATION_TIMEOUT)
            {
                account.held_weight -= weight;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_senders_share_equally_what_small_ones_leave() {
        for (holdings, expected) in [
            (vec![], 100),
            (vec![500], 100),
            (vec![10, 20], 90),
            (vec![90, 10, 60], 45),
            (vec![500, 500, 500, 500], 25),
        ] {
            assert_eq!(compute_fair_level(100, holdings.clone()), expected, "{holdings:?}");
        }
    }
}
