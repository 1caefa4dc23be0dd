//! Signed client requests.

use std::borrow::Borrow;
use std::fmt;
use std::io;
use std::ops::Deref;
use std::str::FromStr;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::coding::TreeCache;
use crate::encoding::implement_borsh_as_bytes;
use crate::request_record::{Content, RequestRecord};
use crate::{
    BankAction, BankId, Committee, ConsortiumRequest, CreditReturn, DecodeError, Digest,
    ListDeclaration, MAX_REFERENCE_BYTES, MAX_TERMS_BYTES, Micros, NONCE_BYTES, PaymentTerms,
    PaymentView, Reference, ReferencedTransfer, RequestId, SHARD_ROOT_BYTES, ShardCode, Signable,
    Signature, SignatureCheck, Signer, VerdictImport,
};

/// The largest encoded request.
pub const MAX_REQUEST_BYTES: usize = 128 * 1024;
/// The encoded size of a transfer without a nonce, a reference and remittance bytes.
pub const TRANSFER_OVERHEAD_BYTES: usize = 162;
/// The text that fits any transfer. A reference adds a length, its text, a digest and terms.
pub const MAX_REMITTANCE_BYTES: usize = MAX_REQUEST_BYTES
    - crate::MAX_ENVELOPE_OVERHEAD_BYTES
    - TRANSFER_OVERHEAD_BYTES
    - NONCE_BYTES
    - (4 + MAX_REFERENCE_BYTES + 32 + MAX_TERMS_BYTES);

/// Exceeds every operation that can take effect, without its approvals or a return's signatures.
const MAX_UNSIGNED_OPERATION_BYTES: usize = 2_048;

pub(crate) const SIGNATURE_BYTES: usize = 64;
const CLUSTER_ID_RANGE: std::ops::Range<usize> = 1..33;

/// An account. Its text form is `BANK-NUMBER`, such as `7-1042`.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct AccountId {
    pub bank: BankId,
    pub number: u32,
}

impl fmt::Display for AccountId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.bank, self.number)
    }
}

impl FromStr for AccountId {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        text.split_once('-')
            .and_then(|(bank, number)| {
                Some(Self { bank: bank.parse().ok()?, number: number.parse().ok()? })
            })
            .ok_or_else(|| {
                DecodeError(format!(
                    "account {text:?} is not of the form BANK-NUMBER, such as 7-1042"
                ))
            })
    }
}

impl TryFrom<String> for AccountId {
    type Error = DecodeError;

    fn try_from(text: String) -> Result<Self, DecodeError> {
        text.parse()
    }
}

impl From<AccountId> for String {
    fn from(account: AccountId) -> Self {
        account.to_string()
    }
}

/// What a request asks the ledger to do. Amounts are in minor units.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Transfer {
        from: AccountId,
        to: AccountId,
        #[serde(with = "crate::decimal")]
        amount: u64,
    },
    Balance {
        account: AccountId,
    },
    /// Signed with a bank's admin key.
    Bank(Box<BankAction>),
    /// Signed with any bank's admin key, and approved by a quorum of banks.
    Consortium(Box<ConsortiumRequest>),
    /// Shared, so that the core thread allocates nothing when it copies a request.
    ReferencedTransfer(Arc<ReferencedTransfer>),
    Return(Box<CreditReturn>),
    DeclareList(Box<ListDeclaration>),
    ImportVerdict(Box<VerdictImport>),
    /// A `Bank` that was signed again. The time of its first signature orders it among the changes
    /// of its setting.
    RenewedBank(Box<BankAction>, Micros),
}

/// The numbers of a referenced transfer and a return that are followed by their terms.
pub(crate) const TRANSFER_WITH_TERMS_TAG: u8 = 6;
const RETURN_WITH_TERMS_TAG: u8 = 7;
/// A referenced transfer with a keyed tag. No rule reads its remittance's digest, so it has none.
pub(crate) const KEYED_TRANSFER_TAG: u8 = 11;

