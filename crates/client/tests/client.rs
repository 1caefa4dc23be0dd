//! The asynchronous client against scripted TLS servers on loopback.
#![allow(clippy::unwrap_used)]

mod support;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use support::{READ, certify_entry, certify_outcome, create_receipt};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, UdpSocket};
use tokio::task::JoinSet;
use tokio_rustls::TlsAcceptor;
use wulan_client::{Client, ClientError, ClientOptions, Cluster, Resolution, Settlement};
use wulan_network::client_datagram::{ReplicaEndpoint, SessionSecret, TerminalDatagram};
use wulan_network::tls;
use wulan_types::testing::{TestCluster, create_member, derive_seed};
use wulan_types::*;

#[derive(Clone, Copy, PartialEq)]
enum Behaviour {
    Answer,
    Ignore,
    RefuseConnections,
    UseWrongKey,
    SendGarbage,
    Close,
    /// Rejects every request as expired, and refuses every query with this reason.
    Expire(Refusal),
    /// Discards the bytes of its first connection, like a proxy that has lost the flow.
    IgnoreFirstConnection,
    /// Answers this many requests in datagrams, and then ignores all datagrams.
    AnswerDatagrams(usize),
    /// Loses the reply to each request in a datagram, and then reports a delay.
    LoseDatagrams,
    /// Reserves every request and promises to push its resolution, which it does if this is true.
    /// Otherwise it answers no query for resolutions either.
    Reserve(bool),
}
use Behaviour::*;

/// The requests that [`AnswerDatagrams`] has received in datagrams.
static DATAGRAM_REQUEST_COUNT: AtomicUsize = AtomicUsize::new(0);

static BUNDLE_COUNT: AtomicUsize = AtomicUsize::new(0);

static LOST_REPLY_COUNT: AtomicUsize = AtomicUsize::new(0);

static RESOLUTION_QUERY_COUNT: AtomicUsize = AtomicUsize::new(0);

fn create_resolution(
    keys: &TestCluster,
    reservation: EntryPosition,
    digest: Digest,
) -> Box<Receipt> {
    let account = AccountId { bank: BankId(0), number: 0 };
    let transfer = ReferencedTransfer::new(account, account, 1, "INV".parse().unwrap(), &[]).into();
    let operation =
        Operation::Resolution(ResolvedReservation { reservation, reason: None, transfer }.into());
    let id = RequestId::new(PublicKey::default(), 0);
    let entry = Entry { id, request_digest: digest, operation, outcome: Outcome::Settled };
    certify_entry(keys, reservation.height + 1, entry)
}

async fn serve_datagrams(
    keys: TestCluster,
    socket: Arc<UdpSocket>,
    mut endpoint: ReplicaEndpoint,
    behaviour: Behaviour,
) {
    let mut buffer = [0; 2_000];
    while let Ok((length, source)) = socket.recv_from(&mut buffer).await {
        let reply = match endpoint.open_datagram(&buffer[..length]).unwrap() {
            TerminalDatagram::Handshake(response) => Some(response),
            TerminalDatagram::Poll(poll) => endpoint.seal_poll_answer(poll),
            TerminalDatagram::Request(request, _) => {
                let digest = request.digest;
                endpoint.remove_request(&digest);
                let receipt =
                    endpoint.seal_message(ServerMessage::Receipt(create_receipt(&keys, &request)));
                if behaviour == LoseDatagrams {
                    LOST_REPLY_COUNT.fetch_add(1, Relaxed);
                    endpoint.seal_message(ServerMessage::Notice { digest, notice: Notice::Delayed })
                } else {
                    DATAGRAM_REQUEST_COUNT.fetch_add(1, Relaxed);
                    receipt
                }
            }
        };
        if !matches!(behaviour, AnswerDatagrams(count) if DATAGRAM_REQUEST_COUNT.load(Relaxed) > count)
        {
            socket.send_to(&reply.unwrap(), source).await.unwrap();
        }
    }
}

