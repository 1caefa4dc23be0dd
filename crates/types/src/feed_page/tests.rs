use std::sync::Arc;

use super::*;
use crate::testing::{TestChain, TestCluster, create_transfer_entry};
use crate::{
    AccountId, Batch, Operation, Reference, ReferencedTransfer, Request, ResolvedReservation, Tip,
};
use crate::{Block, MAX_SERVER_MESSAGE_BYTES, Outcome, Rejection, decode, encode};

const BANK: BankId = BankId(1);

/// Bank 1 has 3 of every 5 entries, and none in blocks 2 and 5.
fn create_chain(old_block_count: Height) -> TestChain {
    let mut chain = TestChain::new(TestCluster::new(4), old_block_count);
    for (time, entry_count) in [7, 0, 340, 107, 1, 5].into_iter().enumerate() {
        let create_entry = |amount| match amount % 5 {
            0 => create_transfer_entry(2, 3, amount),
            1 => create_transfer_entry(0, 1, amount),
            2 => create_transfer_entry(1, 1, amount),
            3 => create_transfer_entry(1, 2, amount),
            _ => Entry {
                outcome: Outcome::Rejected(Rejection::InsufficientFunds),
                ..create_transfer_entry(0, 1, amount)
            },
        };
        chain.append_block(time as Micros, (0..entry_count).map(create_entry).collect());
    }
    chain
}

fn create_query(height: Height, index: u32, row_limit: u32) -> FeedQuery {
    let start = EntryPosition { height, index };
    FeedQuery { row_limit, ..FeedQuery::new(BANK, start) }
}

/// Returns whether `page` verifies, and then asserts that it has exactly the true rows.
fn check_page(chain: &TestChain, query: &FeedQuery, page: FeedPage) -> bool {
    let is_valid = page.verify_rows(&chain.cluster.committee.cluster_id, query)
        && page.get_certificate().verify_signatures(&chain.cluster.committee);
    if is_valid {
        let mut expected = chain.list_rows(query.bank);
        expected.retain(|row| (query.start..page.get_end()).contains(&row.position));
        assert_eq!(Vec::from_iter(page.into_rows().map(|(row, _)| row)), expected, "{query:?}");
    }
    is_valid
}

#[test]
fn pages_of_any_size_verify_and_list_every_row_once() {
    let chain = create_chain(0);
    for row_limit in [1, 2, 63, 64, 65, 128, 1_000] {
        let (mut query, mut rows) = (create_query(0, 0, row_limit), Vec::new());
        while query.start.height <= 6 {
            let page = chain.create_feed_page(query);
            assert!(check_page(&chain, &query, page.clone()), "{query:?}");
            query.start = page.get_end();
            rows.extend(page.into_rows().map(|(row, _)| row));
        }
        assert_eq!((rows.len(), rows), (275, chain.list_rows(BANK)));
    }
}

#[test]
fn the_page_of_one_start_never_hides_a_row_from_another() {
    let chain = create_chain(0);
    let indexes = [0, 1, 2, 4, 5, 106, 107, 108, 339, u32::MAX];
    let queries = (1..=8).flat_map(|height| indexes.map(|index| create_query(height, index, 70)));
    for served in queries.clone() {
        let page = chain.create_feed_page(served);
        assert!(check_page(&chain, &served, page.clone()), "{served:?}");
        queries.clone().for_each(|query| _ = check_page(&chain, &query, page.clone()));
        assert!(!check_page(&chain, &FeedQuery { bank: BankId(0), ..served }, page));
    }
}

