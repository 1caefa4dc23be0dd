//! Runs replicas on the sample's data directories, in one thread and in virtual time.
//!
//! The clock continues from the sample's ledger time, so its requests are valid whatever the date.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use tempfile::{TempDir, tempdir};
use wulan_node::Home;
use wulan_replica::{
    Action, Core, Event, PeerMessage, Recovery, Replica, ReplicaStatus, Setup, TransferRequest,
};
use wulan_storage::{HistoryReader, Log, Storage};
use wulan_types::*;

use crate::Sample;

const STEP: Micros = 5 * MILLISECOND;
const RETRY_INTERVAL: Micros = 10 * STEP;
const TIMEOUT: Micros = 20 * SECOND;

struct Process {
    replica: Replica,
    keyring: Keyring,
    log: Log,
    storage: Arc<Storage>,
    synced_counts: Receiver<u64>,
    appended_count: u64,
    synced_count: u64,
}

pub struct Cluster {
    pub sample: Sample,
    /// Has all key changes of the sample.
    pub committee: Arc<Committee>,
    directory: TempDir,
    processes: BTreeMap<ReplicaId, Process>,
    now: Micros,
    pub clock_offset_us: Micros,
    pub absent_members: Vec<ReplicaId>,
    /// Replaces the signing key of each replica that starts.
    pub signer: Option<Arc<dyn Signer>>,
    /// A replica crashes instead of appending more records than this in one run.
    pub record_limit: u64,
    /// No replica serves a block up to this height.
    pub withheld_height: Height,
    /// These replicas are told that their start waits for pruning.
    pub full_disk_banks: Vec<ReplicaId>,
    /// `Some` collects the refusals, which are otherwise unexpected.
    pub refusals: Option<Vec<Refusal>>,
    receipts: BTreeMap<Digest, Receipt>,
    answer: Option<QueryAnswer>,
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
        let key_history = Home::open(&directory.path().join("bank-0")).unwrap().key_history;
        let mut cluster = Self {
            sample,
            committee: key_history.get_committee().clone(),
            directory,
            processes: BTreeMap::new(),
            now: 0,
            clock_offset_us: 0,
            absent_members: Vec::new(),
            signer: None,
            record_limit: u64::MAX,
            withheld_height: 0,
            full_disk_banks: Vec::new(),
            refusals: None,
            receipts: BTreeMap::new(),
            answer: None,
        };
        cluster.clock_offset_us =
            cluster.read_history(0).last().unwrap().header.ledger_time + SECOND;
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

    pub fn open_disk(&self, bank: ReplicaId) -> wulan_storage::Recovery {
        let home = self.open_home(bank);
        let cluster_id = home.genesis.compute_cluster_id();
        wulan_storage::Recovery::open_directory(
            &home.data_directory,
            cluster_id,
            bank,
            home.config.storage,
        )
        .unwrap()
    }

    /// Returns the certified blocks in the data directory and the archive.
    pub fn read_history(&self, bank: ReplicaId) -> Vec<Arc<Block>> {
        let home = self.open_home(bank);
        let archive = home.config.storage.archive_directory;
        let reader = HistoryReader::open(&home.data_directory, archive.as_deref()).unwrap();
        let mut blocks: Vec<_> = reader.map(|stored| stored.unwrap().block).collect();
        blocks.dedup();
        blocks
    }

    /// Returns the records after the snapshot.
    pub fn read_records(&self, bank: ReplicaId) -> Vec<Record> {
        let mut records = Vec::new();
        self.open_disk(bank).replay_records(&mut |record| records.push(record)).unwrap();
        records
    }

    pub fn append_records(&self, bank: ReplicaId, records: Vec<Record>) {
        let (mut disk, record_count) = (self.open_disk(bank), records.len() as u64);
        disk.replay_records(&mut drop).unwrap();
        let (sender, synced_counts) = channel();
        let log = disk.start_log(Box::new(move |count| _ = sender.send(count.unwrap()))).unwrap();
        log.append(records);
        while synced_counts.recv().unwrap() < record_count {}
    }

    /// Starts or restarts every replica, and waits until they are ready.
    #[track_caller]
    pub fn start_all(&mut self) {
        self.start_replicas(self.sample.banks);
        self.run_until_ready(self.sample.banks);
    }