impl BorshSerialize for Operation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        fn write_variant(
            writer: &mut impl io::Write,
            tag: u8,
            fields: impl BorshSerialize,
        ) -> io::Result<()> {
            BorshSerialize::serialize(&(tag, fields), writer)
        }
        match self {
            Self::Transfer { from, to, amount } => write_variant(writer, 0, (from, to, amount)),
            Self::Balance { account } => write_variant(writer, 1, account),
            Self::Bank(action) => write_variant(writer, 2, action),
            Self::Consortium(request) => write_variant(writer, 3, request),
            Self::ReferencedTransfer(own) if own.terms.is_default() => {
                write_variant(writer, 4, own)
            }
            Self::Return(own) if own.transfer.terms.is_default() => write_variant(writer, 5, own),
            Self::ReferencedTransfer(own) if own.terms.has_keyed_tag() => {
                let fields = (own.from, own.to, own.amount, &own.reference, &own.terms);
                write_variant(writer, KEYED_TRANSFER_TAG, fields)
            }
            Self::ReferencedTransfer(own) => {
                write_variant(writer, TRANSFER_WITH_TERMS_TAG, (own, &own.terms))
            }
            Self::Return(own) => {
                write_variant(writer, RETURN_WITH_TERMS_TAG, (own, &own.transfer.terms))
            }
            Self::DeclareList(list) => write_variant(writer, 8, list),
            Self::ImportVerdict(import) => write_variant(writer, 9, import),
            Self::RenewedBank(action, decided_at) => {
                write_variant(writer, 10, (action, decided_at))
            }
        }
    }
}

impl BorshDeserialize for Operation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            0 => {
                let (from, to, amount) = <_>::deserialize_reader(reader)?;
                Self::Transfer { from, to, amount }
            }
            1 => Self::Balance { account: <_>::deserialize_reader(reader)? },
            2 => Self::Bank(<_>::deserialize_reader(reader)?),
            3 => Self::Consortium(<_>::deserialize_reader(reader)?),
            tag @ (4 | TRANSFER_WITH_TERMS_TAG | KEYED_TRANSFER_TAG) => {
                let (from, to, amount, reference) = <_>::deserialize_reader(reader)?;
                let is_keyed = tag == KEYED_TRANSFER_TAG;
                let remittance_digest =
                    if is_keyed { Digest::default() } else { <_>::deserialize_reader(reader)? };
                let terms = PaymentTerms::read_optional(reader, tag != 4)?;
                if terms.has_keyed_tag() != is_keyed {
                    return Err(io::Error::other(format!(
                        "the operation is {tag}, expected {KEYED_TRANSFER_TAG} exactly if its content tag is keyed"
                    )));
                }
                let transfer =
                    ReferencedTransfer { from, to, amount, reference, remittance_digest, terms };
                Self::ReferencedTransfer(transfer.into())
            }
            tag @ (5 | RETURN_WITH_TERMS_TAG) => {
                let mut own = CreditReturn::deserialize_reader(reader)?;
                own.transfer.terms =
                    PaymentTerms::read_optional(reader, tag == RETURN_WITH_TERMS_TAG)?;
                Self::Return(own.into())
            }
            8 => Self::DeclareList(<_>::deserialize_reader(reader)?),
            9 => Self::ImportVerdict(<_>::deserialize_reader(reader)?),
            10 => Self::RenewedBank(
                <_>::deserialize_reader(reader)?,
                <_>::deserialize_reader(reader)?,
            ),
            tag => return Err(io::Error::other(format!("operation {tag} does not exist"))),
        })
    }
}

impl Operation {
    /// Creates the transfer of a request that carries `remittance`.
    pub fn create_transfer(
        from: AccountId,
        to: AccountId,
        amount: u64,
        reference: Option<Reference>,
        remittance: &[u8],
    ) -> Self {
        match reference {
            None => Self::Transfer { from, to, amount },
            Some(reference) => Self::ReferencedTransfer(Arc::new(ReferencedTransfer::new(
                from, to, amount, reference, remittance,
            ))),
        }
    }

    /// Sets the terms of a referenced transfer or a return.
    ///
    /// # Panics
    /// If the operation is neither and `terms` are not the default, since it would ignore them.
    #[must_use]
    pub fn with_terms(mut self, terms: PaymentTerms) -> Self {
        match &mut self {
            Self::ReferencedTransfer(transfer) => {
                let transfer = Arc::make_mut(transfer);
                transfer.terms = terms;
                if terms.has_keyed_tag() {
                    transfer.remittance_digest = Digest::default();
                }
            }
            Self::Return(credit_return) => credit_return.transfer.terms = terms,
            _ => assert!(terms.is_default(), "only a payment with a reference has terms"),
        }
        self
    }

    /// Returns the default for any operation but a referenced transfer or a return.
    pub fn get_terms(&self) -> PaymentTerms {
        self.get_referenced_transfer().map(|transfer| transfer.terms).unwrap_or_default()
    }

