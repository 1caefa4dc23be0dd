//! Statements and audits of pruned, archived and altered histories.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use serde_json::Value;
use wulan_client::ClientError;
use wulan_storage::HistoryDirectory;
use wulan_storage::history::{HistoryReader, StoredBlock};
use wulan_types::{EntryPosition, Height, QueryAnswer, QueryKind, Receipt, ReplicaId};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::{
    ProcessGroup, Testnet, create_command, expect_error, run_wulan, submit_proposal, wait_until,
};
use crate::references::Payer;

const FRAME_HEADER_BYTES: usize = 29;
const MIN_RETENTION_S: u64 = 3;

/// Creates a stopped testnet that takes a snapshot at every epoch boundary and has small segments.
pub fn create_testnet(path: &Path) {
    create_testnet_with_references(path, 0);
}

pub fn create_testnet_with_references(path: &Path, synthetic_reference_count: usize) {
    create_testnet_with(path, 200_000, synthetic_reference_count);
}

fn create_testnet_with(path: &Path, snapshot_interval_us: u64, synthetic_reference_count: usize) {
    create_edited_testnet(path, |parameters| {
        parameters["snapshot_interval_us"] = snapshot_interval_us.into();
        parameters["synthetic_reference_count"] = synthetic_reference_count.into();
    });
}

