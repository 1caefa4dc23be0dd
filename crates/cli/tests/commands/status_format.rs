//! `wulan status` of 0.5.0 gets only values that it can decode, and every other client gets all.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use wulan_node::NodeStatus;

use crate::harness::{Testnet, run_wulan, wait_until};
use crate::history::edit_config;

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

    let mut status: NodeStatus = serde_json::from_value(status).unwrap();
    status.remove_new_values();
    let body = json!(status);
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

#[test]
fn only_the_request_of_release_5_gets_a_broken_link_as_silent() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    Testnet::start_cluster(path).stop_cluster();
    edit_config(path, 1, |config| {
        _ = config.insert("link_conditions_file".into(), "links.json".into())
    });
    let testnet = Testnet::start_cluster(path);
    let peers = [0, 0, 1_000_000, 0].map(|loss_ppm| json!({"delay_us": 0, "loss_ppm": loss_ppm}));
    std::fs::write(path.join("bank-1/links.new"), json!({"peers": peers}).to_string()).unwrap();
    std::fs::rename(path.join("bank-1/links.new"), path.join("bank-1/links.json")).unwrap();
    let has_broken_link = |values: &Value| values.to_string().contains("link_broken");
    wait_until("the link is broken", || {
        has_broken_link(&run_wulan(path, "status", 0)["member_health"])
    });

    let mut status = Value::Null;
    wait_until("the label names the broken link", || {
        let mut socket = TcpStream::connect(testnet.description.operator_addresses[0]).unwrap();
        socket.write_all(b"GET /status HTTP/1.0\r\nhost: localhost\r\n\r\n").unwrap();
        let mut response = String::new();
        socket.read_to_string(&mut response).unwrap();
        status = serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap();
        has_broken_link(&status["member_notes"])
    });
    assert!(!has_broken_link(&status["member_health"]), "{}", status["member_health"]);
}
