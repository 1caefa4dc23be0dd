//! What a replica does with blocks after their execution. Execution waits for none of it.
//! See `docs/history.md`.

mod collector;
mod fetch_allowances;
mod jobs;
mod party_requests;
pub(crate) mod recent;
mod remittance_jobs;
mod remittances;
mod repair;
mod reports;
mod share_jobs;
mod shares;
mod state;
mod survey;

use std::collections::BTreeSet;

use wulan_types::{BankId, Height, IntervalLimit, MILLISECOND, Micros, ReplicaSet, Threshold};

pub(crate) use self::collector::{BlockPayloads, PayloadCollector};
use self::fetch_allowances::FetchAllowances;
pub(crate) use self::jobs::{HistoryResult, HistoryTask};
use self::recent::RecentBlocks;
use self::remittances::RemittanceCache;
use self::repair::Repair;
use self::reports::Reporter;
pub(crate) use self::state::HistoryState;
use crate::context::Context;
use crate::job::Task;
use crate::queries::{IncompleteAnswer, has_query_share};
use crate::transfer::{FetchPolicy, FinishedFetch, PayloadFetcher};

const POLL_INTERVAL: Micros = 10 * MILLISECOND;
const QUOTA_INTERVAL: Micros = 500 * MILLISECOND;
/// Each holds up to 1 MiB of an answer.
const WAITING_QUERY_CAPACITY: usize = 64;

pub(crate) enum FetchPurpose {
    Repair,
    Cache { byte_count: usize },
    Query(Box<IncompleteAnswer>),
}

#[derive(Default)]
pub(crate) struct History {
    recent_blocks: RecentBlocks,

    cache: RemittanceCache,
    allowances: FetchAllowances,
    pub repair: Repair,
    pub reporter: Reporter,
    quota_limit: IntervalLimit,
    pub archive_claim_limit: IntervalLimit,
    pub fetcher: PayloadFetcher<FetchPurpose>,
    poll_at: Micros,
}

fn run_task(context: &mut Context, task: HistoryTask) {
    context.run_task(Task::History(Box::new(task), context.keyring.clone()));
}

impl History {
    pub fn get_recent_blocks(&self) -> &RecentBlocks {
        &self.recent_blocks
    }

    pub fn add_block(&mut self, now: Micros, payloads: BlockPayloads) {
        self.allowances.add_allowances(payloads.allowances);
        self.recent_blocks.add_shared_block(now, payloads.recent_block);
    }

    /// Fetches the remittances that a query's answer lacks, and then replies.
    pub fn complete_answer(&mut self, context: &mut Context, mut answer: Box<IncompleteAnswer>) {
        let (mut own_count, mut total_count) = (0, 0);
        for purpose in self.fetcher.list_tags() {
            if let FetchPurpose::Query(waiting) = purpose {
                own_count += usize::from(waiting.bank == answer.bank);
                total_count += 1;
            }
        }
        if !has_query_share(own_count, total_count, WAITING_QUERY_CAPACITY) {
            return context.send_reply(answer.connection, answer.create_reply([], true));
        }
        let missing = std::mem::take(&mut answer.missing_payloads);
        let policy = self.allowances.charge_fetch(answer.bank, &missing);
        self.fetcher.start_fetch(context.now, FetchPurpose::Query(answer), policy, missing);
        self.poll_at = 0;
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.fetcher.list_tags().next().map(|_| self.poll_at)
    }

    /// Returns the banks above their quota, if an update of them is due.
    pub fn update_refused_banks(
        &mut self,
        context: &Context,
        state: &HistoryState,
    ) -> Option<BTreeSet<BankId>> {
        self.quota_limit
            .try_pass(context.now, QUOTA_INTERVAL)
            .then(|| state.list_refused_banks(context.keyring.own_id))
    }

    pub fn is_poll_due(&self, now: Micros) -> bool {
        now >= self.poll_at
    }

    /// Starts the work that is due. The store may prune below `watermark`.
    pub fn poll(
        &mut self,
        context: &mut Context,
        state: &HistoryState,
        certified_height: Height,
        watermark: Height,
    ) {
        let now = context.now;
        self.poll_at = now + POLL_INTERVAL;

        self.recent_blocks.expire_blocks(now);
        for fetch in self.fetcher.advance_fetches(context) {
            if let FetchPurpose::Cache { byte_count } = fetch.tag {
                self.cache.finish_fetch(byte_count);
            }
            let task = create_fetch_task(context, state, fetch);
            run_task(context, task);
        }
        self.repair.update_archive_gaps(context, state);
        if let Some(survey) = self.repair.start_survey(now, state, certified_height, watermark) {
            run_task(context, HistoryTask::Survey(survey));
        }
        if let Some(scan) = self.repair.start_share_round(context) {
            run_task(context, HistoryTask::ScanShares(scan));
        }
        // The cache leaves the background rate to an overdue repair.
        let may_fetch = !self.repair.lacks_retained_history();
        if !context.is_observer()
            && let Some(scan) =
                self.cache.start_round(context, &self.recent_blocks, certified_height, may_fetch)
        {
            run_task(context, HistoryTask::ScanRemittances(scan));
        }
    }

    pub fn handle_result(
        &mut self,
        context: &mut Context,
        state: &HistoryState,
        result: HistoryResult,
    ) {
        let (now, policy) = (context.now, FetchPolicy::Background);
        match result {
            HistoryResult::Surveyed(gaps) => {
                self.repair.handle_survey(context, state, gaps);
                // A gap that the watermark has passed becomes one of the archive at the same time.
                self.repair.update_archive_gaps(context, state)
            }
            HistoryResult::MissingShares((heights, missing)) => {
                self.repair.shares.add_tried_heights(&heights);
                self.fetcher.start_fetch(now, FetchPurpose::Repair, policy, missing)
            }
            HistoryResult::SharesStored => self.repair.shares.finish_round(),
            HistoryResult::MissingRemittances(missing) => {
                let purpose = FetchPurpose::Cache { byte_count: self.cache.finish_scan(&missing) };
                if !missing.is_empty() {
                    self.fetcher.start_fetch(now, purpose, policy, missing)
                }
            }
            HistoryResult::RemittancesCached => {}
            HistoryResult::Answered(connection, reply) => context.send_reply(connection, reply),
        }
    }
}

/// Returns the job that decodes the payloads of `fetch`.
fn create_fetch_task(
    context: &Context,
    state: &HistoryState,
    fetch: FinishedFetch<FetchPurpose>,
) -> HistoryTask {
    match fetch.tag {
        FetchPurpose::Repair => HistoryTask::StoreShares(fetch.payloads),
        FetchPurpose::Cache { .. } => HistoryTask::CacheRemittances(fetch.payloads),
        FetchPurpose::Query(answer) => {
            // Of this many peers that have not denied having a payload, a correct one may have it.
            let threshold = context.get_committee().get_threshold(Threshold::CorrectRecipient);
            let optional_heights = state.list_optional_heights();
            let may_exist = |(height, peers): (_, &ReplicaSet)| {
                !optional_heights.contains(height) || peers.get_count() >= threshold
            };
            let is_busy = fetch.has_timed_out || fetch.failures.iter().any(may_exist);
            HistoryTask::Answer { answer, fetched: fetch.payloads, is_busy }
        }
    }
}
