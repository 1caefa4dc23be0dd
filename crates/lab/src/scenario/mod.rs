//! The scenario file: cluster size, workload, and a timeline of links and faults.
//!
//! Times are microseconds since the start of the first phase.

mod disk;
mod fault;
mod options;
mod validation;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use wulan_types::{MILLISECOND, Micros, ReplicaId, SECOND};

pub use disk::combine_disk_faults;
pub use fault::{
    AckAudience, CpuShare, FalsificationStrategy, Fault, FaultKind, FaultTargets, ScheduledFault,
    VictimChoice,
};
pub use options::ScenarioOptions;

/// A parsed scenario file.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub name: String,
    pub seed: u64,
    pub replicas: usize,
    pub terminals: u32,
    pub accounts: u32,
    pub request_bytes: usize,
    #[serde(default)]
    pub workload: WorkloadMix,
    #[serde(default)]
    pub sites: BTreeMap<String, Vec<ReplicaId>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub back_office: Option<BackOffice>,
    #[serde(rename = "phase")]
    pub phases: Vec<Phase>,
}

/// Archives, closes, statements and an audit beside the load. The simulator ignores it.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackOffice {
    pub retention_s: u64,
    /// The length of a business day.
    pub day_s: u64,
}

/// The skews and the shares of special requests.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkloadMix {
    pub account_zipf: f64,
    pub bank_zipf: f64,
    pub retry_fraction: f64,
    pub read_fraction: f64,
    pub overdraft_fraction: f64,
    /// The share of the transfers that carry a reference.
    pub reference_fraction: f64,
    /// The share of those that take a recent reference of their bank.
    pub reference_reuse_fraction: f64,
    /// The share of the new references that are paid again once replicas hold them only on disk.
    pub reference_late_repeat_fraction: f64,
    /// The share of the referenced transfers that get random terms. The others are instant payments.
    pub reference_terms_fraction: f64,
    /// The lifetime of instant payments, if it is not the ledger's default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reference_lifetime_s: Option<f64>,
    /// The share of the transfers that another bank must accept first. These all carry a reference.
    #[serde(skip_serializing_if = "is_zero")]
    pub two_phase_fraction: f64,
    /// The share of those that the payee declines.
    #[serde(skip_serializing_if = "is_zero")]
    pub two_phase_decline_fraction: f64,
    /// The share of those that it leaves to time out.
    #[serde(skip_serializing_if = "is_zero")]
    pub two_phase_timeout_fraction: f64,
    /// The payee's time to answer, if it is not the default.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub acceptance_timeout_s: Option<f64>,
    /// The share of each bank's transfers that its gateways send, in the SDK's bundles.
    #[serde(skip_serializing_if = "is_zero")]
    pub gateway_fraction: f64,
    /// Whether each bank reads and verifies its feed, with remittances. The simulator ignores it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub follows_feeds: bool,
}

fn is_zero(fraction: &f64) -> bool {
    *fraction == 0.0
}

/// An interval with one arrival rate or ramp, and one set of links.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Phase {
    pub name: String,
    /// Parsing replaces this with a preceding phase of that duration, and of the same conditions.
    #[serde(skip_serializing)]
    pub onset_s: Option<f64>,
    pub duration_s: f64,
    pub rate: Rate,
    pub rtt_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    #[serde(default)]
    pub loss_percent: f64,
    pub loss_burst_ms: Option<f64>,
    pub bandwidth_mbit: Option<f64>,
    /// The drop-tail buffer in front of `bandwidth_mbit`. The default holds 50 ms.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queue_bytes: Option<u64>,
    #[serde(default, rename = "uplink", skip_serializing_if = "Vec::is_empty")]
    pub uplinks: Vec<UplinkOverride>,
    #[serde(default, rename = "link")]
    pub links: Vec<LinkOverride>,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
}

/// Ends the name of a phase in which the cluster adapts to the conditions of the next one.
pub const ONSET_SUFFIX: &str = "_onset";

impl Phase {
    /// Returns the limit on the egress of `replica`.
    pub fn get_bandwidth_mbit(&self, replica: ReplicaId) -> Option<f64> {
        self.find_uplink(replica).and_then(|uplink| uplink.bandwidth_mbit).or(self.bandwidth_mbit)
    }

    /// Returns the size of the buffer in front of that limit, unless it is the default.
    pub fn get_queue_bytes(&self, replica: ReplicaId) -> Option<u64> {
        self.find_uplink(replica).and_then(|uplink| uplink.queue_bytes).or(self.queue_bytes)
    }

    fn find_uplink(&self, replica: ReplicaId) -> Option<&UplinkOverride> {
        self.uplinks.iter().find(|uplink| uplink.replicas.contains(&replica))
    }

    /// Returns the phases that this one stands for. An onset takes the ramp and starts the faults.
    fn split_onset(mut self) -> Vec<Self> {
        let Some(duration_s) = self.onset_s.take() else { return vec![self] };
        let name = format!("{}{ONSET_SUFFIX}", self.name);
        let mut onset = Self { name, duration_s, ..self.clone() };
        for fault in &mut onset.faults {
            fault.for_s.get_or_insert(duration_s + self.duration_s - fault.at_s);
        }
        let rate = Rate::Constant(self.rate.get_bounds()[1]);
        vec![onset, Self { rate, faults: Vec::new(), ..self }]
    }
}

/// Replaces the phase's uplink for some members. An absent key keeps the phase's value.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UplinkOverride {
    pub replicas: Vec<ReplicaId>,
    pub bandwidth_mbit: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub queue_bytes: Option<u64>,
}

/// Arrivals a second.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "rate must be a number or [start, end]")]
pub enum Rate {
    Constant(f64),
    Ramp([f64; 2]),
}

