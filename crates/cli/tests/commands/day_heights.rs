//! The heights of a business day, from which a gateway derives the `close` of an old one.

use wulan_client::{Client, ClientOptions, Cluster};
use wulan_node::read_genesis_file;
use wulan_types::{BankId, Ed25519, SignatureScheme};

use crate::harness::{Testnet, run_wulan, submit_proposal};
use crate::history::{create_testnet, prune_history};

#[test]
fn the_last_closed_day_has_its_heights_after_its_blocks_are_pruned() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet(path);
    let _testnet = Testnet::start_cluster(path);
    let close = submit_proposal(path, "close-day --day 1", 0..3, 0);
    let height = close["receipt"]["certificate"]["header"]["height"].as_u64().unwrap();
    prune_history(path, height);
    assert_eq!(run_wulan(path, "statement 0 --day 1", 4)["code"], "too_old");

    let genesis = read_genesis_file(&path.join("genesis.json")).unwrap();
    let key = std::fs::read_to_string(path.join("bank-0/terminal.key")).unwrap();
    let signer = Ed25519.create_signer(&hex::FromHex::from_hex(key.trim()).unwrap());
    let heights = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let cluster = Cluster::new(genesis.into()).unwrap();
        Client::new(cluster, signer, 0, ClientOptions::default())
            .read_day_heights(BankId(0), 1)
            .await
    });
    assert_eq!(heights.unwrap(), (0, height));
}
