//! Divides the index's memory between filters, which save reads, and buffers, which save writes.

use wulan_types::IndexSettings;

/// Small ledgers get larger filters from this much memory, so that new references need no read.
const BASE_FILTER_BYTES: u64 = 256 << 20;
/// What each further record gets. About 4% of the new references then cost a read.
const FILTER_BITS: u64 = 7;
const MAX_FILTER_BITS: u64 = 32;
/// One record in this many waits in a buffer, so each entry is written about half as many times.
const BUFFER_DIVISOR: u64 = 64;
const MIN_BUFFER_LENGTH: u64 = 1 << 17;
/// A restart or a rebuild may buffer this many entries, of one table at a time.
const BULK_BUFFER_LENGTH: u64 = 1 << 24;
const BUFFERED_ENTRY_BYTES: u64 = 16;

/// The limits of one table's index.
#[derive(Clone, Copy)]
pub(crate) struct IndexBudget {
    /// In 16ths of a bit for each record.
    pub filter_size: u64,
    /// The entries that no file has yet.
    pub buffer_length: u64,
    pub bulk_buffer_length: u64,
    /// The most entries of a file, which bound the work and the memory of one rewrite.
    pub max_partition_length: usize,
}

impl IndexBudget {
    /// The table has `record_count` of the ledger's `total_count` records.
    pub fn new(settings: IndexSettings, record_count: u64, total_count: u64) -> Self {
        let (total_count, quarter_bytes) = (total_count.max(1), settings.max_memory_bytes / 4);
        // A filter has room for twice the entries that a buffer holds on average.
        let filter_count = total_count + 2 * total_count / BUFFER_DIVISOR;
        let filter_bytes =
            (BASE_FILTER_BYTES + filter_count * FILTER_BITS / 8).min(3 * quarter_bytes);
        let max_total_length = quarter_bytes / BUFFERED_ENTRY_BYTES;
        let max_length =
            u128::from(max_total_length) * u128::from(record_count) / u128::from(total_count);
        let buffer_length =
            (record_count / BUFFER_DIVISOR).max(MIN_BUFFER_LENGTH).min(max_length as u64);
        Self {
            filter_size: (filter_bytes * 8 * 16 / filter_count).min(MAX_FILTER_BITS * 16),
            buffer_length,
            bulk_buffer_length: BULK_BUFFER_LENGTH.min(max_total_length).max(3 * buffer_length),
            max_partition_length: 1 << 20,
        }
    }
}

#[test]
fn a_further_record_takes_at_most_1_2_bytes_and_the_setting_caps_the_total() {
    let estimate_bytes = |count: u64, max_memory_bytes| {
        let budget = IndexBudget::new(IndexSettings { salt: 0, max_memory_bytes }, count, count);
        let filter_bytes = (count + 2 * budget.buffer_length) * budget.filter_size / 128;
        (filter_bytes + budget.buffer_length * BUFFERED_ENTRY_BYTES) as f64
    };
    let [first, second] = [1 << 30, 1 << 35].map(|count| estimate_bytes(count, 1 << 50));
    // The fences and the lists of pages take another 0.022 bytes.
    assert!((second - first) / ((1_u64 << 35) - (1 << 30)) as f64 <= 1.2 - 0.022);
    for count in [1 << 20, 1 << 30, 1 << 35] {
        assert!(estimate_bytes(count, 1 << 30) <= f64::from(1 << 30));
    }
}
