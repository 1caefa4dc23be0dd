//! The key directory, the admission of encrypted requests, and keyed content tags.

use wulan_ledger::RecordStatus;
use wulan_types::Outcome::{AlreadySettled, Applied, Rejected, Settled};
use wulan_types::Refusal::{Malformed, OutdatedKeys};
use wulan_types::*;

use crate::fixture::*;

pub fn create_keys(reading_byte: u8, tag_byte: u8) -> EncryptionKeys {
    EncryptionKeys {
        reading_key: ReadingKey([reading_byte; 32]),
        tag_key_digest: Digest([tag_byte; 32]),
    }
}

fn create_keyed_terms(generation: u16, byte: u8) -> PaymentTerms {
    let rule = ContentRule::REMITTANCE.add_generation(generation).unwrap();
    PaymentTerms {
        content_tag: Some(ContentTag { rule, digest: Digest([byte; 32]) }),
        ..Default::default()
    }
}

fn create_envelope(key_bytes: &[u8]) -> Vec<u8> {
    let readers = Vec::from_iter(key_bytes.iter().map(|&byte| (ReadingKey([byte; 32]), [0; 80])));
    let header = encode_envelope_header(&readers);
    Disclosure { header, nonce: [0; 12], key: Default::default() }.encrypt_text(b"rent").unwrap()
}

fn create_credit(payee: ReplicaId, is_payee_omitted: bool) -> Operation {
    let (from, to) = (create_account(0, 0), create_account(payee, 0));
    let terms = PaymentTerms { is_payee_omitted, ..create_keyed_terms(0, 0) };
    Operation::create_transfer(from, to, 1, "A".parse().ok(), &[]).with_terms(terms)
}

impl Fixture {
    fn execute_signed(&mut self, key: KeyName, operation: Operation, remittance: &[u8]) -> Outcome {
        (self.height, self.time) = (self.height + 1, self.time + 1);
        let request = self.sign_with_remittance(key, operation, remittance);
        let execution =
            self.ledger.execute_block(self.height, self.time, [&request].into_iter()).unwrap();
        self.ledger.commit_block();
        execution.entries[0].outcome
    }

    fn sign_with_remittance(
        &self,
        key: KeyName,
        operation: Operation,
        remittance: &[u8],
    ) -> Request {
        let signer = self.cluster.create_signer(key.0, key.1, key.2);
        Request::sign(
            &*signer,
            &self.cluster.committee.cluster_id,
            self.time,
            operation,
            remittance,
        )
        .unwrap()
    }

    fn publish_keys(
        &mut self,
        bank: ReplicaId,
        keys: EncryptionKeys,
        revokes_previous: bool,
    ) -> Outcome {
        let action = BankAction::PublishKeys { keys, revokes_previous };
        self.execute_signed(("admin", bank, 0), Operation::Bank(action.into()), &[])
    }

    fn run_proposal(&mut self, action: ConsortiumAction) -> Outcome {
        let proposal = ConsortiumProposal {
            created_at: Some(self.time),
            action,
            nonce: 0,
            expires_at: Micros::MAX,
        };
        let operation = self.approve_proposal(proposal, &[0, 1, 2].map(|bank| ("admin", bank, 0)));
        self.execute_signed(("admin", 0, 0), operation, &[])
    }

    /// Bank B has the reading key of the bytes B + 1.
    fn with_encryption() -> Self {
        let mut fixture = Self::new();
        for bank in 0..BANK_COUNT {
            assert_eq!(fixture.publish_keys(bank, create_keys(bank as u8 + 1, 1), false), Applied);
        }
        assert_eq!(fixture.run_proposal(ConsortiumAction::RequireEncryption), Applied);
        fixture
    }

    fn check_operation(&self, operation: Operation, remittance: &[u8]) -> Result<(), Refusal> {
        self.ledger
            .check_encryption(&self.sign_with_remittance(TERMINAL, operation, remittance), false)
    }

    /// Checks a transfer from bank 0 to `payee`.
    fn check_readers(&self, payee: ReplicaId, key_bytes: &[u8]) -> Result<(), Refusal> {
        self.check_operation(create_transfer((0, 0), (payee, 0), 1), &create_envelope(key_bytes))
    }

    fn check_generation(&self, generation: u16) -> Result<(), Refusal> {
        self.check_operation(create_payment(1, "A", create_keyed_terms(generation, 0)), &[])
    }
}

#[test]
fn stale_state_admits_no_plaintext_once_a_bank_has_keys() {
    let mut fixture = Fixture::new();
    let check_remittance = |fixture: &Fixture, remittance: &[u8]| {
        let transfer = create_transfer((0, 0), (1, 0), 1);
        let request = fixture.sign_with_remittance(TERMINAL, transfer, remittance);
        fixture.ledger.check_encryption(&request, true)
    };
    assert_eq!(check_remittance(&fixture, b"rent"), Ok(()));
    fixture.publish_keys(2, create_keys(1, 1), false);
    assert_eq!(check_remittance(&fixture, b"rent"), Err(Refusal::NotReady));
    assert_eq!(check_remittance(&fixture, b""), Ok(()));
}

