//! Bounds the memory of messages in transit, so that slow callers cannot keep it from the others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use wulan_replica::Reader;

/// A message that has been in transit for this long yields its memory to any other of its holder.
const MAX_PROTECTED_TRANSIT: Duration = Duration::from_secs(2);

/// `None` stands for all callers whose bank is unknown.
type Holder = Option<Reader>;

struct Charge {
    byte_count: usize,
    holder: Holder,
    /// `None` while the call waits for the replica instead of its caller.
    transit_started_at: Option<Instant>,
    closure: CancellationToken,
}

#[derive(Default)]
struct ChargeTable {
    free_bytes: isize,
    uncharged_bytes: usize,
    next_id: u64,
    charges: HashMap<u64, Charge>,
}

impl ChargeTable {
    fn remove_charge(&mut self, id: u64) -> Option<Charge> {
        self.charges.remove(&id).inspect(|charge| self.free_bytes += charge.byte_count as isize)
    }

    /// Closes the slowest connection, but `own_id`, of the holder that has the most memory after
    /// the `growth`. If that is the own holder, it must have been slow for `min_transit`.
    fn evict_slowest_call(
        &mut self,
        own_id: u64,
        growth: usize,
        min_transit: Duration,
    ) -> Option<()> {
        let own_holder = self.charges.get(&own_id)?.holder;
        let mut totals = HashMap::from([(own_holder, growth)]);
        for charge in self.charges.values() {
            *totals.entry(charge.holder).or_default() += charge.byte_count;
        }
        let (holder, _) = totals.into_iter().max_by_key(|&(_, byte_count)| byte_count)?;
        let (started_at, id) = (self.charges.iter())
            .filter(|&(&id, charge)| {
                id != own_id && charge.byte_count > 0 && charge.holder == holder
            })
            .filter_map(|(&id, charge)| Some((charge.transit_started_at?, id)))
            .min()?;
        let id = (holder != own_holder || started_at.elapsed() >= min_transit).then_some(id)?;
        self.remove_charge(id).map(|charge| charge.closure.cancel())
    }

    /// Returns whether evictions have made room for `byte_count` in the charge `id`.
    fn free_memory(&mut self, id: u64, byte_count: usize, min_transit: Duration) -> bool {
        let Some(charge) = self.charges.get(&id) else { return false };
        let growth = byte_count.saturating_sub(self.uncharged_bytes + charge.byte_count);
        while growth as isize > self.free_bytes.max(0) {
            if self.evict_slowest_call(id, growth, min_transit).is_none() {
                return false;
            }
        }
        true
    }

    fn set_size(&mut self, id: u64, byte_count: usize) {
        if let Some(charge) = self.charges.get_mut(&id) {
            let charged_bytes = byte_count.saturating_sub(self.uncharged_bytes);
            self.free_bytes += charge.byte_count as isize - charged_bytes as isize;
            charge.byte_count = charged_bytes;
        }
    }
}

#[derive(Clone)]
pub(crate) struct MemoryBudget(Arc<Mutex<ChargeTable>>);

impl MemoryBudget {
    /// Every reservation may use `uncharged_bytes` more. The limit on connections bounds their sum.
    pub fn new(byte_count: usize, uncharged_bytes: usize) -> Self {
        let free_bytes = byte_count as isize;
        Self(Arc::new(ChargeTable { free_bytes, uncharged_bytes, ..Default::default() }.into()))
    }

    /// Returns an empty reservation whose message is in transit. An eviction cancels `closure`.
    pub fn create_reservation(&self, holder: Holder, closure: CancellationToken) -> Reservation {
        let table = &mut *self.0.lock();
        table.next_id += 1;
        let transit_started_at = Some(Instant::now());
        table
            .charges
            .insert(table.next_id, Charge { byte_count: 0, holder, transit_started_at, closure });
        Reservation { budget: self.clone(), id: table.next_id }
    }
}

/// The memory of one call or connection, until it is dropped.
pub(crate) struct Reservation {
    budget: MemoryBudget,
    id: u64,
}

impl Reservation {
    /// Sets the size, unless the budget cannot provide it even by evictions.
    pub fn try_resize(&self, byte_count: usize) -> bool {
        let table = &mut *self.budget.0.lock();
        let has_memory = table.free_memory(self.id, byte_count, MAX_PROTECTED_TRANSIT);
        if has_memory {
            table.set_size(self.id, byte_count);
        }
        has_memory
    }

    /// Sets the size of what cannot be refused. It evicts even calls that are not slow yet.
    pub fn resize_with_evictions(&self, byte_count: usize) {
        let table = &mut *self.budget.0.lock();
        table.free_memory(self.id, byte_count, Duration::ZERO);
        table.set_size(self.id, byte_count);
    }

    /// Sets the size even beyond the budget, for a response that must be sent.
    pub fn force_resize(&self, byte_count: usize) {
        self.budget.0.lock().set_size(self.id, byte_count);
    }

    pub fn set_holder(&self, holder: Holder) {
        if let Some(charge) = self.budget.0.lock().charges.get_mut(&self.id) {
            charge.holder = holder;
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

    const UNCHARGED_BYTES: usize = 1_000;
    const CALL_BYTES: usize = UNCHARGED_BYTES + 100;

    #[tokio::test(start_paused = true)]
    async fn only_the_slowest_caller_yields_its_memory() {
        let budget = MemoryBudget::new(300, UNCHARGED_BYTES);
        let closures: [CancellationToken; 4] = Default::default();
        let mut reservations = Vec::new();
        for (index, closure) in closures.iter().enumerate() {
            reservations.push(budget.create_reservation(None, closure.clone()));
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

    #[tokio::test(start_paused = true)]
    async fn bank_that_holds_the_most_yields_at_once_to_another() {
        let budget = MemoryBudget::new(300, UNCHARGED_BYTES);
        let calls = [3, 3, 3, 3, 1].map(|bank| {
            let closure = CancellationToken::new();
            let reservation = budget.create_reservation(None, closure.clone());
            reservation
                .set_holder(Some(Reader { bank: wulan_types::BankId(bank), is_repeat: false }));
            (reservation.try_resize(CALL_BYTES), closure, reservation)
        });
        let results =
            calls.each_ref().map(|(has_memory, closure, _)| (*has_memory, closure.is_cancelled()));
        assert_eq!(
            results,
            [(true, true), (true, false), (true, false), (false, false), (true, false)]
        );
    }
}
