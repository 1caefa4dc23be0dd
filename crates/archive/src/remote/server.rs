//! Answers requests on the Unix socket, with one thread for each connection. Only the owner of the
//! socket can connect, and the replica limits the connections that it forwards.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use wulan_types::{Height, ReplicaId};

use super::local::with_short_path;
use super::message::{
    MAX_READ_BYTES, MAX_REQUEST_BYTES, Request, Response, read_message, write_message,
};
use super::shares::RateShares;
use crate::store::create_segment;
use crate::{ArchiveConfig, ArchiveStatus, ArchiveStore, CheckDepth, Heights, SegmentCatalog};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// What the server needs from the archiver.
pub(crate) trait Service: Send + Sync {
    /// Returns a view that may omit disputed segments. Fails while the location is unavailable.
    fn get_store(&self, is_for_peer: bool) -> io::Result<ArchiveStore>;
    /// Reads the location's identity, and fails unless it is the member's.
    fn confirm_identity(&self) -> io::Result<()>;
    /// Fails if `heights`, which a listing lacks, may be archived.
    fn confirm_absence(&self, heights: &Heights) -> io::Result<()>;
    /// Fails if the segment of `heights` may belong to an abandoned chain.
    fn confirm_chain(&self, heights: &Heights) -> io::Result<()>;
    /// Fails if retired keys may have forged the segment of `heights`.
    fn confirm_proof(&self, heights: &Heights) -> io::Result<()>;
    fn get_status(&self) -> ArchiveStatus;
    fn has_coded_batches(&self) -> bool;
    fn start_check(&self, depth: CheckDepth) -> u64;
}

pub(crate) struct Server {
    listener: UnixListener,
    shares: RateShares,
    _lock: File,
}

impl Server {
    /// Returns `None` if another process serves the socket.
    pub fn bind_socket(config: &ArchiveConfig) -> Result<Option<Self>> {
        let path = &config.socket_file;
        let bind = || {
            let lock = File::create(path.with_added_extension("lock"))?;
            match lock.try_lock() {
                Err(TryLockError::WouldBlock) => return Ok(None),
                result => result?,
            }
            // The replica takes a missing socket file for a member without an archive.
            let new_path = path.with_added_extension("new");
            for path in [path, &new_path] {
                if fs::metadata(path).is_ok_and(|metadata| !metadata.file_type().is_socket()) {
                    return Err(io::Error::other("another file has its name"));
                }
            }
            _ = fs::remove_file(&new_path);
            let listener = with_short_path(&new_path, |path| UnixListener::bind(path))?;
            fs::set_permissions(&new_path, Permissions::from_mode(0o600))?;
            fs::rename(&new_path, path)?;
            Ok(Some(Self {
                listener,
                shares: RateShares::new(config.served_bytes_per_s),
                _lock: lock,
            }))
        };
        bind().with_context(|| format!("cannot listen on archive.socket_file {}", path.display()))
    }

    /// Serves until the process ends.
    pub fn accept_connections(self, service: Arc<dyn Service>) {
        let server = Arc::new(self);
        loop {
            let result = server.listener.accept().and_then(|(stream, _)| {
                let (server, service) = (server.clone(), service.clone());
                let serve = move || server.serve_connection(stream, &*service);
                std::thread::Builder::new().name("serve".into()).spawn(serve)
            });
            if let Err(error) = result {
                tracing::warn!(%error, "cannot accept a connection");
                std::thread::sleep(ACCEPT_RETRY_DELAY);
            }
        }
    }

    fn serve_connection(&self, mut stream: UnixStream, service: &dyn Service) -> io::Result<()> {
        let mut peer = None;
        loop {
            let is_peer = peer.is_some();
            let response = match read_message(&mut stream, MAX_REQUEST_BYTES)? {
                Request::RestrictToMember(member) if !is_peer => {
                    peer = Some(member);
                    Response::Restricted
                }
                Request::GetStatus if !is_peer => Response::Status(service.get_status().into()),
                Request::HasCodedBatches if !is_peer => {
                    Response::HasCodedBatches(service.has_coded_batches())
                }
                Request::StartCheck(depth) if !is_peer => {
                    Response::CheckNumber(service.start_check(depth))
                }
                request => self.serve_read(&request, service, peer).unwrap_or_else(|error| {
                    // The message may name the bucket and its endpoint.
                    let message = if is_peer { "read failed".into() } else { error.to_string() };
                    Response::Failure(error.kind().into(), message)
                }),
            };
            write_message(&mut stream, &response)?;
        }
    }

    fn serve_read(
        &self,
        request: &Request,
        service: &dyn Service,
        peer: Option<ReplicaId>,
    ) -> io::Result<Response> {
        let (length, heights) = match request {
            Request::ReadSuffix { max_length, heights, .. } => (*max_length, Some(heights)),
            Request::ReadRange { range, heights, .. } => {
                (range.end.saturating_sub(range.start), Some(heights))
            }
            _ => (0, None),
        };
        if length > MAX_READ_BYTES {
            let message = format!("a read of {length} bytes exceeds {MAX_READ_BYTES}");
            return Err(io::Error::other(message));
        }
        let turn =
            peer.map(|peer| self.shares.reserve_turn(peer, length, Instant::now())).transpose()?;
        turn.iter().for_each(|turn| std::thread::sleep(turn.delay));
        let store = &service.get_store(peer.is_some())?;
        if let Some(heights) = heights.filter(|heights| !heights.is_empty()) {
            service.confirm_chain(heights)?;
            // The own replica signs what it reads, whereas a peer verifies it.
            if peer.is_none() {
                service.confirm_proof(heights)?;
            }
        }
        let mut result = read_store(request, store);
        // An empty mount point lacks every file, and must not be reported as a gap.
        if matches!(result, Err(_) | Ok(Response::Segment(None))) {
            service.confirm_identity()?;
            if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::NotFound) {
                result = read_store(request, store);
                service.confirm_identity()?;
            }
        }
        if let (&Request::FindSegment(height), Ok(Response::Segment(found)), None) =
            (request, &result, peer)
        {
            let next_height = found.as_ref().map_or(Height::MAX, |heights| *heights.start());
            if height < next_height {
                service.confirm_absence(&(height..=next_height - 1))?;
            }
        }
        result
    }
}

fn read_store(request: &Request, store: &ArchiveStore) -> io::Result<Response> {
    let open_source = |heights| store.open_source(create_segment(heights));
    match request {
        Request::FindSegment(height) => {
            let found = store.find_segment(*height)?;
            Ok(Response::Segment(found.map(|segment| segment.get_heights())))
        }
        Request::ReadSuffix { heights, file, max_length } => {
            let (file_length, bytes) = open_source(heights).read_suffix(*file, *max_length)?;
            Ok(Response::Suffix { file_length, bytes: bytes.into() })
        }
        Request::ReadRange { heights, file, range } => {
            Ok(Response::Range(open_source(heights).read_range(*file, range.clone())?.into()))
        }
        Request::RestrictToMember(_)
        | Request::GetStatus
        | Request::HasCodedBatches
        | Request::StartCheck(_) => Err(io::ErrorKind::PermissionDenied.into()),
    }
}
