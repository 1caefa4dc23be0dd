//! A chain of certified blocks with chosen entries.

use std::sync::Arc;

use super::{TestCluster, create_header};
use crate::{
    AccountId, BankId, Block, BlockCertificate, BlockCommitments, BlockHeader, BlockRows,
    CertifiedSummary, Cut, Digest, Entry, EntryPosition, FeedPage, FeedPageBuilder, FeedQuery,
    Height, MerkleTree, Micros, Operation, Outcome, PublicKey, RequestId, Signable, StatementRow,
    Threshold, compute_summary_digest,
};

/// Returns a settled transfer from account 0 of `from_bank` to account 1 of `to_bank`.
pub fn create_transfer_entry(from_bank: u16, to_bank: u16, amount: u64) -> Entry {
    let from = AccountId { bank: BankId(from_bank), number: 0 };
    let to = AccountId { bank: BankId(to_bank), number: 1 };
    Entry {
        id: RequestId::new(PublicKey::default(), amount),
        request_digest: Digest::default(),
        operation: Operation::Transfer { from, to, amount },
        outcome: Outcome::Settled,
    }
}

pub struct TestChain {
    pub cluster: TestCluster,
    /// Those of the last block.
    pub commitments: BlockCommitments,
    old_block_count: Height,
    blocks: Vec<Arc<Block>>,
}

impl TestChain {
    /// The first `old_block_count` blocks will have no commitments.
    pub fn new(cluster: TestCluster, old_block_count: Height) -> Self {
        let commitments = BlockCommitments { oldest_height: 1, ..Default::default() };
        Self { cluster, commitments, old_block_count, blocks: Vec::new() }
    }

    pub fn get_height(&self) -> Height {
        self.blocks.len() as Height
    }

    pub fn get_block(&self, height: Height) -> &Arc<Block> {
        &self.blocks[height as usize - 1]
    }

    pub fn append_block(&mut self, ledger_time: Micros, entries: Vec<Entry>) {
        let (height, committee) = (self.get_height() + 1, &self.cluster.committee);
        let id = committee.cluster_id;
        let parent = self.blocks.last().map_or(id, |block| block.header.compute_digest(&id));
        let commitments = (height > self.old_block_count).then(|| {
            let rows = BlockRows::new(&entries, &MerkleTree::new(&entries), committee.get_size());
            self.commitments.add_block(height, ledger_time, parent, &rows);
            self.commitments.clone()
        });
        let header = BlockHeader {
            parent,
            ledger_time,
            cut_digest: Cut::default().compute_digest(),
            summary_digest: compute_summary_digest(&[], &[], commitments.as_ref()),
            ..create_header(height, &entries)
        };
        let (cut, batches, net_positions, decision) = Default::default();
        let block = Block { header, cut, batches, entries, net_positions, commitments, decision };
        self.blocks.push(block.into());
    }

    /// Signs block `height` with the keys of the first f + 1 members.
    pub fn certify_block(&self, height: Height) -> BlockCertificate {
        let (header, committee) = (self.get_block(height).header.clone(), &self.cluster.committee);
        let sign_header = |id| self.cluster.create_keyring(id).sign_value(header.clone()).signature;
        let signers = committee.get_ids().take(committee.get_threshold(Threshold::ExecutionResult));
        BlockCertificate { signatures: signers.map(|id| (id, sign_header(id))).collect(), header }
    }

    pub fn certify_summary(&self, height: Height) -> CertifiedSummary {
        CertifiedSummary::new(self.get_block(height), self.certify_block(height))
            .expect("height is above old_block_count")
    }

    pub fn list_rows(&self, bank: BankId) -> Vec<StatementRow> {
        let rows = self.blocks.iter().flat_map(|block| {
            let BlockHeader { height, ledger_time, .. } = block.header;
            (0..).zip(block.entries.clone()).map(move |(index, entry)| StatementRow {
                position: EntryPosition { height, index },
                ledger_time,
                entry,
            })
        });
        rows.filter(|row| row.entry.has_party(bank)).collect()
    }

    /// Answers `query` without remittances.
    pub fn create_feed_page(&self, query: FeedQuery) -> FeedPage {
        self.create_feed_page_at(self.get_height(), query)
    }

    /// Answers `query` like a replica whose latest block is `latest_height`.
    pub fn create_feed_page_at(&self, latest_height: Height, query: FeedQuery) -> FeedPage {
        let mut builder = FeedPageBuilder::new(query);
        let last_height = latest_height.min(query.get_last_height());
        let full_height = (query.get_start().height..=last_height).find(|&height| {
            builder.append_block(self.get_block(height), |_, _| {});
            builder.is_full()
        });
        let height = full_height.unwrap_or(last_height);
        let page = builder.finish_page(self.get_block(height), self.certify_block(height));
        let page = page.expect("the last block of the page has commitments");
        FeedPage { is_complete: page.get_end().height > latest_height, ..page }
    }
}
