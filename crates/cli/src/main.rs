//! The `wulan` command.

mod admin;
mod cluster;
mod confirmation;
mod descriptions;
mod files;
mod history;
mod output;
mod parsers;
mod payments;
mod receipts;
mod terminal;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser, Subcommand};
use tokio::runtime::Runtime;
use wulan_types::{FundingDirection, ReturnReason};

use crate::admin::{agents, currency, liquidity, members, participants};
use crate::cluster::{encryption, home_safety, setup, status, testnet};
use crate::history::{
    archive, audit, positions, queries, rebuild_data, reference_search, statement,
};
use crate::output::{EXIT_CODE_HELP, Exit, Printer};
use crate::payments::{gateway, recalls, reservations, returns, transfer};

/// Freed memory stays with the process. Each page that the kernel gets back would cost a page
/// fault in the next burst. See `journal/memory-reserve.md`.
const NO_PURGE: std::ffi::c_long = -1;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A Byzantine fault-tolerant settlement ledger that chooses its own consensus protocol.
#[derive(Parser)]
#[command(name = "wulan", version, after_help = EXIT_CODE_HELP)]
struct Arguments {
    /// Print the result as one line of JSON
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a cluster under load for a minute, while links change and replicas misbehave
    Demo(wulan_lab::DemoArguments),
    /// Create or reopen a local cluster with funded accounts, and run it until interrupted
    Testnet(testnet::TestnetArguments),
    /// Create a bank's keys and public member file, or one further key
    Keygen(setup::KeygenArguments),
    /// Merge member files into a genesis, and print its digest
    Genesis(setup::GenesisArguments),
    /// Create a replica's home directory; never overwrites
    Init(setup::InitArguments),
    /// Apply to join a running ledger, as a bank or as an observer
    #[command(subcommand)]
    Register(participants::RegisterCommand),
    /// Run a replica until SIGTERM or SIGINT
    Start(HomeArguments),
    /// Run a member's archive until SIGTERM or SIGINT, or create, restore or describe it
    Archive(archive::ArchiveArguments),
    /// Serve a bank's payment hub with ISO 20022 over HTTP, until SIGTERM or SIGINT
    Gateway(gateway::GatewayArguments),
    /// Move money between two accounts, or pay a CSV file, and wait for the receipts
    Transfer(transfer::TransferArguments),
    /// Send all or part of a credit back to its payer
    Return(returns::ReturnArguments),
    /// Settle a credit that is reserved for this bank
    Accept(reservations::AnswerArguments),
    /// Refuse a credit that is reserved for this bank
    Decline {
        /// An ISO 20022 reason for the payer, such as AC04 (closed account)
        #[arg(long, value_name = "CODE")]
        reason: ReturnReason,
        #[command(flatten)]
        answer: reservations::AnswerArguments,
    },
    /// Ask another bank to return a payment, or answer such a request; it moves nothing
    Recall(recalls::RecallArguments),
    /// As the settlement agent, create money in an account
    Fund(liquidity::FundingArguments),
    /// As the settlement agent, remove money from an account
    Defund(liquidity::FundingArguments),
    /// Read the balance, reservations and headroom of an account or a bank; the answer carries a proof
    Liquidity(liquidity::LiquidityArguments),
    /// List the accounts of BICs and clearing member ids
    Agents(terminal::TerminalArguments),
    /// Show the ledger's currency
    Currency(terminal::TerminalArguments),
    /// Read a balance; the answer carries a proof
    Balance(transfer::BalanceArguments),
    /// Find a request, a credit or a reference; the answer carries a proof
    Lookup(queries::LookupArguments),
    /// List an account's debits and credits, or export the certified statement of a period
    Statement(queries::StatementArguments),
    /// List all debits and credits of a bank, resumably, each with its remittance and receipt
    Feed(queries::FeedArguments),
    /// Show each bank's net position at a height, or the certified ones of a business day
    NetPositions(positions::NetPositionsArguments),
    /// Check a receipt offline, with the genesis and its key changes
    VerifyReceipt(receipts::VerifyReceiptArguments),
    /// Decrypt one receipt's remittance offline, so that anyone can verify its text
    DiscloseRemittance(encryption::DiscloseArguments),
    /// Check a statement offline, with the genesis alone or against stored blocks
    VerifyStatement(statement::VerifyArguments),
    /// Check a business day's positions offline, with the genesis alone
    VerifyPositions(positions::VerifyPositionsArguments),
    /// Fetch the certified changes of keys and addresses, store them beside the genesis, and list the banks and nodes
    Members(terminal::TerminalArguments),
    /// Show the state of a running replica and of its peers
    Status(status::StatusArguments),
    /// Show why an epoch ran its protocol
    Explain(audit::ExplainArguments),
    /// Verify a replica's history, and replay every protocol decision in it
    Audit(audit::AuditArguments),
    /// Search a replica's history and archive for the payments with a reference
    FindPayment(reference_search::FindPaymentArguments),
    /// Compute a statement offline, from a replica's history or an archive
    RebuildStatement(statement::RebuildArguments),
    /// Fill an empty data directory from copies, after the loss of more than f members' disks
    RebuildData(rebuild_data::RebuildDataArguments),
    /// Administer a bank's accounts and terminals, or the consortium
    #[command(subcommand)]
    Admin(admin::commands::AdminCommand),
    /// Run scenarios with faults, and check their histories
    #[command(subcommand)]
    Lab(wulan_lab::LabCommand),
}

#[derive(Args)]
struct HomeArguments {
    /// The replica's home directory
    #[arg(long = "home", env = "WULAN_HOME", value_name = "DIRECTORY")]
    home_directory: PathBuf,
}

