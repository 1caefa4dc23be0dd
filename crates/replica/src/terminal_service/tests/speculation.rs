//! Statuses and refusals that follow from blocks which may be undone.

use super::*;

/// The payment's date has expired only at the ledger time of an uncommitted block.
#[test]
fn status_waits_for_the_commit_of_the_blocks_that_it_follows_from() {
    for is_committed in [false, true] {
        let mut fixture = Fixture::new();
        let Fixture { cluster, executor, context, terminal_service, .. } = &mut fixture;
        let lifetime = executor.ledger.get_reference_rules(BankId(0)).instant_lifetime_us;
        let execute_block = |executor: &mut BlockExecutor, timestamp| {
            let parents = (0..).zip(executor.get_tentative_tips());
            let batches = parents.map(|(lane, parent)| {
                Batch::sign(
                    &cluster.create_keyring(lane),
                    parent,
                    timestamp,
                    Vec::new(),
                    Vec::new(),
                )
                .into()
            });
            executor
                .execute_tentatively(&cluster.committee, Default::default(), batches.collect())
                .unwrap();
        };
        context.now = lifetime + 10 * SECOND;
        for timestamp in (SECOND..lifetime).step_by(5 * SECOND as usize) {
            execute_block(executor, timestamp);
            executor.commit_block(&cluster.committee, &cluster.genesis.parameters).unwrap();
        }
        execute_block(executor, context.now);
        let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
        let mut transfer = ReferencedTransfer::new(from, to, 1, "R".parse().unwrap(), b"");
        transfer.terms.date = Some(PaymentDate::AcceptedAt(SECOND));
        let kind = QueryKind::PaymentStatuses {
            subjects: vec![StatusSubject::Payment { transfer, credit: None }],
        };
        let terminal = cluster.create_signer("terminal", 0, 0).get_public_key();
        let (inputs, query) =
            (create_inputs(executor, 0), Query { terminal, created_at: context.now, kind });
        terminal_service.handle_query(context, &inputs, 0, Digest::default(), query);
        terminal_service.serve_queries(context, &inputs);
        terminal_service.serve_speculative_plans(context, &inputs);
        assert!(
            take_started_reads(&mut fixture).is_empty(),
            "the search for an expired payment has begun"
        );

        let Fixture { cluster, executor, context, terminal_service, .. } = &mut fixture;
        if is_committed {
            executor.commit_block(&cluster.committee, &cluster.genesis.parameters).unwrap();
        } else {
            assert!(
                !executor.retain_speculation(&Cut { tips: vec![Tip::default()], ..Cut::default() })
            );
        }
        terminal_service.serve_speculative_plans(context, &create_inputs(executor, 0));
        match context.actions[..] {
            [Action::Run(_)] => assert!(is_committed),
            [Action::Reply { message: ServerMessage::Refusal { reason, .. }, .. }] => {
                assert_eq!((is_committed, reason), (false, Refusal::Undecided))
            }
            _ => panic!("the query has neither its read nor a refusal"),
        }
    }
}

/// Returns the refusals of a request and a query of the first terminal of bank 0, and of a request of
/// an unknown key.
fn list_refusals(fixture: &mut Fixture) -> Vec<Refusal> {
    fixture.context.actions.clear();
    fixture.submit_request(0, &fixture.sign_request((0, 0), SECOND, &[]));
    fixture.submit_query(0, 0, SECOND);
    fixture.submit_request(0, &fixture.sign_request((0, 1_000), SECOND, &[]));
    let parse_action = |action| match action {
        Action::Reply { message: ServerMessage::Refusal { reason, .. }, .. } => Some(reason),
        _ => None,
    };
    fixture.context.actions.drain(..).filter_map(parse_action).collect()
}

#[test]
fn key_is_unknown_only_once_its_revocation_is_committed() {
    use Refusal::{NotReady, UnknownTerminal};
    for is_committed in [false, true] {
        let mut fixture = Fixture::new();
        let Fixture { cluster, executor, .. } = &mut fixture;
        let terminal = cluster.create_signer("terminal", 0, 0).get_public_key();
        let operation =
            Operation::Bank(wulan_types::BankAction::RevokeTerminal { terminal }.into());
        let (admin, cluster_id) =
            (cluster.create_signer("admin", 0, 0), cluster.committee.cluster_id);
        let request = Request::sign(&*admin, &cluster_id, SECOND, operation, &[]).unwrap();
        let batches = (0..).zip(executor.get_tentative_tips()).map(|(lane, parent)| {
            let requests = Vec::from_iter((lane == 0).then(|| request.clone()));
            Batch::sign(&cluster.create_keyring(lane), parent, SECOND, Vec::new(), requests).into()
        });
        executor
            .execute_tentatively(&cluster.committee, Default::default(), batches.collect())
            .unwrap();
        assert_eq!(list_refusals(&mut fixture), [NotReady, NotReady, UnknownTerminal]);

        let Fixture { cluster, executor, .. } = &mut fixture;
        if is_committed {
            executor.commit_block(&cluster.committee, &cluster.genesis.parameters).unwrap();
        } else {
            executor.retain_speculation(&Cut { tips: vec![Tip::default()], ..Cut::default() });
        }
        let refusal_count = if is_committed { 3 } else { 1 };
        assert_eq!(list_refusals(&mut fixture), vec![UnknownTerminal; refusal_count]);
    }
}
