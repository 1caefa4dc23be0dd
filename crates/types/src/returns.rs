//! Returns of credits. The request proves the credit, so the ledger stores none that is not returned.

use std::fmt;
use std::io::{self, Read};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::operation::RETURNABLE_OPERATION_TAGS;
use crate::{
    Approval, BlockCertificate, BlockHeader, Committee, DecodeError, Digest, EntryPosition,
    EntryProof, Outcome, Receipt, Reference, ReferencedTransfer, RequestId, ReturnedCredit,
    Signable, SignatureCheck, Threshold, encode,
};

/// Four capital letters or digits: an external reason code of ISO 20022, such as `AC04`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct ReturnReason([u8; 4]);

impl ReturnReason {
    pub fn as_str(&self) -> &str {
        str::from_utf8(&self.0).expect("the code is ASCII")
    }
}

impl TryFrom<String> for ReturnReason {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        let is_valid = text.bytes().all(|byte| byte.is_ascii_uppercase() || byte.is_ascii_digit());
        text.as_bytes().try_into().ok().filter(|_| is_valid).map(Self).ok_or_else(|| {
            DecodeError(format!(
                "the reason is {text:?}, expected an ISO 20022 code of four capital letters or digits, such as AC04"
            ))
        })
    }
}

impl FromStr for ReturnReason {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        text.to_ascii_uppercase().try_into()
    }
}

impl From<ReturnReason> for String {
    fn from(reason: ReturnReason) -> Self {
        reason.as_str().into()
    }
}

impl fmt::Display for ReturnReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.as_str())
    }
}

impl BorshDeserialize for ReturnReason {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let text = String::from_utf8_lossy(&<[u8; 4]>::deserialize_reader(reader)?).into_owned();
        Self::try_from(text).map_err(|error| io::Error::other(error.0))
    }
}

/// What the payee's bank decides about a return.
#[derive(Debug, Clone)]
pub struct ReturnOrder {
    /// `None` stands for the credit's whole amount.
    pub amount: Option<u64>,
    pub reason: ReturnReason,
    /// The return's own reference, in the table of the returning bank.
    pub reference: Reference,
}

/// Why a receipt cannot be the original of a return.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum OriginalError {
    #[error(
        "the original is not a settled transfer; a repeat, an issue or a return cannot be returned"
    )]
    NotReturnable,
    #[error("the receipt of the original is not valid in this cluster")]
    InvalidReceipt,
}

/// A transfer that sends all or part of a credit back to the account that paid it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct CreditReturn {
    pub transfer: ReferencedTransfer,
    pub reason: ReturnReason,
    #[borsh(deserialize_with = "deserialize_original")]
    pub original: EntryProof,
    /// Of the block that holds `original`.
    pub header: BlockHeader,
    /// On `header`. They name their keys, so that they are verified before execution and without
    /// its state.
    pub signatures: Vec<Approval>,
}

/// Refuses any operation but a transfer before decoding it, so that returns cannot nest.
fn deserialize_original<R: Read>(reader: &mut R) -> io::Result<EntryProof> {
    let prefix @ (.., tag) = <(RequestId, Digest, u8)>::deserialize_reader(reader)?;
    if !RETURNABLE_OPERATION_TAGS.contains(&tag) {
        return Err(io::Error::other(OriginalError::NotReturnable));
    }
    // `dyn` ends the recursion of the reader's type.
    EntryProof::deserialize_reader(&mut (&mut encode(&prefix).chain(reader) as &mut dyn Read))
}

impl CreditReturn {
    /// Creates the return of a request that carries `remittance`. The caller has verified `credit`.
    pub fn new(
        committee: &Committee,
        credit: &Receipt,
        ReturnOrder { amount, reason, reference }: ReturnOrder,
        remittance: &[u8],
    ) -> Result<Self, OriginalError> {
        let (entry, BlockCertificate { header, signatures }) =
            (&credit.proof.entry, &credit.certificate);
        let (payer, payee, credited_amount) = (entry.operation.get_transfer())
            .filter(|_| entry.outcome == Outcome::Settled && entry.operation.get_return().is_none())
            .ok_or(OriginalError::NotReturnable)?;
        let signers = committee.find_signers(header).ok_or(OriginalError::InvalidReceipt)?;
        let signatures = signatures.iter().filter_map(|&(signer, signature)| {
            Some(Approval { key: *signers.keys.get(usize::from(signer))?, signature })
        });
        let amount = amount.unwrap_or(credited_amount);
        Ok(Self {
            transfer: ReferencedTransfer::new(payee, payer, amount, reference, remittance),
            reason,
            original: credit.proof.clone(),
            header: header.clone(),
            signatures: signatures
                .take(signers.get_threshold(Threshold::ExecutionResult))
                .collect(),
        })
    }

    pub fn get_original_position(&self) -> EntryPosition {
        EntryPosition { height: self.header.height, index: self.original.index }
    }

    pub fn get_credit(&self) -> ReturnedCredit {
        let (position, ledger_time) = (self.get_original_position(), self.header.ledger_time);
        ReturnedCredit { position, ledger_time, reason: self.reason }
    }

    pub fn get_original_amount(&self) -> u64 {
        self.original.entry.operation.get_transfer().map_or(0, |(.., amount)| amount)
    }

    pub(crate) fn list_checks(&self, cluster_id: &Digest) -> impl Iterator<Item = SignatureCheck> {
        let digest = self.header.compute_digest(cluster_id);
        (self.signatures.iter()).map(move |&Approval { key, signature }| SignatureCheck {
            key,
            digest,
            signature,
        })
    }

    /// Returns whether `original` is a settled transfer in the opposite direction, given that
    /// `signatures` are valid. Exactly f + 1 of them bound the size of a settled entry.
    pub fn verify_original(&self, committee: &Committee) -> bool {
        let (entry, ReferencedTransfer { from, to, .. }) = (&self.original.entry, &self.transfer);
        let Some(signers) = committee.find_signers(&self.header) else { return false };
        let mut remaining_keys = signers.keys.iter();
        self.signatures.len() == signers.get_threshold(Threshold::ExecutionResult)
            && self.signatures.iter().all(|signed| remaining_keys.any(|key| *key == signed.key))
            && entry.outcome == Outcome::Settled
            && entry.operation.get_transfer() == Some((*to, *from, self.get_original_amount()))
            && self.original.verify_inclusion(&self.header)
    }

    pub fn create_link(&self) -> ReturnLink {
        ReturnLink {
            original_position: self.get_original_position(),
            original_amount: self.get_original_amount(),
            original_reference: self.original.entry.operation.get_reference().cloned(),
            reason: self.reason,
            remittance_digest: self.transfer.remittance_digest,
        }
    }
}

/// What the statement row of a return has besides the fields of a transfer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReturnLink {
    pub original_position: EntryPosition,
    #[serde(with = "crate::decimal")]
    pub original_amount: u64,
    pub original_reference: Option<Reference>,
    pub reason: ReturnReason,
    /// Proves the return's remittance. Its request digest cannot, as the row omits the original's proof.
    pub remittance_digest: Digest,
}
