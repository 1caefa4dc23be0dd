use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use sha2::{Digest, Sha256};

use super::{Output, hash_messages, pad_message};

#[test]
fn digests_match_the_reference_for_every_count_and_mix_of_lengths() {
    let mut generator = ChaCha8Rng::seed_from_u64(1);
    for count in 0..50 {
        for lengths in [0..1, 54..58, 0..130, 110..400, 0..3_000] {
            let mut create_message = |_| {
                let length = generator.random_range(lengths.clone());
                Vec::<u8>::from_iter((0..length).map(|_| generator.random()))
            };
            let mut messages = Vec::from_iter((0..count).map(&mut create_message));
            let expected =
                Vec::from_iter(messages.iter().map(|bytes| Output::from(Sha256::digest(bytes))));
            messages.iter_mut().for_each(|bytes| pad_message(bytes, 0));
            let blocks = Vec::from_iter(messages.iter().map(|bytes| bytes.as_chunks().0));
            assert_eq!(hash_messages(&blocks), expected, "{count} messages of {lengths:?} bytes");
        }
    }
}
