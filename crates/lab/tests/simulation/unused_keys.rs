//! A rotation while f other members never start with their new keys.

use wulan_lab::scenario::FaultKind;
use wulan_lab::simulation::{ChangeKind, NEVER, PlannedChange, run_plan};
use wulan_types::*;

use crate::support::*;

#[test]
fn rotation_completes_after_the_member_with_unused_keys_is_suspended() {
    let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), 2 * SECOND);
    plan.parameters.rules_version = Some(4);
    add_disruption(&mut plan, 1..NEVER, create_fault(FaultKind::Crash, &[3]));
    let create_change = |(start, bank)| PlannedChange { start, bank, kind: ChangeKind::Rotation };
    plan.changes = [(SECOND / 5, 3), (SECOND, 1)].map(create_change).into();
    let outcome = run_plan(&plan, false);
    assert_no_violation(&outcome);
    let mut entries = outcome.chain.iter().flat_map(|block| &block.entries);
    assert!(entries.any(|entry| entry.outcome == Outcome::Rejected(Rejection::TooManyKeyChanges)));
    assert_eq!(outcome.chain.iter().filter_map(|block| block.decision.get_key_change()).count(), 2);
}
