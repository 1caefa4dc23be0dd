//! What a run and a dry run print.

use std::io::{self, BufWriter, Write};

use anyhow::Result;
use serde::{Serialize, Serializer};
use serde_json::json;
use wulan_payment_file::{Action, Code, Payment, Plan, Report, Row, RowCounts, RunError};
use wulan_types::{AccountId, Reference};

use crate::output::{Exit, Printer};
use crate::receipts::RequestResult;

fn get_conflict_advice(mut codes: impl Iterator<Item = Option<Code>>) -> &'static str {
    if codes.any(|code| code == Some(Code::BatchConflict)) {
        "For each batch_conflict, the same accounts, amount and remittance settled under this --batch-id, but for a different list. If the row is a new payment, pay it in a new batch.\n"
    } else {
        ""
    }
}

/// Reports a run that sent nothing. `context` starts an error's message.
pub fn print_failure(error: RunError, context: String, printer: Printer) -> Result<Exit> {
    match error {
        RunError::Query(error) => {
            let advice = "This run sent nothing. Rows of earlier runs may be paid.";
            Ok(RequestResult::from_error(None, error).print_with_advice(advice, printer))
        }
        RunError::ListChanged { list_id, .. } if printer.is_json => {
            let message = format!("{context}: {error}");
            printer.print_note(&format!("error: {message}"));
            let value =
                json!({"status": "error", "error": message, "list_id": list_id.to_string()});
            printer.print_result(&value, "");
            Ok(Exit::Error)
        }
        error => Err(anyhow::Error::new(error).context(context)),
    }
}

/// Returns the status and the exit code of the least certain row.
fn get_status(counts: &RowCounts, needs_rerun: bool) -> (&'static str, Exit) {
    if counts.refused > 0 && counts.unknown == 0 {
        ("refused", Exit::Refused)
    } else if counts.unknown + counts.not_sent > 0 || needs_rerun {
        ("unknown", Exit::Unknown)
    } else if counts.rejected > 0 {
        ("rejected", Exit::Rejected)
    } else {
        ("settled", Exit::Success)
    }
}

pub fn print_summary(report: &Report, printer: Printer) -> Exit {
    let counts = RowCounts::from_results(&report.results);
    let has_pending_rejection = report.has_pending_rejection();
    let (status, exit) =
        get_status(&counts, has_pending_rejection || report.is_recording_incomplete);
    let RowCounts { settled, settled_earlier, rejected, refused, unknown, not_sent } = counts;
    let results_path = report.results_path.display().to_string();
    let mut text = format!(
        "{} rows: {settled} settled ({settled_earlier} by an earlier run), {rejected} rejected, {refused} refused, {unknown} unknown, {not_sent} not sent\nResults: {results_path}\n",
        report.results.len()
    );
    let mut value = json!({"status": status, "rows": counts, "results_file": results_path});
    if let Some(path) = &report.status_report_path {
        text += &format!("Status report: {}\n", path.display());
        value["status_report_file"] = path.display().to_string().into();
    }
    if let Some(error) = &report.write_error {
        printer.report_write_failure(error);
        text += "The results are out of date. Run the same command again to write them.\n";
    }
    if let Some(reason) = &report.stop_reason {
        text += &format!("Stopped: {reason}.\n");
    }
    text += get_conflict_advice(report.results.iter().map(|result| result.code));
    text += match exit {
        Exit::Success => "",
        _ if has_pending_rejection => {
            "A transaction with status PDNG may be paid, even if this run rejected it, so keep its UETR or RtrId. Remove the cause, and run the same command again."
        }
        _ if report.is_recording_incomplete => {
            "The ledger may lack the record of an earlier RJCT or ACSC, so a delivery to another path may pay that transaction. Remove the cause, and run the same command again first."
        }
        Exit::Rejected if report.status_report_path.is_some() => {
            "Rejected transactions had no effect, and a rerun does not send them. To pay one, give it a new UETR or RtrId."
        }
        Exit::Rejected => {
            "Rejected rows had no effect. A rerun tries them again, except for conflicts."
        }
        _ => "A refused or unknown row may be paid. Run the same command again to continue.",
    };
    printer.print_result(&value, &text);
    exit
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
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<Code>,
}

