//! Checks that no payload is lost, that acks are true, and that every share is rebuilt.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use wulan_replica::MemberHealth;
use wulan_types::{
    Batch, BatchForm, BatchId, Committee, Control, Height, Micros, ReplicaSet, SECOND,
};

use super::check::{CheckResult, require};
use super::disk::Archive;
use super::machine::Machine;
use super::queue::MachineIndex;

/// A member that has lost payloads counts as faulty until it reports itself healthy, or has been
/// ready for this long. Without the limit, a cluster that repairs nothing would always be exempt.
const REBUILD_TIMEOUT: Micros = 20 * SECOND;

#[derive(Clone, Default)]
struct Holder {
    /// When a member that has lost payloads was last seen not to be ready.
    rebuilding_since: Option<Micros>,
    /// The acks up to this height have been compared with the disk.
    verified_height: Height,
    /// The share and the own requests up to this height have been found on the disk.
    complete_height: Height,
}

pub(super) struct CustodyCheck {
    committee: Arc<Committee>,
    holders: Vec<Holder>,
    /// Partially replicated batches that a member has logged in full, with valid signatures.
    valid_batches: BTreeSet<BatchId>,
    /// The logged batches that carry an ack.
    ack_batches: BTreeSet<BatchId>,
    /// Each payload up to this height has been found since the faulty members last changed.
    checked_height: Height,
    faulty_members: ReplicaSet,
    /// The batches that were lost while more than f members were faulty. All others are still checked.
    exempt_batches: BTreeSet<BatchId>,
}

