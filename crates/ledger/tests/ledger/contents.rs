//! Content rules, and list declarations.

use wulan_types::Outcome::{AlreadyApplied, Applied, Rejected, Settled};
use wulan_types::Rejection::*;
use wulan_types::*;

use crate::fixture::*;

fn create_tag((rule, byte): (u16, u8)) -> ContentTag {
    ContentTag { rule: ContentRule(rule), digest: Digest([byte; 32]) }
}

fn run_payment(
    fixture: &mut Fixture,
    tag: Option<(u16, u8)>,
    remittance: &str,
    amount: u64,
) -> Outcome {
    let terms = PaymentTerms { content_tag: tag.map(create_tag), ..PaymentTerms::default() };
    let remittance = remittance.as_bytes();
    let payment =
        add_reference(create_transfer((0, 0), (1, 0), amount), "A", remittance).with_terms(terms);
    fixture.time += 1;
    let signer = fixture.cluster.create_signer("terminal", 0, 0);
    let request = Request::sign(
        &*signer,
        &fixture.cluster.committee.cluster_id,
        fixture.time,
        payment,
        remittance,
    );
    fixture.commit_requests(&[request.unwrap()]).entries[0].outcome
}

#[test]
fn a_record_is_compared_under_the_rule_that_wrote_it() {
    let repeat = Outcome::AlreadySettled { height: 1, index: 0 };
    for (first_tag, tag, remittance, amount, expected) in [
        (Some((2, 1)), Some((2, 1)), "encrypted again", 1, repeat),
        (Some((2, 1)), Some((2, 2)), "first", 1, Rejected(ReferenceConflict)),
        (Some((2, 1)), Some((2, 1)), "first", 2, Rejected(ReferenceConflict)),
        (Some((2, 1)), Some((256, 1)), "first", 1, Rejected(ContentNotComparable)),
        (Some((2, 1)), None, "first", 1, Rejected(ContentNotComparable)),
        (None, Some((2, 1)), "first", 1, repeat),
        (None, Some((2, 1)), "longer", 1, Rejected(ContentNotComparable)),
    ] {
        let mut fixture = Fixture::new();
        assert_eq!(run_payment(&mut fixture, first_tag, "first", 1), Settled);
        assert_eq!(
            run_payment(&mut fixture, tag, remittance, amount),
            expected,
            "{first_tag:?}, {tag:?}"
        );
    }
}

#[test]
fn a_list_id_and_date_take_one_set_of_rows_in_each_bank() {
    let mut fixture = Fixture::new();
    fixture.time += 10 * DAY;
    for (bank, day, rows, expected) in [
        (0, 10, 1, Applied),
        (0, 10, 1, AlreadyApplied),
        (0, 10, 2, Rejected(ReferenceConflict)),
        (0, 9, 2, Applied),
        (1, 10, 2, Applied),
        (0, 2, 1, Rejected(PaymentExpired)),
        (0, 11, 1, Rejected(PaymentPostdated)),
    ] {
        let list = ListDeclaration {
            list_id: Digest::default(),
            date: Date::MIN.add_days(day),
            rows: create_tag((3, rows)),
        };
        assert_eq!(
            fixture.run_operation(("terminal", bank, 0), Operation::DeclareList(list.into())),
            expected
        );
    }
}
