//! Divides one resource among the banks by the time that their work takes.

use std::collections::{BTreeMap, VecDeque};

use wulan_types::Micros;

use crate::queries::has_query_share;

struct Flow<T> {
    /// With their sizes.
    items: VecDeque<(usize, T)>,
    total_size: usize,
    /// The virtual time at which the charges so far end.
    charged_until: Micros,
}

impl<T> Default for Flow<T> {
    fn default() -> Self {
        Self { items: VecDeque::new(), total_size: 0, charged_until: 0 }
    }
}

/// Start-time fair queueing: the next item is that of the key with the least charges. An idle key
/// saves no credit, and its first item precedes the backlog of every key that has been charged.
pub struct FairQueue<K, T> {
    flows: BTreeMap<K, Flow<T>>,
    total_size: usize,
    virtual_time: Micros,
}

impl<K, T> Default for FairQueue<K, T> {
    fn default() -> Self {
        Self { flows: BTreeMap::new(), total_size: 0, virtual_time: 0 }
    }
}

impl<K: Copy + Ord, T> FairQueue<K, T> {
    pub fn is_empty(&self) -> bool {
        self.total_size == 0
    }

    /// Returns whether `key` has less than its share of `capacity`, which is in the unit of the sizes.
    pub fn has_space(&self, key: K, capacity: usize) -> bool {
        let own_size = self.flows.get(&key).map_or(0, |flow| flow.total_size);
        has_query_share(own_size, self.total_size, capacity)
    }

    fn reserve_size(&mut self, key: K, size: usize) -> &mut VecDeque<(usize, T)> {
        let flow = self.flows.entry(key).or_default();
        flow.charged_until = flow.charged_until.max(self.virtual_time);
        flow.total_size += size;
        self.total_size += size;
        &mut flow.items
    }

    /// `size` is positive.
    pub fn push_back(&mut self, key: K, size: usize, item: T) {
        self.reserve_size(key, size).push_back((size, item));
    }

    pub fn push_front(&mut self, key: K, size: usize, item: T) {
        self.reserve_size(key, size).push_front((size, item));
    }

    pub fn find_next_key(&self) -> Option<K> {
        let waiting = self.flows.iter().filter(|(_, flow)| !flow.items.is_empty());
        waiting.min_by_key(|(_, flow)| flow.charged_until).map(|(&key, _)| key)
    }

    pub fn pop_front(&mut self, key: K) -> Option<T> {
        let flow = self.flows.get_mut(&key)?;
        let (size, item) = flow.items.pop_front()?;
        flow.total_size -= size;
        self.total_size -= size;
        self.virtual_time = self.virtual_time.max(flow.charged_until);
        Some(item)
    }

    pub fn charge_time(&mut self, key: K, duration: Micros) {
        self.flows.entry(key).or_default().charged_until += duration;
    }
}