#[test]
fn an_altered_page_does_not_verify() {
    let (chain, query) = (create_chain(0), create_query(3, 200, 100));
    let alterations: [fn(&mut FeedPage); 12] = [
        |page| _ = page.blocks[0].rows.remove(0),
        |page| _ = page.blocks[1].rows.pop(),
        |page| page.blocks[0].rows.swap(1, 2),
        |page| page.blocks[1].rows.clear(),
        |page| page.blocks[0].ledger_time += 1,
        |page| page.blocks[0].rows[3].entry.outcome = Outcome::Applied,
        |page| page.trailing = OmittedRows::default(),
        |page| (page.leading, _) = (OmittedRows::default(), page.blocks.remove(0)),
        |page| {
            let row = page.blocks[0].rows.remove(0);
            page.leading.rows.extend(hash_rows([(row.index, &row.entry)].into_iter()));
        },
        |page| {
            let hidden = Vec::from_iter(page.blocks[0].rows.drain(..8));
            page.leading.rows.extend(hash_rows(hidden.iter().map(|row| (row.index, &row.entry))));
            page.leading.groups.extend(hash_groups(&std::mem::take(&mut page.leading.rows)));
            assert_eq!(page.compute_head_digest(), Some(page.head_proof.head.digest));
        },
        |page| {
            (page.leading, page.blocks, page.trailing) = Default::default();
            page.previous_head = page.head_proof.head;
        },
        |page| {
            (page.leading, page.blocks, page.trailing) = Default::default();
            page.previous_head.digest = page.head_proof.head.digest;
        },
    ];
    for (number, alter_page) in alterations.into_iter().enumerate() {
        let mut page = chain.create_feed_page(query);
        alter_page(&mut page);
        assert!(!check_page(&chain, &query, page), "alteration {number}");
    }
}

#[test]
fn only_the_completeness_claim_can_change_in_a_valid_encoding() {
    let (chain, query) = (create_chain(0), create_query(1, 3, 4));
    let bytes = encode(&chain.create_feed_page(query));
    let is_accepted = |&offset: &usize| {
        let mut bytes = bytes.clone();
        bytes[offset] ^= 1;
        decode(&bytes).is_ok_and(|page| check_page(&chain, &query, page))
    };
    assert_eq!(Vec::from_iter((0..bytes.len()).filter(is_accepted)), [bytes.len() - 1]);
}

#[test]
fn no_page_covers_a_block_without_commitments() {
    let (chain, query) = (create_chain(3), create_query(4, 0, 1_000));
    let page = chain.create_feed_page(query);
    assert!(check_page(&chain, &query, page.clone()));
    assert!(!check_page(&chain, &create_query(3, u32::MAX, 1_000), page));
    for height in [3, 4] {
        let block = &**chain.get_block(height);
        assert!(block.verify_contents() && block.commitments.is_some() == (height == 4));
        assert_eq!(decode::<Block>(&encode(block)).unwrap(), *block);
    }
    let Block { header, cut, batches, entries, net_positions, decision, .. } =
        &**chain.get_block(3);
    let old_encoding = encode(&(header, cut, batches, entries, net_positions, decision));
    assert_eq!(encode(&**chain.get_block(3)), old_encoding);
}

#[test]
fn only_a_bank_that_the_anchor_lacks_has_an_empty_head() {
    let (chain, query) = (create_chain(0), create_query(1, 0, 1_000));
    let later_query = FeedQuery { bank: BankId(4), ..query };
    let page = chain.create_feed_page(later_query);
    assert!(check_page(&chain, &later_query, page.clone()));
    assert!(!check_page(&chain, &FeedQuery { bank: BankId(3), ..query }, page.clone()));
    let blocks = chain.create_feed_page(query).blocks;
    assert!(!check_page(&chain, &later_query, FeedPage { blocks, ..page }));
}

/// Returns a chain whose only block has a credit for each of `lengths`, and their coded batch.
fn create_paid_chain(lengths: &[usize]) -> (TestChain, Arc<Batch>) {
    let mut chain = TestChain::new(TestCluster::new(4), 0);
    let signer = chain.cluster.create_signer("terminal", 0, 0);
    let requests = Vec::from_iter((1..).zip(lengths).map(|(nonce, &length)| {
        let (from, to, _) = create_transfer_entry(0, BANK.0, 1).operation.get_transfer().unwrap();
        let remittance = vec![nonce as u8; length];
        let reference = Reference::parse_for_lookup("INV").ok().filter(|_| nonce % 2 == 0);
        let operation = Operation::create_transfer(from, to, 1, reference, &remittance);
        Request::sign_for_committee(
            &*signer,
            &chain.cluster.committee,
            1,
            nonce,
            operation,
            &remittance,
        )
        .unwrap()
    }));
    chain.append_block(1, requests.iter().map(|own| Entry::new(own, Outcome::Settled)).collect());
    let batch =
        Batch::sign_coded(&chain.cluster.create_keyring(0), Tip::default(), 0, vec![], requests);
    (chain, batch.into())
}

