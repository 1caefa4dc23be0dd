//! The ends of the business days that closed before rules version 5. Pages of such blocks have only postings.

use std::collections::BTreeMap;
use std::ops::Range;

use wulan_client::ClientError;
use wulan_types::{Day, Height, Refusal};

use super::event::{Event, create_old_close};

#[derive(Default)]
pub(super) struct OldDays {
    /// By the height of the day's last block.
    days: BTreeMap<Height, Day>,
    queried_count: Day,
    /// `days` lacks no end of a readable day below this height.
    end_height: Height,
}

impl OldDays {
    /// Lists the closes of the old blocks at `heights`. A cancelled call keeps what it has read.
    pub async fn list_closes<F: Future<Output = Result<(Height, Height), ClientError>>>(
        &mut self,
        heights: Range<Height>,
        read_day_heights: impl Fn(Day) -> F,
    ) -> Result<Vec<Event>, ClientError> {
        if heights.is_empty() {
            return Ok(Vec::new());
        }
        while self.end_height < heights.end {
            let day = self.queried_count + 1;
            match read_day_heights(day).await {
                Ok((opening_height, closing_height)) => {
                    self.days.extend([(opening_height, day - 1), (closing_height, day)]);
                    self.end_height = closing_height + 1;
                }
                Err(ClientError::Refused(Refusal::PeriodOpen)) => self.end_height = Height::MAX,
                // The day's first blocks are gone, but the next day's opening height is its end.
                Err(error) if error.is_pruning() => {}
                Err(error) => return Err(error),
            }
            self.queried_count = day;
        }
        let days = self.days.range(heights).filter(|(_, day)| **day > 0);
        Ok(days.map(|(&height, &day)| create_old_close(day, height)).collect())
    }
}

#[tokio::test]
async fn each_old_day_closes_in_the_page_that_passes_its_last_block() {
    let read_day_heights = async |day| match day {
        1 => Err(ClientError::Refused(Refusal::TooOld)),
        2 => Ok((10, 20)),
        3 => Ok((20, 30)),
        _ => Err(ClientError::Refused(Refusal::PeriodOpen)),
    };
    let mut days = OldDays::default();
    for (heights, expected) in
        [(5..10, &[][..]), (10..21, &[10, 20]), (21..21, &[]), (21..99, &[30])]
    {
        let closes = days.list_closes(heights, read_day_heights).await.unwrap();
        assert_eq!(Vec::from_iter(closes.iter().map(|close| close.position.height)), expected);
        for close in closes {
            assert!(close.text.contains(&format!("day=\"{}\"", close.position.height / 10)));
        }
    }
}
