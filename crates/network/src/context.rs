//! What the transports of one replica share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;

use crate::address::PeerAddress;
use crate::egress::InterfaceCounter;
use crate::emulator::Bottleneck;
use crate::peer_keys::PeerKeys;
use crate::{Micros, NetworkConfig, Peer, Receiver};

/// What the threads of all transports share.
pub(crate) struct Context {
    /// Its `peers` are those of the start.
    pub config: NetworkConfig,
    pub keys: PeerKeys,
    pub receiver: Arc<dyn Receiver>,
    pub bottleneck: Bottleneck,
    pub interface_counter: InterfaceCounter,
    pub started_at: Instant,
    /// Of every peer that there has been, by index.
    pub addresses: Mutex<BTreeMap<u16, Arc<PeerAddress>>>,
    /// How many peers may be faulty or observers.
    pub untrusted_count: AtomicUsize,
}

impl Context {
    pub fn new(config: NetworkConfig, receiver: Arc<dyn Receiver>) -> Arc<Self> {
        let context = Arc::new(Self {
            keys: PeerKeys::default(),
            config,
            receiver,
            bottleneck: Bottleneck::default(),
            interface_counter: InterfaceCounter::default(),
            started_at: Instant::now(),
            addresses: Default::default(),
            untrusted_count: Default::default(),
        });
        context.set_peers(&context.config.peers);
        context
    }

    pub fn get_address(&self, peer_index: u16) -> Arc<PeerAddress> {
        self.addresses.lock()[&peer_index].clone()
    }

    /// Returns one more than the highest index that a node has had.
    pub fn count_indexes(&self) -> usize {
        let highest_index = self.addresses.lock().keys().copied().next_back();
        usize::from(highest_index.unwrap_or(0).max(self.config.own_index)) + 1
    }

    pub fn set_peers(&self, peers: &[Peer]) {
        let NetworkConfig { own_index, resolver, listen_address, .. } = &self.config;
        let peers = peers.iter().filter(|peer| peer.index != *own_index);
        for Peer { index, address, .. } in peers.clone() {
            let create_address = || PeerAddress::new(address, resolver, *listen_address);
            self.addresses.lock().entry(*index).or_insert_with(create_address).set_name(address);
        }
        let member_count = peers.clone().filter(|peer| !peer.is_observer).count();
        let observer_count = peers.clone().count() - member_count;
        self.untrusted_count.store(member_count / 3 + observer_count, Relaxed);
        self.keys.set_keys(
            peers.map(|peer| (peer.index, (peer.transport_key, peer.key_generation))).collect(),
        );
    }

    pub fn get_time(&self) -> Micros {
        self.convert_instant(Instant::now())
    }

    pub fn convert_instant(&self, instant: Instant) -> Micros {
        instant.saturating_duration_since(self.started_at).as_micros() as Micros
    }
}
