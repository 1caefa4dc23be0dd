//! The latest changes of the protocol and the tip mode. A file keeps them across restarts.

use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wulan_types::{Block, Decision, Epoch, Micros, ProtocolKind, ReplicaId, TipMode};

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

    /// Returns the protocol of the epoch of `block`. Its header names `leaderless` as `zyzzyva`.
    fn find_epoch_protocol(&self, block: &Block) -> ProtocolKind {
        let header = &block.header;
        let decided =
            self.newest_decision.as_ref().map(|previous| &previous.decision.configuration);
        let switch = self.switches.iter().rfind(|switch| switch.epoch <= header.epoch);
        match (decided, switch) {
            (Some(configuration), _) if configuration.epoch == header.epoch => {
                configuration.protocol
            }
            (_, Some(switch))
                if switch.protocol != header.protocol
                    && switch.protocol.get_header_protocol() == header.protocol =>
            {
                switch.protocol
            }
            _ => block.get_ordering_protocol(),
        }
    }

    /// Records the decision of `block`, and returns whether it changes the protocol.
    pub fn record_decision(&mut self, block: &Block, decision: &Decision) -> bool {
        let (header, configuration) = (&block.header, &decision.configuration);
        let has_new_protocol = configuration.protocol != self.find_epoch_protocol(block);
        let reason = wulan_learner::describe_reasons(&decision.reasons);
        let described = DescribedDecision { decision: decision.clone(), reason: reason.clone() };
        // After a restart or a fetched snapshot, the previous tip mode is unknown.
        let has_new_tip_mode = self.newest_decision.replace(described).is_some_and(|previous| {
            let previous = previous.decision.configuration;
            previous.epoch == header.epoch && previous.tip_mode != configuration.tip_mode
        });
        let is_known = self.switches.back().is_some_and(|last| last.epoch >= configuration.epoch);
        if is_known || !(has_new_protocol || has_new_tip_mode) {
            return has_new_protocol;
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
        has_new_protocol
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
