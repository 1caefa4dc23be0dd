//! One host's part of a run: its genesis, configs and files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use wulan_node::{NodeConfig, ReplicaSecrets};
use wulan_types::testing::derive_seed;
use wulan_types::{BankId, Ed25519, Genesis, Micros, ReplicaId, SECOND};

use super::arguments::{RunArguments, apply_setting};
use super::files::{empty_directory, has_extension, remove_directory, remove_file};
use super::placement::{Placement, Port};
use crate::records::RunDescription;
use crate::report::write_output;
use crate::scenario::{FaultTargets, Scenario, ScheduledFault};
use crate::workload::Workload;

const NICENESS_BESIDE_LOAD: i32 = 10;
const SEGMENTS_PER_RETENTION: u64 = 6;
const DEFAULT_DRAIN_S: u16 = 8;
const PARAMETER_PREFIX: &str = "parameters.";
const GENESIS_FILE: &str = "genesis.json";
/// The start time, which tells `--resume` that the directory belongs to its run.
const START_FILE: &str = "start-at";

pub(super) struct Plan {
    pub arguments: RunArguments,
    pub scenario: Scenario,
    pub faults: Vec<ScheduledFault>,
    pub workload: Arc<Workload>,
    pub placement: Placement,
    pub genesis: Genesis,
    /// Belongs to the lab, which deletes it.
    pub work_directory: PathBuf,
    pub history_directory: PathBuf,
    packet_bytes: usize,
}

impl Plan {
    /// `scenario` is as its file has it.
    pub fn new(arguments: &RunArguments, scenario: Scenario) -> Result<Self> {
        let scenario = arguments.scenario_options.apply_overrides(scenario)?;
        let placement = Placement::new(&arguments.host_options, scenario.replicas)?;
        let workload = Workload::new(&scenario);
        let options = &arguments.process_options;
        let mut genesis = workload.create_genesis(&Ed25519, arguments.scenario_options.policy);
        workload.add_encryption_keys(&mut genesis);
        if !workload.can_encrypt() {
            eprintln!(
                "note: request_bytes is {}, too few for an encrypted remittance, so this cluster does not encrypt",
                scenario.request_bytes
            );
        }
        for (id, member) in (0..).zip(&mut genesis.members) {
            member.peer_address = placement.get_public_address(id, Port::Peer);
            member.client_address = placement.get_public_address(id, Port::Client);
        }
        if let Some(back_office) = scenario.back_office {
            ensure!(
                arguments.host_options.hosts.is_empty() && options.retention_s.is_none(),
                "[back_office] needs one machine, and replaces --retention-s"
            );
            let policy = genesis.parameters.retention.get_or_insert_default();
            policy.duration_s = Some(back_office.retention_s);
            policy.max_segment_duration_s =
                back_office.retention_s.div_ceil(SEGMENTS_PER_RETENTION);
        } else if options.retention_s.is_some() {
            let policy = genesis.parameters.retention.get_or_insert_default();
            (policy.duration_s, policy.waives_archives) = (options.retention_s, true);
        }
        for setting in &options.settings {
            if let Some(key) = setting.key.strip_prefix(PARAMETER_PREFIX) {
                genesis.parameters = apply_setting(&genesis.parameters, key, &setting.value)?;
            }
        }
        genesis.validate_contents()?;
        let output_directory = &arguments.output_directory;
        let data_directory = options.data_directory.as_ref().unwrap_or(output_directory);
        let work_directory =
            data_directory.join(format!("wulan-lab-host-{}", placement.host_index));
        let history_directory = options.history_directory.clone();
        let history_directory =
            history_directory.unwrap_or_else(|| output_directory.join("history"));
        let mut plan = Self {
            arguments: arguments.clone(),
            faults: scenario.list_faults(),
            scenario,
            workload,
            placement,
            genesis,
            work_directory: std::path::absolute(work_directory)?,
            history_directory: std::path::absolute(history_directory)?,
            packet_bytes: 0,
        };
        plan.packet_bytes = plan.create_config(0)?.network.packet_bytes.into();
        Ok(plan)
    }

    /// Returns the time at which the terminals of a run on several hosts stop waiting for answers.
    pub fn get_drain_deadline(&self) -> Option<Micros> {
        let drain_s = self.arguments.host_options.drain_s.unwrap_or(DEFAULT_DRAIN_S);
        let started_at = self.get_agreed_start().filter(|_| self.placement.hosts.len() > 1)?;
        Some(started_at + self.scenario.get_duration() + Micros::from(drain_s) * SECOND)
    }

