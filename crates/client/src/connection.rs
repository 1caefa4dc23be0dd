//! The task that owns one TLS connection to one replica.

mod datagram_path;
mod datagram_socket;
mod dialing;
mod link;
mod pool;
mod routes;

use std::collections::VecDeque;
use std::io;
use std::io::ErrorKind;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures_util::StreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::codec::{FramedRead, LengthDelimitedCodec};
use wulan_network::{enable_keepalive, tls};
use wulan_types::{
    CLIENT_PROTOCOL, ClientMessage, DATAGRAM_CLIENT_PROTOCOL, Digest, MAX_SERVER_MESSAGE_BYTES,
    Micros, Outcome, PublicKey, RESOLUTION_CLIENT_PROTOCOL, ReplicaId, ServerMessage, decode,
    encode_client_message,
};

use self::datagram_path::DatagramPath;
use self::link::Link;
use self::routes::RouteTable;
use crate::shared::Shared;
use crate::{Cluster, ConnectionFailure};

pub(crate) use self::pool::ConnectionPool;

/// Bounds a handshake, the wait for a reply, and a write, and with that the queue to a replica that
/// does not read.
const IO_TIMEOUT: Duration = Duration::from_secs(10);
/// An unneeded connection to another replica than the home replica closes after this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
const READ_BUFFER_BYTES: usize = 2_048;
const MAX_WRITE_BYTES: usize = 64 * 1024;
const MAX_DELAYED_MESSAGES: usize = 4_096;

pub(crate) enum Command {
    /// The replies to `message` go to `sender`.
    Send { message: ClientMessage, hedge_age: Option<Micros>, sender: Weak<Shared> },
    /// Asks for the result of the handshake.
    ReportStatus(oneshot::Sender<Result<(), String>>),
}

/// A command, and the time before which emulation holds it back. Boxed, because a channel allocates
/// 32 slots.
type QueuedCommand = Box<(Command, Option<Instant>)>;

/// The handle of a connection. Dropping the last one closes the connection.
#[derive(Clone)]
pub(crate) struct Connection {
    task: Weak<Task>,
    commands: mpsc::UnboundedSender<QueuedCommand>,
}

impl Connection {
    pub(crate) fn open(shared: &Arc<Shared>, replica: ReplicaId) -> Self {
        let link = Link { replica, delay_to_replica: shared.options.delay_to_replica.clone() };
        let (commands, receiver) = mpsc::unbounded_channel();
        let observer = shared.observed_node.as_ref().filter(|_| replica == shared.home_replica);
        let task = Arc::new(Task {
            link,
            transport_key: observer.map_or_else(
                || shared.cluster.read_identity(replica, |identity| identity.transport_key),
                |observer| observer.transport_key,
            ),
            observer_address: observer.map(|observer| observer.addresses.client_address.clone()),
            is_home: replica == shared.home_replica,
            cluster: shared.cluster.clone(),
            routes: Mutex::default(),
            datagram_path: Mutex::default(),
            reset: Notify::new(),
            unanswered_count: AtomicUsize::new(0),
            receives_resolutions: AtomicBool::new(false),
            reply_deadline: Mutex::default(),
            commands: commands.downgrade(),
        });
        let connection = Self { task: Arc::downgrade(&task), commands };
        tokio::spawn(task.run_connection(receiver));
        connection
    }

    pub(crate) fn is_open(&self) -> bool {
        !self.commands.is_closed() && self.task.upgrade().is_some_and(|task| task.has_current_key())
    }

    /// Keeps the connection open while it leads to a standby of `client`. The route is under the
    /// terminal's key, which no reply names.
    pub(crate) fn add_reservation(&self, client: &Arc<Shared>) {
        if let Some(task) = self.task.upgrade() {
            let key = Digest(client.signer.get_verifying_key().0);
            task.routes.lock().add_route(task.cluster.get_time(), key, Arc::downgrade(client));
        }
    }

    pub(crate) fn queue_command(&self, command: Command) {
        // If the connection has just closed, the submission's timer sends the message again.
        let Some(task) = self.task.upgrade() else { return };
        if let Command::Send { message, hedge_age, sender } = &command {
            task.add_route(message, sender);
            if task.try_send_datagram(message, *hedge_age) {
                return;
            }
        }
        let _ = self.commands.send((command, task.link.get_release_time()).into());
    }
}

