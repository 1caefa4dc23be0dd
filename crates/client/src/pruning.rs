//! Decides whether refusals with `TooOld` show that the history is pruned.
//!
//! Any one member's archive may have the only copy. And replicas give the same refusal to a query
//! that was created over 60 s ago by their clocks.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use wulan_types::{
    Height, Micros, QueryKind, Refusal, ReplicaId, ReplicaSet, SECOND, SignedQuery, Threshold,
};

use crate::client::SharedQuery;
use crate::clock::{ClockReading, get_unix_time};
use crate::{Client, ClientError, Completion};

/// How much older the probe is than the refused queries. It covers the members' clock skew.
const PROBE_AGE: Micros = 5 * SECOND;
/// How long a probe's result holds for a clock that has not been set back.
const PROBE_VALIDITY: Duration = Duration::from_secs(10);

/// Returns the first block that `kind` names, or 0.
pub(crate) fn get_first_height(kind: &QueryKind) -> Height {
    match kind {
        QueryKind::Statement { start, .. } | QueryKind::Feed { start, .. } => start.height.max(1),
        QueryKind::ProvenFeed(query) => query.get_start().height,
        QueryKind::RowReceipt { position } | QueryKind::PaymentReceipt { position } => {
            position.height
        }
        QueryKind::Receipts { positions }
        | QueryKind::Resolutions { reservations: positions, .. } => {
            positions.iter().map(|position| position.height).min().unwrap_or(0)
        }
        QueryKind::NetPositions { height: Some(height) } | QueryKind::BlockProof { height } => {
            *height
        }
        _ => 0,
    }
}

impl Client {
    /// Returns the error of a read of block `height` that began at `started_at`, and that f + 1
    /// members have refused as `TooOld`. `absent_replicas` have given no final reply.
    pub(crate) async fn classify_too_old(
        &self,
        height: Height,
        absent_replicas: ReplicaSet,
        started_at: ClockReading,
    ) -> ClientError {
        // Boxed, so that the futures of all other queries stay small.
        if let Err(error) = Box::pin(self.check_clock(started_at)).await {
            return error;
        }
        let ids = self.0.cluster.get_committee().get_ids();
        let replicas: Vec<ReplicaId> = ids.filter(|&id| absent_replicas.contains(id)).collect();
        match replicas.is_empty() {
            true => ClientError::Refused(Refusal::TooOld),
            false => ClientError::ArchivesUnavailable { height, replicas },
        }
    }

    /// Succeeds if a correct member accepts a query that is older than those since `started_at`, even
    /// if the clock has been set since.
    async fn check_clock(&self, started_at: ClockReading) -> Result<(), ClientError> {
        let now = ClockReading::new(started_at.extrapolate_time().min(get_unix_time()));
        if self.0.state.lock().accepted_clock.is_some_and(|accepted| {
            accepted.get_age() < PROBE_VALIDITY
                && accepted.extrapolate_time() < now.extrapolate_time() + SECOND
        }) {
            return Ok(());
        }
        // The latest summary is never pruned.
        let (cluster, kind) = (&self.0.cluster, QueryKind::LatestSummary);
        let created_at = now.extrapolate_time().saturating_sub(PROBE_AGE);
        let signed = SignedQuery::sign(&*self.0.signer, cluster.get_id(), created_at, kind.clone());
        let (probe, committee) =
            (SharedQuery { signed_at: cluster.get_time(), signed }, cluster.get_committee());
        let mut completions: FuturesUnordered<_> = (committee.get_ids())
            .map(|id| self.run_query(kind.clone(), Some(id), Some(probe.clone())))
            .collect();
        let threshold = committee.get_threshold(Threshold::Refusal);
        let (mut acceptance_count, mut refusal_count) = (0, 0);
        while acceptance_count < threshold {
            match completions.next().await.ok_or(ClientError::Timeout)? {
                Completion::Refused(Refusal::TooOld) => refusal_count += 1,
                Completion::Refused(reason) if !reason.is_transient() => acceptance_count += 1,
                Completion::Answer(_) => acceptance_count += 1,
                Completion::SignerFailure(error) => return Err(error.into()),
                _ => {}
            }
            if refusal_count == threshold {
                return Err(ClientError::SlowClock);
            }
        }
        self.0.state.lock().accepted_clock = Some(now);
        Ok(())
    }
}
