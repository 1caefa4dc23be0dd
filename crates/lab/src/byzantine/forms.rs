//! Attacks of a lane's owner on partial replication.

use std::sync::Arc;

use wulan_replica::{Action, PeerMessage};
use wulan_types::{Batch, BatchHeader, Recipients, Tip, encode};

use super::attacker::Attacker;

/// The batches that share one choice of recipients.
const PERIOD_BATCH_COUNT: u64 = 8;

/// In two periods of three, gives the full form of an own batch only to the colluders and to one
/// correct replica, which need not be a holder.
pub(super) fn withhold_full_form(attacker: &Attacker, action: Action, output: &mut Vec<Action>) {
    let Action::Send { to, message: PeerMessage::Batch(batch) } = &action else {
        return output.push(action);
    };
    let period = batch.id.position / PERIOD_BATCH_COUNT;
    let is_attacked = batch.id.lane == attacker.keyring.own_id
        && batch.is_full()
        && !batch.is_coded()
        && !period.is_multiple_of(3);
    let Some(compact) = is_attacked.then(|| batch.create_compact_form()).flatten() else {
        return output.push(action);
    };
    output.push(Action::Send { to: to.clone(), message: PeerMessage::Batch(Arc::new(compact)) });
    let mut recipients = attacker.choose_correct(period, |_| 1);
    recipients.extend(&attacker.faults.colluders);
    let to = Recipients::Many(recipients);
    output.push(Action::Send { to, message: PeerMessage::Batch(batch.clone()) });
}

/// Signs a header that commits to the full form of `batch`, and to a compact form with one more,
/// forged request. Returns that compact form; the full one no longer decodes.
pub(super) fn forge_compact_form(attacker: &mut Attacker, batch: &Batch) -> Option<Batch> {
    let header = &batch.header.value;
    let parent = Tip { position: header.position.saturating_sub(1), digest: header.parent };
    let holders = Some(header.partial?.holders);
    let requests = batch.list_full_requests().chain([attacker.create_request(0, false)]).collect();
    let (keyring, controls) = (&attacker.keyring, batch.controls.clone());
    let forged =
        Batch::sign_with_holders(keyring, parent, header.timestamp, controls, requests, holders);
    let partial = forged.header.value.partial;
    let mut bytes = encode(&keyring.sign_value(BatchHeader { partial, ..header.clone() }));
    bytes.extend_from_slice(forged.create_compact_form()?.get_bytes().get(bytes.len()..)?);
    Batch::decode(bytes.into()).ok()
}