    /// Checks that after 5 s the upgrade of each of `banks` waits with the message `expected`.
    #[track_caller]
    pub fn assert_stalled(&mut self, banks: &[ReplicaId], expected: &str) {
        let deadline = self.now + 5 * SECOND;
        self.run_until(|cluster| cluster.now >= deadline);
        for &bank in banks {
            let progress = self.get_status(bank).unwrap().upgrade_progress.unwrap_or_default();
            assert!(
                progress.contains(expected),
                "bank {bank}: {progress:?}, expected {expected:?}"
            );
        }
    }

    pub fn start_replicas(&mut self, banks: &[ReplicaId]) {
        for &bank in banks {
            self.processes.remove(&bank);
            let (home, mut disk) = (self.open_home(bank), self.open_disk(bank));
            let (mut keyring, storage) = (home.create_keyring(), disk.get_store());
            keyring.signer = self.signer.clone().unwrap_or(keyring.signer);
            let mut config = home.config.replica;
            config.upgrade_absent_members.extend(&self.absent_members);
            let nonce = Digest(rand::random());
            let setup = Setup {
                genesis: home.genesis,
                keyring: keyring.clone(),
                key_changes: home.key_history.get_changes().into(),
                config,
                nonce,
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
                keyring,
                log,
                storage,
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
        self.processes.remove(&bank);
        let data_directory = self.open_home(bank).data_directory;
        std::fs::remove_dir_all(&data_directory).unwrap();
        std::fs::create_dir(&data_directory).unwrap();
    }

    pub fn stop_replica(&mut self, bank: ReplicaId) {
        self.processes.remove(&bank);
    }

    pub fn stop_replicas(&mut self) {
        self.processes.clear();
    }

    pub fn get_status(&self, bank: ReplicaId) -> Option<ReplicaStatus> {
        Some(self.processes.get(&bank)?.replica.get_status(self.now))
    }

    pub fn get_store(&self, bank: ReplicaId) -> &Storage {
        &self.processes[&bank].storage
    }

    pub fn holds_history_up_to(&self, bank: ReplicaId, height: Height) -> bool {
        let storage = &self.processes[&bank].storage;
        self.get_status(bank).unwrap().certified_height > height
            && storage.find_missing_heights(height).is_none()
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
                "timeout: {:#?}",
                Vec::from_iter(self.sample.banks.iter().map(|&bank| self.get_status(bank)))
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

    /// Asks the replica of `bank` for a summary of `scope`, which belongs to bank 0.
    pub fn read_summary(
        &mut self,
        bank: ReplicaId,
        scope: PageScope,
        period: Period,
    ) -> StatementSummary {
        let mut progress = None;
        let deadline = self.now + TIMEOUT;
        loop {
            match self.send_query(bank, QueryKind::StatementSummary { scope, period, progress }) {
                QueryAnswer::StatementProgress(signed) if self.now < deadline => {
                    progress = Some(signed)
                }
                QueryAnswer::StatementSummary(signed) => return signed.value,
                answer => panic!("replica {bank} answered {answer:?}"),
            }
        }
    }

    /// Repeats a query of bank 0's admin key until the replica of `bank` answers it.
    pub fn send_query(&mut self, bank: ReplicaId, kind: QueryKind) -> QueryAnswer {
        let terminal = self.open_home(0).genesis.members[0].admin_key;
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
        let measure_link = |bank| LinkMeasurement {
            is_connected: self.processes.contains_key(&bank),
            round_trip_us: STEP,
            loss_ppm: 0,
        };
        let environment = Environment {
            links: self.sample.banks.iter().copied().map(measure_link).collect(),
            clock_offset_us: self.clock_offset_us as i64,
            ..Environment::default()
        };
        for &bank in self.sample.banks {
            let is_disk_full = self.full_disk_banks.contains(&bank);
            let environment =
                Environment { is_disk_full, awaits_pruning: is_disk_full, ..environment.clone() };
            self.pass_event(bank, Event::Environment(environment));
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
            } if first_height <= self.withheld_height => {}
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
            Action::Append(_) if process.appended_count >= self.record_limit => {
                self.processes.remove(&bank);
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
            Action::Certified(_) => {}
            Action::Run(job) => {
                let result = job.run(&*process.storage).unwrap();
                self.pass_event(bank, Event::JobFinished(result));
            }
            Action::CancelVerification(_)
            | Action::SetPacing(_)
            | Action::SetAdmission(_)
            | Action::SetCommittee(_) => {}
            Action::SetKeyHistory(history) => {
                Home::get_public_change_file(&self.get_home_path(bank))
                    .store_history(&history)
                    .unwrap();
            }
            Action::Stop(reason) => panic!("replica {bank} stopped: {reason}"),
        }
    }
}