    /// Returns the tag of a payment that has one, or of a list's rows.
    pub fn get_content_tag(&self) -> Option<crate::ContentTag> {
        match self {
            Self::DeclareList(list) => Some(list.rows),
            _ => self.get_referenced_transfer()?.terms.content_tag,
        }
    }

    /// Returns what the ledger's records compare of a referenced transfer or a return.
    pub fn view_payment(&self) -> Option<PaymentView<'_>> {
        let credit = self.get_return().map(CreditReturn::get_credit);
        Some(PaymentView { transfer: self.get_referenced_transfer()?, credit })
    }

    /// Returns the memory outside the enum itself, which only the size of a request limits.
    pub fn estimate_heap_bytes(&self) -> usize {
        match self {
            Self::Transfer { .. } | Self::Balance { .. } => 0,
            // A constant spares the core thread a cache miss for each entry.
            Self::ReferencedTransfer(_) => size_of::<ReferencedTransfer>(),
            Self::Bank(_)
            | Self::RenewedBank(..)
            | Self::Consortium(_)
            | Self::Return(_)
            | Self::DeclareList(_)
            | Self::ImportVerdict(_) => borsh::object_length(self).unwrap_or(MAX_REQUEST_BYTES),
        }
    }

    /// Returns whether only padding explains the size. Admission and voting refuse it, but
    /// it still decodes and executes, because stored batches may hold one.
    pub fn is_oversized(&self, member_count: usize) -> bool {
        self.estimate_heap_bytes()
            > MAX_UNSIGNED_OPERATION_BYTES + member_count * size_of::<crate::Approval>()
    }

    /// Returns `from`, `to` and `amount` of a transfer or a return.
    pub fn get_transfer(&self) -> Option<(AccountId, AccountId, u64)> {
        match self {
            &Self::Transfer { from, to, amount } => Some((from, to, amount)),
            Self::ReferencedTransfer(_) | Self::Return(_) => self
                .get_referenced_transfer()
                .map(|transfer| (transfer.from, transfer.to, transfer.amount)),
            Self::Balance { .. }
            | Self::Bank(_)
            | Self::RenewedBank(..)
            | Self::Consortium(_)
            | Self::DeclareList(_)
            | Self::ImportVerdict(_) => None,
        }
    }

    /// Returns the debited account of a transfer, a return or an import.
    pub fn get_payer(&self) -> Option<AccountId> {
        match self {
            Self::ImportVerdict(import) => Some(import.from),
            _ => self.get_transfer().map(|(from, ..)| from),
        }
    }

    /// Returns the fields that a referenced transfer and a return share.
    pub fn get_referenced_transfer(&self) -> Option<&ReferencedTransfer> {
        match self {
            Self::ReferencedTransfer(transfer) => Some(transfer),
            _ => Some(&self.get_return()?.transfer),
        }
    }

    pub fn get_return(&self) -> Option<&CreditReturn> {
        let Self::Return(credit_return) = self else { return None };
        Some(credit_return)
    }

    /// Returns the reference of a return or an import, or of a transfer that has one.
    pub fn get_reference(&self) -> Option<&Reference> {
        match self {
            Self::ImportVerdict(import) => Some(&import.reference),
            _ => Some(&self.get_referenced_transfer()?.reference),
        }
    }

    /// Returns whether this is a change that takes effect once, however many requests carry it.
    pub fn is_idempotent(&self) -> bool {
        match self {
            Self::ReferencedTransfer(_)
            | Self::Return(_)
            | Self::Bank(_)
            | Self::RenewedBank(..)
            | Self::Consortium(_)
            | Self::DeclareList(_)
            | Self::ImportVerdict(_) => true,
            Self::Transfer { .. } | Self::Balance { .. } => false,
        }
    }

    pub fn get_bank_action(&self) -> Option<&BankAction> {
        let (Self::Bank(action) | Self::RenewedBank(action, _)) = self else { return None };
        Some(action)
    }

    pub fn get_enrolment(&self) -> Option<&crate::Enrolment> {
        match self.get_bank_action()? {
            BankAction::EnrolApproved(approved) => Some(&approved.enrolment),
            BankAction::Enrol(enrolment)
            | BankAction::EnrolRestricted { enrolment, .. }
            | BankAction::EnrolPartial { enrolment, .. } => Some(enrolment),
            _ => None,
        }
    }

    pub(crate) fn get_remittance_digest(&self) -> Option<&Digest> {
        match self {
            Self::ReferencedTransfer(transfer) if transfer.terms.has_keyed_tag() => None,
            _ => Some(&self.get_referenced_transfer()?.remittance_digest),
        }
    }

    /// Execution trusts `remittance_digest`, so no `Request` exists without this check.
    pub fn check_remittance_digest(&self, expected: Digest) -> Result<(), DecodeError> {
        let Some(&actual) = self.get_remittance_digest() else { return Ok(()) };
        if actual != expected {
            return Err(DecodeError(format!("remittance_digest is {actual}, expected {expected}")));
        }
        Ok(())
    }
}

