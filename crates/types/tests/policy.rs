//! The text form and the encoding of a policy. The cluster id covers the encoding.

use wulan_types::Policy;

#[test]
fn each_policy_has_one_name_and_a_stable_encoding() {
    let cases: [(&str, &[u8]); 8] = [
        ("learned", &[0]),
        ("forest", &[1]),
        ("rotate", &[2]),
        ("fixed:sbft", &[3, 2]),
        ("fixed:zyzzyva-wait", &[4]),
        ("fixed:sbft:full", &[5, 2, 0]),
        ("fixed:pbft:partial", &[5, 0, 1]),
        ("fixed:zyzzyva-wait:partial", &[6, 1]),
    ];
    for (name, expected_encoding) in cases {
        let policy = Policy::try_from(name.to_owned()).unwrap();
        // Only a stored genesis may name partial replication.
        assert_eq!(name.parse().ok(), Some(policy).filter(|_| !name.ends_with("partial")));
        assert_eq!(policy.to_string(), name);
        assert_eq!(borsh::to_vec(&policy).unwrap(), expected_encoding);
    }
}

#[test]
fn unknown_replication_is_named_with_the_valid_modes() {
    let error = "fixed:pbft:half".parse::<Policy>().unwrap_err().to_string();
    assert!(error.contains("replication \"half\", expected one of full, coded"), "{error}");
}
