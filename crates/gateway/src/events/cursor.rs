//! The id of an event. It is a position in the ledger, so every gateway of the bank understands it.

use std::fmt;
use std::str::FromStr;

use anyhow::{Error, Result, ensure};
use wulan_types::EntryPosition;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Cursor {
    /// The last position that the hub has seen.
    pub position: EntryPosition,
    /// The index of an earlier close in that block, which the hub has yet to get. Release 0.5.0
    /// would skip that close, and refuses such a cursor.
    pub close_index: Option<u32>,
}

impl From<EntryPosition> for Cursor {
    fn from(position: EntryPosition) -> Self {
        Self { position, close_index: None }
    }
}

impl Cursor {
    pub fn from_next_position(EntryPosition { height, index }: EntryPosition) -> Self {
        Self::from(match index.checked_sub(1) {
            Some(index) => EntryPosition { height, index },
            None => EntryPosition { height: height.saturating_sub(1), index: u32::MAX },
        })
    }

    /// Returns where the feed must resume.
    pub fn get_next_position(self) -> EntryPosition {
        let EntryPosition { height, index } = self.position;
        match self.close_index.or(index.checked_add(1)).filter(|_| height > 0) {
            Some(index) => EntryPosition { height, index },
            None => EntryPosition { height: height.saturating_add(1), index: 0 },
        }
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let Some((position, index)) = text.rsplit_once(':').filter(|own| own.0.contains(':'))
        else {
            return Ok(text.parse::<EntryPosition>()?.into());
        };
        let (position, index): (EntryPosition, u32) = (position.parse()?, index.parse()?);
        ensure!(index < position.index, "its third number is not below its second");
        Ok(Self { position, close_index: Some(index) })
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.position.fmt(formatter)?;
        self.close_index.map_or(Ok(()), |index| write!(formatter, ":{index}"))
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
