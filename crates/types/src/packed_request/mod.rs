//! The records of a packed batch: requests whose fields are compressed.
//!
//! ```text
//! prefix  = flags | terminal | time | nonce | operation
//! compact = prefix | request digest
//! signed  = prefix | cluster_id | remittance length | signature | content
//! ```

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use integer_encoding::VarInt;

use crate::coding::{Branch, Salt, ShardRoot, compute_salt};
use crate::request::check_size;
use crate::request_record::{Content, RequestFields, RequestRecord, split_field};
use crate::{
    AccountId, BankId, CompactRequest, DecodeError, Digest, Micros, Operation, PaymentTerms,
    PublicKey, ReferencedTransfer, RequestId, ShardCode, Signature, encode_into,
};

const CONTENT_MASK: u8 = 3;
const UNCODED_CONTENT: u8 = 0;
const WHOLE_CONTENT: u8 = 1;
const SHARD_CONTENT: u8 = 2;
const PROOF_CONTENT: u8 = 3;
const HAS_NONCE: u8 = 1 << 2;
/// The terminal is an index into the keys that earlier records have spelled out.
const REPEATS_TERMINAL: u8 = 1 << 3;
/// The field is omitted, and has the value of the previous record.
const REPEATS_CLUSTER_ID: u8 = 1 << 4;
const REPEATS_LENGTH: u8 = 1 << 5;
/// Zero stands for an operation in its own encoding. A transfer's accounts and amount are varints.
const OPERATION_MASK: u8 = 3 << 6;
const PLAIN_TRANSFER: u8 = 1 << 6;
const TRANSFER_WITH_TERMS: u8 = 2 << 6;
const REFERENCED_TRANSFER: u8 = 3 << 6;

/// Appends `value` as LEB128, after the zigzag mapping if it is signed.
pub fn append_varint(bytes: &mut Vec<u8>, value: impl VarInt) {
    let mut buffer = [0; 10];
    let length = value.encode_var(&mut buffer);
    bytes.extend_from_slice(&buffer[..length]);
}

/// Removes the output of [`append_varint`] from the start of `rest`.
pub fn parse_varint<T: VarInt>(rest: &mut &[u8]) -> Result<T, DecodeError> {
    let (value, length) = T::decode_var(rest)
        .filter(|&(value, length)| value.required_space() == length)
        .ok_or_else(|| DecodeError("a varint is truncated, padded or out of range".into()))?;
    *rest = &rest[length..];
    Ok(value)
}

fn parse_account(rest: &mut &[u8]) -> Result<AccountId, DecodeError> {
    Ok(AccountId { bank: BankId(parse_varint(rest)?), number: parse_varint(rest)? })
}

/// Returns the salt if `operation` determines it. A record then omits it.
fn derive_salt(id: &RequestId, operation: &Operation) -> Option<Salt> {
    operation.get_remittance_digest().map(|digest| compute_salt(id, digest))
}

/// Encodes the records of one batch in order.
#[derive(Default)]
pub(crate) struct RecordWriter {
    timestamp: Micros,
    terminal_indexes: BTreeMap<PublicKey, usize>,
    cluster_id: Digest,
    remittance_length: u32,
}

impl RecordWriter {
    /// Creation times are encoded relative to `timestamp`.
    pub fn new(timestamp: Micros) -> Self {
        Self { timestamp, ..Self::default() }
    }

