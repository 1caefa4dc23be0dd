//! Which statements a tally counts while members are repaired.

use wulan_types::{Author, Generations, Tally, Threshold, get_fault_bound};

fn list_statements(tally: &Tally<char>, generations: &Generations) -> Vec<(u16, char)> {
    tally.list_statements(generations).map(|(member, &statement)| (member, statement)).collect()
}

#[test]
fn new_key_or_incarnation_voids_only_the_statement_of_its_member() {
    let repairs: [fn(&mut Generations) -> bool; 2] =
        [|all| all.raise_key(1, 1), |all| all.raise_incarnation(1, 1)];
    for repair_member in repairs {
        let (mut generations, mut tally) = (Generations::new(4), Tally::default());
        for (member, statement) in [(3, 'd'), (1, 'b'), (0, 'a')] {
            assert!(tally.add_statement(&generations, member.into(), statement));
        }
        assert!(tally.reaches_threshold(&generations, Threshold::Commit));

        assert!(repair_member(&mut generations));
        assert_eq!(list_statements(&tally, &generations), [(0, 'a'), (3, 'd')]);
        assert_eq!(tally.get_statement(&generations, 1), None);
        assert_eq!(tally.get_statement(&generations, 3), Some(&'d'));
        assert_eq!(tally.count_missing(&generations, Threshold::Commit), 1);

        assert!(!tally.add_statement(&generations, 1.into(), 'x'));
        assert!(tally.add_statement(&generations, generations.get_author(1), 'c'));
        assert!(!tally.set_statement(&generations, 1.into(), 'x'));
        assert!(!repair_member(&mut generations));
        assert_eq!(list_statements(&tally, &generations), [(0, 'a'), (1, 'c'), (3, 'd')]);
    }
}

#[test]
fn statement_that_precedes_its_generation_never_counts() {
    let (mut generations, mut tally) = (Generations::new(4), Tally::default());
    for (member, key_generation, incarnation) in [(1, 1, 0), (2, 0, 1), (4, 0, 0)] {
        let author = Author { member, key_generation, incarnation };
        assert!(!tally.add_statement(&generations, author, 'x'));
    }
    assert!(generations.raise_key(1, 1) && generations.raise_incarnation(2, 1));
    assert!(!generations.raise_key(1, 0) && !generations.raise_incarnation(2, 0));
    assert_eq!(list_statements(&tally, &generations), []);
}

#[test]
fn member_counts_once_with_its_first_or_its_replaced_statement() {
    let (generations, mut tally) = (Generations::new(4), Tally::default());
    assert!(tally.add_statement(&generations, 2.into(), 'z'));
    assert!(!tally.add_statement(&generations, 2.into(), 'y'));
    assert_eq!(tally.find_highest(&generations, Threshold::Timeout), None);
    assert!(tally.add_statement(&generations, 0.into(), 'a'));
    assert!(tally.set_statement(&generations, 0.into(), 'b'));
    assert_eq!(tally.find_highest(&generations, Threshold::Timeout), Some(&'b'));
    let selected = tally.select_members(&generations, |&statement| statement == 'z');
    assert_eq!(Vec::from(selected.get_members(&generations)), [2]);
}

#[test]
fn thresholds_intersect_in_correct_members_for_every_size() {
    for replica_count in 4..=128 {
        let fault_bound = get_fault_bound(replica_count);
        let get_size = |threshold: Threshold| threshold.get_size(replica_count);
        let count_shared = |first, second| get_size(first) + get_size(second) - replica_count;
        assert!(count_shared(Threshold::Lock, Threshold::Lock) > fault_bound);
        assert!(count_shared(Threshold::Commit, Threshold::SafeValue) > fault_bound);
        assert!(count_shared(Threshold::FastCommit, Threshold::SafeValue) > 2 * fault_bound);
        assert!(get_size(Threshold::Liveness) <= replica_count - fault_bound);
        assert!(
            get_size(Threshold::BatchAvailability) - fault_bound
                >= get_size(Threshold::BatchValidity)
        );
    }
}
