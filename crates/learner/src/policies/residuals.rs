//! Learns what a protocol or a leader adds to its replayed latency.
//!
//! The *error* of an epoch is the terminals' wait minus the replayed latency. An error that lasts
//! becomes the *residual* of the running subject, and so may cause a switch. The part that the next
//! subject has too is *common*, and enters no score. The rest holds once the first subject has shown it
//! again, since the cause may have ended by itself. An error is not common at loads at which only one
//! protocol has had it.

use std::collections::{BTreeMap, VecDeque};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Micros, ProtocolKind, ReplicaId, Rules, SECOND};

use crate::hysteresis::Backoff;
use crate::network::Network;

/// An error lasts once this many consecutive samples have it.
const WINDOW_LENGTH: usize = 3;
const CONFIRMED_LIFETIME_US: Micros = 256 * SECOND;
const UNCONFIRMED_LIFETIME_US: Micros = 8 * SECOND;
/// A protocol is charged with the common error for this long if it has had it at a load that is this
/// fraction below any other protocol's. Honest loads vary too, so a small difference counts briefly.
const LOAD_DIFFERENCES: [(Micros, u32); 2] = [(32 * SECOND, 16), (CONFIRMED_LIFETIME_US, 3)];
/// Faulty members can choose each epoch's load. Each request a second explains this much of a
/// difference between two subjects, so they can neither frame one nor hide a slow one.
const LOAD_COST_US: i64 = 2;
/// A lower load slows no protocol.
const MIN_SPOILING_RATE: u32 = 1_000;
/// The common error loses this fraction with each sample, so that a wrong comparison is repeated.
const COMMON_DECAY_DIVISOR: i64 = 2_048;
/// The share of the wait by which a compared subject is preferred, until it has run again.
const RETURN_BONUS_PERCENT: i64 = 15;
const FIRST_SUSPENSION_US: Micros = SECOND;
const MAX_CONTEXT_COUNT: usize = 8;

/// What an error is charged to.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) enum Subject {
    Protocol(ProtocolKind),
    Leader(ReplicaId),
    /// A protocol's share of the common error. Its evidence is [`Evidence::Observed`].
    CommonError(ProtocolKind),
}

