//! Validation of view change reports, by the new leader and by the receivers of its `NewView`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use wulan_types::{BlockCertificate, Cut, Digest, Slot, Tally, Threshold, View, VoteKind};

use super::safe_value::{ViewPlan, compute_plan};
use crate::context::{Context, get_certified_slot};
use crate::{Ballot, Certificate, NewView, ViewChange, ViewReport};

/// Returns whether `report` is for `view`, with at most one claim of each kind for a slot.
fn is_well_formed(context: &Context, report: &ViewReport, view: View) -> bool {
    let is_valid_list = |claims: &[Ballot]| {
        claims.is_sorted_by(|left, right| left.slot < right.slot)
            && claims.iter().all(|claim| {
                claim.view < view
                    && claim.slot > report.checkpoint_slot
                    && claim.slot <= context.configuration.block_count
            })
    };
    report.configuration_digest == context.configuration_digest
        && report.view == view
        && is_valid_list(&report.votes)
        && is_valid_list(&report.locks)
}

/// Returns the plan of a `NewView` whose reports are well formed.
pub fn derive_plan(context: &Context, new_view: &NewView) -> ViewPlan {
    let base_slot = get_certified_slot(new_view.checkpoint.as_ref());
    compute_plan(&new_view.reports, base_slot, context.get_committee().get_fault_bound())
}

/// Verifies `new_view` and returns its plan. Locks that satisfy `is_known_lock` need no verification.
pub fn verify_new_view(
    context: &Context,
    new_view: &NewView,
    is_known_lock: impl Fn(&Ballot) -> bool,
) -> Option<ViewPlan> {
    let NewView { view, reports, checkpoint, certificates } = new_view;
    let committee = context.get_committee();
    let base_slot = get_certified_slot(checkpoint.as_ref());
    let has_valid_shape = (context.get_threshold(Threshold::SafeValue)..=committee.get_size())
        .contains(&reports.len())
        && reports.is_sorted_by(|left, right| left.signer < right.signer)
        && reports.iter().all(|report| {
            is_well_formed(context, &report.value, *view)
                && report.value.checkpoint_slot <= base_slot
        });
    if !has_valid_shape {
        return None;
    }
    let checks: Option<Vec<_>> =
        reports.iter().map(|report| committee.create_signed_check(report)).collect();
    if !committee.scheme.verify_all(&checks?)
        || !checkpoint.as_ref().is_none_or(|checkpoint| context.verify_checkpoint(checkpoint))
    {
        return None;
    }
    // A false claim of a lock that the rule does not select cannot change the plan.
    let plan = derive_plan(context, new_view);
    let is_proven =
        certificates.iter().map(|certificate| &certificate.ballot).eq(&plan.selected_locks)
            && certificates.iter().all(|certificate| {
                is_known_lock(&certificate.ballot)
                    || context.verify_certificate(VoteKind::Prepare, certificate)
            });
    is_proven.then_some(plan)
}

/// The reports that a future leader has received: each member's for its highest view and checkpoint.
///
/// A report counts only with the proof and the cut of every claim, so any quorum of counted
/// reports yields a `NewView`, whatever a faulty member claims. It also counts only once a correct
/// replica has reached its checkpoint: f faulty members can complete a block certificate that no
/// correct replica holds, and the slots below it would be neither proposed nor served.
#[derive(Default)]
pub struct ReportCollector {
    /// Each report, and whether it is verified.
    reports: Tally<(Arc<ViewChange>, bool)>,
    checkpoint: Option<BlockCertificate>,
    certificates: BTreeMap<Ballot, Certificate>,
    cuts: BTreeMap<Digest, Arc<Cut>>,
}

impl ReportCollector {
    /// Stores a report of bounded size. Verification waits until a quorum has reported.
    pub fn add_report(&mut self, context: &Context, message: Arc<ViewChange>) {
        let (signer, report) = (message.report.signer, &message.report.value);
        let replica_count = context.get_committee().get_size();
        // A repeated report shows that its signer has caught up, which can make others count.
        let get_rank = |report: &ViewReport| (report.view, report.checkpoint_slot);
        let is_acceptable = self
            .reports
            .get_statement(&context.generations, signer)
            .is_none_or(|(stored, _)| get_rank(&stored.report.value) < get_rank(report))
            && is_well_formed(context, report, report.view)
            && report.checkpoint_slot == get_certified_slot(message.checkpoint.as_ref())
            && message.certificates.iter().map(|certificate| &certificate.ballot).eq(&report.locks)
            && message
                .certificates
                .iter()
                .all(|certificate| certificate.signatures.len() <= replica_count)
            && message.cuts.len() <= report.votes.len() + report.locks.len()
            && message.cuts.iter().all(|cut| cut.tips.len() <= replica_count);
        if is_acceptable {
            context.set_statement(&mut self.reports, signer, (message, false));
        }
    }

