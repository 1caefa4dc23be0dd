//! Each payment of a bundle has its own replies, and counts against the limits.

use super::*;

impl Fixture {
    fn sign_payments(&self, times: std::ops::Range<Micros>) -> Vec<Request> {
        times.map(|created_at| self.sign_request((0, 0), created_at, b"")).collect()
    }

    fn sign_bundle(&self, payments: &[Request]) -> Request {
        let (signer, committee) =
            (self.cluster.create_signer("terminal", 0, 0), &self.cluster.committee);
        let sign_digest = |digest: &Digest| Ok::<_, DecodeError>(signer.sign_digest(digest));
        Request::create_bundle(committee.get_shard_code(), [0; 16], payments, sign_digest).unwrap()
    }

    fn take_replies(&mut self) -> Vec<ServerMessage> {
        let get_reply = |action| match action {
            Action::Reply { message, .. } => Some(message),
            _ => None,
        };
        self.context.actions.drain(..).filter_map(get_reply).collect()
    }
}

#[test]
fn terminals_rate_counts_the_payments_of_a_bundle() {
    let mut fixture = Fixture::new();
    let [first, second] = [0, 100].map(|start| {
        fixture.sign_bundle(&fixture.sign_payments(start..start + 2 * TERMINAL_RATE as u64))
    });
    assert!(fixture.submit_request(TERMINAL_CONNECTION, &first));
    assert_eq!((fixture.context.submissions.len(), fixture.take_busy_count()), (1, 0));
    assert!(!fixture.submit_request(TERMINAL_CONNECTION, &second));
    assert_eq!(fixture.take_busy_count(), 2 * TERMINAL_RATE);
}

#[test]
fn bundle_with_an_executed_a_pending_and_a_new_payment_answers_each_once() {
    let mut fixture = Fixture::new();
    let payments = fixture.sign_payments(0..3);
    fixture.certify_request(&payments[0]);
    assert!(fixture.submit_request(1, &payments[1]));
    let bundle = fixture.sign_bundle(&payments);
    assert!(fixture.submit_request(2, &bundle));
    let is_receipt = |action: &&Action| matches!(action, Action::Receipts { .. });
    assert_eq!(fixture.context.actions.iter().filter(is_receipt).count(), 1);
    // A repeat has no new payment, so it takes no lane.
    assert!(!fixture.submit_request(2, &bundle));
    assert_eq!(fixture.certify_request(&bundle), [1, 2, 2]);
    assert_eq!(fixture.terminal_service.get_pending_count(), 0);
}

#[test]
fn bundle_with_plaintext_in_its_last_payment_is_declined_and_never_ordered() {
    let mut fixture = Fixture::new();
    let mut genesis = Genesis::clone(&fixture.cluster.genesis);
    for member in &mut genesis.members {
        let (reading_key, tag_key_digest) = (ReadingKey([9; 32]), Digest::default());
        member.encryption_keys = Some(EncryptionKeys { reading_key, tag_key_digest });
    }
    fixture.executor = BlockExecutor::from_genesis(&genesis, fixture.cluster.committee.cluster_id);
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 0 });
    let (signer, transfer) = (
        fixture.cluster.create_signer("terminal", 0, 0),
        Operation::Transfer { from, to, amount: 1 },
    );
    let mut payments = fixture.sign_payments(0..2);
    payments.extend(Request::sign(
        &*signer,
        &fixture.cluster.committee.cluster_id,
        2,
        transfer,
        b"text",
    ));
    assert!(!fixture.submit_request(TERMINAL_CONNECTION, &fixture.sign_bundle(&payments)));
    let notice = Notice::BundleDeclined;
    let expected = payments.iter().map(|own| ServerMessage::Notice { digest: own.digest, notice });
    assert_eq!(fixture.take_replies(), Vec::from_iter(expected));
    let results =
        payments.iter().map(|payment| fixture.submit_request(TERMINAL_CONNECTION, payment));
    assert_eq!(Vec::from_iter(results), [true, true, false]);
}

#[test]
fn deferred_bundle_is_ordered_once_if_any_of_its_payments_has_not_executed() {
    let mut fixture = Fixture::new();
    let payments = fixture.sign_payments(0..3);
    let bundle = fixture.sign_bundle(&payments);
    fixture.seal_request(SECOND, &bundle);
    assert!(!fixture.submit_request(TERMINAL_CONNECTION, &bundle));
    fixture.certify_request(&payments[0]);
    let Fixture { executor, context, terminal_service, .. } = &mut fixture;
    context.now = 3 * SECOND;
    let inputs = ServiceInputs { certified_at: 3 * SECOND, ..create_inputs(executor, 1) };
    terminal_service.submit_deferred(context, &inputs);
    assert!(context.submissions.iter().map(|submission| &submission.request).eq([&bundle]));
}
