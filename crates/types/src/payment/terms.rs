//! What a referenced payment signs besides its content, and the other operations that write a record.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{ContentTag, Date};
use crate::{AccountId, Digest, Micros, Reference, Rejection};

/// The encoded size of [`PaymentTerms`] with every field.
pub const MAX_TERMS_BYTES: usize = 55;

/// When a payment was made. It is equal in every retry, so the ledger can refuse the payment before it
/// drops the record.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum PaymentDate {
    /// A day in the ledger's time zone. The standard lifetime counts from its end.
    Day(Date),
    /// The time at which the payer's bank accepted an instant payment.
    AcceptedAt(#[serde(with = "crate::decimal::time")] Micros),
}

/// The default terms are those of an undated payment, whose reference is held for the standard
/// lifetime from its settlement.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PaymentTerms {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub date: Option<PaymentDate>,
    /// The last ledger time at which the payment may settle. It does not shorten the record.
    #[serde(
        skip_serializing_if = "Option::is_none",
        serialize_with = "crate::decimal::time::serialize_optional",
        deserialize_with = "crate::decimal::optional::deserialize"
    )]
    pub deadline: Option<Micros>,
    /// Records a rejection like a settlement, so that every retry gets it too.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_rejection_final: bool,
    /// The payee's bank had no keys, so the remittance is not encrypted to it. The client sets this,
    /// and the ledger refuses the payment once that bank has keys.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_payee_omitted: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub content_tag: Option<ContentTag>,
}

impl BorshSerialize for PaymentTerms {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let flags = u8::from(self.is_rejection_final) | u8::from(self.is_payee_omitted) << 1;
        BorshSerialize::serialize(&(self.date, self.deadline, flags, self.content_tag), writer)
    }
}

impl BorshDeserialize for PaymentTerms {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (date, deadline, flags, content_tag) = <(_, _, u8, _)>::deserialize_reader(reader)?;
        if flags > 3 {
            return Err(io::Error::other(format!("the terms have flags {flags}, expected 0 to 3")));
        }
        let (is_rejection_final, is_payee_omitted) = (flags & 1 != 0, flags & 2 != 0);
        Ok(Self { date, deadline, is_rejection_final, is_payee_omitted, content_tag })
    }
}

impl PaymentTerms {
    /// Returns terms that have only `date`.
    pub fn from_date(date: PaymentDate) -> Self {
        Self { date: Some(date), ..Self::default() }
    }

    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub fn has_keyed_tag(&self) -> bool {
        self.content_tag.is_some_and(|tag| tag.rule.is_keyed())
    }

    /// Refuses explicit default terms, so that a payment has one encoding.
    pub(crate) fn read_optional(reader: &mut impl io::Read, is_present: bool) -> io::Result<Self> {
        if !is_present {
            return Ok(Self::default());
        }
        (Some(Self::deserialize_reader(reader)?).filter(|terms| !terms.is_default()))
            .ok_or_else(|| io::Error::other("the terms are empty; use the operation without terms"))
    }
}

/// Binds a bank's list id and date to the list's rows, so that an edited copy conflicts before it pays.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ListDeclaration {
    pub list_id: Digest,
    pub date: Date,
    pub rows: ContentTag,
}

/// Records a verdict that a bank has reported and that the ledger lacks, so that no payment settles
/// under its reference. An existing record prevails.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct VerdictImport {
    pub from: AccountId,
    pub reference: Reference,
    pub date: Option<PaymentDate>,
    /// `None` if the payment settled. The ledger cannot verify that, so it confirms it to nobody.
    pub rejection: Option<Rejection>,
}

#[test]
fn a_time_that_a_json_parser_would_round_is_a_string() -> serde_json::Result<()> {
    for (time, expected) in [((1 << 53) - 1, "9007199254740991"), (1 << 53, "\"9007199254740992\"")]
    {
        let terms = PaymentTerms {
            deadline: Some(time),
            ..PaymentTerms::from_date(PaymentDate::AcceptedAt(time))
        };
        let text = serde_json::to_string(&terms)?;
        assert_eq!(
            text,
            format!(r#"{{"date":{{"accepted_at":{expected}}},"deadline":{expected}}}"#)
        );
        assert_eq!(serde_json::from_str::<PaymentTerms>(&text)?, terms);
        let old_text = text.replace(expected, &time.to_string());
        assert_eq!(serde_json::from_str::<PaymentTerms>(&old_text)?, terms);
    }
    Ok(())
}