    pub fn is_resumed(&self) -> bool {
        self.arguments.host_options.resume
    }

    /// Returns the highest rate of this host's terminals.
    pub fn compute_peak_rate(&self) -> f64 {
        let rates = self.scenario.phases.iter().flat_map(|phase| phase.rate.get_bounds());
        let terminals = self.placement.list_local_terminals(&self.workload);
        rates.fold(0.0, f64::max) * self.workload.compute_rate_share(&terminals)
    }

    /// Returns whether this host's terminals get CPU time before its replicas. Busy replicas would
    /// otherwise slow down their own load, which real terminals do not allow.
    pub fn prioritizes_load(&self) -> bool {
        /// A lighter load leaves the replicas their share beside other programs.
        const MIN_RATE: f64 = 10_000.0;
        self.compute_peak_rate() >= MIN_RATE
    }

    pub fn yield_to_load(&self, child: &super::child::Child) {
        if self.prioritizes_load() {
            child.lower_priority(NICENESS_BESIDE_LOAD);
        }
    }

    /// Returns `--start-at`. A run on one machine starts when it is ready.
    pub fn get_agreed_start(&self) -> Option<Micros> {
        self.arguments.host_options.start_at.map(|seconds| Micros::from(seconds) * SECOND)
    }

    pub fn describe_run(&self, started_at: Micros) -> RunDescription {
        RunDescription {
            scenario: self.scenario.clone(),
            policy: self.genesis.parameters.policy,
            rate_scale: self.arguments.scenario_options.rate_scale,
            packet_bytes: self.packet_bytes,
            is_simulated: false,
            host_count: self.placement.hosts.len(),
            started_at,
        }
    }

    pub fn get_home_directory(&self, replica_id: ReplicaId) -> PathBuf {
        self.work_directory.join(format!("replica-{replica_id}"))
    }

    pub fn get_key_file(&self, replica_id: ReplicaId) -> PathBuf {
        self.get_home_directory(replica_id).join("replica.key")
    }

    pub fn get_link_file(&self, replica_id: ReplicaId) -> PathBuf {
        self.get_home_directory(replica_id).join("links.json")
    }

    pub fn get_block_file(&self, replica_id: ReplicaId) -> PathBuf {
        self.history_directory.join(format!("replica-{replica_id}.blocks"))
    }

    pub fn get_trace_file(&self, replica_id: ReplicaId) -> PathBuf {
        self.get_host_directory().join(format!("replica-{replica_id}.traces"))
    }

    /// Returns the directory of this host's genesis, request records and logs.
    pub fn get_host_directory(&self) -> PathBuf {
        self.history_directory.join(format!("host-{}", self.placement.host_index))
    }

    pub fn get_genesis_file(&self) -> PathBuf {
        self.get_host_directory().join(GENESIS_FILE)
    }

    /// Returns the files of this host's directory that have `extension`.
    pub fn list_host_files(&self, extension: &str) -> Result<Vec<PathBuf>> {
        let entries = fs::read_dir(self.get_host_directory())?;
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.retain(|path| has_extension(path, extension));
        paths.sort();
        Ok(paths)
    }

    /// Returns whether the replica needs the lying wrapper at some time of the run.
    pub fn may_be_byzantine(&self, replica_id: ReplicaId) -> bool {
        let mut faults = self.faults.iter().map(|scheduled| &scheduled.fault);
        faults.any(|fault| fault.kind.is_byzantine() && fault.replicas.may_include(replica_id))
    }

    /// Picks the replicas with the fewest faults. One complete log suffices; the others are spares
    /// for faults that hit an unforeseen replica.
    fn exports_entries(&self, replica_id: ReplicaId) -> bool {
        let faults = || self.faults.iter().map(|scheduled| &scheduled.fault);
        let has_leader_fault = faults().any(|fault| fault.replicas == FaultTargets::Leader);
        let exporter_count =
            2 + usize::from(has_leader_fault) + 2 * usize::from(self.placement.hosts.len() > 1);
        self.rank_by_fewest_faults().iter().take(exporter_count).any(|&id| id == replica_id)
    }

