//! What a run and a dry run print.

use std::path::Path;

use serde::Serialize;
use wulan_client::ClientError;
use wulan_types::{AccountId, Reference, ReferenceStatus, Rejection};

use super::payer::StopReason;
use super::results::{BATCH_CONFLICT, RowCounts, RowResult, RowStatus, format_code};
use super::table::Row;
use crate::output::{Exit, Printer, format_table};
use crate::receipts::RequestResult;

const BATCH_CONFLICT_ADVICE: &str = "For each batch_conflict, a row with the same accounts, amount and remittance settled under this --batch-id, but its other cells differed. If it is a new payment, pay it in a new batch.\n";

fn has_batch_conflict(results: &[RowResult]) -> bool {
    results.iter().any(|result| result.code == BATCH_CONFLICT)
}

/// Reports a run that could not find out which rows are paid.
pub fn print_query_failure(error: ClientError, printer: Printer) -> Exit {
    let advice = "This run sent nothing. Rows of earlier runs may be paid.";
    RequestResult::from_error(None, error).print_with_advice(advice, printer)
}

pub fn print_summary(
    results: &[RowResult],
    results_path: &Path,
    stop_reason: Option<StopReason>,
    printer: Printer,
) -> Exit {
    let counts = RowCounts::from_results(results);
    let (status, exit) = counts.get_status();
    let RowCounts { settled, settled_earlier, rejected, refused, unknown, not_sent } = counts;
    let results_path = results_path.display().to_string();
    let mut text = format!(
        "{} rows: {settled} settled ({settled_earlier} by an earlier run), {rejected} rejected, {refused} refused, {unknown} unknown, {not_sent} not sent\nResults: {results_path}\n",
        results.len()
    );
    text += &match stop_reason {
        Some(StopReason::Refused(reason)) => format!("Stopped: {reason}.\n"),
        Some(StopReason::Timeout) => "Stopped: no receipt arrived before the timeout.\n".into(),
        Some(StopReason::Signal) => "Stopped by a signal.\n".into(),
        None => String::new(),
    };
    if has_batch_conflict(results) {
        text += BATCH_CONFLICT_ADVICE;
    }
    text += match exit {
        Exit::Success => "",
        Exit::Rejected => "Rejected rows had no effect. A rerun tries them again.",
        _ => "A refused or unknown row may be paid. Run the same command again to continue.",
    };
    let value = serde_json::json!({"status": status, "rows": counts, "results_file": results_path});
    printer.print_result(&value, &text);
    exit
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Action {
    Pay,
    Skip,
    Reject,
}

#[derive(Serialize)]
struct PlannedPayment<'a> {
    line: u64,
    from: AccountId,
    to: AccountId,
    amount: u64,
    remittance: &'a str,
    reference: &'a Reference,
    action: Action,
    #[serde(skip_serializing_if = "String::is_empty")]
    code: String,
}

impl<'a> PlannedPayment<'a> {
    fn new(row: &'a Row, result: &RowResult, status: ReferenceStatus) -> Self {
        let (action, code) = match (result.status, status) {
            (RowStatus::Rejected, _) => (Action::Reject, result.code.clone()),
            (RowStatus::Settled, _) | (_, ReferenceStatus::Settled(_)) => {
                (Action::Skip, String::new())
            }
            (_, ReferenceStatus::Conflict(_)) => {
                (Action::Reject, format_code(Rejection::ReferenceConflict))
            }
            (_, ReferenceStatus::Unused) => (Action::Pay, String::new()),
        };
        let Row { source, payment, reference, .. } = row;
        let (from, to, amount) = (payment.from, payment.to, payment.amount);
        let remittance = &payment.remittance;
        Self { line: source.line, from, to, amount, remittance, reference, action, code }
    }

    fn format_cells(&self) -> [String; 7] {
        [
            self.line.to_string(),
            format!("{} {}", format_code(self.action), self.code),
            self.from.to_string(),
            self.to.to_string(),
            self.amount.to_string(),
            self.reference.to_string(),
            self.remittance.escape_debug().to_string(),
        ]
    }
}

#[derive(Serialize)]
struct Subtotal {
    count: usize,
    total: String,
}

#[derive(Serialize)]
struct Plan<'a> {
    payments: Vec<PlannedPayment<'a>>,
    total: String,
    pay: Subtotal,
    skip: Subtotal,
    reject: Subtotal,
}

/// Prints what a real run would do with each row. `get_status` reads the reference table.
pub fn print_plan(
    rows: &[Row],
    results: &[RowResult],
    get_status: impl Fn(&Reference) -> ReferenceStatus,
    printer: Printer,
) -> Exit {
    let payments: Vec<_> = (rows.iter().zip(results))
        .map(|(row, result)| PlannedPayment::new(row, result, get_status(&row.reference)))
        .collect();
    let sum_payments = |actions: &[Action]| {
        let selected = payments.iter().filter(|payment| actions.contains(&payment.action));
        let total: u128 = selected.clone().map(|payment| u128::from(payment.amount)).sum();
        Subtotal { count: selected.count(), total: total.to_string() }
    };
    let actions = [Action::Pay, Action::Skip, Action::Reject];
    let [pay, skip, reject] = actions.map(|action| sum_payments(&[action]));
    let plan = Plan { total: sum_payments(&actions).total, payments, pay, skip, reject };
    let mut text = String::new();
    if !printer.is_json {
        let headings = ["Line", "Action", "From", "To", "Minor units", "Reference", "Remittance"];
        text = format!(
            "{}\n{} payments of {} minor units in total. A real run would pay {} of {} if the accounts allow it, skip {} that have settled, and reject {}. Nothing was sent.\n{}",
            format_table(headings, plan.payments.iter().map(PlannedPayment::format_cells)),
            rows.len(),
            plan.total,
            plan.pay.count,
            plan.pay.total,
            plan.skip.count,
            plan.reject.count,
            if has_batch_conflict(results) { BATCH_CONFLICT_ADVICE } else { "" }
        );
    }
    printer.print_result(&plan, &text);
    if plan.reject.count > 0 { Exit::Rejected } else { Exit::Success }
}
