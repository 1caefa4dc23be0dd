//! The first start on the data of an earlier release, which `docs/upgrades.md` describes.
//!
//! A member replays its legacy log, agrees with its peers on the last legacy block, the *boundary*,
//! certifies the blocks up to it, and converts the state after it into a version 5 snapshot. The
//! caller carries the messages and supplies the time. Disk access is synchronous.

mod agreement;
mod boundary;
mod candidates;
mod certifier;
mod chain;
mod conversion;
mod directory;
mod fetcher;
mod message;
mod outline;
mod peers;
mod pool;
mod replay;
mod responder;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use wulan_storage::{Log, Recovery, StorageConfig, StorageError};
use wulan_types::{
    Digest, Genesis, IntervalLimit, KeyHistory, Keyring, MILLISECOND, Micros, Recipients,
    ReplicaId, SECOND, Signature, Signed, SnapshotManifest, Threshold, Tip, hash_value,
};

use self::agreement::{Agreement, SILENCE_TIMEOUT};
use self::candidates::{Candidates, Reports};
use self::certifier::{Certifier, WINDOW_LENGTH, require_certified_blocks};
use self::chain::Chain;
use self::directory::LegacyFiles;
pub use self::directory::is_upgrade_pending;
use self::fetcher::Fetcher;
pub use self::message::is_upgrade_message;
use self::message::{Completion, Message, Request, Status};
use self::peers::Peer;
use self::pool::MAX_UNCERTIFIED_BLOCKS;
use self::responder::BlockServer;
pub use self::responder::UpgradeResponder;
use crate::history::{LegacyDirectory, open_legacy_history};

const STATUS_INTERVAL: Micros = 200 * MILLISECOND;
/// Between two searches for the boundary, and after one that has lacked data.
const SEARCH_INTERVAL: Micros = 500 * MILLISECOND;
const FETCH_INTERVAL: Micros = 30 * MILLISECOND;
/// A member that gets no further for this long after the others' upgrade fetches their snapshot instead.
const CATCH_UP_TIMEOUT: Micros = 3 * SECOND;

/// What an upgrade needs from its node.
#[derive(Clone)]
pub struct UpgradeSetup {
    pub data_directory: PathBuf,
    pub genesis: Arc<Genesis>,
    pub keyring: Keyring,
    pub key_history: KeyHistory,
    pub storage: StorageConfig,
    /// The members whose logs of versions 1 and 2 are not awaited.
    pub absent_members: BTreeSet<ReplicaId>,
    /// Receives a description of each step for the operator.
    pub report_progress: Arc<dyn Fn(&str) + Send + Sync>,
}

/// One member's upgrade. It holds the data directory's lock until it is dropped.
pub struct Upgrade {
    setup: UpgradeSetup,
    /// Follows the key changes.
    keyring: Keyring,
    files: LegacyFiles,
    legacy_history: Option<LegacyDirectory>,
    chain: Chain,
    /// A snapshot is committed through the running log.
    _log: Log,
    log_end: Tip,
    own_report_digest: Digest,
    reports: Reports,
    agreement: Agreement,
    certifier: Certifier,
    fetcher: Fetcher,
    server: BlockServer,
    peers: BTreeMap<ReplicaId, Peer>,
    /// The converted snapshot, with the own signature.
    snapshot: Option<Signed<SnapshotManifest>>,
    completion: Option<Completion>,
    is_finished: bool,
    /// When the certified height last rose, and what has been fetched since.
    progressed_at: Micros,
    fetched_bytes: usize,
    /// When a peer was first found to have a copy of the own directory.
    copy_found_at: Option<Micros>,
    sent_status: Option<Status>,
    status_limit: IntervalLimit,
    searched_at: Micros,
    is_search_fetching: bool,
    outbox: Vec<(Recipients, Vec<u8>)>,
}

fn convert_storage_error(error: StorageError) -> io::Error {
    match error {
        StorageError::Io(error) => error,
        error => io::Error::other(error),
    }
}

