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
    /// The first day since the last readable one that an absent member may have, with its error.
    unavailable_day: Option<(Day, ClientError)>,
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
            let result = read_day_heights(day).await;
            if !result.as_ref().is_err_and(ClientError::is_pruning)
                && let Some((first_day, error)) = self.unavailable_day.take()
                // The opening height is the end of the previous day, and follows all earlier ends.
                && !result.as_ref().is_ok_and(|own| first_day + 1 == day || own.0 < heights.start)
            {
                self.queried_count = first_day - 1;
                return Err(error);
            }
            match result {
                Ok((opening_height, closing_height)) => {
                    self.days.extend([(opening_height, day - 1), (closing_height, day)]);
                    self.end_height = closing_height + 1;
                }
                Err(ClientError::Refused(Refusal::PeriodOpen)) => self.end_height = Height::MAX,
                Err(error @ ClientError::ArchivesUnavailable { .. }) => {
                    self.unavailable_day.get_or_insert((day, error));
                }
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

#[tokio::test]
async fn an_outage_delays_a_close_whose_height_no_later_day_states() {
    let read_day_heights = async |day: Day, unavailable_count| match day {
        _ if day <= unavailable_count => {
            Err(ClientError::ArchivesUnavailable { height: 0, replicas: vec![3] })
        }
        1..=3 => Ok((10 * Height::from(day - 1), 10 * Height::from(day))),
        _ => Err(ClientError::Refused(Refusal::PeriodOpen)),
    };
    for (unavailable_count, start, is_delayed, close_count) in
        [(1, 5, false, 3), (2, 5, true, 3), (2, 25, false, 1), (3, 25, true, 1)]
    {
        let mut days = OldDays::default();
        let mut result =
            days.list_closes(start..99, |day| read_day_heights(day, unavailable_count)).await;
        assert_eq!(result.is_err(), is_delayed, "{unavailable_count} days from height {start}");
        if is_delayed {
            result = days.list_closes(start..99, |day| read_day_heights(day, 0)).await;
        }
        assert_eq!(result.unwrap().len(), close_count);
    }
}
