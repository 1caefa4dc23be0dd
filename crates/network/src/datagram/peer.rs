//! The connection life cycle of one peer.
//!
//! Both replicas dial, so a link needs only one direction that can be dialed, and a restarted
//! replica does not wait for its peer's backoff. The one with the lower index is the selector: it
//! takes the first handshake that finishes while it has no link or its link is unresponsive. The other
//! dials only while it has no link, answers only while its link is unresponsive, and takes each handshake
//! that the selector has finished.
//! So a restarted peer is found without waiting for a timeout, and a short outage loses no message.

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;

use quinn_proto::{ClientConfig, ConnectionError, ConnectionEvent, ConnectionHandle};
use wulan_types::KeyGeneration;

use super::connection::{CloseReason, Connection};
use super::endpoint::create_client_config;
use super::output::PacketOutput;
use super::session::{PollContext, Router, Session};
use crate::address::PeerAddress;
use crate::context::Context;
use crate::dial_schedule::DialSchedule;
use crate::link::Link;
use crate::{LinkStatistics, MILLISECOND, Micros, SECOND, tls};

/// The selector looks for a new connection when its link has been unresponsive for this long.
const REDIAL_SILENCE: Micros = 250 * MILLISECOND;
const HANDSHAKE_TIMEOUT: Micros = 2 * SECOND;
/// Limit on one peer's concurrent handshakes that it dials. A correct dialer stays below it.
const MAX_HANDSHAKES: usize = 16;

pub struct RemotePeer {
    index: u16,
    /// `None` once the peer is no longer listed.
    transport_key: Option<[u8; 32]>,
    key_generation: KeyGeneration,
    address: Arc<PeerAddress>,
    is_selector: bool,
    client_config: ClientConfig,
    schedule: DialSchedule,
    handshakes: Vec<Session>,
    /// Limits the warnings to one until the next connection.
    has_reported_failure: bool,
    connection: Option<Connection>,
    /// The counters and last measurements of closed links.
    history: LinkStatistics,
}

impl RemotePeer {
    /// Returns `None` if the peer is no longer listed.
    pub fn new(context: &Context, index: u16) -> Option<Self> {
        let address = context.get_address(index);
        let (transport_key, key_generation) = context.keys.find_key(index)?;
        let client_config = create_client_config(&context.config, &transport_key)
            .inspect_err(|error| tracing::error!(peer = index, %error, "cannot configure the link"))
            .ok()?;
        Some(Self {
            index,
            transport_key: Some(transport_key),
            key_generation,
            address: address.clone(),
            is_selector: context.config.own_index < index,
            client_config,
            schedule: DialSchedule::new(address.clone()),
            handshakes: Vec::new(),
            has_reported_failure: false,
            connection: None,
            history: LinkStatistics::default(),
        })
    }

    pub fn has_key(&self) -> bool {
        self.transport_key.is_some()
    }

    pub fn get_link(&mut self) -> Option<&mut Link> {
        self.connection.as_mut().map(Connection::get_link)
    }

    /// Drops the message unless there is a link of one of its versions.
    pub fn push_message(&mut self, now: Micros, outgoing: &crate::Outgoing) {
        if let Some(connection) = &mut self.connection
            && outgoing.link_versions.contains(&connection.link_version)
        {
            connection.get_link().push_message(now, outgoing.priority, &outgoing.message);
        }
    }

    pub fn get_statistics(&self, now: Micros) -> LinkStatistics {
        let Some(connection) = &self.connection else { return self.history };
        let mut statistics = connection.get_statistics(now);
        statistics.sent_bytes += self.history.sent_bytes;
        statistics.retransmission_count += self.history.retransmission_count;
        statistics.rejected_handshake_count = self.history.rejected_handshake_count;
        statistics
    }

