//! The journal that release 0.1.0 kept beside a payment file.
//!
//! Its requests have no reference, so the ledger would not recognise their rows. A run assigns each
//! settled request to a row, and appends that row's reference. Each line is a checksum and a JSON
//! record.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use wulan_client::ClientError;
use wulan_types::{
    Digest, EntryPosition, Micros, Reference, Rejection, Request, RequestId, SECOND, hash_bytes,
};

use crate::file_lock::FileLock;
use crate::ledger::{Answer, Ledger};
use crate::list::Payment;
use crate::plan::get_modification_time;

const CHECKSUM_BYTES: usize = 4;
/// The coarsest resolution of a file system's modification times.
const TIMESTAMP_RESOLUTION: Micros = 2 * SECOND;
/// A replica queues few reads of its disk.
const LOOKUP_CONCURRENCY: usize = 16;

/// The final result of a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum FinalResult {
    Settled(EntryPosition),
    Rejected(Rejection, EntryPosition),
    /// It expired, or another request used its id.
    NeverExecuted,
}

/// One signed request.
pub struct Attempt {
    pub payment: Payment,
    pub request: Request,
    /// The reference of the row that the request paid.
    pub reference: Option<Reference>,
    result: Option<FinalResult>,
}

impl Attempt {
    fn decode_request(bytes: Vec<u8>) -> Option<Self> {
        let request = Request::decode(bytes.into()).ok()?;
        let (from, to, amount) = request.operation.get_transfer()?;
        let remittance = str::from_utf8(request.get_remittance()).ok()?.into();
        let payment = Payment { from, to, amount, remittance };
        Some(Self { payment, request, reference: None, result: None })
    }

