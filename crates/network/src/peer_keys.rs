//! The transport keys that links accept, which may change while the network runs.

use std::collections::BTreeMap;
use std::io;

use tokio::sync::watch;
use wulan_types::KeyGeneration;

/// An Ed25519 public key with its generation.
pub(crate) type PeerKey = ([u8; 32], KeyGeneration);

pub(crate) type KeyTable = BTreeMap<u16, PeerKey>;

/// The key of each peer, by its index. Clones share the keys.
#[derive(Clone, Debug, Default)]
pub(crate) struct PeerKeys(watch::Sender<KeyTable>);

impl PeerKeys {
    pub fn new(keys: KeyTable) -> Self {
        Self(watch::Sender::new(keys))
    }

    pub fn find_key(&self, peer_index: u16) -> Option<PeerKey> {
        self.0.borrow().get(&peer_index).copied()
    }

    pub fn list_indexes(&self) -> Vec<u16> {
        self.0.borrow().keys().copied().collect()
    }

    pub fn set_keys(&self, keys: KeyTable) {
        self.0.send_replace(keys);
    }

    pub fn find_peer(&self, key: &[u8; 32]) -> Option<(u16, KeyGeneration)> {
        let keys = self.0.borrow();
        keys.iter().find_map(|(&index, (known, generation))| {
            (known == key).then_some((index, *generation))
        })
    }

    /// Returns a receiver that tells of later changes without taking a lock.
    pub fn subscribe_to_changes(&self) -> watch::Receiver<KeyTable> {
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
            _ = receiver.wait_for(|keys| keys.values().all(|(known, _)| *known != key)) => {
                Err(io::Error::other("the peer's transport key is retired"))
            }
            result = task => result,
        }
    }
}
