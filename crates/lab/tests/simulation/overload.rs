//! More load than the cluster carries, and disturbances that are no overload.

use wulan_lab::records::Answer;
use wulan_lab::scenario::{FaultKind, Scenario};
use wulan_lab::simulation::{Hardware, Plan, run_plan};
use wulan_lab::summary::PhaseSummary;
use wulan_replica::{PeerMessage, TransferResponse};
use wulan_types::{MILLISECOND, Policy, ProtocolKind, Replication, SECOND};

use crate::support::{add_disruption, create_fault, run_checked};

/// Seven links of 5 MB/s carry at most 710 requests of 8 KiB a second.
const SCENARIO: &str = r#"
name = "overload"
seed = 1
replicas = 7
terminals = 70
accounts = 1000
request_bytes = 8192
workload = { bank_zipf = 1.0 }
phase = [
  { name = "onset", duration_s = 3, rate = 1100, rtt_ms = 30, bandwidth_mbit = 40 },
  { name = "overload", duration_s = 3, rate = 1100, rtt_ms = 30, bandwidth_mbit = 40 },
  { name = "drain", duration_s = 1, rate = 100, rtt_ms = 30 },
]
"#;

#[test]
fn fetches_do_not_crowd_out_batches_on_saturated_links() {
    let plan = Plan::from_scenario(Scenario::parse_toml(SCENARIO).unwrap(), Policy::DEFAULT, 0);
    let summary = run_plan(&plan, false).summary;
    assert!(summary.check.passed, "{:?}", summary.check.violations);
    let saved_per_s = summary.phases[1].saved_per_s;
    assert!(saved_per_s > 400.0, "saved_per_s is {saved_per_s}");
}

const BURST_SCENARIO: &str = r#"
name = "burst"
seed = 1
replicas = 4
terminals = 1000
accounts = 1000
request_bytes = 1024
workload = { bank_zipf = 2.5 }
phase = [
  { name = "warm_up", duration_s = 4, rate = 30, rtt_ms = 200, bandwidth_mbit = 8 },
  { name = "burst", duration_s = 0.05, rate = 100000, rtt_ms = 200, bandwidth_mbit = 8 },
  { name = "drain", duration_s = 6, rate = 30, rtt_ms = 200, bandwidth_mbit = 8 },
]
"#;

#[test]
fn burst_on_narrow_uplinks_does_not_stall_a_bare_quorum() {
    for protocol in [ProtocolKind::Leaderless, ProtocolKind::Zyzzyva] {
        let scenario = Scenario::parse_toml(BURST_SCENARIO).unwrap();
        let mut plan = Plan::from_scenario(scenario, Policy::Fixed(protocol), 0);
        plan.set_hardware(Hardware { core_count: 64, entry_cost_us: 1.0, ..Hardware::default() });
        add_disruption(&mut plan, 0..10 * SECOND, create_fault(FaultKind::Crash, &[3]));
        let gap_ms = run_checked(&plan).summary.phases[2].longest_gap_ms;
        assert!(gap_ms < 800.0, "longest_gap_ms is {gap_ms} under {protocol}");
    }
}

/// Plans `phases` for 7 replicas, each a name, seconds, a rate and further keys. Each simulated
/// request stands for `hardware.request_weight` real ones.
fn plan_phases(hardware: Hardware, phases: &[(&str, u32, u32, &str)]) -> Plan {
    let phases: String = (phases.iter())
        .map(|(name, duration_s, rate, keys)| {
            format!("{{ name = '{name}', duration_s = {duration_s}, rate = {rate}, {keys} }},")
        })
        .collect();
    let text = format!(
        "name = 'overload'\nseed = 1\nreplicas = 7\nterminals = 350\naccounts = 1000\n\
         request_bytes = 1024\nworkload = {{ bank_zipf = 1.0, retry_fraction = 0.01 }}\nphase = [{phases}]"
    );
    let policy = Policy::Fixed(ProtocolKind::Zyzzyva);
    let mut plan = Plan::from_scenario(Scenario::parse_toml(&text).unwrap(), policy, 0);
    plan.noise.tick_us = MILLISECOND;
    plan.set_hardware(hardware);
    plan
}

fn run_phases(hardware: Hardware, phases: &[(&str, u32, u32, &str)]) -> Vec<PhaseSummary> {
    let summary = run_plan(&plan_phases(hardware, phases), false).summary;
    assert!(summary.check.passed, "{:?}", summary.check.violations);
    summary.phases
}

