//! Passes each event to the part of the replica that handles it.

use wulan_mempool::Message as MempoolMessage;
use wulan_types::{Author, Control, MILLISECOND, Micros, NodeId, Recipients, Rejoin, ReplicaId};

use crate::epochs::ReceivedMessage;
use crate::executor::{Forward, Input};
use crate::handover::{handle_signature_request, serve_handover_blocks};
use crate::job::TaskResult;
use crate::path_probe::is_unresponsive;
use crate::peers::PEER_DEMAND_INTERVAL;
use crate::snapshot_chunks::LoadError;
use crate::transfer::MemorySources;
use crate::{Event, Orderer, PeerMessage, TransferRequest};

impl Orderer {
    pub(super) fn dispatch_event(&mut self, now: Micros, event: Event) {
        self.context.now = now;
        self.ticker.observe_event(&event);
        let roster = &self.context.roster;
        let find_peer = |node| roster.find_member(node).filter(|_| node != roster.own_node);
        match event {
            Event::Peer { from, key_generation, message } => match find_peer(from) {
                Some(peer) => {
                    let author =
                        Author { key_generation, ..self.context.generations.get_author(peer) };
                    self.handle_peer_message(author, message)
                }
                None if from != roster.own_node => self.handle_observer_message(from, message),
                None => {}
            },
            Event::Connected(node) => {
                let Some(peer) = find_peer(node) else { return };
                self.context.peers.get_peer_mut(peer).is_progress_current = false;
                self.context.peers.get_peer_mut(peer).archive_claim = Default::default();
                self.chain_check.handle_connected(peer);
                self.retain_statements(peer);
                self.handle_connected(peer)
            }
            Event::Environment(environment) => {
                // A frozen virtual machine learns of the pause only by a step of its wall clock.
                let step_us = environment
                    .clock_offset_us
                    .saturating_sub(self.context.environment.clock_offset_us);
                if step_us > crate::idle::MAX_CLOCK_DRIFT as i64 {
                    self.caught_up_at = None;
                    self.sealed_batches.clear();
                    self.idle.record_activity(&self.context);
                }
                self.context.set_environment(environment);
                self.mempool.set_environment(&self.context.environment);
                self.monitor.set_environment(&self.context.environment);
                // A later sample may show the next link before its `Connected` event is handled.
                for peer in self.context.keyring.get_peers() {
                    if is_unresponsive(&self.context, now, peer) {
                        self.context.peers.get_peer_mut(peer).is_progress_current = false;
                    }
                }
            }
            Event::Synced { record_count } => {
                self.context.handle_synced(record_count);
                while let Some(id) = self.context.take_synced_batch() {
                    self.mempool.handle_batch_synced(now, id);
                }
            }
            Event::BatchVerified { id, is_valid } => {
                self.mempool.handle_batch_verified(now, id, is_valid)
            }
            Event::ForwardVerified { from, requests } => {
                self.handle_forward_verified(from, requests)
            }
            Event::FromExecutor(output) => self.handle_executor_output(output.0),
            Event::Request { .. } | Event::Query { .. } | Event::FromOrderer(_) => {
                unreachable!("the driver passes no event with is_for_executor")
            }
            Event::JobFinished(result) => self.handle_task_result(result.0),
        }
    }

    /// Returns false for a message that was queued when the certificate of a key change closed its link.
    pub(super) fn is_link_current(&self, author: Author) -> bool {
        let committee = self.context.key_history.get_committee();
        author.key_generation == committee.get_key_generation(author.member)
    }

