//! Reads the results files of releases 0.1.0 to 0.4.0.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, bail, ensure};
use wulan_client::tag_idempotent_nonce;
use wulan_payment_file::sheet::{Sheet, SheetRow, find_columns};
use wulan_payment_file::spreadsheet::escape_cell;
use wulan_types::{EntryPosition, Micros, Rejection, RequestId, hash_bytes};

/// Release 0.2.0 added the sixth, and 0.3.0 the last. Later results lack the fifth.
const RESULT_COLUMNS: [&str; 7] =
    ["status", "code", "height", "index", "wulan_request_id", "wulan_reference", "wulan_state"];
pub const TRANSFER_COLUMNS: [&str; 3] = ["from", "to", "amount"];

/// Hashes the escaped form, which is all that the results contain.
pub fn hash_reference(reference: &str) -> u64 {
    let digest = hash_bytes("row-reference", escape_cell(reference).as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| digest.0[index]))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OldStatus {
    Settled(EntryPosition),
    /// No rerun sent it again.
    Rejected(Rejection),
    /// Requests may have been sent, none before this time if the results show one.
    Pending(Option<Micros>),
    /// That run did not pay it, but a copy may have, at this time or later.
    Unpaid(Option<Micros>),
    /// A payment has settled under its reference, and may or may not be the row's.
    Ambiguous,
}

/// A row of the results.
#[derive(Debug)]
pub struct Record {
    pub reference_hash: u64,
    pub status: OldStatus,
    /// Whether `--new-list` has declared it distinct from the file's rows.
    pub is_retained: bool,
    pub reference_cell: String,
    /// The cells of [`TRANSFER_COLUMNS`].
    pub transfer_cells: [String; 3],
}

#[derive(Default)]
pub struct OldResults {
    pub records: Vec<Record>,
    /// Those of all records.
    pub reference_hashes: HashSet<u64>,
    /// Whether release 0.1.0 wrote them. It sent no references, and its journal has the payments.
    pub needs_journal: bool,
    /// The hash of the `reference` cell that release 0.1.0 copied for each request.
    pub journal_references: HashMap<RequestId, u64>,
}

/// The fields of a `wulan_state` cell, which a spreadsheet leaves unchanged.
struct State {
    reference_hash: u64,
    first_sent_at: Micros,
    row_count: u64,
    is_retained: bool,
}

/// Its checksum also covers `cells`.
fn parse_state(text: &str, cells: [&str; 5]) -> Option<State> {
    let (fields, checksum) = text.rsplit_once('_')?;
    let values =
        fields.strip_prefix("v3_")?.split('_').map(|field| u64::from_str_radix(field, 16).ok());
    let values = values.collect::<Option<Vec<_>>>()?;
    let [reference_hash, _, _, first_sent_at, _, row_count, ref flag @ ..] = values[..] else {
        return None;
    };
    let expected = crc32fast::hash(format!("{},{fields},", cells.join(",")).as_bytes());
    let state = State { reference_hash, first_sent_at, row_count, is_retained: !flag.is_empty() };
    (u32::from_str_radix(checksum, 16) == Ok(expected)).then_some(state)
}

fn parse_status(
    [status, code, height, index, _]: [&str; 5],
    state: Option<&State>,
    is_final: impl Fn(Rejection) -> bool,
) -> Result<OldStatus> {
    let position = height.parse().ok().zip(index.parse().ok());
    Ok(match (status, position.map(|(height, index)| EntryPosition { height, index })) {
        ("settled", Some(position)) => OldStatus::Settled(position),
        ("rejected", _) if code == "batch_conflict" => OldStatus::Ambiguous,
        ("rejected", _) => {
            let reason = serde_json::from_value(code.into()).ok();
            reason
                .filter(|&reason| is_final(reason))
                .map_or(OldStatus::Unpaid(None), OldStatus::Rejected)
        }
        // Release 0.2.0 wrote `not_sent` even if an earlier run had sent the row.
        ("not_sent", _) if state.is_some() => OldStatus::Unpaid(None),
        ("unknown" | "refused", Some(_)) => OldStatus::Ambiguous,
        ("unknown" | "refused" | "not_sent", None) => {
            OldStatus::Pending(state.map(|state| state.first_sent_at))
        }
        _ => bail!("status {status:?} with height {height:?} and index {index:?} is no result"),
    })
}

