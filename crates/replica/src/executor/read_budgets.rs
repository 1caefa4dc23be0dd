//! Paces the requests whose records every replica must read from its disk.
//!
//! A block waits for its reads, so a burst of one bank's repeats would delay all banks. They wait at their
//! entry replica instead, and enter the lane at a rate that the prefetch keeps up with.

use std::collections::{BTreeMap, VecDeque};

use wulan_ledger::ReadEstimate;
use wulan_types::{BankId, Digest, MILLISECOND, Micros, RateLimiter, compute_cost};

use super::{Submission, count_request_bytes};

/// Each takes two reads, which a volume with 3,000 operations a second sustains.
const REPEATS_PER_S: u64 = 1_000;
const BURST: Micros = 20 * MILLISECOND;
/// A bank gets this many times the reads that its new payments are expected to cause.
const FALSE_POSITIVE_FACTOR: u32 = 2;
const MAX_CREDIT_COUNT: u32 = 256;
/// They wait for a third of the default validity of a request.
const MAX_WAITING_READS: u32 = 10_000;
const MAX_WAITING_BYTES: usize = 16 << 20;

struct Budget {
    limiter: RateLimiter,
    /// The reads that need no charge.
    credit_count: u32,
    /// With their reads.
    queue: VecDeque<(u32, Submission)>,
    /// The signed ones, since a bundle shares its other digest with its first payment.
    digests: foldhash::HashSet<Digest>,
    waiting_read_count: u32,
    waiting_bytes: usize,
}

impl Budget {
    fn new() -> Self {
        let (credit_count, queue, digests, waiting_read_count, waiting_bytes) = Default::default();
        let limiter = RateLimiter::new(BURST);
        Self { limiter, credit_count, queue, digests, waiting_read_count, waiting_bytes }
    }

    fn admit_reads(&mut self, now: Micros, read_count: u32) -> bool {
        match self.credit_count.checked_sub(read_count) {
            Some(remaining_count) => self.credit_count = remaining_count,
            None if self.limiter.is_ready(now) => {
                self.limiter.charge_full_cost(now, compute_cost(read_count as usize, REPEATS_PER_S))
            }
            None => return false,
        }
        true
    }

    fn take_due_submission(&mut self, now: Micros) -> Option<Submission> {
        let read_count = self.queue.front()?.0;
        let (_, submission) =
            self.admit_reads(now, read_count).then(|| self.queue.pop_front())??;
        self.digests.remove(&submission.request.get_signed_digest());
        self.waiting_read_count -= read_count;
        self.waiting_bytes -= count_request_bytes(&submission.request);
        Some(submission)
    }
}

/// What becomes of a submission.
pub(super) enum Pacing {
    Submit(Submission),
    /// It waits, or a copy of it does.
    Wait,
    Refuse(Submission),
}

#[derive(Default)]
pub(super) struct ReadBudgets(BTreeMap<BankId, Budget>);

impl ReadBudgets {
    pub fn pace_submission(
        &mut self,
        now: Micros,
        submission: Submission,
        ReadEstimate { read_count, false_positive_count }: ReadEstimate,
    ) -> Pacing {
        if read_count + false_positive_count == 0 {
            return Pacing::Submit(submission);
        }
        let budget = self.0.entry(submission.bank).or_insert_with(Budget::new);
        budget.credit_count = MAX_CREDIT_COUNT
            .min(budget.credit_count + FALSE_POSITIVE_FACTOR * false_positive_count);
        if read_count == 0 || (budget.queue.is_empty() && budget.admit_reads(now, read_count)) {
            return Pacing::Submit(submission);
        }
        let (digest, byte_count) =
            (submission.request.get_signed_digest(), count_request_bytes(&submission.request));
        if budget.digests.contains(&digest) {
            return Pacing::Wait;
        }
        if budget.waiting_read_count >= MAX_WAITING_READS
            || budget.waiting_bytes >= MAX_WAITING_BYTES
        {
            return Pacing::Refuse(submission);
        }
        budget.digests.insert(digest);
        budget.waiting_read_count += read_count;
        budget.waiting_bytes += byte_count;
        budget.queue.push_back((read_count, submission));
        Pacing::Wait
    }

    pub fn take_due_submissions(&mut self, now: Micros) -> impl Iterator<Item = Submission> {
        (self.0.values_mut())
            .flat_map(move |own| std::iter::from_fn(move || own.take_due_submission(now)))
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        let waiting = self.0.values().filter(|budget| !budget.queue.is_empty());
        // Half of a burst is then due.
        waiting.map(|budget| budget.limiter.get_ready_at() + BURST / 2).min()
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;
    use wulan_types::{AccountId, Operation, Request, SECOND};

    use super::*;

    const NEW: ReadEstimate = ReadEstimate { read_count: 0, false_positive_count: 0 };
    const REPEAT: ReadEstimate = ReadEstimate { read_count: 1, ..NEW };

    struct Entry(ReadBudgets, TestCluster);

    impl Entry {
        fn pace_request(&mut self, bank: u16, number: u64, estimate: ReadEstimate) -> Pacing {
            let (signer, bank) = (self.1.create_signer("terminal", bank, 0), BankId(bank));
            let operation = Operation::Balance { account: AccountId { bank, number: 0 } };
            let request =
                Request::sign(&*signer, &self.1.committee.cluster_id, number, operation, &[]);
            let (request, repeating_connection) = (request.unwrap(), None);
            let submission =
                Submission { request, bank, is_administration: false, repeating_connection };
            self.0.pace_submission(SECOND, submission, estimate)
        }
    }

    #[test]
    fn repeats_wait_without_delaying_new_payments_or_another_bank() {
        let mut entry = Entry(ReadBudgets::default(), TestCluster::new(4));
        let results =
            Vec::from_iter((0..10_021).map(|number| entry.pace_request(0, number, REPEAT)));
        assert_eq!(results.iter().filter(|own| matches!(own, Pacing::Submit(_))).count(), 20);
        assert!(matches!(results[10_019..], [Pacing::Wait, Pacing::Refuse(_)]));
        assert!(matches!(entry.pace_request(0, 500, REPEAT), Pacing::Wait));
        assert!(matches!(entry.pace_request(0, 20_000, NEW), Pacing::Submit(_)));
        assert!(matches!(entry.pace_request(1, 0, REPEAT), Pacing::Submit(_)));
        let (mut numbers, mut last_time) = (Vec::new(), 0);
        while let Some(time) = entry.0.get_deadline() {
            let due = Vec::from_iter(entry.0.take_due_submissions(time));
            assert!((1..=20).contains(&due.len()));
            numbers.extend(due.iter().map(|own| own.request.id.created_at));
            last_time = time;
        }
        assert!(numbers.into_iter().eq(20..10_020) && last_time.abs_diff(11 * SECOND) <= BURST);
    }

    #[test]
    fn the_false_positives_of_new_payments_do_not_wait() {
        let mut entry = Entry(ReadBudgets::default(), TestCluster::new(4));
        for number in 0..10_000 {
            let false_positive_count = if number % 80 == 79 { 8 } else { 0 };
            let estimate =
                ReadEstimate { read_count: (number % 10 == 0).into(), false_positive_count };
            assert!(matches!(entry.pace_request(0, number, estimate), Pacing::Submit(_)));
        }
    }
}
