//! Hides the contents in status queries, and compares payments with records under earlier keys.

use wulan_types::{
    BankId, ContentRule, ContentTag, Digest, Operation, PaymentStatus, PaymentView,
    RecordedContent, StatusSubject,
};

use super::tags::{TagScope, create_remittance_tag};
use super::{EncryptionError, Secret};
use crate::{Client, ClientError};

fn has_plain_details(subject: &StatusSubject) -> bool {
    match subject {
        StatusSubject::Payment { transfer, credit } => {
            PaymentView { transfer, credit: *credit }.has_details()
                && !transfer.terms.has_keyed_tag()
        }
        StatusSubject::List(list) => !list.rows.rule.is_keyed(),
        _ => false,
    }
}

/// Lists the contents that a record of `subject` can have if its details were `tag`.
fn list_contents(subject: &StatusSubject, tag: ContentTag) -> Vec<Digest> {
    let StatusSubject::Payment { transfer, credit } = subject else { return vec![tag.digest] };
    let mut transfer = transfer.clone();
    (transfer.remittance_digest, transfer.terms.content_tag) = (tag.digest, Some(tag));
    let unspaced = transfer.remove_spaces().filter(|_| tag.rule.ignores_spaces());
    (unspaced.iter().chain([&transfer]))
        .filter_map(|transfer| PaymentView { transfer, credit: *credit }.compute_content(tag.rule))
        .collect()
}

impl Client {
    /// Returns `subjects` without any digest from which a replica could confirm a guess.
    pub(crate) async fn encrypt_subjects(
        &self,
        subjects: &[StatusSubject],
    ) -> Result<Vec<StatusSubject>, ClientError> {
        let mut subjects = subjects.to_vec();
        if !subjects.iter().any(has_plain_details) {
            return Ok(subjects);
        }
        let directory = self.read_key_directory().await?;
        for subject in subjects
            .iter_mut()
            .filter(|subject| directory.is_required() && has_plain_details(subject))
        {
            let StatusSubject::Payment { transfer, .. } = subject else {
                Err(EncryptionError::PlainDeclaration)?
            };
            transfer.terms.content_tag = Some(self.create_keyed_tag(&directory, transfer)?);
            transfer.remittance_digest = Digest::default();
        }
        Ok(subjects)
    }

    /// Lists the plain tags of which `tag` may be the encryption, or else `tag` itself.
    pub(super) fn list_plain_tags(&self, scope: TagScope, tag: ContentTag) -> Vec<ContentTag> {
        if !tag.rule.is_keyed() {
            return vec![tag];
        }
        self.get_remittance_keys()
            .list_tag_keys()
            .iter()
            .map(|key| key.decrypt_tag(scope, tag))
            .collect()
    }

    /// Returns whether the payment of `operation` was signed with the plain `tag`.
    pub fn has_content_tag(&self, operation: &Operation, tag: ContentTag) -> bool {
        (operation.get_referenced_transfer().zip(operation.get_content_tag())).is_some_and(
            |(transfer, own)| {
                self.list_plain_tags(
                    TagScope::from_transfer(self.0.cluster.get_id(), transfer),
                    own,
                )
                .contains(&tag)
            },
        )
    }

    fn matches_record(
        &self,
        subject: &StatusSubject,
        RecordedContent { rule, content, .. }: RecordedContent,
    ) -> bool {
        let cluster_id = self.0.cluster.get_id();
        let (scope, tags) = match subject {
            StatusSubject::Payment { transfer, .. } => (
                TagScope::from_transfer(cluster_id, transfer),
                [transfer.terms.content_tag, Some(create_remittance_tag(transfer))],
            ),
            StatusSubject::List(list) => {
                (TagScope::from_list(cluster_id, list), [Some(list.rows), None])
            }
            _ => return false,
        };
        let base_rule = if rule == ContentRule::NO_REMITTANCE {
            ContentRule::REMITTANCE
        } else {
            rule.get_base_rule()
        };
        let is_match = |digest| {
            list_contents(subject, ContentTag { rule, digest })
                .into_iter()
                .any(|own| content == own.into())
        };
        let keys = self.get_remittance_keys().list_tag_keys();
        let plain_tags =
            tags.into_iter().flatten().flat_map(|tag| self.list_plain_tags(scope, tag));
        plain_tags.filter(|tag| tag.rule == base_rule).any(|tag| match rule.is_keyed() {
            true => keys.iter().any(|key| is_match(key.encrypt_tag(scope, tag))),
            false => is_match(tag.digest),
        })
    }

    /// Replaces [`PaymentStatus::OtherRule`] with the result of the comparison.
    pub(crate) fn resolve_status(
        &self,
        subject: &StatusSubject,
        status: PaymentStatus,
    ) -> PaymentStatus {
        let PaymentStatus::OtherRule(recorded) = status else { return status };
        recorded.resolve_status(self.matches_record(subject, recorded))
    }

    /// Derives a secret of the list `list_id` from each tag key, first from the one that `bank` uses
    /// now. There is none unless the cluster encrypts.
    pub async fn derive_list_secrets(
        &self,
        bank: BankId,
        list_id: Digest,
    ) -> Result<Vec<Secret>, ClientError> {
        let directory = self.read_key_directory().await?;
        if !directory.is_required() {
            return Ok(Vec::new());
        }
        let (_, current) = self.select_tag_key(&directory, bank)?;
        let mut keys = self.get_remittance_keys().list_tag_keys();
        keys.sort_by_key(|key| key.digest != current.digest);
        let context = (self.0.cluster.get_id(), list_id);
        Ok(keys
            .iter()
            .map(|key| Secret(key.secret.derive_bytes("list-secret", &context)))
            .collect())
    }
}
