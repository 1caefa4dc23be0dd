//! `audit` and `explain`. They read a replica's history from its disk, also while it runs, and
//! trust only the genesis: later keys come with certified changes.

mod decisions;
mod explain;
mod payloads;

use std::ops::RangeInclusive;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use wulan_learner::Learner;
use wulan_node::Home;
use wulan_replica::decode_snapshot_learner;
use wulan_storage::{HistoryReader, StoredBlock};
use wulan_types::{
    CertifiedChange, Committee, Digest, Genesis, Height, KeyHistory, Signable, SnapshotCertificate,
    hash_chunk,
};

use self::decisions::{DecisionAudit, DecisionTotals};
pub use self::explain::{ExplainArguments, run_explain};
use self::payloads::PayloadTotals;
use crate::HomeArguments;
use crate::output::{Exit, Printer};

/// The most runs of missing heights in the text output.
const MAX_PRINTED_GAPS: usize = 10;

#[derive(Args)]
pub struct AuditArguments {
    #[command(flatten)]
    home: HomeArguments,
    /// Where pruned blocks are [default: the config's archive_directory]
    #[arg(long, value_name = "DIRECTORY")]
    archive_directory: Option<PathBuf>,
}

impl AuditArguments {
    pub fn open_history(&self) -> Result<(Genesis, KeyHistory, HistoryReader)> {
        let (config, genesis) = Home::read_public_files(&self.home.home_directory)?;
        let data_directory = config.data_directory.clone().unwrap_or_default();
        let archive_directory =
            self.archive_directory.clone().or(config.storage.archive_directory.clone());
        let reader = HistoryReader::open(&data_directory, archive_directory.as_deref())?;
        // A replica stores a change before any later certificate, so this covers all of `reader`.
        let history = Home::read_key_history(&self.home.home_directory, &config, &genesis)?;
        let committee = history.get_committee().clone();
        ensure!(
            reader.get_cluster_id() == committee.cluster_id,
            "{} belongs to cluster {}, but the genesis has digest {}",
            data_directory.display(),
            reader.get_cluster_id(),
            committee.cluster_id
        );
        Ok((genesis, history, reader))
    }
}

pub fn verify_block(committee: &Committee, stored: &StoredBlock) -> Result<()> {
    let (height, path) = (stored.block.header.height, stored.path.display());
    ensure!(
        stored.certificate.verify_signatures(committee),
        "block {height} in {path} lacks a valid certificate after {} known key changes; if earlier blocks are pruned, genesis.changes.json must list their changes",
        committee.get_change_count()
    );
    ensure!(
        stored.block.verify_contents(),
        "the contents of block {height} in {path} do not match its header"
    );
    Ok(())
}

/// Returns the learner of the certified snapshot at `height`, if its first chunk is stored.
fn read_learner(
    _genesis: &Genesis,
    committee: &Committee,
    reader: &HistoryReader,
    height: Height,
) -> Result<Option<Learner>> {
    let Some((snapshot, chunk)) = reader.read_chain_state(height)? else { return Ok(None) };
    ensure!(
        snapshot.verify_signatures(committee)
            && snapshot.manifest.chunk_digests.first() == Some(&hash_chunk(&chunk)),
        "the chain state at height {height} lacks a valid certificate"
    );
    Ok(decode_snapshot_learner(&chunk))
}

#[derive(Default, Serialize)]
struct AuditTotals {
    block_count: u64,
    entry_count: u64,
    batch_count: u64,
    snapshot_count: u64,
    key_change_count: u32,
    #[serde(flatten)]
    decisions: DecisionTotals,
    last_height: Height,
    first_missing_height: Option<Height>,
    missing_heights: Vec<RangeInclusive<Height>>,
    /// The first pruned block that precedes the start of the audited copy, or follows its end.
    first_uncopied_height: Option<Height>,
    #[serde(flatten)]
    payloads: PayloadTotals,
}

