//! Answers requests on the Unix socket, with one thread for each connection. Only the owner of the
//! socket can connect, and the replica limits the connections that it forwards.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;

use super::local::with_short_path;
use super::message::{
    MAX_READ_BYTES, MAX_REQUEST_BYTES, Request, Response, read_message, write_message,
};
use crate::store::create_segment;
use crate::{ArchiveConfig, ArchiveStatus, ArchiveStore, CheckDepth, SegmentCatalog};

/// What a peer's request counts at least, since an S3 service charges for each.
const MIN_REQUEST_COST_BYTES: u64 = 16 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

/// What the server needs from the archiver.
pub(crate) trait Service: Send + Sync {
    /// Fails while the location is unavailable.
    fn get_store(&self) -> io::Result<&ArchiveStore>;
    /// Reads the location's identity, and fails unless it is the member's.
    fn confirm_identity(&self) -> io::Result<()>;
    fn get_status(&self) -> ArchiveStatus;
    fn start_check(&self, depth: CheckDepth) -> u64;
}

pub(crate) struct Server {
    listener: UnixListener,
    served_bytes_per_s: u64,
    /// When the peers' earlier requests have used up their share of the rate.
    next_peer_turn: Mutex<Instant>,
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
                served_bytes_per_s: config.served_bytes_per_s,
                next_peer_turn: Instant::now().into(),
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
        let mut is_peer = false;
        loop {
            let response = match read_message(&mut stream, MAX_REQUEST_BYTES)? {
                Request::RestrictToPeer if !is_peer => {
                    is_peer = true;
                    continue;
                }
                Request::GetStatus if !is_peer => Response::Status(service.get_status().into()),
                Request::StartCheck(depth) if !is_peer => {
                    Response::CheckNumber(service.start_check(depth))
                }
                request => self.serve_read(&request, service, is_peer).unwrap_or_else(|error| {
                    // The message may name the bucket and its endpoint.
                    let message = if is_peer { "read failed".into() } else { error.to_string() };
                    Response::Failure(error.kind().into(), message)
                }),
            };
            write_message(&mut stream, &response)?;
        }
    }

    /// Serves the peers in the order of their requests.
    fn wait_for_peer_turn(&self, byte_count: u64) {
        let seconds =
            byte_count.max(MIN_REQUEST_COST_BYTES) as f64 / self.served_bytes_per_s as f64;
        let now = Instant::now();
        let turn = {
            let mut next_turn = self.next_peer_turn.lock();
            let turn = now.max(*next_turn);
            *next_turn = turn + Duration::from_secs_f64(seconds);
            turn
        };
        std::thread::sleep(turn - now);
    }

    fn serve_read(
        &self,
        request: &Request,
        service: &dyn Service,
        is_peer: bool,
    ) -> io::Result<Response> {
        let length = match request {
            Request::ReadSuffix { max_length, .. } => *max_length,
            Request::ReadRange { range, .. } => range.end.saturating_sub(range.start),
            _ => 0,
        };
        if is_peer {
            self.wait_for_peer_turn(length.min(MAX_READ_BYTES));
        }
        if length > MAX_READ_BYTES {
            let message = format!("a read of {length} bytes exceeds {MAX_READ_BYTES}");
            return Err(io::Error::other(message));
        }
        let result = read_store(request, service.get_store()?);
        // An empty mount point lacks every file, and must not be reported as a gap.
        if matches!(result, Err(_) | Ok(Response::Segment(None))) {
            service.confirm_identity()?;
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
        Request::RestrictToPeer | Request::GetStatus | Request::StartCheck(_) => {
            Err(io::ErrorKind::PermissionDenied.into())
        }
    }
}
