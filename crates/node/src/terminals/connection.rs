//! The TLS client port: one task for each connection.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use wulan_archive::{ARCHIVE_PROTOCOL, read_peer_access};
use wulan_network::client_datagram::SessionSecret;
use wulan_network::{NetworkError, tls};
use wulan_types::{
    CLIENT_PROTOCOL, ClientMessage, DATAGRAM_CLIENT_PROTOCOL, Digest, Height,
    RESOLUTION_CLIENT_PROTOCOL, Refusal, decode_client_message,
};

use super::datagram_path::DatagramPath;
use super::datagram_port::{DatagramPort, run_port};
use super::framing::{FrameReader, UNBUDGETED_FRAME_BYTES, append_frame};
use super::registry::SessionRegistry;
use super::session::Session;
use crate::archive::ArchiveLink;
use crate::budget::MemoryBudget;
use crate::home::ClientPortConfig;
use crate::http::accept_socket;
use crate::process::spawn_thread;

/// For partly received large messages. Connections without an enrolled key have their own.
const FRAME_BUDGET_BYTES: usize = 64 * 1024 * 1024;
/// Replies are encoded and written in chunks of about this size.
const WRITE_CHUNK_BYTES: usize = 48 * 1024;
/// 1,000 new connections a second for each worker. Handshakes then take under half of the workers'
/// time, and a new terminal has seconds to show its key before a flood can evict it.
const WORKER_ACCEPTS_PER_INTERVAL: usize = 10;
const ACCEPT_INTERVAL: Duration = Duration::from_millis(10);
/// Evicted connections that may still hold their descriptors.
const MAX_CLOSING_COUNT: usize = 16;
/// The messages of one read cost a segment, its reply, and an ack for each.
const PACKETS_PER_READ: usize = 4;
/// A refusal costs CPU time too, so each pauses the reading of its connection for this long.
const REFUSAL_PAUSE: Duration = Duration::from_micros(500);
const MAX_PAUSE_COUNT: u32 = 100;

/// Creates the TLS configuration of the client port.
pub(crate) fn create_acceptor(
    transport_seed: &[u8; 32],
    accepts_datagrams: bool,
) -> Result<TlsAcceptor, NetworkError> {
    let mut config = tls::create_server_config(transport_seed)?;
    if accepts_datagrams {
        config
            .alpn_protocols
            .extend([RESOLUTION_CLIENT_PROTOCOL, DATAGRAM_CLIENT_PROTOCOL].map(Vec::from));
    }
    config.alpn_protocols.extend([CLIENT_PROTOCOL, ARCHIVE_PROTOCOL].map(Vec::from));
    // Resumption saves no round trip, and the session cache is far smaller than a bank.
    config.send_tls13_tickets = 0;
    Ok(Arc::new(config).into())
}

/// Starts the port's thread, and returns the task that accepts terminals.
pub(crate) fn start_client_port(
    listener: TcpListener,
    acceptor: TlsAcceptor,
    sessions: Arc<SessionRegistry>,
    archive: Arc<ArchiveLink>,
    config: ClientPortConfig,
) -> io::Result<JoinHandle<()>> {
    let address = Some(listener.local_addr()?).filter(|_| config.accepts_datagrams);
    let datagram_port = address.and_then(|address| {
        let result = DatagramPort::bind_address(address, config.max_packets_per_s);
        if let Err(error) = &result {
            tracing::warn!(%error, "cannot listen for UDP on client_listen_address; terminals use TCP");
        }
        result.ok()
    });
    let port = Arc::new(ClientPort::new(sessions.clone(), archive, &config));
    spawn_thread("port", move || run_port(sessions, datagram_port))?;
    Ok(tokio::spawn(accept_connections(listener, acceptor, port, config.max_connections)))
}

