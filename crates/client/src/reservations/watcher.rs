//! Waits for resolutions with few queries: the reservations of one moment share one.
//!
//! Receipts are verified, so a faulty replica can only withhold them. Each round without progress
//! therefore also asks one further replica, and so does each second of a watch.

use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::{FuturesUnordered, select};
use futures_util::{FutureExt, StreamExt};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use wulan_types::{EntryPosition, MAX_PAGE_ROWS, QueryAnswer, QueryKind, Receipt, ReplicaId};

use super::list_resolutions;
use super::watch_queue::{Waiter, Waiters, WatchError};
use crate::agreement::STRAGGLER_TIMEOUT;
use crate::{Client, ClientError};

/// Collects the reservations of one block. It delays no result, as the payee's answer takes longer.
const COLLECTION_DELAY: Duration = Duration::from_millis(1);
/// How long a replica holds a query.
const MAX_WAIT: Duration = Duration::from_secs(1);
/// The least time for a round without progress, since a replica may answer without waiting.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(100);
/// The wait ends if no replica has answered for this long.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(15);
/// For how long another replica is asked first, once it has answered before the home replica.
const SOURCE_DURATION: Duration = Duration::from_secs(5);
/// How often a watch also asks the next replica in turn.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// A round lasts up to two such intervals, unless this process was paused.
const MAX_ROUND_COMPARISONS: usize = 2;

type PendingQueries<'a> =
    FuturesUnordered<BoxFuture<'a, (ReplicaId, Result<QueryAnswer, ClientError>)>>;

/// What the replicas of one round have said.
#[derive(Default)]
struct Round {
    has_progress: bool,
    has_answer: bool,
    has_final_refusal: bool,
}

impl Client {
    /// The sender is dropped after an outage.
    pub(super) fn watch_reservation(
        &self,
        reservation: EntryPosition,
    ) -> oneshot::Receiver<Result<Receipt, WatchError>> {
        let (sender, receiver) = oneshot::channel();
        let waiters = &mut self.0.state.lock().watch_queue.waiters;
        if waiters.is_empty() {
            tokio::spawn(self.clone().start_watches());
        }
        waiters.entry(reservation).or_default().push(sender);
        receiver
    }

    async fn start_watches(self) {
        sleep(COLLECTION_DELAY).await;
        let mut waiters = std::mem::take(&mut self.0.state.lock().watch_queue.waiters).into_iter();
        while waiters.len() > 0 {
            self.spawn_watch(waiters.by_ref().take(MAX_PAGE_ROWS as usize).collect());
        }
    }

    fn spawn_watch(&self, waiters: Waiters) {
        tokio::spawn(self.clone().run_watch(waiters));
    }

    async fn run_watch(self, mut waiters: Waiters) {
        let (mut idle_round_count, mut answered_at) = (0, Instant::now());
        let (mut compared_replica, mut compared_at) = (self.0.home_replica, Instant::now());
        // They outlast their rounds, since a faulty replica can end each one with a single receipt.
        let mut comparisons = PendingQueries::new();
        loop {
            waiters.retain(|_, senders| !senders.iter().all(Waiter::is_closed));
            if waiters.is_empty() || answered_at.elapsed() > OUTAGE_TIMEOUT {
                return;
            }
            let started_at = Instant::now();
            // By time alone, since a faulty replica controls the progress and the length of each round.
            let due_count = compared_at.elapsed().div_duration_f32(COMPARISON_INTERVAL) as usize;
            for _ in 0..due_count.min(MAX_ROUND_COMPARISONS) {
                (compared_replica, compared_at) =
                    (self.find_later_replica(compared_replica, 1), started_at);
                comparisons.push(self.ask_for_resolutions(compared_replica, &waiters));
            }
            let round = self.run_round(&mut waiters, idle_round_count, &mut comparisons).await;
            if round.has_answer {
                answered_at = Instant::now();
            }
            if round.has_progress {
                idle_round_count = 0;
                continue;
            }
            if round.has_final_refusal {
                self.isolate_refusal(&mut waiters).await;
            }
            idle_round_count += 1;
            sleep_until(started_at + MIN_ROUND_DURATION).await;
        }
    }

