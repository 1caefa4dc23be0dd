//! `explain`: the decision that chose an epoch's configuration.

use anyhow::{Context, Result};
use clap::Args;
use wulan_learner::explain_decision;
use wulan_types::Epoch;

use super::{AuditArguments, verify_block};
use crate::output::{Exit, Printer};

#[derive(Args)]
pub struct ExplainArguments {
    /// The epoch whose configuration to explain [default: that of the newest block]
    epoch: Option<Epoch>,
    #[command(flatten)]
    source: AuditArguments,
}

pub fn run_explain(arguments: ExplainArguments, printer: Printer) -> Result<Exit> {
    let (_, committee, mut reader) = arguments.source.open_history()?;
    reader.seek_height(reader.get_last_height());
    let newest = reader.next().context("the history holds no block yet")??;
    let newest_epoch = newest.block.header.epoch;
    let epoch = arguments.epoch.unwrap_or(newest_epoch);
    let deciding_epoch = epoch
        .checked_sub(1)
        .context("epoch 0 has no decision: the genesis fixes its configuration")?;
    reader.seek_first(|header| header.epoch >= deciding_epoch);
    let stored = reader.find(
        |stored| !matches!(stored, Ok(stored) if stored.block.header.decision_digest.is_none()),
    );
    let stored = stored.transpose()?.filter(|stored| stored.block.header.epoch == deciding_epoch);
    let stored = stored.with_context(|| {
        format!("the decision for epoch {epoch} is pruned or not yet made; the newest stored block is in epoch {newest_epoch}")
    })?;
    if let Err(error) = verify_block(&committee, &stored) {
        printer.print_error(&error);
        return Ok(Exit::Invalid);
    }
    let record = stored.block.decision.get_record().context("the block holds no decision")?;
    let text = format!(
        "{}\nRecorded in block {}, whose certificate is verified.",
        explain_decision(record),
        stored.block.header.height
    );
    printer.print_result(record, &text);
    Ok(Exit::Success)
}
