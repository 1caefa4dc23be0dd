//! Colluding reports. Each Byzantine replica runs the real learner on a copy of its state, and
//! searches for the reports that do the most harm over the next epochs. The search reads replicated
//! state only, so all Byzantine replicas find the same falsification without a message.

mod falsification;

use std::thread::JoinHandle;

use wulan_learner::{Learner, compute_received_permille, describe_arm, predict_latency};
use wulan_types::{
    DecisionInput, Epoch, EpochConfiguration, Micros, ProtocolKind, ReplicaId, Replication, Report,
    SECOND, Signature, Signed,
};

use self::falsification::{Distortion, Falsification, Field, LinkClaim};
use crate::scenario::FalsificationStrategy;

/// The decisions that the search runs for each falsification. They cover a residual and its comparison.
const SEARCH_DEPTH: Epoch = 6;
/// A new search starts in every epoch that is a multiple of this.
const SEARCH_INTERVAL_EPOCHS: Epoch = 4;
const ASSUMED_REQUEST_BYTES: u64 = 1_024;

/// One colluder's falsification, and its search for the next one.
#[derive(Default)]
pub(super) struct ReportPoisoner {
    current: Option<(Search, Falsification)>,
    /// A search on the core thread would make the replica slow, which is another fault. The next
    /// report waits for the result, so a simulation stays deterministic.
    pending: Option<JoinHandle<(Search, Falsification)>>,
}

