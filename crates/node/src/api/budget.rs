//! Bounds the memory of calls, so that slow callers cannot keep it from the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// Every call may use this much, which covers a single transfer or receipt. The limit on
/// connections bounds the sum.
const UNCHARGED_BYTES: usize = 32 * 1024;
/// A body or response that has been in transit for this long yields its memory to another call.
const MAX_PROTECTED_TRANSIT: Duration = Duration::from_secs(2);

struct Charge {
    byte_count: usize,
    /// `None` while the call waits for the replica instead of its caller.
    transit_started_at: Option<Instant>,
    closure: CancellationToken,
}

#[derive(Default)]
struct ChargeTable {
    free_bytes: isize,
    next_id: u64,
    charges: HashMap<u64, Charge>,
}

impl ChargeTable {
    fn remove_charge(&mut self, id: u64) -> Option<Charge> {
        self.charges.remove(&id).inspect(|charge| self.free_bytes += charge.byte_count as isize)
    }

    /// Closes the connection of the slowest call but `own_id`. Returns `None` if no call is slow.
    fn evict_slowest_call(&mut self, own_id: u64) -> Option<()> {
        let (started_at, id) = (self.charges.iter())
            .filter(|&(&id, charge)| id != own_id && charge.byte_count > 0)
            .filter_map(|(&id, charge)| Some((charge.transit_started_at?, id)))
            .min()?;
        let id = (started_at.elapsed() >= MAX_PROTECTED_TRANSIT).then_some(id)?;
        self.remove_charge(id).map(|charge| charge.closure.cancel())
    }
}

#[derive(Clone)]
pub(super) struct MemoryBudget(Arc<Mutex<ChargeTable>>);

impl MemoryBudget {
    pub fn new(byte_count: usize) -> Self {
        Self(Arc::new(ChargeTable { free_bytes: byte_count as isize, ..Default::default() }.into()))
    }

    /// Returns an empty reservation whose body is in transit. An eviction cancels `closure`.
    pub fn create_reservation(&self, closure: CancellationToken) -> Reservation {
        let table = &mut *self.0.lock();
        table.next_id += 1;
        let charge = Charge { byte_count: 0, transit_started_at: Some(Instant::now()), closure };
        table.charges.insert(table.next_id, charge);
        Reservation { budget: self.clone(), id: table.next_id }
    }
}

/// The memory of one call, until it is dropped.
pub(super) struct Reservation {
    budget: MemoryBudget,
    id: u64,
}

impl Reservation {
    /// Sets the size, unless the budget cannot provide it even by evictions.
    pub fn try_resize(&self, byte_count: usize) -> bool {
        let table = &mut *self.budget.0.lock();
        let Some(charge) = table.charges.get(&self.id) else { return false };
        let growth = byte_count.saturating_sub(UNCHARGED_BYTES + charge.byte_count) as isize;
        while growth > table.free_bytes.max(0) {
            if table.evict_slowest_call(self.id).is_none() {
                return false;
            }
        }
        self.set_size(table, byte_count);
        true
    }

    /// Sets the size even beyond the budget, for a response that must be sent.
    pub fn force_resize(&self, byte_count: usize) {
        self.set_size(&mut self.budget.0.lock(), byte_count);
    }

    fn set_size(&self, table: &mut ChargeTable, byte_count: usize) {
        if let Some(charge) = table.charges.get_mut(&self.id) {
            let charged_bytes = byte_count.saturating_sub(UNCHARGED_BYTES);
            table.free_bytes += charge.byte_count as isize - charged_bytes as isize;
            charge.byte_count = charged_bytes;
        }
    }

    pub fn set_in_transit(&self, is_in_transit: bool) {
        if let Some(charge) = self.budget.0.lock().charges.get_mut(&self.id) {
            charge.transit_started_at = is_in_transit.then(Instant::now);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.budget.0.lock().remove_charge(self.id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL_BYTES: usize = UNCHARGED_BYTES + 100;

    #[tokio::test(start_paused = true)]
    async fn only_the_slowest_caller_yields_its_memory() {
        let budget = MemoryBudget::new(300);
        let closures: [CancellationToken; 4] = Default::default();
        let mut reservations = Vec::new();
        for (index, closure) in closures.iter().enumerate() {
            reservations.push(budget.create_reservation(closure.clone()));
            assert_eq!(reservations[index].try_resize(CALL_BYTES), index < 3);
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert!(reservations[3].try_resize(UNCHARGED_BYTES));
        reservations[0].set_in_transit(false);
        tokio::time::advance(MAX_PROTECTED_TRANSIT).await;
        assert!(reservations[3].try_resize(CALL_BYTES));
        assert_eq!(closures.map(|closure| closure.is_cancelled()), [false, true, false, false]);
        assert!(!reservations[1].try_resize(0));
        reservations[0].force_resize(2 * CALL_BYTES);
        drop(reservations);
        assert_eq!(budget.0.lock().free_bytes, 300);
    }
}
