use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tempfile::TempDir;
use wulan_storage::history::{
    HistoryReader, MemorySource, SegmentFile, SegmentReader, SegmentWriter, StoredBlock,
};
use wulan_types::testing::{TestCluster, create_header};
use wulan_types::{
    AccountId, BankId, Batch, Block, BlockCertificate, BlockDecision, Cut, Entry, Height,
    KeyHistory, Operation, Outcome, ReplicaId, Request, Signable, Tip, compute_summary_digest,
};

use crate::archiver::Archiver;
use crate::remote::Service;
use crate::store::create_segment;
use crate::*;

pub const SEGMENT_BLOCKS: u64 = 3;
pub const ALL_HEIGHTS: Heights = 1..=3 * SEGMENT_BLOCKS;
pub const PAYEE: ReplicaId = 0;
pub const PAYER: ReplicaId = 1;

pub fn create_remittance(height: Height) -> Vec<u8> {
    format!("Invoice {height} ").repeat(100).into_bytes()
}

/// Blocks with one coded batch each, in which [`PAYER`] pays [`PAYEE`].
#[derive(Clone)]
pub struct Chain {
    pub cluster: TestCluster,
    /// Each block's copy at each member.
    pub blocks: Vec<Vec<StoredBlock>>,
}

impl Chain {
    pub fn new(member_count: usize) -> Self {
        let mut chain = Self { cluster: TestCluster::new(member_count), blocks: Vec::new() };
        for height in ALL_HEIGHTS {
            let (keyring, requests) =
                (chain.cluster.create_keyring(PAYER), vec![chain.sign_transfer(height)]);
            let batch =
                Arc::new(Batch::sign_coded(&keyring, Tip::default(), 1, vec![], requests.clone()));
            let members = chain.cluster.committee.get_ids();
            chain.append_block(members.map(|member| batch.create_share(member).unwrap()).collect());
            for party in [PAYER, PAYEE] {
                chain.blocks[height as usize - 1][usize::from(party)].requests = requests.clone();
            }
        }
        chain
    }

    pub fn sign_transfer(&self, height: Height) -> Request {
        let [from, to] = [PAYER, PAYEE].map(|bank| AccountId { bank: BankId(bank), number: 1 });
        let (signer, committee) =
            (self.cluster.create_signer("terminal", PAYER, 0), &self.cluster.committee);
        let transfer = Operation::Transfer { from, to, amount: height };
        let remittance = create_remittance(height);
        Request::sign_for_committee(&*signer, committee, height, 1, transfer, &remittance).unwrap()
    }

