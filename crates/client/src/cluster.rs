//! The state that all terminals of a process share.

use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use wulan_types::{Committee, Ed25519, Genesis, Micros, Receipt, SignatureScheme};

use crate::ClientError;
use crate::connection::ConnectionPool;
use crate::health::Health;
use crate::verifier::Verifier;

type TlsConfigCell = OnceLock<Result<Arc<rustls::ClientConfig>, String>>;

/// The genesis, the verified signatures, and what the process has learnt about each replica.
pub struct Cluster {
    genesis: Arc<Genesis>,
    health: Mutex<Health>,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) tls_configs: Arc<[TlsConfigCell]>,
    pub(crate) connection_pool: Arc<ConnectionPool>,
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
            verifier: Arc::new(Verifier::new(genesis.create_committee(scheme))),
            health: Health::new(replica_count).into(),
            tls_configs: vec![OnceLock::new(); replica_count].into(),
            connection_pool: Arc::default(),
            started_at: Instant::now(),
            genesis,
        }))
    }

    /// Creates a cluster whose terminals measure and choose replicas independently of this one's,
    /// as those of another machine would. Verified signatures and connection groups stay shared.
    pub fn create_independent_view(&self) -> Arc<Self> {
        Arc::new(Self {
            genesis: self.genesis.clone(),
            health: Health::new(self.get_committee().get_size()).into(),
            verifier: self.verifier.clone(),
            tls_configs: self.tls_configs.clone(),
            connection_pool: self.connection_pool.clone(),
            started_at: self.started_at,
        })
    }

    pub(crate) fn lock_health(&self) -> MutexGuard<'_, Health> {
        self.health.lock()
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
