//! Checks one replica's headers and decisions.

use std::collections::BTreeMap;
use std::sync::mpsc::SyncSender;

use wulan_types::{BlockHeader, Digest, Epoch, Height, ProtocolKind, ReplicaId, Signable};

use super::ViolationKind;
use super::witness::{DecisionSummary, EpochRecord};
use crate::checker::witness::Witness;
use crate::records::{BlockRecord, ReplicaHistory, get_digest_prefix};

struct ChainChecker {
    replica_id: ReplicaId,
    cluster_id: Digest,
    /// That of epoch 0, which no decision names.
    first_protocol: ProtocolKind,
    witness: Witness,
    previous: Option<(BlockHeader, Digest)>,
    highest_height: Height,
    tracker: wulan_node::ChangeTracker,
    decisions: BTreeMap<Epoch, (ProtocolKind, DecisionSummary)>,
}

/// Checks `history`, and passes the blocks that have entries to `replay_queue`.
pub(super) fn check_chain(
    cluster_id: &Digest,
    first_protocol: ProtocolKind,
    history: ReplicaHistory,
    replay_queue: SyncSender<BlockRecord>,
) -> Witness {
    let mut checker = ChainChecker {
        replica_id: history.replica_id,
        cluster_id: *cluster_id,
        first_protocol,
        witness: Witness::default(),
        previous: None,
        highest_height: 0,
        tracker: Default::default(),
        decisions: Default::default(),
    };
    for block in history.blocks {
        let block = match block {
            Ok(block) => block,
            Err(error) => {
                let message = format!("is unreadable: {error}");
                checker.add_violation(
                    ViolationKind::IncompleteHistory,
                    checker.highest_height,
                    &message,
                );
                break;
            }
        };
        checker.check_block(&block);
        if block.entries.is_some() {
            // The replay stops at a gap, and the headers still need their check.
            replay_queue.send(block).ok();
        }
    }
    // A replica that lost its disk and has not caught up counts with its present height.
    let final_height = checker.previous.map_or(0, |(header, _)| header.height);
    checker.witness.final_heights.insert(history.replica_id, final_height);
    checker.witness
}

impl ChainChecker {
    fn add_violation(&mut self, kind: ViolationKind, height: Height, problem: &str) {
        let replica_id = self.replica_id;
        self.witness
            .violations
            .add_violation(kind, || format!("block {height} of replica {replica_id} {problem}"));
    }

    fn check_block(&mut self, block: &BlockRecord) {
        let header = &block.header;
        let digest = header.compute_digest(&self.cluster_id);
        let headers = &mut self.witness.replica_headers;
        let is_consistent = headers.insert_prefix(header.height, get_digest_prefix(&digest));
        // The parent link also authenticates the last block that a snapshot skipped.
        let parent_height = header.height.saturating_sub(1);
        if !headers.insert_prefix(parent_height, get_digest_prefix(&header.parent))
            || (parent_height == 0 && header.parent != self.cluster_id)
        {
            self.add_violation(ViolationKind::Fork, header.height, "does not extend its parent");
        } else if !is_consistent {
            self.add_violation(
                ViolationKind::Fork,
                header.height,
                "has changed since it was certified",
            );
        }
        if header.decision_digest != block.decision.compute_digest() {
            self.add_violation(
                ViolationKind::InvalidBlock,
                header.height,
                "has the wrong decision",
            );
        }
        if let Some(record) = block.decision.get_record() {
            let next = &record.decision.configuration;
            let summary = DecisionSummary::from_decision(&record.decision);
            self.decisions.insert(next.epoch, (next.protocol, summary));
        }
        self.check_epoch(header);
        if header.height > self.highest_height {
            self.highest_height = header.height;
            self.count_block(block);
        }
        self.previous = Some((header.clone(), digest));
    }

    fn check_epoch(&mut self, header: &BlockHeader) {
        let decided_protocol = self.decisions.get(&header.epoch).map(|decision| decision.0);
        let first_protocol = self.witness.epochs.get(&header.epoch).map(|epoch| epoch.protocol);
        if let Some(expected) = decided_protocol.or(first_protocol)
            && expected != header.protocol
        {
            let problem = format!("has protocol {}, expected {expected}", header.protocol);
            self.add_violation(ViolationKind::WrongProtocol, header.height, &problem);
        }
        if let Some((previous, digest)) = &self.previous
            && *digest == header.parent
        {
            let expected = match previous.ends_epoch {
                true => (previous.epoch + 1, 1),
                false => (previous.epoch, previous.slot + 1),
            };
            let actual = (header.epoch, header.slot);
            if actual != expected {
                let problem = format!("has epoch and slot {actual:?}, expected {expected:?}");
                self.add_violation(ViolationKind::InvalidBlock, header.height, &problem);
            }
        }
    }

    fn count_block(&mut self, block: &BlockRecord) {
        let header = &block.header;
        let decision = self.decisions.get(&header.epoch);
        let epoch = self.witness.epochs.entry(header.epoch).or_insert_with(|| EpochRecord {
            protocol: match decision {
                Some(&(protocol, _)) => protocol,
                None if header.epoch == 0 => self.first_protocol,
                None => header.protocol,
            },
            started_at: block.certified_at,
            leader: None,
            events: Vec::new(),
            block_count: 0,
            request_count: 0,
            decision: decision.map(|(_, summary)| summary.clone()),
        });
        epoch.events.extend(self.tracker.observe_block(header, block.proposer, &block.decision));
        epoch.leader = epoch.leader.or(block.proposer);
        epoch.block_count += 1;
        epoch.request_count += u64::from(header.entry_count);
    }
}