    /// `forms` has each member's form of one batch.
    pub fn append_block(&mut self, forms: Vec<Arc<Batch>>) {
        let (committee, request) = (&self.cluster.committee, &forms[0].requests[0]);
        let entries = vec![Entry {
            id: request.id,
            request_digest: request.digest,
            operation: request.operation.clone(),
            outcome: Outcome::Settled,
        }];
        let cut: Cut =
            borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0)).unwrap();
        let batches = vec![forms[0].id];
        let mut header = create_header(self.blocks.len() as Height + 1, &entries);
        let cluster_id = committee.cluster_id;
        header.parent = (self.blocks.last())
            .map_or(cluster_id, |copies| copies[0].block.header.compute_digest(&cluster_id));
        header.cut_digest = cut.compute_digest();
        header.summary_digest = compute_summary_digest(&batches, &[], None);
        let signers = committee.get_ids().take(committee.get_fault_bound() + 1);
        let sign = |id| (id, self.cluster.create_keyring(id).sign_value(header.clone()).signature);
        let certificate =
            BlockCertificate { signatures: signers.map(sign).collect(), header: header.clone() };
        let decision = BlockDecision::Absent;
        let block = Arc::new(Block {
            header,
            cut,
            batches,
            entries,
            net_positions: vec![],
            commitments: None,
            decision,
        });
        let stored = StoredBlock { block, certificate, batches: vec![], requests: vec![] };
        let create_copy = |form| StoredBlock { batches: vec![form], ..stored.clone() };
        self.blocks.push(forms.into_iter().map(create_copy).collect());
    }

    pub fn seal_segment(&self, member: ReplicaId, heights: Heights) -> MemorySource {
        let cluster_id = self.cluster.committee.cluster_id;
        let mut writer = SegmentWriter::new(cluster_id, member, Vec::new(), Vec::new());
        for height in heights {
            writer.append_block(&self.blocks[height as usize - 1][usize::from(member)]).unwrap();
        }
        let (_, blocks, share) = writer.finish().unwrap();
        MemorySource(
            [(SegmentFile::Blocks, blocks.into()), (SegmentFile::Share, share.into())].into(),
        )
    }

    fn create_history(&self, member: ReplicaId) -> LocalHistory {
        let last_height = self.blocks.len() as Height;
        let sealed = ((1..=last_height).step_by(SEGMENT_BLOCKS as usize))
            .map(|height| create_segment(&(height..=last_height.min(height + SEGMENT_BLOCKS - 1))));
        let (heights, cluster_id) = (1..=last_height, self.cluster.committee.cluster_id);
        let source = Arc::new(self.seal_segment(member, heights.clone()));
        let reader = Arc::new(SegmentReader::new(source, cluster_id, create_segment(&heights)));
        LocalHistory {
            watermark: 1,
            sealed_segments: sealed.collect(),
            readers: vec![reader],
            restorations: Vec::new(),
        }
    }

    pub fn create_key_history(&self) -> KeyHistory {
        KeyHistory::new(&self.cluster.genesis, self.cluster.committee.scheme.clone())
    }

    /// The member's data directory has all blocks.
    pub fn create_empty_archive(&self, id: ReplicaId) -> TestArchive {
        let (home, mut config) = (tempfile::tempdir().unwrap(), ArchiveConfig::default());
        config.resolve_paths(home.path());
        let history = Arc::new(self.create_history(id).into());
        let member = TestMember {
            id,
            cluster: self.cluster.clone(),
            history,
            peers: Arc::default(),
            path_to_damage: Arc::default(),
            key_history: Arc::new(self.create_key_history().into()),
            reserved_bytes: Arc::default(),
        };
        ArchiveStore::create(&config, member.get_identity()).unwrap();
        let archiver = open_archiver(&config, &member);
        TestArchive { home, member, archiver }
    }

    /// The member's data directory has pruned all blocks.
    pub fn create_pruned_member(&self, id: ReplicaId) -> TestArchive {
        let archive = self.create_empty_archive(id);
        archive.prune_data_directory();
        archive
    }

    /// The member has archived and pruned all blocks.
    pub fn create_full_archive(&self, id: ReplicaId) -> TestArchive {
        let archive = self.create_empty_archive(id);
        archive.archiver.upload_segments().unwrap();
        archive.prune_data_directory();
        archive
    }
}

#[derive(Clone)]
pub struct TestMember {
    id: ReplicaId,
    cluster: TestCluster,
    pub history: Arc<Mutex<LocalHistory>>,
    pub peers: Arc<Mutex<Vec<PeerCatalog>>>,
    /// This file is damaged once, between its upload and its verification.
    pub path_to_damage: Arc<Mutex<Option<PathBuf>>>,
    pub key_history: Arc<Mutex<KeyHistory>>,
    pub reserved_bytes: Arc<Mutex<Option<u64>>>,
}

fn open_archiver(config: &ArchiveConfig, member: &TestMember) -> Archiver {
    let mut archiver = Archiver::open(config, Box::new(member.clone())).unwrap();
    archiver.unreadable_timeout = Duration::ZERO;
    archiver.watch_location().unwrap();
    archiver
}

impl Member for TestMember {
    fn get_identity(&self) -> ArchiveIdentity {
        ArchiveIdentity::new(self.cluster.committee.cluster_id, BankId(self.id))
    }

    fn get_replica_id(&self) -> ReplicaId {
        self.id
    }

    fn open_history(&self) -> Result<LocalHistory> {
        Ok(self.history.lock().clone())
    }

