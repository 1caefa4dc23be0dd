//! `members`, and the parts of `admin` that change a member's keys and addresses.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::{ArgGroup, Args};
use serde_json::json;
use wulan_client::Cluster;
use wulan_node::ReplicaSecrets;
use wulan_types::{
    Addresses, BankAction, BankId, ClientSigner, ConsortiumAction, Ed25519, Identity, KeyHistory,
    KeyReplacement, KeyRole, Micros, NewAdminKey, NewKey, NewReplicaKeys, NodeRecord, Operation,
    PublicKey, SignatureScheme,
};

use crate::cluster::setup::derive_listen_address;
use crate::files::{create_key_file, read_key_file};
use crate::output::{Exit, Printer, format_time, parse_time};
use crate::terminal::{Terminal, TerminalArguments};

/// How long a command waits for its change without --timeout, and how often it asks.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(30);
pub const PARTICIPANTS_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const CURRENT_KEY_ADVICE: &str = "repeat this with the new key or that of another bank";
const FETCH_ADVICE: &str = "`wulan members` fetches the proof of the change";
const CONFIRMATION_ADVICE: &str =
    "keep the old replica.key in use until `wulan admin confirm` succeeds for this proposal";

#[derive(Args)]
#[command(group(ArgGroup::new("keys").required(true).multiple(true)))]
#[command(group(ArgGroup::new("terminals").requires("new_admin_key")))]
pub struct ReplacementArguments {
    #[arg(long, value_name = "INDEX")]
    pub bank: BankId,
    /// The new admin key; created if the file does not exist. It needs one of the options on terminals
    #[arg(long, value_name = "FILE", group = "keys", requires = "terminals")]
    new_admin_key: Option<PathBuf>,
    /// The replica's new signing and transport keys; created if the file does not exist
    #[arg(long, value_name = "FILE", group = "keys")]
    new_replica_key: Option<PathBuf>,
    /// Keep every terminal of the bank; only if nobody else can have the old admin key
    #[arg(long, group = "terminals")]
    keep_all_terminals: bool,
    /// Keep the terminals enrolled before this time, which must precede any theft. Those enrolled
    /// under release 0.1.0 have no recorded time, and are revoked
    #[arg(long, value_name = "TIME", value_parser = parse_time, group = "terminals")]
    keep_terminals_before: Option<Micros>,
    /// Keep only the terminals that the genesis lists
    #[arg(long, group = "terminals")]
    keep_genesis_terminals: bool,
    /// Revoke every terminal of the bank
    #[arg(long, group = "terminals")]
    revoke_all_terminals: bool,
}

impl ReplacementArguments {
    /// Returns the earliest enrolment time of a terminal that is revoked.
    fn get_revocation_start(&self) -> Micros {
        match self.keep_terminals_before {
            Some(time) => time,
            None if self.keep_all_terminals => Micros::MAX,
            None => self.keep_genesis_terminals.into(),
        }
    }

    /// Creates the missing key files, and signs the proofs of possession. `bank` must exist.
    pub fn create_replacement(&self, cluster: &Cluster) -> Result<KeyReplacement> {
        ensure!(
            self.new_admin_key != self.new_replica_key,
            "--new-admin-key and --new-replica-key name the same file"
        );
        ensure!(
            self.keep_terminals_before.is_none_or(|time| time <= wulan_node::get_unix_time()),
            "--keep-terminals-before is in the future, so it would keep terminals that the old key has yet to enrol"
        );
        let (bank, cluster_id) = (self.bank, cluster.get_id());
        let create_key = |role, signer: &dyn ClientSigner| {
            anyhow::Ok(NewKey::sign(
                signer,
                cluster_id,
                bank,
                role,
                find_current_key(cluster, bank, role)?,
            )?)
        };
        let mut replacement = KeyReplacement { bank, admin: None, replica: None };
        if let Some(path) = &self.new_admin_key {
            if !path.exists() {
                create_key_file(path)?;
            }
            replacement.admin = Some(NewAdminKey {
                admin_key: create_key(KeyRole::Admin, &*read_key_file(path)?)?,
                revoke_terminals_from: self.get_revocation_start(),
            });
        }
        if let Some(path) = &self.new_replica_key {
            if !path.exists() {
                ReplicaSecrets::generate_keys(Some(bank)).write_file(path)?;
            }
            let secrets = ReplicaSecrets::read_file(path)?;
            ensure!(
                secrets.bank == Some(bank),
                "{} exists, and was not created as a new key of bank {bank}; name a new file",
                path.display()
            );
            let [signing, transport] = [secrets.signing_seed, secrets.transport_seed]
                .map(|seed| Ed25519.create_signer(&seed));
            replacement.replica = Some(NewReplicaKeys {
                signing_key: create_key(KeyRole::Signing, &*signing)?,
                transport_key: create_key(KeyRole::Transport, &*transport)?,
            });
        }
        check_replacement(&replacement, cluster)?;
        Ok(replacement)
    }
}

