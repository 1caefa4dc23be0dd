//! The state of one connection that other threads share.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::sync::CancellationToken;
use wulan_replica::{ConnectionId, PortMonitor, Reader};
use wulan_types::{BankId, ClientMessage, Digest, Micros, QueryAnswer, Refusal, ServerMessage};

use super::datagram_path::DatagramPath;
use super::delivery::Delivery;
use crate::activity::Counters;
use crate::budget::{MemoryBudget, Reservation};

/// Reading pauses while this many signatures await verification, so that one connection cannot
/// fill the queue. The first value holds until the connection has shown an enrolled key.
const UNVERIFIED_LIMITS: (usize, usize) = (64, 1_024);
/// A command sends a query for key changes, one for the key directory, and its request.
const INITIAL_MESSAGE_COUNT: u32 = 4;
const MAX_INVALID_SIGNATURES: u32 = 16;
/// A connection is closed when its unsent replies exceed this.
const MAX_OUTBOX_BYTES: usize = 32 * 1024 * 1024;
/// Bounds the sum of what the connections' unsent replies have above `GUARANTEED_OUTBOX_BYTES`.
const MAX_TOTAL_OUTBOX_BYTES: usize = 256 * 1024 * 1024;
const GUARANTEED_OUTBOX_BYTES: usize = 16 * 1024;

pub(super) fn create_outbox_budget() -> MemoryBudget {
    MemoryBudget::new(MAX_TOTAL_OUTBOX_BYTES, GUARANTEED_OUTBOX_BYTES)
}

#[derive(Default)]
struct Outbox {
    deliveries: Vec<Delivery>,
    /// Includes deliveries that have been taken but are not yet written.
    byte_count: usize,
    taken_byte_count: usize,
    /// That of the latest query.
    reader: Option<Reader>,
    /// Exists only above `GUARANTEED_OUTBOX_BYTES`, so that most replies need no shared lock.
    reservation: Option<Reservation>,
}

pub(crate) struct Session {
    pub id: ConnectionId,
    /// That of its first request or query that was no repeat.
    pub bank: OnceLock<BankId>,
    /// The driver's time of the latest reply that [proves an enrolled key](Self::proves_enrolment),
    /// or zero before the first.
    pub served_at: AtomicU64,
    /// The same for the latest read or write on the connection.
    pub(super) stream_used_at: AtomicU64,
    /// The earliest time of the next notice. It is infinite unless the terminal accepts notices.
    pub(super) next_notice_at: Mutex<Micros>,
    monitor: Arc<Mutex<PortMonitor>>,
    pub(super) datagram_path: OnceLock<DatagramPath>,
    /// Whether the terminal has offered [`wulan_types::RESOLUTION_CLIENT_PROTOCOL`].
    pub(super) expects_resolutions: AtomicBool,
    outbox: Mutex<Outbox>,
    change: Notify,
    unverified_count: AtomicUsize,
    invalid_count: AtomicU32,
    initial_count: AtomicU32,
    refusal_count: AtomicU32,
    pub(super) closure: CancellationToken,
    outbox_budget: MemoryBudget,
    /// Whether it is a call of the HTTP API, whose own budget has reserved the memory of its receipts.
    is_local: bool,
    counters: Arc<Counters>,
}

