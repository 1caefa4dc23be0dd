//! The connection life cycle of one peer.
//!
//! The replica with the lower index dials. It starts new handshakes while it has no link or its
//! link is silent, and finishes one only if that is still so. The other side takes every finished
//! handshake as the new link. So a restarted peer is found without waiting for a timeout, and a
//! short outage loses no message.

use std::fmt::Display;
use std::net::SocketAddr;
use std::time::Instant;

use quinn_proto::{ClientConfig, ConnectionEvent, ConnectionHandle};

use super::endpoint::create_client_config;
use super::output::PacketOutput;
use super::packet_protection::{self, PacketKeys};
use super::session::{Router, Session};
use crate::link::{Link, LinkConfig, LinkError};
use crate::network::Context;
use crate::{LinkStatistics, MILLISECOND, Micros, NetworkError, Peer, SECOND, Transport, tls};

/// The dialer starts handshakes when its link has been silent for this long.
const REDIAL_SILENCE: Micros = 250 * MILLISECOND;
const DIAL_INTERVAL: Micros = 150 * MILLISECOND;
const HANDSHAKE_TIMEOUT: Micros = 2 * SECOND;
/// Limit on one peer's concurrent handshakes. A correct dialer stays below it.
const MAX_HANDSHAKES: usize = 16;

/// What a peer needs from its thread during one iteration of the event loop.
pub struct PollContext<'a> {
    pub now: Micros,
    /// The same time as `now`, for quinn.
    pub instant: Instant,
    /// See [`Link::get_deadline`].
    pub send_interval: Micros,
    pub context: &'a Context,
    pub router: &'a mut Router,
    pub frame_buffer: &'a mut Vec<u8>,
    pub quic_buffer: &'a mut Vec<u8>,
}

struct Connection {
    session: Session,
    link: Link,
    send_keys: PacketKeys,
    receive_keys: PacketKeys,
    /// Set when the peer violates the protocol. The next iteration closes the connection.
    violation: Option<LinkError>,
}

pub struct RemotePeer {
    index: u16,
    identity: Peer,
    /// Present if this replica is the one that dials.
    client_config: Option<ClientConfig>,
    next_dial_at: Micros,
    handshakes: Vec<Session>,
    /// Limits the warnings to one until the next connection.
    has_reported_failure: bool,
    connection: Option<Connection>,
    /// The counters and last measurements of closed links.
    history: LinkStatistics,
}

impl RemotePeer {
    pub fn new(context: &Context, index: u16, identity: &Peer) -> Result<Self, NetworkError> {
        let client_config = (context.config.own_index < index)
            .then(|| create_client_config(&context.config, &identity.transport_key));
        Ok(Self {
            index,
            identity: identity.clone(),
            client_config: client_config.transpose()?,
            next_dial_at: 0,
            handshakes: Vec::new(),
            has_reported_failure: false,
            connection: None,
            history: LinkStatistics::default(),
        })
    }

    pub fn get_link(&mut self) -> Option<&mut Link> {
        self.connection.as_mut().map(|connection| &mut connection.link)
    }

    pub fn get_statistics(&self) -> LinkStatistics {
        let Some(connection) = &self.connection else { return self.history };
        let mut statistics = connection.link.get_statistics();
        statistics.sent_bytes += self.history.sent_bytes;
        statistics.retransmission_count += self.history.retransmission_count;
        statistics
    }

    /// Returns whether a dialer must first prove its source address with a retry.
    pub fn has_many_handshakes(&self) -> bool {
        self.handshakes.len() >= MAX_HANDSHAKES / 2
    }

    /// Returns whether `address` is on the peer's configured host.
    pub fn has_host(&self, address: SocketAddr) -> bool {
        address.ip() == self.identity.address.ip()
    }