impl Upgrade {
    /// Starts or resumes the upgrade of a directory for which [`is_upgrade_pending`] holds.
    /// After any error of this type, such as a full disk, the caller may drop it and begin again.
    pub fn open_directory(setup: UpgradeSetup) -> io::Result<Self> {
        let (keyring, absent_members) = (setup.keyring.clone(), &setup.absent_members);
        let (member_count, fault_bound) =
            (keyring.committee.get_size(), keyring.committee.get_fault_bound());
        if absent_members.len() > fault_bound
            || absent_members.iter().any(|&id| usize::from(id) >= member_count)
        {
            return Err(io::Error::other(format!(
                "upgrade_absent_members is {absent_members:?}, expected at most {fault_bound} indexes below {member_count}"
            )));
        }
        let (directory, cluster_id) = (&setup.data_directory, keyring.committee.cluster_id);
        let files = LegacyFiles::move_aside(directory, cluster_id, keyring.own_id)?;
        // The reserve exists so that steps such as this one can end.
        let config = StorageConfig { reserve_bytes: Some(0), ..setup.storage.clone() };
        let disk = Recovery::open_directory(directory, cluster_id, keyring.own_id, config)
            .map_err(convert_storage_error)?;
        let store = disk.get_store();
        let log = disk.start_log(Box::new(drop)).map_err(convert_storage_error)?;
        let (mut chain, report) = replay::replay_log(&setup, &files, store)?;
        chain.restore_stored_blocks()?;
        files.read_tails()?.into_iter().for_each(|tail| _ = chain.add_tail(tail));
        let (log_end, report) = (report.log_end, keyring.sign_value(report));
        let own_report_digest = hash_value("signed-upgrade-report", &report);
        Ok(Self {
            legacy_history: open_legacy_history(directory)?,
            agreement: Agreement::new(files.read_votes()?),
            setup,
            keyring,
            files,
            chain,
            _log: log,
            log_end,
            own_report_digest,
            reports: Reports {
                by_digest: [(own_report_digest, report)].into(),
                ..Reports::default()
            },
            certifier: Certifier::default(),
            fetcher: Fetcher::default(),
            server: BlockServer::default(),
            peers: BTreeMap::new(),
            snapshot: None,
            completion: None,
            is_finished: false,
            progressed_at: 0,
            fetched_bytes: 0,
            copy_found_at: None,
            sent_status: None,
            status_limit: IntervalLimit::default(),
            searched_at: 0,
            is_search_fetching: false,
            outbox: Vec::new(),
        })
    }

    /// Returns the known key changes. The caller stores new ones before its next call of [`Self::run_step`].
    pub fn get_key_history(&self) -> &KeyHistory {
        &self.chain.keys
    }

    /// Returns whether a replica can start on the directory.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    /// Does the work that is due, and returns the frames to send. `now` is monotonic.
    pub fn run_step(
        &mut self,
        now: Micros,
        unix_time: Micros,
    ) -> io::Result<Vec<(Recipients, Vec<u8>)>> {
        self.follow_key_changes();
        if !self.has_copied_directory(now)? {
            self.convert_state(now)?;
            self.certify_blocks(now)?;
            self.advance_agreement(now, unix_time)?;
            self.send_requests(now);
        }
        self.send_status(now);
        (self.setup.report_progress)(&self.describe_progress());
        Ok(std::mem::take(&mut self.outbox))
    }

    fn get_boundary(&self) -> Option<Tip> {
        self.completion.as_ref().map(Completion::get_boundary).or(self.agreement.decision)
    }

    fn describe_progress(&self) -> String {
        let height = self.chain.get_height();
        match (self.get_boundary(), &self.reports.obstacle) {
            _ if self.keyring.has_retired_key() => {
                "a change has retired the keys of this replica".into()
            }
            _ if self.snapshot.is_some() => "waiting for the peers to convert the state".into(),
            (Some(boundary), _) => format!("certified {height} of {} blocks", boundary.position),
            (None, Some(obstacle)) => obstacle.to_string(),
            (None, None) => {
                format!("voting on the last block, in view {}", self.agreement.own_status.view)
            }
        }
    }

    fn send_message(&mut self, recipients: Recipients, message: &Message) {
        self.outbox.push((recipients, message.encode_frame()));
    }

    fn compute_directory_digest(&self, member: ReplicaId) -> Digest {
        hash_value("directory", &(member, self.files.layout.secret))
    }

