//! Waits for the resolutions that replicas send without a query.
//!
//! A faulty replica can withhold them. So while any is overdue, the client asks the next replica in
//! turn once a second, however many wait. If a push stays behind such an answer, or its connection
//! ends, the callers fall back to [watches](super::watcher).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until, timeout};
use wulan_types::{
    BlockResolutions, EntryPosition, MAX_PAGE_ROWS, QueryKind, Receipt, ReplicaId, ReplicaSet,
};

use super::list_resolutions;
use crate::Client;
use crate::shared::{Shared, State};

const COMPARISON_INTERVAL: Duration = Duration::from_secs(1);
/// For how long no push is expected of a replica that has withheld one.
const DISTRUST_DURATION: Duration = Duration::from_secs(30);
/// After this many comparisons without an answer, the watches judge whether there is an outage.
const MAX_FAILURE_COUNT: usize = 3;

struct ExpectedPush {
    replica: ReplicaId,
    expected_at: Instant,
    /// `None` once a comparison has delivered the receipt.
    sender: Option<oneshot::Sender<Receipt>>,
    /// Until a caller claims it.
    receiver: Option<oneshot::Receiver<Receipt>>,
}

#[derive(Default)]
pub(crate) struct PushTable {
    /// By reservation.
    pushes: BTreeMap<EntryPosition, ExpectedPush>,
    distrusted_until: BTreeMap<ReplicaId, Instant>,
    is_comparing: bool,
}

impl PushTable {
    /// Returns the receiver of a push. Its sender is dropped if the push is no longer expected.
    pub(super) fn claim_push(
        &mut self,
        reservation: EntryPosition,
    ) -> Option<oneshot::Receiver<Receipt>> {
        self.pushes.get_mut(&reservation)?.receiver.take()
    }

    /// Expects no further push on the current connection to `replica`.
    pub fn cancel_pushes(&mut self, replica: ReplicaId) {
        self.pushes.retain(|_, push| push.replica != replica);
    }

    /// Cancels the pushes of each replica that still owes one of `delivered`.
    fn distrust_late_replicas(&mut self, delivered: &BTreeSet<EntryPosition>) {
        let late = delivered.iter().filter_map(|reservation| self.pushes.get(reservation));
        for replica in ReplicaSet::from_iter(late.map(|push| push.replica)).list_members() {
            self.distrusted_until.insert(replica, Instant::now() + DISTRUST_DURATION);
            self.cancel_pushes(replica);
        }
    }

    /// Forgets the overdue pushes that nobody awaits, and returns the others from `cursor` on, in a cycle.
    fn select_overdue(&mut self, cursor: EntryPosition) -> Vec<EntryPosition> {
        let now = Instant::now();
        let is_overdue = |push: &ExpectedPush| now >= push.expected_at + COMPARISON_INTERVAL;
        let is_awaited = |push: &ExpectedPush| {
            push.receiver.is_none() && push.sender.as_ref().is_some_and(|own| !own.is_closed())
        };
        self.pushes.retain(|_, push| !is_overdue(push) || is_awaited(push));
        let cycle = self.pushes.range(cursor..).chain(self.pushes.range(..cursor));
        let overdue = cycle.filter(|(_, push)| is_overdue(push)).map(|(&position, _)| position);
        overdue.take(MAX_PAGE_ROWS as usize).collect()
    }
}

impl Shared {
    /// Notes that `replica` will push the resolution of `reservation`.
    pub(crate) fn expect_push(
        self: &Arc<Self>,
        state: &mut State,
        replica: ReplicaId,
        reservation: EntryPosition,
    ) {
        let (table, expected_at) = (&mut state.watch_queue.push_table, Instant::now());
        if table.distrusted_until.get(&replica).is_some_and(|&until| expected_at < until) {
            return;
        }
        table.pushes.entry(reservation).or_insert_with(|| {
            let (sender, receiver) = oneshot::channel();
            ExpectedPush { replica, expected_at, sender: Some(sender), receiver: Some(receiver) }
        });
        if !std::mem::replace(&mut table.is_comparing, true) {
            tokio::spawn(Client(self.clone()).compare_replicas());
        }
    }

    /// Passes the `receipt` of a resolution to its caller, if it is valid. Returns it unless it was expected.
    pub(crate) fn deliver_push(&self, receipt: Box<Receipt>) -> Option<Box<Receipt>> {
        let reservation = receipt.proof.entry.operation.get_resolution()?.reservation;
        if !self.state.lock().watch_queue.push_table.pushes.contains_key(&reservation) {
            return Some(receipt);
        }
        let Receipt { certificate, proof, .. } = *receipt;
        let block = BlockResolutions { certificate, proofs: vec![proof] };
        let is_valid =
            self.cluster.verifier.verify_resolutions(std::slice::from_ref(&block), &[reservation]);
        // A caller that has not claimed its push yet starts a watch.
        let push = self.state.lock().watch_queue.push_table.pushes.remove(&reservation)?;
        _ = push.sender.filter(|_| is_valid)?.send(block.into_receipts().next()?);
        None
    }
}

impl Client {
    /// Runs while pushes are expected.
    async fn compare_replicas(self) {
        let (mut replica, mut cursor) = (self.0.home_replica, EntryPosition::default());
        let (mut delivered, mut failure_count) = (BTreeSet::new(), 0);
        let mut compared_at = Instant::now();
        loop {
            sleep_until(compared_at + COMPARISON_INTERVAL).await;
            compared_at = Instant::now();
            let reservations = {
                let table = &mut self.0.state.lock().watch_queue.push_table;
                table.distrust_late_replicas(&std::mem::take(&mut delivered));
                if failure_count == MAX_FAILURE_COUNT {
                    table.pushes.clear();
                }
                let reservations = table.select_overdue(cursor);
                table.is_comparing = !table.pushes.is_empty();
                if !table.is_comparing {
                    return;
                }
                reservations
            };
            let Some(&last) = reservations.last() else { continue };
            (replica, cursor) = (self.find_later_replica(replica, 1), last);
            let query = QueryKind::Resolutions { reservations, max_wait_ms: 0 };
            let result =
                timeout(COMPARISON_INTERVAL, self.send_query_to(query, Some(replica))).await;
            let Ok(Ok(answer)) = result else {
                failure_count += 1;
                continue;
            };
            failure_count = 0;
            let table = &mut self.0.state.lock().watch_queue.push_table;
            for receipt in list_resolutions(answer) {
                let resolution = receipt.proof.entry.operation.get_resolution();
                if let Some(reservation) = resolution.map(|own| own.reservation)
                    && let Some(push) = table.pushes.get_mut(&reservation)
                {
                    if let Some(sender) = push.sender.take() {
                        _ = sender.send(receipt);
                    }
                    delivered.insert(reservation);
                }
            }
        }
    }
}
