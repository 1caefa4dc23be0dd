//! The milestones of sampled requests. Those of several hosts join by the request's digest.

use std::collections::BTreeMap;
use std::io::BufRead;
use std::ops::Range;

use borsh::BorshDeserialize;
use serde::{Deserialize, Serialize};
use wulan_node::trace::{Milestone, RequestTrace, SAMPLED_KEY_LIMIT, STAGE_NAMES, TraceKey};
use wulan_types::{Micros, SECOND};

use crate::records::{RequestRecord, RunDescription};
use crate::simulation::UNIX_START;

const SAMPLES_PER_PHASE: f64 = 8_000.0;
const SAMPLES_PER_RUN: f64 = 40_000.0;

/// The duration of each stage of one request. Their sum is its latency.
pub type StageDurations = [Micros; STAGE_NAMES.len()];

/// The observations of one request, in microseconds since its creation.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Sample {
    /// Present if a terminal saved the request.
    due: Option<i64>,
    /// The index of the second in which it was created.
    #[serde(default)]
    second: usize,
    /// By index of [`Milestone`].
    times: BTreeMap<usize, i64>,
}

impl Sample {
    /// After a retry, several replicas may have observed one milestone. The earliest counts.
    fn add_time(&mut self, milestone: usize, time: i64) {
        self.times.entry(milestone).and_modify(|own| *own = time.min(*own)).or_insert(time);
    }

    /// A stage whose milestone is missing counts towards the next one. A milestone that came after
    /// a later one, as a vote does if the others commit first, was not on the path.
    fn compute_durations(&self) -> Option<StageDurations> {
        let due = self.due.filter(|_| self.times.contains_key(&(Milestone::Certified as usize)))?;
        let mut previous = due;
        Some(std::array::from_fn(|index| {
            let later_times = self.times.range(index..).map(|(_, &time)| time);
            let end = later_times.min().filter(|_| self.times.contains_key(&index));
            let duration = end.map_or(0, |end| end.saturating_sub(previous).max(0));
            previous += duration;
            duration as Micros
        }))
    }
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
struct PhaseTraces {
    /// The creation times of the phase's requests.
    interval: Range<Micros>,
    /// Every host keeps the keys below this.
    key_limit: TraceKey,
    samples: BTreeMap<TraceKey, Sample>,
}

impl PhaseTraces {
    fn lower_key_limit(&mut self, key_limit: TraceKey) {
        self.key_limit = self.key_limit.min(key_limit);
        self.samples.split_off(&self.key_limit);
    }
}

/// A few thousand requests of each phase.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Traces {
    phases: Vec<PhaseTraces>,
}

impl Traces {
    /// Creates an empty table that selects the same requests on every host of `run`.
    pub fn new(run: &RunDescription) -> Self {
        let phases = &run.scenario.phases;
        let sample_count = SAMPLES_PER_PHASE.min(SAMPLES_PER_RUN / phases.len() as f64);
        let started_at = run.started_at + if run.is_simulated { UNIX_START } else { 0 };
        let phases = phases.iter().zip(run.scenario.list_phase_intervals());
        let phases = phases.map(|(phase, Range { start, end })| {
            let mean_rate = phase.rate.get_bounds().iter().sum::<f64>() / 2.0;
            let request_count = mean_rate * (end - start) as f64 / SECOND as f64;
            let key_limit = (TraceKey::MAX as f64 * sample_count / request_count) as TraceKey;
            PhaseTraces {
                interval: started_at + start..started_at + end,
                key_limit: key_limit.min(SAMPLED_KEY_LIMIT),
                samples: BTreeMap::new(),
            }
        });
        Self { phases: phases.collect() }
    }

    fn select_sample(&mut self, key: TraceKey, created_at: Micros) -> Option<&mut Sample> {
        let second =
            (created_at.checked_sub(self.phases.first()?.interval.start)? / SECOND) as usize;
        let phase = self.phases.iter_mut().find(|phase| phase.interval.contains(&created_at))?;
        (key < phase.key_limit)
            .then(|| phase.samples.entry(key).or_insert(Sample { second, ..Sample::default() }))
    }