/// All that execution reads of a request. It cannot be verified without the request's bytes.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompactRequest {
    pub id: RequestId,
    /// Covers every byte of the request but the signature.
    pub digest: Digest,
    pub operation: Operation,
}

impl CompactRequest {
    /// Returns how many signatures [`Request::add_checks`] appends.
    pub fn count_signatures(&self) -> usize {
        match &self.operation {
            Operation::Consortium(request) => {
                let replacement = request.get_key_replacement();
                1 + request.approvals.len() + replacement.map_or(0, |keys| keys.list_keys().count())
            }
            Operation::Return(credit_return) => 1 + credit_return.signatures.len(),
            operation
                if matches!(operation.get_bank_action(), Some(BankAction::EnrolApproved(_))) =>
            {
                3
            }
            operation => 1 + usize::from(operation.get_enrolment().is_some()),
        }
    }

    /// See [`Request::add_checks`]. `signature` is the terminal's.
    pub(crate) fn add_signature_checks(
        &self,
        signature: Signature,
        cluster_id: &Digest,
        checks: &mut Vec<SignatureCheck>,
    ) {
        checks.push(SignatureCheck { key: self.id.terminal, digest: self.digest, signature });
        if let Operation::Consortium(request) = &self.operation {
            let digest = request.proposal.compute_digest(cluster_id);
            checks.extend(request.approvals.iter().map(|approval| SignatureCheck {
                key: approval.key,
                digest,
                signature: approval.signature,
            }));
            if let Some(replacement) = request.get_key_replacement() {
                checks.extend(replacement.list_checks(cluster_id));
            }
        }
        if let Operation::Return(credit_return) = &self.operation {
            checks.extend(credit_return.list_checks(cluster_id));
        }
        if let Some(enrolment) = self.operation.get_enrolment() {
            checks.push(enrolment.create_check(cluster_id));
            if let Some(BankAction::EnrolApproved(approved)) = self.operation.get_bank_action() {
                checks.push(approved.create_check(cluster_id));
            }
        }
    }
}

/// A parsed request that shares its encoding. Its signature is not necessarily verified.
#[derive(Clone)]
pub struct Request {
    compact: CompactRequest,
    bytes: Bytes,
    pub(crate) tree: TreeCache,
}

impl PartialEq for Request {
    fn eq(&self, other: &Self) -> bool {
        (&self.compact, &self.bytes) == (&other.compact, &other.bytes)
    }
}

impl Eq for Request {}

impl Deref for Request {
    type Target = CompactRequest;

    fn deref(&self) -> &CompactRequest {
        &self.compact
    }
}

impl Borrow<CompactRequest> for Request {
    fn borrow(&self) -> &CompactRequest {
        &self.compact
    }
}

implement_borsh_as_bytes!(Request);

impl fmt::Debug for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Request({:?}, {:?})", self.id, self.operation)
    }
}

