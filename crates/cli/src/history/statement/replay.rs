//! Computes a statement from stored blocks, starting at the genesis or at a signed statement.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use wulan_archive::ArchiveConfig;
use wulan_client::Cluster;
use wulan_storage::history::{HistoryReader, ReadError};
use wulan_types::{
    BankAction, Block, BlockCertificate, CertifiedChange, Committee, ConsortiumAction, Currency,
    Day, Digest, Entry, Genesis, Height, KeyHistory, Operation, Outcome, PageScope, Period,
    Posting, PostingVerifier, Signable, StatementError, StatementSummary,
};

use crate::confirmation::RetiredKeyArguments;
use crate::history::stored_history::{Archives, StoredHistory};

#[derive(Args)]
#[group(id = "history", multiple = true)]
pub struct HistoryArguments {
    /// Replay the blocks in this replica's data directory and archive
    #[arg(long, value_name = "DIRECTORY")]
    home: Option<PathBuf>,
    /// Replay the blocks in this archive; a directory needs no --home, and s3://BUCKET/PREFIX does
    #[arg(long, alias = "archive-directory", value_name = "LOCATION")]
    archive: Option<String>,
    /// Replay only the blocks after this signed statement of the same account or bank
    #[arg(long, value_name = "STATEMENT_FILE")]
    after: Option<PathBuf>,
}

/// The context of an error that is a failed verification.
#[derive(Debug)]
pub(super) struct InvalidHistory;

impl std::fmt::Display for InvalidHistory {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("the replay of the history failed")
    }
}

pub(super) struct Replay<'a> {
    genesis: &'a Genesis,
    history: KeyHistory,
    reader: Arc<dyn HistoryReader>,
    /// The verified summary of `--after`.
    previous: Option<StatementSummary>,
    /// That of the cluster or of `--after`, or the one that a replayed block has set.
    pub currency: Option<Currency>,
}

impl HistoryArguments {
    pub(super) fn open_replay<'a>(
        &self,
        cluster: &'a Arc<Cluster>,
        retired_keys: &RetiredKeyArguments,
    ) -> Result<Option<Replay<'a>>> {
        let reader: Arc<dyn HistoryReader> = match (&self.home, self.archive.as_deref()) {
            (Some(home), location) => StoredHistory::open(home, location)?.reader,
            (None, Some(location)) => {
                let config =
                    ArchiveConfig { location: location.into(), ..ArchiveConfig::default() };
                let cluster_id = cluster.get_committee().cluster_id;
                let mut archives = Archives::open(&config, true, cluster_id, None)?;
                archives.hide_disputed_segments(cluster_id, None)?;
                archives.create_reader(cluster_id).context("--archive names no archive")?
            }
            (None, None) => {
                ensure!(self.after.is_none(), "--after needs --home or --archive");
                return Ok(None);
            }
        };
        let history = KeyHistory::clone(&cluster.get_key_history());
        let previous = self.after.as_ref().map(|path| {
            read_signed_summary(path, cluster, retired_keys)
                .with_context(|| format!("--after {}", path.display()))
        });
        let (previous, previous_currency) = previous.transpose()?.unzip();
        Ok(Some(Replay {
            genesis: cluster.get_genesis(),
            history,
            reader,
            previous,
            currency: cluster.get_currency().or(previous_currency.flatten()),
        }))
    }
}

fn read_signed_summary(
    path: &Path,
    cluster: &Arc<Cluster>,
    retired_keys: &RetiredKeyArguments,
) -> Result<(StatementSummary, Option<Currency>)> {
    let check = super::file::read_statement_file(File::open(path)?, cluster.get_genesis())?;
    check.verify_signatures(&cluster.get_committee())?;
    check.verify_currency(&cluster.get_committee())?;
    let doubt =
        retired_keys.find_statement_doubt(cluster, &check.certificate, check.currency.as_ref())?;
    if let Some(result) = doubt {
        anyhow::bail!(result.message);
    }
    Ok((check.certificate.summary, check.currency.map(|currency| currency.value)))
}

fn find_new_currency(block: &Block) -> Option<Currency> {
    block.entries.iter().filter(|entry| entry.outcome == Outcome::Applied).find_map(|entry| {
        let Operation::Consortium(request) = &entry.operation else { return None };
        let ConsortiumAction::SetCurrency(currency) = request.proposal.action else { return None };
        Some(currency)
    })
}

/// Returns whether `entry` opens the account of `scope`, or adds its bank.
fn creates_scope(entry: &Entry, scope: PageScope) -> bool {
    entry.outcome == Outcome::Applied
        && match &entry.operation {
            Operation::Consortium(request) => matches!(
                &request.proposal.action,
                ConsortiumAction::AddBank { registration, .. }
                    if scope == PageScope::Bank(registration.value.bank)
            ),
            operation => matches!(
                operation.get_bank_action(),
                Some(&BankAction::OpenAccount { account }) if scope.contains_account(account)
            ),
        }
}

