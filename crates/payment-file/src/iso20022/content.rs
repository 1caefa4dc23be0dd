//! What makes two transactions the same payment, and what a statement shows of one.

use std::borrow::Cow;

use wulan_types::{ContentRule, ContentTag, hash_bytes};

use super::account_map::normalize_identifier;
use super::kind::MessageKind;
use super::record::{Field, Record};
use crate::list::normalize_text;

/// A transaction that is sent again for a later time is still the same payment.
const TIME_ELEMENTS: [&str; 5] =
    ["IntrBkSttlmDt", "AccptncDtTm", "AddtlDtTm", "XpryDtTm", "SttlmTmIndctn"];
/// The group header states these for each transaction that lacks them.
const INHERITED_ELEMENTS: [&str; 3] = ["PmtTpInf", "InstgAgt", "InstdAgt"];
const REMITTANCE_ELEMENTS: [&str; 2] = ["RmtInf", "RltdRmtInf"];
const UNDERLYING_REMITTANCE_PREFIX: &str = "UndrlygCstmrCdtTrf/RmtInf/";
const CREDITOR_REFERENCE_PATH: &str = "RmtInf/Strd/CdtrRefInf/Ref";

/// Returns one spelling for all that mean the same value.
fn normalize_value<'a>(field: &Field<'a>, is_amount: bool) -> Cow<'a, str> {
    let text = field.text.trim_ascii();
    let name_start = field.path.bytes().rposition(|byte| byte == b'/').map_or(0, |index| index + 1);
    match &field.path[name_start..] {
        _ if is_amount => {
            let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
            [whole.trim_start_matches(['+', '0']), fraction.trim_end_matches('0')].join(".").into()
        }
        "UETR" | "OrgnlUETR" => text.to_ascii_lowercase().into(),
        "BICFI" | "AnyBIC" | "IBAN" => normalize_identifier(text).map_or(text.into(), Cow::from),
        _ => normalize_text(text),
    }
}

/// Hashes every value of `transaction` but its times. A system that relays a message may indent or
/// wrap its text, so white space does not count.
///
/// The ledger stores the hash. A change needs a new [`ContentRule`].
pub fn compute_content_tag(header: &Record, transaction: &Record) -> ContentTag {
    let own_fields = transaction.list_all_fields().filter(|field| {
        let name = field.get_top_name();
        !TIME_ELEMENTS.contains(&name) && !INHERITED_ELEMENTS.contains(&name)
    });
    let inherited_fields = INHERITED_ELEMENTS.into_iter().flat_map(|name| {
        let record = if transaction.has_path_prefix(name) { transaction } else { header };
        record.list_all_fields().filter(move |field| field.path.starts_with(name))
    });
    let (mut content, mut is_amount) = (String::with_capacity(1024), false);
    for field in own_fields.chain(inherited_fields) {
        content.extend([field.path, " "]);
        content.extend(normalize_value(&field, is_amount).split_whitespace());
        content.push('\n');
        is_amount = field.path.ends_with("/@Ccy");
    }
    let digest = hash_bytes("iso-transaction", content.as_bytes());
    ContentTag { rule: ContentRule::ISO_TRANSACTION, digest }
}

/// Returns the text that a statement shows of a decrypted message.
pub fn format_remittance(kind: MessageKind, transaction: &Record) -> String {
    format_fields(kind, transaction, true)
}

/// Returns the remittance on a ledger without encryption. Every member reads it, and an import compares
/// it with that of an earlier release, so it omits a cover payment's underlying transfer.
pub fn format_plaintext_remittance(kind: MessageKind, transaction: &Record) -> String {
    format_fields(kind, transaction, false)
}

/// Returns a line for each value of the remittance information. Unstructured text and creditor
/// references stand alone, and any other value follows its path.
fn format_fields(kind: MessageKind, transaction: &Record, includes_underlying: bool) -> String {
    if kind == MessageKind::Return {
        return Vec::from_iter(transaction.list_texts("RtrRsnInf/AddtlInf")).join("\n");
    }
    let fields = transaction.list_all_fields().filter(|field| {
        REMITTANCE_ELEMENTS.contains(&field.get_top_name())
            || (includes_underlying && field.path.starts_with(UNDERLYING_REMITTANCE_PREFIX))
    });
    let is_plain = |field: &Field| ["RmtInf/Ustrd", CREDITOR_REFERENCE_PATH].contains(&field.path);
    let fields =
        Vec::from_iter(fields.filter(|field| is_plain(field) || !field.text.trim().is_empty()));
    let (mut lines, has_labels) = (Vec::<Cow<str>>::new(), !fields.iter().all(is_plain));
    for field in &fields {
        // An empty line separates the documents, so that each amount stays with its invoice.
        if has_labels
            && field.shared_depth <= 1
            && field.path != "RmtInf/Ustrd"
            && !lines.is_empty()
        {
            lines.push("".into());
        }
        let label = field.path.trim_start_matches("RmtInf/");
        lines.push(match is_plain(field) {
            true => field.text.into(),
            false => format!("{label}: {}", field.text.trim().replace('\n', " ")).into(),
        });
    }
    lines.join("\n")
}

#[test]
fn a_statement_has_the_remittance_of_a_cover_payments_underlying_transfer() {
    let text = r#"<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08"><FICdtTrf><GrpHdr><MsgId>M</MsgId></GrpHdr>
<CdtTrfTxInf><UndrlygCstmrCdtTrf><Dbtr><Nm>Buyer</Nm></Dbtr><RmtInf><Ustrd>INV-4711</Ustrd></RmtInf></UndrlygCstmrCdtTrf></CdtTrfTxInf></FICdtTrf></Document>"#;
    let document = super::Document::parse_remittance(text).unwrap();
    assert_eq!(document.format_text(), "UndrlygCstmrCdtTrf/RmtInf/Ustrd: INV-4711");
}
