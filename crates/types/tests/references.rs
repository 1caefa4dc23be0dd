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
