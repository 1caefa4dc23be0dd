//! Execution of control records: reports, complaints, evidence and rejoins.
//!
//! A faulty lane may carry anything, so each rule checks what is cheap before a signature.
//! A correct lane carries only verified records. After an invalid one, a lane's evidence and
//! rejoins are ignored until the next decision, which bounds the verifications that it can cause.

use wulan_types::{
    Alarm, BatchId, Committee, Control, Epoch, Evidence, Micros, Parameters, Rejoin, ReplicaId,
    Report, SECOND, Signed, VoteKind, get_incarnation,
};

use crate::chain::ChainState;
use crate::complaints::Complaint;

/// Covers the time for which a leader can hold back one lane. A complaint is repeated in each
/// epoch, so two epochs are added.
const COMPLAINT_LIFETIME: Micros = 2 * SECOND;
const MAX_REPORTS_PER_DECISION: u8 = 2;
const MAX_REPORT_AGE_EPOCHS: Epoch = 4;

impl ChainState {
    /// Executes one record that `batch` carried.
    pub fn apply_control(
        &mut self,
        committee: &Committee,
        parameters: &Parameters,
        batch: &BatchId,
        control: &Control,
    ) {
        let lane = batch.lane;
        let incarnation = get_incarnation(self.get_member(lane).executed.position);
        match control {
            Control::Report(report) if report.signer == lane => {
                self.apply_report(committee, report)
            }
            &Control::SupportedRules(version) => {
                self.members[usize::from(lane)].advertised_rules_version =
                    version.max(self.configuration.rules_version)
            }
            // A rejoin earlier in this block may have ended the batch's incarnation.
            &Control::ArchivedHeight(height) if get_incarnation(batch.position) == incarnation => {
                self.history.set_archived_height(lane, height)
            }
            Control::LaneUsage(report) => self.history.add_usage_report(lane, report),
            Control::Report(_)
            | Control::ArchivedHeight(_)
            | Control::CustodyAck(_)
            | Control::CustodyAccusation { .. }
            | Control::Version1Report(_)
            | Control::Version2Report(_)
            | Control::TerminalTime(_)
            | Control::ClockReadings(_) => {}
            &Control::DecisionRequest { epoch } => {
                if epoch == self.get_latest_epoch() {
                    self.decision_requests.add_request(lane, self.height, self.members.len());
                }
            }
            Control::Complaint { epoch, leader } => self.apply_complaint(lane, *epoch, *leader),
            Control::Evidence(evidence) => {
                if self.is_evidence_new(evidence)
                    && self.verify_record(lane, || evidence.verify_conflict(committee))
                {
                    self.apply_evidence(parameters, evidence);
                }
            }
            Control::Rejoin(rejoin) => {
                if self.is_rejoin_new(rejoin)
                    && self.verify_record(lane, || committee.verify_signed(rejoin))
                {
                    self.apply_rejoin(rejoin);
                }
            }
        }
    }

    fn verify_record(&mut self, lane: ReplicaId, is_valid: impl FnOnce() -> bool) -> bool {
        let carrier = &mut self.members[usize::from(lane)];
        carrier.has_forged = carrier.has_forged || !is_valid();
        !carrier.has_forged
    }

    fn apply_report(&mut self, committee: &Committee, report: &Signed<Report>) {
        let latest_epoch = self.get_latest_epoch();
        let max_report_bytes = 1_024 + 64 * self.members.len();
        let member = &mut self.members[usize::from(report.signer)];
        if member.report_count >= MAX_REPORTS_PER_DECISION
            || !(latest_epoch.saturating_sub(MAX_REPORT_AGE_EPOCHS)..=latest_epoch)
                .contains(&report.value.epoch)
            || !borsh::object_length(report).is_ok_and(|length| length <= max_report_bytes)
        {
            return;
        }
        member.report_count += 1;
        if !committee.verify_signed(report) {
            return;
        }
        let reports = &mut self.input.reports;
        match reports.binary_search_by_key(&report.signer, |report| report.signer) {
            Ok(index) => reports[index] = report.clone(),
            Err(index) => reports.insert(index, report.clone()),
        }
    }

    fn apply_complaint(&mut self, complainant: ReplicaId, epoch: Epoch, leader: ReplicaId) {
        let lifetime = COMPLAINT_LIFETIME + 2 * self.configuration.max_duration_us;
        let expires_at = self.ledger_time.saturating_add(lifetime);
        let complaint = Complaint { complainant, leader, epoch, expires_at };
        if self.complaints.add_complaint(complaint, self.ledger_time, self.get_latest_epoch()) {
            self.input.alarms.push(Alarm::SlowLeader(leader));
        }
    }

    /// Returns whether `evidence`, if valid, shows a violation that is not punished yet.
    pub fn is_evidence_new(&self, evidence: &Evidence) -> bool {
        self.members.get(usize::from(evidence.get_violator())).is_some_and(
            |member| match evidence {
                Evidence::Version1Batches(..) => false,
                Evidence::Batches(first, _) => {
                    member.closed_until <= self.ledger_time
                        && get_incarnation(first.value.position)
                            == get_incarnation(member.executed.position)
                }
                Evidence::Votes(first, _) => {
                    member.barred_until <= self.ledger_time
                        && first.value.epoch >= member.first_unpunished_epoch
                }
            },
        )
    }

    fn apply_evidence(&mut self, parameters: &Parameters, evidence: &Evidence) {
        let violator = evidence.get_violator();
        let latest = self.learner.get_configuration();
        // Without this test, members that never lead could end epochs at will.
        let is_leader = self.input.proposal_counts[usize::from(violator)] > 0
            || latest.leader_order.first() == Some(&violator);
        let can_close_lane = self.can_close_lane(violator);
        let member = &mut self.members[usize::from(violator)];
        member.violation_count = member.violation_count.saturating_add(1);
        member.barred_until = self.ledger_time.saturating_add(parameters.lane_closure_us);
        match evidence {
            Evidence::Batches(..) | Evidence::Version1Batches(..) => match can_close_lane {
                true => member.close_lane(member.barred_until),
                false => member.start_incarnation(),
            },
            Evidence::Votes(first, _) => {
                member.first_unpunished_epoch = latest.epoch + 1;
                if is_leader && first.value.kind == VoteKind::Proposal {
                    self.input.alarms.push(Alarm::Equivocation(violator));
                }
            }
        }
    }

    fn is_rejoin_new(&self, rejoin: &Signed<Rejoin>) -> bool {
        self.members.get(usize::from(rejoin.signer)).is_some_and(|member| {
            rejoin.value.incarnation == get_incarnation(member.executed.position)
                && member.first_voting_epoch <= self.get_latest_epoch()
        })
    }

    fn apply_rejoin(&mut self, rejoin: &Signed<Rejoin>) {
        let latest_epoch = self.get_latest_epoch();
        let member = &mut self.members[usize::from(rejoin.signer)];
        member.start_incarnation();
        // No epoch decided after a fresh nonce was ordered can hold a forgotten vote.
        member.first_voting_epoch = latest_epoch + 1;
        member.rejoin_nonce = rejoin.value.nonce;
        // The archive may have been on the lost disk.
        self.history.set_archived_height(rejoin.signer, 0);
    }
}
