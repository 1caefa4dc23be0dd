//! The journal that release 0.1.0 kept beside a payment file.
//!
//! Its requests have no reference, so the ledger would not recognise their rows. The first run of
//! this release assigns each settled request to a row, and appends that row's reference. Each line
//! is a checksum and a JSON record.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::io::{BufRead, BufReader, ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use wulan_client::{Client, ClientError};
use wulan_types::{
    Digest, EntryPosition, Outcome, QueryAnswer, QueryKind, Reference, Rejection, Request,
    hash_bytes,
};

use super::results::RowResult;
use super::table::{Payment, Row};
use crate::receipts::describe_operation;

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
struct Attempt {
    payment: Payment,
    request: Request,
    result: Option<FinalResult>,
    /// The reference of the row that the request paid.
    reference: Option<Reference>,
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
    file: File,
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

/// Only looks `request` up, because its row may have left the file.
async fn look_up_result(client: &Client, request: &Request) -> Result<FinalResult, ClientError> {
    tokio::time::sleep(client.get_remaining_validity(request)).await;
    Ok(match client.repeat_query(QueryKind::Lookup { id: request.id }).await? {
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
    /// Returns `None` if `path` does not exist.
    pub fn open_file(path: &Path, cluster_id: Digest) -> Result<Option<Self>> {
        let file = match File::options().read(true).append(true).open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        match file.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another process is paying this file"),
            result => result?,
        }
        let new_records = vec![Record::Upgraded];
        let mut journal = Self { file, length: 0, attempts: Vec::new(), new_records };
        journal.read_records(cluster_id)?;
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
                    let request = Request::decode(bytes.into()).with_context(describe_damage)?;
                    let payment = Payment::from_request(&request).with_context(describe_damage)?;
                    indexes.insert(request.digest, self.attempts.len());
                    self.attempts.push(Attempt { payment, request, result: None, reference: None });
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

    /// Finds the result of every request that has none.
    pub async fn resolve_attempts(&mut self, client: &Client) -> Result<(), ClientError> {
        let unresolved = self.attempts.iter_mut().filter(|attempt| attempt.result.is_none());
        let mut lookups = stream::iter(unresolved)
            .map(|attempt| async move { (look_up_result(client, &attempt.request).await, attempt) })
            .buffer_unordered(LOOKUP_CONCURRENCY);
        while let Some((result, attempt)) = lookups.next().await {
            let result = result?;
            attempt.result = Some(result);
            self.new_records.push(Record::Finished(attempt.request.digest, result));
        }
        Ok(())
    }

    /// Marks the rows that the journal's requests paid. Fails if it cannot tell which those are.
    pub fn mark_paid_rows(&mut self, rows: &[Row], results: &mut [RowResult]) -> Result<()> {
        let (mut assigned, mut unassigned) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
        for attempt in self.attempts.iter().rev() {
            let Some(FinalResult::Settled(position)) = attempt.result else { continue };
            let settlement = (attempt, position);
            match &attempt.reference {
                Some(reference) => _ = assigned.insert(reference, settlement),
                None => {
                    unassigned.entry(attempt.payment.get_identity()).or_default().push(settlement);
                }
            }
        }
        for (row, result) in rows.iter().zip(results.iter_mut()) {
            let identity = row.payment.get_identity();
            let settlement = assigned.get(&row.reference).copied().or_else(|| {
                let settlement = unassigned.get_mut(&identity)?.pop()?;
                let digest = settlement.0.request.digest;
                self.new_records.push(Record::Assigned(digest, row.reference.clone()));
                Some(settlement)
            });
            let Some((attempt, position)) = settlement else { continue };
            ensure!(
                attempt.payment.get_identity() == identity,
                "line {} has reference {:?}, which stands for a different payment: {}",
                row.source.line,
                row.reference.as_str(),
                describe_attempt(attempt)
            );
            *result = RowResult::from_earlier_settlement(attempt.request.id, position);
        }
        if let Some((attempt, _)) =
            unassigned.values().flatten().min_by_key(|(_, position)| position)
            && results.iter().any(RowResult::is_unsent)
        {
            bail!(
                "it holds a settled payment that is no longer in the file, so another row may be an edit of it: {}. Restore that row; or, if no row of the file is paid, move the journal and the results away",
                describe_attempt(attempt)
            );
        }
        Ok(())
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

fn describe_attempt(attempt: &Attempt) -> String {
    let Attempt { payment, request, .. } = attempt;
    let operation = describe_operation(&request.operation);
    format!("{operation}, remittance {:?}, request {}", payment.remittance, request.id)
}
