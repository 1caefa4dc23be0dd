//! UDP sockets with segmentation offload. Each thread has a listener, and all share one port.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::io::Errno;
use socket2::{Domain, Type};

use super::burst::{Burst, BurstQueue};
use crate::address::canonicalize_address;
use crate::{Micros, NetworkOptions};

const RECEIVE_BUFFER_BYTES: usize = 1 << 16;
const RECEIVE_BATCH_SIZE: usize = 16;
/// Linux reports twice the size that was set, to cover its bookkeeping.
const REPORTED_SIZE_FACTOR: usize = if cfg!(target_os = "linux") { 2 } else { 1 };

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
        Ok(Self { socket: socket.into(), state })
    }

    fn send_burst(&self, Burst { route, packets, segment_bytes }: Burst) -> io::Result<()> {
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

/// A listener, and a socket that dials the address family that the listener cannot reach.
struct SocketPair {
    listen_address: SocketAddr,
    listener: Socket,
    /// Bound on first use, to an ephemeral port.
    dialer: Option<Socket>,
    buffer_bytes: usize,
    has_reported_error: bool,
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

    /// Returns false if the send buffer is full. Any other failure counts as loss.
    fn try_send_burst(&mut self, burst: Burst) -> bool {
        let destination = burst.route.destination;
        match self.select_socket(destination).and_then(|socket| socket.send_burst(burst)) {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return false,
            // MTU discovery provokes this error, and recovers from it.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::MSGSIZE) => {}
            Err(error) => {
                if !std::mem::replace(&mut self.has_reported_error, true) {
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
    /// Replaces the part of `socket_buffer_bytes` that the kernel did not grant for sending.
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
            let backlog = BurstQueue::new(options.socket_buffer_bytes.saturating_sub(buffer_bytes));
            let pair = SocketPair {
                listen_address: address,
                listener,
                dialer: None,
                buffer_bytes,
                has_reported_error: false,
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
        let count = self.list_sockets().nth(socket_index).and_then(|Socket { socket, state }| {
            // An error is an empty socket, or an ICMP report about an earlier packet.
            state.recv(socket.into(), &mut buffers, &mut batch.metadata).ok()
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
