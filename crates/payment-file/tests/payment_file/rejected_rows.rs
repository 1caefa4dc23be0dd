//! When a row counts as rejected, and under which reference it is tried again.

use std::future::pending;
use std::time::Duration;

use tokio::time::{advance, sleep};
use wulan_payment_file::Plan;
use wulan_types::Operation;

use crate::harness::{Harness, ONE_DAY, add_titles, format_results};
use crate::model_ledger::{Fault, START_DATE, VALIDITY};

const TABLE: &str = "from,to,amount,reference\n0-1,1-1,10,INV-17\n";

#[tokio::test(start_paused = true)]
async fn a_row_is_not_rejected_while_an_earlier_request_can_settle_it() {
    let (harness, text) = (Harness::new(), add_titles("suppliers", TABLE));
    harness.ledger.0.lock().set_frozen(1, true);
    harness.ledger.0.lock().faults =
        [None, None, Some(Fault::FalseRefusal(VALIDITY * 9 / 10))].into();
    assert_eq!(harness.pay_text(&text).await, "refused:malformed");
    let unfreeze = async {
        sleep(Duration::from_secs(5)).await;
        harness.ledger.0.lock().set_frozen(1, false);
    };
    assert_eq!(tokio::join!(harness.pay_text(&text), unfreeze).0, "earlier");
    assert_eq!(harness.ledger.compute_paid_total(), 10);
}

#[tokio::test(start_paused = true)]
async fn an_interrupt_leaves_an_unconfirmed_rejection_unknown() {
    let (harness, text) = (Harness::new(), add_titles("suppliers", TABLE));
    harness.ledger.0.lock().set_frozen(1, true);
    let report = harness.run_text(&text, sleep(VALIDITY)).await.unwrap();
    assert_eq!(format_results(&report.results), "unknown:account_frozen");
    assert_eq!(harness.read_output("unpaid.csv"), None);
    assert_eq!(harness.pay_text(&text).await, "account_frozen");
    assert!(harness.read_output("unpaid.csv").unwrap().contains("'INV-17"));
}

#[tokio::test(start_paused = true)]
async fn only_the_date_of_a_final_rejection_gets_its_successor() {
    let (harness, text) = (Harness::new(), add_titles("monday", TABLE));
    let mut row = harness.parse_text(&text).unwrap().get_rows()[0].clone();
    row.terms.is_rejection_final = true;
    let operation: Operation = row.create_operation();
    harness.ledger.0.lock().set_frozen(1, true);
    harness.ledger.0.lock().execute_operation(operation, "");
    advance(ONE_DAY).await;
    harness.ledger.0.lock().set_frozen(1, false);
    let later = add_titles("tuesday", TABLE).replace(START_DATE, "2027-01-11");
    assert_eq!(harness.pay_text(&later).await, "account_frozen");
    assert_eq!(harness.read_output("unpaid.csv"), None);
    for (id, expected) in [("monday", "settled"), ("monday-evening", "earlier")] {
        assert_eq!(harness.pay_text(&add_titles(id, TABLE)).await, "account_frozen");
        assert_eq!(harness.pay_text(&harness.read_output("unpaid.csv").unwrap()).await, expected);
    }
    harness.ledger.0.lock().pruned_height = 2;
    assert_eq!(harness.pay_text(&text).await, "account_frozen");
    assert_eq!(harness.read_output("unpaid.csv"), None);
}

#[tokio::test(start_paused = true)]
async fn a_declined_row_gets_its_successor_although_replicas_lag() {
    let (harness, text) = (Harness::new(), add_titles("suppliers", TABLE));
    harness.ledger.0.lock().decline_reason = Some("AC04".parse().unwrap());
    harness.ledger.0.lock().select_lagging_replica(50);
    assert_eq!(harness.pay_text(&text).await, "declined");
    harness.ledger.0.lock().lag_block_count = 0;
    assert_eq!(harness.pay_text(&harness.read_output("unpaid.csv").unwrap()).await, "settled");
}

#[tokio::test(start_paused = true)]
async fn a_rerun_offers_the_same_successor_although_its_last_replicas_lag() {
    let (harness, text) = (Harness::new(), add_titles("suppliers", TABLE));
    harness.ledger.0.lock().decline_reason = Some("AC04".parse().unwrap());
    let expected = harness.run_text(&text, pending()).await.unwrap().unpaid_rows.unwrap();
    assert_ne!(expected[0].reference, "INV-17");
    let plan = Plan::read_statuses(&harness.ledger, harness.parse_text(&text).unwrap()).await;
    harness.ledger.0.lock().select_lagging_replica(50);
    let report = plan.unwrap().pay_rows(&harness.ledger, pending(), &|_| {}).await.unwrap();
    assert_eq!(report.unpaid_rows.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn a_reference_that_is_copied_with_its_apostrophe_is_refused() {
    let (harness, table) = (Harness::new(), TABLE.replace("INV", "'INV"));
    let text = add_titles("tuesday", &table);
    assert!(harness.pay_text(&text).await.contains("starts with an apostrophe"));
    harness.pay_text(&add_titles("wednesday", TABLE)).await;
    let edited = add_titles("wednesday", TABLE) + "0-1,1-1,5,'INV-18\n";
    assert!(harness.pay_text(&edited).await.contains("starts with an apostrophe"));
    assert_eq!(harness.read_output("added.csv"), None);
    // Release 0.5.0 has begun the list.
    let declaration = harness.parse_text(&text).unwrap().get_declaration().unwrap().clone();
    harness.ledger.0.lock().execute_operation(Operation::DeclareList(declaration.into()), "");
    assert_eq!(harness.pay_text(&text).await, "settled");
}
