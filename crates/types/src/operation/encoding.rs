//! The Borsh encoding of an operation. `docs/wire-format.md` lists the numbers.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Operation;
use crate::{CreditReturn, Digest, PaymentTerms, Recall, ReferencedTransfer, ResolvedReservation};

/// The numbers of a referenced transfer and a return that are followed by their terms.
const TRANSFER_WITH_TERMS_TAG: u8 = 6;
const RETURN_WITH_TERMS_TAG: u8 = 7;
/// A referenced transfer with a keyed tag. No rule reads its remittance's digest, so it has none.
const KEYED_TRANSFER_TAG: u8 = 11;
const RESOLUTION_TAG: u8 = 14;
/// The operations that settle a transfer. None of them contains an entry.
pub(crate) const RETURNABLE_OPERATION_TAGS: [u8; 5] =
    [0, 4, TRANSFER_WITH_TERMS_TAG, KEYED_TRANSFER_TAG, RESOLUTION_TAG];

fn write_variant(
    writer: &mut impl io::Write,
    tag: u8,
    fields: impl BorshSerialize,
) -> io::Result<()> {
    BorshSerialize::serialize(&(tag, fields), writer)
}

fn write_transfer(writer: &mut impl io::Write, own: &ReferencedTransfer) -> io::Result<()> {
    if own.terms.is_default() {
        write_variant(writer, 4, own)
    } else if own.terms.has_keyed_tag() {
        let fields = (own.from, own.to, own.amount, &own.reference, &own.terms);
        write_variant(writer, KEYED_TRANSFER_TAG, fields)
    } else {
        write_variant(writer, TRANSFER_WITH_TERMS_TAG, (own, &own.terms))
    }
}

/// Reads what follows the `tag` of a referenced transfer.
fn read_transfer(reader: &mut impl io::Read, tag: u8) -> io::Result<Arc<ReferencedTransfer>> {
    if !matches!(tag, 4 | TRANSFER_WITH_TERMS_TAG | KEYED_TRANSFER_TAG) {
        return Err(io::Error::other(format!("operation {tag} is not a referenced transfer")));
    }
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
    Ok(ReferencedTransfer { from, to, amount, reference, remittance_digest, terms }.into())
}

impl BorshSerialize for Operation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Transfer { from, to, amount } => write_variant(writer, 0, (from, to, amount)),
            Self::Balance { account } => write_variant(writer, 1, account),
            Self::Bank(action) => write_variant(writer, 2, action),
            Self::Consortium(request) => write_variant(writer, 3, request),
            Self::ReferencedTransfer(own) => write_transfer(writer, own),
            Self::Return(own) if own.transfer.terms.is_default() => write_variant(writer, 5, own),
            Self::Return(own) => {
                write_variant(writer, RETURN_WITH_TERMS_TAG, (own, &own.transfer.terms))
            }
            Self::DeclareList(list) => write_variant(writer, 8, list),
            Self::ImportVerdict(import) => write_variant(writer, 9, import),
            Self::RenewedBank(action, decided_at) => {
                write_variant(writer, 10, (action, decided_at))
            }
            Self::Recall(own) => write_variant(writer, 12, (own, &own.details.terms)),
            Self::AnswerReservations(answers) => write_variant(writer, 13, answers),
            Self::Resolution(own) => {
                write_variant(writer, RESOLUTION_TAG, (own.reservation, own.reason))?;
                write_transfer(writer, &own.transfer)
            }
            Self::Funding(order) => write_variant(writer, 15, order),
            Self::ReadLiquidity { scope } => write_variant(writer, 16, scope),
            Self::Event(event) => write_variant(writer, 17, event),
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
                Self::ReferencedTransfer(read_transfer(reader, tag)?)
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
            12 => {
                let mut own = Recall::deserialize_reader(reader)?;
                own.details.terms = <_>::deserialize_reader(reader)?;
                Self::Recall(own.into())
            }
            13 => Self::AnswerReservations(Vec::deserialize_reader(reader)?.into()),
            RESOLUTION_TAG => {
                let (reservation, reason, tag) = <_>::deserialize_reader(reader)?;
                let transfer = read_transfer(reader, tag)?;
                Self::Resolution(ResolvedReservation { reservation, reason, transfer }.into())
            }
            15 => Self::Funding(<_>::deserialize_reader(reader)?),
            16 => Self::ReadLiquidity { scope: <_>::deserialize_reader(reader)? },
            17 => Self::Event(<_>::deserialize_reader(reader)?),
            tag => return Err(io::Error::other(format!("operation {tag} does not exist"))),
        })
    }
}