impl CustodyCheck {
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            holders: vec![Holder::default(); committee.get_size()],
            committee,
            valid_batches: BTreeSet::new(),
            ack_batches: BTreeSet::new(),
            checked_height: 0,
            faulty_members: ReplicaSet::default(),
            exempt_batches: BTreeSet::new(),
        }
    }

    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        self.committee = committee;
    }

    /// Returns whether the full form of the partially replicated batch `id` is valid.
    pub fn is_valid_batch(&self, id: &BatchId) -> bool {
        self.valid_batches.contains(id)
    }

    pub fn record_disk_loss(&mut self, now: Micros, machine: MachineIndex) {
        self.holders[machine] = Holder { rebuilding_since: Some(now), ..Holder::default() };
        self.checked_height = 0;
    }

    /// Notes a batch that `index` appends to its log, and checks the own acks in it.
    pub fn check_logged_batch(
        &mut self,
        machines: &[Machine],
        archive: &Archive,
        index: MachineIndex,
        batch: &Batch,
    ) -> CheckResult {
        if batch.header.value.partial.is_some()
            && !self.is_valid_batch(&batch.id)
            && batch.verify_signatures(&self.committee)
        {
            self.valid_batches.insert(batch.id);
        }
        let machine = &machines[index];
        let disk = machine.disk.lock_contents();
        // After a loss of its disk a member logs its former batches again, whose acks are void.
        let has_ack =
            batch.controls.iter().any(|control| matches!(control, Control::CustodyAck(_)));
        let is_new = has_ack && self.ack_batches.insert(batch.id);
        let is_exempt =
            machine.is_byzantine || machine.has_state_loss || disk.has_discarded_payloads;
        if !is_new || machine.id != batch.id.lane || is_exempt {
            return Ok(());
        }
        for control in &batch.controls {
            let Control::CustodyAck(ack) = control else { continue };
            let verified_height = self.holders[index].verified_height;
            let acked = list_partial_batches(archive, verified_height)
                .take_while(|&(height, _)| height <= ack.named_height);
            for (height, batch) in acked {
                // An ack excludes the blocks that no member stores by starting above them.
                let is_excluded =
                    height < ack.oldest_height && self.exempt_batches.contains(&batch.id);
                require!(
                    is_excluded
                        || disk.find_share(&batch.id).unwrap_or(batch).contains_share(machine.id),
                    "acknowledged block {height} without {batch:?}"
                );
            }
            self.holders[index].verified_height = verified_height.max(ack.named_height);
        }
        Ok(())
    }

    /// Returns the members that are Byzantine or are rebuilding their payloads.
    pub fn list_faulty_members(&self, machines: &[Machine]) -> ReplicaSet {
        (machines.iter().zip(&self.holders))
            .filter(|(machine, holder)| machine.is_byzantine || holder.rebuilding_since.is_some())
            .map(|(machine, _)| machine.id)
            .collect()
    }

    /// Checks that the members that are not Byzantine can supply each certified payload.
    pub fn check_payloads(
        &mut self,
        now: Micros,
        machines: &[Machine],
        archive: &Archive,
    ) -> CheckResult {
        // Includes the members whose fault has ended since the previous check.
        let recent_faults = self.list_faulty_members(machines);
        for (holder, machine) in self.holders.iter_mut().zip(machines) {
            if let Some(since) = holder.rebuilding_since {
                let is_discarding = machine.disk.lock_contents().discards_payloads;
                let status =
                    machine.get_status(now).filter(|status| status.is_ready && !is_discarding);
                holder.rebuilding_since = status.map_or(Some(now), |status| {
                    let is_healthy =
                        status.member_health[usize::from(machine.id)] == MemberHealth::Healthy;
                    Some(since).filter(|_| !is_healthy && now < since + REBUILD_TIMEOUT)
                });
            }
        }
        let faulty_members = self.list_faulty_members(machines);
        let fault_count = recent_faults.get_count().max(self.faulty_members.get_count());
        let exceeds_fault_bound = fault_count > self.committee.get_fault_bound();
        wulan_types::mark_coverage("payload_faults_exceed_bound", exceeds_fault_bound);
        if std::mem::replace(&mut self.faulty_members, faulty_members) != self.faulty_members {
            self.checked_height = 0;
        }
        for (height, batch) in list_partial_batches(archive, self.checked_height) {
            if !is_recoverable(machines, batch, false) && self.exempt_batches.insert(batch.id) {
                require!(
                    exceeds_fault_bound,
                    "payload lost: the correct members cannot supply {batch:?} of block {height}"
                );
            }
        }
        self.checked_height = archive.keys().next_back().copied().unwrap_or(0);
        Ok(())
    }

    /// Describes a payload up to `last_height` that a running, correct member should hold and could
    /// fetch, but lacks.
    pub fn find_missing_payload(
        &mut self,
        machines: &[Machine],
        archive: &Archive,
        last_height: Height,
    ) -> Option<String> {
        for (index, machine) in machines.iter().enumerate() {
            if machine.is_byzantine || machine.process.is_none() {
                continue;
            }
            let batches = list_partial_batches(archive, self.holders[index].complete_height);
            let missing =
                batches.take_while(|&(height, _)| height <= last_height).find(|&(_, batch)| {
                    let form =
                        machine.disk.lock_contents().find_share(&batch.id).unwrap_or(batch).clone();
                    if form.is_full() || !is_recoverable(machines, batch, true) {
                        return false;
                    }
                    !form.contains_share(machine.id)
                });
            let description = missing.map(|(height, batch)| {
                format!("replica {index} lacks a payload of {batch:?} in block {height}")
            });
            self.holders[index].complete_height =
                missing.map_or(last_height, |(height, _)| height - 1);
            if description.is_some() {
                return description;
            }
        }
        None
    }
}

fn list_partial_batches(
    archive: &Archive,
    after_height: Height,
) -> impl Iterator<Item = (Height, &Arc<Batch>)> {
    let blocks = archive.range(after_height + 1..);
    let batches = blocks
        .flat_map(|(&height, stored)| stored.batches.iter().map(move |batch| (height, batch)));
    batches.filter(|(_, batch)| batch.header.value.partial.is_some())
}

/// Returns whether the correct members have the full form of `batch`, or k distinct shard forms.
fn is_recoverable(machines: &[Machine], batch: &Batch, must_be_reachable: bool) -> bool {
    let forms: HashSet<_> = (machines.iter())
        .filter(|machine| !machine.is_byzantine && (machine.is_reachable() || !must_be_reachable))
        .filter_map(|machine| Some(machine.disk.lock_contents().find_share(&batch.id)?.get_form()))
        .collect();
    let code = batch.header.value.get_code();
    forms.contains(&BatchForm::Full)
        || code.is_some_and(|code| forms.len() >= code.get_data_shard_count())
}
