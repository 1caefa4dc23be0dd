//! pacs.008: customer credit transfers.

use anyhow::{Context, Result, bail};
use csv::StringRecord;
use wulan_types::{AccountId, Currency};

use super::group_header::{AGENT_PATHS, ElementNames, Transaction, read_transactions};
use super::xml_reader::{MessageReader, Record};
use super::{AccountMap, MessageIdentity, fill_cells, parse_uetr};
use crate::{ListBuilder, Payment};

const NAMES: ElementNames = ElementNames {
    transaction: "CdtTrfTxInf",
    amount: "IntrBkSttlmAmt",
    total: "TtlIntrBkSttlmAmt",
};

fn resolve_account(
    record: &Record,
    account_map: &AccountMap,
    iban_path: &'static str,
    bic_path: &'static str,
) -> Result<AccountId> {
    let (iban, bic) = (record.find_text(iban_path)?, record.find_text(bic_path)?);
    let find_account =
        |text: Option<&str>| text.map_or(Ok(None), |text| account_map.find_account(text));
    match (find_account(iban).context(iban_path)?, find_account(bic).context(bic_path)?) {
        (Some(account), Some(agent)) if account.bank != agent.bank => {
            bail!("{iban_path} maps to {account}, but {bic_path} to bank {}", agent.bank)
        }
        (Some(account), _) | (None, Some(account)) => Ok(account),
        (None, None) => {
            let [iban, bic] = [iban, bic].map(|text| text.unwrap_or("absent"));
            bail!("the account map has neither {iban_path} ({iban}) nor {bic_path} ({bic})")
        }
    }
}

pub fn read_transfers(
    reader: MessageReader,
    currency: Currency,
    account_map: &AccountMap,
    builder: &mut ListBuilder,
) -> Result<MessageIdentity> {
    let mut cells = StringRecord::new();
    read_transactions(reader, &NAMES, currency, account_map, |transaction| {
        let Transaction { record, amount, agent_banks } = transaction;
        let reference = parse_uetr(record.require_text("PmtId/UETR")?)?;
        let from =
            resolve_account(record, account_map, "DbtrAcct/Id/IBAN", "DbtrAgt/FinInstnId/BICFI")?;
        let to =
            resolve_account(record, account_map, "CdtrAcct/Id/IBAN", "CdtrAgt/FinInstnId/BICFI")?;
        for ((path, bank), account) in AGENT_PATHS.iter().zip(agent_banks).zip([from, to]) {
            if let Some(bank) = bank.filter(|&bank| bank != account.bank) {
                bail!("{path} maps to bank {bank}, but the account is {account}");
            }
        }
        let lines: Vec<_> = (record.list_texts("RmtInf/Ustrd"))
            .chain(record.list_texts("RmtInf/Strd/CdtrRefInf/Ref"))
            .collect();
        let ids = [
            record.get_id("PmtId/InstrId")?,
            record.get_id("PmtId/EndToEndId")?,
            record.get_id("PmtId/TxId")?,
            "",
        ];
        fill_cells(&mut cells, (from, to, amount), ids);
        let payment = Payment { from, to, amount, remittance: lines.join("\n") };
        builder.add_row(record.line, payment, Some(reference), &cells)
    })
}
