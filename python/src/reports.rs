//! Verified statements and business days, and the conversion of their rows.

use std::path::PathBuf;

use pyo3::prelude::*;
use pyo3::types::IntoPyDict;
use wulan_payment_file::iso20022::{AccountMap, format_statement};
use wulan_types::{PageScope, Period, Posting};

use crate::create_value_error;
use crate::money::{Currency, ReturnLink};

/// The fields of `wulan.Row` up to the remittance.
pub type RawRow =
    ((u64, u32), u64, String, Option<String>, Option<String>, u64, Option<String>, Option<Vec<u8>>);

pub fn convert_posting(posting: &Posting) -> RawRow {
    (
        (posting.position.height, posting.position.index),
        posting.ledger_time,
        posting.request_id.to_string(),
        posting.from.map(String::from),
        posting.to.map(String::from),
        posting.amount,
        posting.reference.as_ref().map(ToString::to_string),
        posting.remittance.clone().filter(|own| !own.is_encrypted()).map(|remittance| remittance.0),
    )
}

pub fn is_unreadable(posting: &Posting) -> bool {
    posting.remittance.as_ref().is_some_and(|own| own.is_encrypted())
}

pub fn convert_link(posting: &Posting) -> Option<ReturnLink> {
    posting.return_link.as_deref().cloned().map(ReturnLink)
}

/// Python can obtain one only through verification.
#[pyclass(frozen, module = "wulan")]
pub struct Statement(pub wulan_types::Statement);

#[pymethods]
impl Statement {
    #[getter]
    fn get_account(&self) -> Option<String> {
        match self.0.certificate.summary.scope {
            PageScope::Account(account) => Some(account.into()),
            PageScope::Bank(_) => None,
        }
    }

    #[getter]
    fn get_bank(&self) -> u16 {
        self.0.certificate.summary.scope.get_bank().0
    }

    #[getter]
    fn get_day(&self) -> Option<u32> {
        let Period::Day(day) = self.0.certificate.summary.period else { return None };
        Some(day)
    }

    #[getter]
    fn get_time_range_us(&self) -> Option<(u64, u64)> {
        let Period::Time { from, until } = self.0.certificate.summary.period else { return None };
        Some((from, until))
    }

    #[getter]
    fn get_opening_balance(&self) -> u64 {
        self.0.certificate.summary.opening_balance
    }

    #[getter]
    fn get_closing_balance(&self) -> u64 {
        self.0.certificate.summary.closing_balance
    }

    #[getter]
    fn get_currency(&self) -> Option<Currency> {
        self.0.currency.as_ref().map(|currency| Currency(currency.value))
    }

    fn list_rows<'a>(&self, python: Python<'a>) -> PyResult<Vec<Bound<'a, PyAny>>> {
        let row_class = python.import("wulan")?.getattr("Row")?;
        let create_row = |posting| {
            let keywords =
                convert_link(posting).map(|link| ("return_link", link)).into_py_dict(python)?;
            if is_unreadable(posting) {
                keywords.set_item("is_unreadable", true)?;
            }
            row_class.call(convert_posting(posting), Some(&keywords))
        };
        self.0.rows.iter().map(create_row).collect()
    }

    #[pyo3(signature = (*, account_map=None, date=None))]
    fn to_camt053(
        &self,
        account_map: Option<PathBuf>,
        date: Option<Bound<'_, PyAny>>,
    ) -> PyResult<String> {
        let date =
            date.map(|date| date.to_string().parse()).transpose().map_err(create_value_error)?;
        (account_map.as_deref().map(AccountMap::read_file).transpose())
            .and_then(|account_map| {
                format_statement(&self.0, account_map.unwrap_or_default(), date)
            })
            .map_err(|error| create_value_error(format!("{error:#}")))
    }

    fn to_json(&self) -> PyResult<String> {
        serde_json::to_string(&self.0).map_err(create_value_error)
    }
}

/// Python can obtain one only through verification.
#[pyclass(frozen, module = "wulan")]
pub struct ClosedDay(pub wulan_types::ClosedDay);

#[pymethods]
impl ClosedDay {
    #[getter]
    fn get_day(&self) -> u32 {
        self.0.day
    }

    #[getter]
    fn get_date(&self) -> Option<String> {
        self.0.receipt.proof.entry.get_closed_date().map(String::from)
    }

    #[getter]
    fn get_height(&self) -> u64 {
        self.0.receipt.certificate.header.height
    }

    #[getter]
    fn get_positions(&self) -> Vec<i128> {
        self.0.positions.clone()
    }

    fn to_json(&self) -> PyResult<String> {
        serde_json::to_string(&self.0).map_err(create_value_error)
    }
}
