//! The repair of blocks that few members have, or none.

use std::ops::RangeInclusive;

use wulan_lab::simulation::{ChangeKind, Plan, PlannedChange, Transit};
use wulan_replica::MemberHealth::{Healthy, MissingHistory};
use wulan_replica::{PeerMessage, TransferRequest, TransferResponse};
use wulan_types::*;

use crate::health::{check_status, collect_statuses, create_history_plan};

/// Drops the requests for skipped blocks below `end_height`.
fn drop_history_requests(transit: &mut Transit, end_height: Height) {
    transit.drop_if(matches!(
        transit.message,
        PeerMessage::TransferRequest { request: TransferRequest::Metadata { with_results: true, first_height, .. }, .. } if first_height < end_height
    ));
}

#[test]
fn restored_member_counts_as_faulty_until_it_has_the_fully_replicated_history() {
    let plan = create_history_plan(4, 40 * SECOND, &[(3, 10)]);
    for status in collect_statuses(&plan, |transit| drop_history_requests(transit, Height::MAX)) {
        check_status(&status, None, 0, [Healthy, Healthy, Healthy, MissingHistory]);
    }
    let plan = create_history_plan(4, 15 * SECOND, &[(3, 10)]);
    check_status(&collect_statuses(&plan, |_| {})[0], None, 1, [Healthy; 4]);
}

/// Member 3 is wiped after a `kind` change of member 1. No peer has the blocks 20 to 24, and only the first
/// `source_count` members the lower ones, of which member 1's first key has signed those from `first_signed_height` on.
/// Returns the blocks that member 3 lacks, and the fault margin.
fn restore_below_gap(
    kind: ChangeKind,
    first_signed_height: Height,
    source_count: ReplicaId,
) -> (Vec<RangeInclusive<Height>>, i64) {
    restore_beside_forger(kind, first_signed_height, source_count, None)
}

/// Like [`restore_below_gap`], but `forger` alters the headers that it sends.
fn restore_beside_forger(
    kind: ChangeKind,
    first_signed_height: Height,
    source_count: ReplicaId,
    forger: Option<ReplicaId>,
) -> (Vec<RangeInclusive<Height>>, i64) {
    let source_gaps = vec![vec![20..=24]; source_count.into()];
    restore_from_sources(kind, first_signed_height, &source_gaps, forger)
}

/// Like [`restore_beside_forger`], with the gaps of the sources 0, 2 and 1 in `source_gaps`. The
/// first two serve their own signature beside the retired one, so each vouches for a block only once.
fn restore_from_sources(
    kind: ChangeKind,
    first_signed_height: Height,
    source_gaps: &[Vec<RangeInclusive<Height>>],
    forger: Option<ReplicaId>,
) -> (Vec<RangeInclusive<Height>>, i64) {
    run_restore(&create_restore_plan(kind), 20..=24, first_signed_height, source_gaps, forger)
}

fn create_restore_plan(kind: ChangeKind) -> Plan {
    let mut plan = create_history_plan(4, 60 * SECOND, &[(3, 10)]);
    plan.changes.push(PlannedChange { start: 6 * SECOND, bank: 1, kind });
    plan
}

/// Like [`restore_from_sources`], with `lost_heights` in place of 20 to 24.
fn run_restore(
    plan: &Plan,
    lost_heights: RangeInclusive<Height>,
    first_signed_height: Height,
    source_gaps: &[Vec<RangeInclusive<Height>>],
    forger: Option<ReplicaId>,
) -> (Vec<RangeInclusive<Height>>, i64) {
    let statuses = collect_statuses(plan, |transit| match &mut transit.message {
        PeerMessage::TransferResponse { response: TransferResponse::Metadata(blocks), .. }
            if transit.time > 10 * SECOND =>
        {
            let is_stored = |height| match source_gaps.get([0, 2, 1, 3][usize::from(transit.from)])
            {
                Some(gaps) => !gaps.iter().any(|gap| gap.contains(&height)),
                None => height > *lost_heights.end(),
            };
            blocks.truncate(
                blocks.iter().take_while(|own| is_stored(own.certificate.header.height)).count(),
            );
            let certificates = blocks.iter_mut().map(|block| &mut block.certificate);
            for certificate in
                certificates.filter(|certificate| certificate.header.height < *lost_heights.start())
            {
                // With the real parent digest, a forged header would vouch for that parent.
                certificate.header.parent.0[0] ^= u8::from(forger == Some(transit.from));
                let digest = certificate.header.compute_digest(&transit.keys.committee.cluster_id);
                let signers = match (certificate.header.height < first_signed_height, transit.from)
                {
                    (true, _) => [0, 2],
                    (false, 2) => [1, 2],
                    (false, _) => [0, 1],
                };
                let sign_as =
                    |id| (id, transit.keys.create_signer("signing", id, 0).sign_digest(&digest));
                certificate.signatures = signers.map(sign_as).into();
            }
        }
        PeerMessage::TransferRequest { request: TransferRequest::Batches(ids), .. }
            if transit.time > 10 * SECOND =>
        {
            ids.truncate(ids.iter().take_while(|own| !lost_heights.contains(&own.0)).count());
        }
        _ => {}
    });
    let gaps = statuses[3].history.incomplete_heights.iter().map(HeightRange::get_heights);
    (gaps.collect(), statuses[0].fault_margin)
}

