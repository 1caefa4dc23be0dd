//! Streams a feed as lines of JSON. A page is read only once the caller has taken the previous one.

use std::convert::Infallible;
use std::time::Duration;

use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep_until};
use wulan_types::{ClientMessage, FeedQuery, Micros, Query, QueryKind, SECOND, SignedQuery};

use super::call::Call;
use super::results::ApiResult;
use crate::clock::get_unix_time;
use crate::http::HttpError;

/// The signature authorises later pages only while the replica would accept the query itself.
const MAX_QUERY_AGE: Micros = 55 * SECOND;
/// An empty page after this time shows the caller that the connection works.
const MAX_WAIT: Duration = Duration::from_secs(1);
const PAGE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each page costs the caller the verification of f + 1 signatures, which its rows share.
const MIN_PAGE_INTERVAL: Duration = Duration::from_millis(10);

struct PageSource {
    call: Call,
    signed_query: Query,
    /// That of the next page, unless the stream has ended.
    feed_query: Option<FeedQuery>,
    first_result: Option<ApiResult>,
    next_read_at: Instant,
    deadline: Instant,
}

impl PageSource {
    async fn read_result(&mut self, query: FeedQuery) -> Option<ApiResult> {
        if self.next_read_at > Instant::now() {
            sleep_until(self.next_read_at).await;
        }
        self.next_read_at = Instant::now();
        let max_wait = self.deadline.checked_duration_since(self.next_read_at)?.min(MAX_WAIT);
        let kind =
            QueryKind::ProvenFeed(FeedQuery { max_wait_ms: max_wait.as_millis() as u16, ..query });
        let query = Query { kind, ..self.signed_query };
        Some(ApiResult::from_reply(self.call.sessions.continue_query(query, PAGE_TIMEOUT).await))
    }

    async fn read_line(&mut self) -> Option<Bytes> {
        let query = self.feed_query.take()?;
        let result = match self.first_result.take() {
            Some(result) => result,
            None => self.read_result(query).await?,
        };
        // Only a page shows that the signature was valid.
        if let ApiResult::FeedPage { page, next } = &result
            && next.height <= query.last_height
        {
            self.feed_query = Some(FeedQuery { start: query.start.max(*next), ..query });
            self.next_read_at += MIN_PAGE_INTERVAL * u32::from(page.is_complete);
        }
        block_in_place(|| self.call.encode_line(&result))
    }
}

pub(super) async fn stream_feed(call: Call, signed: SignedQuery) -> Result<Response, HttpError> {
    let signed_query = signed.query.clone();
    let QueryKind::ProvenFeed(feed_query) = signed_query.kind else {
        return Err(HttpError::from_input("query has another kind than proven_feed"));
    };
    let expires_at = signed_query.created_at.saturating_add(MAX_QUERY_AGE);
    let validity = Duration::from_micros(expires_at.saturating_sub(get_unix_time()));
    let (next_read_at, deadline) = (Instant::now(), Instant::now() + call.timeout.min(validity));
    let first_result = call.exchange_messages(vec![ClientMessage::Query(signed)]).await?.pop();
    let source = PageSource {
        call,
        signed_query,
        feed_query: Some(feed_query),
        first_result,
        next_read_at,
        deadline,
    };
    let lines = futures_util::stream::unfold(source, |mut source| async move {
        Some((Ok::<_, Infallible>(source.read_line().await?), source))
    });
    Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}
