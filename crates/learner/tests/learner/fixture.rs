//! A cluster whose latency follows a count of message delays, independent of the learner's model.

use std::sync::Arc;

use wulan_learner::Learner;
use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::*;

pub const REPLICA_COUNT: usize = 31;
pub const COLLUDERS: [usize; 10] = [1, 4, 7, 10, 13, 16, 19, 22, 25, 28];
/// The layout of `scenarios/changing-day.toml`.
const SITES: &[u8; REPLICA_COUNT] = b"abcabcabcabcabcabcabdabdaddaeee";
const SITE_ROUND_TRIPS_MS: [[u32; 5]; 5] = [
    [5, 20, 60, 120, 200],
    [20, 5, 45, 110, 180],
    [60, 45, 5, 80, 150],
    [120, 110, 80, 5, 90],
    [200, 180, 150, 90, 5],
];

pub fn get_site(member: usize) -> char {
    SITES[member].into()
}

#[derive(Clone, Copy)]
pub enum Network {
    Uniform { round_trip_ms: u32 },
    Sites,
}

impl Network {
    pub fn get_round_trip(self, first: usize, second: usize) -> u32 {
        let [first_site, second_site] = [first, second].map(|id| usize::from(SITES[id] - b'a'));
        match self {
            _ if first == second => 0,
            Self::Uniform { round_trip_ms } => 1_000 * round_trip_ms,
            Self::Sites => 1_000 * SITE_ROUND_TRIPS_MS[first_site][second_site],
        }
    }
}

pub fn create_cluster(policy: Policy, replica_count: usize) -> TestCluster {
    create_cluster_with(Parameters::create_with_latest_rules(policy), replica_count)
}

fn create_cluster_with(parameters: Parameters, replica_count: usize) -> TestCluster {
    let genesis =
        Genesis { parameters, ..Genesis::clone(&TestCluster::new(replica_count).genesis) };
    TestCluster::from_genesis(genesis, Arc::new(HashScheme))
}

pub struct Fixture {
    pub cluster: TestCluster,
    pub learner: Learner,
    pub network: Network,
    pub cpu_permille: u16,
    /// The share of `cpu_permille` that remains under coded replication.
    pub coded_cpu_percent: u32,
    pub requests_per_s: u64,
    /// The request rate that saturates the links under full replication.
    pub link_capacity_per_s: u64,
    /// The share of their true utilisation that the links measure.
    pub measured_link_percent: u64,
    pub barred_protocols: Vec<ProtocolKind>,
    /// Latency that no model of the links can know.
    pub get_overhead_us: fn(&EpochConfiguration) -> u32,
}

impl Fixture {
    pub fn new(policy: Policy, network: Network) -> Self {
        Self::from_cluster(create_cluster(policy, REPLICA_COUNT), network)
    }

    pub fn create_with_rules(policy: Policy, network: Network, version: RulesVersion) -> Self {
        let parameters = Parameters {
            rules_version: Some(version),
            ..Parameters::create_with_latest_rules(policy)
        };
        Self::from_cluster(create_cluster_with(parameters, REPLICA_COUNT), network)
    }

    fn from_cluster(cluster: TestCluster, network: Network) -> Self {
        let learner = Learner::new(&cluster.genesis);
        Self {
            cluster,
            learner,
            network,
            cpu_permille: 300,
            coded_cpu_percent: 100,
            requests_per_s: 60_000,
            link_capacity_per_s: u64::MAX,
            measured_link_percent: 100,
            barred_protocols: Vec::new(),
            get_overhead_us: |_| 0,
        }
    }

    /// Creates a cluster whose consortium has barred `leaderless`.
    pub fn create_with_leader(policy: Policy, network: Network) -> Self {
        Self { barred_protocols: vec![ProtocolKind::Leaderless], ..Self::new(policy, network) }
    }

    pub fn get_configuration(&self) -> &EpochConfiguration {
        self.learner.get_configuration()
    }

    pub fn get_leader(&self) -> ReplicaId {
        self.get_configuration().leader_order[0]
    }

