//! Checks that each model's properties hold, and that the search finds each defect.
//!
//! The ignored tests have larger bounds. `--nocapture` shows state counts and counterexamples.

mod lane;
mod slot;

use std::fmt::Debug;
use std::hash::Hash;
use std::time::Instant;

use stateright::{Checker, HasDiscoveries, Model};

const LARGE_THREAD_COUNT: usize = 6;

trait CheckedModel:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Copy
    + Debug
    + Send
    + Sync
    + 'static
{
    /// Visits every state. No invariant may fail, and every `sometimes` property must be reached.
    fn assert_properties(self, thread_count: usize) {
        let started_at = Instant::now();
        let builder = self.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
        let checker = builder.spawn_bfs().join();
        let state_count = checker.unique_state_count();
        println!("{self:?}: {state_count} states in {:.1?}", started_at.elapsed());
        checker.assert_properties();
    }

    /// Searches on one thread, so that the counterexample of `invariant` is reproducible.
    fn assert_violation(self, invariant: &'static str) {
        let builder = self.checker().finish_when(HasDiscoveries::AnyOf([invariant].into()));
        let checker = builder.spawn_bfs().join();
        let actions = checker.assert_any_discovery(invariant).into_actions();
        let (step_count, state_count) = (actions.len(), checker.unique_state_count());
        println!("{self:?} violates \"{invariant}\": {step_count} steps, {state_count} states");
        actions.iter().for_each(|action| println!("    {action:?}"));
    }
}
