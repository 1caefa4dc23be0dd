//! Bundles: many requests of one key, its *payments*, under one signature and one shard root.
//!
//! ```text
//! bundle    = 4 | seed | root | payment count | each payment's length and body | signature
//! extracted = 5 | path | body | signature of the bundle
//! ```
//!
//! A payment has the body and the digest that it has alone, so execution and receipts know no
//! bundles. `docs/wire-format.md` has the digests, and `journal/bundles.md` the alternatives.

mod record;
mod tree;

use std::sync::Arc;

use borsh::BorshDeserialize;
use bytes::Bytes;

pub(crate) use self::record::{BundleContent, BundleRecord};
pub(crate) use self::tree::PaymentPath;
use self::tree::PaymentTree;
use crate::coding::ShardRoot;
use crate::request::RequestKind;
use crate::request_record::{RequestRecord, compute_digests, split_field};
use crate::request_size::{SIGNATURE_BYTES, check_size};
use crate::{
    DecodeError, Digest, Operation, Request, SHARD_ROOT_BYTES, ShardCode, Signature, encode_into,
};

/// The most payments in one bundle. An index is one byte.
pub const MAX_BUNDLE_PAYMENTS: usize = 256;
/// The length of a bundle without [`Request::get_bundled_length`] of each payment.
pub const BUNDLE_OVERHEAD_BYTES: usize =
    1 + size_of::<BundleSeed>() + SHARD_ROOT_BYTES + size_of::<u32>() + SIGNATURE_BYTES;

pub(crate) const BUNDLE_VERSION: u8 = 4;
pub(crate) const EXTRACTED_VERSION: u8 = 5;

/// Random bytes, from which the salt of each payment's leaf is derived. No payee learns them.
pub type BundleSeed = [u8; 16];

/// What the [`Request`] of a bundle has besides its bytes.
pub(crate) struct Bundle {
    pub seed: BundleSeed,
    pub root: ShardRoot,
    /// What the terminal signs.
    pub digest: Digest,
    /// The extracted payments.
    pub payments: Vec<Request>,
}

impl Operation {
    /// Administration has its own queues and exemptions, so it travels alone.
    pub fn can_be_bundled(&self) -> bool {
        !matches!(self, Self::Bank(_) | Self::RenewedBank(..) | Self::Consortium(_))
    }
}

pub(crate) fn check_payment_count(payment_count: usize) -> Result<(), DecodeError> {
    if !(1..=MAX_BUNDLE_PAYMENTS).contains(&payment_count) {
        return Err(DecodeError(format!(
            "a bundle has {payment_count} payments, expected 1 to {MAX_BUNDLE_PAYMENTS}"
        )));
    }
    Ok(())
}

/// Parses what follows the version of a bundle, without its signature. It hashes nothing.
pub(crate) fn parse_bundle_body(
    mut rest: &[u8],
) -> Result<(BundleSeed, ShardRoot, Vec<RequestRecord<'_>>), DecodeError> {
    let (seed, root, payment_count): (_, _, u32) = BorshDeserialize::deserialize(&mut rest)?;
    check_payment_count(payment_count as usize)?;
    let parse_payment = |_| {
        let length = u32::deserialize(&mut rest)? as usize;
        let body = split_field(&mut rest, "a bundled payment", length)?;
        RequestRecord::parse_body(body, Signature::default(), None)
    };
    let payments = (0..payment_count).map(parse_payment).collect::<Result<_, _>>()?;
    if !rest.is_empty() {
        return Err(DecodeError(format!("{} bytes follow the payments of a bundle", rest.len())));
    }
    Ok((seed, root, payments))
}

impl Request {
    /// Creates and signs the bundle of `payments`, whose own signatures it ignores. They have one
    /// terminal, whose key `sign_digest` uses, and each [can be bundled](Operation::can_be_bundled).
    pub fn create_bundle<E: From<DecodeError>>(
        code: ShardCode,
        seed: BundleSeed,
        payments: &[Self],
        sign_digest: impl FnOnce(&Digest) -> Result<Signature, E>,
    ) -> Result<Self, E> {
        let mut record = BundleRecord::from_payments(code, seed, payments)?;
        let tree = record.create_payment_tree();
        let root = record.encode_remittances(code, &tree).get_root();
        record.content = BundleContent::Whole(root);
        record.signature = sign_digest(&tree.compute_digest(root))?;
        Ok(record.create_request(&tree, root, record.encode_request(root)))
    }