    fn find_reserved_bytes(&self, _: &Path) -> Option<u64> {
        *self.reserved_bytes.lock()
    }

    fn store_key_history(&self, _: &KeyHistory) {}

    fn read_key_history(&self) -> Result<KeyHistory> {
        // Each verification begins with this call. The lock keeps all threads from reading earlier.
        let mut path_to_damage = self.path_to_damage.lock();
        path_to_damage.take_if(|path| path.exists()).inspect(|path| flip_byte(path, 0));
        Ok(self.key_history.lock().clone())
    }

    fn connect_to_peers(&self, _: &KeyHistory) -> Result<Vec<PeerCatalog>> {
        Ok(self.peers.lock().clone())
    }
}

pub struct TestArchive {
    pub home: TempDir,
    pub member: TestMember,
    pub(super) archiver: Archiver,
}

impl TestArchive {
    pub fn prune_data_directory(&self) {
        let mut history = self.member.history.lock();
        let watermark = history.sealed_segments.last().unwrap().last_height + 1;
        *history = LocalHistory { watermark, ..LocalHistory::default() };
    }

    pub fn add_peer(&self, peer: &Self) {
        self.member.peers.lock().push((peer.member.id, Arc::new(peer.archiver.store.clone())));
    }

    pub fn restart_process(&mut self) {
        self.archiver = open_archiver(&self.archiver.config, &self.member);
    }

    /// Stores the files of `source`, as a copy of another archive of this member would.
    pub fn store_segment(&self, heights: Heights, source: MemorySource) {
        for (file, bytes) in source.0 {
            let path = self.get_path(heights.clone(), file);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, bytes).unwrap();
        }
    }

    pub fn delete_segment(&self, heights: Heights) {
        for file in SegmentFile::ALL {
            std::fs::remove_file(self.get_path(heights.clone(), file)).unwrap();
        }
    }

    pub fn get_directory(&self) -> PathBuf {
        self.home.path().join("archive")
    }

    pub fn get_path(&self, heights: Heights, file: SegmentFile) -> PathBuf {
        self.get_directory().join("segments").join(create_segment(&heights).get_path(file))
    }

    pub fn get_status(&self) -> ArchiveStatus {
        self.archiver.get_status()
    }

    pub fn run_check(&self, depth: CheckDepth) -> ArchiveStatus {
        self.archiver.start_check(depth);
        self.archiver.run_requested_check().unwrap().unwrap();
        self.get_status()
    }

    /// Starts the threads, and returns the replica's reader.
    pub fn start_process(&self) -> ArchiveReader {
        let config = &self.archiver.config;
        ArchiveProcess::start_threads(config, self.member.clone()).unwrap().unwrap();
        let cluster_id = self.member.get_identity().cluster_id;
        ArchiveReader::new(Arc::new(LocalArchive::new(&config.socket_file)), cluster_id)
    }

    pub fn create_reader(&self) -> ArchiveReader {
        let cluster_id = self.member.get_identity().cluster_id;
        ArchiveReader::new(Arc::new(self.archiver.store.clone()), cluster_id)
    }

    #[track_caller]
    pub fn assert_complete(&self) {
        let status = self.get_status();
        assert_eq!(status.archived_heights, [ALL_HEIGHTS]);
        assert_eq!(status.count_incomplete_heights(), 0, "{status:?}");
        assert_remittances(&self.create_reader());
    }
}

#[track_caller]
pub fn assert_remittances(reader: &dyn HistoryReader) {
    for height in ALL_HEIGHTS {
        let (block, _) = reader.read_block(height).unwrap();
        let requests = reader.read_requests(&block, &[block.entries[0].request_digest]).unwrap();
        assert_eq!(requests[0].as_ref().unwrap().get_remittance(), create_remittance(height));
    }
}

pub fn flip_byte(path: &Path, offset: usize) {
    let mut bytes = std::fs::read(path).unwrap();
    bytes[offset] ^= 1;
    std::fs::write(path, bytes).unwrap();
}
