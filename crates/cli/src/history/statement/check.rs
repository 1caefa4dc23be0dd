//! Adds up a statement's rows, and checks them against its certificate.

use anyhow::{Result, ensure};
use serde_json::json;
use wulan_types::{
    CertifiedCurrency, Committee, Currency, Genesis, PageScope, Period, Posting, PostingVerifier,
    StatementCertificate, StatementError, StatementSummary,
};

use crate::descriptions::describe_amount;
use crate::output::{Exit, Printer, format_time};

pub(super) fn describe_subject(summary: &StatementSummary) -> String {
    let scope = match summary.scope {
        PageScope::Account(account) => format!("account {account}"),
        PageScope::Bank(bank) => format!("bank {bank}"),
    };
    match summary.period {
        Period::Day(day) => format!("{scope} on business day {day}"),
        Period::Time { from, until } => {
            format!("{scope} from {} to before {}", format_time(from), format_time(until))
        }
    }
}

/// The sums over a statement's rows.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct Turnover {
    pub row_count: u64,
    pub debits: i128,
    pub credits: i128,
    /// Credits minus debits against other banks.
    pub net_position: i128,
    /// Of the transfers whose row omits the remittance.
    pub missing_remittance_count: u64,
}

impl Turnover {
    pub fn add_posting(&mut self, scope: PageScope, posting: &Posting) {
        let (debit, credit) = posting.get_debit_and_credit(scope);
        self.row_count += 1;
        self.debits += i128::from(debit);
        self.credits += i128::from(credit);
        if posting.from.and(posting.to).is_some() {
            self.net_position += posting.get_change(PageScope::Bank(scope.get_bank()));
            self.missing_remittance_count += u64::from(posting.remittance.is_none());
        }
    }

    pub fn print_report(
        &self,
        summary: &StatementSummary,
        currency: Option<Currency>,
        proof: &str,
        printer: Printer,
    ) -> Exit {
        let Self { debits, credits, net_position, missing_remittance_count, .. } = self;
        let StatementSummary { opening_balance, closing_balance, row_count, .. } = summary;
        let mut text = format!(
            "verified: statement of {}\n  opening   {} after block {}\n  credits   {}\n  debits    {}\n  closing   {} after block {}\n  net       {} against other banks\n  proof     {proof}\n  rows      {row_count}",
            describe_subject(summary),
            describe_amount(*opening_balance, currency),
            summary.opening_height,
            describe_amount(*credits, currency),
            describe_amount(*debits, currency),
            describe_amount(*closing_balance, currency),
            summary.closing_height,
            describe_amount(*net_position, currency),
        );
        if *missing_remittance_count > 0 {
            text += &format!(", of which {missing_remittance_count} omit their remittance");
        }
        let result = json!({
            "status": "verified",
            "summary": summary,
            "currency": currency,
            "credits": credits.to_string(),
            "debits": debits.to_string(),
            "net_position": net_position.to_string(),
            "missing_remittance_count": missing_remittance_count,
        });
        printer.print_result(&result, &text);
        Exit::Success
    }
}

/// What a statement file claims, and the checks of its rows.
pub(super) struct StatementCheck {
    pub certificate: StatementCertificate,
    pub currency: Option<CertifiedCurrency>,
    pub verifier: PostingVerifier,
    pub turnover: Turnover,
}

impl StatementCheck {
    pub fn new(genesis: &Genesis, certificate: StatementCertificate) -> Self {
        let committee = genesis.create_committee(std::sync::Arc::new(wulan_types::Ed25519));
        let verifier = PostingVerifier::new(&committee, &certificate.summary);
        Self { certificate, currency: None, verifier, turnover: Turnover::default() }
    }

    pub fn add_posting(&mut self, posting: &Posting) -> Result<()> {
        self.turnover.add_posting(self.certificate.summary.scope, posting);
        Ok(self.verifier.add_posting(posting)?)
    }

    pub fn verify_currency(&self, committee: &Committee) -> Result<()> {
        let is_valid =
            self.currency.as_ref().is_none_or(|currency| currency.verify_proof(committee));
        ensure!(is_valid, StatementError::InvalidCurrency);
        Ok(())
    }

    pub fn verify_signatures(&self, committee: &Committee) -> Result<()> {
        ensure!(
            !self.certificate.signatures.is_empty(),
            "the statement has no signatures; verify a rebuilt one with --home or --archive"
        );
        self.certificate
            .verify_signatures(committee)
            .map_err(|error| anyhow::anyhow!("{error}; `wulan members` fetches new keys"))
    }
}
