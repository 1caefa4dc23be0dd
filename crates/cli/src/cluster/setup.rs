//! Joining a cluster: `keygen`, `genesis` and `init`.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args};
use serde_json::json;
use wulan_client::SecretKind;
use wulan_node::{Home, NodeConfig, ReplicaSecrets, create_home_with_config_text};
use wulan_types::{
    Addresses, Digest, Genesis, Member, Parameters, Policy, get_fault_bound, get_quorum,
    parse_address,
};

use crate::HomeArguments;
use crate::cluster::encryption::{create_encryption_keys, run_key_addition};
use crate::cluster::home_safety::check_home_keys;
use crate::cluster::token::TokenArguments;
use crate::files::{GenesisFile, read_json_file, write_json_file};
use crate::output::{Exit, Printer, format_table};
use crate::payments::references::{RateArguments, describe_initial_rates, parse_time_zone};

const CONFIG_TEMPLATE: &str = include_str!("../../../../deploy/config.toml");
pub const REPLICA_KEY_FILE: &str = "replica.key";
pub const ADMIN_KEY_FILE: &str = "admin.key";
const CONFIG_FILE: &str = "config.toml";
const MEMBER_FILE: &str = "member.json";

#[derive(Args)]
#[command(group(ArgGroup::new("kind").required(true).args(["home", "terminal", "reading_key", "tag_key"])))]
pub struct KeygenArguments {
    /// Create replica.key and the public member.json in this directory
    #[arg(long, value_name = "DIRECTORY", requires_all = ["name", "peer_address", "client_address"])]
    home: Option<PathBuf>,
    /// Create admin.key, reading.key and tag.key in this directory, which must stay off the replica's
    /// machine [default: --home, if both addresses are on loopback]
    #[arg(long, value_name = "DIRECTORY", requires = "home")]
    bank_keys: Option<PathBuf>,
    /// The bank's name
    #[arg(long, conflicts_with = "terminal")]
    name: Option<String>,
    /// Where other replicas reach this one (UDP)
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "terminal")]
    peer_address: Option<String>,
    /// Where terminals reach this replica (TCP)
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "terminal")]
    client_address: Option<String>,
    /// Create one terminal key in this file, and print its public key
    #[arg(long, value_name = "FILE")]
    terminal: Option<PathBuf>,
    /// Add a bank's or a regulator's new reading key to this file, and print its public key
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "peer_address", "client_address", "pkcs11_module"])]
    reading_key: Option<PathBuf>,
    /// Add a new tag key to this file, and print its digest
    #[arg(long, value_name = "FILE", conflicts_with_all = ["name", "peer_address", "client_address", "pkcs11_module"])]
    tag_key: Option<PathBuf>,
    #[command(flatten)]
    token: TokenArguments,
}

#[derive(Args)]
pub struct GenesisArguments {
    /// The cluster's name
    #[arg(long)]
    name: String,
    /// How protocols are chosen: learned, model, forest, rotate or fixed:PROTOCOL[:full|:coded|:auto]
    #[arg(long, default_value_t = Policy::DEFAULT)]
    policy: Policy,
    /// The ISO 4217 code and the decimal places of a minor unit, such as EUR:2 [default: a quorum sets it later]
    #[arg(long, value_name = "CODE:EXPONENT")]
    currency: Option<wulan_types::Currency>,
    /// The time zone of payments' dates, such as Europe/Berlin [default: UTC]
    #[arg(long, value_name = "ZONE", value_parser = parse_time_zone)]
    time_zone: Option<wulan_types::TimeZone>,
    /// Let the holder of this public reading key read every remittance [default: nobody]
    #[arg(long, value_name = "KEY")]
    regulator_key: Option<wulan_types::ReadingKey>,
    /// Map a BIC or a SYSTEM:MEMBER id to an account, such as AAAADEFFXXX=0-5. Banks are numbered by name
    #[arg(long, value_name = "AGENT=ACCOUNT", value_parser = crate::admin::agents::parse_agent_entry)]
    agent: Vec<(wulan_types::AgentId, wulan_types::AccountId)>,
    #[command(flatten)]
    rates: RateArguments,
    #[command(flatten)]
    retention: crate::admin::retention::InitialRetentionArguments,
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
    /// Every bank's member.json, in any order
    #[arg(required = true, value_name = "MEMBER_FILE")]
    member_files: Vec<PathBuf>,
}

