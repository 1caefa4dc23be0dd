//! Properties that are checked as each action happens, so that a failure stops at its cause.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use wulan_consensus::Message;
use wulan_learner::Learner;
use wulan_replica::PeerMessage;
use wulan_types::{
    Batch, BatchId, Block, Committee, Control, Cut, Digest, EntryPosition, Epoch,
    EpochConfiguration, Genesis, Height, KeyChange, Leadership, MemberChange, Micros, Outcome,
    Record, Rejection, ReplicaId, Request, RequestId, Signable, Slot, View, Vote, VoteKind,
};

use super::acks::AckCheck;
use super::check::require;
use super::choices::{Choices, ReplicaSet};
use super::storage::DiskModel;
use super::unused_keys::UnusedKeys;
use super::wire::check_entry_encoding;

/// Statements are forgotten this many epochs, or batches, after the signer's latest.
const KEPT_EPOCH_COUNT: Epoch = 8;
const KEPT_BATCH_COUNT: usize = 1_024;

/// What one correct replica has signed.
#[derive(Default)]
struct Statements {
    batches: BTreeMap<u64, Digest>,
    votes: BTreeMap<(Epoch, Slot, View, VoteKind), Digest>,
}

/// When a slot was first proposed, and by whom.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct FirstProposal {
    /// Since the start of the simulation.
    pub sent_at: Micros,
    pub leader: ReplicaId,
}

pub(super) struct Invariants {
    /// With the key changes of `chain`.
    committee: Arc<Committee>,
    /// The one chain, with each header's digest. It grows when any replica executes a block.
    pub chain: Vec<(Arc<Block>, Digest)>,
    pub executions: HashMap<RequestId, EntryPosition>,
    pub proposals: BTreeMap<(Epoch, Slot), FirstProposal>,
    pub choices: Choices,
    pub acks: AckCheck,
    pub unused_keys: UnusedKeys,
    /// The changes of `chain`, each with its height.
    pub key_changes: Vec<(Height, KeyChange)>,
    /// The index of each member's keys, by the number of changes before.
    key_indexes: Vec<Vec<u32>>,
    /// When each member last drew a complaint, or a correct replica left its view.
    pub suspected_at: Vec<Option<Micros>>,
    /// By epoch.
    configurations: Vec<EpochConfiguration>,
    /// The decision slot of the chain's last epoch.
    decision_slot: Option<Slot>,
    statements: Vec<Statements>,
    /// The batches that a faulty member has sent for its own lane. After its repair it may relay them.
    faulty_batches: HashSet<BatchId>,
    /// The coded batches that a member has logged in a form with valid signatures.
    valid_batches: HashSet<BatchId>,
    /// The members that may ever have signed conflicting or invalid statements.
    past_faulty_members: ReplicaSet,
}

fn check_unique<K: Ord + std::fmt::Debug>(
    statements: &mut BTreeMap<K, Digest>,
    key: K,
    digest: Digest,
) -> Result<(), String> {
    match statements.entry(key) {
        Entry::Vacant(entry) => drop(entry.insert(digest)),
        Entry::Occupied(entry) => {
            let (key, first) = (entry.key(), entry.get());
            require!(*first == digest, "signed both {first:?} and {digest:?} for {key:?}");
        }
    }
    Ok(())
}

impl Invariants {
    pub fn new(genesis: &Genesis, committee: Arc<Committee>) -> Self {
        Self {
            statements: committee.get_ids().map(|_| Statements::default()).collect(),
            suspected_at: vec![None; committee.get_size()],
            acks: AckCheck::new(committee.get_size()),
            choices: Choices::new(committee.get_size()),
            unused_keys: UnusedKeys::default(),
            key_changes: Vec::new(),
            key_indexes: vec![vec![0; committee.get_size()]],
            committee,
            chain: Vec::new(),
            executions: HashMap::new(),
            proposals: BTreeMap::new(),

            configurations: vec![Learner::new(genesis).get_configuration().clone()],
            decision_slot: None,
            faulty_batches: HashSet::new(),
            valid_batches: HashSet::new(),
            past_faulty_members: 0,
        }
    }

    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Returns the index of the keys of `member` after the first `change_count` changes.
    pub fn get_key_index(&self, member: ReplicaId, change_count: usize) -> u32 {
        self.key_indexes[change_count][usize::from(member)]
    }

