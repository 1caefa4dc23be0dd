//! Writes the state after the last legacy block as a version 5 snapshot.
//!
//! The result depends only on the blocks, so f + 1 members can certify it.

use std::collections::BTreeSet;
use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_ledger::{Ledger, ReferenceItem, SnapshotItem, encode_snapshot_items};
use wulan_replica::{MemberPenalties, MigratedChain};
use wulan_storage::Store;
use wulan_types::{
    BankRecord, Chunk, Genesis, Identity, Micros, NodeRecord, Permissions, Replication,
    SnapshotManifest, UPGRADE_LANE_POSITION, encode,
};

use crate::disk::files::create_data_error;
use crate::rules::executor::Executor;
use crate::rules::get_initial_version;
use crate::rules::ledger::{Item, LedgerSnapshot, Role};

/// Converts a value whose encoding version 5 has kept.
fn transcode<T: BorshDeserialize>(value: impl BorshSerialize) -> io::Result<T> {
    borsh::from_slice(&encode(&value))
}

/// Returns `None` for the items of members, references, returns and executed ids, which are converted apart.
fn convert_item(item: Item) -> io::Result<Option<SnapshotItem>> {
    Ok(Some(match item {
        Item::Key(key, authority)
        | Item::RestrictedKey(key, authority, Permissions::UNRESTRICTED) => {
            SnapshotItem::Key(key, transcode(authority)?)
        }
        Item::RestrictedKey(key, authority, permissions) => {
            SnapshotItem::RestrictedKey(key, transcode(authority)?, permissions)
        }
        Item::OpenedAccount(account) => SnapshotItem::OpenedAccount(account),
        Item::Frozen(account, is_frozen) => SnapshotItem::Frozen(account, is_frozen),
        Item::AppliedProposal(digest) => SnapshotItem::AppliedProposal(digest),
        Item::Balances { first_index, offsets } => SnapshotItem::Balances { first_index, offsets },
        Item::ApprovedRulesVersion(version) => SnapshotItem::ApprovedRulesVersion(version),
        Item::PinnedReplication(mode) => {
            SnapshotItem::PinnedReplication(Replication::get_effective_mode(mode))
        }
        Item::ClosedDay(day, height) => SnapshotItem::ClosedDay(day, height),
        Item::EnrolmentTime(key, time) => SnapshotItem::EnrolmentTime(key, time),

        Item::SettingTime(digest, time) => SnapshotItem::SettingTime(digest, transcode(time)?),
        Item::Currency(currency) => SnapshotItem::Currency(currency),
        Item::End(totals) => SnapshotItem::End(transcode(totals)?),
        Item::Member(..)
        | Item::Execution(_)
        | Item::ExecutionWithNonce(..)
        | Item::ReferenceLimits(..)
        | Item::ReferenceShare(..)
        | Item::KeyUsage(..)
        | Item::Return(_) => return Ok(None),
    }))
}

/// Splits each member into its bank and its node.
fn convert_members(genesis: &Genesis, snapshot: &LedgerSnapshot) -> io::Result<Vec<SnapshotItem>> {
    let (mut bank_items, mut node_items) = (Vec::new(), Vec::new());
    for item in snapshot.iterate_items() {
        let Item::Member(bank, record) = item else { continue };
        let (identity, is_suspended, address_change_count): (Identity, _, _) = transcode(record)?;
        let name = genesis.members[usize::from(bank)].name.clone();
        let record = BankRecord {
            member_node: Some(bank.0),
            is_suspended,
            address_change_count,
            ..BankRecord::new(name, identity.admin_key)
        };
        bank_items.push(SnapshotItem::Bank(bank, record));
        node_items.push(SnapshotItem::Node(bank.0, NodeRecord::from_identity(bank, identity)));
    }
    Ok(bank_items.into_iter().chain(node_items).collect())
}

/// Rules version 1 recorded no time, so any of its enrolments may follow the theft of an admin key.
fn list_unrecorded_enrolments(executor: &Executor, snapshot: &LedgerSnapshot) -> Vec<SnapshotItem> {
    let mut terminals = BTreeSet::new();
    for item in snapshot.iterate_items() {
        match item {
            Item::Key(key, authority) | Item::RestrictedKey(key, authority, _)
                if authority.role == Role::Terminal =>
            {
                _ = terminals.insert(key)
            }
            Item::EnrolmentTime(key, _) => _ = terminals.remove(&key),
            _ => {}
        }
    }
    executor
        .genesis
        .members
        .iter()
        .flat_map(|member| &member.terminals)
        .for_each(|key| _ = terminals.remove(key));
    terminals.into_iter().map(|key| SnapshotItem::EnrolmentTime(key, Micros::MAX - 1)).collect()
}

