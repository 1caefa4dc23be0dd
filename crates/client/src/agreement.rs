//! Answers that carry no proof, and so count only if f + 1 replicas give them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use wulan_types::{
    NO_EARLIER_CREDIT, QueryAnswer, QueryKind, Refusal, ReplicaId, ReplicaSet, Threshold,
};

use crate::backoff::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::client::SharedQuery;
use crate::clock::ClockReading;
use crate::pruning::get_first_height;
use crate::{Client, ClientError};

/// How long a poll waits for its first f + 1 replicas, and before it repeats an answered query.
pub(crate) const POLL_DELAY: Duration = Duration::from_millis(250);
/// How long a poll waits for all replicas, where any one of them may improve its answer.
pub(crate) const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(1);
/// A correct replica's answers reflect every older receipt, even while it is idle.
pub const MAX_STALENESS: Duration = Duration::from_secs(5);

type QueryResult = Result<QueryAnswer, ClientError>;

/// One query to the home replica and f others, and to the rest if those do not suffice. Each
/// replica is asked repeatedly until the query timeout, and its latest result counts.
pub(crate) struct ReplicaPoll<'a> {
    client: &'a Client,
    kind: QueryKind,
    pub(crate) home_replica: ReplicaId,
    /// What each replica gets first.
    first_query: SharedQuery,
    started_at: Instant,
    start_clock: ClockReading,
    replica_count: usize,
    asked_count: usize,
    /// They are asked, but the poll does not count on them.
    late_replicas: ReplicaSet,
    /// Each yields its replica, the backoff of its repetition, and its result.
    queries: FuturesUnordered<BoxFuture<'a, (ReplicaId, Duration, QueryResult)>>,
    results: BTreeMap<ReplicaId, QueryResult>,
}

impl<'a> ReplicaPoll<'a> {
    pub(crate) fn new(client: &'a Client, kind: QueryKind) -> Self {
        Self::with_home(client, kind, client.0.home_replica)
    }

    pub(crate) fn with_home(client: &'a Client, kind: QueryKind, home_replica: ReplicaId) -> Self {
        let late_replicas = client.0.state.lock().late_replicas;
        let mut poll = Self {
            client,
            start_clock: ClockReading::read_clock(),
            first_query: client.sign_shared_query(kind.clone()),
            kind,
            home_replica,
            started_at: Instant::now(),
            replica_count: client.0.cluster.get_committee().get_size(),
            asked_count: 0,
            late_replicas,
            queries: FuturesUnordered::new(),
            results: BTreeMap::new(),
        };
        poll.ask_enough_replicas();
        poll
    }

    pub(crate) fn get_threshold(&self, threshold: Threshold) -> usize {
        threshold.get_size(self.replica_count)
    }

    /// Lists the replicas that have been asked, from the home replica on.
    fn list_asked(&self) -> impl Iterator<Item = ReplicaId> + use<> {
        let ids = 0..self.replica_count as ReplicaId;
        ids.cycle().skip(self.home_replica.into()).take(self.asked_count)
    }

    fn list_awaited(&self) -> ReplicaSet {
        let silent: ReplicaSet =
            self.list_asked().filter(|id| !self.results.contains_key(id)).collect();
        silent.subtract(self.late_replicas)
    }

    /// Asks further replicas until f + 1 have answered or are expected to.
    fn ask_enough_replicas(&mut self) {
        let threshold = self.get_threshold(Threshold::ExecutionResult);
        while self.asked_count < self.replica_count
            && self.list_answers().len() + self.list_awaited().get_count() < threshold
        {
            self.ask_replicas(self.asked_count + 1);
        }
    }

    fn ask_replicas(&mut self, count: usize) {
        let previous_count = std::mem::replace(&mut self.asked_count, count);
        for replica in self.list_asked().skip(previous_count) {
            self.start_query(replica, Duration::ZERO);
        }
    }

    /// Keeps one silent replica from delaying each page of a long read.
    fn record_late_replicas(&self) {
        let late_replicas = &mut self.client.0.state.lock().late_replicas;
        *late_replicas = late_replicas.unite(self.list_awaited());
    }

    fn start_query(&mut self, replica: ReplicaId, delay: Duration) {
        let (client, kind) = (self.client, self.kind.clone());
        let shared = delay.is_zero().then(|| self.first_query.clone());
        let query = async move {
            if !delay.is_zero() {
                sleep(delay).await;
            }
            let backoff = (2 * delay).clamp(FIRST_BACKOFF, MAX_BACKOFF);
            (replica, backoff, client.send_shared_query(kind, Some(replica), shared).await)
        };
        self.queries.push(query.boxed());
    }

