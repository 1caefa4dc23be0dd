//! A faulty member adds blocks to its log that were never committed.

use std::sync::Arc;

use wulan_types::*;

use crate::Sample;
use crate::checks::*;
use crate::cluster::Cluster;
use crate::legacy_log::*;

test_samples!(version_1: VERSION_1, version_2: VERSION_2; [
    an_invalid_block_stalls_the_upgrade_and_names_its_member,
    a_valid_invented_block_is_kept_by_all,
    a_longer_invented_chain_does_not_replace_a_committed_block,
]);

/// Returns a block after `parent`, in which a batch of `bank` settles `request`.
pub fn invent_block(
    cluster: &Cluster,
    bank: ReplicaId,
    parent: &Block,
    request: Request,
) -> (Block, Batch) {
    let (keyring, old) = (cluster.open_home(bank).create_keyring(), &parent.header);
    let entries = vec![Entry::new(&request, Outcome::Settled)];
    let lane_tip = Tip { position: 1 << 20, ..Tip::default() };
    let batch = Batch::sign(&keyring, lane_tip, old.ledger_time, Vec::new(), vec![request]);
    let header = BlockHeader {
        height: old.height + 1,
        epoch: old.epoch + u64::from(old.ends_epoch),
        slot: if old.ends_epoch { 1 } else { old.slot + 1 },
        parent: old.compute_digest(&cluster.committee.cluster_id),
        entry_count: 1,
        entries_root: MerkleTree::new(&entries).get_root(),
        ends_epoch: true,
        ..old.clone()
    };
    let (batches, decision) = (vec![batch.id], BlockDecision::Version2Absent);
    (Block { header, batches, entries, decision, ..parent.clone() }, batch)
}

pub fn sign_payment(cluster: &Cluster, amount: u64) -> Request {
    let [from, to] = [3, 4].map(|number| encode_account(AccountId { bank: BankId(0), number }));
    sign_request(cluster, 0, &[&[0][..], &from, &to, &amount.to_le_bytes()].concat())
}

/// Makes the header match the rest of `block`, and appends both to the log of `bank`.
pub fn log_block(
    cluster: &Cluster,
    bank: ReplicaId,
    (mut block, batch): (Block, Batch),
) -> Arc<Block> {
    block.header.summary_digest = hash_value("summary", &(&block.batches, &block.net_positions));
    block.header.decision_digest = block.decision.compute_digest();
    let block = Arc::new(block);
    append_frame(&cluster.get_data_path(bank), BATCH, batch.get_bytes().to_vec());
    append_frame(&cluster.get_data_path(bank), BLOCK, encode(&block));
    block
}

fn decode_zeros<T: borsh::BorshDeserialize>() -> T {
    T::deserialize_reader(&mut std::io::repeat(0)).unwrap()
}

/// Returns a block whose only fault has the message `fault`.
fn forge_block(cluster: &Cluster, parent: &Block, fault: &str) -> (Block, Batch) {
    let amount = if fault == "its results" { u64::MAX } else { 1 };
    let mut bytes = sign_payment(cluster, amount).get_bytes().to_vec();
    *bytes.last_mut().unwrap() ^= u8::from(fault == "it has an invalid batch");
    let (mut block, batch) =
        invent_block(cluster, 0, parent, Request::decode(bytes.into()).unwrap());
    let mut record: Box<wulan_types::version_2::DecisionRecord> = decode_zeros();
    match fault {
        "its epoch" => block.header.epoch += 1,
        "its ledger time" => block.header.ledger_time += 15 * SECOND,
        "its batches" => block.batches.push(batch.id),
        "its decision" => record.input.reports.push(decode_zeros()),
        "it changes keys" => {
            let identity =
                cluster.open_home(0).key_history.list_identities().next().unwrap().clone();
            record.input.key_change = Some(KeyChange {
                number: cluster.committee.get_change_count() + 1,
                closed_day_count: (cluster.sample.version == 2).into(),
                members: vec![MemberChange::Update {
                    bank: BankId(1),
                    identity,
                    lane_position: 1 << 40,
                }],
            });
        }
        _ => {}
    }
    if record != decode_zeros() {
        block.decision = BlockDecision::Version2(record);
    }
    (block, batch)
}

fn an_invalid_block_stalls_the_upgrade_and_names_its_member(sample: Sample) {
    for fault in [
        "its batches",
        "its results",
        "it has an invalid batch",
        "its epoch",
        "its ledger time",
        "its decision",
        "it changes keys",
    ] {
        let mut cluster = Cluster::extract_sample(sample);
        let parent = read_last_block(&cluster, 0);
        let height = log_block(&cluster, 0, forge_block(&cluster, &parent, fault)).header.height;
        cluster.start_replicas(sample.banks);
        let expected = format!("member 0 reports the invalid block {height}: {fault}");
        cluster.assert_stalled(&sample.list_banks_except(0), &expected);
    }
}

fn a_valid_invented_block_is_kept_by_all(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let mut old_headers = read_logged_headers(&cluster);
    let invented =
        invent_block(&cluster, 0, &read_last_block(&cluster, 0), sign_payment(&cluster, 1));
    old_headers.push(log_block(&cluster, 0, invented).header.clone());
    cluster.start_all();
    check_history(&mut cluster, &old_headers);
}

fn a_longer_invented_chain_does_not_replace_a_committed_block(sample: Sample) {
    let mut cluster = Cluster::extract_sample(sample);
    let old_headers = read_logged_headers(&cluster);
    let mut parent = Arc::new(read_last_block(&cluster, 1));
    while parent.header.height <= sample.logged_height {
        cluster.clock_offset_us += 1;
        parent =
            log_block(&cluster, 1, invent_block(&cluster, 1, &parent, sign_payment(&cluster, 1)));
    }
    cluster.start_replicas(sample.banks);
    let expected =
        format!("members [0, 1] report different blocks at height {}", sample.logged_height);
    cluster.assert_stalled(sample.banks, &expected);
    cluster.absent_members = vec![1];
    cluster.start_all();
    check_history(&mut cluster, &old_headers);
}
