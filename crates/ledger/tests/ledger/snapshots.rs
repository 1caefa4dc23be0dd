use std::sync::Arc;

use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::*;

use crate::fixture::*;

fn create_large_fixture() -> Fixture {
    let mut genesis = Genesis::clone(&TestCluster::new(BANK_COUNT.into()).genesis);
    for member in &mut genesis.members {
        member.accounts = vec![
            AccountRange { first_number: 1 << 31, count: 1 << 31, balance: 3 },
            AccountRange { first_number: 0, count: 100_000, balance: 1_000 },
        ];
    }
    genesis.validate_contents().unwrap();
    Fixture::from_cluster(TestCluster::from_genesis(genesis, Arc::new(HashScheme)))
}

fn create_transfers(fixture: &Fixture, count: u32) -> Vec<Request> {
    let create_request = |index: u32| {
        let operation = create_transfer((0, index % 100_000), (1, index * 7 % 100_000), 1);
        fixture.sign_request(("terminal", 0, 0), fixture.time + u64::from(index), operation)
    };
    (0..count).map(create_request).collect()
}

#[test]
fn billions_of_untouched_accounts_take_no_space() {
    let mut fixture = create_large_fixture();
    assert_eq!(fixture.run_transfer((0, u32::MAX), (3, u32::MAX), 2), Outcome::Settled);
    assert_eq!(fixture.read_balance(0, 100_000), Outcome::Rejected(Rejection::UnknownAccount));
    let chunks = encode_ledger(&fixture.ledger);
    assert!(chunks.concat().len() < 2_000);
    fixture.ledger = restore_ledger(&fixture.cluster.genesis, chunks).unwrap();
    assert_eq!(
        [0, 2, 3].map(|bank| fixture.read_balance(bank, u32::MAX)),
        [1, 3, 5].map(Outcome::Balance)
    );
}

#[test]
fn large_snapshot_is_isolated_chunked_and_restorable() {
    let mut fixture = create_large_fixture();
    let requests = create_transfers(&fixture, 120_000);
    assert_eq!(fixture.commit_requests(&requests).entries.len(), requests.len());
    let (snapshot, chunks) = (fixture.ledger.create_snapshot(), encode_ledger(&fixture.ledger));
    assert!(chunks.len() > 1 && chunks.iter().all(|chunk| chunk.len() <= MAX_CHUNK_BYTES));

    fixture.time += SECOND;
    let later_requests = create_transfers(&fixture, 5_000);
    fixture
        .ledger
        .execute_block(2, fixture.time + 34 * SECOND, std::iter::empty::<&wulan_types::Request>())
        .unwrap();
    fixture.ledger.roll_back();
    fixture.ledger.execute_block(2, fixture.time, later_requests.iter()).unwrap();
    assert!(
        snapshot.encode_chunks().map(|chunk| chunk.encode_bytes().unwrap()).eq(chunks.clone()),
        "a later block changed the snapshot"
    );
    fixture.ledger.roll_back();
    assert!(encode_ledger(&fixture.ledger) == chunks, "the rollback left a trace");

    let genesis = fixture.cluster.genesis.clone();
    assert!(restore_ledger(&genesis, chunks[..chunks.len() - 1].to_vec()).is_err());
    assert!(restore_ledger(&genesis, vec![chunks[0][..100].to_vec()]).is_err());
    assert!(restore_ledger(&TestCluster::new(4).genesis, chunks.clone()).is_err());
    fixture.ledger = restore_ledger(&genesis, chunks).unwrap();
    assert_eq!(fixture.commit_requests(&requests).entries, []);
    assert_eq!(fixture.commit_requests(&later_requests).entries.len(), later_requests.len());
}

#[test]
fn pruning_keeps_every_covered_id() {
    let mut fixture = create_large_fixture();
    let mut blocks = Vec::new();
    for _ in 0..60 {
        fixture.time += SECOND;
        blocks.push(create_transfers(&fixture, 700));
        fixture.commit_requests(blocks.last().unwrap());
    }
    for (height, requests) in (1..).zip(&blocks) {
        let expected = (height >= 60 - 35).then_some(height);
        assert!(
            requests.iter().all(|request| fixture.ledger.find_execution(&request.id) == expected)
        );
    }
    let restored =
        restore_ledger(&fixture.cluster.genesis, encode_ledger(&fixture.ledger)).unwrap();
    assert!(encode_ledger(&restored) == encode_ledger(&fixture.ledger));
}

