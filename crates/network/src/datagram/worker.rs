//! The event loop of one network thread.

use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use bytes::BytesMut;
use quinn_proto::{DatagramEvent, Incoming, Transmit};
use quinn_udp::RecvMeta;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use smallvec::SmallVec;

use super::admission::Origin;
use super::burst::{Burst, Route};
use super::endpoint;
use super::mailbox::{Inbox, Mailbox};
use super::output::{DelayLine, PacketOutput};
use super::peer::RemotePeer;
use super::session::{PollContext, Router};
use super::socket::{ReceiveBatch, Sockets};
use super::wake_schedule::WakeSchedule;
use crate::context::Context;
use crate::egress::{Egress, UPDATE_INTERVAL};
use crate::{LinkConditions, Micros, NetworkError, Priority, SECOND};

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

pub struct Worker {
    context: Arc<Context>,
    mailbox: Arc<Mailbox>,
    sockets: Sockets,
    router: Router,
    peers: PeerTable,
    thread_index: usize,
    key_changes: tokio::sync::watch::Receiver<crate::peer_keys::KeyTable>,
    egress: Egress,
    schedule: WakeSchedule,
    conditions: LinkConditions,
    log_due_at: Micros,
    packet_buffer: BytesMut,
    receive_buffer: BytesMut,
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
        let mut key_changes = context.keys.subscribe_to_changes();
        key_changes.mark_changed();
        let config = &context.config;
        let endpoint =
            endpoint::create_endpoint(&context, thread_index, sockets.supports_mtu_discovery())?;
        let buffer_bytes = sockets.get_buffer_bytes();
        Ok(Self {
            router: Router::new(endpoint, config.options.packet_bytes),
            egress: Egress::new(&config.options, context.interface_counter.clone()),
            schedule: WakeSchedule::new(buffer_bytes),
            context,
            mailbox,
            sockets,
            peers: PeerTable(Vec::new()),
            thread_index,
            key_changes,
            conditions: LinkConditions::default(),
            log_due_at: 0,
            packet_buffer: BytesMut::new(),
            receive_buffer: BytesMut::new(),
            quic_buffer: Vec::new(),
            burst_buffer: Vec::new(),
        })
    }

    pub fn run(mut self) {
        // By default Linux delays each timer by 50 microseconds.
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1_000));
        let mut batch = ReceiveBatch::new();
        let mut update_due_at = 0;
        loop {
            if self.key_changes.has_changed().unwrap_or(false) {
                self.key_changes.mark_unchanged();
                self.update_peers();
            }
            let mut inbox = self.mailbox.take_inbox();
            if let Some(request) = inbox.request.take() {
                let next_at = self.context.convert_instant(request.next_tick_at);
                self.egress.set_tick_interval(request.tick_interval);
                self.schedule.set_tick(request.tick_interval, next_at, Some(request));
            }
            let has_more_packets = self.receive_packets(&mut batch);
            let now = self.context.get_time();
            self.apply_inbox(now, &inbox);
            self.sockets.flush_backlog();
            self.egress.is_blocked = self.sockets.has_backlog();
            let deadline = self.visit_peers(now, RemotePeer::run_iteration);
            let deadline = if self.sockets.has_backlog() { now } else { deadline };
            if inbox.is_shutdown_requested {
                break;
            }
            // This interval is also the resolution of the dialing and handshake timers.
            if now >= update_due_at {
                update_due_at = (now + 1).next_multiple_of(UPDATE_INTERVAL);
                self.update_rates(now);
            }
            if !has_more_packets {
                self.wait_for_work(deadline.min(update_due_at));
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

    /// Closes the links to retired keys, and makes the table match the context's peers.
    fn update_peers(&mut self) {
        self.visit_peers(self.context.get_time(), RemotePeer::update_key);
        let (context, slots) = (&self.context, &mut self.peers.0);
        slots.retain(|slot| slot.peer.has_key());
        for index in context.keys.list_indexes() {
            if get_thread_index(index, context.config.options.get_thread_count())
                == self.thread_index
                && let Err(position) = slots.binary_search_by_key(&index, |slot| slot.index)
                && let Some(peer) = RemotePeer::new(context, index)
            {
                let mut line = DelayLine::new(index);
                line.set_conditions(&self.conditions);
                slots.insert(position, PeerSlot { index, peer, line });
            }
        }
        self.egress
            .set_fault_count(context.untrusted_count.load(std::sync::atomic::Ordering::Relaxed));
    }

    fn update_rates(&mut self, now: Micros) {
        let slots = &mut self.peers.0;
        self.egress.update_rates(now, slots.iter_mut().filter_map(|slot| slot.peer.get_link()));
        self.schedule.is_pacing = self.egress.has_short_bursts();
        self.sockets.restore_offload(self.context.started_at + Duration::from_micros(now));
        let mut egress = self.egress.get_statistics();
        egress.sockets = self.sockets.get_statistics();
        egress.packet_counts.total = slots.iter().map(|slot| slot.line.get_packet_count()).sum();
        let links = slots.iter().map(|slot| (slot.index, slot.peer.get_statistics(now)));
        if now >= self.log_due_at {
            self.log_due_at = (now + 1).next_multiple_of(SECOND);
            let retransmission_count: u64 =
                links.clone().map(|link| link.1.retransmission_count).sum();
            let max_queue_delay_us = links.clone().map(|link| link.1.queue_delay_us).max();
            let max_rate = self.context.config.options.get_max_link_rate() as u64;
            let limited_count =
                links.clone().filter(|link| (1..max_rate).contains(&link.1.rate_limit)).count();
            tracing::debug!(?egress, max_queue_delay_us, limited_count, retransmission_count);
        }
        self.mailbox.publish_statistics(egress, links);
    }

    /// Sleeps until `deadline`, the next tick or the next input.
    fn wait_for_work(&mut self, deadline: Micros) {
        let now = self.context.get_time();
        let (wake_at, watches_sockets) = self.schedule.plan_wait(now, deadline);
        let duration = wake_at.saturating_sub(now);
        if duration == 0 {
            return self.schedule.record_wake_up(now);
        }
        let sockets = self.sockets.list_descriptors().filter(|_| watches_sockets);
        let mut descriptors: SmallVec<[PollFd; 3]> =
            std::iter::once(self.mailbox.get_signal().as_fd())
                .chain(sockets)
                .map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
                .collect();
        let timeout = Timespec { tv_sec: 0, tv_nsec: (duration * 1_000) as _ };
        // An interrupted wait only starts the next iteration early.
        let _ = poll(&mut descriptors, Some(&timeout));
        let resumed_at = self.context.get_time();
        self.schedule.record_wake_up(resumed_at);
        self.egress.record_idle_time(resumed_at - now);
        if !descriptors[0].revents().is_empty() {
            self.mailbox.clear_signal();
        }
        if descriptors.iter().any(|descriptor| descriptor.revents().contains(PollFlags::ERR)) {
            self.sockets.drain_errors();
        }
    }

    fn apply_inbox(&mut self, now: Micros, inbox: &Inbox) {
        if let Some(conditions) = &inbox.conditions {
            self.conditions.clone_from(conditions);
            self.peers.0.iter_mut().for_each(|slot| slot.line.set_conditions(conditions));
        }
        for outgoing in inbox.messages.iter().flat_map(|messages| messages.iter()) {
            for recipient in &outgoing.recipients {
                if let Some(peer) = self.peers.find_peer(*recipient) {
                    peer.push_message(now, outgoing);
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
        let indexes = self.egress.begin_round(now, self.peers.0.len());
        let (mut polling, peers, sockets, burst_buffer) = self.begin_iteration(now);
        let bottleneck = &polling.context.bottleneck;
        let mut deadline = Micros::MAX;
        for index in indexes {
            let PeerSlot { peer, line, .. } = &mut peers.0[index];
            polling.egress.select_link(index);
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
            received_at: now,
            egress: &mut self.egress,
            context: &self.context,
            router: &mut self.router,
            packet_buffer: &mut self.packet_buffer,
            receive_buffer: &mut self.receive_buffer,
            quic_buffer: &mut self.quic_buffer,
        };
        (polling, &mut self.peers, &mut self.sockets, &mut self.burst_buffer)
    }

    /// Returns whether more packets may be waiting.
    fn receive_packets(&mut self, batch: &mut ReceiveBatch) -> bool {
        let (started_at, mut has_packets, mut is_drained) = (self.context.get_time(), false, true);
        for socket_index in 0..self.sockets.list_descriptors().count() {
            is_drained &= (0..MAX_RECEIVE_CALLS).any(|_| {
                self.sockets.receive_packets(socket_index, batch);
                if !self.conditions.isolated && !batch.is_empty() {
                    has_packets = true;
                    self.handle_packets(batch);
                }
                !batch.is_full()
            });
        }
        // Under a flood, the tick begins at its timeout.
        if is_drained {
            self.schedule.record_receive(started_at, has_packets);
        }
        !is_drained
    }

    fn handle_packets(&mut self, batch: &mut ReceiveBatch) {
        let (mut polling, peers, sockets, _) = self.begin_iteration(self.context.get_time());
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        for (metadata, buffer) in batch.list_buffers() {
            // The wait for the tick is no property of the path, but a backlog beyond it is.
            let wait =
                metadata.timestamp.map_or(0, |time| unix_time.saturating_sub(time).as_micros());
            polling.received_at = polling
                .now
                .saturating_sub((wait as Micros).min(polling.egress.get_tick_interval()));
            for packet in buffer.chunks_mut(metadata.stride.max(1)) {
                if let Some(reply) =
                    handle_quic_packet(&mut polling, peers, sockets, metadata, packet)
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
    packet: &[u8],
) -> Option<Transmit> {
    // quinn must own the packet. It releases it at once, so the next one reuses the memory.
    polling.receive_buffer.extend_from_slice(packet);
    polling.quic_buffer.clear();
    match polling.router.endpoint.handle(
        polling.instant,
        metadata.addr,
        metadata.dst_ip,
        None,
        polling.receive_buffer.split(),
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

/// Returns the thread that serves `peer_index`. The kernel's steering program does the same.
pub(super) fn get_thread_index(peer_index: u16, thread_count: usize) -> usize {
    usize::from(peer_index.to_le_bytes()[0]) % thread_count
}
