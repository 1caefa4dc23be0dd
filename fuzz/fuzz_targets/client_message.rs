//! Whatever decodes as a terminal's message has exactly one encoding, and its accessors work.
#![no_main]

use wulan_types::{ClientMessage, Digest, encode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(message) = ClientMessage::decode(input.to_vec().into()) else { return };
    assert_eq!(encode(&message), input);
    let mut checks = Vec::new();
    if let ClientMessage::Request(request) = message {
        assert!(request.get_remittance().len() < input.len());
        if request.add_checks(&Digest::default(), &mut checks) {
            assert_eq!(checks.len(), request.count_signatures());
        }
    }
});
