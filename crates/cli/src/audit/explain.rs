//! `explain`: the decision that chose an epoch's configuration.

use anyhow::{Context, Result, bail};
use clap::Args;
use wulan_learner::{describe_reasons, explain_block_decision};
use wulan_types::{BlockDecision, Epoch, UPGRADE_EPOCH_GAP, version_1};

use super::{AuditArguments, verify_block};
use crate::output::{Exit, Printer};

#[derive(Args)]
pub struct ExplainArguments {
    /// The epoch whose configuration to explain [default: that of the latest block]
    epoch: Option<Epoch>,
    #[command(flatten)]
    source: AuditArguments,
}

pub fn run_explain(arguments: ExplainArguments, printer: Printer) -> Result<Exit> {
    let (genesis, history, mut reader) = arguments.source.open_history()?;
    reader.seek_height(reader.get_last_height());
    let latest = reader.next().context("the history holds no block yet")??;
    let latest_epoch = latest.block.header.epoch;
    let epoch = arguments.epoch.unwrap_or(latest_epoch);
    let deciding_epoch = epoch
        .checked_sub(1)
        .context("epoch 0 has no decision: the genesis fixes its configuration")?;
    reader.seek_first(|header| header.epoch >= deciding_epoch);
    if let Some(first) =
        reader.next().transpose()?.filter(|first| first.block.header.epoch == epoch)
    {
        reader.seek_height(first.block.header.height.saturating_sub(1).max(1));
        let parent_epoch = reader.next().transpose()?.map(|parent| parent.block.header.epoch);
        let gap = parent_epoch.and_then(|parent_epoch| epoch.checked_sub(parent_epoch));
        if matches!(gap, Some(version_1::EPOCH_GAP | UPGRADE_EPOCH_GAP)) {
            bail!(
                "epoch {epoch} has no decision: it is the first after the upgrade from an earlier release"
            );
        }
    }
    reader.seek_first(|header| header.epoch >= deciding_epoch);
    let stored = reader.find(
        |stored| !matches!(stored, Ok(stored) if stored.block.header.decision_digest.is_none()),
    );
    let stored = stored.transpose()?.filter(|stored| stored.block.header.epoch == deciding_epoch);
    let stored = stored.with_context(|| {
        format!("the decision for epoch {epoch} is pruned or not yet made; the newest stored block is in epoch {latest_epoch}")
    })?;
    if let Err(error) = verify_block(history.get_committee(), &stored) {
        printer.print_error(&error);
        return Ok(Exit::Invalid);
    }
    let mut result = serde_json::to_value(&stored.block.decision)?;
    let reasons = match &stored.block.decision {
        BlockDecision::Version2(record) => Some(&record.decision.reasons),
        decision => decision.get_record().map(|record| &record.decision.reasons),
    };
    if let Some(reasons) = reasons {
        result["decision"]["reason"] = describe_reasons(reasons).into();
    }
    let explanation = explain_block_decision(&genesis, &stored.block.decision)
        .context("the block holds no decision")?;
    let text = format!(
        "{explanation}\nRecorded in block {}, whose certificate is verified.",
        stored.block.header.height
    );
    printer.print_result(&result, &text);
    Ok(Exit::Success)
}
