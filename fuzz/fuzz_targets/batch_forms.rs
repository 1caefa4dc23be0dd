//! All forms of a batch decode to the request that its owner put in, whatever that is.
//!
//! `peer_message` cannot reach this, because it would have to find the header's digests.
#![no_main]

use std::sync::{Arc, LazyLock};

use wulan_types::testing::TestCluster;
use wulan_types::{Batch, BatchForm, ClientMessage, Keyring, Tip};

static KEYRING: LazyLock<Keyring> = LazyLock::new(|| TestCluster::new(7).create_keyring(0));

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(ClientMessage::Request(request)) = ClientMessage::decode(input.to_vec().into()) else {
        return;
    };
    // No lane orders an extracted payment.
    if request.get_bytes()[0] == 5 {
        return;
    }
    let (requests, holders) = (vec![request; 2], Some((0..5).collect()));
    let coded = Batch::sign_coded(&KEYRING, Tip::default(), 0, Vec::new(), requests.clone());
    let shards = coded.create_forms(&[1, 4, 6].map(BatchForm::Shard)).unwrap_or_default();
    let recovered = Batch::recover_share(&Vec::from_iter(shards.iter().cloned().map(Arc::new)), 0);
    assert_eq!(recovered.is_some(), coded.is_coded());
    assert!(recovered.is_none_or(|batch| batch.list_signed_requests().eq(requests.clone())));
    let full = Batch::sign_with_holders(&KEYRING, Tip::default(), 0, Vec::new(), requests, holders);
    for form in full.create_compact_form().into_iter().chain([full, coded]).chain(shards) {
        assert_eq!(Batch::decode(form.get_bytes().clone()), Ok(form));
    }
});