    /// Returns `Conflict` if another request has executed under the id of `request`.
    pub fn find_outcome(&self, request: &Request) -> Option<Outcome> {
        let EntryPosition { height, index } = *self.executions.get(&request.id)?;
        let entry = &self.get_block(height)?.0.entries[index as usize];
        let is_same_request = entry.request_digest == request.digest;
        Some(if is_same_request { entry.outcome } else { Outcome::Rejected(Rejection::Conflict) })
    }

    pub fn get_block(&self, height: Height) -> Option<&(Arc<Block>, Digest)> {
        self.chain.get(height.checked_sub(1)? as usize)
    }

    /// Returns the epoch and the slot of the block after the chain's last.
    pub fn get_next_slot(&self) -> (Epoch, Slot) {
        match self.chain.last().map(|(block, _)| &block.header) {
            None => (0, 1),
            Some(parent) if parent.ends_epoch => (parent.epoch + 1, 1),
            Some(parent) => (parent.epoch, parent.slot + 1),
        }
    }

    pub fn get_configuration(&self, epoch: Epoch) -> Option<&EpochConfiguration> {
        self.configurations.get(usize::try_from(epoch).ok()?)
    }

    pub fn get_latest_configuration(&self) -> &EpochConfiguration {
        self.configurations.last().expect("the genesis has a configuration")
    }

    /// Returns the cut at `height`, which is at most one above the chain, if it is chosen.
    pub fn find_committed_cut(&self, height: Height) -> Option<&Cut> {
        let (epoch, slot) = self.get_next_slot();
        let executed = self.get_block(height).map(|(block, _)| &block.cut);
        executed.or_else(|| self.choices.find_chosen_cut(epoch, slot))
    }

    /// Counts `member` among the f faults until [`Self::mark_correct`].
    pub fn mark_faulty(&mut self, member: ReplicaId) {
        self.choices.mark_faulty(member);
        self.acks.mark_faulty(member);
        self.allow_evidence(member);
    }

    pub fn mark_correct(&mut self, member: ReplicaId) {
        self.choices.mark_correct(member);
        self.acks.mark_correct(member);
    }

    pub fn allow_evidence(&mut self, member: ReplicaId) {
        self.past_faulty_members |= 1 << member;
    }

    pub fn has_been_faulty(&self, member: ReplicaId) -> bool {
        self.past_faulty_members >> member & 1 == 1
    }

    /// Checks a block that a replica has executed as committed, and returns the chain's copy.
    pub fn check_block(&mut self, block: &Arc<Block>) -> Result<Arc<Block>, String> {
        let header = &block.header;
        if let Some((known, _)) = self.get_block(header.height) {
            let other = &known.header;
            require!(
                other == header,
                "executed {header:?}, but another replica executed {other:?}"
            );
            return Ok(known.clone());
        }
        self.check_successor(block)?;
        check_entry_encoding(block)?;
        self.choices.check_header(header)?;
        self.unused_keys.check_block(block, self.committee.get_fault_bound())?;
        self.acks.record_execution(&block.batches);
        for (index, entry) in (0..).zip(&block.entries).filter(|(_, entry)| entry.is_execution()) {
            let position = EntryPosition { height: header.height, index };
            let earlier = self.executions.insert(entry.id, position);
            require!(earlier.is_none(), "executed {} at {earlier:?} and at {position:?}", entry.id);
        }
        self.chain.push((block.clone(), header.compute_digest(&self.committee.cluster_id)));
        Ok(block.clone())
    }