    /// Adds a terminal's times of a saved request.
    pub(super) fn add_record(&mut self, record: &RequestRecord) {
        let get_offset = |time: Micros| time.wrapping_sub(record.created_at) as i64;
        if let Some(sample) = self.select_sample(record.digest_prefix, record.created_at) {
            sample.due = Some(get_offset(record.due_at));
            sample.add_time(Milestone::Sent as usize, get_offset(record.sent_at));
            sample.add_time(Milestone::Answered as usize, get_offset(record.answered_at));
        }
    }

    /// Adds a replica's times.
    pub fn add_trace(&mut self, trace: &RequestTrace) {
        let Some(sample) = self.select_sample(trace.key, trace.created_at) else { return };
        for (milestone, &time) in trace.times.iter().enumerate().filter(|(_, time)| **time != 0) {
            sample.add_time(milestone, time.wrapping_sub(trace.created_at) as i64);
        }
    }

    /// Adds the complete records of a replica's `trace_file`.
    pub fn read_traces(&mut self, mut reader: impl BufRead) {
        while let Ok(trace) = RequestTrace::deserialize_reader(&mut reader) {
            self.add_trace(&trace);
        }
    }

    pub(super) fn merge_traces(&mut self, other: &Self) {
        if self.phases.is_empty() {
            return self.clone_from(other);
        }
        for (own, other) in self.phases.iter_mut().zip(&other.phases) {
            for (&key, other) in &other.samples {
                let sample = own.samples.entry(key).or_default();
                (sample.due, sample.second) = (sample.due.or(other.due), other.second);
                other.times.iter().for_each(|(&milestone, &time)| sample.add_time(milestone, time));
            }
            own.lower_key_limit(other.key_limit);
        }
    }

    /// Drops half of the samples. Returns false if there were none.
    pub fn halve_samples(&mut self) -> bool {
        let has_samples = self.phases.iter().any(|phase| !phase.samples.is_empty());
        self.phases.iter_mut().for_each(|phase| phase.lower_key_limit(phase.key_limit / 2));
        has_samples
    }

    /// Lists the same requests as [`Self::list_durations`], for each of `second_count` seconds.
    pub fn group_by_second(&self, second_count: usize) -> Vec<Vec<StageDurations>> {
        let mut seconds = vec![Vec::new(); second_count];
        for sample in self.phases.iter().flat_map(|phase| phase.samples.values()) {
            if let Some(second) = seconds.get_mut(sample.second) {
                second.extend(sample.compute_durations());
            }
        }
        seconds
    }

    /// Lists the saved requests of one phase that their entry replica has traced.
    pub fn list_durations(&self, phase_index: usize) -> Vec<StageDurations> {
        let phase = self.phases.get(phase_index).into_iter();
        phase
            .flat_map(|phase| phase.samples.values())
            .filter_map(Sample::compute_durations)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_add_up_to_the_latency_despite_missing_and_late_milestones() {
        use Milestone::*;
        let mut sample = Sample { due: Some(-10), ..Sample::default() };
        // The entry's clock is behind, its vote follows the commit, and a retry arrives later.
        let times = [
            (Sent, 0),
            (Received, -50),
            (Received, 90),
            (Sealed, 20),
            (Voted, 70),
            (Committed, 60),
        ];
        for (milestone, time) in times {
            sample.add_time(milestone as usize, time);
        }
        assert_eq!(sample.compute_durations(), None);
        sample.add_time(Certified as usize, 85);
        sample.add_time(Answered as usize, 100);
        let mut expected = StageDurations::default();
        for (milestone, duration) in [(Sealed, 30), (Voted, 40), (Certified, 25), (Answered, 15)] {
            expected[milestone as usize] = duration;
        }
        assert_eq!(sample.compute_durations(), Some(expected));
    }
}
