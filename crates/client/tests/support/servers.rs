//! Scripted TLS servers on loopback that answer queries.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use wulan_network::tls;
use wulan_types::testing::{TestCluster, create_member, derive_seed};
use wulan_types::*;

/// Starts four servers, and returns their keys and genesis.
pub async fn start_servers(
    create_answer: impl Fn(&Keyring, QueryKind) -> QueryAnswer + Clone + Send + 'static,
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
        let (keyring, create_answer) = (keys.create_keyring(id), create_answer.clone());
        tokio::spawn(async move {
            while let Ok((stream, _)) = listener.accept().await {
                tokio::spawn(serve_queries(keyring.clone(), create_answer.clone(), stream));
            }
        });
    }
    keys
}

async fn serve_queries(
    keyring: Keyring,
    create_answer: impl Fn(&Keyring, QueryKind) -> QueryAnswer,
    stream: TcpStream,
) -> std::io::Result<()> {
    let config = tls::create_server_config(&derive_seed("transport", keyring.own_id, 0)).unwrap();
    let mut stream = TlsAcceptor::from(Arc::new(config)).accept(stream).await?;
    loop {
        let mut frame = vec![0; stream.read_u32_le().await? as usize];
        stream.read_exact(&mut frame).await?;
        let Ok(ClientMessage::Query(signed)) = decode(&frame) else { panic!("no query") };
        let digest = signed.query.compute_digest(&keyring.committee.cluster_id);
        let answer = create_answer(&keyring, signed.query.kind);
        tokio::time::sleep(Duration::from_millis(1)).await;
        stream.write_all(&encode(&encode(&ServerMessage::Answer { digest, answer }))).await?;
    }
}
