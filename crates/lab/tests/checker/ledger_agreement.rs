//! The checker agrees with the product's ledger on rules that random runs rarely reach, and reports a
//! history without them.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_types::BankId;
use wulan_types::testing::TestCluster;

use super::*;

/// A history that admin keys fill, with a reference window of ten blocks.
struct Script {
    fixture: Fixture,
    keys: TestCluster,
    order: Order,
}

impl Script {
    fn new(capacity: u32) -> Self {
        let mut fixture = Fixture::new();
        let limits = ReferenceLimits { window_us: 10 * BLOCK_INTERVAL, capacity };
        fixture.genesis.parameters.references = Some(limits);
        let keys =
            TestCluster::from_genesis(fixture.genesis.clone(), std::sync::Arc::new(HashScheme));
        Self { fixture, keys, order: vec![Vec::new(); BLOCK_COUNT] }
    }

    fn add_request(&mut self, height: usize, bank: ReplicaId, nonce: u64, operation: Operation) {
        let (signer, block) =
            (self.keys.create_signer("admin", bank, 0), &mut self.order[height - 1]);
        let created_at = STARTED_AT + height as u64 * BLOCK_INTERVAL + block.len() as u64;
        let cluster_id = &self.keys.committee.cluster_id;
        let request =
            Request::sign_with_nonce(&*signer, cluster_id, created_at, nonce, operation, &[]);
        block.push((self.fixture.order[0][0].0.clone(), request.expect("the request is small")));
    }

    fn list_entries(&self) -> Vec<Entry> {
        let blocks = self.fixture.execute_order(&self.order, |_, _| {}).replicas.remove(0);
        blocks
            .into_iter()
            .flat_map(|block| block.entries.expect("replica 0 exports entries"))
            .collect()
    }

    fn check_history(&self, alter_entry: impl Fn(&mut Entry)) -> Summary {
        let mut history = (self.fixture)
            .execute_order(&self.order, |_, entries| entries.iter_mut().for_each(&alter_entry));
        history.requests.clear();
        self.fixture.check_on_one_host(&history)
    }

    /// Has bank 1 return `count` credits of block `height`, in the next block.
    fn add_returned_credits(&mut self, height: usize, count: usize) {
        (0..count).for_each(|_| self.add_request(height, 0, 0, create_transfer(1, None)));
        let mut history = self.fixture.execute_order(&self.order, |_, _| {});
        let BlockRecord { header, entries, .. } = history.replicas[0].remove(height - 1);
        let entries = entries.expect("replica 0 exports entries");
        let tree = MerkleTree::new(&entries);
        for (index, entry) in (0..).zip(entries) {
            let proof = EntryProof { entry, index, path: tree.create_path(index) };
            let signatures = vec![(0, Signature::default()), (1, Signature::default())];
            let credit =
                Receipt::new(proof, BlockCertificate { header: header.clone(), signatures });
            let order = ReturnOrder {
                amount: None,
                reason: "AC04".parse().expect("the text is valid"),
                reference: format!("{height}:{index}").parse().expect("the text is valid"),
            };
            let credit_return = CreditReturn::new(&self.keys.committee, &credit, order, &[]);
            self.add_request(
                height + 1,
                1,
                0,
                Operation::Return(credit_return.expect("the credit has settled").into()),
            );
        }
    }
}

fn create_transfer(amount: u64, reference_number: Option<u32>) -> Operation {
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let reference =
        reference_number.map(|number| number.to_string().parse().expect("the text is valid"));
    Operation::create_transfer(from, to, amount, reference, &[])
}

fn create_random_payments(seed: u64, final_fraction: f64) -> Script {
    let (mut script, mut random) = (Script::new(30), ChaCha8Rng::seed_from_u64(seed));
    for height in 1..=BLOCK_COUNT {
        for _ in 0..random.random_range(0..10) {
            let amount = [0, 1, 2, u64::MAX][random.random_range(0..4)];
            let transfer = create_transfer(amount, Some(random.random_range(0..20)));
            let terms = PaymentTerms {
                is_rejection_final: random.random_bool(final_fraction),
                ..Default::default()
            };
            script.add_request(height, 0, 0, transfer.with_terms(terms));
        }
    }
    script
}

#[test]
fn a_final_rejection_must_be_repeated_and_uses_capacity() {
    for seed in 0..10 {
        let script = create_random_payments(seed, 0.8);
        let is_full =
            |entry: &Entry| entry.outcome == Outcome::Rejected(Rejection::ReferenceTableFull);
        assert!(script.list_entries().iter().any(is_full), "seed {seed}");
        assert_eq!(script.check_history(|_| {}).check.violations, [""; 0], "seed {seed}");
    }
    let terms = PaymentTerms { is_rejection_final: true, ..Default::default() };
    let add_terms = |entry: &mut Entry| entry.operation = entry.operation.clone().with_terms(terms);
    assert_violation(&create_random_payments(0, 0.0).check_history(add_terms), "WrongOutcome");
}

#[test]
fn an_expired_payment_must_get_no_verdict() {
    let (mut script, terms) =
        (Script::new(60), PaymentTerms::from_date(PaymentDate::AcceptedAt(0)));
    script.add_request(1, 0, 0, create_transfer(1, Some(0)).with_terms(terms));
    assert_eq!(script.list_entries()[0].outcome, Outcome::Rejected(Rejection::PaymentExpired));
    assert_eq!(script.check_history(|_| {}).check.violations, [""; 0]);
    for outcome in [Outcome::Settled, Outcome::Rejected(Rejection::DeadlinePassed)] {
        assert_violation(&script.check_history(|entry| entry.outcome = outcome), "WrongOutcome");
    }
}

#[test]
fn a_request_must_not_execute_over_two_seconds_before_its_creation() {
    let mut script = Script::new(1);
    script.add_request(1, 0, 0, create_transfer(1, None));
    let check_lead = |lead_us| script.check_history(|entry| entry.id.created_at += lead_us);
    assert_eq!(check_lead(2 * SECOND).check.violations, [""; 0]);
    assert_violation(&check_lead(2 * SECOND + 1), "WrongOutcome");
}

#[test]
fn a_key_must_not_return_more_credits_than_its_share() {
    let mut script = Script::new(10_000_000);
    let action = ConsortiumAction::SetReferenceShare { bank: BankId(1), percent: 1 };
    let admins = (0..4).map(|bank| script.keys.create_signer("admin", bank, 0));
    script.add_request(1, 0, 0, script.keys.approve_action(action, 0, admins));
    script.add_returned_credits(2, 10_001);
    // These windows have ended by then.
    script.add_returned_credits(30, 1);
    let is_limited = |entry: &Entry| entry.outcome == Outcome::Rejected(Rejection::LimitReached);
    assert_eq!(script.list_entries().into_iter().filter(is_limited).count(), 1);
    assert_eq!(script.check_history(|_| {}).check.violations, [""; 0]);
    let ignore_share = |entry: &mut Entry| {
        if is_limited(entry) {
            entry.outcome = Outcome::Settled;
        }
    };
    assert_violation(&script.check_history(ignore_share), "WrongOutcome");
}
