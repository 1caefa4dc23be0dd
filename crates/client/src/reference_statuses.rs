//! The reference table, as f + 1 replicas state it. Its answers carry no proof.

use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::time::Instant;
use wulan_types::{
    Height, MAX_STATUS_TRANSFERS, Micros, QueryAnswer, QueryKind, ReferenceStatus,
    ReferencedTransfer, Threshold, TransactionStatus,
};

use crate::agreement::ReplicaPoll;
use crate::{Client, ClientError};

/// The most polls of one call that are in flight.
const MAX_POLL_COUNT: usize = 64;

type CreateQuery = fn(Vec<ReferencedTransfer>) -> QueryKind;
/// Returns the window and the statuses of an answer to that query, if it has at least the height.
type GetStatuses<Status> = fn(&QueryAnswer, Height) -> Option<(Micros, &[Status])>;

/// What [`Client::read_reference_statuses`] or [`Client::read_transaction_statuses`] obtained.
#[derive(Debug, PartialEq, Eq)]
pub struct ReferenceStatuses<Status = ReferenceStatus> {
    /// The time after its settlement for which the bank surely holds a reference.
    pub window: Duration,
    /// One for each transfer.
    pub statuses: Vec<Status>,
}

impl<Status: Copy + PartialEq> ReferenceStatuses<Status> {
    /// Combines the windows and statuses of distinct replicas, so that `threshold` of them state
    /// each status, and at least the window. Returns `None` if that needs more `answers`, or if
    /// `can_wait` and faulty replicas may have shortened the window.
    pub fn combine_answers(
        answers: &[(Micros, &[Status])],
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
        let create_query = |transfers| QueryKind::ReferenceStatuses { transfers };
        let get_statuses: GetStatuses<_> = |answer, _| match answer {
            QueryAnswer::ReferenceStatuses { window_us, statuses, .. } => {
                Some((*window_us, statuses))
            }
            _ => None,
        };
        self.read_statuses(transfers, create_query, get_statuses, 0).await
    }

    /// Like [`Self::read_reference_statuses`], with the recorded rejection of each reference. It
    /// waits for replicas that have executed the block at `min_height`.
    pub async fn read_transaction_statuses(
        &self,
        transfers: impl Iterator<Item = ReferencedTransfer>,
        min_height: Height,
    ) -> Result<ReferenceStatuses<TransactionStatus>, ClientError> {
        let create_query = |transfers| QueryKind::TransactionStatuses { transfers };
        let get_statuses: GetStatuses<_> = |answer, min_height| match answer {
            QueryAnswer::TransactionStatuses { height, window_us, statuses }
                if *height >= min_height =>
            {
                Some((*window_us, statuses))
            }
            _ => None,
        };
        self.read_statuses(transfers, create_query, get_statuses, min_height).await
    }

    async fn read_statuses<Status: Copy + PartialEq>(
        &self,
        mut transfers: impl Iterator<Item = ReferencedTransfer>,
        create_query: CreateQuery,
        get_statuses: GetStatuses<Status>,
        min_height: Height,
    ) -> Result<ReferenceStatuses<Status>, ClientError> {
        let mut result = ReferenceStatuses { window: Duration::MAX, statuses: Vec::new() };
        let mut poll_count = 1;
        loop {
            let group = Vec::from_iter(transfers.by_ref().take(poll_count * MAX_STATUS_TRANSFERS));
            if group.is_empty() {
                return Ok(result);
            }
            let started_at = Instant::now();
            let polls: Vec<_> = group
                .chunks(MAX_STATUS_TRANSFERS)
                .map(|chunk| {
                    self.poll_statuses(create_query(chunk.to_vec()), get_statuses, min_height)
                })
                .collect();
            for chunk in try_join_all(polls).await? {
                result.window = result.window.min(chunk.window);
                result.statuses.extend(chunk.statuses);
            }
            // A slow signer or a rate limit must not make concurrent polls time out.
            let is_prompt = started_at.elapsed() < self.get_query_timeout() / 5;
            poll_count =
                if is_prompt { 2 * poll_count } else { poll_count / 2 }.clamp(1, MAX_POLL_COUNT);
        }
    }

    async fn poll_statuses<Status: Copy + PartialEq>(
        &self,
        kind: QueryKind,
        get_statuses: GetStatuses<Status>,
        min_height: Height,
    ) -> Result<ReferenceStatuses<Status>, ClientError> {
        let mut poll = ReplicaPoll::new(self, kind);
        let threshold = poll.get_threshold(Threshold::ExecutionResult);
        loop {
            let result = poll.receive_result().await;
            let answers = poll
                .list_answers()
                .into_iter()
                .filter_map(|answer| get_statuses(answer, min_height));
            let (answers, can_wait) = (Vec::from_iter(answers), result.is_ok());
            if let Some(statuses) =
                ReferenceStatuses::combine_answers(&answers, threshold, can_wait)
            {
                return Ok(statuses);
            }
            result?;
        }
    }
}
