//! The client of `GET /status`.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper_util::rt::TokioIo;
use tokio::net::TcpStream;

use super::node_status::NodeStatus;

const FETCH_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_STATUS_BYTES: usize = 1024 * 1024;

/// Reads the status from a node's operator address. Fails after three seconds.
pub async fn fetch_status(address: SocketAddr) -> Result<NodeStatus> {
    let exchange = async {
        let socket = TokioIo::new(TcpStream::connect(address).await?);
        let (mut sender, connection) = hyper::client::conn::http1::handshake(socket).await?;
        tokio::spawn(connection);
        let request = hyper::Request::get("/status")
            .header("host", address.to_string())
            // Without a second header, a replica of 0.6.0 omits some values.
            .header("accept", "application/json");
        let response = sender.send_request(request.body(Empty::<Bytes>::new())?).await?;
        let code = response.status();
        let body = Limited::new(response.into_body(), MAX_STATUS_BYTES).collect().await;
        let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
        ensure!(code.is_success(), "{code}: {}", String::from_utf8_lossy(&body).trim_end());
        Ok(serde_json::from_slice(&body)?)
    };
    let result = tokio::time::timeout(FETCH_TIMEOUT, exchange).await;
    result
        .unwrap_or_else(|elapsed| Err(elapsed.into()))
        .with_context(|| format!("cannot read http://{address}/status"))
}