fn find_current_key(cluster: &Cluster, bank: BankId, role: KeyRole) -> Result<PublicKey> {
    let (history, participants) = (cluster.get_key_history(), cluster.get_participants());
    let record =
        participants.find_bank(bank).with_context(|| format!("bank {bank} does not exist"))?;
    match history.get_committee().find_replica(bank) {
        Some(member) => Ok(history.get_identities()[usize::from(member)].get_key(role)),
        None if role == KeyRole::Admin => Ok(record.admin_key),
        None => bail!("bank {bank} has no replica"),
    }
}

/// Names the defects that the cluster would report only as a code, after all approvals are collected.
pub fn check_replacement(replacement: &KeyReplacement, cluster: &Cluster) -> Result<()> {
    let (bank, history) = (replacement.bank, cluster.get_key_history());
    let checks = replacement.list_checks(&history.get_committee().cluster_id);
    for ((role, NewKey { old_key, key, .. }), check) in replacement.list_keys().zip(checks) {
        ensure!(
            Ed25519.verify_all(&[check]),
            "the new {role} key {key} lacks a valid proof of possession"
        );
        ensure!(
            !history.get_identities().iter().any(|identity| identity.has_key(&key)),
            "the new {role} key {key} is already in use"
        );
        let known_key = find_current_key(cluster, bank, role)?;
        ensure!(
            old_key == known_key,
            "the proposal replaces {role} key {old_key}, but bank {bank} is known to have {known_key}; run `wulan members`, here and where the proposal was written"
        );
    }
    Ok(())
}

#[derive(Args)]
pub struct AddressArguments {
    /// Where other replicas reach the bank's replica
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: String,
    /// Where terminals reach it
    #[arg(long, value_name = "HOST:PORT")]
    client_address: String,
}

impl AddressArguments {
    pub fn into_addresses(self) -> Result<Addresses> {
        let Self { peer_address, client_address } = self;
        derive_listen_address(&peer_address)?;
        derive_listen_address(&client_address)?;
        Ok(Addresses { peer_address, client_address })
    }
}

/// Only warns, because a refusal would let a faulty bank reserve another bank's next address.
pub fn warn_of_shared_addresses(
    history: &KeyHistory,
    bank: BankId,
    new: &Addresses,
    printer: Printer,
) {
    for (other_bank, Identity { addresses, .. }) in BankId::enumerate_rows(history.get_identities())
    {
        for address in [&addresses.peer_address, &addresses.client_address] {
            if other_bank != bank && [&new.peer_address, &new.client_address].contains(&address) {
                printer.print_note(&format!("warning: bank {other_bank} also has {address:?}"));
            }
        }
    }
}