/// How many samples make an error the subject's residual.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum Attribution {
    /// One, and no comparison.
    Immediate,
    Lasting,
    /// None: the sample counts only in the comparisons of earlier ones.
    Withheld,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Sample {
    pub subject: Subject,
    pub attribution: Attribution,
    pub is_speculative: bool,
    pub error_us: i64,
    /// A smaller excess over the common error is within the replay's accuracy.
    pub tolerance_us: i64,
    pub wait_us: i64,
    pub requests_per_s: u32,
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
enum Evidence {
    /// Only the subject has run. This was its sample with the least error.
    Measured(Sample),
    /// Another subject has run since.
    Compared { bonus_us: i64 },
    /// Once it has expired, one sample renews it.
    Confirmed { min_requests_per_s: u32 },
    /// The peak load of the latest window with an error, and the least mean load of any such
    /// window. They outlast the residual.
    Observed { peak_per_s: u32, mean_per_s: u32 },
}

#[derive(Debug, Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Residual {
    value_us: i64,
    evidence: Evidence,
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
        self.context.residuals.retain(|_, residual| {
            now < residual.expires_at
                || matches!(
                    residual.evidence,
                    Evidence::Confirmed { .. } | Evidence::Observed { .. }
                )
        });
    }

    pub fn get_protocol_residual(&self, protocol: ProtocolKind, requests_per_s: u32) -> i64 {
        self.get_residual(Subject::Protocol(protocol), requests_per_s)
            + self.get_residual(Subject::CommonError(protocol), requests_per_s)
    }

    pub fn get_residual(&self, subject: Subject, requests_per_s: u32) -> i64 {
        let residual = self.context.residuals.get(&subject).filter(|own| self.now < own.expires_at);
        residual.map_or(0, |own| match own.evidence {
            Evidence::Compared { bonus_us } => -bonus_us,
            Evidence::Confirmed { min_requests_per_s } if requests_per_s < min_requests_per_s => 0,
            Evidence::Measured(_) | Evidence::Confirmed { .. } => own.value_us,
            Evidence::Observed { peak_per_s, .. } => {
                let age_us = CONFIRMED_LIFETIME_US.saturating_sub(own.expires_at - self.now);
                let is_charged = requests_per_s >= peak_per_s / 2
                    && self.has_lowest_load(subject, peak_per_s, age_us);
                own.value_us * i64::from(is_charged)
            }
        })
    }

    /// Returns whether others than `subject` have had an error, but all of them only above
    /// `requests_per_s`. Near the capacity, a little more load suffices to cause it.
    fn has_lowest_load(&self, subject: Subject, requests_per_s: u32, age_us: Micros) -> bool {
        let others = self.context.residuals.iter().filter(|(other, _)| **other != subject);
        let loads = others.filter_map(|(_, residual)| match residual.evidence {
            Evidence::Observed { mean_per_s, .. } => Some(mean_per_s),
            _ => None,
        });
        let Some(other_per_s) = loads.min() else { return false };
        LOAD_DIFFERENCES.into_iter().any(|(lifetime_us, divisor)| {
            age_us < lifetime_us
                && other_per_s - other_per_s / divisor > requests_per_s.max(MIN_SPOILING_RATE)
        })
    }

    /// Records that the rounds of `leaderless` have stalled, and returns for how long that counts.
    /// Dropping the late lane suffices once. Faulty members can take turns, so it does not twice.
    pub fn record_stall(&mut self, is_lane_dropped: bool) -> Option<Micros> {
        let suspension_us = self.context.stalls.start_next(self.now, FIRST_SUSPENSION_US);
        if is_lane_dropped && suspension_us == FIRST_SUSPENSION_US {
            self.context.stalls.end_interval(self.now);
        }
        self.has_recent_stall().then_some(suspension_us)
    }

    pub fn has_recent_stall(&self) -> bool {
        self.context.stalls.is_active(self.now)
    }

    pub fn record_sample(&mut self, sample: Sample, rules: Rules) {
        self.window.retain(|own| own.subject == sample.subject);
        self.window.truncate(WINDOW_LENGTH - 1);
        self.window.push_front(sample);
        let samples = self.window.iter().copied();
        let least = samples.clone().min_by_key(|own| own.error_us).unwrap_or(sample);
        let highest_us = samples.map(|own| own.error_us).max().unwrap_or(0);
        self.common_us = (self.common_us - self.common_us / COMMON_DECAY_DIVISOR).min(highest_us);
        self.compare_other_subjects(least, rules);
        self.update_residual(sample, least);
        if rules.discounts_loaded_trials {
            self.record_error_load(least);
        }
    }

    /// Records the lowest load at which the running protocol has had a lasting error.
    fn record_error_load(&mut self, least: Sample) {
        let Subject::Protocol(protocol) = least.subject else { return };
        if self.window.len() < WINDOW_LENGTH {
            return;
        }
        let loads = self.window.iter().map(|own| own.requests_per_s);
        let peak_per_s = loads.clone().max().unwrap_or(0);
        let mut mean_per_s = loads.map(|load| load / WINDOW_LENGTH as u32).sum::<u32>();
        let (residuals, now) = (&mut self.context.residuals, self.now);
        let subject = Subject::CommonError(protocol);
        if self.common_us.max(least.error_us) <= least.tolerance_us {
            // The error has ended. Another protocol's charge runs out, since it may still have it.
            residuals.retain(|_, own| match own.evidence {
                Evidence::Observed { .. } => now < own.expires_at,
                _ => true,
            });
            residuals.entry(subject).and_modify(|own| own.value_us = 0);
        }
        if least.error_us <= least.tolerance_us {
            return;
        }
        if let Some(Evidence::Observed { mean_per_s: earlier_per_s, .. }) =
            residuals.get(&subject).map(|own| own.evidence)
        {
            mean_per_s = mean_per_s.min(earlier_per_s);
        }
        let is_charged =
            least.attribution != Attribution::Withheld && self.common_us > least.tolerance_us;
        let residual = Residual {
            value_us: least.error_us.min(self.common_us) * i64::from(is_charged),
            evidence: Evidence::Observed { peak_per_s, mean_per_s },
            expires_at: now.saturating_add(CONFIRMED_LIFETIME_US),
        };
        residuals.insert(subject, residual);
    }

    /// Splits each other subject's measured error into its residual and the common error. The first
    /// samples after a switch may still include that subject's backlog, so they cannot acquit it.
    fn compare_other_subjects(&mut self, least: Sample, rules: Rules) {
        for residual in self.context.residuals.values_mut() {
            let Evidence::Measured(other) = residual.evidence else { continue };
            let added_per_s = (other.requests_per_s / 8 * 7).saturating_sub(least.requests_per_s);
            let explained_us = least.error_us + LOAD_COST_US * i64::from(added_per_s);
            // One member can slow a speculative subject, and the next one by its load.
            let is_spoiled = !rules.discounts_loaded_trials
                && other.is_speculative
                && least.requests_per_s / 3 * 2 > other.requests_per_s.max(MIN_SPOILING_RATE);
            let value_us = (other.error_us - explained_us * i64::from(!is_spoiled)).max(0);
            if other.subject != least.subject
                && (value_us > other.tolerance_us || self.window.len() == WINDOW_LENGTH)
            {
                self.common_us = other.error_us - value_us;
                let bonus_us = other.wait_us * RETURN_BONUS_PERCENT / 100;
                let expires_at = self.now.saturating_add(CONFIRMED_LIFETIME_US);
                *residual =
                    Residual { value_us, evidence: Evidence::Compared { bonus_us }, expires_at };
            }
        }
    }

    fn update_residual(&mut self, sample: Sample, least: Sample) {
        let previous = self.context.residuals.remove(&sample.subject);
        // A backlog that drains is left over from earlier trouble.
        let is_lasting = (self.window.get(WINDOW_LENGTH - 1))
            .is_some_and(|oldest| 4 * sample.error_us >= 3 * oldest.error_us);
        // A cost does not fall as the load rises.
        let min_requests_per_s = sample.requests_per_s / 2;
        let (error_us, evidence) = match previous.map(|own| (own.value_us, own.evidence)) {
            _ if sample.attribution == Attribution::Immediate => {
                (sample.error_us, Some(Evidence::Confirmed { min_requests_per_s: 0 }))
            }
            Some((value_us, Evidence::Compared { .. })) => (
                least.error_us.min(self.common_us + value_us),
                Some(Evidence::Confirmed { min_requests_per_s }),
            ),
            // A load that rises whenever the subject runs must not keep bringing it back.
            Some((_, Evidence::Confirmed { min_requests_per_s: earlier_per_s })) => {
                let min_requests_per_s = min_requests_per_s.min(earlier_per_s / 4);
                (least.error_us, Some(Evidence::Confirmed { min_requests_per_s }))
            }
            _ => {
                let is_measured = is_lasting && sample.attribution == Attribution::Lasting;
                (least.error_us, is_measured.then_some(Evidence::Measured(least)))
            }
        };
        let value_us = error_us - self.common_us;
        let residual = match evidence.filter(|_| value_us > sample.tolerance_us) {
            Some(evidence) => {
                let lifetime_us = match evidence {
                    Evidence::Confirmed { .. } => CONFIRMED_LIFETIME_US,
                    _ => UNCONFIRMED_LIFETIME_US,
                };
                Some(Residual {
                    value_us,
                    evidence,
                    expires_at: self.now.saturating_add(lifetime_us),
                })
            }
            None => previous.filter(|own| {
                matches!(own.evidence, Evidence::Confirmed { min_requests_per_s }
                    if sample.requests_per_s < min_requests_per_s)
            }),
        };
        self.context.residuals.extend(residual.map(|residual| (sample.subject, residual)));
    }
}
