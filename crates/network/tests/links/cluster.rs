//! Runs several networks on loopback and records what each receives.

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::{Duration, Instant};
use wulan_types::KeyGeneration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use wulan_network::{
    LinkConditions, LinkStatistics, Network, NetworkConfig, NetworkOptions, Outgoing, Peer,
    PeerConditions, Priority, Receiver, tls,
};

const TIMEOUT: Duration = Duration::from_secs(30);
/// The resolver of [`create_configs`] knows no name.
pub const UNRESOLVED_ADDRESS: &str = "unresolved:1";

#[derive(Default)]
pub struct Recorder {
    pub messages: Mutex<Vec<(u16, Bytes)>>,
    pub key_generations: Mutex<Vec<KeyGeneration>>,
    pub connections: Mutex<Vec<u16>>,
    pub suspended_peer: Mutex<Option<u16>>,
}

impl Receiver for Recorder {
    fn handle_message(&self, from: u16, key_generation: KeyGeneration, message: Bytes) {
        self.key_generations.lock().push(key_generation);
        self.messages.lock().push((from, message));
    }

    fn handle_connected(&self, peer: u16) {
        self.connections.lock().push(peer);
    }

    fn is_suspended(&self, peer: u16) -> bool {
        *self.suspended_peer.lock() == Some(peer)
    }
}

pub struct Replica {
    pub network: Network,
    pub recorder: Arc<Recorder>,
}

impl Replica {
    pub fn start(config: &NetworkConfig) -> Self {
        let recorder = Arc::new(Recorder::default());
        Self { network: Network::start(config.clone(), recorder.clone()).unwrap(), recorder }
    }

    pub fn send(&self, recipients: &[u16], priority: Priority, messages: &[Bytes]) {
        let create_outgoing =
            |message: &Bytes| Outgoing::new(recipients.to_vec(), priority, message.clone());
        self.network.send(messages.iter().map(create_outgoing).collect());
    }

    pub fn get_link(&self, peer: u16) -> LinkStatistics {
        self.network.get_link_statistics()[usize::from(peer)]
    }

    pub fn count_connections(&self) -> usize {
        self.recorder.connections.lock().len()
    }

    pub fn set_conditions(&self, delay_us: u64, loss_ppm: u32) {
        let peers = vec![
            PeerConditions {
                delay_us,
                jitter_us: delay_us / 20,
                loss_ppm,
                ..PeerConditions::default()
            };
            8
        ];
        self.network.set_link_conditions(LinkConditions { peers, ..Default::default() });
    }

    pub fn set_isolated(&self, isolated: bool) {
        self.network.set_link_conditions(LinkConditions { isolated, ..Default::default() });
    }

    /// Waits for `expected` in any order, checks that nothing else arrived, and clears the record.
    #[track_caller]
    pub fn expect_messages(&self, expected: impl IntoIterator<Item = (u16, Bytes)>) {
        let mut expected: Vec<_> = expected.into_iter().collect();
        wait_until(|| self.recorder.messages.lock().len() >= expected.len());
        let mut received = std::mem::take(&mut *self.recorder.messages.lock());
        received.sort();
        expected.sort();
        assert!(received == expected, "received other messages than the {}", expected.len());
    }
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is still false after {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

/// Creates one message of random bytes for each of `lengths`.
pub fn create_messages(lengths: impl IntoIterator<Item = usize>) -> Vec<Bytes> {
    let mut random = SmallRng::seed_from_u64(1);
    let create_message = |length| {
        let mut bytes = vec![0; length];
        random.fill_bytes(&mut bytes);
        Bytes::from(bytes)
    };
    lengths.into_iter().map(create_message).collect()
}

pub fn label_messages(from: u16, messages: &[Bytes]) -> Vec<(u16, Bytes)> {
    messages.iter().map(|message| (from, message.clone())).collect()
}

/// Returns a loopback address that is free for UDP and TCP, and that no other test was given.
pub fn allocate_address() -> SocketAddr {
    static ALLOCATED: Mutex<Vec<SocketAddr>> = Mutex::new(Vec::new());
    let mut allocated = ALLOCATED.lock();
    loop {
        // Below the ephemeral range, so that no outgoing connection takes the port meanwhile.
        let address = SocketAddr::from(([127, 0, 0, 1], rand::random_range(16_384..32_768)));
        if !allocated.contains(&address)
            && UdpSocket::bind(address).is_ok()
            && TcpListener::bind(address).is_ok()
        {
            allocated.push(address);
            return address;
        }
    }
}

pub fn create_configs(replica_count: u16, options: &NetworkOptions) -> Vec<NetworkConfig> {
    let secrets: Vec<[u8; 32]> = (0..replica_count).map(|_| rand::random()).collect();
    let create_peer = |(index, secret)| Peer {
        index,
        is_observer: false,
        address: allocate_address().to_string(),
        transport_key: tls::derive_transport_key(secret).unwrap(),
        key_generation: 0,
    };
    let peers: Vec<_> = (0..).zip(&secrets).map(create_peer).collect();
    let create_config = |own_index| NetworkConfig {
        own_index,
        cluster_id: [7; 32],
        link_versions: wulan_types::LINK_VERSIONS,
        transport_secret: secrets[usize::from(own_index)],
        listen_address: peers[usize::from(own_index)].address.parse().unwrap(),
        resolver: Arc::new(|name| Err(std::io::Error::other(name))),
        max_handshake_count: 1_024,
        peers: peers.clone(),
        options: options.clone(),
    };
    (0..replica_count).map(create_config).collect()
}

/// Starts all replicas and waits until every link is connected.
pub fn start_cluster(configs: &[NetworkConfig]) -> Vec<Replica> {
    let replicas: Vec<_> = configs.iter().map(Replica::start).collect();
    wait_for_links(&replicas);
    replicas
}

#[track_caller]
pub fn wait_for_links(replicas: &[Replica]) {
    wait_until(|| {
        replicas.iter().all(|replica| {
            let links = replica.network.get_link_statistics();
            links.iter().filter(|link| link.connected).count() == replicas.len() - 1
        })
    });
}

/// Checks that replicas 0 and 1 receive each other's messages.
#[track_caller]
pub fn check_exchange(replicas: &[Replica]) {
    let messages = create_messages([10, 10_000]);
    for (from, to) in [(0, 1), (1, 0)] {
        replicas[usize::from(from)].send(&[to], Priority::Control, &messages);
        replicas[usize::from(to)].expect_messages(label_messages(from, &messages));
    }
}
