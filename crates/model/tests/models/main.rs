//! Checks that each model's properties hold, and that the search finds each defect.
//!
//! The ignored tests have larger bounds. `--nocapture` shows state counts and counterexamples.

mod announcements;
mod coded;
mod early_receipts;
mod lane;
mod references;
mod slot;

use std::fmt::Debug;
use std::hash::Hash;
use std::time::Instant;

use stateright::{Checker, HasDiscoveries, Model, Property};

const LARGE_THREAD_COUNT: usize = 6;

/// A model with only the named property, so that the search ends at its first counterexample.
struct SingleProperty<M>(M, &'static str);

impl<M: Model> Model for SingleProperty<M> {
    type State = M::State;
    type Action = M::Action;

    fn init_states(&self) -> Vec<M::State> {
        self.0.init_states()
    }

    fn actions(&self, state: &M::State, actions: &mut Vec<M::Action>) {
        self.0.actions(state, actions);
    }

    fn next_state(&self, state: &M::State, action: M::Action) -> Option<M::State> {
        self.0.next_state(state, action)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always(self.1, |Self(model, name), state| {
            (model.property(name).condition)(model, state)
        })]
    }
}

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

    /// Searches on one thread, so that it finds a shortest counterexample of `invariant`.
    fn assert_violation(self, invariant: &'static str) {
        let checker = SingleProperty(self, invariant).checker().spawn_bfs().join();
        let actions = checker.assert_any_discovery(invariant).into_actions();
        let (step_count, state_count) = (actions.len(), checker.unique_state_count());
        println!("{self:?} violates \"{invariant}\": {step_count} steps, {state_count} states");
        actions.iter().for_each(|action| println!("    {action:?}"));
    }
}