async fn serve_terminals(
    keys: TestCluster,
    listener: TcpListener,
    datagram_socket: Arc<UdpSocket>,
    id: ReplicaId,
    mut behaviour: Behaviour,
) {
    let seed = derive_seed("transport", id, u32::from(behaviour == UseWrongKey));
    let mut config = tls::create_server_config(&seed).unwrap();
    config.alpn_protocols.extend(
        matches!(behaviour, AnswerDatagrams(_) | LoseDatagrams)
            .then(|| DATAGRAM_CLIENT_PROTOCOL.to_vec()),
    );
    config
        .alpn_protocols
        .extend(matches!(behaviour, Reserve(_)).then(|| RESOLUTION_CLIENT_PROTOCOL.to_vec()));
    let acceptor = TlsAcceptor::from(Arc::new(config));
    let mut datagram_tasks = JoinSet::new();
    while let Ok((stream, _)) = listener.accept().await {
        let Ok(mut stream) = acceptor.accept(stream).await else { continue };
        if let AnswerDatagrams(_) | LoseDatagrams = behaviour {
            let socket = datagram_socket.clone();
            datagram_tasks.abort_all();
            let secret = SessionSecret::export_secret(stream.get_ref().1).unwrap();
            let endpoint = ReplicaEndpoint::new(&secret);
            datagram_tasks.spawn(serve_datagrams(keys.clone(), socket, endpoint, behaviour));
        }
        while let Ok(length) = stream.read_u32_le().await {
            let mut frame = vec![0; length as usize];
            stream.read_exact(&mut frame).await.unwrap();
            let request = match decode(&frame).unwrap() {
                ClientMessage::Request(request) => request,
                ClientMessage::Query(ref signed)
                    if let QueryKind::Resolutions { reservations, .. } = &signed.query.kind =>
                {
                    RESOLUTION_QUERY_COUNT.fetch_add(1, Relaxed);
                    let blocks = reservations.iter().map(|&reservation| {
                        let receipt = create_resolution(&keys, reservation, Digest::default());
                        BlockResolutions {
                            certificate: receipt.certificate,
                            proofs: vec![receipt.proof],
                        }
                    });
                    let digest = signed.query.compute_digest(&keys.committee.cluster_id);
                    let answer = QueryAnswer::Resolutions(blocks.collect());
                    if behaviour != Reserve(false) {
                        let message = ServerMessage::Answer { digest, answer };
                        stream.write_all(&encode(&encode(&message))).await.unwrap();
                    }
                    continue;
                }
                query => {
                    let Expire(mut reason) = behaviour else { panic!("no request") };
                    // The latest summary is never pruned, so `TooOld` would mean a slow clock.
                    if matches!(&query, ClientMessage::Query(own) if own.query.kind == QueryKind::LatestSummary)
                    {
                        reason = Refusal::NotAuthorized;
                    }
                    let digest = query.compute_digest(&keys.committee.cluster_id);
                    let refusal = ServerMessage::Refusal { digest, reason };
                    stream.write_all(&encode(&encode(&refusal))).await.unwrap();
                    continue;
                }
            };
            if behaviour == Close {
                break;
            }
            BUNDLE_COUNT.fetch_add(usize::from(request.is_bundle()), Relaxed);
            let mut checks = Vec::new();
            assert!(request.add_checks(&keys.committee.cluster_id, &mut checks));
            assert!(Ed25519.verify_all(&checks));
            for payment in request.list_payments() {
                let reply = match behaviour {
                    Ignore | IgnoreFirstConnection => continue,
                    Expire(_) => {
                        let outcome = Outcome::Rejected(Rejection::Expired);
                        encode(&ServerMessage::Receipt(certify_outcome(&keys, payment, outcome)))
                    }
                    SendGarbage => vec![255; 9],
                    Reserve(is_pushed) => {
                        let outcome = Outcome::Reserved { deadline: Micros::MAX / 2 };
                        let receipt = certify_outcome(&keys, payment, outcome);
                        let resolution =
                            create_resolution(&keys, receipt.get_position(), payment.digest);
                        let reply = encode(&ServerMessage::Receipt(receipt));
                        stream.write_all(&encode(&reply)).await.unwrap();
                        if !is_pushed {
                            continue;
                        }
                        tokio::time::sleep(Duration::from_millis(50)).await;
                        encode(&ServerMessage::Receipt(resolution))
                    }
                    _ => encode(&ServerMessage::Receipt(create_receipt(&keys, payment))),
                };
                // The client closes the connection at the first garbage.
                _ = stream.write_all(&encode(&reply)).await;
            }
        }
        if behaviour == IgnoreFirstConnection {
            behaviour = Answer;
        }
    }
}

/// Returns a client whose home is replica 0, and the bound sockets that do not listen.
fn start_servers(behaviours: [Behaviour; 4], options: ClientOptions) -> (Client, Vec<TcpSocket>) {
    let (keys, closed_sockets) = start_cluster(behaviours);
    let cluster = Cluster::new(keys.genesis.clone()).unwrap();
    (Client::new(cluster, keys.create_signer("terminal", 0, 0), 0, options), closed_sockets)
}

