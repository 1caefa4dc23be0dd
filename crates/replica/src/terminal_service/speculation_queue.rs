//! Holds the plans that were made from speculative blocks, until those are committed.

use std::collections::VecDeque;

use wulan_types::{Height, Micros, Refusal, SECOND};

use super::query_queue::AdmittedQuery;
use super::{ServiceInputs, TerminalService};
use crate::executor::Context;
use crate::queries::Plan;

/// With the rate of queries, it bounds the queue.
const MAX_WAIT: Micros = 2 * SECOND;

/// Identifies the blocks that the ledger has executed. Any but the committed ones may be undone.
#[derive(Clone, Copy)]
pub(crate) struct Speculation {
    pub latest_height: Height,
    pub rollback_count: u64,
}

/// With the deadlines, oldest first.
#[derive(Default)]
pub(super) struct SpeculationQueue(VecDeque<(Micros, Speculation, AdmittedQuery, Plan)>);

impl SpeculationQueue {
    pub fn push_plan(
        &mut self,
        now: Micros,
        speculation: Speculation,
        query: AdmittedQuery,
        plan: Plan,
    ) {
        self.0.push_back((now + MAX_WAIT, speculation, query, plan));
    }

    /// Refuses all queries, since a snapshot replaces the blocks of their plans.
    pub fn refuse_queries(&mut self, context: &mut Context) {
        for (.., query, _) in self.0.drain(..) {
            context.send_refusal(query.connection, query.digest, Refusal::NotReady);
        }
    }
}

impl TerminalService {
    /// Runs the plans whose blocks are committed, and refuses those whose blocks are undone or late.
    pub fn serve_speculative_plans(&mut self, context: &mut Context, inputs: &ServiceInputs) {
        let is_undone = |own: &Speculation| own.rollback_count != inputs.speculation.rollback_count;
        let is_committed =
            |own: &Speculation| !is_undone(own) && own.latest_height <= inputs.committed_height;
        while let Some((_, speculation, query, plan)) =
            (self.speculative_plans.0).pop_front_if(|(deadline, own, ..)| {
                is_undone(own) || is_committed(own) || context.now >= *deadline
            })
        {
            let plan = is_committed(&speculation).then_some(plan).ok_or(Refusal::Undecided);
            self.serve_plan(context, inputs, &query, plan);
        }
    }
}
