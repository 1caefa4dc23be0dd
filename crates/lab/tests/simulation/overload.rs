//! More load than the links carry.

use wulan_lab::scenario::Scenario;
use wulan_lab::simulation::{Plan, run_plan};
use wulan_types::Policy;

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
