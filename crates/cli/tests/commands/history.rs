//! Statements and audits of pruned, archived and altered histories.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use wulan_client::ClientError;
use wulan_types::{EntryPosition, QueryAnswer, QueryKind, Receipt, ReplicaId};

use crate::harness::{
    Testnet, create_command, expect_error, run_wulan, submit_proposal, wait_until,
};
use crate::references::Payer;

const FRAME_HEADER_BYTES: usize = 29;

/// Creates a stopped testnet that takes a snapshot at every epoch boundary and has small segments.
pub fn create_testnet(path: &Path) {
    create_testnet_with_references(path, 0);
}

pub fn create_testnet_with_references(path: &Path, synthetic_reference_count: usize) {
    Testnet::start_cluster(path).stop_cluster();
    let mut genesis: Value =
        serde_json::from_slice(&fs::read(path.join("genesis.json")).unwrap()).unwrap();
    genesis["parameters"]["snapshot_interval_us"] = 200_000.into();
    genesis["parameters"]["synthetic_reference_count"] = synthetic_reference_count.into();
    fs::write(path.join("genesis.json"), genesis.to_string()).unwrap();
    for bank in 0..4 {
        let home = path.join(format!("bank-{bank}"));
        fs::remove_dir_all(home.join("data")).unwrap();
        fs::create_dir(home.join("data")).unwrap();
        fs::write(home.join("genesis.json"), genesis.to_string()).unwrap();
        edit_config(path, bank, |config| {
            config.remove("cluster_id");
        });
        set_storage_key(path, bank, "segment_bytes", 65_536.into());
    }
}

pub fn edit_config(path: &Path, bank: usize, edit: impl FnOnce(&mut toml::Table)) {
    let config_path = path.join(format!("bank-{bank}/config.toml"));
    let mut config = fs::read_to_string(&config_path).unwrap().parse().unwrap();
    edit(&mut config);
    fs::write(config_path, config.to_string()).unwrap();
}

pub fn set_storage_key(path: &Path, bank: usize, key: &str, value: toml::Value) {
    edit_config(path, bank, |config| {
        let storage = config.entry("storage").or_insert(toml::Table::new().into());
        storage.as_table_mut().unwrap().insert(key.into(), value);
    });
}

fn find_files(directory: &Path, extension: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let paths = paths
        .flat_map(|path| if path.is_dir() { find_files(&path, extension) } else { vec![path] });
    paths.filter(|path| path.extension() == Some(extension.as_ref())).collect()
}

/// Changes the byte at `offset` of a file of frames, and recomputes its frame's checksums.
fn alter_frame(bytes: &mut [u8], offset: usize) {
    let find_end = |bytes: &[u8], start: usize| {
        let length = u32::from_le_bytes(bytes[start + 9..start + 13].try_into().unwrap());
        start + FRAME_HEADER_BYTES + length as usize
    };
    let mut start = 0;
    while find_end(bytes, start) <= offset {
        start = find_end(bytes, start);
    }
    bytes[offset] ^= 1;
    let payload_crc = crc32fast::hash(&bytes[start + FRAME_HEADER_BYTES..find_end(bytes, start)]);
    bytes[start + 21..start + 25].copy_from_slice(&payload_crc.to_le_bytes());
    let header = [&(start as u64).to_le_bytes(), &bytes[start..start + 25]].concat();
    bytes[start + 25..start + 29].copy_from_slice(&crc32fast::hash(&header).to_le_bytes());
}

/// Alters one byte in each of bank 0's files with `extension` for which `find_offset` names one,
/// checks the audit's message, and restores the files.
#[track_caller]
fn assert_audit_detects(
    path: &Path,
    extension: &str,
    find_offset: impl Fn(&[u8]) -> Option<usize>,
    expected_message: &str,
) {
    let paths = find_files(&path.join("bank-0"), extension).into_iter();
    let originals: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    for (original, path) in &originals {
        let mut bytes = original.clone();
        find_offset(original).into_iter().for_each(|offset| alter_frame(&mut bytes, offset));
        fs::write(path, bytes).unwrap();
    }
    let message = run_wulan(path, "audit", 6)["message"].to_string();
    assert!(message.contains(expected_message), "{message}");
    originals.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    run_wulan(path, "audit", 0);
}

fn find_remittance(bytes: &[u8]) -> Option<usize> {
    bytes.windows(10).position(|window| window == b"Invoice-77")
}

fn read_row_receipt(
    path: &Path,
    bank: ReplicaId,
    position: EntryPosition,
) -> Result<QueryAnswer, ClientError> {
    Payer::new(path, bank, "terminal.key").send_query(QueryKind::RowReceipt { position })
}

