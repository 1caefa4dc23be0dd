//! Checks that a member deletes a block only after the retention, and once a quorum has archived it.

use wulan_storage::history::HistoryReader;
use wulan_types::{
    ConsortiumAction, Height, Operation, Outcome, RetentionPolicy, SECOND, get_fault_bound,
};

use crate::simulation::check::{CheckResult, require};
use crate::simulation::invariants::Invariants;
use crate::simulation::machine::Machine;

pub struct PruningCheck {
    /// The highest one that the store of a correct member has had.
    pub watermark: Height,
    /// The blocks up to this height were pruned because archives had them.
    pub archived_height: Height,
    /// The weakest demands of all policies up to `scanned_height`.
    min_duration_s: Option<u64>,
    requires_archives: bool,
    scanned_height: usize,
}

impl PruningCheck {
    pub fn new(policy: RetentionPolicy) -> Self {
        let (min_duration_s, requires_archives) = (policy.duration_s, !policy.waives_archives);
        Self {
            watermark: 1,
            archived_height: 0,
            min_duration_s,
            requires_archives,
            scanned_height: 0,
        }
    }

    fn scan_proposals(&mut self, invariants: &Invariants) {
        let start = std::mem::replace(&mut self.scanned_height, invariants.chain.len());
        for entry in invariants.chain[start..].iter().flat_map(|(block, _)| &block.entries) {
            let (Operation::Consortium(request), Outcome::Applied) =
                (&entry.operation, entry.outcome)
            else {
                continue;
            };
            match &request.proposal.action {
                ConsortiumAction::SetRetention(policy) => {
                    self.min_duration_s =
                        self.min_duration_s.into_iter().chain(policy.duration_s).min();
                    self.requires_archives &= !policy.waives_archives;
                }
                ConsortiumAction::ExcludeHistory(_) => {
                    (self.requires_archives, self.archived_height) = (false, 0)
                }
                _ => {}
            }
        }
    }

    pub fn check_watermarks(
        &mut self,
        machines: &[Machine],
        invariants: &Invariants,
    ) -> CheckResult {
        self.scan_proposals(invariants);
        for machine in machines.iter().filter(|machine| !machine.is_byzantine) {
            let watermark =
                machine.disk.get_store().map_or(1, |store| *store.get_heights().start());
            for height in self.watermark..watermark {
                self.check_pruned_block(height, machines, invariants).map_err(|problem| {
                    format!("replica {} pruned block {height}, {problem}", machine.id)
                })?;
                self.watermark = height + 1;
                if self.requires_archives {
                    self.archived_height = height;
                }
            }
        }
        Ok(())
    }

    fn check_pruned_block(
        &self,
        height: Height,
        machines: &[Machine],
        invariants: &Invariants,
    ) -> CheckResult {
        let get_time = |height| Some(invariants.get_block(height)?.0.header.ledger_time);
        let times = get_time(invariants.chain.len() as Height).zip(get_time(height));
        let age = times.map_or(0, |(latest_time, time)| latest_time - time);
        require!(
            self.min_duration_s.is_some_and(|duration_s| age >= duration_s * SECOND),
            "which is {age} µs old, under a retention of {:?} s",
            self.min_duration_s
        );
        let (members, member_count) =
            (&machines[..invariants.suspected_at.len()], invariants.get_min_member_count());
        let quorum = (member_count + get_fault_bound(member_count)) / 2 + 1;
        let may_have_attested = |machine: &&Machine| {
            machine.archive.has_held_height(height) || invariants.has_been_faulty(machine.id)
        };
        let count = members.iter().filter(may_have_attested).count();
        require!(
            count >= quorum || !self.requires_archives,
            "which at most {count} members can have attested, expected {quorum}"
        );
        Ok(())
    }
}
