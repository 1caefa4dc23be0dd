//! Which unsent requests are signed again.
#![allow(clippy::unwrap_used)]

use std::time::SystemTime;

use wulan_client::{Client, ClientOptions, Cluster};
use wulan_types::testing::TestCluster;
use wulan_types::*;

fn is_renewed(operation: Operation, age_us: Micros) -> bool {
    let keys = TestCluster::from_genesis(
        Genesis {
            name: "test".into(),
            parameters: Parameters::default(),
            members: (0..4).map(|id| testing::create_member(&Ed25519, id, 1, 1, 100)).collect(),
        },
        std::sync::Arc::new(Ed25519),
    );
    let signer = keys.create_signer("admin", 0, 0);
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as Micros;
    let original =
        Request::sign(&*signer, &keys.committee.cluster_id, now - age_us, operation, b"").unwrap();
    let cluster = Cluster::new(keys.genesis.clone()).unwrap();
    let mut request = original.clone();
    Client::new(cluster, signer, 0, ClientOptions::default()).renew_unsent_request(&mut request);
    let [expected, actual] =
        [&original, &request].map(|request| request.operation.get_setting_write(&request.id));
    assert_eq!(actual, expected, "the order among the changes of a setting");
    request.id != original.id
}

#[test]
fn a_request_is_renewed_only_if_a_later_creation_time_keeps_its_meaning() {
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let create_transfer = |reference| Operation::create_transfer(from, to, 1, reference, b"");
    assert!(is_renewed(create_transfer(None), 2 * DEFAULT_REFERENCE_WINDOW));
    assert!(is_renewed(create_transfer("RENT".parse().ok()), DAY));
    assert!(!is_renewed(create_transfer("RENT".parse().ok()), DEFAULT_REFERENCE_WINDOW));
    let action = BankAction::SetFrozen { account: from, is_frozen: false };
    assert!(is_renewed(Operation::Bank(action.into()), 10 * SECOND));
    let action = BankAction::OpenAccount { account: from };
    assert!(is_renewed(Operation::Bank(action.into()), 10 * SECOND));
}
