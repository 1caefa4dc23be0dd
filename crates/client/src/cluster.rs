//! The state that all terminals of a process share.

use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};
use std::sync::{Arc, OnceLock};

use arc_swap::ArcSwap;
use parking_lot::{Mutex, MutexGuard};
use tokio::time::Instant;
use wulan_types::{
    BankId, CertifiedChange, CertifiedCurrency, Committee, Currency, Digest, Ed25519, Genesis,
    Identity, KeyDirectory, KeyHistory, KeyRole, Micros, Participants, PublicKey, ReplicaId,
    SignatureScheme,
};

use crate::connection::ConnectionPool;
use crate::encryption::DirectoryCache;
use crate::encryption::directory_cache::KEY_REFRESH_INTERVAL;
use crate::selector::ReplicaSelector;
use crate::verifier::Verifier;
use crate::{ChangeFile, ChangeFileError, ClientError};

/// The genesis, the verified signatures, and what the process has learnt about each replica.
pub struct Cluster {
    genesis: Arc<Genesis>,
    selector: Mutex<ReplicaSelector>,
    pub(crate) verifier: Arc<Verifier>,
    change_file: OnceLock<ChangeFile>,
    key_refresh_at: Arc<AtomicU64>,
    /// One that a quorum has set.
    currency: Arc<OnceLock<CertifiedCurrency>>,
    pub(crate) key_directory: Arc<DirectoryCache>,
    participants: Arc<ArcSwap<Participants>>,
    /// By transport key.
    pub(crate) tls_configs: Arc<Mutex<HashMap<PublicKey, Arc<rustls::ClientConfig>>>>,
    pub(crate) connection_pool: Arc<ConnectionPool>,
    /// The highest that is known to be approved.
    pub(crate) rules_version: Arc<AtomicU16>,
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
        let history = KeyHistory::new(&genesis, scheme);
        Ok(Arc::new(Self::with_history(genesis, history)))
    }

    fn with_history(genesis: Arc<Genesis>, history: KeyHistory) -> Self {
        Self {
            verifier: Arc::new(Verifier::new(history)),
            selector: ReplicaSelector::new(genesis.members.len()).into(),
            change_file: OnceLock::new(),
            key_refresh_at: Arc::new(KEY_REFRESH_INTERVAL.into()),
            currency: Arc::default(),
            key_directory: DirectoryCache::new(KeyDirectory::from_genesis(&genesis).into()),
            participants: Arc::new(ArcSwap::from_pointee(Participants::from_genesis(&genesis))),
            tls_configs: Arc::default(),
            connection_pool: Arc::default(),
            rules_version: Arc::new(genesis.parameters.get_initial_rules_version().into()),
            started_at: Instant::now(),
            genesis,
        }
    }

    /// Creates a cluster with the same verified keys and currency, for the child of a fork. It
    /// neither takes nor shares a lock of `self`, which a thread of the parent may have held.
    pub fn copy_after_fork(&self) -> Arc<Self> {
        Arc::new(Self {
            change_file: self.change_file.clone(),
            key_refresh_at: Arc::default(),
            currency: Arc::new(OnceLock::clone(&self.currency)),
            key_directory: DirectoryCache::new(self.get_key_directory()),
            participants: Arc::new(self.get_participants().into()),
            ..Self::with_history(self.genesis.clone(), KeyHistory::clone(&self.get_key_history()))
        })
    }

    /// Creates a cluster whose terminals measure and choose replicas independently of this one's,
    /// as those of another machine would. Verified signatures and connection groups stay shared.
    pub fn create_independent_view(&self) -> Arc<Self> {
        Arc::new(Self {
            genesis: self.genesis.clone(),
            selector: ReplicaSelector::new(self.get_committee().get_size()).into(),
            verifier: self.verifier.clone(),
            change_file: self.change_file.clone(),
            key_refresh_at: self.key_refresh_at.clone(),
            currency: self.currency.clone(),
            rules_version: self.rules_version.clone(),
            key_directory: self.key_directory.clone(),
            participants: self.participants.clone(),
            tls_configs: self.tls_configs.clone(),
            connection_pool: self.connection_pool.clone(),
            started_at: self.started_at,
        })
    }

    pub(crate) fn lock_selector(&self) -> MutexGuard<'_, ReplicaSelector> {
        self.selector.lock()
    }

    /// Returns the genesis.
    pub fn get_genesis(&self) -> &Arc<Genesis> {
        &self.genesis
    }

    pub fn get_id(&self) -> &Digest {
        &self.verifier.cluster_id
    }

    /// Returns the members' signing keys, as far as their changes are known.
    pub fn get_committee(&self) -> Arc<Committee> {
        self.verifier.get_committee()
    }

    /// Returns the known changes, and the keys and addresses after them.
    pub fn get_key_history(&self) -> Arc<KeyHistory> {
        self.verifier.read_history(Arc::clone)
    }

    /// Returns the genesis's keys, or else those that [`crate::Client::read_key_directory`] has found.
    pub fn get_key_directory(&self) -> Arc<KeyDirectory> {
        self.key_directory.directory.load_full()
    }

    /// Returns the genesis's banks and nodes, or else those of the latest
    /// [`crate::Client::read_participants`], also in an earlier process.
    pub fn get_participants(&self) -> Arc<Participants> {
        self.participants.load_full()
    }

    /// Returns the number of banks that are known to exist.
    pub fn count_banks(&self) -> usize {
        self.get_participants().banks.len().max(self.get_key_directory().banks.len())
    }

    /// f + 1 replicas have given `participants`.
    pub(crate) fn set_participants(&self, participants: Arc<Participants>) {
        if self.participants.swap(participants.clone()) != participants {
            // Without the file, the next process knows only the banks of the genesis.
            _ = self
                .change_file
                .get()
                .map(|file| file.store_participants(self.get_id(), &participants));
        }
    }

    pub(crate) fn get_change_count(&self) -> u32 {
        self.verifier.read_history(|history| history.get_change_count())
    }

    pub(crate) fn read_identity<T>(
        &self,
        replica: ReplicaId,
        read: impl FnOnce(&Identity) -> T,
    ) -> T {
        self.verifier.read_history(|history| read(&history.get_identities()[usize::from(replica)]))
    }

    /// Returns the bank of an admin key, or of a terminal that the genesis lists.
    pub fn find_bank(&self, key: &PublicKey) -> Option<BankId> {
        let member = self.get_key_history().find_member(KeyRole::Admin, key);
        member
            .map(|id| self.get_committee().get_bank(id))
            .or(self.get_participants().find_admin(key))
            .or(self.genesis.find_bank(key))
    }

    /// Loads the changes in `file`, asks for later ones with the next request, and stores those
    /// there too, so that no later process trusts keys that this one knew to be retired.
    /// The proof of a currency that a quorum has set, and the participants, are cached beside `file`.
    pub fn attach_change_file(&self, file: ChangeFile) -> Result<(), ChangeFileError> {
        let mut history = KeyHistory::clone(&self.get_key_history());
        file.extend_history(&mut history)?;
        self.verifier.adopt_history(history);
        if let Some(certified) = file.load_currency().filter(|stored| self.verify_currency(stored))
        {
            self.currency.get_or_init(|| certified);
        }
        if let Some(participants) = file.load_participants(self.get_id()) {
            self.participants.store(participants.into());
        }
        self.change_file.get_or_init(|| file);
        self.key_refresh_at.store(0, Relaxed);
        Ok(())
    }

    /// Adopts the valid prefix of `changes`. Returns whether that added any.
    pub fn add_key_changes(&self, changes: &[CertifiedChange]) -> bool {
        let extension = self.get_key_history().create_extension(changes);
        let is_extended = extension.is_some_and(|history| self.verifier.adopt_history(history));
        if let Some(file) = self.change_file.get().filter(|_| is_extended) {
            // A read-only directory must not stop payments. The next process fetches them again.
            _ = file.store_history(&self.get_key_history());
        }
        is_extended
    }

    /// Returns the currency of the genesis, or else the one that [`crate::Client::read_currency`] has found.
    pub fn get_currency(&self) -> Option<Currency> {
        self.genesis.parameters.currency.or_else(|| Some(self.currency.get()?.value))
    }

    /// Like [`Self::get_currency`], with its proof.
    pub fn get_certified_currency(&self) -> Option<CertifiedCurrency> {
        let create_unsigned = |value| CertifiedCurrency { value, signatures: Vec::new() };
        self.genesis.parameters.currency.map(create_unsigned).or(self.currency.get().cloned())
    }

    pub(crate) fn verify_currency(&self, certified: &CertifiedCurrency) -> bool {
        certified.verify_proof(&self.get_committee())
    }

    /// `certified` is verified.
    pub(crate) fn add_currency(&self, certified: CertifiedCurrency) {
        let certified = self.currency.get_or_init(|| certified);
        // Without the file, the next process asks the replicas again.
        _ = self.change_file.get().map(|file| file.store_currency(certified));
    }

    /// Returns whether the caller is to ask for key changes now.
    pub(crate) fn claim_key_refresh(&self, now: Micros) -> bool {
        let postpone = |time| (now >= time).then_some(now + KEY_REFRESH_INTERVAL);
        self.key_refresh_at.fetch_update(Relaxed, Relaxed, postpone).is_ok()
    }

    /// Returns the monotonic time that all clients of this cluster pass to their terminals.
    pub(crate) fn get_time(&self) -> Micros {
        self.started_at.elapsed().as_micros() as Micros
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;

    use super::*;

    #[test]
    fn copy_after_fork_shares_no_lock_with_the_parent() {
        let keys = TestCluster::new(4);
        let parent = Cluster::with_scheme(keys.genesis, keys.committee.scheme.clone()).unwrap();
        let _held_locks = (parent.lock_selector(), parent.tls_configs.lock());
        let child = parent.copy_after_fork();
        assert!(!child.selector.is_locked() && !child.tls_configs.is_locked());
        assert!(!Arc::ptr_eq(&child.verifier, &parent.verifier));
        assert!(!Arc::ptr_eq(&child.connection_pool, &parent.connection_pool));
        assert_eq!(child.get_id(), parent.get_id());
    }
}
