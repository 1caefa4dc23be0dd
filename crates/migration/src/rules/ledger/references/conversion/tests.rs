#![allow(clippy::unwrap_used)]

use borsh::BorshDeserialize;
use wulan_ledger::{REFERENCE_PAGE_LENGTH, SnapshotItem, encode_snapshot_items};
use wulan_types::Outcome::{AlreadySettled, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::testing::TestCluster;
use wulan_types::*;

use crate::rules::ledger::{Ledger, SnapshotChunk};

const HOUR: Micros = 3_600 * SECOND;

/// A ledger of rules version 4 with a window of 7 days.
struct OldCluster {
    keys: TestCluster,
    ledger: Ledger,
    height: Height,
}

fn create_request(
    keys: &TestCluster,
    created_at: Micros,
    nonce: u64,
    operation: Operation,
) -> CompactRequest {
    let terminal =
        keys.genesis.members[usize::from(operation.get_payer().unwrap().bank)].terminals[0];
    let id = RequestId { terminal, created_at, nonce };
    CompactRequest { id, digest: hash_value("test", &id), operation }
}

fn create_payment(amount: u64, reference: &str) -> Operation {
    let [from, to] = ["0-0", "1-0"].map(|account| account.parse().unwrap());
    Operation::create_transfer(from, to, amount, reference.parse().ok(), b"")
}

fn add_date(payment: Operation, day: i16) -> Operation {
    let date = Some(PaymentDate::Day(Date::MIN.add_days(day)));
    payment.with_terms(PaymentTerms { date, is_rejection_final: true, ..PaymentTerms::default() })
}

impl OldCluster {
    fn new() -> Self {
        let keys = TestCluster::new(4);
        let mut ledger = Ledger::from_genesis(&keys.genesis);
        ledger.set_rules_version(4);
        Self { keys, ledger, height: 0 }
    }

    fn run_operation(&mut self, time: Micros, nonce: u32, operation: Operation) -> Entry {
        self.height += 1;
        let request = create_request(&self.keys, time, nonce.into(), operation);
        let mut execution = self.ledger.execute_block(self.height, time, &[&request]).unwrap();
        self.ledger.commit_block();
        execution.entries.remove(0)
    }

    /// Returns a function that runs an operation at a time in the converted ledger, and undoes it.
    fn convert_ledger(self) -> impl FnMut(Micros, Operation) -> Outcome {
        let (genesis, mut chunks) = (&self.keys.genesis, Vec::new());
        let read_chunk = |chunk: SnapshotChunk| Ok(Chunk::new(chunk.bytes.unwrap()));
        let mut write_chunk = |chunk| {
            chunks.push(chunk);
            Ok(())
        };
        let (references, returns) = self
            .ledger
            .create_snapshot()
            .convert_tables(genesis, &read_chunk, &mut write_chunk)
            .unwrap();
        let initial = wulan_ledger::Ledger::from_genesis(genesis)
            .create_snapshot()
            .encode_chunks()
            .last()
            .unwrap()
            .encode_bytes()
            .unwrap();
        let mut rest = &initial[..];
        let end = std::iter::from_fn(|| SnapshotItem::deserialize(&mut rest).ok()).last();
        let items = references
            .into_iter()
            .map(SnapshotItem::Reference)
            .chain(returns.into_iter().map(SnapshotItem::Return));
        chunks.extend(encode_snapshot_items(items.chain(end)));
        let mut ledger = wulan_ledger::Ledger::restore(genesis, chunks.into_iter()).unwrap();
        move |time, operation| {
            let requests = [create_request(&self.keys, time, 0, operation)];
            let execution = ledger.execute_block(self.height + 1, time, requests.iter()).unwrap();
            ledger.roll_back();
            execution.entries[0].outcome
        }
    }
}

#[test]
fn no_old_settlement_pays_again_under_its_date_in_any_time_zone() {
    let (mut old, times) = (OldCluster::new(), (20 * DAY..30 * DAY + HOUR).step_by(HOUR as usize));
    for time in times.clone() {
        assert_eq!(
            old.run_operation(time, 0, create_payment(1, &time.to_string())).outcome,
            Settled
        );
    }
    let mut run_operation = old.convert_ledger();
    for (time, height) in times.zip(1..) {
        for (local_time, now) in itertools::iproduct!(
            [time - 12 * HOUR, time + 14 * HOUR],
            (30 * DAY..40 * DAY).step_by(3 * HOUR as usize)
        ) {
            let day = local_time / DAY;
            let is_accepted = day >= 24 && now < (day + 8) * DAY;
            let expected = if is_accepted {
                AlreadySettled { height, index: 0 }
            } else {
                Rejected(PaymentExpired)
            };
            assert_eq!(
                run_operation(now, add_date(create_payment(1, &time.to_string()), day as i16)),
                expected,
                "{time} at {now}"
            );
        }
    }
}

#[test]
fn final_rejections_and_full_pages_keep_their_meaning() {
    let mut old = OldCluster::new();
    for number in 0..REFERENCE_PAGE_LENGTH as u64 + 5 {
        old.run_operation(DAY + number, 0, create_payment(1, &number.to_string()));
    }
    old.run_operation(2 * DAY, RETIRED_NONCE_TAG, create_payment(u64::MAX, "A"));
    old.run_operation(7 * DAY, RETIRED_NONCE_TAG, create_payment(2, "0"));
    let mut run_operation = old.convert_ledger();
    for height in [1, REFERENCE_PAGE_LENGTH as u64 + 5] {
        assert_eq!(
            run_operation(7 * DAY, create_payment(1, &(height - 1).to_string())),
            AlreadySettled { height, index: 0 }
        );
    }
    for (day, payment, expected) in [
        (7, add_date(create_payment(1, "A"), 2), Rejected(InsufficientFunds)),
        (7, create_payment(1, "A"), Settled),
        (7, add_date(create_payment(2, "0"), 7), Rejected(ReferenceConflict)),
        (14, add_date(create_payment(1, "0"), 7), Rejected(ContentNotComparable)),
    ] {
        assert_eq!(run_operation(day * DAY, payment), expected);
    }
}

#[test]
fn a_return_keeps_its_record_its_total_and_its_window() {
    let mut old = OldCluster::new();
    let entries = [old.run_operation(DAY, 0, create_payment(100, "A"))];
    let header = BlockHeader { ledger_time: DAY, ..testing::create_header(1, &entries) };
    let certificate = BlockCertificate {
        header,
        signatures: [0, 1].map(|signer| (signer, Signature::default())).into(),
    };
    let credit = Receipt::new(
        EntryProof { entry: entries[0].clone(), index: 0, path: Vec::new() },
        certificate,
    );
    let committee = old.keys.committee.clone();
    let create_return = |amount, reference: &str| {
        let order = ReturnOrder {
            amount: Some(amount),
            reason: "AC04".parse().unwrap(),
            reference: reference.parse().unwrap(),
        };
        Operation::Return(CreditReturn::new(&committee, &credit, order, b"").unwrap().into())
    };
    assert_eq!(old.run_operation(2 * DAY, 0, create_return(60, "R1")).outcome, Settled);
    let mut run_operation = old.convert_ledger();
    assert_eq!(
        run_operation(8 * DAY, create_return(60, "R1")),
        AlreadySettled { height: 2, index: 0 }
    );
    assert_eq!(run_operation(8 * DAY, create_return(41, "R2")), Rejected(ReturnExceedsOriginal));
    assert_eq!(run_operation(8 * DAY, create_return(40, "R2")), Settled);
    assert_eq!(run_operation(8 * DAY + 1, create_return(40, "R2")), Rejected(ReturnWindowEnded));
}
