//! `wulan._native`: the Rust SDK for the Python package. `wulan/_native.pyi` documents it.

mod client;
mod events;
mod feed;
mod messages;
mod money;
mod reports;
mod request;
mod runtime;
mod values;

use pyo3::create_exception;
use pyo3::exceptions::{PyException, PyValueError};
use pyo3::prelude::*;

create_exception!(
    wulan,
    InvalidReceiptError,
    PyValueError,
    "A receipt, a statement or a business day failed verification."
);
create_exception!(
    wulan,
    RefusedError,
    PyException,
    "The replicas refused a read. The arguments are the code and a message."
);
create_exception!(wulan, SignerError, PyException, "A token did not open or did not sign.");

#[pymodule]
mod _native {
    #[pymodule_export]
    use super::client::Terminal;
    #[pymodule_export]
    use super::feed::FeedStream;
    #[pymodule_export]
    use super::money::{Currency, ReturnLink};
    #[pymodule_export]
    use super::reports::{ClosedDay, Statement};
    #[pymodule_export]
    use super::request::{Request, record_fork};
    #[pymodule_export]
    use super::values::{Cluster, Key, Receipt};
    #[pymodule_export]
    use super::{InvalidReceiptError, RefusedError, SignerError};
}

fn create_value_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(error.to_string())
}

fn create_signer_error(error: impl ToString) -> PyErr {
    SignerError::new_err(error.to_string())
}

/// Returns the stable name of a rejection or a refusal.
fn format_code(reason: impl serde::Serialize) -> String {
    serde_json::json!(reason).as_str().unwrap_or_default().into()
}
