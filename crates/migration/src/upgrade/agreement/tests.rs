use std::collections::BTreeSet;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wulan_types::testing::TestCluster;

use super::*;

const STEP: Micros = 100 * MILLISECOND;
/// Until then, messages are lost and members restart.
const STABLE_TIME: Micros = 120 * SECOND;

fn create_candidate(position: u64) -> Candidate {
    Candidate { boundary: Tip { position, ..Tip::default() }, report_digests: Vec::new() }
}

/// Proposes a block of its own, and accepts any.
struct Source(ReplicaId);

impl CandidateSource for Source {
    fn create_candidate(&mut self) -> io::Result<Option<Candidate>> {
        Ok(Some(create_candidate(self.0.into())))
    }

    fn verify_candidate(&mut self, _: &Candidate) -> io::Result<bool> {
        Ok(true)
    }
}

/// Supports whatever `victim` has prepared or committed, and proposes another block to each member.
fn forge_status(
    keyring: &Keyring,
    victim: &AgreementStatus,
    random: &mut ChaCha8Rng,
) -> AgreementStatus {
    AgreementStatus {
        requested_view: *[victim.requested_view, View::MAX].choose(random).unwrap(),
        proposal: Some(create_candidate(random.random_range(0..2))),
        prepare: victim.prepare.as_ref().map(|prepare| keyring.sign_value(prepare.value)),
        certificate: Some((Ballot { view: victim.view, boundary: Tip::default() }, Vec::new())),
        ..victim.clone()
    }
}

/// Returns the decisions of the correct members. The f faulty ones fall silent at [`STABLE_TIME`].
fn run_agreement(member_count: usize, seed: u64) -> BTreeSet<Option<Tip>> {
    let (cluster, mut random) = (TestCluster::new(member_count), ChaCha8Rng::seed_from_u64(seed));
    let keyrings = Vec::from_iter(cluster.committee.get_ids().map(|id| cluster.create_keyring(id)));
    let correct_count = member_count - cluster.committee.get_fault_bound();
    let mut members =
        Vec::from_iter((0..correct_count).map(|_| Agreement::new(AgreementStatus::default())));
    let (mut decisions, delivery_rate) = (BTreeSet::new(), random.random_range(0.02..0.2));
    for now in (0..2 * STABLE_TIME).step_by(STEP as usize) {
        let is_stable = now >= STABLE_TIME;
        for (index, keyring) in keyrings[..correct_count].iter().enumerate() {
            for peer in keyring.get_peers() {
                let status = match members.get(usize::from(peer)) {
                    _ if !is_stable && !random.random_bool(delivery_rate) => continue,
                    Some(sender) => sender.own_status.clone(),
                    None if is_stable => continue,
                    None => forge_status(
                        &keyrings[usize::from(peer)],
                        &members[index].own_status,
                        &mut random,
                    ),
                };
                members[index].add_status(now, &cluster.committee, peer, status);
            }
            members[index].advance_views(now, keyring, &mut Source(keyring.own_id)).unwrap();
            decisions.extend(members[index].decision.map(Some));
            if !is_stable && random.random_bool(0.002) {
                members[index] = Agreement::new(members[index].own_status.clone());
            }
        }
    }
    decisions.into_iter().chain(members.iter().map(|member| member.decision)).collect()
}

#[test]
fn correct_members_decide_one_block_despite_equivocation_loss_and_restarts() {
    for seed in 0..300 {
        let decisions = run_agreement([4, 4, 6, 7][seed as usize % 4], seed);
        assert!(decisions.len() == 1 && !decisions.contains(&None), "seed {seed}: {decisions:?}");
    }
}
