use std::sync::Arc;

use wulan_types::testing::{HashScheme, TestCluster};
use wulan_types::*;

use super::seeds::seal_seed;
use super::tags::{TagKey, TagScope, create_remittance_tag};
use super::{EncryptionError, RemittanceKeys, Secret, SecretKind};
use crate::{Client, ClientError, ClientOptions, Cluster};

const TEXT: &[u8] = b"invoice 7";
const FROM: AccountId = AccountId { bank: BankId(0), number: 1 };
const TO: AccountId = AccountId { bank: BankId(2), number: 0 };
const REGULATOR: u8 = 9;

/// Bank B has the keys of `party` B.
fn create_keys(party: u8) -> RemittanceKeys {
    RemittanceKeys::from_secrets(&[Secret([party; 32])], &[Secret([100 + party; 32])])
}

fn create_client(keys: RemittanceKeys, terminal_index: u32) -> Client {
    let test_cluster = TestCluster::new(4);
    let mut genesis = Genesis::clone(&test_cluster.genesis);
    for (bank, member) in (0..).zip(&mut genesis.members) {
        member.encryption_keys = create_keys(bank).get_public_keys();
    }
    genesis.parameters.regulator_key = Some(Secret([REGULATOR; 32]).derive_reading_key());
    let cluster = Cluster::with_scheme(genesis.into(), Arc::new(HashScheme)).unwrap();
    let options = ClientOptions { remittance_keys: keys.into(), ..Default::default() };
    Client::new(cluster, test_cluster.create_signer("terminal", 0, terminal_index), 0, options)
}

fn sign_transfer(
    client: &Client,
    reference: Option<&str>,
    text: &[u8],
) -> Result<Request, ClientError> {
    let reference = reference.map(|text| text.parse().unwrap());
    client.sign_request(Operation::create_transfer(FROM, TO, 250, reference, text), text)
}

fn decrypt_bytes(
    keys: &RemittanceKeys,
    cluster_id: &Digest,
    id: RequestId,
    bytes: &[u8],
) -> Option<(Vec<u8>, Disclosure)> {
    let mut remittance = Remittance(bytes.to_vec());
    let disclosure = keys.decrypt_payment(cluster_id, (id, (FROM, TO, 250)), &mut remittance);
    assert_eq!(disclosure.is_none(), remittance.0 == bytes);
    Some((remittance.0, disclosure?))
}

#[test]
fn the_vectors_of_the_python_implementation_match() {
    let vectors = include_str!("../../../../python/tests/encryption_vectors.txt");
    let get_vector = |prefix| {
        hex::decode(vectors.lines().find_map(|line| line.strip_prefix(prefix)).unwrap()).unwrap()
    };
    let (cluster_id, id) =
        (Digest([1; 32]), RequestId::new(PublicKey([2; 32]), 1_800_000_000 * SECOND));
    let envelope = get_vector("envelope = ");
    for party in 3..=5 {
        let (text, disclosure) =
            decrypt_bytes(&create_keys(party), &cluster_id, id, &envelope).unwrap();
        assert_eq!((&text[..], disclosure.encrypt_text(TEXT).unwrap()), (TEXT, envelope.clone()));
    }
    let transfer = ReferencedTransfer::new(FROM, TO, 250, "INV-7".parse().unwrap(), TEXT);
    let digest = TagKey::from(Secret([8; 32])).encrypt_tag(
        TagScope::from_transfer(&cluster_id, &transfer),
        create_remittance_tag(&transfer),
    );
    assert_eq!(
        encode(&(ContentRule::REMITTANCE.add_generation(1).unwrap(), digest)),
        get_vector("tag = ")
    );
}

