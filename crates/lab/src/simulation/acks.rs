//! Checks that an ack names a valid batch, and follows the sync of the form that it stands for.

use std::collections::BTreeMap;

use wulan_types::{
    Batch, BatchId, Cut, Digest, Record, ReplicaId, ReplicaSet, Tip, get_fault_bound,
};

use super::check::{CheckResult, require};
use super::storage::DiskModel;

struct LoggedBatch {
    parent_digest: Digest,
    /// Whether it is partially replicated, and no replica has logged a valid full form.
    is_unverified: bool,
    /// The members that have acked it or a descendant, or voted for either, or may have done so
    /// while they were faulty.
    supporters: ReplicaSet,
}

pub(super) struct AckCheck {
    /// The batches that any replica has logged.
    lanes: Vec<BTreeMap<Tip, LoggedBatch>>,
    /// The position of the latest batch of each lane in the chain.
    executed_positions: Vec<u64>,
    pub faulty_members: ReplicaSet,
    /// The owner of each lane. All sets here hold nodes.
    pub nodes: Vec<ReplicaId>,
    banks: Vec<ReplicaId>,
    pub first_position: u64,
}

impl AckCheck {
    pub fn new(committee: &wulan_types::Committee, faulty_members: ReplicaSet) -> Self {
        let replica_count = committee.get_size();
        let lanes = (0..replica_count).map(|_| BTreeMap::new()).collect();
        Self {
            lanes,
            executed_positions: vec![0; replica_count],
            faulty_members,
            nodes: committee.seats.iter().map(|seat| seat.node).collect(),
            banks: committee.seats.iter().map(|seat| seat.bank.0).collect(),
            first_position: committee.get_first_lane_position(),
        }
    }

    pub fn mark_faulty(&mut self, member: ReplicaId) {
        self.faulty_members.insert(member);
    }

    /// Makes `member` count for later batches only by its own acks and votes.
    pub fn mark_correct(&mut self, member: ReplicaId) {
        if self.faulty_members.contains(member) {
            self.faulty_members.remove(member);
            let batches = self.lanes.iter_mut().flat_map(BTreeMap::values_mut);
            batches.for_each(|batch| _ = batch.supporters.insert(member));
        }
    }

    pub fn record_batch(&mut self, batch: &Batch, is_unverified: bool) {
        if let Some(lane) = self.lanes.get_mut(usize::from(batch.id.lane)) {
            let (parent_digest, supporters) = (batch.header.value.parent, ReplicaSet::default());
            let logged = LoggedBatch { parent_digest, supporters, is_unverified };
            lane.entry(batch.id.get_tip()).or_insert(logged).is_unverified &= is_unverified;
        }
    }

    pub fn record_execution(&mut self, ids: &[BatchId]) {
        ids.iter().for_each(|id| self.executed_positions[usize::from(id.lane)] = id.position);
    }

    pub fn record_vote(&mut self, voter: ReplicaId, cut: &Cut) {
        (0..).zip(&cut.tips).for_each(|(lane, &tip)| self.record_support(voter, lane, tip));
    }

    fn record_support(&mut self, member: ReplicaId, lane: ReplicaId, mut tip: Tip) {
        let Some(lane) = self.lanes.get_mut(usize::from(lane)) else { return };
        while let Some(batch) = lane.get_mut(&tip)
            && batch.supporters.insert(member)
        {
            tip = Tip { position: tip.position.saturating_sub(1), digest: batch.parent_digest };
        }
    }

    /// Returns whether `sender` repeats its support of `id`, or f + 1 members may have supported it.
    fn is_weakly_certified(&self, sender: ReplicaId, id: &BatchId) -> bool {
        let batch = self.lanes[usize::from(id.lane)].get(&id.get_tip());
        let supporters = batch.map(|batch| batch.supporters).unwrap_or_default();
        let mut possible_supporters = supporters.unite(self.faulty_members);
        possible_supporters.insert(self.nodes[usize::from(id.lane)]);
        supporters.contains(sender)
            || possible_supporters.get_count() > get_fault_bound(self.lanes.len())
    }