    /// Checks that `block` extends the chain, and that its slot is not void.
    fn check_successor(&mut self, block: &Block) -> Result<(), String> {
        let header = &block.header;
        let parent = self.chain.last().map_or(self.committee.cluster_id, |(_, digest)| *digest);
        let (epoch, slot) = self.get_next_slot();
        let expected = (self.chain.len() as Height + 1, parent, epoch, slot);
        let actual = (header.height, header.parent, header.epoch, header.slot);
        require!(
            actual == expected,
            "executed (height, parent, epoch, slot) {actual:?}, expected {expected:?}"
        );
        let Some(configuration) = self.configurations.get(header.epoch as usize) else {
            return Err(format!("executed a block of the undecided epoch {}", header.epoch));
        };
        let EpochConfiguration { protocol, block_count, overlap, .. } = *configuration;
        require!(header.protocol == protocol, "executed {header:?}, expected protocol {protocol}");
        let mut must_end = self.decision_slot.is_some() && block.cut.closes_epoch;
        if let Some(record) = block.decision.get_record() {
            let earlier = self.decision_slot.replace(header.slot);
            require!(earlier.is_none(), "decided twice in epoch {}", header.epoch);
            self.configurations.push(record.decision.configuration.clone());
            let input = &record.input;
            must_end |= input.key_change.is_some()
                || input.alarms.iter().any(|alarm| alarm.ends_epoch(protocol, input.last_proposer));
            if let Some(change) = &record.input.key_change {
                self.committee = self.committee.create_successor(header, change).into();
                self.key_changes.push((header.height, change.clone()));
                let mut key_indexes = self.key_indexes[self.key_indexes.len() - 1].clone();
                for MemberChange::Update { bank, lane_position, .. } in &change.members {
                    key_indexes[usize::from(*bank)] += u32::from(*lane_position > 0);
                }
                self.key_indexes.push(key_indexes);
            }
        }
        must_end |= header.slot
            >= self.decision_slot.map_or(block_count, |slot| block_count.min(slot + overlap));
        require!(
            header.ends_epoch || !must_end,
            "continues the epoch into void slots after {header:?}"
        );
        if header.ends_epoch {
            self.decision_slot = None;
        }
        Ok(())
    }

    pub fn record_logged_batch(&mut self, batch: &Batch) {
        if batch.is_coded()
            && !self.valid_batches.contains(&batch.id)
            && batch.verify_signatures(&self.committee)
        {
            self.valid_batches.insert(batch.id);
        }
        self.acks.record_batch(batch, batch.is_partial());
    }

    /// Checks that an executed batch carries only valid signatures, and no proof against a correct
    /// member.
    pub fn check_batch(&self, batch: &Batch) -> Result<(), String> {
        require!(
            self.valid_batches.contains(&batch.id) || batch.verify_signatures(&self.committee),
            "executed {batch:?} with an invalid signature"
        );
        for control in &batch.controls {
            if let Control::Evidence(evidence) = control {
                require!(
                    !evidence.verify_conflict(&self.committee)
                        || self.has_been_faulty(evidence.get_violator()),
                    "executed evidence against a correct member: {evidence:?}"
                );
            }
        }
        Ok(())
    }

    /// Records the proposals of any replica.
    pub fn observe_message(&mut self, now: Micros, message: &PeerMessage) {
        let (vote, cut) = match message {
            PeerMessage::Consensus { message: Message::Proposal(proposal), .. } => {
                (&proposal.vote, Some(proposal.cut.clone()))
            }
            PeerMessage::Consensus { epoch, message: Message::Block(block) } => {
                self.choices.add_block(*epoch, block);
                (&block.vote, Some(block.cut.clone()))
            }
            PeerMessage::Consensus { message: Message::Round(header), .. } => (&header.vote, None),
            _ => return,
        };
        cut.iter().for_each(|cut| self.choices.add_cut(vote.value.epoch, cut));
        let proposal = FirstProposal { sent_at: now, leader: vote.signer };
        self.proposals.entry((vote.value.epoch, vote.value.slot)).or_insert(proposal);
    }

    /// Records a message that was sent in the name of the faulty member `sender`.
    pub fn record_faulty_message(&mut self, sender: ReplicaId, message: &PeerMessage) {
        if let PeerMessage::Batch(batch) = message
            && batch.id.lane == sender
        {
            self.faulty_batches.insert(batch.id);
        }
    }

