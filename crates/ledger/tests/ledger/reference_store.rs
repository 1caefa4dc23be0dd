//! A ledger whose reference pages are on disk behaves like one that holds them in memory.

use rand::{RngExt, SeedableRng};
use wulan_ledger::{
    BlockExecution, Ledger, PrefetchedBatch, REFERENCE_PAGE_LENGTH, ReferenceExtents,
    ReferenceReads, StoredReferences,
};
use wulan_types::testing::{MemoryFiles, MemoryRecordStore};
use wulan_types::*;

use crate::fixture::*;
use crate::references::create_fixture_without_shares;

const PAGE_LENGTH: u32 = REFERENCE_PAGE_LENGTH as u32;

/// The latest snapshot alone.
#[derive(Default)]
struct Disk {
    chunks: Vec<Chunk>,
    store: MemoryRecordStore,
}

impl Disk {
    fn write_snapshot(&mut self, ledger: &mut Ledger) {
        let snapshot = ledger.create_snapshot();
        snapshot.store_pages(&self.store, 0).unwrap();
        let mut state = self.store.lock_files();
        let encode_chunk = |chunk: wulan_ledger::SnapshotChunk| {
            let file = RecordFile::Chunk(chunk.digest);
            Chunk::new(chunk.encode_bytes().unwrap_or_else(|| state.files[&file].clone()))
        };
        self.chunks = snapshot.encode_chunks().map(encode_chunk).collect();
        state.files.retain(|file, _| !matches!(file, RecordFile::Chunk(_)));
        state.files.extend(
            self.chunks.iter().map(|own| (RecordFile::Chunk(own.digest), own.bytes.clone())),
        );
        state.delete_expired_pages();
        drop(state);
        ledger.evict_references(snapshot.prepare_evictions(&self.store).unwrap());
    }

    fn assert_equal_snapshot(&self, ledger: &Ledger) {
        assert!(self.chunks.iter().map(|chunk| chunk.bytes.clone()).eq(encode_ledger(ledger)));
    }

    fn restore_ledger(&self, genesis: &Genesis, mut known: StoredReferences) -> Ledger {
        let known_digests =
            known.retain_pages(&Vec::from_iter(self.chunks.iter().map(|chunk| chunk.digest)));
        let chunks = self.chunks.iter().filter(|chunk| !known_digests.contains(&chunk.digest));
        let prefixes = chunks.map(|Chunk { bytes, digest }| Chunk {
            bytes: bytes.slice(..wulan_ledger::find_index_length(bytes).unwrap_or(bytes.len())),
            digest: *digest,
        });
        let ledger = Ledger::restore_stored(genesis, known, prefixes).unwrap();
        assert_eq!(ledger.open_pages(&self.store, 0).unwrap(), []);
        ledger
    }

    fn load_extents(&self, reads: ReferenceReads) -> Option<ReferenceExtents> {
        reads.load_extents(&self.store)
    }

    fn prefetch_requests(
        &self,
        ledger: &mut Ledger,
        requests: &[CompactRequest],
    ) -> PrefetchedBatch {
        let (mut batches, extents) = (ledger.create_prefetch().unwrap())
            .look_up_batches([requests].into_iter(), &self.store);
        ledger.add_prefetched_extents(extents);
        batches.remove(0)
    }

    /// Also returns whether the block needed a read.
    fn execute_block(
        &self,
        ledger: &mut Ledger,
        height: Height,
        time: Micros,
        requests: &[Request],
    ) -> (BlockExecution, bool) {
        match ledger.execute_block(height, time, requests.iter()) {
            Ok(execution) => (execution, false),
            Err(reads) => {
                ledger.add_extents(self.load_extents(reads).unwrap());
                (self.execute_block(ledger, height, time, requests).0, true)
            }
        }
    }
}

fn create_payments(
    fixture: &Fixture,
    payments: impl IntoIterator<Item = (impl ToString, u64)>,
) -> Vec<Request> {
    let requests = (fixture.time..).zip(payments).map(|(created_at, (reference, amount))| {
        let transfer = create_transfer((0, 0), (1, 0), amount);
        fixture.sign_request(
            ("terminal", 0, 0),
            created_at,
            add_reference(transfer, &reference.to_string(), &[]),
        )
    });
    requests.collect()
}

#[test]
fn outcomes_and_snapshots_do_not_depend_on_what_is_in_memory() {
    compare_with_memory(u64::MAX, Disk::default());
}

/// One table has pages of both formats for a while.
#[test]
fn outcomes_and_snapshots_do_not_depend_on_the_index() {
    compare_with_memory(30, Disk::default());
}

