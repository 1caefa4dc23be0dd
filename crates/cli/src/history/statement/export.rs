//! Exports a certified statement. It reports its progress, and continues an interrupted export.

use std::time::{Duration, Instant};

use anyhow::Result;
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use wulan_client::{ClientError, ExportProgress, RemittanceKeys};
use wulan_types::{
    CertifiedCurrency, Digest, PageScope, Period, Posting, Refusal, StatementCertificate,
    hash_value,
};

use super::ExportArguments;
use super::check::{Turnover, describe_subject};
use super::file::{Output, RowWriter, StatementWriter};
use crate::output::{Exit, Printer};
use crate::receipts::RequestResult;
use crate::terminal::Terminal;

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct ExportState {
    /// Of all arguments that the file's bytes depend on.
    arguments_digest: Digest,
    certificate: StatementCertificate,
    currency: Option<CertifiedCurrency>,
    turnover: Turnover,
    progress: Option<ExportProgress>,
}

impl ExportState {
    fn describe_progress(&self) -> String {
        let (summary, row_count) = (&self.certificate.summary, self.turnover.row_count);
        format!("{row_count} of {} rows of {}", summary.row_count, describe_subject(summary))
    }

    /// Returns whether the same command can continue from here.
    fn save_checkpoint(&self, writer: &mut RowWriter) -> Result<bool> {
        match &mut writer.destination.output {
            Output::File(file) if self.turnover.row_count > 0 => {
                file.save_checkpoint(self).map(|()| true)
            }
            _ => Ok(false),
        }
    }
}

/// Rows that an earlier run could not decrypt must be written again, so the reading keys count too.
fn compute_arguments_digest(options: &impl BorshSerialize, keys: &RemittanceKeys) -> Digest {
    hash_value("export", &(options, keys.list_reading_keys()))
}

struct Export<'a> {
    terminal: &'a Terminal,
    scope: PageScope,
    period: Period,
    with_remittances: bool,
    printer: Printer,
}

impl Export<'_> {
    async fn fetch_certificate(&self, arguments_digest: Digest) -> Result<ExportState> {
        let client = &self.terminal.client;
        let mut certification = std::pin::pin!(client.certify_statement(self.scope, self.period));
        let started_at = Instant::now();
        let certificate = loop {
            if let Ok(result) = tokio::time::timeout(CHECKPOINT_INTERVAL, &mut certification).await
            {
                break result?;
            }
            let duration_s = started_at.elapsed().as_secs();
            self.printer
                .print_note(&format!("Waiting for the replicas' summaries, for {duration_s} s."));
        };
        let (currency, turnover) = (client.read_certified_currency().await?, Turnover::default());
        Ok(ExportState { arguments_digest, certificate, currency, turnover, progress: None })
    }

    async fn fetch_missing_date(
        &self,
        writer: &mut StatementWriter,
        certificate: &StatementCertificate,
    ) -> Result<()> {
        if let (Period::Day(_), Some(date)) = (self.period, writer.find_missing_date()) {
            let (bank, height) = (self.scope.get_bank(), certificate.summary.closing_height);
            *date = match self.terminal.client.read_closed_date(bank, height).await {
                // A key for some accounts reads no feed, and so needs --date.
                Err(ClientError::Refused(Refusal::NotAuthorized)) => None,
                result => result?.map(Into::into),
            };
        }
        Ok(())
    }

    async fn write_file(&self, arguments: &ExportArguments) -> Result<Exit> {
        let Self { terminal, scope, period, with_remittances, printer } = *self;
        // An unusable --output fails before the replicas do any work.
        let mut writer = StatementWriter::new(arguments, printer)?;
        let account_map = arguments.account_map.as_ref().map(std::fs::read).transpose()?;
        let date = arguments.date.map(|date| date.to_string());
        let options =
            (terminal.cluster.get_id(), scope, period, with_remittances, date, account_map);
        let digest = compute_arguments_digest(&options, terminal.client.get_remittance_keys());
        let state = match &mut writer.output {
            Output::File(file) => {
                file.resume_writing(|own: &ExportState| own.arguments_digest == digest)?
            }
            Output::Standard(_) => None,
        };
        let (mut writer, mut state) = match state {
            Some(state) => {
                self.fetch_missing_date(&mut writer, &state.certificate).await?;
                state.certificate.verify_signatures(&terminal.cluster.get_committee())?;
                printer.print_note(&format!("Continuing after {}.", state.describe_progress()));
                (
                    writer.continue_rows(
                        &state.certificate,
                        state.currency.as_ref(),
                        state.turnover,
                    )?,
                    state,
                )
            }
            None => {
                let state = self.fetch_certificate(digest).await?;
                self.fetch_missing_date(&mut writer, &state.certificate).await?;
                (writer.write_opening(&state.certificate, state.currency.as_ref())?, state)
            }
        };
        let (certificate, progress) = (state.certificate.clone(), state.progress.clone());
        let mut saved_at = Instant::now();
        let append_rows = |postings: Vec<Posting>, progress| {
            writer.write_postings(&postings)?;
            (state.turnover, state.progress) = (writer.turnover, Some(progress));
            if saved_at.elapsed() >= CHECKPOINT_INTERVAL {
                state.save_checkpoint(&mut writer)?;
                printer.print_note(&format!("Exported {}.", state.describe_progress()));
                saved_at = Instant::now();
            }
            anyhow::Ok(())
        };
        let rows =
            terminal.client.resume_postings(&certificate, with_remittances, progress, append_rows);
        if let Err(error) = rows.await {
            if error.is::<ClientError>() && state.save_checkpoint(&mut writer)? {
                let progress = state.describe_progress();
                printer.print_note(&format!(
                    "An export of the same period continues after {progress}."
                ));
            }
            return Err(error);
        }
        writer.finish_statement(&super::describe_signatures(&certificate))
    }
}

pub async fn export_statement(
    terminal: &Terminal,
    (scope, period): (PageScope, Period),
    arguments: &ExportArguments,
    with_remittances: bool,
    printer: Printer,
) -> Result<Exit> {
    let export = Export { terminal, scope, period, with_remittances, printer };
    export.write_file(arguments).await.or_else(|error| {
        let error = error.downcast::<ClientError>()?;
        let advice = match error {
            ClientError::Refused(Refusal::TooOld) => {
                "Too few replicas hold every block since the start of the period. `wulan rebuild-statement` needs only one complete archive."
            }
            ClientError::Remittances(_) => "--without-receipts omits the remittances.",
            _ => "",
        };
        Ok(RequestResult::from_error(None, error).print_with_advice(advice, printer))
    })
}

#[cfg(test)]
mod tests {
    use wulan_client::Secret;

    use super::*;

    #[test]
    fn a_checkpoint_is_unusable_after_a_reading_key_is_added() {
        let secrets = [1, 2].map(|byte| Secret([byte; 32]));
        let compute_digest = |reading_key_count: usize, tag_key_count: usize| {
            let keys = RemittanceKeys::from_secrets(
                &secrets[..reading_key_count],
                &secrets[..tag_key_count],
            );
            compute_arguments_digest(&(), &keys)
        };
        assert_ne!(compute_digest(0, 0), compute_digest(1, 0));
        assert_ne!(compute_digest(1, 0), compute_digest(2, 0));
        assert_eq!(compute_digest(1, 0), compute_digest(1, 1));
    }
}
