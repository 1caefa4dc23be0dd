//! What a run and a dry run print.

use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};

use anyhow::Result;
use serde::{Serialize, Serializer};
use serde_json::json;
use wulan_payment_file::{
    Action, Code, OfferedRow, Payment, PaymentList, Report, RowCounts, RowResult, RowStatus,
    RunError, WrittenFiles, is_unpaid,
};
use wulan_types::{AccountId, Reference, Rejection};

use crate::output::{Exit, Printer};
use crate::receipts::RequestResult;

/// Returns a line of advice for each kind of result that needs the user.
fn format_advice(Report { list, results, unpaid_rows, .. }: &Report) -> String {
    let is_message = list.get_declaration().is_none();
    let is_withheld = |index: usize| {
        let is_listed =
            |rows: &Vec<OfferedRow>| rows.binary_search_by_key(&index, |row| row.index).is_ok();
        is_unpaid(&results[index]) && unpaid_rows.as_ref().is_ok_and(|rows| !is_listed(rows))
    };
    let get_advice = |(index, result): (usize, &RowResult)| match (result.status, result.code) {
        (RowStatus::Settled, _) => "",
        (RowStatus::Rejected, _) if result.is_conflict() && !is_message => {
            "A row with reference_conflict was not paid, because another payment has its reference. That may be an edit of the row, or come from this list id with another date. Check it with `wulan lookup --reference`.\n"
        }
        (RowStatus::Rejected, _) if is_message => {
            "Rejected transactions had no effect, and no delivery pays them. To pay one, give it a new UETR or RtrId.\n"
        }
        (RowStatus::Rejected, _) if is_withheld(index) => {
            "A rejected row is not in the file of unpaid rows if its reference was finally rejected in a payment with another date, or in one that cannot be read. That payment may have been made again under a new reference. Use its own file of unpaid rows, or check `wulan statement` before you give the row a new reference.\n"
        }
        (RowStatus::Rejected, _) => {
            "Rejected rows had no effect. Correct them in the file of unpaid rows, keep their references, and pay that file.\n"
        }
        _ if list.get_certain_reference(index).is_none() => {
            "This list has expired, and may have been paid. Its references depend on the tag key and the spelling of the id in its first run, so wulan_reference is empty. Take them from that run's results, or try each of wulan_possible_references with `wulan find-payment`. If none is found, only `wulan statement` shows that a row is unpaid.\n"
        }
        (_, Some(Code::Rejection(Rejection::PaymentExpired))) => {
            "A payment with payment_expired can no longer be paid, but may have been. Check it with `wulan find-payment` before you send it with a new date, which makes it a new payment.\n"
        }
        (_, Some(Code::Rejection(Rejection::ContentNotComparable))) => {
            "A payment with content_not_comparable may be the one that has its reference. Check it with `wulan lookup --reference` or `wulan find-payment`.\n"
        }
        _ if is_message => {
            "A transaction with status PDNG may be paid, so keep its UETR or RtrId. Remove the cause, and run the same command again.\n"
        }
        _ => {
            "A refused or unknown row may be paid. Remove the cause, and run the same command again to continue.\n"
        }
    };
    BTreeSet::from_iter(results.iter().enumerate().map(get_advice).filter(|line| !line.is_empty()))
        .into_iter()
        .collect()
}

/// Reports a run that sent no payment. `context` starts an error's message.
pub fn print_failure(error: RunError, context: String, printer: Printer) -> Result<Exit> {
    match error {
        RunError::Query(error) if !matches!(error, wulan_client::ClientError::Encryption(_)) => {
            let advice = "This run sent no payment. Rows of earlier runs may be paid.";
            Ok(RequestResult::from_error(None, error).print_with_advice(advice, printer))
        }
        error => Err(anyhow::Error::new(error).context(context)),
    }
}

/// Returns the status and the exit code of the least certain row.
fn get_status(counts: &RowCounts) -> (&'static str, Exit) {
    if counts.refused > 0 && counts.unknown == 0 {
        ("refused", Exit::Refused)
    } else if counts.unknown + counts.not_sent > 0 {
        ("unknown", Exit::Unknown)
    } else if counts.rejected > 0 {
        ("rejected", Exit::Rejected)
    } else {
        ("settled", Exit::Success)
    }
}