/// Binds one port for both TCP and UDP. A free TCP port may be in use for UDP.
fn bind_sockets() -> (TcpSocket, Arc<UdpSocket>) {
    loop {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        if let Ok(datagram_socket) = std::net::UdpSocket::bind(socket.local_addr().unwrap()) {
            datagram_socket.set_nonblocking(true).unwrap();
            return (socket, UdpSocket::from_std(datagram_socket).unwrap().into());
        }
    }
}

/// Each server accepts one connection at a time.
fn start_cluster(behaviours: [Behaviour; 4]) -> (TestCluster, Vec<TcpSocket>) {
    let mut members = Vec::new();
    let mut sockets = Vec::new();
    for id in 0..4 {
        let (socket, datagram_socket) = bind_sockets();
        let client_address = socket.local_addr().unwrap().to_string();
        members.push(Member { client_address, ..create_member(&Ed25519, id, 1, 1, 1) });
        sockets.push((socket, datagram_socket));
    }
    let genesis = Genesis {
        name: "test".into(),
        parameters: Parameters::create_with_latest_rules(Policy::Learned),
        members,
    };
    let keys = TestCluster::from_genesis(genesis, Arc::new(Ed25519));
    let mut closed_sockets = Vec::new();
    for ((id, (socket, datagram_socket)), behaviour) in (0..).zip(sockets).zip(behaviours) {
        if behaviour == RefuseConnections {
            closed_sockets.push(socket);
        } else {
            tokio::spawn(serve_terminals(
                keys.clone(),
                socket.listen(16).unwrap(),
                datagram_socket,
                id,
                behaviour,
            ));
        }
    }
    (keys, closed_sockets)
}

async fn save_request(client: Client) {
    let request = client.sign_request(READ, &[7; 900]).unwrap();
    let Resolution::Saved(receipt) = client.submit_request(request.clone()).await else {
        panic!("the request was not saved")
    };
    assert_eq!(receipt.proof.entry.request_digest, request.digest);
}

#[tokio::test]
async fn concurrent_requests_survive_every_kind_of_faulty_home() {
    for home in [Answer, Ignore, RefuseConnections, UseWrongKey, SendGarbage, Close] {
        let (client, _sockets) = start_servers([home, Answer, Answer, Answer], Default::default());
        (0..200).map(|_| save_request(client.clone())).collect::<JoinSet<_>>().join_all().await;
    }
    assert!(BUNDLE_COUNT.load(Relaxed) > 0);
}

#[tokio::test]
async fn pushed_resolution_needs_no_query_and_a_withheld_one_comes_from_another_replica() {
    for is_pushed in [true, false] {
        let (client, _sockets) =
            start_servers([Reserve(is_pushed), Answer, Answer, Answer], Default::default());
        // The last one follows the detection, and so has a watch.
        for _ in 0..3 {
            let resolution = client.submit_request(client.sign_request(READ, &[]).unwrap()).await;
            let Resolution::Saved(receipt) = resolution else { panic!("{resolution:?}") };
            assert_eq!(receipt.proof.entry.outcome, Outcome::Settled);
        }
        // A pause of this process may cause one comparison.
        assert_eq!(RESOLUTION_QUERY_COUNT.load(Relaxed) >= 3, !is_pushed);
    }
}

#[tokio::test]
async fn prepared_requests_are_signed_alone_or_in_bundles_when_they_are_sent() {
    let (client, _sockets) = start_servers([Answer; 4], Default::default());
    for request_count in [1, 200] {
        let requests = (0..request_count).map(|_| client.prepare_request(None, READ, &[7; 900]));
        let submissions = requests.map(|request| client.submit_request(request.unwrap()));
        let resolutions = futures_util::future::join_all(submissions).await;
        assert!(resolutions.iter().all(|resolution| matches!(resolution, Resolution::Saved(_))));
    }
}

#[tokio::test]
async fn terminals_of_a_dead_home_share_one_connection_to_each_other_replica() {
    let (keys, _sockets) = start_cluster([RefuseConnections, Answer, Answer, Answer]);
    let cluster = Cluster::new(keys.genesis.clone()).unwrap();
    let create_client = |index| {
        let signer = keys.create_signer("terminal", 0, index);
        Client::new(cluster.clone(), signer, 0, ClientOptions::default())
    };
    let clients: Vec<_> = (0..300).map(create_client).collect();
    clients.iter().cloned().map(save_request).collect::<JoinSet<_>>().join_all().await;
}

