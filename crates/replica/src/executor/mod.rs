//! The state machine that owns the ledger. It executes the orderer's cuts, and serves terminals.
//!
//! It has no access to the log or to the links, and signs no statement of the protocol. So a
//! crash may lose any of its work: the orderer logs a block before it signs that block's header.

mod blocks;
mod context;
mod messages;
mod pipeline;
mod prefetcher;
mod queue;
mod read_budgets;
mod summary;
mod terminals;
mod uncertified;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use wulan_types::{Epoch, IntervalLimit, MILLISECOND, Micros, Slot};

pub(crate) use self::blocks::{BlockExecutor, ExecutedBlock};
pub(crate) use self::context::Context;
pub(crate) use self::messages::{
    CommittedBlock, Conditions, Forward, Input, OrderedCut, Output, ServiceStatus, Submission,
    count_request_bytes,
};
pub use self::messages::{ExecutorInput, ExecutorOutput};
use self::prefetcher::Prefetcher;
pub use self::queue::ExecutorQueue;
use self::read_budgets::{Pacing, ReadBudgets};
use self::summary::Summarizer;
pub(crate) use self::summary::{LedgerSummary, NewKeys};
use self::terminals::DeferredLookup;
pub(crate) use self::uncertified::MAX_UNCERTIFIED_BLOCKS;
use self::uncertified::UncertifiedBlocks;
use crate::history::PayloadCollector;
use crate::job::{ExecutorResult, Task, TaskResult};
use crate::terminal_service::TerminalService;
use crate::{Action, Event, ExecutorCore};

/// The resolution of the timeouts of pending requests and of waiting queries.
const MAINTENANCE_INTERVAL: Micros = 50 * MILLISECOND;

/// The half of a [`crate::Replica`] that does the work for each payment.
pub struct Executor {
    context: Context,
    blocks: BlockExecutor,
    /// The cuts above the committed block, each with whether it is committed.
    cuts: BTreeMap<(Epoch, Slot), (Arc<OrderedCut>, bool)>,
    uncertified_blocks: UncertifiedBlocks,
    prefetcher: Prefetcher,
    read_budgets: ReadBudgets,
    summarizer: Summarizer,
    payloads: PayloadCollector,
    terminal_service: TerminalService,
    deferred_lookups: VecDeque<DeferredLookup>,
    terminal_time_limit: IntervalLimit,
    /// Whether execution waits for a job that reads references.
    is_reading_references: bool,
    is_loading_snapshot: bool,
    /// Whether such a read has failed, which stops the replica.
    has_damaged_page: bool,
    /// Whether the latest call of `execute_block` has made progress.
    has_backlog: bool,
    executed_request_count: u64,
    /// The latest one that was sent.
    status: ServiceStatus,
    polled_at: Micros,
}

impl Executor {
    pub(crate) fn new(mut context: Context, blocks: BlockExecutor) -> Self {
        context.certified_height = blocks.state.height;
        Self {
            context,
            cuts: BTreeMap::new(),
            uncertified_blocks: UncertifiedBlocks::default(),
            prefetcher: Prefetcher::default(),
            read_budgets: ReadBudgets::default(),
            summarizer: Summarizer::default(),
            payloads: PayloadCollector::default(),
            terminal_service: TerminalService::default(),
            deferred_lookups: VecDeque::new(),
            terminal_time_limit: IntervalLimit::default(),
            is_reading_references: false,
            is_loading_snapshot: false,
            has_damaged_page: false,
            has_backlog: false,
            executed_request_count: 0,
            status: ServiceStatus::default(),
            polled_at: 0,
            blocks,
        }
    }

    /// Submits `request` without any admission check, as a Byzantine member can.
    pub fn submit_unchecked_request(&mut self, request: wulan_types::Request) {
        let bank = self.context.own_bank.unwrap_or_default();
        self.context.submit_request(Submission {
            request,
            bank,
            is_administration: false,
            repeating_connection: None,
        });
    }

    pub(crate) fn create_summary(&mut self) -> LedgerSummary {
        self.summarizer.create_summary(&self.blocks.ledger, self.context.get_committee())
    }

    pub(crate) fn has_damaged_page(&self) -> bool {
        self.has_damaged_page
    }

    /// Ends the replay of the log at `now`. Returns the blocks that the driver may not have exported.
    pub(crate) fn finish_replay(&mut self, now: Micros) -> impl Iterator<Item = Action> {
        (self.context.now, self.context.certified_at) = (now, now);
        self.terminal_service.get_recent_blocks().iter().cloned().map(Action::Certified)
    }

