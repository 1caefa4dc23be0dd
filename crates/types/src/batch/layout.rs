//! Where the parts of a form are in its bytes.
//!
//! ```text
//! columnar = signed header | 0x81 | form | controls | request count | terminal count | terminals
//!            | 0 and the signatures, or the length of their branch and that | records
//! indexed  = columnar, with 0x82 and each terminal's row in the ledger instead of its key
//! bundled  = columnar or indexed, with 4 added to the marker, spans after the terminals, and before
//!            the records each bundle's digest in the compact form, or else its seed and content
//! packed   = signed header | 0x80 | form | controls | records
//! plain    = signed header | form, if the header is partial | controls | requests
//! ```
//!
//! A batch with requests is stored columnar, and its owner sends it indexed. The compact form has no
//! signatures. Earlier releases stored the other layouts. No digest depends on the layout.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use super::spans::{BundleSpan, append_spans, count_single_requests, parse_spans};
use super::{Batch, BatchForm, MAX_BATCH_BYTES, MAX_BATCH_CONTROLS};
use crate::packed_request::{append_terminals, parse_terminals};
use crate::request_record::split_field;
use crate::request_size::SIGNATURE_BYTES;
use crate::{
    BatchHeader, Control, DecodeError, PublicKey, Signed, append_varint, encode, parse_varint,
};

const PACKED_MARKER: u8 = 0x80;
const COLUMNAR_MARKER: u8 = 0x81;
const INDEXED_MARKER: u8 = 0x82;
/// Added to the last two if the batch has bundles.
const BUNDLE_FLAG: u8 = 4;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Layout {
    #[default]
    Plain,
    Packed,
    Columnar,
}

/// The ranges are empty unless the layout is columnar.
#[derive(Clone, Default)]
pub(super) struct Sections {
    pub layout: Layout,
    pub terminals: Range<usize>,
    /// The signatures, or a thin form's branch. The records follow.
    pub signatures: Range<usize>,
    pub is_thin: bool,
    /// What a parsed columnar form states.
    pub request_count: Option<usize>,
}

/// The keys that the ledger has committed, by row. A key keeps its row for good.
#[derive(Clone)]
pub struct KeyTable(pub Arc<dyn Fn(u32) -> Option<PublicKey> + Send + Sync>);

impl Default for KeyTable {
    fn default() -> Self {
        Self(Arc::new(|_| None))
    }
}

impl std::fmt::Debug for KeyTable {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("KeyTable")
    }
}

/// What precedes the records.
pub(super) struct Preamble {
    pub header: Signed<BatchHeader>,
    pub form: BatchForm,
    pub controls: Vec<Control>,
    pub sections: Sections,
    pub bundles: Vec<BundleSpan>,
}

fn parse_controls(rest: &mut &[u8]) -> Result<Vec<Control>, DecodeError> {
    // The count is checked first, because a control is far larger in memory than encoded.
    let control_count = u32::deserialize_reader(rest)?;
    if control_count as usize > MAX_BATCH_CONTROLS {
        return Err(DecodeError(format!(
            "batch has {control_count} controls, the limit is {MAX_BATCH_CONTROLS}"
        )));
    }
    (0..control_count).map(|_| Ok(Control::deserialize_reader(rest)?)).collect()
}