#[test]
fn outcomes_and_snapshots_do_not_depend_on_the_salt_or_a_filter() {
    let files = MemoryFiles { salt: 7, max_memory_bytes: Some(0), ..MemoryFiles::default() };
    compare_with_memory(0, Disk { store: MemoryRecordStore::new(files), ..Disk::default() });
}

/// The window is 100 s. Even blocks have only new references, so they read only to count the held ones.
/// Rules version 7 applies from `activation_step` on.
fn compare_with_memory(activation_step: u64, mut disk: Disk) {
    let mut fixture = create_fixture_without_shares(3 * PAGE_LENGTH);
    let genesis = fixture.cluster.genesis.clone();
    let mut ledger = restore_ledger(&genesis, encode_ledger(&fixture.ledger)).unwrap();
    let mut known = StoredReferences::default();
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let (mut next_number, mut read_counts) = (0, [0; 2]);
    for step in 0..90 {
        let rules = Rules::from_version(if (step as u64) < activation_step { 6 } else { 7 });
        [&mut fixture.ledger, &mut ledger].into_iter().for_each(|own| own.set_rules(rules));
        if step % 11 == 0 {
            disk.store.lock_files().delete_index();
        }
        fixture.time += if step == 70 { 200 } else { random.random_range(1..14) } * SECOND;
        let payments = (0..random.random_range(2_000..7_000)).map(|_| {
            next_number += 1;
            if step % 2 == 1 && random.random_bool(0.1) {
                (random.random_range(0..next_number), random.random_range(1..3))
            } else {
                (next_number, 1)
            }
        });
        let requests = create_payments(&fixture, payments);
        let expected = fixture.commit_requests(&requests);
        if step % 5 == 0 {
            disk.execute_block(&mut ledger, fixture.height, fixture.time + SECOND, &requests[1..]);
            ledger.roll_back();
        }
        let (execution, has_read) =
            disk.execute_block(&mut ledger, fixture.height, fixture.time, &requests);
        assert!(execution == expected, "the outcomes of step {step} differ");
        read_counts[step % 2] += usize::from(has_read);
        // The commit evicts pages below a block that is then undone.
        fixture.time += SECOND / 10;
        let speculative = create_payments(&fixture, [(next_number + 1, 2)]);
        disk.execute_block(&mut ledger, fixture.height + 1, fixture.time, &speculative);
        ledger.commit_block();
        ledger.roll_back();
        if step % 3 == 0 {
            disk.write_snapshot(&mut ledger);
            disk.assert_equal_snapshot(&fixture.ledger);
        }
        if step % 6 == 3 {
            ledger = disk.restore_ledger(&genesis, known);
            known = ledger.share_stored_references();
        }
    }
    assert!(read_counts.iter().all(|&count| count >= 3), "{read_counts:?}");
}

/// Returns a ledger whose only page, which begins with `reference`, is evicted.
fn create_evicted_page(reference: &str) -> (Fixture, Disk) {
    create_evicted_page_in(Fixture::new(), reference)
}

fn create_evicted_page_in(mut fixture: Fixture, reference: &str) -> (Fixture, Disk) {
    let mut disk = Disk::default();
    let references =
        [reference.into()].into_iter().chain((1..PAGE_LENGTH).map(|number| number.to_string()));
    fixture.commit_requests(&create_payments(&fixture, references.map(|text| (text, 1))));
    disk.write_snapshot(&mut fixture.ledger);
    fixture.time += SECOND;
    fixture.commit_requests(&[]);
    (fixture, disk)
}

#[test]
fn a_repeat_does_not_execute_until_its_extent_is_read_intact() {
    [6, 7].into_iter().for_each(read_damaged_extent);
}

fn read_damaged_extent(version: RulesVersion) {
    let (mut fixture, disk) =
        create_evicted_page_in(Fixture::with_rules_version(Some(version)), "A");
    let requests = create_payments(&fixture, [("B", 1), ("A", 1)]);
    let reads = fixture.ledger.execute_block(3, fixture.time, requests.iter()).unwrap_err();
    let lookup = look_up_reference(&fixture.ledger, "A");
    assert_eq!(lookup.find_status(&ReferenceExtents::default()), Err(reads.clone()));
    let (file, offset) = match version {
        6 => (
            RecordFile::Chunk(disk.chunks[0].digest),
            wulan_ledger::REFERENCE_PAGE_BYTES - 55 * REFERENCE_PAGE_LENGTH,
        ),
        _ => (RecordFile::Page(PageId { table: 0, number: 0 }), 0),
    };
    let mut files = disk.store.lock_files().clone();
    files.flip_bit(file, offset);
    assert!(reads.clone().load_extents(&MemoryRecordStore::new(files)).is_none());
    assert!(Disk::default().load_extents(reads).is_none());
    let entries = disk.execute_block(&mut fixture.ledger, 3, fixture.time, &requests).0.entries;
    let outcomes = entries.iter().map(|entry| entry.outcome);
    assert!(outcomes.eq([Outcome::Settled, Outcome::AlreadySettled { height: 1, index: 0 }]));
}

