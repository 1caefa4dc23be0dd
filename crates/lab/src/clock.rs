//! Waits on the wall clock, which all hosts of a run share.

use std::time::Duration;

use wulan_node::get_unix_time;
use wulan_types::Micros;

/// Sleeps until the Unix time `time`.
pub(crate) async fn sleep_until(time: Micros) {
    let now = get_unix_time();
    if time > now {
        tokio::time::sleep(Duration::from_micros(time - now)).await;
    }
}
