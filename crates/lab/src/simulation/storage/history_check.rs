//! Checks that nothing above the watermark is lost, that every correct member ends with its
//! required form, and that health and margin are true.

use std::collections::BTreeSet;

use rangemap::RangeInclusiveSet;
use wulan_replica::{MemberHealth, ReplicaStatus};
use wulan_storage::history::{HistoryReader, HistoryStore, Segment, StoredBlock};
use wulan_types::{
    BatchId, Committee, Height, HeightRange, Micros, ReplicaId, ReplicaSet, SECOND,
    get_fault_bound, mark_coverage,
};

use super::audit::{Audit, MissingPart};
use super::disk::list_sealed_segments;
use super::model::CertifiedBlocks;
use super::pruning_check::PruningCheck;
use crate::simulation::check::{CheckResult, require};
use crate::simulation::machine::Machine;
use crate::simulation::queue::MachineIndex;

/// A member that has lost data counts as faulty until it reports itself healthy, or has been
/// ready for this long. Without the limit, a cluster that repairs nothing would always be exempt.
const REBUILD_TIMEOUT: Micros = 20 * SECOND;
/// The time in which a status must show a gap that a member's store knows of.
const STATUS_TIMEOUT: Micros = 3 * SECOND;
const STATUS_INTERVAL: Micros = SECOND / 4;

#[derive(Clone, Default)]
struct Member {
    /// When a member that has lost data was last seen not to be ready.
    rebuilding_since: Option<Micros>,
    /// The highest certified block at that loss.
    lost_height: Height,
    /// The last block that only archives had at that loss.
    lost_archived_height: Height,
    had_attested: bool,
    /// Since when its store or archive has known of a missing block, while the replica ran.
    incomplete_since: Option<Micros>,
    /// The final audit has found the required forms up to this height.
    audited_height: Height,
}

#[derive(Default)]
pub struct HistoryCheck {
    fault_bound: usize,
    members: Vec<Member>,
    /// The heights below the ledger's watermark, and the excluded ones.
    optional_heights: RangeInclusiveSet<Height>,
    /// The members that have ever attested to an archive.
    attesting_members: ReplicaSet,
    /// Those of them that are healthy have archived the blocks up to this height.
    archived_height: Height,
    certified_height: Height,
    /// Each payload up to this height has been found since the faulty members last changed.
    checked_height: Height,
    faulty_members: ReplicaSet,
    /// The highest block at a time when more than f members were faulty.
    unprotected_height: Height,
    /// What was lost at such a time. All else is still checked.
    exempt_batches: BTreeSet<BatchId>,
    statuses_due_at: Micros,
    audit_due_at: Micros,
    /// What the latest final audit has not found.
    pub missing_part: Option<String>,
}

fn is_healthy(status: &ReplicaStatus, index: MachineIndex) -> bool {
    matches!(status.member_health[index], MemberHealth::Healthy | MemberHealth::RepairPending)
}

impl HistoryCheck {
    pub fn new(member_count: usize) -> Self {
        let members = vec![Member::default(); member_count];
        Self { fault_bound: get_fault_bound(member_count), members, ..Self::default() }
    }

    pub fn record_disk_loss(&mut self, now: Micros, index: MachineIndex) {
        let (rebuilding_since, lost_height) = (Some(now), self.certified_height);
        self.members[index] = Member {
            rebuilding_since,
            lost_height,
            lost_archived_height: self.archived_height,
            had_attested: self.attesting_members.contains(index as ReplicaId),
            ..Member::default()
        };
        self.checked_height = 0;
    }

    /// Returns the members that are Byzantine or are rebuilding their history.
    pub fn list_faulty_members(&self, machines: &[Machine]) -> ReplicaSet {
        (machines.iter().zip(&self.members))
            .filter(|(machine, member)| machine.is_byzantine || member.rebuilding_since.is_some())
            .map(|(machine, _)| machine.id)
            .collect()
    }

    /// Returns the statuses of the correct members, and takes the watermark from them.
    fn collect_statuses(&mut self, now: Micros, machines: &[Machine]) -> Vec<ReplicaStatus> {
        let correct = machines.iter().filter(|machine| !machine.is_byzantine);
        let statuses = Vec::from_iter(correct.filter_map(|machine| machine.get_status(now)));
        for history in statuses.iter().map(|status| &status.history) {
            self.optional_heights.insert(0..=history.watermark - 1);
            self.optional_heights
                .extend(history.excluded_heights.iter().map(HeightRange::get_heights));
        }
        for (id, member) in statuses.iter().flat_map(|status| (0..).zip(&status.members)) {
            if member.archived_height > 0 {
                self.attesting_members.insert(id);
            }
        }
        statuses
    }

    /// Notes what correct members have pruned, which `pruning` has permitted.
    pub fn record_pruning(&mut self, pruning: &PruningCheck) {
        self.optional_heights.insert(0..=pruning.watermark - 1);
        self.archived_height = pruning.archived_height;
    }

