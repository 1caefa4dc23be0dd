//! Starts a node's parts, connects them, and stops them on a signal.

use std::fs::OpenOptions;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use tokio::runtime::Runtime;
use tokio::sync::mpsc;
use wulan_migration::UpgradeResponder;
use wulan_replica::{Core, Event, Replica, Setup};
use wulan_storage::{Log, Recovery, Storage};
use wulan_types::{Digest, KeyHistory, Keyring};

use crate::activity::Activity;
use crate::api::start_api;
use crate::archive::ArchiveLink;
use crate::clock::Clock;
use crate::core_loop::{CoreLoop, Outputs};
use crate::history::HistoryWriter;
use crate::inbox::Inbox;
use crate::key_changes::KeyChangeHandler;
use crate::logging::{flush_log, start_logging};
use crate::memory_reserve::grow_reserve;
use crate::operator::serve_operator_port;
use crate::peers::{Decoder, Peers};
use crate::process::{
    ConnectionLimits, delay_restart, ignore_hangups, install_panic_hook, report_readiness,
    spawn_thread, stop_after_failed_write,
};
use crate::sampler::{ConditionsWatcher, Sampler};
use crate::status::StatusSource;
use crate::terminals::{Reply, bind_listener, create_acceptor, serve_client_port};
use crate::upgrade::{UpgradeInbox, answer_upgrades, run_upgrade};
use crate::verifier::Verifier;
use crate::workers::{JobQueues, Recorder, start_encoder, start_reclaimer};
use crate::{ClientPortConfig, Gateway, Home, TerminationSignals, raise_file_limit};

/// Each element holds the replies of one iteration of the core thread.
const REPLY_QUEUE_LENGTH: usize = 1_024;

/// Runs the replica of `home_directory` until SIGTERM or SIGINT. `wrap` turns the recovered
/// replica into the state machine to drive.
///
/// The node takes over the process: a panic or a failed write ends it with exit code 1, and the
/// caller should exit after this returns.
pub fn run_node(home_directory: &Path, wrap: impl FnOnce(Replica) -> Box<dyn Core>) -> Result<()> {
    ignore_hangups()?;
    delay_restart();
    let home = Home::open(home_directory)?;
    ensure!(
        home.data_directory.is_dir(),
        "data directory {} does not exist; mount its volume, or run `wulan init` to start with an empty one",
        home.data_directory.display()
    );
    start_logging(home.config.log_format)?;
    install_panic_hook();
    let result = run_replica(home, wrap);
    flush_log();
    result
}

fn run_replica(mut home: Home, wrap: impl FnOnce(Replica) -> Box<dyn Core>) -> Result<()> {
    let limits = ConnectionLimits::new(raise_file_limit(), home.config.client_port.max_connections);
    if wulan_migration::is_upgrade_pending(&home.data_directory) {
        home.key_history = run_upgrade(&home, limits.operator)?.into();
    }
    let keyring = home.create_keyring();
    let cluster_id = keyring.committee.cluster_id;
    let recovery = Recovery::open_directory(
        &home.data_directory,
        cluster_id,
        home.replica_id,
        home.config.storage.clone(),
    )
    .with_context(|| format!("cannot open {}", home.data_directory.display()))?;
    if let Some(legacy) = wulan_migration::open_legacy_history(&home.data_directory)? {
        recovery.get_store().attach_legacy_history(Arc::new(legacy));
    }
    let node = Node::new(home, keyring, recovery.get_store(), limits)?;
    let _runtime_guard = node.runtime.enter();
    let replies = node.start_servers()?;
    let (replica, log) = node.recover_replica(recovery)?;
    // Until here a signal ends the process at once, which recovery tolerates.
    let mut signals = TerminationSignals::install_handlers()?;
    let core_loop = node.start_workers(wrap(replica), log, replies)?;
    let core_thread = spawn_thread("core", move || core_loop.run_loop())?;
    report_readiness();
    node.runtime.block_on(signals.wait_for_signal());
    node.inbox.close_queues();
    core_thread.join().expect("a panic ends the process");
    tracing::info!("stopped");
    Ok(())
}

/// The parts that several threads share.
struct Node {
    home: Home,
    keyring: Keyring,
    limits: ConnectionLimits,
    runtime: Runtime,
    clock: Clock,
    inbox: Arc<Inbox>,
    activity: Arc<Activity>,
    verifier: Arc<Verifier>,
    gateway: Arc<Gateway>,
    storage: Arc<Storage>,
    archive: Arc<ArchiveLink>,
    status: Arc<StatusSource>,
}

