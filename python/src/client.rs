//! The calls behind `wulan.Client`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use pyo3::exceptions::PyTimeoutError;
use pyo3::prelude::*;
use wulan_client::{
    Client, ClientError, ClientOptions, FeedEnd, FeedOptions, Lookup, RemittanceKeys, Settlement,
};
use wulan_payment_file::{ClusterLedger, RunError};
use wulan_types::{
    BankAction, BankId, EntryPosition, Operation, PageScope, PaymentDate, PaymentStatus,
    PaymentTerms, Period, PermissionUpdate, Permissions, RecallKind, Reference, Rejection,
    ReplicaId, ReservationAnswer, ReturnOrder, TableRow,
};

use crate::feed::{FeedStream, RawPage, convert_page, select_contents};
use crate::messages::{RawReport, pay_message};
use crate::money::Currency;
use crate::reports::{ClosedDay, Statement};
use crate::request::Request;
use crate::runtime::{ProcessOwned, ProcessRuntime};
use crate::values::{Cluster, Key, Receipt};
use crate::{
    InvalidReceiptError, RefusedError, create_signer_error, create_value_error, format_code,
};

/// How long signing waits for the ledger's encryption keys, and how long it does not after a failure.
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(3);
const DIRECTORY_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The code of an unknown result whose payee has yet to answer.
const RESERVED_CODE: &str = "reserved";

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
        Settlement::Inconclusive(reason) => ("unknown", Some(format_code(reason)), None),
        Settlement::Unknown => ("unknown", None, None),
    }
}

#[derive(FromPyObject)]
enum RawScope {
    Bank(u16),
    Account(String),
}

impl RawScope {
    fn parse_scope(self) -> PyResult<PageScope> {
        Ok(match self {
            Self::Bank(bank) => PageScope::Bank(BankId(bank)),
            Self::Account(account) => PageScope::Account(parse_text(&account)?),
        })
    }
}

#[derive(FromPyObject)]
enum RawPeriod {
    Day(u32),
    Time((u64, u64)),
}

/// The date, the acceptance time, the deadline and `is_rejection_final`.
type RawTerms = (Option<String>, Option<u64>, Option<u64>, bool);

fn parse_terms(
    (day, accepted_at, deadline, is_rejection_final): RawTerms,
) -> PyResult<PaymentTerms> {
    let day = day.as_deref().map(parse_text).transpose()?.map(PaymentDate::Day);
    let date = day.or(accepted_at.map(PaymentDate::AcceptedAt));
    Ok(PaymentTerms { date, deadline, is_rejection_final, ..PaymentTerms::default() })
}

/// The fields of `wulan.TerminalRow`, `AccountRow` or `CapRow`.
#[derive(IntoPyObject)]
enum RawTableRow {
    Terminal(String, bool, (u32, u32), u64),
    Account(String, u64, bool),
    Cap(ReplicaId, Option<u64>, u32, i128),
}

fn convert_table_row(row: TableRow) -> RawTableRow {
    match row {
        TableRow::Terminal { key, is_revoked, permissions } => {
            let Permissions { first_account, last_account, max_amount } = permissions;
            RawTableRow::Terminal(
                key.to_string(),
                is_revoked,
                (first_account, last_account),
                max_amount,
            )
        }
        TableRow::Account { account, balance, is_frozen } => {
            RawTableRow::Account(account.into(), balance, is_frozen)
        }
        TableRow::Cap { bank, debit_cap, day, net_position } => {
            RawTableRow::Cap(bank.0, debit_cap, day, net_position)
        }
    }
}

pub fn convert_client_error(error: ClientError) -> PyErr {
    match error {
        ClientError::Refused(reason) => {
            RefusedError::new_err((format_code(reason), reason.to_string()))
        }
        ClientError::Signer(_) => create_signer_error(error),
        ClientError::InvalidRequest(_) | ClientError::Encryption(_) => create_value_error(error),
        ClientError::Remittances(cause) => convert_client_error(*cause),
        ClientError::FalseRow(_) | ClientError::InvalidStatement(_) => {
            InvalidReceiptError::new_err(error.to_string())
        }
        _ => PyTimeoutError::new_err(error.to_string()),
    }
}

