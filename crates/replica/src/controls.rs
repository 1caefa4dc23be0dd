//! Execution of control records: reports, complaints, evidence and rejoins.
//!
//! A faulty lane may carry anything, so each rule checks what is cheap before a signature.

use wulan_types::{
    Alarm, Committee, Control, Epoch, Evidence, Parameters, Rejoin, ReplicaId, Report, Signed,
    VoteKind,
};

use crate::chain::{ChainState, get_incarnation};

const MAX_REPORTS_PER_DECISION: u8 = 2;
const MAX_REPORT_AGE_EPOCHS: Epoch = 4;

impl ChainState {
    /// Executes one record that `lane` carried.
    pub fn apply_control(
        &mut self,
        committee: &Committee,
        parameters: &Parameters,
        lane: ReplicaId,
        control: &Control,
    ) {
        match control {
            Control::Report(report) if report.signer == lane => {
                self.apply_report(committee, report)
            }
            Control::Report(_) => {}
            Control::Complaint { epoch, leader } => self.apply_complaint(lane, *epoch, *leader),
            Control::Evidence(evidence) => self.apply_evidence(committee, parameters, evidence),
            Control::Rejoin(rejoin) => self.apply_rejoin(committee, rejoin),
        }
    }

    fn apply_report(&mut self, committee: &Committee, report: &Signed<Report>) {
        let newest_epoch = self.get_newest_epoch();
        let max_report_bytes = 1_024 + 64 * self.members.len();
        let member = &mut self.members[usize::from(report.signer)];
        if member.report_count >= MAX_REPORTS_PER_DECISION
            || !(newest_epoch.saturating_sub(MAX_REPORT_AGE_EPOCHS)..=newest_epoch)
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
        let newest_epoch = self.get_newest_epoch();
        if !(newest_epoch.saturating_sub(1)..=newest_epoch).contains(&epoch)
            || usize::from(leader) >= self.members.len()
        {
            return;
        }
        let complainants = self.complaints.entry((epoch, leader)).or_default();
        if complainants.insert(complainant) && complainants.len() == self.members.len() / 2 + 1 {
            self.input.alarms.push(Alarm::SlowLeader(leader));
        }
    }

    /// Returns whether `evidence`, if valid, shows an offence that is not punished yet.
    pub fn is_evidence_new(&self, evidence: &Evidence) -> bool {
        self.members.get(usize::from(evidence.get_offender())).is_some_and(
            |member| match evidence {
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

    fn apply_evidence(
        &mut self,
        committee: &Committee,
        parameters: &Parameters,
        evidence: &Evidence,
    ) {
        if !self.is_evidence_new(evidence) || !evidence.verify_conflict(committee) {
            return;
        }
        let offender = evidence.get_offender();
        let newest = self.learner.get_configuration();
        // Without this test, members that never lead could end epochs at will.
        let is_leader = self.input.proposal_counts[usize::from(offender)] > 0
            || newest.leader_order.first() == Some(&offender);
        let member = &mut self.members[usize::from(offender)];
        member.offence_count = member.offence_count.saturating_add(1);
        member.barred_until = self.ledger_time.saturating_add(parameters.lane_closure_us);
        match evidence {
            Evidence::Batches(..) => {
                member.closed_until = member.barred_until;
                member.start_incarnation();
            }
            Evidence::Votes(first, _) => {
                member.first_unpunished_epoch = newest.epoch + 1;
                if is_leader && first.value.kind == VoteKind::Proposal {
                    self.input.alarms.push(Alarm::Equivocation(offender));
                }
            }
        }
    }

    fn apply_rejoin(&mut self, committee: &Committee, rejoin: &Signed<Rejoin>) {
        let newest_epoch = self.get_newest_epoch();
        let Some(member) = self.members.get_mut(usize::from(rejoin.signer)) else { return };
        if rejoin.value.incarnation == get_incarnation(member.executed.position)
            && member.first_voting_epoch <= newest_epoch
            && committee.verify_signed(rejoin)
        {
            member.start_incarnation();
            // No epoch decided after a fresh nonce was ordered can hold a forgotten vote.
            member.first_voting_epoch = newest_epoch + 1;
            member.rejoin_nonce = rejoin.value.nonce;
        }
    }
}
