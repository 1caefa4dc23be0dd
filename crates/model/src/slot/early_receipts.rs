//! Early receipts: header signatures that the tokens of view 0 unmask.
//!
//! A header is false only if one slot of its chain gets another cut, and this is that slot. The
//! attacker has unmasked all the other slots, and holds a masked signature for each cut.

use stateright::Property;
use wulan_types::{Author, ReplicaId, ReplicaSet, Threshold};

use super::coded::CODED_CUT;
use super::{Action, BallotSet, Replica, SlotModel, State};
use crate::Defect;
use crate::safe_value::{Ballot, Cut};

pub const FINALITY: &str = "no receipt contradicts a decision or another receipt";
pub const DURABILITY: &str = "every later view must propose a receipt's cut";
pub const RETRIEVAL: &str = "correct replicas can decode a receipt's cut";

impl SlotModel {
    /// Returns whether the attacker has the token keys that the signers use for `author`'s member.
    fn has_stolen_keys(&self, state: &State, author: Author) -> bool {
        let Some(voters) = &state.voters else { return false };
        match self.defect {
            Some(Defect::TokenKeyOutlivesReplacement) => true,
            // Without this defect, a member that rejoins has only lost its disk, and leaked nothing.
            Some(Defect::PredictableIncarnation) => {
                author.key_generation == voters.get_author(author.member).key_generation
            }
            _ => voters.is_current(author),
        }
    }

    /// Counts the members whose token for `cut` the attacker can have, of the kind that `get_ballots` selects.
    fn count_tokens(
        &self,
        state: &State,
        cut: Cut,
        get_ballots: fn(&Replica) -> BallotSet,
    ) -> usize {
        let has_sent = |replica: &Replica| {
            Cut::ALL.into_iter().any(|voted| {
                (voted == cut || self.defect == Some(Defect::TokenIgnoresCut))
                    && get_ballots(replica).contains_ballot(Ballot { view: 0, cut: voted })
            })
        };
        let senders = (0..).zip(&state.replicas).filter(|(_, replica)| has_sent(replica));
        let authors = state.membership.get_compromised_authors().iter();
        let stolen = authors.filter(|&&author| self.has_stolen_keys(state, author));
        ReplicaSet::from_iter(senders.map(|(id, _)| id).chain(stolen.map(|author| author.member)))
            .get_count()
    }

    fn has_fast_receipt(&self, state: &State, cut: Cut) -> bool {
        let missing_count = usize::from(self.defect == Some(Defect::WeakFastMask));
        (self.has_fast_path || self.defect == Some(Defect::FastMaskWithoutFastPath))
            && self.count_tokens(state, cut, |replica| replica.prepare_tokens) + missing_count
                >= Threshold::FastCommit.get_size(self.replica_count)
    }

    fn has_slow_receipt(&self, state: &State, cut: Cut) -> bool {
        let token_count = match self.defect {
            Some(Defect::TokenIgnoresKind) => {
                self.count_tokens(state, cut, |replica| replica.prepare_tokens)
            }
            _ => self.count_tokens(state, cut, |replica| replica.commit_tokens),
        };
        token_count + usize::from(self.defect == Some(Defect::ExtraParityToken))
            >= Threshold::Commit.get_size(self.replica_count)
    }

    /// Returns whether the attacker can add a correct member's signature to its own f.
    fn has_receipt(&self, state: &State, cut: Cut) -> bool {
        let has_voted =
            |replica: &Replica| replica.sent_prepares.contains_ballot(Ballot { view: 0, cut });
        self.has_fast_receipt(state, cut)
            || self.has_slow_receipt(state, cut)
            || (self.defect == Some(Defect::UnmaskedAncestor)
                && state.replicas.iter().any(has_voted))
    }

    /// Lists the tokens that `replica` sends for votes which a power loss then drops.
    pub(super) fn list_unsynced_tokens(&self, state: &State, replica: ReplicaId) -> Vec<Action> {
        let Replica { view, latest, .. } = state.replicas[usize::from(replica)];
        let create_action =
            |ballot, is_commit| Action::SendUnsyncedToken { replica, ballot, is_commit };
        match (self.defect, view, latest.vote) {
            (Some(Defect::PrepareTokenBeforeSync), 0, None) => {
                Cut::ALL.map(|cut| create_action(Ballot { view, cut }, false)).into()
            }
            (Some(Defect::CommitTokenBeforeSync), 0, Some(ballot))
                if state.has_prepares(ballot, Threshold::Lock) =>
            {
                vec![create_action(ballot, true)]
            }
            _ => Vec::new(),
        }
    }

    pub(super) fn list_receipt_properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        let mut properties = vec![
            always(FINALITY, |model, state| {
                !Cut::ALL
                    .iter()
                    .all(|&cut| model.has_receipt(state, cut) || model.is_decided(state, cut))
            }),
            always(DURABILITY, |model, state| {
                Cut::ALL.into_iter().filter(|&cut| model.has_receipt(state, cut)).all(|cut| {
                    (1..model.view_count)
                        .flat_map(|view| model.list_proposable_cuts(state, view))
                        .all(|proposable| proposable == cut)
                })
            }),
            sometimes(
                "commit tokens unmask a signature after a replica has left view 0 without a vote",
                |model, state| {
                    let has_left =
                        |replica: &Replica| replica.view > 0 && replica.latest.vote.is_none();
                    model.has_slow_receipt(state, Cut::First) && state.replicas.iter().any(has_left)
                },
            ),
        ];
        if self.is_coded {
            properties.push(always(RETRIEVAL, |model, state| {
                state.is_decodable() || !model.has_receipt(state, CODED_CUT)
            }));
        }
        if self.has_fast_path {
            properties.push(sometimes(
                "prepare tokens unmask a signature before any lock",
                |model, state| {
                    model.has_fast_receipt(state, Cut::First)
                        && state.replicas.iter().all(|replica| replica.latest.lock.is_none())
                },
            ));
        }
        properties
    }
}
