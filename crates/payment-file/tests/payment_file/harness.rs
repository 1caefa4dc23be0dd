//! A directory with a payment file, and the ledger that pays it.

use std::fs::{self, File};
use std::future::pending;
use std::path::PathBuf;

use tempfile::TempDir;
use wulan_payment_file::{
    AmountFormat, CsvOptions, ListId, ListOptions, PaymentList, Report, RerunOptions, Run,
    RunError, read_csv,
};

use crate::model_ledger::ModelLedger;

pub const RESULTS_NAME: &str = "payments.csv.results.csv";

pub fn create_list_options(batch_id: Option<&str>) -> ListOptions {
    let batch_id = batch_id.map(|id| id.parse().unwrap());
    ListOptions { bank_count: 4, batch_id, ..ListOptions::default() }
}

/// Returns each row's code or status, with `earlier` for a row that an earlier run settled.
pub fn format_results(report: &Report) -> String {
    let words: Vec<_> = (report.results.iter())
        .map(|result| match result.code {
            Some(code) => code.to_string(),
            None if result.is_from_earlier_run => "earlier".into(),
            None => result.status.to_string(),
        })
        .collect();
    words.join(" ")
}

pub struct Harness {
    pub ledger: ModelLedger,
    pub amount_format: AmountFormat,
    pub list_options: ListOptions,
    pub rerun_options: RerunOptions,
    directory: TempDir,
}

impl Harness {
    pub fn new(batch_id: Option<&str>) -> Self {
        // Thousands of runs sync their results, which is free on tmpfs.
        let directory = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let (ledger, list_options) = (ModelLedger::new(0), create_list_options(batch_id));
        Self {
            ledger,
            amount_format: AmountFormat::default(),
            list_options,
            rerun_options: RerunOptions::default(),
            directory,
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_results(&self) -> String {
        fs::read_to_string(self.get_path(RESULTS_NAME)).unwrap()
    }

    pub fn remove_results(&self) {
        fs::remove_file(self.get_path(RESULTS_NAME)).unwrap();
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), content).unwrap();
        let time = self.ledger.0.lock().get_system_time();
        File::open(self.get_path(name)).unwrap().set_modified(time).unwrap();
    }

    pub fn read_list(&self) -> anyhow::Result<PaymentList> {
        let options = CsvOptions {
            ignored_columns: vec!["invoice".into()],
            amount_format: self.amount_format,
        };
        read_csv(File::open(self.get_path("payments.csv"))?, &options, &self.list_options)
    }

    pub async fn prepare_run(&self) -> Result<Run<ModelLedger>, RunError> {
        let (path, list) = (self.get_path("payments.csv"), self.read_list()?);
        Run::prepare_payments(self.ledger.clone(), &path, list, self.rerun_options, &|_| {}).await
    }

    /// Pays `text`, and returns [`format_results`] or the error's message.
    pub async fn pay_text(&self, text: &str) -> String {
        self.write_file("payments.csv", text);
        self.pay_file().await
    }

    /// Pays `text`, and leaves the results of a run that was killed before its last write.
    pub async fn pay_and_crash(&self, text: &str) {
        self.write_file("payments.csv", text);
        let run = self.prepare_run().await.unwrap();
        let results = self.read_results();
        run.pay_rows(pending(), &|_| {}).await;
        self.write_file(RESULTS_NAME, results);
    }

    pub async fn pay_file(&self) -> String {
        match self.prepare_run().await {
            Ok(run) => format_results(&run.pay_rows(pending(), &|_| {}).await),
            Err(error) => format!("{error:#}"),
        }
    }

    /// Checks that the rerun rule stops `text` with a message that has all `expected_parts`.
    pub async fn expect_stop(&self, text: &str, expected_parts: &[&str]) -> ListId {
        self.write_file("payments.csv", text);
        match self.prepare_run().await.err() {
            Some(RunError::ListChanged { description, list_id }) => {
                assert!(
                    expected_parts.iter().all(|part| description.contains(part)),
                    "{description}"
                );
                list_id
            }
            error => panic!("expected a stop for {text:?}, got {error:?}"),
        }
    }

    pub fn compute_paid_total(&self) -> u64 {
        self.ledger.0.lock().settlements.iter().map(|(_, transfer)| transfer.payment.amount).sum()
    }
}
