//! camt.053: a statement without its proof.

use std::io::Write;

use anyhow::{Result, bail};
use jiff::Timestamp;
use jiff::civil::Date;
use wulan_types::{
    AccountId, BankId, Currency, Micros, PageScope, Period, Posting, Reference, Statement,
    StatementSummary, hash_value,
};

use super::document::Document;
use super::xml_writer::{MessageWriter, format_id};
use super::{AccountMap, MAX_ID_CHARACTERS, is_uetr, require_currency};

/// The length of one `Ustrd`.
const MAX_LINE_CHARACTERS: usize = 140;

fn format_time(time: Micros) -> Result<String> {
    Ok(Timestamp::from_microsecond(time.try_into()?)?.to_string())
}

/// Formats a verified `statement` as camt.053. [`CamtWriter::new`] describes `date`.
pub fn format_statement(
    statement: &Statement,
    account_map: AccountMap,
    date: Option<Date>,
) -> Result<String> {
    let (mut output, summary) = (Vec::new(), &statement.certificate.summary);
    let currency = statement.currency.as_ref().map(|currency| currency.value);
    let mut writer = CamtWriter::new(&mut output, summary, currency, account_map, date)?;
    statement.rows.iter().try_for_each(|posting| writer.write_posting(posting))?;
    writer.write_closing()?;
    Ok(String::from_utf8(output)?)
}

/// Streams a camt.053.001.08.
pub struct CamtWriter<W> {
    writer: MessageWriter<W>,
    scope: PageScope,
    currency: Currency,
    account_map: AccountMap,
    date: Option<Date>,
}

impl<W: Write> CamtWriter<W> {
    /// Writes the header and the balances. A business day needs its calendar `date`, because the
    /// ledger only numbers its days.
    pub fn new(
        output: W,
        summary: &StatementSummary,
        currency: Option<Currency>,
        account_map: AccountMap,
        date: Option<Date>,
    ) -> Result<Self> {
        let (currency, digest) = (require_currency(currency)?, hash_value("statement-id", summary));
        let mut writer = MessageWriter::new(output, "camt.053.001.08", "BkToCstmrStmt", digest)?;
        writer.open_path("Stmt")?;
        writer.write_text("Id", &format_id(digest))?;
        let (date_path, start, end) = match (summary.period, date) {
            (Period::Day(day), Some(date)) => {
                writer.write_text("ElctrncSeqNb", &day.to_string())?;
                ("Dt/Dt", date.to_string(), date.to_string())
            }
            (Period::Time { from, until }, None) => {
                let (start, end) = (format_time(from)?, format_time(until)?);
                writer.open_path("FrToDt")?;
                writer.write_text("FrDtTm", &start)?;
                writer.write_text("ToDtTm", &end)?;
                writer.close_path()?;
                ("Dt/DtTm", start, end)
            }
            (Period::Day(day), None) => {
                bail!("camt.053 needs the calendar date of business day {day}; pass --date")
            }
            (_, Some(date)) => bail!("date is {date}, but only a business day takes a date"),
        };
        let mut statement = Self { writer, scope: summary.scope, currency, account_map, date };
        statement.write_scope()?;
        let writer = &mut statement.writer;
        for (code, balance, time) in
            [("OPBD", summary.opening_balance, start), ("CLBD", summary.closing_balance, end)]
        {
            writer.open_path("Bal")?;
            writer.write_text("Tp/CdOrPrtry/Cd", code)?;
            writer.write_amount(balance, currency)?;
            writer.write_text("CdtDbtInd", "CRDT")?;
            writer.write_text(date_path, &time)?;
            writer.close_line()?;
        }
        Ok(statement)
    }

    fn write_scope(&mut self) -> Result<()> {
        self.writer.open_path("Acct")?;
        match self.scope {
            PageScope::Account(account) => self.write_account("Id", account)?,
            PageScope::Bank(bank) => self.writer.write_text("Id/Othr/Id", &bank.to_string())?,
        }
        self.writer.write_text("Ccy", self.currency.get_code())?;
        self.write_bic("Svcr/FinInstnId/BICFI", self.scope.get_bank())?;
        self.writer.close_line()
    }

    fn write_account(&mut self, path: &'static str, account: AccountId) -> Result<()> {
        self.writer.open_path(path)?;
        match self.account_map.find_iban(account) {
            Some(iban) => self.writer.write_text("IBAN", iban)?,
            None => self.writer.write_text("Othr/Id", &account.to_string())?,
        }
        self.writer.close_path()
    }

    fn write_bic(&mut self, path: &'static str, bank: BankId) -> Result<()> {
        self.writer.write_text(path, self.account_map.find_bic(bank).unwrap_or_default())
    }

    /// A transfer inside the statement's bank gives two entries.
    pub fn write_posting(&mut self, posting: &Posting) -> Result<()> {
        let (debit, credit) = posting.get_debit_and_credit(self.scope);
        for (amount, is_debit) in [(debit, true), (credit, false)] {
            if amount > 0 {
                self.write_entry(posting, is_debit)?;
            }
        }
        Ok(())
    }

