use std::sync::Arc;

use wulan_types::testing::TestCluster;
use wulan_types::{
    BankId, BatchId, BlockHeader, CertifiedChange, Identity, KeyChange, KeyHistory, MemberChange,
    PublicKey, ReplicaId, compute_summary_digest,
};

use super::*;
use crate::job::Job;
use crate::transfer::download_tests::create_context;
use crate::{Action, BlockMetadata, BlockResults};

const CHANGE_HEIGHT: Height = 900;
/// They are f of ten members, and have replaced their keys at [`CHANGE_HEIGHT`].
const RETIRED_SIGNERS: [ReplicaId; 3] = [7, 8, 9];

/// The fill of member 0, which has no block.
struct Fixture {
    cluster: TestCluster,
    context: Context,
    fill: HistoryFill,
    change: KeyChange,
    segment_end: Option<(Height, Digest)>,
    /// Those of the next answer. No source supplies them.
    batches: Vec<BatchId>,
}

impl Fixture {
    fn new() -> Self {
        let cluster = TestCluster::new(10);
        let identities = cluster.genesis.list_identities();
        let members = RETIRED_SIGNERS.map(|member| {
            let signing_key = PublicKey([member as u8; 32]);
            let identity = Identity { signing_key, ..identities[usize::from(member)].clone() };
            MemberChange::Update { bank: BankId(member), identity, lane_position: 0 }
        });
        let change = KeyChange { number: 1, closed_day_count: 0, members: members.into() };
        let (context, fill) = (create_context(), HistoryFill::default());
        let mut fixture = Self {
            cluster,
            context,
            fill,
            change: change.clone(),
            segment_end: None,
            batches: Vec::new(),
        };
        let certificate = fixture.certify_header(fixture.create_header(CHANGE_HEIGHT), 1);
        let mut history = KeyHistory::clone(&fixture.context.key_history);
        let record_digest = Digest::default();
        history.add_change(&CertifiedChange { change, record_digest, certificate }).unwrap();
        fixture.context.keyring.committee = history.get_committee().clone();
        fixture.context.key_history = Arc::new(history);
        fixture
    }

    fn compute_digest(&self, header: &BlockHeader) -> Digest {
        header.compute_digest(&self.cluster.committee.cluster_id)
    }

    fn create_header(&self, height: Height) -> BlockHeader {
        let mut header = BlockHeader {
            ledger_time: 1,
            cut_digest: wulan_types::Cut::default().compute_digest(),
            summary_digest: compute_summary_digest(&[], &[], None),
            ..wulan_types::testing::create_header(height, &[])
        };
        if height == CHANGE_HEIGHT {
            header.parent = self.compute_digest(&self.create_header(height - 1));
            header.decision_digest = Some(self.change.compute_decision_digest(&Digest::default()));
            header.ends_epoch = true;
        }
        header
    }

    fn certify_header(&self, header: BlockHeader, current_signer: ReplicaId) -> BlockCertificate {
        let signers = [current_signer].into_iter().chain(RETIRED_SIGNERS);
        let sign_as =
            |id| (id, self.cluster.create_keyring(id).sign_value(header.clone()).signature);
        BlockCertificate { signatures: signers.map(sign_as).collect(), header }
    }

    fn advance_fill(&mut self) {
        let gaps = RangeInclusiveSet::from_iter([1..=1_000]);
        self.fill.advance_fill(&mut self.context, &gaps, |_| self.segment_end);
    }

    fn start_confirmation(&mut self, height: Height) {
        self.fill.open_window(&mut self.context, height..=height, Some(Tally::default()));
    }

    /// Returns whether the block is passed to the store as confirmed, or `None` if it is refused.
    fn send_answer(&mut self, source: ReplicaId, certificate: BlockCertificate) -> Option<bool> {
        let tag = BlockTag::Metadata { first_height: certificate.header.height, count: 1 };
        let results = BlockResults {
            outcomes: Vec::new(),
            generated_entries: Vec::new(),
            decision: wulan_types::BlockDecision::Absent,
        };
        let response = TransferResponse::Metadata(vec![BlockMetadata {
            certificate,
            cut: Default::default(),
            batches: std::mem::take(&mut self.batches),
            net_positions: Vec::new(),
            commitments: None,
            results: Some(results),
        }]);
        self.fill.handle_response(&mut self.context, source.into(), (tag, false), response);
        self.advance_fill();
        self.fill.is_job_running = false;
        self.context.actions.drain(..).find_map(|action| match action {
            Action::Run(Job(Task::FillHistory(blocks, _))) => Some(blocks[0].is_confirmed),
            _ => None,
        })
    }

    /// Member 1 alone vouches for `header`.
    fn is_header_agreed(&mut self, header: BlockHeader) -> bool {
        self.fill.open_window(&mut self.context, header.height..=header.height, None);
        self.send_answer(1, self.certify_header(header, 1)).unwrap()
    }

    #[track_caller]
    fn assert_only_genuine_header_is_agreed(&mut self, height: Height) {
        let header = self.create_header(height);
        assert!(!self.is_header_agreed(BlockHeader { ledger_time: 0, ..header.clone() }));
        assert!(self.is_header_agreed(header), "height {height}");
    }
}

#[test]
fn a_key_change_proves_its_own_block_and_the_parent() {
    let mut fixture = Fixture::new();
    fixture.assert_only_genuine_header_is_agreed(CHANGE_HEIGHT);
    fixture.assert_only_genuine_header_is_agreed(CHANGE_HEIGHT - 1);
    assert!(!fixture.is_header_agreed(fixture.create_header(CHANGE_HEIGHT - 2)));
}

