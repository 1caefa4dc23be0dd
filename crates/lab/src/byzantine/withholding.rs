//! `withhold_data` and `withhold_acks`.

use wulan_consensus::Message as ConsensusMessage;
use wulan_mempool::{LaneStatus, Message};
use wulan_replica::{Action, Core, Orderer, PeerMessage};
use wulan_types::{BatchId, Epoch, Micros, Recipients, ReplicaId};

use super::attacker::Attacker;
use crate::scenario::{AckAudience, VictimChoice};

/// After how many batches rotating victims change.
const ROTATION_BATCH_COUNT: u64 = 8;

pub(super) fn is_fetch(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Mempool(Message::Fetch(_)) | PeerMessage::TransferRequest { .. })
}

/// Acks the batches of colluders without storing or verifying it.
pub(super) fn ack_blindly(attacker: &Attacker, message: &PeerMessage, output: &mut Vec<Action>) {
    let acks: Vec<BatchId> = match message {
        PeerMessage::Batch(batch) => vec![batch.id],
        // A proposal may name tips that never reached this replica.
        PeerMessage::Consensus { message: ConsensusMessage::Proposal(proposal), .. } => {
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

/// Keeps the replica from forwarding its requests, or from finding itself slow.
pub(super) fn hide_spare_lanes(message: &mut PeerMessage) {
    if let PeerMessage::Mempool(Message::Acks { lane_status, .. }) = message {
        let (grant_bytes, spare_percent, is_receiver_slow) = Default::default();
        *lane_status = LaneStatus { grant_bytes, spare_percent, is_receiver_slow, ..*lane_status };
    }
}

/// Makes the own lane look idle to peers and terminals, whatever its delay.
pub(super) fn attract_load(action: &mut Action) {
    match action {
        Action::Send {
            message: PeerMessage::Mempool(Message::Acks { lane_status, .. }), ..
        } => {
            *lane_status = LaneStatus::AVAILABLE;
        }
        Action::SetAdmission(admission) => admission.is_lagging = false,
        _ => {}
    }
}

/// Lists the f correct replicas that the batch at `position` is kept from.
fn list_victims(attacker: &Attacker, position: u64) -> Vec<ReplicaId> {
    let fault_bound = attacker.keyring.committee.get_fault_bound();
    let own_index = u64::from(attacker.keyring.own_id);
    let index = match attacker.faults.get_victim_choice() {
        VictimChoice::Own => own_index,
        VictimChoice::Shared => 0,
        VictimChoice::Rotating => own_index + position / ROTATION_BATCH_COUNT,
    };
    attacker.choose_correct(index.wrapping_mul(fault_bound as u64), |_| fault_bound)
}

/// Removes the victims from the recipients of a batch, and returns the action that would reach them.
pub(super) fn split_off_victims(attacker: &Attacker, action: &mut Action) -> Option<Action> {
    let Action::Send { to, message: message @ PeerMessage::Batch(_) } = action else { return None };
    let PeerMessage::Batch(batch) = &message else { return None };
    let victims = list_victims(attacker, batch.id.position);
    let (late, timely): (Vec<_>, _) =
        to.list_ids(&attacker.keyring).into_iter().partition(|id| victims.contains(id));
    *to = Recipients::Many(timely);
    (!late.is_empty())
        .then(|| Action::Send { to: Recipients::Many(late), message: message.clone() })
}

pub(super) fn has_recipients(action: &Action) -> bool {
    !matches!(action, Action::Send { to: Recipients::Many(ids), .. } if ids.is_empty())
}

/// Follows the member that proposes next, without a costly status for every proposal.
#[derive(Default)]
pub(super) struct LeaderTracker {
    latest_proposer: Option<(Epoch, ReplicaId)>,
    leader: Option<ReplicaId>,
}

impl LeaderTracker {
    pub fn observe_message(&mut self, message: &PeerMessage) {
        let PeerMessage::Consensus { epoch, message } = message else { return };
        let proposer = match message {
            ConsensusMessage::Proposal(proposal) => proposal.vote.signer,
            ConsensusMessage::Block(block) => block.vote.signer,
            _ => return,
        };
        if self.latest_proposer.replace((*epoch, proposer)) != Some((*epoch, proposer)) {
            self.leader = None;
        }
    }

    pub fn get_leader(&mut self, now: Micros, orderer: &Orderer) -> ReplicaId {
        *self.leader.get_or_insert_with(|| orderer.get_status(now).leader)
    }
}

/// Leaves the acks and announcements of `action` to the colluders and `audience`. The others get only
/// the lane's status, and the returned action would have brought them the rest.
pub(super) fn split_off_acks(
    attacker: &Attacker,
    (audience, leader): (AckAudience, ReplicaId),
    action: &mut Action,
    output: &mut Vec<Action>,
) -> Option<Action> {
    let Action::Send { to, message: PeerMessage::Mempool(message) } = action else { return None };
    let status_message = match message.clone() {
        Message::Acks { unresolved_lanes, incarnation, deliveries, lane_status, .. } => {
            let (acks, tags) = Default::default();
            Some(Message::Acks {
                acks,
                tags,
                unresolved_lanes,
                incarnation,
                deliveries,
                lane_status,
            })
        }
        Message::Announcements { .. } => None,
        _ => return None,
    };
    let fault_bound = attacker.keyring.committee.get_fault_bound();
    let chosen = match audience {
        AckAudience::Leader => vec![leader],
        AckAudience::Minority => attacker.choose_correct(0, |_| fault_bound),
        AckAudience::Nobody => Vec::new(),
    };
    let (served, others): (Vec<_>, Vec<_>) = (to.list_ids(&attacker.keyring).into_iter())
        .partition(|id| attacker.is_colluder(*id) || chosen.contains(id));
    *to = Recipients::Many(served);
    let create_action = |message| Action::Send {
        to: Recipients::Many(others.clone()),
        message: PeerMessage::Mempool(message),
    };
    output.extend(status_message.map(create_action).filter(has_recipients));
    Some(create_action(message.clone())).filter(has_recipients)
}