    fn create_report(&self, member: usize) -> Report {
        let configuration = self.get_configuration();
        let round_trip_us: Vec<_> =
            (0..REPLICA_COUNT).map(|peer| self.network.get_round_trip(member, peer)).collect();
        let delay_count = u32::from(configuration.tip_mode == TipMode::Certified)
            + match configuration.protocol {
                ProtocolKind::Leaderless => 3,
                ProtocolKind::Zyzzyva => 4,
                ProtocolKind::HotStuff2 => 9,
                _ => 5,
            }
            - u32::from(configuration.uses_early_receipts());
        let mut sorted_round_trips = round_trip_us.clone();
        sorted_round_trips.sort_unstable();
        let share_permille =
            if configuration.replication == Replication::Full { 1_000 } else { 320 };
        let link_permille =
            (self.requests_per_s * share_permille / self.link_capacity_per_s).min(1_000);
        let egress_queue_us = 3_000 * link_permille.saturating_sub(900) as u32;
        let latency_us = egress_queue_us
            + delay_count * sorted_round_trips[REPLICA_COUNT / 2] / 2
            + configuration.block_interval_us as u32
            + (self.get_overhead_us)(configuration);
        let noise_percent =
            u32::from(hash_value("noise", &(configuration.epoch, member as u16)).0[0] % 9);
        Report {
            epoch: configuration.epoch,
            round_trip_us,
            loss_ppm: vec![0; REPLICA_COUNT],
            vote_lag_us: vec![0; REPLICA_COUNT],
            lane_fetch_counts: vec![0; REPLICA_COUNT],
            offered_per_s: 2_000,
            cpu_permille: match configuration.replication {
                Replication::Coded => {
                    (u32::from(self.cpu_permille) * self.coded_cpu_percent / 100) as u16
                }
                _ => self.cpu_permille,
            },
            egress_permille: (link_permille * self.measured_link_percent / 100) as u16,
            egress_queue_us: if self.measured_link_percent == 100 { egress_queue_us } else { 0 },
            round_lag_us: vec![0; REPLICA_COUNT],
            sync_us: 200,
            median_latency_us: latency_us,
            tail_latency_us: latency_us + latency_us / 100 * noise_percent,
            latency_sample_count: 50,
            ..Report::default()
        }
    }

    /// Returns the input that ends the present epoch, after `alter_report` has seen each report.
    pub fn create_input(&self, alter_report: impl Fn(usize, &mut Report)) -> DecisionInput {
        let reports = (0..REPLICA_COUNT).map(|member| {
            let mut report = self.create_report(member);
            alter_report(member, &mut report);
            self.cluster.create_keyring(member as ReplicaId).sign_value(report)
        });
        let count_bytes = |mode| {
            self.requests_per_s / 2
                * 1_024
                * u64::from(self.get_configuration().replication == mode)
        };
        DecisionInput {
            epoch: self.get_configuration().epoch,
            reports: reports.collect(),
            duration_us: SECOND / 2,
            ledger_time: self.get_configuration().epoch * SECOND / 2,
            request_count: self.requests_per_s / 2,
            request_bytes: self.requests_per_s / 2 * 1_024,
            coded_request_bytes: count_bytes(Replication::Coded),
            lane_request_counts: vec![self.requests_per_s as u32 / 62; REPLICA_COUNT],
            protocol_rules: ProtocolRules { pinned: None, barred: self.barred_protocols.clone() },
            lane_batch_counts: vec![50; REPLICA_COUNT],
            last_proposer: (self.get_configuration().protocol != ProtocolKind::Leaderless)
                .then_some(self.get_leader()),
            ..DecisionInput::default()
        }
    }

    pub fn decide_with(&mut self, alter_input: impl FnOnce(&mut DecisionInput)) -> DecisionRecord {
        let mut input = self.create_input(|_, _| {});
        alter_input(&mut input);
        DecisionRecord { decision: self.learner.decide(&input), input }
    }

    pub fn run_altered_epochs(
        &mut self,
        epoch_count: usize,
        alter_report: impl Fn(usize, &mut Report),
    ) -> Vec<EpochConfiguration> {
        let run_epoch = |_| self.learner.decide(&self.create_input(&alter_report)).configuration;
        (0..epoch_count).map(run_epoch).collect()
    }

    pub fn run_epochs(&mut self, epoch_count: usize) -> Vec<EpochConfiguration> {
        self.run_altered_epochs(epoch_count, |_, _| {})
    }
}
