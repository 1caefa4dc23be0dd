//! The checker passes a correct history, and names the defect of each incorrect one.

use super::*;

#[test]
fn passes_a_correct_history_with_the_same_figures_on_any_number_of_hosts() {
    let fixture = Fixture::new();
    let history = fixture.create_history();
    let summary = fixture.check_on_one_host(&history);
    assert_eq!(summary.check.violations, [""; 0]);
    assert_eq!(summary.check.requests_checked, history.requests.len() as u64);
    for precision_steps in [0, 3] {
        let merged = fixture.check_on_six_hosts(&history, precision_steps);
        assert_eq!(merged.check.violations, [""; 0]);
        assert_eq!((&merged.phases, &merged.epochs), (&summary.phases, &summary.epochs));
    }
}

#[test]
fn passes_restarts_and_snapshot_gaps() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[0].drain(5..15);
    history.replicas[1].drain(20..30);
    let repeated_blocks = history.replicas[0][8..].to_vec();
    history.replicas[0].extend(repeated_blocks);
    assert_eq!(fixture.check_on_one_host(&history).check.violations, [""; 0]);
    // No single host has every entry, so nobody can confirm the later outcomes.
    assert_violation(&fixture.check_on_six_hosts(&history, 0), "IncompleteHistory");
}

#[test]
fn reports_a_forked_replica() {
    let fixture = Fixture::new();
    let mut order = fixture.order.clone();
    order[10].swap(0, 1);
    let mut history = fixture.create_history();
    history.replicas[3] = fixture.execute_order(&order, |_, _| {}).replicas.remove(3);
    fixture.assert_violation(&history, "Fork");
}

#[test]
fn reports_a_request_ordered_before_one_that_was_already_answered() {
    let fixture = Fixture::new();
    let mut order = fixture.order.clone();
    let late_request = order[30].remove(0);
    let late_created_at = late_request.1.id.created_at;
    // The ledger executes no request over 2 s before its creation.
    order[15].push(late_request);
    let mut history = fixture.execute_order(&order, |_, _| {});
    for record in history.requests.iter_mut().filter(|record| record.created_at == late_created_at)
    {
        record.answered_at = record.sent_at + BLOCK_INTERVAL;
    }
    fixture.assert_violation(&history, "RealTimeOrder");
}

#[test]
fn tolerates_clock_skew_between_hosts_only() {
    let fixture = Fixture::new();
    for (skew_ms, passes) in [(45, true), (200, false)] {
        let mut history = fixture.create_history();
        for record in history.requests.iter_mut().filter(|record| record.terminal % 2 == 1) {
            record.sent_at += skew_ms * MILLISECOND;
            record.answered_at += skew_ms * MILLISECOND;
        }
        assert_violation(&fixture.check_on_one_host(&history), "RealTimeOrder");
        assert_eq!(fixture.check_on_six_hosts(&history, 0).check.passed, passes);
    }
}

#[test]
fn reports_a_double_execution() {
    let fixture = Fixture::new();
    let first_block = fixture.create_history().replicas[0].remove(0);
    let mut entries = first_block.entries.into_iter().flatten();
    // A rejection moves no money, so that only the duplicate can be at fault.
    let entry = entries.find(|entry| matches!(entry.outcome, Outcome::Rejected(_))).unwrap();
    let history = fixture.execute_order(&fixture.order, |height, entries| {
        entries.extend((height == 20).then(|| entry.clone()));
    });
    fixture.assert_violation(&history, "DoubleExecution");
    assert_eq!(fixture.check_on_one_host(&history).check.violations.len(), 1);
}

#[test]
fn reports_a_saved_request_that_every_replica_lost() {
    let fixture = Fixture::new();
    let mut order = fixture.order.clone();
    order[BLOCK_COUNT - 1].pop();
    let replicas = fixture.execute_order(&order, |_, _| {}).replicas;
    let mut history = History { replicas, ..fixture.create_history() };
    assert_violation(&fixture.check_on_one_host(&history), "LostRequest");
    fixture.assert_violation(&history, "Fork");
    history.replicas.iter_mut().for_each(|blocks| blocks.truncate(BLOCK_COUNT - 1));
    fixture.assert_violation(&history, "LostRequest: a receipt names height 40");
}

#[test]
fn reports_a_replica_that_lacks_saved_requests() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[2].truncate(25);
    fixture.assert_violation(&history, "LostRequest: replica 2");
}

#[test]
fn reports_outcomes_that_the_model_does_not_give() {
    let fixture = Fixture::new();
    let replacements: [fn(Outcome) -> Outcome; 3] = [
        |outcome| {
            if let Outcome::Balance(balance) = outcome {
                Outcome::Balance(balance + 1)
            } else {
                outcome
            }
        },
        |outcome| if let Outcome::Rejected(_) = outcome { Outcome::Settled } else { outcome },
        |_| Outcome::Rejected(Rejection::Expired),
    ];
    for replace_outcome in replacements {
        let history = fixture.execute_order(&fixture.order, |height, entries| {
            for entry in entries.iter_mut().filter(|_| height == BLOCK_COUNT as Height) {
                entry.outcome = replace_outcome(entry.outcome);
            }
        });
        fixture.assert_violation(&history, "WrongOutcome");
    }
}

