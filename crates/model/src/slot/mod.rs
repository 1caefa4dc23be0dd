//! One slot of a stable-leader protocol: both commit paths, the view change and restarts.
//!
//! The attacker leads every view, and hands each replica any cut that some reports permit. That
//! covers correct leaders, equivocating ones and `leaderless`. Every message that was ever sent can
//! arrive at any time, so a step that needs a threshold of messages counts all of them at once.

mod coded;
mod early_receipts;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use itertools::{Itertools, iproduct};
use stateright::{Model, Property};
use wulan_types::{Generations, ReplicaId, Tally, Threshold, get_fault_bound};

pub use self::coded::{AVAILABILITY, TAKEOVER};
pub use self::early_receipts::{DURABILITY, FINALITY, RETRIEVAL};
use crate::Defect;
use crate::membership::{Membership, RepairKind, RepairStep};
use crate::safe_value::{Ballot, Cut, Report, find_forced_cut};

const MAX_VIEW_COUNT: usize = 4;

pub const AGREEMENT: &str = "at most one cut is decided";

#[derive(Debug, Clone, Copy)]
pub struct SlotModel {
    pub replica_count: usize,
    /// From 2 to 4.
    pub view_count: u8,
    pub repair_count: usize,
    pub has_fast_path: bool,
    pub is_coded: bool,
    pub has_early_receipts: bool,
    pub defect: Option<Defect>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Action {
    /// The log decides the slot's epoch, which fixes the generations that vote in it.
    StartEpoch,
    Prepare {
        replica: ReplicaId,
        ballot: Ballot,
    },
    /// Locks the own prepare vote, and sends the commit vote.
    Commit {
        replica: ReplicaId,
        ballot: Ballot,
    },
    /// Leaves the previous view, and sends the report.
    EnterView {
        replica: ReplicaId,
        view: u8,
    },
    Restart {
        replica: ReplicaId,
    },
    /// A correct replica buffers the claim of the faulty `member` to have decided `cut`.
    BufferClaim {
        member: ReplicaId,
        cut: Cut,
    },
    /// Syncs and acks the own shard of the coded batch.
    StoreShard {
        replica: ReplicaId,
    },
    /// Sends the token of a vote, and loses power before that vote is synced.
    SendUnsyncedToken {
        replica: ReplicaId,
        ballot: Ballot,
        is_commit: bool,
    },
    Repair(RepairStep),
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct BallotSet(u8);

impl BallotSet {
    fn get_bit(ballot: Ballot) -> u8 {
        1 << (2 * ballot.view + ballot.cut as u8)
    }

    fn insert_ballot(&mut self, ballot: Ballot) {
        self.0 |= Self::get_bit(ballot);
    }

    fn contains_ballot(self, ballot: Ballot) -> bool {
        self.0 & Self::get_bit(ballot) != 0
    }
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    view: u8,
    latest: Report,
    sent_prepares: BallotSet,
    sent_commits: BallotSet,
    prepare_tokens: BallotSet,
    commit_tokens: BallotSet,
    sent_reports: [Option<Report>; MAX_VIEW_COUNT],
    buffered_claim: Option<Cut>,
    has_shard: bool,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct State {
    membership: Arc<Membership>,
    /// The generations that vote in the epoch, once it has started.
    voters: Option<Arc<Generations>>,
    replicas: Vec<Replica>,
}

impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let replicas = (0..).zip(&self.replicas).map(|(id, replica)| (self.is_voter(id), replica));
        self.membership.hash_symmetric(&replicas.collect_vec(), hasher);
    }
}

impl State {
    /// A member whose repair is ordered after the epoch's start votes only in later epochs.
    fn is_voter(&self, id: ReplicaId) -> bool {
        let author = self.membership.get_granted_generations().get_author(id);
        self.voters.as_ref().is_some_and(|voters| voters.is_current(author))
    }

    /// Counts the replicas that satisfy `has_sent`, together with every compromised author.
    fn reaches_threshold(&self, threshold: Threshold, has_sent: impl Fn(&Replica) -> bool) -> bool {
        let Some(voters) = &self.voters else { return false };
        let senders = self.replicas.iter().positions(has_sent);
        let authors = senders.map(|index| voters.get_author(index as ReplicaId));
        let mut tally = Tally::default();
        for author in authors.chain(self.membership.get_compromised_authors().iter().copied()) {
            tally.add_statement(voters, author, ());
        }
        tally.reaches_threshold(voters, threshold)
    }

    fn has_prepares(&self, ballot: Ballot, threshold: Threshold) -> bool {
        self.reaches_threshold(threshold, |replica| replica.sent_prepares.contains_ballot(ballot))
    }

