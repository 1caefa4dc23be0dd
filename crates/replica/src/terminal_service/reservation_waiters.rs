//! Sends the receipt of a resolution to the connections that got the receipt of its reservation.

use std::collections::BTreeSet;
use std::sync::Arc;

use wulan_types::{CertifiedBlock, EntryPosition, Outcome};

use super::TerminalService;
use crate::executor::Context;
use crate::{Action, ConnectionId};

/// A terminal that gets no receipt asks for it, so a waiter may be dropped.
#[derive(Default)]
pub(super) struct ReservationWaiters(BTreeSet<(EntryPosition, ConnectionId)>);

impl ReservationWaiters {
    /// Adds `connection` if the entry `index` of `block` is a reservation, and returns its position.
    pub fn add_waiter(
        &mut self,
        context: &Context,
        block: &CertifiedBlock,
        (connection, index): (ConnectionId, u32),
    ) -> Option<EntryPosition> {
        let Outcome::Reserved { .. } = block.block.entries[index as usize].outcome else {
            return None;
        };
        let position = EntryPosition { height: block.block.header.height, index };
        self.0.insert((position, connection));
        if self.0.len() > context.config.max_pending_requests {
            self.0.pop_first();
        }
        Some(position)
    }

    fn take_waiters(&mut self, reservation: EntryPosition) -> impl Iterator<Item = ConnectionId> {
        let range = (reservation, ConnectionId::MIN)..=(reservation, ConnectionId::MAX);
        self.0.extract_if(range, |_| true).map(|(_, connection)| connection)
    }

    /// Serves the waiters of the reservations that `block` ends.
    pub fn send_resolutions(&mut self, context: &mut Context, block: &Arc<CertifiedBlock>) {
        if self.0.is_empty() {
            return;
        }
        let mut recipients = Vec::new();
        for (index, entry) in (0..).zip(&block.block.entries) {
            if let Some(resolution) = entry.operation.get_resolution() {
                let waiters = self.take_waiters(resolution.reservation);
                recipients.extend(waiters.map(|connection| (connection, index)));
            }
        }
        if !recipients.is_empty() {
            context.actions.push(Action::Resolutions { block: block.clone(), recipients });
        }
    }
}

impl TerminalService {
    /// Follows a repeated receipt of entry `index` of `block` with that of its resolution.
    pub(super) fn follow_repeated_receipt(
        &mut self,
        context: &mut Context,
        block: &CertifiedBlock,
        (connection, index): (ConnectionId, u32),
    ) {
        if let Some(reservation) =
            self.reservation_waiters.add_waiter(context, block, (connection, index))
            && let Some(resolution) = self.find_recent_resolution(reservation)
            && let Some(block) = self.find_recent_block(resolution.height).cloned()
        {
            let waiters = self.reservation_waiters.take_waiters(reservation);
            let recipients = waiters.map(|connection| (connection, resolution.index)).collect();
            context.actions.push(Action::Resolutions { block, recipients });
        }
    }
}
