//! `mute`, `withhold_signatures`, `slow_votes`, `slow_fast_path` and `slow_rounds`.

use std::collections::BTreeMap;

use wulan_consensus::Message;
use wulan_replica::{Action, Core, Orderer, PeerMessage};
use wulan_types::{Epoch, Micros, ProtocolKind};

use super::attacker::Attacker;
use crate::scenario::FaultKind;

#[derive(Default)]
pub(super) struct VoteDelay {
    /// By release time.
    delayed_actions: BTreeMap<Micros, Vec<Action>>,
    /// The protocols of the latest epochs.
    protocols: BTreeMap<Epoch, ProtocolKind>,
}

fn get_vote_epoch(action: &Action) -> Option<Epoch> {
    let Action::Send { message: PeerMessage::Consensus { epoch, message }, .. } = action else {
        return None;
    };
    match message {
        Message::Vote(_) | Message::Round(_) | Message::LateLanes { .. } => Some(*epoch),
        Message::ChainStatus(status) => (!status.votes.is_empty()).then_some(*epoch),
        _ => None,
    }
}

fn is_round(action: &Action) -> bool {
    matches!(
        action,
        Action::Send { message: PeerMessage::Consensus { message: Message::Round(_), .. }, .. }
    )
}

impl VoteDelay {
    /// Removes the votes that are withheld from `actions`, and adds those that are due.
    pub fn delay_votes(
        &mut self,
        now: Micros,
        attacker: &Attacker,
        replica: &Orderer,
        actions: &mut Vec<Action>,
    ) {
        let faults = &attacker.faults;
        if faults.has_fault(FaultKind::Mute) {
            actions.retain(|action| get_vote_epoch(action).is_none());
        }
        if faults.has_fault(FaultKind::WithholdSignatures) {
            use PeerMessage::{EarlyReceipt, HeaderSignature};
            actions.retain(|action| {
                !matches!(
                    action,
                    Action::Send { message: HeaderSignature(_) | EarlyReceipt(_), .. }
                )
            });
        }
        let vote_delay = faults.get_delay(FaultKind::SlowVotes);
        let fast_path_delay = faults.get_delay(FaultKind::SlowFastPath);
        let round_delay = faults.get_delay(FaultKind::SlowRounds);
        if vote_delay.or(fast_path_delay).or(round_delay).is_some() {
            super::filter_actions(actions, |action, output| {
                let delay = get_vote_epoch(&action).and_then(|epoch| {
                    vote_delay
                        .max(round_delay.filter(|_| is_round(&action)))
                        .max(fast_path_delay.filter(|_| self.needs_every_vote(now, replica, epoch)))
                });
                match delay {
                    Some(delay) => self.delay_action(now + delay, action),
                    None => output.push(action),
                }
            });
        }
        while let Some(entry) =
            self.delayed_actions.first_entry().filter(|entry| *entry.key() <= now)
        {
            actions.append(&mut entry.remove());
        }
    }

    pub fn delay_action(&mut self, release_at: Micros, action: Action) {
        self.delayed_actions.entry(release_at).or_default().push(action);
    }

    /// Returns whether one late voter takes the protocol of `epoch` off its best path.
    fn needs_every_vote(&mut self, now: Micros, replica: &Orderer, epoch: Epoch) -> bool {
        if self.protocols.last_key_value().is_none_or(|(&latest, _)| latest < epoch) {
            let status = replica.get_status(now);
            self.protocols.retain(|&known, _| known + 2 >= status.epoch);
            self.protocols.insert(status.epoch, status.protocol);
        }
        use ProtocolKind::*;
        match self.protocols.get(&epoch) {
            Some(Zyzzyva | Sbft | CheapBft | Leaderless) => true,
            Some(Pbft | Prime | HotStuff2) | None => false,
        }
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.delayed_actions.keys().next().copied()
    }
}
