//! Encrypts a client's requests, and keeps those with outdated keys from being sent.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use wulan_types::{
    BankId, ContentRule, ContentTag, Disclosure, Entry, KeyDirectory, ListDeclaration, Operation,
    Posting, Receipt, ReferencedTransfer, Refusal, Remittance, ReplicaId, Request, RequestId,
    hash_remittance,
};

use super::EncryptionError;
use super::tags::{TagKey, TagScope, create_remittance_tag};
use crate::clock::get_unix_time;
use crate::{Client, ClientError, RemittanceKeys, Resolution};

/// Gives a referenced transfer, a return or a recall another tag and remittance.
fn replace_details(
    mut operation: Operation,
    content_tag: Option<ContentTag>,
    remittance: &[u8],
    is_payee_omitted: bool,
) -> Operation {
    let (transfer, has_digest) = match &mut operation {
        Operation::ReferencedTransfer(transfer) => {
            (Arc::make_mut(transfer), content_tag.is_none_or(|tag| !tag.rule.is_keyed()))
        }
        Operation::Return(credit_return) => (&mut credit_return.transfer, true),
        Operation::Recall(recall) => (&mut recall.details, true),
        _ => return operation,
    };
    transfer.terms.content_tag = content_tag;
    transfer.terms.is_payee_omitted = is_payee_omitted;
    transfer.remittance_digest =
        if has_digest { hash_remittance(remittance) } else { Default::default() };
    operation
}

impl Client {
    pub fn get_remittance_keys(&self) -> &RemittanceKeys {
        &self.0.options.remittance_keys
    }

    /// See [`RemittanceKeys::decrypt_remittance`].
    pub fn decrypt_remittance(
        &self,
        entry: &Entry,
        remittance: &mut Remittance,
    ) -> Option<Disclosure> {
        self.get_remittance_keys().decrypt_remittance(self.0.cluster.get_id(), entry, remittance)
    }

    /// Like [`Self::decrypt_remittance`]. Returns whether the envelope names a reading key of this
    /// client and does not decrypt, which is the payer's fault.
    pub fn decrypt_and_detect_fault(&self, entry: &Entry, remittance: &mut Remittance) -> bool {
        self.decrypt_remittance(entry, remittance).is_none()
            && self.get_remittance_keys().is_named_reader(remittance)
            // The key file may have gained the key since the first attempt.
            && self.decrypt_remittance(entry, remittance).is_none()
    }

    /// See [`RemittanceKeys::decrypt_receipt`].
    pub fn decrypt_receipt(&self, receipt: &mut Receipt) {
        self.get_remittance_keys().decrypt_receipt(self.0.cluster.get_id(), receipt);
    }

    /// See [`RemittanceKeys::decrypt_posting`].
    pub fn decrypt_posting(&self, posting: &mut Posting) {
        self.get_remittance_keys().decrypt_posting(self.0.cluster.get_id(), posting);
    }

    /// Like [`Receipt::attach_remittance`], and decrypts it. The signing process needs no reading key.
    pub fn attach_remittance(&self, receipt: &mut Receipt, request: &Request) {
        receipt.attach_remittance(request);
        self.decrypt_receipt(receipt);
    }

    /// Returns the latest tag key of `bank` that the ledger accepts and this client has.
    pub(super) fn select_tag_key(
        &self,
        directory: &KeyDirectory,
        bank: BankId,
    ) -> Result<(u16, TagKey), EncryptionError> {
        let mut accepted = directory.list_accepted_keys(bank, get_unix_time()).peekable();
        accepted.peek().ok_or(EncryptionError::MissingBankKeys(bank))?;
        let find_key = |digest| self.get_remittance_keys().find_tag_key(digest);
        (accepted.find_map(|own| Some((own.tag_generation, find_key(own.keys.tag_key_digest)?))))
            .ok_or(EncryptionError::MissingTagKey(bank))
    }

