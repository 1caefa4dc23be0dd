//! The client port's UDP socket, which moves a group of datagrams with one system call.

use std::collections::VecDeque;
use std::io::{self, IoSlice, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsRawFd;

use nix::errno::Errno;
use nix::sys::socket::{MsgFlags, MultiHeaders, SockaddrStorage, recvmmsg, sendmmsg};
use wulan_network::client_datagram::MAX_DATAGRAM_BYTES;

/// The most datagrams in one system call.
pub(super) const GROUP_LENGTH: usize = 64;

pub(super) struct ReceiveBuffers {
    headers: MultiHeaders<SockaddrStorage>,
    buffers: Box<[[u8; MAX_DATAGRAM_BYTES]; GROUP_LENGTH]>,
}

fn convert_address(address: SockaddrStorage) -> Option<SocketAddr> {
    (address.as_sockaddr_in().map(|&address| address.into()))
        .or_else(|| address.as_sockaddr_in6().map(|&address| address.into()))
}

impl ReceiveBuffers {
    pub fn new() -> Self {
        let headers = MultiHeaders::preallocate(GROUP_LENGTH, None);
        Self { headers, buffers: Box::new([[0; _]; _]) }
    }

    /// Returns the waiting datagrams with their sources. Fewer than [`GROUP_LENGTH`] have emptied
    /// `socket`. An error reports an earlier datagram as undeliverable.
    pub fn receive_group(&mut self, socket: &UdpSocket) -> io::Result<Vec<(&[u8], SocketAddr)>> {
        let mut slices = self.buffers.each_mut().map(|buffer| [IoSliceMut::new(buffer)]);
        let flags = MsgFlags::MSG_DONTWAIT;
        let sources =
            match recvmmsg(socket.as_raw_fd(), &mut self.headers, &mut slices, flags, None) {
                Err(Errno::EAGAIN) => Vec::new(),
                result => Vec::from_iter(result?.map(|message| (message.bytes, message.address))),
            };
        let datagrams =
            self.buffers.iter().zip(sources).filter_map(|(buffer, (length, source))| {
                Some((buffer.get(..length)?, convert_address(source?)?))
            });
        Ok(datagrams.collect())
    }
}

pub(super) struct SendQueue {
    headers: MultiHeaders<SockaddrStorage>,
    datagrams: VecDeque<(Vec<u8>, SocketAddr)>,
}

impl SendQueue {
    pub fn new() -> Self {
        Self { headers: MultiHeaders::preallocate(GROUP_LENGTH, None), datagrams: VecDeque::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    pub fn push_datagram(&mut self, datagram: Vec<u8>, destination: SocketAddr) {
        self.datagrams.push_back((datagram, destination));
    }

    /// Keeps the datagrams for which the send buffer has no space. Any other failure is a loss.
    pub fn flush_datagrams(&mut self, socket: &UdpSocket) {
        while !self.is_empty() {
            let (slices, addresses): (Vec<_>, Vec<_>) = (self.datagrams.iter().take(GROUP_LENGTH))
                .map(|(datagram, address)| ([IoSlice::new(datagram)], Some((*address).into())))
                .unzip();
            let flags = MsgFlags::MSG_DONTWAIT;
            let result =
                sendmmsg(socket.as_raw_fd(), &mut self.headers, &slices, addresses, [], flags);
            let done_count = match result.map(Iterator::count) {
                Err(Errno::EAGAIN) => return,
                // An error concerns the first datagram.
                result => result.unwrap_or(1),
            };
            self.datagrams.drain(..done_count);
        }
    }
}

#[test]
fn groups_keep_their_order_and_addresses_past_an_unsendable_datagram() {
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let [sender, receiver] = [(); 2].map(|()| UdpSocket::bind(address).unwrap());
        let (mut queue, mut buffers) = (SendQueue::new(), ReceiveBuffers::new());
        let datagrams =
            Vec::from_iter((1..=GROUP_LENGTH + 6).map(|length| vec![length as u8; length]));
        for datagram in &datagrams {
            queue.push_datagram(datagram.clone(), receiver.local_addr().unwrap());
            if datagram.len() == 3 {
                queue.push_datagram(vec![0; 70_000], receiver.local_addr().unwrap());
            }
        }
        queue.flush_datagrams(&sender);
        assert!(queue.is_empty());
        let mut received = Vec::new();
        while received.len() < datagrams.len() {
            receiver.peek_from(&mut []).unwrap();
            for (datagram, source) in buffers.receive_group(&receiver).unwrap() {
                assert_eq!(source, sender.local_addr().unwrap());
                received.push(datagram.to_vec());
            }
        }
        assert_eq!(received, datagrams);
        assert!(buffers.receive_group(&receiver).unwrap().is_empty());
    }
}
