//! QUIC connections, and the endpoint that routes packets to them.

use std::collections::HashMap;
use std::time::Instant;

use bytes::{Bytes, BytesMut};
use quinn_proto::{
    Connection, ConnectionError, ConnectionEvent, ConnectionHandle, Endpoint, EndpointEvent, Event,
};
use rustls::pki_types::CertificateDer;

use super::admission::HandshakeLimiter;
use super::burst::{Burst, MAX_BURST_BYTES, Route};
use super::output::PacketOutput;
use crate::context::Context;
use crate::egress::Egress;
use crate::{Micros, tls};

/// What a peer needs from its thread during one iteration of the event loop.
pub struct PollContext<'a> {
    pub now: Micros,
    /// The same time as `now`, for quinn.
    pub instant: Instant,
    /// When the current packet arrived, if it has waited for the tick.
    pub received_at: Micros,
    pub egress: &'a mut Egress,
    pub context: &'a Context,
    pub router: &'a mut Router,
    pub packet_buffer: &'a mut BytesMut,
    pub receive_buffer: &'a mut BytesMut,
    pub quic_buffer: &'a mut Vec<u8>,
}

/// A thread's QUIC endpoint, and the peer of each of its connections.
pub struct Router {
    pub endpoint: Endpoint,
    pub limiter: HandshakeLimiter,
    peer_indexes: HashMap<ConnectionHandle, u16>,
    max_packet_bytes: u16,
}

impl Router {
    pub fn new(endpoint: Endpoint, max_packet_bytes: u16) -> Self {
        Self {
            endpoint,
            limiter: HandshakeLimiter::default(),
            peer_indexes: HashMap::new(),
            max_packet_bytes,
        }
    }

    pub fn get_peer_index(&self, handle: ConnectionHandle) -> Option<u16> {
        self.peer_indexes.get(&handle).copied()
    }

    pub fn add_session(
        &mut self,
        now: Micros,
        peer_index: u16,
        (handle, mut connection): (ConnectionHandle, Connection),
    ) -> Session {
        self.peer_indexes.insert(handle, peer_index);
        let empty_queue_space = connection.datagrams().send_buffer_space();
        Session {
            handle,
            connection,
            started_at: now,
            max_packet_bytes: self.max_packet_bytes,
            is_complete: false,
            has_input: true,
            queued_count: 0,
            empty_queue_space,
        }
    }

    /// Forgets `session` without telling the peer.
    pub fn remove_session(&mut self, session: &Session) {
        self.peer_indexes.remove(&session.handle);
        self.endpoint.handle_event(session.handle, EndpointEvent::drained());
    }
}

/// One QUIC connection, from its first packet on.
pub struct Session {
    pub handle: ConnectionHandle,
    pub connection: Connection,
    pub started_at: Micros,
    max_packet_bytes: u16,
    is_complete: bool,
    /// Whether the connection may have new events or packets to send.
    has_input: bool,
    /// Datagrams since the last [`Self::write_datagrams`].
    queued_count: usize,
    /// The free space of the datagram queue while it is empty.
    empty_queue_space: usize,
}

impl Session {
    pub fn handle_event(&mut self, event: ConnectionEvent) {
        self.connection.handle_event(event);
        self.has_input = true;
    }

    pub fn get_route(&self) -> Route {
        Route { destination: self.connection.remote_address(), source: self.connection.local_ip() }
    }

    /// Returns the peer's key once the handshake is complete.
    pub fn get_authenticated_key(&self) -> Option<[u8; 32]> {
        let identity =
            self.is_complete.then(|| self.connection.crypto_session().peer_identity())??;
        tls::parse_public_key(identity.downcast_ref::<Vec<CertificateDer>>()?.first()?).ok()
    }

    /// Returns the negotiated version once the handshake is complete.
    pub fn get_link_version(&self) -> Option<wulan_types::LinkVersion> {
        let data = self.connection.crypto_session().handshake_data()?;
        let data = data.downcast::<quinn_proto::crypto::rustls::HandshakeData>().ok()?;
        tls::parse_link_version(&data.protocol?)
    }