#[test]
fn reports_a_terminal_that_saw_another_outcome_than_the_log_has() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    let Answer::Receipt { outcome, .. } = &mut history.requests[7].answer else {
        panic!("no receipt")
    };
    *outcome = Outcome::Balance(1);
    assert_violation(&fixture.check_on_one_host(&history), "WrongOutcome");
}

#[test]
fn reports_a_receipt_for_another_request() {
    let fixture = Fixture::new();
    let history = fixture.execute_order(&fixture.order, |_, entries| entries.swap(0, 1));
    fixture.assert_violation(&history, "InvalidReceipt");
}

#[test]
fn reports_a_summary_digest_that_commits_to_other_values() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[0][12].summary_inputs.as_mut().unwrap().1 += 1;
    fixture.assert_violation(&history, "InvalidBlock");
}

#[test]
fn reports_created_money() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[0][12].net_positions.as_mut().unwrap()[1] += 1;
    fixture.assert_violation(&history, "MoneyNotConserved");
}

#[test]
fn reports_blocks_that_contradict_their_header_or_epoch() {
    let fixture = Fixture::new();
    let mut history = fixture.create_history();
    history.replicas[0][3].entries.as_mut().unwrap()[0].request_digest = Digest::default();
    fixture.assert_violation(&history, "InvalidBlock");
    history.replicas[3][3].header.protocol = ProtocolKind::Sbft;
    fixture.assert_violation(&history, "WrongProtocol");
}

#[test]
fn a_wrong_outcome_of_a_reused_reference_is_reported() {
    let mut scenario = Scenario::parse_toml(SCENARIO).expect("the scenario is valid");
    (scenario.workload.reference_fraction, scenario.workload.reference_reuse_fraction) = (0.5, 0.5);
    let fixture = Fixture::from_scenario(scenario);
    assert!(fixture.check_on_one_host(&fixture.create_history()).check.passed);
    let alterations: [fn(Outcome) -> Option<Outcome>; 3] = [
        |outcome| matches!(outcome, Outcome::AlreadySettled { .. }).then_some(Outcome::Settled),
        |outcome| match outcome {
            Outcome::AlreadySettled { height, index } => {
                Some(Outcome::AlreadySettled { height, index: index + 1 })
            }
            _ => None,
        },
        |outcome| {
            (outcome == Outcome::Rejected(Rejection::ReferenceConflict)).then_some(Outcome::Settled)
        },
    ];
    for alter_outcome in alterations {
        let history = fixture.execute_order(&fixture.order, |_, entries| {
            for entry in entries {
                entry.outcome = alter_outcome(entry.outcome).unwrap_or(entry.outcome);
            }
        });
        let violations = fixture.check_on_one_host(&history).check.violations;
        assert!(violations.iter().any(|text| text.contains("WrongOutcome")), "{violations:?}");
    }
}

#[test]
fn a_return_beyond_its_credit_or_by_a_barred_key_is_reported() {
    let fixture = Fixture::new();
    let keys = testing::TestCluster::from_genesis(
        fixture.genesis.clone(),
        std::sync::Arc::new(HashScheme),
    );
    let block = fixture.create_history().replicas[0].remove(0);
    let entries = block.entries.unwrap();
    let (index, entry) =
        (0..).zip(entries.clone()).find(|(_, entry)| entry.outcome == Outcome::Settled).unwrap();
    let admin = keys.create_signer("admin", entry.operation.get_transfer().unwrap().1.bank.0, 0);
    let proof = EntryProof { entry, index, path: MerkleTree::new(&entries).create_path(index) };
    let signatures = vec![(0, Signature::default()), (1, Signature::default())];
    let credit = Receipt::new(proof, BlockCertificate { header: block.header, signatures });
    let create_return = |reference: &str| {
        let order = ReturnOrder {
            amount: None,
            reason: "AC04".parse().unwrap(),
            reference: reference.parse().unwrap(),
        };
        Operation::Return(CreditReturn::new(&keys.committee, &credit, order, &[]).unwrap().into())
    };
    for operations in [
        ["A", "A", "B"].map(create_return).to_vec(),
        vec![Operation::Bank(BankAction::BarAdminPayments.into()), create_return("A")],
    ] {
        let mut order = fixture.order.clone();
        for (created_at, operation) in (STARTED_AT..).zip(operations) {
            let request =
                Request::sign(&*admin, &keys.committee.cluster_id, created_at, operation, &[]);
            order[BLOCK_COUNT - 1].push((fixture.order[0][0].0.clone(), request.unwrap()));
        }
        for is_altered in [false, true] {
            let mut history = fixture.execute_order(&order, |height, entries| {
                if is_altered && height == BLOCK_COUNT as Height {
                    entries.last_mut().unwrap().outcome = Outcome::Settled;
                }
            });
            history.requests.truncate(fixture.order.iter().map(Vec::len).sum());
            let summary = fixture.check_on_one_host(&history);
            match is_altered {
                true => assert_violation(&summary, "WrongOutcome"),
                false => assert_eq!(summary.check.violations, [""; 0]),
            }
        }
    }
}
