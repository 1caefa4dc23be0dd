//! Drives the upgrade of an earlier release's data directory, and later answers the peers' upgrades.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use tokio::runtime::Runtime;
use wulan_migration::{Upgrade, UpgradeResponder, UpgradeSetup, is_upgrade_message};
use wulan_network::{Network, Outgoing, Priority, Receiver};
use wulan_types::{IntervalLimit, KeyGeneration, KeyHistory, ReplicaId, SECOND};

use crate::Home;
use crate::api::serve_listener;
use crate::clock::{Clock, get_unix_time};
use crate::key_changes::list_peers;
use crate::peers::start_links;
use crate::process::report_readiness;
use crate::terminals::bind_listener;

const STEP_INTERVAL: Duration = Duration::from_millis(10);
const FULL_DISK_DELAY: Duration = Duration::from_secs(2);
const CACHE_LIFETIME: Duration = Duration::from_secs(10);
/// Of one peer. Further messages are dropped, and their senders repeat them.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const MAX_QUEUED_COUNT: usize = 256;

/// The upgrade messages that each peer has sent.
pub(crate) struct UpgradeInbox {
    queues: Mutex<Vec<Vec<(KeyGeneration, Bytes)>>>,
    arrival: Condvar,
}

impl UpgradeInbox {
    pub fn new(member_count: usize) -> Arc<Self> {
        Arc::new(Self { queues: vec![Vec::new(); member_count].into(), arrival: Condvar::new() })
    }

    fn take_messages(&self, timeout: Duration) -> Vec<(ReplicaId, KeyGeneration, Bytes)> {
        let mut queues = self.queues.lock();
        self.arrival.wait_while_for(
            &mut queues,
            |queues| queues.iter().all(Vec::is_empty),
            timeout,
        );
        let queues = (0..).zip(queues.iter_mut());
        queues
            .flat_map(|(peer, queue)| {
                queue.drain(..).map(move |(generation, frame)| (peer, generation, frame))
            })
            .collect()
    }
}

impl Receiver for UpgradeInbox {
    fn handle_message(&self, from: ReplicaId, key_generation: KeyGeneration, frame: Bytes) {
        let queue = &mut self.queues.lock()[usize::from(from)];
        let queued_bytes: usize = queue.iter().map(|(_, frame)| frame.len()).sum();
        if is_upgrade_message(&frame)
            && queue.len() < MAX_QUEUED_COUNT
            && queued_bytes < MAX_QUEUED_BYTES
        {
            queue.push((key_generation, frame));
            self.arrival.notify_one();
        }
    }

    fn handle_connected(&self, _: ReplicaId) {}
}

/// Returns the latest keys once a replica can start on the data directory. A full disk only delays that.
pub(crate) fn run_upgrade(home: &Home, max_operator_connections: usize) -> Result<KeyHistory> {
    let (clock, progress) = (Clock::new(), Arc::new(Mutex::new(String::new())));
    let _operator_port = start_operator_port(home, max_operator_connections, progress.clone())?;
    let log_limit = Mutex::new(IntervalLimit::default());
    let setup = UpgradeSetup {
        data_directory: home.data_directory.clone(),
        genesis: home.genesis.clone(),
        keyring: home.create_keyring(),
        key_history: KeyHistory::clone(&home.key_history),
        storage: home.config.storage.clone(),
        absent_members: home.config.replica.upgrade_absent_members.clone(),
        report_progress: Arc::new(move |step| {
            let text = format!("upgrading from an earlier release: {step}");
            if log_limit.lock().try_pass(clock.get_time(), 2 * SECOND) {
                tracing::info!("{text}");
            }
            *progress.lock() = text;
        }),
    };
    let inbox = UpgradeInbox::new(home.genesis.members.len());
    let network = start_links(home, inbox.clone())?;
    // The wait for the other banks is no part of this service's start.
    report_readiness();
    let result = loop {
        match drive_upgrade(home, &setup, &network, &inbox) {
            Err(error) if is_space_error(&error) => {
                (setup.report_progress)(&format!(
                    "the disk is full; the upgrade continues once it has space: {error:#}"
                ));
                std::thread::sleep(FULL_DISK_DELAY);
            }
            result => break result,
        }
    };
    network.shut_down();
    result.with_context(|| format!("cannot upgrade {}", home.data_directory.display()))
}

fn is_space_error(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    causes.any(|cause| matches!(cause.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn drive_upgrade(
    home: &Home,
    setup: &UpgradeSetup,
    network: &Network,
    inbox: &UpgradeInbox,
) -> Result<KeyHistory> {
    let mut upgrade = Upgrade::open_directory(setup.clone())?;
    let (clock, mut stored_change_count) = (Clock::new(), None);
    while !upgrade.is_finished() {
        std::thread::sleep(STEP_INTERVAL);
        for (peer, key_generation, frame) in inbox.take_messages(Duration::ZERO) {
            if key_generation == upgrade.get_key_history().get_committee().get_key_generation(peer)
            {
                upgrade.handle_message(clock.get_time(), peer, &frame)?;
            }
        }
        let history = upgrade.get_key_history();
        if stored_change_count.replace(history.get_change_count())
            != Some(history.get_change_count())
        {
            Home::get_stored_change_file(&home.config).store_history(history)?;
            network.set_peers(&list_peers(history));
        }
        for (recipients, frame) in upgrade.run_step(clock.get_time(), get_unix_time())? {
            send_frame(network, recipients.list_ids(&setup.keyring), frame);
        }
    }
    Ok(upgrade.get_key_history().clone())
}

fn send_frame(network: &Network, recipients: Vec<ReplicaId>, frame: Vec<u8>) {
    network.send(vec![Outgoing { recipients, priority: Priority::Bulk, message: frame.into() }]);
}

/// Answers every request but the liveness check with `progress`, until the runtime is dropped.
fn start_operator_port(
    home: &Home,
    max_connections: usize,
    progress: Arc<Mutex<String>>,
) -> Result<Runtime> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let address = home.config.operator_listen_address;
    let listener = (runtime.block_on(async { bind_listener(address) }))
        .with_context(|| format!("cannot listen on operator_listen_address {address}"))?;
    let describe_progress =
        async move || (StatusCode::SERVICE_UNAVAILABLE, format!("{}\n", progress.lock()));
    let router = Router::new().route("/live", get("live\n")).fallback(describe_progress);
    runtime.spawn(serve_listener(listener, max_connections, None, router));
    Ok(runtime)
}

/// Answers the peers that are still upgrading, for as long as the process runs.
pub(crate) fn answer_upgrades(
    mut responder: UpgradeResponder,
    inbox: &UpgradeInbox,
    network: &Network,
) {
    let clock = Clock::new();
    loop {
        let messages = inbox.take_messages(CACHE_LIFETIME);
        if messages.is_empty() {
            responder.clear_cache();
        }
        for (peer, _, frame) in messages {
            if let Some(answer) = responder.answer_message(clock.get_time(), peer, &frame) {
                send_frame(network, vec![peer], answer);
            }
        }
    }
}
