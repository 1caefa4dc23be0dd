//! A client with an observer, against scripted servers.
#![allow(clippy::unwrap_used)]

#[path = "support/servers.rs"]
mod servers;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use servers::{certify_row, create_provable_row, start_partly_silent_servers};
use wulan_client::{Client, ClientOptions, Cluster};
use wulan_types::testing::TestCluster;
use wulan_types::*;

const TIMEOUT: Duration = Duration::from_secs(120);
const POSITION: EntryPosition = EntryPosition { height: 3, index: 0 };
const ACCOUNT: PageScope = PageScope::Account(AccountId { bank: BankId(0), number: 0 });

type Reply = Option<Result<QueryAnswer, Refusal>>;

/// Returns a client of `keys` whose home replica is 0. `create_reply` gets the keyring of member 0.
async fn create_observing_client(
    keys: &TestCluster,
    create_reply: impl Fn(&Keyring, QueryKind) -> Reply + Clone + Send + 'static,
) -> Client {
    let keyring = keys.create_keyring(0);
    let send_reply = move |_: &Keyring, own| servers::reply_to_query(&keyring, own, &create_reply);
    let other = servers::start_message_servers(send_reply).await;
    let Member { signing_key, transport_key, client_address, .. } =
        other.genesis.members[0].clone();
    let addresses = Addresses { peer_address: client_address.clone(), client_address };
    let observer = Some(NewNode { node: 9, bank: None, signing_key, transport_key, addresses });
    let options = ClientOptions { timeout: Some(TIMEOUT), observer, ..ClientOptions::default() };
    let cluster = Cluster::new(keys.genesis.clone()).unwrap();
    Client::new(cluster, keys.create_signer("terminal", 0, 0), 0, options)
}

fn create_page(keyring: &Keyring, row_count: usize) -> Reply {
    let rows = vec![create_provable_row(&keyring.committee, POSITION.height); row_count];
    let next = EntryPosition { height: 9, index: 0 };
    Some(Ok(QueryAnswer::Page(Page { rows, next, is_complete: true })))
}

fn create_receipt(keyring: &Keyring) -> Reply {
    let row = create_provable_row(&keyring.committee, POSITION.height);
    Some(Ok(QueryAnswer::Receipt(certify_row(keyring, row).into())))
}

#[tokio::test]
async fn an_observer_and_one_member_cannot_omit_a_row() {
    let keys = start_partly_silent_servers(|keyring, _| {
        create_page(keyring, usize::from(keyring.own_id != 1))
    });
    let client = create_observing_client(&keys.await, |keyring, _| create_page(keyring, 0)).await;
    assert_eq!(client.read_page(ACCOUNT, POSITION, 9).await.unwrap().rows.len(), 1);
}

#[tokio::test]
async fn an_observer_gets_no_query_whose_answer_has_no_proof() {
    let keys = servers::start_servers(|_, kind| match kind {
        QueryKind::PaymentStatuses { .. } => {
            QueryAnswer::PaymentStatuses { height: 1, statuses: vec![PaymentStatus::Expired] }
        }
        _ => QueryAnswer::AgentDirectory(Arc::default()),
    });
    let kinds = Arc::<Mutex<Vec<_>>>::default();
    let shared_kinds = kinds.clone();
    let record_query = move |_: &Keyring, kind| {
        shared_kinds.lock().unwrap().push(kind);
        Some(Err(Refusal::NotAuthorized))
    };
    let client = create_observing_client(&keys.await, record_query).await;
    let subjects = [StatusSubject::Reference("RENT".parse().unwrap())];
    client.read_agent_directory().await.unwrap();
    client.send_query(QueryKind::AgentDirectory).await.unwrap();
    client.read_payment_statuses(subjects.into_iter(), 0).await.unwrap();
    assert_eq!(*kinds.lock().unwrap(), []);
}

#[tokio::test]
async fn an_observer_does_not_hide_the_archive_of_the_home_replica() {
    for refusal in [Some(Refusal::TooOld), Some(Refusal::NotAuthorized), None] {
        let keys = start_partly_silent_servers(|keyring, _| match keyring.own_id {
            0 => create_receipt(keyring),
            _ => Some(Err(Refusal::TooOld)),
        });
        let client = create_observing_client(&keys.await, move |_, _| refusal.map(Err)).await;
        assert_eq!(client.fetch_row_receipt(POSITION).await.unwrap().get_position(), POSITION);
    }
}

#[tokio::test]
async fn an_observer_supplies_a_proof_without_the_members() {
    let keys = start_partly_silent_servers(|_, _| None).await;
    let client = create_observing_client(&keys, |keyring, _| create_receipt(keyring)).await;
    assert_eq!(client.fetch_row_receipt(POSITION).await.unwrap().get_position(), POSITION);
}
