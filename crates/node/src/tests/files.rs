//! The home directory and the history file.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use wulan_types::testing::{create_member, derive_seed};

use super::*;
use crate::history::{HistoryWriter, read_history};
use crate::{Home, NodeConfig, ReplicaSecrets, create_home};

fn create_genesis(name: &str) -> Genesis {
    let members = (0..4).map(|bank| create_member(&Ed25519, bank, 0, 0, 0)).collect();
    Genesis { name: name.into(), parameters: Parameters::default(), members }
}

fn create_secrets(bank: ReplicaId) -> ReplicaSecrets {
    ReplicaSecrets {
        node: None,
        bank: None,
        signing_seed: derive_seed("signing", bank, 0),
        transport_seed: derive_seed("transport", bank, 0),
    }
}

#[track_caller]
fn assert_error<T>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.err().unwrap());
    assert!(message.contains(expected), "{message}");
}

#[test]
fn a_home_is_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let (path, genesis, config) =
        (directory.path(), create_genesis("first"), NodeConfig::default());
    assert_error(create_home(path, &genesis, &create_secrets(9), &config), "no member of genesis");
    create_home(path, &genesis, &create_secrets(2), &config).unwrap();
    assert_error(
        create_home(path, &create_genesis("second"), &create_secrets(2), &config),
        "another genesis",
    );
    assert_error(create_home(path, &genesis, &create_secrets(1), &config), "another key");

    fs::remove_dir(path.join("data")).unwrap();
    let other_config = NodeConfig { thread_count: Some(3), ..config };
    create_home(path, &genesis, &create_secrets(2), &other_config).unwrap();
    let home = Home::open(path).unwrap();
    assert_eq!((home.node_id, home.config.thread_count), (2, None));
    assert!(home.data_directory.is_dir());
}

#[test]
fn a_home_refuses_a_wrong_genesis_and_a_readable_key() {
    let directory = tempfile::tempdir().unwrap();
    let (path, genesis) = (directory.path(), create_genesis("first"));
    let config =
        NodeConfig { cluster_id: Some(genesis.compute_cluster_id()), ..NodeConfig::default() };
    create_home(path, &genesis, &create_secrets(0), &config).unwrap();
    fs::set_permissions(path.join("replica.key"), fs::Permissions::from_mode(0o640)).unwrap();
    assert_error(Home::open(path), "has mode 640");
    fs::write(path.join("genesis.json"), serde_json::to_vec(&create_genesis("second")).unwrap())
        .unwrap();
    assert_error(Home::open(path), "but cluster_id in config.toml is");
}

#[test]
fn the_history_survives_a_torn_tail_of_any_length() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    let requests = [Fixture::new().sign_request(1, 0)];
    let append_block = |height| {
        let block = &create_block(height, &requests).block;
        HistoryWriter::open(&path, true).unwrap().append_block(block, 5).unwrap();
    };
    let read_heights =
        || read_history(&path).map(|block| block.unwrap().header.height).collect::<Vec<_>>();
    assert!(read_history(&path).next().unwrap().is_err());
    append_block(1);
    append_block(2);
    let bytes = fs::read(&path).unwrap();
    for length in bytes.len() / 2..bytes.len() {
        fs::write(&path, &bytes[..length]).unwrap();
        assert_eq!(read_heights(), [1]);
        append_block(3);
        assert_eq!(read_heights(), [1, 3]);
    }
    let first = read_history(&path).next().unwrap().unwrap();
    assert_eq!(first.entries.unwrap()[0].id, requests[0].id);
    assert_eq!((first.certified_at, first.net_positions), (5, Some(vec![1, -1])));
}