    pub(crate) fn handle_input(&mut self, input: Input) {
        let Self { context, blocks, .. } = self;
        match input {
            Input::Conditions(conditions) => context.conditions = *conditions,
            Input::Keys(committee, history) => {
                (context.keyring.committee, context.key_history) = (committee, history)
            }
            Input::Cut { cut, is_committed } => {
                self.cuts.insert((cut.epoch, cut.slot), (cut, is_committed));
            }
            Input::Certified(block, refusals) => {
                if let Some(latency_us) =
                    self.terminal_service.handle_certified(context, &block, &refusals)
                {
                    context.send_output(Output::RequestLatency(latency_us));
                }
                self.set_certified_height(block.certificate.header.height);
            }
            Input::LoggedBatch(batch) => self.prefetcher.add_batch(batch),
            Input::SpreadingBatch(batch) => self.terminal_service.held_requests.add_batch(batch),
            Input::Forward(forward) => self.filter_forward(forward),
            Input::PartyCopies { owner, position, requests } => {
                self.payloads.add_party_copies(context, owner, position, requests)
            }
            Input::Refusals(refusals) => {
                for (digest, reason) in refusals {
                    self.terminal_service.refuse_pending(context, digest, reason);
                }
            }
            Input::EvictReferences(evictions) => blocks.ledger.evict_references(evictions),
            Input::StorePages(certificate, missing) => {
                let pages = blocks.ledger.share_pages(certificate.block.header.ledger_time);
                context.run_task(Task::StorePages(certificate, missing, pages.into()))
            }
            Input::LoadSnapshot(certificate) => {
                self.is_loading_snapshot = true;
                context.run_task(Task::InstallSnapshot(
                    certificate,
                    context.genesis.clone(),
                    context.config.supported_rules_version,
                    context.key_history.get_change_count(),
                    blocks.ledger.share_stored_references(),
                ))
            }
            Input::FinishLoad(loaded) => {
                self.is_loading_snapshot = false;
                if let Some(loaded) = loaded {
                    self.install_snapshot(*loaded);
                }
            }
        }
    }

    fn handle_task_result(&mut self, result: ExecutorResult) {
        match result {
            ExecutorResult::Read(usage, outcome) => {
                let context = &mut self.context;
                if let Some(answer) = self.terminal_service.finish_read(context, usage, outcome) {
                    context.send_output(Output::IncompleteAnswer(answer));
                }
            }
            ExecutorResult::CheckpointWritten => {}
            ExecutorResult::ReferencesPrefetched(batches, extents) => {
                self.prefetcher.finish_job();
                self.blocks.prefetched_batches.extend(batches);
                self.blocks.ledger.add_prefetched_extents(extents)
            }
            ExecutorResult::ReferencesRead(height, extents) => {
                self.handle_references_read(height, extents)
            }
        }
    }

    /// Holds back the submissions that exceed their bank's read budget, and adds those that are due.
    fn pace_submissions(&mut self) {
        let Self { context, blocks, read_budgets, .. } = self;
        for submission in context.withdraw_submissions() {
            let (bank, payments) = (submission.bank, submission.request.list_payments());
            let estimate = payments.iter().map(|own| blocks.ledger.estimate_read(bank, own)).sum();
            match read_budgets.pace_submission(context.now, submission, estimate) {
                Pacing::Submit(submission) => context.submit_request(submission),
                // The earlier copy of a repeated request may still execute.
                Pacing::Wait | Pacing::Refuse(Submission { repeating_connection: Some(_), .. }) => {
                }
                Pacing::Refuse(Submission { request, .. }) => {
                    for payment in request.list_payments() {
                        self.terminal_service.refuse_pending(
                            context,
                            payment.digest,
                            wulan_types::Refusal::Busy,
                        );
                    }
                }
            }
        }
        read_budgets.take_due_submissions(context.now).for_each(|own| context.submit_request(own));
    }

    fn take_actions(&mut self) -> Vec<Action> {
        self.pace_submissions();
        if !self.context.submissions.is_empty() {
            let submissions = std::mem::take(&mut self.context.submissions);
            self.context.send_output(Output::Submissions(submissions));
        }
        let status = ServiceStatus {
            pending_request_count: self.terminal_service.get_pending_count(),
            has_deferred_lookups: !self.deferred_lookups.is_empty(),
            rollback_count: self.blocks.rollback_count,
        };
        if std::mem::replace(&mut self.status, status) != status {
            self.context.send_output(Output::Status(status));
        }
        std::mem::take(&mut self.context.actions)
    }
}

impl ExecutorCore for Executor {
    fn set_clock_offset(&mut self, offset_us: i64) {
        self.context.clock_offset_us = offset_us;
    }

    fn handle_event(&mut self, now: Micros, event: Event) {
        self.context.now = now;
        match event {
            Event::FromOrderer(input) => self.handle_input(input.0),
            Event::Request { connection, request } => self.handle_request(connection, request),
            Event::Query { connection, digest, query } => {
                self.handle_query(connection, digest, query)
            }
            Event::JobFinished(crate::JobResult(TaskResult::ForExecutor(result))) => {
                self.handle_task_result(result)
            }
            _ => unreachable!("the driver passes only events with is_for_executor"),
        }
    }

    fn poll(&mut self, now: Micros) -> Vec<Action> {
        (self.context.now, self.polled_at) = (now, now);
        self.payloads.expire_payloads(now);
        self.serve_terminals();
        self.prefetcher.start_job(&mut self.context, &self.blocks);
        self.take_actions()
    }

    fn execute_block(&mut self, now: Micros) -> Vec<Action> {
        self.context.now = now;
        self.has_backlog = self.commit_next_cut() || self.execute_speculatively();
        self.take_actions()
    }

    fn get_deadline(&self) -> Micros {
        let maintenance_at =
            if self.has_backlog { 0 } else { self.polled_at + MAINTENANCE_INTERVAL };
        let query_at = self.terminal_service.get_query_deadline().unwrap_or(Micros::MAX);
        maintenance_at
            .min(query_at)
            .min(self.read_budgets.get_deadline().unwrap_or(Micros::MAX))
            .max(self.context.now + 1)
    }

    fn get_executed_request_count(&self) -> u64 {
        self.executed_request_count
    }
}