    /// Records the leaders that a message of a correct replica blames.
    pub fn record_suspicions(&mut self, now: Micros, sender: ReplicaId, message: &PeerMessage) {
        let mut suspect = |leader: ReplicaId| self.suspected_at[usize::from(leader)] = Some(now);
        match message {
            PeerMessage::Batch(batch) if batch.id.lane == sender => {
                for control in &batch.controls {
                    if let Control::Complaint { leader, .. } = *control {
                        suspect(leader);
                    }
                }
            }
            PeerMessage::Consensus { epoch, message: Message::ViewChange(change) } => {
                let configuration = self.configurations.get(*epoch as usize);
                let leaders = configuration.into_iter().flat_map(|known| &known.leader_order);
                let is_leaderless = configuration
                    .is_some_and(|known| known.protocol.get_leadership() == Leadership::Fallback);
                let lost_view_count = change.report.value.view - View::from(is_leaderless);
                leaders.take(lost_view_count as usize).copied().for_each(suspect);
            }
            _ => {}
        }
    }

    /// Checks a message of a correct replica.
    pub fn check_message(
        &mut self,
        sender: ReplicaId,
        disk: &DiskModel,
        message: &PeerMessage,
    ) -> Result<(), String> {
        match message {
            PeerMessage::Batch(batch)
                if batch.id.lane == sender && self.faulty_batches.contains(&batch.id) =>
            {
                wulan_types::mark_coverage("repaired_member_relays_faulty_batch", true);
                // The sender knows this batch, so it must not sign another one for the position.
                let batches = &mut self.statements[usize::from(sender)].batches;
                batches.entry(batch.id.position).or_insert(batch.id.digest);
                Ok(())
            }
            PeerMessage::Batch(batch) if batch.id.lane == sender => {
                let is_batch =
                    |record: &Record| matches!(record, Record::Batch(own) if own.id == batch.id);
                let batches = &mut self.statements[usize::from(sender)].batches;
                let is_first = !batches.contains_key(&batch.id.position);
                // A member that lost its disk fetches its committed batches, and may pass them on.
                let is_executed =
                    || self.chain.iter().any(|(block, _)| block.batches.contains(&batch.id));
                require!(
                    !is_first || !disk.has_unsynced_record(is_batch) || is_executed(),
                    "sent {batch:?} before its sync"
                );
                if batches.len() > KEPT_BATCH_COUNT {
                    batches.pop_first();
                }
                check_unique(batches, batch.id.position, batch.id.digest)
            }
            PeerMessage::HeaderSignature(signature) => {
                let height = signature.height;
                let expected = self.get_block(height).map(|(_, digest)| *digest);
                require!(
                    expected == Some(signature.digest),
                    "signed a header at height {height} that is not committed"
                );
                require!(
                    height <= disk.get_executed_height(),
                    "signed header {height} before its sync"
                );
                Ok(())
            }
            PeerMessage::Mempool(wulan_mempool::Message::Acks { acks, tags, .. }) => {
                self.acks.check_message(sender, disk, acks, tags)
            }
            PeerMessage::Mempool(wulan_mempool::Message::Announcements {
                tags,
                generation_digest,
                ..
            }) => {
                self.acks.generation_digest = *generation_digest;
                self.acks.check_announcements(sender, disk, tags)
            }
            PeerMessage::SnapshotSignature(signature) => {
                let height = signature.height;
                require!(
                    disk.has_durable_certificate(height),
                    "signed snapshot {height} before it could serve its blocks after a crash"
                );
                Ok(())
            }
            PeerMessage::Consensus { epoch, message } => {
                let certificate = match message {
                    Message::Block(block) => block.parent.as_ref(),
                    Message::ChainStatus(status) => status.highest_certificate.as_ref(),
                    _ => None,
                };
                certificate.map_or(Ok(()), |certificate| {
                    self.choices.add_certificate(*epoch, certificate)
                })?;
                if let Message::Round(header) = message
                    && header.vote.signer == sender
                    && let Some(id) = header.content.tips.iter().find(|id| id.lane == sender)
                {
                    require!(
                        !disk.is_batch_logged_after(id, &wulan_types::encode(header)),
                        "logged {header:?} before its batch"
                    );
                }
                let votes = match message {
                    Message::Proposal(proposal) => std::slice::from_ref(&proposal.vote),
                    Message::Block(block) => std::slice::from_ref(&block.vote),
                    Message::Round(header) => std::slice::from_ref(&header.vote),
                    Message::Vote(vote) => std::slice::from_ref(vote),
                    Message::ChainStatus(status) => &status.votes,
                    _ => &[],
                };
                let mut own_votes = votes.iter().filter(|vote| vote.signer == sender);
                own_votes.try_for_each(|vote| self.check_vote(sender, &vote.value))
            }
            _ => Ok(()),
        }
    }

