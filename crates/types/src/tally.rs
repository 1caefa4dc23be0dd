//! Counts members' statements, each for as long as the key and the disk behind it last.
//!
//! A faulty member is repaired by new keys or by a rejoin, and another member may fail next. If
//! statements from before the repair still counted, f faulty members would reach f + 1.

use crate::{Keyring, ReplicaId, ReplicaSet, Threshold};

/// How often a member's transport key had been replaced when this one took effect.
pub type KeyGeneration = u32;

/// The member, key and disk behind a statement.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Author {
    pub member: ReplicaId,
    /// Set by the receiver's driver, from the key that authenticated the link.
    pub key_generation: KeyGeneration,
    /// That of the member's lane. A rejoin starts a new one.
    pub incarnation: u64,
}

impl From<ReplicaId> for Author {
    /// Returns `member` as it is in the genesis.
    fn from(member: ReplicaId) -> Self {
        Self { member, key_generation: 0, incarnation: 0 }
    }
}

/// For each member, the one [`Author`] whose statements count. Only the log may raise it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Generations {
    /// Each with the `revision` at which it became current.
    authors: Vec<(Author, u64)>,
    /// Counts the changes of `authors`.
    revision: u64,
}

impl Generations {
    /// Starts with the members of the genesis.
    pub fn new(replica_count: usize) -> Self {
        let authors = (0..replica_count as ReplicaId).map(|member| (member.into(), 0)).collect();
        Self { authors, revision: 0 }
    }

    /// Returns the current author of `member`, which must be a member's index.
    pub fn get_author(&self, member: ReplicaId) -> Author {
        self.authors[usize::from(member)].0
    }

    /// Returns whether the log has granted the key and the incarnation of `author`, and no later ones.
    #[inline]
    pub fn is_current(&self, author: Author) -> bool {
        self.authors.get(usize::from(author.member)).is_some_and(|(current, _)| *current == author)
    }

    /// Returns whether `key_generation` is new, which voids the earlier statements of `member`.
    pub fn raise_key(&mut self, member: ReplicaId, key_generation: KeyGeneration) -> bool {
        self.raise_author(Author { key_generation, ..self.get_author(member) })
    }

    /// Returns whether `incarnation` is new, which voids the earlier statements of `member`.
    pub fn raise_incarnation(&mut self, member: ReplicaId, incarnation: u64) -> bool {
        self.raise_author(Author { incarnation, ..self.get_author(member) })
    }

    /// Takes the peers' keys from `keyring`, and returns the peers that have a new one.
    pub fn raise_peer_keys(&mut self, keyring: &Keyring) -> ReplicaSet {
        let get_generation = |peer| keyring.committee.get_key_generation(peer);
        keyring.get_peers().filter(|&peer| self.raise_key(peer, get_generation(peer))).collect()
    }

    fn raise_author(&mut self, author: Author) -> bool {
        let is_new = author > self.get_author(author.member);
        if is_new {
            self.revision += 1;
            self.authors[usize::from(author.member)] = (author, self.revision);
        }
        is_new
    }

    /// Lists the members whose author has changed after `revision`.
    #[inline]
    fn list_changed_members(&self, revision: u64) -> ReplicaSet {
        if revision == self.revision {
            return ReplicaSet::default();
        }
        let changed = self.authors.iter().filter(|&&(_, changed_at)| changed_at > revision);
        changed.map(|(author, _)| author.member).collect()
    }

    #[inline]
    pub fn get_threshold(&self, threshold: Threshold) -> usize {
        threshold.get_size(self.authors.len())
    }
}

/// At most one statement of each member. Every call takes the same [`Generations`], and sees only
/// the statements of its current authors, so no user of a tally has to remove any.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Tally<Statement = ()> {
    members: ReplicaSet,
    /// In the order of `members`. Without a `Statement` this allocates nothing.
    statements: Vec<Statement>,
    /// The revision of the generations at which all of `members` were current.
    revision: u64,
}

