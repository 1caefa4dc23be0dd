//! The records of a packed batch: requests whose fields are compressed.
//!
//! ```text
//! prefix  = flags | terminal | time | nonce | operation
//! compact = prefix | request digest
//! signed  = prefix | cluster_id | remittance length | signature | content
//! ```
//!
//! In the *columnar* layout, the terminals' keys and the signatures precede all records, so that a
//! sender can abbreviate either.

mod details;
mod list;

use borsh::BorshDeserialize;
use foldhash::{HashMap, HashSet, HashSetExt};
use integer_encoding::VarInt;

use self::details::{append_details, parse_details};
use crate::coding::{Branch, Salt, ShardRoot, compute_salt};
use crate::request_record::{Content, RequestFields, RequestRecord, split_field};
use crate::request_size::check_size;
use crate::{
    AccountId, BankId, CompactRequest, DecodeError, Digest, Micros, Operation, PaymentTerms,
    PublicKey, ReferencedTransfer, RequestId, ShardCode, Signature, encode_into,
};

pub use self::list::{deserialize_requests, serialize_requests};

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
#[inline]
pub fn append_varint(bytes: &mut Vec<u8>, value: impl VarInt) {
    let mut buffer = [0; 10];
    let end = bytes.len() + value.encode_var(&mut buffer);
    // A constant length needs no call.
    bytes.extend_from_slice(&buffer);
    bytes.truncate(end);
}

/// Removes the output of [`append_varint`] from the start of `rest`.
#[inline]
pub fn parse_varint<T: VarInt>(rest: &mut &[u8]) -> Result<T, DecodeError> {
    let (value, length) = T::decode_var(rest)
        .filter(|&(value, length)| value.required_space() == length)
        .ok_or_else(|| DecodeError("a varint is truncated, padded or out of range".into()))?;
    *rest = &rest[length..];
    Ok(value)
}

fn append_time(bytes: &mut Vec<u8>, base: Micros, time: Micros) {
    append_varint(bytes, base.wrapping_sub(time).cast_signed());
}

fn parse_time(rest: &mut &[u8], base: Micros) -> Result<Micros, DecodeError> {
    Ok(base.wrapping_sub(parse_varint::<i64>(rest)?.cast_unsigned()))
}

/// Appends the number of `terminals`, and each distinct one. Returns the offset of the first key.
pub(crate) fn append_terminals(
    bytes: &mut Vec<u8>,
    terminals: impl ExactSizeIterator<Item = PublicKey>,
) -> usize {
    append_varint(bytes, terminals.len());
    let mut known = HashSet::with_capacity(terminals.len());
    let keys = Vec::from_iter(terminals.filter(|&key| known.insert(key)).map(|key| key.0));
    append_varint(bytes, keys.len());
    bytes.extend_from_slice(keys.as_flattened());
    bytes.len() - size_of_val(&keys[..])
}

/// Removes the output of [`append_terminals`] from `rest`, and returns the request count and the keys.
pub(crate) fn parse_terminals<'a>(rest: &mut &'a [u8]) -> Result<(usize, &'a [u8]), DecodeError> {
    let (request_count, terminal_count): (u32, u32) = (parse_varint(rest)?, parse_varint(rest)?);
    if terminal_count > request_count {
        return Err(DecodeError(format!(
            "terminal_count is {terminal_count}, expected at most request_count {request_count}"
        )));
    }
    let keys = split_field(rest, "terminals", terminal_count as usize * size_of::<PublicKey>())?;
    Ok((request_count as usize, keys))
}

fn parse_account(rest: &mut &[u8]) -> Result<AccountId, DecodeError> {
    Ok(AccountId { bank: BankId(parse_varint(rest)?), number: parse_varint(rest)? })
}

/// Encodes the records of one batch in order.
#[derive(Default)]
pub(crate) struct RecordWriter {
    timestamp: Micros,
    is_columnar: bool,
    terminal_indexes: HashMap<PublicKey, usize>,
    cluster_id: Digest,
    remittance_length: u32,
}

impl RecordWriter {
    /// Creation times are encoded relative to `timestamp`.
    pub fn new(timestamp: Micros) -> Self {
        Self { timestamp, ..Self::default() }
    }

    /// The caller writes the columns.
    pub fn for_columns(timestamp: Micros) -> Self {
        Self { is_columnar: true, ..Self::new(timestamp) }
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
        } else if !self.is_columnar {
            encode_into(bytes, &id.terminal);
        }
        append_time(bytes, self.timestamp, id.created_at);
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
                if self.is_columnar {
                    flags |= REFERENCED_TRANSFER;
                    append_details(bytes, id.created_at, &transfer.reference, &transfer.terms);
                } else if transfer.terms.is_default() {
                    flags |= REFERENCED_TRANSFER;
                    encode_into(bytes, &transfer.reference);
                } else {
                    flags |= TRANSFER_WITH_TERMS;
                    encode_into(bytes, &(&transfer.reference, transfer.terms));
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
            Content::Shard { .. } | Content::Detached { .. } => SHARD_CONTENT,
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
        if !self.is_columnar {
            encode_into(bytes, &record.signature);
        }
        let (salt, content) = match &record.content {
            Content::Whole { remittance, root } => {
                root.iter().for_each(|root| encode_into(bytes, root));
                return bytes.extend_from_slice(remittance);
            }
            Content::Shard(Branch { salt, bytes: branches, .. })
            | Content::Proof { salt, branches, .. } => (salt, *branches),
            Content::Detached { salt, root } => (salt, &root.node[..]),
        };
        if operation.get_remittance_digest().is_none() {
            bytes.extend_from_slice(salt);
        }
        bytes.extend_from_slice(content);
    }
}

