//! Collects the status of a replica's parts.

use wulan_types::Micros;

use crate::health::{HealthInputs, compute_clock_offsets};
use crate::path_probe::list_unprobed_peers;

use crate::{MemberHealth, MemberStatus, Orderer, Progress, ReplicaState, ReplicaStatus};

impl Orderer {
    pub(super) fn get_replica_state(&self) -> ReplicaState {
        if self.context.is_observer() {
            return if self.is_behind { ReplicaState::CatchingUp } else { ReplicaState::Observing };
        }
        let state = &self.state;
        let voting_epochs = self.membership.get_voting_epochs(&self.context, state);
        if self.membership.is_starting() {
            ReplicaState::Starting
        } else if self.membership.is_handshake_pending(state.configuration.epoch) {
            if self.is_behind { ReplicaState::CatchingUp } else { ReplicaState::Starting }
        } else if !voting_epochs.contains(&state.configuration.epoch)
            || self.membership.is_rejoin_volatile(&self.context, self.snapshots.get_height())
        {
            ReplicaState::Rejoining
        } else if self.is_behind {
            ReplicaState::CatchingUp
        } else {
            ReplicaState::Voting
        }
    }

    /// Returns what this replica tells its peers about itself.
    pub(super) fn create_progress(&self) -> Progress {
        Progress {
            certified_height: self.certifier.certified_height,
            snapshot_height: self.snapshots.get_height(),
            key_change_count: self.context.key_history.get_change_count(),
            key_count: self.key_index.get_key_count(),
            load_permille: self.context.load_permille,
            commit_duration_us: wulan_consensus::estimate_commit_duration(
                &self.context.environment,
            )
            .try_into()
            .unwrap_or(u32::MAX),
            tick_us: self.context.get_tick_interval() as u32,
            declines_batches: self.declines_batches,
            stored_chunks: self.snapshot_fetch.get_stored_chunks(),
            watermark: self.state.history.get_watermark(),
            scrub_age_s: self.context.environment.scrub_age_s,
            lacks_history: self.history.repair.lacks_history(),
            answered_peers: self.membership.handshake.get_answered_peers(),
            unprobed_peers: list_unprobed_peers(&self.context),
            state: self.get_replica_state(),
            repair_epoch: self.state.configuration.epoch,
            is_disk_full: self.context.environment.is_disk_full,
            is_idle: self.idle.is_idle() || self.context.is_observer(),
            unix_time: self.context.get_unix_time(),
        }
    }

    pub(super) fn create_health_inputs(&self) -> HealthInputs<'_> {
        HealthInputs {
            context: &self.context,
            state: &self.state,
            certifier: &self.certifier,
            idle: &self.idle,
            own_claim: self.create_progress(),
            has_pending_requests: self.service_status.pending_request_count > 0,
            has_caught_up: self.caught_up_at.is_some(),
        }
    }

    pub(super) fn observe_members(&mut self) {
        let certified_tips = match self.context.is_observer() {
            true => self.state.get_executed_tips(),
            false => self.mempool.list_available_tips(),
        };
        let mut health = std::mem::take(&mut self.health);
        health.observe_members(&self.create_health_inputs(), &certified_tips);
        self.health = health;
    }

    pub(super) fn create_status(&self, now: Micros) -> ReplicaStatus {
        let (state, summary, context) = (&self.state, &self.summary, &self.context);
        let configuration = state.learner.get_configuration();
        let (view, leader) = match context.is_observer() {
            true => (0, configuration.leader_order[0]),
            false => (self.epochs.get_latest_progress().0, self.epochs.get_designated_leader()),
        };
        let own_id = context.keyring.own_id;
        let clock_offsets = compute_clock_offsets(context, now);
        let inputs = self.create_health_inputs();
        let member_health = self.health.assess_members(&inputs, now, &clock_offsets);
        let problem = match context.is_observer() {
            true => self.find_observer_problem(),
            false => self.health.find_problem(&inputs, now),
        };
        let mut fault_margin = self.health.compute_fault_margin(&inputs, &member_health);
        fault_margin =
            fault_margin.min(self.count_other_archives(&member_health).unwrap_or(i64::MAX));
        // A problem that is not this replica's own fault is the cluster's.
        if problem.is_some()
            && matches!(
                member_health.get(usize::from(own_id)),
                Some(MemberHealth::Healthy | MemberHealth::LinkBroken)
            )
        {
            fault_margin = fault_margin.min(-1);
        }
        let healthy_ids = (0..)
            .zip(&member_health)
            .filter(|(_, own)| matches!(own, MemberHealth::Healthy | MemberHealth::LinkBroken));
        let scrub_age_s =
            healthy_ids.map(|(id, _)| inputs.get_claim(id).scrub_age_s).max().unwrap_or(0);
        let members = (0..).zip(&state.members).map(|(id, member)| {
            let (peer, committee) = (context.peers.get_peer(id), context.get_committee());
            let (bank, bank_summary) =
                (committee.get_bank(id), &summary.member_banks[usize::from(id)]);
            MemberStatus {
                bank,
                node_id: committee.get_node(id),
                name: summary
                    .participants
                    .find_bank(bank)
                    .map(|own| own.name.clone())
                    .unwrap_or_default(),
                certified_height: inputs.get_claim(id).certified_height,
                clock_offset_us: clock_offsets[usize::from(id)],
                silence_us: if id == own_id { 0 } else { now.saturating_sub(peer.heard_at) },
                link: context.environment.links.get(usize::from(id)).copied().unwrap_or_default(),
                archived_height: state.history.get_archived_height(id),
                lane_position: member.executed.position,
                is_lane_closed: member.closed_until > state.ledger_time,
                is_suspended: bank_summary.is_suspended,
                offence_count: member.violation_count,
                supported_rules_version: member.advertised_rules_version,
                references: bank_summary.references,
                instant_references: bank_summary.instant_references,
            }
        });
        ReplicaStatus {
            node_id: context.roster.own_node,
            bank: context.own_bank,
            replica_id: (!context.is_observer()).then_some(own_id),
            standing: self.get_replica_state(),
            is_ready: problem.is_none(),
            is_current: now < self.get_current_until(),
            is_idle: self.idle.is_idle() || (context.is_observer() && self.is_committee_idle()),
            problem,
            fault_margin,
            scrub_age_s,
            member_health,
            epoch: configuration.epoch,
            protocol: configuration.protocol,
            view,
            leader,
            tip_mode: configuration.tip_mode,
            rules_version: state.configuration.rules_version,
            pending_rules_version: Some(summary.approved_rules_version)
                .filter(|&version| version > state.configuration.rules_version),
            barred_banks: summary.barred_banks.clone(),
            executed_height: state.height,
            certified_height: self.certifier.certified_height,
            snapshot_height: self.snapshots.get_height(),
            history: self.create_history_status(),
            confirmed_change_count: context.key_history.get_change_count(),
            ledger_time: state.ledger_time,
            pending_jump: state.clocks.find_pending_jump(state.ledger_time),
            view_change_count: self.view_change_count,
            rollback_count: self.service_status.rollback_count,
            pending_request_count: self.service_status.pending_request_count,
            plaintext: summary.encryption_reports.plaintext,
            omitted_regulator: summary.encryption_reports.omitted_regulator,
            members: members.collect(),
        }
    }
}
