//! Creates a node's parts, and connects them.

use std::fs::OpenOptions;
use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use tokio::runtime::Runtime;
use wulan_migration::UpgradeResponder;
use wulan_replica::{Cores, Event, Replica, Setup};
use wulan_storage::{Log, Storage};
use wulan_types::{ClientMessage, Committee, Digest, KeyHistory, Keyring};

use super::memory_reserve::grow_reserve;
use super::origin::check_origin;
use super::sampler::{ConditionsWatcher, Sampler};
use crate::activity::Activity;
use crate::archive::ArchiveLink;
use crate::clock::Clock;
use crate::core_loop::{CoreLoop, Outputs};
use crate::executor_loop::ExecutorLoop;
use crate::history::HistoryWriter;
use crate::home::Home;
use crate::inbox::Inbox;
use crate::key_changes::KeyChangeHandler;
use crate::peers::{Decoder, Peers};
use crate::process::{ConnectionLimits, spawn_thread, stop_after_failed_write};
use crate::status::{StatusSource, observe_status};
use crate::terminals::{MessageVerifier, Session, SessionRegistry};
use crate::upgrade::{UpgradeInbox, answer_upgrades};
use crate::verifier::Verifier;
use crate::workers::{JobQueues, Recorder, start_encoder, start_reclaimer};

impl MessageVerifier for Verifier {
    fn submit_terminal_message(&self, session: &Arc<Session>, message: ClientMessage) {
        Verifier::submit_terminal_message(self, session, message);
    }

    fn submit_verified_query(&self, session: &Session, query: wulan_types::Query) {
        Verifier::submit_verified_query(self, session, query);
    }

    fn get_committee(&self) -> Arc<Committee> {
        Verifier::get_committee(self)
    }

    fn get_max_pause(&self) -> std::time::Duration {
        self.pacing.get_pause()
    }
}

/// The parts that several threads share.
pub(super) struct Node {
    pub home: Home,
    keyring: Keyring,
    pub limits: ConnectionLimits,
    pub runtime: Runtime,
    clock: Clock,
    pub inbox: Arc<Inbox>,
    activity: Arc<Activity>,
    verifier: Arc<Verifier>,
    pub sessions: Arc<SessionRegistry>,
    storage: Arc<Storage>,
    pub archive: Arc<ArchiveLink>,
    pub status: Arc<StatusSource>,
}