fn parse_text<T: std::str::FromStr<Err: ToString>>(text: &str) -> PyResult<T> {
    text.parse().map_err(create_value_error)
}

#[pyclass(frozen, module = "wulan._native")]
pub struct Terminal {
    client: ProcessOwned<Client>,
    cluster: ProcessOwned<std::sync::Arc<wulan_client::Cluster>>,
    runtime: ProcessRuntime,
    has_token_key: bool,
    directory_failed_at: Mutex<Option<Instant>>,
}

impl Terminal {
    /// A failure is ignored, so that signing works offline. The submission checks the keys again.
    fn update_key_directory(&self) -> PyResult<()> {
        let has_failed = self
            .directory_failed_at
            .lock()
            .is_some_and(|time| time.elapsed() < DIRECTORY_RETRY_DELAY);
        if !has_failed && !self.client.has_recent_key_directory() {
            let read = async {
                tokio::time::timeout(DIRECTORY_TIMEOUT, self.client.read_key_directory()).await
            };
            let result = Python::attach(|python| self.runtime.run_future(python, read))?;
            *self.directory_failed_at.lock() = (!matches!(result, Ok(Ok(_)))).then(Instant::now);
        }
        Ok(())
    }

    fn sign_operation(&self, operation: Operation, remittance: &[u8]) -> PyResult<Request> {
        self.runtime.check_process()?;
        if operation.needs_encryption(remittance) {
            self.update_key_directory()?;
        }
        let sign_request = || self.client.sign_request(operation, remittance);
        // Regaining the GIL can take far longer than a signature in memory.
        let result = match self.has_token_key {
            true => Python::attach(|python| python.detach(sign_request)),
            false => sign_request(),
        };
        let request = result.map_err(convert_client_error)?;
        Ok(Request::new(request, &self.client))
    }

    fn run_read<T: Send>(
        &self,
        python: Python<'_>,
        read: impl Future<Output = Result<T, ClientError>> + Send,
    ) -> PyResult<T> {
        self.runtime.run_future(python, read)?.map_err(convert_client_error)
    }

    fn read_page(
        &self,
        python: Python<'_>,
        scope: PageScope,
        (height, index): (u64, u32),
        row_limit: u32,
        contents: (bool, bool),
    ) -> PyResult<RawPage> {
        let start = EntryPosition { height, index };
        let read = self.client.read_page_with(scope, start, row_limit, select_contents(contents));
        self.run_read(python, async { read.await.map(convert_page) })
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
        reading_key_file: Option<PathBuf>,
        tag_key_file: Option<PathBuf>,
    ) -> PyResult<Self> {
        let cluster = cluster.get_state();
        let genesis = cluster.get_genesis();
        let bank = cluster.find_bank(&key.signer.get_verifying_key());
        let replica = replica.or(bank.and_then(|bank| cluster.get_committee().find_replica(bank)));
        let is_home_arbitrary = replica.is_none();
        let replica = replica.unwrap_or(0);
        let replica_count = genesis.members.len();
        if usize::from(replica) >= replica_count {
            return Err(create_value_error(ClientError::UnknownReplica { replica, replica_count }));
        }
        let timeout = timeout_s.map(Duration::try_from_secs_f64).transpose();
        let keys = RemittanceKeys::read_files(
            reading_key_file.as_deref(),
            tag_key_file.as_deref(),
            key.directory.as_deref(),
        );
        let options = ClientOptions {
            remittance_keys: keys.map_err(create_value_error)?.into(),
            timeout: timeout.map_err(create_value_error)?,
            is_home_arbitrary,
            ..Default::default()
        };
        let client = Client::new(cluster.clone(), key.signer.clone(), replica, options);
        Ok(Self {
            client: ProcessOwned::new(client),
            cluster: ProcessOwned::new(cluster),
            runtime: ProcessRuntime::get_current()?,
            has_token_key: key.is_in_token,
            directory_failed_at: Mutex::default(),
        })
    }

