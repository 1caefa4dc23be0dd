//! UDP sockets with segmentation offload. Each thread has a listener, and all share one port.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::io::Errno;
use socket2::{Domain, Type};

use super::burst::{Burst, BurstQueue};
use crate::address::canonicalize_address;
use crate::{Micros, NetworkOptions, SocketStatistics};

const RECEIVE_BUFFER_BYTES: usize = 1 << 16;
const RECEIVE_BATCH_SIZE: usize = 16;
/// Linux reports twice the size that was set, to cover its bookkeeping.
const REPORTED_SIZE_FACTOR: usize = if cfg!(target_os = "linux") { 2 } else { 1 };
/// The backlog holds at least the packets of one iteration.
const MIN_BACKLOG_BYTES: usize = 1 << 20;
/// A burst that the interface's queue refuses for this long is lost. That queue may be shorter than
/// the burst, or serve only one slow peer.
const MAX_BLOCKED_DURATION: Duration = Duration::from_millis(5);
/// Bounds the work that forged ICMP messages can cause in one call.
const MAX_DRAINED_ERRORS: usize = 64;
const MAX_SEND_ATTEMPTS: usize = 3;
/// The interval of the attempts to restore segmentation offload, and of the warnings about errors.
const RECOVERY_INTERVAL: Duration = Duration::from_secs(60);

/// Buffers for one `recvmmsg` call. Each may hold several packets of one sender.
pub struct ReceiveBatch {
    storage: Vec<u8>,
    metadata: [RecvMeta; RECEIVE_BATCH_SIZE],
    count: usize,
}

impl ReceiveBatch {
    pub fn new() -> Self {
        let storage = vec![0; RECEIVE_BATCH_SIZE * RECEIVE_BUFFER_BYTES];
        Self { storage, metadata: [RecvMeta::default(); RECEIVE_BATCH_SIZE], count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    /// Returns whether the socket may hold more packets.
    pub fn is_full(&self) -> bool {
        self.count >= RECEIVE_BATCH_SIZE.min(quinn_udp::BATCH_SIZE)
    }

    /// Returns the filled buffers. In each, all packets but the last have the length `stride`.
    pub fn list_buffers(&mut self) -> impl Iterator<Item = (&RecvMeta, &mut [u8])> {
        let buffers = self.storage.chunks_mut(RECEIVE_BUFFER_BYTES);
        let filled = self.metadata[..self.count].iter().zip(buffers);
        filled.map(|(metadata, buffer)| (metadata, &mut buffer[..metadata.len]))
    }
}

struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    /// When segmentation offload was last probed.
    probed_at: Instant,
}

impl Socket {
    fn bind_address(address: SocketAddr, buffer_bytes: usize, is_shared: bool) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_reuse_port(is_shared)?;
        socket.set_recv_buffer_size(buffer_bytes)?;
        socket.set_send_buffer_size(buffer_bytes)?;
        #[cfg(target_os = "linux")]
        linux::force_buffer_sizes(&socket, buffer_bytes);
        socket.bind(&address.into())?;
        let state = UdpSocketState::new((&socket).into())?;
        // Without this, Linux reports success for a packet that the interface's queue has dropped.
        if let Err(error) = state.enable_transport_errors((&socket).into()) {
            tracing::warn!(%error, "cannot enable the reports of dropped packets");
        }
        Ok(Self { socket: socket.into(), state, probed_at: Instant::now() })
    }

    /// quinn-udp turns segmentation offload off for good after one failure, such as during a change
    /// of the route.
    fn restore_offload(&mut self, now: Instant) {
        if self.state.max_gso_segments() == 1
            && now >= self.probed_at + RECOVERY_INTERVAL
            && let Ok(state) = UdpSocketState::new((&self.socket).into())
        {
            (self.state, self.probed_at) = (state, now);
        }
    }

    /// Discards the ICMP reports about earlier packets, and returns whether there were any.
    fn drain_errors(&self) -> bool {
        let receive_error = || self.state.recv_transport_error((&self.socket).into()).ok()?;
        std::iter::from_fn(receive_error).take(MAX_DRAINED_ERRORS).count() > 0
    }

    fn send_burst(&self, burst: Burst) -> io::Result<()> {
        let mut result = self.transmit_burst(burst);
        // An ICMP report fails the next call, even one for another peer.
        for _ in 1..MAX_SEND_ATTEMPTS {
            if result.as_ref().is_err_and(|error| !is_full(error)) && self.drain_errors() {
                result = self.transmit_burst(burst);
            }
        }
        // The bursts from before a failure of the offload still have several segments.
        if result.as_ref().is_err_and(|error| !is_full(error))
            && self.state.max_gso_segments() == 1
            && burst.packets.len() > burst.segment_bytes
        {
            let mut packets = burst.packets.chunks(burst.segment_bytes);
            return packets.try_for_each(|packets| self.transmit_burst(Burst { packets, ..burst }));
        }
        result
    }