    fn handle_peer_message(&mut self, author: Author, message: PeerMessage) {
        if !self.is_link_current(author) {
            return;
        }
        let context = &mut self.context;
        let (now, from) = (context.now, author.member);
        context.peers.get_peer_mut(from).heard_at = now;
        let is_transfer = matches!(
            message,
            PeerMessage::TransferRequest { .. } | PeerMessage::TransferResponse { .. }
        );
        let is_claim = matches!(message, PeerMessage::Progress(_) | PeerMessage::KeyChanges(_));
        let (node, is_observer) = (context.get_committee().get_node(from), context.is_observer());
        match message {
            _ if is_observer && !is_transfer && !is_claim => {}
            PeerMessage::HandshakeRequest { nonce } => self.answer_handshake(author, nonce),
            // The changes follow, and catch-up must not begin before them.
            PeerMessage::HandshakeAnswer(answer)
                if answer.key_change_count > context.key_history.get_change_count() => {}
            PeerMessage::HandshakeAnswer(answer) => self.handle_handshake_answer(author, &answer),
            PeerMessage::Progress(progress) => {
                let delay = 200 * MILLISECOND + 2 * context.environment.get_quorum_round_trip();
                context.peers.record_progress(now, from, progress, delay);
                if progress.answered_peers.contains(context.keyring.own_id) {
                    context.peers.get_peer_mut(from).retained_statements.clear();
                }
                let height = progress.certified_height;
                context.peers.claimed_heights.set_statement(&context.generations, author, height);
                self.mempool.set_peer_paused(from, progress.declines_batches);
                self.offer_changes(node, progress.key_change_count);
            }
            PeerMessage::ArchivedHeights(runs) => self.record_archive_claim(from, &runs),
            PeerMessage::Probe(_) => context.peers.get_peer_mut(from).probed_at = now,
            // The handshake may need peers whose keys are new.
            PeerMessage::KeyChanges(changes) => self.handle_key_changes(from, &changes),
            // Nothing may reach the disk before the handshake has judged it. A replica that waits to
            // prune serves its peers.
            _ if self.membership.is_starting()
                && !is_observer
                && !(context.environment.awaits_space && is_transfer) => {}
            PeerMessage::EarlyReceipt(message) => {
                context.early_receipts.handle_message(now, author, message)
            }
            PeerMessage::HeaderSignature(signature) => {
                self.certifier.add_signature(author, signature)
            }
            PeerMessage::Batch(batch) => self.mempool.handle_batch(now, author, batch),
            PeerMessage::Mempool(MempoolMessage::Forward { sequence_number, requests }) => {
                context.send_input(Input::Forward(Forward { author, sequence_number, requests }))
            }
            PeerMessage::Mempool(MempoolMessage::PartyCopies { position, requests }) => {
                context.send_input(Input::PartyCopies { owner: from, position, requests })
            }
            PeerMessage::Mempool(message) => self.mempool.handle_message(now, author, message),
            // Retired keys can sign any vote and any certificate of their epochs.
            PeerMessage::Consensus { epoch, .. }
                if context.key_history.get_committee().is_retired_epoch(epoch) => {}
            PeerMessage::Consensus { epoch, message } => {
                let received = ReceivedMessage { author, epoch, message, received_at: now };
                self.epochs.handle_message(context, &mut self.mempool, received)
            }
            PeerMessage::SnapshotSignature(signature) => {
                self.snapshots.add_signature(context, from, signature)
            }
            PeerMessage::HandoverRequest { height } => {
                serve_handover_blocks(context, &self.certifier, from, height)
            }
            PeerMessage::HandoverBlocks(blocks) => {
                let (chain, height) = (&mut self.downloader.header_chain, self.state.height);
                self.handover_fetch.add_blocks(context, chain, height, blocks)
            }
            PeerMessage::UncertifiedHeaders(headers) => {
                handle_signature_request(context, from, self.snapshots.get_height(), headers)
            }
            PeerMessage::ClockReading(reading) => self.idle.add_reading(context, from, reading),
            PeerMessage::Resume => {
                context.fetches.expire_requests(now, |peer| peer == from);
                if context.peers.get_peer_mut(from).resume_limit.try_pass(now, PEER_DEMAND_INTERVAL)
                {
                    self.handle_connected(from);
                }
            }
            PeerMessage::StartMarkerRequest { nonce } => {
                let limit = &mut context.peers.get_peer_mut(from).rejoin_limit;
                if self.membership.is_admitted() && limit.try_pass(now, PEER_DEMAND_INTERVAL) {
                    let marker = context.keyring.sign_value(Rejoin::create_start_marker(nonce));
                    self.mempool.submit_control(now, Control::Rejoin(marker));
                }
            }
            PeerMessage::Rejoin(rejoin) => {
                // A key change may grant a later incarnation, and make the record a forgery.
                let may_carry = rejoin.signer == from
                    && rejoin.value.incarnation <= author.incarnation
                    && self.membership.is_admitted();
                if may_carry
                    && context
                        .peers
                        .get_peer_mut(from)
                        .rejoin_limit
                        .try_pass(now, PEER_DEMAND_INTERVAL)
                    && context.get_committee().verify_signed(&rejoin)
                {
                    self.mempool.submit_control(now, Control::Rejoin(rejoin));
                }
            }
            PeerMessage::TransferRequest { id, request } => self.serve_transfer(node, id, request),
            PeerMessage::TransferResponse { id, response } => {
                self.handle_transfer_response(author, id, response)
            }
        }
    }