#[test]
fn stale_state_admits_no_plaintext_that_is_newer_by_a_validity() {
    let (mut fixture, transfer) = (Fixture::new(), create_transfer((0, 0), (1, 0), 1));
    fixture.execute_signed(TERMINAL, transfer.clone(), &[]);
    let limit =
        fixture.ledger.get_ledger_time() + fixture.cluster.genesis.parameters.validity_after_us;
    let results = [(limit, true), (limit + 1, true), (limit + 1, false)].map(|(time, is_stale)| {
        fixture.time = time;
        let request = fixture.sign_with_remittance(TERMINAL, transfer.clone(), b"rent");
        fixture.ledger.check_encryption(&request, is_stale)
    });
    assert_eq!(results, [Ok(()), Err(Refusal::NotReady), Ok(())]);
}

#[test]
fn encryption_needs_the_keys_of_every_active_bank_and_then_refuses_plaintext() {
    let (mut fixture, transfer) = (Fixture::new(), create_transfer((0, 0), (1, 0), 1));
    assert_eq!(
        fixture.publish_keys(3, create_keys(0, 1), false),
        Rejected(Rejection::InvalidArgument)
    );
    for bank in 0..3 {
        fixture.publish_keys(bank, create_keys(bank as u8 + 1, 1), false);
    }
    assert_eq!(
        fixture.run_proposal(ConsortiumAction::RequireEncryption),
        Rejected(Rejection::MissingEncryptionKeys)
    );
    assert_eq!(fixture.check_operation(transfer.clone(), b"rent"), Ok(()));
    fixture.run_proposal(ConsortiumAction::SetSuspended { bank: BankId(3), is_suspended: true });
    assert_eq!(fixture.run_proposal(ConsortiumAction::RequireEncryption), Applied);

    assert_eq!(fixture.check_operation(transfer.clone(), b"rent"), Err(Malformed));
    assert_eq!(fixture.check_operation(transfer, b""), Ok(()));
    assert_eq!(fixture.check_operation(create_payment(1, "A", FINAL_TERMS), b""), Ok(()));
    let rows = ContentTag { rule: ContentRule::LIST_ROWS, digest: Digest::default() };
    let terms = PaymentTerms { content_tag: Some(rows), ..FINAL_TERMS };
    assert_eq!(fixture.check_operation(create_payment(1, "A", terms), b""), Err(Malformed));
    let list =
        ListDeclaration { list_id: Digest::default(), date: "2027-01-09".parse().unwrap(), rows };
    assert_eq!(fixture.check_operation(Operation::DeclareList(list.into()), b""), Err(Malformed));
    assert_eq!(fixture.check_readers(1, &[1, 2]), Ok(()));
    for readers in [&[1, 3][..], &[2, 2], &[2, 1], &[1, 2, 3]] {
        assert_eq!(fixture.check_readers(1, readers), Err(OutdatedKeys));
    }
    let check_omission = |fixture: &Fixture, payee| {
        fixture.check_operation(create_credit(payee, true), &create_envelope(&[1, 1]))
    };
    for payee in [3, 99] {
        assert_eq!(check_omission(&fixture, payee), Ok(()));
        let undeclared =
            fixture.check_operation(create_credit(payee, false), &create_envelope(&[1, 1]));
        assert_eq!([undeclared, fixture.check_readers(payee, &[1, 1])], [Err(OutdatedKeys); 2]);
    }
    let reinstatement = ConsortiumAction::SetSuspended { bank: BankId(3), is_suspended: false };
    assert_eq!(
        fixture.run_proposal(reinstatement.clone()),
        Rejected(Rejection::MissingEncryptionKeys)
    );
    assert_eq!(fixture.publish_keys(3, create_keys(4, 1), false), Applied);
    assert_eq!(fixture.run_proposal(reinstatement), Applied);
    assert_eq!(fixture.check_readers(3, &[1, 1]), Err(OutdatedKeys));
    assert_eq!(check_omission(&fixture, 3), Err(OutdatedKeys));
}

