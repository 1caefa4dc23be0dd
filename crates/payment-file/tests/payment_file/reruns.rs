//! Reruns, copies and edits of a CSV.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use tokio::time::{advance, sleep, timeout};
use wulan_payment_file::Plan;

use crate::harness::{Harness, ONE_DAY, add_titles, format_results};
use crate::model_ledger::{Fault, START_DATE};

const REFERENCED: &str = "from,to,amount,reference\n0-1,1-1,10,2027-01\n0-1,1-999999,20,000556\n";
const DERIVED: &str = "from,to,amount,note\n0-1,1-1,10,INV-1\n0-1,1-999999,20,INV-2\n";
const EDIT_ERROR: &str = "has already run with other rows";

#[tokio::test(start_paused = true)]
async fn an_edited_copy_is_refused_on_any_machine() {
    for (table, old_text, new_text) in [
        (REFERENCED, ",2027-01\n", ",Jan-27\n"),
        (REFERENCED, "000556", "556"),
        (REFERENCED, "1-999999", "1-2"),
        (REFERENCED, "0-1,1-1,10,2027-01\n", ""),
        (REFERENCED, "000556\n", "000556\n0-1,1-1,5,NEW\n"),
        (DERIVED, "INV-1", "INV-3"),
        (DERIVED, "note", "reference"),
        (DERIVED, "wages-1", "Wages 1"),
    ] {
        let (harness, text) = (Harness::new(), add_titles("wages-1", table));
        assert_eq!(harness.pay_text(&text).await, "settled unknown_account");
        let result = Harness::from_ledger(harness.ledger.clone())
            .pay_text(&text.replace(old_text, new_text))
            .await;
        assert!(result.contains(EDIT_ERROR), "{new_text}: {result}");
        assert_eq!(harness.ledger.compute_paid_total(), 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_whose_rows_were_all_paid_earlier_cannot_be_edited() {
    let (harness, text) = (Harness::new(), add_titles("wages", &REFERENCED.replace("999999", "2")));
    assert_eq!(harness.pay_text(&text.replace("wages", "first")).await, "settled settled");
    assert_eq!(harness.pay_text(&text).await, "earlier earlier");
    let result = harness.pay_text(&text.replace("000556", "556")).await;
    assert!(result.contains(EDIT_ERROR), "{result}");
}

#[tokio::test(start_paused = true)]
async fn only_one_of_two_concurrent_versions_pays() {
    let (first, text) = (Harness::new(), add_titles("wages", REFERENCED));
    let (second, edited) =
        (Harness::from_ledger(first.ledger.clone()), text.replace(",2027-01\n", ",Jan-27\n"));
    let results = tokio::join!(first.pay_text(&text), second.pay_text(&edited));
    assert!(results.0.contains(EDIT_ERROR) != results.1.contains(EDIT_ERROR), "{results:?}");
    assert_eq!(first.ledger.compute_paid_total(), 10);
}

#[tokio::test(start_paused = true)]
async fn sorting_or_saving_a_list_again_is_no_edit() {
    for last_column in ["note", "reference"] {
        let harness = Harness::new();
        let table = format!(
            "from,to,amount,remittance,{last_column}\n0-1,1-1,1,\"rent \",a\n0-1,1-1,2,,b\n"
        );
        assert_eq!(harness.pay_text(&add_titles("wages", &table)).await, "settled settled");
        let request_count = harness.ledger.0.lock().entries.len();
        let saved = format!(
            "Date;10.01.2027;;;\r\nList;wages;;;\r\n{last_column};To;From;Amount;Remittance\r\nb;1-1;0-1;2;\r\na;1-1;0-1;1;rent\r\n"
        );
        assert_eq!(harness.pay_text(&saved).await, "earlier earlier");
        assert_eq!(harness.ledger.0.lock().entries.len(), request_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_corrected_unpaid_row_is_paid_once() {
    for (table, later_code) in [(REFERENCED, "reference_conflict"), (DERIVED, "unknown_account")] {
        let (harness, text) = (Harness::new(), add_titles("wages", table));
        let other = Harness::from_ledger(harness.ledger.clone());
        harness.pay_text(&text).await;
        other.pay_text(&text).await;
        let unpaid = harness.read_output("unpaid.csv").unwrap();
        assert_eq!(Some(&unpaid), other.read_output("unpaid.csv").as_ref());
        let corrected = unpaid.replace("'1-999999", "1-2");
        assert_eq!(harness.pay_text(&corrected).await, "settled");
        assert!(other.pay_text(&unpaid.replace("1-999999", "1-3")).await.contains(EDIT_ERROR));
        assert_eq!(other.pay_text(&corrected.replace("-unpaid-", "-again-")).await, "earlier");
        assert_eq!(other.pay_text(&text).await, format!("earlier {later_code}"));
        assert_eq!(harness.ledger.compute_paid_total(), 30);
    }
}

#[tokio::test(start_paused = true)]
async fn the_references_of_unpaid_rows_are_never_ignored() {
    let mut harness = Harness::new();
    harness.ignored_column = "reference";
    harness.pay_text(&add_titles("wages", REFERENCED)).await;
    let corrected = harness.read_output("unpaid.csv").unwrap().replace("999999", "2");
    assert_eq!(harness.pay_text(&corrected).await, "settled");
    assert_eq!(harness.pay_text(&corrected.replace("-unpaid-", "-again-")).await, "earlier");
}

#[tokio::test(start_paused = true)]
async fn the_unpaid_rows_keep_their_text_and_start_no_formula() {
    let harness = Harness::new();
    let text = add_titles(
        "=wages",
        "from,to,amount,reference,remittance\n0-1,1-999999,1,=007,\"'a;@b\n\\ \"\"c\"\"\"",
    );
    harness.pay_text(&text).await;
    let unpaid = harness.read_output("unpaid.csv").unwrap();
    assert!(!unpaid.contains("\"=") && !unpaid.contains(";@"), "{unpaid}");
    let [original, copy] = [&text, &unpaid].map(|text| harness.parse_text(text).unwrap());
    assert_eq!(original.get_rows()[0].create_operation(), copy.get_rows()[0].create_operation());
}

#[tokio::test(start_paused = true)]
async fn a_rerun_retries_only_the_rows_with_their_own_reference() {
    for (table, expected) in [(REFERENCED, "settled"), (DERIVED, "account_frozen")] {
        let (harness, text) = (Harness::new(), add_titles("wages", table));
        harness.ledger.0.lock().set_frozen(1, true);
        assert!(harness.pay_text(&text).await.starts_with("account_frozen"));
        let unpaid = harness.read_output("unpaid.csv").unwrap();
        harness.ledger.0.lock().set_frozen(1, false);
        assert!(harness.pay_text(&text).await.starts_with(expected));
        harness.pay_text(&unpaid).await;
        assert_eq!(harness.ledger.compute_paid_total(), 10);
    }
}

#[tokio::test(start_paused = true)]
async fn an_expired_list_is_not_paid_and_keeps_its_earlier_results() {
    let (harness, text) = (Harness::new(), add_titles("wages", DERIVED));
    harness.pay_text(&text).await;
    let results = harness.read_output("results.csv");
    advance(9 * ONE_DAY).await;
    harness.ledger.0.lock().set_frozen(2, true);
    assert_eq!(harness.pay_text(&text).await, "earlier unknown_account");
    assert_eq!(harness.read_output("results.1.csv"), None);
    harness.ledger.0.lock().pruned_height = 5;
    assert_eq!(harness.pay_text(&text).await, "unknown:payment_expired unknown:payment_expired");
    assert_eq!(
        (harness.read_output("results.1.csv"), harness.read_output("unpaid.csv")),
        (results, None)
    );
    assert_eq!(harness.ledger.compute_paid_total(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_later_list_with_the_same_references_keeps_their_results_beyond_the_first_lifetime() {
    let (harness, text) = (Harness::new(), add_titles("wages", REFERENCED));
    harness.pay_text(&text).await;
    let copy = text.replace(START_DATE, "2027-01-16").replace("wages", "open-wages");
    for number in [2, 3] {
        advance(6 * ONE_DAY).await;
        harness.ledger.0.lock().set_frozen(number, true);
        let plan = Plan::read_statuses(&harness.ledger, harness.parse_text(&copy).unwrap());
        let preview = plan.await.unwrap().preview_results(&harness.ledger).await.unwrap();
        assert_eq!(format_results(&preview[..1]), "earlier");
        assert!(harness.pay_text(&copy).await.starts_with("earlier"));
    }
    assert_eq!(harness.ledger.compute_paid_total(), 10);
}

#[tokio::test(start_paused = true)]
async fn a_postdated_list_is_refused_until_its_date() {
    let (harness, text) =
        (Harness::new(), add_titles("wages", REFERENCED).replace(START_DATE, "2027-01-11"));
    assert!(harness.pay_text(&text).await.contains("in the ledger's future"));
    advance(ONE_DAY).await;
    assert_eq!(harness.pay_text(&text).await, "settled unknown_account");
}

#[tokio::test(start_paused = true)]
async fn a_killed_run_leaves_no_stale_results_and_a_rerun_completes_it() {
    let (harness, text) = (Harness::new(), add_titles("wages", DERIVED));
    harness.pay_text(&add_titles("earlier", &REFERENCED.replace(",10,", ",11,"))).await;
    harness.ledger.0.lock().faults =
        [None, None, None, Some(Fault::LostReceipt), Some(Fault::LostRequest)].into();
    timeout(Duration::from_secs(1), harness.pay_text(&text)).await.unwrap_err();
    assert_eq!(harness.read_output("results.csv"), None);
    fs::write(harness.get_path("input.results.csv"), "damaged").unwrap();
    assert_eq!(harness.pay_text(&text).await, "earlier unknown_account");
}

#[tokio::test(start_paused = true)]
async fn an_interrupt_ends_the_wait_for_a_declaration() {
    // The claim of the payments and the start marker precede it.
    for request_index in 0..3 {
        let harness = Harness::new();
        harness.ledger.0.lock().faults =
            [vec![None; request_index], vec![Some(Fault::LostRequest)]].concat().into();
        let report =
            harness.run_text(&add_titles("wages", DERIVED), sleep(Duration::from_secs(1))).await;
        assert_eq!(format_results(&report.unwrap().results), "not_sent not_sent");
    }
}

#[tokio::test(start_paused = true)]
async fn the_outputs_are_as_accessible_as_their_file() {
    let (harness, text) = (Harness::new(), add_titles("wages", DERIVED));
    let get_mode = |name| harness.get_path(name).metadata().unwrap().permissions().mode() & 0o777;
    harness.pay_text(&text).await;
    for mode in [get_mode("input"), 0o600] {
        fs::set_permissions(harness.get_path("input"), Permissions::from_mode(mode)).unwrap();
        harness.pay_text(&text).await;
        assert_eq!(["input.results.csv", "input.unpaid.csv"].map(get_mode), [mode; 2]);
    }
}
