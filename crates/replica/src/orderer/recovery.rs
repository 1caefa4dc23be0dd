//! Rebuilds a replica from its snapshot and its log.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_ledger::StoredReferences;
use wulan_storage::Store;
use wulan_types::{Batch, BatchId, Block, Micros, Record, SnapshotCertificate};

use crate::context::Context;
use crate::executor::{self, BlockExecutor, CommittedBlock};
use crate::snapshot_chunks::{DAMAGED_PAGE_MESSAGE, LoadError, load_snapshot};
use crate::{Executor, Orderer, Replica, Setup};

/// A replica that is replaying its log. It sends and writes nothing.
pub struct Recovery<'a> {
    store: &'a dyn Store,
    orderer: Orderer,
    executor: Executor,
    is_snapshot_damaged: bool,
    /// An observer's batches whose block has not followed yet.
    logged_batches: BTreeMap<BatchId, Arc<Batch>>,
    /// Whether a logged block cannot be executed again.
    is_damaged: bool,
}

impl<'a> Recovery<'a> {
    /// Starts from `snapshot`, or from the genesis if there is none or its chunks are damaged.
    pub fn new(setup: Setup, snapshot: Option<SnapshotCertificate>, store: &'a dyn Store) -> Self {
        let supported_version = setup.config.supported_rules_version;
        let change_count = setup.key_changes.len() as u32;
        let (loaded, error) = match (snapshot.as_ref())
            .map(|snapshot| {
                load_snapshot(
                    store,
                    &setup.genesis,
                    snapshot,
                    supported_version,
                    change_count,
                    StoredReferences::default(),
                )
            })
            .transpose()
        {
            Ok(loaded) => (loaded, None),
            Err(error) => (None, Some(error)),
        };
        let is_damaged = error.is_some();
        let blocks = loaded.unwrap_or_else(|| {
            BlockExecutor::from_genesis(&setup.genesis, setup.keyring.committee.cluster_id)
        });
        let (nonce, state) = (setup.nonce, Arc::new(blocks.state.clone()));
        let context = Context::new(setup);
        let mut executor = Executor::new(executor::Context::new(&context), blocks);
        let mut orderer = Orderer::new(context, nonce, state, executor.create_summary());
        crate::witnessed_votes::restore_votes(&mut orderer.context, &store.read_votes());
        match error {
            Some(LoadError::Unsupported(version)) => {
                _ = orderer.context.require_rules_version(version)
            }
            // The next start may read it, whereas a rejoin needs a quorum of the other members.
            Some(LoadError::Unavailable(cause)) => {
                orderer.context.stop_replica(format!("cannot read the snapshot: {cause}"))
            }
            Some(LoadError::Damaged | LoadError::MissingPages(_)) | None => {}
        }
        orderer.snapshots.committed = snapshot.filter(|_| !is_damaged).map(Arc::new);
        Self {
            store,
            orderer,
            executor,
            logged_batches: BTreeMap::new(),
            is_snapshot_damaged: is_damaged,
            is_damaged: false,
        }
    }

    /// Applies the next record of the log. Records that the state already covers are ignored.
    ///
    /// # Panics
    ///
    /// If execution yields another header than the log holds, which means that it is not deterministic.
    pub fn replay_record(&mut self, record: Record) {
        self.is_damaged |= self.is_snapshot_damaged;
        let orderer = &mut self.orderer;
        match record {
            // After a gap, the batches of all later blocks would pile up in memory.
            Record::Batch(_) if self.is_damaged => {}
            Record::Batch(batch) => {
                let state = &orderer.state;
                let member = state.members.get(usize::from(batch.id.lane));
                if member.is_some_and(|member| batch.id.position > member.executed.position) {
                    match orderer.context.is_observer() {
                        true => _ = self.logged_batches.insert(batch.id, batch),
                        false => orderer.mempool.restore_batch(batch),
                    }
                }
            }
            Record::Block(block)
                if block.header.height > orderer.state.height && !self.is_damaged =>
            {
                self.is_damaged = self.replay_block(&block).is_none();
            }
            Record::Block(_) => {}
            Record::Certificate(certificate) => {
                orderer.certifier.add_certificate(&mut orderer.context, certificate);
                orderer.certify_blocks(true);
            }
            Record::Consensus { epoch, payload } => orderer.epochs.restore_record(epoch, payload),
            Record::RejoinState { is_rejoining } => {
                // The process that found the gap has logged the blocks from there again.
                self.is_damaged &= !is_rejoining;
                orderer.membership.restore_rejoin_state(is_rejoining)
            }
        }
        self.orderer
            .context
            .executor_inputs
            .drain(..)
            .for_each(|input| self.executor.handle_input(input));
    }

    fn replay_block(&mut self, block: &Block) -> Option<()> {
        let orderer = &mut self.orderer;
        if block.header.height != orderer.state.height + 1 || orderer.context.stop_reason.is_some()
        {
            return None;
        }
        let (slot, cut) = (orderer.get_next_slot(), Arc::new(block.cut.clone()));
        let cut = if orderer.context.is_observer() {
            let batches = block.batches.iter().map(|id| self.logged_batches.get(id).cloned());
            orderer.create_ordered_cut(&slot, cut, batches.collect::<Option<_>>()?)
        } else {
            orderer.collect_cut(&slot, cut, true)?
        };
        let CommittedBlock { executed, state, summary, mut snapshot, payloads } =
            self.executor.replay_cut(&cut, self.store)?;
        assert_eq!(
            executed.block.header, block.header,
            "the replayed header differs from the logged header"
        );
        block.batches.iter().for_each(|id| _ = self.logged_batches.remove(id));
        orderer.set_summary(summary);
        orderer.set_state(block, state, &mut snapshot);
        orderer.advance_lanes();
        // This snapshot is damaged or was never committed, and an idle cluster takes no other.
        if let Some(ledger) = snapshot {
            orderer.snapshots.capture_due_state(&orderer.state, ledger);
        }
        orderer.add_executed_block(executed, payloads, 0);
        Some(())
    }

    /// Tells that the data directory is a copy, whose original may have signed more since.
    pub fn mark_copy(&mut self) {
        self.orderer.membership.handshake.is_copy = true;
    }

    /// Returns the replica, which begins with its handshake. `is_damaged` tells that the log has
    /// lost synced records.
    pub fn finish(self, now: Micros, is_damaged: bool) -> Replica {
        let Self { mut orderer, mut executor, .. } = self;
        orderer.context.now = now;
        if executor.has_damaged_page() {
            orderer.context.stop_replica(DAMAGED_PAGE_MESSAGE.into());
        }
        orderer.certifier.certified_at = now;
        orderer.epochs.check_records(&mut orderer.context);
        orderer.epochs.finish_replay(&mut orderer.context);
        orderer.membership.signed_position = orderer.mempool.get_own_tip().position;
        if (is_damaged || self.is_damaged || self.is_snapshot_damaged)
            && orderer.context.stop_reason.is_none()
            && !orderer.context.is_observer()
        {
            orderer
                .membership
                .begin_rejoin(&mut orderer.context, "the log or the snapshot is damaged");
        }
        orderer.context.actions.extend(executor.finish_replay(now));
        Replica { orderer, executor }
    }
}
