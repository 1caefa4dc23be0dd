//! UDP sockets with segmentation offload, one for each thread, all on one port.

use std::cell::Cell;
use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};

use crate::NetworkOptions;

const RECEIVE_BUFFER_BYTES: usize = 1 << 16;
const MIN_ADVISED_BUFFER_BYTES: usize = 2 << 20;
const RECEIVE_BATCH_SIZE: usize = 16;

/// The addresses of an outgoing packet. A QUIC dialer accepts replies only from the address that
/// it dialed, which on a host with several need not be the kernel's choice.
#[derive(Clone, Copy, PartialEq)]
pub struct Route {
    pub destination: SocketAddr,
    pub source: Option<IpAddr>,
}

impl From<&quinn_proto::Transmit> for Route {
    fn from(transmit: &quinn_proto::Transmit) -> Self {
        Self { destination: transmit.destination, source: transmit.src_ip }
    }
}

pub struct Socket {
    socket: UdpSocket,
    state: UdpSocketState,
    has_reported_error: Cell<bool>,
}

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

    pub fn list_packets(&mut self) -> impl Iterator<Item = (&RecvMeta, &mut [u8])> {
        let buffers = self.storage.chunks_mut(RECEIVE_BUFFER_BYTES);
        self.metadata[..self.count].iter().zip(buffers).flat_map(|(metadata, buffer)| {
            let packets = buffer[..metadata.len].chunks_mut(metadata.stride.max(1));
            packets.map(move |packet| (metadata, packet))
        })
    }
}

impl Socket {
    pub fn get_max_segment_count(&self) -> usize {
        self.state.max_gso_segments()
    }

    /// Sends `packets`, of which all but the last have `segment_bytes`. A failure counts as loss.
    pub fn send_packets(&self, route: Route, packets: &[u8], segment_bytes: usize) {
        let Route { destination, source } = route;
        let transmit = Transmit {
            destination,
            ecn: None,
            contents: packets,
            segment_size: Some(segment_bytes),
            src_ip: source,
        };
        if let Err(error) = self.state.try_send((&self.socket).into(), &transmit)
            && error.kind() != io::ErrorKind::WouldBlock
            && !self.has_reported_error.replace(true)
        {
            tracing::warn!(%destination, segment_bytes, %error, "cannot send: check the route, and packet_bytes against its MTU");
        }
    }

    /// Replaces the contents of `batch` with packets that are waiting.
    pub fn receive_packets(&self, batch: &mut ReceiveBatch) {
        let mut chunks = batch.storage.chunks_mut(RECEIVE_BUFFER_BYTES);
        let mut buffers: [IoSliceMut; RECEIVE_BATCH_SIZE] =
            std::array::from_fn(|_| IoSliceMut::new(chunks.next().unwrap_or_default()));
        let result = self.state.recv((&self.socket).into(), &mut buffers, &mut batch.metadata);
        // An error is an empty socket, or an ICMP report about an earlier packet.
        batch.count = result.unwrap_or(0);
        // An IPv6 socket reports IPv4 peers as mapped addresses, which equal no configured one.
        for metadata in &mut batch.metadata[..batch.count] {
            metadata.addr.set_ip(metadata.addr.ip().to_canonical());
            metadata.dst_ip = metadata.dst_ip.map(|address| address.to_canonical());
        }
    }
}

impl AsFd for Socket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

/// Binds `options.thread_count` sockets to `address`, in the order of the thread indexes.
pub fn bind_sockets(address: SocketAddr, options: &NetworkOptions) -> io::Result<Vec<Socket>> {
    let is_shared = options.thread_count > 1;
    // Without SO_REUSEPORT this fails if another process has the port.
    let address = if is_shared { UdpSocket::bind(address)?.local_addr()? } else { address };
    let bind_socket = |_| {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        socket.set_reuse_port(is_shared)?;
        socket.set_recv_buffer_size(options.socket_buffer_bytes)?;
        socket.set_send_buffer_size(options.socket_buffer_bytes)?;
        socket.bind(&address.into())?;
        #[cfg(target_os = "linux")]
        linux::configure_socket(&socket, options)?;
        let buffer_bytes = socket.recv_buffer_size()?;
        if buffer_bytes < MIN_ADVISED_BUFFER_BYTES.min(options.socket_buffer_bytes) {
            tracing::warn!(
                buffer_bytes,
                "small UDP buffer: raise net.core.rmem_max for high rates"
            );
        }
        let state = UdpSocketState::new((&socket).into())?;
        Ok(Socket { socket: socket.into(), state, has_reported_error: Cell::new(false) })
    };
    (0..options.thread_count).map(bind_socket).collect()
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io;

    use nix::libc::{
        BPF_ABS, BPF_ALU, BPF_B, BPF_JA, BPF_JMP, BPF_JSET, BPF_LD, BPF_MOD, BPF_RET, sock_filter,
        sock_fprog,
    };
    use nix::sys::socket::{setsockopt, sockopt};

    use crate::NetworkOptions;

    /// Selects the accumulator as the result of `BPF_RET`.
    const BPF_ACCUMULATOR: u32 = 0x10;

    pub fn configure_socket(socket: &socket2::Socket, options: &NetworkOptions) -> io::Result<()> {
        // Without CAP_NET_ADMIN these fail, and the sizes stay within net.core.rmem_max and wmem_max.
        let _ = setsockopt(socket, sockopt::RcvBufForce, &options.socket_buffer_bytes);
        let _ = setsockopt(socket, sockopt::SndBufForce, &options.socket_buffer_bytes);
        if options.thread_count > 1 {
            attach_steering_program(socket, options.thread_count as u32)?;
        }
        Ok(())
    }

    /// Makes the kernel choose the socket by one byte of each packet, modulo `thread_count`:
    /// byte 6 in a QUIC long header, and otherwise byte 1. That is the first byte of a QUIC
    /// connection id, or the low byte of the sender's index.
    fn attach_steering_program(socket: &socket2::Socket, thread_count: u32) -> io::Result<()> {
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