fn create_hardware() -> Hardware {
    Hardware { request_weight: 50.0, ..Hardware::default() }
}

/// Returns the throughput under `factor` times the `capacity`, which is what the limit in
/// `hardware` or `keys` sustains without refusals.
fn run_overload(
    hardware: Hardware,
    keys: &str,
    capacity: u32,
    factor: u32,
    seed_offset: u64,
) -> f64 {
    let mut plan = plan_phases(
        hardware,
        &[
            ("warm_up", 3, capacity / 2, keys),
            ("normal", 2, capacity / 2, keys),
            ("onset", 4, factor * capacity, keys),
            ("overload", 6, factor * capacity, keys),
            ("drain", 5, capacity / 2, keys),
            ("after", 2, capacity / 2, keys),
        ],
    );
    plan.scenario.seed += seed_offset;
    let summary = run_checked(&plan).summary;
    let [_, normal, _, overload, _, after] = &summary.phases[..] else { unreachable!() };
    assert_eq!((overload.unanswered, after.saved), (0, after.offered), "{factor} times");
    let [normal_ms, after_ms] = [normal, after].map(|phase| phase.p99_ms.unwrap());
    assert!(after_ms <= 1.25 * normal_ms, "{factor} times: {after_ms} ms, {normal_ms} before");
    overload.saved_per_s
}

fn check_overload(hardware: Hardware, keys: &str, capacity: u32, factors: &[u32]) {
    for &factor in factors {
        let saved_per_s = run_overload(hardware, keys, capacity, factor, 0);
        assert!(saved_per_s >= 0.9 * f64::from(capacity), "{factor} times: {saved_per_s}/s");
    }
}

#[test]
fn overloaded_links_keep_their_throughput_and_recover() {
    check_overload(create_hardware(), "rtt_ms = 30, bandwidth_mbit = 800", 2_350, &[2, 5]);
}

#[test]
fn overloaded_interfaces_keep_their_throughput_and_recover() {
    let hardware = Hardware { packets_per_s: Some(145_000), ..create_hardware() };
    check_overload(hardware, "rtt_ms = 30", 1_700, &[2, 5]);
}

#[test]
fn overloaded_executors_keep_their_throughput_and_recover() {
    // One core executes 50 entries of 7 µs for each request.
    check_overload(create_hardware(), "rtt_ms = 30", 2_800, &[5]);
    let rates =
        [0, 1, 2].map(|offset| run_overload(create_hardware(), "rtt_ms = 30", 2_800, 2, offset));
    assert!(rates.iter().sum::<f64>() / 3.0 >= 0.93 * 2_800.0, "{rates:?}");
    assert!(rates.iter().all(|&rate| rate >= 0.9 * 2_800.0), "{rates:?}");
}

/// Each closing cut then waits longer for its execution than a view's timeout.
#[test]
fn backlog_of_all_executors_replaces_no_leader() {
    let keys = "rtt_ms = 30";
    let phases =
        run_phases(create_hardware(), &[("normal", 3, 1_400, keys), ("onset", 3, 5_600, keys)]);
    assert!(phases[1].p50_ms.is_none_or(|latency_ms| latency_ms > 500.0), "{:?}", phases[1].p50_ms);
    assert_eq!(phases[1].view_changes, 0);
}

/// Returns the longest time without a receipt for each of four seeds. Each replica executes 14,000
/// real requests a second, and the load steps from 4,200 to 142,500.
fn measure_gaps_after_tenfold_step(request_weight: u32) -> [f64; 4] {
    let hardware = Hardware {
        core_count: 2,
        entry_cost_us: 70.0,
        request_weight: request_weight.into(),
        ..create_hardware()
    };
    let (keys, rate, step_rate) = ("rtt_ms = 20", 4_200 / request_weight, 142_500 / request_weight);
    let phases =
        [("normal", 4, rate, keys), ("step", 8, step_rate, keys), ("drain", 6, rate, keys)];
    [1, 2, 3, 4].map(|seed| {
        let mut plan = plan_phases(hardware, &phases);
        plan.scenario.seed = seed;
        let phases = run_checked(&plan).summary.phases;
        phases.iter().map(|phase| phase.longest_gap_ms).fold(0.0, f64::max)
    })
}

/// At this weight the lanes' least windows hold 1.4 s of work.
#[test]

