//! Restores a ledger from one chunk. A replica checks a chunk's certified digest first.
#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use wulan_types::testing::TestCluster;

static KEYS: LazyLock<TestCluster> = LazyLock::new(|| TestCluster::new(4));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let _ =
        wulan_ledger::Ledger::restore(&KEYS.genesis, [Bytes::copy_from_slice(input)].into_iter());
});
