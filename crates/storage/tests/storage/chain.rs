//! A reproducible history: every block is a function of its height.

use std::sync::Arc;

use parking_lot::Mutex;
use wulan_storage::history::{Segment, StoredBlock};

use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::{
    AccountId, BankId, Batch, Block, BlockCertificate, BlockHeader, Committee, Cut, Digest, Entry,
    Height, MerkleTree, Micros, Operation, Outcome, ProtocolKind, Record, Rejection, Request,
    Signable, SnapshotCertificate, SnapshotManifest, Tip, compute_summary_digest, hash_chunk,
};

pub const LANE_COUNT: u16 = 2;
pub const EPOCH_HEIGHTS: u64 = 10;
pub const SEGMENT_HEIGHTS: u64 = 50;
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

impl From<TestBlock> for StoredBlock {
    fn from(TestBlock { batches, block, certificate }: TestBlock) -> Self {
        Self { block, certificate, batches, requests: Vec::new() }
    }
}

pub struct Chain {
    pub cluster: TestCluster,
    remittance_bytes: usize,
    is_coded: bool,
    /// Of the headers, by height.
    digests: Mutex<Vec<Digest>>,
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
            is_coded: false,
            digests: Mutex::new(vec![CLUSTER_ID]),
        }
    }

    /// Creates a chain whose batches also have shard forms and a compact form.
    pub fn create_coded(remittance_bytes: usize) -> Self {
        Self { is_coded: true, ..Self::new(remittance_bytes) }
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
            let remittance = vec![serial as u8; self.remittance_bytes];
            Request::sign_for_committee(
                &*signer,
                &self.cluster.committee,
                serial,
                0,
                operation,
                &remittance,
            )
            .unwrap()
        });
        let parent = Tip { position: position - 1, digest: Digest::default() };
        let sign_batch = if self.is_coded { Batch::sign_coded } else { Batch::sign };
        Arc::new(sign_batch(
            &self.cluster.create_keyring(lane),
            parent,
            0,
            Vec::new(),
            requests.collect(),
        ))
    }

    /// Returns one request of block `height`.
    pub fn create_request(&self, height: Height) -> Request {
        self.create_batch(1, height).list_full_requests().next().unwrap()
    }

    /// Returns the digest of the header at `height`.
    pub fn compute_digest(&self, height: Height) -> Digest {
        let mut digests = self.digests.lock();
        for next_height in digests.len() as Height..=height {
            let block = self.create_child(next_height, *digests.last().unwrap()).block;
            digests.push(block.header.compute_digest(&CLUSTER_ID));
        }
        digests[height as usize]
    }

    /// Lists the segments that end at or below `height`.
    pub fn list_segments(&self, height: Height) -> Vec<Segment> {
        let create_segment = |last_height| Segment {
            first_height: last_height + 1 - SEGMENT_HEIGHTS,
            last_height,
            id: Some(self.compute_digest(last_height)),
        };
        (SEGMENT_HEIGHTS..=height).step_by(SEGMENT_HEIGHTS as usize).map(create_segment).collect()
    }

    pub fn convert_batches(
        &self,
        height: Height,
        convert: impl Fn(&Arc<Batch>) -> Arc<Batch>,
    ) -> TestBlock {
        let block = self.create_block(height);
        TestBlock { batches: block.batches.iter().map(convert).collect(), ..block }
    }

    /// Returns the block with the shard forms of member 0.
    pub fn create_shares(&self, height: Height) -> TestBlock {
        self.convert_batches(height, |batch| batch.create_share(0).unwrap())
    }

    pub fn create_compact(&self, height: Height) -> TestBlock {
        self.convert_batches(height, |batch| batch.create_compact_form().unwrap().into())
    }

    pub fn create_block(&self, height: Height) -> TestBlock {
        self.create_child(height, self.compute_digest(height - 1))
    }

    fn create_child(&self, height: Height, parent: Digest) -> TestBlock {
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
        create_linked_block(height, parent, entries.collect(), batches)
    }

    pub fn create_records(&self, heights: impl Iterator<Item = Height>) -> Vec<Record> {
        heights.flat_map(|height| self.create_block(height).create_records()).collect()
    }
}

/// Returns a block without a parent.
pub fn create_test_block(
    height: Height,
    entries: Vec<Entry>,
    batches: Vec<Arc<Batch>>,
) -> TestBlock {
    create_linked_block(height, Digest::default(), entries, batches)
}

/// Storage verifies no signature, so the certificate has none.
pub fn create_linked_block(
    height: Height,
    parent: Digest,
    entries: Vec<Entry>,
    batches: Vec<Arc<Batch>>,
) -> TestBlock {
    let (batch_ids, net_positions) =
        (Vec::from_iter(batches.iter().map(|batch| batch.id)), vec![0; 4]);
    let header = BlockHeader {
        height,
        epoch: (height - 1) / EPOCH_HEIGHTS,
        slot: (height - 1) % EPOCH_HEIGHTS + 1,
        protocol: ProtocolKind::Pbft,
        parent,
        cut_digest: Cut::default().compute_digest(),
        ledger_time: get_ledger_time(height),
        entry_count: entries.len() as u32,
        entries_root: MerkleTree::new(&entries).get_root(),
        summary_digest: compute_summary_digest(&batch_ids, &net_positions, None),
        decision_digest: None,
        ends_epoch: height.is_multiple_of(EPOCH_HEIGHTS),
    };
    let block = Block {
        header: header.clone(),
        cut: Cut::default(),
        batches: batch_ids,
        entries,
        net_positions,
        commitments: None,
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