#[derive(Args)]
pub struct InitArguments {
    #[command(flatten)]
    home: HomeArguments,
    #[command(flatten)]
    genesis: GenesisFile,
    /// Fail unless the genesis has this digest
    #[arg(long, value_name = "DIGEST")]
    cluster_id: Option<Digest>,
    /// The replica's key [default: replica.key in the home directory]
    #[arg(long, value_name = "FILE")]
    replica_key: Option<PathBuf>,
    /// Where to serve metrics, health checks and the dashboard
    #[arg(long, value_name = "IP:PORT", default_value_t = NodeConfig::default().operator_listen_address)]
    operator_address: SocketAddr,
    /// A file on a volume that no backup or snapshot restores, by which the replica detects an old copy
    /// of its data. Beyond loopback, a new config.toml needs this or --without-marker
    #[arg(long, value_name = "FILE")]
    marker_file: Option<PathBuf>,
    /// Have no marker. A replica whose volume is then restored can contradict its own votes
    #[arg(long, conflicts_with = "marker_file")]
    without_marker: bool,
}

pub fn run_keygen(arguments: KeygenArguments, printer: Printer) -> Result<Exit> {
    match arguments {
        KeygenArguments { terminal: Some(path), token, .. } => {
            let public_key = token.create_key(&path)?;
            printer.print_result(&json!({"public_key": public_key}), &public_key.to_string());
        }
        KeygenArguments { reading_key: Some(path), .. } => {
            run_key_addition(SecretKind::Reading, &path, printer)?
        }
        KeygenArguments { tag_key: Some(path), .. } => {
            run_key_addition(SecretKind::Tag, &path, printer)?
        }
        KeygenArguments {
            home: Some(directory),
            name: Some(name),
            peer_address: Some(peer_address),
            client_address: Some(client_address),
            bank_keys,
            token,
            ..
        } => {
            let is_local = are_on_loopback([&peer_address, &client_address])?;
            let key_directory = bank_keys.unwrap_or_else(|| directory.clone());
            ensure!(
                is_local || !absolute(&key_directory)?.starts_with(absolute(&directory)?),
                "--bank-keys must name a directory outside --home, since whoever breaks into the replica could pay with the bank's keys"
            );
            let directories = [directory.as_path(), &key_directory];
            let (member, _) =
                create_member(directories, name, peer_address, client_address, &token)?;
            write_json_file(&directory.join(MEMBER_FILE), &member)?;
            let text = format!(
                "Created in {}:\n  \
                 {MEMBER_FILE}  public: send it to the other banks\n  \
                 {REPLICA_KEY_FILE}  secret: stays on the replica's machine; back it up\n\
                 Created in {}, to be kept off the replica's machine and backed up:\n  \
                 {ADMIN_KEY_FILE}    secret: manages accounts and terminals, and can pay\n  \
                 reading.key  secret: for the terminals that read remittances\n  \
                 tag.key      secret: for the terminals that pay",
                directory.display(),
                key_directory.display()
            );
            printer.print_result(&member, &text);
        }
        _ => {
            bail!("expected --terminal, or --home with --name, --peer-address and --client-address")
        }
    }
    Ok(Exit::Success)
}

/// Writes a new replica key and the bank's keys, and returns the member that they define.
pub fn create_member(
    [home_directory, key_directory]: [&Path; 2],
    name: String,
    peer_address: String,
    client_address: String,
    token: &TokenArguments,
) -> Result<(Member, ReplicaSecrets)> {
    check_member_fields(&name, [&peer_address, &client_address])?;
    let [reading_file, tag_file] =
        [SecretKind::Reading, SecretKind::Tag].map(SecretKind::get_file_name);
    let home_paths = [REPLICA_KEY_FILE, MEMBER_FILE].map(|file| home_directory.join(file));
    let key_paths = [ADMIN_KEY_FILE, reading_file, tag_file].map(|file| key_directory.join(file));
    for path in home_paths.iter().chain(&key_paths) {
        ensure!(!path.exists(), "{} exists, and is never overwritten", path.display());
    }
    let admin_key = token.create_key(&key_directory.join(ADMIN_KEY_FILE))?;
    let secrets = ReplicaSecrets::generate_keys(None);
    secrets.write_file(&home_directory.join(REPLICA_KEY_FILE))?;
    let (signing_key, transport_key) = secrets.derive_public_keys();
    let member = Member {
        name,
        signing_key,
        transport_key,
        admin_key,
        peer_address,
        client_address,
        accounts: Vec::new(),
        terminals: Vec::new(),
        encryption_keys: Some(create_encryption_keys(key_directory)?),
    };
    Ok((member, secrets))
}