fn list_payments(plan: &Plan) -> impl Iterator<Item = PlannedPayment<'_>> + Clone {
    plan.list_actions().map(|(row, action, code)| {
        let &Row { line, ref reference, .. } = row;
        let Payment { from, to, amount, ref remittance } = row.payment;
        PlannedPayment { line, from, to, amount, remittance, reference, action, code }
    })
}

fn serialize_payments<S: Serializer>(plan: &Plan, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(list_payments(plan))
}

/// Streams the rows, because `format_table` needs about 2 KB for each.
fn write_payments(plan: &Plan) -> io::Result<()> {
    let format_cells = |payment: PlannedPayment| {
        let PlannedPayment { line, from, to, amount, remittance, reference, action, code } =
            payment;
        let action = match code {
            Some(code) => format!("{action} {code}"),
            None => action.to_string(),
        };
        let cells: [&dyn ToString; 7] =
            [&line, &action, &from, &to, &amount, reference, &remittance.escape_debug()];
        cells.map(ToString::to_string)
    };
    let headings = ["Line", "Action", "From", "To", "Minor units", "Reference", "Remittance"];
    let rows =
        [headings.map(String::from)].into_iter().chain(list_payments(plan).map(format_cells));
    let widths = rows.clone().fold([0; 6], |widths, cells| {
        std::array::from_fn(|index| cells[index].chars().count().max(widths[index]))
    });
    let mut output = BufWriter::new(io::stdout().lock());
    for [cells @ .., remittance] in rows {
        for (cell, width) in cells.iter().zip(widths) {
            write!(output, " {cell:width$} ")?;
        }
        writeln!(output, " {remittance}")?;
    }
    output.flush()
}

#[derive(Serialize)]
struct Subtotal {
    count: usize,
    total: String,
}

#[derive(Serialize)]
struct PlanSummary<'a> {
    #[serde(serialize_with = "serialize_payments")]
    payments: &'a Plan,
    list_id: String,
    total: String,
    pay: Subtotal,
    skip: Subtotal,
    reject: Subtotal,
    /// The part of `skip` that is not known to have settled.
    unknown_count: usize,
}

/// Prints what a real run would do with each row.
pub fn print_plan(plan: &Plan, printer: Printer) -> Exit {
    let [pay, skip, reject] = [Action::Pay, Action::Skip, Action::Reject].map(|action| {
        let selected = list_payments(plan).filter(|payment| payment.action == action);
        let total: u128 = selected.clone().map(|payment| u128::from(payment.amount)).sum();
        Subtotal { count: selected.count(), total: total.to_string() }
    });
    let list = plan.get_list();
    let (list_id, total) = (list.get_id().to_string(), list.compute_total().to_string());
    let unknown_count = plan.count_unknown_rows();
    let unknown_text = match unknown_count {
        0 => String::new(),
        _ => format!(" and {unknown_count} that are unknown"),
    };
    let text = format!(
        "{} payments of {total} minor units in total. A real run would pay {} of {} if the accounts allow it, skip {} that have settled{unknown_text}, and reject {}. Nothing was sent.\n{}",
        list.get_rows().len(),
        pay.count,
        pay.total,
        skip.count - unknown_count,
        reject.count,
        get_conflict_advice(list_payments(plan).map(|payment| payment.code))
    );
    let exit = match (unknown_count, reject.count) {
        (1.., _) => Exit::Unknown,
        (_, 1..) => Exit::Rejected,
        _ => Exit::Success,
    };
    if printer.is_json || printer.check_write(write_payments(plan)) {
        printer.print_result(
            &PlanSummary { payments: plan, list_id, total, pay, skip, reject, unknown_count },
            &text,
        );
    }
    exit
}