    fn encrypt_tag(
        &self,
        directory: &KeyDirectory,
        bank: BankId,
        scope: TagScope,
        tag: ContentTag,
    ) -> Result<ContentTag, EncryptionError> {
        if tag.rule.is_keyed() {
            return Ok(tag);
        }
        let (generation, key) = self.select_tag_key(directory, bank)?;
        let rule = tag
            .rule
            .add_generation(generation)
            .ok_or(EncryptionError::UnknownContentRule(tag.rule))?;
        Ok(ContentTag { rule, digest: key.encrypt_tag(scope, tag) })
    }

    /// Returns the keyed tag of a payment that has a remittance or a tag.
    pub(super) fn create_keyed_tag(
        &self,
        directory: &KeyDirectory,
        transfer: &ReferencedTransfer,
    ) -> Result<ContentTag, EncryptionError> {
        let tag = transfer.terms.content_tag.unwrap_or(create_remittance_tag(transfer));
        self.encrypt_tag(
            directory,
            transfer.from.bank,
            TagScope::from_transfer(self.0.cluster.get_id(), transfer),
            tag,
        )
    }

    /// Returns the form in which a list of `bank` is signed and looked up.
    pub async fn encrypt_declaration(
        &self,
        bank: BankId,
        mut list: ListDeclaration,
    ) -> Result<ListDeclaration, ClientError> {
        let directory = self.read_key_directory().await?;
        if directory.is_required() {
            list.rows = self.encrypt_tag(
                &directory,
                bank,
                TagScope::from_list(self.0.cluster.get_id(), &list),
                list.rows,
            )?;
        }
        Ok(list)
    }

