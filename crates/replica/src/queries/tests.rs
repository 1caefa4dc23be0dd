//! Reads that pause, that use the archive, or that race with a repair.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use wulan_ledger::RecordStatus;
use wulan_storage::history::{BlockMatches, IndexKey};
use wulan_types::testing::{TestChain, TestCluster, create_transfer_entry};
use wulan_types::*;

use super::references::DroppedSearch;
use super::*;

const LATEST_HEIGHT: Height = 1_000;
const CALL_TIME: Micros = 25 * MILLISECOND;

/// The ledger time of a block is its height. Each read takes `CALL_TIME`, and a search covers 3 blocks.
struct SlowHistory {
    chain: TestChain,
    watermark: Height,
    time: AtomicU64,
    /// These heights are missing before that time.
    gap: (std::ops::Range<Height>, Micros),
    excluded_heights: RangeInclusiveSet<Height>,
}

impl SlowHistory {
    fn new(watermark: Height, create_entry: impl Fn(Height) -> Entry) -> Self {
        let mut chain = TestChain::new(TestCluster::new(4), 0);
        (1..=LATEST_HEIGHT)
            .for_each(|height| chain.append_block(height, vec![create_entry(height)]));
        Self {
            chain,
            watermark,
            time: 0.into(),
            gap: (0..0, 0),
            excluded_heights: RangeInclusiveSet::new(),
        }
    }

    fn exclude_heights(self, heights: RangeInclusive<Height>) -> Self {
        let gap = (*heights.start()..heights.end() + 1, Micros::MAX);
        Self { gap, excluded_heights: [heights].into(), ..self }
    }

    /// Returns the first stored height from `height` on.
    fn access_height(&self, height: Height) -> Height {
        let has_gap = self.time.fetch_add(CALL_TIME, Relaxed) < self.gap.1;
        if has_gap && self.gap.0.contains(&height) { self.gap.0.end } else { height }
    }

    fn run_job<T>(&self, uses_archive: bool, run: impl FnOnce(&TimedHistory) -> T) -> (T, Micros) {
        let clock = || self.time.load(Relaxed);
        let history = TimedHistory::new(self, &clock, uses_archive);
        (run(&history), history.measure_duration())
    }

    /// Runs `search` in as many jobs as it needs, none of which may be long.
    fn run_search<T>(
        &self,
        bank: u16,
        search: impl Fn(&mut HistorySearch, &mut SearchProgress) -> Result<T, ReadFailure>,
    ) -> Result<T, Refusal> {
        let access = Access { bank: BankId(bank), is_admin: true, permissions: Default::default() };
        let mut progress = SearchProgress::default();
        loop {
            let (result, duration) = self.run_job(false, |history| {
                let excluded = self.excluded_heights.clone();
                search(
                    &mut HistorySearch::new(history, access, LATEST_HEIGHT, excluded)?,
                    &mut progress,
                )
            });
            assert!(duration <= 2 * CALL_TIME, "one job took {duration} µs");
            match result {
                Ok(value) => return Ok(value),
                Err(ReadFailure::Refused(reason)) => return Err(reason),
                Err(_) => {}
            }
        }
    }
}

impl HistoryReader for SlowHistory {
    fn get_heights(&self) -> RangeInclusive<Height> {
        self.watermark..=LATEST_HEIGHT
    }

    fn read_block(&self, height: Height) -> Result<(Arc<Block>, BlockCertificate), ReadError> {
        (self.access_height(height) == height)
            .then(|| (self.chain.get_block(height).clone(), self.chain.certify_block(height)))
            .ok_or(ReadError::Missing { height })
    }

    fn read_batch(&self, height: Height, _: &BatchId) -> Result<Arc<Batch>, ReadError> {
        Err(ReadError::Missing { height })
    }

    fn read_single_requests(&self, _: Height) -> Result<Vec<Request>, ReadError> {
        Ok(Vec::new())
    }

