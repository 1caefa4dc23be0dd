//! Scripted TLS servers on loopback that answer queries.
#![allow(dead_code, reason = "each test binary uses a part")]

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use wulan_client::{Client, ClientOptions, Cluster};
use wulan_network::tls;
use wulan_types::testing::{TestCluster, create_header, create_member, derive_seed};
use wulan_types::*;

/// Starts four servers, and returns their keys and genesis.
pub async fn start_servers(
    create_answer: impl Fn(&Keyring, QueryKind) -> QueryAnswer + Clone + Send + 'static,
) -> TestCluster {
    start_refusing_servers(move |keyring, kind| Ok(create_answer(keyring, kind))).await
}

pub async fn start_refusing_servers(
    create_result: impl Fn(&Keyring, QueryKind) -> Result<QueryAnswer, Refusal> + Clone + Send + 'static,
) -> TestCluster {
    start_partly_silent_servers(move |keyring, kind| Some(create_result(keyring, kind))).await
}

/// Returns the latest summary of a ledger whose blocks below 1,000 have no commitments.
pub fn create_upgraded_summary(keyring: &Keyring, oldest_height: Height) -> QueryAnswer {
    let (feeds_root, history_root, positions_digest) = Default::default();
    let (first_height, bank_count) = (1_000, 4);
    let summary = BlockSummary {
        first_height,
        oldest_height,
        bank_count,
        feeds_root,
        history_root,
        positions_digest,
    };
    // A complete page must cover this header, and those of the tests end at low heights.
    let header = create_header(oldest_height, &[]);
    let certificate =
        certify_header(keyring, BlockHeader { summary_digest: summary.compute_digest(), ..header });
    QueryAnswer::Summary(CertifiedSummary { summary, certificate }.into())
}

/// Like [`start_partly_silent_servers`], with [`create_upgraded_summary`] in place of any proof.
pub async fn start_upgraded_servers(
    oldest_height: Height,
    create_result: impl Fn(&Keyring, QueryKind) -> Option<Result<QueryAnswer, Refusal>>
    + Clone
    + Send
    + 'static,
) -> TestCluster {
    start_partly_silent_servers(move |keyring, kind| match kind {
        QueryKind::ProvenFeed(_) | QueryKind::LatestSummary => {
            Some(Ok(create_upgraded_summary(keyring, oldest_height)))
        }
        kind => create_result(keyring, kind),
    })
    .await
}

/// Like [`start_upgraded_servers`], with blocks 1 and 2 pruned and no silent replica.
pub async fn start_old_feed_servers(
    create_result: impl Fn(&Keyring, QueryKind) -> Result<QueryAnswer, Refusal> + Clone + Send + 'static,
) -> TestCluster {
    start_upgraded_servers(3, move |keyring, kind| Some(create_result(keyring, kind))).await
}

/// `create_result` returns `None` to stay silent.
pub async fn start_partly_silent_servers(
    create_result: impl Fn(&Keyring, QueryKind) -> Option<Result<QueryAnswer, Refusal>>
    + Clone
    + Send
    + 'static,
) -> TestCluster {
    start_message_servers(move |keyring, message| reply_to_query(keyring, message, &create_result))
        .await
}

pub fn reply_to_query(
    keyring: &Keyring,
    message: ClientMessage,
    create_result: impl Fn(&Keyring, QueryKind) -> Option<Result<QueryAnswer, Refusal>>,
) -> Option<Vec<u8>> {
    let digest = message.compute_digest(&keyring.committee.cluster_id);
    let ClientMessage::Query(signed) = message else { panic!("no query") };
    let is_summary = signed.query.kind == QueryKind::LatestSummary;
    Some(encode(&match create_result(keyring, signed.query.kind)? {
        Ok(answer) => ServerMessage::Answer { digest, answer },
        // From a replica, that refusal would mean that the client's clock is slow.
        Err(Refusal::TooOld) if is_summary => {
            ServerMessage::Refusal { digest, reason: Refusal::Malformed }
        }
        Err(reason) => ServerMessage::Refusal { digest, reason },
    }))
}

/// `create_reply` returns the bytes of a message, or `None` to stay silent.
pub async fn start_message_servers(
    create_reply: impl Fn(&Keyring, ClientMessage) -> Option<Vec<u8>> + Clone + Send + 'static,
) -> TestCluster {
    let (mut members, mut listeners) = (Vec::new(), Vec::new());
    for id in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client_address = listener.local_addr().unwrap().to_string();
        members.push(Member { client_address, ..create_member(&Ed25519, id, 1, 1, 100) });
        listeners.push(listener);
    }
    let genesis = Genesis { name: "test".into(), parameters: Parameters::default(), members };
    let keys = TestCluster::from_genesis(genesis, Arc::new(Ed25519));
    for (id, listener) in (0..).zip(listeners) {
        let (keyring, create_reply) = (keys.create_keyring(id), create_reply.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_queries(keyring.clone(), create_reply.clone(), stream));
            }
        });
    }
    keys
}

async fn serve_queries(
    keyring: Keyring,
    create_reply: impl Fn(&Keyring, ClientMessage) -> Option<Vec<u8>>,
    stream: TcpStream,
) -> std::io::Result<()> {
    let config = tls::create_server_config(&derive_seed("transport", keyring.own_id, 0)).unwrap();
    stream.set_nodelay(true)?;
    let mut stream = TlsAcceptor::from(Arc::new(config)).accept(stream).await?;
    loop {
        let mut frame = vec![0; stream.read_u32_le().await? as usize];
        stream.read_exact(&mut frame).await?;
        if let Some(reply) = create_reply(&keyring, decode(&frame).unwrap()) {
            tokio::time::sleep(Duration::from_millis(1)).await;
            stream.write_all(&encode(&reply)).await?;
        }
    }
}

/// Creates a client of bank 0, whose home replica is 0.
pub fn create_client(keys: &TestCluster, timeout: Duration) -> Client {
    let options = ClientOptions { timeout: Some(timeout), ..ClientOptions::default() };
    let cluster = Cluster::new(keys.genesis.clone()).unwrap();
    Client::new(cluster, keys.create_signer("terminal", 0, 0), 0, options)
}

/// Returns the receipt of a block that holds only `row`.
pub fn certify_row(keyring: &Keyring, row: StatementRow) -> Receipt {
    let StatementRow { position, ledger_time, entry } = row;
    let header =
        BlockHeader { ledger_time, ..create_header(position.height, std::slice::from_ref(&entry)) };
    Receipt::new(EntryProof { entry, index: 0, path: Vec::new() }, certify_header(keyring, header))
}

fn certify_header(keyring: &Keyring, header: BlockHeader) -> BlockCertificate {
    let digest = header.compute_digest(&keyring.committee.cluster_id);
    let sign_header =
        |id| (id, Ed25519.create_signer(&derive_seed("signing", id, 0)).sign_digest(&digest));
    BlockCertificate { header, signatures: [2, 3].map(sign_header).into() }
}

/// Returns a debit of bank 0 whose request has an empty remittance.
pub fn create_provable_row(committee: &Committee, height: Height) -> StatementRow {
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let (signer, operation) =
        (Ed25519.create_signer(&[1; 32]), Operation::Transfer { from, to, amount: 900 });
    let request = Request::sign(&*signer, &committee.cluster_id, height, operation, b"").unwrap();
    let entry = Entry::new(&request, Outcome::Settled);
    StatementRow { position: EntryPosition { height, index: 0 }, ledger_time: height, entry }
}
