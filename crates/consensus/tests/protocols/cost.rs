//! Measures the CPU time of one block at one replica, with Ed25519 and 31 replicas.

use std::sync::Arc;

use wulan_types::testing::{TestCluster, create_member};
use wulan_types::{
    Ed25519, EpochConfiguration, Genesis, MILLISECOND, Parameters, ProtocolKind, SECOND,
};

use crate::cluster::{Cluster, create_configuration};

#[test]
#[ignore = "a measurement: run it with --release -- --ignored --nocapture"]
fn print_cpu_time_per_block() {
    let members = (0..31).map(|bank| create_member(&Ed25519, bank, 1, 1, 1)).collect();
    let genesis = Genesis { name: "cost".into(), parameters: Parameters::default(), members };
    let keys = TestCluster::from_genesis(genesis, Arc::new(Ed25519));
    for protocol in ProtocolKind::ALL {
        for fast_path_wait_us in [0, 10 * MILLISECOND] {
            let configuration =
                EpochConfiguration { fast_path_wait_us, ..create_configuration(protocol, 31) };
            let mut cluster = Cluster::with_keys(keys.clone(), configuration);
            // Jitter gives each message its own iteration.
            cluster.jitter = 2 * MILLISECOND;
            cluster.run_for(2 * SECOND);
            let block_time = cluster.busy_time / 31 / cluster.get_executed_slot() as u32;
            println!("{protocol}, fast_path_wait_us = {fast_path_wait_us}: {block_time:?}");
        }
    }
}