impl Default for Rate {
    fn default() -> Self {
        Self::Constant(0.0)
    }
}

impl Rate {
    /// Returns the rates at the start and at the end of the phase.
    pub fn get_bounds(self) -> [f64; 2] {
        match self {
            Self::Constant(rate) => [rate; 2],
            Self::Ramp(bounds) => bounds,
        }
    }
}

/// Replaces the phase's defaults between two sites. An absent key keeps the default.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkOverride {
    pub between: [String; 2],
    pub rtt_ms: Option<f64>,
    pub jitter_ms: Option<f64>,
    pub loss_percent: Option<f64>,
    pub loss_burst_ms: Option<f64>,
    /// The share of the round trip that the direction from the first site to the second takes.
    pub forward_delay_percent: Option<f64>,
    /// The loss from the second site to the first, if it is not `loss_percent`.
    pub reverse_loss_percent: Option<f64>,
}

/// The link from one replica to another in one phase.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Link {
    pub round_trip_us: Micros,
    /// The part of the round trip in this direction.
    pub delay_us: Micros,
    /// The largest uniform extra on the round trip.
    pub jitter_us: Micros,
    /// The probability that a packet is lost.
    pub loss_fraction: f64,
    /// All packets of an interval of this length are lost together. Zero makes losses independent.
    pub loss_burst_us: Micros,
}

/// Converts seconds to microseconds.
pub fn convert_seconds(seconds: f64) -> Micros {
    (seconds * SECOND as f64).round() as Micros
}

/// Converts milliseconds to microseconds.
pub fn convert_milliseconds(milliseconds: f64) -> Micros {
    (milliseconds * MILLISECOND as f64).round() as Micros
}

impl Scenario {
    /// Reads, parses and validates a scenario file.
    pub fn read_file(path: &Path) -> Result<Self> {
        std::fs::read_to_string(path)
            .map_err(anyhow::Error::from)
            .and_then(|text| Self::parse_toml(&text))
            .with_context(|| format!("cannot load scenario {}", path.display()))
    }

    /// Parses and validates the text of a scenario file.
    pub fn parse_toml(text: &str) -> Result<Self> {
        let mut scenario: Self = toml::from_str(text)?;
        scenario.phases = scenario.phases.into_iter().flat_map(Phase::split_onset).collect();
        scenario.validate_contents()?;
        Ok(scenario)
    }

    /// Returns the interval of each phase.
    pub fn list_phase_intervals(&self) -> Vec<Range<Micros>> {
        let mut end = 0;
        let advance_end = |phase: &Phase| {
            let start = end;
            end += convert_seconds(phase.duration_s);
            start..end
        };
        self.phases.iter().map(advance_end).collect()
    }

    /// Returns the end of the last phase.
    pub fn get_duration(&self) -> Micros {
        self.phases.iter().map(|phase| convert_seconds(phase.duration_s)).sum()
    }

    /// Returns the index of the phase at `time`. The last phase extends past its end.
    pub fn find_phase(&self, time: Micros) -> usize {
        let mut end = 0;
        let has_ended = |phase: &&Phase| {
            end += convert_seconds(phase.duration_s);
            end <= time
        };
        self.phases.iter().take_while(has_ended).count().min(self.phases.len() - 1)
    }

    /// Returns the link from `first` to `second`. A replica's link to itself has no delay or loss.
    pub fn get_link(&self, phase_index: usize, first: ReplicaId, second: ReplicaId) -> Link {
        if first == second {
            return Link::default();
        }
        let phase = &self.phases[phase_index];
        let is_in = |site: &String, id| self.sites.get(site).is_some_and(|ids| ids.contains(&id));
        let link = phase.links.iter().find(|link| {
            let [left, right] = &link.between;
            (is_in(left, first) && is_in(right, second))
                || (is_in(left, second) && is_in(right, first))
        });
        let rtt_ms = link.and_then(|link| link.rtt_ms).unwrap_or(phase.rtt_ms);
        let jitter_ms = link.and_then(|link| link.jitter_ms).unwrap_or(phase.jitter_ms);
        let loss_percent = link.and_then(|link| link.loss_percent).unwrap_or(phase.loss_percent);
        let is_reverse = link.is_some_and(|link| !is_in(&link.between[0], first));
        let reverse_loss = link.filter(|_| is_reverse).and_then(|link| link.reverse_loss_percent);
        let forward_percent = link.and_then(|link| link.forward_delay_percent).unwrap_or(50.0);
        let delay_percent = if is_reverse { 100.0 - forward_percent } else { forward_percent };
        let loss_burst_ms = link.and_then(|link| link.loss_burst_ms).or(phase.loss_burst_ms);
        Link {
            round_trip_us: convert_milliseconds(rtt_ms),
            delay_us: convert_milliseconds(rtt_ms * delay_percent / 100.0),
            jitter_us: convert_milliseconds(jitter_ms),
            loss_fraction: reverse_loss.unwrap_or(loss_percent) / 100.0,
            loss_burst_us: loss_burst_ms.map_or(0, convert_milliseconds),
        }
    }

    /// Returns all faults in order of their start. None ends after the last phase.
    pub fn list_faults(&self) -> Vec<ScheduledFault> {
        let duration = self.get_duration();
        let mut faults = Vec::new();
        for (phase, interval) in self.phases.iter().zip(self.list_phase_intervals()) {
            faults.extend(phase.faults.iter().map(|fault| {
                let start = interval.start + convert_seconds(fault.at_s);
                let end = fault.for_s.map_or(interval.end, |for_s| start + convert_seconds(for_s));
                ScheduledFault { start, end: end.min(duration), fault: fault.clone() }
            }));
        }
        faults.sort_by_key(|scheduled| scheduled.start);
        faults
    }
}
