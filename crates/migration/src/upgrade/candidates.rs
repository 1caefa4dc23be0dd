//! Supplies the agreement with last blocks that follow from the members' reports.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use wulan_types::{Digest, Micros, ReplicaId, Signed, Tip};

use super::agreement::{Candidate, CandidateSource};
use super::boundary::{BoundarySearch, Obstacle, Tail};
use super::chain::Chain;
use super::directory::LegacyFiles;
use super::message::{LogReport, Request};

#[derive(Default)]
pub(super) struct Reports {
    /// By digest. Their signatures are verified.
    pub by_digest: BTreeMap<Digest, Signed<LogReport>>,
    /// Those that the latest proposal names.
    pub proposed_digests: Vec<Digest>,
    /// What the latest own search has met.
    pub obstacle: Option<Obstacle>,
}

pub(super) struct Candidates<'a> {
    pub chain: &'a mut Chain,
    pub files: &'a LegacyFiles,
    pub reports: &'a mut Reports,
    /// The report that each member names in its status.
    pub announced_digests: BTreeMap<ReplicaId, Digest>,
    /// The members that are declared absent, or have started without a legacy directory.
    pub absent_members: BTreeSet<ReplicaId>,
    pub own_id: ReplicaId,
    pub unix_time: Micros,
}

impl Candidates<'_> {
    fn is_usable(&self, report: &Signed<LogReport>) -> bool {
        report.value.is_intact && report.value.certified_height <= self.chain.get_height()
    }

    fn iterate_announced_reports(&self) -> impl Iterator<Item = (Digest, &Signed<LogReport>)> {
        self.announced_digests.iter().filter_map(|(&member, digest)| {
            Some((
                *digest,
                self.reports.by_digest.get(digest).filter(|report| report.signer == member)?,
            ))
        })
    }

    fn compute_tail(&mut self, report_digests: &[Digest]) -> io::Result<Result<Tail, Obstacle>> {
        let lost_logs =
            self.iterate_announced_reports().filter(|(_, report)| !report.value.is_intact);
        let excused_members =
            lost_logs.map(|(_, report)| report.signer).chain(self.absent_members.clone()).collect();
        let search = BoundarySearch {
            chain: self.chain,
            own_id: self.own_id,
            unix_time: self.unix_time,
            reports: report_digests.iter().map(|digest| &self.reports.by_digest[digest]).collect(),
            excused_members: &excused_members,
            blocks: Vec::new(),
        };
        match search.compute_tail() {
            Err(Obstacle::Io(error)) => Err(error),
            result => Ok(result),
        }
    }

    /// Searches with every usable report. That also fetches what a proposal is likely to need.
    pub fn search_own_tail(&mut self) -> io::Result<Option<(Tail, Vec<Digest>)>> {
        let reports = (self.iterate_announced_reports()).filter(|(_, report)| {
            self.is_usable(report) && !self.absent_members.contains(&report.signer)
        });
        let report_digests = Vec::from_iter(reports.map(|(digest, _)| digest));
        let mut heights = Vec::from_iter(
            self.iterate_announced_reports().map(|(_, report)| report.value.certified_height),
        );
        heights.sort_unstable();
        let fault_bound = self.chain.keys.get_committee().get_fault_bound();
        let peer_height = heights.into_iter().nth_back(fault_bound).unwrap_or(0);
        match (self.compute_tail(&report_digests)?, &self.reports.obstacle) {
            (Ok(tail), _) => {
                self.reports.obstacle = None;
                return Ok(Some((tail, report_digests)));
            }
            _ if peer_height > self.chain.get_height() => {
                self.reports.obstacle = Some(Obstacle::MissingCertifiedBlocks(peer_height))
            }
            // An invalid block is fetched again, which must not hide it from the operator.
            (
                Err(Obstacle::MissingBlocks { member, .. }),
                Some(Obstacle::InvalidBlock { member: known, .. }),
            ) if member == *known => {}
            (Err(obstacle), _) => self.reports.obstacle = Some(obstacle),
        }
        Ok(None)
    }

    /// The blocks of a vote must outlast a crash, since this member may be their only correct holder.
    fn retain_tail(&mut self, tail: Tail) -> io::Result<Tip> {
        self.files.store_tail(&tail)?;
        Ok(self.chain.add_tail(tail))
    }
}

impl CandidateSource for Candidates<'_> {
    fn create_candidate(&mut self) -> io::Result<Option<Candidate>> {
        let Some((tail, report_digests)) = self.search_own_tail()? else { return Ok(None) };
        Ok(Some(Candidate { boundary: self.retain_tail(tail)?, report_digests }))
    }

    fn verify_candidate(
        &mut self,
        Candidate { boundary, report_digests }: &Candidate,
    ) -> io::Result<bool> {
        if report_digests.len() > self.chain.keys.get_committee().get_size() {
            return Ok(false);
        }
        self.reports.proposed_digests.clone_from(report_digests);
        let missing =
            report_digests.iter().filter(|digest| !self.reports.by_digest.contains_key(digest));
        self.chain.pool.misses.extend(missing.copied().map(Request::Report));
        let reports: Option<Vec<_>> =
            report_digests.iter().map(|digest| self.reports.by_digest.get(digest)).collect();
        let are_reports_usable = reports.is_some_and(|reports| {
            reports.is_sorted_by(|left, right| left.signer < right.signer)
                && reports.iter().all(|report| self.is_usable(report))
        });
        if are_reports_usable
            && let Ok(tail) = self.compute_tail(report_digests)?
            && tail.boundary == *boundary
        {
            return self.retain_tail(tail).map(|_| true);
        }
        Ok(false)
    }
}

impl Chain {
    pub fn add_tail(&mut self, tail: Tail) -> Tip {
        let height = self.get_height();
        for (outline, batches) in
            tail.blocks.into_iter().filter(|(outline, _)| outline.block.header.height > height)
        {
            self.add_outline(outline);
            batches.into_iter().for_each(|batch| _ = self.pool.add_batch(batch));
        }
        tail.boundary
    }
}
