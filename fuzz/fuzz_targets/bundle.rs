//! A bundle that decodes is canonical, and each payment survives extraction and every form of a batch.
#![no_main]

use std::sync::{Arc, LazyLock};

use wulan_types::testing::TestCluster;
use wulan_types::{Batch, Keyring, ReplicaSet, Request, ShardRecord, Tip, decode_records};

static KEYRING: LazyLock<Keyring> = LazyLock::new(|| TestCluster::new(7).create_keyring(0));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(record) = ShardRecord::decode([&[0], input].concat().into()) {
        decode_records(&[record], |_| true);
    }
    let Ok(bundle) = Request::decode([&[4], input].concat().into()) else { return };
    for payment in bundle.list_payments() {
        let decoded = Request::decode(payment.get_bytes().clone()).unwrap();
        assert_eq!(decoded.create_signature_check(), bundle.create_signature_check());
    }
    let full = Batch::sign_coded(&KEYRING, Tip::default(), 0, Vec::new(), vec![bundle.clone()]);
    let shares = full.create_shares(ReplicaSet::default()).unwrap_or_default();
    for form in shares.iter().chain(&full.create_compact_form()).chain([&full]) {
        assert_eq!(Batch::decode(form.get_bytes().clone()).as_ref(), Ok(form));
    }
    let recovered = Batch::recover_share(&Vec::from_iter(shares.into_iter().map(Arc::new)), 0);
    assert!(recovered.unwrap_or(full).list_signed_requests().eq([bundle]));
});
