//! The net positions of an open business day, which have no proof.

use tokio::time::{Instant, sleep};
use wulan_types::{Height, QueryAnswer, QueryKind, Refusal, Threshold};

use crate::agreement::{ReplicaPoll, STRAGGLER_TIMEOUT};
use crate::backoff::{FIRST_BACKOFF, MAX_BACKOFF};
use crate::{Client, ClientError};

impl Client {
    /// Reads the net positions after the block at `height`, or after a current block. f + 1
    /// replicas agree on the answer, which is a [`QueryAnswer::NetPositions`]. So a `height` that
    /// at most f replicas hold is refused as [`Refusal::TooOld`].
    pub async fn read_net_positions(
        &self,
        height: Option<Height>,
    ) -> Result<QueryAnswer, ClientError> {
        if let Some(height) = height {
            return self.read_positions_at(height).await;
        }
        let mut poll = ReplicaPoll::new(self, QueryKind::NetPositions { height });
        let deadline = Instant::now() + STRAGGLER_TIMEOUT.min(self.get_query_timeout() / 4);
        let mut home_height = None;
        loop {
            poll.receive_result().await?;
            // The home replica's first height covers the receipts that it has given to this terminal.
            home_height = home_height.or((poll.get_home_result())
                .map(|result| result.as_ref().ok().and_then(get_height).unwrap_or(0)));
            let is_recent = |height: &Height| {
                home_height.is_some_and(|home| *height >= home) || Instant::now() > deadline
            };
            if let Some(answer) = poll.find_agreed_answer(Clone::clone)
                && get_height(answer).as_ref().is_some_and(is_recent)
            {
                return Ok(answer.clone());
            }
            let Some(height) = find_current_height(&poll).filter(is_recent) else { continue };
            let query = QueryKind::NetPositions { height: Some(height) };
            match self.read_agreed_answer(query, Clone::clone).await {
                // Only one correct replica is known to have that block.
                Err(ClientError::Refused(Refusal::TooEarly)) => {}
                result => return result,
            }
        }
    }

    async fn read_positions_at(&self, height: Height) -> Result<QueryAnswer, ClientError> {
        let (deadline, mut backoff) = (Instant::now() + self.get_query_timeout(), FIRST_BACKOFF);
        loop {
            let mut poll = ReplicaPoll::new(self, QueryKind::NetPositions { height: Some(height) });
            let error = loop {
                if let Err(error) = poll.receive_result().await {
                    break error;
                }
                if let Some(answer) = poll.find_agreed_answer(Clone::clone) {
                    return Ok(answer.clone());
                }
            };
            match (&error, poll.get_home_result()) {
                (_, Some(Err(home_error))) if !home_error.is_transient() => return Err(error),
                // f + 1 correct replicas can lag behind a receipt of the home replica.
                (ClientError::Refused(Refusal::TooEarly), _) if Instant::now() < deadline => {}
                _ => return Err(error),
            }
            drop(poll);
            sleep(backoff).await;
            backoff = (2 * backoff).min(MAX_BACKOFF);
        }
    }
}

fn get_height(answer: &QueryAnswer) -> Option<Height> {
    match answer {
        QueryAnswer::NetPositions { height, .. } => Some(*height),
        _ => None,
    }
}

/// Returns a height between those of two correct replicas. Under load, no f + 1 have the same one.
fn find_current_height(poll: &ReplicaPoll) -> Option<Height> {
    let mut heights = Vec::from_iter(poll.list_answers().into_iter().filter_map(get_height));
    heights.sort_unstable();
    (heights.len() >= poll.get_threshold(Threshold::Liveness))
        .then(|| heights[poll.get_threshold(Threshold::ExecutionResult) - 1])
}
