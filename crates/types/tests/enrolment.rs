use wulan_types::*;

#[test]
fn enrolment_is_valid_only_for_the_signed_cluster_bank_and_key() {
    let [admin, terminal, other] = [1, 2, 3].map(|seed| Ed25519.create_signer(&[seed; 32]));
    let cluster_id = Digest([7; 32]);
    let is_valid = |enrolment| {
        let operation = Operation::Bank(Box::new(BankAction::Enrol(enrolment)));
        let request = Request::sign(&*admin, &cluster_id, 1, operation, &[]).unwrap();
        let mut checks = Vec::new();
        assert!(request.add_checks(&cluster_id, &mut checks));
        assert_eq!(checks.len(), request.count_signatures());
        Ed25519.verify_all(&checks)
    };
    let enrolment = Enrolment::sign(&*terminal, &cluster_id, BankId(4)).unwrap();
    assert!(is_valid(enrolment.to_string().parse().unwrap()));
    assert!(!is_valid(Enrolment { bank: BankId(5), ..enrolment }));
    assert!(!is_valid(Enrolment { terminal: other.get_public_key(), ..enrolment }));
    assert!(!is_valid(Enrolment::sign(&*terminal, &Digest([8; 32]), BankId(4)).unwrap()));
}

#[test]
fn public_key_is_not_parsed_as_an_enrolment() {
    let error = PublicKey([1; 32]).to_string().parse::<Enrolment>().unwrap_err();
    assert!(error.to_string().contains("request-enrolment"), "{error}");
}

#[test]
fn key_replacement_needs_a_proof_of_possession_for_its_bank_roles_and_old_keys() {
    let cluster = testing::TestCluster::new(4);
    let (admin, cluster_id) = (cluster.create_signer("admin", 0, 0), cluster.committee.cluster_id);
    let is_valid = |alter: fn(&mut KeyReplacement)| {
        let mut replacement = cluster.create_key_replacement(3, 1);
        alter(&mut replacement);
        let action = ConsortiumAction::ReplaceKeys(replacement.into());
        let operation = cluster.approve_action(action, 0, [admin.clone()]);
        let request = Request::sign(&*admin, &cluster_id, 1, operation, &[]).unwrap();
        let mut checks = Vec::new();
        assert!(request.add_checks(&cluster_id, &mut checks));
        assert_eq!(checks.len(), request.count_signatures());
        cluster.committee.scheme.verify_all(&checks)
    };
    assert!(is_valid(|_| {}));
    assert!(!is_valid(|keys| keys.bank = BankId(2)));
    assert!(!is_valid(|keys| keys.admin.as_mut().unwrap().admin_key.old_key.0[0] ^= 1));
    assert!(!is_valid(|keys| keys.replica.as_mut().unwrap().transport_key.key.0[0] ^= 1));
    assert!(!is_valid(|keys| {
        let replica = keys.replica.as_mut().unwrap();
        std::mem::swap(&mut replica.signing_key, &mut replica.transport_key);
    }));
}
