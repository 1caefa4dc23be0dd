//! The rows of the timeline. A file of JSON lines keeps them across restarts.

use std::collections::VecDeque;
use std::fs::{self, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use wulan_types::{Epoch, Height, Micros, ProtocolKind, ReplicaId};

const MAX_EVENTS: usize = 2_000;
const FILE_NAME: &str = "events.jsonl";
/// One array of switches, as releases before 0.5.0 wrote it.
const LEGACY_FILE_NAME: &str = "switches.json";

/// What an event concerns.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    /// The protocol, its variant or the replication mode.
    #[default]
    Switch,
    /// Epochs of which this replica has no record.
    Gap,
    /// The rules version, or members' keys and addresses.
    Configuration,
    Leader,
    Lane,
    /// The delay of members' votes.
    Member,
    /// What most members report of their links and CPU.
    Conditions,
    /// What this replica alone has observed. All other kinds follow from the blocks.
    Local,
}

/// One row of the dashboard, of the lab's console and of its report.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct TimelineEvent {
    pub time: Micros,
    #[serde(default)]
    pub kind: EventKind,
    /// That of the block from which it follows, or 0.
    #[serde(default)]
    pub height: Height,
    pub epoch: Epoch,
    pub protocol: ProtocolKind,
    #[serde(default)]
    pub change: String,
    pub reason: String,
    /// The members that caused it.
    #[serde(default)]
    pub suspects: Vec<ReplicaId>,
}

impl TimelineEvent {
    /// Returns the change, followed by its reason if it has one.
    pub fn describe_change(&self) -> String {
        let separator = if self.reason.is_empty() { "" } else { ": " };
        format!("{}{separator}{}", self.change, self.reason)
    }
}

#[derive(Default)]
pub(super) struct EventLog {
    /// In the order of recording.
    pub events: VecDeque<TimelineEvent>,
    pub is_damaged: bool,
    /// A restart replays blocks up to this height, whose events are already listed.
    recorded_height: Height,
    path: Option<PathBuf>,
    /// `None` until the file has been written whole, and after a failed write.
    stored_count: Option<usize>,
}

impl EventLog {
    /// Keeps what is readable, since the ledger holds every decision too.
    pub fn open(directory: &Path) -> Self {
        let path = directory.join(FILE_NAME);
        let rows: Vec<Option<TimelineEvent>> = match fs::read(&path) {
            Ok(bytes) => (bytes.split_inclusive(|&byte| byte == b'\n'))
                .map(|line| serde_json::from_slice(line).ok())
                .collect(),
            Err(error) if error.kind() != io::ErrorKind::NotFound => vec![None],
            Err(_) => fs::read(directory.join(LEGACY_FILE_NAME))
                .map_or(Vec::new(), |bytes| serde_json::from_slice(&bytes).unwrap_or(vec![None])),
        };
        let is_damaged = rows.contains(&None);
        let surplus_count = rows.len().saturating_sub(MAX_EVENTS);
        let events: VecDeque<_> = rows.into_iter().skip(surplus_count).flatten().collect();
        let recorded_height = events.iter().map(|event| event.height).max().unwrap_or(0);
        Self { events, is_damaged, recorded_height, path: Some(path), stored_count: None }
    }

    /// Returns whether `event` is new.
    pub fn append_event(&mut self, event: TimelineEvent) -> bool {
        if (1..=self.recorded_height).contains(&event.height) {
            return false;
        }
        self.events.push_back(event);
        self.events.drain(..self.events.len().saturating_sub(MAX_EVENTS));
        if let Err(error) = self.store_last_event() {
            tracing::debug!(%error, "cannot store the timeline");
        }
        true
    }

    fn store_last_event(&mut self) -> io::Result<()> {
        let Some(path) = &self.path else { return Ok(()) };
        let stored_count = self.stored_count.take().filter(|&count| count < 2 * MAX_EVENTS);
        let mut bytes = Vec::new();
        for event in self.events.range(stored_count.map_or(0, |_| self.events.len() - 1)..) {
            serde_json::to_writer(&mut bytes, event)?;
            bytes.push(b'\n');
        }
        let mut options = OpenOptions::new();
        if stored_count.is_some() {
            options.append(true).open(path)?.write_all(&bytes)?;
        } else {
            let new_path = path.with_extension("new");
            options.write(true).create(true).truncate(true).mode(0o600);
            options.open(&new_path)?.write_all(&bytes)?;
            fs::rename(new_path, path)?;
        }
        self.stored_count = Some(stored_count.map_or(self.events.len(), |count| count + 1));
        Ok(())
    }
}
