use bytes::Bytes;
use futures_util::FutureExt;

use super::*;
use crate::{NetworkConfig, Peer, Priority, Receiver};

struct Discarder;

impl Receiver for Discarder {
    fn handle_message(&self, _: u16, _: wulan_types::KeyGeneration, _: Bytes) {}
    fn handle_connected(&self, _: u16) {}
}

fn create_dialer(address: SocketAddr) -> Dialer {
    let (transport_key, name) = ([1; 32], address.to_string());
    let peer =
        Peer { index: 1, is_observer: false, address: name, transport_key, key_generation: 0 };
    let config = NetworkConfig {
        own_index: 0,
        cluster_id: [0; 32],
        link_versions: wulan_types::LINK_VERSIONS,
        transport_secret: [0; 32],
        listen_address: address,
        peers: vec![peer],
        resolver: crate::create_system_resolver(),
        max_handshake_count: 0,
        options: Default::default(),
    };
    let context = Context::new(config, Arc::new(Discarder));
    let channels = Priority::ALL.map(|priority| Channel::new(context.clone(), 1, priority).into());
    let conditions = watch::Sender::default().subscribe();
    Dialer { context, peer_index: 1, channels: channels.into(), conditions }
}

#[tokio::test]
async fn contact_ends_the_wait_for_an_answer_to_a_syn() {
    // A listener with a full backlog drops SYNs, like a host that is down.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    let dialer = create_dialer(address);
    let mut attempt = std::pin::pin!(dialer.open_sockets(address, None));
    assert!((&mut attempt).now_or_never().is_none());
    dialer.context.get_address(1).record_contact();
    assert_ne!(attempt.await.unwrap_err().kind(), io::ErrorKind::TimedOut);
}

#[tokio::test]
async fn contact_ends_connections_that_have_missed_a_keepalive() {
    let dialer = create_dialer(([127, 0, 0, 1], 1).into());
    let mut restart = std::pin::pin!(dialer.wait_for_restart());
    sleep(MAX_SILENCE + DIAL_POLL_INTERVAL).await;
    assert!((&mut restart).now_or_never().is_none());
    dialer.context.get_address(1).record_contact();
    assert!(restart.now_or_never().is_some());
}
