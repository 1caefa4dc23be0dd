//! Opens and closes all connections to one peer together.
//!
//! Otherwise the link would be reported as connected while a stale connection still drops messages.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{select_all, try_join_all};
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::channel::Channel;
use super::{KEEP_ALIVE_INTERVAL, TIMEOUT, run_unless_isolated};
use crate::LinkConditions;
use crate::context::Context;
use crate::dial_schedule::DialSchedule;

/// The resolution of the dial schedule.
const DIAL_POLL_INTERVAL: Duration = Duration::from_millis(25);
/// Fits the smallest MTU that a link needs, 1,280 bytes, behind the headers of IPv6 and TCP.
const SMALL_SEGMENT_BYTES: u32 = 1_220;
/// A connection that is silent for longer has missed a keepalive.
const MAX_SILENCE: Duration = KEEP_ALIVE_INTERVAL.saturating_add(Duration::from_millis(250));

pub struct Dialer {
    pub context: Arc<Context>,
    pub peer_index: u16,
    pub channels: Vec<Arc<Channel>>,
    pub conditions: watch::Receiver<LinkConditions>,
}

impl Dialer {
    /// Keeps the connections open until the runtime stops.
    pub async fn run(self) {
        let mut schedule = DialSchedule::new(self.context.get_address(self.peer_index));
        let mut has_timed_out = false;
        loop {
            let key = self.context.keys.find_key(self.peer_index);
            let Some(((key, _), address)) =
                key.and_then(|key| Some((key, schedule.poll_attempt(self.context.get_time())?)))
            else {
                sleep(DIAL_POLL_INTERVAL).await;
                continue;
            };

            // A path may drop large packets without ICMP, and by default TCP never tries smaller ones.
            let segment_bytes = std::mem::take(&mut has_timed_out).then_some(SMALL_SEGMENT_BYTES);
            let connections = async {
                let sockets = self.open_sockets(address, segment_bytes).await?;
                let result = self.run_connections(sockets, key).await;
                result.inspect_err(|error| has_timed_out = error.kind() == io::ErrorKind::TimedOut)
            };
            let connections = self.context.keys.run_until_retired(key, connections);
            let Err(error) = run_unless_isolated(&self.conditions, connections).await;
            tracing::debug!(peer = self.peer_index, %address, %error, "TCP connection ended");
            if self.channels.iter().any(|channel| channel.get_statistics().connected) {
                schedule.reset_backoff();
            }
            self.channels.iter().for_each(|channel| channel.reset_state());
        }
    }

    /// Fails as soon as the peer makes contact: its host is back, and TCP repeats a SYN only after 1 s.
    async fn open_sockets(
        &self,
        address: SocketAddr,
        segment_bytes: Option<u32>,
    ) -> io::Result<Vec<TcpStream>> {
        let peer = self.context.get_address(self.peer_index);
        let attempts = self.channels.iter().map(|_| open_socket(address, segment_bytes));
        tokio::select! {
            biased;
            sockets = timeout(TIMEOUT, try_join_all(attempts)) => sockets?,
            () = peer.wait_for_contact() => Err(io::Error::other("the peer has connected first")),
        }
    }

    async fn run_connections(
        &self,
        sockets: Vec<TcpStream>,
        key: [u8; 32],
    ) -> io::Result<Infallible> {
        let config = crate::tls::create_link_client_config(&self.context.config, &key);
        let connector = TlsConnector::from(Arc::new(config.map_err(io::Error::other)?));
        let handshakes = (self.channels.iter().zip(sockets))
            .map(|(channel, socket)| channel.run_handshake(socket, &connector));
        let streams = timeout(TIMEOUT, try_join_all(handshakes)).await??;
        self.channels.iter().for_each(|channel| channel.set_connected());
        self.context.receiver.handle_connected(self.peer_index);
        let connections = (self.channels.iter().zip(streams))
            .map(|(channel, stream)| Box::pin(channel.run_connection(stream, &self.conditions)));
        tokio::select! {
            (result, ..) = select_all(connections) => result,
            () = self.wait_for_restart() => Err(io::Error::other("the peer has restarted")),
        }
    }

    /// Completes when the peer connects anew, while it is silent on all connections to it.
    async fn wait_for_restart(&self) {
        let peer = self.context.get_address(self.peer_index);
        loop {
            peer.wait_for_contact().await;
            if self.channels.iter().all(|channel| channel.get_silence() > MAX_SILENCE) {
                return;
            }
        }
    }
}

async fn open_socket(address: SocketAddr, segment_bytes: Option<u32>) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(segment_bytes) = segment_bytes {
        socket2::SockRef::from(&socket).set_tcp_mss(segment_bytes)?;
    }
    socket.connect(address).await
}

#[cfg(test)]
mod tests;
