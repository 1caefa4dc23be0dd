//! The latest changes of the protocol and the tip mode. A file keeps them across restarts.

use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wulan_types::{Block, BlockHeader, Decision, Epoch, Micros, ProtocolKind, ReplicaId, TipMode};

const MAX_SWITCHES: usize = 200;

/// A decision that changed the protocol or the tip mode, or the first block after a gap.
#[derive(Clone, Serialize, Deserialize)]
struct Switch {
    time: Micros,
    epoch: Epoch,
    protocol: ProtocolKind,
    /// `None` after a gap.
    tip_mode: Option<TipMode>,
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
    decided_epoch: Epoch,
    #[serde(skip)]
    path: Option<PathBuf>,
}

impl SwitchLog {
    /// Starts with a gap if `path` is unreadable, since the ledger holds every decision too.
    pub fn open(path: PathBuf, decided_epoch: Epoch) -> Self {
        let switches = match fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).ok(),
            Err(error) => (error.kind() == io::ErrorKind::NotFound).then(VecDeque::new),
        };
        let decided_epoch = if switches.is_some() { decided_epoch } else { 0 };
        Self {
            switches: switches.unwrap_or_default(),
            newest_decision: None,
            decided_epoch,
            path: Some(path),
        }
    }

    /// Adds a row if the decision for the epoch of `header` was skipped, as a snapshot does.
    pub fn record_gap(&mut self, header: &BlockHeader) {
        if header.epoch <= self.decided_epoch {
            return;
        }
        let first_epoch = std::mem::replace(&mut self.decided_epoch, header.epoch) + 1;
        self.append_switch(Switch {
            time: header.ledger_time,
            epoch: header.epoch,
            protocol: header.protocol,
            tip_mode: None,
            leader: None,
            reason: format!("gap: this replica has no record of the decisions for epochs {first_epoch} to {}, so their switches are not listed", header.epoch),
        });
    }

    /// Records the decision of `block`, and returns whether it changes the protocol.
    pub fn record_decision(&mut self, block: &Block, decision: &Decision) -> bool {
        let (header, configuration) = (&block.header, &decision.configuration);
        let has_new_protocol = configuration.protocol != header.protocol;
        let reason = wulan_learner::describe_reasons(&decision.reasons);
        let described = DescribedDecision { decision: decision.clone(), reason: reason.clone() };
        // After a restart or a fetched snapshot, the previous tip mode is unknown.
        let has_new_tip_mode = self.newest_decision.replace(described).is_some_and(|previous| {
            let previous = previous.decision.configuration;
            previous.epoch == header.epoch && previous.tip_mode != configuration.tip_mode
        });
        self.decided_epoch = self.decided_epoch.max(configuration.epoch);
        if !(has_new_protocol || has_new_tip_mode) {
            return false;
        }
        self.append_switch(Switch {
            time: header.ledger_time,
            epoch: configuration.epoch,
            protocol: configuration.protocol,
            tip_mode: Some(configuration.tip_mode),
            leader: configuration.leader_order.first().copied(),
            reason,
        });
        has_new_protocol
    }

    fn append_switch(&mut self, switch: Switch) {
        if self.switches.back().is_some_and(|last| last.epoch >= switch.epoch) {
            return;
        }
        self.switches.push_back(switch);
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