    /// Adds a handshake. At the limit it evicts the oldest, sparing the configured address.
    pub fn add_handshake(&mut self, session: Session, router: &mut Router) {
        if self.handshakes.len() >= MAX_HANDSHAKES {
            let is_foreign =
                |session: &Session| !self.has_host(session.connection.remote_address());
            let index = self.handshakes.iter().position(is_foreign).unwrap_or(0);
            router.remove_session(&self.handshakes.remove(index));
        }
        self.handshakes.push(session);
    }

    /// Handles a packet with the link's own protection. A forged one is ignored.
    pub fn handle_protected_packet(&mut self, now: Micros, context: &Context, packet: &mut [u8]) {
        let Some(connection) = &mut self.connection else { return };
        let session = &connection.session.connection;
        if let Some((number, frames)) = connection.receive_keys.open_packet(session, packet) {
            connection.handle_frames(now, context, self.index, number, frames);
        }
    }

    pub fn handle_quic_event(
        &mut self,
        polling: &mut PollContext,
        handle: ConnectionHandle,
        event: ConnectionEvent,
    ) {
        if let Some(connection) = self.connection.as_mut().filter(|c| c.session.handle == handle) {
            connection.session.handle_event(event);
            while let Some(datagram) = connection.session.connection.datagrams().recv() {
                if let Some((number, frames)) = datagram.split_first_chunk() {
                    let number = u64::from_le_bytes(*number);
                    connection.handle_frames(
                        polling.now,
                        polling.context,
                        self.index,
                        number,
                        frames,
                    );
                }
            }
        } else if let Some(index) = self.handshakes.iter().position(|s| s.handle == handle) {
            self.handshakes[index].handle_event(event);
            // The acceptor switches at once, because link packets follow the handshake directly.
            if self.client_config.is_none() {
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
            self.handshakes.drain(..).for_each(|session| polling.router.remove_session(&session));
            return Micros::MAX;
        }
        self.check_connection(polling, output);
        self.dial_if_needed(polling);
        self.advance_handshakes(polling);
        let mut deadline = Micros::MAX;
        if let Some(connection) = &mut self.connection {
            connection.write_packets(polling, output);
            if connection.link.take_overflow_recovery() {
                polling.context.receiver.handle_connected(self.index);
            }
            deadline = connection.link.get_deadline(polling.now, polling.send_interval);
        }
        for session in &mut self.handshakes {
            session.write_packets(polling.instant, polling.quic_buffer, output);
        }
        deadline
    }

    /// Closes the link, if there is one, and tells the peer.
    pub fn close_connection(&mut self, polling: &mut PollContext, output: &mut PacketOutput) {
        if let Some(Connection { session, .. }) = &mut self.connection {
            session.close(polling.instant);
            session.write_packets(polling.instant, polling.quic_buffer, output);
        }
        self.remove_connection(polling.router);
    }

    fn check_connection(&mut self, polling: &mut PollContext, output: &mut PacketOutput) {
        let Some(connection) = &mut self.connection else { return };
        let report =
            |reason: &dyn Display| tracing::info!(peer = self.index, %reason, "link closed");
        if let Some(violation) = &connection.violation {
            tracing::warn!(peer = self.index, %violation, "the peer violated the link protocol");
        } else if let Err(reason) = connection.link.check_timeout(polling.now) {
            report(&reason);
        } else if let Err(reason) =
            connection.session.process_events(polling.instant, polling.router)
        {
            report(&reason);
        } else {
            return;
        }
        self.close_connection(polling, output);
    }

    fn remove_connection(&mut self, router: &mut Router) {
        self.history =
            LinkStatistics { connected: false, queued_bytes: 0, ..self.get_statistics() };
        if let Some(connection) = self.connection.take() {
            router.remove_session(&connection.session);
        }
    }

    fn is_link_healthy(&self, now: Micros) -> bool {
        self.connection.as_ref().is_some_and(|c| c.link.get_silence_duration(now) < REDIAL_SILENCE)
    }

    fn dial_if_needed(&mut self, polling: &mut PollContext) {
        let Some(config) = &self.client_config else { return };
        if self.is_link_healthy(polling.now) {
            self.handshakes.drain(..).for_each(|session| polling.router.remove_session(&session));
            return;
        }
        if polling.now < self.next_dial_at {
            return;
        }
        self.next_dial_at = polling.now + DIAL_INTERVAL;
        let address = self.identity.address;
        match polling.router.endpoint.connect(
            polling.instant,
            config.clone(),
            address,
            tls::SERVER_NAME,
        ) {
            Ok(connection) => {
                let session = polling.router.add_session(polling.now, self.index, connection);
                self.add_handshake(session, polling.router);
            }
            Err(error) => tracing::warn!(peer = self.index, %address, %error, "cannot dial"),
        }
    }

    fn advance_handshakes(&mut self, polling: &mut PollContext) {
        self.handshakes.retain_mut(|session| {
            let result = session.process_events(polling.instant, polling.router);
            if let Err(error) = &result
                && !std::mem::replace(&mut self.has_reported_failure, true)
            {
                tracing::warn!(peer = self.index, %error, "handshake failed");
            }
            let is_alive = result.is_ok() && polling.now - session.started_at < HANDSHAKE_TIMEOUT;
            if !is_alive {
                polling.router.remove_session(session);
            }
            is_alive
        });
        // Another member's key passes TLS, but the handshake then just times out here.
        let expected_key = Some(self.identity.transport_key);
        let is_authenticated = |session: &Session| session.get_authenticated_key() == expected_key;
        if let Some(index) = self.handshakes.iter().position(is_authenticated) {
            let session = self.handshakes.remove(index);
            self.replace_connection(polling, session);
        }
    }

    fn replace_connection(&mut self, polling: &mut PollContext, session: Session) {
        self.remove_connection(polling.router);
        self.has_reported_failure = false;
        self.handshakes.drain(..).for_each(|session| polling.router.remove_session(&session));
        let config = &polling.context.config;
        let link_config = LinkConfig {
            packet_capacity: packet_protection::get_packet_capacity(&config.options),
            queue_bytes: config.options.queue_bytes,
            max_rate: config.options.get_max_link_rate(),
            redundancy: config.options.redundancy,
        };
        let round_trip = session.connection.rtt().as_micros() as Micros;
        self.connection = Some(Connection {
            session,
            link: Link::new(polling.now, link_config, round_trip),
            send_keys: PacketKeys::new(config.own_index),
            receive_keys: PacketKeys::new(self.index),
            violation: None,
        });
        tracing::debug!(peer = self.index, round_trip, "link connected");
        polling.context.receiver.handle_connected(self.index);
    }
}

impl Connection {
    fn handle_frames(
        &mut self,
        now: Micros,
        context: &Context,
        from: u16,
        number: u64,
        frames: &[u8],
    ) {
        if self.violation.is_none() {
            let deliver = |message| context.receiver.handle_message(from, message);
            self.violation = self.link.handle_packet(now, number, frames, deliver).err();
        }
    }

    fn write_packets(&mut self, polling: &mut PollContext, output: &mut PacketOutput) {
        let Self { session, link, send_keys, .. } = self;
        session.write_packets(polling.instant, polling.quic_buffer, output);
        if link.get_deadline(polling.now, polling.send_interval) > polling.now {
            return;
        }
        let uses_datagrams = polling.context.config.options.transport == Transport::Quic;
        let route = session.get_route();
        link.write_packets(polling.now, polling.frame_buffer, |number, frames| {
            if uses_datagrams {
                // Writing each at once keeps quinn from merging the copies of a small message.
                session.queue_datagram(number, frames);
                session.write_packets(polling.instant, polling.quic_buffer, output);
            } else {
                let length = frames.len() + packet_protection::OVERHEAD_BYTES;
                output.push_packet(route, length, |burst| {
                    send_keys.seal_packet(&session.connection, number, frames, burst);
                });
            }
        });
    }
}
