//! What the node has done recently, for metrics and the dashboard.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::Histogram;
use serde::Serialize;
use wulan_types::{
    Block, Decision, Entry, Epoch, Micros, ProtocolKind, Refusal, ReplicaId, SECOND, TipMode,
};

use crate::{get_code, get_unix_time};

const MAX_SAMPLES: usize = 300;
const MAX_SWITCHES: usize = 200;
const MAX_LATENCY: Micros = 60 * SECOND;
/// A quantile is interpolated within its bucket, so an alert's threshold must be one of these.
const LATENCY_BUCKETS_S: [f64; 14] =
    [0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 2.0, 5.0, 10.0, 30.0];
/// Older blocks come from recovery or catch-up, and do not show the cluster's current throughput.
const MAX_LIVE_BLOCK_AGE: Micros = 10 * SECOND;

pub(crate) type Label = [(&'static str, String); 1];

/// Totals since the start of the process.
#[derive(Default)]
pub(crate) struct Counters {
    pub core_turns: Counter,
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
}

impl Counters {
    pub fn count_refusal(&self, reason: Refusal) {
        self.refusals.get_or_create(&[("reason", get_code(reason))]).inc();
    }
}

/// About one second of activity.
#[derive(Clone, Serialize)]
pub(crate) struct Sample {
    /// The Unix time of its end.
    time: Micros,
    executed_per_s: u64,
    /// From a request's creation time to its receipt, for this replica's terminals.
    p50_us: Option<Micros>,
    p99_us: Option<Micros>,
}

/// A decision that changed the protocol or the tip mode, or the first one that this process saw.
#[derive(Clone, Serialize)]
pub(crate) struct Switch {
    time: Micros,
    epoch: Epoch,
    protocol: ProtocolKind,
    tip_mode: TipMode,
    leader: Option<ReplicaId>,
    reason: String,
}

/// Oldest first.
#[derive(Clone, Default, Serialize)]
pub(crate) struct Timeline {
    samples: VecDeque<Sample>,
    switches: VecDeque<Switch>,
    newest_decision: Option<DescribedDecision>,
}

#[derive(Clone, Serialize)]
struct DescribedDecision {
    #[serde(flatten)]
    decision: Decision,
    reason: String,
}

struct Interval {
    started_at: Micros,
    executed_count: u64,
    latencies: hdrhistogram::Histogram<u32>,
}

pub(crate) struct Activity {
    pub counters: Arc<Counters>,
    pub receipt_latency: Histogram,
    interval: Mutex<Interval>,
    timeline: Mutex<Timeline>,
}

fn push_bounded<T>(queue: &mut VecDeque<T>, element: T, limit: usize) {
    if queue.len() == limit {
        queue.pop_front();
    }
    queue.push_back(element);
}

impl Activity {
    pub fn new() -> Arc<Self> {
        let latencies =
            hdrhistogram::Histogram::new_with_max(MAX_LATENCY, 2).expect("the bounds are valid");
        Arc::new(Self {
            counters: Arc::default(),
            receipt_latency: Histogram::new(LATENCY_BUCKETS_S),
            interval: Mutex::new(Interval {
                started_at: get_unix_time(),
                executed_count: 0,
                latencies,
            }),
            timeline: Mutex::default(),
        })
    }

    pub fn record_receipts<'a>(&self, entries: impl Iterator<Item = &'a Entry>) {
        let now = get_unix_time();
        let mut interval = self.interval.lock();
        for entry in entries {
            let latency = now.saturating_sub(entry.id.created_at);
            interval.latencies.saturating_record(latency);
            self.receipt_latency.observe(latency as f64 / SECOND as f64);
        }
    }

    pub fn record_block(&self, block: &Block, certified_at: Micros) {
        let header = &block.header;
        self.counters.executed_requests.inc_by(header.entry_count.into());
        if certified_at.saturating_sub(header.ledger_time) < MAX_LIVE_BLOCK_AGE {
            self.interval.lock().executed_count += u64::from(header.entry_count);
        }
        let Some(decision) = block.decision.get_record().map(|record| &record.decision) else {
            return;
        };
        let configuration = &decision.configuration;
        let switch = Switch {
            time: header.ledger_time,
            epoch: configuration.epoch,
            protocol: configuration.protocol,
            tip_mode: configuration.tip_mode,
            leader: configuration.leader_order.first().copied(),
            reason: wulan_learner::describe_reasons(&decision.reasons),
        };
        if switch.protocol != header.protocol {
            self.counters.protocol_switches.inc();
            tracing::info!(epoch = switch.epoch, protocol = %switch.protocol, reason = switch.reason, "switching protocol");
        }
        let mut timeline = self.timeline.lock();
        timeline.newest_decision =
            Some(DescribedDecision { decision: decision.clone(), reason: switch.reason.clone() });
        let get_choice = |switch: &Switch| (switch.protocol, switch.tip_mode);
        if timeline.switches.back().map(get_choice) != Some(get_choice(&switch)) {
            push_bounded(&mut timeline.switches, switch, MAX_SWITCHES);
        }
    }

    /// Ends the current interval if it has lasted a second.
    pub fn take_sample(&self) {
        let now = get_unix_time();
        let mut interval = self.interval.lock();
        let duration = now.abs_diff(interval.started_at);
        if duration < SECOND {
            return;
        }
        let latencies = &interval.latencies;
        let get_quantile =
            |quantile| (!latencies.is_empty()).then(|| latencies.value_at_quantile(quantile));
        let sample = Sample {
            time: now,
            executed_per_s: (interval.executed_count * SECOND).div_ceil(duration),
            p50_us: get_quantile(0.5),
            p99_us: get_quantile(0.99),
        };
        interval.started_at = now;
        interval.executed_count = 0;
        interval.latencies.reset();
        drop(interval);
        push_bounded(&mut self.timeline.lock().samples, sample, MAX_SAMPLES);
    }

    pub fn get_timeline(&self) -> Timeline {
        self.timeline.lock().clone()
    }
}
