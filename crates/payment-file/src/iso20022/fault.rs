//! Errors with the ISO 20022 status reason code that a pacs.002 gives for them.

use anyhow::{Error, Result};

pub const WRONG_ACCOUNT_NUMBER: &str = "AC01";
pub const FORBIDDEN_TRANSACTION: &str = "AG01";
pub const ZERO_AMOUNT: &str = "AM01";
pub const WRONG_CURRENCY: &str = "AM03";
pub const DUPLICATE: &str = "AM05";
pub const WRONG_CONTROL_SUM: &str = "AM10";
pub const INVALID_AMOUNT: &str = "AM12";
pub const WRONG_TRANSACTION_COUNT: &str = "AM18";
pub const FORBIDDEN_ELEMENT: &str = "CH17";
pub const MISSING_ELEMENT: &str = "CH21";
pub const INVALID_DATE: &str = "DT01";
pub const INVALID_FORMAT: &str = "FF01";
pub const UNKNOWN_ORIGINAL: &str = "NOOR";
pub const UNKNOWN_AGENT: &str = "RC01";

/// A code of the external set of status reasons, and its explanation.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Fault {
    pub code: String,
    pub message: String,
    /// Whether release 0.5.0 may find the transaction valid, as where XML readers differ on an element.
    pub is_ambiguous: bool,
}

/// The faults that the record of an invalid transaction states, by its amount minus 2. Any other is
/// reported as [`UNKNOWN_AGENT`], as release 0.5.0 does.
const RECORDED_CODES: [&str; 2] = [INVALID_FORMAT, FORBIDDEN_ELEMENT];

/// Reverses [`Fault::get_record_amount`].
pub(crate) fn find_recorded_code(amount: u64) -> Option<&'static str> {
    RECORDED_CODES.get(usize::try_from(amount.checked_sub(2)?).ok()?).copied()
}

impl Fault {
    pub fn new(code: &str, message: impl ToString) -> Self {
        Self { code: code.into(), message: message.to_string(), is_ambiguous: false }
    }

    pub(super) fn from_ambiguity(message: impl ToString) -> Self {
        Self { is_ambiguous: true, ..Self::new(INVALID_FORMAT, message) }
    }

    /// Returns the amount of the unpayable row that records this fault.
    pub fn get_record_amount(&self) -> u64 {
        RECORDED_CODES.iter().position(|&own| own == self.code).map_or(1, |index| index as u64 + 2)
    }

    /// Takes the code of the fault that has caused `error`, or else `default_code`.
    pub fn from_error(error: &Error, default_code: &str) -> Self {
        let cause = error.downcast_ref::<Self>();
        let fault =
            Self::new(cause.map_or(default_code, |own| &own.code), format_args!("{error:#}"));
        Self { is_ambiguous: cause.is_some_and(|own| own.is_ambiguous), ..fault }
    }

    /// Returns whether the same transaction may be valid under another directory or at another time.
    pub fn depends_on_state(&self) -> bool {
        [UNKNOWN_AGENT, FORBIDDEN_TRANSACTION, UNKNOWN_ORIGINAL].contains(&&*self.code)
    }
}

pub(super) trait WithCode<T> {
    /// Gives an error `code`, unless it has one.
    fn with_code(self, code: &str) -> Result<T>;
}

impl<T> WithCode<T> for Result<T> {
    fn with_code(self, code: &str) -> Self {
        self.map_err(|error| Fault::from_error(&error, code).into())
    }
}
