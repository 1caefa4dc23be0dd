//! The latest certified block, and what its header proves about earlier ones.

use wulan_types::{
    BlockHeader, CertifiedSummary, Height, QueryAnswer, QueryKind, Signable, Threshold,
};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError};

fn find_latest_summary(poll: &ReplicaPoll) -> Option<CertifiedSummary> {
    let summaries = poll.list_answers().into_iter().filter_map(|answer| match answer {
        QueryAnswer::Summary(summary) => Some(&**summary),
        _ => None,
    });
    summaries.max_by_key(|summary| summary.get_height()).cloned()
}

/// Waits for f + 1 answers. One of them is from a correct replica that has caught up.
async fn receive_latest_summary(
    poll: &mut ReplicaPoll<'_>,
) -> Result<CertifiedSummary, ClientError> {
    while poll.list_answers().len() < poll.get_threshold(Threshold::PeerProgress) {
        poll.receive_result().await?;
    }
    find_latest_summary(poll).ok_or(ClientError::Timeout)
}

impl Client {
    /// Returns the highest of the latest blocks of f + 1 replicas.
    pub async fn read_latest_summary(&self) -> Result<CertifiedSummary, ClientError> {
        receive_latest_summary(&mut ReplicaPoll::new(self, QueryKind::LatestSummary)).await
    }

    /// Returns the first height that every member must store.
    pub(super) async fn read_oldest_height(&self) -> Result<Height, ClientError> {
        let mut poll = ReplicaPoll::new(self, QueryKind::LatestSummary);
        let result = receive_latest_summary(&mut poll).await;
        // A stale header names an earlier watermark, which skips no row.
        let latest = result.or_else(|error| find_latest_summary(&poll).ok_or(error))?;
        Ok(latest.summary.oldest_height)
    }

    /// Returns whether the ledger has `header`, by a proof from a header of the current keys. Unlike
    /// its certificate, that also holds against an attacker with retired keys.
    pub async fn confirm_header(&self, header: &BlockHeader) -> Result<bool, ClientError> {
        self.refresh_key_history().await?;
        match self.repeat_query(QueryKind::BlockProof { height: header.height }).await? {
            QueryAnswer::BlockProof(proof) => {
                Ok(proof.header_digest == header.compute_digest(self.0.cluster.get_id()))
            }
            _ => Err(ClientError::Timeout),
        }
    }
}
