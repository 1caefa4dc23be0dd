//! The state that all terminals of a process share.

use std::sync::{Arc, OnceLock};

use tokio::time::Instant;
use wulan_types::{Committee, Ed25519, Genesis, Micros, Receipt, SignatureScheme};

use crate::ClientError;
use crate::connection::ConnectionPool;
use crate::health::Health;
use crate::verifier::Verifier;

/// The genesis, the verified signatures, and what the process has learnt about each replica.
pub struct Cluster {
    genesis: Arc<Genesis>,
    pub(crate) verifier: Verifier,
    pub(crate) health: Health,
    pub(crate) tls_configs: Vec<OnceLock<Result<Arc<rustls::ClientConfig>, String>>>,
    pub(crate) connection_pool: ConnectionPool,
    pub(crate) started_at: Instant,
}

impl Cluster {
    /// Validates `genesis` and creates the shared state.
    pub fn new(genesis: Arc<Genesis>) -> Result<Arc<Self>, ClientError> {
        Self::with_scheme(genesis, Arc::new(Ed25519))
    }

    /// Like [`Self::new`], with another signature scheme.
    pub fn with_scheme(
        genesis: Arc<Genesis>,
        scheme: Arc<dyn SignatureScheme>,
    ) -> Result<Arc<Self>, ClientError> {
        genesis.validate_contents()?;
        let replica_count = genesis.members.len();
        Ok(Arc::new(Self {
            verifier: Verifier::new(genesis.create_committee(scheme)),
            health: Health::new(replica_count),
            tls_configs: vec![OnceLock::new(); replica_count],
            connection_pool: ConnectionPool::default(),
            started_at: Instant::now(),
            genesis,
        }))
    }

    /// Returns the genesis.
    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    /// Returns the cluster id and the members' keys.
    pub fn get_committee(&self) -> &Committee {
        &self.verifier.committee
    }

    /// Verifies the Merkle path and f + 1 signatures. The caller compares the entry with its request.
    pub fn verify_receipt(&self, receipt: &Receipt) -> bool {
        self.verifier.verify_receipt(receipt)
    }

    /// Returns the monotonic time that all clients of this cluster pass to their terminals.
    pub(crate) fn get_time(&self) -> Micros {
        self.started_at.elapsed().as_micros() as Micros
    }
}
