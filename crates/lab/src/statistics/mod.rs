//! Counts and latency histograms of requests. Those of several hosts merge without loss.

mod histogram;
mod traces;

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use wulan_types::{MILLISECOND, Micros, Outcome, Rejection, ReplicaId, SECOND};

use crate::feed_digest::FeedDigest;
use crate::records::{Answer, RequestRecord, RunDescription};

pub use histogram::Histogram;
pub use traces::{StageDurations, Traces};

const IS_WAITING: u8 = 1;
const HAS_SAVED: u8 = 2;

/// The requests that were due in one interval.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Latencies {
    pub offered: u64,
    /// From due to answered, for the saved ones.
    pub saved: Histogram,
}

impl Latencies {
    /// Counts one request, with its latency if it was saved.
    pub fn count_request(&mut self, latency_us: Option<Micros>) {
        self.offered += 1;
        latency_us.into_iter().for_each(|latency_us| self.saved.record_value(latency_us));
    }

    /// Adds the requests of `other`.
    pub fn merge_latencies(&mut self, other: &Self) {
        self.offered += other.offered;
        self.saved.merge_histogram(&other.saved);
    }

    /// Returns a percentile over all offered requests, of which the unsaved are infinitely late.
    /// It is `None` if infinite, and zero without requests.
    pub fn get_percentile_ms(&self, fraction: f64) -> Option<f64> {
        let rank = (self.offered as f64 * fraction).ceil() as u64;
        Some(self.saved.find_value(rank)? as f64 / MILLISECOND as f64)
    }
}

/// The requests of one phase.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct PhaseStatistics {
    pub banks: Vec<Latencies>,
    /// By reason. An expired request counts as refused.
    pub refusals: BTreeMap<String, u64>,
    /// The receipts that arrived during the phase, whenever their requests were due.
    pub arrived_count: u64,
    /// From due to sent.
    pub send_lags: Latencies,
}

/// The requests of one second.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct SecondStatistics {
    pub latencies: Latencies,
    pub arrived_count: u64,
}

/// What one bank has read from its feed.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct FeedStatistics {
    pub bank: ReplicaId,
    pub digest: FeedDigest,
    /// From due to verified, by the phase in which the row was due. It lacks the phases that the
    /// reader did not finish.
    pub lags: Vec<Latencies>,
    /// The rows whose remittance was invalid or could not be decrypted.
    pub unreadable_count: u64,
}

/// The requests of a set of terminals.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadStatistics {
    pub phases: Vec<PhaseStatistics>,
    pub seconds: Vec<SecondStatistics>,
    #[serde(default)]
    pub traces: Traces,
    #[serde(default)]
    pub feeds: Vec<FeedStatistics>,
    /// For each millisecond, whether a request was waiting and whether one was saved.
    activity: Vec<u8>,
}

fn merge_elements<T: Default>(own: &mut Vec<T>, other: &[T], merge: impl Fn(&mut T, &T)) {
    own.resize_with(own.len().max(other.len()), T::default);
    own.iter_mut().zip(other).for_each(|(own, other)| merge(own, other));
}

impl LoadStatistics {
    /// Adds the requests of `other`.
    pub fn merge_statistics(&mut self, other: &Self) {
        merge_elements(&mut self.phases, &other.phases, |own, other| {
            merge_elements(&mut own.banks, &other.banks, Latencies::merge_latencies);
            for (reason, count) in &other.refusals {
                *own.refusals.entry(reason.clone()).or_default() += count;
            }
            own.arrived_count += other.arrived_count;
            own.send_lags.merge_latencies(&other.send_lags);
        });
        merge_elements(&mut self.seconds, &other.seconds, |own, other| {
            own.latencies.merge_latencies(&other.latencies);
            own.arrived_count += other.arrived_count;
        });
        merge_elements(&mut self.activity, &other.activity, |own, other| *own |= other);
        self.traces.merge_traces(&other.traces);
        self.feeds.extend_from_slice(&other.feeds);
    }

    /// Halves the resolution of each second's histogram. The phases keep theirs.
    pub fn reduce_precision(&mut self) {
        self.seconds.iter_mut().for_each(|second| second.latencies.saved.halve_resolution());
    }

