//! Finds the bank of an admin key, and submits that key's requests.

use anyhow::{Context, Result};
use wulan_client::Cluster;
use wulan_types::{
    BankAction, BankId, ConsortiumAction, KeyRole, MemberChange, Operation, PublicKey,
};

use crate::admin::members::{wait_for_change, warn_of_shared_addresses};
use crate::output::{Exit, Printer};
use crate::terminal::{SubmissionArguments, Terminal};

pub async fn submit_admin_operation(
    submission: &SubmissionArguments,
    terminal: &Terminal,
    operation: Operation,
    printer: Printer,
) -> Result<Exit> {
    let bank = resolve_admin_key(terminal, terminal.public_key).await?;
    if let Operation::Bank(action) = &operation
        && let BankAction::SetAddresses(addresses) = &**action
    {
        warn_of_shared_addresses(&terminal.cluster.get_key_history(), bank, addresses, printer);
    }
    // The client waits with the signed request, which a long epoch would outlast. An epoch lasts
    // up to four times its shortest duration. The submission reports any failure again.
    let parameters = &terminal.genesis.parameters;
    if let Operation::Consortium(request) = &operation
        && let ConsortiumAction::ActivateRules { .. } = request.proposal.action
        && parameters.epoch_duration_us > parameters.validity_after_us / 8
    {
        _ = terminal.client.wait_for_next_epoch().await;
    }
    let exit = submission.submit_operation(terminal, operation.clone(), &[], printer).await?;
    if exit == Exit::Success {
        return Ok(wait_for_change(terminal, &submission.terminal, bank, &operation, printer).await);
    }
    Ok(exit)
}

/// Like [`find_admin_bank`], but first asks the cluster about a key that is not known.
pub async fn resolve_admin_key(terminal: &Terminal, key: PublicKey) -> Result<BankId> {
    if terminal.cluster.find_bank(&key).is_none() {
        _ = tokio::join!(
            terminal.client.refresh_key_history(),
            terminal.client.read_participants()
        );
    }
    find_admin_bank(&terminal.cluster, key)
}

pub fn find_admin_bank(cluster: &Cluster, key: PublicKey) -> Result<BankId> {
    let member = cluster.get_key_history().find_member(KeyRole::Admin, &key);
    let committee = cluster.get_committee();
    let other_bank = cluster
        .get_participants()
        .find_admin(&key)
        .filter(|&bank| committee.find_replica(bank).is_none());
    member.map(|id| committee.get_bank(id)).or(other_bank).with_context(|| {
        format!(
            "key {key} is not the admin key of any bank in cluster {:?}; `wulan members` fetches and lists the current keys",
            cluster.get_genesis().name
        )
    })
}

/// Returns the bank whose admin key `key` has been at any time.
pub fn find_former_admin_bank(cluster: &Cluster, key: PublicKey) -> Option<BankId> {
    let history = cluster.get_key_history();
    let first_keys =
        BankId::enumerate_rows(cluster.get_genesis().members.iter().map(|member| member.admin_key));
    let later_keys = (history.get_changes().iter().flat_map(|certified| &certified.change.members))
        .map(|MemberChange::Update { bank, identity, .. }| (*bank, identity.admin_key));
    first_keys.chain(later_keys).find_map(|(bank, admin_key)| (admin_key == key).then_some(bank))
}