pub(super) fn parse_preamble(bytes: &[u8]) -> Result<Preamble, DecodeError> {
    let mut rest = bytes;
    let header = Signed::<BatchHeader>::deserialize(&mut rest)?;
    // In a plain batch, that byte is a form or a control count.
    let has_bundles = rest.first() == Some(&(COLUMNAR_MARKER | BUNDLE_FLAG));
    let layout = match rest.first() {
        Some(&PACKED_MARKER) => Layout::Packed,
        Some(marker) if marker & !BUNDLE_FLAG == COLUMNAR_MARKER => Layout::Columnar,
        _ => Layout::Plain,
    };
    rest = &rest[usize::from(layout != Layout::Plain)..];
    let names_form = layout != Layout::Plain || header.value.partial.is_some();
    let form = if names_form { BatchForm::deserialize(&mut rest)? } else { BatchForm::Full };
    let unsupported_code = match layout {
        Layout::Plain => header.value.get_code(),
        Layout::Packed => header.value.get_signature_code(),
        Layout::Columnar => None,
    };
    if !header.value.has_form(form) || unsupported_code.is_some() {
        return Err(DecodeError(format!(
            "the batch header does not permit form {form:?} in this layout"
        )));
    }
    let controls = parse_controls(&mut rest)?;
    let get_range = |field: &[u8], rest: &[u8]| {
        bytes.len() - rest.len() - field.len()..bytes.len() - rest.len()
    };
    let mut sections = Sections { layout, ..Sections::default() };
    let (mut signatures, mut bundles) = (&[][..], Vec::new());
    if layout == Layout::Columnar {
        let (count, terminals) = parse_terminals(&mut rest)?;
        (sections.request_count, sections.terminals) = (Some(count), get_range(terminals, rest));
        if has_bundles {
            bundles = parse_spans(&mut rest, count)?;
        }
        if form != BatchForm::Compact {
            let branch_length = parse_varint(&mut rest)?;
            sections.is_thin = branch_length > 0;
            let length = if sections.is_thin {
                branch_length
            } else {
                count_single_requests(&bundles, count) * SIGNATURE_BYTES
            };
            signatures = split_field(&mut rest, "signatures", length)?;
        }
    }
    sections.signatures = get_range(signatures, rest);
    if names_form && rest.is_empty() {
        return Err(DecodeError("a packed or partially replicated batch has no requests".into()));
    }
    Ok(Preamble { header, form, controls, sections, bundles })
}