    /// Checks that a prepare vote or a proposal of the correct `sender` rests on its disk or on a quorum's.
    pub fn check_voted_batches(
        &self,
        sender: ReplicaId,
        disk: &DiskModel,
        message: &PeerMessage,
        get_lane_position: impl Fn(ReplicaId) -> u64,
    ) -> Result<(), String> {
        let PeerMessage::Consensus { epoch, message } = message else { return Ok(()) };
        let cut = match message {
            Message::Vote(vote) if vote.value.kind == VoteKind::Prepare => {
                self.choices.find_cut(*epoch, &vote.value.digest)
            }
            Message::Proposal(proposal) if proposal.vote.signer == sender => Some(&*proposal.cut),
            Message::Block(block) if block.vote.signer == sender => Some(&*block.cut),
            _ => None,
        };
        cut.map_or(Ok(()), |cut| self.acks.check_vote(sender, disk, cut, get_lane_position))
    }

    fn check_vote(&mut self, signer: ReplicaId, vote: &Vote) -> Result<(), String> {
        let votes = &mut self.statements[usize::from(signer)].votes;
        while votes.first_key_value().is_some_and(|(key, _)| key.0 + KEPT_EPOCH_COUNT < vote.epoch)
        {
            votes.pop_first();
        }
        check_unique(votes, (vote.epoch, vote.slot, vote.view, vote.kind), vote.digest)?;
        let configuration = self
            .configurations
            .get(vote.epoch as usize)
            .ok_or_else(|| format!("voted in the undecided epoch {}", vote.epoch))?;
        // A round header supports no cut.
        if configuration.protocol.get_leadership() == Leadership::Fallback
            && (vote.view, vote.kind) == (0, VoteKind::Proposal)
        {
            return Ok(());
        }
        if let Some(cut) = self.choices.find_voted_cut(vote) {
            self.acks.record_vote(signer, cut);
        }
        self.choices.add_vote(signer, vote, configuration.protocol)
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::Cut;
    use wulan_types::testing::{TestCluster, create_header};

    use super::*;

    #[test]
    fn member_may_relay_the_batch_of_its_thief_but_not_sign_a_second_one() {
        let cluster = TestCluster::new(4);
        let [own, stolen, second] = [1, 2, 3].map(|time| {
            let batch =
                Batch::sign(&cluster.create_keyring(2), Default::default(), time, vec![], vec![]);
            PeerMessage::Batch(batch.into())
        });
        for messages in [[&own, &stolen, &second], [&stolen, &stolen, &second]] {
            let mut invariants = Invariants::new(&cluster.genesis, cluster.committee.clone());
            invariants.record_faulty_message(2, &stolen);
            invariants.record_faulty_message(1, &second);
            let results = messages
                .map(|message| invariants.check_message(2, &DiskModel::default(), message).is_ok());
            assert_eq!(results, [true, true, false]);
        }
    }

    #[test]
    fn second_header_at_one_height_is_a_fork() {
        let cluster = TestCluster::new(4);
        let mut invariants = Invariants::new(&cluster.genesis, cluster.committee.clone());
        let protocol = invariants.configurations[0].protocol;
        let create_block = |ledger_time| {
            let header = wulan_types::BlockHeader {
                protocol,
                parent: cluster.committee.cluster_id,
                ledger_time,
                ..create_header(1, &[])
            };
            let (batches, entries, net_positions) = Default::default();
            Arc::new(Block {
                header,
                cut: Cut::default(),
                commitments: None,
                batches,
                entries,
                net_positions,
                decision: Default::default(),
            })
        };
        assert!(invariants.check_block(&create_block(1)).is_ok());
        assert!(invariants.check_block(&create_block(1)).is_ok());
        let violation = invariants.check_block(&create_block(2)).unwrap_err();
        assert!(violation.contains("another replica executed"), "{violation}");
    }
}
