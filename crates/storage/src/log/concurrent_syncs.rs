//! Overlaps the syncs of a slow disk.
//!
//! A record that arrives during a sync waits for the rest of it and then for its own, so it takes
//! 1.5 syncs on average. With n evenly spaced syncs in flight, it takes 1 + 1 / 2n.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::{Duration, Instant};

use super::queue::{Command, LogQueue};
use super::writer::SyncTarget;
use crate::file_system::File;

/// A shorter sync does not repay the switch of threads. It also bounds the rate of syncs.
const MIN_SPACING: Duration = Duration::from_millis(2);

pub(super) struct StartedSync {
    pub target: SyncTarget,
    pub write_started_at: Instant,
}

pub(super) struct ConcurrentSyncs {
    max_count: u32,
    /// They start with the first slow syncs. Those end in order, so the first worker is the next free one.
    workers: VecDeque<Sender<SyncJob>>,
    /// Oldest first, each with the channel for its duration.
    pending: VecDeque<(StartedSync, Receiver<io::Result<Duration>>)>,
    mean_duration: Duration,
}

/// A file, and the channel for the duration of its sync.
type SyncJob = (Box<dyn File>, Sender<io::Result<Duration>>);

/// The thread ends with the returned channel.
fn start_worker(log_queue: Arc<LogQueue>) -> io::Result<Sender<SyncJob>> {
    let (sender, jobs) = channel::<SyncJob>();
    std::thread::Builder::new().name("wulan-sync".into()).spawn(move || {
        for (file, result_sender) in jobs {
            let started_at = Instant::now();
            result_sender.send(file.sync_data().map(|()| started_at.elapsed())).ok();
            log_queue.send_command(Command::Wake).ok();
        }
    })?;
    Ok(sender)
}

fn create_panic_error() -> io::Error {
    io::Error::other("a sync of the log ended without a result")
}

impl ConcurrentSyncs {
    pub fn new(max_count: u32) -> Self {
        Self {
            max_count,
            workers: VecDeque::new(),
            pending: VecDeque::new(),
            mean_duration: Duration::ZERO,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn record_duration(&mut self, duration: Duration) {
        self.mean_duration = (7 * self.mean_duration + duration) / 8;
    }

    pub fn is_disk_slow(&self) -> bool {
        self.max_count > 1 && self.mean_duration > MIN_SPACING
    }

    /// Returns when the next sync may start, or `None` if one must end first.
    pub fn find_start_time(&self, now: Instant) -> Option<Instant> {
        let Some((latest, _)) = self.pending.back() else { return Some(now) };
        let spacing = MIN_SPACING.max(self.mean_duration / self.max_count);
        (self.pending.len() < self.max_count as usize).then(|| latest.write_started_at + spacing)
    }

    /// Syncs `file` on another thread, which then sends [`Command::Wake`].
    pub fn start_sync(
        &mut self,
        sync: StartedSync,
        file: Box<dyn File>,
        log_queue: &Arc<LogQueue>,
    ) -> io::Result<()> {
        if self.workers.len() < self.max_count as usize {
            self.workers.push_front(start_worker(log_queue.clone())?);
        }
        let (sender, receiver) = channel();
        self.workers[0].send((file, sender)).map_err(|_| create_panic_error())?;
        self.workers.rotate_left(1);
        self.pending.push_back((sync, receiver));
        Ok(())
    }

    /// Removes the oldest sync if it has ended. A later one proves nothing before that, since the
    /// oldest may have received the error for its data.
    pub fn take_finished_sync(&mut self) -> io::Result<Option<StartedSync>> {
        match self.pending.front().map(|(_, receiver)| receiver.try_recv()) {
            None | Some(Err(TryRecvError::Empty)) => return Ok(None),
            Some(Err(TryRecvError::Disconnected)) => return Err(create_panic_error()),
            Some(Ok(result)) => self.record_duration(result?),
        }
        Ok(self.pending.pop_front().map(|(sync, _)| sync))
    }

    /// Waits for all syncs, and forgets them.
    pub fn join_syncs(&mut self) -> io::Result<()> {
        (self.pending.drain(..)).try_for_each(|(_, receiver)| {
            receiver.recv().map_err(|_| create_panic_error())?.map(drop)
        })
    }
}
