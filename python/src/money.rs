//! The ledger's currency, and the link from a return to its credit.

use pyo3::prelude::*;
use wulan_types::Reference;

#[pyclass(frozen, eq, module = "wulan")]
#[derive(PartialEq)]
pub struct Currency(pub wulan_types::Currency);

#[pymethods]
impl Currency {
    #[getter]
    fn get_code(&self) -> &str {
        self.0.get_code()
    }

    #[getter]
    fn get_exponent(&self) -> u8 {
        self.0.get_exponent()
    }

    fn format_amount(&self, minor_units: i128) -> String {
        self.0.format_amount(minor_units)
    }

    fn __repr__(&self) -> String {
        format!("<Currency {}>", self.0)
    }
}

#[pyclass(frozen, eq, module = "wulan")]
#[derive(PartialEq)]
pub struct ReturnLink(pub wulan_types::ReturnLink);

#[pymethods]
impl ReturnLink {
    #[getter]
    fn get_original_position(&self) -> (u64, u32) {
        (self.0.original_position.height, self.0.original_position.index)
    }

    #[getter]
    fn get_original_amount(&self) -> u64 {
        self.0.original_amount
    }

    #[getter]
    fn get_original_reference(&self) -> Option<&str> {
        self.0.original_reference.as_ref().map(Reference::as_str)
    }

    #[getter]
    fn get_reason(&self) -> &str {
        self.0.reason.as_str()
    }

    fn __repr__(&self) -> String {
        let (height, index) = self.get_original_position();
        format!("<ReturnLink {} of {height}:{index}>", self.0.reason)
    }
}
