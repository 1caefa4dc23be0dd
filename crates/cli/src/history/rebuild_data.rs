//! `rebuild-data`: one starting point for all members, from copies of different times.
//!
//! The newest copy proves that the others have lost votes, and more than f rejoins cannot be
//! ordered. So every member gets the same certified blocks, and no vote or pending batch. They end
//! with an epoch, since HotStuff-2 cannot continue one without its logged certificates.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde_json::json;
use wulan_node::{Home, mark_directory_as_copy};
use wulan_storage::history::{HistoryReader, HistoryStore, StoredBlock, VerificationDepth};
use wulan_storage::{HistoryDirectory, Recovery, SnapshotStore, Storage};
use wulan_types::{Chunk, Committee, Digest, Height, Record, ReplicaId, Signable};

use super::stored_history::open_data_directory;
use crate::HomeArguments;
use crate::output::{Exit, Printer};

/// The blocks that are held in memory, and written as one fragment.
const FRAGMENT_BLOCK_COUNT: usize = 64;

#[derive(Args)]
pub struct RebuildDataArguments {
    #[command(flatten)]
    home: HomeArguments,
    /// Copies of data directories: the consortium's newest one, and this member's own if it has one
    #[arg(required = true, value_name = "COPY")]
    copies: Vec<PathBuf>,
}

struct Copies<'a> {
    /// The member's own come first, since they have its shares.
    directories: Vec<HistoryDirectory>,
    committee: &'a Committee,
    member: ReplicaId,
}

impl Copies<'_> {
    fn compute_digest(&self, stored: &StoredBlock) -> Digest {
        stored.block.header.compute_digest(&self.committee.cluster_id)
    }

    /// Returns the first verified block at `height` that `is_expected`, with the member's forms of its batches.
    fn find_block(
        &self,
        height: Height,
        is_expected: impl Fn(&HistoryDirectory, &StoredBlock) -> bool,
    ) -> Option<StoredBlock> {
        let depth = VerificationDepth::Signatures(self.committee);
        let mut stored = self.directories.iter().find_map(|directory| {
            directory.read_stored_block(height).ok().filter(|own| {
                own.get_height() == height
                    && is_expected(directory, own)
                    && own.verify_contents(depth).is_ok()
            })
        })?;
        for batch in stored.batches.iter_mut().filter(|own| !own.contains_share(self.member)) {
            *batch = batch.create_compact_form().map_or_else(|| batch.clone(), Arc::new);
        }
        Some(stored)
    }

    /// Stores the ancestors of the header with `digest`, from the last of `heights` down. Returns
    /// how many no copy supplies.
    fn store_history(
        &self,
        store: &Storage,
        heights: std::ops::RangeInclusive<Height>,
        digest: Digest,
    ) -> Result<u64> {
        let (mut expected, mut blocks, mut missing_count) = (Some(digest), Vec::new(), 0);
        for height in heights.clone().rev() {
            let found = self.find_block(height, |directory, stored| match expected {
                Some(digest) => self.compute_digest(stored) == digest,
                None => {
                    directory.get_member() == self.member
                        || stored.certificate.is_unforgeable(self.committee)
                }
            });
            expected = found.as_ref().map(|own| own.block.header.parent);
            missing_count += u64::from(found.is_none());
            blocks.extend(found);
            if blocks.len() == FRAGMENT_BLOCK_COUNT || height == *heights.start() {
                ensure!(store.store_blocks(std::mem::take(&mut blocks))?, "the disk is full");
            }
        }
        Ok(missing_count)
    }

    /// Lists the descendants of the header with `height` and `digest`, up to the last end of an epoch.
    fn list_later_blocks(&self, height: Height, mut digest: Digest) -> Vec<StoredBlock> {
        let mut blocks = Vec::from_iter((height + 1..).map_while(|height| {
            let stored = self.find_block(height, |_, own| own.block.header.parent == digest)?;
            digest = self.compute_digest(&stored);
            Some(stored)
        }));
        while blocks.pop_if(|own| !own.block.header.ends_epoch).is_some() {}
        blocks
    }
}