fn build_page(chain: &TestChain, form: &Batch) -> FeedPage {
    let query = FeedQuery { with_remittances: true, ..create_query(1, 0, 1_000) };
    let mut builder = FeedPageBuilder::new(query);
    builder.append_block(chain.get_block(1), |_, search| search.add_batch(form));
    let page = builder.finish_page(chain.get_block(1), chain.certify_block(1)).unwrap();
    assert!(check_page(chain, &query, page.clone()));
    page
}

#[test]
fn a_page_of_the_largest_remittances_fits_a_server_message() {
    let (chain, batch) = create_paid_chain(&[127 << 10; 40]);
    for form in [batch.clone(), batch.create_share(2).unwrap()] {
        let mut page = build_page(&chain, &form);
        let mut search = RemittanceSearch::new(page.iterate_rows_mut());
        search.add_batch(&batch);
        assert!(search.is_complete());
        assert!(!page.trailing.is_empty() && encode(&page).len() < MAX_SERVER_MESSAGE_BYTES);
    }
}

#[test]
fn only_a_changed_remittance_or_root_is_removed() {
    let (chain, batch) = create_paid_chain(&[900, 900, 5, 5, 0]);
    let alterations: [fn(&mut FeedRow); 3] = [
        |row| row.remittance.as_mut().unwrap().0.push(0),
        |row| row.shard_root = Some(EncodedShardRoot([4; _])),
        |row| {
            let bytes = &mut row.remittance.as_mut().unwrap().0;
            *bytes = vec![0; bytes.len().max(1)];
        },
    ];
    for (index, alter_row) in (0..5).flat_map(|index| alterations.map(|own| (index, own))) {
        let mut page = build_page(&chain, &batch);
        alter_row(&mut page.blocks[0].rows[index]);
        page.remove_false_remittances(&chain.cluster.committee);
        let removed = page.iterate_rows_mut().filter(|row| row.remittance.is_none());
        assert_eq!(Vec::from_iter(removed.map(|row| row.index as usize)), [index]);
    }
}

/// The reservations lie in 100 earlier blocks, and each remittance has 120 kB.
#[test]
fn page_of_resolutions_loads_few_remittances_beyond_its_rows() {
    let cluster = TestCluster::new(4);
    let signer = cluster.create_signer("terminal", 0, 0);
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let transfer = Arc::new(ReferencedTransfer::new(from, to, 1, "R".parse().unwrap(), b""));
    let requests = Vec::from_iter((0..1_000).map(|time| {
        let operation = Operation::Transfer { from, to, amount: 1 };
        Request::sign(&*signer, &cluster.committee.cluster_id, time, operation, &[7; 120_000])
    }));
    for get_height in [|index| 1 + index / 10, |index| 1 + index % 100] {
        let get_height: fn(Height) -> Height = get_height;
        let mut chain = TestChain::new(cluster.clone(), 0);
        (0..100).for_each(|_| chain.append_block(0, Vec::new()));
        let create_timeout = |(index, request): (Height, &Request)| {
            let reservation = EntryPosition { height: get_height(index), index: 0 };
            let resolution =
                ResolvedReservation { reservation, reason: None, transfer: transfer.clone() };
            Entry {
                operation: Operation::Resolution(resolution.into()),
                ..Entry::new(request, Outcome::Rejected(Rejection::TimedOut))
            }
        };
        chain.append_block(0, (0..).zip(requests.iter().flatten()).map(create_timeout).collect());
        let query = FeedQuery { with_remittances: true, ..create_query(101, 0, 10_000) };
        let (mut builder, mut loaded_count) = (FeedPageBuilder::new(query), 0);
        let rows = builder.append_block(chain.get_block(101), |height, search| {
            for (_, request) in
                (0..).zip(requests.iter().flatten()).filter(|own| get_height(own.0) == height)
            {
                search.add_request(request);
                loaded_count += 1;
            }
        });
        assert!(rows.len() >= 14 && rows.iter().all(|row| row.remittance.is_some()));
        assert!(loaded_count <= 140 && builder.is_full(), "{loaded_count} remittances");
        let page = builder.finish_page(chain.get_block(101), chain.certify_block(101)).unwrap();
        assert!(check_page(&chain, &query, page));
    }
}
