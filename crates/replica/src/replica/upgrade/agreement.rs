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
//!
//! No member is awaited if a quorum of logs end at one block and hold no vote above it, since a commit
//! takes a quorum too. A replica that sees this before its first vote marks that vote as final, and a
//! quorum of such votes decides. Whoever completes round 0 then sees f + 1 of them, and follows them.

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
    /// Votes for the end of the own log, which has no committed successor.
    VoteAsFinal,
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

    fn get_final_vote(&self) -> Option<Tip> {
        match *self {
            Self::Voting { ballot, .. } => ballot?.final_vote,
            Self::Accepted(boundary) => Some(boundary),
        }
    }

    fn excludes_successor(&self, tip: Tip) -> bool {
        match *self {
            Self::Voting { log_end, is_log_intact, has_open_votes, .. } => {
                log_end == tip && is_log_intact && !has_open_votes
            }
            Self::Accepted(boundary) => boundary == tip,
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
            let final_vote = self.ballot.and_then(|ballot| ballot.final_vote);
            self.ballot = Some(Ballot { round, vote, previous_vote, final_vote });
        }
    }

    /// Ignores a repeated record of the log.
    pub fn set_final_vote(&mut self, vote: Tip) {
        let final_vote = Some(vote);
        self.ballot.get_or_insert(Ballot { round: 0, vote, previous_vote: vote, final_vote });
    }

    pub fn select_step(
        &self,
        generations: &Generations,
        member_count: usize,
        absent_members: &BTreeSet<ReplicaId>,
        log_end: Tip,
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
        let quorum = generations.get_threshold(Threshold::FinalLegacyBlock);
        let final_votes: Vec<_> =
            statuses.values().filter_map(|own| own.get_final_vote()).collect();
        let final_tip = find_common_tip(generations, &final_votes);
        if let Some(tip) = final_tip
            && final_votes.iter().filter(|&&vote| vote == tip).count() >= quorum
        {
            return Ok(Step::Accept(tip));
        }
        if self.ballot.is_none()
            && statuses.values().filter(|own| own.excludes_successor(log_end)).count() >= quorum
        {
            return Ok(Step::VoteAsFinal);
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
            // After round 0, a unanimous round may have chosen a valid block that a liar has invented.
            let final_tip = final_tip.filter(|_| round == 0);
            if let Some(vote) = final_tip.or_else(|| find_common_tip(generations, &votes)) {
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

    /// Which correct members hold a vote above their last block.
    #[derive(Clone, Copy, PartialEq)]
    enum OpenVotes {
        All,
        /// At most f, so that the faulty members decide who sees a quorum without any.
        Few,
        None,
    }

    fn create_status(has_open_votes: bool, ballot: Option<Ballot>) -> UpgradeStatus {
        UpgradeStatus::Voting {
            log_end: create_tip(0),
            is_log_intact: true,
            has_open_votes,
            ballot,
        }
    }

    /// Half of the time a faulty member repeats the receiver's `ballot`, so that it may decide alone.
    fn forge_status(
        random: &mut ChaCha8Rng,
        open_votes: OpenVotes,
        mut ballot: Option<Ballot>,
    ) -> UpgradeStatus {
        let vote = create_tip(random.random_range(0..=INVALID_POSITION));
        let has_open_votes = open_votes == OpenVotes::All || random.random();
        if open_votes != OpenVotes::All
            && let Some(ballot) = &mut ballot
        {
            ballot.final_vote = *[None, Some(vote), Some(create_tip(0))].choose(random).unwrap();
        }
        match random.random_range(0..4) {
            0 => UpgradeStatus::Accepted(vote),
            1 => create_status(has_open_votes, ballot.map(|ballot| Ballot { vote, ..ballot })),
            _ => create_status(has_open_votes, ballot),
        }
    }

    /// Statuses are delayed and reordered, proposals differ, and f members equivocate until they are
    /// declared absent, which [`OpenVotes::None`] never does. Returns the last status of each correct member.
    fn run_agreement(
        random: &mut ChaCha8Rng,
        member_count: usize,
        open_votes: OpenVotes,
    ) -> Vec<UpgradeStatus> {
        let correct_count = member_count - get_fault_bound(member_count);
        let generations = Generations::new(member_count);
        let mut agreements: Vec<_> = (0..correct_count).map(|_| Agreement::default()).collect();
        let open_count = match open_votes {
            OpenVotes::All => correct_count,
            OpenVotes::Few => random.random_range(1..=get_fault_bound(member_count)),
            OpenVotes::None => 0,
        };
        let create_first_statuses = |index| vec![create_status(index < open_count, None)];
        let mut sent_statuses = Vec::from_iter((0..correct_count).map(create_first_statuses));
        // In a long attack, some forged status ends the agreement by chance.
        let attack_step_count = match open_votes {
            OpenVotes::All => ATTACK_STEP_COUNT,
            _ => random.random_range(0..10 * member_count),
        };
        for step_index in 0..2 * ATTACK_STEP_COUNT {
            let (is_attack, index) =
                (step_index < attack_step_count, random.random_range(0..correct_count));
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
                    None if !is_attack && open_votes == OpenVotes::None => {
                        create_status(true, None)
                    }
                    None => forge_status(random, open_votes, agreement.ballot),
                };
                agreement.record_status(&generations, (sender as ReplicaId).into(), status);
            }
            let faulty_members = correct_count as ReplicaId..member_count as ReplicaId;
            let absent_members =
                faulty_members.filter(|_| !is_attack && open_votes != OpenVotes::None).collect();
            let step =
                agreement.select_step(&generations, member_count, &absent_members, create_tip(0));
            let vote = match step {
                Ok(Step::Accept(boundary)) => {
                    sent_statuses[index].push(UpgradeStatus::Accepted(boundary));
                    continue;
                }
                Ok(Step::Vote(vote)) => vote,
                Ok(Step::VoteAsFinal) => {
                    agreement.set_final_vote(create_tip(0));
                    sent_statuses[index].push(create_status(index < open_count, agreement.ballot));
                    continue;
                }
                Ok(Step::Propose(_)) if is_attack => {
                    create_tip(random.random_range(0..INVALID_POSITION))
                }
                Ok(Step::Propose(_)) => create_tip(0),
                Err(_) => continue,
            };
            agreement.set_vote(agreement.get_next_round(), vote);
            sent_statuses[index].push(create_status(index < open_count, agreement.ballot));
        }
        sent_statuses.iter().map(|sent| *sent.last().unwrap()).collect()
    }

    fn check_agreement(open_votes: OpenVotes) {
        for seed in 0..3_000 {
            let member_count = [4, 5, 7][seed as usize % 3];
            let statuses =
                run_agreement(&mut ChaCha8Rng::seed_from_u64(seed), member_count, open_votes);
            assert!(
                matches!(statuses[0], UpgradeStatus::Accepted(tip) if tip.position < INVALID_POSITION)
                    && statuses.iter().all(|status| *status == statuses[0]),
                "seed {seed}: {statuses:?}"
            );
        }
    }

    #[test]
    fn correct_members_accept_one_correct_proposal_whatever_faulty_members_send() {
        check_agreement(OpenVotes::All);
    }

    #[test]
    fn final_votes_of_some_members_do_not_split_the_result() {
        check_agreement(OpenVotes::Few);
    }

    #[test]
    fn logs_without_open_votes_need_no_member_to_be_declared_absent() {
        check_agreement(OpenVotes::None);
    }

    /// Member 3 lies. It may have let member 0 decide: on final votes in round 0, or unanimously in round 1.
    #[test]
    fn final_votes_prevail_only_in_the_first_round() {
        let generations = Generations::new(4);
        for (round, positions, final_voters, expected_position) in
            [(0, [0, 0, 1, 1], [0, 1], 0), (1, [1, 1, 1, 0], [1, 3], 1)]
        {
            let mut agreement = Agreement::default();
            agreement.set_vote(round, create_tip(positions[2]));
            for (member, vote) in (0..).zip(positions.map(create_tip)) {
                let final_vote = final_voters.contains(&member).then(|| create_tip(0));
                let ballot = Some(Ballot { round, vote, previous_vote: vote, final_vote });
                let author = generations.get_author(member);
                agreement.record_status(&generations, author, create_status(true, ballot));
            }
            let step = agreement.select_step(&generations, 4, &BTreeSet::new(), create_tip(0));
            assert_eq!(step, Ok(Step::Vote(create_tip(expected_position))), "round {round}");
        }
    }
}
