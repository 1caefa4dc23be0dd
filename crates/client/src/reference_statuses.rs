//! The reference table, as f + 1 replicas state it. Its answers carry no proof.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, stream};
use wulan_types::{
    MAX_STATUS_TRANSFERS, Micros, QueryAnswer, QueryKind, ReferenceStatus, ReferencedTransfer,
    Threshold,
};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError};

/// The polls of one call that are in flight.
const STATUS_CONCURRENCY: usize = 32;

/// What [`Client::read_reference_statuses`] obtained.
#[derive(Debug, PartialEq, Eq)]
pub struct ReferenceStatuses {
    /// The time after its settlement for which the bank surely holds a reference.
    pub window: Duration,
    /// One for each transfer.
    pub statuses: Vec<ReferenceStatus>,
}

impl ReferenceStatuses {
    /// Combines the windows and statuses of distinct replicas, so that `threshold` of them state
    /// each status, and at least the window. Returns `None` if that needs more `answers`, or if
    /// `can_wait` and faulty replicas may have shortened the window.
    pub fn combine_answers(
        answers: &[(Micros, &[ReferenceStatus])],
        threshold: usize,
        can_wait: bool,
    ) -> Option<Self> {
        let mut windows: Vec<_> = answers.iter().map(|&(window_us, _)| window_us).collect();
        windows.sort_unstable_by(|left, right| right.cmp(left));
        let window_us = *windows.get(threshold.checked_sub(1)?)?;
        if can_wait && windows.iter().filter(|&&other| other <= window_us).count() < threshold {
            return None;
        }
        let find_status = |index| {
            let statuses = answers.iter().filter_map(move |(_, statuses)| statuses.get(index));
            let count_status = |status| statuses.clone().filter(|&other| other == status).count();
            statuses.clone().find(|&status| count_status(status) >= threshold).copied()
        };
        let statuses = (0..answers[0].1.len()).map(find_status).collect::<Option<_>>()?;
        Some(Self { window: Duration::from_micros(window_us), statuses })
    }
}

impl Client {
    /// Reads how each of `transfers` relates to the reference table, according to f + 1 replicas.
    pub async fn read_reference_statuses(
        &self,
        transfers: impl Iterator<Item = ReferencedTransfer>,
    ) -> Result<ReferenceStatuses, ClientError> {
        let mut chunks = (stream::iter(transfers).chunks(MAX_STATUS_TRANSFERS))
            .map(|transfers| self.poll_statuses(transfers))
            .buffered(STATUS_CONCURRENCY);
        let mut result = ReferenceStatuses { window: Duration::MAX, statuses: Vec::new() };
        while let Some(chunk) = chunks.try_next().await? {
            result.window = result.window.min(chunk.window);
            result.statuses.extend(chunk.statuses);
        }
        Ok(result)
    }

    async fn poll_statuses(
        &self,
        transfers: Vec<ReferencedTransfer>,
    ) -> Result<ReferenceStatuses, ClientError> {
        let mut poll = ReplicaPoll::new(self, QueryKind::ReferenceStatuses { transfers });
        let threshold = poll.get_threshold(Threshold::ExecutionResult);
        loop {
            poll.receive_result().await?;
            let answers = poll.list_answers().into_iter().filter_map(|answer| match answer {
                QueryAnswer::ReferenceStatuses { window_us, statuses, .. } => {
                    Some((*window_us, &statuses[..]))
                }
                _ => None,
            });
            let (answers, can_wait) = (Vec::from_iter(answers), !poll.has_all_prompt_results());
            if let Some(statuses) =
                ReferenceStatuses::combine_answers(&answers, threshold, can_wait)
            {
                return Ok(statuses);
            }
        }
    }
}