    /// Checks an ack message of the correct member `sender`. Each tag must name a logged batch.
    pub fn check_message(
        &mut self,
        sender: ReplicaId,
        disk: &DiskModel,
        acks: &[BatchId],
        tags: &wulan_mempool::TaggedAcks,
    ) -> CheckResult {
        let mut acks = acks.to_vec();
        for tag in tags.list_tags() {
            let mut tips = self.lanes[usize::from(tag.lane)].keys().rev();
            let tip = tips.find(|tip| {
                tag.find_position(tip.position) == tip.position && tag.matches_digest(&tip.digest)
            });
            require!(
                tip.is_some(),
                "acked a batch of lane {} that no replica has logged",
                tag.lane
            );
            acks.extend(tip.map(|&Tip { position, digest }| BatchId {
                lane: tag.lane,
                position,
                digest,
            }));
        }
        self.check_acks(sender, disk, &acks)
    }

    /// Checks the `acks` of the correct member `sender`. A synced compact form suffices only for a
    /// weakly certified batch.
    pub fn check_acks(
        &mut self,
        sender: ReplicaId,
        disk: &DiskModel,
        acks: &[BatchId],
    ) -> CheckResult {
        let is_required = |record: &Record| {
            let Record::Batch(batch) = record else { return false };
            if !acks.contains(&batch.id) {
                return false;
            }
            let is_exempt = batch.is_full()
                && disk.has_synced_compact_form(&batch.id)
                && self.is_weakly_certified(sender, &batch.id);
            wulan_types::mark_coverage("weakly_certified_ack_precedes_full_sync", is_exempt);
            !is_exempt
        };
        require!(!disk.has_unsynced_record(is_required), "acked one of {acks:?} before its sync");
        let index = self.nodes.iter().position(|&node| node == sender);
        let bank = self.banks[index.ok_or("acked a batch without being a member")?];
        for id in acks {
            let lacks_share = disk.find_open_batch(id).is_some_and(|batch| {
                batch.is_coded() && !batch.contains_form(batch.get_assigned_form(bank))
            });
            require!(!lacks_share, "acked {id:?} without its shard");
            // An ack says nothing about a parent at an executed position, which cannot execute again.
            let is_pending = id.position > self.executed_positions[usize::from(id.lane)];
            let batch = self.lanes[usize::from(id.lane)].get(&id.get_tip()).filter(|_| is_pending);
            require!(
                batch.is_none_or(|batch| !batch.is_unverified),
                "acked {id:?}, which no replica has verified"
            );
            self.record_support(sender, id.lane, id.get_tip());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;

    use super::*;

    fn log_batch(check: &mut AckCheck, parent: Tip, timestamp: u64) -> BatchId {
        let keyring = TestCluster::new(4).create_keyring(0);
        let batch = Batch::sign(&keyring, parent, timestamp, Vec::new(), Vec::new());
        check.record_batch(&batch, false);
        batch.id
    }

    #[test]
    fn ack_supports_the_ancestors_of_its_batch_and_no_fork() {
        let mut check = AckCheck::new(&TestCluster::new(4).committee, ReplicaSet::default());
        let [first, fork] = [1, 2].map(|time| log_batch(&mut check, Tip::default(), time));
        let child = log_batch(&mut check, first.get_tip(), 3);
        check.check_acks(1, &DiskModel::default(), &[child]).unwrap();
        assert_eq!([first, fork].map(|id| check.is_weakly_certified(2, &id)), [true, false]);
    }

    #[test]
    fn repaired_member_supports_only_the_batches_from_before_its_repair() {
        let mut check = AckCheck::new(&TestCluster::new(4).committee, ReplicaSet::default());
        check.mark_faulty(1);
        let earlier = log_batch(&mut check, Tip::default(), 1);
        check.mark_correct(1);
        let later = log_batch(&mut check, earlier.get_tip(), 2);
        assert_eq!([earlier, later].map(|id| check.is_weakly_certified(2, &id)), [true, false]);
    }
}
