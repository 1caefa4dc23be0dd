//! The choices that a policy ranks.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    CandidateScore, EpochConfiguration, Micros, ProtocolKind, ProtocolRules, ReplicaId,
    Replication, TipMode,
};

/// The order in which protocols replace a barred one, and in which ties are broken.
const PREFERRED_PROTOCOLS: [ProtocolKind; 6] = [
    ProtocolKind::Zyzzyva,
    ProtocolKind::Pbft,
    ProtocolKind::CheapBft,
    ProtocolKind::Sbft,
    ProtocolKind::Prime,
    ProtocolKind::HotStuff2,
];

/// One arm of the bandit: a configuration without its leader and its timers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct Arm {
    pub protocol: ProtocolKind,
    pub tip_mode: TipMode,
    pub replication: Replication,
    /// Only for `zyzzyva`: the two-round path starts late, which saves its messages.
    pub waits_for_fast_path: bool,
}

impl Arm {
    /// Returns the variant of `protocol` that is best over all conditions.
    pub fn from_protocol(protocol: ProtocolKind) -> Self {
        let tip_mode = match protocol {
            ProtocolKind::Prime => TipMode::Certified,
            _ => TipMode::Optimistic,
        };
        Self { protocol, tip_mode, replication: Replication::Full, waits_for_fast_path: false }
    }

    pub fn from_configuration(configuration: &EpochConfiguration) -> Self {
        Self {
            protocol: configuration.protocol,
            tip_mode: configuration.tip_mode,
            replication: configuration.replication,
            waits_for_fast_path: configuration.protocol == ProtocolKind::Zyzzyva
                && configuration.fast_path_wait_us > 0,
        }
    }

    pub fn from_score(score: &CandidateScore) -> Self {
        let CandidateScore { protocol, tip_mode, replication, waits_for_fast_path, .. } = *score;
        Self { protocol, tip_mode, replication, waits_for_fast_path }
    }

    /// Lists every arm that `rules` allow. Arms that differ only in `tip_mode` are adjacent.
    pub fn list_allowed(rules: &ProtocolRules) -> Vec<Self> {
        let mut arms = Vec::new();
        for protocol in list_allowed_protocols(rules) {
            let arm = Self::from_protocol(protocol);
            arms.push(arm);
            if arm.tip_mode == TipMode::Optimistic {
                arms.push(Self { tip_mode: TipMode::Certified, ..arm });
            }
            if protocol == ProtocolKind::Zyzzyva {
                let waiting_arm = Self { waits_for_fast_path: true, ..arm };
                arms.extend([waiting_arm, Self { tip_mode: TipMode::Certified, ..waiting_arm }]);
            }
        }
        arms
    }

    /// Returns this arm, or the preferred replacement if `rules` exclude it.
    pub fn apply_rules(self, rules: &ProtocolRules) -> Self {
        let is_allowed = (rules.pinned)
            .map_or(!rules.barred.contains(&self.protocol), |pinned| pinned == self.protocol);
        match list_allowed_protocols(rules).first() {
            Some(&protocol) if !is_allowed => Self::from_protocol(protocol),
            _ => self,
        }
    }

    pub fn has_stable_leader(self) -> bool {
        self.protocol != ProtocolKind::HotStuff2
    }

    /// Returns whether one slow voter adds a wait to every block.
    pub fn needs_all_votes(self) -> bool {
        self.waits_for_fast_path || self.protocol == ProtocolKind::Sbft
    }

    pub fn create_score(
        self,
        leader: ReplicaId,
        predicted_us: Micros,
        score_us: Micros,
    ) -> CandidateScore {
        let Self { protocol, tip_mode, replication, waits_for_fast_path } = self;
        CandidateScore {
            protocol,
            tip_mode,
            replication,
            waits_for_fast_path,
            leader,
            predicted_us,
            score_us,
        }
    }
}

impl fmt::Display for Arm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let suffix = if self.waits_for_fast_path { "-wait" } else { "" };
        let tips = match self.tip_mode {
            TipMode::Certified => "certified",
            TipMode::Optimistic => "optimistic",
        };
        formatter.pad(&format!("{}{suffix} ({tips} tips)", self.protocol))
    }
}

/// Lists at least one protocol: rules that bar all of them have no effect.
pub(crate) fn list_allowed_protocols(rules: &ProtocolRules) -> Vec<ProtocolKind> {
    if let Some(protocol) = rules.pinned {
        return vec![protocol];
    }
    let mut protocols = PREFERRED_PROTOCOLS.to_vec();
    protocols.retain(|protocol| !rules.barred.contains(protocol));
    if protocols.is_empty() { PREFERRED_PROTOCOLS.to_vec() } else { protocols }
}
