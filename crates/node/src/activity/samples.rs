//! The figures of each of the latest seconds.

use std::collections::VecDeque;

use serde::Serialize;
use wulan_types::{BlockHeader, Micros, ProtocolKind, SECOND};

const MAX_SAMPLES: usize = 3_600;
const MAX_LATENCY: Micros = 60 * SECOND;
/// An older block comes from catch-up, and counts at its ledger time instead of its arrival.
const MAX_LIVE_BLOCK_AGE: Micros = 2 * SECOND;

/// The replica's resources at the end of a sample.
#[derive(Clone, Default, Serialize)]
pub(crate) struct Gauges {
    pub sent_bytes_per_s: u64,
    pub uplink_percent: u8,
    /// How long a batch waits on most links.
    pub uplink_queue_us: Micros,
    pub cpu_permille: u16,
    pub sync_us: Micros,
    pub median_round_trip_us: Option<Micros>,
    pub max_round_trip_us: Option<Micros>,
    pub pending_request_count: usize,
}

/// About one second of activity.
#[derive(Clone, Default, Serialize)]
pub(crate) struct Sample {
    /// The Unix time of its end.
    time: Micros,
    executed_per_s: u64,
    /// The messages of this replica's terminals, and those that it refused as busy.
    pub received_per_s: u64,
    pub refused_per_s: u64,
    #[serde(flatten)]
    pub gauges: Gauges,
    /// From a request's creation time to its receipt, for this replica's terminals.
    p50_us: Option<Micros>,
    pub p99_us: Option<Micros>,
    /// That of its latest block.
    protocol: Option<ProtocolKind>,
    #[serde(skip)]
    started_at: Micros,
    #[serde(skip)]
    executed_count: u64,
}

impl Sample {
    fn update_rate(&mut self) {
        let duration = self.time.abs_diff(self.started_at).max(1);
        self.executed_per_s = (self.executed_count * SECOND).div_ceil(duration);
    }
}

pub(super) struct Samples {
    started_at: Micros,
    finished: VecDeque<Sample>,
    current: Sample,
    pub latencies: hdrhistogram::Histogram<u32>,
    /// The received and refused messages before `current`.
    admission_counts: [u64; 2],
}

impl Samples {
    pub fn new(started_at: Micros) -> Self {
        Self {
            started_at,
            finished: VecDeque::new(),
            current: Sample { started_at, ..Sample::default() },
            latencies: hdrhistogram::Histogram::new_with_max(MAX_LATENCY, 2)
                .expect("the bounds are valid"),
            admission_counts: [0; 2],
        }
    }

    pub fn count_block(
        &mut self,
        header: &BlockHeader,
        protocol: ProtocolKind,
        certified_at: Micros,
    ) {
        let time = header.ledger_time;
        let is_live =
            time >= self.started_at && certified_at.saturating_sub(time) < MAX_LIVE_BLOCK_AGE;
        let mut samples = std::iter::once(&mut self.current).chain(self.finished.iter_mut().rev());
        if let Some(sample) = samples.find(|sample| is_live || sample.started_at <= time) {
            sample.executed_count += u64::from(header.entry_count);
            sample.protocol = Some(protocol);
            sample.update_rate();
        }
    }

    /// Ends the current sample if it has lasted a second.
    pub fn finish_sample(&mut self, now: Micros, gauges: Gauges, admission_counts: [u64; 2]) {
        let duration = now.abs_diff(self.current.started_at);
        if duration < SECOND {
            return;
        }
        let previous_counts = std::mem::replace(&mut self.admission_counts, admission_counts);
        let [received_per_s, refused_per_s] = [0, 1].map(|index| {
            ((admission_counts[index] - previous_counts[index]) * SECOND).div_ceil(duration)
        });
        let latencies = &mut self.latencies;
        let [p50_us, p99_us] = [0.5, 0.99]
            .map(|quantile| (!latencies.is_empty()).then(|| latencies.value_at_quantile(quantile)));
        latencies.reset();
        let current =
            std::mem::replace(&mut self.current, Sample { started_at: now, ..Sample::default() });
        let mut sample =
            Sample { time: now, received_per_s, refused_per_s, gauges, p50_us, p99_us, ..current };
        sample.update_rate();
        // After the clock has stepped back, the samples would be out of order.
        self.finished.truncate(self.finished.partition_point(|earlier| earlier.time < now));
        self.finished.push_back(sample);
        self.finished.drain(..self.finished.len().saturating_sub(MAX_SAMPLES));
    }

    /// Returns up to `count` samples, oldest first.
    pub fn list_latest(&self, count: usize) -> Vec<Sample> {
        self.finished.range(self.finished.len().saturating_sub(count)..).cloned().collect()
    }
}
