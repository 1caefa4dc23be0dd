//! The event loop of one network thread.

use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use quinn_proto::{DatagramEvent, Incoming, Transmit};
use quinn_udp::RecvMeta;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::admission::Origin;
use super::coalescing::CoalescingPolicy;
use super::mailbox::{Inbox, Mailbox};
use super::output::{DelayLine, PacketOutput};
use super::peer::{PollContext, RemotePeer};
use super::session::Router;
use super::socket::{ReceiveBatch, Route, Socket};
use super::{endpoint, get_thread_index, packet_protection};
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
#[derive(PartialEq)]
enum Activity {
    Idle,
    Drained,
    Backlogged,
}

pub struct Worker {
    context: Arc<Context>,
    mailbox: Arc<Mailbox>,
    socket: Socket,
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
        socket: Socket,
        mailbox: Arc<Mailbox>,
    ) -> Result<Self, NetworkError> {
        let mut slots = Vec::new();
        for (index, identity) in context.config.list_remote_peers() {
            if get_thread_index(index, context.config.options.thread_count) == thread_index {
                let peer = RemotePeer::new(&context, index, identity)?;
                slots.push(PeerSlot { index, peer, line: DelayLine::new(index) });
            }
        }
        Ok(Self {
            router: Router::new(endpoint::create_endpoint(&context.config, thread_index)?),
            coalescing: CoalescingPolicy::new(
                &context.config.options,
                context.config.peers.len() - 1,
            ),
            context,
            mailbox,
            socket,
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
            let deadline = self.visit_peers(now, RemotePeer::run_iteration);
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
        let mut descriptors = [
            PollFd::new(self.mailbox.get_signal(), PollFlags::IN),
            PollFd::new(&self.socket, PollFlags::IN),
        ];
        let timeout = Timespec { tv_sec: 0, tv_nsec: (duration * 1_000) as _ };
        // An interrupted wait only starts the next iteration early.
        let result = poll(&mut descriptors[..if is_polling { 1 } else { 2 }], Some(&timeout));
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
        let (mut polling, peers, socket, burst_buffer) = self.begin_iteration(now);
        let bottleneck = &polling.context.bottleneck;
        let mut deadline = Micros::MAX;
        for PeerSlot { peer, line, .. } in &mut peers.0 {
            line.release_packets(now, socket);
            let mut output = PacketOutput::new(now, socket, bottleneck, line, burst_buffer);
            deadline = deadline.min(visit(peer, &mut polling, &mut output));
            drop(output);
            deadline = deadline.min(line.get_deadline());
        }
        deadline
    }

    fn begin_iteration(
        &mut self,
        now: Micros,
    ) -> (PollContext<'_>, &mut PeerTable, &Socket, &mut Vec<u8>) {
        let polling = PollContext {
            now,
            instant: self.context.started_at + Duration::from_micros(now),
            send_interval: self.coalescing.get_send_interval(),
            context: &self.context,
            router: &mut self.router,
            frame_buffer: &mut self.frame_buffer,
            quic_buffer: &mut self.quic_buffer,
        };
        (polling, &mut self.peers, &self.socket, &mut self.burst_buffer)
    }

    fn receive_packets(&mut self, batch: &mut ReceiveBatch) -> Activity {
        for call_index in 0..MAX_RECEIVE_CALLS {
            self.socket.receive_packets(batch);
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
        let (mut polling, peers, socket, _) = self.begin_iteration(self.context.get_time());
        for (metadata, packet) in batch.list_packets() {
            if let Some(sender) = packet_protection::parse_sender(packet) {
                if let Some(peer) = peers.find_peer(sender) {
                    peer.handle_protected_packet(polling.now, polling.context, packet);
                }
            } else if let Some(reply) = handle_quic_packet(&mut polling, peers, metadata, packet) {
                socket.send_packets(
                    Route::from(&reply),
                    &polling.quic_buffer[..reply.size],
                    reply.size,
                );
            }
        }
    }
}

/// Passes `packet` to quinn. A stateless reply is left in `iteration.quic_buffer`.
fn handle_quic_packet(
    polling: &mut PollContext,
    peers: &mut PeerTable,
    metadata: &RecvMeta,
    packet: &[u8],
) -> Option<Transmit> {
    polling.quic_buffer.clear();
    let (instant, packet) = (polling.instant, BytesMut::from(packet));
    match polling.router.endpoint.handle(
        instant,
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
        DatagramEvent::NewConnection(incoming) => accept_handshake(polling, peers, incoming),
        DatagramEvent::Response(reply) => Some(reply),
    }
}

fn accept_handshake(
    polling: &mut PollContext,
    peers: &mut PeerTable,
    incoming: Incoming,
) -> Option<Transmit> {
    let endpoint = &mut polling.router.endpoint;
    let claimed_index = endpoint::parse_claimed_index(incoming.orig_dst_cid())
        .filter(|index| *index < polling.context.config.own_index)
        .filter(|index| !polling.context.receiver.is_suspended(*index));
    let Some((index, peer)) = claimed_index.and_then(|i| Some((i, peers.find_peer(i)?))) else {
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
            peer.add_handshake(session, polling.router);
            None
        }
        Err(error) => {
            tracing::debug!(peer = index, cause = %error.cause, "refused a handshake");
            error.response
        }
    }
}
