//! Whatever decodes as a peer's message has exactly one encoding.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let keys =
        wulan_types::KeyTable(std::sync::Arc::new(|row| (row < 1_000).then(Default::default)));
    if let Ok(message) = wulan_replica::PeerMessage::decode(input.to_vec().into(), &keys) {
        assert_eq!(wulan_types::encode(&message), input);
    }
});
