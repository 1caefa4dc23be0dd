//! The two state machines of a replica, together.

use wulan_types::Micros;

use crate::{Action, Core, Cores, Event, Executor, ExecutorCore, Orderer, ReplicaStatus, Tick};

/// Bounds the blocks that one poll executes, so that a backlog does not starve other events.
const MAX_EXCHANGE_COUNT: usize = 8;

/// A correct member or observer. [`crate::Recovery`] creates it.
///
/// A driver either runs the two parts independently, or uses this as one [`Core`].
pub struct Replica {
    pub orderer: Orderer,
    pub executor: Executor,
}

impl From<Replica> for Cores {
    fn from(replica: Replica) -> Self {
        Self { orderer: Box::new(replica.orderer), executor: Box::new(replica.executor) }
    }
}

impl Replica {
    /// Passes the messages among `actions` to their receivers, and the rest to `remaining_actions`.
    /// Returns whether the orderer has got any.
    fn route_actions(
        &mut self,
        now: Micros,
        actions: Vec<Action>,
        remaining_actions: &mut Vec<Action>,
    ) -> bool {
        let mut has_output = false;
        for action in actions {
            match action {
                Action::ToExecutor(input) => self.handle_event(now, Event::FromOrderer(input)),
                Action::ToOrderer(output) => {
                    has_output = true;
                    self.handle_event(now, Event::FromExecutor(output))
                }
                action => remaining_actions.push(action),
            }
        }
        has_output
    }
}

impl Core for Replica {
    fn handle_event(&mut self, now: Micros, event: Event) {
        if let Event::Environment(environment) = &event {
            self.executor.set_clock_offset(environment.clock_offset_us);
        }
        match event.is_for_executor() {
            true => self.executor.handle_event(now, event),
            false => self.orderer.handle_event(now, event),
        }
    }

    fn poll(&mut self, now: Micros) -> Vec<Action> {
        let mut remaining_actions = Vec::new();
        let actions = self.executor.poll(now);
        self.route_actions(now, actions, &mut remaining_actions);
        for exchange_count in 0..=MAX_EXCHANGE_COUNT {
            let actions = self.orderer.poll(now);
            self.route_actions(now, actions, &mut remaining_actions);
            if exchange_count == MAX_EXCHANGE_COUNT {
                break;
            }
            let mut actions = self.executor.poll(now);
            actions.extend(self.executor.execute_block(now));
            if !self.route_actions(now, actions, &mut remaining_actions) {
                break;
            }
        }
        remaining_actions
    }

    fn get_deadline(&self) -> Micros {
        self.orderer.get_deadline().min(self.executor.get_deadline())
    }

    fn get_tick(&self) -> Tick {
        self.orderer.get_tick()
    }

    fn get_status(&self, now: Micros) -> ReplicaStatus {
        self.orderer.get_status(now)
    }
}
