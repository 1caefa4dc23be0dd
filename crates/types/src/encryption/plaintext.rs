//! Recognises the requests of a batch that are not encrypted.

use super::Envelope;
use crate::Batch;
use crate::request_record::Content;

impl Batch {
    /// Counts the payments with a content tag that has no key, or with a remittance that is no
    /// envelope. Only a full form shows the latter.
    pub fn count_plaintext_requests(&self) -> usize {
        let mut records = self.list_records().take_while(|_| self.is_full());
        let plaintext_requests = self.requests.iter().filter(|request| {
            let has_text = records.next().is_some_and(|record| {
                matches!(record.content, Content::Whole { remittance, .. }
                    if !remittance.is_empty() && Envelope::parse_bytes(remittance).is_none())
            });
            (has_text && request.operation.get_endpoints().is_some())
                || request.operation.get_content_tag().is_some_and(|tag| !tag.rule.is_keyed())
        });
        plaintext_requests.count()
    }
}