#[test]
fn only_the_two_banks_and_the_regulator_decrypt_a_text_of_any_length() {
    let client = create_client(create_keys(0), 0);
    let parties =
        [0, 1, 2, 3, REGULATOR].map(|party| (create_keys(party), ![1, 3].contains(&party)));
    for length in (1..300).chain([MAX_REMITTANCE_BYTES]) {
        // The text ends like padding.
        let text = Vec::from_iter((0..length).map(|index| if index % 3 == 1 { 0x80 } else { 0 }));
        let request = sign_transfer(&client, Some(&"𝄞".repeat(35)), &text).unwrap();
        assert_eq!(Request::decode(request.get_bytes().clone()).unwrap(), request);
        assert_eq!(request.get_remittance().len(), get_envelope_length(3, length));
        for (keys, is_reader) in &parties {
            let result = decrypt_bytes(
                keys,
                client.0.cluster.get_id(),
                request.id,
                request.get_remittance(),
            );
            assert_eq!(result.map(|(text, _)| text), is_reader.then(|| text.clone()));
        }
    }
    assert_eq!(get_envelope_length(3, 1), get_envelope_length(3, 31));
}

#[test]
fn a_changed_truncated_or_copied_envelope_is_unreadable() {
    let (client, payee) = (create_client(RemittanceKeys::default(), 0), create_keys(2));
    let (request, cluster_id) =
        (sign_transfer(&client, None, TEXT).unwrap(), client.0.cluster.get_id());
    let (id, envelope) = (request.id, request.get_remittance());
    assert!(decrypt_bytes(&payee, cluster_id, id, envelope).is_some());
    for index in 0..envelope.len() {
        let mut changed = envelope.to_vec();
        changed[index] ^= 1 << (index % 8);
        assert!(decrypt_bytes(&payee, cluster_id, id, &changed).is_none(), "byte {index}");
        assert!(decrypt_bytes(&payee, cluster_id, id, &envelope[..index]).is_none());
    }
    let (rival, other_payee) =
        (AccountId { bank: BankId(1), ..FROM }, AccountId { number: 5, ..TO });
    for (cluster_id, payment) in [
        (&Digest::default(), (id, (FROM, TO, 250))),
        (cluster_id, (RequestId { terminal: PublicKey([1; 32]), ..id }, (FROM, TO, 250))),
        (cluster_id, (id, (rival, TO, 250))),
        (cluster_id, (id, (FROM, other_payee, 250))),
        (cluster_id, (id, (FROM, TO, 251))),
    ] {
        assert!(
            payee
                .decrypt_payment(cluster_id, payment, &mut Remittance(envelope.to_vec()))
                .is_none()
        );
    }
}

#[test]
fn a_payee_detects_that_the_regulator_got_another_seed() {
    let (cluster_id, id) = (Digest::default(), RequestId::new(PublicKey::default(), 1));
    let readers = [0, 2, REGULATOR].map(|party| Secret([party; 32]).derive_reading_key());
    let seal_byte =
        |byte| seal_seed((cluster_id, FROM.bank, TO.bank), &readers, Secret([byte; 32])).unwrap();
    for regulator_byte in [1, 2] {
        let (mut header, nonce) = (seal_byte(1), [0; 12]);
        let start = header.len() - SEALED_SEED_BYTES;
        header[start..].copy_from_slice(&seal_byte(regulator_byte)[start..]);
        let key =
            PaymentKey(Secret([1; 32]).derive_bytes("payment-key", &(id, FROM, TO, 250u64, nonce)));
        let envelope = Disclosure { header, nonce, key }.encrypt_text(TEXT).unwrap();
        assert_eq!(
            decrypt_bytes(&create_keys(2), &cluster_id, id, &envelope).is_some(),
            regulator_byte == 1
        );
    }
}

#[test]
fn a_disclosure_proves_one_text_of_one_payment() {
    let client = create_client(create_keys(0), 0);
    let [request, other] =
        ["A", "B"].map(|reference| sign_transfer(&client, Some(reference), TEXT).unwrap());
    let row = StatementRow {
        position: Default::default(),
        ledger_time: 0,
        entry: Entry::new(&request, Outcome::Settled),
    };
    let mut posting = Posting {
        remittance: Some(Remittance(request.get_remittance().to_vec())),
        ..Posting::from_row(&row).unwrap()
    };
    let mut summary = StatementSummary::new(PageScope::Account(TO), Period::Day(1), (0, 1), 0);
    summary.append_posting(&posting);
    let is_valid = |posting: &Posting| {
        PostingVerifier::new(&client.0.cluster.get_committee(), &summary)
            .add_posting(posting)
            .is_ok()
    };
    assert!(is_valid(&posting));
    create_keys(2).decrypt_posting(client.0.cluster.get_id(), &mut posting);
    assert!(is_valid(&posting) && posting.remittance == Some(Remittance(TEXT.into())));
    assert!(!is_valid(&Posting {
        remittance: Some(Remittance(b"invoice 8".into())),
        ..posting.clone()
    }));
    assert!(!is_valid(&Posting { remittance: None, ..posting.clone() }));
    assert!(!is_valid(&Posting { disclosure: None, ..posting.clone() }));

    let mut disclosure = posting.disclosure.unwrap();
    assert!(
        Envelope::parse_bytes(other.get_remittance())
            .unwrap()
            .decrypt_text(disclosure.key)
            .is_none()
    );
    assert_eq!(disclosure.encrypt_text(request.get_remittance()), None);
    // With this header, a second commitment would lie in the first one's ciphertext.
    disclosure.header.extend([0; 44]);
    assert_eq!(disclosure.encrypt_text(TEXT), None);
}

