//! The own archive process, as the replica and the commands see it.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::net::{SocketAddr, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use wulan_storage::history::{Segment, SegmentSource};
use wulan_types::{Height, ReplicaId};

use super::client::{Client, Connector, RemoteCatalog, create_protocol_error};
use super::message::{MAX_RESPONSE_BYTES, Request, Response, read_message, write_message};
use crate::{ArchiveStatus, CheckDepth, SegmentCatalog};

/// Bounds the time for which a hung archive blocks a thread of the replica.
const TIMEOUT: Duration = Duration::from_secs(3);

/// Calls `use_path` with a name of `path` that fits the 108 bytes of a socket address.
pub(super) fn with_short_path<T>(
    path: &Path,
    use_path: impl FnOnce(&Path) -> io::Result<T>,
) -> io::Result<T> {
    match (SocketAddr::from_pathname(path), path.parent().zip(path.file_name())) {
        (Err(_), Some((parent, name))) => {
            let directory = File::open(parent)?;
            use_path(&Path::new(&format!("/proc/self/fd/{}", directory.as_raw_fd())).join(name))
        }
        _ => use_path(path),
    }
}

struct LocalConnector {
    socket_path: PathBuf,
    /// Makes reads fail at once, until a status shows that the archive is available.
    is_suspended: AtomicBool,
}

impl Connector for LocalConnector {
    type Stream = UnixStream;

    fn open_stream(&self) -> io::Result<UnixStream> {
        if self.is_suspended.load(Relaxed) {
            return Err(io::Error::other("an earlier request has failed"));
        }
        let stream = with_short_path(&self.socket_path, |path| UnixStream::connect(path))?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.set_write_timeout(Some(TIMEOUT))?;
        Ok(stream)
    }

    fn record_failure(&self) {
        self.is_suspended.store(true, Relaxed);
    }
}

/// A client of the archive process. Its calls block.
pub struct LocalArchive(RemoteCatalog<LocalConnector>);

impl LocalArchive {
    pub fn new(socket_path: &Path) -> Self {
        Self(RemoteCatalog(create_client(socket_path)))
    }

    fn get_connector(&self) -> &LocalConnector {
        &self.0.0.connector
    }

    /// Returns whether the member has an archive. A stopped process leaves its socket file.
    pub fn is_installed(&self) -> bool {
        self.get_connector().socket_path.exists()
    }

    /// Opens a connection that permits only the reads of `member`.
    pub(super) fn open_peer_stream(&self, member: ReplicaId) -> io::Result<UnixStream> {
        let mut stream = self.get_connector().open_stream()?;
        write_message(&mut stream, &Request::RestrictToMember(member))?;
        match read_message(&mut stream, MAX_RESPONSE_BYTES)? {
            Response::Restricted => Ok(stream),
            _ => Err(create_protocol_error()),
        }
    }

    /// Uses a connection of its own, which is never suspended.
    fn send_command(&self, request: Request) -> io::Result<Response> {
        create_client(&self.get_connector().socket_path).send_request(&request)
    }

    /// The replica calls this periodically, which also ends the suspension of reads.
    pub fn fetch_status(&self) -> io::Result<ArchiveStatus> {
        let result = self.send_command(Request::GetStatus).and_then(|response| match response {
            Response::Status(status) => Ok(*status),
            _ => Err(create_protocol_error()),
        });
        let is_available = result.as_ref().is_ok_and(|status| status.is_available);
        self.get_connector().is_suspended.store(!is_available, Relaxed);
        result
    }

    pub fn has_coded_batches(&self) -> io::Result<bool> {
        match self.send_command(Request::HasCodedBatches)? {
            Response::HasCodedBatches(has_coded_batches) => Ok(has_coded_batches),
            _ => Err(create_protocol_error()),
        }
    }

    /// Returns the number that `last_check` reaches when the check has ended.
    pub fn start_check(&self, depth: CheckDepth) -> io::Result<u64> {
        match self.send_command(Request::StartCheck(depth))? {
            Response::CheckNumber(number) => Ok(number),
            _ => Err(create_protocol_error()),
        }
    }
}

fn create_client(socket_path: &Path) -> Arc<Client<LocalConnector>> {
    Client::new(LocalConnector { socket_path: socket_path.into(), is_suspended: false.into() })
}

impl SegmentCatalog for LocalArchive {
    fn find_segment(&self, height: Height) -> io::Result<Option<Segment>> {
        if self.is_installed() { self.0.find_segment(height) } else { Ok(None) }
    }

    fn open_source(&self, segment: Segment) -> Arc<dyn SegmentSource> {
        self.0.open_source(segment)
    }
}