/// Waits for the certified change of an applied `operation`, if it has one. The admin key of `bank`
/// has signed it.
pub async fn wait_for_change(
    terminal: &Terminal,
    arguments: &TerminalArguments,
    bank: BankId,
    operation: &Operation,
    printer: Printer,
) -> Exit {
    match operation {
        Operation::Bank(action) if let BankAction::SetAddresses(addresses) = &**action => {
            let has_addresses = |history: Arc<KeyHistory>| {
                history.get_identities()[usize::from(bank)].addresses == *addresses
            };
            let change = async {
                while !terminal.client.refresh_key_history().await.is_ok_and(has_addresses) {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            };
            store_change(terminal, arguments, change, FETCH_ADVICE, printer).await;
        }
        Operation::Consortium(request)
            if concerns_participants(&request.proposal.action, terminal) =>
        {
            // Later commands check their arguments against the stored list.
            let previous = terminal.cluster.get_participants();
            let change = async {
                while terminal.client.read_participants().await.is_ok_and(|own| own == previous) {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
            };
            _ = tokio::time::timeout(PARTICIPANTS_TIMEOUT, change).await;
        }
        Operation::Consortium(request)
            if matches!(request.proposal.action, ConsortiumAction::RequireEncryption) =>
        {
            printer.print_note("waiting until every replica refuses plaintext");
            terminal.client.wait_for_required_encryption().await;
        }
        Operation::Consortium(request) if let Some(replacement) = request.get_key_replacement() => {
            let is_confirmed = confirm_replacement(terminal, arguments, replacement, printer).await;
            // The operation is final, but a script must not install a replica's keys yet.
            if !is_confirmed && replacement.replica.is_some() {
                return Exit::Unknown;
            }
        }
        _ => {}
    }
    Exit::Success
}

/// Returns whether `action` changes a bank or a node without a change of the committee.
fn concerns_participants(action: &ConsortiumAction, terminal: &Terminal) -> bool {
    match action {
        ConsortiumAction::ReplaceKeys(replacement) => {
            terminal.cluster.get_committee().find_replica(replacement.bank).is_none()
        }
        action => matches!(
            action,
            ConsortiumAction::AddBank { .. }
                | ConsortiumAction::AddNode(_)
                | ConsortiumAction::RemoveNode { .. }
        ),
    }
}

/// Returns whether `replacement` is confirmed within the timeout.
pub async fn confirm_replacement(
    terminal: &Terminal,
    arguments: &TerminalArguments,
    replacement: &KeyReplacement,
    printer: Printer,
) -> bool {
    let advice = if replacement.replica.is_some() { CONFIRMATION_ADVICE } else { FETCH_ADVICE };
    let change = terminal.client.confirm_replacement(replacement);
    if terminal.cluster.get_committee().find_replica(replacement.bank).is_none() {
        let is_confirmed = wait_until_timeout(arguments, change, CURRENT_KEY_ADVICE, printer).await;
        if is_confirmed {
            printer.print_note("the change is in effect");
        }
        return is_confirmed;
    }
    store_change(terminal, arguments, change, advice, printer).await
}

/// After a timeout it prints `advice` and returns false.
async fn wait_until_timeout(
    arguments: &TerminalArguments,
    change: impl Future<Output = ()>,
    advice: &str,
    printer: Printer,
) -> bool {
    let timeout = arguments.timeout.unwrap_or(CHANGE_TIMEOUT);
    if tokio::time::timeout(timeout, change).await.is_err() {
        printer.print_note(&format!(
            "warning: the change is not confirmed after {timeout:?}; {advice}"
        ));
        return false;
    }
    true
}

/// Stores the proof once `change` completes, and returns whether it did.
async fn store_change(
    terminal: &Terminal,
    arguments: &TerminalArguments,
    change: impl Future<Output = ()>,
    advice: &str,
    printer: Printer,
) -> bool {
    if !wait_until_timeout(arguments, change, advice, printer).await {
        return false;
    }
    let file = arguments.genesis.get_change_file();
    printer.print_note(&match file.store_history(&terminal.cluster.get_key_history()) {
        Ok(_) => format!("the change is in effect, and {} has its proof", file.0.display()),
        Err(error) => format!("warning: the change is in effect, but {error:#}; {FETCH_ADVICE}"),
    });
    true
}

fn describe_node(record: &NodeRecord) -> String {
    let NodeRecord {
        signing_key,
        transport_key,
        addresses: Addresses { peer_address, client_address },
        ..
    } = record;
    format!(
        "  peer address    {peer_address}\n  client address  {client_address}\n  \
         signing key     {signing_key}\n  transport key   {transport_key}\n"
    )
}

pub async fn run_members(arguments: TerminalArguments, printer: Printer) -> Result<Exit> {
    let (terminal, file) = (arguments.create_terminal(None)?, arguments.genesis.get_change_file());
    let history = terminal.client.refresh_key_history().await?;
    file.store_history(&history)?;
    let (participants, committee) =
        (terminal.client.read_participants().await?, history.get_committee());
    let (mut text, mut members) = (String::new(), Vec::new());
    for (bank, record) in BankId::enumerate_rows(&participants.banks) {
        let (name, member) = (&record.name, committee.find_replica(bank));
        let labels = [
            (member.is_none(), ", no replica"),
            (record.is_closed, ", closed"),
            (record.is_suspended, ", suspended"),
        ];
        let labels: String = labels.iter().filter(|label| label.0).map(|label| label.1).collect();
        text += &format!("bank {bank}: {name}{labels}\n  admin key       {}\n", record.admin_key);
        if let Some(member) = member {
            let (node, identity) =
                (committee.get_node(member), &history.get_identities()[usize::from(member)]);
            text += &format!(
                "  node            {node}\n{}",
                describe_node(&NodeRecord::from_identity(bank, identity.clone()))
            );
            members.push(json!({"bank": bank, "name": name, "node": node, "identity": identity}));
        }
    }
    for (node, record) in
        participants.list_nodes().filter(|&(node, _)| committee.find_node(node).is_none())
    {
        let owner = record.bank.map(|bank| format!(" of bank {bank}")).unwrap_or_default();
        text += &format!("node {node}: an observer{owner}\n{}", describe_node(record));
    }
    text += &match history.get_changes().last() {
        None => "No key or address has changed since the genesis.".into(),
        Some(latest) => format!(
            "Change {} is the latest, after block {} at {}. {} has the proofs.",
            latest.change.number,
            latest.certificate.header.height,
            format_time(latest.certificate.header.ledger_time),
            file.0.display()
        ),
    };
    printer.print_result(
        &json!({"change_count": history.get_change_count(), "members": members, "banks": participants.banks, "nodes": participants.nodes}),
        &text,
    );
    Ok(Exit::Success)
}
