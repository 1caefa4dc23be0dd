//! Runs replicas on the sample's data directories, in one thread and in virtual time.
//!
//! The clock continues from the sample's ledger time, so its requests are valid whatever the date.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, Mutex};

use tempfile::{TempDir, tempdir};
use wulan_archive::LegacyArchiveReader;
use wulan_migration::{
    Upgrade, UpgradeResponder, UpgradeSetup, is_upgrade_pending, open_legacy_archive,
    open_legacy_history,
};
use wulan_node::Home;
use wulan_replica::{
    Action, Core, Event, PeerMessage, Recovery, Replica, ReplicaStatus, Setup, TransferRequest,
};
use wulan_storage::history::{HistoryReader, HistoryStore, LegacyHistory};
use wulan_storage::{HistoryDirectory, Log, Storage};
use wulan_types::*;

use crate::Sample;

const STEP: Micros = 5 * MILLISECOND;
const RETRY_INTERVAL: Micros = 10 * STEP;
const TIMEOUT: Micros = 40 * SECOND;

struct Process {
    replica: Replica,
    responder: UpgradeResponder,
    keyring: Keyring,
    log: Log,
    storage: Arc<Storage>,
    archived_heights: Vec<RangeInclusive<Height>>,
    synced_counts: Receiver<u64>,
    appended_count: u64,
    synced_count: u64,
}

pub struct Cluster {
    pub sample: Sample,
    /// Has all key changes of the sample.
    pub committee: Arc<Committee>,
    processes: BTreeMap<ReplicaId, Process>,
    /// With its latest report of progress.
    upgrades: BTreeMap<ReplicaId, (Upgrade, Arc<Mutex<String>>)>,
    now: Micros,
    pub clock_offset_us: Micros,
    /// Its admin key signs the queries.
    pub querying_bank: ReplicaId,
    pub absent_members: Vec<ReplicaId>,
    /// Replaces the signing key of each replica that starts.
    pub signer: Option<Arc<dyn Signer>>,

    /// Whether a replica that starts reads its old archive, in place of a process that imports it.
    pub has_archives: bool,
    pub has_direct_io: bool,
    /// No replica serves bank 3 a block up to this height.
    pub withheld_height: Height,

    /// `Some` collects the banks whose upgrade has failed for lack of space.
    pub full_disk_banks: Option<Vec<ReplicaId>>,
    /// `Some` collects the refusals, which are otherwise unexpected.
    pub refusals: Option<Vec<Refusal>>,
    receipts: BTreeMap<Digest, Receipt>,
    answer: Option<QueryAnswer>,
    /// Is dropped after the processes.
    directory: TempDir,
}

impl Cluster {
    pub fn extract_sample(sample: Sample) -> Self {
        let directory = tempdir().unwrap();
        let path = format!(
            "{}/tests/upgrade/version-{}.tar.xz",
            env!("CARGO_MANIFEST_DIR"),
            sample.version
        );
        let status = Command::new("tar").args(["-xJf", &path]).current_dir(&directory).status();
        assert!(status.unwrap().success());
        for bank in sample.banks {
            let path = directory.path().join(format!("bank-{bank}/config.toml"));
            let text =
                std::fs::read_to_string(&path).unwrap().replace("segment_bytes", "log_file_bytes");
            let mut text = text.replace("\nretention_bytes", "\n#");
            if text.contains("\narchive_directory") {
                text = text.replace("\narchive_directory", "\n#")
                    + "\n[archive]\nimport_directory = \"old-archive\"\n";
                std::fs::rename(path.with_file_name("archive"), path.with_file_name("old-archive"))
                    .unwrap();
            }
            std::fs::write(path, text).unwrap();
        }
        let key_history = Home::open(&directory.path().join("bank-0")).unwrap().key_history;
        let mut cluster = Self {
            sample,
            committee: key_history.get_committee().clone(),
            directory,
            processes: BTreeMap::new(),
            upgrades: BTreeMap::new(),
            now: 0,
            clock_offset_us: 0,
            querying_bank: 0,
            absent_members: Vec::new(),
            signer: None,

            has_archives: true,
            has_direct_io: wulan_storage::StorageConfig::default().direct_io,
            withheld_height: 0,

            full_disk_banks: None,
            refusals: None,
            receipts: BTreeMap::new(),
            answer: None,
        };
        let last_block = if sample.version < BASE_RULES_VERSION {
            cluster.read_legacy_history(0).pop().unwrap()
        } else {
            let history = HistoryDirectory::open(&cluster.get_data_path(0)).unwrap();
            history.read_block(sample.certified_height).unwrap().0
        };
        cluster.clock_offset_us = last_block.header.ledger_time + SECOND;
        cluster
    }