fn run_on<T>(runtime: Runtime, command: impl Future<Output = T>) -> T {
    /// Lets the tasks close their token sessions.
    const SHUTDOWN_TIMEOUT: std::time::Duration = std::time::Duration::from_millis(500);
    let result = runtime.block_on(command);
    // Dropping the runtime would wait for each name lookup, also that of a replica that was passed over.
    runtime.shutdown_timeout(SHUTDOWN_TIMEOUT);
    result
}

fn run_async<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    run_on(tokio::runtime::Builder::new_current_thread().enable_all().build()?, command)
}

/// Like [`run_async`], with threads that verify pages in parallel.
fn run_parallel(command: impl Future<Output = Result<Exit>>) -> Result<Exit> {
    const MAX_THREAD_COUNT: usize = 8;
    let thread_count = std::thread::available_parallelism()?.get().min(MAX_THREAD_COUNT);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    run_on(builder.worker_threads(thread_count).enable_all().build()?, command)
}

fn run_command(command: Command, printer: Printer) -> Result<ExitCode> {
    let exit = match command {
        Command::Demo(arguments) => return wulan_lab::run_demo(arguments),
        Command::Lab(command) => return wulan_lab::run_lab_command(command),
        Command::Testnet(arguments) => run_async(testnet::run_testnet(arguments, printer)),
        Command::Keygen(arguments) => setup::run_keygen(arguments, printer),
        Command::Genesis(arguments) => setup::run_genesis(arguments, printer),
        Command::Init(arguments) => setup::run_init(arguments, printer),
        Command::Register(command) => participants::run_register(command, printer),
        Command::Start(arguments) => {
            home_safety::check_reachable_home(&arguments.home_directory, printer)?;
            wulan_node::run_node(&arguments.home_directory, Into::into).map(|()| Exit::Success)
        }
        Command::Archive(arguments) => archive::run_archive(arguments, printer),
        Command::Gateway(arguments) => gateway::run_gateway(arguments, printer),
        Command::Transfer(arguments) => transfer::run_transfer(arguments, printer),
        Command::Return(arguments) => run_async(returns::run_return(arguments, printer)),
        Command::Accept(answer) => run_async(reservations::run_answer(answer, None, printer)),
        Command::Decline { reason, answer } => {
            run_async(reservations::run_answer(answer, Some(reason), printer))
        }
        Command::Recall(arguments) => run_async(recalls::run_recall(arguments, printer)),
        Command::Fund(arguments) => {
            run_async(liquidity::run_funding(arguments, FundingDirection::Fund, printer))
        }
        Command::Defund(arguments) => {
            run_async(liquidity::run_funding(arguments, FundingDirection::Defund, printer))
        }
        Command::Liquidity(arguments) => run_async(liquidity::run_liquidity(arguments, printer)),
        Command::Agents(arguments) => run_async(agents::run_agents(arguments, printer)),
        Command::Currency(arguments) => run_async(currency::run_currency(arguments, printer)),
        Command::Balance(arguments) => run_async(transfer::run_balance(arguments, printer)),
        Command::Lookup(arguments) => run_async(queries::run_lookup(arguments, printer)),
        Command::Statement(arguments) => run_parallel(queries::run_statement(arguments, printer)),
        Command::Feed(arguments) => run_parallel(queries::run_feed(arguments, printer)),
        Command::NetPositions(arguments) => {
            run_async(positions::run_net_positions(arguments, printer))
        }
        Command::VerifyReceipt(arguments) => receipts::run_verify_receipt(arguments, printer),
        Command::DiscloseRemittance(arguments) => encryption::run_disclose(arguments, printer),
        Command::VerifyStatement(arguments) => statement::run_verify(arguments, printer),
        Command::VerifyPositions(arguments) => positions::run_verify_positions(arguments, printer),
        Command::RebuildStatement(arguments) => statement::run_rebuild(arguments, printer),
        Command::RebuildData(arguments) => rebuild_data::run_rebuild_data(arguments, printer),
        Command::Members(arguments) => run_async(members::run_members(arguments, printer)),
        Command::Status(arguments) => run_async(status::run_status(arguments, printer)),
        Command::Explain(arguments) => audit::run_explain(arguments, printer),
        Command::Audit(arguments) => audit::run_audit(arguments, printer),
        Command::FindPayment(arguments) => reference_search::run_find_payment(arguments, printer),
        Command::Admin(command) => run_async(admin::commands::run_admin(command, printer)),
    };
    exit.map(ExitCode::from)
}

fn main() -> ExitCode {
    wulan_node::exit_on_signals().expect("SIGTERM and SIGINT can have handlers");
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, NO_PURGE);
    let arguments = match Arguments::try_parse() {
        Ok(arguments) => arguments,
        Err(error) if error.use_stderr() => error.exit(),
        Err(help) => {
            Printer { is_json: false }.check_write(help.print());
            return Exit::Success.into();
        }
    };
    let printer = Printer { is_json: arguments.json };
    run_command(arguments.command, printer).unwrap_or_else(|error| {
        printer.print_error(&error);
        Exit::Error.into()
    })
}

#[test]
fn a_finished_command_does_not_wait_for_a_name_lookup() {
    let (release, released) = std::sync::mpsc::channel();
    let (report, reported) = std::sync::mpsc::channel();
    let (start, started) = tokio::sync::oneshot::channel();
    let look_up_name = move || {
        _ = start.send(());
        report.send(released.recv_timeout(std::time::Duration::from_secs(60)))
    };
    let command = async {
        tokio::task::spawn_blocking(look_up_name);
        Ok(started.await?)
    };
    assert!(run_async(command).is_ok() && release.send(()).is_ok());
    assert_eq!(reported.recv(), Ok(Ok(())));
}

#[test]
fn the_argument_definitions_are_consistent() {
    <Arguments as clap::CommandFactory>::command().debug_assert();
}
