//! The protocols' records in a legacy log, and the cut that they force in a slot.
//!
//! The rules are those of the view changes of releases 0.3.0 and 0.4.0: any quorum of intact logs
//! determines each cut that a correct member may have committed.

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use wulan_types::{
    BlockHeader, Committee, Cut, Digest, Epoch, EpochConfiguration, ProtocolKind, SignatureSet,
    Signed, Slot, Threshold, View, Vote, VoteKind, decode, hash_value,
};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct Ballot {
    view: View,
    slot: Slot,
    digest: Digest,
}

/// The prepare votes of a quorum.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Certificate {
    kind: VoteKind,
    ballot: Ballot,
    signatures: SignatureSet,
}

/// The first two kinds of record of every protocol but HotStuff-2. The others force no cut.
#[derive(BorshSerialize, BorshDeserialize)]
enum SlotRecord {
    Vote(Signed<Vote>, Cut),
    Lock(Certificate),
}

/// HotStuff-2's only kind of record: a block that the member has proposed or voted for.
#[derive(BorshSerialize, BorshDeserialize)]
struct ChainBlock {
    vote: Signed<Vote>,
    parent: Option<Certificate>,
    cut: Cut,
}

impl ChainBlock {
    fn compute_ballot(&self) -> Ballot {
        let Vote { view, slot, .. } = self.vote.value;
        let parent = self.parent.as_ref().map(|certificate| certificate.ballot);
        Ballot { view, slot, digest: hash_value("chain-block", &(view, parent, &self.cut)) }
    }
}

#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct LoggedVotes {
    /// The records of the slots after the certified block.
    pub records: Vec<((Epoch, Slot), Vec<u8>)>,
    /// Whether the member has not voted since a rejoin, which lost its earlier votes.
    pub has_lost_votes: bool,
}

fn get_last_slot(header: Option<&BlockHeader>) -> (Epoch, Slot) {
    header.map_or((0, 0), |header| {
        (header.epoch, if header.ends_epoch { Slot::MAX } else { header.slot })
    })
}

impl LoggedVotes {
    /// A record does not name its protocol, so every reading counts: a wrong one only keeps it longer.
    /// Under all four versions, the record of a vote starts with the leader's [`Vote`].
    pub fn add_record(&mut self, epoch: Epoch, payload: Vec<u8>) {
        let readings = [Some(&payload[..]), payload.strip_prefix(&[0])].into_iter().flatten();
        let votes = readings.filter_map(|mut bytes| Vote::deserialize(&mut bytes).ok());
        let mut slot = votes.filter(|vote| vote.epoch == epoch).map(|vote| vote.slot).max();
        if let Ok(SlotRecord::Lock(lock)) = decode(&payload) {
            slot = slot.max(Some(lock.ballot.slot));
        }
        self.has_lost_votes &= slot.is_none();
        self.records.extend(slot.map(|slot| ((epoch, slot), payload)));
    }

    pub fn remove_records_up_to(&mut self, header: Option<&BlockHeader>) {
        self.records.retain(|&(slot, _)| slot > get_last_slot(header));
    }

    /// Returns whether the member cannot have voted for a successor of the block with `header`.
    pub fn excludes_successor(&self, header: Option<&BlockHeader>) -> bool {
        !self.has_lost_votes && self.records.iter().all(|&(slot, _)| slot <= get_last_slot(header))
    }
}

/// The records that at least a quorum of members have logged in one epoch.
pub(super) struct EpochVotes<'a> {
    pub configuration: &'a EpochConfiguration,
    pub committee: &'a Committee,
    pub logs: Vec<&'a LoggedVotes>,
}

