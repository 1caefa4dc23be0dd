//! Segments of an archive in another process.

use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use wulan_storage::history::{Segment, SegmentFile, SegmentSource};
use wulan_types::Height;

use super::message::{
    MAX_READ_BYTES, MAX_RESPONSE_BYTES, Request, Response, read_message, write_message,
};
use crate::store::{MAX_SEGMENT_BLOCKS, create_segment};
use crate::{Heights, SegmentCatalog};

/// Bounds the memory that a forged table can claim.
pub(crate) const MAX_ITEM_BYTES: u64 = 256 << 20;

/// Opens connections whose reads and writes time out.
pub(super) trait Connector: Send + Sync + 'static {
    type Stream: Read + Write + Send;

    fn open_stream(&self) -> io::Result<Self::Stream>;

    /// Precedes each request on a stream.
    fn start_exchange(&self, _stream: &mut Self::Stream) {}

    /// Follows a request that got no response.
    fn record_failure(&self) {}
}

/// A pool of connections to one archive. It checks the form of responses, but not their contents.
pub(super) struct Client<C: Connector> {
    pub connector: C,
    idle_streams: Mutex<Vec<C::Stream>>,
}

pub(super) fn create_protocol_error() -> io::Error {
    io::Error::other("the archive's response does not match the request")
}

impl<C: Connector> Client<C> {
    pub fn new(connector: C) -> Arc<Self> {
        Arc::new(Self { connector, idle_streams: Mutex::default() })
    }

    fn exchange_messages(&self, mut stream: C::Stream, request: &Request) -> io::Result<Response> {
        self.connector.start_exchange(&mut stream);
        write_message(&mut stream, request)?;
        let response = read_message(&mut stream, MAX_RESPONSE_BYTES)?;
        self.idle_streams.lock().push(stream);
        Ok(response)
    }

    pub fn send_request(&self, request: &Request) -> io::Result<Response> {
        use io::ErrorKind::{TimedOut, WouldBlock};
        let idle_stream = self.idle_streams.lock().pop();
        let result = match idle_stream.map(|stream| self.exchange_messages(stream, request)) {
            Some(Ok(response)) => Ok(response),
            Some(Err(error)) if matches!(error.kind(), TimedOut | WouldBlock) => Err(error),
            // The other end may have closed an idle connection.
            _ => (self.connector.open_stream())
                .and_then(|stream| self.exchange_messages(stream, request)),
        };
        match result {
            Ok(Response::Failure(kind, message)) => Err(io::Error::new(kind.into(), message)),
            Ok(response) => Ok(response),
            Err(error) => {
                self.idle_streams.lock().clear();
                self.connector.record_failure();
                // The error's own kind could be mistaken for an absent or truncated file.
                Err(io::Error::other(format!("the archive process does not answer: {error}")))
            }
        }
    }
}

pub(super) struct RemoteCatalog<C: Connector>(pub Arc<Client<C>>);

impl<C: Connector> SegmentCatalog for RemoteCatalog<C> {
    fn find_segment(&self, height: Height) -> io::Result<Option<Segment>> {
        let is_valid = |heights: &Heights| {
            (height..Height::MAX / 2).contains(heights.end())
                && (1..=*heights.end()).contains(heights.start())
                && heights.end() - heights.start() < MAX_SEGMENT_BLOCKS
        };
        match self.0.send_request(&Request::FindSegment(height))? {
            Response::Segment(None) => Ok(None),
            Response::Segment(Some(heights)) if is_valid(&heights) => {
                Ok(Some(create_segment(&heights)))
            }
            _ => Err(create_protocol_error()),
        }
    }

    fn open_source(&self, segment: Segment) -> Arc<dyn SegmentSource> {
        Arc::new(RemoteSource { client: self.0.clone(), heights: segment.get_heights() })
    }
}

struct RemoteSource<C: Connector> {
    client: Arc<Client<C>>,
    heights: Heights,
}

impl<C: Connector> SegmentSource for RemoteSource<C> {
    fn read_suffix(&self, file: SegmentFile, max_length: u64) -> io::Result<(u64, Bytes)> {
        let request = Request::ReadSuffix { heights: self.heights.clone(), file, max_length };
        match self.client.send_request(&request)? {
            Response::Suffix { file_length, bytes }
                if bytes.len() as u64 == max_length.min(file_length) =>
            {
                Ok((file_length, bytes.into()))
            }
            _ => Err(create_protocol_error()),
        }
    }

    fn read_range(&self, file: SegmentFile, range: Range<u64>) -> io::Result<Bytes> {
        if range.end - range.start > MAX_ITEM_BYTES {
            let message = format!("the item at {range:?} exceeds {MAX_ITEM_BYTES} bytes");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let mut result = Vec::new();
        for start in range.clone().step_by(MAX_READ_BYTES as usize) {
            let length = MAX_READ_BYTES.min(range.end - start);
            let (heights, range) = (self.heights.clone(), start..start + length);
            match self.client.send_request(&Request::ReadRange { heights, file, range })? {
                Response::Range(bytes) if bytes.len() as u64 == length => match result.is_empty() {
                    true => result = bytes,
                    false => result.extend(bytes),
                },
                _ => return Err(create_protocol_error()),
            }
        }
        Ok(result.into())
    }
}