impl Request {
    /// Creates and signs a request whose id has no nonce.
    pub fn sign(
        signer: &dyn Signer,
        cluster_id: &Digest,
        created_at: Micros,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Self, DecodeError> {
        Self::sign_with_nonce(signer, cluster_id, created_at, 0, operation, remittance)
    }

    /// Creates and signs a request of version 1 or 2, which no batch splits into shards.
    pub fn sign_with_nonce(
        signer: &dyn Signer,
        cluster_id: &Digest,
        created_at: Micros,
        nonce: u64,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Self, DecodeError> {
        let id = RequestId { terminal: signer.get_public_key(), created_at, nonce };
        Self::create_signed(cluster_id, None, id, operation, remittance, |digest| {
            Ok(signer.sign_digest(digest))
        })
    }

    /// Creates and signs a request, of version 3 if shards of its remittance save bytes.
    pub fn sign_for_committee(
        signer: &dyn Signer,
        committee: &Committee,
        created_at: Micros,
        nonce: u64,
        operation: Operation,
        remittance: &[u8],
    ) -> Result<Self, DecodeError> {
        let id = RequestId { terminal: signer.get_public_key(), created_at, nonce };
        let code = Some(committee.get_shard_code());
        Self::create_signed(&committee.cluster_id, code, id, operation, remittance, |digest| {
            Ok(signer.sign_digest(digest))
        })
    }

    /// Creates a request, of version 3 if shards under `code` save bytes and its root fits the size
    /// limit. `sign_digest` uses the key `id.terminal`.
    pub fn create_signed<E: From<DecodeError>>(
        cluster_id: &Digest,
        code: Option<ShardCode>,
        id: RequestId,
        operation: Operation,
        remittance: &[u8],
        sign_digest: impl FnOnce(&Digest) -> Result<Signature, E>,
    ) -> Result<Self, E> {
        let mut record = RequestRecord::new(cluster_id, id, operation, remittance, None);
        if code.is_some_and(|code| code.saves_bytes(remittance.len()))
            && record.get_request_length() + SHARD_ROOT_BYTES <= MAX_REQUEST_BYTES
        {
            record = RequestRecord::new(cluster_id, id, record.fields.operation, remittance, code);
        }
        check_size(record.get_request_length())?;
        record.check_id()?;
        let digest = record.compute_digest()?;
        record.signature = sign_digest(&digest)?;
        Ok(record.create_request(digest).expect("a new record is whole"))
    }

    /// Parses and hashes a request without copying it. See also [`Self::has_valid_root`].
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        let record = RequestRecord::parse_request(&bytes)?;
        Ok(Self::from_parts(record.create_compact_request(record.compute_digest()?), bytes))
    }

    pub(crate) fn get_record(&self) -> RequestRecord<'_> {
        let has_reference = matches!(self.operation, Operation::ReferencedTransfer(_));
        RequestRecord::parse_encoding(&self.bytes, has_reference.then_some(&self.operation))
            .expect("a request's own encoding is valid")
    }

    /// Returns false if the request has a root other than that of its remittance under `code`.
    /// This encodes the remittance, so only admission checks it. Its batch reuses the shards.
    pub fn has_valid_root(&self, code: ShardCode) -> bool {
        let record = self.get_record();
        record.get_code().is_none()
            || record.create_tree(code).map(|tree| self.tree.store_tree(tree)).is_some()
    }

    /// Frees the tree of [`Self::has_valid_root`], if another replica will encode the request.
    pub fn drop_tree(&self) {
        self.tree.take_tree();
    }

    /// Returns what this request counts towards [`crate::MAX_BATCH_BYTES`] in a coded batch.
    pub fn get_max_record_length(&self) -> usize {
        self.get_record().get_max_record_length()
    }

    /// Returns the length of this request in a shard form, before its fields are compressed.
    pub fn get_shard_record_length(&self) -> usize {
        self.get_record().get_shard_record_length()
    }

    /// Requires that `compact` was parsed from `bytes`.
    pub(crate) fn from_parts(compact: CompactRequest, bytes: Bytes) -> Self {
        Self { compact, bytes, tree: TreeCache::default() }
    }

    /// Returns the encoding.
    pub fn get_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the opaque remittance information.
    pub fn get_remittance(&self) -> &[u8] {
        match self.get_record().content {
            Content::Whole { remittance, .. } => remittance,
            Content::Shard(_) | Content::Proof { .. } => unreachable!("a request is whole"),
        }
    }

    /// Returns the terminal's signature.
    pub fn get_signature(&self) -> Signature {
        Signature(*self.bytes.last_chunk().expect("a request ends with a signature"))
    }

    /// Appends every signature that makes this request valid, approvals and proofs of possession
    /// included, so that execution verifies none. Returns false if the request names another cluster.
    #[must_use]
    pub fn add_checks(&self, cluster_id: &Digest, checks: &mut Vec<SignatureCheck>) -> bool {
        let names_cluster = self.bytes[CLUSTER_ID_RANGE] == cluster_id.0;
        if names_cluster {
            self.compact.add_signature_checks(self.get_signature(), cluster_id, checks);
        }
        names_cluster
    }
}

pub(crate) fn check_size(byte_count: usize) -> Result<(), DecodeError> {
    if byte_count > MAX_REQUEST_BYTES {
        return Err(DecodeError(format!(
            "request has {byte_count} bytes, the limit is {MAX_REQUEST_BYTES}"
        )));
    }
    Ok(())
}
