//! Divides the threads that read the disk and the archive for terminals among the banks.

use std::collections::BTreeMap;

use wulan_types::{MILLISECOND, Micros, Refusal, SECOND};

use super::fair_queue::FairQueue;
use crate::executor::Context;
use crate::job::Task;
use crate::queries::{Read, Reader};

/// The driver's threads for reads of the disk, and for those that need the archive.
pub const DISK_READ_THREADS: usize = 2;
pub const ARCHIVE_READ_THREADS: usize = 4;
/// The driver runs jobs in order of arrival, so it gets only enough to keep its threads busy.
const MAX_RUNNING_COUNT: usize = 8;
/// A read queues at the driver only if as many reads of its duration as run there take less.
const MAX_RUNNING_TIME: Micros = 100 * MILLISECOND;
const WAITING_CAPACITY: usize = 128;
/// Once each thread has worked this long for others, a read's terminal has asked another replica.
const MAX_WAIT: Micros = 5 * SECOND;
const MIN_READ_TIME: Micros = 100;
/// A paused read yields to its bank's other paused reads after each multiple of this run time.
const TURN_RUN_TIME: Micros = SECOND;
/// No terminal waits as long for one answer.
const MAX_RUN_TIME: Micros = 60 * SECOND;

/// A bank's paused reads have a queue of their own, so that they do not delay its feed.
type QueueKey = (Reader, bool);

fn get_key(read: &Read) -> QueueKey {
    (read.reader, read.is_paused)
}

#[derive(Default)]
struct ReadPool {
    /// With the `busy_time` at which they were queued.
    queue: FairQueue<QueueKey, (Micros, Box<Read>)>,
    /// A maximum of the recent durations that decays.
    estimates: BTreeMap<QueueKey, Micros>,
    running_count: usize,
    /// The sum of the durations of all jobs.
    busy_time: Micros,
}

impl ReadPool {
    fn start_reads(&mut self, context: &mut Context, thread_count: usize) {
        while let Some(key) = self.queue.find_next_key() {
            let estimate = self.estimates.get(&key).copied().unwrap_or(0).max(MIN_READ_TIME);
            let max_count = MAX_RUNNING_COUNT.min((MAX_RUNNING_TIME / estimate) as usize);
            if self.running_count >= max_count.max(thread_count) {
                return;
            }
            let Some((queued_at, read)) = self.queue.pop_front(key) else { return };
            if self.busy_time > queued_at + MAX_WAIT * thread_count as Micros {
                context.send_refusal(read.connection, read.digest, Refusal::Busy);
            } else {
                self.queue.charge_time(key, estimate);
                self.running_count += 1;
                context.run_task(Task::Read(read, context.keyring.clone()));
            }
        }
    }

    fn record_duration(&mut self, key: QueueKey, duration: Micros) {
        self.running_count = self.running_count.saturating_sub(1);
        self.busy_time += duration;
        let estimate = self.estimates.entry(key).or_default();
        self.queue.charge_time(key, duration.saturating_sub(*estimate));
        *estimate = duration.max(*estimate / 4 * 3);
    }
}

/// Why a job has ended before its read.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Interruption {
    /// Its time slice has ended.
    Paused,
    NeedsArchive,
}

/// What one job of a read has used.
#[derive(Clone, Copy)]
pub(crate) struct ReadUsage {
    key: QueueKey,
    uses_archive: bool,
    duration: Micros,
}

impl ReadUsage {
    pub fn new(read: &Read, duration: Micros) -> Self {
        Self { key: get_key(read), uses_archive: read.uses_archive, duration }
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    /// Indexed by whether their reads use the archive.
    pools: [ReadPool; 2],
}

impl ReadQueue {
    pub fn submit_read(&mut self, context: &mut Context, read: Read) -> Result<(), Refusal> {
        self.queue_read(read.into(), false)?;
        self.start_reads(context);
        Ok(())
    }

    fn queue_read(&mut self, read: Box<Read>, is_first: bool) -> Result<(), Refusal> {
        let ReadPool { queue, busy_time, .. } = &mut self.pools[usize::from(read.uses_archive)];
        let key = get_key(&read);
        if is_first {
            queue.push_front(key, 1, (*busy_time, read));
        } else if queue.has_space(key, WAITING_CAPACITY) {
            queue.push_back(key, 1, (*busy_time, read));
        } else {
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    /// Charges a job that has ended, and queues its read again if that is `interrupted`.
    pub fn finish_job(
        &mut self,
        context: &mut Context,
        usage: ReadUsage,
        interrupted: Option<(Box<Read>, Interruption)>,
    ) {
        self.pools[usize::from(usage.uses_archive)].record_duration(usage.key, usage.duration);
        if let Some((mut read, interruption)) = interrupted {
            let (connection, digest) = (read.connection, read.digest);
            let turn_count = read.run_time / TURN_RUN_TIME;
            read.run_time += usage.duration;
            let is_first = read.is_paused
                && interruption == Interruption::Paused
                && read.run_time / TURN_RUN_TIME == turn_count;
            read.is_paused = interruption == Interruption::Paused;
            read.uses_archive |= interruption == Interruption::NeedsArchive;
            if read.run_time > MAX_RUN_TIME || self.queue_read(read, is_first).is_err() {
                context.send_refusal(connection, digest, Refusal::Busy);
            }
        }
        self.start_reads(context);
    }

    fn start_reads(&mut self, context: &mut Context) {
        let pools = self.pools.iter_mut().zip([DISK_READ_THREADS, ARCHIVE_READ_THREADS]);
        pools.for_each(|(pool, thread_count)| pool.start_reads(context, thread_count));
    }
}
