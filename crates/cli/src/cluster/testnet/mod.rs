//! `testnet`: a local cluster of replicas and gateways, with funded sample accounts.

mod gateways;
mod ports;
mod process;

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tokio::time::sleep;
use wulan_node::{
    ApiConfig, Home, NodeConfig, NodeStatus, Problem, TerminationSignals, create_home, has_archive,
    read_genesis_file,
};
use wulan_types::{
    AccountRange, Currency, Genesis, MAX_REPLICAS, MIN_REPLICAS, Parameters, Policy,
};

use self::gateways::{Gateway, create_agents, start_gateways};
use self::ports::select_ports;
use self::process::{ChildProcess, stop_processes};
use crate::cluster::setup::create_member;
use crate::cluster::status::wait_for_status;
use crate::files::{create_key_file, write_json_file};
use crate::output::{Exit, Printer};

const SAMPLE_ACCOUNTS: AccountRange =
    AccountRange { first_number: 0, count: 1_000, balance: 100_000_000 };
const DEFAULT_CURRENCY: &str = "EUR:2";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const START_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Args)]
pub struct TestnetArguments {
    /// Where the cluster's keys and data are kept
    #[arg(long)]
    directory: PathBuf,
    /// The size of a new cluster [default: 4]
    #[arg(long, value_name = "COUNT")]
    replicas: Option<usize>,
    /// The policy of a new cluster: learned, model, forest, rotate or fixed:PROTOCOL[:full|:coded|:auto]
    #[arg(long)]
    policy: Option<Policy>,
    /// The currency of a new cluster, such as USD:2 [default: EUR:2]
    #[arg(long, value_name = "CODE:EXPONENT")]
    currency: Option<Currency>,
    /// Create a cluster without a currency, and so without ISO 20022
    #[arg(long, conflicts_with = "currency")]
    without_currency: bool,
    #[command(flatten)]
    retention: crate::admin::retention::InitialRetentionArguments,
    /// The first port of a new cluster; bank B listens on the four from PORT + 4 B: peers,
    /// terminals, dashboard and HTTP API [default: free ports]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// The `storage.reserve_bytes` of a new cluster, for a disk with little free space
    #[arg(long, value_name = "BYTES")]
    reserve_bytes: Option<u64>,
    /// Also run each bank's archive [default: if it exists, or the genesis has a retention that needs it]
    #[arg(long)]
    archives: bool,
    /// Run no gateways [default: one for each bank, if the genesis has a currency]
    #[arg(long)]
    without_gateways: bool,
}

struct ReplicaProcess {
    process: ChildProcess,
    operator_address: SocketAddr,
    api_address: Option<SocketAddr>,
}

fn get_home_directory(directory: &Path, bank: usize) -> PathBuf {
    directory.join(format!("bank-{bank}"))
}

pub async fn run_testnet(arguments: TestnetArguments, printer: Printer) -> Result<Exit> {
    let directory = std::path::absolute(&arguments.directory)?;
    let genesis = open_cluster(&directory, &arguments)?;
    let mut signals = TerminationSignals::install_handlers()?;
    let mut processes = (0..genesis.members.len())
        .map(|bank| start_replica(&get_home_directory(&directory, bank)))
        .collect::<Result<Vec<_>>>()?;
    let needs_archives = arguments.archives
        || (genesis.parameters.retention)
            .is_some_and(|policy| policy.duration_s.is_some() && !policy.waives_archives);
    let mut services = Vec::new();
    for home in (0..genesis.members.len()).map(|bank| get_home_directory(&directory, bank)) {
        if needs_archives || has_archive(&home, &Home::read_config(&home)?.archive) {
            services.push(ChildProcess::spawn_command("archive", "archive", &home)?);
        }
    }
    let has_gateways = !arguments.without_gateways && genesis.parameters.currency.is_some();
    let result = tokio::select! {
        () = signals.wait_for_signal() => Ok(()),
        result = supervise_replicas(&mut processes, &mut services, has_gateways, &directory, printer) => result,
    };
    services.extend(processes.into_iter().map(|replica| replica.process));
    stop_processes(services).await;
    result.map(|()| Exit::Success)
}

