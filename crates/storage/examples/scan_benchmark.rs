//! Times the reads of a statement and of an archive in the segments of a data directory.
//!
//! `cargo run --release -p wulan-storage --example scan_benchmark -- DATA_DIRECTORY`

use std::error::Error;
use std::time::Instant;

use wulan_storage::HistoryDirectory;
use wulan_storage::history::HistoryReader;
use wulan_types::Height;

type Result<T> = std::result::Result<T, Box<dyn Error>>;

fn main() -> Result<()> {
    let path = std::env::args().nth(1).ok_or("the argument must be a data directory")?;
    let history = HistoryDirectory::open_segments(path.as_ref())?;
    let segments = history.list_segments();
    let time_scan = |label, count_entries: &dyn Fn(Height) -> Result<usize>| -> Result<()> {
        let (started_at, heights) =
            (Instant::now(), segments.iter().flat_map(|own| own.get_heights()));
        let entry_count = heights.map(count_entries).sum::<Result<usize>>()?;
        let duration_ns = started_at.elapsed().as_nanos() / entry_count.max(1) as u128;
        println!("{label}: {duration_ns} ns for each of {entry_count} entries");
        Ok(())
    };
    for _ in 0..3 {
        time_scan("blocks", &|height| Ok(history.read_block_only(height)?.entries.len()))?;
        time_scan("with batches", &|height| {
            Ok(history.read_stored_block(height)?.block.entries.len())
        })?;
    }
    Ok(())
}