fn check_member_fields(name: &str, addresses: [&str; 2]) -> Result<()> {
    ensure!(
        !name.trim().is_empty() && !name.contains(char::is_control),
        "member name {name:?} is empty or has a control character"
    );
    addresses.into_iter().try_for_each(|address| derive_listen_address(address).map(drop))
}

/// Returns the address to bind so that `address` reaches it. A public address may belong to a
/// router, so only a loopback address is bound as it is.
pub fn derive_listen_address(address: &str) -> Result<SocketAddr> {
    let (host, port) = parse_address(address).with_context(|| {
        format!(
            "address {address:?} is not a reachable HOST:PORT, such as replica.bank.example:7400"
        )
    })?;
    let ip = match address.parse::<SocketAddr>().map(|address| address.ip()) {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv4Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(ip, port))
}

fn are_on_loopback(addresses: [&str; 2]) -> Result<bool> {
    let [peer, client] = addresses.map(derive_listen_address);
    Ok(peer?.ip().is_loopback() && client?.ip().is_loopback())
}

/// Like [`derive_listen_address`], but accepts both families for a name that has an IPv6 address.
fn resolve_listen_address(address: &str) -> Result<SocketAddr> {
    let mut listen_address = derive_listen_address(address)?;
    if listen_address.ip() == Ipv4Addr::UNSPECIFIED
        && address.to_socket_addrs().is_ok_and(|mut targets| targets.any(|target| target.is_ipv6()))
        && UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).is_ok()
    {
        listen_address.set_ip(Ipv6Addr::UNSPECIFIED.into());
    }
    Ok(listen_address)
}

pub fn run_genesis(arguments: GenesisArguments, printer: Printer) -> Result<Exit> {
    let mut members = Vec::new();
    let mut used_values = BTreeSet::new();
    for path in &arguments.member_files {
        let member: Member = read_json_file(path, "a member file")?;
        check_member_fields(&member.name, [&member.peer_address, &member.client_address])
            .with_context(|| path.display().to_string())?;
        ensure!(
            member.encryption_keys.is_some(),
            "{} lacks encryption_keys; create it with this release's `wulan keygen`",
            path.display()
        );
        for (field, value) in [
            ("name", &member.name),
            ("peer_address", &member.peer_address),
            ("client_address", &member.client_address),
        ] {
            let is_unique = used_values.insert((field, value.clone()));
            ensure!(is_unique, "{}: another member has the {field} {value:?}", path.display());
        }
        members.push(member);
    }
    // Every bank gets the same digest, whatever the order of its arguments.
    members.sort_by(|left, right| left.name.cmp(&right.name));
    let parameters = Parameters {
        currency: arguments.currency,
        time_zone: arguments.time_zone,
        regulator_key: arguments.regulator_key,
        agents: crate::admin::agents::collect_agents(arguments.agent)?,
        retention: arguments.retention.create_policy()?,
        ..Parameters::create_with_latest_rules(arguments.policy)
    };
    let mut genesis = Genesis { name: arguments.name, parameters, members };
    genesis.parameters.reference_capacities = arguments.rates.compute_capacities(&genesis)?;
    genesis.validate_contents()?;
    write_json_file(&arguments.output, &genesis)?;
    print_genesis(&genesis, &arguments.output, printer);
    Ok(Exit::Success)
}

fn print_genesis(genesis: &Genesis, path: &Path, printer: Printer) {
    let rows = genesis.members.iter().enumerate().map(|(bank, member)| {
        let funds: u64 =
            member.accounts.iter().map(|range| u64::from(range.count) * range.balance).sum();
        [bank.to_string(), member.name.clone(), member.peer_address.clone(), funds.to_string()]
    });
    let member_count = genesis.members.len();
    let (fault_bound, quorum) = (get_fault_bound(member_count), get_quorum(member_count));
    let cluster_id = genesis.compute_cluster_id();
    let (rates, rate_table) = describe_initial_rates(genesis);
    let text = format!(
        "{}\n\n{rate_table}\n\nWrote {}: {member_count} members, of which {fault_bound} may be faulty; a quorum is {quorum}.\n\
         Compare this digest with every other bank:\n{cluster_id}",
        format_table(["Bank", "Name", "Peer address", "Initial funds"], rows),
        path.display(),
    );
    let names: Vec<_> = genesis.members.iter().map(|member| &member.name).collect();
    let value = json!({"cluster_id": cluster_id, "members": names, "fault_bound": fault_bound, "quorum": quorum, "sustainable_rates": rates});
    printer.print_result(&value, &text);
}

