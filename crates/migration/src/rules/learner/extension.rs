//! Encodes state that rules version 4 has added. Its absence is not encoded, so a state of version 3
//! keeps its encoding and its digest.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

/// Precedes an extension.
const EXTENSION_TAG: u32 = u32::MAX;

/// The encoding of `base` must have at least four bytes, and never start with `EXTENSION_TAG`.
pub(crate) fn serialize_extended(
    extension: Option<impl BorshSerialize>,
    base: impl BorshSerialize,
    writer: &mut impl io::Write,
) -> io::Result<()> {
    if let Some(extension) = extension {
        (EXTENSION_TAG, extension).serialize(writer)?;
    }
    base.serialize(writer)
}

pub(crate) fn deserialize_extended<Extension: BorshDeserialize, Base: BorshDeserialize>(
    reader: &mut impl Read,
) -> io::Result<(Option<Extension>, Base)> {
    match u32::deserialize_reader(reader)? {
        EXTENSION_TAG => {
            let (extension, base) = <_>::deserialize_reader(reader)?;
            Ok((Some(extension), base))
        }
        prefix => {
            let base = Base::deserialize_reader(&mut (&prefix.to_le_bytes()[..]).chain(reader))?;
            Ok((None, base))
        }
    }
}
