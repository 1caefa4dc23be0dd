//! Finds an execution in a recent block without a scan, which any number of replays could repeat.

use std::cell::RefCell;
use std::collections::BTreeMap;

use wulan_types::{Block, Height, RequestId};

/// The indexes of each searched block's executions, in the order of their ids.
#[derive(Default)]
pub(super) struct ExecutionIndex(RefCell<BTreeMap<Height, Vec<u32>>>);

impl ExecutionIndex {
    pub fn find_index(&self, block: &Block, id: &RequestId) -> Option<u32> {
        let get_id = |&index: &u32| &block.entries[index as usize].id;
        let mut blocks = self.0.borrow_mut();
        let indexes = blocks.entry(block.header.height).or_insert_with(|| {
            let executions = (0..).zip(&block.entries).filter(|(_, entry)| entry.is_execution());
            let mut indexes = Vec::from_iter(executions.map(|(index, _)| index));
            indexes.sort_by_key(get_id);
            indexes
        });
        let first = indexes.partition_point(|index| get_id(index) < id);
        indexes.get(first).copied().filter(|index| get_id(index) == id)
    }

    pub fn remove_block(&mut self, height: Height) {
        self.0.get_mut().remove(&height);
    }
}
