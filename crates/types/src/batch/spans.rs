//! Which of a batch's requests are the payments of bundles.
//!
//! ```text
//! spans = bundle count | for each: the single requests since the previous one, payment count, signature
//! ```
//!
//! Every form has the spans. A proof of an inconsistent bundle needs its signature, so not even a
//! thin form may lack that.

use std::ops::Range;

use borsh::BorshDeserialize;

use super::Batch;
use crate::bundle::check_payment_count;
use crate::{DecodeError, Digest, Signature, append_varint, encode_into, parse_varint};

#[derive(Clone)]
pub(super) struct BundleSpan {
    /// The indexes of its payments among the batch's requests.
    pub indexes: Range<usize>,
    /// The single requests before it.
    single_count: usize,
    pub signature: Signature,
    /// What its terminal has signed. It is zero until the batch is hashed.
    pub digest: Digest,
}

impl BundleSpan {
    /// Returns the span that starts at `start`, after all of `earlier`.
    pub fn new(earlier: &[Self], start: usize, payment_count: usize, signature: Signature) -> Self {
        let single_count = count_single_requests(earlier, start);
        let indexes = start..start + payment_count;
        Self { indexes, single_count, signature, digest: Digest::default() }
    }
}

/// Counts the single requests below the index `end`, which is not below the end of `spans`.
pub(super) fn count_single_requests(spans: &[BundleSpan], end: usize) -> usize {
    spans.last().map_or(end, |last| last.single_count + end.saturating_sub(last.indexes.end))
}

pub(super) fn append_spans(bytes: &mut Vec<u8>, spans: &[BundleSpan]) {
    append_varint(bytes, spans.len());
    let mut end = 0;
    for span in spans {
        append_varint(bytes, span.indexes.start - std::mem::replace(&mut end, span.indexes.end));
        append_varint(bytes, span.indexes.len());
        encode_into(bytes, &span.signature);
    }
}

/// Appends what a batch's header commits to.
pub(super) fn append_hashed_spans(bytes: &mut Vec<u8>, spans: &[BundleSpan]) {
    append_spans(bytes, spans);
    spans.iter().for_each(|span| encode_into(bytes, &span.digest));
}

pub(super) fn parse_spans(
    rest: &mut &[u8],
    request_count: usize,
) -> Result<Vec<BundleSpan>, DecodeError> {
    let (mut spans, mut end) = (Vec::new(), 0);
    for _ in 0..parse_varint::<u32>(rest)? {
        let (gap, payment_count): (u32, u32) = (parse_varint(rest)?, parse_varint(rest)?);
        check_payment_count(payment_count as usize)?;
        let (start, signature) = (end + gap as usize, Signature::deserialize(rest)?);
        spans.push(BundleSpan::new(&spans, start, payment_count as usize, signature));
        end = start + payment_count as usize;
    }
    if !(1..=request_count).contains(&end) {
        return Err(DecodeError(format!(
            "the bundles of a batch end at request {end}, expected 1 to {request_count}"
        )));
    }
    Ok(spans)
}

/// What one signature of a terminal covers.
#[derive(Clone, Copy)]
pub(super) enum SignedItem<'a> {
    /// The index of the request, and that of its signature among the single requests'.
    Single(usize, usize),
    Bundle(&'a BundleSpan),
}

impl SignedItem<'_> {
    pub fn get_indexes(self) -> Range<usize> {
        match self {
            Self::Single(index, _) => index..index + 1,
            Self::Bundle(span) => span.indexes.clone(),
        }
    }
}

impl Batch {
    /// Returns whether some requests are payments of bundles. Every form tells, and the id commits
    /// to it. No replica may store or ack such a batch before rules version 7 is active.
    pub fn has_bundles(&self) -> bool {
        !self.bundles.is_empty()
    }

    pub(super) fn count_single_requests(&self) -> usize {
        count_single_requests(&self.bundles, self.requests.len())
    }

    /// Returns the item that has the request at `index`.
    pub(super) fn find_item(&self, index: usize) -> Option<SignedItem<'_>> {
        let earlier_count = self.bundles.partition_point(|span| span.indexes.end <= index);
        let (earlier, later) = self.bundles.split_at(earlier_count);
        (index < self.requests.len()).then(|| match later.first() {
            Some(span) if span.indexes.start <= index => SignedItem::Bundle(span),
            _ => SignedItem::Single(index, count_single_requests(earlier, index)),
        })
    }

    pub(super) fn list_items(&self) -> impl Iterator<Item = SignedItem<'_>> {
        std::iter::successors(self.find_item(0), |item| self.find_item(item.get_indexes().end))
    }
}
