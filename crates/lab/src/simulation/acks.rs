//! Checks that an ack names a valid batch, and follows the sync of the form that it stands for.
//! A vote needs the same of its sender, or a quorum of such acks, which an announcement always needs.

use std::collections::BTreeMap;

use wulan_mempool::TaggedAcks;
use wulan_types::{
    Batch, BatchId, Cut, Digest, Record, ReplicaId, ReplicaSet, Tip, get_fault_bound, get_quorum,
};

use super::check::{CheckResult, require};
use super::storage::DiskModel;

#[derive(Default)]
struct LoggedBatch {
    /// `None` if only a child is logged. An ack of the child counts for it at replicas that have yet to
    /// execute its position.
    parent_digest: Option<Digest>,
    /// Whether it is partially replicated, and no replica has logged a valid full form.
    is_unverified: bool,
    /// The members that have acked it or a descendant, or voted for either, or may have done so
    /// while they were faulty.
    supporters: ReplicaSet,
    /// The same without votes.
    ackers: ReplicaSet,
}

pub(super) struct AckCheck {
    /// The batches that any replica has logged.
    lanes: Vec<BTreeMap<Tip, LoggedBatch>>,
    /// The position of the latest batch of each lane in the chain.
    executed_positions: Vec<u64>,
    faulty_members: ReplicaSet,
    /// That of the latest announcement of a correct member, for forgers.
    pub generation_digest: u64,
}

impl AckCheck {
    pub fn new(replica_count: usize) -> Self {
        let lanes = (0..replica_count).map(|_| BTreeMap::new()).collect();
        Self {
            lanes,
            executed_positions: vec![0; replica_count],
            faulty_members: ReplicaSet::default(),
            generation_digest: 0,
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
            for batch in batches {
                batch.supporters.insert(member);
                batch.ackers.insert(member);
            }
        }
    }

    pub fn record_batch(&mut self, batch: &Batch, is_unverified: bool) {
        if let Some(lane) = self.lanes.get_mut(usize::from(batch.id.lane)) {
            let (tip, digest) = (batch.id.get_tip(), batch.header.value.parent);
            lane.entry(Tip { position: tip.position.saturating_sub(1), digest }).or_default();
            let logged = lane.entry(tip).or_default();
            let is_first = logged.parent_digest.replace(digest).is_none();
            logged.is_unverified = is_unverified && (is_first || logged.is_unverified);
        }
    }

    pub fn record_execution(&mut self, ids: &[BatchId]) {
        ids.iter().for_each(|id| self.executed_positions[usize::from(id.lane)] = id.position);
    }

    pub fn record_vote(&mut self, voter: ReplicaId, cut: &Cut) {
        (0..).zip(&cut.tips).for_each(|(lane, &tip)| {
            self.record_support(voter, lane, tip, |batch| &mut batch.supporters)
        });
    }

    fn record_support(
        &mut self,
        member: ReplicaId,
        lane: ReplicaId,
        mut tip: Tip,
        get_members: fn(&mut LoggedBatch) -> &mut ReplicaSet,
    ) {
        let Some(lane) = self.lanes.get_mut(usize::from(lane)) else { return };
        while let Some(batch) = lane.get_mut(&tip)
            && get_members(batch).insert(member)
            && let Some(digest) = batch.parent_digest
        {
            tip = Tip { position: tip.position.saturating_sub(1), digest };
        }
    }

    /// Returns whether `sender` repeats its support of `id`, or f + 1 members may have supported it.
    fn is_weakly_certified(&self, sender: ReplicaId, id: &BatchId) -> bool {
        let batch = self.lanes[usize::from(id.lane)].get(&id.get_tip());
        let supporters = batch.map(|batch| batch.supporters).unwrap_or_default();
        let mut possible_supporters = supporters.unite(self.faulty_members);
        possible_supporters.insert(id.lane);
        supporters.contains(sender)
            || possible_supporters.get_count() > get_fault_bound(self.lanes.len())
    }

    /// Returns whether a quorum may have acked `id`, or its position has executed.
    fn is_available(&self, id: &BatchId) -> bool {
        let batch = self.lanes[usize::from(id.lane)].get(&id.get_tip());
        let mut ackers = batch.map(|batch| batch.ackers).unwrap_or_default();
        ackers.insert(id.lane);
        id.position <= self.executed_positions[usize::from(id.lane)]
            || ackers.unite(self.faulty_members).get_count() >= get_quorum(self.lanes.len())
    }

    /// Checks that each batch that `cut` advances is synced at `voter` or available.
    /// `get_lane_position` is slow, and also knows the positions that a closure or a rejoin has skipped.
    pub fn check_vote(
        &self,
        voter: ReplicaId,
        disk: &DiskModel,
        cut: &Cut,
        get_lane_position: impl Fn(ReplicaId) -> u64,
    ) -> CheckResult {
        for ((lane, batches), tip) in (0..).zip(&self.lanes).zip(&cut.tips) {
            let mut id = BatchId { lane, position: tip.position, digest: tip.digest };
            while !self.is_available(&id)
                && disk.has_synced_share(&id, voter)
                && let Some(digest) = batches[&id.get_tip()].parent_digest
            {
                id = BatchId { lane, position: id.position.saturating_sub(1), digest };
            }
            require!(
                self.is_available(&id) || id.position <= get_lane_position(lane),
                "voted for {id:?} before its sync, and without a quorum of acks"
            );
        }
        Ok(())
    }

