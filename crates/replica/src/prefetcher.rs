//! Starts the jobs that look up the references of logged batches before their block executes.

use std::sync::Arc;

use wulan_types::{Batch, Record};

use crate::Action;
use crate::context::Context;
use crate::executor::BlockExecutor;
use crate::job::Task;

/// Leaves a thread for the read that a block waits for.
const MAX_JOB_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct Prefetcher {
    /// They wait for a job, which takes them all.
    batches: Vec<Arc<Batch>>,
    job_count: usize,
}

impl Prefetcher {
    /// Due once, after a poll has produced its actions.
    pub fn prefetch_batches(&mut self, context: &mut Context, executor: &BlockExecutor) {
        for action in &context.actions {
            if let Action::Append(Record::Batch(batch)) = action
                && batch.requests.iter().any(|request| request.operation.get_reference().is_some())
            {
                self.batches.push(batch.clone());
            }
        }
        self.batches.retain(|batch| {
            batch.id.position > executor.state.get_member(batch.id.lane).executed.position
        });
        if !self.batches.is_empty() && self.job_count < MAX_JOB_COUNT {
            let batches = std::mem::take(&mut self.batches);
            if let Some(prefetch) = executor.ledger.create_prefetch() {
                self.job_count += 1;
                context.run_task(Task::PrefetchReferences(prefetch, batches));
            }
        }
    }

    pub fn finish_job(&mut self) {
        self.job_count -= 1;
    }
}
