//! The complete input of one simulated run.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use wulan_replica::ReplicaConfig;
use wulan_types::{MILLISECOND, Micros, Parameters, Policy, ReplicaId, SECOND};

use super::adversary::Strategy;
use super::hardware::{ClusterHardware, Hardware};
use super::storage::{StorageFault, StorageSettings};
use super::thief::strategy::ThiefStrategy;
use super::traffic::Traffic;
use crate::scenario::{Fault, Scenario};

/// The end of a disruption that outlasts the healing.
pub const NEVER: Micros = Micros::MAX;

/// Everything that determines a run. Times are since the start of the first phase.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// Drives every random choice of the network, the disks and the Byzantine replicas.
    pub seed: u64,
    /// The workload and the links. Its faults count only through `disruptions`.
    pub scenario: Scenario,
    pub parameters: Parameters,
    pub config: ReplicaConfig,
    pub noise: Noise,
    #[serde(default)]
    pub hardware: Hardware,
    /// The members whose machines differ from `hardware`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub member_hardware: BTreeMap<ReplicaId, Hardware>,
    #[serde(default)]
    pub storage: StorageSettings,
    pub disruptions: Vec<Disruption>,
    /// Its members are the only faulty ones, so `disruptions` must hold no Byzantine fault or disk
    /// loss.
    pub adversary: Option<Strategy>,
    /// The least time for which the bounds of a stable network are checked after the recovery.
    pub stable_duration_us: Option<Micros>,
    /// Whether terminals also ask for the summaries of statements.
    #[serde(default)]
    pub reads_statements: bool,
    /// Whether gateways wait longer than the SDK does, so that a low rate has bundles too.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub bundles_eagerly: bool,
    #[serde(default)]
    pub client_port: super::PortSettings,
    /// Replicas that run twice under one identity.
    pub twins: Vec<ReplicaId>,
    /// Whether the first phase starts before the replicas are ready.
    pub skips_startup: bool,
    /// The least time for which the cluster runs without load before the first phase.
    #[serde(default)]
    pub idle_start_us: Micros,
    /// Keeps a link open after an invalid signature, so that more invalid messages reach a replica.
    pub skips_suspension: bool,
    /// A process of such a replica that starts within its interval supports the next rules version.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub next_rules: Vec<(ReplicaId, std::ops::Range<Micros>)>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade: Option<super::PlannedUpgrade>,
    /// Changes of keys and addresses, in order.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub changes: Vec<PlannedChange>,
    #[serde(default)]
    pub operator: OperatorOptions,
    #[serde(default)]
    pub thief: ThiefStrategy,
    /// The [coverage marks](wulan_types::mark_coverage) of the mechanism that a stored plan tests.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub required_marks: Vec<String>,
}

/// The choices that the runbooks leave to the operators.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OperatorOptions {
    /// Whether a change starts while those of other banks are incomplete.
    pub overlaps_changes: bool,
    /// Whether new keys start on an empty data directory.
    pub replaces_disks: bool,
    /// Whether the operators and the adversary count a member as faulty until it has rebuilt its
    /// payloads. Otherwise a run may lose some, and must still repair all others.
    pub waits_for_rebuilds: bool,
}

/// One operation of a plan. It starts at `start`, or once the previous ones permit it.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlannedChange {
    pub start: Micros,
    pub bank: ReplicaId,
    pub kind: ChangeKind,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Addresses,
    /// Replaces all keys, and restarts the replica with them once the change is certified.
    Rotation,
    /// Replaces all keys of one of the f faulty members. Its replica restarts with them at once,
    /// and is correct from then on. A thief uses the old keys wherever a link accepts them.
    Theft,
}

