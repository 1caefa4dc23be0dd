//! Receipts that also prove a payment's remittance.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::serialize_hex;
use crate::request_record::RequestRecord;
use crate::{
    BlockCertificate, Committee, Digest, Disclosure, ENVELOPE_MARKER, Entry, EntryPosition,
    EntryProof, Operation, Outcome, Receipt, Request, RequestId,
};

/// The opaque bytes that travel with a request. In JSON they are a string if they are UTF-8,
/// `{"encrypted": "…"}` if they are encrypted, and otherwise `{"hex": "…"}`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "RemittanceJson", into = "RemittanceJson")]
pub struct Remittance(pub Vec<u8>);

impl Remittance {
    /// Returns the text, if the bytes are UTF-8.
    pub fn get_text(&self) -> Option<&str> {
        str::from_utf8(&self.0).ok()
    }

    /// Returns whether the bytes are an envelope. After a client has tried its keys, that means unreadable.
    pub fn is_encrypted(&self) -> bool {
        self.0.starts_with(&ENVELOPE_MARKER)
    }

    /// Applies `is_valid` to the bytes that the payer signed: with a `disclosure`, this text's envelope.
    pub(crate) fn verify_signed_form(
        &self,
        disclosure: Option<&Disclosure>,
        is_valid: impl FnOnce(&Self) -> bool,
    ) -> bool {
        match disclosure {
            Some(own) => own.encrypt_text(&self.0).is_some_and(|bytes| is_valid(&Self(bytes))),
            None => is_valid(self),
        }
    }

    /// Returns whether a request of any version with this remittance has the `expected` digest.
    pub(crate) fn matches_request(
        &self,
        committee: &Committee,
        id: RequestId,
        operation: &Operation,
        expected: Digest,
    ) -> bool {
        let code = committee.get_shard_code();
        let is_usually_coded = code.saves_bytes(self.0.len());
        [is_usually_coded, !is_usually_coded].into_iter().any(|is_coded| {
            let code = is_coded.then_some(code);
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
    expecting = "expected a remittance: a string, or an object with the field hex or encrypted"
)]
enum RemittanceJson {
    Text(String),
    Binary {
        #[serde(serialize_with = "serialize_hex", deserialize_with = "hex::deserialize")]
        hex: Vec<u8>,
    },
    Encrypted {
        #[serde(serialize_with = "serialize_hex", deserialize_with = "hex::deserialize")]
        encrypted: Vec<u8>,
    },
}

impl TryFrom<RemittanceJson> for Remittance {
    type Error = &'static str;

    fn try_from(json: RemittanceJson) -> Result<Self, Self::Error> {
        match json {
            RemittanceJson::Text(text) => Ok(Self(text.into_bytes())),
            RemittanceJson::Binary { hex } => Ok(Self(hex)),
            RemittanceJson::Encrypted { encrypted } => (Some(Self(encrypted))
                .filter(Self::is_encrypted))
            .ok_or("an encrypted remittance starts with ff574501"),
        }
    }
}

impl From<Remittance> for RemittanceJson {
    fn from(remittance: Remittance) -> Self {
        if remittance.is_encrypted() {
            return Self::Encrypted { encrypted: remittance.0 };
        }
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
            disclosure: None,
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
        let operation = self.operation.get_signed_operation();
        (remittance.0.is_empty() && self.has_empty_remittance())
            || remittance.matches_request(committee, self.id, &operation, self.request_digest)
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

    /// Adds the remittance of `request`, if it has endpoints and this is its result.
    pub fn attach_remittance(&mut self, request: &Request) {
        // With a content tag, a repeat can have another remittance.
        let (entry, digest) = (&self.proof.entry, request.operation.get_remittance_digest());
        let is_equal = entry.request_digest == request.digest
            || (digest.is_some() && digest == entry.operation.get_remittance_digest());
        if is_equal && self.is_result_of(request) && request.operation.get_endpoints().is_some() {
            self.remittance = Some(Remittance(request.get_remittance().to_vec()));
            self.disclosure = None;
        }
    }

    /// Verifies all but the certificate: the Merkle path, and the remittance if there is one.
    pub fn verify_entry(&self, committee: &Committee) -> bool {
        let disclosure = self.disclosure.as_deref();
        self.proof.verify_inclusion(&self.certificate.header)
            && self.remittance.as_ref().map_or(disclosure.is_none(), |remittance| {
                remittance.verify_signed_form(disclosure, |signed| {
                    self.proof.verify_remittance(committee, signed)
                })
            })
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