    /// Release 0.1.0 recorded no owner, so neither replica knows which of them has the copy. Each
    /// stops once the other has had the time to notice.
    fn has_copied_directory(&mut self, now: Micros) -> io::Result<bool> {
        let mut peers = self.peers.iter().filter(|(id, _)| !self.setup.absent_members.contains(id));
        let Some((peer, _)) =
            peers.find(|(_, peer)| peer.has_same_directory && self.files.manifest.owner.is_none())
        else {
            return Ok(false);
        };
        match now < *self.copy_found_at.get_or_insert(now) + SECOND {
            true => Ok(true),
            false => Err(io::Error::other(format!(
                "this data directory and that of member {peer} are copies of each other; restore or empty the one that is not its member's own, and start both replicas again"
            ))),
        }
    }

    /// Forgets what retired keys have said.
    fn follow_key_changes(&mut self) {
        let previous =
            std::mem::replace(&mut self.keyring.committee, self.chain.keys.get_committee().clone());
        for peer in self.keyring.get_peers() {
            if previous.get_key_generation(peer) != self.keyring.committee.get_key_generation(peer)
            {
                self.peers.remove(&peer);
                self.agreement.remove_status(peer);
                self.reports.by_digest.retain(|_, report| report.signer != peer);
            }
        }
    }

