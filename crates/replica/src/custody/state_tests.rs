use wulan_types::testing::TestCluster;
use wulan_types::{
    AccountId, BASE_RULES_VERSION, BankId, Batch, CustodyAck, Height, LATEST_RULES_VERSION,
    Operation, ReplicaId, ReplicaSet, Request, RulesVersion, SECOND, Tip,
};

use super::state::{ACCUSATION_LIFETIME, CustodyState};

/// 31 members and one partially replicated block each second.
struct Fixture {
    cluster: TestCluster,
    state: CustodyState,
    height: Height,
    rules_version: RulesVersion,
}

fn create_fixtures() -> [Fixture; 2] {
    [BASE_RULES_VERSION, LATEST_RULES_VERSION].map(Fixture::new)
}

impl Fixture {
    fn new(rules_version: RulesVersion) -> Self {
        Self {
            cluster: TestCluster::new(31),
            state: CustodyState::new(31),
            height: 0,
            rules_version,
        }
    }

    fn create_ack(&self) -> CustodyAck {
        let (height, revision) = (self.height, self.state.get_revision());
        CustodyAck { oldest_height: 1, named_height: height, substitute_height: height, revision }
    }

    /// The members from `first_member` on acknowledge each block.
    fn execute_blocks(&mut self, block_count: u64, first_member: ReplicaId) {
        for _ in 0..block_count {
            self.height += 1;
            self.state.begin_block(self.height, SECOND, true);
            (first_member..31).for_each(|member| self.state.apply_ack(member, self.create_ack()));
            self.state.review_holders(
                &self.cluster.committee,
                self.height * SECOND,
                self.rules_version,
            );
        }
    }

    fn accuse_holder(&mut self, accuser_count: ReplicaId, holder: ReplicaId) {
        (0..accuser_count)
            .for_each(|accuser| self.state.apply_accusation(accuser, holder, self.height * SECOND));
    }

    fn list_replaced(&self, height: Height) -> Vec<ReplicaId> {
        self.state.get_replacements().get_members(height).into()
    }

    /// Returns the substitutes of a batch that names members 0 to 12.
    fn get_substitutes(&self, position: u64) -> ReplicaSet {
        let (committee, signer) =
            (&self.cluster.committee, self.cluster.create_signer("terminal", 0, 0));
        let operation = Operation::Balance { account: AccountId { bank: BankId(0), number: 0 } };
        let request = Request::sign(&*signer, &committee.cluster_id, 1, operation, &[]).unwrap();
        let (keyring, parent) =
            (self.cluster.create_keyring(0), Tip { position, ..Tip::default() });
        let batch = Batch::sign_with_holders(
            &keyring,
            parent,
            0,
            Vec::new(),
            vec![request],
            Some((0..13).collect()),
        );
        self.state.get_replacements().get_substitutes(committee, self.height, &batch)
    }
}

#[test]
fn f_accusers_replace_nobody_and_one_more_does_until_the_accusations_expire() {
    for mut fixture in create_fixtures() {
        (0..40).for_each(|holder| fixture.accuse_holder(10, holder));
        fixture.execute_blocks(10, 0);
        assert_eq!(fixture.list_replaced(Height::MAX), [0; 0]);
        fixture.accuse_holder(11, 20);
        fixture.execute_blocks(3, 0);
        assert_eq!(fixture.list_replaced(1), [20]);
        fixture.execute_blocks(ACCUSATION_LIFETIME / SECOND, 0);
        assert_eq!(fixture.list_replaced(Height::MAX), [0; 0]);
    }
}

#[test]
fn an_unresponsive_member_is_replaced_above_its_ack_and_after_an_hour_everywhere() {
    for mut fixture in create_fixtures() {
        fixture.execute_blocks(10, 0);
        fixture.execute_blocks(6, 1);
        assert_eq!((fixture.list_replaced(10), fixture.list_replaced(11)), (vec![], vec![0]));
        fixture.execute_blocks(3_600, 1);
        assert_eq!(fixture.list_replaced(1), [0]);
        fixture.execute_blocks(3, 0);
        assert_eq!(fixture.list_replaced(Height::MAX), [0; 0]);
    }
}

#[test]
fn at_most_f_members_are_replaced_and_their_substitutes_are_spread_evenly() {
    for mut fixture in create_fixtures() {
        fixture.execute_blocks(6, 2);
        let earlier: Vec<_> = (0..900).map(|position| fixture.get_substitutes(position)).collect();
        fixture.execute_blocks(6, 14);
        assert_eq!(fixture.list_replaced(Height::MAX), Vec::from_iter(0..10));
        let mut copy_counts = [0; 31];
        for (position, earlier) in (0..).zip(earlier) {
            let substitutes = fixture.get_substitutes(position);
            assert_eq!((earlier.get_count(), substitutes.get_count()), (2, 10));
            assert_eq!(substitutes.intersect(earlier), earlier);
            substitutes.list_members().for_each(|member| copy_counts[usize::from(member)] += 1);
        }
        assert!(
            copy_counts[13..].iter().all(|count| (430..570).contains(count)),
            "{copy_counts:?}"
        );
    }
}

