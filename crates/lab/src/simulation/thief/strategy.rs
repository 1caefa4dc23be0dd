//! What the thief does in one run, and the keys that it can hold.

use serde::{Deserialize, Serialize};
use wulan_types::ReplicaId;

/// What the thief does in one run.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ThiefStrategy {
    /// Whether it holds the keys of all Byzantine members and all retired keys, and not only those
    /// of a [`super::ChangeKind::Theft`].
    pub holds_all_faulty_keys: bool,
    /// The probability that a run uses a kind of message. Some kinds get their sender ignored,
    /// which would hide the effect of the others.
    pub kind_fraction: f64,
    /// How many messages each key sends in 50 ms.
    pub messages_per_round: usize,
    /// If set, the thief writes its members' lanes in place of their processes. This many correct
    /// replicas get the full form of each batch.
    pub full_form_count: Option<usize>,
}

impl Default for ThiefStrategy {
    fn default() -> Self {
        Self {
            holds_all_faulty_keys: false,
            kind_fraction: 1.0,
            messages_per_round: 6,
            full_form_count: None,
        }
    }
}

/// One generation of a member's signing and transport keys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MemberKey {
    pub member: ReplicaId,
    pub index: u32,
}