impl Node {
    fn new(
        home: Home,
        keyring: Keyring,
        storage: Arc<Storage>,
        limits: ConnectionLimits,
    ) -> Result<Self> {
        let clock = Clock::new();
        let committee = home.key_history.get_committee().clone();
        let cluster_id = committee.cluster_id;
        let inbox = Arc::new(Inbox::new(committee.get_size()));
        let activity = Activity::new(home.replica_id);
        let verifier = Verifier::new(committee, inbox.clone(), activity.clone(), clock);
        let pacing = verifier.pacing.clone();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads((home.config.get_thread_count() / 2).clamp(2, 6))
            .thread_name("client")
            .on_thread_park(move || pacing.pause_thread())
            .enable_all()
            .build()?;
        let gateway = Gateway::new(
            limits.client,
            home.config.client_port.max_packets_per_s,
            cluster_id,
            verifier.clone(),
            activity.clone(),
            clock,
        );
        let archive = ArchiveLink::new(&home.config.archive.socket_file);
        storage.attach_archive(archive.create_reader(cluster_id));
        let status = Arc::new(StatusSource {
            archive: archive.clone(),
            publication: None.into(),
            network: OnceLock::new(),
            requested_buffer_bytes: home.config.network.socket_buffer_bytes,
            genesis: home.genesis.clone(),
            cluster_id,
            gateway: gateway.clone(),
            storage: storage.clone(),
            clock,
        });
        tracing::info!(
            replica = home.replica_id,
            %cluster_id,
            peer_address = %home.config.peer_listen_address,
            client_address = %home.config.client_listen_address,
            operator_address = %home.config.operator_listen_address,
            max_connections = limits.client,
            "starting"
        );
        Ok(Self {
            home,
            keyring,
            limits,
            runtime,
            clock,
            inbox,
            activity,
            verifier,
            gateway,
            storage,
            archive,
            status,
        })
    }

    /// Starts the operator port, which answers during recovery, and the delivery of replies.
    fn start_servers(&self) -> Result<mpsc::Sender<Vec<Reply>>> {
        self.start_operator_port()?;
        let archive = self.archive.clone();
        spawn_thread("archive", move || archive.poll_status())?;
        let (sender, mut receiver) = mpsc::channel::<Vec<Reply>>(REPLY_QUEUE_LENGTH);
        let gateway = self.gateway.clone();
        tokio::spawn(async move {
            while let Some(replies) = receiver.recv().await {
                replies.into_iter().for_each(|reply| gateway.deliver_reply(reply));
            }
        });
        Ok(sender)
    }