#[test]
fn successive_snapshots_share_the_pages_of_the_duplicate_table() {
    let (mut fixture, mut earlier_chunks) = (create_large_fixture(), Vec::new());
    // The ids of the first three blocks expire between the two snapshots.
    for second in 1..=39 {
        fixture.time += SECOND;
        fixture.commit_requests(&create_transfers(&fixture, 6_000));
        if second == 36 {
            earlier_chunks = encode_ledger(&fixture.ledger);
        }
    }
    let mut chunks = encode_ledger(&fixture.ledger);
    let total_bytes = chunks.concat().len();
    chunks.retain(|chunk| !earlier_chunks.contains(chunk));
    let new_bytes = chunks.concat().len();
    assert!(new_bytes < total_bytes / 2, "{new_bytes} of {total_bytes} bytes are new");
}

#[test]
fn reused_digests_are_those_of_the_encoded_pages() {
    let mut fixture = create_large_fixture();
    for second in 1..=44 {
        fixture.time += SECOND;
        // These ids expire in the middle of a page.
        let age = if second % 8 == 0 { 25 * SECOND } else { 0 };
        fixture.time -= age;
        let requests = create_transfers(&fixture, 3_000);
        fixture.time += age;
        fixture.commit_requests(&requests);
        if second == 22 {
            fixture.restart_ledger();
        }
        if second % 4 == 0 {
            for chunk in fixture.ledger.create_snapshot().encode_chunks() {
                let digest = chunk.digest;
                assert_eq!(digest, hash_chunk(&chunk.encode_bytes().unwrap()), "second {second}");
            }
        }
    }
}

#[test]
fn snapshot_adds_only_the_changed_balances_also_after_a_restore() {
    let mut fixtures = [create_large_fixture(), create_large_fixture()];
    let (mut earlier_chunks, mut new_sizes) = (Vec::new(), Vec::new());
    for round in 0..70 {
        let [chunks, restored_chunks] = fixtures.each_mut().map(|fixture| {
            fixture.time += 40 * SECOND;
            let requests = create_transfers(fixture, if round == 0 { 10_000 } else { 0 });
            fixture.commit_requests(&requests);
            // The debit of account 0-ROUND in the first round is reversed, so its offset is 0 again.
            assert_eq!(fixture.run_transfer((2, round), (0, round), 1), Outcome::Settled);
            fixture.ledger.add_balance_layer(requests.len() as u64 + 1);
            encode_ledger(&fixture.ledger)
        });
        assert!(chunks == restored_chunks, "the snapshots differ in round {round}");
        let new_chunks = chunks.iter().filter(|&chunk| !earlier_chunks.contains(chunk));
        new_sizes.push(new_chunks.map(Vec::len).sum::<usize>());
        earlier_chunks = chunks;
        fixtures[1].restart_ledger();
        assert_eq!(fixtures[0].ledger.sum_bank_balances(), fixtures[1].ledger.sum_bank_balances());
    }
    let large_rounds = Vec::from_iter((0..70).filter(|&round| new_sizes[round] > 4_000));
    assert_eq!(large_rounds, [0, 64], "{new_sizes:?}");
    assert!(earlier_chunks.len() < 10);
}

#[test]
fn an_enrolment_rewrites_no_page_of_opened_accounts() {
    let (mut fixture, account_count) = (Fixture::new(), 2 * wulan_ledger::ACCOUNT_PAGE_LENGTH + 5);
    let accounts = (0..account_count).map(|number| create_account(0, 1_000_000 + number));
    let requests = Vec::from_iter((fixture.time..).zip(accounts.clone()).map(|(time, account)| {
        let opening = Operation::Bank(BankAction::OpenAccount { account }.into());
        fixture.sign_request(("admin", 0, 0), time, opening)
    }));
    fixture.commit_requests(&requests);
    // The duplicate table forgets the requests.
    fixture.time += DAY;
    let numbers = [1_000_000, 1_100_000, 1_000_000 + account_count - 1];
    for (amount, number) in (1..).zip(numbers) {
        assert_eq!(fixture.run_transfer((0, 0), (0, number), amount), Outcome::Settled);
    }
    let previous_chunks = encode_ledger(&fixture.ledger);
    fixture.restart_ledger();
    assert!(encode_ledger(&fixture.ledger) == previous_chunks);
    assert!(accounts.into_iter().all(|account| fixture.ledger.has_account(account)));
    assert_eq!(
        numbers.map(|number| fixture.read_balance(0, number)),
        [1, 2, 3].map(Outcome::Balance)
    );
    let enrolment = fixture.create_enrolment(("terminal", 0, 99), 0);
    assert_eq!(fixture.run_bank_action(0, enrolment), Outcome::Applied);
    let new_chunks =
        encode_ledger(&fixture.ledger).into_iter().filter(|own| !previous_chunks.contains(own));
    assert!(new_chunks.map(|chunk| chunk.len()).sum::<usize>() < 10_000);
}