/// The digests of the two references agree in their first 42 bits.
#[test]
fn a_false_positive_of_the_filter_settles_after_a_read() {
    let (mut fixture, disk) =
        create_evicted_page_in(Fixture::with_rules_version(Some(6)), "INV-1510631");
    let requests = create_payments(&fixture, [("INV-2090683", 1)]);
    let (execution, has_read) = disk.execute_block(&mut fixture.ledger, 3, fixture.time, &requests);
    assert_eq!((execution.entries[0].outcome, has_read), (Outcome::Settled, true));
}

fn create_batch(
    fixture: &Fixture,
    payments: impl IntoIterator<Item = (impl ToString, u64)>,
) -> Vec<CompactRequest> {
    create_payments(fixture, payments).iter().map(|request| (**request).clone()).collect()
}

#[test]
fn a_prefetched_block_needs_no_read() {
    let (mut fixture, disk) = create_evicted_page("A");
    let mut requests = create_batch(&fixture, [("C", 1), ("B", 1), ("A", 1), ("B", 1), ("A", 2)]);
    requests[0].operation = create_transfer((0, 0), (1, 0), 1);
    let prefetched = disk.prefetch_requests(&mut fixture.ledger, &requests);
    let batches = [(&requests[..], Some(&prefetched))].into_iter();
    let entries = fixture.ledger.execute_batches(3, fixture.time, batches).unwrap().entries;
    let [first, second] =
        [(1, 0), (3, 1)].map(|(height, index)| Outcome::AlreadySettled { height, index });
    let conflict = Outcome::Rejected(Rejection::ReferenceConflict);
    assert_eq!(
        Vec::from_iter(entries.iter().map(|entry| entry.outcome)),
        [Outcome::Settled, Outcome::Settled, first, second, conflict]
    );
}

/// The reference settles before the lookup, and moves to the disk after it.
#[test]
fn a_prefetch_that_precedes_an_eviction_or_an_installation_hides_no_reference() {
    for is_installed in [false, true] {
        let (mut fixture, mut disk) = create_evicted_page("A");
        let numbers = PAGE_LENGTH..2 * PAGE_LENGTH;
        fixture.commit_requests(&create_payments(&fixture, numbers.map(|number| (number, 1))));
        fixture.time += SECOND;
        let requests = create_batch(&fixture, [(PAGE_LENGTH, 1)]);
        let prefetched = disk.prefetch_requests(&mut fixture.ledger, &requests);
        disk.write_snapshot(&mut fixture.ledger);
        if is_installed {
            let known = fixture.ledger.share_stored_references();
            fixture.ledger = disk.restore_ledger(&fixture.cluster.genesis, known);
        }
        fixture.commit_requests(&[]);
        let batches = [(&requests[..], Some(&prefetched))].into_iter();
        let reads = fixture.ledger.execute_batches(6, fixture.time, batches.clone()).unwrap_err();
        fixture.ledger.add_extents(disk.load_extents(reads).unwrap());
        let execution = fixture.ledger.execute_batches(6, fixture.time, batches).unwrap();
        assert_eq!(execution.entries[0].outcome, Outcome::AlreadySettled { height: 3, index: 0 });
    }
}

#[test]
fn the_latest_copy_of_a_stored_rejection_is_prefetched_in_both_lifetimes() {
    let (mut fixture, mut disk) = (Fixture::new(), Disk::default());
    let mut terms = FINAL_TERMS;
    for time in (0..8).map(|minute| DAY + minute * 60 * SECOND) {
        terms.date = Some(PaymentDate::AcceptedAt(time));
        fixture.run_at(time, &create_payment(0, "A", terms));
    }
    let sign_payment = |number: u32| {
        fixture.sign_request(
            TERMINAL,
            fixture.time + u64::from(number),
            create_payment(1, &number.to_string(), terms),
        )
    };
    fixture.commit_requests(&Vec::from_iter((8..PAGE_LENGTH).map(sign_payment)));
    disk.write_snapshot(&mut fixture.ledger);
    fixture.time += SECOND;
    fixture.commit_requests(&[]);
    let requests = [(0, terms), (1, FINAL_TERMS)].map(|(offset, terms)| {
        CompactRequest::clone(&fixture.sign_request(
            TERMINAL,
            fixture.time + offset,
            create_payment(0, "A", terms),
        ))
    });
    assert!(fixture.ledger.execute_block(11, fixture.time, requests.iter()).is_err());
    let prefetched = disk.prefetch_requests(&mut fixture.ledger, &requests);
    let batches = [(&requests[..], Some(&prefetched))].into_iter();
    let entries = fixture.ledger.execute_batches(11, fixture.time, batches).unwrap().entries;
    assert!(
        entries
            .iter()
            .map(|entry| entry.outcome)
            .eq([Outcome::Rejected(Rejection::InvalidAmount); 2])
    );
    assert_eq!(fixture.count_records(), [1, PAGE_LENGTH.into()]);
}

