//! Recognises the requests of a batch that are not encrypted, or not to the regulator.

use super::{Envelope, KeySlot, ReadingKey};
use crate::request_record::Content;
use crate::{Batch, Micros};

/// The counts of a batch's payments that the admitting replica should have refused.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct EncryptionDefects {
    /// With a content tag that has no key, or with a remittance that is no envelope.
    pub plaintext_count: usize,
    /// With an envelope that names no accepted key of the regulator.
    pub omission_count: usize,
}

impl Batch {
    /// Adds this batch's payments to `defects`. Only a full form shows the remittances.
    pub fn count_encryption_defects(
        &self,
        regulator: &KeySlot<ReadingKey>,
        time: Micros,
        defects: &mut EncryptionDefects,
    ) {
        let mut records = self.list_records().take_while(|_| self.is_full());
        for request in self.requests.iter() {
            let envelope = match records.next().map(|record| record.content) {
                Some(Content::Whole { remittance, .. })
                    if !remittance.is_empty() && request.operation.get_endpoints().is_some() =>
                {
                    Some(Envelope::parse_bytes(remittance))
                }
                _ => None,
            };
            let has_plain_tag =
                request.operation.get_content_tag().is_some_and(|tag| !tag.rule.is_keyed());
            defects.plaintext_count += usize::from(has_plain_tag || matches!(envelope, Some(None)));
            if let Some(envelope) = envelope.flatten().filter(|_| regulator.current.is_some()) {
                let key = envelope.list_readers().nth(2).map(|(key, _)| key);
                defects.omission_count +=
                    usize::from(!regulator.list_accepted(time).any(|own| own == key));
            }
        }
    }
}
