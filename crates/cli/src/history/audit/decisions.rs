//! Verifies the signed inputs of every decision, and replays those whose learner state is known.

use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use wulan_learner::{Auditor, verify_decision_inputs};
use wulan_migration::{create_first_learner, decode_stored_learner};
use wulan_types::{
    BlockDecision, BlockHeader, Committee, Genesis, LATEST_RULES_VERSION, RulesVersion,
    UPGRADE_EPOCH_GAP,
};

use super::snapshots::ChainState;

#[derive(Default, Clone, Copy, Serialize, Deserialize)]
pub struct DecisionTotals {
    /// The replayed decisions.
    pub decision_count: u64,
    pub version_1_decision_count: u64,
    pub version_2_decision_count: u64,
    /// Other decisions of which only the signed inputs are verified.
    pub unreplayed_decision_count: u64,
}

/// A [`DecisionAudit`] between two blocks.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReplayState {
    pub last_header: BlockHeader,
    /// Empty while decisions are not replayed.
    #[serde(with = "hex")]
    auditor: Vec<u8>,
    is_after_upgrade: bool,
}

pub struct DecisionAudit {
    genesis: Genesis,
    /// `None` under versions 1, 2 and unsupported ones, and from a gap to the next stored learner state.
    auditor: Option<Auditor>,
    previous_header: Option<BlockHeader>,
    /// The last header before the latest upgrade.
    upgrade_parent: Option<BlockHeader>,
    /// The headers since that upgrade or the genesis, until a decision shows their rules version.
    first_headers: Option<Vec<BlockHeader>>,
    /// Whether a block is known to follow those of versions 1 and 2.
    is_after_upgrade: bool,
    pub totals: DecisionTotals,
    /// The activated version at which the replay ended.
    pub unsupported_version: Option<RulesVersion>,
}

impl DecisionAudit {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            genesis: genesis.clone(),
            auditor: None,
            previous_header: None,
            upgrade_parent: None,
            first_headers: Some(Vec::new()),
            is_after_upgrade: false,
            totals: DecisionTotals::default(),
            unsupported_version: None,
        }
    }

    /// Returns `None` where a later audit could not continue the replay.
    pub fn export_state(&self) -> Option<ReplayState> {
        let is_resumable = self.first_headers.is_none() && self.unsupported_version.is_none();
        Some(ReplayState {
            last_header: self.previous_header.clone().filter(|_| is_resumable)?,
            auditor: self.auditor.as_ref().map_or(Some(Vec::new()), Auditor::encode_state)?,
            is_after_upgrade: self.is_after_upgrade,
        })
    }

    pub fn import_state(&mut self, state: ReplayState, committee: &Arc<Committee>) -> Result<()> {
        if !state.auditor.is_empty() {
            let auditor = Auditor::decode_state(&state.auditor, committee);
            self.auditor = Some(auditor.context("--state has no learner of this release")?);
        }
        (self.previous_header, self.first_headers) = (Some(state.last_header), None);
        self.is_after_upgrade = state.is_after_upgrade;
        Ok(())
    }

    /// Receives each stored block once, by height. `read_state` returns the certified state after
    /// the block, if that is stored.
    pub fn check_block(
        &mut self,
        committee: &Arc<Committee>,
        header: &BlockHeader,
        decision: &BlockDecision,
        read_state: impl FnOnce() -> Result<Option<ChainState>>,
    ) -> Result<()> {
        let (height, record) = (header.height, decision.get_record());
        let signers = committee.get_at_epoch(header.epoch);
        self.select_auditor(signers, header, decision)?;
        let is_legacy = header.decision_digest.is_some() && record.is_none();
        ensure!(!(is_legacy && self.is_after_upgrade), "block {height} returns to legacy rules");
        self.is_after_upgrade |= record.is_some();
        match &mut self.auditor {
            Some(auditor) => auditor.check_block(header, record)?,
            None => verify_decision_inputs(signers, decision)
                .map_err(|finding| anyhow!("height {height}: {finding}"))?,
        }
        let totals = &mut self.totals;
        match decision {
            BlockDecision::Version1(_) => totals.version_1_decision_count += 1,
            BlockDecision::Version2(_) => totals.version_2_decision_count += 1,
            BlockDecision::Present(_) if self.auditor.is_some() => totals.decision_count += 1,
            BlockDecision::Present(_) => totals.unreplayed_decision_count += 1,
            BlockDecision::Version1Absent
            | BlockDecision::Version2Absent
            | BlockDecision::Absent => {}
        }
        let next_version = record.map(|record| record.decision.configuration.rules_version);
        if next_version > Some(LATEST_RULES_VERSION) {
            (self.auditor, self.unsupported_version) = (None, next_version);
        }
        if self.auditor.is_none() && header.ends_epoch {
            let signers = committee.get_at_epoch(header.epoch + 1).clone();
            let learner = read_state()?
                .and_then(|(_, chunk)| decode_stored_learner(&self.genesis, header, &chunk));
            self.auditor = learner.map(|learner| Auditor::resume_from(learner, signers));
        }
        Ok(())
    }

    /// Ends the replay at a gap. Starts it at an upgrade or the genesis, once a decision has shown which learner ran.
    fn select_auditor(
        &mut self,
        signers: &Arc<Committee>,
        header: &BlockHeader,
        decision: &BlockDecision,
    ) -> Result<()> {
        let previous = self.previous_header.replace(header.clone());
        let (height, epoch) = previous.as_ref().map_or((0, 0), |own| (own.height, own.epoch));
        if header.height != height + 1 {
            (self.auditor, self.first_headers) = (None, None);
        } else if header.epoch == epoch + UPGRADE_EPOCH_GAP {
            (self.auditor, self.first_headers, self.upgrade_parent) =
                (None, Some(Vec::new()), previous);
        }
        if header.decision_digest.is_none() {
            self.first_headers.iter_mut().for_each(|headers| headers.push(header.clone()));
        } else if let Some(headers) = self.first_headers.take()
            && let Some(record) = decision.get_record()
        {
            let first_header = headers.first().unwrap_or(header);
            let learner = create_first_learner(
                &self.genesis,
                self.upgrade_parent.as_ref(),
                first_header,
                record,
            );
            let auditor = self.auditor.insert(Auditor::resume_from(learner, signers.clone()));
            headers.iter().try_for_each(|header| auditor.check_block(header, None))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use wulan_types::testing::TestCluster;
    use wulan_types::{Signed, version_1, version_2};

    use super::*;

    fn decode_zeros<T: borsh::BorshDeserialize>() -> T {
        T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
    }

    #[test]
    fn legacy_decisions_need_validly_signed_reports() {
        let cluster = TestCluster::new(4);
        let keyring = cluster.create_keyring(2);
        for (signer, is_valid) in [(2, true), (1, false)] {
            let mut first: Box<version_1::DecisionRecord> = decode_zeros();
            first.input.reports.push(Signed { signer, ..keyring.sign_value(Default::default()) });
            let mut second: Box<version_2::DecisionRecord> = decode_zeros();
            second.input.reports.push(Signed { signer, ..keyring.sign_value(Default::default()) });
            for decision in [BlockDecision::Version1(first), BlockDecision::Version2(second)] {
                let mut audit = DecisionAudit::new(&cluster.genesis);
                let result =
                    audit.check_block(&cluster.committee, &decode_zeros(), &decision, || Ok(None));
                assert_eq!(result.is_ok(), is_valid);
            }
        }
    }
}
