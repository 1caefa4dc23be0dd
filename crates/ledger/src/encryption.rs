//! The changes of the [`KeyDirectory`].

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    BankId, DecodeError, EncryptionKeys, KEY_GRACE_PERIOD, KeyDirectory, KeySlot,
    LONG_KEY_GRACE_PERIOD, Micros, PublishedKeys, ReadingKey, Refusal, Rejection, Request,
    TAG_GENERATION_COUNT,
};

use crate::limits::require_condition;
use crate::state::State;
use crate::{CommittedView, Ledger};

/// A part of the directory in a snapshot.
#[derive(BorshSerialize, BorshDeserialize)]
pub enum DirectoryItem {
    Settings { version: u64, required_since: Option<Micros>, regulator: KeySlot<ReadingKey> },
    Bank(BankId, KeySlot<PublishedKeys>),
}

/// A directory that is still that of the genesis has no item.
pub(crate) fn iterate_directory_items(
    directory: &KeyDirectory,
) -> impl Iterator<Item = DirectoryItem> {
    let KeyDirectory { version, required_since, regulator, ref banks } = *directory;
    (BankId::enumerate_rows(banks).map(|(bank, &slot)| DirectoryItem::Bank(bank, slot)))
        .chain([DirectoryItem::Settings { version, required_since, regulator }])
        .filter(move |_| version > 0)
}

/// Setting the current value again does not extend the previous one's time, but can end it.
fn replace_value<T: Copy + PartialEq>(
    slot: &mut KeySlot<T>,
    current: Option<T>,
    previous_expires_at: Micros,
) {
    if slot.current == current {
        slot.previous_expires_at = slot.previous_expires_at.min(previous_expires_at);
    } else {
        *slot = KeySlot { current, previous: slot.current, previous_expires_at };
    }
}

impl State {
    fn update_directory(&mut self) -> &mut KeyDirectory {
        let directory = Arc::make_mut(&mut self.totals.key_directory);
        directory.version += 1;
        directory
    }

    fn compute_key_expiry(&self, is_revoked: bool) -> Micros {
        let is_short = self.rules.shortens_key_grace_period;
        let grace_period = if is_short { KEY_GRACE_PERIOD } else { LONG_KEY_GRACE_PERIOD };
        if is_revoked { 0 } else { self.totals.ledger_time.saturating_add(grace_period) }
    }

    pub fn publish_keys(
        &mut self,
        bank: BankId,
        keys: EncryptionKeys,
        revokes_previous: bool,
    ) -> Result<(), Rejection> {
        require_condition(!keys.reading_key.is_weak(), Rejection::InvalidArgument)?;
        let current = self.totals.key_directory.banks[usize::from(bank)].current;
        // It wraps, because a limit would let the thief of an admin key leave its own tag key for good.
        let tag_generation = current.map_or(0, |old| {
            let is_new = old.keys.tag_key_digest != keys.tag_key_digest;
            (old.tag_generation + u16::from(is_new)) % TAG_GENERATION_COUNT
        });
        let expires_at = self.compute_key_expiry(revokes_previous || current.is_none());
        let slot = &mut self.update_directory().banks[usize::from(bank)];
        replace_value(slot, Some(PublishedKeys { keys, tag_generation }), expires_at);
        Ok(())
    }

    pub fn has_published_keys(
        &self,
        bank: BankId,
        keys: EncryptionKeys,
        revokes_previous: bool,
    ) -> bool {
        let slot = &self.totals.key_directory.banks[usize::from(bank)];
        slot.current.is_some_and(|current| current.keys == keys)
            && (!revokes_previous || slot.previous_expires_at == 0)
    }

    pub fn set_regulator(
        &mut self,
        key: Option<ReadingKey>,
        revokes_previous: bool,
    ) -> Result<(), Rejection> {
        require_condition(!key.is_some_and(|key| key.is_weak()), Rejection::InvalidArgument)?;
        let expires_at = self.compute_key_expiry(revokes_previous);
        replace_value(&mut self.update_directory().regulator, key, expires_at);
        Ok(())
    }

    /// A quorum overrules a bank that publishes no keys by suspending it.
    pub fn require_encryption(&mut self) -> Result<(), Rejection> {
        let mut banks = self.totals.key_directory.banks.iter().zip(&self.totals.participants.banks);
        let is_ready = banks.all(|(slot, member)| slot.current.is_some() || member.is_suspended);
        require_condition(is_ready, Rejection::MissingEncryptionKeys)?;
        let ledger_time = self.totals.ledger_time;
        self.update_directory().required_since.get_or_insert(ledger_time);
        Ok(())
    }

    /// A bank without keys could never read the remittances of its credits.
    pub fn check_reinstatement(&self, bank: BankId) -> Result<(), Rejection> {
        let directory = &self.totals.key_directory;
        let slot = directory.banks.get(usize::from(bank));
        let lacks_keys = slot.is_some_and(|slot| slot.current.is_none());
        require_condition(!directory.is_required() || !lacks_keys, Rejection::MissingEncryptionKeys)
    }

    pub fn restore_directory_item(&mut self, item: DirectoryItem) -> Result<(), DecodeError> {
        let directory = Arc::make_mut(&mut self.totals.key_directory);
        match item {
            DirectoryItem::Settings { version, required_since, regulator } => {
                (directory.version, directory.required_since, directory.regulator) =
                    (version, required_since, regulator);
            }
            DirectoryItem::Bank(bank, slot) => {
                let create_error = || DecodeError(format!("bank {bank} does not exist"));
                *directory.banks.get_mut(usize::from(bank)).ok_or_else(create_error)? = slot;
            }
        }
        Ok(())
    }
}

impl Ledger {
    /// Refuses plaintext and outdated keys. Only the entry replica can: once a request is ordered,
    /// every member has stored it, whatever its outcome.
    ///
    /// A state that `is_stale` may lack the activation, which follows the publication of keys. If it
    /// is older than a request's validity, it may lack that publication too.
    pub fn check_encryption(&self, request: &Request, is_stale: bool) -> Result<(), Refusal> {
        let (directory, operation) = (&self.state.totals.key_directory, &request.operation);
        if !directory.is_required() {
            let has_details =
                !request.get_remittance().is_empty() || operation.get_content_tag().is_some();
            let has_keys = || directory.banks.iter().any(|slot| slot.current.is_some());
            // Only an upgraded ledger accepts plaintext, and that has a time.
            let window = self.parameters.get_validity_window(self.get_ledger_time());
            let is_old = self.get_ledger_time() > 0 && request.id.created_at > *window.end();
            return if is_stale && has_details && (is_old || has_keys()) {
                Err(Refusal::NotReady)
            } else {
                Ok(())
            };
        }
        let signer_bank =
            operation.get_payer().is_none().then(|| self.get_owner(&request.id.terminal)).flatten();
        directory.check_request(
            signer_bank,
            operation,
            request.get_remittance(),
            self.get_ledger_time(),
        )
    }
}

impl CommittedView<'_> {
    pub fn get_key_directory(&self) -> Arc<KeyDirectory> {
        self.totals.key_directory.clone()
    }
}
