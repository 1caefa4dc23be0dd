//! A bounded list of violations.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

const MAX_MESSAGES_PER_KIND: usize = 10;

/// The property that a history breaks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ViolationKind {
    /// Two headers at one height, or a header that does not extend its parent.
    Fork,
    /// Entries or a decision that the header does not commit to.
    InvalidBlock,
    /// A block of another protocol than its epoch's decision chose.
    WrongProtocol,
    /// A request ordered no later than one that was answered before it was sent.
    RealTimeOrder,
    DoubleExecution,
    /// A saved request that a correct replica lacks at its receipt's position.
    LostRequest,
    WrongOutcome,
    MoneyNotConserved,
    InvalidReceipt,
    /// A feed with other rows than the log, or without a remittance.
    WrongFeed,
    /// Too little was recorded to check everything.
    IncompleteHistory,
    /// A process failed, or the run could not follow its scenario.
    RunFailure,
}

/// Counts every violation, and keeps the first messages of each kind.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Violations(BTreeMap<ViolationKind, Occurrences>);

#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
struct Occurrences {
    count: u64,
    messages: Vec<String>,
}

impl Violations {
    /// Records one violation. `create_message` runs only if the message is kept.
    pub fn add_violation(&mut self, kind: ViolationKind, create_message: impl FnOnce() -> String) {
        let occurrences = self.0.entry(kind).or_default();
        occurrences.count += 1;
        if occurrences.messages.len() < MAX_MESSAGES_PER_KIND {
            occurrences.messages.push(create_message());
        }
    }

    /// Adds all of `other`.
    pub fn merge_violations(&mut self, other: Self) {
        for (kind, added) in other.0 {
            let occurrences = self.0.entry(kind).or_default();
            occurrences.count += added.count;
            occurrences.messages.extend(added.messages);
            occurrences.messages.truncate(MAX_MESSAGES_PER_KIND);
        }
    }

    /// Returns one line for each kept message, each starting with its kind.
    pub fn list_messages(&self) -> Vec<String> {
        let mut lines = Vec::new();
        for (kind, Occurrences { count, messages }) in &self.0 {
            lines.extend(messages.iter().map(|message| format!("{kind:?}: {message}")));
            if *count > messages.len() as u64 {
                lines.push(format!("{kind:?}: {} more", count - messages.len() as u64));
            }
        }
        lines
    }
}