pub fn run_rebuild_data(arguments: RebuildDataArguments, printer: Printer) -> Result<Exit> {
    let home = Home::open(&arguments.home.home_directory)?;
    let (committee, member) = (&**home.key_history.get_committee(), home.node_id);
    let open_copy = |path: &PathBuf| {
        let directory = open_data_directory(path, committee.cluster_id).map(|own| own.0);
        directory.with_context(|| format!("cannot open {}", path.display()))
    };
    let mut directories = arguments.copies.iter().map(open_copy).collect::<Result<Vec<_>>>()?;
    directories.sort_by_key(|own| own.get_member() != member);
    let copies = Copies { directories, committee, member };
    let newest = copies.directories.iter().max_by_key(|own| *own.get_heights().end());
    let newest = newest.context("no COPY is given")?;
    let snapshot = newest.list_snapshots().pop().transpose().context("cannot read the snapshot")?;
    let (snapshot_height, snapshot_digest) = (snapshot.as_ref())
        .map_or((0, committee.cluster_id), |own| (own.manifest.height, own.manifest.header_digest));
    ensure!(
        (snapshot.iter())
            .all(|own| own.verify_signatures(committee) && own.block.is_unforgeable(committee)),
        "the snapshot at height {snapshot_height} lacks a certificate of the current keys; use the genesis.changes.json from the time of the newest copy"
    );
    let later_blocks = copies.list_later_blocks(snapshot_height, snapshot_digest);
    let (height, digest) = (later_blocks.last())
        .map_or((snapshot_height, snapshot_digest), |own| {
            (own.get_height(), copies.compute_digest(own))
        });

    let path = &home.data_directory;
    ensure!(
        ["manifest", "log"].iter().all(|name| !path.join(name).exists()),
        "{} is not empty; move it away, and run `wulan init`",
        path.display()
    );
    let config = home.config.storage.clone();
    let disk = Recovery::open_directory(path, committee.cluster_id, member, config)
        .with_context(|| format!("cannot open {}", path.display()))?;
    mark_directory_as_copy(path)?;
    let (store, (sender, results)) = (disk.get_store(), mpsc::channel());
    let log = disk.start_log(Box::new(move |result| drop(sender.send(result))))?;
    ensure!(!store.awaits_space(), "the disk is full");
    if let Some(snapshot) = &snapshot {
        for (index, digest) in (0..).zip(&snapshot.manifest.chunk_digests) {
            let chunk = Chunk::new(newest.read_chunk(snapshot_height, index)?);
            ensure!(chunk.digest == *digest, "chunk {index} of the snapshot is damaged");
            store.write_chunk(snapshot_height, index, &chunk)?;
            for (id, digest) in wulan_ledger::list_stored_pages(&chunk.bytes) {
                let page = newest.read_record_page(id).context("cannot read the snapshot")?;
                ensure!(page.digest == digest, "{id:?} of the snapshot is damaged");
                wulan_types::RecordStore::write_page(&*store, id, &page)?;
            }
        }
        store.commit_snapshot(snapshot)?;
    }
    let retained_heights = *newest.get_heights().start()..=snapshot_height;
    let missing_count = copies.store_history(&store, retained_heights, snapshot_digest)?;
    for StoredBlock { block, certificate, batches, requests } in later_blocks {
        store.cache_requests(block.header.height, &requests);
        let records = [Record::Block(block), Record::Certificate(certificate)];
        log.append(batches.into_iter().map(Record::Batch).chain(records).collect());
    }
    log.shut_down();
    results.try_iter().try_for_each(|result| result.map(drop)).context("cannot write the log")?;

    let omitted_count = newest.get_heights().end().saturating_sub(height);
    let result = json!({
        "height": height,
        "header_digest": digest,
        "omitted_block_count": omitted_count,
        "missing_block_count": missing_count,
    });
    let text = format!(
        "The ledger continues after block {height}, with the digest {digest}. Every member must have this result.\nIt omits {omitted_count} later blocks of the newest copy, and no copy has {missing_count} retained ones."
    );
    printer.print_result(&result, &text);
    Ok(Exit::Success)
}
