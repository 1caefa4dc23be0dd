//! `GET /status` has only values that `wulan status` of 0.5.0 can decode.

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use wulan_node::NodeStatus;

use crate::harness::{Testnet, run_wulan};

const OLD_HEALTH_VALUES: &str = "healthy equivocated silent starting rejoining catching_up disk_full \
    clock_skewed batches_lost lane_stalled lagging missing_history repair_pending";
const OLD_WARNINGS: &str = "overloaded uplink_full slow_disk high_latency";

/// Lists the variants that serde's error names for the one unknown variant in `value`.
fn list_variants<T: DeserializeOwned>(value: &Value) -> Vec<String> {
    let error = T::deserialize(value).err().unwrap().to_string();
    let (_, expected) = error.split_once("expected one of").expect(&error);
    expected.split('`').skip(1).step_by(2).map(String::from).collect()
}

#[test]
fn the_status_has_no_health_or_warning_that_release_5_lacks() {
    let directory = tempfile::tempdir().unwrap();
    let _testnet = Testnet::start_cluster(directory.path());
    let mut status = run_wulan(directory.path(), "status", 0);
    status["member_health"] = json!(["unknown"]);
    status["member_health"] = json!(list_variants::<NodeStatus>(&status));
    status["warnings"] = json!({"unknown": ""});
    let warnings = list_variants::<NodeStatus>(&status).into_iter();
    status["warnings"] = Value::Object(warnings.map(|key| (key, json!(""))).collect());

    let body = json!(serde_json::from_value::<NodeStatus>(status).unwrap());
    let health_values = body["member_health"].as_array().unwrap();
    for health in health_values.iter().map(|own| own.as_str().unwrap()) {
        assert!(OLD_HEALTH_VALUES.split_whitespace().any(|old| old == health), "{health}");
    }
    assert_eq!(health_values.iter().filter(|&health| health == "healthy").count(), 1);
    let mut warnings = Vec::from_iter(body["warnings"].as_object().unwrap().keys());
    let mut expected = Vec::from_iter(OLD_WARNINGS.split_whitespace());
    warnings.sort();
    expected.sort();
    assert_eq!(warnings, expected);
}