    fn sign_transfer(
        &self,
        from_account: &str,
        to_account: &str,
        amount: u64,
        remittance: &[u8],
        reference: Option<&str>,
        terms: RawTerms,
    ) -> PyResult<Request> {
        let terms = parse_terms(terms)?;
        if reference.is_none() && !terms.is_default() {
            return Err(create_value_error(
                "date, accepted_at, deadline and is_rejection_final need a reference",
            ));
        }
        let reference = reference.map(parse_text).transpose()?;
        let (from, to) = (parse_text(from_account)?, parse_text(to_account)?);
        self.sign_operation(
            Operation::create_transfer(from, to, amount, reference, remittance).with_terms(terms),
            remittance,
        )
    }

    fn sign_return(
        &self,
        credit: &Receipt,
        amount: Option<u64>,
        reason: &str,
        reference: &str,
        remittance: &[u8],
        terms: RawTerms,
    ) -> PyResult<Request> {
        let order =
            ReturnOrder { amount, reason: parse_text(reason)?, reference: parse_text(reference)? };
        let operation = self.cluster.create_return(&credit.0, order, remittance);
        self.sign_operation(
            operation.map_err(create_value_error)?.with_terms(parse_terms(terms)?),
            remittance,
        )
    }

    fn pay_message(
        &self,
        python: Python<'_>,
        path: PathBuf,
        account_map: Option<PathBuf>,
    ) -> PyResult<RawReport> {
        let ledger = ClusterLedger { client: self.client.clone(), cluster: self.cluster.clone() };
        let payment = pay_message(ledger, &path, account_map.as_deref());
        self.runtime.run_future(python, payment)?.map_err(|error| match error {
            RunError::Query(error) => convert_client_error(error),
            error => create_value_error(format!("cannot pay {}: {error:#}", path.display())),
        })
    }

    fn read_reference_rules(&self, python: Python<'_>) -> PyResult<(String, u64, u64)> {
        let rules = self.run_read(python, self.client.read_reference_rules())?;
        Ok((rules.time_zone.into(), rules.standard_lifetime_us, rules.instant_lifetime_us))
    }

    fn read_currency(&self, python: Python<'_>) -> PyResult<Option<Currency>> {
        Ok(self.run_read(python, self.client.read_currency())?.map(Currency))
    }

    fn sign_balance(&self, account: &str) -> PyResult<Request> {
        self.sign_operation(Operation::Balance { account: parse_text(account)? }, &[])
    }

    fn sign_enrolment(
        &self,
        enrolment: &str,
        accounts: Option<(u32, u32)>,
        max_amount: Option<u64>,
    ) -> PyResult<Request> {
        let action = PermissionUpdate { accounts, max_amount }
            .parse_enrolment(enrolment)
            .map_err(create_value_error)?;
        self.sign_operation(Operation::Bank(action.into()), &[])
    }

    fn sign_addresses(&self, peer_address: String, client_address: String) -> PyResult<Request> {
        let addresses = wulan_types::Addresses { peer_address, client_address };
        self.sign_operation(Operation::Bank(BankAction::SetAddresses(addresses).into()), &[])
    }

    fn sign_admin_payment_bar(&self, approver: &str) -> PyResult<Request> {
        let action = BankAction::BarWithApprover { approver: parse_text(approver)? };
        self.sign_operation(Operation::Bank(action.into()), &[])
    }

    fn sign_json(&self, operation_json: &str) -> PyResult<Request> {
        let operation = serde_json::from_str(operation_json).map_err(create_value_error)?;
        // Decoding also accepts the ambiguous references that the ledger may hold.
        if let Operation::Funding(order) = &operation {
            parse_text::<wulan_types::Reference>(order.reference.as_str())?;
        }
        self.sign_operation(operation, &[])
    }

    fn sign_recall(
        &self,
        endpoints: (String, String, u64),
        reference: &str,
        remittance: &[u8],
        is_answer: bool,
        terms: RawTerms,
    ) -> PyResult<Request> {
        let kind = if is_answer { RecallKind::Answer } else { RecallKind::Request };
        let (from, to, amount) =
            (parse_text(&endpoints.0)?, parse_text(&endpoints.1)?, endpoints.2);
        let recall =
            Operation::create_recall(kind, from, to, amount, parse_text(reference)?, remittance);
        self.sign_operation(recall.with_terms(parse_terms(terms)?), remittance)
    }

