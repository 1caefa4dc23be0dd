//! A bank's or a regulator's secret keys, and the remittances that they encrypt and decrypt.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::RwLock;
use wulan_types::{
    AccountId, BankId, Digest, Disclosure, EncryptionKeys, Entry, Envelope, KeyDirectory, Micros,
    PaymentKey, Posting, ReadingKey, Receipt, Remittance, RequestId, SECOND, hash_value,
};

use super::seeds::{ReadingPair, SeedScope, open_seed, seal_seed};
use super::tags::TagKey;
use super::{EncryptionError, Secret, SecretKind};

const SEED_LIFETIME: Micros = 3_600 * SECOND;
/// About 17 MB. It exceeds the seeds with which 100,000 processes pay one bank in an hour.
const MAX_KNOWN_SEEDS: usize = 200_000;

/// The id, the accounts and the amount of a request. A remittance decrypts for these alone.
type PaymentScope = (RequestId, (AccountId, AccountId, u64));

/// Keys of one kind, the latest last.
struct KeyList<T> {
    file: Option<(SecretKind, PathBuf)>,
    keys: ArcSwap<Vec<(Secret, Arc<T>)>>,
}

impl<T: From<Secret>> KeyList<T> {
    fn from_secrets(secrets: &[Secret]) -> Self {
        let keys = Vec::from_iter(secrets.iter().map(|&secret| (secret, Arc::new(secret.into()))));
        Self { file: None, keys: ArcSwap::from_pointee(keys) }
    }

    fn read_file(
        kind: SecretKind,
        path: Option<&Path>,
        directory: Option<&Path>,
    ) -> Result<Self, EncryptionError> {
        let default_path = directory.map(|directory| directory.join(kind.get_file_name()));
        let existing_path = path.or(default_path.as_deref().filter(|path| path.exists()));
        let secrets =
            existing_path.map(|path| kind.read_file(path)).transpose()?.unwrap_or_default();
        let path = path.or(default_path.as_deref()).and_then(|path| std::path::absolute(path).ok());
        Ok(Self { file: path.map(|path| (kind, path)), ..Self::from_secrets(&secrets) })
    }

    /// Reads the file again if the key is missing, so that a rotation needs no restart.
    fn find_key(&self, is_match: impl Fn(&T) -> bool) -> Option<Arc<T>> {
        let find_loaded =
            || self.keys.load().iter().map(|(_, key)| key).rfind(|key| is_match(key)).cloned();
        find_loaded().or_else(|| {
            let (kind, path) = self.file.as_ref()?;
            let secrets = kind.read_file(path).ok()?;
            if !secrets.iter().eq(self.keys.load().iter().map(|(secret, _)| secret)) {
                self.keys.store(Self::from_secrets(&secrets).keys.into_inner());
            }
            find_loaded()
        })
    }
}

/// The seed with which this process pays one bank.
struct OwnSeed {
    readers: Vec<ReadingKey>,
    created_at: Micros,
    secret: Secret,
    header: Vec<u8>,
}

/// Reading keys decrypt remittances. Tag keys are needed to pay a remittance under a reference. The
/// default has neither, and can still pay a remittance without a reference. Clients of one bank can
/// share one value, and then share its seeds.
pub struct RemittanceKeys {
    reading_keys: KeyList<ReadingPair>,
    tag_keys: KeyList<TagKey>,
    own_seeds: RwLock<HashMap<SeedScope, Arc<OwnSeed>>>,
    /// By the digest of the scope and the header. `None` if the header is invalid.
    known_seeds: RwLock<HashMap<Digest, Option<Secret>>>,
}

impl Default for RemittanceKeys {
    fn default() -> Self {
        Self::from_secrets(&[], &[])
    }
}

fn get_seed_scope(cluster_id: &Digest, (_, (from, to, _)): PaymentScope) -> SeedScope {
    (*cluster_id, from.bank, to.bank)
}

fn derive_payment_key(seed: Secret, payment: PaymentScope, nonce: [u8; 12]) -> PaymentKey {
    PaymentKey(seed.derive_bytes("payment-key", &(payment, nonce)))
}

