//! Computes the last legacy block from the reports of the members' logs.
//!
//! Under versions 3 and 4, the votes of a quorum determine the cuts, and those the blocks. Under
//! versions 1 and 2 no cut does, so a block is kept if any member reports it and it is valid.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use wulan_learner::verify_decision_inputs;
use wulan_types::{
    Batch, BatchForm, BatchId, Block, Cut, Height, Micros, PaymentTerms, ReplicaId, Signed,
    Threshold, Tip, UPGRADE_EPOCH_GAP, UPGRADE_LANE_POSITION, version_1,
};

use super::chain::Chain;
use super::message::LogReport;
use super::outline::Outline;
use super::votes::EpochVotes;
use crate::rules::executor::{ChainEnd, ExecutionError, require};

/// Why no last block follows from a set of reports yet.
#[derive(Debug, thiserror::Error)]
pub(super) enum Obstacle {
    #[error("waiting for a quorum of intact logs; members {0:?} have not reported one")]
    NoQuorum(Vec<ReplicaId>),
    #[error(
        "members {0:?} have not reported their logs; start them, or set upgrade_absent_members = {0:?}"
    )]
    MissingReports(Vec<ReplicaId>),
    #[error("members {0:?} have no intact log or are declared absent, which are more than f")]
    TooManyLostLogs(Vec<ReplicaId>),
    #[error("fetching the blocks up to height {0}, which peers have certified")]
    MissingCertifiedBlocks(Height),
    #[error("fetching the batches of block {0}")]
    MissingBatches(Height),
    #[error("fetching the blocks up to the key change at height {0}")]
    MissingKeyChange(Height),
    #[error("fetching the blocks up to height {height}, which member {member} reports")]
    MissingBlocks { member: ReplicaId, height: Height },
    #[error("member {member} reports the invalid block {height}: {fault}")]
    InvalidBlock { member: ReplicaId, height: Height, fault: &'static str },
    #[error("members {members:?} report different blocks at height {height}")]
    ConflictingLogs { members: [ReplicaId; 2], height: Height },
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The blocks from the certified one to `boundary`.
#[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
pub(super) struct Tail {
    pub boundary: Tip,
    pub blocks: Vec<(Outline, Vec<Arc<Batch>>)>,
}

pub(super) struct BoundarySearch<'a> {
    pub chain: &'a mut Chain,
    pub own_id: ReplicaId,
    pub unix_time: Micros,
    /// Of distinct members, intact, and without a block that is certified beyond the chain.
    pub reports: Vec<&'a Signed<LogReport>>,
    /// The members that are declared absent, or have said that they have no intact log.
    pub excused_members: &'a BTreeSet<ReplicaId>,
    pub blocks: Vec<(Outline, Vec<Arc<Batch>>)>,
}

