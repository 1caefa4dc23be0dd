//! The faults of a Byzantine replica towards terminals.

use wulan_replica::{Action, Event, Executor, ExecutorCore};
use wulan_types::Micros;

use super::attacker::Attacker;
use super::{SharedFaults, filter_actions, forgery};
use crate::scenario::FaultKind;

pub(super) struct ByzantineExecutor {
    pub executor: Executor,
    pub shared_faults: SharedFaults,
    pub attacker: Attacker,
}

impl ExecutorCore for ByzantineExecutor {
    fn set_clock_offset(&mut self, offset_us: i64) {
        self.executor.set_clock_offset(offset_us);
    }

    fn handle_event(&mut self, now: Micros, event: Event) {
        if let Event::Request { request, .. } = &event {
            if self.attacker.has_fault(FaultKind::Censor) {
                return;
            }
            if self.attacker.has_fault(FaultKind::SkipAdmission) {
                self.executor.submit_unchecked_request(request.clone());
            }
        }
        self.executor.handle_event(now, event);
    }

    fn poll(&mut self, now: Micros) -> Vec<Action> {
        let attacker = &mut self.attacker;
        attacker.faults = self.shared_faults.load_faults();
        let mut actions = self.executor.poll(now);
        if attacker.has_fault(FaultKind::WrongReplies) {
            filter_actions(&mut actions, |action, output| {
                forgery::forge_action(attacker, action, output)
            });
        }
        actions
    }

    fn execute_block(&mut self, now: Micros) -> Vec<Action> {
        self.executor.execute_block(now)
    }

    fn get_deadline(&self) -> Micros {
        self.executor.get_deadline()
    }

    fn get_executed_request_count(&self) -> u64 {
        self.executor.get_executed_request_count()
    }
}
