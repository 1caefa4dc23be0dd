//! Learns what each protocol adds to its replayed latency.
//!
//! The *error* of an epoch is the terminals' wait minus the replayed latency. An error that lasts
//! becomes the *residual* of the running protocol. If another protocol then shows that error too,
//! it is *common*, and enters no score. Otherwise the first runs once more, since the cause may
//! have ended by itself. Its residual holds if the error returns.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Micros, ProtocolKind, ReplicaId, SECOND};

use crate::hysteresis::Backoff;
use crate::network::Network;

/// An error lasts once this many consecutive samples have it.
const WINDOW_LENGTH: usize = 3;
/// A smaller share of the wait is within the replay's accuracy.
const SIGNIFICANT_PERCENT: i64 = 15;
const LIFETIME_US: Micros = 256 * SECOND;
/// For a residual that no other protocol's sample has confirmed.
const UNCONFIRMED_LIFETIME_US: Micros = 8 * SECOND;
/// Faulty members can choose each epoch's load. Each request a second explains this much of a
/// difference between two protocols, so they can neither frame one nor hide a slow one for free.
const MAX_LOAD_COST_US: i64 = 2;
/// The common error loses this fraction with each sample, so that a wrong comparison is repeated.
const COMMON_DECAY_DIVISOR: i64 = 1_024;
const FIRST_SUSPENSION_US: Micros = SECOND;
const MAX_CONTEXT_COUNT: usize = 8;

/// What an error is charged to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Subject {
    Protocol(ProtocolKind),
    Leader(ReplicaId),
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Sample {
    pub subject: Subject,
    pub error_us: i64,
    pub wait_us: i64,
    pub requests_per_s: u32,
    /// A residual from this sample applies from this load on.
    pub min_requests_per_s: u32,
    /// Whether this sample alone shows a lasting error.
    pub is_conclusive: bool,
    /// Whether no other protocol can avoid the error.
    pub is_common: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Evidence {
    /// Only the subject has run.
    Measured,
    /// The next protocol lacked the error. The residual is void until the subject shows it again.
    Compared,
    Confirmed,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Residual {
    value_us: i64,
    evidence: Evidence,
    min_requests_per_s: u32,
    expires_at: Micros,
}

/// What was learned on one network.
#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
struct Context {
    network: Network,
    residuals: BTreeMap<Subject, Residual>,
    stalls: Backoff,
}

#[derive(Debug, Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Residuals {
    context: Context,
    /// The most recently used first.
    other_contexts: VecDeque<Context>,
    /// The latest samples of the running subject, the newest first.
    window: VecDeque<Sample>,
    common_us: i64,
    now: Micros,
}

impl Residuals {
    pub fn select_context(&mut self, network: Network, now: Micros) {
        self.now = now;
        if !self.context.network.is_similar(&network) {
            let index = self.other_contexts.iter().position(|own| own.network.is_similar(&network));
            let context = (index.and_then(|index| self.other_contexts.remove(index)))
                .unwrap_or(Context { network, ..Context::default() });
            self.other_contexts.push_front(std::mem::replace(&mut self.context, context));
            self.other_contexts.truncate(MAX_CONTEXT_COUNT - 1);
            self.window.clear();
        }
        self.context.residuals.retain(|_, residual| now < residual.expires_at);
    }

    pub fn get_residual(&self, subject: Subject, requests_per_s: u32) -> i64 {
        (self.context.residuals.get(&subject))
            .filter(|own| own.evidence != Evidence::Compared)
            .filter(|own| requests_per_s >= own.min_requests_per_s)
            .map_or(0, |own| own.value_us)
    }

    /// Records that the rounds of `leaderless` have stalled, and returns for how long that counts.
    pub fn record_stall(&mut self) -> Micros {
        self.context.stalls.start_next(self.now, FIRST_SUSPENSION_US)
    }

    pub fn has_recent_stall(&self) -> bool {
        self.context.stalls.is_active(self.now)
    }

    pub fn record_sample(&mut self, sample: Sample) {
        if self.window.front().is_some_and(|previous| previous.subject != sample.subject) {
            self.compare_with_window(sample);
            self.window.clear();
        } else {
            self.common_us -= self.common_us / COMMON_DECAY_DIVISOR;
            self.common_us = self.common_us.min(sample.error_us);
        }
        if sample.is_common {
            self.common_us = sample.error_us;
        }
        self.window.truncate(if sample.is_conclusive { 0 } else { WINDOW_LENGTH - 1 });
        self.window.push_front(sample);
        self.update_residual(sample);
    }

    /// Returns the least error in the window.
    fn find_lasting_error(&self) -> i64 {
        self.window.iter().map(|sample| sample.error_us).min().unwrap_or(0)
    }

    /// Makes common the part of the window's error that `next`, of another subject, has too.
    fn compare_with_window(&mut self, next: Sample) {
        let compute_difference = |own: &Sample| {
            let added_per_s = (own.requests_per_s / 8 * 7).saturating_sub(next.requests_per_s);
            own.error_us - next.error_us - MAX_LOAD_COST_US * i64::from(added_per_s)
        };
        let difference_us = self.window.iter().map(compute_difference).min().unwrap_or(0);
        let (previous, lasting_us) = (self.window[0], self.find_lasting_error());
        let Some(residual) = self.context.residuals.get_mut(&previous.subject) else { return };
        self.common_us = lasting_us - difference_us.clamp(0, lasting_us);
        if 200 * difference_us < SIGNIFICANT_PERCENT * previous.wait_us {
            self.context.residuals.remove(&previous.subject);
        } else if residual.evidence == Evidence::Measured {
            residual.expires_at = self.now.saturating_add(LIFETIME_US);
            residual.evidence =
                if previous.is_conclusive { Evidence::Confirmed } else { Evidence::Compared };
        }
    }

    fn update_residual(&mut self, sample: Sample) {
        let previous = self.context.residuals.remove(&sample.subject);
        let is_repeated = previous.is_some_and(|own| own.evidence != Evidence::Measured);
        // A backlog that drains is left over from earlier trouble.
        let is_lasting = (self.window.get(WINDOW_LENGTH - 1))
            .is_some_and(|oldest| 4 * sample.error_us >= 3 * oldest.error_us);
        let value_us = self.find_lasting_error() - self.common_us;
        let residual = if (is_lasting || is_repeated || sample.is_conclusive)
            && 100 * value_us * (1 + i64::from(is_repeated)) > SIGNIFICANT_PERCENT * sample.wait_us
        {
            let (evidence, lifetime_us) = match is_repeated {
                true => (Evidence::Confirmed, LIFETIME_US),
                false => (Evidence::Measured, UNCONFIRMED_LIFETIME_US),
            };
            // A load that returns with the subject must not bring it back a third time.
            let was_confirmed = previous.is_some_and(|own| own.evidence == Evidence::Confirmed);
            let min_requests_per_s = if was_confirmed { 0 } else { sample.min_requests_per_s };
            let expires_at = self.now.saturating_add(lifetime_us);
            Some(Residual { value_us, evidence, min_requests_per_s, expires_at })
        } else {
            previous.filter(|own| sample.requests_per_s < own.min_requests_per_s)
        };
        self.context.residuals.extend(residual.map(|residual| (sample.subject, residual)));
    }
}
