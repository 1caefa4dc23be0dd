//! The event loop of one network thread.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use quinn_proto::{DatagramEvent, Incoming, Transmit};
use quinn_udp::RecvMeta;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use smallvec::SmallVec;

use super::admission::Origin;
use super::burst::{Burst, Route};
use super::coalescing::CoalescingPolicy;
use super::mailbox::{Inbox, Mailbox};
use super::output::{DelayLine, PacketOutput};
use super::peer::RemotePeer;
use super::session::{PollContext, Router};
use super::socket::{ReceiveBatch, Sockets};
use super::{endpoint, exported_keys, get_thread_index};
use crate::network::Context;
use crate::{MILLISECOND, Micros, NetworkError, Priority};

/// The longest sleep. It is the resolution of the dialing and handshake timers.
const MAX_SLEEP: Micros = 20 * MILLISECOND;
const STATISTICS_INTERVAL: Micros = 2 * MILLISECOND;
/// Receive calls in one iteration, so that a flood of packets cannot keep the thread from sending.
const MAX_RECEIVE_CALLS: usize = 4;

struct PeerSlot {
    index: u16,
    peer: RemotePeer,
    line: DelayLine,
}

/// The peers of one thread, sorted by index.
struct PeerTable(Vec<PeerSlot>);

impl PeerTable {
    fn find_peer(&mut self, index: u16) -> Option<&mut RemotePeer> {
        let position = self.0.binary_search_by_key(&index, |slot| slot.index).ok()?;
        Some(&mut self.0[position].peer)
    }
}

/// Whether packets arrived in an iteration, and whether more are waiting.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    Idle,
    Drained,
    Backlogged,
}

pub struct Worker {
    context: Arc<Context>,
    mailbox: Arc<Mailbox>,
    sockets: Sockets,
    router: Router,
    peers: PeerTable,
    coalescing: CoalescingPolicy,
    is_isolated: bool,
    frame_buffer: Vec<u8>,
    quic_buffer: Vec<u8>,
    burst_buffer: Vec<u8>,
}

impl Worker {
    pub fn new(
        context: Arc<Context>,
        thread_index: usize,
        sockets: Sockets,
        mailbox: Arc<Mailbox>,
    ) -> Result<Self, NetworkError> {
        let mut slots = Vec::new();
        for (index, identity) in context.config.list_remote_peers() {
            if get_thread_index(index, context.config.options.thread_count) == thread_index {
                let peer = RemotePeer::new(&context, index, identity)?;
                slots.push(PeerSlot { index, peer, line: DelayLine::new(index) });
            }
        }
        let config = &context.config;
        let endpoint =
            endpoint::create_endpoint(config, thread_index, sockets.supports_mtu_discovery())?;
        let buffer_bytes = sockets.get_buffer_bytes();
        Ok(Self {
            router: Router::new(endpoint, config.options.packet_bytes),
            coalescing: CoalescingPolicy::new(
                &config.options,
                config.peers.len() - 1,
                buffer_bytes,
            ),
            context,
            mailbox,
            sockets,
            peers: PeerTable(slots),
            is_isolated: false,
            frame_buffer: Vec::new(),
            quic_buffer: Vec::new(),
            burst_buffer: Vec::new(),
        })
    }

    pub fn run(mut self) {
        let mut batch = ReceiveBatch::new();
        let mut statistics_due_at = 0;
        loop {
            let activity = self.receive_packets(&mut batch);
            let inbox = self.mailbox.take_inbox();
            self.apply_inbox(&inbox);
            let now = self.context.get_time();
            self.sockets.flush_backlog();
            let deadline = self.visit_peers(now, RemotePeer::run_iteration);
            let deadline = if self.sockets.has_backlog() { now } else { deadline };
            if inbox.is_shutdown_requested {
                break;
            }
            if now >= statistics_due_at {
                statistics_due_at = now + STATISTICS_INTERVAL;
                let slots = self.peers.0.iter();
                self.mailbox.publish_statistics(slots.map(|s| (s.index, s.peer.get_statistics())));
            }
            if activity != Activity::Backlogged {
                self.wait_for_work(now, deadline, activity);
            }
        }
        self.visit_peers(self.context.get_time(), |peer, polling, output| {
            peer.close_connection(polling, output);
            Micros::MAX
        });
        let mailbox = Arc::clone(&self.mailbox);
        drop(self);
        mailbox.mark_stopped();
    }

