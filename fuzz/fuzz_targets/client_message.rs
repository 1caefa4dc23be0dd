//! Whatever decodes as a terminal's message has exactly one encoding, and its accessors work.
#![no_main]

use wulan_types::{ClientMessage, Digest, decode_client_message, encode_client_message};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok((message, hedge_age)) = decode_client_message(input.to_vec().into()) else { return };
    let mut encoding = Vec::new();
    encode_client_message(&mut encoding, &message, hedge_age);
    assert_eq!(encoding, input);
    let mut checks = Vec::new();
    if let ClientMessage::Request(request) = message {
        assert!(request.get_remittance().len() < input.len());
        if request.add_checks(&Digest::default(), &mut checks) {
            assert_eq!(checks.len(), request.count_signatures());
        }
    }
});
