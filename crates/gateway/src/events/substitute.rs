//! The message of a payment that came without one, such as a transfer from the command line.

use std::borrow::Cow;
use std::fmt::Write;

use wulan_payment_file::iso20022::{NAMESPACE_PREFIX, append_escaped, is_uetr};
use wulan_types::{
    AccountId, AgentId, Recall, RecallKind, Reference, ReferencedTransfer, Remittance, StatementRow,
};

use super::time::convert_time;
use crate::terminal::Settings;

const MAX_ID_CHARACTERS: usize = 35;

fn escape_text(text: &str) -> String {
    let mut escaped = String::new();
    append_escaped(&mut escaped, text);
    escaped
}

/// Returns as many elements `name` as `text` needs.
fn format_lines(name: &str, text: &str, max_characters: usize) -> String {
    let characters = Vec::from_iter(text.chars());
    let format_line =
        |line| format!("<{name}>{}</{name}>", escape_text(&String::from_iter::<&[char]>(line)));
    characters.chunks(max_characters).map(format_line).collect()
}

fn format_agent(name: &str, account: AccountId, settings: &Settings) -> String {
    let identifier = match settings.agents.get(&account) {
        Some(AgentId::Bic(bic)) => format!("<BICFI>{}</BICFI>", bic.as_str()),
        Some(AgentId::ClearingMember { system, member }) => {
            let system = system.as_deref().map_or(String::new(), |own| {
                let name = if own.len() <= 5 { "Cd" } else { "Prtry" };
                format!("<ClrSysId><{name}>{}</{name}></ClrSysId>", escape_text(own))
            });
            format!("<ClrSysMmbId>{system}<MmbId>{}</MmbId></ClrSysMmbId>", escape_text(member))
        }
        None => format!("<Othr><Id>{}</Id></Othr>", account.bank),
    };
    format!("<{name}><FinInstnId>{identifier}</FinInstnId></{name}>")
}

/// Returns the element that can hold `reference`, if one can.
fn format_reference(reference: Option<&Reference>, id_name: &str, uetr_name: &str) -> String {
    match reference.map_or("", Reference::as_str) {
        text if is_uetr(text) && !uetr_name.is_empty() => {
            format!("<{uetr_name}>{text}</{uetr_name}>")
        }
        text if text.chars().count() <= MAX_ID_CHARACTERS => {
            format_lines(id_name, text, MAX_ID_CHARACTERS)
        }
        _ => String::new(),
    }
}

/// Appends a camt.056 or a camt.029. The ledger knows no original, so only `text` can name it.
fn append_recall(
    output: &mut String,
    row: &StatementRow,
    recall: &Recall,
    text: &str,
    settings: &Settings,
) {
    let (ReferencedTransfer { from, to, amount, reference, .. }, currency) =
        (&recall.details, settings.rules.currency);
    let assignment = format!(
        "<Assgnmt><Id>{}</Id><Assgnr>{}</Assgnr><Assgne>{}</Assgne><CreDtTm>{:.6}</CreDtTm></Assgnmt>",
        row.position,
        format_agent("Agt", *from, settings),
        format_agent("Agt", *to, settings),
        convert_time(row.ledger_time)
    );
    let amount = match amount {
        0 => String::new(),
        _ => format!(
            "<OrgnlIntrBkSttlmAmt Ccy=\"{}\">{}</OrgnlIntrBkSttlmAmt>",
            currency.get_code(),
            currency.format_amount(*amount)
        ),
    };
    let reason = format!("<Rsn><Cd>NARR</Cd></Rsn>{}", format_lines("AddtlInf", text, 105));
    _ = match recall.kind {
        RecallKind::Request => write!(
            output,
            "<Document xmlns=\"{NAMESPACE_PREFIX}camt.056.001.08\"><FIToFIPmtCxlReq>{assignment}<Undrlyg><TxInf>{}{amount}\
            <CxlRsnInf>{reason}</CxlRsnInf></TxInf></Undrlyg></FIToFIPmtCxlReq></Document>",
            format_reference(Some(reference), "CxlId", ""),
        ),
        RecallKind::Answer => write!(
            output,
            "<Document xmlns=\"{NAMESPACE_PREFIX}camt.029.001.09\"><RsltnOfInvstgtn>{assignment}<Sts><Conf>RJCR</Conf></Sts><CxlDtls><TxInfAndSts>{}\
            <CxlStsRsnInf>{reason}</CxlStsRsnInf>{amount}</TxInfAndSts></CxlDtls></RsltnOfInvstgtn></Document>",
            format_reference(Some(reference), "CxlStsId", ""),
        ),
    };
}

