//! Passes sessions' messages to the verifier, and the core's replies to their sessions.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;
use wulan_network::client_datagram::SessionId;
use wulan_replica::{AdmissionState, ConnectionId, PortMonitor, Reader};
use wulan_types::{
    ClientMessage, Committee, Digest, Micros, Notice, Query, Refusal, ServerMessage,
};

use super::datagram_path::{DatagramPath, QueuedDatagram};
use super::delivery::{Delivery, Reply};
use super::reply_queue::ReplyQueue;
use super::session::{Session, create_outbox_budget};
use super::table::SessionTable;
use crate::activity::Activity;
use crate::budget::MemoryBudget;
use crate::clock::Clock;
use crate::home::ClientPortConfig;

/// Checks the signatures of terminals' messages, and passes the valid ones to the core.
pub(crate) trait MessageVerifier: Send + Sync {
    fn submit_terminal_message(&self, session: &Arc<Session>, message: ClientMessage);
    /// Passes on a query whose authority the caller has established.
    fn submit_verified_query(&self, session: &Session, query: Query);
    fn get_committee(&self) -> Arc<Committee>;
    /// Returns how long messages may wait in the socket, so that one wake-up serves several.
    fn get_max_pause(&self) -> Duration;
}

/// Submits requests and queries to the running replica.
pub struct SessionRegistry {
    table: Mutex<SessionTable>,
    next_id: AtomicU64,
    outbox_budget: MemoryBudget,
    is_isolated: AtomicBool,
    is_stopping: AtomicBool,
    timeout_expiry: CancellationToken,
    monitor: Arc<Mutex<PortMonitor>>,
    pub(super) replies: Arc<ReplyQueue<QueuedDatagram>>,
    cluster_id: Digest,
    verifier: Arc<dyn MessageVerifier>,
    activity: Arc<Activity>,
    clock: Clock,
}

/// Removes its session from the table when dropped.
pub(crate) struct Registration<'a> {
    sessions: &'a SessionRegistry,
    pub session: Arc<Session>,
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.sessions.table.lock().handle_disconnected(self.session.id);
    }
}

impl SessionRegistry {
    pub(crate) fn new(
        config: &ClientPortConfig,
        cluster_id: Digest,
        verifier: Arc<dyn MessageVerifier>,
        activity: Arc<Activity>,
        clock: Clock,
    ) -> io::Result<Arc<Self>> {
        Ok(Arc::new(Self {
            table: SessionTable::new(config, activity.counters.clone()).into(),
            next_id: AtomicU64::new(1),
            outbox_budget: create_outbox_budget(),
            is_isolated: AtomicBool::new(false),
            is_stopping: AtomicBool::new(false),
            timeout_expiry: CancellationToken::new(),
            monitor: Arc::new(PortMonitor::new(config.max_packets_per_s).into()),
            replies: ReplyQueue::new()?.into(),
            cluster_id,
            verifier,
            activity,
            clock,
        }))
    }

    pub(super) fn get_max_pause(&self) -> Duration {
        self.verifier.get_max_pause()
    }

    pub(super) fn get_committee(&self) -> Arc<Committee> {
        self.verifier.get_committee()
    }

    /// Verifies and submits `messages` as if one terminal had sent them, and returns the first reply
    /// to each, or `None` after `timeout`. No reply is a `ShortReceipt`. Also returns the reader of a query.
    ///
    /// The caller bounds the number of messages. Dropping the future withdraws no request.
    pub async fn exchange_messages(
        &self,
        messages: Vec<ClientMessage>,
        timeout: Duration,
    ) -> (Vec<Option<ServerMessage>>, Option<Reader>) {
        let registration = self.register_local_session();
        let session = &registration.session;
        let mut replies = vec![None; messages.len()];
        let mut unsent = messages.into_iter().enumerate();
        let mut indexes = HashMap::<Digest, Vec<usize>>::new();
        let exchange = async {
            loop {
                while session.can_read()
                    && let Some((index, message)) = unsent.next()
                {
                    let digest = message.compute_digest(&self.cluster_id);
                    indexes.entry(digest).or_default().push(index);
                    self.submit_message(session, message);
                }
                if (indexes.is_empty() && unsent.len() == 0) || session.is_closed() {
                    return;
                }
                session.wait_for_change().await;
                let deliveries = session.take_deliveries().into_iter();
                for reply in deliveries.filter_map(|delivery| delivery.create_message(&mut None)) {
                    for index in indexes.remove(&reply.get_digest()).unwrap_or_default() {
                        replies[index] = Some(reply.clone());
                    }
                }
                session.release_deliveries();
            }
        };
        tokio::select! {
            biased;
            () = exchange => {}
            () = self.wait_for_timeout(timeout) => {}
        }
        (replies, session.get_reader())
    }

    /// Returns the reply to an unsigned `query`, which continues a signed one that has been answered.
    pub(crate) async fn continue_query(
        &self,
        query: Query,
        timeout: Duration,
    ) -> Option<ServerMessage> {
        let registration = self.register_local_session();
        let session = &registration.session;
        self.verifier.submit_verified_query(session, query);
        tokio::select! {
            biased;
            () = self.wait_for_timeout(timeout) => None,
            () = session.wait_for_change() => session.take_deliveries().pop()?.create_message(&mut None),
        }
    }

