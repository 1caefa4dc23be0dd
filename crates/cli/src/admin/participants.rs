//! The applications of new banks and nodes: `register`, and the checks of their proposals.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use wulan_client::{Cluster, SecretKind};
use wulan_node::{NodeConfig, ReplicaSecrets, create_home_with_config_text};
use wulan_types::{
    BankId, BankRegistration, ConsortiumAction, Ed25519, NewBank, NewNode, NodeId,
    NodeRegistration, SignatureScheme,
};

use crate::HomeArguments;
use crate::admin::members::AddressArguments;
use crate::cluster::encryption::create_encryption_keys;
use crate::cluster::setup::{ADMIN_KEY_FILE, REPLICA_KEY_FILE, render_config};
use crate::cluster::token::TokenArguments;
use crate::files::{GenesisFile, read_key_file, write_json_file};
use crate::output::{Exit, Printer};
use crate::terminal::check_bank;

const BANK_FILE: &str = "bank.json";
const NODE_FILE: &str = "node.json";

#[derive(Subcommand)]
pub enum RegisterCommand {
    /// Create the keys of a bank without a replica, and bank.json for `admin propose add-bank`
    Bank(BankArguments),
    /// Create the keys and the home of an observer, and node.json for `admin propose add-node`
    Node(NodeArguments),
}

#[derive(Args)]
pub struct BankArguments {
    /// Where to write the keys and bank.json
    #[arg(long, value_name = "DIRECTORY")]
    directory: PathBuf,
    #[arg(long)]
    name: String,
    /// The bank's number, which is one more than the highest in `wulan members`
    #[arg(long, value_name = "INDEX")]
    bank: BankId,
    #[command(flatten)]
    token: TokenArguments,
    #[command(flatten)]
    genesis: GenesisFile,
}

#[derive(Args)]
pub struct NodeArguments {
    #[command(flatten)]
    home: HomeArguments,
    /// A number that no node in `wulan members` has had
    #[arg(long, value_name = "NUMBER")]
    node: NodeId,
    /// The bank that runs it. Without one it can never become a member
    #[arg(long, value_name = "INDEX")]
    bank: Option<BankId>,
    #[command(flatten)]
    addresses: AddressArguments,
    /// Where to serve metrics, health checks and the dashboard
    #[arg(long, value_name = "IP:PORT", default_value_t = NodeConfig::default().operator_listen_address)]
    operator_address: std::net::SocketAddr,
    #[command(flatten)]
    genesis: GenesisFile,
}

pub fn run_register(command: RegisterCommand, printer: Printer) -> Result<Exit> {
    match command {
        RegisterCommand::Bank(arguments) => register_bank(arguments, printer),
        RegisterCommand::Node(arguments) => register_node(arguments, printer),
    }
}

fn require_new_files(directory: &Path, names: &[&str]) -> Result<()> {
    for path in names.iter().map(|name| directory.join(name)) {
        ensure!(!path.exists(), "{} exists, and is never overwritten", path.display());
    }
    Ok(())
}

fn register_bank(arguments: BankArguments, printer: Printer) -> Result<Exit> {
    let BankArguments { directory, name, bank, token, genesis } = arguments;
    let cluster = genesis.open_cluster()?;
    let [reading_file, tag_file] =
        [SecretKind::Reading, SecretKind::Tag].map(SecretKind::get_file_name);
    require_new_files(&directory, &[ADMIN_KEY_FILE, BANK_FILE, reading_file, tag_file])?;
    NewBank::validate_name(bank, &name).map_err(anyhow::Error::msg)?;
    check_bank_is_new(&cluster, bank, &name)?;
    let admin_path = directory.join(ADMIN_KEY_FILE);
    let admin_key = token.create_key(&admin_path)?;
    let value =
        NewBank { bank, name, admin_key, encryption_keys: create_encryption_keys(&directory)? };
    let registration =
        BankRegistration::sign(value, &*read_key_file(&admin_path)?, cluster.get_id())?;
    write_json_file(&directory.join(BANK_FILE), &registration)?;
    let text = format!(
        "Created in {}:\n  {BANK_FILE}    public: send it to a member, for `wulan admin propose add-bank`\n  \
         {ADMIN_KEY_FILE}, {reading_file} and {tag_file}    secret: back them up",
        directory.display()
    );
    printer.print_result(&registration, &text);
    Ok(Exit::Success)
}