    /// Waits for one more result. It fails at the timeout, or once a refusal is conclusive.
    pub(crate) async fn receive_result(&mut self) -> Result<(), ClientError> {
        if let Some(reason) = self.find_refusal().filter(|&reason| self.is_conclusive(reason)) {
            return Err(self.convert_refusal(reason).await);
        }
        self.ask_enough_replicas();
        if self.list_awaited().get_count() == 0 || self.list_refusals().next().is_some() {
            self.ask_replicas(self.replica_count);
        }
        let query_timeout = self.client.get_query_timeout();
        let (replica, backoff, result) = loop {
            let has_asked_all = self.asked_count == self.replica_count;
            let limit =
                if has_asked_all { query_timeout } else { POLL_DELAY.min(query_timeout / 4) };
            let remaining_time = limit.saturating_sub(self.started_at.elapsed());
            match timeout(remaining_time, self.queries.next()).await {
                Ok(Some(completion)) => break completion,
                _ if has_asked_all => {
                    let times = self.list_absent().map(|id| (id, Instant::now()));
                    self.client.0.state.lock().silent_replicas.extend(times);
                    let reason = self.find_refusal().ok_or(ClientError::Timeout)?;
                    return Err(self.convert_refusal(reason).await);
                }
                _ => {
                    self.record_late_replicas();
                    self.ask_replicas(self.replica_count);
                }
            }
        };
        if let Err(error @ ClientError::Signer(_)) = result {
            return Err(error);
        }
        self.start_query(replica, if result.is_ok() { backoff.max(POLL_DELAY) } else { backoff });
        let has_timed_out = matches!(result, Err(ClientError::Timeout));
        let is_first_result = self.results.insert(replica, result).is_none();
        if self.has_final_reply(replica) {
            self.client.0.state.lock().silent_replicas.remove(&replica);
        } else if has_timed_out && is_first_result && self.started_at.elapsed() > STRAGGLER_TIMEOUT
        {
            // Its connection has timed out before the poll.
            self.client.0.state.lock().silent_replicas.insert(replica, Instant::now());
        }
        if is_first_result && self.started_at.elapsed() < POLL_DELAY {
            self.client.0.state.lock().late_replicas.remove(replica);
        } else if self.started_at.elapsed() > STRAGGLER_TIMEOUT {
            self.record_late_replicas();
        }
        Ok(())
    }

    /// Lists the answers, first that of the home replica.
    pub(crate) fn list_answers(&self) -> Vec<&QueryAnswer> {
        let home = self.home_replica;
        let results = self.results.range(home..).chain(self.results.range(..home));
        results.filter_map(|(_, result)| result.as_ref().ok()).collect()
    }

    pub(crate) fn list_results(&self) -> impl Iterator<Item = (ReplicaId, &QueryResult)> {
        self.results.iter().map(|(&id, result)| (id, result))
    }

    pub(crate) fn get_home_result(&self) -> Option<&QueryResult> {
        self.results.get(&self.home_replica)
    }

    /// Returns whether no further replica is expected to answer.
    pub(crate) fn has_all_final_results(&self) -> bool {
        // Any one replica can supply a page with a proof, so one that restarts is worth the wait.
        let awaits_restarts = matches!(self.kind, QueryKind::ProvenFeed(_));
        let is_final = |id| match self.results.get(&id) {
            Some(Err(ClientError::Timeout)) if awaits_restarts => false,
            Some(Err(ClientError::Refused(reason))) if reason.is_transient() => false,
            result => result.is_some(),
        };
        self.asked_count == self.replica_count
            && self.list_asked().all(|id| is_final(id) || self.is_known_silent(id))
    }

    /// Lists the replicas that have been asked, and have given no final reply.
    fn list_absent(&self) -> impl Iterator<Item = ReplicaId> {
        self.list_asked().filter(|&id| !self.has_final_reply(id))
    }

    /// Returns whether n - f replicas have given a final reply.
    pub(crate) fn has_final_quorum(&self) -> bool {
        self.asked_count - self.list_absent().count() >= self.get_threshold(Threshold::Liveness)
    }

