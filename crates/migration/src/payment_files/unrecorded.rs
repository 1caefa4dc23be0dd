//! Stops the messages that release 0.3.0 may have answered without a record in the ledger.

use anyhow::anyhow;
use wulan_payment_file::{Plan, RowStatus, RunError};

use super::results::{OldResults, hash_reference};

/// Fails if the message of `plan` would send a transaction whose verdict may be at another path.
pub fn check_unrecorded_verdicts(plan: &Plan, results: &OldResults) -> Result<(), RunError> {
    let Some(times) = plan.list.get_message_times() else { return Ok(()) };
    for (row, result) in plan.list.get_rows().iter().zip(&plan.results) {
        if result.status == RowStatus::NotSent
            && times.may_have_unrecorded_verdict(row)
            && !results.reference_hashes.contains(&hash_reference(row.reference.as_str()))
        {
            Err(anyhow!(
                "line {}: release 0.3.0 may have answered this transaction without a record in the ledger, so nothing was sent. Run the message at its first path, which has that answer. If it never got one, give it a current CreDtTm with an offset",
                row.line
            ))?;
        }
    }
    Ok(())
}
