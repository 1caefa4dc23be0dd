//! The observations between two reports.

use wulan_types::{Environment, Micros, Observation, Report, SECOND, get_quorum};

use crate::statistics::{select_percentile, select_rank};

const MAX_SAMPLE_COUNT: usize = 512;
/// An epoch has too few batches for p99.
const TAIL_LATENCY_PERCENTILE: usize = 95;
const TAIL_DELAY_PERCENTILE: usize = 90;
/// A queue that has stood for a quarter of the window counts.
const QUEUE_PERCENTILE: usize = 75;
/// With fewer slots, a missing vote may just be on its way.
const MIN_VOTE_COUNT: usize = 3;

fn clip_duration(duration: Micros) -> u32 {
    duration.try_into().unwrap_or(u32::MAX)
}

/// The latest samples of one duration.
#[derive(Clone, Default)]
struct Samples {
    values: Vec<u32>,
    total_count: usize,
}

impl Samples {
    fn add_sample(&mut self, duration: Micros) {
        match self.values.get_mut(self.total_count % MAX_SAMPLE_COUNT) {
            Some(value) => *value = clip_duration(duration),
            None => self.values.push(clip_duration(duration)),
        }
        self.total_count += 1;
    }

    fn select_percentile(&mut self, percent: usize) -> u32 {
        select_percentile(&mut self.values, percent)
    }
}

#[derive(Default)]
pub(super) struct Window {
    started_at: Micros,
    latencies: Samples,
    request_latencies: Samples,
    vote_lags: Vec<Samples>,
    round_lags: Vec<Samples>,
    /// Whether each lane has made `leaderless` fall back to a leader.
    has_lane_failed: Vec<bool>,
    lane_fetch_counts: Vec<u16>,
    cpu_permille: Samples,
    egress_permille: Samples,
    egress_queue_delays: Samples,
    sync_durations: Samples,
    offered_count: u64,
    proposal_count: u64,
    commit_count: u64,
    fast_commit_count: u64,
}

impl Window {
    pub fn new(replica_count: usize, now: Micros) -> Self {
        Self {
            started_at: now,
            vote_lags: vec![Samples::default(); replica_count],
            round_lags: vec![Samples::default(); replica_count],
            has_lane_failed: vec![false; replica_count],
            lane_fetch_counts: vec![0; replica_count],
            ..Self::default()
        }
    }

    pub fn record_environment(&mut self, environment: &Environment) {
        self.cpu_permille.add_sample(environment.cpu_permille.into());
        self.egress_permille.add_sample(environment.egress_permille.into());
        self.egress_queue_delays.add_sample(environment.egress_queue_us);
        self.sync_durations.add_sample(environment.sync_us);
    }

    pub fn record_observation(&mut self, observation: Observation) {
        let add_sample = |samples: &mut [Samples], member: u16, duration| {
            if let Some(samples) = samples.get_mut(usize::from(member)) {
                samples.add_sample(duration);
            }
        };
        match observation {
            Observation::Offered => self.offered_count += 1,
            Observation::ViewChange { .. }
            | Observation::ProposalTiming(_)
            | Observation::RotationDelay { .. }
            | Observation::WithheldTip { .. }
            | Observation::ShardWait { .. }
            | Observation::Fallback { .. } => {}
            Observation::LaneFailure { lane, .. } => {
                if let Some(has_failed) = self.has_lane_failed.get_mut(usize::from(lane)) {
                    *has_failed = true;
                }
            }
            Observation::RoundLag { lane, lag_us } => {
                add_sample(&mut self.round_lags, lane, lag_us)
            }
            Observation::BatchLatency { latency_us, .. } => self.latencies.add_sample(latency_us),
            Observation::RequestLatency { latency_us, is_refusing } => self
                .request_latencies
                .add_sample(if is_refusing { Micros::MAX } else { latency_us }),
            Observation::VoteLag { voter, lag_us } => {
                add_sample(&mut self.vote_lags, voter, lag_us)
            }
            Observation::LaneFetch { lane } => {
                if let Some(count) = self.lane_fetch_counts.get_mut(usize::from(lane)) {
                    *count = count.saturating_add(1);
                }
            }
            Observation::Proposal { .. } => self.proposal_count += 1,
            Observation::Commit { is_fast, .. } => {
                self.commit_count += 1;
                self.fast_commit_count += u64::from(is_fast);
            }
        }
    }

    /// Fills every field of a report but the epoch, the round trips and the backlog.
    pub fn into_report(mut self, now: Micros, environment: &Environment) -> Report {
        let duration = now.saturating_sub(self.started_at).max(1);
        self.record_environment(environment);
        Report {
            loss_ppm: environment.links.iter().map(|link| link.loss_ppm).collect(),
            vote_lag_us: summarize_lags(&mut self.vote_lags),
            round_lag_us: self.summarize_round_lags(),
            offered_per_s: clip_duration(self.offered_count * SECOND / duration),
            cpu_permille: self.cpu_permille.select_percentile(50) as u16,
            egress_permille: self.egress_permille.select_percentile(50) as u16,
            egress_queue_us: self.egress_queue_delays.select_percentile(QUEUE_PERCENTILE),
            sync_us: self.sync_durations.select_percentile(50),
            median_latency_us: self.latencies.select_percentile(50),
            tail_latency_us: (self.latencies.select_percentile(TAIL_LATENCY_PERCENTILE))
                .max(self.request_latencies.select_percentile(TAIL_LATENCY_PERCENTILE)),
            latency_sample_count: self.latencies.values.len() as u32,
            fast_commit_permille: (1_000 * self.fast_commit_count / self.commit_count.max(1))
                as u16,
            proposal_gap_us: clip_duration(duration / self.proposal_count.max(1)),
            lane_fetch_counts: self.lane_fetch_counts,
            ..Report::default()
        }
    }

    fn summarize_round_lags(&mut self) -> Vec<u32> {
        let mut lags = summarize_lags(&mut self.round_lags);
        for (lane, _) in
            self.has_lane_failed.iter().enumerate().filter(|(_, has_failed)| **has_failed)
        {
            lags.resize(self.round_lags.len(), 0);
            lags[lane] = u32::MAX;
        }
        lags
    }
}

/// A member counts as missing if it has under half of the samples that a quorum of members has.
fn summarize_lags(lags: &mut [Samples]) -> Vec<u32> {
    let mut counts: Vec<_> = lags.iter().map(|samples| samples.total_count).collect();
    let replica_count = counts.len();
    // Two ranks short of a quorum, since the own vote and the leader's may be implicit.
    let usual_count = select_rank(&mut counts, replica_count + 3 - get_quorum(replica_count));
    if usual_count < MIN_VOTE_COUNT {
        return Vec::new();
    }
    (lags.iter_mut())
        .map(|samples| match samples.total_count {
            count if 2 * count < usual_count => u32::MAX,
            _ => samples.select_percentile(TAIL_DELAY_PERCENTILE),
        })
        .collect()
}
