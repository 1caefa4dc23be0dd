//! The readers against files that the releases wrote. `python/tests/test_old_payment_files.py` pays such files.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use wulan_types::{Digest, EntryPosition, Rejection};

use super::journal::Journal;
use super::results::{OldResults, OldStatus, hash_reference};

const JOURNAL: &str = include_str!("samples/payment-journal/payments.csv.journal");

fn read_sample(name: &str) -> OldResults {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("src/payment_files/samples").join(name);
    let mut results = OldResults::default();
    assert!(
        results
            .read_file(&path.with_added_extension("results.csv"), name.ends_with("xml"))
            .unwrap()
    );
    results
}

fn write_journal(directory: &Path, text: &str) -> (PathBuf, Digest) {
    let path = directory.join("journal");
    fs::write(&path, text).unwrap();
    (path, JOURNAL.split('"').nth(3).unwrap().parse().unwrap())
}

#[test]
fn the_results_of_each_format_give_their_payments_and_final_rejections() {
    let results = read_sample("version-1/references.csv");
    assert!(results.needs_journal && results.records.is_empty());
    assert!(results.journal_references.values().any(|&hash| hash == hash_reference("=b")));
    let mut records = read_sample("version-2/references.csv").records;
    records.retain(|record| !matches!(record.status, OldStatus::Unpaid(Some(_))));
    let expected = [("000555", 0), ("=b", 1)].map(|(reference, index)| {
        (hash_reference(reference), OldStatus::Settled(EntryPosition { height: 5, index }))
    });
    assert_eq!(
        Vec::from_iter(records.iter().map(|record| (record.reference_hash, record.status))),
        expected
    );
    let records = read_sample("version-3/suspended.xml").records;
    assert_eq!(records[0].status, OldStatus::Rejected(Rejection::BankSuspended));
    assert_eq!(records[0].reference_hash, hash_reference(&records[0].reference_cell));
}

#[test]
fn a_list_id_derives_the_references_of_that_batch_id() {
    let text =
        format!("list,may\ndate,2027-01-09\n{}", include_str!("samples/version-2/batch.csv"));
    let options = wulan_payment_file::CsvOptions {
        ignored_columns: vec!["invoice".into()],
        ..Default::default()
    };
    let list_options = wulan_payment_file::ListOptions { bank_count: 2, ..Default::default() };
    let list =
        wulan_payment_file::read_csv(std::io::Cursor::new(text), &options, &list_options).unwrap();
    let expected =
        read_sample("version-2/batch.csv").records.into_iter().map(|record| record.reference_cell);
    assert!(list.get_rows().iter().map(|row| row.reference.to_string()).eq(expected));
}

#[test]
fn a_journal_is_read_up_to_a_torn_line_and_stays_locked() {
    let directory = tempfile::tempdir().unwrap();
    let (path, cluster_id) = write_journal(directory.path(), &format!("{JOURNAL}0123 {{\"torn"));
    let journal = Journal::open_file(&path, cluster_id).unwrap().unwrap();
    assert!(journal.list_settlements().map(|(attempt, _)| attempt.payment.amount).eq([5, 5, 70]));
    assert!(File::open(&path).unwrap().try_lock().is_err());
    journal.move_records(&directory.path().join("moved")).unwrap();
    assert!(path.exists() && Journal::open_file(&path, cluster_id).unwrap().is_none());
}

#[test]
fn a_journal_that_is_locked_foreign_or_damaged_is_an_error() {
    let directory = tempfile::tempdir().unwrap();
    let (path, cluster_id) = write_journal(directory.path(), &JOURNAL.replacen("\"01", "\"02", 1));
    let get_error = |cluster_id| Journal::open_file(&path, cluster_id).err().unwrap().to_string();
    assert!(get_error(cluster_id).contains("line 2 is damaged"));
    assert!(get_error(Digest::default()).contains("belongs to cluster"));
    let file = File::open(&path).unwrap();
    file.lock().unwrap();
    assert!(get_error(cluster_id).contains("another process"));
}