    fn answer_reservations(
        &self,
        python: Python<'_>,
        answers: Vec<((u64, u32), Option<String>)>,
    ) -> PyResult<Vec<(String, RawResult)>> {
        let answers = answers.into_iter().map(|((height, index), reason)| {
            let decline_reason = reason.as_deref().map(parse_text).transpose()?;
            Ok(ReservationAnswer { reservation: EntryPosition { height, index }, decline_reason })
        });
        let answers: Vec<_> = answers.collect::<PyResult<_>>()?;
        let receipts = self.run_read(python, self.client.answer_reservations(&answers))?;
        let convert_receipt = |receipt: wulan_types::Receipt| {
            let id = receipt.proof.entry.id.to_string();
            match receipt.get_reservation_position() {
                Some(_) => (id, ("unknown", Some(RESERVED_CODE.into()), None)),
                None => (id, convert_settlement(Settlement::Saved(receipt.into()))),
            }
        };
        Ok(receipts.into_iter().map(convert_receipt).collect())
    }

    fn read_liquidity(&self, python: Python<'_>, scope: RawScope) -> PyResult<(String, Receipt)> {
        let (report, receipt) =
            self.run_read(python, self.client.read_liquidity(scope.parse_scope()?))?;
        Ok((serde_json::to_string(&report).map_err(create_value_error)?, Receipt(receipt.into())))
    }

    fn read_agents(&self, python: Python<'_>) -> PyResult<Vec<(String, String)>> {
        let directory = self.run_read(python, self.client.read_agent_directory())?;
        Ok(directory
            .entries
            .iter()
            .map(|(agent, account)| (agent.to_string(), account.to_string()))
            .collect())
    }

    fn export_statement(
        &self,
        python: Python<'_>,
        scope: RawScope,
        period: RawPeriod,
        with_remittances: bool,
    ) -> PyResult<Statement> {
        let scope = scope.parse_scope()?;
        let period = match period {
            RawPeriod::Day(day) => Period::Day(day),
            RawPeriod::Time((from, until)) => Period::Time { from, until },
        };
        self.run_read(python, self.client.export_statement(scope, period, with_remittances))
            .map(Statement)
    }

    fn read_closed_day(&self, python: Python<'_>, day: u32) -> PyResult<ClosedDay> {
        self.run_read(python, self.client.read_closed_day(day)).map(ClosedDay)
    }

    fn list_table(&self, python: Python<'_>, name: &str) -> PyResult<Vec<RawTableRow>> {
        let table = serde_json::from_value(name.into()).map_err(create_value_error)?;
        Ok(self
            .run_read(python, self.client.list_table(table))?
            .into_iter()
            .map(convert_table_row)
            .collect())
    }

    fn submit_requests(
        &self,
        python: Python<'_>,
        requests: Vec<Py<Request>>,
    ) -> PyResult<Vec<RawResult>> {
        let pinned = requests.iter().map(|request| request.get().renew_and_pin_bytes());
        let settlements = self.runtime.run_future(python, self.client.settle_requests(pinned))?;
        for (request, settlement) in requests.iter().zip(&settlements) {
            if let Settlement::Saved(receipt) = settlement {
                request.get().record_result(receipt);
            }
        }
        Ok(settlements.into_iter().map(convert_settlement).collect())
    }

