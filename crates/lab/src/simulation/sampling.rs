//! Samples a short, hostile run from a seed. At most f replicas are Byzantine or lose their disks,
//! and any number crash, pause or are cut off.

mod changes;
mod storage;
mod strategy;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_replica::ReplicaConfig;
use wulan_types::{
    LATEST_RULES_VERSION, MILLISECOND, Micros, Parameters, Policy, ProtocolKind, ReferenceLimits,
    ReplicaId, Replication, SECOND, TRANSFER_OVERHEAD_BYTES, VoteKind, get_fault_bound,
};

use super::plan::{Disruption, DisruptionKind, NEVER, Noise, OperatorOptions, Plan};
use super::traffic::Traffic;
use crate::scenario::{
    FalsificationStrategy, Fault, FaultKind, FaultTargets, LinkOverride, Phase, Rate, Scenario,
    WorkloadMix,
};

/// The share of runs with the adversary.
const ADVERSARY_FRACTION: f64 = 0.4;
/// The share of the other runs that check the bounds of a stable network.
const STABLE_FRACTION: f64 = 1.0 / 3.0;
/// The share of runs with an incident. It doubles for runs with changes.
const INCIDENT_FRACTION: f64 = 0.3;

const BYZANTINE_FAULTS: [FaultKind; 17] = [
    FaultKind::Equivocate,
    FaultKind::Equivocate,
    FaultKind::Equivocate,
    FaultKind::Corrupt,
    FaultKind::Corrupt,
    FaultKind::Mute,
    FaultKind::SlowLeader,
    FaultKind::SlowVotes,
    FaultKind::SlowLanes,
    FaultKind::SlowFastPath,
    FaultKind::WithholdData,
    FaultKind::WithholdFullForms,
    FaultKind::WithholdFullForms,
    FaultKind::Censor,
    FaultKind::LieMetrics,
    FaultKind::WrongReplies,
    FaultKind::Flood,
];

const TRAFFIC_CLASSES: [Traffic; 10] = [
    Traffic::All,
    Traffic::All,
    Traffic::All,
    Traffic::Consensus,
    Traffic::Proposals,
    Traffic::Votes(VoteKind::Prepare),
    Traffic::Votes(VoteKind::Commit),
    Traffic::Batches,
    Traffic::Acks,
    Traffic::HeaderSignatures,
];

/// What the command line fixes of a sampled run.
#[derive(Debug, Clone, Copy, Default)]
pub struct SampleOptions {
    pub replica_count: Option<usize>,
    pub policy: Option<Policy>,
    /// Makes f replicas collude for the whole run.
    pub has_max_byzantine: bool,
    /// Gives the run the adversary.
    pub has_adversary: bool,
}

struct PlanSampler {
    rng: ChaCha8Rng,
    replica_count: usize,
    duration: Micros,
    has_clock_jump: bool,
    /// The members that may be faulty in a run without the adversary, and those of them that lie.
    faulty: Vec<ReplicaId>,
    byzantine: Vec<ReplicaId>,
    disruptions: Vec<Disruption>,
}

/// The modulus is coprime to those of the other choices by seed.
fn has_gateways(seed: u64) -> bool {
    seed % 11 < 4
}

/// Lists the faults that make a withholder's batches look available to only some members, and make
/// every other vote necessary. `variant` decides, so that all other choices of a plan stay as they were.
fn list_companions(fault: &Fault, variant: u64) -> Vec<Fault> {
    use crate::scenario::AckAudience::{Leader, Minority};
    if !matches!(fault.kind, FaultKind::WithholdData | FaultKind::WithholdFullForms) {
        return Vec::new();
    }
    let create_fault = |kind| Fault::new(kind, fault.replicas.clone());
    let audience = [None, Some(Leader), Some(Minority)][(variant % 3) as usize];
    let selective = audience.map(|_| Fault { audience, ..create_fault(FaultKind::WithholdAcks) });
    selective.into_iter().chain((variant % 2 == 1).then(|| create_fault(FaultKind::Mute))).collect()
}