fn sudden_tenfold_load_does_not_stop_receipts() {
    let gaps_ms = measure_gaps_after_tenfold_step(50);
    assert!(gaps_ms.iter().all(|&gap_ms| gap_ms < 2_000.0), "no receipt for {gaps_ms:?} ms");
}

#[test]
fn exhausted_core_thread_limits_the_blocks_of_a_tenfold_load() {
    let gaps_ms = measure_gaps_after_tenfold_step(20);
    assert!(gaps_ms.iter().sum::<f64>() / 4.0 < 2_000.0, "no receipt for {gaps_ms:?} ms");
}

/// Bank 0 sends 5,000 requests at once, and then five times the lanes' rate limit of 400 a second.
/// Bank 1 sends a third of its share.
const FLOOD_SCENARIO: &str = r#"
name = "flood"
seed = 1
replicas = 4
terminals = 200
accounts = 1000
request_bytes = 200
workload = { bank_zipf = 6.0 }
phase = [
  { name = "quiet", duration_s = 1, rate = 50, rtt_ms = 6 },
  { name = "onset", duration_s = 0.1, rate = 50000, rtt_ms = 6 },
  { name = "flood", duration_s = 10, rate = 2000, rtt_ms = 6 },
]
"#;

#[test]
fn flood_above_a_low_request_rate_limit_delays_no_other_bank() {
    let scenario = Scenario::parse_toml(FLOOD_SCENARIO).unwrap();
    let mut plan = Plan::from_scenario(scenario, Policy::Fixed(ProtocolKind::Zyzzyva), 0);
    plan.noise.tick_us = MILLISECOND;
    plan.config.mempool.cluster_requests_per_s = 400;
    assert_other_banks_are_served(&plan, 500);
}

/// Asserts that the banks other than 0 send over `min_count` transfers, and each settles within 3.5 s.
fn assert_other_banks_are_served(plan: &Plan, min_count: usize) {
    let requests = Vec::from_iter(run_checked(plan).requests.into_iter().filter(|request| {
        request.operation.get_transfer().is_some_and(|(from, ..)| from.bank.0 != 0)
    }));
    let failures = requests.iter().filter(|request| {
        !matches!(request.answer, Answer::Receipt { .. })
            || request.answered_at - request.due_at > 7 * SECOND / 2
    });
    let (failure_count, request_count) = (failures.count(), requests.len());
    assert!(request_count > min_count, "request_count is {request_count}");
    assert!(failure_count == 0, "{failure_count} of {request_count} are refused or late");
}

/// Bank 0 offers three times what the uplinks carry, and the others together a sixth of it.
#[test]
fn flood_of_large_requests_on_narrow_links_delays_no_other_bank() {
    let mut scenario = Scenario::parse_toml(FLOOD_SCENARIO).unwrap();
    (scenario.request_bytes, scenario.workload.bank_zipf) = (120_000, 4.5);
    for (phase, rate) in scenario.phases.iter_mut().zip([2.0, 2_000.0, 75.0]) {
        (phase.rate, phase.bandwidth_mbit) =
            (wulan_lab::scenario::Rate::Constant(rate), Some(20.0));
    }
    let mut plan = Plan::from_scenario(scenario, Policy::DEFAULT, 0);
    plan.noise.tick_us = MILLISECOND;
    assert_other_banks_are_served(&plan, 20);
}

#[test]
fn nothing_is_refused_below_capacity() {
    let crash = |replicas| {
        format!(
            "rtt_ms = 50, fault = [{{ kind = 'crash', replicas = {replicas}, at_s = 1, for_s = 3 }}]"
        )
    };
    let phases = run_phases(
        create_hardware(),
        &[
            ("idle", 3, 2, "rtt_ms = 5"),
            ("step", 3, 2_000, "rtt_ms = 5"),
            ("long_links", 3, 2_000, "rtt_ms = 200"),
            ("loss", 3, 2_000, "rtt_ms = 200, loss_percent = 5"),
            ("short_links", 4, 2_000, "rtt_ms = 50"),
            ("leader_crash", 12, 2_000, &crash("'leader'")),
            ("two_down", 4, 2_000, &crash("[1, 4]")),
        ],
    );
    for phase in phases {
        assert_eq!(phase.saved, phase.offered, "{}", phase.name);
        assert!(phase.p99_ms.unwrap() < 2_000.0, "{}: {:?}", phase.name, phase.p99_ms);
    }
}

