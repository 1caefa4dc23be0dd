//! Schedules the checks that find deleted and truncated files, long before the scrub reads them.
//!
//! Each step checks one group of buckets, so its cost does not depend on the size of the history.

use std::io;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use wulan_types::Height;

use crate::layout::{BucketId, get_bucket};

const GROUP_BUCKETS: u64 = 32;
const MIN_STEP_INTERVAL: Duration = Duration::from_millis(250);
/// A step competes with writers, so it is followed by a pause of this many times its duration.
const PAUSE_FACTOR: u32 = 10;

/// [`GROUP_BUCKETS`] consecutive buckets.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BucketGroup(u64);

impl BucketGroup {
    pub fn from_bucket(bucket: BucketId) -> Self {
        Self(bucket / GROUP_BUCKETS)
    }

    pub fn list_buckets(self) -> RangeInclusive<BucketId> {
        self.0 * GROUP_BUCKETS..=(self.0 + 1) * GROUP_BUCKETS - 1
    }
}

#[derive(Default)]
pub(crate) struct GroupCursor {
    next_index: u64,
    has_finished_pass: bool,
}

impl GroupCursor {
    /// Checks the next group of `heights`, and returns the time until the next step.
    /// `check_group` returns whether it found a loss.
    pub fn run_step(
        &mut self,
        heights: RangeInclusive<Height>,
        check_group: impl FnOnce(BucketGroup) -> io::Result<bool>,
    ) -> io::Result<Duration> {
        let [first_index, last_index] = [heights.start(), heights.end()]
            .map(|&height| BucketGroup::from_bucket(get_bucket(height)).0);
        if self.next_index > last_index {
            (self.next_index, self.has_finished_pass) = (0, true);
        }
        let (group, started_at) = (BucketGroup(self.next_index.max(first_index)), Instant::now());
        self.next_index = group.0 + 1;
        // A loss may extend to the next group, whose check must end before this one's repair does.
        if check_group(group)? && group.0 < last_index {
            return Ok(Duration::ZERO);
        }
        // The first pass finds what was lost while the replica was stopped.
        let pause = started_at.elapsed() * PAUSE_FACTOR;
        Ok(if self.has_finished_pass { pause.max(MIN_STEP_INTERVAL) } else { pause })
    }
}