async fn accept_connections(
    listener: TcpListener,
    acceptor: TlsAcceptor,
    port: Arc<ClientPort>,
    max_connections: usize,
) {
    let permits = Arc::new(Semaphore::new(max_connections + MAX_CLOSING_COUNT));
    let mut accept_timer = interval(ACCEPT_INTERVAL);
    accept_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let worker_count = tokio::runtime::Handle::current().metrics().num_workers();
    for accept_index in 0usize.. {
        if accept_index.is_multiple_of(worker_count * WORKER_ACCEPTS_PER_INTERVAL) {
            accept_timer.tick().await;
        }
        let Ok(permit) = permits.clone().acquire_owned().await else { return };
        let (socket, address) = accept_socket(&listener).await;
        if port.sessions.is_isolated() {
            continue;
        }
        let (port, acceptor) = (port.clone(), acceptor.clone());
        tokio::spawn(async move {
            if let Err(error) = port.serve_socket(socket, acceptor).await {
                tracing::debug!(%address, %error, "closed a terminal's connection");
            }
            drop(permit);
        });
    }
}

struct ClientPort {
    sessions: Arc<SessionRegistry>,
    archive: Arc<ArchiveLink>,
    io_timeout: Duration,
    /// Indexed by whether the connection is authenticated.
    frame_budgets: [MemoryBudget; 2],
}

impl ClientPort {
    fn new(
        sessions: Arc<SessionRegistry>,
        archive: Arc<ArchiveLink>,
        config: &ClientPortConfig,
    ) -> Self {
        Self {
            sessions,
            archive,
            io_timeout: Duration::from_millis(config.io_timeout_ms),
            frame_budgets: std::array::from_fn(|_| {
                MemoryBudget::new(FRAME_BUDGET_BYTES, UNBUDGETED_FRAME_BYTES)
            }),
        }
    }

    async fn serve_socket(&self, socket: TcpStream, acceptor: TlsAcceptor) -> io::Result<()> {
        let registration = self.sessions.register_connection();
        let session = &registration.session;
        socket.set_nodelay(true)?;
        wulan_network::enable_keepalive(&socket)?;
        let address = socket.peer_addr()?;
        let handshake = Box::pin(acceptor.accept(socket));
        let mut stream = Box::new(self.limit_operation(session, handshake).await?);
        let tls_session = stream.get_ref().1;
        if tls_session.alpn_protocol() == Some(ARCHIVE_PROTOCOL) {
            let committee = self.sessions.get_committee();
            let authentication = Box::pin(read_peer_access(&mut stream, &committee));
            let member = self.limit_operation(session, authentication).await?;
            let index = usize::from(member);
            let has_current_key =
                || self.sessions.get_committee().keys.get(index) == committee.keys.get(index);
            let forwarding =
                Box::pin(self.archive.serve_member(member, &mut stream, has_current_key));
            return run_until_closure(session, forwarding).await;
        }
        if tls_session.alpn_protocol().is_some() {
            *session.next_notice_at.lock() = 0;
        }
        if let Some(protocol @ (RESOLUTION_CLIENT_PROTOCOL | DATAGRAM_CLIENT_PROTOCOL)) =
            tls_session.alpn_protocol()
            && let Some(secret) = SessionSecret::export_secret(tls_session)
        {
            session.expects_resolutions.store(protocol == RESOLUTION_CLIENT_PROTOCOL, Relaxed);
            let path = DatagramPath::new(&secret, address, self.sessions.replies.clone());
            self.sessions.attach_datagram_path(session, path);
        }
        self.serve_stream(&mut stream, session).await
    }

    /// Runs `operation` until it ends, the timeout passes or the session is closed.
    async fn limit_operation<T>(
        &self,
        session: &Session,
        operation: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        run_until_closure(session, async { timeout(self.io_timeout, operation).await? }).await
    }

