//! The health of members in `wulan status`.

use serde_json::json;

use crate::harness::{Testnet, run_wulan, wait_until};
use crate::history::edit_config;

#[test]
fn the_status_names_a_link_that_loses_every_packet() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    Testnet::start_cluster(path).stop_cluster();
    edit_config(path, 1, |config| {
        _ = config.insert("link_conditions_file".into(), "links.json".into())
    });
    let _testnet = Testnet::start_cluster(path);
    let peers = [0, 0, 1_000_000, 0].map(|loss_ppm| json!({"delay_us": 0, "loss_ppm": loss_ppm}));
    std::fs::write(path.join("bank-1/links.new"), json!({"peers": peers}).to_string()).unwrap();
    std::fs::rename(path.join("bank-1/links.new"), path.join("bank-1/links.json")).unwrap();
    wait_until("the health and the label name the broken link", || {
        let status = run_wulan(path, "status", 0);
        ["member_health", "member_notes"]
            .iter()
            .all(|key| status[key].to_string().contains("link_broken"))
    });
}
