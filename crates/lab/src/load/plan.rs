//! What the supervisor and a load process exchange.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use wulan_types::Micros;

use crate::scenario::Scenario;
use crate::statistics::Latencies;
use crate::workload::TerminalIndex;

/// Replaces the extension of `record_file` in the name of the feeds' statistics.
pub const FEED_EXTENSION: &str = "feeds";

/// What one load process does.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LoadPlan {
    pub scenario: Scenario,
    pub genesis_file: PathBuf,
    pub record_file: PathBuf,
    /// The terminals of each thread.
    pub terminals: Vec<Vec<TerminalIndex>>,
    /// One terminal of each bank whose feed this process follows.
    pub feed_terminals: Vec<TerminalIndex>,
    /// How many terminals share their connections to other replicas than their home replica.
    pub connection_group_size: usize,
    pub emulates_links: bool,
    /// Whether replicas need the same cores.
    pub shares_host: bool,
    /// Connects on demand, and skips the requests that were due before the process started.
    pub is_resumed: bool,
    /// The Unix time from which a request counts as unanswered, since replicas may then stop.
    pub drain_deadline: Option<Micros>,
}

/// One line of the process's standard output, as JSON.
#[derive(Debug, Serialize, Deserialize)]
pub enum LoadMessage {
    Connected,
    /// The requests that ended since the previous message.
    Progress(Latencies),
}
