//! The ids of a transaction: its reference in the ledger, and those that a status repeats.

#[cfg(test)]
mod vectors;

use anyhow::{Result, anyhow, ensure};
use wulan_types::{Reference, hash_value};

use super::fault::{MISSING_ELEMENT, WithCode};
use super::kind::MessageKind;
use super::record::Record;
use crate::list::normalize_text;

/// What senders write in place of an id.
const ABSENT_ID: &str = "NOTPROVIDED";

/// The instruction id, the end-to-end id, the transaction id and the UETR. An absent one is empty.
pub type TransactionIds<T = String> = [T; 4];

/// Returns whether `text` is a version 4 UUID in lower case, as the schemas require.
pub fn is_uetr(text: &str) -> bool {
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

pub(super) fn is_absent_id(id: &str) -> bool {
    id.is_empty() || id.eq_ignore_ascii_case(ABSENT_ID)
}

pub(super) fn find_id(record: &Record, path: &str) -> Result<Option<Reference>> {
    let id = Some(record.get_id(path)?).filter(|id| !is_absent_id(id));
    Ok(id.map(str::parse).transpose()?)
}

pub(super) fn find_uetr_or_id(
    record: &Record,
    uetr_path: &str,
    id_path: &str,
) -> Result<Option<Reference>> {
    match record.find_text(uetr_path)? {
        Some(text) => parse_uetr(text).map(Some),
        None => find_id(record, id_path),
    }
}

/// Returns the id of the original from which a reference derives. It must never change.
pub(super) fn find_original_reference(record: &Record) -> Result<Option<Reference>> {
    let has_position = record.find_text("OrgnlClrSysRef")?.is_some_and(|text| text.contains(':'));
    find_uetr_or_id(record, "OrgnlUETR", if has_position { "" } else { "OrgnlTxId" })
}

/// Returns the reference of a transfer, a return or a recall.
pub(super) fn parse_reference(
    kind: MessageKind,
    header: &Record,
    record: &Record,
) -> Result<Reference> {
    if kind.is_transfer() {
        let reference = find_uetr_or_id(record, "PmtId/UETR", "PmtId/TxId")?;
        return reference
            .ok_or_else(|| anyhow!("PmtId/UETR is missing, and so is PmtId/TxId"))
            .with_code(MISSING_ELEMENT);
    }
    if let Some(reference) = find_id(record, "RtrId")?.filter(|_| kind == MessageKind::Return) {
        return Ok(reference);
    }
    let original = find_original_reference(record)?;
    let position = record.get_id("OrgnlClrSysRef")?;
    let message_id = header.require_text(kind.get_layout().message_id)?;
    Ok(derive_reference(message_id, original.as_ref(), position))
}

pub(super) fn derive_reference(
    message_id: &str,
    original: Option<&Reference>,
    position: &str,
) -> Reference {
    let digest = hash_value("message-reference", &(message_id, original, position));
    format!("M{}", hex::encode(&digest.0[..15])).try_into().expect("it has 31 ASCII characters")
}

/// Returns the one spelling of all that a content tag takes for the same id.
pub(super) fn normalize_id(text: &str) -> String {
    Vec::from_iter(normalize_text(text).split_whitespace()).join(" ")
}

/// Lists the references under which a copy with the id `text` may have been paid, the normal one first.
pub(crate) fn list_id_spellings(text: &str) -> Vec<Reference> {
    let text = text.trim_ascii();
    // A line may have been wrapped inside a word.
    let unwrapped = normalize_id(&String::from_iter(text.lines().map(str::trim)));
    let mut references = Vec::new();
    for spelling in [&normalize_id(text), text, &unwrapped] {
        references.extend(spelling.try_into().ok().filter(|own| !references.contains(own)));
    }
    references
}

/// Returns the `TxId` or the `RtrId` that is the reference of a transaction, even of an invalid one.
fn find_own_id(kind: MessageKind, record: &Record) -> Option<&str> {
    let path = match kind {
        MessageKind::Return => "RtrId",
        _ if record.list_texts("PmtId/UETR").next().is_none() => "PmtId/TxId",
        _ => return None,
    };
    let id = record.list_texts(path).next()?.trim_ascii();
    (!is_absent_id(id)).then_some(id)
}

/// Returns whether a transaction, even an invalid one, is a return without `RtrId`.
pub(super) fn has_derived_reference(kind: MessageKind, record: &Record) -> bool {
    kind == MessageKind::Return && find_own_id(kind, record).is_none()
}

/// Fails unless `id` is in its normal spelling, under which a copy would pay again.
pub(crate) fn check_id_spelling(id: &str) -> Result<()> {
    // Most ids need no allocation.
    let is_normal = id.bytes().all(|byte| byte.is_ascii_graphic()) || id == normalize_id(id);
    ensure!(is_normal, "its id is {id:?}, expected single spaces and the Unicode form NFKC");
    Ok(())
}

/// Calls [`check_id_spelling`] if the reference of a transaction is its `TxId` or its `RtrId`.
pub(super) fn check_spelling(kind: MessageKind, record: &Record) -> Result<()> {
    find_own_id(kind, record).map_or(Ok(()), check_id_spelling)
}

/// Lists the references that a copy of an invalid transaction can have. An earlier release may have
/// accepted what [`parse_reference`] refuses.
pub(super) fn list_possible_references(
    kind: MessageKind,
    header: &Record,
    record: &Record,
) -> Vec<Reference> {
    let find_first = |path| record.list_texts(path).next().map(str::trim_ascii);
    // A relay may have wrapped a line inside a UETR or a position.
    let find_unwrapped =
        |path| find_first(path).map(|own| String::from_iter(own.split_whitespace()));
    if let Some(id) = find_own_id(kind, record) {
        let spellings = list_id_spellings(id);
        // Added spaces can make an id too long for any reference.
        return match spellings.is_empty() {
            true => list_id_spellings(&String::from_iter(id.split_whitespace())),
            false => spellings,
        };
    } else if kind.is_transfer() {
        return Vec::from_iter(
            find_unwrapped("PmtId/UETR").and_then(|text| parse_uetr(&text).ok()),
        );
    }
    let (position, message_id) =
        (find_unwrapped("OrgnlClrSysRef").unwrap_or_default(), header.get_id("MsgId"));
    let originals = match (find_unwrapped("OrgnlUETR"), find_first("OrgnlTxId")) {
        (Some(uetr), _) => vec![parse_uetr(&uetr).ok()],
        (None, Some(id)) if !position.contains(':') && !is_absent_id(id) => {
            Vec::from_iter(list_id_spellings(id).into_iter().map(Some))
        }
        (None, _) => vec![None],
    };
    let message_id = message_id.unwrap_or_default();
    Vec::from_iter(
        originals.iter().map(|own| derive_reference(message_id, own.as_ref(), &position)),
    )
}

/// Returns the ids of any transaction, and omits those that the schemas would not allow.
pub(super) fn read_ids(kind: MessageKind, record: &Record) -> TransactionIds {
    let [instruction, end_to_end, transaction, uetr] = match kind {
        _ if kind.is_transfer() => {
            ["PmtId/InstrId", "PmtId/EndToEndId", "PmtId/TxId", "PmtId/UETR"]
        }
        MessageKind::Return => ["", "OrgnlEndToEndId", "RtrId", "OrgnlUETR"],
        _ => ["OrgnlInstrId", "OrgnlEndToEndId", "OrgnlTxId", "OrgnlUETR"],
    };
    let get_id = |path| record.get_id(path).unwrap_or_default().to_owned();
    let uetr = record.find_text(uetr).ok().flatten().unwrap_or_default().to_ascii_lowercase();
    [
        get_id(instruction),
        get_id(end_to_end),
        get_id(transaction),
        Some(uetr).filter(|own| is_uetr(own)).unwrap_or_default(),
    ]
}