fn register_node(arguments: NodeArguments, printer: Printer) -> Result<Exit> {
    let NodeArguments { home, node, bank, addresses, operator_address, genesis } = arguments;
    let (cluster, directory) = (genesis.open_cluster()?, &home.home_directory);
    require_new_files(directory, &[REPLICA_KEY_FILE, NODE_FILE])?;
    let secrets = ReplicaSecrets { node: Some(node), ..ReplicaSecrets::generate_keys(bank) };
    let (signing_key, transport_key) = secrets.derive_public_keys();
    let value =
        NewNode { node, bank, signing_key, transport_key, addresses: addresses.into_addresses()? };
    check_new_node(&cluster, &value)?;
    let config_text = render_config(*cluster.get_id(), &value.addresses, operator_address, None)?;
    create_home_with_config_text(directory, cluster.get_genesis(), &secrets, &config_text)?;
    wulan_node::Home::get_public_change_file(directory)
        .store_history(&cluster.get_key_history())?;
    let [signing, transport] =
        [secrets.signing_seed, secrets.transport_seed].map(|seed| Ed25519.create_signer(&seed));
    let registration = NodeRegistration::sign(value, [&*signing, &*transport], cluster.get_id());
    write_json_file(&directory.join(NODE_FILE), &registration)?;
    let text = format!(
        "{0} is the home of node {node}. Send its {NODE_FILE} to a member, for `wulan admin propose add-node`.\n\
         Run: wulan start --home {0}",
        directory.display()
    );
    printer.print_result(&registration, &text);
    Ok(Exit::Success)
}

fn check_bank_is_new(cluster: &Cluster, bank: BankId, name: &str) -> Result<()> {
    let banks = &cluster.get_participants().banks;
    ensure!(
        usize::from(bank) >= banks.len(),
        "bank {bank} exists, and the lowest unused number is {}",
        banks.len()
    );
    ensure!(banks.iter().all(|other| other.name != name), "another bank has the name {name:?}");
    Ok(())
}

fn check_new_node(cluster: &Cluster, new: &NewNode) -> Result<()> {
    new.validate_fields().map_err(anyhow::Error::msg)?;
    let nodes = &cluster.get_participants().nodes;
    ensure!(
        !nodes.contains_key(&new.node),
        "node {} exists or has existed; the highest known number is {}",
        new.node,
        nodes.keys().last().unwrap_or(&0)
    );
    new.bank.map_or(Ok(()), |bank| check_bank(cluster, bank))
}

/// Names the defects that the cluster would report only as a code, after all approvals are collected.
pub fn check_action(cluster: &Cluster, action: &ConsortiumAction) -> Result<()> {
    match action {
        ConsortiumAction::AddBank { registration, reference_limits } => {
            let new = &registration.value;
            new.validate_fields()
                .and(reference_limits.validate_ranges(wulan_types::Rules::from_version(
                    wulan_types::LATEST_RULES_VERSION,
                )))
                .map_err(anyhow::Error::msg)?;
            check_bank_is_new(cluster, new.bank, &new.name)?
        }
        ConsortiumAction::AddNode(registration) => check_new_node(cluster, &registration.value)?,
        &ConsortiumAction::RemoveNode { node } => {
            let participants = cluster.get_participants();
            participants.nodes.get(&node).with_context(|| {
                format!("node {node} does not exist; `wulan members` fetches and lists the nodes")
            })?;
            ensure!(
                cluster.get_committee().find_node(node).is_none(),
                "node {node} is a member, expected an observer"
            );
        }
        _ => return Ok(()),
    }
    ensure!(
        action
            .list_proof_checks(cluster.get_id())
            .iter()
            .all(|check| Ed25519.verify_strictly(check)),
        "the registration lacks a valid proof of possession for cluster {}",
        cluster.get_id()
    );
    Ok(())
}
