//! The file that carries a proposal from bank to bank.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};
use wulan_node::get_unix_time;
use wulan_types::{ConsortiumProposal, Digest, Genesis, Signable};

use crate::descriptions::describe_consortium_action;
use crate::files::read_json_file;
use crate::output::format_time;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ProposalFile {
    pub(crate) cluster_id: Digest,
    pub(crate) proposal: ConsortiumProposal,
    /// The files of releases 0.3.0 to 0.6.0 have it.
    #[serde(default, skip_serializing, rename = "has_created_at")]
    _has_created_at: bool,
}

impl ProposalFile {
    pub(crate) fn new(cluster_id: Digest, proposal: ConsortiumProposal) -> Self {
        Self { cluster_id, proposal, _has_created_at: false }
    }

    pub(crate) fn read_file(path: &Path, genesis: &Genesis) -> Result<Self> {
        let file: Self = read_json_file(path, "a proposal")?;
        let expected = genesis.compute_cluster_id();
        ensure!(
            file.cluster_id == expected,
            "{} is for cluster {}, but the genesis has digest {expected}",
            path.display(),
            file.cluster_id
        );
        Ok(file)
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        self.proposal.compute_digest(&self.cluster_id)
    }

    /// The ledger orders proposals by `created_at`, and only the approvers can tell that it does
    /// not follow their decision.
    pub(crate) fn check_creation_time(&self) -> Result<()> {
        let Some(created_at) = self.proposal.created_at else {
            bail!(
                "the proposal has no created_at, so it could undo a later decision; create it again with `wulan admin propose`"
            );
        };
        let now = get_unix_time();
        ensure!(
            created_at <= now,
            "the proposal's created_at is {}, after this clock's {}, so it could undo a later decision; check both clocks",
            format_time(created_at),
            format_time(now)
        );
        Ok(())
    }

    pub(crate) fn describe_proposal(&self) -> String {
        format!(
            "proposal: {}\n  created   {}\n  expires   {}\n  digest    {}",
            describe_consortium_action(&self.proposal.action),
            self.proposal.created_at.map_or_else(|| "unknown".into(), format_time),
            format_time(self.proposal.expires_at),
            self.compute_digest()
        )
    }
}