    fn append_prefix(
        &mut self,
        bytes: &mut Vec<u8>,
        mut flags: u8,
        id: &RequestId,
        operation: &Operation,
    ) {
        let flags_offset = bytes.len();
        bytes.push(0);
        let terminal_count = self.terminal_indexes.len();
        let terminal_index = *self.terminal_indexes.entry(id.terminal).or_insert(terminal_count);
        if terminal_index < terminal_count {
            flags |= REPEATS_TERMINAL;
            append_varint(bytes, terminal_index);
        } else {
            encode_into(bytes, &id.terminal);
        }
        append_varint(bytes, self.timestamp.wrapping_sub(id.created_at).cast_signed());
        if id.nonce != 0 {
            flags |= HAS_NONCE;
            encode_into(bytes, &id.nonce);
        }
        let mut append_transfer = |from: AccountId, to: AccountId, amount: u64| {
            for account in [from, to] {
                append_varint(bytes, account.bank.0);
                append_varint(bytes, account.number);
            }
            append_varint(bytes, amount);
        };
        match operation {
            &Operation::Transfer { from, to, amount } => {
                flags |= PLAIN_TRANSFER;
                append_transfer(from, to, amount);
            }
            Operation::ReferencedTransfer(transfer) => {
                append_transfer(transfer.from, transfer.to, transfer.amount);
                encode_into(bytes, &transfer.reference);
                if transfer.terms.is_default() {
                    flags |= REFERENCED_TRANSFER;
                } else {
                    flags |= TRANSFER_WITH_TERMS;
                    encode_into(bytes, &transfer.terms);
                }
                operation
                    .get_remittance_digest()
                    .into_iter()
                    .for_each(|digest| encode_into(bytes, digest));
            }
            _ => encode_into(bytes, operation),
        }
        bytes[flags_offset] = flags;
    }

    pub fn append_compact_request(&mut self, bytes: &mut Vec<u8>, request: &CompactRequest) {
        self.append_prefix(bytes, 0, &request.id, &request.operation);
        encode_into(bytes, &request.digest);
    }

    /// The branch of a shard comes last, so the caller may leave it empty and append it.
    pub fn append_record(&mut self, bytes: &mut Vec<u8>, record: &RequestRecord) {
        let RequestFields { cluster_id, id, operation, remittance_length } = &record.fields;
        let mut flags = match record.content {
            Content::Whole { root: None, .. } => UNCODED_CONTENT,
            Content::Whole { .. } => WHOLE_CONTENT,
            Content::Shard { .. } => SHARD_CONTENT,
            Content::Proof { .. } => PROOF_CONTENT,
        };
        if std::mem::replace(&mut self.cluster_id, *cluster_id) == *cluster_id {
            flags |= REPEATS_CLUSTER_ID;
        }
        if std::mem::replace(&mut self.remittance_length, *remittance_length) == *remittance_length
        {
            flags |= REPEATS_LENGTH;
        }
        self.append_prefix(bytes, flags, id, operation);
        if flags & REPEATS_CLUSTER_ID == 0 {
            encode_into(bytes, cluster_id);
        }
        if flags & REPEATS_LENGTH == 0 {
            append_varint(bytes, *remittance_length);
        }
        encode_into(bytes, &record.signature);
        match record.content {
            Content::Whole { remittance, root } => {
                root.iter().for_each(|root| encode_into(bytes, root));
                bytes.extend_from_slice(remittance);
            }
            Content::Shard(Branch { salt, bytes: branches, .. })
            | Content::Proof { salt, branches, .. } => {
                if operation.get_remittance_digest().is_none() {
                    bytes.extend_from_slice(&salt);
                }
                bytes.extend_from_slice(branches);
            }
        }
    }
}

/// Parses what a [`RecordWriter`] has encoded. It hashes nothing.
#[derive(Default)]
pub(crate) struct RecordReader {
    timestamp: Micros,
    /// The code and the shard index of a shard form. Other forms have only whole records.
    shard: Option<(ShardCode, u8)>,
    terminals: Vec<PublicKey>,
    cluster_id: Digest,
    remittance_length: u32,
}

impl RecordReader {
    pub fn new(timestamp: Micros, shard: Option<(ShardCode, u8)>) -> Self {
        Self { timestamp, shard, ..Self::default() }
    }