    /// The port has its own thread, so that terminals cannot delay a health check.
    fn start_operator_port(&self) -> Result<()> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let address = self.home.config.operator_listen_address;
        let listener = runtime
            .block_on(async { bind_listener(address) })
            .with_context(|| format!("cannot listen on operator_listen_address {address}"))?;
        let (status, activity) = (self.status.clone(), self.activity.clone());
        let server = serve_operator_port(listener, self.limits.operator, status, activity);
        spawn_thread("operator", move || runtime.block_on(server))?;
        Ok(())
    }

    /// Opens the client port and the HTTP API. Before recovery has ended, a refused connection makes terminals
    /// fail over sooner than silence would.
    fn start_client_port(&self) -> Result<()> {
        let config = &self.home.config;
        let address = config.client_listen_address;
        let listener = bind_listener(address)
            .with_context(|| format!("cannot listen on client_listen_address {address}"))?;
        let acceptor = create_acceptor(
            &self.home.secrets.transport_seed,
            config.client_port.accepts_datagrams,
        )?;
        let limits =
            ClientPortConfig { max_connections: self.limits.client, ..config.client_port.clone() };
        tokio::spawn(serve_client_port(
            listener,
            acceptor,
            self.gateway.clone(),
            self.archive.clone(),
            limits,
        ));
        start_api(&self.home, self.gateway.clone(), self.limits.api)
    }

    fn recover_replica(&self, mut disk: wulan_storage::Recovery) -> Result<(Replica, Log)> {
        let setup = Setup {
            genesis: self.home.genesis.clone(),
            keyring: self.keyring.clone(),
            key_changes: self.home.key_history.get_changes().to_vec(),
            config: self.home.config.replica.clone(),
            nonce: Digest(rand::random()),
        };
        let mut recovery = wulan_replica::Recovery::new(setup, disk.get_snapshot(), &*self.storage);
        let summary = disk
            .replay_records(&mut |record| recovery.replay_record(record))
            .context("cannot replay the log")?;
        let inbox = self.inbox.clone();
        let log = disk.start_log(Box::new(move |result| match result {
            Ok(record_count) => inbox.push_completions([Event::Synced { record_count }]),
            Err(error) => stop_after_failed_write("a sync of the log failed", error),
        }))?;
        let now = self.clock.get_time();
        tracing::info!(duration_ms = now / 1_000, is_damaged = summary.is_damaged, "recovered");
        Ok((recovery.finish(now, summary.is_damaged), log))
    }

    fn start_workers(
        &self,
        core: Box<dyn Core>,
        log: Log,
        replies: mpsc::Sender<Vec<Reply>>,
    ) -> Result<CoreLoop> {
        let config = &self.home.config;
        let decided_epoch = core.get_status(self.clock.get_time()).epoch;
        self.activity
            .open_switch_log(self.home.data_directory.join("switches.json"), decided_epoch);
        let counters = self.activity.counters.clone();
        let upgrade_inbox = UpgradeInbox::new(self.keyring.committee.get_size());
        let decoder = Decoder {
            upgrade_inbox: upgrade_inbox.clone(),
            inbox: self.inbox.clone(),
            counters: counters.clone(),
            violators: self.verifier.violators.clone(),
            clock: self.clock,
        };
        let peers = Peers::start_network(&self.home, self.keyring.clone(), decoder)?;
        self.status.network.get_or_init(|| peers.network.clone());
        let key_history = KeyHistory::clone(&self.home.key_history);
        let responder =
            UpgradeResponder::new(&self.home.data_directory, key_history, self.storage.clone());
        let network = peers.network.clone();
        spawn_thread("upgrades", move || answer_upgrades(responder, &upgrade_inbox, &network))?;
        if let Some(path) = config.link_conditions_file.clone() {
            let mut watcher = ConditionsWatcher::new(path, peers.clone(), self.gateway.clone());
            watcher.apply_changes();
            spawn_thread("conditions", move || watcher.watch_file())?;
        }
        let sampler = Sampler {
            archive: self.archive.clone(),
            peers: peers.clone(),
            storage: self.storage.clone(),
            inbox: self.inbox.clone(),
            activity: self.activity.clone(),
            clock: self.clock,
        };
        // The core handles completions first, so this precedes every other event.
        sampler.send_environment(0);
        spawn_thread("sampler", move || sampler.run_samples())?;
        let executed_requests = self.activity.counters.executed_requests.clone();
        let max_bytes = config.get_max_reserved_memory_bytes();
        spawn_thread("reserve", move || grow_reserve(&executed_requests, max_bytes))?;
        self.verifier.start_workers((config.get_thread_count() / 2).clamp(2, 8))?;
        self.start_client_port()?;
        let open_history = |path: &Path| {
            HistoryWriter::open(path, config.export_entries)
                .with_context(|| format!("cannot open history_file {}", path.display()))
        };
        let history = config.history_file.as_deref().map(open_history).transpose()?;
        let open_traces = |path: &Path| {
            let file = OpenOptions::new().create(true).append(true).open(path);
            file.with_context(|| format!("cannot open trace_file {}", path.display()))
        };
        let trace_file = config.trace_file.as_deref().map(open_traces).transpose()?;
        Ok(CoreLoop {
            clock_steps: Default::default(),
            core,
            inbox: self.inbox.clone(),
            outputs: Outputs {
                key_changes: KeyChangeHandler::new(
                    &self.home,
                    peers.network.clone(),
                    self.storage.clone(),
                ),
                encoder: start_encoder(peers.clone())?,
                peers,
                log,
                verifier: self.verifier.clone(),
                gateway: self.gateway.clone(),
                replies,
                jobs: JobQueues::start_threads(&self.storage, &self.inbox)?,
                reclaimer: start_reclaimer()?,
                recorder: Recorder::start_thread(self.activity.clone(), history, trace_file)?,
                unrecorded_blocks: Vec::new(),
                storage: self.storage.clone(),
                counters,
            },
            status: self.status.clone(),
            tracer: self.activity.tracer.clone(),
            clock: self.clock,
        })
    }
}
