//! Reads what the disks really hold. It reads copies, so that it reveals no damage to a replica.

use std::cell::OnceCell;
use std::collections::HashSet;
use std::sync::Arc;

use wulan_storage::HistoryDirectory;
use wulan_storage::history::{HistoryReader, Segment, SegmentFile, StoredBlock};
use wulan_types::{Batch, BatchForm, Committee, Height, mark_coverage};

use super::disk::Disk;
use super::settings::{DATA_DIRECTORY, FileClass};
use crate::simulation::machine::Machine;
use crate::simulation::queue::MachineIndex;

/// Opens a copy of `disk`, or of what a power loss would leave of it.
pub(super) fn inspect_disk(disk: &Disk, loses_power: bool) -> Option<HistoryDirectory> {
    let copy = disk.file_system.create_copy();
    if loses_power {
        copy.lose_power(1.0);
    }
    HistoryDirectory::open_on_file_system(Arc::new(copy), DATA_DIRECTORY.as_ref(), true).ok()
}

pub(super) fn list_sealed_segments(disk: &Disk) -> Vec<Segment> {
    let paths = disk.file_system.list_files(&FileClass::Segments.get_path());
    let files = paths.iter().filter_map(|path| Segment::parse_name(path.file_name()?.to_str()?));
    files.filter(|&(_, file)| file == SegmentFile::Blocks).map(|(segment, _)| segment).collect()
}

/// What a member lacks of one block.
pub(super) enum MissingPart<'a> {
    Block,
    Share(&'a Batch),
}

impl MissingPart<'_> {
    pub fn describe_part(&self, height: Height) -> String {
        match self {
            Self::Block => format!("block {height}"),
            Self::Share(batch) => format!("its share of {batch:?} in block {height}"),
        }
    }
}

/// The durable contents of all disks at one instant. It opens each disk at its first use.
pub(super) struct Audit<'a> {
    machines: &'a [Machine],
    directories: Vec<OnceCell<Option<Box<HistoryDirectory>>>>,
    /// These include the request caches, which are never synced.
    unsynced_directories: Vec<OnceCell<Option<Box<HistoryDirectory>>>>,
}

impl<'a> Audit<'a> {
    pub fn new(machines: &'a [Machine]) -> Self {
        let create_cells = || machines.iter().map(|_| OnceCell::new()).collect();
        Self { machines, directories: create_cells(), unsynced_directories: create_cells() }
    }

    fn get_directory(&self, index: MachineIndex) -> Option<&HistoryDirectory> {
        let open_directory = || inspect_disk(&self.machines[index].disk, true).map(Box::new);
        self.directories[index].get_or_init(open_directory).as_deref()
    }

    /// An observer need not store shares.
    pub fn is_member(&self, index: MachineIndex) -> bool {
        self.machines[index].find_member_index().is_some()
    }

    /// Lists what the disk of `index` lacks of `expected`.
    pub fn list_missing_parts<'b>(
        &self,
        index: MachineIndex,
        expected: &'b StoredBlock,
    ) -> Vec<MissingPart<'b>> {
        let stored = (self.get_directory(index))
            .and_then(|directory| directory.read_stored_block(expected.get_height()).ok())
            .filter(|own| {
                own.block == expected.block && own.certificate.header == own.block.header
            });
        let Some(stored) = stored else { return vec![MissingPart::Block] };
        (stored.batches.iter().zip(&expected.batches))
            .filter(|(own, other)| {
                own.id != other.id || !own.contains_share(self.machines[index].bank)
            })
            .map(|(_, batch)| MissingPart::Share(batch))
            .collect()
    }

    /// Returns whether each request that `index` has cached for `expected` is one of its bank in that block,
    /// and has valid signatures.
    pub fn verify_cached_requests(
        &self,
        index: MachineIndex,
        expected: &StoredBlock,
        committee: &Committee,
    ) -> bool {
        if !expected.batches.iter().any(|batch| batch.is_coded()) {
            return true;
        }
        let open_directory = || inspect_disk(&self.machines[index].disk, false).map(Box::new);
        let Some(directory) = self.unsynced_directories[index].get_or_init(open_directory) else {
            return true;
        };
        let bank = wulan_types::BankId(self.machines[index].bank);
        let own_entries = expected.block.entries.iter().filter(|entry| entry.has_request_for(bank));
        let own_digests = Vec::from_iter(own_entries.map(|entry| entry.request_digest));
        let own_requests = directory.read_requests(&expected.block, &own_digests);
        mark_coverage(
            "own_request_is_not_cached",
            own_requests.is_ok_and(|own| own.contains(&None)),
        );
        let requests = directory.read_single_requests(expected.get_height()).unwrap_or_default();
        let mut checks = Vec::new();
        requests.iter().all(|request| {
            own_digests.contains(&request.digest)
                && request.add_checks(&committee.cluster_id, &mut checks)
        }) && committee.scheme.verify_all(&checks)
    }

    fn list_sources(
        &self,
        must_be_reachable: bool,
    ) -> impl Iterator<Item = (MachineIndex, &Machine)> {
        (self.machines.iter().enumerate()).filter(move |(_, machine)| {
            !machine.is_byzantine && (machine.is_reachable() || !must_be_reachable)
        })
    }

    /// Returns whether a correct member has `expected`, in any form.
    pub fn has_block_source(&self, expected: &StoredBlock, must_be_reachable: bool) -> bool {
        self.list_sources(must_be_reachable).any(|(index, _)| {
            !matches!(self.list_missing_parts(index, expected)[..], [MissingPart::Block])
        })
    }

    /// Returns whether the correct members have the full form of the coded `batch`, or k shard forms.
    pub fn is_decodable(&self, height: Height, batch: &Batch, must_be_reachable: bool) -> bool {
        let required_count =
            batch.header.value.get_code().map_or(0, |code| code.get_data_shard_count());
        // A logged share must be on its disk, so the repair of the others may rely on it.
        let logged_forms = (self.list_sources(must_be_reachable))
            .filter_map(|(_, machine)| machine.disk.model.find_share(&batch.id));
        let stored_forms = self.list_sources(must_be_reachable).filter_map(|(index, _)| {
            let stored = self.get_directory(index)?.read_batch(height, &batch.id).ok()?;
            (!stored.is_compact()).then(|| stored.get_form())
        });
        let mut forms = HashSet::new();
        logged_forms.chain(stored_forms).any(|form| {
            forms.insert(form);
            form == BatchForm::Full || forms.len() >= required_count
        })
    }
}
