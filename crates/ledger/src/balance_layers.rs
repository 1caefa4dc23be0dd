//! The balances' chunks in a snapshot: a base, and a layer for the changes of each later snapshot.
//!
//! Changes are scattered, so they would touch every chunk of a plain array. A layer never changes,
//! so it is stored and transferred once. Where layers end is replicated state.

use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use wulan_types::{Chunk, DecodeError, append_varint, parse_varint};

use crate::accounts::Accounts;
use crate::paged_array::PagedArray;
use crate::snapshot_chunk::MAX_ENCODED_CHUNK_BYTES;

/// The first byte of a layer's chunk. No item of a snapshot starts with it.
pub(crate) const BALANCE_PAGE_TAG: u8 = u8::MAX - 2;
/// Bounds the chunks at a low load.
const MAX_LAYER_COUNT: u32 = 64;
const MAX_CHANGE_BYTES: usize = 20;

/// The first snapshot job that needs the chunks encodes them, and frees the two arrays.
type Layer = LazyLock<Vec<Chunk>, Box<dyn FnOnce() -> Vec<Chunk> + Send>>;

/// What lies above the base.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LayerCounts {
    layer_count: u32,
    /// An upper bound.
    change_count: u64,
}

#[derive(Clone, Default)]
pub(crate) struct BalanceLayers {
    layers: Vec<Arc<Layer>>,
    pub counts: LayerCounts,
    /// The result of all layers.
    pub offsets: PagedArray<u64>,
}

/// Returns the elements of `next` that differ in `previous`, an earlier clone of it.
pub(crate) fn iterate_changes<'a>(
    previous: &'a PagedArray<u64>,
    next: &'a PagedArray<u64>,
) -> impl Iterator<Item = (usize, u64)> {
    let pairs =
        previous.iterate_pages().merge_join_by(next.iterate_pages(), |old, new| old.0.cmp(&new.0));
    let pairs = pairs.filter_map(|pair| {
        let (old, new) = pair.left_and_right();
        new.filter(|new| !old.is_some_and(|old| std::ptr::eq(old.1, new.1))).map(|new| (old, new))
    });
    pairs.flat_map(|(old, (first_index, page))| {
        (page.iter().enumerate())
            .filter(move |&(index, &offset)| offset != old.map_or(0, |old| old.1[index]))
            .map(move |(index, &offset)| (first_index + index, offset))
    })
}

fn encode_layer(changes: impl Iterator<Item = (usize, u64)>) -> Vec<Chunk> {
    let (mut pages, mut previous_index) = (Vec::<Vec<u8>>::new(), 0);
    changes.for_each(|(index, offset)| {
        if pages.last().is_none_or(|page| page.len() + MAX_CHANGE_BYTES > MAX_ENCODED_CHUNK_BYTES) {
            pages.push(vec![BALANCE_PAGE_TAG]);
            previous_index = 0;
        }
        let page = pages.last_mut().expect("a page was pushed");
        append_varint(page, index - std::mem::replace(&mut previous_index, index));
        append_varint(page, offset.cast_signed());
    });
    pages.into_iter().map(|page| Chunk::new(page.into_boxed_slice())).collect()
}

/// Sets the offset of the account at `index`, which a snapshot names.
pub(crate) fn restore_offset(
    accounts: &mut Accounts,
    index: usize,
    offset: u64,
) -> Result<(), DecodeError> {
    let account_count = accounts.count_accounts();
    if index >= account_count {
        return Err(DecodeError(format!(
            "account index is {index}, expected less than {account_count}"
        )));
    }
    accounts.balance_offsets.set_element(index, offset);
    Ok(())
}

impl BalanceLayers {
    /// Adds the changes of `request_count` requests. Once the layers may be as large as a base of
    /// all accounts, a new base replaces them.
    pub fn add_layer(&mut self, accounts: &Accounts, request_count: u64) {
        let LayerCounts { layer_count, change_count } = &mut self.counts;
        *layer_count = layer_count.saturating_add(1);
        *change_count = change_count.saturating_add(2 * request_count);
        let is_base =
            *layer_count > MAX_LAYER_COUNT || *change_count >= accounts.count_accounts() as u64;
        if is_base {
            self.layers.clear();
            self.counts = LayerCounts::default();
        }
        let next = accounts.balance_offsets.clone();
        let previous = std::mem::replace(&mut self.offsets, next.clone());
        self.layers.push(Arc::new(Layer::new(Box::new(move || {
            encode_layer(iterate_changes(
                &if is_base { PagedArray::default() } else { previous },
                &next,
            ))
        }))));
    }

    pub fn encode_chunks(&self) -> impl Iterator<Item = Chunk> {
        self.layers.iter().flat_map(|layer| layer.iter().cloned())
    }

    /// Applies the `chunks` of all layers to `accounts`, which has the opened accounts but no balances.
    pub fn restore_layers(
        &mut self,
        accounts: &mut Accounts,
        chunks: Vec<Chunk>,
    ) -> Result<(), DecodeError> {
        for chunk in &chunks {
            let (rest, mut index) = (&mut &chunk.bytes[1..], 0usize);
            while !rest.is_empty() {
                index = index.saturating_add(parse_varint(rest)?);
                restore_offset(accounts, index, parse_varint::<i64>(rest)?.cast_unsigned())?;
            }
        }
        self.offsets = accounts.balance_offsets.clone();
        self.layers = vec![Arc::new(Layer::new(Box::new(|| chunks)))];
        Ok(())
    }
}