    pub fn get_path(&self) -> &Path {
        self.directory.path()
    }

    fn get_home_path(&self, bank: ReplicaId) -> PathBuf {
        self.get_path().join(format!("bank-{bank}"))
    }

    pub fn open_home(&self, bank: ReplicaId) -> Home {
        Home::open(&self.get_home_path(bank)).unwrap()
    }

    pub fn get_data_path(&self, bank: ReplicaId) -> PathBuf {
        self.get_home_path(bank).join("data")
    }

    /// Returns the certified blocks of a bank that has neither pruned nor upgraded.
    pub fn read_legacy_history(&self, bank: ReplicaId) -> Vec<Arc<Block>> {
        let history = open_legacy_history(&self.get_data_path(bank)).unwrap().unwrap();
        history
            .list_heights()
            .into_iter()
            .flatten()
            .map(|height| history.read_block(height).unwrap().0)
            .collect()
    }

    /// Checks that after 5 s the upgrade of each of `banks` waits with the message `expected`.
    #[track_caller]
    pub fn assert_stalled(&mut self, banks: &[ReplicaId], expected: &str) {
        self.run_for(5 * SECOND);
        for bank in banks {
            let progress =
                self.upgrades.get(bank).map(|(_, progress)| progress.lock().unwrap().clone());
            assert!(
                progress.as_ref().is_some_and(|text| text.contains(expected)),
                "bank {bank}: {progress:?}, expected {expected:?}"
            );
        }
    }

    pub fn run_for(&mut self, duration: Micros) {
        let deadline = self.now + duration;
        self.run_until(|cluster| cluster.now >= deadline);
    }

    pub fn is_upgrading(&self, bank: ReplicaId) -> bool {
        self.upgrades.contains_key(&bank)
    }

    fn start_upgrade(&mut self, bank: ReplicaId) {
        let (home, progress) = (self.open_home(bank), Arc::<Mutex<String>>::default());
        let (mut keyring, shared_progress) = (home.create_keyring(), progress.clone());
        keyring.signer = self.signer.clone().unwrap_or(keyring.signer);
        let setup = UpgradeSetup {
            data_directory: home.data_directory,
            genesis: home.genesis,
            keyring,
            key_history: KeyHistory::clone(&home.key_history),
            storage: home.config.storage,
            absent_members: self.absent_members.iter().copied().collect(),
            report_progress: Arc::new(move |text| *shared_progress.lock().unwrap() = text.into()),
        };
        match Upgrade::open_directory(setup) {
            Ok(upgrade) => _ = self.upgrades.insert(bank, (upgrade, progress)),
            Err(error) => self.abort_upgrade(bank, &error),
        }
    }

    fn abort_upgrade(&mut self, bank: ReplicaId, error: &std::io::Error) {
        assert_eq!(error.kind(), std::io::ErrorKind::StorageFull, "bank {bank}: {error}");
        self.full_disk_banks.as_mut().unwrap().push(bank);
        self.stop_replica(bank);
    }