fn verify_link(block: &Block, parent: Digest) -> Result<()> {
    let height = block.header.height;
    ensure!(block.header.parent == parent, "block {height} does not follow its parent");
    ensure!(block.verify_contents(), "the contents of block {height} do not match its header");
    Ok(())
}

/// Also rejects a block in whose `entries` retired keys close a day that ended after their retirement.
fn verify_certificate(
    committee: &Committee,
    certificate: &BlockCertificate,
    entries: &[Entry],
) -> bool {
    let mut closes = entries.iter().filter(|entry| entry.get_closed_day().is_some());
    certificate.verify_signatures(committee)
        && !closes.any(|entry| committee.is_backdated(entry, &certificate.header))
}

fn require_certificate(is_certified: bool, height: Height) -> Result<()> {
    (is_certified.then_some(()))
        .with_context(|| format!("block {height} lacks a valid certificate"))
        .context(InvalidHistory)
}

impl Replay<'_> {
    /// Returns `None` for an account that the genesis lacks.
    fn find_genesis_balance(&self, scope: PageScope) -> Option<u64> {
        let mut ranges = self.genesis.members.get(usize::from(scope.get_bank()))?.accounts.iter();
        match scope {
            PageScope::Bank(_) => {
                Some(ranges.map(|range| range.balance * u64::from(range.count)).sum())
            }
            PageScope::Account(account) => ranges.find_map(|range| {
                (account.number.checked_sub(range.first_number)? < range.count)
                    .then_some(range.balance)
            }),
        }
    }

    fn read_block(&mut self, height: Height) -> Result<(Arc<Block>, BlockCertificate)> {
        let error = match self.reader.read_block(height) {
            Err(error @ (ReadError::Pruned { .. } | ReadError::Missing { .. })) => error,
            result => return Ok(result?),
        };
        ensure!(
            self.reader.find_next_block(height)?.is_some(),
            "the history ends before block {height}, and so before the period does"
        );
        bail!(
            "block {height} is pruned or missing ({error}); a replay needs every block since the genesis or since --after; name a complete archive with --archive"
        )
    }

    pub fn describe_proof(&self) -> &'static str {
        match self.previous {
            Some(_) => "a signed statement, and every certified block since",
            None => "every certified block since the genesis",
        }
    }

    /// Returns the header digest and the open business day after the `previous` statement.
    fn resume_after(
        &mut self,
        previous: &StatementSummary,
        period: Period,
    ) -> Result<(Digest, Day)> {
        let header = &self.read_block(previous.closing_height)?.0.header;
        let open_day = match (previous.period, period) {
            (Period::Day(previous_day), Period::Day(day)) if previous_day < day => previous_day + 1,
            (_, Period::Day(_)) => {
                bail!("--after must be the statement of an earlier business day")
            }
            (_, Period::Time { from, .. }) if header.ledger_time < from => 1,
            (_, Period::Time { .. }) => bail!("--after must end before --from"),
        };
        Ok((header.compute_digest(&self.history.get_committee().cluster_id), open_day))
    }

    /// The certificate of the last block proves all earlier ones, through their digests.
    pub fn compute_summary(
        &mut self,
        scope: PageScope,
        period: Period,
    ) -> Result<StatementSummary> {
        let genesis_balance = self.find_genesis_balance(scope);
        let mut is_known = genesis_balance.is_some();
        let mut summary =
            StatementSummary::new(scope, period, (0, 0), genesis_balance.unwrap_or(0));
        let cluster_id = self.history.get_committee().cluster_id;
        let (mut parent, mut open_day) = (cluster_id, 1);
        if let Some(previous) = self.previous.clone().filter(|previous| previous.closing_height > 0)
        {
            ensure!(previous.scope == scope, "--after is the statement of another account or bank");
            let heights = (previous.closing_height, previous.closing_height);
            (parent, open_day) = self.resume_after(&previous, period)?;
            (summary, is_known) =
                (StatementSummary::new(scope, period, heights, previous.closing_balance), true);
        }
        let (block, certificate) = loop {
            let height = summary.closing_height + 1;
            let (block, certificate) = self.read_block(height)?;
            verify_link(&block, parent).context(InvalidHistory)?;
            if let Some(change) = CertifiedChange::from_block(&block, &certificate) {
                self.history.add_change(&change).context(InvalidHistory)?;
            }
            parent = block.header.compute_digest(&cluster_id);
            let is_before_period = match period {
                Period::Day(day) => open_day < day,
                Period::Time { until, .. } if block.header.ledger_time >= until => {
                    break (block, certificate);
                }
                Period::Time { from, .. } => block.header.ledger_time < from,
            };
            self.currency = self.currency.or_else(|| find_new_currency(&block));
            is_known = is_known || block.entries.iter().any(|entry| creates_scope(entry, scope));
            block.list_postings(scope).iter().for_each(|posting| summary.append_posting(posting));
            summary.closing_height = height;
            if is_before_period {
                summary =
                    StatementSummary::new(scope, period, (height, height), summary.closing_balance);
            }
            match block.entries.iter().find_map(|entry| entry.get_closed_day()) {
                Some(day) if period == Period::Day(day) => break (block, certificate),
                Some(_) => open_day += 1,
                None => {}
            }
        };
        let is_certified = certificate.header.compute_digest(&cluster_id) == parent
            && verify_certificate(self.history.get_committee(), &certificate, &block.entries);
        require_certificate(is_certified, certificate.header.height)?;
        ensure!(is_known, "the account or bank did not exist at the end of the period");
        Ok(summary)
    }

    /// Unless the currency is known, searches the readable blocks after the computed `summary` for it.
    pub fn find_later_currency(&mut self, summary: &StatementSummary) -> Result<()> {
        let mut next_height = summary.closing_height + 1;
        while self.currency.is_none()
            && let Some((height, _)) = self.reader.find_next_block(next_height)?
        {
            next_height = height + 1;
            let Ok((block, certificate)) = self.read_block(height) else { continue };
            if let Some(currency) = find_new_currency(&block) {
                let is_certified = block.header == certificate.header
                    && block.verify_contents()
                    && verify_certificate(
                        self.history.get_committee(),
                        &certificate,
                        &block.entries,
                    );
                require_certificate(is_certified, height)?;
                self.currency = Some(currency);
            }
            // An invalid change is not adopted, so the certificates that need it fail.
            _ = CertifiedChange::from_block(&block, &certificate)
                .map(|change| self.history.add_change(&change));
        }
        Ok(())
    }

    /// Verifies the `currency` of a rebuilt statement, which has no signatures.
    pub fn verify_currency(
        &mut self,
        summary: &StatementSummary,
        currency: Currency,
    ) -> Result<()> {
        self.find_later_currency(summary)?;
        let is_valid = self.currency == Some(currency);
        is_valid.then_some(()).ok_or(StatementError::InvalidCurrency).context(InvalidHistory)
    }

    pub fn verify_summary(&mut self, summary: &StatementSummary) -> Result<()> {
        let expected = self.compute_summary(summary.scope, summary.period)?;
        if *summary != expected {
            let error = anyhow::anyhow!(
                "the blocks yield another summary: {}",
                serde_json::json!(expected)
            );
            return Err(error.context(InvalidHistory));
        }
        Ok(())
    }

    /// Reads the rows of a computed `summary` again, without remittances.
    pub fn read_postings(
        &mut self,
        summary: &StatementSummary,
        mut write_posting: impl FnMut(&Posting) -> Result<()>,
    ) -> Result<()> {
        let mut verifier = PostingVerifier::new(self.history.get_committee(), summary);
        for height in summary.opening_height + 1..=summary.closing_height {
            for posting in self.read_block(height)?.0.list_postings(summary.scope) {
                verifier.add_posting(&posting).context(InvalidHistory)?;
                write_posting(&posting)?;
            }
        }
        verifier.verify_totals().context(InvalidHistory)
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::{TestCluster, create_header};
    use wulan_types::{KeyChange, RequestId};

    use super::*;

    #[test]
    fn retired_keys_certify_no_later_close_of_day() {
        let keys = TestCluster::new(4);
        let change = KeyChange { number: 1, closed_day_count: 5, members: Vec::new() };
        let successor = keys.committee.create_successor(&create_header(100, &[]), &change);
        for (day, expected) in [(5, true), (6, false)] {
            let operation =
                keys.approve_action(ConsortiumAction::CloseDay { day, not_before: 0 }, 0, []);
            let id =
                RequestId { terminal: keys.genesis.members[0].admin_key, created_at: 1, nonce: 0 };
            let entries = [Entry {
                id,
                request_digest: Digest::default(),
                operation,
                outcome: Outcome::Applied,
            }];
            let header = create_header(50, &entries);
            let sign_header =
                |id| (id, keys.create_keyring(id).sign_value(header.clone()).signature);
            let certificate =
                BlockCertificate { signatures: [0, 1].map(sign_header).into(), header };
            assert!(verify_certificate(&keys.committee, &certificate, &entries));
            assert!(certificate.verify_signatures(&successor));
            assert_eq!(
                verify_certificate(&successor, &certificate, &entries),
                expected,
                "day {day}"
            );
        }
    }
}