    fn transmit_burst(&self, Burst { route, packets, segment_bytes }: Burst) -> io::Result<()> {
        let transmit = Transmit {
            destination: route.destination,
            ecn: None,
            contents: packets,
            segment_size: Some(segment_bytes),
            src_ip: route.source,
        };
        self.state.try_send((&self.socket).into(), &transmit)
    }

    /// Returns the smaller of the two buffer sizes that the kernel granted.
    fn get_buffer_bytes(&self) -> io::Result<usize> {
        let socket = socket2::SockRef::from(&self.socket);
        Ok(socket.recv_buffer_size()?.min(socket.send_buffer_size()?) / REPORTED_SIZE_FACTOR)
    }
}

/// Returns whether `error` means that the send buffer or the interface's queue is full.
fn is_full(error: &io::Error) -> bool {
    matches!(Errno::from_io_error(error), Some(Errno::WOULDBLOCK | Errno::NOBUFS))
}

/// A listener, and a socket that dials the address family that the listener cannot reach.
struct SocketPair {
    listen_address: SocketAddr,
    listener: Socket,
    /// Bound on first use, to an ephemeral port.
    dialer: Option<Socket>,
    buffer_bytes: usize,
    /// Since when the interface's queue has refused the first burst of the backlog.
    blocked_at: Option<Instant>,
    warned_at: Option<Instant>,
    statistics: SocketStatistics,
}

impl SocketPair {
    fn is_served_by_listener(&self, remote: SocketAddr) -> bool {
        remote.is_ipv4() == self.listen_address.is_ipv4()
            || self.listen_address.ip() == Ipv6Addr::UNSPECIFIED
    }

    fn select_socket(&mut self, remote: SocketAddr) -> io::Result<&Socket> {
        if self.is_served_by_listener(remote) {
            return Ok(&self.listener);
        }
        let host: IpAddr = if remote.is_ipv4() {
            Ipv4Addr::UNSPECIFIED.into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        match &mut self.dialer {
            Some(socket) => Ok(socket),
            slot => {
                Ok(slot.insert(Socket::bind_address((host, 0).into(), self.buffer_bytes, false)?))
            }
        }
    }

    /// Returns false if the burst must wait for room in the kernel. Any other failure counts as loss.
    fn try_send_burst(&mut self, burst: Burst) -> bool {
        let destination = burst.route.destination;
        let result = self.select_socket(destination).and_then(|socket| socket.send_burst(burst));
        let blocked_at = self.blocked_at.take();
        let Err(error) = result else { return true };
        let now = Instant::now();
        match Errno::from_io_error(&error) {
            Some(Errno::WOULDBLOCK) => return false,
            Some(Errno::NOBUFS)
                if blocked_at.is_none_or(|time| now < time + MAX_BLOCKED_DURATION) =>
            {
                self.statistics.blocked_send_count += u64::from(blocked_at.is_none());
                self.blocked_at = blocked_at.or(Some(now));
                return false;
            }
            // MTU discovery provokes this error, and recovers from it.
            Some(Errno::MSGSIZE) => {}
            _ => {
                self.statistics.failed_send_count += 1;
                if self.warned_at.is_none_or(|time| now >= time + RECOVERY_INTERVAL) {
                    self.warned_at = Some(now);
                    tracing::warn!(%destination, %error, "cannot send");
                }
            }
        }
        true
    }
}

/// The sockets of one thread.
pub struct Sockets {
    pair: SocketPair,
    /// The bursts that the kernel has had no room for.
    backlog: BurstQueue,
}

impl Sockets {
    /// Binds `options.get_thread_count()` listeners to `address`, in the order of the thread indexes.
    pub fn bind_listeners(address: SocketAddr, options: &NetworkOptions) -> io::Result<Vec<Self>> {
        let is_shared = options.get_thread_count() > 1;
        let address = canonicalize_address(address);
        // Without SO_REUSEPORT this fails if another process has the port.
        let address = if is_shared { UdpSocket::bind(address)?.local_addr()? } else { address };
        let bind_listener = |_| {
            let listener = Socket::bind_address(address, options.socket_buffer_bytes, is_shared)?;
            #[cfg(target_os = "linux")]
            if is_shared {
                linux::attach_steering_program(
                    &listener.socket,
                    options.get_thread_count() as u32,
                )?;
            }
            let buffer_bytes = listener.get_buffer_bytes()?;
            let backlog = BurstQueue::new(
                options.socket_buffer_bytes.saturating_sub(buffer_bytes).max(MIN_BACKLOG_BYTES),
            );
            let pair = SocketPair {
                listen_address: address,
                listener,
                dialer: None,
                buffer_bytes,
                blocked_at: None,
                warned_at: None,
                statistics: SocketStatistics::default(),
            };
            Ok(Self { pair, backlog })
        };
        (0..options.get_thread_count()).map(bind_listener).collect()
    }

    /// Returns the smaller of the buffer sizes that the kernel granted.
    pub fn get_buffer_bytes(&self) -> usize {
        self.pair.buffer_bytes
    }

