//! Which rules version the next epoch has, and what a replica does about its own support.
//!
//! Each member orders its latest supported version in its lane. The first decision at which a
//! quorum supports the version that the consortium has approved activates it for the next epoch.

use wulan_types::{BASE_RULES_VERSION, Control, RulesVersion, SECOND, get_quorum};

use crate::Replica;
use crate::chain::{ChainState, MemberState};
use crate::context::Context;

impl MemberState {
    pub fn get_supported_rules_version(&self) -> RulesVersion {
        self.advertised_rules_version.max(BASE_RULES_VERSION)
    }
}

impl ChainState {
    /// Returns the version of an epoch that is decided now.
    pub fn select_rules_version(&self, approved_version: RulesVersion) -> RulesVersion {
        let supporters = (self.members.iter())
            .filter(|member| member.get_supported_rules_version() >= approved_version);
        let active_version = self.configuration.rules_version;
        if supporters.count() >= get_quorum(self.members.len()) {
            active_version.max(approved_version)
        } else {
            active_version
        }
    }
}

impl Context {
    /// Returns whether this program executes `version`. If it does not, the replica stops.
    pub fn require_rules_version(&mut self, version: RulesVersion) -> bool {
        let supported_version = self.config.get_supported_rules_version();
        if version > supported_version {
            self.stop_replica(format!(
                "the cluster has activated rules version {version}, and this program supports versions up to {supported_version}; install a newer release and start it on the same data directory"
            ));
        }
        version <= supported_version
    }
}

impl Replica {
    /// Orders the own supported version until the replicated state has it.
    pub(crate) fn advertise_rules_version(&mut self) {
        let (context, state) = (&self.context, &self.executor.state);
        let version = context.config.get_supported_rules_version();
        if state.get_member(context.keyring.own_id).get_supported_rules_version() != version
            && self.advertisement_limit.try_pass(context.now, SECOND)
        {
            self.mempool.submit_control(context.now, Control::SupportedRules(version));
        }
    }
}