    fn register_local_session(&self) -> Registration<'_> {
        let session = self.create_session(true);
        self.table.lock().insert_local_session(session.clone());
        Registration { sessions: self, session }
    }

    /// Returns after `timeout`, or after [`Self::expire_timeouts`].
    pub(crate) async fn wait_for_timeout(&self, timeout: Duration) {
        _ = tokio::time::timeout(timeout, self.timeout_expiry.cancelled()).await;
    }

    /// Ends every current and later wait, so that its call gets a response before the exit.
    pub(crate) fn expire_timeouts(&self) {
        self.timeout_expiry.cancel();
    }

    /// Refuses the client port's further messages as `not_ready`, so that its terminals fail over.
    pub(crate) fn begin_stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }

    /// Returns the number of open TLS connections.
    pub fn get_connection_count(&self) -> usize {
        self.table.lock().count_connections()
    }

    /// Returns the number of datagram sessions that continue without their connection.
    pub fn get_detached_count(&self) -> usize {
        self.table.lock().count_detached_sessions()
    }

    /// Emulates a partition: while it lasts, messages are dropped in both directions.
    pub(crate) fn set_isolated(&self, is_isolated: bool) {
        self.is_isolated.store(is_isolated, Relaxed);
    }

    pub(super) fn is_isolated(&self) -> bool {
        self.is_isolated.load(Relaxed)
    }

    fn create_session(&self, is_local: bool) -> Arc<Session> {
        let id = self.next_id.fetch_add(1, Relaxed);
        Session::new(
            id,
            self.outbox_budget.clone(),
            is_local,
            self.activity.counters.clone(),
            self.monitor.clone(),
        )
    }

    pub(crate) fn register_connection(&self) -> Registration<'_> {
        let session = self.create_session(false);
        self.table.lock().insert_connection(self.clock.get_time(), session.clone());
        Registration { sessions: self, session }
    }

    pub(super) fn attach_datagram_path(&self, session: &Session, path: DatagramPath) {
        self.table.lock().attach_datagram_path(session.id, path);
    }

    pub(super) fn find_datagram_session(&self, id: &SessionId) -> Option<Arc<Session>> {
        self.table.lock().find_datagram_session(id).cloned()
    }

    pub(super) fn record_stream_use(&self, session: &Session) {
        session.stream_used_at.store(self.clock.get_time(), Relaxed);
    }

    pub(super) fn submit_message(&self, session: &Arc<Session>, message: ClientMessage) {
        if !self.is_isolated() {
            self.activity.counters.terminal_messages.inc();
            if self.monitor.lock().get_admission().refuses_message(&message) {
                session.refuse_message(&message, &self.cluster_id, Refusal::Busy);
            } else {
                self.verifier.submit_terminal_message(session, message);
            }
        }
    }

    /// Counts `message` as `packet_count` packets, queues the notices that are due, and submits it
    /// unless it is a declined hedge.
    pub(crate) fn receive_message(
        &self,
        session: &Arc<Session>,
        message: ClientMessage,
        hedge_age: Option<Micros>,
        packet_count: usize,
    ) {
        if self.is_isolated() {
            return;
        }
        if self.is_stopping() {
            return session.refuse_message(&message, &self.cluster_id, Refusal::NotReady);
        }
        let now = self.clock.get_time();
        let mut notices = self.monitor.lock().inspect_message(
            now,
            &message,
            hedge_age,
            packet_count,
            &mut session.next_notice_at.lock(),
        );
        // Only the protocol with datagrams has this notice.
        notices.retain(|message| {
            !matches!(message, ServerMessage::Notice { notice: Notice::NearPeers(_), .. })
                || session.datagram_path.get().is_some()
        });
        let is_declined = notices.iter().any(ServerMessage::is_final_reply);
        notices.into_iter().for_each(|notice| session.push_delivery(Delivery::Message(notice)));
        if !is_declined {
            self.submit_message(session, message);
        }
    }

    pub(crate) fn set_admission(&self, state: AdmissionState) {
        self.monitor.lock().set_admission(self.clock.get_time(), state);
    }

    /// Queues the core's `replies` for the port's thread. Returns false if that has dropped them.
    pub(crate) fn queue_replies(&self, replies: Vec<Reply>) -> bool {
        self.replies.push_group(replies)
    }

    pub(crate) fn deliver_reply(&self, reply: Reply) {
        if self.is_isolated() {
            return;
        }
        match reply {
            Reply::Message { connection, message } => {
                self.push_deliveries([(connection, Delivery::Message(message))]);
            }
            Reply::Bank { connection, bank } => {
                self.table.lock().find_session(connection).inspect(|own| _ = own.bank.set(bank));
            }
            Reply::Assignment { connection, reader } => {
                self.table.lock().find_session(connection).inspect(|own| own.set_reader(reader));
            }
            Reply::Resolutions { block, recipients } => {
                let table = self.table.lock();
                for (connection, index) in recipients {
                    let session = table.find_session(connection);
                    if let Some(session) =
                        session.filter(|own| own.expects_resolutions.load(Relaxed))
                    {
                        session.push_stream_delivery(Delivery::Receipt {
                            block: block.clone(),
                            index,
                        });
                    }
                }
            }
            Reply::Receipts { block, recipients } => {
                self.push_deliveries(recipients.iter().map(|&(connection, index)| {
                    (connection, Delivery::Receipt { block: block.clone(), index })
                }));
                let entries = &block.block.entries;
                self.activity.record_receipts(
                    recipients.iter().filter_map(|&(_, index)| entries.get(index as usize)),
                );
            }
        }
    }

    fn push_deliveries(&self, deliveries: impl IntoIterator<Item = (ConnectionId, Delivery)>) {
        let now = self.clock.get_time().max(1);
        let table = &mut *self.table.lock();
        for (id, delivery) in deliveries {
            let Some(session) = table.find_session(id) else {
                delivery.record_reply(&self.monitor);
                continue;
            };
            let is_first_answer =
                session.proves_enrolment(&delivery) && session.served_at.swap(now, Relaxed) == 0;
            session.push_delivery(delivery);
            if is_first_answer {
                table.handle_authenticated(now, id);
            }
        }
    }
}
