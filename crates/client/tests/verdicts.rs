//! Results that a client derives from other entries than its request's, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::time::Duration;

use servers::{certify_row, create_client, start_refusing_servers};
use wulan_client::{ClientError, Lookup, Settlement};
use wulan_types::*;

const TIMEOUT: Duration = Duration::from_secs(120);
const PAYER: AccountId = AccountId { bank: BankId(0), number: 0 };
const PAYEE: AccountId = AccountId { bank: BankId(1), number: 0 };

fn create_position(height: Height) -> EntryPosition {
    EntryPosition { height, index: 0 }
}

/// Returns an undated payment that executes at `height`.
fn sign_rent(keyring: &Keyring, height: Height) -> Request {
    let operation = Operation::create_transfer(PAYER, PAYEE, 9, "RENT".parse().ok(), b"");
    let signer = Ed25519.create_signer(&[1; 32]);
    Request::sign(&*signer, &keyring.committee.cluster_id, height, operation, b"").unwrap()
}

fn certify_entry(keyring: &Keyring, height: Height, entry: Entry) -> Box<Receipt> {
    let (position, ledger_time) = (create_position(height), entry.id.created_at);
    certify_row(keyring, StatementRow { position, ledger_time, entry }).into()
}

fn certify_rent(keyring: &Keyring, height: Height, outcome: Outcome) -> QueryAnswer {
    let entry = Entry::new(&sign_rent(keyring, height), outcome);
    QueryAnswer::Receipt(certify_entry(keyring, height, entry))
}

#[tokio::test]
async fn a_later_payment_does_not_replace_the_result_of_a_request() {
    for reason in [Rejection::Declined, Rejection::PaymentExpired] {
        let keys = start_refusing_servers(move |keyring, kind| match kind {
            QueryKind::Lookup { .. } => Ok(certify_rent(keyring, 3, Outcome::Rejected(reason))),
            QueryKind::PaymentStatuses { .. } => {
                let statuses = vec![PaymentStatus::Settled(create_position(8))];
                Ok(QueryAnswer::PaymentStatuses { height: 9, statuses })
            }
            QueryKind::PaymentReceipt { .. } => Ok(certify_rent(keyring, 8, Outcome::Settled)),
            _ => Err(Refusal::TooOld),
        })
        .await;
        let id = sign_rent(&keys.create_keyring(0), 3).id;
        match create_client(&keys, TIMEOUT).look_up(id).await.unwrap() {
            Lookup::Executed(own) => assert_eq!(own.proof.entry.outcome, Outcome::Rejected(reason)),
            lookup => assert_eq!(lookup, Lookup::NoVerdict(Rejection::PaymentExpired)),
        }
    }
}

#[tokio::test]
async fn a_failed_search_for_an_expired_payment_leaves_it_unknown() {
    let keys = start_refusing_servers(|keyring, kind| match kind {
        QueryKind::Lookup { .. } => {
            Ok(certify_rent(keyring, 3, Outcome::Rejected(Rejection::PaymentExpired)))
        }
        QueryKind::PaymentStatuses { .. } => {
            let statuses = vec![PaymentStatus::Settled(create_position(2))];
            Ok(QueryAnswer::PaymentStatuses { height: 9, statuses })
        }
        _ if keyring.own_id == 3 => Err(Refusal::NotReady),
        _ => Err(Refusal::TooOld),
    })
    .await;
    let request = sign_rent(&keys.create_keyring(0), 3);
    let result = create_client(&keys, TIMEOUT).look_up(request.id).await;
    assert!(result.as_ref().is_err_and(ClientError::is_transient), "{result:?}");
    let client = create_client(&keys, Duration::from_secs(2));
    assert_eq!(client.settle_request(request).await, Settlement::Unknown);
}

#[tokio::test]
async fn the_id_of_an_event_is_not_proved_absent() {
    let keys = start_refusing_servers(|keyring, kind| match kind {
        QueryKind::Lookup { id } => Ok(QueryAnswer::Absence(keyring.sign_value(Absence { id }))),
        _ => Err(Refusal::Malformed),
    });
    let event = Entry::from_event(5, LedgerEvent::DayClose { day: 1, date: Date::MIN });
    let result = create_client(&keys.await, TIMEOUT).look_up(event.id).await;
    assert!(matches!(result, Err(ClientError::Refused(Refusal::Malformed))), "{result:?}");
}

#[tokio::test]
async fn a_liquidity_read_accepts_the_receipt_of_its_report() {
    let scope = PageScope::Account(PAYER);
    let (bank, date, closes_at) = Default::default();
    let report = LiquidityReport {
        scope,
        balance: 7,
        reserved: 0,
        available: 7,
        bank,
        day: 1,
        date,
        closes_at,
    };
    let operation = Operation::Event(LedgerEvent::Liquidity(report.clone()).into());
    let keys = servers::start_message_servers(move |keyring, message| {
        let ClientMessage::Request(request) = message else {
            return servers::reply_to_query(keyring, message, |_, _| {
                Some(Err(Refusal::NotAuthorized))
            });
        };
        let entry =
            Entry { operation: operation.clone(), ..Entry::new(&request, Outcome::Applied) };
        Some(encode(&ServerMessage::Receipt(certify_entry(keyring, 3, entry))))
    });
    let client = create_client(&keys.await, TIMEOUT);
    assert_eq!(client.read_liquidity(scope).await.unwrap().0, report);
}
