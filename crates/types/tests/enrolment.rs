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
    let enrolment = Enrolment::sign(&*terminal, &cluster_id, 4);
    assert!(is_valid(enrolment.to_string().parse().unwrap()));
    assert!(!is_valid(Enrolment { bank: 5, ..enrolment }));
    assert!(!is_valid(Enrolment { terminal: other.get_public_key(), ..enrolment }));
    assert!(!is_valid(Enrolment::sign(&*terminal, &Digest([8; 32]), 4)));
}

#[test]
fn public_key_is_not_parsed_as_an_enrolment() {
    let error = PublicKey([1; 32]).to_string().parse::<Enrolment>().unwrap_err();
    assert!(error.to_string().contains("request-enrolment"), "{error}");
}
