//! The port's thread. It distributes the core's replies, and serves the UDP socket, where a request
//! and its receipt need no TCP acks.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use wulan_network::client_datagram::{
    TerminalDatagram, bind_socket, create_reset, parse_session_id,
};
use wulan_replica::PortMonitor;
use wulan_types::{ClientMessage, MILLISECOND, Micros, RateLimiter, SECOND, compute_cost};

use super::datagram_socket::{GROUP_LENGTH, ReceiveBuffers, SendQueue};
use super::registry::SessionRegistry;
use super::reply_pacer::ReplyPacer;
use crate::clock::Clock;

/// The kernel grants at most `net.core.rmem_max` and `net.core.wmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 * 1024 * 1024;
/// What the kernel charges that buffer for a request.
const BUFFERED_DATAGRAM_BYTES: usize = 2_304;
/// A pause fills this fraction of the buffer, so a rate that rises by this factor loses nothing.
const BUFFER_SHARE_DIVISOR: usize = 6;
const MAX_RESET_BURST_COUNT: u64 = 512;
const MAX_RESETS_PER_S: u64 = 10_000;

pub(super) struct DatagramPort {
    socket: UdpSocket,
    pacer: ReplyPacer,
    reset_limiter: RateLimiter,
    /// How many datagrams may arrive during a pause.
    max_paused_count: u64,
    paused_until: Micros,
    /// When the socket was last empty, and the datagrams since then.
    drained_at: Micros,
    received_count: u64,
}

/// Runs for the lifetime of the process.
pub(super) fn run_port(sessions: Arc<SessionRegistry>, mut port: Option<DatagramPort>) {
    let (clock, mut buffers, mut unsent) = (Clock::new(), ReceiveBuffers::new(), SendQueue::new());
    loop {
        let replies = sessions.replies.take_groups().into_iter().flatten();
        replies.for_each(|reply| sessions.deliver_reply(reply));
        if let Some(port) = &mut port {
            port.receive_datagrams(&sessions, &mut buffers, clock.get_time());
            port.send_replies(&sessions, &mut unsent, clock.get_time());
        }
        sessions.replies.wait_for_reply(|wakeup, has_datagrams| {
            let (socket, timeout) = port.as_ref().map_or((None, None), |port| {
                port.plan_wait(clock.get_time(), &unsent, has_datagrams)
            });
            let mut descriptors = vec![PollFd::from_borrowed_fd(wakeup, PollFlags::IN)];
            descriptors.extend(socket.map(|socket| PollFd::new(socket, PollFlags::IN)));
            let timeout =
                timeout.and_then(|time| Timespec::try_from(Duration::from_micros(time)).ok());
            // An interrupted wait only causes another iteration.
            poll(&mut descriptors, timeout.as_ref()).ok();
            !descriptors[0].revents().is_empty()
        });
    }
}

impl DatagramPort {
    pub fn bind_address(address: SocketAddr, max_packets_per_s: u32) -> io::Result<Self> {
        let socket = bind_socket(address, SOCKET_BUFFER_BYTES)?;
        let buffer_bytes = rustix::net::sockopt::socket_recv_buffer_size(&socket)?;
        Ok(Self {
            socket,
            pacer: ReplyPacer::new(max_packets_per_s),
            reset_limiter: RateLimiter::new(MAX_RESET_BURST_COUNT * SECOND / MAX_RESETS_PER_S),
            max_paused_count: (buffer_bytes / BUFFERED_DATAGRAM_BYTES / BUFFER_SHARE_DIVISOR)
                as u64,
            paused_until: 0,
            drained_at: 0,
            received_count: 0,
        })
    }

    /// Returns the socket unless reading pauses, and the timeout.
    fn plan_wait(
        &self,
        now: Micros,
        unsent: &SendQueue,
        has_replies: bool,
    ) -> (Option<&UdpSocket>, Option<Micros>) {
        let pause = self.paused_until.checked_sub(now).filter(|&pause| pause > 0);
        let can_send = unsent.is_empty() && self.pacer.count_allowed_replies(now) >= GROUP_LENGTH;
        let reply_delay = if can_send { 0 } else { MILLISECOND };
        let has_replies = has_replies || !unsent.is_empty();
        let timeout = pause.into_iter().chain(has_replies.then_some(reply_delay)).min();
        (pause.is_none().then_some(&self.socket), timeout)
    }

    fn receive_datagrams(
        &mut self,
        sessions: &SessionRegistry,
        buffers: &mut ReceiveBuffers,
        now: Micros,
    ) {
        let Ok(datagrams) = buffers.receive_group(&self.socket) else { return };
        self.received_count += datagrams.len() as u64;
        for &(datagram, source) in &datagrams {
            self.handle_datagram(sessions, now, datagram, source);
        }
        match datagrams.len() {
            GROUP_LENGTH => self.paused_until = 0,
            _ => self.start_pause(now, sessions.get_max_pause().as_micros() as Micros),
        }
    }

    fn start_pause(&mut self, now: Micros, max_pause: Micros) {
        let elapsed = now - self.drained_at;
        if let Some(gap) = elapsed.checked_div(std::mem::take(&mut self.received_count)) {
            self.paused_until = now + max_pause.min(gap.saturating_mul(self.max_paused_count));
            self.drained_at = now;
        }
    }

    fn handle_datagram(
        &mut self,
        sessions: &SessionRegistry,
        now: Micros,
        datagram: &[u8],
        source: SocketAddr,
    ) -> Option<()> {
        let session_id = parse_session_id(datagram).filter(|_| !sessions.is_isolated())?;
        let Some(session) = sessions.find_datagram_session(session_id) else {
            let cost = compute_cost(1, MAX_RESETS_PER_S);
            let reset =
                create_reset(datagram).filter(|_| self.reset_limiter.admit_cost(now, cost))?;
            return self.socket.send_to(reset, source).ok().map(drop);
        };
        let path = session.datagram_path.get()?;
        match path.open_datagram(datagram, source)? {
            TerminalDatagram::Handshake(response) => drop(self.socket.send_to(&response, source)),
            TerminalDatagram::Poll(poll) => path.queue_poll_answer(poll),
            TerminalDatagram::Request(request, _)
                if !session.can_read() || session.has_exceeded_invalid_signatures() =>
            {
                path.remove_request(&request.digest)
            }
            TerminalDatagram::Request(request, hedge_age) => {
                self.pacer.record_request(now);
                let message = ClientMessage::Request(request);
                sessions.receive_message(
                    &session,
                    message,
                    hedge_age,
                    PortMonitor::PACKETS_PER_DATAGRAM,
                )
            }
        }
        Some(())
    }

    /// Sends a group of queued replies in order. One that fits no datagram moves to its stream.
    fn send_replies(&mut self, sessions: &SessionRegistry, unsent: &mut SendQueue, now: Micros) {
        unsent.flush_datagrams(&self.socket);
        if !unsent.is_empty() {
            return;
        }
        let max_count = self.pacer.count_allowed_replies(now).min(GROUP_LENGTH);
        let replies = sessions.replies.take_datagrams(max_count);
        self.pacer.charge_replies(now, replies.len());
        for reply in replies {
            let session_id = reply.session_id;
            match reply.seal_reply() {
                Ok((datagrams, address)) => datagrams
                    .into_iter()
                    .for_each(|datagram| unsent.push_datagram(datagram, address)),
                Err(delivery) => {
                    if let Some((delivery, session)) =
                        delivery.zip(sessions.find_datagram_session(&session_id))
                    {
                        session.push_stream_delivery(*delivery);
                    }
                }
            }
        }
        unsent.flush_datagrams(&self.socket);
    }
}
