//! Rebuilds a replica from its snapshot and its log.

use std::collections::BTreeMap;
use std::sync::Arc;

use wulan_ledger::StoredReferences;
use wulan_storage::Store;
use wulan_types::{Batch, BatchId, Block, Micros, Record, SnapshotCertificate};

use crate::executor::BlockExecutor;
use crate::snapshot_chunks::{LoadError, load_snapshot};
use crate::{Action, Event, Replica, Setup};

/// A replica that is replaying its log. It sends and writes nothing.
pub struct Recovery<'a> {
    store: &'a dyn Store,
    replica: Replica,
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
        let executor = loaded.unwrap_or_else(|| {
            BlockExecutor::from_genesis(&setup.genesis, setup.keyring.committee.cluster_id)
        });
        let mut replica = Replica::new(setup, executor);
        crate::witnessed_votes::restore_votes(&mut replica.context, &store.read_votes());
        match error {
            Some(LoadError::Unsupported(version)) => {
                _ = replica.context.require_rules_version(version)
            }
            // The next start may read it, whereas a rejoin needs a quorum of the other members.
            Some(LoadError::Unavailable(cause)) => {
                replica.context.stop_replica(format!("cannot read the snapshot: {cause}"))
            }
            Some(LoadError::Damaged) | None => {}
        }
        replica.snapshots.committed = snapshot.filter(|_| !is_damaged).map(Arc::new);
        Self {
            store,
            replica,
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
        let replica = &mut self.replica;
        match record {
            // After a gap, the batches of all later blocks would pile up in memory.
            Record::Batch(_) if self.is_damaged => {}
            Record::Batch(batch) => {
                let state = &replica.executor.state;
                let member = state.members.get(usize::from(batch.id.lane));
                if member.is_some_and(|member| batch.id.position > member.executed.position) {
                    match replica.context.is_observer() {
                        true => _ = self.logged_batches.insert(batch.id, batch),
                        false => replica.mempool.restore_batch(batch),
                    }
                }
            }
            Record::Block(block)
                if block.header.height > replica.executor.state.height && !self.is_damaged =>
            {
                self.is_damaged = self.replay_block(&block).is_none();
            }
            Record::Block(_) => {}
            Record::Certificate(certificate) => {
                replica.certifier.add_certificate(&mut replica.context, certificate);
                replica.certify_blocks(true);
            }
            Record::Consensus { epoch, payload } => replica.epochs.restore_record(epoch, payload),
            Record::RejoinState { is_rejoining } => {
                // The process that found the gap has logged the blocks from there again.
                self.is_damaged &= !is_rejoining;
                replica.membership.restore_rejoin_state(is_rejoining)
            }
        }
    }

    fn replay_block(&mut self, block: &Block) -> Option<()> {
        let replica = &mut self.replica;
        if block.header.height != replica.executor.state.height + 1 {
            return None;
        }
        let cut = Arc::new(block.cut.clone());
        let executed = loop {
            let executed = match replica.context.is_observer() {
                true => replica.execute_logged_block(block, &self.logged_batches),
                false => replica.execute_cut(cut.clone()),
            };
            if let Some(executed) = executed {
                break executed;
            }
            // No driver runs jobs yet.
            let read = replica.context.actions.pop_if(|_| replica.is_reading_references);
            let Some(Action::Run(job)) = read else { return None };
            replica
                .dispatch_event(replica.context.now, Event::JobFinished(job.run(self.store).ok()?));
        };
        assert_eq!(
            executed.block.header, block.header,
            "the replayed header differs from the logged header"
        );
        block.batches.iter().for_each(|id| _ = self.logged_batches.remove(id));
        replica.advance_lanes();
        // This snapshot is damaged or was never committed, and an idle cluster takes no other.
        if executed.is_snapshot_due {
            replica.snapshots.capture_due_state(&replica.executor);
        }
        replica.add_executed_block(executed, 0);
        Some(())
    }

    /// Tells that the data directory is a copy, whose original may have signed more since.
    pub fn mark_copy(&mut self) {
        self.replica.membership.handshake.is_copy = true;
    }

    /// Returns the replica, which begins with its handshake. `is_damaged` tells that the log has
    /// lost synced records.
    pub fn finish(self, now: Micros, is_damaged: bool) -> Replica {
        let mut replica = self.replica;
        replica.context.now = now;
        replica.certifier.certified_at = now;
        replica.epochs.check_records(&mut replica.context);
        replica.epochs.finish_replay(&mut replica.context);
        replica.membership.signed_position = replica.mempool.get_own_tip().position;
        if (is_damaged || self.is_damaged || self.is_snapshot_damaged)
            && replica.context.stop_reason.is_none()
            && !replica.context.is_observer()
        {
            replica
                .membership
                .begin_rejoin(&mut replica.context, "the log or the snapshot is damaged");
        }
        // The driver may have stopped before it exported these.
        replica.context.actions.extend(
            replica.terminal_service.get_recent_blocks().iter().cloned().map(Action::Certified),
        );
        replica
    }
}