impl EpochVotes<'_> {
    /// Lists the cuts of the slots after `executed_slot`, up to the first that no member has committed.
    pub fn list_forced_cuts(&self, executed_slot: Slot) -> Vec<Cut> {
        if self.configuration.protocol == ProtocolKind::HotStuff2 {
            return self.list_chained_cuts(executed_slot);
        }
        let logs = self.decode_logs();
        (executed_slot + 1..).map_while(|slot| self.select_cut(&logs, slot)).collect()
    }

    fn decode_logs<T: BorshDeserialize>(&self) -> Vec<Vec<T>> {
        let decode_log = |log: &&LoggedVotes| {
            let records =
                log.records.iter().filter(|((epoch, _), _)| *epoch == self.configuration.epoch);
            records.filter_map(|(_, payload)| decode(payload).ok()).collect()
        };
        self.logs.iter().map(decode_log).collect()
    }

    fn verify_certificate(&self, Certificate { ballot, signatures, .. }: &Certificate) -> bool {
        let (epoch, configuration_digest) =
            (self.configuration.epoch, self.configuration.compute_digest());
        let Ballot { view, slot, digest } = *ballot;
        // A leader's prepare vote is its proposal.
        let is_valid = |&(signer, signature)| {
            [VoteKind::Prepare, VoteKind::Proposal].into_iter().any(|kind| {
                let value = Vote { epoch, configuration_digest, kind, view, slot, digest };
                self.committee.verify_signed(&Signed { value, signer, signature })
            })
        };
        signatures.len() >= self.committee.get_threshold(Threshold::Lock)
            && signatures.is_sorted_by(|left, right| left.0 < right.0)
            && signatures.iter().all(is_valid)
    }

    /// A slow commit leaves a lock in every quorum of logs, and a fast one a vote in every correct
    /// log. The evidence of the highest view wins, and on a tie the lock.
    fn select_cut(&self, logs: &[Vec<SlotRecord>], slot: Slot) -> Option<Cut> {
        let (mut votes, mut locks, mut cuts) = (Vec::new(), Vec::new(), Vec::new());
        for log in logs {
            let (mut own_votes, mut own_locks) = (Vec::new(), Vec::new());
            for record in log {
                match record {
                    SlotRecord::Vote(vote, cut) if vote.value.slot == slot => {
                        own_votes.push((cut.compute_digest(), vote.value.view));
                        cuts.push(cut);
                    }
                    SlotRecord::Lock(lock) if lock.ballot.slot == slot => own_locks.push(lock),
                    _ => {}
                }
            }
            votes.extend(own_votes.into_iter().max_by_key(|&(_, view)| view));
            locks.extend(own_locks.into_iter().max_by_key(|lock| lock.ballot));
        }
        let has_fast_path = matches!(
            self.configuration.protocol,
            ProtocolKind::Zyzzyva | ProtocolKind::Sbft | ProtocolKind::Leaderless
        );
        // This is more than f and more than half of the logs, so at most one digest reaches it.
        let threshold = logs.len() - self.committee.get_fault_bound();
        votes.sort_unstable_by(|left, right| right.cmp(left));
        let fast_vote = (votes.chunk_by(|left, right| left.0 == right.0))
            .find_map(|matching_votes| matching_votes.get(threshold - 1).copied())
            .filter(|_| has_fast_path);
        let lock = self.select_highest_ballot(locks).map(|ballot| (ballot.digest, ballot.view));
        let (digest, _) = fast_vote.into_iter().chain(lock).max_by_key(|&(_, view)| view)?;
        cuts.into_iter().find(|cut| cut.compute_digest() == digest).cloned()
    }

    fn select_highest_ballot(&self, certificates: Vec<&Certificate>) -> Option<Ballot> {
        let mut certificates =
            certificates.into_iter().sorted_by_key(|certificate| certificate.ballot);
        certificates.rfind(|certificate| self.verify_certificate(certificate)).map(|own| own.ballot)
    }

    /// A quorum has logged the certificate of each committed block, and all later certificates extend it.
    fn list_chained_cuts(&self, executed_slot: Slot) -> Vec<Cut> {
        let logs = self.decode_logs::<ChainBlock>();
        let certificates = logs.iter().filter_map(|log| {
            log.iter().filter_map(|block| block.parent.as_ref()).max_by_key(|parent| parent.ballot)
        });
        let blocks = std::collections::BTreeMap::from_iter(
            logs.iter().flatten().map(|block| (block.compute_ballot(), block)),
        );
        let find_block =
            |ballot: Ballot| blocks.get(&ballot).filter(|_| ballot.slot > executed_slot);
        let highest = self.select_highest_ballot(certificates.collect()).and_then(find_block);
        let chain = Vec::from_iter(std::iter::successors(highest, |block| {
            find_block(block.parent.as_ref()?.ballot)
        }));
        let is_complete =
            chain.last().is_some_and(|block| block.vote.value.slot == executed_slot + 1);
        chain.into_iter().rev().filter(|_| is_complete).map(|block| block.cut.clone()).collect()
    }
}

#[cfg(test)]
mod tests;
