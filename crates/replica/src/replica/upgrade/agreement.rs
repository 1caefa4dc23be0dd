//! The rounds in which replicas agree on the boundary: the last legacy block.
//!
//! A receipt proves that one correct member has logged its block, and no more. So a replica
//! proposes only a boundary that covers the log of every member, and waits for them all. Only a
//! member that the operator declares absent is left out, and it counts as one of the f faults.
//!
//! Faulty members can show different logs to different replicas, so proposals may differ. Each round
//! therefore collects every member's vote. A unanimous round decides. After any other, a replica
//! votes for a value with f + 1 votes, or else for its proposal. Once one replica has decided, all
//! correct ones have voted alike, and no other value can get f + 1 votes.

use std::collections::{BTreeMap, BTreeSet};

use wulan_types::{Author, Generations, ReplicaId, Tally, Threshold, Tip, get_fault_bound};

use crate::{Ballot, UpgradeStatus};

/// Why the upgrade cannot continue yet.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub(super) enum Obstacle {
    #[error(
        "members {0:?} have no intact log or are declared absent, which exceeds the fault bound"
    )]
    TooFewLogs(Vec<ReplicaId>),
    #[error(
        "members {0:?} have not reported their logs; start them, or set upgrade_absent_members = {0:?} in the [replica] table of config.toml"
    )]
    MissingLogs(Vec<ReplicaId>),
    #[error("fetching the blocks up to height {height}, which member {member} reports")]
    MissingBlocks { member: ReplicaId, height: u64 },
    #[error("member {member} reports the invalid block {height}: {fault}; see docs/upgrades.md")]
    InvalidBlock { member: ReplicaId, height: u64, fault: &'static str },
    #[error("members {members:?} report different blocks at height {height}; see docs/upgrades.md")]
    ConflictingLogs { members: [ReplicaId; 2], height: u64 },
    #[error("members {0:?} have not voted on the last block; their status tells why")]
    MissingVotes(Vec<ReplicaId>),
}

/// What a replica does after a complete round.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    Accept(Tip),
    Vote(Tip),
    /// Votes for a valid block that has the end of each member's log among its ancestors.
    Propose(BTreeMap<ReplicaId, Tip>),
}

impl Ballot {
    /// A correct member is at most one round ahead of a member that it waits for.
    fn get_vote(&self, round: u32) -> Option<Tip> {
        (self.round >= round).then_some(if self.round == round {
            self.vote
        } else {
            self.previous_vote
        })
    }
}

impl UpgradeStatus {
    fn get_log_end(&self) -> Tip {
        let (Self::Voting { log_end: tip, .. } | Self::Accepted(tip)) = *self;
        tip
    }

    fn get_vote(&self, round: u32) -> Option<Tip> {
        match *self {
            Self::Voting { ballot, .. } => ballot?.get_vote(round),
            Self::Accepted(boundary) => Some(boundary),
        }
    }
}

#[derive(Default)]
pub(super) struct Agreement {
    statuses: Tally<UpgradeStatus>,
    pub ballot: Option<Ballot>,
}

/// Returns the most frequent of `tips`, if a correct member is among its senders.
fn find_common_tip(generations: &Generations, tips: &[Tip]) -> Option<Tip> {
    let counts = tips.iter().map(|tip| (tips.iter().filter(|&other| other == tip).count(), *tip));
    let (count, tip) = counts.max()?;
    (count >= generations.get_threshold(Threshold::UpgradeBoundary)).then_some(tip)
}

impl Agreement {
    pub fn record_status(
        &mut self,
        generations: &Generations,
        author: Author,
        status: UpgradeStatus,
    ) {
        self.statuses.set_statement(generations, author, status);
    }

    pub fn get_next_round(&self) -> u32 {
        self.ballot.map_or(0, |ballot| ballot.round + 1)
    }

    /// Ignores a repeated record of the log.
    pub fn set_vote(&mut self, round: u32, vote: Tip) {
        if round >= self.get_next_round() {
            let previous_vote = self.ballot.map_or(vote, |ballot| ballot.vote);
            self.ballot = Some(Ballot { round, vote, previous_vote });
        }
    }

