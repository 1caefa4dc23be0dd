//! SHA-256 digests with domain separation.

use borsh::BorshSerialize;
use commonware_cryptography::Hasher as _;
use sha2::{Digest as _, Sha256};

use crate::encoding::{define_byte_string, encode_into};

define_byte_string!(
    /// A SHA-256 digest.
    Digest,
    32
);

/// An incremental SHA-256 hash whose input starts with the length and the bytes of a domain tag.
pub struct Hasher(Sha256);

impl Hasher {
    /// Starts a hash in `domain`, which is shorter than 256 bytes.
    #[inline]
    pub fn new(domain: &str) -> Self {
        Self(Sha256::new().chain_update([domain.len() as u8]).chain_update(domain))
    }

    /// Appends raw bytes.
    #[inline]
    pub fn add_bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.update(bytes);
        self
    }

    /// Appends the canonical encoding of `value`.
    pub fn add_value<T: BorshSerialize + ?Sized>(&mut self, value: &T) -> &mut Self {
        encode_into(self, value);
        self
    }

    /// Returns the digest.
    #[inline]
    pub fn finish(&mut self) -> Digest {
        Digest(self.0.finalize_reset().into())
    }
}

impl std::io::Write for Hasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        self.write(bytes).map(drop)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Hashes the canonical encoding of `value` in `domain`.
pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Digest {
    Hasher::new(domain).add_value(value).finish()
}

/// Hashes raw bytes in `domain`.
pub fn hash_bytes(domain: &str, bytes: &[u8]) -> Digest {
    Hasher::new(domain).add_bytes(bytes).finish()
}

/// Returns [`hash_value`] of each of `values`, and hashes them in parallel where possible.
#[inline]
pub fn hash_values(
    domain: &str,
    values: impl IntoIterator<Item = impl BorshSerialize>,
) -> Vec<Digest> {
    /// That of a settled payment's entry, rounded up.
    const TYPICAL_LENGTH: usize = 192;
    /// Few enough messages that they stay in the first-level cache.
    const GROUP_LENGTH: usize = 128;
    let values = values.into_iter();
    let (min_count, max_count) = values.size_hint();
    let value_count = max_count.unwrap_or(min_count);
    let mut queue = HashQueue::new(value_count.min(GROUP_LENGTH), TYPICAL_LENGTH);
    let mut digests = Vec::with_capacity(value_count + 1);
    for value in values {
        queue.add_message(domain, |bytes| encode_into(bytes, &value));
        if queue.ranges.len() == GROUP_LENGTH {
            digests.extend(queue.take_digests());
        }
    }
    digests.extend(queue.take_digests());
    digests
}

/// Returns the input that [`hash_bytes`] hashes for the concatenation of `parts`. It must have `LENGTH` bytes.
#[inline(always)]
pub(crate) fn create_input<const LENGTH: usize, const COUNT: usize>(
    domain: &str,
    parts: [&[u8]; COUNT],
) -> [u8; LENGTH] {
    let (mut input, mut length) = ([domain.len() as u8; LENGTH], 1 + domain.len());
    input[1..length].copy_from_slice(domain.as_bytes());
    for part in parts {
        input[length..length + part.len()].copy_from_slice(part);
        length += part.len();
    }
    assert_eq!(length, LENGTH);
    input
}

/// Hashes `inputs`, which start with their domain. Adjacent ones of one length are hashed in parallel.
pub(crate) fn hash_inputs(inputs: &[impl AsRef<[u8]> + Sync]) -> Vec<Digest> {
    let digests =
        commonware_cryptography::Sha256::hash_many(inputs, &commonware_parallel::Sequential);
    digests.into_iter().map(|digest| Digest(digest.0)).collect()
}

/// Independent messages to hash. With AVX-512, 16 messages of one length are hashed in parallel.
pub(crate) struct HashQueue {
    bytes: Vec<u8>,
    ranges: Vec<std::ops::Range<usize>>,
}

impl HashQueue {
    /// Reserves memory for `message_count` messages of about `message_length` bytes.
    pub fn new(message_count: usize, message_length: usize) -> Self {
        let bytes = Vec::with_capacity(message_count * (16 + message_length));
        Self { bytes, ranges: Vec::with_capacity(message_count) }
    }

    /// Adds the message that `append_message` appends to its argument.
    #[inline(always)]
    pub fn add_message(&mut self, domain: &str, append_message: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        self.bytes.push(domain.len() as u8);
        self.bytes.extend_from_slice(domain.as_bytes());
        append_message(&mut self.bytes);
        self.ranges.push(start..self.bytes.len());
    }

    /// Empties the queue, and returns [`hash_bytes`] of each message.
    pub fn take_digests(&mut self) -> Vec<Digest> {
        let get_input = |index: usize| &self.bytes[self.ranges[index].clone()];
        let indexes = 0..self.ranges.len();
        let digests = if self.ranges.is_sorted_by(|left, right| left.len() >= right.len()) {
            hash_inputs(&Vec::from_iter(indexes.map(get_input)))
        } else {
            // Only adjacent messages are hashed in parallel.
            let mut indexes = Vec::from_iter(indexes);
            indexes.sort_unstable_by_key(|&index| self.ranges[index].len());
            let mut digests = vec![Digest::default(); indexes.len()];
            let outputs = hash_inputs(&Vec::from_iter(indexes.iter().copied().map(get_input)));
            indexes.iter().zip(outputs).for_each(|(&index, output)| digests[index] = output);
            digests
        };
        self.bytes.clear();
        self.ranges.clear();
        digests
    }
}

/// Returns [`hash_bytes`] of each message, and hashes them in parallel where possible.
pub fn hash_each(domain: &str, messages: &[&[u8]]) -> Vec<Digest> {
    let byte_count: usize = messages.iter().map(|message| message.len()).sum();
    let mut queue = HashQueue::new(messages.len(), byte_count / messages.len().max(1));
    for message in messages {
        queue.add_message(domain, |bytes| bytes.extend_from_slice(message));
    }
    queue.take_digests()
}