/// Returns the plan of `seed`.
pub fn sample_plan(seed: u64, options: SampleOptions) -> Plan {
    let rng = ChaCha8Rng::seed_from_u64(seed);
    let mut sampler = PlanSampler {
        rng,
        replica_count: 0,
        duration: 0,
        has_clock_jump: false,
        faulty: Vec::new(),
        byzantine: Vec::new(),
        disruptions: Vec::new(),
    };
    sampler.replica_count = options.replica_count.unwrap_or(sampler.choose_item(&[4, 4, 4, 5, 7]));
    let has_adversary = sampler.rng.random_bool(ADVERSARY_FRACTION) || options.has_adversary;
    let adversary = has_adversary.then(|| sampler.sample_strategy(options.has_max_byzantine));
    let has_view_storm = sampler.rng.random_bool(if has_adversary { 0.1 } else { 0.3 });
    let mut scenario = sampler.sample_scenario(seed);
    if has_view_storm {
        // Views last longer than other disruptions, and a stalled cluster is cheap to simulate.
        scenario.phases.truncate(1);
        scenario.phases[0].duration_s += 5.0;
        scenario.phases[0].rate = Rate::Constant(10.0);
    }
    if let Some(strategy) = &adversary {
        sampler.extend_for_steps(&mut scenario, strategy);
    }
    let is_stable = has_adversary || sampler.rng.random_bool(STABLE_FRACTION);
    let stable_duration_us = is_stable.then(|| sampler.add_stable_phase(&mut scenario));
    // The last phase's links stay after the healing, and must carry the protocols' own traffic.
    scenario.phases.last_mut().into_iter().for_each(|phase| phase.bandwidth_mbit = None);
    sampler.duration = scenario.get_duration();
    // Only long remittances are coded, under any policy.
    let is_coded = seed % 5 < 2;
    if is_coded {
        scenario.request_bytes = scenario.request_bytes.max(1_024);
    }
    let mut parameters = sampler.sample_parameters(is_coded);
    // Two seeds in three have references that expire, and one of them fills its tables.
    parameters.references = [None, Some(2), Some(100)][(seed % 3) as usize]
        .map(|capacity| ReferenceLimits { window_us: SECOND, capacity });
    parameters.instant_references = parameters.references;
    // Some tables nearly fill a page from the start, so that repeats are read from the disk.
    if seed.is_multiple_of(15) && scenario.replicas == 4 {
        parameters.synthetic_reference_count = 4 * (wulan_ledger::REFERENCE_PAGE_LENGTH as u32 - 3);
    }
    // Three seeds in seven have the genesis of an earlier release.
    parameters.rules_version = Some(match seed % 7 {
        4 | 5 => LATEST_RULES_VERSION - 1,
        6 => 4,
        _ => LATEST_RULES_VERSION,
    });
    parameters.policy = options.policy.unwrap_or(parameters.policy);
    let twins = if has_adversary {
        Vec::new()
    } else {
        sampler.add_faulty_replicas(options.has_max_byzantine)
    };
    for _ in 0..sampler.choose_item(&[0, 1, 2, 3, 5, 8, 12]) {
        sampler.add_benign_disruption();
    }
    if has_view_storm {
        sampler.add_view_storm();
    }
    let changes = sampler.sample_changes();
    if sampler.rng.random_bool(INCIDENT_FRACTION * if changes.is_empty() { 1.0 } else { 2.0 }) {
        sampler.add_incident(&changes);
    }
    let mut plan = Plan {
        idle_start_us: 0,
        hardware: super::Hardware::default(),
        member_hardware: Default::default(),
        seed,
        scenario,
        parameters,
        // In one seed of five, the replicas become idle between the faults.
        config: ReplicaConfig {
            idle_timeout_us: if seed % 5 == 4 {
                SECOND / 5
            } else {
                ReplicaConfig::default().idle_timeout_us
            },
            ..sampler.sample_config(is_stable)
        },
        noise: sampler.sample_noise(seed),
        skips_startup: sampler.rng.random_bool(0.2),
        skips_suspension: sampler.rng.random_bool(0.5),
        bundles_eagerly: has_gateways(seed),
        next_rules: Vec::new(),
        upgrade: None,
        changes,
        operator: OperatorOptions {
            overlaps_changes: sampler.rng.random(),
            replaces_disks: sampler.rng.random(),
            waits_for_rebuilds: seed.is_multiple_of(2),
        },
        thief: sampler.sample_thief(),
        required_marks: Vec::new(),
        storage: Default::default(),
        disruptions: std::mem::take(&mut sampler.disruptions),
        adversary,
        stable_duration_us,
        reads_statements: true,
        client_port: super::PortSettings::from_seed(seed),
        twins,
    };
    sampler.add_storage(&mut plan);
    if sampler.has_clock_jump {
        start_with_wrong_clocks(&mut plan);
    }
    // A quarter of those keep their rules to the end.
    if plan.parameters.rules_version != Some(LATEST_RULES_VERSION) && sampler.rng.random_bool(0.75)
    {
        let (start, previous_count) = (
            sampler.rng.random_range(0..sampler.duration),
            sampler.rng.random_range(0..=sampler.replica_count),
        );
        let previous_members = sampler.sample_replicas(previous_count);
        plan.upgrade = Some(super::PlannedUpgrade { start, previous_members });
    }
    plan
}