#[derive(Clone, Copy)]
pub(super) enum SignatureColumn<'a> {
    Whole(&'a [u8]),
    Branch(&'a [u8]),
}

/// The output of `append_terminals` and any spans, and the range of the keys in it.
pub(super) struct TerminalColumn(Vec<u8>, Range<usize>);

/// A columnar form, to whose `bytes` the caller appends the records.
pub(super) struct FormEncoder {
    pub form: BatchForm,
    pub bytes: Vec<u8>,
    sections: Sections,
}

impl Batch {
    pub(super) fn get_record_bytes(&self) -> &[u8] {
        &self.bytes[self.sections.signatures.end..]
    }

    pub(super) fn encode_terminals(&self) -> TerminalColumn {
        let mut bytes = Vec::new();
        let offset =
            append_terminals(&mut bytes, self.requests.iter().map(|request| request.id.terminal));
        let keys = offset..bytes.len();
        if self.has_bundles() {
            append_spans(&mut bytes, &self.bundles);
        }
        TerminalColumn(bytes, keys)
    }

    fn add_bundle_flag(&self, marker: u8) -> u8 {
        if self.has_bundles() { marker | BUNDLE_FLAG } else { marker }
    }

    /// The compact form ignores `signatures`.
    pub(super) fn start_form(
        &self,
        form: BatchForm,
        terminals: &TerminalColumn,
        signatures: SignatureColumn,
    ) -> FormEncoder {
        let marker = self.add_bundle_flag(COLUMNAR_MARKER);
        let mut bytes = encode(&(&self.header, marker, form, &self.controls));
        let terminals_range = bytes.len() + terminals.1.start..bytes.len() + terminals.1.end;
        let (column, is_thin) = match signatures {
            _ if form == BatchForm::Compact => (&[][..], false),
            SignatureColumn::Whole(signatures) => (signatures, false),
            SignatureColumn::Branch(branch) => (branch, true),
        };
        bytes.reserve_exact(terminals.0.len() + size_of::<u32>() + column.len());
        bytes.extend_from_slice(&terminals.0);
        if form != BatchForm::Compact {
            append_varint(&mut bytes, if is_thin { column.len() } else { 0 });
        }
        let signatures = bytes.len()..bytes.len() + column.len();
        bytes.extend_from_slice(column);
        let sections = Sections {
            layout: Layout::Columnar,
            terminals: terminals_range,
            signatures,
            is_thin,
            request_count: None,
        };
        FormEncoder { form, bytes, sections }
    }

    pub(super) fn finish_form(&self, FormEncoder { form, bytes, sections }: FormEncoder) -> Self {
        let bytes = Bytes::from(bytes);
        let signatures =
            if sections.is_thin { Bytes::new() } else { bytes.slice(sections.signatures.clone()) };
        Self {
            form,
            bytes,
            sections,
            signatures,
            terminal_rows: None,
            trees: Arc::default(),
            ..self.clone()
        }
    }

    /// Lists the distinct keys of a columnar form's terminals.
    pub fn list_terminals(&self) -> impl Iterator<Item = PublicKey> {
        self.bytes[self.sections.terminals.clone()].as_chunks().0.iter().copied().map(PublicKey)
    }

    /// Returns this form as it is sent to a peer that knows `rows`, which are the varints of the rows of
    /// [`Self::list_terminals`]. Without `rows` it is sent as it is stored.
    pub fn with_terminal_rows(self: Arc<Self>, rows: Option<Bytes>) -> Arc<Self> {
        let terminal_rows = rows.filter(|_| self.sections.layout == Layout::Columnar);
        if terminal_rows == self.terminal_rows {
            return self;
        }
        Arc::new(Self { terminal_rows, ..Arc::unwrap_or_clone(self) })
    }

    /// Like the Borsh encoding, but indexed if the form has rows. It is for `#[borsh(serialize_with)]`.
    pub fn serialize_indexed(&self, writer: &mut impl io::Write) -> io::Result<()> {
        let Some(rows) = &self.terminal_rows else { return self.serialize(writer) };
        let (marker_offset, terminals) =
            (borsh::object_length(&self.header)?, &self.sections.terminals);
        ((self.bytes.len() - terminals.len() + rows.len()) as u32).serialize(writer)?;
        let (header, middle) =
            (&self.bytes[..marker_offset], &self.bytes[marker_offset + 1..terminals.start]);
        [
            header,
            &[self.add_bundle_flag(INDEXED_MARKER)],
            middle,
            rows,
            &self.bytes[terminals.end..],
        ]
        .into_iter()
        .try_for_each(|part| writer.write_all(part))
    }

    /// Like [`Self::decode`], but also accepts the indexed layout.
    pub fn decode_indexed(bytes: Bytes, keys: &KeyTable) -> Result<Self, DecodeError> {
        let mut rest = &bytes[..];
        Signed::<BatchHeader>::deserialize(&mut rest)?;
        let marker_offset = bytes.len() - rest.len();
        let is_indexed = |marker: &&u8| *marker & !BUNDLE_FLAG == INDEXED_MARKER;
        let Some(marker) = rest.split_off_first().filter(is_indexed) else {
            return Self::decode(bytes);
        };
        BatchForm::deserialize(&mut rest)?;
        parse_controls(&mut rest)?;
        let (_request_count, terminal_count): (u32, u16) =
            (parse_varint(&mut rest)?, parse_varint(&mut rest)?);
        let rows_offset = bytes.len() - rest.len();
        let rows: Vec<u32> =
            (0..terminal_count).map(|_| parse_varint(&mut rest)).collect::<Result<_, _>>()?;
        let length = rows_offset + rows.len() * size_of::<PublicKey>() + rest.len();
        let mut expanded = Vec::with_capacity(length.min(MAX_BATCH_BYTES));
        expanded.extend_from_slice(&bytes[..rows_offset]);
        expanded[marker_offset] = COLUMNAR_MARKER | (marker & BUNDLE_FLAG);
        for row in rows {
            let key = keys.0(row).ok_or_else(|| DecodeError(format!("no key has row {row}")))?;
            expanded.extend_from_slice(&key.0);
        }
        expanded.extend_from_slice(rest);
        let terminal_rows =
            Some(Bytes::copy_from_slice(&bytes[rows_offset..bytes.len() - rest.len()]));
        Ok(Self { terminal_rows, ..Self::decode(expanded.into())? })
    }
}