impl RemittanceKeys {
    fn new(reading_keys: KeyList<ReadingPair>, tag_keys: KeyList<TagKey>) -> Self {
        Self {
            reading_keys,
            tag_keys,
            own_seeds: RwLock::default(),
            known_seeds: RwLock::default(),
        }
    }

    pub fn from_secrets(reading_keys: &[Secret], tag_keys: &[Secret]) -> Self {
        Self::new(KeyList::from_secrets(reading_keys), KeyList::from_secrets(tag_keys))
    }

    /// Reads `reading.key` and `tag.key` in the directory of a terminal's key, each if it exists.
    pub fn read_beside(key_path: impl AsRef<Path>) -> Result<Self, EncryptionError> {
        Self::read_files(None, None, key_path.as_ref().parent())
    }

    /// Reads the named files. Instead of an unnamed one, it reads that in `directory` if it exists.
    pub fn read_files(
        reading_path: Option<&Path>,
        tag_path: Option<&Path>,
        directory: Option<&Path>,
    ) -> Result<Self, EncryptionError> {
        Ok(Self::new(
            KeyList::read_file(SecretKind::Reading, reading_path, directory)?,
            KeyList::read_file(SecretKind::Tag, tag_path, directory)?,
        ))
    }

    pub fn has_reading_key(&self) -> bool {
        self.reading_keys.find_key(|_| true).is_some()
    }

    /// Fails if these keys lack the one to which `directory` has others encrypt for `bank`, also
    /// after their file is read again.
    pub fn check_reading_key(
        &self,
        directory: &KeyDirectory,
        bank: BankId,
    ) -> Result<(), EncryptionError> {
        let published = directory.banks.get(usize::from(bank)).and_then(|slot| slot.current);
        let is_loaded = |key| self.reading_keys.find_key(|pair| pair.public_key == key).is_some();
        if published.is_none_or(|published| is_loaded(published.keys.reading_key)) {
            return Ok(());
        }
        let path = match &self.reading_keys.file {
            Some((kind, path)) => kind.read_file(path).map(|_| path.clone())?,
            None => SecretKind::Reading.get_file_name().into(),
        };
        let cause =
            std::io::Error::other(format!("it lacks the key that bank {bank} has published"));
        Err(EncryptionError::KeyFile { path, cause })
    }

    /// Lists the public keys of the loaded reading keys.
    pub fn list_reading_keys(&self) -> Vec<ReadingKey> {
        self.reading_keys.keys.load().iter().map(|(_, key)| key.public_key).collect()
    }

    /// Returns what a bank publishes of the latest key of each kind, if there is one of each.
    pub fn get_public_keys(&self) -> Option<EncryptionKeys> {
        Some(EncryptionKeys {
            reading_key: self.reading_keys.find_key(|_| true)?.public_key,
            tag_key_digest: self.tag_keys.find_key(|_| true)?.digest,
        })
    }

    pub(super) fn find_tag_key(&self, digest: Digest) -> Option<TagKey> {
        self.tag_keys.find_key(|key| key.digest == digest).map(|key| *key)
    }

    /// Lists them with the latest first.
    pub(super) fn list_tag_keys(&self) -> Vec<TagKey> {
        // This reads the file again, since another terminal may already have paid under a new key.
        self.tag_keys.find_key(|_| false);
        self.tag_keys.keys.load().iter().rev().map(|(_, key)| **key).collect()
    }

    fn store_seed(&self, digest: Digest, seed: Option<Secret>) {
        let mut known_seeds = self.known_seeds.write();
        if known_seeds.len() >= MAX_KNOWN_SEEDS {
            known_seeds.clear();
            // Without a reading key, this process could no longer decrypt what it signs with these.
            self.own_seeds.write().clear();
        }
        known_seeds.insert(digest, seed);
    }

    fn get_own_seed(
        &self,
        scope: SeedScope,
        readers: Vec<ReadingKey>,
        now: Micros,
    ) -> Option<Arc<OwnSeed>> {
        let is_current = |seed: &&Arc<OwnSeed>| {
            seed.readers == readers && seed.created_at.abs_diff(now) < SEED_LIFETIME
        };
        if let Some(seed) = self.own_seeds.read().get(&scope).filter(is_current) {
            return Some(seed.clone());
        }
        let secret = Secret::create_random();
        let header = seal_seed(scope, &readers, secret)?;
        self.store_seed(hash_value("seed", &(scope, &header)), Some(secret));
        let seed = Arc::new(OwnSeed { readers, created_at: now, secret, header });
        self.own_seeds.write().insert(scope, seed.clone());
        Some(seed)
    }