    fn advance_upgrade(&mut self, bank: ReplicaId) {
        let (now, unix_time, home_path) =
            (self.now, self.get_unix_time(), self.get_home_path(bank));
        let Some((upgrade, _)) = self.upgrades.get_mut(&bank) else { return };
        let frames = match upgrade.run_step(now, unix_time) {
            Ok(frames) => frames,
            Err(error) => return self.abort_upgrade(bank, &error),
        };
        if upgrade.is_finished() {
            Home::get_public_change_file(&home_path)
                .store_history(upgrade.get_key_history())
                .unwrap();
            self.start_replicas(&[bank]);
        }
        for (recipients, frame) in frames {
            let peers = self.sample.list_banks_except(bank).into_iter();
            for peer in peers
                .filter(|&peer| [Recipients::AllPeers, Recipients::One(peer)].contains(&recipients))
            {
                self.deliver_frame(bank, peer, &frame);
            }
        }
    }

    fn deliver_frame(&mut self, sender: ReplicaId, recipient: ReplicaId, frame: &[u8]) {
        if let Some((upgrade, _)) = self.upgrades.get_mut(&recipient) {
            upgrade.handle_message(self.now, sender, frame).unwrap();
        } else if let Some(process) = self.processes.get_mut(&recipient)
            && let Some(answer) = process.responder.answer_message(self.now, sender, frame)
        {
            self.deliver_frame(recipient, sender, &answer);
        }
    }

    pub fn holds_history_up_to(&self, bank: ReplicaId, height: Height) -> bool {
        let gaps = self.processes[&bank].storage.list_gaps();
        self.get_status(bank).unwrap().certified_height > height
            && [gaps.missing, gaps.damaged].iter().all(|heights| !heights.overlaps(&(1..=height)))
    }

    fn open_disk(&self, bank: ReplicaId) -> wulan_storage::Recovery {
        let home = self.open_home(bank);
        let cluster_id = home.genesis.compute_cluster_id();
        wulan_storage::Recovery::open_directory(
            &home.data_directory,
            cluster_id,
            bank,
            wulan_storage::StorageConfig { direct_io: self.has_direct_io, ..home.config.storage },
        )
        .unwrap()
    }

    /// Starts or restarts every replica, and waits until they are ready.
    #[track_caller]
    pub fn start_all(&mut self) {
        self.start_replicas(self.sample.banks);
        self.run_until_ready(self.sample.banks);
    }

    pub fn start_replicas(&mut self, banks: &[ReplicaId]) {
        for &bank in banks {
            self.stop_replica(bank);
            if is_upgrade_pending(&self.get_data_path(bank)) {
                self.start_upgrade(bank);
                continue;
            }
            let (home, mut disk) = (self.open_home(bank), self.open_disk(bank));
            let (keyring, storage, config) =
                (home.create_keyring(), disk.get_store(), home.config.replica);
            if let Some(legacy) = open_legacy_history(&home.data_directory).unwrap() {
                storage.attach_legacy_history(Arc::new(legacy));
            }
            let (archive_path, cluster_id) =
                (self.get_home_path(bank).join("old-archive"), self.committee.cluster_id);
            let mut archived_heights = Vec::new();
            if self.has_archives && archive_path.exists() {
                let files = open_legacy_archive(&archive_path, cluster_id, Some(bank)).unwrap();
                let archive = LegacyArchiveReader::new(files.unwrap(), cluster_id);
                archived_heights.extend(archive.heights.iter().cloned());
                storage.attach_archive(Arc::new(archive));
            }
            let key_history = KeyHistory::clone(&home.key_history);
            let responder =
                UpgradeResponder::new(&home.data_directory, key_history, storage.clone());
            let nonce = Digest(rand::random());
            let setup = Setup {
                node_id: keyring.own_id,
                bank: Some(keyring.get_own_bank()),
                genesis: home.genesis,
                keyring: keyring.clone(),
                key_changes: home.key_history.get_changes().into(),
                config,
                nonce,
                secret: nonce.0,
            };
            let mut recovery = Recovery::new(setup, disk.get_snapshot(), &*storage);
            let summary =
                disk.replay_records(&mut |record| recovery.replay_record(record)).unwrap();
            assert!(!summary.is_damaged);
            let (sender, synced_counts) = channel();
            let log =
                disk.start_log(Box::new(move |count| _ = sender.send(count.unwrap()))).unwrap();
            let replica = recovery.finish(self.now, false);
            let process = Process {
                replica,
                responder,
                keyring,
                log,
                storage,
                archived_heights,
                synced_counts,
                appended_count: 0,
                synced_count: 0,
            };
            self.processes.insert(bank, process);
            for &peer in self.sample.banks {
                self.pass_event(peer, Event::Connected(bank));
            }
        }
    }