struct Task {
    link: Link,
    transport_key: PublicKey,
    observer_address: Option<String>,
    is_home: bool,
    cluster: Arc<Cluster>,
    routes: Mutex<RouteTable>,
    datagram_path: Mutex<Option<DatagramPath>>,
    /// Notified when the replica does not know the datagram session.
    reset: Notify,
    /// At least the messages on the stream that await their reply.
    unanswered_count: AtomicUsize,
    /// Whether the stream is open, and the replica pushes resolutions on it.
    receives_resolutions: AtomicBool,
    /// Set by the first write since the replica's last message.
    reply_deadline: Mutex<Option<Instant>>,
    commands: mpsc::WeakUnboundedSender<QueuedCommand>,
}

fn classify_connect_error(error: &io::Error) -> ConnectionFailure {
    const EMFILE: i32 = 24;
    let is_local = error.raw_os_error() == Some(EMFILE)
        || matches!(error.kind(), ErrorKind::AddrNotAvailable | ErrorKind::AddrInUse);
    if is_local { ConnectionFailure::Closed } else { ConnectionFailure::Unreachable }
}

impl Task {
    async fn run_connection(self: Arc<Self>, mut commands: mpsc::UnboundedReceiver<QueuedCommand>) {
        let (failure, connect_error) = loop {
            // Boxed, so that a detached session keeps the memory of neither.
            let handshake = Box::pin(timeout(IO_TIMEOUT, self.connect_stream())).await;
            let stream = match handshake.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(stream) => stream,
                Err(error) => break (classify_connect_error(&error), Some(error)),
            };
            if let Err(failure) = Box::pin(self.exchange_messages(stream, &mut commands)).await {
                break (failure, None);
            }
            if self.wait_for_stream_message(&mut commands).await.is_none() {
                break (ConnectionFailure::Closed, None);
            }
            self.close_datagram_path();
        };
        commands.close();
        while let Some(command) = commands.recv().await {
            if let (Command::ReportStatus(caller), Some(error)) = (command.0, &connect_error) {
                drop(caller.send(Err(error.to_string())));
            }
        }
        for sender in self.list_senders() {
            sender.update_state(|state, now| {
                state.terminal.handle_disconnected(now, self.link.replica, failure);
            });
        }
    }

    /// Returns `Ok` once the replica has detached the datagram session.
    async fn exchange_messages(
        self: &Arc<Self>,
        stream: Box<TlsStream<TcpStream>>,
        commands: &mut mpsc::UnboundedReceiver<QueuedCommand>,
    ) -> Result<(), ConnectionFailure> {
        self.open_datagram_path(&stream).await;
        let protocol = stream.get_ref().1.alpn_protocol();
        let accepts_hedges = protocol.is_some();
        self.receives_resolutions.store(protocol == Some(RESOLUTION_CLIENT_PROTOCOL), Relaxed);
        let (reader, writer) = tokio::io::split(stream);
        let result = tokio::select! {
            biased;
            _ = self.write_messages(writer, commands, accepts_hedges) => Err(ConnectionFailure::Closed),
            result = self.read_messages(reader) => result,
            () = self.wait_for_reply_timeout() => Err(ConnectionFailure::Closed),
        };
        self.receives_resolutions.store(false, Relaxed);
        for sender in self.list_senders() {
            sender.state.lock().watch_queue.push_table.cancel_pushes(self.link.replica);
        }
        result
    }

    /// Waits while datagrams suffice. Returns `None` if the session is reset or unneeded.
    async fn wait_for_stream_message(
        &self,
        commands: &mut mpsc::UnboundedReceiver<QueuedCommand>,
    ) -> Option<()> {
        loop {
            let command = tokio::select! {
                command = self.receive_command(commands) => command?,
                () = self.reset.notified() => return None,
            };
            match command.0 {
                Command::ReportStatus(caller) => drop(caller.send(Ok(()))),
                Command::Send { .. } => return self.commands.upgrade()?.send(command).ok(),
            }
        }
    }

    fn has_current_key(&self) -> bool {
        self.observer_address.is_some()
            || self
                .cluster
                .read_identity(self.link.replica, |own| own.transport_key == self.transport_key)
    }

    fn get_tls_config(&self) -> io::Result<Arc<rustls::ClientConfig>> {
        let mut configs = self.cluster.tls_configs.lock();
        if let Some(config) = configs.get(&self.transport_key) {
            return Ok(config.clone());
        }
        let mut config =
            tls::create_client_config(&self.transport_key.0).map_err(io::Error::other)?;
        config.alpn_protocols =
            [RESOLUTION_CLIENT_PROTOCOL, DATAGRAM_CLIENT_PROTOCOL, CLIENT_PROTOCOL]
                .map(Vec::from)
                .into();
        Ok(configs.entry(self.transport_key).or_insert(Arc::new(config)).clone())
    }

    async fn connect_stream(&self) -> io::Result<Box<TlsStream<TcpStream>>> {
        self.link.emulate_delays(2).await;
        let connector = TlsConnector::from(self.get_tls_config()?);
        let address = self.observer_address.clone().unwrap_or_else(|| {
            self.cluster
                .read_identity(self.link.replica, |own| own.addresses.client_address.clone())
        });
        let stream = dialing::connect_name(&address).await?;
        stream.set_nodelay(true)?;
        enable_keepalive(&stream)?;
        let server_name = stream.peer_addr()?.ip().into();
        let stream = connector.connect(server_name, stream).await?;
        // The round trip of TLS, and the delay of the messages that have waited for it.
        self.link.emulate_delays(3).await;
        Ok(Box::new(stream))
    }

    fn add_route(&self, message: &ClientMessage, sender: &Weak<Shared>) {
        let (mut routes, now) = (self.routes.lock(), self.cluster.get_time());
        for digest in message.list_reply_digests(self.cluster.get_id()) {
            routes.add_route(now, digest, sender.clone());
        }
    }

    fn list_senders(&self) -> Vec<Arc<Shared>> {
        self.routes.lock().list_senders().iter().filter_map(Weak::upgrade).collect()
    }

    /// Writes queued messages until the connection is unneeded or a write fails.
    async fn write_messages(
        &self,
        mut writer: impl AsyncWrite + Unpin,
        commands: &mut mpsc::UnboundedReceiver<QueuedCommand>,
        accepts_hedges: bool,
    ) -> io::Result<()> {
        let mut buffer = Vec::new();
        while let Some(queued) = self.receive_command(commands).await {
            let (command, release_at) = *queued;
            if let Some(release_at) = release_at {
                write_buffer(&mut writer, &mut buffer).await?;
                sleep_until(release_at).await;
            }
            match command {
                Command::Send { message, hedge_age, .. } => {
                    append_frame(&mut buffer, &message, hedge_age.filter(|_| accepts_hedges));
                    let reply_count = match &message {
                        ClientMessage::Request(request) => request.list_payments().len(),
                        ClientMessage::Query(_) => 1,
                    };
                    self.unanswered_count.fetch_add(reply_count, Relaxed);
                    self.reply_deadline.lock().get_or_insert_with(|| Instant::now() + IO_TIMEOUT);
                }
                Command::ReportStatus(caller) => drop(caller.send(Ok(()))),
            }
            if commands.is_empty() || buffer.len() >= MAX_WRITE_BYTES {
                write_buffer(&mut writer, &mut buffer).await?;
            }
        }
        Ok(())
    }

    async fn receive_command(
        &self,
        commands: &mut mpsc::UnboundedReceiver<QueuedCommand>,
    ) -> Option<QueuedCommand> {
        if self.is_home {
            return commands.recv().await;
        }
        loop {
            if let Ok(command) = timeout(IDLE_TIMEOUT, commands.recv()).await {
                return command;
            }
            let now = self.cluster.get_time();
            let needs_connection = |sender: &Arc<Shared>| {
                sender.state.lock().terminal.needs_connection(now, self.link.replica)
            };
            if !self.list_senders().iter().any(needs_connection) {
                return None;
            }
        }
    }

    /// Passes messages to their terminals until the connection fails or is detached.
    async fn read_messages(&self, reader: impl AsyncRead + Unpin) -> Result<(), ConnectionFailure> {
        let codec = LengthDelimitedCodec::builder()
            .little_endian()
            .max_frame_length(MAX_SERVER_MESSAGE_BYTES)
            .new_codec();
        let mut frames = FramedRead::with_capacity(reader, codec, READ_BUFFER_BYTES);
        let mut last_certificate = None;
        let mut delayed = VecDeque::<(Instant, ServerMessage)>::new();
        loop {
            let next_release = delayed.front().map(|(release_at, _)| *release_at);
            let frame = tokio::select! {
                biased;
                Some(()) = async { sleep_until(next_release?).await; Some(()) } => {
                    delayed.pop_front().into_iter().for_each(|(_, message)| self.deliver_message(message));
                    continue;
                }
                frame = frames.next(), if delayed.len() < MAX_DELAYED_MESSAGES => frame,
            };
            let message = match frame {
                Some(Ok(frame)) => decode::<ServerMessage>(&frame),
                Some(Err(error)) if error.kind() == ErrorKind::InvalidData => Err(error.into()),
                Some(Err(_)) | None => return Err(ConnectionFailure::Closed),
            };
            let message = message.map_err(|_| ConnectionFailure::Malformed)?;
            if message == ServerMessage::DETACHED || message == ServerMessage::PORT_FULL {
                for (release_at, earlier) in delayed {
                    sleep_until(release_at).await;
                    self.deliver_message(earlier);
                }
                return match (
                    message == ServerMessage::DETACHED,
                    self.unanswered_count.load(Relaxed),
                ) {
                    (true, 0) => Ok(()),
                    (true, _) => Err(ConnectionFailure::Closed),
                    (false, _) => Err(ConnectionFailure::PortFull),
                };
            }
            let message = message.expand_receipt(&mut last_certificate);
            if message.is_final_reply() {
                let reply_count = usize::from(!is_resolution(&message));
                _ = (self.unanswered_count)
                    .fetch_update(Relaxed, Relaxed, |count| count.checked_sub(reply_count));
                self.update_endpoint(|endpoint, _| endpoint.remove_request(&message.get_digest()));
            }
            match self.link.get_release_time().or(next_release) {
                Some(release_at) => delayed.push_back((release_at, message)),
                None => self.deliver_message(message),
            }
        }
    }

    /// A write succeeds once the kernel has buffered it, and a proxy may acknowledge bytes that it
    /// cannot deliver. So only a message from the replica shows that the connection works.
    async fn wait_for_reply_timeout(&self) {
        loop {
            let now = Instant::now();
            let deadline = self.reply_deadline.lock().unwrap_or(now + IO_TIMEOUT);
            if now >= deadline {
                return;
            }
            sleep_until(deadline).await;
        }
    }

    fn deliver_message(&self, message: ServerMessage) {
        *self.reply_deadline.lock() = None;
        let recipients = self.routes.lock().take_recipients(&message);
        let (digest, replica) = (message.get_digest(), self.link.replica);
        let reservation = match &message {
            ServerMessage::Receipt(receipt) if self.receives_resolutions.load(Relaxed) => {
                matches!(receipt.proof.entry.outcome, Outcome::Reserved { .. })
                    .then(|| receipt.get_position())
            }
            _ => None,
        };
        let copies = std::iter::repeat_n(message, recipients.len());
        for (recipient, message) in recipients.iter().filter_map(Weak::upgrade).zip(copies) {
            let message = match (is_resolution(&message), message) {
                (true, ServerMessage::Receipt(receipt)) => {
                    recipient.deliver_push(receipt).map(ServerMessage::Receipt)
                }
                (_, message) => Some(message),
            };
            let Some(message) = message else { continue };
            recipient.update_state(|state, now| {
                if let Some(reservation) = reservation
                    && state.terminal.awaits_reply(digest, replica)
                {
                    // The resolution has the digest of its request.
                    self.routes.lock().add_route(now, digest, Arc::downgrade(&recipient));
                    recipient.expect_push(state, replica, reservation);
                }
                state.terminal.handle_expanded_message(now, replica, message);
            });
        }
    }
}

fn is_resolution(message: &ServerMessage) -> bool {
    matches!(message, ServerMessage::Receipt(receipt) if receipt.proof.entry.operation.get_resolution().is_some())
}

fn append_frame(buffer: &mut Vec<u8>, message: &ClientMessage, hedge_age: Option<Micros>) {
    let start = buffer.len();
    buffer.extend([0; 4]);
    encode_client_message(buffer, message, hedge_age);
    let length = (buffer.len() - start - 4) as u32;
    buffer[start..start + 4].copy_from_slice(&length.to_le_bytes());
}

async fn write_buffer(
    writer: &mut (impl AsyncWrite + Unpin),
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    let bytes = std::mem::take(buffer);
    let write = async {
        writer.write_all(&bytes).await?;
        writer.flush().await
    };
    timeout(IO_TIMEOUT, write).await?
}
