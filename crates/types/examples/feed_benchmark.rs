//! Times the running hashes and the pages of a feed, on one thread and without a disk.

use std::hint::black_box;
use std::time::Instant;

use wulan_types::testing::{TestChain, TestCluster, create_transfer_entry};
use wulan_types::*;

const BANK_COUNT: u16 = 31;
const BLOCK_ENTRY_COUNT: usize = 3_000;

fn report_time<T>(name: &str, item_count: usize, mut run: impl FnMut() -> T) {
    let mut times = Vec::from_iter((0..101).map(|_| {
        let started_at = Instant::now();
        black_box(run());
        started_at.elapsed()
    }));
    times.sort_unstable();
    println!("{name}: {} ns", times[50].as_nanos() / item_count as u128);
}

fn main() {
    let mut chain = TestChain::new(TestCluster::new(BANK_COUNT.into()), 0);
    // Bank 0 pays or receives about a third of the transfers.
    let select_bank = |byte: u8| (u32::from(byte).pow(2) * u32::from(BANK_COUNT) / 65_536) as u16;
    let entries = Vec::from_iter((0..BLOCK_ENTRY_COUNT as u64).map(|amount| {
        let Digest([from, to, ..]) = hash_value("banks", &amount);
        create_transfer_entry(select_bank(from), select_bank(to), amount)
    }));
    (0..20).for_each(|time| chain.append_block(time, entries.clone()));
    let (tree, mut commitments) = (MerkleTree::new(&entries), chain.commitments.clone());
    report_time("Merkle tree, for each transfer", entries.len(), || MerkleTree::new(&entries));
    let hash_rows = || BlockRows::new(&entries, &tree, BANK_COUNT.into());
    report_time("running hashes, for each transfer", entries.len(), hash_rows);
    let (rows, mut height) = (hash_rows(), chain.get_height());
    report_time("commit, for each block", 1, || {
        height += 1;
        commitments.add_block(height, 0, Digest::default(), &rows);
        compute_summary_digest(&[], &[0; BANK_COUNT as usize], Some(&commitments))
    });

    let query = FeedQuery::new(BankId(0), EntryPosition { height: 1, index: 1_000 });
    let (row_count, bytes) = (query.get_row_limit(), encode(&chain.create_feed_page(query)));
    report_time("build and encode, for each row", row_count, || {
        encode(&chain.create_feed_page(query))
    });
    report_time("decode and verify, for each row", row_count, || {
        let cluster_id = &chain.cluster.committee.cluster_id;
        assert!(decode(&bytes).is_ok_and(|page: FeedPage| page.verify_rows(cluster_id, &query)));
    });
    println!(
        "{} bytes a row, {} bytes a block",
        bytes.len() / row_count,
        encode(&commitments).len()
    );
}
