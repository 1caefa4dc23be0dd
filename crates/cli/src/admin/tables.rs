//! `admin list`.

use anyhow::Result;
use clap::{Args, ValueEnum};
use serde::Serialize;
use wulan_types::{LedgerTable, TableRow};

use crate::descriptions::describe_permissions;
use crate::output::{Exit, Printer, format_table};
use crate::receipts::RequestResult;
use crate::terminal::TerminalArguments;

#[derive(Clone, Copy, ValueEnum)]
enum TableName {
    /// The bank's terminal keys and their permissions
    Terminals,
    /// The bank's accounts and their balances
    Accounts,
    /// Every bank's debit cap, and its net position in the open business day
    Caps,
}

#[derive(Args)]
pub struct ListArguments {
    table: TableName,
    #[command(flatten)]
    terminal: TerminalArguments,
}

fn format_cells(row: &TableRow) -> [String; 3] {
    match *row {
        TableRow::Terminal { key, is_revoked, permissions } => {
            let state = if is_revoked { "revoked" } else { "enrolled" };
            [key.to_string(), state.into(), describe_permissions(permissions)]
        }
        TableRow::Account { account, balance, is_frozen } => {
            let state = if is_frozen { "frozen" } else { "open" };
            [account.to_string(), state.into(), balance.to_string()]
        }
        TableRow::Cap { bank, debit_cap, day, net_position } => {
            let cap = debit_cap.map_or("none".into(), |cap| cap.to_string());
            [bank.to_string(), cap, format!("{net_position} on day {day}")]
        }
    }
}

pub async fn run_list(arguments: ListArguments, printer: Printer) -> Result<Exit> {
    #[derive(Serialize)]
    struct ListResult {
        rows: Vec<TableRow>,
    }
    let (table, headings) = match arguments.table {
        TableName::Terminals => (LedgerTable::Terminals, ["Key", "State", "Permissions"]),
        TableName::Accounts => (LedgerTable::Accounts, ["Account", "State", "Balance"]),
        TableName::Caps => (LedgerTable::Caps, ["Bank", "Debit cap", "Net position"]),
    };
    let rows = match arguments.terminal.create_terminal(None)?.client.list_table(table).await {
        Ok(rows) => rows,
        Err(error) => {
            return Ok(RequestResult::from_error(None, error).print_with_advice("", printer));
        }
    };
    let text = (!printer.is_json).then(|| format_table(headings, rows.iter().map(format_cells)));
    printer.print_result(&ListResult { rows }, &text.unwrap_or_default());
    Ok(Exit::Success)
}
