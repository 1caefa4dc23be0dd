//! A seeded sender delivers messages that share a few UETRs to one path, while another payer takes
//! the same UETRs and reference windows end. The operator passes `--new-list` whenever a run asks.
//! `WULAN_FILE_SEEDS` sets the number of seeds.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::future::pending;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::advance;
use wulan_client::{Client, ClientOptions, Cluster};
use wulan_payment_file::iso20022::{AccountMap, read_message};
use wulan_payment_file::{ClusterLedger, Report, RowStatus, Run, RunError, StopReason};
use wulan_types::testing::TestCluster;

use crate::harness::{Harness, format_results};
use crate::model_ledger::{ModelLedger, WINDOW, is_payable};
use crate::random_edits::get_seed_count;

const STEP_COUNT: usize = 30;

/// The last digit of a UETR, and an amount.
pub type Transaction = (u8, u64);

fn format_uetr(number: u8) -> String {
    format!("00000000-0000-4000-8000-00000000000{number}")
}

pub fn format_message(
    transactions: &[Transaction],
    created_at: jiff::Timestamp,
    remittance: &str,
) -> String {
    let format_transaction = |&(number, amount): &Transaction| {
        format!(
            r#"<CdtTrfTxInf><PmtId><UETR>{}</UETR></PmtId><IntrBkSttlmAmt Ccy="JPY">{amount}</IntrBkSttlmAmt>
<DbtrAgt><FinInstnId><BICFI>AAAADEFF</BICFI></FinInstnId></DbtrAgt>
<CdtrAgt><FinInstnId><BICFI>BBBBFRPP</BICFI></FinInstnId></CdtrAgt>
<RmtInf><Ustrd>{remittance}</Ustrd></RmtInf></CdtTrfTxInf>"#,
            format_uetr(number)
        )
    };
    format!(
        r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><FIToFICstmrCdtTrf>
<GrpHdr><MsgId>M</MsgId><CreDtTm>{created_at}</CreDtTm><NbOfTxs>{}</NbOfTxs>
<SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>{}</FIToFICstmrCdtTrf></Document>"#,
        transactions.len(),
        String::from_iter(transactions.iter().map(format_transaction))
    )
}

/// Returns a client that reads a pacs.008 without a query, because its genesis has the currency.
pub fn create_offline_ledger() -> ClusterLedger {
    let keys = TestCluster::new(4);
    let mut genesis = (*keys.genesis).clone();
    genesis.parameters.currency = Some("JPY:0".parse().unwrap());
    let cluster = Cluster::new(genesis.into()).unwrap();
    let signer = keys.create_signer("terminal", 0, 0);
    let client = Client::new(cluster.clone(), signer, 0, ClientOptions::default());
    ClusterLedger { client, cluster }
}

/// Returns the first `TxSts` of the pacs.002.
fn read_status(report: &Report) -> String {
    let text = std::fs::read_to_string(report.status_report_path.as_ref().unwrap()).unwrap();
    text.split_once("<TxSts>").unwrap().1[..4].into()
}

pub struct Scenario<'a> {
    pub harness: Harness,
    pub offline_ledger: &'a ClusterLedger,
    pub event_counts: &'a mut BTreeMap<&'static str, usize>,
}