impl OldResults {
    /// Adds the records at `path`. Returns false if no earlier release has written results there.
    pub fn read_file(&mut self, path: &Path, is_message: bool) -> Result<bool> {
        let describe_failure = || {
            format!(
                "cannot use the earlier results; restore {}, or check the rows with `wulan statement` and put only the unpaid ones into a new file",
                path.display()
            )
        };
        let file = match File::open(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            result => result.with_context(describe_failure)?,
        };
        let modified_at =
            file.metadata()?.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default();
        let sheet = match Sheet::read_header(file, &RESULT_COLUMNS[4..5], |_| false) {
            Err(error) if !error.is::<io::Error>() => return Ok(false),
            result => result.with_context(describe_failure)?,
        };
        self.read_records(sheet, is_message, modified_at.as_micros() as Micros)
            .with_context(describe_failure)
            .map(|()| true)
    }

    /// `first_run_time` is the time at which the file was written, unless a row shows an earlier one.
    fn read_records(
        &mut self,
        mut sheet: Sheet<File>,
        is_message: bool,
        mut first_run_time: Micros,
    ) -> Result<()> {
        sheet.allow_escaped_rows();
        let has_sorted_header =
            sheet.titles.iter().any(|row| row.cells.len() == sheet.header.len());
        ensure!(!has_sorted_header, "a row precedes the header");
        // The input's columns come first, and may have the same names.
        let result_columns = RESULT_COLUMNS.map(|name| find_columns(&sheet.header, name).pop());
        let find_input_column = |name| find_columns(&sheet.header, name).first().copied();
        let (transfer_columns, reference_column) =
            (TRANSFER_COLUMNS.map(find_input_column), find_input_column("reference"));
        let (mut row, mut row_count, mut expected_count) = (SheetRow::default(), 0, None);
        let mut first_request_time = None;
        while sheet.read_filled_row(&mut row)? {
            row_count += 1;
            let mut parse_row = || {
                sheet.check_cell_count(&row)?;
                let get_cell =
                    |column: Option<usize>| column.map_or("", |index| row.cells[index].trim());
                let [cells @ .., reference, state] = result_columns.map(get_cell);
                let id = Some(cells[4])
                    .filter(|id| !id.is_empty())
                    .map(str::parse::<RequestId>)
                    .transpose()?;
                first_request_time =
                    first_request_time.into_iter().chain(id.map(|id| id.created_at)).min();
                if let [.., None, None] = result_columns {
                    let hash = reference_column.map(|_| hash_reference(get_cell(reference_column)));
                    self.journal_references.extend(id.zip(hash));
                    self.needs_journal = true;
                    return Ok(());
                }
                let state = (result_columns[6].map(|_| parse_state(state, cells)))
                    .map(|state| {
                        state.context("the result does not match the checksum in wulan_state")
                    })
                    .transpose()?;
                expected_count = state.as_ref().map(|state| state.row_count);
                let is_retained = state.as_ref().is_some_and(|state| state.is_retained);
                // Only release 0.3.0 sent a transaction with that tag, and every rejection got RJCT.
                let has_tag = id.is_some_and(|id| id.nonce == tag_idempotent_nonce(id.nonce));
                let is_final = |reason: Rejection| {
                    is_retained
                        || reason == Rejection::ReferenceConflict
                        || (is_message && (has_tag || reason.is_recordable()))
                };
                let reference_hash = (state.as_ref())
                    .map_or_else(|| hash_reference(reference), |state| state.reference_hash);
                self.reference_hashes.insert(reference_hash);
                let sent_at =
                    state.as_ref().map(|state| state.first_sent_at).filter(|&time| time > 0);
                first_run_time = sent_at.map_or(first_run_time, |time| time.min(first_run_time));
                self.records.push(Record {
                    reference_hash,
                    status: parse_status(cells, state.as_ref(), is_final)?,
                    is_retained,
                    reference_cell: reference.into(),
                    transfer_cells: transfer_columns.map(|column| get_cell(column).into()),
                });
                anyhow::Ok(())
            };
            parse_row().with_context(|| format!("line {}", row.line))?;
        }
        let expected_count = expected_count.unwrap_or(row_count.max(1));
        ensure!(row_count == expected_count, "it has {row_count} rows, expected {expected_count}");
        for record in &mut self.records {
            match &mut record.status {
                OldStatus::Pending(time @ None) => *time = first_request_time,
                OldStatus::Unpaid(time @ None) => {
                    *time = first_request_time.into_iter().chain([first_run_time]).min();
                }
                _ => {}
            }
        }
        Ok(())
    }
}
