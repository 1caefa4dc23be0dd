use std::ops::RangeInclusive;
use std::sync::Arc;

use wulan_storage::history::BlockMatches;
use wulan_types::testing::{TestChain, TestCluster, create_transfer_entry};
use wulan_types::*;

use super::*;

const BANK: BankId = BankId(1);
const LATEST_HEIGHT: Height = 1_000;

/// Bank 1 has a row in every tenth block. An index search covers 7 blocks.
struct TestHistory {
    chain: TestChain,
    missing_height: Height,
}

impl TestHistory {
    fn new(missing_height: Height) -> Self {
        let mut chain = TestChain::new(TestCluster::new(4), 0);
        for height in 1..=LATEST_HEIGHT {
            let to_bank = if height % 10 == 0 { 1 } else { 2 };
            chain.append_block(height, vec![create_transfer_entry(0, to_bank, height)]);
        }
        Self { chain, missing_height }
    }

    /// Returns the committee after block `height` has replaced all keys.
    fn replace_keys(&self, height: Height) -> Committee {
        let TestCluster { genesis, committee } = &self.chain.cluster;
        let members = (0..).zip(genesis.list_identities()).map(|(bank, identity)| {
            let identity = Identity { signing_key: PublicKey([bank as u8; 32]), ..identity };
            MemberChange::Update { bank: BankId(bank), identity, lane_position: 0 }
        });
        let change = KeyChange { number: 1, closed_day_count: 0, members: members.collect() };
        committee.create_successor(&self.chain.get_block(height).header, &change)
    }

    /// Returns the anchor's height of a verified proof.
    fn prove_block(&self, committee: &Committee, height: Height) -> Result<Height, ReadError> {
        let latest = self.chain.certify_summary(LATEST_HEIGHT);
        let proof = find_block_proof(self, committee, height, latest)?.unwrap();
        let header = &self.chain.get_block(height).header;
        assert_eq!(proof.header_digest, header.compute_digest(&committee.cluster_id));
        assert!(proof.verify_path(&committee.cluster_id));
        Ok(proof.anchor.get_height())
    }

    /// Returns a verified page.
    fn read_feed(&self, committee: &Committee, height: Height) -> Result<FeedPage, ReadError> {
        let start = EntryPosition { height, index: 0 };
        let query =
            FeedQuery { row_limit: 500, with_remittances: true, ..FeedQuery::new(BANK, start) };
        let latest = self.chain.get_block(LATEST_HEIGHT).clone();
        let latest = CertifiedBlock::new(latest, self.chain.certify_block(LATEST_HEIGHT)).into();
        let (recent_blocks, recent_payloads) = Default::default();
        let read = FeedRead { query, latest, recent_blocks, recent_payloads, is_current: true };
        let keyring =
            Keyring { committee: committee.clone().into(), ..self.chain.cluster.create_keyring(0) };
        let (page, _) = read.read_page(&TimedHistory::new(self, &|| 0, true), &keyring)?.unwrap();
        assert!(page.verify_rows(&committee.cluster_id, &query));
        Ok(page)
    }
}

impl HistoryReader for TestHistory {
    fn get_heights(&self) -> RangeInclusive<Height> {
        1..=LATEST_HEIGHT
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        if height == self.missing_height {
            return Err(ReadError::Missing { height });
        }
        Ok((self.chain.get_block(height).clone(), self.chain.certify_block(height)))
    }

    fn read_batch(&self, height: Height, _: &BatchId) -> Result<Arc<Batch>, ReadError> {
        Err(ReadError::Missing { height })
    }

    fn read_single_requests(&self, height: Height) -> Result<Vec<Request>, ReadError> {
        Err(ReadError::Missing { height })
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        Err(ReadError::Missing { height: *heights.start() })
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        Ok(Some((height, height)))
    }

    fn find_blocks(
        &self,
        _: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        let searched = heights.take(7).take_while(|&height| height != self.missing_height);
        let last_height = searched.clone().last();
        let next_height =
            last_height.ok_or(ReadError::Missing { height: self.missing_height })? + 1;
        Ok(BlockMatches {
            heights: searched.filter(|height| height % 5 == 0).collect(),
            next_height,
        })
    }
}

#[test]
fn pages_end_at_the_work_limit_and_only_the_last_is_complete() {
    let history = TestHistory::new(0);
    let (mut height, mut rows, mut completions) = (0, Vec::new(), Vec::new());
    while height <= LATEST_HEIGHT {
        let page = history.read_feed(&history.chain.cluster.committee, height).unwrap();
        height = page.get_end().height;
        completions.push(page.is_complete);
        rows.extend(page.into_rows().map(|(row, _)| row));
    }
    assert_eq!((completions, rows), (vec![false, false, true], history.chain.list_rows(BANK)));
    for height in [LATEST_HEIGHT + 1, Height::MAX] {
        assert!(history.read_feed(&history.chain.cluster.committee, height).unwrap().is_complete);
    }
}

#[test]
fn a_page_ends_before_a_gap_and_one_that_starts_in_it_fails() {
    for height in [30, 31, 33] {
        let history = TestHistory::new(height);
        let committee = &history.chain.cluster.committee;
        let page = history.read_feed(committee, 1).unwrap();
        assert_eq!((page.get_end().height, page.is_complete), (height, false));
        assert_eq!(history.read_feed(committee, height), Err(ReadError::Missing { height }));
    }
}

#[test]
fn a_page_that_retired_keys_signed_is_proved_from_the_latest_header() {
    let history = TestHistory::new(0);
    let (committee, successor) =
        (&history.chain.cluster.committee, history.replace_keys(LATEST_HEIGHT));
    let page = history.read_feed(committee, 1).unwrap();
    assert!(page.anchor_proof.is_none() && !page.get_certificate().is_unforgeable(&successor));
    let mut page = history.read_feed(&successor, 1).unwrap();
    assert!(page.get_certificate().is_unforgeable(&successor));

    let mut forged = TestChain::new(history.chain.cluster.clone(), 0);
    (0..page.anchor.get_height()).for_each(|time| forged.append_block(time, Vec::new()));
    let start = EntryPosition::default();
    let query = FeedQuery::new(BANK, start);
    page = FeedPage { anchor_proof: page.anchor_proof, ..forged.create_feed_page(query) };
    assert!(!page.verify_rows(&committee.cluster_id, &query));
}

/// The path of each earlier block needs block 511, and none needs block 300.
#[test]
fn a_block_is_proved_across_a_gap_or_from_an_unforgeable_block_below_it() {
    let history = TestHistory::new(300);
    let successor = history.replace_keys(LATEST_HEIGHT);
    for height in [1, 255, 299, 301] {
        assert_eq!(history.prove_block(&successor, height), Ok(LATEST_HEIGHT));
    }
    assert_eq!(history.prove_block(&successor, 300), Err(ReadError::Missing { height: 300 }));

    let history = TestHistory { missing_height: 511, ..history };
    for height in [1, 255, 509] {
        assert_eq!(history.prove_block(&history.chain.cluster.committee, height), Ok(510));
        assert_eq!(history.prove_block(&history.replace_keys(510), height), Ok(510));
        assert_eq!(
            history.prove_block(&successor, height),
            Err(ReadError::Missing { height: 511 })
        );
    }
}
