//! Keys and requests of a cluster of four.

use std::sync::Arc;

use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::*;

pub const BANK_COUNT: ReplicaId = 4;
pub const START_TIME: Micros = 1_000 * SECOND;

/// A key of the test cluster: its role, bank and index.
pub type KeyName = (&'static str, ReplicaId, u32);

pub fn create_account(bank: ReplicaId, number: u32) -> AccountId {
    AccountId { bank: BankId(bank), number }
}

pub fn create_transfer(from: (ReplicaId, u32), to: (ReplicaId, u32), amount: u64) -> Operation {
    let (from, to) = (create_account(from.0, from.1), create_account(to.0, to.1));
    Operation::Transfer { from, to, amount }
}

pub fn add_reference(transfer: Operation, reference: &str, remittance: &[u8]) -> Operation {
    let (from, to, amount) = transfer.get_transfer().unwrap();
    Operation::create_transfer(from, to, amount, Some(reference.parse().unwrap()), remittance)
}

pub struct Fixture {
    pub cluster: TestCluster,
}

impl Fixture {
    pub fn new(rules_version: RulesVersion) -> Self {
        let mut genesis = Genesis::clone(&TestCluster::new(BANK_COUNT.into()).genesis);
        genesis.parameters.references =
            Some(ReferenceLimits { window_us: 30 * SECOND, capacity: 3 });
        genesis.parameters.rules_version = Some(rules_version);
        Self { cluster: TestCluster::from_genesis(genesis, Arc::new(HashScheme)) }
    }

    pub fn get_key(&self, (role, bank, index): KeyName) -> PublicKey {
        self.cluster.create_signer(role, bank, index).get_public_key()
    }

    pub fn sign_request(&self, key: KeyName, created_at: Micros, operation: Operation) -> Request {
        let signer = self.cluster.create_signer(key.0, key.1, key.2);
        Request::sign(&*signer, &self.cluster.committee.cluster_id, created_at, operation, &[])
            .unwrap()
    }

    pub fn create_enrolment(&self, key: KeyName, bank: ReplicaId) -> BankAction {
        let signer = self.cluster.create_signer(key.0, key.1, key.2);
        BankAction::Enrol(
            Enrolment::sign(&*signer, &self.cluster.committee.cluster_id, BankId(bank)).unwrap(),
        )
    }

    pub fn approve_proposal(&self, proposal: ConsortiumProposal, keys: &[KeyName]) -> Operation {
        let digest = proposal.compute_digest(&self.cluster.committee.cluster_id);
        let approvals = keys.iter().map(|&(role, bank, index)| {
            let signer = self.cluster.create_signer(role, bank, index);
            Approval { key: signer.get_public_key(), signature: signer.sign_digest(&digest) }
        });
        Operation::Consortium(Box::new(ConsortiumRequest {
            proposal,
            approvals: approvals.collect(),
        }))
    }

    /// Returns the receipts of a block with `entries`, which the first f + 1 members sign.
    pub fn create_receipts(
        &self,
        height: Height,
        ledger_time: Micros,
        entries: &[Entry],
    ) -> Vec<Receipt> {
        let tree = MerkleTree::new(entries);
        let header = BlockHeader { ledger_time, ..testing::create_header(height, entries) };
        let digest = header.compute_digest(&self.cluster.committee.cluster_id);
        let sign_header =
            |bank| (bank, self.cluster.create_signer("signing", bank, 0).sign_digest(&digest));
        let certificate = BlockCertificate { header, signatures: [0, 1].map(sign_header).into() };
        let proofs = (0..).zip(entries.iter().cloned()).map(|(index, entry)| EntryProof {
            entry,
            index,
            path: tree.create_path(index),
        });
        proofs.map(|proof| Receipt::new(proof, certificate.clone())).collect()
    }

    pub fn create_return(
        &self,
        credit: &Receipt,
        amount: Option<u64>,
        reference: &str,
    ) -> Result<CreditReturn, OriginalError> {
        let order = ReturnOrder {
            amount,
            reason: "AC04".parse().unwrap(),
            reference: reference.parse().unwrap(),
        };
        CreditReturn::new(&self.cluster.committee, credit, order, &[])
    }
}
