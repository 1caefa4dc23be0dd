//! No answer to a terminal lets it confirm a guess of other banks' positions or activity.

use wulan_storage::HistoryDirectory;
use wulan_storage::history::HistoryReader;
use wulan_types::*;

use crate::harness::{Testnet, run_wulan};
use crate::references::Payer;

#[test]
fn a_terminal_gets_neither_the_salt_of_a_block_nor_its_inputs() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_cluster(path);
    run_wulan(path, "transfer --from 2-1 --to 3-1 --amount 5 --key bank-2/terminal.key", 0);
    let result = run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 7", 0);
    let receipt: Receipt = serde_json::from_value(result["receipt"].clone()).unwrap();
    testnet.wait_for_equal_state(path);
    let (bank, height) = (BankId(0), receipt.certificate.header.height);
    let (position, start) = (
        EntryPosition { height, index: receipt.proof.index },
        EntryPosition { height: 1, index: 0 },
    );
    let account = AccountId { bank, number: 1 };
    let payer = Payer::new(path, 0, "terminal.key");
    let mut answers = [
        QueryKind::Lookup { id: receipt.proof.entry.id },
        QueryKind::Statement { account, start, row_limit: 10 },
        QueryKind::Feed { bank, start, row_limit: 10 },
        QueryKind::Receipts { positions: vec![position] },
        QueryKind::RowReceipt { position },
        QueryKind::PaymentReceipt { position },
        QueryKind::LatestSummary,
        QueryKind::BlockProof { height },
    ]
    .map(|kind| encode(&payer.send_query(kind).unwrap()))
    .concat();
    for with_remittances in [false, true] {
        let mut query =
            FeedQuery { last_height: height, with_remittances, ..FeedQuery::new(bank, start) };
        // A page covers a limited number of blocks, and a slow run has made more.
        while query.start.height <= height {
            let answer = payer.send_query(QueryKind::ProvenFeed(query)).unwrap();
            answers.extend(encode(&answer));
            let QueryAnswer::FeedPage(page) = answer else { panic!("{answer:?}") };
            assert!(page.get_end() > query.start);
            query.start = page.get_end();
        }
    }
    testnet.stop_cluster();

    let is_disclosed = |digest: &Digest| answers.windows(32).any(|bytes| bytes == digest.0);
    let history = HistoryDirectory::open(&path.join("bank-0/data")).unwrap();
    for block_height in height..=*history.get_heights().end() {
        let (block, _) = history.read_block(block_height).unwrap();
        let commitments = block.commitments.as_ref().unwrap();
        let salt = hash_value("block salt", commitments);
        let positions_digest =
            hash_value("positions", &(&block.batches, &block.net_positions, salt));
        // The answers have what the salt protects, so the test has computed the right one.
        assert!(block_height > height || is_disclosed(&positions_digest));
        assert!(!is_disclosed(&salt), "an answer has the salt of block {block_height}");
        // Bank 1 has the same rows as bank 0, and so the same head.
        for head in &commitments.heads[2..] {
            assert!(!is_disclosed(&head.digest), "an answer has another bank's head: {head:?}");
        }
    }
}
