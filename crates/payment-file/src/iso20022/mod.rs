//! ISO 20022: reads the messages of files and of a gateway, and writes pacs.002 and camt.053.
//! See `journal/iso-20022.md`.

mod account_map;
mod agents;
mod content;
mod delivery;
mod derivation;
mod document;
mod elements;
pub mod fault;
mod feed_scan;
mod followups;
mod group_header;
mod kind;
mod named_elements;
mod origin;
mod original;
mod original_groups;
mod portable;
mod predecessors;
mod record;
mod references;
mod returns;
mod statement;
mod status_report;
mod terms;
mod transfers;
mod unrecorded;
mod xml_reader;
mod xml_writer;

use std::io::{Read, Seek};

use anyhow::{Context, Result, bail};
use csv::StringRecord;
use wulan_types::{Currency, MAX_BANK_COUNT, TimeZone};

use self::references::TransactionIds;
use self::xml_reader::MessageReader;
use crate::list::ListBuilder;
use crate::{ClusterLedger, ListOptions, Payment, PaymentList, RunError};

pub use self::account_map::AccountMap;
pub use self::delivery::{
    Delivery, DeliveryHeader, DeliveryReader, Instruction, InvalidTransaction,
    MAX_DELIVERY_TRANSACTIONS,
};
pub use self::derivation::{DerivationInput, DerivedReturn};
pub use self::document::Document;
pub use self::followups::{Followup, RecallMessage};
pub use self::kind::MessageKind;
pub use self::origin::Origin;
pub use self::original::{Original, describe_mismatch, lacks_transaction_id};
pub use self::record::Attributes;
pub use self::references::is_uetr;
pub(crate) use self::references::{check_id_spelling, list_id_spellings};
pub use self::returns::{MAX_STALENESS, ReturnInstruction, ReturnMessage, resolve_returns};
pub use self::statement::{CamtWriter, format_statement};
pub(crate) use self::status_report::is_report_on;
pub use self::status_report::{
    StatusCode, TransactionStatus, format_message_reject, write_status_report,
};
pub(crate) use self::xml_reader::hash_input;
pub use self::xml_writer::append_escaped;

pub const NAMESPACE_PREFIX: &str = "urn:iso:std:iso:20022:tech:xsd:";
/// The length of the schemas' `Max35Text`.
const MAX_ID_CHARACTERS: usize = 35;
/// The input columns of the results: the payment, then [`TransactionIds`].
const COLUMNS: [&str; 7] =
    ["from", "to", "amount", "instruction_id", "end_to_end_id", "transaction_id", "original_uetr"];
const PAYMENT_COLUMN_COUNT: usize = 3;

/// What reading a message needs to know of the ledger. One value serves any number of messages.
#[derive(Debug, Clone)]
pub struct MessageRules {
    pub currency: Currency,
    pub time_zone: TimeZone,
    /// Without encryption every member could read a whole transaction, so only its remittance is sent.
    pub is_encrypted: bool,
    /// See [`wulan_types::ReferenceRules::unrecorded_until`].
    pub unrecorded_until: Option<wulan_types::Micros>,
}

impl MessageRules {
    pub async fn read_ledger(
        ClusterLedger { client, .. }: &ClusterLedger,
    ) -> Result<Self, RunError> {
        let (currency, rules, keys) = tokio::try_join!(
            client.read_currency(),
            client.read_reference_rules(),
            client.read_key_directory()
        )?;
        Ok(Self {
            currency: require_currency(currency)?,
            time_zone: rules.time_zone,
            is_encrypted: keys.is_required(),
            unrecorded_until: rules.unrecorded_until,
        })
    }

    fn create_builder(&self) -> ListBuilder {
        let options = ListOptions { bank_count: MAX_BANK_COUNT, ..ListOptions::default() };
        ListBuilder::new(options, COLUMNS[..].into(), b',')
    }
}

pub enum Message {
    /// A pacs.008 or a pacs.009.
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
    match reader.get_kind()? {
        kind if kind.is_transfer() => {
            transfers::read_transfers(reader, rules, account_map).map(Message::Transfers)
        }
        MessageKind::Return => {
            returns::parse_returns(reader, rules, account_map).map(Message::Returns)
        }
        _ => bail!(
            "it is a {:?}, which only a gateway takes; a file is a pacs.008, a pacs.009 or a pacs.004",
            reader.definition
        ),
    }
}

/// Reads a pacs.008, a pacs.009 or a pacs.004, with the ledger's directory for the agents that
/// `account_map` lacks. It sends no request.
pub async fn read_message(
    ledger: &ClusterLedger,
    input: impl Read + Seek,
    account_map: &AccountMap,
) -> Result<PaymentList, RunError> {
    let read_history = async { Ok(ledger.client.read_agent_history().await?) };
    let (rules, history) = tokio::try_join!(MessageRules::read_ledger(ledger), read_history)?;
    match parse_message(input, &rules, &account_map.clone().with_history(history))? {
        Message::Transfers(list) => Ok(list),
        Message::Returns(message) => resolve_returns(ledger, message).await,
    }
}

fn require_currency(currency: Option<Currency>) -> Result<Currency> {
    currency.context("ISO 20022 needs the ledger's currency, which is not set; see `wulan admin propose currency`")
}

fn fill_cells(
    cells: &mut StringRecord,
    Payment { from, to, amount, .. }: &Payment,
    ids: TransactionIds<&str>,
) {
    cells.clear();
    cells.extend([from.to_string(), to.to_string(), amount.to_string()]);
    cells.extend(ids);
}
