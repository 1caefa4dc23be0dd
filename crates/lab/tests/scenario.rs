//! The scenario schema and the workload that it yields.

use std::path::Path;

use wulan_lab::scenario::{FaultTargets, Scenario, ScenarioOptions};
use wulan_lab::workload::Workload;
use wulan_types::testing::HashScheme;
use wulan_types::{BankId, Operation, Policy, SECOND};

const SCENARIO: &str = r#"
name = "test"
seed = 1
replicas = 7
terminals = 700
accounts = 5000
request_bytes = 1024
workload = { bank_zipf = 1.0, account_zipf = 0.99, retry_fraction = 0.05, read_fraction = 0.1, overdraft_fraction = 0.02 }
sites = { a = [0, 1], b = [2, 6] }

[[phase]]
name = "ramp"
duration_s = 10
rate = [0, 10000]
rtt_ms = 20
jitter_ms = 1
link = [{ between = ["b", "a"], rtt_ms = 100 }, { between = ["a", "a"], loss_percent = 2 }]
fault = [{ kind = "crash", replicas = [1, 6], at_s = 8, for_s = 60 }]

[[phase]]
name = "flat"
duration_s = 2.5
rate = 4000
rtt_ms = 5
fault = [{ kind = "slow_leader", replicas = "leader", at_s = 1, delay_ms = 80 }]
"#;

#[test]
fn parses_every_shipped_scenario() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    for entry in std::fs::read_dir(directory).unwrap() {
        if entry.as_ref().unwrap().path().is_dir() {
            continue;
        }
        Scenario::read_file(&entry.unwrap().path()).unwrap();
    }
}

#[test]
fn accepts_byte_order_mark_and_crlf() {
    let text = format!("\u{feff}{}", SCENARIO.replace('\n', "\r\n"));
    assert_eq!(Scenario::parse_toml(&text).unwrap(), Scenario::parse_toml(SCENARIO).unwrap());
}