/// Parses what a [`RecordWriter`] has encoded. It hashes nothing.
#[derive(Default)]
pub(crate) struct RecordReader<'c> {
    /// The keys and the signatures that no record has used yet.
    columns: Option<(&'c [u8], &'c [u8])>,
    timestamp: Micros,
    /// The code and the shard index of a shard form. Other forms have only whole records.
    shard: Option<(ShardCode, u8)>,
    terminals: Vec<PublicKey>,
    cluster_id: Digest,
    remittance_length: u32,
    /// Leaves a derived salt zero, which saves its hash where only the fields are read.
    pub omits_salts: bool,
}

impl<'c> RecordReader<'c> {
    pub fn new(timestamp: Micros, shard: Option<(ShardCode, u8)>) -> Self {
        Self { timestamp, shard, ..Self::default() }
    }

    /// Selects the columnar layout. If `signatures` is empty, each record gets the default one.
    pub fn with_columns(self, terminals: &'c [u8], signatures: &'c [u8]) -> Self {
        let capacity = terminals.len() / size_of::<PublicKey>();
        Self {
            columns: Some((terminals, signatures)),
            terminals: Vec::with_capacity(capacity),
            ..self
        }
    }

    #[inline(always)]
    fn parse_prefix(
        &mut self,
        rest: &mut &[u8],
    ) -> Result<(u8, RequestId, Operation), DecodeError> {
        let flags = u8::deserialize(rest)?;
        let terminal_index = if flags & REPEATS_TERMINAL == 0 {
            self.terminals.push(match &mut self.columns {
                Some((terminals, _)) => PublicKey::deserialize(terminals)?,
                None => PublicKey::deserialize(rest)?,
            });
            self.terminals.len() - 1
        } else {
            parse_varint(rest)?
        };
        let terminal = *self.terminals.get(terminal_index).ok_or_else(|| {
            DecodeError(format!("terminal index {terminal_index} names no earlier terminal"))
        })?;
        let created_at = parse_time(rest, self.timestamp)?;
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
                    let (reference, terms) = match self.columns {
                        Some(_) => parse_details(rest, created_at)?,
                        None => (
                            BorshDeserialize::deserialize(rest)?,
                            PaymentTerms::read_optional(rest, kind == TRANSFER_WITH_TERMS)?,
                        ),
                    };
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
        self.parse_request_record(rest, false)
    }

    /// Parses a payment of a bundle, which has no signature and no shard of its own.
    pub fn parse_payment<'a>(
        &mut self,
        rest: &mut &'a [u8],
    ) -> Result<RequestRecord<'a>, DecodeError> {
        self.parse_request_record(rest, true)
    }

    #[inline(always)]
    fn parse_request_record<'a>(
        &mut self,
        rest: &mut &'a [u8],
        is_bundled: bool,
    ) -> Result<RequestRecord<'a>, DecodeError> {
        let (flags, id, operation) = self.parse_prefix(rest)?;
        if flags & REPEATS_CLUSTER_ID == 0 {
            self.cluster_id = Digest::deserialize(rest)?;
        }
        if flags & REPEATS_LENGTH == 0 {
            self.remittance_length = parse_varint(rest)?;
        }
        let signature = match &mut self.columns {
            _ if is_bundled => Signature::default(),
            Some((_, [])) => Signature::default(),
            Some((_, signatures)) => Signature::deserialize(signatures)?,
            None => Signature::deserialize(rest)?,
        };
        let content =
            self.parse_content(rest, flags & CONTENT_MASK, is_bundled, &id, &operation)?;
        let Self { cluster_id, remittance_length, .. } = *self;
        let fields = RequestFields { cluster_id, id, operation, remittance_length };
        let record = RequestRecord { fields, content, signature };
        check_size(record.get_request_length())?;
        record.check_id()?;
        Ok(record)
    }

    #[inline(always)]
    fn parse_content<'a>(
        &self,
        rest: &mut &'a [u8],
        kind: u8,
        is_bundled: bool,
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
        let salt = match operation.get_remittance_digest() {
            None => Salt::deserialize(rest)?,
            Some(_) if self.omits_salts => Salt::default(),
            Some(digest) => compute_salt(id, digest),
        };
        match (kind, is_bundled) {
            (SHARD_CONTENT, false) => {
                let bytes = split_field(rest, "branch", code.get_branch_length(length))?;
                Ok(Content::Shard(Branch { code, salt, index, bytes }))
            }
            (SHARD_CONTENT, true) => {
                let node = BorshDeserialize::deserialize(rest)?;
                Ok(Content::Detached { salt, root: ShardRoot { code, node } })
            }
            (_, false) => {
                let branches = split_field(rest, "proof", code.get_proof_length(length))?;
                Ok(Content::Proof { code, salt, branches })
            }
            (_, true) => Err(DecodeError("a bundled payment has a proof of its own".into())),
        }
    }
}
