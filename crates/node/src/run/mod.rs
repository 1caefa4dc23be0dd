//! The life of a replica's process: the order of its start, and of its stop.

mod addresses;
mod cpu;
mod memory_reserve;
mod node;
mod origin;
mod ports;
mod sampler;
mod upgrade;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use wulan_replica::{Cores, Replica};
use wulan_storage::Recovery;

use self::node::Node;
pub(crate) use self::origin::is_copy;
pub use self::origin::mark_directory_as_copy;
use self::ports::TerminalPorts;
use self::upgrade::run_upgrade;
use crate::api::watch_certificate;
use crate::home::{Home, NodeConfig};
use crate::operator::OperatorPort;
use crate::process::{
    ConnectionLimits, ServiceSignals, delay_restart, flush_log, install_panic_hook,
    raise_file_limit, report_readiness, spawn_thread, start_logging,
};

/// Runs the replica of `home_directory` until SIGTERM or SIGINT. `wrap` turns the recovered
/// replica into the state machines to drive.
///
/// The node takes over the process: a panic or a failed write ends it with exit code 1, and the
/// caller should exit after this returns.
pub fn run_node(home_directory: &Path, wrap: impl FnOnce(Replica) -> Cores) -> Result<()> {
    let signals = ServiceSignals::install_handlers()?;
    let config = Home::read_config(home_directory)?;
    start_logging(config.log_format)?;
    install_panic_hook();
    let result = run_replica(home_directory, &config, &signals, wrap);
    flush_log();
    result
}

fn run_replica(
    home_directory: &Path,
    config: &NodeConfig,
    signals: &ServiceSignals,
    wrap: impl FnOnce(Replica) -> Cores,
) -> Result<()> {
    let limits = ConnectionLimits::new(raise_file_limit(), config);
    // `/live` precedes every access to the data directory, whose duration has no bound.
    let operator_port =
        OperatorPort::start_thread(config.operator_listen_address, limits.operator)?;
    let api_acceptor = watch_certificate(&config.api)?;
    delay_restart();
    let (home, recovery) = open_data_directory(home_directory, &operator_port)?;
    let node = Node::new(home, recovery.get_store(), limits)?;
    let _runtime_guard = node.runtime.enter();
    operator_port.attach_status(node.status.clone());
    operator_port.set_progress("replaying the log".into());
    node.start_archive_polls()?;
    let (replica, log) = node.recover_replica(recovery)?;
    let (core_loop, executor_loop) = node.start_workers(wrap(replica), log)?;
    let mut signal_count = signals.subscribe_to_terminations();
    let ports = TerminalPorts::open_ports(&node, api_acceptor)?;
    let executor_thread = spawn_thread("executor", move || executor_loop.run_loop())?;
    let core_thread = spawn_thread("core", move || core_loop.run_loop())?;
    report_readiness();
    addresses::start_address_check(&node.home)?;
    node.runtime.block_on(async {
        _ = signal_count.wait_for(|&count| count > 0).await;
        let second_signal = async { _ = signal_count.wait_for(|&count| count > 1).await };
        ports.drain_calls(&node, second_signal).await;
    });
    crate::status::record_stop(&node.status);
    node.inbox.close_queues();
    for thread in [executor_thread, core_thread] {
        thread.join().expect("a panic ends the process");
    }
    tracing::info!("stopped");
    Ok(())
}

fn open_data_directory(
    home_directory: &Path,
    operator_port: &Arc<OperatorPort>,
) -> Result<(Home, Recovery)> {
    let mut home = Home::open(home_directory)?;
    ensure!(
        home.data_directory.is_dir(),
        "data directory {} does not exist; mount its volume, or run `wulan init` to start with an empty one",
        home.data_directory.display()
    );
    if wulan_migration::is_upgrade_pending(&home.data_directory) {
        let operator_port = operator_port.clone();
        home.key_history = run_upgrade(&home, move |text| operator_port.set_progress(text))?;
    }
    operator_port.set_progress("reading the snapshot".into());
    let recovery = Recovery::open_directory(
        &home.data_directory,
        home.key_history.get_committee().cluster_id,
        home.node_id,
        home.config.storage.clone(),
    )
    .with_context(|| format!("cannot open {}", home.data_directory.display()))?;
    if let Some(legacy) = wulan_migration::open_legacy_history(&home.data_directory)? {
        recovery.get_store().attach_legacy_history(Arc::new(legacy));
    }
    Ok((home, recovery))
}