    pub fn wipe_disk(&mut self, bank: ReplicaId) {
        self.stop_replica(bank);
        let data_directory = self.open_home(bank).data_directory;
        std::fs::remove_dir_all(&data_directory).unwrap();
        std::fs::create_dir(&data_directory).unwrap();
    }

    pub fn stop_replica(&mut self, bank: ReplicaId) {
        self.processes.remove(&bank);
        self.upgrades.remove(&bank);
    }

    pub fn stop_replicas(&mut self) {
        self.processes.clear();
        self.upgrades.clear();
    }

    pub fn get_status(&self, bank: ReplicaId) -> Option<ReplicaStatus> {
        Some(self.processes.get(&bank)?.replica.get_status(self.now))
    }

    pub fn get_store(&self, bank: ReplicaId) -> &Storage {
        &self.processes[&bank].storage
    }

    pub fn get_unix_time(&self) -> Micros {
        self.clock_offset_us + self.now
    }

    #[track_caller]
    pub fn run_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        let deadline = self.now + TIMEOUT;
        while !condition(self) {
            assert!(
                self.now < deadline,
                "timeout: {:?}, {:?}",
                Vec::from_iter(
                    self.upgrades
                        .iter()
                        .map(|(bank, (_, progress))| (bank, progress.lock().unwrap().clone()))
                ),
                Vec::from_iter(self.processes.keys().flat_map(|&bank| self.get_status(bank)).map(
                    |status| (
                        status.replica_id,
                        status.problem,
                        status.certified_height,
                        status.member_health
                    )
                ))
            );
            self.run_step();
        }
    }

    #[track_caller]
    pub fn run_until_ready(&mut self, banks: &[ReplicaId]) {
        self.run_until(|cluster| {
            banks.iter().all(|&bank| cluster.get_status(bank).is_some_and(|status| status.is_ready))
        });
    }

    /// Returns the verified receipt of each request.
    pub fn submit_requests(&mut self, bank: ReplicaId, requests: &[Request]) -> Vec<Receipt> {
        self.receipts.clear();
        self.run_until(|cluster| {
            let is_send_due = cluster.now.is_multiple_of(RETRY_INTERVAL);
            for request in requests.iter().filter(|_| is_send_due) {
                if !cluster.receipts.contains_key(&request.digest) {
                    cluster.pass_event(
                        bank,
                        Event::Request { connection: 0, request: request.clone() },
                    );
                }
            }
            cluster.receipts.len() == requests.len()
        });
        assert!(self.receipts.values().all(|receipt| receipt.verify_proof(&self.committee)));
        requests.iter().map(|request| self.receipts[&request.digest].clone()).collect()
    }

    /// Repeats a query until the replica of `bank` answers it.
    pub fn send_query(&mut self, bank: ReplicaId, kind: QueryKind) -> QueryAnswer {
        let terminal = self.open_home(0).genesis.members[usize::from(self.querying_bank)].admin_key;
        self.answer = None;
        self.run_until(|cluster| {
            if cluster.answer.is_none() && cluster.now.is_multiple_of(RETRY_INTERVAL) {
                let query =
                    Query { terminal, created_at: cluster.get_unix_time(), kind: kind.clone() };
                cluster.pass_event(
                    bank,
                    Event::Query { connection: 0, digest: Digest::default(), query },
                );
            }
            cluster.answer.is_some()
        });
        self.answer.take().unwrap()
    }

    pub fn pass_event(&mut self, bank: ReplicaId, event: Event) {
        if let Some(process) = self.processes.get_mut(&bank) {
            process.replica.handle_event(self.now, event);
        }
    }

    /// Gives each replica one iteration, and waits until its records are durable.
    fn run_step(&mut self) {
        self.now += STEP;
        self.sample.banks.iter().for_each(|&bank| self.advance_upgrade(bank));
        let measure_link = |bank| LinkMeasurement {
            is_connected: self.processes.contains_key(&bank),
            round_trip_us: STEP,
            loss_ppm: 0,
            link_version: wulan_types::LATEST_LINK_VERSION,
        };
        let environment = Environment {
            links: self.sample.banks.iter().copied().map(measure_link).collect(),
            clock_offset_us: self.clock_offset_us as i64,
            ..Environment::default()
        };
        for &bank in self.sample.banks {
            let archived_heights = self
                .processes
                .get(&bank)
                .map_or(Vec::new(), |process| process.archived_heights.clone());
            self.pass_event(
                bank,
                Event::Environment(Environment { archived_heights, ..environment.clone() }),
            );
            let Some(process) = self.processes.get_mut(&bank) else { continue };
            for action in process.replica.poll(self.now) {
                self.perform_action(bank, action);
            }
        }
        for process in self.processes.values_mut() {
            while process.synced_count < process.appended_count {
                process.synced_count = process.synced_counts.recv().unwrap();
            }
            let record_count = process.synced_count;
            process.replica.handle_event(self.now, Event::Synced { record_count });
        }
    }

    fn perform_action(&mut self, bank: ReplicaId, action: Action) {
        let Some(process) = self.processes.get_mut(&bank) else { return };
        match action {
            Action::Send {
                message:
                    PeerMessage::TransferRequest {
                        request: TransferRequest::Metadata { first_height, .. },
                        ..
                    },
                ..
            } if bank == 3 && first_height <= self.withheld_height => {}
            Action::Reply { message: ServerMessage::Refusal { reason, .. }, .. }
                if let Some(refusals) = &mut self.refusals =>
            {
                refusals.push(reason)
            }
            Action::Send { to, message } => {
                let key_generation = self.committee.get_key_generation(bank);
                for peer in to.list_ids(&process.keyring) {
                    self.pass_event(
                        peer,
                        Event::Peer { from: bank, key_generation, message: message.clone() },
                    );
                }
            }

            Action::Append(record) => {
                process.appended_count += 1;
                process.log.append(vec![record]);
            }
            Action::VerifyBatch(batch) => {
                self.pass_event(bank, Event::BatchVerified { id: batch.id, is_valid: true })
            }
            Action::VerifyForward { from, requests } => {
                self.pass_event(bank, Event::ForwardVerified { from, requests })
            }
            Action::Reply { message: ServerMessage::Receipt(receipt), .. } => {
                self.receipts.insert(receipt.proof.entry.request_digest, *receipt);
            }
            Action::Reply {
                message: ServerMessage::Refusal { reason: Refusal::Busy | Refusal::Undecided, .. },
                ..
            } => {}
            Action::Reply { message: ServerMessage::Answer { answer, .. }, .. } => {
                self.answer = Some(answer)
            }
            Action::Reply { message, .. } => panic!("replica {bank} replied {message:?}"),
            Action::Receipts { block, recipients } => {
                let receipts =
                    recipients.iter().map(|&(_, index)| block.create_receipt(index).unwrap());
                self.receipts
                    .extend(receipts.map(|receipt| (receipt.proof.entry.request_digest, receipt)));
            }
            Action::Certified(_) | Action::Resolutions { .. } => {}
            Action::Run(job) => {
                let result = job.run(&*process.storage).unwrap();
                self.pass_event(bank, Event::JobFinished(result));
            }
            Action::CancelVerification(_)
            | Action::SetAdmission(_)
            | Action::AssignBank { .. }
            | Action::AssignConnection { .. }
            | Action::SetKeyTable(_)
            | Action::SetCommittee(_)
            | Action::SetRoster(_) => {}
            Action::SetKeyHistory(history) => {
                Home::get_public_change_file(&self.get_home_path(bank))
                    .store_history(&history)
                    .unwrap();
            }
            Action::ToExecutor(_) | Action::ToOrderer(_) => unreachable!("Replica routes these"),
            Action::Stop(reason) => panic!("replica {bank} stopped: {reason}"),
        }
    }
}
