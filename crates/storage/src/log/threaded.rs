//! The node's driver: the log thread and its timers. That thread does no other disk work.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::{self, JoinHandle, Thread};
use std::time::{Duration, Instant};

use wulan_types::Record;

use super::concurrent_syncs::{ConcurrentSyncs, StartedSync};
use super::marker::MarkerFile;
use super::queue::{Command, create_stopped_error};
use super::throttle::Throttle;
use super::workers::{STEP_INTERVAL, Workers};
use super::writer::{LogObserver, LogOpener, LogWriter, SyncUrgency};
use crate::{Storage, StorageError};

/// How long the log waits for another record's sync, before it syncs a certificate alone, or
/// reports the last sync with a `SyncPoint` frame.
const IDLE_DELAY: Duration = Duration::from_millis(50);
const THROTTLE_INTERVAL: Duration = Duration::from_millis(2);

type SyncCallback = Box<dyn Fn(Result<u64, StorageError>) + Send>;

/// The running write-ahead log. Dropping it is the same as [`Log::shut_down`].
pub struct Log {
    storage: Arc<Storage>,
    thread: Option<JoinHandle<()>>,
    /// Dropping it ends the wait of a start without space.
    stop_sender: Option<Sender<()>>,
    /// They outlast a failure of the log.
    _workers: Workers,
}

impl Log {
    pub(super) fn start_threads(
        storage: Arc<Storage>,
        mut open_writer: LogOpener,
        marker: Option<MarkerFile>,
        on_synced: SyncCallback,
    ) -> io::Result<Self> {
        let ((sender, commands), (stop_sender, stop_signal)) = (channel(), channel());
        storage
            .log_queue
            .set_sink(move |command| sender.send(command).map_err(|_| create_stopped_error()));
        if !storage.awaits_space() {
            let writer = open_writer()?;
            open_writer = Box::new(|| Ok(writer));
        }
        let workers = Workers::start_threads(&storage, marker)?;
        let log_thread = LogThread {
            storage: storage.clone(),
            allocator_thread: workers.allocator.get_thread(),
            on_synced,
            synced_count: 0,
            write_started_at: Instant::now(),
            sync_started_at: Instant::now(),
            idle_deadline: None,
            syncs: ConcurrentSyncs::new(storage.config.max_concurrent_syncs as u32),
        };
        let thread = (thread::Builder::new().name("wulan-log".into()))
            .spawn(move || log_thread.run_thread(open_writer, commands, &stop_signal))?;
        Ok(Self {
            storage,
            thread: Some(thread),
            stop_sender: Some(stop_sender),
            _workers: workers,
        })
    }

    /// Queues `records` without blocking. After a failure, which `on_synced` has reported, it drops them.
    pub fn append(&self, records: Vec<Record>) {
        for record in &records {
            if let Record::Certificate(certificate) = record {
                self.storage.log_queue.record_appended(certificate.header.height);
            }
        }
        self.storage.log_queue.send_command(Command::Append(records)).ok();
    }

    /// Syncs all appended records and stops the threads.
    pub fn shut_down(self) {}
}

impl Drop for Log {
    fn drop(&mut self) {
        self.stop_sender = None;
        self.storage.log_queue.send_command(Command::Stop).ok();
        if let Some(Err(_)) = self.thread.take().map(JoinHandle::join) {
            tracing::error!("the log thread panicked");
        }
    }
}

struct LogThread {
    storage: Arc<Storage>,
    allocator_thread: Thread,
    on_synced: SyncCallback,
    synced_count: u64,
    write_started_at: Instant,
    sync_started_at: Instant,
    idle_deadline: Option<Instant>,
    syncs: ConcurrentSyncs,
}

impl LogThread {
    fn run_thread(
        mut self,
        open_writer: LogOpener,
        commands: Receiver<Command>,
        stop_signal: &Receiver<()>,
    ) {
        while self.storage.awaits_space() {
            if stop_signal.recv_timeout(STEP_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                return;
            }
        }
        // Dropping `commands` releases the callers that wait for a reply.
        let result =
            open_writer().and_then(|writer| self.process_commands(writer, commands, stop_signal));
        self.storage.log_queue.set_running(false);
        if let Err(error) = result {
            (self.on_synced)(Err(error.into()));
        }
    }