#[test]
fn blocks_below_a_gap_are_fetched_if_their_signers_have_kept_their_keys() {
    assert_eq!(restore_below_gap(ChangeKind::Addresses, 1, 1), (vec![20..=24], 0));
    assert_eq!(restore_below_gap(ChangeKind::Rotation, 20, 1), (vec![20..=24], 0));
}

/// Member 0 may have forged them with the retired key. Block 25 proves those up to 15.
#[test]
fn blocks_below_a_gap_that_a_retired_key_signs_are_not_stored_and_count_as_one_fault() {
    assert_eq!(restore_beside_forger(ChangeKind::Rotation, 1, 1, Some(0)), (vec![1..=24], 0));
    assert_eq!(restore_below_gap(ChangeKind::Rotation, 1, 1), (vec![16..=24], 0));
    assert_eq!(restore_below_gap(ChangeKind::Rotation, 17, 1), (vec![17..=24], 0));
}

/// One of two sources is correct, so their equal answers prove the blocks.
#[test]
fn blocks_below_a_gap_are_fetched_if_more_than_f_members_store_them() {
    let (gaps, _) = restore_below_gap(ChangeKind::Rotation, 1, 2);
    assert_eq!(gaps, [20..=24], "blocks that f + 1 members store are not fetched");
}

/// Member 0 has signed them with its current key, and member 1 alone stores them.
#[test]
fn blocks_below_a_gap_are_fetched_if_a_signer_and_another_source_vouch_for_them() {
    let source_gaps = [vec![1..=24], vec![1..=24], vec![20..=24]];
    let (gaps, _) = restore_from_sources(ChangeKind::Rotation, 1, &source_gaps, None);
    assert_eq!(gaps, [20..=24]);
}

/// Only member 0 stores the blocks 16 to 19, and only member 2 the blocks 10 and 11.
#[test]
fn blocks_that_more_than_f_members_store_are_fetched_below_two_unprovable_runs() {
    let source_gaps = [vec![10..=15, 20..=24], vec![12..=24]];
    let (gaps, _) = restore_from_sources(ChangeKind::Rotation, 1, &source_gaps, None);
    assert_eq!(gaps, [10..=24]);
}

#[test]
fn blocks_below_a_gap_need_equal_headers_from_more_than_f_members() {
    for (source_count, expected) in [(2, 16..=24), (3, 20..=24)] {
        let (gaps, _) = restore_beside_forger(ChangeKind::Rotation, 1, source_count, Some(0));
        assert_eq!(gaps, [expected], "source_count {source_count}");
    }
}

/// Block 64 has one peak, which ends in the lost block and so proves nothing.
#[test]
fn blocks_below_a_gap_are_fetched_up_to_the_last_agreed_segment_id() {
    for (max_segment_duration_s, has_segment_below_gap) in [(3_600, false), (1, true)] {
        let mut plan = create_restore_plan(ChangeKind::Rotation);
        plan.parameters.retention =
            Some(RetentionPolicy { max_segment_duration_s, ..RetentionPolicy::default() });
        let (gaps, _) = run_restore(&plan, 63..=63, 1, &[vec![63..=63]], None);
        let [gap] = &gaps[..] else { panic!("the gaps are {gaps:?}, expected one") };
        assert_eq!((*gap.start() > 1, *gap.end()), (has_segment_below_gap, 63), "{gap:?}");
    }
}

/// Member 0 alone has the lower blocks, and only the metadata of block 63.
#[test]
fn stored_child_proves_the_blocks_below_one_without_batches() {
    let mut results = (1..=8).map(|seed| {
        let plan = Plan { seed, ..create_restore_plan(ChangeKind::Rotation) };
        run_restore(&plan, 63..=63, 1, &[vec![]], None).0
    });
    // In some seeds block 63 has no batch, so nothing is lost.
    assert_eq!(results.find(|gaps| !gaps.is_empty()), Some(vec![63..=63]));
}