#[tokio::test]
async fn receipt_reaches_every_terminal_that_sent_the_request_on_a_shared_connection() {
    let (keys, _sockets) =
        start_cluster([RefuseConnections, Answer, RefuseConnections, RefuseConnections]);
    let cluster = Cluster::new(keys.genesis.clone()).unwrap();
    let [first, second] = [0, 1].map(|index| {
        let signer = keys.create_signer("terminal", 0, index);
        Client::new(cluster.clone(), signer, 0, ClientOptions::default())
    });
    let request = first.sign_request(READ, &[]).unwrap();
    let expected = Resolution::Saved(create_receipt(&keys, &request));
    let resolutions = tokio::join!(
        first.submit_request_to(request.clone(), 1),
        second.submit_request_to(request, 1)
    );
    assert_eq!(resolutions, (expected.clone(), expected));
}

#[tokio::test]
async fn connect_rejects_a_server_with_another_key() {
    let (client, _) = start_servers([UseWrongKey; 4], ClientOptions::default());
    assert!(matches!(client.connect().await, Err(ClientError::Connection { replica: 0, .. })));
    let (client, _) = start_servers([Answer; 4], ClientOptions::default());
    client.connect().await.unwrap();
}

#[tokio::test]
async fn timeout_is_unknown() {
    let options = ClientOptions { timeout: Some(Duration::from_millis(200)), ..Default::default() };
    let (client, _sockets) = start_servers([RefuseConnections; 4], options);
    let request = client.sign_request(READ, &[]).unwrap();
    assert_eq!(client.submit_request(request).await, Resolution::Unknown);
}

#[tokio::test]
async fn expiry_is_final_only_for_an_operation_that_is_not_idempotent() {
    check_expiry(Refusal::TooOld).await;
    check_expiry(Refusal::NotAuthorized).await;
}

async fn check_expiry(query_refusal: Refusal) {
    let (client, _) = start_servers([Expire(query_refusal); 4], ClientOptions::default());
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    for (operation, is_final) in [
        (Operation::create_transfer(from, to, 1, None, &[]), true),
        (Operation::create_transfer(from, to, 1, "INV-1".parse().ok(), &[]), false),
        (Operation::Bank(BankAction::OpenAccount { account: from }.into()), false),
    ] {
        let request = client.sign_request(operation, &[]).unwrap();
        assert_eq!(request.id.nonce.to_le_bytes().starts_with(b"idem"), !is_final);
        match (client.submit_request(request.clone()).await, client.settle_request(request).await) {
            (Resolution::Saved(_), Settlement::Saved(_)) if is_final => {}
            (Resolution::Unknown, Settlement::Inconclusive(Rejection::Expired)) if !is_final => {}
            results => panic!("is_final is {is_final}, but the results are {results:?}"),
        }
    }
}

#[tokio::test]
async fn connection_that_owes_a_reply_is_replaced() {
    let behaviours =
        [IgnoreFirstConnection, RefuseConnections, RefuseConnections, RefuseConnections];
    let (client, _sockets) = start_servers(behaviours, ClientOptions::default());
    save_request(client).await;
}

#[tokio::test]
async fn emulated_delay_applies_in_both_directions() {
    const DELAY: Duration = Duration::from_millis(50);
    let options =
        ClientOptions { delay_to_replica: Some(Arc::new(|_| DELAY)), ..Default::default() };
    let (client, _) = start_servers([Answer; 4], options);
    client.connect().await.unwrap();
    let started_at = Instant::now();
    save_request(client).await;
    assert!(started_at.elapsed() >= 2 * DELAY);
}

#[tokio::test]
async fn requests_use_datagrams_and_return_to_the_stream_when_those_are_lost() {
    let behaviours = [AnswerDatagrams(3), RefuseConnections, RefuseConnections, RefuseConnections];
    let (client, _sockets) = start_servers(behaviours, ClientOptions::default());
    for request_index in 0.. {
        assert!(request_index < 600, "the client sends no datagrams");
        save_request(client.clone()).await;
        if DATAGRAM_REQUEST_COUNT.load(Relaxed) > 3 {
            break;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    save_request(client).await;
    // The lost request, and at most one repetition within the path's timeout.
    assert!((4..=5).contains(&DATAGRAM_REQUEST_COUNT.load(Relaxed)));
}

/// After a reported delay, the terminal itself would repeat the request only after the timeout.
#[tokio::test]
async fn request_whose_reply_is_lost_is_repeated_on_the_stream() {
    let options = ClientOptions { timeout: Some(Duration::from_secs(4)), ..Default::default() };
    let (client, _sockets) = start_servers([LoseDatagrams, Ignore, Ignore, Ignore], options);
    for request_index in 0.. {
        assert!(request_index < 600, "the client sends no datagrams");
        save_request(client.clone()).await;
        if LOST_REPLY_COUNT.load(Relaxed) >= 3 {
            break;
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}