    /// Returns whether a handshake that the peer starts now could become the link.
    pub fn admit_handshake(&mut self, polling: &PollContext) -> bool {
        let is_suspended = polling.context.receiver.is_suspended(self.index);
        self.history.rejected_handshake_count += u64::from(is_suspended);
        // A selector that still pings has only missed this replica during a stall.
        let min_silence = if self.is_selector { REDIAL_SILENCE } else { REDIAL_SILENCE / 2 };
        let silence = self.connection.as_ref().map(|link| link.get_silence_duration(polling.now));
        !is_suspended && silence.is_none_or(|silence| silence >= min_silence)
    }

    /// Returns whether a dialer must first prove its source address with a retry.
    pub fn has_many_handshakes(&self) -> bool {
        self.list_accepted_handshakes().count() >= MAX_HANDSHAKES / 2
    }

    /// Returns whether `address` is on the peer's configured host.
    pub fn has_host(&self, address: SocketAddr) -> bool {
        self.address.has_host(address)
    }

    /// Adds a handshake that claims to be from the peer. At the limit it evicts the oldest such
    /// one, sparing the configured host.
    pub fn accept_handshake(&mut self, session: Session, router: &mut Router) {
        let is_on_host = |session: &Session| self.has_host(session.get_route().destination);
        let oldest = self.list_accepted_handshakes().min_by_key(|(_, session)| is_on_host(session));
        if let Some((index, _)) = oldest
            && self.list_accepted_handshakes().count() >= MAX_HANDSHAKES
        {
            router.remove_session(&self.handshakes.remove(index));
        }
        self.handshakes.push(session);
    }

    pub fn handle_quic_event(
        &mut self,
        polling: &mut PollContext,
        handle: ConnectionHandle,
        event: ConnectionEvent,
    ) {
        if let Some(connection) = self.connection.as_mut().filter(|c| c.get_handle() == handle) {
            connection.handle_quic_event(polling, event);
        } else if let Some(index) = self.handshakes.iter().position(|s| s.handle == handle) {
            self.handshakes[index].handle_event(event);
            // The selector's link packets follow the handshake directly.
            if !self.is_selector {
                self.advance_handshakes(polling);
            }
        }
    }

    /// Runs timers, sends what is due, and returns when to be called again at the latest.
    pub fn run_iteration(
        &mut self,
        polling: &mut PollContext,
        output: &mut PacketOutput,
    ) -> Micros {
        if polling.context.receiver.is_suspended(self.index) {
            self.close_connection(polling, output);
            self.remove_handshakes(polling.router);
            self.schedule.reset_backoff();
            return Micros::MAX;
        }
        if self.needs_connection(polling.now) {
            self.dial_if_due(polling);
        } else if self.is_selector {
            self.remove_handshakes(polling.router);
            self.schedule.reset_backoff();
        }
        self.advance_handshakes(polling);
        // The link goes first, so that after a stall no handshake overtakes it and replaces it.
        let deadline = self.run_connection(polling, output);
        for session in &mut self.handshakes {
            session.write_packets(polling.instant, polling.quic_buffer, output);
        }
        deadline
    }

    /// Closes the link and its handshakes if their key is retired. It sets no deadline.
    pub fn update_key(&mut self, polling: &mut PollContext, output: &mut PacketOutput) -> Micros {
        let (key, key_generation) = polling.context.keys.find_key(self.index).unzip();
        self.key_generation = key_generation.unwrap_or_default();
        if std::mem::replace(&mut self.transport_key, key) != key {
            self.close_connection(polling, output);
            self.remove_handshakes(polling.router);
            self.schedule.reset_backoff();
            match key.map(|key| create_client_config(&polling.context.config, &key)) {
                Some(Ok(config)) => self.client_config = config,
                Some(Err(error)) => self.report_failure(&error),
                None => {}
            }
        }
        Micros::MAX
    }

    /// Closes the link, if there is one, and tells the peer.
    pub fn close_connection(&mut self, polling: &mut PollContext, output: &mut PacketOutput) {
        if let Some(connection) = &mut self.connection {
            connection.write_close_frame(polling, output);
        }
        self.remove_connection(polling);
    }

