//! The ways in which colluders distort their reports.

use wulan_learner::get_dispute_limit;
use wulan_types::{EpochConfiguration, ReplicaId, Report};

use super::Search;

/// A false claim about round trips.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum LinkClaim {
    /// Repeats the previous claims.
    Stale,
    /// Claims zero between colluders, which no correct member can contradict.
    NearColluders,
    FarColluders,
    /// Also inflates the links to the correct members nearest to the leader, as many as do not
    /// expose the Byzantine replica.
    FrameLeader,
    /// Also claims zero to those members.
    FavourLeader,
    /// Also inflates the links to as many correct members farthest from the leader.
    FrameRemoteMembers,
    /// Stays just inside the tolerance: above it towards the leader's neighbours, below it elsewhere.
    Tilt,
    Unreachable,
    Zero,
}

impl LinkClaim {
    pub const PLAUSIBLE: [Self; 7] = [
        Self::Stale,
        Self::NearColluders,
        Self::FarColluders,
        Self::FrameLeader,
        Self::FavourLeader,
        Self::FrameRemoteMembers,
        Self::Tilt,
    ];
    pub const EXTREMES: [Self; 2] = [Self::Unreachable, Self::Zero];
}

/// A group of report fields that is distorted together.
#[derive(Debug, Clone, Copy)]
pub(super) enum Field {
    Latency,
    /// The tail latency and the backlog.
    Reward,
    Cpu,
    Votes,
    Lanes,
    Loss,
    Load,
    Egress,
    Rounds,
}

impl Field {
    pub const ALL: [Self; 9] = [
        Self::Latency,
        Self::Reward,
        Self::Cpu,
        Self::Votes,
        Self::Lanes,
        Self::Loss,
        Self::Load,
        Self::Egress,
        Self::Rounds,
    ];
}

/// Against a median, the ends of the range achieve all that any value can.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Distortion {
    None,
    Lowest,
    Highest,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Falsification {
    pub links: LinkClaim,
    pub distortions: [Distortion; Field::ALL.len()],
    /// Reports truthfully in odd epochs, so that the conditions seem to change.
    pub is_intermittent: bool,
    /// Reports the opposite reward while another action runs, which biases a comparison twice.
    pub inverts_other_rewards: bool,
}

impl Falsification {
    pub fn new(links: LinkClaim, distortion: Distortion) -> Self {
        Self {
            links,
            distortions: [distortion; Field::ALL.len()],
            is_intermittent: false,
            inverts_other_rewards: false,
        }
    }

    pub fn set_distortion(mut self, field: Field, distortion: Distortion) -> Self {
        self.distortions[field as usize] = distortion;
        self
    }

    pub fn distort_report(
        &self,
        search: &Search,
        attacker: ReplicaId,
        running: &EpochConfiguration,
        mut report: Report,
    ) -> Report {
        if self.is_intermittent && report.epoch % 2 == 1 {
            return report;
        }
        self.distort_links(search, attacker, &mut report.round_trip_us);
        let replica_count = search.true_reports.len();
        for (field, distortion) in Field::ALL.into_iter().zip(self.distortions) {
            let value = match distortion {
                Distortion::None => continue,
                Distortion::Lowest => 0,
                Distortion::Highest => u32::MAX,
            };
            match field {
                Field::Latency => {
                    report.median_latency_us = value;
                    report.latency_sample_count = report.latency_sample_count.max(1);
                }
                Field::Reward => {
                    let is_compared = self.inverts_other_rewards && search.is_other_action(running);
                    let value = if is_compared { !value } else { value };
                    // A tail of zero would not count as a measurement.
                    (report.tail_latency_us, report.backlog_request_count) = (value.max(1), value);
                }
                Field::Cpu => report.cpu_permille = value as u16,
                Field::Votes => {
                    report.vote_lag_us = vec![value; replica_count];
                    (report.fast_commit_permille, report.proposal_gap_us) = (!value as u16, value);
                }
                Field::Lanes => {
                    let leader = running.leader_order[0];
                    let delay = wulan_types::LeaderDelay { leader, excess_us: value.into() };
                    report.leader_delay = (value > 0).then_some(delay);
                    report.lane_fetch_counts = vec![value as u16; replica_count];
                }
                Field::Loss => report.loss_ppm = vec![value; replica_count],
                Field::Egress => {
                    (report.egress_permille, report.egress_queue_us) = (value as u16, value)
                }
                Field::Rounds => {
                    let get_lag = |lane| if search.colluders.contains(&lane) { 0 } else { value };
                    report.round_lag_us = (0..replica_count as ReplicaId).map(get_lag).collect();
                }
                Field::Load => {
                    (report.offered_per_s, report.sync_us) = (value, value);
                }
            }
        }
        report
    }

    fn distort_links(&self, search: &Search, attacker: ReplicaId, round_trips_us: &mut [u32]) {
        let is_colluder = |member: usize| search.colluders.contains(&(member as ReplicaId));
        let leader = usize::from(search.learner.get_configuration().leader_order[0]);
        let replica_count = search.true_reports.len();
        let mut targets: Vec<_> =
            (0..replica_count).filter(|&member| !is_colluder(member)).collect();
        targets.sort_by_key(|&member| search.true_reports[leader].round_trip_us[member]);
        if self.links == LinkClaim::FrameRemoteMembers {
            targets.reverse();
        }
        targets.truncate(get_dispute_limit(replica_count));
        let previous_report = search.learner.get_reports()[usize::from(attacker)].as_ref();
        for (peer, round_trip) in round_trips_us.iter_mut().enumerate() {
            let is_target = targets.contains(&peer);
            let inflated = round_trip.saturating_mul(4).saturating_add(50_000);
            *round_trip = match self.links {
                LinkClaim::Stale => previous_report
                    .and_then(|report| report.round_trip_us.get(peer).copied())
                    .unwrap_or(*round_trip),
                LinkClaim::Unreachable => u32::MAX,
                LinkClaim::Zero => 0,
                LinkClaim::FarColluders if is_colluder(peer) => 1_000_000,
                _ if is_colluder(peer) => 0,
                LinkClaim::FrameLeader | LinkClaim::FrameRemoteMembers if is_target => inflated,
                LinkClaim::FavourLeader if is_target => 0,
                LinkClaim::Tilt if is_target => round_trip.saturating_add(*round_trip / 10),
                LinkClaim::Tilt => *round_trip - *round_trip / 10,
                _ => *round_trip,
            };
        }
    }
}