/// The random imperfections of the machines. The last five end with the last phase.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Noise {
    /// The resolution of time. A replica is polled at most once in each tick.
    pub tick_us: Micros,
    /// Each duration is uniform between half and one and a half times its mean.
    pub mean_sync_us: Micros,
    pub mean_verification_us: Micros,
    pub mean_job_us: Micros,
    /// The probability that a message vanishes without a reconnection.
    pub drop_fraction: f64,
    pub duplicate_fraction: f64,
    /// The probability that a message takes up to half a second longer.
    pub straggler_fraction: f64,
    /// The probability that an iteration of an executor stalls before its block's outputs leave.
    #[serde(default)]
    pub executor_stall_fraction: f64,
    #[serde(default)]
    pub mean_executor_stall_us: Micros,
}

impl Default for Noise {
    fn default() -> Self {
        Self {
            tick_us: 250,
            mean_sync_us: 400,
            mean_verification_us: 150,
            mean_job_us: 2 * MILLISECOND,
            drop_fraction: 0.0,
            duplicate_fraction: 0.0,
            straggler_fraction: 0.0,
            executor_stall_fraction: 0.0,
            mean_executor_stall_us: 0,
        }
    }
}

/// Something that goes wrong for an interval.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Disruption {
    pub start: Micros,
    pub end: Micros,
    pub kind: DisruptionKind,
}

/// What goes wrong.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DisruptionKind {
    /// A fault of the scenario schema. A rollback restores the disk of `copy_age` before the start.
    Fault {
        fault: Fault,
        copy_age: Micros,
    },
    /// Drops `traffic` from `sources` to `targets`, in that direction only.
    Partition {
        sources: Vec<ReplicaId>,
        targets: Vec<ReplicaId>,
        traffic: Traffic,
    },
    /// Stops the replicas and drops all their unsynced writes.
    PowerLoss {
        replicas: Vec<ReplicaId>,
    },
    /// Crashes the replica within the poll of its `write_count`-th next write.
    CrashAtWrite {
        replica: ReplicaId,
        write_count: usize,
    },
    /// Crashes the replica in place of the `message_count`-th next message between its orderer and its executor.
    CrashAtMessage {
        replica: ReplicaId,
        message_count: usize,
    },
    /// The replica's orderer keeps running.
    StoppedExecutor {
        replica: ReplicaId,
    },
    ClockSkew {
        replica: ReplicaId,
        offset_us: i64,
    },
    SlowDisk {
        replica: ReplicaId,
        extra_us: Micros,
    },
    /// The free space falls below the reserve, but no write fails.
    FullDisk {
        replica: ReplicaId,
    },
    /// Crashes the replica and destroys some of its synced records, which it notices.
    LogDamage {
        replica: ReplicaId,
    },
    Storage {
        replica: ReplicaId,
        fault: StorageFault,
    },
    /// `recipients` talk to the second copy of every twin, and all others to the first.
    TwinPartition {
        recipients: Vec<ReplicaId>,
    },
}

impl From<Fault> for DisruptionKind {
    fn from(fault: Fault) -> Self {
        Self::Fault { fault, copy_age: 30 * SECOND }
    }
}

/// Removes from the object `value` the entries that equal those of `default`, and the nulls.
fn remove_defaults(value: &mut Value, default: &Value) {
    match value {
        Value::Object(entries) => entries.retain(|key, entry| {
            let is_default = entry.is_null() || *entry == default[key];
            remove_defaults(entry, &default[key]);
            !is_default
        }),
        Value::Array(items) => {
            items.iter_mut().for_each(|item| remove_defaults(item, &Value::Null))
        }
        _ => {}
    }
}

impl Plan {
    /// Reads a plan that [`Self::write_file`] wrote.
    pub fn read_file(path: &Path) -> Result<Self> {
        let parse_file = || {
            let plan: Self = serde_json::from_slice(&std::fs::read(path)?)?;
            plan.validate_contents().map(|()| plan)
        };
        parse_file().with_context(|| format!("cannot load plan {}", path.display()))
    }

    fn validate_contents(&self) -> Result<()> {
        anyhow::ensure!(self.noise.tick_us > 0, "noise.tick_us is 0, expected at least 1");
        self.hardware.validate_contents()?;
        self.member_hardware.values().try_for_each(Hardware::validate_contents)?;
        self.scenario.validate_contents()
    }

