//! Starts the jobs that look up the references of logged batches before their block executes.

use std::sync::Arc;

use wulan_types::Batch;

use super::{BlockExecutor, Context};
use crate::job::Task;

/// Leaves a thread for the read that a block waits for.
const MAX_JOB_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Prefetcher {
    /// They wait for a job, which takes them all.
    batches: Vec<Arc<Batch>>,
    job_count: usize,
}

impl Prefetcher {
    pub fn add_batch(&mut self, batch: Arc<Batch>) {
        self.batches.push(batch);
    }

    pub fn start_job(&mut self, context: &mut Context, executor: &BlockExecutor) {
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
