//! Divides the disk reads for terminals among the banks.

use std::collections::{BTreeMap, VecDeque};

use wulan_types::{BankId, Refusal};

use crate::context::Context;
use crate::job::Task;
use crate::queries::{Read, has_query_share};

/// The driver runs jobs in order of arrival, so it gets only enough to keep its threads busy.
const MAX_RUNNING_COUNT: usize = 8;
const WAITING_CAPACITY: usize = 128;

/// Whose share a read uses.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Reader {
    pub bank: BankId,
    /// Any member can replay a bank's messages, so repeats have a queue of their own.
    pub is_repeat: bool,
}

#[derive(Default)]
pub(super) struct ReadQueue {
    /// No queue is empty.
    queues: BTreeMap<Reader, VecDeque<Read>>,
    /// The keys of `queues`, in the round-robin order in which they are served.
    schedule: VecDeque<Reader>,
    waiting_count: usize,
    running_count: usize,
}

impl ReadQueue {
    pub fn submit_read(
        &mut self,
        context: &mut Context,
        reader: Reader,
        read: Read,
    ) -> Result<(), Refusal> {
        let queue = self.queues.entry(reader).or_default();
        if !has_query_share(queue.len(), self.waiting_count, WAITING_CAPACITY) {
            return Err(Refusal::Busy);
        }
        if queue.is_empty() {
            self.schedule.push_back(reader);
        }
        queue.push_back(read);
        self.waiting_count += 1;
        self.start_next_read(context);
        Ok(())
    }

    pub fn finish_read(&mut self, context: &mut Context) {
        self.running_count = self.running_count.saturating_sub(1);
        self.start_next_read(context);
    }

    fn start_next_read(&mut self, context: &mut Context) {
        if self.running_count < MAX_RUNNING_COUNT
            && let Some(reader) = self.schedule.pop_front()
            && let Some(mut queue) = self.queues.remove(&reader)
            && let Some(read) = queue.pop_front()
        {
            if !queue.is_empty() {
                self.queues.insert(reader, queue);
                self.schedule.push_back(reader);
            }
            self.waiting_count -= 1;
            self.running_count += 1;
            context.run_task(Task::Read(Box::new(read), context.keyring.clone()));
        }
    }
}