impl Scenario<'_> {
    /// Every delivery has a new `CreDtTm`, so its age protects no transaction.
    async fn deliver_message(
        &mut self,
        name: &str,
        transactions: &[Transaction],
    ) -> Option<Report> {
        self.deliver_dated_message(name, transactions, self.get_time()).await
    }

    pub fn get_time(&self) -> jiff::Timestamp {
        self.harness.ledger.0.lock().get_system_time().try_into().unwrap()
    }

    async fn deliver_dated_message(
        &mut self,
        name: &str,
        transactions: &[Transaction],
        created_at: jiff::Timestamp,
    ) -> Option<Report> {
        let run =
            self.prepare_delivery(name, &format_message(transactions, created_at, "a b")).await?;
        Some(run.pay_rows(pending(), &|_| {}).await)
    }

    pub async fn prepare_delivery(&mut self, name: &str, text: &str) -> Option<Run<ModelLedger>> {
        self.try_prepare_delivery(name, text).await.ok()
    }

    async fn try_prepare_delivery(
        &mut self,
        name: &str,
        text: &str,
    ) -> Result<Run<ModelLedger>, RunError> {
        let Self { harness, offline_ledger, event_counts } = self;
        harness.write_file(name, text);
        harness.write_file("map.csv", "identifier,account\nAAAADEFF,0-1\nBBBBFRPP,1-1\n");
        let account_map = AccountMap::read_file(&harness.get_path("map.csv")).unwrap();
        let (path, mut options) = (harness.get_path(name), harness.rerun_options);
        loop {
            let list = read_message(offline_ledger, &path, &account_map).await.unwrap();
            let run = Run::prepare_payments(harness.ledger.clone(), &path, list, options, &|_| {});
            match run.await {
                Ok(run) => return Ok(run),
                Err(RunError::ListChanged { list_id, .. }) => {
                    assert_eq!(options.new_list.replace(list_id), None);
                    *event_counts.entry("new list").or_default() += 1;
                }
                Err(error) => {
                    *event_counts.entry("refused").or_default() += 1;
                    return Err(error);
                }
            }
        }
    }

    async fn assert_expired_settlement_stop(&mut self, name: &str, amount: u64) {
        let text = format_message(&[(0, amount)], self.get_time(), "a b");
        let error = self.try_prepare_delivery(name, &text).await.err().unwrap();
        assert!(format!("{error:?}").contains("a payment settled under reference"), "{error:?}");
    }

    async fn assert_rejection(&mut self, name: &str, amount: u64) {
        let report = self.deliver_message(name, &[(0, amount)]).await.unwrap();
        assert_eq!(read_status(&report), "RJCT", "{name} is not rejected");
    }

    pub fn count_settlements(&self, (number, amount): Transaction) -> usize {
        let (state, reference) = (self.harness.ledger.0.lock(), format_uetr(number).parse().ok());
        (state.settlements.iter())
            .filter(|(_, paid)| (&paid.reference, paid.payment.amount) == (&reference, amount))
            .count()
    }

    async fn run_seed(&mut self, seed: u64) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut final_statuses = HashMap::<Transaction, RowStatus>::new();
        let (mut rejected_numbers, mut pending_transactions) = (HashSet::new(), HashSet::new());
        for step in 0..STEP_COUNT {
            {
                let mut state = self.harness.ledger.0.lock();
                state.max_amount = *[1, u64::MAX, u64::MAX].choose(&mut random).unwrap();
                state.fault_probability = *[0.0, 0.0, 0.7].choose(&mut random).unwrap();
                state.has_receipts = random.random_bool(0.9);
                state.has_liar = random.random();
            }
            if random.random_bool(0.2) {
                let transaction = (random.random_range(0..6), 100);
                self.deliver_message(&format!("other-{step}.xml"), &[transaction]).await;
            }
            let first_number = random.random_range(0..5);
            let transactions = Vec::from_iter(
                (first_number..first_number + random.random_range(1..3))
                    .map(|number| (number, random.random_range(1..3))),
            );
            let request_count = self.harness.ledger.0.lock().requests.len();
            let report = self.deliver_message("message.xml", &transactions).await;
            self.harness.ledger.0.lock().execute_delayed_requests();
            let requests = self.harness.ledger.0.lock().requests[request_count..].to_vec();
            for (_, row) in requests.iter().filter(|(_, row)| is_payable(row)) {
                let &transaction = (transactions.iter())
                    .find(|(number, _)| format_uetr(*number) == row.reference.as_str())
                    .unwrap();
                assert!(!final_statuses.contains_key(&transaction), "seed {seed}: sent again");
                let is_allowed = !rejected_numbers.contains(&transaction.0)
                    || pending_transactions.contains(&transaction);
                assert!(is_allowed, "seed {seed}: a rejected UETR is sent");
            }
            let results = report.iter().flat_map(|report| &report.results);
            for (&transaction, result) in transactions.iter().zip(results) {
                let (context, count) =
                    (format!("seed {seed}, {transaction:?}"), self.count_settlements(transaction));
                assert!(count <= 1, "{context}: paid twice");
                let earlier_status = final_statuses.get(&transaction);
                assert_eq!(*earlier_status.unwrap_or(&result.status), result.status, "{context}");
                if result.is_final() {
                    let is_settled = result.status == RowStatus::Settled;
                    assert_eq!(count, usize::from(is_settled), "{context}: {}", result.status);
                    final_statuses.insert(transaction, result.status);
                    rejected_numbers.extend((!is_settled).then_some(transaction.0));
                    let event = if is_settled { "settled" } else { "rejected" };
                    *self.event_counts.entry(event).or_default() += 1;
                } else {
                    pending_transactions.insert(transaction);
                }
            }
            let delays = [Duration::from_secs(60), WINDOW / 3, 2 * WINDOW];
            advance(*delays.choose(&mut random).unwrap()).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_sequence_of_deliveries_changes_a_final_status() {
    let (offline_ledger, mut event_counts) = (&create_offline_ledger(), BTreeMap::new());
    for seed in (0..get_seed_count()).chain([1_115]) {
        let mut harness = Harness::new(None);
        harness.ledger = ModelLedger::new(!seed);
        Scenario { harness, offline_ledger, event_counts: &mut event_counts }.run_seed(seed).await;
    }
    println!("{event_counts:?}");
    assert!(event_counts.into_keys().eq(["new list", "refused", "rejected", "settled"]));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_is_not_paid_at_another_path_once_its_reference_is_free() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    assert_eq!(read_status(&scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap()), "ACSC");
    advance(WINDOW * 2 / 3).await;
    scenario.assert_rejection("b.xml", 2).await;
    advance(WINDOW * 2 / 3).await;
    // The record does not show which of the two has settled.
    for amount in [1, 2] {
        scenario.assert_expired_settlement_stop("c.xml", amount).await;
    }
    scenario.assert_rejection("b.xml", 2).await;
    assert_eq!(scenario.harness.compute_paid_total(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_paused_delivery_sends_nothing_after_the_rejection_has_expired() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let created_at = scenario.get_time();
    scenario.assert_rejection("a.xml", 9_000).await;
    scenario.harness.ledger.0.lock().max_amount = u64::MAX;
    advance(WINDOW * 2 / 3).await;
    scenario.harness.ledger.0.lock().signing_delay = WINDOW / 2;
    scenario.harness.ledger.0.lock().hides_rejections = true;
    let report = scenario.deliver_dated_message("b.xml", &[(0, 9_000)], created_at).await.unwrap();
    assert_eq!(scenario.harness.compute_paid_total(), 0);
    assert!(matches!(report.stop_reason, Some(StopReason::WindowEnded)));
}

#[tokio::test(start_paused = true)]
async fn every_rejection_that_release_0_3_0_reported_is_final() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let results = include_str!("../samples/version-3/suspended.xml.results.csv");
    scenario.harness.write_file("a.xml.results.csv", results);
    for (name, amount) in [("a.xml", 1), ("a.xml", 1), ("a.xml", 2), ("a.xml", 2), ("b.xml", 1)] {
        scenario.assert_rejection(name, amount).await;
    }
}

/// Delivers to `names` a transaction that was rejected at `a.xml` without a record in the ledger.
async fn repeat_rejection_of_rules_version_3(names: &[&str]) {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    scenario.assert_rejection("a.xml", 9_000).await;
    scenario.harness.ledger = ModelLedger::new(0);
    scenario.harness.ledger.0.lock().max_amount = u64::MAX;
    for name in names {
        scenario.assert_rejection(name, 9_000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rerun_records_a_rejection_of_rules_version_3() {
    repeat_rejection_of_rules_version_3(&["a.xml", "b.xml"]).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "b.xml is not rejected")]
async fn a_rejection_of_rules_version_3_is_final_without_a_rerun() {
    repeat_rejection_of_rules_version_3(&["b.xml"]).await;
}

#[tokio::test(start_paused = true)]
async fn a_rerun_reports_a_rejection_that_it_could_not_record() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    scenario.assert_rejection("a.xml", 9_000).await;
    scenario.harness.ledger = ModelLedger::new(0);
    scenario.harness.ledger.0.lock().max_amount = u64::MAX;
    for is_suspended in [true, false] {
        scenario.harness.ledger.0.lock().is_suspended = is_suspended;
        let report = scenario.deliver_message("a.xml", &[(0, 9_000)]).await.unwrap();
        assert_eq!(report.stop_reason.is_some(), is_suspended);
        assert_eq!(report.is_recording_incomplete, is_suspended);
    }
    scenario.assert_rejection("b.xml", 9_000).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_later_message_renews_the_record_of_a_rejection() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let created_at = scenario.get_time();
    scenario.assert_rejection("a.xml", 9_000).await;
    scenario.harness.ledger.0.lock().max_amount = u64::MAX;
    for name in ["a.xml", "b.xml", "a.xml", "c.xml"] {
        advance(WINDOW / 6).await;
        let report = scenario.deliver_dated_message(name, &[(0, 9_000)], created_at).await.unwrap();
        assert!(report.results[0].is_recorded_rejection());
        assert_eq!(scenario.harness.ledger.0.lock().requests.len(), 1);
    }
    let created_at = scenario.get_time();
    scenario.assert_rejection("d.xml", 9_000).await;
    advance(WINDOW * 2 / 3).await;
    let report = scenario.deliver_dated_message("e.xml", &[(0, 9_000)], created_at).await.unwrap();
    assert!(report.results[0].is_recorded_rejection());
    assert_eq!(scenario.harness.ledger.0.lock().requests.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_recorded_conflict_decides_an_unknown_transaction_only_beside_its_payment() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let text = format_message(&[(0, 2)], scenario.get_time(), "a b");
    for name in ["c.xml", "d.xml"] {
        drop(scenario.prepare_delivery(name, &text).await.unwrap());
    }
    scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
    advance(WINDOW * 2 / 3).await;
    scenario.assert_rejection("b.xml", 2).await;
    scenario.assert_rejection("c.xml", 2).await;
    advance(WINDOW / 2).await;
    // The unknown request precedes the payment, so it is older than the window too.
    let error = scenario.try_prepare_delivery("d.xml", &text).await.err().unwrap();
    assert!(format!("{error:?}").contains("was first sent"), "{error:?}");
    assert_eq!(scenario.harness.compute_paid_total(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_rerun_after_a_timeout_does_not_renew_a_recorded_conflict() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let ledger = scenario.harness.ledger.clone();
    scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
    advance(WINDOW * 2 / 3).await;
    scenario.assert_rejection("b.xml", 2).await;
    advance(WINDOW / 2).await;
    ledger.0.lock().admission_interval = Duration::MAX;
    ledger.0.lock().hides_rejections = true;
    let report = scenario.deliver_message("c.xml", &[(0, 2)]).await.unwrap();
    assert!(matches!(report.stop_reason, Some(StopReason::Timeout)));
    ledger.0.lock().admission_interval = Duration::ZERO;
    ledger.0.lock().hides_rejections = false;
    let request_count = ledger.0.lock().requests.len();
    scenario.assert_expired_settlement_stop("c.xml", 2).await;
    assert_eq!(ledger.0.lock().requests.len(), request_count);
}

#[tokio::test(start_paused = true)]
async fn a_payment_that_is_newer_than_the_plan_rejects_no_equal_row() {
    let harness = Harness::new(None);
    let format_file = |text| format!("from,to,amount,reference,remittance\n0-1,1-1,7,A,{text}\n");
    harness.write_file("payments.csv", format_file("rent"));
    let run = harness.prepare_run().await.unwrap();
    let mut other_harness = Harness::new(None);
    other_harness.ledger = harness.ledger.clone();
    assert_eq!(other_harness.pay_text(&format_file("\" rent\"")).await, "settled");
    assert!(!run.pay_rows(pending(), &|_| {}).await.results[0].is_final());
    assert_eq!(harness.pay_file().await, "earlier");
}

#[tokio::test(start_paused = true)]
async fn a_later_message_is_pending_until_its_earlier_rejection_is_recorded_again() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    scenario.assert_rejection("a.xml", 9_000).await;
    advance(2 * WINDOW).await;
    scenario.harness.ledger.0.lock().max_amount = u64::MAX;
    scenario.harness.ledger.0.lock().is_suspended = true;
    let report = scenario.deliver_message("a.xml", &[(0, 9_000)]).await.unwrap();
    assert_eq!(read_status(&report), "PDNG");
    scenario.harness.ledger.0.lock().is_suspended = false;
    for name in ["a.xml", "b.xml"] {
        scenario.assert_rejection(name, 9_000).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_rejection_from_a_record_stands_if_its_renewal_fails() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let created_at = scenario.get_time();
    for (name, delay) in [("a.xml", Duration::ZERO), ("b.xml", 2 * WINDOW), ("b.xml", WINDOW)] {
        let report = scenario.deliver_dated_message(name, &[(0, 9_000)], created_at).await.unwrap();
        assert!(report.results[0].is_recorded_rejection());
        scenario.harness.ledger.0.lock().is_suspended = true;
        advance(delay).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_renewal_after_the_window_keeps_the_reason() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    scenario.assert_rejection("a.xml", 9_000).await;
    advance(2 * WINDOW).await;
    for name in ["a.xml", "c.xml"] {
        let code = format_results(&scenario.deliver_message(name, &[(0, 9_000)]).await.unwrap());
        assert!(code == "insufficient_funds", "{name} gives {code}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_conflict_that_is_renewed_after_the_window_does_not_reject_the_settled_transaction() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
    scenario.assert_rejection("b.xml", 2).await;
    advance(2 * WINDOW).await;
    scenario.assert_rejection("b.xml", 2).await;
    let report = scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
    scenario.assert_expired_settlement_stop("c.xml", 1).await;
    assert!(report.results[0].status == RowStatus::Settled && report.stop_reason.is_none());
}

/// Settles a transaction at `a.xml`, and rejects other content under its UETR after the window.
async fn reject_expired_uetr(scenario: &mut Scenario<'_>) {
    scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
    advance(2 * WINDOW).await;
    scenario.assert_rejection("b.xml", 9_000).await;
}

#[tokio::test(start_paused = true)]
async fn a_record_with_an_unrelated_reason_does_not_cover_a_settlement() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    reject_expired_uetr(&mut scenario).await;
    for is_replaced in [false, true] {
        scenario.harness.ledger.0.lock().records_rejections = is_replaced;
        let report = scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
        assert_eq!(report.results[0].status, RowStatus::Settled);
        assert_eq!(
            [report.is_recording_incomplete, report.stop_reason.is_some()],
            [!is_replaced; 2]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_record_with_an_unrelated_reason_does_not_reject_a_settled_transaction() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    reject_expired_uetr(&mut scenario).await;
    for name in ["a.xml", "c.xml"] {
        let report = scenario.deliver_message(name, &[(0, 1)]).await;
        let is_rejected = report.is_some_and(|report| report.results[0].is_recorded_rejection());
        assert!(!is_rejected, "{name} rejects a settled transaction");
    }
}

/// Repeats a settled transaction before rules version 4, and delivers that message to another path
/// after the activation and the end of the payment's window.
async fn repeat_settlement_of_rules_version_3(is_rerun_after_activation: bool) {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    scenario.harness.ledger.0.lock().records_rejections = false;
    scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
    advance(WINDOW * 2 / 3).await;
    let created_at = scenario.get_time();
    let report = scenario.deliver_dated_message("b.xml", &[(0, 1)], created_at).await.unwrap();
    assert_eq!(report.results[0].status, RowStatus::Settled);
    assert!(report.is_recording_incomplete && report.stop_reason.is_some());
    scenario.harness.ledger.0.lock().records_rejections = true;
    if is_rerun_after_activation {
        let report = scenario.deliver_dated_message("b.xml", &[(0, 1)], created_at).await.unwrap();
        assert!(!report.is_recording_incomplete && report.stop_reason.is_none());
    }
    advance(WINDOW / 2).await;
    scenario.deliver_dated_message("c.xml", &[(0, 1)], created_at).await;
    assert_eq!(scenario.harness.compute_paid_total(), 1, "c.xml pays again");
}

#[tokio::test(start_paused = true)]
async fn a_repeated_settlement_is_incomplete_until_rules_version_4_records_it() {
    repeat_settlement_of_rules_version_3(true).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "c.xml pays again")]
async fn a_repeated_settlement_of_rules_version_3_is_final_without_a_rerun() {
    repeat_settlement_of_rules_version_3(false).await;
}

#[tokio::test(start_paused = true)]
async fn an_unconfirmed_rejection_stops_a_message_that_is_too_old() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let results = include_str!("../samples/version-3/suspended.xml.results.csv");
    scenario.harness.write_file("a.xml.results.csv", results);
    // The creation time of the request in the sample.
    let created_at = jiff::Timestamp::from_microsecond(1_799_452_370_442_221).unwrap();
    let text =
        format_message(&[(0, 1)], created_at, "").replace("<RmtInf><Ustrd></Ustrd></RmtInf>", "");
    advance(2 * WINDOW).await;
    let error = scenario.try_prepare_delivery("a.xml", &text).await.err().unwrap();
    assert!(format!("{error:?}").contains("may have been delivered"), "{error:?}");
}

fn format_undated_message(id: &str, amount: u64) -> String {
    format_message(&[(0, amount)], jiff::Timestamp::UNIX_EPOCH, "")
        .replace("<RmtInf><Ustrd></Ustrd></RmtInf>", "")
        .replace("M</MsgId><CreDtTm>1970-01-01T00:00:00Z</CreDtTm>", &format!("{id}</MsgId>"))
}

#[tokio::test(start_paused = true)]
async fn an_undated_message_repeats_only_its_own_confirmed_rejection() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let results = include_str!("../samples/version-3/suspended.xml.results.csv");
    scenario.harness.write_file("a.xml.results.csv", results);
    for allow_old_file in [true, false] {
        scenario.harness.rerun_options.allow_old_file = allow_old_file;
        let run = scenario.prepare_delivery("b.xml", &format_undated_message("M", 9_000)).await;
        assert_eq!(read_status(&run.unwrap().pay_rows(pending(), &|_| {}).await), "RJCT");
        advance(2 * WINDOW).await;
    }
    for (name, id, amount) in [("a.xml", "M", 1), ("b.xml", "N", 9_000)] {
        let run = scenario.try_prepare_delivery(name, &format_undated_message(id, amount)).await;
        assert!(format!("{:?}", run.err()).contains("has an unknown age"), "{name} does not stop");
    }
}

#[tokio::test(start_paused = true)]
async fn a_rejection_is_pending_until_rules_version_4_records_it() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let created_at = scenario.get_time();
    scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
    for (records_rejections, expected) in [(false, "PDNG"), (false, "PDNG"), (true, "RJCT")] {
        scenario.harness.ledger.0.lock().records_rejections = records_rejections;
        for (name, transaction) in [("conflict.xml", (0, 2)), ("funds.xml", (1, 9_000))] {
            let report =
                scenario.deliver_dated_message(name, &[transaction], created_at).await.unwrap();
            assert_eq!(read_status(&report), expected, "{name}");
            assert_eq!(report.stop_reason.is_none(), records_rejections, "{name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_change_of_the_window_lets_a_message_outlast_its_rejection() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let day = WINDOW / 7;
    for (shortening_day, lengthening_day, message_day) in
        [(5, 6, 5), (2, 6, 4), (0, 0, 3), (2, 3, 5)]
    {
        let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
        let (ledger, mut created_at) = (scenario.harness.ledger.clone(), None);
        for day_number in 0..16 {
            if day_number == shortening_day {
                ledger.0.lock().set_window(day);
            }
            if day_number == lengthening_day {
                ledger.0.lock().set_window(WINDOW);
            }
            if day_number == 0 {
                scenario.assert_rejection("a.xml", 9_000).await;
                ledger.0.lock().max_amount = u64::MAX;
            } else if day_number == message_day {
                created_at = Some(scenario.get_time());
                scenario.assert_rejection("b.xml", 9_000).await;
            } else if let Some(time) = created_at.filter(|_| day_number > 7) {
                let name = format!("{day_number}.xml");
                scenario.deliver_dated_message(&name, &[(0, 9_000)], time).await;
            }
            advance(day).await;
        }
        assert_eq!(scenario.harness.compute_paid_total(), 0, "lengthened on day {lengthening_day}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_rerun_repeats_its_rejection_after_a_change_of_the_window() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    let created_at = scenario.get_time();
    for name in ["a.xml", "b.xml"] {
        scenario.deliver_dated_message(name, &[(0, 9_000)], created_at).await.unwrap();
    }
    scenario.harness.ledger.0.lock().set_window(WINDOW / 2);
    advance(2 * WINDOW).await;
    let report = scenario.deliver_dated_message("b.xml", &[(0, 9_000)], created_at).await;
    assert_eq!(report.as_ref().map(read_status).as_deref(), Some("RJCT"));
}

#[tokio::test(start_paused = true)]
async fn a_conflict_does_not_explain_a_record_from_after_its_own_has_expired() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    scenario.deliver_message("first.xml", &[(0, 1)]).await.unwrap();
    for _ in 0..5 {
        scenario.assert_rejection("a.xml", 2).await;
        advance(WINDOW * 2 / 3).await;
    }
    advance(WINDOW).await;
    for _ in 0..2 {
        assert_eq!(
            read_status(&scenario.deliver_message("b.xml", &[(0, 2)]).await.unwrap()),
            "ACSC"
        );
        advance(WINDOW * 2 / 3).await;
    }
    scenario.assert_expired_settlement_stop("a.xml", 2).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "b.xml rejects a settled transaction")]
async fn a_new_path_does_not_reject_a_transaction_that_settled_before_the_window() {
    let (offline_ledger, event_counts) = (&create_offline_ledger(), &mut BTreeMap::new());
    let mut scenario = Scenario { harness: Harness::new(None), offline_ledger, event_counts };
    scenario.deliver_message("a.xml", &[(0, 1)]).await.unwrap();
    advance(2 * WINDOW).await;
    scenario.harness.ledger.0.lock().max_amount = 0;
    let report = scenario.deliver_message("b.xml", &[(0, 1)]).await;
    let status = report.as_ref().map(read_status);
    assert_ne!(status.as_deref(), Some("RJCT"), "b.xml rejects a settled transaction");
}