pub fn run_init(arguments: InitArguments, printer: Printer) -> Result<Exit> {
    let home_directory = &arguments.home.home_directory;
    let cluster = arguments.genesis.open_cluster()?;
    let (genesis, history, cluster_id) =
        (cluster.get_genesis(), cluster.get_key_history(), *cluster.get_id());
    if let Some(expected) = arguments.cluster_id {
        ensure!(cluster_id == expected, "the genesis has digest {cluster_id}, expected {expected}");
    }
    let key_path = arguments.replica_key.unwrap_or_else(|| home_directory.join(REPLICA_KEY_FILE));
    let secrets = ReplicaSecrets::read_file(&key_path)?;
    let ((node, bank), participants) = (secrets.find_node(genesis)?, cluster.get_participants());
    let addresses = match history.get_committee().find_node(node) {
        Some(member) => history.get_identities()[usize::from(member)].addresses.clone(),
        None => participants
            .nodes
            .get(&node)
            .with_context(|| {
                format!("node {node} is not known; `wulan members` fetches the nodes")
            })?
            .addresses
            .clone(),
    };
    let name = bank.and_then(|bank| Some(&participants.find_bank(bank)?.name));
    let owner = bank
        .zip(name)
        .map_or(format!("node {node}"), |(bank, name)| format!("bank {bank} ({name})"));
    let has_config = home_directory.join(CONFIG_FILE).exists();
    ensure!(
        !has_config || arguments.marker_file.is_none(),
        "{CONFIG_FILE} exists, and is never overwritten; set storage.marker_file in it"
    );
    if !are_on_loopback([&addresses.peer_address, &addresses.client_address])? {
        check_home_keys(home_directory)?;
        ensure!(
            has_config || arguments.marker_file.is_some() || arguments.without_marker,
            "--marker-file is missing, so this replica could contradict its votes after a restore of its volume; name a file on another volume, or pass --without-marker"
        );
    }
    let marker_file = arguments.marker_file.map(absolute).transpose()?;
    let config_text =
        render_config(cluster_id, &addresses, arguments.operator_address, marker_file.as_deref())?;
    create_home_with_config_text(home_directory, genesis, &secrets, &config_text)?;
    Home::get_public_change_file(home_directory).store_history(&history)?;
    let text = format!(
        "{0} is the home of {owner} in cluster {cluster_id}.\nRun: wulan start --home {0}",
        home_directory.display()
    );
    printer.print_result(
        &json!({"bank": bank, "node": node, "name": name, "cluster_id": cluster_id}),
        &text,
    );
    Ok(Exit::Success)
}

/// Returns the commented config with this member's values in place of the examples.
pub fn render_config(
    cluster_id: Digest,
    addresses: &Addresses,
    operator_address: SocketAddr,
    marker_file: Option<&Path>,
) -> Result<String> {
    let mut values = vec![
        ("cluster_id", cluster_id.to_string()),
        ("peer_listen_address", resolve_listen_address(&addresses.peer_address)?.to_string()),
        ("client_listen_address", resolve_listen_address(&addresses.client_address)?.to_string()),
        ("operator_listen_address", operator_address.to_string()),
    ];
    if let Some(path) = marker_file {
        values.push(("marker_file", path.to_str().context("--marker-file is not UTF-8")?.into()));
    }
    let render_line = |line: &str| {
        let name = line.trim_start_matches("# ").split(" = ").next();
        match values.iter().find(|(key, _)| name == Some(key)) {
            // A JSON string is a TOML string.
            Some((key, value)) => format!("{key} = {}\n", json!(value)),
            None => format!("{line}\n"),
        }
    };
    Ok(CONFIG_TEMPLATE.lines().map(render_line).collect())
}
