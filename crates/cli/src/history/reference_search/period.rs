//! The blocks that a search must cover before it may report an absence.
//!
//! No file shows that it is the last: a truncated log, an old copy and a stopped replica all look
//! complete. So a period ends only at a certified later block, or where the running replica says.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::Result;
use wulan_node::{Home, fetch_status, get_unix_time};
use wulan_replica::ReplicaStatus;
use wulan_types::{Height, Micros, SECOND};

use crate::history::stored_history::{SourceArguments, StoredHistory};

/// A replica reports a block a few milliseconds before it writes the certificate.
const WRITE_TIMEOUT: Duration = Duration::from_secs(3);
const WRITE_DELAY: Duration = Duration::from_millis(10);

/// A current replica may lack the receipts of the last 5 s, and its status may be 1 s old.
const MAX_STATUS_LAG: Duration = Duration::from_secs(6);
/// How long a replica that is not current is asked again.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_DELAY: Duration = Duration::from_millis(100);
/// By how much ledger time can be ahead of this machine's clock.
const MAX_TIME_LEAD: Micros = 3 * SECOND;
/// The lanes of an idle cluster seal a batch every 30 s.
const IDLE_BLOCK_TIMEOUT: Duration = Duration::from_secs(70);

/// Returns the status of the replica of `home`, if it runs.
pub fn fetch_replica_status(home: &Home) -> Result<Option<ReplicaStatus>> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let status = runtime.block_on(fetch_status(home.config.operator_listen_address)).ok();
    let cluster_id = home.key_history.get_committee().cluster_id;
    let status = status.filter(|own| own.cluster_id == cluster_id);
    Ok(status.map(|status| status.replica).filter(|replica| replica.node_id == home.node_id))
}

/// Returns a height that covers every receipt from before `started_at`, if the replica of `home` runs
/// and is current. An observer cannot tell that, so it needs a block with a later ledger time.
pub fn fetch_latest_height(home: &Home, started_at: Instant) -> Result<Option<Height>> {
    let min_time = get_unix_time() + MAX_TIME_LEAD;
    std::thread::sleep(MAX_STATUS_LAG.saturating_sub(started_at.elapsed()));
    let waiting_since = Instant::now();
    while let Some(status) = fetch_replica_status(home)? {
        let is_observer = status.replica_id.is_none();
        if status.is_current || (is_observer && status.ledger_time > min_time) {
            return Ok(Some(status.certified_height));
        }
        let awaits_block = is_observer && status.is_ready;
        if waiting_since.elapsed() > if awaits_block { IDLE_BLOCK_TIMEOUT } else { STATUS_TIMEOUT }
        {
            break;
        }
        std::thread::sleep(STATUS_DELAY);
    }
    Ok(None)
}

/// Opens the history once it has block `min_height`, or after [`WRITE_TIMEOUT`].
pub fn open_current_history(source: &SourceArguments, min_height: Height) -> Result<StoredHistory> {
    let mut deadline = None;
    loop {
        let history = source.open_history()?;
        if history.get_stored_height() >= min_height
            || Instant::now() > *deadline.get_or_insert(Instant::now() + WRITE_TIMEOUT)
        {
            return Ok(history);
        }
        std::thread::sleep(WRITE_DELAY);
    }
}

/// Returns the first height that may have a ledger time in `times`, and the last one if a later
/// block is stored. The times in a segment's table are not certified, so it verifies both neighbours.
pub fn find_verified_heights(
    history: &StoredHistory,
    times: RangeInclusive<Micros>,
) -> Result<(Height, Option<Height>)> {
    let (first_height, last_height) = history.reader.find_heights(times.clone())?.into_inner();
    let read_time = |height| Some(history.read_verified_block(height)?.0.header.ledger_time);
    let has_start =
        first_height > 1 && read_time(first_height - 1).is_some_and(|time| time < *times.start());
    let has_end = last_height.checked_add(1).and_then(read_time) > Some(*times.end());
    Ok((if has_start { first_height } else { 1 }, has_end.then_some(last_height)))
}
