//! The rules that coded replication adds to a slot.
//!
//! [`CODED_CUT`] has an optimistic tip whose faulty owner sends any shards at any time. The other
//! cut omits that lane. The attacker acks the batch, and serves no shard.

use stateright::Property;
use wulan_types::{Threshold, get_data_shard_count, get_fault_bound};

use super::{Replica, SlotModel, State};
use crate::Defect;
use crate::safe_value::{Ballot, Cut, Report, find_forced_cut};

pub(super) const CODED_CUT: Cut = Cut::First;

pub const AVAILABILITY: &str = "correct replicas can decode a decided cut";
pub const TAKEOVER: &str = "correct replicas can decode the cut that a correct leader must propose";

impl State {
    fn count_shards(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.has_shard).count()
    }

    pub(super) fn is_decodable(&self) -> bool {
        self.count_shards() >= get_data_shard_count(self.replicas.len())
    }

    fn has_acks(&self, threshold: Threshold) -> bool {
        self.reaches_threshold(threshold, |replica| replica.has_shard)
    }
}

impl SlotModel {
    /// A vote needs the own shard or a quorum of acks, which [`crate::announcements`] may relay. A
    /// proposal is its leader's vote, and any replica may be the leader.
    pub(super) fn permits_vote(&self, state: &State, voter: &Replica, ballot: Ballot) -> bool {
        let threshold = match self.defect {
            Some(Defect::WeakAvailability) => Threshold::BatchValidity,
            _ => Threshold::BatchAvailability,
        };
        let is_unchecked_proposal = || {
            self.defect == Some(Defect::UncheckedForcedProposal)
                && !state
                    .replicas
                    .iter()
                    .any(|replica| replica.sent_prepares.contains_ballot(ballot))
                && (self.list_report_sets(state, ballot.view, 0))
                    .any(|reports| self.forces_coded_cut(&reports))
        };
        !self.is_coded
            || ballot.cut != CODED_CUT
            || voter.has_shard
            || state.has_acks(threshold)
            || is_unchecked_proposal()
    }

    fn forces_coded_cut(&self, reports: &[Report]) -> bool {
        find_forced_cut(reports, get_fault_bound(self.replica_count), self.defect)
            == Some(CODED_CUT)
    }

    /// Returns whether some reports, of which at least `correct_count` are correct, force a cut that
    /// correct replicas cannot decode.
    fn can_force_undecodable_cut(&self, state: &State, correct_count: usize) -> bool {
        !state.is_decodable()
            && (1..self.view_count)
                .flat_map(|view| self.list_report_sets(state, view, correct_count))
                .any(|reports| self.forces_coded_cut(&reports))
    }

    /// A correct leader starts on any quorum of reports whose forced cut is certified. Otherwise it
    /// waits, and on a stable network every correct report arrives before its deadline.
    fn can_take_over(&self, state: &State) -> bool {
        let is_quorum_sufficient = match self.defect {
            Some(Defect::FirstQuorumOfReports) => true,
            Some(Defect::OwnShardEndsWait) => state.count_shards() > 0,
            _ => state.has_acks(Threshold::BatchAvailability),
        };
        let correct_count =
            if is_quorum_sufficient { 0 } else { state.membership.list_correct().count() };
        !self.can_force_undecodable_cut(state, correct_count)
    }

    pub(super) fn list_coded_properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        let mut properties = vec![
            always(AVAILABILITY, |model, state| {
                state.is_decodable() || !model.is_decided(state, CODED_CUT)
            }),
            always("correct replicas can decode a locked cut", |model, state| {
                let is_locked =
                    |view| state.has_prepares(Ballot { view, cut: CODED_CUT }, Threshold::Lock);
                state.is_decodable() || !(0..model.view_count).any(is_locked)
            }),
            always(TAKEOVER, Self::can_take_over),
            sometimes(
                "a cut commits although a correct replica lacks its shard",
                |model, state| {
                    state.count_shards() < state.membership.list_correct().count()
                        && model.is_decided(state, CODED_CUT)
                },
            ),
            sometimes(
                "a later view omits an undecodable tip that has a correct vote",
                |_, state| {
                    let vote = Ballot { view: 0, cut: CODED_CUT };
                    !state.is_decodable()
                        && state
                            .replicas
                            .iter()
                            .any(|replica| replica.sent_prepares.contains_ballot(vote))
                        && state.has_slow_commit(Ballot { view: 1, cut: Cut::Second })
                },
            ),
        ];
        if self.has_fast_path {
            properties.push(sometimes("a leader must wait for more reports", |model, state| {
                model.can_force_undecodable_cut(state, 0)
            }));
        }
        properties
    }
}
