//! `net-positions` and `verify-positions`.

use std::path::PathBuf;

use anyhow::{Result, bail};
use clap::Args;
use serde::Serialize;
use wulan_client::{ClientError, Cluster};
use wulan_types::{ClosedDay, Day, Height, QueryAnswer, Refusal};

use crate::confirmation::ConfirmationArguments;
use crate::files::{GenesisFile, write_json_file};
use crate::history::statement::parse_day;
use crate::output::{Exit, Printer, format_table, format_time};
use crate::receipts::{RequestResult, Status, read_proof_file};
use crate::terminal::TerminalArguments;

#[derive(Args)]
pub struct NetPositionsArguments {
    /// The block after which to read, without a proof [default: the latest]
    #[arg(long)]
    height: Option<Height>,
    /// Read the certified positions of this closed business day; it needs an admin key
    #[arg(long, value_name = "NUMBER", conflicts_with = "height", value_parser = parse_day)]
    day: Option<Day>,
    /// Write the day's positions with their proof to this new JSON file
    #[arg(long, value_name = "FILE", requires = "day", conflicts_with = "height")]
    output: Option<PathBuf>,
    #[command(flatten)]
    terminal: TerminalArguments,
}

#[derive(Args)]
pub struct VerifyPositionsArguments {
    /// A file that `net-positions --day --output` wrote
    #[arg(value_name = "POSITIONS_FILE")]
    path: PathBuf,
    #[command(flatten)]
    genesis: GenesisFile,
    #[command(flatten)]
    confirmation: ConfirmationArguments,
}

#[derive(Serialize)]
struct PositionsResult {
    #[serde(skip_serializing_if = "Option::is_none")]
    day: Option<Day>,
    /// That of `day`, if the calendar closed it.
    #[serde(skip_serializing_if = "Option::is_none")]
    date: Option<wulan_types::Date>,
    height: Height,
    positions: Vec<Option<i128>>,
}

impl PositionsResult {
    fn print_table(&self, cluster: &Cluster, title: &str, printer: Printer) -> Exit {
        let participants = cluster.get_participants();
        let rows = self.positions.iter().enumerate().map(|(bank, position)| {
            let position = position
                .map_or("needs a member's admin key".into(), |position| position.to_string());
            [
                bank.to_string(),
                participants.banks.get(bank).map(|own| own.name.clone()).unwrap_or_default(),
                position,
            ]
        });
        let table = format_table(["Bank", "Name", "Credits minus debits"], rows);
        printer.print_result(self, &format!("{title}\n{table}"));
        Exit::Success
    }
}

/// `closed` is verified.
fn print_closed_day(closed: &ClosedDay, cluster: &Cluster, printer: Printer) -> Exit {
    let (certificate, date) =
        (&closed.receipt.certificate, closed.receipt.proof.entry.get_closed_date());
    let title = format!(
        "verified: business day {}{} ended with block {} at {}; {} replicas signed its positions, which sum to zero",
        closed.day,
        date.map(|date| format!(" ({date})")).unwrap_or_default(),
        certificate.header.height,
        format_time(certificate.header.ledger_time),
        certificate.signatures.len()
    );
    let positions = closed.positions.iter().copied().map(Some).collect();
    PositionsResult { day: Some(closed.day), date, height: certificate.header.height, positions }
        .print_table(cluster, &title, printer)
}

pub async fn run_net_positions(arguments: NetPositionsArguments, printer: Printer) -> Result<Exit> {
    let NetPositionsArguments { height, day, output, terminal } = arguments;
    let terminal = terminal.create_terminal(None)?;
    let result = match day {
        Some(day) => (terminal.client.read_closed_day(day).await)
            .map(|own| QueryAnswer::ClosedDay(own.into())),
        None => terminal.client.read_net_positions(height).await,
    };
    match result {
        Ok(QueryAnswer::NetPositions { height, positions }) => {
            let title = format!("Net positions after height {height}");
            let result = PositionsResult { day: None, date: None, height, positions };
            Ok(result.print_table(&terminal.cluster, &title, printer))
        }
        Ok(QueryAnswer::ClosedDay(closed)) => {
            output.map(|path| write_json_file(&path, &closed)).transpose()?;
            Ok(print_closed_day(&closed, &terminal.cluster, printer))
        }
        Ok(_) => bail!("the replica's answer holds no net positions"),
        Err(error) => {
            let advice = match error {
                ClientError::Refused(Refusal::NotAuthorized) if day.is_some() => {
                    "--day needs an admin key. `wulan statement BANK --day` proves one bank's position."
                }
                _ => "",
            };
            Ok(RequestResult::from_error(None, error).print_with_advice(advice, printer))
        }
    }
}

pub fn run_verify_positions(arguments: VerifyPositionsArguments, printer: Printer) -> Result<Exit> {
    let cluster = arguments.genesis.open_cluster()?;
    let closed: ClosedDay = match read_proof_file(&arguments.path, "a business day's positions")? {
        Ok(closed) => closed,
        Err(result) => return Ok(result.print_with_advice("", printer)),
    };
    let message = if !cluster.verify_receipt_signatures(&closed.receipt) {
        "the receipt of the close is not valid in this cluster; `wulan members` fetches new keys"
    } else if !closed.verify_positions() {
        "the day or the positions are not those of the receipt"
    } else if let Some(result) = arguments.confirmation.find_doubt(&cluster, &closed.receipt)? {
        return Ok(result.print_with_advice("", printer));
    } else {
        return Ok(print_closed_day(&closed, &cluster, printer));
    };
    Ok(RequestResult::new(Status::Invalid, None, message).print_with_advice("", printer))
}
