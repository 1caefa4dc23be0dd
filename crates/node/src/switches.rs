//! The latest changes of the protocol and the tip mode. A file keeps them across restarts.

use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wulan_types::{BlockHeader, Decision, Epoch, Micros, ProtocolKind, ReplicaId, TipMode};

const MAX_SWITCHES: usize = 200;

/// A decision that changed the protocol or the tip mode.
#[derive(Clone, Serialize, Deserialize)]
struct Switch {
    time: Micros,
    epoch: Epoch,
    protocol: ProtocolKind,
    tip_mode: TipMode,
    leader: Option<ReplicaId>,
    reason: String,
}

#[derive(Clone, Serialize)]
struct DescribedDecision {
    #[serde(flatten)]
    decision: Decision,
    reason: String,
}

#[derive(Clone, Default, Serialize)]
pub(crate) struct SwitchLog {
    /// Oldest first.
    switches: VecDeque<Switch>,
    newest_decision: Option<DescribedDecision>,
    #[serde(skip)]
    path: Option<PathBuf>,
}

impl SwitchLog {
    /// Starts empty if `path` is unreadable, since the ledger holds every decision too.
    pub fn open(path: PathBuf) -> Self {
        let switches = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Self { switches: switches.unwrap_or_default(), newest_decision: None, path: Some(path) }
    }

    /// Records the decision of the block with `header`.
    pub fn record_decision(&mut self, header: &BlockHeader, decision: &Decision) {
        let configuration = &decision.configuration;
        let reason = wulan_learner::describe_reasons(&decision.reasons);
        let described = DescribedDecision { decision: decision.clone(), reason: reason.clone() };
        // After a restart or a fetched snapshot, the previous tip mode is unknown.
        let has_new_tip_mode = self.newest_decision.replace(described).is_some_and(|previous| {
            let previous = previous.decision.configuration;
            previous.epoch == header.epoch && previous.tip_mode != configuration.tip_mode
        });
        let is_known = self.switches.back().is_some_and(|last| last.epoch >= configuration.epoch);
        if is_known || (configuration.protocol == header.protocol && !has_new_tip_mode) {
            return;
        }
        self.switches.push_back(Switch {
            time: header.ledger_time,
            epoch: configuration.epoch,
            protocol: configuration.protocol,
            tip_mode: configuration.tip_mode,
            leader: configuration.leader_order.first().copied(),
            reason,
        });
        self.switches.drain(..self.switches.len().saturating_sub(MAX_SWITCHES));
        if let Err(error) = self.write_file() {
            tracing::debug!(%error, "cannot store the timeline of switches");
        }
    }

    fn write_file(&self) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let new_path = path.with_extension("new");
        let mut options = OpenOptions::new();
        let mut file =
            options.write(true).create(true).truncate(true).mode(0o600).open(&new_path)?;
        file.write_all(&serde_json::to_vec(&self.switches)?)?;
        fs::rename(new_path, path)
    }
}