impl AuditTotals {
    fn format_counts(&self) -> String {
        let mut text = format!(
            "  verified  {} blocks with {} entries and {} batches, up to height {}, and {} snapshots\n  replayed  {} decisions",
            self.block_count,
            self.entry_count,
            self.batch_count,
            self.last_height,
            self.snapshot_count,
            self.decisions.decision_count
        );
        let unreplayed_count = self.decisions.unreplayed_decision_count;
        if unreplayed_count > 0 {
            text += &format!(", and verified only the signed inputs of {unreplayed_count}");
        }
        if self.key_change_count > 0 {
            text +=
                &format!("\n  followed  {} changes of keys or addresses", self.key_change_count);
        }
        text += &self.payloads.format_lines();
        for gap in self.missing_heights.iter().take(MAX_PRINTED_GAPS) {
            text += &format!("\n  missing   heights {} to {}", gap.start(), gap.end());
        }
        if self.missing_heights.len() > MAX_PRINTED_GAPS {
            text += &format!("\n  --json lists all {} gaps", self.missing_heights.len());
        }
        text
    }
}

struct Audit {
    history: KeyHistory,
    decisions: DecisionAudit,
    /// The digest of the header at `totals.last_height`.
    last_digest: Digest,
    /// The `archive_start_height`, if the archive is a copy that the replica's own archive continues.
    copy_start_height: Option<Height>,
    /// From the latest snapshot.
    totals: AuditTotals,
}

impl Audit {
    /// Records the heights between the last verified block and `next_height` as missing.
    fn skip_to(&mut self, reader: &HistoryReader, next_height: Height) {
        let (mut first_height, totals) = (self.totals.last_height + 1, &mut self.totals);
        if let Some(start_height) = self.copy_start_height {
            let later_heights = reader.get_heights_pruned_after_archive();
            for uncopied_heights in [1..start_height.min(later_heights.end), later_heights] {
                if first_height < next_height && uncopied_heights.contains(&first_height) {
                    totals.first_uncopied_height.get_or_insert(first_height);
                    first_height = uncopied_heights.end;
                }
            }
        }
        if first_height < next_height {
            totals.first_missing_height.get_or_insert(first_height);
            totals.missing_heights.push(first_height..=next_height - 1);
        }
    }

    fn check_history(&mut self, genesis: &Genesis, mut reader: HistoryReader) -> Result<()> {
        // A running replica soon deletes its snapshots, so they come first.
        let snapshots = reader.list_snapshots()?;
        self.check_chunks(genesis, &reader, &snapshots)?;
        while let Some(stored) = reader.next() {
            self.check_block(&reader, &stored?)?;
        }
        // Only now are all key changes known, even if their file is lost.
        for snapshot in snapshots {
            ensure!(
                snapshot.verify_signatures(self.history.get_committee()),
                "the snapshot at height {} lacks a valid certificate",
                snapshot.manifest.height
            );
        }
        self.skip_to(&reader, reader.get_last_height().max(1) + 1);
        Ok(reader.verify_recent_log()?)
    }

    fn check_chunks(
        &mut self,
        genesis: &Genesis,
        reader: &HistoryReader,
        snapshots: &[SnapshotCertificate],
    ) -> Result<()> {
        'snapshots: for snapshot in snapshots {
            let height = snapshot.manifest.height;
            for (index, digest) in (0..).zip(&snapshot.manifest.chunk_digests) {
                let chunk = reader.read_chunk(snapshot, index);
                let chunk = chunk
                    .with_context(|| format!("the snapshot at height {height} is unreadable"))?;
                let Some(chunk) = chunk else { continue 'snapshots };
                ensure!(
                    hash_chunk(&chunk) == *digest,
                    "chunk {index} of the snapshot at height {height} does not match its certificate"
                );
                if let (0, Some(owner)) = (index, reader.get_owner()) {}
            }
            self.totals.snapshot_count += 1;
        }
        Ok(())
    }

