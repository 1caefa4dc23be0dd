//! QUIC connections, and the endpoint that routes packets to them.

use std::collections::HashMap;
use std::time::Instant;

use bytes::{BufMut, Bytes};
use quinn_proto::{
    Connection, ConnectionError, ConnectionEvent, ConnectionHandle, Endpoint, EndpointEvent, Event,
};
use rustls::pki_types::CertificateDer;

use super::admission::HandshakeLimiter;
use super::output::PacketOutput;
use super::socket::Route;
use crate::{Micros, tls};

/// A thread's QUIC endpoint, and the peer of each of its connections.
pub struct Router {
    pub endpoint: Endpoint,
    pub limiter: HandshakeLimiter,
    peer_indexes: HashMap<ConnectionHandle, u16>,
}

impl Router {
    pub fn new(endpoint: Endpoint) -> Self {
        Self { endpoint, limiter: HandshakeLimiter::default(), peer_indexes: HashMap::new() }
    }

    pub fn get_peer_index(&self, handle: ConnectionHandle) -> Option<u16> {
        self.peer_indexes.get(&handle).copied()
    }

    pub fn add_session(
        &mut self,
        now: Micros,
        peer_index: u16,
        (handle, connection): (ConnectionHandle, Connection),
    ) -> Session {
        self.peer_indexes.insert(handle, peer_index);
        Session { handle, connection, started_at: now, is_complete: false, has_input: true }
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
    is_complete: bool,
    /// Whether the connection may have new events or packets to send.
    has_input: bool,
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
        if !std::mem::take(&mut self.has_input) {
            return;
        }
        buffer.clear();
        while let Some(transmit) = self.connection.poll_transmit(instant, 1, buffer) {
            let packet = &buffer[..transmit.size];
            output
                .push_packet(Route::from(&transmit), packet.len(), |burst| burst.put_slice(packet));
            buffer.clear();
        }
    }

    /// Queues a link packet as a QUIC datagram. A refusal counts as loss.
    pub fn queue_datagram(&mut self, number: u64, frames: &[u8]) {
        let datagram = Bytes::from([&number.to_le_bytes(), frames].concat());
        if let Err(error) = self.connection.datagrams().send(datagram, true) {
            tracing::debug!(%error, "cannot send a QUIC datagram");
        }
        self.has_input = true;
    }

    /// Queues a close frame, so that the peer need not wait for a timeout.
    pub fn close(&mut self, instant: Instant) {
        self.connection.close(instant, 0_u32.into(), Bytes::new());
        self.has_input = true;
    }
}
