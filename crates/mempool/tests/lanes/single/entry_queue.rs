//! Which requests the entry queue drops.

use super::*;
use wulan_types::BankId;

#[test]
fn few_requests_with_many_approvals_wait_no_longer_than_the_maximum_delay() {
    // Each request occupies the lane for a second, and all 20 are far below 64 KiB.
    let config = MempoolConfig { cluster_requests_per_s: 40, ..MempoolConfig::default() };
    let mut fixture = Fixture::new(config);
    let action = ConsortiumAction::SetDebitCap { bank: BankId(0), cap: None };
    let admin = fixture.keys.create_signer("admin", 0, 0);
    let operation = fixture.keys.approve_action(action, 0, vec![admin.clone(); 9]);
    fixture.mempool.set_producing(fixture.now, true);
    for created_at in 0..20 {
        let request =
            Request::sign(&*admin, &Digest::default(), created_at, operation.clone(), &[]);
        fixture.mempool.submit_request(fixture.now, BankId(0), request.unwrap()).unwrap();
    }
    let mut dropped_counts = Vec::new();
    for _ in 0..12 {
        fixture.run_iteration(100 * MILLISECOND);
        fixture.advance_lane(1, Tip::default(), false);
        dropped_counts.push(fixture.mempool.update_admission(0).1.len());
    }
    assert_eq!(dropped_counts[..8], [0; 8]);
    assert!(dropped_counts.iter().sum::<usize>() >= 10, "{dropped_counts:?}");
}

#[test]
fn administration_overtakes_the_backlog_of_its_banks_terminals() {
    let config = MempoolConfig { cluster_requests_per_s: 40, ..MempoolConfig::default() };
    let mut fixture = Fixture::new(config);
    fixture.mempool.set_producing(fixture.now, true);
    let requests = Vec::from_iter((0..200).map(|_| fixture.create_request()));
    for (index, request) in requests.iter().cloned().enumerate() {
        let submit =
            if index == 100 { Mempool::submit_administration } else { Mempool::submit_request };
        submit(&mut fixture.mempool, fixture.now, BankId(0), request).unwrap();
    }
    let mut dropped_digests = Vec::new();
    for _ in 0..15 {
        fixture.run_iteration(100 * MILLISECOND);
        fixture.advance_lane(1, Tip::default(), false);
        dropped_digests.extend(fixture.mempool.update_admission(0).1);
    }
    let is_dropped = [99, 100, 101].map(|index| dropped_digests.contains(&requests[index].digest));
    assert_eq!(is_dropped, [true, false, true]);
}

#[test]
fn request_is_dropped_only_if_it_expires_while_it_waits() {
    let mut fixture = Fixture::new(MempoolConfig::default());
    fixture.mempool.set_producing(fixture.now, true);
    let [old, new] = [fixture.create_request(), fixture.create_request()];
    for request in [&old, &new] {
        fixture.mempool.submit_request(fixture.now, BankId(0), request.clone()).unwrap();
    }
    assert_eq!(fixture.mempool.update_admission(old.id.created_at).1, []);
    assert_eq!(fixture.mempool.update_admission(new.id.created_at).1, [old.digest]);
    fixture.mempool.submit_request(fixture.now, BankId(1), old).unwrap();
    assert_eq!(fixture.mempool.update_admission(new.id.created_at).1, []);
}

/// Every batch is certified at once, and none commits.
#[test]
fn stall_without_cpu_time_refuses_a_flood_within_a_second() {
    for (cpu_permille, expected) in [(500, false), (1_000, true)] {
        let mut fixture = Fixture::new(MempoolConfig::default());
        fixture.mempool.set_environment(&Environment { cpu_permille, ..Environment::default() });
        fixture.mempool.set_producing(fixture.now, true);
        for _ in 0..100 {
            for _ in 0..80 {
                let request = fixture.create_request();
                fixture.mempool.submit_request(fixture.now, BankId(0), request).unwrap();
            }
            for batch in fixture.run_iteration(10 * MILLISECOND).sealed {
                fixture.mempool.handle_batch_synced(fixture.now, batch.id);
                (1..4).for_each(|peer| fixture.receive_ack(peer, batch.id));
            }
        }
        let is_refused = fixture.mempool.update_admission(0).0.refused_banks.contains(0);
        assert_eq!(is_refused, expected, "cpu_permille: {cpu_permille}");
    }
}

#[test]
fn large_requests_get_no_more_bytes_than_another_banks_small_ones() {
    let config = MempoolConfig { cluster_bytes_per_s: 4_000_000, ..MempoolConfig::default() };
    let mut fixture = Fixture::new(config);
    fixture.mempool.set_producing(fixture.now, true);
    let signer = fixture.keys.create_signer("terminal", 1, 0);
    for created_at in 0..20 {
        let operation = Operation::Balance { account: AccountId { bank: BankId(1), number: 0 } };
        let request =
            Request::sign(&*signer, &Digest::default(), created_at, operation, &[0; 100_000]);
        fixture.mempool.submit_request(fixture.now, BankId(1), request.unwrap()).unwrap();
    }
    for _ in 0..2_000 {
        let request = fixture.create_request();
        fixture.mempool.submit_request(fixture.now, BankId(2), request).unwrap();
    }
    let mut byte_counts = [0, 0];
    for _ in 0..100 {
        for batch in fixture.run_iteration(10 * MILLISECOND).sealed {
            for length in batch.list_full_requests().map(|request| request.get_bytes().len()) {
                byte_counts[usize::from(length > 50_000)] += length;
            }
        }
    }
    let [small_bytes, large_bytes] = byte_counts;
    assert!(large_bytes >= 200_000 && small_bytes >= large_bytes / 2, "{byte_counts:?}");
}
