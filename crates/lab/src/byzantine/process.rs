//! A Byzantine replica as a real process.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};

use super::{FaultSet, FloodRate, SharedFaults, create_byzantine_cores};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

fn read_faults(faults_file: &Path) -> Result<FaultSet> {
    let parse_file =
        || Ok::<_, anyhow::Error>(serde_json::from_slice(&std::fs::read(faults_file)?)?);
    parse_file().with_context(|| format!("cannot load faults file {}", faults_file.display()))
}

/// Runs the replica of `home_directory` with the [`FaultSet`] that `faults_file` holds as JSON.
/// The lab replaces that file by rename.
pub fn run_byzantine_replica(home_directory: &Path, faults_file: &Path) -> Result<()> {
    let faults = SharedFaults::default();
    faults.store_faults(read_faults(faults_file)?);
    let (watched_faults, faults_file) = (faults.clone(), faults_file.to_owned());
    std::thread::Builder::new().name("faults".into()).spawn(move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            match read_faults(&faults_file) {
                Ok(current) => watched_faults.store_faults(current),
                Err(error) => return eprintln!("the faults no longer change: {error:#}"),
            }
        }
    })?;
    wulan_node::run_node(home_directory, |replica| {
        create_byzantine_cores(replica, faults, FloodRate::UNLIMITED, rand::random())
    })
}