    fn has_slow_commit(&self, ballot: Ballot) -> bool {
        self.reaches_threshold(Threshold::Commit, |replica| {
            replica.sent_commits.contains_ballot(ballot)
        })
    }

    fn has_repaired_committer(&self, kind: RepairKind) -> bool {
        (0..).zip(&self.replicas).any(|(id, replica)| {
            self.membership.is_repaired(id, kind) && replica.latest.lock.is_some()
        })
    }
}

fn list_ballots(view_count: u8) -> impl Iterator<Item = Ballot> + Clone {
    iproduct!(0..view_count, Cut::ALL).map(|(view, cut)| Ballot { view, cut })
}

impl SlotModel {
    fn has_fast_commit(&self, state: &State, ballot: Ballot) -> bool {
        self.has_fast_path && state.has_prepares(ballot, Threshold::FastCommit)
    }

    /// Returns whether the messages exist on which a correct replica decides `cut`.
    fn is_decided(&self, state: &State, cut: Cut) -> bool {
        let claims = state.replicas.iter().filter(|replica| replica.buffered_claim == Some(cut));
        claims.count() > get_fault_bound(self.replica_count)
            || list_ballots(self.view_count)
                .filter(|ballot| ballot.cut == cut)
                .any(|ballot| state.has_slow_commit(ballot) || self.has_fast_commit(state, ballot))
    }

    /// Lists every set of reports that can start `view`, and has `min_correct_count` correct ones.
    /// A forged report has any vote, and any lock for which a certificate can exist.
    fn list_report_sets(
        &self,
        state: &State,
        view: u8,
        min_correct_count: usize,
    ) -> impl Iterator<Item = Vec<Report>> {
        let votes = list_ballots(view).filter(|_| self.has_fast_path);
        let locks = list_ballots(view).filter(|&lock| state.has_prepares(lock, Threshold::Lock));
        let forged_reports =
            iproduct!(locks.map(Some).chain([None]), votes.map(Some).chain([None]))
                .map(|(lock, vote)| Report { vote, lock })
                .collect_vec();
        let forger_count = (state.membership.get_compromised_authors().iter())
            .filter(|&&author| state.voters.as_ref().is_some_and(|all| all.is_current(author)))
            .count();
        let quorum = Threshold::SafeValue.get_size(self.replica_count);
        let reports = state
            .replicas
            .iter()
            .filter_map(move |replica| replica.sent_reports[usize::from(view)]);
        (reports.powerset().filter(move |reports| reports.len() >= min_correct_count))
            .cartesian_product(0..=forger_count)
            .filter(move |(reports, forged_count)| reports.len() + forged_count >= quorum)
            .flat_map(move |(reports, forged_count)| {
                (forged_reports.clone().into_iter().combinations_with_replacement(forged_count))
                    .map(move |forged| [&reports[..], &forged].concat())
            })
    }

    /// Lists the cuts for which a valid proposal in `view` can exist.
    fn list_proposable_cuts(&self, state: &State, view: u8) -> Vec<Cut> {
        if view == 0 {
            return Cut::ALL.into();
        }
        let fault_bound = get_fault_bound(self.replica_count);
        let mut forced_cuts = (self.list_report_sets(state, view, 0))
            .map(|reports| find_forced_cut(&reports, fault_bound, self.defect));
        match forced_cuts.next() {
            None => Vec::new(),
            Some(Some(cut)) if forced_cuts.all(|other| other == Some(cut)) => vec![cut],
            Some(_) => Cut::ALL.into(),
        }
    }

    fn add_voter_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut cuts_by_view = [const { None }; MAX_VIEW_COUNT];
        for replica in state.membership.list_correct().filter(|&id| state.is_voter(id)) {
            let voter @ Replica { view, latest, .. } = state.replicas[usize::from(replica)];
            match latest.vote.filter(|vote| vote.view == view) {
                None => {
                    let cuts = cuts_by_view[usize::from(view)]
                        .get_or_insert_with(|| self.list_proposable_cuts(state, view));
                    let ballots = (cuts.iter().map(|&cut| Ballot { view, cut }))
                        .filter(|&ballot| self.permits_vote(state, &voter, ballot));
                    actions.extend(ballots.map(|ballot| Action::Prepare { replica, ballot }));
                }
                Some(ballot) if state.has_prepares(ballot, Threshold::Lock) => {
                    actions.push(Action::Commit { replica, ballot });
                }
                Some(_) => {}
            }
            if view + 1 < self.view_count {
                actions.push(Action::EnterView { replica, view: view + 1 });
            }
            actions.push(Action::Restart { replica });
            actions.extend(self.is_coded.then_some(Action::StoreShard { replica }));
            actions.extend(self.list_unsynced_tokens(state, replica));
        }
    }
}

