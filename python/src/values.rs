//! Immutable values: the cluster, a key and a verified receipt.

use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use pyo3::prelude::*;
use wulan_types::{
    BankId, ClientSigner, Ed25519, Enrolment, Genesis, Outcome, Reference, Rejection,
    SignatureScheme, StatementError,
};

use crate::money::{Currency, ReturnLink};
use crate::reports::{ClosedDay, Statement};
use crate::request::Request;
use crate::runtime::ProcessOwned;
use crate::{InvalidReceiptError, create_signer_error, create_value_error, format_code};

fn parse_proof<T: serde::de::DeserializeOwned>(json: &str, description: &str) -> PyResult<T> {
    wulan_client::parse_proof_json(json)
        .map_err(|error| InvalidReceiptError::new_err(format!("not {description}: {error}")))
}

#[pyclass(frozen, module = "wulan")]
pub struct Cluster(Mutex<ProcessOwned<Arc<wulan_client::Cluster>>>);

impl Cluster {
    /// Returns this process's state. The caller holds the GIL, so no fork finds the mutex locked.
    pub fn get_state(&self) -> Arc<wulan_client::Cluster> {
        let mut state = self.0.lock();
        if state.is_inherited() {
            *state = ProcessOwned::new(state.copy_after_fork());
        }
        Arc::clone(&state)
    }

    /// Fails if a holder of retired keys could have made `receipt` up.
    fn check_signers(
        &self,
        receipt: &wulan_types::Receipt,
        block_proof_json: Option<&str>,
        allow_retired_keys: bool,
    ) -> PyResult<()> {
        let proof = block_proof_json.map(|json| parse_proof(json, "a block proof")).transpose()?;
        let (cluster, header) = (self.get_state(), &receipt.certificate.header);
        if allow_retired_keys
            || !cluster.has_retired_signers(receipt)
            || proof.is_some_and(|proof| cluster.verify_block_proof(&proof, header))
        {
            return Ok(());
        }
        Err(InvalidReceiptError::new_err(
            "too few of the receipt's signers still have their keys, so it needs a current block_proof_json, which `wulan verify-receipt --save-block-proof` writes",
        ))
    }
}

#[pymethods]
impl Cluster {
    #[new]
    fn new(genesis_json: &str) -> PyResult<Self> {
        let genesis = Genesis::parse_json(genesis_json).map_err(create_value_error)?;
        let state = wulan_client::Cluster::new(Arc::new(genesis)).map_err(create_value_error)?;
        Ok(Self(ProcessOwned::new(state).into()))
    }

    #[getter]
    fn get_id(&self) -> String {
        self.get_state().get_id().to_string()
    }

    #[getter]
    fn get_key_change_count(&self) -> u32 {
        self.get_state().get_key_history().get_change_count()
    }

    #[getter]
    fn get_currency(&self) -> Option<Currency> {
        self.get_state().get_currency().map(Currency)
    }

    fn attach_change_file(&self, path: PathBuf) -> PyResult<()> {
        self.get_state()
            .attach_change_file(wulan_client::ChangeFile(path))
            .map_err(create_value_error)
    }

    #[pyo3(signature = (receipt_json, request=None, *, reading_key_file=None, block_proof_json=None, allow_retired_keys=false))]
    fn verify_receipt(
        &self,
        receipt_json: &str,
        request: Option<&Request>,
        reading_key_file: Option<PathBuf>,
        block_proof_json: Option<&str>,
        allow_retired_keys: bool,
    ) -> PyResult<Receipt> {
        let mut receipt: wulan_types::Receipt = parse_proof(receipt_json, "a receipt")?;
        if !self.get_state().verify_receipt_signatures(&receipt) {
            return Err(InvalidReceiptError::new_err(format!(
                "the Merkle path, the remittance or the signatures are invalid for cluster {}",
                self.get_id()
            )));
        }
        self.check_signers(&receipt, block_proof_json, allow_retired_keys)?;
        let digest = receipt.proof.entry.request_digest;
        if let Some(request) = request.filter(|request| !request.has_result(&receipt)) {
            return Err(InvalidReceiptError::new_err(format!(
                "the receipt is for request digest {digest}, expected {}; a repeat accepts the first receipt only after its own submission has returned it",
                request.pin_bytes().digest
            )));
        }
        if receipt.get_reservation_position().is_some() {
            return Err(InvalidReceiptError::new_err(
                "the receipt proves no result: the payment was reserved, and awaited its payee's answer",
            ));
        }
        // A submission has searched the history for an earlier settlement of a late return.
        let is_searched = request.is_some_and(|request| request.has_recorded_result(&receipt));
        let late_return = receipt.proof.entry.get_late_return().filter(|_| !is_searched);
        let late_reason = late_return.map(|_| Rejection::ReturnWindowEnded);
        if let Some(reason) = receipt.proof.entry.get_inconclusive_rejection().or(late_reason) {
            let message =
                format!("the receipt proves no result: {}", reason.get_inconclusive_message());
            return Err(InvalidReceiptError::new_err(message));
        }
        if let Some(path) = reading_key_file {
            let keys = wulan_client::RemittanceKeys::read_files(Some(&path), None, None);
            keys.map_err(create_value_error)?
                .decrypt_receipt(self.get_state().get_id(), &mut receipt);
        }
        Ok(Receipt(Box::new(receipt)))
    }

    #[pyo3(signature = (statement_json, *, allow_retired_keys=false))]
    fn verify_statement(
        &self,
        python: Python<'_>,
        statement_json: &str,
        allow_retired_keys: bool,
    ) -> PyResult<Statement> {
        let committee = self.get_state().get_committee();
        python.detach(|| {
            let statement: wulan_types::Statement = parse_proof(statement_json, "a statement")?;
            match statement.verify_proof(&committee) {
                Err(StatementError::RetiredSigners) if allow_retired_keys => {}
                result => {
                    result.map_err(|error| InvalidReceiptError::new_err(error.to_string()))?
                }
            }
            Ok(Statement(statement))
        })
    }

