//! Commands on a cluster that has stopped making blocks for lack of load.

use crate::harness::{Testnet, run_wulan, wait_until};
use crate::history::edit_config;

#[test]
fn idle_cluster_proves_an_expiry_that_its_ledger_time_has_not_reached() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    Testnet::start_cluster(path).stop_cluster();
    for bank in 0..4 {
        edit_config(path, bank, |config| {
            config.insert("replica".into(), toml::toml! { idle_timeout_us = 200_000 }.into());
        });
    }
    let _testnet = Testnet::start_cluster(path);
    let settled = run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 7", 0);
    let (terminal, _) = settled["request_id"].as_str().unwrap().split_once(':').unwrap();
    let mut expires_at = 0;
    wait_until("ledger time is 2 s old on an idle replica", || {
        let status = run_wulan(path, "status", 0);
        expires_at = status["ledger_time"].as_u64().unwrap() + 1_000_000;
        status["is_idle"] == true && status["time"].as_u64().unwrap() > expires_at + 1_000_000
    });
    let lookup = format!("lookup {terminal}:{}", expires_at - 30_000_000);
    assert_eq!(run_wulan(path, &lookup, 3)["status"], "never_executed");
}