    pub(super) fn serve_transfer(&mut self, node: NodeId, id: u64, request: TransferRequest) {
        let sources = MemorySources {
            snapshot: self.snapshots.committed.as_deref(),
            recent_blocks: self.history.get_recent_blocks(),
            watermark: self.state.history.get_watermark(),
        };
        self.transfer_server.handle_request(&mut self.context, sources, node, id, request);
    }

    fn handle_connected(&mut self, peer: ReplicaId) {
        if self.membership.is_starting() {
            return;
        }
        self.mempool.handle_connected(self.context.now, peer);
        self.epochs.handle_connected(&mut self.context, &mut self.mempool, peer);
        self.certifier.resend_signatures(&mut self.context, &Recipients::One(peer));
        self.snapshots.resend_signature(&mut self.context, peer);
    }

    fn handle_task_result(&mut self, result: TaskResult) {
        let context = &mut self.context;
        match result {
            TaskResult::ForExecutor(_) => unreachable!("the driver passes no event with is_for_executor"),
TaskResult::History(result) => {
                self.history.handle_result(context, &self.state.history, *result)
            }
            TaskResult::Served { peer, id, response, byte_count } => {
                self.transfer_server.handle_served(context, peer, id, response, byte_count)
            }
            TaskResult::Coded(result) => self.mempool.handle_coding_result(context.now, result),
            TaskResult::HeadersSigned(peer, signatures) => {
                for signature in signatures {
                    context.send_to_peer(peer, PeerMessage::HeaderSignature(signature));
                }
            }
            TaskResult::HeaderCompared { probe, is_different } => {
                self.chain_check.handle_comparison(context, probe, is_different)
            }
            TaskResult::ChainMarkedAsAbandoned => context.stop_replica(
                "the members have abandoned this observer's blocks; start it with an empty data directory".into(),
            ),

            TaskResult::VotesWritten => self.witnessed_votes.finish_write(),
            TaskResult::SnapshotWritten(manifest, evictions) => {
                context.send_input(Input::EvictReferences(evictions));
                self.snapshots.handle_written(context, manifest)
            }
            TaskResult::SnapshotCommitted(certificate) => {
                self.snapshots.handle_committed(certificate)
            }
            TaskResult::ChunkStored { peer, height, index, is_valid } => {
                self.snapshot_fetch.handle_chunk_stored(context, peer, height, index, is_valid)
            }
            TaskResult::SnapshotInstalled(_, Err(LoadError::MissingPages(pages))) => {
                self.snapshot_fetch.fetch_pages(context.now, pages);
                context.send_input(Input::FinishLoad(None))
            }
            TaskResult::SnapshotInstalled(certificate, loaded) => {
                self.snapshot_fetch.finish_fetch();
                if let Err(LoadError::Unsupported(version)) = loaded { context.require_rules_version(version); }
    let loaded = loaded.ok().filter(|own| self.install_snapshot(certificate, &own.state));
    self.context.send_input(Input::FinishLoad(loaded))
}
            TaskResult::ChunksLinked { height, missing } => {
                self.snapshot_fetch.handle_chunks_linked(context, height, missing)
            }
            TaskResult::PagesStored { height, indexes } => {
                self.snapshot_fetch.handle_pages_stored(height, &indexes)
            }
            TaskResult::HistoryFilled(result) => {
                let heights = result.stored_heights.iter().copied();
                self.membership.filled_height =
                    heights.fold(self.membership.filled_height, u64::max);
                self.history.repair.handle_filled(context, &result)
            }
        }
    }
}