    fn check_block(&mut self, reader: &HistoryReader, stored: &StoredBlock) -> Result<()> {
        verify_block(self.history.get_committee(), stored)?;
        if let Some(change) = CertifiedChange::from_block(&stored.block, &stored.certificate) {
            self.history.add_change(&change)?;
        }
        self.totals.key_change_count = self.history.get_change_count();
        let (header, totals) = (&stored.block.header, &self.totals);
        let (height, digest) =
            (header.height, header.compute_digest(&self.history.get_committee().cluster_id));
        if height == totals.last_height {
            ensure!(
                digest == self.last_digest,
                "the archive holds another block at height {height}"
            );
            return Ok(());
        }
        ensure!(
            height > totals.last_height + 1 || header.parent == self.last_digest,
            "block {height} does not follow its parent"
        );
        self.skip_to(reader, height);
        let (committee, totals) = (self.history.get_committee(), &mut self.totals);
        self.decisions.check_block(committee, &stored.block, |genesis| {
            read_learner(genesis, committee, reader, height)
        })?;
        totals.payloads.check_block(committee, reader, stored)?;
        self.last_digest = digest;
        totals.block_count += 1;
        totals.entry_count += u64::from(header.entry_count);
        totals.batch_count += stored.block.batches.len() as u64;
        totals.decisions = self.decisions.totals;
        totals.last_height = height;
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
    let (genesis, history, mut reader) = arguments.open_history()?;
    let mut copy_start_height = None;
    if let Some(directory) = &arguments.archive_directory {
        let (config, _) = Home::read_public_files(&arguments.home.home_directory)?;
        reader.isolate_archive(config.storage.archive_start_height);
        copy_start_height = (config.storage.archive_directory)
            .is_some_and(|own| own.canonicalize().ok() != directory.canonicalize().ok())
            .then_some(config.storage.archive_start_height);
    }
    let mut audit = Audit {
        decisions: DecisionAudit::new(&genesis),
        last_digest: history.get_committee().cluster_id,
        copy_start_height,
        totals: AuditTotals::default(),
        history,
    };
    let result = audit.check_history(&genesis, reader);
    let totals = &audit.totals;
    let legacy_count =
        totals.decisions.version_1_decision_count + totals.decisions.version_2_decision_count;
    let (status, exit, message) = match (result, totals.first_missing_height) {
        (Err(error), _) => ("invalid", Exit::Invalid, format!("{error:#}")),
        (Ok(()), Some(height)) => (
            "incomplete",
            Exit::Unknown,
            format!("block {height} is pruned, damaged or not yet stored, so the replay of decisions resumed only at the next stored chain state"),
        ),
        (Ok(()), None) if let Some(version) = audit.decisions.unsupported_version => (
            "incomplete",
            Exit::Unknown,
            format!("the decisions under rules version {version} were not replayed; they need a newer release"),
        ),
        (Ok(()), None) if totals.payloads.missing_batch_count > 0 => (
            "incomplete",
            Exit::Unknown,
            format!("this replica's share of {} batches is damaged or not yet stored", totals.payloads.missing_batch_count),
        ),
        (Ok(()), None) if totals.payloads.overdue_own_request_count > 0 => (
            "incomplete",
            Exit::Unknown,
            format!("{} requests of this replica's bank are lost or not yet stored", totals.payloads.overdue_own_request_count),
        ),
        (Ok(()), None) if totals.payloads.due_copy_count > 0 => (
            "incomplete",
            Exit::Unknown,
            format!("this replica's copies of {} requests that other members prune are lost or not yet stored", totals.payloads.due_copy_count),
        ),
        (Ok(()), None) if let Some(height) = totals.first_uncopied_height => (
            "passed",
            Exit::Success,
            format!("the stored data matches its certificates; pruned blocks from {height} on precede archive_start_height or follow the end of this copy, so the replay of decisions resumed only at the next stored chain state"),
        ),
        (Ok(()), None) if legacy_count > 0 => (
            "passed",
            Exit::Success,
            format!(
                "the stored data matches its certificates, and every decision since the upgrade follows from its signed inputs; the {legacy_count} decisions of rules versions 1 and 2 have validly signed inputs, and the release that made them replays them on a copy of the data from before the upgrade"
            ),
        ),
        (Ok(()), None) => (
            "passed",
            Exit::Success,
            "the stored data matches its certificates, and every decision follows from its signed inputs".into(),
        ),
    };
    let text = format!("{status}: {message}\n{}", totals.format_counts());
    printer.print_result(&AuditResult { status, message: &message, totals }, &text);
    Ok(exit)
}
