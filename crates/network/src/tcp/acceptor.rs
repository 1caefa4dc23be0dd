//! The receiving ends of the TCP connections.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use wulan_types::{KeyGeneration, RateLimiter, compute_cost};

use super::pending_handshakes::PendingHandshakes;
use super::{
    KEEP_ALIVE_INTERVAL, PING, STREAM_BUFFER_BYTES, TIMEOUT, run_unless_isolated, sleep_until,
};
use crate::context::Context;
use crate::emulator::EmulatedPath;
use crate::link::{DELIVERY_BURST, MAX_DELIVERIES_PER_S};
use crate::{LinkConditions, MAX_MESSAGE_BYTES, Micros, NetworkError, Priority, tls};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

struct Connection {
    peer_index: u16,
    key: [u8; 32],
    key_generation: KeyGeneration,
    priority: Priority,
    stream: TlsStream<TcpStream>,
}

pub struct Acceptor {
    context: Arc<Context>,
    conditions: watch::Receiver<LinkConditions>,
    listener: TcpListener,
    tls: TlsAcceptor,
}

impl Acceptor {
    pub fn bind(
        context: &Arc<Context>,
        conditions: watch::Receiver<LinkConditions>,
    ) -> Result<Self, NetworkError> {
        let address = context.config.listen_address;
        let listener = std::net::TcpListener::bind(address)
            .and_then(|listener| listener.set_nonblocking(true).map(|()| listener))
            .and_then(TcpListener::from_std)
            .map_err(|source| NetworkError::Listen { address, source })?;
        let tls = Arc::new(tls::create_link_server_config(&context.config, &context.keys)?).into();
        Ok(Self { context: context.clone(), conditions, listener, tls })
    }

    /// Serves the latest connection of each peer and priority until the runtime stops.
    pub async fn run(self) {
        let acceptor = Arc::new(self);
        let mut handshakes = JoinSet::new();
        let config = &acceptor.context.config;
        let max_count = config.max_handshake_count.max(Priority::ALL.len() * config.peers.len());
        let mut pending_handshakes = PendingHandshakes::new(max_count);
        let (mut connections, mut limiters) = (HashMap::new(), HashMap::new());
        loop {
            tokio::select! {
                // A cancelled handshake holds its descriptor until its task has ended.
                accepted = acceptor.listener.accept(), if handshakes.len() <= max_count => {
                    let Ok((socket, address)) = accepted else {
                        sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    };
                    let handshake = timeout(TIMEOUT, acceptor.clone().authenticate_peer(socket));
                    pending_handshakes.add_task(address.ip(), handshakes.spawn(handshake));
                }
                Some(result) = handshakes.join_next_with_id() => {
                    let id = result.as_ref().map_or_else(|error| error.id(), |(id, _)| *id);
                    pending_handshakes.remove_task(id);
                    let Ok((_, Ok(Ok(connection)))) = result else { continue };
                    acceptor.context.get_address(connection.peer_index).record_contact();
                    let key = (connection.peer_index, connection.priority);
                    let limiter = (limiters.entry(connection.peer_index))
                        .or_insert_with(|| Arc::new(Mutex::new(RateLimiter::new(DELIVERY_BURST))));
                    let task = tokio::spawn(acceptor.clone().serve_connection(connection, limiter.clone()));
                    if let Some(previous) = connections.insert(key, task) {
                        previous.abort();
                    }
                }
            }
        }
    }

    async fn authenticate_peer(self: Arc<Self>, socket: TcpStream) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        let mut stream = run_unless_isolated(&self.conditions, self.tls.accept(socket)).await?;
        let priority = Priority::ALL.get(usize::from(stream.read_u8().await?));
        let session = stream.get_ref().1;
        let certificate = session.peer_certificates().and_then(<[_]>::first);
        let key = certificate.and_then(|certificate| tls::parse_public_key(certificate).ok());
        let peer = key.and_then(|key| self.context.keys.find_peer(&key));
        let peer = peer.filter(|&(index, _)| index != self.context.config.own_index).zip(key);
        // Without ALPN the dialer has not named the cluster.
        match (peer, priority, session.alpn_protocol()) {
            (Some(((peer_index, key_generation), key)), Some(&priority), Some(_)) => {
                Ok(Connection { peer_index, key, key_generation, priority, stream })
            }
            _ => Err(io::Error::other("invalid key, priority or protocol")),
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        Connection { peer_index, key, key_generation, stream, .. }: Connection,
        limiter: Arc<Mutex<RateLimiter>>,
    ) {
        let (reader, writer) = tokio::io::split(stream);
        let (ping_sender, pings) = mpsc::channel(1);
        let connection = async {
            tokio::select! {
                result = self.read_frames(peer_index, key_generation, reader, ping_sender, &limiter) => result,
                result = self.write_echoes(peer_index, writer, pings) => result,
            }
        };
        let connection = self.context.keys.run_until_retired(key, connection);
        let Err(error) = run_unless_isolated(&self.conditions, connection).await;
        tracing::debug!(peer = peer_index, %error, "accepted TCP connection ended");
    }

    /// All connections of a peer share `limiter`, and a new one does not reset it.
    async fn read_frames(
        &self,
        peer_index: u16,
        key_generation: KeyGeneration,
        reader: impl AsyncRead + Unpin,
        pings: mpsc::Sender<Micros>,
        limiter: &Mutex<RateLimiter>,
    ) -> io::Result<Infallible> {
        let mut reader = BufReader::with_capacity(STREAM_BUFFER_BYTES, reader);
        loop {
            let length = reader.read_u32_le().await?;
            let ready_at = {
                let (mut limiter, cost) = (limiter.lock(), compute_cost(1, MAX_DELIVERIES_PER_S));
                limiter.charge_full_cost(self.context.get_time(), cost);
                limiter.get_ready_at()
            };
            sleep_until(&self.context, ready_at).await;
            if self.context.receiver.is_suspended(peer_index) {
                return Err(io::Error::other("the peer is suspended"));
            } else if length == PING {
                // A correct dialer has one ping outstanding, so the channel has capacity.
                let _ = pings.try_send(reader.read_u64_le().await?);
            } else if length as usize <= MAX_MESSAGE_BYTES {
                let mut message = vec![0; length as usize];
                reader.read_exact(&mut message).await?;
                self.context.receiver.handle_message(
                    peer_index,
                    key_generation,
                    Bytes::from(message),
                );
                tokio::task::consume_budget().await;
            } else {
                return Err(io::Error::other(format!("message length {length} exceeds the limit")));
            }
        }
    }

    async fn write_echoes(
        &self,
        peer_index: u16,
        mut writer: impl AsyncWrite + Unpin,
        mut pings: mpsc::Receiver<Micros>,
    ) -> io::Result<Infallible> {
        let mut path = EmulatedPath::new(peer_index, rand::random());
        writer.write_u8(0).await?;
        loop {
            writer.flush().await?;
            let echo = timeout(KEEP_ALIVE_INTERVAL, pings.recv()).await.ok().flatten();
            path.set_conditions(&self.conditions.borrow());
            let due_at = self.context.get_time().saturating_add(path.sample_delay());
            sleep_until(&self.context, due_at).await;
            writer.write_u64_le(echo.unwrap_or(0)).await?;
        }
    }
}