    /// Returns whether the peer has finished the handshake too, given that it is complete here.
    pub fn is_finished_by_peer(&self) -> bool {
        self.connection.side().is_server() || self.connection.stats().frame_rx.handshake_done > 0
    }

    /// Runs the connection's timers and events. Fails if the connection has ended.
    pub fn process_events(
        &mut self,
        instant: Instant,
        router: &mut Router,
    ) -> Result<(), ConnectionError> {
        if self.connection.poll_timeout().is_some_and(|deadline| deadline <= instant) {
            self.connection.handle_timeout(instant);
            self.has_input = true;
        }
        if !self.has_input {
            return Ok(());
        }
        while let Some(event) = self.connection.poll() {
            match event {
                Event::Connected => self.is_complete = true,
                Event::ConnectionLost { reason } => return Err(reason),
                _ => {}
            }
        }
        while let Some(event) = self.connection.poll_endpoint_events() {
            if event.is_drained() {
                // `Router::remove_session` reports this to the endpoint, exactly once.
                return Err(ConnectionError::TimedOut);
            }
            if let Some(event) = router.endpoint.handle_event(self.handle, event) {
                self.connection.handle_event(event);
            }
        }
        Ok(())
    }

    /// Sends whatever QUIC has to send. `buffer` is scratch space.
    pub fn write_packets(
        &mut self,
        instant: Instant,
        buffer: &mut Vec<u8>,
        output: &mut PacketOutput,
    ) {
        if std::mem::take(&mut self.has_input) {
            while self.write_burst(instant, buffer, output) {}
        }
    }

    /// Sends the queued datagrams. Unlike [`Self::write_packets`], it does not poll quinn once
    /// more to learn that nothing is left.
    pub fn write_datagrams(
        &mut self,
        instant: Instant,
        buffer: &mut Vec<u8>,
        output: &mut PacketOutput,
    ) {
        if std::mem::take(&mut self.queued_count) > 0 {
            while self.write_burst(instant, buffer, output)
                && self.connection.datagrams().send_buffer_space() < self.empty_queue_space
            {
            }
        }
    }

    /// Queues a QUIC datagram, and returns whether those queued fill a segmented send. A refusal
    /// counts as loss.
    pub fn queue_datagram(&mut self, datagram: Bytes) -> bool {
        if let Err(error) = self.connection.datagrams().send(datagram, true) {
            tracing::debug!(%error, "cannot send a QUIC datagram");
        }
        self.queued_count += 1;
        self.queued_count >= self.get_max_burst_length()
    }

    /// Queues a close frame.
    pub fn close(&mut self, instant: Instant) {
        self.connection.close(instant, 0_u32.into(), Bytes::new());
        self.has_input = true;
    }

    /// Returns false if quinn has nothing to send.
    fn write_burst(
        &mut self,
        instant: Instant,
        buffer: &mut Vec<u8>,
        output: &mut PacketOutput,
    ) -> bool {
        buffer.clear();
        let max_count = self.get_max_burst_length();
        let Some(transmit) = self.connection.poll_transmit(instant, max_count, buffer) else {
            return false;
        };
        let segment_bytes = transmit.segment_size.unwrap_or(transmit.size);
        let (route, packets) = (Route::from(&transmit), &buffer[..transmit.size]);
        if segment_bytes <= self.max_packet_bytes.into() {
            output.push_burst(Burst { route, packets, segment_bytes });
        }
        // This is an MTU probe. If it began a segmented send that the interface refuses, the
        // next packet would be lost too, and quinn-udp might stop using segmentation.
        if segment_bytes > self.connection.current_mtu().into() {
            output.flush_burst();
        }
        true
    }

    fn get_max_burst_length(&self) -> usize {
        MAX_BURST_BYTES / usize::from(self.connection.current_mtu())
    }
}
