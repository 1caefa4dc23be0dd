//! The public keys to which remittances are encrypted, and the requests that they admit.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Envelope, ReadingKey};
use crate::{BankId, Digest, Genesis, Micros, Operation, Refusal, SECOND};

/// How long requests may still use a key that was replaced and not revoked.
pub const KEY_GRACE_PERIOD: Micros = 180 * SECOND;
/// The same before [`crate::Rules::shortens_key_grace_period`].
pub const LONG_KEY_GRACE_PERIOD: Micros = 3_600 * SECOND;

/// What a bank publishes of its two secret keys.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct EncryptionKeys {
    pub reading_key: ReadingKey,
    /// Lets a terminal detect a wrong tag key, whose retries would be conflicts.
    pub tag_key_digest: Digest,
}

/// A bank's keys in the ledger.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct PublishedKeys {
    pub keys: EncryptionKeys,
    /// Counts the changes of the tag key, modulo [`crate::TAG_GENERATION_COUNT`].
    pub tag_generation: u16,
}

/// The keys of one reader, which may have none.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct KeySlot<T> {
    pub current: Option<T>,
    pub previous: Option<T>,
    /// The ledger time from which `previous` is refused.
    pub previous_expires_at: Micros,
}

impl<T: Copy> Default for KeySlot<T> {
    fn default() -> Self {
        Self::new(None)
    }
}

impl<T: Copy> KeySlot<T> {
    fn new(current: Option<T>) -> Self {
        Self { current, previous: None, previous_expires_at: 0 }
    }

    /// Lists the values that a request may use at `time`, the current one first.
    pub fn list_accepted(&self, time: Micros) -> impl Iterator<Item = Option<T>> + use<T> {
        let previous = (time < self.previous_expires_at).then_some(self.previous);
        std::iter::once(self.current).chain(previous)
    }
}

/// The ledger's state of encryption. It holds no secret.
#[derive(
    Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct KeyDirectory {
    /// Counts the changes, so that a terminal never returns to an earlier state.
    pub version: u64,
    /// The ledger time from which remittances are encrypted. It is zero in a new cluster.
    pub required_since: Option<Micros>,
    pub regulator: KeySlot<ReadingKey>,
    pub banks: Vec<KeySlot<PublishedKeys>>,
}

impl Operation {
    /// Returns whether a request with this operation and `remittance` has anything to hide.
    pub fn needs_encryption(&self, remittance: &[u8]) -> bool {
        (self.get_endpoints().is_some() && !remittance.is_empty())
            || self.get_content_tag().is_some()
    }
}

impl KeyDirectory {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let banks = Vec::from_iter(genesis.members.iter().map(|member| {
            KeySlot::new(
                member.encryption_keys.map(|keys| PublishedKeys { keys, tag_generation: 0 }),
            )
        }));
        let required_since = banks.iter().all(|slot| slot.current.is_some()).then_some(0);
        let regulator = KeySlot::new(genesis.parameters.regulator_key);
        Self { version: 0, required_since, regulator, banks }
    }

    pub fn is_required(&self) -> bool {
        self.required_since.is_some()
    }

    /// Lists the keys of `bank` that a request may use at `time`, the current ones first.
    pub fn list_accepted_keys(
        &self,
        bank: BankId,
        time: Micros,
    ) -> impl Iterator<Item = PublishedKeys> {
        self.banks
            .get(usize::from(bank))
            .into_iter()
            .flat_map(move |slot| slot.list_accepted(time))
            .flatten()
    }

    /// Refuses a payment that omits a payee whose bank has keys by now. Without keys, that bank is
    /// suspended or does not exist, so the payment cannot settle.
    #[inline]
    pub fn check_omitted_payee(&self, operation: &Operation) -> Result<(), Refusal> {
        match operation.get_details() {
            Some(own) if own.terms.is_payee_omitted && self.has_keys(own.to.bank) => {
                Err(Refusal::OutdatedKeys)
            }
            _ => Ok(()),
        }
    }

    /// Returns whether `bank` exists and has published keys.
    pub fn has_keys(&self, bank: BankId) -> bool {
        self.list_accepted_keys(bank, Micros::MAX).next().is_some()
    }

    /// Lists the readers of a new envelope, unless `payer` has no keys. The payer replaces a payee
    /// without keys, so that the ledger can still give a referenced payment its verdict.
    pub fn list_readers(&self, payer: BankId, payee: BankId) -> Option<Vec<ReadingKey>> {
        let find_key = |bank| Some(self.banks.get(usize::from(bank))?.current?.keys.reading_key);
        let keys = [payer, if self.has_keys(payee) { payee } else { payer }].map(find_key);
        keys.into_iter().chain(self.regulator.current.map(Some)).collect()
    }

    /// Checks that a request that `signer_bank` has signed is encrypted as required at `time`.
    ///
    /// Plaintext is `Malformed`, because terminals of release 0.4.0 can decode that refusal.
    pub fn check_request(
        &self,
        signer_bank: Option<BankId>,
        operation: &Operation,
        remittance: &[u8],
        time: Micros,
    ) -> Result<(), Refusal> {
        if !self.is_required() {
            return Ok(());
        }
        self.check_omitted_payee(operation)?;
        let mut is_current = true;
        if let Some(tag) = operation.get_content_tag() {
            let generation = tag.rule.get_generation().ok_or(Refusal::Malformed)?;
            is_current = (operation.get_details().map(|own| own.from.bank).or(signer_bank))
                .is_none_or(|bank| {
                    self.list_accepted_keys(bank, time).any(|own| own.tag_generation == generation)
                });
        }
        if let Some((from, to, _)) = operation.get_endpoints().filter(|_| !remittance.is_empty()) {
            let envelope = Envelope::parse_bytes(remittance).ok_or(Refusal::Malformed)?;
            let mut readers = envelope.list_readers().map(|(key, _)| key);
            let payee = if operation.get_terms().is_payee_omitted { from.bank } else { to.bank };
            for (bank, key) in [from.bank, payee].into_iter().zip(&mut readers) {
                is_current &=
                    self.list_accepted_keys(bank, time).any(|own| own.keys.reading_key == key);
            }
            let regulator_key = readers.next();
            is_current &= self.regulator.list_accepted(time).any(|key| key == regulator_key);
        }
        if is_current { Ok(()) } else { Err(Refusal::OutdatedKeys) }
    }
}

impl Genesis {
    /// Checks that all members have encryption keys or none has, and that no key is weak.
    pub(crate) fn validate_encryption_keys(&self) -> Result<(), String> {
        let member_keys = self.members.iter().filter_map(|member| member.encryption_keys);
        let keys = Vec::from_iter(
            member_keys.map(|keys| keys.reading_key).chain(self.parameters.regulator_key),
        );
        if let Some(key) = keys.iter().find(|key| key.is_weak()) {
            return Err(format!("reading key {key} has small order"));
        }
        match self.members.iter().find(|member| member.encryption_keys.is_none()) {
            Some(member) if !keys.is_empty() => {
                Err(format!("member {:?} lacks encryption_keys", member.name))
            }
            _ => Ok(()),
        }
    }
}
