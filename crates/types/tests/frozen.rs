//! The types that stored blocks and batches of rules versions 1 and 2 share with later versions.
//! An enum may gain variants at its end, and nothing else may change. `wire_format.rs` covers requests.

use std::fmt::Debug;
use std::io::{Read, repeat};

use borsh::{BorshDeserialize, BorshSerialize};
use wulan_types::*;

fn decode_tag_and_zeros<T: BorshDeserialize>(tag: u8) -> T {
    T::deserialize_reader(&mut [tag].chain(repeat(0))).expect("the tag and zeros are a valid value")
}

/// `expected` has the name and the shortest encoded length of each variant, by tag.
#[track_caller]
fn assert_variants<T: BorshDeserialize + BorshSerialize + Debug>(expected: &str) {
    let describe_variant = |(tag, _)| {
        let value = decode_tag_and_zeros::<T>(tag);
        let name: String =
            format!("{value:?}").chars().take_while(char::is_ascii_alphanumeric).collect();
        format!("{name}:{}", encode(&value).len())
    };
    let variants: Vec<_> = (0..).zip(expected.split_whitespace()).map(describe_variant).collect();
    assert_eq!(variants, Vec::from_iter(expected.split_whitespace()));
}

#[test]
fn shared_enums_keep_their_variants() {
    assert_variants::<Control>(
        "Version1Report:127 Complaint:11 Evidence:294 Rejoin:107 TerminalTime:9 SupportedRules:3
        CustodyAck:33 CustodyAccusation:3 Version2Report:137 ClockReadings:5 DecisionRequest:9",
    );
    assert_variants::<Evidence>("Version1Batches:293 Votes:311 Batches:311");
    assert_variants::<Reason>(
        "LeaderFailed:4 LeaderReplaced:3 LeaderAddsDelay:13 FasterLeader:11 LaneLate:11
        RoundsStalled:9 ReplicationChanged:18 ReplicationPinned:2 ProtocolExcluded:2
        NoReportQuorum:1 FixedPolicy:1 Rotation:1 ForestLacksSample:23 ForestPredicts:23
        CandidateWins:47 CurrentWins:23 BestRemaining:23 TrialStarts:45 TrialAwaitsReports:1
        TrialMeasured:45 RulesActivated:3",
    );
    assert_variants::<LeaderFailure>("SlowForMajority:1 Equivocation:1 ViewChange:1");
    assert_variants::<Alarm>("SlowLeader:3 Equivocation:3");
    assert_variants::<VoteKind>("Proposal:1 Prepare:1 Commit:1");
    assert_variants::<Replication>("Full:1 Partial:1");
    assert_variants::<BatchForm>("Compact:1 Full:1 Shard:2");
    assert_variants::<MemberChange>("Update:115");
}

#[test]
fn shared_structs_keep_their_lengths() {
    assert_variants::<BlockHeader>("BlockHeader:167");
    assert_variants::<Cut>("Cut:7");
    assert_variants::<KeyChange>("KeyChange:12");
    assert_variants::<ClockReading>("ClockReading:16");
    let partial_header = encode(&(0u64, 1u64, [0u8; 72], Some([0u8; 52])));
    assert_eq!(encode(&decode::<BatchHeader>(&partial_header).unwrap()), partial_header);
}

/// The history's quota and the learner of rules versions 5 and 6 use this formula.
#[test]
fn estimate_of_a_shard_record_keeps_its_values() {
    let estimates = [4, 7, 31, 100].map(|shard_count| {
        [0, 300, 1_024, 4_096].map(|length| estimate_shard_record_bytes(length, shard_count))
    });
    assert_eq!(
        estimates,
        [
            [167, 224, 586, 2_122],
            [183, 221, 462, 1_486],
            [215, 228, 308, 650],
            [247, 252, 277, 387]
        ]
    );
}

/// So they do with the full length, which every form of a batch has.
#[test]
fn full_length_of_a_batch_keeps_its_values() {
    let lengths = [4, 31].map(|replica_count| {
        let cluster = testing::TestCluster::new(replica_count);
        let (signer, keyring) =
            (cluster.create_signer("terminal", 0, 0), cluster.create_keyring(1));
        let [from, to] = [0, 1].map(|bank| AccountId { bank: BankId(bank), number: 9 });
        let requests =
            [(0, ""), (40, "invoice"), (862, ""), (2_000, "rent")].map(|(length, name)| {
                let remittance = vec![7; length];
                let operation =
                    Operation::create_transfer(from, to, 5, name.parse().ok(), &remittance);
                Request::sign_for_committee(
                    &*signer,
                    &cluster.committee,
                    7,
                    1,
                    operation,
                    &remittance,
                )
                .expect("the request is within the size limit")
            });
        let (tip, controls) = (Tip::default(), vec![Control::Complaint { epoch: 3, leader: 1 }]);
        let coded = Batch::sign_coded(&keyring, tip, 11, controls.clone(), requests.to_vec());
        let shard =
            coded.create_forms(&[BatchForm::Shard(2)]).expect("the batch is full").remove(0);
        let full = Batch::sign_with_holders(&keyring, tip, 11, controls, requests.to_vec(), None);
        let empty = Batch::sign_with_holders(&keyring, tip, 11, Vec::new(), Vec::new(), None);
        [empty, full, coded, shard].map(|batch| {
            let decoded = Batch::decode(batch.get_bytes().clone()).expect("the form is valid");
            assert_eq!(decoded.get_full_length(), batch.get_full_length());
            batch.get_full_length()
        })
    });
    assert_eq!(lengths, [[150, 3_876, 3_923, 3_923]; 2]);
}