fn open_cluster(directory: &Path, arguments: &TestnetArguments) -> Result<Genesis> {
    let genesis_path = directory.join("genesis.json");
    let retention = arguments.retention.create_policy()?;
    if !genesis_path.exists() {
        let policy = arguments.policy.unwrap_or(Policy::DEFAULT);
        let genesis = create_cluster(
            directory,
            arguments.replicas.unwrap_or(MIN_REPLICAS),
            policy,
            arguments
                .currency
                .or((!arguments.without_currency).then_some(DEFAULT_CURRENCY.parse()?)),
            retention,
            arguments.base_port,
            arguments.reserve_bytes,
        )?;
        write_json_file(&genesis_path, &genesis)?;
    }
    let genesis = read_genesis_file(&genesis_path)?;
    let (replica_count, policy) = (genesis.members.len(), genesis.parameters.policy);
    ensure!(
        arguments.currency.is_none() || arguments.currency == genesis.parameters.currency,
        "the genesis in {} has another --currency, or none; choose another directory to change it",
        directory.display()
    );
    ensure!(
        retention.is_none() || retention == genesis.parameters.retention,
        "the genesis in {} has another retention; change it with `wulan admin propose retention`",
        directory.display()
    );
    let first_address = &genesis.members[0].peer_address;
    let base_port = first_address.rsplit(':').next().unwrap_or_default();
    ensure!(
        arguments.replicas.is_none_or(|expected| expected == replica_count)
            && arguments.policy.is_none_or(|expected| expected == policy)
            && arguments.base_port.is_none_or(|expected| expected.to_string() == base_port),
        "{} holds a cluster with --replicas {replica_count} and --policy {policy} at --base-port {base_port}; choose another directory to change them",
        directory.display()
    );
    Ok(genesis)
}

fn create_cluster(
    directory: &Path,
    replica_count: usize,
    policy: Policy,
    currency: Option<Currency>,
    retention: Option<wulan_types::RetentionPolicy>,
    base_port: Option<u16>,
    reserve_bytes: Option<u64>,
) -> Result<Genesis> {
    ensure!(
        (MIN_REPLICAS..=MAX_REPLICAS).contains(&replica_count),
        "--replicas is {replica_count}, expected {MIN_REPLICAS} to {MAX_REPLICAS}"
    );
    let ports = select_ports(base_port, 4 * replica_count)?.into_iter();
    let addresses: Vec<_> =
        ports.map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port))).collect();
    let (addresses, _) = addresses.as_chunks::<4>();
    let (mut members, mut homes) = (Vec::new(), Vec::new());
    for (bank, &[peer, client, operator, api]) in addresses.iter().enumerate() {
        let home_directory = get_home_directory(directory, bank);
        let name = format!("bank-{bank}");
        let (mut member, secrets) = create_member(
            [&home_directory; 2].map(PathBuf::as_path),
            name,
            peer.to_string(),
            client.to_string(),
            &Default::default(),
        )?;
        member.accounts.push(SAMPLE_ACCOUNTS);
        member.terminals.push(create_key_file(&home_directory.join("terminal.key"))?);
        members.push(member);
        let mut config = NodeConfig {
            peer_listen_address: peer,
            client_listen_address: client,
            operator_listen_address: operator,
            api: ApiConfig { listen_address: Some(api), ..ApiConfig::default() },
            thread_count: Some(NodeConfig::default().get_thread_count().div_ceil(replica_count)),
            // The replicas share a workstation, where memory matters more than a burst.
            max_reserved_memory_bytes: Some(0),
            ..NodeConfig::default()
        };
        config.storage.reserve_bytes = reserve_bytes;
        homes.push((home_directory, secrets, config));
    }
    let parameters = Parameters {
        currency,
        retention,
        agents: create_agents(replica_count)?,
        ..Parameters::create_with_latest_rules(policy)
    };
    let genesis = Genesis { name: "testnet".into(), parameters, members };
    for (home_directory, secrets, config) in &homes {
        create_home(home_directory, &genesis, secrets, config)?;
    }
    Ok(genesis)
}

fn start_replica(home_directory: &Path) -> Result<ReplicaProcess> {
    let config = Home::read_config(home_directory)?;
    Ok(ReplicaProcess {
        process: ChildProcess::spawn_command("start", "replica", home_directory)?,
        operator_address: config.operator_listen_address,
        api_address: config.api.listen_address,
    })
}

