//! Follows banks' feeds, as their systems would, times each verified row, and answers reservations.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::sync::watch;
use wulan_client::{Client, FeedContents, FeedOptions, VerifiedPage};
use wulan_node::get_unix_time;
use wulan_types::{BankId, Micros, Outcome, PageScope, ReservationAnswer, SECOND};

use super::worker::Shared;
use crate::due_time::read_due_time;
use crate::scenario::{Scenario, WorkloadMix};
use crate::statistics::FeedStatistics;
use crate::workload::TerminalIndex;

const MAX_THREAD_COUNT: usize = 4;
/// How long a feed may take to catch up after this process's last request.
const DRAIN_TIMEOUT: Micros = 10 * SECOND;

struct Follower {
    statistics: FeedStatistics,
    started_at: Micros,
    /// Since `started_at`.
    phase_ends: Vec<Micros>,
    /// Of the last row, since `started_at`.
    last_due_time: Micros,
}

impl Follower {
    fn new(scenario: &Scenario, bank: BankId, started_at: Micros) -> Self {
        let phase_ends = Vec::from_iter(scenario.list_phase_intervals().iter().map(|own| own.end));
        let lags = vec![Default::default(); phase_ends.len()];
        let statistics = FeedStatistics { bank: bank.0, lags, ..Default::default() };
        Self { statistics, started_at, phase_ends, last_due_time: 0 }
    }

    fn find_phase(&self) -> usize {
        self.phase_ends
            .partition_point(|&end| end <= self.last_due_time)
            .min(self.phase_ends.len() - 1)
    }

    fn add_page(&mut self, VerifiedPage { page, remittances, .. }: &VerifiedPage) {
        let now = get_unix_time().saturating_sub(self.started_at);
        let rows = page.rows.iter().zip(remittances);
        for (row, remittance) in rows.filter(|(row, _)| row.entry.get_movement().is_some()) {
            let remittance = remittance.as_ref().filter(|own| !own.is_encrypted());
            self.statistics.unreadable_count += u64::from(remittance.is_none());
            self.statistics.digest.add_row(row.position, row.ledger_time, &row.entry);
            let signed_time = row.entry.id.created_at.saturating_sub(self.started_at);
            let due_time = remittance.and_then(|own| read_due_time(&own.0));
            self.last_due_time = due_time.unwrap_or(signed_time).min(signed_time);
            let phase_index = self.find_phase();
            self.statistics.lags[phase_index]
                .count_request(Some(now.saturating_sub(self.last_due_time)));
        }
        self.statistics.digest.complete_height(page.next.height - 1);
    }
}

fn list_answers(
    mix: &WorkloadMix,
    bank: BankId,
    verified: &VerifiedPage,
) -> Vec<ReservationAnswer> {
    let credits = verified.page.rows.iter().filter(|row| {
        matches!(row.entry.outcome, Outcome::Reserved { .. })
            && row.entry.operation.get_transfer().is_some_and(|(_, to, _)| to.bank == bank)
    });
    credits.filter_map(|row| mix.select_answer(row.position, &row.entry)).collect()
}

/// Ends at the first complete page without rows after the load, or at the drain's deadline.
async fn follow_feed(
    shared: Arc<Shared>,
    client: Client,
    bank: BankId,
    mut load_end: watch::Receiver<()>,
) -> FeedStatistics {
    let (scenario, started_at) = (shared.workload.get_scenario(), *shared.started_at.wait());
    let mut follower = Follower::new(scenario, bank, started_at);
    let mix = &scenario.workload;
    let contents = if mix.follows_feeds { FeedContents::Remittances } else { FeedContents::Rows };
    let options =
        FeedOptions { contents, with_events: mix.has_two_phase_payments(), ..Default::default() };
    let mut stream = client.stream_feed(PageScope::Bank(bank), options);
    let load = load_end.clone();
    let read_pages = async {
        while let Some(result) = stream.receive_page().await {
            let Ok(verified) = result.inspect_err(|error| eprintln!("feed {bank}: {error}")) else {
                continue;
            };
            let (answers, client) = (list_answers(mix, bank, &verified), client.clone());
            if !answers.is_empty() {
                // A reservation whose answer fails times out, which its payer records.
                tokio::spawn(async move { _ = client.send_answers(&answers).await });
            }
            follower.add_page(&verified);
            let has_load = load.has_changed().is_ok()
                || get_unix_time() < started_at + scenario.get_duration();
            if verified.page.is_complete && verified.page.rows.is_empty() && !has_load {
                return true;
            }
        }
        false
    };
    let wait_for_deadline = async {
        _ = load_end.changed().await;
        let end_time = get_unix_time().max(started_at + scenario.get_duration());
        let remaining_us =
            (end_time + DRAIN_TIMEOUT).min(shared.drain_deadline).saturating_sub(get_unix_time());
        tokio::time::sleep(Duration::from_micros(remaining_us)).await;
    };
    let is_complete = tokio::select! {
        is_complete = read_pages => is_complete,
        () = wait_for_deadline => false,
    };
    let phase_count = if is_complete { usize::MAX } else { follower.find_phase() };
    follower.statistics.lags.truncate(phase_count);
    follower.statistics
}

/// Follows the feed of the bank of each of `terminals`, with its key, until `load_end` closes.
pub(super) fn follow_feeds(
    shared: &Arc<Shared>,
    terminals: &[TerminalIndex],
    load_end: watch::Receiver<()>,
) -> Result<Vec<FeedStatistics>> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(terminals.len().clamp(1, MAX_THREAD_COUNT)).thread_name("feed");
    builder.enable_all().build()?.block_on(async {
        let clients = shared.create_clients(terminals).into_iter().zip(terminals);
        let tasks = clients.map(|(client, &terminal)| {
            let bank = BankId(shared.workload.get_bank(terminal));
            tokio::spawn(follow_feed(shared.clone(), client, bank, load_end.clone()))
        });
        let mut feeds = futures_util::future::try_join_all(tasks).await?;
        feeds.retain(|_| shared.workload.get_scenario().workload.follows_feeds);
        Ok(feeds)
    })
}
