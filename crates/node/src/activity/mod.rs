//! What the node has done recently, for metrics and the dashboard.

mod changes;
mod counters;
mod event_log;
mod reported_state;
mod samples;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use serde::Serialize;
use wulan_types::{Block, Decision, Entry, Epoch, Micros, ReplicaId, SECOND};

pub use self::changes::ChangeTracker;
pub(crate) use self::counters::{Counters, Label};
use self::event_log::EventLog;
pub use self::event_log::{EventKind, TimelineEvent};
pub(crate) use self::reported_state::FULL_UPLINK_QUEUE_US;
use self::samples::Samples;
pub(crate) use self::samples::{Gauges, Sample};
use crate::clock::get_unix_time;
use crate::trace::{Milestone, RequestTrace, Tracer};

/// The decisions that a stall causes concern at most this many later epochs.
const STALL_EPOCH_COUNT: wulan_types::Epoch = 2;

const CONGESTION_SAMPLE_COUNT: usize = 3;
/// A quantile is interpolated within its bucket, so an alert's threshold must be one of these.
const LATENCY_BUCKETS_S: [f64; 14] =
    [0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 2.0, 5.0, 10.0, 30.0];

#[derive(Clone, Serialize)]
struct DescribedDecision {
    #[serde(flatten)]
    decision: Decision,
    reason: String,
}

/// Oldest first.
#[derive(Serialize)]
pub(crate) struct Timeline {
    samples: Vec<Sample>,
    events: Vec<TimelineEvent>,
    newest_decision: Option<DescribedDecision>,
}

pub(crate) struct Activity {
    pub counters: Arc<Counters>,
    pub receipt_latency: Histogram,
    pub stage_durations: Family<[(&'static str, &'static str); 1], Histogram>,
    pub tracer: Arc<Tracer>,
    samples: Mutex<Samples>,
    tracker: Mutex<ChangeTracker>,
    event_log: Mutex<EventLog>,
    newest_decision: Mutex<Option<DescribedDecision>>,
}

impl Activity {
    pub fn new(own_id: ReplicaId) -> Arc<Self> {
        Arc::new(Self {
            counters: Arc::default(),
            receipt_latency: Histogram::new(LATENCY_BUCKETS_S),
            stage_durations: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.00025, 2.0, 14))
            }),
            tracer: Arc::new(Tracer::new(own_id)),
            samples: Samples::new(get_unix_time()).into(),
            tracker: Mutex::default(),
            event_log: Mutex::default(),
            newest_decision: Mutex::default(),
        })
    }

    /// Loads the events of earlier runs from `directory`, and stores later ones there.
    pub fn open_event_log(&self, directory: &Path, decided_epoch: Epoch) {
        let log = EventLog::open(directory);
        let recorded_epoch = log.events.back().map_or(0, |event| event.epoch);
        *self.tracker.lock() =
            ChangeTracker::new(if log.is_damaged { recorded_epoch } else { decided_epoch });
        *self.event_log.lock() = log;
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
        // The blocks before a new cluster's first request have no ledger time.
        let time = Some(block.header.ledger_time).filter(|&time| time > 0).unwrap_or(certified_at);
        let header = &wulan_types::BlockHeader { ledger_time: time, ..block.header.clone() };
        self.counters.executed_requests.inc_by(header.entry_count.into());
        self.samples.lock().count_block(header, block.get_ordering_protocol(), certified_at);
        let mut events =
            self.tracker.lock().observe_block(header, block.cut.get_proposer(), &block.decision);
        // While uplinks are full, the reports that would say so arrive too late to excuse a member.
        let has_queue =
            |sample: &Sample| sample.gauges.uplink_queue_us >= FULL_UPLINK_QUEUE_US.into();
        if !events.is_empty() && self.list_samples(CONGESTION_SAMPLE_COUNT).iter().any(has_queue) {
            events.iter_mut().for_each(|event| event.suspects.clear());
        }
        for event in events.into_iter().filter(|event| self.record_event(event.clone())) {
            let TimelineEvent { kind, epoch, protocol, change, reason, .. } = event;
            if kind == EventKind::Switch && protocol != header.protocol {
                self.counters.protocol_switches.inc();
                tracing::info!(epoch, %protocol, reason, "switching protocol");
            } else {
                tracing::info!(epoch, reason, "{change}");
            }
        }
        if let Some(record) = block.decision.get_record() {
            let (decision, reason) = (
                record.decision.clone(),
                wulan_learner::describe_reasons(&record.decision.reasons),
            );
            *self.newest_decision.lock() = Some(DescribedDecision { decision, reason });
        }
    }

    /// Returns whether `event` is new.
    pub fn record_event(&self, event: TimelineEvent) -> bool {
        self.event_log.lock().append_event(event)
    }

    pub fn is_member_late(&self, member: ReplicaId) -> bool {
        self.tracker.lock().is_late(member)
    }

    /// Returns the latest event that `member` has caused. It has not caused what the blocks show
    /// after this replica has seen a stall with more than `fault_bound` other suspects.
    pub fn find_latest_offence(
        &self,
        member: ReplicaId,
        fault_bound: usize,
    ) -> Option<TimelineEvent> {
        let events = &self.event_log.lock().events;
        let is_excused = |event: &TimelineEvent| {
            event.kind != EventKind::Local
                && events.iter().any(|stall| {
                    stall.kind == EventKind::Local
                        && stall.suspects.len() > fault_bound
                        && !stall.suspects.contains(&member)
                        && (stall.epoch..=stall.epoch + STALL_EPOCH_COUNT).contains(&event.epoch)
                })
        };
        events.iter().rfind(|event| event.suspects.contains(&member) && !is_excused(event)).cloned()
    }

    /// Ends the current sample if it has lasted a second.
    pub fn take_sample(&self, gauges: Gauges) {
        let admission_counts = self.counters.count_admissions();
        self.samples.lock().finish_sample(get_unix_time(), gauges, admission_counts);
    }

    pub fn list_samples(&self, count: usize) -> Vec<Sample> {
        self.samples.lock().list_latest(count)
    }

    pub fn get_timeline(&self, sample_count: usize) -> Timeline {
        let events = self.event_log.lock().events.clone().into();
        Timeline {
            samples: self.list_samples(sample_count),
            events,
            newest_decision: self.newest_decision.lock().clone(),
        }
    }
}