    /// Returns the operation and the remittance that the request `id` signs.
    pub(crate) fn encrypt_request<'a>(
        &self,
        id: RequestId,
        operation: Operation,
        text: &'a [u8],
    ) -> Result<(Operation, Cow<'a, [u8]>), ClientError> {
        let directory = self.0.cluster.key_directory.directory.load();
        if !directory.is_required() || !operation.needs_encryption(text) {
            return Ok((operation, text.into()));
        }
        let Some(transfer) = operation.get_endpoints() else {
            operation
                .get_content_tag()
                .filter(|tag| tag.rule.is_keyed())
                .ok_or(EncryptionError::PlainDeclaration)?;
            return Ok((operation, text.into()));
        };
        let (mut tag, payee) = (None, transfer.1.bank);
        let is_payee_omitted = !text.is_empty() && !directory.has_keys(payee);
        if let Some(transfer) = operation.get_details() {
            operation.check_remittance_digest(hash_remittance(text))?;
            tag = Some(self.create_keyed_tag(&directory, transfer)?);
        } else if is_payee_omitted {
            // Without terms, it would settle if that bank were added before its execution.
            self.0.cluster.key_directory.expire_directory();
            return Err(EncryptionError::MissingBankKeys(payee).into());
        }
        let envelope = match text {
            [] => Vec::new(),
            _ => self.get_remittance_keys().encrypt_text(
                self.0.cluster.get_id(),
                &directory,
                (id, transfer),
                text,
            )?,
        };
        Ok((replace_details(operation, tag, &envelope, is_payee_omitted), envelope.into()))
    }

    /// Reverses [`Self::encrypt_request`], if this client has the keys.
    pub(crate) fn decrypt_request(&self, request: &Request) -> Option<(Operation, Vec<u8>)> {
        let (keys, cluster_id) = (self.get_remittance_keys(), self.0.cluster.get_id());
        let (operation, mut text) =
            (&request.operation, Remittance(request.get_remittance().to_vec()));
        if text.is_encrypted() {
            keys.decrypt_payment(cluster_id, (request.id, operation.get_endpoints()?), &mut text)?;
        }
        let mut tag = operation.get_terms().content_tag;
        if let Some(keyed_tag) = tag.filter(|tag| tag.rule.is_keyed()) {
            let transfer = operation.get_details()?;
            let slot =
                *self.0.cluster.get_key_directory().banks.get(usize::from(transfer.from.bank))?;
            let mut published = slot.current.into_iter().chain(slot.previous);
            let published = published
                .find(|own| Some(own.tag_generation) == keyed_tag.rule.get_generation())?;
            let key = keys.find_tag_key(published.keys.tag_key_digest)?;
            tag = Some(key.decrypt_tag(TagScope::from_transfer(cluster_id, transfer), keyed_tag))
                .filter(|tag| tag.rule != ContentRule::REMITTANCE);
        }
        Some((replace_details(operation.clone(), tag, &text.0, false), text.0))
    }

    /// Returns whether two operations differ only in the encryption of their remittance and their tag.
    pub(crate) fn is_reencryption(&self, first: &Operation, second: &Operation) -> bool {
        let list_tags = |operation: &Operation| {
            let transfer = operation.get_details()?;
            let tag = transfer.terms.content_tag.unwrap_or(create_remittance_tag(transfer));
            let scope = TagScope::from_transfer(self.0.cluster.get_id(), transfer);
            Some([self.list_plain_tags(scope, tag), vec![tag]].concat())
        };
        let remove_details = |own: &Operation| replace_details(own.clone(), None, &[], false);
        list_tags(first).zip(list_tags(second)).is_some_and(|(first_tags, second_tags)| {
            remove_details(first) == remove_details(second)
                && first_tags.iter().any(|tag| second_tags.contains(tag))
        })
    }

    /// Encrypts a referenced payment with the current keys. It keeps the id, so at most one of the two
    /// executes. Without a reference, the other one's conflict would read as "never executed".
    fn reencrypt_request(&self, request: &Request) -> Option<Request> {
        let is_own = request.id.terminal == self.0.signer.get_verifying_key();
        request.operation.get_details().filter(|_| is_own)?;
        let (operation, text) = self.decrypt_request(request)?;
        self.sign_with_id(request.id, operation, &text).ok()
    }

    /// Like [`Self::start_request`], but sends no remittance that the wrong parties could read.
    /// If it `may_reencrypt`, the receipt can be that of another request with the same id and payment.
    pub(crate) async fn submit_checked_request(
        &self,
        request: &Request,
        replica: Option<ReplicaId>,
        may_reencrypt: bool,
    ) -> Resolution {
        let submit = |request| async move {
            match self.start_request(request, replica, Duration::MAX).await {
                Resolution::Saved(receipt)
                    if self.require_confirmation(&receipt).await.is_err() =>
                {
                    Resolution::Unknown
                }
                resolution => resolution,
            }
        };
        if crate::epochs::needs_new_epoch(&request.operation)
            && let limit = self.get_remaining_validity(request) / 2
            && let Ok(Err(resolution)) =
                tokio::time::timeout(limit, self.wait_for_next_epoch()).await
        {
            return resolution;
        }
        let remittance = request.get_remittance();
        if !request.operation.needs_encryption(remittance) {
            return submit(request.clone()).await;
        }
        loop {
            let directory = match self.read_key_directory().await {
                Ok(directory) => directory,
                Err(ClientError::Refused(reason)) => return Resolution::Refused(reason),
                Err(_) => return Resolution::Unknown,
            };
            let is_current = directory
                .check_request(None, &request.operation, remittance, get_unix_time())
                .is_ok();
            let replacement = (!is_current && may_reencrypt)
                .then(|| self.reencrypt_request(request))
                .flatten()
                .map(Box::new);
            if !is_current && replacement.is_none() {
                return Resolution::Refused(Refusal::OutdatedKeys);
            }
            let mut resolution = submit(replacement.as_deref().unwrap_or(request).clone()).await;
            if let (Resolution::Saved(receipt), Some(replacement)) = (&mut resolution, &replacement)
            {
                self.attach_remittance(receipt, replacement);
            }
            let may_be_outdated = matches!(
                resolution,
                Resolution::Refused(Refusal::Malformed | Refusal::OutdatedKeys)
            );
            if !may_be_outdated
                || !self
                    .refresh_key_directory()
                    .await
                    .is_ok_and(|new| new.version > directory.version)
            {
                return resolution;
            }
        }
    }
}