    fn process_commands(
        &mut self,
        mut writer: LogWriter,
        commands: Receiver<Command>,
        stop_signal: &Receiver<()>,
    ) -> io::Result<()> {
        let mut throttle = Throttle::new(self.storage.space.lock().status.max_backlog_bytes);
        let mut sync_deadline = None;
        loop {
            let timeout = (sync_deadline.take().into_iter().chain(self.idle_deadline).min())
                .map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let first_command = match timeout {
                Some(timeout) => commands.recv_timeout(timeout).ok(),
                None => commands.recv().ok(),
            };
            for command in first_command.into_iter().chain(commands.try_iter()) {
                let is_last = matches!(command, Command::Stop);
                if matches!(command, Command::Append(_)) {
                    self.wait_for_sealer(&mut throttle, &mut writer, stop_signal)?;
                }
                writer.handle_command(command, self)?;
                if is_last {
                    return Ok(());
                }
                while let Some(sync) = self.syncs.take_finished_sync()? {
                    self.write_started_at = sync.write_started_at;
                    writer.finish_sync(sync.target, self)?;
                }
            }
            let now = Instant::now();
            let is_idle = self.idle_deadline.take_if(|deadline| now >= *deadline).is_some();
            match writer.sync_urgency {
                Some(SyncUrgency::Lazy) if !is_idle => {
                    _ = self.idle_deadline.get_or_insert(now + IDLE_DELAY)
                }
                Some(_) => match self.syncs.find_start_time(now) {
                    Some(time) if time <= now => self.start_sync(&mut writer)?,
                    time => sync_deadline = time,
                },
                None if is_idle => writer.write_sync_point(self)?,
                None => {}
            }
        }
    }

    fn start_sync(&mut self, writer: &mut LogWriter) -> io::Result<()> {
        if !self.syncs.is_disk_slow() || writer.is_file_full() {
            return writer.sync_group(self);
        }
        let (target, file) = writer.start_sync(self)?;
        let sync = StartedSync { target, write_started_at: self.write_started_at };
        self.syncs.start_sync(sync, file, &self.storage.log_queue)
    }

    fn wait_for_sealer(
        &mut self,
        throttle: &mut Throttle,
        writer: &mut LogWriter,
        stop_signal: &Receiver<()>,
    ) -> io::Result<()> {
        loop {
            let (backlog_bytes, is_shrinking) =
                self.storage.history.measure_backlog(self.storage.config.log_file_bytes);
            if !throttle.must_wait(backlog_bytes, is_shrinking) {
                return Ok(());
            }
            // The earlier records need not wait.
            if writer.sync_urgency.is_some() || !self.syncs.is_empty() {
                writer.sync_group(self)?;
            }
            if stop_signal.recv_timeout(THROTTLE_INTERVAL) != Err(RecvTimeoutError::Timeout) {
                return Ok(());
            }
        }
    }
}

impl LogObserver for LogThread {
    fn on_write_started(&mut self) {
        self.write_started_at = Instant::now();
    }

    fn on_sync_started(&mut self) {
        self.sync_started_at = Instant::now();
    }

    fn on_sync_ended(&mut self) -> io::Result<()> {
        self.syncs.record_duration(self.sync_started_at.elapsed());
        self.syncs.join_syncs()
    }

    fn on_synced(&mut self, record_count: u64) {
        self.idle_deadline = Some(Instant::now() + IDLE_DELAY);
        self.storage.log_queue.record_sync_duration(self.write_started_at.elapsed());
        if std::mem::replace(&mut self.synced_count, record_count) < record_count {
            (self.on_synced)(Ok(record_count));
        }
    }

    fn on_spare_requested(&mut self) {
        self.allocator_thread.unpark();
    }
}