    pub fn select_step(
        &self,
        generations: &Generations,
        member_count: usize,
        absent_members: &BTreeSet<ReplicaId>,
    ) -> Result<Step, Obstacle> {
        let mut statuses: BTreeMap<_, _> = self.statuses.list_statements(generations).collect();
        let acceptances = statuses.values().filter(|own| matches!(own, UpgradeStatus::Accepted(_)));
        let boundaries: Vec<_> = acceptances.map(|status| status.get_log_end()).collect();
        if let Some(boundary) = find_common_tip(generations, &boundaries) {
            return Ok(Step::Accept(boundary));
        }
        statuses.retain(|member, _| !absent_members.contains(member));
        let list_members = |predicate: &dyn Fn(&ReplicaId) -> bool| -> Vec<_> {
            (0..member_count as ReplicaId).filter(predicate).collect()
        };
        let faulty_members = list_members(&|member| {
            absent_members.contains(member)
                || matches!(
                    statuses.get(member),
                    Some(UpgradeStatus::Voting { is_log_intact: false, .. })
                )
        });
        if faulty_members.len() > get_fault_bound(member_count) {
            return Err(Obstacle::TooFewLogs(faulty_members));
        }
        let missing_members = list_members(&|member| {
            !absent_members.contains(member) && !statuses.contains_key(member)
        });
        if !missing_members.is_empty() {
            return Err(Obstacle::MissingLogs(missing_members));
        }
        if let Some(Ballot { round, vote, .. }) = self.ballot {
            let votes: Option<Vec<_>> = statuses.values().map(|own| own.get_vote(round)).collect();
            let votes = votes.ok_or_else(|| {
                Obstacle::MissingVotes(list_members(&|member| {
                    statuses.get(member).is_some_and(|status| status.get_vote(round).is_none())
                }))
            })?;
            if votes.iter().all(|&other| other == vote) {
                return Ok(Step::Accept(vote));
            }
            if let Some(vote) = find_common_tip(generations, &votes) {
                return Ok(Step::Vote(vote));
            }
        }
        Ok(Step::Propose(statuses.iter().map(|(&id, status)| (id, status.get_log_end())).collect()))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, seq::IndexedRandom};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Correct replicas propose lower positions.
    const INVALID_POSITION: u64 = 3;
    const ATTACK_STEP_COUNT: usize = 400;

    fn create_tip(position: u64) -> Tip {
        Tip { position, ..Tip::default() }
    }

    fn create_status(ballot: Option<Ballot>) -> UpgradeStatus {
        UpgradeStatus::Voting { log_end: create_tip(0), is_log_intact: true, ballot }
    }

    /// Half of the time a faulty member repeats the receiver's `ballot`, so that it may decide alone.
    fn forge_status(random: &mut ChaCha8Rng, ballot: Option<Ballot>) -> UpgradeStatus {
        let vote = create_tip(random.random_range(0..=INVALID_POSITION));
        match random.random_range(0..4) {
            0 => UpgradeStatus::Accepted(vote),
            1 => create_status(ballot.map(|ballot| Ballot { vote, ..ballot })),
            _ => create_status(ballot),
        }
    }

    /// Statuses are delayed and reordered, proposals differ, and f members equivocate until they are
    /// declared absent. Returns the last status of each correct member.
    fn run_agreement(random: &mut ChaCha8Rng, member_count: usize) -> Vec<UpgradeStatus> {
        let correct_count = member_count - get_fault_bound(member_count);
        let generations = Generations::new(member_count);
        let mut agreements: Vec<_> = (0..correct_count).map(|_| Agreement::default()).collect();
        let mut sent_statuses = vec![vec![create_status(None)]; correct_count];
        for step_index in 0..2 * ATTACK_STEP_COUNT {
            let (is_attack, index) =
                (step_index < ATTACK_STEP_COUNT, random.random_range(0..correct_count));
            let agreement = &mut agreements[index];
            if matches!(sent_statuses[index].last(), Some(UpgradeStatus::Accepted(_))) {
                continue;
            }
            for sender in 0..member_count {
                let status = match sent_statuses.get(sender) {
                    Some(sent) if is_attack && random.random_bool(0.3) => {
                        *sent.choose(random).unwrap()
                    }
                    Some(sent) => *sent.last().unwrap(),
                    None => forge_status(random, agreement.ballot),
                };
                agreement.record_status(&generations, (sender as ReplicaId).into(), status);
            }
            let faulty_members = correct_count as ReplicaId..member_count as ReplicaId;
            let absent_members = faulty_members.filter(|_| !is_attack).collect();
            let vote = match agreement.select_step(&generations, member_count, &absent_members) {
                Ok(Step::Accept(boundary)) => {
                    sent_statuses[index].push(UpgradeStatus::Accepted(boundary));
                    continue;
                }
                Ok(Step::Vote(vote)) => vote,
                Ok(Step::Propose(_)) if is_attack => {
                    create_tip(random.random_range(0..INVALID_POSITION))
                }
                Ok(Step::Propose(_)) => create_tip(0),
                Err(_) => continue,
            };
            agreement.set_vote(agreement.get_next_round(), vote);
            sent_statuses[index].push(create_status(agreement.ballot));
        }
        sent_statuses.iter().map(|sent| *sent.last().unwrap()).collect()
    }

    #[test]
    fn correct_members_accept_one_correct_proposal_whatever_faulty_members_send() {
        for seed in 0..3_000 {
            let member_count = [4, 5, 7][seed as usize % 3];
            let statuses = run_agreement(&mut ChaCha8Rng::seed_from_u64(seed), member_count);
            assert!(
                matches!(statuses[0], UpgradeStatus::Accepted(tip) if tip.position < INVALID_POSITION)
                    && statuses.iter().all(|status| *status == statuses[0]),
                "seed {seed}: {statuses:?}"
            );
        }
    }
}