#[test]
fn a_payment_that_omits_a_new_bank_settles_only_when_it_is_encrypted_again() {
    let (mut fixture, envelope) = (Fixture::with_encryption(), create_envelope(&[1, 1]));
    let outcome = fixture.execute_signed(TERMINAL, create_credit(4, true), &envelope);
    assert_eq!(outcome, Rejected(Rejection::UnknownAccount));
    fixture.time += 1;
    let [outdated, current] = [true, false].map(|is_omitted| {
        fixture.sign_with_remittance(TERMINAL, create_credit(4, is_omitted), &envelope)
    });
    assert_eq!(fixture.ledger.check_encryption(&outdated, false), Ok(()));

    let registration = fixture.cluster.create_bank_registration(4).into();
    let reference_limits = ReferenceLimits { window_us: DAY, capacity: 1_000 };
    fixture.run_proposal(ConsortiumAction::AddBank { registration, reference_limits });
    let opening = BankAction::OpenAccount { account: create_account(4, 0) };
    fixture.execute_signed(("admin", 4, 0), Operation::Bank(opening.into()), &[]);

    let requests = [&outdated, &current].into_iter();
    let execution =
        fixture.ledger.execute_block(fixture.height + 1, fixture.time, requests).unwrap();
    assert_eq!(execution.refusals, [(outdated.digest, OutdatedKeys)]);
    let entries = execution.entries.iter().map(|own| (own.id, own.request_digest, own.outcome));
    assert_eq!(Vec::from_iter(entries), [(outdated.id, current.digest, Settled)]);
}

#[test]
fn replaced_keys_are_accepted_until_the_grace_period_ends_or_they_are_revoked() {
    for (rules_version, grace_period_s) in [(6, 3_600), (7, 180), (7, 0)] {
        let (mut fixture, is_revoked) = (Fixture::with_encryption(), grace_period_s == 0);
        fixture.ledger.set_rules(Rules::from_version(rules_version));
        let replace_keys = |fixture: &mut Fixture, revokes_previous| {
            fixture.publish_keys(0, create_keys(1, 2), revokes_previous);
            fixture.publish_keys(1, create_keys(7, 1), revokes_previous);
            fixture.run_proposal(ConsortiumAction::SetRegulator {
                key: Some(ReadingKey([9; 32])),
                revokes_previous,
            });
        };
        let check_previous = |own: &Fixture| {
            [
                own.check_generation(0),
                own.check_readers(1, &[1, 2, 9]),
                own.check_readers(1, &[1, 7]),
            ]
        };
        replace_keys(&mut fixture, false);
        fixture.ledger =
            restore_ledger(&fixture.cluster.genesis, encode_ledger(&fixture.ledger)).unwrap();
        fixture.time += (grace_period_s * SECOND).saturating_sub(SECOND);
        replace_keys(&mut fixture, false);
        assert_eq!(check_previous(&fixture), [Ok(()); 3]);
        fixture.time += SECOND;
        replace_keys(&mut fixture, is_revoked);
        assert_eq!(check_previous(&fixture), [Err(OutdatedKeys); 3]);
        assert_eq!(
            [fixture.check_generation(1), fixture.check_readers(1, &[1, 7, 9])],
            [Ok(()); 2]
        );
    }
}

#[test]
fn a_retry_under_another_key_moves_nothing_and_is_no_conflict() {
    let mut fixture = Fixture::with_encryption();
    let create_keyed = |reference, generation, byte| {
        create_payment(1, reference, create_keyed_terms(generation, byte))
    };
    let plain = add_reference(create_transfer((0, 0), (1, 0), 1), "plain", b"rent");
    assert_eq!(fixture.execute_signed(TERMINAL, plain.clone(), b"rent"), Settled);
    assert_eq!(
        fixture.execute_signed(TERMINAL, create_keyed("keyed", 0, 1), b"first envelope"),
        Settled
    );
    let expected = AlreadySettled { height: fixture.height, index: 0 };
    assert_eq!(
        fixture.execute_signed(TERMINAL, create_keyed("keyed", 0, 1), b"second envelope"),
        expected
    );
    for (first, retry) in [
        (plain, create_keyed("plain", 0, 1)),
        (create_keyed("keyed", 0, 1), create_keyed("keyed", 1, 2)),
    ] {
        assert_eq!(
            fixture.execute_signed(TERMINAL, retry.clone(), b""),
            Rejected(Rejection::ContentNotComparable)
        );
        let Some(RecordStatus::Known(PaymentStatus::OtherRule(recorded))) =
            find_status(&fixture.ledger, ACCESS, &retry)
        else {
            panic!("expected the record's content");
        };
        assert_eq!(
            recorded.content,
            first.view_payment().unwrap().compute_content(recorded.rule).unwrap().into()
        );
    }
    assert_eq!(
        fixture.execute_signed(TERMINAL, create_payment(1, "empty", Default::default()), b""),
        Settled
    );
    for other in [
        create_keyed("keyed", 0, 2),
        create_payment(1, "keyed", Default::default()),
        create_keyed("empty", 1, 1),
    ] {
        assert_eq!(
            fixture.execute_signed(TERMINAL, other, b""),
            Rejected(Rejection::ReferenceConflict)
        );
    }
}

/// What remains of B869: a faulty replica orders what no correct one admits.
#[test]
#[should_panic(expected = "the plaintext payment has settled")]
fn an_ordered_plaintext_payment_does_not_settle() {
    let transfer = create_transfer((0, 0), (1, 0), 1);
    let outcome = Fixture::with_encryption().execute_signed(TERMINAL, transfer, b"rent");
    assert_ne!(outcome, Outcome::Settled, "the plaintext payment has settled");
}
