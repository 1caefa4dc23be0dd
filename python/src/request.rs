//! A signed request, which is renewed if it has waited and no copy of it can exist.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use pyo3::prelude::*;
use wulan_client::Client;
use wulan_types::{EntryPosition, Receipt};

use crate::create_value_error;
use crate::runtime::ProcessOwned;

static FORK_COUNT: AtomicU64 = AtomicU64::new(0);

/// Pins every existing request, because the child of a fork gets copies.
#[pyfunction]
pub fn record_fork() {
    FORK_COUNT.fetch_add(1, Relaxed);
}

struct State {
    request: wulan_types::Request,
    /// Its signer and the `FORK_COUNT` of that time, until the first use of its id or its bytes.
    /// After that a second signature could pay twice.
    renewal: Option<(ProcessOwned<Client>, u64)>,
    /// The position of the receipt that its submission returned.
    result_position: Option<EntryPosition>,
}

#[pyclass(frozen, module = "wulan")]
pub struct Request(Mutex<State>);

impl Request {
    /// Wraps a request that `client` has just signed.
    pub fn new(request: wulan_types::Request, client: &Client) -> Self {
        let renewal = Some((ProcessOwned::new(client.clone()), FORK_COUNT.load(Relaxed)));
        Self(Mutex::new(State { request, renewal, result_position: None }))
    }

    /// Returns the request, which never changes afterwards.
    pub fn pin_bytes(&self) -> wulan_types::Request {
        let mut state = self.0.lock();
        state.renewal = None;
        state.request.clone()
    }

    pub fn record_result(&self, receipt: &Receipt) {
        self.0.lock().result_position = Some(receipt.get_position());
    }

    /// Returns whether its submission returned the entry of `receipt` as a final result.
    pub fn has_recorded_result(&self, receipt: &Receipt) -> bool {
        self.0.lock().result_position == Some(receipt.get_position())
    }

    /// An equal transfer in another reference window is another payment, and only the replicas know
    /// the window. An equal return settles once.
    pub fn has_result(&self, receipt: &Receipt) -> bool {
        let request = self.pin_bytes();
        self.has_recorded_result(receipt)
            || receipt.proof.entry.request_digest == request.digest
            || (request.operation.get_return().is_some() && receipt.is_result_of(&request))
    }

    /// Like [`Self::pin_bytes`], but first renews a request that is not pinned.
    pub fn renew_and_pin_bytes(&self) -> wulan_types::Request {
        let State { request, renewal, .. } = &mut *self.0.lock();
        if let Some((client, fork_count)) = renewal.take()
            && fork_count == FORK_COUNT.load(Relaxed)
        {
            client.renew_unsent_request(request);
        }
        request.clone()
    }
}

#[pymethods]
impl Request {
    #[staticmethod]
    fn from_bytes(data: &[u8]) -> PyResult<Self> {
        let request =
            wulan_types::Request::decode(data.to_vec().into()).map_err(create_value_error)?;
        Ok(Self(Mutex::new(State { request, renewal: None, result_position: None })))
    }

    fn to_bytes(&self) -> Vec<u8> {
        self.pin_bytes().get_bytes().to_vec()
    }

    #[getter]
    fn get_id(&self) -> String {
        self.pin_bytes().id.to_string()
    }

    fn __eq__(&self, other: &Self) -> bool {
        self.pin_bytes() == other.pin_bytes()
    }

    fn __repr__(&self) -> String {
        format!("<Request {}>", self.get_id())
    }
}
