//! The work of other threads that the current tick waits for.

use wulan_types::{BatchId, Record};

use crate::job::{Task, TaskResult};
use crate::{Action, Event, Job, JobResult};

/// A late result of an earlier tick can pass for one of this tick, which then only ends sooner.
#[derive(Default)]
pub(super) struct PendingWork {
    unverified_batches: Vec<BatchId>,
    /// Forwards under verification, and coding jobs.
    job_count: usize,
    appended_count: u64,
    awaited_count: u64,
    synced_count: u64,
}

impl PendingWork {
    pub fn clear_work(&mut self) {
        self.unverified_batches.clear();
        (self.job_count, self.awaited_count) = (0, 0);
    }

    pub fn is_finished(&self) -> bool {
        self.unverified_batches.is_empty()
            && self.job_count == 0
            && self.synced_count >= self.awaited_count
    }

    pub fn observe_action(&mut self, action: &Action, is_awaited: bool) {
        self.appended_count += u64::from(matches!(action, Action::Append(_)));
        match action {
            Action::CancelVerification(id) => self.unverified_batches.retain(|other| other != id),
            _ if !is_awaited => {}
            // No message waits for a certificate, so the log syncs it lazily.
            Action::Append(Record::Certificate(_)) => {}
            Action::Append(_) => self.awaited_count = self.appended_count,
            Action::VerifyBatch(batch) => self.unverified_batches.push(batch.id),
            Action::VerifyForward { .. } | Action::Run(Job(Task::Code(_))) => self.job_count += 1,
            _ => {}
        }
    }

    pub fn observe_event(&mut self, event: &Event) {
        match event {
            Event::Synced { record_count } => {
                self.synced_count = self.synced_count.max(*record_count)
            }
            Event::BatchVerified { id, .. } => self.unverified_batches.retain(|other| other != id),
            Event::ForwardVerified { .. } | Event::JobFinished(JobResult(TaskResult::Coded(_))) => {
                self.job_count = self.job_count.saturating_sub(1)
            }
            _ => {}
        }
    }
}
