//! Receipts that also prove a payment's remittance.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::request_record::RequestRecord;
use crate::{
    BlockCertificate, Committee, Digest, Entry, EntryPosition, EntryProof, Operation, Outcome,
    Receipt, Request, RequestId,
};

/// The opaque bytes that travel with a request. In JSON they are a string if they are UTF-8, and
/// otherwise `{"hex": "…"}`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(from = "RemittanceJson", into = "RemittanceJson")]
pub struct Remittance(pub Vec<u8>);

impl Remittance {
    /// Returns the text, if the bytes are UTF-8.
    pub fn get_text(&self) -> Option<&str> {
        str::from_utf8(&self.0).ok()
    }

    /// Returns whether a request of any version with this remittance has the `expected` digest.
    pub(crate) fn matches_request(
        &self,
        committee: &Committee,
        id: RequestId,
        operation: &Operation,
        expected: Digest,
    ) -> bool {
        [None, Some(committee.get_shard_code())].into_iter().any(|code| {
            let record =
                RequestRecord::new(&committee.cluster_id, id, operation.clone(), &self.0, code);
            record.compute_digest() == Ok(expected)
        })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "expected a remittance: a string, or an object with the field hex"
)]
enum RemittanceJson {
    Text(String),
    Binary {
        #[serde(with = "hex")]
        hex: Vec<u8>,
    },
}

impl From<RemittanceJson> for Remittance {
    fn from(json: RemittanceJson) -> Self {
        match json {
            RemittanceJson::Text(text) => Self(text.into_bytes()),
            RemittanceJson::Binary { hex } => Self(hex),
        }
    }
}

impl From<Remittance> for RemittanceJson {
    fn from(remittance: Remittance) -> Self {
        String::from_utf8(remittance.0)
            .map_or_else(|error| Self::Binary { hex: error.into_bytes() }, Self::Text)
    }
}

/// Receipts of one block with their remittances. They share the certificate.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct BlockReceipts {
    pub certificate: BlockCertificate,
    pub proofs: Vec<(EntryProof, Remittance)>,
}

impl BlockReceipts {
    /// Converts to receipts that each stand alone.
    pub fn into_receipts(self) -> impl Iterator<Item = Receipt> {
        self.proofs.into_iter().map(move |(proof, remittance)| Receipt {
            proof,
            certificate: self.certificate.clone(),
            remittance: Some(remittance),
        })
    }
}

/// The receipt of a payment whose terminal signed an inconsistent encoding, with the proof of that.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct InvalidRemittance {
    pub receipt: Receipt,
    pub proof: crate::InconsistencyProof,
}

impl Entry {
    /// Returns whether the entry's request carried `remittance`.
    pub fn verify_remittance(&self, committee: &Committee, remittance: &Remittance) -> bool {
        remittance.matches_request(committee, self.id, &self.operation, self.request_digest)
    }
}

impl EntryProof {
    /// Returns whether the entry's request carried `remittance`.
    pub fn verify_remittance(&self, committee: &Committee, remittance: &Remittance) -> bool {
        self.entry.verify_remittance(committee, remittance)
    }
}

impl Receipt {
    /// Returns the position of the entry.
    pub fn get_position(&self) -> EntryPosition {
        EntryPosition { height: self.certificate.header.height, index: self.proof.index }
    }

    /// Returns where the same payment settled before, if this is the receipt of a repeat.
    pub fn get_first_position(&self) -> Option<EntryPosition> {
        let Outcome::AlreadySettled { height, index } = self.proof.entry.outcome else {
            return None;
        };
        Some(EntryPosition { height, index })
    }

    /// Adds the remittance of `request`, if it is a transfer and this is its result.
    pub fn attach_remittance(&mut self, request: &Request) {
        // With a content tag, a repeat can have another remittance.
        let is_equal = self.proof.entry.operation.get_remittance_digest()
            == request.operation.get_remittance_digest();
        if is_equal && self.is_result_of(request) && request.operation.get_transfer().is_some() {
            self.remittance = Some(Remittance(request.get_remittance().to_vec()));
        }
    }

    /// Verifies all but the certificate: the Merkle path, and the remittance if there is one.
    pub fn verify_entry(&self, committee: &Committee) -> bool {
        self.proof.verify_inclusion(&self.certificate.header)
            && (self.remittance.as_ref())
                .is_none_or(|remittance| self.proof.verify_remittance(committee, remittance))
    }

    /// Returns whether this is the receipt of `request`, or of the verdict on the payment that it repeats.
    pub fn is_result_of(&self, request: &Request) -> bool {
        let entry = &self.proof.entry;
        entry.request_digest == request.digest
            || (entry.is_verdict()
                && (request.operation.view_payment().zip(entry.operation.view_payment()))
                    .is_some_and(|(payment, first)| payment.is_repeat_of(&first)))
    }
}
