//! The command line of `lab run`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::scenario::ScenarioOptions;

/// Faults and the checker depend on these keys of `config.toml`.
const RESERVED_KEYS: [&str; 4] =
    ["data_directory", "history_file", "link_conditions_file", "trace_file"];

/// The arguments of `lab run`.
#[derive(Debug, Clone, clap::Args)]
pub struct RunArguments {
    /// The scenario file
    pub scenario: PathBuf,
    /// Receives summary.json, report.html and history/
    #[arg(long, value_name = "D")]
    pub output_directory: PathBuf,
    #[command(flatten)]
    pub scenario_options: ScenarioOptions,
    #[command(flatten)]
    pub process_options: ProcessOptions,
    #[command(flatten)]
    pub host_options: HostOptions,
}

/// How real replicas are set up.
#[derive(Debug, Clone, Default, clap::Args)]
pub struct ProcessOptions {
    /// Holds the replicas' disks during the run [default: the output directory]
    #[arg(long, value_name = "D")]
    pub data_directory: Option<PathBuf>,
    /// Holds the request records, headers and logs [default: history/ in the output directory]
    #[arg(long, value_name = "D")]
    pub history_directory: Option<PathBuf>,
    /// Keeps the replicas' home and data directories after the run
    #[arg(long)]
    pub keep_data: bool,
    /// Prunes the history after this many seconds, without archives
    #[arg(long, value_name = "N")]
    pub retention_s: Option<u64>,
    /// Leaves delay, loss and bandwidth to the real network
    #[arg(long)]
    pub no_emulation: bool,
    /// Sets a key of config.toml, such as network.packet_bytes=16000, or with the prefix
    /// `parameters.` a parameter of the genesis
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_setting)]
    pub settings: Vec<Setting>,
}

/// This host's part in a run on several machines.
#[derive(Debug, Clone, Default, clap::Args)]
#[command(next_help_heading = "Several machines")]
pub struct HostOptions {
    /// Host names, separated by commas. The first run the replicas, and any others the terminals
    #[arg(long, value_name = "LIST", value_delimiter = ',', requires_all = ["host_index", "start_at"])]
    pub hosts: Vec<String>,
    /// This host's index in --hosts
    #[arg(long, value_name = "I", requires = "hosts")]
    pub host_index: Option<usize>,
    /// When the first phase starts. Every host must be ready by then
    #[arg(long, value_name = "UNIX_SECONDS", requires = "hosts")]
    pub start_at: Option<u32>,
    /// How many hosts run replicas [default: one for each replica, if there are enough]
    #[arg(long, value_name = "K", requires = "hosts")]
    pub replica_hosts: Option<usize>,
    /// The first port; replica R listens on the three from PORT + 3 R [default: 7400, or free ports
    /// on one machine]
    #[arg(long, value_name = "PORT")]
    pub base_port: Option<u16>,
    /// How long after the last phase terminals wait for answers [default: 8]
    #[arg(long, value_name = "SECONDS", requires = "hosts")]
    pub drain_s: Option<u16>,
    /// Continues this host's interrupted run, with its disks and history, at the current time
    #[arg(long, requires = "hosts")]
    pub resume: bool,
}

/// One `--set KEY=VALUE`.
#[derive(Debug, Clone)]
pub struct Setting {
    pub key: String,
    pub value: toml::Value,
}

fn parse_setting(text: &str) -> Result<Setting> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    ensure!(
        !RESERVED_KEYS.contains(&key.trim()),
        "the lab chooses {key}; see --data-directory and --history-directory"
    );
    // The shell removes quotes, so a bare word is a string.
    let value = value.parse().unwrap_or_else(|_| value.into());
    Ok(Setting { key: key.trim().into(), value })
}

/// Returns `target` with the dotted `key` set to `value`.
pub(super) fn apply_setting<T: Serialize + DeserializeOwned>(
    target: &T,
    key: &str,
    value: &toml::Value,
) -> Result<T> {
    // TOML has no numeric keys, which tables by bank need.
    let mut root = serde_json::to_value(target)?;
    let mut field = &mut root;
    for name in key.split('.') {
        ensure!(field.is_object() || field.is_null(), "--set {key}: no such key");
        field = &mut field[name];
    }
    *field = serde_json::to_value(value)?;
    serde_json::from_value(root).with_context(|| format!("invalid --set {key}={value}"))
}

#[test]
fn setting_applies_to_parameters_with_acceptance_rules() {
    let mut parameters = wulan_types::testing::TestCluster::new(4).genesis.parameters.clone();
    let rule = wulan_types::AcceptanceRule { first_account: 0, last_account: 1, timeout_us: 1 };
    parameters.acceptance_rules.insert(wulan_types::BankId(1), rule);
    let changed = apply_setting(&parameters, "synthetic_reference_count", &10.into()).unwrap();
    parameters.synthetic_reference_count = 10;
    assert_eq!(changed, parameters);
    assert!(apply_setting(&parameters, "synthetic_reference_count.x", &10.into()).is_err());
}