/// Writes the chunks to `store`, reads them back, and returns their manifest.
pub(super) fn convert_state(
    executor: &Executor,
    store: &dyn Store,
    report_progress: &dyn Fn(&str),
) -> io::Result<SnapshotManifest> {
    let (genesis, state) = (&executor.genesis, &executor.end.state);
    let Some(header) = &executor.end.header else {
        let lane_positions = vec![UPGRADE_LANE_POSITION; genesis.members.len()];
        return Ok(SnapshotManifest {
            height: 0,
            header_digest: state.header_digest,
            next_epoch: 0,
            lane_positions,
            chunk_digests: Vec::new(),
        });
    };
    let penalties = state.members.iter().map(|member| MemberPenalties {
        closed_until: member.closed_until,
        barred_until: member.barred_until,
        violation_count: member.violation_count,
    });
    let chain = MigratedChain {
        header: header.clone(),
        identities: state.identities.clone(),
        key_change_count: state.key_change_count,
        protocol_rules: executor.ledger.get_protocol_rules().clone(),
        penalties: penalties.collect(),
    };
    let (mut manifest, chain_chunks) = chain.begin_snapshot(genesis);
    let mut write_chunk = |chunk: Chunk| {
        let index = manifest.chunk_digests.len() as u32;
        report_progress(&format!(
            "converting the state at height {}: {index} chunks are written",
            header.height
        ));
        manifest.chunk_digests.push(chunk.digest);
        store.write_chunk(header.height, index, &chunk)
    };
    let first_ledger_index = chain_chunks.len();
    chain_chunks.into_iter().try_for_each(&mut write_chunk)?;
    let snapshot = executor.ledger.create_snapshot();
    let (mut reference_items, return_items) =
        snapshot.convert_references(genesis, &executor.files, &mut write_chunk)?;
    // Version 3 brought messages, and version 4 records for all of their verdicts. No state has the
    // time of its activation.
    let versions = get_initial_version(genesis)..=state.configuration.rules_version;
    for item in &mut reference_items {
        if let ReferenceItem::Policy(_, policy) = item {
            policy.unrecorded_until = versions.contains(&3).then_some(header.ledger_time);
        }
    }
    snapshot.executions.encode_chunks().try_for_each(&mut write_chunk)?;
    let mut last_items = list_unrecorded_enrolments(executor, &snapshot);
    last_items.extend(convert_members(genesis, &snapshot)?);
    last_items.extend(reference_items.into_iter().map(SnapshotItem::Reference));
    last_items.extend(return_items.into_iter().map(SnapshotItem::Return));
    itertools::process_results(snapshot.iterate_items().map(convert_item), |items| {
        let items = items.flatten().flat_map(|item| {
            let is_end = matches!(item, SnapshotItem::End(_));
            is_end.then(|| std::mem::take(&mut last_items)).into_iter().flatten().chain([item])
        });
        encode_snapshot_items(items).try_for_each(write_chunk)
    })??;
    report_progress(&format!("verifying the converted state at height {}", header.height));
    verify_snapshot(executor, store, &manifest, first_ledger_index)?;
    Ok(manifest)
}

/// Checks that the current ledger loads the stored chunks, and finds the same money in each bank.
fn verify_snapshot(
    executor: &Executor,
    store: &dyn Store,
    manifest: &SnapshotManifest,
    first_ledger_index: usize,
) -> io::Result<()> {
    let chunks = (0..).zip(&manifest.chunk_digests).map_while(|(index, digest)| {
        store
            .read_chunk(manifest.height, index)
            .ok()
            .map(Chunk::new)
            .filter(|chunk| chunk.digest == *digest)
    });
    let ledger = Ledger::restore_stored(
        &executor.genesis,
        Default::default(),
        chunks.skip(first_ledger_index),
    )
    .map_err(|error| create_data_error(format!("the converted snapshot is invalid: {error}")))?;
    match ledger.sum_bank_balances() == executor.ledger.sum_bank_balances() {
        true => Ok(()),
        false => Err(create_data_error("the converted snapshot has other balances")),
    }
}