pub fn create_edited_testnet(path: &Path, edit_parameters: impl FnOnce(&mut Value)) {
    Testnet::start_with_options(path, "--max-segment-duration-s 1").stop_cluster();
    let mut genesis: Value =
        serde_json::from_slice(&fs::read(path.join("genesis.json")).unwrap()).unwrap();
    edit_parameters(&mut genesis["parameters"]);
    fs::write(path.join("genesis.json"), genesis.to_string()).unwrap();
    for bank in 0..4 {
        let home = path.join(format!("bank-{bank}"));
        fs::remove_dir_all(home.join("data")).unwrap();
        fs::create_dir(home.join("data")).unwrap();
        fs::write(home.join("genesis.json"), genesis.to_string()).unwrap();
        edit_config(path, bank, |config| {
            config.remove("cluster_id");
        });
        set_storage_key(path, bank, "log_file_bytes", 65_536.into());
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

pub fn start_archive(path: &Path, bank: usize) -> ProcessGroup {
    let mut command = create_command(path, &format!("archive --home bank-{bank}"));
    let process = ProcessGroup::spawn_command(command.stderr(Stdio::null()));
    wait_until("the replica reaches its archive", || {
        read_result(path, &format!("status --home bank-{bank}"))["archive"]["is_available"] == true
    });
    process
}

/// Returns the command's output, whatever its exit code.
fn read_result(path: &Path, arguments: &str) -> Value {
    serde_json::from_slice(&create_command(path, arguments).output().unwrap().stdout).unwrap()
}

/// Segments close and age only while there are blocks.
#[track_caller]
fn add_blocks_until(path: &Path, description: &str, mut condition: impl FnMut() -> bool) {
    wait_until(description, || {
        run_wulan(path, "balance 0-2", 0);
        condition()
    });
}

/// Returns once only the running archive of bank 0 has block `height`, and pruning has ended.
pub fn archive_and_prune(path: &Path, height: Height) {
    let history = HistoryDirectory::open(&path.join("bank-0/data")).unwrap();
    let last_height = height.max(*history.get_heights().end());
    let (_, ledger_time) = history.find_next_block(height).unwrap().unwrap();
    add_blocks_until(path, "the block is archived", || {
        // Segments are uploaded in any order, and the pruning below does not wait for them.
        let run = &read_result(path, "archive status")["archived_heights"][0];
        run["start"] == 1 && run["end"].as_u64() >= Some(last_height)
    });
    // On a slow machine, a short retention would prune later blocks before they are archived.
    let age_s =
        std::time::UNIX_EPOCH.elapsed().unwrap().as_secs().saturating_sub(ledger_time / 1_000_000);
    prune_with_retention(path, height, MIN_RETENTION_S.max(age_s * 3 / 4));
}

pub fn prune_history(path: &Path, height: Height) {
    prune_with_retention(path, height, MIN_RETENTION_S);
}

fn prune_with_retention(path: &Path, height: Height, duration_s: u64) {
    let retention = "retention --max-segment-duration-s 1";
    submit_proposal(
        path,
        &format!("{retention} --duration-s {duration_s} --waive-archives"),
        0..3,
        0,
    );
    add_blocks_until(path, "every replica has pruned the block", || {
        (0..4).all(|bank| read_watermark(path, bank) > height)
    });
    submit_proposal(path, &format!("{retention} --forever"), 0..3, 0);
}

fn read_watermark(path: &Path, bank: usize) -> Height {
    let directory = HistoryDirectory::open_segments(&path.join(format!("bank-{bank}/data")));
    *directory.unwrap().get_heights().start()
}

fn pay_invoice(path: &Path, remittance: &str) -> Receipt {
    let command = format!("transfer --from 0-1 --to 1-1 --amount 7 --remittance {remittance}");
    serde_json::from_value(run_wulan(path, &command, 0)["receipt"].clone()).unwrap()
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

/// Changes the byte at `offset` of a segment file, and recomputes all checksums up to the trailer.
/// `batch` is the batch that contains the byte, if any, since only its extent is relative.
fn alter_segment(bytes: &mut [u8], batch: Option<Range<usize>>, offset: usize) {
    let original = bytes.to_vec();
    let extents = original.windows(20).filter_map(|window| {
        let (start, length, checksum): (u64, u32, u64) = borsh::from_slice(window).unwrap();
        let range = start as usize..start.checked_add(length.into())? as usize;
        (xxh3_64(original.get(range.clone())?) == checksum).then_some(range)
    });
    let extents = Vec::from_iter(extents);
    let find_item = |position| extents.iter().find(|range| range.contains(&position)).cloned();
    bytes[offset] ^= 1;
    let mut next_item = batch.or(find_item(offset));
    while let Some(item) = next_item {
        let [old, new] =
            [&original[..], bytes].map(|all| xxh3_64(&all[item.clone()]).to_le_bytes());
        let position = find_bytes(&original, &old).unwrap();
        bytes[position..position + 8].copy_from_slice(&new);
        next_item = find_item(position);
    }
}

/// Applies `alter` to each file with `extension` below `directory` of bank 0, checks the audit's
/// message, and restores the files.
#[track_caller]
fn assert_audit_detects(
    path: &Path,
    (directory, extension): (&str, &str),
    alter: impl Fn(&mut Vec<u8>) -> Option<()>,
    expected_message: &str,
) {
    let original_status = read_result(path, "audit")["status"].clone();
    assert_ne!(original_status, "invalid");
    let paths = find_files(&path.join("bank-0").join(directory), extension).into_iter();
    let originals: Vec<_> = paths.map(|path| (fs::read(&path).unwrap(), path)).collect();
    for (original, path) in &originals {
        let mut bytes = original.clone();
        alter(&mut bytes);
        fs::write(path, bytes).unwrap();
    }
    let message = run_wulan(path, "audit", 6)["message"].to_string();
    assert!(message.contains(expected_message), "{message}");
    originals.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert_eq!(read_result(path, "audit")["status"], original_status);
}

/// Alters the remittance and the certificate of `stored` in the segments below `directory`.
#[track_caller]
fn assert_audit_detects_forged_segments(path: &Path, directory: &str, stored: &StoredBlock) {
    let mut batches = stored.batches.iter().map(|batch| batch.get_bytes());
    let batch = batches.find(|bytes| find_remittance(bytes).is_some()).unwrap();
    let alter_remittance = |bytes: &mut Vec<u8>| {
        let (start, offset) = (find_bytes(bytes, batch)?, find_remittance(batch)?);
        alter_segment(bytes, Some(start..start + batch.len()), start + offset);
        Some(())
    };
    let alter_signature = |bytes: &mut Vec<u8>| {
        let signature = stored.certificate.signatures[0].1;
        find_bytes(bytes, &signature.0).map(|offset| alter_segment(bytes, None, offset))
    };
    let files = (directory, "share");
    assert_audit_detects(path, files, alter_remittance, "does not match payload_digest");
    assert_audit_detects(path, files, alter_signature, "lacks a valid certificate");
}

fn find_bytes(bytes: &[u8], pattern: &[u8]) -> Option<usize> {
    bytes.windows(pattern.len()).position(|window| window == pattern)
}

fn find_remittance(bytes: &[u8]) -> Option<usize> {
    find_bytes(bytes, &wulan_types::ENVELOPE_MARKER)
}

/// Returns a file below `directory` that has the remittance, and its offset.
fn find_copy(directory: &Path, extension: &str) -> Option<(PathBuf, u64)> {
    find_files(directory, extension).into_iter().find_map(|path| {
        find_remittance(&fs::read(&path).ok()?).map(|offset| (path, offset as u64))
    })
}

fn damage_copy(directory: &Path, extension: &str) -> PathBuf {
    let (path, offset) = find_copy(directory, extension).unwrap();
    File::options().write(true).open(&path).unwrap().write_all_at(b"i", offset).unwrap();
    path
}

fn read_row_receipt(
    path: &Path,
    bank: ReplicaId,
    position: EntryPosition,
) -> Result<QueryAnswer, ClientError> {
    Payer::new(path, bank, "terminal.key").send_query(QueryKind::RowReceipt { position })
}

#[test]
fn audit_detects_altered_bytes_with_valid_checksums_in_the_log() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet_with(path, 600_000_000, 0);
    let testnet = Testnet::start_cluster(path);
    submit_proposal(path, "retention --forever --max-segment-duration-s 3600", 0..3, 0);
    pay_invoice(path, "Invoice-77");
    testnet.wait_for_equal_state(path);
    testnet.stop_cluster();
    run_wulan(path, "audit", 0);
    let alter =
        |bytes: &mut Vec<u8>| find_remittance(bytes).map(|offset| alter_frame(bytes, offset));
    assert_audit_detects(path, ("data", "log"), alter, "does not match payload_digest");
}

#[test]
fn audit_detects_altered_bytes_with_valid_checksums_and_statements_report_pruning() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    create_testnet(path);
    let testnet = Testnet::start_cluster(path);
    let receipt = pay_invoice(path, "Invoice-77");
    let position = receipt.get_position();
    submit_proposal(path, "close-day --day 1", 0..3, 0);
    let report = run_wulan(path, "statement 0-1 --day 1 --output day.csv", 0);
    add_blocks_until(path, "two snapshots exist, and the transfer is sealed", || {
        run_wulan(path, "audit", 0)["snapshot_count"] == 2
            && find_copy(&path.join("bank-0/data/segments"), "share").is_some()
    });
    for (bank, index) in [(2, position.index), (0, u32::MAX)] {
        let result = read_row_receipt(path, bank, EntryPosition { index, ..position });
        assert!(
            matches!(
                result,
                Err(wulan_client::ClientError::Refused(wulan_types::Refusal::NotAuthorized))
            ),
            "{result:?}"
        );
    }
    testnet.stop_cluster();
    run_wulan(path, "audit", 0);
    let data_directory = HistoryDirectory::open(&path.join("bank-0/data")).unwrap();
    let stored = data_directory.read_stored_block(position.height).unwrap();
    assert_audit_detects_forged_segments(path, "data", &stored);
    let alter_last_byte =
        |bytes: &mut Vec<u8>| bytes.len().checked_sub(1).map(|offset| alter_frame(bytes, offset));
    assert_audit_detects(
        path,
        ("data", "chunk"),
        alter_last_byte,
        "does not match its certificate",
    );

    let testnet = Testnet::start_cluster(path);
    let archive = start_archive(path, 0);
    archive_and_prune(path, report["summary"]["closing_height"].as_u64().unwrap());
    let answer = read_row_receipt(path, 1, position).unwrap();
    assert!(matches!(answer, QueryAnswer::Receipt(archived) if archived.proof == receipt.proof));
    for arguments in ["feed 0", "statement 0-1", "feed 1 --key bank-1/terminal.key"] {
        let page = run_wulan(path, &format!("{arguments} --compact --limit 1"), 0);
        assert_eq!(page["rows"][0]["position"], serde_json::json!(position), "{arguments}");
    }
    // One archive serves pages, but a certificate needs two replicas.
    assert_eq!(run_wulan(path, "statement 0-1 --day 1", 4)["code"], "too_old");
    run_wulan(path, "verify-statement day.csv --archive bank-0/archive", 0);
    drop(archive);
    testnet.stop_cluster();
    let rebuild = "rebuild-statement 0-1 --day 1 --output rebuilt.json --home";
    expect_error(path, &format!("{rebuild} bank-1"), "block 1 is pruned");
    assert_eq!(run_wulan(path, &format!("{rebuild} bank-0"), 0)["summary"], report["summary"]);
    assert_audit_detects_forged_segments(path, "archive", &stored);
    assert_eq!(run_wulan(path, "audit --home bank-1", 5)["missing_heights"][0]["start"], 1);

    assert_eq!(
        read_result(path, "audit --home bank-1 --archive bank-0/archive")["status"],
        read_result(path, "audit")["status"]
    );

    let testnet = Testnet::start_cluster(path);
    let archive = start_archive(path, 1);
    wait_until("two archives certify the day", || {
        create_command(path, "statement 0-1 --day 1 --output archived.csv")
            .output()
            .unwrap()
            .status
            .success()
    });
    drop(archive);
    testnet.stop_cluster();
    assert_eq!(run_wulan(path, "verify-statement archived.csv", 0), report);

    for bank in 0..2 {
        fs::remove_dir_all(path.join(format!("bank-{bank}/archive"))).unwrap();
        fs::remove_file(path.join(format!("bank-{bank}/archive.sock"))).unwrap();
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
    set_storage_key(path, 0, "scrub_period_s", 1.into());
    let testnet = Testnet::start_cluster(path);
    let height = pay_invoice(path, "Invoice-77").get_position().height;
    let segments = path.join("bank-0/data/segments");
    add_blocks_until(path, "a snapshot and a segment cover the payment", || {
        run_wulan(path, "status", 0)["snapshot_height"].as_u64() > Some(height)
            && find_copy(&segments, "share").is_some()
    });
    damage_copy(&segments, "share");
    wait_until("the batch is stored again", || find_copy(&segments, "share").is_some());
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
    let testnet = Testnet::start_cluster(path);
    prune_history(path, 1);
    let list_states = || find_files(&path.join("bank-0"), "state");
    add_blocks_until(path, "decisions before the two stored snapshots are replayed", || {
        let audit = run_wulan(path, "audit", 5);
        audit["decision_count"].as_u64() > Some(4) && list_states().len() > 3
    });
    testnet.stop_cluster();
    // The replay resumes at the first state or snapshot, and needs none of the others.
    for state_path in list_states() {
        let original = fs::read(&state_path).unwrap();
        let (last_byte, rest) = original.split_last().unwrap();
        fs::write(&state_path, [rest, &[last_byte ^ 1]].concat()).unwrap();
        let message = run_wulan(path, "audit", 6)["message"].to_string();
        assert!(message.contains("the chain state at height"), "{message}");
        fs::write(state_path, original).unwrap();
    }
    let count_decisions = || run_wulan(path, "audit", 5)["decision_count"].as_u64();
    let count_with_states = count_decisions();
    list_states().iter().for_each(|state_path| fs::remove_file(state_path).unwrap());
    assert!(count_decisions() < count_with_states);
}

#[test]
fn audit_reports_damaged_and_lost_remittances_of_its_bank() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    let options = "--policy fixed:pbft:coded --max-segment-duration-s 1 --archives";
    let testnet = Testnet::start_with_options(path, options);
    pay_invoice(path, &"Invoice-77".repeat(90));
    let (archive, audit) = (path.join("bank-1/archive"), "audit --home bank-1");
    add_blocks_until(path, "the payee has archived its copy", || {
        find_copy(&archive, "remittances")
            .is_some_and(|(path, _)| path.with_extension("blocks").exists())
            && read_result(path, audit)["status"] == "passed"
    });
    testnet.stop_cluster();

    let copy_path = damage_copy(&archive, "remittances");
    let message = run_wulan(path, audit, 6)["message"].to_string();
    assert!(message.contains(".remittances is damaged"), "{message}");
    fs::remove_file(copy_path).unwrap();
    assert_eq!(run_wulan(path, audit, 5)["missing_own_request_count"], 1);
}
