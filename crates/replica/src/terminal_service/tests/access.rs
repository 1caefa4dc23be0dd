//! What each kind of key learns.

use super::*;

#[test]
fn bank_without_a_replica_lists_only_its_own_cap() {
    let mut fixture = Fixture::new();
    let cluster = fixture.cluster.clone();
    let registration = cluster.create_bank_registration(4).into();
    let reference_limits = ReferenceLimits { window_us: DAY, capacity: 1_000 };
    let admins = (0..4).map(|bank| cluster.create_signer("admin", bank, 0));
    let addition = ConsortiumAction::AddBank { registration, reference_limits };
    let (signer, addition) =
        (cluster.create_signer("admin", 0, 0), cluster.approve_action(addition, 0, admins));
    let request = Request::sign(&*signer, &cluster.committee.cluster_id, 1, addition, b"");
    fixture.certify_request(&request.unwrap());
    for (bank, expected) in [(0, vec![0, 1, 2, 3, 4]), (4, vec![4])] {
        let terminal = cluster.create_signer("admin", bank, 0).get_public_key();
        let kind = QueryKind::Table { table: LedgerTable::Caps, start: 0 };
        let Fixture { executor, context, terminal_service, .. } = &mut fixture;
        let (inputs, query) =
            (create_inputs(executor, 1), Query { terminal, created_at: SECOND, kind });
        terminal_service.handle_query(context, &inputs, 0, Digest::default(), query);
        terminal_service.serve_queries(context, &inputs);
        let Some(Action::Reply {
            message: ServerMessage::Answer { answer: QueryAnswer::Table(page), .. },
            ..
        }) = context.actions.pop()
        else {
            panic!("bank {bank} has no page");
        };
        let banks = page.rows.iter().filter_map(|row| match row {
            TableRow::Cap { bank, .. } => Some(bank.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(banks), expected);
    }
}
