//! Connections between members' archives. They use the client port, whose address and TLS key the
//! ledger already has. Only members may read, since a segment holds every bank's entries.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use rustls::{ClientConnection, ConnectionCommon, StreamOwned};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};
use wulan_network::tls;
use wulan_types::{Committee, Identity, KeyHistory, Keyring, ReplicaId, Signable, Signed};

use super::client::{Client, Connector, RemoteCatalog};
use crate::{LocalArchive, PeerCatalog};

/// The ALPN identifier with which an archive connects to another member's client port.
pub const ARCHIVE_PROTOCOL: &[u8] = b"wulan-archive/1";
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// For a whole exchange, so that single bytes cannot extend it.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(20);
/// The index of the signer, and its signature of [`PeerAccess`].
const ACCESS_BYTES: usize = size_of::<ReplicaId>() + 64;

/// What a connecting member signs. It is valid only for one TLS session.
#[derive(BorshSerialize)]
struct PeerAccess {
    channel_binding: [u8; 32],
}

impl Signable for PeerAccess {
    const DOMAIN: &'static str = "archive-access";
}

impl PeerAccess {
    fn from_session<Data>(session: &ConnectionCommon<Data>) -> io::Result<Self> {
        let result = session.export_keying_material([0; 32], b"EXPORTER-Channel-Binding", None);
        Ok(Self { channel_binding: result.map_err(io::Error::other)? })
    }
}

/// Reads the first message of an accepted connection, and returns the member that has signed it.
pub async fn read_peer_access<S: AsyncRead + AsyncWrite + Unpin>(
    stream: &mut tokio_rustls::server::TlsStream<S>,
    committee: &Committee,
) -> io::Result<ReplicaId> {
    let mut bytes = [0; ACCESS_BYTES];
    stream.read_exact(&mut bytes).await?;
    let (signer, signature) = BorshDeserialize::try_from_slice(&bytes)?;
    let value = PeerAccess::from_session(stream.get_ref().1)?;
    if !committee.verify_signed(&Signed { value, signer, signature }) {
        return Err(io::Error::other("an archive's connection lacks the signature of a member"));
    }
    Ok(signer)
}

/// Connects an authenticated member to the own archive process, for reads only.
pub async fn forward_peer(
    stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    archive: Arc<LocalArchive>,
    member: ReplicaId,
) -> io::Result<()> {
    let socket = tokio::task::spawn_blocking(move || archive.open_peer_stream(member)).await??;
    socket.set_nonblocking(true)?;
    let mut socket = tokio::net::UnixStream::from_std(socket)?;
    tokio::io::copy_bidirectional_with_sizes(stream, &mut socket, 1 << 10, 256 << 10).await?;
    Ok(())
}

/// Returns the archives of the other members. Each connects when it is first read.
pub fn connect_to_peers(history: &KeyHistory, keyring: &Keyring) -> Vec<PeerCatalog> {
    let peers = (0..).zip(history.get_identities()).filter(|&(id, _)| id != keyring.own_id);
    let create_catalog = |(id, identity): (ReplicaId, &Identity)| {
        let connector = PeerConnector { identity: identity.clone(), keyring: keyring.clone() };
        (id, Arc::new(RemoteCatalog(Client::new(connector))) as _)
    };
    peers.map(create_catalog).collect()
}

struct TimedSocket {
    socket: TcpStream,
    deadline: Instant,
}

impl TimedSocket {
    fn get_remaining_time(&self) -> io::Result<Duration> {
        let remaining = self.deadline.saturating_duration_since(Instant::now());
        if remaining.is_zero() { Err(io::ErrorKind::TimedOut.into()) } else { Ok(remaining) }
    }
}

impl Read for TimedSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.set_read_timeout(Some(self.get_remaining_time()?))?;
        self.socket.read(buffer)
    }
}

impl Write for TimedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.set_write_timeout(Some(self.get_remaining_time()?))?;
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

struct PeerConnector {
    identity: Identity,
    keyring: Keyring,
}

impl Connector for PeerConnector {
    type Stream = StreamOwned<ClientConnection, TimedSocket>;

    fn open_stream(&self) -> io::Result<Self::Stream> {
        let address = &self.identity.addresses.client_address;
        let socket = (address.to_socket_addrs()?)
            .find_map(|address| TcpStream::connect_timeout(&address, CONNECT_TIMEOUT).ok())
            .ok_or_else(|| io::Error::other(format!("cannot connect to {address}")))?;
        socket.set_nodelay(true)?;
        let mut socket = TimedSocket { socket, deadline: Instant::now() + CONNECT_TIMEOUT };
        let mut config =
            tls::create_client_config(&self.identity.transport_key.0).map_err(io::Error::other)?;
        config.alpn_protocols = vec![ARCHIVE_PROTOCOL.to_vec()];
        let server_name = tls::SERVER_NAME.try_into().map_err(io::Error::other)?;
        let mut session =
            ClientConnection::new(Arc::new(config), server_name).map_err(io::Error::other)?;
        session.complete_io(&mut socket)?;
        let access = self.keyring.sign_value(PeerAccess::from_session(&session)?);
        let mut stream = StreamOwned::new(session, socket);
        Write::write_all(&mut stream, &borsh::to_vec(&(access.signer, access.signature))?)?;
        Ok(stream)
    }

    fn start_exchange(&self, stream: &mut Self::Stream) {
        stream.sock.deadline = Instant::now() + EXCHANGE_TIMEOUT;
    }
}
