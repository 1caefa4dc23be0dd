//! True receipts of other credits, and false denials, from scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use servers::{certify_row, create_client, start_refusing_servers};
use wulan_client::ClientError;
use wulan_types::*;

const TIMEOUT: Duration = Duration::from_secs(120);
const PAYER: AccountId = AccountId { bank: BankId(1), number: 0 };

fn create_position(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

fn certify_operation(keyring: &Keyring, height: Height, operation: Operation) -> Receipt {
    let id = RequestId::new(PublicKey::default(), height);
    let entry =
        Entry { id, request_digest: Digest::default(), operation, outcome: Outcome::Settled };
    certify_row(keyring, StatementRow { position: create_position(height), ledger_time: 9, entry })
}

/// Each replica answers with the credit at a height to a bank, or with none. The client's bank is 0.
async fn find_credit_height(credits: [Option<(Height, u16)>; 4]) -> Option<Height> {
    let keys = start_refusing_servers(move |keyring, _| {
        let (height, bank) = credits[usize::from(keyring.own_id)].ok_or(Refusal::NotAuthorized)?;
        let to = AccountId { bank: BankId(bank), number: 0 };
        let operation = Operation::create_transfer(PAYER, to, 9, "RENT".parse().ok(), b"");
        Ok(QueryAnswer::Receipt(certify_operation(keyring, height, operation).into()))
    })
    .await;
    let client = create_client(&keys, TIMEOUT);
    let credit = client.find_credit(PAYER.bank, "RENT".parse().unwrap()).await.unwrap();
    credit.map(|receipt| receipt.get_position().height)
}

#[tokio::test]
async fn one_replica_cannot_confirm_a_credit_to_another_bank() {
    let (own, foreign) = (Some((5, 0)), Some((7, 2)));
    for liar in 0..4 {
        for (true_credit, expected) in [(None, None), (own, Some(5))] {
            let mut credits = [true_credit; 4];
            credits[liar] = foreign;
            assert_eq!(find_credit_height(credits).await, expected, "{credits:?}");
        }
    }
}

#[tokio::test]
async fn one_replica_can_neither_deny_a_credit_nor_select_an_older_one() {
    for liar in 0..4 {
        for false_credit in [None, Some((3, 0))] {
            let mut credits = [Some((5, 0)); 4];
            credits[liar] = false_credit;
            assert_eq!(find_credit_height(credits).await, Some(5), "{credits:?}");
        }
    }
}

/// Each replica answers with a credit at a height, to a bank and under a reference, or with none.
async fn find_earlier_height(credits: [Option<(Height, u16, &'static str)>; 4]) -> Option<Height> {
    let create_credit = |keyring: &Keyring, (height, bank, reference): (_, _, &str)| {
        let to = AccountId { bank: BankId(bank), number: 0 };
        let operation = Operation::create_transfer(PAYER, to, 9, reference.parse().ok(), b"");
        certify_operation(keyring, height, operation)
    };
    let keys = start_refusing_servers(move |keyring, kind| {
        let credit = match kind.find_later_credit() {
            Some(_) => credits[usize::from(keyring.own_id)].ok_or(Refusal::NotAuthorized)?,
            None => (9, 0, "RENT"),
        };
        Ok(QueryAnswer::Receipt(create_credit(keyring, credit).into()))
    })
    .await;
    let client = create_client(&keys, TIMEOUT);
    let later = client.find_credit(PAYER.bank, "RENT".parse().unwrap()).await.unwrap().unwrap();
    client.find_earlier_credit(&later).await.unwrap().map(|own| own.get_position().height)
}

#[tokio::test]
async fn one_replica_can_neither_hide_nor_invent_an_earlier_credit() {
    let lies = [None, Some((9, 0, "RENT")), Some((7, 2, "RENT")), Some((7, 0, "GAS"))];
    let credit = Some((5, 0, "RENT"));
    let cases = lies.into_iter().flat_map(|lie| [(None, lie), (credit, lie)]);
    for (true_credit, lie) in cases.chain([(credit, Some((3, 0, "RENT")))]) {
        let mut credits = [true_credit; 4];
        credits[0] = lie;
        assert_eq!(find_earlier_height(credits).await, true_credit.map(|own| own.0), "{credits:?}");
    }
}

#[tokio::test]
async fn one_upgraded_replica_shows_an_earlier_credit() {
    // The others refuse, like release 0.5.0.
    for upgraded in 0..4 {
        let mut credits = [None; 4];
        credits[upgraded] = Some((5, 0, "RENT"));
        // On a slow machine its answer can be late.
        let find_credit = async { while find_earlier_height(credits).await != Some(5) {} };
        assert!(tokio::time::timeout(TIMEOUT, find_credit).await.is_ok(), "{credits:?}");
    }
}

#[tokio::test]
async fn an_upgraded_replica_that_lags_shows_an_earlier_credit() {
    let find_credit = async || {
        let has_block = Arc::new(AtomicBool::new(false));
        let keys = start_refusing_servers(move |keyring, kind| {
            let height = match (kind.find_later_credit(), keyring.own_id) {
                (None, _) => 9,
                (_, 0) if has_block.swap(true, Ordering::Relaxed) => 5,
                (_, 0) => return Err(Refusal::Undecided),
                _ => return Err(Refusal::NotAuthorized),
            };
            let to = AccountId { bank: BankId(0), number: 0 };
            let operation = Operation::create_transfer(PAYER, to, 9, "RENT".parse().ok(), b"");
            Ok(QueryAnswer::Receipt(certify_operation(keyring, height, operation).into()))
        })
        .await;
        let client = create_client(&keys, TIMEOUT);
        let later = client.find_credit(PAYER.bank, "RENT".parse().unwrap()).await.unwrap().unwrap();
        client.find_earlier_credit(&later).await.unwrap()
    };
    // On a slow machine its answer can be late.
    let repeat_search = async { while find_credit().await.is_none() {} };
    assert!(tokio::time::timeout(TIMEOUT, repeat_search).await.is_ok());
}

/// A replica's reply to the query for an earlier credit: its height, a refusal, or silence.
type Reply = Option<Result<Height, Refusal>>;
const RELEASE_5: Reply = Some(Err(Refusal::NotAuthorized));
const DENIAL: Reply = Some(Err(NO_EARLIER_CREDIT));
const LAG: Reply = Some(Err(Refusal::Undecided));

fn certify_rent(keyring: &Keyring, height: Height) -> Receipt {
    let to = AccountId { bank: BankId(0), number: 0 };
    let operation = Operation::create_transfer(PAYER, to, 9, "RENT".parse().ok(), b"");
    certify_operation(keyring, height, operation)
}

/// Each replica gives its replies in order, and then repeats the last one.
async fn poll_earlier_height(
    replies: [&'static [Reply]; 4],
    timeout: Duration,
) -> Result<Option<Height>, ClientError> {
    let query_counts = Arc::new([0; 4].map(AtomicUsize::new));
    let keys = servers::start_partly_silent_servers(move |keyring, kind| {
        let replica = usize::from(keyring.own_id);
        if kind.find_later_credit().is_none() {
            return Some(Err(Refusal::NotAuthorized));
        }
        let index = query_counts[replica].fetch_add(1, Ordering::Relaxed);
        let reply = replies[replica][index.min(replies[replica].len() - 1)]?;
        Some(reply.map(|height| QueryAnswer::Receipt(certify_rent(keyring, height).into())))
    })
    .await;
    let later = certify_rent(&keys.create_keyring(0), 9);
    let credit = create_client(&keys, timeout).find_earlier_credit(&later).await?;
    Ok(credit.map(|own| own.get_position().height))
}

#[tokio::test]
async fn two_denials_do_not_hide_the_earlier_credit_of_lagging_replicas() {
    let lagging: &[Reply] = &[LAG, LAG, Some(Ok(5))];
    for denial in [&[RELEASE_5], &[DENIAL]] {
        let height = poll_earlier_height([lagging, lagging, denial, denial], TIMEOUT).await;
        assert_eq!(height.unwrap(), Some(5), "{denial:?}");
    }
}

#[tokio::test]
async fn two_denials_are_inconclusive_while_the_other_replicas_are_silent() {
    for denial in [&[RELEASE_5], &[DENIAL]] {
        let replies: [&[Reply]; 4] = [denial, &[None], &[None], denial];
        let result = poll_earlier_height(replies, Duration::from_secs(2)).await;
        assert!(matches!(result, Err(ClientError::Timeout)), "{denial:?}: {result:?}");
    }
}

#[tokio::test]
async fn one_replica_cannot_block_the_denial_of_an_earlier_credit() {
    for denial in [&[RELEASE_5], &[DENIAL]] {
        for fault in [&[None], &[LAG]] {
            let height = poll_earlier_height([fault, denial, denial, denial], TIMEOUT).await;
            assert_eq!(height.unwrap(), None, "{denial:?}, {fault:?}");
        }
    }
}

/// The replicas from `upgraded_count` on run release 0.5.0. The home replica supplies one credit,
/// and then gives `fault`.
async fn search_after_home_fault(
    fault: Reply,
    upgraded_count: ReplicaId,
) -> Result<Option<Receipt>, ClientError> {
    let has_fault = Arc::new(AtomicBool::new(false));
    let shared_fault = has_fault.clone();
    let keys = servers::start_partly_silent_servers(move |keyring, _| {
        let reply = match (keyring.own_id, shared_fault.load(Ordering::Relaxed)) {
            (0, false) => Some(Ok(5)),
            (0, true) => fault,
            (id, _) if id < upgraded_count => DENIAL,
            _ => RELEASE_5,
        };
        Some(reply?.map(|height| QueryAnswer::Receipt(certify_rent(keyring, height).into())))
    })
    .await;
    let client = create_client(&keys, Duration::from_secs(6));
    let later = certify_rent(&keys.create_keyring(0), 9);
    // On a slow machine its answer can be late.
    let find_credit =
        async { while !matches!(client.find_earlier_credit(&later).await, Ok(Some(_))) {} };
    tokio::time::timeout(TIMEOUT, find_credit).await.unwrap();
    has_fault.store(true, Ordering::Relaxed);
    client.find_earlier_credit(&later).await
}

#[tokio::test]
async fn refusals_of_0_5_0_are_inconclusive_without_a_home_replica_that_searches() {
    let faults = [Some(Err(Refusal::Busy)), Some(Err(Refusal::NotReady)), LAG, None];
    let searches = faults.map(|fault| search_after_home_fault(fault, 1));
    let results = futures_util::future::join_all(searches).await;
    assert!(results.iter().all(|own| matches!(own, Err(ClientError::Timeout))), "{results:?}");
}

/// B5400: only two of the three upgraded replicas can deny.
#[tokio::test]
#[should_panic(expected = "the search needs the home replica")]
async fn three_upgraded_replicas_deny_an_earlier_credit_with_a_silent_home_replica() {
    let result = search_after_home_fault(None, 3).await;
    assert!(matches!(result, Ok(None)), "the search needs the home replica");
}

/// What remains of B5203: this client has not seen that replica search.
#[tokio::test]
#[should_panic(expected = "the earlier credit is missed")]
async fn a_replica_that_is_not_ready_at_the_first_search_hides_no_earlier_credit() {
    let (home, refusal): (&[Reply], &[Reply]) = (&[Some(Err(Refusal::NotReady))], &[RELEASE_5]);
    let poll = poll_earlier_height([home, refusal, refusal, refusal], TIMEOUT);
    assert!(!matches!(poll.await, Ok(None)), "the earlier credit is missed");
}

/// Returns whether one of `attempt_count` searches after the first ends before the wait for the
/// silent replica 3 would. Replicas 1 and 2 run release 0.5.0.
async fn is_silent_replica_skipped(home_refusal: Refusal, attempt_count: usize) -> bool {
    let keys = servers::start_partly_silent_servers(move |keyring, _| match keyring.own_id {
        0 => Some(Err(home_refusal)),
        3 => None,
        _ => Some(Err(Refusal::NotAuthorized)),
    })
    .await;
    let (client, later) = (create_client(&keys, TIMEOUT), certify_rent(&keys.create_keyring(0), 9));
    for index in 0..=attempt_count {
        let started_at = std::time::Instant::now();
        assert!(client.find_earlier_credit(&later).await.unwrap().is_none());
        if started_at.elapsed() < Duration::from_secs(1) {
            assert!(index > 0, "the first search must wait");
            return true;
        }
    }
    false
}

#[tokio::test]
async fn a_silent_replica_does_not_delay_each_search_of_an_upgraded_home_replica() {
    // After 10 s, the connection to that replica times out, which also ends the wait.
    assert!(is_silent_replica_skipped(NO_EARLIER_CREDIT, 5).await);
}

/// What remains of B5200: the silent replica may be the only one that searches.
#[tokio::test]
#[should_panic(expected = "each search waits")]
async fn a_silent_replica_does_not_delay_each_search_of_a_home_replica_of_0_5_0() {
    assert!(is_silent_replica_skipped(Refusal::NotAuthorized, 1).await, "each search waits");
}

/// B5401: replica 3 replies too early to be skipped. Replicas 1 to 3 run release 0.5.0.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "each search waits")]
async fn a_slow_replica_does_not_delay_each_search_of_an_upgraded_home_replica() {
    const DELAY: Duration = Duration::from_millis(600);
    let keys = servers::start_partly_silent_servers(|keyring, _| {
        if keyring.own_id == 3 {
            tokio::task::block_in_place(|| std::thread::sleep(DELAY));
        }
        if keyring.own_id == 0 {
            Some(Err(NO_EARLIER_CREDIT))
        } else {
            Some(Err(Refusal::NotAuthorized))
        }
    })
    .await;
    let (client, later) = (create_client(&keys, TIMEOUT), certify_rent(&keys.create_keyring(0), 9));
    let measure_search = || async {
        let started_at = std::time::Instant::now();
        assert!(client.find_earlier_credit(&later).await.unwrap().is_none());
        started_at.elapsed()
    };
    let durations = [measure_search().await, measure_search().await];
    // After a search of over 1 s, the replica counts as silent, which is another case.
    assert!(durations[0] < Duration::from_secs(1) && durations[1] < DELAY, "each search waits");
}

/// What remains of B814: replicas of release 0.5.0 refuse although they have an earlier credit.
#[tokio::test]
#[should_panic(expected = "the earlier credit is missed")]
async fn an_earlier_credit_is_found_without_an_upgraded_replica() {
    assert!(find_earlier_height([None; 4]).await.is_some(), "the earlier credit is missed");
}

/// Returns whether the client finds a resolution at `height` that only the replicas in `holders` send.
async fn has_resolution(holders: &'static [ReplicaId], height: Height) -> bool {
    let reservation = create_position(3);
    let keys = servers::start_servers(move |keyring, _| {
        let to = AccountId { bank: BankId(0), number: 0 };
        let transfer = ReferencedTransfer::new(PAYER, to, 9, "RENT".parse().unwrap(), b"").into();
        let resolution = ResolvedReservation { reservation, reason: None, transfer };
        let Receipt { certificate, proof, .. } =
            certify_operation(keyring, height, Operation::Resolution(resolution.into()));
        let block = BlockResolutions { certificate, proofs: vec![proof] };
        QueryAnswer::Resolutions(Vec::from_iter(holders.contains(&keyring.own_id).then_some(block)))
    })
    .await;
    create_client(&keys, TIMEOUT).find_resolution(reservation).await.unwrap().is_some()
}

#[tokio::test]
async fn one_replica_cannot_keep_a_reservation_open() {
    assert!(has_resolution(&[1, 2, 3], 4).await);
    assert!(has_resolution(&[0, 2, 3], 4).await);
    assert!(!has_resolution(&[], 4).await);
}

#[tokio::test]
async fn a_resolution_cannot_precede_its_reservation() {
    assert!(!has_resolution(&[0, 1], 2).await);
}