    pub(super) fn find_later_replica(&self, replica: ReplicaId, offset: usize) -> ReplicaId {
        ((usize::from(replica) + offset) % self.0.cluster.get_committee().get_size()) as ReplicaId
    }

    fn ask_for_resolutions(
        &self,
        replica: ReplicaId,
        waiters: &Waiters,
    ) -> BoxFuture<'_, (ReplicaId, Result<QueryAnswer, ClientError>)> {
        let query = QueryKind::Resolutions {
            reservations: waiters.keys().copied().collect(),
            max_wait_ms: MAX_WAIT.as_millis() as u16,
        };
        timeout(MAX_WAIT + STRAGGLER_TIMEOUT, self.send_query_to(query, Some(replica)))
            .map(move |result| (replica, result.unwrap_or(Err(ClientError::Timeout))))
            .boxed()
    }

    async fn run_round<'a>(
        &'a self,
        waiters: &mut Waiters,
        idle_round_count: usize,
        comparisons: &mut PendingQueries<'a>,
    ) -> Round {
        let source = self.0.state.lock().watch_queue.source;
        let source = source.filter(|(_, chosen_at)| chosen_at.elapsed() < SOURCE_DURATION);
        let first = source.map_or(self.0.home_replica, |(replica, _)| replica);
        let second = self.find_later_replica(first, idle_round_count);
        let mut results = PendingQueries::from_iter([self.ask_for_resolutions(first, waiters)]);
        results.extend((second != first).then(|| self.ask_for_resolutions(second, waiters)));
        let mut round = Round::default();
        while !round.has_progress
            && !results.is_empty()
            && let Some((replica, result)) = select(&mut *comparisons, &mut results).next().await
        {
            match result {
                Ok(answer) => {
                    round.has_answer = true;
                    let receipts = Vec::from_iter(list_resolutions(answer));
                    let confirmed = self.filter_confirmed_receipts(receipts).await;
                    round.has_final_refusal |=
                        matches!(confirmed.error, Some(ClientError::UnconfirmedReceipt(_)));
                    for receipt in confirmed.receipts.into_values() {
                        let resolution = receipt.proof.entry.operation.get_resolution();
                        let senders = resolution.and_then(|own| waiters.remove(&own.reservation));
                        let senders = senders.unwrap_or_default();
                        round.has_progress |= !senders.is_empty();
                        let receipts = std::iter::repeat_n(receipt, senders.len());
                        senders
                            .into_iter()
                            .zip(receipts)
                            .for_each(|(own, receipt)| _ = own.send(Ok(receipt)));
                    }
                    if round.has_progress && replica != first {
                        self.0.state.lock().watch_queue.source = Some((replica, Instant::now()));
                    }
                }
                Err(ClientError::Refused(reason)) => {
                    round.has_final_refusal |= !reason.is_transient()
                }
                _ => {}
            }
        }
        round
    }

    /// One invalid position fails a whole query, so it is bisected. A refusal counts only once
    /// several replicas have given it.
    async fn isolate_refusal(&self, waiters: &mut Waiters) {
        let Some(&middle) = waiters.keys().nth(waiters.len() / 2) else { return };
        if waiters.len() > 1 {
            return self.spawn_watch(waiters.split_off(&middle));
        }
        let result = match self.find_resolution(middle).await {
            Ok(Some(receipt)) => Ok(receipt),
            Err(ClientError::Refused(reason)) if !reason.is_transient() => {
                Err(WatchError::Refused(reason))
            }
            Err(ClientError::UnconfirmedReceipt(position)) => {
                Err(WatchError::Unconfirmed(position))
            }
            _ => return,
        };
        waiters.remove(&middle).into_iter().flatten().for_each(|own| _ = own.send(result.clone()));
    }
}
