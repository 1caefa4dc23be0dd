//! ISO 20022: pays pacs.008 and pacs.004, and writes pacs.002 and camt.053.
//! See `journal/iso-20022.md`.

mod account_map;
mod content;
mod elements;
mod feed_scan;
mod group_header;
mod returns;
mod statement;
mod status_report;
mod terms;
mod transfers;
mod xml_reader;
mod xml_writer;

use std::io::{Read, Seek};

use anyhow::{Context, Result, bail, ensure};
use csv::StringRecord;
use wulan_types::{AccountId, Currency, Reference, TimeZone};

pub use self::account_map::AccountMap;
pub use self::returns::{ReturnMessage, resolve_returns};
pub use self::statement::{CamtWriter, format_statement};
pub(crate) use self::status_report::is_report_on;
pub use self::status_report::write_status_report;
use self::xml_reader::MessageReader;
pub(crate) use self::xml_reader::hash_input;
use crate::list::ListBuilder;
use crate::{ClusterLedger, ListOptions, PaymentList, RunError};

const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
/// The length of the schemas' `Max35Text`.
const MAX_ID_CHARACTERS: usize = 35;
/// The input columns of the results: the payment, then [`TransactionIds`].
const COLUMNS: [&str; 7] =
    ["from", "to", "amount", "instruction_id", "end_to_end_id", "transaction_id", "original_uetr"];
const PAYMENT_COLUMN_COUNT: usize = 3;

/// The ids that the status report repeats. An absent one is empty.
type TransactionIds<'a> = [&'a str; 4];

/// What reading a message needs to know of the ledger. One value serves any number of messages.
#[derive(Debug, Clone)]
pub struct MessageRules {
    pub currency: Currency,
    pub time_zone: TimeZone,
    pub bank_count: usize,
    /// See [`wulan_types::ReferenceRules::unrecorded_until`].
    pub unrecorded_until: Option<wulan_types::Micros>,
}

impl MessageRules {
    pub async fn read_ledger(
        ClusterLedger { client, cluster }: &ClusterLedger,
    ) -> Result<Self, RunError> {
        let (currency, rules) =
            tokio::try_join!(client.read_currency(), client.read_reference_rules())?;
        Ok(Self {
            currency: require_currency(currency)?,
            time_zone: rules.time_zone,
            unrecorded_until: rules.unrecorded_until,
            bank_count: cluster.count_banks(),
        })
    }

    fn create_builder(&self) -> ListBuilder {
        let options = ListOptions { bank_count: self.bank_count, ..ListOptions::default() };
        ListBuilder::new(options, COLUMNS[..].into(), b',')
    }
}

pub enum Message {
    /// A pacs.008.
    Transfers(PaymentList),
    /// A pacs.004, for [`resolve_returns`].
    Returns(ReturnMessage),
}

/// Checks a whole message, without access to the ledger.
pub fn parse_message(
    input: impl Read + Seek,
    rules: &MessageRules,
    account_map: &AccountMap,
) -> Result<Message> {
    let reader = MessageReader::new(input)?;
    match reader.definition.rsplit_once('.').map(|(name, version)| (name, version.as_bytes())) {
        Some(("pacs.008.001", [b'0', b'8' | b'9'] | [b'1'..=b'9', b'0'..=b'9'])) => {
            transfers::read_transfers(reader, rules, account_map).map(Message::Transfers)
        }
        Some(("pacs.004.001", [b'0'..=b'9', b'0'..=b'9'])) => {
            returns::parse_returns(reader, rules, account_map).map(Message::Returns)
        }
        _ => bail!(
            "it is a {:?}, expected pacs.008.001.08 or later, or pacs.004.001",
            reader.definition
        ),
    }
}

/// Reads a pacs.008 or a pacs.004. It sends no request.
pub async fn read_message(
    ledger: &ClusterLedger,
    input: impl Read + Seek,
    account_map: &AccountMap,
) -> Result<PaymentList, RunError> {
    match parse_message(input, &MessageRules::read_ledger(ledger).await?, account_map)? {
        Message::Transfers(list) => Ok(list),
        Message::Returns(message) => resolve_returns(ledger, message).await,
    }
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
