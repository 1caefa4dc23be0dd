//! The rate at which a saturated replica fetches the remittances of answers (B601).

use std::sync::Arc;

use wulan_types::testing::{TestCluster, create_bare_block};
use wulan_types::{AccountId, Batch, MILLISECOND, Micros, Operation, Payload, Recipients};
use wulan_types::{ReplicaId, SECOND, Tip};

use super::*;
use crate::context::Context;
use crate::history::{History, PayloadCollector};
use crate::transfer::download_tests::{create_context, create_member_context};
use crate::transfer::{FetchTag, TransferServer, take_request};
use crate::{Action, PeerMessage, TransferRequest, TransferResponse};

const OWNER: ReplicaId = 1;
const PAYEE: BankId = BankId(2);
const DURATION: Micros = 10 * SECOND;
/// With 24 remittances of 10 KB in each block, the payee receives 12 MB a second.
const BLOCK_INTERVAL: Micros = 20 * MILLISECOND;
const BLOCK_COUNT: u64 = DURATION / BLOCK_INTERVAL;
const PAGE_BLOCK_COUNT: u64 = 4;

fn create_credit_batch() -> Arc<Batch> {
    let cluster = TestCluster::new(10);
    let signer = cluster.create_signer("terminal", 1, 0);
    let [from, to] = [BankId(1), PAYEE].map(|bank| AccountId { bank, number: 0 });
    let sign_credit = |amount| {
        let (transfer, time) = (Operation::Transfer { from, to, amount }, (1 << 50) + amount);
        Request::sign_for_committee(&*signer, &cluster.committee, time, 1, transfer, &[7; 10_000])
    };
    let requests = (1..=24).map(|amount| sign_credit(amount).unwrap()).collect();
    Batch::sign_coded(&cluster.create_keyring(OWNER), Tip::default(), 0, Vec::new(), requests)
        .into()
}

/// A saturated owner, whose every response also goes to a second reader.
struct Owner {
    context: Context,
    server: TransferServer,
}

impl Owner {
    fn new(min_served_bytes_per_s: u64) -> Self {
        let mut context = create_member_context(OWNER);
        context.config.min_served_bytes_per_s = min_served_bytes_per_s;
        context.load_permille = 1_000;
        Self { context, server: TransferServer::default() }
    }

    fn serve_response(&mut self, id: u64, response: &TransferResponse) {
        let byte_count = borsh::object_length(response).unwrap();
        for peer in [3, 0] {
            self.server.handle_served(&mut self.context, peer, id, response.clone(), byte_count);
        }
    }

    /// Returns the responses for the first reader that are due.
    fn take_responses(&mut self) -> Vec<(u64, TransferResponse)> {
        self.server.send_responses(&mut self.context);
        let parse_action = |action| match action {
            Action::Send {
                to: Recipients::One(0),
                message: PeerMessage::TransferResponse { id, response },
            } => Some((id, response)),
            _ => None,
        };
        self.context.actions.drain(..).filter_map(parse_action).collect()
    }
}

/// Executes [`BLOCK_COUNT`] blocks, while `reader` asks for one page after another, without regard
/// to the latest block. Returns how many blocks' remittances it received. `bytes_per_s` is the owner's
/// guaranteed rate.
fn count_fetched_blocks(reader: BankId, bytes_per_s: u64) -> u64 {
    let (mut context, mut history) = (create_context(), History::default());
    context.load_permille = 1_000;
    let batch = create_credit_batch();
    let (share, mut fetched_count) = (batch.create_share(0).unwrap(), 0);
    let mut owner = Owner::new(bytes_per_s);
    for now in (0..DURATION).step_by(10 * MILLISECOND as usize) {
        (context.now, owner.context.now) = (now, now);
        (1..10).for_each(|peer| context.peers.get_peer_mut(peer).heard_at = now);
        if now % BLOCK_INTERVAL == 0 {
            let block = create_bare_block(1 + now / BLOCK_INTERVAL, Vec::new());
            let payloads = PayloadCollector::default().add_block(
                &crate::executor::Context::new(&context),
                &block.into(),
                std::slice::from_ref(&share),
            );
            history.add_block(now, payloads.unwrap());
            owner.server.handle_executed(&owner.context, std::slice::from_ref(&batch));
        }
        for action in std::mem::take(&mut context.actions) {
            let Action::Send { to: Recipients::One(peer), message } = action else { continue };
            let PeerMessage::TransferRequest { id, request: TransferRequest::Payloads(keys) } =
                message
            else {
                continue;
            };
            let payload = Payload::Requests(batch.list_full_requests().collect());
            let response = TransferResponse::Payloads(vec![Some(payload); keys.len()]);
            assert_eq!(peer, OWNER);
            owner.serve_response(id, &response);
        }
        for (id, response) in owner.take_responses() {
            if let Some((FetchTag::Payloads(fetch_id, indexes), is_late)) =
                take_request(&mut context, OWNER, id, &response)
            {
                let tag = (fetch_id, indexes);
                history.fetcher.handle_response(&mut context, OWNER, tag, is_late, response);
            }
        }
        for fetch in history.fetcher.advance_fetches(&mut context) {
            fetched_count += fetch.payloads.len() as u64;
        }
        if history.get_deadline().is_none() {
            let heights = fetched_count + 1..=fetched_count + PAGE_BLOCK_COUNT;
            let missing =
                heights.map(|height| MissingPayload::for_requests(height, &share, |_| true));
            let answer = IncompleteAnswer {
                connection: 0,
                bank: reader,
                digest: Digest::default(),
                draft: Draft::Receipts(ReceiptDraft::default()),
                missing_payloads: missing.flatten().collect(),
            };
            history.complete_answer(&mut context, answer.into());
        }
    }
    fetched_count
}

#[test]
fn reader_keeps_up_with_credits_above_the_background_rate() {
    let block_count = count_fetched_blocks(PAYEE, u64::MAX);
    assert!(block_count >= BLOCK_COUNT, "fetched {block_count} of {BLOCK_COUNT} blocks");
}

#[test]
fn reader_without_payments_gets_only_the_background_rate() {
    // That rate is a third of the traffic.
    let block_count = count_fetched_blocks(BankId(3), u64::MAX);
    let expected = BLOCK_COUNT / 4..BLOCK_COUNT * 2 / 5;
    assert!(expected.contains(&block_count), "fetched {block_count} of {BLOCK_COUNT} blocks");
}

/// Two readers share the guaranteed rate of the saturated owner.
#[test]
fn reader_keeps_up_with_credits_above_the_rate_of_a_saturated_owner() {
    let bytes_per_s = crate::ReplicaConfig::default().min_served_bytes_per_s;
    let block_count = count_fetched_blocks(PAYEE, bytes_per_s);
    assert!(block_count >= BLOCK_COUNT, "the feed falls behind: {block_count} of {BLOCK_COUNT}");
}