pub fn print_summary(report: &Report, files: &WrittenFiles, printer: Printer) -> Exit {
    let counts = RowCounts::from_results(&report.results);
    let (status, exit) = get_status(&counts);
    let RowCounts { settled, settled_earlier, rejected, refused, unknown, not_sent } = counts;
    let mut text = format!(
        "{} rows: {settled} settled ({settled_earlier} by an earlier run), {rejected} rejected, {refused} refused, {unknown} unknown, {not_sent} not sent\n",
        report.results.len()
    );
    let mut value = json!({"status": status, "rows": counts});
    for (label, key, path) in [
        ("Results", "results_file", &files.results),
        ("Unpaid rows", "unpaid_file", &files.unpaid_rows),
        ("Status report", "status_report_file", &files.status_report),
    ] {
        if let Some(path) = path {
            text += &format!("{label}: {}\n", path.display());
            value[key] = path.display().to_string().into();
        }
    }
    if let Some(error) = &files.error {
        printer.report_write_failure(error);
        text += "An output file is missing. Run the same command again to write it.\n";
    }
    if let Some(reason) = &report.stop_reason {
        text += &format!("Stopped: {reason}.\n");
    }
    printer.print_result(&value, &(text + &format_advice(report)));
    exit
}

/// A list and the results of its dry run.
type Preview<'a> = (&'a PaymentList, &'a [RowResult]);

#[derive(Serialize)]
struct PlannedPayment<'a> {
    line: u64,
    from: AccountId,
    to: AccountId,
    amount: u64,
    remittance: &'a str,
    reference: Option<&'a Reference>,
    action: Action,
    #[serde(skip_serializing_if = "Option::is_none")]
    code: Option<Code>,
}

fn list_payments((list, results): Preview<'_>) -> impl Iterator<Item = PlannedPayment<'_>> + Clone {
    list.get_rows().iter().zip(results).enumerate().map(|(index, (row, result))| {
        let (action, code) = (result.status.into(), result.code);
        let (line, reference) = (row.line, list.get_certain_reference(index));
        let Payment { from, to, amount, ref remittance } = row.payment;
        PlannedPayment { line, from, to, amount, remittance, reference, action, code }
    })
}

fn serialize_payments<S: Serializer>(plan: &Preview, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(list_payments(*plan))
}

/// Streams the rows, because `format_table` needs about 2 KB for each.
fn write_payments(plan: Preview) -> io::Result<()> {
    let format_cells = |payment: PlannedPayment| {
        let PlannedPayment { line, from, to, amount, remittance, reference, action, code } =
            payment;
        let action = match code {
            Some(code) => format!("{action} {code}"),
            None => action.to_string(),
        };
        let reference = reference.map_or("", Reference::as_str);
        let cells: [&dyn ToString; 7] =
            [&line, &action, &from, &to, &amount, &reference, &remittance.escape_debug()];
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
    payments: Preview<'a>,
    total: String,
    pay: Subtotal,
    skip: Subtotal,
    reject: Subtotal,
    /// The part of `skip` that is not known to have settled.
    unknown_count: usize,
}

/// Prints what a real run would do with each row.
pub fn print_plan(list: &PaymentList, results: &[RowResult], printer: Printer) -> Exit {
    let plan = (list, results);
    let [pay, skip, reject] = [Action::Pay, Action::Skip, Action::Reject].map(|action| {
        let selected = list_payments(plan).filter(|payment| payment.action == action);
        let total: u128 = selected.clone().map(|payment| u128::from(payment.amount)).sum();
        Subtotal { count: selected.count(), total: total.to_string() }
    });
    let total = list.compute_total().to_string();
    let unknown_count = RowCounts::from_results(results).unknown;
    let unknown_text = match unknown_count {
        0 => String::new(),
        _ => format!(" and {unknown_count} that are unknown"),
    };
    let text = format!(
        "{} payments of {total} minor units in total. A real run would pay {} of {} if the accounts allow it, skip {} that have settled{unknown_text}, and reject {}. Nothing was sent.",
        list.get_rows().len(),
        pay.count,
        pay.total,
        skip.count - unknown_count,
        reject.count,
    );
    let exit = match (unknown_count, reject.count) {
        (1.., _) => Exit::Unknown,
        (_, 1..) => Exit::Rejected,
        _ => Exit::Success,
    };
    if printer.is_json || printer.check_write(write_payments(plan)) {
        printer.print_result(
            &PlanSummary { payments: plan, total, pay, skip, reject, unknown_count },
            &text,
        );
    }
    exit
}