impl Node {
    pub fn new(mut home: Home, storage: Arc<Storage>, limits: ConnectionLimits) -> Result<Self> {
        home.config.client_port.max_connections = limits.client;
        let (clock, keyring) = (Clock::new(), home.create_keyring());
        let committee = home.key_history.get_committee().clone();
        let cluster_id = committee.cluster_id;
        let inbox = Arc::new(Inbox::new(committee.get_size()));
        let activity = Activity::new(home.node_id);
        let verifier = Verifier::new(committee, inbox.clone(), activity.clone(), clock);
        let pacing = verifier.pacing.clone();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads((home.config.get_thread_count() / 2).clamp(2, 6))
            .thread_name("client")
            .on_thread_park(move || pacing.pause_thread())
            .enable_all()
            .build()?;
        let sessions = SessionRegistry::new(
            &home.config.client_port,
            cluster_id,
            verifier.clone(),
            activity.clone(),
            clock,
        )?;
        let archive = ArchiveLink::new(&home.config.archive.socket_file);
        storage.attach_archive(archive.create_reader(cluster_id));
        let status = Arc::new(StatusSource {
            violators: verifier.violators.clone(),
            explained_rejections: Default::default(),
            activity: activity.clone(),
            archive: archive.clone(),
            publication: None.into(),
            network: OnceLock::new(),
            requested_buffer_bytes: home.config.network.socket_buffer_bytes,
            genesis: home.genesis.clone(),
            cluster_id,
            sessions: sessions.clone(),
            storage: storage.clone(),
            clock,
        });
        tracing::info!(
            replica = home.node_id,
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
            sessions,
            storage,
            archive,
            status,
        })
    }

    pub fn start_archive_polls(&self) -> Result<()> {
        let archive = self.archive.clone();
        Ok(spawn_thread("archive", move || archive.poll_status()).map(drop)?)
    }

    pub fn recover_replica(&self, mut disk: wulan_storage::Recovery) -> Result<(Replica, Log)> {
        let setup = Setup {
            node_id: self.home.node_id,
            bank: self.home.bank,
            genesis: self.home.genesis.clone(),
            keyring: self.keyring.clone(),
            key_changes: self.home.key_history.get_changes().to_vec(),
            config: self.home.config.replica.clone(),
            nonce: Digest(rand::random()),
            secret: rand::random(),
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
        wulan_storage::reject_abandoned_directory(&self.home.data_directory)?;
        if check_origin(&self.home.data_directory, self.status.clone())? {
            recovery.mark_copy();
        }
        let now = self.clock.get_time();
        tracing::info!(duration_ms = now / 1_000, is_damaged = summary.is_damaged, "recovered");
        Ok((recovery.finish(now, summary.is_damaged), log))
    }

    pub fn start_workers(&self, cores: Cores, log: Log) -> Result<(CoreLoop, ExecutorLoop)> {
        let Cores { orderer: core, executor } = cores;
        let config = &self.home.config;
        let decided_epoch = core.get_status(self.clock.get_time()).epoch;
        self.activity.open_event_log(&self.home.data_directory, decided_epoch);
        let status = self.status.clone();
        spawn_thread("observer", move || observe_status(&status))?;
        let counters = self.activity.counters.clone();
        let upgrade_inbox = UpgradeInbox::new(self.home.genesis.members.len());
        let decoder = Decoder {
            key_table: Default::default(),
            upgrade_inbox: upgrade_inbox.clone(),
            inbox: self.inbox.clone(),
            counters: counters.clone(),
            violators: self.verifier.violators.clone(),
            clock: self.clock,
        };
        let peers = Peers::start_network(&self.home, decoder)?;
        self.status.network.get_or_init(|| peers.network.clone());
        let key_history = KeyHistory::clone(&self.home.key_history);
        let responder =
            UpgradeResponder::new(&self.home.data_directory, key_history, self.storage.clone());
        let network = peers.network.clone();
        spawn_thread("upgrades", move || answer_upgrades(responder, &upgrade_inbox, &network))?;
        if let Some(path) = config.link_conditions_file.clone() {
            let mut watcher = ConditionsWatcher::new(path, peers.clone(), self.sessions.clone());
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
        sampler.send_environment(0, None);
        spawn_thread("sampler", move || sampler.run_samples())?;
        let executed_requests = self.activity.counters.executed_requests.clone();
        let max_bytes = config.get_max_reserved_memory_bytes();
        spawn_thread("reserve", move || grow_reserve(&executed_requests, max_bytes))?;
        self.verifier.start_workers((config.get_thread_count() / 2).clamp(2, 8))?;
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
        let jobs = JobQueues::start_threads(&self.storage, &self.inbox)?;
        let executor_loop = ExecutorLoop {
            executor,
            inbox: self.inbox.clone(),
            sessions: self.sessions.clone(),
            jobs: jobs.clone(),
            tracer: self.activity.tracer.clone(),
            counters: counters.clone(),
            clock: self.clock,
        };
        let core_loop = CoreLoop {
            core,
            inbox: self.inbox.clone(),
            outputs: Outputs {
                roster: peers.get_roster(),
                key_changes: KeyChangeHandler::new(&self.home, self.storage.clone()),
                encoder: start_encoder(peers.clone())?,
                peers,
                log,
                verifier: self.verifier.clone(),
                sessions: self.sessions.clone(),
                jobs,
                inbox: self.inbox.clone(),
                reclaimer: start_reclaimer()?,
                recorder: Recorder::start_thread(self.activity.clone(), history, trace_file)?,
                unrecorded_blocks: Vec::new(),
                storage: self.storage.clone(),
                counters,
            },
            status: self.status.clone(),
            tracer: self.activity.tracer.clone(),
            clock: self.clock,
        };
        Ok((core_loop, executor_loop))
    }
}