impl Model for SlotModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let replicas = vec![Replica::default(); self.replica_count];
        vec![State { membership: Membership::new(self.replica_count), voters: None, replicas }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let membership = &state.membership;
        // A repair that is ordered later completes only after every correct replica has left the epoch.
        if state.voters.is_none() || self.defect == Some(Defect::RepairEndsInOldEpoch) {
            let steps = membership.list_steps(self.repair_count, self.defect);
            actions.extend(steps.into_iter().map(Action::Repair));
        }
        if state.voters.is_none() && membership.find_member_under_repair().is_none() {
            actions.push(Action::StartEpoch);
        }
        if self.defect == Some(Defect::BufferedDecisionClaims) {
            let claims = membership.list_faulty().cartesian_product(Cut::ALL);
            actions.extend(claims.map(|(member, cut)| Action::BufferClaim { member, cut }));
        }
        self.add_voter_actions(state, actions);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::StartEpoch => {
                state.voters = Some(Arc::new(state.membership.get_granted_generations().clone()));
            }
            Action::Prepare { replica, ballot } => {
                let replica = &mut state.replicas[usize::from(replica)];
                replica.latest.vote = Some(ballot);
                replica.sent_prepares.insert_ballot(ballot);
                replica.prepare_tokens.insert_ballot(ballot);
            }
            Action::Commit { replica, ballot } => {
                let replica = &mut state.replicas[usize::from(replica)];
                replica.latest.lock = Some(ballot);
                replica.sent_commits.insert_ballot(ballot);
                replica.commit_tokens.insert_ballot(ballot);
            }
            Action::SendUnsyncedToken { replica, ballot, is_commit } => {
                let Replica { prepare_tokens, commit_tokens, .. } =
                    &mut state.replicas[usize::from(replica)];
                if is_commit { commit_tokens } else { prepare_tokens }.insert_ballot(ballot);
            }
            Action::EnterView { replica, view } => {
                let replica = &mut state.replicas[usize::from(replica)];
                let vote = replica.latest.vote.filter(|_| self.has_fast_path);
                replica.view = view;
                replica.sent_reports[usize::from(view)]
                    .get_or_insert(Report { vote, ..replica.latest });
            }
            Action::Restart { replica } => {
                let Replica { view, latest, .. } = &mut state.replicas[usize::from(replica)];
                match self.defect {
                    Some(Defect::VolatileVote) => latest.vote = None,
                    Some(Defect::VolatileLock) => latest.lock = None,
                    Some(Defect::VolatileView) => *view = latest.vote.map_or(0, |vote| vote.view),
                    // All three are synced before the messages that depend on them.
                    _ => {}
                }
            }
            Action::BufferClaim { member, cut } => {
                state.replicas[usize::from(member)].buffered_claim.get_or_insert(cut);
            }
            Action::StoreShard { replica } => state.replicas[usize::from(replica)].has_shard = true,
            Action::Repair(step) => {
                state.membership = state.membership.apply_step(step, &mut state.replicas);
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        const INITIAL: Ballot = Ballot { view: 0, cut: Cut::First };
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        let mut properties = vec![
            always(AGREEMENT, |model, state| {
                !Cut::ALL.iter().all(|&cut| model.is_decided(state, cut))
            }),
            sometimes("two views commit the same cut", |_, state| {
                state.has_slow_commit(INITIAL)
                    && state.has_slow_commit(Ballot { view: 1, ..INITIAL })
            }),
            sometimes("a later view commits another cut than a replica has locked", |_, state| {
                state.replicas.iter().any(|replica| replica.latest.lock == Some(INITIAL))
                    && state.has_slow_commit(Ballot { view: 1, cut: Cut::Second })
            }),
        ];
        if self.has_fast_path {
            properties.push(sometimes("votes alone force a fast commit's cut", |model, state| {
                state.replicas.iter().all(|replica| replica.latest.lock.is_none())
                    && model.has_fast_commit(state, INITIAL)
                    && model.list_proposable_cuts(state, 1) == [INITIAL.cut]
            }));
        }
        if self.is_coded {
            properties.extend(self.list_coded_properties());
        }
        if self.has_early_receipts {
            properties.extend(self.list_receipt_properties());
        }
        if self.repair_count > 0 {
            properties.push(sometimes("a member commits after its rejoin", |_, state| {
                state.has_repaired_committer(RepairKind::Rejoin)
            }));
            properties.push(sometimes("a member commits with new keys", |_, state| {
                state.has_repaired_committer(RepairKind::KeyChange)
            }));
        }
        properties
    }
}
