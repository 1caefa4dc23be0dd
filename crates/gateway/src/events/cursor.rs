//! The id of an event. It is a position in the ledger, so every gateway of the bank understands it.

use std::fmt;
use std::str::FromStr;

use wulan_types::{DecodeError, EntryPosition};

/// The last position that the hub has seen.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Cursor(pub EntryPosition);

impl Cursor {
    pub fn from_next_position(EntryPosition { height, index }: EntryPosition) -> Self {
        Self(match index.checked_sub(1) {
            Some(index) => EntryPosition { height, index },
            None => EntryPosition { height: height.saturating_sub(1), index: u32::MAX },
        })
    }

    pub fn get_next_position(self) -> EntryPosition {
        let EntryPosition { height, index } = self.0;
        match index.checked_add(1).filter(|_| height > 0) {
            Some(index) => EntryPosition { height, index },
            None => EntryPosition { height: height.saturating_add(1), index: 0 },
        }
    }
}

impl FromStr for Cursor {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        text.parse().map(Self)
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

#[test]
fn a_stream_resumes_at_the_position_of_its_checkpoint() {
    for (height, index) in [(1, 0), (7, 0), (7, 3)] {
        let next = EntryPosition { height, index };
        let cursor: Cursor = Cursor::from_next_position(next).to_string().parse().unwrap();
        assert_eq!(cursor.get_next_position(), next);
    }
    let before_oldest: Cursor = format!("0:{}", u32::MAX - 1).parse().unwrap();
    assert_eq!(before_oldest.get_next_position(), EntryPosition { height: 1, index: 0 });
}
