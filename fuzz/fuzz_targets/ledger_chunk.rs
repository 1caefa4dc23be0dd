//! Restores a ledger from one chunk. A replica checks a chunk's certified digest first.
#![no_main]

use std::sync::LazyLock;

use wulan_types::Chunk;
use wulan_types::testing::TestCluster;

static KEYS: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::new(4));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ = wulan_ledger::Ledger::restore(&KEYS.genesis, [Chunk::new(input.to_vec())].into_iter());
});
