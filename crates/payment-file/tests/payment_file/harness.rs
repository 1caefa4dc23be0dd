//! One machine, with its own directory.

use std::fs;
use std::future::pending;
use std::io::Cursor;
use std::path::PathBuf;
use std::time::Duration;

use tempfile::TempDir;
use wulan_payment_file::iso20022::{AccountMap, Message, MessageRules, parse_message};
use wulan_payment_file::{
    AmountFormat, CsvOptions, ListOptions, OutputFiles, PaymentList, Report, RowResult, RowStatus,
    RunError, archive_stale_outputs, check_new_list, read_csv,
};

use crate::model_ledger::{ModelLedger, START_DATE};

pub const LIST_OPTIONS: ListOptions =
    ListOptions { bank_count: 4, expected_count: None, expected_total: None };
pub const ONE_DAY: Duration = Duration::from_secs(86_400);

pub fn add_titles(id: &str, table: &str) -> String {
    format!("list,{id}\ndate,{START_DATE}\n{table}")
}

pub struct Harness {
    pub ledger: ModelLedger,
    pub amount_format: AmountFormat,
    pub ignored_column: &'static str,
    /// The account of the creditor's agent in the account map.
    pub creditor_account: &'static str,
    pub repeated_lists: Vec<String>,
    pub input_name: &'static str,
    directory: TempDir,
}

impl Harness {
    pub fn new() -> Self {
        Self::from_ledger(ModelLedger::new())
    }

    pub fn from_ledger(ledger: ModelLedger) -> Self {
        let (amount_format, directory) = (AmountFormat::default(), TempDir::new().unwrap());
        Self {
            ledger,
            amount_format,
            ignored_column: "note",
            creditor_account: "1-1",
            repeated_lists: Vec::new(),
            input_name: "input",
            directory,
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Reads the file whose name is that of the input, then `suffix`.
    pub fn read_output(&self, suffix: &str) -> Option<String> {
        fs::read_to_string(self.get_path(&format!("input.{suffix}"))).ok()
    }

    /// Makes the current results look like those that release 0.5.0 wrote on [`START_DATE`].
    pub fn downgrade_results(&self) {
        let (path, text) = (self.get_path("input.results.csv"), self.read_output("results.csv"));
        let text = text.unwrap();
        let lines = text.lines().map(|line| line.rsplitn(5, ',').last().unwrap().to_owned() + "\n");
        fs::write(&path, String::from_iter(lines)).unwrap();
        let noon = START_DATE.parse::<jiff::civil::Date>().unwrap().at(12, 0, 0, 0);
        let time = noon.to_zoned(jiff::tz::TimeZone::system()).unwrap().timestamp();
        fs::File::open(path).unwrap().set_modified(time.into()).unwrap();
    }

    pub fn read_message_settings(&self) -> anyhow::Result<(MessageRules, AccountMap)> {
        let (path, account) = (self.get_path("map.csv"), self.creditor_account);
        fs::write(&path, format!("identifier,account\nAAAADEFF,0-1\nBBBBFRPP,{account}\n"))?;
        let rules = MessageRules {
            unrecorded_until: None,
            is_encrypted: true,
            currency: "JPY:0".parse()?,
            time_zone: Default::default(),
        };
        Ok((rules, AccountMap::read_file(&path)?))
    }

    pub fn parse_text(&self, text: &str) -> anyhow::Result<PaymentList> {
        if !text.starts_with('<') {
            let options = CsvOptions {
                amount_format: self.amount_format,
                ignored_columns: vec![self.ignored_column.into()],
            };
            return read_csv(Cursor::new(text), &options, &LIST_OPTIONS);
        }
        let (rules, account_map) = self.read_message_settings()?;
        match parse_message(Cursor::new(text), &rules, &account_map)? {
            Message::Transfers(list) => Ok(list),
            Message::Returns(_) => panic!("expected a pacs.008"),
        }
    }

    pub async fn run_text(
        &self,
        text: &str,
        interrupt: impl Future<Output = ()> + Send,
    ) -> Result<Report, RunError> {
        let path = self.get_path(self.input_name);
        fs::write(&path, text).unwrap();
        archive_stale_outputs(&path)?;
        let (list, files) = (self.parse_text(text)?, OutputFiles::lock_path(&path, &|_| {}).await?);
        let plan = files.read_plan(&self.ledger, list, &self.repeated_lists).await?;
        check_new_list(&path, &plan, &self.repeated_lists)?;
        files.archive_outdated_files(&plan)?;
        let report = plan.pay_rows(&self.ledger, interrupt, &|_| {}).await?;
        files.write_files(&report).error.map_or(Ok(report), |error| Err(error.into()))
    }

    /// Returns a word for each row, or the error.
    pub async fn pay_text(&self, text: &str) -> String {
        match self.run_text(text, pending()).await {
            Ok(report) => format_results(&report.results),
            Err(error) => format!("{error:#}"),
        }
    }
}

pub fn format_results(results: &[RowResult]) -> String {
    let format_result = |result: &RowResult| match (result.status, result.code) {
        _ if result.is_from_earlier_run => "earlier".into(),
        (RowStatus::Rejected, Some(code)) => code.to_string(),
        (status, Some(code)) => format!("{status}:{code}"),
        (status, None) => status.to_string(),
    };
    Vec::from_iter(results.iter().map(format_result)).join(" ")
}