/// Repeats the clock errors of every second seed before the first block, unless half of the clocks
/// have one. Under rules version 3, the first ledger time would then be wrong for good.
fn start_with_wrong_clocks(plan: &mut Plan) {
    let skews = Vec::from_iter(plan.disruptions.iter().filter_map(|disruption| {
        let DisruptionKind::ClockSkew { replica, .. } = disruption.kind else { return None };
        Some((replica, Disruption { start: 0, end: disruption.start / 2, ..disruption.clone() }))
    }));
    let replicas: wulan_types::ReplicaSet = skews.iter().map(|&(replica, _)| replica).collect();
    if 2 * replicas.get_count() >= plan.scenario.replicas {
        plan.skips_startup = false;
    } else if plan.seed.is_multiple_of(2) {
        plan.skips_startup = true;
        plan.disruptions
            .extend(skews.into_iter().map(|(_, skew)| skew).filter(|skew| skew.end > 0));
    }
}

impl PlanSampler {
    fn choose_item<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).expect("items is not empty")
    }

    fn sample_replicas(&mut self, count: usize) -> Vec<ReplicaId> {
        let mut ids: Vec<_> = (0..self.replica_count as ReplicaId).collect();
        ids.shuffle(&mut self.rng);
        ids.truncate(count);
        ids
    }

    fn sample_subset(&mut self) -> Vec<ReplicaId> {
        let count = self.rng.random_range(1..=self.replica_count);
        self.sample_replicas(count)
    }

    fn sample_scenario(&mut self, seed: u64) -> Scenario {
        let mut near = self.sample_replicas(self.replica_count);
        let far = near.split_off(self.rng.random_range(1..self.replica_count));
        let phases =
            (0..self.rng.random_range(1..=3)).map(|index| self.sample_phase(index)).collect();
        Scenario {
            name: "sampled".into(),
            back_office: None,
            seed,
            replicas: self.replica_count,
            terminals: 3 * self.replica_count as u32,
            accounts: 4 * self.replica_count as u32,
            request_bytes: TRANSFER_OVERHEAD_BYTES + self.choose_item(&[0, 0, 0, 100, 4_000]),
            workload: WorkloadMix {
                follows_feeds: false,
                account_zipf: 1.0,
                bank_zipf: self.choose_item(&[0.0, 1.0, 3.0]),
                retry_fraction: 0.15,
                read_fraction: 0.2,
                overdraft_fraction: 0.05,
                reference_fraction: 0.5,
                reference_reuse_fraction: 0.4,
                reference_late_repeat_fraction: 0.0,
                reference_terms_fraction: 0.6,
                reference_lifetime_s: None,
                // The seed decides, so that all other choices of a plan stay as they were.
                two_phase_fraction: if seed % 4 == 3 { 0.4 } else { 0.0 },
                gateway_fraction: if has_gateways(seed) { 0.9 } else { 0.0 },
                two_phase_decline_fraction: 0.2,
                two_phase_timeout_fraction: 0.1,
                acceptance_timeout_s: Some(1.0),
            },
            sites: [("near".into(), near), ("far".into(), far)].into(),
            phases,
        }
    }

    fn sample_phase(&mut self, index: usize) -> Phase {
        let rtt_ms = self.choose_item(&[1.0, 5.0, 5.0, 20.0, 20.0, 60.0, 200.0]);
        let far_link = self.rng.random_bool(0.3).then(|| LinkOverride {
            between: ["near".into(), "far".into()],
            rtt_ms: Some(self.choose_item(&[30.0, 100.0, 300.0])),
            ..LinkOverride::default()
        });
        Phase {
            name: format!("phase_{index}"),
            duration_s: self.rng.random_range(0.5..2.0),
            rate: Rate::Constant(self.choose_item(&[2.0, 10.0, 20.0, 20.0, 40.0, 100.0])),
            rtt_ms,
            jitter_ms: rtt_ms * self.choose_item(&[0.0, 0.1, 1.0, 3.0]),
            loss_percent: self.choose_item(&[0.0, 0.0, 2.0]),
            bandwidth_mbit: self.rng.random_bool(0.15).then(|| self.choose_item(&[0.3, 3.0])),
            links: far_link.into_iter().collect(),
            ..Phase::default()
        }
    }

    /// Appends the links that stay after the healing, and returns how long they are observed.
    fn add_stable_phase(&mut self, scenario: &mut Scenario) -> Micros {
        let rtt_ms = self.choose_item(&[2.0, 10.0, 10.0, 40.0]);
        scenario.phases.push(Phase {
            name: "stable".into(),
            duration_s: 0.001,
            rate: Rate::Constant(0.0),
            rtt_ms,
            jitter_ms: rtt_ms / 10.0,
            ..Phase::default()
        });
        self.choose_item(&[1, 1, 1, 1, 2, 2, 2, 10]) * SECOND
    }

    fn sample_parameters(&mut self, is_coded: bool) -> Parameters {
        let is_coded =
            self.rng.random_bool(if self.replica_count > 4 { 0.7 } else { 0.2 }) || is_coded;
        let replication = if is_coded { Replication::Coded } else { Replication::Full };
        let fixed = Policy::FixedWith(self.choose_item(&ProtocolKind::ALL), replication);
        let policy = match self.rng.random_range(0..16) {
            0..6 => Policy::Rotate,
            6..12 => fixed,
            12 => Policy::WaitingZyzzyva,
            13 => Policy::Forest,
            _ => Policy::Learned,
        };
        Parameters {
            validity_after_us: self.choose_item(&[2, 30, 30]) * SECOND,
            duplicate_grace_us: self.choose_item(&[1, 5]) * SECOND,
            epoch_duration_us: self.choose_item(&[20, 100, 100, 250, 500]) * MILLISECOND,
            snapshot_interval_us: self.choose_item(&[200, 1_000, 15_000]) * MILLISECOND,
            lane_closure_us: self.choose_item(&[300, 1_500]) * MILLISECOND,
            ..Parameters::create_with_latest_rules(policy)
        }
    }

    /// Lowers some limits so far that the small load reaches them, unless latency is checked.
    fn sample_config(&mut self, is_stable: bool) -> ReplicaConfig {
        let mut config = ReplicaConfig::default();
        let mempool = &mut config.mempool;
        mempool.min_egress_bytes_per_s = self.choose_item(&[2_000, mempool.min_egress_bytes_per_s]);
        if !is_stable && mempool.min_egress_bytes_per_s == 2_000 {
            mempool.thin_form_permille = 0;
        }
        if !is_stable && self.rng.random_bool(0.3) {
            mempool.batch_bytes = self.choose_item(&[300, mempool.batch_bytes]);
            mempool.cluster_requests_per_s =
                self.choose_item(&[200, mempool.cluster_requests_per_s]);
            mempool.cluster_window_bytes = self.choose_item(&[0, mempool.cluster_window_bytes]);
            mempool.retention_us = self.choose_item(&[0, mempool.retention_us]);
            config.max_pending_requests = self.choose_item(&[10, config.max_pending_requests]);
        }
        config
    }

    fn sample_noise(&mut self, seed: u64) -> Noise {
        // The seed decides, so that all other choices of a plan stay as they were.
        let (executor_stall_fraction, stall_ms) =
            [(0.0, 0), (0.3, 4), (0.0, 0), (0.02, 150)][(seed / 11 % 4) as usize];
        Noise {
            tick_us: self.choose_item(&[250, 1_000, 2_000]),
            mean_sync_us: self.choose_item(&[400, 400, 4_000, 20_000]),
            mean_verification_us: self.choose_item(&[150, 150, 5_000]),
            mean_job_us: self.choose_item(&[2, 2, 100]) * MILLISECOND,
            drop_fraction: self.choose_item(&[0.0, 0.0, 0.0, 0.005, 0.03, 0.15]),
            duplicate_fraction: self.choose_item(&[0.0, 0.02]),
            straggler_fraction: self.choose_item(&[0.0, 0.0, 0.01, 0.1]),
            executor_stall_fraction,
            mean_executor_stall_us: stall_ms * MILLISECOND,
        }
    }

    fn sample_length(&mut self) -> Micros {
        let limit = self.choose_item(&[20, 200, 1_000, 1_000, 3_000]) * MILLISECOND;
        self.rng.random_range(limit / 4..=limit)
    }

    /// Adds `kind` for a random interval within the phases.
    fn add_disruption(&mut self, kind: DisruptionKind) {
        let start = self.rng.random_range(0..self.duration);
        let end = (start + self.sample_length()).min(self.duration);
        self.disruptions.push(Disruption { start, end, kind });
    }

    fn sample_fault(&mut self, kind: FaultKind, replicas: FaultTargets) -> Fault {
        use FalsificationStrategy::{Extreme, ForceWorst, Freeze, Thrash};
        Fault {
            delay_ms: kind.has_delay().then(|| self.choose_item(&[5.0, 30.0, 150.0, 600.0])),
            strategy: (kind == FaultKind::LieMetrics)
                .then(|| self.choose_item(&[ForceWorst, Thrash, Freeze, Extreme])),
            cpu_percent: (kind == FaultKind::SlowHost)
                .then(|| self.choose_item(&[2.0, 10.0, 50.0])),
            ..Fault::new(kind, replicas)
        }
    }

    fn sample_fault_disruption(
        &mut self,
        kind: FaultKind,
        replicas: FaultTargets,
    ) -> DisruptionKind {
        let fault = self.sample_fault(kind, replicas);
        DisruptionKind::Fault { fault, copy_age: self.sample_length() }
    }

    /// Makes up to f replicas faulty, and returns those that are twins.
    fn add_faulty_replicas(&mut self, has_max_byzantine: bool) -> Vec<ReplicaId> {
        let faulty = self.sample_replicas(get_fault_bound(self.replica_count));
        let mut groups: [Vec<_>; 4] = Default::default();
        let roles: &[usize] =
            if has_max_byzantine { &[0, 0, 0, 1] } else { &[0, 0, 0, 0, 1, 1, 2, 2, 3, 4] };
        let (common_role, is_mixed) = (self.choose_item(roles), self.rng.random_bool(0.3));
        for &id in &faulty {
            let role = if is_mixed { self.choose_item(roles) } else { common_role };
            groups.get_mut(role).into_iter().for_each(|group| group.push(id));
        }
        let [attackers, twins, wiped, dead] = groups;
        self.byzantine = [&twins[..], &attackers].concat();
        // The colluders of `has_max_byzantine` must not crash for good.
        self.faulty = if has_max_byzantine { Vec::new() } else { faulty };
        if !attackers.is_empty() {
            self.add_byzantine_faults(&attackers, has_max_byzantine);
        }
        if !twins.is_empty() {
            self.add_twin_partitions();
        }
        for id in wiped {
            for _ in 0..self.rng.random_range(1..=2) {
                let kind = self.choose_item(&[FaultKind::Wipe, FaultKind::Rollback]);
                let kind = match self.rng.random_bool(0.25) {
                    true => DisruptionKind::LogDamage { replica: id },
                    false => self.sample_fault_disruption(kind, FaultTargets::List(vec![id])),
                };
                self.add_disruption(kind);
            }
        }
        for id in dead {
            let kind = self.sample_fault_disruption(FaultKind::Crash, FaultTargets::List(vec![id]));
            let start = self.rng.random_range(0..self.duration);
            self.disruptions.push(Disruption { start, end: NEVER, kind });
        }
        twins
    }

    fn add_byzantine_faults(&mut self, attackers: &[ReplicaId], is_permanent: bool) {
        for _ in 0..self.rng.random_range(1..=3) {
            let kind = self.choose_item(&BYZANTINE_FAULTS);
            let kind = self.sample_fault_disruption(kind, FaultTargets::List(attackers.to_vec()));
            // A late start lets a Byzantine replica become the leader first.
            let start = self.rng.random_range(0..self.duration) * self.rng.random_range(0..=1);
            let end = self.choose_item(&[self.duration, NEVER]);
            let (start, end) = if is_permanent { (start / 4, NEVER) } else { (start, end) };
            if let DisruptionKind::Fault { fault, .. } = &kind {
                let companions = list_companions(fault, self.duration / MILLISECOND).into_iter();
                self.disruptions.extend(companions.map(|fault| Disruption {
                    start,
                    end,
                    kind: fault.into(),
                }));
            }
            self.disruptions.push(Disruption { start, end, kind });
        }
    }

    fn add_twin_partitions(&mut self) {
        let mut start = self.rng.random_range(0..self.duration / 2);
        while start < self.duration {
            let end = (start + self.sample_length()).min(self.duration);
            let count = (self.replica_count + self.rng.random_range(0..=1)) / 2;
            let recipients = self.sample_replicas(count);
            if self.rng.random_bool(0.5) {
                let others: Vec<_> = (0..self.replica_count as ReplicaId)
                    .filter(|id| !recipients.contains(id))
                    .collect();
                for (sources, targets) in [(&recipients, &others), (&others, &recipients)] {
                    let (sources, targets) = (sources.clone(), targets.clone());
                    let kind =
                        DisruptionKind::Partition { sources, targets, traffic: Traffic::Consensus };
                    self.disruptions.push(Disruption { start, end, kind });
                }
            }
            let kind = DisruptionKind::TwinPartition { recipients };
            self.disruptions.push(Disruption { start, end, kind });
            start = end;
        }
    }

    /// Drops other proposals and votes in each of many consecutive intervals, so that one slot
    /// goes through several views with different replicas prepared and locked.
    fn add_view_storm(&mut self) {
        let everyone = self.sample_replicas(self.replica_count);
        let mut start = self.rng.random_range(0..SECOND);
        while start < self.duration {
            let end = (start + self.rng.random_range(SECOND / 4..2 * SECOND)).min(self.duration);
            let commit_receiver_count = self.choose_item(&[0, 0, 1]);
            let prepare_receiver_count =
                self.choose_item(&[0, 1, 1, self.replica_count / 2, self.replica_count]);
            let proposal_receiver_count = self.rng.random_range(1..=self.replica_count);
            for (traffic, receiver_count) in [
                (Traffic::Votes(VoteKind::Commit), commit_receiver_count),
                (Traffic::Votes(VoteKind::Prepare), prepare_receiver_count),
                (Traffic::Proposals, proposal_receiver_count),
            ] {
                let targets = self.sample_replicas(self.replica_count - receiver_count);
                let kind =
                    DisruptionKind::Partition { sources: everyone.clone(), targets, traffic };
                self.disruptions.push(Disruption { start, end, kind });
            }
            let sources = self.sample_replicas(get_fault_bound(self.replica_count));
            let kind = DisruptionKind::Partition {
                sources,
                targets: everyone.clone(),
                traffic: Traffic::ViewReports,
            };
            self.disruptions.push(Disruption { start, end, kind });
            start = end;
        }
    }

    /// Moves the clocks of any set of replicas together, by an hour or a year.
    fn add_clock_jump(&mut self) {
        self.has_clock_jump = true;
        let offset_us = self.choose_item(&[-3_600, 3_600, 365 * 86_400]) * SECOND as i64;
        let start = self.rng.random_range(0..self.duration);
        let end = (start + self.sample_length()).min(self.duration);
        for replica in self.sample_subset() {
            let kind = DisruptionKind::ClockSkew { replica, offset_us };
            self.disruptions.push(Disruption { start, end, kind });
        }
    }

    fn add_benign_disruption(&mut self) {
        let replica = self.sample_replicas(1)[0];
        let kind = match self.rng.random_range(0..16) {
            0..5 => DisruptionKind::Partition {
                sources: self.sample_subset(),
                targets: self.sample_subset(),
                traffic: self.choose_item(&TRAFFIC_CLASSES),
            },
            5..8 => {
                DisruptionKind::CrashAtWrite { replica, write_count: self.rng.random_range(1..20) }
            }
            8 => DisruptionKind::PowerLoss { replicas: self.sample_replicas(self.replica_count) },
            9 => DisruptionKind::PowerLoss { replicas: self.sample_subset() },
            10 if self.rng.random_bool(0.3) => return self.add_clock_jump(),
            10 => {
                let offset_us = self.sample_length() as i64 * self.choose_item(&[-1, 1]);
                DisruptionKind::ClockSkew { replica, offset_us }
            }
            11 if self.rng.random_bool(0.3) => DisruptionKind::FullDisk { replica },
            11 => DisruptionKind::SlowDisk { replica, extra_us: self.sample_length() / 4 },
            selector => {
                let kind = self.choose_item(&[
                    FaultKind::Crash,
                    FaultKind::Pause,
                    FaultKind::Isolate,
                    FaultKind::SlowHost,
                ]);
                let targets = match selector {
                    12 => FaultTargets::List(self.sample_subset()),
                    13 => FaultTargets::List(vec![replica]),
                    _ => FaultTargets::Leader,
                };
                self.sample_fault_disruption(kind, targets)
            }
        };
        self.add_disruption(kind);
    }
}
