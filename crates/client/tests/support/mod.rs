//! Receipts that a test cluster would sign.

use wulan_types::testing::{TestCluster, create_header};
use wulan_types::*;

pub const READ: Operation =
    Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };

/// Returns the receipt of a block that holds only `request`, signed by the first f + 1 members.
pub fn create_receipt(cluster: &TestCluster, request: &Request) -> Box<Receipt> {
    certify_outcome(cluster, request, Outcome::Balance(7))
}

pub fn certify_outcome(cluster: &TestCluster, request: &Request, outcome: Outcome) -> Box<Receipt> {
    certify_entry(cluster, request.id.created_at, Entry::new(request, outcome))
}

pub fn certify_entry(cluster: &TestCluster, height: Height, entry: Entry) -> Box<Receipt> {
    let header = BlockHeader { slot: 1, ..create_header(height, std::slice::from_ref(&entry)) };
    let signatures = (cluster
        .committee
        .get_ids()
        .take(cluster.committee.get_threshold(Threshold::ExecutionResult)))
    .map(|id| (id, cluster.create_keyring(id).sign_value(header.clone()).signature))
    .collect();
    let proof = EntryProof { entry, index: 0, path: Vec::new() };
    Box::new(Receipt::new(proof, BlockCertificate { header, signatures }))
}
