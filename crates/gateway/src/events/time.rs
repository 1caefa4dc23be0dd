//! Converts ledger time for events.

use jiff::Timestamp;
use wulan_types::Micros;

pub(super) fn convert_time(time: Micros) -> Timestamp {
    Timestamp::from_microsecond(time.try_into().unwrap_or(i64::MAX)).unwrap_or(Timestamp::MAX)
}
