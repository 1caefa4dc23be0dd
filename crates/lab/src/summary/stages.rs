//! Where the sampled requests of one phase spent their time.

use serde::{Deserialize, Serialize};
use wulan_node::trace::STAGE_NAMES;
use wulan_types::{MILLISECOND, Micros};

use crate::statistics::StageDurations;

/// One stage of the path from a request being due to its verified receipt.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct StageSummary {
    pub name: String,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// The mean over the 1% of requests with the highest total latency.
    pub tail_mean_ms: f64,
}

/// Returns each stage and then their `total`, or nothing without `requests`.
pub(super) fn summarize_stages(mut requests: Vec<StageDurations>) -> Vec<StageSummary> {
    if requests.is_empty() {
        return Vec::new();
    }
    let compute_total = |durations: &StageDurations| durations.iter().sum::<Micros>();
    requests.sort_by_key(compute_total);
    let list_stage = |index: usize| requests.iter().map(|durations| durations[index]).collect();
    let stages = STAGE_NAMES.into_iter().zip((0..).map(list_stage));
    let total = ("total", requests.iter().map(compute_total).collect());
    stages.chain([total]).map(|(name, durations)| summarize_stage(name, durations)).collect()
}

/// `durations` is in the order of the requests' total latency.
fn summarize_stage(name: &str, mut durations: Vec<Micros>) -> StageSummary {
    let compute_mean_ms = |values: &[Micros]| {
        values.iter().sum::<Micros>() as f64 / (values.len() as Micros * MILLISECOND) as f64
    };
    let mean_ms = compute_mean_ms(&durations);
    let tail_mean_ms = compute_mean_ms(&durations[durations.len() * 99 / 100..]);
    durations.sort_unstable();
    let [p50_ms, p99_ms] = [50, 99].map(|percent| {
        durations[(durations.len() * percent).div_ceil(100) - 1] as f64 / MILLISECOND as f64
    });
    StageSummary { name: name.into(), mean_ms, p50_ms, p99_ms, tail_mean_ms }
}
