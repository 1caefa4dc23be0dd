//! Whatever decodes as a peer's message has exactly one encoding.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(message) = wulan_replica::PeerMessage::decode(input.to_vec().into()) {
        assert_eq!(wulan_types::encode(&message), input);
    }
});