impl BoundarySearch<'_> {
    pub fn compute_tail(mut self) -> Result<Tail, Obstacle> {
        let result = match self.chain.executor.end.state.is_complete() {
            true => self.execute_forced_cuts(),
            false => self.execute_longest_log(),
        };
        let boundary = self.chain.executor.end.get_tip();
        self.chain.executor.roll_back();
        result?;
        let change_height = self.chain.keys.get_committee().get_first_height() - 1;
        if boundary.position < change_height {
            return Err(Obstacle::MissingKeyChange(change_height));
        }
        Ok(Tail { boundary, blocks: self.blocks })
    }

    fn list_other_members(&self, reports: &[&Signed<LogReport>]) -> Vec<ReplicaId> {
        let members = self.chain.keys.get_committee().get_ids();
        members.filter(|&member| reports.iter().all(|report| report.signer != member)).collect()
    }

    fn execute_forced_cuts(&mut self) -> Result<(), Obstacle> {
        loop {
            let ChainEnd { state, committee, .. } = &self.chain.executor.end;
            let epoch = state.configuration.epoch;
            // A member that has rejoined has lost its votes of this epoch.
            let mut reports = self.reports.clone();
            reports.retain(|report| state.get_member(report.signer).first_voting_epoch <= epoch);
            if reports.len() < committee.get_threshold(Threshold::SafeValue) {
                return Err(Obstacle::NoQuorum(self.list_other_members(&reports)));
            }
            let logs = reports.iter().map(|report| &report.value.votes).collect();
            let votes = EpochVotes { configuration: &state.configuration, committee, logs };
            let mut cuts = votes.list_forced_cuts(state.slot).into_iter();
            while self.chain.executor.end.state.configuration.epoch == epoch {
                let Some(cut) = cuts.next() else { return Ok(()) };
                let height = self.chain.get_height() + 1;
                let batches =
                    self.collect_batches(height, &cut).ok_or(Obstacle::MissingBatches(height))?;
                let block = self.chain.executor.execute_cut(&cut, &batches)?;
                self.blocks.push((Outline::new(&block, &batches), batches));
            }
        }
    }

    /// A correct member has voted for `cut`, so its requests are verified. It may hold only one shard
    /// of each remittance, so those are decoded here.
    fn collect_batches(&mut self, height: Height, cut: &Cut) -> Option<Vec<Arc<Batch>>> {
        let (pool, executed_tips) =
            (&mut self.chain.pool, self.chain.executor.end.state.get_executed_tips());
        let mut batches = Vec::new();
        for (lane, (&Tip { mut position, mut digest }, executed)) in
            (0..).zip(cut.tips.iter().zip(executed_tips))
        {
            let start = batches.len();
            while position > executed.position {
                let batch = pool.require_batch(
                    height,
                    BatchId { lane, position, digest },
                    BatchForm::Compact,
                );
                (position, digest) = batch
                    .as_ref()
                    .map_or((0, digest), |batch| (position - 1, batch.header.value.parent));
                batches.push(
                    batch.and_then(|batch| pool.require_decoded_form(height, batch, self.own_id)),
                );
            }
            batches[start..].reverse();
        }
        batches.into_iter().collect()
    }

    fn execute_longest_log(&mut self) -> Result<(), Obstacle> {
        let ChainEnd { header, committee, .. } = &self.chain.executor.end;
        let closed_logs = self
            .reports
            .iter()
            .filter(|report| report.value.votes.excludes_successor(header.as_ref()));
        if closed_logs.count() >= committee.get_threshold(Threshold::FinalLegacyBlock) {
            return Ok(());
        }
        // Any other member could be the only correct signer of a receipt.
        let (excused, awaited): (Vec<_>, Vec<_>) =
            (self.list_other_members(&self.reports).into_iter())
                .partition(|member| self.excused_members.contains(member));
        if !awaited.is_empty() {
            return Err(Obstacle::MissingReports(awaited));
        }
        if excused.len() > committee.get_fault_bound() {
            return Err(Obstacle::TooManyLostLogs(excused));
        }
        let base_height = self.chain.get_height();
        let mut log_ends =
            Vec::from_iter(self.reports.iter().map(|report| (report.value.log_end, report.signer)));
        log_ends.retain(|(tip, _)| tip.position > base_height);
        let Some(&(longest, member)) = log_ends.iter().max() else { return Ok(()) };
        let describe_miss = || Obstacle::MissingBlocks { member, height: longest.position };
        let tips = self.chain.pool.require_chain(base_height, longest).ok_or_else(describe_miss)?;
        for &tip in &tips {
            let (outline, batches) =
                self.chain.pool.require_block(tip, BatchForm::Full).ok_or_else(describe_miss)?;
            match self.execute_reported_block(&outline, &batches) {
                Ok(()) => self.blocks.push((outline, batches)),
                Err(ExecutionError::Io(error)) => return Err(error.into()),
                Err(ExecutionError::InvalidBlock(fault)) => {
                    // The outline's source may be at fault, and not the member.
                    if self.chain.pool.fetched_tips.remove(&tip) {
                        self.chain.pool.outlines.remove(&tip);
                    }
                    return Err(Obstacle::InvalidBlock { member, height: tip.position, fault });
                }
            }
        }
        match log_ends.into_iter().find(|(tip, _)| !tips.contains(tip)) {
            Some((tip, other)) => Err(Obstacle::ConflictingLogs {
                members: [member.min(other), member.max(other)],
                height: tip.position,
            }),
            None => Ok(()),
        }
    }

    /// Nothing proves that the block was committed. It is kept if it could have been, so a member
    /// that invents one gains only what a leader has: the order of validly signed requests.
    fn execute_reported_block(
        &mut self,
        outline: &Outline,
        batches: &[Arc<Batch>],
    ) -> Result<(), ExecutionError> {
        let ChainEnd { state, header: parent, committee, .. } = &self.chain.executor.end;
        let Block { header, decision, .. } = &outline.block;
        let epoch_gap = header.epoch.wrapping_sub(parent.as_ref().map_or(0, |parent| parent.epoch));
        let starts_version = epoch_gap == UPGRADE_EPOCH_GAP
            || (epoch_gap == version_1::EPOCH_GAP && state.configuration.rules_version == 1);
        require(
            (header.epoch, header.slot) == (state.configuration.epoch, state.slot + 1)
                || (starts_version && header.slot == 1),
            "its epoch and slot do not follow its parent's",
        )?;
        require(
            (state.ledger_time..=state.ledger_time.max(self.unix_time))
                .contains(&header.ledger_time),
            "its ledger time precedes its parent's, or is ahead of this replica's clock",
        )?;
        require(
            batches
                .iter()
                .map(|batch| (batch.id.lane, batch.id.position))
                .is_sorted_by(|left, right| left < right),
            "its batches are not in increasing order of lane and position",
        )?;
        require(
            batches.iter().all(|batch| {
                batch.id.position < UPGRADE_LANE_POSITION
                    && batch
                        .requests
                        .iter()
                        .all(|request| request.operation.get_terms() == PaymentTerms::default())
                    && batch.verify_signatures(committee)
            }),
            "it has an invalid batch or request signature",
        )?;
        require(
            verify_decision_inputs(committee, decision).is_ok(),
            "its decision has invalid inputs",
        )?;
        self.chain
            .executor
            .execute_outline(&outline.block, &outline.select_requests(batches), batches)
            .map(drop)
    }
}