    fn certify_blocks(&mut self, now: Micros) -> io::Result<()> {
        // The own last blocks are void if the others have declared this member absent.
        let anchor = self.get_boundary().unwrap_or(self.log_end);
        self.certifier.sign_blocks(&mut self.chain, &self.keyring, anchor);
        let max_height = self.get_boundary().map_or(u64::MAX, |boundary| boundary.position);
        let mut blocks = Vec::new();
        while blocks.len() < WINDOW_LENGTH
            && self.chain.get_height() < max_height
            && let Some(block) = self.chain.commit_next_block()?
        {
            blocks.push(block);
            (self.progressed_at, self.fetched_bytes) = (now, 0);
        }
        if !blocks.is_empty() && !self.chain.store.store_blocks(blocks)? {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let peer_height = self.peers.values().map(|peer| peer.certified_height).max().unwrap_or(0);
        require_certified_blocks(&mut self.chain, peer_height.min(max_height));
        Ok(())
    }

    fn advance_agreement(&mut self, now: Micros, unix_time: Micros) -> io::Result<()> {
        if self.completion.is_some() {
            return Ok(());
        }
        let peer_digests =
            self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.report_digest?)));
        let announced_digests = BTreeMap::from_iter(
            peer_digests.chain([(self.keyring.own_id, self.own_report_digest)]),
        );
        let Reports { by_digest, proposed_digests, .. } = &mut self.reports;
        by_digest.retain(|digest, _| {
            announced_digests.values().chain(&*proposed_digests).any(|own| own == digest)
        });
        let missing = announced_digests.values().filter(|digest| !by_digest.contains_key(digest));
        self.chain.pool.misses.extend(missing.copied().map(Request::Report));
        let peers_without_log =
            self.peers.iter().filter(|(_, peer)| peer.has_no_log).map(|(&id, _)| id);
        let mut candidates = Candidates {
            chain: &mut self.chain,
            files: &self.files,
            reports: &mut self.reports,
            announced_digests,
            absent_members: peers_without_log.chain(self.setup.absent_members.clone()).collect(),
            own_id: self.keyring.own_id,
            unix_time,
        };
        let interval = if self.is_search_fetching { FETCH_INTERVAL } else { SEARCH_INTERVAL };
        if self.agreement.decision.is_none() && now >= self.searched_at + interval {
            let miss_count = candidates.chain.pool.misses.len();
            candidates.search_own_tail()?;
            (self.searched_at, self.is_search_fetching) =
                (now, candidates.chain.pool.misses.len() > miss_count);
        }
        let previous_status = self.agreement.own_status.clone();
        self.agreement.advance_views(now, &self.keyring, &mut candidates)?;
        match self.agreement.own_status == previous_status {
            true => Ok(()),
            false => self.files.store_votes(&self.agreement.own_status),
        }
    }

    /// Converts the state at the boundary, and ends the upgrade once f + 1 members have the same result.
    fn convert_state(&mut self, now: Micros) -> io::Result<()> {
        let Some(boundary) = self.get_boundary().filter(|_| !self.is_finished) else {
            return Ok(());
        };
        let tip = self.chain.executor.end.get_tip();
        if tip.position < boundary.position {
            let is_stalled = now > self.progressed_at + CATCH_UP_TIMEOUT;
            let is_far_behind = boundary.position - tip.position > MAX_UNCERTIFIED_BLOCKS;
            return if is_stalled || is_far_behind { self.try_finish_upgrade() } else { Ok(()) };
        }
        if tip != boundary {
            return Err(io::Error::other(format!(
                "the other members upgraded after height {}, but this log holds another certified block at height {}; keep the data directory, and see docs/upgrades.md",
                boundary.position, tip.position
            )));
        }
        if self.snapshot.is_none() {
            let manifest = conversion::convert_state(
                &self.chain.executor,
                &*self.chain.store,
                &*self.setup.report_progress,
            )?;
            self.snapshot = Some(self.keyring.sign_value(manifest));
        }
        self.completion = self.completion.take().or_else(|| self.create_completion());
        self.try_finish_upgrade()
    }

    fn create_completion(&self) -> Option<Completion> {
        let (snapshot, block) = (self.snapshot.as_ref()?, self.chain.certificate.clone());
        let committee = &*self.keyring.committee;
        let signers = block
            .as_ref()
            .map_or(Some(committee), |block| committee.find_signers(&block.header))?;
        let peer_signatures =
            self.peers.iter().filter_map(|(&id, peer)| Some((id, peer.snapshot_signature?)));
        let mut signatures: BTreeMap<ReplicaId, Signature> =
            peer_signatures.chain([(snapshot.signer, snapshot.signature)]).collect();
        signatures.retain(|&signer, &mut signature| {
            signers.verify_signed(&Signed { signer, signature, ..snapshot.clone() })
        });
        (signatures.len() >= signers.get_threshold(Threshold::ExecutionResult)).then(|| {
            Completion {
                manifest: snapshot.value.clone(),
                signatures: signatures.into_iter().collect(),
                block,
            }
        })
    }

    /// Without the certified snapshot, the replica starts with an empty state, and fetches one from its peers.
    fn try_finish_upgrade(&mut self) -> io::Result<()> {
        let Some(completion) = self.completion.clone() else { return Ok(()) };
        let has_snapshot =
            self.snapshot.as_ref().is_some_and(|snapshot| snapshot.value == completion.manifest);
        if let Some(certificate) = completion.create_certificate().filter(|_| has_snapshot) {
            self.chain.store.commit_snapshot(&certificate)?;
        } else if self.snapshot.is_some() && !has_snapshot {
            tracing::error!("the converted state differs from the certified one");
        }
        self.files.store_completion(&completion, has_snapshot)?;
        tracing::info!(
            height = completion.manifest.height,
            has_snapshot,
            "upgraded from an earlier release"
        );
        if self.log_end.position >= completion.manifest.height
            && self.log_end != completion.get_boundary()
        {
            tracing::warn!(height = self.log_end.position, "the last logged block is void");
        }
        self.send_message(Recipients::AllPeers, &Message::Completion(completion.into()));
        self.is_finished = true;
        Ok(())
    }

    fn send_requests(&mut self, now: Micros) {
        let live_peers =
            self.peers.iter().filter(|(_, peer)| now <= peer.heard_at + SILENCE_TIMEOUT);
        let sources = Vec::from_iter(
            live_peers.map(|(&id, peer)| (id, peer.certified_height, peer.report_digest)),
        );
        let misses = std::mem::take(&mut self.chain.pool.misses);
        for (peer, request) in self.fetcher.schedule_requests(now, misses, &sources) {
            self.send_message(Recipients::One(peer), &Message::Request(request));
        }
    }

    fn send_status(&mut self, now: Micros) {
        let status = Status {
            report_digest: self.own_report_digest,
            directory_digest: self.compute_directory_digest(self.keyring.own_id),
            key_change_count: self.chain.keys.get_change_count(),
            certified_height: self.chain.get_height(),
            header_signatures: self.certifier.own_signatures.clone().into_iter().collect(),
            agreement: self.agreement.own_status.clone(),
            snapshot_signature: self.snapshot.as_ref().map(|snapshot| snapshot.signature),
        };
        if self.status_limit.try_pass(now, STATUS_INTERVAL)
            || self.sent_status.as_ref() != Some(&status)
        {
            self.sent_status = Some(status.clone());
            self.send_message(Recipients::AllPeers, &Message::Status(status.into()));
        }
    }
}
