//! What the node has done recently, for metrics and the dashboard.

use std::collections::VecDeque;
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use serde::Serialize;
use wulan_types::{Block, Entry, Epoch, Micros, ProtocolKind, Refusal, ReplicaId, SECOND};

use crate::switches::SwitchLog;
use crate::trace::{Milestone, RequestTrace, Tracer};
use crate::{get_code, get_unix_time};

const MAX_SAMPLES: usize = 300;
const MAX_LATENCY: Micros = 60 * SECOND;
/// A quantile is interpolated within its bucket, so an alert's threshold must be one of these.
const LATENCY_BUCKETS_S: [f64; 14] =
    [0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 2.0, 5.0, 10.0, 30.0];
/// An older block comes from catch-up, and counts at its ledger time instead of its arrival.
const MAX_LIVE_BLOCK_AGE: Micros = 2 * SECOND;

pub(crate) type Label = [(&'static str, String); 1];

/// Totals since the start of the process.
#[derive(Default)]
pub(crate) struct Counters {
    pub core_iterations: Counter,
    pub core_events: Counter,
    pub core_busy_us: Counter,
    pub verified_signatures: Counter,
    pub signature_groups: Counter,
    pub terminal_messages: Counter,
    pub evicted_connections: Counter,
    pub dropped_peer_messages: Counter,
    pub malformed_peer_messages: Counter,
    pub peer_suspensions: Counter,
    pub dropped_outputs: Counter,
    pub executed_requests: Counter,
    pub protocol_switches: Counter,
    pub refusals: Family<Label, Counter>,
    pub sent_message_bytes: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Counters {
    /// Returns the counter of the API's calls with status 503.
    pub fn get_http_overloads(&self) -> Counter {
        self.refusals.get_or_create(&[("reason", "http_overload".into())]).clone()
    }

    pub fn count_refusal(&self, reason: Refusal) {
        self.refusals.get_or_create(&[("reason", get_code(reason))]).inc();
    }
}

/// About one second of activity.
#[derive(Clone, Default, Serialize)]
struct Sample {
    /// The Unix time of its end.
    time: Micros,
    executed_per_s: u64,
    /// From a request's creation time to its receipt, for this replica's terminals.
    p50_us: Option<Micros>,
    p99_us: Option<Micros>,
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

/// Oldest first.
#[derive(Serialize)]
pub(crate) struct Timeline {
    samples: VecDeque<Sample>,
    #[serde(flatten)]
    switches: SwitchLog,
}

struct Samples {
    finished: VecDeque<Sample>,
    current: Sample,
    latencies: hdrhistogram::Histogram<u32>,
}

pub(crate) struct Activity {
    pub counters: Arc<Counters>,
    pub receipt_latency: Histogram,
    pub stage_durations: Family<[(&'static str, &'static str); 1], Histogram>,
    pub tracer: Arc<Tracer>,
    started_at: Micros,
    samples: Mutex<Samples>,
    switches: Mutex<SwitchLog>,
}

impl Activity {
    pub fn new(own_id: ReplicaId) -> Arc<Self> {
        let latencies =
            hdrhistogram::Histogram::new_with_max(MAX_LATENCY, 2).expect("the bounds are valid");
        let started_at = get_unix_time();
        let current = Sample { started_at, ..Sample::default() };
        Arc::new(Self {
            counters: Arc::default(),
            receipt_latency: Histogram::new(LATENCY_BUCKETS_S),
            stage_durations: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.00025, 2.0, 14))
            }),
            tracer: Arc::new(Tracer::new(own_id)),
            started_at,
            samples: Mutex::new(Samples { finished: VecDeque::new(), current, latencies }),
            switches: Mutex::default(),
        })
    }

    /// Loads the switches of earlier runs from `path`, and stores later ones there.
    pub fn open_switch_log(&self, path: PathBuf, decided_epoch: Epoch) {
        *self.switches.lock() = SwitchLog::open(path, decided_epoch);
    }

    pub fn record_receipts<'a>(&self, entries: impl Iterator<Item = &'a Entry>) {
        let now = get_unix_time();
        let mut samples = self.samples.lock();
        for entry in entries {
            let latency = now.saturating_sub(entry.id.created_at);
            samples.latencies.saturating_record(latency);
            self.receipt_latency.observe(latency as f64 / SECOND as f64);
            self.tracer.record_reply(now, entry);
        }
    }

    /// Adds the finished traces of this replica's terminals to the metrics, and returns all.
    pub fn collect_traces(&self) -> Vec<RequestTrace> {
        let traces = self.tracer.take_traces();
        let answered = traces.iter().filter(|trace| trace.times[Milestone::Replied as usize] != 0);
        for (name, duration) in answered.flat_map(RequestTrace::list_stages) {
            let histogram = self.stage_durations.get_or_create(&[("stage", name)]);
            histogram.observe(duration as f64 / SECOND as f64);
        }
        traces
    }

    pub fn record_block(&self, block: &Block, certified_at: Micros) {
        let header = &block.header;
        self.counters.executed_requests.inc_by(header.entry_count.into());
        self.count_block(block, certified_at);
        self.switches.lock().record_gap(header);
        let Some(record) = block.decision.get_record() else { return };
        let (decision, configuration) = (&record.decision, &record.decision.configuration);
        if self.switches.lock().record_decision(block, decision) {
            self.counters.protocol_switches.inc();
            let reason = wulan_learner::describe_reasons(&decision.reasons);
            tracing::info!(epoch = configuration.epoch, protocol = %configuration.protocol, reason, "switching protocol");
        }
    }

    fn count_block(&self, block: &Block, certified_at: Micros) {
        let (header, time) = (&block.header, block.header.ledger_time);
        let Samples { finished, current, .. } = &mut *self.samples.lock();
        let is_live =
            time >= self.started_at && certified_at.saturating_sub(time) < MAX_LIVE_BLOCK_AGE;
        let mut samples = std::iter::once(current).chain(finished.iter_mut().rev());
        if let Some(sample) = samples.find(|sample| is_live || sample.started_at <= time) {
            sample.executed_count += u64::from(header.entry_count);
            sample.protocol = Some(block.get_ordering_protocol());
            sample.update_rate();
        }
    }

    /// Ends the current sample if it has lasted a second.
    pub fn take_sample(&self) {
        let now = get_unix_time();
        let Samples { finished, current, latencies } = &mut *self.samples.lock();
        if now.abs_diff(current.started_at) < SECOND {
            return;
        }
        let get_quantile =
            |quantile| (!latencies.is_empty()).then(|| latencies.value_at_quantile(quantile));
        let mut sample = Sample {
            time: now,
            p50_us: get_quantile(0.5),
            p99_us: get_quantile(0.99),
            ..std::mem::replace(current, Sample { started_at: now, ..Sample::default() })
        };
        sample.update_rate();
        tracing::debug!(sent_message_bytes = ?self.counters.sent_message_bytes);
        latencies.reset();
        // After the clock has stepped back, the samples would be out of order.
        finished.retain(|earlier| earlier.time < now);
        finished.push_back(sample);
        finished.drain(..finished.len().saturating_sub(MAX_SAMPLES));
    }

    pub fn get_timeline(&self) -> Timeline {
        let samples = self.samples.lock().finished.clone();
        Timeline { samples, switches: self.switches.lock().clone() }
    }
}
