//! The faulty set, and the repairs that move it.
//!
//! Exactly f members are faulty, since a faulty member may also behave correctly or crash.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use itertools::Itertools;
use wulan_types::{Author, Generations, ReplicaId, get_fault_bound};

use crate::Defect;

const MAX_REPAIR_COUNT: usize = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum RepairKind {
    /// The member keeps its keys. Any statement of its old incarnation may still arrive.
    Rejoin,
    /// The attacker keeps the retired keys.
    KeyChange,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum RepairStep {
    /// The log grants the next generation of `member`.
    Order {
        member: ReplicaId,
        kind: RepairKind,
    },
    Execute {
        replica: ReplicaId,
    },
    /// `member` becomes correct, with an empty disk, and `next_faulty` fails.
    Complete {
        member: ReplicaId,
        next_faulty: ReplicaId,
    },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    is_faulty: bool,
    is_under_repair: bool,
    /// Whether this replica has yet to execute the latest repair.
    is_lagging: bool,
    repairs: [Option<RepairKind>; MAX_REPAIR_COUNT],
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Membership {
    /// Determines the other fields, up to the order of the repairs.
    members: Vec<Member>,
    granted: Generations,
    /// The generations before the latest repair.
    previous: Generations,
    /// Every author that has been faulty. Its messages may arrive at any later time.
    compromised_authors: Vec<Author>,
}

impl Hash for Membership {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.members.hash(hasher);
    }
}

impl Membership {
    pub fn new(replica_count: usize) -> Arc<Self> {
        let fault_bound = get_fault_bound(replica_count);
        let create_member = |index| Member { is_faulty: index < fault_bound, ..Member::default() };
        Arc::new(Self {
            members: (0..replica_count).map(create_member).collect(),
            granted: Generations::new(replica_count),
            previous: Generations::new(replica_count),
            compromised_authors: (0..fault_bound as ReplicaId).map(Author::from).collect(),
        })
    }

    fn list_members(&self, predicate: fn(&Member) -> bool) -> impl Iterator<Item = ReplicaId> {
        (0..).zip(&self.members).filter(move |(_, member)| predicate(member)).map(|(id, _)| id)
    }

    pub fn list_correct(&self) -> impl Iterator<Item = ReplicaId> {
        self.list_members(|member| !member.is_faulty)
    }

    pub fn list_faulty(&self) -> impl Iterator<Item = ReplicaId> {
        self.list_members(|member| member.is_faulty)
    }

    pub fn find_member_under_repair(&self) -> Option<ReplicaId> {
        self.list_members(|member| member.is_under_repair).next()
    }

    /// Returns whether a repair of `kind` has made `member` correct.
    pub fn is_repaired(&self, member: ReplicaId, kind: RepairKind) -> bool {
        let member = &self.members[usize::from(member)];
        !member.is_faulty && member.repairs.contains(&Some(kind))
    }

    pub fn get_granted_generations(&self) -> &Generations {
        &self.granted
    }

    /// Returns the generations that `replica` has executed.
    pub fn get_generations(&self, replica: ReplicaId) -> &Generations {
        if self.members[usize::from(replica)].is_lagging { &self.previous } else { &self.granted }
    }

    pub fn count_executed_repairs(&self, replica: ReplicaId) -> usize {
        self.count_ordered_repairs() - usize::from(self.members[usize::from(replica)].is_lagging)
    }

    fn count_ordered_repairs(&self) -> usize {
        self.members.iter().flat_map(|member| member.repairs).flatten().count()
    }

    pub fn get_compromised_authors(&self) -> &[Author] {
        &self.compromised_authors
    }

    /// Lists the possible steps of at most `repair_count` repairs, which run one at a time.
    pub fn list_steps(&self, repair_count: usize, defect: Option<Defect>) -> Vec<RepairStep> {
        let Some(member) = self.find_member_under_repair() else {
            if self.count_ordered_repairs() == repair_count {
                return Vec::new();
            }
            return (self.list_faulty())
                .cartesian_product([RepairKind::Rejoin, RepairKind::KeyChange])
                .map(|(member, kind)| RepairStep::Order { member, kind })
                .collect();
        };
        let lagging = self.list_members(|member| member.is_lagging);
        let mut steps = lagging.map(|replica| RepairStep::Execute { replica }).collect_vec();
        if steps.is_empty() || defect == Some(Defect::RepairEndsBeforeExecution) {
            let candidates = self.list_correct().chain([member]);
            steps
                .extend(candidates.map(|next_faulty| RepairStep::Complete { member, next_faulty }));
        }
        steps
    }

    /// Returns the membership after `step`, and resets the entry of a new faulty member in `replicas`.
    pub fn apply_step<Replica: Default>(
        &self,
        step: RepairStep,
        replicas: &mut [Replica],
    ) -> Arc<Self> {
        let mut next = self.clone();
        match step {
            RepairStep::Order { member, kind } => {
                next.previous = self.granted.clone();
                let author = self.granted.get_author(member);
                if kind == RepairKind::KeyChange {
                    next.granted.raise_key(member, author.key_generation + 1);
                }
                next.granted.raise_incarnation(member, author.incarnation + 1);
                next.members.iter_mut().for_each(|member| member.is_lagging = !member.is_faulty);
                let member = &mut next.members[usize::from(member)];
                member.is_under_repair = true;
                member.repairs[member.repairs.iter().flatten().count()] = Some(kind);
            }
            RepairStep::Execute { replica } => {
                next.members[usize::from(replica)].is_lagging = false
            }
            RepairStep::Complete { member, next_faulty } => {
                for (id, is_faulty) in [(member, false), (next_faulty, true)] {
                    let member = &mut next.members[usize::from(id)];
                    *member = Member { is_faulty, repairs: member.repairs, ..Member::default() };
                }
                next.compromised_authors.push(self.granted.get_author(next_faulty));
                replicas[usize::from(next_faulty)] = Replica::default();
            }
        }
        Arc::new(next)
    }

    /// Hashes all permutations of the members alike, so that the checker expands only one of them.
    /// Requires that no entry of `replicas` names a member.
    pub fn hash_symmetric(&self, replicas: &[impl Hash + Ord], hasher: &mut impl Hasher) {
        self.members.iter().zip(replicas).sorted_unstable().for_each(|entry| entry.hash(hasher));
    }
}