    /// Verifies a report and keeps its attachments. Each distinct lock is verified once.
    fn verify_report(&mut self, context: &Context, message: &ViewChange) -> bool {
        let report = &message.report.value;
        if !context.get_committee().verify_signed(&message.report) {
            return false;
        }
        if let Some(checkpoint) = &message.checkpoint
            && checkpoint.header.slot > get_certified_slot(self.checkpoint.as_ref())
        {
            if !context.verify_checkpoint(checkpoint) {
                return false;
            }
            self.checkpoint = Some(checkpoint.clone());
        }
        for certificate in &message.certificates {
            if let Entry::Vacant(entry) = self.certificates.entry(certificate.ballot) {
                if !context.verify_certificate(VoteKind::Prepare, certificate) {
                    return false;
                }
                entry.insert(certificate.clone());
            }
        }
        self.cuts.extend(message.cuts.iter().map(|cut| (cut.compute_digest(), cut.clone())));
        report.votes.iter().chain(&report.locks).all(|claim| self.cuts.contains_key(&claim.digest))
    }

    /// Returns whether some correct replica holds every block certificate up to `slot`.
    fn is_servable(&self, context: &Context, slot: Slot) -> bool {
        let generations = &context.generations;
        slot <= context.get_checkpoint_slot()
            || (self.reports)
                .select_members(generations, |(message, _)| {
                    message.report.value.checkpoint_slot >= slot
                })
                .reaches_threshold(generations, Threshold::PeerProgress)
    }

    /// Returns from a quorum to `max_count` verified reports for `view`, and bans the senders of
    /// invalid ones.
    fn select_reports(
        &mut self,
        context: &mut Context,
        view: View,
        max_count: usize,
    ) -> Option<Vec<Arc<ViewChange>>> {
        let candidates = self.reports.select_members(&context.generations, |(message, _)| {
            let report = &message.report.value;
            let is_skipped =
                report.view == view && !self.is_servable(context, report.checkpoint_slot);
            wulan_types::mark_coverage("leader_skips_unservable_checkpoint", is_skipped);
            report.view == view && !is_skipped
        });
        if !candidates.reaches_threshold(&context.generations, Threshold::SafeValue) {
            return None;
        }
        let mut selected = Vec::new();
        for signer in candidates.get_members(&context.generations).list_members() {
            let (message, is_verified) =
                self.reports.get_statement(&context.generations, signer)?.clone();
            if is_verified || self.verify_report(context, &message) {
                context.set_statement(&mut self.reports, signer, (message.clone(), true));
                selected.push(message);
            } else {
                self.reports.remove_statement(signer);
                context.ban_peer(signer);
            }
            if selected.len() == max_count {
                break;
            }
        }
        (selected.len() >= context.get_threshold(Threshold::SafeValue)).then_some(selected)
    }

    /// Returns the `NewView` for `view` with its plan and the cuts of the forced slots.
    pub fn create_new_view(
        &mut self,
        context: &mut Context,
        view: View,
        max_count: usize,
    ) -> Option<(NewView, ViewPlan, Vec<Arc<Cut>>)> {
        let selected = self.select_reports(context, view, max_count)?;
        let mut new_view = NewView {
            view,
            reports: selected.iter().map(|message| message.report.clone()).collect(),
            checkpoint: self.checkpoint.clone(),
            certificates: Vec::new(),
        };
        let plan = derive_plan(context, &new_view);
        let certificates =
            plan.selected_locks.iter().map(|lock| self.certificates.get(lock).cloned());
        new_view.certificates = certificates.collect::<Option<_>>()?;
        self.cuts.insert(Cut::default().compute_digest(), Arc::default());
        let cuts = plan.forced_digests.iter().map(|digest| self.cuts.get(digest).cloned());
        let cuts = cuts.collect::<Option<_>>()?;
        Some((new_view, plan, cuts))
    }

    /// Removes the reports up to `view`. Later ones are verified again with their own attachments.
    pub fn remove_reports(&mut self, context: &Context, view: View) {
        let used = self
            .reports
            .select_members(&context.generations, |(message, _)| message.report.value.view <= view);
        for signer in used.get_members(&context.generations).list_members() {
            self.reports.remove_statement(signer);
        }
        self.certificates.clear();
        self.cuts.clear();
    }
}