    /// Exchanges messages until either side ends the connection.
    async fn serve_stream(
        &self,
        stream: &mut (impl AsyncBufRead + AsyncWrite + Unpin),
        session: &Arc<Session>,
    ) -> io::Result<()> {
        let mut reader = FrameReader::default();
        let mut frame_deadline = None;
        let mut paused_until = None;
        let mut certified_height = None;
        loop {
            let (is_closed, is_banned) =
                (session.is_closed(), session.has_exceeded_invalid_signatures());
            // A write may consume a notification, so the state is examined again after it.
            let has_written = self.write_deliveries(stream, session, &mut certified_height).await?;
            if is_banned {
                return Err(io::Error::other("too many invalid signatures"));
            } else if is_closed {
                break;
            } else if has_written {
                self.sessions.record_stream_use(session);
                continue;
            }
            let mut input = tokio::select! {
                biased;
                input = stream.fill_buf(), if session.can_read() && paused_until.is_none() => input?,
                () = wait_for_deadline(paused_until) => {
                    paused_until = None;
                    continue;
                }
                () = session.wait_for_change() => continue,
                () = wait_for_deadline(frame_deadline) => return Err(io::ErrorKind::TimedOut.into()),
            };
            let input_length = input.len();
            if input_length == 0 {
                break;
            }
            self.sessions.record_stream_use(session);
            match self.submit_frames(&mut reader, &mut input, session) {
                Ok(0) if frame_deadline.is_some() => {}
                Ok(_) => {
                    frame_deadline =
                        reader.has_partial_frame().then(|| Instant::now() + self.io_timeout);
                }
                Err(reason) => {
                    session.send_refusal(Digest::default(), reason);
                    self.write_deliveries(stream, session, &mut certified_height).await?;
                    return Err(io::Error::other(reason));
                }
            }
            stream.consume(input_length);
            let pause = REFUSAL_PAUSE * session.take_refusal_count().min(MAX_PAUSE_COUNT);
            paused_until = (!pause.is_zero()).then(|| Instant::now() + pause);
        }
        Ok(())
    }

    /// Consumes all of `input`, and returns the number of messages that it completes.
    fn submit_frames(
        &self,
        reader: &mut FrameReader,
        input: &mut &[u8],
        session: &Arc<Session>,
    ) -> Result<usize, Refusal> {
        let budget = &self.frame_budgets[usize::from(session.is_authenticated())];
        let create_reservation = || budget.create_reservation(None, session.closure.clone());
        let mut message_count = 0;
        while let Some(frame) = reader.read_frame(input, create_reservation)? {
            let (message, hedge_age) =
                decode_client_message(frame).map_err(|_| Refusal::Malformed)?;
            if let (ClientMessage::Request(request), Some(path)) =
                (&message, session.datagram_path.get())
            {
                request
                    .list_payments()
                    .iter()
                    .for_each(|payment| path.remove_request(&payment.digest));
            }
            let packet_count = if message_count == 0 { PACKETS_PER_READ } else { 0 };
            self.sessions.receive_message(session, message, hedge_age, packet_count);
            message_count += 1;
        }
        Ok(message_count)
    }

    /// Writes the queued replies, and returns whether there were any.
    async fn write_deliveries(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        session: &Session,
        certified_height: &mut Option<Height>,
    ) -> io::Result<bool> {
        let deliveries = session.take_deliveries();
        if deliveries.is_empty() {
            return Ok(false);
        }
        let write_all = async {
            let mut buffer = Vec::with_capacity(2_048);
            for delivery in deliveries {
                if let Some(message) = delivery.create_message(certified_height) {
                    append_frame(&mut buffer, &message);
                }
                if buffer.len() >= WRITE_CHUNK_BYTES {
                    stream.write_all(&buffer).await?;
                    buffer.clear();
                }
            }
            stream.write_all(&buffer).await?;
            stream.flush().await
        };
        self.limit_operation(session, write_all).await?;
        session.release_deliveries();
        Ok(true)
    }
}

async fn run_until_closure<T>(
    session: &Session,
    operation: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::select! {
        biased;
        result = operation => result,
        () = session.closure.cancelled() => Err(io::ErrorKind::ConnectionAborted.into()),
    }
}

async fn wait_for_deadline(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