    /// Also returns the canonical text of `request_id`.
    fn look_up(&self, python: Python<'_>, request_id: &str) -> PyResult<(String, RawResult)> {
        let id = parse_text(request_id)?;
        let settlement = match self.runtime.run_future(python, self.client.look_up(id))? {
            Ok(Lookup::Executed(receipt)) => Settlement::Saved(receipt),
            Ok(Lookup::Reserved(_)) => {
                return Ok((id.to_string(), ("unknown", Some(RESERVED_CODE.into()), None)));
            }
            Ok(Lookup::NeverExecuted(_)) => Settlement::NeverExecuted,
            Ok(Lookup::Inconclusive(_)) => Settlement::Inconclusive(Rejection::Expired),
            Ok(Lookup::NoVerdict(reason)) => Settlement::Inconclusive(reason),
            Err(ClientError::Refused(reason)) => Settlement::Refused(reason),
            Err(ClientError::UnconfirmedReceipt(_)) => Settlement::Unknown,
            Err(error) if !error.is_transient() => return Err(convert_client_error(error)),
            Ok(Lookup::Undecided) | Err(_) => Settlement::Unknown,
        };
        Ok((id.to_string(), convert_settlement(settlement)))
    }

    /// Also returns the position of the verdict.
    fn look_up_reference(
        &self,
        python: Python<'_>,
        reference: &str,
    ) -> PyResult<(RawResult, Option<(u64, u32)>)> {
        let reference = Reference::parse_for_lookup(reference).map_err(create_value_error)?;
        let lookup = self.run_read(python, self.client.look_up_reference(reference))?;
        let (status, code) = match lookup.status {
            PaymentStatus::Settled(_) => ("settled", None),
            PaymentStatus::Rejected { reason, .. } => ("rejected", Some(format_code(reason))),
            PaymentStatus::Reserved(_) => ("unknown", Some(RESERVED_CODE.into())),
            PaymentStatus::Unused => ("unknown", Some("unused_reference".into())),
            _ => ("unknown", Some(format_code(Rejection::ContentNotComparable))),
        };
        let position =
            lookup.status.get_position().map(|position| (position.height, position.index));
        Ok(((status, code, lookup.receipt.map(Receipt)), position))
    }

    fn read_statement(
        &self,
        python: Python<'_>,
        account: &str,
        start: (u64, u32),
        row_limit: u32,
        contents: (bool, bool),
    ) -> PyResult<RawPage> {
        self.read_page(python, PageScope::Account(parse_text(account)?), start, row_limit, contents)
    }

    fn read_feed(
        &self,
        python: Python<'_>,
        bank: u16,
        start: (u64, u32),
        row_limit: u32,
        contents: (bool, bool),
    ) -> PyResult<RawPage> {
        self.read_page(python, PageScope::Bank(BankId(bank)), start, row_limit, contents)
    }

    fn stream_feed(
        &self,
        bank: u16,
        start: (u64, u32),
        row_limit: u32,
        contents: (bool, bool),
        is_following: bool,
        with_events: bool,
    ) -> FeedStream {
        let (start, contents) =
            (EntryPosition { height: start.0, index: start.1 }, select_contents(contents));
        let end = if is_following { FeedEnd::Never } else { FeedEnd::Latest };
        let options = FeedOptions { start, end, contents, row_limit, with_events };
        FeedStream::new(
            self.client.stream_feed_with(PageScope::Bank(BankId(bank)), options, convert_page),
            self.runtime,
            is_following,
        )
    }

    fn confirm_replacement(
        &self,
        python: Python<'_>,
        replacement_json: &str,
        timeout_s: f64,
    ) -> PyResult<()> {
        let replacement = serde_json::from_str(replacement_json).map_err(create_value_error)?;
        let timeout = Duration::try_from_secs_f64(timeout_s).map_err(create_value_error)?;
        let confirmation = self.client.confirm_replacement(&replacement);
        (self
            .runtime
            .run_future(python, async { tokio::time::timeout(timeout, confirmation).await })?)
        .map_err(|_| {
            PyTimeoutError::new_err("the replacement is not confirmed; keep the old keys in use")
        })
    }

    fn refresh_keys(&self, python: Python<'_>) -> PyResult<u32> {
        let history = self.runtime.run_future(python, self.client.refresh_key_history())?;
        Ok(history.map_err(convert_client_error)?.get_change_count())
    }

    fn read_net_positions(&self, python: Python<'_>, height: Option<u64>) -> PyResult<String> {
        let answer = self.run_read(python, self.client.read_net_positions(height))?;
        serde_json::to_string(&answer).map_err(create_value_error)
    }
}
