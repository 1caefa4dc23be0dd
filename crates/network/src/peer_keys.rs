//! The transport keys that links accept, which may change while the network runs.

use std::io;

use tokio::sync::watch;
use wulan_types::KeyGeneration;

use crate::NetworkConfig;

/// An Ed25519 public key with its generation.
pub(crate) type PeerKey = ([u8; 32], KeyGeneration);

/// One key for each replica. Clones share the keys.
#[derive(Clone, Debug)]
pub(crate) struct PeerKeys(watch::Sender<Vec<PeerKey>>);

impl PeerKeys {
    pub fn new(keys: Vec<PeerKey>) -> Self {
        Self(watch::Sender::new(keys))
    }

    pub fn from_config(config: &NetworkConfig) -> Self {
        Self::new(
            config.peers.iter().map(|peer| (peer.transport_key, peer.key_generation)).collect(),
        )
    }

    pub fn get_key(&self, peer_index: u16) -> PeerKey {
        self.0.borrow()[usize::from(peer_index)]
    }

    pub fn set_key(&self, peer_index: u16, key: PeerKey) {
        self.0.send_if_modified(|keys| {
            std::mem::replace(&mut keys[usize::from(peer_index)], key) != key
        });
    }

    pub fn find_peer(&self, key: &[u8; 32]) -> Option<(u16, KeyGeneration)> {
        let keys = self.0.borrow();
        let index = keys.iter().position(|(known, _)| known == key)?;
        Some((index as u16, keys[index].1))
    }

    /// Returns a receiver that tells of later changes without taking a lock.
    pub fn subscribe_to_changes(&self) -> watch::Receiver<Vec<PeerKey>> {
        self.0.subscribe()
    }

    /// Runs `task`, and fails as soon as no peer has `key`.
    pub async fn run_until_retired<T>(
        &self,
        key: [u8; 32],
        task: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        let mut receiver = self.subscribe_to_changes();
        tokio::select! {
            biased;
            _ = receiver.wait_for(|keys| keys.iter().all(|(known, _)| *known != key)) => {
                Err(io::Error::other("the peer's transport key is retired"))
            }
            result = task => result,
        }
    }
}