    /// Requires that `bytes` start with [`BUNDLE_VERSION`].
    pub(crate) fn decode_bundle(bytes: Bytes) -> Result<Self, DecodeError> {
        check_size(bytes.len())?;
        let (body, &signature) = (bytes[1..].split_last_chunk())
            .ok_or_else(|| DecodeError("a bundle is shorter than its signature".into()))?;
        let (seed, root, payments) = parse_bundle_body(body)?;
        let (digests, content) = (compute_digests(&payments)?, BundleContent::Whole(root));
        let record =
            BundleRecord { seed, content, signature: Signature(signature), payments, digests };
        record.check_payments()?;
        Ok(record.create_request(&record.create_payment_tree(), root, bytes.clone()))
    }

    /// Returns whether this request has [payments](Self::list_payments) other than itself.
    pub fn is_bundle(&self) -> bool {
        matches!(self.kind, RequestKind::Bundle(_))
    }

    /// Returns the payments of a bundle, or else this request. Each of a bundle's is *extracted*:
    /// it proves its terminal's signature, and shows nothing of the others. No lane can order it.
    pub fn list_payments(&self) -> &[Self] {
        match &self.kind {
            RequestKind::Bundle(bundle) => &bundle.payments,
            _ => std::slice::from_ref(self),
        }
    }

    /// Returns what this single request adds to the length of a bundle.
    pub fn get_bundled_length(&self) -> usize {
        size_of::<u32>() + self.get_body().len()
    }
}

impl RequestRecord<'_> {
    /// Returns the extracted payment of a whole record. `prefix` has its version and its path.
    pub(crate) fn create_extracted_request(
        &self,
        digest: Digest,
        prefix: &[u8],
    ) -> Result<Request, DecodeError> {
        let (EXTRACTED_VERSION, path) = crate::decode::<(u8, PaymentPath)>(prefix)? else {
            return Err(DecodeError(format!("a path lacks the version {EXTRACTED_VERSION}")));
        };
        check_size(prefix.len() + self.get_request_length())?;
        let bundle_digest = path.compute_bundle_digest(&digest)?.into();
        Ok(self.add_path(digest, prefix, bundle_digest, self.signature))
    }

    fn add_path(
        &self,
        digest: Digest,
        prefix: &[u8],
        bundle_digest: Arc<Digest>,
        signature: Signature,
    ) -> Request {
        let mut bytes = Vec::with_capacity(prefix.len() + self.get_request_length());
        bytes.extend_from_slice(prefix);
        self.append_body(&mut bytes);
        bytes.extend_from_slice(&signature.0);
        let kind = RequestKind::Extracted { bundle_digest, body_offset: prefix.len() as u32 };
        Request::from_parts(self.create_compact_request(digest), bytes.into(), kind)
    }
}

impl BundleRecord<'_> {
    fn encode_request(&self, root: ShardRoot) -> Bytes {
        let mut bytes = Vec::with_capacity(self.get_request_length());
        encode_into(&mut bytes, &(BUNDLE_VERSION, self.seed, root, self.payments.len() as u32));
        for payment in &self.payments {
            encode_into(&mut bytes, &((payment.get_request_length() - SIGNATURE_BYTES) as u32));
            payment.append_body(&mut bytes);
        }
        bytes.extend_from_slice(&self.signature.0);
        bytes.into()
    }

    /// Requires whole payments.
    fn create_request(&self, tree: &PaymentTree, root: ShardRoot, bytes: Bytes) -> Request {
        let payments = self.extract_payments(tree, root, |_| true);
        let first = crate::CompactRequest::clone(&payments[0]);
        let bundle = Bundle { seed: self.seed, root, digest: tree.compute_digest(root), payments };
        Request::from_parts(first, bytes, RequestKind::Bundle(Arc::new(bundle)))
    }

    /// Returns the bundle as its terminal sent it, if this record is whole.
    pub(crate) fn restore_request(&self) -> Option<Request> {
        let BundleContent::Whole(root) = self.content else { return None };
        Some(self.create_request(&self.create_payment_tree(), root, self.encode_request(root)))
    }

    /// Returns the whole payments whose indexes satisfy `is_selected`.
    pub(crate) fn extract_payments(
        &self,
        tree: &PaymentTree,
        root: ShardRoot,
        mut is_selected: impl FnMut(usize) -> bool,
    ) -> Vec<Request> {
        let bundle_digest = Arc::new(tree.compute_digest(root));
        let mut prefix = Vec::new();
        let extract_payment = |(index, payment): (usize, &RequestRecord)| {
            prefix.clear();
            encode_into(&mut prefix, &(EXTRACTED_VERSION, tree.create_path(index, root)));
            payment.add_path(self.digests[index], &prefix, bundle_digest.clone(), self.signature)
        };
        (self.payments.iter().enumerate())
            .filter(|&(index, payment)| payment.is_whole() && is_selected(index))
            .map(extract_payment)
            .collect()
    }
}
