//! A payment's reference and terms in the columnar layout.
//!
//! ```text
//! details = flags | reference | date | deadline | content tag
//! ```

use arrayvec::ArrayVec;
use borsh::BorshDeserialize;

use super::{append_time, append_varint, parse_time, parse_varint};
use crate::request_record::split_field;
use crate::{DecodeError, Micros, PaymentDate, PaymentTerms, Reference, encode_into};

const REFERENCE_MASK: u8 = 3;
const TEXT_REFERENCE: u8 = 0;
/// 32 hexadecimal digits, as 16 bytes.
const LOWERCASE_REFERENCE: u8 = 1;
const UPPERCASE_REFERENCE: u8 = 2;
/// The same in lower case and with the hyphens of a UUID, as a UETR has them.
const UUID_REFERENCE: u8 = 3;
const DATE_MASK: u8 = 3 << 2;
const DAY_DATE: u8 = 1 << 2;
const INSTANT_DATE: u8 = 2 << 2;
const HAS_DEADLINE: u8 = 1 << 4;
const IS_REJECTION_FINAL: u8 = 1 << 5;
const HAS_CONTENT_TAG: u8 = 1 << 6;
const IS_PAYEE_OMITTED: u8 = 1 << 7;

const DIGIT_COUNT: usize = 32;
const UUID_LENGTH: usize = 36;
const HYPHEN_OFFSETS: [usize; 4] = [8, 13, 18, 23];

fn format_reference(kind: u8, bytes: [u8; 16], text: &mut [u8; UUID_LENGTH]) -> &[u8] {
    let digits = &mut text[..DIGIT_COUNT];
    let result = match kind {
        UPPERCASE_REFERENCE => const_hex::encode_to_slice_upper(bytes, digits),
        _ => const_hex::encode_to_slice(bytes, digits),
    };
    result.expect("16 bytes have 32 digits");
    if kind != UUID_REFERENCE {
        return &text[..DIGIT_COUNT];
    }
    for offset in HYPHEN_OFFSETS {
        text.copy_within(offset..UUID_LENGTH - 1, offset + 1);
        text[offset] = b'-';
    }
    text
}

/// Returns the kind and the bytes from which [`format_reference`] restores `text`, if there are any.
fn compress_reference(text: &str) -> Option<(u8, [u8; 16])> {
    let digits = text.bytes().filter(|&byte| byte != b'-').take(DIGIT_COUNT);
    let bytes = const_hex::decode_to_array(ArrayVec::<_, DIGIT_COUNT>::from_iter(digits)).ok()?;
    let mut kinds = [LOWERCASE_REFERENCE, UUID_REFERENCE, UPPERCASE_REFERENCE].into_iter();
    Some((
        kinds.find(|&kind| {
            format_reference(kind, bytes, &mut [0; UUID_LENGTH]) == text.as_bytes()
        })?,
        bytes,
    ))
}

/// Times are encoded relative to `created_at`.
pub(super) fn append_details(
    bytes: &mut Vec<u8>,
    created_at: Micros,
    reference: &Reference,
    terms: &PaymentTerms,
) {
    let flags_offset = bytes.len();
    bytes.push(0);
    let mut flags = if let Some((kind, compressed)) = compress_reference(reference.as_str()) {
        bytes.extend_from_slice(&compressed);
        kind
    } else {
        append_varint(bytes, reference.as_str().len());
        bytes.extend_from_slice(reference.as_str().as_bytes());
        TEXT_REFERENCE
    };
    let PaymentTerms { date, deadline, is_rejection_final, is_payee_omitted, content_tag } = *terms;
    match date {
        None => {}
        Some(PaymentDate::Day(day)) => {
            flags |= DAY_DATE;
            encode_into(bytes, &day);
        }
        Some(PaymentDate::AcceptedAt(time)) => {
            flags |= INSTANT_DATE;
            append_time(bytes, created_at, time);
        }
    }
    if let Some(deadline) = deadline {
        flags |= HAS_DEADLINE;
        append_time(bytes, created_at, deadline);
    }
    if let Some(tag) = content_tag {
        flags |= HAS_CONTENT_TAG;
        encode_into(bytes, &tag);
    }
    flags |= if is_payee_omitted { IS_PAYEE_OMITTED } else { 0 };
    bytes[flags_offset] = flags | if is_rejection_final { IS_REJECTION_FINAL } else { 0 };
}

#[inline]
pub(super) fn parse_details(
    rest: &mut &[u8],
    created_at: Micros,
) -> Result<(Reference, PaymentTerms), DecodeError> {
    let flags = u8::deserialize(rest)?;
    if flags & DATE_MASK == DATE_MASK {
        return Err(DecodeError(format!("flags {flags} are invalid in a payment's details")));
    }
    let mut buffer = [0; UUID_LENGTH];
    let text = match flags & REFERENCE_MASK {
        TEXT_REFERENCE => {
            let length = parse_varint(rest)?;
            split_field(rest, "reference", length)?
        }
        kind => format_reference(kind, BorshDeserialize::deserialize(rest)?, &mut buffer),
    };
    let text = str::from_utf8(text).map_err(|error| DecodeError(error.to_string()))?;
    let terms = PaymentTerms {
        date: match flags & DATE_MASK {
            DAY_DATE => Some(PaymentDate::Day(BorshDeserialize::deserialize(rest)?)),
            INSTANT_DATE => Some(PaymentDate::AcceptedAt(parse_time(rest, created_at)?)),
            _ => None,
        },
        deadline: (flags & HAS_DEADLINE != 0).then(|| parse_time(rest, created_at)).transpose()?,
        is_rejection_final: flags & IS_REJECTION_FINAL != 0,
        is_payee_omitted: flags & IS_PAYEE_OMITTED != 0,
        content_tag: (flags & HAS_CONTENT_TAG != 0)
            .then(|| BorshDeserialize::deserialize(rest))
            .transpose()?,
    };
    Ok((text.try_into()?, terms))
}
