//! The calls behind `wulan.Client`.

use std::time::Duration;

use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;
use wulan_client::{Client, ClientError, ClientOptions, Lookup, Settlement};
use wulan_types::{EntryPosition, Operation, QueryAnswer, QueryKind, ReplicaId};

use crate::runtime::ProcessRuntime;
use crate::values::{Cluster, Key, Receipt, Request};
use crate::{InvalidReceiptError, RefusedError, create_value_error, format_code};

/// The status, the code of a rejection or refusal, and the receipt.
type RawResult = (&'static str, Option<String>, Option<Receipt>);

fn convert_settlement(settlement: Settlement) -> RawResult {
    match settlement {
        Settlement::Saved(receipt) => {
            let receipt = Receipt(receipt);
            let code = receipt.get_rejection();
            (if code.is_some() { "rejected" } else { "settled" }, code, Some(receipt))
        }
        Settlement::NeverExecuted => ("never_executed", None, None),
        Settlement::Refused(reason) => ("refused", Some(format_code(reason)), None),
        Settlement::Unknown => ("unknown", None, None),
    }
}

/// The page as JSON, and a receipt for each row or none.
type RawPage = (String, Vec<Receipt>);

fn convert_read_error(error: ClientError) -> PyErr {
    match error {
        ClientError::Refused(reason) => {
            RefusedError::new_err((format_code(reason), reason.to_string()))
        }
        ClientError::FalseRow(_) => InvalidReceiptError::new_err(error.to_string()),
        _ => PyTimeoutError::new_err(error.to_string()),
    }
}

fn parse_text<T: std::str::FromStr<Err: ToString>>(text: &str) -> PyResult<T> {
    text.parse().map_err(create_value_error)
}

#[pyclass(frozen, module = "wulan._native")]
pub struct Terminal {
    client: Client,
    runtime: ProcessRuntime,
    /// The key's bank, if the genesis lists the key.
    bank: Option<ReplicaId>,
}

impl Terminal {
    fn sign_operation(&self, operation: Operation, remittance: &[u8]) -> PyResult<Request> {
        self.runtime.check_process()?;
        self.client.sign_request(operation, remittance).map(Request).map_err(create_value_error)
    }

    fn send_query(&self, python: Python<'_>, kind: QueryKind) -> PyResult<QueryAnswer> {
        self.runtime.run_future(python, self.client.send_query(kind))?.map_err(convert_read_error)
    }

    fn read_page(
        &self,
        python: Python<'_>,
        kind: QueryKind,
        with_receipts: bool,
    ) -> PyResult<RawPage> {
        let answer = self.send_query(python, kind)?;
        let rows = match &answer {
            QueryAnswer::Page(page) if with_receipts => &page.rows[..],
            _ => &[],
        };
        let receipts = self.runtime.run_future(python, self.client.prove_rows(rows))?;
        let receipts = receipts.map_err(convert_read_error)?.into_iter().map(Box::new).map(Receipt);
        Ok((serde_json::to_string(&answer).map_err(create_value_error)?, receipts.collect()))
    }
}

#[pymethods]
impl Terminal {
    #[new]
    fn new(
        cluster: &Cluster,
        key: &Key,
        replica: Option<ReplicaId>,
        timeout_s: Option<f64>,
    ) -> PyResult<Self> {
        let genesis = cluster.0.get_genesis();
        let bank = genesis.find_bank(&key.0.get_public_key());
        let replica = replica.or(bank).unwrap_or(0);
        let replica_count = genesis.members.len();
        if usize::from(replica) >= replica_count {
            return Err(create_value_error(ClientError::UnknownReplica { replica, replica_count }));
        }
        let timeout = timeout_s.map(Duration::try_from_secs_f64).transpose();
        let options =
            ClientOptions { timeout: timeout.map_err(create_value_error)?, ..Default::default() };
        let client = Client::new(cluster.0.clone(), key.0.clone(), replica, options);
        Ok(Self { client, runtime: ProcessRuntime::get_current()?, bank })
    }

    fn sign_transfer(
        &self,
        from_account: &str,
        to_account: &str,
        amount: u64,
        remittance: &[u8],
        reference: Option<&str>,
    ) -> PyResult<Request> {
        let reference = reference.map(parse_text).transpose()?;
        let (from, to) = (parse_text(from_account)?, parse_text(to_account)?);
        self.sign_operation(
            Operation::create_transfer(from, to, amount, reference, remittance),
            remittance,
        )
    }

    fn sign_balance(&self, account: &str) -> PyResult<Request> {
        self.sign_operation(Operation::Balance { account: parse_text(account)? }, &[])
    }

    fn submit_requests(
        &self,
        python: Python<'_>,
        requests: Vec<Bound<'_, Request>>,
    ) -> PyResult<Vec<RawResult>> {
        let requests = requests.iter().map(|request| request.get().0.clone()).collect();
        let settlements = self.runtime.run_future(python, self.client.settle_requests(requests))?;
        Ok(settlements.into_iter().map(convert_settlement).collect())
    }

    fn look_up(&self, python: Python<'_>, request_id: &str) -> PyResult<RawResult> {
        let lookup =
            self.runtime.run_future(python, self.client.look_up(parse_text(request_id)?))?;
        Ok(convert_settlement(match lookup {
            Ok(Lookup::Executed(receipt)) => Settlement::Saved(receipt),
            Ok(Lookup::NeverExecuted(_)) => Settlement::NeverExecuted,
            Err(ClientError::Refused(reason)) => Settlement::Refused(reason),
            Ok(Lookup::Undecided) | Err(_) => Settlement::Unknown,
        }))
    }

    fn look_up_reference(
        &self,
        python: Python<'_>,
        reference: &str,
        bank: Option<ReplicaId>,
    ) -> PyResult<Option<Receipt>> {
        let bank = (bank.or(self.bank)).ok_or_else(|| {
            create_value_error("the genesis does not list the key; pass its bank")
        })?;
        let lookup = self.client.look_up_reference(bank, parse_text(reference)?);
        Ok(self.runtime.run_future(python, lookup)?.map_err(convert_read_error)?.map(Receipt))
    }

    fn read_statement(
        &self,
        python: Python<'_>,
        account: &str,
        start: (u64, u32),
        row_limit: u32,
        with_receipts: bool,
    ) -> PyResult<RawPage> {
        let start = EntryPosition { height: start.0, index: start.1 };
        let kind = QueryKind::Statement { account: parse_text(account)?, start, row_limit };
        self.read_page(python, kind, with_receipts)
    }

    fn read_feed(
        &self,
        python: Python<'_>,
        bank: ReplicaId,
        start: (u64, u32),
        row_limit: u32,
        with_receipts: bool,
    ) -> PyResult<RawPage> {
        let start = EntryPosition { height: start.0, index: start.1 };
        self.read_page(python, QueryKind::Feed { bank, start, row_limit }, with_receipts)
    }

    fn read_net_positions(&self, python: Python<'_>, height: Option<u64>) -> PyResult<String> {
        let answer = self.send_query(python, QueryKind::NetPositions { height })?;
        serde_json::to_string(&answer).map_err(create_value_error)
    }
}