    /// Returns whether a replica without a final reply may still give one soon, even a late replica.
    fn has_pending_replica(&self) -> bool {
        let elapsed = self.started_at.elapsed();
        self.list_absent().any(|id| match self.results.get(&id) {
            None => elapsed <= STRAGGLER_TIMEOUT,
            // A replica that lags for longer counts as down, so that a faulty one has no veto.
            Some(Err(ClientError::Refused(_))) => elapsed <= MAX_STALENESS,
            Some(_) => false,
        })
    }

    /// Returns whether every replica that is not late has a result, or has had ample time for one.
    /// That is no evidence of an absence.
    pub(crate) fn has_all_prompt_results(&self) -> bool {
        let has_all =
            self.asked_count == self.replica_count && self.list_awaited().get_count() == 0;
        (has_all && self.get_home_result().is_some())
            || self.started_at.elapsed() > STRAGGLER_TIMEOUT
    }

    /// Returns the first answer whose key f + 1 answers have.
    pub(crate) fn find_agreed_answer<Key: PartialEq>(
        &self,
        get_key: impl Fn(&QueryAnswer) -> Key,
    ) -> Option<&QueryAnswer> {
        let answers = self.list_answers();
        let keys: Vec<_> = answers.iter().map(|answer| get_key(answer)).collect();
        let threshold = self.get_threshold(Threshold::ExecutionResult);
        let is_agreed = |key| keys.iter().filter(|&other| other == key).count() >= threshold;
        keys.iter().position(is_agreed).map(|index| answers[index])
    }

    fn list_refusals(&self) -> impl Iterator<Item = Refusal> {
        self.results.values().filter_map(|result| match result {
            Err(ClientError::Refused(reason)) => Some(*reason),
            _ => None,
        })
    }

    pub(crate) fn count_refusals(&self, reason: Refusal) -> usize {
        self.list_refusals().filter(|&other| other == reason).count()
    }

    fn convert_refusal(&self, reason: Refusal) -> impl Future<Output = ClientError> + use<'a> {
        let (client, height, clock) = (self.client, get_first_height(&self.kind), self.start_clock);
        let absent_replicas = self.list_absent().collect();
        async move {
            match reason {
                Refusal::TooOld => client.classify_too_old(height, absent_replicas, clock).await,
                _ => ClientError::Refused(reason),
            }
        }
    }

    /// Returns a reason that f + 1 replicas give.
    fn find_refusal(&self) -> Option<Refusal> {
        self.list_refusals()
            .filter(|&reason| self.count_refusals(reason) >= self.get_threshold(Threshold::Refusal))
            .min_by_key(|reason| reason.is_transient())
    }

    fn has_final_reply(&self, replica: ReplicaId) -> bool {
        (self.results.get(&replica))
            .is_some_and(|result| !result.as_ref().is_err_and(ClientError::is_transient))
    }

    /// Returns whether `replica` is late, and has timed out without a final reply within the last
    /// query timeout. A long read would otherwise wait that long for it at each step.
    fn is_known_silent(&self, replica: ReplicaId) -> bool {
        let timed_out_at = self.client.0.state.lock().silent_replicas.get(&replica).copied();
        self.started_at.elapsed() > POLL_DELAY
            && timed_out_at.is_some_and(|time| time.elapsed() < self.client.get_query_timeout())
    }

    /// Returns whether no further result can outweigh `reason`.
    fn is_conclusive(&self, reason: Refusal) -> bool {
        match reason {
            // Any one replica may still hold the history, most likely the home replica's archive.
            Refusal::TooOld => {
                self.has_all_final_results() && self.has_final_reply(self.home_replica)
            }
            // A correct replica may have a shorter history.
            NO_EARLIER_CREDIT if self.kind.find_later_credit().is_some() => {
                self.count_refusals(NO_EARLIER_CREDIT) >= self.get_threshold(Threshold::Liveness)
                    || (self.has_final_quorum() && !self.has_pending_replica())
            }
            _ => !reason.is_transient(),
        }
    }
}

impl Client {
    /// Returns an answer to `kind` whose key f + 1 replicas agree on, so that one of them is correct.
    pub(crate) async fn read_agreed_answer<Key: PartialEq>(
        &self,
        kind: QueryKind,
        get_key: impl Fn(&QueryAnswer) -> Key,
    ) -> QueryResult {
        let mut poll = ReplicaPoll::new(self, kind);
        loop {
            poll.receive_result().await?;
            if let Some(answer) = poll.find_agreed_answer(&get_key) {
                return Ok(answer.clone());
            }
        }
    }
}