#[test]
fn a_segment_id_proves_the_last_block_of_its_segment() {
    let mut fixture = Fixture::new();
    fixture.segment_end = Some((500, fixture.compute_digest(&fixture.create_header(500))));
    fixture.assert_only_genuine_header_is_agreed(500);
    assert!(!fixture.is_header_agreed(fixture.create_header(499)));
}

#[test]
fn no_skip_passes_an_agreed_header_above_an_unproven_block() {
    let mut fixture = Fixture::new();
    fixture.segment_end = Some((500, Digest::default()));
    fixture.start_confirmation(400);
    fixture.advance_fill();
    let (gaps, mut tried_heights) = (RangeInclusiveSet::from_iter([1..=1_000]), BTreeSet::new());
    fixture.fill.skipped_heights.clear();
    while let Some(run) = fixture.fill.skipped_heights.gaps(&(1..=1_000)).last() {
        tried_heights.insert(*run.end());
        fixture.start_confirmation(*run.end());
        fixture.fill.handle_stall(0, &gaps);
    }
    let expected = BTreeSet::from([500, CHANGE_HEIGHT - 1, CHANGE_HEIGHT]);
    assert!(tried_heights.is_superset(&expected), "{tried_heights:?}");
}

/// With the sources 1 and 2 and the signer 4, member 3's signature makes f + 1.
#[test]
fn a_signer_in_an_earlier_answer_counts_only_with_a_valid_signature_of_the_same_header() {
    for (is_valid, is_same_header) in [(true, true), (false, true), (true, false)] {
        let mut fixture = Fixture::new();
        let header = fixture.create_header(400);
        let first_header = BlockHeader { ledger_time: is_same_header.into(), ..header.clone() };
        let mut certificate = fixture.certify_header(first_header, 3);
        if !is_valid {
            certificate.signatures[0].1 = certificate.signatures[1].1;
        }
        fixture.start_confirmation(400);
        assert_eq!(fixture.send_answer(1, certificate), is_valid.then_some(false));
        let expected = is_valid && is_same_header;
        assert_eq!(
            fixture.send_answer(2, fixture.certify_header(header.clone(), 4)),
            Some(expected)
        );
        // Without member 1 or 3, the sources 2 and 5 and the signer 4 are only f.
        let expected = is_same_header;
        assert_eq!(fixture.send_answer(5, fixture.certify_header(header, 4)), Some(expected));
    }
}

#[test]
fn answers_of_sources_that_run_in_turns_add_up() {
    let mut fixture = Fixture::new();
    let header = fixture.create_header(400);
    for (source, signer, expected) in [(1, 3, false), (2, 4, true)] {
        fixture.start_confirmation(400);
        let certificate = fixture.certify_header(header.clone(), signer);
        assert_eq!(fixture.send_answer(source, certificate), Some(expected));
    }
}

#[test]
fn members_that_vouch_for_a_descendant_also_vouch_for_its_ancestor() {
    for (is_linked, distance) in [(true, 1), (true, 3), (false, 1), (false, 3)] {
        let mut fixture = Fixture::new();
        let mut headers = vec![fixture.create_header(400)];
        for height in 401..=400 + distance {
            let parent = fixture.compute_digest(headers.last().unwrap());
            headers.push(BlockHeader { parent, ..fixture.create_header(height) });
        }
        headers[0].ledger_time = is_linked.into();
        // Only the last descendant has the signer 3.
        for (header, signer) in headers[1..].iter().rev().zip([3, 1, 1]) {
            fixture.start_confirmation(header.height);
            let certificate = fixture.certify_header(header.clone(), signer);
            assert_eq!(fixture.send_answer(1, certificate), Some(false));
        }
        fixture.start_confirmation(400);
        let certificate = fixture.certify_header(headers[0].clone(), 4);
        assert_eq!(fixture.send_answer(2, certificate), Some(is_linked), "distance {distance}");
    }
}

#[test]
fn agreed_header_without_its_batches_proves_its_parent() {
    let mut fixture = Fixture::new();
    let header = fixture.create_header(400);
    fixture.batches = vec![BatchId { lane: 1, position: 1, digest: Digest::default() }];
    let child = BlockHeader {
        parent: fixture.compute_digest(&header),
        summary_digest: compute_summary_digest(&fixture.batches, &[], None),
        ..fixture.create_header(401)
    };
    fixture.segment_end = Some((401, fixture.compute_digest(&child)));
    fixture.fill.open_window(&mut fixture.context, 401..=401, None);
    assert_eq!(fixture.send_answer(1, fixture.certify_header(child, 1)), None);
    assert!(fixture.fill.downloader.get_block_mut(401).is_some());
    assert!(!fixture.is_header_agreed(BlockHeader { ledger_time: 0, ..header.clone() }));
    assert!(fixture.is_header_agreed(header), "the child's header does not count");
}

#[test]
fn passes_without_a_source_try_every_height_with_few_stalls_each() {
    let gaps = RangeInclusiveSet::from_iter([1..=1_000]);
    let mut tried_heights = BTreeSet::new();
    for pass_count in 0..1_000 {
        let mut fill = HistoryFill { pass_count, ..HistoryFill::default() };
        let mut stall_count = 0;
        while let Some(height) =
            fill.skipped_heights.gaps(&(1..=1_000)).last().map(|run| *run.end())
        {
            let (heights, denying_peers) = (height..=height, ReplicaSet::default());
            fill.window = Some(Window { heights, deadline: 0, denying_peers, confirmations: None });
            fill.handle_stall(0, &gaps);
            tried_heights.insert(height);
            stall_count += 1;
        }
        assert!(stall_count <= 30, "pass {pass_count} has {stall_count} stalls");
    }
    assert_eq!(tried_heights.len(), 1_000);
}
