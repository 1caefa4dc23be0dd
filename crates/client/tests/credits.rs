//! True receipts of other credits, and false denials, from scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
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
            Some(_) => credits[usize::from(keyring.own_id)].ok_or(NO_EARLIER_CREDIT)?,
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

/// A replica's reply to the query for an earlier credit: its height, a refusal, or silence.
type Reply = Option<Result<Height, Refusal>>;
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
    let height = poll_earlier_height([lagging, lagging, &[DENIAL], &[DENIAL]], TIMEOUT).await;
    assert_eq!(height.unwrap(), Some(5));
}

#[tokio::test]
async fn two_denials_are_inconclusive_while_the_other_replicas_are_silent() {
    let replies: [&[Reply]; 4] = [&[DENIAL], &[None], &[None], &[DENIAL]];
    let result = poll_earlier_height(replies, Duration::from_secs(2)).await;
    assert!(matches!(result, Err(ClientError::Timeout)), "{result:?}");
}

#[tokio::test]
async fn one_replica_cannot_block_the_denial_of_an_earlier_credit() {
    for fault in [&[None], &[LAG], &[Some(Err(Refusal::NotAuthorized))]] {
        let height = poll_earlier_height([fault, &[DENIAL], &[DENIAL], &[DENIAL]], TIMEOUT).await;
        assert_eq!(height.unwrap(), None, "{fault:?}");
    }
}

/// A key that may not read the credit learns nothing about earlier ones.
#[tokio::test]
async fn refusals_of_the_key_are_no_denial_of_an_earlier_credit() {
    let result = poll_earlier_height([&[Some(Err(Refusal::NotAuthorized))]; 4], TIMEOUT).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::NotAuthorized))), "{result:?}");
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
