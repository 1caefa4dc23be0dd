//! The rows of a feed that move no money.

use wulan_types::{Remittance, StatementRow};

use crate::format_code;

/// The kind, the position, the ledger time, the request id, the entry as JSON, the remittance, and
/// whether that is unreadable.
pub type RawEvent = (String, (u64, u32), u64, String, String, Option<Vec<u8>>, bool, bool);

pub fn convert_event(
    row: &StatementRow,
    mut remittance: Option<Remittance>,
    has_invalid_envelope: bool,
) -> RawEvent {
    let StatementRow { position, ledger_time, entry } = row;
    let is_unreadable = remittance.take_if(|own| own.is_encrypted()).is_some();
    (
        format_code(entry.classify_row()),
        (position.height, position.index),
        *ledger_time,
        entry.id.to_string(),
        serde_json::to_string(entry).expect("an entry has only string keys"),
        remittance.map(|own| own.0),
        is_unreadable,
        has_invalid_envelope,
    )
}
