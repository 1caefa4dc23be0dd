//! The durable record of every request that a file's runs have signed.
//!
//! A request is synced before it is sent, so one that the journal lacks cannot have executed.
//! Results need no sync: a lost one is looked up again. Each line is a checksum and a JSON record.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use wulan_types::{Digest, EntryPosition, Rejection, Request, hash_bytes};

use super::table::Payment;

const CHECKSUM_BYTES: usize = 4;

/// The final result of a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FinalResult {
    Settled(EntryPosition),
    Rejected(Rejection, EntryPosition),
    /// It expired, or another request used its id.
    NeverExecuted,
}

/// One signed request.
#[derive(Debug, Clone)]
pub struct Attempt {
    pub payment: Payment,
    pub request: Request,
    pub result: Option<FinalResult>,
}

impl Attempt {
    pub fn has_never_executed(&self) -> bool {
        self.result == Some(FinalResult::NeverExecuted)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Cluster(Digest),
    Signed(#[serde(with = "hex")] Vec<u8>),
    Finished(Digest, FinalResult),
}

/// An open journal. Its lock keeps a second process from paying the same file.
pub struct Journal(BufWriter<File>);

fn compute_checksum(json: &[u8]) -> String {
    hex::encode(&hash_bytes("journal", json).0[..CHECKSUM_BYTES])
}

fn parse_record(line: &[u8]) -> Option<Record> {
    let (checksum, json) = line.split_at_checked(2 * CHECKSUM_BYTES)?;
    let json = json.trim_ascii();
    (checksum == compute_checksum(json).as_bytes()).then(|| serde_json::from_slice(json).ok())?
}

/// Returns the attempts, oldest first, and the length of the complete lines. An incomplete last
/// line was never synced, so its request was never sent.
fn read_attempts(file: &File, cluster_id: Digest) -> Result<(Vec<Attempt>, u64)> {
    let mut reader = BufReader::new(file);
    let (mut attempts, mut indexes) = (Vec::<Attempt>::new(), HashMap::new());
    let (mut line, mut length) = (Vec::new(), 0);
    for line_number in 1u64.. {
        line.clear();
        reader.read_until(b'\n', &mut line)?;
        if !line.ends_with(b"\n") {
            break;
        }
        length += line.len() as u64;
        let describe_damage =
            || format!("line {line_number} is damaged; use `wulan statement` to see what was paid");
        match parse_record(&line).with_context(describe_damage)? {
            Record::Cluster(recorded) => ensure!(
                recorded == cluster_id,
                "it belongs to cluster {recorded}, but the genesis has digest {cluster_id}"
            ),
            Record::Signed(bytes) => {
                let request = Request::decode(bytes.into()).with_context(describe_damage)?;
                let payment = Payment::from_request(&request).with_context(describe_damage)?;
                indexes.insert(request.digest, attempts.len());
                attempts.push(Attempt { payment, request, result: None });
            }
            Record::Finished(digest, result) => {
                attempts[*indexes.get(&digest).with_context(describe_damage)?].result =
                    Some(result);
            }
        }
    }
    Ok((attempts, length))
}

impl Journal {
    /// Opens or creates the journal at the absolute `path`, and returns it with its attempts.
    pub fn open_file(path: &Path, cluster_id: Digest) -> Result<(Self, Vec<Attempt>)> {
        let file = File::options().read(true).append(true).create(true).mode(0o600).open(path)?;
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is paying this file"),
            result => result?,
        }
        let (attempts, length) = read_attempts(&file, cluster_id)?;
        file.set_len(length)?;
        let mut journal = Self(BufWriter::new(file));
        if length == 0 {
            journal.append_record(&Record::Cluster(cluster_id))?;
        }
        // A killed run may have written requests without syncing them, and this run sends them.
        journal.sync_records()?;
        File::open(path.parent().unwrap_or(path))?.sync_all()?;
        Ok((journal, attempts))
    }

    pub fn append_request(&mut self, request: &Request) -> Result<()> {
        self.append_record(&Record::Signed(request.get_bytes().to_vec()))
    }

    pub fn append_result(&mut self, request: &Request, result: FinalResult) -> Result<()> {
        self.append_record(&Record::Finished(request.digest, result))
    }

    pub fn sync_records(&mut self) -> Result<()> {
        self.0
            .flush()
            .and_then(|()| self.0.get_ref().sync_data())
            .context("cannot sync the journal")
    }

    fn append_record(&mut self, record: &Record) -> Result<()> {
        let json = serde_json::to_string(record)?;
        writeln!(self.0, "{} {json}", compute_checksum(json.as_bytes()))
            .context("cannot write the journal")
    }
}
