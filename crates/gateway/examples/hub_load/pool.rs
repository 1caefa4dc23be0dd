//! A hub's connections to one gateway.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};
use axum::http::Request;
use bytes::Bytes;
use h2::client::SendRequest;
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use crate::find_between;

type Stream = TlsStream<TcpStream>;

async fn post_over_http2(sender: SendRequest<Bytes>, message: &str) -> Result<String> {
    let request = Request::post("https://localhost/messages").body(())?;
    let (response, mut upload) = sender.ready().await?.send_request(request, false)?;
    upload.send_data(Bytes::copy_from_slice(message.as_bytes()), true)?;
    let (mut body, mut report) = (response.await?.into_body(), Vec::new());
    while let Some(chunk) = body.data().await.transpose()? {
        body.flow_control().release_capacity(chunk.len())?;
        report.extend(chunk);
    }
    Ok(String::from_utf8(report)?)
}

pub struct ConnectionPool {
    address: SocketAddr,
    connector: TlsConnector,
    idle_streams: Mutex<Vec<BufReader<Stream>>>,
    /// Empty for HTTP/1.1.
    http2_senders: Vec<SendRequest<Bytes>>,
}

impl ConnectionPool {
    /// `tls_directory` has `gateway.pem`, `hub.pem` and `hub.key`.
    pub fn new(address: SocketAddr, tls_directory: &Path) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(tls_directory.join("gateway.pem"))?)?;
        let config = ClientConfig::builder_with_provider(aws_lc_rs::default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_client_auth_cert(
                vec![CertificateDer::from_pem_file(tls_directory.join("hub.pem"))?],
                PrivateKeyDer::from_pem_file(tls_directory.join("hub.key"))?,
            )?;
        Ok(Self {
            address,
            connector: Arc::new(config).into(),
            idle_streams: Mutex::default(),
            http2_senders: Vec::new(),
        })
    }

    /// Makes messages share `count` HTTP/2 connections.
    pub async fn open_http2_connections(&mut self, count: usize) -> Result<()> {
        for _ in 0..count {
            let mut builder = h2::client::Builder::new();
            builder.initial_connection_window_size(16 << 20);
            let (sender, connection) = builder.handshake(self.open_stream().await?).await?;
            tokio::spawn(connection);
            self.http2_senders.push(sender);
        }
        Ok(())
    }

    pub async fn open_stream(&self) -> Result<Stream> {
        let socket = TcpStream::connect(self.address).await?;
        socket.set_nodelay(true)?;
        Ok(self.connector.connect(self.address.ip().into(), socket).await?)
    }

    pub async fn post_message(&self, message: &str) -> Result<String> {
        if !self.http2_senders.is_empty() {
            let sender = &self.http2_senders[rand::random_range(0..self.http2_senders.len())];
            return post_over_http2(sender.clone(), message).await;
        }
        let idle_stream = self.idle_streams.lock().pop();
        let mut stream = match idle_stream {
            Some(stream) => stream,
            None => BufReader::with_capacity(2048, Box::pin(self.open_stream()).await?),
        };
        let call = format!(
            "POST /messages HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{message}",
            message.len()
        );
        stream.write_all(call.as_bytes()).await?;
        stream.flush().await?;
        let mut head = String::new();
        while !head.ends_with("\r\n\r\n") {
            ensure!(stream.read_line(&mut head).await? > 0, "the gateway closed the connection");
        }
        let mut body = vec![0; find_between(&head, "content-length: ", "\r")?.parse()?];
        stream.read_exact(&mut body).await?;
        if !head.contains("connection: close") {
            self.idle_streams.lock().push(stream);
        }
        Ok(String::from_utf8(body)?)
    }
}
