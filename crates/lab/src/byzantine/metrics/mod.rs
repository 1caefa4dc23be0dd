//! Colluding reports. Each Byzantine replica runs the real learner on a copy of its state, and
//! searches for the reports that do the most harm. The search reads replicated state only, so all
//! Byzantine replicas find the same falsification without a message.

mod falsification;

use wulan_learner::{Learner, predict_latency};
use wulan_types::{
    DecisionInput, EpochConfiguration, Micros, ProtocolKind, ReplicaId, Report, SECOND, Signature,
    Signed,
};

use self::falsification::{Distortion, Falsification, Field, LinkClaim};
use crate::scenario::LieStrategy;

/// Returns what colluder `own_id` signs in place of its true `report`.
pub fn poison_report(
    strategy: LieStrategy,
    colluders: &[ReplicaId],
    own_id: ReplicaId,
    learner: &Learner,
    report: Report,
) -> Report {
    let Some(search) = Search::new(strategy, colluders, learner) else { return report };
    search.find_falsification().distort_report(&search, own_id, report)
}

struct Search<'a> {
    strategy: LieStrategy,
    colluders: &'a [ReplicaId],
    learner: &'a Learner,
    /// What every member would report truthfully, as far as the correct members' reports show.
    true_reports: Vec<Report>,
}

impl<'a> Search<'a> {
    /// Returns `None` until a correct member has reported.
    fn new(
        strategy: LieStrategy,
        colluders: &'a [ReplicaId],
        learner: &'a Learner,
    ) -> Option<Self> {
        let stored_reports = learner.get_reports();
        let get_correct_report = |member: usize| {
            let report = stored_reports[member].as_ref()?;
            let is_correct = !colluders.contains(&(member as ReplicaId));
            (is_correct && !report.round_trip_us.is_empty()).then_some(report)
        };
        let members = 0..stored_reports.len();
        let witnesses: Vec<_> = members.clone().filter_map(get_correct_report).collect();
        let nearest_us =
            witnesses.first()?.round_trip_us.iter().copied().filter(|&us| us > 0).min()?;
        let estimate_round_trip = |member: usize, peer: usize| match get_correct_report(peer) {
            _ if member == peer => 0,
            Some(report) => report.round_trip_us[member],
            None => (witnesses.iter().map(|report| &report.round_trip_us))
                .map(|round_trips| round_trips[member].abs_diff(round_trips[peer]))
                .fold(nearest_us, u32::max),
        };
        let create_true_report = |member: usize| {
            let report = get_correct_report(member).cloned().or_else(|| {
                let neighbour =
                    *witnesses.iter().min_by_key(|report| report.round_trip_us[member])?;
                let round_trips = members.clone().map(|peer| estimate_round_trip(member, peer));
                Some(Report { round_trip_us: round_trips.collect(), ..neighbour.clone() })
            })?;
            Some(Report { epoch: learner.get_configuration().epoch, ..report })
        };
        let true_reports = members.clone().map(create_true_report).collect::<Option<_>>()?;
        Some(Self { strategy, colluders, learner, true_reports })
    }

    /// Improves one part of the falsification at a time, starting from the one with the best
    /// lasting effect.
    fn find_falsification(&self) -> Falsification {
        let initial_falsification = self.create_initial_falsification();
        let mut best = (self.measure_harm(&initial_falsification), initial_falsification);
        let mut try_falsification = |change: &dyn Fn(Falsification) -> Falsification| {
            let falsification = change(best.1);
            if falsification != best.1
                && let harm = self.measure_harm(&falsification)
                && harm > best.0
            {
                best = (harm, falsification);
            }
        };
        let is_extreme = self.strategy == LieStrategy::Extreme;
        for &links in if is_extreme { &LinkClaim::EXTREMES[..] } else { &LinkClaim::PLAUSIBLE[..] }
        {
            try_falsification(&|falsification| Falsification { links, ..falsification });
        }
        for field in Field::ALL {
            for distortion in [Distortion::Lowest, Distortion::Highest] {
                try_falsification(&|falsification| falsification.set_distortion(field, distortion));
            }
        }
        best.1
    }

    /// A false reward changes later decisions even if it leaves the next one alone.
    fn create_initial_falsification(&self) -> Falsification {
        let (links, reward) = match self.strategy {
            LieStrategy::Extreme => {
                return Falsification::new(LinkClaim::Unreachable, Distortion::Highest);
            }
            LieStrategy::Freeze => (LinkClaim::Stale, Distortion::Lowest),
            LieStrategy::ForceWorst if !self.is_best_protocol_running() => {
                (LinkClaim::FavourLeader, Distortion::Lowest)
            }
            LieStrategy::ForceWorst | LieStrategy::Thrash => {
                (LinkClaim::FrameLeader, Distortion::Highest)
            }
        };
        Falsification::new(links, Distortion::None).set_distortion(Field::Latency, reward)
    }

    fn predict_true_latency(&self, configuration: &EpochConfiguration) -> Micros {
        predict_latency(&self.true_reports, configuration).unwrap_or(0)
    }

    fn is_best_protocol_running(&self) -> bool {
        let configuration = self.learner.get_configuration();
        let latency = self.predict_true_latency(configuration);
        ProtocolKind::ALL.into_iter().all(|protocol| {
            let other = EpochConfiguration { protocol, ..configuration.clone() };
            latency <= self.predict_true_latency(&other) * 103 / 100
        })
    }

    /// Runs the next decision. Returns how well it suits the strategy, then the true latency it
    /// causes.
    fn measure_harm(&self, falsification: &Falsification) -> (u8, Micros) {
        let configuration = self.learner.get_configuration();
        let reports = (0..).zip(self.true_reports.iter().cloned()).map(|(signer, report)| Signed {
            value: match self.colluders.contains(&signer) {
                true => falsification.distort_report(self, signer, report),
                false => report,
            },
            signer,
            signature: Signature::default(),
        });
        let input = DecisionInput {
            epoch: configuration.epoch,
            reports: reports.collect(),
            duration_us: SECOND,
            request_count: self
                .true_reports
                .iter()
                .map(|report| u64::from(report.offered_per_s))
                .sum(),
            ..DecisionInput::default()
        };
        let next = self.learner.clone().decide(&input).configuration;
        let change_size = 4 * u8::from(next.protocol != configuration.protocol)
            + 2 * u8::from(next.tip_mode != configuration.tip_mode)
            + u8::from(next.leader_order[0] != configuration.leader_order[0]);
        let suitability = match self.strategy {
            LieStrategy::Thrash => change_size,
            LieStrategy::Freeze => u8::MAX - change_size,
            LieStrategy::ForceWorst | LieStrategy::Extreme => 0,
        };
        (suitability, self.predict_true_latency(&next))
    }
}
