//! `audit` and `explain`. They read a member's data directory and archive, also while it runs, and
//! trust only the genesis: later keys come with certified changes.

mod checkpoint;
mod decisions;
mod explain;
mod parts;
mod pass;
mod payloads;
mod report;
mod signatures;
mod snapshots;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Args;
use wulan_storage::history::ReadError;
use wulan_types::Height;

use self::checkpoint::Checkpoint;
pub use self::explain::{ExplainArguments, run_explain};
use self::pass::{Audit, FilledGap};
use crate::files::replace_json_file;
use crate::history::stored_history::SourceArguments;
use crate::output::{Exit, Printer};

/// Each pass reads the log and verifies the snapshots again.
const FOLLOW_INTERVAL: Duration = Duration::from_secs(2);
const PROOF_ATTEMPT_COUNT: usize = 10;
const PROOF_INTERVAL: Duration = Duration::from_millis(500);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct AuditArguments {
    /// Record the verified heights in this file, and skip those that it has
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    /// Keep verifying new blocks, and print each new result, until a violation or Ctrl-C
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    source: SourceArguments,
}

/// Returns whether the history proves block `height` when it is opened again. A replica stores a key
/// change before the blocks that lead to it, so this waits for those.
fn wait_for_proof(source: &SourceArguments, height: Height, printer: Printer) -> bool {
    for attempt in 0..PROOF_ATTEMPT_COUNT {
        if let Ok(history) = source.open_audited_history() {
            if history.read_verified_block(height).is_some() {
                return true;
            }
            let last_change = history.key_history.get_changes().last();
            let change_height = last_change.map_or(0, |own| own.certificate.header.height);
            if change_height <= history.get_stored_height() {
                break;
            }
            if attempt == 0 {
                printer.print_note(&format!(
                    "Waiting for block {change_height}, which has a key change."
                ));
            }
        }
        std::thread::sleep(PROOF_INTERVAL);
    }
    false
}

pub fn run_audit(arguments: AuditArguments, printer: Printer) -> Result<Exit> {
    let AuditArguments { state, follow, source } = arguments;
    let mut checkpoint = state.as_deref().map(Checkpoint::read_file).transpose()?.flatten();
    if let Some(Checkpoint { totals, .. }) = &checkpoint {
        printer.print_note(&format!("Continuing after height {}.", totals.last_height));
    }
    let (mut printed_heights, mut last_totals) = (None, None::<report::AuditTotals>);
    let mut retried_height = None;
    loop {
        let history = match (source.open_audited_history(), &last_totals) {
            (Err(error), Some(totals)) => {
                // A volume that has been readable may return.
                if printed_heights.take().is_some() {
                    let error = ReadError::Unavailable { cause: format!("{error:#}") };
                    totals.print_verdict(Err(error.into()), printer);
                }
                std::thread::sleep(FOLLOW_INTERVAL);
                continue;
            }
            (result, _) => result?,
        };
        if checkpoint.take_if(|own| own.is_ahead_of(&history)).is_some() {
            printer.print_note(
                "The data directory has lost verified blocks, so the audit starts again.",
            );
        }
        let (mut audit, mut reported_at) = (Audit::new(&history), Instant::now());
        checkpoint.clone().map(|checkpoint| audit.resume_from(checkpoint)).transpose()?;
        let result = audit.check_history(|latest| {
            if let Some(Err(error)) = state.as_ref().map(|path| replace_json_file(path, &latest)) {
                printer.report_write_failure(&error);
            }
            if reported_at.elapsed() >= PROGRESS_INTERVAL {
                let (height, last_height) =
                    (latest.totals.last_height, history.get_stored_height());
                printer.print_note(&format!("Verified up to height {height} of {last_height}."));
                reported_at = Instant::now();
            }
            checkpoint = Some(latest);
        });
        if let Some(gap) = result.as_ref().err().and_then(|error| error.downcast_ref::<FilledGap>())
        {
            printer.print_note(&gap.to_string());
            checkpoint = None;
            continue;
        }
        // A key change during the pass can retire the signers of the last block that it has opened.
        if let (Ok(()), Some(height)) = (&result, audit.totals.first_unproven_height)
            && retried_height.replace(height) != Some(height)
            && wait_for_proof(&source, height, printer)
        {
            continue;
        }
        if result.is_err() || printed_heights.as_ref() != Some(&audit.verified_heights) {
            let exit = audit.totals.print_verdict(result, printer);
            if !follow || exit == Exit::Invalid || printer.has_output_failed() {
                return Ok(exit);
            }
        }
        (printed_heights, last_totals) = (Some(audit.verified_heights), Some(audit.totals));
        std::thread::sleep(FOLLOW_INTERVAL);
    }
}
