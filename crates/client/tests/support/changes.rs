//! Two key changes, and receipts from before and after them.
#![allow(dead_code, reason = "each test binary uses a part")]

use std::sync::Arc;

use wulan_client::Cluster;
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::support::{READ, create_receipt};

/// The height, the epoch and the ledger time of a header.
pub type Coordinates = (Height, Epoch, Micros);

/// Of the last blocks before members 0 and 1, who sign all test receipts, get new keys.
pub const BOUNDARIES: [Coordinates; 2] = [(100, 10, 1_000 * SECOND), (200, 20, 2_000 * SECOND)];
pub const CLOSED_DAY_COUNT: Day = 5;

pub fn certify_header(keys: &TestCluster, header: BlockHeader) -> BlockCertificate {
    let sign = |id| (id, keys.create_keyring(id).sign_value(header.clone()).signature);
    BlockCertificate { signatures: vec![sign(0), sign(1)], header }
}

pub fn create_receipt_at(keys: &TestCluster, request: &Request, at: Coordinates) -> Box<Receipt> {
    let ((height, epoch, ledger_time), mut receipt) = (at, create_receipt(keys, request));
    let header = BlockHeader { height, epoch, ledger_time, ..receipt.certificate.header };
    receipt.certificate = certify_header(keys, header);
    receipt
}

pub fn sign_request(keys: &TestCluster, created_at: Micros) -> Request {
    let signer = keys.create_signer("terminal", 0, 0);
    Request::sign(&*signer, &keys.committee.cluster_id, created_at, READ, &[]).unwrap()
}

/// Returns the keys before, between and after the two changes, and the changes.
pub fn create_changes() -> (Vec<TestCluster>, Vec<CertifiedChange>) {
    create_changes_from(TestCluster::new(4))
}

pub fn create_changes_from(genesis_keys: TestCluster) -> (Vec<TestCluster>, Vec<CertifiedChange>) {
    let (mut generations, mut changes) = (vec![genesis_keys], Vec::new());
    for (bank, boundary) in (0..).zip(BOUNDARIES) {
        let keys = generations.last().unwrap().clone();
        let mut identity = keys.genesis.list_identities().remove(bank.into());
        identity.signing_key = keys.create_signer("signing", bank, 1).get_public_key();
        let members =
            vec![MemberChange::Update { bank: BankId(bank), identity, lane_position: 50 }];
        let (change, record_digest) = (
            KeyChange { number: u32::from(bank) + 1, closed_day_count: CLOSED_DAY_COUNT, members },
            Digest([1; 32]),
        );
        let header = BlockHeader {
            decision_digest: Some(change.compute_decision_digest(&record_digest)),
            ends_epoch: true,
            ..create_receipt_at(&keys, &sign_request(&keys, 1), boundary).certificate.header
        };
        let committee = keys.committee.create_successor(&header, &change).into();
        let certificate = certify_header(&keys, header);
        changes.push(CertifiedChange { change, record_digest, certificate });
        generations.push(TestCluster { committee, ..keys });
    }
    (generations, changes)
}

pub fn create_cluster(keys: &TestCluster, changes: &[CertifiedChange]) -> Arc<Cluster> {
    let cluster =
        Cluster::with_scheme(keys.genesis.clone(), keys.committee.scheme.clone()).unwrap();
    cluster.add_key_changes(changes);
    cluster
}