    /// Returns the envelope of `text`, which is not empty.
    pub(super) fn encrypt_text(
        &self,
        cluster_id: &Digest,
        directory: &KeyDirectory,
        payment: PaymentScope,
        text: &[u8],
    ) -> Result<Vec<u8>, EncryptionError> {
        let scope @ (_, payer, payee) = get_seed_scope(cluster_id, payment);
        let seed = (directory.list_readers(payer, payee))
            .and_then(|readers| self.get_own_seed(scope, readers, payment.0.created_at))
            .ok_or(EncryptionError::MissingBankKeys(payer))?;
        // Unlike a counter or a generator, this cannot repeat for another text after a fork.
        let bytes = seed.secret.derive_bytes("nonce", &(payment, text));
        let nonce = std::array::from_fn(|index| bytes[index]);
        let key = derive_payment_key(seed.secret, payment, nonce);
        Disclosure { header: seed.header.clone(), nonce, key }
            .encrypt_text(text)
            .ok_or(EncryptionError::ReservedPrefix)
    }

    /// Returns whether the envelope in `remittance` names one of these reading keys. If it then does
    /// not decrypt, its payer is at fault.
    pub fn is_named_reader(&self, remittance: &Remittance) -> bool {
        Envelope::parse_bytes(&remittance.0).is_some_and(|own| self.find_reader(&own).is_some())
    }

    fn find_reader(&self, envelope: &Envelope) -> Option<Arc<ReadingPair>> {
        self.reading_keys
            .find_key(|pair| envelope.list_readers().any(|(key, _)| key == pair.public_key))
    }

    fn find_seed(&self, scope: SeedScope, envelope: &Envelope) -> Option<Secret> {
        let digest = hash_value("seed", &(scope, envelope.header));
        if let Some(&seed) = self.known_seeds.read().get(&digest) {
            return seed;
        }
        let seed = open_seed(scope, envelope, &*self.find_reader(envelope)?);
        self.store_seed(digest, seed);
        seed
    }

    pub(super) fn decrypt_payment(
        &self,
        cluster_id: &Digest,
        payment: PaymentScope,
        remittance: &mut Remittance,
    ) -> Option<Disclosure> {
        let envelope = Envelope::parse_bytes(&remittance.0)?;
        let seed = self.find_seed(get_seed_scope(cluster_id, payment), &envelope)?;
        let (text, disclosure) =
            envelope.decrypt_text(derive_payment_key(seed, payment, envelope.nonce))?;
        remittance.0 = text;
        Some(disclosure)
    }

    /// Replaces the encrypted `remittance` of `entry` with its text. Any other stays as it is, and
    /// so does one that these keys cannot read.
    pub fn decrypt_remittance(
        &self,
        cluster_id: &Digest,
        entry: &Entry,
        remittance: &mut Remittance,
    ) -> Option<Disclosure> {
        self.decrypt_payment(cluster_id, (entry.id, entry.operation.get_endpoints()?), remittance)
    }

    /// Like [`Self::decrypt_remittance`]. The receipt then proves the text to anyone.
    pub fn decrypt_receipt(&self, cluster_id: &Digest, receipt: &mut Receipt) {
        if let Some(remittance) = &mut receipt.remittance
            && let Some(disclosure) =
                self.decrypt_remittance(cluster_id, &receipt.proof.entry, remittance)
        {
            receipt.disclosure = Some(disclosure.into());
        }
    }

    /// Like [`Self::decrypt_receipt`], for a statement's row.
    pub fn decrypt_posting(&self, cluster_id: &Digest, posting: &mut Posting) {
        if let (Some(from), Some(to), Some(remittance)) =
            (posting.from, posting.to, &mut posting.remittance)
            && let Some(disclosure) = self.decrypt_payment(
                cluster_id,
                (posting.request_id, (from, to, posting.amount)),
                remittance,
            )
        {
            posting.disclosure = Some(disclosure.into());
        }
    }
}