    pub fn describe_settlement(&self) -> String {
        let (Payment { from, to, amount, remittance }, id) = (&self.payment, self.request.id);
        format!(
            "request {id} of the journal (settled without a reference: {amount} from {from} to {to}, remittance {remittance:?})"
        )
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Cluster(Digest),
    Signed(#[serde(with = "hex")] Vec<u8>),
    Finished(Digest, FinalResult),
    Assigned(Digest, Reference),
    /// Release 0.1.0 cannot parse it, and so cannot pay rows that its journal lacks.
    Upgraded,
}

/// An open journal. Its lock keeps release 0.1.0 from paying the file meanwhile.
pub struct Journal {
    /// Whether the payment file was written after the journal. Equal rows are then no
    /// evidence that it is the same list.
    pub is_superseded: bool,
    /// Whether every request had a result when the journal was opened.
    pub was_finished: bool,
    file: File,
    _lock: FileLock,
    /// The length of the complete lines. An incomplete last line was never synced, so its request
    /// was never sent.
    length: u64,
    attempts: Vec<Attempt>,
    new_records: Vec<Record>,
}

fn compute_checksum(json: &[u8]) -> String {
    hex::encode(&hash_bytes("journal", json).0[..CHECKSUM_BYTES])
}

fn parse_record(line: &[u8]) -> Option<Record> {
    let (checksum, json) = line.split_at_checked(2 * CHECKSUM_BYTES)?;
    let json = json.trim_ascii();
    (checksum == compute_checksum(json).as_bytes()).then(|| serde_json::from_slice(json).ok())?
}

impl Journal {
    /// Returns `None` if `path` does not exist.
    pub fn open_file(
        path: &Path,
        cluster_id: Digest,
        input_modified_at: Micros,
    ) -> Result<Option<Self>> {
        let file = match File::options().read(true).append(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let lock = match FileLock::acquire_lock(&file) {
            Err(TryLockError::WouldBlock) => bail!("another process is paying this file"),
            result => result?,
        };
        let new_records = vec![Record::Upgraded];
        let mut journal = Self {
            is_superseded: false,
            was_finished: false,
            file,
            _lock: lock,
            length: 0,
            attempts: Vec::new(),
            new_records,
        };
        journal.read_records(cluster_id)?;
        journal.was_finished = journal.attempts.iter().all(|attempt| attempt.result.is_some());
        journal.is_superseded = input_modified_at
            > get_modification_time(&journal.file.metadata()?)? + TIMESTAMP_RESOLUTION;
        Ok(Some(journal))
    }

    fn read_records(&mut self, cluster_id: Digest) -> Result<()> {
        let (mut reader, mut line) = (BufReader::new(&self.file), Vec::new());
        let mut indexes = HashMap::new();
        for line_number in 1u64.. {
            line.clear();
            reader.read_until(b'\n', &mut line)?;
            if !line.ends_with(b"\n") {
                break;
            }
            self.length += line.len() as u64;
            let describe_damage = || {
                format!("line {line_number} is damaged; use `wulan statement` to see what was paid")
            };
            let find_index = |digest| indexes.get(&digest).copied().with_context(describe_damage);
            match parse_record(&line).with_context(describe_damage)? {
                Record::Cluster(recorded) => ensure!(
                    recorded == cluster_id,
                    "it belongs to cluster {recorded}, but the genesis has digest {cluster_id}"
                ),
                Record::Signed(bytes) => {
                    let attempt = Attempt::decode_request(bytes).with_context(describe_damage)?;
                    indexes.insert(attempt.request.digest, self.attempts.len());
                    self.attempts.push(attempt);
                }
                Record::Finished(digest, result) => {
                    let index: usize = find_index(digest)?;
                    self.attempts[index].result = Some(result);
                }
                Record::Assigned(digest, reference) => {
                    self.attempts[find_index(digest)?].reference = Some(reference);
                }
                Record::Upgraded => self.new_records.clear(),
            }
        }
        Ok(())
    }

    /// Finds the result of every request that has none. It submits none, because its row may have
    /// left the file.
    pub async fn resolve_attempts(&mut self, ledger: &impl Ledger) -> Result<(), ClientError> {
        let unresolved = self.attempts.iter_mut().filter(|attempt| attempt.result.is_none());
        let lookups: Vec<_> = unresolved
            .map(|attempt| async move { (ledger.look_up_request(&attempt.request).await, attempt) })
            .collect();
        let mut lookups = stream::iter(lookups).buffer_unordered(LOOKUP_CONCURRENCY);
        while let Some((result, attempt)) = lookups.next().await {
            let result = match result? {
                Answer::Settled { position, .. } => FinalResult::Settled(position),
                Answer::Rejected { reason, position, .. } => {
                    FinalResult::Rejected(reason, position)
                }
                _ => FinalResult::NeverExecuted,
            };
            attempt.result = Some(result);
            self.new_records.push(Record::Finished(attempt.request.digest, result));
        }
        Ok(())
    }

    /// Lists the settled requests in the order in which they were signed.
    pub fn list_settlements(&self) -> impl Iterator<Item = (&Attempt, EntryPosition)> {
        self.attempts.iter().filter_map(|attempt| match attempt.result {
            Some(FinalResult::Settled(position)) => Some((attempt, position)),
            _ => None,
        })
    }

    /// Records the reference of the row that each request paid.
    pub fn assign_references(&mut self, references: &HashMap<RequestId, &Reference>) {
        for attempt in self.attempts.iter().filter(|attempt| attempt.reference.is_none()) {
            if let Some(&reference) = references.get(&attempt.request.id) {
                self.new_records.push(Record::Assigned(attempt.request.digest, reference.clone()));
            }
        }
    }

    /// Durably appends what this run has found out.
    pub fn write_records(&mut self) -> Result<()> {
        let mut lines = Vec::new();
        for record in self.new_records.drain(..) {
            let json = serde_json::to_string(&record)?;
            writeln!(lines, "{} {json}", compute_checksum(json.as_bytes()))?;
        }
        self.file.set_len(self.length)?;
        self.file.write_all(&lines)?;
        self.length += lines.len() as u64;
        Ok(self.file.sync_data()?)
    }
}