impl<Statement> Default for Tally<Statement> {
    fn default() -> Self {
        Self { members: ReplicaSet::default(), statements: Vec::new(), revision: 0 }
    }
}

impl<Statement> Tally<Statement> {
    /// Returns whether `statement` was added: `author` is current, and has made none before.
    pub fn add_statement(
        &mut self,
        generations: &Generations,
        author: Author,
        statement: Statement,
    ) -> bool {
        let void_members = generations.list_changed_members(self.revision).intersect(self.members);
        void_members.list_members().for_each(|member| _ = self.remove_statement(member));
        self.revision = generations.revision;
        let is_added = generations.is_current(author) && self.members.insert(author.member);
        if is_added {
            self.statements.insert(self.members.count_below(author.member), statement);
        }
        is_added
    }

    /// Like [`Self::add_statement`], but replaces an earlier statement of `author`.
    pub fn set_statement(
        &mut self,
        generations: &Generations,
        author: Author,
        statement: Statement,
    ) -> bool {
        if generations.is_current(author) {
            self.remove_statement(author.member);
        }
        self.add_statement(generations, author, statement)
    }

    /// Returns whether a statement of `member` was stored, even a void one.
    pub fn remove_statement(&mut self, member: ReplicaId) -> bool {
        let is_stored = self.members.contains(member);
        if is_stored {
            self.statements.remove(self.members.count_below(member));
            self.members.remove(member);
        }
        is_stored
    }

    pub fn get_members(&self, generations: &Generations) -> ReplicaSet {
        self.members.subtract(generations.list_changed_members(self.revision))
    }

    pub fn get_statement(
        &self,
        generations: &Generations,
        member: ReplicaId,
    ) -> Option<&Statement> {
        (self.get_members(generations).contains(member))
            .then(|| &self.statements[self.members.count_below(member)])
    }

    /// Lists the statements in increasing order of member.
    pub fn list_statements<'a>(
        &'a self,
        generations: &Generations,
    ) -> impl Iterator<Item = (ReplicaId, &'a Statement)> + use<'a, Statement> {
        let current_members = self.get_members(generations);
        let stored = self.members.list_members().zip(&self.statements);
        stored.filter(move |&(member, _)| current_members.contains(member))
    }

    /// Returns how many further members `threshold` needs.
    pub fn count_missing(&self, generations: &Generations, threshold: Threshold) -> usize {
        generations
            .get_threshold(threshold)
            .saturating_sub(self.get_members(generations).get_count())
    }

    pub fn reaches_threshold(&self, generations: &Generations, threshold: Threshold) -> bool {
        self.count_missing(generations, threshold) == 0
    }

    /// Returns whether `threshold` is reached exactly, as it is once by the statement that completes it.
    pub fn equals_threshold(&self, generations: &Generations, threshold: Threshold) -> bool {
        self.get_members(generations).get_count() == generations.get_threshold(threshold)
    }

    /// Returns the tally of the members whose statement satisfies `predicate`.
    pub fn select_members(
        &self,
        generations: &Generations,
        predicate: impl Fn(&Statement) -> bool,
    ) -> Tally {
        let selected = self.list_statements(generations).filter(|(_, stored)| predicate(stored));
        let members: ReplicaSet = selected.map(|(member, _)| member).collect();
        Tally { members, statements: vec![(); members.get_count()], revision: generations.revision }
    }

    /// Returns the highest value that the statements of `threshold` members equal or exceed.
    pub fn find_highest(
        &self,
        generations: &Generations,
        threshold: Threshold,
    ) -> Option<&Statement>
    where
        Statement: Ord,
    {
        let mut sorted: Vec<_> =
            self.list_statements(generations).map(|(_, value)| value).collect();
        sorted.sort_unstable();
        sorted.get(sorted.len().checked_sub(generations.get_threshold(threshold))?).copied()
    }
}
