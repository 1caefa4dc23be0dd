//! Passes each event to the part of the replica that handles it.

use wulan_ledger::Admission;
use wulan_mempool::Message as MempoolMessage;
use wulan_types::{
    Author, ConsortiumAction, Control, Digest, MAX_STATUS_SUBJECTS, MILLISECOND, Micros, NodeId,
    Observation, Operation, Period, Query, QueryKind, Recipients, Refusal, Rejoin, ReplicaId,
    Replication, Request,
};

use crate::certifier::Certifier;
use crate::epochs::ReceivedMessage;
use crate::executor::BlockExecutor;
use crate::handover::{handle_signature_request, serve_handover_blocks};
use crate::idle::DeferredLookup;
use crate::job::TaskResult;
use crate::ledger_time::MAX_CLOCK_STEP;
use crate::path_probe::is_unresponsive;
use crate::peers::PEER_DEMAND_INTERVAL;
use crate::snapshot_chunks::LoadError;
use crate::terminal_service::{ServiceInputs, ServiceLevel, Speculation};
use crate::transfer::MemorySources;
use crate::{Action, ConnectionId, Event, PeerMessage, Replica, TransferRequest};

/// How often a request of one peer's declined forwards is verified.
const SAMPLE_INTERVAL: Micros = 10 * MILLISECOND;
/// How often a replica orders a terminal's time while ledger time is far behind it.
const TERMINAL_TIME_INTERVAL: Micros = 500 * MILLISECOND;
/// An idle replica orders a block before it answers about references at an older ledger time.
const MAX_REFERENCE_LAG: Micros = 1_000 * MILLISECOND;

pub(super) fn create_service_inputs<'a>(
    executor: &'a BlockExecutor,
    certifier: &Certifier,
    service_level: ServiceLevel,
) -> ServiceInputs<'a> {
    let (certified_height, certified_at) = (certifier.certified_height, certifier.certified_at);
    ServiceInputs {
        ledger: &executor.ledger,
        committed_height: executor.state.height,
        speculation: Speculation {
            latest_height: executor.get_tentative_height(),
            rollback_count: executor.rollback_count,
        },
        certified_height,
        certified_at,
        service_level,
    }
}

impl Replica {
    pub(super) fn dispatch_event(&mut self, now: Micros, event: Event) {
        self.context.now = now;
        self.ticker.observe_event(&event);
        self.confirm_clock_jump(&event);
        let inputs = create_service_inputs(
            &self.executor,
            &self.certifier,
            self.get_service_level(self.context.now),
        );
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
            Event::Request { connection, request } if self.context.is_observer() => {
                self.context.send_refusal(connection, request.digest, Refusal::NotReady)
            }
            Event::Request { connection, request } if self.would_stop_member(&request) => {
                self.context.send_refusal(connection, request.digest, Refusal::Busy)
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
            Event::Request { connection, request } => {
                if self.mempool.get_replication() != Replication::Full {
                    self.history.add_submitted_request(&request);
                }
                if self.terminal_service.handle_request(
                    &mut self.context,
                    &mut self.mempool,
                    &inputs,
                    connection,
                    request,
                ) {
                    self.monitor.record_observation(now, Observation::Offered);
                }
            }
            Event::Query { connection, digest, query } => {
                self.handle_query(connection, digest, query)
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
            Event::ForwardVerified { from, mut requests } => {
                requests.retain(|request| self.accepts_forwarded_request(request));
                self.mempool.handle_forward_verified(now, from, requests)
            }
            Event::JobFinished(result) => self.handle_task_result(result.0),
        }
    }

    /// Returns whether `request` would activate a rules version that a member has given up in this epoch.
    fn would_stop_member(&self, request: &Request) -> bool {
        let Operation::Consortium(approved) = &request.operation else { return false };
        matches!(approved.proposal.action, ConsortiumAction::ActivateRules { version }
            if self.executor.state.is_support_outdated(version))
            && matches!(self.executor.ledger.check_admission(request), Admission::New)
    }

    fn handle_query(&mut self, connection: ConnectionId, digest: Digest, query: Query) {
        let is_enrolled = self.executor.ledger.get_bank(&query.terminal).is_some();
        let min_reference_time = self.context.get_unix_time().saturating_sub(MAX_REFERENCE_LAG);
        let expires_at = match query.kind {
            QueryKind::Lookup { id } if is_enrolled => {
                *self.context.genesis.parameters.get_validity_window(id.created_at).end()
            }
            QueryKind::StatementSummary { period: Period::Time { until, .. }, .. }
                if is_enrolled =>
            {
                until
            }
            // Any held reference may have expired since the latest block.
            QueryKind::PaymentStatuses { ref subjects }
                if is_enrolled && subjects.len() <= MAX_STATUS_SUBJECTS =>
            {
                min_reference_time
            }
            _ => return self.answer_query(connection, digest, query),
        };
        let lookup =
            DeferredLookup { connection, digest, query, expires_at, received_at: self.context.now };
        if let Some(lookup) = self.idle.defer_lookup(&self.context, lookup) {
            self.answer_query(connection, digest, lookup.query);
        }
    }

    pub(super) fn answer_query(&mut self, connection: ConnectionId, digest: Digest, query: Query) {
        let inputs = create_service_inputs(
            &self.executor,
            &self.certifier,
            self.get_service_level(self.context.now),
        );
        self.terminal_service.handle_query(&mut self.context, &inputs, connection, digest, query)
    }

    pub(super) fn serve_queries(&mut self) {
        let service_level = self.get_service_level(self.context.now);
        let inputs = create_service_inputs(&self.executor, &self.certifier, service_level);
        self.terminal_service.serve_queries(&mut self.context, &inputs);
    }

    pub(super) fn serve_feeds(&mut self) {
        let service_level = self.get_service_level(self.context.now);
        let inputs = create_service_inputs(&self.executor, &self.certifier, service_level);
        self.terminal_service.serve_speculative_plans(&mut self.context, &inputs);
        self.terminal_service.serve_resolutions(&mut self.context, &inputs);
        self.terminal_service.serve_feeds(
            &mut self.context,
            &inputs,
            self.history.get_recent_blocks(),
        );
    }

    /// Orders the time of an enrolled terminal if ledger time waits for one that agrees with it.
    fn confirm_clock_jump(&mut self, event: &Event) {
        let (terminal, time) = match event {
            Event::Request { request, .. } => (&request.id.terminal, request.id.created_at),
            Event::Query { query, .. } => (&query.terminal, query.created_at),
            _ => return,
        };
        let now = self.context.now;
        if time.saturating_sub(self.executor.state.ledger_time) > MAX_CLOCK_STEP
            && time.abs_diff(self.context.get_unix_time()) <= MAX_CLOCK_STEP
            && self.is_serving()
            && self.executor.ledger.get_bank(terminal).is_some()
            && self.terminal_time_limit.try_pass(now, TERMINAL_TIME_INTERVAL)
        {
            self.mempool.submit_control(now, Control::TerminalTime(time));
        }
    }

    fn handle_peer_message(&mut self, author: Author, message: PeerMessage) {
        let context = &mut self.context;
        let (now, from) = (context.now, author.member);
        // The message was queued when the certificate of a key change closed its link.
        if author.key_generation != context.key_history.get_committee().get_key_generation(from) {
            return;
        }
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
                self.handle_forward(author, sequence_number, requests)
            }
            PeerMessage::Mempool(MempoolMessage::PartyCopies { position, requests }) => {
                self.history.add_party_copies(context, from, position, requests)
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
                let (chain, height) =
                    (&mut self.downloader.header_chain, self.executor.state.height);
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
            watermark: self.executor.state.history.get_watermark(),
        };
        self.transfer_server.handle_request(&mut self.context, sources, node, id, request);
    }