    pub fn get_max_segment_count(&self) -> usize {
        let counts = self.list_sockets().map(|socket| socket.state.max_gso_segments());
        counts.min().unwrap_or(1)
    }

    /// Turns segmentation offload on again, if it has been off for long enough.
    pub fn restore_offload(&mut self, now: Instant) {
        let sockets = std::iter::once(&mut self.pair.listener).chain(&mut self.pair.dialer);
        sockets.for_each(|socket| socket.restore_offload(now));
    }

    pub fn get_statistics(&self) -> SocketStatistics {
        let max_segment_count = self.get_max_segment_count() as u16;
        SocketStatistics { max_segment_count, ..self.pair.statistics }
    }

    /// Discards the ICMP reports, which would end every wait at once.
    pub fn drain_errors(&self) {
        self.list_sockets().for_each(|socket| _ = socket.drain_errors());
    }

    /// Returns whether IP fragmentation is off, as probing requires.
    pub fn supports_mtu_discovery(&self) -> bool {
        !self.pair.listener.state.may_fragment()
    }

    /// Returns whether a packet from `remote` has arrived at the configured address.
    pub fn is_served_by_listener(&self, remote: SocketAddr) -> bool {
        self.pair.is_served_by_listener(remote)
    }

    pub fn list_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.list_sockets().map(|socket| socket.socket.as_fd())
    }

    pub fn send_burst(&mut self, burst: Burst) {
        self.backlog.submit_burst(0, 0, burst, |burst| self.pair.try_send_burst(burst));
    }

    /// Sends the packets that wait for space in the send buffer.
    pub fn flush_backlog(&mut self) {
        self.backlog.release_bursts(0, |burst| self.pair.try_send_burst(burst));
    }

    pub fn has_backlog(&self) -> bool {
        self.backlog.get_deadline() != Micros::MAX
    }

    /// Replaces the contents of `batch` with packets that wait at the socket `socket_index`.
    pub fn receive_packets(&self, socket_index: usize, batch: &mut ReceiveBatch) {
        let mut chunks = batch.storage.chunks_mut(RECEIVE_BUFFER_BYTES);
        let mut buffers: [IoSliceMut; RECEIVE_BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let count = self.list_sockets().nth(socket_index).and_then(|socket| {
            let mut receive =
                || socket.state.recv((&socket.socket).into(), &mut buffers, &mut batch.metadata);
            match receive() {
                // This is an ICMP report about an earlier packet.
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => {
                    socket.drain_errors();
                    receive().ok()
                }
                result => result.ok(),
            }
        });
        batch.count = count.unwrap_or(0);
        // An IPv6 socket reports IPv4 peers as mapped addresses, which equal no configured one.
        for metadata in &mut batch.metadata[..batch.count] {
            metadata.addr = canonicalize_address(metadata.addr);
            metadata.dst_ip = metadata.dst_ip.map(|address| address.to_canonical());
        }
    }

    fn list_sockets(&self) -> impl Iterator<Item = &Socket> {
        std::iter::once(&self.pair.listener).chain(&self.pair.dialer)
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io;
    use std::net::UdpSocket;

    use nix::libc::{
        BPF_ABS, BPF_ALU, BPF_B, BPF_JA, BPF_JMP, BPF_JSET, BPF_LD, BPF_MOD, BPF_RET, sock_filter,
        sock_fprog,
    };
    use nix::sys::socket::{setsockopt, sockopt};

    /// Selects the accumulator as the result of `BPF_RET`.
    const BPF_ACCUMULATOR: u32 = 0x10;

    /// Without CAP_NET_ADMIN this fails, and the sizes stay within net.core.rmem_max and wmem_max.
    pub fn force_buffer_sizes(socket: &socket2::Socket, buffer_bytes: usize) {
        let _ = setsockopt(socket, sockopt::RcvBufForce, &buffer_bytes);
        let _ = setsockopt(socket, sockopt::SndBufForce, &buffer_bytes);
    }

    /// Makes the kernel choose the socket by one byte of each packet, modulo `thread_count`:
    /// byte 6 in a QUIC long header, and otherwise byte 1. That is the first byte of a QUIC
    /// connection id, or the low byte of the sender's index.
    pub fn attach_steering_program(socket: &UdpSocket, thread_count: u32) -> io::Result<()> {
        let create_instruction = |code: u32, k| sock_filter { code: code as u16, jt: 0, jf: 0, k };
        let load_byte = |offset| create_instruction(BPF_LD | BPF_B | BPF_ABS, offset);
        let mut instructions = [
            load_byte(0),
            sock_filter { jf: 2, ..create_instruction(BPF_JMP | BPF_JSET, 0x80) },
            load_byte(6),
            create_instruction(BPF_JMP | BPF_JA, 1),
            load_byte(1),
            create_instruction(BPF_ALU | BPF_MOD, thread_count),
            create_instruction(BPF_RET | BPF_ACCUMULATOR, 0),
        ];
        let program =
            sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
        Ok(setsockopt(socket, sockopt::AttachReusePortCbpf, &program)?)
    }
}