    pub fn rank_by_fewest_faults(&self) -> Vec<ReplicaId> {
        let faults = || self.faults.iter().map(|scheduled| &scheduled.fault);
        let mut ids: Vec<_> = (0..self.scenario.replicas as ReplicaId).collect();
        // The smallest banks come first, because their replicas have the least other work.
        ids.sort_by_key(|&id| {
            let fault_count = faults().filter(|fault| fault.replicas.may_include(id)).count();
            (self.may_be_byzantine(id), fault_count, std::cmp::Reverse(id))
        });
        ids
    }

    pub fn create_config(&self, replica_id: ReplicaId) -> Result<NodeConfig> {
        let options = &self.arguments.process_options;
        let replica_count = self.placement.list_local_replicas().len().max(1);
        let mut config = NodeConfig {
            peer_listen_address: self.placement.get_listen_address(replica_id, Port::Peer),
            client_listen_address: self.placement.get_listen_address(replica_id, Port::Client),
            operator_listen_address: self.placement.get_listen_address(replica_id, Port::Operator),
            thread_count: Some((count_cores() / replica_count).max(1)),
            link_conditions_file: Some(self.get_link_file(replica_id)),
            history_file: Some(self.get_block_file(replica_id)),
            trace_file: Some(self.get_trace_file(replica_id)),
            export_entries: self.exports_entries(replica_id),
            ..NodeConfig::default()
        };
        for setting in &options.settings {
            if !setting.key.starts_with(PARAMETER_PREFIX) {
                config = apply_setting(&config, &setting.key, &setting.value)?;
            }
        }
        Ok(config)
    }

    /// Replaces the files of an earlier run, unless this one resumes it. Returns the lock on them.
    pub fn prepare_directories(&self) -> Result<File> {
        let lock = lock_directory(&self.work_directory)?;
        let start_text = format!("{:?}\n", self.arguments.host_options.start_at);
        if self.is_resumed() {
            let stored_text = fs::read_to_string(self.work_directory.join(START_FILE));
            ensure!(
                stored_text.is_ok_and(|text| text == start_text),
                "--resume: {} holds no run with this --start-at",
                self.work_directory.display()
            );
        } else {
            self.remove_earlier_run()?;
        }
        for replica_id in self.placement.list_local_replicas() {
            // A resumed run may have replaced them.
            let secrets = ReplicaSecrets::read_file(&self.get_key_file(replica_id))
                .unwrap_or_else(|_| derive_secrets(replica_id, 0));
            let (home, config) =
                (self.get_home_directory(replica_id), self.create_config(replica_id)?);
            wulan_node::create_home(&home, &self.genesis, &secrets, &config)?;
            if self.scenario.back_office.is_some() {
                wulan_node::create_archive(&home)?;
            }
        }
        if !self.is_resumed() {
            wulan_node::write_new_file(&self.work_directory.join(START_FILE), &start_text, false)?;
        }
        write_output(&self.get_host_directory(), GENESIS_FILE, serde_json::to_vec(&self.genesis)?)?;
        Ok(lock)
    }

    fn remove_earlier_run(&self) -> Result<()> {
        empty_directory(&self.work_directory)?;
        remove_directory(&self.get_host_directory())?;
        let ids = self.placement.list_local_replicas().into_iter();
        let results =
            ["summary.json", "report.html", &get_host_summary_name(self.placement.host_index)];
        let results = results.map(|name| self.arguments.output_directory.join(name));
        ids.map(|id| self.get_block_file(id)).chain(results).try_for_each(|path| remove_file(&path))
    }
}

/// Returns the keys of a replica after `replacement_count` replacements.
pub(super) fn derive_secrets(replica_id: ReplicaId, replacement_count: u32) -> ReplicaSecrets {
    ReplicaSecrets {
        node: None,
        bank: (replacement_count > 0).then_some(BankId(replica_id)),
        signing_seed: derive_seed("signing", replica_id, replacement_count),
        transport_seed: derive_seed("transport", replica_id, replacement_count),
    }
}

/// Returns the name of a host's summary file.
pub(super) fn get_host_summary_name(host_index: usize) -> String {
    format!("host-{host_index}{}", super::merge::HOST_SUMMARY_SUFFIX)
}

/// Returns the number of cores that this process may use.
pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn lock_directory(path: &Path) -> Result<File> {
    let directory = fs::create_dir_all(path)
        .and_then(|()| File::open(path))
        .with_context(|| format!("cannot create {}", path.display()))?;
    directory.try_lock().with_context(|| format!("another run is using {}", path.display()))?;
    Ok(directory)
}
