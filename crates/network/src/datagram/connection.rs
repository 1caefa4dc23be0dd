//! An established link, and the QUIC connection that carries its packets.

use quinn_proto::{ConnectionError, ConnectionEvent, ConnectionHandle};
use wulan_types::KeyGeneration;

use super::output::PacketOutput;
use super::session::{PollContext, Router, Session};
use crate::context::Context;
use crate::link::{Arrival, Link, LinkConfig, LinkError, Packet, PacketWriter};
use crate::{LinkStatistics, MILLISECOND, Micros, SECOND};

/// quinn's timers run before the last packet of a burst, which then carries QUIC's ack, but at most
/// this often. None of them delays a message, and each poll of each link costs cache misses.
const MIN_QUIC_POLL_INTERVAL: Micros = 10 * MILLISECOND;
/// Without a burst they run this often.
const MAX_QUIC_POLL_INTERVAL: Micros = 30 * MILLISECOND;
/// A packet size is logged once it has lasted this long, because heavy loss lowers it briefly.
const LOG_DELAY: Micros = 5 * SECOND;

/// Why a connection must be closed.
#[derive(Debug, thiserror::Error)]
pub enum CloseReason {
    #[error("the peer violated the link protocol: {0}")]
    Violation(LinkError),
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Quic(#[from] ConnectionError),
}

pub struct Connection {
    peer_index: u16,
    key_generation: KeyGeneration,
    pub link_version: wulan_types::LinkVersion,
    session: Session,
    link: Link,
    polled_at: Option<Micros>,
    /// The path MTU that the link uses.
    packet_bytes: u16,
    resized_at: Micros,
    logged_packet_bytes: u16,
    violation: Option<LinkError>,
}

impl Connection {
    pub fn new(
        now: Micros,
        context: &Context,
        peer_index: u16,
        key_generation: KeyGeneration,
        session: Session,
    ) -> Self {
        let options = &context.config.options;
        let link_config = LinkConfig {
            queue_bytes: options.queue_bytes,
            max_rate: options.get_max_link_rate(),
            redundancy: options.redundancy,
            preventive_redundancy: options.preventive_redundancy,
        };
        let round_trip = session.connection.rtt().as_micros() as Micros;
        tracing::debug!(peer = peer_index, round_trip, "link connected");
        let link = Link::new(now, link_config, round_trip);
        Self {
            peer_index,
            key_generation,
            // QUIC completes no handshake without ALPN.
            link_version: session.get_link_version().unwrap_or_default(),
            session,
            link,
            polled_at: None,
            packet_bytes: 0,
            resized_at: now,
            logged_packet_bytes: options.packet_bytes,
            violation: None,
        }
    }

    pub fn get_handle(&self) -> ConnectionHandle {
        self.session.handle
    }

    pub fn get_link(&mut self) -> &mut Link {
        &mut self.link
    }

    pub fn get_silence_duration(&self, now: Micros) -> Micros {
        self.link.get_silence_duration(now)
    }

    pub fn get_statistics(&self, now: Micros) -> LinkStatistics {
        let Self { packet_bytes, link_version, .. } = *self;
        LinkStatistics { packet_bytes, link_version, ..self.link.get_statistics(now) }
    }

    pub fn handle_quic_event(&mut self, polling: &PollContext, event: ConnectionEvent) {
        self.session.handle_event(event);
        self.receive_datagrams(polling);
    }

    /// Passes the datagrams that QUIC has received to the link.
    pub fn receive_datagrams(&mut self, polling: &PollContext) {
        while let Some(datagram) = self.session.connection.datagrams().recv() {
            let Some((number, frames)) = self.link.split_packet(&datagram) else { continue };
            self.handle_frames(polling, number, frames);
        }
    }

    /// Runs the timers and sends what is due. Returns when to be called again at the latest, or
    /// why the connection must be closed.
    pub fn run_iteration(
        &mut self,
        polling: &mut PollContext,
        output: &mut PacketOutput,
    ) -> Result<Micros, CloseReason> {
        let now = polling.now;
        if let Some(violation) = self.violation.take() {
            return Err(CloseReason::Violation(violation));
        }
        let mut deadline = self.link.get_deadline(now, polling.egress);
        let mut poll_interval = MAX_QUIC_POLL_INTERVAL;
        if deadline <= now {
            self.update_packet_size(now);
            self.write_link_packets(polling, output);
            deadline = self.link.get_deadline(now, polling.egress);
            poll_interval = MIN_QUIC_POLL_INTERVAL;
        }
        if self.polled_at.is_none_or(|polled_at| now - polled_at >= poll_interval) {
            self.polled_at = Some(now);
            self.link.check_timeout(now)?;
            self.session.process_events(polling.instant, polling.router)?;
            self.session.write_packets(polling.instant, polling.quic_buffer, output);
            self.update_packet_size(now);
        }
        self.session.write_datagrams(polling.instant, polling.quic_buffer, output);
        Ok(deadline)
    }

    /// Tells the peer that the connection ends, so that it need not wait for a timeout.
    pub fn write_close_frame(&mut self, polling: &mut PollContext, output: &mut PacketOutput) {
        self.session.close(polling.instant);
        self.session.write_packets(polling.instant, polling.quic_buffer, output);
    }

    pub fn remove_from(self, router: &mut Router) {
        router.remove_session(&self.session);
    }

    fn update_packet_size(&mut self, now: Micros) {
        let packet_bytes = self.session.connection.current_mtu();
        if std::mem::replace(&mut self.packet_bytes, packet_bytes) != packet_bytes {
            tracing::debug!(peer = self.peer_index, packet_bytes, "packet size changed");
            self.resized_at = now;
            let datagram_bytes = self.session.connection.datagrams().max_size().unwrap_or(0);
            self.link.set_packet_capacity(datagram_bytes);
        } else if packet_bytes != self.logged_packet_bytes && now - self.resized_at >= LOG_DELAY {
            self.logged_packet_bytes = packet_bytes;
            tracing::info!(peer = self.peer_index, packet_bytes, "discovered the path MTU");
        }
    }

    fn handle_frames(&mut self, polling: &PollContext, number: u64, frames: &[u8]) {
        if self.violation.is_none() {
            let deliver = |message| {
                polling.context.receiver.handle_message(
                    self.peer_index,
                    self.key_generation,
                    message,
                )
            };
            let arrival = Arrival { now: polling.now, received_at: polling.received_at };
            self.violation = self.link.handle_packet(arrival, number, frames, deliver).err();
        }
    }

    /// Leaves the last datagrams queued in the session.
    fn write_link_packets(&mut self, polling: &mut PollContext, output: &mut PacketOutput) {
        let Self { session, link, .. } = self;
        let mut last_length = 0;
        let emit = |packet: Packet| {
            // quinn writes datagrams of one length as one segmented send. It would merge small
            // ones, so that one loss took a source and its parity.
            let length = packet.bytes.len();
            if std::mem::replace(&mut last_length, length) != length || !packet.is_large {
                session.write_datagrams(polling.instant, polling.quic_buffer, output);
            }
            if session.queue_datagram(packet.bytes) {
                session.write_datagrams(polling.instant, polling.quic_buffer, output);
            }
        };
        let (egress, buffer) = (&mut *polling.egress, &mut *polling.packet_buffer);
        link.write_packets(&mut PacketWriter { now: polling.now, egress, buffer, emit });
    }
}
