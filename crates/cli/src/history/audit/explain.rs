//! `explain`: the decision that chose an epoch's configuration.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Args;
use wulan_learner::describe_reasons;
use wulan_migration::explain_block_decision;
use wulan_storage::history::HistoryReader;
use wulan_types::{
    Block, BlockCertificate, BlockDecision, Epoch, Height, UPGRADE_EPOCH_GAP, version_1,
};

use crate::history::stored_history::{SourceArguments, StoredHistory, verify_block};
use crate::output::{Exit, Printer};

#[derive(Args)]
pub struct ExplainArguments {
    /// The epoch whose configuration to explain [default: that of the latest block]
    epoch: Option<Epoch>,
    #[command(flatten)]
    source: SourceArguments,
}

type CertifiedBlock = (Arc<Block>, BlockCertificate);

/// Reads the first stored block at or above `height`.
fn read_next_block(reader: &dyn HistoryReader, height: Height) -> Result<Option<CertifiedBlock>> {
    Ok(reader.find_next_block(height)?.map(|(height, _)| reader.read_block(height)).transpose()?)
}

/// Returns the height after the last stored block of an epoch before `epoch`, and that block's epoch.
fn find_epoch_start(reader: &dyn HistoryReader, epoch: Epoch) -> Result<(Height, Option<Epoch>)> {
    let (mut low, mut high, mut previous_epoch) = (1, reader.get_heights().end() + 1, None);
    while low < high {
        let middle = Height::midpoint(low, high);
        match read_next_block(reader, middle)? {
            Some((block, _)) if block.header.epoch < epoch => {
                (low, previous_epoch) =
                    (block.header.height.max(middle) + 1, Some(block.header.epoch));
            }
            _ => high = middle,
        }
    }
    Ok((low, previous_epoch))
}

fn find_decision(reader: &dyn HistoryReader, epoch: Epoch) -> Result<Option<CertifiedBlock>> {
    let (mut height, _) = find_epoch_start(reader, epoch)?;
    while let Some((block, certificate)) = read_next_block(reader, height)?
        && block.header.epoch == epoch
    {
        if block.header.decision_digest.is_some() {
            return Ok(Some((block, certificate)));
        }
        height = block.header.height.max(height) + 1;
    }
    Ok(None)
}

pub fn run_explain(arguments: ExplainArguments, printer: Printer) -> Result<Exit> {
    let StoredHistory { genesis, key_history, reader, .. } = arguments.source.open_history()?;
    let (_, latest_epoch) = find_epoch_start(&*reader, Epoch::MAX)?;
    let latest_epoch = latest_epoch.context("the history holds no block yet")?;
    let epoch = arguments.epoch.unwrap_or(latest_epoch);
    let deciding_epoch = epoch
        .checked_sub(1)
        .context("epoch 0 has no decision: the genesis fixes its configuration")?;
    let (first_height, parent_epoch) = find_epoch_start(&*reader, epoch)?;
    if reader.read_block(first_height).is_ok_and(|(first, _)| first.header.epoch == epoch) {
        let gap = parent_epoch.map(|parent_epoch| epoch - parent_epoch);
        if matches!(gap, Some(version_1::EPOCH_GAP | UPGRADE_EPOCH_GAP)) {
            bail!(
                "epoch {epoch} has no decision: it is the first after the upgrade from an earlier release"
            );
        }
    }
    let (block, certificate) = find_decision(&*reader, deciding_epoch)?.with_context(|| {
        format!("the decision for epoch {epoch} is pruned or not yet made; the newest stored block is in epoch {latest_epoch}")
    })?;
    if let Err(error) = verify_block(key_history.get_committee(), &block, &certificate) {
        printer.print_error(&error);
        return Ok(Exit::Invalid);
    }
    let mut result = serde_json::to_value(&block.decision)?;
    let reasons = match &block.decision {
        BlockDecision::Version2(record) => Some(&record.decision.reasons),
        decision => decision.get_record().map(|record| &record.decision.reasons),
    };
    if let Some(reasons) = reasons {
        result["decision"]["reason"] = describe_reasons(reasons).into();
    }
    let explanation =
        explain_block_decision(&genesis, &block.decision).context("the block holds no decision")?;
    let text = format!(
        "{explanation}\nRecorded in block {}, whose certificate is verified.",
        block.header.height
    );
    printer.print_result(&result, &text);
    Ok(Exit::Success)
}
