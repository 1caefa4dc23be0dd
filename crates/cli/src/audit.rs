//! `audit` and `explain`. They read a replica's history from its disk, also while it runs, and
//! trust only the genesis.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use wulan_learner::{Auditor, explain_decision};
use wulan_node::Home;
use wulan_storage::HistoryReader;
use wulan_types::{
    Block, BlockCertificate, Committee, Digest, Ed25519, Epoch, Genesis, Height, Signable,
};

use crate::HomeArguments;
use crate::output::{Exit, Printer};

#[derive(Args)]
pub struct AuditArguments {
    #[command(flatten)]
    home: HomeArguments,
    /// Where pruned blocks are [default: the config's archive_directory]
    #[arg(long, value_name = "DIRECTORY")]
    archive_directory: Option<PathBuf>,
}

#[derive(Args)]
pub struct ExplainArguments {
    /// The epoch whose configuration to explain [default: that of the newest block]
    epoch: Option<Epoch>,
    #[command(flatten)]
    source: AuditArguments,
}

impl AuditArguments {
    fn open_history(&self) -> Result<(Genesis, Arc<Committee>, HistoryReader)> {
        let (config, genesis) = Home::read_public_files(&self.home.home_directory)?;
        let data_directory = config.data_directory.unwrap_or_default();
        let archive_directory = self.archive_directory.clone().or(config.storage.archive_directory);
        let reader = HistoryReader::open(&data_directory, archive_directory.as_deref())?;
        let committee = Arc::new(genesis.create_committee(Arc::new(Ed25519)));
        ensure!(
            reader.get_cluster_id() == committee.cluster_id,
            "{} belongs to cluster {}, but the genesis has digest {}",
            data_directory.display(),
            reader.get_cluster_id(),
            committee.cluster_id
        );
        Ok((genesis, committee, reader))
    }
}

fn verify_block(
    committee: &Committee,
    block: &Block,
    certificate: &BlockCertificate,
) -> Result<()> {
    let height = block.header.height;
    ensure!(
        certificate.header == block.header && certificate.verify_signatures(committee),
        "block {height} lacks a valid certificate"
    );
    ensure!(block.verify_contents(), "the contents of block {height} do not match its header");
    Ok(())
}

#[derive(Default, Serialize)]
struct AuditTotals {
    block_count: u64,
    entry_count: u64,
    decision_count: u64,
    last_height: Height,
    /// Decisions after this height cannot be replayed.
    first_missing_height: Option<Height>,
}

struct Audit {
    committee: Arc<Committee>,
    auditor: Auditor,
    parent: Digest,
    totals: AuditTotals,
}

impl Audit {
    fn check_block(&mut self, block: &Block, certificate: &BlockCertificate) -> Result<()> {
        verify_block(&self.committee, block, certificate)?;
        let (header, totals) = (&block.header, &mut self.totals);
        let expected_height = totals.last_height + 1;
        if header.height == expected_height {
            ensure!(
                header.parent == self.parent,
                "block {expected_height} does not follow its parent"
            );
        } else {
            totals.first_missing_height.get_or_insert(expected_height);
        }
        if totals.first_missing_height.is_none() {
            self.auditor.check_block(header, block.decision.get_record())?;
        }
        self.parent = header.compute_digest(&self.committee.cluster_id);
        totals.block_count += 1;
        totals.entry_count += u64::from(header.entry_count);
        totals.decision_count = self.auditor.get_decision_count();
        totals.last_height = header.height;
        Ok(())
    }
}

pub fn run_audit(arguments: AuditArguments, printer: Printer) -> Result<Exit> {
    #[derive(Serialize)]
    struct AuditResult<'a> {
        status: &'a str,
        message: &'a str,
        #[serde(flatten)]
        totals: &'a AuditTotals,
    }
    let (genesis, committee, mut reader) = arguments.open_history()?;
    let mut audit = Audit {
        auditor: Auditor::new(&genesis, committee.clone()),
        parent: committee.cluster_id,
        totals: AuditTotals::default(),
        committee,
    };
    let result = reader.try_for_each(|stored| {
        let (block, certificate) = stored?;
        audit.check_block(&block, &certificate)
    });
    let totals = &audit.totals;
    let first_missing_height =
        totals.first_missing_height.or((totals.block_count == 0).then_some(1));
    let (status, exit, message) = match (result, first_missing_height) {
        (Err(error), _) => ("invalid", Exit::Invalid, format!("{error:#}")),
        (Ok(()), Some(height)) => (
            "incomplete",
            Exit::Unknown,
            format!(
                "block {height} is pruned or not yet stored, so later decisions were not replayed"
            ),
        ),
        (Ok(()), None) => {
            ("passed", Exit::Success, "every decision follows from its signed inputs".into())
        }
    };
    let text = format!(
        "{status}: {message}\n  verified  {} blocks with {} entries, up to height {}\n  replayed  {} decisions",
        totals.block_count, totals.entry_count, totals.last_height, totals.decision_count
    );
    printer.print_result(&AuditResult { status, message: &message, totals }, &text);
    Ok(exit)
}

/// Returns the lowest height whose next stored block has an epoch of at least `epoch`.
fn find_epoch_start(reader: &mut HistoryReader, epoch: Epoch) -> Result<Height> {
    let (mut low, mut high) = (1, reader.get_last_height() + 1);
    while low < high {
        let middle = low.midpoint(high);
        reader.seek_height(middle);
        match reader.next().transpose()? {
            Some((block, _)) if block.header.epoch < epoch => low = block.header.height + 1,
            _ => high = middle,
        }
    }
    Ok(low)
}

pub fn run_explain(arguments: ExplainArguments, printer: Printer) -> Result<Exit> {
    let (_, committee, mut reader) = arguments.source.open_history()?;
    reader.seek_height(reader.get_last_height());
    let (newest_block, _) = reader.next().context("the history holds no block yet")??;
    let newest_epoch = newest_block.header.epoch;
    let epoch = arguments.epoch.unwrap_or(newest_epoch);
    let deciding_epoch = epoch
        .checked_sub(1)
        .context("epoch 0 has no decision: the genesis fixes its configuration")?;
    let start = find_epoch_start(&mut reader, deciding_epoch)?;
    reader.seek_height(start);
    let stored = reader
        .find(|stored| !matches!(stored, Ok((block, _)) if block.header.decision_digest.is_none()));
    let stored = stored.transpose()?.filter(|(block, _)| block.header.epoch == deciding_epoch);
    let (block, certificate) = stored.with_context(|| {
        format!("the decision for epoch {epoch} is pruned or not yet made; the newest stored block is in epoch {newest_epoch}")
    })?;
    if let Err(error) = verify_block(&committee, &block, &certificate) {
        printer.print_error(&error);
        return Ok(Exit::Invalid);
    }
    let record = block.decision.get_record().context("the block holds no decision")?;
    let text = format!(
        "{}\nRecorded in block {}, whose certificate is verified.",
        explain_decision(record),
        block.header.height
    );
    printer.print_result(record, &text);
    Ok(Exit::Success)
}
