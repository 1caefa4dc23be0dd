//! The choices that a policy ranks.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{
    CandidateScore, DecisionInput, EpochConfiguration, Leadership, Micros, ProtocolKind,
    ProtocolRules, ReplicaId, Replication, TipMode,
};

/// Returns the order in which protocols replace a barred one, and in which ties are broken.
fn get_preference_rank(protocol: ProtocolKind) -> u8 {
    match protocol {
        ProtocolKind::Zyzzyva => 0,
        ProtocolKind::Pbft => 1,
        ProtocolKind::CheapBft => 2,
        ProtocolKind::Sbft => 3,
        ProtocolKind::Prime => 4,
        ProtocolKind::HotStuff2 => 5,
        ProtocolKind::Leaderless => 6,
    }
}

/// Returns whether waiting for the fast path of `protocol` is an arm of its own.
fn has_waiting_variant(protocol: ProtocolKind) -> bool {
    use ProtocolKind::*;
    match protocol {
        Zyzzyva => true,
        Pbft | Sbft | CheapBft | Prime | HotStuff2 | Leaderless => false,
    }
}

/// One arm of the bandit: a configuration without its leader, its active lanes and its timers.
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
            ProtocolKind::Pbft
            | ProtocolKind::Zyzzyva
            | ProtocolKind::Sbft
            | ProtocolKind::CheapBft
            | ProtocolKind::HotStuff2
            | ProtocolKind::Leaderless => TipMode::Optimistic,
        };
        Self { protocol, tip_mode, replication: Replication::Full, waits_for_fast_path: false }
    }

    pub fn from_configuration(configuration: &EpochConfiguration) -> Self {
        Self {
            protocol: configuration.protocol,
            tip_mode: configuration.tip_mode,
            replication: configuration.replication,
            waits_for_fast_path: has_waiting_variant(configuration.protocol)
                && configuration.fast_path_wait_us > 0,
        }
    }

    pub fn from_score(score: &CandidateScore) -> Self {
        let CandidateScore { protocol, tip_mode, replication, waits_for_fast_path, .. } = *score;
        Self { protocol, tip_mode, replication, waits_for_fast_path }
    }

    /// Lists each protocol that the consortium allows, the preferred first.
    pub fn list_allowed(rules: &ProtocolRules) -> Vec<Self> {
        list_allowed_protocols(rules).into_iter().map(Self::from_protocol).collect()
    }

    /// Returns this arm, or the preferred replacement if the consortium excludes it.
    pub fn apply_rules(self, input: &DecisionInput) -> Self {
        let protocols = list_allowed_protocols(&input.protocol_rules);
        let arm = match protocols.first() {
            Some(&protocol) if !protocols.contains(&self.protocol) => Self::from_protocol(protocol),
            _ => self,
        };
        Self {
            replication: input.pinned_replication.unwrap_or(self.replication).get_effective_mode(),
            ..arm
        }
    }

    /// Returns whether a leader stays until it loses its view.
    pub fn has_stable_leader(self) -> bool {
        self.protocol.get_leadership() != Leadership::Rotating
    }

    /// Returns whether the members after the first quorum of the leader order normally do not vote.
    pub fn has_passive_members(self) -> bool {
        use ProtocolKind::*;
        match self.protocol {
            CheapBft => true,
            Pbft | Zyzzyva | Sbft | Prime | HotStuff2 | Leaderless => false,
        }
    }

    pub fn is_leaderless(self) -> bool {
        self.protocol.get_leadership() == Leadership::Fallback
    }

    /// Returns whether a one-round path and a two-round path start together.
    pub fn has_concurrent_commit_paths(self) -> bool {
        use ProtocolKind::*;
        match self.protocol {
            Zyzzyva => !self.waits_for_fast_path,
            Pbft | Sbft | CheapBft | Prime | HotStuff2 | Leaderless => false,
        }
    }

    /// Returns whether one slow voter adds a wait to every block.
    pub fn needs_all_votes(self) -> bool {
        match self.protocol {
            ProtocolKind::Sbft => true,
            ProtocolKind::Zyzzyva => self.waits_for_fast_path,
            ProtocolKind::Pbft
            | ProtocolKind::CheapBft
            | ProtocolKind::Prime
            | ProtocolKind::HotStuff2
            | ProtocolKind::Leaderless => false,
        }
    }

    /// Returns whether one slow member other than the leader can slow every block.
    pub fn is_speculative(self) -> bool {
        self.is_leaderless() || self.needs_all_votes() || self.has_passive_members()
    }

    /// Returns the votes, proposals and round headers that one block costs each link, in percent.
    pub fn get_message_percent(self) -> u64 {
        match self.protocol {
            ProtocolKind::HotStuff2 | ProtocolKind::Sbft => 10,
            ProtocolKind::Zyzzyva if self.waits_for_fast_path => 100,
            ProtocolKind::CheapBft => 170,
            ProtocolKind::Pbft | ProtocolKind::Zyzzyva => 200,
            ProtocolKind::Prime | ProtocolKind::Leaderless => 300,
        }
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
            TipMode::Certified => " (certified tips)",
            TipMode::Optimistic => "",
        };
        formatter.pad(&format!("{}{suffix}:{}{tips}", self.protocol, self.replication))
    }
}

/// Lists at least one protocol: rules that bar all of them have no effect.
fn list_allowed_protocols(rules: &ProtocolRules) -> Vec<ProtocolKind> {
    if let Some(protocol) = rules.pinned {
        return vec![protocol];
    }
    let mut protocols = ProtocolKind::ALL.to_vec();
    protocols.sort_by_key(|&protocol| get_preference_rank(protocol));
    if !protocols.iter().all(|protocol| rules.barred.contains(protocol)) {
        protocols.retain(|protocol| !rules.barred.contains(protocol));
    }
    protocols
}