    fn accepts_forwarded_request(&self, request: &Request) -> bool {
        let (ledger, refused_banks) =
            (&self.executor.ledger, &self.mempool.get_inputs().refused_banks);
        let is_refused = |bank| refused_banks.contains(&bank);
        matches!(ledger.check_admission(request), Admission::New)
            && (refused_banks.is_empty()
                || !ledger.get_owner(&request.id.terminal).is_some_and(is_refused))
    }

    /// Drops the requests that cannot execute, which every replica would otherwise store.
    fn handle_forward(&mut self, author: Author, sequence_number: u64, mut requests: Vec<Request>) {
        let sample =
            requests.extract_if(.., |request| !self.accepts_forwarded_request(request)).last();
        let Some(request) = sample.filter(|_| requests.is_empty()) else {
            let forward = MempoolMessage::Forward { sequence_number, requests };
            return self.mempool.handle_message(self.context.now, author, forward);
        };
        let (now, from) = (self.context.now, author.member);
        let decline = MempoolMessage::Decline { sequence_number };
        self.context.send_to_peer(from, PeerMessage::Mempool(decline));
        // A sample is still verified, because the driver suspends the sender of an invalid one.
        if self.context.peers.get_peer_mut(from).sample_limit.try_pass(now, SAMPLE_INTERVAL) {
            let requests = vec![request];
            self.context.actions.push(Action::VerifyForward { from, requests });
        }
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
            TaskResult::Read(usage, outcome) => {
                if let Some(answer) = self.terminal_service.finish_read(context, usage, outcome) {
                    self.history.complete_answer(context, answer);
                }
            }
            TaskResult::History(result) => {
                self.history.handle_result(context, &self.executor.state.history, *result)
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
            TaskResult::CheckpointWritten => {}
            TaskResult::VotesWritten => self.witnessed_votes.finish_write(),
            TaskResult::ReferencesPrefetched(batches, extents) => {
                self.prefetcher.finish_job();
                self.executor.prefetched_batches.extend(batches);
                self.executor.ledger.add_prefetched_extents(extents)
            }
            TaskResult::ReferencesRead(height, extents) => {
                self.handle_references_read(height, extents)
            }
            TaskResult::SnapshotWritten(manifest, evictions) => {
                self.executor.ledger.evict_references(evictions);
                self.snapshots.handle_written(context, manifest)
            }
            TaskResult::SnapshotCommitted(certificate) => {
                self.snapshots.handle_committed(certificate)
            }
            TaskResult::ChunkStored { peer, height, index, is_valid } => {
                self.snapshot_fetch.handle_chunk_stored(context, peer, height, index, is_valid)
            }
            TaskResult::SnapshotInstalled(certificate, executor) => {
                self.snapshot_fetch.finish_fetch();
                match executor {
                    Ok(executor) => self.install_snapshot(certificate, *executor),
                    Err(LoadError::Unsupported(version)) => {
                        _ = context.require_rules_version(version)
                    }
                    Err(LoadError::Damaged | LoadError::Unavailable(_)) => {}
                }
            }
            TaskResult::ChunksLinked { height, missing } => {
                self.snapshot_fetch.handle_chunks_linked(context, &self.executor, height, missing)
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
