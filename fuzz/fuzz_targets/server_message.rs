//! Whatever decodes as a replica's answer has exactly one encoding, and its proof can be checked.
#![no_main]

use wulan_types::{ServerMessage, decode, encode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(message) = decode::<ServerMessage>(input) else { return };
    assert_eq!(encode(&message), input);
    if let ServerMessage::Receipt(receipt) = message {
        receipt.proof.verify_inclusion(&receipt.certificate.header);
    }
});
