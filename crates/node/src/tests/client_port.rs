//! The client port, over TLS on loopback.

mod memory;
mod strangers;

use std::net::{Ipv4Addr, SocketAddr};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpStream, UdpSocket, UnixListener};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use wulan_network::client_datagram::{SessionSecret, TerminalEndpoint, Transmission};
use wulan_network::tls;
use wulan_replica::ConnectionId;

use super::*;
use crate::archive::ArchiveLink;
use crate::http::bind_listener;
use crate::terminals::{Reply, append_frame, create_acceptor, start_client_port};
use crate::{ClientPortConfig, SessionRegistry};

const TRANSPORT_SEED: [u8; 32] = [3; 32];

struct Port {
    fixture: Fixture,
    sessions: Arc<SessionRegistry>,
    address: SocketAddr,
    /// For the socket of the archive.
    directory: tempfile::TempDir,
}

struct Connection(tokio_rustls::client::TlsStream<TcpStream>);

impl Port {
    fn start_port(config: ClientPortConfig) -> Self {
        let fixture = Fixture::new();
        fixture.verifier.start_workers(1).unwrap();
        let sessions = SessionRegistry::new(
            &config,
            fixture.cluster.committee.cluster_id,
            fixture.verifier.clone(),
            fixture.activity.clone(),
            Clock::new(),
        )
        .unwrap();
        let listener = bind_listener((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        let acceptor = create_acceptor(&TRANSPORT_SEED, config.accepts_datagrams).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let archive = ArchiveLink::new(&directory.path().join("archive.sock"));
        start_client_port(listener, acceptor, sessions.clone(), archive, config).unwrap();
        Self { fixture, sessions, address, directory }
    }

    async fn open_connection(&self) -> Connection {
        self.open_connection_with(Vec::new()).await
    }

    async fn open_connection_with(&self, alpn_protocols: Vec<Vec<u8>>) -> Connection {
        let key = tls::derive_transport_key(&TRANSPORT_SEED).unwrap();
        let mut config = tls::create_client_config(&key).unwrap();
        config.alpn_protocols = alpn_protocols;
        let connector = TlsConnector::from(Arc::new(config));
        let socket = TcpStream::connect(self.address).await.unwrap();
        Connection(connector.connect(tls::SERVER_NAME.try_into().unwrap(), socket).await.unwrap())
    }

    fn wait_for_requests(&self, count: usize) -> Vec<(ConnectionId, Request)> {
        let convert_event = |event| match event {
            Event::Request { connection, request } => (connection, request),
            _ => panic!("unexpected event"),
        };
        self.fixture.wait_for_events(count).into_iter().map(convert_event).collect()
    }

    /// Opens a connection, and makes it authenticated by giving it a receipt.
    async fn open_authenticated_connection(&self) -> (Connection, ConnectionId) {
        let mut connection = self.open_connection().await;
        connection.send_requests(&[self.fixture.sign_request(1, 0)]).await;
        let (id, request) = self.wait_for_requests(1).remove(0);
        self.send_receipts(id, 1, &[request]);
        assert!(matches!(connection.read_message().await, Some(ServerMessage::Receipt(_))));
        (connection, id)
    }

    fn send_receipts(&self, id: ConnectionId, height: Height, requests: &[Request]) {
        let recipients = (0..requests.len() as u32).map(|index| (id, index)).collect();
        self.sessions
            .deliver_reply(Reply::Receipts { block: create_block(height, requests), recipients });
    }
}

fn encode_requests(requests: &[Request]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for request in requests {
        append_frame(&mut bytes, &ClientMessage::Request(request.clone()));
    }
    bytes
}

impl Connection {
    async fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.unwrap();
        self.0.flush().await.unwrap();
    }

    async fn send_requests(&mut self, requests: &[Request]) {
        self.send_bytes(&encode_requests(requests)).await;
    }

    /// Returns `None` once the replica has closed the connection.
    async fn read_message(&mut self) -> Option<ServerMessage> {
        let read_frame = async {
            let mut frame = vec![0; self.0.read_u32_le().await.ok()? as usize];
            self.0.read_exact(&mut frame).await.ok()?;
            Some(decode(&frame).unwrap())
        };
        timeout(TEST_TIMEOUT, read_frame).await.unwrap()
    }

    async fn expect_refusal(&mut self, digest: Digest, reason: Refusal) {
        assert_eq!(self.read_message().await, Some(ServerMessage::Refusal { digest, reason }));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn resolution_is_sent_only_to_a_terminal_that_expects_it() {
    let port = Port::start_port(ClientPortConfig::default());
    let [resolved, later] = [1, 2].map(|nonce| port.fixture.sign_request(nonce, 0));
    for (protocol, expected) in
        [(RESOLUTION_CLIENT_PROTOCOL, &resolved), (DATAGRAM_CLIENT_PROTOCOL, &later)]
    {
        let mut connection = port.open_connection_with(vec![protocol.to_vec()]).await;
        connection.send_requests(std::slice::from_ref(&later)).await;
        let (id, _) = port.wait_for_requests(1).remove(0);
        let block = create_block(1, std::slice::from_ref(&resolved));
        port.sessions.deliver_reply(Reply::Resolutions { block, recipients: vec![(id, 0)] });
        port.send_receipts(id, 2, std::slice::from_ref(&later));
        assert_eq!(connection.read_message().await.unwrap().get_digest(), expected.digest);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn requests_arrive_in_any_fragments_and_receipts_share_their_certificate() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut connection = port.open_connection().await;
    let requests = [0, 100_000, 900].map(|size| port.fixture.sign_request(size as Micros, size));
    let bytes = encode_requests(&requests);
    let (head, tail) = bytes.split_at(400);
    for fragment in head.chunks(3).chain([tail]) {
        connection.send_bytes(fragment).await;
    }
    let (ids, received): (Vec<_>, Vec<_>) = port.wait_for_requests(3).into_iter().unzip();
    assert_eq!(received, requests);

    for height in [7, 8] {
        port.send_receipts(ids[0], height, &requests[..2]);
        let block = create_block(height, &requests[..2]);
        let full = ServerMessage::Receipt(Box::new(block.create_receipt(0).unwrap()));
        let short = ServerMessage::ShortReceipt { height, proof: block.create_proof(1).unwrap() };
        assert_eq!(connection.read_message().await, Some(full));
        assert_eq!(connection.read_message().await, Some(short));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn invalid_signatures_are_refused_and_then_end_the_connection() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut connection = port.open_connection().await;
    let valid_request = port.fixture.sign_request(99, 0);
    for index in 0..16 {
        let forged_request = port.fixture.forge_request(index);
        let digest = forged_request.digest;
        connection.send_requests(&[valid_request.clone(), forged_request]).await;
        connection.expect_refusal(digest, Refusal::InvalidSignature).await;
    }
    assert_eq!(connection.read_message().await, None);
    assert!(port.wait_for_requests(16).iter().all(|(_, request)| *request == valid_request));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_malformed_or_oversized_message_is_refused() {
    let port = Port::start_port(ClientPortConfig::default());
    for bytes in [&u32::MAX.to_le_bytes()[..], &[0, 0, 0, 0], &[2, 0, 0, 0, 9, 9]] {
        let mut connection = port.open_connection().await;
        connection.send_bytes(bytes).await;
        connection.expect_refusal(Digest::default(), Refusal::Malformed).await;
        assert_eq!(connection.read_message().await, None);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_unfinished_handshake_or_message_times_out() {
    let port =
        Port::start_port(ClientPortConfig { io_timeout_ms: 1_500, ..ClientPortConfig::default() });
    let (mut idle_connection, id) = port.open_authenticated_connection().await;
    let mut socket = TcpStream::connect(port.address).await.unwrap();
    let mut connection = port.open_connection().await;
    connection.send_bytes(&[100, 0, 0, 0, 0]).await;
    assert_eq!(connection.read_message().await, None);
    assert!(timeout(TEST_TIMEOUT, socket.read_u8()).await.unwrap().is_err());

    port.send_receipts(id, 2, &[port.fixture.sign_request(2, 0)]);
    assert!(idle_connection.read_message().await.is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_connections_evict_unauthenticated_ones_first() {
    let port =
        Port::start_port(ClientPortConfig { max_connections: 2, ..ClientPortConfig::default() });
    let (mut authenticated, id) = port.open_authenticated_connection().await;
    let mut previous = port.open_connection().await;
    for _ in 0..5 {
        let next = port.open_connection().await;
        assert_eq!(previous.read_message().await, None);
        previous = next;
    }
    assert_eq!(port.sessions.get_connection_count(), 2);
    port.send_receipts(id, 2, &[port.fixture.sign_request(2, 0)]);
    assert!(authenticated.read_message().await.is_some());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn concurrent_new_terminals_enter_a_port_that_is_full_of_established_ones() {
    let port =
        Port::start_port(ClientPortConfig { max_connections: 16, ..ClientPortConfig::default() });
    let mut connections = Vec::new();
    for _ in 0..16 {
        connections.push(port.open_authenticated_connection().await);
    }
    let (mut first, _second) = (port.open_connection().await, port.open_connection().await);
    first.send_bytes(&encode(&vec![u8::MAX])).await;
    assert!(first.read_message().await.is_some(), "the second new connection evicted the first");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_port_refuses_a_further_terminal_and_a_flood_evicts_none() {
    let port = Port::start_port(ClientPortConfig { max_connections: 16, ..Default::default() });
    let (mut terminals, mut flood) = (Vec::new(), Vec::new());
    for _ in 0..14 {
        terminals.push(port.open_authenticated_connection().await);
    }
    let (mut excess, _) = port.open_authenticated_connection().await;
    assert_eq!(excess.read_message().await, Some(ServerMessage::PORT_FULL));
    assert_eq!(excess.read_message().await, None);
    for _ in 0..40 {
        flood.push(port.open_connection().await);
    }
    assert_eq!(port.sessions.get_connection_count(), 16);
    for (connection, id) in &mut terminals {
        port.send_receipts(*id, 2, &[port.fixture.sign_request(2, 0)]);
        assert!(matches!(connection.read_message().await, Some(ServerMessage::Receipt(_))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_terminal_that_does_not_read_is_disconnected() {
    let config = ClientPortConfig { io_timeout_ms: 3_600_000, ..ClientPortConfig::default() };
    let port = Port::start_port(config);
    let (mut connection, id) = port.open_authenticated_connection().await;
    let block = create_block(2, &vec![port.fixture.sign_request(2, 0); 1_000]);
    for _ in 0..200 {
        let recipients = (0..1_000).map(|index| (id, index)).collect();
        port.sessions.deliver_reply(Reply::Receipts { block: block.clone(), recipients });
    }
    let mut message_count = 0;
    while connection.read_message().await.is_some() {
        message_count += 1;
    }
    assert!(message_count < 200_000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_stalled_core_makes_the_port_answer_busy() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut connection = port.open_connection().await;
    let request = port.fixture.sign_request(1, 100_000);
    connection.send_requests(&vec![request.clone(); 800]).await;
    connection.expect_refusal(request.digest, Refusal::Busy).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_overloaded_bank_is_refused_before_verification() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut connection = port.open_connection().await;
    for (bank, expected) in [(0, Refusal::Busy), (1, Refusal::InvalidSignature)] {
        let refused_banks = vec![bank].into();
        port.sessions
            .set_admission(wulan_replica::AdmissionState { refused_banks, ..Default::default() });
        let request = port.fixture.forge_request(1);
        connection.send_requests(std::slice::from_ref(&request)).await;
        connection.expect_refusal(request.digest, expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn in_process_submissions_get_their_replies_in_order() {
    let port = Port::start_port(ClientPortConfig::default());
    let (sessions, valid) = (port.sessions.clone(), port.fixture.sign_request(1, 0));
    let requests = [valid.clone(), port.fixture.forge_request(2), valid.clone()];
    let messages = requests.map(ClientMessage::Request).into();
    let replies =
        tokio::spawn(async move { sessions.exchange_messages(messages, TEST_TIMEOUT).await });
    let (id, request) = port.wait_for_requests(1).remove(0);
    port.send_receipts(id, 1, &[request]);
    let (replies, _) = replies.await.unwrap();
    let [
        Some(ServerMessage::Receipt(receipt)),
        Some(ServerMessage::Refusal { reason, .. }),
        repeat,
    ] = &replies[..]
    else {
        panic!("unexpected replies {replies:?}")
    };
    assert_eq!(
        (receipt.proof.entry.request_digest, *reason),
        (valid.digest, Refusal::InvalidSignature)
    );
    assert_eq!(*repeat, replies[0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_port_above_its_rate_serves_all_and_redirects_terminals_that_accept_notices() {
    let port =
        Port::start_port(ClientPortConfig { max_packets_per_s: 0, ..ClientPortConfig::default() });
    for alpn_protocols in [vec![], vec![CLIENT_PROTOCOL.to_vec()]] {
        let mut connection = port.open_connection_with(alpn_protocols.clone()).await;
        connection.send_requests(&[port.fixture.sign_request(1, 0)]).await;
        let (id, request) = port.wait_for_requests(1).remove(0);
        let expected = ServerMessage::Notice { digest: request.digest, notice: Notice::Redirect };
        port.send_receipts(id, 1, &[request]);
        if !alpn_protocols.is_empty() {
            assert_eq!(connection.read_message().await, Some(expected));
        }
        assert!(matches!(connection.read_message().await, Some(ServerMessage::Receipt(_))));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn datagrams_need_the_setting_and_a_terminal_that_offers_noise() {
    for (accepts_datagrams, offered, expected) in [
        (true, DATAGRAM_CLIENT_PROTOCOL, DATAGRAM_CLIENT_PROTOCOL),
        (false, DATAGRAM_CLIENT_PROTOCOL, CLIENT_PROTOCOL),
        // The offer of release 0.4.0.
        (true, b"wulan-client/2+noise", CLIENT_PROTOCOL),
    ] {
        let port = Port::start_port(ClientPortConfig { accepts_datagrams, ..Default::default() });
        let connection =
            port.open_connection_with(vec![offered.into(), CLIENT_PROTOCOL.into()]).await;
        assert_eq!(connection.0.get_ref().1.alpn_protocol(), Some(expected));
    }
}

struct DatagramTerminal {
    connection: Connection,
    endpoint: TerminalEndpoint,
    socket: UdpSocket,
}

impl DatagramTerminal {
    async fn open_terminal(port: &Port) -> Self {
        let mut connection = port.open_connection_with(vec![DATAGRAM_CLIENT_PROTOCOL.into()]).await;
        // The port reads this request after it has registered the session's secret.
        connection.send_requests(&[port.fixture.sign_request(1, 0)]).await;
        port.wait_for_requests(1);
        let secret = SessionSecret::export_secret(connection.0.get_ref().1).unwrap();
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        socket.connect(port.address).await.unwrap();
        let mut terminal =
            Self { connection, endpoint: TerminalEndpoint::new(0, &secret).unwrap(), socket };
        let handshake = terminal.take_datagram();
        terminal.socket.send(&handshake).await.unwrap();
        assert_eq!(terminal.receive_message().await, None);
        terminal
    }

    fn take_datagram(&mut self) -> Vec<u8> {
        match self.endpoint.drain_transmissions().next() {
            Some(Transmission::Datagram(datagram)) => datagram,
            _ => panic!("the endpoint has queued no datagram"),
        }
    }

    fn seal_request(&mut self, request: &Request) -> Vec<u8> {
        assert!(self.endpoint.try_send_message(0, &ClientMessage::Request(request.clone()), None));
        self.take_datagram()
    }

    async fn send_request(&mut self, request: &Request) {
        let datagram = self.seal_request(request);
        self.socket.send(&datagram).await.unwrap();
    }

    async fn settle_request(&mut self, port: &Port, created_at: Micros) {
        self.send_request(&port.fixture.sign_request(created_at, 0)).await;
        let (id, request) = port.wait_for_requests(1).remove(0);
        port.send_receipts(id, 1, &[request]);
        assert!(matches!(self.receive_message().await, Some(ServerMessage::Receipt(_))));
    }

    async fn receive_message(&mut self) -> Option<ServerMessage> {
        let mut buffer = [0; 2_000];
        let length = timeout(TEST_TIMEOUT, self.socket.recv(&mut buffer)).await.unwrap().unwrap();
        self.endpoint.handle_datagram(0, &buffer[..length])
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_reply_uses_the_transport_of_the_last_copy_of_its_request() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut terminal = DatagramTerminal::open_terminal(&port).await;
    let requests = [2, 3].map(|created_at| port.fixture.sign_request(created_at, 900));
    for request in &requests {
        terminal.send_request(request).await;
    }
    port.wait_for_requests(2);
    terminal.connection.send_requests(&requests[1..]).await;
    port.send_receipts(port.wait_for_requests(1)[0].0, 7, &requests);
    let [first, second] = [0, 1].map(|index| {
        ServerMessage::Receipt(Box::new(create_block(7, &requests).create_receipt(index).unwrap()))
    });
    assert_eq!(terminal.receive_message().await, Some(first));
    // The datagram may be lost, so the stream repeats its certificate.
    assert_eq!(terminal.connection.read_message().await, Some(second));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_poll_distinguishes_a_lost_request_from_a_pending_one() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut terminal = DatagramTerminal::open_terminal(&port).await;
    let [lost, pending] = [2, 3].map(|created_at| port.fixture.sign_request(created_at, 0));
    terminal.seal_request(&lost);
    terminal.send_request(&pending).await;
    port.wait_for_requests(1);
    terminal.endpoint.handle_timeout(SECOND);
    let poll = terminal.take_datagram();
    terminal.socket.send(&poll).await.unwrap();
    assert_eq!(terminal.receive_message().await, None);
    let transmissions = Vec::from_iter(terminal.endpoint.drain_transmissions());
    assert!(
        matches!(&transmissions[..], [Transmission::Stream(request, None)] if *request == lost)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replayed_and_malformed_datagrams_are_dropped() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut terminal = DatagramTerminal::open_terminal(&port).await;
    let requests = [2, 3].map(|created_at| port.fixture.sign_request(created_at, 0));
    let [first, second] = requests.each_ref().map(|request| terminal.seal_request(request));
    let malformed = [&second[..], &[9]].concat();
    for datagram in [&first, &first, &first[..10], &[], &[1; 3_000], &malformed, &second] {
        terminal.socket.send(datagram).await.unwrap();
    }
    let received = port.wait_for_requests(2).into_iter().map(|(_, request)| request);
    assert_eq!(Vec::from_iter(received), requests);
}

/// Only Linux routes all of 127.0.0.0/8 to loopback.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_datagram_from_another_address_than_the_connection_is_dropped() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut terminal = DatagramTerminal::open_terminal(&port).await;
    let requests = [2, 3].map(|created_at| port.fixture.sign_request(created_at, 0));
    let [first, second] = requests.each_ref().map(|request| terminal.seal_request(request));
    let other_socket = UdpSocket::bind("127.0.0.2:0").await.unwrap();
    other_socket.send_to(&first, port.address).await.unwrap();
    terminal.socket.send(&second).await.unwrap();
    assert_eq!(port.wait_for_requests(1)[0].1, requests[1]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_hedge_is_declined_only_while_requests_of_its_age_are_waiting() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut connection = port.open_connection().await;
    // Each accepted hedge stays unanswered, and is a sample for the later ones.
    for created_at in 0..1_000 {
        let request = port.fixture.sign_request(created_at, 0);
        let mut frame = Vec::new();
        encode_client_message(&mut frame, &ClientMessage::Request(request), Some(0));
        connection.send_bytes(&encode(&frame)).await;
        if timeout(Duration::from_millis(25), connection.0.get_ref().0.peek(&mut [0])).await.is_ok()
        {
            break;
        }
    }
    let reply = connection.read_message().await;
    let Some(ServerMessage::Notice { digest, notice: Notice::HedgeDeclined }) = reply else {
        panic!("{reply:?}")
    };
    assert!(port.wait_for_requests(2).iter().all(|(_, request)| request.digest != digest));
}

fn sign_proposal(fixture: &Fixture, approval_count: usize) -> Request {
    let (cluster, action) = (&fixture.cluster, ConsortiumAction::PinReplication(None));
    let admin = cluster.create_signer("admin", 0, 0);
    let operation = cluster.approve_action(action, 0, vec![admin.clone(); approval_count]);
    Request::sign(&*admin, &cluster.committee.cluster_id, 1, operation, &[]).unwrap()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_oversized_operation_is_refused_before_verification() {
    let port = Port::start_port(ClientPortConfig::default());
    let mut connection = port.open_connection().await;
    let requests = [1_300, 4].map(|count| sign_proposal(&port.fixture, count));
    connection.send_requests(&requests).await;
    assert_eq!(port.wait_for_requests(1)[0].1.digest, requests[1].digest);
    connection.expect_refusal(requests[0].digest, Refusal::Malformed).await;
    assert_eq!(port.fixture.activity.counters.verified_signatures.get(), 5);
}

#[test]
fn approvals_count_towards_a_group_of_signatures() {
    let requests = vec![sign_proposal(&Fixture::new(), 4); 3];
    let work = crate::verifier::MemberWork::Forward { from: 1, requests };
    assert_eq!(work.get_signature_count(), 15);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_a_member_reaches_the_archive_and_only_for_reads() {
    let port = Port::start_port(ClientPortConfig::default());
    let listener = UnixListener::bind(port.directory.path().join("archive.sock")).unwrap();
    let (cluster, mut genesis) =
        (&port.fixture.cluster, Genesis::clone(&port.fixture.cluster.genesis));
    genesis.members[0].client_address = port.address.to_string();
    genesis.members[0].transport_key =
        PublicKey(tls::derive_transport_key(&TRANSPORT_SEED).unwrap());
    let history = KeyHistory::new(&genesis, cluster.committee.scheme.clone());
    let find_segment = |role, height| {
        let keyring =
            Keyring { signer: cluster.create_signer(role, 1, 0), ..cluster.create_keyring(1) };
        let catalog = wulan_archive::connect_to_peers(&history, &keyring).remove(0).1;
        tokio::task::spawn_blocking(move || catalog.find_segment(height))
    };
    assert!(find_segment("terminal", 1).await.unwrap().is_err());
    let accept_socket = async || timeout(TEST_TIMEOUT, listener.accept()).await.unwrap().unwrap().0;
    let expect_frame = async |socket: &mut tokio::net::UnixStream, expected: Vec<u8>| {
        let mut received = vec![0; expected.len()];
        socket.read_exact(&mut received).await.unwrap();
        assert_eq!(received, expected);
    };
    let lookup = find_segment("signing", 2);
    let mut socket = accept_socket().await;
    expect_frame(&mut socket, encode(&(3u32, 6u8, 1u16))).await;
    socket.write_all(&encode(&(1u32, 6u8))).await.unwrap();
    expect_frame(&mut socket, encode(&(9u32, 0u8, 2u64))).await;
    socket.write_all(&encode(&(2u32, 0u8, 0u8))).await.unwrap();
    assert_eq!(lookup.await.unwrap().unwrap(), None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn stopping_port_refuses_new_requests_and_delivers_earlier_receipts() {
    let port = Port::start_port(ClientPortConfig::default());
    let (mut connection, id) = port.open_authenticated_connection().await;
    let requests = [2, 3].map(|created_at| port.fixture.sign_request(created_at, 0));
    connection.send_requests(&requests[..1]).await;
    port.wait_for_requests(1);
    port.sessions.begin_stop();
    connection.send_requests(&requests[1..]).await;
    connection.expect_refusal(requests[1].digest, Refusal::NotReady).await;
    port.send_receipts(id, 2, &requests[..1]);
    assert!(matches!(connection.read_message().await, Some(ServerMessage::Receipt(_))));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn terminals_beyond_the_connections_continue_with_datagrams_up_to_their_own_limit() {
    let config =
        ClientPortConfig { max_connections: 2, max_detached_sessions: 3, ..Default::default() };
    let (port, mut terminals) = (Port::start_port(config), Vec::new());
    for _ in 0..5 {
        let mut terminal = DatagramTerminal::open_terminal(&port).await;
        terminal.settle_request(&port, 2).await;
        terminals.push(terminal);
    }
    let mut refused = terminals.pop().unwrap();
    assert_eq!(refused.connection.read_message().await, Some(ServerMessage::PORT_FULL));
    refused.send_request(&port.fixture.sign_request(3, 0)).await;
    let reset_length = timeout(TEST_TIMEOUT, refused.socket.recv(&mut [0; 2_000])).await.unwrap();
    assert_eq!(reset_length.unwrap(), 8);

    let mut flood = Vec::new();
    for _ in 0..5 {
        flood.push(DatagramTerminal::open_terminal(&port).await);
    }
    assert_eq!((port.sessions.get_connection_count(), port.sessions.get_detached_count()), (2, 3));
    for terminal in &mut terminals[..3] {
        assert_eq!(terminal.connection.read_message().await, Some(ServerMessage::DETACHED));
        assert_eq!(terminal.connection.read_message().await, None);
    }
    for terminal in &mut terminals {
        terminal.settle_request(&port, 3).await;
    }
}

/// Lists the local ports of the sockets to `server_port` that their owners have not closed.
fn list_client_ports(server_port: u16) -> Vec<u16> {
    // ESTABLISHED and CLOSE_WAIT.
    const OPEN_STATES: [&str; 2] = ["01", "08"];
    let parse_port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
    let parse_line = |line: &str| {
        let fields = Vec::from_iter(line.split_whitespace());
        let is_open = parse_port(fields[2])? == server_port && OPEN_STATES.contains(&fields[3]);
        parse_port(fields[1]).filter(|_| is_open)
    };
    std::fs::read_to_string("/proc/net/tcp").unwrap().lines().filter_map(parse_line).collect()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_detached_client_keeps_its_session_and_connects_again_for_a_large_request() {
    let port = Port::start_port(ClientPortConfig { max_connections: 2, ..Default::default() });
    let keys = &port.fixture.cluster;
    let mut genesis = Genesis::clone(&keys.genesis);
    genesis.members[0].client_address = port.address.to_string();
    genesis.members[0].transport_key =
        PublicKey(tls::derive_transport_key(&TRANSPORT_SEED).unwrap());
    let cluster = wulan_client::Cluster::with_scheme(genesis.into(), keys.committee.scheme.clone());
    let signer = keys.create_signer("terminal", 0, 0);
    let client = wulan_client::Client::new(cluster.unwrap(), signer, 0, Default::default());
    // A dropped submission has no timer, so only the connection can repeat its request.
    let send_request = |request: &Request| {
        drop(client.start_request(request.clone(), None, TEST_TIMEOUT));
    };
    let (deadline, mut flood) = (std::time::Instant::now() + TEST_TIMEOUT, Vec::new());
    // A connection that is evicted before its datagram handshake is closed instead.
    while port.sessions.get_detached_count() == 0 {
        assert!(std::time::Instant::now() < deadline, "no session was detached");
        _ = client.connect().await;
        tokio::time::sleep(Duration::from_millis(100)).await;
        flood.extend([port.open_connection().await, port.open_connection().await]);
    }
    let requests = [0, 5_000].map(|size| port.fixture.sign_request(size as Micros, size));
    send_request(&requests[0]);
    let (detached_id, _) = port.wait_for_requests(1).remove(0);
    assert_eq!(port.sessions.get_connection_count(), 2);
    // The client closes its socket once it has read the notice.
    let get_port = |own: &Connection| own.0.get_ref().0.local_addr().unwrap().port();
    let flood_ports = Vec::from_iter(flood.iter().map(get_port));
    while list_client_ports(port.address.port()).iter().any(|own| !flood_ports.contains(own)) {
        assert!(std::time::Instant::now() < deadline, "the client has not read the notice");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    send_request(&requests[1]);
    let (ids, received): (Vec<_>, Vec<_>) = port.wait_for_requests(2).into_iter().unzip();
    assert!(ids.iter().all(|&id| id > detached_id), "{ids:?} after {detached_id}");
    assert!(requests.iter().all(|request| received.contains(request)));
}
