//! A lane's owner signs forms of one batch that differ.

use wulan_types::{Batch, BatchHeader, Tip, encode};

use super::attacker::Attacker;

/// Signs a header that commits to the full form of `batch`, and to a compact form with one more,
/// forged request. Returns that compact form; the full one no longer decodes.
pub(super) fn forge_compact_form(attacker: &mut Attacker, batch: &Batch) -> Option<Batch> {
    let header = &batch.header.value;
    let parent = Tip { position: header.position.saturating_sub(1), digest: header.parent };
    header.get_code()?;
    let requests =
        batch.list_signed_requests().chain([attacker.create_request(0, false)]).collect();
    let (keyring, controls) = (&attacker.keyring, batch.controls.clone());
    let forged = Batch::sign_coded(keyring, parent, header.timestamp, controls, requests);
    let partial = forged.header.value.partial;
    let mut bytes = encode(&keyring.sign_value(BatchHeader { partial, ..header.clone() }));
    bytes.extend_from_slice(forged.create_compact_form()?.get_bytes().get(bytes.len()..)?);
    Batch::decode(bytes.into()).ok()
}