    pub(super) fn get_hardware(&self, member: ReplicaId) -> Hardware {
        *self.member_hardware.get(&member).unwrap_or(&self.hardware)
    }

    /// Plans a run whose latencies are to be compared with those of real hosts.
    pub fn create_measurement(
        scenario: Scenario,
        policy: Policy,
        seed: u64,
        hardware: &ClusterHardware,
    ) -> Self {
        let mut plan = Self::from_scenario(scenario, policy, seed);
        plan.set_hardware(hardware.common);
        plan.member_hardware.clone_from(&hardware.members);
        // Real hosts also wait for their start time, and make their first decision meanwhile.
        plan.idle_start_us = 1_500 * MILLISECOND;
        plan
    }

    /// Runs the plan on `hardware`. The replicas' limits shrink by its `request_weight`.
    pub fn set_hardware(&mut self, hardware: Hardware) {
        self.hardware = hardware;
        let mempool = &mut self.config.mempool;
        let scale_limit = |limit: u64| (limit as f64 / hardware.request_weight) as u64;
        mempool.cluster_bytes_per_s = scale_limit(mempool.cluster_bytes_per_s);
        mempool.cluster_requests_per_s = scale_limit(mempool.cluster_requests_per_s);
        mempool.cluster_window_bytes = scale_limit(mempool.cluster_window_bytes as u64) as usize;
        mempool.min_egress_bytes_per_s = scale_limit(mempool.min_egress_bytes_per_s);
        mempool.fetch_bytes_per_s = scale_limit(mempool.fetch_bytes_per_s);
        for limit in [&mut mempool.batch_bytes, &mut mempool.retention_bytes] {
            *limit = scale_limit(*limit as u64) as usize;
        }
        for limit in [
            &mut self.config.served_bytes_per_s,
            &mut self.config.min_served_bytes_per_s,
            &mut self.config.history_fill_bytes_per_s,
            &mut self.config.min_history_fill_bytes_per_s,
        ] {
            *limit = scale_limit(*limit);
        }
        self.noise.mean_sync_us = hardware.sync_us.unwrap_or(self.noise.mean_sync_us);
    }

    /// Writes the plan as JSON. Settings with default values are left out, so that a stored plan
    /// follows the product's defaults.
    pub fn write_file(&self, path: &Path) -> Result<()> {
        let mut value = serde_json::to_value(self)?;
        remove_defaults(&mut value["config"], &serde_json::to_value(ReplicaConfig::default())?);
        remove_defaults(&mut value, &Value::Null);
        std::fs::write(path, format!("{value}\n"))
            .with_context(|| format!("cannot write plan {}", path.display()))
    }

    /// Plans a run of a valid `scenario` on machines without further imperfections.
    /// Seed 0 has the scenario's own workload.
    pub fn from_scenario(mut scenario: Scenario, policy: Policy, seed: u64) -> Self {
        scenario.seed = scenario.seed.wrapping_add(seed);
        let disruptions = scenario.list_faults().into_iter().map(|scheduled| Disruption {
            start: scheduled.start,
            end: scheduled.end,
            kind: scheduled.fault.into(),
        });
        Self {
            seed: scenario.seed,
            parameters: Parameters::create_with_latest_rules(policy),
            config: ReplicaConfig::default(),
            noise: Noise::default(),
            hardware: Hardware::default(),
            member_hardware: BTreeMap::new(),
            storage: StorageSettings::default(),
            disruptions: disruptions.collect(),
            adversary: None,
            stable_duration_us: None,
            bundles_eagerly: false,
            reads_statements: false,
            client_port: Default::default(),
            twins: Vec::new(),
            skips_startup: false,
            idle_start_us: 0,
            skips_suspension: false,
            next_rules: Vec::new(),
            upgrade: None,
            changes: Vec::new(),
            operator: OperatorOptions::default(),
            thief: ThiefStrategy::default(),
            required_marks: Vec::new(),
            scenario,
        }
    }
}
