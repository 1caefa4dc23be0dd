//! The journal that release 0.1.0 kept beside a payment file.
//!
//! Its requests have no reference, so the ledger would not recognise their rows. Releases 0.2.0 to
//! 0.4.0 appended the reference of each paid row. Each line is a checksum and a JSON record.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use wulan_client::{Client, ClientError};
use wulan_payment_file::{FileLock, Payment};
use wulan_types::{
    Digest, EntryPosition, Outcome, QueryAnswer, QueryKind, Reference, Rejection, Request,
    hash_bytes,
};

const CHECKSUM_BYTES: usize = 4;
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
        let remittance = str::from_utf8(request.get_remittance()).ok()?.trim().into();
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
    path: PathBuf,
    _lock: FileLock,
    attempts: Vec<Attempt>,
}

fn compute_checksum(json: &[u8]) -> String {
    hex::encode(&hash_bytes("journal", json).0[..CHECKSUM_BYTES])
}

fn parse_record(line: &[u8]) -> Option<Record> {
    let (checksum, json) = line.split_at_checked(2 * CHECKSUM_BYTES)?;
    let json = json.trim_ascii();
    (checksum == compute_checksum(json).as_bytes()).then(|| serde_json::from_slice(json).ok())?
}

/// Waits until `request` has expired, and returns its result.
async fn look_up_request(client: &Client, request: &Request) -> Result<FinalResult, ClientError> {
    tokio::time::sleep(client.get_remaining_validity(request)).await;
    let answer = client.repeat_query(QueryKind::Lookup { id: request.id }).await?;
    if let QueryAnswer::Receipt(receipt) = &answer {
        client.require_confirmation(receipt).await?;
    }
    Ok(match answer {
        QueryAnswer::Receipt(receipt) if receipt.is_result_of(request) => {
            match receipt.proof.entry.outcome {
                Outcome::Rejected(reason) => FinalResult::Rejected(reason, receipt.get_position()),
                _ => FinalResult::Settled(receipt.get_position()),
            }
        }
        _ => FinalResult::NeverExecuted,
    })
}

impl Journal {
    /// Returns `None` if `path` does not exist, or has no request.
    pub fn open_file(path: &Path, cluster_id: Digest) -> Result<Option<Self>> {
        let file = match File::options().read(true).append(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let lock = match FileLock::acquire_lock(&file) {
            Err(TryLockError::WouldBlock) => bail!("another process is paying this file"),
            result => result?,
        };
        let mut journal = Self { path: path.into(), _lock: lock, attempts: Vec::new() };
        journal.read_records(&file, cluster_id)?;
        Ok((!journal.attempts.is_empty()).then_some(journal))
    }

    fn read_records(&mut self, file: &File, cluster_id: Digest) -> Result<()> {
        let (mut reader, mut line) = (BufReader::new(file), Vec::new());
        let mut indexes = HashMap::new();
        for line_number in 1u64.. {
            line.clear();
            reader.read_until(b'\n', &mut line)?;
            // An incomplete last line was never synced, so its request was never sent.
            if !line.ends_with(b"\n") {
                break;
            }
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
                Record::Upgraded => {}
            }
        }
        Ok(())
    }

    /// Finds the result of every request that has none. It submits none, because its row may have
    /// left the file.
    pub async fn resolve_attempts(&mut self, client: &Client) -> Result<(), ClientError> {
        let unresolved = self.attempts.iter_mut().filter(|attempt| attempt.result.is_none());
        let lookups: Vec<_> = unresolved
            .map(
                |attempt| async move { (look_up_request(client, &attempt.request).await, attempt) },
            )
            .collect();
        let mut lookups = stream::iter(lookups).buffer_unordered(LOOKUP_CONCURRENCY);
        while let Some((result, attempt)) = lookups.next().await {
            attempt.result = Some(result?);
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

    /// Moves the journal to `new_path`, and leaves one that stops release 0.1.0.
    pub fn move_records(self, new_path: &Path) -> Result<()> {
        std::fs::rename(&self.path, new_path)?;
        let (json, mut file) =
            (serde_json::to_string(&Record::Upgraded)?, File::create(&self.path)?);
        writeln!(file, "{} {json}", compute_checksum(json.as_bytes()))?;
        Ok(file.sync_data()?)
    }
}
