//! The order of the writes of a setting.

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::{Micros, Operation, RequestId, Setting};

use super::state::State;

/// When a write of a setting was decided.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct WriteTime {
    time: Micros,
    /// False for a proposal without `created_at`.
    pub is_exact: bool,
}

impl WriteTime {
    pub fn is_superseded_by(self, other: Self) -> bool {
        self.time < other.time || (other.is_exact && !self.is_exact)
    }
}

impl State {
    pub fn find_setting_write(
        &self,
        id: &RequestId,
        operation: &Operation,
    ) -> Option<(Setting, WriteTime)> {
        let (setting, _) = operation.get_setting_write(id)?;
        let created_at = match operation {
            Operation::Consortium(request) => request.proposal.created_at,
            _ => Some(id.created_at),
        };
        let time = match created_at {
            Some(created_at) if self.rules_version >= 4 => created_at,
            _ => created_at.unwrap_or(Micros::MAX).min(id.created_at),
        };
        Some((setting, WriteTime { time, is_exact: created_at.is_some() }))
    }
}