#[test]
fn copies_that_a_burst_deferred_are_fetched_at_the_rate_of_idle_links() {
    let hardware = Hardware {
        core_count: 6,
        entry_cost_us: 2.0,
        packets_per_s: Some(135_000),
        ..create_hardware()
    };
    let mut plan = plan_phases(hardware, &[("burst", 8, 2_200, "rtt_ms = 10")]);
    plan.parameters.policy = Policy::FixedWith(ProtocolKind::Zyzzyva, Replication::Coded);
    plan.parameters.epoch_duration_us = SECOND;
    plan.parameters.snapshot_interval_us = SECOND;
    // After a restart, only the scrub finds the copies that are still missing.
    add_disruption(
        &mut plan,
        5 * SECOND..5 * SECOND + 200 * MILLISECOND,
        create_fault(FaultKind::Crash, &[0]),
    );
    let recovery_time = run_checked(&plan).recovery_time;
    assert!(recovery_time < 10 * SECOND, "recovery_time is {recovery_time} us");
}

/// Four uplinks of 20 Mbit/s carry about 145 of these requests a second.
const SATURATION_SCENARIO: &str = r#"
name = "saturation"
seed = 1
replicas = 4
terminals = 40
accounts = 100
request_bytes = 20000
workload = { bank_zipf = 6.0 }
phase = [{ name = "load", duration_s = 10, rate = 250, rtt_ms = 10, bandwidth_mbit = 20 }]
"#;

#[test]
fn batches_on_saturated_links_are_not_downloaded_too() {
    let scenario = Scenario::parse_toml(SATURATION_SCENARIO).unwrap();
    let mut plan = Plan::from_scenario(scenario, Policy::Fixed(ProtocolKind::Pbft), 0);
    plan.noise.tick_us = MILLISECOND;
    let mut downloaded_bytes = 0;
    let outcome = wulan_lab::simulation::run_scripted_plan(&plan, |transit| {
        // Real links do not all queue equally long.
        let is_batch = matches!(transit.message, PeerMessage::Batch(_));
        if is_batch && transit.to == 3 && (3 * SECOND..9 * SECOND).contains(&transit.time) {
            transit.delay = Some(300 * MILLISECOND);
        }
        if let PeerMessage::TransferResponse {
            response: TransferResponse::Batches(batches), ..
        } = &transit.message
        {
            downloaded_bytes += batches.iter().map(|batch| batch.get_bytes().len()).sum::<usize>();
        }
    });
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    assert!(downloaded_bytes < 100_000, "downloaded_bytes is {downloaded_bytes}");
}

/// Returns the share of the time in which member 3 is not ready, beside saturated links.
fn measure_unready_share(has_withholder: bool) -> f64 {
    let scenario = Scenario::parse_toml(SATURATION_SCENARIO).unwrap();
    let mut plan = Plan::from_scenario(scenario, Policy::Fixed(ProtocolKind::Pbft), 0);
    (plan.noise.tick_us, plan.config.mempool.retention_us) = (MILLISECOND, 0);
    crate::support::mark_byzantine(&mut plan, &[1]);
    let mut samples = std::collections::BTreeMap::new();
    let outcome = wulan_lab::simulation::run_scripted_plan(&plan, |transit| {
        let is_batch = matches!(transit.message, PeerMessage::Batch(_));
        let is_response = matches!(transit.message, PeerMessage::TransferResponse { .. });
        let is_withheld = (transit.from, transit.to) == (1, 3) && (is_batch || is_response);
        transit.drop_if(has_withholder && is_withheld);
        if transit.time < 10 * SECOND {
            let is_ready = || (transit.get_status)(3).is_some_and(|status| status.is_ready);
            samples.entry(transit.time / (SECOND / 10)).or_insert_with(is_ready);
        }
    });
    assert!(outcome.summary.check.passed, "{:?}", outcome.summary.check.violations);
    samples.values().filter(|&&is_ready| !is_ready).count() as f64 / samples.len() as f64
}

#[test]
#[should_panic(expected = "is kept behind")] // journal/bugs/b1554-downloads-on-saturated-links.md
fn withholder_keeps_no_replica_behind_on_saturated_links() {
    let [control_share, share] = [false, true].map(measure_unready_share);
    assert_eq!(control_share, 0.0);
    assert!(share == 0.0, "replica 3 is kept behind for {share} of the time");
}