impl ReplicaProcess {
    async fn wait_for_start(&mut self) -> Result<()> {
        // A replica with a full disk still answers reads.
        let has_started = |status: &NodeStatus| {
            status.replica.is_ready || status.replica.problem == Some(Problem::DiskFull)
        };
        tokio::select! {
            result = wait_for_status(self.operator_address, START_TIMEOUT, has_started) => {
                result.map(drop).with_context(|| format!("see {}", self.process.log_path.display()))
            }
            _ = self.process.child.wait() => bail!(self.process.describe_exit().unwrap_or_default()),
        }
    }
}

/// Prints the instructions once the cluster is ready. The others keep running when one replica
/// ends, so that a user can kill it to see what happens.
async fn supervise_replicas(
    processes: &mut Vec<ReplicaProcess>,
    services: &mut Vec<ChildProcess>,
    has_gateways: bool,
    directory: &Path,
    printer: Printer,
) -> Result<()> {
    for process in processes.iter_mut() {
        process.wait_for_start().await?;
    }
    let gateways =
        start_gateways(directory, if has_gateways { processes.len() } else { 0 }, services).await?;
    print_instructions(processes, &gateways, directory, printer);
    while !processes.is_empty() {
        sleep(POLL_INTERVAL).await;
        let is_running = |process: &mut ChildProcess| {
            process.describe_exit().inspect(|description| printer.print_note(description)).is_none()
        };
        processes.retain_mut(|replica| is_running(&mut replica.process));
        services.retain_mut(is_running);
    }
    bail!("every replica has ended")
}

fn print_instructions(
    processes: &[ReplicaProcess],
    gateways: &[Gateway],
    directory: &Path,
    printer: Printer,
) {
    let program = std::env::args().next().unwrap_or_else(|| "wulan".into());
    let home_directory = get_home_directory(directory, 0);
    let (genesis_path, key_path) =
        (directory.join("genesis.json"), home_directory.join("terminal.key"));
    let addresses: Vec<_> = processes.iter().map(|process| process.operator_address).collect();
    let quote_path =
        |path: &Path| format!("'{}'", path.display().to_string().replace('\'', r"'\''"));
    let text = format!(
        "{replica_count} replicas are ready. Each bank B has accounts B-0 to B-{last_number}, which started with {balance} each.
Dashboard: http://{dashboard}/
HTTP API:  {api}
Gateway:   {gateway}

Try this in another shell:

  export WULAN_GENESIS={genesis}
  export WULAN_KEY={key}
  export WULAN_HOME={home}{gateway_variables}
  {program} transfer --from 0-1 --to 1-1 --amount 1250 --reference INV-1 --date {date} --receipt receipt.json
  {program} verify-receipt receipt.json
  {program} balance 0-1
  {program} statement 0-1
  {program} status
  {program} audit

Press Ctrl-C to stop. The same command reopens the cluster.",
        replica_count = processes.len(),
        date = jiff::Timestamp::now().strftime("%F"),
        last_number = SAMPLE_ACCOUNTS.count - 1,
        balance = SAMPLE_ACCOUNTS.balance,
        api = processes[0].api_address.map_or("off".into(), |address| format!("http://{address}/openapi.yaml")),
        gateway = gateways.first().map_or("off".into(), |own| format!("{}/openapi.yaml", own.url)),
        gateway_variables = String::from_iter((0..2).zip(gateways).map(|(bank, own)| format!("\n  export WULAN_GATEWAY_{bank}={}", own.url))),
        dashboard = addresses[0],
        genesis = quote_path(&genesis_path),
        key = quote_path(&key_path),
        home = quote_path(&home_directory),
    );
    let value = serde_json::json!({
        "genesis": genesis_path.to_string_lossy(),
        "key": key_path.to_string_lossy(),
        "operator_addresses": addresses,
        "api_addresses": processes.iter().map(|process| process.api_address).collect::<Vec<_>>(),
        "gateways": Vec::from_iter(gateways.iter().map(|own| &own.url)),
        "gateway_process_ids": Vec::from_iter(gateways.iter().map(|own| own.process_id)),
        "process_ids": processes.iter().map(|replica| replica.process.child.id()).collect::<Vec<_>>(),
    });
    printer.print_result(&value, &text);
}
