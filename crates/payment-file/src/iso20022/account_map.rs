//! Maps BICs and IBANs to accounts of the ledger: by a bank's own CSV, or else by the ledger's directory.

use std::collections::HashMap;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use wulan_types::{AccountId, AgentDirectory, AgentHistory, AgentId, BankId};

use crate::csv_input::parse_account;
use crate::csv_input::sheet::{Sheet, SheetRow, count_accounts, find_columns};

const COLUMNS: [&str; 2] = ["identifier", "account"];
const BIC_LENGTH: usize = 11;

/// Returns a BIC with its branch code, or an IBAN, in capitals and without white space.
pub(super) fn normalize_identifier(text: &str) -> Result<String> {
    let mut identifier = text.to_ascii_uppercase();
    identifier.retain(|symbol| !symbol.is_whitespace());
    let bytes = identifier.as_bytes();
    let has_country_at = |index: usize| {
        bytes.iter().all(u8::is_ascii_alphanumeric)
            && bytes[index..index + 2].iter().all(u8::is_ascii_uppercase)
    };
    match bytes.len() {
        8 if has_country_at(4) => identifier.push_str("XXX"),
        BIC_LENGTH if has_country_at(4) => {}
        15..=34 if has_country_at(0) && bytes[2..4].iter().all(u8::is_ascii_digit) => {
            let remainder =
                bytes[4..].iter().chain(&bytes[..4]).fold(0, |remainder, &byte| match byte {
                    b'0'..=b'9' => (remainder * 10 + u32::from(byte - b'0')) % 97,
                    _ => (remainder * 100 + u32::from(byte - b'A') + 10) % 97,
                });
            // 00, 01 and 99 have the remainders of 97, 98 and 02.
            ensure!(
                remainder == 1 && ("02"..="98").contains(&&identifier[2..4]),
                "IBAN {text:?} has wrong check digits"
            );
        }
        _ => bail!("{text:?} is neither a BIC nor an IBAN"),
    }
    Ok(identifier)
}

/// A BIC is no evidence, because any word of eight letters is one.
fn is_map_row(cells: &[&str]) -> bool {
    let is_iban =
        |cell: &&str| normalize_identifier(cell).is_ok_and(|text| text.len() > BIC_LENGTH);
    count_accounts(cells.iter().copied()) > 0 || cells.iter().any(is_iban)
}

/// Resolves BICs and IBANs to accounts, and back.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct AccountMap {
    accounts: HashMap<String, AccountId>,
    /// `None` for an account with several IBANs.
    ibans: HashMap<AccountId, Option<String>>,
    /// `None` for a bank with several BICs.
    bics: HashMap<BankId, Option<String>>,
    history: Arc<AgentHistory>,
}

impl AccountMap {
    /// Reads a CSV with the columns `identifier` and `account`.
    pub fn read_file(path: &Path) -> Result<Self> {
        Self::parse_file(path)
            .with_context(|| format!("cannot read the account map {}", path.display()))
    }

    fn parse_file(path: &Path) -> Result<Self> {
        let mut sheet = Sheet::read_header(File::open(path)?, &COLUMNS, is_map_row)?;
        let columns = COLUMNS.map(|name| find_columns(&sheet.header, name)).concat();
        let [identifier_column, account_column] = columns[..] else {
            bail!("the header repeats the column identifier or account");
        };
        let (mut map, mut row) = (Self::default(), SheetRow::default());
        while sheet.read_filled_row(&mut row)? {
            let result = sheet.check_cell_count(&row).and_then(|()| {
                // Two stray quotation marks would hide the rows between them.
                ensure!(!row.cells.as_slice().contains('\n'), "a quoted cell spans several lines");
                sheet.check_terminator(&row, row.is_last_cell_quoted)?;
                map.add_entry(&row.cells[identifier_column], row.cells[account_column].trim())
            });
            result.with_context(|| format!("line {}", row.line))?;
        }
        ensure!(!map.accounts.is_empty(), "no row follows the header");
        Ok(map)
    }

    fn add_entry(&mut self, identifier: &str, account: &str) -> Result<()> {
        let (identifier, account) =
            (normalize_identifier(identifier)?, parse_account("account", account)?);
        if let Some(earlier) = self.accounts.insert(identifier.clone(), account) {
            ensure!(earlier == account, "{identifier} maps to both {earlier} and {account}");
        } else if identifier.len() == BIC_LENGTH {
            self.bics.entry(account.bank).and_modify(|bic| *bic = None).or_insert(Some(identifier));
        } else {
            self.ibans.entry(account).and_modify(|iban| *iban = None).or_insert(Some(identifier));
        }
        Ok(())
    }

    /// Fails if `identifier` is not a valid BIC or IBAN.
    pub fn find_account(&self, identifier: &str) -> Result<Option<AccountId>> {
        match self.accounts.get(identifier) {
            Some(&account) => Ok(Some(account)),
            None => Ok(self.accounts.get(&normalize_identifier(identifier)?).copied()),
        }
    }

    pub fn with_directory(self, directory: Arc<AgentDirectory>) -> Self {
        self.with_history(AgentHistory { directory, changes: Vec::new() }.into())
    }

    pub fn with_history(self, history: Arc<AgentHistory>) -> Self {
        Self { history, ..self }
    }

    pub fn get_history(&self) -> &AgentHistory {
        &self.history
    }

    pub fn get_directory(&self) -> &AgentDirectory {
        &self.history.directory
    }

    /// `bic` is normalized. A branch that neither the map nor the directory lists has the account of
    /// its head office, for which the map prevails too.
    pub fn find_bic_account(&self, bic: &str) -> Option<AccountId> {
        let find_entry = |bic: &str| {
            let find_listed = || self.get_directory().entries.get(&AgentId::from_bic(bic).ok()?);
            self.accounts.get(bic).or_else(find_listed).copied()
        };
        find_entry(bic).or_else(|| find_entry(&format!("{}XXX", bic.get(..8)?)))
    }

    /// Returns the IBAN of `account`, if it has exactly one.
    pub fn find_iban(&self, account: AccountId) -> Option<&str> {
        self.ibans.get(&account)?.as_deref()
    }

    /// Returns the BIC of `bank`, if it has exactly one.
    pub fn find_bic(&self, bank: BankId) -> Option<&str> {
        self.bics.get(&bank)?.as_deref()
    }
}
