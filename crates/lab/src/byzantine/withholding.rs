//! `withhold_data`.

use wulan_mempool::{LaneStatus, Message};
use wulan_replica::{Action, PeerMessage};
use wulan_types::{BatchId, Recipients};

use super::attacker::Attacker;

pub(super) fn is_fetch(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Mempool(Message::Fetch(_)) | PeerMessage::TransferRequest { .. })
}

/// Acks the batches of colluders without storing or verifying it.
pub(super) fn ack_blindly(attacker: &Attacker, message: &PeerMessage, output: &mut Vec<Action>) {
    let acks: Vec<BatchId> = match message {
        PeerMessage::Batch(batch) => vec![batch.id],
        // A proposal may name tips that never reached this replica.
        PeerMessage::Consensus {
            message: wulan_consensus::Message::Proposal(proposal), ..
        } => {
            let tips = (0..).zip(&proposal.cut.tips).filter(|(_, tip)| tip.position > 0);
            tips.map(|(lane, tip)| BatchId { lane, position: tip.position, digest: tip.digest })
                .collect()
        }
        _ => return,
    };
    let acks: Vec<_> = acks.into_iter().filter(|id| attacker.is_colluder(id.lane)).collect();
    if !acks.is_empty() {
        output.push(Action::Send {
            to: Recipients::AllPeers,
            message: create_false_acks(acks, attacker.incarnation),
        });
    }
}

/// Returns acks that count wherever `incarnation` is that of their sender's lane.
pub fn create_false_acks(acks: Vec<BatchId>, incarnation: u64) -> PeerMessage {
    PeerMessage::Mempool(Message::from_acks(acks, incarnation, LaneStatus::AVAILABLE))
}

/// Keeps batches from f correct replicas, which differ between Byzantine replicas. Returns whether
/// the action still has an effect.
pub(super) fn restrict_action(attacker: &Attacker, action: &mut Action) -> bool {
    let Action::Send { to, message: PeerMessage::Batch(_) } = action else { return true };
    let keyring = &attacker.keyring;
    let fault_bound = keyring.committee.get_fault_bound();
    let victims =
        attacker.choose_correct(u64::from(keyring.own_id) * fault_bound as u64, |_| fault_bound);
    let mut ids = to.list_ids(keyring);
    ids.retain(|id| !victims.contains(id));
    let has_effect = !ids.is_empty();
    *to = Recipients::Many(ids);
    has_effect
}
