//! The calls behind `wulan.Client`.

use std::time::Duration;

use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;
use tokio::task::JoinSet;
use wulan_client::{
    Client, ClientError, ClientOptions, Lookup, SETTLEMENT_WINDOW, Settlement, get_window_weight,
};
use wulan_types::{EntryPosition, Operation, QueryKind, ReplicaId};

use crate::runtime::ProcessRuntime;
use crate::values::{Cluster, Key, Receipt, Request};
use crate::{RefusedError, create_value_error, format_code};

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

fn parse_text<T: std::str::FromStr<Err: ToString>>(text: &str) -> PyResult<T> {
    text.parse().map_err(create_value_error)
}

/// Returns the settlements in the order of `requests`. Once the replicas have left one
/// unresolved, the unsent rest is reported as unknown, so that a dead cluster costs one timeout.
async fn settle_requests(client: &Client, requests: Vec<wulan_types::Request>) -> Vec<Settlement> {
    let mut settlements = vec![Settlement::Unknown; requests.len()];
    let mut unsent = requests.into_iter().enumerate();
    let (mut tasks, mut used_window, mut has_timed_out) = (JoinSet::new(), 0, false);
    loop {
        while !has_timed_out
            && used_window < SETTLEMENT_WINDOW
            && let Some((index, request)) = unsent.next()
        {
            let is_expired = client.get_remaining_validity(&request).is_zero();
            let (client, weight) = (client.clone(), get_window_weight(is_expired));
            used_window += weight;
            tasks.spawn(async move { (index, weight, client.settle_request(request).await) });
        }
        let Some(completion) = tasks.join_next().await else { return settlements };
        if let Ok((index, weight, settlement)) = completion {
            used_window -= weight;
            has_timed_out |= settlement == Settlement::Unknown;
            settlements[index] = settlement;
        }
    }
}

#[pyclass(frozen, module = "wulan._native")]
pub struct Terminal {
    client: Client,
    runtime: ProcessRuntime,
}

impl Terminal {
    fn sign_operation(&self, operation: Operation, remittance: &[u8]) -> PyResult<Request> {
        self.runtime.check_process()?;
        self.client.sign_request(operation, remittance).map(Request).map_err(create_value_error)
    }

    /// Returns the answer as JSON.
    fn send_query(&self, python: Python<'_>, kind: QueryKind) -> PyResult<String> {
        match self.runtime.run_future(python, self.client.send_query(kind))? {
            Ok(answer) => serde_json::to_string(&answer).map_err(create_value_error),
            Err(ClientError::Refused(reason)) => {
                Err(RefusedError::new_err((format_code(reason), reason.to_string())))
            }
            Err(error) => Err(PyTimeoutError::new_err(error.to_string())),
        }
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
        let replica = replica.or_else(|| genesis.find_bank(&key.0.get_public_key())).unwrap_or(0);
        let replica_count = genesis.members.len();
        if usize::from(replica) >= replica_count {
            return Err(create_value_error(ClientError::UnknownReplica { replica, replica_count }));
        }
        let timeout = timeout_s.map(Duration::try_from_secs_f64).transpose();
        let options =
            ClientOptions { timeout: timeout.map_err(create_value_error)?, ..Default::default() };
        let client = Client::new(cluster.0.clone(), key.0.clone(), replica, options);
        Ok(Self { client, runtime: ProcessRuntime::get_current()? })
    }

    fn sign_transfer(
        &self,
        from_account: &str,
        to_account: &str,
        amount: u64,
        remittance: &[u8],
    ) -> PyResult<Request> {
        let (from, to) = (parse_text(from_account)?, parse_text(to_account)?);
        self.sign_operation(Operation::Transfer { from, to, amount }, remittance)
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
        let settlements =
            self.runtime.run_future(python, settle_requests(&self.client, requests))?;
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

    fn read_statement(
        &self,
        python: Python<'_>,
        account: &str,
        start: (u64, u32),
        row_limit: u32,
    ) -> PyResult<String> {
        let start = EntryPosition { height: start.0, index: start.1 };
        self.send_query(
            python,
            QueryKind::Statement { account: parse_text(account)?, start, row_limit },
        )
    }

    fn read_feed(
        &self,
        python: Python<'_>,
        bank: ReplicaId,
        start: (u64, u32),
        row_limit: u32,
    ) -> PyResult<String> {
        let start = EntryPosition { height: start.0, index: start.1 };
        self.send_query(python, QueryKind::Feed { bank, start, row_limit })
    }

    fn read_net_positions(&self, python: Python<'_>, height: Option<u64>) -> PyResult<String> {
        self.send_query(python, QueryKind::NetPositions { height })
    }
}