#[test]
fn audit_detects_altered_bytes_with_valid_checksums_and_statements_report_pruning() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet(path);
    let testnet = Testnet::start_cluster(path);
    let payment =
        run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 7 --remittance Invoice-77", 0);
    let receipt: Receipt = serde_json::from_value(payment["receipt"].clone()).unwrap();
    let position = receipt.get_position();
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    let report = run_wulan(path, "statement 0-1 --day 1 --output day.csv", 0);
    wait_until("two snapshots exist", || run_wulan(path, "audit", 0)["snapshot_count"] == 2);
    for (bank, index) in [(2, position.index), (0, u32::MAX)] {
        let result = read_row_receipt(path, bank, EntryPosition { index, ..position });
        let Ok(QueryAnswer::LeafProof(proof)) = result else { panic!("{result:?}") };
        assert_eq!(proof.has_entry(&receipt.proof.entry), index == position.index);
    }
    testnet.stop_cluster();
    assert_audit_detects(path, "log", find_remittance, "does not match payload_digest");
    let find_last_byte = |bytes: &[u8]| Some(bytes.len() - 1);
    assert_audit_detects(path, "chunk", find_last_byte, "does not match its certificate");

    fs::create_dir(path.join("bank-0/archive")).unwrap();
    set_storage_key(path, 0, "archive_directory", "archive".into());
    (0..4).for_each(|bank| set_storage_key(path, bank, "retention_bytes", 1.into()));
    let testnet = Testnet::start_cluster(path);
    wait_until("every replica has pruned the transfer", || {
        (0..4).all(|bank| {
            let segments = find_files(&path.join(format!("bank-{bank}/data")), "log");
            segments
                .iter()
                .all(|path| fs::read(path).is_ok_and(|bytes| find_remittance(&bytes).is_none()))
        })
    });
    let answer = read_row_receipt(path, 1, position).unwrap();
    assert!(matches!(answer, QueryAnswer::Receipt(archived) if archived.proof == receipt.proof));
    for bank in [0, 1] {
        // After a failover, the answer is another replica's.
        wait_until("only the replica with an archive stores block 2", || {
            let query = QueryKind::NextStoredBlock { height: 1 };
            let result = Payer::new(path, bank, "terminal.key").send_query(query);
            matches!(result, Ok(QueryAnswer::Page(page)) if (page.next.height == 2) == (bank == 0))
        });
    }
    // One archive serves pages, but a certificate needs two replicas.
    assert_eq!(run_wulan(path, "statement 0-1 --day 1", 4)["code"], "too_old");
    let verify = "verify-statement day.csv --archive-directory bank-0/archive";
    wait_until("the day is archived", || {
        create_command(path, verify).output().unwrap().status.success()
    });
    testnet.stop_cluster();
    let rebuild = "rebuild-statement 0-1 --day 1 --output rebuilt.json --home";
    expect_error(path, &format!("{rebuild} bank-1"), "block 1 is pruned");
    assert_eq!(run_wulan(path, &format!("{rebuild} bank-0"), 0)["summary"], report["summary"]);
    assert_audit_detects(path, "archive", find_remittance, "does not match payload_digest");
    assert_audit_detects(path, "archive", find_last_byte, "lacks a valid certificate");
    assert_eq!(run_wulan(path, "audit --home bank-1", 5)["missing_heights"][0]["start"], 1);

    let copy_archive = ["-r", "bank-0/archive", "bank-1/archive"];
    assert!(Command::new("cp").args(copy_archive).current_dir(path).status().unwrap().success());
    run_wulan(path, "audit --home bank-0 --archive-directory bank-1/archive", 0);
    set_storage_key(path, 1, "archive_directory", "archive".into());
    let testnet = Testnet::start_cluster(path);
    wait_until("two archives certify the day", || {
        create_command(path, "statement 0-1 --day 1 --output archived.csv")
            .output()
            .unwrap()
            .status
            .success()
    });
    testnet.stop_cluster();
    assert_eq!(run_wulan(path, "verify-statement archived.csv", 0), report);

    for bank in 0..2 {
        edit_config(path, bank, |config| {
            config["storage"].as_table_mut().unwrap().remove("archive_directory");
        });
    }
    let _testnet = Testnet::start_cluster(path);
    assert_eq!(run_wulan(path, "statement 0-1 --all", 4)["code"], "too_old");
    assert_eq!(run_wulan(path, "feed 0", 4)["code"], "too_old");
    assert_eq!(run_wulan(path, "statement 0-1 --all --start oldest", 0)["is_complete"], true);
}