    fn parse_prefix(
        &mut self,
        rest: &mut &[u8],
    ) -> Result<(u8, RequestId, Operation), DecodeError> {
        let flags = u8::deserialize(rest)?;
        let terminal_index = if flags & REPEATS_TERMINAL == 0 {
            self.terminals.push(PublicKey::deserialize(rest)?);
            self.terminals.len() - 1
        } else {
            parse_varint(rest)?
        };
        let terminal = *self.terminals.get(terminal_index).ok_or_else(|| {
            DecodeError(format!("terminal index {terminal_index} names no earlier terminal"))
        })?;
        let created_at = self.timestamp.wrapping_sub(parse_varint::<i64>(rest)?.cast_unsigned());
        let nonce = match flags & HAS_NONCE {
            0 => 0,
            _ => std::num::NonZeroU64::deserialize(rest)?.get(),
        };
        let id = RequestId { terminal, created_at, nonce };
        let operation = match flags & OPERATION_MASK {
            0 => Operation::deserialize(rest)?,
            kind => {
                let (from, to) = (parse_account(rest)?, parse_account(rest)?);
                let amount = parse_varint(rest)?;
                if kind == PLAIN_TRANSFER {
                    Operation::Transfer { from, to, amount }
                } else {
                    let reference = BorshDeserialize::deserialize(rest)?;
                    let terms = PaymentTerms::read_optional(rest, kind == TRANSFER_WITH_TERMS)?;
                    let remittance_digest = if terms.has_keyed_tag() {
                        Digest::default()
                    } else {
                        Digest::deserialize(rest)?
                    };
                    let transfer = ReferencedTransfer {
                        from,
                        to,
                        amount,
                        reference,
                        remittance_digest,
                        terms,
                    };
                    Operation::ReferencedTransfer(transfer.into())
                }
            }
        };
        Ok((flags, id, operation))
    }

    pub fn parse_compact_request(
        &mut self,
        rest: &mut &[u8],
    ) -> Result<CompactRequest, DecodeError> {
        let (flags, id, operation) = self.parse_prefix(rest)?;
        if flags & (CONTENT_MASK | REPEATS_CLUSTER_ID | REPEATS_LENGTH) != 0 {
            return Err(DecodeError(format!("flags {flags} are invalid in a compact record")));
        }
        Ok(CompactRequest { id, digest: Digest::deserialize(rest)?, operation })
    }

    pub fn parse_record<'a>(
        &mut self,
        rest: &mut &'a [u8],
    ) -> Result<RequestRecord<'a>, DecodeError> {
        let (flags, id, operation) = self.parse_prefix(rest)?;
        if flags & REPEATS_CLUSTER_ID == 0 {
            self.cluster_id = Digest::deserialize(rest)?;
        }
        if flags & REPEATS_LENGTH == 0 {
            self.remittance_length = parse_varint(rest)?;
        }
        let signature = Signature::deserialize(rest)?;
        let content = self.parse_content(rest, flags & CONTENT_MASK, &id, &operation)?;
        let Self { cluster_id, remittance_length, .. } = *self;
        let fields = RequestFields { cluster_id, id, operation, remittance_length };
        let record = RequestRecord { fields, content, signature };
        check_size(record.get_request_length())?;
        record.check_id()?;
        Ok(record)
    }

    fn parse_content<'a>(
        &self,
        rest: &mut &'a [u8],
        kind: u8,
        id: &RequestId,
        operation: &Operation,
    ) -> Result<Content<'a>, DecodeError> {
        let length = self.remittance_length as usize;
        if matches!(kind, UNCODED_CONTENT | WHOLE_CONTENT) {
            let root = (kind == WHOLE_CONTENT).then(|| ShardRoot::deserialize(rest)).transpose()?;
            return Ok(Content::Whole {
                remittance: split_field(rest, "remittance", length)?,
                root,
            });
        }
        let (code, index) = (self.shard)
            .filter(|&(code, index)| usize::from(index) < code.get_shard_count())
            .ok_or_else(|| DecodeError("a shard has no index below shard_count".into()))?;
        let salt = derive_salt(id, operation).map_or_else(|| Salt::deserialize(rest), Ok)?;
        let branch_length = code.get_branch_length(length);
        Ok(if kind == SHARD_CONTENT {
            Content::Shard(Branch {
                code,
                salt,
                index,
                bytes: split_field(rest, "branch", branch_length)?,
            })
        } else {
            let proof_length = code.get_data_shard_count() * (1 + branch_length);
            Content::Proof { code, salt, branches: split_field(rest, "proof", proof_length)? }
        })
    }
}