    /// Sleeps until `deadline` or the next input. After an iteration that received packets it sleeps
    /// for the poll interval without watching the socket, so one wake-up serves many packets.
    fn wait_for_work(&mut self, iteration_start: Micros, deadline: Micros, activity: Activity) {
        let next_poll = iteration_start + self.coalescing.get_poll_interval();
        let is_polling = activity == Activity::Drained;
        let wake_at = if is_polling { next_poll } else { deadline.max(next_poll) };
        let now = self.context.get_time();
        let duration = wake_at.saturating_sub(now).min(MAX_SLEEP);
        if duration == 0 {
            return;
        }
        let sockets = self.sockets.list_descriptors().filter(|_| !is_polling);
        let mut descriptors: SmallVec<[PollFd; 3]> =
            std::iter::once(self.mailbox.get_signal().as_fd())
                .chain(sockets)
                .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
                .collect();
        let timeout = Timespec { tv_sec: 0, tv_nsec: (duration * 1_000) as _ };
        // An interrupted wait only starts the next iteration early.
        let result = poll(&mut descriptors, Some(&timeout));
        if let Some(lag) = self.context.get_time().checked_sub(now + duration)
            && result.is_ok()
        {
            self.coalescing.record_lag(lag);
        }
        if !descriptors[0].revents().is_empty() {
            self.mailbox.clear_signal();
        }
    }

    fn apply_inbox(&mut self, inbox: &Inbox) {
        if let Some(conditions) = &inbox.conditions {
            self.is_isolated = conditions.isolated;
            self.peers.0.iter_mut().for_each(|slot| slot.line.set_conditions(conditions));
        }
        for envelope in inbox.envelopes.iter().flat_map(|envelopes| envelopes.iter()) {
            for recipient in &envelope.recipients {
                if let Some(link) = self.peers.find_peer(*recipient).and_then(RemotePeer::get_link)
                {
                    link.push_message(envelope.priority, &envelope.payload);
                }
            }
        }
        if inbox.has_overflowed {
            for link in self.peers.0.iter_mut().filter_map(|slot| slot.peer.get_link()) {
                link.record_overflow(Priority::Control);
            }
        }
    }

    /// Lets each peer send, releases its delayed packets, and returns the earliest deadline.
    fn visit_peers(
        &mut self,
        now: Micros,
        visit: impl Fn(&mut RemotePeer, &mut PollContext, &mut PacketOutput) -> Micros,
    ) -> Micros {
        let (mut polling, peers, sockets, burst_buffer) = self.begin_iteration(now);
        let bottleneck = &polling.context.bottleneck;
        let mut deadline = Micros::MAX;
        for PeerSlot { peer, line, .. } in &mut peers.0 {
            line.release_packets(now, sockets);
            let mut output = PacketOutput::new(now, sockets, bottleneck, line, burst_buffer);
            deadline = deadline.min(visit(peer, &mut polling, &mut output));
            drop(output);
            deadline = deadline.min(line.get_deadline());
        }
        deadline
    }

    fn begin_iteration(
        &mut self,
        now: Micros,
    ) -> (PollContext<'_>, &mut PeerTable, &mut Sockets, &mut Vec<u8>) {
        let polling = PollContext {
            now,
            instant: self.context.started_at + Duration::from_micros(now),
            send_interval: self.coalescing.get_send_interval(),
            context: &self.context,
            router: &mut self.router,
            frame_buffer: &mut self.frame_buffer,
            quic_buffer: &mut self.quic_buffer,
        };
        (polling, &mut self.peers, &mut self.sockets, &mut self.burst_buffer)
    }

    fn receive_packets(&mut self, batch: &mut ReceiveBatch) -> Activity {
        let socket_indexes = 0..self.sockets.list_descriptors().count();
        socket_indexes.map(|index| self.drain_socket(index, batch)).max().unwrap_or(Activity::Idle)
    }