    #[pyo3(signature = (closed_day_json, *, block_proof_json=None, allow_retired_keys=false))]
    fn verify_closed_day(
        &self,
        closed_day_json: &str,
        block_proof_json: Option<&str>,
        allow_retired_keys: bool,
    ) -> PyResult<ClosedDay> {
        let closed: wulan_types::ClosedDay = parse_proof(closed_day_json, "a closed day")?;
        if !(self.get_state().verify_receipt_signatures(&closed.receipt)
            && closed.verify_positions())
        {
            let message =
                format!("the receipt does not prove the positions in cluster {}", self.get_id());
            return Err(InvalidReceiptError::new_err(message));
        }
        self.check_signers(&closed.receipt, block_proof_json, allow_retired_keys)?;
        Ok(ClosedDay(closed))
    }
}

#[pyclass(frozen, module = "wulan")]
pub struct Key {
    pub signer: Arc<dyn ClientSigner>,
    pub is_in_token: bool,
    /// Where a client looks for `reading.key` and `tag.key`.
    pub directory: Option<PathBuf>,
}

#[pymethods]
impl Key {
    #[new]
    #[pyo3(signature = (seed, *, directory=None))]
    fn new(seed: &[u8], directory: Option<PathBuf>) -> PyResult<Self> {
        let seed = seed.try_into().map_err(|_| {
            create_value_error(format!("seed has {} bytes, expected 32", seed.len()))
        })?;
        Ok(Self { signer: Ed25519.create_signer(seed), is_in_token: false, directory })
    }

    #[staticmethod]
    #[pyo3(signature = (module, token, label, *, pin=None, pin_file=None, directory=None))]
    fn open_token(
        python: Python<'_>,
        module: PathBuf,
        token: String,
        label: String,
        pin: Option<&str>,
        pin_file: Option<PathBuf>,
        directory: Option<PathBuf>,
    ) -> PyResult<Self> {
        let key = wulan_pkcs11::TokenKey { module, token, label, pin_file };
        let signer = python.detach(|| key.open_signer(pin)).map_err(create_signer_error)?;
        Ok(Self { signer: Arc::new(signer), is_in_token: true, directory })
    }

    #[getter]
    fn get_public_key(&self) -> String {
        self.signer.get_verifying_key().to_string()
    }

    fn request_enrolment(&self, cluster: &Cluster, bank: u16) -> PyResult<String> {
        Ok(Enrolment::sign(&*self.signer, cluster.get_state().get_id(), BankId(bank))
            .map_err(create_signer_error)?
            .to_string())
    }
}

/// Python can obtain one only through verification.
#[pyclass(frozen, eq, module = "wulan")]
#[derive(PartialEq)]
pub struct Receipt(pub Box<wulan_types::Receipt>);

#[pymethods]
impl Receipt {
    #[getter]
    fn get_request_id(&self) -> String {
        self.0.proof.entry.id.to_string()
    }

    #[getter]
    fn get_position(&self) -> (u64, u32) {
        // A payee books each position once, so it must not see that of a repeat.
        let position = self.0.get_first_position().unwrap_or(self.0.get_position());
        (position.height, position.index)
    }

    #[getter]
    fn get_ledger_time_us(&self) -> u64 {
        self.0.certificate.header.ledger_time
    }

    #[getter]
    fn get_transfer(&self) -> Option<(String, String, u64)> {
        let (from, to, amount) = self.0.proof.entry.operation.get_transfer()?;
        Some((from.to_string(), to.to_string(), amount))
    }

    #[getter]
    fn get_reference(&self) -> Option<&str> {
        self.0.proof.entry.operation.get_reference().map(Reference::as_str)
    }

    #[getter]
    fn get_return_link(&self) -> Option<ReturnLink> {
        Some(ReturnLink(self.0.proof.entry.operation.get_return()?.create_link()))
    }

    #[getter]
    fn get_remittance(&self) -> Option<&[u8]> {
        self.0.remittance.as_ref().filter(|own| !own.is_encrypted()).map(|own| &own.0[..])
    }

    #[getter]
    fn get_is_unreadable(&self) -> bool {
        self.0.remittance.as_ref().is_some_and(|own| own.is_encrypted())
    }

    #[getter]
    fn get_first_position(&self) -> Option<(u64, u32)> {
        self.0.get_first_position().map(|position| (position.height, position.index))
    }

    #[getter]
    fn get_reservation(&self) -> Option<(u64, u32)> {
        let position = self.0.proof.entry.operation.get_resolution()?.reservation;
        Some((position.height, position.index))
    }

    #[getter]
    fn get_decline_reason(&self) -> Option<String> {
        self.0.proof.entry.operation.get_resolution()?.reason.map(String::from)
    }

    #[getter]
    fn get_is_repeat(&self) -> bool {
        self.0.proof.entry.is_repeat()
    }

    #[getter]
    fn get_balance(&self) -> Option<u64> {
        let Outcome::Balance(balance) = self.0.proof.entry.outcome else { return None };
        Some(balance)
    }

    #[getter]
    pub fn get_rejection(&self) -> Option<String> {
        let Outcome::Rejected(reason) = self.0.proof.entry.outcome else { return None };
        Some(format_code(reason))
    }

    fn to_json(&self) -> PyResult<String> {
        serde_json::to_string(&self.0).map_err(create_value_error)
    }

    fn __repr__(&self) -> String {
        let (height, index) = self.get_position();
        format!("<Receipt {:?} at {height}:{index}>", self.0.proof.entry.outcome)
    }
}