/// Appends a pacs.008, a pacs.004, a camt.056 or a camt.029 with the ledger's values.
pub(super) fn append_substitute(
    output: &mut String,
    row: &StatementRow,
    remittance: Option<&Remittance>,
    settings: &Settings,
) {
    let (StatementRow { position, ledger_time, entry }, currency) = (row, settings.rules.currency);
    let operation = &entry.operation;
    let Some((from, to, amount)) = operation.get_endpoints() else {
        return;
    };
    let text = remittance.map_or(Cow::from(""), |own| {
        own.get_text().map_or_else(|| format!("hex:{}", hex::encode(&own.0)).into(), Cow::from)
    });
    if let Some(recall) = operation.get_recall() {
        return append_recall(output, row, recall, &text, settings);
    }
    let header = format!(
        "<GrpHdr><MsgId>{position}</MsgId><CreDtTm>{:.6}</CreDtTm><NbOfTxs>1</NbOfTxs><SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>",
        convert_time(*ledger_time)
    );
    let amount = format!("Ccy=\"{}\">{}", currency.get_code(), currency.format_amount(amount));
    if let Some(credit_return) = operation.get_return() {
        _ = write!(
            output,
            "<Document xmlns=\"{NAMESPACE_PREFIX}pacs.004.001.09\"><PmtRtr>{header}<TxInf>{}{}<OrgnlClrSysRef>{}</OrgnlClrSysRef>\
            <RtrdIntrBkSttlmAmt {amount}</RtrdIntrBkSttlmAmt>{}{}<RtrRsnInf><Rsn><Cd>{}</Cd></Rsn>{}</RtrRsnInf></TxInf></PmtRtr></Document>",
            format_reference(operation.get_reference(), "RtrId", ""),
            format_reference(
                credit_return.original.entry.operation.get_reference(),
                "OrgnlTxId",
                "OrgnlUETR"
            ),
            credit_return.get_original_position(),
            format_agent("InstgAgt", from, settings),
            format_agent("InstdAgt", to, settings),
            credit_return.reason,
            format_lines("AddtlInf", &text, 105),
        );
        return;
    }
    let details = if text.is_empty() {
        String::new()
    } else {
        format!("<RmtInf>{}</RmtInf>", format_lines("Ustrd", &text, 140))
    };
    _ = write!(
        output,
        "<Document xmlns=\"{NAMESPACE_PREFIX}pacs.008.001.08\"><FIToFICstmrCdtTrf>{header}<CdtTrfTxInf><PmtId><EndToEndId>NOTPROVIDED</EndToEndId>{}</PmtId>\
        <IntrBkSttlmAmt {amount}</IntrBkSttlmAmt><ChrgBr>SLEV</ChrgBr><Dbtr/><DbtrAcct><Id><Othr><Id>{from}</Id></Othr></Id></DbtrAcct>{}{}\
        <Cdtr/><CdtrAcct><Id><Othr><Id>{to}</Id></Othr></Id></CdtrAcct>{details}</CdtTrfTxInf></FIToFICstmrCdtTrf></Document>",
        format_reference(operation.get_reference(), "TxId", "UETR"),
        format_agent("DbtrAgt", from, settings),
        format_agent("CdtrAgt", to, settings),
    );
}
