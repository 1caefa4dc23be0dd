//! A reproducible history: every block is a function of its height.

use std::sync::Arc;

use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::{
    AccountId, BankId, Batch, Block, BlockCertificate, BlockHeader, Committee, Cut, Digest, Entry,
    Height, Micros, Operation, Outcome, ProtocolKind, Record, Rejection, ReplicaSet, Request,
    SnapshotCertificate, SnapshotManifest, Tip, hash_chunk,
};

pub const LANE_COUNT: u16 = 2;
pub const EPOCH_HEIGHTS: u64 = 10;
pub const CLUSTER_ID: Digest = Digest([7; 32]);
const REQUESTS_PER_BATCH: u64 = 2;

pub fn get_ledger_time(height: Height) -> Micros {
    height * 1000
}

#[derive(Clone)]
pub struct TestBlock {
    pub batches: Vec<Arc<Batch>>,
    pub block: Arc<Block>,
    pub certificate: BlockCertificate,
}

impl TestBlock {
    pub fn create_records(&self) -> Vec<Record> {
        let vote = Record::Consensus {
            epoch: self.block.header.epoch,
            payload: self.block.header.height.to_le_bytes().into(),
        };
        let batches = self.batches.iter().cloned().map(Record::Batch);
        batches
            .chain([
                vote,
                Record::Block(self.block.clone()),
                Record::Certificate(self.certificate.clone()),
            ])
            .collect()
    }
}

pub struct Chain {
    cluster: TestCluster,
    remittance_bytes: usize,
    holders: Option<ReplicaSet>,
}

impl Chain {
    pub fn new(remittance_bytes: usize) -> Self {
        // A fixed cluster id keeps the stored samples independent of the default genesis.
        let cluster = TestCluster::new(4);
        let committee = Committee {
            cluster_id: CLUSTER_ID,
            ..cluster.genesis.create_committee(Arc::new(HashScheme))
        };
        Self {
            cluster: TestCluster { committee: Arc::new(committee), ..cluster },
            remittance_bytes,
            holders: None,
        }
    }

    /// Creates a chain whose batches also have a compact form.
    pub fn create_partial(remittance_bytes: usize) -> Self {
        Self { holders: Some((0..4).collect()), ..Self::new(remittance_bytes) }
    }

    pub fn create_batch(&self, lane: u16, position: u64) -> Arc<Batch> {
        let signer = self.cluster.create_signer("terminal", lane, 0);
        let requests = (0..REQUESTS_PER_BATCH).map(|index| {
            let serial = position * REQUESTS_PER_BATCH + index;
            let operation = Operation::Transfer {
                from: AccountId { bank: BankId(lane), number: (serial % 7) as u32 },
                to: AccountId {
                    bank: BankId(2 + u16::from(serial.is_multiple_of(300))),
                    number: (serial % 101) as u32,
                },
                amount: serial,
            };
            Request::sign(
                &*signer,
                &CLUSTER_ID,
                serial,
                operation,
                &vec![serial as u8; self.remittance_bytes],
            )
            .unwrap()
        });
        let parent = Tip { position: position - 1, digest: Digest::default() };
        Arc::new(Batch::sign_with_holders(
            &self.cluster.create_keyring(lane),
            parent,
            0,
            Vec::new(),
            requests.collect(),
            self.holders,
        ))
    }

    pub fn create_block(&self, height: Height) -> TestBlock {
        let batches: Vec<_> = (0..LANE_COUNT).map(|lane| self.create_batch(lane, height)).collect();
        let entries = batches.iter().flat_map(|batch| batch.requests.iter()).map(|request| Entry {
            id: request.id,
            request_digest: request.digest,
            operation: request.operation.clone(),
            outcome: match request.id.created_at % 11 {
                0 => Outcome::Rejected(Rejection::InsufficientFunds),
                1 => Outcome::Rejected(Rejection::Expired),
                _ => Outcome::Settled,
            },
        });
        create_test_block(height, entries.collect(), batches)
    }

    pub fn create_records(&self, heights: impl Iterator<Item = Height>) -> Vec<Record> {
        heights.flat_map(|height| self.create_block(height).create_records()).collect()
    }
}

/// Storage verifies no digest and no signature, so they are left blank.
pub fn create_test_block(
    height: Height,
    entries: Vec<Entry>,
    batches: Vec<Arc<Batch>>,
) -> TestBlock {
    let header = BlockHeader {
        height,
        epoch: (height - 1) / EPOCH_HEIGHTS,
        slot: (height - 1) % EPOCH_HEIGHTS + 1,
        protocol: ProtocolKind::Pbft,
        parent: Digest::default(),
        cut_digest: Digest::default(),
        ledger_time: get_ledger_time(height),
        entry_count: entries.len() as u32,
        entries_root: Digest::default(),
        summary_digest: Digest::default(),
        decision_digest: None,
        ends_epoch: height.is_multiple_of(EPOCH_HEIGHTS),
    };
    let block = Block {
        header: header.clone(),
        cut: Cut::default(),
        batches: batches.iter().map(|batch| batch.id).collect(),
        entries,
        net_positions: vec![0; 4],
        decision: wulan_types::BlockDecision::Version1Absent,
    };
    TestBlock {
        batches,
        block: Arc::new(block),
        certificate: BlockCertificate { header, signatures: Vec::new() },
    }
}

pub fn create_chunks(height: Height) -> Vec<Vec<u8>> {
    (0..2).map(|index| format!("chunk {index} at height {height}").into_bytes()).collect()
}

/// `height` ends an epoch.
pub fn create_snapshot(height: Height, chunks: &[Vec<u8>]) -> SnapshotCertificate {
    let manifest = SnapshotManifest {
        height,
        header_digest: Digest::default(),
        next_epoch: height / EPOCH_HEIGHTS,
        lane_positions: vec![height, height, 0, 0],
        chunk_digests: chunks.iter().map(|chunk| hash_chunk(chunk)).collect(),
    };
    let block = create_test_block(height, Vec::new(), Vec::new()).certificate;
    SnapshotCertificate { manifest, signatures: Vec::new(), block }
}
