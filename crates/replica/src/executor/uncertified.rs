//! Limits the committed blocks without a certificate, which stay in memory.

use std::collections::VecDeque;

use wulan_types::{Block, Height};

/// Execution pauses at this many, or at these bytes of entries. Neither is a setting: whoever has
/// certified as much as a key change's signer must reach its block.
pub(crate) const MAX_UNCERTIFIED_BLOCKS: u64 = 256;
const MAX_UNCERTIFIED_BYTES: usize = 256 << 20;

/// The height and the bytes of entries of each.
#[derive(Default)]
pub(super) struct UncertifiedBlocks(VecDeque<(Height, usize)>);

impl UncertifiedBlocks {
    /// Returns whether another block may commit.
    pub fn has_capacity(&self) -> bool {
        let entry_bytes: usize = self.0.iter().map(|&(_, bytes)| bytes).sum();
        (self.0.len() as u64) < MAX_UNCERTIFIED_BLOCKS && entry_bytes < MAX_UNCERTIFIED_BYTES
    }

    pub fn add_block(&mut self, block: &Block) {
        self.0.push_back((block.header.height, block.estimate_entry_bytes()));
    }

    pub fn remove_blocks_up_to(&mut self, height: Height) {
        while self.0.pop_front_if(|&mut (own, _)| own <= height).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use wulan_types::testing::TestCluster;
    use wulan_types::{Addresses, BankAction, Entry, Operation, Outcome, Request};

    use super::*;
    use crate::executor::BlockExecutor;

    /// Returns how many blocks execute without a certificate, if each has `entry_count` entries of 128,000 bytes.
    fn count_uncertified_blocks(entry_count: usize) -> usize {
        let cluster = TestCluster::new(4);
        let mut executor =
            BlockExecutor::from_genesis(&cluster.genesis, cluster.committee.cluster_id);
        let addresses = Addresses { peer_address: "a".repeat(128_000), client_address: "".into() };
        let operation = Operation::Bank(BankAction::SetAddresses(addresses).into());
        let admin = cluster.create_signer("admin", 0, 0);
        let request =
            Request::sign(&*admin, &cluster.committee.cluster_id, 1, operation, &[]).unwrap();
        executor.execute_tentatively(&cluster.committee, Default::default(), Vec::new()).unwrap();
        let mut block =
            executor.commit_block(&cluster.committee, &cluster.genesis.parameters).unwrap().block;
        Arc::make_mut(&mut block).entries =
            vec![Entry::new(&request, Outcome::Applied); entry_count];
        let mut blocks = UncertifiedBlocks::default();
        let mut block_count = 0;
        while blocks.has_capacity() {
            blocks.add_block(&block);
            block_count += 1;
        }
        blocks.remove_blocks_up_to(block.header.height);
        assert!(blocks.has_capacity());
        block_count
    }

    #[test]
    fn uncertified_blocks_are_bounded_in_count_and_in_bytes() {
        assert_eq!([0, 100].map(count_uncertified_blocks), [256, 21]);
    }
}