#[test]
fn the_scrub_repairs_a_batch_from_peers_and_another_members_data_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet(path);
    set_storage_key(path, 0, "scrub_interval_s", 0.into());
    let testnet = Testnet::start_cluster(path);
    let payment =
        run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 7 --remittance Invoice-77", 0);
    let height = payment["receipt"]["certificate"]["header"]["height"].as_u64();
    wait_until("a snapshot covers the payment", || {
        run_wulan(path, "status", 0)["snapshot_height"].as_u64() > height
    });
    let list_copies = |extension| {
        let paths = find_files(&path.join("bank-0/data"), extension).into_iter();
        paths.filter_map(|path| Some((find_remittance(&fs::read(&path).ok()?)?, path)))
    };
    for (offset, path) in list_copies("log") {
        File::options().write(true).open(path).unwrap().write_all_at(b"i", offset as u64).unwrap();
    }
    wait_until("the batch is stored again", || list_copies("fill").count() == 1);
    // The audit reports damage after the snapshot until a later snapshot covers its segment.
    wait_until("the audit passes", || {
        create_command(path, "audit").output().unwrap().status.success()
    });
    assert_eq!(run_wulan(path, "status", 0)["damaged_height_count"], 0);
    testnet.stop_cluster();

    edit_config(path, 0, |config| {
        _ = config.insert("data_directory".into(), "../bank-1/data".into())
    });
    expect_error(path, "start", "belongs to member 1, expected member 0");
}

#[test]
fn an_unknown_account_and_unwritable_output_are_errors() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let _testnet = Testnet::start_cluster(path);
    assert_eq!(run_wulan(path, "statement 0-4000000000", 4)["code"], "unknown_account");
    for (arguments, expected_code) in [
        ("transfer --from 0-1 --to 1-1 --amount 1", 7),
        ("transfer --from 0-1 --to 0-1 --amount 1", 3),
        ("statement 0-1", 7),
        ("feed 0 --follow", 7),
        ("status", 7),
        ("--version", 7),
    ] {
        let full_device = File::create("/dev/full").unwrap();
        let output = create_command(path, arguments).stdout(full_device).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}");
        assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write"), "{arguments}");
    }
}

#[test]
fn audit_replays_the_retained_decisions_of_a_pruned_history() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet(path);
    set_storage_key(path, 0, "retention_bytes", 800_000.into());
    let testnet = Testnet::start_cluster(path);
    wait_until("decisions before the two stored snapshots are replayed after a gap", || {
        run_wulan(path, "transfer --from 0-1 --to 1-1 --amount 1", 0);
        let output = create_command(path, "audit").output().unwrap();
        let audit: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_ne!(audit["status"], "invalid", "{audit}");
        // Pruning must not reach the next bucket's chain state before the cluster stops.
        let pruned_height = audit["missing_heights"][0]["end"].as_u64();
        pruned_height.is_some_and(|height| height % 256 < 128)
            && audit["decision_count"].as_u64() > Some(4)
    });
    testnet.stop_cluster();
    for state_path in find_files(&path.join("bank-0"), "state") {
        let mut bytes = fs::read(&state_path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(state_path, bytes).unwrap();
    }
    let message = run_wulan(path, "audit", 6)["message"].to_string();
    assert!(message.contains("the chain state at height"), "{message}");
}

#[test]
fn audit_reports_damaged_and_lost_remittances_of_its_bank() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let testnet = Testnet::start_with_options(path, "--policy fixed:pbft:coded");
    let remittance = "Invoice-77".repeat(90);
    run_wulan(
        path,
        &format!("transfer --from 0-1 --to 1-1 --amount 7 --remittance {remittance}"),
        0,
    );
    let find_copy = || {
        find_files(&path.join("bank-1"), "payloads").into_iter().find_map(|path| {
            let bytes = fs::read(&path).ok()?;
            let offset = bytes.windows(900).position(|window| window == remittance.as_bytes())?;
            Some((path, offset as u64))
        })
    };
    let audit = "audit --home bank-1";
    let get_exit_code = || create_command(path, audit).output().unwrap().status.code();
    wait_until("the payee has its copy", || find_copy().is_some() && get_exit_code() == Some(0));
    testnet.stop_cluster();

    while let Some((copy_path, offset)) = find_copy() {
        File::options().write(true).open(copy_path).unwrap().write_all_at(b"i", offset).unwrap();
    }
    let message = run_wulan(path, audit, 6)["message"].to_string();
    assert!(
        message.contains("1 requests of its bank") && message.contains(".payloads"),
        "{message}"
    );
    find_files(&path.join("bank-1"), "payloads")
        .iter()
        .for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the copy is overdue", || get_exit_code() == Some(5));
}