#[test]
fn names_the_cause_of_each_error() {
    for (old, new, expected_message) in [
        ("jitter_ms", "jiter_ms", "unknown field `jiter_ms`"),
        ("[1, 6]", "[1, 7]", "replica index is 7, expected 0 to 6"),
        ("[2, 6]", "[1, 6]", "replica index 1 appears twice"),
        (r#"["b", "a"]"#, r#"["c", "a"]"#, r#"site "c" is not in [sites]"#),
        (r#""leader""#, r#""follower""#, "replicas must be a list"),
        (", delay_ms = 80", "", "delay_ms is required"),
        ("at_s = 8", "at_s = 10", "at_s is 10"),
        ("rate = 4000", "rate = nan", "rate is NaN"),
    ] {
        let error = Scenario::parse_toml(&SCENARIO.replace(old, new)).unwrap_err();
        assert!(format!("{error:#}").contains(expected_message), "{error:#}");
    }
}

#[test]
fn resolves_links_and_fault_intervals() {
    let scenario = Scenario::parse_toml(SCENARIO).unwrap();
    let link = scenario.get_link(0, 0, 6);
    assert_eq!((link.round_trip_us, link.jitter_us), (100_000, 1_000));
    assert_eq!(link, scenario.get_link(0, 6, 0));
    assert_eq!(scenario.get_link(0, 0, 1).loss_fraction, 0.02);
    assert_eq!(scenario.get_link(0, 2, 6).round_trip_us, 20_000);
    let intervals: Vec<_> =
        scenario.list_faults().iter().map(|fault| fault.start..fault.end).collect();
    assert_eq!(intervals, [8_000_000..12_500_000, 11_000_000..12_500_000]);
    assert_eq!([0, 10 * SECOND, 99 * SECOND].map(|time| scenario.find_phase(time)), [0, 1, 1]);
}

#[test]
fn overrides_scale_rates_and_drop_missing_replicas() {
    let options = ScenarioOptions { rate_scale: 0.5, replicas: Some(4), ..Default::default() };
    let scenario = options.apply_overrides(Scenario::parse_toml(SCENARIO).unwrap()).unwrap();
    assert_eq!(scenario.phases[1].rate.get_bounds(), [2000.0; 2]);
    assert_eq!(scenario.phases[0].faults[0].replicas, FaultTargets::List(vec![1]));
}

#[test]
fn partitioned_arrivals_have_the_scenario_rate_and_mix() {
    let workload = Workload::new(&Scenario::parse_toml(SCENARIO).unwrap());
    workload.create_genesis(&HashScheme, Policy::Rotate).validate_contents().unwrap();
    let sample_arrivals = || -> Vec<_> {
        [0..100, 100..700, 0..0]
            .into_iter()
            .flat_map(|terminals| workload.create_arrivals(terminals.collect()))
            .collect()
    };
    let arrivals = sample_arrivals();
    assert_eq!(arrivals, sample_arrivals());
    let assert_count = |expected: f64, filter: &dyn Fn(&wulan_lab::workload::Arrival) -> bool| {
        let count = arrivals.iter().filter(|arrival| filter(arrival)).count() as f64;
        assert!((count - expected).abs() < 4.0 * expected.sqrt(), "{count}, expected {expected}");
    };
    assert_count(12_500.0, &|arrival| arrival.due < 5 * SECOND);
    assert_count(10_000.0, &|arrival| arrival.due >= 10 * SECOND);
    assert_count(3_000.0, &|arrival| arrival.retry.is_some());
    assert_count(6_000.0, &|arrival| matches!(arrival.operation, Operation::Balance { .. }));
    assert_count(1_200.0, &|arrival| {
        matches!(arrival.operation, Operation::Transfer { amount: 1_000_000.., .. })
    });
    assert_count(60_000.0 * 0.385, &|arrival| workload.get_bank(arrival.terminal) == 0);
    for arrival in &arrivals {
        if let Operation::Transfer { from, to, .. } = arrival.operation {
            assert!(from != to && from.bank == BankId(workload.get_bank(arrival.terminal)));
        }
    }
}

#[test]
fn gateways_send_their_fraction_of_the_transfers_and_change_no_total() {
    let mut scenario = Scenario::parse_toml(SCENARIO).unwrap();
    scenario.workload.gateway_fraction = 0.5;
    let workload = Workload::new(&scenario);
    let arrivals =
        [0..100, 100..700].map(|terminals| workload.create_arrivals(terminals.collect()));
    let arrivals = Vec::from_iter(arrivals.into_iter().flatten());
    let assert_count = |expected: f64, filter: &dyn Fn(&wulan_lab::workload::Arrival) -> bool| {
        let count = arrivals.iter().filter(|arrival| filter(arrival)).count() as f64;
        assert!((count - expected).abs() < 4.0 * expected.sqrt(), "{count}, expected {expected}");
    };
    assert_count(60_000.0, &|_| true);
    assert_count(6_000.0, &|arrival| matches!(arrival.operation, Operation::Balance { .. }));
    assert_count(1_200.0, &|arrival| {
        matches!(arrival.operation, Operation::Transfer { amount: 1_000_000.., .. })
    });
    assert_count(60_000.0 * 0.385, &|arrival| workload.get_bank(arrival.terminal) == 0);
    // A gateway also has the share of one terminal.
    let own_count = 33_000.0 * scenario.replicas as f64 / 700.0;
    assert_count(27_000.0 + own_count, &|arrival| workload.is_gateway(arrival.terminal));
    assert_eq!(workload.list_gateways(0), [0]);
    scenario.phases[0].rate = wulan_lab::scenario::Rate::Constant(200_000.0);
    assert_eq!(Workload::new(&scenario).list_gateways(0).len(), 3);
}

const UNEQUAL_LINKS: &str = r#"
name = "unequal"
seed = 1
replicas = 4
terminals = 4
accounts = 8
request_bytes = 256
sites = { west = [0, 1], east = [2, 3] }
[[phase]]
name = "day"
onset_s = 2
duration_s = 3
rate = [10, 20]
rtt_ms = 100
queue_bytes = 9000
uplink = [{ replicas = [1], bandwidth_mbit = 5, queue_bytes = 3000 }]
link = [{ between = ["west", "east"], forward_delay_percent = 80, reverse_loss_percent = 2, loss_burst_ms = 30 }]
fault = [{ kind = "crash", replicas = [3], at_s = 1 }]
"#;

#[test]
fn links_have_directions_and_members_have_uplinks() {
    let scenario = Scenario::parse_toml(UNEQUAL_LINKS).unwrap();
    let [forward, reverse] = [(0, 2), (2, 0)].map(|(from, to)| scenario.get_link(1, from, to));
    assert_eq!((forward.delay_us, forward.loss_fraction), (80_000, 0.0));
    assert_eq!((reverse.delay_us, reverse.loss_fraction), (20_000, 0.02));
    assert_eq!(reverse.loss_burst_us, 30_000);
    assert_eq!([0, 1].map(|id| scenario.phases[1].get_bandwidth_mbit(id)), [None, Some(5.0)]);
    assert_eq!([0, 1].map(|id| scenario.phases[1].get_queue_bytes(id)), [Some(9_000), Some(3_000)]);
    let error = Scenario::parse_toml(&UNEQUAL_LINKS.replace("\"east\"]", "\"west\"]")).unwrap_err();
    assert!(format!("{error:#}").contains("have no direction"), "{error:#}");
}

#[test]
fn onset_takes_the_ramp_and_starts_the_faults() {
    let scenario = Scenario::parse_toml(UNEQUAL_LINKS).unwrap();
    let phases = scenario.phases.iter().map(|phase| (&*phase.name, phase.rate.get_bounds()));
    assert_eq!(Vec::from_iter(phases), [("day_onset", [10.0, 20.0]), ("day", [20.0, 20.0])]);
    let faults = scenario.list_faults().into_iter().map(|fault| (fault.start, fault.end));
    assert_eq!(Vec::from_iter(faults), [(1_000_000, 5_000_000)]);
}

#[test]
fn member_hardware_inherits_the_common_keys() {
    let parse_toml = |text: &str| wulan_lab::simulation::ClusterHardware::parse_toml(text, 0.5);
    let text = "core_count = 8\njitter_us = 9\n[[member]]\nreplicas = [2]\ncore_count = 2\n";
    let member = parse_toml(text).unwrap().members[&2];
    assert_eq!((member.core_count, member.jitter_us, member.request_weight), (2, 9, 2.0));
    assert!(parse_toml(&format!("{text}cores = 2")).is_err());
    assert!(parse_toml(&format!("{text}request_weight = 2")).is_err());
}
