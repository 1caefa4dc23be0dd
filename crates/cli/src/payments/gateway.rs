//! `gateway`: the command line of [`wulan_gateway`].

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{ArgGroup, Args};
use wulan_gateway::{ListenerOptions, TerminalOptions, TlsFiles, serve_hub};
use wulan_node::{LogFormat, TrustedClients, flush_log, start_logging};
use wulan_payment_file::iso20022::AccountMap;
use wulan_types::BankId;

use crate::output::{Exit, Printer};
use crate::terminal::TerminalArguments;

#[derive(Args)]
#[command(group(ArgGroup::new("security").required(true).args(["tls_certificate", "without_tls"])))]
#[command(group(ArgGroup::new("callers").args(["client_name", "any_client_name"])))]
pub struct GatewayArguments {
    /// Where the hub connects, such as 10.0.0.5:7404
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The gateway's certificate chain, as PEM. SIGHUP reloads all three TLS files
    #[arg(long, value_name = "FILE", requires_all = ["tls_key", "client_ca", "callers"])]
    tls_certificate: Option<PathBuf>,
    /// The private key of --tls-certificate
    #[arg(long, value_name = "FILE", conflicts_with = "without_tls")]
    tls_key: Option<PathBuf>,
    /// The authorities of the hub's certificates
    #[arg(long, value_name = "FILE", conflicts_with = "without_tls")]
    client_ca: Option<PathBuf>,
    /// Admit the certificates from --client-ca that have this DNS name in their subjectAltName. Repeatable
    #[arg(long, value_name = "NAME", conflicts_with = "without_tls")]
    client_name: Vec<String>,
    /// Let every certificate from --client-ca pay. Use it only if that authority certifies nothing but the hub
    #[arg(long, conflicts_with = "without_tls")]
    any_client_name: bool,
    /// Serve plain HTTP on loopback, so that every user of this machine can pay
    #[arg(long)]
    without_tls: bool,
    /// The key's bank [default: the one under which the genesis lists the key]
    #[arg(long, value_name = "INDEX")]
    bank: Option<u16>,
    /// A CSV with the columns identifier (a BIC or an IBAN) and account, which prevails over the ledger's directory
    #[arg(long, value_name = "FILE")]
    account_map: Option<PathBuf>,
    /// Answer with status 429 while this many transactions have no result
    #[arg(long, value_name = "COUNT", default_value = "50000")]
    max_transactions: NonZeroU32,
    #[command(flatten)]
    terminal: TerminalArguments,
}

pub fn run_gateway(arguments: GatewayArguments, printer: Printer) -> Result<Exit> {
    let bank = arguments.bank.map(BankId);
    let terminal = arguments.terminal.create_terminal(bank)?;
    let listed_bank = terminal.cluster.find_bank(&terminal.public_key);
    let bank = bank
        .or(listed_bank)
        .context("the genesis does not list the key, so name its bank with --bank")?;
    ensure!(
        listed_bank.is_none_or(|listed| listed == bank),
        "--bank is {bank}, but the key belongs to another bank"
    );
    let account_map = arguments
        .account_map
        .as_deref()
        .map(AccountMap::read_file)
        .transpose()?
        .unwrap_or_default();
    let tls_files = (arguments.tls_certificate.zip(arguments.tls_key).zip(arguments.client_ca))
        .map(|((certificate_file, key_file), authority_file)| TlsFiles {
            certificate_file,
            key_file,
            clients: TrustedClients {
                authority_file,
                names: (!arguments.any_client_name).then_some(arguments.client_name),
            },
        });
    let listener = ListenerOptions {
        address: arguments.listen,
        tls_files,
        max_transactions: arguments.max_transactions.get() as usize,
    };
    let options =
        TerminalOptions { client: terminal.client, cluster: terminal.cluster, bank, account_map };
    start_logging(if printer.is_json { LogFormat::Json } else { LogFormat::Text })?;
    let result = crate::run_on(tokio::runtime::Runtime::new()?, serve_hub(options, listener));
    flush_log();
    result.map(|()| Exit::Success)
}
