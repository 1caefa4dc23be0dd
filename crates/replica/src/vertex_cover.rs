//! A minimum vertex cover of a graph of members, by branch and bound.

use wulan_types::{ReplicaId, ReplicaSet};

/// Bounds the time on the core thread, whatever faulty members claim.
const MAX_STEP_COUNT: usize = 1_000;

struct Search<'a> {
    neighbours: &'a [ReplicaSet],
    best_cover: ReplicaSet,
    step_count: usize,
}

impl Search<'_> {
    /// Extends `cover` to the edges among `remaining`.
    fn extend_cover(&mut self, cover: ReplicaSet, remaining: ReplicaSet) {
        self.step_count += 1;
        let get_neighbours = |id: ReplicaId| self.neighbours[usize::from(id)].intersect(remaining);
        let degrees = || remaining.list_members().map(|id| (get_neighbours(id).get_count(), id));
        let (max_degree, vertex) = degrees().max().unwrap_or_default();
        let edge_count = degrees().map(|(degree, _)| degree).sum::<usize>() / 2;
        let min_size = cover.get_count() + edge_count.div_ceil(max_degree.max(1));
        if min_size >= self.best_cover.get_count() {
            return;
        } else if edge_count == 0 {
            self.best_cover = cover;
            return;
        }
        // Some minimum cover has a leaf's neighbour. Any cover has `vertex` or all its neighbours.
        let (first, second) = match degrees().find(|&(degree, _)| degree == 1) {
            Some((_, leaf)) => (get_neighbours(leaf), None),
            None => (ReplicaSet::from_iter([vertex]), Some(get_neighbours(vertex))),
        };
        self.extend_cover(cover.unite(first), remaining.subtract(first));
        if let Some(second) = second.filter(|_| self.step_count < MAX_STEP_COUNT) {
            self.extend_cover(cover.unite(second), remaining.subtract(second));
        }
    }
}

/// Returns vertices that touch every edge. `neighbours` is symmetric and has no loop. The cover is
/// a minimum one unless the search exceeds `MAX_STEP_COUNT`.
pub(crate) fn find_vertex_cover(neighbours: &[ReplicaSet]) -> ReplicaSet {
    let vertices = neighbours.iter().fold(ReplicaSet::default(), |all, &own| all.unite(own));
    let mut search = Search { neighbours, best_cover: vertices, step_count: 0 };
    search.extend_cover(ReplicaSet::default(), vertices);
    search.best_cover
}

#[cfg(test)]
mod tests {
    use wulan_types::hash_value;

    use super::*;

    type Edge = (ReplicaId, ReplicaId);

    fn count_cover(vertex_count: usize, edges: &[Edge]) -> usize {
        let mut neighbours = vec![ReplicaSet::default(); vertex_count];
        for &(first, second) in edges {
            neighbours[usize::from(first)].insert(second);
            neighbours[usize::from(second)].insert(first);
        }
        let cover = find_vertex_cover(&neighbours);
        assert!(
            edges.iter().all(|&(first, second)| cover.contains(first) || cover.contains(second))
        );
        cover.get_count()
    }

    #[test]
    fn the_cover_of_every_graph_of_six_members_is_a_minimum_one() {
        let pairs =
            Vec::from_iter((0..6).flat_map(|first| (0..first).map(move |own| (first, own))));
        for mask in 0..1_u32 << pairs.len() {
            let edges = (0..pairs.len()).filter(|index| mask >> index & 1 == 1);
            let edges = Vec::from_iter(edges.map(|index| pairs[index]));
            let is_cover = |set: &u32| edges.iter().all(|own| set & (1 << own.0 | 1 << own.1) != 0);
            let expected = (0..64).filter(is_cover).map(u32::count_ones).min();
            assert_eq!(Some(count_cover(6, &edges) as u32), expected, "{edges:?}");
        }
    }

    #[test]
    fn the_claims_of_ten_liars_cost_at_most_ten_members() {
        for seed in 0..2_000_u32 {
            // Few targets give correct members more broken links than the liars have.
            let (claim_count, target_count) = (1 + seed as usize % 10, 12 + seed % 20);
            let list_claims = |liar: ReplicaId| {
                let bytes = hash_value("test", &(seed, liar)).0.into_iter().take(claim_count);
                bytes.map(move |byte| (liar, (u32::from(byte) % target_count) as ReplicaId))
            };
            let edges = (0..10).flat_map(list_claims).filter(|(liar, peer)| liar != peer);
            assert!(count_cover(31, &Vec::from_iter(edges)) <= 10, "seed {seed}");
        }
    }
}