impl ReportPoisoner {
    /// Returns what colluder `own_id` signs in place of its true `report`.
    pub fn poison_report(
        &mut self,
        strategy: FalsificationStrategy,
        colluders: &[ReplicaId],
        own_id: ReplicaId,
        learner: &Learner,
        report: Report,
    ) -> Report {
        if let Some(thread) = self.pending.take() {
            self.current =
                Some(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        self.current
            .take_if(|(search, _)| search.strategy != strategy || search.colluders != colluders);
        if (self.current.is_none() || report.epoch.is_multiple_of(SEARCH_INTERVAL_EPOCHS))
            && let Some(search) = Search::new(strategy, colluders, learner)
        {
            self.current
                .get_or_insert_with(|| (search.clone(), search.create_initial_falsification()));
            self.pending = Some(std::thread::spawn(move || {
                let falsification = search.find_falsification();
                (search, falsification)
            }));
        }
        match &self.current {
            Some((search, falsification)) => {
                falsification.distort_report(search, own_id, learner.get_configuration(), report)
            }
            None => report,
        }
    }
}

#[derive(Clone)]
struct Search {
    strategy: FalsificationStrategy,
    colluders: Vec<ReplicaId>,
    learner: Learner,
    /// What every member would report truthfully, as far as the correct members' reports show.
    true_reports: Vec<Report>,
}

impl Search {
    /// Returns `None` until a correct member has reported.
    fn new(
        strategy: FalsificationStrategy,
        colluders: &[ReplicaId],
        learner: &Learner,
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
        Some(Self {
            strategy,
            colluders: colluders.to_vec(),
            learner: learner.clone(),
            true_reports,
        })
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
        let is_extreme = self.strategy == FalsificationStrategy::Extreme;
        for &links in if is_extreme { &LinkClaim::EXTREMES[..] } else { &LinkClaim::PLAUSIBLE[..] }
        {
            try_falsification(&|falsification| Falsification { links, ..falsification });
        }
        for field in Field::ALL {
            for distortion in [Distortion::Lowest, Distortion::Highest] {
                try_falsification(&|falsification| falsification.set_distortion(field, distortion));
            }
        }
        try_falsification(&|falsification| Falsification {
            is_intermittent: true,
            ..falsification
        });
        try_falsification(&|falsification| Falsification {
            inverts_other_rewards: !falsification.inverts_other_rewards,
            ..falsification
        });
        best.1
    }

    /// A false reward changes later decisions even if it leaves the next one alone.
    fn create_initial_falsification(&self) -> Falsification {
        let (links, reward) = match self.strategy {
            FalsificationStrategy::Extreme => {
                return Falsification::new(LinkClaim::Unreachable, Distortion::Highest);
            }
            FalsificationStrategy::Freeze => (LinkClaim::Stale, Distortion::Lowest),
            FalsificationStrategy::ForceWorst if !self.is_best_protocol_running() => {
                (LinkClaim::FavourLeader, Distortion::Lowest)
            }
            FalsificationStrategy::ForceWorst | FalsificationStrategy::Thrash => {
                (LinkClaim::FrameLeader, Distortion::Highest)
            }
        };
        Falsification { inverts_other_rewards: true, ..Falsification::new(links, Distortion::None) }
            .set_distortion(Field::Latency, reward)
            .set_distortion(Field::Reward, reward)
    }

    /// Returns whether `running` has another arm or leader than at the start of the search.
    fn is_other_action(&self, running: &EpochConfiguration) -> bool {
        let [first, second] = [running, self.learner.get_configuration()]
            .map(|configuration| (describe_arm(configuration), configuration.leader_order[0]));
        first != second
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

    /// Returns the true utilisation of the links of `report`'s signer under `mode`.
    fn predict_true_egress(&self, report: &Report, mode: Replication) -> u16 {
        let replica_count = self.true_reports.len();
        let [permille, measured_permille] = [mode, self.learner.get_configuration().replication]
            .map(|mode| compute_received_permille(mode, ASSUMED_REQUEST_BYTES, replica_count));
        (u64::from(report.egress_permille) * permille / measured_permille) as u16
    }

    /// Returns the input that would end an epoch of `configuration`, whose true latency exceeds the
    /// reported one by `added_latency_us`.
    fn create_input(
        &self,
        configuration: &EpochConfiguration,
        added_latency_us: i32,
        falsification: &Falsification,
    ) -> DecisionInput {
        let reports = (0..).zip(&self.true_reports).map(|(signer, report)| {
            let mut value = Report {
                epoch: configuration.epoch,
                egress_permille: self.predict_true_egress(report, configuration.replication),
                tail_latency_us: report.tail_latency_us.saturating_add_signed(added_latency_us),
                ..report.clone()
            };
            if self.colluders.contains(&signer) {
                value = falsification.distort_report(self, signer, configuration, value);
            }
            Signed { value, signer, signature: Signature::default() }
        });
        let request_count: u64 =
            self.true_reports.iter().map(|report| u64::from(report.offered_per_s)).sum();
        let request_bytes = request_count * ASSUMED_REQUEST_BYTES;
        let count_bytes = |mode| request_bytes * u64::from(configuration.replication == mode);
        DecisionInput {
            epoch: configuration.epoch,
            // Later than every back-off.
            ledger_time: Micros::MAX / 2,
            reports: reports.collect(),
            duration_us: SECOND,
            request_count,
            request_bytes,
            coded_request_bytes: count_bytes(Replication::Coded),
            ..DecisionInput::default()
        }
    }

    /// Runs the next decisions. Returns how well they suit the strategy, then the true latency that
    /// they cause. That includes inactive lanes, and a second for each overloaded member.
    fn measure_harm(&self, falsification: &Falsification) -> (i32, Micros) {
        let mut learner = self.learner.clone();
        let initial_latency = self.predict_true_latency(learner.get_configuration());
        let (mut latency, mut change_size, mut total_latency) = (initial_latency, 0, 0);
        for _ in 0..SEARCH_DEPTH {
            let previous = learner.get_configuration().clone();
            let added_latency_us = latency as i32 - initial_latency as i32;
            let input = self.create_input(&previous, added_latency_us, falsification);
            let next = learner.decide(&input).configuration;
            let size = 4 * i32::from(next.protocol != previous.protocol)
                + 4 * i32::from(next.replication != previous.replication)
                + 2 * i32::from(next.tip_mode != previous.tip_mode)
                + i32::from(next.active_lanes != previous.active_lanes)
                + i32::from(next.leader_order[0] != previous.leader_order[0]);
            // Claims that lengthen the epochs make changes rarer.
            change_size += size * (100 * SECOND / next.max_duration_us) as i32;
            let is_overloaded =
                |report: &&Report| self.predict_true_egress(report, next.replication) >= 1_000;
            latency = self.predict_true_latency(&next);
            total_latency +=
                latency + SECOND * self.true_reports.iter().filter(is_overloaded).count() as u64;
        }
        let suitability = match self.strategy {
            FalsificationStrategy::Thrash => change_size,
            FalsificationStrategy::Freeze => -change_size,
            FalsificationStrategy::ForceWorst | FalsificationStrategy::Extreme => 0,
        };
        (suitability, total_latency)
    }
}