    fn drain_socket(&mut self, socket_index: usize, batch: &mut ReceiveBatch) -> Activity {
        for call_index in 0..MAX_RECEIVE_CALLS {
            self.sockets.receive_packets(socket_index, batch);
            if batch.is_empty() && call_index == 0 {
                return Activity::Idle;
            }
            if !self.is_isolated {
                self.handle_packets(batch);
            }
            if !batch.is_full() {
                return Activity::Drained;
            }
        }
        Activity::Backlogged
    }

    fn handle_packets(&mut self, batch: &mut ReceiveBatch) {
        let (mut polling, peers, sockets, _) = self.begin_iteration(self.context.get_time());
        for (metadata, buffer) in batch.list_buffers() {
            let is_protected = |packet| exported_keys::parse_sender(packet).is_some();
            let stride = metadata.stride.max(1);
            // quinn must own its packets. One copy of the buffer spares two allocations for each.
            let has_quic_packet = !buffer.chunks(stride).all(is_protected);
            let mut copy = if has_quic_packet { BytesMut::from(&*buffer) } else { BytesMut::new() };
            for packet in buffer.chunks_mut(stride) {
                let owned = has_quic_packet.then(|| copy.split_to(packet.len()));
                if let Some(sender) = exported_keys::parse_sender(packet) {
                    if let Some(peer) = peers.find_peer(sender) {
                        peer.handle_protected_packet(&polling, packet);
                    }
                } else if let Some(owned) = owned
                    && let Some(reply) =
                        handle_quic_packet(&mut polling, peers, sockets, metadata, owned)
                {
                    let (route, packets) =
                        (Route::from(&reply), &polling.quic_buffer[..reply.size]);
                    sockets.send_burst(Burst { route, packets, segment_bytes: reply.size });
                }
            }
        }
    }
}

/// Passes `packet` to quinn. A stateless reply is left in `iteration.quic_buffer`.
fn handle_quic_packet(
    polling: &mut PollContext,
    peers: &mut PeerTable,
    sockets: &Sockets,
    metadata: &RecvMeta,
    packet: BytesMut,
) -> Option<Transmit> {
    polling.quic_buffer.clear();
    match polling.router.endpoint.handle(
        polling.instant,
        metadata.addr,
        metadata.dst_ip,
        None,
        packet,
        polling.quic_buffer,
    )? {
        DatagramEvent::ConnectionEvent(handle, event) => {
            let peer = peers.find_peer(polling.router.get_peer_index(handle)?)?;
            peer.handle_quic_event(polling, handle, event);
            None
        }
        DatagramEvent::NewConnection(incoming) => {
            accept_handshake(polling, peers, sockets, incoming)
        }
        DatagramEvent::Response(reply) => Some(reply),
    }
}

fn accept_handshake(
    polling: &mut PollContext,
    peers: &mut PeerTable,
    sockets: &Sockets,
    incoming: Incoming,
) -> Option<Transmit> {
    let claimed_peer = endpoint::parse_claimed_index(incoming.orig_dst_cid())
        .filter(|_| sockets.is_served_by_listener(incoming.remote_address()))
        .and_then(|index| Some((index, peers.find_peer(index)?)))
        .and_then(|(index, peer)| peer.admit_handshake(polling).then_some((index, peer)));
    let endpoint = &mut polling.router.endpoint;
    let Some((index, peer)) = claimed_peer else {
        endpoint.ignore(incoming);
        return None;
    };
    let origin = match incoming.remote_address_validated() {
        false => Origin::Unvalidated,
        true if peer.has_host(incoming.remote_address()) => Origin::Peer(index),
        true => Origin::Foreign,
    };
    let needs_validation = origin == Origin::Unvalidated && peer.has_many_handshakes();
    if needs_validation || !polling.router.limiter.admit_handshake(polling.now, origin) {
        // A retry is cheap and stateless. It fails for a dialer that has already had one.
        let result = endpoint.retry(incoming, polling.quic_buffer);
        return result.map_err(|error| endpoint.ignore(error.into_incoming())).ok();
    }
    match endpoint.accept(incoming, polling.instant, polling.quic_buffer, None) {
        Ok(connection) => {
            let session = polling.router.add_session(polling.now, index, connection);
            peer.accept_handshake(session, polling.router);
            None
        }
        Err(error) => {
            peer.report_failure(&error.cause);
            error.response
        }
    }
}