/// Instant payments live for 20 s, and the standard capacity retains two pages of them.
#[test]
fn retained_records_do_not_depend_on_what_is_in_memory() {
    let mut fixture = create_fixture_without_shares(2 * PAGE_LENGTH);
    let limits = ReferenceLimits { window_us: 20 * SECOND, capacity: u32::MAX / 4 };
    fixture.run_consortium_action(ConsortiumAction::SetInstantReferenceLimits {
        bank: BankId(0),
        limits,
    });
    let genesis = fixture.cluster.genesis.clone();
    let mut ledger = restore_ledger(&genesis, encode_ledger(&fixture.ledger)).unwrap();
    let mut disk = Disk::default();
    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(2);
    let (mut next_number, mut old_outcomes) = (0, Vec::new());
    for step in 0..60 {
        // Replicas have dropped different expired pages when the retention begins.
        let version =
            BASE_RULES_VERSION + [20, 45].into_iter().filter(|&own| own <= step).count() as u16;
        fixture.ledger.set_rules(Rules::from_version(version));
        ledger.set_rules(Rules::from_version(version));
        fixture.time += random.random_range(1..14) * SECOND;
        let terms = PaymentTerms::from_date(PaymentDate::AcceptedAt(fixture.time));
        let numbers = next_number..next_number + random.random_range(2_000..7_000);
        let old_numbers = Vec::from_iter((0..50).map(|_| random.random_range(0..=next_number)));
        next_number = numbers.end;
        let requests = Vec::from_iter(
            (fixture.time..).zip(old_numbers.into_iter().chain(numbers)).map(|(time, number)| {
                fixture.sign_request(TERMINAL, time, create_payment(1, &number.to_string(), terms))
            }),
        );
        let expected = fixture.commit_requests(&requests);
        let (execution, _) =
            disk.execute_block(&mut ledger, fixture.height, fixture.time, &requests);
        ledger.commit_block();
        assert!(execution == expected, "the outcomes of step {step} differ");
        let is_old_repeat = |entry: &Entry| matches!(entry.outcome, Outcome::AlreadySettled { height, .. } if height + 6 < fixture.height);
        old_outcomes.extend(expected.entries[..50].iter().map(is_old_repeat).filter(|_| step > 30));
        if step % 3 == 1 {
            disk.write_snapshot(&mut ledger);
            disk.assert_equal_snapshot(&fixture.ledger);
            assert!(disk.chunks.iter().filter(|own| own.bytes.len() > 900_000).count() <= 6);
        }
        if step % 9 == 1 {
            ledger = disk.restore_ledger(&genesis, StoredReferences::default());
        }
    }
    assert!(old_outcomes.contains(&true) && old_outcomes.contains(&false));
}

#[test]
fn an_eviction_repeats_no_read_of_a_prefetch() {
    let (mut fixture, mut disk) = create_evicted_page("A");
    let numbers = PAGE_LENGTH..2 * PAGE_LENGTH;
    fixture.commit_requests(&create_payments(&fixture, numbers.map(|number| (number, 1))));
    fixture.time += SECOND;
    let requests = create_batch(&fixture, [("A", 1), ("B", 1)]);
    let prefetched = disk.prefetch_requests(&mut fixture.ledger, &requests);
    disk.write_snapshot(&mut fixture.ledger);
    fixture.commit_requests(&[]);
    let batches = [(&requests[..], Some(&prefetched))].into_iter();
    let entries = fixture.ledger.execute_batches(5, fixture.time, batches).unwrap().entries;
    let outcomes = entries.iter().map(|entry| entry.outcome);
    assert!(outcomes.eq([Outcome::AlreadySettled { height: 1, index: 0 }, Outcome::Settled]));
}