    fn write_entry(&mut self, posting: &Posting, is_debit: bool) -> Result<()> {
        let (writer, time) = (&mut self.writer, format_time(posting.ledger_time)?);
        writer.open_path("Ntry")?;
        writer.write_amount(posting.amount, self.currency)?;
        writer.write_text("CdtDbtInd", if is_debit { "DBIT" } else { "CRDT" })?;
        writer.write_text("Sts/Cd", "BOOK")?;
        writer.write_text("BookgDt/DtTm", &time)?;
        match self.date {
            Some(date) => writer.write_text("ValDt/Dt", &date.to_string())?,
            None => writer.write_text("ValDt/DtTm", &time)?,
        }
        writer.write_text("AcctSvcrRef", &posting.position.to_string())?;
        match (posting.from, posting.to) {
            (None, _) => writer.write_text("BkTxCd/Prtry/Cd", "ISSUE")?,
            (_, None) => writer.write_text("BkTxCd/Prtry/Cd", "WITHDRAWAL")?,
            _ => {
                // A return has the family of its original: an issued or a received credit transfer.
                let is_return = posting.return_link.is_some();
                writer.open_path("BkTxCd/Domn")?;
                writer.write_text("Cd", "PMNT")?;
                writer.open_path("Fmly")?;
                writer.write_text("Cd", if is_debit == is_return { "RCDT" } else { "ICDT" })?;
                writer.write_text("SubFmlyCd", if is_return { "RRTN" } else { "DMCT" })?;
                writer.close_path()?;
                writer.close_path()?;
            }
        }
        self.write_details(posting)?;
        self.writer.close_line()
    }

    fn write_details(&mut self, posting: &Posting) -> Result<()> {
        let reference = posting.reference.as_ref().map_or("", Reference::as_str);
        let original_reference = (posting.return_link.as_ref())
            .map(|link| link.original_reference.as_ref().map_or("", Reference::as_str));
        let uetr = Some(original_reference.unwrap_or(reference)).filter(|text| is_uetr(text));
        let fits_id = reference.chars().count() <= MAX_ID_CHARACTERS;
        self.writer.open_path("NtryDtls/TxDtls")?;
        let text = posting.remittance.as_ref().and_then(|remittance| remittance.get_text());
        let document = text.and_then(|text| Document::parse_remittance(text).ok());
        self.writer.open_path("Refs")?;
        self.writer
            .write_text("EndToEndId", document.as_ref().map_or("", Document::get_end_to_end_id))?;
        self.writer.write_text("UETR", uetr.unwrap_or_default())?;
        self.writer.write_text("TxId", if fits_id { reference } else { "" })?;
        self.writer.write_text("ClrSysRef", &posting.position.to_string())?;
        self.writer.close_path()?;
        if let Some((from, to)) = posting.from.zip(posting.to) {
            self.write_parties(from, to)?;
        }
        if let Some(remittance) = &posting.remittance {
            match document.as_ref().map(Document::format_text).as_deref().or(text) {
                Some(text) => self.write_remittance(text)?,
                None if remittance.is_encrypted() => {}
                None => self.write_remittance(&format!("hex:{}", hex::encode(&remittance.0)))?,
            }
        }
        if let Some(link) = &posting.return_link {
            self.writer.open_path("RtrInf")?;
            self.writer.write_text("Rsn/Cd", link.reason.as_str())?;
            self.writer.write_text("AddtlInf", &link.original_position.to_string())?;
            self.writer.write_text("AddtlInf", original_reference.unwrap_or_default())?;
            self.writer.close_path()?;
        }
        if !fits_id && uetr != Some(reference) {
            self.writer.write_text("AddtlTxInf", reference)?;
        }
        self.writer.close_path()?;
        let is_unreadable = posting.remittance.as_ref().is_some_and(|own| own.is_encrypted());
        self.writer.write_text("AddtlNtryInf", if is_unreadable { "unreadable" } else { "" })
    }

    fn write_parties(&mut self, from: AccountId, to: AccountId) -> Result<()> {
        self.writer.open_path("RltdPties")?;
        self.write_account("DbtrAcct/Id", from)?;
        self.write_account("CdtrAcct/Id", to)?;
        self.writer.close_path()?;
        if [from, to].iter().any(|account| self.account_map.find_bic(account.bank).is_some()) {
            self.writer.open_path("RltdAgts")?;
            self.write_bic("DbtrAgt/FinInstnId/BICFI", from.bank)?;
            self.write_bic("CdtrAgt/FinInstnId/BICFI", to.bank)?;
            self.writer.close_path()?;
        }
        Ok(())
    }

    fn write_remittance(&mut self, text: &str) -> Result<()> {
        if text.is_empty() {
            return Ok(());
        }
        self.writer.open_path("RmtInf")?;
        for line in text.split(['\r', '\n']) {
            for chunk in Vec::from_iter(line.chars()).chunks(MAX_LINE_CHARACTERS) {
                self.writer.write_text("Ustrd", &String::from_iter(chunk))?;
            }
        }
        self.writer.close_path()
    }

    pub fn get_output_mut(&mut self) -> &mut W {
        self.writer.get_output_mut()
    }

    pub fn write_closing(&mut self) -> Result<()> {
        self.writer.finish_message()
    }
}