    fn run_connection(&mut self, polling: &mut PollContext, output: &mut PacketOutput) -> Micros {
        let Some(connection) = &mut self.connection else { return Micros::MAX };
        match connection.run_iteration(polling, output) {
            Ok(deadline) => {
                if connection.get_link().take_overflow_recovery() {
                    polling.context.receiver.handle_connected(self.index);
                }
                return deadline;
            }
            Err(reason @ CloseReason::Violation(_)) => {
                tracing::warn!(peer = self.index, %reason, "link closed");
            }
            Err(reason) => tracing::info!(peer = self.index, %reason, "link closed"),
        }
        self.close_connection(polling, output);
        // The next iteration dials.
        polling.now
    }

    fn remove_connection(&mut self, polling: &mut PollContext) {
        self.history = LinkStatistics {
            connected: false,
            queue_delay_us: 0,
            queued_bytes: 0,
            packet_bytes: 0,
            ..self.get_statistics(polling.now)
        };
        if let Some(connection) = self.connection.take() {
            connection.remove_from(polling.router);
        }
    }

    fn remove_handshakes(&mut self, router: &mut Router) {
        self.handshakes.drain(..).for_each(|session| router.remove_session(&session));
    }

    fn list_accepted_handshakes(&self) -> impl Iterator<Item = (usize, &Session)> {
        self.handshakes.iter().enumerate().filter(|(_, s)| s.connection.side().is_server())
    }

    fn needs_connection(&self, now: Micros) -> bool {
        self.connection.as_ref().is_none_or(|connection| {
            self.is_selector && connection.get_silence_duration(now) >= REDIAL_SILENCE
        })
    }

    /// `HANDSHAKE_TIMEOUT` and the schedule bound the number of dialed handshakes.
    fn dial_if_due(&mut self, polling: &mut PollContext) {
        let Some(address) = self.schedule.poll_attempt(polling.now) else { return };
        let (router, config) = (&mut *polling.router, self.client_config.clone());
        match router.endpoint.connect(polling.instant, config, address, tls::SERVER_NAME) {
            Ok(dialed) => self.handshakes.push(router.add_session(polling.now, self.index, dialed)),
            Err(error) => self.report_failure(&error),
        }
    }

    /// Counts a rejected handshake, and logs the first of each outage.
    pub fn report_failure(&mut self, error: &dyn Display) {
        self.history.rejected_handshake_count += 1;
        if !std::mem::replace(&mut self.has_reported_failure, true) {
            tracing::warn!(peer = self.index, %error, "handshake failed");
        }
    }

    fn advance_handshakes(&mut self, polling: &mut PollContext) {
        let mut index = 0;
        while let Some(session) = self.handshakes.get_mut(index) {
            let result = session.process_events(polling.instant, polling.router);
            let key = session.get_authenticated_key();
            let is_selected = self.is_selector || (key.is_some() && session.is_finished_by_peer());
            match (result, key) {
                // A reset means only that the peer has selected another handshake.
                (Err(ConnectionError::Reset), _) => {}
                (Err(error), _) => self.report_failure(&error),
                // TLS accepts the key of any member.
                (Ok(()), Some(key)) if Some(key) != self.transport_key => {
                    self.report_failure(&"the dialer holds the key of another member");
                }
                (Ok(()), Some(_)) if is_selected => {
                    let session = self.handshakes.remove(index);
                    return self.replace_connection(polling, session);
                }
                _ if polling.now - session.started_at >= HANDSHAKE_TIMEOUT => {}
                _ => {
                    index += 1;
                    continue;
                }
            }
            polling.router.remove_session(&self.handshakes.remove(index));
        }
    }

    fn replace_connection(&mut self, polling: &mut PollContext, session: Session) {
        self.remove_connection(polling);
        self.remove_handshakes(polling.router);
        self.schedule.reset_backoff();
        self.has_reported_failure = false;
        let connection =
            Connection::new(polling.now, polling.context, self.index, self.key_generation, session);
        polling.context.receiver.handle_connected(self.index);
        self.connection.insert(connection).receive_datagrams(polling);
    }
}