#[test]
fn a_tag_is_equal_at_every_terminal_and_unrelated_to_the_texts_digest() {
    let [first, second] = [0, 1].map(|index| create_client(create_keys(0), index));
    let requests =
        [(&first, "A", TEXT), (&second, "A", TEXT), (&first, "B", TEXT), (&first, "A", b"other")]
            .map(|(client, reference, text)| sign_transfer(client, Some(reference), text).unwrap());
    let tags = requests.each_ref().map(|request| request.operation.get_content_tag().unwrap());
    assert_eq!(tags.map(|tag| tag == tags[0]), [true, true, false, false]);
    assert_ne!(requests[0].get_remittance(), requests[1].get_remittance());
    assert!(
        !requests[0].get_bytes().windows(8).any(|bytes| bytes == &hash_remittance(TEXT).0[..8])
    );
}

#[test]
fn a_missing_or_wrong_tag_key_is_an_error() {
    for keys in [RemittanceKeys::default(), create_keys(1)] {
        let client = create_client(keys, 0);
        let result = sign_transfer(&client, Some("A"), TEXT);
        assert!(matches!(
            result,
            Err(ClientError::Encryption(EncryptionError::MissingTagKey(BankId(0))))
        ));
        assert!(sign_transfer(&client, Some("A"), b"").is_ok());
    }
}

#[test]
fn a_terminal_without_a_reading_key_renews_its_own_request() {
    let client = create_client(RemittanceKeys::from_secrets(&[], &[Secret([100; 32])]), 0);
    let operation = Operation::create_transfer(FROM, TO, 250, "A".parse().ok(), TEXT);
    let created_at = crate::clock::get_unix_time() - 20 * SECOND;
    let first = client
        .sign_with_id(
            RequestId::new(client.0.signer.get_verifying_key(), created_at),
            operation,
            TEXT,
        )
        .unwrap();
    let mut request = first.clone();
    client.renew_unsent_request(&mut request);
    assert!(request.id != first.id && request.operation == first.operation);
    assert_eq!(
        decrypt_bytes(
            &create_keys(2),
            client.0.cluster.get_id(),
            request.id,
            request.get_remittance()
        )
        .unwrap()
        .0,
        TEXT
    );
}

#[test]
fn a_key_file_keeps_its_keys_and_is_checked() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("reading.key");
    let keys = RemittanceKeys::read_beside(directory.path().join("terminal.key")).unwrap();
    assert!(
        !keys.has_reading_key() && RemittanceKeys::read_files(Some(&path), None, None).is_err()
    );
    let secrets = [(); 2].map(|()| SecretKind::Reading.append_new_secret(&path).unwrap());
    assert!(keys.has_reading_key());
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(&path, format!("\u{feff}{}", text.replace('\n', " \r\n\r\n"))).unwrap();
    let error = SecretKind::Tag.append_new_secret(&path).err().unwrap().to_string();
    assert!(
        error.contains("line 1 is not `tag-key`") && !error.contains(&hex::encode(secrets[0].0))
    );
    assert!(SecretKind::Reading.read_file(&path).unwrap() == secrets);
    std::fs::set_permissions(&path, std::os::unix::fs::PermissionsExt::from_mode(0o640)).unwrap();
    assert!(SecretKind::Reading.read_file(&path).err().unwrap().to_string().contains("mode 640"));
}