#[test]
fn an_ack_from_before_a_replacement_does_not_cover_its_substitute_copies() {
    for mut fixture in create_fixtures() {
        fixture.execute_blocks(11, 0);
        let stale_ack = fixture.create_ack();
        assert_eq!(fixture.state.get_replicated_height(11), 11);
        fixture.state.apply_rejoin(0);
        assert!(fixture.state.is_overdue(0));
        fixture.execute_blocks(1, 1);
        (1..31).for_each(|member| fixture.state.apply_ack(member, stale_ack));
        assert_eq!(fixture.state.get_replicated_height(12), 0);
        fixture.execute_blocks(1, 1);
        assert_eq!(fixture.state.get_replicated_height(13), 13);
    }
}

#[test]
fn pruning_waits_for_the_acks_of_all_members_or_the_releases_of_more_than_f() {
    for mut fixture in create_fixtures() {
        let get_limit = |fixture: &Fixture| {
            fixture.state.get_pruning_limit(&fixture.cluster.committee, fixture.height)
        };
        fixture.execute_blocks(9, 0);
        fixture.execute_blocks(30, 1);
        assert_eq!((fixture.list_replaced(10), get_limit(&fixture)), (vec![0], 9));
        let release = CustodyAck { oldest_height: Height::MAX, ..fixture.create_ack() };
        (1..=10).for_each(|member| fixture.state.apply_ack(member, release));
        assert_eq!(get_limit(&fixture), 9);
        fixture.state.apply_ack(11, CustodyAck { oldest_height: 21, ..release });
        assert_eq!(get_limit(&fixture), 20);
    }
}

#[test]
fn late_substitute_is_replaced_from_rules_version_4_on() {
    for (rules_version, expected) in [(3, vec![0]), (4, vec![0, 1])] {
        let mut fixture = Fixture::new(rules_version);
        fixture.execute_blocks(10, 0);
        for height in 11..40 {
            fixture.height = height;
            fixture.state.begin_block(height, SECOND, true);
            let ack = fixture.create_ack();
            fixture.state.apply_ack(1, CustodyAck { substitute_height: 10, ..ack });
            (2..31).for_each(|member| fixture.state.apply_ack(member, ack));
            fixture.state.review_holders(
                &fixture.cluster.committee,
                height * SECOND,
                rules_version,
            );
        }
        assert_eq!(fixture.list_replaced(11), expected);
        assert_eq!(fixture.state.is_replaced_substitute(1), rules_version == 4);
        assert_eq!(fixture.state.get_replicated_height(39) == 39, rules_version == 4);
        fixture.execute_blocks(3, 0);
        assert_eq!(fixture.list_replaced(Height::MAX), [0; 0]);
    }
}

#[test]
fn a_jump_of_ledger_time_makes_no_member_overdue() {
    for mut fixture in create_fixtures() {
        fixture.execute_blocks(3, 0);
        for height in 4..=6 {
            fixture.state.begin_block(height, 3_600 * SECOND, true);
            fixture.state.review_holders(
                &fixture.cluster.committee,
                height * 3_600 * SECOND,
                fixture.rules_version,
            );
        }
        assert!(!fixture.state.is_overdue(0));
    }
}

#[test]
fn nobody_is_replaced_while_most_members_are_late() {
    for mut fixture in create_fixtures() {
        fixture.execute_blocks(6, 0);
        fixture.execute_blocks(12, 20);
        assert!(fixture.state.is_overdue(0));
        assert_eq!(fixture.list_replaced(Height::MAX), [0; 0]);
    }
}

#[test]
fn pruning_claim_ends_with_the_repair_of_its_author() {
    for mut fixture in create_fixtures() {
        fixture.execute_blocks(10, 0);
        let false_ack = CustodyAck { oldest_height: Height::MAX, ..fixture.create_ack() };
        fixture.state.apply_ack(30, false_ack);
        fixture.state.apply_rejoin(30);
        (0..10).for_each(|member| fixture.state.apply_ack(member, false_ack));
        assert_eq!(fixture.state.get_retained_height(&fixture.cluster.committee), 1);
    }
}

#[test]
fn accusation_ends_with_the_repair_of_its_author() {
    for mut fixture in create_fixtures() {
        fixture.execute_blocks(10, 0);
        fixture.state.apply_accusation(30, 20, 10 * SECOND);
        fixture.state.apply_rejoin(30);
        fixture.accuse_holder(10, 20);
        assert!(!fixture.state.has_failed_spot_checks(&fixture.cluster.committee, 20));
    }
}
