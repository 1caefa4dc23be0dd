//! The settings of `config.toml` that only earlier releases have.

const ARCHIVE_ADVICE: &str = "move its value to import_directory in the [archive] table, set location there to a new directory, and run `wulan archive`";
const RETENTION_ADVICE: &str = "remove it, and agree on a retention with `wulan admin propose retention`; until then nothing more is pruned";
const SCRUB_ADVICE: &str = "remove it, or set scrub_period_s instead";
const REMOVAL_ADVICE: &str = "remove it";

/// Each setting's path, and what the operator is to do.
const REMOVED_SETTINGS: [(&str, &str); 12] = [
    ("storage.archive_directory", ARCHIVE_ADVICE),
    ("storage.archive_start_height", "move its value to `start_height` in the table [archive]"),
    ("storage.retention_bytes", RETENTION_ADVICE),
    ("storage.scrub_bytes_per_s", SCRUB_ADVICE),
    ("storage.scrub_interval_s", SCRUB_ADVICE),
    ("storage.segment_bytes", "rename it to log_file_bytes"),
    ("replica.mempool.holding_leader_bytes_per_s", REMOVAL_ADVICE),
    ("replica.mempool.holding_leader_round_trip_us", REMOVAL_ADVICE),
    ("replica.rehearses_next_rules", REMOVAL_ADVICE),
    ("network.poll_interval_us", REMOVAL_ADVICE),
    ("network.control_packets_per_s", REMOVAL_ADVICE),
    ("network.max_coalescing_us", REMOVAL_ADVICE),
];
/// The same for a setting that remains, but no longer has the value `udp`.
const REMOVED_TRANSPORT: (&str, &str) =
    ("network.transport", "remove it to use `quic` on the same port, since `udp` is gone");

/// A config with settings that this release has removed.
#[derive(Debug, thiserror::Error)]
#[error("it has settings of an earlier release (see docs/upgrades.md):{0}")]
pub struct RemovedSettings(String);

/// Returns the `text` of a config in the form that this release parses.
pub fn convert_config(text: &str) -> Result<String, RemovedSettings> {
    // The caller's parser reports a syntax error.
    let root = toml::Value::Table(text.parse().unwrap_or_default());
    let find_value = |path: &str| path.split('.').try_fold(&root, toml::Value::get);
    let has_udp = find_value(REMOVED_TRANSPORT.0).and_then(toml::Value::as_str) == Some("udp");
    let removed = (REMOVED_SETTINGS.into_iter().filter(|(path, _)| find_value(path).is_some()))
        .chain(has_udp.then_some(REMOVED_TRANSPORT));
    match String::from_iter(removed.map(|(path, advice)| format!("\n  {path}: {advice}"))) {
        // `wulan testnet` of release 0.2.0 wrote this line. The setting is now in the genesis.
        lines if lines.is_empty() => Ok(text.replace("\nsynthetic_reference_count = 0\n", "\n\n")),
        lines => Err(RemovedSettings(lines)),
    }
}

#[test]
fn every_removed_setting_of_the_links_and_the_replica_is_listed() {
    let text = "replica.rehearses_next_rules = false
        [network]
        transport = 'udp'
        poll_interval_us = 1
        control_packets_per_s = 1
        max_coalescing_us = 1";
    let message = convert_config(text).unwrap_err().to_string();
    for (name, _) in text.lines().filter_map(|line| line.trim().split_once(" =")) {
        assert!(message.contains(name), "{name} is not in {message:?}");
    }
    assert!(convert_config("network.transport = 'tcp'").is_ok());
}
