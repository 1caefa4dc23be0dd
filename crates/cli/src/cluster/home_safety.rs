//! What a replica that other machines can reach must not have in its home directory.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use wulan_client::SecretKind;
use wulan_node::{Home, read_genesis_file};
use wulan_types::RulesVersion;

use super::setup::{ADMIN_KEY_FILE, REPLICA_KEY_FILE};
use crate::output::Printer;

/// The homes of an older genesis predate the rule, and must still start.
const FIRST_STRICT_GENESIS: RulesVersion = 7;

/// Returns whether `path` can sign for the bank, or read or guess its remittances.
fn is_bank_key(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()).unwrap_or_default();
    let secret_names = [SecretKind::Reading, SecretKind::Tag].map(SecretKind::get_file_name);
    let is_signing_key = |text: String| hex::decode(text.trim()).is_ok_and(|seed| seed.len() == 32);
    name == ADMIN_KEY_FILE
        || secret_names.contains(&name)
        || (name.ends_with(".key")
            && name != REPLICA_KEY_FILE
            && fs::read_to_string(path).is_ok_and(is_signing_key))
}

/// Fails if `home_directory` has a key with which an intruder into the replica could pay or read.
pub fn check_home_keys(home_directory: &Path) -> Result<()> {
    if !home_directory.exists() {
        return Ok(());
    }
    let entries = fs::read_dir(home_directory).and_then(Result::<Vec<_>, _>::from_iter);
    let entries = entries.with_context(|| format!("cannot list {}", home_directory.display()))?;
    let mut paths: Vec<PathBuf> = entries.iter().map(fs::DirEntry::path).collect();
    paths.retain(|path| is_bank_key(path));
    paths.sort();
    if !paths.is_empty() {
        let names = Vec::from_iter(paths.iter().map(|path| path.display().to_string()));
        bail!(
            "whoever breaks into this replica could pay or read remittances with {}; move every key but {REPLICA_KEY_FILE} off its machine",
            names.join(", ")
        );
    }
    Ok(())
}

/// Precedes `start`, which reports a home that cannot be read.
pub fn check_reachable_home(home_directory: &Path, printer: Printer) -> Result<()> {
    // No signal handler exists yet, so a usual start reads neither the config nor the genesis here.
    let Err(error) = check_home_keys(home_directory) else { return Ok(()) };
    let Ok(config) = Home::read_config(home_directory) else { return Ok(()) };
    let addresses = [config.peer_listen_address, config.client_listen_address];
    if addresses.iter().all(|address| address.ip().is_loopback()) {
        return Ok(());
    }
    let genesis = read_genesis_file(&home_directory.join("genesis.json"))?;
    if genesis.parameters.get_initial_rules_version() >= FIRST_STRICT_GENESIS {
        return Err(error);
    }
    printer.print_note(&format!("warning: {error:#}"));
    Ok(())
}
