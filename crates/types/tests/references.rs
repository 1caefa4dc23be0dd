use wulan_types::testing::TestCluster;
use wulan_types::*;

#[test]
fn text_json_and_borsh_accept_the_same_references() {
    for (text, is_valid) in [
        ("A".into(), true),
        ("INV 2027/01; =x".into(), true),
        ("發".repeat(35), true),
        ("eb6305c9-1f7f-49de-aed0-16487c27b42d".into(), true),
        ("a".repeat(37), false),
        ("𝄞".repeat(35), true),
        ("𝄞".repeat(36), false),
        (String::new(), false),
        (" A".into(), false),
        ("A\u{a0}".into(), false),
        ("A\nB".into(), false),
    ] {
        let results = [
            text.parse::<Reference>().is_ok(),
            serde_json::from_value::<Reference>(text.as_str().into()).is_ok(),
            decode::<Reference>(&encode(&text)).is_ok(),
        ];
        assert_eq!(results, [is_valid; 3], "{text:?}");
    }
}

#[test]
fn a_request_whose_remittance_differs_from_its_digest_is_malformed() {
    let (signer, account) =
        (Ed25519.create_signer(&[1; 32]), AccountId { bank: BankId(0), number: 1 });
    let operation = Operation::create_transfer(account, account, 1, "A".parse().ok(), b"rent");
    let sign_request =
        |remittance| Request::sign(&*signer, &Digest::default(), 1, operation.clone(), remittance);
    assert!(sign_request(b"Rent").is_err());
    let mut bytes = sign_request(b"rent").unwrap().get_bytes().to_vec();
    assert!(Request::decode(bytes.clone().into()).is_ok());
    *bytes.iter_mut().nth_back(64).unwrap() ^= 1;
    assert!(Request::decode(bytes.into()).unwrap_err().0.contains("remittance_digest"));
}

#[test]
fn the_cluster_id_covers_reference_limits_only_if_the_genesis_names_them() {
    let mut genesis = Genesis::clone(&TestCluster::new(4).genesis);
    assert!(!serde_json::to_string(&genesis).unwrap().contains("references"));
    let mut ids = vec![genesis.compute_cluster_id()];
    assert_eq!(ids[0], hash_value("genesis", &genesis));
    assert_eq!(genesis.get_reference_limits(BankId(0), Lifetime::Standard).capacity, 16_000_000);
    for capacity in [1, 2] {
        genesis.parameters.references = Some(ReferenceLimits { window_us: SECOND, capacity });
        let parsed = Genesis::parse_json(&serde_json::to_string(&genesis).unwrap()).unwrap();
        assert!(!ids.contains(&parsed.compute_cluster_id()));
        ids.push(parsed.compute_cluster_id());
    }
    genesis.parameters.synthetic_reference_count = 1;
    assert!(!ids.contains(&genesis.compute_cluster_id()));
    genesis.parameters.references = Some(ReferenceLimits { window_us: 0, capacity: 1 });
    assert!(genesis.validate_contents().is_err());
}

#[test]
fn text_that_renders_like_another_reference_is_refused_as_input_but_decodes() {
    assert!("Caf\u{e9} 1".parse::<Reference>().is_ok());
    for text in ["Cafe\u{301} 1", "Caf\u{e9}\u{a0}1", "Caf\u{e9} 1\u{200b}", "\u{202a}A"] {
        assert!(text.parse::<Reference>().unwrap_err().0.contains("looks the same"), "{text:?}");
        assert!(decode::<Reference>(&encode(text)).is_ok(), "{text:?}");
    }
}

fn create_payment(terms: PaymentTerms) -> Operation {
    let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 1 });
    Operation::create_transfer(from, to, 3, "A".parse().ok(), b"").with_terms(terms)
}

#[test]
fn terms_have_one_encoding() {
    let tag = ContentTag { rule: ContentRule::ISO_TRANSACTION, digest: Digest([7; 32]) };
    let terms = PaymentTerms {
        date: Some(PaymentDate::AcceptedAt(1)),
        deadline: Some(2),
        is_rejection_final: true,
        is_payee_omitted: false,
        content_tag: Some(tag),
    };
    let expected = format!("0101010000000000000001020000000000000001010200{}", tag.digest);
    assert_eq!((hex::encode(encode(&terms)), expected.len() / 2), (expected, MAX_TERMS_BYTES));
    let plain = encode(&create_payment(PaymentTerms::default()));
    let append_terms = |terms| [&[6], &plain[1..], &encode::<PaymentTerms>(&terms)].concat();
    assert_eq!((plain[0], encode(&create_payment(terms))), (4, append_terms(terms)));
    assert_eq!(decode(&append_terms(terms)), Ok(create_payment(terms)));
    let content_tag = Some(ContentTag { rule: ContentRule::REFERENCE_ONLY, ..tag });
    for invalid in [PaymentTerms::default(), PaymentTerms { content_tag, ..terms }] {
        assert!(decode::<Operation>(&append_terms(invalid)).is_err());
    }
}

#[test]
fn the_cluster_id_covers_the_time_zone_and_every_capacity() {
    let mut genesis = Genesis::clone(&testing::TestCluster::new(4).genesis);
    let capacity = BankCapacity { bank: BankId(3), lifetime: Lifetime::Instant, capacity: 5 };
    let edits: [&dyn Fn(&mut Parameters); 3] = [
        &|parameters| parameters.time_zone = "CET-1".parse().ok(),
        &|parameters| {
            parameters.instant_references = Some(ReferenceLimits { window_us: SECOND, capacity: 9 })
        },
        &|parameters| parameters.reference_capacities.push(capacity),
    ];
    for edit in edits {
        let previous_id = genesis.compute_cluster_id();
        edit(&mut genesis.parameters);
        genesis = Genesis::parse_json(&serde_json::to_string(&genesis).unwrap()).unwrap();
        assert_ne!(genesis.compute_cluster_id(), previous_id);
    }
    assert_eq!(
        [2, 3].map(|bank| genesis.get_reference_limits(BankId(bank), Lifetime::Instant).capacity),
        [9, 5]
    );
    for bank in [3, 4].map(BankId) {
        genesis.parameters.reference_capacities = vec![capacity, BankCapacity { bank, ..capacity }];
        assert!(genesis.validate_contents().is_err());
    }
}