    fn read_header_digests(
        &self,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Digest>, ReadError> {
        heights.map(|height| self.read_block(height).map(|_| Digest::default())).collect()
    }

    fn find_next_block(&self, height: Height) -> Result<Option<(Height, Micros)>, ReadError> {
        let height = self.access_height(height);
        Ok((height <= LATEST_HEIGHT).then_some((height, height)))
    }

    fn find_blocks(
        &self,
        _: &IndexKey,
        heights: RangeInclusive<Height>,
    ) -> Result<BlockMatches, ReadError> {
        let height = self.read_block(*heights.start())?.0.header.height;
        let heights = Vec::from_iter(heights.take(3));
        Ok(BlockMatches { next_height: height + heights.len() as Height, heights })
    }
}

fn create_payment(reference: &str, outcome: Outcome) -> Entry {
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let operation = Operation::create_transfer(from, to, 1, reference.parse().ok(), b"");
    Entry { operation, outcome, ..create_transfer_entry(0, 1, 1) }
}

/// Only block 7 settles `PAID`. Every other block rejects a transfer with that reference.
fn create_repeated_payment() -> SlowHistory {
    SlowHistory::new(1, |height| match height {
        7 => create_payment("PAID", Outcome::Settled),
        _ => create_payment("PAID", Outcome::Rejected(Rejection::NotAuthorized)),
    })
}

fn find_reference(history: &SlowHistory, reference: &str) -> Result<PaymentStatus, Refusal> {
    let subject = StatusSubject::Reference(reference.parse().unwrap());
    history.run_search(0, |search, progress| {
        search.find_status(&subject, RecordStatus::Known(PaymentStatus::Unused), progress)
    })
}

fn find_expired_payment(history: &SlowHistory) -> Result<PaymentStatus, Refusal> {
    let subject =
        StatusSubject::from_operation(&create_payment("PAID", Outcome::Settled).operation);
    history.run_search(0, |search, progress| {
        search.find_status(subject.as_ref().unwrap(), RecordStatus::Expired(0..=DAY), progress)
    })
}

#[test]
fn long_searches_pause_and_end_with_the_true_result() {
    let (history, position) = (create_repeated_payment(), EntryPosition { height: 7, index: 0 });
    assert_eq!(find_reference(&history, "PAID"), Ok(PaymentStatus::Settled(position)));
    assert_eq!(find_reference(&history, "OTHER"), Ok(PaymentStatus::Unused));
    for (reference, expected) in [("PAID", Ok(Some(position))), ("OTHER", Ok(None))] {
        let credit = history.run_search(1, |search, progress| {
            search.find_credit(BankId(0), &reference.parse().unwrap(), progress)
        });
        assert_eq!(credit, expected);
    }
    assert_eq!(find_expired_payment(&history), Ok(PaymentStatus::Settled(position)));
}

#[test]
fn search_that_meets_a_gap_is_refused() {
    let history = SlowHistory { gap: (5..9, Micros::MAX), ..create_repeated_payment() };
    assert_eq!(find_reference(&history, "PAID"), Err(Refusal::NotReady));
}

#[test]
fn search_for_a_credit_passes_over_excluded_blocks() {
    // The last gap may hide a later credit.
    for (gap, expected) in
        [(2..=4, Ok(Some(7))), (4..=9, Ok(None)), (22..=30, Err(Refusal::TooOld))]
    {
        let history = create_repeated_payment().exclude_heights(gap);
        let credit = history.run_search(1, |search, progress| {
            search.find_credit(BankId(0), &"PAID".parse().unwrap(), progress)
        });
        assert_eq!(credit.map(|position| position.map(|own| own.height)), expected);
    }
}

#[test]
fn search_for_a_status_passes_over_excluded_blocks() {
    let settled = PaymentStatus::Settled(EntryPosition { height: 7, index: 0 });
    for (gap, latest_status, first_status) in [
        (1..=3, settled, settled),
        (4..=9, PaymentStatus::Unused, PaymentStatus::Expired),
        (22..=30, PaymentStatus::NotComparable, settled),
    ] {
        let history = create_repeated_payment().exclude_heights(gap);
        assert_eq!(find_reference(&history, "PAID"), Ok(latest_status));
        assert_eq!(find_expired_payment(&history), Ok(first_status));
    }
}

#[test]
fn rejection_is_no_result_if_an_excluded_block_may_have_the_settlement() {
    let history = SlowHistory::new(1, |height| {
        let reference = if height == 7 { "PAID" } else { "OTHER" };
        let mut entry = create_payment(reference, Outcome::Rejected(Rejection::InsufficientFunds));
        let terms = PaymentTerms { is_rejection_final: true, ..Default::default() };
        entry.operation = entry.operation.with_terms(terms);
        entry
    });
    assert!(matches!(find_expired_payment(&history), Ok(PaymentStatus::Rejected { .. })));
    assert_eq!(find_expired_payment(&history.exclude_heights(22..=30)), Ok(PaymentStatus::Expired));
}

#[test]
fn search_for_dropped_records_continues_in_the_next_query() {
    let history = SlowHistory::new(1, |height| {
        let reference = if height == 900 { "PAID" } else { "OTHER" };
        let mut entry = create_payment(reference, Outcome::Settled);
        let terms = PaymentTerms { date: Some(PaymentDate::AcceptedAt(1)), ..Default::default() };
        entry.operation = entry.operation.with_terms(terms);
        entry
    });
    let cache = SearchCache::default();
    // A query is abandoned after 500 jobs, and both searches need about 2,400.
    let run_query = |times: std::ops::Range<Micros>| {
        let mut searches = ["PAID", "NEW"]
            .map(|own| DroppedSearch::new(BankId(0), own.parse().unwrap(), times.clone()));
        let access = Access { bank: BankId(0), is_admin: true, permissions: Default::default() };
        let mut run_job = |timed: &TimedHistory| {
            let mut search =
                HistorySearch::new(timed, access, LATEST_HEIGHT, Default::default()).unwrap();
            DroppedSearch::run_searches(&mut searches, &mut search, &cache).is_ok()
        };
        let has_ended = (0..500).any(|_| history.run_job(false, &mut run_job).0);
        has_ended.then(|| searches.map(|own| own.status.unwrap()))
    };
    assert_eq!(run_query(1..900), None);
    let find_statuses = |end| (0..10).find_map(|_| run_query(1..end));
    assert_eq!(find_statuses(900), Some([PaymentStatus::Unused; 2]));
    assert_eq!(find_statuses(901), Some([PaymentStatus::NeedsRenewal, PaymentStatus::Unused]));
    assert_eq!(run_query(1..901), find_statuses(901));
}

#[test]
fn pages_from_a_slow_archive_are_short_and_omit_no_row() {
    let history = SlowHistory::new(900, |height| create_transfer_entry(0, 1, height));
    let (chain, bank) = (&history.chain, BankId(1));
    let latest = CertifiedBlock::new(
        chain.get_block(LATEST_HEIGHT).clone(),
        chain.certify_block(LATEST_HEIGHT),
    );
    let (latest, keyring) = (Arc::new(latest), chain.cluster.create_keyring(0));
    let read_feed = |history: &TimedHistory, start| {
        let (query, latest) = (FeedQuery::new(bank, start), latest.clone());
        let (recent_blocks, recent_payloads) = Default::default();
        let read = FeedRead { query, latest, recent_blocks, recent_payloads, is_current: true };
        let (page, _) = read.read_page(history, &keyring).ok()??;
        Some((page.get_end(), Vec::from_iter(page.into_rows().map(|(row, _)| row))))
    };
    let read_statement = |history: &TimedHistory, start| {
        let page = history.read_timed_page(PageScope::Bank(bank), start, MAX_PAGE_ROWS).ok()?;
        Some((page.next, page.rows))
    };
    for read_page in [&read_feed as &dyn Fn(&TimedHistory, _) -> _, &read_statement] {
        let (mut start, mut rows) = (EntryPosition::default(), Vec::new());
        while start.height <= LATEST_HEIGHT {
            let is_denied = |history: &TimedHistory| {
                read_page(history, start);
                history.has_denied_read()
            };
            let (needs_archive, duration) = history.run_job(false, is_denied);
            assert_eq!(needs_archive, start.height < history.watermark);
            assert!(!needs_archive || duration == 0, "a job for the disk has read the archive");
            let (page, duration) = history.run_job(true, |history| read_page(history, start));
            let (next, page_rows) = page.unwrap();
            assert!(next.height > history.watermark || duration < 2 * SECOND, "{duration} µs");
            start = next;
            rows.extend(page_rows);
        }
        assert_eq!(rows, chain.list_rows(bank));
    }
}

#[test]
fn period_never_starts_too_early_while_a_gap_is_filled() {
    let mut history = SlowHistory::new(1, |height| create_transfer_entry(0, 1, height));
    let results = std::collections::BTreeSet::from_iter((0..40).map(|call_count| {
        (history.time, history.gap) = (0.into(), (400..700, call_count * CALL_TIME));
        statements::find_height_before(&history, 600, LATEST_HEIGHT).ok()
    }));
    assert_eq!(results, [None, Some(599)].into());
}
