use std::sync::Arc;

use wulan_ledger::{BlockExecution, Ledger, RecordStatus, StatusLookup};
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

/// Creates a payment from account 0-0.
pub fn create_payment(amount: u64, reference: &str, terms: PaymentTerms) -> Operation {
    add_reference(create_transfer((0, 0), (1, 0), amount), reference, b"").with_terms(terms)
}

pub const FINAL_TERMS: PaymentTerms = PaymentTerms {
    date: None,
    deadline: None,
    is_rejection_final: true,
    is_payee_omitted: false,
    content_tag: None,
};
pub const UETR: &str = "8a562c67-ca16-48ba-b074-65581be6f011";
pub const APPROVER: KeyName = ("approver", 0, 0);
pub const TERMINAL: KeyName = ("terminal", 0, 0);
pub const ACCESS: Access =
    Access { bank: BankId(0), is_admin: false, permissions: Permissions::UNRESTRICTED };

pub fn look_up_reference(ledger: &Ledger, reference: &str) -> StatusLookup {
    ledger.look_up_status(ACCESS, StatusSubject::Reference(reference.parse().unwrap()), 0).unwrap()
}

/// All records are in memory.
pub fn find_status(ledger: &Ledger, access: Access, operation: &Operation) -> Option<RecordStatus> {
    let lookup = ledger.look_up_status(access, StatusSubject::from_operation(operation)?, 0)?;
    Some(lookup.find_status(&Default::default()).unwrap())
}

pub fn encode_ledger(ledger: &Ledger) -> Vec<Vec<u8>> {
    ledger
        .create_snapshot()
        .encode_chunks()
        .map(|chunk| chunk.encode_bytes().unwrap().into())
        .collect()
}

pub fn restore_ledger(genesis: &Genesis, chunks: Vec<Vec<u8>>) -> Result<Ledger, DecodeError> {
    Ledger::restore(genesis, chunks.into_iter().map(Chunk::new))
}

pub struct Fixture {
    pub cluster: TestCluster,
    pub ledger: Ledger,
    pub height: Height,
    pub time: Micros,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_rules_version(Some(LATEST_RULES_VERSION))
    }

    pub fn with_rules_version(rules_version: Option<RulesVersion>) -> Self {
        let mut genesis = Genesis::clone(&TestCluster::new(BANK_COUNT.into()).genesis);
        genesis.parameters.rules_version = rules_version;
        Self::from_cluster(TestCluster::from_genesis(genesis, Arc::new(HashScheme)))
    }

    pub fn with_reference_limits(window_us: Micros, capacity: u32) -> Self {
        let mut genesis = Genesis::clone(&TestCluster::new(BANK_COUNT.into()).genesis);
        genesis.parameters.references = Some(ReferenceLimits { window_us, capacity });
        genesis.parameters.instant_references = Some(ReferenceLimits::DEFAULT_INSTANT);
        Self::from_cluster(TestCluster::from_genesis(genesis, Arc::new(HashScheme)))
    }

    pub fn from_cluster(cluster: TestCluster) -> Self {
        Self {
            ledger: Ledger::from_genesis(&cluster.genesis),
            cluster,
            height: 0,
            time: START_TIME,
        }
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

    pub fn approve_enrolment(
        &self,
        key: KeyName,
        enrolment: Enrolment,
        permissions: Permissions,
        expires_at: Micros,
    ) -> BankAction {
        let (signer, cluster_id) =
            (self.cluster.create_signer(key.0, key.1, key.2), &self.cluster.committee.cluster_id);
        BankAction::EnrolApproved(
            ApprovedEnrolment::sign(&*signer, cluster_id, enrolment, permissions, expires_at)
                .unwrap(),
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

    pub fn commit_requests(&mut self, requests: &[Request]) -> BlockExecution {
        self.height += 1;
        let execution = self.ledger.execute_block(self.height, self.time, requests.iter()).unwrap();
        self.ledger.commit_block();
        execution
    }

    pub fn run_operation(&mut self, key: KeyName, operation: Operation) -> Outcome {
        self.time += 1;
        let request = self.sign_request(key, self.time, operation);
        self.commit_requests(&[request]).entries[0].outcome
    }

    /// Runs `operation` with [`TERMINAL`], at the ledger time `time`.
    pub fn run_at(&mut self, time: Micros, operation: &Operation) -> Outcome {
        self.time = time - 1;
        self.run_operation(TERMINAL, operation.clone())
    }

    pub fn restart_ledger(&mut self) {
        self.ledger = restore_ledger(&self.cluster.genesis, encode_ledger(&self.ledger)).unwrap();
    }

    pub fn count_records(&self) -> [u64; 2] {
        Lifetime::ALL
            .map(|lifetime| self.ledger.get_reference_usage(BankId(0), lifetime).held_count)
    }

    /// Limits `key` of bank 0 to account 0-1.
    pub fn restrict_key(&mut self, key: KeyName) {
        let BankAction::Enrol(enrolment) = self.create_enrolment(key, 0) else { unreachable!() };
        let update = PermissionUpdate { accounts: Some((1, 1)), max_amount: None };
        assert_eq!(self.run_bank_action(0, update.create_action(enrolment)), Outcome::Applied);
    }

    pub fn run_transfer(
        &mut self,
        from: (ReplicaId, u32),
        to: (ReplicaId, u32),
        amount: u64,
    ) -> Outcome {
        self.run_operation(("terminal", from.0, 0), create_transfer(from, to, amount))
    }

    pub fn run_bank_action(&mut self, bank: ReplicaId, action: BankAction) -> Outcome {
        self.run_operation(("admin", bank, 0), Operation::Bank(Box::new(action)))
    }

    pub fn run_consortium_action(&mut self, action: ConsortiumAction) -> Outcome {
        let proposal = ConsortiumProposal {
            created_at: Some(self.time),
            action,
            nonce: self.time,
            expires_at: Micros::MAX,
        };
        let operation = self.approve_proposal(proposal, &[0, 1, 2].map(|bank| ("admin", bank, 0)));
        self.run_operation(("admin", 3, 0), operation)
    }

    pub fn read_balance(&mut self, bank: ReplicaId, number: u32) -> Outcome {
        let account = create_account(bank, number);
        self.run_operation(("terminal", bank, 0), Operation::Balance { account })
    }
}
