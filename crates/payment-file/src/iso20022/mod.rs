//! ISO 20022: pays pacs.008 and pacs.004, and writes pacs.002 and camt.053.
//! See `journal/iso-20022.md`.

mod account_map;
mod feed_scan;
mod group_header;
mod returns;
mod statement;
mod status_report;
mod transfers;
mod xml_reader;
mod xml_writer;

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use csv::StringRecord;
use wulan_types::{AccountId, Currency, Digest, Micros, Reference};

pub use self::account_map::AccountMap;
pub use self::statement::{CamtWriter, format_statement};
pub use self::status_report::archive_stale_report;
pub(crate) use self::status_report::{
    archive_report_of_replaced_input, remove_earlier_report, write_status_report,
};
use self::xml_reader::MessageReader;
use crate::plan::FilePaths;
use crate::{ClusterLedger, ListBuilder, ListOptions, PaymentList, RunError};

const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
/// The length of the schemas' `Max35Text`.
const MAX_ID_CHARACTERS: usize = 35;
/// The input columns of the results: the payment, then [`TransactionIds`].
const COLUMNS: [&str; 7] =
    ["from", "to", "amount", "instruction_id", "end_to_end_id", "transaction_id", "original_uetr"];
const PAYMENT_COLUMNS: [usize; 3] = [0, 1, 2];

/// The ids that the status report repeats. An absent one is empty.
type TransactionIds<'a> = [&'a str; 4];

/// How a status report names the message that it answers.
#[derive(Debug, Default)]
pub(crate) struct MessageIdentity {
    id: String,
    /// Such as `pacs.008.001.08`.
    definition: String,
    /// The hash of the file.
    pub digest: Digest,
    /// `CreDtTm`, which a second delivery keeps, unlike the file's modification time.
    pub created_at: Option<Micros>,
}

/// Reads the pacs.008 or pacs.004 at `path`. It sends no request. A [`crate::Run`] of the list also
/// writes a pacs.002.
pub async fn read_message(
    ledger: &ClusterLedger,
    path: &Path,
    account_map: &AccountMap,
) -> Result<PaymentList, RunError> {
    let file = File::open(FilePaths::new(path)?.input).context("cannot open it")?;
    let reader = MessageReader::new(file)?;
    let currency = require_currency(ledger.client.read_currency().await?)?;
    let bank_count = ledger.cluster.get_genesis().members.len();
    let options = ListOptions { bank_count, ..ListOptions::default() };
    let mut builder = ListBuilder::new(&options, &COLUMNS[..].into(), &PAYMENT_COLUMNS, b',');
    let definition =
        reader.definition.rsplit_once('.').map(|(name, version)| (name, version.as_bytes()));
    let identity = match definition {
        Some(("pacs.008.001", [b'0', b'8' | b'9'] | [b'1'..=b'9', b'0'..=b'9'])) => {
            transfers::read_transfers(reader, currency, account_map, &mut builder)?
        }
        Some(("pacs.004.001", [b'0'..=b'9', b'0'..=b'9'])) => {
            returns::read_returns(reader, currency, account_map, ledger, &mut builder).await?
        }
        _ => Err(anyhow!(
            "it is a {:?}, expected pacs.008.001.08 or later, or pacs.004.001",
            reader.definition
        ))?,
    };
    let mut list = builder.build_list()?;
    list.message = Some(identity);
    list.rows.iter_mut().for_each(|row| row.has_status_report = true);
    Ok(list)
}

fn require_currency(currency: Option<Currency>) -> Result<Currency> {
    currency.context("ISO 20022 needs the ledger's currency, which is not set; see `wulan admin propose currency`")
}

fn fill_cells(
    cells: &mut StringRecord,
    (from, to, amount): (AccountId, AccountId, u64),
    ids: TransactionIds,
) {
    cells.clear();
    cells.extend([from.to_string(), to.to_string(), amount.to_string()]);
    cells.extend(ids);
}

/// Returns whether `text` is a version 4 UUID in lower case, as the schemas require.
fn is_uetr(text: &str) -> bool {
    text.len() == 36
        && text.bytes().enumerate().all(|(index, byte)| match index {
            8 | 13 | 18 | 23 => byte == b'-',
            14 => byte == b'4',
            19 => matches!(byte, b'8' | b'9' | b'a' | b'b'),
            _ => matches!(byte, b'0'..=b'9' | b'a'..=b'f'),
        })
}

/// Converts to lower case, because the ledger would pay another spelling again.
fn parse_uetr(text: &str) -> Result<Reference> {
    let uetr = text.to_ascii_lowercase();
    ensure!(is_uetr(&uetr), "UETR {text:?} is not a version 4 UUID");
    Ok(uetr.try_into()?)
}