    pub fn check_announcements(
        &mut self,
        sender: ReplicaId,
        disk: &DiskModel,
        tags: &TaggedAcks,
    ) -> CheckResult {
        for id in self.resolve_tags(tags)? {
            // The sender counts its own ack, which may not have left yet.
            let (batches, mut tip) = (&mut self.lanes[usize::from(id.lane)], id.get_tip());
            while let Some(batch) = batches.get_mut(&tip)
                && !batch.ackers.contains(sender)
                && disk.has_synced_share(
                    &BatchId { position: tip.position, digest: tip.digest, ..id },
                    sender,
                )
            {
                batch.ackers.insert(sender);
                tip = Tip {
                    position: tip.position - 1,
                    digest: batch.parent_digest.unwrap_or_default(),
                };
            }
            require!(self.is_available(&id), "announced {id:?} without a quorum of acks");
        }
        Ok(())
    }

    /// Each tag must name a logged batch or its parent.
    fn resolve_tags(&self, tags: &TaggedAcks) -> Result<Vec<BatchId>, String> {
        let mut ids = Vec::new();
        for tag in tags.list_tags() {
            let mut tips = self.lanes[usize::from(tag.lane)].keys().rev();
            let tip = tips.find(|tip| {
                tag.find_position(tip.position) == tip.position && tag.matches_digest(&tip.digest)
            });
            let &Tip { position, digest } = tip.ok_or_else(|| {
                format!("named a batch of lane {} that no replica has logged", tag.lane)
            })?;
            ids.push(BatchId { lane: tag.lane, position, digest });
        }
        Ok(ids)
    }

    /// Checks an ack message of the correct member `sender`.
    pub fn check_message(
        &mut self,
        sender: ReplicaId,
        disk: &DiskModel,
        acks: &[BatchId],
        tags: &TaggedAcks,
    ) -> CheckResult {
        let tagged = self.resolve_tags(tags)?;
        for id in &tagged {
            let is_logged = self.lanes[usize::from(id.lane)][&id.get_tip()].parent_digest.is_some();
            require!(is_logged, "acked {id:?}, which no replica has logged");
        }
        self.check_acks(sender, disk, &[acks, &tagged].concat())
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
        for id in acks {
            let lacks_share = disk.find_open_batch(id).is_some_and(|batch| {
                batch.is_coded() && !batch.contains_form(batch.get_assigned_form(sender))
            });
            require!(!lacks_share, "acked {id:?} without its shard");
            // An ack says nothing about a parent at an executed position, which cannot execute again.
            let is_pending = id.position > self.executed_positions[usize::from(id.lane)];
            let batch = self.lanes[usize::from(id.lane)].get(&id.get_tip()).filter(|_| is_pending);
            require!(
                batch.is_none_or(|batch| !batch.is_unverified),
                "acked {id:?}, which no replica has verified"
            );
            self.record_support(sender, id.lane, id.get_tip(), |batch| &mut batch.supporters);
            self.record_support(sender, id.lane, id.get_tip(), |batch| &mut batch.ackers);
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
        let mut check = AckCheck::new(4);
        let [first, fork] = [1, 2].map(|time| log_batch(&mut check, Tip::default(), time));
        let child = log_batch(&mut check, first.get_tip(), 3);
        check.check_acks(1, &DiskModel::default(), &[child]).unwrap();
        assert_eq!([first, fork].map(|id| check.is_weakly_certified(2, &id)), [true, false]);
    }

    #[test]
    fn vote_needs_the_own_synced_chain_or_a_quorum_of_acks() {
        let (mut check, mut disk) = (AckCheck::new(4), DiskModel::default());
        let keyring = TestCluster::new(4).create_keyring(0);
        let parent = Batch::sign(&keyring, Tip::default(), 1, Vec::new(), Vec::new());
        let child = Batch::sign(&keyring, parent.id.get_tip(), 2, Vec::new(), Vec::new());
        [&parent, &child].into_iter().for_each(|batch| check.record_batch(batch, false));
        let cut = Cut { tips: vec![child.id.get_tip()], ..Cut::default() };
        let may_vote = |check: &AckCheck, disk: &_| check.check_vote(3, disk, &cut, |_| 0).is_ok();
        disk.append_record(Record::Batch(child.into()), &mut Default::default()).unwrap();
        let unsynced_disk = disk.clone();
        disk.sync_records(1);
        check.check_acks(1, &DiskModel::default(), &[parent.id]).unwrap();
        check.record_vote(2, &cut);
        assert!(!may_vote(&check, &disk), "the parent has two acks and a vote");
        check.check_acks(2, &DiskModel::default(), &[parent.id]).unwrap();
        assert!(may_vote(&check, &disk));
        assert!(!may_vote(&check, &unsynced_disk));
    }

    #[test]
    fn repaired_member_supports_only_the_batches_from_before_its_repair() {
        let mut check = AckCheck::new(4);
        check.mark_faulty(1);
        let earlier = log_batch(&mut check, Tip::default(), 1);
        check.mark_correct(1);
        let later = log_batch(&mut check, earlier.get_tip(), 2);
        assert_eq!([earlier, later].map(|id| check.is_weakly_certified(2, &id)), [true, false]);
    }
}