    /// Returns the longest time in which requests were waiting and none was saved. A gap counts
    /// whole if its middle is in `interval`, and otherwise by its overlap.
    pub fn find_longest_gap_ms(&self, interval: &Range<Micros>) -> u64 {
        let interval = interval.start / MILLISECOND..interval.end.div_ceil(MILLISECOND);
        let mut longest_ms = 0;
        let mut start = 0;
        for chunk in self.activity.chunk_by(|left, right| left == right) {
            let end = start + chunk.len() as u64;
            if chunk[0] == IS_WAITING {
                longest_ms = longest_ms.max(match interval.contains(&start.midpoint(end)) {
                    true => end - start,
                    false => end.min(interval.end).saturating_sub(start.max(interval.start)),
                });
            }
            start = end;
        }
        longest_ms
    }
}

/// Returns the latency of a saved request.
pub fn get_saved_latency(record: &RequestRecord) -> Option<Micros> {
    matches!(record.answer, Answer::Receipt { outcome, .. } if outcome != Outcome::Rejected(Rejection::Expired))
        .then(|| record.answered_at.saturating_sub(record.due_at))
}

/// Builds [`LoadStatistics`] from records in any order.
pub struct LoadCounter {
    started_at: Micros,
    phase_intervals: Vec<Range<Micros>>,
    statistics: LoadStatistics,
    /// For each millisecond, the last one in which a request that was due in it still waited.
    waiting_until: Vec<Option<u32>>,
}

impl LoadCounter {
    /// Creates a counter without requests.
    pub fn new(run: &RunDescription) -> Self {
        let scenario = &run.scenario;
        let phase = PhaseStatistics {
            banks: vec![Latencies::default(); scenario.replicas],
            ..PhaseStatistics::default()
        };
        let second_count = scenario.get_duration().div_ceil(SECOND) as usize;
        let millisecond_count = scenario.get_duration().div_ceil(MILLISECOND) as usize;
        Self {
            started_at: run.started_at,
            phase_intervals: scenario.list_phase_intervals(),
            statistics: LoadStatistics {
                phases: vec![phase; scenario.phases.len()],
                seconds: vec![SecondStatistics::default(); second_count],
                traces: Traces::new(run),
                feeds: Vec::new(),
                activity: vec![0; millisecond_count],
            },
            waiting_until: vec![None; millisecond_count],
        }
    }

    fn find_phase(&self, time: Micros) -> Option<usize> {
        self.phase_intervals.iter().position(|interval| interval.contains(&time))
    }

    /// Counts a request of `bank`. Retries, and requests due after the last phase, do not count.
    pub fn count_record(&mut self, bank: ReplicaId, record: &RequestRecord) {
        let due = record.due_at.saturating_sub(self.started_at);
        let answered = record.answered_at.saturating_sub(self.started_at);
        let Some(phase_index) = self.find_phase(due).filter(|_| !record.is_retry) else { return };
        let latency_us = get_saved_latency(record);
        if latency_us.is_some() {
            self.statistics.traces.add_record(record);
        }
        let phase = &mut self.statistics.phases[phase_index];
        phase.banks[usize::from(bank)].count_request(latency_us);
        phase.send_lags.count_request(Some(record.sent_at.saturating_sub(record.due_at)));
        let refusal_reason = match record.answer {
            Answer::Refused(refusal) => Some(format!("{refusal:?}")),
            Answer::Receipt { .. } if latency_us.is_none() => Some("Expired".into()),
            _ => None,
        };
        if let Some(reason) = refusal_reason {
            *phase.refusals.entry(reason).or_default() += 1;
        }
        self.statistics.seconds[(due / SECOND) as usize].latencies.count_request(latency_us);
        let waiting_until = &mut self.waiting_until[(due / MILLISECOND) as usize];
        *waiting_until = (*waiting_until).max(Some((answered / MILLISECOND) as u32));
        if let Some(phase_index) = latency_us.and(self.find_phase(answered)) {
            self.statistics.phases[phase_index].arrived_count += 1;
            self.statistics.seconds[(answered / SECOND) as usize].arrived_count += 1;
            self.statistics.activity[(answered / MILLISECOND) as usize] |= HAS_SAVED;
        }
    }

    /// Returns the statistics.
    pub fn finish_statistics(mut self) -> LoadStatistics {
        let mut waiting_until = None;
        for (millisecond, flags) in self.statistics.activity.iter_mut().enumerate() {
            waiting_until = waiting_until.max(self.waiting_until[millisecond]);
            if waiting_until >= Some(millisecond as u32) {
                *flags |= IS_WAITING;
            }
        }
        self.statistics
    }
}