impl Session {
    pub fn new(
        id: ConnectionId,
        outbox_budget: MemoryBudget,
        is_local: bool,
        counters: Arc<Counters>,
        monitor: Arc<Mutex<PortMonitor>>,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            bank: OnceLock::new(),
            served_at: AtomicU64::new(0),
            stream_used_at: AtomicU64::new(0),
            next_notice_at: Micros::MAX.into(),
            monitor,
            datagram_path: OnceLock::new(),
            expects_resolutions: AtomicBool::new(false),
            outbox: Mutex::default(),
            change: Notify::new(),
            unverified_count: AtomicUsize::new(0),
            invalid_count: AtomicU32::new(0),
            initial_count: AtomicU32::new(0),
            refusal_count: AtomicU32::new(0),
            closure: CancellationToken::new(),
            outbox_budget,
            is_local,
            counters,
        })
    }

    pub fn is_authenticated(&self) -> bool {
        self.served_at.load(Relaxed) != 0
    }

    /// Counts a message, and returns whether it is one of the first `INITIAL_MESSAGE_COUNT`.
    pub fn claim_initial_message(&self) -> bool {
        let increment = |count| (count < INITIAL_MESSAGE_COUNT).then_some(count + 1);
        self.initial_count.fetch_update(Relaxed, Relaxed, increment).is_ok()
    }

    pub fn has_sent_invalid_signature(&self) -> bool {
        self.invalid_count.load(Relaxed) != 0
    }

    pub fn has_exceeded_invalid_signatures(&self) -> bool {
        self.invalid_count.load(Relaxed) >= MAX_INVALID_SIGNATURES
    }

    pub fn is_closed(&self) -> bool {
        self.closure.is_cancelled()
    }

    pub fn close_connection(&self) {
        self.closure.cancel();
    }

    /// The terminal gets `message` unless the socket's buffer is full.
    pub(super) fn close_after_message(&self, message: ServerMessage) {
        self.push_stream_delivery(Delivery::Message(message));
        self.close_connection();
    }

    /// Returns after a new delivery, the end of a reading pause, or closure.
    pub async fn wait_for_change(&self) {
        self.closure.run_until_cancelled(self.change.notified()).await;
    }

    pub fn can_read(&self) -> bool {
        let (new_limit, authenticated_limit) = UNVERIFIED_LIMITS;
        let limit = if self.is_authenticated() { authenticated_limit } else { new_limit };
        self.unverified_count.load(Relaxed) < limit
    }

    pub fn start_verification(&self, signature_count: usize) {
        self.unverified_count.fetch_add(signature_count, Relaxed);
    }

    pub fn finish_verification(&self, signature_count: usize, is_valid: bool) {
        if !is_valid {
            self.invalid_count.fetch_add(1, Relaxed);
        }
        let previous_count = self.unverified_count.fetch_sub(signature_count, Relaxed);
        let passed_counts = previous_count - signature_count + 1..=previous_count;
        if [UNVERIFIED_LIMITS.0, UNVERIFIED_LIMITS.1]
            .iter()
            .any(|limit| passed_counts.contains(limit))
        {
            self.change.notify_one();
        }
    }

    /// Returns the number of [`Self::send_refusal`] calls since the previous call.
    pub fn take_refusal_count(&self) -> u32 {
        self.refusal_count.swap(0, Relaxed)
    }

    pub fn send_refusal(&self, digest: Digest, reason: Refusal) {
        self.refusal_count.fetch_add(1, Relaxed);
        self.push_delivery(Delivery::Message(ServerMessage::Refusal { digest, reason }));
    }

    /// Refuses a query, a single request, or each payment of a bundle.
    pub fn refuse_message(&self, message: &ClientMessage, cluster_id: &Digest, reason: Refusal) {
        message.list_reply_digests(cluster_id).for_each(|digest| self.send_refusal(digest, reason));
    }

    pub fn push_delivery(&self, delivery: Delivery) {
        if let Delivery::Message(ServerMessage::Refusal { reason, .. }) = &delivery {
            self.counters.count_refusal(*reason);
        }
        delivery.record_reply(&self.monitor);
        let unsent = match self.datagram_path.get() {
            Some(path) => path.queue_delivery(delivery),
            None => Some(delivery),
        };
        if let Some(delivery) = unsent {
            self.push_stream_delivery(delivery);
        }
    }

    pub(super) fn get_reader(&self) -> Option<Reader> {
        self.outbox.lock().reader
    }

    pub(super) fn set_reader(&self, reader: Reader) {
        if !reader.is_repeat {
            _ = self.bank.set(reader.bank);
        }
        self.outbox.lock().reader = Some(reader);
    }

    /// Returns whether only an enrolled key gets `delivery`. A replaced admin key gets answers too,
    /// but the core assigns no reader for it.
    pub(super) fn proves_enrolment(&self, delivery: &Delivery) -> bool {
        match delivery {
            Delivery::Message(ServerMessage::Refusal { .. } | ServerMessage::Notice { .. }) => {
                false
            }
            Delivery::Message(ServerMessage::Answer {
                answer: QueryAnswer::KeyChanges(_), ..
            }) => self.get_reader().is_some(),
            _ => true,
        }
    }

    /// Charges a further `delivery` of `byte_count` to the budget. Returns false for an answer that
    /// does not fit its bank's share. Any other reply cannot be refused.
    fn reserve_memory(&self, outbox: &mut Outbox, delivery: &Delivery, byte_count: usize) -> bool {
        let total_bytes = outbox.byte_count + byte_count;
        let is_answer = matches!(delivery, Delivery::Message(ServerMessage::Answer { .. }));
        if total_bytes <= GUARANTEED_OUTBOX_BYTES || (self.is_local && !is_answer) {
            return true;
        }
        let budget = &self.outbox_budget;
        let reservation = (outbox.reservation)
            .get_or_insert_with(|| budget.create_reservation(outbox.reader, self.closure.clone()));
        if is_answer {
            return reservation.try_resize(total_bytes);
        }
        reservation.resize_with_evictions(total_bytes);
        true
    }

    /// Queues a reply on the stream, or closes the connection if its terminal reads too slowly.
    /// A detached terminal learns of the dropped reply by its poll, and connects again.
    pub(super) fn push_stream_delivery(&self, delivery: Delivery) {
        let byte_count = delivery.estimate_bytes();
        let mut outbox = self.outbox.lock();
        let is_full = !self.is_local && outbox.byte_count > MAX_OUTBOX_BYTES;
        if is_full || self.is_closed() {
            return self.close_connection();
        }
        if !self.reserve_memory(&mut outbox, &delivery, byte_count) {
            drop(outbox);
            return self.send_refusal(delivery.get_digest().unwrap_or_default(), Refusal::Busy);
        }
        outbox.byte_count += byte_count;
        outbox.deliveries.push(delivery);
        if outbox.deliveries.len() == 1 {
            self.change.notify_one();
        }
    }

    /// Takes the queued replies. They count against the limits until [`Self::release_deliveries`].
    pub fn take_deliveries(&self) -> Vec<Delivery> {
        let mut outbox = self.outbox.lock();
        outbox.taken_byte_count = outbox.byte_count;
        std::mem::take(&mut outbox.deliveries)
    }

    pub fn release_deliveries(&self) {
        let mut outbox = self.outbox.lock();
        let byte_count = std::mem::take(&mut outbox.taken_byte_count);
        outbox.byte_count -= byte_count;
        if outbox.byte_count <= GUARANTEED_OUTBOX_BYTES {
            outbox.reservation = None;
        } else if let Some(reservation) = &outbox.reservation {
            // A terminal that keeps reading is not slow, although its outbox is never empty.
            reservation.force_resize(outbox.byte_count);
            reservation.set_in_transit(true);
        }
    }
}