/// Each ledger has stored its earlier pages, and then adds one.
#[test]
fn the_work_of_a_snapshot_does_not_depend_on_the_record_count() {
    let [small, large] = [1, 12].map(|page_count| {
        let mut genesis = Genesis::clone(&Fixture::new().cluster.genesis);
        genesis.parameters.synthetic_reference_count =
            u32::from(BANK_COUNT) * page_count * PAGE_LENGTH;
        let cluster =
            testing::TestCluster::from_genesis(genesis, std::sync::Arc::new(testing::HashScheme));
        let (mut fixture, mut disk) = (Fixture::from_cluster(cluster), Disk::default());
        fixture.commit_requests(&[]);
        disk.write_snapshot(&mut fixture.ledger);
        (0..BANK_COUNT).for_each(|_| _ = fixture.commit_requests(&[]));
        fixture.commit_requests(&create_payments(&fixture, (0..PAGE_LENGTH).map(|own| (own, 1))));
        let count_operations = |disk: &Disk| {
            let state = disk.store.lock_files();
            state.read_count + state.write_count
        };
        let previous_count = count_operations(&disk);
        disk.write_snapshot(&mut fixture.ledger);
        (disk.chunks.len(), count_operations(&disk) - previous_count)
    });
    assert_eq!((small, small.1), (large, 2));
}

#[test]
fn a_restore_names_the_pages_that_the_disk_lacks() {
    let (fixture, disk) = create_evicted_page("A");
    let ledger = disk.restore_ledger(&fixture.cluster.genesis, StoredReferences::default());
    let id = PageId { table: 0, number: 0 };
    let expected = [(id, disk.store.read_record_page(id).unwrap().digest)];
    let missing = ledger.open_pages(&MemoryRecordStore::default(), 1).unwrap();
    assert!(missing.iter().map(|page| (page.id, page.digest)).eq(expected));
    let listed = disk.chunks.iter().flat_map(|chunk| wulan_ledger::list_stored_pages(&chunk.bytes));
    assert!(listed.eq(expected));
}

#[test]
fn the_estimate_tells_repeats_from_false_positives() {
    // A filter of one page then has 3 bits for each record.
    let files = MemoryFiles { max_memory_bytes: Some(8 << 10), ..MemoryFiles::default() };
    let (mut fixture, mut disk) =
        (Fixture::new(), Disk { store: MemoryRecordStore::new(files), ..Disk::default() });
    fixture.commit_requests(&create_payments(&fixture, (0..PAGE_LENGTH).map(|own| (own, 1))));
    disk.write_snapshot(&mut fixture.ledger);
    fixture.commit_requests(&[]);
    let [repeats, new] = [0..4_000, PAGE_LENGTH..PAGE_LENGTH + 4_000].map(|numbers| {
        let requests = create_batch(&fixture, numbers.map(|number| (number, 1)));
        let estimates = requests.iter().map(|own| fixture.ledger.estimate_read(BankId(0), own));
        let sum: wulan_ledger::ReadEstimate = estimates.sum();
        (sum.read_count, sum.false_positive_count)
    });
    assert!(repeats.0 == 4_000 && repeats.1 < 1_400, "{repeats:?}");
    assert!((700..1_400).contains(&new.0) && new.0.abs_diff(new.1) < 300, "{new:?}");
}

/// A restore from an old copy has left the pages or the index of an abandoned history.
#[test]
fn the_files_of_an_abandoned_history_hide_no_reference() {
    let (_, abandoned) = create_evicted_page("A");
    let abandoned_files = abandoned.store.lock_files().clone();
    let (mut fixture, store) = (Fixture::new(), MemoryRecordStore::new(abandoned_files.clone()));
    let mut disk = Disk { store, ..Disk::default() };
    let numbers = PAGE_LENGTH..2 * PAGE_LENGTH;
    fixture.commit_requests(&create_payments(&fixture, numbers.map(|number| (number, 1))));
    disk.write_snapshot(&mut fixture.ledger);
    fixture.time += SECOND;
    fixture.commit_requests(&[]);
    let requests = create_payments(&fixture, [(PAGE_LENGTH, 1)]);
    let restored = disk.restore_ledger(&fixture.cluster.genesis, StoredReferences::default());
    let missing = restored.open_pages(&MemoryRecordStore::new(abandoned_files), 1).unwrap();
    assert_eq!(missing.len(), 1);
    for mut ledger in [fixture.ledger, restored] {
        let (execution, _) = disk.execute_block(&mut ledger, 3, fixture.time, &requests);
        assert_eq!(execution.entries[0].outcome, Outcome::AlreadySettled { height: 1, index: 0 });
    }
}
