//! A replica that may lack certified blocks does not claim to be current.

use std::collections::BTreeSet;

use wulan_lab::scenario::Rate;
use wulan_lab::simulation::Traffic;
use wulan_types::{Policy, ProtocolKind, SECOND};

use crate::support::{add_disruption, create_partition, create_plan, run_scripted};

#[test]
fn isolated_replica_is_stale_at_every_idle_timeout() {
    let results = [0, SECOND / 5, 2 * SECOND].map(|idle_timeout_us| {
        let mut plan = create_plan(4, Policy::Fixed(ProtocolKind::Pbft), SECOND);
        plan.config.idle_timeout_us = idle_timeout_us;
        let mut pause = plan.scenario.phases[0].clone();
        (pause.name, pause.duration_s, pause.rate) = ("pause".into(), 19.0, Rate::Constant(0.0));
        plan.scenario.phases.push(pause);
        let partition = create_partition(&[0, 1, 2], &[3], Traffic::All);
        add_disruption(&mut plan, 6 * SECOND..19 * SECOND, partition);
        let (mut states_before, mut states_after) = (BTreeSet::new(), BTreeSet::new());
        run_scripted(&plan, |transit| {
            let is_current = (transit.get_status)(3).map(|status| status.is_current);
            if (2 * SECOND..6 * SECOND).contains(&transit.time) {
                states_before.extend(is_current);
            } else if (11 * SECOND..19 * SECOND).contains(&transit.time) {
                states_after.extend(is_current);
            }
        });
        (Vec::from_iter(states_before), Vec::from_iter(states_after))
    });
    assert_eq!(results.to_vec(), vec![(vec![true], vec![false]); 3]);
}