    /// Returns a block that exists only in archives, and not in that of `machine`.
    fn find_archive_gap(&self, machine: &Machine) -> Option<Height> {
        let height = machine.archive.find_first_gap();
        (height <= self.archived_height && self.attesting_members.contains(machine.id))
            .then_some(height)
    }

    fn list_required_blocks<'a>(
        &self,
        blocks: &'a CertifiedBlocks,
        after_height: Height,
        last_height: Height,
    ) -> Vec<(Height, &'a StoredBlock)> {
        (blocks.range(after_height + 1..).map(|(&height, stored)| (height, stored)))
            .take_while(|&(height, _)| height <= last_height)
            .filter(|(height, _)| !self.optional_heights.contains(height))
            .collect()
    }

    /// `healed_duration` is the time since the links have healed.
    pub fn check_history(
        &mut self,
        now: Micros,
        healed_duration: Micros,
        machines: &[Machine],
        blocks: &CertifiedBlocks,
    ) -> CheckResult {
        self.certified_height = blocks.keys().next_back().copied().unwrap_or(0);
        // Includes the members whose fault has ended since the previous check.
        let fault_count =
            self.list_faulty_members(machines).get_count().max(self.faulty_members.get_count());
        let is_rebuilding = self.members.iter().any(|member| member.rebuilding_since.is_some());
        if is_rebuilding || now >= self.statuses_due_at {
            self.statuses_due_at = now + STATUS_INTERVAL;
            let statuses = self.collect_statuses(now, machines);
            self.check_margins(now, healed_duration, machines, &statuses)?;
            self.check_rebuilds(now, machines, blocks, &statuses)?;
        }
        let faulty_members = self.list_faulty_members(machines);
        if std::mem::replace(&mut self.faulty_members, faulty_members) != faulty_members {
            self.collect_statuses(now, machines);
            self.checked_height = 0;
        }
        self.check_payloads(machines, blocks, fault_count > self.fault_bound)
    }

    /// Checks that no status counts a member as healthy whose store knows of a missing block, or
    /// whose archive lacks a block below its watermark.
    fn check_margins(
        &mut self,
        now: Micros,
        healed_duration: Micros,
        machines: &[Machine],
        statuses: &[ReplicaStatus],
    ) -> CheckResult {
        let mut overdue_indexes = Vec::new();
        for (index, machine) in machines.iter().enumerate().take(self.members.len()) {
            let store = machine
                .disk
                .get_store()
                .filter(|_| !machine.is_byzantine && machine.pause_count == 0);
            let is_incomplete = store.map(|store| store.list_gaps()).is_some_and(|gaps| {
                (gaps.missing.iter().chain(gaps.damaged.iter()))
                    .any(|run| self.optional_heights.gaps(run).next().is_some())
            });
            let lacks_archived_block = (store.zip(self.find_archive_gap(machine)))
                .is_some_and(|(store, height)| height < *store.get_heights().start());
            mark_coverage("archive_lacks_pruned_block", lacks_archived_block);
            let member = &mut self.members[index];
            member.incomplete_since = member
                .incomplete_since
                .or(Some(now))
                .filter(|_| is_incomplete || lacks_archived_block);
            if member.incomplete_since.is_some_and(|time| now > time + STATUS_TIMEOUT) {
                overdue_indexes.push(index);
            }
        }
        for status in statuses {
            let (observer, margin) = (status.node_id, status.fault_margin);
            // Until the healing, a peer's claims may be delayed without a bound.
            let is_known = |&&index: &&usize| {
                index == usize::from(observer) || healed_duration > STATUS_TIMEOUT
            };
            let indexes = Vec::from_iter(overdue_indexes.iter().filter(is_known));
            require!(
                margin + indexes.len() as i64 <= self.fault_bound as i64
                    && !indexes.iter().any(|&&index| is_healthy(status, index)),
                "false margin: replica {observer} reports {margin} and {:?}, but {indexes:?} lack blocks",
                status.member_health
            );
        }
        Ok(())
    }

    /// Reads the disk of each member that reports itself healthy for the first time since a loss.
    fn check_rebuilds(
        &mut self,
        now: Micros,
        machines: &[Machine],
        blocks: &CertifiedBlocks,
        statuses: &[ReplicaStatus],
    ) -> CheckResult {
        for (index, machine) in machines.iter().enumerate().take(self.members.len()) {
            let member = &mut self.members[index];
            let Some(since) = member.rebuilding_since else { continue };
            let status = statuses.iter().find(|own| own.node_id == machine.id && own.is_ready);
            // Damage is unknown until the scrub reads it, and `check_margins` covers a known one.
            let is_damage_known = !machine.disk.is_damaged()
                || (machine.disk.pending_pass_count == 0 && member.incomplete_since.is_none());
            let Some(status) = status.filter(|status| is_healthy(status, index) && is_damage_known)
            else {
                member.rebuilding_since = status
                    .map_or(Some(now), |_| Some(since).filter(|_| now < since + REBUILD_TIMEOUT));
                continue;
            };
            let last_height = member.lost_height;
            // Until then, it may lack the blocks only because it is slightly behind.
            if !machine.disk.model.has_durable_certificate(last_height) {
                continue;
            }
            member.rebuilding_since = None;
            let lost_archived_height = member.lost_archived_height;
            // A replica cannot know of a first attestation that only the others have executed.
            let knows_attestation =
                member.had_attested || status.members[index].archived_height > 0;
            let archive_gap = self.find_archive_gap(machine);
            wulan_types::mark_coverage(
                "first_attestation_follows_disk_loss",
                !knows_attestation
                    && archive_gap.is_some_and(|height| height <= lost_archived_height),
            );
            let archive_gap = archive_gap.filter(|_| knows_attestation);
            require!(
                archive_gap.is_none_or(|height| height > lost_archived_height),
                "false margin: replica {index} reports itself as healthy, but its archive lacks block {archive_gap:?}"
            );
            let audit = Audit::new(machines);
            for (height, expected) in self.list_required_blocks(blocks, 0, last_height) {
                if let Some(part) = audit.list_missing_parts(index, expected).first() {
                    return Err(format!(
                        "false margin: replica {index} reports {} and itself as healthy, but lacks {}",
                        status.fault_margin,
                        part.describe_part(height)
                    ));
                }
            }
            mark_coverage("rebuilt_disk_is_audited", true);
        }
        Ok(())
    }

    /// Checks that the members that are not Byzantine can supply each certified payload.
    fn check_payloads(
        &mut self,
        machines: &[Machine],
        blocks: &CertifiedBlocks,
        exceeds_fault_bound: bool,
    ) -> CheckResult {
        mark_coverage("payload_faults_exceed_bound", exceeds_fault_bound);
        if exceeds_fault_bound {
            self.unprotected_height = self.certified_height;
        }
        let audit = Audit::new(machines);
        for (height, stored) in self.list_required_blocks(blocks, self.checked_height, Height::MAX)
        {
            for batch in stored.batches.iter().filter(|batch| batch.is_coded()) {
                if !self.exempt_batches.contains(&batch.id)
                    && !audit.is_decodable(height, batch, false)
                {
                    require!(
                        exceeds_fault_bound,
                        "payload lost: the correct members cannot supply {batch:?} of block {height}"
                    );
                    self.exempt_batches.insert(batch.id);
                }
            }
        }
        self.checked_height = self.certified_height;
        Ok(())
    }

    /// Returns whether every running, correct member durably stores its form of all blocks up to
    /// `last_height`, has sealed those up to `closed_height`, and has deleted its pruned segments.
    pub fn is_history_complete(
        &mut self,
        now: Micros,
        machines: &[Machine],
        committee: &Committee,
        blocks: &CertifiedBlocks,
        (last_height, closed_height): (Height, Height),
    ) -> bool {
        if self.missing_part.is_some() && now < self.audit_due_at {
            return false;
        }
        let audit = Audit::new(machines);
        let mut indexes = (0..self.members.len())
            .filter(|&index| !machines[index].is_byzantine && machines[index].process.is_some());
        self.missing_part = indexes.find_map(|index| {
            let problem =
                (self.find_missing_part(&audit, index, committee, blocks, last_height))
                    .or_else(|| self.find_misplaced_segment(&machines[index], closed_height))?;
            Some(format!("replica {index} {problem}"))
        });
        self.audit_due_at = now + STATUS_INTERVAL;
        self.missing_part.is_none()
    }

    fn find_missing_part(
        &mut self,
        audit: &Audit,
        index: MachineIndex,
        committee: &Committee,
        blocks: &CertifiedBlocks,
        last_height: Height,
    ) -> Option<String> {
        let first_height = self.members[index].audited_height;
        for (height, expected) in self.list_required_blocks(blocks, first_height, last_height) {
            let is_required = |part: &MissingPart| match part {
                MissingPart::Block => {
                    height > self.unprotected_height || audit.has_block_source(expected, true)
                }
                MissingPart::Share(batch) => audit.is_decodable(height, batch, true),
            };
            if let Some(part) =
                audit.list_missing_parts(index, expected).into_iter().find(is_required)
            {
                return Some(format!("lacks {}", part.describe_part(height)));
            }
            if !audit.verify_cached_requests(index, expected, committee) {
                return Some(format!("has cached a forged request for block {height}"));
            }
            self.members[index].audited_height = height;
        }
        None
    }

    fn find_misplaced_segment(&self, machine: &Machine, closed_height: Height) -> Option<String> {
        let (store, segments) = (machine.disk.get_store()?, list_sealed_segments(&machine.disk));
        let (watermark, gaps) = (*store.get_heights().start(), store.list_gaps());
        if let Some(segment) = segments.iter().find(|segment| segment.last_height < watermark) {
            return Some(format!("has not pruned {segment:?}"));
        }
        let mut heights = self.optional_heights.clone();
        heights.extend(segments.iter().map(Segment::get_heights));
        // A segment with a lost block is never sealed.
        let is_complete = gaps.missing.is_empty() && gaps.damaged.is_empty();
        let unsealed = heights.gaps(&(0..=closed_height)).next().filter(|_| is_complete)?;
        Some(format!("has not sealed the blocks {unsealed:?}"))
    }
}
