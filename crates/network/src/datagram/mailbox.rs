//! Communication between the network's handle and one worker thread.

use std::io;
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};

use crate::message::InputRequest;
use crate::{EgressStatistics, LinkConditions, LinkStatistics, Outgoing, SHUTDOWN_TIMEOUT};

/// Limit on what waits for a worker that is held up in a callback.
const MAX_INBOX_BYTES: usize = 256 << 20;
const OUTGOING_OVERHEAD_BYTES: usize = 256;

/// Everything that was posted since the worker last looked.
#[derive(Default)]
pub struct Inbox {
    pub messages: Vec<Arc<[Outgoing]>>,
    pub request: Option<Arc<InputRequest>>,
    pub conditions: Option<LinkConditions>,
    pub has_overflowed: bool,
    pub is_shutdown_requested: bool,
    bytes: usize,
    is_signalled: bool,
}

pub struct Mailbox {
    inbox: Mutex<Inbox>,
    signal_writer: UnixDatagram,
    signal_reader: UnixDatagram,
    statistics: Mutex<Vec<(u16, LinkStatistics)>>,
    egress_statistics: Mutex<EgressStatistics>,
    is_stopped: Mutex<bool>,
    stopped: Condvar,
}

impl Mailbox {
    pub fn new() -> io::Result<Self> {
        let (signal_writer, signal_reader) = UnixDatagram::pair()?;
        signal_writer.set_nonblocking(true)?;
        signal_reader.set_nonblocking(true)?;
        Ok(Self {
            inbox: Mutex::default(),
            signal_writer,
            signal_reader,
            statistics: Mutex::default(),
            egress_statistics: Mutex::default(),
            is_stopped: Mutex::new(false),
            stopped: Condvar::new(),
        })
    }

    pub fn push_messages(&self, messages: &Arc<[Outgoing]>, request: Option<&Arc<InputRequest>>) {
        let lengths = messages.iter().map(|outgoing| outgoing.message.len());
        let bytes: usize = lengths.map(|length| length + OUTGOING_OVERHEAD_BYTES).sum();
        self.update_inbox(|inbox| {
            inbox.request = request.cloned().or(inbox.request.take());
            if inbox.bytes < MAX_INBOX_BYTES {
                inbox.bytes += bytes;
                inbox.messages.push(Arc::clone(messages));
            } else {
                inbox.has_overflowed = true;
            }
        });
    }

    pub fn set_conditions(&self, conditions: LinkConditions) {
        self.update_inbox(|inbox| inbox.conditions = Some(conditions));
    }

    pub fn request_shutdown(&self) {
        self.update_inbox(|inbox| inbox.is_shutdown_requested = true);
    }

    pub fn wait_until_stopped(&self) {
        let mut is_stopped = self.is_stopped.lock();
        self.stopped.wait_while_for(&mut is_stopped, |is_stopped| !*is_stopped, SHUTDOWN_TIMEOUT);
    }

    /// Writes the statistics of this worker's peers into `statistics`, by replica index.
    pub fn copy_statistics(&self, statistics: &mut [LinkStatistics]) {
        for (peer_index, link) in self.statistics.lock().iter() {
            if let Some(entry) = statistics.get_mut(usize::from(*peer_index)) {
                *entry = *link;
            }
        }
    }

    pub fn get_egress_statistics(&self) -> EgressStatistics {
        *self.egress_statistics.lock()
    }

    pub fn take_inbox(&self) -> Inbox {
        std::mem::take(&mut self.inbox.lock())
    }

    /// Returns a socket that is readable after the inbox has changed.
    pub fn get_signal(&self) -> &UnixDatagram {
        &self.signal_reader
    }

    pub fn clear_signal(&self) {
        // An error means that there was no signal.
        let _ = self.signal_reader.recv(&mut [0]);
    }

    pub fn publish_statistics(
        &self,
        egress: EgressStatistics,
        links: impl Iterator<Item = (u16, LinkStatistics)>,
    ) {
        *self.egress_statistics.lock() = egress;
        let mut statistics = self.statistics.lock();
        statistics.clear();
        statistics.extend(links);
    }

    pub fn mark_stopped(&self) {
        self.statistics.lock().clear();
        *self.is_stopped.lock() = true;
        self.stopped.notify_all();
    }

    fn update_inbox(&self, update: impl FnOnce(&mut Inbox)) {
        let mut inbox = self.inbox.lock();
        update(&mut inbox);
        let was_signalled = std::mem::replace(&mut inbox.is_signalled, true);
        drop(inbox);
        if !was_signalled {
            // An error means that the socket already holds signals.
            let _ = self.signal_writer.send(&[0]);
        }
    }
}
