//! White space in the id of an ISO 20022 transaction does not make it another payment.

use wulan_ledger::RecordStatus;
use wulan_types::Outcome::{AlreadySettled, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;
use crate::lifetimes::{REPEAT, create_dated};

fn create_transaction(amount: u64, id: &str, date: PaymentDate) -> Operation {
    let content_tag =
        Some(ContentTag { rule: ContentRule::ISO_TRANSACTION, digest: Digest::default() });
    create_payment(amount, id, PaymentTerms { content_tag, ..PaymentTerms::from_date(date) })
}

fn create_standard(amount: u64, id: &str) -> Operation {
    create_transaction(amount, id, PaymentDate::Day(Date::MIN.add_days(1)))
}

fn activate_rules(fixture: &mut Fixture) {
    fixture.ledger.set_rules(Rules::from_version(7));
}

#[test]
fn every_spelling_gets_the_first_result_under_either_instrument() {
    let spellings = ["123", "1 23", "12 3", "1  2 3"];
    for first in spellings {
        let mut fixture = Fixture::new();
        activate_rules(&mut fixture);
        assert_eq!(
            fixture.run_at(DAY, &create_transaction(1, first, PaymentDate::AcceptedAt(DAY))),
            Settled
        );
        fixture.restart_ledger();
        assert!(fixture.ledger.has_unspaced_records(BankId(0)));
        let settled =
            RecordStatus::Known(PaymentStatus::Settled(EntryPosition { height: 1, index: 0 }));
        for (time, id) in (2 * DAY..).step_by(2).zip(spellings) {
            assert_eq!(fixture.run_at(time, &create_standard(1, id)), REPEAT, "{id} after {first}");
            assert_eq!(
                fixture.run_at(time + 1, &create_standard(2, id)),
                Rejected(ReferenceConflict)
            );
            assert_eq!(
                find_status(&fixture.ledger, ACCESS, &create_standard(1, id)),
                Some(settled.clone())
            );
            assert_eq!(
                look_up_reference(&fixture.ledger, id).find_status(&Default::default()),
                Ok(settled.clone())
            );
        }
        assert_eq!(fixture.count_records(), [1, 1]);
    }
}

#[test]
fn spaces_count_unless_one_payment_is_a_transaction() {
    let mut fixture = Fixture::new();
    activate_rules(&mut fixture);
    for (time, (payment, expected)) in (DAY..).zip([
        (create_dated(1, "AB", 1), Settled),
        (create_dated(1, "A B", 1), Settled),
        (create_standard(1, "C D"), Settled),
        (create_dated(1, "C D", 1), Rejected(ContentNotComparable)),
    ]) {
        assert_eq!(fixture.run_at(time, &payment), expected, "{payment:?}");
    }
}

#[test]
fn a_record_from_before_the_activation_answers_its_own_spelling() {
    let mut fixture = Fixture::with_rules_version(Some(6));
    for (time, id) in [(DAY, "1 23"), (DAY + 1, "123")] {
        assert_eq!(fixture.run_at(time, &create_standard(1, id)), Settled);
    }
    activate_rules(&mut fixture);
    for (height, id) in [(1, "1 23"), (2, "123")] {
        assert_eq!(
            fixture.run_at(9 * DAY - 3 + height, &create_standard(1, id)),
            AlreadySettled { height, index: 0 }
        );
        assert!(!fixture.ledger.has_unspaced_records(BankId(0)));
    }
    fixture.time = 11 * DAY;
    fixture.commit_requests(&[]);
    assert!(fixture.ledger.has_unspaced_records(BankId(0)));
}
